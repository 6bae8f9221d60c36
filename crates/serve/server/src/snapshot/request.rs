//! From a request to the parts that answer it. Each is found in the cache, awaited from another request, or written.
//!
//! A request holds compaction back only while it reads. If compaction passes it while it waits for a builder, it starts again
//! from the newest checkpoint.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use bucketsync_snapshot::{Error, FilePlan, Part, PartId, Resume, SnapshotRequest};
use bucketsync_stream::{Contents, Footprint};
use bucketsync_wire::Encoding;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use super::admission::{Builder, SnapshotPermit};
use super::cache::Written;
use super::id::{Owner, SnapshotId};
use super::lease::{Lease, Tenure};
use super::part_file::{PartWriter, stored_encoding};
use super::send::{SENDING, Snapshot};
use super::{Snapshots, failed};
use crate::auth::Principal;
use crate::budget::Charge;
use crate::opening::StreamPermit;
use crate::overload::Stage;
use crate::overload::priority::Priority;
use crate::refusal::{Reason, Refusal};
use crate::server::Shared;
use crate::stats::metrics::Share;

/// The memory that writing a part takes, mostly to sort its rows.
const WRITING_HEAVY: Footprint = Footprint::own(60 << 20);
const WRITING_LIGHT: Footprint = Footprint::own(12 << 20);

/// A request whose buckets are known, at one checkpoint.
struct Request<'a> {
    shared: &'a Shared,
    snapshots: &'a Snapshots,
    tenure: Tenure,
    contents: Arc<Mutex<Contents>>,
    plan: Arc<FilePlan>,
    stored_encoding: Encoding,
    owner: Owner,
    holdings: &'a mut Holdings,
}

/// What a request keeps if it starts again.
struct Holdings {
    /// When it stops waiting for a builder.
    deadline: Instant,
    charge: Charge,
    place: SnapshotPermit,
    /// Present if compaction had passed the request by the time that it got this.
    builder: Option<Builder>,
}

/// The writing of one part, on another thread.
struct Job {
    plan: Arc<FilePlan>,
    part: Arc<Part>,
    contents: Arc<Mutex<Contents>>,
    directory: PathBuf,
    encoding: Encoding,
    cancelled: CancellationToken,
    reserved: Share,
    _tenure: Tenure,
}

/// Dropping the future stops the work.
pub async fn build(
    shared: &Shared,
    admission: StreamPermit,
    Principal { user_id, claims, issued_unix_ms, key, expires }: Principal,
    (SnapshotRequest { stream, schema, packed, resume }, request_charge): (SnapshotRequest, Charge),
    encoding: Encoding,
) -> Result<Snapshot, Refusal> {
    let snapshots = shared.snapshots.as_ref().ok_or_else(|| Reason::NotFound.because("Snapshots are off"))?;
    let lease = Lease {
        admission,
        client: (user_id.clone(), stream.client_id.clone()),
        token_issued_unix_ms: issued_unix_ms,
        token_key: key,
        token_expires: expires,
        tenure: snapshots.epoch.enter(),
    };
    let owner = Owner::of(&user_id);
    let gather = async {
        let (place, deadline) =
            (snapshots.admissions.enter(user_id)?, Instant::now() + shared.timeouts.snapshot_queue);
        shared.availability.ask(shared.backend.read_barrier()).await?;
        // The request is kept for a second attempt, and keeps its own charge.
        let charge = Charge::new(request_charge.user().clone());
        let mut holdings = Holdings { deadline, charge, place, builder: None };
        let mut was_overtaken = false;
        loop {
            let (hub, stream, claims, schema) =
                (shared.hub.clone(), stream.clone(), claims.clone(), schema.clone());
            let open = move || {
                hub.contents(stream, claims).map(|it| (Arc::new(FilePlan::new(&it, schema, packed)), it))
            };
            let user = holdings.charge.user().clone();
            let (plan, contents) =
                shared.downloads.run_for(user, Instant::now(), Stage::Opening, open).await??;
            holdings.charge.set(contents.footprint())?;

            let (tenure, contents) = (lease.tenure.clone(), Arc::new(Mutex::new(contents)));
            let (is_packed, stored_encoding) = (plan.is_packed, stored_encoding(encoding));
            let mut request = Request {
                shared,
                snapshots,
                tenure,
                contents,
                plan,
                stored_encoding,
                owner,
                holdings: &mut holdings,
            };
            let gathered = match &resume {
                Some(resume) => request.rest(resume).await,
                None => request.whole().await,
            };
            // Having kept its builder, it reads the newest checkpoint with no wait, so this happens at most once.
            if gathered.is_err() && holdings.builder.is_some() && !std::mem::replace(&mut was_overtaken, true)
            {
                continue;
            }
            let (id, head, parts) = gathered?;
            holdings.charge.set(SENDING + Footprint::own(head.len()))?;
            break Ok::<_, Refusal>((id, head, parts, is_packed, holdings.charge, holdings.place));
        }
    };
    let (id, head, parts, is_packed, charge, _place) = lease.during(shared, gather).await??;
    Ok(Snapshot { id, head, parts, is_packed, encoding, charge, _place, lease })
}

