//! Gets from the log's position to a stream that is proven to continue it, in the same steps on every kind of source.

use bucketsync_source_api::{ControlRecord, ControlStore, ReaderLock};

use super::approach::{Approach, Resumed, Resumption, Start};
use super::{Driver, FIRST_RETRY, Following, Source, record};
use crate::api::sources::SourceId;
use crate::identity::{Database, LastSlot, Origin, Reservations, SourceFacts, expected_slot};
use crate::recorder::OWNER_FIELD;
use crate::stop::{Result, Stop};

/// A leader also has to be able to end its own earlier connection, which the source may not know is dead. So
/// connections are ranked by term, and then by attempt.
const ATTEMPTS_PER_TERM: u64 = 1_000_000;

impl Driver {
    pub(super) fn connection_rank(&self) -> u64 {
        self.shared.term * ATTEMPTS_PER_TERM
            + self.shared.pipeline.lock().reconnects().min(ATTEMPTS_PER_TERM - 2)
    }

    pub(super) async fn connect(&mut self, source: &dyn Source) -> Result<Following> {
        let (known, rank) = (self.known(), self.connection_rank());
        let (mut approach, mut facts) =
            self.serve_during(source.approach(&known, rank, &self.status)).await?;
        facts.reservations =
            if facts.keeps_record { record::reservations(&facts.record)? } else { known.recorded.promised };
        let origin = self.vet(&mut *approach, &mut facts).await?;
        self.acknowledged = facts.database.timeline().map(|_| facts.acknowledged.unwrap_or_default());
        self.take_up(approach.control(), &facts, origin).await?;
        self.note_past(&mut *approach, &facts).await?;
        self.decide(|it| it.ensure_config_is_current())?;
        self.start(&mut *approach).await?;
        self.resume(&mut *approach, &facts).await
    }

    /// Completes the facts, and has them judged.
    async fn vet(&self, approach: &mut dyn Approach, facts: &mut SourceFacts) -> Result<Origin> {
        let (known, last_slot) = (self.known(), record::last_slot(&facts.record)?);
        let logged = known.recorded.reservations.as_ref();
        let settings = known.recorded.settings.as_ref().zip(facts.settings.as_ref());
        let has_new_prefix = settings.is_some_and(|(then, now)| then.slot != now.slot);
        let found = (last_slot, facts.reservations.as_ref());
        if let Some((dataset, used_on)) =
            expected_slot((known.dataset, known.slot, logged), found, has_new_prefix)
        {
            facts.seems_restored |= self.serve_during(approach.lacks_slot(dataset, used_on)).await?;
        }
        let followed =
            self.decide(|it| Vec::from_iter(it.tables().values().flat_map(|it| it.description.clone())));
        // Checkpoints go on while a source is connected to, and can publish its last changes.
        let presence = self.serve_during(approach.find(&self.known(), &followed)).await?;
        if let (
            Some(Database::Numbered { major_version: then, .. }),
            Database::Numbered { major_version: now, .. },
        ) = (logged.map(|it| it.origin.database), facts.database)
            && now > then
        {
            facts.upgraded_at = self.serve_during(approach.find_upgrade(&known, &followed)).await?;
        }
        if let Some(write) = known.last_change.placed_write
            && facts.reservations.as_ref().is_some_and(|it| it.serial < write.serial)
        {
            facts.has_reused_positions = self.serve_during(approach.has_started_past(write)).await?;
        }
        let origin = self.decide(|it| it.judge_source(facts, &presence));
        // Every other host is an old primary beside a standby that has been promoted, so that one stays the one to adopt.
        let timelines = known.slot.map(|it| it.timeline).zip(facts.database.timeline());
        if origin.is_err()
            && !timelines
                .is_some_and(|(then, now)| then.system_id == now.system_id && then.timeline < now.timeline)
        {
            approach.pass_over();
        }
        origin
    }

