//! What a server says of itself.

use std::collections::HashMap;
use std::time::Duration;

use crate::binlog::Offset;
use crate::gtid::GtidSet;
use crate::wire::Client;
use crate::{ConnectOptions, Error, Result};

const SETTINGS: &str = "'version', 'server_uuid', 'log_bin', 'gtid_mode', 'binlog_format', 'binlog_row_image', \
                        'binlog_row_value_options', 'binlog_order_commits', 'log_slave_updates', 'log_replica_updates', \
                        'lower_case_table_names', 'sync_binlog', 'innodb_flush_log_at_trx_commit', 'read_only', \
                        'binlog_expire_logs_seconds', 'innodb_native_foreign_keys', 'group_replication_group_name', \
                        'group_replication_single_primary_mode', 'binlog_error_action'";
/// Unless each of these settings has its value, a crash or a full disk can leave the tables and the binlog different.
pub const DURABLE: [(&str, &str); 3] =
    [("sync_binlog", "1"), ("innodb_flush_log_at_trx_commit", "1"), ("binlog_error_action", "ABORT_SERVER")];
/// A transaction is in the binlog a moment before it is visible, or until a semisynchronous replica has it.
const VISIBILITY_SECONDS: u32 = 10;

/// A server's id, and the second at which it started. A copy of its disk has the same id.
pub type Run = (String, u64);

/// A connection, with the settings that its server had when it was opened.
pub struct Server {
    pub client: Client,
    settings: HashMap<String, String>,
}

/// The answer to `SHOW BINARY LOG STATUS`.
pub struct LogStatus {
    /// Every transaction that was visible before the question lies below it.
    pub end: Offset,
    /// It was read before the end.
    pub executed: GtidSet,
    /// Whether `binlog-do-db` or `binlog-ignore-db` is set. Only a restart changes those.
    pub is_filtered: bool,
}

impl Server {
    pub async fn connect(options: &ConnectOptions) -> Result<Self> {
        let mut client = Client::connect(options).await?;
        let rows =
            client.query(&format!("SHOW GLOBAL VARIABLES WHERE Variable_name IN ({SETTINGS})")).await?;
        Ok(Self {
            client,
            settings: rows.iter().map(|row| (row.text(0).into(), row.text(1).into())).collect(),
        })
    }

    /// Fails unless it reaches this run of a server.
    pub async fn connect_to(options: &ConnectOptions, run: &Run) -> Result<Self> {
        let mut server = Self::connect(options).await?;
        if server.run().await? == *run { Ok(server) } else { Err(another_server()) }
    }

    /// Empty if this version has no such setting.
    pub fn setting(&self, name: &str) -> &str {
        self.settings.get(name).map_or("", String::as_str)
    }

    pub fn uuid(&self) -> &str {
        self.setting("server_uuid")
    }

    pub async fn run(&mut self) -> Result<Run> {
        Ok((self.uuid().into(), self.started().await?))
    }

    pub fn is_lossy(&self) -> bool {
        DURABLE.iter().any(|(name, value)| self.setting(name) != *value)
    }

    pub fn folds_names(&self) -> bool {
        self.setting("lower_case_table_names") != "0"
    }

    pub fn logs_cascades(&self) -> bool {
        self.setting("innodb_native_foreign_keys") == "OFF"
    }

    pub async fn log_status(&mut self) -> Result<LogStatus> {
        let is_old = ["8.0.", "8.1."].iter().any(|it| self.setting("version").starts_with(it));
        let row = self
            .client
            .query_one(if is_old { "SHOW MASTER STATUS" } else { "SHOW BINARY LOG STATUS" })
            .await?;
        let is_filtered = !row.text(2).is_empty() || !row.text(3).is_empty();
        let end = Offset::new(row.text(0).as_bytes(), row.parse(1)?)?;
        Ok(LogStatus { end, executed: row.parse(4)?, is_filtered })
    }

    /// Waits until these transactions are visible, and returns all that are. `None` if that takes longer than `seconds`.
    pub async fn executed_within(&mut self, wanted: &GtidSet, seconds: u32) -> Result<Option<GtidSet>> {
        let mut executed = self.executed().await?;
        if !executed.includes(wanted) {
            self.client.query(&format!("DO WAIT_FOR_EXECUTED_GTID_SET('{wanted}', {seconds})")).await?;
            executed = self.executed().await?;
        }
        Ok(executed.includes(wanted).then_some(executed))
    }

    pub async fn await_visible(&mut self, wanted: &GtidSet) -> Result<GtidSet> {
        let late = || {
            Error::Transient("MySQL has not finished committing a transaction that is in its binlog, as when it waits for a replica".into())
        };
        self.executed_within(wanted, VISIBILITY_SECONDS).await?.ok_or_else(late)
    }

    pub async fn executed(&mut self) -> Result<GtidSet> {
        self.client.query_one("SELECT @@GLOBAL.gtid_executed").await?.parse(0)
    }

    pub async fn has_gtids_on(&mut self) -> Result<bool> {
        Ok(self.client.query_one("SELECT @@GLOBAL.gtid_mode").await?.text(0) == "ON")
    }

    pub async fn purged(&mut self) -> Result<GtidSet> {
        self.client.query_one("SELECT @@GLOBAL.gtid_purged").await?.parse(0)
    }

    pub async fn clock(&mut self) -> Result<Duration> {
        Ok(self.clock_and_role().await?.0)
    }

    /// Also tells whether it is read-only.
    pub async fn clock_and_role(&mut self) -> Result<(Duration, bool)> {
        let sql =
            "SELECT CAST(UNIX_TIMESTAMP(NOW(6)) * 1000000 AS UNSIGNED), @@read_only OR @@innodb_read_only";
        let row = self.client.query_one(sql).await?;
        Ok((Duration::from_micros(row.parse(0)?), row.text(1) == "1"))
    }

    /// When its process started, in seconds since 1970. The uptime is counted to the start of the statement that asks.
    pub async fn started(&mut self) -> Result<u64> {
        self.client.query("SET timestamp = UNIX_TIMESTAMP()").await?;
        let uptime: u64 = self.client.query_one("SHOW GLOBAL STATUS LIKE 'Uptime'").await?.parse(1)?;
        let now = self.clock().await?.as_secs();
        self.client.query("SET timestamp = DEFAULT").await?;
        Ok(now.saturating_sub(uptime))
    }
}

pub fn another_server() -> Error {
    Error::Transient(
        "two connections to MySQL have reached different servers, as during a failover or a restart".into(),
    )
}
