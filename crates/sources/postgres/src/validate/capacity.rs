//! Whether the server has room for a leader's connections, WAL senders and slots.
//!
//! What a running bucketsync holds counts as available, so the answer is the same before and after it starts.

use serde::Deserialize;

use super::{Finding, Report};
use crate::{Result, SlotName, Source};

#[derive(Clone, Copy, Debug)]
pub struct Needs {
    /// Not counting the replication connections.
    pub connections: i64,
    pub wal_senders: i64,
    pub slots: i64,
}

#[derive(Deserialize)]
struct Available {
    role: String,
    database: String,
    /// A limit that applies, and how much of it others use.
    of_role: Option<(i64, i64)>,
    of_database: Option<(i64, i64)>,
    connections: i64,
    wal_senders: i64,
    slots: i64,
}

impl Source {
    pub async fn check_capacity(&self, needs: Needs, slot_prefix: &str) -> Result<Vec<Finding>> {
        SlotName::new(slot_prefix, 0)?;
        // An idle slot of ours may be another history's, which a node never drops, so it counts as taken.
        let sql = format!(
            "WITH others AS (SELECT usesysid, datid, pid IN (SELECT pid FROM pg_stat_replication) AS is_sender
                             FROM pg_stat_activity
                             WHERE usesysid IS NOT NULL AND NOT (application_name ^@ 'bucketsync' AND usename = session_user))
             SELECT quote_ident(rolname) AS role, quote_ident(datname) AS database,
                    CASE WHEN NOT rolsuper AND rolconnlimit >= 0
                         THEN ARRAY[rolconnlimit, (SELECT count(*) FROM others WHERE usesysid = r.oid)] END AS of_role,
                    CASE WHEN NOT rolsuper AND datconnlimit >= 0
                         THEN ARRAY[datconnlimit, (SELECT count(*) FROM others WHERE datid = d.oid)] END AS of_database,
                    current_setting('max_connections')::int
                        - (SELECT count(*) FROM others WHERE datid IS NOT NULL AND NOT is_sender)
                        - CASE WHEN rolsuper THEN 0 ELSE current_setting('superuser_reserved_connections')::int
                               + coalesce(current_setting('reserved_connections', true)::int, 0) END AS connections,
                    current_setting('max_wal_senders')::int - (SELECT count(*) FROM others WHERE is_sender) AS wal_senders,
                    current_setting('max_replication_slots')::int - (
                        SELECT count(*) FROM pg_replication_slots slot WHERE NOT EXISTS (
                            SELECT FROM pg_replication_slots ours
                            WHERE ours.active AND ours.database = datname AND ours.slot_name ^@ '{slot_prefix}bucketsync_'
                              AND slot.slot_name::text ^@ ours.slot_name::text)) AS slots
             FROM pg_roles r, pg_database d WHERE rolname = session_user AND datname = current_database()"
        );
        let mut report = Report::default();
        self.query_as(&sql).await?.iter().for_each(|available| report.check_capacity(needs, available));
        Ok(report.findings)
    }
}

impl Report {
    fn check_capacity(&mut self, needs: Needs, available: &Available) {
        // Some versions count replication connections against these limits.
        let needed = needs.connections + needs.wal_senders;
        for (kind, name, limit) in [
            ("role", &available.role, available.of_role),
            ("database", &available.database, available.of_database),
        ] {
            if let Some((limit, used)) = limit.filter(|(limit, used)| limit - used < needed) {
                self.error(
                    None,
                    format!("{kind} {name} has a connection limit of {limit}, others use {used}, and {needed} are needed"),
                    format!("ALTER {} {name} CONNECTION LIMIT {};", kind.to_uppercase(), used + needed),
                );
            }
        }
        for (what, free, needed, remedy) in [
            (
                "connections",
                available.connections,
                needs.connections,
                "close idle connections, or raise max_connections",
            ),
            (
                "WAL senders",
                available.wal_senders,
                needs.wal_senders,
                "stop another consumer, or raise max_wal_senders",
            ),
            (
                "replication slots",
                available.slots,
                needs.slots,
                "drop unused slots, or raise max_replication_slots",
            ),
        ] {
            if free < needed {
                let problem =
                    format!("too few {what} are free: {}, where a node needs {needed}", free.max(0));
                self.error(None, problem, format!("{remedy} and restart Postgres"));
            }
        }
    }
}
