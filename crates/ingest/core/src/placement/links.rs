//! What the row index holds under one key of a link.

use std::collections::BTreeMap;

use bucketsync_model::codec::{Malformed, Reader, put_bytes, put_varint};
use bucketsync_row_index::{Key, Value};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::IndexError;

const MOST_CACHED_BYTES: usize = 4 << 20;

/// A link that is never stored. Its members are the rows whose marks have been moved only in part.
pub fn unfinished_rows() -> Key {
    Key::from_bits(0)
}

/// The links that one row has read. Only the last few megabytes of them are kept.
#[derive(Default)]
pub struct Links {
    read: BTreeMap<Key, Option<Link>>,
    bytes: usize,
}

type Read<'a> = &'a dyn Fn(Key) -> Result<Value, IndexError>;

impl Links {
    pub fn get(&mut self, key: Key, read: Read) -> Result<&Link, IndexError> {
        if self.bytes > MOST_CACHED_BYTES && !matches!(self.read.get(&key), Some(Some(_))) {
            self.read.values_mut().for_each(|link| *link = None);
            self.bytes = 0;
        }
        Ok(match self.read.entry(key).or_default() {
            Some(link) => link,
            unknown => {
                let link = unknown.insert(Link::decode(&read(key)?)?);
                self.bytes += link.bytes();
                link
            }
        })
    }

    pub fn take(&mut self, key: Key, read: Read) -> Result<Link, IndexError> {
        self.read.remove(&key).flatten().map_or_else(|| Ok(Link::decode(&read(key)?)?), Ok)
    }

    /// Whether there would be no more than `most` with this one.
    pub fn has_room(&self, key: Key, most: usize) -> bool {
        self.read.len() < most || self.read.contains_key(&key)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Link {
    /// How many rows have read it. Under a user's key of a direct lookup, it is how many grants are there.
    pub count: u64,
    /// Whether its members are to be served directly. It stays so for as long as any row reads it.
    pub is_closed: bool,
    /// Each distinct result of the rows that are filed here, and how many of them give it.
    pub results: Vec<(String, u64)>,
}

impl Link {
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let header = if reader.is_empty() { 0 } else { reader.varint()? };
        let mut link = Self { count: header >> 1, is_closed: header & 1 != 0, results: Vec::new() };
        while !reader.is_empty() {
            link.results.push((reader.str()?.to_owned(), reader.varint()?));
        }
        Ok(link)
    }

    /// Empty if there is nothing to remember.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        if self.count > 0 || !self.results.is_empty() {
            put_varint(&mut out, self.count << 1 | u64::from(self.is_closed));
        }
        for (result, members) in &self.results {
            put_bytes(&mut out, result.as_bytes());
            put_varint(&mut out, *members);
        }
        out
    }

    pub fn distinct_results(&self) -> Vec<String> {
        self.results.iter().map(|(result, _)| result.clone()).collect()
    }

    /// What its results take in memory, which is more than they do in an entry.
    pub fn bytes(&self) -> usize {
        self.results.iter().map(|it| size_of_val(it) + it.0.len()).sum()
    }

    /// How a member's mark names its result in the link with this key.
    pub fn hash(key: Key, result: &str) -> u64 {
        xxh3_64_with_seed(result.as_bytes(), key.bits() as u64)
    }

    /// Whether it would have no more than `most` results with this one.
    pub fn has_room(&self, result: &str, most: usize) -> bool {
        self.results.len() < most || self.results.iter().any(|(it, _)| it == result)
    }

    /// Adds a member. Returns whether its result is new.
    pub fn add(&mut self, result: &str) -> bool {
        let known = self.results.iter_mut().find(|(it, _)| it == result);
        let is_new = known.map(|(_, members)| *members += 1).is_none();
        self.results.extend(is_new.then(|| (result.to_owned(), 1)));
        is_new
    }

    /// Removes a member. Returns its result, if that has gone with it.
    pub fn remove(&mut self, key: Key, hash: u64) -> Option<String> {
        let at = self.results.iter().position(|(result, _)| Self::hash(key, result) == hash)?;
        self.results[at].1 -= 1;
        (self.results[at].1 == 0).then(|| self.results.remove(at).0)
    }
}
