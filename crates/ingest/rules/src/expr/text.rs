//! Functions on text and blobs. Positions count from 1: characters in text, bytes in a blob.

use std::borrow::Cow;
use std::ops::Range;

use base64::Engine;
use bucketsync_model::Value;

use super::encode::push_key;
use super::scalar::{as_integer, as_real, as_text};
use super::{Failure, Function, Outcome};

/// Nested calls of `replace` or `hex` would otherwise grow text exponentially.
const MAX_RESULT_BYTES: usize = 16 << 20;
const TOO_LONG: Failure = "the result is over 16 MiB";
/// Matching takes up to the pattern's length times the text's.
const MAX_PATTERN_BYTES: usize = 1000;

pub fn within_limit(result: Value<'_>) -> Outcome<'_> {
    match &result {
        Value::Text(Cow::Owned(text)) if text.len() > MAX_RESULT_BYTES => Err(TOO_LONG),
        _ => Ok(result),
    }
}

/// The value as text. NULL is empty.
pub fn of(value: Value<'_>) -> Cow<'_, str> {
    as_text(value).unwrap_or_default()
}

pub fn bytes(value: Value<'_>) -> Cow<'_, [u8]> {
    match value {
        Value::Blob(blob) => blob,
        _ => match of(value) {
            Cow::Borrowed(text) => text.as_bytes().into(),
            Cow::Owned(text) => text.into_bytes().into(),
        },
    }
}

fn slice(text: Cow<'_, str>, range: Range<usize>) -> Value<'_> {
    Value::Text(match text {
        Cow::Borrowed(text) => text[range].into(),
        Cow::Owned(text) => text[range].to_owned().into(),
    })
}

pub fn hex(value: Value) -> Value<'static> {
    Value::Text(hex::encode_upper(bytes(value)).into())
}

/// MySQL rounds the number, and reads its 64 bits as unsigned. One that does not fit has them all set.
pub fn hex_of_number(value: &Value, is_exact: bool) -> Value<'static> {
    let whole = match value {
        Value::Integer(integer) => i128::from(*integer),
        Value::Real(real) if !is_exact => real.round_ties_even() as i128,
        _ => of(value.borrowed()).parse().unwrap_or_else(|_| as_real(value).round() as i128),
    };
    let fits = (i64::MIN.into()..=u64::MAX.into()).contains(&whole);
    Value::Text(format!("{:X}", if fits { whole as u64 } else { u64::MAX }).into())
}

pub fn base64(value: Value) -> Value<'static> {
    Value::Text(base64::engine::general_purpose::STANDARD.encode(bytes(value)).into())
}

pub fn uuid_blob(value: Value) -> Outcome<'static> {
    let uuid = uuid::Uuid::try_parse(&of(value)).or(Err("the text is not a UUID"))?;
    Ok(Value::Blob(uuid.as_bytes().to_vec().into()))
}

pub fn length(value: Value) -> Value<'static> {
    Value::Integer(match value {
        Value::Blob(blob) => blob.len(),
        _ => of(value).chars().count(),
    } as i64)
}

pub fn instr(haystack: Value, needle: &Value) -> Value<'static> {
    let found = match (haystack, needle) {
        (Value::Blob(blob), Value::Blob(needle)) => {
            (0..=blob.len()).find(|at| blob[*at..].starts_with(needle))
        }
        (haystack, _) => {
            let text = of(haystack);
            text.find(&*of(needle.borrowed())).map(|at| text[..at].chars().count())
        }
    };
    Value::Integer(found.map_or(0, |at| at as i64 + 1))
}

/// A negative start counts from the end, and a negative length takes what comes before the start.
pub fn substring(value: Value<'_>, start: i64, length: Option<i64>) -> Value<'_> {
    let within = |total: usize| {
        let total = total as i64;
        let from = if start < 0 { start + total } else { start - 1 };
        let to = length.map_or(i64::MAX, |length| from.saturating_add(length));
        from.min(to).clamp(0, total) as usize..from.max(to).clamp(0, total) as usize
    };
    if let Value::Blob(blob) = value {
        return Value::Blob(blob[within(blob.len())].to_vec().into());
    }
    let text = of(value);
    let characters = within(text.chars().count());
    let offset = |nth| text.char_indices().nth(nth).map_or(text.len(), |(at, _)| at);
    let range = offset(characters.start)..offset(characters.end);
    slice(text, range)
}

/// `function` is one of the others that take a substring. All agree with [`substring`] on a start from 1 and a length from 0.
pub fn substring_as(function: Function, value: Value<'_>, start: i64, count: Option<i64>) -> Outcome<'_> {
    let is_backwards = count.is_some_and(|it| it < 0);
    let (start, count) = match function {
        _ if start >= 1 && !is_backwards => (start, count),
        Function::SubstringOfPostgres if !is_backwards => {
            (1, count.map(|it| it.saturating_add(start).saturating_sub(1).max(0)))
        }
        Function::SubstringOfMySql => {
            let is_within = start < 0 && start >= -as_integer(&length(value.borrowed()));
            if is_within && !is_backwards { (start, count) } else { (1, Some(0)) }
        }
        _ if is_backwards => return Err("a substring has a negative length"),
        _ => return Err("a substring starts before the first character"),
    };
    Ok(substring(value, start, count))
}

pub fn trim<'a>(value: Value<'a>, characters: Option<Value>, left: bool, right: bool) -> Value<'a> {
    let (text, characters) = (of(value), characters.map_or(" ".into(), of));
    let unwanted = |character| characters.contains(character);
    let end = if right { text.trim_end_matches(unwanted).len() } else { text.len() };
    let start = if left { end - text[..end].trim_start_matches(unwanted).len() } else { 0 };
    slice(text, start..end)
}

