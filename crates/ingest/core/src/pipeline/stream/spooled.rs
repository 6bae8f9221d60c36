//! Takes a [spooled](Spooled) commit, of which the stream brings only an outline. It is set aside if later commits may go before it, and
//! is otherwise read from the spool in its turn.

use bucketsync_source_api::Spooled;

use super::{Outcome, StreamReader, outside_transaction};
use crate::pipeline::deferral::{Readers, Turn};
use crate::reconcile::Copies;
use crate::rows::prepare::{Changes, RowMessage};
use crate::stop::Result;
use crate::writer::SourceWriter;

#[derive(Default)]
pub struct SpooledCommit {
    /// While it is applied in its turn: the chunk of the stream that goes on after it, and where.
    interrupted: Option<(Changes, usize)>,
    /// Whether the open transaction has been set aside. It must then end in the open entry, since another stream would not resume it.
    pub is_set_aside: bool,
}

impl SpooledCommit {
    pub fn interrupt(&mut self, changes: Changes, next: usize) {
        self.interrupted = Some((changes, next));
    }

    pub fn is_in_turn(&self) -> bool {
        self.interrupted.is_some()
    }
}

impl StreamReader {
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
        let readers =
            Readers { tracker: &mut *self.tracker, readings: &mut self.readings, rows: &mut self.rows };
        let tables =
            match self.deferrals.offer_spooled(writer, copies, readers, spooled, is_fresh && has_commit)? {
                Turn::Aside(tables) => tables,
                Turn::Undecided => return Ok(Some(Outcome::Later)),
                Turn::InOrder => return Ok(None),
            };
        self.spooled.is_set_aside = true;
        let (outputs, layouts) = Default::default();
        for change in
            spooled.few.iter().filter(|it| RowMessage::of(it).is_some_and(|row| !tables.contains(&row.table)))
        {
            let outcome = self.apply_change(writer, copies, change, &mut None, &outputs, (&layouts, None))?;
            assert!(outcome == Outcome::Applied, "only a bulk change has to wait");
        }
        self.newly_unprepared = None;
        Ok(Some(Outcome::Applied))
    }
}
