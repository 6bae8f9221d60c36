//! What all of a node's sessions share.

use std::sync::Arc;

use bucketsync_rules::JsonObject;
use bucketsync_store::Store;
use bucketsync_wire::StreamRequest;

use crate::lines::LineCache;
use crate::lookup::SharedLookups;
use crate::rules::RuleCache;
use crate::stats::Counters;
use crate::{Contents, Error, Session, Stats};

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// For each tablet.
    pub buckets: usize,
    pub lookup_results: usize,
    /// For the encoded lines that tablets share.
    pub cache_bytes: u64,
}

impl Default for Limits {
    fn default() -> Self {
        let rules = bucketsync_rules::Limits::default();
        Self { buckets: rules.buckets, lookup_results: rules.lookup_results, cache_bytes: 256 << 20 }
    }
}

pub struct Hub {
    store: Arc<Store>,
    pub(crate) limits: bucketsync_rules::Limits,
    pub(crate) cache: LineCache,
    pub(crate) counters: Counters,
    pub(crate) rules: RuleCache,
    pub(crate) lookups: Arc<SharedLookups>,
}

impl Hub {
    pub fn new(store: Arc<Store>, limits: Limits) -> Arc<Self> {
        Arc::new(Self {
            lookups: SharedLookups::new(store.clone(), limits.lookup_results),
            store,
            limits: bucketsync_rules::Limits {
                buckets: limits.buckets,
                lookup_results: limits.lookup_results,
            },
            cache: LineCache::new(limits.cache_bytes),
            counters: Counters::default(),
            rules: RuleCache::default(),
        })
    }

    /// Works out the tablet's buckets at the newest checkpoint. `claims` are those of a verified token.
    pub fn open(self: &Arc<Self>, request: StreamRequest, claims: JsonObject) -> Result<Session, Error> {
        Session::open(self.clone(), request, claims)
    }

    /// What a session would send a tablet that holds nothing.
    pub fn contents(self: &Arc<Self>, request: StreamRequest, claims: JsonObject) -> Result<Contents, Error> {
        Contents::of(self.open(StreamRequest { buckets: Vec::new(), ..request }, claims)?)
    }

    pub fn store(&self) -> &Arc<Store> {
        &self.store
    }

    /// Frees the shared lines of small buckets that no tablet has been sent since the last call.
    pub fn sweep_lines(&self) {
        self.cache.sweep();
    }

    pub fn stats(&self) -> Stats {
        self.counters.stats(self.cache.bytes())
    }

    /// The memory that sessions hold between them, apart from the cache: heads of buckets, and shared lookups.
    pub fn shared_bytes(&self) -> usize {
        self.store.followed_bytes() + self.lookups.bytes()
    }
}
