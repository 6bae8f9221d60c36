//! The row index's files: a fjall database in a numbered directory, which a file named `current` points to.
//!
//! An import fills a new generation and then switches to it. Emptying the database in place will not do:
//! fjall replays a `clear` from its journal when it reopens, and that wipes tables that were loaded since.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Bound;
use std::path::Path;

use bucketsync_model::codec::Malformed;
use fjall::config::{CompressionPolicy, HashRatioPolicy, PartitioningPolicy, PinningPolicy};
use fjall::{
    AbstractTree, CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvPair, PersistMode, Slice,
    Snapshot,
};
use lsm_tree::Guard;

use super::IndexError;

const POINTER: &str = "current";
/// It takes half as much again in memory, and up to five are alive at once.
const MEMTABLE_BYTES: u64 = 16 << 20;
/// fjall's least. Reopening replays the journals, so this bounds the time that it takes.
const JOURNAL_BYTES: u64 = 64 << 20;

#[derive(Clone)]
pub struct Generation {
    number: u64,
    pub rows: Keyspace,
    pub database: Database,
}

impl Generation {
    pub fn open_current(directory: &Path, cache_bytes: u64) -> Result<Self, IndexError> {
        let number = match fs::read(directory.join(POINTER)) {
            // Opening a generation that is not there would create it, and delete the real one.
            Ok(text) => str::from_utf8(&text)
                .ok()
                .and_then(|text| text.parse().ok().filter(|_| directory.join(text).is_dir())),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Some(0),
            Err(error) => return Err(error.into()),
        };
        let current = Self::open(directory, number.ok_or(Malformed("its pointer is damaged"))?, cache_bytes)?;
        current.remove_others(directory)?;
        Ok(current)
    }

    pub fn create_next(&self, directory: &Path, cache_bytes: u64) -> Result<Self, IndexError> {
        self.remove_others(directory)?;
        Self::open(directory, self.number + 1, cache_bytes)
    }

    pub fn make_current(&self, directory: &Path) -> Result<(), IndexError> {
        self.database.persist(PersistMode::SyncAll)?;
        let mut pointer = tempfile::NamedTempFile::new_in(directory)?;
        write!(pointer, "{}", self.number)?;
        pointer.as_file().sync_all()?;
        pointer.persist(directory.join(POINTER)).map_err(io::Error::from)?;
        Ok(File::open(directory)?.sync_all()?)
    }

    pub fn remove_others(&self, directory: &Path) -> io::Result<()> {
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            let number = entry.file_name().to_str().and_then(|name| name.parse::<u64>().ok());
            if number.is_some_and(|number| number != self.number) {
                fs::remove_dir_all(entry.path())?;
            }
        }
        Ok(())
    }

    /// The keys in `range` as of `snapshot`, which may be dropped at once.
    ///
    /// fjall's own iterators keep their snapshot open, and with it every memtable that fills meanwhile: 600 MB
    /// during the TRUNCATE of 5 million rows. The tree's hold only the tables and memtables that they began with.
    pub fn scan(
        &self,
        snapshot: &Snapshot,
        range: (Bound<Slice>, Bound<Slice>),
    ) -> impl Iterator<Item = Result<KvPair, IndexError>> + use<> {
        let entries = self.rows.tree.range::<Slice, _>(range, snapshot.seqno(), None);
        entries.map(|entry| Ok(entry.into_inner().map_err(fjall::Error::from)?))
    }

    fn open(directory: &Path, number: u64, cache_bytes: u64) -> Result<Self, IndexError> {
        let database = Database::builder(directory.join(number.to_string()))
            .cache_size(cache_bytes)
            .max_journaling_size(JOURNAL_BYTES)
            .manual_journal_persist(true)
            .max_cached_files(Some(256))
            .open()?;
        let rows = database.keyspace("rows", || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .data_block_hash_ratio_policy(HashRatioPolicy::all(1.33))
                .data_block_compression_policy(CompressionPolicy::all(CompressionType::None))
                .filter_block_pinning_policy(PinningPolicy::all(true))
                .index_block_pinning_policy(PinningPolicy::all(true))
                .filter_block_partitioning_policy(PartitioningPolicy::all(false))
                .index_block_partitioning_policy(PartitioningPolicy::all(false))
        })?;
        File::open(directory)?.sync_all()?;
        Ok(Self { number, rows, database })
    }
}
