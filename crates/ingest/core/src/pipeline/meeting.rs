//! What has to wait until the log has caught up with every source.
//!
//! A client never says which source it wrote to, so its write checkpoint needs a marker through each. It waits here for the other
//! sources, and then for the first source's marker, in whose transaction it is recorded. The end of a cold start takes the same way.

use std::collections::VecDeque;

use tokio::time::Instant;

use super::source::SourcePipeline;
use crate::api::sources::Sources;
use crate::write_checkpoints::Pending;
use crate::writer::Writer;

#[derive(Default)]
pub struct Meeting {
    /// Oldest first, each with the time of its request.
    writes: VecDeque<(Instant, Pending)>,
    awaits_catch_up: bool,
}

impl Meeting {
    pub fn await_write(&mut self, pending: Pending, now: Instant) {
        self.writes.push_back((now, pending));
    }

    pub fn await_catch_up(&mut self) {
        self.awaits_catch_up = true;
    }

    pub fn is_catching_up(&self) -> bool {
        self.awaits_catch_up
    }

    pub fn waiting(&self) -> usize {
        self.writes.len()
    }

    /// Hands the first source what the others are done with, and asks those for markers.
    pub fn tend(&mut self, writer: &Writer, sources: &mut Sources<SourcePipeline>) {
        if self.awaits_catch_up && sources.iter().skip(1).all(|it| it.markers.has_passed_one()) {
            self.awaits_catch_up = false;
            sources.first_mut().markers.await_catch_up();
        }
        let Some(&(latest, _)) = self.writes.back() else { return };
        let complete = sources.iter().skip(1).map(|it| it.markers.complete_as_of()).min();
        let is_covered = |(asked, _): &mut (Instant, _)| complete.is_none_or(|it| it > Some(*asked));
        while let Some((_, pending)) = self.writes.pop_front_if(is_covered) {
            sources.first_mut().markers.await_write(pending);
        }
        for id in sources.other_ids() {
            let SourcePipeline { markers, outage, .. } = &mut sources[id];
            // An earlier answer would undo the write on the tablet.
            if let Some(why) = markers.take_doubt().or_else(|| outage.clone()) {
                let why = format!("source `{}`: {why}", writer.state().sources[id].name);
                self.writes.drain(..).for_each(|(_, pending)| pending.refuse(&why));
            } else if !self.writes.is_empty() {
                markers.complete_after(latest);
            }
        }
    }
}
