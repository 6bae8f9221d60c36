//! The server's settings and state, and the role's right to replicate.

use serde::Deserialize;

use super::Report;
use crate::{Result, Source};

#[derive(Deserialize)]
struct Server {
    role: String,
    wal_level: String,
    standby: bool,
    may_replicate: bool,
    synchronous_standby_names: String,
    encoding: String,
    /// Quoted. Those over a minute old, which no coordinator is likely to end.
    prepared_transactions: Vec<String>,
    absent_standby_slots: Vec<String>,
}

/// Amazon RDS and its like grant replication through a role.
const SERVER: &str = "
    SELECT quote_ident(current_user) AS role, current_setting('wal_level') AS wal_level, pg_is_in_recovery() AS standby,
           EXISTS (SELECT FROM pg_roles WHERE (rolname = current_user AND (rolsuper OR rolreplication))
                      OR (rolname = 'rds_replication' AND pg_has_role(oid, 'member'))) AS may_replicate,
           current_setting('synchronous_standby_names') AS synchronous_standby_names,
           current_setting('server_encoding') AS encoding,
           ARRAY(SELECT quote_literal(gid) FROM pg_prepared_xacts
                 WHERE prepared < now() - interval '1 minute') AS prepared_transactions,
           ARRAY(SELECT name FROM regexp_split_to_table(lower(current_setting('synchronized_standby_slots', true)),
                                                        '[^a-z0-9_]+') name
                 WHERE name <> '' AND name NOT IN (SELECT slot_name FROM pg_replication_slots WHERE active))
               AS absent_standby_slots";

pub(super) async fn check(source: &Source, report: &mut Report) -> Result<()> {
    source.query_as(SERVER).await?.iter().for_each(|server| report.check_server(server));
    Ok(())
}

impl Source {
    /// Whether the server keeps any amount of WAL for a slot that nobody reads, as it does by default.
    pub async fn keeps_unlimited_wal(&self) -> Result<bool> {
        let rows = self.query("SELECT 1 WHERE current_setting('max_slot_wal_keep_size') = '-1'").await?;
        Ok(!rows.is_empty())
    }
}

impl Report {
    fn check_server(&mut self, server: &Server) {
        let restart = |setting: &str| format!("ALTER SYSTEM SET {setting}; then restart Postgres");
        if server.wal_level != "logical" {
            self.error(
                None,
                format!("wal_level is {}, not logical", server.wal_level),
                restart("wal_level = logical"),
            );
        }
        if server.standby {
            self.error(
                None,
                "the server is a standby, where no marker can be written",
                "connect to the primary",
            );
        }
        if !server.may_replicate {
            let role = &server.role;
            self.error(
                None,
                format!("role {role} may not replicate"),
                format!("ALTER ROLE {role} REPLICATION;"),
            );
        }
        if server.synchronous_standby_names.contains('*') {
            self.warn(
                None,
                "synchronous_standby_names contains *, so another replication client may stand in for a standby",
                "list the real standbys by name in synchronous_standby_names",
            );
        }
        if server.encoding == "SQL_ASCII" {
            self.warn(
                None,
                "the database's encoding is SQL_ASCII, so one value that is not UTF-8 stops replication",
                "use a database with ENCODING 'UTF8'",
            );
        }
        for transaction in &server.prepared_transactions {
            self.warn(
                None,
                format!(
                    "prepared transaction {transaction} is open, and no slot can be created until it ends"
                ),
                format!("COMMIT PREPARED {transaction}; or ROLLBACK PREPARED {transaction}; in its database"),
            );
        }
        for slot in &server.absent_standby_slots {
            self.error(
                None,
                format!("synchronized_standby_slots names {slot}, which no standby uses, so a failover slot sends nothing"),
                "start that standby, or remove it from synchronized_standby_slots",
            );
        }
    }
}
