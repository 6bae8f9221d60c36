//! Reads several runs of one lane front to back, and brings each bucket's records together.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::block::Block;
use super::files::Urgency;
use super::footer::BlockRef;
use super::record::{BucketRecord, name_of};
use super::run::{Merged, Run, Slice};
use super::segment::Segment;
use crate::error::{At, Error, Result};
use crate::key::Key;
use crate::stand_in::{is_stand_in, stand_in};

/// Large enough to reach a cloud volume's throughput, and small enough to keep no reader waiting for long.
const MOST_AHEAD_BYTES: u64 = 512 << 10;
/// After a jump. It doubles with each read that goes on from the last.
const LEAST_AHEAD_BYTES: u64 = 32 << 10;

pub struct Scan {
    /// Oldest run first. Those that have ended are removed.
    cursors: Vec<RunCursor>,
    runs: usize,
    bytes_read: u64,
    /// The key of the last bucket.
    key: Option<Key>,
    /// If that key has a stand-in, its remaining buckets, by name. The cursors are past them.
    gathered: BTreeMap<Vec<u8>, Vec<BucketRecord>>,
}

impl Scan {
    /// Begins at the first key at or after `from`.
    ///
    /// Until it skips a record, it fails if a segment has fewer or more than its summary says.
    pub fn new(runs: &[Run], from: Key, urgency: Urgency) -> Result<Self> {
        let mut cursors = Vec::with_capacity(runs.len());
        for (number, run) in runs.iter().enumerate().filter(|(_, run)| !run.slices().is_empty()) {
            let mut cursor = RunCursor::new(run, number, run.slice_of(from).unwrap_or(0), urgency);
            cursors.extend(cursor.seek(from)?.then_some(cursor));
        }
        Ok(Self { cursors, runs: runs.len(), bytes_read: 0, key: None, gathered: BTreeMap::new() })
    }

    /// Fills `records` with the next bucket's, oldest first, but for those that a whole one hides. Returns their key.
    pub fn next(&mut self, records: &mut Vec<BucketRecord>) -> Result<Option<Key>> {
        records.clear();
        let Some(key) = self.least_key() else { return Ok(None) };
        if self.key.replace(key) != Some(key) && self.cursors.iter().any(|cursor| cursor.has_stand_in(key)) {
            self.gather(key)?;
        }
        if let Some((_, bucket)) = self.gathered.pop_first() {
            *records = bucket;
            return Ok(Some(key));
        }
        let mut first: Option<(usize, &[u8])> = None;
        for (at, cursor) in self.cursors.iter().enumerate().filter(|(_, cursor)| cursor.current().0 == key) {
            let name = name_of(cursor.current().1).at(cursor.segment.file.path())?;
            first = first.filter(|(_, least)| *least <= name).or(Some((at, name)));
        }
        let mut at = first.expect("some cursor is at the least key").0;
        while let Some((other, encoded)) = self.cursors.get(at).map(RunCursor::current) {
            let is_another =
                other != key || records.last().is_some_and(|last| name_of(encoded) != Ok(last.name()));
            if is_another || self.take(at, records)? {
                at += 1;
            }
        }
        Ok(Some(key))
    }

    /// Moves a cursor's record to its bucket's. Returns false if that was its last.
    #[inline]
    fn take(&mut self, at: usize, records: &mut Vec<BucketRecord>) -> Result<bool> {
        let cursor = &mut self.cursors[at];
        let record = BucketRecord::decode(cursor.block.share(cursor.current().1), &cursor.segment.file)?;
        if record.header.is_whole {
            records.clear();
        }
        self.bytes_read += record.stored_bytes();
        cursor.passed.iter_mut().for_each(|passed| passed.add(&record));
        records.push(record);
        cursor.index += 1;
        let has_more = cursor.settle()?;
        if !has_more {
            self.cursors.remove(at);
        }
        Ok(has_more)
    }

