//! What all of a node's sessions share.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_rules::JsonObject;
use bucketsync_store::Store;
use bucketsync_wire::StreamRequest;

use crate::alarms::Alarms;
use crate::line_batches::LineBatches;
use crate::lines::LineCache;
use crate::lookup::SharedLookups;
use crate::provenance::{History, HistoryCache};
use crate::rules::RuleCache;
use crate::stats::Counters;
use crate::waiters::Waiters;
use crate::{Contents, Error, Session, Stats, StreamTraffic};

/// A position in a request, with its bucket's prefix and without its parameters.
const POSITION_BYTES: usize = 200;
/// Line batches take one part in this many of the cache.
const LINE_BATCHES_SHARE: u64 = 8;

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

impl Limits {
    /// Room for a request that names every bucket which a tablet can be granted. Escaping may double their parameters.
    pub fn request_bytes(&self) -> usize {
        let parameters = self.of_rules().bytes();
        let positions = self.buckets.max(Self::default().buckets).saturating_mul(POSITION_BYTES);
        parameters.saturating_mul(2).saturating_add(positions)
    }

    fn of_rules(&self) -> bucketsync_rules::Limits {
        bucketsync_rules::Limits { buckets: self.buckets, lookup_results: self.lookup_results }
    }
}

pub struct Hub {
    store: Arc<Store>,
    pub(crate) limits: bucketsync_rules::Limits,
    pub(crate) cache: LineCache,
    pub(crate) line_batches: LineBatches,
    pub(crate) counters: Counters,
    pub(crate) rules: RuleCache,
    pub(crate) histories: HistoryCache,
    pub(crate) alarms: Alarms,
    pub(crate) waiters: Arc<Waiters>,
    pub(crate) lookups: Arc<SharedLookups>,
}

impl Hub {
    pub fn new(store: Arc<Store>, limits: Limits) -> Arc<Self> {
        let counters = Counters::default();
        Arc::new(Self {
            lookups: SharedLookups::new(store.clone(), limits.of_rules()),
            store,
            limits: limits.of_rules(),
            cache: LineCache::new(limits.cache_bytes - limits.cache_bytes / LINE_BATCHES_SHARE),
            line_batches: LineBatches::new(limits.cache_bytes / LINE_BATCHES_SHARE),
            rules: RuleCache::new(counters.traffic.clone()),
            counters,
            alarms: Alarms::default(),
            waiters: Arc::default(),
            histories: HistoryCache::default(),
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

    /// That of the newest checkpoint. It reads the disk once after each cold start.
    pub fn history(&self) -> Result<Arc<History>, Error> {
        let (rewinds, snapshot) = (self.store.rewinds(), self.store.snapshot());
        let (confirmed_at, view) = (snapshot.confirmed_at(), snapshot.view());
        drop(snapshot);
        self.histories.read(&self.store, rewinds, confirmed_at, &view)
    }

    /// The same, unless it would read the disk.
    pub fn cached_history(&self) -> Option<Arc<History>> {
        let (rewinds, confirmed_at) = (self.store.rewinds(), self.store.snapshot().confirmed_at());
        self.histories.get(rewinds, confirmed_at)
    }

    pub fn store(&self) -> &Arc<Store> {
        &self.store
    }

    /// Frees the shared lines of small buckets that no tablet has been sent since the last call.
    pub fn sweep_lines(&self) {
        self.cache.sweep();
        self.line_batches.sweep();
    }

    pub fn stats(&self) -> Stats {
        self.counters.stats(self.cache.bytes() + self.line_batches.bytes())
    }

    /// How many tablets have found their buckets held or touched at every checkpoint for this long.
    pub fn tablets_waiting_for(&self, patience: Duration) -> usize {
        self.waiters.for_longer_than(patience)
    }

    pub fn traffic(&self) -> Vec<StreamTraffic> {
        self.counters.traffic.report()
    }

    /// The memory that sessions hold between them, apart from the cache: heads of buckets, and shared lookups.
    pub fn shared_bytes(&self) -> usize {
        self.store.followed_bytes() + self.lookups.bytes()
    }
}
