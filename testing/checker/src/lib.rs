//! An independent check of the service's promises.
//!
//! A [`Recorder`] writes to a source, plays tablets, and keeps a [record] of both. [`judge()`] then holds
//! that record against each [`Promise`]. Neither shares code with the server, and both need only URLs, so the
//! nodes may be anywhere. A [`Rig`] runs them against local processes, and inflicts [`Fault`]s.

mod device;
mod judge;
pub mod migration;
pub mod protocol;
pub mod record;
mod recorder;
mod rig;
pub mod shapes;
pub mod shards;
pub mod source;

pub use judge::{Period, Promise, Verdict, Violation, judge, judge_file};
pub use recorder::{Permit, Recorder, Target, Workload};
pub use rig::{ArchiveFault, Damage, DiskTrouble, Fault, Part, Rig, Server, Setup, Shim, Victims};
