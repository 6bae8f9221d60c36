//! Keeps what one session's step has found in the runs, so that it finds nothing twice.
//!
//! A tablet's lookups, buckets and write checkpoint lie in the same few blocks. Those are opened once, and each bucket is
//! searched for once, for both its head and its download. The buckets are found as a batch: one takes a dozen cache misses,
//! each of which waits for the one before, and those of many overlap.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bucketsync_model::OpId;
use hashbrown::HashTable;
use parking_lot::Mutex;

use crate::disk::find::{OpenBlocks, Place};
use crate::disk::record::BucketRecord;
use crate::error::Result;
use crate::head::Heads;
use crate::key::Key;
use crate::tree::Layers;
use crate::version::Version;
use crate::{BucketKey, Store, View};

/// Once it holds this much, the next bucket that needs another block is the last that it keeps.
const MAX_BYTES: usize = 1 << 20;

/// It only saves time: a bucket that it lacks, or that a flush or a merge has since touched, is found anew. It keeps
/// blocks and files alive, so never hold it while waiting for a tablet.
#[derive(Default)]
pub struct Prefetched {
    found: Mutex<Option<Box<Found>>>,
    /// As of the first step that used it.
    view: OnceLock<View>,
}

struct Found {
    version: Arc<Version>,
    blocks: OpenBlocks,
    buckets: Vec<Bucket>,
    /// Indexes of `buckets`.
    by_hash: HashTable<usize>,
    names: String,
    places: Vec<Place>,
}

/// Its ranges are parts of [`Found`]'s lists.
struct Bucket {
    hash: u64,
    name: Range<usize>,
    key: Key,
    /// They may be known from an index, with no search.
    heads: Option<Heads>,
    /// `None` until it has been searched for.
    places: Option<Range<usize>>,
}

impl Found {
    fn new(version: &Arc<Version>) -> Box<Self> {
        let (blocks, buckets, by_hash, names, places) = Default::default();
        Box::new(Self { version: version.clone(), blocks, buckets, by_hash, names, places })
    }

    /// The one in `slot`, which is first replaced if it is of another version.
    fn of<'a>(slot: &'a mut Option<Box<Self>>, version: &Arc<Version>) -> &'a mut Self {
        slot.take_if(|found| !Arc::ptr_eq(&found.version, version));
        slot.get_or_insert_with(|| Self::new(version))
    }

    fn bytes(&self) -> usize {
        self.blocks.bytes() + self.names.len() + size_of_val(&self.buckets[..])
    }

    fn index_of(&self, bucket: &BucketKey) -> Option<usize> {
        let is_same = |&at: &usize| {
            let Bucket { hash, name, .. } = &self.buckets[at];
            *hash == bucket.hash && self.names.as_bytes()[name.clone()] == *bucket.name().as_bytes()
        };
        self.by_hash.find(bucket.hash, is_same).copied()
    }

    /// Returns its index.
    fn add(&mut self, bucket: &BucketKey, key: Key) -> usize {
        let (at, name) = (self.buckets.len(), self.names.len()..self.names.len() + bucket.name().len());
        self.names.push_str(bucket.name());
        self.buckets.push(Bucket { hash: bucket.hash, name, key, heads: None, places: None });
        self.by_hash.insert_unique(bucket.hash, at, |&at| self.buckets[at].hash);
        at
    }

    /// Notes where the buckets are, and searches for those that are wanted now.
    fn add_all(&mut self, buckets: &[(&BucketKey, Key, bool)], is_scattered: bool) -> Result<()> {
        self.names.reserve(buckets.iter().map(|(bucket, ..)| bucket.name().len()).sum());
        self.buckets.reserve(buckets.len() + 1);
        self.by_hash.reserve(buckets.len() + 1, |&at| self.buckets[at].hash);
        self.places.reserve(4 * buckets.len());
        let mut packed = Vec::with_capacity(24 * buckets.len());
        let mut wanted = Vec::with_capacity(buckets.len());
        for &(bucket, key, is_wanted) in buckets {
            let (at, start) = (self.index_of(bucket).unwrap_or_else(|| self.add(bucket, key)), packed.len());
            if is_wanted && self.version.prefixes.pack_into(bucket.name(), &mut packed).is_some() {
                wanted.push((key, at, start..packed.len()));
            }
        }
        wanted.sort_unstable_by(|a, b| {
            a.0.cmp(&b.0).then_with(|| packed[a.2.clone()].cmp(&packed[b.2.clone()]))
        });
        let Self { version, blocks, buckets, places, .. } = self;
        let locators = wanted.iter().map(|(key, _, name)| version.locator(*key, &packed[name.clone()]));
        let mut locators: Vec<_> = locators.collect();
        version.sift(&mut locators);
        for (nth, (locator, &(_, at, _))) in locators.iter().zip(&wanted).enumerate() {
            let (bucket, opened, first) = (&mut buckets[at], blocks.bytes(), places.len());
            if is_scattered && let Some(head) = version.indexed_head(locator) {
                bucket.heads = Some(Heads { newest: head, settled: head });
                continue;
            }
            bucket.heads = Some(version.find(locator, &locators[nth + 1..], blocks, places)?);
            bucket.places = Some(first..places.len());
            if opened >= MAX_BYTES && blocks.bytes() > opened {
                break;
            }
        }
        Ok(())
    }

    /// The heads and the places of a bucket's records, which are searched for if they are not known.
    fn search(&mut self, bucket: &BucketKey) -> Result<(Heads, Range<usize>)> {
        let at = match self.index_of(bucket) {
            Some(at) => at,
            None => self.add(bucket, self.version.key_of(bucket.name())?),
        };
        let (Self { version, blocks, buckets, places, .. }, mut heads) = (self, Heads::default());
        if let Bucket { heads: Some(heads), places: Some(places), .. } = &buckets[at] {
            return Ok((*heads, places.clone()));
        }
        let first = places.len();
        if let Some(name) = version.prefixes.pack(bucket.name()) {
            heads = version.find(&version.locator(buckets[at].key, &name), &[], blocks, places)?;
        }
        (buckets[at].heads, buckets[at].places) = (Some(heads), Some(first..places.len()));
        Ok((heads, first..places.len()))
    }
}

