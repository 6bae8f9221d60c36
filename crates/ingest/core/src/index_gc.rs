//! Clears retired definitions out of the row index, so that it stays level in size across deploys.
//!
//! Their outputs go, and so do the large values that only they read, which no change in the source would reach again. Only an
//! erasure depends on that: both are ignored wherever they are met, and the buckets are dropped whole.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_row_index::{Key, TableId, Value};
use xxhash_rust::xxh3::xxh3_64;

use crate::RowIndex;
use crate::index::marks::Marks;
use crate::index::record::{Kept, RowRecord};
use crate::rows::layout::Layout;
use crate::rows::rules::Rules;
use crate::stop::Result;
use crate::table::RecordOrder;
use crate::writer::SourceWriter;

/// A search of one table for the records that need tidying.
pub struct Scan {
    pub table: TableId,
    rules: Arc<Rules>,
    is_tracked: bool,
    /// The names of the columns whose large values are still wanted. None if the table is not described.
    columns: Option<BTreeSet<String>>,
}

impl Scan {
    fn of(table: TableId, writer: &SourceWriter, rules: &Arc<Rules>) -> Self {
        let tracked = writer.source().tables.get(&table);
        let layout = tracked.and_then(|it| {
            Some(Layout::new(table, it, it.description.as_ref()?, rules, writer.state().seed))
        });
        let read =
            |layout: Layout| layout.columns.into_iter().filter(|it| it.is_read).map(|it| it.name).collect();
        Self { table, rules: rules.clone(), is_tracked: tracked.is_some(), columns: layout.map(read) }
    }

    pub fn finds(&self, key: Key, record: &RowRecord, index: &RowIndex) -> Result<bool> {
        Ok(tidied(record, &self.rules, self.is_tracked) != *record
            || self.has_retired_drafts(record)?
            || self.fewer_values(record, || Ok(index.get(key.kept())?))?.is_some())
    }

    fn has_retired_drafts(&self, record: &RowRecord) -> Result<bool> {
        Ok(Marks::decode(record.marks)?.drafted.iter().any(|(id, _)| self.rules.target(*id).is_none()))
    }

    /// The row's kept values that are still wanted, unless that is all of them.
    fn fewer_values(
        &self,
        record: &RowRecord,
        kept: impl FnOnce() -> Result<Value>,
    ) -> Result<Option<Vec<u8>>> {
        let Some(columns) = self.columns.as_ref().filter(|_| record.kept.is_some()) else { return Ok(None) };
        let kept = kept()?;
        Ok(Some(Kept::only(&kept, |name| columns.contains(name))?).filter(|wanted| wanted.len() < kept.len()))
    }
}

#[derive(Default)]
pub struct IndexGc {
    /// With the order that its records had at the start.
    scanning: Option<(TableId, Option<RecordOrder>)>,
    /// What the scan has found, and the log has had no room for yet.
    found: std::vec::IntoIter<Key>,
}

impl IndexGc {
    /// Returns the next scan to start, once the last has ended and the row index has all that was written.
    pub fn tend(&mut self, writer: &mut SourceWriter, rules: &Arc<Rules>) -> Option<Scan> {
        let next =
            writer.source().tables.first_untidy().filter(|_| self.scanning.is_none() && writer.is_reviewed());
        // A record that moves to key order meanwhile would be looked for where it no longer is.
        let table =
            next.filter(|&id| order_of(writer, id) != Some(RecordOrder::Migrating) && writer.drain())?;
        self.scanning = Some((table, order_of(writer, table)));
        Some(Scan::of(table, writer, rules))
    }

    /// Returns whether a scan was under way. Its table stays untidy.
    pub fn abandon(&mut self) -> bool {
        std::mem::take(self).scanning.is_some()
    }

    pub fn wants_keys(&self) -> bool {
        self.found.as_slice().is_empty()
    }

    /// Takes the keys that the scan has found, and then `None`.
    pub fn accept(&mut self, writer: &mut SourceWriter, keys: Option<Vec<Key>>) {
        assert!(self.wants_keys(), "keys came before they were wanted");
        match keys {
            Some(keys) => self.found = keys.into_iter(),
            None => {
                let (table, order) = self.scanning.take().expect("only a scan ends");
                if order == order_of(writer, table) {
                    writer.source_mut().tables.note_tidied(table);
                }
            }
        }
    }

    /// Tidies as many of those rows as there is room for.
    pub fn write(&mut self, writer: &mut SourceWriter, rules: &Arc<Rules>) -> Result {
        if self.wants_keys() || !writer.has_room() {
            return Ok(());
        }
        // The table may have been described again since the scan began.
        let now = Scan::of(self.scanning.expect("only a scan finds keys").0, writer, rules);
        while writer.make_room()?
            && let Some(key) = self.found.next()
        {
            writer.place_again(rules, key)?;
            let bytes = writer.get(key)?;
            let stored = RowRecord::decode(&bytes)?;
            let mut record = tidied(&stored, rules, now.is_tracked);
            if let Some(values) = now.fewer_values(&record, || writer.get(key.kept()))? {
                record.kept = (!values.is_empty()).then(|| xxh3_64(&values));
                writer.replace_kept(key, &values);
            }
            writer.replace(key, &stored, &record)?;
        }
        Ok(())
    }
}

fn order_of(writer: &SourceWriter, table: TableId) -> Option<RecordOrder> {
    writer.source().tables.get(&table).map(|it| it.record_order)
}

fn tidied<'a>(record: &RowRecord<'a>, rules: &Rules, is_tracked: bool) -> RowRecord<'a> {
    let outputs = record.outputs.iter().filter(|live| rules.target(live.place.definition).is_some());
    RowRecord {
        copies: record.copies,
        marks_key: record.marks_key && is_tracked,
        kept: record.kept.filter(|_| is_tracked),
        inputs: if is_tracked { record.inputs } else { &[] },
        marks: record.marks,
        is_left_out: record.is_left_out && is_tracked,
        tenancy: record.tenancy.filter(|_| rules.homes().is_some()),
        outputs: outputs.copied().collect(),
    }
}
