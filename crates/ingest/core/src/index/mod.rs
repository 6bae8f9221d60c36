//! What ingest keeps in the row index, and how it reads that back.

pub mod json;
pub mod known_puts;
pub mod marks;
pub mod overlay;
pub mod progress;
pub mod record;
pub mod tenancy;
