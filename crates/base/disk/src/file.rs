use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

use crate::error::{at, synced};
use crate::outage::outlast;
use crate::{Dir, FileHandle, Gate, Result};

/// A bulk write is synced in pieces of this size. A default cloud volume takes 8 ms to write this much.
pub(crate) const BULK_SYNC_BYTES: u64 = 1 << 20;
/// Such a volume gives this much in the time of one read.
const BYTES_PER_READ: u64 = 40 << 10;

/// An open file. It has no cursor, so threads can share it, and it stays readable after it is removed.
#[derive(Clone)]
pub struct File {
    path: PathBuf,
    handle: Arc<dyn FileHandle>,
    gate: Gate,
}

impl File {
    pub(crate) fn new(path: PathBuf, handle: Box<dyn FileHandle>, gate: Gate) -> Self {
        Self { path, handle: handle.into(), gate }
    }

    /// Whether a clone exists, as in a [`Pinned`].
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.handle) > 1
    }

    /// The path that the file had when it was opened.
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn size(&self) -> Result<u64> {
        at(&self.path, self.handle.size())
    }

    /// Its size without its holes.
    pub fn allocated_size(&self) -> Result<u64> {
        at(&self.path, self.handle.allocated_size())
    }

    /// Reads exactly `len` bytes, or fails with `UnexpectedEof`. It waits while the whole disk fails.
    pub fn read_at(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        at(&self.path, self.gate.read(len, || outlast(&self.path, || self.handle.read_at(offset, len))))
    }

    /// Reads as [`File::read_at`] does, but only from the page cache. Returns `None` instead of waiting or failing.
    pub fn read_cached(&self, offset: u64, len: usize) -> Option<Vec<u8>> {
        self.handle.read_cached(offset, len)
    }

    /// Has the disk start on whatever part of `bytes` is not in the page cache, and does not wait for it.
    pub fn prefetch(&self, bytes: Range<u64>) {
        self.gate.pass(bytes.end.saturating_sub(bytes.start).max(BYTES_PER_READ));
        self.handle.prefetch(bytes);
    }

    pub fn read_all(&self) -> Result<Vec<u8>> {
        self.read_at(0, self.size()? as usize)
    }

    /// Writes all of `bytes`. If that fails, any part of them may have been written.
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.gate.pass(bytes.len() as u64);
        at(&self.path, self.handle.write_at(offset, bytes))
    }

    /// Writes part of a large file that is written from front to back. The file is synced a piece at a time, since a
    /// disk serves writes in order, and one sync of it all would keep the log's syncs and the tablets' reads waiting.
    pub fn write_bulk_at(&self, mut offset: u64, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let room = BULK_SYNC_BYTES - offset % BULK_SYNC_BYTES;
            let piece;
            (piece, bytes) = bytes.split_at(bytes.len().min(room as usize));
            self.write_at(offset, piece)?;
            offset += piece.len() as u64;
            if offset.is_multiple_of(BULK_SYNC_BYTES) {
                // No commit waits for this one, so the gate does not time it.
                synced(&self.path, self.handle.sync())?;
            }
        }
        Ok(())
    }

    pub fn truncate(&self, size: u64) -> Result<()> {
        at(&self.path, self.handle.truncate(size))
    }

    /// Grows the file to `size`, and takes the room for it.
    pub fn allocate(&self, size: u64) -> Result<()> {
        at(&self.path, self.handle.allocate(size))
    }

    /// Makes the contents durable.
    pub fn sync(&self) -> Result<()> {
        synced(&self.path, self.gate.sync(|| self.handle.sync()))
    }

    /// Makes each read through this handle fetch only what it asks for.
    pub fn expect_random_reads(&self) {
        self.handle.expect_random_reads();
    }

    /// Lets the synced part of the file leave the page cache.
    pub fn uncache(&self) {
        self.handle.uncache();
    }

    /// Reads `range` in order, `piece_bytes` at a time. A file that ends before it gives `UnexpectedEof`.
    pub fn reader(&self, range: Range<u64>, piece_bytes: usize) -> Reader<'_> {
        Reader { file: self, unread: range, piece_bytes, piece: io::Cursor::default() }
    }
}

impl fmt::Debug for File {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.fmt(out)
    }
}

/// The first `len` bytes of a file that is only ever appended to, replaced or removed. They stay readable.
#[derive(Debug)]
pub struct Pinned {
    pub name: String,
    pub len: u64,
    pub file: File,
}

impl Pinned {
    /// Writes the bytes durably to a file of the same name in `dir`.
    pub fn copy_to(&self, dir: &Dir) -> Result<()> {
        dir.replace(&self.name, &self.file.read_at(0, self.len as usize)?)
    }
}

/// See [`File::reader`].
pub struct Reader<'a> {
    file: &'a File,
    unread: Range<u64>,
    piece_bytes: usize,
    piece: io::Cursor<Vec<u8>>,
}

impl io::BufRead for Reader<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.piece.fill_buf()?.is_empty() && !self.unread.is_empty() {
            let len = (self.unread.end - self.unread.start).min(self.piece_bytes as u64);
            self.piece = io::Cursor::new(self.file.read_at(self.unread.start, len as usize)?);
            self.unread.start += len;
        }
        self.piece.fill_buf()
    }

    fn consume(&mut self, amount: usize) {
        self.piece.consume(amount);
    }
}

impl io::Read for Reader<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        io::BufRead::fill_buf(self)?;
        self.piece.read(into)
    }
}

/// Writes an empty file with [`File::write_bulk_at`], and no buffer.
pub struct Appender {
    file: File,
    written: u64,
}

impl Appender {
    pub fn new(file: File) -> Self {
        Self { file, written: 0 }
    }

    pub fn into_file(self) -> File {
        self.file
    }
}

impl io::Write for Appender {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write_bulk_at(self.written, bytes)?;
        self.written += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
