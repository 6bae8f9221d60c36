//! What ingest is doing, for operators.

use std::ops::{Deref, DerefMut};

use bucketsync_model::{OpId, SourceTime};
use serde::{Deserialize, Serialize};

use crate::{Problem, ProblemKind};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    #[default]
    Connecting,
    /// No sync config has been deployed yet.
    AwaitingConfig,
    /// Copying tables whose buckets cannot be published until that is done.
    Copying,
    Streaming,
    /// See [`Reading::stopped_because`]. Ingest keeps trying, unless it was torn down.
    Stopped,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    #[serde(flatten)]
    pub reading: Reading,
    /// Why some tablets wait for a copy while checkpoints go on, if any do.
    #[serde(default)]
    pub held_because: Option<String>,
    /// What every tablet waits for, while checkpoints are late but have not stopped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub late_because: Option<String>,
    /// Why write checkpoints are refused, if another of the source's hosts may have the app's writes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub contested_because: Option<String>,
    /// Why rows that the source no longer has may still be live here, even once the stream has caught up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leftovers: Option<String>,
    /// What keeps some rows from tablets until an operator acts.
    #[serde(default)]
    pub problems: Vec<Problem>,
    /// What is wrong with the source, short of that.
    pub warnings: Vec<String>,
    pub term: u64,
    /// The version of the active sync config, or 0 before the first.
    pub config_version: u64,
    pub deploy: Option<DeployStatus>,
    /// The last checkpoint that this leader published.
    pub checkpoint: OpId,
    /// Known while heartbeats return. Nodes check their clocks against it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_time: Option<SourceTime>,
    pub counters: Counters,
    /// Each source's own figures, if there are several. [`Self::reading`] then sums them up: the slot and the position are the first
    /// source's, and each other figure is the worst.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sources: Vec<SourceStatus>,
    /// How often a scratch file has failed in this term, as for want of room.
    #[serde(skip)]
    pub scratch_failures: u64,
    /// The database that the last connection was allowed to read.
    #[serde(skip)]
    pub accepted: Option<Accepted>,
}

/// One of several sources.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SourceStatus {
    pub id: String,
    pub tags: Vec<String>,
    /// The sources whose markers its commits have been waiting for, once that has taken long.
    pub waits_for: Vec<String>,
    #[serde(flatten)]
    pub reading: Reading,
}

/// How far one source has been read, or all together. Its fields are read as those of the status that has it, in Rust as in JSON.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub phase: Phase,
    /// Why no checkpoint is being published, if none is.
    pub stopped_because: Option<String>,
    pub slot: Option<String>,
    pub copy: Option<CopyStatus>,
    /// The source position that the log holds, as a number of WAL bytes.
    pub committed_lsn: u64,
    /// How much WAL the source has written beyond that.
    pub lag_bytes: Option<u64>,
    /// How much WAL the source keeps for our slot.
    pub retained_wal_bytes: Option<u64>,
    /// How much more it can write before the slot is lost, if it has a limit.
    pub safe_wal_bytes: Option<u64>,
    /// How long the last heartbeat took from the source to a published checkpoint.
    pub heartbeat_latency_ms: Option<f64>,
    /// The published checkpoint holds all that the source had committed this long ago.
    pub staleness_ms: Option<u64>,
}

impl Deref for Status {
    type Target = Reading;

    fn deref(&self) -> &Reading {
        &self.reading
    }
}

impl DerefMut for Status {
    fn deref_mut(&mut self) -> &mut Reading {
        &mut self.reading
    }
}

impl Deref for SourceStatus {
    type Target = Reading;

    fn deref(&self) -> &Reading {
        &self.reading
    }
}

impl From<Reading> for Status {
    fn from(reading: Reading) -> Self {
        Self { reading, ..Self::default() }
    }
}

/// One run of one database, which the leader takes for its source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Accepted {
    /// As [`SourceConnection::instance`](crate::SourceConnection::instance).
    pub instance: String,
    /// An operator has adopted it, and the leader has yet to claim it.
    pub is_adopted: bool,
}

impl Status {
    /// How many definitions, tables or rows have this kind of problem.
    pub fn count(&self, kind: ProblemKind) -> u64 {
        self.problems.iter().filter(|problem| problem.kind == kind).map(|problem| problem.count).sum()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeployStatus {
    pub version: u64,
    /// How many definitions are new or changed, and so need a copy.
    pub new_definitions: usize,
    pub kept_definitions: usize,
    /// Why it is not getting on, if it is not.
    pub error: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyStatus {
    pub reason: String,
    pub tables: Vec<String>,
    pub rows_copied: u64,
    /// From the source's statistics, so it may be far off.
    pub rows_estimated: u64,
    /// At the rate so far. `None` until that is known, and once there have been more rows than estimated.
    #[serde(default)]
    pub seconds_left: Option<u64>,
    /// How long a copy has made no progress, once that is unusually long.
    #[serde(default)]
    pub stalled_seconds: Option<u64>,
}

/// Totals for this term of leadership.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub transactions: u64,
    pub changes: u64,
    pub rows_copied: u64,
    pub ops: u64,
    pub entries: u64,
    pub entry_bytes: u64,
    pub checkpoints: u64,
    pub write_checkpoints: u64,
    /// Rows that were left out of their buckets because they were too large or a query failed on them.
    pub poison_rows: u64,
    pub reconnects: u64,
}
