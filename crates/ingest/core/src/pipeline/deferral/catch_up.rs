//! Decides when the stream stops, so that deferred tables catch up with it and their readers get a checkpoint.
//!
//! A checkpoint has every table at one commit. So under a job that never pauses, somebody has to wait. Each stop has a limit, which grows with the time
//! for which those readers have waited.

use std::collections::BTreeMap;
use std::time::Duration;

use bucketsync_row_index::TableId;
use tokio::time::Instant;

/// The limit is 1 s, or this fraction of the readers' wait if that is more. It passes 2 s after a minute.
const LEAST_LIMIT: Duration = Duration::from_secs(1);
const WAIT_DIVISOR: u32 = 30;
/// The stream runs for this long, and for this many times as long as its last stop, before the next.
const LEAST_RUN: Duration = Duration::from_millis(500);
const RUNS_PER_STOP: u32 = 3;
/// A session aims only at the newest checkpoint. So a table is not held again until its readers have had this long to wake.
const SERVING: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct CatchUp {
    /// Since when some table has been deferred. A tablet may read each in turn, so its wait does not end with one table's.
    held_since: Option<Instant>,
    stop: Option<Stop>,
    not_before: Option<Instant>,
    /// When each table that has just been released may be held again.
    serving: BTreeMap<TableId, Instant>,
    /// When any table may, once all have caught up.
    serving_all: Option<Instant>,
}

enum Stop {
    Limited { since: Instant, until: Instant },
    Unlimited,
}

impl CatchUp {
    pub fn is_under_way(&self, now: Instant) -> bool {
        matches!(self.stop, Some(Stop::Unlimited))
            || matches!(self.stop, Some(Stop::Limited { until, .. }) if now < until)
    }

    /// Stops the stream if the work that is left, which should take `needed`, fits the limit. While ingest `is_outrun` by huge commits,
    /// the limit is all of the readers' wait. That work only piles up, and the stream would soon have to wait for it in any case.
    pub fn consider(&mut self, now: Instant, needed: Duration, is_outrun: bool) {
        let held_since = self.held_since.unwrap_or(now);
        let limit = LEAST_LIMIT.max((now - held_since) / if is_outrun { 1 } else { WAIT_DIVISOR });
        let is_due = self.not_before.is_none_or(|it| it <= now) && held_since + LEAST_RUN <= now;
        if self.stop.is_none() && is_due && needed <= limit {
            self.stop = Some(Stop::Limited { since: now, until: now + limit });
        }
    }

    /// Stops it for as long as that takes.
    pub fn insist(&mut self) {
        self.stop = Some(Stop::Unlimited);
    }

    pub fn note_hold(&mut self, now: Instant) {
        self.held_since.get_or_insert(now);
    }

    /// No table is deferred any more.
    pub fn note_caught_up(&mut self, now: Instant) {
        (self.held_since, self.serving_all) = (None, Some(now + SERVING));
        self.end(now);
    }

    fn end(&mut self, now: Instant) {
        if let Some(Stop::Limited { since, .. }) = self.stop.take() {
            self.not_before = Some(now + LEAST_RUN.max((now - since) * RUNS_PER_STOP));
        }
    }

    pub fn note_release(&mut self, id: TableId, now: Instant) {
        self.serving.insert(id, now + SERVING);
    }

    pub fn is_serving(&self, id: TableId, now: Instant) -> bool {
        self.serving.get(&id).into_iter().chain(&self.serving_all).any(|until| now < *until)
    }

    pub fn note_time(&mut self, now: Instant) {
        self.serving.retain(|_, until| now < *until);
        if matches!(self.stop, Some(Stop::Limited { until, .. }) if until <= now) {
            self.end(now);
        }
    }

    pub fn alarm(&self, now: Instant) -> Option<Instant> {
        let limit = if let Some(Stop::Limited { until, .. }) = self.stop { Some(until) } else { None };
        self.serving
            .values()
            .chain(&self.serving_all)
            .copied()
            .filter(|until| now < *until)
            .chain(limit)
            .min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stop_is_as_long_as_the_readers_wait_has_earned_and_the_stream_then_runs_for_longer() {
        let (start, mut catch_up) = (Instant::now(), CatchUp::default());
        catch_up.note_hold(start);
        let at = |second| start + Duration::from_secs(second);
        let mut stops_at = |second| {
            catch_up.note_time(at(second));
            catch_up.consider(at(second), Duration::from_secs(2), false);
            catch_up.is_under_way(at(second))
        };
        assert_eq!([59, 60, 61, 62, 67, 68].map(&mut stops_at), [false, true, true, false, false, true]);
    }

    #[test]
    fn the_readers_wait_goes_on_while_one_table_after_another_is_deferred() {
        let (start, mut catch_up) = (Instant::now(), CatchUp::default());
        let at = |second: u32| start + Duration::from_secs(second.into());
        let first_stop = (0..100).find(|&second| {
            catch_up.note_hold(at(second));
            catch_up.note_release(TableId(second), at(second));
            catch_up.consider(at(second), Duration::from_secs(2), false);
            catch_up.is_under_way(at(second))
        });
        assert_eq!(first_stop, Some(60));
        catch_up.note_caught_up(at(62));
        assert!(catch_up.is_serving(TableId(1000), at(62)), "the next table would be held at once");
    }

    #[test]
    fn under_a_run_of_huge_commits_a_stop_may_be_as_long_as_the_readers_wait() {
        let (start, mut catch_up) = (Instant::now(), CatchUp::default());
        catch_up.note_hold(start);
        let stops = [5, 6].map(|second| start + Duration::from_secs(second)).map(|now| {
            catch_up.consider(now, Duration::from_secs(6), true);
            catch_up.is_under_way(now + Duration::from_secs(5))
        });
        assert_eq!(stops, [false, true]);
    }
}
