//! Text arrives in its column's own character set, by copy and by stream alike.

use std::borrow::Cow;

use encoding_rs::{DecoderResult, Encoding, UTF_8, UTF_16BE, UTF_16LE};
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Charset {
    /// MySQL's name for it.
    pub name: String,
    /// `None` for UTF-32.
    #[serde(skip)]
    encoding: Option<&'static Encoding>,
    /// Whether Unicode has one character for several of its codes.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[serde(rename = "has_twins")] // Its stored name.
    has_duplicates: bool,
    /// Whether MySQL may store codes in it that stand for no character.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_gaps: bool,
}

/// The private planes whose characters stand for codes of two bytes, and for those of three that start with [`THIRD_SET`].
const DUPLICATE_PLANES: [u8; 2] = [16, 15];
const THIRD_SET: u8 = 0x8f;
/// The 256 private characters from here spell out a code that is no character, after the U+FFFD that replaces it.
const FIRST_BYTE: u32 = 0xf0000;

fn as_byte(character: char) -> Option<u8> {
    u32::from(character).checked_sub(FIRST_BYTE)?.try_into().ok()
}

impl Charset {
    pub fn named(name: &str) -> Option<Self> {
        let label = match name {
            "utf32" => {
                return Some(Self {
                    name: name.into(),
                    encoding: None,
                    has_duplicates: false,
                    has_gaps: false,
                });
            }
            "utf8mb4" | "utf8mb3" | "utf8" => "utf-8",
            "utf16" | "ucs2" => "utf-16be",
            "utf16le" => "utf-16le",
            "cp932" => "sjis",
            "ujis" | "eucjpms" => "euc-jp",
            "euckr" => "euc-kr",
            "koi8r" => "koi8-r",
            "koi8u" => "koi8-u",
            "latin7" => "iso-8859-13",
            "macroman" => "macintosh",
            "tis620" => "tis-620",
            "ascii" | "latin1" | "latin2" | "latin5" | "greek" | "hebrew" | "cp866" | "cp1250" | "cp1251"
            | "cp1256" | "cp1257" | "sjis" | "big5" | "gbk" | "gb2312" | "gb18030" => name,
            _ => return None,
        };
        Some(Self {
            name: name.into(),
            encoding: Some(Encoding::for_label(label.as_bytes())?),
            has_duplicates: matches!(name, "cp932" | "eucjpms" | "big5"),
            has_gaps: !name.starts_with("utf") && !matches!(name, "ascii" | "latin1" | "gb18030"),
        })
    }

