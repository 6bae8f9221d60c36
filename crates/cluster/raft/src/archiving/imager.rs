//! Uploads an image of this node's machine, for its own leadership or for the leader.
//!
//! Each node merges its files in its own way, so only the node that made the last image can upload just what has changed. It
//! creates chunks and nothing else. The leader alone writes segments and deletes, so the archive still has one writer.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_archive::{Archive, Header, KnownFiles, Result, Uploaded};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::Error;
use crate::consensus::phase::Lifecycle;
use crate::host::Workers;
use crate::log::Contents;
use crate::machine::end_of;
use crate::peer::NewImage;
use crate::storage::Storage;
use crate::types::plain;

/// For a follower to apply what the archive already has.
const CATCH_UP_TIME: Duration = Duration::from_secs(5);
const TERM_CHECK: Duration = Duration::from_millis(100);

pub struct Imager {
    archive: Archive,
    lifecycle: Arc<Lifecycle>,
    storage: Arc<Storage>,
    workers: Arc<dyn Workers>,
    /// With the count of [copies](Storage::copies) that they are true of.
    known: Mutex<(u64, Arc<KnownFiles>)>,
    calling_off: Notify,
}

/// How far an upload has come.
pub struct Progress {
    /// The first entry that the image lacks.
    pub next: u64,
    pub bytes: u64,
    pub total_bytes: u64,
}

impl Imager {
    pub fn new(
        archive: Archive,
        lifecycle: Arc<Lifecycle>,
        storage: Arc<Storage>,
        workers: Arc<dyn Workers>,
    ) -> Self {
        let (known, calling_off) = Default::default();
        Self { archive, lifecycle, storage, workers, known, calling_off }
    }

    /// For the leader that wrote `head`, and only for as long as it leads.
    pub async fn answer(&self, head: &Header) -> std::result::Result<NewImage, Error> {
        let (log, called_off) = (self.storage.log(), self.calling_off.notified());
        let follows_it = || {
            self.lifecycle.voter().is_some_and(|voter| voter.term() == head.term)
                && log.incarnation() == head.lineage.incarnation()
                && log.contents() == Contents::Whole
                && self.lifecycle.fill().is_none()
        };
        let upload = async {
            let reached = timeout(CATCH_UP_TIME, self.storage.applier().reach(head.end())).await;
            reached.map_err(|_| Error::unavailable("it is behind"))?;
            // This also proves that its settings lead to the leader's archive.
            self.archive.whole_image(head).await.map_err(Error::unavailable)?;
            self.upload(Some(head), head.sequence + 1, drop).await.map_err(Error::unavailable)
        };
        let (copies, moved_on) =
            (self.storage.copies(), || Error::unavailable("it does not follow that leader"));
        let is_over = async {
            while follows_it() {
                sleep(TERM_CHECK).await;
            }
        };
        tokio::select! {
            biased;
            () = called_off => Err(Error::unavailable("it is erasing rows")),
            () = is_over => Err(moved_on()),
            image = upload => image.and_then(|it| (follows_it() && self.storage.copies() == copies).then_some(it).ok_or_else(moved_on)),
        }
    }

    /// Ends the uploads for a leader, which may hold rows that are being erased.
    pub fn call_off(&self) {
        self.calling_off.notify_waiters();
    }

    /// `on_progress` is first called before the log can be trimmed past the image.
    pub async fn upload(
        &self,
        head: Option<&Header>,
        generation: u64,
        on_progress: impl Fn(Progress) + Sync,
    ) -> Result<NewImage> {
        let (log, applier) = (self.storage.log(), self.storage.applier());
        let gate = applier.proceed().await;
        let next = applier.machine_end().saturating_sub(1).max(log.range().start);
        on_progress(Progress { next, bytes: 0, total_bytes: 0 });
        let (machine, copies) = (applier.machine(), self.storage.copies());
        let ((index, export), gate) = self.workers.run(move || Ok((machine.export(true)?, gate))).await?;
        let (next, machine_end) = (end_of(index), applier.machine_end());
        let base = log.position(next).ok_or_else(|| io::Error::other("the log has moved on"))?;
        drop(gate);

        let total_bytes = export.listing().iter().map(|file| file.bytes).sum();
        let known = Some(self.known.lock().clone()).filter(|(of, _)| *of == copies).unwrap_or_default().1;
        let on_progress = |bytes| on_progress(Progress { next, bytes, total_bytes });
        let upload = self.archive.upload(
            &self.workers,
            ((&base).into(), export),
            (head, &known),
            generation,
            on_progress,
        );
        let Uploaded { list, files } = upload.await?;
        *self.known.lock() = (copies, files.into());
        Ok(NewImage { list, last: base.last_log_id.map(plain), machine_end })
    }
}
