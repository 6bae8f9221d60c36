//! Buckets by name and by slot. A slot is a bucket's number in the manifest, and decides its lane.

use std::hint::black_box;
use std::ops::{Index, IndexMut};

use hashbrown::HashTable;

use crate::bucket::{Bucket, hash_name};

pub(crate) type Slot = u32;

/// Growing adds a chunk and moves nothing, as readers wait meanwhile.
const CHUNK: usize = 1024;

#[derive(Default)]
pub(crate) struct Table {
    chunks: Vec<Box<[Bucket]>>,
    /// Half of each hash is kept, so that growing reads no names.
    by_name: HashTable<(u32, Slot)>,
    vacant: Vec<Slot>,
}

fn spread(half: u32) -> u64 {
    u64::from(half) << 32 | u64::from(half)
}

impl Table {
    pub fn len(&self) -> usize {
        self.by_name.len()
    }

    /// One above the highest slot.
    pub fn end(&self) -> Slot {
        (self.chunks.len() * CHUNK) as Slot
    }

    pub fn get(&self, slot: Slot) -> Option<&Bucket> {
        (slot < self.end()).then(|| &self[slot]).filter(|bucket| !bucket.name.is_empty())
    }

    pub fn find(&self, hash: u64, name: &str) -> Option<Slot> {
        let half = hash as u32;
        let matches = |&(other, slot): &(u32, Slot)| other == half && *self[slot].name == *name;
        self.by_name.find(spread(half), matches).map(|&(_, slot)| slot)
    }

    /// The slot of the bucket that probably has this hash. It reads no bucket.
    pub fn guess(&self, hash: u64) -> Option<Slot> {
        let half = hash as u32;
        self.by_name.find(spread(half), |&(other, _)| other == half).map(|&(_, slot)| slot)
    }

    /// Pulls buckets into the processor's cache. Nothing here waits for the bucket before, so the misses
    /// overlap, which they cannot in a loop that allocates or counts references.
    pub fn warm(&self, slots: &[Slot]) {
        let buckets = || slots.iter().filter_map(|&slot| self.get(slot));
        for bucket in buckets() {
            black_box((bucket.heads.newest.last_op, bucket.weight.row_bytes, bucket.horizons.stripped));
        }
        for bucket in buckets() {
            black_box((bucket.name.bytes().next(), bucket.sealed_through()));
            black_box(bucket.tail.as_ref().map(|tail| tail.ops.len()));
        }
        for tail in buckets().filter_map(|bucket| bucket.tail.as_ref()) {
            black_box(tail.ops.last().map(|(entry, _)| entry.id));
        }
    }

    pub fn find_or_add(&mut self, hash: u64, name: &str) -> Slot {
        self.find(hash, name).unwrap_or_else(|| {
            if self.vacant.is_empty() {
                let first = self.end();
                self.grow();
                self.vacant.extend((first..self.end()).rev());
            }
            let slot = self.vacant.pop().expect("a new chunk has vacant slots");
            self[slot].name = name.into();
            self.link(hash, slot);
            slot
        })
    }

    pub fn remove(&mut self, slot: Slot) -> Bucket {
        let bucket = std::mem::take(&mut self[slot]);
        let hash = spread(hash_name(&bucket.name) as u32);
        if let Ok(entry) = self.by_name.find_entry(hash, |&(_, other)| other == slot) {
            entry.remove();
            self.vacant.push(slot);
        }
        bucket
    }

    /// Sets a slot while loading. [`Table::index_names`] follows the last call.
    pub fn restore(&mut self, slot: Slot, bucket: Bucket) {
        while slot >= self.end() {
            self.grow();
        }
        self[slot] = bucket;
    }

    pub fn index_names(&mut self) {
        self.by_name = HashTable::with_capacity(self.end() as usize);
        for slot in (0..self.end()).rev() {
            match self.get(slot) {
                Some(bucket) => self.link(hash_name(&bucket.name), slot),
                None => self.vacant.push(slot),
            }
        }
    }

    fn link(&mut self, hash: u64, slot: Slot) {
        let half = hash as u32;
        self.by_name.insert_unique(spread(half), (half, slot), |&(half, _)| spread(half));
    }

    fn grow(&mut self) {
        self.chunks.push((0..CHUNK).map(|_| Bucket::default()).collect());
    }
}

impl Index<Slot> for Table {
    type Output = Bucket;

    fn index(&self, slot: Slot) -> &Bucket {
        &self.chunks[slot as usize / CHUNK][slot as usize % CHUNK]
    }
}

impl IndexMut<Slot> for Table {
    fn index_mut(&mut self, slot: Slot) -> &mut Bucket {
        &mut self.chunks[slot as usize / CHUNK][slot as usize % CHUNK]
    }
}
