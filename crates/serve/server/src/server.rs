//! The server's handle, and the parts that it is made of.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use bucketsync_stream::Hub;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::auth::credentials::Credentials;
use crate::auth::revocation;
use crate::budget::{self, Budget, Places};
use crate::connection::port::{self, Port};
use crate::connection::{routes, socket};
use crate::downloads::Downloads;
use crate::downloads::catch_up::CatchUps;
use crate::lifecycle::availability::Availability;
use crate::lifecycle::heartbeat::Heartbeat;
use crate::opening::referral;
use crate::overload::{self, Overload, Resource};
use crate::pump::Streaming;
use crate::refusal::{Refusal, excerpt};
use crate::registry::{End, Registry};
use crate::snapshot::Snapshots;
use crate::stats::metrics::Metrics;
use crate::write_checkpoints::enrollment::Enrollments;
use crate::write_checkpoints::repeated_request::RefusedNumbers;
use crate::{
    AuthOptions, Backend, Connection, Drain, InvalidOptions, Limits, Options, Stats, Timeouts, TlsOptions,
    Unavailable,
};

/// The longest time over which streams are asked to show a new token, once a key is no longer trusted.
const REAUTHENTICATION: Duration = Duration::from_secs(20);

const KEY_CHECK_PERIOD: Duration = Duration::from_millis(250);

/// How often the process is measured, and the heaviest user loses streams while the node is nearly full.
const SHED_PERIOD: Duration = Duration::from_millis(250);

/// A small bucket's shared line is freed after one or two of these in which no tablet wanted it.
const SWEEP_PERIOD: Duration = Duration::from_secs(5);

/// Cloning gives another handle to the same server.
#[derive(Clone)]
pub struct Server(Arc<Shared>);

/// Each part keeps its own state. Only the code that routes and opens requests, and the overload controller, see them all.
pub struct Shared {
    pub limits: Limits,
    pub timeouts: Timeouts,
    pub guards_soft_clears: bool,
    pub places: Places,
    pub hub: Arc<Hub>,
    pub backend: Arc<dyn Backend>,
    pub registry: Arc<Registry>,
    pub budget: Arc<Budget>,
    pub catch_ups: Arc<CatchUps>,
    pub downloads: Arc<Downloads>,
    pub overload: Arc<Overload>,
    pub snapshots: Option<Snapshots>,
    pub enrollments: Enrollments,
    pub refused_numbers: RefusedNumbers,
    pub metrics: Arc<Metrics>,
    pub credentials: Credentials,
    pub referrals: referral::Quota,
    pub availability: Availability,
    pub heartbeat: Heartbeat,
    pub port: Port,
    pub streaming: Streaming,
}

impl Server {
    pub fn new(options: Options, hub: Arc<Hub>, backend: Arc<dyn Backend>) -> Result<Self, InvalidOptions> {
        let Options { auth, tls, cluster_secret, snapshots, allows_soft_clears, limits, timeouts } = options;
        let catch_ups = CatchUps::new(limits.catch_up_threads)
            .map(Arc::new)
            .map_err(|error| InvalidOptions(format!("could not start the catch-up threads: {error}")))?;
        let (overload, metrics) =
            (Arc::new(Overload::new(limits.catch_up_threads.max(1))), Arc::<Metrics>::default());
        let downloads = Arc::new(Downloads::new(
            catch_ups.clone(),
            overload.clone(),
            metrics.clone(),
            &limits,
            &timeouts,
        ));
        let sessions = hub.clone();
        Ok(Self(Arc::new(Shared {
            budget: Budget::new(&limits, move || sessions.shared_bytes()),
            places: Places::new(limits.max_streams, metrics.clone()),
            credentials: Credentials::new(auth, tls.as_ref(), cluster_secret, &timeouts)?,
            guards_soft_clears: !allows_soft_clears,
            referrals: Default::default(),
            registry: Registry::new(&limits),
            snapshots: snapshots.map(Snapshots::new).transpose()?,
            enrollments: Enrollments::default(),
            refused_numbers: RefusedNumbers::default(),
            availability: Availability::new(backend.readiness(), timeouts.backend),
            streaming: Streaming {
                timeouts: timeouts.clone(),
                metrics: metrics.clone(),
                overload: overload.clone(),
                downloads: downloads.clone(),
                backend: backend.clone(),
                crowd_writes: Arc::default(),
                other_writes: Arc::default(),
            },
            heartbeat: Heartbeat::default(),
            port: Port::default(),
            catch_ups,
            downloads,
            overload,
            metrics,
            limits,
            timeouts,
            hub,
            backend,
        })))
    }

