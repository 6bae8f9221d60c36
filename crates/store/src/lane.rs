//! Lanes divide the buckets, and each segment holds pages of one lane only.
//!
//! So once all of a lane's buckets have been written anew, all of its old segments are empty. The store
//! frees its space a sixteenth at a time, and never has to search a segment for what is live in it.

use std::ops::{Index, IndexMut};

use crate::table::Slot;

/// Each costs a flush one fsync, and fewer would each need more room to be rewritten in.
const LANES: Slot = 16;
/// This many neighbouring slots share a lane. Buckets that were made together tend to be read together.
const STRIPE: Slot = 16;

/// Part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lane(Slot);

impl Lane {
    pub fn of(slot: Slot) -> Self {
        Self(slot / STRIPE % LANES)
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..LANES).map(Self)
    }

    /// The lane's slots in rising order, leaving out the first `skipped`.
    pub fn slots(self, skipped: u32) -> impl Iterator<Item = Slot> {
        (skipped..).map(move |nth| (nth / STRIPE * LANES + self.0) * STRIPE + nth % STRIPE)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PerLane<T>(pub [T; LANES as usize]);

impl<T> Index<Lane> for PerLane<T> {
    type Output = T;

    fn index(&self, lane: Lane) -> &T {
        &self.0[lane.0 as usize]
    }
}

impl<T> IndexMut<Lane> for PerLane<T> {
    fn index_mut(&mut self, lane: Lane) -> &mut T {
        &mut self.0[lane.0 as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_lists_exactly_the_slots_that_are_in_it() {
        for lane in Lane::all() {
            let expected: Vec<_> = (0..2000).filter(|slot| Lane::of(*slot) == lane).collect();
            assert!(lane.slots(0).take_while(|slot| *slot < 2000).eq(expected.iter().copied()));
            assert_eq!(lane.slots(21).next(), Some(expected[21]));
        }
    }
}
