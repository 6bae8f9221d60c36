//! The standbys, and our slots on former primaries.

use super::Report;
use crate::net::{Rival, Row, find_rivals};
use crate::slot::TERM_LABEL;
use crate::standbys::barrier::Barrier;
use crate::standbys::senders::IS_STANDBY;
use crate::standbys::{StandbyNames, stranded};
use crate::{ConnectOptions, Finding, Result, Source};

impl Source {
    /// Unlike [`Self::validate`], it opens further connections.
    pub(crate) async fn check_standbys(
        &self,
        options: &ConnectOptions,
        slot_prefix: &str,
    ) -> Result<Vec<Finding>> {
        let mut report = Report::default();
        self.check_connected(options, &mut report).await?;
        let (rivals, stranded) =
            tokio::join!(find_rivals(options, self), stranded::find(options, slot_prefix));
        let own = &options.hosts()[self.place];
        for (host, rival) in rivals? {
            let host = format!("{}:{}", host.name, host.port);
            match rival {
                Rival::Primary => report.warn(
                    None,
                    format!(
                        "{host} and {}:{} are both primaries, and tablets get only the writes to the one that was promoted \
                         or adopted last",
                        own.name, own.port
                    ),
                    "stop the one that the app should not write to, make it a standby, or take it out of `uri`",
                ),
                Rival::Refusing(error) => report.warn(
                    None,
                    format!("{host} refuses the login, so write checkpoints and cold starts wait: {error}"),
                    "let the role log in there, or take that host out of `uri`",
                ),
            }
        }
        for found in stranded {
            let host = format!("{}:{}", found.host.name, found.host.port);
            for slot in &found.names {
                report.warn(
                    None,
                    format!("slot {slot} on standby {host} has not moved since the last failover, and holds WAL there"),
                    format!(
                        "a running leader drops its own within two minutes; otherwise run SELECT \
                         pg_drop_replication_slot('{slot}'); on that standby"
                    ),
                );
            }
        }
        Ok(report.findings)
    }

    async fn check_visible(&self, report: &mut Report) -> Result<()> {
        let hidden = format!(
            "SELECT application_name, quote_ident(current_user) FROM pg_stat_get_wal_senders() w JOIN pg_stat_activity USING (pid)
             WHERE w.state IS NULL AND {IS_STANDBY} AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = pid)"
        );
        for standby in self.query(&hidden).await? {
            let (name, role): (String, String) = (standby.get(0)?, standby.get(1)?);
            report.warn(
                None,
                format!(
                    "role {role} cannot see how far standby {name} has got, so each commit is held back for a second, \
                     and a failover can lose any that took longer to reach it"
                ),
                format!("GRANT pg_read_all_stats TO {role};"),
            );
        }
        Ok(())
    }

    async fn check_connected(&self, options: &ConnectOptions, report: &mut Report) -> Result<()> {
        let setting: String = Row::first(&self.query("SHOW synchronous_standby_names").await?)?.get(0)?;
        let names = StandbyNames::parse(&setting);
        if names.is_empty() {
            return self.check_visible(report).await;
        }
        // Any role may read the senders' names, though not their states.
        let senders = format!(
            "SELECT application_name FROM pg_stat_replication WHERE application_name !~ '^({TERM_LABEL}|pg_basebackup$)'"
        );
        let senders =
            self.query(&senders).await?.iter().map(|it| it.get(0)).collect::<Result<Vec<String>>>()?;
        let connected = senders.iter().filter(|name| names.matches(name)).count();
        if connected >= names.needed {
            let are_all_awaited = names.needs_all(senders.iter().map(String::as_str));
            return if are_all_awaited { Ok(()) } else { self.check_visible(report).await };
        }
        let lack = format!(
            "synchronous_standby_names is {setting}, and {connected} of the {} that it needs are connected",
            names.needed
        );
        let fix = "start the standby, or change synchronous_standby_names";
        if Barrier::connect(options).await?.commit_level().await?.waits() {
            report.error(None, format!("{lack}, so no commit is published"), fix);
        } else if names.has_wildcard() {
            report.warn(None, format!("{lack}, so the slot cannot move and holds WAL"), fix);
        } else {
            report.warn(None, format!("{lack}, so a commit that waits for one holds up all later ones"), fix);
        }
        Ok(())
    }
}
