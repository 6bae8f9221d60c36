//! Values as JSON text: in row data, in bucket names and in lookup rows.
//!
//! These forms are stored and sent to tablets. Changing one changes the contents of buckets, and so calls for
//! a new `selection::SEMANTICS`.

use bucketsync_model::{FarTime, Tag, Tagged, Value, WideNumber};

use crate::expr::{Failure, as_real, exact_integer, json};

/// A row is left out of a bucket whose parameters are longer.
pub const MAX_PARAMETER_BYTES: usize = 8 << 10;
/// Stands in a lookup for results that cannot be known. It grants nothing, and a denial that meets it holds.
pub const UNKNOWN_ROW: &str = "null";
/// Where a denial's lookup has an [`UNKNOWN_ROW`] whose key is not known either. No other key has a NULL.
pub const UNKNOWN_KEY: &str = "[null]";

/// What goes before a [lookalike](Tag::Lookalike)'s JSON. A `}` goes after it.
const LOOKALIKE: &str = r#"{"string":"#;

/// The JSON of the string, if this part of a key is a lookalike.
pub fn lookalike_in(part: &str) -> Option<&str> {
    part.strip_prefix(LOOKALIKE)?.strip_suffix('}')
}

/// Appends a value so that [`read_tuple`] gives it back. A blob becomes `{"hex":"…"}`.
pub fn push_value(out: &mut String, value: &Value) {
    match value {
        Value::Null => out.push_str("null"),
        Value::Integer(integer) => out.push_str(itoa::Buffer::new().format(*integer)),
        Value::Real(real) => push_real(out, *real),
        Value::Text(text) => push_string(out, text),
        _ if let Some(Tagged { tag, text }) = Tagged::of(value) => match tag {
            Tag::Boolean => out.push_str(if text == "1" { "true" } else { "false" }),
            Tag::Lookalike => {
                out.push_str(LOOKALIKE);
                push_string(out, text);
                out.push('}');
            }
            Tag::Nested => push_string(out, &Tag::strip_to_booleans(text)),
            _ => push_string(out, text),
        },
        Value::Blob(blob) => out.extend([r#"{"hex":""#, &hex::encode(blob), r#""}"#]),
    }
}

/// Appends a value of a synced row. Infinities become the largest finite reals, because a client with raw tables
/// stops syncing at a number that overflows.
pub fn push_column(out: &mut String, value: &Value) {
    match value {
        Value::Real(real) => push_real(out, real.clamp(f64::MIN, f64::MAX)),
        _ if WideNumber::of(value).is_some() => push_column(out, &Value::Real(as_real(value))),
        _ => push_value(out, value),
    }
}

/// Appends a value so that two get the same text exactly when `=` holds between them.
pub fn push_key(out: &mut String, value: &Value) {
    match value {
        Value::Real(real) if let Some(whole) = exact_integer(*real) => {
            push_value(out, &Value::Integer(whole))
        }
        _ if let Some(WideNumber(digits)) = WideNumber::of(value) => out.push_str(digits),
        _ if let Some(far) = FarTime::of(value) => push_string(out, far.text),
        _ => push_value(out, value),
    }
}

/// Appends the key made of `values`, and returns false if one is NULL, which equals nothing.
pub fn push_keys<'a, E>(
    out: &mut String,
    values: impl Iterator<Item = Result<Value<'a>, E>>,
) -> Result<bool, E> {
    out.push('[');
    for (nth, value) in values.enumerate() {
        let value = value?;
        if value == Value::Null {
            return Ok(false);
        }
        if nth > 0 {
            out.push(',');
        }
        push_key(out, &value);
    }
    out.push(']');
    Ok(true)
}

/// Reads a JSON array of what [`push_value`] writes.
pub fn read_tuple(text: &str) -> Result<Vec<Value<'_>>, Failure> {
    // Most lookups grant one id, whose text needs no parser.
    if let Some(only) = text.strip_prefix("[\"").and_then(|rest| rest.strip_suffix("\"]"))
        && !has_special(only)
    {
        return Ok(vec![Value::Text(only.into())]);
    }
    let mut values = Vec::new();
    json::children(text, |_, child| {
        values.push(match child.strip_prefix(r#"{"hex":""#).and_then(|rest| rest.strip_suffix(r#""}"#)) {
            Some(digits) => hex::decode(digits).map(|blob| Value::Blob(blob.into())).or(Err(json::MALFORMED)),
            None if matches!(child, "true" | "false") => {
                json::to_value(child).map(|it| Tagged::put(Tag::Boolean, it))
            }
            None if let Some(string) = lookalike_in(child) => {
                json::to_value(string).map(|it| Tagged::put(Tag::Lookalike, it))
            }
            None => json::to_value(child),
        });
    })?;
    values.into_iter().collect()
}

