//! The schema changes and deploys of a run that [migrates](crate::Workload::migrates).
//!
//! A migration is part of a transaction like any other change, though the stream shows little or nothing of it. Where DDL
//! cannot be in a transaction, it changes no synced value, and the transaction after it does the rest. A deploy
//! gives the teams new buckets with the same rows. So the judge needs no more than the tick to know what is right.

use serde::{Deserialize, Serialize};

use crate::device::Checkpoint;
use crate::shapes::Shapes;
use crate::source::{DEFINITIONS, ItemId, State, TEAMS, Tick};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Migration {
    /// Gives every item an `extra` column with this value, in place of any that it has.
    AddColumn(Option<Tick>),
    DropColumn,
    /// Stamps every item, by rewriting the table.
    Rewrite,
    /// Stamps every item, by truncating the table and filling it again.
    Reload,
    /// Stamps the items up to this id while the table has no key, and so while another item has their id.
    DropKeyAndAddItBack(ItemId),
    /// Stamps the items up to this id while two columns that queries name have each other's names.
    SwapNamesAndSwapBack(ItemId),
    /// Moves every member to the next team, by rewriting the table.
    RotateTeams,
    TruncateTallies,
}

impl Migration {
    /// Does what a source does for it. Returns the items that it touched.
    pub fn apply(self, state: &mut State) -> Vec<ItemId> {
        match self {
            Self::AddColumn(extra) => state.set_extra(true, extra),
            Self::DropColumn => state.set_extra(false, None),
            Self::Rewrite | Self::Reload => state.stamp(ItemId::MAX),
            Self::DropKeyAndAddItBack(last) | Self::SwapNamesAndSwapBack(last) => state.stamp(last),
            Self::RotateTeams => {
                state.members =
                    state.members.iter().map(|&(user, team)| (user, (team + 1) % TEAMS)).collect();
                Vec::new()
            }
            Self::TruncateTallies => {
                state.tallies.clear();
                Vec::new()
            }
        }
    }
}

/// A whole sync config, after the `bucket_definitions` of any other load. Each `variant` has other buckets for the
/// teams, which are a Sync Stream in the even ones.
pub fn sync_config(source: &str, other_definitions: &str, variant: u32, shapes: Option<Shapes>) -> String {
    let (fixed, _) = DEFINITIONS.split_once("  checker_team:").expect("the teams come last");
    // An edited definition may keep its buckets, and one with a new name gets new ones.
    let name = format!("checker_team{}", variant.div_ceil(2));
    let my_teams = "SELECT team FROM checker_members WHERE user_id";
    let (head, in_team) = match variant % 2 {
        0 => (
            format!("streams:\n  {name}:\n    auto_subscribe: true\n    queries:"),
            format!("team IN ({my_teams} = auth.user_id())"),
        ),
        _ => (
            format!("  {name}:\n    parameters: {my_teams} = request.user_id()\n    data:"),
            "team = bucket.team".to_owned(),
        ),
    };
    // On the other sources a tally has a key, which the judge does not know.
    let tallied = if source.starts_with("postgres") { "*" } else { "id, team" };
    let heading = if variant % 2 == 1 { "streams:\n" } else { "" };
    let shapes = shapes.map_or_else(String::new, |it| format!("{heading}{}", it.streams()));
    format!(
        "config: {{edition: 2}}\n{other_definitions}{fixed}{head}
      - SELECT * FROM checker_items WHERE {in_team} AND id > -1 - {variant}
      - SELECT {tallied} FROM checker_tallies WHERE {in_team}\n{shapes}"
    )
}

/// What tells one of [`sync_config`]'s variants from another: the start of the names of the teams' buckets.
pub(crate) fn config_of(checkpoint: &Checkpoint) -> Option<&str> {
    let mut teams = checkpoint.listings.keys().filter(|name| name.contains("checker_team"));
    teams.find_map(|name| Some(name.split_once('[')?.0))
}
