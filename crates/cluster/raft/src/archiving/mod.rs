//! Keeps the archive up while this node leads, and fills the node from it before a cold start. `bucketsync_archive` has the
//! layout, and the rules of who may do either.

mod fill;
pub mod imager;
pub mod lookout;
mod rehearsal;
mod reset;
pub mod restore;
pub mod seen;
mod status;
pub mod upload;

pub use rehearsal::{Rehearsal, rehearse_restore, rehearse_restore_on};
pub use status::ArchiveStatus;

/// Where a cluster is archived.
#[derive(Clone)]
pub struct Archiving {
    pub archive: bucketsync_archive::Archive,
    /// The source, as the settings name it. It tells a clone of a deployment from the original.
    pub source_address: String,
    /// An image of this size is used while it is still arriving. A smaller one is checked whole first.
    pub on_demand_from_bytes: u64,
}
