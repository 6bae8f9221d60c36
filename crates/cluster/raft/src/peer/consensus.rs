//! Raft's messages as they travel, and their conversions from openraft's types, which are not ours to keep stable.

use std::io;

use bucketsync_log::format::{self, EntryRecord, LogId};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderError,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use crate::peer::roster::Roster;
use crate::types::Types;

type RaftVote = openraft::impls::Vote<openraft::impls::leader_id_std::LeaderId<u64, u64>>;

#[derive(Debug, Serialize, Deserialize)]
pub struct RaftCall {
    pub caller: String,
    pub process: u64,
    pub incarnation: u64,
    pub roster: Roster,
    pub request: RaftRequest,
    /// The caller leads, but hears from no majority. Its calls are no reason not to elect another.
    #[serde(default)]
    pub is_cut_off: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum RaftRequest {
    Append(Append),
    /// The same. Only a leader of release 0.4.1 sends it.
    AppendPacked(Append),
    Vote(Candidacy),
    PreVote(Candidacy),
    Transfer(Transfer),
    /// The leader will send nothing up to this position.
    Floor {
        vote: Vote,
        position: format::Position,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum RaftReply {
    Append(Appended),
    Vote(Ballot),
    Transfer(Transferred),
    Floor(Vote),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vote {
    term: u64,
    candidate: u64,
    is_elected: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Append {
    vote: Vote,
    previous: Option<LogId>,
    entries: Vec<EntryRecord>,
    committed: Option<LogId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Appended {
    Matched(Option<LogId>),
    Conflict { at: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Candidacy {
    vote: Vote,
    pub last: Option<LogId>,
    /// The leader that asked it to stand.
    successor_of: Option<Vote>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Ballot {
    vote: Vote,
    is_granted: bool,
    last: Option<LogId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Transfer {
    from: Vote,
    to: u64,
    last: Option<LogId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Transferred {
    Accepted,
    VoteChanged { expected: Vote, actual: Vote },
    LogBehind { expected: Option<LogId>, actual: Option<LogId> },
}

fn map<From: Into<To>, To>(value: Option<From>) -> Option<To> {
    value.map(Into::into)
}

fn each<From: Into<To>, To>(values: Vec<From>) -> Vec<To> {
    values.into_iter().map(Into::into).collect()
}

impl From<RaftVote> for Vote {
    fn from(vote: RaftVote) -> Self {
        Self { term: vote.leader_id.term, candidate: vote.leader_id.voted_for, is_elected: vote.committed }
    }
}

impl From<Vote> for RaftVote {
    fn from(vote: Vote) -> Self {
        Self { committed: vote.is_elected, ..Self::new(vote.term, vote.candidate) }
    }
}

impl Append {
    pub fn of(request: AppendEntriesRequest<Types>) -> io::Result<Self> {
        let AppendEntriesRequest { vote, prev_log_id, entries, leader_commit } = request;
        let entries = entries.iter().map(EntryRecord::of).collect::<io::Result<_>>()?;
        Ok(Self { vote: vote.into(), previous: map(prev_log_id), entries, committed: map(leader_commit) })
    }

    pub fn into_raft(self) -> io::Result<AppendEntriesRequest<Types>> {
        Ok(AppendEntriesRequest {
            vote: self.vote.into(),
            prev_log_id: map(self.previous),
            entries: self.entries.into_iter().map(EntryRecord::into_entry).collect::<io::Result<_>>()?,
            leader_commit: map(self.committed),
        })
    }
}

impl Appended {
    pub fn of(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Matched(map(last)),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { at: log_id.into(), hint: hint.map(|hint| each(hint.log_ids)) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote.into()),
        }
    }

    pub fn into_raft(self) -> AppendResult<Types> {
        match self {
            Self::Matched(last) => Ok(map(last)),
            Self::Conflict { at, hint } => Err(AppendError::Conflict {
                log_id: at.into(),
                hint: hint.map(|ids| ConflictHint::new(each(ids))),
            }),
            Self::HigherVote(vote) => Err(AppendError::HigherVote(vote.into())),
        }
    }
}

impl Candidacy {
    pub fn of(VoteRequest { vote, last_log_id, leadership_transfer_from }: VoteRequest<Types>) -> Self {
        Self { vote: vote.into(), last: map(last_log_id), successor_of: map(leadership_transfer_from) }
    }

    pub fn into_raft(self) -> VoteRequest<Types> {
        let Self { vote, last, successor_of } = self;
        VoteRequest { vote: vote.into(), last_log_id: map(last), leadership_transfer_from: map(successor_of) }
    }
}

impl Ballot {
    pub fn of(VoteResponse { vote, vote_granted, last_log_id }: VoteResponse<Types>) -> Self {
        Self { vote: vote.into(), is_granted: vote_granted, last: map(last_log_id) }
    }

    pub fn into_raft(self) -> VoteResponse<Types> {
        VoteResponse { vote: self.vote.into(), vote_granted: self.is_granted, last_log_id: map(self.last) }
    }
}

impl Transfer {
    pub fn of(request: TransferLeaderRequest<Types>) -> Self {
        let last = map(request.last_log_id().copied());
        Self { from: (*request.from_leader()).into(), to: *request.to_node_id(), last }
    }

    pub fn into_raft(self) -> TransferLeaderRequest<Types> {
        TransferLeaderRequest::new(self.from.into(), self.to, map(self.last))
    }
}

impl Transferred {
    pub fn of(response: TransferLeaderResponse<Types>) -> Self {
        match response {
            Ok(()) => Self::Accepted,
            Err(TransferLeaderError::VoteChanged { expected, actual }) => {
                Self::VoteChanged { expected: expected.into(), actual: actual.into() }
            }
            Err(TransferLeaderError::LogNotFlushed { expected, actual }) => {
                Self::LogBehind { expected: map(expected), actual: map(actual) }
            }
        }
    }

    pub fn into_raft(self) -> TransferLeaderResponse<Types> {
        match self {
            Self::Accepted => Ok(()),
            Self::VoteChanged { expected, actual } => {
                Err(TransferLeaderError::VoteChanged { expected: expected.into(), actual: actual.into() })
            }
            Self::LogBehind { expected, actual } => {
                Err(TransferLeaderError::LogNotFlushed { expected: map(expected), actual: map(actual) })
            }
        }
    }
}
