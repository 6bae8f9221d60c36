//! One task's way through the [`Gate`].
//!
//! An idle stream's task leaves its state with its ticket. A change queues the ticket, and does not wake the task. Whichever
//! task is given a turn borrows the states of the next tickets too, and makes all their updates in one loop. So the code stays
//! in the processor's cache, and the states can be fetched into it together. A task wakes only for what that loop leaves over.

use std::future::poll_fn;
use std::mem;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use bucketsync_store::{Follower, prefetch};
use parking_lot::Mutex;

use super::fair_queue::Receipt;
use super::gate::{Gate, Pass, Queued, Wish};

/// A tablet counts as one of a crowd until it has had this many small updates in a row.
const CROWD_MEMORY: u8 = 4;
/// A batch that has taken this long gives up the rest of its updates.
const LONGEST_TURN: Duration = Duration::from_millis(2);

/// An idle stream's state.
pub trait Resting: Send + Sized + 'static {
    type Node;
    const PREFETCH_DEPTHS: usize;

    /// Starts to bring what an update reads into the processor's cache. Each depth may read what the one before fetched.
    fn prefetch(&self, depth: usize);

    /// Makes a live update, without waiting. None if the stream's own task must go on with it.
    fn update(&mut self, node: &Self::Node, is_for_crowd: bool, task: &mut Context<'_>) -> Option<Rest>;

    /// Writes the updates of this kind that have been made, at the end of a lap.
    fn write_all(_: &Self::Node, _is_for_crowd: bool) {}
}

/// What a stream's next update depends on.
#[derive(Clone, Copy)]
pub struct Rest {
    /// The work of its last, in bytes of lines.
    pub last_bytes: usize,
    pub not_before: Instant,
}

/// Why [`Ticket::rest`] ended.
pub enum Woken<R> {
    By(R),
    /// An update is called for, and may have been begun.
    ForUpdate,
    /// Its update panicked, and the state is gone.
    Lost,
}

pub struct Ticket<T> {
    gate: Arc<Gate<T>>,
    follower: Weak<Follower>,
    seat: Mutex<Seat<T>>,
}

struct Seat<T> {
    phase: Phase,
    /// Absent while the task or a batch is using it.
    state: Option<Box<T>>,
    task: Option<Waker>,
    rest: Rest,
    /// For how many more small updates it counts as one of a crowd.
    crowd_memory: u8,
}

#[derive(Clone, Copy)]
enum Phase {
    Unused,
    /// Until its buckets change.
    Following,
    Queued,
    Granted(Receipt),
    /// A batch has the state. If the task has left a waker meanwhile, it is waiting for that.
    Lent,
    /// The task must see to its update.
    HandedBack,
}

/// Ends a wait, however that happens.
struct Leaving<'a, T>(&'a Ticket<T>);

impl<T> Drop for Leaving<'_, T> {
    fn drop(&mut self) {
        let mut seat = self.0.seat.lock();
        let left = (mem::replace(&mut seat.phase, Phase::Unused), seat.state.take(), seat.task.take());
        drop(seat);
        if let (Phase::Granted(receipt), ..) = left {
            drop(Pass::new(self.0.gate.clone(), receipt));
        }
    }
}

impl<T> Gate<T> {
    pub fn ticket(self: &Arc<Self>, follower: Weak<Follower>) -> Arc<Ticket<T>> {
        let rest = Rest { last_bytes: 0, not_before: Instant::now() };
        let seat = Seat { phase: Phase::Unused, state: None, task: None, rest, crowd_memory: 0 };
        Arc::new(Ticket { gate: self.clone(), follower, seat: seat.into() })
    }

    pub async fn handshake(self: &Arc<Self>) -> Pass<T> {
        let ticket = self.ticket(Weak::new());
        let _leaving = Leaving(&ticket);
        poll_fn(|cx| {
            let mut seat = ticket.seat.lock();
            seat.task = Some(cx.waker().clone());
            if let Phase::Unused = seat.phase {
                seat.phase = Phase::Queued;
                drop(seat);
                // Even with a turn at once it goes to the back of the runtime's queue, or a herd there would never wait here.
                self.queue_handshake(ticket.clone());
                return Poll::Pending;
            }
            let Phase::Granted(receipt) = seat.phase else { return Poll::Pending };
            seat.phase = Phase::Unused;
            Poll::Ready(Pass::new(self.clone(), receipt))
        })
        .await
    }
}

impl<T> Ticket<T> {
    /// Returns the task to wake, unless it has given up waiting.
    pub(super) fn grant(&self, receipt: Receipt) -> Option<Waker> {
        let mut seat = self.seat.lock();
        let Phase::Queued = seat.phase else { return None };
        seat.phase = Phase::Granted(receipt);
        Some(seat.task.clone().expect("a queued ticket has a task"))
    }
}

