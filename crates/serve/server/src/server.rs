//! The server's handle, its accept loop, and what all of its connections share.

use std::future::poll_fn;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use axum::Router;
use bucketsync_stream::Hub;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::auth::Principal;
use crate::budget::{self, Budget, Turn, User};
use crate::catch_up::{CatchUps, Stage};
use crate::credentials::Credentials;
use crate::enrollment::Enrollments;
use crate::metrics::{Metrics, Share};
use crate::overload::{self, Overload};
use crate::pump::Pump;
use crate::referral;
use crate::refusal::{Reason, Refusal, excerpt};
use crate::registry::{End, Registry};
use crate::snapshot::Snapshots;
use crate::socket::{self, Socket};
use crate::tls::TlsStream;
use crate::{
    AuthOptions, Backend, Connection, Drain, InvalidOptions, Limits, Options, Stats, Timeouts, TlsOptions,
    Unavailable, http, routes,
};

/// The longest time over which streams are asked to show a new token, once a key is no longer trusted.
const REAUTHENTICATION: Duration = Duration::from_secs(20);

/// How often the process is measured, and the heaviest user loses streams while memory is nearly full.
const SHED_PERIOD: Duration = Duration::from_millis(250);

/// A client that has closed its side after waiting this long has left. Before, it may merely have said all that it has to.
const LONG_HANDSHAKE_WAIT: Duration = Duration::from_secs(1);

/// Cloning gives another handle to the same server.
#[derive(Clone)]
pub struct Server(Arc<Shared>);

pub struct Shared {
    pub limits: Limits,
    pub timeouts: Timeouts,
    pub max_streams: usize,
    pub hub: Arc<Hub>,
    pub backend: Arc<dyn Backend>,
    pub registry: Arc<Registry>,
    pub budget: Arc<Budget>,
    pub catch_ups: CatchUps,
    pub overload: Arc<Overload>,
    pub snapshots: Option<Snapshots>,
    pub enrollments: Enrollments,
    pub metrics: Metrics,
    pub credentials: Credentials,
    pub referrals: referral::Quota,
    /// Cancelled when a drain begins.
    pub draining: CancellationToken,
    /// Cancelled when a drain closes the port.
    pub closed: CancellationToken,
    cluster_secret: String,
    max_sockets: usize,
    readiness: watch::Receiver<Result<(), Unavailable>>,
    token_refusal_logged: Mutex<Option<Instant>>,
}

