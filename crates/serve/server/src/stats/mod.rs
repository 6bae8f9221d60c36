//! What the server counts, and how operators see it.

pub mod metrics;
pub mod report;
