//! Whether this node is itself fit to serve.

pub mod probe;
pub mod watchdog;
