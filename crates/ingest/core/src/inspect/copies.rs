//! The rows that a dry run has seen some tablet gain or lose in one source, until it knows who gets them from the others.

use foldhash::HashMap;
use indexmap::IndexSet;

use super::readers::{Side, Tablets};

/// With the map's spare room.
const ROW_BYTES: usize = 128;

pub struct Copies {
    /// By the hash of a row's table and id: an index into `tables`, and who has the row on each side.
    rows: HashMap<u64, (usize, [Tablets; 2])>,
    tables: IndexSet<String>,
    room: usize,
    /// Whether some row found no room, and was counted as if it had no copy.
    pub has_overflowed: bool,
}

impl Copies {
    pub fn new(memory_bytes: usize) -> Self {
        let (rows, tables) = Default::default();
        Self { rows, tables, room: memory_bytes / ROW_BYTES, has_overflowed: false }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Returns false if there is no room.
    pub fn keep(&mut self, object: u64, table: &str, holders: [Tablets; 2]) -> bool {
        if self.rows.len() >= self.room && !self.rows.contains_key(&object) {
            self.has_overflowed = true;
            return false;
        }
        let table =
            self.tables.get_index_of(table).unwrap_or_else(|| self.tables.insert_full(table.into()).0);
        let (_, [old, new]) = self.rows.entry(object).or_insert((table, [0; 2]));
        (*old, *new) = (*old | holders[0], *new | holders[1]);
        true
    }

    /// These tablets get the row too, if it is one that is kept.
    pub fn add_holders(&mut self, object: u64, side: Side, tablets: Tablets) {
        if let Some((_, holders)) = self.rows.get_mut(&object) {
            holders[side as usize] |= tablets;
        }
    }

    pub fn rows(&self) -> impl Iterator<Item = (&str, [Tablets; 2])> {
        self.rows.values().map(|(table, holders)| (&*self.tables[*table], *holders))
    }
}
