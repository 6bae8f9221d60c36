//! The tables that sync configs read.

use std::collections::BTreeSet;

use crate::TableName;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Wanted {
    /// Whether or not they exist.
    pub names: BTreeSet<TableName>,
    pub wildcards: BTreeSet<Pattern>,
}

/// The tables of one schema whose names start so.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pattern {
    pub schema: String,
    pub prefix: String,
}

impl Wanted {
    pub fn contains(&self, name: &TableName) -> bool {
        self.names.contains(name)
            || self.wildcards.iter().any(|it| it.schema == name.schema && name.name.starts_with(&it.prefix))
    }
}
