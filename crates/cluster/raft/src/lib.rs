//! A replicated log, generic over the state that it is applied to.
//!
//! Voters agree on the log with Raft. Read replicas pull what is committed from any peer. Every node
//! applies the log to its own [`Machine`], and is filled from a peer's machine when the log cannot
//! bring it up to date.
//!
//! A node cannot tell whether its disk was rolled back, so after a restart it stays outside Raft until it is
//! admitted. `bucketsync_recovery` decides how, and this crate carries those decisions out.
//!
//! Each module owns its state, and uses only those in the rows below its own.
//!
//! | Modules | Job |
//! | --- | --- |
//! | `cluster` | The handle that the rest of the node holds |
//! | `start` | Puts the parts together |
//! | `supervisor`, `service` | Moves the node between phases, and answers peers |
//! | `recovery`, `replica`, `health` | Rejoins after a restart, follows as a read replica, and checks that the node keeps up |
//! | `membership` | Reports, surveys, gossip and changes of voters |
//! | `feeding`, `copying`, `archiving` | Moves entries outside Raft, and whole machines, to and from peers and object storage |
//! | `retention` | Trims the log and its backlog |
//! | `consensus` | Raft, elections and read barriers |
//! | `storage` | The log and the machine together |
//! | `peer`, `identity`, `witness`, `tasks` and the rest | Messages, this node's name, the record in the source, and plain types |

mod archiving;
mod cluster;
mod consensus;
mod copying;
mod error;
mod feeding;
mod health;
pub mod host;
mod identity;
mod leases;
mod machine;
mod membership;
mod options;
mod peer;
mod recovery;
mod replica;
mod retention;
mod service;
mod start;
mod status;
mod storage;
mod supervisor;
mod tasks;
mod types;
mod witness;
mod zone;

pub use archiving::{ArchiveStatus, Archiving, Rehearsal, rehearse_restore, rehearse_restore_on};
pub use bucketsync_archive::Archive;
use bucketsync_log::{self as log, packed};
pub use bucketsync_recovery::{AdmissionPoint, Owner, WitnessRole};
pub use bucketsync_transfer::Export;
pub use cluster::Cluster;
pub use consensus::leader::Leader;
pub use error::{Error, Failure};
pub use host::may_outlast_erasure;
pub use machine::{Entry, MAX_ENTRY_BYTES, Machine};
pub use membership::gossip::{Load, MAX_LOAD_BYTES};
pub use options::{Options, Peering, Tuning};
pub use peer::revision::REVISION;
pub use service::Handler;
pub use status::{FillStatus, Member, NodeStatus, Role};
pub use witness::{MemoryWitness, Witness};
pub use zone::Zone;
