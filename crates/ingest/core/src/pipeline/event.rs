//! All that goes into the [`Pipeline`](super::Pipeline), and all that comes out.

use std::sync::Arc;

use bucketsync_postgres_api::{
    CatalogScope, CatalogVersion, CommitId, ObjectId, Position, Publication, TableName,
};
use bucketsync_row_index::Key;

use crate::Request;
use crate::api::log::Sealed;
use crate::api::request::Responder;
use crate::identity::Reservations;
use crate::index::overlay::EntryNumber;
use crate::index_gc::Scan;
use crate::reconcile::{ReconciliationId, Start, Step};
use crate::recorder::ReservationWrite;
use crate::recorder::SchemaRecord;
use crate::rows::definition_diff::{Count, DefinitionDiff};
use crate::rows::prepare::{Changes, Layouts};
use crate::rows::rules::{ReaderIndex, Rules};

pub enum Event {
    /// The time of [`Pipeline::alarm`](super::Pipeline::alarm) has come.
    Alarm,
    Request(Request, Responder),
    /// The log has committed the entries up to this one, and the row index has them.
    Applied(EntryNumber),
    /// The stream has been proven to continue the log. The events below come only from here until the session ends.
    Connected,
    /// The next part of the stream, if the pipeline [wants it](super::Pipeline::wants_changes).
    Changes(Changes),
    /// The next step of a reconciliation's reader. It comes only if the pipeline [wants
    /// rows](super::Pipeline::wants_rows).
    Reconciliation(ReconciliationId, Step),
    /// Keys that a [`Scan`] has found, or `None` at its end. They too come only if the pipeline wants rows.
    Scanned(Option<Vec<Key>>),
    /// Answers [`Action::DiffDefinitions`].
    Counted(Count),
    /// Answers [`Action::ReadCatalog`].
    Catalog(CatalogVersion, Option<Box<Publication>>),
    MarkerSent,
    ReservationsWritten(Reservations),
    WriteCeilingRaised(u64),
    SchemaWritten,
    /// Answers [`Action::FindChangedTables`].
    ChangedTables(Option<Vec<ObjectId>>),
}

/// An action that fails ends the session. Without a session, only entries are still appended.
pub enum Action {
    /// Append an entry to the log. Entries must be appended in the order of their actions.
    Append(Sealed),
    Acknowledge(Position),
    /// Drop the stream, with all that it has read ahead, and read a new one from here.
    RestartStream {
        position: Position,
        last: Option<CommitId>,
    },
    /// Have the workers prepare further changes by these.
    UseLayouts(Arc<Layouts>),
    /// Check the source against these, for operators.
    UseRules(Arc<Rules>),
    /// Read the catalog's version, and then describe the wanted tables unless it has this fingerprint.
    ReadCatalog {
        scope: Arc<CatalogScope>,
        /// The commit that the stream waits at.
        awaited: Option<Position>,
        unless: Option<i64>,
        wanted: WantedTables,
    },
    SendMarker(Vec<u8>),
    WriteReservations(Box<ReservationWrite>),
    /// Raise the record's ceiling of write checkpoints to at least this.
    RaiseWriteCeiling(u64),
    /// Replace the schema's past in the source's record.
    WriteSchema(SchemaRecord),
    StartReconciliation(Start),
    /// End any scan of the row index that is under way, and start this one.
    Scan(Option<Scan>),
    DiffDefinitions(DefinitionDiff),
    /// Find which tables the rest of a transaction changed, since the source cannot finish sending it.
    FindChangedTables {
        commit: Position,
        xid: u32,
        delivered: u64,
    },
}

/// The tables to describe: those that the rules read, or that a config reads which is about to be judged.
pub struct WantedTables {
    pub rules: Arc<Rules>,
    pub proposed: Vec<Arc<ReaderIndex>>,
}

impl WantedTables {
    pub fn contains(&self, name: &TableName) -> bool {
        self.rules.readers([name].into_iter()).next().is_some()
            || self.proposed.iter().any(|readers| !readers.of([name].into_iter()).is_empty())
    }
}
