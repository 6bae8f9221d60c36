//! Every way that a request can be turned down, in the protocol's words.

use std::borrow::Cow;
use std::fmt;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde_json::json;

use crate::{Unavailable, WriteRefusal};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    TokenMissing,
    TokenMalformed,
    KeyUnknown,
    SignatureWrong,
    ClaimInvalid,
    TokenExpired,
    TokenRevoked,
    Revoked,
    LifetimeTooLong,
    AudienceWrong,
    JwksUnavailable,
    BadRequest,
    NotFound,
    TooSlow,
    TooLarge,
    Overloaded,
    OverQuota,
    NotReady,
    TooManyBuckets,
    Failed,
}

impl Reason {
    /// Its HTTP status, its error code, and its name in statistics.
    const fn facts(self) -> (u16, &'static str, &'static str) {
        match self {
            Self::TokenMissing => (401, "PSYNC_S2106", "token_missing"),
            Self::TokenMalformed => (401, "PSYNC_S2101", "token_malformed"),
            Self::KeyUnknown => (401, "PSYNC_S2101", "key_unknown"),
            Self::SignatureWrong => (401, "PSYNC_S2101", "signature_wrong"),
            Self::ClaimInvalid => (401, "PSYNC_S2101", "claim_invalid"),
            Self::TokenExpired => (401, "PSYNC_S2103", "token_expired"),
            Self::TokenRevoked => (401, "PSYNC_S2101", "token_revoked"),
            Self::Revoked => (403, "PSYNC_S2001", "revoked"),
            Self::LifetimeTooLong => (401, "PSYNC_S2104", "lifetime_too_long"),
            Self::AudienceWrong => (401, "PSYNC_S2105", "audience_wrong"),
            Self::JwksUnavailable => (401, "PSYNC_S2204", "jwks_unavailable"),
            Self::BadRequest => (400, "PSYNC_S2001", "bad_request"),
            Self::NotFound => (404, "PSYNC_S2002", "not_found"),
            Self::TooSlow => (408, "PSYNC_S2001", "request_too_slow"),
            Self::TooLarge => (413, "PSYNC_S2001", "request_too_large"),
            Self::Overloaded => (429, "PSYNC_S2304", "overloaded"),
            Self::OverQuota => (429, "PSYNC_S2304", "over_quota"),
            Self::NotReady => (503, "PSYNC_S2003", "not_ready"),
            Self::TooManyBuckets => (500, "PSYNC_S2305", "too_many_buckets"),
            Self::Failed => (500, "PSYNC_S2001", "failed"),
        }
    }

    pub const fn name(self) -> &'static str {
        self.facts().2
    }

    pub const fn is_about_token(self) -> bool {
        self.facts().0 == 401
    }

    pub fn because(self, description: impl Into<Cow<'static, str>>) -> Refusal {
        Refusal { reason: self, description: description.into() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub reason: Reason,
    /// Sent to the client, so it holds nothing secret.
    pub description: Cow<'static, str>,
}

impl From<Unavailable> for Refusal {
    fn from(Unavailable(why): Unavailable) -> Self {
        Reason::NotReady.because(why)
    }
}

impl From<WriteRefusal> for Refusal {
    fn from(refusal: WriteRefusal) -> Self {
        match refusal {
            WriteRefusal::Unavailable(why) => why.into(),
            WriteRefusal::Invalid(why) => Reason::BadRequest.because(why),
            WriteRefusal::OverQuota(why) => Reason::OverQuota.because(why),
        }
    }
}

impl From<bucketsync_stream::Error> for Refusal {
    fn from(error: bucketsync_stream::Error) -> Self {
        use bucketsync_stream::Error;
        match error {
            Error::NoConfig | Error::Rewound | Error::Held | Error::Overtaken => {
                Reason::NotReady.because(error.to_string())
            }
            Error::Limit(limit) if limit.is_about_size() => Reason::TooLarge.because(limit.to_string()),
            Error::Limit(_) => Reason::TooManyBuckets.because(error.to_string()),
            Error::Store(error) if error.is_unfilled() => {
                Reason::NotReady.because("this node cannot fetch the data that it still lacks")
            }
            // These name files and quote the config, which is for the operator to see.
            Error::BadConfig(_) | Error::Store(_) => {
                tracing::error!("a stream failed: {error}");
                Reason::Failed.because("This node could not serve the stream; its log says why")
            }
        }
    }
}

/// The text of an RSocket error. Clients look for the code in it to decide whether to drop their token.
impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{}] {}", self.reason.facts().1, self.description)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let (status, code, _) = self.reason.facts();
        let name = if self.reason.is_about_token() { "AuthorizationError" } else { "ServiceError" };
        let error = json!({"code": code, "status": status, "description": self.description, "name": name});
        let status = StatusCode::from_u16(status).expect("the table holds real statuses");
        (status, Json(json!({"error": error}))).into_response()
    }
}

/// The start of a client's text, for a message or a record that must stay small.
pub fn excerpt(text: &str) -> &str {
    &text[..text.floor_char_boundary(200)]
}

#[cfg(test)]
mod tests {
    use bucketsync_store::{Error, Failure};

    use super::*;

    #[test]
    fn a_read_that_waited_for_a_lost_peer_is_refused_as_not_ready_and_any_other_as_a_failure() {
        let read = |source| Error::Io { path: "run-1".into(), source };
        let status = |error| Refusal::from(bucketsync_stream::Error::Store(error)).into_response().status();
        let abandoned = std::io::Error::other(bucketsync_disk::Unfilled);
        for unfilled in [read(abandoned), Error::Stopped(Failure::Unfilled)] {
            assert_eq!(status(unfilled), StatusCode::SERVICE_UNAVAILABLE);
        }
        assert_eq!(status(read(std::io::Error::other("no such device"))), StatusCode::INTERNAL_SERVER_ERROR);
    }
}