impl Prefetched {
    /// Each bucket comes with its key, and with whether its head is wanted. If they are scattered, a head that is in memory
    /// is not read.
    pub(crate) fn add(
        &self,
        version: &Arc<Version>,
        buckets: &[(&BucketKey, Key, bool)],
        is_scattered: bool,
    ) -> Result<()> {
        let mut found = self.found.lock();
        found.take_if(|found| found.bytes() >= MAX_BYTES / 2);
        Found::of(&mut found, version).add_all(buckets, is_scattered)
    }

    /// Visits what holds the bucket's records, their heads and their places. What there is no room for is not kept.
    fn search<T>(
        &self,
        version: &Arc<Version>,
        key: &BucketKey,
        visit: impl FnOnce(&OpenBlocks, Heads, &[Place]) -> Result<T>,
    ) -> Result<T> {
        let (mut slot, mut spare) = (self.found.lock(), None);
        let mut found = Found::of(&mut slot, version);
        if found.bytes() >= MAX_BYTES
            && found.index_of(key).is_none_or(|at| found.buckets[at].places.is_none())
        {
            found = Found::of(&mut spare, version);
        }
        let (heads, places) = found.search(key)?;
        visit(&found.blocks, heads, &found.places[places])
    }

    /// As [`Version::records`].
    pub(crate) fn records(&self, version: &Arc<Version>, key: &BucketKey) -> Result<Vec<BucketRecord>> {
        self.search(version, key, |blocks, _, places| blocks.records(places))
    }

    /// Those of the bucket's records.
    pub(crate) fn heads(&self, version: &Arc<Version>, key: &BucketKey) -> Result<Heads> {
        self.known_heads(version, key).map_or_else(|| self.search(version, key, |_, heads, _| Ok(heads)), Ok)
    }

    /// The same, unless that takes a search.
    pub(crate) fn known_heads(&self, version: &Arc<Version>, key: &BucketKey) -> Option<Heads> {
        let found = self.found.lock();
        let found = found.as_deref().filter(|found| Arc::ptr_eq(&found.version, version))?;
        found.buckets[found.index_of(key)?].heads
    }

    /// For a download that goes on in a later step: leaves its blocks in the cache.
    pub fn keep_blocks(&self) {
        self.found.lock().iter().for_each(|found| found.blocks.keep());
    }

    /// Layers that hold the checkpoint. Taking them anew for each bucket would write to memory that all threads share.
    pub(crate) fn layers(&self, store: &Store, checkpoint: OpId) -> Cow<'_, Arc<Layers>> {
        match self.view.get_or_init(|| store.view()) {
            view if view.checkpoint >= checkpoint => Cow::Borrowed(&view.layers),
            _ => Cow::Owned(store.tree.layers()),
        }
    }
}
