//! Functions on JSON text. They work on slices of it, so numbers keep their digits and no tree is built.

use std::borrow::Cow;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::fmt;
use std::ops::Range;

use bucketsync_model::{Tag, Tagged, Value, WideNumber};
use indexmap::IndexMap;
use serde::de::{IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::encode::{push_key, push_string, push_value};
use super::scalar::boolean;
use super::{Failure, Outcome, text};

pub const MALFORMED: Failure = "the text is not valid JSON";
const NOT_AN_ARRAY: Failure = "the value is not a JSON array";
const BAD_PATH: Failure = "the JSON path is not valid";
/// The deepest JSON that is written anew. Each level is parsed again, so this bounds both the stack and the work for
/// each byte.
const MAX_RESPELT_DEPTH: usize = 32;

pub fn is_valid(json: &str) -> bool {
    serde_json::from_str::<IgnoredAny>(json).is_ok()
}

fn opens_with(json: &str, bracket: char) -> bool {
    json.trim_ascii_start().starts_with(bracket)
}

/// Checks all of `json`, and visits the text of each element or member, with its key if it has one.
pub fn children<'a>(json: &'a str, visit: impl FnMut(Option<&str>, &'a str)) -> Result<(), Failure> {
    #[derive(Deserialize)]
    struct Key<'a>(#[serde(borrow)] Cow<'a, str>);

    struct Children<F>(F);

    impl<'a, F: FnMut(Option<&str>, &'a str)> Visitor<'a> for Children<F> {
        type Value = ();

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("an array or an object")
        }

        fn visit_seq<A: SeqAccess<'a>>(mut self, mut elements: A) -> Result<(), A::Error> {
            while let Some(element) = elements.next_element::<&RawValue>()? {
                self.0(None, element.get());
            }
            Ok(())
        }

        fn visit_map<A: MapAccess<'a>>(mut self, mut members: A) -> Result<(), A::Error> {
            while let Some((Key(key), value)) = members.next_entry::<Key, &RawValue>()? {
                self.0(Some(&key), value.get());
            }
            Ok(())
        }
    }

    if !opens_with(json, '[') && !opens_with(json, '{') {
        return if is_valid(json) { Ok(()) } else { Err(MALFORMED) };
    }
    let mut parser = serde_json::Deserializer::from_str(json);
    parser.deserialize_any(Children(visit)).and_then(|()| parser.end()).or(Err(MALFORMED))
}

/// The SQL value of valid JSON text. Booleans become 1 and 0; arrays and objects stay text.
pub fn to_value(json: &str) -> Outcome<'_> {
    let json = json.trim_ascii();
    Ok(match json.as_bytes() {
        b"null" => Value::Null,
        b"true" => boolean(true),
        b"false" => boolean(false),
        [b'{', ..] if let Some(blob) = blob_in(json) => Value::Blob(blob.into()),
        [b'[' | b'{', ..] => Value::Text(minify(json)),
        [b'"', inner @ .., b'"'] if !inner.contains(&b'\\') => Value::Text(json[1..json.len() - 1].into()),
        [b'"', ..] => Value::Text(serde_json::from_str::<String>(json).or(Err(MALFORMED))?.into()),
        _ if let Ok(integer) = json.parse() => Value::Integer(integer),
        _ if !json.contains('.')
            && let Some(wide) = WideNumber::stand_in(json) =>
        {
            wide
        }
        _ => Value::Real(json.parse().or(Err(MALFORMED))?),
    })
}

fn blob_in(json: &str) -> Option<Vec<u8>> {
    let [before, after] = Value::BLOB_IN_JSON;
    hex::decode(json.strip_prefix(before)?.strip_suffix(after)?).ok()
}

fn minify(json: &str) -> Cow<'_, str> {
    if !json.bytes().any(|byte| byte.is_ascii_whitespace()) {
        return json.into();
    }
    let (mut in_string, mut escaped) = (false, false);
    let kept = json.chars().filter(|&character| {
        in_string ^= character == '"' && !escaped;
        escaped = character == '\\' && !escaped;
        in_string || !character.is_ascii_whitespace()
    });
    kept.collect()
}

