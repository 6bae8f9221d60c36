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
//! that, through the traits [`Source`], [`Log`] and [`Host`], so a simulation can run both.
//!
//! No module uses itself through another. From the top:
//!
//! | Layer | Modules |
//! | --- | --- |
//! | Kinds of source | `connector`, and other crates by way of `extension` |
//! | I/O | `handle`, `driver` |
//! | The ordered stage | `pipeline` |
//! | Its parts, each with a state of its own | `deploy`, `reconcile`, `recorder`, `write_checkpoints`, `index_gc` |
//! | Entries of the log | `writer` |
//! | Questions that only read | `inspect`, `validate`, `source` |
//! | The replicated state, and the decisions that need no more | `state`, `schema`, `identity` |
//! | Outputs that depend on other rows, or on the time | `placement` |
//! | From tuples to outputs | `rows` |
//! | Stored forms | `table`, `config`, `index` |
//! | Plain data for the rest of the node | `api` |

mod api;
mod clock;
mod config;
mod connector;
mod delay;
mod deploy;
mod driver;
pub mod extension;
mod groups;
mod handle;
mod identity;
mod index;
mod index_gc;
mod inspect;
mod pipeline;
mod placement;
mod reconcile;
mod recorder;
mod revocations;
mod rows;
mod schema;
mod shared_status;
mod source;
mod state;
mod stop;
mod table;
mod validate;
mod write_checkpoints;
mod writer;

pub use api::finding::Finding;
pub use api::log::{Deposed, Log};
pub use api::options::{CopyMemory, DeferralOptions, Options};
pub use api::problem::{Problem, ProblemKind};
pub use api::refusal::Refusal;
pub use api::request::{
    DefinitionTotal, DeployReply, Difference, DifferenceKind, Reply, Request, RevokeRequest, VerifyReport,
};
pub use api::status::{Accepted, CopyStatus, Counters, DeployStatus, Phase, Reading, SourceStatus, Status};
pub use bucketsync_row_index::{IndexError, RowIndex};
pub use config::deployed::config_hash;
pub use config::history::{ConfigHistory, ConfigVersion};
pub use connector::connector;
pub use driver::{Host, NamedSource, Source, Surroundings, System, leave_source, release_record};
pub use handle::{Handle, run, run_here};
pub use index::known_puts::KnownPuts;
pub use inspect::{
    ClientSchema, DefinitionChange, DefinitionPreview, DenialRequest, Exposure, Fixture, FixtureRow,
    FixtureTable, FleetPreview, Gains, Inspector, NearMiss, PassedOver, Preview, PreviewRequest, RowInBucket,
    RowReport, SAMPLED_TABLETS, SecurityReport, SourceRow, TableGain, Unplaced, compare_with_row_security,
};

pub use recorder::OWNER_FIELD;
pub use schema::SourceSchema;
pub use source::{Named, SilentHosts, SourceClient, SourceConnection};
pub use state::is_torn_down;
pub use validate::{check_across, validate, validate_source};
