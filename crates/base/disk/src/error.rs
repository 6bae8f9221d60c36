use std::io;
use std::path::{Path, PathBuf};

/// A failure, with the file that it concerns.
#[derive(Debug, thiserror::Error)]
#[error("{}: {}{cause}", path.display(), if *is_sync { "fsync failed: " } else { "" })]
pub struct Error {
    pub path: PathBuf,
    pub cause: io::Error,
    /// Whether it was a sync that failed. The disk may then have dropped writes, and a later sync would not say so.
    /// Only reopening the files tells what they hold. After any other failure, the call may be tried again.
    pub is_sync: bool,
}

/// The cause of an [`Error`] in a file whose [`Fill`](crate::Fill) has been abandoned.
#[derive(Debug, thiserror::Error)]
#[error("its source was lost before all of it had arrived")]
pub struct Unfilled;

pub type Result<T> = std::result::Result<T, Error>;

impl Error {
    pub fn kind(&self) -> io::ErrorKind {
        self.cause.kind()
    }

    /// Whether the file's [`Fill`](crate::Fill) has been abandoned. That is no damage.
    pub fn is_unfilled(&self) -> bool {
        self.cause.get_ref().is_some_and(|cause| cause.is::<Unfilled>())
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        Self::new(error.kind(), error)
    }
}

pub(crate) fn at<T>(path: &Path, result: io::Result<T>) -> Result<T> {
    result.map_err(|cause| Error { path: path.to_owned(), cause, is_sync: false })
}

pub(crate) fn synced(path: &Path, result: io::Result<()>) -> Result<()> {
    result.map_err(|cause| Error { path: path.to_owned(), cause, is_sync: true })
}
