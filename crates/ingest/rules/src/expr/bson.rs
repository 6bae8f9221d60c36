//! Tests of a document's values by their BSON types.
//!
//! One rule decides each test: MongoDB's answer counts. But where the values as they are synced give the other answer, as for
//! `private != 1` and true, the query's author most likely meant that one. Then neither is safe, so the test is [`MISTAKEN`].

use std::cmp::Ordering;

use bucketsync_model::{FarTime, Subtyped, Tag, Tagged, Value};

use super::decimal::is_number;
use super::json::{self, Extract};
use super::scalar::{self, boolean, is_true};
use super::{Failure, Function as F, Outcome, Time, collation, untyped};

/// Like [`ABSENT`](super::ABSENT), it is an unknown value: another operand of `AND` or `OR` may still decide.
pub const MISTAKEN: Failure = "a field has another BSON type than the test is written for; compare a boolean with \
                               true or false, or cast the field, as in `CAST(owner AS text)`";

/// In MongoDB's order of types.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    MinKey,
    Null,
    Number,
    String,
    Object,
    Array,
    Binary,
    ObjectId,
    Boolean,
    Date,
    MaxKey,
}

fn class(value: &Value) -> Class {
    match (Tagged::of(value), value) {
        (Some(Tagged { tag, text }), _) => match tag {
            Tag::Boolean => Class::Boolean,
            Tag::ObjectId => Class::ObjectId,
            Tag::Uuid => Class::Binary,
            Tag::Date => Class::Date,
            Tag::Nested if text.starts_with('[') => Class::Array,
            Tag::Nested => Class::Object,
            Tag::Spelt | Tag::Lookalike => Class::String,
        },
        (_, Value::Null) => Class::Null,
        (_, Value::Text(_)) => Class::String,
        _ if is_number(value) || *value == Value::NAN => Class::Number,
        _ if FarTime::of(value).is_some() => Class::Date,
        _ if *value == Value::MIN_KEY => Class::MinKey,
        _ if *value == Value::MAX_KEY => Class::MaxKey,
        _ => Class::Binary,
    }
}

fn untagged<'a>(value: &'a Value) -> Value<'a> {
    Tagged::of(value).map_or(value.borrowed(), Tagged::untagged)
}

/// The value of a part of [nested](Tag::Nested) JSON.
pub fn of_json(json: &str) -> Outcome<'_> {
    let json = json.trim_ascii();
    Ok(match (Tag::unwrap(json), json::to_value(json)?) {
        (Some((tag, scalar, "")), _) => Tagged::put(tag, json::to_value(scalar)?),
        (_, text @ Value::Text(_)) if !json.starts_with('"') => Tagged::put(Tag::Nested, text),
        (_, flag) if matches!(json, "true" | "false") => Tagged::put(Tag::Boolean, flag),
        (_, other) => other,
    })
}

/// What an extraction gives, with its type.
pub fn member(parent: &Value, selector: &Value, how: Extract) -> Outcome<'static> {
    let json = Tagged::of(parent).map_or(parent.borrowed(), |it| Value::Text(it.text.into()));
    let as_json = Extract { as_json: true, as_written: true, ..how };
    match json::extract(json.borrowed(), selector, as_json)? {
        Value::Text(found) if found != "null" => of_json(&found).map(Value::into_owned),
        _ => json::extract(json, selector, how).map(Value::into_owned),
    }
}

/// Has a function that [prepares an array](F::prepares_an_array) leave the tags within it.
pub fn prepared(array: &Value, prepare: impl FnOnce(Value) -> Outcome) -> Outcome<'static> {
    let json = match Tagged::of(array) {
        Some(Tagged { tag: Tag::Nested, text }) => Value::Text(text.into()),
        _ => untagged(array),
    };
    Ok(Tagged::put(Tag::Nested, prepare(json)?).into_owned())
}

/// Puts a tag back on a lookup's result. A string that is spelt as another type counts as one, unless it is marked as a lookalike.
pub fn by_shape(value: Value<'_>) -> Value<'_> {
    match shape_of(&value) {
        Some(tag) => Tagged::put(tag, value),
        None if Tagged::of(&value).is_some_and(|it| it.tag == Tag::Lookalike) => Tagged::remove(value),
        None => value,
    }
}

/// The type other than a string whose values are synced as such text.
pub fn shape_of(value: &Value) -> Option<Tag> {
    let Value::Text(text) = value else { return None };
    Some(match text {
        _ if untyped::canonical_object_id(text).is_some_and(|it| it == *text) => Tag::ObjectId,
        _ if untyped::canonical_uuid(text).is_some_and(|it| it == *text) => Tag::Uuid,
        _ if untyped::date(value).is_some() => Tag::Date,
        _ if !untyped::has_an_order(value) => Tag::Nested,
        _ => return None,
    })
}

/// Each has its name, unless it is an array's element.
type Members<'a> = Vec<(Option<String>, Value<'a>)>;

