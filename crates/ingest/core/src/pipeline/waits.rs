//! Tells operators what tablets are waiting for.
//!
//! Most waits end by themselves within a second, and `status` only mentions them. One becomes a problem when its copy
//! fails or when it has lasted [`PATIENCE`], and stays one until it ends, under any leader.

use std::collections::BTreeMap;

use bucketsync_model::BucketPattern;
use bucketsync_row_index::TableId;
use itertools::Itertools;
use tokio::time::Instant;

use crate::index::record::DefinitionId;
use crate::shared_status::{PATIENCE, SharedStatus};
use crate::state::{Hold, PublishGate};
use crate::writer::Writer;
use crate::{Phase, ProblemKind};

const DEFINITIONS_NAMED: usize = 5;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    /// Some buckets are held, perhaps for one reason after another.
    Buckets((DefinitionId, BucketPattern)),
    /// Nothing is published, though the source is in reach.
    Checkpoint,
}

pub struct Waits {
    /// When each wait will have lasted too long.
    deadlines: BTreeMap<Subject, Instant>,
    /// Whether an earlier leader has reported those that this one starts with.
    are_inherited: bool,
}

impl Waits {
    pub fn open(writer: &Writer) -> Self {
        let are_inherited = writer.state().reported.iter().any(|it| it.kind == ProblemKind::HeldDefinition);
        Self { deadlines: BTreeMap::new(), are_inherited }
    }

    pub fn alarm(&self, now: Instant) -> Option<Instant> {
        self.deadlines.values().copied().filter(|&deadline| deadline > now).min()
    }

    /// `failures` are the tables whose copies fail, and `others` say what else tablets have long waited for.
    /// `invisible` is a transaction that the stream has long been waiting at.
    pub fn show(
        &mut self,
        writer: &mut Writer,
        status: &SharedStatus,
        failures: &[(TableId, &str)],
        others: impl Iterator<Item = String>,
        invisible: Option<u32>,
        deferral_progress: impl Fn(TableId) -> Option<String>,
    ) {
        let publish_gate = writer.publish_gate();
        let failure =
            |id: TableId| failures.iter().copied().find(|(table, _)| *table == id).map(|(_, why)| why);
        let holds = writer.held().iter().filter(|(hold, _)| !hold.needs_operator());
        let holds = holds.map(|(hold, definitions)| match hold {
            Hold::Repair { table, .. } => (hold, definitions, failure(*table)),
            _ => (hold, definitions, None),
        });
        let holds = holds.collect_vec();
        let stall = describe_stall(publish_gate);

        let held = holds.iter().flat_map(|(_, readers, _)| readers.iter()).cloned().map(Subject::Buckets);
        self.time(writer.now.instant, held.chain(stall.map(|_| Subject::Checkpoint)));
        let is_overdue = |subject| self.deadlines[&subject] <= writer.now.instant;

        let failed = holds.iter().find(|(.., failure)| failure.is_some());
        let overdue =
            holds.iter().find(|(_, held, _)| held.iter().cloned().map(Subject::Buckets).any(is_overdue));
        let hold_problem = failed.or(overdue).map(|(hold, definitions, failure)| {
            let names = definitions.ids().map(|id| writer.state().describe(id, definitions));
            let names = names.unique().take(DEFINITIONS_NAMED).join(", ");
            let readers = if names.is_empty() { names } else { format!(" that read {names}") };
            format!(
                "tablets{readers} wait while {}. {}",
                with_failure(hold.why(), *failure),
                Hold::REVOCATIONS_WAIT
            )
        });
        let stall_problem = stall.filter(|_| is_overdue(Subject::Checkpoint));
        let problems = [hold_problem, stall_problem.map(|why| format!("every tablet waits while {why}"))];

        let hold = failed.or(holds.first()).map(|(hold, _, failure)| match hold {
            Hold::Deferral { table, why } if let Some(progress) = deferral_progress(*table) => {
                format!("{why}; {progress}")
            }
            _ => with_failure(hold.why(), *failure),
        });
        let (stopped_because, held_because) = match (publish_gate, invisible) {
            (PublishGate::AwaitVisibility(xid), _) | (_, Some(xid)) => (Some(describe_invisible(xid)), hold),
            (PublishGate::AwaitRepair, _) => (hold, None),
            _ => (None, hold),
        };
        let is_copying = publish_gate == PublishGate::AwaitRepair || writer.state().configs.active.is_none();
        status.update(|status| {
            status.phase = if is_copying { Phase::Copying } else { Phase::Streaming };
            (status.stopped_because, status.held_because) = (stopped_because, held_because);
        });
        writer.report(ProblemKind::HeldDefinition, problems.into_iter().flatten().chain(others));
    }

    /// Starts the clock of each subject that is new, and forgets those that have stopped waiting.
    fn time(&mut self, now: Instant, subjects: impl Iterator<Item = Subject>) {
        let fresh = if std::mem::take(&mut self.are_inherited) { now } else { now + PATIENCE };
        // Every session begins by waiting for the catalog.
        let deadline = |subject| {
            let fresh = if subject == Subject::Checkpoint { now + PATIENCE } else { fresh };
            let deadline = self.deadlines.get(&subject).copied().unwrap_or(fresh);
            (subject, deadline)
        };
        self.deadlines = subjects.map(deadline).collect();
    }

    /// A session that has ended says for itself why nothing is published.
    pub fn end_session(&mut self) {
        self.deadlines.remove(&Subject::Checkpoint);
    }
}

pub fn with_failure(why: &str, failure: Option<&str>) -> String {
    match failure {
        Some(failure) => format!("{why}; the last attempt failed: {failure}"),
        None => why.to_owned(),
    }
}

/// Says why nothing is published, if the cause is not shown at once and a healthy stream does not have it.
fn describe_stall(publish_gate: PublishGate) -> Option<&'static str> {
    match publish_gate {
        PublishGate::AwaitRebuild => Some("every bucket is built again under a new name"),
        PublishGate::AwaitConfig => Some("the sync config that these nodes had lost is deployed"),
        PublishGate::AwaitCatalog => {
            Some("the source's catalog is read; in Postgres, look for a lock on it in pg_locks")
        }
        PublishGate::AwaitIds => {
            Some("op ids are reserved in the source; look for a lock or a missing standby")
        }
        PublishGate::AwaitFetch => Some("rows that the stream left out are fetched from the source"),
        PublishGate::Publish
        | PublishGate::AwaitCommit
        | PublishGate::AwaitRepair
        | PublishGate::AwaitVisibility(_) => None,
    }
}

fn describe_invisible(xid: u32) -> String {
    format!(
        "Postgres has not yet made transaction {xid} visible, or a standby lacks it; it may be waiting for a synchronous standby"
    )
}
