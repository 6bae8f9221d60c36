//! What a hold allows. A held tablet is served the last checkpoint before it, less the teams that it has lost since.
//!
//! That checkpoint is whole unless the hold is *overdue*: it awaits an operator, or has lasted [`PATIENCE_SECONDS`].

use std::collections::{BTreeMap, BTreeSet};

use super::oracle::Oracle;
use crate::device::Checkpoint;
use crate::source::{Team, Tick, User};

const PATIENCE_SECONDS: f64 = 10.0;

#[derive(Default)]
pub struct Holds {
    /// Whether anything has happened that can hold a definition.
    pub are_possible: bool,
    /// When each tick was sent to the source. No hold that follows it began earlier.
    begun: BTreeMap<Tick, f64>,
    /// The last tick before a hold that awaits an operator.
    before_operator: Option<Tick>,
    /// The newest tick that a tablet in a team has seen. Those read every definition, so no hold is older.
    pub newest_unheld: Tick,
}

impl Holds {
    pub fn begun(&mut self, tick: Tick, seconds: f64) {
        self.begun.insert(tick, seconds);
    }

    pub fn await_operator(&mut self) {
        self.before_operator = Some(self.last_begun());
    }

    pub fn last_begun(&self) -> Tick {
        self.begun.keys().next_back().copied().unwrap_or(0)
    }

    /// Whether a hold that follows this tick can be overdue by now.
    pub fn may_be_overdue(&self, tick: Tick, seconds: f64) -> bool {
        Some(tick) <= self.before_operator
            || self.are_possible && seconds - self.begun.get(&tick).unwrap_or(&0.0) >= PATIENCE_SECONDS
    }

    /// Whether an overdue checkpoint at `tick` may list just these teams, to a tablet that `had` some.
    pub fn allow(
        &self,
        oracle: &Oracle,
        (user, tick): (User, Tick),
        listed: &BTreeSet<Team>,
        had: &BTreeSet<Team>,
    ) -> bool {
        let granted = oracle.teams(user, tick);
        let is_lost =
            |team: &Team| (tick..=self.last_begun()).any(|it| !oracle.teams(user, it).contains(team));
        let revokes = granted.union(had).any(|team| !listed.contains(team) && is_lost(team));
        let may_lack = |team| is_lost(team) || revokes && !had.contains(team);
        // A deploy replaces all of the teams' buckets at once.
        listed.is_subset(&granted) && granted.difference(listed).all(may_lack)
            || oracle.migrates && listed.is_empty()
    }
}

pub fn listed_teams(checkpoint: &Checkpoint) -> BTreeSet<Team> {
    let names = checkpoint.listings.keys().filter(|name| name.contains("checker_team"));
    names.filter_map(|name| name.split_once('[')?.1.strip_suffix(']')?.parse().ok()).collect()
}
