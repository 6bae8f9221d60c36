//! The values that sync rules compute with: SQLite's five storage classes.

use std::borrow::Cow;

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Value<'a> {
    #[default]
    Null,
    Integer(i64),
    Real(f64),
    Text(Cow<'a, str>),
    Blob(Cow<'a, [u8]>),
}

/// What conditions and keys read for a time that is infinite, BC or after 9999. Its synced form cannot serve, since that is NULL or
/// the text of an ordinary time. It is a blob, so that no text can pass for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FarTime<'a> {
    /// The one text that it equals, such as `infinity`, `12000-01-01` or `0044-03-15 BC`.
    pub text: &'a str,
    /// What tablets get for an infinity. Otherwise it is empty.
    pub synced: &'a str,
}

impl<'a> FarTime<'a> {
    const PREFIX: &'static str = "\0time\0";

    #[inline]
    pub fn of(value: &'a Value) -> Option<Self> {
        let Value::Blob(blob) = value else { return None };
        let (text, synced) =
            str::from_utf8(blob.strip_prefix(Self::PREFIX.as_bytes())?).ok()?.split_once('\0')?;
        Some(Self { text, synced })
    }

    pub fn value(self) -> Value<'static> {
        Value::Blob([Self::PREFIX, self.text, "\0", self.synced].concat().into_bytes().into())
    }
}

impl Value<'_> {
    /// What conditions and keys read for NaN. As a blob it sorts above every number, and equals no number or text. It
    /// converts to the greatest integer or real.
    pub const NAN: Value<'static> = Value::Blob(Cow::Borrowed(b"9999999999999999999e999 NaN"));

    pub fn into_owned(self) -> Value<'static> {
        match self {
            Self::Null => Value::Null,
            Self::Integer(integer) => Value::Integer(integer),
            Self::Real(real) => Value::Real(real),
            Self::Text(text) => Value::Text(text.into_owned().into()),
            Self::Blob(blob) => Value::Blob(blob.into_owned().into()),
        }
    }

    pub fn borrowed(&self) -> Value<'_> {
        match self {
            Self::Text(text) => Value::Text(Cow::Borrowed(text)),
            Self::Blob(blob) => Value::Blob(Cow::Borrowed(blob)),
            scalar => scalar.clone(),
        }
    }
}
