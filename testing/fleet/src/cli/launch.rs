//! A private Postgres and bucketsync cluster for one run of the benchmark.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use crate::bench::{Bench, Meter, Source};
use crate::{Habits, Layout, Rules};
use anyhow::{Result, ensure};
use bucketsync_testkit::{Certificates, Cluster, Node, Postgres, TokenSigner};
use clap::Args;
use futures::future::try_join_all;
use serde_json::json;
use tempfile::TempDir;
use tokio::process::Command;

use super::flags::{Servers, Wire};

const POSTGRES_SETTINGS: [(&str, &str); 5] = [
    ("shared_buffers", "1GB"),
    ("wal_buffers", "64MB"),
    ("max_wal_size", "2GB"),
    ("full_page_writes", "off"),
    ("max_connections", "300"),
];

#[derive(Args)]
#[command(next_help_heading = "Launching its own servers")]
pub struct Launch {
    /// Start a private Postgres and this many bucketsync nodes, load them, and delete them afterwards
    #[arg(long, value_name = "NODES", value_parser = clap::value_parser!(u8).range(1..))]
    pub launch: Option<u8>,
    /// How many of them vote [default: 3 if there are that many, or else 1]
    #[arg(long, requires = "launch")]
    voters: Option<u8>,
    /// The server's binary [default: bucketsync, beside this program]
    #[arg(long, requires = "launch", value_name = "PATH")]
    bucketsync: Option<PathBuf>,
    /// A further argument for each node's `serve`
    #[arg(long, requires = "launch", allow_hyphen_values = true, value_name = "ARG")]
    serve_arg: Vec<String>,
    /// Serve plain HTTP
    #[arg(long, requires = "launch")]
    no_tls: bool,
    /// Use RSA keys of 2,048 bits for the certificate and the tokens
    #[arg(skip)]
    pub rsa: bool,
    /// Just before the wave, kill and restart the nodes, and drop their files from the page cache
    #[arg(long, requires = "launch")]
    pub cold: bool,
}

pub struct Launched {
    // Declared first: the nodes must end before their source does.
    pub cluster: Cluster,
    #[cfg(target_os = "linux")]
    disks: Vec<super::disk::Mounted>,
    postgres: Postgres,
    pub started: SystemTime,
    binary: PathBuf,
    /// Absent without TLS.
    certificates: Option<TempDir>,
    signer: TokenSigner,
}

pub fn server_binary(given: Option<PathBuf>) -> Result<PathBuf> {
    let binary = given.unwrap_or(std::env::current_exe()?.with_file_name("bucketsync"));
    ensure!(binary.is_file(), "{} does not exist: run `cargo build --release`", binary.display());
    Ok(binary)
}

impl Launch {
    /// With TLS, and no further arguments.
    pub fn of(bucketsync: Option<PathBuf>, voters: u8) -> Self {
        Self {
            launch: None,
            voters: Some(voters),
            bucketsync,
            serve_arg: Vec::new(),
            no_tls: false,
            rsa: false,
            cold: false,
        }
    }

    /// Returns as soon as the nodes' processes exist, so that their first copy can be timed.
    pub async fn start(&self, nodes: u8, layout: Layout, rules: Rules) -> Result<Launched> {
        let launched = self.prepare(nodes, layout, rules).await?;
        launched.cluster.nodes().iter().try_for_each(Node::start)?;
        Ok(launched)
    }

    /// Loads Postgres. The caller must start the nodes at once.
    pub async fn prepare(&self, nodes: u8, layout: Layout, rules: Rules) -> Result<Launched> {
        let binary = server_binary(self.bucketsync.clone())?;
        let voters = self.voters.unwrap_or(if nodes >= 3 { 3 } else { 1 });
        ensure!((1..=nodes).contains(&voters), "--voters must be from 1 to the number of nodes");
        layout.validate()?;
        // The nodes inherit this.
        crate::open_files::make_room()?;

        let settings = POSTGRES_SETTINGS.iter();
        let postgres = settings
            .fold(Postgres::builder(), |builder, (name, value)| builder.setting(name, value))
            .start()?;
        let database = super::load(&postgres.url(), layout).await?;
        let (signer, issued) = match self.rsa {
            true => (TokenSigner::rs256(), Certificates::with_rsa_key()?),
            false => (TokenSigner::es256(TokenSigner::random().secret()), Certificates::generate()?),
        };
        let certificates = (!self.no_tls).then(TempDir::new).transpose()?;
        certificates.iter().try_for_each(|dir| issued.write_to(dir.path()))?;
        let cluster = Cluster::builder(&binary, &postgres, database.layout().rules(rules))
            .configure(|config| {
                config["client_auth"] = signer.client_auth();
                if let Some(dir) = &certificates {
                    let [certificate, key] = ["certificate.pem", "key.pem"].map(|name| dir.path().join(name));
                    config["tls"] = json!({ "certificate_file": certificate, "private_key_file": key });
                }
            })
            .voters(voters.into())
            .replicas((nodes - voters).into())
            .args(&self.serve_arg.iter().map(String::as_str).collect::<Vec<_>>())
            .build()?;
        Ok(Launched {
            cluster,
            #[cfg(target_os = "linux")]
            disks: Vec::new(),
            postgres,
            started: SystemTime::now(),
            binary,
            certificates,
            signer,
        })
    }
}

