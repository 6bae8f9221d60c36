//! Child processes and directories that do not outlive us, even after `kill -9`.

use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;

/// Runs a shell script if this process ends without dropping the value.
///
/// The shell waits on a pipe that only we hold open. Linux's parent-death signal would not do: it
/// fires when the spawning *thread* ends.
#[derive(Debug)]
struct LastWill(Child);

impl LastWill {
    fn new(script: &str, argument: impl AsRef<OsStr>) -> Result<Self> {
        let shell = Command::new("sh")
            .args(["-c", &format!("read -r _; {script}"), "last-will"])
            .arg(argument)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        Ok(Self(shell))
    }
}

impl Drop for LastWill {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A temporary directory.
#[derive(Debug)]
pub struct Scratch {
    dir: TempDir,
    _will: LastWill,
}

impl Scratch {
    pub fn new(prefix: &str) -> Result<Self> {
        let dir = tempfile::Builder::new().prefix(prefix).tempdir()?;
        // The pause lets the processes that write here end first.
        let will = LastWill::new(r#"sleep 2; rm -rf -- "$1""#, dir.path())?;
        Ok(Self { dir, _will: will })
    }

    pub fn path(&self) -> &Path {
        self.dir.path()
    }
}

/// A server in its own process group, so that Ctrl-C reaches only its owner.
#[derive(Debug)]
pub struct Process {
    child: Child,
    end_with: Signal,
    will: Option<LastWill>,
}

impl Process {
    /// Appends the output to `log`. `end_with` is sent on drop, or when we are killed.
    pub fn spawn(command: &mut Command, log: &Path, end_with: Signal) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let child = command.spawn().with_context(|| format!("cannot run {:?}", command.get_program()))?;
        let mut process = Self { child, end_with, will: None };
        let script = format!(r#"kill -{} "$1"; kill -s CONT "$1""#, end_with as i32);
        process.will = Some(LastWill::new(&script, process.id().to_string())?);
        Ok(process)
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// How the process ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        let status = self.child.try_wait().ok()??;
        // The id is now free for another process to take.
        self.will = None;
        Some(status)
    }

    pub fn signal(&mut self, signal: Signal) {
        if self.exit_status().is_none() {
            let _ = kill(Pid::from_raw(self.id() as i32), signal);
        }
    }

    /// Signals the process's children, which in Postgres each lead a process group of their own.
    pub fn signal_children(&self, signal: Signal) -> Result<()> {
        let listing = Command::new("pgrep").args(["-P", &self.id().to_string()]).output();
        for id in String::from_utf8(listing.context("cannot run pgrep")?.stdout)?.lines() {
            let _ = kill(Pid::from_raw(id.parse()?), signal);
        }
        Ok(())
    }

    /// Sends the signal and waits for the process to end, waking it if it is paused.
    pub fn end(&mut self, signal: Signal) -> Result<ExitStatus> {
        self.signal(signal);
        self.signal(Signal::SIGCONT);
        let status = self.child.wait()?;
        self.will = None;
        Ok(status)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.end(self.end_with);
    }
}

/// Runs a command to its end and returns what it printed. A failure carries its error output.
pub fn run(command: &mut Command) -> Result<String> {
    let program = command.get_program().to_owned();
    let output = command.output().with_context(|| format!("cannot run {program:?}"))?;
    ensure!(output.status.success(), "{program:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
