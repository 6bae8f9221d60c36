//! A Bloom filter that keeps all of a key's bits in one word, so that a probe costs one cache miss.

use crate::codec::{Malformed, Reader, put_varint};

/// At this density, about one absent key in 250 is a false match.
const KEYS_PER_WORD: u64 = 4;
const BITS_SET: u32 = 5;

/// What a filter needs to know of a key. It is worked out once, for all the filters that a search tries.
#[derive(Clone, Copy)]
pub struct Signature {
    place: u32,
    bits: u64,
}

impl Signature {
    pub fn of(hash: u64) -> Self {
        let bits = (0..BITS_SET).fold(0, |bits, part| bits | 1 << (hash >> (6 * part) & 63));
        Self { place: (hash >> 32) as u32, bits }
    }

    /// Which word it belongs to, in a filter of this many. `None` if there are none.
    #[inline]
    pub fn word_among(self, words: usize) -> Option<usize> {
        (words > 0).then(|| ((u64::from(self.place) * words as u64) >> 32) as usize)
    }

    #[inline]
    pub fn is_in(self, word: u64) -> bool {
        word & self.bits == self.bits
    }
}

/// Says whether a set of keys may have a given key. A filter with no words matches every key.
#[derive(Default)]
pub struct Filter(Vec<u64>);

impl Filter {
    pub fn with_room_for(keys: u64) -> Self {
        Self(vec![0; keys.div_ceil(KEYS_PER_WORD) as usize])
    }

    /// Halves it for as long as that leaves room for this many keys. It still matches all that it did.
    pub fn shrink_to(&mut self, keys: u64) {
        while self.0.len().is_multiple_of(2) && self.0.len() as u64 / 2 >= keys.div_ceil(KEYS_PER_WORD).max(1)
        {
            self.0 = self.0.as_chunks().0.iter().map(|[even, odd]| even | odd).collect();
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    pub fn insert(&mut self, signature: Signature) {
        if let Some(word) = signature.word_among(self.0.len()) {
            self.0[word] |= signature.bits;
        }
    }

    pub fn may_hold(&self, signature: Signature) -> bool {
        signature.word_among(self.0.len()).is_none_or(|word| signature.is_in(self.0[word]))
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.0.len() as u64);
        out.extend(self.0.iter().flat_map(|word| word.to_le_bytes()));
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        (0..reader.varint()?).map(|_| reader.u64()).collect::<Result<_, _>>().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_matches_all_of_its_keys_and_few_others() {
        let mut filter = Filter::with_room_for(100_000);
        let signature = |id: u32| Signature::of(xxhash_rust::xxh3::xxh3_64(&id.to_le_bytes()));
        (0..100_000).for_each(|id| filter.insert(signature(id)));
        let matches = |id: &u32| filter.may_hold(signature(*id));
        assert_eq!((0..100_000).filter(matches).count(), 100_000);
        assert!((100_000..200_000).filter(matches).count() < 700);
    }

    #[test]
    fn one_that_has_shrunk_is_as_if_it_had_been_made_small() {
        let [mut large, small] = [64_000, 1000].map(|room| {
            let mut filter = Filter::with_room_for(room);
            (0..900u64)
                .for_each(|id| filter.insert(Signature::of(xxhash_rust::xxh3::xxh3_64(&id.to_le_bytes()))));
            filter
        });
        large.shrink_to(900);
        assert_eq!(large.0, small.0);
    }
}