    /// Deals with what has happened to the source since the log last read it.
    async fn note_past(&self, approach: &mut dyn Approach, facts: &SourceFacts) -> Result {
        let known = self.known();
        let replaced = facts
            .reservations
            .as_ref()
            .filter(|it| it.dataset != known.dataset && it.origin.database == facts.database);
        approach.clear(replaced.map(|it| it.dataset)).await?;
        if !known.recorded.lost_stretches.is_empty()
            && let Some(content) = approach.control().kept_marker().await?
        {
            self.decide(|it| it.note_kept_marker(&content));
        }
        if let Some(server) = facts.server.clone() {
            self.decide(|it| it.note_server(server));
        }
        if let Some(restart) = facts.restart {
            self.decide(|it| it.note_restart(restart));
        }
        Ok(())
    }

    /// Gives the log a position, unless it has one.
    async fn start(&mut self, approach: &mut dyn Approach) -> Result {
        let known = self.known();
        if known.slot.is_some() || known.cursor.is_some() {
            return Ok(());
        }
        match self.serve_during(approach.start(&self.status)).await? {
            Start::Slot(position, slot) => {
                self.decide(|it| it.note_start(position, Some(slot), None));
                self.acknowledged = Some(position);
            }
            Start::Cursor(position, cursor) => self.decide(|it| it.note_start(position, None, Some(cursor))),
            Start::NameTaken(database, slot) => {
                self.decide(|it| it.rename_slot(database));
                return Err(Stop::Blocked(format!(
                    "slot {slot} belongs to another database, so ours gets a new name"
                )));
            }
        }
        Ok(())
    }

    async fn resume(&self, approach: &mut dyn Approach, facts: &SourceFacts) -> Result<Following> {
        let known = &self.known();
        // So even empty disks can miss our slot.
        let made = LastSlot::Made { dataset: known.dataset };
        if known.slot.is_some() && record::last_slot(&facts.record)? != Some(made) {
            record::write_last_slot(approach.control(), &self.claim, made).await?;
        }
        if known.slot.is_some() && record::is_shard(&facts.record)? != known.is_shard {
            record::write_is_shard(approach.control(), &self.claim, known.is_shard).await?;
        }
        let (tables, wanted) = self.decide(|it| {
            let tables = it.tables().with_parked().filter(|_| known.cursor.is_some());
            (tables.flat_map(|(_, it)| it.description.clone()).collect(), it.rules().wanted().clone())
        });
        let from = Resumption {
            known,
            tables,
            wanted,
            scratch: self.index.directory(),
            catalog_interval: self.catalog_interval,
        };
        match self.serve_during(approach.resume(from)).await? {
            Resumed::Stream(following, timeline) => {
                if let Some(timeline) = timeline {
                    self.decide(|it| it.note_timeline(timeline));
                }
                Ok(following)
            }
            Resumed::RolledBack(why) => Err(self.note_rollback(approach.control(), &why).await?),
        }
    }

    /// Locks a source that [has been judged](crate::pipeline::Connecting::judge_source) ours, and moves past all that the log may have lost.
    async fn take_up(&self, control: &dyn ControlStore, facts: &SourceFacts, origin: Origin) -> Result {
        if self.id != SourceId::FIRST {
            return self.join(control, facts, origin).await;
        }
        let record = &facts.record;
        let held = self.lock(control, record::is_owner(record, self.claim.incarnation)?).await?;
        held.inspect_err(|_| self.decide(|it| it.note_claim_taken()))?;
        self.decide(|it| it.note_claim_held());
        let mut plan = self.decide(|it| it.plan_recovery(facts, origin))?;
        self.commit().await?;
        let latest;
        (plan.reservations, latest) = self
            .reserve(control, Some(record.clone()), facts.reservations.as_ref(), plan.reservations)
            .await?;
        self.decide(|it| it.succeed(plan));

        let ceiling = record::write_ceiling(&latest)?;
        if let Some(wanted) = self.decide(|it| it.take_up_write_ceiling(ceiling))? {
            let raised = record::raise_write_ceiling(control, &self.claim, wanted).await?;
            self.decide(|it| it.note_write_ceiling(raised));
        }
        self.decide(|it| {
            it.note_chosen_ceiling(record::chosen_ceiling(&latest)?);
            it.take_up_schema(record::schema(record)?);
            it.take_up_revocations(record::revocations(record)?)
        })
    }

