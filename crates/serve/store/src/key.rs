//! A bucket's name, and the key that says where its records lie.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use bucketsync_model::{WRITE_CHECKPOINT_PREFIX, bucket_prefix};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The store frees its space one lane at a time, so a merge needs room for a sixteenth of it at most.
pub(crate) const LANES: usize = 16;
pub(crate) const AFFINITY_BITS: u32 = 40;
const GROUP_BITS: u32 = 64 - AFFINITY_BITS;
const LANE_BITS: u32 = LANES.ilog2();

/// A bucket's name, with its hash worked out once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BucketKey {
    /// Differs from one process to the next.
    pub(crate) hash: u64,
    name: Box<str>,
}

impl BucketKey {
    pub fn new(name: impl Into<Box<str>>) -> Self {
        let name = name.into();
        Self { hash: hash_name(&name), name }
    }

    pub fn name(&self) -> &str {
        &self.name
    }
}

/// Names come from users' rows, so the seed is random.
pub(crate) fn hash_name(name: &str) -> u64 {
    static HASHER: LazyLock<foldhash::quality::RandomState> = LazyLock::new(Default::default);
    HASHER.hash_one(name)
}

/// A name's prefix, and the JSON array of parameters that follows it.
pub(crate) fn split_name(name: &str) -> (&str, &str) {
    name.split_at(bucket_prefix(name).len())
}

/// Seeds the hashes that are stored, so that users cannot choose names that collide.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Seed(pub u64);

impl Seed {
    pub fn random() -> Self {
        Self(std::hash::RandomState::new().hash_one(()))
    }

    pub fn hash(self, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.0)
    }

    pub fn affinity(self, name: &str) -> Affinity {
        let (prefix, parameters) = split_name(name);
        let mut values = parameters.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')).unwrap_or(name);
        if prefix == WRITE_CHECKPOINT_PREFIX {
            // A client's write checkpoint goes with its user's lookups.
            values = values.rfind(",\"").map_or(values, |client| &values[..client]);
        }
        self.affinity_of_values(values)
    }

    /// `values` is a JSON array without its brackets.
    pub fn affinity_of_values(self, values: &str) -> Affinity {
        Affinity(self.hash(values.as_bytes()) >> GROUP_BITS)
    }
}

/// A hash of a bucket's parameters. Buckets that share it lie side by side, whatever their definitions, because they
/// concern the same user, project or order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Affinity(pub u64);

/// Buckets that are read together, and so share a block. Its low bits are its lane. The first group of each lane is the
/// default one, for the buckets that have no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Group(pub u32);

impl Group {
    pub const COUNT: u32 = 1 << GROUP_BITS;

    pub fn default_for(affinity: Affinity) -> Self {
        Self(affinity.0 as u32 % LANES as u32)
    }

    pub fn is_default(self) -> bool {
        self.0 < LANES as u32
    }
}

/// The order of records in a run: `lane (4 bits) | group in the lane (20) | affinity (40)`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Key(pub u64);

impl Key {
    pub fn new(group: Group, affinity: Affinity) -> Self {
        let (lane, rank) = (u64::from(group.0) % LANES as u64, u64::from(group.0) / LANES as u64);
        Self(lane << (64 - LANE_BITS) | rank << AFFINITY_BITS | affinity.0)
    }

    pub fn first_of_lane(lane: usize) -> Self {
        Self((lane as u64) << (64 - LANE_BITS))
    }

    pub fn lane(self) -> usize {
        (self.0 >> (64 - LANE_BITS)) as usize
    }

    pub fn group(self) -> Group {
        let rank = (self.0 << LANE_BITS >> (AFFINITY_BITS + LANE_BITS)) as u32;
        Group(rank * LANES as u32 + self.lane() as u32)
    }

    /// Whether their records should share a block, and so a file.
    pub fn is_read_with(self, other: Self) -> bool {
        self == other || self.group() == other.group() && !self.group().is_default()
    }

    pub fn affinity(self) -> Affinity {
        Affinity(self.0 & ((1 << AFFINITY_BITS) - 1))
    }
}

#[cfg(test)]
mod tests {
    use bucketsync_model::write_checkpoint_bucket;

    use super::*;

    #[test]
    fn a_key_splits_into_what_it_was_made_of() {
        for group in [0, 15, 16, 12_345, Group::COUNT - 1].map(Group) {
            let affinity = Affinity((1 << AFFINITY_BITS) - 2);
            let key = Key::new(group, affinity);
            assert_eq!(
                (key.group(), key.affinity(), key.lane()),
                (group, affinity, group.0 as usize % LANES)
            );
        }
    }

    #[test]
    fn a_users_lookups_and_write_checkpoints_share_an_affinity() {
        let affinity = |name: &str| Seed(7).affinity(name);
        assert_eq!(affinity(r#"crew#1["ann"]"#), affinity(r#"region#2["ann"]"#));
        assert_eq!(affinity(r#"crew#1["ann"]"#), affinity(&write_checkpoint_bucket("ann", "a tablet")));
        assert_ne!(affinity(r#"crew#1["ann"]"#), affinity(r#"crew#1["bob"]"#));
    }
}
