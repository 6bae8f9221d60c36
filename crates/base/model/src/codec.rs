//! Varints and length-prefixed bytes, from which the log and disk formats are built.

pub use uuid::Uuid;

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
        let mut value = 0;
        for (at, &byte) in self.0.iter().take(MAX_VARINT_LEN).enumerate() {
            value |= u64::from(byte & 0x7f) << (7 * at);
            if byte < 0x80 {
                self.0 = &self.0[at + 1..];
                return Ok(value);
            }
        }
        Err(Malformed(if self.0.len() < MAX_VARINT_LEN { "it ends early" } else { "a varint is too long" }))
    }

    #[inline(always)]
    pub fn varint32(&mut self) -> Result<u32, Malformed> {
        self.varint()?.try_into().map_err(|_| Malformed("a number is too large"))
    }

    #[inline]
    pub fn bytes(&mut self) -> Result<&'a [u8], Malformed> {
        let len = self.varint32()?;
        self.take(len as usize)
    }

    #[inline]
    pub fn str(&mut self) -> Result<&'a str, Malformed> {
        simdutf8::basic::from_utf8(self.bytes()?).map_err(|_| Malformed("text is not UTF-8"))
    }
}
