//! What every admin route takes and returns.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bucketsync_ingest::{self as ingest, Refusal, Reply};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::node::{Node, OTHER_VERSION};

const INGEST_LIMIT: Duration = Duration::from_secs(90);

pub type Shared = State<Arc<Node>>;
pub type Answer<T> = Result<Json<T>, Refused>;

/// The body of a refusal.
#[derive(Serialize, Deserialize)]
pub struct Problem {
    pub error: String,
}

pub struct Refused(pub(super) StatusCode, pub(super) String);

impl Refused {
    pub fn invalid(why: impl ToString) -> Self {
        Self(StatusCode::BAD_REQUEST, why.to_string())
    }

    pub fn unavailable(why: impl ToString) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, why.to_string())
    }

    pub fn unexpected_reply() -> Self {
        Self(StatusCode::BAD_GATEWAY, "the leader answered another question".into())
    }
}

impl From<Refusal> for Refused {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Invalid(why) => Self::invalid(why),
            other => Self::unavailable(other),
        }
    }
}

impl IntoResponse for Refused {
    fn into_response(self) -> Response {
        (self.0, Json(Problem { error: self.1 })).into_response()
    }
}

/// Asks the leader's ingest, with a time limit. Use it for requests that are quick unless the source hangs.
pub async fn ask_ingest(node: &Node, request: ingest::Request) -> Result<Reply, Refused> {
    let late =
        |_| Refused::unavailable("the leader did not answer in time; `status` shows how the source is");
    match timeout(INGEST_LIMIT, node.ingest.request(request)).await.map_err(late)? {
        Err(ingest::Refusal::Invalid(why)) if why == OTHER_VERSION => Err(Refused::invalid(format!(
            "{why}, and the leader does not know this form of the command; finish the upgrade first"
        ))),
        reply => Ok(reply?),
    }
}