/// `None` unless it is a subdocument or an array.
pub fn members_of<'a>(value: &'a Value) -> Result<Option<Members<'a>>, Failure> {
    Tagged::of(value).filter(|it| it.tag == Tag::Nested).map(|it| children(it.text)).transpose()
}

/// The place of its type in MongoDB's order.
pub fn rank_of(value: &Value) -> u8 {
    class(value) as u8
}

fn children(json: &str) -> Result<Members<'_>, Failure> {
    let mut all = Vec::new();
    json::children(json, |key, child| all.push(of_json(child).map(|it| (key.map(str::to_owned), it))))?;
    all.into_iter().collect()
}

/// Gives [spelt](Tag::Spelt) text the type of the other side, if it spells a value of that type.
fn beside<'a>(value: &'a Value, other: &Value, is_order: bool) -> Value<'a> {
    let Some(Tagged { tag: Tag::Spelt, text }) = Tagged::of(value) else { return value.borrowed() };
    let tagged = |tag, text: &str| Tagged { tag, text }.value();
    let typed = match (class(other), Tagged::of(other).map(|it| it.tag)) {
        (Class::ObjectId, _) => untyped::canonical_object_id(text).map(|it| tagged(Tag::ObjectId, &it)),
        (_, Some(Tag::Uuid)) => untyped::canonical_uuid(text).map(|it| tagged(Tag::Uuid, &it)),
        // A year or a month is enough to sort by.
        (Class::Date, _) if text.starts_with(|it: char| it.is_ascii_digit()) => {
            let rests = ["", "-01", "-01-01"].into_iter().filter(|rest| is_order || rest.is_empty());
            let mut whole = rests.map(|rest| format!("{text}{rest}"));
            whole.find(|it| Time::parse(it).is_ok()).map(|it| tagged(Tag::Date, &it))
        }
        _ => None,
    };
    typed.unwrap_or(Value::Text(text.into()))
}

/// MongoDB's order of any two values. `code` is that of a collation.
fn order(a: &Value, b: &Value, code: Option<&Value>) -> Result<Ordering, Failure> {
    fn text<'a>(value: &'a Value) -> &'a str {
        Tagged::of(value).map(|it| it.text).or(FarTime::of(value).map(|it| it.text)).unwrap_or_default()
    }
    Ok(match class(a) {
        own if own != class(b) => own.cmp(&class(b)),
        Class::Number if [a, b].contains(&&Value::NAN) => (*b == Value::NAN).cmp(&(*a == Value::NAN)),
        Class::Number => scalar::compare(a, b).unwrap_or(Ordering::Equal),
        Class::String => collation::compare(a, b, code).unwrap_or(Ordering::Equal),
        Class::Date => {
            Time::parse(text(a))?.saturated_micros().cmp(&Time::parse(text(b))?.saturated_micros())
        }
        Class::Binary => binary(a).cmp(&binary(b)),
        Class::Object | Class::Array => {
            let (ours, theirs) = (children(text(a))?, children(text(b))?);
            for ((our_key, a), (their_key, b)) in ours.iter().zip(&theirs) {
                match (class(a), our_key).cmp(&(class(b), their_key)) {
                    Ordering::Equal => match order(a, b, code)? {
                        Ordering::Equal => {}
                        unequal => return Ok(unequal),
                    },
                    unequal => return Ok(unequal),
                }
            }
            ours.len().cmp(&theirs.len())
        }
        Class::ObjectId | Class::Boolean | Class::MinKey | Class::MaxKey | Class::Null => {
            text(a).cmp(text(b))
        }
    })
}

/// For a value that sorts after all numbers and strings: the rank of its type, and bytes that sort as it does within that type.
pub fn sort_form(value: &Value) -> Result<Option<(u8, Vec<u8>)>, Failure> {
    let text =
        Tagged::of(value).map(|it| it.text).or(FarTime::of(value).map(|it| it.text)).unwrap_or_default();
    let bytes = match class(value) {
        Class::Null | Class::Number | Class::String => return Ok(None),
        Class::MinKey | Class::Object | Class::Array => {
            return Err("a subdocument, an array or a MinKey is put in order; sort by one of its members");
        }
        Class::Binary => {
            let (length, subtype, bytes) = binary(value);
            [&(length as u32).to_be_bytes()[..], &[subtype], &bytes].concat()
        }
        Class::Date => (Time::parse(text)?.micros.cast_unsigned() ^ 1 << 127).to_be_bytes().into(),
        Class::ObjectId | Class::Boolean | Class::MaxKey => text.into(),
    };
    Ok(Some((rank_of(value), bytes)))
}

/// A binary's length, subtype and bytes, by which MongoDB sorts it.
fn binary(value: &Value) -> (usize, u8, Vec<u8>) {
    const UUID: u8 = 4;
    let (subtype, bytes) = match (Tagged::of(value), Subtyped::of(value), value) {
        (Some(uuid), ..) => (UUID, hex::decode(uuid.text.replace('-', "")).unwrap_or_default()),
        (_, Some(binary), _) => (binary.subtype, binary.bytes.to_vec()),
        (.., Value::Blob(bytes)) => (0, bytes.to_vec()),
        _ => Default::default(),
    };
    (bytes.len(), subtype, bytes)
}

