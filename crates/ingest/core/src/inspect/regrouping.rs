//! What a deploy costs where it changes a join that ingest keeps, or a seal.
//!
//! Either changes which buckets a row is in, and not who gets it. So a dry run compares the two configs unjoined, and this adds the
//! rows that tablets would download again.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::Fingerprint;
use bucketsync_rules::{Definition, DefinitionKind, Plan};

use crate::rows::definition_diff::MAX_EDITED_ROWS;

#[derive(Default)]
pub struct Regrouping {
    /// By the fingerprints of the new config's unjoined definitions.
    costs: BTreeMap<Fingerprint, Cost>,
}

#[derive(Default)]
struct Cost {
    /// Whether its stream is joined and sealed alike on both sides, so that it may take over its buckets.
    is_edit: bool,
    rows: u64,
    /// One copy of its rows, and what the sampled tablets read of them.
    bytes: [u64; 2],
}

impl Regrouping {
    pub fn new(old: &Plan, new: &Plan, new_unjoined: &Plan) -> Self {
        let mut costs = BTreeMap::new();
        let grouping = |plan: &Plan, stream| {
            [Definition::is_joined, Definition::is_sealed].map(|test| plan.definitions_of(stream).any(test))
        };
        let in_service = BTreeSet::from_iter(old.definitions().iter().map(|it| it.fingerprint));
        let tables = |it: &Definition| BTreeSet::from_iter(it.tables.iter().map(ToString::to_string));
        for stream in new.stream_names() {
            let [was, is] = [old, new].map(|plan| grouping(plan, stream));
            if !was.contains(&true) && !is.contains(&true) {
                continue;
            }
            let fresh = new.definitions_of(stream).filter(|it| !in_service.contains(&it.fingerprint));
            let copied = BTreeSet::from_iter(fresh.flat_map(tables));
            let is_copied =
                |it: &&Definition| it.kind == DefinitionKind::Data && !tables(it).is_disjoint(&copied);
            for definition in new_unjoined.definitions_of(stream).filter(is_copied) {
                costs.insert(definition.fingerprint, Cost { is_edit: was == is, ..Cost::default() });
            }
        }
        Self { costs }
    }

    pub fn concerns(&self, definition: Fingerprint) -> bool {
        self.costs.contains_key(&definition)
    }

    pub fn add_row(&mut self, definition: Fingerprint, bytes: u64, readers: u64) {
        if let Some(Cost { rows, bytes: [once, read], .. }) = self.costs.get_mut(&definition) {
            (*rows, *once, *read) = (*rows + 1, *once + bytes, *read + bytes * readers);
        }
    }

    /// Each definition that gets new buckets, with their bytes and those that the sampled tablets download.
    pub fn finish(self) -> impl Iterator<Item = (Fingerprint, [u64; 2])> {
        let renamed = self.costs.into_iter().filter(|(_, cost)| !cost.is_edit || cost.rows > MAX_EDITED_ROWS);
        renamed.map(|(definition, cost)| (definition, cost.bytes))
    }
}
