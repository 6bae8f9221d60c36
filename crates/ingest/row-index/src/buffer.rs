//! The newest changes, in a hash table. They are put in order only when they leave it.
//!
//! Keys lie beside their values, and the table holds only a hash and a place for each. It is then small enough to stay in
//! the processor's cache, and most probes, which are for absent keys, touch nothing else.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::RangeInclusive;

use foldhash::fast::RandomState;

use super::block::Builder;
use crate::key::Key;

/// Far fewer cache lines than the processor's nearest cache holds.
pub const WARMED_AT_ONCE: usize = 128;

/// An item is a key, the room for its value, the value's length, and that room.
const HEADER_BYTES: usize = 32;
/// In place of the length of a value that has outgrown its room, and moved.
const MOVED: u32 = u32::MAX;
/// What a key takes in the table, at its emptiest.
const SLOT_BYTES_PER_KEY: usize = 16;
const BYTES_PER_ORDERED_KEY: usize = 48;
const LEAST_SLOTS: usize = 16;
/// No memory is kept ready for larger items.
const MOST_USUAL_ITEM_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Default)]
struct Slot {
    /// Never 0, unless the slot is free.
    hash: u32,
    item: u32,
}

#[derive(Default)]
pub struct Buffer {
    /// Probed in turn from the place that the hash gives. At most two thirds are taken.
    slots: Vec<Slot>,
    items: Vec<u8>,
    len: usize,
    hasher: RandomState,
    /// Its keys of the ordered index, whose ranges are read too often to search every item.
    ordered: BTreeSet<Key>,
}

impl Buffer {
    /// An empty buffer with room for as much as this one holds. It takes over the memory of `spare`, unless that is far
    /// too much.
    pub fn successor(&self, spare: Self) -> Self {
        let Self { mut slots, mut items, .. } = spare;
        refit(&mut items, self.items.len().min(self.len * MOST_USUAL_ITEM_BYTES) * 9 / 8);
        let slot_count = (self.len * 7 / 4).max(LEAST_SLOTS);
        refit(&mut slots, slot_count);
        slots.resize(slot_count, Slot::default());
        Self { slots, items, ..Self::default() }
    }

    fn hash(&self, key: Key) -> u32 {
        (self.hasher.hash_one(key.fingerprint()) >> 32) as u32 | 1
    }

