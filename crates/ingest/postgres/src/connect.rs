//! What Postgres shows of its past and of our slot, and the making and resuming of that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bucketsync_ingest::extension::{
    Approach, Database, Description, Following, Known, PlacedWrite, Result, Resumed, Resumption, Settings,
    SharedStatus, SilentHosts, SlotOrigin, SourceFacts, Start, Stop, Timeline, has_moved_to, is_given_up,
};
use bucketsync_model::Era;
use bucketsync_postgres_api::{
    self as postgres, Changes, Connection, Continuity, Error, OtherHost, Position, Publication, Server,
    SlotStatus, Source, Subscription, Table, WalId,
};
use bucketsync_source_api::{ControlStore, Presence};
use tokio::time::Instant;

use crate::control::Control;
use crate::presence::Search;
use crate::reload;
use crate::session::SlotSession;
use crate::tracker::CatalogTracker;

const BLOCKER_PATIENCE: Duration = Duration::from_secs(1);
const BLOCKERS_SHOWN: usize = 3;
/// The most between the last commit that we saw and an upgrade. Ids wrap around, so more would let in a new server's.
const UNSEEN_TRANSACTIONS: u32 = 1 << 28;

struct BySlot {
    source: Arc<dyn Source>,
    control: Control,
    dataset: u64,
    rank: u64,
    /// The calls that use it up either put another in its place, or end the attempt.
    subscription: Option<Box<dyn Subscription>>,
    server: Server,
    /// With no tables.
    publication: Publication,
    slot: Option<SlotStatus>,
    has_era_mark: bool,
}

pub async fn approach(
    source: Arc<dyn Source>,
    known: &Known,
    rank: u64,
) -> Result<(Box<dyn Approach>, SourceFacts), Error> {
    let (dataset, prefixed) = (known.dataset, source.slot_name(0)?);
    let has_new_prefix = known.recorded.settings.as_ref().is_some_and(|then| then.slot != prefixed);
    // Old disks, which may be from before a change of prefix, only come in by a cold start.
    let read_to =
        known.slot.filter(|_| known.is_cold_start && !has_new_prefix).map(|_| known.progress.position);
    source.prepare();
    let connection = source.connect(dataset).await?;
    let subscribe = async {
        let mut subscription = connection.subscribe(rank).await?;
        subscription.server().await.map(|server| (subscription, server))
    };
    let read = async {
        let traces = tokio::try_join!(connection.record(), connection.slot(), connection.era_mark())?;
        match read_to {
            Some(position) => {
                connection.later_prefix(position).await.map(|later_prefix| (traces, later_prefix))
            }
            None => Ok((traces, None)),
        }
    };
    // All of these only read. The first one's failure explains those of the others.
    let (subscribed, publication, traces, newest) = tokio::join!(
        subscribe,
        connection.describe(&|_, _| false),
        read,
        connection.ensure_no_successor(is_given_up)
    );
    newest?;
    // The disks and this server's record may both be from before a failover. The voters have asked the first source's hosts.
    if known.is_cold_start && !known.is_first {
        ensure_not_left(&*connection, SilentHosts::Await).await?;
    }
    let ((subscription, server), publication, ((record, slot, era_mark), later_prefix)) =
        (subscribed?, publication?, traces?);
    let database = Database::Numbered {
        timeline: timeline(server.wal_id),
        oid: server.database,
        major_version: server.major_version,
    };
    let facts = SourceFacts {
        run: Some(server.started_us),
        process: Some(server.started_us),
        objection: later_prefix.map(|prefix| {
            format!("the cluster has gone on under the `slot_name_prefix` '{prefix}', so what is kept under this one is out of date")
        }),
        has_our_slot: slot.as_ref().is_some_and(|slot| !slot.lost),
        acknowledged: slot.as_ref().and_then(|slot| slot.confirmed_flush),
        publication: publication.oid,
        settings: Some(Settings { slot: prefixed, publication: publication.name.clone() }),
        era_mark: era_mark.map(Era),
        ..SourceFacts::new(database, Server::instance(server.database, server.started_us), connection.address(), record)
    };
    let (control, subscription, has_era_mark) = (Control(connection), Some(subscription), era_mark.is_some());
    Ok((
        Box::new(BySlot {
            source,
            control,
            dataset,
            rank,
            subscription,
            server,
            publication,
            slot,
            has_era_mark,
        }),
        facts,
    ))
}

