//! Keeps in the source's record what nodes that have lost their disks must know of the schema's past.
//!
//! They would otherwise [pin](Pin) whatever columns a table has by then, and serve a [renamed table](ServedTables) as empty. The
//! first is a leak, so a definition is held until the record has the pin of each of its masks.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::rows::rules::Rules;
use crate::schema::ServedTables;
use crate::schema::masks::{MaskedColumn, Pin};
use crate::state::SourceState;
use crate::writer::SourceWriter;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SchemaRecord {
    pins: Vec<Pin>,
    tables: ServedTables,
}

#[derive(Default)]
pub struct SchemaRecorder {
    /// What the record is known to have.
    recorded: SchemaRecord,
    /// What it is being given.
    writing: Option<SchemaRecord>,
    /// Whether there has been a review or a write since the two were last compared with the state.
    is_due: bool,
}

impl SchemaRecorder {
    /// At each connect, before any table is reviewed: adds to the state what only the record has.
    pub fn take_up(
        &mut self,
        writer: &mut SourceWriter,
        (recorded, earlier): (SchemaRecord, Vec<MaskedColumn>),
    ) {
        let schema = &mut writer.source_mut().schema;
        schema.masks.merge(&recorded.pins, earlier);
        schema.served_before = recorded.tables.clone();
        *self = Self { recorded, writing: None, is_due: true };
    }

    pub fn note_review(&mut self) {
        self.is_due = true;
    }

    /// Holds and releases definitions, and must come between a review and the next entry. Returns what to write to the
    /// record, if it differs and no write is under way.
    pub fn tend(&mut self, writer: &mut SourceWriter, rules: &Rules) -> Option<SchemaRecord> {
        if !std::mem::take(&mut self.is_due) {
            return None;
        }
        // Until then, no review has had the definitions that the recorded tables may hold.
        let has_config = rules.active_plan().is_some() && !writer.state().identity.recorded.awaits_config();
        let SourceState { schema, tables, .. } = writer.source();
        let wanted = SchemaRecord {
            pins: schema.masks.pins_to_record(tables),
            tables: if has_config {
                self.recorded.tables.updated(
                    schema,
                    tables,
                    rules,
                    writer.recorded().logged_reservations().origin.database,
                )
            } else {
                self.recorded.tables.clone()
            },
        };
        let is_recorded = |pin| self.recorded.pins.iter().any(|it| it == pin || it.stands_for(pin, tables));
        let mut waiting = BTreeSet::new();
        for pin in wanted.pins.iter().filter(|it| !is_recorded(*it)) {
            let masking = rules.definitions().filter(|(it, _)| it.masks().any(|it| it.id() == pin.mask));
            waiting.extend(masking.map(|(_, target)| target.id));
        }
        if schema.unrecorded_masks != waiting {
            writer.source_mut().schema.unrecorded_masks = waiting;
        }
        if has_config && writer.source().schema.served_before != ServedTables::default() {
            writer.source_mut().schema.served_before = ServedTables::default();
        }
        (self.writing.is_none() && wanted != self.recorded).then(|| self.writing.insert(wanted).clone())
    }

    pub fn note_written(&mut self) {
        if let Some(written) = self.writing.take() {
            (self.recorded, self.is_due) = (written, true);
        }
    }
}
