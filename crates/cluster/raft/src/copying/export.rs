//! The sending side. An export outlives its connection, so that a copy that is cut goes on from where it was.
//! A read replica that is still filling can send one too, so many new replicas form a tree.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_transfer::{Export, Piece, TaggedPiece, Wanted};
use openraft::LogIdOptionExt;
use tokio::time::{sleep, timeout};

use crate::Error;
use crate::consensus::phase::Lifecycle;
use crate::host::Workers;
use crate::leases::{Leases, Pins};
use crate::log::Contents;
use crate::machine::end_of;
use crate::peer::Offer;
use crate::storage::Storage;
use crate::tasks::Tasks;
use crate::types::Position;

/// Copies that a node sends at once. Further receivers take theirs from these.
pub const MAX_COPIES: usize = 2;
/// A copy that has asked for nothing for this long does not count among them.
const IDLE_TIME: Duration = Duration::from_secs(10);
/// How long its files and the log after them are kept. The receiver may be cut off, or importing.
const KEEP_TIME: Duration = Duration::from_secs(120);
/// How long a voter's copy waits for this node to replay its log.
const REPLAY_TIME: Duration = Duration::from_secs(10);

/// Tablets wait meanwhile, so a slow disk gets no longer.
const LONGEST_REST: Duration = Duration::from_secs(1);
pub const EXPORT_ENDED: &str = "the peer no longer has that export";

struct Offered {
    id: u64,
    export: Export,
    /// The first entry that the receiver will need afterwards.
    next: u64,
}

pub struct Exporter {
    lifecycle: Arc<Lifecycle>,
    storage: Arc<Storage>,
    pins: Arc<Pins>,
    workers: Arc<dyn Workers>,
    tasks: Tasks,
    offered: Leases<Arc<Offered>>,
    active: Leases<()>,
    /// Held while the machine checks its files, of which no copy is offered meanwhile.
    scrubbing: Arc<tokio::sync::Mutex<()>>,
}

impl Exporter {
    pub fn new(
        lifecycle: Arc<Lifecycle>,
        storage: Arc<Storage>,
        pins: Arc<Pins>,
        workers: Arc<dyn Workers>,
        tasks: Tasks,
    ) -> Self {
        Self {
            lifecycle,
            storage,
            pins,
            workers,
            tasks,
            offered: Leases::default(),
            active: Leases::default(),
            scrubbing: Arc::default(),
        }
    }

    /// Takes the place of any earlier export for `caller`.
    pub async fn start(&self, caller: &str, with_voter_part: bool) -> Result<Offer, Error> {
        if self.scrubbing.try_lock().is_err() {
            return Err(Error::unavailable("the peer is checking its files for damage"));
        }
        let (log, applier) = (self.storage.log(), self.storage.applier());
        if with_voter_part {
            // A voter cannot lead with a copy whose parts are ahead of its log, as they are until a restart's replay is over.
            let _ = timeout(REPLAY_TIME, applier.reach(applier.machine_end().min(log.progress().committed)))
                .await;
        }
        let gate = applier.proceed().await;
        let contents = log.contents();
        if contents == Contents::Void || with_voter_part && contents != Contents::Whole {
            return Err(Error::unavailable("the peer lacks the data itself"));
        }
        // Its own disk may have been emptied or restored, and the caller would give up better data for this.
        if with_voter_part && !self.lifecycle.voter().is_some_and(|voter| voter.has_caught_up()) {
            return Err(Error::unavailable("the peer has not caught up as a voter itself"));
        }
        self.make_room(caller)?;
        let held = applier.end().min(applier.machine_end()).saturating_sub(1);
        self.pins.renew(caller, held.max(log.range().start), KEEP_TIME);

        let machine = applier.machine();
        let pin = move || {
            let (index, export) = machine.export(with_voter_part)?;
            Ok((index, export.identity()?, export, gate))
        };
        let pinned = if with_voter_part {
            // With all parts as of one entry, the receiver can lead at once. Most of the flush is done beforehand.
            applier.flush().await.map_err(Error::unavailable)?;
            applier.between_entries(LONGEST_REST, async { self.workers.run(pin).await }).await
        } else {
            self.workers.run(pin).await
        };
        let (index, root, export, _gate) = pinned.map_err(Error::unavailable)?;
        let next = end_of(index).min(log.progress().committed);
        let base = log.position(next).ok_or_else(|| Error::unavailable("the peer's log has moved on"))?;
        let (id, files) = (self.tasks.random(), export.listing());
        self.renew(caller, Arc::new(Offered { id, export, next }));
        self.pins.renew(caller, next, KEEP_TIME);
        Ok(Offer { id, files, base: (&base).into(), lineage: log.manifest().lineage, root: Some(root) })
    }

