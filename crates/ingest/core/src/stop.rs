//! Why ingest cannot go on as it was, sorted by what it does next.

use bucketsync_model::codec::Malformed;

use crate::{Deposed, IndexError};

#[derive(Debug, thiserror::Error)]
pub enum Stop {
    /// Connect again.
    #[error(transparent)]
    Source(bucketsync_source_api::Error),
    /// Changes have been missed. Replace the slot, and compare every table with a snapshot.
    #[error("{0}")]
    Gap(String),
    /// An operator has to act. Look again now and then.
    #[error("{0}")]
    Blocked(String),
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
    /// What was in the file is needed only by a copy, which starts again.
    pub fn scratch(error: impl std::fmt::Display) -> Self {
        Self::Blocked(format!("a scratch file in the row index's directory failed: {error}"))
    }
}

pub type Result<T = (), E = Stop> = std::result::Result<T, E>;

impl From<bucketsync_source_api::Error> for Stop {
    fn from(error: bucketsync_source_api::Error) -> Self {
        match error {
            bucketsync_source_api::Error::Gap(why) => Self::Gap(why),
            _ => Self::Source(error),
        }
    }
}

impl From<Malformed> for Stop {
    fn from(error: Malformed) -> Self {
        Self::Index(error.into())
    }
}
