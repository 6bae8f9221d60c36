//! Compares what a device holds at a completed checkpoint with what the source held at that tick.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::thread;

use serde_json::{Value, json};

use super::Promise;
use super::oracle::Oracle;
use crate::device::{Device, RowId};
use crate::shapes::{self, Shapes};
use crate::shards::{self, IDS_PER_TENANT, Tenant};
use crate::source::{
    CLOCK_TABLE, FIXED_BUCKETS, ITEM_TABLE, Item, ItemId, TALLIES, TALLY_TABLE, TEAMS, Team, Tick, User,
};

/// Comparing whole tablets is most of a long run's judging, so several threads share each.
const THREADS: usize = 6;
const LEAST_FOR_A_THREAD: usize = 2000;

#[derive(Clone, Copy)]
pub struct Comparison<'a> {
    pub oracle: &'a Oracle,
    pub device: &'a Device,
    pub user: User,
    pub tick: Tick,
    /// Those whose rows it should have.
    pub teams: &'a BTreeSet<Team>,
    /// Whose items the oracle has, unless they are the directory's.
    pub tenant: Option<Tenant>,
}

impl Comparison<'_> {
    /// Rows that changed neither in the source since `previous` nor on the device are as right as they were.
    /// Returns how many rows it compared.
    pub fn run(
        &self,
        previous: Option<Tick>,
        touched: &HashSet<RowId>,
        has_shapes: bool,
        tenants: usize,
        breaches: &mut Vec<(Promise, String)>,
    ) -> u64 {
        let teams = self.teams;
        let listed = self.device.target().map_or(0, |target| {
            target.listings.keys().filter(|it| !it.contains(shapes::STREAM)).count()
                - target.bookmarks().take(1).count()
        });
        // Beside shapes the items' buckets have sealed names, and so are not the tallies'.
        let mut names = self.device.target().into_iter().flat_map(|it| it.listings.keys());
        let is_sealed = has_shapes && names.any(|it| it.contains("checker_team") && it.contains("[\""));
        // The homes of tenants that move have a sealed name too, and so are not in the clock's bucket.
        let mut names = self.device.target().into_iter().flat_map(|it| it.listings.keys());
        let homes = usize::from(names.any(|it| it.starts_with(CLOCK_TABLE) && it.contains("[\"")));
        let sharded = if tenants > 0 { teams.len() + FIXED_BUCKETS + homes } else { 0 };
        if listed != teams.len() * (1 + usize::from(is_sealed)) + FIXED_BUCKETS + sharded {
            breaches.push((
                Promise::Access,
                format!("has {listed} buckets at tick {}, in teams {teams:?}", self.tick),
            ));
        }
        for (table, id) in touched {
            match (&**table, id.parse()) {
                (ITEM_TABLE, Ok(_)) | (CLOCK_TABLE, Ok(1)) | (TALLY_TABLE, Ok(0..TALLIES)) => {}
                (shards::ITEM_TABLE, Ok(id @ 0..)) if id / IDS_PER_TENANT < tenants as ItemId => {}
                (shards::CLOCK_TABLE | shards::HOME_TABLE, Ok(id @ 0..)) if id < tenants as ItemId => {}
                (table, Ok(1..=shapes::LAST_ITEM)) if table.starts_with(shapes::STREAM) => {}
                _ => breaches.push((Promise::ExactRows, format!("got {table}/{id}, which never existed"))),
            }
        }
        breaches.extend(self.compare_tallies(teams));
        self.run_items(previous, touched, breaches)
    }

    /// The same, of the items alone.
    pub fn run_items(
        &self,
        previous: Option<Tick>,
        touched: &HashSet<RowId>,
        breaches: &mut Vec<(Promise, String)>,
    ) -> u64 {
        let (mut ids, (table, first_id)) =
            (self.oracle.changed(self.user, previous, self.tick), self.place_of_items());
        let touched =
            touched.iter().filter(|(it, _)| **it == *table).filter_map(|(_, id)| id.parse::<ItemId>().ok());
        ids.extend(
            touched
                .map(|id| id - first_id)
                .filter(|id| self.tenant.is_none() || (0..IDS_PER_TENANT).contains(id)),
        );
        let ids = Vec::from_iter(ids);
        let compare =
            |ids: &[ItemId]| Vec::from_iter(ids.iter().filter_map(|id| self.compare(*id, self.teams)));
        let mut chunks = ids.chunks(ids.len().div_ceil(THREADS).max(LEAST_FOR_A_THREAD));
        thread::scope(|threads| {
            let first = chunks.next().unwrap_or_default();
            let others = Vec::from_iter(chunks.map(|chunk| threads.spawn(move || compare(chunk))));
            breaches.extend(compare(first));
            breaches.extend(others.into_iter().flat_map(|it| it.join().expect("a comparison panicked")));
        });
        ids.len() as u64
    }

    /// Their table on a tablet, and what their ids are raised by.
    fn place_of_items(&self) -> (&'static str, ItemId) {
        self.tenant.map_or((ITEM_TABLE, 0), |tenant| (shards::ITEM_TABLE, tenant as ItemId * IDS_PER_TENANT))
    }

    /// The times are those at which the tick was begun and the checkpoint completed. A grant that ended between them may be in it
    /// or not. Returns how many rows had to have gone with theirs.
    pub fn run_shapes(
        &self,
        shapes: Shapes,
        [begun, completed]: [f64; 2],
        breaches: &mut Vec<(Promise, String)>,
    ) -> u64 {
        let (ids, mut ended) = (1..=shapes::LAST_ITEM, 0);
        let items =
            BTreeMap::from_iter(ids.clone().filter_map(|id| Some((id, self.oracle.item(id, self.tick)?))));
        for id in ids {
            let item = items.get(&id).copied();
            for (name, mut is_given) in shapes::given(item, &items, self.teams) {
                let row = (format!("{}_{name}", shapes::STREAM).into(), id.to_string().into());
                let shown = self
                    .device
                    .shown(&row)
                    .map(|data| serde_json::from_str::<Value>(data).unwrap_or_default());
                if let Some(end) =
                    item.filter(|_| name == "timed" && is_given).map(|it| shapes.end_of(it.team))
                {
                    ended += u64::from(end <= begun);
                    is_given = begun < end && (completed < end || shown.is_some());
                }
                let truth = item.filter(|_| is_given).map(|it| json!({ "id": id, "stamp": it.stamp }));
                if shown != truth {
                    let what = format!(
                        "at tick {}, shows {shown:?} for item {id} in `{name}`; the source had {truth:?}",
                        self.tick
                    );
                    breaches.push((if is_given { Promise::ExactRows } else { Promise::Access }, what));
                }
            }
        }
        ended
    }

    /// Identical rows are one row to a tablet, for as long as any of them is left.
    fn compare_tallies(&self, teams: &BTreeSet<Team>) -> Option<(Promise, String)> {
        let counts = self.oracle.tallies(self.tick);
        (0..TALLIES).find_map(|id| {
            let (row, team) = ((TALLY_TABLE.into(), id.to_string().into()), id % TEAMS);
            let truth = (counts.contains_key(&id) && teams.contains(&team))
                .then(|| json!({ "id": id, "team": team }));
            let shown =
                self.device.shown(&row).map(|data| serde_json::from_str::<Value>(data).unwrap_or_default());
            let what =
                || format!("at tick {}, shows {shown:?} for tally {id}; the source had {truth:?}", self.tick);
            (shown != truth).then(|| (Promise::ExactRows, what()))
        })
    }

    fn compare(&self, id: ItemId, teams: &BTreeSet<Team>) -> Option<(Promise, String)> {
        let (table, first_id) = self.place_of_items();
        let parse =
            |data: &str| serde_json::from_str(data).ok().map(|it: Item| Item { id: it.id - first_id, ..it });
        let row = (table.into(), (first_id + id).to_string().into());
        let stored: Vec<_> = self.device.copies(&row).map(|(_, data)| data).collect();
        let shown = self.device.shown(&row);
        // Each of the user's buckets that the item is in must hold it, even if another would hide the lack.
        let is_state_at = |tick| {
            let item = self.oracle.item(id, tick);
            let buckets = item.map_or(0, |item| {
                usize::from(teams.contains(&item.team)) + usize::from(item.owner == Some(self.user))
            });
            let is_right = |data: &str| parse(data).is_some_and(|parsed| Some(&parsed) == item);
            stored.len() == buckets
                && shown.is_some() == (buckets > 0)
                && stored.iter().copied().chain(shown.filter(|it| !stored.contains(it))).all(is_right)
        };
        if is_state_at(self.tick) {
            return None;
        }
        let (truth, held) = (self.oracle.item(id, self.tick), shown.and_then(parse));
        let promise = if held.as_ref().is_some_and(|held| held.stamp > self.tick)
            || is_state_at(self.tick.max(1) - 1)
        {
            Promise::Prefix
        } else if held
            .as_ref()
            .is_some_and(|held| !teams.contains(&held.team) && held.owner != Some(self.user))
        {
            Promise::Access
        } else {
            Promise::ExactRows
        };
        let truth = truth.and_then(|item| serde_json::to_string(item).ok());
        let what = format!(
            "at tick {}, in teams {teams:?}, holds {} copies of item {id} and shows {:.90}; the source had {:.90}",
            self.tick,
            stored.len(),
            shown.unwrap_or("none"),
            truth.as_deref().unwrap_or("none"),
        );
        Some((promise, what))
    }
}
