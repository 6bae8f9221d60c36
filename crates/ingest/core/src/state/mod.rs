//! What a new leader needs in order to carry on. It is stored in the row index, in the same entries as the ops that it
//! describes.
//!
//! Each part of the [`State`] belongs to the module that defines it. Here is only what follows from several together.
//!
//! | File | Says |
//! | --- | --- |
//! | `hold` | Which definitions are held, and why |
//! | `publish_gate` | Whether a checkpoint may be published |
//! | `leftovers` | Whether an erasure has to wait |
//! | `storage`, `table_storage` | How the state is kept |
//! | `upgrade` | How the state of an earlier release is converted |

mod hold;
mod leftovers;
mod publish_gate;
mod storage;
mod table_storage;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::Holds;
use serde::{Deserialize, Serialize};

pub use self::hold::{Held, Hold};
pub use self::publish_gate::{FetchWait, PublishGate};
pub use self::storage::{StateWriter, is_torn_down};
pub use self::table_storage::ExtraEntries;
use self::upgrade::Upgrades;
use crate::Problem;
use crate::config::deployed::Configs;
use crate::identity::Identity;
use crate::index::record::DefinitionId;
use crate::rows::left_out::LeftOut;
use crate::schema::SchemaState;
use crate::schema::tables::Tables;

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
    /// Definitions that are held while the source's clock and the leader's are far apart.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub held_for_clocks: BTreeSet<DefinitionId>,
    #[serde(flatten, skip_deserializing)]
    pub tables: Tables,
    #[serde(flatten, skip_deserializing)]
    pub upgrades: Upgrades,
    #[serde(flatten, skip_deserializing)]
    pub schema: SchemaState,
    /// From when every definition is under repair, as after a lost slot, until the last copy ends or one fails.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_in_full_repair: bool,
    /// The holds that the last checkpoint announced.
    #[serde(default)]
    pub holds: Holds,
    #[serde(default)]
    pub reported: Vec<Problem>,
    #[serde(default)]
    pub left_out: LeftOut,
}

impl State {
    pub fn new(rng: &mut impl rand::Rng) -> Self {
        let identity = Identity { history: rng.random(), ..Identity::default() };
        Self { identity, seed: rng.random(), upgrades: Upgrades::NEW, ..Self::default() }
    }

    /// Gives up on every config and table. Nodes go on serving the last checkpoint.
    pub fn abandon_configs(&mut self) {
        self.configs.abandon();
        self.schema.keep_renames(&self.tables);
        self.tables.abandon();
    }

    /// The problems that were [reported](crate::writer::Writer::report), and those that follow from the rest of the
    /// state.
    pub fn problems(&self) -> Vec<Problem> {
        let mut problems = self.reported.clone();
        problems.extend(self.left_out.problems(&self.tables));
        problems.extend(self.hold_problems());
        problems.sort_by_key(|problem| problem.kind);
        problems
    }
}
