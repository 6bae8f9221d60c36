//! The rows that the stream has written since a reconciliation's snapshot.
//!
//! They overflow to scratch files, so the stream never waits for a copy, however long that takes.

use bucketsync_row_index::{Key, ScratchMap, ScratchSpace, TableId};
use bucketsync_source_api::Tuple;

use super::step::Keys;
use crate::stop::{Result, Stop};

/// The value of a key of which there is no more to say.
pub const SET: &[u8] = &[1];

/// What the stream did to a row.
#[derive(Clone, Copy)]
pub enum Write<'a> {
    Put,
    /// With the old row, which is whole if the table has no key.
    Delete(&'a Tuple),
}

/// What is noted of one table's rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Notes {
    /// That the stream has given a row a newer version than the snapshot's.
    Keys,
    /// In a table with no key, identical rows are counted, and the stream changes a count that may be wrong. The right
    /// one is the snapshot's plus the change.
    Counts,
    /// All other counts have been put right, so only those that have a note need more.
    KnownCounts,
}

pub struct Touched {
    rows: ScratchMap,
    /// Where a key is presumed: those that the stream has given to new rows, and that the snapshot must therefore lack.
    created: ScratchMap,
}

pub struct CountChange {
    pub added: i64,
    /// The row, if the last change was a delete. Its record may then be gone or out of date, though copies remain.
    pub deleted: Option<Tuple>,
}

impl Touched {
    pub fn new(space: &ScratchSpace) -> Self {
        Self { rows: space.map(), created: space.map() }
    }

    pub fn has_files(&self) -> bool {
        self.rows.has_files() || self.created.has_files()
    }

    pub fn contains(&self, key: Key) -> Result<bool> {
        Ok(!self.rows.get(key).map_err(Stop::scratch)?.is_empty())
    }

    pub fn contains_each(&self, keys: &[Key]) -> Result<Vec<bool>> {
        self.rows.contains_each(keys).map_err(Stop::scratch)
    }

    pub fn keys(&mut self, table: TableId) -> Result<Keys> {
        keys_of(&mut self.rows, table)
    }

    pub fn created_keys(&mut self, table: TableId) -> Result<Keys> {
        keys_of(&mut self.created, table)
    }

    /// Of the commits that write one key a snapshot holds a prefix, since each waits for the last one's lock. Identical
    /// rows do not lock each other, so for them a commit that it holds may follow one that it does not.
    pub fn note(&mut self, notes: Notes, key: Key, write: Write, is_in_snapshot: bool) {
        match notes {
            Notes::Keys if is_in_snapshot => {}
            Notes::Keys => self.rows.put(key, SET),
            Notes::Counts | Notes::KnownCounts => self.rows.update(key, |earlier| {
                let earlier = earlier.first_chunk().map(|added| i64::from_le_bytes(*added));
                let earlier = earlier.or((notes == Notes::Counts && !is_in_snapshot).then_some(0))?;
                let step = if let Write::Put = write { 1 } else { -1 };
                let mut value = (earlier + if is_in_snapshot { 0 } else { step }).to_le_bytes().to_vec();
                if let Write::Delete(row) = write {
                    row.encode(&mut value);
                }
                Some(value)
            }),
        }
    }

    /// Call it before the write is noted.
    pub fn note_created(&mut self, key: Key) -> Result {
        if !self.contains(key)? {
            self.created.put(key, SET);
        }
        Ok(())
    }

    pub fn take_count_change(&mut self, key: Key) -> Result<Option<CountChange>> {
        let value = self.rows.get(key).map_err(Stop::scratch)?;
        let Some((added, deleted)) = value.split_first_chunk() else { return Ok(None) };
        self.rows.put(key, &[]);
        Ok(Some(CountChange { added: i64::from_le_bytes(*added), deleted: Tuple::decode(deleted) }))
    }
}

fn keys_of(map: &mut ScratchMap, table: TableId) -> Result<Keys> {
    let keys = map.keys(table.records()).map_err(Stop::scratch)?;
    Ok(Box::new(keys.map(|key| key.map_err(Stop::scratch))))
}

#[cfg(test)]
mod tests {
    use bucketsync_row_index::RowIndex;
    use bucketsync_source_api::Field;

    use super::*;

    #[test]
    fn a_count_changes_only_by_commits_that_the_snapshot_lacks() {
        let [key, other] = ["1", "2"].map(|id| Key::record(TableId(1), 0, &[Some(id)]));
        let row = Tuple::from_fields([Field::Text("1")]);
        let directory = tempfile::tempdir().unwrap();
        let mut touched = Touched::new(RowIndex::open(directory.path()).unwrap().scratch_space());
        touched.note(Notes::Counts, other, Write::Put, true);
        touched.note(Notes::Counts, key, Write::Put, false);
        touched.note(Notes::Counts, key, Write::Delete(&row), true);
        assert_eq!(Vec::from_iter(touched.keys(TableId(1)).unwrap().map(Result::unwrap)), [key]);
        touched.note(Notes::KnownCounts, other, Write::Put, false);
        assert!(!touched.contains(other).unwrap());
        let change = touched.take_count_change(key).unwrap().unwrap();
        assert_eq!((change.added, change.deleted), (1, Some(row)));
    }
}
