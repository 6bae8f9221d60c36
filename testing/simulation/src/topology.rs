//! Which sources a run reads.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::postgres::Postgres;

/// The place of the source that keeps the cluster's record.
pub const FIRST: usize = 0;
/// The two tags.
pub const DIRECTORY: &str = "directory";
pub const SHARD: &str = "default";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Topology {
    OneSource,
    /// Two to four. Most seeds have a directory, which in some is a shard too.
    SeveralSources,
    /// A directory and two or three shards, among which each list moves as a tenant.
    Tenants,
}

impl Topology {
    pub fn draw(self, seed: u64) -> Vec<Postgres> {
        if self == Self::OneSource {
            return vec![Postgres::new("default", &[SHARD], 1, seed)];
        }
        let mut rng = SmallRng::seed_from_u64(seed.rotate_left(29));
        let firsts: [&[&str]; 5] = [&[DIRECTORY], &[DIRECTORY], &[DIRECTORY], &[DIRECTORY, SHARD], &[SHARD]];
        let tags = *firsts.choose(&mut rng).expect("there are choices");
        let count = *[1, 2, 2, 2, 3].choose(&mut rng).expect("there are choices");
        let (tags, count) = if self == Self::Tenants { (firsts[0], count.max(2)) } else { (tags, count) };
        let first = Postgres::new("first", tags, 1, seed);
        let shards = ["s1", "s2", "s3"].into_iter().zip(2..).take(count);
        let shards = shards.map(|(id, database)| Postgres::new(id, &[SHARD], database, rng.random()));
        std::iter::once(first).chain(shards).collect()
    }
}
