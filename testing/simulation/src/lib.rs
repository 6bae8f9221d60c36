//! A whole cluster on one thread: the real cluster, store, row index and stream code, with a simulated
//! network, disks, witness and clock. Everything follows from one seed, so a failure repeats.
//!
//! A run is a stretch of random faults and then a calm, in which the cluster must recover, from that and from one last power cut.
//! Throughout, the `judge` checks what writers and readers see, and tablets compare their rows with the source.
//!
//! Its leaders write made-up batches. The real [`ingest`] has a scenario of its own.

mod archive;
mod audit;
mod excuses;
mod faults;
pub mod ingest;
mod judge;
mod machine;
mod network;
mod node;
mod rival;
#[cfg(test)]
mod scenarios;
mod tablets;
mod witness;
mod workload;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;

/// How one run went.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub seed: u64,
    /// The first promise that was broken.
    pub breach: Option<String>,
    /// How often each fault struck, and each notable thing happened.
    pub counts: BTreeMap<&'static str, u64>,
    /// A hash of all of those events, with their times.
    pub digest: u64,
}

pub fn run(seed: u64) -> Outcome {
    run_in(world::World::new, seed)
}

/// The same, and the whole cluster is lost or restored too. Most seeds have an archive, and half serve without a majority.
pub fn run_disasters(seed: u64) -> Outcome {
    run_in(world::World::with_disasters, seed)
}

fn run_in(world: fn(u64) -> world::World, seed: u64) -> Outcome {
    std::panic::catch_unwind(|| world(seed).run()).unwrap_or_else(|_| Outcome {
        seed,
        breach: Some("the run panicked".into()),
        counts: BTreeMap::new(),
        digest: 0,
    })
}

/// Runs the seeds on all cores, and returns the outcomes in order.
pub fn run_all(seeds: Range<u64>, finished: impl Fn(&Outcome) + Send + Sync) -> Vec<Outcome> {
    seeds.into_par_iter().map(run).inspect(finished).collect()
}

/// Adds up the counts of several runs.
pub fn totals(outcomes: &[Outcome]) -> BTreeMap<&'static str, u64> {
    let mut totals = BTreeMap::new();
    for (what, count) in outcomes.iter().flat_map(|outcome| &outcome.counts) {
        *totals.entry(*what).or_default() += count;
    }
    totals
}
