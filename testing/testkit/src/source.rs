//! What a cluster needs to know of a database server.

use serde_json::Value;

pub trait Source {
    /// For a client that may do anything.
    fn url(&self) -> String;

    /// Its entry in `replication.connections`.
    fn connection(&self) -> Value;
}
