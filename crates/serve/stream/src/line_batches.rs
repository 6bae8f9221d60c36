//! Consecutive lines that many tablets are sent alike, made and compressed once.
//!
//! A line batch is found by its [`Recipe`], which spells out all that its bytes depend on. So nothing invalidates one, and a
//! tablet that takes one reads nothing from the store.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use bucketsync_wire::{Body, EncodedLines, Mark};
use foldhash::quality::RandomState;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use smallvec::SmallVec;

use crate::following::Following;
use crate::stats::Counters;
use crate::traffic::Tally;

/// A recipe's line batch is kept once this many tablets have made their own. Few that two want are wanted by a third.
const SIGHTINGS_TO_KEEP: u32 = 2;
const RECENT_RECIPES: usize = 8192;
const MAX_BYTES: usize = 512 << 10;
/// What the cache itself takes for an entry.
const ENTRY_BYTES: usize = 192;
const SHARDS: usize = 4;

/// All that a line batch's bytes depend on. Clients choose some of it, so it is compared whole and not by its hash.
pub(crate) struct Recipe(SmallVec<[u64; 32]>);

#[derive(Clone, Copy)]
pub(crate) enum Kind {
    /// A whole live update.
    Update,
    /// The data lines of consecutive buckets.
    Run,
    /// One bucket's line in a large live update, for tablets whose runs differ. It is kept uncompressed.
    Line,
}

impl Recipe {
    pub fn new(kind: Kind, following: &Following, body: &Body, takes_any_order: bool) -> Self {
        let (format, encoding) = (body.format() as u8, body.encoding() as u8);
        let manner = [kind as u8, format, encoding, body.effort as u8, takes_any_order.into(), 0, 0, 0];
        Self(SmallVec::from_slice(&[u64::from_le_bytes(manner), following.rewinds]))
    }

    /// Word by word, since copying a slice takes three calls.
    #[inline]
    pub fn add(&mut self, words: &[u64]) {
        words.iter().for_each(|&word| self.0.push(word));
    }
}

struct LineBatch {
    recipe: Box<[u64]>,
    lines: EncodedLines,
    op_count: usize,
    /// Empty for a [`Kind::Line`], which is counted by its bucket.
    tally: Tally,
    /// Whether it has been made or sent since the last [sweep](LineBatches::sweep).
    is_wanted: AtomicBool,
}

#[derive(Clone)]
struct Bytes;

impl Weighter<u64, Arc<LineBatch>> for Bytes {
    fn weight(&self, _: &u64, batch: &Arc<LineBatch>) -> u64 {
        (batch.lines.len() + size_of_val(&*batch.recipe) + ENTRY_BYTES) as u64
    }
}

pub(crate) enum Found {
    /// The body has the line batch, which holds this many ops.
    Sent(usize, Tally),
    /// The tablet must make the lines, and should keep them if it is given a draft.
    Missing(Option<Draft>),
}

/// A line batch that is being made.
pub(crate) struct Draft {
    hash: u64,
    recipe: Box<[u64]>,
}

pub(crate) struct LineBatches {
    kept: Cache<u64, Arc<LineBatch>, Bytes, RandomState>,
    /// Part of a recent recipe's hash, plus how often it has been seen. A race here only delays or hastens the keeping.
    sightings: Box<[AtomicU32]>,
    hasher: RandomState,
}

impl LineBatches {
    pub fn new(bytes: u64) -> Self {
        let mut options = OptionsBuilder::new();
        options.shards(SHARDS).estimated_items_capacity(RECENT_RECIPES).weight_capacity(bytes);
        let options = options.build().expect("all are given");
        Self {
            kept: Cache::with_options(options, Bytes, Default::default(), Default::default()),
            sightings: (0..RECENT_RECIPES).map(|_| 0.into()).collect(),
            hasher: RandomState::default(),
        }
    }

    /// Appends the recipe's line batch, if it is kept and there is memory for it.
    pub fn send(
        &self,
        Recipe(recipe): &Recipe,
        body: &mut Body,
        reserve: &mut dyn FnMut(usize) -> bool,
        counters: &Counters,
    ) -> Found {
        let hash = self.hasher.hash_one(recipe);
        let Some(batch) = self.kept.get(&hash).filter(|batch| *batch.recipe == **recipe) else {
            let draft = || Draft { hash, recipe: recipe[..].into() };
            return Found::Missing(self.is_popular(hash).then(draft));
        };
        if !reserve(body.len() + batch.lines.len()) {
            return Found::Missing(None);
        }
        body.block(&batch.lines);
        batch.is_wanted.store(true, Relaxed);
        counters.shared_lines.fetch_add(1, Relaxed);
        Found::Sent(batch.op_count, batch.tally.clone())
    }

    /// Keeps all that the body has been given since the mark.
    pub fn keep_since(
        &self,
        (draft, start): (Draft, Mark),
        body: &mut Body,
        tally: Tally,
        counters: &Counters,
    ) {
        if let Some(lines) = body.since(start, MAX_BYTES) {
            self.keep(draft, lines, (tally.ops(), tally), counters);
        }
    }

    pub fn keep(
        &self,
        Draft { hash, recipe }: Draft,
        lines: EncodedLines,
        (op_count, tally): (usize, Tally),
        counters: &Counters,
    ) {
        counters.shared_lines.fetch_add(1, Relaxed);
        counters.cache_misses.fetch_add(1, Relaxed);
        self.kept
            .insert(hash, Arc::new(LineBatch { recipe, lines, op_count, tally, is_wanted: true.into() }));
    }

    /// Each recipe has three slots, or two that came in turn could put each other out of one for ever.
    fn is_popular(&self, hash: u64) -> bool {
        let slots = [0, 13, 26].map(|shift| &self.sightings[(hash >> shift) as usize % RECENT_RECIPES]);
        let name = (hash >> 39) as u32 * (SIGHTINGS_TO_KEEP + 1);
        let counts = slots.iter().map(|slot| slot.load(Relaxed).wrapping_sub(name));
        let seen = counts.filter(|&count| count <= SIGHTINGS_TO_KEEP).max().unwrap_or(0);
        slots.iter().for_each(|slot| slot.store(name + SIGHTINGS_TO_KEEP.min(seen + 1), Relaxed));
        seen == SIGHTINGS_TO_KEEP
    }

    pub fn bytes(&self) -> u64 {
        self.kept.weight()
    }

    /// Drops those that nobody has wanted since the last call.
    pub fn sweep(&self) {
        self.kept.retain(|_, batch| batch.is_wanted.swap(false, Relaxed));
    }
}
