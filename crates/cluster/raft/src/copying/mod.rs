//! Fills one node's machine with the files of another's. `bucketsync_transfer` moves them, and resumes after a cut.

mod backoff;
mod export;
mod import;
mod progress;

pub use export::{Exporter, MAX_COPIES, end_of_offer};
pub use import::{Fetched, Importer};
