//! What nodes say to each other.
//!
//! Fields and variants travel by name, and two neighbouring releases must understand each other:
//!
//! - A new field needs `#[serde(default)]`, and an older node ignores it.
//! - A new variant fails the one call that carries it to an older node.
//! - Nothing is renamed, retyped or removed. `golden.txt` holds a message of each kind, which must always decode.

use std::net::IpAddr;
use std::time::Duration;

use bucketsync_archive::{Chunk, Header};
use bucketsync_log::format::{EntryRecord, Position};
use bucketsync_recovery::{Admission, Lineage, LogId, Report};
use bucketsync_transfer::{Identity, Listed, Piece, TaggedPiece, Wanted};
use bucketsync_transport::codec;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{RaftCall, RaftReply};
use crate::archiving::seen::Sighting;
use crate::peer::roster::Roster;
use crate::{Error, NodeStatus};

#[derive(Debug, Serialize, Deserialize)]
pub struct Call {
    /// The name that was dialled, which may have led to another node.
    pub to: String,
    pub request: Request,
    /// The history of the caller's log.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<u64>,
    /// Comes with the calls that every node keeps making to the voters, so that they know what to keep for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tail: Option<LogTail>,
    /// The [`REVISION`](crate::REVISION) of the caller's program.
    #[serde(default = "super::revision::unnamed")]
    pub revision: u32,
}