impl Server {
    pub fn new(options: Options, hub: Arc<Hub>, backend: Arc<dyn Backend>) -> Result<Self, InvalidOptions> {
        let Options { auth, tls, cluster_secret, snapshots, limits, timeouts } = options;
        let open_files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        let (max_sockets, room_for_streams) = divide_open_files(open_files.unwrap_or(1 << 20) as usize);
        let sessions = hub.clone();
        Ok(Self(Arc::new(Shared {
            budget: Budget::new(&limits, move || sessions.shared_bytes()),
            max_sockets,
            max_streams: limits.max_streams.unwrap_or(usize::MAX).min(room_for_streams),
            credentials: Credentials::new(auth, tls.as_ref(), &cluster_secret, &timeouts)?,
            cluster_secret,
            referrals: Default::default(),
            registry: Registry::new(limits.remembered_connections),
            catch_ups: CatchUps::new(limits.catch_up_threads)
                .map_err(|error| InvalidOptions(format!("could not start the catch-up threads: {error}")))?,
            overload: Arc::new(Overload::new(limits.catch_up_threads.max(1))),
            snapshots: snapshots.map(Snapshots::new).transpose()?,
            enrollments: Enrollments::default(),
            metrics: Metrics::default(),
            readiness: backend.readiness(),
            draining: CancellationToken::new(),
            closed: CancellationToken::new(),
            token_refusal_logged: Mutex::default(),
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
        tracing::info!(max_streams = shared.max_streams, "accepting clients on {}", listener.local_addr()?);
        let admin = admin.fallback(routes::not_found);
        // On a worker, whose own queue then takes the new connections' tasks, even if this future is not.
        let mut work = tokio::task::JoinSet::new();
        work.spawn(async move {
            tokio::join!(
                shared.accept(listener, admin),
                shared.watch_readiness(),
                overload::control(&shared),
                shared.shed(),
                shared.credentials.keep_keys_fresh(&shared.timeouts)
            );
        });
        work.join_all().await;
        Ok(())
    }

    /// Fails the readiness probe, sends tablets to other nodes and closes the port. There is no way back.
    pub async fn drain(&self, drain: Drain) {
        drain.run(&self.0).await;
    }

    /// Uses these keys and this certificate from now on. If a key or an audience is gone, each open stream is asked to
    /// reconnect, and so to show a token again. On an error, nothing has changed.
    pub fn reload(&self, auth: AuthOptions, tls: Option<&TlsOptions>) -> Result<(), InvalidOptions> {
        let Shared { credentials, registry, timeouts, .. } = &*self.0;
        if credentials.replace(Credentials::new(auth, tls, &self.0.cluster_secret, timeouts)?)? {
            tokio::spawn(referral::dismiss_evenly(registry.open(), End::KeysChanged, REAUTHENTICATION));
        }
        credentials.authenticator().start_fetches(Duration::ZERO);
        Ok(())
    }

    /// What is wrong with the keys that are fetched from URLs.
    pub fn key_health(&self) -> crate::KeyHealth {
        self.0.credentials.authenticator().health()
    }

    /// Gives a connection to another port the client port's TLS, if it has any. None if the handshake fails.
    pub async fn secure(&self, tcp: TcpStream) -> Option<impl AsyncRead + AsyncWrite + Unpin + Send + use<>> {
        self.0.secure(tcp).await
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
        let Shared { budget, limits, metrics, max_streams, catch_ups, overload, .. } = &*self.0;
        let decisions = overload.decisions();
        Stats {
            open_sockets: metrics.sockets.get(),
            open_streams: metrics.streams.get(),
            max_streams: *max_streams,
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

    /// A user's open and recently ended streams on this node, newest first.
    pub fn connections(&self, user_id: &str) -> Vec<Connection> {
        self.0.registry.connections(user_id)
    }
}

/// How many client sockets, and how many streams among them, a process with this limit can afford. The store
/// and the peers keep a share, and so do probes and other short requests: of 20,000, streams get 18,500.
fn divide_open_files(limit: usize) -> (usize, usize) {
    let sockets = limit - (limit / 20).max(256).min(limit / 2);
    (sockets, sockets - (limit / 40).max(64).min(sockets / 2))
}

impl Shared {
    /// Whether this node wants new streams. The readiness probe reports it.
    pub fn readiness(&self) -> Result<(), Unavailable> {
        if self.draining.is_cancelled() {
            return Err(Unavailable("This node is shutting down".into()));
        }
        self.may_serve()
    }

    /// Whether it is safe to serve a stream, which it still is during a drain.
    pub fn may_serve(&self) -> Result<(), Unavailable> {
        self.readiness.borrow().clone()
    }

    pub async fn authenticate(&self, authorization: Option<&str>) -> Result<Principal, Refusal> {
        self.credentials.authenticator().authenticate(authorization).await
    }

    /// Waits for a call to the backend, but not for ever.
    pub async fn ask<T>(
        &self,
        call: impl Future<Output = Result<T, impl Into<Refusal>>>,
    ) -> Result<T, Refusal> {
        let late = |_| Reason::NotReady.because("The cluster did not answer in time");
        timeout(self.timeouts.backend, call).await.map_err(late)?.map_err(Into::into)
    }

    /// Runs part of a request on a catch-up thread, in its user's turn. See [`CatchUps::run`].
    pub async fn run_for<T: Send + 'static>(
        &self,
        user: Arc<User>,
        began: Instant,
        stage: Stage,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let busy =
            |_| Reason::OverQuota.because("This user's other requests take its share of this node's time");
        let turn = timeout(self.timeouts.backend, Turn::wait(user)).await.map_err(busy)?;
        turn.run(&self.catch_ups, began, stage, step)
            .await
            .map_err(|_| Reason::Failed.because("The request failed"))
    }

    pub fn count_refusal(&self, refusal: &Refusal) {
        let reason = refusal.reason.name();
        self.metrics.refused.count(reason);
        // One wrong setting fails every client, so a sample says enough.
        let is_due = || {
            let mut logged = self.token_refusal_logged.lock();
            logged.take_if(|at| at.elapsed() >= Duration::from_secs(5));
            logged.is_none() && logged.replace(Instant::now()).is_none()
        };
        if refusal.reason.is_about_token() && is_due() {
            let expected = self.credentials.authenticator().expectations();
            tracing::info!(reason, why = ?refusal.description, expected, "refused a token");
        }
    }

    async fn accept(self: &Arc<Self>, listener: TcpListener, admin: Router) {
        let _open = self.metrics.unanswered.add(1);
        let Metrics { sockets, streams, .. } = &self.metrics;
        let has_room = || self.budget.has_room_beside(sockets.get().saturating_sub(streams.get()));
        let take =
            |(tcp, address)| match has_room().then(|| sockets.add_one_below(self.max_sockets)).flatten() {
                Some(counted) => {
                    let unanswered = self.metrics.unanswered.add(1);
                    tokio::spawn(self.clone().connection(tcp, address, admin.clone(), counted, unanswered));
                }
                None => self.turn_away(tcp),
            };
        while !self.closed.is_cancelled()
            && let Some(accepted) = self.closed.run_until_cancelled(listener.accept()).await
        {
            match accepted {
                Ok(connection) => take(connection),
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!("could not accept a connection: {error}");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
        socket::close_listener(listener).await.into_iter().for_each(take);
    }

    /// With no descriptor, memory or time to spare, the request is not even read.
    fn turn_away(&self, tcp: TcpStream) {
        self.metrics.refused.count(Reason::Overloaded.name());
        if let (None, Ok(mut tcp)) = (self.credentials.tls(), tcp.into_std()) {
            let _ = tcp
                .write(b"HTTP/1.1 429 Too Many Requests\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
        }
    }

    async fn connection(
        self: Arc<Self>,
        tcp: TcpStream,
        address: SocketAddr,
        admin: Router,
        _counted: Share,
        unanswered: Share,
    ) {
        // Boxed, so that its kilobytes are freed and are no part of the task that lives on.
        let Some(pump) = Box::pin(self.until_stream(tcp, address, admin, unanswered)).await else { return };
        pump.run(&self).await;
    }

    async fn until_stream(
        &self,
        tcp: TcpStream,
        address: SocketAddr,
        admin: Router,
        unanswered: Share,
    ) -> Option<Box<Pump>> {
        timeout(self.timeouts.request, tcp.readable()).await.ok()?.ok()?;
        let asked = Instant::now();
        let mut pass = Some(self.overload.gate.handshake().await);
        if asked.elapsed() > LONG_HANDSHAKE_WAIT {
            if socket::has_hung_up(&tcp) {
                return None;
            }
            if self.overload.decisions().drops_handshakes {
                self.turn_away(tcp);
                return None;
            }
        }
        let mut serving =
            pin!(async { http::serve(self, self.secure(tcp).await?, address, &admin, unanswered).await });
        // The first poll does the costly part of a handshake. Later ones can come no faster than the first ones did.
        poll_fn(|cx| (serving.as_mut().poll(cx), pass.take()).0).await
    }

    async fn secure(&self, tcp: TcpStream) -> Option<Socket> {
        let Some(tls) = self.credentials.tls() else { return Some(Socket::Left(tcp)) };
        let handshake = timeout(self.timeouts.request, Box::pin(TlsStream::accept(tls, tcp)));
        Some(Socket::Right(handshake.await.ok()?.ok()?))
    }

    /// A node that cannot confirm that it is up to date lets its tablets go, rather than leave them stale.
    async fn watch_readiness(&self) {
        let mut readiness = self.readiness.clone();
        while readiness.changed().await.is_ok() {
            if readiness.borrow_and_update().is_err() {
                self.registry.open().iter().for_each(|record| record.dismiss(End::NotReady));
            }
        }
    }

    async fn shed(&self) {
        loop {
            sleep(SHED_PERIOD).await;
            self.budget.note_resident(budget::resident_bytes().unwrap_or(0));
            if let Some(user_id) = self.budget.user_to_shed() {
                tracing::warn!(user = ?excerpt(&user_id), "memory is nearly full, so the heaviest user loses streams");
                self.registry.shed(&user_id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streams_leave_descriptors_for_files_and_probes() {
        assert_eq!(divide_open_files(20_000), (19_000, 18_500));
        assert_eq!(divide_open_files(1024), (768, 704));
        assert_eq!(divide_open_files(256), (128, 64));
    }
}
