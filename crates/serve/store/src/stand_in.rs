//! A *stand-in* is the name that an erasure gives an emptied bucket: its prefix, and a hash of its parameters. Those may be a deleted
//! row's id, but the bucket's checksum has to stay.
//!
//! A record under a stand-in has no row. If the bucket is used again, newer runs have it under its own name, and a merge gives that
//! back. So whatever gathers a bucket's records has to take both names for one. All names here are packed.

use bucketsync_model::codec::Reader;
use sha2::{Digest, Sha256};

/// No JSON array begins so.
const MARK: &str = "[~";

fn split(name: &[u8]) -> (&[u8], &[u8]) {
    let mut parameters = Reader(name);
    _ = parameters.varint32();
    name.split_at(name.len() - parameters.0.len())
}

pub fn is_stand_in(name: &[u8]) -> bool {
    split(name).1.starts_with(MARK.as_bytes())
}

pub fn shows_parameters(name: &[u8]) -> bool {
    split(name).1.len() > "[]".len() && !is_stand_in(name)
}

/// That of a stand-in is itself.
pub fn stand_in(name: &[u8]) -> Vec<u8> {
    if is_stand_in(name) {
        return name.to_vec();
    }
    let (prefix, parameters) = split(name);
    let hash = u128::from_be_bytes(*Sha256::digest(parameters).first_chunk().expect("it has 32 bytes"));
    [prefix, format!("{MARK}{hash:032x}]").as_bytes()].concat()
}
