//! The leader's side. It ships the log every second, and now and then an image of a voter's machine, after which the earlier log can go.
//!
//! Nothing else waits for this. If the archive falls behind the start of the log, it starts again from a new image.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, UNIX_EPOCH};

use bucketsync_archive::ownership::{Claimant, Right, continues};
use bucketsync_archive::{Archive, Error, Head, Header, ImageLink, Result, Segment, Source, upload_time};
use bucketsync_recovery::end_after;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::ArchiveStatus;
use super::imager::{Imager, Progress};
use super::reset::Reset;
use super::seen::Seen;
use super::status::UploadState;
use crate::host::{WallClock, Workers};
use crate::identity::NodeIdentity;
use crate::leases::Pins;
use crate::membership::marks::MarkSchedule;
use crate::membership::survey::Surveyor;
use crate::peer::{NewImage, Peers, Reply, Request, TrafficClass, unexpected_reply};
use crate::storage::Storage;
use crate::tasks::until;
use crate::types::{LogEntry, Payload, named, plain};
use crate::{Leader, Witness};

const INTERVAL: Duration = Duration::from_secs(1);
/// With no entries, a segment still shows that the writer is alive.
const IDLE_INTERVAL: Duration = Duration::from_secs(5);
/// How long a rival waits to see that it is not.
pub(super) const QUIET: Duration = IDLE_INTERVAL.saturating_mul(2);
const RETRY: Duration = Duration::from_secs(1);
const REFUSED_RETRY: Duration = Duration::from_secs(15);
const SEGMENT_BYTES: u64 = 8 << 20;
/// An hour's worth. A restore fetches them all.
const MOST_SEGMENTS: u64 = 3600;
/// Enough for a reboot. The log that a restore must apply grows meanwhile.
const LONGEST_WAIT_FOR_IMAGER: Duration = Duration::from_secs(300);
const AUDIT_INTERVAL: Duration = Duration::from_secs(60);
/// After so long a gap, a rival may have written the next segment and deleted it again.
const LONG_PAUSE: Duration = Duration::from_secs(10);
/// The log is kept for an archive that has moved within this time. No node has this name, which lacks a port.
const PIN: (&str, Duration) = ("the archive", Duration::from_secs(90));

pub struct Uploader {
    pub archive: Archive,
    pub source_address: String,
    pub seen: Arc<Seen>,
    pub identity: Arc<NodeIdentity>,
    pub storage: Arc<Storage>,
    pub imager: Arc<Imager>,
    pub peers: Arc<Peers>,
    pub pins: Arc<Pins>,
    pub workers: Arc<dyn Workers>,
    pub surveyor: Arc<Surveyor>,
    pub witness: Arc<dyn Witness>,
    pub marks: Arc<MarkSchedule>,
    pub wall_clock: WallClock,
    /// The most log that may follow an image. It is less for a small machine.
    pub most_log_bytes: u64,
    /// `None` unless this node leads.
    pub upload_state: watch::Sender<Option<UploadState>>,
    pub renewals: AtomicU64,
    pub reset: Reset,
    pub hurry: Notify,
}

/// An image that has been uploaded, and waits for the log to reach all of its parts.
struct PendingImage {
    image: NewImage,
    /// The node that made it.
    imager: Option<String>,
    /// The head's count when it was taken.
    log_bytes: u64,
}

/// One unbroken run of segments from this writer.
struct Chain {
    /// `None` until the first segment, if that follows no earlier one.
    head: watch::Sender<Option<Header>>,
    new_image: Mutex<Option<PendingImage>>,
}

impl Uploader {
    pub fn status(&self) -> Option<ArchiveStatus> {
        self.upload_state.borrow().as_ref().map(|upload_state| upload_state.status(&self.archive))
    }

    pub async fn may_keep_versions(&self) -> bool {
        self.archive.may_keep_versions().await.unwrap_or(true)
    }

    /// The end of the entries that it holds. `None` if it is not going to get any more.
    pub fn end(&self) -> Option<u64> {
        self.upload_state.borrow().as_ref().map_or(Some(0), |it| it.refusal.is_none().then_some(it.end))
    }

