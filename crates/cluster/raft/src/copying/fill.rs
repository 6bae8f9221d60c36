//! A copy that is in use before it has arrived. Only a read replica takes one, since a voter must hold what it votes for.
//!
//! The machine imports files that are still empty, and their blocks are fetched as they are read. The node follows the
//! log from then on. If the peer is lost, so is the machine: no other peer has the same files.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_disk::Fill;
use bucketsync_transfer::{Filler, Identity, Listed};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::export::EXPORT_ENDED;
use super::fault::Fault;
use super::fill_state::Filling;
use super::import::{Importer, MAX_PATIENCE};
use super::peer_source::{PeerSource, RemoteExport};
use super::progress::STALLED;
use crate::log::{Contents, Manifest};
use crate::peer::Offer;
use crate::{Error, FillStatus};

const TICK: Duration = Duration::from_millis(250);
/// A silent peer is waited for this part of the time that the fill has taken, all of which a change of peers would lose.
const PATIENCE_SHARE: u32 = 8;

impl Importer {
    /// Returns once the machine is in use.
    pub(super) async fn fill(
        self: &Arc<Self>,
        source: &str,
        caller: &str,
        (offer, root): (&Offer, Identity),
        manifest: Manifest,
    ) -> io::Result<Result<(), Fault>> {
        let fills = match self.stage(&offer.files).await {
            Ok(fills) => fills,
            Err(error) => return Ok(Err(Fault::Local(error))),
        };
        let export = Arc::new(RemoteExport {
            peers: self.peers.clone(),
            direct_reads: self.direct_reads.clone(),
            peer: source.to_owned(),
            caller: caller.to_owned(),
            id: offer.id,
            root,
            traffic: Mutex::default(),
        });
        let filling =
            Arc::new(Filling { export, fills, stop: CancellationToken::new(), fault: Mutex::default() });
        *self.filling.lock() = Some(filling.clone());
        self.show_fill(&filling, None, false);
        let arrival = self.drive(&filling, &offer.files);
        let Err(error) = self.storage.import(&self.workers, manifest).await? else {
            let this = self.clone();
            self.tasks.spawn(async move {
                filling.stop.run_until_cancelled(this.see_through(&filling, arrival)).await;
            });
            return Ok(Ok(()));
        };
        let cause = if filling.is_abandoned() { arrival.await.ok().and_then(Result::err) } else { None };
        self.take_filling().inspect(|filling| filling.abandon());
        Ok(Err(cause.unwrap_or_else(|| Fault::of_check(error))))
    }

    async fn stage(&self, listing: &[Listed]) -> io::Result<BTreeMap<String, Arc<Fill>>> {
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        for Listed { part, name, bytes } in listing.iter().cloned() {
            parts.entry(part).or_default().push((name, bytes));
        }
        let (machine, chunk_bytes) = (self.storage.applier().machine(), self.tuning.chunk_bytes);
        let begin = move |(part, files): (String, Vec<_>)| {
            let fill = Fill::begin(&machine.staging(&part)?, "", &files, chunk_bytes)?;
            Ok((part, fill))
        };
        self.workers.run(move || parts.into_iter().map(begin).collect()).await
    }

    /// Fetches in the background, and tells how that ended.
    fn drive(
        self: &Arc<Self>,
        filling: &Arc<Filling>,
        listing: &[Listed],
    ) -> oneshot::Receiver<Result<(), Fault>> {
        let filler = |(part, fill): (&String, &Arc<Fill>)| {
            let source = PeerSource::new(filling.export.clone(), listing, part);
            Filler::new(fill.clone(), source, self.workers.clone(), self.pace()).run()
        };
        let fillers = try_join_all(filling.fills.iter().map(filler));
        let (this, filling, (tell, arrival)) = (self.clone(), filling.clone(), oneshot::channel());
        self.tasks.bulk().spawn(async move {
            let outcome = tokio::select! {
                biased;
                () = filling.stop.cancelled() => return,
                filled = fillers => filled.map(drop).map_err(|it| Fault::of(it, Error::refused)),
                why = this.watch(&filling) => Err(Fault::Sender(why)),
            };
            let _ = tell.send(outcome);
        });
        arrival
    }

