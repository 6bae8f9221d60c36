//! The last that is known of each device: one sorted file, and the sightings that have come since it was written.
//!
//! Sightings of a device [merge](Device::merge), so they may come late, twice or from another voter's list. None of it is
//! in the replicated log, and a crash loses those that were not saved.

mod device;
mod list;
mod table;

pub use device::{Device, SentCheckpoint};
pub use list::{DeviceList, Limits, Page, Query};
pub use table::is_own_file;
