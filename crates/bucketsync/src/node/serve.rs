//! A node's life: start, run, drain, stop.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use axum::Router;
use bucketsync_cluster::{Cluster, Peering, Role};
use bucketsync_config::{Config, Loaded};
use bucketsync_model::Catalog;
use bucketsync_rules::{Plan, Revision};
use bucketsync_server::{Drain, Server, Unavailable};
use bucketsync_store::Maintenance;
use bucketsync_stream::Hub;
use bucketsync_witness::{LocalIngest, Witness};
use futures::FutureExt;
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::{self, Runtime};
use tokio::sync::watch;
use tokio::time::{timeout, timeout_at};
use tokio_util::sync::CancellationToken;
use tracing::{info, warn};

use super::backend::{self, Backend};
use super::data_dir::DataDir;
use super::ready_peers::ReadyPeers;
use super::reload::{ConfigLoader, Reloader};
use super::signals::Signals;
use super::{
    Admin, Ingest, Node, devices, freshness, index_cache, leader, open_files, presence, repair, settings,
    stop,
};
use crate::logging;

/// Room for a wave of tablets. The kernel lowers it to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;
const STEP_LIMIT: Duration = Duration::from_secs(5);
const LAST_REPORT_LIMIT: Duration = Duration::from_secs(2);
/// A handover takes milliseconds and spares the fleet an election, so even a drain with no time waits this long.
const LEAST_HANDOVER_LIMIT: Duration = Duration::from_millis(500);

pub struct ServeOptions {
    pub loaded: Loaded,
    pub reload: ConfigLoader,
    pub data_dir: PathBuf,
    pub listen: Option<SocketAddr>,
    /// With this, the client port has no admin routes.
    pub admin_listen: Option<SocketAddr>,
    pub drain_notice: Duration,
    pub peering: Option<Peering>,
    /// Whether a read replica deletes its data once it has drained.
    pub is_ephemeral: bool,
}

/// Runs a node until it has drained, or cannot go on.
pub fn serve(options: ServeOptions, admin: &'static dyn Admin) -> Result<()> {
    let ServeOptions { loaded, reload, data_dir, listen, admin_listen, drain_notice, peering, is_ephemeral } =
        options;
    let Loaded { mut config, notices } = loaded;
    let file_refusal = check_sync_config(&mut config)?;
    settings::auth(&config).check()?;
    settings::refuse_weak_secrets(&config)?;
    settings::auth(&config).secret_warnings().iter().for_each(|warning| warn!("{warning}"));
    logging::exit_on_panic();
    notices.iter().for_each(|notice| info!("{notice}"));
    if let Err(error) = open_files::make_room() {
        warn!("cannot raise the limit on open files: {error}");
    }

    // Thousands of tablets wake at once, and must not delay readiness, forwarding or a change of leader.
    let tablets = bucketsync_server::runtime()?;
    let control =
        runtime::Builder::new_multi_thread().thread_name("control").worker_threads(2).enable_all().build()?;
    let signals = within(&control, Signals::catch)?;
    control.spawn(crate::allocator::keep_within(settings::memory_budget(&config)));
    let data_dir = DataDir::open(&data_dir)?;
    let socket = bind(listen.unwrap_or((Ipv4Addr::UNSPECIFIED, config.port).into()))?;
    let (address, admin_socket) = (socket.local_addr()?, admin_listen.map(bind).transpose()?);
    let node = within(&tablets, || assemble(config, reload, data_dir, address, peering, admin))?;
    node.file_refusal.send_replace(file_refusal);
    // Only now, since a load balancer tries another node when it is refused, and waits when it is merely queued.
    let listener = within(&tablets, || open(socket))?;
    let admin_listener = within(&control, || admin_socket.map(open).transpose())?;
    info!(version = crate::VERSION, commit = crate::COMMIT, address = %node.address, name = node.cluster.status().name, "started");

    let (maintenance, holder) = (Maintenance::spawn(node.machine.store.clone()), node.clone());
    let routes = if admin_listener.is_some() { Router::new() } else { admin.routes(node.clone()) };
    let server = node.server.clone();
    let serving = tablets.spawn(async move { server.serve(listener, routes).await });
    // On a worker, since each of its timers would otherwise wake a worker and then this thread.
    let running = control.spawn(async move {
        run(&node, signals, admin_listener, drain_notice).await?;
        stop::stop(&node, is_ephemeral).await
    });
    let outcome = control.block_on(async {
        tokio::select! {
            outcome = running => outcome?,
            ended = serving => ended?.context("the client port failed"),
        }
    });
    // All is flushed, or else the disk has failed. The directory stays locked until a merge has ended with the process.
    maintenance.abandon();
    std::mem::forget(holder);
    if outcome.is_ok() {
        info!("stopped");
    }
    tablets.shutdown_background();
    control.shutdown_background();
    outcome
}

