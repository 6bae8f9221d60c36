//! Compares tables with a snapshot of the source, while the stream goes on.
//!
//! A *reconciliation* takes an ordinary snapshot, which says which streamed commits it holds.
//! Once the stream has passed all of those, each table is read, and each row is compared with its record. Records
//! whose rows were not seen are removed last.
//!
//! The stream notes the rows that are written by commits which the snapshot does not hold, and the copy leaves those
//! alone. So when a table is done it is right as of the stream's position, wherever that is by then.
//!
//! The stream may lack a large value that an update left out, or know only that a row has changed. Such a row is *incomplete* until
//! a small reconciliation of its own has fetched it by key.
//!
//! Reconciliations live only in memory. What lasts is each table's [`PendingCopy`](crate::table::PendingCopy), which is cleared when the
//! table is done. A reconciliation that is cut short is simply run again, and finds fewer differences.
//!
//! | File | Job |
//! | --- | --- |
//! | `copies` | The reconciliations under way, and what they ask of the stream |
//! | `changes` | How each of them learns of every change that its snapshot lacks |
//! | `schedule` | Starts reconciliations, and takes tables out of them |
//! | `reconciliation`, `touched` | One reconciliation's state |
//! | `step`, `steps` | What its reader in the driver sends, and how that is applied |
//! | `incomplete`, `refetch` | Rows that lack a value, and how they get it |
//! | `migration` | When a table of release 0.4.1 is put in key order |
//! | `renewal` | How a copy goes on under a later snapshot |
//! | `precedence` | When the stream waits for a copy that it keeps starting again |
//! | `tenants` | A reconciliation of the tenants that move to this source |
//! | `trace` | When a repair may be shown |
//! | `verify`, `sums` | A reconciliation that only reports, and how it spares a large table the lookups |
//! | `audit` | How such a reconciliation checks links, groups and totals |

mod audit;
mod changes;
mod copies;
mod incomplete;
mod migration;
mod precedence;
mod presumed_key;
mod reconciliation;
mod refetch;
mod renewal;
mod schedule;
mod step;
mod steps;
mod sums;
mod tenants;
mod touched;
mod trace;
mod verify;

pub use audit::{Audit, Audited};
pub use copies::Copies;
pub use step::{Job, Keys, Readable, ReconciliationId, Start, Step, TableStep};
pub use sums::{RecordScan, Sums, Tally};
pub use touched::Write;

pub use self::presumed_key::ask_for_presumed_key;
pub use self::schedule::watch_transient_objects;
