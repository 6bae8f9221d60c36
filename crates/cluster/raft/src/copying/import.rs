//! The receiving side. The machine is given up only once the whole copy is on this node's disk and has been checked,
//! unless the disk cannot hold both.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use bucketsync_transfer::{Download, Interruption, Listed, Pace, Piece, Wanted};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::backoff::Backoff;
use super::export::Exporter;
use super::progress::Progress;
use crate::consensus::phase::Lifecycle;
use crate::host::Workers;
use crate::identity::NodeIdentity;
use crate::log::{Contents, Manifest};
use crate::peer::{Offer, Peers, Reply, Request, TrafficClass, unexpected_reply};
use crate::storage::Storage;
use crate::storage::sync_state::SyncState;
use crate::tasks::until;
use crate::{Error, Tuning};

const RETRY: Duration = Duration::from_millis(500);
const DECLINED_RETRY: Duration = Duration::from_millis(100);
/// A sender that is cut off is waited for as long as the copy has taken so far, since starting again from another
/// would cost that much, but for no longer than this.
const MAX_PATIENCE: Duration = Duration::from_secs(60);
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
}

/// Why a copy was not taken.
enum Fault {
    Sender(Error),
    /// The files are not what their writer wrote.
    Damage(io::Error),
    Local(io::Error),
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Sender(error) => error.fmt(f),
            Self::Damage(error) => {
                write!(f, "the peer's files are damaged, or else this node's disk is: {error}")
            }
            Self::Local(error) => error.fmt(f),
        }
    }
}

impl Importer {
    /// Replaces the machine and the log with a copy from `source`, if its offer `is_wanted`. An error is a failure of the
    /// local log.
    pub async fn fetch(
        &self,
        source: &str,
        contents: Contents,
        is_wanted: impl Fn(&Offer) -> bool,
    ) -> io::Result<Fetched> {
        self.sync_state.set(false);
        let (_staging, caller) = (self.staging.lock().await, self.identity.label());
        let copied =
            match timeout(self.backoff.patience(), self.ask_for_offer(source, &caller, contents)).await {
                Ok(Ok(offer)) if is_wanted(&offer) => {
                    self.lifecycle.wait_for(format!("a copy of the data from {source}"));
                    let total_bytes = offer.files.iter().map(|file| file.bytes).fold(0, u64::saturating_add);
                    let progress = parking_lot::Mutex::new(Progress::new(total_bytes));
                    tokio::select! {
                        biased;
                        copied = self.take(source, &caller, offer, contents, &progress) => copied?,
                        never = self.show(&progress) => match never {},
                    }
                }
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
        let end = Request::EndCopy { caller, is_damaged: matches!(copied, Err(Fault::Damage(_))) };
        let _ = timeout(RETRY, self.peers.call(source, TrafficClass::Copy, end)).await;
        self.peers.hang_up(source, TrafficClass::Copy);
        let Err(fault) = copied else {
            tracing::info!(source, index = self.storage.applier().end(), "copied the data");
            self.backoff.note_success();
            return Ok(Fetched::Copied);
        };
        tracing::warn!(source, error = %fault, "could not copy the data; will try again");
        *self.backoff.last_failure.lock() = Some(fault.to_string());
        if !matches!(fault, Fault::Local(_)) {
            self.backoff.note_failure(source);
        }
        sleep(RETRY).await;
        Ok(Fetched::Failed)
    }

    async fn show(&self, progress: &parking_lot::Mutex<Progress>) -> Infallible {
        loop {
            self.lifecycle.set_progress(progress.lock().describe(self.backoff.last_failure.lock().clone()));
            sleep(RETRY).await;
        }
    }

    fn give_up(&self) -> Error {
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

    /// Downloads, checks and imports one export.
    async fn take(
        &self,
        source: &str,
        caller: &str,
        offer: Offer,
        contents: Contents,
        progress: &parking_lot::Mutex<Progress>,
    ) -> io::Result<Result<(), Fault>> {
        let Offer { id, files, base, lineage } = offer.clone();
        let manifest = match base.try_into() {
            Ok(base) => Manifest { base, lineage, contents },
            Err(error) => return Ok(Err(Fault::Sender(Error::unavailable(error)))),
        };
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

        self.make_room(&files).await?;
        let downloaded = self.download(source, offer, contents, fetch).await;
        progress.lock().has_arrived = downloaded.is_ok();
        let outcome = match downloaded {
            Ok(()) => tokio::select! {
                biased;
                outcome = self.check_and_import(manifest) => outcome?,
                () = keep_asking => unreachable!("it loops"),
            },
            failure => failure,
        };
        if matches!(outcome, Err(Fault::Local(_) | Fault::Damage(_))) {
            // The disk may be full, and the machine needs the room.
            let _ = self.remove_staged().await;
        }
        Ok(outcome)
    }

    /// Deletes the backlog, and the machine too if the disk cannot hold the copy beside it. A voter's data goes only if that is enough.
    async fn make_room(&self, files: &[Listed]) -> io::Result<()> {
        self.storage.log().trim_backlog(|_, _| false).await?;
        let (machine, files) = (self.storage.applier().machine(), files.to_vec());
        let is_dear =
            self.storage.log().contents() == Contents::Whole && self.storage.applier().machine_end() > 0;
        let is_in_the_way = move || {
            let lacking = Download::lacking_bytes(&files, |part| machine.staging(part))?;
            Ok(lacking > 0 && (!is_dear || lacking <= machine.disk_bytes()))
        };
        if !self.workers.run(is_in_the_way).await.unwrap_or(false) {
            return Ok(());
        }
        tracing::warn!(
            "the disk has no room for a copy beside this node's old data, which is therefore deleted first"
        );
        self.storage.clear().await
    }

    /// Stages the files of an export.
    async fn download<F: Future<Output = Result<Piece, Error>>>(
        &self,
        source: &str,
        offer: Offer,
        contents: Contents,
        fetch: impl Fn(Wanted) -> F,
    ) -> Result<(), Fault> {
        let pace = Pace { piece_bytes: self.tuning.batch_bytes as u32, depth: self.tuning.copy_depth };
        let (machine, files) = (self.storage.applier().machine(), offer.files.clone());
        let prepare = move || Download::prepare(&files, pace, |part| machine.staging(part));
        self.exporter.close_relay().await.map_err(Fault::Local)?;
        let download = self.workers.run(prepare).await.map_err(Fault::Local)?;
        let is_for_replicas = contents == Contents::SharedOnly;
        let _relay = is_for_replicas.then(|| self.exporter.relay(download.relay(), offer));
        self.persist(download, source, fetch).await.map_err(|interruption| match interruption {
            Interruption::Sender(error) => Fault::Sender(error),
            Interruption::Local(error) => Fault::Local(error),
        })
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
        match self.workers.run(move || machine.scrub_staged(with_voter_part)).await {
            Ok(()) => {}
            Err(error) if error.kind() == io::ErrorKind::InvalidData => return Ok(Err(Fault::Damage(error))),
            Err(error) => return Ok(Err(Fault::Local(error))),
        }
        let paused = self.storage.applier().pause().await;
        self.storage.discard(&paused).await?;
        let import = move || {
            let imported = applier.machine().import(with_voter_part);
            applier.locate_machine();
            Ok((imported, paused))
        };
        match self.workers.run(import).await? {
            (Ok(()), paused) => self.storage.adopt_copy(&paused, manifest).await.map(Ok),
            (Err(error), _) => Ok(Err(Fault::Local(error))),
        }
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
