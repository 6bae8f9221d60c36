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
    /// When each tick was sent to the source. No hold that follows it began earlier.
    begun: BTreeMap<Tick, f64>,
    /// The last tick before a hold that awaits an operator.
    before_operator: Option<Tick>,
    /// Each tick that was the newest which a tablet in a team had seen, with the time and its config. Those tablets read
    /// every definition, so any hold before it had ended.
    unheld: BTreeMap<Tick, (f64, String)>,
    /// The ticks at which a held tablet lost all of its teams for no reason but a deploy, which has yet to show.
    awaited_deploys: BTreeSet<Tick>,
}

impl Holds {
    pub fn newest_unheld(&self) -> Tick {
        self.unheld.keys().next_back().copied().unwrap_or(0)
    }

    /// A tablet in a team has completed a checkpoint. Fails if that ends a hold in which a deploy was supposed, and none shows.
    pub fn pass(&mut self, tick: Tick, seconds: f64, config: &str) -> Result<(), String> {
        if tick <= self.newest_unheld() {
            return Ok(());
        }
        self.unheld.insert(tick, (seconds, config.to_owned()));
        let later = self.awaited_deploys.split_off(&tick);
        let held = std::mem::replace(&mut self.awaited_deploys, later)
            .into_iter()
            .find(|it| !self.may_span_deploy(*it));
        held.map_or(Ok(()), |held| {
            Err(format!("a tablet lost its teams at tick {held}, though no deploy renamed them"))
        })
    }

    fn may_span_deploy(&self, tick: Tick) -> bool {
        let (before, after) = (self.unheld.range(..=tick).next_back(), self.unheld.range(tick + 1..).next());
        before.zip(after).is_none_or(|((_, (_, before)), (_, (_, after)))| before != after)
    }

    pub fn begun(&mut self, tick: Tick, seconds: f64) {
        self.begun.insert(tick, seconds);
    }

    pub fn await_operator(&mut self) {
        self.before_operator = Some(self.last_begun());
    }

    pub fn last_begun(&self) -> Tick {
        self.begun.keys().next_back().copied().unwrap_or(0)
    }

    /// Whether a hold that follows this tick, and had its cause at that time, can have become overdue.
    pub fn may_be_overdue(&self, tick: Tick, caused_at: Option<f64>, seconds: f64) -> bool {
        let ended = self.unheld.range(tick + 1..).next().map_or(seconds, |(_, (passed, _))| *passed);
        let began = caused_at.map(|at| self.begun.get(&tick).map_or(at, |begun| begun.max(at)));
        Some(tick) <= self.before_operator || began.is_some_and(|began| ended - began >= PATIENCE_SECONDS)
    }

    /// Whether an overdue checkpoint at `tick` may list just these teams, to a tablet that `had` some.
    pub fn allow(
        &mut self,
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
        if listed.is_subset(&granted) && granted.difference(listed).all(may_lack) {
            return true;
        }
        // A deploy replaces all of the teams' buckets at once.
        let may_be_deploy = oracle.migrates && listed.is_empty() && self.may_span_deploy(tick);
        self.awaited_deploys.extend((may_be_deploy && tick >= self.newest_unheld()).then_some(tick));
        may_be_deploy
    }
}

pub fn listed_teams(checkpoint: &Checkpoint) -> BTreeSet<Team> {
    let names = checkpoint.listings.keys().filter(|name| name.contains("checker_team"));
    names.filter_map(|name| name.split_once('[')?.1.strip_suffix(']')?.parse().ok()).collect()
}
