//! Everything that the log has said which is not about one bucket.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::codec::Malformed;
use bucketsync_model::{Batch, Catalog, Era, Event, Holds, OpId, Revocations, WireId, WriteFloor};
use serde::{Deserialize, Serialize};

use crate::stretches::Stretches;
use crate::touched::Openings;

/// Each new leader skips ids. Past this many gaps inside eras, an old one is forgotten.
/// A tablet that still holds an id from it then finds its checksum wrong, and starts that bucket over by itself.
const MAX_GAPS: usize = 1024;
/// Whether checkpoints were lost in the latest gaps may not be known yet.
const UNDECIDED_GAPS: usize = 64;

/// A run of ids that were used, all in one era.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Span {
    /// When the era opened.
    opened_ms: u64,
    /// Where the run starts, if ids of its era were skipped before it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    after: Option<OpId>,
    last_id: OpId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Timeline {
    /// The index of the last log entry applied.
    pub applied: u64,
    pub published: OpId,
    /// The leader's clock at that checkpoint.
    pub published_ms: u64,
    pub catalog: Option<Arc<Catalog>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holds: Option<Arc<Holds>>,
    #[serde(default)]
    pub stretches: Stretches,
    #[serde(default, skip_serializing_if = "Openings::is_default")]
    pub openings: Openings,
    #[serde(rename = "vouched")] // Its stored name.
    pub confirmed_incarnation: Option<u64>,
    /// The checkpoint that carried the last [`Event::ConfirmIncarnation`].
    #[serde(default)]
    pub confirmed_at: OpId,
    /// As in [`Event::ConfirmIncarnation`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_before: Option<OpId>,
    #[serde(default)]
    pub write_floor: WriteFloor,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revocations: Option<Arc<Revocations>>,
    /// The last era in which store format 2 may have been in use. Its release sent the floor to clients with no record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub format_2_through: Option<Era>,
    /// Prefixes whose buckets the next flush forgets.
    pub dropped: Vec<String>,
    unpublished_events: Vec<Event>,
    eras: Vec<Span>,
}

impl Timeline {
    /// The highest id used, published or not.
    pub fn last_id(&self) -> OpId {
        self.eras.last().map_or(OpId::ZERO, |span| span.last_id)
    }

    /// How many ops wait for a checkpoint, since ids were last skipped.
    pub fn unpublished_ops(&self) -> u64 {
        let since = |span: &Span| span.after.unwrap_or(span.last_id.era().start()).max(self.published);
        self.eras.last().map_or(0, |span| span.last_id.0 - since(span).0)
    }

    pub fn check(&self, batch: &Batch) -> Result<(), Malformed> {
        let skips =
            batch.after > self.last_id() && batch.after.starts_block() && batch.after.era() >= Era::FIRST;
        let continues = batch.after == self.last_id() && batch.after.era() >= Era::FIRST;
        let is_blank = batch.after == self.last_id() && batch.last_id() == batch.after;
        if skips || continues || is_blank {
            Ok(())
        } else {
            Err(Malformed("its op ids do not follow the previous entry's"))
        }
    }

