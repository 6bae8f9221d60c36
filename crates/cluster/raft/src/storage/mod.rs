//! Changes that concern the log and the machine together: joining a lineage, beginning one, and repair.
//!
//! Each pauses applying, and none may run beside Raft.

pub mod apply;
pub mod known_replicas;
pub mod sidecar;
pub mod sync_state;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bucketsync_recovery::{Lineage, LogId};
use tokio::sync::watch;

use crate::host::Workers;
use crate::log::{Contents, Fault, Log, Manifest};
use crate::storage::apply::{Applier, Paused};
use crate::storage::sync_state::SyncState;
use crate::tasks::until;
use crate::types::{self, LogEntry, Position};

pub struct Storage {
    log: Arc<Log>,
    applier: Arc<Applier>,
    sync_state: Arc<SyncState>,
    wants_refill: watch::Sender<bool>,
    copies: AtomicU64,
}

impl Storage {
    pub fn new(log: Arc<Log>, applier: Arc<Applier>, sync_state: Arc<SyncState>) -> Self {
        let (wants_refill, copies) = Default::default();
        Self { log, applier, sync_state, wants_refill, copies }
    }

    pub fn log(&self) -> &Arc<Log> {
        &self.log
    }

    pub fn applier(&self) -> &Arc<Applier> {
        &self.applier
    }

    /// How often the machine has been filled from a peer.
    pub fn copies(&self) -> u64 {
        self.copies.load(Ordering::SeqCst)
    }

    /// Asks for the machine to be replaced by a peer's copy, unless that is under way.
    pub fn request_refill(&self) {
        if self.log.contents() != Contents::Void {
            self.wants_refill.send_replace(true);
        }
    }

    pub fn wants_refill(&self) -> bool {
        *self.wants_refill.borrow()
    }

    pub fn is_damaged(&self) -> bool {
        self.log.fault().borrow().is_some() || *self.wants_refill.borrow()
    }

    /// Resolves when there is something to repair.
    pub async fn damaged(&self) {
        let (mut refill, mut fault) = (self.wants_refill.subscribe(), self.log.fault());
        tokio::select! {
            biased;
            () = until(&mut refill, |wanted| wanted.then_some(())) => {}
            _ = until(&mut fault, Clone::clone) => {}
        }
    }

    /// Waits until the entries before `end` are applied. Returns false if damage is found first, as they then may never be.
    pub async fn apply_to(&self, end: u64) -> bool {
        tokio::select! {
            biased;
            () = self.applier.reach(end) => true,
            () = self.damaged() => false,
        }
    }

    /// Gives up whatever is damaged. Fails if the log can no longer be written.
    pub async fn repair(&self) -> io::Result<()> {
        let paused = self.applier.pause().await;
        let fault = self.log.fault().borrow().clone();
        match fault {
            Some(Fault::Broken(reason)) => return Err(io::Error::other(reason)),
            Some(Fault::Damaged(index)) => self.truncate(&paused, index).await?,
            None => {}
        }
        if *self.wants_refill.borrow() {
            self.discard(&paused).await?;
            self.wants_refill.send_replace(false);
        }
        Ok(())
    }

    async fn truncate(&self, paused: &Paused, end: u64) -> io::Result<()> {
        self.log.truncate(end).await?;
        self.applier.restart_at(paused, end.min(self.applier.end()));
        Ok(())
    }

    /// Whether the log has this entry, and so all before it.
    pub fn holds(&self, entry: &LogEntry) -> bool {
        self.log.position(entry.log_id.index + 1).is_some_and(|own| own.last_log_id == Some(entry.log_id))
    }

    /// Durably writes committed entries, in the place of any uncommitted ones from the first one's index on.
    pub async fn overwrite_tail(&self, entries: Vec<LogEntry>) -> io::Result<()> {
        let Some(start) = entries.first().map(|first| first.log_id.index) else { return Ok(()) };
        if start < self.log.range().end {
            assert!(start >= self.log.progress().committed, "committed entries never differ");
            self.truncate(&self.applier.pause().await, start).await?;
        }
        self.log.append_durably(entries).await
    }

    /// Durably marks the machine as not to be trusted.
    pub async fn discard(&self, paused: &Paused) -> io::Result<()> {
        self.applier.restart_at(paused, 0);
        self.sync_state.set(false);
        self.log.relabel(self.log.manifest().lineage, Contents::Void).await
    }

    /// Gives up the machine, and deletes its files.
    pub async fn clear(&self) -> io::Result<()> {
        let paused = self.applier.pause().await;
        self.discard(&paused).await?;
        if let Err(error) = self.applier.clear(paused).await {
            tracing::warn!(%error, "cannot delete this node's old data");
        }
        Ok(())
    }

