//! A document's `_id` as text. Two ids get the same text exactly when MongoDB takes them for equal, as it does 3 and 3.0.
//!
//! Rows are filed under this text, so it can never change.

use bucketsync_source_api::{Error, Result, Tuple};
use mongodb::bson::oid::ObjectId;
use mongodb::bson::raw::RawElement;
use mongodb::bson::{Bson, RawBsonRef, RawDocument, Uuid};

use crate::client::malformed;
use crate::value::{uuid, whole};

pub fn tuple(document: &RawDocument) -> Result<Tuple> {
    Ok(Tuple::with_document(&of(document)?, document.as_bytes()))
}

pub fn of(document: &RawDocument) -> Result<String> {
    for element in document.iter_elements() {
        let element = element.map_err(malformed)?;
        if element.key().as_str() == "_id" {
            return Ok(text(&element, document));
        }
    }
    Err(Error::protocol("a document has no `_id`"))
}

/// The usual kinds of id are written as people write them. A string is in quotes if it could be taken for another kind.
fn text(element: &RawElement, parent: &RawDocument) -> String {
    use RawBsonRef as B;
    let opaque = || {
        let name = element.key().as_str();
        let start = name.as_ptr().addr() - parent.as_bytes().as_ptr().addr() + name.len() + 1;
        format!(
            "${:02x}{}",
            element.element_type() as u8,
            hex::encode(&parent.as_bytes()[start..][..element.size()])
        )
    };
    match element.value() {
        Ok(B::ObjectId(id)) => id.to_hex(),
        Ok(B::String(string) | B::Symbol(string)) if is_plain(string) => string.to_owned(),
        Ok(B::String(string) | B::Symbol(string)) => format!("\"{string}\""),
        Ok(B::Int32(integer)) => itoa::Buffer::new().format(integer).to_owned(),
        Ok(B::Int64(integer)) => itoa::Buffer::new().format(integer).to_owned(),
        // Against a decimal, a double counts to 34 digits.
        Ok(B::Double(real)) => {
            whole(real).map_or_else(|| number(&format!("{real:.33e}")), |it| it.to_string())
        }
        Ok(B::Decimal128(decimal)) => number(&decimal.to_string()),
        Ok(B::Binary(binary)) => uuid(binary).unwrap_or_else(opaque),
        Ok(B::Document(document)) => members(document).map_or_else(|_| opaque(), |it| format!("{{{it}}}")),
        Ok(B::Array(array)) => RawDocument::from_bytes(array.as_bytes())
            .and_then(members)
            .map_or_else(|_| opaque(), |it| format!("{{[{it}]}}")),
        _ => opaque(),
    }
}

fn members(document: &RawDocument) -> mongodb::bson::error::Result<String> {
    let mut members = Vec::new();
    for element in document.iter_elements() {
        let element = element?;
        let (name, value) = (element.key().as_str(), text(&element, document));
        // With their lengths, no name or value can pass for two.
        members.push(format!("{}:{name}={}:{value}", name.len(), value.len()));
    }
    Ok(members.join(","))
}

fn is_plain(string: &str) -> bool {
    !string.starts_with(['"', '$', '{']) && typed(string).is_none()
}

/// The id of another type than string that this is the text of.
fn typed(key: &str) -> Option<Bson> {
    let is_hex = |digits: &str| digits.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f' | b'-'));
    match key.len() {
        24 if is_hex(key) => ObjectId::parse_str(key).ok().map(Bson::from),
        36 if is_hex(key) => Uuid::parse_str(key).ok().map(Bson::from),
        _ => key.parse::<i64>().ok().map(Bson::from),
    }
}

/// One spelling for each value of a number in decimal notation.
fn number(text: &str) -> String {
    let text = text.to_ascii_lowercase();
    let (sign, unsigned) = text.strip_prefix('-').map_or(("", &*text), |rest| ("-", rest));
    match unsigned.chars().next() {
        Some('i') => return format!("${sign}infinity"),
        Some('n' | 's') => return "$nan".into(),
        _ => {}
    }
    let (mantissa, exponent) = unsigned.split_once('e').unwrap_or((unsigned, "0"));
    let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let all = format!("{integer}{fraction}");
    let digits = all.trim_end_matches('0');
    let exponent = exponent.parse::<i64>().unwrap_or_default() + integer.len() as i64 - digits.len() as i64;
    let digits = digits.trim_start_matches('0');
    let as_integer = match exponent {
        _ if digits.is_empty() => Some(0),
        0..19 => format!("{sign}{digits}{}", "0".repeat(exponent as usize)).parse::<i64>().ok(),
        _ => None,
    };
    as_integer.map_or_else(|| format!("$n{sign}{digits}e{exponent}"), |integer| integer.to_string())
}

/// The ids that a key may stand for, if an operator typed it without quotes. `None` if only a scan can find it.
pub fn candidates(key: &str) -> Option<Vec<Bson>> {
    match key.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(string) => Some(vec![string.into()]),
        None if key.starts_with(['$', '{']) => None,
        None => Some(typed(key).into_iter().chain([key.into()]).collect()),
    }
}

#[cfg(test)]
mod tests {
    use mongodb::bson::{RawDocumentBuf, bson, doc};

    use super::*;

    #[test]
    fn ids_share_a_key_exactly_when_mongodb_takes_them_for_equal() {
        let decimal = |text: &str| Bson::Decimal128(text.parse().unwrap());
        let (id, uuid) = ("65e0f1a2b3c4d5e6f7081920", "01234567-89ab-4def-8123-456789abcdef");
        let groups = [
            ("3", vec![bson!(3), bson!(3_i64), bson!(3.0), decimal("3.00"), decimal("0.3E+1")]),
            ("0", vec![bson!(0), bson!(-0.0), decimal("-0E+5")]),
            ("-300", vec![bson!(-300), decimal("-3E+2")]),
            ("$n15e-1", vec![bson!(1.5), decimal("1.50")]),
            ("$n1e-1", vec![decimal("0.1")]),
            ("$n1000000000000000055511151231257827e-34", vec![bson!(0.1)]),
            ("$n1e19", vec![bson!(1e19), decimal("1E+19")]),
            ("$nan", vec![bson!(f64::NAN), decimal("NaN")]),
            ("$-infinity", vec![bson!(f64::NEG_INFINITY), decimal("-Infinity")]),
            ("\"3\"", vec![bson!("3"), Bson::Symbol("3".into())]),
            ("\"\"3\"\"", vec![bson!("\"3\"")]),
            ("\"$nan\"", vec![bson!("$nan")]),
            ("plain", vec![bson!("plain")]),
            (id, vec![ObjectId::parse_str(id).unwrap().into()]),
            (&format!("\"{id}\""), vec![bson!(id)]),
            (uuid, vec![Uuid::parse_str(uuid).unwrap().into()]),
            (&format!("\"{uuid}\""), vec![bson!(uuid)]),
            (
                "{1:a=1:3,1:b=11:{[1:0=1:x]}}",
                vec![bson!({"a": 3, "b": ["x"]}), bson!({"a": 3.0, "b": ["x"]})],
            ),
            ("$0801", vec![bson!(true)]),
            ("$0a", vec![Bson::Null]),
        ];
        for (key, ids) in groups {
            for id in &ids {
                assert_eq!(of(&RawDocumentBuf::try_from(&doc! {"n": 1, "_id": id}).unwrap()).unwrap(), key);
            }
        }
    }
}