    /// Accepts connections until a drain closes the port, or the future is dropped.
    /// Requests that are not the protocol's go to `admin`.
    ///
    /// Thousands of its tasks wake at once, so give it a [`runtime`](crate::runtime) of its own.
    pub async fn serve(&self, listener: TcpListener, admin: Router) -> io::Result<()> {
        socket::tune(&listener, self.0.credentials.tls().is_some())?;
        let shared = self.0.clone();
        tracing::info!(
            max_streams = shared.places.descriptors.max_streams(),
            "accepting clients on {}",
            listener.local_addr()?
        );
        let admin = admin.fallback(routes::not_found);
        // On a worker, whose own queue then takes the new connections' tasks, even if this future is not.
        let mut work = tokio::task::JoinSet::new();
        let gate = shared.overload.gate.clone();
        work.spawn(async move { gate.keep_time().await });
        work.spawn(async move {
            tokio::join!(
                port::accept(&shared, listener, admin),
                shared.availability.dismiss_when_unready(&shared.registry),
                overload::control(&shared),
                shed(&shared),
                shared.places.descriptors.watch(&shared.metrics, &shared.registry),
                sweep_lines(&shared.hub),
                revocation::enforce(shared.hub.store(), &shared.registry),
                dismiss_withdrawn_keys(&shared.credentials, &shared.registry),
                shared.credentials.keep_keys_fresh(&shared.timeouts)
            );
        });
        work.join_all().await;
        Ok(())
    }

    /// Watches the threads that [`Server::serve`] runs on, so run it on others. While those hang, every probe fails. It returns
    /// once the process should end, which is the only way left to send their tablets to other nodes.
    pub async fn hung(&self) {
        self.0.heartbeat.watch(self.0.timeouts.heartbeat).await;
    }

    /// Fails the readiness probe, sends tablets to other nodes and closes the port. There is no way back.
    pub async fn drain(&self, drain: Drain) {
        drain.run(&self.0).await;
    }

    /// Uses these keys and this certificate from now on. If a key or an audience is gone, each open stream is asked to
    /// reconnect, and so to show a token again. On an error, nothing has changed.
    pub fn reload(&self, auth: AuthOptions, tls: Option<&TlsOptions>) -> Result<(), InvalidOptions> {
        let Shared { credentials, registry, timeouts, .. } = &*self.0;
        if credentials.replace(auth, tls, timeouts)? {
            tokio::spawn(referral::dismiss_evenly(registry.open(), End::KeysChanged, REAUTHENTICATION));
        }
        credentials.authenticator().start_fetches(Duration::ZERO);
        Ok(())
    }

    /// Which tablets a limit on their user keeps from syncing, and why: the problems, and the warnings.
    pub fn lockouts(&self) -> (Vec<String>, Vec<String>) {
        self.0.registry.lockouts()
    }

    /// What is wrong with the keys that are fetched from URLs.
    pub fn key_health(&self) -> crate::KeyHealth {
        self.0.credentials.authenticator().health()
    }

    pub fn has_tls(&self) -> bool {
        self.0.credentials.tls().is_some()
    }

    /// Gives a connection to another port the client port's TLS, if it has any. None if the handshake fails.
    pub async fn secure(&self, tcp: TcpStream) -> Option<impl AsyncRead + AsyncWrite + Unpin + Send + use<>> {
        port::secure(&self.0, tcp, std::time::Duration::ZERO).await
    }

    /// Ends the snapshots that are being built or sent, and returns once none of their files is left.
    pub async fn discard_snapshots(&self) {
        if let Some(snapshots) = &self.0.snapshots {
            snapshots.discard().await;
        }
    }

    /// The probes, for another port.
    pub fn probes(&self) -> Router {
        routes::probes(self.0.clone())
    }

    pub fn stats(&self) -> Stats {
        let Shared { budget, limits, metrics, places, catch_ups, overload, .. } = &*self.0;
        let decisions = overload.decisions();
        Stats {
            open_sockets: metrics.sockets.get(),
            open_streams: metrics.streams.get(),
            max_streams: places.descriptors.max_streams(),
            streams_started: metrics.streams_started.load(Relaxed),
            refused: metrics.refused.snapshot(),
            ended: metrics.ended.snapshot(),
            bytes_sent: metrics.bytes_sent.load(Relaxed),
            session_bytes: budget.session_bytes(),
            max_session_bytes: limits.max_session_bytes,
            bytes_unsent: metrics.bytes_unsent.get(),
            checkpoints_completed: metrics.checkpoints_completed.load(Relaxed),
            write_checkpoints: metrics.write_checkpoints.load(Relaxed),
            snapshots: metrics.snapshots.load(Relaxed),
            tablets_waiting: overload.gate.handshakes_waiting()
                + catch_ups.waiting().max(metrics.applicants.get()),
            wait_seconds: decisions.load.wait.as_secs_f64(),
            short_of: decisions.short_of,
            download_limit_bytes_per_second: decisions.download_bytes_per_second,
            live_wait_seconds: (decisions.crowd_delay + overload.gate.longest_update_wait()).as_secs_f64(),
            live_gap_seconds: decisions.live_gap.as_secs_f64(),
            first_checkpoint: metrics.first_checkpoint.snapshot(),
            read_barrier: metrics.read_barrier.snapshot(),
            update_delay: metrics.update_delay.snapshot(),
        }
    }

