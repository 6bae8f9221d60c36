//! The source's state at every tick, rebuilt from the record's transactions.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};

use crate::record::{Entry, Event, VERSION};
use crate::source::{Change, Item, ItemId, State, Tallies, Team, Tick, USERS, User};

/// A value's versions, each with the tick that made it.
struct Versions<T>(Vec<(Tick, T)>);

impl<T> Default for Versions<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Versions<T> {
    fn at(&self, tick: Tick) -> Option<&T> {
        self.0[..self.0.partition_point(|(since, _)| *since <= tick)].last().map(|(_, value)| value)
    }

    fn set(&mut self, tick: Tick, value: T)
    where
        T: PartialEq,
    {
        if self.at(tick) != Some(&value) {
            self.0.push((tick, value));
        }
    }
}

#[derive(Default)]
pub struct Oracle {
    latest: State,
    items: BTreeMap<ItemId, Versions<Option<Item>>>,
    teams: BTreeMap<User, Versions<BTreeSet<Team>>>,
    tallies: Versions<Tallies>,
    has_extra: Versions<bool>,
    touched: BTreeMap<Tick, BTreeSet<ItemId>>,
    /// The tick of each rewind, and what the clock read after it.
    rewinds: Vec<(Tick, Tick)>,
}

impl Oracle {
    /// Whether Postgres can have lost a commit while these ticks were begun. The writer may find that out later.
    pub fn may_have_rewound(&self, since: Tick, until: Tick) -> bool {
        self.rewinds.iter().any(|&(found_at, to)| since <= found_at && to < until)
    }

    /// Fails if the record is not whole, or if its transactions do not lead to what Postgres held at the end.
    pub fn build(entries: impl Iterator<Item = Result<Entry>>) -> Result<Self> {
        let mut oracle = Self::default();
        for entry in entries {
            match entry.context("the record cannot be read")?.event {
                Event::Began { version, source, .. } => {
                    ensure!(version == VERSION, "the record is of version {version}, not {VERSION}");
                    oracle.replace(source);
                }
                Event::Transaction { tick, changes } => oracle.commit(tick, &changes),
                Event::Rewound { tick, to } => {
                    oracle.replace(State { tick, ..oracle.state_at(to) });
                    oracle.rewinds.push((tick, to));
                }
                Event::Ended { source } => {
                    ensure!(
                        source == oracle.latest,
                        "Postgres does not hold what was recorded; did another write?"
                    );
                    return Ok(oracle);
                }
                _ => {}
            }
        }
        bail!("the record has no end")
    }

    /// The same tick, or if the source has lost that commit, the one that it went back to.
    pub fn surviving(&self, tick: Tick) -> Tick {
        self.rewinds
            .iter()
            .rfold(tick, |tick, &(found_at, to)| if tick < found_at { tick.min(to) } else { tick })
    }

    pub fn has(&self, tick: Tick) -> bool {
        self.touched.contains_key(&tick)
    }

    /// The tick for which a clock that reads `reading` stands, if it is known to be `floor` or later.
    pub fn tick_of(&self, reading: Tick, floor: Tick) -> Tick {
        let fits = |(tick, to): &&(Tick, Tick)| *to == reading && reading < floor && floor <= *tick;
        self.rewinds.iter().find(fits).map_or(reading, |(tick, _)| *tick)
    }

    pub fn item(&self, id: ItemId, tick: Tick) -> Option<&Item> {
        self.items.get(&id)?.at(tick)?.as_ref()
    }

    pub fn teams(&self, user: User, tick: Tick) -> BTreeSet<Team> {
        self.teams.get(&user).and_then(|teams| teams.at(tick)).cloned().unwrap_or_default()
    }

    pub fn tallies(&self, tick: Tick) -> Tallies {
        self.tallies.at(tick).cloned().unwrap_or_default()
    }

    /// Includes each item that the user should see differently at `to` than at `from`.
    pub fn changed(&self, user: User, from: Option<Tick>, to: Tick) -> BTreeSet<ItemId> {
        match from.filter(|from| *from <= to && self.teams(user, *from) == self.teams(user, to)) {
            Some(from) => self.touched.range(from..=to).skip(1).flat_map(|(_, ids)| ids).copied().collect(),
            None => self.items.keys().copied().collect(),
        }
    }

    fn state_at(&self, tick: Tick) -> State {
        let items = self.items.keys().filter_map(|id| Some((*id, self.item(*id, tick)?.clone())));
        let members =
            (0..USERS).flat_map(|user| self.teams(user, tick).into_iter().map(move |team| (user, team)));
        let (tallies, has_extra) = (self.tallies(tick), self.has_extra.at(tick) == Some(&true));
        State { tick, items: items.collect(), members: members.collect(), tallies, has_extra }
    }

    fn commit(&mut self, tick: Tick, changes: &[Change]) {
        self.latest.tick = tick;
        let touched = changes.iter().flat_map(|change| self.latest.apply(change)).collect();
        self.remember(touched);
    }

    fn replace(&mut self, state: State) {
        self.latest = state;
        self.remember(self.items.keys().chain(self.latest.items.keys()).copied().collect());
    }

    fn remember(&mut self, touched: BTreeSet<ItemId>) {
        let tick = self.latest.tick;
        for id in &touched {
            self.items.entry(*id).or_default().0.push((tick, self.latest.items.get(id).cloned()));
        }
        for user in 0..USERS {
            self.teams.entry(user).or_default().set(tick, self.latest.teams_of(user));
        }
        self.tallies.set(tick, self.latest.tallies.clone());
        self.has_extra.set(tick, self.latest.has_extra);
        self.touched.insert(tick, touched);
    }
}
