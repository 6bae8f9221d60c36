//! Compresses a piece of a response so that it stands alone: it starts and ends on a byte, refers to nothing
//! outside itself, and a decoder hands over all of it without waiting for more.
//!
//! Compressors are large (hundreds of kB), so each thread keeps one of each kind and connections keep none.

use std::cell::RefCell;

use crate::deflate::Deflater;
use crate::zstd_blocks;
use crate::{Effort, Encoding, messages};

const GZIP_HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];
/// An empty deflate block that is marked as the last.
pub const DEFLATE_END: [u8; 2] = [0x03, 0x00];

/// Below this many bytes, starting a compressor costs more than sending what it would save.
const WORTH_COMPRESSING: usize = 1024;

thread_local! {
    static DEFLATE: RefCell<Deflater> = RefCell::new(Deflater::new());
    static DEFLATE_RECORDS: RefCell<Deflater> = RefCell::new(Deflater::for_records());
    static ZSTD: RefCell<zstd_blocks::Compressor> = RefCell::new(zstd_blocks::Compressor::new(Effort::Quick));
}

/// What a response starts with.
pub fn header(encoding: Encoding) -> &'static [u8] {
    match encoding {
        Encoding::Identity | Encoding::Messages => &[],
        Encoding::Gzip => &GZIP_HEADER,
        Encoding::Zstd => &zstd_blocks::FRAME_HEADER,
    }
}

/// Appends `plain` to `out`, in `encoding`.
pub fn append(encoding: Encoding, effort: Effort, plain: &[u8], out: &mut Vec<u8>) {
    let is_short = plain.len() < WORTH_COMPRESSING;
    match encoding {
        Encoding::Identity => out.extend_from_slice(plain),
        Encoding::Gzip if is_short => stored_block(plain, out),
        Encoding::Gzip => DEFLATE.with_borrow_mut(|deflater| deflater.piece(effort).compress(plain, out)),
        Encoding::Zstd if is_short => zstd_blocks::raw_block(plain, out),
        Encoding::Zstd if effort == Effort::Quick => ZSTD.with_borrow_mut(|zstd| zstd.compress(plain, out)),
        // It takes megabytes, so no thread keeps one.
        Encoding::Zstd => zstd_blocks::Compressor::new(effort).compress(plain, out),
        Encoding::Messages => {
            DEFLATE.with_borrow_mut(|deflater| messages::append(deflater, effort, plain, out))
        }
    }
}

/// Appends `plain` as [`append`] does, but always quickly, and tuned for bytes that are not lines.
pub fn append_records(encoding: Encoding, plain: &[u8], out: &mut Vec<u8>) {
    if encoding == Encoding::Gzip && plain.len() >= WORTH_COMPRESSING {
        DEFLATE_RECORDS.with_borrow_mut(|deflater| deflater.piece(Effort::Quick).compress(plain, out));
    } else {
        append(encoding, Effort::Quick, plain, out);
    }
}

/// Appends `plain` as uncompressed deflate (RFC 1951, section 3.2.4).
pub fn stored_block(plain: &[u8], out: &mut Vec<u8>) {
    let len = plain.len() as u16;
    out.reserve(5 + plain.len());
    out.push(0);
    out.extend_from_slice(&len.to_le_bytes());
    out.extend_from_slice(&(!len).to_le_bytes());
    out.extend_from_slice(plain);
}
