//! Writes a segment, from records in key order.

use std::sync::Arc;

use bucketsync_model::filter::{Filter, Signature};

use super::block::BlockBuilder;
use super::files::{Draft, Files, Urgency};
use super::footer::{BlockRef, Index, Outline, Summary};
use super::page::Weight;
use super::page_builder::{Built, PageBuilder};
use super::record::{BucketRecord, Header, Pages, put_table_row};
use super::segment::Segment;
use crate::error::Result;
use crate::key::{Key, Seed};

/// Each block costs 24 bytes of memory, and a bucket that is in no group costs its reader a whole one.
const LEAST_BLOCK_BYTES: usize = 8 << 10;
/// A group stays in one block up to this size. So do the records of one key, whatever their size.
pub(super) const MOST_BLOCK_BYTES: usize = 256 << 10;
/// A larger page lies outside its block, so that it is read only when it is needed.
const MOST_INLINE_BYTES: usize = 12 << 10;
/// Writes are whole multiples of this, so that the kernel can cache each in a few large pages.
const WRITE_BYTES: usize = 512 << 10;

/// Whether a run gets a filter of its names.
#[derive(Clone, Copy)]
pub enum Level {
    Upper(Seed),
    Bottom,
}

/// Dropping it deletes what it wrote.
pub struct SegmentWriter {
    draft: Draft,
    urgency: Urgency,
    level: Level,
    summary: Summary,
    index: Index,
    signatures: Vec<Signature>,
    unwritten: Vec<u8>,
    block: BlockBuilder,
    /// The first and the last key of the open block.
    keys: (Key, Key),
    last_name: Vec<u8>,
    /// The pages of the record in hand that have been written, and what they hold.
    table: Vec<u8>,
    weight: Weight,
    may_kill: bool,
    record: Vec<u8>,
}

impl SegmentWriter {
    pub fn new(files: &Arc<Files>, level: Level, urgency: Urgency) -> Result<Self> {
        Ok(Self {
            draft: files.create("run")?,
            urgency,
            level,
            summary: Summary::default(),
            index: Index::default(),
            signatures: Vec::new(),
            unwritten: Vec::with_capacity(WRITE_BYTES + MOST_BLOCK_BYTES),
            block: BlockBuilder::default(),
            keys: Default::default(),
            last_name: Vec::new(),
            table: Vec::new(),
            weight: Weight::default(),
            may_kill: false,
            record: Vec::new(),
        })
    }

    /// Adds the builder's page to the record in hand, and has it begin the next.
    pub fn page_of(&mut self, builder: &mut PageBuilder) -> Result<()> {
        let page = builder.finish();
        let (added, end) = (self.page(&page), page.end);
        builder.begin(end);
        added
    }

    fn page(&mut self, page: &Built) -> Result<()> {
        let offset = self.offset();
        put_table_row(&mut self.table, page, offset);
        page.sections.iter().for_each(|section| self.unwritten.extend_from_slice(section));
        self.weight += page.weight;
        self.may_kill |= page.may_kill;
        self.write_if_full()
    }

    /// Ends the record in hand with its `last` page, which may cover no ops. It fills in what the pages tell of
    /// `header`.
    pub fn record(&mut self, key: Key, name: &[u8], mut header: Header, last: &Built) -> Result<()> {
        assert_eq!(last.end, header.end(), "a record's pages end at its head");
        let len: usize = last.sections.iter().map(|section| section.len()).sum();
        let is_inline = self.table.is_empty() && len <= MOST_INLINE_BYTES;
        if is_inline {
            (self.weight, self.may_kill) = (last.weight, last.may_kill);
        } else if last.end.id > last.start.id {
            self.page(last)?;
        }
        (header.weight, header.may_kill) =
            (std::mem::take(&mut self.weight), std::mem::take(&mut self.may_kill));
        let mut record = std::mem::take(&mut self.record);
        record.clear();
        header.encode(
            name,
            if is_inline { Pages::Inline(last) } else { Pages::Table(&self.table) },
            &mut record,
        );
        self.table.clear();
        let added = self.add(key, name, &header, &record);
        self.record = record;
        added
    }

