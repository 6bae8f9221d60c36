//! BSON lines as RSocket PAYLOAD frames, each compressed as one WebSocket message (RFC 7692).
//!
//! Lines that are compressed together refer to each other, as they would with a compressor for each connection. They refer
//! to nothing earlier, so a connection keeps no state, and [`EncodedLines`](crate::EncodedLines) can follow any message.
//!
//! In a body, each message follows a little-endian word: twice its length, plus one if it ends a line.

use bytes::{Buf, Bytes};

use crate::Effort;
use crate::compress::stored_block;
use crate::deflate::{Deflater, MAX_BLOCK_BYTES};

/// The id of every client's first RSocket stream. The id is inside the compressed frame, so these messages suit only
/// that stream.
pub const FIRST_STREAM_ID: u32 = 1;

/// The largest WebSocket message. SDKs give up after 30 s without a whole message, and this takes 20 s at 10 kB/s. A
/// longer line goes as fragments, which are no smaller than they must be, since the JavaScript SDKs copy all of a line
/// so far for each.
pub const MAX_MESSAGE_BYTES: usize = 192 << 10;

/// A fragment ends once it has less room than this.
const LEAST_ROOM: usize = 64 << 10;
/// What ends each compressed message, and is left out.
const FLUSH_MARK: [u8; 4] = [0, 0, 0xff, 0xff];
/// An RSocket frame's header: the stream's id, and then the type PAYLOAD with the flag NEXT.
const HEADER: [u8; 6] = [0, 0, 0, FIRST_STREAM_ID as u8, 0x0A << 2, 0x20];
/// In the header's last byte: more fragments of this line follow.
const FOLLOWS: u8 = 0x80;

pub struct Message {
    pub bytes: Bytes,
    pub ends_line: bool,
}

/// Takes the first message off a chunk of a [`Body`](crate::Body) of [messages](crate::Encoding::Messages), without copying.
///
/// # Panics
/// If the chunk does not start with one.
pub fn take_message(chunk: &mut Bytes) -> Message {
    let word = chunk.get_u32_le();
    Message { bytes: chunk.split_to(word as usize / 2), ends_line: word % 2 == 1 }
}

/// Appends `plain`, which must be whole BSON lines, as compressed messages.
pub fn append(deflater: &mut Deflater, effort: Effort, mut plain: &[u8], out: &mut Vec<u8>) {
    let first_line = |plain: &[u8]| plain.first_chunk().map(|&len| u32::from_le_bytes(len) as usize);
    let is_short = |len: &usize| HEADER.len() + len <= MAX_MESSAGE_BYTES / 2;
    while let Some(len) = first_line(plain) {
        if is_short(&len) {
            let (mut piece, mut frames) = (deflater.piece(effort), Vec::new());
            while let Some(len) = first_line(plain).filter(is_short) {
                frames.extend_from_slice(&HEADER);
                frames.extend_from_slice(plain.split_off(..len).expect("lines are whole"));
                append_message(out, |out| {
                    piece.compress(&frames, out);
                    true
                });
            }
        } else {
            let mut line = plain.split_off(..len).expect("lines are whole");
            while !line.is_empty() {
                append_message(out, |out| append_fragment(deflater, effort, &mut line, out));
            }
        }
    }
}

/// Appends one message, whose contents `write` appends. `write` returns whether its message ends a line.
fn append_message(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>) -> bool) {
    let start = out.len();
    out.extend_from_slice(&[0; 4]);
    let ends_line = write(out);
    assert!(out.ends_with(&FLUSH_MARK));
    out.truncate(out.len() - FLUSH_MARK.len());
    let len = out.len() - start - 4;
    assert!(len <= MAX_MESSAGE_BYTES, "a message has {len} bytes");
    out[start..start + 4].copy_from_slice(&(2 * len as u32 + u32::from(ends_line)).to_le_bytes());
}

/// Takes as much of `line` as fits in a message, and returns whether that was all. Only then is the header known, so it is
/// stored as it is, and nothing refers to it.
fn append_fragment(deflater: &mut Deflater, effort: Effort, line: &mut &[u8], out: &mut Vec<u8>) -> bool {
    let (limit, mut piece, mut taken) = (out.len() + MAX_MESSAGE_BYTES, deflater.piece(effort), 0);
    stored_block(&HEADER, out);
    let flags = out.len() - 1;
    while taken < line.len() && out.len() + LEAST_ROOM <= limit {
        // A code that is made for a sample may spend 15 bits on each byte.
        taken = line.len().min(taken + ((limit - out.len()) / 2).min(MAX_BLOCK_BYTES));
        piece.compress(&line[..taken], out);
    }
    *line = &line[taken..];
    out[flags] |= if line.is_empty() { 0 } else { FOLLOWS };
    line.is_empty()
}
