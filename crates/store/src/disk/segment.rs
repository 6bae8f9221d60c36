//! Segment files: pages of many buckets, appended in the order that they were written.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use bucketsync_model::OpId;
use bytes::Bytes;

use super::page_builder::Built;
use crate::Store;
use crate::error::{At, Error, Result};

const PREFIX: &str = "segment-";
const WRITE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageRef {
    pub last_op: OpId,
    pub segment: u32,
    pub offset: u32,
    pub len: u32,
    pub directory_end: u32,
}

#[derive(Debug)]
pub struct Segment {
    pub number: u32,
    pub path: PathBuf,
    pub file: File,
    len: AtomicU64,
    unsynced: AtomicBool,
    /// Whether a writer may still append to it.
    is_open: AtomicBool,
}

impl Segment {
    fn open(dir: &Path, number: u32, is_new: bool) -> Result<Arc<Self>> {
        let path = dir.join(format!("{PREFIX}{number}"));
        let file = File::options().read(true).write(is_new).create_new(is_new).open(&path).at(&path)?;
        let len = file.metadata().at(&path)?.len().into();
        Ok(Arc::new(Self { number, path, file, len, unsynced: false.into(), is_open: is_new.into() }))
    }

    pub fn len(&self) -> u64 {
        self.len.load(SeqCst)
    }

    /// A page that cannot be read is as lost as one that reads wrong.
    pub fn read(&self, offset: u64, len: usize) -> Result<Bytes> {
        let mut bytes = vec![0; len];
        match self.file.read_exact_at(&mut bytes, offset) {
            Ok(()) => Ok(bytes.into()),
            Err(error) if error.kind() == ErrorKind::OutOfMemory => Err(error).at(&self.path),
            Err(error) => Err(Error::Damaged(format!("{} at byte {offset}: {error}", self.path.display()))),
        }
    }

    pub fn sync(&self) -> Result<()> {
        if self.unsynced.swap(false, SeqCst) { super::sync_file(&self.file, &self.path) } else { Ok(()) }
    }
}

/// A page and its file, which stays readable for as long as this is held.
#[derive(Clone, Debug)]
pub struct Stored {
    pub page: PageRef,
    pub segment: Arc<Segment>,
}

impl Stored {
    pub fn read(&self, range: Range<usize>) -> Result<Bytes> {
        self.segment.read(u64::from(self.page.offset) + range.start as u64, range.len())
    }

    pub fn path(&self) -> &Path {
        &self.segment.path
    }
}

pub struct Usage {
    pub segment: Arc<Segment>,
    /// The bytes of the pages that some bucket lists.
    pub live_bytes: u64,
}

impl Usage {
    pub fn dead_bytes(&self) -> u64 {
        self.segment.len() - self.live_bytes
    }

    pub fn is_closed(&self) -> bool {
        !self.segment.is_open.load(SeqCst)
    }
}

#[derive(Default)]
pub struct Segments {
    by_number: BTreeMap<u32, Usage>,
    last_number: u32,
}

impl Segments {
    /// Opens the files that `pages` lead to, and deletes the others.
    pub fn open(dir: &Path, pages: impl Iterator<Item = PageRef>) -> Result<Self> {
        let mut segments = Self::default();
        for number in super::numbered_files(dir, PREFIX)? {
            segments.add(Segment::open(dir, number, false)?);
        }
        for page in pages {
            let end = u64::from(page.offset) + u64::from(page.len);
            let Some(usage) =
                segments.by_number.get_mut(&page.segment).filter(|usage| end <= usage.segment.len())
            else {
                let path = dir.join(format!("{PREFIX}{}", page.segment));
                return Err(Error::Damaged(format!("{} is missing or cut short", path.display())));
            };
            usage.live_bytes += u64::from(page.len);
        }
        segments
            .take_unused()
            .iter()
            .try_for_each(|unused| fs::remove_file(&unused.path).at(&unused.path))?;
        Ok(segments)
    }

