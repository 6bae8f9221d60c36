//! Runs the [`Pipeline`] for one term of leadership: connects to the sources, brings it events and carries out its actions.
//!
//! | File | Job |
//! | --- | --- |
//! | `term` | The loop that takes every event, from any source |
//! | `connect`, `approach` | The steps of connecting, and what each asks of the source |
//! | `session` | What a source hands over once it has a stream |
//! | `link` | The tasks of one session, and the actions that they carry out |
//! | `feed`, `reconciliation` | The stream and copies, through the workers |
//! | `read_ahead` | Looks up the rows of transactions that are still open |
//! | `record` | Reads and writes of our record in the source |
//! | `teardown` | Leaving the source |
//! | `monitor` | Watches the source for operators |
//! | `appender` | Hands entries to the log |
//! | `acknowledgement` | Keeps the slot behind the archive |
//! | `host` | Blocking work, the wall clock and randomness |

mod acknowledgement;
mod appender;
mod approach;
mod arrivals;
mod by_key;
mod connect;
mod deferred;
mod feed;
mod host;
mod link;
mod migration;
mod monitor;
mod read_ahead;
mod reconciliation;
pub mod record;
mod seen;
mod session;
mod sweeps;
mod teardown;
mod term;
mod unchanged;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bucketsync_source_api::Position;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

pub use self::approach::{Approach, Resumed, Resumption, Start};
pub use self::host::{Host, System};
pub use self::monitor::Monitor;
pub use self::session::{Following, Session};
pub use self::teardown::{leave_source, release_record};
pub use self::term::run_term;
use crate::api::sources::SourceId;
use crate::clock::Now;
use crate::identity::SourceFacts;
use crate::index::overlay::EntryNumber;
use crate::pipeline::{Connecting, Known, Pipeline};
use crate::shared_status::SharedStatus;
use crate::source::{Named, SourceClient};
use crate::stop::Result;
use crate::{Deposed, Log, Options, RowIndex};

const FIRST_RETRY: Duration = Duration::from_millis(20);

/// A source, as the driver runs it. Any [`Connector`](bucketsync_source_api::Connector) is one, by way of
/// [`connector`](crate::connector). A source whose DDL is not in its stream implements this itself.
#[async_trait]
pub trait Source: SourceClient {
    /// This node may be about to lead. It may begin to log in, and must let go if [`Self::approach`] does not come soon.
    fn prepare(&self) {}

    /// Connects, and reports what it finds. `rank` is as for [`ControlStore::lock`](bucketsync_source_api::ControlStore::lock).
    async fn approach(
        &self,
        known: &Known,
        rank: u64,
        status: &SharedStatus,
    ) -> Result<(Box<dyn Approach>, SourceFacts)>;
}

pub type NamedSource = Named<dyn Source>;

impl NamedSource {
    /// For questions that only read.
    pub fn client(&self) -> Named<dyn SourceClient> {
        Named { id: self.id.clone(), tags: self.tags.clone(), source: self.source.clone() }
    }
}

/// What one term works with.
pub struct Surroundings {
    pub options: Options,
    /// At least one. The first keeps the cluster's record.
    pub sources: Vec<NamedSource>,
    pub log: Arc<dyn Log>,
    pub index: Arc<RowIndex>,
    pub host: Arc<dyn Host>,
}

/// What the term's loop shares with the attempts to connect. They all run in one task, so the lock is never contended.
struct Shared {
    pipeline: Mutex<Pipeline>,
    host: Arc<dyn Host>,
    term: u64,
    /// Has the loop act on what an attempt has decided.
    wake: Notify,
    /// The last entry that the pipeline knows to be applied.
    handled: watch::Sender<EntryNumber>,
    /// False while the cluster's record is being taken up, since a deploy in between would be lost.
    takes_requests: AtomicBool,
}

impl Shared {
    fn now(&self) -> Now {
        Now { instant: Instant::now(), unix: self.host.unix_time() }
    }
}

/// One attempt to connect to one source. The other sources go on meanwhile.
struct Driver {
    catalog_interval: Duration,
    index: Arc<RowIndex>,
    /// This source's part of it.
    status: Arc<SharedStatus>,
    /// Where the source's slot has been found, or made.
    acknowledged: Option<Position>,
    id: SourceId,
    claim: Arc<record::Claim>,
    shared: Arc<Shared>,
}

impl Driver {
    /// Lends the pipeline for one decision.
    fn decide<T>(&self, decide: impl FnOnce(&mut Connecting) -> T) -> T {
        self.decide_for(self.id, decide)
    }

    fn decide_for<T>(&self, id: SourceId, decide: impl FnOnce(&mut Connecting) -> T) -> T {
        let mut pipeline = self.shared.pipeline.lock();
        pipeline.set_time(self.shared.now());
        decide(&mut pipeline.connecting(id))
    }

    fn known(&self) -> Known {
        self.decide(|it| it.known())
    }

    /// Awaits a future, and meanwhile has requests taken.
    async fn serve_during<T>(&self, future: impl Future<Output = T>) -> T {
        self.take_requests(true);
        self.shared.wake.notify_one();
        let output = future.await;
        self.take_requests(false);
        output
    }

    fn take_requests(&self, takes_them: bool) {
        if self.id == SourceId::FIRST {
            self.shared.takes_requests.store(takes_them, Ordering::Relaxed);
        }
    }

    /// Returns once all that has been written is committed.
    async fn commit(&self) -> Result {
        let last = self.shared.pipeline.lock().close_entry();
        self.shared.wake.notify_one();
        self.shared.handled.subscribe().wait_for(|&handled| handled >= last).await.map_err(|_| Deposed)?;
        Ok(())
    }

    async fn follow(mut self, source: Arc<dyn Source>, pause: Duration) -> Result<(Self, Following)> {
        if !pause.is_zero() {
            self.serve_during(sleep(pause)).await;
        }
        // The dataset that names the slot, and any gap that was found, are on record before the source is touched.
        self.commit().await?;
        while !self.decide(|it| it.is_ready())? {
            self.serve_during(sleep(FIRST_RETRY)).await;
        }
        let following = self.connect(&*source).await?;
        self.decide(|it| it.note_continuity());
        Ok((self, following))
    }
}
