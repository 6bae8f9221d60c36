//! YAML as a tree that remembers where each node was written.

use std::fmt;

use serde::de::{self, Deserialize, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_saphyr::{Location, Spanned, UserMessageFormatter};

use crate::diagnostic::report::{Checked, Problem, Report, Span};

#[derive(Debug)]
pub struct Node {
    pub value: Yaml,
    pub span: Span,
}

#[derive(Debug)]
pub struct Key {
    pub name: String,
    pub span: Span,
}

#[derive(Debug)]
pub enum Yaml {
    Null,
    Boolean(bool),
    Number(f64),
    Text(String),
    List(Vec<Node>),
    Map(Vec<(Key, Node)>),
}

pub fn parse(text: &str) -> Checked<Node> {
    let body = text.trim_start_matches('\u{feff}');
    let offset = text.len() - body.len();
    let options = serde_saphyr::options! { with_snippet: false, reject_unsupported_tags: true };
    match serde_saphyr::from_str_with_options::<Node>(body, options) {
        Ok(mut root) => {
            root.shift(offset);
            Ok(root)
        }
        Err(error) => {
            let at = error.location().map_or(0, |location| location.span().offset() as usize);
            let at = offset + body.char_indices().nth(at).map_or(body.len(), |(at, _)| at);
            let message = serde_saphyr::MessageFormatter::format_message(&UserMessageFormatter, &error);
            let fix = match text[at..].starts_with("```") {
                true => "remove the Markdown fence around the config",
                false => {
                    "indent with spaces, give each key once, and put SQL that holds `: ` or ` #` in a `|` block"
                }
            };
            Err(Problem::new(at..at, format!("the config is not valid YAML: {message}"), fix))
        }
    }
}

/// Text that is pasted from a web page may hold spaces that YAML takes for letters. Where one indents a line, or follows
/// a key or a dash, it is the likely cause of the config's other errors.
pub fn blame_odd_spaces(report: &mut Report) {
    let text = report.text;
    for (at, space) in text.char_indices().filter(|(_, it)| it.is_whitespace() && !it.is_ascii()) {
        let before = text[..at].trim_end_matches(' ').chars().next_back();
        if before.is_none_or(|it| matches!(it, ':' | '-' | '\n' | '\r')) {
            let code = u32::from(space);
            let message =
                format!("YAML does not take this no-break or other special space (U+{code:04X}) for a space");
            return report.error(Problem::new(
                at..at + space.len_utf8(),
                message,
                "use ordinary spaces throughout",
            ));
        }
    }
}

impl Node {
    fn shift(&mut self, by: usize) {
        let shift = |span: &mut Span| *span = span.start + by..span.end + by;
        shift(&mut self.span);
        match &mut self.value {
            Yaml::List(items) => items.iter_mut().for_each(|item| item.shift(by)),
            Yaml::Map(entries) => entries.iter_mut().for_each(|(key, value)| {
                shift(&mut key.span);
                value.shift(by);
            }),
            _ => {}
        }
    }
}

fn span_of(location: Location) -> Span {
    let start = location.span().byte_offset().unwrap_or(0) as usize;
    start..start + location.span().byte_len().unwrap_or(0) as usize
}

impl<'de> Deserialize<'de> for Node {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Spanned::deserialize(deserializer).map(|node| Self { span: span_of(node.defined), value: node.value })
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Spanned::deserialize(deserializer).map(|key| Self { span: span_of(key.defined), name: key.value })
    }
}

impl<'de> Deserialize<'de> for Yaml {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(AnyValue)
    }
}

struct AnyValue;

impl<'de> Visitor<'de> for AnyValue {
    type Value = Yaml;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a scalar, a list or a map")
    }

    fn visit_unit<E: de::Error>(self) -> Result<Yaml, E> {
        Ok(Yaml::Null)
    }

    fn visit_bool<E: de::Error>(self, value: bool) -> Result<Yaml, E> {
        Ok(Yaml::Boolean(value))
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<Yaml, E> {
        Ok(Yaml::Number(value as f64))
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<Yaml, E> {
        Ok(Yaml::Number(value as f64))
    }

    fn visit_f64<E: de::Error>(self, value: f64) -> Result<Yaml, E> {
        Ok(Yaml::Number(value))
    }

    fn visit_str<E: de::Error>(self, value: &str) -> Result<Yaml, E> {
        Ok(Yaml::Text(value.to_owned()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Yaml, A::Error> {
        std::iter::from_fn(|| items.next_element().transpose()).collect::<Result<_, _>>().map(Yaml::List)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Yaml, A::Error> {
        std::iter::from_fn(|| entries.next_entry().transpose()).collect::<Result<_, _>>().map(Yaml::Map)
    }
}
