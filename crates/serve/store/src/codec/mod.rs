//! Compresses each row by itself, so that a merge copies rows without decoding them, and a reader decodes only those
//! that it sends.
//!
//! Rows of one query share a [`Shape`]: their table and the text between their values. The [`Dictionary`] stores that
//! once, and a row keeps only its [values](value).
//!
//! ```text
//! 0         | the row as the log has it
//! shape + 1 | id | subkey | each value
//! ```
//!
//! The leader packs the rows of a large log entry, and adds an [`Excerpt`] of its dictionary. Each store adds that to its
//! own, and then only changes the shape's number.

mod compressor;
mod decoder;
mod dictionary;
mod encoder;
mod entry;
mod excerpt;
mod long_text;
mod packer;
mod shape;
mod symbols;
mod value;

pub(crate) use decoder::SLACK;
pub(crate) use dictionary::{Dictionary, Usage};
pub(crate) use entry::EntryPackers;
pub(crate) use excerpt::{Excerpt, Renumbering};
pub(crate) use packer::Packer;
pub(crate) use value::{BucketContext, pack_parameters, unpack_parameters};

#[cfg(test)]
mod tests;
