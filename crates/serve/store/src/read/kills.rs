//! Which PUTs are superseded. Each op names the one that it replaces, so this takes no row keys.
//!
//! Tablets aim at different checkpoints, yet must not each hold a set as large as the bucket. So a set is made of
//! [pieces](KillSets) that they share. A piece comes from one record or one memtable: a merge hands what an op replaces on to a
//! later op, so pieces of the same ids from before and after a merge would not add up.

use std::ops::ControlFlow;
use std::sync::Arc;

use bucketsync_model::OpId;
use roaring::RoaringTreemap;
use smallvec::SmallVec;

use super::kill_sets::{Charge, KillSet, KillSets, Source, Span};
use super::log::BucketLog;
use crate::disk::files::Urgency;
use crate::disk::page::{Entry, Page, Part, Point};
use crate::disk::record::BucketRecord;
use crate::error::Result;

/// The ids of the shortest piece. A reader keeps no more victims than this to itself without a charge.
const LEAST_PIECE: u64 = 64;
/// A short stretch of small rows can have more, and its readers then share pieces too.
const MOST_PRIVATE: usize = 2048;

/// The stored PUTs above one id that are superseded at another. Compaction only removes rows, so it stays true.
#[derive(Clone, Debug, Default)]
pub(crate) struct Dead {
    /// Sorted. For a short stretch, this is far quicker to make than bitmaps.
    few: SmallVec<[OpId; 8]>,
    many: Vec<Arc<KillSet>>,
    _charge_for_few: Option<Arc<Charge>>,
}

fn victim(entry: &Entry, (after, through): Span) -> Option<OpId> {
    (entry.kills() && entry.id > after && entry.id <= through).then_some(entry.replaces)
}

impl Dead {
    /// For a stretch that lies within `pages`. None if it takes a [scan](Dead::scan) all the same.
    pub fn among(pages: &[Page], sets: &KillSets, after: OpId, through: OpId) -> Option<Self> {
        let mut dead = Self::default();
        for page in pages {
            let victims = page.entries.iter().filter_map(|entry| victim(entry, (after, through)));
            victims.filter(|&id| id > after).for_each(|id| dead.few.push(id));
        }
        (dead.few.len() <= MOST_PRIVATE).then(|| dead.sealed(sets))
    }

    /// For a stretch too long to hold in memory. `imports` is that of the log's layers.
    pub fn scan(log: &BucketLog, sets: &KillSets, imports: u64, after: OpId, through: OpId) -> Result<Self> {
        let mut dead = Self::default();
        for (start, record) in log.records().filter(|(_, record)| record.header.may_kill) {
            let (end, victims) = (record.header.end().id, |span, add: &mut dyn FnMut(OpId)| {
                victims_in(record, start, span, add)
            });
            if record.is_inline() {
                victims((after, through), &mut |id| dead.few.push(id))?;
            } else if end > after {
                let source = Source::Record { file: record.file.serial, last: end };
                dead.add(
                    sets,
                    source,
                    (after.max(start.id), through),
                    (end <= through).then_some(end),
                    victims,
                )?;
            }
        }
        for (first, last) in log.tails().filter(|&(_, last)| last > after) {
            let before = OpId(first.0 - 1);
            let victims = |(after, through): Span, add: &mut dyn FnMut(OpId)| {
                let span = (after.max(before), through.min(last));
                log.visit_tail(span.0, span.1, |_, entry, _, _| {
                    victim(&entry, span).into_iter().for_each(&mut *add);
                    ControlFlow::Continue(())
                });
                Ok(())
            };
            // A tail may still grow, unless the bucket has a later op.
            dead.add(
                sets,
                Source::Tail { imports, first },
                (after.max(before), through),
                (last < through).then_some(last),
                victims,
            )?;
        }
        Ok(dead.sealed(sets))
    }

    /// Adds at least the victims of a source's ops in the span. Unless it takes the whole source, each set bit of the span's end
    /// stands for one piece, as in a Fenwick tree. So readers whose checkpoints are near have the same long pieces.
    fn add(
        &mut self,
        sets: &KillSets,
        source: Source,
        (after, through): Span,
        whole_through: Option<OpId>,
        victims: impl Fn(Span, &mut dyn FnMut(OpId)) -> Result<()>,
    ) -> Result<()> {
        let mut add_piece = |span: Span| {
            let set = sets.shared((source, span), || {
                let mut ids = RoaringTreemap::new();
                victims(span, &mut |id| _ = ids.insert(id.0)).map(|()| ids)
            });
            set.map(|set| self.many.extend((!set.ids.is_empty()).then_some(set)))
        };
        if let Some(last) = whole_through {
            return add_piece((OpId::ZERO, last));
        }
        let aligned = through.0 / LEAST_PIECE * LEAST_PIECE;
        let mut end = aligned;
        while end > after.0 {
            let start = end & (end - 1);
            add_piece((OpId(start), OpId(end)))?;
            end = start;
        }
        victims((OpId(aligned), through), &mut |id| self.few.push(id))
    }

    fn sealed(mut self, sets: &KillSets) -> Self {
        self.few.sort_unstable();
        if self.few.len() as u64 > LEAST_PIECE {
            self._charge_for_few = Some(sets.charge(self.few.capacity() * size_of::<OpId>()).into());
        }
        self
    }

    #[inline]
    pub fn contains(&self, id: OpId) -> bool {
        self.few.binary_search(&id).is_ok() || self.many.iter().any(|set| set.ids.contains(id.0))
    }
}

fn victims_in(record: &BucketRecord, start: Point, span: Span, add: &mut dyn FnMut(OpId)) -> Result<()> {
    for page in record.pages(start, span.0) {
        let page = page?;
        if page.start.id >= span.1 {
            break;
        }
        if page.may_kill {
            let page = page.load(Part::Directory, Urgency::Tablet)?;
            page.entries.iter().filter_map(|entry| victim(entry, span)).for_each(&mut *add);
        }
    }
    Ok(())
}
