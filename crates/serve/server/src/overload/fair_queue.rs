//! A queue whose classes share time equally, however many jobs each has.
//!
//! This is start-time fair queueing. Each class has a virtual clock that its jobs' time advances, and the class with the
//! earliest clock goes next. A class that was idle has saved nothing up, but is served within one job of each other class.

use std::collections::BTreeMap;
use std::time::Duration;

/// Within a class, jobs leave in the order of their keys, and equal keys in the order of arrival.
pub struct FairQueue<K, T, const CLASSES: usize> {
    classes: [Class<K, T>; CLASSES],
    /// The clock of the class that was served last.
    now: Duration,
    arrivals: u64,
}

struct Class<K, T> {
    jobs: BTreeMap<(K, u64), T>,
    clock: Duration,
    /// A moving average of its jobs' time.
    usual_cost: Duration,
    /// Present if it is served from both ends.
    ends: Option<Ends>,
}

/// Shares a class's time between its first jobs and its last.
struct Ends {
    front_weight: u32,
    /// The front's time, and the back's times the weight. The back goes next while it has had less.
    clocks: [Duration; 2],
}

impl Ends {
    /// Replaces what a job was `paid` for with its `cost`.
    fn charge(&mut self, is_last: bool, paid: Duration, cost: Duration) {
        let (clock, weight) =
            (&mut self.clocks[usize::from(is_last)], if is_last { self.front_weight } else { 1 });
        *clock = (*clock + weight * cost).saturating_sub(weight * paid);
    }
}

/// Says what a class was charged in advance for a job, so that parallel workers do not all pick the same class.
#[derive(Clone, Copy, Debug, Default)]
pub struct Receipt {
    class: usize,
    is_last: bool,
    paid: Duration,
}

impl Receipt {
    pub fn class(self) -> usize {
        self.class
    }
}

impl<K, T, const CLASSES: usize> Default for FairQueue<K, T, CLASSES> {
    fn default() -> Self {
        let class = |_| Class {
            jobs: BTreeMap::new(),
            clock: Duration::ZERO,
            usual_cost: Duration::ZERO,
            ends: None,
        };
        Self { classes: std::array::from_fn(class), now: Duration::ZERO, arrivals: 0 }
    }
}

impl<K: Ord, T, const CLASSES: usize> FairQueue<K, T, CLASSES> {
    /// One job that was held up, by the disk or the kernel, delays its class by no more than this.
    const MAX_COST: Duration = Duration::from_millis(50);

    /// Has the class served from both ends, the front for `front_weight` times as long. A job that comes after a crowd then
    /// need not wait for it, and no job waits for ever.
    pub fn with_both_ends(mut self, class: usize, front_weight: u32) -> Self {
        self.classes[class].ends = Some(Ends { front_weight, clocks: [Duration::ZERO; 2] });
        self
    }

    pub fn push(&mut self, class: usize, key: K, job: T) {
        self.arrivals += 1;
        self.classes[class].jobs.insert((key, self.arrivals), job);
    }

    /// The next job among the classes whose first is due. The caller [settles](Self::settle) the receipt when the job is done.
    pub fn pop(&mut self, is_due: impl Fn(usize, &K) -> bool) -> Option<(T, Receipt)> {
        let candidates = self.classes.iter_mut().enumerate();
        let candidates = candidates.filter(|(index, class)| {
            class.jobs.first_key_value().is_some_and(|((key, _), _)| is_due(*index, key))
        });
        let (index, class) = candidates.min_by_key(|(_, class)| class.clock)?;
        self.now = self.now.max(class.clock);
        class.clock = self.now + class.usual_cost;
        let (is_last, paid) =
            (class.ends.as_ref().is_some_and(|ends| ends.clocks[1] < ends.clocks[0]), class.usual_cost);
        // The ends take turns even before any job's cost is known.
        class
            .ends
            .iter_mut()
            .for_each(|ends| ends.charge(is_last, Duration::ZERO, paid + Duration::from_nanos(1)));
        let (_, job) = if is_last { class.jobs.pop_last() } else { class.jobs.pop_first() }?;
        Some((job, Receipt { class: index, is_last, paid }))
    }

