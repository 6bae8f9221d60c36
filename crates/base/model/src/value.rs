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
