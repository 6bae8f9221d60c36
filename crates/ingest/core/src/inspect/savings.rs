//! What tablets would not have to download in a deploy, because edited definitions keep their buckets.

use std::collections::BTreeSet;

use bucketsync_model::Fingerprint;
use bucketsync_rules::{Output, Plan};
use foldhash::HashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::readers::{Readers, Side, count};
use crate::rows::definition_diff::{MAX_EDITED_ROWS, keeps_enough};

/// A changed definition, and the one whose buckets it may take over.
struct Edit {
    /// On each side.
    definitions: [Fingerprint; 2],
    kept: u64,
    lost: u64,
    /// Of the kept rows: one copy, and what the sampled tablets have between them.
    bytes: [u64; 2],
    /// The hashes of the current row's outputs on the old side, which is evaluated first.
    old_outputs: Vec<u64>,
    table_differs: bool,
    rows_to_repair: u64,
}

#[derive(Default)]
pub struct Savings {
    edits: Vec<Edit>,
    by_definition: HashMap<Fingerprint, usize>,
    /// The edits that the current row has old outputs in.
    open: Vec<usize>,
    table_rows: u64,
}

impl Savings {
    /// `kept` has the definitions that the deploy leaves as they are.
    pub fn new(old: &Plan, new: &Plan, kept: &BTreeSet<Fingerprint>) -> Self {
        let replaced: Vec<_> =
            old.definitions().iter().filter(|it| !kept.contains(&it.fingerprint)).collect();
        let mut savings = Self::default();
        for heir in new.definitions().iter().filter(|it| !kept.contains(&it.fingerprint)) {
            let free = replaced.iter().filter(|it| !savings.by_definition.contains_key(&it.fingerprint));
            let Some(predecessor) = heir.find_predecessor(free.map(|&it| (it.fingerprint, it))) else {
                continue;
            };
            let definitions = [predecessor, heir.fingerprint];
            savings.by_definition.extend(definitions.map(|it| (it, savings.edits.len())));
            savings.edits.push(Edit {
                definitions,
                kept: 0,
                lost: 0,
                bytes: [0; 2],
                old_outputs: Vec::new(),
                table_differs: false,
                rows_to_repair: 0,
            });
        }
        savings
    }

    pub fn add_output(
        &mut self,
        side: Side,
        definition: Fingerprint,
        output: Output,
        readers: &[Readers; 2],
    ) {
        let Some(&nth) = self.by_definition.get(&definition) else { return };
        let parts = [output.parameters, output.object_type, output.object_id, output.data];
        let (edit, hash) =
            (&mut self.edits[nth], parts.iter().fold(0, |seed, it| xxh3_64_with_seed(it.as_bytes(), seed)));
        if side == Side::Old {
            edit.old_outputs.push(hash);
            self.open.push(nth);
        } else if let Some(index) = edit.old_outputs.iter().position(|&old| old == hash) {
            edit.old_outputs.remove(index);
            let [old, new] = [0, 1].map(|side| {
                let buckets = readers[side].get(&edit.definitions[side]);
                buckets.and_then(|buckets| buckets.get(output.parameters)).copied().unwrap_or(0)
            });
            let bytes = parts[1..].iter().map(|part| part.len() as u64).sum::<u64>();
            edit.kept += 1;
            edit.bytes = [edit.bytes[0] + bytes, edit.bytes[1] + bytes * count(old & new)];
        } else {
            edit.table_differs = true;
        }
    }

    pub fn end_row(&mut self) {
        self.table_rows += 1;
        for nth in self.open.drain(..) {
            let edit = &mut self.edits[nth];
            edit.table_differs |= !edit.old_outputs.is_empty();
            edit.lost += edit.old_outputs.drain(..).len() as u64;
        }
    }

    pub fn end_table(&mut self) {
        let rows = std::mem::take(&mut self.table_rows);
        for edit in &mut self.edits {
            edit.rows_to_repair += if std::mem::take(&mut edit.table_differs) { rows } else { 0 };
        }
    }

    /// Each new definition that would keep buckets, with the bytes that it saves in them and for the sampled tablets.
    pub fn finish(self) -> impl Iterator<Item = (Fingerprint, [u64; 2])> {
        let is_worth_it = |it: &Edit| keeps_enough(it.kept, it.lost) && it.rows_to_repair <= MAX_EDITED_ROWS;
        self.edits.into_iter().filter(is_worth_it).map(|it| (it.definitions[1], it.bytes))
    }
}
