//! Compiles a sync config, and decides which buckets hold a row and which a user may read.
#![allow(unused, clippy::todo)]

use std::fmt;
use std::ops::Range;

use bucketsync_model::{Fingerprint, Value};
use serde::Serialize;

pub type JsonObject = serde_json::Map<String, serde_json::Value>;

/// A compiled sync config. Immutable, `Send` and `Sync`.
#[derive(Debug)]
pub struct Plan {}

impl Plan {
    pub fn compile(config: &str) -> Result<Self, Diagnostics> {
        todo!()
    }

    pub fn warnings(&self) -> &[Diagnostic] {
        todo!()
    }

    pub fn value_options(&self) -> ValueOptions {
        todo!()
    }

    /// No two have the same fingerprint. A "definition index" is a position in this list.
    pub fn definitions(&self) -> &[Definition] {
        todo!()
    }

    /// Prepares to evaluate rows of one table, whose values will come in the order of `columns`.
    pub fn bind(&self, schema: &str, table: &str, columns: &[impl AsRef<str>]) -> BoundTable {
        todo!()
    }

    /// As [`Plan::bind`], for only the definition indexes that `wanted` accepts.
    pub fn bind_only(
        &self,
        schema: &str,
        table: &str,
        columns: &[impl AsRef<str>],
        wanted: impl Fn(usize) -> bool,
    ) -> BoundTable {
        todo!()
    }

    /// Keeps what the plan needs from one request. A bad subscription gets an error in [`Querier::streams`].
    pub fn querier(
        &self,
        claims: &JsonObject,
        parameters: Option<&JsonObject>,
        include_defaults: bool,
        subscriptions: &[Subscription],
    ) -> Querier {
        todo!()
    }
}

/// How Postgres values are to be mapped before rules see them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize)]
pub struct ValueOptions {
    pub timestamps_iso8601: bool,
    /// `timestamp_max_precision` as digits after the second: 0, 3, 6 or 9. `None` if the config has no such key.
    pub max_subsecond_digits: Option<u8>,
    pub custom_postgres_types: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum DefinitionKind {
    /// Its buckets go to tablets.
    Data,
    /// Its buckets are read by the server, through [`Querier::resolve`].
    Lookup,
}

/// A family of buckets that differ only in their parameters.
#[derive(Clone, Debug)]
pub struct Definition {
    /// For people. It holds only ASCII letters, digits, `_`, `-` and `.`, and is not part of the fingerprint.
    pub name: String,
    pub kind: DefinitionKind,
    pub fingerprint: Fingerprint,
    pub tables: Vec<TablePattern>,
}

/// The tables that a query reads. A name that ends in `%` stands for all that start with the rest.
#[derive(Clone, Debug)]
pub struct TablePattern {
    pub schema: String,
    pub table: String,
    pub place: Place,
}

impl TablePattern {
    pub fn matches(&self, schema: &str, table: &str) -> bool {
        todo!()
    }

    pub fn is_wildcard(&self) -> bool {
        todo!()
    }
}

impl fmt::Display for TablePattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.schema, self.table)
    }
}

/// The queries that read one table, bound to its columns. Owns all that it needs; `Send` and `Sync`.
#[derive(Debug)]
pub struct BoundTable {}

impl BoundTable {
    /// Whether no query reads the table.
    pub fn is_empty(&self) -> bool {
        todo!()
    }

    /// The indexes of the definitions that read the table, rising.
    pub fn definitions(&self) -> &[usize] {
        todo!()
    }

    /// One flag for each column. A column that is not read may be given as NULL.
    pub fn reads(&self) -> &[bool] {
        todo!()
    }

    /// Columns that queries name and the table lacks. They evaluate as NULL.
    pub fn missing_columns(&self) -> &[MissingColumn] {
        todo!()
    }

