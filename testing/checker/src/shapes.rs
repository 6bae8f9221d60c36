//! Streams that give the first items by a join, a share, a tree, a denial and a timed grant, each as a table of its own.
//!
//! They read the tables that the load writes anyway. An item's parent is the item that is numbered by its team, from [`FIRST_PARENT`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

use crate::source::{Item, ItemId, Team};

/// Their buckets' names and their tables' have this in them.
pub const STREAM: &str = "checker_shape";
pub const LAST_ITEM: ItemId = 44;
/// The first of those that change often.
const FIRST_PARENT: ItemId = 25;
/// The teams' timed grants end this far apart.
const SECONDS_APART: u64 = 6;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shapes {
    /// When the first team's timed grant ends, in Unix seconds.
    first_end: u64,
}

impl Shapes {
    pub fn from_now() -> Self {
        Self { first_end: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() + SECONDS_APART }
    }

    pub fn end_of(self, team: Team) -> f64 {
        (self.first_end + SECONDS_APART * team as u64) as f64
    }

    /// Entries for `streams`.
    pub(crate) fn streams(self) -> String {
        let mine = "FROM checker_members WHERE user_id = auth.user_id()";
        let tree = format!(
            "WITH RECURSIVE below AS (SELECT team + {FIRST_PARENT} AS node {mine} UNION SELECT i.id FROM checker_items i \
             JOIN below ON i.team + {FIRST_PARENT} = below.node WHERE i.id <= {LAST_ITEM}) SELECT node FROM below"
        );
        let end = format!("to_timestamp({} + {SECONDS_APART} * team)", self.first_end);
        let conditions = [
            (
                "join",
                format!(
                    "team + {FIRST_PARENT} IN (SELECT id FROM checker_items WHERE team IN (SELECT team {mine}))"
                ),
            ),
            ("share", format!("id IN (SELECT team + {FIRST_PARENT} {mine})")),
            ("tree", format!("id IN ({tree})")),
            ("denial", format!("team IN (SELECT team + 1 {mine}) AND team NOT IN (SELECT team {mine})")),
            ("timed", format!("team IN (SELECT team {mine} AND {end} > now())")),
        ];
        let stream = |(name, condition)| {
            let joins = if name == "share" { "all" } else { "true" };
            format!(
                "  {STREAM}_{name}:\n    auto_subscribe: true\n    join_at_ingest: {joins}
    query: SELECT id, stamp FROM checker_items AS {STREAM}_{name} WHERE id <= {LAST_ITEM} AND {condition}\n"
            )
        };
        conditions.map(stream).concat()
    }
}

pub(crate) fn is_timed(bucket: &str) -> bool {
    bucket.split_once(STREAM).is_some_and(|(_, rest)| rest.starts_with("_timed"))
}

/// Whether each stream gives an item to a member of these teams, if no timed grant has ended.
pub(crate) fn given(
    item: Option<&Item>,
    items: &BTreeMap<ItemId, &Item>,
    teams: &BTreeSet<Team>,
) -> [(&'static str, bool); 5] {
    let parent = |item: &&Item| items.get(&(item.team + FIRST_PARENT)).copied();
    let is_mine = |item: &Item| teams.contains(&item.team);
    let is_shared = |id: ItemId| teams.contains(&(id - FIRST_PARENT));
    let mut ancestry = std::iter::successors(item, parent).take(items.len());
    [
        ("join", item.as_ref().and_then(parent).is_some_and(is_mine)),
        ("share", item.is_some_and(|it| is_shared(it.id))),
        ("tree", ancestry.any(|it| is_shared(it.id) || is_mine(it))),
        ("denial", item.is_some_and(|it| teams.contains(&(it.team - 1)) && !is_mine(it))),
        ("timed", item.is_some_and(is_mine)),
    ]
}
