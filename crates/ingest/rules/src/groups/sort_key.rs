//! Values as bytes that sort as the values do in the source. No value's bytes are the start of another's, so several can follow each other.
//!
//! These forms are stored in the row index.

use bucketsync_model::{FarTime, Tag, Tagged, Value, WideNumber};

use crate::expr::{Failure, Time, as_text, members_of, rank_of, sort_form};
use crate::typing::{Origin, Sql, Type};

/// A value's first byte. Descending order inverts all bytes but that of NULL, so these keep clear of both ends.
mod class {
    pub const NULL_FIRST: u8 = 0x00;
    pub const NAN_FIRST: u8 = 0x10;
    pub const MINUS_INFINITY: u8 = 0x11;
    pub const NEGATIVE: u8 = 0x12;
    pub const ZERO: u8 = 0x13;
    pub const POSITIVE: u8 = 0x14;
    pub const INFINITY: u8 = 0x15;
    pub const NAN_LAST: u8 = 0x16;
    pub const FAR_PAST: u8 = 0x20;
    pub const TEXT: u8 = 0x21;
    pub const FAR_FUTURE: u8 = 0x22;
    pub const BLOB: u8 = 0x30;
    pub const NULL_LAST: u8 = 0xff;
}

const NO_NUMBER: Failure = "text that is no number is sorted as one";
const TOO_LONG: Failure = "a number has over 30,000 digits";

/// How the values of a type are put in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sorting {
    /// Numbers by their values, and then text and blobs by their bytes.
    Plain,
    /// A document's field with its tag, in MongoDB's order of types. NaN is the least number.
    Field,
    /// The same for a document's `_id`, which settles ties, and so has an order even if it is a subdocument.
    Id,
    /// As `Plain`, where an ObjectId, a UUID or a date is its text.
    Synced,
    /// Text that spells a number.
    Numeric,
    /// Text that spells a date, a time of day or both, with the greatest unit first.
    Time,
    Uuid,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Direction {
    pub is_descending: bool,
    pub nulls_first: bool,
}

impl Sorting {
    pub fn of(of: &Type) -> Self {
        match of.sql {
            Sql::Numeric(_) | Sql::Decimal | Sql::Integer => Self::Numeric,
            Sql::Date | Sql::Time | Sql::Timestamp { .. } | Sql::Moment => Self::Time,
            Sql::Uuid => Self::Uuid,
            Sql::Untyped(Origin::Field) => Self::Field,
            _ => Self::Plain,
        }
    }

    /// One that also takes the fields which have no order, such as subdocuments. Two groups `of_totals` that are synced alike would have
    /// one id, so they are one.
    pub fn of_any_field(self, of_totals: bool) -> Self {
        match self {
            Self::Field if of_totals => Self::Synced,
            Self::Field => Self::Plain,
            _ => self,
        }
    }

    pub fn of_key(of: &Type) -> Self {
        Some(Self::of(of)).filter(|it| *it != Self::Field).unwrap_or(Self::Id)
    }

    /// Whether it sorts values that have their tags.
    pub fn is_by_bson(self) -> bool {
        matches!(self, Self::Field | Self::Id)
    }