    /// Takes all of a key's buckets, and gives each one's records the name of its newest.
    fn gather(&mut self, key: Key) -> Result<()> {
        let mut buckets = BTreeMap::<_, Vec<_>>::new();
        while let Some(at) = self.cursors.iter().position(|cursor| cursor.current().0 == key) {
            let cursor = &self.cursors[at];
            let name = stand_in(name_of(cursor.current().1).at(cursor.segment.file.path())?);
            self.take(at, buckets.entry(name).or_default())?;
        }
        for mut records in buckets.into_values() {
            let name = records[records.len() - 1].name().to_vec();
            records[0] = records[0].renamed(&name)?;
            self.gathered.insert(name, records);
        }
        Ok(())
    }

    /// As [`Scan::next`], but skips the buckets that have none of the `keys`, which are in order. Those that are before
    /// the key that it returns are taken off.
    pub fn next_among(&mut self, keys: &mut &[Key], records: &mut Vec<BucketRecord>) -> Result<Option<Key>> {
        while let Some(&wanted) = keys.first() {
            for at in (0..self.cursors.len()).rev() {
                if !self.cursors[at].seek(wanted)? {
                    self.cursors.remove(at);
                }
            }
            match self.least_key() {
                Some(least) if least == wanted => return self.next(records),
                Some(least) => *keys = &keys[keys.partition_point(|key| *key < least)..],
                None => break,
            }
        }
        Ok(None)
    }

    /// That of the next bucket.
    pub fn least_key(&self) -> Option<Key> {
        let gathered = self.key.filter(|_| !self.gathered.is_empty());
        gathered.or_else(|| self.cursors.iter().map(|cursor| cursor.current().0).min())
    }

    /// Of the records that it has given, and those that they hid.
    pub fn bytes_read(&self) -> u64 {
        self.bytes_read
    }

    /// If the next bucket is the first in a slice of the oldest run: that slice and the later ones, and the other runs'
    /// next key.
    pub fn unread_slices(&self) -> Option<(&[Slice], Option<Key>)> {
        let (oldest, newer) = self.cursors.split_first().filter(|(oldest, _)| oldest.number == 0)?;
        let slices = &oldest.run.slices()[oldest.slice..];
        let newer_key = || newer.iter().map(|cursor| cursor.current().0).min();
        (oldest.passed.as_ref()?.records == 0 && self.gathered.is_empty()).then(|| (slices, newer_key()))
    }

    /// What it has not given of each run. It must have skipped nothing, and have given all the buckets of its last key.
    pub fn rest(&self) -> Vec<Run> {
        let mut rest = vec![Run::default(); self.runs];
        for cursor in &self.cursors {
            let (first_key, merged) = (cursor.current().0, cursor.passed.expect("nothing was skipped"));
            let first = Slice { segment: cursor.segment.clone(), first_key, merged };
            let later = cursor.run.slices()[cursor.slice + 1..].iter().cloned();
            rest[cursor.number] = [first].into_iter().chain(later).collect();
        }
        rest
    }
}

struct RunCursor {
    run: Run,
    /// Among the scan's runs.
    number: usize,
    slice: usize,
    segment: Arc<Segment>,
    /// The segment's records before this one, unless some were skipped.
    passed: Option<Merged>,
    urgency: Urgency,
    /// Of the index.
    next_page: usize,
    /// Those of the page before it.
    blocks: Vec<BlockRef>,
    next_block: usize,
    block: Block,
    index: usize,
    /// Bytes that were read ahead, and their offset.
    ahead: (u64, Bytes),
    ahead_bytes: u64,
}

impl RunCursor {
    /// It rests on a record once it has sought one.
    fn new(run: &Run, number: usize, slice: usize, urgency: Urgency) -> Self {
        let Slice { segment, merged, .. } = run.slices()[slice].clone();
        let (next_page, blocks, next_block, block, index, ahead) = Default::default();
        let (run, passed, ahead_bytes) = (run.clone(), Some(merged), MOST_AHEAD_BYTES);
        Self {
            run,
            number,
            slice,
            segment,
            passed,
            urgency,
            next_page,
            blocks,
            next_block,
            block,
            index,
            ahead,
            ahead_bytes,
        }
    }

