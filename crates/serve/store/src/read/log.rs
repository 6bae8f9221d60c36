//! One bucket's ops, across the runs and the memtables. Pages are found by id, so a boundary that compaction has moved
//! means nothing to the caller.

use std::ops::ControlFlow;
use std::sync::Arc;

use bucketsync_model::{Checksum, OpId};
use smallvec::SmallVec;

use super::Prefetched;
use crate::BucketKey;
use crate::disk::files::Urgency;
use crate::disk::page::{Entry, Page, PageRef, Part, Point};
use crate::disk::record::{BucketRecord, Horizons};
use crate::error::{Error, Result};
use crate::memtable::{Memtable, TailOp};
use crate::tree::{Layer, Layers};

/// Bounds one step of a reader.
const STEP_PAGES: usize = 16;
/// Up to this size, reading a page's rows with its directory costs less than a second read may.
const READ_ROWS_AHEAD: usize = 64 << 10;

pub(crate) struct BucketLog<'a> {
    pub key: &'a BucketKey,
    records: Vec<BucketRecord>,
    /// The ops in these follow `tail_start`.
    memtables: &'a [Arc<Layer>],
    tail_start: Point,
}

/// The first pages of a range of ids.
pub(crate) struct Stretch<'a> {
    stored: SmallVec<[Unread<'a>; 4]>,
    /// What follows `stored`.
    tail: Option<Box<Page>>,
    /// Whether it reaches the end of the range.
    pub is_whole: bool,
}

enum Unread<'a> {
    /// With the point that it follows.
    Inline(&'a BucketRecord, Point),
    Listed(Box<PageRef>),
}

impl Stretch<'_> {
    pub fn len(&self) -> usize {
        self.stored.len() + usize::from(self.tail.is_some())
    }

    pub fn pages(self) -> impl Iterator<Item = Result<Page>> {
        let load = |page| match page {
            Unread::Inline(record, start) => record.inline_page(start),
            Unread::Listed(page) => {
                let is_small = page.sections[Part::Rows as usize].len() <= READ_ROWS_AHEAD;
                page.load(if is_small { Part::Rows } else { Part::Directory }, Urgency::Tablet)
            }
        };
        self.stored.into_iter().map(load).chain(self.tail.into_iter().map(|tail| Ok(*tail)))
    }
}

impl<'a> BucketLog<'a> {
    /// All of it. This may read the disk.
    pub fn whole(layers: &'a Layers, key: &'a BucketKey, prefetched: &Prefetched) -> Result<Self> {
        let records = prefetched.records(&layers.version, key)?;
        let tail_start = records.iter().fold(Point::default(), |start, record| record.end(start));
        Ok(Self { key, records, memtables: layers.unflushed(), tail_start })
    }

    /// The ops after a known point, if the memtables can tell that they hold them all.
    pub fn recent(layers: &'a Layers, key: &'a BucketKey, from: Point) -> Option<Self> {
        let mut last_seen = None;
        for (at, layer) in layers.memtables.iter().enumerate() {
            let memtable = layer.table.read();
            let Some(tail) = memtable.tail(key.hash, key.name()) else { continue };
            let before = tail.through(from.id);
            last_seen = before.last().map(|op| op.entry.id).or(tail.previous).or(last_seen);
            if before.len() < tail.ops.len() {
                let sum = from.sum - before.last().map_or(Checksum(0), |op| op.entry.sum);
                let (memtables, tail_start) = (&layers.memtables[at..], Point { id: from.id, sum });
                return (last_seen == Some(from.id)).then(|| Self {
                    key,
                    records: Vec::new(),
                    memtables,
                    tail_start,
                });
            }
        }
        None
    }

    /// Oldest first, each with the point that it follows.
    pub fn records(&self) -> impl Iterator<Item = (Point, &BucketRecord)> {
        let mut end = Point::default();
        self.records.iter().map(move |record| {
            let start = end;
            end = record.end(start);
            (start, record)
        })
    }

