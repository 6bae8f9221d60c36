//! Whose source this is, and what the log may have forgotten about it.
//!
//! Disks can be emptied or restored, and so can the source. So the leader keeps [`Reservations`] in both, and compares the
//! two at each connect, before it touches a slot:
//!
//! | Question | Decided in | If in doubt |
//! | --- | --- | --- |
//! | Is this the database that the log came from? | `judgement` | Wait for an operator to adopt it |
//! | Does it have every commit that tablets have? | `published` | The same |
//! | Which op ids has no tablet seen? | `reservations` | Believe only tablets that have a bookmark |
//! | Were published checkpoints lost? | `loss` | Start cut downloads that have no bookmark over |
//! | Which buckets did those change? | `replay` | All of them |
//! | Has a later config been deployed? | `reservations` | Serve nobody until one is deployed again |
//! | Has a source been added or removed? | `roster` | Serve nobody until it is listed or removed |
//!
//! Nothing here writes to the log: the [recorder](crate::recorder) carries out what is decided. Which cluster owns the
//! source is decided before ingest starts, in the `owner` field of the same record.

mod facts;
mod judgement;
mod limits;
mod loss;
mod published;
mod replay;
mod reservations;
mod roster;
mod source;

use bucketsync_source_api::ObjectId;
use serde::{Deserialize, Serialize};

pub use self::facts::{LastSlot, SourceFacts, expected_slot};
pub use self::judgement::judge;
pub use self::limits::{SPARE_IDS, afford};
pub use self::loss::Loss;
pub use self::published::{LastChange, PlacedWrite, SourcePoint};
pub use self::replay::{LostStretches, RollingSum, SumMark, Waypoints};
pub use self::reservations::{ConfigMark, RecoveryPlan, Reservations, Successor};
pub use self::roster::Roster;
pub use self::source::{Database, DatabaseId, Evidence, Origin, Timeline};
use crate::config::meaning::ConfigId;

/// This module's part of the replicated state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    /// The random id of all that ingest has made since it last began with no state. It names our replication slot. A cluster's history
    /// is another id, which the Raft log has.
    #[serde(rename = "history")] // Its stored name.
    pub dataset: u64,
    /// The last incarnation that has caught up with the source. Nodes serve only in that one.
    #[serde(rename = "vouched")] // Its stored name.
    pub confirmed_incarnation: Option<u64>,
    /// The incarnation in which we were told to leave the source alone.
    pub torn_down: Option<u64>,
    #[serde(default, rename = "identity")] // Its stored name.
    pub recorded: Recorded,
    pub era_opened_ms: u64,
    /// When the eras opened on request will have been paid for by time passing.
    pub eras_paid_ms: u64,
}

/// What our slot was made for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotOrigin {
    #[serde(rename = "lineage")]
    pub timeline: Timeline,
    pub publication: ObjectId,
}

/// What the log knows of our record in the source.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Recorded {
    /// The reservations that were last written to the source. Its copy is never older, unless it was rolled back.
    #[serde(rename = "watermarks")] // Its stored name.
    pub reservations: Option<Reservations>,
    /// The latest mark that the log accounts for. It is logged before it is written to the source, so a later mark
    /// there shows that the log has lost a deploy.
    pub known_config: Option<ConfigMark>,
    /// A config that these disks had lost. Nothing is published until it is active, or one deployed in its place.
    pub required_config: Option<ConfigMark>,
    /// A config that an operator deployed before this cold start had read the source's mark.
    pub early_deploy: Option<EarlyDeploy>,
    /// Whether a cold start has yet to see its stream continue. If it does not, the source was rolled back, and its
    /// ceiling with it.
    pub is_unproven: bool,
    pub loss: Loss,
    #[serde(skip_serializing_if = "LostStretches::is_empty")]
    pub lost_stretches: LostStretches,
    /// The addresses at which we have read the source, latest last.
    pub addresses: Vec<String>,
    /// When the server at those addresses had started. After another start, some of them may lead to a copy that we have left.
    pub addressed_start_us: u64,
    pub settings: Option<Settings>,
    /// What a connector calls the database.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub database_name: Option<String>,
    /// The [process](SourceFacts::process) of the server that was last accepted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub process: Option<u64>,
    /// Stands in for the source's copy, where that keeps no record. It is committed before it is acted on, so that every later
    /// leader knows of it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub promised: Option<Reservations>,
}

/// The settings under which the source is read. One voter's file must not change them for all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// The slot's name for dataset 0, which stands for its prefix.
    pub slot: String,
    pub publication: String,
}

/// A deploy that came before the source's mark was read. It counts only in its own incarnation, since a later one may
/// have been restored from before another deploy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlyDeploy {
    pub incarnation: u64,
    pub hash: u64,
}

impl Recorded {
    /// # Panics
    /// Before the first connect, which writes them.
    pub fn logged_reservations(&self) -> &Reservations {
        self.reservations.as_ref().expect("they are written at each connect")
    }

    /// That of the server which was last accepted. Every release has kept the run, where there is one.
    pub fn last_process(&self) -> Option<u64> {
        self.reservations.as_ref().map(|it| it.server_started_us).filter(|&it| it != 0).or(self.process)
    }

    /// The source has these now.
    pub fn log_reservations(&mut self, marks: Reservations) {
        if marks.old_node_sightings > self.reservations.as_ref().map_or(0, |it| it.old_node_sightings) {
            self.loss.forget_tagging();
        }
        self.reservations = Some(marks);
    }

    /// Whether a checkpoint may have this id.
    pub fn has_reserved(&self, id: bucketsync_model::OpId) -> bool {
        self.reservations.as_ref().is_some_and(|marks| id < marks.id_ceiling)
    }

    pub fn awaits_config(&self) -> bool {
        self.required_config.is_some()
    }

    /// An operator has deployed this config by hand, which is the word that a lost deploy waits for, even if the
    /// loss has yet to be noticed.
    pub fn accept_config(&mut self, config: &str, incarnation: u64) {
        let hash = crate::config_hash(config);
        if let Some(required) = &mut self.required_config {
            required.id = ConfigId::of_text(hash);
        }
        if self.reservations.as_ref().is_none_or(|marks| marks.incarnation != incarnation) {
            self.early_deploy = Some(EarlyDeploy { incarnation, hash });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_process_is_known_from_the_reservations_of_release_0_5() {
        let stored = r#"{"watermarks": {"serial": 4, "history": 1, "incarnation": 2, "server_started_us": 77, "id_ceiling": 0,
            "origin": {"database": {"name_hash": 3}, "publication": 0, "epoch": 0}, "era_opened_ms": 0, "renamings": 0,
            "config": {"version": 1, "is_active": true, "hash": 5}, "files": []}}"#;
        assert_eq!(serde_json::from_str::<Recorded>(stored).unwrap().last_process(), Some(77));
    }
}
