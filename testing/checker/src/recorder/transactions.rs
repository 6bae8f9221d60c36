//! Random changes that suit the present state, so that each one changes a row.

use std::sync::Arc;

use rand::prelude::*;

use super::Workload;
use crate::migration::Migration;
use crate::source::{Bulk, Change, Item, ItemId, State, TALLIES, TEAMS, TOASTED_NOTE_BYTES, USERS, User};

/// The first items never change but in a sweep. They are the old live rows that compaction must keep.
pub const UNTOUCHED_ITEMS: ItemId = 24;
/// Half of all changes go to this many items, so that one transaction often changes a row twice.
const HOT_ITEMS: ItemId = 40;
/// At the default rate, a migration comes about every two seconds.
const CHANGES_PER_MIGRATION: u32 = 1000;
const CHANGES_PER_BULK_JOB: u32 = 2000;

pub struct Generator {
    pub random: StdRng,
    /// Ids are used again after a delete, so there are never more items than this.
    last_id: ItemId,
    workload: Workload,
    /// A tenant has only items.
    has_members: bool,
}

impl Generator {
    pub fn new(state: &State, random: StdRng, workload: Workload) -> Self {
        let last_id = state.items.keys().next_back().map_or(0, |id| *id).max(UNTOUCHED_ITEMS + HOT_ITEMS);
        Self { random, last_id, workload, has_members: !state.members.is_empty() }
    }

    pub fn change(&mut self, state: &State) -> Change {
        if self.workload.has_bulk_jobs && self.random.random_ratio(1, CHANGES_PER_BULK_JOB) {
            let jobs = [Bulk::Reload, Bulk::Reload, Bulk::Stamp, Bulk::Stamp, Bulk::Purge];
            return Change::Bulk(jobs[self.random.random_range(0..jobs.len())]);
        }
        if self.workload.migrates && self.random.random_ratio(1, CHANGES_PER_MIGRATION) {
            return Change::Migrate(self.migration(state));
        }
        if self.workload.migrates && self.random.random_ratio(1, 8) {
            let id = self.random.random_range(0..TALLIES);
            let is_removed = self.random.random_range(0..3) < state.tallies.get(&id).copied().unwrap_or(0);
            return if is_removed { Change::RemoveTally(id) } else { Change::AddTally(id) };
        }
        if self.has_members && self.random.random_ratio(1, 100) {
            let (user, team) = (self.random.random_range(0..USERS), self.random.random_range(0..TEAMS));
            let is_member = state.members.contains(&(user, team));
            return if is_member { Change::Leave(user, team) } else { Change::Join(user, team) };
        }
        let (id, to, other_team) = (self.id(), self.id(), self.random.random_range(0..TEAMS));
        let Some(&Item { team, owner, .. }) = state.items.get(&id) else {
            let (owner, note) = (self.owner(), self.note());
            return Change::Insert(Item {
                id,
                team: other_team,
                owner,
                stamp: state.tick,
                note,
                extra: None,
            });
        };
        match self.random.random_range(0..10) {
            0 => Change::Delete(id),
            1..=3 if !state.items.contains_key(&to) => Change::Rekey { id, to },
            4 => Change::Update { id, team: other_team, owner, note: None },
            5 => Change::Update { id, team, owner: self.owner(), note: None },
            6 | 7 => Change::Update { id, team, owner, note: Some(self.note()) },
            _ => Change::Update { id, team, owner, note: None },
        }
    }

    fn migration(&mut self, state: &State) -> Migration {
        match self.random.random_range(0..9) {
            0..3 if state.has_extra => Migration::DropColumn,
            0..3 => Migration::AddColumn(self.random.random::<bool>().then_some(state.tick)),
            3 => Migration::Rewrite,
            4 => Migration::Reload,
            5 => Migration::DropKeyAndAddItBack(self.id()),
            6 => Migration::SwapNamesAndSwapBack(self.id()),
            7 => Migration::RotateTeams,
            _ => Migration::TruncateTallies,
        }
    }

    fn id(&mut self) -> ItemId {
        let last = if self.random.random() { UNTOUCHED_ITEMS + HOT_ITEMS } else { self.last_id };
        self.random.random_range(UNTOUCHED_ITEMS + 1..=last)
    }

    fn owner(&mut self) -> Option<User> {
        self.random.random_ratio(1, 5).then(|| self.random.random_range(0..USERS))
    }

    fn note(&mut self) -> Arc<str> {
        let bytes = if self.random.random_ratio(1, 7) { TOASTED_NOTE_BYTES } else { 64 };
        format!("{:016x}", self.random.random::<u64>()).repeat(bytes / 16).into()
    }
}
