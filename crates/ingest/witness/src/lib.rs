//! The cluster's witness: the `owner` field of our record in the source.
//!
//! A source that keeps no record is a witness that has always just lost it.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_cluster::{Owner, WitnessRole};
use bucketsync_ingest::{Handle, OWNER_FIELD, RowIndex, SilentHosts, Source, SourceConnection, is_torn_down};
use bucketsync_source_api::{ControlRecord, Error, Result};
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Holds a handle while this node leads.
pub type LocalIngest = Arc<RwLock<Option<Handle>>>;

type Connection = Arc<dyn SourceConnection>;

/// A leader calls more often than this. Other voters need a connection only while they start.
const IDLE_LIMIT: Duration = Duration::from_secs(3);
/// Between two looks at the source's other hosts, or at its address.
const LOOK_GAP: Duration = Duration::from_secs(2);

/// The field as it is stored.
#[derive(Serialize, Deserialize)]
struct Stamped {
    #[serde(flatten)]
    owner: Owner,
    /// The [instance](SourceConnection::instance) of the database that it was written in.
    written_in: Option<String>,
}

/// The value of the field for this owner, as it is written in that instance of the database.
pub fn stamped(owner: Owner, instance: &str) -> serde_json::Value {
    serde_json::json!(Stamped { owner, written_in: Some(instance.to_owned()) })
}

/// The owner that a record names, as it is read in that instance of the database.
pub fn owner(record: &ControlRecord, instance: &str) -> Result<Option<Owner>> {
    let stamped = record.get::<Stamped>(OWNER_FIELD)?;
    Ok(stamped.map(|it| Owner { may_be_copy: it.written_in.as_deref() != Some(instance), ..it.owner }))
}

pub struct Witness {
    source: Arc<dyn Source>,
    deployment: String,
    index: Arc<RowIndex>,
    ingest: LocalIngest,
    /// A read replica's rare calls leave no connection open, as there may be hundreds of replicas.
    last_call: Mutex<Option<Instant>>,
    /// A call takes the connection, and puts it back only if it succeeds. So one that hangs and is given up does not
    /// hold up the next.
    idle: Arc<Mutex<Option<(Connection, Instant)>>>,
    /// Held while the source's other hosts are looked at.
    looking: Arc<tokio::sync::Mutex<()>>,
    /// Held while the source's address is checked.
    confirming: Arc<tokio::sync::Mutex<()>>,
}

impl Witness {
    /// `deployment` tells apart the clusters that read one database.
    pub fn new(
        source: Arc<dyn Source>,
        deployment: String,
        index: Arc<RowIndex>,
        ingest: LocalIngest,
    ) -> Self {
        Self {
            source,
            deployment,
            index,
            ingest,
            last_call: Mutex::default(),
            idle: Arc::default(),
            looking: Arc::default(),
            confirming: Arc::default(),
        }
    }

    fn name_run(&self, instance: &str) -> String {
        format!("{instance} {}", self.deployment)
    }

    /// An old primary's record may name former voters, for whom the present ones would wait. This has later calls pass it over.
    fn look_for_successor(&self, source: Connection) {
        let Ok(turn) = self.looking.clone().try_lock_owned() else { return };
        tokio::spawn(async move {
            _ = source.ensure_not_left(SilentHosts::Ignore).await;
            drop(source);
            tokio::time::sleep(LOOK_GAP).await;
            drop(turn);
        });
    }

    /// A leader keeps its connection for as long as it leads, and would go on writing to an old primary. A connection that
    /// has found its server left is not used again.
    fn confirm_primary(&self, source: Connection) {
        let Ok(turn) = self.confirming.clone().try_lock_owned() else { return };
        let source = Arc::downgrade(&source);
        tokio::spawn(async move {
            tokio::time::sleep(LOOK_GAP).await;
            if let Some(source) = source.upgrade() {
                _ = source.control().confirm_primary().await;
            }
            drop(turn);
        });
    }

    async fn call<T, F: Future<Output = Result<T>>>(
        &self,
        work: impl FnOnce(Connection) -> F,
    ) -> Result<T, String> {
        let attempt = async {
            // Ingest may have passed over the host, as a server that we have left.
            let idle = self.idle.lock().take().filter(|(source, _)| source.is_preferred());
            // Only a new connection finds a record that has been added, so use does not prolong one that has none.
            let kept_since = idle.as_ref().filter(|it| !it.0.control().keeps_record()).map(|it| it.1);
            let source = match idle {
                Some((source, _)) => source,
                None => self.source.connect(0).await?,
            };
            let output = work(source.clone()).await?;
            let (idle, now) = (self.idle.clone(), Instant::now());
            if self.last_call.lock().replace(now).is_none_or(|last| now - last > IDLE_LIMIT) {
                return Ok(output);
            }
            let kept_since = kept_since.unwrap_or(now);
            self.confirm_primary(source.clone());
            *idle.lock() = Some((source, kept_since));
            tokio::spawn(async move {
                tokio::time::sleep(IDLE_LIMIT).await;
                idle.lock().take_if(|(_, since)| *since == kept_since);
            });
            Ok(output)
        };
        attempt.await.map_err(|error: Error| error.to_string())
    }
}

