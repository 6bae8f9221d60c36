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

/// What conditions and keys read for a number whose digits neither an integer nor a real holds. It is in decimal, with no exponent
/// and no needless zero, so equal numbers have equal text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WideNumber<'a>(pub &'a str);

impl<'a> WideNumber<'a> {
    const PREFIX: &'static str = "\0number\0";

    #[inline]
    pub fn of(value: &'a Value) -> Option<Self> {
        let Value::Blob(blob) = value else { return None };
        let digits = str::from_utf8(blob.strip_prefix(Self::PREFIX.as_bytes())?).ok()?;
        is_decimal(digits).then_some(Self(digits))
    }

    /// An integer or a wide number for this decimal text. `None` if it is no such text, or a real holds it.
    #[inline]
    pub fn stand_in(text: &str) -> Option<Value<'static>> {
        if text.len() <= f64::DIGITS as usize || !is_decimal(text) {
            return None;
        }
        let digits = if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { text };
        match digits.parse::<i64>() {
            Ok(integer) => {
                (integer.unsigned_abs() > 1 << f64::MANTISSA_DIGITS).then_some(Value::Integer(integer))
            }
            Err(_) if digits.contains('.') && digits.parse::<f64>().ok()?.to_string() == digits => None,
            Err(_) => Some(Value::Blob([Self::PREFIX, digits].concat().into_bytes().into())),
        }
    }
}

/// What conditions and keys read for a binary that its source tells from others with the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subtyped<'a> {
    pub subtype: u8,
    pub bytes: &'a [u8],
}

impl<'a> Subtyped<'a> {
    const PREFIX: &'static [u8] = b"\0binary\0";

    #[inline]
    pub fn of(value: &'a Value) -> Option<Self> {
        let Value::Blob(blob) = value else { return None };
        let (&subtype, bytes) = blob.strip_prefix(Self::PREFIX)?.split_first()?;
        Some(Self { subtype, bytes })
    }

    pub fn value(self) -> Value<'static> {
        Value::Blob([Self::PREFIX, &[self.subtype], self.bytes].concat().into())
    }
}

/// Whether it is a JSON number with no exponent.
fn is_decimal(text: &str) -> bool {
    let size = text.strip_prefix('-').unwrap_or(text);
    let (whole, fraction) = size.split_once('.').unwrap_or((size, "0"));
    [whole, fraction].iter().all(|it| !it.is_empty() && it.bytes().all(|it| it.is_ascii_digit()))
        && (whole == "0" || !whole.starts_with('0'))
}

impl Value<'_> {
    /// What goes around a blob's hexadecimal digits in JSON that only conditions and keys read. No source stores such a key.
    pub const BLOB_IN_JSON: [&'static str; 2] = [r#"{"\u0000":""#, r#""}"#];

    /// What conditions and keys read for NaN. As a blob it sorts above every number, and equals no number or text. It
    /// converts to the greatest integer or real.
    pub const NAN: Value<'static> = Value::Blob(Cow::Borrowed(b"9999999999999999999e999 NaN"));

    /// What conditions and keys read for MongoDB's least and greatest values.
    pub const MIN_KEY: Value<'static> = Value::Blob(Cow::Borrowed(b"\0MinKey"));
    pub const MAX_KEY: Value<'static> = Value::Blob(Cow::Borrowed(b"\0MaxKey"));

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
