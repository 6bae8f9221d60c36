//! Names the database that the log came from.

use bucketsync_source_api::ObjectId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Database {
    /// One database, on one branch of one server's history.
    Numbered {
        #[serde(rename = "lineage")] // Its stored name.
        timeline: Timeline,
        oid: ObjectId,
        major_version: u32,
    },
    /// By a hash of the [name](bucketsync_source_api::Identity::database) that a connector gives it.
    Named { name_hash: u64 },
}

/// One branch of one server's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    pub system_id: u64,
    pub timeline: u32,
}

/// A failover or a restore keeps both parts, and a dump does not. The ids of tables and columns hold within it.
pub type DatabaseId = (u64, ObjectId);

impl Database {
    pub fn id(self) -> DatabaseId {
        match self {
            Self::Numbered { timeline, oid, .. } => (timeline.system_id, oid),
            Self::Named { name_hash } => (name_hash, 0),
        }
    }

    pub fn timeline(self) -> Option<Timeline> {
        if let Self::Numbered { timeline, .. } = self { Some(timeline) } else { None }
    }
}

/// What a dataset's reservations say of its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub database: Database,
    /// Of what is streamed from it, or 0.
    pub publication: ObjectId,
    /// Rises with each move to another copy. One that we have left keeps the older epoch in its record.
    pub epoch: u64,
    /// The last epoch that began by `adopt`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub adopted: Option<u64>,
}

/// What the log and the record say of a server, for the [judge](super::judge).
#[derive(Clone, Copy)]
pub struct Evidence {
    /// The log's.
    pub known: Origin,
    /// How far the log has read it, while its slot is trusted.
    pub position: Option<bucketsync_source_api::Position>,
    /// Whether we have read the source at this host, and whether at any that the settings list beside it.
    pub is_known_address: bool,
    pub is_known_list: bool,
    pub has_our_slot: bool,
    /// The origin that the server's record names, if that record is of our dataset.
    pub recorded: Option<Origin>,
    /// Whether that record is as new as the log's copy.
    pub is_record_current: bool,
    /// Whether it is the process that was last accepted.
    pub is_same_process: bool,
    /// Whether its record has a write that was made after the last change.
    pub has_later_write: bool,
    /// As in [`SourceFacts`](super::SourceFacts).
    pub has_reused_positions: bool,
    /// How long ago this leader's last session with the source ended, if there was one.
    pub unread_for: Option<std::time::Duration>,
}
