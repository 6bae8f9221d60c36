//! Keeps one shard's trouble from the tablets that read only the others.
//!
//! All shards write the same definitions, so a hold on one would stop every tablet. Instead the shard is *kept open*, like one that is
//! inside a commit: each bucket that it has written since it was last right at a checkpoint is [touched](super::touches). Any other still
//! has the shard's rows as they were then, as if the shard were down. So it also counts as down for whatever waits for its markers.

use bucketsync_model::OpenSource;

use super::touches::Opening;
use super::{Intake, Writer};
use crate::api::sources::SourceId;
use crate::schema::tables::MAX_SOURCES;
use crate::state::SourceState;
use crate::table::CopyReason;

/// What a shard has written since it was last right at a checkpoint, apart from its open commit. It is kept for every shard, since a hold
/// may be raised only after the rows that it is to hide.
#[derive(Default)]
pub(super) struct Written {
    /// In the open entry.
    ops: Vec<(u32, u32)>,
    /// Whether a commit has ended of which earlier entries had a part.
    inherits: bool,
    /// Whether the nodes have been told of it.
    continues: bool,
    pub was_kept_open: bool,
}

impl Written {
    pub(super) fn add(&mut self, from: u32, to: u32) {
        match self.ops.last_mut().filter(|(_, end)| *end == from) {
            Some((_, end)) => *end = to,
            None => self.ops.push((from, to)),
        }
    }
}

impl Intake {
    /// Returns whether the commit had ops.
    pub(super) fn end_opening(&mut self) -> bool {
        let Some(Opening { ops, continues, has_ops, .. }) = self.opening.take() else { return false };
        ops.into_iter().for_each(|(from, to)| self.written.add(from, to));
        self.written.inherits |= continues;
        has_ops
    }
}

impl Writer {
    pub fn is_kept_open(&self, id: SourceId) -> bool {
        let summary = self.summary();
        summary.may_stay_open.contains(&id)
            && (summary.held_shards.contains(&id) || !self.intakes[id].is_settled())
    }

    /// Whether a shard is kept open for more than rows that are being fetched by key.
    pub fn is_held_open(&self, id: SourceId) -> bool {
        let SourceState { schema, tables, .. } = &self.state.sources[id];
        self.is_kept_open(id)
            && (!self.intakes[id].is_settled()
                || schema.unresolved().next().is_some()
                || schema.transient_hold().is_some()
                || !schema.masks.unconfirmed().is_empty()
                || tables
                    .values()
                    .any(|it| it.need_urgency() == Some(CopyReason::Repair) || it.deferral.is_some()))
    }

    pub(super) fn keeps_any_open(&self) -> bool {
        self.summary().may_stay_open.iter().any(|&id| self.is_kept_open(id))
    }

    /// Takes over the shards that the last leader kept open. What it left unpublished of any other is not known.
    pub(super) fn inherit_open_shards(&mut self) {
        for id in self.summary().may_stay_open.clone() {
            if self.is_kept_open(id) {
                let written = Written { continues: true, was_kept_open: true, ..Written::default() };
                (self.intakes[id].opening, self.intakes[id].written) = (None, written);
            } else if self.progress.unpublished && self.state.sources[id].has_been_read() {
                self.hold_whole(id);
            }
        }
    }

    /// The buckets that this shard has not written since the last checkpoint may be wrong too.
    pub fn hold_whole(&mut self, id: SourceId) {
        if self.summary().may_stay_open.contains(&id) {
            self.state_mut().sources[id].is_held_whole = true;
        }
    }

    /// Call it before an entry that publishes. A shard with no hold is right at that checkpoint.
    pub(super) fn end_whole_holds(&mut self) {
        for id in self.intakes.ids() {
            let SourceState { is_held_whole, is_stalled, .. } = self.state.sources[id];
            if is_held_whole && !is_stalled && !self.summary().held_shards.contains(&id) {
                self.state_mut().sources[id].is_held_whole = false;
            }
        }
    }

    /// What the entry that is about to be closed says of [`Written`]. The source's commit must have been dealt with.
    pub(super) fn announce_written(&mut self, id: SourceId, is_cleared: bool) -> Option<OpenSource> {
        let may_be_needed =
            !is_cleared && self.state.configs.active.is_some() && self.summary().may_stay_open.contains(&id);
        let (is_kept_open, number) = (self.is_kept_open(id), self.state.sources[id].tables.source_number());
        let Written { ops, inherits, continues, .. } = std::mem::take(&mut self.intakes[id].written);
        if !(is_kept_open || may_be_needed && (continues || inherits || !ops.is_empty())) {
            return None;
        }
        self.intakes[id].written =
            Written { continues: true, was_kept_open: is_kept_open, ..Written::default() };
        Some(OpenSource {
            source: MAX_SOURCES + number,
            continues,
            ops,
            inherits: inherits.then_some(number),
            ..OpenSource::default()
        })
    }
}
