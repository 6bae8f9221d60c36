//! Keeps a commit from being published before the synchronous standbys have it.
//!
//! A commit that waits for them is invisible, and ingest publishes none that is. But a commit is visible without them if
//! its wait was cancelled, if Postgres has restarted since, or if it asked not to wait. A failover could take any of those
//! back. An ordinary role may not read how far a standby has got, so we make a commit of our own that waits as the
//! application's do. Once it returns, the standbys have every commit that was visible before it.

use std::time::Duration;

use tokio_util::task::AbortOnDropHandle;

use crate::net::{self, Connection, Row};
use crate::{ConnectOptions, Error, Result, Visibility};

/// How long a probe waits for the standbys. After that it goes ahead, with what they had confirmed before.
const PATIENCE: Duration = Duration::from_millis(250);

/// It gives no row, and commits nothing, if commits do not wait by default.
const BARRIER: &str = "
    SET client_min_messages = warning;
    SELECT pg_current_snapshot(), pg_current_xact_id()::xid, pg_logical_emit_message(true, 'bucketsync_barrier', '')
    WHERE current_setting('synchronous_commit') NOT IN ('local', 'off')";

enum Outcome {
    Confirmed(Visibility),
    /// Someone ended the wait.
    Cancelled,
    NotAwaited,
}

#[derive(Default)]
pub(crate) struct Standbys {
    /// Whether the last probe found that the server has any.
    exist: bool,
    /// Whether commits did not wait for them, when that was last tried.
    are_ignored: bool,
    /// The transactions that may be published.
    confirmed: Option<Visibility>,
    idle: Option<Connection>,
    barrier: Option<AbortOnDropHandle<Result<(Connection, Outcome)>>>,
}

impl Standbys {
    /// Call it before each probe, which then covers the DDL before all that has been confirmed.
    pub async fn confirm(&mut self, options: &ConnectOptions) -> Result<()> {
        if !self.exist {
            return Ok(());
        }
        let start = || AbortOnDropHandle::new(tokio::spawn(barrier(self.idle.take(), options.clone())));
        let Ok(ended) = tokio::time::timeout(PATIENCE, self.barrier.get_or_insert_with(start)).await else {
            self.are_ignored = false;
            return Ok(());
        };
        self.barrier = None;
        let (connection, outcome) = ended.map_err(|why| Error::Connection(why.to_string()))??;
        (self.idle, self.are_ignored) = (Some(connection), matches!(outcome, Outcome::NotAwaited));
        if let Outcome::Confirmed(visibility) = outcome {
            self.confirmed = Some(visibility);
        }
        Ok(())
    }

    /// Those of the transactions that a probe saw which may be published, given its `synchronous_standby_names`.
    pub fn limit(&mut self, visible: Visibility, names: &str) -> Visibility {
        // A wildcard may make us the standby, and we would then wait for ourselves.
        self.exist = !names.trim().is_empty() && !names.contains('*');
        if !self.exist {
            *self = Self::default();
        }
        if !self.exist || self.are_ignored {
            self.confirmed = Some(visible.clone());
        }
        self.confirmed.clone().unwrap_or_else(|| visible.long_before())
    }
}

async fn barrier(idle: Option<Connection>, options: ConnectOptions) -> Result<(Connection, Outcome)> {
    let mut connection = match idle {
        Some(connection) => connection,
        None => Connection::connect(&options, "bucketsync barrier", net::Purpose::Barrier).await?,
    };
    let notices = connection.notices;
    let rows = connection.query_or_cancel(BARRIER, &options).await?;
    // The stream brings this commit too, which must not call for another.
    let confirmed = |row: &Row| Ok::<_, Error>(row.get::<Visibility>(0)?.with(row.get(1)?));
    let outcome = match rows.first() {
        None => Outcome::NotAwaited,
        // Postgres only warns that it has stopped waiting.
        Some(_) if connection.notices != notices => Outcome::Cancelled,
        Some(row) => Outcome::Confirmed(confirmed(row)?),
    };
    Ok((connection, outcome))
}
