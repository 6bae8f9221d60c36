//! One file of a fill, and the gaps in it.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};
use std::sync::{Arc, OnceLock};

use parking_lot::{Condvar, Mutex, RwLock};

use super::marker::Marked;
use crate::error::{Unfilled, at};
use crate::file::BULK_SYNC_BYTES;
use crate::{File, FileHandle, Result};

/// A longer read is asked for in parts, so that short ones can pass it.
const MOST_DEMANDED_BYTES: u64 = 256 << 10;

/// Scans read more than this at a time, and tablets less.
const MOST_URGENT_BYTES: u64 = 384 << 10;

/// The states of a chunk.
const MISSING: u8 = 0;
const DEMANDED: u8 = 1;
const PRESENT: u8 = 2;

/// What the files of one fill share.
pub(super) struct Supply {
    pub chunk_bytes: u64,
    pub fetch: OnceLock<Box<dyn Fn(Gap) + Send + Sync>>,
    end: OnceLock<End>,
    /// Shared by the writes in progress.
    writing: RwLock<()>,
}

#[derive(PartialEq)]
enum End {
    Complete,
    Abandoned,
}

impl Supply {
    pub fn new(chunk_bytes: u64) -> Self {
        Self { chunk_bytes, fetch: OnceLock::new(), end: OnceLock::new(), writing: RwLock::default() }
    }

    pub fn check(&self) -> io::Result<()> {
        if self.end.get() == Some(&End::Abandoned) { Err(io::Error::other(Unfilled)) } else { Ok(()) }
    }

    pub fn complete(&self) -> io::Result<()> {
        let _ = self.end.set(End::Complete);
        self.check()
    }

    pub fn abandon(&self) {
        let _ = self.end.set(End::Abandoned);
    }

    pub fn await_writes(&self) {
        drop(self.writing.write());
    }
}

pub(super) struct Partial {
    name: String,
    pub len: u64,
    file: File,
    /// How long the file was before this fill.
    found: u64,
    supply: Arc<Supply>,
    chunks: Box<[AtomicU8]>,
    missing_bytes: AtomicU64,
    is_dirty: AtomicBool,
    arrival: (Mutex<()>, Condvar),
}

impl Partial {
    pub fn new(marked: &Marked, file: File, supply: Arc<Supply>) -> Result<Arc<Self>> {
        let (&Marked { len, filled, .. }, found, step) = (marked, file.size()?, supply.chunk_bytes);
        // Even if the size looks right, since a failed sync may have lost an earlier truncation.
        file.truncate(len)?;
        let state = |chunk| if chunk * step < filled { PRESENT } else { MISSING }.into();
        Ok(Arc::new(Self {
            name: marked.name.clone(),
            len,
            file,
            found,
            supply,
            chunks: (0..len.div_ceil(step)).map(state).collect(),
            missing_bytes: (len - filled).into(),
            is_dirty: true.into(),
            arrival: Default::default(),
        }))
    }

    pub fn missing_bytes(&self) -> u64 {
        self.missing_bytes.load(SeqCst)
    }

    fn chunks_of(&self, bytes: &Range<u64>) -> Range<usize> {
        let (step, end) = (self.supply.chunk_bytes, bytes.end.min(self.len));
        if bytes.start < end { (bytes.start / step) as usize..end.div_ceil(step) as usize } else { 0..0 }
    }

    fn offset_of(&self, chunk: usize) -> u64 {
        self.len.min(chunk as u64 * self.supply.chunk_bytes)
    }

    fn lacks(&self, chunk: usize) -> bool {
        self.chunks[chunk].load(SeqCst) != PRESENT
    }

    pub fn has(&self, bytes: &Range<u64>) -> bool {
        !self.chunks_of(bytes).any(|chunk| self.lacks(chunk))
    }

    /// The first run of chunks that are `taken`. Each chunk of it is asked about once.
    fn take(
        self: &Arc<Self>,
        bytes: Range<u64>,
        most_bytes: u64,
        taken: impl Fn(usize) -> bool,
    ) -> Option<Gap> {
        let mut chunks = self.chunks_of(&bytes);
        let first = chunks.find(|&chunk| taken(chunk))?;
        let more = (most_bytes / self.supply.chunk_bytes).saturating_sub(1) as usize;
        let end = first + 1 + chunks.take(more).take_while(|&chunk| taken(chunk)).count();
        Some(Gap { file: self.clone(), bytes: self.offset_of(first)..self.offset_of(end), is_urgent: false })
    }

    pub fn gap_from(self: &Arc<Self>, offset: u64, most_bytes: u64) -> Option<Gap> {
        self.take(offset..self.len, most_bytes, |chunk| self.lacks(chunk))
    }

