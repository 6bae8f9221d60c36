//! Finds out whether `default_transaction_read_only` keeps the application from writing to a server.

use super::{Connection, Purpose, Row};
use crate::{ConnectOptions, Error, Result};

/// The value for a role that has none of its own, or no row if that of our role hides it.
const FOR_OTHER_ROLES: &str = "
    SELECT value::bool FROM (
        SELECT split_part(entry, '=', 2) AS value, (setdatabase = 0)::int AS rank
        FROM pg_db_role_setting, unnest(setconfig) entry
        WHERE setrole = 0 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
          AND entry ~ '^default_transaction_read_only='
        UNION ALL
        SELECT setting, 2 FROM pg_settings
        WHERE name = 'default_transaction_read_only' AND source NOT IN ('user', 'database user', 'client')) found
    ORDER BY rank LIMIT 1";

/// The connection must be a [check](Purpose::Check).
pub(super) async fn is_read_only(check: &mut Connection, options: &ConnectOptions) -> Result<bool> {
    if let Some(row) = check.query(FOR_OTHER_ROLES).await?.first() {
        return Ok(row.get::<char>(0)? == 't');
    }
    let ask = async {
        let name = crate::slot::application_name(0);
        let mut bare = Connection::open(check.endpoint.clone(), options, &name, Purpose::Physical).await?;
        let value: String = Row::first(&bare.query("SHOW default_transaction_read_only").await?)?.get(0)?;
        bare.close().await;
        Result::Ok(value == "on")
    };
    ask.await.map_err(|error: Error| {
        Error::Config(format!(
            "the role's own `default_transaction_read_only` hides the server's, and a physical replication connection, \
             which would show that, failed: {error}. bucketsync's sessions override the setting anyway, so run \
             ALTER ROLE {} RESET default_transaction_read_only",
            postgres_protocol::escape::escape_identifier(&options.user)
        ))
    })
}
