//! The sets of superseded PUTs that readers hold. There is one copy of each, and all are counted in bytes.

use std::collections::HashMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use bucketsync_model::OpId;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use roaring::RoaringTreemap;

use crate::error::Result;

/// Ops of one bucket that never change. An op's id also says which bucket that is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Source {
    /// By the file's serial number.
    Record { file: u64, last: OpId },
    /// In one memtable.
    Tail { imports: u64, first: OpId },
}

/// The ids above the first, through the second.
pub(super) type Span = (OpId, OpId);

type Address = (Source, Span);

#[derive(Debug)]
pub(super) struct KillSet {
    pub ids: RoaringTreemap,
    address: Address,
    charge: Charge,
}

/// Counts these bytes until it is dropped.
#[derive(Debug)]
pub(super) struct Charge {
    bytes: usize,
    ledger: Arc<Ledger>,
}

/// Every set that is alive, whether or not the cache still has it.
#[derive(Debug, Default)]
struct Ledger {
    bytes: AtomicUsize,
    shared: Mutex<HashMap<Address, Weak<KillSet>>>,
}

#[derive(Clone)]
struct Size;

impl Weighter<Address, Arc<KillSet>> for Size {
    fn weight(&self, _: &Address, set: &Arc<KillSet>) -> u64 {
        set.charge.bytes as u64
    }
}

pub(crate) struct KillSets {
    /// Keeps sets for the next readers, and lets those that want one at once make it once.
    cache: Cache<Address, Arc<KillSet>, Size>,
    cache_bytes: usize,
    ledger: Arc<Ledger>,
}

impl KillSets {
    pub fn new(cache_bytes: u64) -> Self {
        let mut options = quick_cache::OptionsBuilder::new();
        let options = options.weight_capacity(cache_bytes).estimated_items_capacity(256).shards(1).build();
        let options = options.expect("the options are complete");
        let cache = Cache::with_options(options, Size, Default::default(), Default::default());
        Self { cache, cache_bytes: cache_bytes as usize, ledger: Arc::default() }
    }

    /// What readers hold beyond the cache's size.
    pub fn excess_bytes(&self) -> usize {
        self.ledger.bytes.load(Relaxed).saturating_sub(self.cache_bytes)
    }

    pub(super) fn shared(
        &self,
        address: Address,
        make: impl FnOnce() -> Result<RoaringTreemap>,
    ) -> Result<Arc<KillSet>> {
        self.cache.get_or_insert_with(&address, || {
            let held = self.ledger.shared.lock().get(&address).and_then(Weak::upgrade);
            if let Some(held) = held {
                return Ok(held);
            }
            let ids = make()?;
            let set = Arc::new(KillSet { charge: self.charge(heap_bytes(&ids)), ids, address });
            self.ledger.shared.lock().insert(address, Arc::downgrade(&set));
            Ok(set)
        })
    }

    pub(super) fn charge(&self, bytes: usize) -> Charge {
        self.ledger.bytes.fetch_add(bytes, Relaxed);
        Charge { bytes, ledger: self.ledger.clone() }
    }
}

/// Lists grow by doubling, so an id in one takes up to twice its two bytes, and a container twice its 32.
fn heap_bytes(ids: &RoaringTreemap) -> usize {
    let of_bitmap = |(_, bitmap): (u32, &roaring::RoaringBitmap)| {
        let parts = bitmap.statistics();
        let (containers, listed) = (parts.n_containers as usize, parts.n_values_array_containers as usize);
        512 + 80 * containers + 4 * listed + (8 << 10) * parts.n_bitset_containers as usize
    };
    256 + ids.bitmaps().map(of_bitmap).sum::<usize>()
}

impl Drop for KillSet {
    fn drop(&mut self) {
        let mut shared = self.charge.ledger.shared.lock();
        if shared.get(&self.address).is_some_and(|set| set.strong_count() == 0) {
            shared.remove(&self.address);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.ledger.bytes.fetch_sub(self.bytes, Relaxed);
    }
}
