//! The sending side. An export outlives its connection, so that a copy that is cut goes on from where it was.
//! A read replica that is receiving a copy passes it on as it arrives, so many new replicas form a tree.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bucketsync_transfer::{Export, Piece, Relay, Wanted};
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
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

enum Files {
    Own(Arc<Export>),
    Relayed(Arc<Relay>),
}

struct Offered {
    id: u64,
    files: Files,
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
    /// The copy that this node is receiving, if it can be passed on.
    arriving: Mutex<Option<(Arc<Relay>, Offer)>>,
    /// Whoever has begun on it may finish, even after this node has.
    last_relay: Mutex<Weak<Relay>>,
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
            arriving: Mutex::default(),
            last_relay: Mutex::default(),
            scrubbing: Arc::default(),
        }
    }

    /// Takes the place of any earlier export for `caller`.
    pub async fn start(&self, caller: &str, with_voter_part: bool) -> Result<Offer, Error> {
        if let Some((relay, offer)) = self.arriving().filter(|_| !with_voter_part) {
            self.make_room(caller)?;
            let (id, next) = (self.tasks.random(), end_of_offer(&offer)?);
            self.renew(caller, Arc::new(Offered { id, files: Files::Relayed(relay), next }));
            return Ok(Offer { id, ..offer });
        }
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
        let exported = self.workers.run(move || Ok((machine.export(with_voter_part)?, gate))).await;
        let ((index, export), _gate) = exported.map_err(Error::unavailable)?;
        let next = end_of(index).min(log.progress().committed);
        let base = log.position(next).ok_or_else(|| Error::unavailable("the peer's log has moved on"))?;
        let (id, files) = (self.tasks.random(), export.listing());
        self.renew(caller, Arc::new(Offered { id, files: Files::Own(export.into()), next }));
        Ok(Offer { id, files, base: (&base).into(), lineage: log.manifest().lineage })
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

    fn arriving(&self) -> Option<(Arc<Relay>, Offer)> {
        self.arriving.lock().clone()
    }

    pub fn relayed_incarnation(&self) -> Option<u64> {
        self.arriving.lock().as_ref().and_then(|(_, offer)| offer.lineage.incarnation())
    }

    /// Offers others the copy that this node is receiving, until the result is dropped.
    pub fn relay(&self, relay: Relay, offer: Offer) -> impl Drop {
        struct Withdrawal<'a>(&'a Exporter);
        impl Drop for Withdrawal<'_> {
            fn drop(&mut self) {
                *self.0.arriving.lock() = None;
            }
        }
        let relay = Arc::new(relay);
        *self.last_relay.lock() = Arc::downgrade(&relay);
        *self.arriving.lock() = Some((relay, offer));
        Withdrawal(self)
    }

    /// Once this returns, the staged files may be written over.
    pub async fn close_relay(&self) -> io::Result<()> {
        let Some(relay) = self.last_relay.lock().upgrade() else { return Ok(()) };
        let close = move || {
            relay.close();
            Ok(())
        };
        self.workers.run(close).await
    }

    fn renew(&self, caller: &str, offered: Arc<Offered>) {
        self.active.renew(caller, (), IDLE_TIME);
        self.pins.renew(caller, offered.next, KEEP_TIME);
        self.offered.renew(caller, offered, KEEP_TIME);
    }

    /// `Refused` means that this export will never give the piece.
    pub async fn piece(&self, caller: &str, id: u64, wanted: Wanted) -> Result<Piece, Error> {
        let offered = self.offered.current().remove(caller).filter(|offered| offered.id == id);
        let offered = offered.ok_or_else(|| Error::refused("the peer no longer has that export"))?;
        self.renew(caller, offered.clone());
        let piece = match &offered.files {
            Files::Own(export) => {
                let export = export.clone();
                let piece = self.workers.run(move || export.piece(wanted)).await;
                piece.inspect_err(|error| self.scrub(error))
            }
            Files::Relayed(relay) => relay.piece(&self.workers, wanted).await,
        };
        piece.map_err(Error::refused)
    }

    /// The receiver has found its copy damaged. One that was only passed on is checked here when it has arrived.
    pub fn note_damage(&self, caller: &str) {
        if self.offered.current().get(caller).is_none_or(|offered| matches!(offered.files, Files::Own(_))) {
            self.scrub(format!("{caller} found its copy damaged"));
        }
    }

    fn scrub(&self, reason: impl std::fmt::Display) {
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
