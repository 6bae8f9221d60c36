//! What every part of the pipeline works with.

use std::sync::Arc;

use bucketsync_row_index::TableId;
use bucketsync_rules::Scratch;
use bucketsync_source::Publication;
use rand::rngs::StdRng;
use tokio::time::Instant;

use super::Action;
use crate::identity::Trace;
use crate::rules::Rules;
use crate::shared_status::SharedStatus;
use crate::state::{SlotOrigin, State, Tracked, Urgency};
use crate::stop::{Result, Stop};
use crate::writer::Writer;
use crate::{Options, RowIndex};

pub struct Context {
    pub options: Arc<Options>,
    pub incarnation: u64,
    pub index: Arc<RowIndex>,
    pub status: Arc<SharedStatus>,
    pub writer: Writer,
    pub trace: Trace,
    /// Replaced whenever the configs change.
    pub rules: Arc<Rules>,
    /// As last described, while there is a session.
    pub publication: Option<Publication>,
    /// Raised whenever a table's layout may have changed.
    pub layout_version: u64,
    /// How many reads of the catalog have been asked for.
    pub catalog_reads: u64,
    pub rng: StdRng,
    pub scratch: Scratch,
    pub actions: Vec<Action>,
}

impl Context {
    pub fn now(&self) -> Instant {
        self.writer.now.instant
    }

    pub fn state(&self) -> &State {
        self.writer.state()
    }

    /// Records that a table has to be copied whole.
    pub fn require(&mut self, id: TableId, urgency: Urgency, reason: &str) {
        let is_news = |table: &Tracked| table.need_urgency() < Some(urgency) || !table.needs_whole_copy();
        if self.state().tables.get(&id).is_some_and(is_news) {
            self.writer.state_mut().tables.entry(id).and_modify(|table| table.require(urgency, reason));
        }
    }

    /// The source has left out a value that we had thought too small to keep.
    pub fn keep_every_value(&mut self, id: TableId) {
        self.writer.state_mut().tables.entry(id).and_modify(|table| table.keeps_every_value = true);
        self.layout_version += 1;
    }

    /// A table that has left the source, and whose rows have all been removed.
    pub fn forget_table(&mut self, id: TableId) {
        self.writer.state_mut().tables.remove(&id);
        self.layout_version += 1;
    }

    /// A slot that is older than its publication fails, or skips changes.
    pub fn check_origin(&self, publication: &Publication) -> Result<SlotOrigin> {
        let origin = self.state().slot.filter(|origin| origin.publication == publication.oid);
        origin.ok_or_else(|| {
            Stop::Gap(format!("publication {} was dropped and created again", publication.name))
        })
    }

    /// Gives up on our position. A transaction that is partly in the log stays unpublished until the tables
    /// have been repaired, whether or not the source still has it.
    pub fn abandon_slot(&mut self, reason: &str) {
        let state = self.writer.state_mut();
        state.slot = None;
        state.unseen.clear();
        for table in state.tables.values_mut() {
            table.require(self.rules.urgency_of_fault(table), reason);
        }
        (self.writer.progress.transaction, self.writer.progress.last_commit) = (None, None);
    }

    /// Handles items until the log has no room for more, and returns the rest.
    pub fn paced<T>(
        &mut self,
        items: Vec<T>,
        mut each: impl FnMut(&mut Self, T) -> Result,
    ) -> Result<Vec<T>> {
        let mut items = items.into_iter();
        while self.writer.pace()
            && let Some(item) = items.next()
        {
            each(self, item)?;
        }
        Ok(items.collect())
    }
}
