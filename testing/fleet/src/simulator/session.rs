//! One tablet's life on the network: arrive, sync, drop out, retry.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bucketsync_client::{Connection, Mode, TransportError};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::account::Journey;
use super::device::{Step, lot};
use super::{Arrival, Device, Download, Group, Leg, Miss, Shared, Spent};
use crate::clock;
use crate::fieldline::technician_id;

/// What an app's backend is taken to need for a new token.
const TOKEN_FETCH: Duration = Duration::from_millis(100);

/// Why a connection ended.
enum End {
    /// The visit is over.
    Done,
    DroppedOut,
    Renewing,
    Failed(Failure),
}

enum Failure {
    Transport(TransportError),
    Silence,
    Closed,
    /// Already in the tally.
    WrongAnswer(String),
}

impl Failure {
    fn as_miss(&self, had_response: bool) -> Miss {
        match self {
            Self::Transport(TransportError::Refused(why)) if why.starts_with("429") => Miss::Refused429,
            Self::Transport(TransportError::Refused(_)) => Miss::RefusedOtherwise,
            Self::Silence => Miss::TimedOut,
            _ if had_response => Miss::Cut,
            _ => Miss::ConnectFailed,
        }
    }
}

/// The way to a tablet's first verified checkpoint.
#[derive(Default)]
struct Approach {
    download: Download,
    excused: Duration,
    has_failed: bool,
    /// When each [`Leg`] of the latest attempt ended, in wall-clock microseconds.
    leg_ends: [u64; Leg::NAMED.len()],
}

struct Session {
    shared: Arc<Shared>,
    device: Arc<Mutex<Device>>,
    index: usize,
    number: u64,
    due_us: u64,
    approach: Option<Approach>,
    /// When its present outage began, in wall-clock microseconds.
    out_since_us: Option<u64>,
    /// When it last recovered from an outage.
    back_at_us: Option<u64>,
    /// Present while it waits for a checkpoint, if there is a fault.
    journey: Option<Journey>,
    /// When the present attempt's handshake ended, and when its buckets were listed. The first is set once it has a response.
    dialed_us: Option<u64>,
    listed_us: Option<u64>,
}

pub(super) async fn run(shared: Arc<Shared>, device: Arc<Mutex<Device>>, index: usize) {
    let number = device.lock().number();
    let arrival = device.lock().arrival();
    let (due_us, _turn) = match shared.arrival {
        Arrival::Wave { start, over } => (clock::micros(start + over.mul_f64(arrival)), None),
        Arrival::Visit { .. } => {
            let turn = shared.visitors.acquire().await;
            (clock::now(), Some(turn))
        }
    };
    clock::sleep_until(due_us).await;
    let approach = Some(Approach::default());
    let journey = shared.habits.fault_at.map(|_| Journey::new(Group::Others, due_us));
    let (shared, out_since_us, back_at_us) = (shared.clone(), None, None);
    Session {
        shared,
        device,
        index,
        number,
        due_us,
        approach,
        out_since_us,
        back_at_us,
        journey,
        dialed_us: None,
        listed_us: None,
    }
    .live()
    .await;
}

impl Session {
    async fn live(mut self) {
        let (habits, mut last_server) = (self.shared.habits, None);
        loop {
            let server = self.shared.balancer.pick(last_server);
            last_server = Some(server);
            match self.sync(server).await {
                End::Done => return,
                End::DroppedOut => self.dawdle(around(habits.offline)).await,
                End::Renewing => {
                    self.shared.tally(self.index).renewals += 1;
                    self.miss(Miss::Referred);
                    sleep(TOKEN_FETCH).await;
                    self.spend(Spent::Referrals);
                    // A load balancer does not know which server the tablet has just left.
                    last_server = None;
                }
                End::Failed(Failure::Transport(TransportError::Io(error)))
                    if error.kind() == ErrorKind::ConnectionRefused
                        && self.shared.service.probe.is_some()
                        && self.shared.balancer.redispatch(server) => {}
                End::Failed(failure) => {
                    self.miss(failure.as_miss(self.dialed_us.is_some()));
                    self.record(server, failure);
                    self.out_since_us = self.out_since_us.or_else(|| self.notice_outage());
                    sleep(habits.retry).await;
                    self.spend(Spent::RetryWaits);
                }
            }
        }
    }

