//! What a voter remembers having seen in its archive. A folder that is not mounted looks like a new one, and a restore that was
//! cut short leaves what looks like a whole log.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_archive::{Archive, Header};
use bucketsync_recovery::Rank;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::consensus::phase::Lifecycle;
use crate::storage::sidecar::Sidecar;

/// The shortest and the longest pause between two looks at an archive that has yet to be written.
const LOOK_AGAIN: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(30));

#[derive(Clone, Serialize, Deserialize)]
struct Sighting {
    url: String,
    history: Option<u64>,
    end: Rank,
}

pub struct Seen {
    archive: Archive,
    file: Sidecar,
    latest: Mutex<Option<Sighting>>,
    writing: tokio::sync::Mutex<()>,
}

impl Seen {
    /// Blocks while it reads its file.
    pub fn open(archive: Archive, file: Sidecar) -> Self {
        Self { archive, latest: file.load::<Option<_>>().flatten().into(), file, writing: Default::default() }
    }

    /// For a node that has no archive. Taking the setting out is how an operator gives up on one that is gone.
    pub async fn forget(file: Sidecar) {
        if let Err(error) = file.store(&None::<Sighting>).await {
            tracing::warn!(%error, "cannot record that this node has no archive");
        }
    }

    /// Blocks.
    pub fn is_in(file: &Sidecar) -> bool {
        file.load::<Option<Sighting>>().flatten().is_some()
    }

    /// How far the archive has reached at least, if it has been seen to hold that history.
    pub fn end(&self, history: Option<u64>) -> Option<Rank> {
        let latest = self.latest.lock();
        latest.as_ref().filter(|it| it.url == self.archive.url() && it.history == history).map(|it| it.end)
    }

    pub async fn note(&self, head: &Header) -> io::Result<()> {
        let (url, history) = (self.archive.url().to_owned(), head.lineage.history());
        let sighting = Some(Sighting { url, history, end: head.lineage.rank_of(head.last) });
        let _only = self.writing.lock().await;
        self.file.store(&sighting).await?;
        *self.latest.lock() = sighting;
        Ok(())
    }

    pub async fn note_if_first(&self, head: &Header) {
        if self.end(head.lineage.history()).is_none()
            && let Err(error) = self.note(head).await
        {
            tracing::warn!(%error, "cannot record that the archive has been written");
        }
    }

    /// Only the leader writes the archive, so each voter looks until it has seen that happen.
    pub async fn watch(self: Arc<Self>, lifecycle: Arc<Lifecycle>) {
        let mut pause = LOOK_AGAIN.0;
        loop {
            sleep(pause).await;
            let history = lifecycle.voter().map(|voter| voter.lineage().history());
            let Some(history) = history.filter(|it| self.end(*it).is_none()) else { continue };
            pause = LOOK_AGAIN.1.min(pause + pause / 10);
            if let Ok(Some(head)) = self.archive.head().await.and_then(|head| head.header)
                && head.lineage.history() == history
            {
                self.note_if_first(&head).await;
            }
        }
    }
}
