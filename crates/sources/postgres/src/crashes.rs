//! Ending the loop in which our stream crashes Postgres, and does so again at every attempt.
//!
//! Under a publication of all tables with `publish_via_partition_root`, the WAL sender crashes on a write to a partition
//! whose detach is pending, and the whole server restarts. Only a new slot gets past that write. A crash is put down to
//! the stream if that had neither caught up nor been told to end, and only several in a row at one position count.
//! While a detach is pending, one crash with no goodbye is enough.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use postgres_protocol::escape::escape_literal;

use crate::net::Row;
use crate::{Error, Lsn, Replication, Result, SlotName};

const CRASHES_PER_SLOT: u32 = 3;

/// What the streams of one database have done to it. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct CrashWatch(Arc<Mutex<History>>);

#[derive(Debug, Default)]
struct History {
    last: Option<Arc<Attempt>>,
    crashes: u32,
    /// A slot has been given up during a detach, and one has been pending ever since.
    has_given_up: bool,
}

/// One stream.
#[derive(Debug, Default)]
pub(crate) struct Attempt {
    position: Lsn,
    /// When the server last reset its statistics, as it does in every crash recovery.
    recovered_at: String,
    wal_end: Lsn,
    has_caught_up: AtomicBool,
    was_told_to_end: AtomicBool,
}

impl Attempt {
    pub(crate) fn note_delivered(&self, position: Lsn) {
        self.has_caught_up.fetch_or(position >= self.wal_end, Ordering::Relaxed);
    }

    /// A sender says goodbye at a shutdown, and when another process has crashed.
    pub(crate) fn note_report(&self, report: &Error) {
        self.was_told_to_end
            .fetch_or(report.has_code("57P01") || report.has_code("57P02"), Ordering::Relaxed);
    }
}

/// SQL that gives a row if the publication is of that kind.
pub(crate) fn may_crash(publication: &str) -> String {
    format!(
        "SELECT FROM pg_publication WHERE pubname = {} AND puballtables AND pubviaroot",
        escape_literal(publication)
    )
}

impl CrashWatch {
    /// Fails if a stream from `position` would crash the server again. Otherwise it watches the one that comes next.
    pub(crate) async fn admit(
        &self,
        replication: &mut Replication,
        slot: &SlotName,
        position: Lsn,
    ) -> Result<()> {
        const FACTS: &str = "
            SELECT coalesce(extract(epoch FROM pg_stat_get_bgwriter_stat_reset_time()), 0),
                   (SELECT count(*) FROM pg_inherits WHERE inhdetachpending)";
        let (rows, wal_end) = (replication.query(FACTS).await?, replication.flushed().await?);
        let row = Row::first(&rows)?;
        let (recovered_at, is_detaching) = (row.get(0)?, row.get::<u64>(1)? > 0);
        let attempt = Arc::new(Attempt { position, recovered_at, wal_end, ..Attempt::default() });
        replication.attempt = Some(attempt.clone());
        self.0.lock().expect("nothing panics under this lock").admit(attempt, slot, is_detaching)
    }
}

impl History {
    fn admit(&mut self, next: Arc<Attempt>, slot: &SlotName, is_detaching: bool) -> Result<()> {
        self.crashes = match self.last.replace(next.clone()) {
            Some(last) if last.was_told_to_end.load(Ordering::Relaxed) => 0,
            Some(last) if is_detaching && last.recovered_at != next.recovered_at => CRASHES_PER_SLOT,
            Some(last) if last.position == next.position && !last.has_caught_up.load(Ordering::Relaxed) => {
                self.crashes + u32::from(last.recovered_at != next.recovered_at)
            }
            _ => 0,
        };
        self.has_given_up &= is_detaching;
        if self.crashes < CRASHES_PER_SLOT {
            return Ok(());
        }
        let reason = "Postgres crashes on decoding what follows, as it does on a write to a partition that is being detached";
        // The partition is still being written, so yet another slot would fare no better.
        if self.has_given_up {
            return Err(Error::Config(format!(
                "{reason}. The stream waits until DETACH PARTITION ... CONCURRENTLY ends; run it again with FINALIZE \
                 in place of CONCURRENTLY"
            )));
        }
        *self = Self { has_given_up: is_detaching, ..Self::default() };
        Err(Error::Gap { slot: slot.to_string(), position: next.position, reason: reason.into() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start(
        history: &mut History,
        position: u64,
        recoveries: u64,
        is_detaching: bool,
    ) -> Result<Arc<Attempt>> {
        let attempt = Arc::new(Attempt {
            position: Lsn(position),
            recovered_at: recoveries.to_string(),
            wal_end: Lsn(100),
            ..Attempt::default()
        });
        history.admit(attempt.clone(), &SlotName::new("", 1)?, is_detaching).map(|()| attempt)
    }

    #[test]
    fn other_ends_of_a_stream_keep_the_slot() {
        let [mut cut_off, mut advancing, mut caught_up, mut told] = <[History; 4]>::default();
        for round in 0..10 {
            start(&mut cut_off, 1, 0, true).unwrap();
            start(&mut advancing, round, round, false).unwrap();
            start(&mut caught_up, 1, round, false).unwrap().note_delivered(Lsn(100));
            start(&mut told, 1, round, true).unwrap().note_report(&Error::server("57P02", "", None, None));
        }
    }

    #[test]
    fn three_crashes_at_one_position_cost_the_slot_after_the_detach_has_ended() {
        let mut history = History::default();
        for round in 0..3 {
            start(&mut history, 1, round, false).unwrap().note_delivered(Lsn(99));
        }
        assert!(matches!(start(&mut history, 1, 3, false), Err(Error::Gap { .. })));
    }

    #[test]
    fn a_second_slot_that_crashes_the_server_waits_for_the_detach() {
        let mut history = History::default();
        let mut crash_at = |position| {
            start(&mut history, 0, 2, position > 1).unwrap().note_delivered(Lsn(100));
            start(&mut history, position, 3, true)
        };
        assert!(matches!(crash_at(1), Err(Error::Gap { .. })));
        assert!(matches!(crash_at(2), Err(Error::Config(_))));
        assert!(matches!(start(&mut history, 2, 3, true), Err(Error::Config(_))));
        assert!(matches!(start(&mut history, 2, 3, false), Err(Error::Gap { .. })));
    }
}