    /// Returns once the archive has all that was committed before the call.
    pub async fn sync(&self, limit: Duration) -> std::result::Result<(), crate::Error> {
        let committed = self.storage.log().progress().committed;
        self.hurry.notify_one();
        self.wait(limit, |upload_state| upload_state.end >= committed).await
    }

    /// Returns once it holds nothing but an image that was taken after the call, and later entries. With `is_reset`, it is
    /// uploaded afresh, whoever wrote it.
    pub async fn renew(&self, is_reset: bool, limit: Duration) -> std::result::Result<(), crate::Error> {
        if is_reset {
            self.reset(limit).await?;
        }
        self.purge(limit).await.map_err(|why| match is_reset {
            true => crate::Error::refused(format!(
                "the archive was replaced, but still has its old objects: {why}"
            )),
            false => why,
        })
    }

    /// Returns once the head is ours. The order ends with this call.
    async fn reset(&self, limit: Duration) -> std::result::Result<(), crate::Error> {
        let _order = self.reset.order().await;
        self.update(|upload_state| upload_state.refusal = None);
        self.wait(limit, |_| !self.reset.is_ordered()).await.map_err(|why| {
            let outcome = if self.reset.is_writing() { "may have been" } else { "was not" };
            crate::Error::refused(format!("the archive {outcome} replaced: {why}"))
        })
    }

    async fn purge(&self, limit: Duration) -> std::result::Result<(), crate::Error> {
        let applied = self.storage.applier().machine_end();
        loop {
            let renewal = self.renewals.fetch_add(1, SeqCst) + 1;
            self.wait(limit, |upload_state| upload_state.purged.1 >= renewal).await?;
            // The image may fall in the middle of a segment that began before the call.
            if self
                .upload_state
                .borrow()
                .as_ref()
                .is_some_and(|upload_state| upload_state.purged.0 >= applied)
            {
                return Ok(());
            }
        }
    }

    /// Gives up when nothing has changed for as long as the `limit`, or sooner if requests are failing.
    async fn wait(
        &self,
        limit: Duration,
        is_done: impl Fn(&UploadState) -> bool,
    ) -> std::result::Result<(), crate::Error> {
        let (mut watched, mut seen, mut deadline) = (self.upload_state.subscribe(), None, Instant::now());
        loop {
            let upload_state = watched.borrow_and_update().clone().ok_or(crate::Error::NotLeader)?;
            let progress = (
                upload_state.upkeep_failure.is_none().then_some(upload_state.whole_at),
                upload_state.delay.clone(),
            );
            if is_done(&upload_state) {
                return Ok(());
            } else if let Some(why) = upload_state.refusal {
                return Err(crate::Error::refused(why));
            } else if seen.replace(progress.clone()) != Some(progress) {
                deadline = Instant::now() + if upload_state.is_failing { limit / 4 } else { limit };
            }
            if tokio::time::timeout_at(deadline, watched.changed()).await.is_err() {
                return Err(crate::Error::unavailable(
                    upload_state.trouble().map_or("its store does not answer", |it| it),
                ));
            }
        }
    }

    fn update(&self, change: impl FnOnce(&mut UploadState)) {
        self.upload_state.send_modify(|upload_state| _ = upload_state.as_mut().map(change));
    }

    pub async fn run(self: Arc<Self>, mut leadership: watch::Receiver<Option<Leader>>) {
        loop {
            let leader = until(&mut leadership, |it| it.clone().filter(|leader| !leader.is_ended())).await;
            self.upload_state.send_replace(Some(UploadState::new()));
            tokio::select! {
                biased;
                () = leader.ended() => {}
                never = self.keep_up(&leader) => match never {},
            }
            self.upload_state.send_replace(None);
        }
    }

    async fn keep_up(&self, leader: &Leader) -> Infallible {
        loop {
            let attempt = async {
                let Err(error) = self.write_chain(leader).await;
                self.update(|upload_state| upload_state.note_failure(&error));
                let pause = if let Error::Refused(_) = error { REFUSED_RETRY } else { RETRY };
                _ = timeout(pause, self.hurry.notified()).await;
            };
            tokio::select! {
                biased;
                () = self.reset.ordered_or_withdrawn() => {}
                () = attempt => {}
            }
        }
    }

