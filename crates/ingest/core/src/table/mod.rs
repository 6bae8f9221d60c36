//! What is stored about one source table: how it was last described, and whether its rows have to be copied.

mod description;
mod evolution;
mod field_names;
mod id_rule;
mod readers;
mod record_order;

use std::collections::BTreeSet;

use bucketsync_model::codec::Malformed;
use bucketsync_source_api::{ObjectId, RowScope, TableName};
use serde::{Deserialize, Serialize};

pub use self::description::{Description, OwnForm};
pub use self::evolution::{Evolution, Lineage, NewLabels, Rename};
pub use self::field_names::{FieldNames, NotedFields};
pub use self::id_rule::{IdRule, KeyTrace, has_column};
pub use self::readers::Readers;
pub use self::record_order::RecordOrder;

/// A source table that a config reads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SyncedTable {
    pub name: TableName,
    /// The table as last seen in the catalog. It is `None` if the table has left, and its rows have yet to be removed.
    pub description: Option<Description>,
    pub need: Option<PendingCopy>,
    /// Set while some of its rows lack a value. Only the leader that met them knows which, so another copies it whole.
    #[serde(default)]
    pub incomplete: Option<PendingCopy>,
    /// Set once the source has left out a value that we had thought too small to keep.
    pub keeps_every_value: bool,
    /// Whether its rows have been filed with operators that heed their columns' types. Release 0.4 did not, and drops this.
    #[serde(default, skip_serializing_if = "is_default")]
    pub heeds_types: bool,
    /// Whether its rows have been filed by the table of types. Release 0.4.1 had none.
    #[serde(default, skip_serializing_if = "is_default")]
    pub follows_type_table: bool,
    /// Whether its rows have been given their ids and subkeys by a release after 0.5.0.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_checked_ids: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub record_order: RecordOrder,
    /// What stands for it in its rows' [tenancies](crate::index::tenancy::Tenancy), if not its name. No two tables of a source share one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenancy_name: Option<String>,
    /// The buckets that it can feed and, while it has a need, those that may still hold rows of it.
    #[serde(default)]
    pub readers: Readers,
    #[serde(default, skip_serializing_if = "is_default")]
    pub evolution: Evolution,
    /// Kept while a query has `*` on its documents.
    #[serde(default, skip_serializing_if = "is_default")]
    pub field_names: FieldNames,
    /// While this is set, no copy of the table starts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub changeover: Option<Changeover>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub presumed_key: Option<PresumedKey>,
    /// While this is set, its readers are held and no copy of it starts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deferral: Option<Deferral>,
}

/// A table has changes that have yet to be applied to its records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Deferral {
    /// Whether some are in no entry of the log, but only in the spool of the leader's session.
    pub is_spooled: bool,
    /// Whether the table has to be copied instead, as after a migration that may change what they mean. They are then dropped.
    pub is_void: bool,
}

/// What has to end before the stream is sure to follow a change to how a table is streamed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Changeover {
    /// The open transactions that may have written the table before the change.
    pub writers: BTreeSet<u32>,
    /// Whether the stream has to start again once they have ended.
    pub restarts_stream: bool,
    /// The partitions whose detach has to end, where a new stream is no remedy.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub detaching: BTreeSet<ObjectId>,
}

impl Changeover {
    pub fn merge(&mut self, other: Self) {
        self.writers.extend(other.writers);
        self.restarts_stream |= other.restarts_stream;
        self.detaching.extend(other.detaching);
    }
}

/// What has been learnt of a table's [presumed key](bucketsync_source_api::Table::is_key_presumed). If nothing has, it is used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PresumedKey {
    /// The table has done without a key, as it can while it only grows. With one, tablets would download it again.
    Unneeded,
    Needed,
    /// Two rows have shared it.
    Repeated,
}

/// Why a table has to be compared with a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingCopy {
    pub urgency: CopyReason,
    pub reason: String,
    /// If set, it is enough to add the rows of these partitions.
    #[serde(default)]
    pub heaps: Option<BTreeSet<ObjectId>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CopyReason {
    /// What we hold is right, but a deploy has added definitions.
    Extend,
    /// What we hold may be wrong. The first difference in a bucket that is being served makes it `Repair`.
    Check,
    /// Buckets that are being served are wrong, or half repaired. The definitions that read it are held.
    Repair,
}

impl PendingCopy {
    pub fn extent(&self) -> RowScope {
        self.heaps.as_ref().map_or(RowScope::Whole, |heaps| RowScope::Parts(heaps.iter().copied().collect()))
    }
}

