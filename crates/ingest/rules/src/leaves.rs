//! What a query can read: tables, the fields of a row, and the documents of a request.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use bucketsync_model::DEFAULT_TAG;

use crate::diagnostic::Place;
use crate::source_types::SourceTable;

/// The tables that a query reads. A name that ends in `%` stands for all that start with the rest.
#[derive(Clone, Debug)]
pub struct TablePattern {
    pub tag: Tag,
    pub schema: String,
    pub table: String,
    pub place: Place,
    /// The fields whose absence from a document is meant, and so is read as NULL.
    pub optional_fields: BTreeSet<String>,
}

/// Which sources a table is read from.
#[derive(Clone, Debug)]
pub struct Tag {
    pub name: String,
    /// The config gives another tag than `default`, and was compiled for one connection.
    pub(crate) is_ignored: bool,
    /// The plan is [one source's](crate::Plan::of_source), and that source lacks the tag.
    pub(crate) is_foreign: bool,
    /// The column that names a row's tenant, if the config has `tenants` and this is the shards' tag.
    pub(crate) tenant_column: Option<Arc<String>>,
}

impl TablePattern {
    /// Equal for two patterns that are written alike.
    pub(crate) fn name(&self) -> (&str, &str, &str) {
        (&self.tag.name, &self.schema, &self.table)
    }

    /// What goes before the schema, in messages and fingerprints.
    pub(crate) fn tag_prefix(&self) -> String {
        if self.tag.name == DEFAULT_TAG { String::new() } else { format!("{}.", self.tag.name) }
    }

    pub(crate) fn reads(&self, table: &SourceTable) -> bool {
        let has_tag = table.tag.as_ref().map_or(!self.tag.is_foreign, |it| *it == self.tag.name);
        has_tag && fits(&self.schema, &table.schema) && fits(&self.table, &table.name)
    }

    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        self.matches(&other.schema, &other.table) || other.matches(&self.schema, &self.table)
    }

    pub fn matches(&self, schema: &str, table: &str) -> bool {
        !self.tag.is_foreign && fits(&self.schema, schema) && fits(&self.table, table)
    }

    pub fn is_wildcard(&self) -> bool {
        self.schema.ends_with('%') || self.table.ends_with('%')
    }

    /// What the wildcard stands for in the name of a table that matches.
    pub(crate) fn suffix<'a>(&self, table: &'a str) -> &'a str {
        self.table.strip_suffix('%').and_then(|prefix| table.strip_prefix(prefix)).unwrap_or_default()
    }
}

pub fn fits(pattern: &str, name: &str) -> bool {
    pattern.strip_suffix('%').map_or(name == pattern, |prefix| name.starts_with(prefix))
}

impl fmt::Display for TablePattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}.{}", self.tag_prefix(), self.schema, self.table)
    }
}

/// What an expression can read from a row.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Field {
    Column(String),
    /// The current element of this one of [`Selection::expansions`].
    Element(usize),
    Schema,
    TableName,
    TableSuffix,
    /// The id of the row's source. Only `same_shard` reads it.
    Shard,
}

pub(crate) struct Quoted<'a>(pub &'a str);

impl fmt::Display for Quoted<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\"", self.0.replace('"', "\"\""))
    }
}

impl fmt::Display for Field {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Column(name) => Quoted(name).fmt(f),
            Self::Element(index) => write!(f, "element{index}"),
            Self::Schema => f.write_str("schema()"),
            Self::TableName => f.write_str("table_name()"),
            Self::TableSuffix => f.write_str("table_suffix()"),
            Self::Shard => f.write_str("shard()"),
        }
    }
}

/// A JSON object that comes with a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Document {
    Claims,
    Connection,
    Subscription,
}

impl fmt::Display for Document {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Claims => "auth.parameters()",
            Self::Connection => "connection.parameters()",
            Self::Subscription => "subscription.parameters()",
        })
    }
}
