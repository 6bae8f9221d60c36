//! Moves one row's record, while its table [migrates](crate::table::RecordOrder::Migrating) to key order.
//!
//! All that names the row moves in the same entry. There is no op, and the subkey stays, so tablets see nothing.

use bucketsync_row_index::Key;

use super::SourceWriter;
use crate::index::marks::{Mark, Marks};
use crate::index::record::RowRecord;
use crate::rows::layout::Layout;
use crate::stop::Result;
use crate::table::RecordOrder;

impl SourceWriter<'_> {
    /// Call it before any use of a key that `layout` has given.
    pub fn migrate_record(&mut self, layout: &Layout, key: Key) -> Result {
        // The first lookup is the one that a worker has made, and that the cache keeps.
        let may_be_unsorted = layout.order == RecordOrder::Migrating && self.get(key)?.is_empty();
        if may_be_unsorted { self.sort_record(key) } else { Ok(()) }
    }

    /// Moves a record to `key`, if it is still under its hash alone.
    pub fn sort_record(&mut self, key: Key) -> Result {
        let earlier = key.unsorted();
        let bytes = self.get(earlier)?;
        if earlier == key || bytes.is_empty() {
            return Ok(());
        }
        let record = RowRecord::decode(&bytes)?;
        let (marks, mut values) = (Marks::decode(record.marks)?, Vec::new());
        let parts =
            [record.kept.map(|_| Key::kept as fn(_) -> _), marks.kept().next().map(|_| Key::drafts as _)];
        for part in parts.into_iter().flatten() {
            values.push((part(earlier), part(key), self.get(part(earlier))?));
        }
        self.move_delete(earlier, key, &bytes)?;
        for member in &marks.memberships {
            self.rename_member(earlier, key, member)?;
        }

        self.store_member(key, &RowRecord::default(), &record)?;
        values.push((earlier, key, bytes.clone()));
        for (from, to, value) in values {
            self.overlay.put(from, &[]);
            self.overlay.put(to, &value);
        }
        for &mark in &marks.marks {
            let reference = match mark {
                Mark::Reads(link) => link.reader(key),
                Mark::Copied(link) => link.members().reader(key),
                Mark::Due(time) => {
                    self.intake_mut().backlog.note_due(time, key);
                    key.due(self.state.seed, time)
                }
                Mark::Member(..) | Mark::Counted(_) | Mark::Ends(..) => continue,
            };
            self.overlay.put(reference, &key.to_bytes());
        }
        if !marks.marks.is_empty() {
            let intake = self.intake_mut();
            let found = intake.backlog.passes.iter_mut().flat_map(|pass| &mut pass.found);
            let waiting = found.chain(intake.unmoved.iter_mut().map(|it| &mut it.row));
            waiting.filter(|row| **row == earlier).for_each(|row| *row = key);
        }
        Ok(())
    }
}
