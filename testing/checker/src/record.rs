//! The record of a run: one JSON object a line, compressed with zstd.
//!
//! The order of entries is real time. What the recorder sends is entered before it is sent, and what it receives is
//! entered afterwards. So an answer that precedes a request in the record came before that request was made.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::protocol::{Id, Position};
use crate::shapes::Shapes;
use crate::shards::Tenant;
use crate::source::{Change, State, Tick, User};

pub const VERSION: u32 = 3;

pub type TabletId = usize;
pub type AllowanceId = u64;

/// What a command or a fault may do, that would otherwise break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Allowance {
    /// History may be folded, so a tablet that is behind may have to download a bucket again.
    Fold,
    /// The nodes may lose the checkpoints from this tick on. A tablet that had one may have to download buckets again.
    Loss { from: Tick },
    /// A node may serve its own last checkpoint, without a majority.
    Stale,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// Since the run began, by a clock that does not jump.
    pub seconds: f64,
    pub event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Began {
        version: u32,
        unix_seconds: f64,
        source: State,
    },
    /// The sync config has these streams too.
    Shapes(Shapes),
    /// About to be sent, and then sent again until it is known to have committed.
    Transaction {
        tick: Tick,
        changes: Vec<Change>,
    },
    Committed {
        tick: Tick,
    },
    /// The source lost its commits after `to`, as in a failover to a standby that lagged. That counts as a
    /// commit of its own, `tick`, although the clock then reads `to`.
    Rewound {
        tick: Tick,
        to: Tick,
    },
    /// The beginning, a transaction, a commit, a rewind or the end of a tenant in the [shards](crate::shards), with that one's own ticks.
    OfTenant(Tenant, Box<Event>),
    /// A tenant has been given another home.
    Moved,
    Connecting {
        tablet: TabletId,
        user: User,
        url: String,
        positions: Vec<Position>,
        #[serde(default)]
        sends_streams: bool,
    },
    Received {
        tablet: TabletId,
        line: String,
    },
    Disconnected {
        tablet: TabletId,
        why: String,
    },
    /// The app was installed afresh.
    Wiped {
        tablet: TabletId,
    },
    /// The tablet asks for a write checkpoint, as if it had written `tick`.
    WriteAsked {
        tablet: TabletId,
        tick: Tick,
    },
    WriteGranted {
        tablet: TabletId,
        number: Id,
    },
    /// The judge allows this until it has [lapsed](Event::Lapsed).
    Allowed {
        id: AllowanceId,
        allowance: Allowance,
    },
    Lapsed {
        id: AllowanceId,
    },
    /// Opens a period, for which the verdict has figures of its own.
    Note(String),
    /// A fault is in force that should not stop checkpoints, and stays so until [`Event::Withstood`].
    Struck,
    Withstood,
    /// The faults and the writes are over, and every tablet has had time to catch up.
    Ended {
        source: State,
    },
}

pub fn read(path: &Path) -> Result<impl Iterator<Item = Result<Entry>> + use<>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let lines = BufReader::new(zstd::Decoder::new(file)?).lines();
    Ok(lines.map(|line| Ok(serde_json::from_str(&line?)?)))
}

/// Writes on a thread of its own, so that a slow disk does not show as a gap between checkpoints.
pub(crate) struct Writer {
    began: Instant,
    open: Mutex<Option<Open>>,
}

type Open = (mpsc::Sender<Entry>, JoinHandle<io::Result<()>>);

impl Writer {
    pub fn create(path: &Path, source: State) -> Result<Self> {
        let file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        let (sender, entries) = mpsc::channel();
        let thread = thread::spawn(move || {
            let mut output = zstd::Encoder::new(file, 3)?;
            for entry in entries {
                output.write_all(&serde_json::to_vec(&entry)?)?;
                output.write_all(b"\n")?;
            }
            output.finish().map(drop)
        });
        let writer = Self { began: Instant::now(), open: Mutex::new(Some((sender, thread))) };
        let unix_seconds = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs_f64();
        writer.enter(Event::Began { version: VERSION, unix_seconds, source });
        Ok(writer)
    }

    /// A failure to write is reported by [`close`](Self::close).
    pub fn enter(&self, event: Event) {
        if let Some((sender, _)) = &*self.open.lock() {
            let _ = sender.send(Entry { seconds: self.began.elapsed().as_secs_f64(), event });
        }
    }

    pub fn close(&self) -> Result<()> {
        let (sender, thread) = self.open.lock().take().context("the record is already closed")?;
        drop(sender);
        thread.join().map_err(|_| anyhow!("the record's thread panicked"))?.context("cannot write the record")
    }
}
