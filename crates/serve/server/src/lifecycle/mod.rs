//! Whether this node serves, and how it stops.

pub mod availability;
pub mod drain;
pub mod heartbeat;
