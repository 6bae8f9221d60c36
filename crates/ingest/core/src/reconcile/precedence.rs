//! Lets a copy go before the stream, once the stream has twice made it start again.
//!
//! Some changes can only be followed by a copy, such as MySQL's logged statements. If they come faster than a copy ends, the table's
//! readers would never be served. So the stream stops at the next copy's snapshot, until that has ended and been published.
//!
//! Every tablet waits meanwhile, so the stop has a limit that grows with the readers' wait. After a stop that was too short, there is none
//! until the limit has doubled.
//!
//! A move or a verification needs all of its tables from one snapshot, and a table that is done cannot spoil that. So it first reads the
//! tables that have ended such a read, as one does that a job keeps truncating, and the stream stops only for those.

use std::time::Duration;

use bucketsync_row_index::TableId;
use itertools::Either;
use tokio::time::Instant;

use super::Copies;
use super::reconciliation::Reconciliation;
use super::step::ReconciliationId;
use crate::state::PublishGate;
use crate::writer::SourceWriter;

const PUT_OFF_BEFORE: u32 = 2;
/// The limit is 1 s, or this fraction of the readers' wait if that is more. It is all of that wait if no tablet is being served anyway.
const LEAST_LIMIT: Duration = Duration::from_secs(1);
const WAIT_DIVISOR: u32 = 10;
/// A session aims only at the newest checkpoint, so the readers get this long to wake.
const SERVING: Duration = Duration::from_millis(300);

/// How one table's copy has been put off.
#[derive(Clone, Copy, Default)]
pub(super) struct PutOff {
    times: u32,
    since: Option<Instant>,
    last_limit: Duration,
}

impl PutOff {
    pub fn note(&mut self, began: Instant) {
        self.times += 1;
        self.since.get_or_insert(began);
    }

    /// For how long the stream is to wait for the attempt that begins now.
    fn take_limit(&mut self, now: Instant, do_all_wait: bool) -> Option<Duration> {
        let waited = now - self.since.filter(|_| self.times >= PUT_OFF_BEFORE)?;
        let limit = LEAST_LIMIT.max(waited / if do_all_wait { 1 } else { WAIT_DIVISOR });
        Some(limit).filter(|&it| it >= 2 * self.last_limit).inspect(|&it| self.last_limit = it)
    }
}

/// A table that has ended a move or a verification.
#[derive(Default)]
pub(super) struct Spoiler {
    /// The last of those.
    pub last: ReconciliationId,
    /// Since one of them last got through the table.
    pub put_off: PutOff,
}

impl Spoiler {
    pub fn note(&mut self, ended: ReconciliationId, began: Instant) {
        self.last = ended;
        self.put_off.note(began);
    }
}

/// The stream's stop.
pub(super) struct Precedence {
    /// Until it has ended.
    copy: Option<ReconciliationId>,
    pub until: Instant,
}

impl Copies {
    /// Call it when the stream has reached this reconciliation's snapshot.
    pub(super) fn consider_precedence(&mut self, writer: &SourceWriter, id: ReconciliationId) {
        let (now, do_all_wait) = (writer.now.instant, writer.publish_gate() == PublishGate::AwaitRepair);
        let Reconciliation { purpose, tables, .. } = &self.reconciliations[&id];
        let put_off = match purpose.needs_all_tables() {
            true => Either::Left(self.spoilers.iter_mut().map(|(table, it)| (table, &mut it.put_off))),
            false => Either::Right(self.backoffs.iter_mut().map(|(table, it)| (table, &mut it.put_off))),
        };
        let put_off = put_off.filter(|(table, _)| tables.contains_key(*table));
        if let Some(limit) = put_off.filter_map(|(_, it)| it.take_limit(now, do_all_wait)).max() {
            self.precedence = Some(Precedence { copy: Some(id), until: now + limit });
        }
    }

    pub(super) fn tend_precedence(&mut self, now: Instant) {
        let is_put_off =
            |table: &TableId| self.spoilers.get(table).is_some_and(|it| it.put_off.times >= PUT_OFF_BEFORE);
        let is_awaited =
            |it: &Reconciliation| !it.purpose.needs_all_tables() || it.tables.keys().any(is_put_off);
        if let Some(stop) = &mut self.precedence
            && stop.copy.take_if(|id| !self.reconciliations.get(id).is_some_and(is_awaited)).is_some()
        {
            stop.until = now + SERVING;
        }
        self.precedence.take_if(|it| it.until <= now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stream_stops_for_a_copy_that_was_put_off_twice_and_then_only_for_twice_as_long() {
        let (start, mut put_off) = (Instant::now(), PutOff::default());
        let limits = [1, 2, 3, 19, 20, 39, 40].map(|second| {
            put_off.note(start);
            put_off.take_limit(start + Duration::from_secs(second), false).map(|it| it.as_secs())
        });
        assert_eq!(limits, [None, Some(1), None, None, Some(2), None, Some(4)]);
    }
}
