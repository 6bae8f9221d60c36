//! The values of a document whose BSON type their synced form does not show.

use std::borrow::Cow;

use crate::Value;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tag {
    Boolean = 1,
    ObjectId,
    Uuid,
    Date,
    /// A subdocument or an array, as JSON in which each scalar with a tag is [wrapped](Tag::opening).
    Nested,
    /// Text that a query wrote or computed. SQL has no constant for an id or a date, so such text takes the type of what it meets.
    Spelt,
    /// A string that is spelt as an id, a date or a subdocument is synced, in a key that must not take it for one.
    Lookalike,
}

impl Tag {
    const ALL: [Self; 7] =
        [Self::Boolean, Self::ObjectId, Self::Uuid, Self::Date, Self::Nested, Self::Spelt, Self::Lookalike];
    /// No source stores a key with a NUL.
    const IN_JSON: &'static str = r#"{"\u0000"#;
    const OPENINGS: [&'static str; 4] =
        [r#"{"\u0000b":"#, r#"{"\u0000o":"#, r#"{"\u0000u":"#, r#"{"\u0000d":"#];

    pub fn numbered(number: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|it| *it as u8 == number)
    }

    /// What goes before the JSON of a scalar with this tag. A `}` goes after it.
    pub fn opening(self) -> &'static str {
        Self::OPENINGS[self as usize - 1]
    }

    /// The tag and the JSON of the wrapped scalar that `json` starts with, and what follows it.
    pub fn unwrap(json: &str) -> Option<(Self, &str, &str)> {
        let mut openings = Self::ALL.into_iter().zip(Self::OPENINGS);
        let (tag, rest) = openings.find_map(|(tag, opening)| Some((tag, json.strip_prefix(opening)?)))?;
        rest.split_once('}').map(|(scalar, rest)| (tag, scalar, rest))
    }

    /// The JSON with each scalar unwrapped.
    pub fn strip(json: &str) -> Cow<'_, str> {
        Self::strip_by(json, |_, scalar| scalar)
    }

    /// The same, with each boolean as true or false even if it is synced as a number.
    pub fn strip_to_booleans(json: &str) -> Cow<'_, str> {
        Self::strip_by(json, |tag, scalar| match (tag, scalar) {
            (Self::Boolean, "1") => "true",
            (Self::Boolean, "0") => "false",
            _ => scalar,
        })
    }

    fn strip_by(json: &str, spell: impl Fn(Self, &str) -> &str) -> Cow<'_, str> {
        let (mut plain, mut rest) = (String::new(), json);
        while let Some(at) = rest.find(Self::IN_JSON) {
            let (before, from) = rest.split_at(at);
            let (kept, after) = Self::unwrap(from)
                .map_or(from.split_at(1), |(tag, scalar, after)| (spell(tag, scalar), after));
            plain.extend([before, kept]);
            rest = after;
        }
        if plain.is_empty() { json.into() } else { (plain + rest).into() }
    }
}

/// What comparisons and keys read for a value with a tag. It never becomes an id or a synced value, and a key keeps only the tag of a boolean or a lookalike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tagged<'a> {
    pub tag: Tag,
    /// A boolean's is `1` or `0`.
    pub text: &'a str,
}

impl<'a> Tagged<'a> {
    const PREFIX: &'static [u8] = b"\0tagged\0";

    #[inline]
    pub fn of(value: &'a Value) -> Option<Self> {
        let Value::Blob(blob) = value else { return None };
        let (&tag, text) = blob.strip_prefix(Self::PREFIX)?.split_first()?;
        Some(Self { tag: Tag::numbered(tag)?, text: str::from_utf8(text).ok()? })
    }

    pub fn value(self) -> Value<'static> {
        Value::Blob([Self::PREFIX, &[self.tag as u8], self.text.as_bytes()].concat().into())
    }

    /// Puts the tag on text or on a boolean's integer. Any other value, such as a far date, shows its type already.
    pub fn put(tag: Tag, value: Value<'_>) -> Value<'_> {
        match &value {
            Value::Text(text) => Tagged { tag, text }.value(),
            Value::Integer(flag) if tag == Tag::Boolean => {
                Tagged { tag, text: if *flag == 0 { "0" } else { "1" } }.value()
            }
            _ => value,
        }
    }

    /// Takes any tag off a value.
    #[inline]
    pub fn remove(value: Value<'_>) -> Value<'_> {
        Tagged::of(&value).map(|it| it.untagged().into_owned()).unwrap_or(value)
    }

    /// The value without its type, as functions read it.
    pub fn untagged(self) -> Value<'a> {
        match self.tag {
            Tag::Boolean => Value::Integer((self.text == "1").into()),
            Tag::Nested => Value::Text(Tag::strip(self.text)),
            _ => Value::Text(self.text.into()),
        }
    }
}
