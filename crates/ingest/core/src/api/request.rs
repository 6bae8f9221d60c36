//! What can be asked of the leader. Everything here is plain data, so that other nodes can forward it.

use std::collections::BTreeSet;

use bucketsync_model::{Digest, Era, OpId, Revocation, WriteRequest};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    ClientSchema, ConfigHistory, DenialRequest, NearMiss, Preview, PreviewRequest, Problem, Refusal,
    RowReport, Status,
};

/// Answers a request. Dropping it answers [`Refusal::NotLeader`].
pub type Responder = tokio::sync::oneshot::Sender<Result<Reply, Refusal>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Records a client's write checkpoint, after everything that the source has committed so far.
    /// Answered with [`Reply::WriteCheckpoint`] once that is published.
    WriteCheckpoint { user_id: String, client_id: String, request: WriteRequest },
    /// Publishes a checkpoint in a later era, unless that has been asked for too often. Answered with
    /// [`Reply::Era`].
    OpenEra,
    /// Starts to deploy a sync config, in place of any unfinished deploy. Answered with [`Reply::Deploy`]
    /// once it is recorded. [`Status::deploy`] then shows progress until [`Status::config_version`]
    /// reaches its version.
    Deploy { config: String },
    /// Offers the config file that a node started with. Answered with [`Reply::Deploy`].
    ///
    /// It is deployed if there is no config yet, or if it is an edit that the cluster has not acted on.
    OfferConfig {
        config: String,
        /// The [`config_hash`] of the file at that node's previous start, if it had one.
        previous: Option<u64>,
        /// The version in the reply to that start's offer.
        #[serde(default)]
        previous_version: Option<u64>,
    },
    /// Compares every row with a snapshot of the source. Answered with [`Reply::Verify`] when done.
    Verify { repair: bool },
    /// Finds a source row's buckets. Answered with [`Reply::Row`].
    ExplainRow {
        /// `table` or `schema.table`.
        table: String,
        /// The values of its primary key or replica identity, in any form that Postgres reads.
        key: Vec<String>,
    },
    /// Answered with [`Reply::Status`].
    Status,
    /// Stops replicating and drops our slots from the source, until the next cold start or deploy.
    /// Answered with [`Reply::TornDown`].
    Teardown,
    /// Makes tablets follow the database that the leader has refused as not ours. Answered with [`Reply::Adopted`].
    Adopt,
    /// As [`Request::Deploy`], but the config stays pending until the source has the tables and columns that it reads.
    DeployBeforeMigration { config: String },
    /// Answered with [`Reply::Configs`].
    Configs,
    /// Works out what a deploy would do, and changes nothing. Answered with [`Reply::Preview`].
    Preview(Box<PreviewRequest>),
    /// Looks in the source for the lookup rows that would grant a bucket. Answered with [`Reply::NearMisses`].
    ExplainDenial(Box<DenialRequest>),
    /// Answered with [`Reply::ClientSchema`].
    ClientSchema,
    /// Most voters have this leader's settings for the source with this id, or else the first. So a slot prefix or a publication that
    /// is new is meant. Answered with [`Reply::Noted`].
    ConfirmSettings { source: Option<String> },
    /// Builds the definitions with these prefixes again under new names, because their buckets do not hold what the row
    /// index says. Answered with [`Reply::Noted`] once that is recorded.
    Rebuild { prefixes: BTreeSet<String> },
    /// Answered with [`Reply::Revocation`] once the order is committed.
    Revoke(RevokeRequest),
    /// Answered with [`Reply::Noted`] once the source's record has every such order.
    RecordRevocations,
    /// As [`Request::Adopt`], for the source with this id.
    AdoptSource { id: String },
    /// Takes a source's rows off every tablet, and forgets the source. Answered with [`Reply::SourceRemoved`].
    RemoveSource { id: String },
    /// Stops the stream until no table is behind it, and lets none fall behind until the next [`Request::OpenEra`], for a few minutes at most.
    /// Answered with [`Reply::Noted`].
    FinishBulkChanges,
    /// As [`Request::Deploy`], for a version in the [`ConfigHistory`], with the meaning that it had.
    Rollback { version: u64 },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RevokeRequest {
    pub user_id: String,
    /// Absent for all of the user's devices.
    pub client_id: Option<String>,
    /// Further devices that get the same order, in the same entry of the log.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_client_ids: Vec<String>,
    /// Whether also to refuse the tokens that the user has been issued until now, on any device.
    #[serde(default)]
    pub refuse_tokens: bool,
    /// Whether to lift the revocation of just this user or device instead.
    #[serde(default)]
    pub undo: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    WriteCheckpoint(u64),
    /// The era that is now open, and a published checkpoint in it.
    Era {
        era: Era,
        checkpoint: OpId,
    },
    Deploy(DeployReply),
    Verify(VerifyReport),
    Row(RowReport),
    Status(Box<Status>),
    TornDown {
        dropped_slots: Vec<String>,
    },
    Adopted {
        address: String,
    },
    Configs(ConfigHistory),
    Preview(Preview),
    NearMisses(Vec<NearMiss>),
    ClientSchema(ClientSchema),
    Noted,
    Revocation(Revocation),
    SourceRemoved {
        /// It names the slot, which is still there.
        #[serde(rename = "history")] // Its name between nodes.
        dataset: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeployReply {
    /// The version that the config has, or will have. For an ignored offer, the newest version.
    pub version: u64,
    /// False if the config is active or on its way already, or if an offer was ignored.
    pub started: bool,
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerifyReport {
    pub rows_checked: u64,
    pub rows_differing: u64,
    /// The first of the differences.
    pub differences: Vec<Difference>,
    pub repaired: bool,
    /// The published checkpoint that was compared with the source. After a repair, the one compared last.
    pub checkpoint: OpId,
    /// What each definition's buckets must add up to at that checkpoint, on every node.
    pub totals: Vec<DefinitionTotal>,
    /// The prefixes of the definitions whose links, groups or totals are not what their rows give. Only a [rebuild](Request::Rebuild) mends those.
    #[serde(default)]
    pub unsound: BTreeSet<String>,
    /// What keeps rows from tablets, though the buckets may be just as the rules make them.
    #[serde(default)]
    pub problems: Vec<Problem>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    pub table: String,
    pub bucket: String,
    pub object_type: String,
    pub object_id: String,
    pub kind: DifferenceKind,
    /// How many identical rows we have counted and how many the source has, if that is what differs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copies: Option<(u32, u32)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DifferenceKind {
    /// The source has the row, and the bucket lacks it.
    Missing,
    /// The bucket has other data for the row than the source.
    Stale,
    /// The bucket has a row that the source does not give it.
    Extra,
    /// The bucket has a version of the row that no change in the source will remove. Ingest itself cannot see one.
    Stray,
}

/// The live rows of all buckets with one name prefix.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefinitionTotal {
    pub prefix: String,
    pub live_rows: u64,
    pub digest: Digest,
    /// Weighs each digest by its bucket's name, so that a row in the wrong bucket shows too.
    pub placement: u64,
}

impl DefinitionTotal {
    /// Adds rows of one bucket, whose digests sum to `digest`. All three sums wrap.
    pub fn add(&mut self, bucket: &str, rows: i64, digest: Digest) {
        self.live_rows = self.live_rows.wrapping_add_signed(rows);
        self.digest += digest;
        self.placement = self.placement.wrapping_add(digest.0.wrapping_mul(xxh3_64(bucket.as_bytes()) | 1));
    }

    /// Adds the rows that another total has counted.
    pub fn merge(&mut self, other: &Self) {
        self.live_rows = self.live_rows.wrapping_add(other.live_rows);
        self.digest += other.digest;
        self.placement = self.placement.wrapping_add(other.placement);
    }
}
