//! The files of a store.
//!
//! | File | Holds |
//! | --- | --- |
//! | `run-N` | A sorted [run](run), or a segment of one: a [record](record) for each of some buckets of one lane |
//! | `dictionary-N` | What the rows' compression refers to |
//! | `placement-N` | Which buckets are grouped together |
//! | `root` | The log index that the rest is as of, and which files count |
//!
//! All but `root` are written once. Replacing `root` is the one step that commits, and whatever it does not lead to is
//! deleted on opening.

pub mod block;
pub mod files;
pub mod find;
pub mod footer;
pub mod head_index;
pub mod page;
pub mod page_builder;
pub mod record;
pub mod root;
pub mod run;
pub mod scan;
pub mod segment;
pub mod segment_writer;

#[cfg(test)]
mod tests;
