//! Replication slots: naming, inspecting, fencing and dropping ours.
//!
//! Release 0.1 kept its highest era in the name of a physical slot, the era mark. That number moves into the
//! [record](crate::Record) at the first start, and the mark is dropped.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Error, Lsn, Result, SlotStatus, Source, claim};

/// Slot names have 63 bytes. Ours add 27 to the prefix, and a suffix of up to 12.
const MAX_PREFIX_BYTES: usize = 24;
const STEM: &str = "bucketsync_";
pub(crate) const TERM_LABEL: &str = "bucketsync term ";
/// How long a holder that was told to end is waited for.
const RELEASE_WAIT: Duration = Duration::from_secs(2);

/// Slots are named for the whole server, and a copy of a deployment in another database has the same name for its own.
const IS_HERE: &str = "(database IS NULL OR database = current_database())";

const UNDEFINED_OBJECT: &str = "42704";

/// The name of a slot of ours. No other slot can be named, so no other can be dropped. It needs no quoting.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotName(String);

impl SlotName {
    /// `{prefix}bucketsync_{dataset:016x}`.
    pub fn new(prefix: &str, dataset: u64) -> Result<Self> {
        let allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'_';
        if prefix.len() > MAX_PREFIX_BYTES || !prefix.bytes().all(allowed) {
            return Err(Error::Config(format!(
                "invalid slot_name_prefix {prefix:?}; use up to {MAX_PREFIX_BYTES} lower-case letters, digits and \
                 underscores"
            )));
        }
        Ok(Self(format!("{prefix}{STEM}{dataset:016x}")))
    }

    fn era_mark(&self, era: u32) -> Self {
        Self(format!("{self}_e{era}"))
    }
}

impl fmt::Display for SlotName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// A regular expression for the name of any dataset's slot.
pub(crate) fn name_pattern(prefix: &str) -> Result<String> {
    SlotName::new(prefix, 0).map(|_| format!("{prefix}{STEM}[0-9a-f]{{16}}"))
}

pub(crate) fn application_name(term: u64) -> String {
    format!("{TERM_LABEL}{term}")
}