/// JSON has no infinity, but a number that overflows reads back as one.
fn push_real(out: &mut String, real: f64) {
    if real.is_finite() {
        let mut buffer = ryu_js::Buffer::new();
        let digits = buffer.format_finite(real);
        out.push_str(digits);
        if !digits.contains(['.', 'e']) {
            out.push_str(".0");
        }
    } else if real.is_nan() {
        out.push_str("null");
    } else {
        out.push_str(if real > 0.0 { "9e999" } else { "-9e999" });
    }
}

/// Whether JSON escapes it.
fn is_special(byte: u8) -> bool {
    (byte < 0x20) | (byte == b'"') | (byte == b'\\')
}

/// With no early exit this check is vectorised, and most text passes it.
fn has_special(text: &str) -> bool {
    text.bytes().fold(false, |found, byte| found | is_special(byte))
}

/// Escapes as serde_json does, but onto a `String`, so that the row need not be checked as UTF-8 again.
pub fn push_string(out: &mut String, mut text: &str) {
    out.push('"');
    if has_special(text) {
        while let Some(at) = text.bytes().position(is_special) {
            out.push_str(&text[..at]);
            match text.as_bytes()[at] {
                b'"' => out.push_str("\\\""),
                b'\\' => out.push_str("\\\\"),
                b'\n' => out.push_str("\\n"),
                b'\r' => out.push_str("\\r"),
                b'\t' => out.push_str("\\t"),
                0x08 => out.push_str("\\b"),
                0x0c => out.push_str("\\f"),
                control => out.push_str(&format!("\\u{control:04x}")),
            }
            text = &text[at + 1..];
        }
    }
    out.push_str(text);
    out.push('"');
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::expr::compare;

    fn text_of(push: fn(&mut String, &Value), value: &Value) -> String {
        let mut out = String::new();
        push(&mut out, value);
        out
    }

    fn values() -> impl Strategy<Value = Value<'static>> {
        let edges = || prop::sample::select(vec![0, 1, (1 << 53) + 1, 1 << 53, i64::MAX, i64::MIN]);
        prop_oneof![
            edges().prop_map(Value::Integer),
            edges().prop_map(|integer| Value::Real(integer as f64)),
            prop::sample::select(vec![-0.0, 0.5, f64::INFINITY, f64::NEG_INFINITY]).prop_map(Value::Real),
            prop::num::f64::NORMAL.prop_map(Value::Real),
            r#"[01"\\]{0,2}"#.prop_map(|text| Value::Text(text.into())),
            prop::sample::select(vec!["infinity", "12000-01-01", "12000-01-01 00:00:00"]).prop_flat_map(
                |text| prop::sample::select(vec![
                    Value::Text(text.into()),
                    FarTime { text, synced: "" }.value()
                ])
            ),
            prop::collection::vec(48..50u8, 0..2).prop_map(|blob| Value::Blob(blob.into())),
        ]
    }

    #[test]
    fn reals_are_written_as_tablets_expect_them() {
        let cases = [
            (1.0, "1.0"),
            (-0.0, "0.0"),
            (1e20, "100000000000000000000.0"),
            (1e21, "1e+21"),
            (1.5e-7, "1.5e-7"),
            (f64::NAN, "null"),
            (f64::NEG_INFINITY, "-9e999"),
        ];
        for (real, expected) in cases {
            assert_eq!(text_of(push_value, &Value::Real(real)), expected);
        }
    }

    proptest! {
        #[test]
        fn strings_are_escaped_as_serde_json_does(text in r#"[\x00-\x22\\aé😀\x7f]{0,80}"#) {
            prop_assert_eq!(text_of(push_value, &Value::Text((&text).into())), serde_json::to_string(&text)?);
        }

        #[test]
        fn keys_are_equal_exactly_when_values_are(a in values(), b in values()) {
            let equal = compare(&a, &b).is_some_and(|order| order.is_eq());
            prop_assert_eq!(text_of(push_key, &a) == text_of(push_key, &b), equal);
        }

        #[test]
        fn a_lookup_row_reads_back(value in values()) {
            let tuple = format!("[null,{}]", text_of(push_value, &value));
            prop_assert_eq!(read_tuple(&tuple), Ok(vec![Value::Null, value]));
        }
    }
}
