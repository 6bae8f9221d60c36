//! Fits the tree to the declared keys. A value of the wrong shape is reported and left out, and the rest is read on.

use serde_saphyr::Location;

use crate::node::{Node, Value};
use crate::reader::Reader;

pub trait Shape: Sized {
    /// Converts a YAML node. If that fails, it reports the error to `reader` and returns `None`.
    fn read(node: Node, reader: &mut Reader<'_>) -> Option<Self>;
}

/// Text that may still be `!env NAME`.
pub struct Scalar {
    pub text: String,
    pub tag: Option<String>,
    pub at: Location,
}

/// A section with its place.
pub struct Placed<T> {
    pub keys: T,
    pub at: Location,
}

/// One scalar, or a list of them.
pub struct OneOrMany(pub Vec<Scalar>);

impl Shape for Scalar {
    /// Reads plain text, or the `{secret: VALUE}` that PowerSync Cloud writes around secrets.
    fn read(node: Node, reader: &mut Reader<'_>) -> Option<Self> {
        refuse_misplaced_tag(&node, reader)?;
        let Node { value, tag, at, .. } = node;
        match value {
            Value::Text(text) if tag.is_none() && names_a_value(&text) => reader.error(
                at,
                "this would be used as it is written, and not looked up; write `!env PS_NAME` or `!file PATH`, with no quotes",
            ),
            Value::Text(text) if text.starts_with(['“', '‘', '„']) && text.ends_with(['”', '’', '“']) => {
                reader.error(at, "this value is in curly quotes; use straight ones")
            }
            Value::Text(text) => Some(Self { text, tag, at }),
            Value::Map(mut entries) if entries.len() == 1 && entries[0].0.value == "secret" => {
                Self::read(entries.remove(0).1, reader)
            }
            Value::Map(entries) if entries.iter().any(|(key, _)| key.value == "secret_ref") => reader.error(
                at,
                "`secret_ref` names a secret that only PowerSync Cloud has; write `secret: !env PS_NAME` in its place",
            ),
            _ => reader.error(at, "expected a single value here"),
        }
    }
}

/// A quoted tag, or a variable that no shell has expanded. As a secret, either would be known to anyone who has the file.
fn names_a_value(text: &str) -> bool {
    let variable = text.strip_prefix("${").and_then(|rest| rest.strip_suffix('}'));
    text.starts_with("!env ")
        || text.starts_with("!file ")
        || variable.is_some_and(|name| name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_'))
}

/// Without its tag, the name of a variable or a file inside the list or section would be taken for the value.
pub fn refuse_misplaced_tag(node: &Node, reader: &mut Reader<'_>) -> Option<()> {
    match (&node.value, node.tag.as_deref()) {
        (Value::List(_) | Value::Map(_), Some(tag @ ("!env" | "!file"))) => {
            reader.error(node.at, format!("`{tag}` applies to a single value; write it before each one"))
        }
        _ => Some(()),
    }
}

impl<T: Shape> Shape for Vec<T> {
    fn read(node: Node, reader: &mut Reader<'_>) -> Option<Self> {
        refuse_misplaced_tag(&node, reader)?;
        match node.value {
            Value::List(items) => Some(items.into_iter().filter_map(|item| T::read(item, reader)).collect()),
            _ => reader.error(node.at, "expected a list here"),
        }
    }
}

impl Shape for OneOrMany {
    fn read(node: Node, reader: &mut Reader<'_>) -> Option<Self> {
        match node.value {
            Value::List(_) => Vec::read(node, reader).map(Self),
            _ => Scalar::read(node, reader).map(|only| Self(vec![only])),
        }
    }
}

impl<T: Shape> Shape for Placed<T> {
    fn read(node: Node, reader: &mut Reader<'_>) -> Option<Self> {
        let at = node.at;
        T::read(node, reader).map(|keys| Self { keys, at })
    }
}

/// Declares mappings whose keys are all optional, each with the keys that it knows to have no effect, and why.
/// A key with no value counts as absent.
macro_rules! sections {
    ($($name:ident { $($key:ident: $kind:ty),* $(,)? } $(+ unused { $($($unused:literal)|+ => $why:literal,)* })?)*) => {$(
        #[derive(Default)]
        pub struct $name { $(pub $key: Option<$kind>),* }

        impl Shape for $name {
            fn read(node: Node, reader: &mut Reader<'_>) -> Option<Self> {
                $crate::shape::refuse_misplaced_tag(&node, reader)?;
                let Value::Map(entries) = node.value else {
                    return reader.error(node.at, "expected `key: value` pairs here");
                };
                let known = [$(stringify!($key).trim_start_matches("r#")),*];
                let mut section = Self::default();
                for (key, node) in entries {
                    let is_empty = matches!(node.value, Value::Null) && node.tag.is_none();
                    match key.value.as_str() {
                        $(name if name == stringify!($key).trim_start_matches("r#") => {
                            section.$key = if is_empty { None } else { Shape::read(node, reader) };
                        })*
                        $($(name if [$($unused),+].contains(&name) => {
                            reader.notice(key.referenced, format!("`{name}` has no effect: {}", $why));
                        })*)?
                        name => reader.unknown_key(name, key.referenced, &known),
                    }
                }
                Some(section)
            }
        }
    )*};
}

pub(crate) use sections;
