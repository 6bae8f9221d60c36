//! Proves in which buckets a lost stretch of the log had ops, so that tablets from that stretch can keep the others.
//!
//! Beside an archive, the slot stays behind the archive's end, so a cold start reads the lost commits again. But a lost log
//! may have had ops that are in no commit, as from a repair, and Postgres may have lost commits too. So nothing is assumed. The
//! log keeps a sum of the bucket names of all its ops, and markers record that sum at checkpoints. If the replay comes to the same
//! sum, its ops are in the same buckets as the lost ones.
//!
//! The same holds for each [cohort](CohortSums) by itself. So where the lost log wrote other ops than the replay does, as for a table that it
//! had deferred or repaired, only the buckets of that table's cohorts are left in doubt.

use std::collections::VecDeque;

use bucketsync_model::{AncestryEntry, COHORTS, CohortSums, Cohorts, OpId, Replay};
use bucketsync_source_api::Position;
use serde::{Deserialize, Serialize};

/// How many cold starts in a row may fail to catch up, before the oldest proof is given up.
const MAX_STRETCHES: usize = 16;
/// How many transactions a marker may come after its checkpoint. They take 24 MB, and the cohorts as much again.
const MAX_WAYPOINTS: usize = 1 << 20;

/// Part of every entry's progress, while there is an archive. A leader that does not keep it drops it, and the next starts from a
/// random sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollingSum {
    /// Of [`BatchBuilder::bucket_sums`](bucketsync_model::BatchBuilder::bucket_sums), in all cohorts.
    pub sum: u64,
    /// What has been added to it since the cohorts began. Release 0.5.0 kept none.
    #[serde(default)]
    pub cohorts: CohortSums,
    /// An id that the entry's own incarnation had committed. A disk may end with entries that a later leader replaced.
    pub committed: OpId,
}

impl RollingSum {
    #[must_use]
    pub fn plus(&self, ops: &CohortSums) -> Self {
        Self { sum: self.sum.wrapping_add(ops.total()), cohorts: self.cohorts.plus(ops), ..*self }
    }

    /// Whether the mark's cohorts began at the same sum as ours. Otherwise, two cohorts that are 0 may have had different ops before that.
    fn shares_start_with(&self, mark: &SumMark) -> bool {
        self.sum.wrapping_sub(self.cohorts.total()) == mark.sum.wrapping_sub(mark.cohorts.total())
    }
}

/// What a marker says of the last checkpoint that its leader had closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SumMark {
    pub checkpoint: OpId,
    pub position: Position,
    pub sum: u64,
    pub cohorts: CohortSums,
}

/// The replay's sums at each place where a checkpoint may have been, until a marker asks for them.
#[derive(Default)]
pub struct Waypoints {
    whole: Track,
    cohorts: [Track; COHORTS],
}

impl Waypoints {
    pub fn push(&mut self, before: Position, sums: &RollingSum, last_id: OpId) {
        self.whole.push(before, sums.sum, last_id);
        self.cohorts
            .iter_mut()
            .zip(sums.cohorts.0)
            .for_each(|(cohort, sum)| cohort.push(before, sum, last_id));
        for tracks in [std::slice::from_mut(&mut self.whole), &mut self.cohorts] {
            for _ in MAX_WAYPOINTS..tracks.iter().map(|it| it.0.len()).sum() {
                tracks.iter_mut().max_by_key(|it| it.0.len()).and_then(|longest| longest.0.pop_front());
            }
        }
    }

    /// The cohorts in which the replay has come to the mark's sums, and its last id by then. `ours` is any sum of the replay's log.
    /// Marks must come in order.
    pub fn find(&mut self, mark: &SumMark, ours: &RollingSum) -> Option<(Cohorts, OpId)> {
        // Each track is asked in any case, so that it forgets what is behind the mark.
        let each: [_; COHORTS] =
            std::array::from_fn(|cohort| self.cohorts[cohort].find(mark.position, mark.cohorts.0[cohort]));
        if let Some(last_id) = self.whole.find(mark.position, mark.sum) {
            return Some((Cohorts::ALL, last_id));
        }
        let last_id = each.into_iter().flatten().max().filter(|_| ours.shares_start_with(mark))?;
        Some(((0..COHORTS).filter(|&cohort| each[cohort].is_some()).collect(), last_id))
    }
}

