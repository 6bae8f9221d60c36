//! Writes one [value](super::value) of a row.

use bucketsync_model::codec::{parse_uuid, put_bytes, put_varint};

use super::compressor::{Compressor, Scratch};
use super::long_text;
use super::symbols::Sample;
use super::value::{
    BucketContext, DECIMAL, INTEGER, LONG, NEGATIVE, NEGATIVE_DECIMAL, NULL, PARAMETER, ROW_ID, SYMBOLS,
    TEXT, UUID, VERBATIM, ZSTD, ZSTD_FROM,
};

const MAX_DIGITS: usize = 19;

pub struct Encoder<'a> {
    pub context: BucketContext,
    pub row_id: Option<&'a [u8]>,
    pub compressor: Option<(&'a Compressor, &'a mut Scratch)>,
    /// Collects short text, while its shape has too few symbols.
    pub sample: Option<&'a mut Sample>,
}

impl Encoder<'_> {
    /// A JSON string with its quotes, a number or a keyword.
    #[inline]
    pub fn json(&mut self, json: &[u8], out: &mut Vec<u8>) {
        match json {
            [b'"', text @ .., b'"'] => self.text(text, out),
            b"null" => out.push(NULL),
            _ if put_number(json, out).is_some() => {}
            _ => {
                out.push(VERBATIM);
                put_bytes(out, json);
            }
        }
    }

    pub fn text(&mut self, text: &[u8], out: &mut Vec<u8>) {
        if self.row_id == Some(text) {
            return out.push(ROW_ID);
        }
        if let Some(uuid) = parse_uuid(text) {
            if self.context.parameter.is_some_and(|parameter| parameter == *text) {
                return out.push(PARAMETER);
            }
            out.push(UUID);
            return out.extend_from_slice(uuid.as_bytes());
        }
        if text.len() >= ZSTD_FROM {
            if let Some(packed) = long_text::compress(text) {
                out.push(ZSTD);
                put_varint(out, text.len() as u64);
                return put_bytes(out, &packed);
            }
        } else {
            if let Some(sample) = &mut self.sample {
                sample.add(text);
            }
            if let Some((compressor, scratch)) = &mut self.compressor {
                let parts = compressor.compress(text, scratch);
                let len = parts.iter().map(|codes| codes.len()).sum();
                if len < text.len() {
                    put_length(SYMBOLS, len, out);
                    return parts
                        .iter()
                        .filter(|codes| !codes.is_empty())
                        .for_each(|codes| out.extend_from_slice(codes));
                }
            }
        }
        put_length(TEXT, text.len(), out);
        out.extend_from_slice(text);
    }
}

#[inline]
fn put_length(tag: u8, len: usize, out: &mut Vec<u8>) {
    if len < usize::from(LONG) {
        out.push(tag + len as u8);
    } else {
        out.push(tag + LONG);
        put_varint(out, len as u64);
    }
}

/// Writes nothing unless decoding would give the same text back.
fn put_number(text: &[u8], out: &mut Vec<u8>) -> Option<()> {
    let (is_negative, text) = text.strip_prefix(b"-").map_or((false, text), |digits| (true, digits));
    let (whole, rest) = read_digits(0, text);
    let whole_len = text.len() - rest.len();
    let (number, scale) = match rest {
        [] => (whole, 0),
        [b'.', fraction @ ..] => match read_digits(whole, fraction) {
            (number, []) if !fraction.is_empty() => (number, fraction.len()),
            _ => return None,
        },
        _ => return None,
    };
    if whole_len == 0 || whole_len > 1 && text[0] == b'0' || whole_len + scale > MAX_DIGITS {
        return None;
    }
    let kind = match (scale == 0, is_negative) {
        (true, false) => INTEGER,
        (true, true) => NEGATIVE,
        (false, false) => DECIMAL,
        (false, true) => NEGATIVE_DECIMAL,
    };
    // Copying a fixed length and cutting it back needs no call.
    let (len, start) = (8 - number.leading_zeros() as u8 / 8, out.len());
    out.extend_from_slice(&(u128::from(number) << 8 | u128::from(kind + len)).to_le_bytes());
    out.truncate(start + 1 + usize::from(len));
    if scale > 0 {
        out.push(scale as u8);
    }
    Some(())
}

/// Appends the text's leading digits to `number`, which wraps. Also returns the rest of the text.
#[inline(always)]
fn read_digits(mut number: u64, mut text: &[u8]) -> (u64, &[u8]) {
    const BYTES: u64 = u64::MAX / 0xff;
    while let Some((eight, rest)) = text.split_first_chunk() {
        let digits = u64::from_le_bytes(*eight) ^ (BYTES * u64::from(b'0'));
        if (digits | digits.wrapping_add(BYTES * 6)) & (BYTES * 0xf0) != 0 {
            break;
        }
        let twos = (digits * 10 + (digits >> 8)) & 0x00ff_00ff_00ff_00ff;
        let fours = (twos * 100 + (twos >> 16)) & 0x0000_ffff_0000_ffff;
        let all = (fours & 0xffff) * 10_000 + (fours >> 32);
        (number, text) = (number.wrapping_mul(100_000_000).wrapping_add(all), rest);
    }
    while let [digit @ b'0'..=b'9', rest @ ..] = text {
        (number, text) = (number.wrapping_mul(10).wrapping_add(u64::from(digit - b'0')), rest);
    }
    (number, text)
}