    /// Deletes the entries of a read replica that has given up its machine. No cold start asks for them.
    pub async fn clear_log(&self) -> io::Result<()> {
        let (_paused, manifest) = (self.applier.pause().await, self.log.manifest());
        assert_eq!(manifest.contents, Contents::Void, "a machine needs its log");
        let Some(base) = self.log.position(self.log.range().end) else { return Ok(()) };
        self.log.reset(Manifest { base, ..manifest }).await
    }

    /// Replaces the machine with what has been staged and checked. The outer error is a failure of the log.
    pub async fn import(&self, workers: &Arc<dyn Workers>, manifest: Manifest) -> io::Result<io::Result<()>> {
        let (applier, with_voter_part) = (self.applier.clone(), manifest.contents == Contents::Whole);
        let paused = applier.pause().await;
        self.discard(&paused).await?;
        let import = move || {
            let imported = applier.machine().import(with_voter_part);
            applier.locate_machine();
            Ok((imported, paused))
        };
        match workers.run(import).await? {
            (Ok(()), paused) => self.adopt_copy(&paused, manifest).await.map(Ok),
            (Err(error), _) => Ok(Err(error)),
        }
    }

    /// Starts the log again after a copy that the machine has imported.
    pub async fn adopt_copy(&self, paused: &Paused, manifest: Manifest) -> io::Result<()> {
        assert_eq!(self.log.contents(), Contents::Void, "a copy replaces only data that was given up");
        self.reset(paused, manifest).await?;
        // Damage that was reported meanwhile was in the data that has just been replaced.
        self.wants_refill.send_replace(false);
        self.copies.fetch_add(1, Ordering::SeqCst);
        Ok(())
    }

    async fn reset(&self, paused: &Paused, manifest: Manifest) -> io::Result<()> {
        let first = manifest.first();
        self.log.reset(manifest).await?;
        self.applier.restart_at(paused, first);
        Ok(())
    }

    /// Brings the log into line with the cluster's `lineage`, for use with the `wanted` contents. Returns
    /// false, and changes nothing, if only a copy can do that.
    pub async fn conform(&self, lineage: &Lineage, wanted: Contents) -> io::Result<bool> {
        let paused = self.applier.pause().await;
        let manifest = self.log.manifest();
        let sound = match manifest.lineage.fork(lineage) {
            None => Some(u64::MAX),
            // Only the log tells which entries the machine holds, so it must cover them all.
            Some(fork) => {
                let kept = self.log.end_of_prefix(|id| fork.keeps(types::plain(id)));
                kept.filter(|&end| end >= self.applier.machine_end())
            }
        };
        let Some(sound) = sound.filter(|_| [Contents::Whole, wanted].contains(&manifest.contents)) else {
            return Ok(false);
        };
        // A read replica takes all of its log to be committed, which a former voter's may not be.
        let is_demoted = manifest.contents != wanted;
        let end = if is_demoted { sound.min(self.log.progress().committed) } else { sound };
        self.truncate(&paused, end).await?;
        self.log.relabel(lineage.clone(), wanted).await?;
        if wanted == Contents::SharedOnly {
            // Deletions no longer reach it. This also finishes a demotion that a crash cut short.
            self.applier.forget_voter_part(&paused).await?;
        }
        Ok(true)
    }

    /// If the log has lost entries that the machine holds, makes those durable and returns the last one's index.
    pub async fn machine_beyond_log(&self, _: &Paused) -> io::Result<Option<u64>> {
        if self.applier.machine_end() <= self.log.range().end {
            return Ok(None);
        }
        let (durable, applied) = self.applier.flush().await?;
        if durable != applied {
            return Err(io::Error::other(format!(
                "the log has lost entries {}..={applied}, which the stored data needs, and no peer has them; \
                 empty the data directory to start again from the source",
                durable + 1
            )));
        }
        Ok(Some(applied))
    }

    /// Puts the log into a new incarnation. With a `base`, it starts again after that entry.
    pub async fn begin_incarnation(
        &self,
        paused: &Paused,
        lineage: Lineage,
        base: Option<LogId>,
        first_entry: Option<LogEntry>,
    ) -> io::Result<()> {
        assert_eq!(self.log.contents(), Contents::Whole, "a coordinator holds all that a voter should");
        if let Some(LogId { term, index }) = base {
            tracing::warn!(index, "the log is damaged or missing; continuing from the stored data");
            let base = Position { last_log_id: Some(types::log_id(term, index)), ..Position::default() };
            self.reset(paused, Manifest { base, lineage, contents: Contents::Whole }).await?;
        } else {
            self.log.relabel(lineage, Contents::Whole).await?;
        }
        // No entry is committed until there is a leader, and other voters may need a copy before that. The machine's parts
        // must first draw level, and what any of them holds was committed.
        self.log.commit(self.applier.machine_end());
        self.log.append_durably(first_entry.into_iter().collect()).await
    }
}