/// The waypoints of one sum.
#[derive(Default)]
struct Track(VecDeque<Waypoint>);

struct Waypoint {
    /// The last commit that began at this sum.
    before: Position,
    sum: u64,
    last_id: OpId,
}

impl Track {
    fn push(&mut self, before: Position, sum: u64, last_id: OpId) {
        match self.0.back_mut().filter(|last| last.sum == sum) {
            Some(last) => last.before = before,
            None => self.0.push_back(Waypoint { before, sum, last_id }),
        }
    }

    /// The replay's last id where it had this sum: at the position, or within the transaction that began last before that, if the
    /// source has drawn other bounds this time.
    fn find(&mut self, position: Position, sum: u64) -> Option<OpId> {
        let earlier = self.0.partition_point(|it| it.before < position);
        let passed = earlier
            .checked_sub(1)
            .map_or(0, |last| self.0.partition_point(|it| it.before < self.0[last].before));
        self.0.drain(..passed);
        self.0.iter().take(earlier - passed + 1).rfind(|it| it.sum == sum).map(|it| it.last_id)
    }
}

/// What may have followed the log's end, for each cold start that has yet to catch up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LostStretches(Vec<LostStretch>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct LostStretch {
    incarnation: u64,
    /// The id that the cold start went on from.
    next: OpId,
    proven: Replay,
    /// What is proven beyond that in some cohorts. No cohort is in two.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    partly_proven: Vec<(Cohorts, Replay)>,
    /// The checkpoint and sum of its last marker, from a source that keeps only that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    expected: Option<(OpId, u64)>,
}

impl LostStretches {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The log of `incarnation` ends here at id `after`, of which it had `committed` so much.
    pub fn note_cold_start(&mut self, incarnation: u64, committed: OpId, after: OpId, next: OpId) {
        let proven = Replay { after, lost_through: after, touched_after: committed, touched_through: after };
        self.0.push(LostStretch { incarnation, next, proven, partly_proven: Vec::new(), expected: None });
        self.0.drain(..self.0.len().saturating_sub(MAX_STRETCHES));
    }

    pub fn is_of(&self, incarnation: u64) -> bool {
        self.0.iter().any(|it| it.incarnation == incarnation)
    }

    pub fn expect(&mut self, incarnation: u64, mark: SumMark) {
        for stretch in
            self.0.iter_mut().filter(|it| it.incarnation == incarnation && mark.checkpoint < it.next)
        {
            stretch.expected = Some((mark.checkpoint, mark.sum));
        }
    }

    /// The incarnation and checkpoint that this sum would be the first to prove.
    pub fn expected_at(&self, sum: u64) -> Option<(u64, OpId)> {
        self.0.iter().find_map(|it| {
            let (checkpoint, _) =
                it.expected.filter(|mark| mark.1 == sum && mark.0 > it.proven.lost_through)?;
            Some((it.incarnation, checkpoint))
        })
    }

    /// In these cohorts, each op of that incarnation through its `checkpoint` is in a bucket with one of ours through `replayed`.
    pub fn note_match(&mut self, incarnation: u64, checkpoint: OpId, cohorts: Cohorts, replayed: OpId) {
        for LostStretch { next, proven, partly_proven, .. } in
            self.0.iter_mut().filter(|it| it.incarnation == incarnation)
        {
            if proven.lost_through < checkpoint && checkpoint < *next {
                let replay = Replay { lost_through: checkpoint, touched_through: replayed, ..*proven };
                partly_proven.iter_mut().for_each(|(earlier, _)| earlier.remove(cohorts));
                partly_proven.retain(|(earlier, _)| !earlier.is_empty());
                match cohorts {
                    Cohorts::ALL => *proven = replay,
                    _ => partly_proven.push((cohorts, replay)),
                }
            }
        }
    }

