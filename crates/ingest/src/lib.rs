//! The leader's job: turning Postgres changes into entries of the replicated log.
#![allow(unused, clippy::todo)]

mod index;
mod log;
mod options;
mod request;
mod status;

use std::sync::Arc;
use std::time::Duration;

use tokio_util::sync::CancellationToken;

pub use index::{IndexError, IndexStats, RowIndex};
pub use log::{Deposed, Log};
pub use options::Options;
pub use request::*;
pub use status::{CopyStatus, Counters, DeployStatus, Phase, Status};

/// Checks the source, and the tables and columns that `plan` reads from it.
pub async fn validate(
    options: &Options,
    plan: &bucketsync_rules::Plan,
) -> bucketsync_source::Result<Vec<bucketsync_source::Finding>> {
    todo!()
}

/// Ingests for one term of leadership, on threads of its own.
///
/// The future resolves when `cancel` fires, the log refuses an entry, or the row index fails. Faults of
/// the source are retried for ever, and shown in [`Handle::status`].
pub fn run(
    options: Options,
    log: Arc<dyn Log>,
    index: Arc<RowIndex>,
    cancel: CancellationToken,
) -> (Handle, impl Future<Output = Result<(), IndexError>> + Send + 'static) {
    (Handle {}, async { todo!() })
}

/// Cheap to clone. Once the term is over, it refuses every request.
#[derive(Clone)]
pub struct Handle {}

impl Handle {
    /// The caller sets the time limit: dropping the future abandons the request.
    pub async fn request(&self, request: Request) -> Result<Reply, Refusal> {
        todo!()
    }

    pub fn status(&self) -> Status {
        todo!()
    }
}
