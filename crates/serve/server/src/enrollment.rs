//! Gets a write checkpoint for a client that has no record, and so may await a number that we do not know.
//!
//! Such a number comes from another service, from another user on the same device, or from disks that were restored
//! or emptied. The client shows nothing new until it sees one as high, and it will not ask again. The leader records a
//! higher one once it has all that the source has committed. It does nothing if the client has chosen a number first,
//! so no time in this file bears on safety.
//!
//! Most clients without a record have never written anything, so only those whose request gives a reason wait for that.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::{Era, OpId, WriteRequest, bucket_prefix, write_checkpoint_bucket};
use bucketsync_store::{Store, TabletPosition};
use bucketsync_wire::{BucketPosition, StreamRequest};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::refusal::Refusal;
use crate::registry::StreamInfo;
use crate::server::Shared;

/// How many enrolments a node asks for in a round. Each costs the leader about as much as ten changes.
const AT_ONCE: usize = 64;
/// While the node is short of CPU or the log is late, it asks for fewer, and pauses between them.
const AT_ONCE_WHEN_PRESSED: usize = 8;
const PAUSE_WHEN_PRESSED: Duration = Duration::from_millis(500);
/// How long a returning tablet's first checkpoint waits for its number.
const PATIENCE: Duration = Duration::from_secs(3);

/// Enrolls a client in the background, for as long as its stream is open.
pub type Enrollment = Option<AbortOnDropHandle<()>>;

/// Gathers the enrolments of a fleet's first wave into rounds. Those of a round share a commit on the source and an
/// entry in the log, which cost far more than a record does.
#[derive(Clone)]
pub struct Enrollments {
    places: Arc<Semaphore>,
    pressed_places: Arc<Semaphore>,
    first_round: Instant,
}

impl Default for Enrollments {
    fn default() -> Self {
        Self {
            places: Arc::new(Semaphore::new(AT_ONCE)),
            pressed_places: Arc::new(Semaphore::new(AT_ONCE_WHEN_PRESSED)),
            first_round: Instant::now(),
        }
    }
}

impl Enrollments {
    fn next_round(&self, interval: Duration) -> Instant {
        let rounds = self.first_round.elapsed().div_duration_f64(interval).ceil();
        self.first_round + interval.mul_f64(rounds)
    }
}

/// Renews the number of a returning client whose record is in doubt. Called after the read barrier, and before the
/// session opens.
pub async fn renew_if_back(shared: &Shared, user_id: &str, request: &StreamRequest) -> Result<(), Refusal> {
    let (store, StreamRequest { client_id, buckets, .. }) = (shared.hub.store(), request);
    let Some(past) = Past::of(buckets, store) else { return Ok(()) };
    let renew = async |request| {
        let recorded = shared.backend.write_checkpoint(user_id.into(), client_id.clone(), request);
        shared.availability.ask(recorded).await?;
        shared.availability.ask(shared.backend.read_barrier()).await
    };
    let request = match (past, record_op(store, user_id, client_id).await) {
        // Its record would release it before we have its last write, so it may not go on without the source.
        (Past::OtherService, Some(_)) => return renew(WriteRequest::Enroll).await,
        (Past::Lost, Some(op)) if TabletPosition::predates_records(op.wire(), &store.snapshot()) => {
            WriteRequest::Renew(op)
        }
        (_, Some(_)) => return Ok(()),
        (_, None) => WriteRequest::Enroll,
    };
    // Too low a number releases nothing early, so the tablet is served even if the source is away.
    _ = timeout(PATIENCE, renew(request)).await;
    Ok(())
}

/// Where a returning client has been, if that may have left it with a number that its record lacks.
enum Past {
    OtherService,
    /// At a checkpoint that a restore has lost.
    Lost,
    /// Under other names of buckets, or before records were lost or kept.
    Unrecorded,
}

impl Past {
    fn of(buckets: &[BucketPosition], store: &Store) -> Option<Self> {
        let (newest, snapshot) = (buckets.iter().map(|it| it.after).max()?, store.snapshot());
        let is_ours = |BucketPosition { name, .. }: &BucketPosition| {
            snapshot
                .catalog()
                .is_some_and(|it| it.prefixes.values().any(|prefix| prefix == bucket_prefix(name)))
        };
        let has_our_names = buckets.iter().any(is_ours);
        if !has_our_names && newest.op().era() < Era::FIRST {
            Some(Self::OtherService)
        } else if TabletPosition::is_of_lost_history(newest, &snapshot) {
            Some(Self::Lost)
        } else {
            (!has_our_names || TabletPosition::predates_records(newest, &snapshot))
                .then_some(Self::Unrecorded)
        }
    }
}

/// For a client that has no record. `is_new` means that it holds no bucket.
pub fn enroll_later(shared: &Shared, stream: Arc<StreamInfo>, is_new: bool) -> AbortOnDropHandle<()> {
    // A client that chooses its numbers does so as it connects, and keeps small ones if it is first. A device with no
    // bucket is hardly ever waiting, and is busy with its download.
    let retry = shared.timeouts.keepalive / 10;
    let first = if is_new { shared.timeouts.keepalive } else { retry };
    let (hub, backend) = (shared.hub.clone(), shared.backend.clone());
    let (enrollments, overload) = (shared.enrollments.clone(), shared.overload.clone());
    AbortOnDropHandle::new(tokio::spawn(async move {
        sleep(first).await;
        let ((user_id, client_id), mut pause) = (stream.client(), retry);
        loop {
            let place = enrollments.places.acquire().await;
            if overload.decisions().is_pressed {
                let _pressed_place = enrollments.pressed_places.acquire().await;
                sleep(PAUSE_WHEN_PRESSED).await;
            }
            if record_op(hub.store(), user_id, client_id).await.is_some() {
                return;
            }
            sleep_until(enrollments.next_round(retry / 10)).await;
            if backend.write_checkpoint(user_id.into(), client_id.into(), WriteRequest::Enroll).await.is_ok()
            {
                return;
            }
            drop(place);
            sleep(pause.mul_f32(rand::random_range(0.5..1.5))).await;
            pause = (pause * 2).min(retry * 10);
        }
    }))
}

/// The op that wrote the client's record, if it has one. A store that cannot tell has stopped, and serves nobody.
async fn record_op(store: &Arc<Store>, user_id: &str, client_id: &str) -> Option<OpId> {
    let (store, bucket) = (store.clone(), write_checkpoint_bucket(user_id, client_id));
    let head = tokio::task::spawn_blocking(move || store.head(&bucket)).await.ok()?.ok()?;
    (head.live_rows > 0).then_some(head.last_op)
}
