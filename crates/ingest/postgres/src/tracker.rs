//! Postgres's schema tracker. Most DDL puts nothing in its stream, so there are two witnesses, and a change counts as harmless
//! only if both agree.
//!
//! | Witness | Shows | Judged in |
//! | --- | --- | --- |
//! | The catalog's rows, with their versions | what a table is now, and that it was touched meanwhile | `probes`, `review`, `drift`, `columns` |
//! | The stream's relation messages and values | the shapes in which it was written | `relations`, `shape`, `values` |
//!
//! The catalog is read ahead of the stream, so a question that it leaves open is noted in the table's
//! [`Evolution`](bucketsync_ingest::extension::Evolution) until the stream has caught up. `transient` covers tables that neither witness
//! shows, and `changeover` writes that were open during a change.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_ingest::extension::{
    CatalogMessage, Copies, Declared, Layout, Reading, Result, RowMessage, Rules, SchemaTracker,
    SourceSchema, SourceWriter,
};
use bucketsync_postgres_api::{Changes, Message};
use bucketsync_row_index::TableId;
use bucketsync_source_api::{CommitId, Cursor, Event, ObjectId, Position};
use tokio::time::Instant;

use crate::probes::Probes;
use crate::relations::Relations;

pub struct CatalogTracker {
    probes: Probes,
    relations: Relations,
}

impl CatalogTracker {
    pub fn new(interval: Duration, now: Instant) -> Self {
        Self { probes: Probes::new(interval, now), relations: Relations::default() }
    }
}

impl SchemaTracker for CatalogTracker {
    fn alarm(&self) -> Instant {
        self.probes.alarm()
    }

    fn probe(
        &mut self,
        writer: &SourceWriter,
        must_describe: bool,
        copy_waits: bool,
    ) -> Option<CatalogMessage> {
        Some(Box::new(self.probes.begin(writer, must_describe, copy_waits)?))
    }

    fn accept(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        rules: Option<&Arc<Rules>>,
        answer: CatalogMessage,
    ) -> Result<Option<Arc<SourceSchema>>> {
        let answer = *answer.downcast().expect("Postgres's session has answered");
        let schema =
            self.probes.accept(writer, copies, rules, &|oid| self.relations.is_declared(oid), answer)?;
        if let (Some(_), Some(rules), Some(publication)) = (&schema, rules, self.probes.publication()) {
            self.relations.note_review(rules.clone(), publication.clone());
        }
        Ok(schema)
    }

    fn admits(
        &mut self,
        writer: &SourceWriter,
        begun: CommitId,
        follow: &mut dyn Iterator<Item = &Event>,
    ) -> bool {
        self.probes.admits(writer, begun.id, begun.position, Changes::complete_a_barrier(follow))
    }

    fn replicated(&self) -> Position {
        self.probes.replicated()
    }

    fn stalled_at(&self) -> Option<u32> {
        self.probes.stalled_at()
    }

    fn reach_idle(&mut self, writer: &mut SourceWriter, position: Position, _: Option<Cursor>) {
        self.probes.reach_idle(writer, position);
    }

    fn repeats_exactly(&self) -> bool {
        true
    }

    fn declare(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        event: &Event,
        directly_after: bool,
    ) -> Declared {
        let message = if let Event::Native(message) = event { message.downcast_ref() } else { None };
        match message {
            Some(Message::Relation(relation)) => {
                self.relations.declare(writer, copies, relation, directly_after)
            }
            Some(Message::Unprintable { reason }) => Declared::Undeliverable(reason.clone()),
            Some(Message::MaySpool) => Declared::FallbackOver,
            _ => unreachable!("Postgres's stream has no {event:?}"),
        }
    }

    fn resolve(&mut self, writer: &mut SourceWriter, table: ObjectId) -> Result<Reading> {
        self.relations.resolve(writer, table)
    }

    fn check_change(
        &self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        layout: &Layout,
        row: RowMessage,
    ) -> Result<bool> {
        self.relations.check_change(writer, copies, layout, row)
    }

    fn checks_changes(&self, writer: &SourceWriter, layout: &Layout, table: ObjectId) -> bool {
        self.relations.checks_changes(writer, layout, table)
    }

    fn note_mismatch(&self, writer: &mut SourceWriter, copies: &mut Copies, id: TableId, table: ObjectId) {
        self.relations.note_mismatch(writer, copies, id, table);
    }

    fn supersede(&self, writer: &mut SourceWriter, id: TableId, row: RowMessage) -> Result {
        self.relations.supersede(writer, id, row)
    }

    fn restart(&mut self) {
        self.relations.restart();
    }
}
