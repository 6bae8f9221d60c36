//! One tablet's sync stream, as a state machine with no socket.
//!
//! A [`Session`] works in rounds. A round aims at the newest checkpoint, announces it, sends each bucket's
//! missing ops in priority order, and completes. Between rounds a session holds positions and no data, so
//! a slow tablet costs no memory and simply skips the checkpoints that it was too slow for.
//!
//! A session that reads a [held](bucketsync_model::Holds) definition waits, and goes on from its positions when the hold
//! ends. Meanwhile only its timed grants end. So does one that reads a bucket in which the newest checkpoint has only a part of a commit.
//!
//! The caller must have passed the read barrier before it opens a session.

mod alarms;
mod allowance;
mod announcement;
mod bookmark;
mod buckets;
mod clock;
mod contents;
mod crowding;
mod cuts;
mod download;
mod error;
mod expiry;
mod explain;
mod following;
mod footprint;
mod grants;
mod hub;
mod line_batches;
mod lines;
mod long_line;
mod lookup;
mod provenance;
mod rivals;
mod round;
mod rules;
mod session;
mod soft_clear;
mod stats;
mod traffic;
mod waiters;
mod write_checkpoint;

pub use allowance::Allowance;
pub use clock::{clock_lead_seconds, note_source_time};
pub use contents::{Contents, Meaning};
pub use error::Error;
pub use explain::Grant;
pub use footprint::Footprint;
pub use hub::{Hub, Limits};
pub use provenance::History;
pub use session::{Progress, Session};
pub use soft_clear::SoftClearGuard;
pub use stats::Stats;
pub use traffic::StreamTraffic;
