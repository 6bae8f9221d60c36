//! The client port: PowerSync's endpoints, and the probes.
//!
//! A connection is accepted (`port`), and starts in the HTTP library (`http`, `routes`). A request for a stream is admitted, authenticated
//! and held at the read barrier (`opening`). Then its socket is taken over (`link`), and one small task moves
//! lines from its session to it (`pump`) until it ends.
//!
//! - No stream starts behind a checkpoint that any node had published when it was asked for.
//! - A client that is slow, stalled or broken holds no lock or thread, and only memory that it was granted (`budget`).
//! - Past its capacity the node queues, and no kind of work starves another (`overload`).

mod auth;
mod availability;
mod backend;
mod budget;
mod catch_up;
mod charged;
mod credentials;
mod descriptors;
mod downloads;
mod drain;
mod enrollment;
mod goodbye;
mod http;
mod line_size;
mod link;
mod lost_checkpoints;
mod metrics;
mod negotiate;
mod notices;
mod open_stream;
mod opening;
mod options;
mod overload;
mod port;
mod priority;
mod pump;
mod read_barrier;
mod referral;
mod refusal;
mod registry;
mod repeated_request;
mod report;
mod request;
mod revocation;
mod routes;
mod server;
mod snapshot;
mod socket;
mod surrogates;
mod tls;
mod waiting;
mod write_batch;

pub use auth::{KeyHealth, bearer_token, development_token, supabase_jwks_uri};
pub use backend::{Backend, Unavailable, WriteRefusal};
pub use budget::resident_bytes;
pub use drain::Drain;
pub use options::{AuthOptions, InvalidOptions, Limits, Options, SnapshotOptions, Timeouts, TlsOptions};
pub use overload::{Load, Resource};
pub use priority::runtime;
pub use registry::{STREAM_LOG, hide_locked_out_user};
pub use report::{Connection, Histogram, Stats};
pub use server::Server;
