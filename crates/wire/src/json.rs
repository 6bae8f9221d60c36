//! NDJSON. Every value is followed by a comma, and closing a container takes the last one back.

use crate::document::{Document, Key};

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
        escape(self.0, value.as_bytes());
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
    fn integer(&mut self, key: Key, value: i64) {
        self.put(key.json);
        self.put(itoa::Buffer::new().format(value));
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

/// Input bytes escaped at a time. Twice this must fit a `u8`, which indexes the output with no bounds check.
const STRIDE: usize = 112;

/// For each byte: what it is written as (one or two bytes), and how long that is.
const SPELLINGS: [([u8; 2], u16); 256] = {
    let mut table = [([0; 2], 0); 256];
    let mut byte = 0;
    while byte < 256 {
        table[byte] = match byte as u8 {
            special @ (b'"' | b'\\') => ([b'\\', special], 2),
            plain => ([plain, 0], 1),
        };
        byte += 1;
    }
    table
};

/// Row data is JSON inside a string, so about one byte in eight is a quote. Searching for the next one
/// mispredicts a branch each time; this looks every byte up and never branches on it.
fn escape(out: &mut Vec<u8>, text: &[u8]) {
    let mut escaped = [0; 257];
    for stride in text.chunks(STRIDE) {
        if stride.iter().fold(u8::MAX, |least, &byte| least.min(byte)) < b' ' {
            escape_with_controls(out, stride);
            continue;
        }
        let mut len = 0u8;
        for &byte in stride {
            let (spelling, width) = SPELLINGS[usize::from(byte)];
            escaped[usize::from(len)..][..2].copy_from_slice(&spelling);
            len = len.wrapping_add(width as u8);
        }
        out.extend_from_slice(&escaped[..usize::from(len)]);
    }
}

/// Row data is valid JSON and seldom holds a bare control character, but ids and names may.
#[cold]
fn escape_with_controls(out: &mut Vec<u8>, text: &[u8]) {
    for &byte in text {
        let (spelling, width) = SPELLINGS[usize::from(byte)];
        match byte {
            ..b' ' => out.extend_from_slice(format!("\\u{byte:04x}").as_bytes()),
            _ => out.extend_from_slice(&spelling[..usize::from(width)]),
        }
    }
}
