//! The schema tracker of a source whose stream says where its DDL is.
//!
//! A description may be ahead of the stream. A table that has changed is then held and copied, which takes the stream past
//! the change, and meanwhile none of its changes under another revision is read.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_row_index::TableId;
use bucketsync_source_api::{Cursor, Error, Event, ObjectId, Position, TableName};
use foldhash::HashMap;
use tokio::time::Instant;

use super::names::DefaultSchema;
use crate::pipeline::{CatalogMessage, Declared, Reading, SchemaTracker, review, track_vanished};
use crate::reconcile::Copies;
use crate::recorder::assume_loss;
use crate::rows::layout::Layout;
use crate::rows::prepare::RowMessage;
use crate::rows::rules::Rules;
use crate::schema::ids::{trace_key, trace_table};
use crate::schema::{Judge, SchemaState, SourceSchema};
use crate::stop::Result;
use crate::table::{CopyReason, Description, Evolution, SyncedTable};
use crate::writer::SourceWriter;

pub struct StreamTracker {
    default_schema: DefaultSchema,
    /// The time between descriptions, while nothing waits for one.
    interval: Duration,
    due: Instant,
    /// Whether the description that is on its way has to be reviewed even if it is as the last.
    must_review: bool,
    /// What the tables were last reviewed against, and under which rules.
    schema: Arc<SourceSchema>,
    rules: Arc<Rules>,
    /// Each with its revision.
    declared: HashMap<ObjectId, (TableName, String)>,
}

impl StreamTracker {
    pub fn new(default_schema: DefaultSchema, interval: Duration, now: Instant) -> Self {
        let (schema, rules, declared) = Default::default();
        Self { default_schema, interval, due: now, must_review: true, schema, rules, declared }
    }
}

impl SchemaTracker for StreamTracker {
    fn alarm(&self) -> Instant {
        self.due
    }

    fn probe(
        &mut self,
        writer: &SourceWriter,
        must_describe: bool,
        copy_waits: bool,
    ) -> Option<CatalogMessage> {
        self.must_review = must_describe;
        (must_describe || copy_waits || writer.now.instant >= self.due)
            .then(|| Box::new(()) as CatalogMessage)
    }

    fn accept(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        rules: Option<&Arc<Rules>>,
        answer: CatalogMessage,
    ) -> Result<Option<Arc<SourceSchema>>> {
        let Some(rules) = rules else { return Ok(None) };
        let schema: Arc<SourceSchema> = answer.downcast().map(Arc::from).expect("a connector has answered");
        self.due = writer.now.instant + self.interval;
        if writer.source().tables.values().any(|it| it.field_names.has_unstored()) {
            writer.source_mut().tables.iter_mut().for_each(|(_, it)| it.field_names.store());
        }
        if !self.must_review
            && (&schema.tables, &schema.excluded, &schema.absent)
                == (&self.schema.tables, &self.schema.excluded, &self.schema.absent)
        {
            return Ok(None);
        }
        review(writer, copies, rules, &schema, &ByRevision(rules))?;
        // A table that was ignored may have become unusable or have gone, with no followed one changed.
        writer.source_mut().tables.outdate_layouts();
        (self.schema, self.rules) = (schema.clone(), rules.clone());
        Ok(Some(schema))
    }

    fn reach_idle(&mut self, writer: &mut SourceWriter, position: Position, cursor: Option<Cursor>) {
        if writer.progress().transaction.is_none() {
            let intake = writer.intake_mut();
            (intake.progress.position, intake.cursor) = (position, cursor);
        }
    }

    fn repeats_exactly(&self) -> bool {
        false
    }

    fn declare(&mut self, writer: &mut SourceWriter, _: &mut Copies, event: &Event, _: bool) -> Declared {
        if let Event::ColumnsRenamed { table, names } = event {
            let moved = Vec::from_iter(
                names.iter().filter_map(|(old, new)| Some([old.clone(), new.clone()?])).flatten(),
            );
            for table in std::iter::once(table).chain(&self.default_schema.alias_of(table)) {
                writer.source_mut().schema.masks.note_renames(table, &moved);
            }
            let statement = writer.progress().last_commit.map(|it| it.position);
            let tables = writer.source_mut().tables.with_parked_mut();
            tables.for_each(|(_, it)| trace_key(it, statement, table, names));
        } else if let Event::TableRenamed { old, new } = event {
            writer.source_mut().tables.with_parked_mut().for_each(|(_, it)| trace_table(it, old, new));
        }
        let Event::Declare { table, name, revision } = event else { return Declared::Nothing };
        if self.declared.get(table).is_some_and(|it| (&it.0, &it.1) == (name, revision)) {
            return Declared::Nothing;
        }
        self.declared.insert(*table, (name.clone(), revision.clone()));
        Declared::Changed(*table)
    }