    async fn write_chain(&self, leader: &Leader) -> Result<Infallible> {
        let is_reset = self.reset.is_ordered();
        let (next, head, is_continued) = self.claim(leader, is_reset).await?;
        if !is_reset
            && let Err(empty) = self.archive.check_is_begun().await
            && self.is_known_to_be_written().await?
        {
            return Err(empty);
        }
        self.archive.check_fencing().await?;
        self.update(|upload_state| upload_state.refusal = None);
        let new_image = match is_continued {
            true => None,
            false => Some(self.upload_image(head.as_ref(), next, true).await?),
        };
        let source = head.as_ref().map(|head| head.source.clone()).unwrap_or_default();
        let chain =
            Chain { head: watch::Sender::new(head.filter(|_| is_continued)), new_image: new_image.into() };
        tokio::select! {
            Err(error) = self.ship(leader, &chain, next, source, is_reset) => match error {
                Error::Fenced if is_reset && chain.head.borrow().is_none() => match self.archive.head().await?.header {
                    // A segment that we had sent before the order has arrived after it.
                    Ok(Some(head)) if head.lineage == self.storage.log().manifest().lineage && head.term == leader.term() => {
                        Err(Error::Unavailable("its last segment was still on its way".into()))
                    }
                    _ => Err(still_written()),
                },
                error => Err(error),
            },
            never = self.renew_when_due(&chain, next) => match never {},
        }
    }

    async fn is_known_to_be_written(&self) -> io::Result<bool> {
        let history = self.storage.log().manifest().lineage.history();
        if self.seen.end(history).is_none() {
            self.seen.hear(history, self.surveyor.archive_sightings().await).await?;
        }
        Ok(self.seen.end(history).is_some())
    }

    /// Returns the next sequence number, the head, and whether the log can go on from that.
    async fn claim(&self, leader: &Leader, is_reset: bool) -> Result<(u64, Option<Header>, bool)> {
        let (log, mut quiet_at) = (self.storage.log(), None);
        loop {
            let (Head { next, header }, instance) =
                (self.archive.head().await?, self.witness.accepted_instance());
            let (lineage, address) = (&log.manifest().lineage, &self.source_address);
            let claimant = Claimant { lineage, term: leader.term(), address, instance: instance.as_deref() };
            let head = match header {
                Ok(Some(head)) if is_reset && claimant.right_to(&head) != Right::Granted => {
                    self.check_quiet(next).await?;
                    None
                }
                _ if is_reset => None,
                header => header.map_err(|why| Error::Refused(why.to_string()))?,
            };
            let vacant = if instance.is_some() { Right::Granted } else { Right::Unknown };
            let right = head.as_ref().map_or(vacant, |head| claimant.right_to(head));
            let end = head.as_ref().filter(|head| continues(lineage, head)).map(Header::end);
            let end = end.filter(|end| (log.first_retained()..=log.progress().committed).contains(end));
            if let Right::Refused(why) = right {
                return Err(Error::Refused(why));
            }
            if let Some(head) = &head {
                let age =
                    (self.wall_clock)().duration_since(UNIX_EPOCH + Duration::from_millis(head.time_ms));
                self.update(|upload_state| {
                    _ = upload_state
                        .whole_at
                        .get_or_insert((Instant::now(), age.unwrap_or_default() + INTERVAL))
                });
            }
            end.inspect(|end| self.pin(*end));
            match right {
                Right::Unknown => {
                    self.update(|upload_state| {
                        upload_state.note_progress(Some("the leader has yet to reach its source".into()))
                    });
                    while self.witness.accepted_instance().is_none() {
                        sleep(RETRY / 20).await;
                    }
                }
                Right::OnceQuiet if quiet_at.replace(next) != Some(next) => self.await_quiet().await,
                _ => return Ok((next, head, end.is_some())),
            }
        }
    }

    async fn await_quiet(&self) {
        tracing::info!("waiting {} s to see that no other cluster writes the archive", QUIET.as_secs());
        self.update(|upload_state| {
            upload_state.note_progress(Some("its last writer may still be running".into()))
        });
        sleep(QUIET).await;
        self.update(|upload_state| upload_state.note_progress(None));
    }

