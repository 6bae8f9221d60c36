//! Keeps a published commit from being taken off the tablets without an operator's word.
//!
//! The log reads further than it has to remember: heartbeats, commits to other tables, and commits that wait for a standby.
//! A failover may lose those and take nothing from a tablet. So the log also keeps the place of the last *published change*,
//! and the source must [prove](bucketsync_source_api::Proof) at each connect that it has that place.

use bucketsync_source_api::{CommitId, Cursor, Position, Presence};
use serde::{Deserialize, Serialize};

use super::{Evidence, Timeline};

/// The end of a transaction that changed a followed table, or of a snapshot that was copied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourcePoint {
    pub position: Position,
    /// The last transaction that had been begun there.
    pub last_commit: Option<CommitId>,
    /// For a source that has slots.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeline: Option<Timeline>,
    /// For a source that is resumed by one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cursor: Option<Cursor>,
}

/// Stored with each entry's progress.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct LastChange {
    /// The last that a checkpoint has covered.
    pub published: Option<SourcePoint>,
    /// A later one, which the next checkpoint will cover.
    #[serde(skip_serializing_if = "Option::is_none")]
    unpublished: Option<SourcePoint>,
    /// The serial of the first reservations that were written after both of those. A server that has that write has them too.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sealed_by: Option<u64>,
    /// Whether a server has been found to lack the published one. The signs of that fade as the server runs on, so from then
    /// on only proof lets a server in.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub was_missed: bool,
}

impl LastChange {
    /// For the log of a release that kept none, where all that was read counts as published.
    pub fn presumed(read_to: Option<SourcePoint>) -> Self {
        Self { published: read_to, ..Self::default() }
    }

    /// A snapshot's end can lie before a commit that has been noted already.
    pub fn note(&mut self, point: SourcePoint) {
        let last = self.unpublished.as_ref().or(self.published.as_ref());
        let is_earlier = |last: &SourcePoint| {
            point.timeline.is_some() && point.timeline == last.timeline && point.position < last.position
        };
        if !last.is_some_and(is_earlier) {
            (self.unpublished, self.sealed_by) = (Some(point), None);
        }
    }

    pub fn note_checkpoint(&mut self) {
        self.published = self.unpublished.take().or(self.published.take());
    }

    /// The stream is given up, and a comparison replaces whatever it has left unpublished.
    pub fn note_gap(&mut self) {
        self.unpublished = None;
    }

    /// Why the server needs an operator's word, given what it has shown of the published change.
    pub fn objection(&self, presence: &Presence, evidence: &Evidence) -> Option<String> {
        let sign = match presence {
            Presence::Present(_) => return None,
            Presence::Unknown
                if (evidence.is_same_process || evidence.has_later_write) && !self.was_missed =>
            {
                return None;
            }
            Presence::Unknown => {
                return Some(
                    "nothing shows whether it lacks commits that have been read and published. It has restarted or taken \
                     over, and its log does not tell that from a restored backup"
                        .into(),
                );
            }
            Presence::Lost(sign) => sign,
        };
        Some(format!(
            "it lacks commits that have been read and published, as a restored backup or a standby that was promoted too \
             early does ({sign}). The old primary's disk may still have them"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::{Database, Origin};

    fn point(position: u64) -> SourcePoint {
        let timeline = Some(Timeline { system_id: 1, timeline: 1 });
        SourcePoint { position: Position(position), last_commit: None, timeline, cursor: None }
    }

    #[test]
    fn only_a_checkpoint_moves_the_published_change_and_never_back() {
        let mut last = LastChange::presumed(Some(point(10)));
        let mut after = |step: fn(&mut LastChange)| {
            step(&mut last);
            last.published.as_ref().unwrap().position.0
        };
        assert_eq!(after(|it| it.note(point(30))), 10);
        assert_eq!(after(|it| (it.note(point(20)), it.note_checkpoint()).1), 30);
        assert_eq!(after(|it| (it.note(point(40)), it.note_gap(), it.note_checkpoint()).2), 30);
    }

    #[test]
    fn a_source_with_no_proof_is_read_only_if_it_is_the_process_that_was_read() {
        let known =
            Origin { database: Database::Named { name_hash: 1 }, publication: 0, epoch: 3, adopted: None };
        let objects = |presence, was_missed, is_same_process| {
            let evidence = Evidence {
                known,
                position: None,
                is_known_address: true,
                is_known_list: true,
                has_our_slot: true,
                recorded: Some(known),
                is_record_current: true,
                is_same_process,
                has_later_write: false,
            };
            LastChange { was_missed, ..LastChange::default() }.objection(&presence, &evidence).is_some()
        };
        assert!(!objects(Presence::Unknown, false, true));
        assert!(objects(Presence::Unknown, true, true));
        assert!(objects(Presence::Unknown, false, false));
        assert!(!objects(Presence::Present(bucketsync_source_api::Proof::Acknowledged), true, false));
        assert!(objects(Presence::Lost(String::new()), false, true));
    }
}