    /// Keeps the status up to date, and resolves when the peer has been silent for too long. It counts ticks, so that a
    /// pause of this process is not held against the peer.
    async fn watch(&self, filling: &Arc<Filling>) -> Error {
        let (began, mut reached, mut idle) = (Instant::now(), 0, Duration::ZERO);
        loop {
            sleep(TICK).await;
            let (filled, mut traffic) = (filling.progress().0, filling.export.traffic.lock());
            idle =
                if std::mem::replace(&mut reached, filled) < filled { Duration::ZERO } else { idle + TICK };
            if traffic.awaited > 0 || traffic.failure.is_some() {
                traffic.silence += TICK;
            }
            let patience =
                (began.elapsed() / PATIENCE_SHARE).min(MAX_PATIENCE).max(self.backoff.patience() / 3);
            if traffic.silence >= patience {
                // Only a peer that is connected and slow calls for more patience with the next one.
                let Some((why, _)) = &traffic.failure else { return self.give_up() };
                return Error::refused(format!(
                    "the peer has been out of reach for {} s: {why}",
                    patience.as_secs()
                ));
            }
            let (why, has_failed_a_reader) = traffic.failure.clone().unzip();
            let stall = if traffic.silence >= STALLED {
                let why = why.map_or(String::new(), |why| format!(" ({why})"));
                Some(format!("the peer or the link for {} s{why}", traffic.silence.as_secs()))
            } else {
                (idle >= 2 * STALLED).then(|| format!("this node's disk for {} s", idle.as_secs()))
            };
            let is_starved =
                traffic.silence >= STALLED && (traffic.urgent > 0 || has_failed_a_reader == Some(true));
            self.show_fill(filling, stall, is_starved);
        }
    }

    fn show_fill(&self, filling: &Arc<Filling>, stalled_by: Option<String>, is_starved: bool) {
        let (source, (filled_bytes, total_bytes)) = (filling.export.peer.clone(), filling.progress());
        if let Some(current) = &*self.filling.lock()
            && Arc::ptr_eq(current, filling)
        {
            self.lifecycle.set_fill(Some(FillStatus {
                source,
                filled_bytes,
                total_bytes,
                stalled_by,
                is_starved,
            }));
        }
    }

    fn take_filling(&self) -> Option<Arc<Filling>> {
        self.filling.lock().take().inspect(|_| self.lifecycle.set_fill(None))
    }

    async fn see_through(&self, filling: &Arc<Filling>, arrival: oneshot::Receiver<Result<(), Fault>>) {
        let (RemoteExport { peer, caller, .. }, began) = (&*filling.export, Instant::now());
        let Ok(arrived) = arrival.await else { return };
        if let Err(fault) = arrived {
            *filling.fault.lock() = Some(fault);
            if self.storage.log().contents() == Contents::SharedOnly {
                self.storage.request_refill();
            }
            return;
        }
        tracing::info!(source = peer, bytes = filling.progress().1, took = ?began.elapsed(), "the copy has arrived");
        self.show_fill(filling, None, false);
        self.end_copy(peer, caller, false).await;
        let machine = self.storage.applier().machine();
        // The machine's owner answers damage by asking for a refill.
        if self.workers.run(move || Ok(machine.scrub())).await.unwrap_or(true) {
            self.backoff.note_success();
            let mut current = self.filling.lock();
            current.take_if(|it| Arc::ptr_eq(it, filling)).inspect(|_| self.lifecycle.set_fill(None));
        }
    }

    /// Ends any fill, and gives up a machine that still depends on it. If it `has_failed`, and not for a reason of its
    /// own, then the machine has met damage.
    pub async fn stop_fill(&self, has_failed: bool) -> io::Result<()> {
        let Some(filling) = self.take_filling() else { return Ok(()) };
        filling.abandon();
        let damage = || has_failed.then(|| Fault::Damage(io::Error::other("a block failed its check")));
        let (RemoteExport { peer, caller, .. }, fault) =
            (&*filling.export, filling.fault.lock().take().or_else(damage));
        if filling.is_abandoned() {
            self.exporter.end_all();
            self.storage.clear().await?;
        }
        self.end_copy(peer, caller, matches!(fault, Some(Fault::Damage(_)))).await;
        let Some(fault) = fault else { return Ok(()) };
        self.note_fault(peer, &fault);
        match fault {
            // It has restarted, and still has most of the same files.
            Fault::Sender(why) if why.to_string().contains(EXPORT_ENDED) => self.backoff.pardon(peer),
            Fault::Local(_) => drop(self.discard_staged().await),
            _ => {}
        }
        Ok(())
    }
}
