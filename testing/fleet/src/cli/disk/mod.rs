//! A disk that is as slow as a cloud volume: ext4, on a loop device, on a FUSE file that delays its answers.
//!
//! The disk is served by a process of its own. A process that also used it could not be killed while a request was waiting.

mod device;
mod queue;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, anyhow};
use bucketsync_testkit::{Process, Scratch, run, wait_for};
use clap::Args;
use nix::sys::signal::Signal;
use tempfile::NamedTempFile;
use tokio::signal::unix::{SignalKind, signal};

use self::device::Device;
use self::queue::Caps;

/// The image is sparse, so only what is written takes room.
const SIZE: u64 = 512 << 30;
/// Nothing is left to be initialised in the background, where it would count against the caps.
const MKFS_OPTIONS: [&str; 5] =
    ["-qm0", "-N100000", "-Jsize=128", "-Osparse_super2", "-Elazy_journal_init=1,nodiscard"];
const MOUNT_OPTIONS: &str = "-onoatime,noinit_itable,discard";

#[derive(Args)]
pub struct Disk {
    /// An empty directory, on a fast disk
    dir: PathBuf,
    #[command(flatten)]
    caps: Caps,
}

impl Disk {
    pub async fn run(self) -> Result<()> {
        let mut terminate = signal(SignalKind::terminate())?;
        let (file, mount) = (self.dir.join("device"), self.dir.join("mount"));
        let image = NamedTempFile::new_in(&self.dir)?;
        image.as_file().set_len(SIZE)?;
        run(Command::new("mkfs.ext4").args(MKFS_OPTIONS).arg(image.path()))?;
        File::create_new(&file)
            .and_then(|_| fs::create_dir(&mount))
            .context("the directory must be empty")?;
        let session =
            fuser::spawn_mount(Device::new(image.into_file(), self.caps)?, &file, &fuser::Config::default());
        let _mounts = Mounts {
            paths: [mount.clone(), file.clone()],
            session: Some(session.context("FUSE needs root")?),
        };

        let device =
            run(Command::new("losetup").args(["--find", "--show", "--direct-io=on", "-b4096"]).arg(&file))?;
        let device = Path::new(device.trim());
        let mounted =
            tune(device).and_then(|()| run(Command::new("mount").arg(MOUNT_OPTIONS).arg(device).arg(&mount)));
        // A loop device that is in use is detached only when its last user leaves.
        run(Command::new("losetup").arg("--detach").arg(device))?;
        mounted?;
        File::create(self.dir.join(READY))?;
        terminate.recv().await;
        Ok(())
    }
}

/// This file appears beside the mount once the disk can be used.
const READY: &str = "ready";

/// Gives the device a cloud volume's largest request, and Linux's usual read-ahead.
fn tune(device: &Path) -> Result<()> {
    let queue = Path::new("/sys/block").join(device.strip_prefix("/dev")?).join("queue");
    fs::write(queue.join("max_sectors_kb"), "256")?;
    Ok(fs::write(queue.join("read_ahead_kb"), "128")?)
}

/// On drop it unmounts both, and goes on serving the disk until the last file on it is closed.
struct Mounts {
    paths: [PathBuf; 2],
    session: Option<fuser::BackgroundSession>,
}

impl Drop for Mounts {
    fn drop(&mut self) {
        for path in &self.paths {
            let _ = run(Command::new("umount").arg("--lazy").arg(path));
        }
        let _ = self.session.take().map(fuser::BackgroundSession::join);
    }
}

/// A disk with the default caps, until it is dropped.
pub struct Mounted {
    _server: Process,
    dir: Scratch,
}

impl Mounted {
    pub async fn start() -> Result<Self> {
        let dir = Scratch::new("bucketsync-disk-")?;
        let (mut command, log) = (Command::new(std::env::current_exe()?), dir.path().join("log"));
        let mut server = Process::spawn(command.arg("disk").arg(dir.path()), &log, Signal::SIGTERM)?;
        let outcome = async || match server.exit_status() {
            Some(_) => {
                Some(Err(anyhow!("cannot cap a disk: {}", fs::read_to_string(&log).unwrap_or_default())))
            }
            None => dir.path().join(READY).exists().then_some(Ok(())),
        };
        wait_for("the capped disk", outcome).await??;
        Ok(Self { _server: server, dir })
    }

    pub fn path(&self) -> PathBuf {
        self.dir.path().join("mount")
    }
}
