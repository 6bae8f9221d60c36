//! Reads buckets for tablets.
//!
//! A reader leaves out every op that its checkpoint has made useless, whether or not compaction has got to
//! it. What a tablet downloads is therefore the same on every node, and compaction only saves disk and time.

mod cursor;
mod kill_sets;
mod kills;
mod line;
mod log;
mod past;
mod position;
mod prefetch;
mod query;

pub use cursor::{Cursor, Step};
pub(crate) use kill_sets::KillSets;
pub use line::DataLine;
pub(crate) use past::PastHeads;
pub use position::TabletPosition;
pub use prefetch::Prefetched;
pub use query::PastChecksum;

/// About 200 rows of 300 bytes. A stock client pays a millisecond for each line, and a tablet that is cut
/// off downloads the line again.
pub const LINE_BYTES: usize = 64 << 10;