    /// Returns whether the checkpoint concerns every session: another catalog is active, or a hold has ended.
    pub fn advance(&mut self, index: u64, batch: &Batch) -> bool {
        self.applied = index;
        for event in &batch.events {
            match event {
                Event::Revoke(orders) => {
                    self.revocations =
                        Some(self.revocations.take().unwrap_or_default().merged(orders).into());
                }
                Event::Open(_) => {}
                event => self.unpublished_events.push(event.clone()),
            }
        }
        if batch.events.iter().any(|event| matches!(event, Event::ConfirmIncarnation { .. })) {
            self.confirmed_incarnation = None;
        }
        for era in batch.after.era().0.max(Era::FIRST.0)..=batch.last_id().era().0 {
            let last_id = batch.last_id().min(OpId(Era(era + 1).start().0 - 1));
            let after = Some(batch.after).filter(|after| *after > Era(era).start());
            match self.eras.last_mut().filter(|span| span.last_id.era() == Era(era)) {
                Some(span) if span.last_id >= batch.after => span.last_id = last_id,
                Some(&mut Span { opened_ms, .. }) => {
                    self.eras.push(Span { opened_ms, after, last_id });
                    self.limit_gaps();
                }
                None => self.eras.push(Span { opened_ms: batch.time_ms, after, last_id }),
            }
        }
        if !batch.publishes {
            return false;
        }
        (self.published, self.published_ms) = (batch.last_id(), batch.time_ms);
        let (mut concerns_all, earlier_holds) = (false, self.holds.clone());
        for event in std::mem::take(&mut self.unpublished_events) {
            match event {
                Event::Activate(catalog) => {
                    if let Some(replaced) = self.catalog.take().filter(|it| **it != catalog) {
                        self.stretches.note_replaced(replaced);
                    }
                    self.catalog = Some(Arc::new(catalog));
                    concerns_all = true;
                }
                Event::Hold(holds) => {
                    concerns_all |= self.holds.as_ref().is_some_and(|earlier| !earlier.0.is_subset(&holds.0));
                    self.holds = (!holds.is_empty()).then(|| Arc::new(holds));
                }
                Event::DropBuckets { prefix } => {
                    self.stretches.note_dropped(&prefix);
                    self.dropped.push(prefix);
                }
                Event::ConfirmIncarnation { incarnation, lost_before } => {
                    (self.confirmed_incarnation, self.confirmed_at) = (Some(incarnation), self.published);
                    self.lost_before = self.lost_before.max(lost_before);
                }
                Event::RaiseWriteFloor(floor) => self.write_floor = floor,
                Event::Revoke(_) | Event::Open(_) => {}
            }
        }
        let (checkpoint, none) = ((self.published, self.write_floor), Holds::default());
        let holds = self.holds.as_deref().unwrap_or(&none);
        self.stretches.note_checkpoint(checkpoint, holds, self.holds != earlier_holds);
        concerns_all
    }

    fn limit_gaps(&mut self) {
        let follows_gap = |at: &usize| self.eras[*at - 1].last_id.era() == self.eras[*at].last_id.era();
        let gaps: Vec<_> = (1..self.eras.len()).filter(follows_gap).collect();
        if gaps.len() > MAX_GAPS {
            // Elections must not crowd out the gaps in which checkpoints were lost.
            let is_harmless = |at: &&usize| self.eras[**at].after > self.lost_before;
            let oldest = *gaps[..MAX_GAPS - UNDECIDED_GAPS].iter().find(is_harmless).unwrap_or(&gaps[0]);
            self.eras[oldest - 1].last_id = self.eras.remove(oldest).last_id;
        }
    }

    /// Whether this history has published the id. Any other comes from one that was lost.
    pub fn contains(&self, id: OpId) -> bool {
        let span = self.eras.get(self.eras.partition_point(|span| span.last_id < id));
        id <= self.published
            && span.is_some_and(|span| span.last_id.era() == id.era() && span.after < Some(id))
    }

    /// Whether a download that was cut off here may have aimed at a checkpoint that is known to be lost. Its tag is no later
    /// than that checkpoint's era.
    pub fn may_have_lost_aim(&self, position: WireId) -> bool {
        self.lost_before.is_some_and(|before| position.op() < before && position.tag() <= before.era())
    }

    /// The latest era that opened at least `age` before the last checkpoint.
    pub fn era_aged(&self, age: Duration) -> Era {
        // Eras are hours apart and the answer is near the end. A clock that jumped only moves the fold.
        let is_aged = |span: &&Span| u128::from(span.opened_ms) + age.as_millis() <= self.published_ms.into();
        self.eras.iter().rev().find(is_aged).map_or(Era(0), |span| span.last_id.era())
    }
}

#[cfg(test)]
mod tests {
    use bucketsync_model::BatchBuilder;

    use super::*;

    fn checkpoint(after: OpId) -> Batch {
        Batch::decode(&BatchBuilder::new(after).finish(true, 0).unwrap().0).unwrap()
    }