    /// The next job of the same class, to be done and settled with the receipt's.
    pub fn pop_more(&mut self, receipt: Receipt, is_wanted: impl FnOnce(&T) -> bool) -> Option<T> {
        let first = self.classes[receipt.class].jobs.first_entry()?;
        is_wanted(first.get()).then(|| first.remove())
    }

    pub fn settle(&mut self, Receipt { class, is_last, paid }: Receipt, cost: Duration) {
        let (class, cost) = (&mut self.classes[class], cost.min(Self::MAX_COST));
        class.clock = (class.clock + cost).saturating_sub(paid);
        class.ends.iter_mut().for_each(|ends| ends.charge(is_last, paid, cost));
        class.usual_cost = (class.usual_cost * 7 + cost) / 8;
    }

    pub fn len(&self) -> usize {
        self.classes.iter().map(|class| class.jobs.len()).sum()
    }

    pub fn first_key(&self, class: usize) -> Option<&K> {
        self.classes[class].jobs.first_key_value().map(|((key, _), _)| key)
    }

    pub fn len_of(&self, class: usize) -> usize {
        self.classes[class].jobs.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each job is its cost in microseconds. Returns how many of each class ran.
    fn run(queue: &mut FairQueue<(), u64, 3>, jobs: usize) -> [usize; 3] {
        let mut served = [0; 3];
        for _ in 0..jobs {
            let (cost, receipt) = queue.pop(|_, _| true).unwrap();
            served[receipt.class] += 1;
            queue.settle(receipt, Duration::from_micros(cost));
        }
        served
    }

    #[test]
    fn classes_share_time_and_not_jobs() {
        let mut queue = FairQueue::default();
        (0..10_000).for_each(|_| queue.push(0, (), 100));
        (0..100_000).for_each(|_| queue.push(1, (), 10_000));
        assert_eq!(run(&mut queue, 1010), [1000, 10, 0]);
    }

    #[test]
    fn a_class_that_was_idle_goes_next_but_has_saved_nothing_up() {
        let mut queue = FairQueue::default();
        (0..1000).for_each(|_| queue.push(0, (), 1000));
        run(&mut queue, 500);
        (0..1000).for_each(|_| queue.push(2, (), 1000));
        assert_eq!(run(&mut queue, 1), [0, 0, 1]);
        assert_eq!(run(&mut queue, 100), [50, 0, 50]);
    }

    #[test]
    fn a_class_can_be_served_from_both_ends() {
        let mut queue = FairQueue::<(), u8, 1>::default().with_both_ends(0, 1);
        (1..=5).for_each(|job| queue.push(0, (), job));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| Some(queue.pop(|_, _| true)?.0))), [1, 5, 2, 4, 3]);
    }

    #[test]
    fn cheap_jobs_that_come_after_a_costly_crowd_soon_run_and_cost_it_little() {
        let mut queue = FairQueue::default().with_both_ends(0, 7);
        (0..1000).for_each(|_| queue.push(0, (), 10_000));
        run(&mut queue, 100);
        (0..20).for_each(|_| queue.push(0, (), 100));
        run(&mut queue, 32);
        assert!(queue.classes[0].jobs.values().all(|&cost| cost == 10_000));
        let (&(_, first), _) = queue.classes[0].jobs.first_key_value().unwrap();
        assert!((95..=101).contains(&first), "seven in eight of the 112 were the oldest: {first}");
    }

    #[test]
    fn keys_order_a_class_and_a_closed_class_waits() {
        let mut queue = FairQueue::<u8, &str, 2>::default();
        for (class, key, job) in [(0, 0, "closed"), (1, 2, "last"), (1, 1, "first"), (1, 1, "second")] {
            queue.push(class, key, job);
        }
        let order: Vec<_> = std::iter::from_fn(|| Some(queue.pop(|class, _| class == 1)?.0)).collect();
        assert_eq!((order, queue.len()), (vec!["first", "second", "last"], 1));
    }
}