    fn resolve(&mut self, writer: &mut SourceWriter, table: ObjectId) -> Result<Reading> {
        let undeclared = || Error::protocol("a change names a table that was never declared");
        let (name, revision) = self.declared.get(&table).ok_or_else(undeclared)?;
        let Some(id) = self.find(writer, name)? else {
            let mut parked = writer.source().tables.with_parked().filter(|(_, it)| it.name == *name);
            return Ok(parked.next().map_or(Reading::Ignore, |(id, _)| Reading::Parked(id)));
        };
        let (state, tracked) = (writer.state(), &writer.source().tables[&id]);
        Ok(match tracked.description.as_ref().filter(|it| it.revision == *revision) {
            Some(description) => {
                Reading::Follow(Layout::new(id, tracked, description, &self.rules, state.seed).into())
            }
            None => Reading::Mismatch(id),
        })
    }

    fn find(&self, writer: &mut SourceWriter, name: &TableName) -> Result<Option<TableId>> {
        let (tables, alias) = (&writer.source().tables, self.default_schema.alias_of(name));
        let names = std::iter::once(name).chain(&alias);
        // One that no query reads can stay busy, and must not start the removal of its rows again each time.
        if self.rules.readers(names.clone()).next().is_none()
            || self.schema.excluded.iter().any(|it| it.name == *name)
        {
            return Ok(None);
        }
        let known = tables.with_parked().find(|(_, it)| it.name == *name).map(|(id, _)| id);
        match known {
            Some(id) => Ok(tables.contains_key(&id).then_some(id)),
            None => track_vanished(writer, &self.rules, name, names),
        }
    }

    fn note_mismatch(&self, writer: &mut SourceWriter, copies: &mut Copies, id: TableId, _: ObjectId) {
        copies.lose_track(writer, id, "the stream shows it with other columns or another key");
    }

    /// The row's key cannot be read, so nothing can supersede what the lost log did.
    fn supersede(&self, writer: &mut SourceWriter, _: TableId, _: RowMessage) -> Result {
        assume_loss(writer);
        Ok(())
    }
}

/// Takes any other id or revision to have changed the rows.
struct ByRevision<'a>(&'a Rules);

impl ByRevision<'_> {
    /// A row that is filed now could then miss the grants and the denials that still have their old keys.
    fn files_by_decimals(&self, table: &Description, evolution: &Evolution) -> bool {
        let is_decimal = |nth: usize| table.columns[nth].type_name.starts_with("decimal");
        self.0.bind_each(table, evolution).any(|(_, bound)| bound.matches_by(is_decimal))
    }
}

impl Judge for ByRevision<'_> {
    fn redescribe(&self, _: &mut SchemaState, table: &mut SyncedTable, now: Option<&Description>) -> bool {
        let urgency = self.0.urgency_of_fault(table);
        let has_denial = |table: &Description| {
            self.0.readers(table.names()).filter_map(|it| self.0.definition(it.id)).any(|(_, it)| it.denies())
        };
        let reason = match (std::mem::replace(&mut table.description, now.cloned()), now) {
            // The stream may still be in the time when it did not exist.
            (Some(then), Some(now)) if then.is_absent && !now.is_absent && has_denial(now) => {
                "it was created again"
            }
            (Some(then), Some(now)) if now.has_rows_of(&then) => return false,
            (Some(then), Some(now))
                if now.refines(&then) && !self.files_by_decimals(now, &table.evolution) =>
            {
                table.require(CopyReason::Check, "an earlier release may have rounded its decimals");
                return true;
            }
            (Some(then), Some(now)) if now.id == then.id => "its columns or its key changed",
            (_, Some(_)) => "it was created again",
            (_, None) => "it was dropped or renamed, or can no longer be synced",
        };
        table.require(urgency.max(self.0.urgency_of_fault(table)), reason);
        true
    }
}