/// Appends valid JSON as JavaScript would write it once parsed: `1.50` as `1.5`, each key once, and keys that are array
/// indexes first. What lies more than `depth` levels down is only minified.
fn respell(out: &mut String, json: &str, depth: usize) -> Result<(), Failure> {
    let (open, close) = match json.as_bytes() {
        [b'[', ..] if depth > 0 => ('[', ']'),
        [b'{', ..] if depth > 0 => ('{', '}'),
        [b'"', ..] => return to_value(json).map(|text| push_value(out, &text)),
        [b'-' | b'0'..=b'9', ..] if json.contains(['.', 'e', 'E']) => {
            return to_value(json).map(|real| push_value(out, &real));
        }
        _ => {
            out.push_str(&minify(json));
            return Ok(());
        }
    };
    let (mut elements, mut members) = (Vec::new(), IndexMap::new());
    children(json, |key, child| match key {
        Some(key) => _ = members.insert(key.to_owned(), child),
        None => elements.push((None, child)),
    })?;
    let index = |key: &str| key.parse::<u32>().ok().filter(|index| index.to_string() == key);
    members.sort_by_cached_key(|key, _| index(key).unwrap_or(u32::MAX));
    let members = members.iter().map(|(key, child)| (Some(key), *child));
    out.push(open);
    for (nth, (key, child)) in elements.into_iter().chain(members).enumerate() {
        if nth > 0 {
            out.push(',');
        }
        if let Some(key) = key {
            push_string(out, key);
            out.push(':');
        }
        respell(out, child, depth - 1)?;
    }
    out.push(close);
    Ok(())
}

/// An array or an object with its keys in the order in which `jsonb` and MySQL store them: shortest first. `->>` writes it with spaces.
pub fn as_stored(json: &str, has_spaces: bool) -> Option<String> {
    fn write(json: &str, space: &str, depth: usize) -> Option<String> {
        let (open, close) = match json.as_bytes() {
            [b'[', ..] => ('[', ']'),
            [b'{', ..] => ('{', '}'),
            _ => return Some(json.into()),
        };
        let mut parts = Vec::new();
        children(json, |key, child| parts.push((key.map(|it| (it.len(), it.to_owned())), child))).ok()?;
        parts.sort_by(|a, b| a.0.cmp(&b.0));
        let written = parts.into_iter().map(|(key, child)| {
            let mut part = String::new();
            if let Some((_, key)) = key {
                push_string(&mut part, &key);
                part.extend([":", space]);
            }
            Some(part + &write(child, space, depth.checked_sub(1)?)?)
        });
        Some(format!("{open}{}{close}", written.collect::<Option<Vec<_>>>()?.join(&format!(",{space}"))))
    }
    write(
        Some(json).filter(|it| it.starts_with(['[', '{']))?,
        if has_spaces { " " } else { "" },
        MAX_RESPELT_DEPTH,
    )
}

/// The rows of `json_each`: an array's elements, an object's values, or a lone scalar. NULL has none.
pub fn elements<'a>(value: &'a Value) -> Result<Vec<Value<'a>>, Failure> {
    let mut elements = Vec::new();
    each_element(value, |element| elements.push(element)).map(|()| elements)
}

/// Visits the [`elements`] one at a time. A value of each takes many times the memory of its text.
pub fn each_element<'a>(value: &'a Value, mut visit: impl FnMut(Value<'a>)) -> Result<(), Failure> {
    let (json, to_value): (&str, fn(&str) -> Outcome) = match value {
        Value::Null => return Ok(()),
        Value::Text(json) => (json, to_value),
        _ if let Some(Tagged { tag: Tag::Nested, text }) = Tagged::of(value) => (text, super::bson::of_json),
        _ => return Err(NOT_AN_ARRAY),
    };
    let mut outcome = Ok(());
    children(json, |_, child| outcome = outcome.and(to_value(child).map(&mut visit)))?;
    if opens_with(json, '[') || opens_with(json, '{') { outcome } else { to_value(json).map(visit) }
}

/// Postgres gives all the elements of an array one shape.
pub fn has_dimensions(array: &Value) -> bool {
    matches!(array, Value::Text(json) if json.starts_with("[["))
}

