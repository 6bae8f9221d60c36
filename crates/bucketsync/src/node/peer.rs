//! What nodes ask each other, apart from consensus.
//!
//! Questions and answers are JSON. A question that an older node does not know is refused, and never
//! mistaken for another.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_devices::{Device, Query};
use bucketsync_ingest::{Refusal, Request};
use bucketsync_model::OpId;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::samples::Sample;
use super::{Node, erasure};

const FORMAT: u8 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    Ingest(Request),
    /// Answered with a [`Report`].
    Report,
    /// For the leader: one node's newest sample. Answered with the cluster's, if that is known.
    Sample {
        name: String,
        sample: Sample,
    },
    /// Answered with a sample of the node's tablets.
    Tablets,
    /// Answered with that user's recent connections to the node.
    Connections {
        user: String,
    },
    /// A `verify` is under way, and will ask for [`Question::Audit`].
    KeepTotals,
    /// Answered with the totals of the node's buckets at that checkpoint, once its files have been checked.
    Audit {
        checkpoint: OpId,
    },
    /// Answered with the first rows in these buckets that the node's row index does not know.
    Strays {
        checkpoint: OpId,
        prefixes: BTreeSet<String>,
    },
    /// Answered with an [`erasure::Inventory`].
    #[serde(rename = "SealForErasure")] // Its name between nodes.
    InventoryForErasure,
    /// Answered, once the node's files hold no deleted data, with how many buckets lost a REMOVE.
    EraseFiles(Box<erasure::Order>),
    ConfirmErasure(erasure::Provenance),
    /// Answered with how the node did.
    Trial(Trial),
    /// For the leader.
    Archive(ArchiveOrder),
    /// For a voter's list of devices.
    Sightings(Vec<Device>),
    /// Answered with a page of that list.
    Devices {
        query: Query,
        as_it_is: bool,
    },
    /// Answered once the node has applied the revocations, and ended the streams that they concern.
    EnforceRevocations,
    /// For a voter, from a read replica.
    Presence(super::presence::Presence),
    /// Answered with the names of the read replicas that a voter expects to be there.
    ExpectedReplicas,
    /// Answered with those of these user ids and client ids that have a stream open on the node.
    Connected(BTreeSet<(String, String)>),
    /// An operator has run `teardown`, so the voters may be about to go.
    TornDown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum ArchiveOrder {
    /// Wait until it has all that is committed.
    Sync,
    /// Replace its image and its log, so that it holds nothing which the leader has dropped.
    Renew,
    /// The same, whoever wrote it, and with no trust in what it holds.
    Reset,
}

/// What a leader needs to be able to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trial {
    ReachSource,
    KeepTime,
    BeNearSource,
    HaveGrants,
    HaveRoom,
}

impl Question {
    pub(super) fn encode(&self) -> Bytes {
        encode(Ok(self))
    }
}

pub fn encode(message: Result<impl Serialize, Refusal>) -> Bytes {
    let mut bytes = vec![FORMAT];
    serde_json::to_writer(&mut bytes, &message).expect("messages are plain data");
    bytes.into()
}

/// Why a message that cannot be decoded is refused. Every release has these words.
pub const OTHER_VERSION: &str = "two nodes run different versions of bucketsync";

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Refusal> {
    let message = bytes.strip_prefix(&[FORMAT]).and_then(|json| serde_json::from_slice(json).ok());
    message.unwrap_or_else(|| Err(Refusal::Invalid(OTHER_VERSION.into())))
}

impl Node {
    /// Answers peers from now on, on the caller's runtime rather than on that of consensus.
    pub(super) fn answer_peers(self: &Arc<Self>) {
        let (node, runtime) = (self.clone(), Handle::current());
        self.cluster.set_handler(Arc::new(move |question| {
            let node = node.clone();
            let task = runtime.spawn(async move {
                match decode(&question) {
                    Ok(question) => node.admin.answer(&node, question).await,
                    Err(refusal) => encode(Err::<(), _>(refusal)),
                }
            });
            AbortOnDropHandle::new(task)
                .map(|answer| answer.unwrap_or_else(|_| encode(Err::<(), _>(Refusal::NotLeader))))
                .boxed()
        }));
    }

    /// Gives the leader this node's sample, for the cluster's.
    pub async fn exchange_sample(&self, sample: Sample) -> Option<Sample> {
        let name = self.cluster.status().name;
        match self.ingest.local() {
            Some(_) => self.history.exchange(name, sample),
            None => decode(&self.cluster.ask_leader(Question::Sample { name, sample }.encode()).await.ok()?)
                .ok()?,
        }
    }

    /// The names of all voters and read replicas, this node included.
    pub async fn member_names(self: &Arc<Self>) -> Vec<String> {
        let mut names: Vec<_> = self.members().await.into_iter().map(|member| member.name).collect();
        let own = self.cluster.status().name;
        if !names.contains(&own) {
            names.push(own);
        }
        names
    }

    /// Asks each of the nodes at once, and returns their answers in the same order.
    pub async fn ask_each<T: DeserializeOwned>(
        self: &Arc<Self>,
        names: &[String],
        question: Question,
        limit: Duration,
    ) -> Vec<Result<T, Refusal>> {
        join_all(names.iter().map(|name| self.ask(name, question.clone(), limit))).await
    }

    pub async fn ask<T: DeserializeOwned>(
        self: &Arc<Self>,
        name: &str,
        question: Question,
        limit: Duration,
    ) -> Result<T, Refusal> {
        if name == self.cluster.status().name {
            return decode(&self.admin.answer(self, question).await);
        }
        let answer = timeout(limit, self.cluster.ask(name, question.encode())).await;
        let answer = answer.map_err(|_| Refusal::Unavailable("it did not answer in time".into()))?;
        decode(&answer.map_err(|error| Refusal::Unavailable(error.to_string()))?)
    }
}
