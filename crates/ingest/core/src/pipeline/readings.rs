//! What the stream's table numbers stand for.

use std::sync::Arc;

use bucketsync_row_index::TableId;
use bucketsync_source_api::{Event, ObjectId, TableName};
use foldhash::HashMap;

use super::tracker::{Declared, Reading, SchemaTracker};
use crate::reconcile::Copies;
use crate::rows::prepare::Layouts;
use crate::rows::rules::Rules;
use crate::stop::Result;
use crate::table::{CopyReason, SyncedTable};
use crate::writer::SourceWriter;

#[derive(Default)]
pub struct Readings {
    /// How to read each table, worked out at its first change.
    readings: HashMap<ObjectId, Reading>,
    /// The state's layout version when the readings were worked out.
    layout_version: u64,
    /// Whether the workers have yet to be given the layouts among them.
    has_news: bool,
    /// Whether no change has been read since the last declaration in this transaction.
    has_just_declared: bool,
}

impl Readings {
    pub fn begin_transaction(&mut self) {
        self.has_just_declared = false;
    }

    pub fn declare(
        &mut self,
        tracker: &mut dyn SchemaTracker,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        event: &Event,
    ) -> Declared {
        let declared =
            tracker.declare(writer, copies, event, std::mem::replace(&mut self.has_just_declared, true));
        if let Declared::Changed(table) = declared {
            self.readings.remove(&table);
        }
        declared
    }

    pub fn get(
        &mut self,
        tracker: &mut dyn SchemaTracker,
        writer: &mut SourceWriter,
        table: ObjectId,
    ) -> Result<Reading> {
        self.has_just_declared = false;
        let version = writer.source().tables.layout_version();
        if std::mem::replace(&mut self.layout_version, version) != version {
            self.readings.clear();
        }
        if let Some(reading) = self.readings.get(&table) {
            return Ok(reading.clone());
        }
        let reading = tracker.resolve(writer, table)?;
        self.has_news = true;
        self.readings.insert(table, reading.clone());
        Ok(reading)
    }

    /// Workers go on with the layouts that they have until then, and what they prepare by an old one is not used.
    pub fn take_new_layouts(&mut self) -> Option<Arc<Layouts>> {
        std::mem::take(&mut self.has_news).then(|| {
            let layouts = self.readings.iter().filter_map(|(&table, reading)| match reading {
                Reading::Follow(layout) => Some((table, layout.clone())),
                Reading::Ignore | Reading::Parked(_) | Reading::Mismatch(_) => None,
            });
            Arc::new(layouts.collect())
        })
    }
}

/// The table that a reading of the stream has named.
pub fn stored_table<'w>(writer: &'w SourceWriter, id: TableId) -> &'w SyncedTable {
    let mut tables = writer.source().tables.with_parked();
    tables.find(|(each, _)| *each == id).expect("readings are made again when a table goes").1
}

/// Tracks a table that the stream shows and the catalog does not, if queries may have read it under any of these `names`.
pub fn track_vanished<'a>(
    writer: &mut SourceWriter,
    rules: &Rules,
    name: &TableName,
    names: impl Iterator<Item = &'a TableName> + Clone,
) -> Result<Option<TableId>> {
    let readers: Vec<_> = rules.readers(names).collect();
    if readers.is_empty() {
        return Ok(None);
    }
    let tables = &mut writer.source_mut().tables;
    let id = tables.track(name.clone(), None, rules)?;
    let table = tables.edit(id);
    table.readers = readers.iter().map(|reader| reader.id).collect();
    if readers.iter().any(|reader| reader.is_active) {
        table.require(CopyReason::Repair, "it was written, and has left since");
    }
    Ok(Some(id))
}
