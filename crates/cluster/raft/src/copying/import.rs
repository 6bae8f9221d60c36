//! The receiving side. The machine is given up only once the whole copy is on this node's disk and has been checked,
//! unless the disk cannot hold both, or the copy is a [fill](super::fill).

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_transfer::{Download, Interruption, Listed, Pace, Piece, Wanted};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::backoff::Backoff;
use super::export::Exporter;
use super::fault::Fault;
use super::fill_state::Filling;
use super::progress::Progress;
use crate::consensus::phase::Lifecycle;
use crate::host::{DirectReads, Workers};
use crate::identity::NodeIdentity;
use crate::log::{Contents, Manifest};
use crate::peer::{Offer, Peers, Reply, Request, TrafficClass, unexpected_reply};
use crate::storage::Storage;
use crate::storage::sync_state::SyncState;
use crate::tasks::{Tasks, until};
use crate::{Error, Tuning};

const RETRY: Duration = Duration::from_millis(500);
const DECLINED_RETRY: Duration = Duration::from_millis(100);
/// A sender that is cut off is waited for as long as the copy has taken so far, since starting again from another
/// would cost that much, but for no longer than this.
pub(super) const MAX_PATIENCE: Duration = Duration::from_secs(60);
const REMINDER_GAP: Duration = Duration::from_secs(40);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fetched {
    Copied,
    /// The peer offered no copy, as when it has no room for another receiver. Nothing has changed.
    Declined,
    Failed,
}

pub struct Importer {
    pub exporter: Arc<Exporter>,
    pub identity: Arc<NodeIdentity>,
    pub lifecycle: Arc<Lifecycle>,
    pub storage: Arc<Storage>,
    pub sync_state: Arc<SyncState>,
    pub peers: Arc<Peers>,
    pub workers: Arc<dyn Workers>,
    pub tuning: Tuning,
    /// Held while the staged files are in use.
    pub staging: Mutex<()>,
    pub backoff: Backoff,
    pub tasks: Tasks,
    pub direct_reads: Option<Arc<dyn DirectReads>>,
    pub filling: parking_lot::Mutex<Option<Arc<Filling>>>,
}

impl Importer {
    /// Replaces the machine and the log with a copy from `source`, if its offer `is_wanted`. An error is a failure of the
    /// local log.
    pub async fn fetch(
        self: &Arc<Self>,
        source: &str,
        contents: Contents,
        is_wanted: impl Fn(&Offer) -> bool,
    ) -> io::Result<Fetched> {
        self.sync_state.set(false);
        self.stop_fill(false).await?;
        let (_staging, caller) = (self.staging.lock().await, self.identity.label());
        let copied =
            match timeout(self.backoff.patience(), self.ask_for_offer(source, &caller, contents)).await {
                Ok(Ok(offer)) if is_wanted(&offer) => self.take(source, &caller, offer, contents).await?,
                Ok(Ok(_)) => {
                    Err(Fault::Sender(Error::unavailable("the peer is in another incarnation, or behind")))
                }
                Ok(Err(error)) => {
                    self.lifecycle
                        .wait_for(format!("a copy of the data, which {source} does not offer: {error}"));
                    self.peers.hang_up(source, TrafficClass::Copy);
                    sleep(DECLINED_RETRY).await;
                    return Ok(Fetched::Declined);
                }
                Err(_) => Err(Fault::Sender(self.give_up())),
            };
        let Err(fault) = copied else { return Ok(Fetched::Copied) };
        if matches!(fault, Fault::Local(_) | Fault::Damage(_)) {
            // The disk may be full, and the machine needs the room.
            let _ = self.remove_staged().await;
        }
        self.end_copy(source, &caller, matches!(fault, Fault::Damage(_))).await;
        self.note_fault(source, &fault);
        sleep(RETRY).await;
        Ok(Fetched::Failed)
    }

    pub(super) async fn end_copy(&self, source: &str, caller: &str, is_damaged: bool) {
        let end = Request::EndCopy { caller: caller.to_owned(), is_damaged };
        let _ = timeout(RETRY, self.peers.call(source, TrafficClass::Copy, end)).await;
        self.peers.hang_up(source, TrafficClass::Copy);
        self.peers.hang_up(source, TrafficClass::Read);
    }

    pub(super) fn note_fault(&self, source: &str, fault: &Fault) {
        tracing::warn!(source, error = %fault, "could not copy the data; will try again");
        *self.backoff.last_failure.lock() = Some(fault.to_string());
        if !matches!(fault, Fault::Local(_)) {
            self.backoff.note_failure(source);
        }
    }