    /// As [`Self::take_up`], for a source other than the first. Its record names no owner, since the first source's does.
    async fn join(&self, control: &dyn ControlStore, facts: &SourceFacts, origin: Origin) -> Result {
        let (record, found) = (&facts.record, facts.reservations.as_ref());
        let (marks, is_owner) =
            (self.decide(|it| it.plan_join(facts, origin))?, self.decide(|it| it.is_proven_owner()));
        if record.fields.contains_key(OWNER_FIELD) {
            // A shard that was split from the first source has brought that one's record along. One that was listed first by mistake
            // has been claimed by a cold start, and never read.
            if !(is_owner && (found.is_none() || self.decide(|it| it.is_copy_of_first(found)))) {
                return Err(Stop::Blocked(
                    "its record says that it is the first source of a cluster. Tear that cluster down, or give this \
                     connection another slot_name_prefix"
                        .into(),
                ));
            }
            control.update_record(record, OWNER_FIELD, serde_json::Value::Null).await?;
        }
        // Another cluster's dataset is taken over only once nobody reads it.
        let is_ours = found.is_none_or(|it| it.dataset == marks.dataset)
            || self.decide(|it| it.is_copy_of_first(found));
        self.lock(control, is_owner && is_ours).await??;
        while !self.decide(|it| it.enlist()) {
            self.decide(|it| it.is_ready())?;
            self.serve_during(tokio::time::sleep(FIRST_RETRY)).await;
        }
        let (marks, _) = self.reserve(control, None, found, marks).await?;
        self.decide(|it| it.join(marks));
        let schema = record::schema(record)?;
        self.decide(|it| it.take_up_schema(schema));
        Ok(())
    }

    /// Returns the reservations as they were written, and the record that they were written to.
    async fn reserve(
        &self,
        control: &dyn ControlStore,
        known: Option<ControlRecord>,
        expected: Option<&Reservations>,
        marks: Reservations,
    ) -> Result<(Reservations, ControlRecord)> {
        if control.keeps_record() {
            return record::replace_reservations(control, &self.claim, known, expected, marks).await;
        }
        let marks = self.decide(|it| it.promise(marks));
        self.commit().await.map(|()| (marks, ControlRecord::default()))
    }

    /// Keeps two leaders from reading one source. The inner error says that another cluster has the lock.
    async fn lock(&self, control: &dyn ControlStore, is_owner: bool) -> Result<Result> {
        let (incarnation, rank) = (self.claim.incarnation, self.connection_rank());
        match self.serve_during(control.lock(incarnation, rank, is_owner)).await? {
            ReaderLock::Held => Ok(Ok(())),
            ReaderLock::Busy => {
                Err(Stop::Blocked("another leader of this cluster is reading the source".into()))
            }
            ReaderLock::Taken(reader) => Ok(Err(Stop::Blocked(format!(
                "another cluster is reading this database: {reader}. If these nodes belong to it, empty them and \
                 correct --peers; if both are wanted on Postgres, give each its own slot_name_prefix"
            )))),
        }
    }

    /// The source lacks something that the log has read from it, though no change that tablets have.
    async fn note_rollback(&self, control: &dyn ControlStore, why: &str) -> Result<Stop> {
        if let Some((logged, marks)) = self.decide(|it| it.plan_doubt()) {
            let (marks, _) = self.reserve(control, None, Some(&logged), marks).await?;
            self.decide(|it| it.note_doubt(marks));
        }
        Ok(Stop::Gap(format!("the source does not continue what we have read: {why}")))
    }
}
