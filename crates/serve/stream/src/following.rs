//! A session's link to the store: the buckets that wake it, and the checkpoint that it aims at.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::Arc;

use bucketsync_model::{OpId, Row};
use bucketsync_store::{
    BucketKey, ChangeBit, ChangedBuckets, CheckpointGuard, Followed, Follower, Head, Prefetched, View,
};

use crate::{Error, Footprint, Hub};

pub(crate) struct Following {
    pub hub: Arc<Hub>,
    pub follower: Arc<Follower>,
    pub checkpoint: OpId,
    pub rewinds: u64,
    /// What the session has read, until the end of its step.
    pub prefetched: Prefetched,
}

/// A bucket that a session follows, and its head at the session's checkpoint.
pub(crate) struct Watched {
    followed: Followed,
    pub head: Head,
}

impl Watched {
    pub fn key(&self) -> BucketKey {
        self.followed.key()
    }

    pub fn name(&self) -> Cow<'_, str> {
        self.followed.name()
    }

    pub fn cmp_name(&self, name: &str) -> Ordering {
        self.followed.cmp_name(name)
    }

    pub fn name_len(&self) -> usize {
        self.followed.name_len()
    }

    pub fn bit(&self) -> ChangeBit {
        self.followed.bit()
    }

    pub fn id(&self) -> usize {
        self.followed.id()
    }

    pub fn prefetch(&self) {
        self.followed.prefetch();
    }

    pub fn followers(&self) -> usize {
        self.followed.followers()
    }

    /// Its place in the bucket's list of followers, and its part of the bucket's name and head.
    pub fn footprint(&self) -> Footprint {
        Footprint { own: 16, share: self.followed.share_bytes() }
    }

    pub fn has_moved(&self, snapshot: &CheckpointGuard, changes: ChangedBuckets) -> bool {
        changes.may_include(&self.followed) && snapshot.head(&self.followed) != self.head
    }

    /// Returns whether the head moved.
    pub fn refresh(&mut self, snapshot: &CheckpointGuard, changes: ChangedBuckets) -> bool {
        changes.may_include(&self.followed) && {
            let head = snapshot.head(&self.followed);
            std::mem::replace(&mut self.head, head) != head
        }
    }

    /// Puts the head back to an earlier checkpoint, which may take a read. Returns whether it moved.
    pub fn rewind(&mut self, following: &Following, view: &View) -> Result<bool, Error> {
        let is_later = self.head.last_op > view.checkpoint();
        if is_later {
            self.head = view.head(following.hub.store(), &self.key())?;
        }
        Ok(is_later)
    }
}

impl Following {
    pub fn new(hub: Arc<Hub>) -> Self {
        let (rewinds, prefetched) = (hub.store().rewinds(), Prefetched::default());
        Self { rewinds, hub, follower: Follower::new(), checkpoint: OpId::ZERO, prefetched }
    }

    /// Fails if anything that the session has read from the store so far may be of another history.
    pub fn ensure_not_rewound(&self) -> Result<(), Error> {
        if self.hub.store().rewinds() == self.rewinds { Ok(()) } else { Err(Error::Rewound) }
    }

    /// Follows first and reads the head second, so that no change falls between the two. It may read the disk.
    pub fn watch(&self, key: BucketKey, view: &View) -> Result<Watched, Error> {
        let store = self.hub.store();
        let followed = store.follow(key, &self.follower, &self.prefetched)?;
        let head = store.snapshot().head(&followed);
        if head.last_op <= view.checkpoint() {
            return Ok(Watched { followed, head });
        }
        // It changed before it was followed, so that change woke nobody.
        let key = followed.key();
        self.follower.recheck(&key);
        match view.head(store, &key) {
            Ok(head) => Ok(Watched { followed, head }),
            Err(error) => {
                store.unfollow(followed);
                Err(error.into())
            }
        }
    }

    /// Reads the buckets' heads together. `None` stands for one of the few that are left to [`Following::watch`].
    pub fn watch_many<'a>(
        &self,
        keys: impl Iterator<Item = &'a BucketKey> + Clone,
        view: &View,
    ) -> Result<Vec<Option<Watched>>, Error> {
        self.hub.store().prefetch(keys.clone(), &self.prefetched)?;
        let known = self.hub.store().follow_known(keys, &self.follower, &self.prefetched, view);
        Ok(known.into_iter().map(|known| known.map(|(followed, head)| Watched { followed, head })).collect())
    }

    pub fn unwatch(&self, watched: Watched) {
        self.hub.store().unfollow(watched.followed);
    }

    /// Visits the bucket's rows at the session's checkpoint, which `view` is of.
    pub fn read(&self, watched: &Watched, view: &View, visit: impl FnMut(Row)) -> Result<(), Error> {
        Ok(view.prefetched_rows(self.hub.store(), (&watched.key(), watched.head), &self.prefetched, visit)?)
    }
}
