//! BSON, with the same shape as the JSON: op ids and row data are still strings.

use bytes::{Buf, Bytes};

use crate::document::{Document, Key, put_decimal};

const STRING: u8 = 0x02;
const OBJECT: u8 = 0x03;
const ARRAY: u8 = 0x04;
const BOOLEAN: u8 = 0x08;
const INT32: u8 = 0x10;
const INT64: u8 = 0x12;

pub struct Bson<'a>(&'a mut Vec<u8>);

impl<'a> Bson<'a> {
    pub fn line(out: &'a mut Vec<u8>, fields: impl FnOnce(&mut Self)) {
        Self(out).nested(fields);
    }

    #[inline(always)]
    fn put(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.extend_from_slice(bytes.as_ref());
    }

    /// Begins a field with the first bytes of its value. Each append checks for room, so they are joined first.
    #[inline(always)]
    fn field<const N: usize>(&mut self, kind: u8, key: Key, value: [u8; N]) {
        let (mut joined, name_end) = ([kind; 32], 1 + key.bson.len());
        joined[1..name_end].copy_from_slice(key.bson.as_bytes());
        joined[name_end..name_end + N].copy_from_slice(&value);
        self.put(&joined[..name_end + N]);
    }

    #[inline(always)]
    fn item(&mut self, kind: u8, index: usize) {
        if index < 10 {
            return self.put([kind, b'0' + index as u8, 0]);
        }
        self.0.push(kind);
        put_decimal(self.0, index as u64);
        self.0.push(0);
    }

    #[inline(always)]
    fn nested(&mut self, contents: impl FnOnce(&mut Self)) {
        let start = self.0.len();
        self.put([0; 4]);
        contents(self);
        self.0.push(0);
        let len = (self.0.len() - start) as u32;
        self.0[start..start + 4].copy_from_slice(&len.to_le_bytes());
    }

    #[inline(always)]
    fn string(&mut self, value: &[u8]) {
        self.put((value.len() as u32 + 1).to_le_bytes());
        self.put(value);
        self.0.push(0);
    }
}

impl Document for Bson<'_> {
    #[inline(always)]
    fn text(&mut self, key: Key, value: &str) {
        self.word(key, value);
    }

    #[inline(always)]
    fn word(&mut self, key: Key, value: impl AsRef<[u8]>) {
        self.field(STRING, key, (value.as_ref().len() as u32 + 1).to_le_bytes());
        self.put(value);
        self.0.push(0);
    }

    #[inline(always)]
    fn decimal(&mut self, key: Key, value: u64) {
        self.field(STRING, key, [0; 4]);
        let start = self.0.len() - 4;
        self.0[start] = put_decimal(self.0, value) as u8 + 1;
        self.0.push(0);
    }

    #[inline(always)]
    fn integer(&mut self, key: Key, value: i64) {
        if let Ok(small) = i32::try_from(value) {
            self.field(INT32, key, small.to_le_bytes());
        } else {
            self.field(INT64, key, value.to_le_bytes());
        }
    }

    #[inline(always)]
    fn boolean(&mut self, key: Key, value: bool) {
        self.field(BOOLEAN, key, [value.into()]);
    }

    #[inline(always)]
    fn object(&mut self, key: Key, fields: impl FnOnce(&mut Self)) {
        self.field(OBJECT, key, []);
        self.nested(fields);
    }

    #[inline(always)]
    fn objects<T>(&mut self, key: Key, items: &[T], mut fields: impl FnMut(&mut Self, &T)) {
        self.field(ARRAY, key, []);
        self.nested(|bson| {
            for (index, item) in items.iter().enumerate() {
                bson.item(OBJECT, index);
                bson.nested(|bson| fields(bson, item));
            }
        });
    }

    fn texts(&mut self, key: Key, items: &[&str]) {
        self.field(ARRAY, key, []);
        self.nested(|bson| {
            for (index, item) in items.iter().enumerate() {
                bson.item(STRING, index);
                bson.string(item.as_bytes());
            }
        });
    }
}

/// Takes the first line off a chunk of an uncompressed BSON [`Body`](crate::Body), without copying.
///
/// # Panics
/// If the chunk does not start with a whole document.
pub fn take_document(chunk: &mut Bytes) -> Bytes {
    let len = (&chunk[..]).get_u32_le();
    chunk.split_to(len as usize)
}

/// All the lines of such a chunk.
pub fn split_documents(mut chunk: Bytes) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || (!chunk.is_empty()).then(|| take_document(&mut chunk)))
}