impl Launched {
    /// Gives each node a slow disk of its own. No node may have started.
    #[cfg(target_os = "linux")]
    pub async fn cap_disks(&mut self) -> Result<()> {
        for node in self.cluster.nodes() {
            let disk = super::disk::Mounted::start().await?;
            node.set_data_dir(disk.path().join("data"));
            self.disks.push(disk);
        }
        self.started = SystemTime::now();
        Ok(())
    }

    /// The way to a balancer that passes the nodes' TLS on.
    #[cfg(target_os = "linux")]
    pub fn endpoint_at(&self, address: std::net::SocketAddr) -> Result<bucketsync_client::Endpoint> {
        let mut endpoint: bucketsync_client::Endpoint =
            format!("https://{address}").parse().map_err(anyhow::Error::msg)?;
        self.ca_file().iter().try_for_each(|path| {
            bucketsync_client::Trust::from_pem_file(path).map(|it| endpoint.trust(&it))
        })?;
        Ok(endpoint)
    }

    /// Points `servers` at what was launched.
    pub fn describe(&self, servers: &mut Servers) {
        servers.postgres = Some(self.postgres.url());
        servers.url = self.cluster.nodes().iter().map(|node| self.url(node.address())).collect();
        servers.ca_file = self.ca_file();
        servers.jwt_secret = Some(self.signer.secret().to_owned());
        servers.pid = self.process_ids().collect();
        servers.metrics_token = None;
    }

    /// For tablets with no bad habits, and the usual rules.
    pub async fn bench(&self, wire: &[Wire], patience: Duration) -> Result<Bench> {
        let mut servers = Servers::new(wire.to_vec(), patience);
        self.describe(&mut servers);
        let mut bench = servers.bench(Habits::default()).await?;
        bench.service.signer = self.signer.clone();
        Ok(bench)
    }

    /// Leaves nothing of the nodes' data in their own caches or in the kernel's.
    pub async fn make_cold(&self, bench: &mut Bench) -> Result<()> {
        self.cluster.nodes().iter().try_for_each(Node::restart)?;
        bench.meter = Meter(self.process_ids().map(Source::Process).collect());
        bench.wait_served().await?;
        self.cluster.nodes().iter().try_for_each(Node::drop_page_cache)
    }

    /// Runs `bucketsync compact` with these flags on every node.
    pub async fn compact(&self, flags: &[&str]) -> Result<()> {
        let words = [&["compact"], flags].concat();
        try_join_all(self.cluster.nodes().iter().map(|node| self.admin(node, &words))).await.map(drop)
    }

    /// Runs a command of `bucketsync` against the node.
    pub async fn admin(&self, node: &Node, words: &[&str]) -> Result<()> {
        let (mut command, url) = (Command::new(&self.binary), self.url(node.admin_address()));
        command.args(words).args(["--url", &url]);
        if let Some(path) = self.ca_file() {
            command.arg("--ca-file").arg(path);
        }
        command.env("BUCKETSYNC_ADMIN_TOKEN", self.cluster.admin_token());
        let output = command.kill_on_drop(true).output().await?;
        let said = [output.stdout, output.stderr].concat();
        ensure!(output.status.success(), "{} failed on {url}: {}", words[0], String::from_utf8_lossy(&said));
        Ok(())
    }

    fn url(&self, address: std::net::SocketAddr) -> String {
        format!("{}://{address}", if self.certificates.is_some() { "https" } else { "http" })
    }

    fn process_ids(&self) -> impl Iterator<Item = u32> {
        self.cluster.nodes().iter().filter_map(Node::process_id)
    }

    fn ca_file(&self) -> Option<PathBuf> {
        self.certificates.as_ref().map(|dir| dir.path().join("authority.pem"))
    }

    /// Gives up on the work if a node ends by itself.
    pub async fn guard(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        tokio::select! {
            outcome = work => outcome,
            death = self.death() => Err(death),
        }
    }

    pub fn keep_logs_unless(&self, has_passed: bool) -> Result<()> {
        if !has_passed {
            eprintln!("The nodes' logs are in {}", self.cluster.keep_logs()?.display());
        }
        Ok(())
    }

    /// Never returns while all nodes run.
    async fn death(&self) -> anyhow::Error {
        loop {
            if let Some((node, status)) =
                self.cluster.nodes().iter().find_map(|node| Some((node, node.exit_status()?)))
            {
                return anyhow::anyhow!("node {} ended with {status}", node.index());
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
}
