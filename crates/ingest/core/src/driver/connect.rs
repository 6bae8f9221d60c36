//! Getting from a stored position to a stream that is proven to continue it.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::Era;
use bucketsync_postgres_api::{Claim, Connection, Continuity, Publication, Record, Resumed, Server, Stream};

use super::{Driver, record};
use crate::identity::{Settings, SlotOrigin};
use crate::index::progress::Progress;
use crate::recorder::SourceFacts;
use crate::shared_status::SharedStatus;
use crate::stop::{Result, Stop};

/// A leader also has to be able to end its own earlier connection, which the source may not know is dead. So
/// connections are ranked by term, and then by attempt.
const ATTEMPTS_PER_TERM: u64 = 1_000_000;
const BLOCKER_PATIENCE: Duration = Duration::from_secs(1);
const BLOCKERS_SHOWN: usize = 3;

impl Driver {
    pub(super) async fn connect(&mut self) -> Result<(Arc<dyn Connection>, Box<dyn Stream>)> {
        let (source, status) = (self.source.clone(), self.status.clone());
        let (history, rank) = (self.pipeline.history(), self.connection_rank());
        let slot = source.slot_name(history)?;
        status.update(|status| status.slot = Some(slot));
        let reach = async {
            let connection = source.connect(history).await?;
            let mut subscription = connection.subscribe(rank).await?;
            let (server, publication) =
                (subscription.server().await?, connection.describe(&|_| false).await?);
            Ok::<_, Stop>((connection, subscription, server, publication))
        };
        let (connection, mut subscription, server, publication) = self.serve_during(reach).await??;
        self.take_up(&*connection, server, &publication).await?;

        if !self.pipeline.has_slot() {
            let clear = async {
                connection.drop_slot(history).await?;
                connection.slot().await
            };
            if self.serve_during(clear).await??.is_some_and(|slot| slot.lost) {
                self.pipeline.rename_slot(server.database);
                return Err(Stop::Blocked(format!(
                    "slot {} belongs to another database, so ours gets a new name",
                    source.slot_name(history)?
                )));
            }
            let create = reporting_blockers(&*connection, &status, subscription.create_slot());
            let position = self.serve_during(create).await??;
            let origin = SlotOrigin { wal_id: server.wal_id, publication: publication.oid };
            self.pipeline.note_new_slot(origin, position);
            self.acknowledgements.begin_session(position);
        }
        let (wal_id, Progress { position, last_commit, .. }) = self.pipeline.resume_point(&publication)?;
        if let Continuity::Broken(why) =
            self.serve_during(subscription.continuity(wal_id, position)).await??
        {
            return Err(self.note_rollback(&*connection, &why).await?);
        }
        self.pipeline.note_wal(server.wal_id);
        match self.serve_during(subscription.resume(position, last_commit)).await?? {
            Resumed::Stream(stream) => {
                self.pipeline.note_continuity();
                Ok((connection, stream))
            }
            Resumed::Diverged(why) => Err(self.note_rollback(&*connection, &why).await?),
        }
    }

    pub(super) fn connection_rank(&self) -> u64 {
        self.term * ATTEMPTS_PER_TERM + self.pipeline.reconnects().min(ATTEMPTS_PER_TERM - 2)
    }

    /// Checks that this is our source, claims it, and moves past all that the log may have lost.
    async fn take_up(
        &mut self,
        connection: &dyn Connection,
        server: Server,
        publication: &Publication,
    ) -> Result {
        let read = async { tokio::try_join!(connection.record(), connection.slot(), connection.era_mark()) };
        let (record, slot, era_mark) = self.serve_during(read).await??;
        let mut keeps_table_oids = false;
        if let Some(earlier) = self.pipeline.tables_before_upgrade(server) {
            let is_wanted = |name: &_| earlier.contains_key(name);
            let now = self.serve_during(connection.describe(&is_wanted)).await??;
            let kept = now.tables.iter().filter(|table| earlier.get(&table.name) == Some(&table.oid));
            keeps_table_oids = kept.count() == earlier.len();
        }
        let facts = SourceFacts {
            settings: Settings { slot: self.source.slot_name(0)?, publication: publication.name.clone() },
            address: connection.address(),
            keeps_table_oids,
            server,
            publication: publication.oid,
            acknowledged: slot.as_ref().and_then(|slot| slot.confirmed_flush),
            has_our_slot: slot.is_some_and(|slot| !slot.lost),
            reservations: record::reservations(&record)?,
            era_mark: era_mark.map(Era),
        };
        self.acknowledgements.begin_session(facts.acknowledged.unwrap_or_default());
        let origin = self.pipeline.judge_source(&facts).inspect_err(|_| connection.pass_over())?;
        self.claim(connection, &record).await?;

        let mut recovery = self.pipeline.plan_recovery(&facts, origin)?;
        self.commit().await?;
        let (found, incarnation) = (facts.reservations.as_ref(), self.incarnation);
        recovery.reservations =
            record::write_reservations(connection, incarnation, found, recovery.reservations).await?;
        self.pipeline.succeed(recovery);

        let ceiling = record::write_ceiling(&connection.record().await?)?;
        if let Some(wanted) = self.pipeline.take_up_write_ceiling(ceiling)? {
            let raised = record::raise_write_ceiling(connection, incarnation, wanted).await?;
            self.pipeline.note_write_ceiling(raised);
        }
        self.pipeline.take_up_schema(record::schema(&record)?);
        connection.drop_era_marks().await?;
        let history = self.pipeline.history();
        if let Some(replaced) =
            found.filter(|it| it.history != history && it.origin.database == origin.database)
        {
            connection.drop_slot(replaced.history).await?;
        }
        self.pipeline.ensure_config_is_current()
    }

    /// Keeps two leaders from reading one source.
    async fn claim(&mut self, connection: &dyn Connection, record: &Record) -> Result {
        let (incarnation, rank) = (self.incarnation, self.connection_rank());
        let is_owner = record::is_owner(record, incarnation)?;
        match self.serve_during(connection.claim(incarnation, rank, is_owner)).await?? {
            Claim::Held => {
                self.pipeline.note_claim_held();
                Ok(())
            }
            Claim::Busy => Err(Stop::Blocked("another leader of this cluster is reading the source".into())),
            Claim::Taken(reader) => {
                self.pipeline.note_claim_taken();
                Err(Stop::Blocked(format!(
                    "another cluster is reading this database: {reader}. If these nodes belong to it, empty them and \
                     correct --peers; if both are wanted, give each its own slot_name_prefix"
                )))
            }
        }
    }

    /// The source lacks something that the log has read from it.
    async fn note_rollback(&mut self, connection: &dyn Connection, why: &str) -> Result<Stop> {
        if let Some((logged, marks)) = self.pipeline.plan_doubt() {
            let marks =
                record::write_reservations(connection, self.incarnation, Some(&logged), marks).await?;
            self.pipeline.note_doubt(marks);
        }
        Ok(Stop::Gap(format!("the source does not continue what we have read: {why}")))
    }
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
