//! Raft among the voters: votes, appends and read barriers, and the phase that says whether this node takes part.

mod adapter;
pub mod barrier;
pub mod election;
mod election_timeout;
pub mod leader;
pub mod phase;
pub mod voter;
