//! A model of bookmarks, which tries every order of a few writes, reboots, restores and cuts.
//!
//! It has one bucket of two rows and one tablet. A cold start skips no id, so ids collide as often as they can. An op's
//! checksum follows its content, as a real one does. Each rule is then left out in turn, to show the story that it prevents.

use std::collections::{BTreeMap, HashSet, VecDeque};

use bucketsync_model::{Ancestry, AncestryEntry, Branch, OpId};

/// The most writes and cold starts in a story, for each search.
const BOUNDS: [(u8, u8); 3] = [(4, 1), (2, 2), (1, 3)];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// Every cold start begins a branch, even one that sees no sign of a restore.
    AlwaysFork,
    /// No position counts under a bookmark that the ancestry lacks.
    KnownBranch,
    /// A position counts only up to the end of its bookmark's branch.
    PositionWithinBranch,
    /// That of a cut download counts only if the bookmark's own position does.
    AimWithinBranch,
    /// The bookmark moves to the checkpoint before a line that leaves a download unfinished.
    MoveFirst,
    /// The first line drops a bucket whose position does not count. A CLEAR would come after the new bookmark.
    DropFirst,
    /// The old bookmark is dropped only once the new one is stored.
    KeepOldBookmark,
    /// With no bookmark, a position counts only up to the first cold start that was in doubt.
    DoubtUnmarked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// Sets a row to a value.
    Write(usize, u8),
    BackUp,
    Reboot,
    Restore,
    /// The tablet connects, and is cut off after this many lines.
    Cut(usize),
    Sync,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    /// Under a matching checksum.
    WrongRow,
    Checksum,
    /// The tablet gave up its position, and nothing had been restored.
    NeedlessDownload,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Log {
    /// Op `n` is at index `n - 1`, and each is a checkpoint.
    ops: Vec<(usize, u8)>,
    ancestry: Ancestry,
}

impl Log {
    fn checksum_through(&self, id: usize) -> u32 {
        self.ops.iter().take(id).map(|&(row, value)| 1 << (8 * row + 4 * usize::from(value))).sum()
    }

    fn live_op(&self, row: usize) -> usize {
        1 + self.ops.iter().rposition(|op| op.0 == row).unwrap()
    }
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Bucket {
    rows: [Option<u8>; 2],
    checksum: u32,
    position: usize,
    is_unfinished: bool,
}

enum Line {
    DropBucket,
    DropBookmarksBut(Branch),
    MoveBookmark(Branch, usize),
    Put { id: usize, checksum: u32 },
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    log: Log,
    backup: Option<Log>,
    bucket: Bucket,
    bookmarks: BTreeMap<Branch, usize>,
    /// Until its first cold start, the server is of a release without bookmarks.
    is_upgraded: bool,
    was_restored: bool,
    cold_starts: u8,
    writes: u8,
}

impl World {
    fn steps(&self, (writes, cold_starts): (u8, u8)) -> Vec<Step> {
        let mut steps = vec![Step::Sync, Step::Cut(1), Step::Cut(2), Step::Cut(3), Step::Cut(4)];
        if self.writes < writes {
            steps.extend([Step::Write(0, 0), Step::Write(0, 1), Step::Write(1, 1)]);
        }
        if self.cold_starts < cold_starts {
            steps.extend([Step::Reboot, if self.backup.is_some() { Step::Restore } else { Step::BackUp }]);
        }
        steps
    }

    fn take(&mut self, step: Step, keeps: &dyn Fn(Rule) -> bool) -> Result<(), Fault> {
        match step {
            Step::Write(row, value) => {
                self.log.ops.push((row, value));
                self.writes += 1;
            }
            Step::BackUp => self.backup = Some(self.log.clone()),
            Step::Reboot => self.start_cold(keeps),
            Step::Restore => {
                (self.log, self.was_restored) = (self.backup.clone().unwrap(), true);
                self.start_cold(keeps);
            }
            Step::Cut(lines) => {
                self.lines(keeps).into_iter().take(lines).try_for_each(|it| self.receive(it))?
            }
            Step::Sync => {
                self.lines(keeps).into_iter().try_for_each(|it| self.receive(it))?;
                self.complete()?;
            }
        }
        Ok(())
    }

