//! What the rest of a node gives ingest, asks of it and learns from it.

pub mod finding;
pub mod log;
pub mod options;
pub mod problem;
pub mod refusal;
pub mod request;
pub mod sources;
pub mod status;
