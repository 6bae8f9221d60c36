//! The vocabulary that every other crate shares. No I/O happens here.

mod ancestry;
mod batch;
mod catalog;
pub mod codec;
mod cohorts;
mod decimal;
mod document;
pub mod filter;
mod holds;
mod id;
mod layout;
mod op;
mod period;
mod revocation;
mod sum;
mod tagged;
mod time;
mod value;
mod write_checkpoint;

pub use ancestry::{ANCESTRY_BUCKET, Ancestry, AncestryEntry, Branch, Replay, fenced_incarnation};
pub use batch::{Batch, BatchBuilder, Event, OpenSource};
pub use catalog::{Catalog, Collations, Fingerprint, Fit, Joins, Seals, bucket_prefix, is_internal_bucket};
pub use cohorts::{COHORTS, CohortSums, Cohorts};
pub use document::Document;
pub use holds::{BucketPattern, Holds};
pub use id::{Era, OpId, WireId};
pub use layout::{DEFAULT_TAG, Layout, TaggedSource};
pub use op::{Change, Op, Replaced, Row, WireOp};
pub use period::Period;
pub use revocation::{Revocation, Revocations, Standing};
pub use sum::{Checksum, Digest};
pub use tagged::{Tag, Tagged};
pub use time::{SourceTime, unix_micros};
pub use value::{FarTime, Subtyped, Value, WideNumber};
pub use write_checkpoint::{
    FIRST_CHOSEN, LAST_WRITE_CHECKPOINT, WRITE_CHECKPOINT_PREFIX, WriteCheckpoint, WriteFloor, WriteRequest,
    last_chosen_bucket, write_checkpoint_bucket,
};