    pub(super) fn pace(&self) -> Pace {
        Pace { piece_bytes: self.tuning.batch_bytes as u32, depth: self.tuning.copy_depth }
    }

    async fn show(&self, progress: &parking_lot::Mutex<Progress>) -> Infallible {
        loop {
            self.lifecycle.set_progress(progress.lock().describe(self.backoff.last_failure.lock().clone()));
            sleep(RETRY).await;
        }
    }

    pub(super) fn give_up(&self) -> Error {
        self.backoff.note_timeout();
        Error::refused("the peer has sent nothing for too long")
    }

    async fn ask_for_offer(&self, source: &str, caller: &str, contents: Contents) -> Result<Offer, Error> {
        let request =
            Request::StartCopy { caller: caller.to_owned(), with_voter_part: contents == Contents::Whole };
        match self.peers.call(source, TrafficClass::Copy, request).await? {
            Reply::Offer(offer) => Ok(*offer),
            _ => Err(unexpected_reply()),
        }
    }

    async fn take(
        self: &Arc<Self>,
        source: &str,
        caller: &str,
        offer: Offer,
        contents: Contents,
    ) -> io::Result<Result<(), Fault>> {
        let manifest = match offer.base.clone().try_into() {
            Ok(base) => Manifest { base, lineage: offer.lineage.clone(), contents },
            Err(error) => return Ok(Err(Fault::Sender(Error::unavailable(error)))),
        };
        self.lifecycle.wait_for(format!("a copy of the data from {source}"));
        let total_bytes = offer.files.iter().map(|file| file.bytes).fold(0, u64::saturating_add);
        self.make_room(&offer.files, contents).await?;
        let may_fill = contents == Contents::SharedOnly && total_bytes >= self.tuning.fill_from_bytes;
        if let Some(root) = offer.root.filter(|_| may_fill) {
            // The node would serve until the disk was full, and then begin again.
            return match self.lacking_bytes(&offer.files).await {
                0 => self.fill(source, caller, (&offer, root), manifest).await,
                bytes => {
                    let why = format!("this node's disk needs {} MB more room", bytes.div_ceil(1_000_000));
                    Ok(Err(Fault::Local(io::Error::new(io::ErrorKind::StorageFull, why))))
                }
            };
        }
        let progress = parking_lot::Mutex::new(Progress::new(total_bytes));
        let copied = tokio::select! {
            biased;
            copied = self.take_whole(source, caller, &offer, manifest, &progress) => copied?,
            never = self.show(&progress) => match never {},
        };
        if copied.is_ok() {
            self.end_copy(source, caller, false).await;
            tracing::info!(source, index = self.storage.applier().end(), "copied the data");
            self.backoff.note_success();
        }
        Ok(copied)
    }

    /// Downloads, checks and imports one export.
    async fn take_whole(
        &self,
        source: &str,
        caller: &str,
        &Offer { id, ref files, .. }: &Offer,
        manifest: Manifest,
        progress: &parking_lot::Mutex<Progress>,
    ) -> io::Result<Result<(), Fault>> {
        let fetch = async |wanted: Wanted| {
            progress.lock().awaited += 1;
            let request = Request::Piece { caller: caller.to_owned(), offer: id, wanted };
            let mut call = pin!(self.peers.call(source, TrafficClass::Copy, request));
            let reply = loop {
                // Pieces queue behind each other, so only the time since the last one counts.
                match timeout(self.backoff.patience(), &mut call).await {
                    Ok(reply) => break reply,
                    Err(_) if progress.lock().moved_at.elapsed() >= self.backoff.patience() => {
                        break Err(self.give_up());
                    }
                    Err(_) => {}
                }
            };
            progress.lock().awaited -= 1;
            let reply = reply?;
            progress.lock().note_piece(wanted.bytes);
            match reply {
                Reply::Piece(piece) => Ok(piece),
                _ => Err(unexpected_reply()),
            }
        };
        // The sender keeps its log for a receiver that goes on asking, and a large copy takes minutes to check and import.
        let keep_asking = async {
            loop {
                sleep(REMINDER_GAP).await;
                let wanted = Wanted { file: 0, offset: 0, bytes: 0, held: None };
                let request = Request::Piece { caller: caller.to_owned(), offer: id, wanted };
                let _ = timeout(REMINDER_GAP, self.peers.call(source, TrafficClass::Copy, request)).await;
            }
        };

        if let Err(fault) = self.download(source, files, fetch).await {
            return Ok(Err(fault));
        }
        progress.lock().has_arrived = true;
        tokio::select! {
            biased;
            outcome = self.check_and_import(manifest) => outcome,
            () = keep_asking => unreachable!("it loops"),
        }
    }

