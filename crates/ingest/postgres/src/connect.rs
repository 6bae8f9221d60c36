//! Getting from a stored position to a slot's stream that is proven to continue it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_ingest::extension::record::LastSlot;
use bucketsync_ingest::extension::{
    Database, Driver, Known, Result, Settings, SharedStatus, SlotOrigin, SourceFacts, Stop, Timeline, record,
};
use bucketsync_model::Era;
use bucketsync_postgres_api::{
    Changes, Connection, Continuity, ObjectId, Publication, Record, Resumed, Server, SlotStatus, Source,
    TableName, WalId,
};
use bucketsync_source_api::Presence;

use crate::control::Control;
use crate::identity::{self, Found};
use crate::presence::Search;

const BLOCKER_PATIENCE: Duration = Duration::from_secs(1);
const BLOCKERS_SHOWN: usize = 3;
/// The most between the last commit that we saw and an upgrade. Ids wrap around, so more would let in a new server's.
const UNSEEN_TRANSACTIONS: u32 = 1 << 28;

/// What the server holds of ours.
struct Traces {
    record: Record,
    slot: Option<SlotStatus>,
    era_mark: Option<u32>,
    later_prefix: Option<String>,
}

/// What the server shows of its past.
struct Past {
    seems_restored: bool,
    /// Of the last change that was published.
    presence: Presence,
}

pub async fn connect(source: &dyn Source, driver: &mut Driver) -> Result<(Arc<dyn Connection>, Changes)> {
    let status = driver.status.clone();
    let (known, rank) = (driver.known(), driver.connection_rank());
    let Known { history, ref recorded, .. } = known;
    let slot = source.slot_name(history)?;
    status.update(|status| status.slot = Some(slot));
    let prefixed = source.slot_name(0)?;
    let has_new_prefix = recorded.settings.as_ref().is_some_and(|then| then.slot != prefixed);
    // Old disks, which may be from before a change of prefix, only come in by a cold start.
    let may_have_lost_prefix = known.is_cold_start && !has_new_prefix;
    let read_to = known.slot.filter(|_| may_have_lost_prefix).map(|_| known.progress.position);
    let reach = async {
        source.prepare();
        let connection = source.connect(history).await?;
        let subscribe = async {
            let mut subscription = connection.subscribe(rank).await?;
            subscription.server().await.map(|server| (subscription, server))
        };
        let read = async {
            let (record, slot, era_mark) =
                tokio::try_join!(connection.record(), connection.slot(), connection.era_mark())?;
            let later_prefix = match read_to {
                Some(position) => connection.later_prefix(position).await?,
                None => None,
            };
            Ok::<_, Stop>(Traces { record, slot, era_mark, later_prefix })
        };
        // All of these only read. The first one's failure explains those of the others.
        let (subscribed, publication, traces, newest) = tokio::join!(
            subscribe,
            connection.describe(&|_, _| false),
            read,
            connection.ensure_no_successor(identity::is_given_up)
        );
        newest?;
        Ok::<_, Stop>((subscribed?, publication?, traces?, connection))
    };
    let ((mut subscription, server), publication, traces, connection) = driver.serve_during(reach).await?;
    // A restart keeps our slot. A base backup has none, nor has a standby or what `pg_upgrade` makes.
    let last_slot = record::last_slot(&traces.record)?;
    // Old disks know nothing of a later failover or prefix, which would otherwise explain the missing slot.
    let logged = recorded.reservations.as_ref();
    let later = record::reservations(&traces.record)?
        .filter(|it| it.history == history && logged.is_some_and(|logged| it.serial > logged.serial));
    let missing = match (known.slot, last_slot) {
        (Some(_), Some(LastSlot::Made { history: maker })) if maker == history && later.is_some() => {
            later.filter(|_| traces.slot.is_none()).and_then(|it| it.origin.database.timeline())
        }
        (_, Some(LastSlot::TornDown)) | (None, None) => None,
        (Some(ours), _) => (traces.slot.is_none() && !has_new_prefix).then_some(ours.timeline),
        (None, Some(LastSlot::Made { history: maker })) => {
            // A successor writes its reservations before it drops that slot.
            match record::reservations(&traces.record)?.filter(|it| it.history == maker && maker != history) {
                Some(last) if !driver.serve_during(connection.has_slot(maker)).await? => {
                    last.origin.database.timeline()
                }
                _ => None,
            }
        }
    };
    let seems_restored = match missing {
        Some(Timeline { system_id, timeline }) if system_id == server.wal_id.system_id => {
            !driver.serve_during(subscription.is_promoted_from(WalId { system_id, timeline })).await?
        }
        _ => false,
    };
    // Checkpoints go on while a source is connected to, and can publish its last changes.
    let last_change = driver.known().last_change;
    let search = Search {
        connection: &*connection,
        rank,
        server,
        slot: traces.slot.as_ref(),
        accepted_start_us: recorded.reservations.as_ref().map(|it| it.server_started_us),
        expects_slot: known.slot.is_some() && !has_new_prefix && last_slot != Some(LastSlot::TornDown),
    };
    let (presence, mut subscription) = driver.serve_during(search.find(&last_change, subscription)).await?;
    take_up(source, driver, &connection, server, &publication, traces, Past { seems_restored, presence })
        .await?;

    if driver.known().slot.is_none() {
        let clear = async {
            connection.drop_slot(history).await?;
            connection.slot().await
        };
        if driver.serve_during(clear).await?.is_some_and(|slot| slot.lost) {
            driver.decide(|it| it.rename_slot(server.database));
            return Err(Stop::Blocked(format!(
                "slot {} belongs to another database, so ours gets a new name",
                source.slot_name(history)?
            )));
        }
        let create = reporting_blockers(&*connection, &status, subscription.create_slot());
        let position = driver.serve_during(create).await?;
        let origin = SlotOrigin { timeline: identity::timeline(server.wal_id), publication: publication.oid };
        driver.decide(|it| it.note_start(position, Some(origin), None));
        driver.acknowledged = Some(position);
    }
    let Timeline { system_id, timeline } = check_origin(driver.known().slot, &publication)?.timeline;
    let (progress, control) = (driver.known().progress, Control(connection.clone()));
    driver.record_slot(&control, last_slot).await?;
    let continuity = subscription.continuity(WalId { system_id, timeline }, progress.position);
    if let Continuity::Broken(why) = driver.serve_during(continuity).await? {
        return Err(driver.note_rollback(&control, &why).await?);
    }
    driver.decide(|it| it.note_timeline(identity::timeline(server.wal_id)));
    match driver.serve_during(subscription.resume(progress.position, progress.last_commit)).await? {
        Resumed::Stream(stream) => Ok((connection, Changes(stream))),
        Resumed::Diverged(why) => Err(driver.note_rollback(&control, &why).await?),
    }
}

