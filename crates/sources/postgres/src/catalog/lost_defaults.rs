//! Finds the row filters that some releases of Postgres 15 and 16 misapply.
//!
//! Under `REPLICA IDENTITY FULL`, they give an old row NULL for a column that was added with a default after the row was
//! written. A filter that reads the column then drops the row's delete, and nothing in the stream shows that.

use std::collections::BTreeSet;

use crate::{Oid, Result, Source};

/// Mended in the releases of February 2024.
pub(super) fn affects(server_version: u32) -> bool {
    matches!(server_version, 15_00_00..15_00_06 | 16_00_00..16_00_02)
}

/// The tables whose filter in this publication reads such a column, of their own or of a partition.
pub(super) async fn misfiltered(source: &Source, publication: Oid) -> Result<BTreeSet<Oid>> {
    if !affects(source.version) {
        return Ok(BTreeSet::new());
    }
    let sql = format!(
        "WITH RECURSIVE reads (filtered, relation, name) AS (
             SELECT prrelid, prrelid, attname FROM pg_publication_rel JOIN pg_attribute ON attrelid = prrelid
             WHERE prpubid = {publication} AND strpos(prqual::text, ':varattno ' || attnum || ' ') > 0
             UNION ALL
             SELECT filtered, inhrelid, name FROM reads JOIN pg_inherits ON inhparent = relation
             JOIN pg_class c ON c.oid = inhrelid AND relispartition)
         SELECT filtered FROM reads JOIN pg_class c ON c.oid = relation AND relreplident = 'f'
         JOIN pg_attribute ON attrelid = relation AND attname = name AND atthasmissing"
    );
    source.query(&sql).await?.iter().map(|row| row.get(0)).collect()
}

#[cfg(test)]
mod tests {
    use bucketsync_testkit::Postgres;

    use crate::{ConnectOptions, Exclusion, Severity, Source, SslMode};

    #[tokio::test]
    async fn a_table_whose_deletes_would_be_dropped_is_not_synced_until_it_is_rewritten() {
        let postgres = Postgres::start().unwrap();
        let options = ConnectOptions {
            ssl_mode: SslMode::Disable,
            ..ConnectOptions::from_uri(&postgres.url()).unwrap()
        };
        let source = Source::connect(&options).await.unwrap();
        if source.version < 15_00_00 {
            return;
        }
        let schema = "
            CREATE TABLE plain (id int); CREATE TABLE other_filter (id int);
            CREATE TABLE root (id int) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF root DEFAULT;
            SELECT format('ALTER TABLE %s REPLICA IDENTITY FULL', it) FROM unnest('{plain,other_filter,root,leaf}'::text[]) it \\gexec
            SELECT format('ALTER TABLE %s ADD synced bool DEFAULT true', it) FROM unnest('{plain,other_filter,root}'::text[]) it \\gexec
            CREATE PUBLICATION p FOR TABLE plain WHERE (synced), other_filter WHERE (id > 0), root WHERE (synced)
            WITH (publish_via_partition_root)";
        postgres.sql(schema).unwrap();
        let excluded = async |version| {
            let mut source = source.clone();
            source.version = version;
            let unpublished = source.describe("p").await.unwrap().unwrap().unpublished.into_iter();
            unpublished
                .filter(|it| it.exclusion == Exclusion::Misfiltered)
                .map(|it| it.name.name)
                .collect::<Vec<_>>()
        };
        assert_eq!(excluded(15_00_05).await, ["plain", "root"]);
        let mut old = source.clone();
        old.version = 15_00_05;
        let refusal = &old.validate("p", &|it| it.name == "plain").await.unwrap()[0];
        assert!(
            refusal.severity == Severity::Error && refusal.problem.contains("drops deletes"),
            "{refusal:?}"
        );
        assert!(excluded(15_00_06).await.is_empty());
        postgres.sql("VACUUM FULL plain, root").unwrap();
        assert!(excluded(15_00_05).await.is_empty());
    }
}