    /// Ends the search.
    pub fn take_proven(&mut self) -> Vec<AncestryEntry> {
        let entries = self.0.drain(..).flat_map(|LostStretch { proven, partly_proven, .. }| {
            let whole = (proven.lost_through > proven.after).then_some(AncestryEntry::Replay(proven));
            whole.into_iter().chain(
                partly_proven.into_iter().map(|(cohorts, it)| AncestryEntry::PartialReplay(cohorts, it)),
            )
        });
        entries.collect()
    }
}

#[cfg(test)]
mod tests {
    use bucketsync_model::{Ancestry, Branch};
    use rand::prelude::*;

    use super::*;

    /// Two definitions, in cohorts of their own.
    const BUCKETS: [&str; 4] = ["by_crew#a[1]", "by_crew#a[2]", "everyone#a[1]", "everyone#a[2]"];

    fn after_op(sums: RollingSum, bucket: usize) -> RollingSum {
        let mut op = CohortSums::default();
        op.add_op(BUCKETS[bucket]);
        sums.plus(&op)
    }

    /// Each commit has one op at most. The two logs differ in some commits, and the lost one may begin its cohorts again.
    #[test]
    fn a_bucket_is_kept_only_if_it_had_no_lost_op_and_always_if_its_cohort_is_replayed_exactly() {
        let (after, next) = (OpId(10), OpId(100));
        for seed in 0..20_000 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let start = RollingSum { sum: rng.random(), cohorts: CohortSums::default(), committed: after };
            let (mut theirs, mut ours, mut has_begun_again) = (start, start, false);
            let (mut lost, mut replayed, mut marked) = (Vec::new(), Vec::new(), 0);
            let (mut stretches, mut waypoints) = (LostStretches::default(), Waypoints::default());
            stretches.note_cold_start(1, after, after, next);
            for commits in 1..=6 {
                let draw = |rng: &mut StdRng| Some(rng.random_range(0..5)).filter(|&it| it < BUCKETS.len());
                let op = draw(rng);
                let lost_op = if rng.random_bool(0.2) { draw(rng) } else { op };
                lost.push(lost_op);
                replayed.push(op);
                (theirs, ours) =
                    (lost_op.into_iter().fold(theirs, after_op), op.into_iter().fold(ours, after_op));
                if rng.random_bool(0.05) {
                    (theirs.cohorts, has_begun_again) = (CohortSums::default(), true);
                }
                let (position, checkpoint) = (Position(commits), after.plus(commits));
                waypoints.push(position, &ours, next.plus(commits));
                if rng.random() {
                    marked = commits;
                    let mark = SumMark { checkpoint, position, sum: theirs.sum, cohorts: theirs.cohorts };
                    if let Some((cohorts, last_id)) = waypoints.find(&mark, &ours) {
                        stretches.note_match(1, checkpoint, cohorts, last_id);
                    }
                }
            }

            let mut ancestry = Ancestry::default();
            ancestry.add(next, AncestryEntry::Fork { branch: Branch(1), after });
            stretches.take_proven().into_iter().for_each(|it| ancestry.add(next, it));
            for (seen, (bucket, name)) in itertools::iproduct!(1..=6, BUCKETS.into_iter().enumerate()) {
                let has_op =
                    |log: &[Option<usize>], commits: u64| log[..commits as usize].contains(&Some(bucket));
                let replay = ancestry.replay_of(name, after.plus(seen), after);
                let is_kept = replay.is_some_and(|it| !has_op(&replayed, it.touched_through.0 - next.0));
                assert!(!(is_kept && has_op(&lost, seen)), "seed {seed} keeps {name}");
                let in_cohort = |op: &Option<usize>| op.filter(|it| it / 2 == bucket / 2);
                let is_exact =
                    !has_begun_again && lost.iter().map(in_cohort).eq(replayed.iter().map(in_cohort));
                assert!(
                    is_kept || !is_exact || seen > marked || has_op(&lost, marked),
                    "seed {seed} resets {name}"
                );
            }
        }
    }
}
