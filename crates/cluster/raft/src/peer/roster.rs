//! Which process holds each voter's name, so that two never count as one voter.
//!
//! A name can pass to a second process while the first still runs and still has connections, as when an address is
//! reused. Admission treats the second like a restart, which is safe only if the first is never heard again. So
//! the leader enters the new process here *before* it writes the admission's entry, and every Raft call carries the
//! roster. Whoever holds that entry then knows of the change, and neither calls nor answers the earlier process.
//! Whoever lacks the entry can win no majority.
//!
//! A roster lasts for one incarnation. A name that is not in it belongs to the process that the cold start invited.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Stands for no process. A real one's id is random.
const NOBODY: u64 = 0;

/// Of two holders of a name, the greater was admitted later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Holder {
    /// Of the leader that admitted it.
    term: u64,
    serial: u64,
    process: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster(BTreeMap<String, Holder>);

impl Roster {
    /// On the leader of `term`. False if a later leader has given the name away, so that this one leads no more.
    pub fn admit(&mut self, name: &str, process: u64, term: u64) -> bool {
        let earlier = self.0.get(name).copied();
        let holder = Holder { term, serial: earlier.map_or(0, |earlier| earlier.serial + 1), process };
        self.0.insert(name.to_owned(), earlier.map_or(holder, |earlier| earlier.max(holder)));
        self.0[name] == holder
    }

    /// On the leader of `term`: gives the name to no process, so that its holder leaves Raft. False if that has been done.
    pub fn evict(&mut self, name: &str, term: u64) -> bool {
        self.0.get(name).is_none_or(|holder| holder.process != NOBODY) && self.admit(name, NOBODY, term)
    }

    /// Takes the later holder of each name.
    pub fn merge(&mut self, other: Self) {
        for (name, theirs) in other.0 {
            self.0.entry(name).and_modify(|ours| *ours = theirs.max(*ours)).or_insert(theirs);
        }
    }

    pub fn allows(&self, name: &str, process: u64) -> bool {
        self.0.get(name).is_none_or(|holder| holder.process == process)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_admission_holds_in_whatever_order_it_is_heard() {
        let mut first = Roster::default();
        assert!(first.allows("a", 9) && first.admit("a", 9, 1));
        let (mut same_term, mut later_term) = (first.clone(), first.clone());
        assert!(same_term.admit("a", 8, 1) && same_term.admit("a", 7, 1) && later_term.admit("a", 6, 2));
        for (earlier, later, holder) in [(&first, &same_term, 7), (&same_term, &later_term, 6)] {
            for (mut ours, theirs) in [(earlier.clone(), later), (later.clone(), earlier)] {
                ours.merge(theirs.clone());
                assert_eq!(Vec::from_iter((6..=9).filter(|&it| ours.allows("a", it))), [holder]);
            }
        }
        assert!(!later_term.admit("a", 5, 1) && later_term.allows("a", 6));
    }
}
