//! Keeps the log level. An entry goes once the machine holds it durably, Raft has let go of it, and no
//! peer is likely to ask for it.
//!
//! The log is indexed in memory and read at each start, so it stays short. Peers that are further behind are fed from the
//! backlog, which trimmed entries pass into.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use openraft::LogIdOptionExt;
use tokio::time::sleep;

use crate::Tuning;
use crate::consensus::phase::{Lifecycle, Phase};
use crate::host::Workers;
use crate::leases::Pins;
use crate::log::{Contents, Log};
use crate::machine::end_of;
use crate::retention::age::Age;
use crate::retention::backlog::BacklogRetention;
use crate::storage::apply::Applier;
use crate::storage::sync_state::SLOW_DISK;

const INTERVAL: Duration = Duration::from_millis(200);

/// A sound archive is no further behind.
const ARCHIVE_LAG: Duration = Duration::from_secs(3);

/// How far beyond its usual size the log may grow for a peer that is catching up.
const STRETCH: u64 = 16;

pub struct Trimmer {
    pub log: Arc<Log>,
    pub applier: Arc<Applier>,
    pub lifecycle: Arc<Lifecycle>,
    pub backlog: Arc<BacklogRetention>,
    pub pins: Arc<Pins>,
    pub workers: Arc<dyn Workers>,
    pub tuning: Tuning,
    pub has_archive: bool,
    /// Entries before this go as soon as no peer is reading them.
    pub unwanted: AtomicU64,
}

/// Weights of entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Sizes {
    /// Kept for peers that are away.
    retain: u64,
    /// Kept for a peer that is catching up.
    stretch: u64,
    /// Not yet durable in the machine.
    replay: u64,
    /// The least garbage to expect in a catch-up. A read replica's is not slowed by a row index, and outruns the merges.
    garbage: u64,
}

impl Sizes {
    fn of(tuning: &Tuning, machine_bytes: u64, contents: Contents) -> Self {
        let Tuning { retain_bytes, replay_bytes, .. } = *tuning;
        let retain = (machine_bytes / 2).clamp(retain_bytes / 32, retain_bytes);
        Self {
            // A peer that was away for longer than a replica's log reaches can turn to a voter.
            retain: if contents == Contents::Whole { retain } else { retain.min(retain_bytes / 8) },
            stretch: STRETCH * retain,
            replay: (machine_bytes / 4).clamp(replay_bytes / 8, replay_bytes),
            garbage: if contents == Contents::Whole { 0 } else { replay_bytes },
        }
    }

    /// What applying that much log at full speed takes for a while: the log itself, and garbage that merges have yet to free.
    fn room_to_catch_up(self, missed_bytes: u64, machine_bytes: u64) -> u64 {
        missed_bytes.min(self.retain + self.replay) + missed_bytes.min(self.garbage + machine_bytes / 2)
    }
}

impl Trimmer {
    pub async fn run(self: Arc<Self>, mut age: Age) -> io::Result<Infallible> {
        let mut ends = VecDeque::from(vec![0; SLOW_DISK.div_duration_f32(INTERVAL) as usize]);
        loop {
            sleep(INTERVAL).await;
            let expired = age.expired().await?.max(self.unwanted.load(Ordering::SeqCst));
            ends.push_back(self.log.range().end);
            let recent = ends.pop_front().expect("one was just added");
            let unarchived = ends[ends.len() - 1 - ARCHIVE_LAG.div_duration_f32(INTERVAL) as usize];
            self.trim(expired, recent, unarchived, false).await?;
            self.backlog.trim(expired).await?;
        }
    }

    /// Resolves once no file holds an entry before `end`, which [`Log::roll`] has returned. A later entry must reach
    /// the machine first.
    pub async fn discard_before(&self, end: u64) {
        self.unwanted.fetch_max(end, Ordering::SeqCst);
        while self.log.progress().first_on_disk.is_some_and(|first| first < end) {
            sleep(INTERVAL).await;
        }
    }

