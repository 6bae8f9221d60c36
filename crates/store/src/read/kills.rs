//! Which PUTs are superseded. Each op names the one that it replaces, so this takes no row keys.

use std::sync::Arc;

use bucketsync_model::{Era, OpId};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use roaring::RoaringTreemap;

use super::view::{STEP_PAGES, pages_between};
use crate::disk::page::{Entry, Page};
use crate::disk::segment::Stored;
use crate::error::Result;
use crate::{BucketKey, Store};

/// The ids that a stretch of ops superseded, by the era in which they did. It takes between a bit and a
/// few bytes for each.
#[derive(Clone, Debug, Default)]
pub(crate) struct Kills(Vec<(Era, RoaringTreemap)>);

impl Kills {
    /// Takes entries in id order, and counts those above `after` through `through`.
    pub fn add<'a>(&mut self, entries: impl IntoIterator<Item = &'a Entry>, after: OpId, through: OpId) {
        for entry in entries {
            if entry.replaces != OpId::ZERO && after < entry.id && entry.id <= through {
                self.insert(entry.id.era(), entry.replaces);
            }
        }
    }

    fn insert(&mut self, era: Era, victim: OpId) {
        match self.0.last_mut() {
            Some((last, victims)) if *last == era => drop(victims.insert(victim.0)),
            _ => self.0.push((era, RoaringTreemap::from_iter([victim.0]))),
        }
    }

    pub fn scan(&mut self, pages: &[Stored], after: OpId, through: OpId) -> Result<()> {
        for stored in pages.iter().filter(|stored| stored.page.last_op > after) {
            self.add(&Page::load(stored)?.entries, after, through);
            if stored.page.last_op >= through {
                break;
            }
        }
        Ok(())
    }

    pub fn era_of_death(&self, id: OpId) -> Option<Era> {
        let later = self.0.iter().skip_while(|(era, _)| *era < id.era());
        later.into_iter().find(|(_, victims)| victims.contains(id.0)).map(|(era, _)| *era)
    }

    pub fn len(&self) -> u64 {
        self.0.iter().map(|(_, victims)| victims.len()).sum()
    }
}

/// All that a reader must leave out.
#[derive(Debug, Default)]
pub(super) struct Dead {
    shared: Option<Arc<Kills>>,
    pub own: Kills,
}

impl Dead {
    pub fn contains(&self, id: OpId) -> bool {
        self.shared.as_deref().into_iter().chain([&self.own]).any(|kills| kills.era_of_death(id).is_some())
    }
}

/// The kills of a bucket's pages through an id. It stays true however they are rewritten.
#[derive(Default)]
struct Shared {
    through: OpId,
    kills: Arc<Kills>,
}

/// Lets the readers of a large bucket scan its unstripped pages once between them.
pub(crate) struct KillCache(Cache<String, Arc<Mutex<Shared>>>);

impl Default for KillCache {
    fn default() -> Self {
        Self(Cache::new(1024))
    }
}

impl KillCache {
    pub fn forget(&self, bucket: &str) {
        self.0.remove(bucket);
    }

    pub fn clear(&self) {
        self.0.clear();
    }
}

impl Store {
    /// The PUTs above `after` that are superseded at `through`, for a stretch too long to hold in memory.
    pub(super) fn dead_between(&self, key: &BucketKey, after: OpId, through: OpId) -> Result<Dead> {
        let mut dead = Dead::default();
        let mut scanned = after;
        if self.unstripped(key, after, through).0.len() > STEP_PAGES {
            let cache = &self.kill_cache.0;
            let Ok(shared) =
                cache.get_or_insert_with(key.name(), || Ok::<_, std::convert::Infallible>(Arc::default()));
            let mut shared = shared.lock();
            if shared.through <= through {
                let (mut pages, from, _) = self.unstripped(key, shared.through, through);
                pages.pop_if(|stored| stored.page.last_op > through);
                if let Some(last) = pages.last() {
                    Arc::make_mut(&mut shared.kills).scan(&pages, from, last.page.last_op)?;
                    shared.through = last.page.last_op;
                }
                (dead.shared, scanned) = (Some(shared.kills.clone()), after.max(shared.through));
            }
        }
        let (pages, from, tail) = self.unstripped(key, scanned, through);
        dead.own.scan(&pages, from, through)?;
        dead.own.add(&tail, from, through);
        Ok(dead)
    }

    /// The pages and tail entries whose kills compaction has not carried out, and the id after which they start.
    fn unstripped(&self, key: &BucketKey, after: OpId, through: OpId) -> (Vec<Stored>, OpId, Vec<Entry>) {
        let state = self.state.read();
        let Some(bucket) = state.bucket(key) else { return Default::default() };
        let from = after.max(bucket.horizons.stripped);
        let pages =
            pages_between(&bucket.pages, from, through).iter().map(|page| state.segments.locate(*page));
        let tail = bucket.tail_between(from, through).into_iter().flat_map(|(_, ops)| ops);
        (pages.collect(), from, tail.map(|(entry, _)| *entry).collect())
    }
}
