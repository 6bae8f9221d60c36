//! What a deploy asks of a compiled plan: whether to refuse it, what to seal, each source's part, and how it differs from another.

pub mod access;
mod edit;
mod hidden;
mod matches;
mod nulls;
mod sources;
pub mod upgrade;
mod verdict;
