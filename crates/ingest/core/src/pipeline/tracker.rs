//! How one kind of source ties its tables' descriptions to its stream.

use std::any::Any;
use std::sync::Arc;

use bucketsync_row_index::TableId;
use bucketsync_source_api::{CommitId, Cursor, Event, ObjectId, Position, TableName};
use tokio::time::Instant;

use crate::reconcile::Copies;
use crate::rows::layout::Layout;
use crate::rows::prepare::RowMessage;
use crate::rows::rules::Rules;
use crate::schema::SourceSchema;
use crate::stop::Result;
use crate::writer::SourceWriter;

/// A tracker's question for its own [session](crate::source::Session), or the answer.
pub type CatalogMessage = Box<dyn Any + Send>;

/// Lives for one session. Like the rest of the pipeline, it does no I/O and reads no clock.
pub trait SchemaTracker: Send {
    /// When the next read of the catalog is due.
    fn alarm(&self) -> Instant;

    /// Begins a read if one is due, if it `must_describe` the tables, or soon if a copy waits for one. None is under way.
    fn probe(
        &mut self,
        writer: &SourceWriter,
        must_describe: bool,
        copy_waits: bool,
    ) -> Option<CatalogMessage>;

    /// Takes the answer, and returns the tables if it has [reviewed](super::review) them. `rules` are absent if the answer is
    /// out of date.
    fn accept(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        rules: Option<&Arc<Rules>>,
        answer: CatalogMessage,
    ) -> Result<Option<Arc<SourceSchema>>>;

    /// Whether the stream may go on into this transaction, whose first events `follow`. If not, a read will be due.
    fn admits(
        &mut self,
        _writer: &SourceWriter,
        _begun: CommitId,
        _follow: &mut dyn Iterator<Item = &Event>,
    ) -> bool {
        true
    }

    /// A failover would keep every transaction below this.
    fn replicated(&self) -> Position {
        Position::MAX
    }

    /// The id of the transaction that the stream has long been waiting at.
    fn stalled_at(&self) -> Option<u32> {
        None
    }

    /// The stream has no more transactions below `position`. The progress moves there, at once or after a read.
    fn reach_idle(&mut self, writer: &mut SourceWriter, position: Position, cursor: Option<Cursor>);

    /// Whether a transaction that comes again has the same changes. If so, those that the log has are skipped by their count.
    fn repeats_exactly(&self) -> bool;

    /// Takes a [`Declare`](Event::Declare) or a [`Native`](Event::Native) event, which may come `directly_after` another.
    fn declare(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        event: &Event,
        directly_after: bool,
    ) -> Declared;

    /// Works out how to read the changes under one of the stream's table numbers.
    fn resolve(&mut self, writer: &mut SourceWriter, table: ObjectId) -> Result<Reading>;

    /// The table that a [`Recopy`](Event::Recopy) names, if its readers have to wait for a copy.
    fn find(&self, _writer: &mut SourceWriter, _name: &TableName) -> Result<Option<TableId>> {
        Ok(None)
    }

    /// Sees a change before it is applied. Returns false if it must not be, having asked for a copy.
    fn check_change(
        &self,
        _writer: &mut SourceWriter,
        _copies: &mut Copies,
        _layout: &Layout,
        _row: RowMessage,
    ) -> Result<bool> {
        Ok(true)
    }

    /// Whether [`Self::check_change`] could object to any change of this table, in the open transaction.
    fn checks_changes(&self, _writer: &SourceWriter, _layout: &Layout, _table: ObjectId) -> bool {
        false
    }

    /// A change has come in a shape that cannot be read as the table's.
    fn note_mismatch(&self, writer: &mut SourceWriter, copies: &mut Copies, id: TableId, table: ObjectId);

    /// A change is left to a repair, though a log that a cold start has lost may have applied it.
    fn supersede(&self, writer: &mut SourceWriter, id: TableId, row: RowMessage) -> Result;

    /// A new stream takes the last one's place, and declares every table again.
    fn restart(&mut self) {}
}

pub enum Declared {
    Nothing,
    /// This table number has to be resolved again.
    Changed(ObjectId),
    /// The rest of the transaction cannot be had, for this reason.
    Undeliverable(String),
    /// The stream has passed what it had to be read in a slower way for, and should start again.
    FallbackOver,
}

#[derive(Clone)]
pub enum Reading {
    /// No rule reads the table.
    Ignore,
    Follow(Arc<Layout>),
    /// It has gone out of reach since, and is repaired if it comes back.
    Parked(TableId),
    /// Its tuples are not those of the table as described.
    Mismatch(TableId),
}
