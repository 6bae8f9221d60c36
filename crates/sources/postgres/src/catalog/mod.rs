//! Reads what a publication streams from the catalog, with no lock on any table of the application's.

mod dead_rows;
mod describe;
mod former_rows;
mod hierarchy;
mod lost_defaults;
mod named_objects;
mod passing_entries;
mod passing_tables;
mod probe;
mod role_version;
mod rows;
mod types;
mod unsettled;
mod writers;

pub use self::describe::CatalogReader;
pub use self::probe::CatalogProbe;
pub(crate) use self::role_version::RoleVersion;
