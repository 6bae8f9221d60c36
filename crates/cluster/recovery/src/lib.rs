//! The decisions by which restarted voters rejoin Raft, or start it again. Nothing here does I/O or reads a clock.
//!
//! Raft assumes that a disk keeps what it has synced. A restored snapshot breaks that, and the node cannot tell.
//! So after every restart a voter is *recovering*: it neither votes nor stores entries. There are two ways back.
//!
//! - **Admission.** A leader commits a new entry without the voter's help, and that entry becomes the voter's
//!   [`AdmissionPoint`]. This is the recovery protocol of Viewstamped Replication (Liskov and Cowling, 2012), with a
//!   committed entry in place of a quorum of replies.
//! - **Cold start.** With no leader, a majority of recovering voters begin a new *incarnation*, which is a new Raft
//!   group, from the most advanced of their logs. This follows Zab's discovery phase (Junqueira, Reed and Serafini,
//!   2011), whose epochs are our *generations*. A disk may also have forgotten who the voters are, so a *witness*
//!   outside the cluster records them, like the configuration master of Vertical Paxos (Lamport, Malkhi and Zhou, 2009).
//!
//! | Who asks | Function |
//! | --- | --- |
//! | A recovering node | [`next_step`], [`Candidacy`] |
//! | A voter that hears from no leader | [`should_leave`] |
//! | A leader | [`review_record`], [`review_callers`] |
//! | A node that joins an incarnation | [`Lineage::fork`] |
//!
//! While the witness keeps its record, `tests/model` checks that:
//!
//! - once an incarnation has had a leader, no earlier one commits anything;
//! - within an incarnation Raft's guarantees hold, whatever the disks forget;
//! - a cold start loses a committed entry only if a disk that took part in it had lost data.
//!
//! A disk that is known to have lost data makes a cold start wait for every voter: see `evidence`.
//!
//! Timers only choose among steps that are all safe.

mod admission;
mod allegiance;
mod branches;
mod candidacy;
mod cold_start;
mod evidence;
mod leader;
mod lineage;
mod log_id;
mod membership;
mod obstacle;
mod owner;
mod report;
mod step;

pub use admission::{Admission, AdmissionPoint, Invitation};
pub use candidacy::Candidacy;
pub use cold_start::{ColdStart, Opening};
pub use evidence::Marks;
pub use leader::{Review, Unreachable, WitnessRole, may_take_over, review_callers, review_record};
pub use lineage::{Fork, Lineage, Rank};
pub use log_id::{LogId, end_after};
pub use membership::{LOCAL, Membership, Name};
pub use obstacle::Obstacle;
pub use owner::Owner;
pub use report::{Report, State, Survey};
pub use step::{GRACE, Refusal, Step, View, check_forced_start, next_step, should_leave};
