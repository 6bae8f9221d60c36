//! NDJSON. Every value is followed by a comma, and closing a container takes the last one back.

use std::io::Write;

use crate::document::{Document, Key, put_decimal};
#[cfg(target_arch = "x86_64")]
use crate::escape::escape_with_vectors;
use crate::mask::{STRIDE, mask};

pub struct Json<'a>(&'a mut Vec<u8>);

impl<'a> Json<'a> {
    pub fn line(out: &'a mut Vec<u8>, fields: impl FnOnce(&mut Self)) {
        let mut json = Self(out);
        json.nested(*b"{}", fields);
        json.0.pop();
        json.0.push(b'\n');
    }

    #[inline(always)]
    fn put(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.extend_from_slice(bytes.as_ref());
    }

    #[inline(always)]
    fn nested(&mut self, [open, close]: [u8; 2], contents: impl FnOnce(&mut Self)) {
        self.0.push(open);
        contents(self);
        self.0.pop_if(|last| *last == b',');
        self.put([close, b',']);
    }

    #[inline(always)]
    fn string(&mut self, value: &str) {
        self.0.push(b'"');
        escape(self.0, value);
        self.put(b"\",");
    }
}

impl Document for Json<'_> {
    #[inline(always)]
    fn text(&mut self, key: Key, value: &str) {
        self.put(key.json);
        self.string(value);
    }

    #[inline(always)]
    fn word(&mut self, key: Key, value: impl AsRef<[u8]>) {
        self.put(key.json);
        self.0.push(b'"');
        self.put(value);
        self.put(b"\",");
    }

    #[inline(always)]
    fn decimal(&mut self, key: Key, value: u64) {
        self.put(key.json);
        self.0.push(b'"');
        put_decimal(self.0, value);
        self.put(b"\",");
    }

    #[inline(always)]
    fn integer(&mut self, key: Key, value: i64) {
        self.put(key.json);
        if value < 0 {
            self.0.push(b'-');
        }
        put_decimal(self.0, value.unsigned_abs());
        self.0.push(b',');
    }

    #[inline(always)]
    fn boolean(&mut self, key: Key, value: bool) {
        self.put(key.json);
        self.put(if value { "true," } else { "false," });
    }

    #[inline(always)]
    fn object(&mut self, key: Key, fields: impl FnOnce(&mut Self)) {
        self.put(key.json);
        self.nested(*b"{}", fields);
    }

    #[inline(always)]
    fn objects<T>(&mut self, key: Key, items: &[T], mut fields: impl FnMut(&mut Self, &T)) {
        self.put(key.json);
        self.nested(*b"[]", |json| {
            for item in items {
                json.nested(*b"{}", |json| fields(json, item));
            }
        });
    }

    fn texts(&mut self, key: Key, items: &[&str]) {
        self.put(key.json);
        self.nested(*b"[]", |json| items.iter().for_each(|item| json.string(item)));
    }
}

const fn is_special(byte: u8) -> bool {
    (byte == b'"') | (byte == b'\\')
}

#[inline(always)]
fn escape(out: &mut Vec<u8>, text: &str) {
    if text.len() < 16 && text.bytes().all(|byte| !is_special(byte) && (b' '..0x80).contains(&byte)) {
        out.extend_from_slice(text.as_bytes());
    } else if !escape_with_vectors(out, text.as_bytes()) {
        escape_portably(out, text);
    }
}

fn escape_portably(out: &mut Vec<u8>, text: &str) {
    if text.is_ascii() {
        escape_by_strides(out, text.as_bytes());
    } else {
        escape_line_breaks(out, text);
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn escape_with_vectors(_: &mut Vec<u8>, _: &[u8]) -> bool {
    false
}

/// Escapes Unicode's other line breaks. JSON allows them in a string, but a client that uses Swift's `lines` ends the
/// line there.
fn escape_line_breaks(out: &mut Vec<u8>, text: &str) {
    let mut done = 0;
    // These are their first bytes in UTF-8.
    for at in memchr::memchr2_iter(0xc2, 0xe2, text.as_bytes()) {
        if let Some(line_break @ ('\u{85}' | '\u{2028}' | '\u{2029}')) = text[at..].chars().next() {
            escape_by_strides(out, &text.as_bytes()[done..at]);
            escape_by_number(out, line_break);
            done = at + line_break.len_utf8();
        }
    }
    escape_by_strides(out, &text.as_bytes()[done..]);
}

fn escape_by_number(out: &mut Vec<u8>, character: char) {
    write!(out, "\\u{:04x}", u32::from(character)).expect("a vector takes any write");
}

/// Escapes text a stride at a time. Row data is JSON inside a string, so about one byte in ten is a quote, and
/// searching for the next one mispredicts a branch each time. This finds all of a stride's at once. For each it writes
/// a backslash, and then copies a fixed amount again one place further on.
fn escape_by_strides(out: &mut Vec<u8>, text: &[u8]) {
    let (mut padded, mut escaped) = ([b' '; 2 * STRIDE], [0; 4 * STRIDE]);
    for start in (0..text.len()).step_by(STRIDE) {
        let rest = &text[start..];
        let len = rest.len().min(STRIDE);
        let window = rest.first_chunk().unwrap_or_else(|| {
            padded[..rest.len()].copy_from_slice(rest);
            &padded
        });
        let stride = window.first_chunk::<STRIDE>().expect("a window is two strides");
        if stride.iter().fold(u8::MAX, |least, &byte| least.min(byte)) < b' ' {
            escape_one_by_one(out, &rest[..len]);
            continue;
        }
        let mut specials = mask(stride, is_special) & u64::MAX >> (STRIDE - len);
        let mut added = 0;
        escaped[..STRIDE].copy_from_slice(stride);
        while specials != 0 {
            let at = specials.trailing_zeros() as usize;
            let place = &mut escaped[at + added % STRIDE..][..=STRIDE];
            place[0] = b'\\';
            place[1..].copy_from_slice(&window[at..][..STRIDE]);
            specials &= specials - 1;
            added += 1;
        }
        out.extend_from_slice(&escaped[..len + added]);
    }
}

/// Escapes text that has control characters. Row data is valid JSON and seldom holds one, but ids and names may.
#[cold]
fn escape_one_by_one(out: &mut Vec<u8>, text: &[u8]) {
    for &byte in text {
        match byte {
            ..b' ' => escape_by_number(out, byte.into()),
            _ if is_special(byte) => out.extend_from_slice(&[b'\\', byte]),
            _ => out.push(byte),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_processor_escapes_alike(
            text in prop_oneof![r#"[a"\\é]{0,300}"#, r#"["\\]{0,200}"#, "[ -~]{0,200}[\n\u{85}\u{2028}€]?[ -~]{0,70}"],
        ) {
            let (mut own, mut portable) = (b"before".to_vec(), b"before".to_vec());
            escape(&mut own, &text);
            escape_portably(&mut portable, &text);
            prop_assert_eq!(&own, &portable);
            let quoted = [b"\"", &own[6..], b"\""].concat();
            prop_assert_eq!(serde_json::from_slice::<String>(&quoted).unwrap(), text);
        }
    }
}
