//! Indexes that are read a page at a time: block indexes, filters and tables that grow with the data.
//!
//! Such a file ends with an *outline*, which says where its pages are, so opening it takes one small read.
//!
//! ```text
//! … | outline, as a frame | its length | MAGIC
//! ```
//!
//! Pages stay in memory while [there is room](IndexMemory). Any other is read from the page cache each time that it is
//! needed. Nothing is evicted: keys are hashes, so all of an index's pages are about equally popular.

use std::borrow::Cow;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bucketsync_model::codec::{Malformed, Reader, put_varint};
use bucketsync_model::filter::Signature;
use bytes::Bytes;

use crate::frame;

/// Of an array of [`Words`].
pub const PAGE_WORDS: usize = 512;
pub const PAGE_BYTES: usize = 8 * PAGE_WORDS;

const MAGIC: [u8; 8] = *b"\xffoutline";
const READ_AHEAD_BYTES: u64 = 512 << 10;

/// A write-once file with pages in it. Its owner says how it is read, and what its errors are.
pub trait PagedFile {
    type Error;

    fn size(&self) -> u64;
    fn read_pages(&self, offset: u64, len: usize) -> Result<Bytes, Self::Error>;
    fn damaged(&self, damage: Malformed) -> Self::Error;
}

/// Some bytes of a file, and their CRC.
#[derive(Clone, Copy, Debug, Default)]
pub struct Span {
    pub offset: u64,
    pub len: u32,
    pub crc: u32,
}

impl Span {
    pub fn of(bytes: &[u8], offset: u64) -> Self {
        Self { offset, len: bytes.len() as u32, crc: crc32fast::hash(bytes) }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.offset);
        put_varint(out, self.len.into());
        out.extend_from_slice(&self.crc.to_le_bytes());
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { offset: reader.varint()?, len: reader.varint32()?, crc: reader.u32()? })
    }
}

/// Reads pages, and keeps what it read last for the next.
pub struct PageReader<'a, F> {
    pub file: &'a F,
    least_bytes: u64,
    offset: u64,
    bytes: Bytes,
}

impl<'a, F: PagedFile> PageReader<'a, F> {
    pub fn single(file: &'a F) -> Self {
        Self { file, least_bytes: 0, offset: 0, bytes: Bytes::new() }
    }

    pub fn sequential(file: &'a F) -> Self {
        Self { least_bytes: READ_AHEAD_BYTES, ..Self::single(file) }
    }

    /// For a file that is known to end with these bytes.
    pub fn with_tail(file: &'a F, bytes: Bytes) -> Self {
        Self { offset: file.size() - bytes.len() as u64, bytes, ..Self::sequential(file) }
    }

    pub fn read(&mut self, span: Span) -> Result<&[u8], F::Error> {
        let file = self.file;
        let bytes = self.read_unchecked(span.offset, span.len.into())?;
        let is_sound = crc32fast::hash(bytes) == span.crc;
        is_sound.then_some(bytes).ok_or_else(|| file.damaged(Malformed("a page of an index fails its CRC")))
    }

    pub fn read_unchecked(&mut self, offset: u64, len: u64) -> Result<&[u8], F::Error> {
        if len == 0 {
            return Ok(&[]);
        }
        if offset < self.offset || offset.saturating_add(len) > self.offset + self.bytes.len() as u64 {
            let wanted = len.max(self.least_bytes.min(self.file.size().saturating_sub(offset)));
            (self.bytes, self.offset) = (self.file.read_pages(offset, wanted as usize)?, offset);
        }
        Ok(&self.bytes[(offset - self.offset) as usize..][..len as usize])
    }
}

pub fn put_outline(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    put_frame(out, write);
    out.extend_from_slice(&((out.len() - start) as u32).to_le_bytes());
    out.extend_from_slice(&MAGIC);
}

pub fn put_frame(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let framed = frame::append(out, |out| {
        write(out);
        Ok(())
    });
    framed.expect("an index is far smaller than its file");
}

/// The outline that ends `after` bytes before the file does. Release 0.3 wrote none.
pub fn read_outline<F: PagedFile>(
    reader: &mut PageReader<F>,
    after: u64,
) -> Result<Option<Vec<u8>>, F::Error> {
    let file = reader.file;
    let Some(end) = file.size().checked_sub(after + 12) else { return Ok(None) };
    let mut trailer = Reader(reader.read_unchecked(end, 12)?);
    let len = u64::from(trailer.u32().map_err(|damage| file.damaged(damage))?);
    if trailer.0 != MAGIC {
        return Ok(None);
    }
    match frame::split(reader.read_unchecked(end.saturating_sub(len), len)?) {
        Ok((body, [])) => Ok(Some(body.to_vec())),
        _ => Err(file.damaged(Malformed("its outline fails its CRC"))),
    }
}

/// The memory that the pages of some files take, and may take.
#[derive(Default)]
pub struct IndexMemory {
    limit: AtomicUsize,
    held: AtomicUsize,
}

impl IndexMemory {
    pub fn set_limit(&self, bytes: u64) {
        self.limit.store(bytes as usize, Relaxed);
    }

    pub fn bytes(&self) -> usize {
        self.held.load(Relaxed)
    }
}

/// How many quarters of the memory an index may fill.
#[derive(Clone, Copy)]
pub enum Priority {
    /// A search tries every run's filter, and only then a few pages of anything else.
    Filter = 4,
    Other = 3,
}

pub trait Page: Clone {
    fn bytes(&self) -> usize;
}

/// Those of an index's pages that are in memory.
pub struct Resident<P> {
    pages: Box<[OnceLock<P>]>,
    /// Of those that are set.
    count: AtomicUsize,
    bytes: AtomicUsize,
    memory: Arc<IndexMemory>,
    priority: Priority,
}

