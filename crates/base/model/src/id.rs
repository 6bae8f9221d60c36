//! Op ids, and the form that they take on the wire: `era (17 bits) | offset (29) | tag (17)`.

use std::fmt;

use serde::{Deserialize, Serialize};

const ERA_BITS: u32 = 17;
const OFFSET_BITS: u32 = 29;
const TAG_BITS: u32 = ERA_BITS;

// Clients hold ids in a signed 64-bit integer.
const _: () = assert!(ERA_BITS + OFFSET_BITS + TAG_BITS == 63);

/// A stretch of op ids, about an hour long. History is folded in whole eras.
///
/// Era 0 holds no ops. One era an hour lasts 14 years; one era holds six hours of 25,000 ops a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Era(pub u32);

impl Era {
    pub const FIRST: Self = Self(1);
    pub const LAST: Self = Self((1 << ERA_BITS) - 1);

    /// The id below all of this era's ops, and above all of the earlier eras'.
    pub const fn start(self) -> OpId {
        OpId((self.0 as u64) << OFFSET_BITS)
    }

    pub fn next(self) -> Option<Self> {
        (self < Self::LAST).then(|| Self(self.0 + 1))
    }
}

/// The place of an op or a checkpoint in the one sequence that all buckets share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OpId(pub u64);

impl OpId {
    /// The id that comes before every op.
    pub const ZERO: Self = Self(0);
    /// The highest id that an op or a checkpoint can have. A history that reaches it publishes nothing more.
    pub const MAX: Self = Self((1 << (ERA_BITS + OFFSET_BITS)) - 1);

    /// Ids are reserved in blocks of this many, and the sequence may skip to the start of any later block.
    pub const BLOCK: u64 = 1 << 16;

    pub const fn starts_block(self) -> bool {
        self.0.is_multiple_of(Self::BLOCK)
    }

    /// The first start of a block that is above this id.
    #[must_use]
    pub const fn next_block(self) -> Self {
        Self((self.0 / Self::BLOCK + 1) * Self::BLOCK)
    }

    pub const fn era(self) -> Era {
        Era((self.0 >> OFFSET_BITS) as u32)
    }

    #[must_use]
    pub const fn plus(self, count: u64) -> Self {
        Self(self.0 + count)
    }

    pub const fn wire(self) -> WireId {
        self.tagged(Era(0))
    }

    /// The position of a tablet that has read through this id and needs no REMOVE from before `era`.
    pub const fn tagged(self, era: Era) -> WireId {
        WireId(self.0 << TAG_BITS | era.0 as u64)
    }
}

/// Prints `ERA.OFFSET`. The offset always has nine digits, so that a later id also reads as a higher decimal.
impl fmt::Display for OpId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:09}", self.era().0, self.0 - self.era().start().0)
    }
}

/// An op id as tablets see it and echo it back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WireId(pub u64);

impl WireId {
    pub const fn op(self) -> OpId {
        OpId(self.0 >> TAG_BITS)
    }

    pub const fn tag(self) -> Era {
        Era((self.0 & ((1 << TAG_BITS) - 1)) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_id_reads_as_a_higher_decimal() {
        let shown = [20_446, 140_479].map(|offset| Era(2).start().plus(offset).to_string());
        assert_eq!(shown, ["2.000020446", "2.000140479"]);
    }

    #[test]
    fn the_highest_position_fits_a_signed_integer_and_splits_again() {
        let wire = OpId::MAX.tagged(Era::LAST);
        assert_eq!(wire.0, i64::MAX as u64);
        assert_eq!((wire.op(), wire.tag(), wire.op().era()), (OpId::MAX, Era::LAST, Era::LAST));
        assert_eq!(Era::LAST.next(), None);
    }
}