    fn start_cold(&mut self, keeps: &dyn Fn(Rule) -> bool) {
        (self.cold_starts, self.is_upgraded) = (self.cold_starts + 1, true);
        let (after, branch) = (OpId(self.log.ops.len() as u64), Branch(self.cold_starts.into()));
        if keeps(Rule::AlwaysFork) {
            self.log.ancestry.add(after, AncestryEntry::Fork { branch, after });
        }
        if keeps(Rule::DoubtUnmarked) {
            self.log.ancestry.add(after, AncestryEntry::Doubt { after });
        }
    }

    fn trusts_position(&self, keeps: &dyn Fn(Rule) -> bool) -> bool {
        let (ancestry, Bucket { position, is_unfinished, .. }) = (&self.log.ancestry, &self.bucket);
        let known = self.bookmarks.iter().filter_map(|(&it, &aim)| Some((ancestry.shared_through(it)?, aim)));
        let is_within = |id: usize, through: OpId| OpId(id as u64) <= through;
        match known.max() {
            Some((through, aim)) => {
                (is_within(*position, through) || !keeps(Rule::PositionWithinBranch))
                    && (!is_unfinished || is_within(aim, through) || !keeps(Rule::AimWithinBranch))
            }
            None if self.bookmarks.is_empty() => {
                let through = ancestry.unmarked_through();
                is_within(*position, through) && (!is_unfinished || through == OpId::MAX)
            }
            None => !keeps(Rule::KnownBranch),
        }
    }

    /// All that comes before the completion.
    fn lines(&self, keeps: &dyn Fn(Rule) -> bool) -> Vec<Line> {
        let (log, branch, checkpoint) = (&self.log, self.log.ancestry.current(), self.log.ops.len());
        let is_doubted = self.bucket.position > 0 && !self.trusts_position(keeps);
        let mut sent = if is_doubted { 0 } else { self.bucket.position };
        let mut live: Vec<_> =
            [0, 1].map(|row| log.live_op(row)).into_iter().filter(|id| *id > sent).collect();
        live.sort_unstable();
        let moves = self
            .bookmarks
            .get(&branch)
            .is_none_or(|aim| *aim < checkpoint && live.len() > 1 && keeps(Rule::MoveFirst));
        let has_old_bookmark = self.bookmarks.keys().any(|it| *it != branch);
        let opening = [
            (is_doubted && keeps(Rule::DropFirst), Line::DropBucket),
            (has_old_bookmark && !keeps(Rule::KeepOldBookmark), Line::DropBookmarksBut(branch)),
            (moves && self.is_upgraded, Line::MoveBookmark(branch, checkpoint)),
            (has_old_bookmark, Line::DropBookmarksBut(branch)),
            (is_doubted && !keeps(Rule::DropFirst), Line::DropBucket),
        ];
        let puts = live.into_iter().map(|id| {
            let before = log.checksum_through(std::mem::replace(&mut sent, id));
            Line::Put { id, checksum: log.checksum_through(id) - before }
        });
        opening.into_iter().filter_map(|(is_due, line)| is_due.then_some(line)).chain(puts).collect()
    }

    fn receive(&mut self, line: Line) -> Result<(), Fault> {
        match line {
            // A download that an earlier release left unfinished has nothing to show where it aimed.
            Line::DropBucket
                if self.was_restored || self.bookmarks.is_empty() && self.bucket.is_unfinished =>
            {
                self.bucket = Bucket::default();
            }
            Line::DropBucket => return Err(Fault::NeedlessDownload),
            Line::DropBookmarksBut(branch) => self.bookmarks.retain(|it, _| *it == branch),
            Line::MoveBookmark(branch, id) => _ = self.bookmarks.insert(branch, id),
            Line::Put { id, checksum } => {
                let ((row, value), bucket) = (self.log.ops[id - 1], &mut self.bucket);
                bucket.rows[row] = Some(value);
                bucket.checksum += checksum;
                (bucket.position, bucket.is_unfinished) = (id, id < self.log.ops.len());
            }
        }
        Ok(())
    }