/// As [`SourceConnection::ensure_not_left`](bucketsync_ingest::extension::SourceConnection::ensure_not_left).
pub async fn ensure_not_left(connection: &dyn Connection, silent: SilentHosts) -> Result<(), Error> {
    let (address, others) = (connection.address(), connection.other_hosts().await);
    if others.is_empty() {
        return Ok(());
    }
    let (ours, mut doubt) = (connection.record().await?, None);
    for other in others {
        match other {
            OtherHost::Primary(it) if has_moved_to(&it, &ours) => {
                connection.pass_over();
                let why = format!("{address} is an old primary: another host has taken over");
                return Err(Error::Lasting(why));
            }
            OtherHost::Silent { host, why } if silent == SilentHosts::Await => {
                doubt = Some(format!(
                    "{host} cannot be asked ({why}), and starting voters would not know if {host} had taken over from \
                         {address}. Start it. If it is gone for good, take it out of `uri`, and restart the voters"
                ));
            }
            _ => {}
        }
    }
    doubt.map(Error::Lasting).map_or(Ok(()), Err)
}

fn timeline(WalId { system_id, timeline }: WalId) -> Timeline {
    Timeline { system_id, timeline }
}

fn wal_id(Timeline { system_id, timeline }: Timeline) -> WalId {
    WalId { system_id, timeline }
}

const USED_UP: &str = "the attempt has ended";

#[async_trait]
impl Approach for BySlot {
    fn control(&self) -> &dyn ControlStore {
        &self.control
    }

    async fn lacks_slot(&mut self, dataset: u64, used_on: Timeline) -> Result<bool, Error> {
        let has_slot = if dataset == self.dataset {
            self.slot.is_some()
        } else {
            self.control.0.has_slot(dataset).await?
        };
        if has_slot || used_on.system_id != self.server.wal_id.system_id {
            return Ok(false);
        }
        // A backup of a promoted standby has its history too, but has recovered further.
        let subscription = self.subscription.as_mut().expect(USED_UP);
        Ok(!subscription.is_promoted_from(wal_id(used_on)).await?
            || self.control.0.recovered_to().await? > Some(subscription.timeline_start().await?))
    }

    async fn find(&mut self, known: &Known, followed: &[Description]) -> Result<Presence, Error> {
        let publication =
            known.recorded.reservations.as_ref().map_or(self.publication.oid, |it| it.origin.publication);
        let tables = followed.iter().filter_map(|it| it.decoder_as());
        let is_same_system = known
            .last_change
            .published
            .as_ref()
            .and_then(|it| it.timeline)
            .is_some_and(|it| it.system_id == self.server.wal_id.system_id);
        if let Some(sign) =
            reload::sign_in_publication(tables, publication, &self.publication).filter(|_| is_same_system)
        {
            return Ok(Presence::Lost(sign));
        }
        let search = Search {
            connection: &*self.control.0,
            rank: self.rank,
            server: self.server,
            slot: self.slot.as_ref(),
            accepted_start_us: known.recorded.reservations.as_ref().map(|it| it.server_started_us),
            accepted_timeline: known
                .recorded
                .reservations
                .as_ref()
                .and_then(|it| it.origin.database.timeline()),
            read_at: known.progress.last_commit.map(|it| it.time),
        };
        let (presence, subscription) =
            search.find(&known.last_change, self.subscription.take().expect(USED_UP)).await?;
        self.subscription = Some(subscription);
        Ok(presence)
    }

    async fn has_started_past(&mut self, write: PlacedWrite) -> Result<bool, Error> {
        let subscription = self.subscription.as_mut().expect(USED_UP);
        Ok(matches!(
            subscription.continuity(wal_id(write.timeline), write.position).await?,
            Continuity::Proven
        ) && self.control.0.recovered_to().await? >= Some(write.position))
    }

