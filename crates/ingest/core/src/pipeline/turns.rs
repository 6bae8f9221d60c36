//! The sources' turns at the one writer.
//!
//! A source is *open* while the log has a part of one of its commits, and tablets wait meanwhile. So an open source goes first,
//! and a checkpoint that is due is closed between two turns.

use std::time::Duration;

use itertools::Itertools;
use tokio::time::Instant;

use super::event::SourceAction;
use super::order::Clearance;
use super::{Failure, Pipeline};
use crate::api::sources::SourceId;

/// An open source that has brought nothing for this long keeps no other from beginning a commit.
const STALL: Duration = Duration::from_secs(1);

impl Pipeline {
    /// Lets each source apply what it has in hand.
    pub(super) fn take_turns(&mut self) -> Result<(), Failure> {
        if !self.sources.are_several() {
            return self.take_turn(SourceId::FIRST);
        }
        loop {
            let before = self.what_sources_wait_for();
            let mut ids = self.sources.ids().collect_vec();
            self.turn = (self.turn + 1) % ids.len();
            ids.rotate_left(self.turn);
            ids.sort_by_key(|&id| {
                (self.writer.drained_for != Some(id), !self.writer.intakes[id].is_within_commit())
            });
            for id in ids {
                if self.sources[id].has_changes_in_hand() {
                    self.writer.close_entry_if_due();
                }
                self.take_turn(id)?;
            }
            if self.what_sources_wait_for() == before {
                return Ok(());
            }
        }
    }

    /// For each source, how far its markers have come and whether it is open.
    fn what_sources_wait_for(&self) -> Vec<(Option<Instant>, bool)> {
        let both = self.sources.iter().zip(self.writer.intakes.iter());
        both.map(|(source, intake)| (source.revoked_as_of, intake.is_within_commit())).collect()
    }

    /// A source that is leaving is never read again, and one that is back from an absence awaits the marker of its return.
    pub(super) fn has_turns(&self, id: SourceId) -> bool {
        let is_returning = self.writer.state().sources[id].is_away && self.sources[id].session.is_some();
        !self.writer.intakes[id].is_leaving && !is_returning
    }

    fn take_turn(&mut self, id: SourceId) -> Result<(), Failure> {
        let (own, intake) = (|stop| (id, stop), &self.writer.intakes[id]);
        if !self.has_turns(id) {
            return if intake.is_leaving { self.remove_rows(id).map_err(own) } else { Ok(()) };
        } else if intake.is_reviewed {
            let (clearance, may_begin) = (self.clearance(id), self.may_begin_commit(id));
            let Self { writer, cluster, sources, .. } = self;
            let awaited = sources[id].read(&mut writer.of(id), cluster, clearance, may_begin).map_err(own)?;
            for (&other, moment) in cluster.deploys.dependencies(id).iter().cartesian_product(awaited) {
                sources[other].markers.complete_after(moment);
            }
            if sources.first().session.is_some() {
                let raise = cluster.write_checkpoints.take_raise();
                sources.first_mut().actions.extend(raise.map(SourceAction::RaiseWriteCeiling));
            }
            // What the stream has just done may call for a copy, or for more ids.
            self.tend_eras()?;
            let postponed = self.postponed_tables(id);
            self.sources[id].start_copies(&mut self.writer.of(id), &self.cluster, &postponed);
            self.note_completeness(id);
        } else if intake.is_settled() && self.sources.are_several() && self.is_owner {
            // The rows that its last commit has moved would keep a source that is down open.
            if intake.progress.transaction.is_none() && self.writer.has_room() {
                self.writer.of(id).place_served_rows().map_err(own)?;
            }
        }
        self.sources[id].tend(&mut self.writer.of(id), self.cluster.deploys.rules_of(id)).map_err(own)
    }

    pub(super) fn note_completeness(&mut self, id: SourceId) {
        let (writer, source) = (&self.writer, &mut self.sources[id]);
        if !writer.is_kept_open(id) {
            source.complete_as_of = source.markers.complete_as_of();
        }
        if !writer.moves.are_exposed || writer.tenants().is_none_or(|it| !it.shards.contains(&id)) {
            source.revoked_as_of = source.complete_as_of;
        }
    }

    /// A config that is not served yet makes nobody wait for a source which is down. Its deploy waits instead.
    fn clearance(&mut self, id: SourceId) -> Clearance {
        let (all, served) =
            (self.cluster.deploys.dependencies(id), &self.writer.intakes[id].served_dependencies);
        let is_missing = |other| self.sources[other].session.is_none() || !self.has_turns(other);
        let skips_pending = all != served && self.sources.ids().any(is_missing);
        if skips_pending {
            self.unordered_until = Some(self.writer.now.instant);
        }
        let complete =
            if skips_pending { served } else { all }.iter().map(|&it| self.sources[it].revoked_as_of);
        complete.min().map_or(Clearance::Free, Clearance::Before)
    }

    /// Frees the [grants](crate::writer::Writer::free_grants) that overtake no revocation any more.
    pub(super) fn tend_grants(&mut self) {
        let Self { writer, sources, .. } = self;
        writer.free_grants(|id, moment| {
            sources[id].markers.complete_after(moment);
            sources[id].revoked_as_of > Some(moment)
        });
    }

    /// Large commits that overlap, one after another, would leave no moment for a checkpoint. The first source never waits, since the
    /// others may depend on its markers.
    fn may_begin_commit(&self, id: SourceId) -> bool {
        let is_moving = |other: SourceId| {
            self.sources[other].session.as_ref().is_some_and(|it| {
                // One that waits for its clearance may be waiting for a marker behind this very commit.
                it.stream.order.awaited.is_none()
                    && (!it.stream.wants_changes() || self.writer.now.instant < it.heard_at + STALL)
            })
        };
        let is_open = |other: SourceId| self.writer.intakes[other].progress.transaction.is_some();
        id == SourceId::FIRST
            || !self.writer.intakes[id].has_had_large_commit
            || !self.sources.ids().any(|other| other != id && is_open(other) && is_moving(other))
    }
}
