//! A small lookup that a session follows and reads by itself.

use std::collections::BTreeSet;

use bucketsync_store::{ChangedBuckets, CheckpointGuard, View};

use super::Difference;
use crate::following::{Following, Watched};
use crate::{Error, Footprint};

/// No JSON text holds it.
const TERMINATOR: char = '\0';

pub(crate) struct OwnLookup {
    pub watched: Watched,
    /// The results that were last read, unless they have been [forgotten](OwnLookup::forget).
    kept: Option<Box<str>>,
    is_unread: bool,
}

impl OwnLookup {
    pub fn new(watched: Watched) -> Self {
        Self { watched, kept: None, is_unread: true }
    }

    pub fn refresh(&mut self, snapshot: &CheckpointGuard, changes: ChangedBuckets) {
        self.is_unread |= self.watched.refresh(snapshot, changes);
    }

    pub fn rewind(&mut self, following: &Following, view: &View) -> Result<(), Error> {
        self.is_unread |= self.watched.rewind(following, view)?;
        Ok(())
    }

    pub fn is_unread(&self) -> bool {
        self.is_unread
    }

    pub fn take_difference(
        &mut self,
        following: &Following,
        view: &View,
    ) -> Result<Option<Difference>, Error> {
        let Some(before) = self.kept.take() else { return Ok(None) };
        let before: BTreeSet<_> = before.split_terminator(TERMINATOR).map(str::to_owned).collect();
        let now: BTreeSet<_> = self.read(following, view)?.map(str::to_owned).collect();
        let is_within = now.len() <= following.hub.limits.lookup_results;
        Ok(is_within.then(|| Difference { added: &now - &before, removed: &before - &now }))
    }

    pub fn read(&mut self, following: &Following, view: &View) -> Result<impl Iterator<Item = &str>, Error> {
        if self.is_unread || self.kept.is_none() {
            let mut results = String::with_capacity(self.watched.head.live_bytes as usize);
            following.read(&self.watched, view, |row| {
                results.push_str(row.data);
                results.push(TERMINATOR);
            })?;
            (self.kept, self.is_unread) = (Some(results.into()), false);
        }
        Ok(self.kept.iter().flat_map(|kept| kept.split_terminator(TERMINATOR)))
    }

    /// Saves their memory. The next change then has no difference.
    pub fn forget(&mut self) {
        self.kept = None;
    }

    pub fn footprint(&self) -> Footprint {
        self.watched.footprint() + Footprint::own(self.kept.as_ref().map_or(0, |kept| kept.len()))
    }
}
