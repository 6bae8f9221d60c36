//! Keeps a published commit from being taken off the tablets without an operator's word.
//!
//! The log reads further than it has to remember: heartbeats, commits to other tables, and commits that wait for a standby.
//! A failover may lose those and take nothing from a tablet. So the log also keeps the place of the last *published change*,
//! and the source must [prove](bucketsync_source_api::Proof) at each connect that it has that place.
//!
//! | The server, in this order | Is read |
//! | --- | --- |
//! | Has had a dump loaded, or shows that it lacks the change | No |
//! | Has a write of our record that followed the change | Yes |
//! | Has run on, and yet has lost a write of our record. Only the load of a dump does that | No |
//! | Gives a proof | Yes |
//! | Has the position of a write of our record, and lacks that write. So its positions have been used twice | No |
//! | Was a running standby while its primary was being read | Yes |
//! | Follows a server that was found to lack the change | No |
//! | Has run on, or has recovered past the change | Yes |
//! | Is a replica that started within a minute of this leader's losing the last server | Yes |

use std::time::Duration;

use bucketsync_source_api::{CommitId, Cursor, Inference, Position, Presence};
use serde::{Deserialize, Serialize};

use super::{Evidence, Timeline};

/// To hide a restore, a backup must be started, write on, and have a replica made of it, all unseen by a leader that keeps calling.
const SHORTEST_RESTORE: Duration = Duration::from_secs(60);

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

