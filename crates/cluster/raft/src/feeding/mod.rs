//! Committed entries that travel outside Raft: to read replicas, and to a voter that is far behind.

mod batching;
pub mod catch_up;
pub mod feeder;
