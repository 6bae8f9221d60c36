//! Keeps one source's trouble from the tablets that read none of its tables.
//!
//! A source can leave all of its buckets in doubt, which shuts the [gate](crate::state::PublishGate). That nearly always ends in
//! milliseconds. Once it lasts, the source is *stalled*: its definitions are held instead, and the others' checkpoints go on.

use std::time::Duration;

use tokio::time::Instant;

use super::Writer;
use crate::api::sources::SourceId;

const PATIENCE: Duration = Duration::from_secs(1);

impl Writer {
    /// Whether buckets that this source has not written may be wrong.
    fn is_in_doubt(&self, id: SourceId) -> bool {
        let (intake, state) = (&self.intakes[id], &self.state.sources[id]);
        let is_commit_in_doubt = intake.is_within_commit()
            && intake.opening.as_ref().is_none_or(|it| it.is_in_doubt(state.is_stalled));
        !state.schema.unseen().is_empty()
            || !self.is_kept_open(id) && (!intake.is_settled() || is_commit_in_doubt)
    }

    /// Begins and ends the sources' stalls.
    pub fn tend_stalls(&mut self) {
        let now = self.now.instant;
        for id in self.intakes.ids() {
            let is_in_doubt = self.intakes.are_several() && self.is_in_doubt(id);
            let intake = &mut self.intakes[id];
            intake.in_doubt_since = intake.in_doubt_since.or(Some(now)).filter(|_| is_in_doubt);
            // While the gate is shut, a new tablet gets the last checkpoint. So a hold that frees nobody only does harm.
            let frees_some = || intake.rules.active_plan().is_some_and(|it| it.grants_without_its_source());
            let was_stalled = self.state.sources[id].is_stalled;
            let is_stalled = intake
                .in_doubt_since
                .is_some_and(|since| was_stalled || since + PATIENCE <= now && frees_some());
            if is_stalled != was_stalled {
                self.hold_whole(id);
                self.state_mut().sources[id].is_stalled = is_stalled;
            }
        }
    }

    pub fn alarm_for_stalls(&self) -> Option<Instant> {
        let deadlines = self.intakes.iter().filter_map(|it| Some(it.in_doubt_since? + PATIENCE));
        deadlines.filter(|&it| it > self.now.instant).min()
    }
}
