//! No user may get a row that was at no moment due: a new grant must come with all that the shards had committed before it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use super::Judge;
use super::share::Share;
use crate::postgres::database::{Commit, ID, LIST, LISTS, TAGS};
use crate::postgres::{FakeServer, Postgres};
use crate::topology::FIRST;

#[derive(Clone, Default)]
pub struct Grants {
    /// The users and lists that were last shown with no grant, each with a time at which the directory had none.
    lacked_at: BTreeMap<(&'static str, &'static str), SystemTime>,
}

impl Grants {
    /// `granted` are the lists in a user's lookup, which is neither held nor touched. `has_rows` says whether a shard has a say in a list.
    pub fn judge(
        &mut self,
        (user, granted): (&'static str, BTreeSet<&str>),
        has_rows: impl Fn(&str, &Postgres) -> bool,
        shares: &[Share],
        sources: &[Postgres],
        judge: &mut Judge,
    ) -> Result<(), String> {
        for list in LISTS {
            if !granted.contains(list) {
                self.lacked_at.insert((user, list), shares[FIRST].reach.time(&sources[FIRST].lock()));
            } else if let Some(lacked_at) = self.lacked_at.remove(&(user, list)) {
                judge.count("new grants held to the shards' revocations");
                let granted_at = first_grant(&sources[FIRST].lock(), (user, list), lacked_at);
                for (shard, share) in sources.iter().zip(shares).skip(1) {
                    // A shard that has yet to be read gives nobody a row.
                    let is_served = has_rows(list, shard) && share.sums.iter().any(|(_, sum)| *sum != 0);
                    if is_served && !share.is_complete_as_of(granted_at, &shard.lock()) {
                        return Err(format!(
                            "gives user {user} list {list}, as {} had it before that grant",
                            shard.id
                        ));
                    }
                }
            }
        }
        Ok(())
    }
}

/// The earliest time, on any branch, of a commit that has the grant and was current at `since` or came later.
fn first_grant(directory: &FakeServer, (user, list): (&str, &str), since: SystemTime) -> SystemTime {
    let on_branch = |branch| {
        let commits = directory.commits_of(branch);
        let later = &commits[commits.iter().rposition(|it| it.time < since).unwrap_or(0)..];
        let has_grant = |it: &&Arc<Commit>| {
            it.state.tables[TAGS].rows.iter().any(|row| *row[&ID] == *user && *row[&LIST] == *list)
        };
        later.iter().find(has_grant).map(|it| it.time)
    };
    (0..=directory.branch()).filter_map(on_branch).min().unwrap_or(SystemTime::UNIX_EPOCH)
}
