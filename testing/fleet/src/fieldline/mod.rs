//! Fieldline, a utility-inspection company: its tables, its data and the writes of its working day.

mod database;
mod grants;
mod keys;
mod layout;
mod load;
mod plan;
mod record;
mod schema;
mod writer;

#[cfg(target_os = "linux")]
pub(crate) use self::record::Content;
pub use database::Database;
pub use grants::{Listing, Rules};
pub use keys::{loaded_row, technician_id};
pub use layout::{CREW_SIZE, Focus, Layout, Mix, Shape, Table};
pub use record::Stamps;
pub use schema::expected_rows;
pub use writer::{Pace, Stretch, Writer, Written};
