//! The name prefixes that the runs hold buckets of. A record names its prefix by number, so dropping all of a
//! definition's buckets is forgetting that number.

use std::collections::BTreeMap;

use bucketsync_model::WRITE_CHECKPOINT_PREFIX;
use bucketsync_model::codec::{Malformed, Reader, put_varint};
use serde::{Deserialize, Serialize};

use crate::codec::{pack_parameters, unpack_parameters};
use crate::head::Head;
use crate::key::split_name;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Prefixes {
    numbers: BTreeMap<String, u32>,
    by_number: BTreeMap<u32, Prefix>,
    /// No number is used twice.
    last_number: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Prefix {
    pub name: String,
    /// Whether its rows name other buckets.
    pub is_lookup: bool,
    pub live_rows: u64,
    pub live_bytes: u64,
}

impl Prefix {
    /// Counts a stretch of one of its buckets. A lookup's rows belong to no table.
    pub fn add(&mut self, head: &Head, lacks_table: bool) {
        self.live_rows = self.live_rows.wrapping_add_signed(head.live_rows.cast_signed().into());
        self.live_bytes = self.live_bytes.wrapping_add(head.live_bytes);
        self.is_lookup |= lacks_table && self.name != WRITE_CHECKPOINT_PREFIX;
    }
}

impl Prefixes {
    pub fn iter(&self) -> impl Iterator<Item = &Prefix> {
        self.by_number.values()
    }

    pub fn live_bytes(&self) -> u64 {
        self.iter().map(|prefix| prefix.live_bytes).sum()
    }

    /// The prefix of this bucket, which is added if it is new.
    pub fn entry(&mut self, bucket: &str) -> &mut Prefix {
        let (name, _) = split_name(bucket);
        let number = self.numbers.get(name).copied().unwrap_or_else(|| {
            self.last_number += 1;
            self.numbers.insert(name.into(), self.last_number);
            self.last_number
        });
        self.by_number.entry(number).or_insert_with(|| Prefix { name: name.into(), ..Prefix::default() })
    }

    pub fn remove(&mut self, name: &str) -> Option<Prefix> {
        self.by_number.remove(&self.numbers.remove(name)?)
    }

    /// A bucket's name as records have it. `None` if no run can hold the bucket.
    pub fn pack(&self, bucket: &str) -> Option<Vec<u8>> {
        let mut packed = Vec::with_capacity(24);
        self.pack_into(bucket, &mut packed).map(|()| packed)
    }

    pub fn pack_into(&self, bucket: &str, out: &mut Vec<u8>) -> Option<()> {
        let (prefix, parameters) = split_name(bucket);
        put_varint(out, (*self.numbers.get(prefix)?).into());
        pack_parameters(parameters, out);
        Some(())
    }

    /// `None` if it has been dropped.
    pub fn of_packed(&self, packed: &[u8]) -> Option<&Prefix> {
        self.by_number.get(&Reader(packed).varint32().ok()?)
    }

    pub fn unpack(&self, packed: &[u8]) -> Result<String, Malformed> {
        let mut reader = Reader(packed);
        let prefix =
            self.by_number.get(&reader.varint32()?).ok_or(Malformed("a bucket's prefix is unknown"))?;
        let mut name = String::with_capacity(prefix.name.len() + 40);
        name.push_str(&prefix.name);
        unpack_parameters(reader.0, &mut name).map(|()| name)
    }
}
