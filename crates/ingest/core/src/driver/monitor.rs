//! Watches the source for operators, and ends the session if our record there has gone.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_postgres_api::{Connection, Error, Position, Source};
use tokio::sync::{Notify, watch};

use super::record;
use crate::rows::rules::Rules;
use crate::shared_status::SharedStatus;
use crate::stop::{Result, Stop};
use crate::validate::validate;

/// Also shows that the holder of the claim is alive, so it must stay well under 2 s.
const SLOT_INTERVAL: Duration = Duration::from_millis(500);
const VALIDATION_INTERVAL: Duration = Duration::from_secs(15);
/// Postgres decodes this much WAL in about a tenth of a second.
const RESTART_BYTES: u64 = 8 << 20;
/// A tool that keeps a copy of the slot on a standby moves it more often than this: Patroni, every 10 s by default.
const STRANDED_AFTER: Duration = Duration::from_secs(45);

pub async fn run(
    source: Arc<dyn Source>,
    connection: Arc<dyn Connection>,
    incarnation: u64,
    mut rules: watch::Receiver<Arc<Rules>>,
    status: Arc<SharedStatus>,
) -> Result<Infallible> {
    let has_moved_far = Notify::new();
    let watch_slot = async {
        let mut shortened_at = None;
        loop {
            let slot = connection.slot().await?;
            status.slot(slot.as_ref());
            if let Some(Position(confirmed)) = slot.and_then(|slot| slot.confirmed_flush)
                && confirmed >= *shortened_at.get_or_insert(confirmed) + RESTART_BYTES
            {
                shortened_at = Some(confirmed);
                has_moved_far.notify_one();
            }
            tokio::time::sleep(SLOT_INTERVAL).await;
        }
    };
    let shorten_restart = async {
        loop {
            has_moved_far.notified().await;
            if let Err(error) = connection.shorten_restart().await {
                tracing::debug!(%error, "cannot move the slot's restart point");
            }
        }
    };
    let drop_stranded_slots = async {
        loop {
            let confirmed = connection.slot().await?.and_then(|slot| slot.confirmed_flush);
            tokio::time::sleep(STRANDED_AFTER).await;
            if let Err(error) = connection.drop_stranded_slots(confirmed.unwrap_or_default()).await {
                tracing::warn!(%error, "cannot drop our slot on a former primary");
            }
        }
    };
    let watch_record = async {
        loop {
            tokio::time::sleep(SLOT_INTERVAL).await;
            match record::check(&*connection, incarnation).await {
                Ok(()) => status.blockers(Vec::new()),
                Err(Stop::Source(Error::Busy(why))) => status.blockers(vec![format!(
                    "{why}; deploys wait, and so will checkpoints once the reserved op ids are used up"
                )]),
                Err(stop) => return Err(stop),
            }
        }
    };
    let check = async {
        loop {
            let newest = rules.borrow_and_update().clone();
            if let Some(plan) = newest.newest_plan() {
                status.findings(match validate(&*source, Some(plan)).await {
                    Ok(findings) => findings.iter().map(ToString::to_string).collect(),
                    Err(error) => vec![format!("the source could not be checked: {error}")],
                });
            }
            if let Ok(Err(_)) = tokio::time::timeout(VALIDATION_INTERVAL, rules.changed()).await {
                return std::future::pending().await;
            }
        }
    };
    tokio::select! {
        failed = watch_slot => failed,
        failed = watch_record => failed,
        failed = drop_stranded_slots => failed,
        never = shorten_restart => never,
        never = check => never,
    }
}
