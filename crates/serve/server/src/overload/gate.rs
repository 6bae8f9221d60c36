//! Lets a few tasks at a time compute on the runtime, in fair order.
//!
//! The runtime's own queue is first come, first served. A commit that woke 15,000 tasks, or a herd of handshakes, would
//! keep every later task waiting behind it. So such work waits here instead, in a [`FairQueue`], and its task is woken
//! only when its turn has come. A turn must not be held while the task waits for anything.

use std::pin::{Pin, pin};
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use bucketsync_store::Follower;
use parking_lot::{Mutex, MutexGuard};

use super::controller::SHORT_CROWD_DELAY;
use super::fair_queue::{FairQueue, Receipt};

const HANDSHAKES: usize = 0;
const SMALL_UPDATES: usize = 1;
/// Live updates are classed by all the work that their cause makes, in bytes of lines. These are the classes' bounds.
const UPDATE_BOUNDS: [usize; 3] = [32 << 10, 1 << 20, 32 << 20];
const CLASSES: usize = UPDATE_BOUNDS.len() + 2;
/// Waking a task and writing to its socket take about as long as making this many bytes of lines.
const WRITE_AS_BYTES: usize = 4 << 10;
/// A handshake's turn covers only its first flight. The rest, the token and the opening follow it, and take the same cores.
const HANDSHAKE_WEIGHT: u32 = 4;
/// A tablet counts as one of a crowd until it has had this many small updates in a row.
const CROWD_MEMORY: u8 = 4;

pub struct Gate(Mutex<Waiting>);

struct Waiting {
    /// By when their work arose.
    tickets: FairQueue<Instant, Arc<Ticket>, CLASSES>,
    turns: usize,
    free_turns: usize,
    crowd_delay: Duration,
}

impl Waiting {
    fn delay(&self, class: usize) -> Duration {
        if class > SMALL_UPDATES { self.crowd_delay } else { Duration::ZERO }
    }

    /// Gives a turn to the next ticket, if one is free and wanted. Returns the task to wake.
    fn grant(&mut self, now: Instant) -> Option<Waker> {
        let delays: [_; CLASSES] = std::array::from_fn(|class| self.delay(class));
        while self.free_turns > 0 {
            let (ticket, receipt) = self.tickets.pop(|class, queued| now - *queued >= delays[class])?;
            let mut state = ticket.state.lock();
            match std::mem::replace(&mut *state, State::Granted(receipt)) {
                State::Queued(task) => {
                    self.free_turns -= 1;
                    return Some(task);
                }
                // Its task gave up waiting.
                other => {
                    *state = other;
                    self.tickets.settle(receipt, Duration::ZERO);
                }
            }
        }
        None
    }
}

/// One task's way through the gate, used for one turn after another.
pub struct Ticket {
    gate: Arc<Gate>,
    /// Absent for a handshake.
    follower: Option<Weak<Follower>>,
    state: Mutex<State>,
    /// For how many more small updates it counts as one of a crowd.
    crowd_memory: AtomicU8,
}

enum State {
    Unused,
    /// The task waits for its buckets to change. Its last update was of this many bytes.
    Following(Waker, usize),
    Queued(Waker),
    Granted(Receipt),
}

/// The gate lets the next task in when this is dropped.
pub struct Pass {
    gate: Arc<Gate>,
    receipt: Receipt,
    began: Instant,
}

impl Gate {
    pub fn new(turns: usize) -> Arc<Self> {
        // Before its handshake, a probe or an upload cannot be told from the herd ahead of it.
        let tickets = FairQueue::default().with_both_ends(HANDSHAKES, 1);
        Arc::new(Self(Mutex::new(Waiting { tickets, turns, free_turns: turns, crowd_delay: Duration::ZERO })))
    }

    pub fn handshakes_waiting(&self) -> usize {
        self.0.lock().tickets.len_of(HANDSHAKES)
    }

    /// For how long the oldest live update has been ready to go.
    pub fn longest_update_wait(&self) -> Duration {
        let waiting = self.0.lock();
        let wait =
            |class| Some(waiting.tickets.first_key(class)?.elapsed().saturating_sub(waiting.delay(class)));
        (SMALL_UPDATES..CLASSES).filter_map(wait).max().unwrap_or_default()
    }

    /// Holds back all but small updates for this long. The gate has no timer, so call this often while it is not zero.
    pub fn delay_crowds(&self, delay: Duration) {
        self.update(|waiting, _| waiting.crowd_delay = delay);
    }