pub fn flat(mut array: Value<'_>) -> Outcome<'_> {
    while let (true, Value::Text(json)) = (has_dimensions(&array), &array) {
        let mut rows = Vec::new();
        children(json, |_, row| rows.extend(row.strip_prefix('[').and_then(|it| it.strip_suffix(']'))))?;
        array = Value::Text(format!("[{}]", rows.join(",")).into());
    }
    Ok(array)
}

/// Visits each of the [`elements`] but NULL, as text that is equal exactly when the values are.
pub fn each_element_key(value: &Value, mut visit: impl FnMut(&str)) -> Result<(), Failure> {
    let mut key = String::new();
    each_element(value, |element| {
        if element != Value::Null {
            key.clear();
            push_key(&mut key, &element);
            visit(&key);
        }
    })
}

pub fn element_keys(value: &Value) -> Result<HashSet<Box<str>>, Failure> {
    let mut keys = HashSet::new();
    each_element_key(value, |key| _ = keys.insert(key.into())).map(|()| keys)
}

/// As [`elements`], each with its index or key. A lone scalar has neither.
pub fn entries(value: &Value) -> Outcome<'static> {
    let Value::Text(json) = value else { return Err(NOT_AN_ARRAY) };
    let (mut entries, mut index) = (String::from("["), 0);
    children(json, |key, child| {
        entries.push_str(if index > 0 { ",[" } else { "[" });
        push_value(&mut entries, &key.map_or(Value::Integer(index), |key| Value::Text(key.into())));
        entries.extend([",", child, "]"]);
        index += 1;
    })?;
    if !opens_with(json, '[') && !opens_with(json, '{') {
        entries.extend(["[null,", json, "]"]);
    }
    Ok(Value::Text((entries + "]").into()))
}

