//! The leader's job: turning the source's changes into entries of the replicated log.
//!
//! ```text
//! stream ──▶ workers: decode, evaluate, ──▶ ordered stage: compare with ──▶ Log ──▶ bucket store
//! copy   ──▶ digest, read the row index     the row's record, number ops        └─▶ RowIndex
//! ```
//!
//! - Every checkpoint holds a prefix of the source's commits.
//! - The log only rolls forward. It may end at any entry, and the next leader carries on from there.
//! - The source is acknowledged only for what the log has committed.
//! - Wherever the stream cannot be relied on, tables are compared with a snapshot and only the differences
//!   are appended. That one mechanism, in `reconcile`, is also the first copy, a deploy and `verify`.
//!
//! The ordered stage is the `pipeline`, which takes events and leaves actions, and does no I/O. The `driver` does all of
//! that, through the traits [`Source`](bucketsync_postgres_api::Source), [`Log`] and [`Host`], so a simulation can run both.
//!
//! No module uses itself through another. From the top:
//!
//! | Layer | Modules |
//! | --- | --- |
//! | I/O | `handle`, `driver` |
//! | The ordered stage | `pipeline` |
//! | Its parts, each with a state of its own | `deploy`, `reconcile`, `recorder`, `write_checkpoints`, `tidy` |
//! | Entries of the log | `writer`, `overlay` |
//! | Questions that only read | `inspect`, `validate`, `admission`, `known_puts` |
//! | The replicated state, and the decisions that need no more | `state`, `schema`, `identity`, `tables`, `left_out` |
//! | From tuples to outputs | `prepare`, `layout`, `outputs`, `rules` |
//! | Stored forms | `table`, `configs`, `progress`, `record` |

mod admission;
mod census;
mod clock;
mod config_files;
mod config_history;
mod configs;
mod deploy;
mod driver;
mod finding;
mod handle;
mod identity;
mod inspect;
mod json;
mod known_puts;
mod layout;
mod left_out;
mod log;
mod options;
mod outputs;
mod overlaps;
mod overlay;
mod pipeline;
mod prepare;
mod problem;
mod progress;
mod reconcile;
mod record;
mod recorder;
mod refusal;
mod request;
mod rules;
mod schema;
mod shared_status;
mod source_tables;
mod state;
mod status;
mod stop;
mod table;
mod tables;
mod tidy;
mod validate;
mod write_checkpoints;
mod writer;

pub use bucketsync_row_index::{IndexError, RowIndex};
pub use config_history::{ConfigHistory, ConfigVersion};
pub use configs::config_hash;
pub use driver::{Host, Surroundings, System, release_record};
pub use finding::Finding;
pub use handle::{Handle, run, run_here};
pub use inspect::{
    ClientSchema, DefinitionChange, DefinitionPreview, DenialRequest, FleetPreview, Gains, NearMiss,
    PassedOver, Preview, PreviewRequest, RowInBucket, RowReport, SAMPLED_TABLETS, SourceRow, TableGain,
};
pub use known_puts::KnownPuts;
pub use log::{Deposed, Log};
pub use options::Options;
pub use problem::{Problem, ProblemKind};
pub use recorder::OWNER_FIELD;
pub use refusal::Refusal;
pub use request::{DefinitionTotal, DeployReply, Difference, DifferenceKind, Reply, Request, VerifyReport};
pub use state::is_torn_down;
pub use status::{Accepted, CopyStatus, Counters, DeployStatus, Phase, Status};
pub use validate::validate;
