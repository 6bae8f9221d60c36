//! The row index: an ordered map that every voter keeps, changed only by entries of the replicated log.
//!
//! An entry's changes and its index are written atomically, without an fsync. After a crash the map is as
//! it was at some entry no earlier than [`RowIndex::durable`], and the log replays the rest.

mod format;
mod generation;
mod memtables;

use std::fs;
use std::io::{self, BufWriter, Read, Write};
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bucketsync_model::codec::Malformed;
use fjall::{PersistMode, Readable, Slice};
use parking_lot::{Mutex, RwLock};
use serde::Serialize;

pub(crate) use self::format::Changes;
use self::format::{APPLIED_KEY, applied_value, read_applied, read_block, read_changes, write_block};
use self::generation::Generation;
use self::memtables::Memtables;
use crate::key::{Key, TableId};

const CACHE_BYTES: u64 = 128 << 20;
const EXPORT_BLOCK_BYTES: usize = 1 << 20;
/// A file that asks the next open for a scrub.
const SUSPECT: &str = "suspect";

#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    #[error("the row index failed: {0}")]
    Storage(#[from] fjall::Error),
    #[error("the row index met {0}")]
    Malformed(#[from] Malformed),
    #[error("the row index could not be read or written: {0}")]
    Transfer(#[from] io::Error),
}

impl IndexError {
    /// Whether the files are not what was written, so that only a peer's copy helps.
    pub fn is_damage(&self) -> bool {
        use fjall::{Error, LsmError};
        match self {
            Self::Storage(Error::Io(error) | Error::Storage(LsmError::Io(error))) => {
                use io::ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
                // A damaged file may name one that does not exist, or an offset that cannot.
                matches!(error.kind(), UnexpectedEof | InvalidData | NotFound | InvalidInput)
            }
            Self::Storage(Error::Poisoned | Error::Locked | Error::InvalidVersion(Some(_)))
            | Self::Transfer(_) => false,
            Self::Storage(_) | Self::Malformed(_) => true,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct IndexStats {
    pub applied: u64,
    pub durable: u64,
    /// Includes versions that compaction has not dropped yet.
    pub approximate_rows: u64,
    pub disk_bytes: u64,
    pub memory_bytes: u64,
}

/// Blocking and thread-safe.
pub struct RowIndex {
    directory: PathBuf,
    cache_bytes: u64,
    current: RwLock<Generation>,
    /// Held while the map or the watermarks change.
    writing: Mutex<Memtables>,
    applied: AtomicU64,
    durable: AtomicU64,
}

impl RowIndex {
    /// Opens the index in this directory, or creates an empty one.
    pub fn open(directory: &Path) -> Result<Arc<Self>, IndexError> {
        Self::open_with_cache(directory, None)
    }

    pub fn open_with_cache(directory: &Path, cache_bytes: Option<u64>) -> Result<Arc<Self>, IndexError> {
        let cache_bytes = cache_bytes.unwrap_or(CACHE_BYTES);
        let current = Generation::open_current(directory, cache_bytes)?;
        let applied = read_applied(current.rows.get(APPLIED_KEY)?)?;
        // What a killed process left in the page cache is not durable yet.
        let synced = current.database.persist(PersistMode::SyncData);
        let index = Self {
            directory: directory.into(),
            cache_bytes,
            current: RwLock::new(current),
            writing: Mutex::default(),
            applied: applied.into(),
            durable: applied.into(),
        };
        // A compaction may have met damage already, and failed the sync.
        let is_suspect = directory.join(SUSPECT).exists();
        if is_suspect || synced.is_err() {
            index.scrub()?;
        }
        synced?;
        if is_suspect {
            fs::remove_file(directory.join(SUSPECT))?;
        }
        Ok(Arc::new(index))
    }

    /// When its background compaction meets damage, fjall fails every write without saying why, and then opens
    /// as if nothing were wrong. Only a scrub tells that from a disk that was merely full.
    fn suspect_damage(&self) {
        let _ = fs::write(self.directory.join(SUSPECT), "");
    }

    /// Applies the `voters_only` part of a log entry, which may be empty. Skips an index already applied.
    pub fn apply(&self, index: u64, changes: &[u8]) -> Result<(), IndexError> {
        let mut memtables = self.writing.lock();
        if index <= self.applied() {
            return Ok(());
        }
        let Generation { database, rows, .. } = &*self.current.read();
        memtables.tend(rows);
        let mut batch = database.batch();
        for change in read_changes(changes)? {
            match change? {
                (key, []) => batch.remove(rows, key),
                (key, value) => batch.insert(rows, key, value),
            }
        }
        batch.insert(rows, APPLIED_KEY, applied_value(index));
        batch.commit().inspect_err(|_| self.suspect_damage())?;
        self.applied.store(index, Ordering::Release);
        Ok(())
    }

    pub fn applied(&self) -> u64 {
        self.applied.load(Ordering::Acquire)
    }

    /// The last index that would survive a power loss. Only [`RowIndex::flush`] advances it.
    pub fn durable(&self) -> u64 {
        self.durable.load(Ordering::Acquire)
    }

    pub fn flush(&self) -> Result<(), IndexError> {
        let _writing = self.writing.lock();
        if self.durable() != self.applied() {
            self.current
                .read()
                .database
                .persist(PersistMode::SyncData)
                .inspect_err(|_| self.suspect_damage())?;
            self.durable.store(self.applied(), Ordering::Release);
        }
        Ok(())
    }

    /// Rewrites the files without the keys and large values of rows that have been deleted or changed. Entries go
    /// on being applied meanwhile.
    pub fn purge(&self) -> Result<(), IndexError> {
        Ok(self.current.read().purge().inspect_err(|_| self.suspect_damage())?)
    }

    /// Reads and checks every row.
    pub fn scrub(&self) -> Result<(), IndexError> {
        self.export(&mut io::sink()).map(drop)
    }

    /// Writes a snapshot while entries go on being applied, and returns the index that it holds.
    pub fn export(&self, out: &mut dyn Write) -> Result<u64, IndexError> {
        let current = self.current.read().clone();
        let snapshot = current.database.snapshot();
        let index = read_applied(snapshot.get(&current.rows, APPLIED_KEY)?)?;
        let entries = current.scan(&snapshot, (Bound::Unbounded, Bound::Excluded(APPLIED_KEY.into())));
        drop(snapshot);
        let mut out = BufWriter::new(out);
        write_block(&mut out, &applied_value(index))?;
        let mut block = Changes::default();
        for entry in entries {
            let (key, value) = entry?;
            block.put(&key, &value);
            if block.len() >= EXPORT_BLOCK_BYTES {
                write_block(&mut out, &std::mem::take(&mut block).finish())?;
            }
        }
        write_block(&mut out, &block.finish())?;
        write_block(&mut out, &[])?;
        out.flush()?;
        Ok(index)
    }

    /// Durably replaces everything with a snapshot, and returns its index. It reads nothing past the
    /// snapshot's end. If it is interrupted, the index is left as it was.
    pub fn import(&self, input: &mut dyn Read) -> Result<u64, IndexError> {
        let _writing = self.writing.lock();
        let applied = read_block(input)?;
        let index = read_applied(Some(applied.as_slice().into()))?;
        let next = self.current.read().create_next(&self.directory, self.cache_bytes)?;
        let mut tables = next.rows.start_ingestion()?;
        let mut last_key = Vec::new();
        loop {
            let block = read_block(input)?;
            if block.is_empty() {
                break;
            }
            for change in read_changes(&block)? {
                let (key, value) = change?;
                if key <= last_key.as_slice() {
                    return Err(Malformed("a snapshot's keys are out of order").into());
                }
                key.clone_into(&mut last_key);
                tables.write(key, value)?;
            }
        }
        tables.write(APPLIED_KEY, applied)?;
        tables.finish()?;
        let next = next.make_current(&self.directory, self.cache_bytes)?;
        *self.current.write() = next;
        self.applied.store(index, Ordering::Release);
        self.durable.store(index, Ordering::Release);
        self.current.read().remove_others(&self.directory)?;
        Ok(index)
    }

    /// Durably forgets every row, as a read replica does, and carries on from `index`.
    pub fn clear(&self, index: u64) -> Result<(), IndexError> {
        let mut empty_snapshot = Vec::new();
        write_block(&mut empty_snapshot, &applied_value(index))?;
        write_block(&mut empty_snapshot, &[])?;
        self.import(&mut empty_snapshot.as_slice()).map(drop)
    }

    /// Also where a copy keeps its scratch files.
    pub(crate) fn directory(&self) -> &Path {
        &self.directory
    }

    /// Empty if there is no value.
    pub(crate) fn get(&self, key: Key) -> Result<Slice, IndexError> {
        Ok(self.current.read().rows.get(key.to_bytes())?.unwrap_or_default())
    }

    /// A table's records in key order, as they were at the call.
    pub(crate) fn records(
        &self,
        table: TableId,
    ) -> impl Iterator<Item = Result<(Key, Slice), IndexError>> + use<> {
        let (current, keys) = (self.current.read(), table.records());
        let bound = |key: &Key| Bound::Included(key.to_bytes().into());
        current.scan(&current.database.snapshot(), (bound(keys.start()), bound(keys.end()))).map(|entry| {
            let (key, value) = entry?;
            Ok((Key::from_bytes(&key)?, value))
        })
    }

    pub fn stats(&self) -> IndexStats {
        let Generation { database, rows, .. } = &*self.current.read();
        IndexStats {
            applied: self.applied(),
            durable: self.durable(),
            approximate_rows: rows.approximate_len() as u64,
            disk_bytes: database.disk_space().unwrap_or_else(|_| rows.disk_space()),
            memory_bytes: database.write_buffer_size() + database.cache_size(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(id: u32) -> Key {
        Key::record(TableId(1), 0, &[Some(&id.to_string())])
    }

    fn put(index: &RowIndex, ids: std::ops::Range<u32>, value: &[u8]) {
        let mut changes = Changes::default();
        ids.for_each(|id| changes.put(&key(id).to_bytes(), value));
        index.apply(index.applied() + 1, &changes.finish()).unwrap();
    }

    fn contents(index: &RowIndex) -> (u64, Vec<(Key, Slice)>) {
        (index.applied(), index.records(TableId(1)).map(Result::unwrap).collect())
    }

    #[test]
    fn damage_that_only_a_background_compaction_met_is_reported_by_the_next_open() {
        let directory = tempfile::tempdir().unwrap();
        let (index, mut snapshot) = (RowIndex::open(directory.path()).unwrap(), Vec::new());
        put(&index, 0..30_000, &[7; 60]);
        index.export(&mut snapshot).unwrap();
        index.import(&mut snapshot.as_slice()).unwrap();
        drop(index);
        let tables = fs::read_dir(directory.path().join("1/keyspaces/1/tables")).unwrap();
        let table = tables.map(|entry| entry.unwrap().path()).next().unwrap();
        let mut bytes = fs::read(&table).unwrap();
        bytes[100_000] ^= 1;
        fs::write(table, bytes).unwrap();

        let index = RowIndex::open(directory.path()).unwrap();
        assert!(index.scrub().unwrap_err().is_damage());
        let mut changes = Changes::default();
        changes.put(&key(5).to_bytes(), b"overlaps the damaged table");
        let changes = changes.finish();
        let fails = |_| {
            let _ = index.current.read().rows.rotate_memtable();
            std::thread::sleep(std::time::Duration::from_millis(10));
            index.apply(index.applied() + 1, &changes).is_err()
        };
        assert!((0..6000).any(fails));
        drop(index);
        let error = RowIndex::open(directory.path()).err().unwrap();
        assert!(error.is_damage(), "{error}");
    }

    #[test]
    fn a_purge_takes_deleted_values_off_the_disk() {
        fn holds(path: &Path, value: &[u8]) -> bool {
            match fs::read_dir(path) {
                Ok(entries) => entries.flatten().any(|entry| holds(&entry.path(), value)),
                Err(_) => memchr::memmem::find(&fs::read(path).unwrap_or_default(), value).is_some(),
            }
        }
        let directory = tempfile::tempdir().unwrap();
        let index = RowIndex::open(directory.path()).unwrap();
        let on_disk = || {
            ["in a table", "in the journal", "still live"].map(|it| holds(directory.path(), it.as_bytes()))
        };
        put(&index, 0..10, b"in a table");
        index.purge().unwrap();
        put(&index, 10..20, b"in the journal");
        put(&index, 0..20, &[]);
        put(&index, 20..30, b"still live");
        index.flush().unwrap();
        assert_eq!(on_disk(), [true; 3]);

        let before = contents(&index);
        index.purge().unwrap();
        assert_eq!(on_disk(), [false, false, true]);
        drop(index);
        assert!(contents(&RowIndex::open(directory.path()).unwrap()) == before);
    }

    #[test]
    fn an_import_replaces_everything_or_nothing_and_survives_reopening() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [leader, follower] = directories.each_ref().map(|it| RowIndex::open(it.path()).unwrap());
        put(&leader, 0..30_000, &[7; 60]);
        put(&leader, 100..200, &[]);
        put(&follower, 29_000..31_000, b"stale");
        follower.flush().unwrap();
        let (mut snapshot, before) = (Vec::new(), contents(&follower));
        assert_eq!(leader.export(&mut snapshot).unwrap(), 2);

        let mut damaged = snapshot.clone();
        damaged[1_500_000] ^= 1;
        assert!(follower.import(&mut damaged.as_slice()).is_err());
        assert!(follower.import(&mut &snapshot[..snapshot.len() - 20]).is_err());
        drop(follower);
        let follower = RowIndex::open(directories[1].path()).unwrap();
        assert!(contents(&follower) == before);

        assert_eq!(follower.import(&mut snapshot.as_slice()).unwrap(), 2);
        for index in [&leader, &follower] {
            put(index, 5..150, b"later");
            index.apply(2, b"an entry that is replayed is not even read").unwrap();
            index.flush().unwrap();
        }
        drop(follower);
        assert!(contents(&RowIndex::open(directories[1].path()).unwrap()) == contents(&leader));
    }
}
