//! What a line needs from a format. Implementations are inlined, so each field's name becomes a constant copy.

use bucketsync_model::codec::{DECIMAL_ROOM, write_decimal};

/// A field's name, as each format spells it.
#[derive(Clone, Copy)]
pub struct Key {
    pub json: &'static str,
    pub bson: &'static str,
}

macro_rules! key {
    ($name:literal) => {
        Key { json: concat!("\"", $name, "\":"), bson: concat!($name, "\0") }
    };
}
pub(crate) use key;

/// An object that is being written. Each method appends one field.
pub trait Document {
    fn text(&mut self, key: Key, value: &str);
    /// Appends a string of ASCII letters and digits, which needs no escaping.
    fn word(&mut self, key: Key, value: impl AsRef<[u8]>);
    fn integer(&mut self, key: Key, value: i64);
    fn boolean(&mut self, key: Key, value: bool);
    fn object(&mut self, key: Key, fields: impl FnOnce(&mut Self));
    fn objects<T>(&mut self, key: Key, items: &[T], fields: impl FnMut(&mut Self, &T));
    fn texts(&mut self, key: Key, items: &[&str]);

    /// Appends a number as a string, since JavaScript's numbers stop at 2^53.
    fn decimal(&mut self, key: Key, value: u64);
}

/// Appends the number's digits, and returns how many they are.
#[inline(always)]
pub fn put_decimal(out: &mut Vec<u8>, number: u64) -> usize {
    let start = out.len();
    out.extend_from_slice(&[0; DECIMAL_ROOM]);
    let len = write_decimal(number, out.last_chunk_mut().expect("the room was just added"));
    out.truncate(start + len);
    len
}