pub fn replace<'a>(value: Value<'a>, old: &Value, new: Value) -> Outcome<'a> {
    let (text, old, new) = (of(value), of(old.borrowed()), of(new));
    if old.is_empty() {
        return Ok(Value::Text(text));
    }
    let count = text.matches(&*old).count();
    if text.len() - count * old.len() + count * new.len() > MAX_RESULT_BYTES {
        return Err(TOO_LONG);
    }
    Ok(Value::Text(text.replace(&*old, &new).into()))
}

/// `LIKE`, case-sensitive.
pub fn like(value: Value, pattern: &Value, escape: Value) -> Result<bool, Failure> {
    like_by(value, pattern, escape, |a, b| a == b)
}

/// Only the latest `%` is ever retried, so no pattern takes exponential time.
pub fn like_by(
    value: Value,
    pattern: &Value,
    escape: Value,
    are_alike: impl Fn(char, char) -> bool,
) -> Result<bool, Failure> {
    let (text, pattern, escape) = (of(value), of(pattern.borrowed()), of(escape).chars().next());
    if pattern.len() > MAX_PATTERN_BYTES {
        return Err("the pattern is over 1,000 bytes");
    }
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    let mut retry = None;
    loop {
        let matched = match pattern.next() {
            Some(character) if Some(character) == escape => {
                pattern.next().is_some_and(|escaped| text.next().is_some_and(|it| are_alike(it, escaped)))
            }
            Some('%') => {
                retry = Some((text.clone(), pattern.clone()));
                true
            }
            Some('_') => text.next().is_some(),
            Some(character) => text.next().is_some_and(|it| are_alike(it, character)),
            None if text.as_str().is_empty() => return Ok(true),
            None => false,
        };
        if !matched {
            let Some((retry_text, retry_pattern)) = &mut retry else { return Ok(false) };
            if retry_text.next().is_none() {
                return Ok(false);
            }
            (text, pattern) = (retry_text.clone(), retry_pattern.clone());
        }
    }
}

/// As in Postgres. A negative `nth` counts from the end, and a part that is not there is empty.
pub fn split_part(text: Value, delimiter: &Value, nth: i64) -> Outcome<'static> {
    let (text, delimiter) = (of(text), of(delimiter.borrowed()));
    // Delimiters that overlap are found from the start, whichever end is counted from.
    let parts = || text.split(&*delimiter);
    let count = || if delimiter.is_empty() { 1 } else { parts().count() as i64 };
    let part = match if nth < 0 { count() + nth } else { nth - 1 } {
        _ if nth == 0 => return Err("`split_part` counts from 1"),
        0 if delimiter.is_empty() => Some(&*text),
        index => usize::try_from(index).ok().filter(|_| !delimiter.is_empty()).and_then(|it| parts().nth(it)),
    };
    Ok(Value::Text(part.unwrap_or_default().to_owned().into()))
}

/// The id that is made of a table's key. One text or integer is its own id, and several values are a JSON array.
pub fn id_of_key(parts: &[Value]) -> Value<'static> {
    let mut id = String::new();
    match parts {
        [Value::Text(text)] => id.push_str(text),
        [only] => push_key(&mut id, only),
        _ => {
            for (nth, part) in parts.iter().enumerate() {
                id.push(if nth == 0 { '[' } else { ',' });
                push_key(&mut id, part);
            }
            id.push(']');
        }
    }
    Value::Text(id.into())
}

/// `lower` or `upper` without Unicode's special cases, which change one letter into several, or heed its neighbours.
pub fn in_simple_case(case: super::Function, text: &str) -> String {
    let shifted = |letter: char, by: u32| char::from_u32(u32::from(letter) + by).unwrap_or(letter);
    let change = |letter: char| match letter {
        _ if case == super::Function::Lower => letter.to_lowercase().next().unwrap_or(letter),
        'ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ' => shifted(letter, 8),
        'ᾳ' | 'ῃ' | 'ῳ' => shifted(letter, 9),
        _ => itertools::Itertools::exactly_one(letter.to_uppercase()).unwrap_or(letter),
    };
    text.chars().map(change).collect()
}