/// Drops a sync config that does not compile, if the node is to start in spite of it.
/// Returns why the file is invalid, if the node starts all the same.
fn check_sync_config(config: &mut Config) -> Result<Option<String>> {
    let compiled =
        config.sync_config.as_ref().map(|file| (file, Plan::compile_for(&file.text, &config.layout())));
    if let Some((file, Err(errors))) = &compiled
        && file.exit_on_error
        && !may_be_deployed_already(&file.text)
    {
        bail!("the sync config is invalid\n{}", errors.render(&file.text, &file.origin, false));
    }
    logging::start(&config.logging);
    match compiled {
        Some((file, Ok(plan))) => {
            plan.warnings().iter().for_each(|warning| warn!("{}: {warning}", file.origin))
        }
        Some((file, Err(errors))) => {
            warn!("{} is invalid, so the active sync config stays: {errors}", file.origin);
            let refusal = format!("{} is invalid: {errors}", file.origin);
            // It may be the active config, beside a source that awaits a deploy. Empty disks then need it.
            if Plan::widest_layout(&file.text, &config.layout()).is_none() {
                config.sync_config = None;
            }
            return Ok(Some(refusal));
        }
        None => {}
    }
    Ok(None)
}

/// An earlier release took some configs that are now refused. A node has to start in order to hold their definitions.
fn may_be_deployed_already(config: &str) -> bool {
    let language_revision = Revision::Editions as u32;
    Plan::compile_stored(&Catalog { config: config.into(), language_revision, ..Catalog::default() }).is_ok()
}

/// Sockets and tasks that `make` creates belong to `runtime`.
fn within<T>(runtime: &Runtime, make: impl FnOnce() -> T) -> T {
    let _context = runtime.enter();
    make()
}

fn bind(address: SocketAddr) -> Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).with_context(|| format!("cannot listen on {address}"))?;
    Ok(socket)
}

fn open(socket: TcpSocket) -> Result<TcpListener> {
    let address = socket.local_addr()?;
    socket.listen(BACKLOG).with_context(|| format!("cannot listen on {address}"))
}

