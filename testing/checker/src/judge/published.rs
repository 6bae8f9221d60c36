//! What all tablets together have been shown. Every node must tell the same story.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use super::Promise;
use crate::device::Checkpoint;
use crate::protocol::{Id, Sum};
use crate::source::Tick;

#[derive(Default)]
pub struct Published {
    /// Ids compare only within one history, which the judge names.
    ticks: HashMap<Arc<str>, BTreeMap<Id, Tick>>,
    sums: HashMap<(Arc<str>, Arc<str>), HashMap<Id, Sum>>,
}

impl Published {
    /// The least that a checkpoint with this id must hold, given the others.
    pub fn floor(&self, history: &str, id: Id) -> Tick {
        self.ticks.get(history).and_then(|ticks| ticks.range(..=id).next_back()).map_or(0, |(_, tick)| *tick)
    }

    /// One checkpoint id means one prefix of commits, and a higher id never means a shorter one.
    pub fn complete(&mut self, history: &Arc<str>, id: Id, tick: Tick) -> Option<(Promise, String)> {
        let ticks = self.ticks.entry(history.clone()).or_default();
        let before = ticks.range(..=id).next_back().filter(|(_, other)| **other > tick);
        if let Some((other_id, other)) =
            before.or(ticks.range(id..).next().filter(|(_, other)| **other < tick))
        {
            let what =
                format!("checkpoint {} is at tick {tick}, but {} was at tick {other}", id.0, other_id.0);
            return Some((Promise::Prefix, what));
        }
        ticks.insert(id, tick);
        None
    }

    /// A bucket has one checksum at a checkpoint, on whichever node and however compacted.
    pub fn announce(&mut self, history: &Arc<str>, checkpoint: &Checkpoint) -> Option<(Promise, String)> {
        checkpoint.listings.iter().find_map(|(name, listing)| {
            let first = *self
                .sums
                .entry((history.clone(), name.clone()))
                .or_default()
                .entry(checkpoint.id)
                .or_insert(listing.checksum);
            (first != listing.checksum).then(|| {
                let (id, now) = (checkpoint.id.0, listing.checksum.0);
                (
                    Promise::StableChecksums,
                    format!("{name} at checkpoint {id} was {}, and is now {now}", first.0),
                )
            })
        })
    }
}
