//! Lets a few tasks at a time compute on the runtime, in fair order.
//!
//! The runtime's own queue is first come, first served. A commit that woke 15,000 tasks, or a herd of handshakes, would
//! keep every later task waiting behind it. So such work waits here instead, in a [`FairQueue`], and its task is woken
//! only when its turn has come. A turn must not be held while the task waits for anything.
//!
//! One turn covers a batch of live updates, so most tasks sleep through their own: see [`Ticket`].
//!
//! Live updates go in *laps*. A lap takes all that were due when it began, and they are written back to back at its end.

use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::timeout_at;

use super::controller::SHORT_CROWD_DELAY;
use super::fair_queue::{FairQueue, Receipt};
use super::ticket::Ticket;

const HANDSHAKES: usize = 0;
const SMALL_UPDATES: usize = 1;
/// Live updates are classed by all the work that their cause makes, in bytes of lines. These are the classes' bounds.
const UPDATE_BOUNDS: [usize; 3] = [32 << 10, 1 << 20, 32 << 20];
const CLASSES: usize = UPDATE_BOUNDS.len() + 2;
/// Writing to a socket takes about as long as making this many bytes of lines.
const WRITE_AS_BYTES: usize = 4 << 10;
/// A batch is about this much work, which is half a millisecond.
const BATCH_BYTES: usize = 256 << 10;
/// A handshake's turn covers only its first flight. The rest, the token and the opening follow it, and take the same cores.
const HANDSHAKE_WEIGHT: u32 = 4;
/// Updates that were held back are let go at most this often, so that they share their batches.
const TICK: Duration = Duration::from_millis(2);

/// `T` is what a stream leaves with its ticket.
pub struct Gate<T> {
    waiting: Mutex<Waiting<T>>,
    /// Rung when [`Waiting::alarm`] is brought forward.
    clock: Notify,
}

struct Waiting<T> {
    /// By when their work arose, or may begin.
    tickets: FairQueue<Instant, Queued<T>, CLASSES>,
    turns: usize,
    free_turns: usize,
    /// Whether a turn for live updates has been given, and has not taken its batch yet. No other is given meanwhile.
    is_gathering: bool,
    crowd_delay: Duration,
    /// The least time from the start of one lap to that of the next.
    lap: Duration,
    lap_began: Instant,
    /// How many have been queued so far.
    small_updates: u64,
    /// That of all turns for crowds so far.
    time_for_crowds: Duration,
    alarm: Option<Instant>,
}

pub(super) struct Queued<T> {
    pub ticket: Arc<Ticket<T>>,
    since: Instant,
    bytes: usize,
}

/// A live update that is called for.
pub(super) struct Wish {
    /// The work of the tablet's last update.
    pub last_bytes: usize,
    /// How many tablets have the same cause.
    pub crowd: usize,
    pub was_of_crowd: bool,
    pub changed_at: Instant,
    pub not_before: Instant,
}

impl Wish {
    fn class(&self) -> usize {
        let work = (WRITE_AS_BYTES + self.last_bytes).saturating_mul(self.crowd);
        SMALL_UPDATES + UPDATE_BOUNDS.partition_point(|&bound| bound < work)
    }

    pub fn is_of_crowd(&self) -> bool {
        self.class() > SMALL_UPDATES
    }
}

impl<T> Waiting<T> {
    fn delay(&self, class: usize) -> Duration {
        if class > SMALL_UPDATES { self.crowd_delay } else { Duration::ZERO }
    }

    fn first_due(&self, class: usize) -> Option<Instant> {
        Some(*self.tickets.first_key(class)? + self.delay(class))
    }

    fn first_dues(&self) -> impl Iterator<Item = Instant> {
        (SMALL_UPDATES..CLASSES).filter_map(|class| self.first_due(class))
    }

    /// Gives a turn to the next ticket, if one is free and wanted. Returns the task to wake.
    fn grant(&mut self) -> Option<Waker> {
        let delays: [_; CLASSES] = std::array::from_fn(|class| self.delay(class));
        while self.free_turns > 0 {
            let is_due = |class, since: &Instant| {
                class == HANDSHAKES || !self.is_gathering && *since + delays[class] <= self.lap_began
            };
            let (Queued { ticket, .. }, receipt) = self.tickets.pop(is_due)?;
            if let Some(task) = ticket.grant(receipt) {
                self.free_turns -= 1;
                self.is_gathering |= receipt.class() != HANDSHAKES;
                return Some(task);
            }
            self.tickets.settle(receipt, Duration::ZERO);
        }
        None
    }
}

/// The gate lets the next task in when this is dropped.
pub struct Pass<T> {
    gate: Arc<Gate<T>>,
    receipt: Receipt,
    began: Instant,
    is_gathering: bool,
}

impl<T> Gate<T> {
    pub fn new(turns: usize) -> Arc<Self> {
        // Before its handshake, a probe or an upload cannot be told from the herd ahead of it.
        let tickets = FairQueue::default().with_both_ends(HANDSHAKES, 1);
        let waiting = Waiting {
            tickets,
            turns,
            free_turns: turns,
            is_gathering: false,
            crowd_delay: Duration::ZERO,
            lap: Duration::ZERO,
            lap_began: Instant::now(),
            small_updates: 0,
            time_for_crowds: Duration::ZERO,
            alarm: None,
        };
        Arc::new(Self { waiting: waiting.into(), clock: Notify::new() })
    }

    pub fn handshakes_waiting(&self) -> usize {
        self.waiting.lock().tickets.len_of(HANDSHAKES)
    }