    #[test]
    fn ids_that_were_skipped_are_not_part_of_the_history() {
        let mut timeline = Timeline::default();
        timeline.advance(1, &checkpoint(Era(1).start()));
        timeline.advance(2, &checkpoint(Era(3).start()));
        let known = |era, offset| timeline.contains(Era(era).start().plus(offset));
        assert!(known(1, 1) && known(3, 1));
        assert!(!known(0, 5) && !known(1, 2) && !known(2, 1) && !known(3, 2));
    }

    #[test]
    fn a_gap_inside_an_era_is_not_part_of_the_history_until_it_is_very_old() {
        let (mut timeline, block) = (Timeline::default(), |nth| Era(1).start().plus(nth * OpId::BLOCK));
        for nth in 0..=MAX_GAPS as u64 + 1 {
            timeline.check(&checkpoint(block(nth))).unwrap();
            timeline.advance(nth + 1, &checkpoint(block(nth)));
            assert!(timeline.contains(block(nth).plus(1)));
            assert_eq!(timeline.contains(block(0).plus(2)), nth > MAX_GAPS as u64);
            assert!(!timeline.contains(block(1).plus(2)) && !timeline.contains(block(2)));
        }
        assert_eq!(timeline.eras.len(), MAX_GAPS + 1);
    }

    #[test]
    fn a_gap_in_which_checkpoints_were_lost_outlasts_those_of_elections() {
        let (mut timeline, block) = (Timeline::default(), |nth| Era(1).start().plus(nth * OpId::BLOCK));
        timeline.lost_before = Some(block(1));
        for nth in 0..MAX_GAPS as u64 + 9 {
            timeline.advance(nth + 1, &checkpoint(block(nth)));
        }
        assert!(!timeline.contains(block(0).plus(2)));
        assert_eq!(timeline.eras.len(), MAX_GAPS + 1);
    }

    #[test]
    fn a_confirmation_ends_the_last_at_once_but_holds_only_from_its_checkpoint() {
        let mut timeline = Timeline::default();
        let mut confirmed_after = |incarnation: Option<u64>, publishes| {
            let mut batch = BatchBuilder::new(timeline.last_id().max(Era::FIRST.start()));
            incarnation.into_iter().for_each(|incarnation| {
                batch.event(Event::ConfirmIncarnation { incarnation, lost_before: None })
            });
            let batch = Batch::decode(&batch.finish(publishes, 0).unwrap().0).unwrap();
            timeline.advance(timeline.applied + 1, &batch);
            timeline.confirmed_incarnation
        };
        assert_eq!(confirmed_after(Some(1), true), Some(1));
        assert_eq!(confirmed_after(None, false), Some(1));
        assert_eq!(confirmed_after(Some(2), false), None);
        assert_eq!(confirmed_after(None, true), Some(2));
    }

    #[test]
    fn a_loss_ends_only_the_downloads_that_may_have_aimed_at_it() {
        let mut timeline = Timeline::default();
        timeline.advance(1, &checkpoint(Era(1).start()));
        let (old, lost_before) = (timeline.published, Era(2).start().plus(OpId::BLOCK));
        assert!(!timeline.may_have_lost_aim(old.tagged(Era(1))));

        let mut batch = BatchBuilder::new(lost_before);
        batch.event(Event::ConfirmIncarnation { incarnation: 1, lost_before: Some(lost_before) });
        timeline.advance(2, &Batch::decode(&batch.finish(true, 0).unwrap().0).unwrap());
        let resumes = |id: OpId| [1, 2, 3].map(|era| !timeline.may_have_lost_aim(id.tagged(Era(era))));
        assert_eq!(resumes(old), [false, false, true]);
        assert_eq!(resumes(timeline.published), [true; 3]);
    }

    #[test]
    fn a_batch_may_not_reuse_or_skip_ids_within_a_block() {
        let mut timeline = Timeline::default();
        assert!(timeline.check(&checkpoint(OpId::ZERO)).is_err());
        timeline.advance(1, &checkpoint(Era(1).start()));
        let follows = |offset| timeline.check(&checkpoint(Era(1).start().plus(offset))).is_ok();
        assert_eq!([0, 1, 2].map(follows), [false, true, false]);
    }
}
