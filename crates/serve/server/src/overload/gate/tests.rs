use std::pin::pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll};

use bucketsync_store::{BucketKey, Follower, Store};
use futures::FutureExt;
use tokio::task::{JoinSet, yield_now};

use super::*;
use crate::overload::{Rest, Resting, Woken};

const HOUR: Duration = Duration::from_secs(3600);

/// Its updates call this.
struct Stream(Box<dyn FnMut() -> Option<Rest> + Send>);

impl Resting for Stream {
    /// Counts the laps that have ended.
    type Node = AtomicUsize;
    const PREFETCH_DEPTHS: usize = 0;

    fn prefetch(&self, _: usize) {}

    fn update(&mut self, _: &AtomicUsize, _: bool, _: &mut Context<'_>) -> Option<Rest> {
        self.0()
    }

    fn write_all(laps: &AtomicUsize, _: bool) {
        laps.fetch_add(1, SeqCst);
    }
}

fn changed() -> Arc<Follower> {
    let follower = Follower::new();
    follower.notify(&BucketKey::new("a[]"));
    follower
}

fn rest(last_bytes: usize) -> Rest {
    Rest { last_bytes, not_before: Instant::now() }
}

/// Ends once the ticket has had an update, which calls `note`.
async fn update(ticket: &Arc<Ticket<Stream>>, rest: Rest, mut note: impl FnMut() + Send + 'static) {
    let mut slot = Some(Box::new(Stream(Box::new(move || {
        note();
        None
    }))));
    let woken = ticket.rest(&0.into(), &mut slot, rest, |_, _| Poll::<()>::Pending).await;
    assert!(matches!(woken, Woken::ForUpdate));
}

fn ends_at_once(wait: impl Future) -> bool {
    let mut wait = pin!(wait);
    (0..2).any(|_| wait.as_mut().now_or_never().is_some())
}

#[tokio::test]
async fn a_small_update_goes_ahead_of_a_crowd_of_large_ones_and_of_handshakes() {
    let (gate, order) = (Gate::new(1), Arc::new(Mutex::new(Vec::new())));
    let (held, mut tasks) = (gate.handshake().await, JoinSet::new());
    for (count, name, last_bytes) in
        [(500, "handshake", None), (500, "large", Some(200_000)), (1, "small", Some(300))]
    {
        for _ in 0..count {
            let (gate, order, follower) = (gate.clone(), order.clone(), changed());
            let note = move || order.lock().push(name);
            tasks.spawn(async move {
                match last_bytes {
                    Some(bytes) => update(&gate.ticket(Arc::downgrade(&follower)), rest(bytes), note).await,
                    None => gate.handshake().map(|_pass| note()).await,
                }
            });
        }
    }
    while gate.waiting.lock().tickets.len() < 1001 {
        yield_now().await;
    }
    drop(held);
    tasks.join_all().await;
    assert_eq!(order.lock().len(), 1001);
    assert!(order.lock()[..3].contains(&"small"));
}

#[test]
fn a_delay_holds_back_large_updates_only_and_until_it_is_lifted() {
    let (gate, follower) = (Gate::new(4), changed());
    gate.delay_crowds(HOUR);
    let [small, large] = [(); 2].map(|()| gate.ticket(Arc::downgrade(&follower)));
    let mut large = pin!(update(&large, rest(200_000), || ()));
    assert!(ends_at_once(update(&small, rest(300), || ())) && !ends_at_once(&mut large));
    gate.delay_crowds(Duration::ZERO);
    assert!(ends_at_once(large));
}

#[test]
fn past_capacity_a_crowds_tablet_has_its_next_few_small_updates_held_back_too() {
    let (gate, follower) = (Gate::new(1), changed());
    let ticket = gate.ticket(Arc::downgrade(&follower));
    let has_turn = |bytes| ends_at_once(update(&ticket, rest(bytes), || ()));
    assert!(has_turn(200_000));
    gate.delay_crowds(HOUR);
    assert_eq!([300; 5].map(has_turn), [false, false, false, false, true]);
}

#[test]
fn a_change_that_came_during_a_download_is_not_held_back_again() {
    let (gate, follower, delay) = (Gate::new(1), changed(), Duration::from_millis(50));
    gate.delay_crowds(delay);
    std::thread::sleep(delay);
    assert!(ends_at_once(update(&gate.ticket(Arc::downgrade(&follower)), rest(200_000), || ())));
}

#[test]
fn a_turn_is_given_only_after_a_change_and_none_is_lost_when_a_task_gives_up() {
    let (gate, follower) = (Gate::new(1), Follower::new());
    let ticket = gate.ticket(Arc::downgrade(&follower));
    let mut waiting = Box::pin(update(&ticket, rest(0), || ()));
    assert!(!ends_at_once(&mut waiting));
    follower.notify(&BucketKey::new("a[]"));
    assert!(ends_at_once(waiting));

    // Each gives up: one while it is queued, and the others after they were granted the turn.
    let mut granted = Box::pin(gate.handshake());
    assert!((&mut granted).now_or_never().is_none());
    assert!(update(&ticket, rest(0), || ()).now_or_never().is_none());
    drop(granted);
    assert!(update(&ticket, rest(0), || ()).now_or_never().is_none());
    let waiting = gate.waiting.lock();
    assert_eq!((waiting.tickets.len(), waiting.free_turns, waiting.is_gathering), (0, 1, false));
}

