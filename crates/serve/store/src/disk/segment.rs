//! A segment: an immutable file with a [run](super::run)'s records, or those of a range of its keys.
//!
//! ```text
//! (block | page of a large record)* | footer
//! ```
//!
//! Opening it reads the outline of its [footer](super::footer). The index and the filter are read as they are needed.

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use bucketsync_disk::paged::{Priority, Resident, Words};
use bucketsync_model::filter::Signature;
use bytes::Bytes;

use super::files::{DataFile, PageReader};
use super::footer::{BlockRef, Index, Outline, Summary};
use super::head_index::HeadIndex;
use crate::codec::Usage;
use crate::error::Result;
use crate::key::Key;

pub struct Segment {
    pub file: Arc<DataFile>,
    outline: Outline,
    index: Resident<Index>,
    filter: Words,
    /// What its rows use of the dictionary, once that has been read.
    pub usage: OnceLock<Usage>,
    pub heads: OnceLock<HeadIndex>,
}

impl Segment {
    /// The file ends with `tail`.
    pub fn new(mut outline: Outline, file: DataFile, tail: &Bytes) -> Result<Self> {
        let index = Resident::new(outline.first_keys.len(), &file.files.index_memory, Priority::Other);
        let filter =
            Words::new(std::mem::take(&mut outline.filter), &file.files.index_memory, Priority::Filter);
        let (usage, heads) = Default::default();
        let run = Self { file: Arc::new(file), outline, index, filter, usage, heads };
        if run.filter.outline.offset >= run.file.len - tail.len() as u64 {
            run.load_pages(tail)?;
        }
        Ok(run)
    }

    pub fn open(file: DataFile) -> Result<Self> {
        let tail = file.read_tail()?;
        Self::new(Outline::read(&mut PageReader::with_tail(&file, tail.clone()))?, file, &tail)
    }

    /// Reads the filter and the index, as far as there is memory for them. The file ends with `tail`.
    pub fn load_pages(&self, tail: &Bytes) -> Result<()> {
        let mut readers = [(); 2].map(|()| PageReader::with_tail(&self.file, tail.clone()));
        self.filter.fill(&mut readers[0])?;
        self.index.fill(|page| self.outline.read_page(page, &mut readers))
    }

    pub fn summary(&self) -> &Summary {
        &self.outline.summary
    }

    /// Of each page of the index.
    pub fn first_keys(&self) -> &[Key] {
        &self.outline.first_keys
    }

    /// The page of the index that would lead to `key`.
    pub fn page_of(&self, key: Key) -> Option<usize> {
        self.first_keys().partition_point(|first| *first <= key).checked_sub(1)
    }

    pub fn index(&self, page: usize) -> Result<Cow<'_, Index>> {
        let read = || self.outline.read_page(page, &mut [(); 2].map(|()| PageReader::single(&self.file)));
        self.index.get_or_read(page, read)
    }

    /// For a scan, which needs no pieces.
    pub fn blocks(&self, page: usize) -> Result<Vec<BlockRef>> {
        match self.index.get(page) {
            Some(index) => Ok(index.blocks.clone()),
            None => self.outline.read_blocks(page, &mut PageReader::single(&self.file)),
        }
    }

    /// What the filter says, if that takes no read.
    #[inline]
    pub fn matches_in_memory(&self, signature: Signature) -> Option<bool> {
        self.filter.matches_in_memory(signature)
    }

    #[inline]
    pub fn matches(&self, signature: Signature) -> Result<bool> {
        self.filter.matches(signature, &*self.file)
    }
}