    /// Asks for the chunks that nobody has asked for yet.
    pub fn demand(self: &Arc<Self>, mut bytes: Range<u64>) {
        let Some(fetch) = self.supply.fetch.get() else { return };
        let claim =
            |chunk: usize| self.chunks[chunk].compare_exchange(MISSING, DEMANDED, SeqCst, SeqCst).is_ok();
        let is_urgent = bytes.end - bytes.start <= MOST_URGENT_BYTES;
        while let Some(gap) = self.take(bytes.clone(), MOST_DEMANDED_BYTES, claim) {
            bytes.start = gap.bytes.end;
            fetch(Gap { is_urgent, ..gap });
        }
    }

    pub fn wake(&self) {
        drop(self.arrival.0.lock());
        self.arrival.1.notify_all();
    }

    /// Syncs what has arrived.
    pub fn mark(&self) -> Result<Marked> {
        at(self.file.path(), self.supply.check())?;
        let filled = self.offset_of((0..self.chunks.len()).take_while(|&chunk| !self.lacks(chunk)).count());
        if self.is_dirty.swap(false, SeqCst) {
            self.file.sync()?;
        }
        Ok(Marked { name: self.name.clone(), len: self.len, filled })
    }
}

impl FileHandle for Arc<Partial> {
    fn size(&self) -> io::Result<u64> {
        Ok(self.len)
    }

    fn allocated_size(&self) -> io::Result<u64> {
        self.file.allocated_size().map_err(|error| error.cause)
    }

    fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let bytes = offset..offset.saturating_add(len as u64);
        if !self.has(&bytes) {
            self.demand(bytes.clone());
            let (lock, arrival) = &self.arrival;
            arrival.wait_while(&mut lock.lock(), |()| !self.has(&bytes) && self.supply.check().is_ok());
        }
        let read = self.file.read_at(offset, len);
        // Only afterwards, since another fill may have written over the file just before the read.
        self.supply.check()?;
        read.map_err(|error| error.cause)
    }

    fn read_cached(&self, offset: u64, len: usize) -> Option<Vec<u8>> {
        let read = self
            .has(&(offset..offset.saturating_add(len as u64)))
            .then(|| self.file.read_cached(offset, len));
        read?.filter(|_| self.supply.check().is_ok())
    }

    fn prefetch(&self, bytes: Range<u64>) {
        if self.has(&bytes) { self.file.prefetch(bytes) } else { self.demand(bytes) }
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn allocate(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn uncache(&self) {
        self.file.uncache();
    }

    fn expect_random_reads(&self) {
        self.file.expect_random_reads();
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync().map_err(|error| error.cause)
    }
}

/// A part of a file that has not arrived.
#[derive(Clone)]
pub struct Gap {
    file: Arc<Partial>,
    bytes: Range<u64>,
    /// Whether a short read is waiting for it.
    pub is_urgent: bool,
}

impl Gap {
    pub fn name(&self) -> &str {
        &self.file.name
    }

    pub fn bytes(&self) -> Range<u64> {
        self.bytes.clone()
    }

    pub fn size(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }

    pub fn may_be_held(&self) -> bool {
        self.bytes.end <= self.file.found
    }

    /// What an earlier copy left there, which may be torn, or from another file of the same name.
    pub fn held(&self) -> Result<Option<Vec<u8>>> {
        let read = self.may_be_held().then(|| self.file.file.read_at(self.bytes.start, self.size() as usize));
        Ok(read.transpose()?.filter(|bytes| bytes.iter().any(|&byte| byte != 0)))
    }

    /// Writes the bytes, which must have been checked, and wakes their readers.
    pub fn put(&self, bytes: &[u8]) -> Result<()> {
        let partial = &self.file;
        if bytes.len() as u64 != self.size() {
            return at(
                partial.file.path(),
                Err(io::Error::other("the source sent another length than was asked for")),
            );
        }
        let writing = partial.supply.writing.read();
        at(partial.file.path(), partial.supply.check())?;
        partial.file.write_at(self.bytes.start, bytes)?;
        drop(writing);
        partial.is_dirty.store(true, SeqCst);
        for chunk in partial.chunks_of(&self.bytes) {
            if partial.chunks[chunk].swap(PRESENT, SeqCst) != PRESENT {
                partial
                    .missing_bytes
                    .fetch_sub(partial.offset_of(chunk + 1) - partial.offset_of(chunk), SeqCst);
            }
        }
        partial.wake();
        Ok(())
    }

    /// As [`Gap::put`], but synced a piece at a time, as [`File::write_bulk_at`] is.
    pub fn put_bulk(&self, bytes: &[u8]) -> Result<()> {
        self.put(bytes)?;
        if self.bytes.start / BULK_SYNC_BYTES == self.bytes.end / BULK_SYNC_BYTES {
            return Ok(());
        }
        self.file.file.sync().inspect_err(|_| self.file.supply.abandon())
    }
}
