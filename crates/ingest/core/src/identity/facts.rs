//! What a source reports of itself at each connect, and which slot it ought to have.

use bucketsync_model::Era;
use bucketsync_source_api::{ControlRecord, ObjectId, Position, Restart};
use serde::{Deserialize, Serialize};

use super::{Database, Reservations, Settings, SlotOrigin, Timeline};

/// What a new connection has found.
pub struct SourceFacts {
    pub database: Database,
    /// What a connector calls it.
    pub name: Option<String>,
    /// As [`Identity::run`](bucketsync_source_api::Identity::run).
    pub run: Option<u64>,
    /// As [`Connection::process`](bucketsync_source_api::Connection::process), or else the run.
    pub process: Option<u64>,
    /// As [`SourceConnection::instance`](crate::SourceConnection::instance).
    pub instance: String,
    /// Of the host that has answered.
    pub address: String,
    /// As [`ServerCheck::server`](bucketsync_source_api::ServerCheck::server).
    pub server: Option<String>,
    /// A reason of the source's own why it is not to be read until an operator adopts it.
    pub objection: Option<String>,
    /// Since the log's cursor.
    pub restart: Option<Restart>,
    /// Whether it lacks something that a restart keeps, and a backup does not.
    pub seems_restored: bool,
    pub keeps_record: bool,
    pub record: ControlRecord,
    /// The driver takes them from the record. They may be of another dataset than ours.
    pub reservations: Option<Reservations>,

    /// These are for a source that has slots. Any other counts as having ours.
    pub has_our_slot: bool,
    pub acknowledged: Option<Position>,
    pub publication: ObjectId,
    pub settings: Option<Settings>,
    /// Where its log goes on, if it is of a later version and has kept every table that is followed.
    pub upgraded_at: Option<Position>,
    /// Whether it has started with a log that reaches past a write of our record, and yet lacks that write.
    pub has_reused_positions: bool,
    pub era_mark: Option<Era>,
}

impl SourceFacts {
    /// Of a source that has no slots, and nothing more to tell.
    pub fn new(database: Database, instance: String, address: String, record: ControlRecord) -> Self {
        Self {
            database,
            name: None,
            run: None,
            process: None,
            instance,
            address,
            server: None,
            objection: None,
            restart: None,
            seems_restored: false,
            keeps_record: true,
            record,
            reservations: None,
            has_our_slot: true,
            acknowledged: None,
            publication: 0,
            settings: None,
            upgraded_at: None,
            has_reused_positions: false,
            era_mark: None,
        }
    }
}

/// What the record says has become of the last slot that was made.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum LastSlot {
    Made {
        #[serde(rename = "history")] // Its stored name.
        dataset: u64,
    },
    TornDown,
}

/// The slot that a restart would have kept, by its dataset and the timeline that it was last used on. A base backup has none, nor has
/// a standby or what `pg_upgrade` makes.
///
/// `ours` is the log's slot, under this `dataset`, and `logged` its reservations.
pub fn expected_slot(
    (dataset, ours, logged): (u64, Option<SlotOrigin>, Option<&Reservations>),
    (last_slot, found): (Option<LastSlot>, Option<&Reservations>),
    has_new_prefix: bool,
) -> Option<(u64, Timeline)> {
    let recorded = |it: &Reservations| Some((it.dataset, it.origin.database.timeline()?));
    // Old disks know nothing of a later failover or prefix, which would otherwise explain the missing slot.
    let later =
        found.filter(|it| it.dataset == dataset && logged.is_some_and(|logged| it.serial > logged.serial));
    match (ours, last_slot) {
        (Some(_), Some(LastSlot::Made { dataset: maker })) if maker == dataset && later.is_some() => {
            later.and_then(recorded)
        }
        (_, Some(LastSlot::TornDown)) | (None, None) => None,
        (Some(ours), _) => (!has_new_prefix).then_some((dataset, ours.timeline)),
        // The last dataset to write reservations may have been between two slots, but a backup of that moment looks the same.
        (None, Some(LastSlot::Made { .. })) => found.and_then(recorded),
    }
}
