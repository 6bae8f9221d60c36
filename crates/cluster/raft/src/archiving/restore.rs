//! Fills a voter from the archive, when it is about to begin a cold start with less.
//!
//! The node ends with a log of committed entries, as if it had been given the disk of a voter that stopped there. Recovery
//! already allows for any such disk. The other voters then copy this one, or restore too if its image is still arriving.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bucketsync_archive::ownership::{Choice, choose, continues};
use bucketsync_archive::{Archive, Error, Header, Image, Result};
use bucketsync_recovery::{Lineage, Name, Obstacle, Owner, Report};
use bucketsync_transfer::Download;
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::DropGuard;

use super::Archiving;
use super::seen::Seen;
use super::upload::QUIET;
use crate::consensus::phase::{Lifecycle, Phase};
use crate::host::Workers;
use crate::log::{Contents, Manifest};
use crate::retention::trim::Trimmer;
use crate::storage::Storage;
use crate::tasks::Tasks;
use crate::witness::WitnessClient;

/// Between attempts. It is longer after damage, which a whole download may be needed to find.
const RETRY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(15));
const EMPTY: &str = "it is empty, although the database has had a cluster. Check its URL and its mount, or run \
                     `bucketsync teardown --yes --config FILE` if that cluster is not wanted";
const VANISHED: &str = "it is empty, although this cluster has written it. Check its URL and its mount";
const DISPUTED: &str = "it holds a later branch of the log than the disks and the database do. If those were restored, \
                        empty the voters' data directories";

/// What a voter should do before a cold start.
pub enum Advice {
    Restore(Box<Header>),
    /// Go on from its disk.
    Start,
}

pub struct Restorer {
    pub archiving: Archiving,
    /// Set only in a simulation.
    pub direct_archive: Option<Archive>,
    pub lifecycle: Arc<Lifecycle>,
    pub storage: Arc<Storage>,
    pub trimmer: Arc<Trimmer>,
    pub workers: Arc<dyn Workers>,
    pub witness: Arc<WitnessClient>,
    pub tasks: Tasks,
    pub attempts: AtomicU64,
    pub local_failures: AtomicU64,
    pub seen: Arc<Seen>,
    /// The last failure, and when to try again.
    pub failure: Mutex<Option<(Obstacle, Instant)>>,
}

impl Restorer {
    /// The archive must answer, since a backup from after the record's last marks looks like an intact disk. A log that `is_current`
    /// goes on if the answer is that nothing can be restored.
    pub async fn consult(
        &self,
        own: &Report,
        record: Option<&Owner>,
        is_current: bool,
    ) -> std::result::Result<Advice, Obstacle> {
        let knows_no_cluster = !own.can_lead() && record.is_none();
        // A node with no peers goes on from its machine, with or without a record.
        let is_alone = own.cluster().is_some() && own.membership.voters().iter().all(Name::is_anonymous);
        if knows_no_cluster
            && (!own.is_whole || !is_alone && self.witness.keeps_record().await.map_err(Obstacle::Witness)?)
        {
            return Ok(Advice::Start);
        } else if let Some((obstacle, _)) =
            self.failure.lock().clone().filter(|(_, until)| Instant::now() < *until)
        {
            return Err(obstacle);
        } else if knows_no_cluster {
            let head = self.abandoned_head(own, is_alone).await.map_err(|error| self.note_failure(error))?;
            return Ok(head.map_or(Advice::Start, |head| Advice::Restore(head.into())));
        }
        match self.head_for(own, record, is_current).await.map_err(|error| self.note_failure(error))? {
            Some(head) => self.compare(head, own, record).await,
            None => {
                *self.failure.lock() = None;
                Ok(Advice::Start)
            }
        }
    }

