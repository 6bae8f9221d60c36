//! The client port.
#![allow(clippy::todo, unused_variables)]

mod backend;
mod options;
mod report;

use std::sync::Arc;
use std::time::Duration;

pub use backend::{Backend, Unavailable};
pub use options::{AuthOptions, InvalidOptions, Limits, Options, Timeouts, TlsOptions};
pub use report::{Connection, Histogram, Stats};

/// Cloning gives another handle to the same server.
#[derive(Clone)]
pub struct Server {}

impl Server {
    /// `Hub` is `bucketsync_stream::Hub`.
    pub fn new<Hub>(
        options: Options,
        hub: Arc<Hub>,
        backend: Arc<dyn Backend>,
    ) -> Result<Self, InvalidOptions> {
        todo!()
    }

    /// Accepts connections until the future is dropped. Requests that are not the protocol's go to `admin`.
    ///
    /// Thousands of its tasks wake at once, so give it a runtime that consensus does not share.
    pub async fn serve(&self, listener: tokio::net::TcpListener, admin: axum::Router) -> std::io::Result<()> {
        todo!()
    }

    /// Fails the readiness probe, refuses new streams, and ends the open ones evenly over `period`.
    /// Returns when none is left. There is no way back.
    pub async fn drain(&self, period: Duration) {
        todo!()
    }

    pub fn stats(&self) -> Stats {
        todo!()
    }

    /// A user's open and recently ended streams on this node, newest first.
    pub fn connections(&self, user_id: &str) -> Vec<Connection> {
        todo!()
    }
}

/// Where a hosted Supabase project publishes its keys, given how its database is reached.
pub fn supabase_jwks_uri(database_host: &str, database_user: &str) -> Option<String> {
    todo!()
}

/// Signs a token for `user_id` with the first shared secret in `auth`. `claims` are added to it.
pub fn development_token(
    auth: &AuthOptions,
    user_id: &str,
    lifetime: Duration,
    claims: serde_json::Map<String, serde_json::Value>,
) -> Result<String, InvalidOptions> {
    todo!()
}

impl AuthOptions {
    /// Checks the keys, URLs and ranges as [`Server::new`] does, without fetching anything.
    pub fn check(&self) -> Result<(), InvalidOptions> {
        todo!()
    }
}