/// After a crash, a node would need the log from somewhere between these two ends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LogTail {
    /// Of the entries that it holds durably, and knows to be committed.
    pub committed: u64,
    pub end: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Refusal {
    /// Says who is there. The caller should look the name up again.
    WrongNode(String),
    NotLeader,
    Unavailable(String),
    Invalid(String),
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        match error {
            Error::NotLeader => Self::NotLeader,
            Error::Unavailable(why) => Self::Unavailable(why),
            Error::Refused(why) => Self::Invalid(why),
            Error::Stopped => Self::Unavailable("the peer has stopped".into()),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Asks for the node's state. The caller names itself, so that others can find it.
    Report {
        caller: Option<String>,
    },
    /// Asks the leader to admit a voter that is recovering.
    Admit {
        caller: String,
        process: u64,
    },
    Raft(RaftCall),
    /// Asks the leader how far a reader must have got.
    ReadPoint {
        caller: Option<String>,
        /// A node that does not lead may pass the question on.
        #[serde(default)]
        may_relay: bool,
    },
    Pull(Pull),
    /// Answered with [`Reply::Entries`].
    CatchUp(CatchUp),
    /// Answered with an [`Offer`].
    StartCopy {
        caller: String,
        with_voter_part: bool,
    },
    Piece {
        caller: String,
        offer: u64,
        wanted: Wanted,
    },
    /// As `Piece`, from a receiver that already uses the files, and follows the log by itself.
    Read {
        caller: String,
        offer: u64,
        wanted: Wanted,
    },
    EndCopy {
        caller: String,
        /// The files that arrived failed their checks.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_damaged: bool,
    },
    /// For the node's handler.
    Ask {
        body: Bytes,
        leader_only: bool,
    },
    Change(MembershipChange),
    /// Asks a voter which read replicas it remembers, once it has forgotten these.
    Replicas {
        forget: Vec<String>,
        /// Asks the leader about the list in the source's record instead. A leader of 0.4 keeps none, and ignores this.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        record: Option<RecordedReplicas>,
    },
    /// Answered at once, with the loads that the other node knows.
    Gossip {
        caller: String,
        loads: Vec<Rumour>,
    },
    /// From the leader that wrote this head: asks a voter to upload the archive's next image.
    Image(Box<Header>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecordedReplicas {
    List,
    /// Answered with no names, once the record has this one.
    Add(String),
}

impl Request {
    /// Whether it is answered with this node's entries or files, or has them uploaded.
    pub fn asks_for_data(&self) -> bool {
        matches!(
            self,
            Self::Pull(_)
                | Self::CatchUp(_)
                | Self::StartCopy { .. }
                | Self::Piece { .. }
                | Self::Read { .. }
                | Self::Image(_)
        )
    }

    /// The name of the node that sent it, if it says.
    pub fn caller(&self) -> Option<&str> {
        match self {
            Self::Report { caller } | Self::ReadPoint { caller, .. } => caller.as_deref(),
            Self::Admit { caller, .. }
            | Self::Raft(RaftCall { caller, .. })
            | Self::Pull(Pull { caller, .. })
            | Self::CatchUp(CatchUp { caller, .. })
            | Self::StartCopy { caller, .. }
            | Self::Piece { caller, .. }
            | Self::Read { caller, .. }
            | Self::EndCopy { caller, .. }
            | Self::Gossip { caller, .. } => Some(caller),
            Self::Ask { .. } | Self::Change(_) | Self::Replicas { .. } | Self::Image(_) => None,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Report {
        report: Box<Report>,
        details: Box<Details>,
        caller_ip: IpAddr,
    },
    Admission {
        admission: Admission,
        roster: Roster,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        replicas: Vec<String>,
    },
    Raft(RaftReply),
    ReadPoint(ReadPoint),
    Pulled(Pulled),
    Entries {
        entries: Vec<EntryRecord>,
        /// The end of all that the peer could have sent.
        committed: u64,
    },
    Offer(Box<Offer>),
    Piece(Piece),
    Read(TaggedPiece),
    Answer(Bytes),
    Done,
    Gossip(Vec<Rumour>),
    Replicas(Vec<String>),
    Image(NewImage),
}

/// An image that is in the archive, and that no segment names yet.
#[derive(Debug, Serialize, Deserialize)]
pub struct NewImage {
    pub list: Chunk,
    /// Every part of the machine had reached this entry.
    pub last: Option<LogId>,
    /// No part had gone past this.
    pub machine_end: u64,
}

/// One node's load, on its way round the cluster: its name, the process and the count of the value there, the value's
/// age in milliseconds, and the value. There are many, so their fields are not named.
#[derive(Debug, Serialize, Deserialize)]
pub struct Rumour(pub String, pub u64, pub u64, pub u32, pub Bytes);

/// What a node says of itself beyond its [`Report`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Details {
    /// The first entry that it can feed.
    pub first: u64,
    #[serde(rename = "is_in_touch")]
    pub is_in_sync: bool,
    /// The nodes through which it is fed, ending at a voter. `None` if it cannot feed a read replica.
    pub path: Option<Vec<String>>,
    /// Nodes that have called it lately.
    pub callers: Vec<String>,
    /// The read replicas that it feeds.
    pub downstream: Vec<String>,
    /// The nodes to which it is sending copies.
    #[serde(default)]
    pub receivers: Vec<String>,
    #[serde(default)]
    pub zone: Option<crate::Zone>,
    /// The size of its log and backlog.
    #[serde(default)]
    pub log_bytes: u64,
    /// Its own files are still arriving.
    #[serde(default)]
    pub is_filling: bool,
    /// The members in its report may be another deployment's, and are not to be called.
    #[serde(default)]
    pub has_borrowed_members: bool,
    /// Its clock, since 1970.
    #[serde(default)]
    pub date: Option<Duration>,
    /// The [`REVISION`](crate::REVISION) of its program.
    #[serde(default)]
    pub revision: u32,
    #[serde(default)]
    pub archive: Option<Sighting>,
    /// It is outside Raft, and cannot read the record that a cold start needs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_witness: bool,
    pub status: Display,
}

/// A [`NodeStatus`], encoded apart. It is only shown to operators, so it may change freely: a node that cannot
/// read it still reads the rest.
#[derive(Debug, Serialize, Deserialize)]
pub struct Display(Bytes);

impl Display {
    pub fn of(status: &NodeStatus) -> Self {
        let mut bytes = Vec::new();
        codec::write(status, &mut bytes).expect("a status is plain data");
        Self(bytes.into())
    }

    pub fn read(&self) -> Option<NodeStatus> {
        codec::read(&self.0).ok()
    }
}

/// All that was committed at some moment lies before `end`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadPoint {
    pub incarnation: u64,
    pub end: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Pull {
    pub caller: String,
    pub incarnation: u64,
    pub from: u64,
    pub even_if_full: bool,
    /// Always true. A peer of release 0.4.1 sends [packed](crate::Machine::pack) entries only to a caller that says so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reads_packed: bool,
}

/// Asks a voter for committed entries with their voters' part.
#[derive(Debug, Serialize, Deserialize)]
pub struct CatchUp {
    pub caller: String,
    pub incarnation: u64,
    /// The entries start as soon after this as they can, and no later than `end`.
    pub from: u64,
    pub end: u64,
    /// Always true. A peer of release 0.4.1 sends [packed](crate::Machine::pack) entries only to a caller that says so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reads_packed: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Pulled {
    pub entries: Vec<EntryRecord>,
    /// The nodes through which the feeder is fed, ending at a voter.
    pub path: Vec<String>,
    pub leader: Option<String>,
}

/// A machine's files, pinned for the caller. They hold all up to `base`, and nothing that is foreign to `lineage`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub id: u64,
    pub files: Vec<Listed>,
    pub base: Position,
    pub lineage: Lineage,
    /// Given by a sender that answers [`Request::Read`].
    #[serde(default)]
    pub root: Option<Identity>,
}

/// A change of voters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MembershipChange {
    pub add: Option<String>,
    pub remove: Option<String>,
    /// A node that is to keep a voter's data, and not vote.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub learner: Option<String>,
}
