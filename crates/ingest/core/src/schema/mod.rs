//! What a change to the source's schema means for the rows that we hold. Nothing here does I/O.
//!
//! Most DDL puts nothing in the stream, so there are two witnesses, and a change counts as harmless only if both agree.
//!
//! | Witness | Shows | Judged in |
//! | --- | --- | --- |
//! | The catalog's rows, with their versions | what a table is now, and that it was touched meanwhile | [`drift`], [`columns`] |
//! | The stream's relation messages and values | the shapes in which it was written | [`shape`], `Evolution` |
//!
//! The catalog is read ahead of the stream, so a question that it leaves open is noted in the table's [`Evolution`](crate::table::Evolution)
//! until the stream has caught up. [`names`] finds what queries name and the source lacks, [`faults`] what a
//! deploy would refuse, [`renames`] remembers what
//! columns were called, [`masks`] limits `*`, [`transient`] covers tables that neither witness shows, a [`Changeover`](crate::table::Changeover) covers writes that were
//! open during a change, and [`Review`] puts it all into the [`SchemaState`] and the tables.

mod columns;
mod drift;
mod faults;
pub mod masks;
pub mod names;
pub mod partition_names;
mod renames;
mod review;
mod served;
pub mod shape;
pub mod source_tables;
mod state;
mod successors;
pub mod tables;
mod transient;

pub use review::Review;
pub use served::ServedTables;
pub use state::SchemaState;
pub use transient::has_open_names;
