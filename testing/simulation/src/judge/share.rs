//! One source's share of a checkpoint, and the commit of that source which it has the rows of.
//!
//! That is no earlier than the last checkpoint's, unless the source has lost that commit and an operator has since run `adopt`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use bucketsync_postgres_api::ObjectId;

use super::Judge;
use super::configs::Part;
use super::reach::Reach;
use super::touched::Scope;
use crate::postgres::FakeServer;
use crate::postgres::database::Commit;

#[derive(Clone, Default)]
pub struct Share {
    pub reach: Reach,
    /// The parts that read this source and are not held, each with the sum of the hashes of this source's rows in it.
    pub(super) sums: Arc<[(Part, u64)]>,
    pub(super) scope: Scope,
    /// The parts that tablets last had rows of, each with the table that those came from.
    served: Arc<BTreeMap<(String, String), ObjectId>>,
}

/// Why a checkpoint may take one source's commits back.
#[derive(Clone, Default)]
pub struct Retreat {
    /// The source's branch each time that an operator ran `adopt`.
    pub adopted: BTreeSet<usize>,
    /// Some log has published a checkpoint that is of no earlier branch than this.
    followed: usize,
}

impl Share {
    pub fn has_served(&self, prefix: &str) -> bool {
        self.served.keys().any(|(it, _)| it == prefix)
    }

    /// Finds its commit, going on from that of the checkpoint before.
    pub fn place(
        &mut self,
        retreat: &mut Retreat,
        server: &FakeServer,
        judge: &mut Judge,
    ) -> Result<(), String> {
        let (branch, commit) = self.reach.newest(server);
        if let Some(reach) = self.match_from(&self.reach, server) {
            self.reach = reach;
        } else if let Some(reach) = self.match_from(&self.reach.taken_back(server), server) {
            // A backup that has the commit may have come and gone since, with no leader to read it.
            let gives_it_up = |adopted| {
                adopted > branch
                    || (self.reach.oldest_branch().max(retreat.followed) <= adopted
                        && !self.reach.is_on(adopted, server))
            };
            // The operator has given up what the adopted branch lacked, and no more.
            let keeps_the_rest = |adopted| {
                let kept = server.shared_by(adopted, branch).min(commit + 1);
                (branch + 1..=server.branch())
                    .any(|it| reach.is_on(it, server) && server.shared_by(it, branch) >= kept)
            };
            judge.count(match retreat.adopted.iter().any(|&it| gives_it_up(it) && keeps_the_rest(it)) {
                true => "commits taken back after `adopt`",
                false if retreat.followed > branch => "commits of old disks that had been taken back already",
                false if server.past.hidden > Some(branch) => "commits taken back after a hidden restore",
                false => return Err(format!("takes commit {commit} back unasked")),
            });
            self.reach = reach;
        } else {
            return Err(format!(
                "has the rows of no commit from {commit} on: {}",
                self.describe_mismatch(server)
            ));
        }
        retreat.followed = retreat.followed.max(self.reach.oldest_branch());
        let (branch, commit) = self.reach.newest(server);
        let mut served = (*self.served).clone();
        for (part, sum) in self.sums.iter() {
            match sum {
                0 if !self.scope.touched.is_empty() => None,
                0 => served.remove(&part.key()),
                _ => {
                    served.insert(part.key(), server.commits_of(branch)[commit].state.tables[part.table].oid)
                }
            };
        }
        if served != *self.served {
            self.served = served.into();
        }
        Ok(())
    }

    /// The first commits from `least` on that it has the rows of.
    pub fn match_from(&self, least: &Reach, server: &FakeServer) -> Option<Reach> {
        least.advance(server, |commits| self.is_of(commits))
    }

    /// Whether it can have that commit of that branch. If so, later checkpoints are held to it.
    pub fn demand_commit(&mut self, branch: usize, commit: usize, server: &FakeServer) -> bool {
        let Some(reach) = self.match_from(&self.reach.at_least(branch, commit, server), server) else {
            return false;
        };
        // A failover that loses only commits which changed no row takes nothing back.
        let is_match = |nth: &usize| self.is_of(&server.commits_of(branch)[*nth..]);
        let first = (0..=reach.newest(server).1).rev().take_while(is_match).last();
        self.reach = self.reach.at_least(branch, first.unwrap_or(commit), server);
        true
    }

    /// Whether it can have all that the source had committed in the ticks before that time.
    pub fn is_complete_as_of(&self, time: SystemTime, server: &FakeServer) -> bool {
        let millis = |time: SystemTime| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
        let last = |commits: &[Arc<Commit>]| commits.iter().rposition(|it| millis(it.time) < millis(time));
        // Rows that fit a lost commit may well be those of a later branch.
        let mut reaches = [self.reach.clone(), self.reach.taken_back(server)].into_iter();
        reaches.any(|it| {
            self.match_from(&it.raised(server, |commits| last(commits).unwrap_or(0)), server).is_some()
        })
    }

    pub fn is_current(&self, server: &FakeServer) -> bool {
        self.sums.iter().all(|(part, sum)| *sum == part.expected(server.latest(), &self.scope))
    }

    fn describe_mismatch(&self, server: &FakeServer) -> String {
        let describe = |(part, sum): &(Part, u64)| {
            let last =
                (0..server.commits.len()).rfind(|&nth| self.may_serve(part, *sum, &server.commits[nth..]));
            format!("{} ({}) was last right at {last:?}", part.prefix, part.query)
        };
        let parts = Vec::from_iter(self.sums.iter().map(describe));
        format!("{}; of {} commits", parts.join(", "), server.commits.len())
    }

    /// Of the first of the `commits`.
    fn is_of(&self, commits: &[Arc<Commit>]) -> bool {
        self.sums.iter().all(|(part, sum)| self.may_serve(part, *sum, commits))
    }

    fn may_serve(&self, part: &Part, sum: u64, commits: &[Arc<Commit>]) -> bool {
        // A definition may be deployed ahead of its table, and the last one of that name may have been dropped.
        let has_no_table = |commit: &Arc<Commit>| {
            let table = &commit.state.tables[part.table];
            match self.served.get(&part.key()) {
                Some(&oid) => ![oid, table.last_named].contains(&table.oid),
                None => !commit.state.resolves(part.table),
            }
        };
        sum == part.expected(&commits[0].state, &self.scope) || sum == 0 && commits.iter().any(has_no_table)
    }
}
