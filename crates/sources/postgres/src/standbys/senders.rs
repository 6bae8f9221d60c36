//! Reads how far each connected standby has got.

use std::collections::BTreeMap;

use tokio_postgres::Statement;

use crate::{Lsn, Result, Source};

/// Without `pg_read_all_stats`, a sender shows only its pid. But any role may read a physical slot, which follows its standby's
/// flushes. `pg_stat_replication` would copy the state of every session each time.
const POSITIONS: &str = "
    SELECT (pg_current_wal_flush_lsn() - '0/0')::int8, (pg_current_wal_insert_lsn() - '0/0')::int8,
           coalesce(array_agg(w.pid), '{}'),
           coalesce(array_agg((coalesce(w.flush_lsn, s.restart_lsn, CASE WHEN w.state IS NOT NULL THEN '0/0'::pg_lsn END)
                               - '0/0')::int8), '{}')
    FROM pg_stat_get_wal_senders() w LEFT JOIN pg_replication_slots s ON s.active_pid = w.pid
    WHERE s.slot_type IS DISTINCT FROM 'logical'";

/// Of a sender's row in `pg_stat_activity`. A logical one has a database, and tools that make backups are never promoted.
pub(crate) const IS_STANDBY: &str =
    "datid IS NULL AND application_name !~ '^(pg_basebackup$|pg_receivewal$|barman_)'";

pub(crate) struct Sender {
    pub pid: i32,
    pub name: String,
    /// `None` if our role may not see it.
    pub flushed: Option<Lsn>,
}

/// The primary's WAL and its standbys, at one moment.
#[derive(Default)]
pub(crate) struct Reading {
    pub flushed: Lsn,
    /// Where the next record will start.
    pub end: Lsn,
    pub senders: Vec<Sender>,
}

pub(crate) struct Senders {
    statement: Statement,
    /// By pid. `None` is no standby. One that is still logging in is missing.
    names: BTreeMap<i32, Option<String>>,
}

impl Senders {
    pub async fn prepare(source: &Source) -> Result<Self> {
        Ok(Self { statement: source.client.prepare(POSITIONS).await?, names: BTreeMap::new() })
    }

    pub async fn read(&mut self, source: &Source) -> Result<Reading> {
        let row = source.client.query_one(&self.statement, &[]).await?;
        let (pids, positions): (Vec<i32>, Vec<Option<i64>>) = (row.try_get(2)?, row.try_get(3)?);
        if pids.iter().any(|pid| !self.names.contains_key(pid)) {
            let names = format!(
                "SELECT pid, CASE WHEN {IS_STANDBY} THEN application_name END FROM pg_stat_activity WHERE pid = ANY ($1) AND usesysid IS NOT NULL"
            );
            let rows = source.client.query(&names, &[&pids]).await?;
            self.names = rows.iter().map(|it| Ok((it.try_get(0)?, it.try_get(1)?))).collect::<Result<_>>()?;
        }
        let lsn = |position: i64| Lsn(position as u64);
        let sender = |(pid, flushed): (i32, Option<i64>)| {
            Some(Sender { pid, name: self.names.get(&pid)?.clone()?, flushed: flushed.map(lsn) })
        };
        let senders = pids.into_iter().zip(positions).filter_map(sender).collect();
        Ok(Reading { flushed: lsn(row.try_get(0)?), end: lsn(row.try_get(1)?), senders })
    }
}
