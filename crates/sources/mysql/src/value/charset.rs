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
}

impl Charset {
    pub fn named(name: &str) -> Option<Self> {
        let label = match name {
            "utf32" => return Some(Self { name: name.into(), encoding: None }),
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
        Some(Self { name: name.into(), encoding: Some(Encoding::for_label(label.as_bytes())?) })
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
