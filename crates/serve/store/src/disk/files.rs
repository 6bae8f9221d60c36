//! The store's folder, and the write-once files in it.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use bucketsync_disk::paged::{self, IndexMemory, PagedFile};
use bucketsync_disk::{Class, Dir, File, Mode, frame};
use bucketsync_model::codec::Malformed;
use bytes::Bytes;

use super::block::BlockCache;
use crate::Options;
use crate::error::{At, Error, Result};
use crate::read::KillSets;
use crate::stats::Counters;

/// Who waits for a read or a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Tablet,
    /// A flush, or something that a flush depends on.
    Flush,
    /// A merge that the cost of reading depends on.
    Upkeep,
    Background,
}

pub struct Files {
    pub dir: Dir,
    pub cache: BlockCache,
    pub kills: KillSets,
    pub counters: Counters,
    /// Whether the disk is nearly full. Flushes then wait for the room that merges free.
    pub is_short_of_room: AtomicBool,
    /// Whether a lane had more runs than may ever pile up, at the last flush.
    pub has_too_many_runs: AtomicBool,
    /// Of the runs' head indexes, as of the last step of compaction.
    pub head_bytes: AtomicUsize,
    pub index_memory: Arc<IndexMemory>,
    pub tail_bytes: u64,
    last_number: AtomicU64,
    last_serial: AtomicU64,
}

impl Files {
    pub fn new(dir: Dir, &Options { cache_bytes, tail_bytes, .. }: &Options) -> Arc<Self> {
        let (cache, kills) = (BlockCache::new(cache_bytes / 2), KillSets::new(cache_bytes / 2));
        let (counters, is_short_of_room, head_bytes, index_memory, last_number, last_serial) =
            Default::default();
        Arc::new(Self {
            dir,
            cache,
            kills,
            counters,
            is_short_of_room,
            has_too_many_runs: false.into(),
            head_bytes,
            index_memory,
            tail_bytes,
            last_number,
            last_serial,
        })
    }

    fn class_of(&self, urgency: Urgency) -> Class {
        match urgency {
            Urgency::Tablet => Class::Tablet,
            Urgency::Background if !self.is_short_of_room.load(SeqCst) => Class::Background,
            Urgency::Upkeep
                if !self.is_short_of_room.load(SeqCst) && !self.has_too_many_runs.load(SeqCst) =>
            {
                Class::Upkeep
            }
            Urgency::Background | Urgency::Upkeep | Urgency::Flush => Class::Commit,
        }
    }

    /// Names an empty file `kind-N`.
    pub fn create(self: &Arc<Self>, kind: &str) -> Result<Draft> {
        let name = format!("{kind}-{}", self.last_number.fetch_add(1, SeqCst) + 1);
        let file = self.dir.open(&name, Mode::New)?;
        Ok(Draft(self.wrap(name, file, 0, false)))
    }

    pub fn open(self: &Arc<Self>, name: &str) -> Result<DataFile> {
        let file = self.dir.find(name)?.ok_or(Malformed("it is missing")).at(&self.dir.join(name))?;
        let number = name.rsplit_once('-').and_then(|(_, number)| number.parse().ok());
        self.last_number.fetch_max(number.unwrap_or(0), SeqCst);
        let len = file.size()?;
        Ok(self.wrap(name.into(), file, len, true))
    }

    pub fn open_pinned(self: &Arc<Self>, pinned: &bucketsync_disk::Pinned) -> DataFile {
        self.wrap(pinned.name.clone(), pinned.file.clone(), pinned.len, true)
    }

    fn wrap(self: &Arc<Self>, name: String, file: File, len: u64, is_old: bool) -> DataFile {
        // The kernel's read-ahead would fetch megabytes around each block. Scans read large pieces by themselves.
        file.expect_random_reads();
        let serial = self.last_serial.fetch_add(1, SeqCst);
        DataFile {
            files: self.clone(),
            name,
            file,
            len,
            serial,
            is_kept: is_old.into(),
            is_synced: is_old.into(),
        }
    }

    pub fn sync<'a>(&self, files: impl Iterator<Item = &'a Arc<DataFile>>) -> Result<()> {
        let unsynced: Vec<_> = files.filter(|file| !file.is_synced.load(SeqCst)).collect();
        self.dir.sync_files(&unsynced.iter().map(|each| &each.file).collect::<Vec<_>>())?;
        unsynced.iter().for_each(|file| file.is_synced.store(true, SeqCst));
        Ok(())
    }

    /// Writes a file that is always read whole.
    pub fn write_whole(self: &Arc<Self>, kind: &str, write: impl FnOnce(&mut Vec<u8>)) -> Result<DataFile> {
        let (mut draft, mut bytes) = (self.create(kind)?, Vec::new());
        let framed = frame::append(&mut bytes, |out| {
            write(out);
            Ok(())
        });
        framed.at(draft.0.path())?;
        draft.append(&bytes, Urgency::Flush)?;
        draft.finish()
    }
}

