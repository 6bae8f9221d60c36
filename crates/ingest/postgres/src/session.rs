//! What is asked of Postgres while its stream is followed, and the upkeep of our slot.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bucketsync_ingest::extension::{CatalogMessage, Monitor, Retention, Session, Stop};
use bucketsync_postgres_api::{Changes, Connection, Resumed, SlotStatus};
use bucketsync_source_api::{ChangeStream, CommitId, Error, ObjectId, Position, Result, Wanted};
use tokio::sync::Notify;

use crate::probes::{Answer, Question};

/// Also shows that the holder of the claim is alive, so it must stay well under 2 s.
const SLOT_INTERVAL: Duration = Duration::from_millis(500);
/// Postgres decodes this much WAL in about a tenth of a second.
const RESTART_BYTES: u64 = 8 << 20;
/// A tool that keeps a copy of the slot on a standby moves it more often than this: Patroni, every 10 s by default.
const STRANDED_AFTER: Duration = Duration::from_secs(45);

pub struct SlotSession {
    pub connection: Arc<dyn Connection>,
    /// As for [`Connection::claim`].
    pub rank: u64,
}

#[async_trait]
impl Session for SlotSession {
    async fn read_catalog(&self, probe: CatalogMessage, wanted: &Wanted) -> Result<CatalogMessage> {
        let Question { scope, awaited, unless, followed } =
            *probe.downcast().expect("Postgres's tracker has asked");
        let version = self.connection.catalog_version(&scope, awaited).await?;
        if unless == Some(version.fingerprint) {
            return Ok(Box::new(Answer(version, None)));
        }
        let is_wanted = |name: &_, oid| wanted.contains(name) || followed.concerns(oid, name);
        let publication = self.connection.describe(&is_wanted).await?;
        let pasts = followed.pasts(&*self.connection, &publication).await?;
        Ok(Box::new(Answer(version, Some((publication, pasts)))))
    }

    async fn watch(&self, monitor: Monitor) -> Result<Infallible, Stop> {
        let connection = &self.connection;
        let has_moved_far = Notify::new();
        let watch_slot = async {
            let mut shortened_at = None;
            loop {
                let slot = connection.slot().await?;
                monitor.status.retention(slot.as_ref().map(retention));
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
        tokio::select! {
            failed = watch_slot => failed,
            failed = monitor.watch_record() => failed,
            failed = drop_stranded_slots => failed,
            never = shorten_restart => never,
            never = monitor.check_source() => match never {},
        }
    }

    async fn restart(&self, position: Position, last: Option<CommitId>) -> Result<Box<dyn ChangeStream>> {
        let mut subscription = self.connection.subscribe(self.rank).await?;
        subscription.server().await?;
        match subscription.resume(position, last).await? {
            Resumed::Stream(stream) => Ok(Box::new(Changes(stream))),
            // The next session deals with that.
            Resumed::Diverged(why) => Err(Error::Transient(why)),
        }
    }

    async fn tables_changed(&self, transaction: CommitId, delivered: u64) -> Result<Option<Vec<ObjectId>>> {
        self.connection.tables_changed(transaction.position, transaction.id, delivered).await
    }
}

fn retention(slot: &SlotStatus) -> Retention {
    let safe_bytes = slot.safe_wal_bytes.map(|bytes| bytes.max(0) as u64);
    Retention { end: slot.current.0, retained_bytes: slot.retained_wal_bytes, safe_bytes }
}