    /// A sample of the tablets that have an open or recent stream here: the latest request, as JSON, of those whose ids
    /// have the lowest hashes. Every node hashes alike, so their samples merge into one of the whole fleet.
    pub fn tablets(&self, count: usize) -> std::collections::BTreeMap<u64, Arc<str>> {
        self.0.registry.tablets(count)
    }

    /// Empties or ends now, and not in a moment, the streams that the store's revocations concern.
    pub fn enforce_revocations(&self) {
        revocation::apply_changes(self.0.hub.store(), &self.0.registry);
    }

    /// The streams that have opened, had their first checkpoint or ended since they were last returned, and those that
    /// have been open for `refresh` since. It gives up to `least` open and `least` ended ones, or a share of
    /// them if they are very many. The rest take their turns in later calls.
    pub fn take_news(&self, least: usize, refresh: Duration) -> Vec<Connection> {
        self.0.registry.take_news(least, refresh)
    }

    /// Those of these user ids and client ids that have a stream open here.
    pub fn connected_among(&self, mut devices: BTreeSet<(String, String)>) -> BTreeSet<(String, String)> {
        let streams = self.0.registry.open();
        let open: HashSet<_> = streams.iter().map(|stream| stream.client()).collect();
        devices.retain(|(user_id, client_id)| open.contains(&(user_id, client_id)));
        devices
    }

    /// A user's open and recently ended streams on this node, newest first.
    pub fn connections(&self, user_id: &str) -> Vec<Connection> {
        self.0.registry.connections(user_id)
    }
}

impl Shared {
    /// Whether tablets should be sent here. One that comes all the same is told what is wrong with its token.
    pub fn readiness(&self) -> Result<(), Unavailable> {
        self.availability.readiness()?;
        let has_no_key = self.credentials.authenticator().awaits_keys();
        if has_no_key {
            Err(Unavailable("This node has no key to verify tokens with".into()))
        } else {
            Ok(())
        }
    }

    /// What few more streams would find no room in. The probes, the metrics and the peers are all told this.
    pub fn nearly_out_of(&self) -> Option<Resource> {
        let connections = self.places.is_nearly_full().then_some(Resource::Connections);
        connections.or_else(|| self.budget.is_nearly_full().then_some(Resource::Memory))
    }

    pub fn count_refusal(&self, refusal: &Refusal) {
        self.metrics.refused.count(refusal.reason.name());
        if refusal.reason.is_about_token() {
            self.credentials.log_refusal(refusal);
        }
    }
}

/// Ends the streams of each key that has left its JWKS, or has expired with it. Issuers rotate keys as a matter of routine, so
/// other streams are left alone.
async fn dismiss_withdrawn_keys(credentials: &Credentials, registry: &Registry) {
    loop {
        sleep(KEY_CHECK_PERIOD).await;
        let withdrawn = credentials.take_withdrawn_keys();
        if !withdrawn.is_empty() {
            let mut streams = registry.open();
            streams.retain(|stream| withdrawn.contains(&stream.token_key));
            tokio::spawn(referral::dismiss_evenly(streams, End::KeysChanged, REAUTHENTICATION));
        }
    }
}

async fn sweep_lines(hub: &Arc<Hub>) {
    loop {
        sleep(SWEEP_PERIOD).await;
        let hub = hub.clone();
        // A full cache takes milliseconds.
        let _ = tokio::task::spawn_blocking(move || hub.sweep_lines()).await;
    }
}

async fn shed(Shared { budget, places, registry, heartbeat, .. }: &Shared) {
    loop {
        sleep(SHED_PERIOD).await;
        heartbeat.beat();
        budget.note_resident(budget::resident_bytes().unwrap_or(0));
        if let Some(user_id) = budget.user_to_shed() {
            tracing::warn!(user = ?excerpt(&user_id), "memory is nearly full, so the heaviest user loses streams");
            registry.shed(&user_id, |streams| streams.div_ceil(4));
        }
        if let Some((user_id, count)) = places.to_shed(|| budget.users()) {
            tracing::warn!(user = ?excerpt(&user_id), "connections are nearly used up, so the heaviest user loses streams");
            registry.shed(&user_id, |_| count);
        }
    }
}