    fn add(&mut self, segment: Arc<Segment>) {
        self.last_number = self.last_number.max(segment.number);
        self.by_number.insert(segment.number, Usage { segment, live_bytes: 0 });
    }

    pub fn iter(&self) -> impl Iterator<Item = &Usage> {
        self.by_number.values()
    }

    pub fn total_bytes(&self) -> u64 {
        self.iter().map(|usage| usage.segment.len()).sum()
    }

    pub fn locate(&self, page: PageRef) -> Stored {
        Stored { page, segment: self.by_number[&page.segment].segment.clone() }
    }

    pub fn claim(&mut self, page: &PageRef) {
        self.usage(page).live_bytes += u64::from(page.len);
    }

    pub fn release(&mut self, page: &PageRef) {
        self.usage(page).live_bytes -= u64::from(page.len);
    }

    fn usage(&mut self, page: &PageRef) -> &mut Usage {
        self.by_number.get_mut(&page.segment).expect("a segment stays listed while a page is in it")
    }

    /// Whether no bucket lists a page of it, and no writer holds one that a bucket is about to list.
    fn is_unused(usage: &Usage) -> bool {
        usage.live_bytes == 0 && Arc::strong_count(&usage.segment) == 1
    }

    pub fn has_unused(&self) -> bool {
        self.iter().any(Self::is_unused)
    }

    pub fn take_unused(&mut self) -> Vec<Arc<Segment>> {
        self.by_number
            .extract_if(.., |_, usage| Self::is_unused(usage))
            .map(|(_, usage)| usage.segment)
            .collect()
    }
}

/// Appends pages to one segment after another. They can be read once [`SegmentWriter::write_out`] returns.
#[derive(Default)]
pub struct SegmentWriter {
    segment: Option<Arc<Segment>>,
    full_at: u64,
    buffer: Vec<u8>,
}

impl SegmentWriter {
    pub fn append(&mut self, store: &Store, built: &Built) -> Result<Stored> {
        if self
            .segment
            .as_ref()
            .is_some_and(|segment| segment.len() + self.buffer.len() as u64 >= self.full_at)
        {
            self.close(store)?;
        } else if self.buffer.len() >= WRITE_BYTES {
            self.write_out(store)?;
        }
        let segment = match &self.segment {
            Some(segment) => segment.clone(),
            None => self.open_next(store)?,
        };
        let page = PageRef {
            last_op: built.last_op,
            segment: segment.number,
            offset: (segment.len() + self.buffer.len() as u64) as u32,
            len: built.bytes.len() as u32,
            directory_end: built.directory_end,
        };
        self.buffer.extend_from_slice(built.bytes);
        Ok(Stored { page, segment })
    }

    /// After a failure, the next call writes the same bytes to the same place.
    pub fn write_out(&mut self, store: &Store) -> Result<()> {
        if let Some(segment) = self.segment.as_ref().filter(|_| !self.buffer.is_empty()) {
            segment.file.write_all_at(&self.buffer, segment.len()).at(&segment.path)?;
            segment.len.fetch_add(self.buffer.len() as u64, SeqCst);
            segment.unsynced.store(true, SeqCst);
            store.counters.bytes_written.add(self.buffer.len());
            self.buffer.clear();
            self.buffer.shrink_to(2 * WRITE_BYTES);
        }
        Ok(())
    }

    pub fn close(&mut self, store: &Store) -> Result<()> {
        self.write_out(store)?;
        if let Some(segment) = self.segment.take() {
            segment.is_open.store(false, SeqCst);
        }
        Ok(())
    }

    fn open_next(&mut self, store: &Store) -> Result<Arc<Segment>> {
        let number = {
            let segments = &mut store.state.write().segments;
            // About 64 files at any size: few descriptors, and little space that waits for one to empty.
            self.full_at = (segments.total_bytes() / 64).clamp(8 * store.options.page_bytes as u64, 1 << 30);
            segments.last_number += 1;
            segments.last_number
        };
        let segment = Segment::open(&store.dir, number, true)?;
        store.state.write().segments.add(segment.clone());
        Ok(self.segment.insert(segment).clone())
    }
}
