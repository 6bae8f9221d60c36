//! Which releases may run in one cluster: this one, and the one before it.

use std::time::Duration;

use bucketsync_transport::CallError;

use super::message::{Call, Request};

/// Rises with each release. It is 0 for release 0.3.
pub const REVISION: u32 = 1;

/// For how long the verdict on a process is remembered.
pub const VERDICT_LIFETIME: Duration = Duration::from_secs(3600);

/// Releases up to 0.3 all leave out their revision. Of those, only 0.3 knows this request, which changes nothing.
pub fn probe() -> Request {
    Request::Replicas { forget: Vec::new() }
}

/// Goes by the words with which those releases answer a request that they do not know.
pub fn fails_probe(error: &CallError) -> bool {
    matches!(error, CallError::Failed(why) if why.contains("it cannot read the request"))
}

/// Only a node with a history makes these calls, and since release 0.3 it names that history.
pub fn is_from_too_old_a_release(call: &Call) -> bool {
    call.history.is_none()
        && matches!(call.request, Request::Raft(_) | Request::Pull(_) | Request::ReadPoint { .. })
}

pub fn too_old(name: &str) -> String {
    format!("{name} runs a release before 0.3, which cannot share a cluster with this one; upgrade it")
}