    /// For how long the oldest live update has been ready to go.
    pub fn longest_update_wait(&self) -> Duration {
        let waiting = self.waiting.lock();
        waiting.first_dues().min().map_or(Duration::ZERO, |due| (due + waiting.lap).elapsed())
    }

    /// How many have been called for so far.
    pub fn small_updates(&self) -> u64 {
        self.waiting.lock().small_updates
    }

    /// For how long turns have been held so far, by updates that a busy node holds back.
    pub fn time_for_crowds(&self) -> Duration {
        self.waiting.lock().time_for_crowds
    }

    pub fn set_lap(&self, lap: Duration) {
        self.update(|waiting, _| waiting.lap = lap);
    }

    /// Holds back all but small updates for this long.
    pub fn delay_crowds(&self, delay: Duration) {
        self.update(|waiting, _| waiting.crowd_delay = delay);
    }

    /// Lets updates go as they come due. Never returns.
    pub async fn keep_time(&self) {
        loop {
            let alarm = self.waiting.lock().alarm;
            let Some(alarm) = alarm else {
                self.clock.notified().await;
                continue;
            };
            if timeout_at((alarm + TICK).into(), self.clock.notified()).await.is_err() {
                self.update(|waiting, _| waiting.alarm = None);
            }
        }
    }

    pub(super) fn queue_handshake(&self, ticket: Arc<Ticket<T>>) {
        self.update(|waiting, since| {
            waiting.tickets.push(HANDSHAKES, since, Queued { ticket, since, bytes: 0 })
        });
    }

    pub(super) fn queue_update(&self, ticket: Arc<Ticket<T>>, wish: &Wish) {
        self.update(|waiting, now| {
            // Past capacity, its own changes wait for the crowd's too. Those of a tablet in no crowd never do.
            let joins_crowd = wish.was_of_crowd && waiting.crowd_delay + waiting.lap > SHORT_CROWD_DELAY;
            waiting.small_updates += u64::from(!wish.is_of_crowd());
            let class = wish.class().max(SMALL_UPDATES + usize::from(joins_crowd));
            // A change that came while the tablet was being served has had that much of its delay already.
            let delay = waiting.delay(class);
            let since = (wish.changed_at + delay).max(wish.not_before).max(now) - delay;
            waiting.tickets.push(
                class,
                since,
                Queued { ticket, since, bytes: WRITE_AS_BYTES + wish.last_bytes },
            );
        });
    }

    /// Changes the queue, and then gives out the turns that are free and wanted.
    fn update(&self, change: impl FnOnce(&mut Waiting<T>, Instant)) {
        let (mut waiting, now) = (self.waiting.lock(), Instant::now());
        change(&mut waiting, now);
        if now >= waiting.lap_began + waiting.lap && waiting.first_dues().any(|due| due <= now) {
            waiting.lap_began = now;
        }
        while let Some(task) = waiting.grant() {
            MutexGuard::unlocked(&mut waiting, || task.wake());
        }
        // Otherwise another call is coming.
        if !waiting.is_gathering {
            let later = waiting.first_dues().filter(|&due| due > waiting.lap_began);
            let alarm = later.map(|due| due.max(waiting.lap_began + waiting.lap)).chain(waiting.alarm).min();
            if std::mem::replace(&mut waiting.alarm, alarm) != alarm {
                self.clock.notify_one();
            }
        }
    }
}

impl<T> Pass<T> {
    pub(super) fn new(gate: Arc<Gate<T>>, receipt: Receipt) -> Self {
        Self { gate, receipt, began: Instant::now(), is_gathering: receipt.class() != HANDSHAKES }
    }

    /// Whether it is for updates that a busy node holds back.
    pub fn is_for_crowd(&self) -> bool {
        self.receipt.class() > SMALL_UPDATES
    }

    /// Takes the updates that are next in its class, to go with one whose last was of this many bytes.
    pub(super) fn gather(&mut self, last_bytes: usize) -> Vec<Queued<T>> {
        let (class, mut batch, mut bytes) = (self.receipt.class(), Vec::new(), WRITE_AS_BYTES + last_bytes);
        self.gate.update(|waiting, _| {
            let (delay, lap_began) = (waiting.delay(class), waiting.lap_began);
            let mut fits = |queued: &Queued<T>| {
                bytes += queued.bytes;
                bytes <= BATCH_BYTES && queued.since + delay <= lap_began
            };
            batch.extend(std::iter::from_fn(|| waiting.tickets.pop_more(self.receipt, &mut fits)));
            waiting.is_gathering &= !std::mem::take(&mut self.is_gathering);
        });
        batch
    }

    /// Whether the lap has no more updates of its class to give out.
    pub(super) fn ends_lap(&self) -> bool {
        let waiting = self.gate.waiting.lock();
        waiting.first_due(self.receipt.class()).is_none_or(|due| due > waiting.lap_began)
    }

    /// Returns some of those to their places.
    pub(super) fn put_back(&self, rest: Vec<Queued<T>>) {
        self.gate.update(|waiting, _| {
            rest.into_iter()
                .for_each(|queued| waiting.tickets.push(self.receipt.class(), queued.since, queued));
        });
    }
}

impl<T> Drop for Pass<T> {
    fn drop(&mut self) {
        let weight = if self.receipt.class() == HANDSHAKES { HANDSHAKE_WEIGHT } else { 1 };
        self.gate.update(|waiting, now| {
            waiting.tickets.settle(self.receipt, weight * (now - self.began));
            if self.is_for_crowd() {
                waiting.time_for_crowds += now - self.began;
            }
            waiting.is_gathering &= !self.is_gathering;
            waiting.free_turns += 1;
            assert!(waiting.free_turns <= waiting.turns, "a turn was given back twice");
        });
    }
}

#[cfg(test)]
mod tests;
