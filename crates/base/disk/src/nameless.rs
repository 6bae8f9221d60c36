//! Scratch files with no names, which go with their owner or the process. No listing shows them to an erasure, so it closes them here.
//!
//! Bytes are read back only by the [`Extent`] that their write returned. It keeps their checksum in memory, so a write that the
//! disk has lost or misplaced is noticed, as a flipped bit is.

use std::fs::File;
use std::io::{self, BufRead, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};

use crate::Class;
use crate::file::BULK_SYNC_BYTES;

/// What an [`ExtentWriter`] writes at once.
const EXTENT_BYTES: usize = 64 << 10;

/// Those of one directory. Clones share them.
#[derive(Clone, Debug)]
pub struct NamelessFiles {
    directory: Arc<Path>,
    files: Arc<Mutex<Vec<Weak<RwLock<State>>>>>,
}

pub struct NamelessFile {
    directory: Arc<Path>,
    state: Arc<RwLock<State>>,
    size: AtomicU64,
}

/// The bytes of one [append](NamelessFile::append).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    offset: u64,
    len: u32,
    crc: u32,
}

impl Extent {
    pub fn size(&self) -> usize {
        self.len as usize
    }

    pub fn to_bits(self) -> u128 {
        u128::from(self.offset) << 64 | u128::from(self.len) << 32 | u128::from(self.crc)
    }

    pub fn from_bits(bits: u128) -> Self {
        Self { offset: (bits >> 64) as u64, len: (bits >> 32) as u32, crc: bits as u32 }
    }
}

enum State {
    Unwritten,
    Open(File),
    Erased,
}

impl NamelessFiles {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory: directory.into(), files: Arc::default() }
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// The disk is not touched until its first write.
    pub fn create(&self) -> NamelessFile {
        let (state, mut files) = (Arc::new(RwLock::new(State::Unwritten)), self.files.lock());
        files.retain(|file| file.strong_count() > 0);
        files.push(Arc::downgrade(&state));
        NamelessFile { directory: self.directory.clone(), state, size: 0.into() }
    }

    /// Deletes all that have been created so far. Their later reads and writes fail.
    pub fn erase(&self) {
        let files = self.files.lock().clone();
        files.iter().filter_map(Weak::upgrade).for_each(|state| *state.write() = State::Erased);
    }
}

impl NamelessFile {
    /// Writes these slices back to back. Threads may append at once.
    ///
    /// Background work syncs as it goes. The kernel would write its file in bursts, and the log's syncs would wait behind each.
    pub fn append(&self, parts: &[&[u8]]) -> io::Result<Extent> {
        let len =
            u32::try_from(parts.iter().map(|part| part.len()).sum::<usize>()).map_err(io::Error::other)?;
        self.open()?;
        let (offset, state) = (self.size.fetch_add(len.into(), Relaxed), self.state.read());
        let (mut crc, mut at) = (crc32fast::Hasher::new(), offset);
        for part in parts {
            state.file()?.write_all_at(part, at)?;
            crc.update(part);
            at += part.len() as u64;
        }
        if Class::current().is_background() && offset / BULK_SYNC_BYTES < at / BULK_SYNC_BYTES {
            state.file()?.sync_data()?;
        }
        Ok(Extent { offset, len, crc: crc.finalize() })
    }

    fn open(&self) -> io::Result<()> {
        if matches!(*self.state.read(), State::Unwritten)
            && let state @ State::Unwritten = &mut *self.state.write()
        {
            *state = State::Open(tempfile::tempfile_in(&self.directory)?);
        }
        Ok(())
    }

    pub fn read(&self, extent: Extent) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; extent.size()];
        self.state.read().file()?.read_exact_at(&mut bytes, extent.offset)?;
        if crc32fast::hash(&bytes) != extent.crc {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "the disk gave back other bytes than were written",
            ));
        }
        Ok(bytes)
    }

    /// Gives up this extent, and all after it.
    pub fn truncate(&mut self, first: Extent) -> io::Result<()> {
        *self.size.get_mut() = first.offset;
        self.state.read().file()?.set_len(first.offset)
    }

    pub fn size(&self) -> u64 {
        self.size.load(Relaxed)
    }

    pub fn writer(&self) -> ExtentWriter<'_> {
        ExtentWriter { file: self, unwritten: Vec::with_capacity(EXTENT_BYTES), extents: Vec::new() }
    }

    pub fn reader(&self, extents: Vec<Extent>) -> ExtentReader<'_> {
        ExtentReader { file: self, extents: extents.into_iter(), current: io::Cursor::default() }
    }

    pub fn is_erased(&self) -> bool {
        matches!(*self.state.read(), State::Erased)
    }
}

impl State {
    fn file(&self) -> io::Result<&File> {
        match self {
            Self::Unwritten => Err(io::ErrorKind::UnexpectedEof.into()),
            Self::Open(file) => Ok(file),
            Self::Erased => Err(io::Error::other("its file was erased")),
        }
    }
}

/// Writes a stream of bytes, which an [`ExtentReader`] reads back.
pub struct ExtentWriter<'a> {
    file: &'a NamelessFile,
    unwritten: Vec<u8>,
    extents: Vec<Extent>,
}

impl ExtentWriter<'_> {
    pub fn finish(mut self) -> io::Result<Vec<Extent>> {
        self.flush().map(|()| self.extents)
    }
}

impl Write for ExtentWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unwritten.len() == EXTENT_BYTES {
            self.flush()?;
        }
        self.unwritten.write(&bytes[..bytes.len().min(EXTENT_BYTES - self.unwritten.len())])
    }

    fn flush(&mut self) -> io::Result<()> {
        if !self.unwritten.is_empty() {
            self.extents.push(self.file.append(&[&self.unwritten])?);
            self.unwritten.clear();
        }
        Ok(())
    }
}

pub struct ExtentReader<'a> {
    file: &'a NamelessFile,
    extents: std::vec::IntoIter<Extent>,
    current: io::Cursor<Vec<u8>>,
}

impl BufRead for ExtentReader<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.current.fill_buf()?.is_empty()
            && let Some(&extent) = self.extents.as_slice().first()
        {
            self.current = io::Cursor::new(self.file.read(extent)?);
            self.extents.next();
        }
        self.current.fill_buf()
    }

    fn consume(&mut self, amount: usize) {
        self.current.consume(amount);
    }
}

impl Read for ExtentReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?;
        self.current.read(buffer)
    }
}