    fn home(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.slots.len() as u64) >> 32) as usize
    }

    /// The first slot from the hash's home that is free or passes `test`. There must be slots.
    #[inline]
    fn probe(&self, hash: u32, test: impl Fn(Slot) -> bool) -> usize {
        let mut place = self.home(hash);
        while self.slots[place].hash != 0 && !test(self.slots[place]) {
            place = if place + 1 == self.slots.len() { 0 } else { place + 1 };
        }
        place
    }

    #[inline]
    fn find(&self, key: Key, hash: u32) -> usize {
        self.probe(hash, |slot| slot.hash == hash && self.header(slot.item as usize).0 == key)
    }

    /// An item's key, room and length.
    #[inline]
    fn header(&self, item: usize) -> (Key, u32, u32) {
        let header: &[u8; HEADER_BYTES] = self.items[item..].first_chunk().expect("an item has a header");
        let word = |at: usize| u32::from_le_bytes(*header[at..].first_chunk().expect("it is in the header"));
        let key = std::array::from_fn(|nth| u64::from_le_bytes(header.as_chunks().0[nth]));
        (Key::from_words(key), word(24), word(28))
    }

    fn set_len(&mut self, item: usize, len: u32) {
        self.items[item + 28..item + HEADER_BYTES].copy_from_slice(&len.to_le_bytes());
    }

    fn grow(&mut self) {
        let larger = vec![Slot::default(); (2 * self.slots.len()).max(LEAST_SLOTS)];
        for slot in std::mem::replace(&mut self.slots, larger).into_iter().filter(|slot| slot.hash != 0) {
            let place = self.probe(slot.hash, |_| false);
            self.slots[place] = slot;
        }
    }

    pub fn put(&mut self, key: Key, value: &[u8]) {
        if 3 * self.len >= 2 * self.slots.len() {
            self.grow();
        }
        let hash = self.hash(key);
        let (place, len) = (self.find(key, hash), value.len() as u32);
        match self.slots[place] {
            Slot { hash: 0, .. } => {
                self.len += 1;
                if key.is_ordered() {
                    self.ordered.insert(key);
                }
            }
            Slot { item, .. } if len <= self.header(item as usize).1 => {
                self.set_len(item as usize, len);
                return self.items[item as usize + HEADER_BYTES..][..value.len()].copy_from_slice(value);
            }
            Slot { item, .. } => self.set_len(item as usize, MOVED),
        }
        assert!(self.items.len() + value.len() < MOVED as usize / 2, "a buffer is emptied long before this");
        self.slots[place] = Slot { hash, item: self.items.len() as u32 };
        self.items.extend_from_slice(key.to_words().map(u64::to_le_bytes).as_flattened());
        self.items.extend_from_slice([len.to_le_bytes(); 2].as_flattened());
        self.items.extend_from_slice(value);
    }

    pub fn get(&self, key: Key) -> Option<&[u8]> {
        let slot = (self.len > 0).then(|| self.slots[self.find(key, self.hash(key))])?;
        let item = Some(slot.item as usize).filter(|_| slot.hash != 0)?;
        Some(&self.items[item + HEADER_BYTES..][..self.header(item).2 as usize])
    }

    /// Brings these keys' slots into the processor's cache. The loads overlap here, and would not if each waited for its
    /// own `get` or `put`.
    pub fn warm(&self, keys: impl Iterator<Item = Key>) {
        let slots = keys.filter_map(|key| self.slots.get(self.home(self.hash(key))));
        std::hint::black_box(slots.fold(0, |sum, slot| sum ^ slot.hash));
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn bytes(&self) -> usize {
        self.len * SLOT_BYTES_PER_KEY + self.ordered.len() * BYTES_PER_ORDERED_KEY + self.items.len()
    }

    /// Its keys in a range of the ordered index, with their values.
    pub fn ordered(&self, keys: RangeInclusive<Key>) -> impl Iterator<Item = (Key, &[u8])> {
        self.ordered.range(keys).filter_map(|&key| Some((key, self.get(key)?)))
    }

    /// The start of a range of the ordered index, in which it has no more than `most` keys, and values of a few megabytes.
    pub fn narrow(&self, keys: RangeInclusive<Key>, most: usize) -> RangeInclusive<Key> {
        let mut bytes = 0;
        let last = self.ordered.range(keys.clone()).zip(1..).find(|&(&key, count)| {
            bytes += self.get(key).map_or(0, <[u8]>::len);
            count == most || bytes >= crate::LOOKUP_BYTES
        });
        *keys.start()..=*last.map_or(keys.end(), |(key, _)| key)
    }

    /// Each key and its value, in order.
    pub fn sorted(&self, keys: &RangeInclusive<Key>) -> Vec<(Key, &[u8])> {
        if keys.start().is_ordered() && keys.end().is_ordered() {
            return self.ordered(keys.clone()).collect();
        }
        let (mut entries, mut item) = (Vec::with_capacity(if *keys == Key::ALL { self.len } else { 0 }), 0);
        while item < self.items.len() {
            let (key, room, len) = self.header(item);
            if len != MOVED && keys.contains(&key) {
                entries.push((key, &self.items[item + HEADER_BYTES..][..len as usize]));
            }
            item += HEADER_BYTES + room as usize;
        }
        entries.sort_unstable_by_key(|(key, _)| *key);
        entries
    }

    pub fn to_block(&self, keys: &RangeInclusive<Key>) -> Vec<u8> {
        let mut block = Builder::default();
        self.sorted(keys).into_iter().for_each(|(key, value)| block.put(key, value));
        block.finish()
    }
}

fn refit<T>(vector: &mut Vec<T>, room: usize) {
    match (room * 7 / 8..=2 * room).contains(&vector.capacity()) {
        true => vector.clear(),
        false => *vector = Vec::with_capacity(room),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_holds_what_a_map_would(puts in prop::collection::vec((0..300u128, 0..20usize, any::<u8>()), 0..900)) {
            let (mut buffer, mut map) = (Buffer::default(), BTreeMap::new());
            for (key, len, byte) in puts {
                buffer.put(Key::from_bits(key), &vec![byte; len]);
                map.insert(Key::from_bits(key), vec![byte; len]);
            }
            for key in (0..310).map(Key::from_bits) {
                prop_assert_eq!(buffer.get(key), map.get(&key).map(Vec::as_slice));
            }
            prop_assert_eq!(buffer.len(), map.len());
            prop_assert_eq!(buffer.sorted(&Key::ALL), Vec::from_iter(map.iter().map(|(key, value)| (*key, &**value))));
            let reused = buffer.successor(Buffer::default()).successor(buffer);
            prop_assert!(map.keys().all(|&key| reused.get(key).is_none()) && reused.sorted(&Key::ALL).is_empty());
        }
    }
}
