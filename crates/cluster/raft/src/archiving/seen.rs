//! What a voter knows to have been in its archive. A folder that is not mounted looks like a new one, and a restore that was
//! cut short leaves what looks like a whole log.

use std::io;

use bucketsync_archive::{Archive, Header};
use bucketsync_recovery::Rank;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::storage::sidecar::Sidecar;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sighting {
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

    pub fn latest(&self) -> Option<Sighting> {
        self.latest.lock().clone()
    }

    pub async fn note(&self, head: &Header) -> io::Result<()> {
        let (url, history) = (self.archive.url().to_owned(), head.lineage.history());
        self.store(Some(Sighting { url, history, end: head.lineage.rank_of(head.last) })).await
    }

    async fn store(&self, sighting: Option<Sighting>) -> io::Result<()> {
        let _only = self.writing.lock().await;
        self.file.store(&sighting).await?;
        *self.latest.lock() = sighting;
        Ok(())
    }

    /// Takes the word of any peer that knows this archive to have held that history.
    pub async fn hear(&self, history: Option<u64>, peers: Vec<Sighting>) -> io::Result<()> {
        match peers.into_iter().find(|it| it.url == self.archive.url() && it.history == history) {
            None => Ok(()),
            sighting => self.store(sighting).await,
        }
    }

    pub async fn note_if_first(&self, head: &Header) {
        if self.end(head.lineage.history()).is_none()
            && let Err(error) = self.note(head).await
        {
            tracing::warn!(%error, "cannot record that the archive has been written");
        }
    }
}
