//! Our slot on a former primary that has come back as a standby.
//!
//! Nothing moves it, so it keeps all WAL there. It also stops that standby from synchronizing slots, and with
//! `hot_standby_feedback` it keeps dead catalog rows on the primary. The copies of a slot that Postgres, Patroni or an
//! extension keeps on a standby must stay. They follow the primary's slot onto its timeline, which tells them apart.

use std::time::Duration;

use crate::net::{self, Connection};
use crate::{ConnectOptions, HostAddress, Lsn, Replication, Result, slot};

/// A host that is down must not hold up a check of the primary for long.
const PATIENCE: Duration = Duration::from_secs(3);

pub(crate) struct StrandedSlots {
    pub host: HostAddress,
    pub names: Vec<String>,
    /// Where the primary's timeline starts. None of them has passed it.
    pub promoted_at: Lsn,
    connection: Connection,
}

/// Looks on each listed host that is a standby, for slots under this prefix.
pub(crate) async fn find(options: &ConnectOptions, slot_prefix: &str) -> Vec<StrandedSlots> {
    if options.other_hosts.is_empty() {
        return Vec::new();
    }
    let mut hosts = options.hosts();
    hosts.remove(options.preferred_place());
    let looks = hosts.into_iter().map(|host| net::within(PATIENCE, find_on(host, options, slot_prefix)));
    let note = |error: &_| tracing::debug!(%error, "cannot look for a stranded slot");
    let looks = futures::future::join_all(looks).await;
    looks.into_iter().filter_map(|found| found.inspect_err(note).ok().flatten()).collect()
}

async fn find_on(
    host: HostAddress,
    options: &ConnectOptions,
    slot_prefix: &str,
) -> Result<Option<StrandedSlots>> {
    let mut connection = Connection::connect_to(&host, options).await?;
    let sql = format!(
        r#"SELECT slot_name, confirmed_flush_lsn FROM pg_replication_slots s
           WHERE slot_name ~ '^{}$' AND database = current_database() AND pg_is_in_recovery()
             AND NOT active AND NOT to_jsonb(s) @> '{{"synced": true}}'"#,
        slot::name_pattern(slot_prefix)?
    );
    let rows = connection.query(&sql).await?;
    if rows.is_empty() {
        return Ok(None);
    }
    let (promoted_at, mut names) =
        (Replication::connect(options, 0).await?.timeline_start().await?, Vec::new());
    for row in rows {
        if row.get::<Lsn>(1)? <= promoted_at {
            names.push(row.get(0)?);
        }
    }
    Ok(Some(StrandedSlots { host, names, promoted_at, connection }))
}

impl StrandedSlots {
    /// Does nothing unless the slot is among these.
    pub async fn drop_slot(mut self, name: &str) -> Result<()> {
        if self.names.iter().any(|it| it == name) {
            let sql = format!("SELECT pg_drop_replication_slot('{name}')");
            net::within(PATIENCE, self.connection.query(&sql)).await?;
            tracing::info!(slot = name, host = self.host.name, "dropped our slot on a former primary");
        }
        Ok(())
    }
}