    fn current(&self) -> (Key, &[u8]) {
        self.block.get(self.index).expect("a cursor rests on a record")
    }

    /// A key's records are all in one block.
    fn has_stand_in(&self, key: Key) -> bool {
        let mut of_key = (self.index..).map_while(|index| self.block.get(index).filter(|it| it.0 == key));
        of_key.any(|(_, encoded)| name_of(encoded).is_ok_and(is_stand_in))
    }

    /// Moves on to the first record at or after `key`, unless it is past that. Returns false at the end of the run.
    fn seek(&mut self, key: Key) -> Result<bool> {
        if self.block.get(self.index).is_some_and(|(current, _)| current >= key) {
            return Ok(true);
        }
        if let Some(slice) = self.run.slice_of(key).filter(|slice| *slice > self.slice) {
            *self = Self::new(&self.run, self.number, slice, self.urgency);
        }
        let first_key = self.run.slices()[self.slice].first_key;
        self.passed.take_if(|_| key > first_key);
        let key = key.max(first_key);
        if let Some(page) = self.segment.page_of(key).filter(|page| *page >= self.next_page) {
            self.open_page(page)?;
        }
        let number = self.blocks.partition_point(|block| block.first_key <= key).checked_sub(1);
        if let Some(number) = number.filter(|number| *number >= self.next_block) {
            (self.next_block, self.block) = (number, Block::default());
            self.settle()?;
        }
        self.index = self.block.seek(key);
        self.settle()
    }

    fn next_slice(&mut self) -> Result<bool> {
        if self.passed.is_some_and(|passed| passed.records != self.segment.summary().records) {
            return Err(Error::Damaged(format!("records are missing from {:?}", self.segment.file.path())));
        }
        if self.slice + 1 == self.run.slices().len() {
            return Ok(false);
        }
        *self = Self::new(&self.run, self.number, self.slice + 1, self.urgency);
        self.seek(Key(0))
    }

    fn open_page(&mut self, page: usize) -> Result<()> {
        (self.blocks, self.next_page, self.next_block) = (self.segment.blocks(page)?, page + 1, 0);
        Ok(())
    }

    /// Moves on to the next block if this one has ended. Returns false at the end of the run.
    fn settle(&mut self) -> Result<bool> {
        while self.block.get(self.index).is_none() {
            if self.next_block == self.blocks.len() && self.next_page < self.segment.first_keys().len() {
                self.open_page(self.next_page)?;
            }
            let (file, blocks, end_of) = (&self.segment.file, &self.blocks[self.next_block..], BlockRef::end);
            let Some(block) = blocks.first() else { return self.next_slice() };
            let (start, ahead) = &mut self.ahead;
            let read_end = *start + ahead.len() as u64;
            if block.offset < *start || end_of(block) > read_end {
                let has_jumped = block.offset > read_end + LEAST_AHEAD_BYTES;
                self.ahead_bytes =
                    if has_jumped { LEAST_AHEAD_BYTES } else { MOST_AHEAD_BYTES.min(2 * self.ahead_bytes) };
                let near =
                    blocks.iter().map(end_of).take_while(|end| *end <= block.offset + self.ahead_bytes);
                let end = near.fold(end_of(block), u64::max);
                (*start, *ahead) =
                    (block.offset, file.read(block.offset, (end - block.offset) as usize, self.urgency)?);
            }
            let bytes = ahead.slice((block.offset - *start) as usize..(end_of(block) - *start) as usize);
            (self.block, self.index) = (Block::decode(bytes, &block.extent()).at(file.path())?, 0);
            self.next_block += 1;
        }
        Ok(true)
    }
}
