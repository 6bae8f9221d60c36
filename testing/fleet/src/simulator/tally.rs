//! What tablets saw. Tallies add up, across threads and across machines.

use std::collections::BTreeMap;
use std::time::Duration;

use bucketsync_client::Counters;
use serde::{Deserialize, Serialize};

use crate::{Account, Group, Latencies, Legs};

const EXAMPLES: usize = 10;
/// Waits are normal while 99 commits in 100 reach their tablets within this time.
const NORMAL_WAIT: Duration = Duration::from_millis(500);
const SECOND_US: u64 = 1_000_000;

/// Answers that a correct server never gives.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Wrong {
    pub count: u64,
    /// The first few.
    pub examples: Vec<String>,
}

impl Wrong {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub(crate) fn note(&mut self, tablet: &str, what: impl std::fmt::Display) {
        self.count += 1;
        if self.examples.len() < EXAMPLES {
            self.examples.push(format!("tablet {tablet}: {what}"));
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.count += other.count;
        self.examples
            .extend(other.examples.iter().take(EXAMPLES.saturating_sub(self.examples.len())).cloned());
    }
}

/// What tablets that keep rows were sent up to their first verified checkpoint, and what they lacked.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Download {
    /// Every line, uncompressed.
    pub sent: u64,
    /// The same, as it was on the network.
    pub wire: u64,
    /// One op for each row that was new, different or gone.
    pub needed: u64,
}

impl std::ops::AddAssign for Download {
    fn add_assign(&mut self, other: Self) {
        self.sent += other.sent;
        self.wire += other.wire;
        self.needed += other.needed;
    }
}

/// The tablets of a wave that one server brought to their first checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Served {
    /// From when each was due.
    pub waits: Latencies,
    /// From the start of the wave until the last of them.
    pub finished_after_us: u64,
}

/// The live changes that tablets verified in one second.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    changes: u64,
    /// Those that took over [`NORMAL_WAIT`].
    late: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Tally {
    pub counters: Counters,
    pub wire_bytes: u64,
    /// Streams that were opened.
    pub connections: u64,
    /// Attempts that a server declined.
    pub refusals: u64,
    /// Connections that a tablet left because it was told to renew its token.
    pub renewals: u64,
    /// Attempts and streams that the network or the server ended.
    pub failures: u64,
    /// For each [`Class`](super::Class): from when a tablet was due until its first verified checkpoint.
    pub arrivals: [Latencies; 3],
    /// The same for all classes, but only of the tablets that met no failure and no refusal on the way.
    pub arrivals_spared: Latencies,
    /// The same for all tablets, less the retry wait of each tablet whose server vanished under it, once.
    pub arrivals_excused: Latencies,
    /// From the start of a wave until each tablet's first verified checkpoint.
    pub finished_after: Latencies,
    pub legs: Legs,
    /// By the server's URL.
    pub servers: BTreeMap<String, Served>,
    /// When the last tablet verified its first checkpoint.
    pub last_arrival_us: u64,
    /// From the start of each outage until the tablet had verified a checkpoint again. An outage starts at the
    /// [fault](super::Habits::fault_at), or when the tablet was due if that is later. With no fault, it starts when a stream fails.
    pub outages: Latencies,
    /// From the start of each outage that a fault caused until the tablet noticed it.
    pub noticed: Latencies,
    /// For each [`Group`]. They are kept only if there is a fault.
    pub accounts: [Account; Group::NAMED.len()],
    pub downloads: [Download; 3],
    /// PUTs and REMOVEs that reached tablets as they happened.
    pub live_ops: u64,
    /// For each such PUT: from its transaction in Postgres until the checkpoint that held it was verified.
    pub from_commit: Latencies,
    /// The same, from when the transaction was due.
    pub from_due: Latencies,
    /// The part of `from_commit` that was committed after its connection's first checkpoint had been verified.
    pub from_commit_once_synced: Latencies,
    /// By the Unix time.
    pub seconds: BTreeMap<u64, Second>,
    /// How long the simulator's own tasks waited to run. Every other wait here includes it.
    pub simulator_delay: Latencies,
    pub judged_tablets: u64,
    pub judged_rows: u64,
    pub wrong: Wrong,
}

