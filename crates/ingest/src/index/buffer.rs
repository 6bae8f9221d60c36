//! The newest changes, in a hash map. They are put in order only when they leave it.

use std::ops::{Range, RangeInclusive};

use foldhash::HashMap;

use super::block::Builder;
use crate::key::Key;

/// What a key takes in the map, at its fullest.
const BYTES_PER_KEY: usize = 40;

#[derive(Default)]
pub struct Buffer {
    spans: HashMap<Key, Range<usize>>,
    values: Vec<u8>,
}

impl Buffer {
    /// An empty buffer with room for as much as this one holds.
    pub fn successor(&self) -> Self {
        Self {
            spans: HashMap::with_capacity_and_hasher(self.spans.len(), Default::default()),
            values: Vec::with_capacity(self.values.len()),
        }
    }

    pub fn put(&mut self, key: Key, value: &[u8]) {
        let span = self.spans.entry(key).or_default();
        if value.len() <= span.len() {
            span.end = span.start + value.len();
            self.values[span.clone()].copy_from_slice(value);
        } else {
            *span = self.values.len()..self.values.len() + value.len();
            self.values.extend_from_slice(value);
        }
    }

    pub fn get(&self, key: Key) -> Option<&[u8]> {
        self.spans.get(&key).map(|span| &self.values[span.clone()])
    }

    pub fn len(&self) -> usize {
        self.spans.len()
    }

    pub fn bytes(&self) -> usize {
        self.spans.len() * BYTES_PER_KEY + self.values.len()
    }

    pub fn sorted(&self, keys: &RangeInclusive<Key>) -> impl Iterator<Item = (Key, &[u8])> {
        let within = self.spans.iter().filter(|(key, _)| keys.contains(key));
        let mut entries: Vec<_> = within.map(|(key, span)| (*key, &self.values[span.clone()])).collect();
        entries.sort_unstable_by_key(|(key, _)| *key);
        entries.into_iter()
    }

    pub fn to_block(&self, keys: &RangeInclusive<Key>) -> Vec<u8> {
        let mut block = Builder::default();
        self.sorted(keys).for_each(|(key, value)| block.put(key, value));
        block.finish()
    }
}
