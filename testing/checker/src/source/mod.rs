//! The checker's tables, the changes that it makes to them, and who should see which row.
//!
//! Every transaction sets the one row of `checker_clock` to a new *tick*, and every tablet syncs that row. So a
//! checkpoint names the prefix of commits that it claims to hold. A user sees the items that they own, and those
//! of their teams, along with those teams' *tallies*: rows of a table with no key, of which there may be several
//! identical ones. Users of any other load on the same database get no bucket of ours.

mod mongodb;
mod mysql;
pub(crate) mod postgres;
mod sql;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, bail};
use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use crate::migration::Migration;

pub type Tick = u64;
pub type ItemId = i32;
pub type TallyId = i32;
pub type User = i32;
pub type Team = i32;

pub type Tallies = BTreeMap<TallyId, u32>;

pub const USERS: User = 8;
pub const TEAMS: Team = 6;
/// A tally's team is its id modulo [`TEAMS`].
pub const TALLIES: TallyId = 18;
pub const TALLY_TABLE: &str = "checker_tallies";
pub const CLOCK_TABLE: &str = "checker_clock";
pub const ITEM_TABLE: &str = "checker_items";
/// Besides one for each team, a user has a bucket for the clock and one for their own items.
pub const FIXED_BUCKETS: usize = 2;
/// A note of this length is stored out of line, so an update that leaves it alone does not replicate it.
pub const TOASTED_NOTE_BYTES: usize = 2400;

/// Entries for `bucket_definitions`, indented so that they can be appended to another config's.
pub const DEFINITIONS: &str = "  checker_clock:
    parameters: SELECT clock FROM checker_users WHERE id = request.user_id()
    data:
      - SELECT id, tick FROM checker_clock WHERE id = bucket.clock
  checker_own:
    priority: 1
    parameters: SELECT number FROM checker_users WHERE id = request.user_id()
    data:
      - SELECT * FROM checker_items WHERE owner = bucket.number
  checker_team:
    parameters: SELECT team FROM checker_members WHERE user_id = request.user_id()
    data:
      - SELECT * FROM checker_items WHERE team = bucket.team
";