    pub fn push(self, out: &mut Vec<u8>, value: &Value, direction: Direction) -> Result<(), Failure> {
        let start = out.len();
        match value {
            Value::Null => {
                out.push(if direction.nulls_first { class::NULL_FIRST } else { class::NULL_LAST });
                return Ok(());
            }
            _ if *value == Value::NAN => self.push_number(out, "NaN")?,
            Value::Integer(integer) => self.push_number(out, itoa::Buffer::new().format(*integer))?,
            Value::Real(_) => self.push_number(out, &as_text(value.borrowed()).unwrap_or_default())?,
            _ if let Some(WideNumber(digits)) = WideNumber::of(value) => self.push_number(out, digits)?,
            _ if let Some(Tagged { tag, text }) = Tagged::of(value)
                && (tag == Tag::Spelt
                    || self == Self::Synced && matches!(tag, Tag::ObjectId | Tag::Uuid | Tag::Date)) =>
            {
                push_bytes(out, class::TEXT, text.as_bytes())
            }
            _ if self == Self::Id
                && let Some(members) = members_of(value)? =>
            {
                out.push(class::BLOB + rank_of(value));
                for (name, member) in members {
                    push_bytes(out, rank_of(&member) + 1, name.unwrap_or_default().as_bytes());
                    self.push(out, &member, Direction::default())?;
                }
                out.push(0);
            }
            _ if self.is_by_bson()
                && let Some((rank, bytes)) = sort_form(value)? =>
            {
                push_bytes(out, class::BLOB + rank, &bytes)
            }
            _ if let Some(far) = FarTime::of(value) => push_far_time(out, far.text)?,
            Value::Blob(bytes) => push_bytes(out, class::BLOB, bytes),
            Value::Text(text) => match self {
                Self::Numeric => self.push_number(out, text)?,
                Self::Time if is_ordinary_time(text) => {
                    out.push(class::TEXT);
                    push_digits(out, text);
                }
                Self::Time => push_far_time(out, text)?,
                Self::Uuid => {
                    out.push(class::TEXT);
                    out.extend(
                        uuid::Uuid::try_parse(text)
                            .or(Err("text that is no UUID is sorted as one"))?
                            .as_bytes(),
                    );
                }
                Self::Plain | Self::Synced | Self::Field | Self::Id => {
                    push_bytes(out, class::TEXT, text.as_bytes())
                }
            },
        }
        if direction.is_descending {
            invert(&mut out[start..]);
        }
        Ok(())
    }

    /// A number is its sign, the place of its first digit, and its digits.
    fn push_number(self, out: &mut Vec<u8>, text: &str) -> Result<(), Failure> {
        let size = text.strip_prefix('-').unwrap_or(text);
        let is_negative = size.len() < text.len();
        let (digits, exponent) = size.split_once(['e', 'E']).unwrap_or((size, "0"));
        let significant = digits.trim_start_matches(['0', '.']);
        out.push(match size {
            "NaN" if self.is_by_bson() => class::NAN_FIRST,
            "NaN" => class::NAN_LAST,
            "Infinity" if is_negative => class::MINUS_INFINITY,
            "Infinity" => class::INFINITY,
            _ if !digits.bytes().all(|it| it.is_ascii_digit() || it == b'.') => return Err(NO_NUMBER),
            _ if significant.is_empty() => class::ZERO,
            _ if is_negative => class::NEGATIVE,
            _ => class::POSITIVE,
        });
        if !matches!(out.last(), Some(&(class::NEGATIVE | class::POSITIVE))) {
            return Ok(());
        }
        let (point, first) = (digits.find('.').unwrap_or(digits.len()), digits.len() - significant.len());
        let place = point as i64 - first as i64 + i64::from(first > point);
        let exponent = exponent.parse::<i32>().or(Err(NO_NUMBER))?;
        let place = i16::try_from(place + i64::from(exponent)).or(Err(TOO_LONG))?;
        let start = out.len();
        out.extend((place.cast_unsigned() ^ 1 << 15).to_be_bytes());
        push_digits(out, significant);
        if is_negative {
            invert(&mut out[start..]);
        }
        Ok(())
    }
}

/// Whether it has a year of four digits in our era, or is a time of day. Its digits then sort as it does, even if MySQL has let it name a day that does not exist.
fn is_ordinary_time(text: &str) -> bool {
    let digits = text.bytes().take_while(u8::is_ascii_digit).count();
    matches!((digits, text.as_bytes().get(digits)), (4, Some(b'-')) | (2, Some(b':')))
        && !text.ends_with("BC")
}

fn push_far_time(out: &mut Vec<u8>, text: &str) -> Result<(), Failure> {
    let micros = Time::parse(text).or(Err("text that is no time is sorted as one"))?.micros;
    out.push(if micros < 0 { class::FAR_PAST } else { class::FAR_FUTURE });
    out.extend((micros.cast_unsigned() ^ 1 << 127).to_be_bytes());
    Ok(())
}

