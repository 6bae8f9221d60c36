//! How values are spelt. Queries compare times, UUIDs and many other types as text, which is right only if both sides are spelt alike.

use bucketsync_model::Value;

use super::comparisons::{Comparison, Flaw, Operand, Verdict};
use super::types::{ColumnType, NUMBER, Nuance, Type, Typed};
use crate::ValueOptions;
use crate::expr::{Function, like};
use crate::plan::Document;

const DATE: &str = "0000-00-00";

/// Postgres gives a JSON member, or a boolean that is cast, as its text. Here each is a number, where it can be one.
pub fn judge_as_text(how: Comparison, mut value: &Typed, text: &str, list: &[Typed]) -> Option<Verdict> {
    use Function as F;
    let mut is_text = how == Comparison::Pattern;
    while let Some(function @ (F::CastText | F::Lower | F::Upper | F::Trim | F::Coalesce | F::Nullif)) =
        value.function()
    {
        is_text |= !matches!(function, F::Coalesce | F::Nullif);
        value = &value.arguments[0];
    }
    let is_like =
        |word: &str| like(Value::Text(word.into()), &Value::Text(text.into()), Value::Null) == Ok(true);
    let matched = [(true, "1"), (false, "0")].into_iter().find(|(flag, digit)| {
        let word = flag.to_string();
        how == Comparison::Pattern && (is_like(&word) || is_like(&word.to_uppercase())) && !is_like(digit)
    });
    let flag = text.to_ascii_lowercase().parse::<bool>().ok().or(matched.map(|(flag, _)| flag));
    let number = flag.map(f64::from).or_else(|| serde_json::from_str(text).ok());
    let as_number = |it: &Typed| match it.expr.as_literal()? {
        Value::Integer(integer) => Some(*integer as f64),
        Value::Real(real) => Some(*real),
        _ => None,
    };
    // What a client chooses protects nothing.
    let is_member = matches!(value.function(), Some(F::JsonValue | F::LegacyJsonValue))
        && !value.of.is_subject
        && ![Document::Connection, Document::Subscription].iter().any(|it| value.reads(*it));
    let is_ordering = matches!(how, Comparison::Below | Comparison::Above);
    let flaw = if is_ordering { Flaw::Strays } else { Flaw::Misses };
    Some(match (flag, number) {
        (Some(_), _) if is_text && value.of.is(&ColumnType::Boolean) => (
            Flaw::Always,
            "a boolean is '1' or '0' as text, so it never equals 'true' or 'false'",
            "compare the boolean itself with true or false, without quotes",
        ),
        _ if !is_member || !is_text && list.iter().any(|it| number.is_some() && as_number(it) == number) => {
            return None;
        }
        (Some(_), _) => (
            flaw,
            "JSON's true and false are read as 1 and 0, so they never equal 'true' or 'false'",
            "write true or false without quotes; if the JSON may have text too, write `IN (true, 'true')`",
        ),
        (None, Some(_)) if !is_text => (
            flaw,
            "a number in JSON is read as a number, which never equals text and sorts below it",
            "write the number without quotes, or cast the member to text",
        ),
        _ => return None,
    })
}

pub fn are_written_unlike(a: Type, b: Type) -> bool {
    use ColumnType as C;
    match (a.class, b.class) {
        (Some(C::Timestamp | C::LocalTimestamp), Some(C::Text | C::CollatedText | C::FoldedText)) => true,
        (Some(C::Other), _) => a.column.zip(b.column).is_some_and(|(a, b)| a.type_name != b.type_name),
        _ => false,
    }
}

/// Whether the two have the same text whenever the source takes them for equal.
pub fn is_written_in_one_way(column: Type, other: Type) -> bool {
    use ColumnType as C;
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
    let [own, others] = [column, other].map(|it| it.column.map_or("", |it| &it.type_name));
    let base = own.split('(').next().and_then(|it| it.rsplit('.').next()).unwrap_or(own);
    match column.class {
        Some(C::Array(element)) => {
            let is_plain = matches!(
                **element,
                C::Integer | C::BigInteger | C::Text | C::CollatedText | C::Uuid | C::Enum(_)
            );
            is_plain && own == others
        }
        _ => base == "ltree" || PLAIN.contains(&base) && own == others,
    }
}

/// Whether a column of a type such as `numeric(10,2)` would have this very text for the number.
pub fn is_written_as_in(type_name: &str, number: &str) -> bool {
    let scale = type_name.strip_suffix(')').and_then(|it| it.rsplit_once(',')?.1.parse::<usize>().ok());
    let size = number.strip_prefix('-').unwrap_or(number);
    let (whole, fraction) = size.split_once('.').unwrap_or((size, ""));
    let is_zero = size.bytes().all(|it| b"0.".contains(&it));
    scale == Some(fraction.len())
        && whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit())
        && (whole == "0" || whole.starts_with(|it| it != '0'))
        && !number.ends_with('.')
        && !(is_zero && size != number)
}

pub fn is_canonical_uuid(text: &str) -> bool {
    uuid::Uuid::try_parse(text).is_ok_and(|uuid| uuid.hyphenated().to_string() == text)
}

/// Whether it is a UUID in another spelling than that of synced rows.
pub fn is_respelt_uuid(text: &str) -> bool {
    uuid::Uuid::try_parse(text).is_ok() && !is_canonical_uuid(text)
}