    fn complete(&mut self) -> Result<(), Fault> {
        let (log, checkpoint) = (&self.log, self.log.ops.len());
        if self.bucket.checksum != log.checksum_through(checkpoint) {
            return Err(Fault::Checksum);
        } else if self.bucket.rows != [0, 1].map(|row| Some(log.ops[log.live_op(row) - 1].1)) {
            return Err(Fault::WrongRow);
        }
        (self.bucket.position, self.bucket.is_unfinished) = (checkpoint, false);
        self.bookmarks.values_mut().for_each(|position| *position = checkpoint);
        Ok(())
    }
}

/// The shortest story that ends in a fault which is `sought`, or else the number of states that there are.
fn search(
    bound: (u8, u8),
    without: Option<Rule>,
    sought: impl Fn(Fault) -> bool,
) -> Result<usize, Vec<Step>> {
    let start = |is_upgraded| World {
        log: Log { ops: vec![(0, 0), (1, 0)], ancestry: Ancestry::default() },
        backup: None,
        bucket: Bucket::default(),
        bookmarks: BTreeMap::new(),
        is_upgraded,
        was_restored: false,
        cold_starts: 0,
        writes: 0,
    };
    let (mut queue, mut seen) =
        (VecDeque::from([true, false].map(|it| (start(it), Vec::new()))), HashSet::new());
    while let Some((world, story)) = queue.pop_front() {
        for step in world.steps(bound) {
            let (mut next, story) = (world.clone(), || [&story[..], &[step]].concat());
            match next.take(step, &|rule| Some(rule) != without) {
                Err(fault) if sought(fault) => return Err(story()),
                Ok(()) if seen.insert(next.clone()) => queue.push_back((next, story())),
                _ => {}
            }
        }
    }
    Ok(seen.len())
}

#[test]
fn no_order_of_events_gives_a_wrong_row_or_a_needless_download() {
    for bound in BOUNDS {
        let states = search(bound, None, |_| true).unwrap();
        assert!(states > 5000, "only {states} states were reached");
    }
}

#[test]
fn each_rule_prevents_a_fault() {
    use Step::{BackUp, Cut, Reboot, Restore, Sync, Write};
    let (same, other) = (Write(0, 0), Write(0, 1));
    let stories: [(_, _, &[_]); 8] = [
        (Rule::AlwaysFork, Fault::WrongRow, &[BackUp, same, Cut(2), Restore, Sync]),
        (Rule::KnownBranch, Fault::WrongRow, &[BackUp, same, Reboot, Cut(2), Restore, Sync]),
        (
            Rule::PositionWithinBranch,
            Fault::WrongRow,
            &[BackUp, same, other, Sync, Restore, other, same, Sync],
        ),
        (Rule::AimWithinBranch, Fault::WrongRow, &[BackUp, same, Cut(2), Restore, Sync]),
        (Rule::MoveFirst, Fault::WrongRow, &[Cut(1), BackUp, same, Cut(1), Restore, Sync]),
        (Rule::DropFirst, Fault::WrongRow, &[BackUp, same, Cut(2), Restore, Cut(1), Sync]),
        (Rule::KeepOldBookmark, Fault::NeedlessDownload, &[Reboot, same, Sync, Reboot, Cut(1), Sync]),
        (Rule::DoubtUnmarked, Fault::WrongRow, &[BackUp, same, Cut(1), Restore, Sync]),
    ];
    for (rule, fault, story) in stories {
        let found = BOUNDS.into_iter().find_map(|bound| search(bound, Some(rule), |it| it == fault).err());
        assert_eq!(found.as_deref(), Some(story), "without {rule:?}");
    }
}
