//! Checksummed frames, for files and connections. Each field of the header is a little-endian `u32`.
//!
//! ```text
//! length | crc of the length | crc of the body | body
//! ```
//!
//! The length has a CRC of its own, or a reader would wait for ever for a body that is not coming. Zeroes are
//! never a frame.

use std::io::{self, Read};

pub const HEADER_BYTES: usize = 12;

/// Why bytes are not a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("a frame is cut short")]
    CutShort,
    #[error("a frame's length fails its checksum")]
    Length,
    #[error("a frame fails its checksum")]
    Body,
}

impl From<Damage> for io::Error {
    fn from(damage: Damage) -> Self {
        Self::new(io::ErrorKind::InvalidData, damage)
    }
}

fn crc(bytes: &[u8]) -> [u8; 4] {
    crc32fast::hash(bytes).to_le_bytes()
}

/// Adds one frame to `out`, whose body is what `write` appends.
pub fn append(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>) -> io::Result<()>) -> io::Result<()> {
    let start = out.len();
    out.extend([0; HEADER_BYTES]);
    write(out)?;
    let (room, body) = out[start..].split_at_mut(HEADER_BYTES);
    room.copy_from_slice(&header(body.len(), crc32fast::hash(body))?);
    Ok(())
}

/// For a body that is too large to hold, and so is written first.
pub fn header(body_len: usize, body_crc: u32) -> io::Result<[u8; HEADER_BYTES]> {
    let length = u32::try_from(body_len).map_err(io::Error::other)?.to_le_bytes();
    Ok([length, crc(&length), body_crc.to_le_bytes()].as_flattened().try_into().expect("three fields"))
}

/// The size of the whole frame that starts with `header`.
pub fn size(header: &[u8; HEADER_BYTES]) -> Result<usize, Damage> {
    let length = [header[0], header[1], header[2], header[3]];
    let is_sound = header[4..8] == crc(&length);
    is_sound.then(|| HEADER_BYTES + u32::from_le_bytes(length) as usize).ok_or(Damage::Length)
}

/// Replaces `out` with the reader's next frame, unchecked. It stops early at damage or the end, which [`split`] then reports.
pub fn read(mut reader: impl Read, out: &mut Vec<u8>) -> io::Result<()> {
    out.clear();
    reader.by_ref().take(HEADER_BYTES as u64).read_to_end(out)?;
    if let Some(Ok(size)) = out.first_chunk().map(size) {
        reader.take((size - HEADER_BYTES) as u64).read_to_end(out)?;
    }
    Ok(())
}

/// The body of the frame at the start of `bytes`, and all that follows the frame.
pub fn split(bytes: &[u8]) -> Result<(&[u8], &[u8]), Damage> {
    let header = bytes.first_chunk().ok_or(Damage::CutShort)?;
    let (frame, rest) = bytes.split_at_checked(size(header)?).ok_or(Damage::CutShort)?;
    let body = &frame[HEADER_BYTES..];
    (header[8..] == crc(body)).then_some((body, rest)).ok_or(Damage::Body)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn first_frame(bytes: &[u8]) -> Vec<u8> {
        let mut out = b"stale".to_vec();
        read(bytes, &mut out).unwrap();
        out
    }

    #[test]
    fn every_flipped_bit_and_every_cut_is_noticed() {
        let mut bytes = Vec::new();
        append(&mut bytes, |out| out.write_all(b"a body")).unwrap();
        assert_eq!(split(&[&bytes[..], b"rest"].concat()), Ok((&b"a body"[..], &b"rest"[..])));
        assert_eq!(first_frame(&bytes.repeat(2)), bytes);
        for at in 0..bytes.len() {
            assert_eq!(split(&bytes[..at]), Err(Damage::CutShort));
            assert_eq!(split(&first_frame(&bytes[..at])), Err(Damage::CutShort));
            for bit in 0..8 {
                let mut flipped = bytes.clone();
                flipped[at] ^= 1 << bit;
                assert_eq!(split(&flipped), Err(if at < 8 { Damage::Length } else { Damage::Body }));
                assert_eq!(split(&first_frame(&flipped)), split(&flipped));
            }
        }
        assert_eq!(split(&[0; 64]), Err(Damage::Length));
    }
}
