//! Watches the source for operators, and ends the session if our record there has gone, or gone back.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_source_api::Error;
use tokio::sync::watch;

use super::record;
use crate::rows::rules::Rules;
use crate::shared_status::SharedStatus;
use crate::source::{SourceClient, SourceConnection};
use crate::stop::{Result, Stop};
use crate::validate::validate;

const RECORD_INTERVAL: Duration = Duration::from_millis(500);
const VALIDATION_INTERVAL: Duration = Duration::from_secs(15);

pub struct Monitor {
    pub(super) source: Arc<dyn SourceClient>,
    pub(super) connection: Arc<dyn SourceConnection>,
    pub(super) claim: Arc<record::Claim>,
    pub(super) rules: watch::Receiver<Arc<Rules>>,
    pub status: Arc<SharedStatus>,
}

impl Monitor {
    pub async fn watch_record(&self) -> Result<Infallible> {
        loop {
            tokio::time::sleep(RECORD_INTERVAL).await;
            match record::check(self.connection.control(), &self.claim).await {
                Ok(()) => self.status.blockers(Vec::new()),
                Err(Stop::Source(Error::Busy(why))) => self.status.blockers(vec![format!(
                    "{why}; deploys wait, and so will checkpoints once the reserved op ids are used up"
                )]),
                Err(stop) => return Err(stop),
            }
        }
    }

    pub async fn check_source(&self) -> Infallible {
        let mut rules = self.rules.clone();
        loop {
            let newest = rules.borrow_and_update().clone();
            if let Some(plan) = newest.newest_plan() {
                self.status.findings(match validate(&*self.source, Some(plan)).await {
                    Ok(findings) => findings.iter().map(ToString::to_string).collect(),
                    Err(error) => vec![format!("the source could not be checked: {error}")],
                });
            }
            if let Ok(Err(_)) = tokio::time::timeout(VALIDATION_INTERVAL, rules.changed()).await {
                return std::future::pending().await;
            }
        }
    }
}
