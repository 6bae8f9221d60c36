//! Finds an affinity in a sorted list with two cache misses, where bisection takes a dozen. Affinities are hashes, so
//! equal shares of them hold about equally many.

use std::ops::Range;

use crate::key::{AFFINITY_BITS, Affinity};

/// One cache line of eight-byte items, on average.
const ITEMS_PER_SHARE: usize = 8;

/// Where the items of each share begin, and where the last end.
pub struct Directory(Vec<u32>);

impl Directory {
    /// `affinities` come in order.
    pub fn of(affinities: impl ExactSizeIterator<Item = Affinity>) -> Self {
        let mut directory = Self(vec![0; affinities.len() / ITEMS_PER_SHARE + 2]);
        for affinity in affinities {
            let share = directory.share_of(affinity);
            directory.0[share + 1] += 1;
        }
        (1..directory.0.len()).for_each(|share| directory.0[share] += directory.0[share - 1]);
        directory
    }

    fn share_of(&self, affinity: Affinity) -> usize {
        ((u128::from(affinity.0) * (self.0.len() - 1) as u128) >> AFFINITY_BITS) as usize
    }

    /// The items among which the affinity would be.
    pub fn candidates(&self, affinity: Affinity) -> Range<usize> {
        let share = self.share_of(affinity);
        self.0[share] as usize..self.0[share + 1] as usize
    }
}