    /// Each table must have the OID that it had, and have been made by a transaction with a later id than the last that we streamed.
    async fn find_upgrade(
        &mut self,
        known: &Known,
        followed: &[Description],
    ) -> Result<Option<Position>, Error> {
        let tables = followed.iter().filter_map(|it| it.decoder_as::<Table>());
        let earlier = BTreeMap::from_iter(tables.map(|it| (it.present(&it.name).clone(), it.oid)));
        let now = self.control.0.describe(&|name, _| earlier.contains_key(name)).await?;
        let kept = now.tables.iter().filter(|table| earlier.get(&table.name) == Some(&table.oid));
        let last = known.progress.last_commit.map(|it| it.id);
        let is_later = |made: Option<u32>| {
            made.zip(last).is_none_or(|(made, last)| made.wrapping_sub(last) < UNSEEN_TRANSACTIONS)
        };
        Ok((kept.filter(|table| is_later(table.version)).count() == earlier.len())
            .then_some(self.server.wal_segment))
    }

    fn pass_over(&self) {
        self.control.0.pass_over();
    }

    async fn clear(&mut self, replaced: Option<u64>) -> Result<(), Error> {
        if self.has_era_mark {
            self.control.0.drop_era_marks().await?;
        }
        match replaced {
            Some(dataset) => self.control.0.drop_slot(dataset).await,
            None => Ok(()),
        }
    }

    async fn start(&mut self, status: &SharedStatus) -> Result<Start, Error> {
        let connection = &*self.control.0;
        connection.drop_slot(self.dataset).await?;
        if connection.slot().await?.is_some_and(|slot| slot.lost) {
            return Ok(Start::NameTaken(self.server.database, self.source.slot_name(self.dataset)?));
        }
        let position =
            reporting_blockers(connection, status, self.subscription.as_mut().expect(USED_UP).create_slot())
                .await?;
        Ok(Start::Slot(
            position,
            SlotOrigin { timeline: timeline(self.server.wal_id), publication: self.publication.oid },
        ))
    }

    async fn resume(
        &mut self,
        Resumption { known, catalog_interval, .. }: Resumption<'_>,
    ) -> Result<Resumed> {
        let (mut subscription, progress) = (self.subscription.take().expect(USED_UP), known.progress);
        let read_from = wal_id(check_origin(known.slot, &self.publication)?.timeline);
        if let Continuity::Broken(why) = subscription.continuity(read_from, progress.position).await? {
            return Ok(Resumed::RolledBack(why));
        }
        let stream = match subscription.resume(progress.position, progress.last_commit).await? {
            postgres::Resumed::Stream(stream) => stream,
            postgres::Resumed::Diverged(why) => return Ok(Resumed::RolledBack(why)),
        };
        let (source, control, dataset) = (self.source.clone(), self.control.clone(), self.dataset);
        let following = Following {
            session: Arc::new(SlotSession { connection: control.0.clone(), rank: self.rank }),
            connection: Arc::new(crate::Connection { source, control, dataset }),
            stream: Box::new(Changes(stream)),
            tracker: Box::new(CatalogTracker::new(catalog_interval, Instant::now())),
        };
        Ok(Resumed::Stream(following, Some(timeline(self.server.wal_id))))
    }
}

/// Fails unless our slot was made for this publication. One that is older than it fails, or skips changes.
pub fn check_origin(slot: Option<SlotOrigin>, publication: &Publication) -> Result<SlotOrigin> {
    let origin = slot.filter(|origin| origin.publication == publication.oid);
    origin.ok_or_else(|| Stop::Gap(format!("publication {} was dropped and created again", publication.name)))
}

/// Awaits the creation of a slot, and meanwhile shows which transactions it is waiting for.
async fn reporting_blockers<T>(
    connection: &dyn Connection,
    status: &SharedStatus,
    creation: impl Future<Output = T>,
) -> T {
    struct Shown<'a>(&'a SharedStatus);
    impl Drop for Shown<'_> {
        fn drop(&mut self) {
            self.0.blockers(Vec::new());
        }
    }
    let shown = Shown(status);
    let report = async {
        loop {
            tokio::time::sleep(BLOCKER_PATIENCE).await;
            let blockers = connection.blockers().await.unwrap_or_default().into_iter().take(BLOCKERS_SHOWN);
            let describe =
                |who| format!("the new replication slot is waiting for the open transaction of {who}");
            shown.0.blockers(blockers.map(describe).collect());
        }
    };
    tokio::select! {
        created = creation => created,
        never = report => never,
    }
}