    /// `None` if the node may start as if there were no archive.
    async fn head_for(
        &self,
        own: &Report,
        record: Option<&Owner>,
        is_current: bool,
    ) -> Result<Option<Header>> {
        let archive = &self.archiving.archive;
        let (has_log, seen) = (own.can_lead(), self.seen.end(own.lineage.history()));
        if self.failure.lock().is_none() {
            self.lifecycle.wait_for(format!(
                "the archive {} to answer. To start without it, take `archive` out of service.yaml",
                archive.url()
            ));
        }
        let head = match has_log {
            true => archive.head().await.and_then(|head| head.header),
            false => archive.restorable().await,
        };
        let has_answered = !matches!(head, Err(Error::Unavailable(_)));
        let is_current = has_log && is_current && seen <= Some(own.rank());
        let head = match head {
            // A new cluster would replace the record, without which the right archive is never restored.
            Ok(None) if own.is_blank() => Err(Error::Unavailable(EMPTY.into())),
            Ok(None) if is_current && archive.check_is_begun().await.is_ok() => Ok(None),
            Ok(None) if seen.is_some() => Err(Error::Unavailable(VANISHED.into())),
            Err(error @ (Error::Damaged(_) | Error::Refused(_))) if is_current => {
                tracing::warn!("starting without the archive: {error}");
                Ok(None)
            }
            head => head,
        };
        let is_unbegun = own.is_blank() && record.is_none_or(Owner::is_as_founded);
        match head {
            // The founding of the record's cluster was cut short, so its archive has nothing.
            Err(_) if has_answered && is_unbegun && self.witness.has_been_read().await == Ok(false) => {
                Ok(None)
            }
            head => head,
        }
    }

    async fn compare(
        &self,
        head: Header,
        own: &Report,
        record: Option<&Owner>,
    ) -> std::result::Result<Advice, Obstacle> {
        match choose(&head, own, record, &self.archiving.source_address) {
            Choice::ArchiveIfSameRun
                if self.witness.instance().await.map_err(Obstacle::Witness)?.as_ref()
                    == Some(&head.source.instance) =>
            {
                Ok(Advice::Restore(head.into()))
            }
            Choice::Disk | Choice::ArchiveIfSameRun => {
                *self.failure.lock() = None;
                Ok(Advice::Start)
            }
            Choice::Archive => Ok(Advice::Restore(head.into())),
            Choice::DisputedIfQuiet
                if self.is_being_written(&head).await.map_err(|error| self.note_failure(error))? =>
            {
                Ok(Advice::Start)
            }
            Choice::Disputed | Choice::DisputedIfQuiet => {
                Err(self.note_failure(Error::Refused(DISPUTED.into())))
            }
        }
    }

    /// For when there is no record. The archive is taken for ours if its writer read the same address, and has stopped.
    async fn abandoned_head(&self, own: &Report, is_alone: bool) -> Result<Option<Header>> {
        let Archiving { archive, source_address, .. } = &self.archiving;
        let may_be_ours =
            |head: &Header| head.source.address == *source_address && !own.is_foreign_to(&head.lineage);
        let may_have_more = |head: &Header| head.end() > own.machine_end || !continues(&own.lineage, head);
        let head = archive.restorable().await?.filter(may_be_ours);
        let Some(head) = head.filter(|it| !is_alone || may_have_more(it)) else { return Ok(None) };
        Ok((!self.is_being_written(&head).await?).then_some(head))
    }

    async fn is_being_written(&self, head: &Header) -> Result<bool> {
        let archive = &self.archiving.archive;
        if self.failure.lock().is_none() {
            self.lifecycle
                .wait_for(format!("a sign that another cluster writes the archive {}", archive.url()));
        }
        sleep(QUIET).await;
        Ok(archive.head().await?.next > head.sequence + 1)
    }

    /// The node's nonce is spent, whatever the outcome. An outer error is a failure of the local log.
    pub async fn restore(&self, head: &Header) -> io::Result<std::result::Result<(), Obstacle>> {
        self.lifecycle.enter(Phase::Preparing(None));
        self.attempts.fetch_add(1, SeqCst);
        self.seen.note(head).await?;
        let began = Instant::now();
        if let Err(error) = self.take(head).await? {
            return Ok(Err(self.note_failure(error)));
        }
        tracing::info!(index = head.end(), took = ?began.elapsed(), "restored from the archive");
        Ok(Ok(()))
    }

    /// For an admitted voter with no log, in the cluster of that lineage. Returns whether it has restored.
    pub async fn restore_beside(&self, lineage: &Lineage) -> io::Result<bool> {
        let outcome = match self.archiving.archive.restorable().await {
            Ok(Some(head)) if continues(lineage, &head) => self.take(&head).await?,
            Ok(_) => return Ok(false),
            Err(error) => Err(error),
        };
        Ok(outcome.map_err(|error| self.note_failure(error)).is_ok())
    }

