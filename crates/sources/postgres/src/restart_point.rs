//! Keeps the slot's restart point close to what has been acknowledged.
//!
//! A new stream decodes again from that point. It moves only to a list of running transactions in the WAL, and Postgres
//! writes one every 15 s. Since version 16 a function writes one on demand, if the role is granted it. Otherwise only
//! creating a logical slot does, which costs more and shows in the server's log. So that is kept for sustained heavy writes.

use std::time::Duration;

use crate::net::Row;
use crate::{ConnectOptions, Result, SlotName, Source};

/// A slot is created at one request in so many, and only if this much WAL would be decoded again.
const REQUESTS_PER_SLOT: u32 = 3;
const DISTANCE_BYTES: u64 = 16 << 20;
/// The list is written at once. The creation then waits for the open transactions, which is of no use here.
const CREATION_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct RestartPoint {
    requests: u32,
    /// The oldest open transaction when a slot was last created. The restart point cannot pass it.
    oldest_transaction: Option<u64>,
}

impl RestartPoint {
    /// Call it after every few megabytes. Returns whether it had a list written.
    pub async fn advance(&mut self, sql: &Source, options: &ConnectOptions, slot: &SlotName) -> Result<bool> {
        if sql.log_running_transactions().await? {
            return Ok(true);
        }
        self.requests += 1;
        if self.requests < REQUESTS_PER_SLOT {
            return Ok(false);
        }
        // A stream that lags would not reach the list for a while. The last free slot is left for others.
        let query = format!(
            "SELECT pg_snapshot_xmin(pg_current_snapshot()) FROM pg_replication_slots
             WHERE slot_name = '{slot}' AND confirmed_flush_lsn - restart_lsn >= {DISTANCE_BYTES}
               AND pg_current_wal_lsn() - confirmed_flush_lsn < {DISTANCE_BYTES}
               AND current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots) >= 2"
        );
        let oldest = sql.query(&query).await?.first().map(|row: &Row| row.get(0)).transpose()?;
        if oldest.is_none() || oldest == self.oldest_transaction {
            return Ok(false);
        }
        (self.requests, self.oldest_transaction) = (0, oldest);
        // On a connection of its own, as it may wait. Postgres drops a temporary slot at an error, or when its connection ends.
        let create = format!(
            "SET lock_timeout = 0; SET statement_timeout = {};
             SELECT pg_drop_replication_slot(slot_name) FROM pg_create_logical_replication_slot('{slot}_r', 'pgoutput', true)",
            CREATION_TIME.as_millis()
        );
        Source::connect(options).await?.query(&create).await.map(|_| true)
    }
}

impl Source {
    /// Returns false if the server lacks the function, or the role may not call it.
    pub async fn log_running_transactions(&self) -> Result<bool> {
        const FUNCTION: &str = "pg_catalog.pg_log_standby_snapshot()";
        let check = format!("SELECT WHERE has_function_privilege('{FUNCTION}', 'EXECUTE')");
        if self.version < 160_000 || self.query(&check).await?.is_empty() {
            return Ok(false);
        }
        self.query(&format!("SELECT {FUNCTION}")).await.map(|_| true)
    }
}
