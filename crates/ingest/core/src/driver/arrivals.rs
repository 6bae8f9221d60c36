//! Spares a table's first copy from looking each row up in the row index, without trusting that none comes twice.

use bucketsync_row_index::Key;
use xxhash_rust::xxh3::xxh3_64;

/// 32 MB, of which a small table touches little.
const WORDS: usize = 4 << 20;
/// By then one new key in 25 looks like a repeat.
const MAX_KEYS: usize = 8 * WORDS;

/// A Bloom filter of the keys that a copy has read.
pub struct Arrivals {
    words: Vec<u64>,
    keys: usize,
}

impl Arrivals {
    pub fn new() -> Self {
        Self { words: vec![0; WORDS], keys: 0 }
    }

    /// Returns true only if the key has not come before.
    pub fn insert(&mut self, key: Key) -> bool {
        let hash = xxh3_64(&key.bits().to_le_bytes());
        let bits = [40, 46, 52, 58].iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63));
        let word = &mut self.words[hash as usize % WORDS];
        self.keys += 1;
        std::mem::replace(word, *word | bits) & bits != bits
    }

    /// Whether so many keys look like repeats that workers had better look them all up.
    pub fn is_full(&self) -> bool {
        self.keys >= MAX_KEYS
    }
}