    pub async fn handshake(self: &Arc<Self>) -> Pass {
        Entry { ticket: &self.new_ticket(None), last_bytes: 0 }.await
    }

    pub fn ticket(self: &Arc<Self>, follower: &Arc<Follower>) -> Arc<Ticket> {
        self.new_ticket(Some(Arc::downgrade(follower)))
    }

    fn new_ticket(self: &Arc<Self>, follower: Option<Weak<Follower>>) -> Arc<Ticket> {
        Arc::new(Ticket {
            gate: self.clone(),
            follower,
            state: Mutex::new(State::Unused),
            crowd_memory: 0.into(),
        })
    }

    /// Changes the queue, and then gives out the turns that are free and wanted.
    fn update(&self, change: impl FnOnce(&mut Waiting, Instant)) {
        let (mut waiting, now) = (self.0.lock(), Instant::now());
        change(&mut waiting, now);
        while let Some(task) = waiting.grant(now) {
            MutexGuard::unlocked(&mut waiting, || task.wake());
        }
    }

    fn leave(&self, receipt: Receipt, took: Duration) {
        self.update(|waiting, _| {
            waiting.tickets.settle(receipt, took);
            waiting.free_turns += 1;
            assert!(waiting.free_turns <= waiting.turns, "a turn was given back twice");
        });
    }
}

impl Ticket {
    /// Waits until the follower's buckets have changed, and then for a turn. It is cancel-safe.
    pub fn update(self: &Arc<Self>, last_bytes: usize) -> impl Future<Output = Pass> {
        Entry { ticket: self, last_bytes }
    }

    fn follower(&self) -> Option<Arc<Follower>> {
        self.follower.as_ref()?.upgrade()
    }

    /// Registers this ticket in the task's place, so that a change queues the ticket and does not wake the task.
    fn has_work(self: &Arc<Self>) -> bool {
        let waker = Waker::from(self.clone());
        self.follower()
            .is_none_or(|follower| pin!(follower.changed()).poll(&mut Context::from_waker(&waker)).is_ready())
    }

    /// Notes the class of a new turn, and returns whether the tablet has lately been one of a crowd.
    fn remember(&self, class: usize) -> bool {
        let before = self.crowd_memory.load(Relaxed);
        self.crowd_memory
            .store(if class > SMALL_UPDATES { CROWD_MEMORY } else { before.saturating_sub(1) }, Relaxed);
        before > 0
    }

    fn class(&self, last_bytes: usize) -> usize {
        self.follower().map_or(HANDSHAKES, |follower| {
            let work = (WRITE_AS_BYTES + last_bytes).saturating_mul(follower.crowd());
            SMALL_UPDATES + UPDATE_BOUNDS.partition_point(|&bound| bound < work)
        })
    }
}

impl Wake for Ticket {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut state = self.state.lock();
        match std::mem::replace(&mut *state, State::Unused) {
            State::Following(task, last_bytes) => {
                *state = State::Queued(task);
                drop(state);
                let (class, changed_at) = (self.class(last_bytes), self.follower().map(|it| it.changed_at()));
                let is_of_crowd = self.remember(class);
                self.gate.update(|waiting, now| {
                    // Past capacity, its own changes wait for the crowd's too. Those of a tablet in no crowd never do.
                    let joins_crowd = is_of_crowd && waiting.crowd_delay > SHORT_CROWD_DELAY;
                    let class = if joins_crowd { class.max(SMALL_UPDATES + 1) } else { class };
                    // A change that came while the task was busy has had that much of its delay already.
                    let waited = changed_at.map_or(Duration::ZERO, |at| (now - at).min(waiting.delay(class)));
                    waiting.tickets.push(class, now - waited, self.clone());
                });
            }
            other => *state = other,
        }
    }
}

struct Entry<'a> {
    ticket: &'a Arc<Ticket>,
    last_bytes: usize,
}

impl Future for Entry<'_> {
    type Output = Pass;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Pass> {
        let Self { ticket, last_bytes } = *self;
        let mut state = ticket.state.lock();
        match &mut *state {
            &mut State::Granted(receipt) => {
                *state = State::Unused;
                return Poll::Ready(Pass { gate: ticket.gate.clone(), receipt, began: Instant::now() });
            }
            State::Following(task, _) | State::Queued(task) => task.clone_from(cx.waker()),
            State::Unused => {
                *state = State::Following(cx.waker().clone(), last_bytes);
                drop(state);
                if ticket.has_work() {
                    ticket.wake_by_ref();
                }
            }
        }
        Poll::Pending
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        let state = std::mem::replace(&mut *self.ticket.state.lock(), State::Unused);
        if let State::Granted(receipt) = state {
            self.ticket.gate.leave(receipt, Duration::ZERO);
        }
    }
}

