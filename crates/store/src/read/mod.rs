//! Reads buckets for tablets.

mod cursor;
mod kills;
mod line;
mod position;
mod query;
mod view;

pub use cursor::{Cursor, Step};
pub(crate) use kills::Kills;
pub use line::{Line, SentOp};
pub use position::Position;
pub use query::PastChecksum;
pub(crate) use view::adjoin;

/// About 200 rows of 300 bytes. A stock client pays a millisecond for each line, and a tablet that is cut
/// off downloads the line again.
pub const LINE_BYTES: usize = 64 << 10;
