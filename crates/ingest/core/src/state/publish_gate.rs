//! Whether a checkpoint may be published, and which definitions it holds.
//!
//! The writer works both out for the entry that it is sealing, from the [`State`] that goes into that entry. So a wrong
//! row and the hold that hides it always reach the nodes together, under any leader.

use std::collections::BTreeSet;

use bucketsync_model::Holds;

use super::State;
use super::hold::{Held, Hold};

/// May the open entry publish, and if not why?
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PublishGate {
    /// What has been written, held definitions apart, is a prefix of the source's commits.
    Publish,
    /// The log has a transaction that the source has not made visible, so its DDL is still unknown.
    AwaitVisibility(u32),
    /// A repair of every definition has yet to end. A new checkpoint would hold tablets, and the last one serves them all.
    AwaitRepair,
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

impl State {
    /// Whether a repair is under way that has, or began with, every definition.
    pub fn repairs_all(&self, held: &Held) -> bool {
        let repairs = held.iter().filter(|(hold, _)| matches!(hold, Hold::Repair { .. }));
        let repaired: BTreeSet<_> = repairs.flat_map(|(_, definitions)| definitions).collect();
        !repaired.is_empty()
            && (self.is_in_full_repair || repaired.len() == self.configs.active_definitions().len())
    }

    /// The prefixes that a checkpoint must hold, or why this state allows none. `held` is [`State::held`].
    pub fn holds_to_publish(&self, held: &Held) -> Result<Holds, PublishGate> {
        if let Some(&xid) = self.schema.unseen().first() {
            return Err(PublishGate::AwaitVisibility(xid));
        }
        // The last checkpoint gives out too much of a suspended definition, so that hold cannot wait.
        let suspended = held.iter().filter(|(hold, _)| matches!(hold, Hold::Suspended { .. }));
        let mut suspended = suspended.flat_map(|(_, definitions)| definitions);
        if self.repairs_all(held) && suspended.all(|id| self.holds.covers(&self.configs.definitions[id])) {
            return Err(PublishGate::AwaitRepair);
        } else if self.configs.is_abandoned() {
            return Err(PublishGate::AwaitRebuild);
        } else if self.identity.recorded.awaits_config() {
            return Err(PublishGate::AwaitConfig);
        }
        Ok(Holds(held.values().flatten().map(|id| self.configs.definitions[id].clone()).collect()))
    }
}
