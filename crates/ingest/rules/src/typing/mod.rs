//! Works out the type of each part of an expression, and from those types what each operator means.
//!
//! A config is compiled with no source at hand, so its operators start out as SQLite's. [`Typed::new`] gives every part its type in
//! the source, and looks each call up in one closed [table]. A row of that table names the operator which computes what the
//! source does. A call that has no row is refused. Two readers share the result, and so cannot disagree:
//!
//! - [`Typed::lowered`] writes the chosen operators into an expression that is evaluated on a row.
//! - [`Typed::flaws`] lists the calls that would depart from the source, for the review.
//!
//! Nodes evaluate what spans several rows or a request, and they know no column's type. So there the table has only the rows that
//! need no other operator, and those for claims, which [`heeding_claims`] applies.
//!
//! This module knows nothing of queries or plans. Its caller says what type each leaf has.

mod bson;
mod claims;
mod flaws;
mod letters;
mod lower;
mod storage;
mod table;
mod tree;
mod types;

pub use claims::heeding_claims;
pub use flaws::Purpose;
pub use lower::{as_synced, member_text, with_flag};
pub use table::{Flaw, Tie};
pub use tree::{Leaves, Typed};
pub use types::{BLOB, Database, INTEGER, NULL, NUMBER, Origin, Place, REAL, Sql, TEXT, Type};
