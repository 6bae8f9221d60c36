//! Opening connections. SQL, copy and replication connections all get their socket and their session settings
//! here, so they cannot differ in how they are secured or in how they print values.

mod driver;
mod former_primaries;
mod hosts;
mod login;
mod primary;
mod read_only;
mod scram;
mod socket;
mod tls;
mod wire;

use std::time::Duration;

pub use hosts::LastReached;
pub(crate) use primary::{PrimaryWatch, Rival, find_rivals};
pub(crate) use socket::Endpoint;
pub(crate) use wire::{Connection, Frame, Row, server_error};

use crate::{Error, Result};

/// Logical messages in pgoutput, and scans of a range of pages, both came with Postgres 14. Before 14.2, a replication
/// connection rejects some valid SQL.
const OLDEST_VERSION: u32 = 14_00_02;

/// Postgres ends a session that holds a lock, a snapshot or a WAL sender when its node has been lost or frozen for this long.
pub(crate) const ABANDONED_AFTER: Duration = Duration::from_secs(25);

/// It is new in Postgres 14.
const IDLE_TIMEOUT: &str = "idle_session_timeout";
const UNKNOWN_SETTING: &str = "42704";

/// Sent at startup, where they override the defaults of the role and the database.
const SESSION_OPTIONS: &str = concat!(
    // A name in our SQL never resolves to a function, operator or table that another role has created. Anything
    // that is not built in, such as an extension's `=`, must be named with its schema.
    "-c search_path=pg_catalog,pg_temp ",
    // How our SQL is read.
    "-c standard_conforming_strings=on -c array_nulls=on -c transform_null_equals=off -c exit_on_error=off ",
    "-c default_transaction_isolation=read\\ committed -c default_transaction_deferrable=off ",
    // How values are printed.
    "-c quote_all_identifiers=off ",
    "-c DateStyle=ISO,MDY -c TimeZone=UTC -c IntervalStyle=postgres -c bytea_output=hex -c extra_float_digits=3 ",
    // A policy that would hide rows from a copy is an error instead.
    "-c row_security=off ",
    // Copies and slot creation take as long as they take.
    "-c statement_timeout=0 ",
    "-c jit=off -c max_parallel_workers_per_gather=0 ",
    // Postgres ends the idle sessions of a node that has vanished.
    "-c tcp_keepalives_idle=10 -c tcp_keepalives_interval=5 -c tcp_keepalives_count=3",
);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    Queries,
    /// Queries that wait this long for a lock, at most.
    Calls(Duration),
    Replication,
    /// It keeps the role's `synchronous_commit`.
    Barrier,
    /// It keeps `default_transaction_read_only`, in order to read it.
    Check,
    /// As `Check`, by a WAL sender.
    CheckAsSender,
    /// As `Check`, by a physical WAL sender. It has no settings of a role or a database, and takes no SQL.
    Physical,
}

impl Purpose {
    fn session_options(self) -> String {
        let limit = ABANDONED_AFTER.as_millis();
        // A marker must be flushed to be streamed, but must not wait for a standby.
        let commit = if self == Self::Barrier { "" } else { "-c synchronous_commit=local" };
        // Keepalives do not run while Postgres has rows to send, and a frozen process's kernel answers them. The stream
        // may be left unread for any time, and has a timeout of its own.
        let unread = if self == Self::Replication { 0 } else { limit };
        let lock = if let Self::Calls(wait) = self { wait.as_millis().max(1) } else { 0 };
        // It covers the time until the first query.
        let idle =
            if self == Self::Replication { format!("-c {IDLE_TIMEOUT}={limit}") } else { String::new() };
        let is_check = matches!(self, Self::Check | Self::CheckAsSender | Self::Physical);
        let writable = if is_check { "" } else { "-c default_transaction_read_only=off" };
        format!(
            "{commit} {idle} {writable} -c idle_in_transaction_session_timeout={limit} -c tcp_user_timeout={unread} -c lock_timeout={lock}"
        )
    }

    fn first_query(self) -> String {
        match self {
            // A server may have only one WAL sender to spare. One that streams is never idle.
            Self::Replication => {
                format!("{SESSION_CHECK}; SET idle_session_timeout = {}", ABANDONED_AFTER.as_millis())
            }
            _ => SESSION_CHECK.into(),
        }
    }
}

/// The first query on each connection. It also lifts the timeouts that not every version has. It runs before the
/// search path is known to be ours, so it has no operator and names the schema of each function.
const SESSION_CHECK: &str = "
    SELECT pg_catalog.current_setting('server_version_num'), pg_catalog.current_setting('search_path'),
           pg_catalog.current_setting('row_security'), pg_catalog.current_setting('TimeZone'),
           pg_catalog.pg_is_in_recovery(), pg_catalog.date_part('epoch', pg_catalog.pg_postmaster_start_time()),
           (SELECT pg_catalog.count(pg_catalog.set_config(name, '0', false))
            FROM (VALUES ('idle_session_timeout'), ('transaction_timeout')) timeouts (name)
            WHERE pg_catalog.current_setting(name, true) IS NOT NULL)";

/// For connections that read rows. A `SQL_ASCII` database holds any bytes, and Postgres would fail the whole statement
/// or stream at one that is not UTF-8. This leaves the check to us, a value at a time.
pub(crate) const RAW_BYTES: &str = "
    SELECT set_config('client_encoding', 'SQL_ASCII', false) WHERE current_setting('server_encoding') = 'SQL_ASCII'";

#[derive(Clone, Copy, Default)]
pub(crate) struct ServerInfo {
    /// As `server_version_num`.
    pub version: u32,
    pub is_standby: bool,
    /// When its process started, in seconds since 1970 and to the microsecond. It tells one server from another.
    pub started: f64,
    /// Its host's place in the list.
    pub place: usize,
}

fn explain_refused_login(error: Error) -> Error {
    if error.has_code(UNKNOWN_SETTING) && error.to_string().contains(IDLE_TIMEOUT) {
        return Error::Config("Postgres is too old; use 14.2 or later".into());
    }
    error
}

/// Judges the result of [`SESSION_CHECK`].
fn check_session(rows: &[Row]) -> Result<ServerInfo> {
    let row = Row::first(rows)?;
    let version = row.get(0)?;
    if version < OLDEST_VERSION {
        let (major, minor) = (version / 10_000, version % 10_000);
        return Err(Error::Config(format!("Postgres {major}.{minor} is too old; use 14.2 or later")));
    }
    if [row.get::<String>(1)?, row.get(2)?, row.get(3)?] != ["pg_catalog,pg_temp", "off", "UTC"] {
        return Err(Error::pooler("it ignored the session settings"));
    }
    Ok(ServerInfo { version, is_standby: row.get::<char>(4)? == 't', started: row.get(5)?, place: 0 })
}

pub(crate) async fn within<T>(limit: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(limit, work)
        .await
        .map_err(|_| Error::Connection(format!("no answer in {limit:?}")))?
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Field, Tuple};

    #[test]
    fn a_release_that_cannot_run_our_sql_is_refused_by_name() {
        let check = |version| {
            let fields = [version, "pg_catalog,pg_temp", "off", "UTC", "f", "1.5"].map(Field::Text);
            check_session(&[Row(Tuple::from_fields(fields))]).map(drop).map_err(|error| error.to_string())
        };
        assert_eq!(check("140001"), Err("Postgres 14.1 is too old; use 14.2 or later".into()));
        assert_eq!(check("140002"), Ok(()));
    }
}