/// Neither is NULL.
fn are_equal(a: &Value, b: &Value, code: Option<&Value>) -> Result<bool, Failure> {
    let is = |tag, value: &Value| Tagged::of(value).is_some_and(|it| it.tag == tag);
    let are_synced_alike = || collation::compare(&untagged(a), &untagged(b), code) == Some(Ordering::Equal);
    let has = |first, second| is(first, a) && is(second, b) || is(second, a) && is(first, b);
    // SQL has no other way to write `[]`.
    if has(Tag::Nested, Tag::Spelt) {
        return Ok(are_synced_alike());
    }
    if order(&beside(a, b, false), &beside(b, a, false), code)?.is_eq() {
        return Ok(true);
    }
    let spells = |flag: &Value, word: &Value| {
        untagged(word) == Value::Text(is_true(&untagged(flag)).to_string().into())
    };
    let is_mistaken = are_synced_alike() || has(Tag::Boolean, Tag::Spelt) && (spells(a, b) || spells(b, a));
    if is_mistaken { Err(MISTAKEN) } else { Ok(false) }
}

/// As in a `find`, no value is less or greater than NaN or than a value of another type. Then this is `None`.
fn in_order(a: &Value, b: &Value, code: Option<&Value>) -> Result<Option<Ordering>, Failure> {
    let (a, b) = (beside(a, b, true), beside(b, a, true));
    let is_a_flag = |it: &Value| matches!(untagged(it), Value::Integer(0 | 1));
    match class(&a) == class(&b) {
        true if a != Value::NAN && b != Value::NAN => order(&a, &b, code).map(Some),
        false if is_a_flag(&a) && is_a_flag(&b) => Err(MISTAKEN),
        _ => Ok(None),
    }
}

/// Whether two arrays have an element in common, if true is not 1.
fn share_a_key(arrays: [&Value; 2]) -> Result<bool, Failure> {
    let keys = |array: &Value| {
        let json = Tagged::of(array).map_or(array.borrowed(), |it| Value::Text(it.text.into()));
        json::element_keys(&Tagged::put(Tag::Nested, json))
    };
    Ok(!keys(arrays[0])?.is_disjoint(&keys(arrays[1])?))
}

/// Decides `test` for two values with their types. `untyped` is its outcome for the values without them, which is asked for where the
/// types leave it open. `unordered` is its outcome for values that have no order.
pub fn test<'a>(
    test: F,
    [a, b]: [Value; 2],
    code: Option<&Value>,
    untyped: impl FnOnce() -> Outcome<'a>,
    unordered: Option<&'a Value>,
) -> Outcome<'a> {
    let by_order = |holds: fn(Ordering) -> bool| match in_order(&a, &b, code)? {
        Some(order) => Ok(boolean(holds(order))),
        None => unordered.map(Value::borrowed).ok_or(untyped::UNLIKE),
    };
    match test {
        F::Is if a == Value::Null || b == Value::Null => Ok(boolean(a == b)),
        F::Like if matches!(class(&a), Class::String | Class::Null) => untyped(),
        F::Like => untyped().and_then(|it| if is_true(&it) { Err(MISTAKEN) } else { Ok(it) }),
        F::InJson if class(&b) != Class::Array => untyped(),
        _ if a == Value::Null || b == Value::Null => Ok(Value::Null),
        F::Overlaps => match untyped()? {
            found if is_true(&found) && code.is_none() && !share_a_key([&a, &b])? => Err(MISTAKEN),
            outcome => Ok(outcome),
        },
        F::InJson => {
            let mut found = Ok(false);
            for (_, element) in children(Tagged::of(&b).expect("it is an array").text)? {
                match Some(&element).filter(|it| **it != Value::Null).map(|it| are_equal(&a, it, code)) {
                    Some(Ok(true)) => return Ok(boolean(true)),
                    Some(failed @ Err(_)) => found = failed,
                    Some(Ok(false)) | None => {}
                }
            }
            found.map(boolean)
        }
        F::Equal | F::Is => are_equal(&a, &b, code).map(boolean),
        F::NotEqual => are_equal(&a, &b, code).map(|it| boolean(!it)),
        F::Less => by_order(Ordering::is_lt),
        F::LessOrEqual => by_order(Ordering::is_le),
        F::Greater => by_order(Ordering::is_gt),
        F::GreaterOrEqual => by_order(Ordering::is_ge),
        _ => unreachable!("{test:?} has no test by types"),
    }
}

/// A value as a condition. MongoDB takes all but false, zero and null for true.
pub fn truth(value: &Value) -> Outcome<'static> {
    match (class(value), untagged(value)) {
        (Class::Number | Class::Boolean, flag) => Ok(boolean(is_true(&flag))),
        (Class::String, text) if !is_true(&untyped::is_set(&text)) => Err(MISTAKEN),
        _ => Ok(boolean(true)),
    }
}
