//! The receiving side. The machine is given up only once the whole copy is on this node's disk.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_recovery::Lineage;
use bucketsync_transfer::{Download, Interruption, Pace, Piece, Wanted};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::export::Exporter;
use crate::host::Workers;
use crate::identity::NodeIdentity;
use crate::log::{Contents, Manifest};
use crate::peer::{Offer, Peers, Reply, Request, TrafficClass, unexpected_reply};
use crate::phase::Lifecycle;
use crate::storage::Storage;
use crate::tasks::until;
use crate::touch::Touch;
use crate::{Error, Tuning};

const RETRY: Duration = Duration::from_millis(500);
const DECLINED_RETRY: Duration = Duration::from_millis(100);
/// A sender that is cut off is waited for as long as the copy has taken so far, since starting again from another
/// would cost that much, but for no longer than this.
const MAX_PATIENCE: Duration = Duration::from_secs(60);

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
    pub touch: Arc<Touch>,
    pub peers: Arc<Peers>,
    pub workers: Arc<dyn Workers>,
    pub tuning: Tuning,
    /// Held while the staged files are in use.
    pub staging: Mutex<()>,
}

impl Importer {
    /// Replaces the machine and the log with a copy from `source`, if its lineage `is_wanted`. An error is a failure of
    /// the local log.
    pub async fn fetch(
        &self,
        source: &str,
        contents: Contents,
        is_wanted: impl Fn(&Lineage) -> bool,
    ) -> io::Result<Fetched> {
        self.touch.set(false);
        let (_staging, caller) = (self.staging.lock().await, self.identity.label());
        let offer = match self.ask_for_offer(source, &caller, contents).await {
            Ok(offer) => offer,
            Err(error) => {
                self.lifecycle
                    .wait_for(format!("a copy of the data, which {source} does not offer: {error}"));
                self.peers.hang_up(source, TrafficClass::Copy);
                sleep(DECLINED_RETRY).await;
                return Ok(Fetched::Declined);
            }
        };
        self.lifecycle.wait_for(format!("a copy of the data from {source}"));
        let downloaded = match is_wanted(&offer.lineage) {
            true => self.download(source, &caller, offer, contents).await,
            false => Err(Error::unavailable("the peer is now in another incarnation")),
        };
        let copied = match downloaded {
            Ok(manifest) => self.import(manifest).await?,
            Err(error) => Err(error),
        };
        let _ =
            timeout(RETRY, self.peers.call(source, TrafficClass::Copy, Request::EndCopy { caller })).await;
        self.peers.hang_up(source, TrafficClass::Copy);
        match &copied {
            Ok(()) => tracing::info!(source, index = self.storage.applier().end(), "copied the data"),
            Err(error) => {
                tracing::warn!(source, %error, "could not copy the data; will try again");
                sleep(RETRY).await;
            }
        }
        Ok(if copied.is_ok() { Fetched::Copied } else { Fetched::Failed })
    }

    async fn ask_for_offer(&self, source: &str, caller: &str, contents: Contents) -> Result<Offer, Error> {
        let request =
            Request::StartCopy { caller: caller.to_owned(), with_voter_part: contents == Contents::Whole };
        match self.peers.call(source, TrafficClass::Copy, request).await? {
            Reply::Offer(offer) => Ok(*offer),
            _ => Err(unexpected_reply()),
        }
    }

    /// Stages the files of an export, and returns the manifest of the log that follows them.
    async fn download(
        &self,
        source: &str,
        caller: &str,
        offer: Offer,
        contents: Contents,
    ) -> Result<Manifest, Error> {
        let Offer { id, files, base, lineage } = offer.clone();
        let manifest = Manifest { base: base.try_into().map_err(Error::unavailable)?, lineage, contents };
        let fetch = async |wanted| {
            let request = Request::Piece { caller: caller.to_owned(), offer: id, wanted };
            match self.peers.call(source, TrafficClass::Copy, request).await? {
                Reply::Piece(piece) => Ok(piece),
                _ => Err(unexpected_reply()),
            }
        };

        let pace = Pace { piece_bytes: self.tuning.batch_bytes as u32, depth: self.tuning.copy_depth };
        let machine = self.storage.applier().machine();
        let prepare = move || Download::prepare(&files, pace, |part| machine.staging(part));
        self.exporter.close_relay().await.map_err(Error::unavailable)?;
        let failure = match self.workers.run(prepare).await {
            Ok(download) => {
                let is_for_replicas = contents == Contents::SharedOnly;
                let _relay = is_for_replicas.then(|| self.exporter.relay(download.relay(), offer));
                match self.persist(download, source, fetch).await {
                    Ok(()) => return Ok(manifest),
                    Err(Interruption::Sender(error)) => return Err(error),
                    Err(Interruption::Local(error)) => error,
                }
            }
            Err(error) => error,
        };
        // The disk may be full, and the machine needs the room.
        let _ = self.remove_staged().await;
        Err(Error::unavailable(failure))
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

    async fn import(&self, manifest: Manifest) -> io::Result<Result<(), Error>> {
        let paused = self.storage.applier().pause().await;
        self.storage.discard(&paused).await?;
        let (applier, with_voter_part) =
            (self.storage.applier().clone(), manifest.contents == Contents::Whole);
        let import = move || {
            let imported = applier.machine().import(with_voter_part);
            applier.locate_machine();
            Ok((imported, paused))
        };
        match self.workers.run(import).await? {
            (Ok(()), paused) => self.storage.adopt_copy(&paused, manifest).await.map(Ok),
            (Err(error), _) => Ok(Err(Error::unavailable(error))),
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
    pub async fn tidy(self: Arc<Self>) {
        let mut touch = self.touch.watch();
        loop {
            until(&mut touch, |&is_in_touch| is_in_touch.then_some(())).await;
            if let Ok(_staging) = self.staging.try_lock()
                && let Err(error) = self.remove_staged().await
            {
                tracing::warn!(%error, "cannot remove the files of an unfinished copy");
            }
            until(&mut touch, |&is_in_touch| (!is_in_touch).then_some(())).await;
        }
    }
}