    /// Gives `sink` each output of the row, in an order that depends only on the row and the plan.
    ///
    /// A query that fails on the row yields nothing; the others still do, and the first failure is returned.
    pub fn evaluate(
        &self,
        row: &[Value],
        scratch: &mut Scratch,
        sink: impl FnMut(Output<'_>),
    ) -> Result<(), EvalError> {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MissingColumn {
    pub name: String,
    pub place: Place,
}

/// Buffers that one thread reuses from row to row, with any [`BoundTable`].
#[derive(Debug, Default)]
pub struct Scratch {}

/// A row in a bucket. Among one source row's outputs, all fields but `data` together are unique.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Output<'a> {
    pub definition: usize,
    /// A canonical JSON array: the end of the bucket's name.
    pub parameters: &'a str,
    /// Empty for a lookup.
    pub object_type: &'a str,
    /// Empty for a lookup.
    pub object_id: &'a str,
    /// Numbers this row's outputs that agree in all the fields above. Nearly always 0.
    pub discriminator: u32,
    /// Valid JSON: an object for data, an array for a lookup.
    pub data: &'a str,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot evaluate `{expression}`: {reason}")]
pub struct EvalError {
    pub expression: String,
    pub reason: String,
}

/// One entry of a request's `streams.subscriptions`.
#[derive(Clone, Copy, Debug)]
pub struct Subscription<'a> {
    pub stream: &'a str,
    pub parameters: Option<&'a JsonObject>,
    pub override_priority: Option<u32>,
}

/// What one tablet asked for. Only meaningful with the plan that made it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Querier {}

impl Querier {
    /// The checkpoint's `streams` list.
    pub fn streams<'a>(&'a self, plan: &'a Plan) -> Vec<StreamStatus<'a>> {
        todo!()
    }

    /// The tablet's buckets, each once, sorted by definition and parameters.
    ///
    /// `lookup(definition, key, visit)` calls `visit` with the `data` of each live row in that lookup bucket.
    /// It is asked for each bucket at most once a call. Giving no rows only ever shrinks the result.
    pub fn resolve(
        &self,
        plan: &Plan,
        limits: Limits,
        lookup: impl FnMut(usize, &str, &mut dyn FnMut(&str)),
    ) -> Result<Vec<Bucket>, LimitError> {
        todo!()
    }

    /// As [`Querier::resolve`], with one reason for each bucket and subscription.
    pub fn explain(
        &self,
        plan: &Plan,
        limits: Limits,
        lookup: impl FnMut(usize, &str, &mut dyn FnMut(&str)),
    ) -> Result<Vec<Explanation>, LimitError> {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StreamStatus<'a> {
    pub name: &'a str,
    pub is_default: bool,
    pub errors: Vec<SubscriptionError<'a>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct SubscriptionError<'a> {
    /// An index into the request's subscriptions, or `None` for the default subscription.
    pub subscription: Option<u32>,
    pub message: &'a str,
}

/// Why a tablet has a bucket. Serializes as the protocol's `{"default":0}` or `{"sub":0}`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Reference {
    /// An index into [`Querier::streams`].
    Default(u32),
    /// An index into the request's subscriptions.
    Sub(u32),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bucket {
    pub definition: usize,
    /// A canonical JSON array: the end of the bucket's name.
    pub parameters: String,
    /// The lowest of its subscriptions' priorities.
    pub priority: u32,
    pub references: Vec<Reference>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Explanation {
    pub definition: usize,
    pub parameters: String,
    pub priority: u32,
    pub stream: String,
    pub reference: Reference,
    /// The query that grants the bucket, and its line in the config.
    pub query: String,
    pub line: usize,
    /// The lookup rows that led to it, first to last.
    pub lookups: Vec<LookupRow>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LookupRow {
    pub definition: usize,
    pub key: String,
    pub row: String,
}

/// What one tablet may cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Distinct buckets.
    pub buckets: usize,
    /// Distinct lookup keys, and distinct rows under any one of them.
    pub lookup_results: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { buckets: 10_000, lookup_results: 10_000 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("stream `{stream}` takes this user over the limit of {limit} {what}")]
pub struct LimitError {
    pub stream: String,
    pub limit: usize,
    pub what: &'static str,
}

/// A stretch of the config's text. Lines and columns count from 1, and columns count characters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Place {
    pub line: usize,
    pub column: usize,
    #[serde(skip)]
    pub bytes: Range<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Severity {
    Error,
    Warning,
}

/// `Display` gives one line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Diagnostic {
    pub severity: Severity,
    pub message: String,
    pub fix: String,
    pub place: Place,
}

impl Diagnostic {
    /// Shows the lines of `config` that it is about, under the file name `path`.
    pub fn render(&self, config: &str, path: &str, color: bool) -> String {
        todo!()
    }
}

impl fmt::Display for Diagnostic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        todo!()
    }
}

/// Why a config was refused: at least one error, and any warnings. `Display` gives one line for each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Diagnostics(pub Vec<Diagnostic>);

impl Diagnostics {
    pub fn render(&self, config: &str, path: &str, color: bool) -> String {
        todo!()
    }
}

impl fmt::Display for Diagnostics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        todo!()
    }
}

impl std::error::Error for Diagnostics {}