    fn note_failure(&self, error: Error) -> Obstacle {
        let pause = match error {
            Error::Unavailable(_) | Error::Fenced => RETRY.0,
            // It may pass, but each attempt is a download.
            Error::Local(_) => RETRY.1.min(RETRY.0 * (1 << self.local_failures.fetch_add(1, SeqCst).min(8))),
            _ => RETRY.1,
        };
        let obstacle = Obstacle::Archive(self.archiving.archive.url().into(), error.to_string());
        self.lifecycle.wait_for(obstacle.to_string());
        self.failure.lock().insert((obstacle, Instant::now() + pause)).0.clone()
    }

    async fn take(&self, head: &Header) -> io::Result<Result<()>> {
        let (archive, log, applier) = (&self.archiving.archive, self.storage.log(), self.storage.applier());
        self.lifecycle.wait_for(format!("the data from the archive {}", archive.url()));
        // What the machine holds was committed.
        let agreed = || log.progress().committed.max(applier.machine_end()).min(log.range().end);
        let can_follow = log.history().is_some()
            && applier.machine_end() <= head.end()
            && self.storage.conform(&head.lineage, Contents::Whole).await?
            && agreed() >= head.image.first_entry;
        if !can_follow && let Err(error) = self.take_image(head).await? {
            return Ok(Err(error));
        }
        let mut segments = pin!(archive.entries(head, agreed()));
        while let Some(entries) = segments.next().await {
            let mut entries = match entries {
                Ok(entries) => entries,
                Err(error) => return Ok(Err(error)),
            };
            let Some((start, end)) =
                entries.first().map(|it| (it.log_id.index, it.log_id.index + entries.len() as u64))
            else {
                continue;
            };
            self.lifecycle.set_progress(format!("{} entries to go", head.end() - start));
            entries.retain(|entry| !self.storage.holds(entry));
            self.storage.overwrite_tail(entries).await?;
            log.commit(end);
            // One segment is applied while the next is written, and no more pile up.
            if !self.storage.apply_to(start).await {
                return Ok(Err(Error::Local(io::Error::other("this node's own data is damaged"))));
            }
            self.trimmer.trim_while_catching_up().await?;
        }
        Ok(Ok(()))
    }

    async fn take_image(&self, head: &Header) -> io::Result<Result<()>> {
        let (archive, machine) = (&self.archiving.archive, self.storage.applier().machine());
        let prepared = async {
            let image = archive.whole_image(head).await?;
            let (done, total) = (AtomicU64::new(0), image.bytes());
            let is_on_demand = total >= self.archiving.on_demand_from_bytes;
            self.check_room(&image, is_on_demand).await?;
            let on_piece = |bytes: u32| {
                let done = done.fetch_add(bytes.into(), SeqCst);
                self.lifecycle.set_progress(format!("{} of {} MB", done >> 20, total >> 20));
            };
            if !is_on_demand {
                super::rehearsal::stage(archive, &self.workers, &image, machine, on_piece).await?;
            }
            Ok((image.base.clone().try_into()?, is_on_demand.then_some(image)))
        };
        let (base, unfetched) = match prepared.await {
            Ok(prepared) => prepared,
            Err(error) => return Ok(Err(error)),
        };
        let manifest = Manifest { base, lineage: head.lineage.clone(), contents: Contents::Whole };
        let mut fill = None;
        if let Some(image) = unfetched {
            self.storage.clear().await?;
            match self.begin_fill(&image).await {
                Ok(begun) => fill = Some(begun),
                Err(error) => return Ok(Err(error.into())),
            }
        }
        let imported = self.storage.import(&self.workers, manifest).await?;
        if imported.is_ok() {
            fill.map(DropGuard::disarm);
        }
        Ok(imported.map_err(Error::Local))
    }

    async fn check_room(&self, image: &Image, is_cleared_first: bool) -> io::Result<()> {
        let (machine, files) = (self.storage.applier().machine(), image.listing());
        let lacking = move || {
            let freed = if is_cleared_first { machine.disk_bytes() } else { 0 };
            Ok(Download::lacking_bytes(&files, |part| machine.staging(part))?.saturating_sub(freed))
        };
        match self.workers.run(lacking).await? {
            0 => Ok(()),
            bytes => Err(io::Error::other(format!(
                "this node's disk needs {} GB more room",
                bytes.div_ceil(1_000_000_000)
            ))),
        }
    }
}