impl<P: Page> Resident<P> {
    pub fn new(pages: usize, memory: &Arc<IndexMemory>, priority: Priority) -> Self {
        let pages = (0..pages).map(|_| OnceLock::new()).collect();
        Self { pages, count: 0.into(), bytes: 0.into(), memory: memory.clone(), priority }
    }

    #[inline]
    pub fn get(&self, number: usize) -> Option<&P> {
        self.pages[number].get()
    }

    #[inline]
    pub fn get_or_read<E>(
        &self,
        number: usize,
        read: impl FnOnce() -> Result<P, E>,
    ) -> Result<Cow<'_, P>, E> {
        self.get(number).map_or_else(|| Ok(self.offer(number, read()?)), |page| Ok(Cow::Borrowed(page)))
    }

    fn offer(&self, number: usize, page: P) -> Cow<'_, P> {
        if self.room() < page.bytes() {
            return Cow::Owned(page);
        }
        Cow::Borrowed(self.pages[number].get_or_init(|| {
            self.memory.held.fetch_add(page.bytes(), Relaxed);
            self.bytes.fetch_add(page.bytes(), Relaxed);
            self.count.fetch_add(1, Relaxed);
            page
        }))
    }

    fn room(&self) -> usize {
        (self.memory.limit.load(Relaxed) / 4 * self.priority as usize).saturating_sub(self.memory.bytes())
    }

    /// The other pages in order, while there is room for them.
    pub fn wanted(&self) -> impl Iterator<Item = usize> {
        let len = if self.count.load(Relaxed) < self.pages.len() { self.pages.len() } else { 0 };
        (0..len).take_while(|_| self.room() >= 4 * PAGE_BYTES).filter(|&number| self.get(number).is_none())
    }

    /// Reads the pages that are [wanted](Self::wanted).
    pub fn fill<E>(&self, mut read: impl FnMut(usize) -> Result<P, E>) -> Result<(), E> {
        for number in self.wanted() {
            if let Cow::Owned(_) = self.offer(number, read(number)?) {
                break;
            }
        }
        Ok(())
    }
}

impl<P> Drop for Resident<P> {
    fn drop(&mut self) {
        self.memory.held.fetch_sub(*self.bytes.get_mut(), Relaxed);
    }
}

impl Page for Box<[u64]> {
    fn bytes(&self) -> usize {
        size_of_val(&self[..])
    }
}

/// Where an array of 64-bit words lies in its file.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct WordsOutline {
    pub offset: u64,
    pub len: usize,
    /// By page.
    crcs: Vec<u32>,
}

impl WordsOutline {
    pub fn at(offset: u64) -> Self {
        Self { offset, ..Self::default() }
    }

    /// Only the last may be short.
    pub fn add_page(&mut self, bytes: &[u8]) {
        self.len += bytes.len() / 8;
        self.crcs.push(crc32fast::hash(bytes));
    }

    pub fn pages(&self) -> usize {
        self.crcs.len()
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.offset);
        put_varint(out, self.len as u64);
        out.extend(self.crcs.iter().flat_map(|crc| crc.to_le_bytes()));
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let (offset, len) = (reader.varint()?, reader.varint32()? as usize);
        let crcs = (0..len.div_ceil(PAGE_WORDS)).map(|_| reader.u32()).collect::<Result<_, _>>()?;
        Ok(Self { offset, len, crcs })
    }

    pub fn span(&self, page: usize) -> Span {
        let offset = self.offset.saturating_add((page * PAGE_BYTES) as u64);
        Span { offset, len: PAGE_BYTES.min(8 * self.len - page * PAGE_BYTES) as u32, crc: self.crcs[page] }
    }

    pub fn read<F: PagedFile>(
        &self,
        page: usize,
        reader: &mut PageReader<F>,
    ) -> Result<Box<[u64]>, F::Error> {
        let bytes = reader.read(self.span(page))?;
        Ok(bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)).collect())
    }
}

/// An array of 64-bit words in a file.
pub struct Words {
    pub outline: WordsOutline,
    pub resident: Resident<Box<[u64]>>,
}

impl Words {
    pub fn new(outline: WordsOutline, memory: &Arc<IndexMemory>, priority: Priority) -> Self {
        Self { resident: Resident::new(outline.pages(), memory, priority), outline }
    }

    #[inline]
    pub fn with_page<F: PagedFile, T>(
        &self,
        page: usize,
        file: &F,
        visit: impl FnOnce(&[u64]) -> T,
    ) -> Result<T, F::Error> {
        Ok(visit(
            &self.resident.get_or_read(page, || self.outline.read(page, &mut PageReader::single(file)))?,
        ))
    }

    /// What these words say of a key as a [filter](bucketsync_model::filter), if that takes no read.
    #[inline]
    pub fn matches_in_memory(&self, signature: Signature) -> Option<bool> {
        let Some(word) = signature.word_among(self.outline.len) else { return Some(true) };
        self.resident.get(word / PAGE_WORDS).map(|page| signature.is_in(page[word % PAGE_WORDS]))
    }

    #[inline]
    pub fn matches<F: PagedFile>(&self, signature: Signature, file: &F) -> Result<bool, F::Error> {
        let Some(word) = signature.word_among(self.outline.len) else { return Ok(true) };
        self.with_page(word / PAGE_WORDS, file, |page| signature.is_in(page[word % PAGE_WORDS]))
    }

    pub fn fill<F: PagedFile>(&self, reader: &mut PageReader<F>) -> Result<(), F::Error> {
        self.resident.fill(|page| self.outline.read(page, reader))
    }
}
