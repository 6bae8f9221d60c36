//! The keys of a test file.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bucketsync_model::Layout;
use bucketsync_rules::JsonObject;
use serde::Deserialize;
use serde_json::Value;
use serde_saphyr::Spanned;

pub type Rows = BTreeMap<String, Vec<Spanned<JsonObject>>>;
/// By table and column.
pub type Types = BTreeMap<String, BTreeMap<String, Spanned<String>>>;
/// By the client's table: a list of ids or rows, or `all`.
pub type Expected = BTreeMap<String, Spanned<Value>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TestFile {
    #[serde(default = "usual_sync_config")]
    pub sync_config: PathBuf,
    pub now: Option<Spanned<String>>,
    /// Each source's tags by its id, if there are several.
    #[serde(default)]
    sources: BTreeMap<String, Vec<String>>,
    #[serde(default)]
    pub types: Types,
    #[serde(default)]
    pub rows: Rows,
    pub tests: Vec<Spanned<Case>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Case {
    pub name: String,
    pub user: String,
    #[serde(default)]
    pub claims: JsonObject,
    #[serde(default)]
    pub parameters: JsonObject,
    #[serde(default)]
    pub subscriptions: Vec<Spanned<Subscription>>,
    pub now: Option<Spanned<String>>,
    /// Beside the file's.
    #[serde(default)]
    pub rows: Rows,
    #[serde(default)]
    pub sees: Expected,
    pub sees_only: Option<Expected>,
    #[serde(default)]
    pub never_sees: Expected,
    #[serde(default)]
    pub never_sees_columns: BTreeMap<String, Spanned<Vec<String>>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Subscription {
    pub stream: String,
    #[serde(default)]
    pub parameters: JsonObject,
}

fn usual_sync_config() -> PathBuf {
    "sync-config.yaml".into()
}

impl TestFile {
    pub fn parse(text: &str) -> Result<Self> {
        // Otherwise a country `no` or a column `y` would be a boolean.
        let options = serde_saphyr::options! { with_snippet: false, strict_booleans: true, reject_unsupported_tags: true };
        let file: Self = serde_saphyr::from_str_with_options(text, options)?;
        ensure!(!file.tests.is_empty(), "`tests` is empty");
        Ok(file)
    }

    pub fn layout(&self) -> Layout {
        Layout::new(&self.sources)
    }

    /// The position of the source that has a table of `rows` or `types`, and the rest of its name. With several, it starts with `ID/`.
    pub fn source_of<'t>(&self, table: &'t str) -> Result<(usize, &'t str)> {
        if self.sources.is_empty() {
            return Ok((0, table));
        }
        let found = table
            .split_once('/')
            .and_then(|(id, rest)| Some((self.sources.keys().position(|it| it == id)?, rest)));
        found.with_context(|| format!("write `{table}` as ID/TABLE, with an id from `sources`"))
    }

    /// A table's own name, with no source or schema.
    pub fn bare_name<'t>(&self, table: &'t str) -> &'t str {
        super::tables::schema_and_name(self.source_of(table).map_or(table, |it| it.1)).1
    }
}

pub fn at<T>(node: &Spanned<T>) -> String {
    format!("line {}", node.referenced.line())
}

/// A scalar as it is written, or else JSON.
pub fn text_of(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}