    async fn lacking_bytes(&self, files: &[Listed]) -> u64 {
        let (machine, files) = (self.storage.applier().machine(), files.to_vec());
        self.workers
            .run(move || Download::lacking_bytes(&files, |part| machine.staging(part)))
            .await
            .unwrap_or(0)
    }

    /// Deletes the backlog, and the machine too if the disk cannot hold the copy beside it. A voter's data goes only if that is enough.
    async fn make_room(&self, files: &[Listed], wanted: Contents) -> io::Result<()> {
        self.storage.log().trim_backlog(|_, _| false).await?;
        let (machine, lacking) = (self.storage.applier().machine(), self.lacking_bytes(files).await);
        let is_dear =
            self.storage.log().contents() == Contents::Whole && self.storage.applier().machine_end() > 0;
        let is_in_the_way = move || Ok(lacking > 0 && (!is_dear || lacking <= machine.disk_bytes()));
        if !self.workers.run(is_in_the_way).await.unwrap_or(false) {
            return Ok(());
        }
        tracing::warn!(
            "the disk has no room for a copy beside this node's old data, which is therefore deleted first"
        );
        self.storage.clear().await?;
        if wanted == Contents::SharedOnly { self.storage.clear_log().await } else { Ok(()) }
    }

    /// Stages the files of an export.
    async fn download<F: Future<Output = Result<Piece, Error>>>(
        &self,
        source: &str,
        files: &[Listed],
        fetch: impl Fn(Wanted) -> F,
    ) -> Result<(), Fault> {
        let (machine, files, pace) = (self.storage.applier().machine(), files.to_vec(), self.pace());
        let prepare = move || Download::prepare(&files, pace, |part| machine.staging(part));
        let download = self.workers.run(prepare).await.map_err(Fault::Local)?;
        self.persist(download, source, fetch).await.map_err(|it| Fault::of(it, |error| error))
    }

    /// Runs the download, and runs it again after a cut.
    async fn persist<F: Future<Output = Result<Piece, Error>>>(
        &self,
        mut download: Download,
        source: &str,
        fetch: impl Fn(Wanted) -> F,
    ) -> Result<(), Interruption<Error>> {
        let (began, mut reached) = (Instant::now(), 0);
        let mut deadline = began;
        loop {
            let outcome = download.run(&self.workers, &fetch).await;
            let (done, total) = download.progress();
            if std::mem::replace(&mut reached, done) < done {
                deadline = Instant::now() + began.elapsed().clamp(2 * RETRY, MAX_PATIENCE);
            }
            match outcome {
                Err(Interruption::Sender(error @ Error::Unavailable(_))) if Instant::now() < deadline => {
                    tracing::info!(source, done, total, %error, "the copy was cut, and will resume");
                    sleep(RETRY).await;
                }
                Ok(()) => {
                    let (took, disk_wait) = (began.elapsed(), download.disk_wait());
                    tracing::info!(source, bytes = total, ?took, ?disk_wait, "the copy has arrived");
                    return Ok(());
                }
                failure => return failure,
            }
        }
    }

    async fn check_and_import(&self, manifest: Manifest) -> io::Result<Result<(), Fault>> {
        let (applier, with_voter_part) =
            (self.storage.applier().clone(), manifest.contents == Contents::Whole);
        let machine = applier.machine();
        if let Err(error) = self.workers.run(move || machine.scrub_staged(with_voter_part)).await {
            return Ok(Err(Fault::of_check(error)));
        }
        Ok(self.storage.import(&self.workers, manifest).await?.map_err(Fault::Local))
    }

    /// Removes what an unfinished copy has left. Waits for any copy that is under way.
    pub async fn discard_staged(&self) -> io::Result<()> {
        let _staging = self.staging.lock().await;
        self.remove_staged().await
    }

    async fn remove_staged(&self) -> io::Result<()> {
        let machine = self.storage.applier().machine();
        self.workers.run(move || machine.discard_staged()).await
    }

    /// A node that has caught up has no copy to resume.
    pub async fn discard_staged_when_in_sync(self: Arc<Self>) {
        let mut sync_state = self.sync_state.watch();
        loop {
            until(&mut sync_state, |&is_in_sync| is_in_sync.then_some(())).await;
            if let Ok(_staging) = self.staging.try_lock()
                && let Err(error) = self.remove_staged().await
            {
                tracing::warn!(%error, "cannot remove the files of an unfinished copy");
            }
            until(&mut sync_state, |&is_in_sync| (!is_in_sync).then_some(())).await;
        }
    }
}