#[tokio::test]
async fn an_update_that_is_early_goes_when_it_is_due_even_if_a_later_one_came_first() {
    let (gate, follower, began) = (Gate::new(1), changed(), Instant::now());
    let [later, sooner] = [(); 2].map(|()| gate.ticket(Arc::downgrade(&follower)));
    let (after, gap) = (|wait| Rest { last_bytes: 0, not_before: began + wait }, Duration::from_millis(30));
    tokio::select! {
        biased;
        () = update(&later, after(HOUR), || ()) => panic!("it is not due"),
        () = gate.keep_time() => {}
        () = update(&sooner, after(gap), || ()) => assert!(began.elapsed() >= gap),
    }
}

#[tokio::test]
async fn updates_wait_for_their_lap_and_are_written_once_at_its_end() {
    const STREAMS: usize = 300;
    let (gate, mut tasks) = (Gate::new(1), JoinSet::new());
    let [laps, made] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    gate.set_lap(HOUR);
    for _ in 0..STREAMS {
        let (gate, laps, made, follower) = (gate.clone(), laps.clone(), made.clone(), changed());
        tasks.spawn(async move {
            let written = laps.clone();
            let mut slot = Some(Box::new(Stream(Box::new(move || {
                made.fetch_add((written.load(SeqCst) == 0).into(), SeqCst);
                None
            }))));
            let ticket = gate.ticket(Arc::downgrade(&follower));
            ticket.rest(&*laps, &mut slot, rest(0), |_, _| Poll::<()>::Pending).await;
        });
    }
    while gate.small_updates() < STREAMS as u64 {
        yield_now().await;
    }
    drop(gate.handshake().await);
    assert_eq!((made.load(SeqCst), gate.longest_update_wait()), (0, Duration::ZERO));

    gate.set_lap(Duration::from_millis(30));
    tokio::select! {
        () = gate.keep_time() => {}
        _ = tasks.join_all() => {}
    }
    assert_eq!([made, laps].map(|count| count.load(SeqCst)), [STREAMS, 1]);
}

#[tokio::test]
async fn a_panic_ends_only_its_stream_and_the_one_whose_turn_it_was() {
    let (gate, follower) = (Gate::new(1), changed());
    let (held, mut tasks) = (gate.handshake().await, Vec::new());
    for number in 0..5 {
        let ticket = gate.ticket(Arc::downgrade(&follower));
        tasks.push(tokio::spawn(async move { update(&ticket, rest(0), move || assert!(number != 2)).await }));
        while gate.waiting.lock().tickets.len() <= number {
            yield_now().await;
        }
    }
    drop(held);
    let failed = Vec::from_iter(futures::future::join_all(tasks).await.iter().map(Result::is_err));
    assert!(failed[2..] == [true, false, false] && !(failed[0] && failed[1]), "{failed:?}");
}

/// Streams that are slow, hand updates back, and wake for reasons of their own, while other threads borrow them.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_change_is_missed_and_most_tasks_sleep_through_their_updates() {
    const STREAMS: usize = 200;
    const ROUNDS: usize = 100;
    let folder = tempfile::tempdir().unwrap();
    let (store, gate) = (Store::open(folder.path(), Default::default()).unwrap(), Gate::new(4));
    let [updates, wakes] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    let streams = [(); STREAMS].map(|()| (Follower::new(), Arc::new(futures::task::AtomicWaker::new())));
    let mut tasks = JoinSet::new();
    for (follower, bell) in streams.clone() {
        let (ticket, wakes) = (gate.ticket(Arc::downgrade(&follower)), wakes.clone());
        let (store, updates) = (store.clone(), updates.clone());
        let mut slot = Some(Box::new(Stream(Box::new(move || {
            updates.fetch_add((!follower.aim(&store.snapshot()).is_empty()).into(), SeqCst);
            if rand::random_ratio(1, 500) {
                std::thread::sleep(Duration::from_millis(3));
            }
            rand::random_ratio(19, 20).then(|| rest(0))
        }))));
        let watch = move |_: &mut Stream, cx: &mut Context| {
            bell.register(cx.waker());
            if wakes.fetch_add(1, SeqCst).is_multiple_of(4) { Poll::Ready(()) } else { Poll::Pending }
        };
        tasks.spawn(async move {
            loop {
                ticket.rest(&0.into(), &mut slot, rest(0), &watch).await;
            }
        });
    }
    let began = Instant::now();
    for round in 1..=ROUNDS {
        let all_turns = futures::future::join_all((0..4 * (round % 2)).map(|_| gate.handshake())).await;
        streams.iter().for_each(|(follower, _)| follower.notify(&BucketKey::new("a[]")));
        drop(all_turns);
        streams.iter().skip(round % 20).step_by(20).for_each(|(_, bell)| bell.wake());
        while updates.load(SeqCst) < round * STREAMS {
            assert!(began.elapsed() < Duration::from_secs(120) && tasks.try_join_next().is_none());
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
    assert!(wakes.load(SeqCst) < ROUNDS * STREAMS * 9 / 10, "{wakes:?}");
}