    fn make_room(&self, caller: &str) -> Result<(), Error> {
        if self.active.current().keys().filter(|other| *other != caller).count() >= MAX_COPIES {
            return Err(Error::unavailable("the peer is busy with other copies"));
        }
        self.active.renew(caller, (), IDLE_TIME);
        Ok(())
    }

    /// The nodes to which this one is sending copies.
    pub fn receivers(&self) -> Vec<String> {
        self.active.names()
    }

    fn renew(&self, caller: &str, offered: Arc<Offered>) {
        self.active.renew(caller, (), IDLE_TIME);
        self.offered.renew(caller, offered, KEEP_TIME);
    }

    /// `Refused` means that this export will never give the piece.
    pub async fn piece(&self, caller: &str, id: u64, wanted: Wanted) -> Result<Piece, Error> {
        let offered = self.resume(caller, id)?;
        self.pins.renew(caller, offered.next, KEEP_TIME);
        self.serve(move || offered.export.piece(wanted)).await
    }

    /// The same, but no log is kept for it.
    pub async fn read(&self, caller: &str, id: u64, wanted: Wanted) -> Result<TaggedPiece, Error> {
        let offered = self.resume(caller, id)?;
        self.serve(move || offered.export.tagged_piece(wanted)).await
    }

    /// For [`DirectReads`](crate::host::DirectReads). It runs on another node's clock, and so reads none.
    pub fn read_in_place(&self, caller: &str, id: u64, wanted: Wanted) -> Result<TaggedPiece, Error> {
        self.find(caller, id)?.export.tagged_piece(wanted).map_err(Error::refused)
    }

    fn find(&self, caller: &str, id: u64) -> Result<Arc<Offered>, Error> {
        self.offered
            .last(caller)
            .filter(|offered| offered.id == id)
            .ok_or_else(|| Error::refused(EXPORT_ENDED))
    }

    fn resume(&self, caller: &str, id: u64) -> Result<Arc<Offered>, Error> {
        self.find(caller, id).inspect(|offered| self.renew(caller, offered.clone()))
    }

    async fn serve<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        self.workers.run(read).await.map_err(|error| {
            let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
            if !cause.is_some_and(bucketsync_disk::Error::is_unfilled) {
                self.scrub(&error);
            }
            Error::refused(error)
        })
    }

    pub fn note_damage(&self, caller: &str) {
        self.scrub(format!("{caller} found its copy damaged"));
    }

    fn scrub(&self, reason: impl std::fmt::Display) {
        if self.lifecycle.fill().is_some() {
            // It ends with a scrub.
            return;
        }
        let Ok(scrubbing) = self.scrubbing.clone().try_lock_owned() else { return };
        tracing::warn!("checking this node's files, since a peer could not copy them: {reason}");
        let machine = self.storage.applier().machine();
        let scrub = self.workers.run(move || {
            let _scrubbing = scrubbing;
            machine.scrub();
            Ok(())
        });
        self.tasks.spawn(async move { drop(scrub.await) });
    }

    /// Lets go of the files. The log is kept a little longer, until the receiver asks for it.
    pub fn end(&self, caller: &str) {
        self.active.remove(caller);
        if let Some(offered) = self.offered.remove(caller) {
            self.pins.renew(caller, offered.next, IDLE_TIME);
        }
    }

    pub fn end_all(&self) {
        self.offered.current().keys().for_each(|caller| self.end(caller));
    }

    /// Closes the files of exports that were abandoned, so that the disk gets their room back.
    pub async fn expire(self: Arc<Self>) {
        loop {
            sleep(IDLE_TIME).await;
            self.offered.current();
        }
    }
}

/// The end of the entries that the files hold.
pub fn end_of_offer(offer: &Offer) -> Result<u64, Error> {
    let base: Position = offer.base.clone().try_into().map_err(Error::unavailable)?;
    Ok(base.last_log_id.next_index())
}
