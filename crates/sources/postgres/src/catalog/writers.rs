//! The open transactions that Postgres may decode by an earlier catalog than the one that has been described.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use postgres_protocol::escape::escape_literal;
use serde::Deserialize;

use crate::{Error, Oid, Result, Source};

/// See the fields of [`Publication`](crate::Publication).
pub(super) struct Writers {
    pub decoding_version: i64,
    pub by_transaction: BTreeMap<u32, BTreeSet<Oid>>,
}

#[derive(Deserialize)]
struct WritersRow {
    decoding_version: i64,
    transactions: Vec<(u32, BTreeSet<Oid>)>,
}

/// A write takes one of these two locks, and keeps it until its transaction is visible, even if that is prepared. A
/// transaction with no id has written nothing yet. Its savepoints have ids too, which are younger than its own.
const WRITERS: &str = "
    SELECT hash_array_extended(ARRAY(SELECT version FROM (
               SELECT xmin::text FROM pg_publication
               UNION ALL SELECT $salt
               UNION ALL SELECT xmin::text FROM pg_publication_rel $schemas
               UNION ALL SELECT xmin::text FROM pg_enum
               UNION ALL SELECT xmin::text FROM pg_attribute WHERE attrelid = ANY ($composites) AND attnum > 0
               UNION ALL SELECT xmin::text FROM pg_class WHERE relkind = 'p' AND relpersistence <> 't'
           ) versions (version) ORDER BY version COLLATE \"C\"), 0) AS decoding_version,
           (SELECT coalesce(json_agg(json_build_array(xid, relations)), '[]') FROM (
                SELECT (array_agg(transactionid::text::int8 ORDER BY age(transactionid) DESC)
                            FILTER (WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'))[1] AS xid,
                       array_agg(relation::int8) FILTER (WHERE locktype = 'relation'
                            AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')
                            AND database = (SELECT oid FROM pg_database WHERE datname = current_database())) AS relations
                FROM pg_locks WHERE granted GROUP BY virtualtransaction) open
            WHERE xid IS NOT NULL AND relations IS NOT NULL) AS transactions";

impl Writers {
    /// The locks are read after the statement's snapshot is taken, and so after all the DDL that its version covers.
    /// The version also changes with `salt`, which stands for what the statement does not read.
    pub async fn load(source: &Source, composites: &[Oid], salt: &str) -> Result<Self> {
        let has_schemas = source.version >= 15_00_00;
        let schemas =
            if has_schemas { "UNION ALL SELECT xmin::text FROM pg_publication_namespace" } else { "" };
        let composites = format!("'{{{}}}'::oid[]", composites.iter().join(","));
        let sql = WRITERS
            .replace("$schemas", schemas)
            .replace("$composites", &composites)
            .replace("$salt", &escape_literal(salt));
        let row = source.query_as::<WritersRow>(&sql).await?.pop();
        let row = row.ok_or_else(|| Error::protocol("a query gave no row"))?;
        Ok(Self {
            decoding_version: row.decoding_version,
            by_transaction: row.transactions.into_iter().collect(),
        })
    }
}