/// Puts quotes around each null among the [`elements`].
pub fn nulls_as_text(value: Value<'_>) -> Outcome<'_> {
    let Value::Text(json) = &value else { return Ok(value) };
    if json.trim_ascii() == "null" {
        return Ok(Value::Text(r#""null""#.into()));
    }
    let (mut quoted, mut copied) = (String::new(), 0);
    children(json, |_, child| {
        if child == "null" {
            let at = child.as_ptr().addr() - json.as_ptr().addr();
            quoted.extend([&json[copied..at], r#""null""#]);
            copied = at + child.len();
        }
    })?;
    Ok(if copied == 0 { value } else { Value::Text((quoted + &json[copied..]).into()) })
}

/// Whether true or false is among the [`elements`].
pub fn has_booleans(array: &Value) -> bool {
    let mut is_found = false;
    _ = children(&text::of(array.borrowed()), |_, child| is_found |= matches!(child, "true" | "false"));
    is_found
}

pub fn require_array(value: Value<'_>) -> Outcome<'_> {
    if matches!(&value, Value::Text(json) if opens_with(json, '[')) { Ok(value) } else { Err(NOT_AN_ARRAY) }
}

pub fn array_length(json: &str) -> Outcome<'static> {
    let mut length = 0;
    children(json, |key, _| length += i64::from(key.is_none()))?;
    Ok(Value::Integer(length))
}

pub fn keys(json: &str) -> Outcome<'static> {
    let mut keys = String::from("[");
    children(json, |key, _| {
        if keys.len() > 1 {
            keys.push(',');
        }
        push_string(&mut keys, key.unwrap_or_default());
    })?;
    if opens_with(json, '{') {
        Ok(Value::Text((keys + "]").into()))
    } else {
        Err("the value is not a JSON object")
    }
}

#[derive(Clone, Copy, Default)]
pub struct Extract {
    /// `->` rather than `->>`.
    pub as_json: bool,
    /// Dots separate keys even with no `$`, and the two operators swap what they make of a JSON null.
    pub legacy: bool,
    /// The resulting JSON is written anew, as by [`respell`].
    pub respells: bool,
    /// The result is the source's text: JSON keeps its spaces, and a number or a boolean its spelling.
    pub as_written: bool,
    /// As in MySQL, `->>` gives the text 'null' for a JSON null, and `[0]` of what is no array is that value.
    pub is_of_mysql: bool,
    /// As in `jsonb`, the elements 0 and -1 of a scalar are that scalar.
    pub is_of_jsonb: bool,
    /// As in Postgres, a key that spells a number is no index.
    pub is_key_only: bool,
    /// `->>` gives NULL for a JSON null, even if it is `legacy`.
    pub keeps_null: bool,
    /// `->>` gives true and false with their tag.
    pub keeps_boolean: bool,
}

impl Extract {
    pub const AS_WRITTEN: i64 = 1;
    pub const OF_MYSQL: i64 = 2;
    pub const OF_JSONB: i64 = 4;
    pub const KEY_ONLY: i64 = 8;
    pub const KEEPS_NULL: i64 = 16;
    pub const KEEPS_BOOLEAN: i64 = 32;

    /// With the flags above, which an extraction may have as its third argument.
    pub fn with(self, flags: Option<&Value>) -> Self {
        let flags = flags.map_or(0, super::as_integer);
        let has = |flag| flags & flag != 0;
        Self {
            as_written: has(Self::AS_WRITTEN),
            is_of_mysql: has(Self::OF_MYSQL),
            is_of_jsonb: has(Self::OF_JSONB),
            is_key_only: has(Self::KEY_ONLY),
            keeps_null: has(Self::KEEPS_NULL),
            keeps_boolean: has(Self::KEEPS_BOOLEAN),
            ..self
        }
    }
}

/// What a path that is a single key starts with. All of the rest is that key.
const WHOLE_KEY: &str = "$\0";

/// The selector, such that neither a path nor an index is read from its text.
pub fn as_key(selector: Value<'_>) -> Value<'_> {
    match &selector {
        Value::Text(key) if key.starts_with('$') || key.parse::<u32>().is_ok() => {
            Value::Text([WHOLE_KEY, key].concat().into())
        }
        _ => selector,
    }
}

/// `selector` is an array index, a key, or a path that starts with `$`.
pub fn extract<'a>(json: Value<'a>, selector: &Value, how: Extract) -> Outcome<'a> {
    match text::of(json) {
        Cow::Borrowed(json) => extract_from(json, selector, how, child),
        Cow::Owned(json) => extract_from(&json, selector, how, child).map(Value::into_owned),
    }
}

/// Where the members lie of each object that has been looked into, for many extractions from one text.
#[derive(Clone, Default)]
pub struct Members(HashMap<usize, HashMap<Box<str>, Range<usize>>>);

impl Members {
    /// As [`extract`], always of the same `json`. Also returns how many of its bytes it went through.
    pub fn extract<'a>(&mut self, json: &'a str, selector: &Value, how: Extract) -> (Outcome<'a>, usize) {
        let offset = |part: &str| part.as_ptr().addr() - json.as_ptr().addr();
        let (mut scanned, mut found_bytes) = (0, json.len());
        let outcome = extract_from(json, selector, how, |parent, step| {
            let found = match (step, self.0.entry(offset(parent))) {
                (Step::Key(key), Entry::Occupied(members)) => {
                    members.get().get(key).map(|at| &json[at.clone()])
                }
                (Step::Key(key), Entry::Vacant(vacant)) if opens_with(parent, '{') => {
                    scanned += parent.len();
                    let mut members = HashMap::new();
                    children(parent, |key, child| {
                        members.insert(
                            key.unwrap_or_default().into(),
                            offset(child)..offset(child) + child.len(),
                        );
                    })?;
                    vacant.insert(members).get(key).map(|at| &json[at.clone()])
                }
                _ => {
                    scanned += parent.len();
                    child(parent, step)?
                }
            };
            found_bytes = found.map_or(0, str::len);
            Ok(found)
        });
        (outcome, scanned + found_bytes)
    }
}

fn extract_from<'a>(
    json: &'a str,
    selector: &Value,
    how: Extract,
    mut child: impl FnMut(&'a str, Step) -> Result<Option<&'a str>, Failure>,
) -> Outcome<'a> {
    let mut found = Some(json);
    let mut descend = |step| {
        let Some(parent) = found else { return Ok(()) };
        let is_array = opens_with(parent, '[');
        found = match step {
            Step::Index(0) if how.is_of_mysql && !is_array => found,
            Step::Index(0 | -1) if how.is_of_jsonb && !is_array && !opens_with(parent, '{') => found,
            Step::Key(_) if is_array && (how.is_key_only || how.is_of_mysql) => None,
            _ => child(parent, step)?,
        };
        Ok(())
    };
    let name = text::of(selector.borrowed());
    match selector {
        Value::Integer(index) => descend(Step::Index(*index))?,
        _ if let Some(key) = name.strip_prefix(WHOLE_KEY) => {
            if opens_with(json, '[') {
                return Ok(Value::Null);
            }
            descend(Step::Key(key))?
        }
        _ if *name == *"$" && !is_valid(json) => return Err(MALFORMED),
        _ if let Some(path) = name.strip_prefix('$') => walk_path(path, descend)?,
        _ if how.legacy => name.split('.').map(Step::Key).try_for_each(descend)?,
        _ => descend(Step::Key(&name))?,
    }
    match found.map(str::trim_ascii) {
        None => Ok(Value::Null),
        Some("null") if how.keeps_null || how.as_json == how.legacy && !how.is_of_mysql => Ok(Value::Null),
        Some(found) if how.as_written && (how.as_json || !found.starts_with('"')) => {
            Ok(Value::Text(found.into()))
        }
        Some(found) if how.respells && (how.as_json || found.starts_with(['[', '{'])) => {
            let mut respelt = String::with_capacity(found.len());
            respell(&mut respelt, found, MAX_RESPELT_DEPTH).map(|()| Value::Text(respelt.into()))
        }
        Some(found) if how.as_json || found == "null" => Ok(Value::Text(minify(found))),
        Some(found @ ("true" | "false")) if how.keeps_boolean => {
            to_value(found).map(|it| Tagged::put(Tag::Boolean, it))
        }
        Some(found) => to_value(found),
    }
}

#[derive(Clone, Copy)]
enum Step<'a> {
    /// A member, or an element if the key is a number.
    Key(&'a str),
    /// Counts from the end if it is negative.
    Index(i64),
}

pub fn check_path(selector: &str) -> Result<(), Failure> {
    selector.strip_prefix('$').map_or(Ok(()), |path| walk_path(path, |_| Ok(())))
}

/// Splits what follows the `$` of a path: any run of `.key`, `."key"`, `[2]` and `[#-1]`.
fn walk_path<'a>(
    mut path: &'a str,
    mut visit: impl FnMut(Step<'a>) -> Result<(), Failure>,
) -> Result<(), Failure> {
    while !path.is_empty() {
        let (step, rest) = if let Some(quoted) = path.strip_prefix(".\"") {
            quoted.split_once('"').map(|(key, rest)| (Step::Key(key), rest)).ok_or(BAD_PATH)?
        } else if let Some(plain) = path.strip_prefix('.') {
            let (key, rest) = plain.split_at(plain.find(['.', '[']).unwrap_or(plain.len()));
            (Step::Key(key), rest)
        } else {
            let (index, rest) =
                path.strip_prefix('[').and_then(|open| open.split_once(']')).ok_or(BAD_PATH)?;
            (Step::Index(index.trim_start_matches('#').parse().or(Err(BAD_PATH))?), rest)
        };
        visit(step)?;
        path = rest;
    }
    Ok(())
}

/// Takes one step of a path. Of two members with one key the last counts, as in Postgres.
fn child<'a>(parent: &'a str, step: Step) -> Result<Option<&'a str>, Failure> {
    let (wanted_key, wanted_index) = match step {
        Step::Key(key) => (Some(key), key.parse::<u32>().ok().map(i64::from)),
        Step::Index(index @ 0..) => (None, Some(index)),
        Step::Index(from_end) => (None, Some(super::scalar::as_integer(&array_length(parent)?) + from_end)),
    };
    let (mut found, mut index) = (None, 0);
    children(parent, |key, child| {
        if if key.is_some() { key == wanted_key } else { Some(index) == wanted_index } {
            found = Some(child);
        }
        index += 1;
    })?;
    Ok(found)
}
