//! A row that has no fixed columns, as one blob: a source writes its fields, and sync rules read them.
//!
//! The form lives only in memory, so it may change with any release.

use std::borrow::Cow;

use crate::{Tag, Tagged, Value};

const NULL: u8 = 0;
const INTEGER: u8 = 1;
const REAL: u8 = 2;
const TEXT: u8 = 3;
const BLOB: u8 = 4;
/// Added to the tag of a value that only conditions and keys read.
const STAND_IN: u8 = 0x80;
/// The bits from this one up to that flag have the number of any [`Tag`].
const TAG_SHIFT: u8 = 3;

/// Each field is its name and its contents, both after a length, with a tag between them.
#[derive(Clone, Copy, Debug)]
pub struct Document<'a>(pub &'a [u8]);

impl<'a> Document<'a> {
    /// Appends a field to a document's bytes, which start empty.
    pub fn push(bytes: &mut Vec<u8>, name: &str, value: &Value) {
        Self::push_as(bytes, name, value, 0);
    }

    /// The same for a field that may have a tag. `stand_in` is what conditions and keys read in its place.
    pub fn push_typed(
        bytes: &mut Vec<u8>,
        name: &str,
        value: &Value,
        stand_in: Option<&Value>,
        tag: Option<Tag>,
    ) {
        let flag = tag.map_or(0, |it| (it as u8) << TAG_SHIFT);
        stand_in.inspect(|it| Self::push_as(bytes, name, it, flag | STAND_IN));
        Self::push_as(bytes, name, value, flag);
    }

    fn push_as(bytes: &mut Vec<u8>, name: &str, value: &Value, flag: u8) {
        let (tag, contents): (_, &[u8]) = match value {
            Value::Null => (NULL, &[]),
            Value::Integer(integer) => (INTEGER, &integer.to_le_bytes()),
            Value::Real(real) => (REAL, &real.to_le_bytes()),
            Value::Text(text) => (TEXT, text.as_bytes()),
            Value::Blob(blob) => (BLOB, blob),
        };
        bytes.extend((name.len() as u32).to_le_bytes());
        bytes.extend(name.as_bytes());
        bytes.push(tag | flag);
        bytes.extend((contents.len() as u32).to_le_bytes());
        bytes.extend(contents);
    }

    /// The first field of this name. A real may be NaN or infinite.
    pub fn get(mut self, name: &str) -> Option<Value<'a>> {
        let mut fields = std::iter::from_fn(|| self.take_field());
        let (_, tag, contents) = fields.find(|it| it.0 == name.as_bytes() && it.1 < STAND_IN)?;
        value(tag, contents)
    }

    /// The same, or its stand-in.
    pub fn tested(self, name: &str) -> Option<Value<'a>> {
        Some(match self.first(name)? {
            (Some(Tag::Nested), Value::Text(Cow::Borrowed(json))) => Value::Text(Tag::strip(json)),
            (_, value) => value,
        })
    }

    /// The same with its tag, if it has one.
    pub fn typed(self, name: &str) -> Option<Value<'a>> {
        let (tag, value) = self.first(name)?;
        Some(tag.into_iter().fold(value, |value, tag| Tagged::put(tag, value)))
    }

    fn first(mut self, name: &str) -> Option<(Option<Tag>, Value<'a>)> {
        let (_, tag, contents) =
            std::iter::from_fn(|| self.take_field()).find(|it| it.0 == name.as_bytes())?;
        Some((Tag::numbered((tag & !STAND_IN) >> TAG_SHIFT), value(tag, contents)?))
    }

    pub fn fields(mut self) -> impl Iterator<Item = (&'a str, Value<'a>)> {
        let synced = std::iter::from_fn(move || self.take_field()).filter(|it| it.1 < STAND_IN);
        synced.map_while(|(name, tag, contents)| Some((str::from_utf8(name).ok()?, value(tag, contents)?)))
    }

    /// Of its fields. One may come twice.
    pub fn names(mut self) -> impl Iterator<Item = &'a [u8]> {
        std::iter::from_fn(move || Some(self.take_field()?.0))
    }

    fn take_field(&mut self) -> Option<(&'a [u8], u8, &'a [u8])> {
        Some((self.take_part()?, *self.0.split_off_first()?, self.take_part()?))
    }

    fn take_part(&mut self) -> Option<&'a [u8]> {
        let length = u32::from_le_bytes(*self.0.split_off(..4)?.first_chunk()?);
        self.0.split_off(..length as usize)
    }
}

fn value(tag: u8, contents: &[u8]) -> Option<Value<'_>> {
    Some(match tag & ((1 << TAG_SHIFT) - 1) {
        INTEGER => Value::Integer(i64::from_le_bytes(*contents.first_chunk()?)),
        REAL => Value::Real(f64::from_le_bytes(*contents.first_chunk()?)),
        TEXT => Value::Text(str::from_utf8(contents).ok()?.into()),
        BLOB => Value::Blob(contents.into()),
        _ => Value::Null,
    })
}
