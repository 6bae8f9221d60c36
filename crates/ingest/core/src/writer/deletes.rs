//! Removes deleted rows only at the end of their transaction.
//!
//! A job that empties a table and fills it again brings most rows back as they were. Their records are then still there, so
//! only the rows that differ get ops.
//!
//! A deleted row waits in memory, with a copy of its record. If an entry is closed meanwhile, the row is noted in the row index
//! instead, so a transaction may have any size and any leader can finish it. No checkpoint is published until all are removed.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bucketsync_row_index::{Key, TableId, Value};

use super::backlog::ROWS_AT_ONCE;
use super::{Intake, SourceWriter, Writer};
use crate::index::marks::Marks;
use crate::index::overlay::{Overlay, RecordRead};
use crate::index::record::RowRecord;
use crate::rows::rules::Rules;
use crate::state::SourceState;
use crate::stop::Result;

/// Past this, the rows that wait are noted in the open entry, and count towards its size.
const MOST_WAITING_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Deletes {
    /// The records of the rows that the row index has no note of.
    waiting: BTreeMap<Key, Value>,
    waiting_bytes: usize,
    /// The notes that a search has found, last first, and the keys that it has yet to search.
    search: Option<(Vec<RecordRead>, Option<RangeInclusive<Key>>)>,
}

impl Intake {
    /// Moves the rows that wait into the open entry.
    pub(super) fn note_deletes(&mut self, overlay: &mut Overlay) {
        if !self.deletes.waiting.is_empty() {
            let Deletes { waiting, .. } = std::mem::take(&mut self.deletes);
            waiting.iter().for_each(|(key, record)| overlay.put(key.deleted(), record));
            self.progress.has_noted_deletes = true;
        }
    }

    pub(super) fn has_deletes(&self) -> bool {
        self.progress.has_noted_deletes || !self.deletes.waiting.is_empty()
    }
}

impl SourceWriter<'_> {
    /// Removes a row at the end of the stream's transaction, unless it is written again by then. `stored` is its record.
    pub fn delete(&mut self, rules: &Rules, table: &str, key: Key, stored: &[u8]) -> Result {
        let record = RowRecord::decode(stored)?;
        // A share must stop granting before the transaction's next row is placed, and a presumed key must be free again.
        let is_linked = !record.marks.is_empty() && Marks::decode(record.marks)?.is_linked();
        let is_plain = !is_linked && !record.marks_key && !record.is_left_out;
        // A replay has to supersede all that a lost log may have, unless it is compared with that log.
        let is_eager = self.may_be_replay() && self.recorded().lost_stretches.is_empty();
        if stored.is_empty() || !is_plain || is_eager {
            return self.remove(rules, table, key, &record).map(drop);
        }
        let (id, Writer { intakes, overlay, .. }) = (self.id, &mut **self);
        let Deletes { waiting, waiting_bytes, .. } = &mut intakes[id].deletes;
        waiting.insert(key, Value::from_slice(stored));
        *waiting_bytes += size_of::<Key>() + stored.len();
        if *waiting_bytes >= MOST_WAITING_BYTES {
            intakes[id].note_deletes(overlay);
        }
        Ok(())
    }

    /// Whether the transaction at hand has deleted a row that still has its record.
    pub fn is_deleted(&self, key: Key) -> Result<bool> {
        Ok(self.intake().deletes.waiting.contains_key(&key) || self.is_noted(key)?)
    }

    /// Whether [`Self::is_deleted`] may hold for any row of a table.
    pub fn may_have_deleted(&self, table: TableId) -> bool {
        self.progress().has_noted_deletes
            || self.intake().deletes.waiting.range(table.records()).next().is_some()
    }

    pub fn has_deletes(&self) -> bool {
        self.intake().has_deletes()
    }

    /// A row that is deleted stays so under its new key.
    pub(super) fn move_delete(&mut self, from: Key, to: Key, record: &[u8]) -> Result {
        if self.is_deleted(from)? {
            self.forget_delete(from)?;
            self.intake_mut().deletes.waiting.insert(to, Value::from_slice(record));
        }
        Ok(())
    }

    fn is_noted(&self, key: Key) -> Result<bool> {
        Ok(self.progress().has_noted_deletes && !self.get(key.deleted())?.is_empty())
    }

    /// Call it whenever a row is written or removed.
    pub(super) fn forget_delete(&mut self, key: Key) -> Result {
        if self.is_noted(key)? {
            self.overlay.put(key.deleted(), &[]);
        }
        self.intake_mut().deletes.waiting.remove(&key);
        Ok(())
    }

    /// Removes the rows that a transaction has left deleted, if it has ended. Returns false if it has run out of room.
    pub(super) fn finish_deletes(&mut self) -> Result<bool> {
        while self.progress().transaction.is_none() && self.intake().has_deletes() {
            if !self.make_room()? {
                return Ok(false);
            }
            let deletes = &self.intake().deletes;
            if let Some((&key, record)) = deletes.waiting.first_key_value() {
                self.remove_deleted(key, &record.clone())?;
            } else if let Some(note) = deletes.search.as_ref().and_then(|(found, _)| found.last()) {
                // The note stays in the list until it is dealt with, since a session may end at any error.
                self.remove_deleted(note.key.noted_record(), &self.get(note.clone())?)?;
                self.intake_mut().deletes.search.iter_mut().for_each(|(found, _)| _ = found.pop());
            } else if self.progress().has_noted_deletes {
                self.search_deletes()?;
            }
        }
        if !self.intake().has_deletes() {
            self.intake_mut().deletes.waiting_bytes = 0;
        }
        Ok(true)
    }

    fn search_deletes(&mut self) -> Result {
        let rest = self.intake().deletes.search.as_ref().map_or(Some(Key::DELETED), |(_, rest)| rest.clone());
        let Some(keys) = rest else {
            (self.intake_mut().deletes.search, self.progress_mut().has_noted_deletes) = (None, false);
            return Ok(());
        };
        let ((notes, rest), applied) = (self.overlay.scan(keys, ROWS_AT_ONCE)?, self.applied());
        let own = notes.into_iter().rev().filter(|(key, _)| self.source().tables.owns(key.table()));
        let found = own.map(|(key, record)| RecordRead::found(key, record, applied)).collect();
        self.intake_mut().deletes.search = Some((found, rest));
        Ok(())
    }

    /// There is no `record` if the row has been written since its note was found.
    fn remove_deleted(&mut self, key: Key, record: &[u8]) -> Result {
        if !record.is_empty() {
            // A table that is forgotten is read by no definition.
            let table = table_name(self.source(), key).unwrap_or_default().to_owned();
            let (record, now) = (RowRecord::decode(record)?, || self.get(key));
            // A move, the clock or its group may have changed the record since.
            let now = (record.tenancy.is_some() || !record.marks.is_empty()).then(now).transpose()?;
            let record = now.as_deref().map_or(Ok(record.shortened()), RowRecord::decode)?;
            self.remove(&self.intake().rules.clone(), &table, key, &record)?;
        }
        Ok(())
    }
}

pub(super) fn table_name(source: &SourceState, key: Key) -> Option<&str> {
    let parked = || source.tables.with_parked().find(|(id, _)| *id == key.table()).map(|(_, table)| table);
    source.tables.get(&key.table()).or_else(parked).map(|it| it.name.name.as_str())
}
