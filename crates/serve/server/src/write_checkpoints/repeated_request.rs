//! Answers a checkpoint request that asks for nothing new, even while the source is away.
//!
//! A client that chooses its numbers posts its current one at each connect, and drops its stream if that fails. It counts a
//! number before it posts it, so the current one may have been refused. A request that it awaits never repeats a number.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::{FIRST_CHOSEN, WriteCheckpoint, WriteRequest};
use bucketsync_store::TabletPosition;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::Backend;
use crate::auth::unix_now;
use crate::refusal::{Reason, Refusal};
use crate::server::Shared;
use crate::write_checkpoints::enrollment;

/// The leader comes first, since its writing the record anew shows that the client still chooses.
const PATIENCE: Duration = Duration::from_secs(5);
/// A number that is back sooner was sent again by a proxy, and its client awaits the answer.
const LEAST_GAP: Duration = Duration::from_secs(2);
/// For how long a number that does not come back is remembered, while there is no room for others.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// Each takes about 1 kB. Further clients wait for the source.
const MOST_CLIENTS: usize = 32_768;
const RETRY: Duration = Duration::from_secs(5);

/// The last number of each client that the leader could not record.
#[derive(Default)]
pub struct RefusedNumbers(Mutex<Clients>);

#[derive(Default)]
struct Clients {
    refused: HashMap<(String, String), Refused>,
    swept: Option<Instant>,
}

struct Refused {
    number: u64,
    at: Instant,
    /// Has it recorded, once it has been answered.
    recording: Option<AbortOnDropHandle<()>>,
}

impl RefusedNumbers {
    /// Whether this number was refused a while ago. If so, the leader is asked for `answer` until it has recorded it.
    fn take_on(
        &self,
        backend: &Arc<dyn Backend>,
        client: (String, String),
        number: u64,
        answer: u64,
    ) -> bool {
        let Clients { refused, swept } = &mut *self.0.lock();
        if let Some(earlier) = refused.get_mut(&client).filter(|it| it.number == number) {
            let is_repeated = earlier.at.elapsed() >= LEAST_GAP;
            if is_repeated {
                let recording = tokio::spawn(record(backend.clone(), client, answer));
                earlier.recording = Some(AbortOnDropHandle::new(recording));
            }
            return is_repeated;
        }
        if refused.len() >= MOST_CLIENTS && swept.is_none_or(|at| at.elapsed() >= REMEMBERED_FOR) {
            *swept = Some(Instant::now());
            let is_owed = |it: &Refused| it.recording.as_ref().is_some_and(|task| !task.is_finished());
            refused.retain(|_, it| is_owed(it) || it.at.elapsed() < REMEMBERED_FOR);
        }
        let recording = refused.remove(&client).and_then(|earlier| earlier.recording);
        if refused.len() < MOST_CLIENTS {
            refused.insert(client, Refused { number, at: Instant::now(), recording });
        }
        false
    }
}

async fn record(backend: Arc<dyn Backend>, (user_id, client_id): (String, String), number: u64) {
    loop {
        sleep(RETRY.mul_f32(rand::random_range(0.5..1.5))).await;
        let recorded =
            backend.write_checkpoint(user_id.clone(), client_id.clone(), WriteRequest::Choose(number));
        if !recorded.await.map_err(Refusal::from).is_err_and(|refusal| refusal.reason != Reason::BadRequest) {
            return;
        }
    }
}

/// What the leader has `recorded`, or else what it would record, if the client awaits nothing new.
pub async fn answer(
    shared: &Shared,
    client: (&str, &str),
    number: u64,
    recorded: impl Future<Output = Result<u64, Refusal>>,
) -> Result<u64, Refusal> {
    let mut recorded = pin!(recorded);
    let (outcome, is_prompt) = match timeout(PATIENCE, &mut recorded).await {
        Ok(outcome) => (outcome, true),
        Err(_) => match classify(shared, client, number).await {
            Some(RequestKind::Repeated(number)) => return Ok(number),
            _ => (recorded.await, false),
        },
    };
    let (refused, ids) = (&shared.refused_numbers, (client.0.into(), client.1.into()));
    match outcome {
        Ok(answer) => {
            let mut clients = refused.0.lock();
            if clients.refused.get(&ids).is_some_and(|earlier| earlier.number <= number) {
                clients.refused.remove(&ids);
            }
            Ok(answer)
        }
        Err(refusal) if refusal.reason == Reason::NotReady => match classify(shared, client, number).await {
            Some(RequestKind::Repeated(number)) => Ok(number),
            Some(RequestKind::First) => Ok(FIRST_CHOSEN),
            // A leader that is only slow may yet meet an older marker, and assign a number that passes the answer.
            Some(RequestKind::New(answer))
                if is_prompt && refused.take_on(&shared.backend, ids, number, answer) =>
            {
                Ok(answer)
            }
            _ => Err(refusal),
        },
        outcome => outcome,
    }
}

enum RequestKind {
    Repeated(u64),
    /// It awaits nothing. If it is assigned a number meanwhile, the answer to its next request is above that.
    First,
    /// The leader would record this, which no checkpoint can carry until it has.
    New(u64),
}

async fn classify(shared: &Shared, (user_id, client_id): (&str, &str), number: u64) -> Option<RequestKind> {
    if !shared.backend.serves_stale() {
        shared.availability.ask(shared.backend.read_barrier()).await.ok()?;
    }
    let store = shared.hub.store();
    let found = enrollment::record(store, user_id, client_id).await;
    let record = found.map(|(_, record)| record);
    let floor = store.snapshot().write_floor();
    // Other clients' requests, a renewal and a cold start all raise the floor, and none of them waits for this client's write.
    let may_carry_floor = match found {
        Some((op, WriteCheckpoint::Chosen(_))) => {
            TabletPosition::predates_records(op.wire(), &store.snapshot())
        }
        Some((_, WriteCheckpoint::Assigned(_))) => true,
        None => store.lost_before().is_some(),
    };
    if !WriteCheckpoint::may_choose(record, number, floor, unix_now().as_micros() as u64) {
        return None;
    }
    let after = WriteCheckpoint::after(record, WriteRequest::Choose(number), floor);
    Some(if Some(after) == record {
        RequestKind::Repeated(after.carried(floor))
    } else if number == FIRST_CHOSEN {
        RequestKind::First
    } else if may_carry_floor {
        return None;
    } else {
        RequestKind::New(after.carried(floor))
    })
}
