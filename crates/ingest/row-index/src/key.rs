//! Keys of the row index, and the subkeys that tablets see.
//!
//! A key is `kind (8 bits) | table (24) | row (96)`. A row whose identity is one integer is keyed by that
//! integer, so that neighbours share blocks and subkeys are short. Any other is keyed by a seeded hash.
//!
//! The *ordered index* finds rows by a link that they read, or by the time at which they are due. Its keys are
//! `kind (8) | link or time (56) | a digest of the row's key (64)`, and each has that row's key for a value.

use std::ops::RangeInclusive;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bucketsync_model::codec::{Malformed, Reader, put_bytes, put_varint};
use bucketsync_model::filter::Signature;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

const ROW_BITS: u32 = 96;
const ROW_MASK: u128 = (1 << ROW_BITS) - 1;
const HASHED: u128 = 1 << (ROW_BITS - 1);
const SOURCE: u128 = 1 << 16;
const TABLE: u128 = 1 << 32;
const CONFIG: u128 = 1 << 64;
const RECORD: u128 = 1 << 120;
const KEPT: u128 = 2 << 120;
const DRAFTS: u128 = 3 << 120;
const LINK: u128 = 4 << 120;
const READER: u128 = 5 << 120;
const DUE: u128 = 6 << 120;
const GROUP: u128 = 7 << 120;
const PAGE: u128 = 8 << 120;
const DEFERRED: u128 = 14 << 120;
const DELETED: u128 = 15 << 120;
const WITHIN_KIND: u128 = (1 << 120) - 1;
const ROW_HASH: u128 = u64::MAX as u128;
/// A subkey only has to tell apart rows with the same bucket, type and id.
const SUBKEY_HASH_BYTES: usize = 7;

/// Stands for a source table's name. Numbers are never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u32);

impl TableId {
    /// Holds write checkpoints, as if they were a table's rows.
    pub const WRITE_CHECKPOINTS: Self = Self(0);
    /// Holds the totals of groups, likewise.
    pub const TOTALS: Self = Self((1 << 24) - 1);

    pub fn next(self) -> Option<Self> {
        Some(Self(self.0 + 1)).filter(|next| *next < Self::TOTALS)
    }

    /// One of [`Key::TABLES`].
    pub fn key(self) -> Key {
        Key(TABLE | u128::from(self.0))
    }

    pub fn records(self) -> RangeInclusive<Key> {
        let first = RECORD | u128::from(self.0) << ROW_BITS;
        Key(first)..=Key(first | ROW_MASK)
    }

    /// Those that are keyed by an integer.
    pub fn integer_records(self) -> RangeInclusive<Key> {
        *self.records().start()..=Key(self.hashed_records().start().0 - 1)
    }

