//! What a node tells operators and lets them do: `/admin/*`, `/metrics` and the status page.
//!
//! The request and reply types here are also the ones that the command line sends and reads.

mod access;
mod agreement;
mod deploy;
pub mod erase;
pub mod explain;
mod figures;
mod history;
mod language;
mod metrics;
mod ports;
mod routes;
mod status;
mod strays;
mod verify;

pub use agreement::hand_over_if_misconfigured;
pub use deploy::{DeployRequest, sample_tablets};
pub use history::{Sample, SampleHistory, record_history};
pub use language::check_language;
pub use ports::{serve_admin, serve_metrics};
pub use routes::{ChecksumQuery, ChecksumReply, CompactRequest, Problem, Switch, VotersChange, routes};
pub use status::{Biggest, Report, Status};
pub use strays::find_strays;
pub use verify::{Verdict, VerifyRequest, audit};
