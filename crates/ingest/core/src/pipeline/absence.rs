//! Lets a cold start go on without a source that was already down.
//!
//! Only a source's own stream can show that restored disks have lost none of its commits. So a source that stays down is noted as *away*,
//! and is read again only after a marker that says so has come through the first source. If a log has it as away, and the first source's
//! stream goes on from that log with no such marker, then no later log has read it.

use std::time::Duration;

use super::Pipeline;
use crate::api::sources::SourceId;

/// A shorter outage is not noted, so the source's return does not need the first source.
const ABSENCE: Duration = Duration::from_secs(3);

impl Pipeline {
    pub(super) fn tend_absences(&mut self) {
        let Self { writer, sources, cluster, .. } = self;
        // Other streams are not sure to bring every marker.
        let Some(is_exact) = sources.first().session.as_ref().map(|it| it.stream.tracker.repeats_exactly())
        else {
            return;
        };
        let mut returning = Vec::new();
        for id in sources.other_ids() {
            let (state, down_since) = (&writer.state().sources[id], sources[id].down_since);
            if state.is_away && sources[id].session.is_some() {
                returning.push(state.tables.source_number());
            } else if !state.is_away
                && down_since.is_some_and(|it| it + ABSENCE <= writer.now.instant)
                && is_exact
                // The marker of its return could be behind a commit that waits for it.
                && cluster.deploys.dependencies(SourceId::FIRST).is_empty()
                && cluster.recorder.is_serving(writer)
            {
                tracing::info!(source = state.name, "a source is away, so a cold start will not wait for it");
                writer.state_mut().sources[id].is_away = true;
            }
        }
        sources.first_mut().markers.announce_returns(returning);
    }

    /// Whether the log is known to have all that any earlier one had of this source.
    pub(super) fn has_caught_up(&self, id: SourceId) -> bool {
        let is_spared = self.writer.state().sources[id].is_away && self.is_nothing_lost();
        !self.writer.intakes[id].is_leaving && (is_spared || self.sources[id].markers.has_passed_one())
    }

    /// Whether the first source's stream has gone on from the log to the present, and no marker has shown a loss.
    pub(super) fn is_nothing_lost(&self) -> bool {
        self.writer.state().identity.recorded.loss.is_unsuspected()
            && self.sources.first().markers.has_passed_one()
    }
}