    /// Whether the disk has room to take what this node lacks of a peer's log. If not, it needs a copy, which can take the
    /// place of its data.
    pub async fn can_catch_up(&self, entries: Range<u64>, bytes: u64) -> bool {
        let missed = entries.end.saturating_sub(self.log.range().end.max(entries.start));
        let missed_bytes = bytes / entries.end.saturating_sub(entries.start).max(1) * missed;
        let (log, machine, tuning) = (self.log.clone(), self.applier.machine(), self.tuning);
        let has_room = move || {
            let sizes = Sizes::of(&tuning, machine.disk_bytes(), log.contents());
            Ok(missed_bytes <= sizes.retain
                || sizes.room_to_catch_up(missed_bytes, machine.disk_bytes()) <= log.free_bytes()?)
        };
        missed == 0 || self.workers.run(has_room).await.unwrap_or(true)
    }

    /// For a voter that takes in entries outside Raft. Nothing else trims its log then.
    pub async fn trim_while_catching_up(self: &Arc<Self>) -> io::Result<()> {
        self.trim(0, u64::MAX, u64::MAX, true).await
    }

    /// A peer stays in sync through [`SLOW_DISK`], so the entries of that time, from `recent` on, wait for it whatever they weigh.
    async fn trim(
        self: &Arc<Self>,
        expired: u64,
        recent: u64,
        unarchived: u64,
        is_catching_up: bool,
    ) -> io::Result<()> {
        let gate = Arc::new(self.applier.proceed().await);
        let voter = match self.lifecycle.phase() {
            Phase::Voting(voter) => Some(voter),
            Phase::Following { .. } => None,
            Phase::Preparing(_) if is_catching_up => None,
            Phase::Recovering { .. } | Phase::Preparing(_) => return Ok(()),
        };
        let (worker, worker_gate) = (self.clone(), gate.clone());
        let durable = self.workers.run(move || {
            let _gate = worker_gate;
            worker.flush_if_due(expired)
        });
        let (durable, Sizes { retain, stretch, .. }) = durable.await?;

        let (log, first) = (&self.log, self.log.range().start);
        let followers = voter.iter().flat_map(|voter| voter.answering().into_values());
        // If it comes to lead, it has to go on from the archive's end, or else upload all of its data first.
        let unarchived =
            voter.as_ref().filter(|_| self.has_archive).map(|_| unarchived.max(expired).max(first));
        let needed = self
            .pins
            .current()
            .into_values()
            .chain(followers)
            .chain(unarchived)
            .filter(|&index| index >= first)
            .min();
        let spare = needed.map_or(u64::MAX, |index| index.max(log.start_of_newest(stretch).min(recent)));
        let target = spare.min(log.start_of_newest(retain).max(expired)).min(durable).min(self.applier.end());
        let frees_file =
            log.progress().oldest_file.and_then(|file| file.end).is_some_and(|end| end <= target);
        let is_due = first < target && (first < expired || frees_file);

        let Some(voter) = voter else { return if is_due { log.trim(target).await } else { Ok(()) } };
        let released = voter.floor().released.lock().next_index().min(target);
        if released > first {
            log.trim(released).await?;
        } else if is_due {
            *voter.floor().wanted.lock() = log.position(target);
            let _ = voter.raft().trigger().snapshot().await;
        }
        Ok(())
    }

    /// Returns the end of what the machine holds durably, and the sizes that suit it.
    fn flush_if_due(&self, expired: u64) -> io::Result<(u64, Sizes)> {
        let machine = self.applier.machine();
        let sizes = Sizes::of(&self.tuning, machine.disk_bytes(), self.log.contents());
        let durable = end_of(machine.durable());
        let holds_up_expiry = durable < expired.min(self.applier.machine_end());
        if holds_up_expiry || self.log.weight_between(durable, self.applier.end()) > sizes.replay {
            machine.flush()?;
        }
        Ok((end_of(machine.durable()), sizes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_grows_with_the_machine_within_bounds() {
        let megabytes = |machine: u64, contents| {
            let Sizes { retain, stretch, replay, .. } =
                Sizes::of(&Tuning::default(), machine << 20, contents);
            [retain, stretch, replay].map(|bytes| bytes >> 20)
        };
        assert_eq!(megabytes(0, Contents::Whole), [16, 256, 16]);
        assert_eq!(megabytes(200, Contents::Whole), [100, 1600, 50]);
        assert_eq!(megabytes(5000, Contents::Whole), [512, 8192, 128]);
        assert_eq!(megabytes(5000, Contents::SharedOnly), [64, 8192, 128]);
    }
}
