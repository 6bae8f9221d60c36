//! What a new leader needs in order to carry on. It is stored in the row index, in the same entries as the ops that it
//! describes.
//!
//! Each part of the [`State`] belongs to the module that defines it. Here is only what follows from several together.
//!
//! | File | Says |
//! | --- | --- |
//! | `source` | What belongs to one source, and not to the cluster |
//! | `roster` | Which sources the cluster has |
//! | `hold` | Which definitions are held, and why |
//! | `publish_gate` | Whether a checkpoint may be published |
//! | `leftovers` | Whether an erasure has to wait |
//! | `storage`, `table_storage` | How the state is kept |
//! | `upgrade` | How the state of an earlier release is converted |

mod hold;
mod leftovers;
mod publish_gate;
mod roster;
mod source;
mod storage;
mod table_storage;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::Holds;
use serde::{Deserialize, Serialize};

pub use self::hold::{Held, Hold};
pub use self::publish_gate::{FetchWait, PublishGate};
pub use self::roster::Listed;
pub use self::source::SourceState;
pub use self::storage::{StateWriter, is_torn_down};
pub use self::table_storage::ExtraEntries;
use self::upgrade::Upgrades;
use crate::Problem;
use crate::api::sources::Sources;
use crate::config::deployed::Configs;
use crate::identity::Identity;
use crate::index::record::DefinitionId;

/// What changes rarely. Only entries that change it carry it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    /// Seeds the hashes in keys. It is never shown, so nobody can aim for a collision.
    pub seed: u64,
    #[serde(flatten, skip_deserializing)]
    pub identity: Identity,
    pub configs: Configs,
    /// Definitions that are held until a deploy retires them, each with the cause and the fix.
    #[serde(default)]
    pub suspended: BTreeMap<DefinitionId, String>,
    #[serde(flatten, skip_deserializing)]
    pub upgrades: Upgrades,
    /// From when every definition is under repair, as after a lost slot, until the last copy ends or one fails.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_in_full_repair: bool,
    /// The holds that the last checkpoint announced.
    #[serde(default)]
    pub holds: Holds,
    #[serde(default)]
    pub reported: Vec<Problem>,
    /// The ids of the sources that have been removed. A voter with an old service config must not bring one back.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub removed_sources: BTreeSet<String>,
    /// The ids of the sources that the record names and these disks had lost, until they are listed or removed.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_sources: BTreeSet<String>,
    /// The id of the service config's first connection, unless that is `default`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    first_source_id: Option<String>,
    /// The definition of `homes` by which the shards' rows are filed, once the row index has all of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub homes: Option<DefinitionId>,
    /// The fields of the first source are stored beside the cluster's.
    #[serde(flatten, skip_deserializing, serialize_with = "storage::serialize_sources")]
    pub sources: Sources<SourceState>,
}

impl State {
    pub fn new(rng: &mut impl rand::Rng) -> Self {
        let identity = Identity { dataset: rng.random(), ..Identity::default() };
        Self { identity, seed: rng.random(), upgrades: Upgrades::NEW, ..Self::default() }
    }

    /// Gives up on every config and table. Nodes go on serving the last checkpoint.
    pub fn abandon_configs(&mut self) {
        self.configs.abandon();
        for source in self.sources.iter_mut() {
            source.schema.keep_renames(&source.tables);
            source.tables.abandon();
        }
    }

    /// The problems that were [reported](crate::writer::Writer::report), and those that follow from the rest of the
    /// state.
    pub fn problems(&self) -> Vec<Problem> {
        let mut problems = self.reported.clone();
        problems.extend(self.sources.iter().flat_map(|it| it.left_out.problems(&it.tables)));
        problems.extend(self.hold_problems());
        problems.sort_by_key(|problem| problem.kind);
        problems
    }
}