impl<T: Resting> Ticket<T> {
    /// Has the stream kept up to date until its task is needed, or `watch` is ready. That is polled whenever the task wakes.
    /// Afterwards `slot` holds the state again, unless it is [lost](Woken::Lost).
    pub async fn rest<R>(
        self: &Arc<Self>,
        node: &T::Node,
        slot: &mut Option<Box<T>>,
        rest: Rest,
        mut watch: impl FnMut(&mut T, &mut Context<'_>) -> Poll<R>,
    ) -> Woken<R> {
        let _leaving = Leaving(self);
        poll_fn(|cx| {
            let mut seat = self.seat.lock();
            if let Phase::Granted(receipt) = seat.phase {
                let own = self.lend(&mut seat).expect("only this task borrows from a granted ticket");
                let last_bytes = seat.rest.last_bytes;
                drop(seat);
                take_turn(node, Pass::new(self.gate.clone(), receipt), own, last_bytes);
                seat = self.seat.lock();
            }
            match &mut seat.task {
                Some(task) => task.clone_from(cx.waker()),
                none => *none = Some(cx.waker().clone()),
            }
            let is_new = match seat.phase {
                Phase::Lent => return Poll::Pending,
                Phase::HandedBack => {
                    *slot = seat.state.take();
                    return Poll::Ready(if slot.is_some() { Woken::ForUpdate } else { Woken::Lost });
                }
                phase => matches!(phase, Phase::Unused),
            };
            // The log's thread takes this lock, so no system call is made under it.
            let mut state = slot.take().or(seat.state.take()).expect("it is not lent");
            drop(seat);
            if let Poll::Ready(outcome) = watch(&mut state, cx) {
                *slot = Some(state);
                return Poll::Ready(Woken::By(outcome));
            }
            let mut seat = self.seat.lock();
            seat.state = Some(state);
            if is_new {
                (seat.phase, seat.rest) = (Phase::Following, rest);
                drop(seat);
                self.follow();
            }
            Poll::Pending
        })
        .await
    }

    /// Registers this ticket in the task's place.
    fn follow(self: &Arc<Self>) {
        let waker = Waker::from(self.clone());
        let has_changed =
            |it: Arc<Follower>| pin!(it.changed()).poll(&mut Context::from_waker(&waker)).is_ready();
        if self.follower.upgrade().is_some_and(has_changed) {
            waker.wake();
        }
    }

    fn lend<'a>(self: &'a Arc<Self>, seat: &mut Seat<T>) -> Option<Loan<'a, T>> {
        let state = Some(seat.state.take()?);
        seat.phase = Phase::Lent;
        Some(Loan { ticket: self, state, task: seat.task.take(), then: Phase::HandedBack, rest: seat.rest })
    }

    /// For a ticket that has been taken out of the queue.
    fn borrow(self: &Arc<Self>) -> Option<Loan<'_, T>> {
        let mut seat = self.seat.lock();
        let Phase::Queued = seat.phase else { return None };
        self.lend(&mut seat).or_else(|| {
            // Its task is running just now.
            seat.phase = Phase::HandedBack;
            seat.task.iter().for_each(Waker::wake_by_ref);
            None
        })
    }
}

fn take_turn<T: Resting>(node: &T::Node, mut pass: Pass<T>, own: Loan<T>, last_bytes: usize) {
    let (began, mut batch) = (Instant::now(), pass.gather(last_bytes));
    batch.iter().for_each(|queued| prefetch(&*queued.ticket));
    let others = batch.iter().map(|Queued { ticket, .. }| ticket.borrow());
    let loans = Vec::from_iter([Some(own)].into_iter().chain(others));
    for depth in 0..T::PREFETCH_DEPTHS {
        loans.iter().flatten().flat_map(|loan| &loan.state).for_each(|state| state.prefetch(depth));
    }
    let mut loans = loans.into_iter();
    for loan in loans.by_ref().flatten() {
        loan.update(node, pass.is_for_crowd());
        if began.elapsed() > LONGEST_TURN {
            break;
        }
    }
    let left = loans.len();
    loans.flatten().for_each(|mut loan| loan.then = Phase::Queued);
    if left > 0 {
        pass.put_back(batch.split_off(batch.len() - left));
    } else if pass.ends_lap() {
        T::write_all(node, pass.is_for_crowd());
    }
}

/// A ticket's state, which goes back when this is dropped.
struct Loan<'a, T: Resting> {
    ticket: &'a Arc<Ticket<T>>,
    state: Option<Box<T>>,
    task: Option<Waker>,
    then: Phase,
    rest: Rest,
}

impl<T: Resting> Loan<'_, T> {
    fn update(mut self, node: &T::Node, is_for_crowd: bool) {
        // A state that a panic has left half changed does not go back.
        let (Some(mut state), Some(task)) = (self.state.take(), &self.task) else { return };
        if let Some(rest) = state.update(node, is_for_crowd, &mut Context::from_waker(task)) {
            (self.then, self.rest) = (Phase::Following, rest);
        }
        self.state = Some(state);
    }
}

impl<T: Resting> Drop for Loan<'_, T> {
    fn drop(&mut self) {
        let mut seat = self.ticket.seat.lock();
        // Otherwise its task is gone.
        let Phase::Lent = seat.phase else { return };
        let is_needed = seat.task.is_some() || matches!(self.then, Phase::HandedBack);
        seat.task = seat.task.take().or(self.task.take());
        (seat.phase, seat.state, seat.rest) = (self.then, self.state.take(), self.rest);
        let task = seat.task.as_ref().filter(|_| is_needed).cloned();
        drop(seat);
        task.into_iter().for_each(Waker::wake);
        if let Phase::Following = self.then {
            self.ticket.follow();
        }
    }
}

impl<T: Resting> Wake for Ticket<T> {
    fn wake(self: Arc<Self>) {
        let Some(follower) = self.follower.upgrade() else { return };
        let mut seat = self.seat.lock();
        let Phase::Following = seat.phase else { return };
        let (Rest { last_bytes, not_before }, was_of_crowd) = (seat.rest, seat.crowd_memory > 0);
        let (crowd, changed_at) = (follower.crowd(), follower.changed_at());
        let wish = Wish { last_bytes, crowd, was_of_crowd, changed_at, not_before };
        seat.crowd_memory =
            if wish.is_of_crowd() { CROWD_MEMORY } else { seat.crowd_memory.saturating_sub(1) };
        seat.phase = Phase::Queued;
        drop(seat);
        self.gate.queue_update(self.clone(), &wish);
    }
}
