//! Whether a checkpoint may be published, and which definitions it holds.
//!
//! The writer works both out for the entry that it is closing, from the [`State`] that goes into that entry. So a wrong
//! row and the hold that hides it always reach the nodes together, under any leader.

use std::collections::BTreeSet;
use std::time::Duration;

use bucketsync_model::{BucketPattern, Holds};
use tokio::time::Instant;

use super::State;
use super::hold::{Held, Hold};
use crate::index::record::DefinitionId;
use crate::table::{CopyReason, Readers};

/// A fetch takes milliseconds, and one under steady writes about half a second.
const FETCH_PATIENCE: Duration = Duration::from_secs(2);
/// A definition with more tenants held at once is held whole. Each change of the holds lists them all, at about 40 bytes each.
const MOST_PATTERNS: usize = 2000;

/// May the open entry publish, and if not why?
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PublishGate {
    /// What has been written, held definitions apart, is a prefix of the source's commits.
    Publish,
    /// The log has a transaction that the source has not made visible, so its DDL is still unknown.
    AwaitVisibility(u32),
    /// A repair of every definition has yet to end. A new checkpoint would hold tablets, and the last one serves them all.
    AwaitRepair,
    /// Rows are about to be fetched by key. A checkpoint would hold their readers, for the whole of any outage that began now.
    AwaitFetch,
    /// Nodes serve by a config that is no longer kept up, and its replacement is being built.
    AwaitRebuild,
    /// The source's record names a later config than the log has.
    AwaitConfig,
    /// There is no session, or the tables have not been reviewed since it began or the rules changed.
    AwaitCatalog,
    /// A source transaction is partly in the log, or the rows that it moves are.
    AwaitCommit,
    /// The checkpoint's id has not been reserved in the source's record.
    AwaitIds,
}

/// Limits [`PublishGate::AwaitFetch`], so that a fetch which is stuck holds only its own table's readers.
///
/// It goes by the arrivals of the stream, and not by a timer. So it never runs out while the source is away.
#[derive(Default)]
pub struct FetchWait {
    since: Option<Instant>,
    pub is_over: bool,
}

impl FetchWait {
    /// The stream has brought something while the gate was shut for a fetch.
    pub fn note_arrival(&mut self, now: Instant) {
        self.is_over = now >= *self.since.get_or_insert(now) + FETCH_PATIENCE;
    }
}

impl State {
    /// Whether a repair is under way that has, or began with, every definition.
    pub fn repairs_all(&self, held: &Held) -> bool {
        let repairs = held.iter().filter(|(hold, _)| matches!(hold, Hold::Repair { .. }));
        let repaired = repairs.flat_map(|(_, readers)| readers.iter());
        let mut ids = BTreeSet::from_iter(repaired.clone().map(|(id, _)| *id));
        if ids.is_empty() || self.is_in_full_repair {
            return !ids.is_empty();
        }
        // A definition that is held tenant by tenant counts only if no tenant's table is left to serve.
        let whole = BTreeSet::from_iter(repaired.filter(|(_, it)| it.is_all()).map(|(id, _)| *id));
        let tables = self.sources.iter().flat_map(|it| it.tables.values());
        for id in tables.filter(|it| it.urgency() < Some(CopyReason::Repair)).flat_map(|it| it.readers.ids())
        {
            if !whole.contains(&id) {
                ids.remove(&id);
            }
        }
        !ids.is_empty() && ids.len() == self.configs.active_definitions().len()
    }

    /// Whether a checkpoint would begin to hold a definition only for rows that are to be fetched by key.
    pub fn awaits_fetch(&self, held: &Held) -> bool {
        let is_fetch = |hold: &Hold| matches!(hold, Hold::Repair { table, .. } if self.table(*table).and_then(|it| it.need_urgency()) != Some(CopyReason::Repair));
        self.begins_hold(held, is_fetch) && !self.has_new_suspension(held)
    }

    /// The last checkpoint gives out too much of a suspended definition, so that hold cannot wait.
    fn has_new_suspension(&self, held: &Held) -> bool {
        self.begins_hold(held, |hold| matches!(hold, Hold::Suspended { .. }))
    }

    /// Whether a hold of this kind has buckets that the last checkpoint did not hold.
    fn begins_hold(&self, held: &Held, is_of_kind: impl Fn(&Hold) -> bool) -> bool {
        let mut buckets = held.iter().filter(|(hold, _)| is_of_kind(hold)).flat_map(|(_, it)| it.iter());
        buckets.any(|(id, pattern)| !self.holds.includes(&self.hold_item(*id, pattern)))
    }

    fn hold_item(&self, id: DefinitionId, pattern: &BucketPattern) -> String {
        format!("{}{pattern}", self.configs.definitions[&id])
    }

    /// The buckets that a checkpoint must hold, or why this state allows none. `held` is [`State::held`].
    pub fn holds_to_publish(&self, held: &Held) -> Result<Holds, PublishGate> {
        if let Some(&xid) =
            self.sources.iter().filter(|it| !it.is_stalled).find_map(|it| it.schema.unseen().first())
        {
            return Err(PublishGate::AwaitVisibility(xid));
        }
        if self.repairs_all(held) && !self.has_new_suspension(held) {
            return Err(PublishGate::AwaitRepair);
        } else if self.configs.is_abandoned() {
            return Err(PublishGate::AwaitRebuild);
        } else if self.identity.recorded.awaits_config() {
            return Err(PublishGate::AwaitConfig);
        }
        let (all, mut holds) = (Readers::from_iter(held.values().cloned().flatten()), Holds::default());
        for id in all.ids() {
            match all.patterns(id).any(BucketPattern::is_all) || all.patterns(id).count() > MOST_PATTERNS {
                true => holds.0.extend([self.hold_item(id, &BucketPattern::ALL)]),
                false => holds.0.extend(all.patterns(id).map(|it| self.hold_item(id, it))),
            }
        }
        Ok(holds)
    }
}
