//! Spares a table's first copy from looking each row up in the row index, without trusting that none comes twice.

use bucketsync_row_index::Key;
use xxhash_rust::xxh3::xxh3_64;

/// For a table whose size was underestimated: 32 MB, or a quarter of what the filter may take.
const LEAST_WORDS: usize = 4 << 20;
/// One new key in 300 then looks like a repeat, and with twice as many one in 25.
const KEYS_PER_WORD: usize = 4;

/// A Bloom filter of the keys that a copy has read.
pub struct Arrivals {
    words: Vec<u64>,
    keys: usize,
}

impl Arrivals {
    pub fn new(estimated_rows: u64, most_bytes: usize) -> Self {
        let most = (most_bytes / 8).max(4);
        let words = (estimated_rows as usize / KEYS_PER_WORD).clamp(LEAST_WORDS.min(most / 4), most);
        Self { words: vec![0; words], keys: 0 }
    }

    /// Returns true only if the key has not come before.
    pub fn insert(&mut self, key: Key) -> bool {
        let hash = xxh3_64(&key.bits().to_le_bytes());
        let bits = [40, 46, 52, 58].iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63));
        let place = (u64::from(hash as u32) * self.words.len() as u64) >> 32;
        let word = &mut self.words[place as usize];
        self.keys += 1;
        std::mem::replace(word, *word | bits) & bits != bits
    }

    /// Whether so many keys look like repeats that workers had better look them all up.
    pub fn is_full(&self) -> bool {
        self.keys >= 2 * KEYS_PER_WORD * self.words.len()
    }
}
