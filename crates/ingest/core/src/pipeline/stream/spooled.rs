//! Takes a [spooled](Spooled) commit, of which the stream brings only an outline. It is set aside if later commits may go before it, and
//! is otherwise read from the spool in its turn.
//!
//! The few other changes of a commit that is set aside may take many entries. They are not the commit's first changes, so no later stream
//! could tell where to resume. The log marks such a commit, and a stream that finds the mark has the commit's tables copied.

use bucketsync_source_api::{Event, ObjectId, Spooled};

use super::{Outcome, StreamReader, outside_transaction};
use crate::index::progress::Transaction;
use crate::pipeline::deferral::{Readers, Turn};
use crate::pipeline::tracker::Reading;
use crate::reconcile::Copies;
use crate::recorder::assume_loss;
use crate::rows::prepare::{Changes, RowMessage};
use crate::stop::Result;
use crate::writer::SourceWriter;

/// Stands for the hash of the tables of a transaction that has been set aside. An earlier release takes it for a gap.
const SET_ASIDE: u64 = u64::MAX;
const CUT_SHORT: &str = "the connection to the source ended within a huge commit that changed it";

#[derive(Default)]
enum Aside {
    /// The open transaction is applied in order.
    #[default]
    No,
    /// This stream has set these tables aside, and has come so far among the few changes.
    Taken { tables: Vec<ObjectId>, next: usize },
    /// An earlier stream had done so.
    CutShort,
}

#[derive(Default)]
pub struct SpooledCommit {
    /// While it is applied in its turn: the chunk of the stream that goes on after it, and where.
    interrupted: Option<(Changes, usize)>,
    aside: Aside,
}

impl SpooledCommit {
    pub fn interrupt(&mut self, changes: Changes, next: usize) {
        self.interrupted = Some((changes, next));
    }

    pub fn is_in_turn(&self) -> bool {
        self.interrupted.is_some()
    }

    /// What the log has in place of the hash of the open transaction's tables, if that is set aside.
    pub fn mark(&self) -> Option<u64> {
        (!matches!(self.aside, Aside::No)).then_some(SET_ASIDE)
    }

    /// The open transaction has ended. Returns whether it was set aside.
    pub fn end(&mut self) -> bool {
        !matches!(std::mem::take(&mut self.aside), Aside::No)
    }

    /// Whether it is for [`StreamReader::pass_over`].
    pub fn is_passed_over(&self, event: &Event) -> bool {
        use Event::{Delete, Insert, Truncate, Update};
        matches!(self.aside, Aside::CutShort)
            && matches!(
                event,
                Insert { .. } | Update { .. } | Delete { .. } | Truncate { .. } | Event::Spooled(_)
            )
    }
}

impl StreamReader {
    /// Call it as a transaction begins, with what the log has of it.
    pub(super) fn resume_if_set_aside(&mut self, logged: Transaction) {
        if logged.tables_done == Some(SET_ASIDE) {
            (self.changes_seen, self.tables_seen) = (Some(logged.changes_done), SET_ASIDE);
            self.spooled.aside = Aside::CutShort;
        }
    }

    pub fn wants_spooled(&self) -> bool {
        self.spooled.is_in_turn() && self.unread.is_none() || self.deferrals.wants_spooled()
    }

    pub fn offer_spooled(&mut self, changes: Option<Changes>) {
        if !self.spooled.is_in_turn() {
            return self.deferrals.accept_spooled(changes);
        }
        self.unread = changes.map(|changes| (changes, 0)).or_else(|| self.spooled.interrupted.take());
        self.unprepared.clear();
    }

    /// Applies all of the commit but its bulk. Returns `None` if it must be applied in its turn instead.
    pub(super) fn set_aside(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        spooled: &Spooled,
        has_commit: bool,
    ) -> Result<Option<Outcome>> {
        let transaction = writer.progress().transaction.filter(|_| self.changes_seen.is_some());
        let is_fresh = transaction.ok_or_else(outside_transaction)?.changes_done == 0;
        if let Aside::No = self.spooled.aside {
            let readers =
                Readers { tracker: &mut *self.tracker, readings: &mut self.readings, rows: &mut self.rows };
            match self.deferrals.offer_spooled(writer, copies, readers, spooled, is_fresh && has_commit)? {
                Turn::Aside(tables) => self.spooled.aside = Aside::Taken { tables, next: 0 },
                Turn::Undecided => return Ok(Some(Outcome::Later)),
                Turn::InOrder => return Ok(None),
            }
            self.tables_seen = SET_ASIDE;
            writer.progress_mut().transaction.iter_mut().for_each(|it| it.tables_done = Some(SET_ASIDE));
        }
        let (outputs, layouts) = Default::default();
        while let Aside::Taken { tables, next } = &mut self.spooled.aside
            && let Some(change) = spooled.few.get(*next)
        {
            if !writer.place_before_reading()? || !writer.pace() {
                return Ok(Some(Outcome::Later));
            }
            *next += 1;
            if RowMessage::of(change).is_some_and(|row| !tables.contains(&row.table)) {
                let outcome =
                    self.apply_change(writer, copies, change, &mut None, &outputs, (&layouts, None))?;
                assert!(outcome == Outcome::Applied, "only a bulk change has to wait");
                self.newly_unprepared = None;
            }
        }
        Ok(Some(Outcome::Applied))
    }

    /// Takes a change or the outline of a commit that was cut short.
    pub(super) fn pass_over(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        event: &Event,
    ) -> Result<Outcome> {
        let tables = match event {
            Event::Spooled(spooled) => spooled.tables.iter().map(|it| it.id).collect(),
            Event::Truncate { tables } => tables.to_vec(),
            _ => Vec::from_iter(RowMessage::of(event).map(|row| row.table)),
        };
        // A lost log may have had the rest.
        if writer.may_be_replay() {
            assume_loss(writer);
        }
        for table in tables {
            match self.readings.get(&mut *self.tracker, writer, table)? {
                Reading::Follow(layout) => {
                    copies.lose_track(writer, layout.table, CUT_SHORT);
                    writer.void_deferral(layout.table, CUT_SHORT);
                }
                Reading::Mismatch(id) => self.tracker.note_mismatch(writer, copies, id, table),
                Reading::Ignore | Reading::Parked(_) => {}
            }
        }
        Ok(Outcome::Applied)
    }
}