/// A snapshot's id, its head, and its parts with the first byte to send of each.
type Gathered = (SnapshotId, Vec<u8>, Vec<(Arc<Written>, u64)>);

impl Request<'_> {
    async fn whole(&mut self) -> Result<Gathered, Refusal> {
        let (plan, mut parts) = (self.plan.clone(), Vec::new());
        for part in &plan.parts {
            parts.push((self.obtain(part).await?, 0));
        }
        let ids = parts.iter().map(|(it, _)| (it.part.lock().id, it.summary.bytes)).collect();
        let add_head = move || {
            Ok::<_, Error>((plan.head(&Vec::from_iter(parts.iter().map(|(it, _)| &it.summary)))?, parts))
        };
        let (head, parts) = self.run_briefly(add_head).await??;
        Ok((
            SnapshotId {
                head_bytes: head.len() as u64,
                owner: self.owner,
                scope: self.plan.scope(),
                parts: ids,
            },
            head,
            parts,
        ))
    }

    /// Another node can go on with a download too, if the buckets of the parts that are left have not changed.
    async fn rest(&mut self, Resume { id, offset }: &Resume) -> Result<Gathered, Refusal> {
        let id = SnapshotId::parse(id)
            .ok_or_else(|| Reason::BadRequest.because("`resume.id` is no snapshot's"))?;
        let gone = || Reason::NotFound.because("This node cannot resume that snapshot there");
        let (plan, mut parts) = (self.plan.clone(), Vec::new());
        // The client saves the parts that it has already too, so it must not have lost one of their buckets.
        for &(part_id, _) in &id.parts {
            let is_current = id.scope == plan.scope() || plan.parts.iter().any(|part| part.id == part_id);
            if !is_current && self.earlier(part_id).await.is_none() {
                return Err(gone());
            }
        }
        for (part_id, bytes, first) in
            id.parts_from(*offset).filter(|_| id.owner == self.owner).ok_or_else(gone)?
        {
            let written = match plan.parts.iter().find(|part| part.id == part_id) {
                Some(part) => Some(self.obtain(part).await?),
                None => self.earlier(part_id).await,
            };
            parts.push((written.filter(|it| it.summary.bytes == bytes).ok_or_else(gone)?, first));
        }
        Ok((id, Vec::new(), parts))
    }

    /// A part of an earlier checkpoint, if it is kept and this request may read it.
    async fn earlier(&self, id: PartId) -> Option<Arc<Written>> {
        let written = self.tenure.cache.get((id, self.stored_encoding))?;
        let (plan, contents, part) = (self.plan.clone(), self.contents.clone(), written.part.lock().clone());
        self.run_briefly(move || plan.may_read(&part, &contents.lock())).await.ok()?.then_some(written)
    }

    async fn obtain(&mut self, part: &Arc<Part>) -> Result<Arc<Written>, Refusal> {
        self.find_or_write(part).await.inspect(|written| *written.part.lock() = part.clone())
    }

    async fn find_or_write(&mut self, part: &Arc<Part>) -> Result<Arc<Written>, Refusal> {
        let slot = self.tenure.cache.slot((part.id, self.stored_encoding));
        if part.is_light() || slot.initialized() {
            return slot.get_or_try_init(|| self.write(part.clone(), None)).await.cloned();
        }
        // It does not wait in the slot with a builder, which the slot's writer may be waiting for.
        if let Some(builder) = self.holdings.builder.take() {
            let written = self.write(part.clone(), Some(builder)).await?;
            let _ = slot.set(written.clone());
            return Ok(written);
        }
        self.contents.lock().release();
        let write = async {
            let builder = self.holdings.place.wait_for_builder(self.holdings.deadline).await?;
            self.write(part.clone(), Some(builder)).await
        };
        slot.get_or_try_init(|| write).await.cloned()
    }

    /// A light part takes no builder, so that it does not wait behind heavy ones.
    async fn write(&mut self, part: Arc<Part>, builder: Option<Builder>) -> Result<Arc<Written>, Refusal> {
        let Holdings { charge, place, .. } = &mut *self.holdings;
        let idle = charge.footprint();
        charge.set(idle + if part.is_light() { WRITING_LIGHT } else { WRITING_HEAVY })?;
        let (directory, cancelled) = (self.snapshots.directory.clone(), CancellationToken::new());
        let space = rustix::fs::statvfs(&directory).map_err(failed)?;
        let cache = self.tenure.cache.clone();
        let reserved =
            place.reserve(part.disk_needed(), space.f_bavail * space.f_frsize, || cache.evict())?;

        let _cancels = cancelled.clone().drop_guard();
        let (plan, contents, _tenure) = (self.plan.clone(), self.contents.clone(), self.tenure.clone());
        let encoding = self.stored_encoding;
        let job = Job { plan, part, contents, directory, encoding, cancelled, reserved, _tenure };
        let (written, builder) = match builder {
            None => (self.run_briefly(|| job.run()).await?, None),
            Some(builder) => on_builder_thread(|| (job.run(), Some(builder))).await?,
        };
        if matches!(written, Err(Error::Stream(bucketsync_stream::Error::Overtaken))) {
            self.holdings.builder = builder;
        }
        self.holdings.place.keep_only(written.as_ref().map_or(0, |written| written.file.disk_bytes()));
        self.holdings.charge.set(idle)?;
        Ok(Arc::new(written?))
    }

    fn run_briefly<T: Send + 'static>(
        &self,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = Result<T, Refusal>> {
        self.shared.downloads.run_for(
            self.holdings.charge.user().clone(),
            Instant::now(),
            Stage::Sent(0),
            step,
        )
    }
}

impl Job {
    fn run(mut self) -> Result<Written, Error> {
        let is_cancelled = || self.cancelled.is_cancelled();
        let write = || {
            let contents = self.contents.lock();
            contents.pin();
            let rows = self.part.read(&contents, &self.directory, is_cancelled)?;
            // Another part may follow a light one.
            if !self.part.is_light() {
                contents.release();
            }
            let mut out = PartWriter::create(&self.directory, self.encoding, is_cancelled);
            let summary = self.plan.write(rows, &self.directory, &mut out)?;
            Ok((summary, out.finish()?))
        };
        let (summary, file) =
            write().map_err(|error| if is_cancelled() { Error::Cancelled } else { error })?;
        self.reserved.set(file.disk_bytes() as usize);
        Ok(Written { part: self.part.into(), summary, file, _disk: self.reserved })
    }
}

async fn on_builder_thread<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Refusal> {
    let (sender, done) = oneshot::channel();
    let thread = std::thread::Builder::new().name("snapshot".into()).spawn(|| {
        Priority::Snapshots.take();
        drop(sender.send(work()));
    });
    thread.map_err(failed)?;
    done.await.map_err(failed)
}
