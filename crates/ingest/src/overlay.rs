//! The row index as it will be once every entry that the leader has built is applied.
//!
//! Workers read the index ahead of the ordered stage, so what they find may be out of date. The overlay
//! holds recent writes, and so decides: a key that it lacks was last written by an entry that it has evicted,
//! and a worker's read is good if that entry had been applied before the worker began.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;

use crate::index::{Changes, Value};
use crate::key::Key;
use crate::{IndexError, RowIndex};

/// Applied writes stay this long, which is about 100,000 rows: more than workers are ever ahead.
const RETAINED_BYTES: usize = 16 << 20;
const BYTES_PER_KEY: usize = 96;

/// Counts the entries of one term, from 1.
pub type EntryNumber = u64;

/// A record's key, and what a worker found under it.
#[derive(Clone, Debug)]
pub struct Probe {
    pub key: Key,
    /// The value, and an entry that had been applied before it was read.
    found: Option<(Value, EntryNumber)>,
}

impl Probe {
    pub fn found(key: Key, value: Value, applied: EntryNumber) -> Self {
        Self { key, found: Some((value, applied)) }
    }

    /// For a key that the caller knows no entry to have written.
    pub fn absent(key: Key) -> Self {
        Self::found(key, Value::default(), EntryNumber::MAX)
    }
}

impl From<Key> for Probe {
    fn from(key: Key) -> Self {
        Self { key, found: None }
    }
}

struct Written {
    keys: Vec<Key>,
    bytes: usize,
}

pub struct Overlay {
    index: Arc<RowIndex>,
    /// Each value, with the last entry that wrote it. An empty value is a removal.
    values: HashMap<Key, (Value, EntryNumber)>,
    evicted_through: EntryNumber,
    /// The entries after `evicted_through`, but for the open one.
    sealed: VecDeque<Written>,
    sealed_bytes: usize,
    /// In the order written.
    open: Vec<(Key, Value)>,
    open_bytes: usize,
}

impl Overlay {
    pub fn new(index: Arc<RowIndex>) -> Self {
        let (values, sealed, open) = Default::default();
        Self { index, values, evicted_through: 0, sealed, sealed_bytes: 0, open, open_bytes: 0 }
    }

    /// Empty if there is no value.
    pub fn get(&self, probe: Probe) -> Result<Value, IndexError> {
        match (self.values.get(&probe.key), probe.found) {
            (Some((value, _)), _) => Ok(value.clone()),
            (None, Some((value, applied))) if applied >= self.evicted_through => Ok(value),
            (None, _) => self.index.get(probe.key),
        }
    }

    pub fn put(&mut self, key: Key, value: &[u8]) {
        let value = Value::from_slice(value);
        self.open_bytes += BYTES_PER_KEY + value.len();
        self.values.insert(key, (value.clone(), self.last_sealed() + 1));
        self.open.push((key, value));
    }

    pub fn open_bytes(&self) -> usize {
        self.open_bytes
    }

    pub fn last_sealed(&self) -> EntryNumber {
        self.evicted_through + self.sealed.len() as u64
    }

    /// Ends the open entry, and returns the last value of each key that it wrote. They are in key order, in
    /// which they compress better and every voter inserts them faster.
    pub fn seal(&mut self, applied: EntryNumber) -> Changes {
        let mut changes = Changes::default();
        let mut keys = Vec::with_capacity(self.open.len());
        self.open.sort_by_key(|(key, _)| *key);
        for (key, value) in self.open.chunk_by(|a, b| a.0 == b.0).flat_map(<[_]>::last) {
            changes.put(*key, value);
            keys.push(*key);
        }
        self.open.clear();
        let bytes = std::mem::take(&mut self.open_bytes) + BYTES_PER_KEY;
        self.sealed_bytes += bytes;
        self.sealed.push_back(Written { keys, bytes });

        while self.sealed_bytes > RETAINED_BYTES && self.evicted_through < applied {
            let Some(oldest) = self.sealed.pop_front() else { break };
            self.evicted_through += 1;
            self.sealed_bytes -= oldest.bytes;
            for key in oldest.keys {
                if let std::collections::hash_map::Entry::Occupied(value) = self.values.entry(key)
                    && value.get().1 == self.evicted_through
                {
                    value.remove();
                }
            }
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key::TableId;

    #[test]
    fn a_read_from_before_a_write_is_not_believed_even_after_the_write_is_evicted() {
        let directory = tempfile::tempdir().unwrap();
        let index = RowIndex::open(directory.path()).unwrap();
        let mut overlay = Overlay::new(index.clone());
        let [key, other] = ["1", "2"].map(|id| Key::record(TableId(1), 0, &[Some(id)]));
        let early = Probe::found(key, index.get(key).unwrap(), 0);

        overlay.put(key, b"first");
        overlay.put(key, b"second");
        assert_eq!(overlay.get(early.clone()).unwrap().as_slice(), b"second");
        index.apply(1, &overlay.seal(0).finish()).unwrap();

        overlay.put(other, &vec![0; RETAINED_BYTES]);
        overlay.seal(1);
        assert_eq!(overlay.evicted_through, 1);
        assert_eq!(overlay.get(early).unwrap().as_slice(), b"second");
        assert_eq!(overlay.get(other.into()).unwrap().len(), RETAINED_BYTES, "unapplied writes stay");
    }
}
