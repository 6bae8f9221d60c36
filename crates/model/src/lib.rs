//! The vocabulary that every other crate shares. No I/O happens here.

mod batch;
mod catalog;
pub mod codec;
mod id;
mod op;
mod sum;
mod value;

pub use batch::{Batch, BatchBuilder, Event};
pub use catalog::{Catalog, Fingerprint, WRITE_CHECKPOINT_PREFIX, bucket_prefix, write_checkpoint_bucket};
pub use id::{Era, OpId, WireId};
pub use op::{Change, Op, Replaced, Row};
pub use sum::{Checksum, Digest};
pub use value::Value;
