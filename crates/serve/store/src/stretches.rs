//! The configs and holds of earlier checkpoints. By them, a tablet that returns in a hold has its timed grants ended at the
//! checkpoint that it has.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_model::{Catalog, Holds, OpId, WriteFloor, bucket_prefix};
use serde::{Deserialize, Serialize};

/// Each flush writes them all.
const MAX_STRETCHES: usize = 64;
const MAX_REPLACED_CATALOGS: usize = 3;
/// Each may keep one more version of every lookup's rows.
const MAX_OVERLAPPING_HOLDS: usize = 4;

/// A run of checkpoints with the same config and holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stretch {
    first: (OpId, WriteFloor),
    last: (OpId, WriteFloor),
    /// As in [`EarlierCheckpoint`].
    unreadable: Holds,
    /// Its catalog, if the next stretch has another.
    replaced: Option<Arc<Catalog>>,
}

pub struct EarlierCheckpoint {
    pub id: OpId,
    /// Its own was no lower.
    pub write_floor: WriteFloor,
    /// The last checkpoint with the same config and holds, and its floor.
    pub last: (OpId, WriteFloor),
    pub catalog: Arc<Catalog>,
    /// The buckets that were held then, or have been dropped since.
    pub unreadable: Holds,
}

/// The oldest first. The last one has the newest checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stretches(Vec<Stretch>);

impl Stretches {
    /// The next checkpoint will have another catalog than this.
    pub fn note_replaced(&mut self, catalog: Arc<Catalog>) {
        self.0.last_mut().map(|last| last.replaced.get_or_insert(catalog));
        let mut replaced = (0..self.0.len()).rev().filter(|&at| self.0[at].replaced.is_some());
        if let Some(too_old) = replaced.nth(MAX_REPLACED_CATALOGS) {
            self.0.drain(..=too_old);
        }
    }

    pub fn note_dropped(&mut self, prefix: &str) {
        let mut had_it = false;
        for Stretch { replaced, unreadable, .. } in self.0.iter_mut().rev() {
            had_it = replaced.as_ref().map_or(had_it, |it| it.prefixes.values().any(|it| it == prefix));
            unreadable.0.extend(had_it.then(|| prefix.to_owned()));
        }
    }

    pub fn note_checkpoint(&mut self, checkpoint: (OpId, WriteFloor), holds: &Holds, has_new_holds: bool) {
        if let Some(current) = self.0.last_mut().filter(|it| it.replaced.is_none() && !has_new_holds) {
            current.last = checkpoint;
            return;
        }
        self.0.push(Stretch {
            first: checkpoint,
            last: checkpoint,
            unreadable: holds.clone(),
            replaced: None,
        });
        if self.0.len() > MAX_STRETCHES {
            let needed = self.before_holds();
            let oldest = self.0.iter().take_while(|it| needed.contains(&it.last.0)).count();
            if let (Some(catalog), Some(before)) = (self.0.remove(oldest).replaced, oldest.checked_sub(1)) {
                self.0[before].replaced.get_or_insert(catalog);
            }
        }
    }

    /// For an erasure: a hold that has ended names no bucket's parameters any more, and covers its whole definition instead.
    pub fn widen_ended_holds(&mut self) {
        let Some((current, earlier)) = self.0.split_last_mut() else { return };
        for Stretch { unreadable, .. } in earlier {
            let widen = |item: &String| match current.unreadable.0.contains(item) {
                true => item.clone(),
                false => bucket_prefix(item).to_owned(),
            };
            unreadable.0 = unreadable.0.iter().map(widen).collect();
        }
    }

    /// In order, the last checkpoint before each hold that still lasts.
    pub fn before_holds(&self) -> Vec<OpId> {
        let held = self.0.last().into_iter().flat_map(|it| &it.unreadable.0);
        let before = held.filter_map(|item| self.0.iter().rfind(|it| !it.unreadable.includes(item)));
        let before = BTreeSet::from_iter(before.map(|it| it.last.0));
        before.into_iter().take(MAX_OVERLAPPING_HOLDS).collect()
    }

    /// As [`CheckpointGuard::checkpoints_from`](crate::CheckpointGuard::checkpoints_from).
    pub fn checkpoints_from<'a>(
        &'a self,
        claimed: OpId,
        mut catalog: &'a Arc<Catalog>,
    ) -> Vec<EarlierCheckpoint> {
        let (before_holds, mut found) = (self.before_holds(), Vec::new());
        for Stretch { first, last, unreadable, replaced } in
            self.0.iter().rev().take_while(|it| claimed <= it.last.0)
        {
            catalog = replaced.as_ref().unwrap_or(catalog);
            let end = (first.0 <= claimed || before_holds.contains(&last.0)).then_some(*last);
            let own = (first.0..last.0).contains(&claimed).then_some((claimed, first.1));
            found.extend(end.into_iter().chain(own).map(|(id, write_floor)| EarlierCheckpoint {
                id,
                write_floor,
                last: *last,
                catalog: catalog.clone(),
                unreadable: unreadable.clone(),
            }));
        }
        found
    }
}
