//! How the descriptions of tables are kept in the row index: each under a key of its own, written when it has changed.
//!
//! One migration can change more of them than an entry holds, and they must still change together with the rest of the
//! state. So they are first *staged* under other keys, by entries that do nothing else. The entry that has the state puts
//! them in force, and further entries move them to their own keys. The log may end anywhere among these.

use std::collections::BTreeMap;

use bucketsync_row_index::{Changes, Key, TableId, Value};
use serde::{Deserialize, Serialize};

use crate::index::json::{decode, encode};
use crate::table::{OwnForm, SyncedTable};
use crate::{IndexError, RowIndex};

/// A table's id, which has 24 bits and is never 0, with these flags above it.
type Slot = u32;
const PARKED: Slot = 1 << 24;
const STAGED: Slot = 1 << 25;
const PHASE: Slot = 0;

fn key(slot: Slot) -> Key {
    TableId(slot).key()
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Phase {
    Staging,
    InForce,
}

/// Entries that have only the row index's part, and go around the one that has the state.
#[derive(Default)]
pub struct ExtraEntries {
    pub before: Vec<Changes>,
    pub after: Vec<Changes>,
}

#[derive(Default)]
pub struct StoredTables {
    tables: BTreeMap<Slot, SyncedTable>,
    /// What the last leader left staged, by the slot that it is for.
    staged: Vec<(Slot, Value)>,
    phase: Option<Phase>,
}

impl StoredTables {
    pub fn load(index: &RowIndex, form: Option<&'static dyn OwnForm>) -> Result<Self, IndexError> {
        let mut stored = Self::default();
        // The phase comes first, and staged tables last.
        for entry in index.range(Key::TABLES) {
            let (key, value) = entry?;
            let slot = key.bits() as Slot;
            if slot == PHASE {
                stored.phase = Some(decode(&value)?);
                continue;
            }
            if slot & STAGED == 0 || stored.phase == Some(Phase::InForce) {
                let mut table: SyncedTable =
                    if slot & PARKED == 0 { decode::<(TableId, _)>(&value)?.1 } else { decode(&value)? };
                table.read(form)?;
                stored.tables.insert(slot & !STAGED, table);
            }
            if slot & STAGED != 0 {
                stored.staged.push((slot & !STAGED, value));
            }
        }
        Ok(stored)
    }

    /// The followed tables, and the parked ones.
    pub fn into_tables(mut self) -> [BTreeMap<TableId, SyncedTable>; 2] {
        let parked = self.tables.split_off(&PARKED);
        [self.tables, parked]
            .map(|it| it.into_iter().map(|(slot, it)| (TableId(slot & !PARKED), it)).collect())
    }

    /// Whether the last leader left staging unfinished. The next write finishes or undoes it.
    pub fn is_unsettled(&self) -> bool {
        self.phase.is_some()
    }

    /// Stores exactly these tables, each with whether it is parked. They go into `changes` unless they pass `most_bytes`.
    pub fn write<'a>(
        &mut self,
        tables: impl Iterator<Item = (TableId, &'a SyncedTable, bool)>,
        changes: &mut Changes,
        most_bytes: usize,
    ) -> ExtraEntries {
        let mut extra = ExtraEntries::default();
        let part_bytes = most_bytes / 8;
        if let Some(phase) = self.phase.take() {
            extra.before = settle(&std::mem::take(&mut self.staged), phase, part_bytes);
        }
        let tables: BTreeMap<_, _> =
            tables.map(|(id, table, is_parked)| (id.0 | if is_parked { PARKED } else { 0 }, table)).collect();
        for (slot, _) in self.tables.extract_if(.., |slot, _| !tables.contains_key(slot)) {
            changes.put(key(slot), &[]);
        }
        let mut changed = Vec::new();
        for (slot, table) in tables {
            if self.tables.get(&slot) != Some(table) {
                changed.push((
                    slot,
                    if slot & PARKED == 0 { encode(&(TableId(slot), table)) } else { encode(table) },
                ));
                self.tables.insert(slot, table.clone());
            }
        }
        if changed.iter().map(|(_, value)| value.len()).sum::<usize>() <= most_bytes {
            changed.iter().for_each(|(slot, value)| changes.put(key(*slot), value));
            return extra;
        }
        let mut staging = Parts::new(part_bytes);
        staging.open().put(key(PHASE), &encode(&Phase::Staging));
        changed.iter().for_each(|(slot, value)| staging.open().put(key(slot | STAGED), value));
        extra.before.extend(staging.entries);
        changes.put(key(PHASE), &encode(&Phase::InForce));
        extra.after = settle(&changed, Phase::InForce, part_bytes);
        extra
    }
}

/// The entries that remove staged tables, and put them in their own slots if they are in force.
fn settle(staged: &[(Slot, impl AsRef<[u8]>)], phase: Phase, part_bytes: usize) -> Vec<Changes> {
    let mut parts = Parts::new(part_bytes);
    for (slot, value) in staged {
        let changes = parts.open();
        if phase == Phase::InForce {
            changes.put(key(*slot), value.as_ref());
        }
        changes.put(key(slot | STAGED), &[]);
    }
    parts.open().put(key(PHASE), &[]);
    parts.entries
}

/// Changes that are cut into entries of about so many bytes.
struct Parts {
    entries: Vec<Changes>,
    bytes: usize,
}

impl Parts {
    fn new(bytes: usize) -> Self {
        Self { entries: Vec::new(), bytes }
    }

    fn open(&mut self) -> &mut Changes {
        if self.entries.last().is_none_or(|last| last.bytes().len() >= self.bytes) {
            self.entries.push(Changes::default());
        }
        self.entries.last_mut().expect("there is an entry")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bucketsync_source_api::TableName;

    use super::*;

    const MOST_BYTES: usize = 2000;

    /// Forty tables, of which every third is parked. Versions share some slots and differ in others.
    fn version(number: u32) -> Vec<(TableId, SyncedTable, bool)> {
        let table = |id| {
            let name = TableName { schema: format!("version{number}"), name: format!("table{id}") };
            (TableId(id), SyncedTable::new(name, None), id % 3 == number % 3)
        };
        (number * 5..number * 5 + 40).map(table).collect()
    }

    /// The entries that a new leader writes for this version, and how many come before the one that has the state.
    fn entries(index: &RowIndex, number: u32) -> (Vec<Vec<u8>>, usize) {
        let (tables, mut changes) = (version(number), Changes::default());
        let tables = tables.iter().map(|(id, table, is_parked)| (*id, table, *is_parked));
        let ExtraEntries { before, after } =
            StoredTables::load(index, None).unwrap().write(tables, &mut changes, MOST_BYTES);
        let place = before.len();
        (before.into_iter().chain([changes]).chain(after).map(Changes::finish).collect(), place)
    }

    fn apply(index: &RowIndex, entry: &[u8]) {
        assert!(entry.len() <= MOST_BYTES);
        index.apply(index.applied() + 1, entry).unwrap();
    }

    fn assert_holds(index: &RowIndex, number: u32) {
        let expected = [false, true].map(|is_parked| {
            version(number).into_iter().filter(|it| it.2 == is_parked).map(|(id, it, _)| (id, it)).collect()
        });
        assert_eq!(StoredTables::load(index, None).unwrap().into_tables(), expected);
    }

    fn index_with_first_version(directory: &tempfile::TempDir) -> Arc<RowIndex> {
        let index = RowIndex::open(directory.path()).unwrap();
        entries(&index, 1).0.iter().for_each(|entry| apply(&index, entry));
        index
    }

    #[test]
    fn tables_change_together_wherever_the_log_ends_and_the_next_leader_leaves_nothing_staged() {
        let (second, place) = entries(&index_with_first_version(&tempfile::tempdir().unwrap()), 2);
        assert!(place > 2 && second.len() > place + 2);
        for end in 0..=second.len() {
            let directory = tempfile::tempdir().unwrap();
            let index = index_with_first_version(&directory);
            second[..end].iter().for_each(|entry| apply(&index, entry));
            let left = if end > place { 2 } else { 1 };
            assert_holds(&index, left);

            let (third, place) = entries(&index, 3);
            for (nth, entry) in third.iter().enumerate() {
                apply(&index, entry);
                assert_holds(&index, if nth >= place { 3 } else { left });
            }
            assert_eq!(index.range(Key::TABLES).count(), 40);
        }
    }
}
