//! The one place that decides whether a peer is alive. Other modules bring it evidence, and act on its verdicts.
//! A wrong verdict costs time, and never safety.
//!
//! | Question | Answered by |
//! | --- | --- |
//! | Is that peer alive, and how long should it be waited for? | [`FailureDetector`] |
//! | Does this voter still have a leader or, as leader, a majority? | [`LeaderWatch`] |
//! | Should this connection be given up? | `ConnectionWatch` |
//!
//! Every limit grows with the peer's recent lateness, and leaves out the time in which this node was itself paused.

mod connection;
mod leader;
mod pauses;
mod peers;
mod timing;

pub(crate) use connection::ConnectionWatch;
pub use leader::{Heartbeat, LeaderWatch};
pub use peers::FailureDetector;
pub use timing::{QUORUM_TIMEOUT, SUSPICION};