    async fn sync(&mut self, server: usize) -> End {
        let shared = self.shared.clone();
        let (service, habits) = (&shared.service, shared.habits);
        let transport = service.transports[self.index % service.transports.len()];
        self.end_leg(Leg::EarlierAttempts);
        (self.dialed_us, self.listed_us) = (None, None);
        let opening = Box::pin(async {
            let jwt = service.signer.sign(&self.device.lock().claims());
            let request = self.device.lock().connect();
            timeout(habits.silence, Connection::open(&service.endpoints[server], &jwt, &request, transport))
                .await
        });
        let mut connection = match opening.await {
            Ok(Ok(connection)) => connection,
            Ok(Err(error)) => return End::Failed(Failure::Transport(error)),
            Err(_) => return End::Failed(Failure::Silence),
        };
        self.end_leg(Leg::Opening);
        self.dialed_us = Some(clock::micros(connection.dialed_at()));
        shared.tally(self.index).connections += 1;
        let _connected = Counted::new(&shared.connected);

        let leaves_at = habits.online.map(|online| Instant::now() + around(online));
        let slow = lot(self.number, "slow") < habits.slow_share;
        let (mut stalls, mut wire_bytes) = (lot(self.number, "stall") < habits.stall_share, 0);
        let mut is_first_line = true;
        loop {
            let unruly = !*shared.calm.borrow();
            let gives_up_at = Instant::now() + habits.silence;
            let leaves_at = leaves_at.filter(|&at| unruly && at < gives_up_at);
            if leaves_at.is_some_and(|at| at <= Instant::now()) {
                return End::DroppedOut;
            }
            let line = match timeout_at(leaves_at.unwrap_or(gives_up_at), connection.next_line()).await {
                Ok(Ok(Some(line))) => line,
                Ok(Ok(None)) => return End::Failed(Failure::Closed),
                Ok(Err(error)) => return End::Failed(Failure::Transport(error)),
                Err(_) if leaves_at.is_some() => return End::DroppedOut,
                Err(_) => return End::Failed(Failure::Silence),
            };
            if std::mem::take(&mut is_first_line) {
                self.end_leg(Leg::FirstLine);
            }
            let step = self.device.lock().receive(transport.format(), line, || shared.tally(self.index));
            let sent = line.len() as u64;
            let wire = connection.wire_bytes() - std::mem::replace(&mut wire_bytes, connection.wire_bytes());
            if wire > 0 {
                shared.tally(self.index).wire_bytes += wire;
            }
            if let Some(approach) = &mut self.approach {
                approach.download += Download { sent, wire, needed: 0 };
            }
            match step {
                Err(fault) => return End::Failed(Failure::WrongAnswer(fault.to_string())),
                Ok(Step::Verified { needed_bytes }) if self.arrive(server, needed_bytes) => return End::Done,
                Ok(Step::Checkpoint) => _ = self.listed_us.get_or_insert_with(clock::now),
                Ok(Step::Renew) => return End::Renewing,
                Ok(Step::Data) if unruly && rand::random_bool(habits.cut_chance) => return End::DroppedOut,
                Ok(Step::Data) if stalls && rand::random_bool(0.2) => {
                    stalls = false;
                    self.dawdle(habits.stall).await;
                }
                Ok(Step::Data) if slow => {
                    self.dawdle(Duration::from_secs_f64(sent as f64 / habits.slow_rate)).await
                }
                Ok(_) => {}
            }
        }
    }

    fn end_leg(&mut self, leg: Leg) {
        if let Some(approach) = &mut self.approach {
            approach.leg_ends[leg as usize] = clock::now();
        }
    }

    fn spend(&mut self, on: Spent) {
        self.journey.iter_mut().for_each(|journey| journey.spend(on, clock::now()));
    }

    fn miss(&mut self, miss: Miss) {
        self.journey.iter_mut().for_each(|journey| journey.miss(miss, clock::now()));
    }

    fn end_journey(&mut self) {
        let Some(mut journey) = self.journey.take() else { return };
        let now = clock::now();
        if self.shared.habits.fault_at.is_some_and(|fault| clock::micros(fault) <= now) {
            journey.spend(Spent::Handshake, self.dialed_us.unwrap_or(now));
            journey.spend(Spent::Queue, self.listed_us.unwrap_or(now));
            journey.spend(Spent::Download, now);
            journey.end(&mut self.shared.tally(self.index).accounts);
        }
    }