    /// Adds an inline record as it is.
    pub fn copy(&mut self, key: Key, record: &BucketRecord) -> Result<()> {
        assert!(record.is_inline(), "its pages would be left behind");
        self.add(key, record.name(), &record.header, &record.encoded)
    }

    fn add(&mut self, key: Key, name: &[u8], header: &Header, record: &[u8]) -> Result<()> {
        let (last_key, len) = (self.keys.1, self.block.len());
        let is_in_order = (key, name) > (last_key, &self.last_name[..]);
        assert!(is_in_order, "records come in order of key and name, and each bucket once");
        name.clone_into(&mut self.last_name);
        let continues_group = key.is_read_with(last_key);
        if key != last_key && len >= if continues_group { MOST_BLOCK_BYTES } else { LEAST_BLOCK_BYTES } {
            self.end_block();
        }
        self.keys = (if self.block.len() == 0 { key } else { self.keys.0 }, key);
        self.block.add(key, name, record);
        self.summary.add(name, header);
        if let Level::Upper(seed) = self.level {
            self.signatures.push(Signature::of(seed.hash(name)));
        }
        self.write_if_full()
    }

    fn end_block(&mut self) {
        if self.block.len() > 0 {
            let offset = self.offset();
            self.block.finish(offset, &mut self.unwritten, &mut self.index.pieces);
            let len = (self.offset() - offset) as u32;
            self.index.blocks.push(BlockRef { first_key: self.keys.0, offset, len });
        }
    }

    pub fn bytes(&self) -> u64 {
        self.offset() + self.block.len() as u64
    }

    fn offset(&self) -> u64 {
        self.draft.len() + self.unwritten.len() as u64
    }

    fn write_if_full(&mut self) -> Result<()> {
        if self.unwritten.len() >= WRITE_BYTES {
            let len = self.unwritten.len() / WRITE_BYTES * WRITE_BYTES;
            self.draft.append(&self.unwritten[..len], self.urgency)?;
            self.unwritten.drain(..len);
        }
        Ok(())
    }

    /// `None` if it got no record.
    pub fn finish(mut self) -> Result<Option<Arc<Segment>>> {
        if self.summary.records == 0 {
            return Ok(None);
        }
        self.end_block();
        let mut filter = Filter::with_room_for(self.signatures.len() as u64);
        self.signatures.iter().for_each(|signature| filter.insert(*signature));
        let offset = self.offset();
        let (footer, outline) = Outline::encode(self.summary, &filter, &self.index, offset);
        self.unwritten.extend_from_slice(&footer);
        self.draft.append(&self.unwritten, self.urgency)?;
        Ok(Some(Arc::new(Segment::new(outline, self.draft.finish()?, &footer.into())?)))
    }
}

/// Writes records that come in key order as one new run for each of their lanes.
pub struct LaneWriter {
    files: Arc<Files>,
    seed: Seed,
    open: Option<(usize, SegmentWriter)>,
    runs: Vec<(usize, Arc<Segment>)>,
}

impl LaneWriter {
    pub fn new(files: &Arc<Files>, seed: Seed) -> Self {
        Self { files: files.clone(), seed, open: None, runs: Vec::new() }
    }

    pub fn writer_for(&mut self, key: Key) -> Result<&mut SegmentWriter> {
        if self.open.as_ref().is_none_or(|(lane, _)| *lane != key.lane()) {
            self.close()?;
            self.open =
                Some((key.lane(), SegmentWriter::new(&self.files, Level::Upper(self.seed), Urgency::Flush)?));
        }
        Ok(&mut self.open.as_mut().expect("it was just opened").1)
    }

    fn close(&mut self) -> Result<()> {
        if let Some((lane, writer)) = self.open.take() {
            self.runs.extend(writer.finish()?.map(|run| (lane, run)));
        }
        Ok(())
    }

    /// Each run with its lane.
    pub fn finish(mut self) -> Result<Vec<(usize, Arc<Segment>)>> {
        self.close()?;
        Ok(self.runs)
    }
}
