//! The order in which a table's records lie in the row index.

use std::ops::RangeInclusive;

use bucketsync_row_index::{Key, TableId};
use serde::{Deserialize, Serialize};

/// It makes no difference to a table whose key is one integer, nor to anything that tablets see.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordOrder {
    /// By the hash of each row's key, as release 0.4.1 kept every table.
    #[default]
    Hash,
    /// From `Hash` to `Key`. A row's record is in either place, and is [moved](crate::writer::SourceWriter::sort_record) before it is used.
    Migrating,
    /// About as the source's primary key has them.
    Key,
}

impl RecordOrder {
    pub fn key(self, table: TableId, seed: u64, identity: &[Option<&str>]) -> Key {
        match self {
            Self::Hash => Key::record(table, seed, identity),
            Self::Migrating | Self::Key => Key::sorted_record(table, seed, identity),
        }
    }

    /// Each place where the record with this [key](Self::key) may be.
    pub fn places(self, key: Key) -> impl Iterator<Item = Key> {
        let earlier = Some(key.unsorted()).filter(|it| self == Self::Migrating && *it != key);
        std::iter::once(key).chain(earlier)
    }

    /// Where nearly all of those keys lie that are not integers.
    pub fn hashed_records(self, table: TableId) -> RangeInclusive<Key> {
        if self == Self::Hash { table.unsorted_records() } else { table.sorted_records() }
    }
}
