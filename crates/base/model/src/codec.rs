//! Varints and length-prefixed bytes, from which the log and disk formats are built.

pub use uuid::Uuid;

pub use crate::decimal::{DECIMAL_ROOM, write_decimal};

const MAX_VARINT_LEN: usize = 10;
pub const UUID_LEN: usize = 36;

/// A failure to decode: the bytes ended early, or hold something that no writer produces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct Malformed(pub &'static str);

#[inline]
pub fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Parses a UUID, but only in the spelling that [`uuid_text`] gives back.
#[inline]
pub fn parse_uuid(text: &[u8]) -> Option<Uuid> {
    let text: &[u8; UUID_LEN] = text.try_into().ok()?;
    let has_capital = text.iter().fold(false, |found, byte| found | byte.is_ascii_uppercase());
    Uuid::try_parse_ascii(text).ok().filter(|_| !has_capital)
}

#[inline]
pub fn uuid_text(uuid: Uuid) -> [u8; UUID_LEN] {
    let mut text = [0; UUID_LEN];
    uuid.hyphenated().encode_lower(&mut text);
    text
}

pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

/// Consumes a slice from the front. Never panics, whatever the bytes.
#[derive(Clone, Copy, Debug)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn take(&mut self, len: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..len).ok_or(Malformed("it ends early"))
    }

    #[inline]
    fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let (array, rest) = self.0.split_first_chunk().ok_or(Malformed("it ends early"))?;
        self.0 = rest;
        Ok(*array)
    }

    #[inline]
    pub fn u8(&mut self) -> Result<u8, Malformed> {
        self.array().map(u8::from_le_bytes)
    }

    #[inline]
    pub fn u32(&mut self) -> Result<u32, Malformed> {
        self.array().map(u32::from_le_bytes)
    }

    #[inline]
    pub fn u64(&mut self) -> Result<u64, Malformed> {
        self.array().map(u64::from_le_bytes)
    }

    // Always, or the reader lives in memory rather than in registers for the whole of a decoding loop.
    #[inline(always)]
    pub fn varint(&mut self) -> Result<u64, Malformed> {
        if let Some((&byte @ ..0x80, rest)) = self.0.split_first() {
            self.0 = rest;
            return Ok(byte.into());
        }
        // A loop would end unpredictably, so up to eight bytes are joined as one word.
        if let Some(word) = self.0.first_chunk().map(|word| u64::from_le_bytes(*word))
            && let ends @ 1.. = !word & 0x8080_8080_8080_8080
        {
            self.0 = &self.0[ends.trailing_zeros() as usize / 8 + 1..];
            let sevens = word & (ends ^ (ends - 1));
            let pairs = sevens & 0x007f_007f_007f_007f | (sevens & 0x7f00_7f00_7f00_7f00) >> 1;
            let fours = pairs & 0x0000_3fff_0000_3fff | (pairs & 0x3fff_0000_3fff_0000) >> 2;
            return Ok(fours & 0x0fff_ffff | (fours & 0x0fff_ffff_0000_0000) >> 4);
        }
        let (value, rest) = Self::long_varint(self.0)?;
        self.0 = rest;
        Ok(value)
    }

    /// For one of over eight bytes, or near the end.
    fn long_varint(bytes: &[u8]) -> Result<(u64, &[u8]), Malformed> {
        let mut value = 0;
        for (at, &byte) in bytes.iter().take(MAX_VARINT_LEN).enumerate() {
            value |= u64::from(byte & 0x7f) << (7 * at);
            if byte < 0x80 {
                return Ok((value, &bytes[at + 1..]));
            }
        }
        Err(Malformed(if bytes.len() < MAX_VARINT_LEN { "it ends early" } else { "a varint is too long" }))
    }

    #[inline(always)]
    pub fn varint32(&mut self) -> Result<u32, Malformed> {
        self.varint()?.try_into().map_err(|_| Malformed("a number is too large"))
    }

    #[inline(always)]
    pub fn bytes(&mut self) -> Result<&'a [u8], Malformed> {
        let len = self.varint32()?;
        self.take(len as usize)
    }

    #[inline(always)]
    pub fn str(&mut self) -> Result<&'a str, Malformed> {
        as_text(self.bytes()?).ok_or(Malformed("text is not UTF-8"))
    }
}

/// Checks that the bytes are UTF-8. The libraries go byte by byte through a short text, and copy the end of a long one.
#[inline(always)]
#[allow(unsafe_code, reason = "stable Rust has no safe way from ASCII to text")]
fn as_text(bytes: &[u8]) -> Option<&str> {
    if let (Some(last), ..1024) = (bytes.last_chunk(), bytes.len()) {
        let any = bytes
            .as_chunks()
            .0
            .iter()
            .fold(u64::from_ne_bytes(*last), |any, word| any | u64::from_ne_bytes(*word));
        if any & u64::from_ne_bytes([0x80; 8]) == 0 {
            // SAFETY: the whole words and the last eight bytes cover the text, so every byte is ASCII.
            return Some(unsafe { str::from_utf8_unchecked(bytes) });
        }
    }
    simdutf8::basic::from_utf8(bytes).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_varint_of_any_length_reads_back_whatever_follows_it() {
        let numbers = (0..64).flat_map(|bits| [1 << bits, (1 << bits) - 1, 0xa5c3_96e1_d2b4_78f9 >> bits]);
        for (number, rest) in
            numbers.flat_map(|number| [&[][..], &[0xff; 9], &[0; 3]].map(|rest| (number, rest)))
        {
            let mut bytes = Vec::new();
            put_varint(&mut bytes, number);
            assert!(Reader(&bytes[..bytes.len() - 1]).varint().is_err());
            bytes.extend_from_slice(rest);
            let mut reader = Reader(&bytes);
            assert_eq!((reader.varint(), reader.0), (Ok(number), rest));
        }
    }

    #[test]
    fn one_bad_byte_at_any_place_of_a_text_is_refused() {
        for len in 1..80 {
            let mut bytes = vec![b'a'; len];
            assert_eq!(as_text(&bytes), Some(&*"a".repeat(len)));
            for at in 0..len {
                bytes[at] = 0x80;
                assert_eq!(as_text(&bytes), None, "at {at} of {len}");
                bytes[at] = b'a';
            }
        }
        assert_eq!(as_text("клапан".as_bytes()), Some("клапан"));
    }
}