pub(crate) fn status_query(slot: &SlotName) -> String {
    format!(
        "SELECT wal_status IS NOT DISTINCT FROM 'lost' OR to_jsonb(s) ->> 'invalidation_reason' IS NOT NULL
                    OR database IS DISTINCT FROM current_database() AS lost,
                confirmed_flush_lsn - '0/0' AS confirmed_flush, wal_end - '0/0' AS current,
                greatest(wal_end - restart_lsn, 0) AS retained_wal_bytes,
                safe_wal_size AS safe_wal_bytes, active_pid AS holder_pid
         FROM pg_replication_slots s,
              (SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn()
                           ELSE pg_current_wal_lsn() END AS wal_end) server
         WHERE slot_name = '{slot}'"
    )
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fence {
    /// Nobody holds the slot now.
    Free,
    /// The claim has been lost, or the holder is not bucketsync or has not let go yet.
    Held { pid: i32, application_name: String },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Blocker {
    /// `None` for a prepared transaction.
    pub pid: Option<i32>,
    pub description: String,
    /// `None` for another role's session, unless ours has `pg_read_all_stats`.
    pub open_seconds: Option<f64>,
}

impl Source {
    pub async fn slot(&self, slot: &SlotName) -> Result<Option<SlotStatus>> {
        Ok(self.query_as(&status_query(slot)).await?.pop())
    }

    /// Every dataset that has a slot in this database, or an era mark and no slot, under `prefix`. Other deployments
    /// may share the prefix, so these are not the caller's to drop unasked.
    pub async fn slots(&self, prefix: &str) -> Result<Vec<SlotName>> {
        let pattern = name_pattern(prefix)?;
        let sql = format!(
            "SELECT stem FROM pg_replication_slots,
                              substring(slot_name::text, '^({pattern})(?:_e[0-9]+)?$') stem
             WHERE stem IS NOT NULL GROUP BY stem
             HAVING bool_and({IS_HERE}) ORDER BY stem"
        );
        self.query(&sql).await?.iter().map(|row| row.get(0).map(SlotName)).collect()
    }

    /// Of this database's slots for the same dataset as `slot` that are `past` a position, the prefix of the furthest.
    pub(crate) async fn furthest_prefix(&self, slot: &SlotName, past: Lsn) -> Result<Option<String>> {
        let (_, dataset) = slot.0.rsplit_once(STEM).expect("every name has the stem");
        let sql = format!(
            "SELECT prefix FROM pg_replication_slots, substring(slot_name::text, '^(.*){STEM}{dataset}$') prefix
             WHERE prefix IS NOT NULL AND {IS_HERE} AND confirmed_flush_lsn > '{past}'
             ORDER BY confirmed_flush_lsn DESC LIMIT 1"
        );
        self.query(&sql).await?.first().map(|row| row.get(0)).transpose()
    }

    /// Ends the slot's holder if that is a bucketsync and this connection has the [claim](Self::claim), and waits for
    /// it to let go.
    pub async fn fence(&self, slot: &SlotName) -> Result<Fence> {
        // One statement judges and signals, so a leader that has lost the claim cannot end its successor's stream.
        self.evict(slot, &format!("application_name ~ '^{TERM_LABEL}[0-9]+$' AND {}", claim::is_held_here()))
            .await
    }

    /// Drops the slot, ending its holder first. It is no error if this database has none. The era mark stays.
    pub async fn drop_slot(&self, slot: &SlotName) -> Result<()> {
        self.evict(slot, "true").await?;
        let sql = format!(
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '{slot}' AND {IS_HERE}"
        );
        match self.query(&sql).await {
            Err(error) if !error.has_code(UNDEFINED_OBJECT) => Err(error),
            _ => Ok(()),
        }
    }

    /// Drops the slot and its era mark.
    pub async fn teardown(&self, slot: &SlotName) -> Result<()> {
        self.drop_slot(slot).await?;
        self.drop_era_marks(slot).await
    }

    async fn evict(&self, slot: &SlotName, condition: &str) -> Result<Fence> {
        let holder = format!(
            "FROM pg_replication_slots LEFT JOIN pg_stat_activity ON pid = active_pid
             WHERE slot_name = '{slot}' AND {IS_HERE} AND active_pid IS NOT NULL"
        );
        // Postgres can do the waiting, but in steps of 100 ms, which every change of leader would pay.
        let deadline = tokio::time::Instant::now() + RELEASE_WAIT;
        loop {
            // Each time: a holder whose client has stopped reading blocks on its farewell until it is told again.
            let ended =
                self.query(&format!("SELECT pg_terminate_backend(pid) {holder} AND {condition}")).await?;
            let rows =
                self.query(&format!("SELECT active_pid, coalesce(application_name, '') {holder}")).await?;
            let Some(row) = rows.first() else { return Ok(Fence::Free) };
            if ended.is_empty() || tokio::time::Instant::now() >= deadline {
                return Ok(Fence::Held { pid: row.get(0)?, application_name: row.get(1)? });
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    /// The open write transactions, oldest first. Creating a slot waits for these, in whichever database they are.
    pub async fn blockers(&self) -> Result<Vec<Blocker>> {
        self.query_as(
            "SELECT pid, description, extract(epoch FROM clock_timestamp() - started) AS open_seconds FROM (
                 SELECT pid, backend_xid AS xid, xact_start AS started,
                        format('process %s of role %s (%s) in database %s', pid, usename,
                               coalesce(nullif(application_name, ''), 'no application name'), datname) AS description
                 FROM pg_stat_activity WHERE backend_xid IS NOT NULL
                 UNION ALL
                 SELECT NULL, transaction, prepared, format('prepared transaction %L in database %s', gid, database)
                 FROM pg_prepared_xacts) open
             ORDER BY age(xid) DESC",
        )
        .await
    }

    /// The highest era ever marked for this slot's dataset on this server. Standbys do not inherit it.
    pub async fn era_mark(&self, slot: &SlotName) -> Result<Option<u32>> {
        Ok(self.era_marks(slot).await?.into_iter().max())
    }

    pub async fn drop_era_marks(&self, slot: &SlotName) -> Result<()> {
        for era in self.era_marks(slot).await? {
            self.drop_slot(&slot.era_mark(era)).await?;
        }
        Ok(())
    }

    async fn era_marks(&self, slot: &SlotName) -> Result<Vec<u32>> {
        let sql = format!(
            "SELECT era FROM pg_replication_slots, substring(slot_name::text, '^{slot}_e([0-9]+)$') era
             WHERE era IS NOT NULL"
        );
        self.query(&sql).await?.iter().map(|row| row.get(0)).collect()
    }
}
