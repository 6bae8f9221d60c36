//! What a node tells operators and lets them do: `/admin/*`, `/metrics` and the status page.
//!
//! The request and reply types here are also the ones that the command line sends and reads.

mod access;
mod agreement;
mod answers;
pub mod archive;
mod deploy;
pub mod devices;
pub mod erase;
pub mod explain;
mod figures;
mod handler;
mod history;
mod metrics;
mod ports;
mod routes;
mod service;
mod status;
mod strays;
mod verify;
mod zones;

pub use deploy::DeployRequest;
pub use handler::Problem;
pub use routes::{ChecksumQuery, ChecksumReply, CompactRequest, Switch, VotersChange};
pub use service::AdminService;
pub use status::{Report, Status};
pub use verify::{Verdict, VerifyRequest};
