//! The write checkpoints that the server must supply by itself, beside those that it merely passes to the leader.

pub mod enrollment;
pub mod repeated_request;
