//! Applies the changes of the open transaction, each once, whichever session or leader has come how far into it.

use std::sync::Arc;

use bucketsync_source_api::{Event, ObjectId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Outcome, StreamReader, outside_transaction, transaction_lost};
use crate::index::overlay::RecordRead;
use crate::index::progress::Transaction;
use crate::pipeline::deferral::Route;
use crate::pipeline::readings::stored_table;
use crate::pipeline::row::migrate_records;
use crate::pipeline::tracker::Reading;
use crate::reconcile::Copies;
use crate::recorder::assume_loss;
use crate::rows::bulk::Bulk;
use crate::rows::outputs::Outputs;
use crate::rows::prepare::{Layouts, PreparedChange, RowMessage};
use crate::stop::Result;
use crate::writer::SourceWriter;

/// Some tens of milliseconds of work. The rest of a larger `TRUNCATE` is left to a repair, so that only the table's
/// readers wait for it.
const TRUNCATED_AT_ONCE: usize = 50_000;

impl StreamReader {
    pub(super) fn apply_change(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        message: &Event,
        prepared: &mut Option<PreparedChange>,
        outputs: &Outputs,
        (layouts, bulk): (&Layouts, Option<&Bulk>),
    ) -> Result<Outcome> {
        let (Some(seen), Some(transaction)) = (self.changes_seen, writer.progress().transaction) else {
            return Err(outside_transaction());
        };
        let tables_seen = self.spooled.mark().unwrap_or_else(|| hash_tables(self.tables_seen, message));
        // An earlier session or leader may have got further into this transaction.
        if seen >= transaction.changes_done {
            if self.differs_from(transaction) {
                return Err(transaction_lost());
            }
            // A lost log's transaction may have ended here.
            if !self.tracker.repeats_exactly() {
                writer.note_waypoint(transaction.position);
            }
            // A lost log may have placed those rows before this change, and so superseded more than we will.
            if writer.may_be_replay() && writer.has_changed_links() {
                assume_loss(writer);
            }
            if let Event::Truncate { tables } = message {
                if self.truncate(writer, copies, tables)? == Outcome::Later {
                    return Ok(Outcome::Later);
                }
            } else if let Some(row) = RowMessage::of(message) {
                let tracker = &mut *self.tracker;
                let passed_over = match self.readings.get(tracker, writer, row.table)? {
                    Reading::Ignore => {
                        self.changes_ignored += 1;
                        None
                    }
                    Reading::Parked(id) => Some(id),
                    Reading::Mismatch(id) => {
                        tracker.note_mismatch(writer, copies, id, row.table);
                        Some(id)
                    }
                    Reading::Follow(layout) => {
                        self.busiest.note_change(layout.table);
                        migrate_records(writer, &layout, row)?;
                        let is_current = layouts.get(&row.table).is_some_and(|it| Arc::ptr_eq(it, &layout));
                        let prepared = prepared.take().filter(|_| is_current);
                        let touches = copies.touches();
                        if tracker.check_change(writer, copies, &layout, row)? {
                            let (rules, change) = (self.rows.rules(), (&*layout, row));
                            match self.deferrals.route(
                                writer,
                                copies,
                                rules,
                                change,
                                bulk,
                                prepared.is_some(),
                            )? {
                                Route::Later => return Ok(Outcome::Later),
                                Route::Taken => {}
                                route @ (Route::Apply | Route::ApplyUnprepared) => {
                                    if (!is_current || route == Route::ApplyUnprepared)
                                        && self.unprepared.insert(row.table)
                                    {
                                        self.newly_unprepared = Some((row.table, layout.clone()));
                                    }
                                    self.rows.apply(
                                        writer,
                                        copies,
                                        &layout,
                                        row,
                                        prepared.zip(Some(outputs)),
                                    )?;
                                }
                            }
                        }
                        copies.account_for(writer, &layout, row, touches)?;
                        None
                    }
                };
                if let Some(id) = passed_over.filter(|_| writer.may_be_replay()) {
                    tracker.supersede(writer, id, row)?;
                }
            }
            writer.progress_mut().transaction =
                Some(Transaction { changes_done: seen + 1, tables_done: Some(tables_seen), ..transaction });
            writer.counters.changes += 1;
        }
        (self.changes_seen, self.tables_seen) = (Some(seen + 1), tables_seen);
        Ok(Outcome::Applied)
    }

    /// Whether this stream has come as far as the log by other changes.
    pub(super) fn differs_from(&self, logged: Transaction) -> bool {
        logged.tables_done.is_some_and(|tables| tables != self.tables_seen)
    }

    /// If it is interrupted, it is done again, and finds only the rows that are left.
    fn truncate(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        tables: &[ObjectId],
    ) -> Result<Outcome> {
        let mut emptied = Vec::new();
        for &oid in tables {
            match self.readings.get(&mut *self.tracker, writer, oid)? {
                Reading::Ignore => {}
                Reading::Parked(id) => emptied.extend(writer.may_be_replay().then_some(id)),
                Reading::Mismatch(id) => {
                    self.tracker.note_mismatch(writer, copies, id, oid);
                    emptied.extend(writer.may_be_replay().then_some(id));
                }
                Reading::Follow(layout) => emptied.push(layout.table),
            }
        }
        if !emptied.is_empty() && !writer.drain() {
            return Ok(Outcome::Later);
        }
        for id in emptied {
            // A deferred insert has no record to find.
            writer.void_deferral(id, "it was truncated");
            copies.give_up_on_rows(writer, id);
            copies.outdate_snapshot_of(writer, id);
            let (name, applied) = (stored_table(writer, id).name.name.clone(), writer.applied());
            for entry in self.index.records(id) {
                if self.rows_truncated == TRUNCATED_AT_ONCE {
                    copies.lose_track(writer, id, "it was truncated");
                    break;
                }
                if !writer.make_room()? {
                    return Ok(Outcome::Later);
                }
                let (key, stored) = entry?;
                if writer.is_deleted(key)? {
                    continue;
                }
                // Making room may have placed the row again.
                let stored = writer.get(RecordRead::found(key, stored, applied))?;
                self.rows.delete(writer, &name, key, &stored)?;
                self.rows_truncated += 1;
            }
        }
        self.rows_truncated = 0;
        Ok(Outcome::Applied)
    }
}

fn hash_tables(hash: u64, change: &Event) -> u64 {
    let add = |hash, table: &ObjectId| xxh3_64_with_seed(&table.to_le_bytes(), hash);
    match change {
        Event::Truncate { tables } => tables.iter().fold(hash, add),
        _ => RowMessage::of(change).map_or(hash, |row| add(hash, &row.table)),
    }
}
