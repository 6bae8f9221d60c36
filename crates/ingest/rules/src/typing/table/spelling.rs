//! How values are spelt. Queries compare times, UUIDs and many other types as text, which is right only if both sides are spelt alike.

use bucketsync_model::Value;

use super::super::types::{Sql, Type};
use super::entry::Comparison;
use crate::expr::{Kind, Time, json};
use crate::source_types::{ColumnType, ValueOptions};

pub const DATE: &str = "0000-00-00";

/// Whether a `numeric` with this many digits after its point would have this very text.
pub fn is_written_with_scale(number: &str, scale: i16) -> bool {
    let size = number.strip_prefix('-').unwrap_or(number);
    let (whole, fraction) = size.split_once('.').unwrap_or((size, ""));
    let is_zero = size.bytes().all(|it| b"0.".contains(&it));
    usize::try_from(scale) == Ok(fraction.len())
        && whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit())
        && (whole == "0" || whole.starts_with(|it| it != '0'))
        && !number.ends_with('.')
        && !(is_zero && size != number)
}

pub fn is_canonical_uuid(text: &str) -> bool {
    uuid::Uuid::try_parse(text).is_ok_and(|uuid| uuid.hyphenated().to_string() == text)
}

/// The spelling that synced rows have for a UUID, if this is another.
pub fn respelt_uuid(text: &str) -> Option<String> {
    Some(uuid::Uuid::try_parse(text).ok()?.hyphenated().to_string()).filter(|it| it != text)
}

/// Whether some `numeric` has this very text.
pub fn is_written_as_numeric(text: &str) -> bool {
    let scale = text.split_once('.').map_or(0, |it| it.1.len());
    ["NaN", "Infinity", "-Infinity"].contains(&text) || is_written_with_scale(text, scale as i16)
}

pub fn is_a_decimal(text: &str) -> bool {
    text == "NaN"
        || text.parse::<f64>().is_ok() && text.bytes().all(|it| it.is_ascii_digit() || b"-.".contains(&it))
}

/// Whether it is JSON that no other text equals in the source. A number is not, since 2 equals 2.0.
pub fn is_json_with_one_spelling(text: &str) -> bool {
    let is_plain_string =
        text.starts_with('"') && text.ends_with('"') && !text.contains('\\') && json::is_valid(text);
    is_plain_string || ["true", "false", "null", "[]", "{}"].contains(&text)
}

/// Whether it is text that no JSON value but a string has for its own.
pub fn is_a_word(text: &str) -> bool {
    !json::is_valid(text)
}

/// Whether it is an array as synced rows have it, of elements with one spelling.
pub fn is_written_as_array(text: &str, element: &ColumnType) -> bool {
    text == "[]"
        || has_one_spelling(element)
            && text.starts_with('[')
            && json::to_value(text) == Ok(Value::Text(text.into()))
            && json::is_valid(text)
}

pub fn has_one_spelling(element: &ColumnType) -> bool {
    use ColumnType as C;
    matches!(element, C::Integer | C::BigInteger | C::Text | C::CollatedText | C::Uuid | C::Enum(_))
}

/// Whether two columns of [other types](Sql::Other) have the same text whenever the source takes them for equal.
pub fn are_written_in_one_way(a: &Type, b: &Type) -> bool {
    const PLAIN: [&str; 10] = [
        "inet",
        "cidr",
        "macaddr",
        "macaddr8",
        "money",
        "bit",
        "time",
        "int4range",
        "int8range",
        "daterange",
    ];
    let [own, others] = [a, b].map(|it| it.column.map_or("", |it| &it.type_name));
    let base = own.split('(').next().and_then(|it| it.rsplit('.').next()).unwrap_or(own);
    base == "ltree" || PLAIN.contains(&base) && own == others
}

/// Whether a column of [another type](Sql::Other) has just this text for the constant's value.
pub fn is_as_printed(constant: &str, of: &Type) -> bool {
    match of.column.map(|it| &*it.type_name) {
        Some("inet") => constant.parse::<std::net::Ipv4Addr>().is_ok(),
        Some("time") => constant.len() == "09:30:00".len() && starts_like(constant, "00:00:00"),
        _ => false,
    }
}