/// Times are compared as text, which is right only if both sides are written alike.
pub fn judge_time(how: Comparison, column: Type, other: Operand, options: ValueOptions) -> Option<Verdict> {
    use ColumnType as C;
    use Comparison::*;
    use Flaw::*;
    const AS_TEXT: &str =
        "which queries compare as text, so the zone, the separator and the digits must be as in synced rows";
    let class = column.class?;
    if how != Pattern
        && other.constant.is_none()
        && column.column.is_some_and(|it| it.is_cut_to_milliseconds(options))
        && other.of.is(class)
    {
        let fix = "set `timestamp_max_precision: microseconds`";
        return Some((
            if how == Equality { Exceeds } else { Misses },
            "which queries see only to the millisecond",
            fix,
        ));
    }
    let options = match column.column.is_some_and(|it| it.class == C::IsoTimestamp) {
        true => options.always_iso_8601(),
        false => options,
    };
    let form = form_of(class, options).filter(|_| how != Pattern)?;
    let fix = match class {
        C::Time => "use `>=` and `<`, with a time such as '09:30'",
        _ => "put both sides in `unixepoch(…)`, with 'subsec' if fractions of a second matter",
    };
    // A value sorts above the first part of its own text.
    let against_a_part = match how {
        Below => None,
        Above => Some((Exceeds, AS_TEXT, fix)),
        _ => Some((Misses, AS_TEXT, fix)),
    };
    let otherwise = Some((if how == Equality { Misses } else { Strays }, AS_TEXT, fix));
    let other_class = other.of.class.filter(|it| form_of(it, options).is_some());
    match (other.constant, other_class) {
        (Some("infinity" | "-infinity"), _) if *class != C::Time => None,
        (Some(text), _) if *class != C::Time && !starts_with_a_date(text, how) => Some((
            Always,
            "which queries compare as text, and this text is no date of the same form",
            "write it as '2024-03-06'",
        )),
        // `…:00Z` sorts after the rest of its second, and nothing else is out of place.
        (Some(text), _) if *class == C::Timestamp && is_a_second_before_a_fraction(text, &form) => {
            Some((if how == Below { Exceeds } else { Misses }, AS_TEXT, fix))
        }
        (Some(text), _) if text.len() > form.len() || !starts_like(text, &form) => otherwise,
        (Some(text), _)
            if text.len() == form.len() && (options.timestamps_iso8601 || *class != C::Timestamp) =>
        {
            None
        }
        (Some(text), _) if *class != C::Time && text.len() <= DATE.len() && how != Equality => None,
        (Some(_), _) => against_a_part,
        (None, None) if other.is_claim && other.of.may_be(NUMBER) && how != Equality => Some((
            Strays,
            "which queries see as text, so it sorts above any claim that is a number",
            "write `unixepoch(COLUMN)`, and put the claim in `unixepoch(…)` too if it is text",
        )),
        // MySQL reads the text as a time.
        (None, None) => otherwise.filter(|_| matches!(other.of.nuance(), Nuance::Collated(_))),
        (None, Some(C::Date)) if *class != C::Date => against_a_part,
        // The other side is judged in its turn, if it is a column.
        (None, Some(other_class)) if *class == C::Date => {
            otherwise.filter(|_| *other_class != C::Date && other.of.column.is_none())
        }
        (None, Some(other_class)) if other_class != class => otherwise,
        (None, Some(_)) if options.timestamps_iso8601 => otherwise.filter(|_| other.of.column.is_none()),
        // `…:00Z` sorts after `…:00.5Z`.
        (None, Some(_)) => otherwise.filter(|_| *class == C::Timestamp && how != Equality),
    }
}

/// How a whole second of this type is written, with `0` for each digit. An older timestamp's zone is left out, since a
/// fraction may come before it.
fn form_of(class: &ColumnType, options: ValueOptions) -> Option<String> {
    let midnight = options.midnight();
    Some(match class {
        ColumnType::Date => DATE.into(),
        ColumnType::Time => midnight[1..].into(),
        ColumnType::Timestamp if options.timestamps_iso8601 => format!("{DATE}{midnight}Z"),
        ColumnType::Timestamp | ColumnType::LocalTimestamp => format!("{DATE}{midnight}"),
        _ => return None,
    })
}

/// Whether it is a whole second in UTC, where values of this form may have a fraction.
fn is_a_second_before_a_fraction(text: &str, form: &str) -> bool {
    let length = "2024-03-06T12:00:00".len();
    !form[length..].starts_with('Z')
        && text.strip_suffix('Z').is_some_and(|second| second.len() == length && starts_like(second, form))
}

fn starts_like(text: &str, form: &str) -> bool {
    let fits =
        |(found, wanted): (u8, u8)| if wanted == b'0' { found.is_ascii_digit() } else { found == wanted };
    text.bytes().zip(form.bytes()).all(fits)
}

/// A year or a month is enough to sort by.
fn starts_with_a_date(text: &str, how: Comparison) -> bool {
    let is_whole = text.len() >= DATE.len() || how != Comparison::Equality && [0, 4, 7].contains(&text.len());
    is_whole && starts_like(text, DATE)
}