impl SyncedTable {
    pub fn new(name: TableName, description: Option<Description>) -> Self {
        Self {
            name,
            description,
            need: None,
            incomplete: None,
            keeps_every_value: false,
            heeds_types: true,
            follows_type_table: true,
            has_checked_ids: true,
            tenancy_name: None,
            record_order: RecordOrder::Key,
            readers: Readers::default(),
            evolution: Evolution::default(),
            field_names: FieldNames::default(),
            changeover: None,
            presumed_key: None,
            deferral: None,
        }
    }

    /// Completes one that has just been loaded, if its source has a `form` of its own.
    pub fn read(&mut self, form: Option<&'static dyn OwnForm>) -> Result<(), Malformed> {
        let read =
            self.description.as_mut().zip(form).map_or(Ok(()), |(description, form)| description.read(form));
        read.map_err(|_| Malformed("a table's description cannot be read"))
    }

    /// The more urgent of its need and its incomplete rows.
    pub fn most_urgent(&self) -> Option<&PendingCopy> {
        self.incomplete.iter().chain(&self.need).max_by_key(|need| need.urgency)
    }

    pub fn urgency(&self) -> Option<CopyReason> {
        self.most_urgent().map(|need| need.urgency)
    }

    /// How urgently the table needs a copy, not counting its incomplete rows.
    pub fn need_urgency(&self) -> Option<CopyReason> {
        self.need.as_ref().map(|need| need.urgency)
    }

    /// Whether it has left the source, and is kept only for the rows of tenants that are moving.
    pub fn lingers(&self) -> bool {
        self.description.is_none() && self.urgency().is_none()
    }

    pub fn has_sound_deferral(&self) -> bool {
        self.deferral.is_some_and(|it| !it.is_void)
    }

    pub fn needs_whole_copy(&self) -> bool {
        self.need.as_ref().is_some_and(|need| need.heaps.is_none())
    }

    /// The names that queries may read it under, nearest first.
    pub fn names(&self) -> impl Iterator<Item = &TableName> + Clone {
        std::iter::once(&self.name).chain(self.description.iter().flat_map(|table| &table.aliases))
    }

    pub fn tenancy_name(&self) -> &str {
        self.tenancy_name.as_ref().unwrap_or(&self.name.name)
    }

    /// Its rows keep their subkeys.
    pub fn rename(&mut self, name: TableName) {
        let former = std::mem::replace(&mut self.name, name).name;
        self.tenancy_name.get_or_insert(former);
    }

    /// The furthest table that it is a partition or child of, or else itself.
    pub fn root(&self) -> &TableName {
        let renamed = self.description.as_ref().map_or(&[][..], Description::renamed);
        self.names().filter(|name| renamed.iter().all(|(_, now)| now != *name)).last().unwrap_or(&self.name)
    }

    /// These heaps have been compared with a snapshot, and are right as of the stream's position. Any that the table has
    /// gained meanwhile are still to do.
    pub fn copied(&mut self, read: &BTreeSet<ObjectId>) {
        // The stream has passed all the DDL that the description shows.
        self.evolution.key_trace = None;
        let Some(need) = self.need.take() else { return };
        let all = || self.description.iter().flat_map(|table| &table.parts).copied().collect();
        let left = &need.heaps.clone().unwrap_or_else(all) - read;
        self.need = (!left.is_empty()).then_some(PendingCopy { heaps: Some(left), ..need });
    }

    /// Records a need for a whole copy. It is no less urgent than any that it replaces.
    pub fn require(&mut self, urgency: CopyReason, reason: &str) {
        self.deferral.iter_mut().for_each(|it| it.is_void |= urgency > CopyReason::Extend);
        if self.need_urgency() < Some(urgency) {
            tracing::info!(table = %self.name, ?urgency, reason, "a table has to be copied");
            self.need = Some(PendingCopy { urgency, reason: reason.to_owned(), heaps: None });
        } else if let Some(need) = &mut self.need {
            need.heaps = None;
        }
    }

    /// Records that the rows of these partitions have to be added.
    pub fn require_heaps(&mut self, urgency: CopyReason, reason: &str, added: Vec<ObjectId>) {
        let earlier = self.need.as_ref().map_or(Some(BTreeSet::new()), |need| need.heaps.clone());
        self.require(urgency, reason);
        if let Some(need) = &mut self.need {
            need.heaps = earlier.map(|heaps| heaps.into_iter().chain(added).collect());
        }
    }

    /// The copy has changed a bucket that is being served, which was therefore wrong.
    pub fn escalate(&mut self) {
        let heaps = self.need.take().and_then(|need| need.heaps);
        self.need = Some(PendingCopy {
            urgency: CopyReason::Repair,
            reason: "its rows differ from the source's".into(),
            heaps,
        });
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
