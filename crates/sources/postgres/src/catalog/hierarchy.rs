//! Notices a table that joins a parent and is dropped between two probes, which leaves no row in the catalog.
//!
//! Whatever gives a table a partition or a child, or takes one away, tells every session to forget what it knows of that
//! table. A session then parses again each prepared statement that mentions it, even as a mere `regclass` constant, which
//! takes no lock. The constant `'now'` is evaluated by the parser, so it shows when that last happened.

use itertools::Itertools;
use tokio_postgres::Statement;

use crate::{Oid, Result, Source};

#[derive(Default)]
pub(super) struct Hierarchies {
    parents: Vec<Oid>,
    /// `None` if there are no parents.
    statement: Option<Statement>,
    parsed_at: String,
    version: u64,
}

impl Hierarchies {
    /// Nothing is known of other parents before now, so they make a new version.
    pub async fn watch(&mut self, source: &Source, parents: &[Oid]) -> Result<()> {
        if self.parents != parents {
            let mentions = parents.iter().map(|oid| format!("'{oid}'::regclass")).join(",");
            let sql = format!("SELECT 'now'::timestamptz::text, ARRAY[{mentions}] IS NULL");
            self.statement = if parents.is_empty() { None } else { Some(source.client.prepare(&sql).await?) };
            self.parents = parents.to_vec();
            self.version += 1;
        }
        Ok(())
    }

    /// See [`CatalogVersion::passing_tables`](crate::CatalogVersion). A table is dropped only after the notice of its joining
    /// has gone out, so this covers every drop that an earlier statement's snapshot saw.
    pub async fn version(&mut self, source: &Source) -> Result<u64> {
        if let Some(statement) = &self.statement {
            let parsed_at: String = source.client.query_one(statement, &[]).await?.try_get(0)?;
            self.version += u64::from(parsed_at != self.parsed_at);
            self.parsed_at = parsed_at;
        }
        Ok(self.version)
    }
}
