//! Keys of the row index, and the subkeys that tablets see.
//!
//! A key is `kind (8 bits) | table (24) | sort key (64) | row (96)`. A row whose identity is one integer is keyed by that
//! integer, so that neighbours share blocks and subkeys are short. Any other is keyed by a seeded hash, which alone tells rows
//! apart. Its [sort key](crate::sort_key) only brings neighbours together. All other keys have a sort key of 0.
//!
//! The *ordered index* finds rows by a link that they read, or by the time at which they are due. Its keys are
//! `kind (8) | link or time (56) | a digest of the row's key (64)`, and each has that row's key for a value.

use std::ops::RangeInclusive;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bucketsync_model::OpId;
use bucketsync_model::codec::{Malformed, Reader, put_bytes, put_varint};
use bucketsync_model::filter::Signature;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use crate::sort_key;

const ROW_BITS: u32 = 96;
const ROW_MASK: u128 = (1 << ROW_BITS) - 1;
const HASHED: u128 = 1 << (ROW_BITS - 1);
const SOURCE: u128 = 1 << 16;
const TABLE: u128 = 1 << 32;
const CONFIG: u128 = 1 << 64;
const GRANT: u128 = 2 << 64;
const TERMS: u128 = 3 << 64;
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
/// Added to the kind of an encoded key whose sort key follows. So no kind may be from 64 to 127.
const HAS_SORT_KEY: u128 = 64 << 120;
const WITHIN_KIND: u128 = (1 << 120) - 1;
const HALF: u64 = u32::MAX as u64;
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
        Key::from_bits(TABLE | u128::from(self.0))
    }

    pub fn records(self) -> RangeInclusive<Key> {
        let first = RECORD | u128::from(self.0) << ROW_BITS;
        Key::from_bits(first)..=Key::last(first | ROW_MASK)
    }

    /// Those that are keyed by an integer.
    pub fn integer_records(self) -> RangeInclusive<Key> {
        *self.records().start()..=self.hashed_records().start().previous()
    }

    /// Those that are not keyed by an integer.
    pub fn hashed_records(self) -> RangeInclusive<Key> {
        Key::from_bits(self.records().start().bits() | HASHED)..=*self.records().end()
    }

    /// Those of them that have a sort key.
    pub fn sorted_records(self) -> RangeInclusive<Key> {
        self.records().start().with_sort_key(1)..=*self.records().end()
    }

    /// Those of them that have none.
    pub fn unsorted_records(self) -> RangeInclusive<Key> {
        *self.hashed_records().start()..=self.sorted_records().start().previous()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    high: u64,
    middle: u64,
    low: u64,
}

impl Key {
    pub const PROGRESS: Self = Self::from_bits(0);
    pub const STATE: Self = Self::from_bits(1);
    /// The links whose readers have yet to be placed again.
    pub const CHANGED_LINKS: Self = Self::from_bits(16);
    /// The users and devices that are revoked.
    pub const REVOCATIONS: Self = Self::from_bits(17);
    /// The sets of new grants that wait for other sources.
    pub const GRANT_SETS: Self = Self::from_bits(24);
    /// Each [`Key::grant`].
    pub const GRANTS: RangeInclusive<Self> = Self::grant(OpId(0))..=Self::grant(OpId(u64::MAX));
    /// Where ingest describes each source table.
    pub const TABLES: RangeInclusive<Self> =
        Self::from_bits(TABLE)..=Self::from_bits(TABLE | u32::MAX as u128);
    /// Where ingest keeps the sync configs that have been active, by version.
    pub const CONFIGS: RangeInclusive<Self> = Self::config(0)..=Self::config(u64::MAX);
    /// The records of every table.
    pub const RECORDS: RangeInclusive<Self> = Self::from_bits(RECORD)..=Self::last(KEPT - 1);
    /// Each [`Key::link`].
    pub const LINKS: RangeInclusive<Self> = Self::from_bits(LINK)..=Self::last(LINK | WITHIN_KIND);
    /// Each [`Key::group`].
    pub const GROUPS: RangeInclusive<Self> = Self::from_bits(GROUP)..=Self::last(GROUP | WITHIN_KIND);
    /// Each [`Key::deleted`].
    pub const DELETED: RangeInclusive<Self> = Self::from_bits(DELETED)..=Self::last(DELETED | WITHIN_KIND);
    /// Each [`Key::deferred`].
    pub const DEFERRED: RangeInclusive<Self> = Self::from_bits(DEFERRED)..=Self::last(DEFERRED | WITHIN_KIND);
    pub const ALL: RangeInclusive<Self> = Self::from_bits(0)..=Self::last(u128::MAX);

