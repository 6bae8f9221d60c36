//! What tablets send and receive, with no I/O.
//!
//! A [`Line`] that many tablets want is encoded and compressed once, as [`EncodedLines`]. A connection's [`Body`]
//! strings blocks and lines of its own into one valid response, in any order, and keeps no compressor.

mod body;
mod bson;
mod compress;
mod deflate;
mod document;
#[cfg(target_arch = "x86_64")]
mod escape;
mod json;
mod line;
mod mask;
mod messages;
mod request;
#[cfg(target_arch = "x86_64")]
mod vector;
mod zstd_blocks;

pub use body::{Body, EncodedLines, Mark};
pub use bson::{split_documents, take_document};
pub use bucketsync_model::WireOp;
pub use line::{BucketEntry, DEFAULT_PRIORITY, Line, LiveRows, Reason, Span, StreamEntry, StreamError};
pub use messages::{FIRST_STREAM_ID, MAX_MESSAGE_BYTES, Message, take_message};
pub use request::{BucketPosition, StreamRequest, Streams, Subscription};

/// How lines are written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Format {
    #[default]
    Ndjson,
    Bson,
}

impl Format {
    /// The response's `Content-Type`. Clients compare it exactly, so it takes no `charset`.
    pub const fn content_type(self) -> &'static str {
        match self {
            Self::Ndjson => "application/x-ndjson",
            Self::Bson => "application/vnd.powersync.bson-stream",
        }
    }
}

/// How a response is compressed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Encoding {
    #[default]
    Identity,
    /// One member, made of deflate blocks that refer to nothing before them. Chromium stalls on a second member.
    Gzip,
    /// One frame, made of blocks that refer to nothing before them. Node 26.5 stops at a second frame.
    Zstd,
    /// For BSON over a WebSocket with `permessage-deflate`. The body is a run of [`Message`]s.
    Messages,
}

/// How hard a compressor tries. It changes nothing for the decoder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effort {
    #[default]
    Quick,
    /// About a tenth fewer bytes, for fifty times the work: 30 µs for a row.
    Thorough,
}

impl Encoding {
    /// Its name in the headers that offer and accept it.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Identity => "identity",
            Self::Gzip => "gzip",
            Self::Zstd => "zstd",
            Self::Messages => "permessage-deflate",
        }
    }
}
