//! Finds the records of a tablet's buckets together, and keeps them for the download that follows.
//!
//! One bucket takes a dozen cache misses, each of which waits for the one before. Those of many buckets overlap, and
//! the buckets of a group share their blocks.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bucketsync_model::OpId;

use crate::disk::find::OpenBlocks;
use crate::disk::record::BucketRecord;
use crate::error::Result;
use crate::head::{Head, Heads};
use crate::key::Key;
use crate::tree::Layers;
use crate::version::{Version, heads_of};
use crate::{BucketKey, Store, View};

/// Once the blocks that are held come to this much, the next bucket that needs another is the last.
const MAX_BYTES: usize = 1 << 20;

/// It only saves time: a bucket that it lacks, or that a flush or a merge has since touched, is found anew. It keeps
/// blocks and files alive, so never hold it while waiting for a tablet.
#[derive(Default)]
pub struct Prefetched {
    found: Option<Box<Found>>,
    /// As of the first step that used it.
    view: OnceLock<View>,
}

struct Found {
    version: Arc<Version>,
    /// In order of hash.
    buckets: Vec<Bucket>,
    names: String,
    records: Vec<BucketRecord>,
}

/// Its ranges are parts of [`Found`]'s lists.
struct Bucket {
    hash: u64,
    name: Range<usize>,
    held: Kept,
}

enum Kept {
    Records(Range<usize>),
    /// Its records are read only if it has changed.
    Head(Head),
}

impl Prefetched {
    /// If they are `scattered`, a bucket whose head is in memory is not read.
    pub(crate) fn of(version: Arc<Version>, keys: &[(&BucketKey, Key)], scattered: bool) -> Result<Self> {
        let mut packed = Vec::with_capacity(24 * keys.len());
        let mut wanted = Vec::with_capacity(keys.len());
        for &(bucket, key) in keys {
            let start = packed.len();
            let is_stored = version.prefixes.pack_into(bucket.name(), &mut packed).is_some();
            wanted.extend(is_stored.then_some((key, bucket, start..packed.len())));
        }
        wanted.sort_unstable_by(|a, b| {
            a.0.cmp(&b.0).then_with(|| packed[a.2.clone()].cmp(&packed[b.2.clone()]))
        });
        let probes = wanted.iter().map(|(key, _, name)| version.probe(*key, &packed[name.clone()]));
        let probes: Vec<_> = probes.collect();
        version.warm_filters(&probes);

        let mut buckets = Vec::with_capacity(keys.len());
        let mut names = String::with_capacity(keys.iter().map(|(bucket, _)| bucket.name().len()).sum());
        let (mut records, mut blocks) = (Vec::with_capacity(3 * keys.len()), OpenBlocks::default());
        for (at, (probe, (_, key, _))) in probes.iter().zip(&wanted).enumerate() {
            let opened = blocks.bytes_opened();
            let (name, first) = (names.len()..names.len() + key.name().len(), records.len());
            names.push_str(key.name());
            let head = if scattered { version.indexed_head(probe) } else { None };
            if head.is_none() {
                version.find(probe, &probes[at + 1..], &mut blocks, &mut records)?;
            }
            let held = head.map_or(Kept::Records(first..records.len()), Kept::Head);
            buckets.push(Bucket { hash: key.hash, name, held });
            if opened >= MAX_BYTES && blocks.bytes_opened() > opened {
                break;
            }
        }
        // A block that came from the cache is not in the processor's.
        let lines = records.iter().flat_map(|record| record.encoded.iter().step_by(64).take(16));
        std::hint::black_box(lines.fold(0, |all, byte| all | byte));
        buckets.sort_unstable_by_key(|bucket| bucket.hash);
        Ok(Self { found: Some(Box::new(Found { version, buckets, names, records })), view: OnceLock::new() })
    }

    /// As [`Version::records`].
    pub(crate) fn records(&self, version: &Arc<Version>, key: &BucketKey) -> Result<Cow<'_, [BucketRecord]>> {
        match self.held(version, key) {
            Some((found, Kept::Records(range))) => Ok(found.records[range.clone()].into()),
            _ => Ok(version.records(key.name())?.into()),
        }
    }

    /// Those of the bucket's records.
    pub(crate) fn heads(&self, version: &Arc<Version>, key: &BucketKey) -> Result<Heads> {
        let read = || Ok(heads_of(&version.records(key.name())?, version.sealed()));
        self.known_heads(version, key).map_or_else(read, Ok)
    }

    /// The same, unless that takes a read.
    pub(crate) fn known_heads(&self, version: &Arc<Version>, key: &BucketKey) -> Option<Heads> {
        Some(match self.held(version, key)? {
            (_, &Kept::Head(head)) => Heads { newest: head, settled: head },
            (found, Kept::Records(range)) => heads_of(&found.records[range.clone()], version.sealed()),
        })
    }

    /// Layers that hold the checkpoint. Taking them anew for each bucket would write to memory that all threads share.
    pub(crate) fn layers(&self, store: &Store, checkpoint: OpId) -> Cow<'_, Arc<Layers>> {
        match self.view.get_or_init(|| store.view()) {
            view if view.checkpoint >= checkpoint => Cow::Borrowed(&view.layers),
            _ => Cow::Owned(store.tree.layers()),
        }
    }

    fn held(&self, version: &Arc<Version>, key: &BucketKey) -> Option<(&Found, &Kept)> {
        let found = self.found.as_deref().filter(|found| Arc::ptr_eq(&found.version, version))?;
        let bucket = &found.buckets[found.buckets.binary_search_by_key(&key.hash, |each| each.hash).ok()?];
        (found.names[bucket.name.clone()] == *key.name()).then_some((found, &bucket.held))
    }
}