    /// Calls off a reset if the segment `next` appears. A small upload would otherwise fit between two of its writer's.
    async fn check_quiet(&self, next: u64) -> Result<()> {
        self.await_quiet().await;
        if self.archive.head().await?.next == next {
            return Ok(());
        }
        Err(still_written())
    }

    /// An erasure waits neither for an archive that is failing, nor for an image of the rows that it removes.
    pub fn make_way_for_erasure(&self) {
        self.imager.call_off();
        if self.upload_state.borrow().as_ref().is_none_or(|upload_state| upload_state.is_failing) {
            self.pins.remove(PIN.0);
        }
    }

    fn pin(&self, from: u64) {
        self.pins.renew(PIN.0, from, PIN.1);
    }

    async fn ship(
        &self,
        leader: &Leader,
        chain: &Chain,
        mut sequence: u64,
        mut source: Source,
        mut is_reset: bool,
    ) -> Result<Infallible> {
        let (log, mut written_at) = (self.storage.log(), None::<Instant>);
        // The sequence number and first index of each segment that an image might follow on from.
        let mut starts = VecDeque::from_iter(
            chain.head.borrow().iter().map(|it| (it.image.first_segment, it.image.first_entry)),
        );
        loop {
            let (head, began, committed) =
                (chain.head.borrow().clone(), Instant::now(), log.progress().committed);
            let (mut last, least_end) = match (&head, &*chain.new_image.lock()) {
                (Some(head), _) => (head.last, 0),
                (None, Some(PendingImage { image, .. })) => (image.last, image.machine_end),
                (None, None) => unreachable!("a chain begins with an image"),
            };
            let start = end_after(last);
            let (entries, bytes) = self.read(start, least_end, committed).await?;
            last = entries.last().map(|entry| plain(entry.log_id)).or(last);
            let end = end_after(last);
            let new_image = chain.new_image.lock().take_if(|it| it.image.machine_end <= end);
            if end > start || new_image.is_some() || written_at.is_none_or(|at| at.elapsed() >= IDLE_INTERVAL)
            {
                if let Some(head) = &head {
                    self.archive.check_is_mounted(head).await?;
                }
                starts.push_back((sequence, start));
                let mut log_bytes = head.as_ref().map_or(0, |head| head.log_bytes) + bytes;
                let image = new_image.as_ref().map(|PendingImage { image, log_bytes: covered, .. }| {
                    starts.drain(
                        ..starts
                            .partition_point(|(_, start)| *start <= end_after(image.last))
                            .saturating_sub(1),
                    );
                    log_bytes = log_bytes.saturating_sub(*covered);
                    ImageLink { list: image.list, first_segment: starts[0].0, first_entry: starts[0].1 }
                });
                let imager = match &new_image {
                    Some(new) => new.imager.clone(),
                    None => head.as_ref().and_then(|head| head.imager.clone()),
                };
                let image =
                    image.or(head.map(|head| head.image)).expect("the first segment reaches its image");
                if let Some(instance) = self.witness.accepted_instance() {
                    source = Source { address: self.source_address.clone(), instance };
                }
                let time_ms =
                    (self.wall_clock)().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
                let (lineage, term, source) = (log.manifest().lineage, leader.term(), source.clone());
                let header = Header {
                    sequence,
                    lineage,
                    term,
                    source,
                    time_ms,
                    start,
                    last,
                    image,
                    imager,
                    log_bytes,
                };
                if is_reset {
                    self.reset.note_writing();
                }
                self.append(leader, &Segment { header: header.clone(), entries }).await?;
                if new_image.is_some() || written_at.is_none_or(|at| at.elapsed() >= LONG_PAUSE) {
                    self.archive.check_head(sequence).await?;
                }
                self.seen.note_if_first(&header).await;
                chain.head.send_replace(Some(header));
                if std::mem::take(&mut is_reset) {
                    self.reset.finish();
                }
                (sequence, written_at) = (sequence + 1, Some(Instant::now()));
            }
            self.pin(end);
            self.update(|upload_state| {
                upload_state.note_progress(None);
                upload_state.end = end;
                upload_state.whole_at =
                    if end == committed { Some((began, Duration::ZERO)) } else { upload_state.whole_at };
            });
            if end == committed {
                _ = tokio::time::timeout_at(began + INTERVAL, self.hurry.notified()).await;
            }
        }
    }