    /// Those that are not keyed by an integer.
    pub fn hashed_records(self) -> RangeInclusive<Key> {
        Key(self.records().start().0 | HASHED)..=*self.records().end()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(u128);

impl Key {
    pub const PROGRESS: Self = Self(0);
    pub const STATE: Self = Self(1);
    /// The links whose readers have yet to be placed again.
    pub const CHANGED_LINKS: Self = Self(16);
    /// The users and devices that are revoked.
    pub const REVOCATIONS: Self = Self(17);
    /// Where ingest describes each source table.
    pub const TABLES: RangeInclusive<Self> = Self(TABLE)..=Self(TABLE | u32::MAX as u128);
    /// Where ingest keeps the sync configs that have been active, by version.
    pub const CONFIGS: RangeInclusive<Self> = Self::config(0)..=Self::config(u64::MAX);
    /// The records of every table.
    pub const RECORDS: RangeInclusive<Self> = Self(RECORD)..=Self(KEPT - 1);
    /// Each [`Key::deleted`].
    pub const DELETED: RangeInclusive<Self> = Self(DELETED)..=Self(DELETED | WITHIN_KIND);
    /// Each [`Key::deferred`].
    pub const DEFERRED: RangeInclusive<Self> = Self(DEFERRED)..=Self(DEFERRED | WITHIN_KIND);
    pub const ALL: RangeInclusive<Self> = Self(0)..=Self(u128::MAX);

    /// How far the log has got in the source with this number. The first source's is part of the cluster's progress.
    pub fn progress_of(source: u32) -> Self {
        if source == 0 { Self::PROGRESS } else { Self(SOURCE | u128::from(source) << 1) }
    }

    /// As [`Key::CHANGED_LINKS`], for the source with this number.
    pub fn changed_links_of(source: u32) -> Self {
        if source == 0 { Self::CHANGED_LINKS } else { Self::progress_of(source).next() }
    }

    pub const fn config(version: u64) -> Self {
        Self(CONFIG | version as u128)
    }

    /// The key of the record of the row with this identity, given as Postgres prints it.
    pub fn record(table: TableId, seed: u64, identity: &[Option<&str>]) -> Self {
        let integer = match identity {
            [Some(text)] => canonical_integer(text),
            _ => None,
        };
        let row = integer.map(u128::from).unwrap_or_else(|| {
            let mut bytes = Vec::with_capacity(64);
            for value in identity {
                bytes.push(value.is_some().into());
                put_bytes(&mut bytes, value.unwrap_or_default().as_bytes());
            }
            xxh3_128_with_seed(&bytes, seed) & ROW_MASK | HASHED
        });
        Self(table.records().start().0 | row)
    }

    /// Where the large values of this record's row are.
    pub fn kept(self) -> Self {
        Self(self.0 & !RECORD | KEPT)
    }

    /// Where the outputs of this record's row are kept, if they may have to be placed again.
    pub fn drafts(self) -> Self {
        Self(self.0 & WITHIN_KIND | DRAFTS)
    }

    /// Where this record's row is noted, from its delete until the end of that transaction.
    pub fn deleted(self) -> Self {
        Self(self.0 & WITHIN_KIND | DELETED)
    }

    /// Where a change to this record's row waits, until the record is read.
    pub fn deferred(self) -> Self {
        Self(self.0 & WITHIN_KIND | DEFERRED)
    }

    /// Reverses [`Key::deleted`] or [`Key::deferred`].
    pub fn noted_record(self) -> Self {
        Self(self.0 & WITHIN_KIND | RECORD)
    }

    /// Where the rows are listed that a definition files under this key.
    pub fn link(seed: u64, definition: u32, key: &str) -> Self {
        let seed = xxh3_64_with_seed(&definition.to_le_bytes(), seed);
        Self(xxh3_128_with_seed(key.as_bytes(), seed) & WITHIN_KIND | LINK)
    }

    /// Where a definition keeps the group of rows that has this name.
    pub fn group(seed: u64, definition: u32, name: &[&str]) -> Self {
        let first = u128::from(xxh3_64_with_seed(&definition.to_le_bytes(), seed));
        let hash = name.iter().fold(first, |hash, part| {
            xxh3_128_with_seed(part.as_bytes(), hash as u64) ^ hash.rotate_left(64)
        });
        Self(hash & (HASHED - 1) | GROUP)
    }

    pub fn is_group(self) -> bool {
        self.0 & !WITHIN_KIND == GROUP
    }

    /// One of this group's pages. They lie together, from a random place that is far from any other group's.
    pub fn page(self, number: u64) -> Self {
        Self(((self.0 & ROW_MASK) << 25).wrapping_add(number.into()) & WITHIN_KIND | PAGE)
    }

    /// The record of this group's row of totals.
    pub fn totals(self) -> Self {
        Self(TableId::TOTALS.hashed_records().start().0 | self.0 & ROW_MASK)
    }

    /// A link with no value, whose readers are this one's members.
    pub fn members(self) -> Self {
        Self(self.0 ^ 1 << 119)
    }

    /// A row's place among this link's [`Key::readers`].
    pub fn reader(self, row: Self) -> Self {
        Self(self.readers().start().0 | u128::from(xxh3_64_with_seed(&row.to_bytes(), self.0 as u64)))
    }

    /// Once in a long while, it has those of another link too.
    pub fn readers(self) -> RangeInclusive<Self> {
        let first = self.0 & WITHIN_KIND & !ROW_HASH | READER;
        Self(first)..=Self(first | ROW_HASH)
    }

    /// The place of this record's row among those that are due at a time, in microseconds since 1970.
    ///
    /// A table's rows keep their order there, from a random start, so that many which are due together are read block by block.
    pub fn due(self, seed: u64, time: i64) -> Self {
        let rank = if self.0 & HASHED == 0 { self.0 } else { self.0 >> (ROW_BITS - 65) } as u64;
        let start = xxh3_64_with_seed(&self.table().0.to_le_bytes(), seed);
        Self(Self::due_in(time..=time).start().0 | u128::from(start.wrapping_add(rank)))
    }

    /// All times after the year 4253 count as one.
    pub fn due_in(times: RangeInclusive<i64>) -> RangeInclusive<Self> {
        let first = |time: i64| DUE | (time.clamp(0, (1 << 56) - 1) as u128) << 64;
        Self(first(*times.start()))..=Self(first(*times.end()) | ROW_HASH)
    }

    /// Of a key that [`Key::due`] gave.
    pub fn due_time(self) -> i64 {
        ((self.0 & WITHIN_KIND) >> 64) as i64
    }

    pub(crate) fn is_ordered(self) -> bool {
        (READER..=DUE | WITHIN_KIND).contains(&self.0)
            || self.0 >= DEFERRED && self.0 <= DELETED | WITHIN_KIND
    }

    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn to_bytes(self) -> [u8; 16] {
        self.0.to_le_bytes()
    }

    pub fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self(u128::from(reader.u64()?) | u128::from(reader.u64()?) << 64))
    }

