//! What can go wrong in the index.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use bucketsync_model::codec::Malformed;

use crate::block::FORMAT;

/// The same number on every Unix.
const EIO: i32 = 5;

#[derive(Clone, Debug, thiserror::Error)]
pub enum IndexError {
    #[error("the row index met {0}")]
    Malformed(#[from] Malformed),
    #[error("the row index has format {found}, and this version reads only {FORMAT}")]
    Format { found: u8 },
    #[error("the row index could not be read or written: {0}")]
    Io(Arc<io::Error>),
}

impl From<io::Error> for IndexError {
    fn from(error: io::Error) -> Self {
        Self::Io(Arc::new(error))
    }
}

impl From<bucketsync_disk::Error> for IndexError {
    fn from(error: bucketsync_disk::Error) -> Self {
        io::Error::from(error).into()
    }
}

impl IndexError {
    /// Whether the files are not what was written, so that only a peer's copy helps.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Malformed(_))
    }

    /// For reads of what the index knows that it wrote.
    pub(crate) fn reading(error: bucketsync_disk::Error) -> Self {
        match error.kind() {
            ErrorKind::NotFound | ErrorKind::UnexpectedEof => {
                Malformed("a file is missing or cut short").into()
            }
            _ if error.cause.raw_os_error() == Some(EIO) => {
                Malformed("a block that the disk cannot read").into()
            }
            _ => error.into(),
        }
    }
}