    /// How far the log has got in the source with this number. The first source's is part of the cluster's progress.
    pub fn progress_of(source: u32) -> Self {
        if source == 0 { Self::PROGRESS } else { Self::from_bits(SOURCE | u128::from(source) << 1) }
    }

    /// As [`Key::CHANGED_LINKS`], for the source with this number.
    pub fn changed_links_of(source: u32) -> Self {
        if source == 0 { Self::CHANGED_LINKS } else { Self::progress_of(source).next() }
    }

    pub const fn config(version: u64) -> Self {
        Self::from_bits(CONFIG | version as u128)
    }

    /// Where the grant that this op has made waits for other sources.
    pub const fn grant(op: OpId) -> Self {
        Self::from_bits(GRANT | op.0 as u128)
    }

    /// Where the timed grant that this op has made is described, but for its times.
    pub fn terms(op: OpId) -> Self {
        Self::from_bits(TERMS | u128::from(op.0))
    }

    /// The key of the record of the row with this identity, given as Postgres prints it. It has no sort key.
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
        Self::from_bits(table.records().start().bits() | row)
    }

    /// The same, in a table that is kept in key order.
    pub fn sorted_record(table: TableId, seed: u64, identity: &[Option<&str>]) -> Self {
        let key = Self::record(table, seed, identity);
        if key.bits() & HASHED == 0 { key } else { key.with_sort_key(sort_key::of_identity(identity)) }
    }

    /// Where the large values of this record's row are.
    pub fn kept(self) -> Self {
        self.with_kind(KEPT)
    }

    /// Where the outputs of this record's row are kept, if they may have to be placed again.
    pub fn drafts(self) -> Self {
        self.with_kind(DRAFTS)
    }

    /// Where this record's row is noted, from its delete until the end of that transaction.
    pub fn deleted(self) -> Self {
        self.with_kind(DELETED)
    }

    /// Where a change to this record's row waits, until the record is read.
    pub fn deferred(self) -> Self {
        self.with_kind(DEFERRED)
    }

    /// Reverses [`Key::deleted`] or [`Key::deferred`].
    pub fn noted_record(self) -> Self {
        self.with_kind(RECORD)
    }

    /// Where the rows are listed that a definition files under this key.
    pub fn link(seed: u64, definition: u32, key: &str) -> Self {
        let seed = xxh3_64_with_seed(&definition.to_le_bytes(), seed);
        Self::from_bits(xxh3_128_with_seed(key.as_bytes(), seed) & WITHIN_KIND | LINK)
    }

    /// Where a definition keeps the group of rows that has this name.
    pub fn group(seed: u64, definition: u32, name: &[&str]) -> Self {
        let first = u128::from(xxh3_64_with_seed(&definition.to_le_bytes(), seed));
        let hash = name.iter().fold(first, |hash, part| {
            xxh3_128_with_seed(part.as_bytes(), hash as u64) ^ hash.rotate_left(64)
        });
        Self::from_bits(hash & (HASHED - 1) | GROUP)
    }

    pub fn is_group(self) -> bool {
        self.bits() & !WITHIN_KIND == GROUP
    }

    /// One of this group's pages. They lie together, from a random place that is far from any other group's.
    pub fn page(self, number: u64) -> Self {
        Self::from_bits(((self.bits() & ROW_MASK) << 25).wrapping_add(number.into()) & WITHIN_KIND | PAGE)
    }

    /// The record of this group's row of totals.
    pub fn totals(self) -> Self {
        Self::from_bits(TableId::TOTALS.hashed_records().start().bits() | self.bits() & ROW_MASK)
    }

    /// Reverses [`Key::totals`].
    pub fn group_of_totals(self) -> Self {
        Self::from_bits(self.bits() & (HASHED - 1) | GROUP)
    }

    /// A link with no value, whose readers are this one's members.
    pub fn members(self) -> Self {
        Self::from_bits(self.bits() ^ 1 << 119)
    }

    /// A row's place among this link's [`Key::readers`].
    pub fn reader(self, row: Self) -> Self {
        Self::from_bits(
            self.readers().start().bits()
                | u128::from(xxh3_64_with_seed(&row.bits().to_le_bytes(), self.bits() as u64)),
        )
    }

    /// Once in a long while, it has those of another link too.
    pub fn readers(self) -> RangeInclusive<Self> {
        let first = self.bits() & WITHIN_KIND & !ROW_HASH | READER;
        Self::from_bits(first)..=Self::from_bits(first | ROW_HASH)
    }

    /// The place of this record's row among those that are due at a time, in microseconds since 1970.
    ///
    /// A table's rows keep the order of their integers or hashes there, from a random start. The sort key plays no part.
    pub fn due(self, seed: u64, time: i64) -> Self {
        let rank =
            if self.bits() & HASHED == 0 { self.bits() } else { self.bits() >> (ROW_BITS - 65) } as u64;
        let start = xxh3_64_with_seed(&self.table().0.to_le_bytes(), seed);
        Self::from_bits(Self::due_in(time..=time).start().bits() | u128::from(start.wrapping_add(rank)))
    }

    /// All times after the year 4253 count as one.
    pub fn due_in(times: RangeInclusive<i64>) -> RangeInclusive<Self> {
        let first = |time: i64| DUE | (time.clamp(0, (1 << 56) - 1) as u128) << 64;
        Self::from_bits(first(*times.start()))..=Self::from_bits(first(*times.end()) | ROW_HASH)
    }

    /// Of a key that [`Key::due`] gave.
    pub fn due_time(self) -> i64 {
        ((self.bits() & WITHIN_KIND) >> 64) as i64
    }

    pub(crate) fn is_ordered(self) -> bool {
        matches!(self.bits() & !WITHIN_KIND, READER | DUE | DEFERRED | DELETED)
    }

    pub fn next(self) -> Self {
        self.checked_next().expect("it is not the last key")
    }

    pub fn checked_next(self) -> Option<Self> {
        let (low, carry) = self.low.overflowing_add(1);
        Some(Self::from_parts(self.upper().checked_add(carry.into())?, low))
    }

    pub(crate) fn previous(self) -> Self {
        let (low, borrow) = self.low.overflowing_sub(1);
        Self::from_parts(self.upper() - u128::from(borrow), low)
    }

    /// 16 bytes, and 8 more if it has a sort key.
    pub fn to_bytes(self) -> SmallVec<[u8; 24]> {
        let (mut bytes, is_sorted) = ([0; 24], self.sort_key() != 0);
        bytes[..16].copy_from_slice(&(self.bits() | if is_sorted { HAS_SORT_KEY } else { 0 }).to_le_bytes());
        bytes[16..].copy_from_slice(&self.sort_key().to_le_bytes());
        SmallVec::from_buf_and_len(bytes, if is_sorted { 24 } else { 16 })
    }

    pub fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let bits = u128::from(reader.u64()?) | u128::from(reader.u64()?) << 64;
        match bits >> 126 == HAS_SORT_KEY >> 126 {
            true => Ok(Self::from_bits(bits ^ HAS_SORT_KEY).with_sort_key(reader.u64()?)),
            false => Ok(Self::from_bits(bits)),
        }
    }

    pub fn table(self) -> TableId {
        TableId((self.high >> 32) as u32 & 0xff_ffff)
    }

    /// All but the sort key.
    pub const fn bits(self) -> u128 {
        ((self.high & !HALF | self.middle & HALF) as u128) << 64 | self.low as u128
    }

    /// With no sort key.
    pub const fn from_bits(bits: u128) -> Self {
        let high = (bits >> 64) as u64;
        Self { high: high & !HALF, middle: high & HALF, low: bits as u64 }
    }

    pub const fn sort_key(self) -> u64 {
        self.high << 32 | self.middle >> 32
    }

    pub const fn with_sort_key(self, sort_key: u64) -> Self {
        Self { high: self.high & !HALF | sort_key >> 32, middle: sort_key << 32 | self.middle & HALF, ..self }
    }

    /// The key that this one's row has in a table that is kept in the order of its hashes.
    pub fn unsorted(self) -> Self {
        self.with_sort_key(0)
    }

    /// Its three words, which compare as it does.
    pub fn to_words(self) -> [u64; 3] {
        [self.high, self.middle, self.low]
    }

    pub fn from_words([high, middle, low]: [u64; 3]) -> Self {
        Self { high, middle, low }
    }

    /// Two keys share this no more often than two rows share a hash.
    pub(crate) fn fingerprint(self) -> u128 {
        self.bits() ^ u128::from(self.sort_key())
    }

    pub(crate) fn signature(self) -> Signature {
        Signature::of(xxh3_64_with_seed(&self.bits().to_le_bytes(), self.sort_key()))
    }

    /// The end of a range that may have sort keys.
    const fn last(bits: u128) -> Self {
        Self::from_bits(bits).with_sort_key(u64::MAX)
    }

    fn with_kind(self, kind: u128) -> Self {
        Self::from_bits(self.bits() & WITHIN_KIND | kind).with_sort_key(self.sort_key())
    }

    fn upper(self) -> u128 {
        u128::from(self.high) << 64 | u128::from(self.middle)
    }

    fn from_parts(upper: u128, low: u64) -> Self {
        Self { high: (upper >> 64) as u64, middle: upper as u64, low }
    }

    /// The integer that this record's subkeys spell, if it is keyed by one.
    pub fn integer(self) -> Option<u64> {
        (self.bits() & HASHED == 0).then_some(self.low)
    }

    /// A key whose subkeys do not spell this record's integer. XXH3 will not do: whoever knew one row's integer could work out the seed.
    pub fn concealed(self, seed: u64) -> Self {
        let hash = SipHasher13::new_with_keys(seed, self.table().0.into()).hash(&self.low.to_le_bytes());
        Self::from_bits(self.table().hashed_records().start().bits() | u128::from(hash))
    }

    /// Appends the subkey of one of the row's outputs: up to 11 characters in all but extreme cases.
    pub fn write_subkey(self, discriminator: u32, scratch: &mut Vec<u8>, out: &mut String) {
        let is_hashed = self.bits() & HASHED != 0;
        scratch.clear();
        put_varint(scratch, u64::from(self.table().0) << 1 | u64::from(is_hashed));
        if is_hashed {
            scratch.extend_from_slice(&self.bits().to_le_bytes()[..SUBKEY_HASH_BYTES]);
        } else {
            put_varint(scratch, self.bits() as u64);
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
    fn a_sort_key_changes_no_subkey_and_nothing_that_refers_to_the_row() {
        let identity = [Some("0b8f6c1e-52d4-4a7b-9c3e-7f10a2d95e68")];
        let (table, link) = (TableId(3), Key::link(5, 1, "a"));
        let [hashed, sorted] = [Key::record, Key::sorted_record].map(|key| key(table, 5, &identity));
        assert!(table.unsorted_records().contains(&hashed) && table.sorted_records().contains(&sorted));
        assert_eq!((sorted.unsorted(), subkey(sorted, 1)), (hashed, subkey(hashed, 1)));
        assert_eq!((link.reader(sorted), sorted.due(5, 9)), (link.reader(hashed), hashed.due(5, 9)));
        assert!(Key::DELETED.contains(&sorted.deleted()) && sorted.deleted().noted_record() == sorted);
        for key in [hashed, sorted, sorted.drafts()] {
            assert_eq!(Key::read(&mut Reader(&key.to_bytes())), Ok(key));
        }
    }

    #[test]
    fn subkeys_are_short() {
        assert_eq!(subkey(Key::record(TableId(3), 5, &[Some("10000000")]), 0).len(), 7);
        assert_eq!(subkey(Key::record(TableId(3), 5, &[Some("some text")]), 0).len(), 11);
    }
}
