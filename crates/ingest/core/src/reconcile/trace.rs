//! Keeps a repair hidden until the source can show that its ops were written.
//!
//! A repair's ops belong to no commit, so a cold start that has lost them would not meet them again in the stream. A
//! marker that names their ids lets it find that [loss](crate::identity::Loss).

use bucketsync_model::OpId;

use crate::writer::SourceWriter;

/// How far the source's markers show the log to have got, in one term.
#[derive(Default)]
pub struct Trace {
    /// The highest id that a repair waits for.
    wanted: OpId,
    /// The id that the last marker to be committed in the source names.
    marked: OpId,
}

impl Trace {
    pub fn wanted(&self) -> OpId {
        self.wanted
    }

    pub fn note_marked(&mut self, id: OpId) {
        self.marked = id;
    }

    /// Whether a marker names all that was written through `written`. If that is `None`, it becomes all so far.
    pub fn covers(&mut self, writer: &mut SourceWriter, written: &mut Option<OpId>) -> bool {
        let id = *written.get_or_insert_with(|| {
            writer.close_entry();
            writer.progress.last_id
        });
        self.wanted = self.wanted.max(id);
        self.marked >= id
    }
}
