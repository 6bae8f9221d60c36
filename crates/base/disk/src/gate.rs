//! Makes background work give way on the disk, to the stream of changes and to tablets.
//!
//! A cloud volume serves requests in order, so a merge or a copy at full speed puts megabytes in front of everyone. The gate is open
//! until somebody is kept waiting. It then limits all [background](Class::is_background) work to one rate, which halves for as long as the stream
//! lags, and doubles each second after that. The rate has a floor, so every job ends.
//!
//! A table that has fallen behind the stream keeps its readers waiting, so its [backlog](Gate::backlog) counts as lag. At first it also puts
//! [`Class::Upkeep`] under the limit. No other class ever waits here.
//!
//! Copies queue apart from all other background work. While both queues are in use, each has half of the rate.
//!
//! `journal/decisions/store/one-gate-for-the-disk.md` has the figures.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::Class;

/// In bytes a second, as all rates are. It is an eighth of a default cloud volume.
const LEAST_RATE: f64 = 16e6;
/// Half of such a volume, which is what is left when the stream begins to lag.
const FIRST_RATE: f64 = 64e6;
/// What slow reads of tablets leave. It is no less, since merges are what make those reads fewer.
const RATE_BESIDE_TABLETS: f64 = 40e6;
/// At this rate the gate is open again.
const OPEN_RATE: f64 = 1e9;
/// A cut takes about this long to show.
const CUT_INTERVAL: Duration = Duration::from_millis(100);
/// Nothing that is asked for at once is charged more, so that one wide row does not hold up every other job.
const LONGEST_CHARGE: Duration = Duration::from_secs(1);
/// A queue that has asked for nothing in this long leaves its half to the other.
const IDLE_AFTER: Duration = Duration::from_millis(20);
/// A backlog is worked off in steps, and lasts for this long after each.
const BACKLOG_MEMORY: Duration = Duration::from_secs(1);
/// Upkeep gives way for this long, since tablets read more runs meanwhile. It does so again only after a pause between backlogs.
const UPKEEP_PATIENCE: Duration = Duration::from_secs(30);
const UPKEEP_PAUSE: Duration = Duration::from_secs(5);

/// No cached read takes this long, and an idle volume answers in about a millisecond.
const SLOW_READ: Duration = Duration::from_millis(4);
/// How long one slow read counts for.
const SLOW_READ_MEMORY: Duration = Duration::from_secs(2);
/// A sync that takes this long has waited behind tens of megabytes. It is all that a follower sees of a lagging stream.
const SLOW_SYNC: Duration = Duration::from_millis(250);

