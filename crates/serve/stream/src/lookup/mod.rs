//! One lookup that a session reads, at the same checkpoint as its data.
//!
//! Most lookups have a few dozen rows and one reader, whose `own` they are. A large or popular one is `shared` instead, as a
//! counted set of its `results`.

mod own;
mod results;
mod set;
mod shared;

use std::borrow::Cow;
use std::cmp::Ordering;

use bucketsync_store::{BucketKey, ChangedBuckets, CheckpointGuard, View};

use self::own::OwnLookup;
use self::results::Difference;
pub(crate) use self::set::{LookupSet, PathChanges, Scope, count_paths};
use self::shared::Reader;
pub(crate) use self::shared::SharedLookups;
use crate::following::{Following, Watched};
use crate::{Error, Footprint};

/// A lookup is shared past any of these. So a change to one that is not costs about 1,000 rows read, in all.
const MAX_OWN_ROWS: u32 = 128;
const MAX_OWN_BYTES: u64 = 64 << 10;
const MAX_OWN_READERS: usize = 8;

pub(crate) enum Lookup {
    Own(OwnLookup),
    Shared(Box<Reader>),
}

fn is_worth_sharing(watched: &Watched) -> bool {
    let head = watched.head;
    head.live_rows > MAX_OWN_ROWS || head.live_bytes > MAX_OWN_BYTES || watched.followers() > MAX_OWN_READERS
}

impl Lookup {
    /// At the session's checkpoint, which `view` is of. It may read the disk.
    pub fn open(name: &str, following: &Following, view: &View) -> Result<Self, Error> {
        let (Following { hub, follower, rewinds, .. }, key) = (following, BucketKey::new(name));
        Ok(match hub.lookups.join_existing(&key, view, follower, *rewinds)? {
            Some(reader) => Self::Shared(Box::new(reader)),
            None => Self::Own(OwnLookup::new(following.watch(key, view)?)),
        })
    }

    pub fn name(&self) -> Cow<'_, str> {
        match self {
            Self::Own(own) => own.watched.name(),
            Self::Shared(reader) => reader.name(),
        }
    }

    pub fn name_len(&self) -> usize {
        match self {
            Self::Own(own) => own.watched.name_len(),
            Self::Shared(reader) => reader.name().len(),
        }
    }

    pub fn cmp_name(&self, name: &str) -> Ordering {
        match self {
            Self::Own(own) => own.watched.cmp_name(name),
            Self::Shared(reader) => (*reader.name()).cmp(name),
        }
    }

    /// Moves to the snapshot's checkpoint.
    pub fn refresh(&mut self, snapshot: &CheckpointGuard, changes: ChangedBuckets) {
        match self {
            Self::Own(own) => own.refresh(snapshot, changes),
            Self::Shared(reader) => reader.refresh(snapshot),
        }
    }

    /// Moves back to the view's checkpoint. It must then be [read](Lookup::read) whole.
    pub fn rewind(&mut self, following: &Following, view: &View) -> Result<(), Error> {
        match self {
            Self::Own(own) => own.rewind(following, view),
            Self::Shared(reader) => reader.rewind(view),
        }
    }

    /// Whether it has changed after the session's checkpoint.
    pub fn has_moved(&self, snapshot: &CheckpointGuard, changes: ChangedBuckets) -> bool {
        match self {
            Self::Own(own) => own.watched.has_moved(snapshot, changes),
            Self::Shared(reader) => reader.has_newer_results(),
        }
    }

    /// Whether its results at the session's checkpoint may differ from those that were last read.
    pub fn is_unread(&self) -> bool {
        match self {
            Self::Own(own) => own.is_unread(),
            Self::Shared(reader) => reader.is_unread(),
        }
    }

    /// How they differ. `None` if they must all be read again.
    pub fn take_difference(
        &mut self,
        following: &Following,
        view: &View,
    ) -> Result<Option<Difference>, Error> {
        match self {
            Self::Own(own) if is_worth_sharing(&own.watched) => Ok(None),
            Self::Own(own) => own.take_difference(following, view),
            Self::Shared(reader) => reader.take_difference(view),
        }
    }

    /// Visits its results at the session's checkpoint, which `view` is of. One may come more than once.
    pub fn read(
        &mut self,
        following: &Following,
        view: &View,
        visit: &mut dyn FnMut(&str),
    ) -> Result<(), Error> {
        if let Self::Own(OwnLookup { watched, .. }) = self
            && is_worth_sharing(watched)
        {
            let Following { hub, follower, rewinds, .. } = following;
            let reader = hub.lookups.join(&watched.key(), watched.head, view, follower, *rewinds)?;
            std::mem::replace(self, Self::Shared(Box::new(reader))).leave(following);
        }
        match self {
            Self::Own(own) => own.read(following, view).map(|results| results.for_each(visit)),
            Self::Shared(reader) => reader.read(view, visit),
        }
    }

    /// Frees the results that it keeps for this session alone.
    pub fn forget(&mut self) {
        if let Self::Own(own) = self {
            own.forget();
        }
    }

    pub fn footprint(&self) -> Footprint {
        match self {
            Self::Own(own) => own.footprint(),
            Self::Shared(reader) => Footprint { own: size_of::<Reader>(), share: reader.share_bytes },
        }
    }

    pub fn leave(self, following: &Following) {
        if let Self::Own(own) = self {
            following.unwatch(own.watched);
        }
    }
}
