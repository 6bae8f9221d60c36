//! Which sync configs are deployed, which were, and where each came from.

pub mod deployed;
pub mod files;
pub mod history;
pub mod meaning;
