//! Which PUTs are superseded. Each op names the one that it replaces, so this takes no row keys.

use std::ops::ControlFlow;
use std::sync::Arc;

use bucketsync_model::OpId;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use roaring::RoaringTreemap;
use smallvec::SmallVec;

use super::log::BucketLog;
use crate::disk::files::Urgency;
use crate::disk::page::{Entry, Page, Part, Point};
use crate::disk::record::BucketRecord;
use crate::error::Result;

/// The stored PUTs above one id that are superseded at another. Compaction only removes rows, so it stays true.
#[derive(Clone, Debug, Default)]
pub(crate) struct Dead {
    /// Sorted. For a short stretch, this is far quicker to make than bitmaps.
    few: SmallVec<[OpId; 8]>,
    many: Vec<Arc<RoaringTreemap>>,
}

fn victim(entry: &Entry, after: OpId, through: OpId) -> Option<OpId> {
    (entry.replaces > after && entry.id <= through).then_some(entry.replaces)
}

impl Dead {
    /// For a stretch that lies within `pages`.
    pub fn among(pages: &[Page], after: OpId, through: OpId) -> Self {
        let mut few = SmallVec::new();
        for page in pages {
            page.entries.iter().filter_map(|entry| victim(entry, after, through)).for_each(|id| few.push(id));
        }
        few.sort_unstable();
        Self { few, many: Vec::new() }
    }

    /// For a stretch too long to hold in memory. It takes between a bit and a few bytes for each.
    pub fn scan(log: &BucketLog, after: OpId, through: OpId) -> Result<Self> {
        let (mut many, mut own) = (Vec::new(), RoaringTreemap::new());
        for (start, record) in log.records().filter(|(_, record)| record.header.may_kill) {
            if record.is_inline() || record.header.end().id > through {
                add_victims(record, start, after, through, &mut own)?;
            } else if record.header.end().id > after {
                many.push(record.file.files.kills.of(record, start)?);
            }
        }
        log.visit_tail(after, through, |_, entry, _, _| {
            own.extend(victim(&entry, after, through).map(|id| id.0));
            ControlFlow::Continue(())
        });
        many.extend((!own.is_empty()).then(|| own.into()));
        Ok(Self { few: SmallVec::new(), many })
    }

    #[inline]
    pub fn contains(&self, id: OpId) -> bool {
        self.few.binary_search(&id).is_ok() || self.many.iter().any(|victims| victims.contains(id.0))
    }
}

fn add_victims(
    record: &BucketRecord,
    start: Point,
    after: OpId,
    through: OpId,
    into: &mut RoaringTreemap,
) -> Result<()> {
    for page in record.pages(start, after) {
        let page = page?;
        if page.start.id >= through {
            break;
        }
        if page.may_kill {
            let page = page.load(Part::Directory, Urgency::Tablet)?;
            into.extend(page.entries.iter().filter_map(|entry| victim(entry, after, through)).map(|id| id.0));
        }
    }
    Ok(())
}

/// A file's serial number, and the last op of a record in it.
type Address = (u64, OpId);

#[derive(Clone)]
struct Size;

impl Weighter<Address, Arc<RoaringTreemap>> for Size {
    fn weight(&self, _: &Address, victims: &Arc<RoaringTreemap>) -> u64 {
        victims.serialized_size() as u64 + 256
    }
}

/// Lets the readers of a large record scan it once between them.
pub(crate) struct KillCache(Cache<Address, Arc<RoaringTreemap>, Size>);

impl KillCache {
    pub fn new(bytes: u64) -> Self {
        let mut options = quick_cache::OptionsBuilder::new();
        let options = options.weight_capacity(bytes).estimated_items_capacity(256).shards(1).build();
        Self(Cache::with_options(
            options.expect("the options are complete"),
            Size,
            Default::default(),
            Default::default(),
        ))
    }

    fn of(&self, record: &BucketRecord, start: Point) -> Result<Arc<RoaringTreemap>> {
        self.0.get_or_insert_with(&(record.file.serial, record.header.end().id), || {
            let mut victims = RoaringTreemap::new();
            add_victims(record, start, OpId::ZERO, OpId::MAX, &mut victims).map(|()| victims.into())
        })
    }
}
