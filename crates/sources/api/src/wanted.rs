//! The tables that sync configs read.

use std::collections::BTreeSet;

use crate::TableName;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Wanted {
    /// Whether or not they exist.
    pub names: BTreeSet<TableName>,
    pub wildcards: BTreeSet<Pattern>,
}

/// Either part may end in `%`, which stands for any text.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pattern {
    pub schema: String,
    pub table: String,
}

impl Wanted {
    pub fn contains(&self, name: &TableName) -> bool {
        let fits = |pattern: &str, name: &str| {
            pattern.strip_suffix('%').map_or(name == pattern, |prefix| name.starts_with(prefix))
        };
        self.names.contains(name)
            || self.wildcards.iter().any(|it| fits(&it.schema, &name.schema) && fits(&it.table, &name.name))
    }
}
