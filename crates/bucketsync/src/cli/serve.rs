//! `bucketsync serve`.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bucketsync_cluster::Peering;
use clap::Args;

use super::ConfigFile;
use crate::admin::AdminService;
use crate::node::{self, ServeOptions};

/// Only ever a variable, since any user of the machine can read a command line.
const SECRET_VARIABLE: &str = "BUCKETSYNC_CLUSTER_SECRET";
const PREVIOUS_SECRET_VARIABLE: &str = "BUCKETSYNC_PREVIOUS_CLUSTER_SECRET";

#[derive(Args)]
pub struct Serve {
    #[command(flatten)]
    config: ConfigFile,
    /// Where this node keeps its data; created if need be
    #[arg(long, value_name = "DIR", env = "BUCKETSYNC_DATA_DIR")]
    data_dir: PathBuf,
    /// Where tablets and admin commands connect [default: the config's port, on all interfaces]
    #[arg(long, value_name = "ADDR", env = "BUCKETSYNC_LISTEN", value_parser = address)]
    listen: Option<SocketAddr>,
    /// Serve the admin routes, /metrics and the status page here, and not at --listen
    #[arg(long, value_name = "ADDR", env = "BUCKETSYNC_ADMIN_LISTEN", value_parser = address)]
    admin_listen: Option<SocketAddr>,
    /// How long a draining node of a cluster goes on accepting, so that a load balancer notices its failing probe
    #[arg(long, value_name = "SECONDS", env = "BUCKETSYNC_DRAIN_NOTICE", default_value_t = 10)]
    drain_notice: u16,
    /// Where other nodes connect
    #[arg(long, value_name = "ADDR", env = "BUCKETSYNC_PEER_LISTEN", value_parser = address, requires = "peers")]
    peer_listen: Option<SocketAddr>,
    /// The first voters' peer addresses; any other node is a read replica. Needs BUCKETSYNC_CLUSTER_SECRET
    #[arg(
        long,
        value_name = "A,B,C",
        env = "BUCKETSYNC_PEERS",
        value_delimiter = ',',
        requires = "peer_listen"
    )]
    peers: Vec<String>,
    /// This node's own name among its peers; a voter's is spelled as in --peers [default: found out, and stored]
    #[arg(long, value_name = "HOST:PORT", env = "BUCKETSYNC_ADVERTISE", requires = "peer_listen")]
    advertise: Option<String>,
    /// Where this node is, so that data crosses between regions once and the lead stays near the source
    #[arg(long, value_name = "REGION/ZONE", env = "BUCKETSYNC_ZONE")]
    zone: Option<String>,
    /// For a read replica: once it has drained, delete its data, and have the cluster forget it
    #[arg(long, env = "BUCKETSYNC_EPHEMERAL", requires = "peer_listen")]
    ephemeral: bool,
}

fn address(text: &str) -> Result<SocketAddr, String> {
    let first = text.to_socket_addrs().map(|mut addresses| addresses.next());
    first.ok().flatten().ok_or_else(|| "expected HOST:PORT, such as 127.0.0.1:8080 or 0.0.0.0:8080".into())
}

impl Serve {
    pub fn run(self) -> Result<()> {
        // A template gives an empty half where the machine lacks that label.
        let zone = self.zone.as_deref().map(str::trim).filter(|zone| !zone.splitn(2, '/').any(str::is_empty));
        let zone =
            zone.map(|zone| zone.parse().map_err(|why| anyhow!("--zone {zone:?}: {why}"))).transpose()?;
        let loaded = self.config.load()?;
        let peering = self.peer_listen.map(|listen| {
            let variable = |name| std::env::var(name).ok().filter(|secret| !secret.is_empty());
            let secret = variable(SECRET_VARIABLE)
                .with_context(|| format!("--peers needs {SECRET_VARIABLE}, the same on every node"))?;
            let peers = self.peers.iter().map(|peer| peer.trim().to_owned()).collect();
            anyhow::Ok(Peering {
                advertise: self.advertise.as_deref().map(|name| name.trim().to_owned()),
                previous_secret: variable(PREVIOUS_SECRET_VARIABLE),
                tls: loaded.config.peer_tls,
                zone,
                ..Peering::new(listen, peers, secret)
            })
        });
        let options = ServeOptions {
            peering: peering.transpose()?,
            loaded,
            is_ephemeral: self.ephemeral,
            data_dir: self.data_dir,
            listen: self.listen,
            admin_listen: self.admin_listen,
            drain_notice: Duration::from_secs(self.drain_notice.into()),
            reload: Arc::new(move || self.config.load()),
        };
        node::serve(options, &AdminService)
    }
}
