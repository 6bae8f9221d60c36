//! Faults of the source that keep some rows from tablets until an operator acts.
//!
//! They are part of the replicated state, so a new leader shows the same ones. Each kind has a metric and an
//! alert, and any problem makes `verify` fail.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    /// The source belongs to another cluster, or is not the one that the log came from.
    SourceIdentity,
    /// Tablets that read a definition get no checkpoint.
    HeldDefinition,
    /// A query reads a table that does not exist or is not wholly published, or a column that has gone or been renamed.
    MissingTable,
    /// A row is missing from a bucket, because it is too large or a query fails on it.
    LeftOutRow,
    /// A tenant's move cannot end, and its readers get no checkpoint.
    MovingTenant,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    pub kind: ProblemKind,
    /// What is wrong and how to mend it, in words that stand alone.
    pub message: String,
    /// How many definitions, tables or rows it stands for.
    pub count: u64,
    /// The id of the source that reported it, unless that is the first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
}

impl Problem {
    pub fn new(kind: ProblemKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into(), count: 1, source: None }
    }
}
