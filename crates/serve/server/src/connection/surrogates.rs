//! JSON's grammar allows half of a UTF-16 pair in a string, and JavaScript writes one where an app has cut text inside an emoji.
//! Our parser refuses that.

use std::borrow::Cow;

/// Replaces each half that is alone with U+FFFD, as JavaScript does when it encodes the text for a database.
pub fn replace_lone(json: &[u8]) -> Cow<'_, [u8]> {
    let unit = |at: usize| {
        let digits = json.get(at..at + 6)?.strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let (mut mended, mut at) = (Cow::Borrowed(json), 0);
    while let Some(skipped) = json.get(at..).and_then(|rest| memchr::memchr(b'\\', rest)) {
        at += skipped;
        at += match (unit(at), unit(at + 6)) {
            (Some(0xD800..=0xDBFF), Some(0xDC00..=0xDFFF)) => 12,
            (Some(0xD800..=0xDFFF), _) => {
                mended.to_mut()[at..at + 6].copy_from_slice(br"\ufffd");
                6
            }
            _ => 2,
        };
    }
    mended
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_units_are_read_as_lossy_utf_16(units in prop::collection::vec(prop_oneof![Just(0x41u16), 0xD7FE..0xE002u16], 0..8)) {
            let escapes: String = units.iter().map(|unit| format!(r"\u{unit:04X}")).collect();
            let read: String = serde_json::from_slice(&replace_lone(format!(r#""\\ud800{escapes}""#).as_bytes())).unwrap();
            prop_assert_eq!(read, format!(r"\ud800{}", String::from_utf16_lossy(&units)));
        }
    }
}
