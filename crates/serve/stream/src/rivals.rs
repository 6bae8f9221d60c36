//! When a partial checkpoint would leave a tablet with the wrong query's row.
//!
//! Of a row that several queries give, a client shows the copy with the highest op id, which is the last query's. But at a
//! partial checkpoint it looks only at the urgent buckets, and later only at rows that have new ops. So an urgent bucket's copy
//! would replace, for good, one that the client already has from a less urgent bucket.

use bucketsync_rules::{Plan, TablePattern};
use bucketsync_store::TabletPosition;

use crate::buckets::Buckets;

/// The queries that may give a row which another query gives in another form.
pub(crate) struct Rivals(Vec<Query>);

#[derive(Clone)]
struct Query {
    /// Of its buckets' names.
    prefix: String,
    order: usize,
    table: TablePattern,
    alias: Option<String>,
    columns: u64,
}

impl Query {
    /// One definition's queries can be rivals too, since each of its buckets has a priority of its own.
    fn is_rival_of(&self, other: &Self) -> bool {
        self.columns != other.columns
            && may_be_equal(&self.table.schema, &other.table.schema)
            && may_be_equal(&self.table.table, &other.table.table)
            && may_be_equal(self.clients_table(), other.clients_table())
    }

    fn clients_table(&self) -> &str {
        self.alias.as_ref().unwrap_or(&self.table.table)
    }
}

/// For two names, either of which may end in the wildcard `%`.
fn may_be_equal(a: &str, b: &str) -> bool {
    let covers = |a: &str, b: &str| a.strip_suffix('%').is_some_and(|start| b.starts_with(start));
    a == b || covers(a, b) || covers(b, a)
}

impl Rivals {
    /// `prefixes` has one for each definition.
    pub fn new(plan: &Plan, prefixes: &[String]) -> Self {
        let all = plan.definitions().iter().zip(prefixes).flat_map(|(definition, prefix)| {
            definition.synced_queries().map(|it| Query {
                prefix: prefix.clone(),
                order: it.order,
                table: it.table.clone(),
                alias: it.alias.map(str::to_owned),
                columns: it.columns,
            })
        });
        let all = Vec::from_iter(all);
        Self(all.iter().filter(|query| all.iter().any(|other| query.is_rival_of(other))).cloned().collect())
    }

    /// Whether the tablet may be told that this priority is complete. Nothing says which of its ops a client has yet to apply, so
    /// each urgent bucket counts.
    pub fn allow_partial(&self, buckets: &Buckets, priority: u8) -> bool {
        let is_urgent = |query: &&Query| buckets.with_prefix(&query.prefix).any(|it| it.priority <= priority);
        let is_left_out = |query: &&Query| {
            buckets
                .with_prefix(&query.prefix)
                .any(|it| it.priority > priority && it.position != TabletPosition::EMPTY)
        };
        let left_out = Vec::from_iter(self.0.iter().filter(is_left_out));
        let is_overridden =
            |query: &&Query| left_out.iter().any(|it| it.order > query.order && it.is_rival_of(query));
        !self.0.iter().filter(is_overridden).any(|query| is_urgent(&query))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
