//! What the source's tables mean for the rows that we hold, whatever the source. Nothing here does I/O.
//!
//! [`names`] finds what queries name and the source lacks, `faults` what a deploy would refuse, `renames` remembers what
//! columns were called, [`masks`] limits `*`, [`ids`] fixes its ids, and [`Review`] puts it all into the [`SchemaState`] and the tables. Whether a
//! changed description changes rows is for the source's own [`Judge`] to say.

mod faults;
pub mod fits;
mod identities;
pub mod ids;
pub mod masks;
pub mod names;
mod renames;
mod review;
mod served;
mod source;
pub mod source_tables;
mod state;
pub mod tables;

pub use review::{Judge, Review};
pub use served::ServedTables;
pub use source::{Excluded, Schemas, SourceSchema, UNQUALIFIED};
pub use state::{SchemaState, SeenRenames, TransientHold};