/// Each digit takes half a byte, as 1 to 10, and a 0 ends them. Other characters are skipped, and so are zeros at the end.
fn push_digits(out: &mut Vec<u8>, text: &str) {
    let digits = text.trim_end_matches(|it| !matches!(it, '1'..='9')).bytes().filter(u8::is_ascii_digit);
    let mut halves = digits.map(|digit| digit - b'0' + 1).chain([0]);
    while let Some(high) = halves.next() {
        out.push(high << 4 | halves.next().unwrap_or(0));
    }
}

/// Two zeros end them, so a zero among them is followed by a 1.
fn push_bytes(out: &mut Vec<u8>, class: u8, bytes: &[u8]) {
    out.push(class);
    for &byte in bytes {
        out.push(byte);
        out.extend((byte == 0).then_some(1));
    }
    out.extend([0, 0]);
}

fn invert(bytes: &mut [u8]) {
    bytes.iter_mut().for_each(|byte| *byte = !*byte);
}

#[cfg(test)]
mod tests {
    use bigdecimal::BigDecimal;
    use proptest::prelude::*;

    use super::*;

    fn key(sorting: Sorting, value: &Value, direction: Direction) -> Vec<u8> {
        let mut out = Vec::new();
        sorting.push(&mut out, value, direction).unwrap();
        out
    }

    fn assert_rising(sorting: Sorting, values: &[Value]) {
        for (is_descending, nulls_first) in [(false, false), (false, true), (true, false), (true, true)] {
            let key = |value| key(sorting, value, Direction { is_descending, nulls_first });
            for pair in values.windows(2) {
                let (a, b) = (key(&pair[0]), key(&pair[1]));
                assert_eq!(a < b, !is_descending, "{pair:?}");
                assert!(!a.starts_with(&b) && !b.starts_with(&a), "{pair:?}");
                assert_eq!(key(&Value::Null) < a, nulls_first);
            }
        }
    }

    fn texts<const N: usize>(texts: [&str; N]) -> [Value<'_>; N] {
        texts.map(|it| Value::Text(it.into()))
    }

    #[test]
    fn values_sort_as_in_the_source() {
        let reals =
            [f64::NEG_INFINITY, -1e300, -1.5, -1e-7, 0.0, 5e-324, 0.3, 0.1 + 0.2, 1e21, f64::INFINITY];
        assert_rising(Sorting::Plain, &[&reals.map(Value::Real)[..], &[Value::NAN]].concat());
        assert_rising(
            Sorting::Field,
            &[Value::NAN, Value::Integer(i64::MIN), Value::Real(0.5), Value::Text("".into())],
        );
        assert_rising(Sorting::Plain, &texts(["", "\0", "\0\0", "A", "a", "a\0", "a\u{1}", "ab", "é"]));
        assert_rising(
            Sorting::Numeric,
            &texts(["-Infinity", "-10", "-9.5", "0.00", "0.01", "9", "10", "Infinity", "NaN"]),
        );
        assert_rising(Sorting::Time, &texts(["00:00:00", "00:00:00.5", "09:59:00", "10:00:00", "24:00:00"]));
        let far = |text| FarTime { text, synced: "" }.value();
        let ordinary = texts([
            "0000-00-00 00:00:00",
            "1969-12-31 23:59:59Z",
            "2024-03-01 00:00:00Z",
            "2024-03-01 00:00:00.000001Z",
            "2024-03-01 00:00:00.5Z",
            "2024-03-01 00:00:01Z",
        ]);
        let (before, after) = (
            [far("-infinity"), far("0044-03-15 BC"), far("0001-01-01 BC")],
            [far("12000-01-01"), far("infinity")],
        );
        assert_rising(Sorting::Time, &[&before[..], &ordinary, &after].concat());
    }

    proptest! {
        #[test]
        fn numbers_sort_by_their_values(a in "-?[019]{1,3}(\\.[019]{1,3})?(e-?[0-3])?", b in "-?[019]{1,3}(\\.[019]{1,3})?") {
            let key = |text: &str| key(Sorting::Numeric, &Value::Text(text.into()), Direction::default());
            prop_assert_eq!(key(&a).cmp(&key(&b)), a.parse::<BigDecimal>()?.cmp(&b.parse()?));
        }
    }
}
