//! One tablet's write checkpoints: never early, never lost, never given out twice.

use std::collections::BTreeMap;

use crate::protocol::Id;
use crate::source::Tick;

#[derive(Clone, Default)]
pub struct Writes {
    /// The write for which a number is being asked.
    asked: Tick,
    /// Each number that was granted, and the write that it stands for.
    granted: BTreeMap<Id, Tick>,
    /// Each number that a completed checkpoint carried, and the first tick that it came with.
    carried: BTreeMap<Id, Tick>,
    /// What checkpoints must carry from now on.
    owed: Option<Id>,
    /// What they must carry too, unless they are from a node without a majority.
    granted_before_connecting: Option<Id>,
}

impl Writes {
    pub fn ask(&mut self, tick: Tick) {
        self.asked = tick;
    }

    /// A checkpoint may have brought the number before the reply did.
    pub fn grant(&mut self, number: Id) -> Result<(), String> {
        let last = self.last_granted();
        self.granted.insert(number, self.asked);
        if let Some(last) = last.filter(|last| *last >= number) {
            return Err(format!("was granted write checkpoint {} after {}", number.0, last.0));
        }
        self.carried.range(number..).try_for_each(|(carried, tick)| self.check_not_early(*carried, *tick))
    }

    /// A number is published before it is granted, so a later connection starts with it.
    pub fn connect(&mut self) {
        self.granted_before_connecting = self.last_granted();
    }

    pub fn complete(&mut self, number: Option<Id>, tick: Tick, may_be_old: bool) -> Result<(), String> {
        let owed = self.owed.max(self.granted_before_connecting.filter(|_| !may_be_old));
        if let Some(owed) = owed.filter(|owed| number < Some(*owed)) {
            return Err(format!("got write checkpoint {:?} after {}", number.map(|number| number.0), owed.0));
        }
        self.owed = number;
        let Some(number) = number else { return Ok(()) };
        self.carried.entry(number).or_insert(tick);
        self.check_not_early(number, tick)
    }

    pub fn end(&self) -> Result<(), String> {
        let missing = self.last_granted().filter(|last| self.carried.range(*last..).next().is_none());
        missing.map_or(Ok(()), |number| Err(format!("never got write checkpoint {}", number.0)))
    }

    fn last_granted(&self) -> Option<Id> {
        self.granted.keys().next_back().copied()
    }

    fn check_not_early(&self, number: Id, tick: Tick) -> Result<(), String> {
        match self.granted.range(..=number).next_back().filter(|(_, write)| **write > tick) {
            Some((_, write)) => {
                Err(format!("got write checkpoint {} at tick {tick}, before its write {write}", number.0))
            }
            None => Ok(()),
        }
    }
}
