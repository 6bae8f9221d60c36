//! All that goes into the [`Pipeline`](super::Pipeline), and all that comes out.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_row_index::Key;
use bucketsync_source_api::{CommitId, Confirmation, ObjectId, Position, Spooled, Wanted};
use tokio::time::Instant;

use super::deferral::PassStep;
use super::tracker::{CatalogMessage, SchemaTracker};
use crate::Request;
use crate::api::log::ClosedEntry;
use crate::api::request::Responder;
use crate::api::sources::SourceId;
use crate::identity::Reservations;
use crate::index::overlay::EntryNumber;
use crate::index_gc::Scan;
use crate::reconcile::{ReconciliationId, Start, Step};
use crate::recorder::ReservationWrite;
use crate::recorder::SchemaRecord;
use crate::rows::definition_diff::{Count, DefinitionDiff};
use crate::rows::keys::KeyColumns;
use crate::rows::prepare::{Changes, Layouts};
use crate::rows::rules::Rules;
use crate::write_checkpoints::ChosenCeiling;

pub enum Event {
    /// The time of [`Pipeline::alarm`](super::Pipeline::alarm) has come.
    Alarm,
    Request(Request, Responder),
    /// The log has committed the entries up to this one, and the row index has them.
    Applied(EntryNumber),
    Source(SourceId, SourceEvent),
}

/// What one source's session brings.
pub enum SourceEvent {
    /// The stream has been proven to continue the log. The events below come only from here until the session ends.
    Connected(Box<dyn SchemaTracker>),
    /// The next part of the stream, if the pipeline [wants it](super::Pipeline::wants_changes), and when it had come from the
    /// source.
    Changes(Changes, Instant),
    /// The next part of a [spooled commit](SourceAction::ReadSpooled), or `None` at its end, if the pipeline [wants
    /// it](super::Pipeline::wants_spooled).
    Spooled(Option<Changes>),
    /// Answers [`SourceAction::ReadPass`].
    PassStep(PassStep),
    /// The next step of a reconciliation's reader. It comes only if the pipeline [wants
    /// rows](super::Pipeline::wants_rows).
    Reconciliation(ReconciliationId, Step),
    /// Keys that a [`Scan`] has found, or `None` at its end. They too come only if the pipeline wants rows.
    Scanned(Option<Vec<Key>>),
    /// Answers [`SourceAction::DiffDefinitions`].
    Counted(Count),
    /// Answers [`SourceAction::ReadCatalog`].
    Catalog(CatalogMessage),
    MarkerSent,
    /// Answers [`SourceAction::CheckPrimary`]. The source asks for this `spacing` from one check to the next.
    PrimaryChecked {
        confirmation: Confirmation,
        spacing: Duration,
    },
    ReservationsWritten(Reservations),
    WriteCeilingRaised(u64),
    ChosenCeilingRaised(ChosenCeiling),
    SchemaWritten,
    RevocationsWritten {
        keeps_record: bool,
    },
    /// Answers [`SourceAction::FindChangedTables`].
    ChangedTables(Option<Vec<ObjectId>>),
}

pub enum Action {
    /// Append an entry to the log. Entries must be appended in the order of their actions.
    Append(ClosedEntry),
    Source(SourceId, SourceAction),
}

/// Work for one source's session. An action that fails ends the session, and one that finds no session is dropped.
pub enum SourceAction {
    Acknowledge(Position),
    /// Drop the stream, with all that it has read ahead, and read a new one from here.
    RestartStream {
        position: Position,
        last: Option<CommitId>,
    },
    /// Have the workers prepare further changes by these.
    UseLayouts(Arc<Layouts>),
    /// Have the workers prepare this commit's changes, by these layouts or else by the stream's. The last one has been read to its end.
    ReadSpooled(Spooled, Option<Arc<Layouts>>),
    /// Read the first of the deferred changes under these keys, and their records.
    ReadPass(RangeInclusive<Key>),
    /// Find the rows of open transactions by these.
    UseKeyColumns(Arc<KeyColumns>),
    /// Have the stream bring these rules' tables, and check the source against them for operators.
    UseRules(Arc<Rules>),
    /// Answer the tracker's probe. The `wanted` tables are those of the rules, and of any config that is about to be judged.
    ReadCatalog {
        probe: CatalogMessage,
        wanted: Arc<Wanted>,
    },
    SendMarker(Vec<u8>),
    /// Ask whether the source's address still leads to the session's server.
    CheckPrimary,
    /// One that a restore from the archive needs.
    KeepMarker(Vec<u8>),
    /// Fetches by key do not release the readers of these tables.
    CompleteRows(Vec<bucketsync_source_api::TableName>),
    WriteReservations(Box<ReservationWrite>),
    /// Raise the record's ceiling of write checkpoints to at least this.
    RaiseWriteCeiling(u64),
    RaiseChosenCeiling(u64),
    /// Replace the schema's past in the source's record.
    WriteSchema(SchemaRecord),
    /// Merge these into the revocations in the source's record.
    WriteRevocations(bucketsync_model::Revocations),
    StartReconciliation(Start),
    /// End any scan of the row index that is under way, and start this one.
    Scan(Option<Scan>),
    DiffDefinitions(DefinitionDiff),
    /// Find which tables the rest of a transaction changed, since the source cannot finish sending it.
    FindChangedTables {
        transaction: CommitId,
        delivered: u64,
    },
}
