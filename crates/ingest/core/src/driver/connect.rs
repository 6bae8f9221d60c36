//! The steps of connecting that every source takes.

use bucketsync_source_api::{ControlRecord, ControlStore, ReaderLock};

use super::{Driver, record};
use crate::identity::{Origin, Reservations};
use crate::recorder::SourceFacts;
use crate::stop::{Result, Stop};

/// A leader also has to be able to end its own earlier connection, which the source may not know is dead. So
/// connections are ranked by term, and then by attempt.
const ATTEMPTS_PER_TERM: u64 = 1_000_000;

impl Driver {
    pub fn connection_rank(&self) -> u64 {
        self.term * ATTEMPTS_PER_TERM + self.pipeline.reconnects().min(ATTEMPTS_PER_TERM - 2)
    }

    /// Locks a source that [has been judged](crate::pipeline::Pipeline::judge_source) ours, and moves past all that the log may have lost.
    pub async fn take_up(
        &mut self,
        control: &dyn ControlStore,
        record: &ControlRecord,
        facts: &SourceFacts,
        origin: Origin,
    ) -> Result {
        self.lock(control, record).await?;
        self.claim = record::Claim::new(self.claim.incarnation).into();
        let mut plan = self.pipeline.plan_recovery(facts, origin)?;
        self.commit().await?;
        let latest;
        (plan.reservations, latest) = self
            .reserve(control, Some(record.clone()), facts.reservations.as_ref(), plan.reservations)
            .await?;
        self.pipeline.succeed(plan);

        let ceiling = record::write_ceiling(&latest)?;
        if let Some(wanted) = self.pipeline.take_up_write_ceiling(ceiling)? {
            let raised = record::raise_write_ceiling(control, &self.claim, wanted).await?;
            self.pipeline.note_write_ceiling(raised);
        }
        self.pipeline.note_chosen_ceiling(record::chosen_ceiling(&latest)?);
        self.pipeline.take_up_schema(record::schema(record)?);
        self.pipeline.take_up_revocations(record::revocations(record)?)
    }

    /// Has the record say that our slot exists, so that even empty disks can miss it.
    pub async fn record_slot(
        &mut self,
        control: &dyn ControlStore,
        found: Option<record::LastSlot>,
    ) -> Result {
        let made = record::LastSlot::Made { history: self.pipeline.history() };
        if found == Some(made) { Ok(()) } else { record::write_last_slot(control, &self.claim, made).await }
    }

    /// Returns the reservations as they were written, and the record that they were written to.
    async fn reserve(
        &mut self,
        control: &dyn ControlStore,
        known: Option<ControlRecord>,
        expected: Option<&Reservations>,
        marks: Reservations,
    ) -> Result<(Reservations, ControlRecord)> {
        if control.keeps_record() {
            return record::replace_reservations(control, &self.claim, known, expected, marks).await;
        }
        let marks = self.pipeline.promise(marks);
        self.commit().await.map(|()| (marks, ControlRecord::default()))
    }

    /// Keeps two leaders from reading one source.
    async fn lock(&mut self, control: &dyn ControlStore, record: &ControlRecord) -> Result {
        let (incarnation, rank) = (self.claim.incarnation, self.connection_rank());
        let is_owner = record::is_owner(record, incarnation)?;
        match self.serve_during(control.lock(incarnation, rank, is_owner)).await?? {
            ReaderLock::Held => {
                self.pipeline.note_claim_held();
                Ok(())
            }
            ReaderLock::Busy => {
                Err(Stop::Blocked("another leader of this cluster is reading the source".into()))
            }
            ReaderLock::Taken(reader) => {
                self.pipeline.note_claim_taken();
                Err(Stop::Blocked(format!(
                    "another cluster is reading this database: {reader}. If these nodes belong to it, empty them and \
                     correct --peers; if both are wanted on Postgres, give each its own slot_name_prefix"
                )))
            }
        }
    }

    /// The source lacks something that the log has read from it, though no change that tablets have.
    pub async fn note_rollback(&mut self, control: &dyn ControlStore, why: &str) -> Result<Stop> {
        if let Some((logged, marks)) = self.pipeline.plan_doubt() {
            let (marks, _) = self.reserve(control, None, Some(&logged), marks).await?;
            self.pipeline.note_doubt(marks);
        }
        Ok(Stop::Gap(format!("the source does not continue what we have read: {why}")))
    }
}