/// The `sub` of a user's tokens.
pub fn user_id(user: User) -> String {
    format!("checker-{user}")
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Item {
    pub id: ItemId,
    pub team: Team,
    pub owner: Option<User>,
    /// The tick of its last change.
    pub stamp: Tick,
    pub note: Arc<str>,
    /// A column that migrations add and drop.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub extra: Option<Tick>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Insert(Item),
    /// Without a note, the old one stays.
    Update {
        id: ItemId,
        team: Team,
        owner: Option<User>,
        note: Option<Arc<str>>,
    },
    Rekey {
        id: ItemId,
        to: ItemId,
    },
    Delete(ItemId),
    /// Stamps every item up to this id.
    Sweep(ItemId),
    /// Changes every item up to this id, and changes it back. Its ops are superseded, but no comparison finds a difference.
    Flicker(ItemId),
    /// A huge change to the *ballast*: items of teams that have no member. Only on Postgres.
    Bulk(Bulk),
    Join(User, Team),
    Leave(User, Team),
    AddTally(TallyId),
    /// Deletes one of the identical rows.
    RemoveTally(TallyId),
    Migrate(Migration),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bulk {
    Reload,
    Stamp,
    Purge,
}

/// The tables after one commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub tick: Tick,
    pub items: BTreeMap<ItemId, Item>,
    pub members: BTreeSet<(User, Team)>,
    /// How many rows there are of each.
    #[serde(default)]
    pub tallies: Tallies,
    #[serde(default)]
    pub has_extra: bool,
}

impl State {
    /// What a source is filled with, if it cannot make the rows itself.
    pub(crate) fn first(items: ItemId) -> Self {
        let item = |id| {
            let note =
                format!("{id:016x}").repeat(if id % 7 == 0 { TOASTED_NOTE_BYTES / 16 } else { 4 }).into();
            (
                id,
                Item {
                    id,
                    team: id % TEAMS,
                    owner: (id % 5 == 0).then_some(id / 5 % USERS),
                    stamp: 0,
                    note,
                    extra: None,
                },
            )
        };
        let members = (0..USERS).flat_map(|user| [(user, user % TEAMS), (user, (user + 1) % TEAMS)]);
        Self { items: (1..=items).map(item).collect(), members: members.collect(), ..Self::default() }
    }

    /// Does what a source does in the transaction of `self.tick`. Returns the items that it touched.
    pub fn apply(&mut self, change: &Change) -> Vec<ItemId> {
        let stamp = self.tick;
        match change.clone() {
            Change::Insert(item) => {
                let id = item.id;
                self.items.insert(id, item);
                vec![id]
            }
            Change::Update { id, team, owner, note } => {
                if let Some(item) = self.items.get_mut(&id) {
                    *item = Item {
                        id,
                        team,
                        owner,
                        stamp,
                        note: note.unwrap_or(item.note.clone()),
                        extra: item.extra,
                    };
                }
                vec![id]
            }
            Change::Rekey { id, to } => {
                if let Some(item) = self.items.remove(&id) {
                    self.items.insert(to, Item { id: to, stamp, ..item });
                }
                vec![id, to]
            }
            Change::Delete(id) => {
                self.items.remove(&id);
                vec![id]
            }
            Change::Bulk(_) => Vec::new(),
            Change::Sweep(last) => self.stamp(last),
            Change::Flicker(last) => self.items.range(..=last).map(|(id, _)| *id).collect(),
            Change::AddTally(id) => {
                *self.tallies.entry(id).or_default() += 1;
                Vec::new()
            }
            Change::RemoveTally(id) => {
                self.tallies.entry(id).and_modify(|count| *count -= 1);
                self.tallies.retain(|_, count| *count > 0);
                Vec::new()
            }
            Change::Migrate(migration) => migration.apply(self),
            Change::Join(user, team) => {
                self.members.insert((user, team));
                Vec::new()
            }
            Change::Leave(user, team) => {
                self.members.remove(&(user, team));
                Vec::new()
            }
        }
    }

    /// Stamps the items up to this id, and returns them.
    pub(crate) fn stamp(&mut self, last: ItemId) -> Vec<ItemId> {
        self.items.range_mut(..=last).for_each(|(_, item)| item.stamp = self.tick);
        self.items.range(..=last).map(|(id, _)| *id).collect()
    }

    pub(crate) fn set_extra(&mut self, exists: bool, value: Option<Tick>) -> Vec<ItemId> {
        self.has_extra = exists;
        self.items.values_mut().for_each(|item| item.extra = value);
        self.items.keys().copied().collect()
    }

    pub fn teams_of(&self, user: User) -> BTreeSet<Team> {
        self.members.range((user, Team::MIN)..=(user, Team::MAX)).map(|(_, team)| *team).collect()
    }
}

/// It begins by moving the clock, and fails unless the clock reads what it should.
pub struct Transaction {
    pub clock: Tick,
    pub tick: Tick,
    pub changes: Vec<Change>,
    /// Whether some work is also done and rolled back, which no tablet may see.
    pub undoes: bool,
}

/// A connection to a source of any kind.
#[async_trait]
pub trait Session: Send + Sync {
    /// Makes and fills the tables.
    async fn create(&mut self, items: ItemId) -> Result<()>;

    /// Waits for any transaction of ours that is still open.
    async fn read_clock(&mut self) -> Result<Tick>;

    async fn read(&mut self) -> Result<State>;

    /// After an error the session is of no further use.
    async fn commit(&mut self, transaction: &Transaction) -> Result<()>;
}

pub async fn connect(uri: &str) -> Result<Box<dyn Session>> {
    Ok(match uri.split_once("://").map(|(scheme, _)| scheme) {
        None | Some("postgres" | "postgresql") => Box::new(postgres::connect(uri).await?),
        Some("mongodb" | "mongodb+srv") => Box::new(mongodb::connect(uri).await?),
        Some("mysql") => Box::new(mysql::connect(uri).await?),
        Some(scheme) => bail!("`{scheme}` is no kind of source"),
    })
}

pub async fn create(uri: &str, items: ItemId) -> Result<()> {
    connect(uri).await?.create(items).await
}
