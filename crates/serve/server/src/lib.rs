//! The client port: PowerSync's endpoints, and the probes.
//!
//! A `connection` is accepted, and starts in the HTTP library. A request for a stream is admitted, authenticated (`auth`) and
//! held at the read barrier (`opening`). Then one small task moves lines from its session to its socket (`pump`) until it
//! ends. Steps that may read the disk run on the threads of `downloads`. The `registry` lists the open streams.
//!
//! - No stream starts behind a checkpoint that any node had published when it was asked for.
//! - A client that is slow, stalled or broken holds no lock or thread, and only memory that it was granted (`budget`).
//! - Past its capacity the node queues, and no kind of work starves another (`overload`).

mod auth;
mod backend;
mod budget;
mod connection;
mod downloads;
mod lifecycle;
mod opening;
mod options;
mod overload;
mod pump;
mod refusal;
mod registry;
mod server;
mod snapshot;
mod stats;
mod write_checkpoints;

pub use auth::{KeyHealth, bearer_token, development_token, supabase_jwks_uri};
pub use backend::{Backend, Unavailable, WriteRefusal};
pub use budget::resident_bytes;
pub use lifecycle::drain::Drain;
pub use options::{AuthOptions, InvalidOptions, Limits, Options, SnapshotOptions, Timeouts, TlsOptions};
pub use overload::priority::runtime;
pub use overload::{Load, Resource};
pub use registry::{STREAM_LOG, hide_locked_out_user};
pub use server::Server;
pub use stats::report::{Connection, Histogram, Stats};
