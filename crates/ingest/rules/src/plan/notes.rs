//! What a lookup's row says after its results, since the nodes that follow routes know no types. Release 0.4.0 ignores it.
//!
//! | Note | Means |
//! | --- | --- |
//! | 0 | Its document lacks a field, so a NULL among its results may stand for anything |
//! | A digit for each result and key, and then the keys | A denial reads it, and those values have collations |
//!
//! The second kind of row is filed under its key, and also under that one's [loose spellings](loose_keys). A denial looks under each.

use bucketsync_model::Value;

use super::joins::{array, parts};
use crate::expr::encode::{push_string, read_tuple};
use crate::expr::{Collation, Folding, are_equal_by_default, as_in_older_tables, compare, json, loose};

pub const LACKS_A_FIELD: Value<'static> = Value::Integer(0);

/// Whether the source takes two lists of values for equal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Match {
    No,
    /// Only the leader has the collation's weights.
    Perhaps,
    Yes,
}

/// The digit that stands for a collation.
pub fn digit(Collation { folding, ignores_padding, .. }: Collation) -> u8 {
    let folding = match folding {
        Folding::None => b'0',
        Folding::Case => b'2',
        Folding::CaseAndAccents => b'4',
        Folding::Tailored(it) if it.heeds_case => b'8',
        Folding::Tailored(_) => b'6',
    };
    folding + u8::from(ignores_padding)
}

/// The digits of a row's results and keys, if it has any.
pub fn digits<'v>(notes: &'v [Value]) -> Option<&'v [u8]> {
    if let Value::Text(digits) = notes.first()? { Some(digits.as_bytes()) } else { None }
}

/// Whether a row with these notes belongs under the key. `None` if it has no collation.
pub fn has_key(notes: &[Value], key: &str) -> Option<Match> {
    let (digits, own) = (digits(notes)?, &notes[1..]);
    let of_keys = &digits[digits.len().saturating_sub(own.len())..];
    // A key has spelt out any stand-in.
    let mut spelt = String::new();
    _ = crate::expr::encode::push_keys::<()>(&mut spelt, own.iter().map(|it| Ok(it.borrowed())));
    let both = read_tuple(&spelt).ok().zip(read_tuple(key).ok());
    Some(both.map_or(Match::Perhaps, |(own, wanted)| matches(of_keys, &own, &wanted)))
}

/// The two must have the same loose spelling.
pub fn matches(digits: &[u8], ours: &[Value], theirs: &[Value]) -> Match {
    let each = digits.iter().zip(ours.iter().zip(theirs)).map(|(&digit, pair)| match pair {
        (Value::Text(a), Value::Text(b)) => texts_match(digit, [a, b]),
        (a, b) if compare(a, b).is_some_and(|it| it.is_eq()) => Match::Yes,
        _ => Match::No,
    });
    each.min().unwrap_or(Match::Yes)
}

fn texts_match(digit: u8, texts: [&str; 2]) -> Match {
    let [a, b] = texts.map(|it| if digit & 1 == 1 { it.trim_end_matches(' ') } else { it });
    let is_plain = || a.bytes().chain(b.bytes()).all(|it| matches!(it, b' '..=b'~'));
    match digit & !1 {
        _ if a == b => Match::Yes,
        b'0' => Match::No,
        b'2' | b'4' | b'6' if a.eq_ignore_ascii_case(b) => Match::Yes,
        _ if is_plain() => Match::No,
        b'6' => Match::Perhaps,
        digit => match are_equal_by_default(a, b, digit != b'4', digit == b'8') {
            [false, false] => Match::No,
            [true, true] if digit != b'8' => Match::Yes,
            _ => Match::Perhaps,
        },
    }
}

/// The key with each text in its loose spelling, and another such if MySQL's older collations read it otherwise. No one spelling
/// would do: those have `𝐚` for `𝐛`, and the newer have it for `a`.
pub fn loose_keys(key: &str) -> Vec<String> {
    let older = String::from_iter(key.chars().filter_map(as_in_older_tables));
    let mut keys = Vec::from_iter([key].into_iter().chain((older != key).then_some(&*older)).map(loose_key));
    keys.dedup();
    keys
}

/// Those that are not the key itself.
pub fn other_keys(key: &str) -> Vec<String> {
    let mut keys = if key.contains('"') { loose_keys(key) } else { Vec::new() };
    keys.retain(|it| it != key);
    keys
}

fn loose_key(key: &str) -> String {
    let spelt = Vec::from_iter(parts(key).into_iter().map(|part| {
        let (true, Ok(Value::Text(text))) = (part.starts_with('"'), json::to_value(part)) else {
            return part.to_owned();
        };
        let mut quoted = String::new();
        push_string(&mut quoted, &loose(&text));
        quoted
    }));
    array(spelt.iter().map(String::as_str))
}
