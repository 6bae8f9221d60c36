//! Notices a table that is created and dropped between two probes, and so is in no description.
//!
//! Its rows need not be in the stream either: it can be filled while it is unpublished or unlogged. But its dependency on
//! its schema leaves a [dead row](super::dead_rows). Temporary tables and indexes leave none that is counted.
//!
//! A vacuum can remove just as many dead rows as are new, and one that is cancelled leaves no trace. So the rows that it could
//! remove are taken out of the count. Once others may have become removable, any dead type stands for a passing table.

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
/// Every table has a row type. Temporary tables have one too, so these matter only while the others cannot be trusted.
const TYPES: IndexRange = IndexRange { catalog: "pg_type", condition: "oid >= '16384'" };

/// `VACUUM FULL` is not counted, but changes the file. The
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

/// The oldest transaction id that a slot keeps, and any older one that a session does. Then the open transactions and savepoints.
const KEEPERS: &str = "
    WITH slots(id) AS (SELECT unnest(ARRAY[xmin, catalog_xmin]) FROM pg_replication_slots)
    SELECT id::text::int8, 0 FROM (
        TABLE slots UNION ALL SELECT transaction FROM pg_prepared_xacts
        UNION ALL SELECT unnest(ARRAY[backend_xid, backend_xmin]) FROM pg_stat_activity WHERE pid <> pg_backend_pid()) kept
    WHERE age(id) >= (SELECT coalesce(max(age(id)), 0) FROM slots)
    UNION ALL SELECT transactionid::text::int8, 1 FROM pg_locks WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'";

#[derive(Default)]
pub(super) struct PassingTables {
    /// `None` while nothing is watched.
    last: Option<Reading>,
    /// The transactions that may have been creating a table. Its row is counted already, and would be again once dropped.
    creators: BTreeSet<u32>,
    /// Until one of these goes, no vacuum can remove a row that is counted.
    keepers: Keepers,
    version: u64,
}

#[derive(Default)]
struct Keepers {
    /// Of deleted rows.
    horizon: BTreeSet<u32>,
    /// Of uncommitted ones.
    open: BTreeSet<u32>,
}

impl Keepers {
    async fn read(source: &Source) -> Result<Self> {
        let mut keepers = Self::default();
        for row in source.query(KEEPERS).await? {
            let kind = if row.get::<u32>(1)? == 0 { &mut keepers.horizon } else { &mut keepers.open };
            kind.insert(row.get(0)?);
        }
        Ok(keepers)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Reading {
    counts: Counts,
    dead_types: u64,
}

/// All zero if there are no dead rows.
#[derive(Clone, Copy, Default, PartialEq)]
struct Counts {
    dead_rows: [u64; 2],
    vacuums: i64,
    is_vacuuming: bool,
}

impl Reading {
    pub async fn take(source: &Source) -> Result<Self> {
        let dead_rows = dead_rows::count(source, [MEMBERS, SCHEMAS, TYPES]);
        let ([members, schemas, dead_types], vacuums) =
            futures::future::try_join(dead_rows, source.query(VACUUMS)).await?;
        let number =
            |nth| vacuums.get(nth).filter(|_| members + schemas > 0).map_or(Ok(0), |row: &Row| row.get(0));
        let counts =
            Counts { dead_rows: [members, schemas], vacuums: number(1)?, is_vacuuming: number(0)? > 0 };
        Ok(Self { counts, dead_types })
    }

    fn has_dead_rows(&self) -> bool {
        self.counts != Counts::default()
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
        let (last, Some(mut now)) = (self.last.take(), now) else { return Ok(self.version) };
        let has_changed = last.is_none_or(|last| last.counts != now.counts);
        let has_other_types = last.is_some_and(|last| last.dead_types != now.dead_types);
        if has_changed
            || self.creators.iter().any(|&xid| visibility.sees(xid))
            || has_other_types && self.may_have_lost_rows(source, now).await?
        {
            // A table can pass unnoticed while rows are forgotten, so that is done only before a new version.
            if now.has_dead_rows() {
                now = self.forget_removable_rows(source, now, has_changed).await?;
            }
            self.creators = source.query(CREATORS).await?.iter().map(|row| row.get(0)).try_collect()?;
            self.version += 1;
        }
        self.last = Some(now);
        Ok(self.version)
    }

    async fn may_have_lost_rows(&self, source: &Source, now: Reading) -> Result<bool> {
        if !now.has_dead_rows() || now.counts.is_vacuuming {
            return Ok(now.counts.is_vacuuming);
        }
        let Keepers { horizon, open } = Keepers::read(source).await?;
        Ok(!self.keepers.horizon.is_subset(&horizon) || !self.keepers.open.is_subset(&open))
    }

    /// Only a transaction that was open when the count changed can have a row in it. To wait for later ones too would give
    /// a busy database a new version at every temporary table.
    async fn forget_removable_rows(
        &mut self,
        source: &Source,
        before: Reading,
        has_changed: bool,
    ) -> Result<Reading> {
        let Keepers { horizon, open } = Keepers::read(source).await?;
        dead_rows::forget_expired(source, MEMBERS).await?;
        dead_rows::forget_expired(source, SCHEMAS).await?;
        let after = Reading::take(source).await?;
        let open = match has_changed || after.counts != before.counts {
            true => &open | &Keepers::read(source).await?.open,
            false => &open & &self.keepers.open,
        };
        self.keepers = Keepers { horizon, open };
        Ok(after)
    }
}
