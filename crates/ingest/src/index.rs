//! The row index: an ordered map that every voter keeps, changed only by entries of the replicated log.
//!
//! An entry's changes and its index are written atomically, without an fsync. After a crash the map is as
//! it was at some entry no earlier than [`RowIndex::durable`], and the log replays the rest.

use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bucketsync_model::codec::{Malformed, Reader, put_bytes};
use fjall::config::{CompressionPolicy, HashRatioPolicy, PartitioningPolicy, PinningPolicy};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable, Slice};
use parking_lot::Mutex;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::key::{Key, TableId};

const FORMAT: u8 = 1;
/// Holds [`FORMAT`] and the last index applied. No entry may name it.
const APPLIED_KEY: &[u8] = b"\xff";
const CACHE_BYTES: u64 = 128 << 20;
const MEMTABLE_BYTES: u64 = 32 << 20;
/// fjall's least. Reopening replays the journals, so this bounds the time that it takes.
const JOURNAL_BYTES: u64 = 64 << 20;
const EXPORT_BLOCK_BYTES: usize = 1 << 20;
const MAX_EXPORT_BLOCK_BYTES: u32 = 1 << 30;

#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    #[error("the row index failed: {0}")]
    Storage(#[from] fjall::Error),
    #[error("the row index met {0}")]
    Malformed(#[from] Malformed),
    #[error("copying the row index failed: {0}")]
    Transfer(#[from] io::Error),
}

impl IndexError {
    /// Whether the files are not what was written, so that only a peer's copy helps.
    pub fn is_damage(&self) -> bool {
        use fjall::{Error, LsmError};
        match self {
            Self::Storage(Error::Io(error) | Error::Storage(LsmError::Io(error))) => {
                matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidData)
            }
            Self::Storage(Error::Poisoned | Error::Locked | Error::InvalidVersion(_)) | Self::Transfer(_) => {
                false
            }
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
    database: Database,
    rows: Keyspace,
    /// Held while the map or the watermarks change.
    writing: Mutex<()>,
    applied: AtomicU64,
    durable: AtomicU64,
}

impl RowIndex {
    /// Opens the index in this directory, or creates an empty one.
    pub fn open(directory: &Path) -> Result<Arc<Self>, IndexError> {
        Self::open_with_cache(directory, None)
    }

    pub fn open_with_cache(directory: &Path, cache_bytes: Option<u64>) -> Result<Arc<Self>, IndexError> {
        let database = Database::builder(directory)
            .cache_size(cache_bytes.unwrap_or(CACHE_BYTES))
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
        let applied = read_applied(rows.get(APPLIED_KEY)?)?;
        // What a killed process left in the page cache is not durable yet.
        database.persist(PersistMode::SyncData)?;
        let (applied, durable) = (applied.into(), applied.into());
        Ok(Arc::new(Self {
            directory: directory.into(),
            database,
            rows,
            writing: Mutex::new(()),
            applied,
            durable,
        }))
    }

    /// Applies the `voters_only` part of a log entry, which may be empty. Skips an index already applied.
    pub fn apply(&self, index: u64, changes: &[u8]) -> Result<(), IndexError> {
        let _writing = self.writing.lock();
        if index <= self.applied() {
            return Ok(());
        }
        let mut batch = self.database.batch();
        for change in read_changes(changes)? {
            match change? {
                (key, []) => batch.remove(&self.rows, key),
                (key, value) => batch.insert(&self.rows, key, value),
            }
        }
        batch.insert(&self.rows, APPLIED_KEY, applied_value(index));
        batch.commit()?;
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
            self.database.persist(PersistMode::SyncData)?;
            self.durable.store(self.applied(), Ordering::Release);
        }
        Ok(())
    }

    /// Writes a snapshot while entries go on being applied, and returns the index that it holds.
    pub fn export(&self, out: &mut dyn Write) -> Result<u64, IndexError> {
        let snapshot = self.database.snapshot();
        let index = read_applied(snapshot.get(&self.rows, APPLIED_KEY)?)?;
        let mut out = BufWriter::new(out);
        write_block(&mut out, &applied_value(index))?;
        let mut block = Changes::default();
        for entry in snapshot.range(&self.rows, ..APPLIED_KEY) {
            let (key, value) = entry.into_inner()?;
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
    /// snapshot's end. If it is interrupted, the index is left empty, at index 0.
    pub fn import(&self, input: &mut dyn Read) -> Result<u64, IndexError> {
        let _writing = self.writing.lock();
        let applied = read_block(input)?;
        let index = read_applied(Some(applied.as_slice().into()))?;
        self.applied.store(0, Ordering::Release);
        self.durable.store(0, Ordering::Release);
        self.rows.clear()?;
        self.database.persist(PersistMode::SyncData)?;

        let mut tables = self.rows.start_ingestion()?;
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
        self.applied.store(index, Ordering::Release);
        self.durable.store(index, Ordering::Release);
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
        Ok(self.rows.get(key.to_bytes())?.unwrap_or_default())
    }

    /// A table's records in key order, as they were at the call.
    pub(crate) fn records(
        &self,
        table: TableId,
    ) -> impl Iterator<Item = Result<(Key, Slice), IndexError>> + use<> {
        let keys = table.records();
        self.rows.range(keys.start().to_bytes()..=keys.end().to_bytes()).map(|entry| {
            let (key, value) = entry.into_inner()?;
            Ok((Key::from_bytes(&key)?, value))
        })
    }

    pub fn stats(&self) -> IndexStats {
        IndexStats {
            applied: self.applied(),
            durable: self.durable(),
            approximate_rows: self.rows.approximate_len() as u64,
            disk_bytes: self.database.disk_space().unwrap_or_else(|_| self.rows.disk_space()),
            memory_bytes: self.database.write_buffer_size() + self.database.cache_size(),
        }
    }
}

/// Builds the `voters_only` part of an entry. It must name each key once at most.
pub(crate) struct Changes(Vec<u8>);

impl Default for Changes {
    fn default() -> Self {
        Self(vec![FORMAT])
    }
}

impl Changes {
    /// An empty value removes the key.
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        put_bytes(&mut self.0, key);
        put_bytes(&mut self.0, value);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn finish(self) -> Vec<u8> {
        self.0
    }
}

type Change<'a> = Result<(&'a [u8], &'a [u8]), Malformed>;

fn read_changes(bytes: &[u8]) -> Result<impl Iterator<Item = Change<'_>>, Malformed> {
    let mut reader = Reader(bytes);
    if !reader.is_empty() && reader.u8()? != FORMAT {
        return Err(Malformed("its changes have an unknown format"));
    }
    Ok(std::iter::from_fn(move || {
        (!reader.is_empty()).then(|| match reader.bytes()? {
            key if (1..=usize::from(u16::MAX)).contains(&key.len()) && key < APPLIED_KEY => {
                Ok((key, reader.bytes()?))
            }
            _ => Err(Malformed("a key is out of range")),
        })
    }))
}

fn applied_value(index: u64) -> Vec<u8> {
    [&[FORMAT][..], &index.to_le_bytes()].concat()
}

fn read_applied(value: Option<Slice>) -> Result<u64, Malformed> {
    let Some(value) = value else { return Ok(0) };
    let mut reader = Reader(&value);
    if reader.u8()? != FORMAT {
        return Err(Malformed("it has an unknown format"));
    }
    reader.u64()
}

fn write_block(out: &mut impl Write, block: &[u8]) -> io::Result<()> {
    out.write_all(&(block.len() as u32).to_le_bytes())?;
    out.write_all(&xxh3_64(block).to_le_bytes())?;
    out.write_all(block)
}

fn read_block(input: &mut dyn Read) -> Result<Vec<u8>, IndexError> {
    let mut header = [0; 12];
    input.read_exact(&mut header)?;
    let mut header = Reader(&header);
    let (len, hash) = (header.u32()?.min(MAX_EXPORT_BLOCK_BYTES), header.u64()?);
    let mut block = Vec::new();
    input.take(len.into()).read_to_end(&mut block)?;
    if xxh3_64(&block) != hash {
        return Err(Malformed("a snapshot is damaged or cut short").into());
    }
    Ok(block)
}
