//! nginx and HAProxy as reverse proxies: with nothing tuned, or with the very settings that the project gives.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use tokio::net::TcpStream;

use crate::process::{Process, Scratch};
use crate::{Port, wait_for};

const MANUAL: &str = include_str!("../../../docs/operations.md");
/// By the path at which the config loads it.
const HAPROXY_SCRIPT: (&str, &str) = ("deploy/haproxy.lua", include_str!("../../../deploy/haproxy.lua"));

/// A node as a balancer sees it.
#[derive(Clone, Copy, Debug)]
pub struct Upstream {
    pub address: SocketAddr,
    /// Where the checks go, on the same host.
    pub admin_port: u16,
}

impl From<SocketAddr> for Upstream {
    /// For a node that has no `--admin-listen`, and so answers probes on its client port alone.
    fn from(address: SocketAddr) -> Self {
        Self { address, admin_port: address.port() }
    }
}

#[derive(Debug)]
pub struct Nginx(Running);

#[derive(Debug)]
pub struct Haproxy(Running);

#[derive(Debug)]
struct Running {
    _process: Process,
    dir: Scratch,
    port: Port,
}

impl Nginx {
    /// The only proxy setting is `proxy_pass`.
    pub async fn start(upstream: SocketAddr) -> Result<Self> {
        Self::run(&format!("server {{ listen 80; location / {{ proxy_pass http://{upstream}; }} }}")).await
    }

    /// Balances over the nodes, as the docs say.
    pub async fn balance(nodes: &[SocketAddr]) -> Result<Self> {
        let nodes = Vec::from_iter(nodes.iter().map(|&address| address.into()));
        Self::run(&for_nodes(documented("nginx")?, &nodes)).await
    }

    async fn run(http: &str) -> Result<Self> {
        let port = Port::reserve()?;
        let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|kind| format!("{kind}_temp_path {kind};"));
        let config = format!(
            "daemon off; master_process off; pid nginx.pid; worker_rlimit_nofile 4096; events {{ worker_connections 4096; }}
             http {{ access_log off; {} {} }}",
            temporary_paths.join(" "),
            http.replace("listen 80", &format!("listen {}", port.address())),
        );
        Running::start("nginx", &["-e", "stderr", "-p", ".", "-c"], &config, port).await.map(Self)
    }

    pub fn address(&self) -> SocketAddr {
        self.0.port.address()
    }
}

impl Haproxy {
    pub const CONFIG: &str = include_str!("../../../deploy/haproxy.cfg");

    /// Balances over the nodes, with deploy/haproxy.cfg.
    pub async fn balance(nodes: &[Upstream]) -> Result<Self> {
        Self::run(&for_nodes(Self::CONFIG, nodes), 1000).await
    }

    /// The same, with that file's lines for nodes that have TLS. It trusts any certificate.
    pub async fn balance_over_tls(nodes: &[Upstream]) -> Result<Self> {
        let config = Self::CONFIG.replace("#default-server", "default-server").replace("#timeout", "timeout");
        Self::run(&for_nodes(&config.replace("ca-file FILE", "verify none"), nodes), 1000).await
    }

    /// Balances over nodes that speak TLS, and leaves the handshakes to them. `config` is written like [`Self::CONFIG`].
    pub async fn pass_tls(config: &str, nodes: &[Upstream], connections: usize) -> Result<Self> {
        let config = for_nodes(config, nodes);
        ensure!(config.contains("mode http"), "HAProxy's config must have `mode http` among its defaults");
        Self::run(&config.replace("mode http", "mode tcp"), connections).await
    }

    async fn run(config: &str, connections: usize) -> Result<Self> {
        let port = Port::reserve()?;
        ensure!(config.contains("bind :80\n"), "HAProxy's config must have `bind :80`");
        let config = config.replace("bind :80", &format!("bind {}", port.address()));
        let args = ["-db", "-n", &connections.to_string(), "-f"];
        Running::start("haproxy", &args, &config, port).await.map(Self)
    }

    pub fn address(&self) -> SocketAddr {
        self.0.port.address()
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.0.dir.path().join("log")).unwrap_or_default()
    }
}

impl Running {
    /// The config's file name follows `args`.
    async fn start(program: &str, args: &[&str], config: &str, port: Port) -> Result<Self> {
        let dir = Scratch::new(&format!("bucketsync-{program}-"))?;
        fs::write(dir.path().join("config"), config)?;
        fs::create_dir(dir.path().join("deploy"))?;
        fs::write(dir.path().join(HAPROXY_SCRIPT.0), HAPROXY_SCRIPT.1)?;
        // Debian puts both where an ordinary user's `PATH` does not look.
        let installed = Path::new("/usr/sbin").join(program);
        let mut command = Command::new(if installed.exists() { &installed } else { Path::new(program) });
        command.args(args).arg("config").current_dir(dir.path());
        let log = dir.path().join("log");
        let process = Process::spawn(&mut command, &log, Signal::SIGKILL)?;
        let listening = wait_for(program, async || TcpStream::connect(port.address()).await.ok()).await;
        listening.with_context(|| fs::read_to_string(&log).unwrap_or_default())?;
        Ok(Self { _process: process, dir, port })
    }
}

/// The manual's block of settings in this language.
fn documented(language: &str) -> Result<&'static str> {
    let block = MANUAL.split("```").find_map(|block| block.strip_prefix(&format!("{language}\n")));
    block.with_context(|| format!("the manual has no settings for {language}"))
}

/// Repeats each line about the node `a:8080` for these nodes, and leaves out the lines about other examples.
fn for_nodes(example: &str, nodes: &[Upstream]) -> String {
    let mut config = String::new();
    for line in example.lines() {
        if line.contains(" a:8080") {
            for (number, node) in nodes.iter().enumerate() {
                let line = line.replace("port 8081", &format!("port {}", node.admin_port));
                config += &line
                    .replace("a:8080", &node.address.to_string())
                    .replace(" a ", &format!(" n{number} "));
                config.push('\n');
            }
        } else if !line.contains(":8080") {
            config.extend([line, "\n"]);
        }
    }
    config
}