    /// Returns when the outage began, if this failure starts one. A silent server fails its tablets long before they notice.
    fn notice_outage(&mut self) -> Option<u64> {
        let (now, fault) = (clock::now(), self.shared.habits.fault_at.map(clock::micros));
        // A tablet that has come back from the fault once owes a later failure to something else.
        let Some(fault) = fault.filter(|&fault| fault <= now && self.back_at_us < Some(fault)) else {
            return self.approach.is_none().then_some(now);
        };
        let began = fault.max(self.due_us);
        self.shared.tally(self.index).noticed.record(now.saturating_sub(began));
        if self.journey.is_none() {
            self.journey.insert(Journey::new(Group::Lost, began)).spend(Spent::Noticing, now);
        }
        Some(began)
    }

    fn end_outage(&mut self) {
        if let Some(began) = self.out_since_us.take() {
            self.shared.tally(self.index).outages.record(clock::since(began).as_micros() as u64);
            self.back_at_us = Some(clock::now());
        }
    }

    /// Notes a verified checkpoint, and returns whether it ends a visit.
    fn arrive(&mut self, server: usize, needed: u64) -> bool {
        self.end_outage();
        self.end_journey();
        self.end_leg(Leg::Download);
        let Some(approach) = &mut self.approach else { return false };
        let device = self.device.lock();
        approach.download.needed += needed;
        if matches!(self.shared.arrival, Arrival::Visit { fence, .. } if device.fence().stamp < fence) {
            return false;
        }
        let (waited, class) = (clock::since(self.due_us), device.class() as usize);
        let mut tally = self.shared.tally(self.index);
        tally.arrivals[class].record(waited.as_micros() as u64);
        tally.arrivals_excused.record(waited.saturating_sub(approach.excused).as_micros() as u64);
        if !approach.has_failed {
            tally.arrivals_spared.record(waited.as_micros() as u64);
        }
        if let Arrival::Wave { start, .. } = self.shared.arrival {
            tally.last_arrival_us = clock::now();
            let after_us = clock::since(clock::micros(start)).as_micros() as u64;
            tally.finished_after.record(after_us);
            tally.legs.record(self.due_us, approach.leg_ends);
            let served = tally.servers.entry(self.shared.service.endpoints[server].to_string()).or_default();
            served.waits.record(waited.as_micros() as u64);
            served.finished_after_us = after_us;
        }
        if device.tablet().mode() == Mode::Full {
            tally.downloads[class] += approach.download;
        }
        self.approach = None;
        self.shared.arrived.fetch_add(1, Ordering::Relaxed);
        matches!(self.shared.arrival, Arrival::Visit { .. })
    }

    fn record(&mut self, server: usize, failure: Failure) {
        let mut tally = self.shared.tally(self.index);
        match &failure {
            Failure::Transport(TransportError::Refused(_)) => tally.refusals += 1,
            Failure::Transport(error @ TransportError::Malformed(_)) => {
                tally.wrong.note(&technician_id(self.number), error);
            }
            Failure::WrongAnswer(_) => {}
            _ => tally.failures += 1,
        }
        if let Some(approach) = &mut self.approach {
            approach.has_failed = true;
            if let Failure::Transport(TransportError::Io(_)) = failure {
                approach.excused = self.shared.habits.retry;
            }
        }
        let reason = match failure {
            Failure::Transport(error) => error.to_string(),
            Failure::Silence => format!("nothing came for {:?}", self.shared.habits.silence),
            Failure::Closed => "the server ended the stream".into(),
            Failure::WrongAnswer(reason) => reason,
        };
        *self.shared.last_failure.lock() = format!("{}: {reason}", self.shared.service.endpoints[server]);
    }

    /// Waits, unless the fleet is called back to be judged.
    async fn dawdle(&self, time: Duration) {
        let _ = timeout(time, self.shared.calm.subscribe().wait_for(|&calm| calm)).await;
    }
}

fn around(mean: Duration) -> Duration {
    mean.mul_f64(rand::random_range(0.0..2.0))
}

/// Counts itself for as long as it lives, even if its task is aborted.
struct Counted<'a>(&'a AtomicUsize);

impl<'a> Counted<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Ordering::Relaxed);
        Self(count)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}
