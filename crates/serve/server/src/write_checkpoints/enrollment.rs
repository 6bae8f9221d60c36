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

use bucketsync_model::{
    Branch, Era, OpId, WriteCheckpoint, WriteRequest, bucket_prefix, write_checkpoint_bucket,
};
use bucketsync_store::{Store, TabletPosition};
use bucketsync_wire::{BucketPosition, StreamRequest};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::refusal::{Reason, Refusal};
use crate::registry::StreamInfo;
use crate::server::Shared;

/// How many enrolments a node asks for in a round. Each costs the leader about as much as ten changes.
const AT_ONCE: usize = 64;
/// While the node is short of CPU or the log is late, it asks for fewer, and pauses between them.
const AT_ONCE_WHEN_PRESSED: usize = 8;
const PAUSE_WHEN_PRESSED: Duration = Duration::from_millis(500);
/// How long a tablet's first checkpoint waits for its number, if it is new here from another service.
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
/// session opens. That cannot be left for later: once the client is served, its requests no longer show the doubt.
///
/// `lost_before` is given if its positions are from a lost history, of which the cluster may know nothing else.
pub async fn renew_if_back(
    shared: &Shared,
    user_id: &str,
    request: &StreamRequest,
    lost_before: Option<OpId>,
) -> Result<(), Refusal> {
    let (store, StreamRequest { client_id, buckets, .. }) = (shared.hub.store(), request);
    let Some(past) = lost_before.map(|_| Past::Lost).or_else(|| Past::of(buckets, store)) else {
        return Ok(());
    };
    let renew = async |request| {
        let recorded = shared.backend.write_checkpoint(user_id.into(), client_id.clone(), request);
        shared.availability.ask(recorded).await?;
        shared.availability.ask(shared.backend.read_barrier()).await
    };
    match (past, record(store, user_id, client_id).await) {
        // Its record would release it before we have its last write.
        (Past::OtherService, Some(_)) => renew(WriteRequest::Enroll).await,
        // We have sent it no number, and its lack releases nothing early. So it is served even if the source is away.
        (Past::OtherService, None) => {
            _ = timeout(PATIENCE, renew(WriteRequest::Enroll)).await;
            Ok(())
        }
        (Past::Lost, None) => match renew(WriteRequest::Renew(OpId::ZERO)).await {
            // A user with too many client ids does without. Its devices would otherwise be let in at two a second.
            Err(refusal) if refusal.reason == Reason::OverQuota => Ok(()),
            outcome => outcome,
        },
        (_, Some((op, WriteCheckpoint::Chosen(_))))
            if Some(op) < lost_before || TabletPosition::predates_records(op.wire(), &store.snapshot()) =>
        {
            renew(WriteRequest::Renew(op)).await
        }
        // An assigned number needs no renewal, since a cold start raises the floor above all that it has lost.
        _ => Ok(()),
    }
}

/// Where a returning client has been, if that may have left it with a number that its record lacks.
enum Past {
    OtherService,
    /// It has not been here since checkpoints were lost, or since records were first kept.
    Lost,
    /// Checkpoints were lost, and it names no bucket. Most such clients are new.
    Unknown,
}

impl Past {
    fn of(buckets: &[BucketPosition], store: &Store) -> Option<Self> {
        let has_lost = store.lost_before().is_some();
        let Some(newest) = buckets.iter().map(|it| it.after).max() else {
            return has_lost.then_some(Self::Unknown);
        };
        let snapshot = store.snapshot();
        let is_ours = |BucketPosition { name, .. }: &BucketPosition| {
            snapshot
                .catalog()
                .is_some_and(|it| it.prefixes.values().any(|prefix| prefix == bucket_prefix(name)))
        };
        let has_our_names = buckets.iter().any(is_ours);
        if !has_our_names && newest.op().era() < Era::FIRST {
            return Some(Self::OtherService);
        }
        // Under other names, a lost history may have used the same ids as this one. A bookmark would have shown that.
        let has_bookmark = || buckets.iter().any(|it| Branch::of_bookmark(&it.name).is_some());
        let is_lost = has_lost && !has_our_names && !has_bookmark()
            || TabletPosition::predates_records(newest, &snapshot);
        is_lost.then_some(Self::Lost)
    }
}

/// For a client that has no record, or a chosen one that another user of its device may have passed. `is_new` means that it holds no bucket.
pub fn enroll_later(shared: &Shared, stream: Arc<StreamInfo>, is_new: bool) -> AbortOnDropHandle<()> {
    // A client that chooses its numbers does so as it connects, and keeps small ones if it is first. A device with no
    // bucket is hardly ever waiting, and is busy with its download.
    let retry = shared.timeouts.keepalive / 10;
    let first = if is_new { shared.timeouts.keepalive } else { retry };
    let (hub, backend) = (shared.hub.clone(), shared.backend.clone());
    let (enrollments, overload) = (shared.enrollments.clone(), shared.overload.clone());
    AbortOnDropHandle::new(tokio::spawn(async move {
        let ((user_id, client_id), mut pause) = (stream.client(), retry);
        let opened_at = hub.store().published();
        sleep(first).await;
        loop {
            let place = enrollments.places.acquire().await;
            if overload.decisions().is_pressed {
                let _pressed_place = enrollments.pressed_places.acquire().await;
                sleep(PAUSE_WHEN_PRESSED).await;
            }
            let is_current = |(op, record)| op > opened_at || matches!(record, WriteCheckpoint::Assigned(_));
            if record(hub.store(), user_id, client_id).await.is_some_and(is_current) {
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

/// The client's record, and the op that wrote it. A store that cannot tell has stopped, and serves nobody.
pub async fn record(store: &Arc<Store>, user_id: &str, client_id: &str) -> Option<(OpId, WriteCheckpoint)> {
    let (store, bucket) = (store.clone(), write_checkpoint_bucket(user_id, client_id));
    // A session follows its record, so a fleet's first wave finds without a read or a thread that there is none.
    if store.followed_head(&bucket).is_some_and(|head| head.live_rows == 0) {
        return None;
    }
    tokio::task::spawn_blocking(move || read_record(&store, &bucket)).await.ok()?
}

fn read_record(store: &Store, bucket: &str) -> Option<(OpId, WriteCheckpoint)> {
    let mut record = None;
    let head = store.live_rows(bucket, |row| record = row.data.parse().ok()).ok()?;
    Some((head.last_op, record?))
}
