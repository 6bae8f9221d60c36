//! Why ingest cannot go on as it was, sorted by what it does next.

use bucketsync_model::codec::Malformed;
use bucketsync_source_api::Error;

use crate::{Deposed, IndexError};

#[derive(Debug, thiserror::Error)]
pub enum Stop {
    /// Connect again.
    #[error(transparent)]
    Source(Error),
    /// Changes have been missed. Replace the slot, and compare every table with a snapshot.
    #[error("{0}")]
    Gap(String),
    /// An operator has to act. Look again now and then.
    #[error("{0}")]
    Blocked(String),
    /// The log cannot take an entry. Try again now and then, and at last go on as after a gap.
    #[error("{0}")]
    Oversized(String),
    /// This node's disk has failed a file that only a copy needs. Start that again, here or under a leader with more room.
    #[error("a scratch file in the row index's directory failed: {0}")]
    Scratch(String),
    /// An operator has asked us to leave the source alone.
    #[error("replication was torn down; deploy a sync config, or restart the cluster, to start again")]
    TornDown,
    /// End the term.
    #[error(transparent)]
    Deposed(#[from] Deposed),
    /// End the term, and tell the node.
    #[error(transparent)]
    Index(#[from] IndexError),
}

impl Stop {
    pub fn scratch(error: impl std::fmt::Display) -> Self {
        Self::Scratch(error.to_string())
    }

    /// For a failure to read or apply the stream. The same bytes would make no more sense to the next stream.
    pub fn in_stream(self) -> Self {
        match self {
            Self::Source(Error::Protocol(what)) => Self::Source(Error::Undecodable(what)),
            other => other,
        }
    }
}

pub type Result<T = (), E = Stop> = std::result::Result<T, E>;

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        match error {
            Error::Gap(why) => Self::Gap(why),
            _ => Self::Source(error),
        }
    }
}

impl From<Malformed> for Stop {
    fn from(error: Malformed) -> Self {
        Self::Index(error.into())
    }
}
