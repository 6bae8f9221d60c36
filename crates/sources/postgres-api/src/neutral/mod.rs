//! Postgres behind the traits that every source has.

mod snapshot;
mod stream;
mod table;

pub use self::snapshot::Snapshots;
pub use self::stream::Changes;
pub use self::table::{TextDecoder, class_of};
