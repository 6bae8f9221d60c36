//! Sends committed entries to the read replicas that pull them. `replica` is the other end.

mod batching;
pub mod feeder;