    /// One segment's worth of entries, and their size.
    async fn read(&self, start: u64, least_end: u64, committed: u64) -> io::Result<(Vec<LogEntry>, u64)> {
        let (mut entries, mut bytes, mut end) = (Vec::new(), 0, start);
        while end < committed && (bytes < SEGMENT_BYTES || end < least_end) {
            let batch = self.storage.log().read_retained(end..committed).await?;
            if batch.is_empty() {
                return Err(io::Error::other("the log no longer reaches back far enough"));
            }
            let size = |entry: &LogEntry| {
                if let Payload::Normal(data) = &entry.payload { data.size() as u64 } else { 0 }
            };
            (bytes, end) = (bytes + batch.iter().map(size).sum::<u64>(), end + batch.len() as u64);
            entries.extend(batch);
        }
        Ok((entries, bytes))
    }

    async fn append(&self, leader: &Leader, segment: &Segment) -> Result<()> {
        self.marks.cover(segment.header.end()).await;
        // The log may change hands once the leadership is over.
        while !leader.is_ended() {
            match self.archive.append(segment).await {
                Err(error @ Error::Unavailable(_)) => {
                    self.update(|upload_state| upload_state.note_failure(&error))
                }
                outcome => return outcome,
            }
            sleep(RETRY).await;
        }
        std::future::pending().await
    }

    async fn renew_when_due(&self, chain: &Chain, first: u64) -> Infallible {
        let (mut heads, mut audited_at, mut pause) = (chain.head.subscribe(), Instant::now(), RETRY);
        let mut served = self.upload_state.borrow().as_ref().map_or(0, |upload_state| upload_state.purged.1);
        let (mut is_damaged, mut has_garbage) = (false, true);
        // Until then the last writer is not fenced, and may yet name chunks that look useless.
        until(&mut heads, |head| head.as_ref().filter(|head| head.sequence >= first).map(drop)).await;
        loop {
            let (renewal, head) = (self.renewals.load(SeqCst), until(&mut heads, Clone::clone).await);
            let upkeep = async {
                let is_due = renewal != served || is_damaged || self.has_outgrown_image(&head).await?;
                while (is_due || has_garbage) && self.is_image_in_use().await {
                    sleep(IDLE_INTERVAL).await;
                }
                if is_due {
                    // An erasure needs the files of this node, which has vouched for them.
                    let is_urgent = || is_damaged || self.renewals.load(SeqCst) != served;
                    let image = match self.delegate_image(&head, is_urgent).await? {
                        Some(image) => image,
                        None => self.upload_image(Some(&head), head.sequence + 1, false).await?,
                    };
                    let (list, after) =
                        (image.image.list, heads.borrow().as_ref().map_or(0, |head| head.sequence + 1));
                    *chain.new_image.lock() = Some(image);
                    self.hurry.notify_one();
                    // The list may be the same as the last, and one segment may be on its way without it.
                    let has_it = |head: &&Header| {
                        head.image.list == list && head.sequence > after && chain.new_image.lock().is_none()
                    };
                    until(&mut heads, |head| head.as_ref().filter(has_it).map(drop)).await;
                    (served, is_damaged, has_garbage) = (renewal, false, true);
                }
                let head = until(&mut heads, Clone::clone).await;
                let audit = async {
                    if has_garbage {
                        self.ensure_nobody_restores(&head).await?;
                        self.archive.collect(&head).await?;
                        self.update(|upload_state| upload_state.purged = (head.image.first_entry, served));
                        has_garbage = false;
                    } else if audited_at.elapsed() >= AUDIT_INTERVAL {
                        self.archive.whole_image(&head).await?;
                        audited_at = Instant::now();
                    }
                    Ok(())
                };
                audit.await.inspect_err(|error| {
                    if let Error::Damaged(why) = error {
                        tracing::warn!("the archive is damaged, and will be mended: {why}");
                        is_damaged = true;
                    }
                })
            };
            let failure = upkeep.await.err().map(|error| error.to_string());
            // Each attempt at an image flushes the machine.
            pause = if failure.is_some() { AUDIT_INTERVAL.min(2 * pause) } else { INTERVAL / 4 };
            self.update(|upload_state| upload_state.upkeep_failure = failure);
            sleep(pause).await;
        }
    }

