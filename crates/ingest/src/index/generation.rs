//! The row index's files: a fjall database in a numbered directory, which a file named `current` points to.
//!
//! An import fills a new generation and then switches to it. Emptying the database in place will not do:
//! fjall replays a `clear` from its journal when it reopens, and that wipes tables that were loaded since.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Bound;
use std::path::Path;
use std::time::Duration;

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

/// Above every key that is read or exported.
const PADDING_KEY: &[u8] = b"\xff\xff";
const PADDING_BYTES: usize = 256 << 10;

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

    /// Also reopens it. Until then fjall reads the filters of loaded tables through its cache, which may not fit them.
    pub fn make_current(self, directory: &Path, cache_bytes: u64) -> Result<Self, IndexError> {
        self.database.persist(PersistMode::SyncAll)?;
        let number = self.number;
        drop(self);
        let reopened = Self::open(directory, number, cache_bytes)?;
        let mut pointer = tempfile::NamedTempFile::new_in(directory)?;
        write!(pointer, "{number}")?;
        pointer.as_file().sync_all()?;
        pointer.persist(directory.join(POINTER)).map_err(io::Error::from)?;
        File::open(directory)?.sync_all()?;
        Ok(reopened)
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

    /// Takes all that has been overwritten or removed off the disk.
    pub fn purge(&self) -> fjall::Result<()> {
        // fjall lets go of a journal only once it is full. The padding is random so that it does not compress.
        let mut padding = vec![0; PADDING_BYTES];
        rand::fill(padding.as_mut_slice());
        for _ in 0..=JOURNAL_BYTES as usize / PADDING_BYTES {
            self.rows.insert(PADDING_KEY, padding.as_slice())?;
        }
        // Old files and old versions are each let go at the flush after the one that made them obsolete.
        (0..2).try_for_each(|_| self.flush_memtable())?;
        self.rows.major_compact()?;
        (0..2).try_for_each(|_| self.flush_memtable())
    }

    fn flush_memtable(&self) -> fjall::Result<()> {
        // An empty memtable is not flushed.
        self.rows.remove(PADDING_KEY)?;
        self.rows.rotate_memtable()?;
        while self.rows.sealed_memtable_count() > 0 {
            // This fails if the flush has, where fjall's own wait would never return.
            self.database.persist(PersistMode::Buffer)?;
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(())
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
