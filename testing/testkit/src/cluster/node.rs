//! One `bucketsync serve` process.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Output};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, anyhow, ensure};
use http_body_util::BodyExt;
use hyper::Request;
use hyper::header::AUTHORIZATION;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use nix::sys::signal::Signal;
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use parking_lot::Mutex;
use serde_json::Value;

use super::Shared;
use crate::process::Process;
use crate::{Port, Upstream, wait_for};

/// A paused node accepts connections and never answers.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug)]
struct Running {
    process: Process,
    paused: bool,
}

/// A node keeps its ports, data directory and command line across restarts.
#[derive(Debug)]
pub struct Node {
    running: Mutex<Option<Running>>,
    shared: Arc<Shared>,
    index: usize,
    port: Port,
    admin_port: OnceLock<Port>,
    peer_address: Mutex<SocketAddr>,
    binary: Mutex<PathBuf>,
    data_dir: Mutex<PathBuf>,
    wrappers: Mutex<Vec<String>>,
}

pub(super) fn host_name(index: usize) -> String {
    format!("node{index}.test")
}

impl Node {
    pub(super) fn new(shared: Arc<Shared>, index: usize, peer_address: SocketAddr) -> Result<Self> {
        Ok(Self {
            running: Mutex::new(None),
            binary: shared.binary.clone().into(),
            data_dir: shared.dir.path().join(format!("node{index}")).into(),
            wrappers: Mutex::default(),
            shared,
            index,
            port: Port::reserve()?,
            admin_port: OnceLock::new(),
            peer_address: peer_address.into(),
        })
    }

    /// This node's place in [`Cluster::nodes`](super::Cluster::nodes).
    pub fn index(&self) -> usize {
        self.index
    }

    pub fn address(&self) -> SocketAddr {
        self.port.address()
    }

    /// Gives the node `--admin-listen`. It must be down, or be restarted next.
    pub fn use_admin_port(&self) -> Result<()> {
        self.admin_port.set(Port::reserve()?).map_err(|_| anyhow!("node {} has an admin port", self.index))
    }

    /// Where the admin routes are.
    pub fn admin_address(&self) -> SocketAddr {
        self.admin_port.get().unwrap_or(&self.port).address()
    }

    pub fn upstream(&self) -> Upstream {
        Upstream { address: self.address(), admin_port: self.admin_address().port() }
    }

    pub fn peer_address(&self) -> SocketAddr {
        *self.peer_address.lock()
    }

    /// Takes effect at the next start.
    pub fn set_peer_address(&self, address: SocketAddr) {
        *self.peer_address.lock() = address;
    }

    /// Takes effect at the next start.
    pub fn set_binary(&self, binary: PathBuf) {
        *self.binary.lock() = binary;
    }

    /// Takes effect at the next start. The node's files are not moved.
    pub fn set_data_dir(&self, directory: PathBuf) {
        *self.data_dir.lock() = directory;
    }

    /// From the next start, runs the node through this command, such as `env A=1`. The command must `exec` its last arguments.
    pub fn wrap_in(&self, command: &[&str]) {
        self.wrappers.lock().extend(command.iter().map(|&word| word.to_owned()));
    }