/// Checks that this is our source, takes it up, and clears away what earlier clusters have left there.
async fn take_up(
    source: &dyn Source,
    driver: &mut Driver,
    connection: &Arc<dyn Connection>,
    server: Server,
    publication: &Publication,
    Traces { record, slot, era_mark, later_prefix }: Traces,
    Past { seems_restored, presence }: Past,
) -> Result {
    let mut found = Found { server, publication: publication.oid, has_upgraded_tables: false };
    if let Some(earlier) = tables_before_upgrade(driver, server) {
        let is_wanted = |name: &_, _| earlier.contains_key(name);
        let now = driver.serve_during(connection.describe(&is_wanted)).await?;
        let kept = now.tables.iter().filter(|table| earlier.get(&table.name) == Some(&table.oid));
        let last = driver.known().progress.last_commit.map(|it| it.id);
        let is_later = |made: Option<u32>| {
            made.zip(last).is_none_or(|(made, last)| made.wrapping_sub(last) < UNSEEN_TRANSACTIONS)
        };
        found.has_upgraded_tables = kept.filter(|table| is_later(table.version)).count() == earlier.len();
    }
    let reservations = record::reservations(&record)?;
    let facts = SourceFacts {
        database: identity::database(server),
        name: None,
        run: Some(server.started_us),
        instance: Server::instance(server.database, server.started_us),
        publication: publication.oid,
        keeps_record: true,
        settings: Some(Settings { slot: source.slot_name(0)?, publication: publication.name.clone() }),
        address: connection.address(),
        acknowledged: slot.as_ref().and_then(|slot| slot.confirmed_flush),
        has_our_slot: slot.is_some_and(|slot| !slot.lost),
        seems_restored,
        reservations,
        era_mark: era_mark.map(Era),
    };
    driver.acknowledged = Some(facts.acknowledged.unwrap_or_default());
    let judge = |evidence: &_| match later_prefix {
        Some(prefix) => Err(format!(
            "the cluster has gone on under the `slot_name_prefix` '{prefix}', so what is kept under this one is out of date"
        )),
        None => identity::judge(&found, evidence),
    };
    let origin = driver.decide(|it| it.judge_source(&facts, &presence, judge));
    // Every other host is an old primary beside a standby that has been promoted, so that one stays the one to adopt.
    let read_from = driver.known().slot.map(|it| it.timeline);
    let is_promoted = read_from
        .is_some_and(|it| it.system_id == server.wal_id.system_id && it.timeline < server.wal_id.timeline);
    if origin.is_err() && !is_promoted {
        connection.pass_over();
    }
    let origin = origin?;
    driver.take_up(&Control(connection.clone()), &record, &facts, origin).await?;

    if era_mark.is_some() {
        connection.drop_era_marks().await?;
    }
    let history = driver.known().history;
    let earlier =
        facts.reservations.filter(|it| it.history != history && it.origin.database == origin.database);
    if let Some(replaced) = earlier {
        connection.drop_slot(replaced.history).await?;
    }
    driver.decide(|it| it.ensure_config_is_current())
}

/// If this server is of a later version than the last, the OID that each followed table had there.
fn tables_before_upgrade(driver: &Driver, server: Server) -> Option<BTreeMap<TableName, ObjectId>> {
    let last = driver.known().recorded.reservations?.origin.database;
    matches!(last, Database::Numbered { major_version, .. } if server.major_version > major_version).then(
        || {
            driver.decide(|it| {
                let tables = it.tables().values().filter_map(crate::described);
                tables.map(|it| (it.present(&it.name).clone(), it.oid)).collect()
            })
        },
    )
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
