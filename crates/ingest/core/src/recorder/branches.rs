//! Logs where each cold start left the history, and when only a tablet's bookmark can tell what it has seen.

use bucketsync_model::{AncestryEntry, Branch, Event, OpId};

use crate::writer::Writer;

pub(super) struct Branches {
    /// For the cold start, if this term makes it.
    drawn: Branch,
    /// Where that found the log's end, while tablets with no bookmark are still believed past it.
    open_fork: Option<OpId>,
}

impl Branches {
    pub fn new(drawn: Branch) -> Self {
        Self { drawn, open_fork: None }
    }

    /// A cold start has found that the log ends at `after`.
    pub fn fork(&mut self, writer: &mut Writer, incarnation: u64, after: OpId, is_founding: bool) {
        writer.extend_ancestry(AncestryEntry::Fork { branch: self.drawn, after });
        // By this, a stream that is still open notices the new branch at its first checkpoint.
        writer.event(Event::ConfirmIncarnation { incarnation: !incarnation, lost_before: None });
        self.open_fork = (!is_founding).then_some(after);
    }

    /// Tablets may have seen other ops than ours above `after`.
    pub fn doubt(&mut self, writer: &mut Writer, after: OpId) {
        tracing::info!("the source may have been restored, so each tablet is judged by its bookmark");
        writer.extend_ancestry(AncestryEntry::Doubt { after });
        self.open_fork = None;
        assume_loss(writer);
    }

    /// Every node gives out bookmarks, so a tablet that is past the fork without one is from before a restore that left no trace.
    pub fn tend(&mut self, writer: &mut Writer) {
        if let Some(after) = self.open_fork.take() {
            writer.extend_ancestry(AncestryEntry::Doubt { after });
        }
    }
}

pub fn assume_loss(writer: &mut Writer) {
    let last_id = writer.progress.last_id;
    writer.state_mut().identity.recorded.loss.assume(last_id);
}
