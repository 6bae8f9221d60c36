//! One value of a row: a tag byte, and then the fewest bytes that give back exactly its text.
//!
//! UUIDs and numbers are stored in binary, which no general compressor manages on a few hundred bytes. Short text goes
//! through a table of [symbols](super::symbols), and long text through zstd.

use bucketsync_model::codec::{Malformed, UUID_LEN, Uuid, parse_uuid};

use crate::key::split_name;

pub const UUID: u8 = 0;
/// The same UUID as the bucket's first parameter.
pub const PARAMETER: u8 = 1;
/// The same text as the row's id.
pub const ROW_ID: u8 = 2;
pub const NULL: u8 = 3;
pub const ZSTD: u8 = 4;
/// Anything outside quotes that has no tag of its own.
pub const VERBATIM: u8 = 5;
/// These four add the number's length in bytes. A decimal is followed by its count of digits after the point.
pub const INTEGER: u8 = 16;
pub const NEGATIVE: u8 = 32;
pub const DECIMAL: u8 = 48;
pub const NEGATIVE_DECIMAL: u8 = 64;
/// These two add the length, or [`LONG`] if a varint follows with it.
pub const TEXT: u8 = 80;
pub const SYMBOLS: u8 = 168;
pub const LONG: u8 = 87;

/// From here on zstd finds repeats within the value, and its cost for each call no longer matters.
pub const ZSTD_FROM: usize = 2 << 10;
pub const ESCAPE: u8 = fsst::ESCAPE_CODE;

/// What all rows of one bucket can refer to.
#[derive(Clone, Copy, Debug, Default)]
pub struct BucketContext {
    /// The start of its first parameter, as far as a UUID would reach.
    pub(super) parameter: Option<[u8; UUID_LEN]>,
}

impl BucketContext {
    /// Unpacks a row of any bucket, though not to its true text.
    pub(super) const ANY: Self = Self { parameter: Some([b'0'; UUID_LEN]) };

    pub fn of(bucket: &str) -> Self {
        let first = split_name(bucket).1.as_bytes().strip_prefix(b"[\"");
        Self { parameter: first.and_then(<[u8]>::first_chunk).copied() }
    }
}

/// Appends the part of a bucket's name that follows its prefix. Equal names give equal bytes.
pub fn pack_parameters(parameters: &str, out: &mut Vec<u8>) {
    let only = parameters.strip_prefix("[\"").and_then(|rest| rest.strip_suffix("\"]"));
    match only.and_then(|text| parse_uuid(text.as_bytes())) {
        Some(uuid) => {
            out.push(UUID);
            out.extend_from_slice(uuid.as_bytes());
        }
        None => out.extend_from_slice(parameters.as_bytes()),
    }
}

pub fn unpack_parameters(packed: &[u8], out: &mut String) -> Result<(), Malformed> {
    let bad = Malformed("a bucket's name is damaged");
    match packed {
        [UUID, bytes @ ..] => {
            let uuid = Uuid::from_slice(bytes).map_err(|_| bad)?;
            out.extend(["[\"", uuid.hyphenated().encode_lower(&mut [0; UUID_LEN]), "\"]"]);
        }
        _ => out.push_str(str::from_utf8(packed).map_err(|_| bad)?),
    }
    Ok(())
}
