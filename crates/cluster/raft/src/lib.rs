//! A replicated log, generic over the state that it is applied to.
//!
//! Voters agree on the log with Raft. Read replicas pull what is committed from any peer. Every node
//! applies the log to its own [`Machine`], and is filled from a peer's machine when the log cannot
//! bring it up to date.
//!
//! A node cannot tell whether its disk was rolled back, so after a restart it stays outside Raft until it is
//! admitted. `bucketsync_recovery` decides how, and this crate carries those decisions out.
//!
//! Each part owns its state, and uses only parts in the rows below its own. `start` puts them together.
//!
//! | Parts | Job |
//! | --- | --- |
//! | `cluster`, `service` | Requests from this process, and from peers |
//! | `supervisor` | Moves the node between phases |
//! | `leadership`, `election`, `replica`, `rejoin` | What a leader, a follower, a read replica and a recovering node do |
//! | `cold_start`, `investigation` | What a coordinator does, and what a node without a leader finds out |
//! | `succession`, `placement` | Their decisions: when to stand, and whom to copy or follow |
//! | `membership` | Changes of voters |
//! | `survey`, `report` | What other nodes say of themselves, and what this one says |
//! | `barrier`, `feed`, `pace`, `copy`, `trim`, `stall`, `gossip` | Reads, loads, and moving and dropping entries |
//! | `phase`, `voter`, `roster` | The present phase, the Raft instance of a voter, and whom it may talk to |
//! | `storage`, `apply` | The log and the machine |
//! | `identity`, `touch`, `witness`, `peer`, `raft` | Names, liveness and adapters |

mod age;
mod apply;
mod barrier;
mod cluster;
mod cold_start;
mod contact;
mod copy;
mod election;
mod error;
mod feed;
mod glances;
mod gossip;
mod holders;
pub mod host;
mod identity;
mod investigation;
mod leader;
mod leadership;
mod leases;
mod machine;
mod membership;
mod note;
mod options;
mod pace;
mod peer;
mod phase;
mod placement;
mod raft;
mod rejoin;
mod replica;
mod report;
mod roster;
mod service;
mod stall;
mod start;
mod status;
mod storage;
mod succession;
mod supervisor;
mod survey;
mod tasks;
mod touch;
mod trim;
mod voter;
mod witness;

use bucketsync_log::{self as log, packed};
pub use bucketsync_recovery::{AdmissionPoint, Owner, Standing};
pub use bucketsync_transfer::Export;
pub use cluster::Cluster;
pub use error::{Error, Failure};
pub use gossip::{Load, MAX_LOAD_BYTES};
pub use host::may_outlast_erasure;
pub use leader::Leader;
pub use machine::{Entry, MAX_ENTRY_BYTES, Machine};
pub use options::{Options, Peering, Tuning};
pub use service::Handler;
pub use status::{Member, NodeStatus, Role};
pub use witness::{MemoryWitness, Witness};
