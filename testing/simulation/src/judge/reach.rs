//! How far through one source's history a checkpoint has come.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use crate::postgres::FakeServer;
use crate::postgres::database::Commit;

/// Many commits have the same rows, so this is the earliest that a checkpoint can be of, on each branch that it can be of.
#[derive(Clone, Debug)]
pub struct Reach {
    earliest: BTreeMap<usize, usize>,
    /// The source's branch when it was worked out.
    known_branch: usize,
}

impl Default for Reach {
    fn default() -> Self {
        Self { earliest: [(0, 0)].into(), known_branch: 0 }
    }
}

impl Reach {
    /// The same, or the given commit if that is later, on its branch alone.
    pub fn at_least(&self, branch: usize, commit: usize, server: &FakeServer) -> Self {
        let commit = self.on_every_branch(server).get(&branch).map_or(commit, |it| commit.max(*it));
        Self { earliest: [(branch, commit)].into(), known_branch: branch }
    }

    /// The same, or on each branch the commit that `least` picks if that is later.
    pub fn raised(&self, server: &FakeServer, least: impl Fn(&[Arc<Commit>]) -> usize) -> Self {
        let raise = |(branch, commit): (usize, usize)| (branch, commit.max(least(server.commits_of(branch))));
        Self {
            earliest: self.on_every_branch(server).into_iter().map(raise).collect(),
            known_branch: server.branch(),
        }
    }

    /// The earliest time at which its commit can have been made.
    pub fn time(&self, server: &FakeServer) -> SystemTime {
        let times = self.earliest.iter().map(|(&branch, &commit)| server.commits_of(branch)[commit].time);
        times.min().expect("a checkpoint is of some commit")
    }

    /// The earliest time since which every commit up to its own can have passed the test.
    pub fn time_since(&self, server: &FakeServer, is_so: impl Fn(&Commit) -> bool) -> SystemTime {
        let since = |(&branch, &commit): (&usize, &usize)| {
            let run = server.commits_of(branch)[..=commit].iter().rev().take_while(|it| is_so(it));
            run.last().map_or(SystemTime::UNIX_EPOCH, |it| it.time)
        };
        self.earliest.iter().map(since).min().expect("a checkpoint is of some commit")
    }

    /// Where a checkpoint that takes commits back may be.
    pub fn taken_back(&self, server: &FakeServer) -> Self {
        self.kept_by(self.newest(server).0 + 1..=server.branch(), server)
    }

    /// On each of these branches, the last of its commits which that branch has kept.
    pub fn kept_by(&self, branches: impl Iterator<Item = usize>, server: &FakeServer) -> Self {
        let last_kept = |new| {
            let kept = self.earliest.iter().map(|(&old, &commit)| commit.min(server.shared_by(old, new) - 1));
            (new, kept.min().expect("a checkpoint is of some commit"))
        };
        Self { earliest: branches.map(last_kept).collect(), known_branch: server.branch() }
    }

    /// The first commits from here on that pass the test, which is given a commit and all that follow it.
    pub fn advance(&self, server: &FakeServer, is_match: impl Fn(&[Arc<Commit>]) -> bool) -> Option<Self> {
        let advance = |(branch, least): (usize, usize)| {
            let commits = server.commits_of(branch);
            Some((branch, (least..commits.len()).find(|&nth| is_match(&commits[nth..]))?))
        };
        let earliest = BTreeMap::from_iter(self.on_every_branch(server).into_iter().filter_map(advance));
        (!earliest.is_empty()).then_some(Self { earliest, known_branch: server.branch() })
    }

    /// The latest branch that has its commit, and that commit's place.
    pub fn newest(&self, server: &FakeServer) -> (usize, usize) {
        self.on_every_branch(server).pop_last().expect("a checkpoint is of some commit")
    }

    pub fn oldest_branch(&self) -> usize {
        *self.earliest.keys().next().expect("a checkpoint is of some commit")
    }

    pub fn is_on(&self, branch: usize, server: &FakeServer) -> bool {
        self.on_every_branch(server).contains_key(&branch)
    }

    /// With the branches that have begun since, and have kept the commit.
    fn on_every_branch(&self, server: &FakeServer) -> BTreeMap<usize, usize> {
        let inherit = |new| {
            let kept = self.earliest.iter().filter(|(old, commit)| **commit < server.shared_by(**old, new));
            Some((new, *kept.map(|(_, commit)| commit).min()?))
        };
        let inherited = (self.known_branch + 1..=server.branch()).filter_map(inherit);
        self.earliest.clone().into_iter().chain(inherited).collect()
    }
}
