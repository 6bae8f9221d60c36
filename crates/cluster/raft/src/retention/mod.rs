//! How much of the log is kept, by size and by age.

pub mod age;
pub mod backlog;
pub mod trim;