    pub fn has_rows_of(&self, checkpoint: OpId) -> bool {
        self.records.iter().all(|record| record.header.horizons.has_rows_of(checkpoint))
    }

    /// For what has been folded, which only the oldest record can have been.
    pub fn horizons(&self) -> &Horizons {
        static NONE: Horizons = Horizons::NONE;
        self.records.first().map_or(&NONE, |record| &record.header.horizons)
    }

    /// `None` if the bucket has no op after `after`.
    pub fn stretch(&self, after: OpId, through: OpId, page_bytes: usize) -> Result<Option<Stretch<'_>>> {
        let mut stretch = Stretch { stored: SmallVec::new(), tail: None, is_whole: false };
        for (start, record) in self.records().filter(|(_, record)| record.header.end().id > after) {
            // Returns whether the stretch ends with that page.
            let mut add = |page, end: Point| {
                stretch.stored.push(page);
                stretch.is_whole = end.id >= through;
                stretch.is_whole || stretch.stored.len() == STEP_PAGES
            };
            if record.is_inline() {
                if add(Unread::Inline(record, start), record.header.end()) {
                    return Ok(Some(stretch));
                }
                continue;
            }
            for page in record.pages(start, after) {
                let page = Box::new(page?);
                let end = page.end;
                if add(Unread::Listed(page), end) {
                    return Ok(Some(stretch));
                }
            }
        }
        let (mut start, mut entries, mut rows, mut bytes) = (None, Vec::new(), Vec::new(), 0);
        self.visit_tail(after, through, |before, entry, memtable, op| {
            start.get_or_insert(before);
            entries.push(entry);
            rows.push(memtable.shared_row(op));
            bytes += entry.row_len as usize;
            if bytes < page_bytes { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        stretch.tail = start.map(|start| Box::new(Page::of_tail(start, entries, rows)));
        stretch.is_whole = stretch.tail.as_ref().is_some_and(|tail| tail.end.id >= through);
        Ok((stretch.tail.is_some() || !stretch.stored.is_empty()).then_some(stretch))
    }

    /// The ids of the bucket's first and last op in each memtable. No lock is held between two of them.
    pub fn tails(&self) -> impl Iterator<Item = (OpId, OpId)> {
        self.memtables.iter().filter_map(|layer| {
            let memtable = layer.table.read();
            let ops = &memtable.tail(self.key.hash, self.key.name())?.ops;
            Some((ops.first()?.entry.id, ops.last()?.entry.id))
        })
    }

    /// Visits the memtables' ops above `after` through `through`, each with the point before it.
    pub fn visit_tail(
        &self,
        after: OpId,
        through: OpId,
        mut visit: impl FnMut(Point, Entry, &Memtable, &TailOp) -> ControlFlow<()>,
    ) {
        let mut start = self.tail_start;
        for layer in self.memtables {
            let memtable = layer.table.read();
            let Some(tail) = memtable.tail(self.key.hash, self.key.name()) else { continue };
            let point = |op: &TailOp| Point { id: op.entry.id, sum: start.sum + op.entry.sum };
            let passed = tail.through(after);
            let mut before = passed.last().map_or(start, point);
            for op in tail.through(through).iter().skip(passed.len()) {
                let entry = Entry { sum: point(op).sum, ..op.entry };
                if visit(std::mem::replace(&mut before, entry.point()), entry, &memtable, op).is_break() {
                    return;
                }
            }
            start = tail.ops.last().map_or(start, point);
        }
    }
}

/// Checks that no ops lie between `reached` and the page, and that the two agree on the checksum there.
pub(crate) fn adjoin(bucket: &str, reached: Point, page: &Page) -> Result<()> {
    if page.start.id < reached.id || page.start == reached {
        return Ok(());
    }
    Err(Error::Damaged(format!(
        "the pages of {bucket} do not adjoin: {reached:?} is followed by {:?}",
        page.start
    )))
}
