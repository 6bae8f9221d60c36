//! The rows of one table that the stream has written since a reconciliation's snapshot.

use bucketsync_postgres_api::Tuple;
use bucketsync_row_index::Key;
use foldhash::{HashMap, HashSet};

/// A key and its share of the hash table.
const KEY_BYTES: usize = 20;

/// What the stream did to a row.
#[derive(Clone, Copy)]
pub enum Write<'a> {
    Put,
    /// With the old row, which is whole if the table has no key.
    Delete(&'a Tuple),
}

pub enum Touched {
    /// The stream has given each of these rows a newer version than the snapshot's.
    Keys(HashSet<Key>),
    /// In a table with no key, identical rows are counted, and the stream changes a count that may be wrong. The right
    /// one is the snapshot's plus the change.
    Counts {
        changes: HashMap<Key, CountChange>,
        /// Whether all other counts have been put right, so that changes to them need no note.
        is_recounted: bool,
    },
}

#[derive(Default)]
pub struct CountChange {
    pub added: i64,
    /// The row, if the last change was a delete. Its record may then be gone or out of date, though copies remain.
    pub deleted: Option<Tuple>,
}

impl Touched {
    pub fn new(is_counted: bool) -> Self {
        match is_counted {
            true => Self::Counts { changes: HashMap::default(), is_recounted: false },
            false => Self::Keys(HashSet::default()),
        }
    }

    pub fn contains(&self, key: Key) -> bool {
        match self {
            Self::Keys(keys) => keys.contains(&key),
            Self::Counts { changes, .. } => changes.contains_key(&key),
        }
    }

    pub fn keys(&self) -> Vec<Key> {
        match self {
            Self::Keys(keys) => keys.iter().copied().collect(),
            Self::Counts { changes, .. } => changes.keys().copied().collect(),
        }
    }

    /// Notes a write, and returns about how much memory that took.
    ///
    /// Of the commits that write one key a snapshot holds a prefix, since each waits for the last one's lock. Identical
    /// rows do not lock each other, so for them a commit that it holds may follow one that it does not.
    pub fn note(&mut self, key: Key, write: Write, is_in_snapshot: bool) -> usize {
        match self {
            Self::Keys(keys) => usize::from(!is_in_snapshot && keys.insert(key)) * KEY_BYTES,
            Self::Counts { changes, is_recounted } => {
                let is_new = !changes.contains_key(&key);
                if is_new && (is_in_snapshot || *is_recounted) {
                    return 0;
                }
                let change = changes.entry(key).or_default();
                let (added, deleted) = match write {
                    Write::Put => (1, None),
                    Write::Delete(row) => (-1, Some(row.detached())),
                };
                change.added += if is_in_snapshot { 0 } else { added };
                let row_bytes =
                    deleted.as_ref().filter(|_| change.deleted.is_none()).map_or(0, Tuple::byte_len);
                change.deleted = deleted;
                usize::from(is_new) * (KEY_BYTES + size_of::<CountChange>()) + row_bytes
            }
        }
    }

    /// Stops noting further counts, and returns those that are still to be put right, in order.
    pub fn end_recount(&mut self) -> Vec<Key> {
        if let Self::Counts { is_recounted, .. } = self {
            *is_recounted = true;
        }
        let mut keys = self.keys();
        keys.sort_unstable();
        keys
    }

    pub fn take_count_change(&mut self, key: Key) -> Option<CountChange> {
        match self {
            Self::Keys(_) => None,
            Self::Counts { changes, .. } => changes.remove(&key),
        }
    }
}

#[cfg(test)]
mod tests {
    use bucketsync_postgres_api::Field;
    use bucketsync_row_index::TableId;

    use super::*;

    #[test]
    fn a_count_changes_only_by_commits_that_the_snapshot_lacks() {
        let [key, other] = ["1", "2"].map(|id| Key::record(TableId(1), 0, &[Some(id)]));
        let row = Tuple::from_fields([Field::Text("1")]);
        let mut touched = Touched::new(true);
        touched.note(other, Write::Put, true);
        touched.note(key, Write::Put, false);
        touched.note(key, Write::Delete(&row), true);
        assert_eq!(touched.end_recount(), [key]);
        touched.note(other, Write::Put, false);
        assert!(!touched.contains(other));
        let change = touched.take_count_change(key).unwrap();
        assert_eq!((change.added, change.deleted), (1, Some(row)));
    }
}
