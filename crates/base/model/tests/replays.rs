//! A model of the loss of every disk beside an archive that lags. It tries every short story under each design.
//!
//! There are two buckets and one tablet. Op `n` is the log's `n`th, and is a checkpoint. A tablet may keep a bucket only if that had
//! no op between the archive's end and the checkpoint that the tablet completed, or aimed at.

use std::collections::{HashSet, VecDeque};

use bucketsync_model::{Ancestry, AncestryEntry, Branch, OpId, Replay};

const MOST_OPS: usize = 3;
const MOST_RECORDS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Design {
    PublishOnlyArchived,
    /// Acknowledges only what is archived, and believes a replay that starts at the archive's end and reaches the WAL's.
    TrustedReplay,
    /// Believes a replay as far as a marker has the same buckets. This is what was built.
    ProvenReplay,
    /// The same, but acknowledges all that is committed.
    EagerSlot,
    /// The same, but judges a cut download by its position, and not by its aim.
    IgnoredAim,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// A commit that the leader reads.
    Write(usize),
    /// An op that is in no commit.
    Repair(usize),
    Mark,
    Archive,
    Sync,
    /// The tablet begins a download, and is cut off before any op of the story.
    Cut,
    SnapshotSource,
    LoseDisks,
    /// A commit while the cluster is down.
    WriteLater(usize),
    /// It leaves no trace.
    RestoreSource,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    WrongRow,
    /// Of a bucket that the lost stretch did not touch, although that had only commits, and all were marked.
    NeedlessDownload,
    Delay,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Record {
    Commit(usize),
    /// A checkpoint, and how many ops each bucket had at it.
    Marker(usize, [usize; 2]),
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct World {
    wal: Vec<Record>,
    snapshot: Option<usize>,
    /// The bucket of each op.
    log: Vec<usize>,
    /// The archive's end, in the log and in the WAL.
    archived: (usize, usize),
    /// How much of the WAL the leader has read.
    read: usize,
    position: usize,
    aim: usize,
    is_down: bool,
    is_irregular: bool,
}

fn counts(log: &[usize]) -> [usize; 2] {
    [0, 1].map(|bucket| log.iter().filter(|it| **it == bucket).count())
}

impl World {
    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let has_room = self.log.len() < MOST_OPS && self.wal.len() < MOST_RECORDS;
        match (self.is_down, has_room) {
            (true, true) => vec![WriteLater(0), WriteLater(1), RestoreSource],
            (true, false) => vec![RestoreSource],
            (false, true) => {
                vec![Write(0), Write(1), Repair(0), Mark, Archive, Sync, Cut, SnapshotSource, LoseDisks]
            }
            (false, false) => vec![Archive, Sync, Cut, LoseDisks],
        }
    }

    fn take(&mut self, step: Step, design: Design) -> Result<(), Fault> {
        match step {
            Step::Write(bucket) => {
                self.wal.push(Record::Commit(bucket));
                self.log.push(bucket);
                self.read = self.wal.len();
            }
            Step::Repair(bucket) => {
                self.log.push(bucket);
                self.is_irregular = true;
            }
            Step::Mark => self.wal.push(Record::Marker(self.log.len(), counts(&self.log))),
            Step::Archive => self.archived = (self.log.len(), self.read),
            Step::Sync | Step::Cut
                if design == Design::PublishOnlyArchived && self.archived.0 < self.log.len() =>
            {
                return Err(Fault::Delay);
            }
            Step::Sync => (self.position, self.aim) = (self.log.len(), self.log.len()),
            Step::Cut => (self.position, self.aim) = (0, self.log.len()),
            Step::SnapshotSource => self.snapshot = Some(self.wal.len()),
            Step::LoseDisks => self.is_down = true,
            Step::WriteLater(bucket) => self.wal.push(Record::Commit(bucket)),
            Step::RestoreSource => {
                self.wal.truncate(self.snapshot.take().unwrap_or(usize::MAX));
                self.is_irregular = true;
            }
        }
        if self.is_down { self.restore(design) } else { Ok(()) }
    }

    fn restore(&self, design: Design) -> Result<(), Fault> {
        let ((end, slot), id) = (self.archived, |id: usize| OpId(id as u64));
        let (mut log, mut proven) = (self.log[..end].to_vec(), (end, end));
        let is_slot_ahead = design == Design::EagerSlot && self.read > slot;
        if let Some(records) = self.wal.get(slot..).filter(|_| !is_slot_ahead) {
            for record in records {
                match *record {
                    Record::Commit(bucket) => log.push(bucket),
                    Record::Marker(checkpoint, marked) if marked == counts(&log) => {
                        proven = (checkpoint, log.len())
                    }
                    Record::Marker(..) => {}
                }
            }
            if design == Design::TrustedReplay {
                proven = (MOST_OPS, log.len());
            }
        }
        let (after, lost_through, touched_through) = (id(end), id(proven.0), id(proven.1));
        let mut ancestry = Ancestry::default();
        ancestry.add(after, AncestryEntry::Fork { branch: Branch(1), after });
        ancestry.add(
            after,
            AncestryEntry::Replay(Replay { after, lost_through, touched_after: after, touched_through }),
        );

        let judged = if design == Design::IgnoredAim { self.position } else { self.aim };
        let replay =
            ancestry.replay_of("any[]", id(judged), ancestry.shared_through(Branch::default()).unwrap());
        let is_marked = self.wal.contains(&Record::Marker(self.log.len(), counts(&self.log)));
        for bucket in [0, 1] {
            let is_untouched = |it: Replay| {
                !log[it.touched_after.0 as usize..it.touched_through.0 as usize].contains(&bucket)
            };
            let is_kept = judged <= end || replay.is_some_and(is_untouched);
            if is_kept && self.log[end..self.aim.max(end)].contains(&bucket) {
                return Err(Fault::WrongRow);
            } else if !is_kept && is_marked && !self.is_irregular && !self.log[end..].contains(&bucket) {
                return Err(Fault::NeedlessDownload);
            }
        }
        Ok(())
    }
}

/// The shortest story that ends in the fault and lacks the step, or else the number of states that there are.
fn search(design: Design, sought: Fault, without: Option<Step>) -> Result<usize, Vec<Step>> {
    let (mut queue, mut seen) = (VecDeque::from([(World::default(), Vec::new())]), HashSet::new());
    while let Some((world, story)) = queue.pop_front() {
        for step in world.steps().into_iter().filter(|step| Some(*step) != without) {
            let (mut next, story) = (world.clone(), || [&story[..], &[step]].concat());
            match next.take(step, design) {
                Err(fault) if fault == sought => return Err(story()),
                Ok(()) if seen.insert(next.clone()) => queue.push_back((next, story())),
                _ => {}
            }
        }
    }
    Ok(seen.len())
}

#[test]
fn two_designs_give_no_wrong_row_and_no_needless_download() {
    for design in [Design::ProvenReplay, Design::PublishOnlyArchived] {
        for fault in [Fault::WrongRow, Fault::NeedlessDownload] {
            let states = search(design, fault, None).unwrap();
            assert!(states > 5000, "only {states} states were reached");
        }
    }
}

#[test]
fn each_other_design_has_a_fault() {
    use Step::*;
    let stories: [(_, _, _, &[_]); 6] = [
        (Design::PublishOnlyArchived, Fault::Delay, None, &[Write(0), Sync]),
        (Design::TrustedReplay, Fault::WrongRow, None, &[Repair(0), Sync, LoseDisks]),
        (
            Design::TrustedReplay,
            Fault::WrongRow,
            Some(Repair(0)),
            &[SnapshotSource, Write(0), Sync, LoseDisks, RestoreSource],
        ),
        (
            Design::TrustedReplay,
            Fault::NeedlessDownload,
            None,
            &[Write(0), Mark, Sync, LoseDisks, WriteLater(1)],
        ),
        (Design::EagerSlot, Fault::NeedlessDownload, None, &[Write(0), Mark, Sync, LoseDisks]),
        (Design::IgnoredAim, Fault::WrongRow, None, &[Write(0), Cut, LoseDisks]),
    ];
    for (design, fault, without, story) in stories {
        assert_eq!(search(design, fault, without).err().as_deref(), Some(story), "{design:?}");
    }
}