/// Whether it is a date as synced rows have it, or an infinity.
pub fn is_written_as_time(text: &str) -> bool {
    matches!(text, "infinity" | "-infinity") || text.len() == DATE.len() && starts_like(text, DATE)
}

/// The options by which a column of this type is written.
pub fn options_of(time: &Type, options: ValueOptions) -> ValueOptions {
    if time.is_of_mysql() { options.always_iso_8601() } else { options }
}

/// The text that a time or a timestamp of this type has for a constant. `None` if that is no such time, or has more digits.
pub fn as_written(constant: &str, of: &Type, options: ValueOptions) -> Option<String> {
    let (is_zoned, is_of_day) =
        (!matches!(of.sql, Sql::Time | Sql::Timestamp { is_zoned: false }), of.sql == Sql::Time);
    let time = match is_zoned {
        true => Time::parse(constant),
        false if is_of_day && constant.contains(':') => Time::parse_local(&format!("2000-01-01T{constant}")),
        false => Time::parse_local(constant),
    };
    let is_zero = constant.starts_with(DATE) && constant.bytes().all(|it| b"0-T :.Z".contains(&it));
    let written = match time.map(|it| Time { kind: Kind::Local, ..it }.value()).unwrap_or_default() {
        Value::Text(written) => written.into_owned(),
        _ if is_zero && of.is_of_mysql() => format!("{DATE}T00:00:00.000000"),
        // The start of the year 0 is what tablets get for `-infinity`.
        _ if constant.starts_with("0000-01-01") => "0000-01-01T00:00:00.000000".into(),
        _ => return None,
    };
    let (options, (second, fraction)) = (options_of(of, options), written.split_once('.')?);
    let (second, fraction) = match options.timestamps_iso8601 {
        true => {
            let (kept, rest) = fraction.split_at(options.max_subsecond_digits.unwrap_or(6).min(6).into());
            (second.to_owned(), Some(kept).filter(|_| rest.bytes().all(|it| it == b'0'))?)
        }
        false => (second.replace('T', " "), fraction.trim_end_matches('0')),
    };
    let (point, zone) = (if fraction.is_empty() { "" } else { "." }, if is_zoned { "Z" } else { "" });
    Some(format!("{}{point}{fraction}{zone}", &second[if is_of_day { DATE.len() + 1 } else { 0 }..]))
}

/// Whether it is a year, a month or a day.
pub fn is_the_start_of_a_date(text: &str) -> bool {
    text.len() <= DATE.len() && starts_with_a_date(text, Comparison::Below)
}

/// Whether it is a pattern such as '2024-03%'.
pub fn matches_only_a_date(pattern: &str) -> bool {
    pattern.strip_suffix('%').is_some_and(|start| start.len() <= DATE.len() && starts_like(start, DATE))
}

fn starts_like(text: &str, form: &str) -> bool {
    let fits =
        |(found, wanted): (u8, u8)| if wanted == b'0' { found.is_ascii_digit() } else { found == wanted };
    text.bytes().zip(form.bytes()).all(fits)
}

/// A year or a month is enough to sort by.
pub fn starts_with_a_date(text: &str, how: Comparison) -> bool {
    let is_whole = text.len() >= DATE.len() || how != Comparison::Equality && [0, 4, 7].contains(&text.len());
    is_whole && starts_like(text, DATE)
}

/// Whether a time has a leap second, or more than six digits of a second. Queries cut those off, and the sources round them.
pub fn is_rounded_up(time: &str) -> bool {
    let Some(seconds) = time.split(':').nth(2) else { return false };
    let fraction = seconds.split_once('.').and_then(|it| it.1.split(|it: char| !it.is_ascii_digit()).next());
    seconds.starts_with("60") || fraction.is_some_and(|it| it.trim_end_matches('0').len() > 6)
}
