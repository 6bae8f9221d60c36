//! Copies a set of files from one node to another, piece by piece, and resumes after a cut.
//!
//! The sender pins its files in an [`Export`]. The receiver runs a [`Download`] into staging directories, which
//! outlive it. Where a staged file already has bytes, the receiver sends their checksum, and the piece travels only
//! if it differs. So nothing that is staged is trusted, nor needs to be described on disk: it may be torn, or come
//! from another sender's file of the same name.
//!
//! A [`Filler`] does the same for files that are already being read, from any [`BlockSource`].

mod download;
mod export;
mod filler;
mod tag;
#[cfg(test)]
mod tests;
mod window;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use download::{Download, Interruption, Pace};
pub use export::Export;
pub use filler::{BlockSource, Filler, SourceError};
pub use tag::{Identity, TaggedPiece};

/// The most that one request may ask for.
const MAX_PIECE_BYTES: u32 = 16 << 20;

/// One file of an export.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Listed {
    /// Says which directory it belongs in.
    pub part: String,
    pub name: String,
    pub bytes: u64,
}

/// Asks for a range of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    /// Its place in the listing.
    pub file: u32,
    pub offset: u64,
    pub bytes: u32,
    /// The checksum of what the receiver has there.
    pub held: Option<[u64; 2]>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece {
    /// The receiver has these bytes already.
    Same,
    Data(Bytes),
}

// A piece holds users' rows, which must not reach a log message.
impl std::fmt::Debug for Piece {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Same => write!(out, "the same bytes"),
            Self::Data(bytes) => write!(out, "{} bytes", bytes.len()),
        }
    }
}

/// XXH3, 128 bits.
pub fn checksum(bytes: &[u8]) -> [u64; 2] {
    let hash = xxhash_rust::xxh3::xxh3_128(bytes);
    [(hash >> 64) as u64, hash as u64]
}