/// The default is always open and never reads a clock, as a simulated disk needs.
#[derive(Clone, Copy, Default)]
pub struct Gate(Option<&'static Mutex<Share>>);

impl Gate {
    /// A node keeps all its files on one disk.
    pub(crate) fn of_process() -> Self {
        static SHARE: Mutex<Share> = Mutex::new(Share::OPEN);
        Self(Some(&SHARE))
    }

    /// Comes before work that moves about this much to or from the disk. A background thread sleeps until its turn, so it must hold no
    /// lock that another class needs. A [`File`](crate::File) calls this itself.
    pub fn pass(self, bytes: u64) {
        let class = Class::current();
        if let Some(share) = self.0.filter(|_| class.is_background() || class == Class::Upkeep) {
            let wait = share.lock().reserve(class, bytes, Instant::now());
            std::thread::sleep(wait);
        }
    }

    /// Says that tablets are held until some work on the disk is done, which is when the result is dropped.
    pub fn backlog(self) -> Backlog {
        self.0.inspect(|share| share.lock().begin_backlog(Instant::now()));
        Backlog(self)
    }

    /// Says that the stream of changes is behind.
    pub fn note_lag(self) {
        self.0.inspect(|share| share.lock().note_lag(Instant::now()));
    }

    /// Says that a tablet has been kept waiting.
    pub fn note_tablet_wait(self) {
        self.0.inspect(|share| share.lock().note_tablet_wait(Instant::now()));
    }

    /// Whether one has lately been.
    pub fn keeps_tablets_waiting(self) -> bool {
        self.0
            .and_then(|share| share.lock().tablet_waited_at)
            .is_some_and(|at| at.elapsed() < SLOW_READ_MEMORY)
    }

    /// All that background work has been charged.
    pub fn background_bytes(self) -> u64 {
        self.0.map_or(0, |share| share.lock().bytes)
    }

    pub(crate) fn read<T>(self, bytes: usize, read: impl FnOnce() -> T) -> T {
        self.pass(bytes as u64);
        self.time(Class::Tablet, SLOW_READ, Self::note_tablet_wait, read)
    }

    pub(crate) fn sync<T>(self, sync: impl FnOnce() -> T) -> T {
        self.time(Class::Commit, SLOW_SYNC, Self::note_lag, sync)
    }

    fn time<T>(self, class: Class, slow: Duration, note: fn(Self), work: impl FnOnce() -> T) -> T {
        let began = (self.0.is_some() && Class::current() == class).then(Instant::now);
        let outcome = work();
        if began.is_some_and(|began| began.elapsed() >= slow) {
            note(self);
        }
        outcome
    }
}

/// See [`Gate::backlog`].
#[must_use]
pub struct Backlog(Gate);

impl Drop for Backlog {
    fn drop(&mut self) {
        self.0.0.inspect(|share| share.lock().end_backlog(Instant::now()));
    }
}

/// What background work may take.
struct Share {
    /// The rate as it was last set, and when that was.
    limit: Option<(f64, Instant)>,
    cut_at: Option<Instant>,
    tablet_waited_at: Option<Instant>,
    /// When all that has been let through is paid for: of other work, and of copies.
    paid_at: [Option<Instant>; 2],
    bytes: u64,
    backlogs: usize,
    /// When the first since a pause began, and when one last ended.
    backlog_began: Option<Instant>,
    backlog_ended: Option<Instant>,
}

impl Share {
    const OPEN: Self = Self {
        limit: None,
        cut_at: None,
        tablet_waited_at: None,
        paid_at: [None; 2],
        bytes: 0,
        backlogs: 0,
        backlog_began: None,
        backlog_ended: None,
    };

    fn rate(&self, now: Instant) -> f64 {
        self.limit.map_or(f64::INFINITY, |(rate, at)| rate * (now - at).as_secs_f64().exp2())
    }

    fn note_lag(&mut self, now: Instant) {
        if self.cut_at.is_none_or(|at| now - at >= CUT_INTERVAL) {
            self.limit = Some(((self.rate(now) / 2.0).clamp(LEAST_RATE, FIRST_RATE), now));
            self.cut_at = Some(now);
        }
    }

    fn note_tablet_wait(&mut self, now: Instant) {
        self.limit = Some((self.rate(now).min(RATE_BESIDE_TABLETS), now));
        self.tablet_waited_at = Some(now);
    }

    fn begin_backlog(&mut self, now: Instant) {
        if !self.has_had_backlog(UPKEEP_PAUSE, now) {
            self.backlog_began = Some(now);
        }
        self.backlogs += 1;
    }

    fn end_backlog(&mut self, now: Instant) {
        (self.backlogs, self.backlog_ended) = (self.backlogs - 1, Some(now));
    }

    fn has_had_backlog(&self, within: Duration, now: Instant) -> bool {
        self.backlogs > 0 || self.backlog_ended.is_some_and(|at| now - at < within)
    }

    /// Returns how long to wait. Each queue gives turns in order.
    fn reserve(&mut self, class: Class, bytes: u64, now: Instant) -> Duration {
        let has_backlog = self.has_had_backlog(BACKLOG_MEMORY, now);
        if has_backlog {
            self.note_lag(now);
        }
        let is_young = self.backlog_began.is_some_and(|at| now - at < UPKEEP_PATIENCE);
        if class == Class::Upkeep && !(has_backlog && is_young) {
            return Duration::ZERO;
        }
        self.bytes += bytes;
        let rate = self.rate(now);
        if rate >= OPEN_RATE {
            return Duration::ZERO;
        }
        let own = usize::from(class == Class::Copy);
        let is_shared = self.paid_at[1 - own].is_some_and(|at| now < at + IDLE_AFTER);
        let cost = Duration::from_secs_f64(bytes as f64 / if is_shared { rate / 2.0 } else { rate });
        let turn = self.paid_at[own].map_or(now, |at| at.max(now));
        self.paid_at[own] = Some(turn + cost.min(LONGEST_CHARGE));
        turn - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The megabytes that a job moves in each second, when `note` is called before each of its reads.
    fn megabytes<const SECONDS: usize>(note: impl Fn(&mut Share, usize, Instant)) -> [u64; SECONDS] {
        let (mut share, start, mut moved) = (Share::OPEN, Instant::now(), [0; SECONDS]);
        let mut now = start;
        while let second = (now - start).as_secs() as usize
            && second < SECONDS
        {
            note(&mut share, second, now);
            // The disk gives 2 GB a second.
            now += share.reserve(Class::Background, 200_000, now) + Duration::from_micros(100);
            moved[second] += 200_000;
        }
        moved.map(|bytes| bytes / 1_000_000)
    }

    #[test]
    fn a_job_keeps_an_eighth_of_the_disk_while_the_stream_lags_and_then_has_all_of_it_again() {
        let moved: [_; 12] = megabytes(|share, second, now| {
            if (1..4).contains(&second) {
                share.note_lag(now);
            }
        });
        assert!(matches!(moved, [2000, 16..=30, 16..=17, 16..=17, 20..=30, 40..=55, .., 2000]), "{moved:?}");
    }

    #[test]
    fn tablets_that_wait_leave_a_third_of_the_disk_and_do_not_undo_the_streams_cuts() {
        assert!(matches!(megabytes(|share, _, now| share.note_tablet_wait(now)), [39..=40, 39..=40]));
        let both = megabytes(|share, _, now| {
            share.note_lag(now);
            share.note_tablet_wait(now);
        });
        assert!(matches!(both, [_, 16..=17]), "{both:?}");
    }

    #[test]
    fn a_merge_has_half_of_the_rate_beside_a_copy_with_many_threads_and_large_requests() {
        let (mut share, start, mut moved) = (Share::OPEN, Instant::now(), [0; 2]);
        // When each thread next asks. The first is the merge's.
        let mut threads = [start; 17];
        while let Some((nth, now)) = threads.iter_mut().enumerate().min_by_key(|(_, at)| **at)
            && *now < start + Duration::from_secs(100)
        {
            let (class, bytes) =
                if nth == 0 { (Class::Background, 256_000) } else { (Class::Copy, 1_700_000) };
            share.note_lag(*now);
            *now += share.reserve(class, bytes, *now) + Duration::from_millis(2);
            moved[nth.min(1)] += bytes;
        }
        let rates = moved.map(|bytes| bytes / 100_000_000);
        assert!(matches!(rates, [8..=9, 8..=9]), "{rates:?} MB a second");
    }

    #[test]
    fn upkeep_gives_way_only_to_a_backlog_and_only_at_first() {
        let (mut share, start) = (Share::OPEN, Instant::now());
        let waits = |share: &mut Share, class, second| {
            let now = start + Duration::from_secs(second);
            share.reserve(class, 1 << 20, now);
            !share.reserve(class, 1 << 20, now).is_zero()
        };
        share.note_lag(start);
        assert!(!waits(&mut share, Class::Upkeep, 0));
        share.begin_backlog(start + Duration::from_secs(100));
        assert_eq!(
            [100, 129, 130].map(|second| waits(&mut share, Class::Upkeep, second)),
            [true, true, false]
        );
        assert!(waits(&mut share, Class::Background, 200));

        for (ended, began, gives_way) in [(200, 202, false), (203, 210, true)] {
            share.end_backlog(start + Duration::from_secs(ended));
            share.begin_backlog(start + Duration::from_secs(began));
            assert_eq!(waits(&mut share, Class::Upkeep, began), gives_way);
        }
    }

    #[test]
    fn only_background_work_waits_and_only_a_tablets_slow_read_counts() {
        let gate = Gate(Some(Box::leak(Box::new(Share::OPEN.into()))));
        let slow_read = |class: Class| class.run(|| gate.read(100, || std::thread::sleep(SLOW_READ)));
        [Class::Commit, Class::Background].into_iter().for_each(slow_read);
        assert!(gate.0.unwrap().lock().limit.is_none());
        slow_read(Class::Tablet);
        assert!(gate.0.unwrap().lock().limit.is_some());
        assert_eq!(gate.background_bytes(), 100);
    }
}