impl Pass {
    /// Whether it is for one of the updates that a busy node holds back.
    pub fn is_for_crowd(&self) -> bool {
        self.receipt.class() > SMALL_UPDATES
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let weight = if self.receipt.class() == HANDSHAKES { HANDSHAKE_WEIGHT } else { 1 };
        self.gate.leave(self.receipt, weight * self.began.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use bucketsync_store::BucketKey;
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_small_update_goes_ahead_of_a_crowd_of_large_ones_and_of_handshakes() {
        let (gate, order) = (Gate::new(1), Arc::new(Mutex::new(Vec::new())));
        let held = gate.handshake().await;
        let mut tasks = tokio::task::JoinSet::new();
        for (count, name, last_bytes) in
            [(500, "handshake", None), (500, "large", Some(200_000)), (1, "small", Some(300))]
        {
            for _ in 0..count {
                let (gate, order, follower) = (gate.clone(), order.clone(), Follower::new());
                follower.notify(&BucketKey::new("a[]"));
                tasks.spawn(async move {
                    let _pass = match last_bytes {
                        Some(bytes) => gate.ticket(&follower).update(bytes).await,
                        None => gate.handshake().await,
                    };
                    order.lock().push(name);
                });
            }
        }
        while gate.0.lock().tickets.len() < 1001 {
            tokio::task::yield_now().await;
        }
        drop(held);
        tasks.join_all().await;
        assert_eq!(order.lock().len(), 1001);
        assert!(order.lock()[..3].contains(&"small"));
    }

    #[test]
    fn a_delay_holds_back_large_updates_only_and_until_it_is_lifted() {
        let (gate, follower) = (Gate::new(4), Follower::new());
        gate.delay_crowds(Duration::from_secs(3600));
        follower.notify(&BucketKey::new("a[]"));
        let tickets = [(); 2].map(|()| gate.ticket(&follower));
        let [mut small, mut large] =
            [(0, 300), (1, 200_000)].map(|(at, bytes)| Box::pin(tickets[at].update(bytes)));
        let has_turn =
            |entry: &mut Pin<Box<_>>| (0..2).any(|_| FutureExt::now_or_never(&mut *entry).is_some());
        assert!(has_turn(&mut small) && !has_turn(&mut large));
        gate.delay_crowds(Duration::ZERO);
        assert!(has_turn(&mut large));
    }

    #[test]
    fn past_capacity_a_crowds_tablet_has_its_next_few_small_updates_held_back_too() {
        let (gate, follower) = (Gate::new(1), Follower::new());
        follower.notify(&BucketKey::new("a[]"));
        let ticket = gate.ticket(&follower);
        let has_turn = |bytes| {
            let mut update = Box::pin(ticket.update(bytes));
            (0..2).any(|_| (&mut update).now_or_never().is_some())
        };
        assert!(has_turn(200_000));
        gate.delay_crowds(Duration::from_secs(3600));
        assert_eq!([300; 5].map(has_turn), [false, false, false, false, true]);
    }

    #[test]
    fn a_change_that_came_during_a_download_is_not_held_back_again() {
        let (gate, follower, delay) = (Gate::new(1), Follower::new(), Duration::from_millis(50));
        gate.delay_crowds(delay);
        follower.notify(&BucketKey::new("a[]"));
        std::thread::sleep(delay);
        let ticket = gate.ticket(&follower);
        let mut update = Box::pin(ticket.update(200_000));
        assert!((0..2).any(|_| (&mut update).now_or_never().is_some()));
    }

    #[test]
    fn a_turn_is_given_only_after_a_change_and_none_is_lost_when_a_task_gives_up() {
        let (gate, follower) = (Gate::new(1), Follower::new());
        let ticket = gate.ticket(&follower);
        let mut waiting = Box::pin(ticket.update(0));
        assert!((&mut waiting).now_or_never().is_none() && (&mut waiting).now_or_never().is_none());
        follower.notify(&BucketKey::new("a[]"));
        let pass = waiting.now_or_never().unwrap();

        // One gives up while it is queued, and one after it was granted the turn.
        assert!(ticket.update(0).now_or_never().is_none());
        let mut granted = Box::pin(gate.handshake());
        assert!((&mut granted).now_or_never().is_none());
        drop(pass);
        drop(granted);
        let waiting = gate.0.lock();
        assert_eq!((waiting.tickets.len(), waiting.free_turns), (0, 1));
    }
}
