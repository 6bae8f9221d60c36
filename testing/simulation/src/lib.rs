//! A whole deployment on one thread: the real cluster, witness, ingest, rules, store, row index and stream code, with fake
//! Postgres servers and a simulated network, disks, archive and clock. Everything follows from one seed, so a failure repeats.
//!
//! A run is a stretch of random faults and then a calm, in which the cluster must recover, from that and from one last power cut.
//!
//! | Who acts | Who checks |
//! | --- | --- |
//! | `topology`, `postgres`: the sources and their applications | `judge`: the log's order, and each checkpoint against the sources' commits |
//! | `node`, `workload`, `machine`: a process and its state | `tablets`: their rows, and that neither commits nor configs go back |
//! | `network`, `archive`, `rival`: what else a node meets | `audit`: that the archive can be restored |
//! | `faults` and the `operator` | `excuses`: which losses the faults allow |

mod archive;
mod audit;
mod excuses;
mod faults;
mod judge;
mod machine;
mod network;
mod node;
mod operator;
mod postgres;
mod rival;
#[cfg(test)]
mod scenarios;
mod tablets;
mod topology;
mod workload;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;

pub use self::topology::Topology;

/// Which faults a run has most of. Every mix runs the same code under the same judges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mix {
    /// Every fault of the nodes and the network, beside those of the source that lose no commit.
    Nodes,
    /// The same, and the whole cluster or the source is lost or restored. Most seeds have an archive, and half serve without a majority.
    Disasters,
    /// Many migrations, deploys, large rows and faults of the source, on one or three voters that keep their disks.
    Ingest,
}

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
    /// A hash of every entry that ingest made, with its changes to the row index.
    pub entries_digest: u64,
}

pub fn run(mix: Mix, topology: Topology, seed: u64) -> Outcome {
    std::panic::catch_unwind(|| world::World::new(mix, topology, seed).run()).unwrap_or_else(|_| Outcome {
        seed,
        breach: Some("the run panicked".into()),
        counts: BTreeMap::new(),
        digest: 0,
        entries_digest: 0,
    })
}

/// Runs the seeds on all cores, and returns the outcomes in order.
pub fn run_all(
    mix: Mix,
    topology: Topology,
    seeds: Range<u64>,
    finished: impl Fn(&Outcome) + Send + Sync,
) -> Vec<Outcome> {
    seeds.into_par_iter().map(|seed| run(mix, topology, seed)).inspect(finished).collect()
}

/// Adds up the counts of several runs.
pub fn totals(outcomes: &[Outcome]) -> BTreeMap<&'static str, u64> {
    let mut totals = BTreeMap::new();
    for (what, count) in outcomes.iter().flat_map(|outcome| &outcome.counts) {
        *totals.entry(*what).or_default() += count;
    }
    totals
}