impl bucketsync_cluster::Witness for Witness {
    fn read(&self) -> BoxFuture<'_, Result<Option<Owner>, String>> {
        self.call(move |source| async move {
            if !source.control().keeps_record() {
                return Ok(None);
            }
            let owner = owner(&source.control().record().await?, &source.instance().await?)?;
            if owner.as_ref().is_some_and(|it| it.may_be_copy) {
                self.look_for_successor(source);
            }
            Ok(owner)
        })
        .boxed()
    }

    fn compare_and_set(&self, expected: Option<Owner>, new: Owner) -> BoxFuture<'_, Result<bool, String>> {
        // Otherwise the leader would write the record again as soon as `teardown` had removed it.
        if expected.is_none() && is_torn_down(&self.index, new.incarnation).is_ok_and(|is_so| is_so) {
            return ready(Err("replication was torn down".into())).boxed();
        }
        let work = move |source: Connection| async move {
            let control = source.control();
            if !control.keeps_record() {
                return Ok(true);
            }
            // The disks of a cold start may not know of a failover.
            if expected.as_ref().is_none_or(|it| it.incarnation != new.incarnation) {
                source.ensure_not_left(SilentHosts::Ignore).await?;
            }
            let instance = source.instance().await?;
            let new = stamped(new, &instance);
            // Ingest may write its own field in between.
            loop {
                let record = control.record().await?;
                if owner(&record, &instance)? != expected {
                    return Ok(false);
                }
                if control.update_record(&record, OWNER_FIELD, new.clone()).await? {
                    return Ok(true);
                }
            }
        };
        self.call(work).boxed()
    }

    fn keeps_record(&self) -> BoxFuture<'_, Result<bool, String>> {
        self.call(move |source| async move { Ok(source.control().keeps_record()) }).boxed()
    }

    fn is_in_use(&self) -> BoxFuture<'_, Result<bool, String>> {
        self.call(move |source| async move {
            let control = source.control();
            Ok(control.keeps_record() && control.record().await?.revision > 0)
        })
        .boxed()
    }

    fn has_been_read(&self) -> BoxFuture<'_, Result<bool, String>> {
        // Ingest reserves op ids in the record before it uses any.
        self.call(move |source| async move {
            Ok(source.control().record().await?.fields.keys().any(|field| field != OWNER_FIELD))
        })
        .boxed()
    }

    fn ensure_no_successor(&self) -> BoxFuture<'_, Result<(), String>> {
        self.call(move |source| async move { source.ensure_not_left(SilentHosts::Await).await }).boxed()
    }

    fn role(&self, incarnation: u64) -> BoxFuture<'_, Result<WitnessRole, String>> {
        // Ingest no longer connects, and whoever has started since has taken the source.
        if is_torn_down(&self.index, incarnation).is_ok_and(|is_so| is_so) {
            return ready(Ok(WitnessRole::Source)).boxed();
        }
        self.call(move |source| async move {
            let instance = source.instance().await?;
            let accepted = self.ingest.read().as_ref().and_then(|ingest| ingest.status().accepted);
            Ok(match accepted.filter(|it| it.instance == instance) {
                Some(accepted) if accepted.is_adopted => WitnessRole::Adopted,
                Some(_) => WitnessRole::Source,
                None => WitnessRole::Unproven,
            })
        })
        .boxed()
    }

    fn accepted_instance(&self) -> Option<String> {
        let accepted = self.ingest.read().as_ref()?.status().accepted?;
        Some(self.name_run(&accepted.instance))
    }

    fn instance(&self) -> BoxFuture<'_, Result<Option<String>, String>> {
        self.call(move |source| async move { Ok(Some(self.name_run(&source.instance().await?))) }).boxed()
    }

    fn date(&self) -> BoxFuture<'_, Result<Option<Duration>, String>> {
        self.call(move |source| async move { source.control().clock().await.map(Some) }).boxed()
    }

    fn active_reader(&self) -> BoxFuture<'_, Result<Option<String>, String>> {
        self.call(move |source| async move { source.control().lock_holder().await }).boxed()
    }
}