/// A file that is no longer written to. It stays readable for as long as this is held.
///
/// Until it is [kept](DataFile::keep) it is deleted with this handle, so a failed write leaves nothing behind.
pub struct DataFile {
    pub files: Arc<Files>,
    pub name: String,
    pub file: File,
    pub len: u64,
    /// Unlike a name, it is not used again after an import.
    pub serial: u64,
    is_kept: AtomicBool,
    is_synced: AtomicBool,
}

impl DataFile {
    pub fn path(&self) -> &Path {
        self.file.path()
    }

    /// Bytes that cannot be read are as lost as bytes that read wrong.
    pub fn read(&self, offset: u64, len: usize, urgency: Urgency) -> Result<Bytes> {
        let (files, read) = (&self.files, || self.file.read_at(offset, len));
        if offset.saturating_add(len as u64) > self.len {
            return Err(Malformed("it is cut short")).at(self.path());
        }
        if urgency == Urgency::Tablet {
            files.counters.reads.add(1);
            files.counters.bytes_read.add(len);
        }
        let bytes = files.class_of(urgency).run(read);
        bytes.map(Bytes::from).map_err(|error| match error.kind() {
            ErrorKind::OutOfMemory => error.into(),
            _ if error.is_unfilled() => error.into(),
            _ => Error::Damaged(format!("{} at byte {offset}: {}", error.path.display(), error.cause)),
        })
    }

    pub fn read_tail(&self) -> Result<Bytes> {
        let len = self.len.min(self.files.tail_bytes);
        self.read(self.len - len, len as usize, Urgency::Flush)
    }

    /// Reads what [`Files::write_whole`] wrote.
    pub fn read_whole(&self) -> Result<Bytes> {
        let bytes = self.read(0, self.len as usize, Urgency::Flush)?;
        let (body, _) = frame::split(&bytes).map_err(|_| Malformed("it fails its CRC")).at(self.path())?;
        Ok(bytes.slice_ref(body))
    }

    /// From now on only a commit that does not name it deletes it.
    pub fn keep(&self) {
        self.is_kept.store(true, SeqCst);
    }
}

pub type PageReader<'a> = paged::PageReader<'a, DataFile>;

impl PagedFile for DataFile {
    type Error = Error;

    fn size(&self) -> u64 {
        self.len
    }

    fn read_pages(&self, offset: u64, len: usize) -> Result<Bytes> {
        self.files.counters.index_reads.add(1);
        self.read(offset, len, Urgency::Flush)
    }

    fn damaged(&self, damage: Malformed) -> Error {
        Error::damaged(self.path(), damage)
    }
}

impl Drop for DataFile {
    fn drop(&mut self) {
        if !self.is_kept.load(SeqCst) {
            // If this fails, the next start deletes it.
            let _ = self.files.dir.remove(&self.name);
        }
    }
}

impl std::fmt::Debug for DataFile {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.file.fmt(out)
    }
}

/// A file that is being written.
pub struct Draft(DataFile);

impl Draft {
    /// A commit syncs its files all at once, so it is left only those that are smaller than this.
    const SMALL_BYTES: u64 = 128 << 10;

    pub fn len(&self) -> u64 {
        self.0.len
    }

    pub fn append(&mut self, bytes: &[u8], urgency: Urgency) -> Result<()> {
        let DataFile { files, file, len, .. } = &mut self.0;
        files.class_of(urgency).run(|| file.write_bulk_at(*len, bytes))?;
        files.counters.bytes_written.add(bytes.len());
        *len += bytes.len() as u64;
        Ok(())
    }

    /// Replaces bytes that have been appended.
    pub fn overwrite(&mut self, offset: u64, bytes: &[u8]) -> Result<()> {
        Ok(self.0.file.write_at(offset, bytes)?)
    }

    /// It is synced by the time that a commit names it.
    pub fn finish(self) -> Result<DataFile> {
        if self.len() >= Self::SMALL_BYTES {
            self.0.file.sync()?;
            self.0.is_synced.store(true, SeqCst);
        }
        Ok(self.0)
    }
}
