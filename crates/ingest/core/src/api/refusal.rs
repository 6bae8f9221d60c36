//! Why the leader did not carry out a request.

use serde::{Deserialize, Serialize};

use crate::IndexError;

/// Why a request was not carried out, sorted by what the caller should do next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The request is wrong, and will be refused again.
    #[error("{0}")]
    Invalid(String),
    /// The source is out of reach, or there is too much waiting already. Try again later.
    #[error("{0}")]
    Unavailable(String),
    /// Ask the next leader.
    #[error("this node no longer leads the cluster")]
    NotLeader,
    /// One user has asked for too much. It may try again later.
    #[error("{0}")]
    OverQuota(String),
}

impl From<IndexError> for Refusal {
    fn from(error: IndexError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<bucketsync_source_api::Error> for Refusal {
    fn from(error: bucketsync_source_api::Error) -> Self {
        match error {
            bucketsync_source_api::Error::InvalidValue(why) => Self::Invalid(why),
            other => Self::Unavailable(other.to_string()),
        }
    }
}

impl Refusal {
    pub(crate) fn busy() -> Self {
        Self::Unavailable("too many requests are waiting for the leader".into())
    }
}
