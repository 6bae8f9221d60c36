//! Checks that a server, role and publication are fit to sync from. Each finding comes with its fix.
//!
//! The checks only read the catalog, so they can run beside a node.

mod built_ins;
mod capacity;
mod identity;
mod server;
mod standbys;
mod tables;

use postgres_protocol::escape::escape_identifier;

pub use self::capacity::Needs;
use crate::{Finding, Result, Severity, Source, TableName};

impl Source {
    /// Checks the server, the role, the publication and each table that `synced` accepts, published or not. A
    /// partition counts as synced if a table that it is part of does. Errors come first.
    pub async fn validate(
        &self,
        publication: &str,
        synced: &(dyn Fn(&TableName) -> bool + Sync),
    ) -> Result<Vec<Finding>> {
        let mut report = Report::default();
        built_ins::check(self, &mut report).await?;
        let lacks_built_ins = !report.findings.is_empty();
        let rest = async {
            server::check(self, &mut report).await?;
            match self.describe(publication).await? {
                Some(found) => tables::check(self, &found, synced, &mut report).await?,
                None => {
                    let name = escape_identifier(publication);
                    let fix = format!("CREATE PUBLICATION {name} FOR TABLE <the synced tables>;");
                    report.error(None, format!("publication {name} does not exist"), fix);
                }
            }
            Ok(())
        };
        match rest.await {
            // These checks need some of the same rights, and the findings so far say which to grant.
            Err(crate::Error::Config(_)) if lacks_built_ins => {}
            outcome => outcome?,
        }
        report.findings.sort_by_key(|finding| std::cmp::Reverse(finding.severity));
        Ok(report.findings)
    }
}

#[derive(Default)]
struct Report {
    findings: Vec<Finding>,
}

impl Report {
    fn error(&mut self, table: Option<&TableName>, problem: impl Into<String>, fix: impl Into<String>) {
        self.add(Severity::Error, table, problem.into(), fix.into());
    }

    fn warn(&mut self, table: Option<&TableName>, problem: impl Into<String>, fix: impl Into<String>) {
        self.add(Severity::Warning, table, problem.into(), fix.into());
    }

    fn add(&mut self, severity: Severity, table: Option<&TableName>, problem: String, fix: String) {
        self.findings.push(Finding { severity, table: table.cloned(), problem, fix });
    }
}