impl Tally {
    pub fn merge(&mut self, other: &Self) {
        self.counters += other.counters;
        self.wire_bytes += other.wire_bytes;
        self.connections += other.connections;
        self.renewals += other.renewals;
        self.refusals += other.refusals;
        self.failures += other.failures;
        self.arrivals.iter_mut().zip(&other.arrivals).for_each(|(ours, theirs)| ours.merge(theirs));
        self.arrivals_excused.merge(&other.arrivals_excused);
        self.finished_after.merge(&other.finished_after);
        self.last_arrival_us = self.last_arrival_us.max(other.last_arrival_us);
        self.legs.merge(&other.legs);
        for (url, theirs) in &other.servers {
            let ours = self.servers.entry(url.clone()).or_default();
            ours.waits.merge(&theirs.waits);
            ours.finished_after_us = ours.finished_after_us.max(theirs.finished_after_us);
        }
        self.outages.merge(&other.outages);
        self.noticed.merge(&other.noticed);
        self.accounts.iter_mut().zip(&other.accounts).for_each(|(ours, theirs)| ours.merge(theirs));
        self.arrivals_spared.merge(&other.arrivals_spared);
        self.downloads.iter_mut().zip(other.downloads).for_each(|(ours, theirs)| *ours += theirs);
        self.live_ops += other.live_ops;
        self.from_commit.merge(&other.from_commit);
        self.from_due.merge(&other.from_due);
        self.from_commit_once_synced.merge(&other.from_commit_once_synced);
        for (&time, theirs) in &other.seconds {
            let ours = self.seconds.entry(time).or_default();
            *ours = Second { changes: ours.changes + theirs.changes, late: ours.late + theirs.late };
        }
        self.simulator_delay.merge(&other.simulator_delay);
        self.judged_tablets += other.judged_tablets;
        self.judged_rows += other.judged_rows;
        self.wrong.merge(&other.wrong);
    }

    /// Notes a live change that was verified at `now_us`.
    pub(super) fn record_change(&mut self, committed_us: u64, now_us: u64) {
        let wait = now_us.saturating_sub(committed_us);
        self.from_commit.record(wait);
        let second = self.seconds.entry(now_us / SECOND_US).or_default();
        second.changes += 1;
        second.late += u64::from(Duration::from_micros(wait) > NORMAL_WAIT);
    }

    /// From the last tablet's first checkpoint until waits were normal for five seconds on end. None if they never were.
    pub fn time_to_normal(&self) -> Option<Duration> {
        let seconds = Vec::from_iter(self.seconds.range(self.last_arrival_us / SECOND_US..));
        let is_normal = |(_, second): &(_, &Second)| 100 * second.late <= second.changes;
        let (first, _) = seconds.windows(5).find(|five| five.iter().all(is_normal))?[0];
        Some(Duration::from_micros((first * SECOND_US).saturating_sub(self.last_arrival_us)))
    }

    pub fn all_arrivals(&self) -> Latencies {
        let mut all = Latencies::default();
        self.arrivals.iter().for_each(|class| all.merge(class));
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_are_normal_once_all_shards_together_have_had_five_quick_seconds() {
        let shard = |last_arrival_us, late_seconds: &[u64], end| {
            let mut tally = Tally { last_arrival_us, ..Tally::default() };
            for second in 10..end {
                let (now, wait) = (second * SECOND_US, u64::from(late_seconds.contains(&second)) * SECOND_US);
                tally.record_change(now - wait, now);
            }
            tally
        };
        let time_to_normal = |end| {
            let mut both = shard(11_000_000, &[16], end);
            both.merge(&shard(12_500_000, &[12, 13], end));
            both.time_to_normal()
        };
        assert_eq!([22, 21].map(time_to_normal), [Some(Duration::from_millis(4500)), None]);
    }
}
