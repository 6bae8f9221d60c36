//! What a reconciliation's reader sends to the pipeline, and what it is told to read.

use std::sync::Arc;

use bucketsync_disk::Class;
use bucketsync_row_index::{Key, TableId};
use bucketsync_source_api::{Contents, Position, RowScope, Table, Tuple, WhenAwaited};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use super::{Audit, Audited, RecordScan, Sums, Tally};
use crate::rows::layout::Layout;
use crate::rows::prepare::Rows;
use crate::stop::{Result, Stop};

pub type ReconciliationId = u64;
/// In order. Reading them may block.
pub type Keys = Box<dyn Iterator<Item = Result<Key>> + Send>;

/// Asks the driver for a reader, which then sends [`Step`]s under this id.
pub struct Start {
    pub id: ReconciliationId,
    pub connections: usize,
    pub when_awaited: WhenAwaited,
}

pub type Jobs = (Vec<Job>, Vec<(TableId, RecordScan)>, Option<Audit>);

/// What a reader sends, in this order. The reader ends if a sender in a step is dropped.
pub enum Step {
    /// Whether the reader has, or is going to have, the snapshot's rows or keys in scratch files. It may come at any time.
    /// No file is written until it is answered.
    Scratch(bool, oneshot::Sender<()>),
    /// The reader is ready to take its snapshot. Answer once the stream waits.
    Connected(oneshot::Sender<()>),
    /// The snapshot is taken. Answer once the row index holds every commit in it, with a scan for each job that has [`Job::sums`].
    Snapshot {
        contents: Arc<dyn Contents>,
        end: Option<Position>,
        arrival: oneshot::Sender<Jobs>,
    },
    Estimated {
        rows: u64,
    },
    /// The source has put a later snapshot in its place. To be answered once the stream has passed `end`.
    Renewed {
        end: Position,
        arrival: oneshot::Sender<()>,
    },
    Table(TableId, TableStep),
    Failed(Stop),
}

pub enum TableStep {
    /// The keys to which records of a migrating table are to be moved. All come before any row.
    Moves(Vec<Key>),
    Rows(Rows),
    /// How many more rows a worker has found to be as their records say.
    Unchanged(u64),
    /// What the rows that a verification has summed add to its report.
    Summed(Tally),
    /// What a verification's audit has read. It comes under the first table, before that is read.
    Audited(Vec<Audited>),
    /// Rows that were asked for by key.
    Fetched(Vec<Tuple>),
    /// Keys of which the snapshot has another number of rows than the record says, and that number.
    Recounts(Vec<(Key, u32)>),
    /// All recounts are sent. Answer with the keys whose counts the stream has changed meanwhile, in order.
    Recounted(oneshot::Sender<Keys>),
    /// How many rows the snapshot has of each of those.
    Counts(Vec<(Key, u32)>),
    Read,
    Failed(Stop),
}

/// What to read of a table, and the layout of the rows that come.
#[derive(Clone)]
pub struct Readable {
    pub description: Arc<Table>,
    pub layout: Arc<Layout>,
    pub extent: RowScope,
}

pub struct Job {
    pub table: TableId,
    /// A table that has left the source has nothing to read.
    pub readable: Option<Readable>,
    /// Whether identical rows have to be counted.
    pub is_counted: bool,
    /// Whether unchanged rows have to be sent too.
    pub wants_every_row: bool,
    pub sums: Option<Arc<Sums>>,
    /// Background, unless the stream waits for these rows or no tablet is served without them.
    pub class: Class,
    pub withdrawn: CancellationToken,
}
