//! Whether this node is itself fit to serve.

pub mod absence;
pub mod disk;
pub mod probe;
pub mod watchdog;
