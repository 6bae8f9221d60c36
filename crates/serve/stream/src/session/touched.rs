//! A session that reads a bucket in which the newest checkpoint has a part of some source's commit.
//!
//! It waits, as in a hold. But commits that follow each other closely could leave it no moment to be served. So it takes a checkpoint
//! that has freed its buckets since it last looked, even if a newer one has touched them again.

use bucketsync_model::OpId;
use bucketsync_store::{CheckpointGuard, FreeingCheckpoint, Withheld};

use super::Session;
use crate::Error;

#[derive(Default)]
pub(super) struct Waiting {
    /// The newest checkpoint when the session last aimed. Neither the tablet nor the read barrier has seen a later one, so any later
    /// one may be served.
    considered: Option<OpId>,
    /// The store's count of freeings, if the session is to be woken by the next.
    awaited: Option<u64>,
    /// Whether the heads are those of a freeing checkpoint, so that the next aim must refresh them all.
    pub has_old_heads: bool,
}

/// What a session takes from a checkpoint that has a part of a commit.
pub(super) struct Partial {
    /// The newest first.
    missed: Vec<FreeingCheckpoint>,
    freeings: u64,
}

impl Waiting {
    /// `None` if the snapshot has only whole commits.
    pub fn partial(&self, snapshot: &CheckpointGuard, withheld: Option<&Withheld>) -> Option<Partial> {
        withheld.filter(|it| it.is_partial())?;
        let is_missed = |it: &&FreeingCheckpoint| {
            self.considered.is_some_and(|seen| seen < it.view.checkpoint())
                && it.view.checkpoint() < snapshot.checkpoint()
        };
        let missed = snapshot.freeing_checkpoints().filter(is_missed).cloned().collect();
        Some(Partial { missed, freeings: snapshot.freeings() })
    }

    pub fn note_considered(&mut self, newest: OpId) {
        self.considered = Some(newest);
    }
}

impl Session {
    /// Whether [`Session::aim_earlier`] may have to read the disk for the buckets that the session has now.
    pub(super) fn may_aim_earlier(&self, partial: Option<&Partial>, withheld: Option<&Withheld>) -> bool {
        partial.is_some_and(|it| !it.missed.is_empty())
            && withheld.is_some_and(|it| self.buckets.any_is_held(it))
    }

    /// For a session that cannot be served at the newest checkpoint. It returns the one that it has been brought to instead, if
    /// any, and whether that can be served.
    pub(super) fn aim_earlier(
        &mut self,
        partial: Partial,
    ) -> Result<Option<(FreeingCheckpoint, bool)>, Error> {
        let Self { following, waiting, buckets, grants, write_record, .. } = self;
        if waiting.awaited.replace(partial.freeings) != Some(partial.freeings) {
            following.hub.store().snapshot().wake_when_freed(&following.follower, partial.freeings);
        }
        let mut reached = None;
        for earlier in partial.missed {
            let FreeingCheckpoint { view, withheld, write_floor, .. } = &earlier;
            (waiting.has_old_heads, following.checkpoint) = (true, view.checkpoint());
            following.follower.pin(view.checkpoint());
            grants.rewind(following, view)?;
            buckets.rewind(following, view)?;
            write_record.rewind(following, view, *write_floor)?;
            let is_served = grants.update(buckets, following, view, withheld.as_ref())?
                && !withheld.as_ref().is_some_and(|it| buckets.any_is_held(it));
            // A shared lookup's changes are known only forwards, and from what has been read of it.
            grants.invalidate();
            reached = Some((earlier, is_served));
            if is_served {
                break;
            }
        }
        Ok(reached)
    }
}
