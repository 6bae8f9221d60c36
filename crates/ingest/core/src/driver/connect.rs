//! The steps of connecting that every source takes.

use bucketsync_source_api::{ControlRecord, ControlStore, ReaderLock};

use super::{Driver, record};
use crate::api::sources::SourceId;
use crate::identity::{Origin, Reservations};
use crate::recorder::{OWNER_FIELD, SourceFacts};
use crate::stop::{Result, Stop};

/// A leader also has to be able to end its own earlier connection, which the source may not know is dead. So
/// connections are ranked by term, and then by attempt.
const ATTEMPTS_PER_TERM: u64 = 1_000_000;

impl Driver {
    pub fn connection_rank(&self) -> u64 {
        self.shared.term * ATTEMPTS_PER_TERM
            + self.shared.pipeline.lock().reconnects().min(ATTEMPTS_PER_TERM - 2)
    }

    /// Locks a source that [has been judged](crate::pipeline::Connecting::judge_source) ours, and moves past all that the log may have lost.
    pub async fn take_up(
        &self,
        control: &dyn ControlStore,
        record: &ControlRecord,
        facts: &SourceFacts,
        origin: Origin,
    ) -> Result {
        if self.id != SourceId::FIRST {
            return self.join(control, record, facts, origin).await;
        }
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
    async fn join(
        &self,
        control: &dyn ControlStore,
        record: &ControlRecord,
        facts: &SourceFacts,
        origin: Origin,
    ) -> Result {
        let found = facts.reservations.as_ref();
        let (marks, is_owner) =
            (self.decide(|it| it.plan_join(facts, origin))?, self.decide(|it| it.is_proven_owner()));
        if record.fields.contains_key(OWNER_FIELD) {
            // A shard that was split from the first source has brought that one's record along.
            if !(is_owner && self.decide(|it| it.is_copy_of_first(found))) {
                return Err(Stop::Blocked(
                    "its record says that it is the first source of a cluster. Tear that cluster down, or give this \
                     connection another slot_name_prefix"
                        .into(),
                ));
            }
            control.update_record(record, OWNER_FIELD, serde_json::Value::Null).await?;
        }
        self.lock(control, is_owner).await??;
        let (marks, _) = self.reserve(control, None, found, marks).await?;
        self.decide(|it| it.join(marks));
        let schema = record::schema(record)?;
        self.decide(|it| it.take_up_schema(schema));
        Ok(())
    }

    /// Has the record say that our slot exists, so that even empty disks can miss it.
    pub async fn record_slot(&self, control: &dyn ControlStore, found: Option<record::LastSlot>) -> Result {
        let made = record::LastSlot::Made { history: self.known().history };
        if found == Some(made) { Ok(()) } else { record::write_last_slot(control, &self.claim, made).await }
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
    pub async fn note_rollback(&self, control: &dyn ControlStore, why: &str) -> Result<Stop> {
        if let Some((logged, marks)) = self.decide(|it| it.plan_doubt()) {
            let (marks, _) = self.reserve(control, None, Some(&logged), marks).await?;
            self.decide(|it| it.note_doubt(marks));
        }
        Ok(Stop::Gap(format!("the source does not continue what we have read: {why}")))
    }
}
