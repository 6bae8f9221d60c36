//! A cheap way to learn that a description still holds, and as of which commits.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::{Duration, Instant};

use futures::future::OptionFuture;
use tokio_postgres::Statement;

use super::hierarchy::Hierarchies;
use super::passing_tables::{self, PassingTables};
use super::{CatalogReader, named_objects, unsettled};
use crate::standbys::WalEnd;
use crate::standbys::senders::{self, Senders};
use crate::{CatalogScope, CatalogVersion, Error, Lsn, Result, Source, Visibility, net};

/// The hash is of the `xmin` of every catalog row that `describe.sql` and `types.rs` read, bar those that cannot
/// change. A row that is written brings an `xmin` that was not there before, and one that is deleted takes one away.
const PROBE: &str = "
    SELECT hash_array_extended(ARRAY(
               SELECT xmin FROM pg_class WHERE relkind IN ('r', 'p', 'f', 'v', 'm') AND relpersistence <> 't'
               UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid = ANY ($1) AND attnum > 0
               UNION ALL SELECT xmin FROM pg_index WHERE indrelid = ANY ($1)
               UNION ALL SELECT xmin FROM pg_inherits
               UNION ALL SELECT xmin FROM pg_namespace
               UNION ALL SELECT xmin FROM pg_enum
               UNION ALL SELECT xmin FROM pg_publication
               UNION ALL SELECT xmin FROM pg_publication_rel $schemas
               UNION ALL SELECT writer FROM ($unsettled) edits), 0),
           pg_snapshot_xmax(pg_current_snapshot())::text::int8,
           ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::text::int8),
           extract(epoch FROM clock_timestamp() - statement_timestamp())::float8,
           current_setting('synchronous_standby_names'), current_setting('lc_monetary'),
           (pg_current_wal_insert_lsn() - '0/0')::int8,
           age('3'::xid)";

/// Planning would take longer than the query, and rows that came in another order would look like a change.
const SETTINGS: &str = "SET plan_cache_mode = force_generic_plan; SET jit = off;
                        SET synchronize_seqscans = off; SET max_parallel_workers_per_gather = 0";

/// A prepared query on a [`Source`]'s connection. It waits for no lock on a table of the application's.
pub struct CatalogProbe {
    source: Source,
    statement: Statement,
    hierarchies: Hierarchies,
    passing_tables: PassingTables,
    senders: Senders,
    /// As of the last version.
    pub(crate) standby_names: String,
    pub(crate) wal_end: WalEnd,
    pub(crate) standbys: senders::Reading,
}

impl Source {
    pub async fn catalog_probe(&self) -> Result<CatalogProbe> {
        let has_schemas = self.version >= 15_00_00;
        let schemas = if has_schemas { "UNION ALL SELECT xmin FROM pg_publication_namespace" } else { "" };
        let unsettled = unsettled::edits(self.version, "c.oid = ANY ($1)");
        let sql = PROBE.replace("$schemas", schemas).replace("$unsettled", &unsettled);
        let prepare = net::within(self.timeout, async { Ok(self.client.prepare(&sql).await?) });
        let senders = net::within(self.timeout, Senders::prepare(self));
        let (_, statement, senders) = tokio::try_join!(self.query(SETTINGS), prepare, senders)?;
        let (hierarchies, passing_tables, standby_names, wal_end, standbys) = Default::default();
        Ok(CatalogProbe {
            source: self.clone(),
            statement,
            hierarchies,
            passing_tables,
            standby_names,
            wal_end,
            senders,
            standbys,
        })
    }
}

impl CatalogProbe {
    /// Covers `scope`, and whatever else could change the last description of `catalog`.
    pub async fn version(
        &mut self,
        scope: &CatalogScope,
        catalog: &mut CatalogReader,
    ) -> Result<CatalogVersion> {
        let Self {
            source,
            statement,
            hierarchies,
            passing_tables,
            senders,
            standby_names,
            wal_end,
            standbys,
        } = self;
        let listed = catalog.objects(scope.has_transient_objects);
        let queries = async {
            hierarchies.watch(source, catalog.hierarchies()).await?;
            let probe = async {
                Ok((source.client.query_one(statement, &[&&*scope.relations]).await?, Instant::now()))
            };
            let dead_tables = scope.has_open_names.then(|| passing_tables::Reading::take(source));
            let dead_tables = async { OptionFuture::from(dead_tables).await.transpose() };
            // They share a round trip, and are sent in this order.
            futures::future::try_join5(
                probe,
                hierarchies.version(source),
                dead_tables,
                catalog.count_dead_entries(),
                named_objects::version(source, listed.keys().copied(), scope.has_transient_objects),
            )
            .await
        };
        let (((row, probed_at), hierarchy, dead_tables, dead_entries, objects), reading) =
            net::within(source.timeout, futures::future::try_join(queries, senders.read(source))).await?;
        let money_locale: &str = row.try_get(5)?;
        if source.money_locale.get().is_some_and(|streamed| streamed != money_locale) {
            return Err(Error::Connection("lc_monetary has changed, so the stream starts again".into()));
        }
        *standbys = reading;
        // The server began on the other statements as soon as it had answered the first.
        let cost = Duration::try_from_secs_f64(row.try_get(3)?).unwrap_or_default() + probed_at.elapsed();
        // An age is counted from the next id, and asking for that one would use it up.
        let next_transaction = (row.try_get::<_, i32>(7)? as u32).wrapping_add(3);
        let position = Lsn(row.try_get::<_, i64>(6)? as u64);
        (*standby_names, *wal_end) = (row.try_get(4)?, WalEnd { position, next_transaction });
        // The stream gives transaction ids without their epoch.
        let running = row.try_get::<_, Vec<i64>>(2)?.into_iter().map(|xid| xid as u32).collect();
        let visibility = Visibility::new(row.try_get::<_, i64>(1)? as u32, running);
        let passing_tables = hierarchy + passing_tables.version(source, dead_tables, &visibility).await?;
        let passing_entries = catalog.passing_entries(dead_entries, &visibility).await?;
        // The last description may have listed an object or an edit that came after one probe and went before the next.
        let objects = (objects, listed, catalog.editors());
        let parts = (row.try_get::<_, i64>(0)?, money_locale, passing_tables, passing_entries, objects);
        Ok(CatalogVersion {
            fingerprint: BuildHasherDefault::<DefaultHasher>::default().hash_one(parts) as i64,
            passing_tables,
            visibility,
            replicated: Lsn::MAX,
            cost,
        })
    }
}
