//! A copy of the replicated log and its machine in object storage, from which a cluster can start again.
//!
//! ```text
//! log/SEQUENCE               a segment: a header, and the committed entries of about a second
//! data/GENERATION-CHECKSUM   a chunk: a piece of one of the machine's files, or the list of an image's chunks
//! ```
//!
//! The last segment is the *head*. It names an *image* of the machine, and the first segment that follows on from it. No
//! object is ever changed, so a cut at any moment leaves an archive that can be restored.
//!
//! Three rules keep two writers apart, with no lease or clock:
//!
//! 1. A segment is created only if it is absent, so of two writers that have read one head, one can go on.
//! 2. A chunk's generation is the sequence number that its writer will use next. Nobody deletes a chunk whose generation is
//!    above the segment that they last wrote, nor reuses one that the head's image lacks.
//! 3. A writer deletes only after a listing has shown its segment to be the head. It may have slept for so long that the
//!    number was free again.
//!
//! [`ownership`] decides who may write at all.

mod blocks;
mod format;
mod image;
mod objects;
pub mod ownership;
mod read;
mod replies;
#[cfg(test)]
mod tests;
mod upload_timeout;
mod write;

pub use blocks::ImagePart;
pub use format::{BLOCK_BYTES, Chunk, FORMAT, Header, Image, ImageLink, Segment, Source};
pub use image::{KnownFiles, Uploaded, upload_time};
pub use object_store;
pub use objects::Archive;
pub use read::Head;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Trying again may help.
    #[error("{0}")]
    Unavailable(String),
    #[error("it is damaged: {0}")]
    Damaged(String),
    /// It must not be written, until an operator has acted.
    #[error("{0}")]
    Refused(String),
    #[error("another node has written to it")]
    Fenced,
    /// This node's own disk or machine has failed.
    #[error(transparent)]
    Local(#[from] std::io::Error),
}

pub type Result<T> = std::result::Result<T, Error>;