    /// See [`ClusterBuilder::host_names`](super::ClusterBuilder::host_names).
    pub fn host_name(&self) -> String {
        host_name(self.index)
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.address())
    }

    fn admin_url(&self) -> String {
        format!("http://{}", self.admin_address())
    }

    pub fn data_dir(&self) -> PathBuf {
        self.data_dir.lock().clone()
    }

    /// Has the kernel forget the pages of the node's files, so that its next reads go to the disk.
    pub fn drop_page_cache(&self) -> Result<()> {
        drop_pages(&self.data_dir()).context("cannot drop a node's files from the page cache")
    }

    /// The files of its store and its row index, with their sizes.
    pub fn data_files(&self) -> Vec<(PathBuf, u64)> {
        ["store", "index"].iter().flat_map(|part| files_in(&self.data_dir().join(part))).collect()
    }

    pub fn log_path(&self) -> PathBuf {
        self.shared.dir.path().join(format!("node{}.log", self.index))
    }

    /// Everything that the node has printed, over all of its runs.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.log_path()).unwrap_or_default()).into_owned()
    }

    pub fn process_id(&self) -> Option<u32> {
        self.running.lock().as_ref().map(|running| running.process.id())
    }

    /// Starts the process, without waiting for it to be ready.
    pub fn start(&self) -> Result<()> {
        let mut running = self.running.lock();
        ensure!(running.is_none(), "node {} is already running", self.index);
        let mut words = Vec::from_iter(self.wrappers.lock().iter().map(PathBuf::from));
        words.push(self.binary.lock().clone());
        let mut serve = self.shared.command_of(&words[0]);
        serve.args(&words[1..]);
        serve.arg("serve").arg("--config").arg(self.shared.config_path());
        serve.arg("--data-dir").arg(self.data_dir()).args(["--listen", &self.address().to_string()]);
        if let Some(port) = self.admin_port.get() {
            serve.args(["--admin-listen", &port.address().to_string()]);
        }
        if let Some(peers) = &self.shared.peers {
            serve.args(["--peer-listen", &self.peer_address().to_string(), "--peers", peers]);
        }
        // An instrumented build writes its profile only as it exits.
        let end_with =
            if std::env::var_os("LLVM_PROFILE_FILE").is_some() { Signal::SIGTERM } else { Signal::SIGKILL };
        let process = Process::spawn(serve.args(&self.shared.args), &self.log_path(), end_with)?;
        *running = Some(Running { process, paused: false });
        Ok(())
    }

    /// `kill -9`. Returns once the process is gone.
    pub fn kill(&self) {
        self.running.lock().take();
    }

    /// Sends SIGTERM, and waits for the node to drain and exit.
    pub async fn stop(&self) -> Result<ExitStatus> {
        self.signal(Signal::SIGTERM)?;
        self.resume()?;
        let status = wait_for(&format!("node {} to exit", self.index), async || self.exit_status()).await;
        self.kill();
        status
    }

    /// Kills the node if it is running, and starts it again.
    pub fn restart(&self) -> Result<()> {
        self.kill();
        self.start()
    }

    /// Kills the node and deletes its data. It stays down.
    pub fn wipe(&self) -> Result<()> {
        self.kill();
        Ok(fs::remove_dir_all(self.data_dir())?)
    }

    /// Sends SIGHUP.
    pub fn hang_up(&self) -> Result<()> {
        self.signal(Signal::SIGHUP)
    }

    pub fn pause(&self) -> Result<()> {
        self.signal(Signal::SIGSTOP)
    }

    /// Returns once every thread has stopped. The signal alone lets them run until one of them takes it.
    pub fn pause_and_wait(&self) -> Result<()> {
        self.pause()?;
        let id = Pid::from_raw(self.process_id().context("the node was killed")? as i32);
        waitid(Id::Pid(id), WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT)?;
        Ok(())
    }

    pub fn resume(&self) -> Result<()> {
        self.signal(Signal::SIGCONT)
    }

    /// Started, and not since killed, stopped or paused.
    pub fn is_up(&self) -> bool {
        self.running.lock().as_ref().is_some_and(|running| !running.paused)
    }

    /// How the process ended, if it did so by itself.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.running.lock().as_mut()?.process.exit_status()
    }

    pub async fn is_ready(&self) -> bool {
        self.get("/probes/readiness").await.is_ok()
    }

    /// Fails at once if the process exits.
    pub async fn wait_ready(&self) -> Result<()> {
        let outcome = async || match self.exit_status() {
            Some(status) => Some(Err(anyhow!("node {} ended with {status}", self.index))),
            None => self.is_ready().await.then_some(Ok(())),
        };
        wait_for(&format!("node {} to be ready", self.index), outcome).await?
    }

    /// The body of a successful `GET` with the admin token.
    pub async fn get(&self, path: &str) -> Result<String> {
        let authorization = format!("Bearer {}", self.shared.admin_token);
        let request =
            Request::get(self.admin_url() + path).header(AUTHORIZATION, authorization).body(String::new())?;
        let exchange = async {
            let response = Client::builder(TokioExecutor::new()).build_http().request(request).await?;
            let status = response.status();
            let body = String::from_utf8(response.collect().await?.to_bytes().into())?;
            ensure!(status.is_success(), "GET {path} gave {status}: {body}");
            Ok(body)
        };
        tokio::time::timeout(PROBE_TIMEOUT, exchange).await?
    }

    /// What `bucketsync status --json` prints.
    pub async fn status(&self) -> Result<Value> {
        Ok(serde_json::from_str(&self.get("/admin/status").await?)?)
    }

    pub async fn is_leader(&self) -> bool {
        self.is_up() && self.status().await.is_ok_and(|status| status["cluster"]["role"] == "leader")
    }

    /// The sum of a Prometheus metric over its labels, unless `name` ends with them.
    pub async fn metric(&self, name: &str) -> Result<f64> {
        let text = self.get("/metrics").await?;
        let samples = text
            .lines()
            .filter(|line| line.strip_prefix(name).is_some_and(|rest| rest.starts_with(['{', ' '])));
        let values = samples.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok());
        values.reduce(|a, b| a + b).with_context(|| format!("there is no metric {name}"))
    }

    /// Runs `bucketsync ARGS --url THIS_NODE` with the admin token, and returns what it printed.
    pub async fn admin(&self, args: &[&str]) -> Result<String> {
        let Output { status, stdout, stderr } = self.admin_output(args).await?;
        let stdout = String::from_utf8(stdout)?;
        ensure!(
            status.success(),
            "{args:?} ended with {status}: {stdout}{}",
            String::from_utf8_lossy(&stderr)
        );
        Ok(stdout)
    }

    /// Like [`admin`](Self::admin), for a command that is expected to fail.
    pub async fn admin_output(&self, args: &[&str]) -> Result<Output> {
        let mut command = tokio::process::Command::from(self.shared.command());
        command
            .args(args)
            .args(["--url", &self.admin_url()])
            .env("BUCKETSYNC_ADMIN_TOKEN", &self.shared.admin_token);
        Ok(command.kill_on_drop(true).output().await?)
    }

    /// `bucketsync deploy` of this sync config.
    pub async fn deploy(&self, sync_config: &str) -> Result<String> {
        let file = tempfile::Builder::new().suffix(".yaml").tempfile_in(self.shared.dir.path())?;
        fs::write(&file, sync_config)?;
        self.admin(&["deploy", &file.path().to_string_lossy()]).await
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        let mut running = self.running.lock();
        let running = running.as_mut().with_context(|| format!("node {} is not running", self.index))?;
        running.process.signal(signal);
        running.paused = signal == Signal::SIGSTOP;
        Ok(())
    }
}

fn files_in(directory: &Path) -> Vec<(PathBuf, u64)> {
    let entries = directory.read_dir().into_iter().flatten().flatten();
    let list = |entry: fs::DirEntry| match entry.metadata() {
        Ok(file) if file.is_file() => vec![(entry.path(), file.len())],
        _ => files_in(&entry.path()),
    };
    entries.filter(|entry| entry.file_name() != "reserve").flat_map(list).collect()
}

#[cfg(target_os = "linux")]
fn drop_pages(path: &Path) -> io::Result<()> {
    use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

    let drop_all = || {
        if path.is_dir() {
            return fs::read_dir(path)?.try_for_each(|entry| drop_pages(&entry?.path()));
        }
        let file = fs::File::open(path)?;
        // The kernel keeps dirty pages.
        file.sync_data()?;
        Ok(posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?)
    };
    match drop_all() {
        // A running node deletes files.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

#[cfg(not(target_os = "linux"))]
fn drop_pages(_: &Path) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
