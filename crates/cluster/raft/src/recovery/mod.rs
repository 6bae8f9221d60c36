//! The way back into the cluster after a restart. `bucketsync_recovery` decides, and these modules act.

pub mod cold_start;
pub mod discovery;
pub mod rejoin;
mod witness_polling;