    pub fn table(self) -> TableId {
        TableId((self.0 >> ROW_BITS) as u32 & 0xff_ffff)
    }

    pub fn bits(self) -> u128 {
        self.0
    }

    pub fn from_bits(bits: u128) -> Self {
        Self(bits)
    }

    pub(crate) fn signature(self) -> Signature {
        Signature::of(xxhash_rust::xxh3::xxh3_64(&self.bits().to_le_bytes()))
    }

    /// Appends the subkey of one of the row's outputs: up to 11 characters in all but extreme cases.
    pub fn write_subkey(self, discriminator: u32, scratch: &mut Vec<u8>, out: &mut String) {
        let is_hashed = self.0 & HASHED != 0;
        scratch.clear();
        put_varint(scratch, u64::from(self.table().0) << 1 | u64::from(is_hashed));
        if is_hashed {
            scratch.extend_from_slice(&self.0.to_le_bytes()[..SUBKEY_HASH_BYTES]);
        } else {
            put_varint(scratch, self.0 as u64);
        }
        if discriminator != 0 {
            put_varint(scratch, discriminator.into());
        }
        let mut text = [0; 32];
        let len = URL_SAFE_NO_PAD.encode_slice(scratch, &mut text).expect("19 bytes fit in 32 characters");
        out.extend(text[..len].iter().map(|&byte| char::from(byte)));
    }
}

/// Only one spelling of a number may map to it, since the column may be text.
fn canonical_integer(text: &str) -> Option<u64> {
    (text == "0" || !text.starts_with(['0', '+'])).then(|| text.parse().ok()).flatten()
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    fn subkey(key: Key, discriminator: u32) -> String {
        let mut text = String::new();
        key.write_subkey(discriminator, &mut Vec::new(), &mut text);
        text
    }

    #[test]
    fn identities_that_look_alike_get_different_keys_and_subkeys() {
        let identities: [&[Option<&str>]; 9] = [
            &[Some("7")],
            &[Some("07")],
            &[Some("+7")],
            &[Some("-7")],
            &[Some("")],
            &[None],
            &[Some("a"), Some("bc")],
            &[Some("ab"), Some("c")],
            &[Some("18446744073709551615")],
        ];
        let keys = [1, 2].map(|table| identities.map(|identity| Key::record(TableId(table), 5, identity)));
        assert!(keys.as_flattened().iter().all_unique());
        assert!(keys.as_flattened().iter().flat_map(|&key| [subkey(key, 0), subkey(key, 1)]).all_unique());
        assert!(keys[0].iter().all(|key| TableId(1).records().contains(key)));
        assert!(keys[0].iter().all(|key| !TableId(1).records().contains(&key.kept())));
    }

    #[test]
    fn subkeys_are_short() {
        assert_eq!(subkey(Key::record(TableId(3), 5, &[Some("10000000")]), 0).len(), 7);
        assert_eq!(subkey(Key::record(TableId(3), 5, &[Some("some text")]), 0).len(), 11);
    }
}
