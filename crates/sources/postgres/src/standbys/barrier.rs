//! A barrier is a commit of our own that waits for the synchronous standbys. Once it returns, they have all earlier WAL.

use bucketsync_postgres_api::BARRIER_PREFIX;
use postgres_protocol::escape::escape_literal;

use crate::net::{self, Connection, Row};
use crate::{ConnectOptions, Lsn, Result};

/// What a commit waits for the standbys to do.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum CommitLevel {
    Nothing,
    Write,
    /// It stands for `remote_apply` too, since a standby applies all that it has flushed before it is promoted.
    Flush,
}

impl CommitLevel {
    pub fn waits(self) -> bool {
        self != Self::Nothing
    }
}

/// The connection that barriers are committed on.
pub(crate) struct Barrier {
    connection: Connection,
    options: ConnectOptions,
}

const APPLICATION_NAME: &str = "bucketsync barrier";

/// Starts a barrier's SQL, to tell one cluster's from another's.
fn label(slot_prefix: &str) -> String {
    format!("/* slot prefix {slot_prefix} */")
}

impl Barrier {
    pub async fn connect(options: &ConnectOptions) -> Result<Self> {
        let connection = Connection::connect(options, APPLICATION_NAME, net::Purpose::Barrier).await?;
        Ok(Self { connection, options: options.clone() })
    }

    /// By `synchronous_commit`. A value that was set for our role alone says nothing of the application's commits.
    pub async fn commit_level(&mut self) -> Result<CommitLevel> {
        let level =
            "SELECT CASE WHEN source IN ('user', 'database user', 'client') THEN 'on' ELSE setting END
                     FROM pg_settings WHERE name = 'synchronous_commit'";
        let rows = net::within(self.options.query_timeout, self.connection.query(level)).await?;
        Ok(match Row::first(&rows)?.get::<String>(0)?.as_str() {
            "off" | "local" => CommitLevel::Nothing,
            "remote_write" => CommitLevel::Write,
            _ => CommitLevel::Flush,
        })
    }

    /// Returns a position that the standbys have reached, or `None` if someone has cancelled the wait.
    pub async fn pass(&mut self, level: CommitLevel, slot_prefix: &str) -> Result<Option<Lsn>> {
        let level = if level == CommitLevel::Write { "remote_write" } else { "on" };
        let sql = format!(
            "{} BEGIN; SET LOCAL synchronous_commit = {level}; SET LOCAL client_min_messages = warning;
             SELECT pg_logical_emit_message(true, '{BARRIER_PREFIX}', ''); COMMIT",
            label(slot_prefix)
        );
        let cancelled = self.connection.cancelled_waits;
        let position = Row::first(&self.connection.query_or_cancel(&sql, &self.options).await?)?.get(0)?;
        Ok((self.connection.cancelled_waits == cancelled).then_some(position))
    }
}

/// SQL that ends the barriers of earlier leaders, if the condition holds. A session that waits for a standby notices neither
/// a closed socket nor any timeout. One that shows no label may be ours too, and its owner would only have to connect again.
pub(crate) fn end_earlier(slot_prefix: &str, condition: &str) -> String {
    format!(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
         WHERE application_name = '{APPLICATION_NAME}' AND datname = current_database() AND usename = current_user
           AND wait_event = 'SyncRep' AND (starts_with(query, {}) OR NOT starts_with(query, '/*')) AND {condition}",
        escape_literal(&label(slot_prefix))
    )
}