    #[inline]
    pub fn decode<'a>(&self, bytes: &'a [u8]) -> Cow<'a, str> {
        let of_utf32 =
            |&unit| char::from_u32(u32::from_be_bytes(unit)).unwrap_or(char::REPLACEMENT_CHARACTER);
        match self.encoding {
            Some(encoding) => encoding.decode_without_bom_handling(bytes).0,
            None => bytes.as_chunks().0.iter().map(of_utf32).collect(),
        }
    }

    /// As [`Self::decode`], with a private character for each code that another decodes as, or that is none. So keys that differ in MySQL differ here.
    #[inline]
    pub fn decode_apart<'a>(&self, mut bytes: &'a [u8]) -> Cow<'a, str> {
        let plain = self.decode_with_gaps(bytes);
        let Some(encoding) = self.encoding.filter(|it| self.has_duplicates && it.encode(&plain).0 != bytes)
        else {
            return plain;
        };
        let mut text = String::new();
        while !bytes.is_empty() {
            let is_whole = |length: &usize| {
                encoding.decode_without_bom_handling_and_without_replacement(&bytes[..*length]).is_some()
            };
            let usual = if bytes[0] == THIRD_SET && self.name == "eucjpms" { 3 } else { 2 }.min(bytes.len());
            let code = &bytes[..(1..usual).find(is_whole).unwrap_or(usual)];
            let character = self.decode_with_gaps(code);
            match (code, encoding.encode(&character)) {
                (&[.., high, low], (usual, _, false)) if usual != code => {
                    text.extend(char::from_u32(u32::from_be_bytes([
                        0,
                        DUPLICATE_PLANES[code.len() - 2],
                        high,
                        low,
                    ])));
                }
                _ => text.push_str(&character),
            }
            bytes = &bytes[code.len()..];
        }
        text.into()
    }

    #[inline]
    fn decode_with_gaps<'a>(&self, bytes: &'a [u8]) -> Cow<'a, str> {
        let plain = self.decode(bytes);
        let Some(encoding) =
            self.encoding.filter(|_| self.has_gaps && plain.contains(char::REPLACEMENT_CHARACTER))
        else {
            return plain;
        };
        let (mut decoder, mut text, mut done) =
            (encoding.new_decoder_without_bom_handling(), String::new(), 0);
        loop {
            text.reserve(plain.len() + 4);
            let (outcome, read) =
                decoder.decode_to_string_without_replacement(&bytes[done..], &mut text, true);
            done += read;
            match outcome {
                DecoderResult::InputEmpty => return text.into(),
                DecoderResult::OutputFull => {}
                DecoderResult::Malformed(length, later) => {
                    let end = done - usize::from(later);
                    text.push(char::REPLACEMENT_CHARACTER);
                    text.extend(
                        bytes[end - usize::from(length)..end]
                            .iter()
                            .filter_map(|&it| char::from_u32(FIRST_BYTE + u32::from(it))),
                    );
                }
            }
        }
    }

    /// What tablets get for text that was [decoded apart](Self::decode_apart). `None` if that is the same.
    #[inline]
    pub fn merged(&self, text: &str) -> Option<String> {
        let merge = |character: char| match u32::from(character).to_be_bytes() {
            _ if as_byte(character).is_some() => String::new(),
            _ if !self.has_duplicates => character.into(),
            [_, plane, high, low] if plane == DUPLICATE_PLANES[0] => self.decode(&[high, low]).into_owned(),
            [_, plane, high, low] if plane == DUPLICATE_PLANES[1] => {
                self.decode(&[THIRD_SET, high, low]).into_owned()
            }
            _ => character.into(),
        };
        (self.has_gaps && text.contains(|it| it >= '\u{f0000}')).then(|| text.chars().map(merge).collect())
    }

    /// Whether all of its text can be [encoded](Self::encode) again.
    pub fn is_reversible(&self) -> bool {
        self.encoding.is_none_or(|it| {
            [UTF_8, UTF_16BE, UTF_16LE].contains(&it) || self.name == "latin1" || self.name == "ascii"
        })
    }

    /// The bytes that decode to this text, if it is certain that no others do.
    pub fn encode(&self, text: &str) -> Option<Vec<u8>> {
        Some(match self.encoding {
            None => text.chars().flat_map(|it| u32::from(it).to_be_bytes()).collect(),
            Some(it) if it == UTF_16BE && self.has_gaps => {
                let nexts = text.chars().skip(1).map(as_byte).chain([None]);
                let codes =
                    text.chars().zip(nexts).map(|(character, next)| match (as_byte(character), next) {
                        (Some(byte), _) => vec![byte],
                        (None, Some(_)) => Vec::new(),
                        (None, None) => {
                            character.to_string().encode_utf16().flat_map(u16::to_be_bytes).collect()
                        }
                    });
                codes.flatten().collect()
            }
            Some(it) if it == UTF_16BE => text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            Some(it) if it == UTF_16LE => text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            Some(it) if self.is_reversible() || text.is_ascii() => match it.encode(text) {
                (bytes, _, false) => bytes.into_owned(),
                _ => return None,
            },
            Some(_) => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_with_half_a_surrogate_pair_can_be_asked_for() {
        let (charset, bytes) = (
            Charset::named("ucs2").unwrap(),
            b"\xd8\x00\xd8\x01\x00a\xff\xfd\xdc\x00\xd8\x3d\xde\x00\xd8\x02",
        );
        assert_eq!(charset.encode(&charset.decode_apart(bytes)).unwrap(), bytes);
    }
}
