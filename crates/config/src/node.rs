//! YAML or JSON text as a tree of values with their places. Every scalar stays as it was written, so a password of
//! `0123` or `no` is not read as a number or a flag.

use std::fmt;

use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_saphyr::{Location, NonFiniteFloatPolicy, Spanned, Tagged};

pub struct Node {
    pub value: Value,
    /// The node's YAML tag, such as `!env`.
    pub tag: Option<String>,
    pub at: Location,
    /// Where the value is written. For a YAML alias that is its anchor, and not `at`.
    defined: Location,
}

pub enum Value {
    Null,
    Text(String),
    /// A bare number or flag. [`parse`] replaces it with its text.
    Literal,
    List(Vec<Node>),
    Map(Vec<(Spanned<String>, Node)>),
}

pub fn parse(text: &str) -> Result<Node, serde_saphyr::Error> {
    let options = serde_saphyr::options! { non_finite_float_policy: NonFiniteFloatPolicy::PassThrough };
    let mut root: Node = serde_saphyr::from_str_with_options(text, options)?;
    root.restore_literals(text);
    Ok(root)
}

impl Node {
    fn restore_literals(&mut self, text: &str) {
        match &mut self.value {
            Value::Literal => {
                let span = self.defined.span();
                let (start, length) = span.byte_offset().zip(span.byte_len()).expect("the input is a string");
                self.value = Value::Text(text[start as usize..][..length as usize].to_owned());
            }
            Value::List(items) => items.iter_mut().for_each(|item| item.restore_literals(text)),
            Value::Map(entries) => entries.iter_mut().for_each(|(_, value)| value.restore_literals(text)),
            Value::Null | Value::Text(_) => {}
        }
    }
}

impl<'de> Deserialize<'de> for Node {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Spanned { value: Tagged(value, tag), referenced, defined, .. } =
            Spanned::deserialize(deserializer)?;
        Ok(Self { value, tag, at: referenced, defined })
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(AnyValue)
    }
}

struct AnyValue;

macro_rules! literals {
    ($($visit:ident: $kind:ty),*) => {$(
        fn $visit<E>(self, _: $kind) -> Result<Value, E> {
            Ok(Value::Literal)
        }
    )*};
}

impl<'de> Visitor<'de> for AnyValue {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a value")
    }

    literals!(visit_bool: bool, visit_i64: i64, visit_u64: u64, visit_i128: i128, visit_u128: u128, visit_f64: f64);

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_str<E>(self, text: &str) -> Result<Value, E> {
        Ok(Value::Text(text.to_owned()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value, A::Error> {
        std::iter::from_fn(|| items.next_element().transpose()).collect::<Result<_, _>>().map(Value::List)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Value, A::Error> {
        std::iter::from_fn(|| entries.next_entry().transpose()).collect::<Result<_, _>>().map(Value::Map)
    }
}