fn assemble(
    config: Config,
    reload: ConfigLoader,
    data_dir: DataDir,
    address: SocketAddr,
    peering: Option<Peering>,
    admin: &'static dyn Admin,
) -> Result<Arc<Node>> {
    let (started, has_peers) = (Instant::now(), peering.is_some());
    let cluster_secret = peering.as_ref().map_or(String::new(), |peering| peering.secret.clone());
    let first_voters = peering.as_ref().map_or(Vec::new(), |peering| peering.peers.clone());
    let (machine, refill) = repair::open_machine(&data_dir, &config, has_peers)?;
    let store = machine.store.clone();
    store.pause_compaction(!config.tuning.compaction_enabled);
    let local_ingest = LocalIngest::default();
    let (source, deployment) =
        (crate::sources::open(&config, None), crate::sources::deployment(&config).into());
    let witness = Arc::new(Witness::new(source, deployment, machine.index.clone(), local_ingest.clone()));
    let options = bucketsync_cluster::Options {
        peering,
        refill,
        witness,
        archiving: settings::archiving(&config)?,
        ..bucketsync_cluster::Options::new(data_dir.log())
    };
    let cluster = Cluster::start_tuned(options, settings::cluster(&config), machine.clone())?;
    let ingest = Ingest::new(cluster.clone(), local_ingest);
    let hub = Hub::new(store.clone(), settings::hub(&config));
    let readiness = watch::Sender::new(Err(Unavailable("this node is starting".into())));
    let freshness = Arc::<freshness::Freshness>::default();
    let backend = Backend {
        freshness: freshness.clone(),
        cluster: cluster.clone(),
        store,
        ingest: ingest.clone(),
        ready_peers: ReadyPeers::new(cluster.clone(), first_voters),
        serve_stale: config.serve_stale,
        readiness: readiness.subscribe(),
    };
    Ok(Arc::new(Node {
        server: Server::new(
            bucketsync_server::Options { cluster_secret, ..settings::server(&config, data_dir.snapshots()) },
            hub.clone(),
            Arc::new(backend),
        )?,
        reloader: Reloader::new(reload, &config),
        config,
        address,
        started,
        machine,
        cluster,
        ingest,
        hub,
        readiness,
        freshness,
        history: Default::default(),
        biggest: Default::default(),
        devices: devices::Devices::new(&data_dir.devices())?,
        expected_replicas: Default::default(),
        draining: CancellationToken::new(),
        torn_down_at: Default::default(),
        file_refusal: Default::default(),
        admin,
        data_dir,
        has_peers,
        nonce: rand::random(),
    }))
}

async fn run(
    node: &Arc<Node>,
    signals: Signals,
    admin_listener: Option<TcpListener>,
    drain_notice: Duration,
) -> Result<()> {
    node.answer_peers();
    let is_copying = || node.ingest.local().is_some_and(|ingest| ingest.status().copy.is_some());
    let upkeep = async {
        tokio::try_join!(
            leader::offer_config(node),
            backend::track_readiness(node).map(Ok),
            freshness::track(node).map(Ok),
            devices::track(node).map(Ok),
            presence::track(node).map(Ok),
            node.admin.run(node, admin_listener).map(Ok),
            index_cache::keep_filled(&node.machine.index, settings::resident_limit(&node.config), is_copying)
                .map(Ok),
            repair::watch(node),
            repair::scrub(node),
            repair::purge_index(node),
        )
    };
    let stop_ingest = CancellationToken::new();
    let mut leading = pin!(leader::lead(node, &stop_ingest));
    tokio::select! {
        () = signals.obey(node) => {}
        () = drain(node, drain_notice) => {}
        Err(error) = upkeep => return Err(error),
        outcome = &mut leading => {
            outcome.map_err(|error| repair::cause_of(node, error))?;
            return Err(repair::cause_of(node, node.cluster.failed().await.into()));
        }
        () = node.server.hung() => bail!("the threads that serve tablets hang"),
        failure = node.cluster.failed() => return Err(repair::cause_of(node, failure.into())),
    }
    let _ = tokio::join!(timeout(LAST_REPORT_LIMIT, devices::hand_in(node)), presence::leave(node));
    stop_ingest.cancel();
    let _ = timeout(STEP_LIMIT, leading).await;
    Ok(())
}

/// Waits until a drain is asked for, and carries it out. The node stays current while its tablets leave.
async fn drain(node: &Node, notice: Duration) {
    node.draining.cancelled().await;
    let limit = node.config.tuning.drain;
    info!(tablets = node.server.stats().open_streams, "draining");
    let deadline = tokio::time::Instant::now() + limit.max(LEAST_HANDOVER_LIMIT);
    let steps = async {
        tokio::join!(hand_over(node), node.server.drain(Drain { notice, limit }));
        // The lead may have come back meanwhile.
        hand_over(node).await;
    };
    let _ = timeout_at(deadline, steps).await;
}

async fn hand_over(node: &Node) {
    let status = node.cluster.status();
    if status.role == Role::Leader && status.voters.len() > 1 {
        match timeout(STEP_LIMIT, node.cluster.hand_over()).await {
            Ok(Ok(())) => info!("handed over the lead"),
            Ok(Err(error)) => warn!("cannot hand over the lead: {error}"),
            Err(_) => warn!("no voter took over the lead in time"),
        }
    }
}
