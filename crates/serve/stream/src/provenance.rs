//! Judges which of a request's positions mean the same in this history as in the tablet's.
//!
//! `tests/bookmarks.rs` in the model crate has the story that each rule prevents.

use std::sync::Arc;

use bucketsync_model::{ANCESTRY_BUCKET, Ancestry, AncestryEntry, Branch, Era, OpId, Replay, WireId};
use bucketsync_store::{BucketKey, CheckpointGuard, Store, View};
use bucketsync_wire::BucketPosition;
use parking_lot::Mutex;

use crate::Error;
use crate::bookmark::Place;

/// The ancestry as of one checkpoint, which holds until the next cold start.
pub struct History {
    pub(crate) ancestry: Ancestry,
    /// The name of the current branch's bookmark.
    pub(crate) bookmark: String,
    confirmed_at: OpId,
    rewinds: u64,
}

impl History {
    /// Whether it is still that of this checkpoint, in a store that has not been rewound.
    pub(crate) fn is_of(&self, snapshot: &CheckpointGuard) -> bool {
        self.confirmed_at == snapshot.confirmed_at()
    }

    /// The first id after the last cold start.
    pub fn began(&self) -> OpId {
        self.ancestry.began()
    }

    /// Whether these positions prove that their tablet has neither completed a checkpoint that `snapshot` lacks, nor left
    /// out a row for the sake of one. Only a bookmark can show the second.
    pub fn covers(&self, positions: &[BucketPosition], snapshot: &CheckpointGuard) -> bool {
        let provenance = Provenance::of(positions, &self.ancestry);
        let mut branches = positions.iter().filter_map(|it| Branch::of_bookmark(&it.name));
        let mut begun = positions.iter().filter(|it| it.after != WireId(0));
        branches.all(|branch| self.ancestry.shared_through(branch).is_some())
            && begun.all(|it| provenance.bookmark.is_some() && provenance.shares(id_of(it), snapshot))
    }

    /// For each position, whether it counts. One from a lost history may need the disk, so no snapshot may be held.
    pub(crate) fn judge(&self, positions: &[BucketPosition], store: &Store) -> Result<Vec<bool>, Error> {
        let (provenance, snapshot) = (Provenance::of(positions, &self.ancestry), store.snapshot());
        let mut verdicts: Vec<_> =
            positions.iter().map(|it| provenance.vouches_for(it.after, &snapshot)).collect();
        let doubted = positions.iter().zip(&mut verdicts).filter(|(_, counts)| !**counts);
        let replayed: Vec<_> = doubted
            .filter_map(|(it, counts)| {
                Some((it, counts, provenance.replay_of(it, &self.ancestry, &snapshot)?))
            })
            .collect();
        if !replayed.is_empty() {
            let view = snapshot.view();
            drop(snapshot);
            for (position, counts, Replay { touched_after, touched_through, .. }) in replayed {
                *counts = !view.may_have_ops(
                    store,
                    &BucketKey::new(position.name.as_str()),
                    touched_after,
                    touched_through,
                )?;
            }
        }
        Ok(verdicts)
    }

    /// The highest of these positions that is from a history which was lost.
    pub fn newest_lost(&self, positions: &[BucketPosition], snapshot: &CheckpointGuard) -> Option<OpId> {
        let provenance = Provenance::of(positions, &self.ancestry);
        // Lower ids are another service's.
        let ours = positions.iter().map(id_of).filter(|id| id.era() >= Era::FIRST);
        ours.max().filter(|id| !provenance.shares(*id, snapshot))
    }
}

pub(crate) fn id_of(position: &BucketPosition) -> OpId {
    match Branch::of_bookmark(&position.name) {
        Some(_) => Place::from(position.after).aim,
        None => position.after.op(),
    }
}

/// Keeps the history that was last read.
#[derive(Default)]
pub(crate) struct HistoryCache(Mutex<Option<Arc<History>>>);

impl HistoryCache {
    /// `rewinds` must have been read before `confirmed_at`.
    pub fn get(&self, rewinds: u64, confirmed_at: OpId) -> Option<Arc<History>> {
        self.0.lock().clone().filter(|it| (it.rewinds, it.confirmed_at) == (rewinds, confirmed_at))
    }

    /// `confirmed_at` is that of `view`'s checkpoint. It may read the disk.
    pub fn read(
        &self,
        store: &Store,
        rewinds: u64,
        confirmed_at: OpId,
        view: &View,
    ) -> Result<Arc<History>, Error> {
        if let Some(history) = self.get(rewinds, confirmed_at) {
            return Ok(history);
        }
        let (key, mut entries) = (BucketKey::new(ANCESTRY_BUCKET), Vec::new());
        view.puts_while(store, &key, view.head(store, &key)?, |id, row| {
            entries.push((id, AncestryEntry::decode(row)));
            true
        })?;
        let mut ancestry = Ancestry::default();
        for (id, entry) in entries {
            ancestry.add(id, entry.map_err(|why| bucketsync_store::Error::Damaged(why.to_string()))?);
        }
        let bookmark = ancestry.current().bookmark();
        Ok(self.0.lock().insert(Arc::new(History { ancestry, bookmark, confirmed_at, rewinds })).clone())
    }
}

/// What a request says of the history that its tablet is from.
pub(crate) struct Provenance {
    /// A tablet that was cut off as it changed bookmarks has two, and either vouches for all that it holds.
    pub bookmark: Option<(Branch, Place)>,
    shared_through: OpId,
}

impl Provenance {
    pub fn of(positions: &[BucketPosition], ancestry: &Ancestry) -> Self {
        let bookmarks =
            positions.iter().filter_map(|it| Some((Branch::of_bookmark(&it.name)?, it.after.into())));
        let bookmark = bookmarks.max_by_key(|(branch, _)| ancestry.shared_through(*branch));
        let shared_through = match bookmark {
            Some((branch, _)) => ancestry.shared_through(branch).unwrap_or(OpId::ZERO),
            None => ancestry.unmarked_through(),
        };
        Self { bookmark, shared_through }
    }

    /// Whether both histories have published this id, with the same meaning.
    pub fn shares(&self, id: OpId, snapshot: &CheckpointGuard) -> bool {
        id <= self.shared_through && snapshot.has_published(id)
    }

    /// For a position that it does not vouch for: the replay by which it counts after all, unless that touched its bucket.
    fn replay_of(
        &self,
        bucket: &BucketPosition,
        ancestry: &Ancestry,
        snapshot: &CheckpointGuard,
    ) -> Option<Replay> {
        let ((_, place), position) = (self.bookmark?, bucket.after);
        if position.tag() == Era(0) {
            return ancestry.replay_of(&bucket.name, position.op(), self.shared_through);
        }
        ancestry
            .replay_of(&bucket.name, place.aim, self.shared_through)
            .filter(|_| self.shares(position.op(), snapshot))
    }

    /// Whether a tablet at this position holds what this history would have sent it.
    ///
    /// A tag marks a download that was cut off. It lacks the rows that were superseded at the checkpoint which it aimed
    /// at, and if that checkpoint was lost they may be live again.
    pub fn vouches_for(&self, position: WireId, snapshot: &CheckpointGuard) -> bool {
        let has_kept_aim = || match self.bookmark {
            Some((_, place)) => self.shares(place.aim, snapshot),
            None => !snapshot.may_have_lost_aim(position),
        };
        position == WireId(0)
            || self.shares(position.op(), snapshot) && (position.tag() == Era(0) || has_kept_aim())
    }
}