/// A write of the reservations, and a place in the source's log that is past it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PlacedWrite {
    pub serial: u64,
    pub timeline: Timeline,
    pub position: Position,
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
    pub followed_by: Option<u64>,
    /// The last write of the reservations that the stream has passed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub placed_write: Option<PlacedWrite>,
    /// The sign of a dump that has been loaded over the published one. The server shows that only once.
    #[serde(skip_serializing_if = "Option::is_none")]
    reload: Option<String>,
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
            (self.unpublished, self.followed_by) = (Some(point), None);
        }
    }

    pub fn note_checkpoint(&mut self) {
        self.published = self.unpublished.take().or(self.published.take());
    }

    /// The stream is given up, and a comparison replaces whatever it has left unpublished.
    pub fn note_gap(&mut self) {
        self.unpublished = None;
    }

    /// Where the last change is, unless a write of the reservations has followed it.
    pub fn unfollowed(&self) -> Option<Position> {
        let last = self.unpublished.as_ref().or(self.published.as_ref());
        last.filter(|_| self.followed_by.is_none()).map(|it| it.position)
    }

    /// Returns whether that dump can take anything from tablets. If so, no server is read until an operator adopts one.
    pub fn note_reload(&mut self, sign: &str) -> bool {
        if self.published.is_some() {
            self.reload.get_or_insert_with(|| sign.into());
        }
        self.reload.is_some()
    }

    /// Takes what a server has shown of the published change. Returns why it needs an operator's word, if it does.
    pub fn weigh(&mut self, presence: &Presence, evidence: &Evidence) -> Option<String> {
        self.published.as_ref()?;
        let has_lost_write = evidence.recorded.is_some() && !evidence.is_record_current;
        if evidence.is_same_process && has_lost_write && !evidence.has_later_write {
            self.note_reload("bucketsync's record has gone back while the server ran");
        }
        let objection = match (&self.reload, presence) {
            (Some(sign), _) => format!(
                "a dump seems to have been loaded into it ({sign}), so it lacks commits that have been read and published. \
                 Let the load end first"
            ),
            (_, Presence::Lost(sign)) => format!(
                "it lacks commits that have been read and published, as a restored backup or a standby that was promoted too \
                 early does ({sign}). The old primary's disk may still have them"
            ),
            _ if self.is_shown_by(presence, evidence) => return None,
            _ => "nothing shows whether it lacks commits that have been read and published. It has restarted or taken over, \
                  and its log does not tell that from a restored backup"
                .into(),
        };
        self.was_missed = true;
        Some(objection)
    }

    fn is_shown_by(&self, presence: &Presence, evidence: &Evidence) -> bool {
        match *presence {
            Presence::Lost(_) => false,
            Presence::Present(_) => true,
            _ if evidence.has_later_write => true,
            _ if evidence.has_reused_positions => false,
            Presence::Inferred(Inference::RunningStandby) => true,
            _ if self.was_missed => false,
            _ if evidence.is_same_process => true,
            Presence::Inferred(Inference::Recovery) => true,
            // Each of the two durations is by one clock.
            Presence::Inferred(Inference::Replica { uptime }) => {
                evidence.unread_for.is_some_and(|it| it < uptime + SHORTEST_RESTORE)
            }
            Presence::Unknown => false,
        }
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

    fn is_read(presence: &Presence, change: impl FnOnce(&mut LastChange, &mut Evidence)) -> bool {
        let known =
            Origin { database: Database::Named { name_hash: 1 }, publication: 0, epoch: 3, adopted: None };
        let mut evidence = Evidence {
            known,
            position: None,
            is_known_address: true,
            is_known_list: true,
            has_our_slot: true,
            recorded: Some(known),
            is_record_current: true,
            is_same_process: false,
            has_later_write: false,
            has_reused_positions: false,
            unread_for: None,
        };
        let mut last = LastChange::presumed(Some(point(10)));
        change(&mut last, &mut evidence);
        last.weigh(presence, &evidence).is_none()
    }

    const PROVEN: Presence = Presence::Present(bucketsync_source_api::Proof::Acknowledged);

    #[test]
    fn a_source_with_no_proof_is_read_only_if_it_is_the_process_that_was_read_or_has_a_later_write() {
        let unknown = &Presence::Unknown;
        assert!(!is_read(unknown, |_, _| {}));
        assert!(is_read(unknown, |_, it| it.is_same_process = true));
        assert!(!is_read(unknown, |last, it| (last.was_missed, it.is_same_process) = (true, true)));
        assert!(is_read(unknown, |last, it| (last.was_missed, it.has_later_write) = (true, true)));
        assert!(is_read(&PROVEN, |last, _| last.was_missed = true));
        let lost = &Presence::Lost(String::new());
        assert!(!is_read(lost, |_, it| (it.is_same_process, it.has_later_write) = (true, true)));
    }

    #[test]
    fn an_inference_yields_to_any_sign_of_a_restore() {
        let replica = Inference::Replica { uptime: Duration::from_secs(5) };
        for inference in [Inference::RunningStandby, replica, Inference::Recovery] {
            let with = |change: fn(&mut LastChange, &mut Evidence)| {
                is_read(&Presence::Inferred(inference), |last, it| {
                    it.unread_for = Some(SHORTEST_RESTORE);
                    change(last, it);
                })
            };
            assert!(with(|_, _| {}));
            assert!(!with(|_, it| it.has_reused_positions = true));
            assert_eq!(with(|last, _| last.was_missed = true), inference == Inference::RunningStandby);
            assert_eq!(with(|_, it| it.unread_for = None), inference != replica);
            assert_eq!(with(|_, it| it.unread_for = Some(SHORTEST_RESTORE * 2)), inference != replica);
        }
    }

    #[test]
    fn a_record_that_goes_back_on_a_running_server_shows_a_dump_for_good() {
        let go_back = |it: &mut Evidence| (it.is_same_process, it.is_record_current) = (true, false);
        assert!(!is_read(&PROVEN, |_, it| go_back(it)));
        assert!(is_read(&PROVEN, |_, it| (go_back(it), it.has_later_write = true).1));
        assert!(is_read(&PROVEN, |_, it| (go_back(it), it.recorded = None).1));
        assert!(is_read(&PROVEN, |_, it| it.is_record_current = false));
        assert!(!is_read(&PROVEN, |last, it| {
            _ = last.weigh(&PROVEN, &Evidence { is_same_process: true, is_record_current: false, ..*it });
        }));
    }
}
