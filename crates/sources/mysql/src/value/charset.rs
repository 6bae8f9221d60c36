//! Text arrives in its column's own character set, by copy and by stream alike.

use std::borrow::Cow;

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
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
    has_twins: bool,
}

/// The private planes whose characters stand for codes of two bytes, and for those of three that start with [`THIRD_SET`].
const TWIN_PLANES: [u8; 2] = [16, 15];
const THIRD_SET: u8 = 0x8f;

impl Charset {
    pub fn named(name: &str) -> Option<Self> {
        let label = match name {
            "utf32" => return Some(Self { name: name.into(), encoding: None, has_twins: false }),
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
            has_twins: matches!(name, "cp932" | "eucjpms" | "big5"),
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

    /// As [`Self::decode`], with a private character for each code that another decodes as. So keys that differ in MySQL differ here.
    #[inline]
    pub fn decode_apart<'a>(&self, mut bytes: &'a [u8]) -> Cow<'a, str> {
        let plain = self.decode(bytes);
        let Some(encoding) = self.encoding.filter(|it| self.has_twins && it.encode(&plain).0 != bytes) else {
            return plain;
        };
        let mut text = String::new();
        while let Some((code, character)) = (1..=bytes.len().min(3)).find_map(|length| {
            Some((
                &bytes[..length],
                encoding.decode_without_bom_handling_and_without_replacement(&bytes[..length])?,
            ))
        }) {
            match (code, encoding.encode(&character)) {
                (&[.., high, low], (usual, _, false)) if usual != code => {
                    text.extend(char::from_u32(u32::from_be_bytes([
                        0,
                        TWIN_PLANES[code.len() - 2],
                        high,
                        low,
                    ])));
                }
                _ => text.push_str(&character),
            }
            bytes = &bytes[code.len()..];
        }
        (text + &self.decode(bytes)).into()
    }

    /// What tablets get for text that was [decoded apart](Self::decode_apart). `None` if that is the same.
    #[inline]
    pub fn merged(&self, text: &str) -> Option<String> {
        let merge = |character: char| match u32::from(character).to_be_bytes() {
            [_, plane, high, low] if plane == TWIN_PLANES[0] => self.decode(&[high, low]).into_owned(),
            [_, plane, high, low] if plane == TWIN_PLANES[1] => {
                self.decode(&[THIRD_SET, high, low]).into_owned()
            }
            _ => character.into(),
        };
        (self.has_twins && text.contains(|it| it >= '\u{f0000}')).then(|| text.chars().map(merge).collect())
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
