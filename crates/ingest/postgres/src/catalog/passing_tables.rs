//! Notices a table that is created and dropped between two probes, and so is in no description.
//!
//! Its rows need not be in the stream either: it can be filled while it is unpublished or unlogged. But its dependency on
//! its schema leaves a [dead row](super::dead_rows). Temporary tables and indexes leave none that is counted.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::dead_rows::{self, IndexRange};
use crate::net::Row;
use crate::{Result, Source, Visibility};

const MEMBERS: IndexRange = IndexRange {
    catalog: "pg_depend",
    condition: "refclassid = 'pg_namespace'::regclass
                AND refobjid = ANY (ARRAY(SELECT oid FROM pg_namespace WHERE NOT starts_with(nspname, 'pg_')))",
};
/// The table's schema may have come and gone with it.
const SCHEMAS: IndexRange = IndexRange { catalog: "pg_namespace", condition: "oid > '0'" };
/// Every table has a row type. Temporary tables have one too, so these are counted only while the others cannot be trusted.
const TYPES: IndexRange = IndexRange { catalog: "pg_type", condition: "oid > '0'" };

/// A vacuum can remove just as many dead rows as are new. `VACUUM FULL` is not counted, but changes the file. The
/// counters rise only at a vacuum's end, before it gives up its lock. So the lock is looked for first.
const VACUUMS: &str = "
    SELECT count(*) FROM pg_locks
    WHERE relation = ANY ('{pg_depend,pg_namespace}'::regclass[]) AND mode = 'ShareUpdateExclusiveLock' AND granted
      AND database = (SELECT oid FROM pg_database WHERE datname = current_database());
    SELECT sum(pg_stat_get_vacuum_count(catalog) + pg_stat_get_autovacuum_count(catalog)
               + pg_relation_filenode(catalog)::int8)::int8
    FROM unnest('{pg_depend,pg_namespace}'::regclass[]) catalog";

/// A new table is locked until its transaction is visible, and only that transaction can see it.
const CREATORS: &str = "
    SELECT own.transactionid::text::int8 FROM pg_locks own
    WHERE own.locktype = 'transactionid' AND own.mode = 'ExclusiveLock' AND own.virtualtransaction IN (
        SELECT virtualtransaction FROM pg_locks
        WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock'
          AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))";

#[derive(Default)]
pub(super) struct PassingTables {
    /// `None` while nothing is watched.
    last: Option<Reading>,
    /// The transactions that may have been creating a table. Its row is counted already, and would be again once dropped.
    creators: BTreeSet<u32>,
    version: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Reading {
    dead_rows: [u64; 2],
    vacuums: i64,
    /// Present during a vacuum.
    dead_types: Option<[u64; 1]>,
}

impl Reading {
    pub async fn take(source: &Source) -> Result<Self> {
        let (dead_rows, vacuums) =
            futures::future::try_join(dead_rows::count(source, [MEMBERS, SCHEMAS]), source.query(VACUUMS))
                .await?;
        let number =
            |nth| vacuums.get(nth).filter(|_| dead_rows != [0, 0]).map_or(Ok(0), |row: &Row| row.get(0));
        let dead_types = if number(0)? > 0 { Some(dead_rows::count(source, [TYPES]).await?) } else { None };
        Ok(Self { dead_rows, vacuums: number(1)?, dead_types })
    }
}

impl PassingTables {
    /// A number that rises whenever a table may have passed, or the watch has just begun. `now` must have been taken after
    /// the snapshot of `visibility`.
    pub async fn version(
        &mut self,
        source: &Source,
        now: Option<Reading>,
        visibility: &Visibility,
    ) -> Result<u64> {
        let has_changed = std::mem::replace(&mut self.last, now) != now;
        if now.is_some() && (has_changed || self.creators.iter().any(|&xid| visibility.sees(xid))) {
            self.creators = source.query(CREATORS).await?.iter().map(|row| row.get(0)).try_collect()?;
            self.version += 1;
        }
        Ok(self.version)
    }
}
