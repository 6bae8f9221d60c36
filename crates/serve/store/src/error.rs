use std::io;
use std::path::{Path, PathBuf};

use bucketsync_model::codec::Malformed;
use serde::Serialize;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Nothing was lost, and the call may succeed later: a full disk, for example.
    #[error("{}: {source}", path.display())]
    Io { path: PathBuf, source: io::Error },
    /// The disk may have dropped writes. Only reopening the store tells what it holds.
    #[error("{}: fsync failed: {source}", path.display())]
    Sync { path: PathBuf, source: io::Error },
    /// Stored data is not what was written. The store needs another node's copy.
    #[error("the bucket store is damaged: {0}")]
    Damaged(String),
    #[error(
        "the bucket store has format {found}, and this release reads format {supported}: upgrade bucketsync"
    )]
    Format { found: u32, supported: u32 },
    /// The log holds an entry that cannot follow the ones before it.
    #[error("log entry {index} cannot be applied: {reason}")]
    BadEntry { index: u64, reason: Malformed },
    #[error("the bucket store has stopped: {0}")]
    Stopped(Failure),
}

/// Why a store stopped taking writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
pub enum Failure {
    /// Cured by an import.
    #[error("{0}")]
    Damaged(String),
    /// Cured by an import too, but nothing is damaged.
    #[error("the source of its files was lost before they had all arrived")]
    Unfilled,
    /// Cured by a restart.
    #[error("{0}")]
    Io(String),
}

impl Error {
    /// Whether a fill was given up, after which the node takes another copy by itself.
    pub fn is_unfilled(&self) -> bool {
        match self {
            Self::Io { source, .. } => {
                source.get_ref().is_some_and(|it| it.is::<bucketsync_disk::Unfilled>())
            }
            other => matches!(other, Self::Stopped(Failure::Unfilled)),
        }
    }

    pub(crate) fn damaged(path: &Path, Malformed(reason): Malformed) -> Self {
        Self::Damaged(format!("{}: {reason}", path.display()))
    }

    pub(crate) fn is_for_want_of_room(&self) -> bool {
        matches!(self, Self::Io { source, .. } if source.kind() == io::ErrorKind::StorageFull)
    }

    pub(crate) fn failure(&self) -> Option<Failure> {
        match self {
            Self::Damaged(_) | Self::BadEntry { .. } => Some(Failure::Damaged(self.to_string())),
            Self::Sync { .. } => Some(Failure::Io(self.to_string())),
            Self::Io { .. } | Self::Format { .. } | Self::Stopped(_) => None,
        }
    }
}

impl From<bucketsync_disk::Error> for Error {
    fn from(bucketsync_disk::Error { path, cause: source, is_sync }: bucketsync_disk::Error) -> Self {
        if is_sync { Self::Sync { path, source } } else { Self::Io { path, source } }
    }
}

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

/// Names the file that a failure concerns.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|source| Error::Io { path: path.to_owned(), source })
    }
}

impl<T> At<T> for Result<T, Malformed> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|damage| Error::damaged(path, damage))
    }
}