    async fn is_image_in_use(&self) -> bool {
        self.surveyor
            .members()
            .await
            .into_iter()
            .filter_map(|it| it.status)
            .any(|status| status.fill.is_some())
    }

    /// Nodes restore what was there at the cold start, and one that is silent may still be reading it.
    async fn ensure_nobody_restores(&self, head: &Header) -> Result<()> {
        let mut members = self.surveyor.members().await.into_iter();
        let Some(member) = members.find(|it| it.status.as_ref().is_none_or(|it| it.fill.is_some())) else {
            return Ok(());
        };
        if !self.archive.has_replaced_an_earlier_incarnation(head).await? {
            return Ok(());
        }
        Err(Error::Unavailable(format!(
            "{} may still be restoring from its last image, which is kept until that node says otherwise or is removed",
            member.name
        )))
    }

    async fn machine_bytes(&self) -> io::Result<u64> {
        let machine = self.storage.applier().machine();
        self.workers.run(move || Ok(machine.disk_bytes())).await
    }

    async fn has_outgrown_image(&self, head: &Header) -> io::Result<bool> {
        let most_bytes =
            (self.machine_bytes().await? / 2).clamp(self.most_log_bytes / 32, self.most_log_bytes);
        Ok(head.log_bytes >= most_bytes || head.sequence - head.image.first_segment >= MOST_SEGMENTS)
    }

    /// From the voter that made the last, if that is another. One that is away gets as long as a whole upload would take.
    async fn delegate_image(
        &self,
        head: &Header,
        is_urgent: impl Fn() -> bool,
    ) -> Result<Option<PendingImage>> {
        let Some(name) = head.imager.as_ref().filter(|name| self.identity.name().as_ref() != Some(name))
        else {
            return Ok(None);
        };
        let patience = upload_time(self.machine_bytes().await?).min(LONGEST_WAIT_FOR_IMAGER);
        let (began, log) = (Instant::now(), self.storage.log());
        let is_wanted = || !is_urgent() && named(&log.membership()).has_voter(name);
        while is_wanted() {
            let is_lost = async {
                while is_wanted() && self.surveyor.ask(name).await.is_ok() {
                    sleep(RETRY).await;
                }
            };
            let reply = tokio::select! {
                biased;
                reply = self.peers.call(name, TrafficClass::Ask, Request::Image(head.clone().into())) => reply,
                () = is_lost => Err(crate::Error::unavailable("it does not answer")),
            };
            match reply {
                Ok(Reply::Image(image)) => {
                    return Ok(Some(PendingImage {
                        image,
                        imager: Some(name.clone()),
                        log_bytes: head.log_bytes,
                    }));
                }
                Err(crate::Error::Unavailable(_)) if began.elapsed() < patience => sleep(RETRY).await,
                reply => {
                    let why = reply.err().unwrap_or_else(unexpected_reply);
                    tracing::info!("this node makes the archive's images from now on, and not {name}: {why}");
                    break;
                }
            }
        }
        Ok(None)
    }

    /// With `is_first`, no segment can be written until it is done.
    async fn upload_image(
        &self,
        head: Option<&Header>,
        generation: u64,
        is_first: bool,
    ) -> Result<PendingImage> {
        let on_progress = |Progress { next, bytes, total_bytes }| {
            if is_first {
                self.pin(next);
                let progress =
                    format!("{} of {} MB of the data have been uploaded", bytes >> 20, total_bytes >> 20);
                if bytes > 0 {
                    self.update(|upload_state| upload_state.note_progress(Some(progress)));
                }
            }
        };
        let image = self.imager.upload(head, generation, on_progress).await?;
        Ok(PendingImage {
            image,
            imager: self.identity.name(),
            log_bytes: head.map_or(0, |head| head.log_bytes),
        })
    }
}

fn still_written() -> Error {
    Error::Refused("another cluster is still writing it".into())
}
