//! Keeps revoked users and devices from their rows.
//!
//! A revoked device gets an ordinary stream with no buckets, since only a checkpoint makes a client delete rows. An open
//! stream becomes such a one, as its client may never get a token for another. After any other change of its standing, a stream
//! is asked to connect again. That makes its client drop its token, so one whose token is refused is first paused for as long as
//! a new token would be too, and stays so until its client has one. It can still be emptied meanwhile, if a later order names it.
//! A stock SDK that connects with a refused token gets such a stream too.
//!
//! A client that has written applies no checkpoint until one carries the write checkpoint that it awaits. It may be unable to
//! ask for that number, because the source is away or because it has no token. A revoked device is due no row whatever it wrote,
//! so its empty checkpoints carry the highest number, which is never recorded. They are repeated, because an SDK passes over a
//! checkpoint that arrives while it has uploads queued.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bucketsync_model::{LAST_WRITE_CHECKPOINT, Revocations, Standing};
use bucketsync_store::Store;
use bucketsync_stream::Session;
use bucketsync_wire::StreamRequest;
use tokio::time::sleep;

use crate::auth::unix_now;
use crate::refusal::{Reason, Refusal};
use crate::registry::{End, Registry, StreamInfo};

const CHANGED: &str = "This device's access has changed, so connect again";
pub const POLL: Duration = Duration::from_millis(250);
/// An SDK that is asked to renew comes back at once, and with the same token if its app caches that.
const LEAST_STAY: Duration = Duration::from_secs(3);
/// How often a revoked device's empty checkpoint is sent again.
const REPEAT: Duration = Duration::from_secs(10);

/// Whether the device is revoked. It fails if the token is refused.
fn judge(
    revocations: Option<&Arc<Revocations>>,
    (user_id, client_id): (&str, &str),
    issued_unix_ms: u64,
) -> Result<bool, Refusal> {
    match revocations.map(|list| list.standing(user_id, client_id, issued_unix_ms)) {
        None | Some(Standing::Good) => Ok(false),
        Some(Standing::Revoked) => Ok(true),
        Some(Standing::TokenRefused) => {
            Err(Reason::TokenRevoked.because("The user's tokens of that time are revoked, so get a new one"))
        }
    }
}

/// As of what this node has applied.
pub fn is_revoked(store: &Store, client: (&str, &str), issued_unix_ms: u64) -> Result<bool, Refusal> {
    judge(store.snapshot().revocations(), client, issued_unix_ms)
}

/// Whether the list still has an order about this device, in force or undone.
fn was_revoked(store: &Store, (user_id, client_id): (&str, &str)) -> bool {
    let names =
        |list: &Arc<Revocations>| list.get(user_id, None).or(list.get(user_id, Some(client_id))).is_some();
    store.snapshot().revocations().is_some_and(names)
}

/// Whether a token that was issued now would be let in.
pub fn takes_new_token(store: &Store, record: &StreamInfo) -> bool {
    is_revoked(store, record.client(), new_token_unix_ms()).is_ok()
}

/// An `iat` is in whole seconds.
fn new_token_unix_ms() -> u64 {
    unix_now().as_secs() * 1000
}

/// Notes the standing of a registered stream that has passed the read barrier.
pub fn check(store: &Store, record: &StreamInfo) -> Result<(), Refusal> {
    // It keeps the next entry out until the stream is marked, so that `apply_changes` then sees the mark.
    let snapshot = store.snapshot();
    match judge(snapshot.revocations(), record.client(), record.token_issued_unix_ms) {
        // Its `Watch` pauses it before the first step.
        Err(_) if record.leaves_to_renew => record.set_revoked(false),
        standing => record.set_revoked(standing?),
    }
    Ok(())
}

/// Leaves a request nothing that could give it a bucket.
pub fn strip(request: &mut StreamRequest) {
    request.streams.include_defaults = false;
    request.streams.subscriptions.clear();
}

/// Acts on each stream that would be answered otherwise if it were opened now.
pub fn apply_changes(store: &Store, registry: &Registry) {
    let revocations = store.snapshot().revocations().cloned();
    for record in registry.open() {
        match change(revocations.as_ref(), &record) {
            Some(Change::Revoked | Change::Paused(_)) => record.wake_session(),
            Some(Change::Other) => record.dismiss(End::RevocationChanged),
            None => {}
        }
    }
}

enum Change {
    Revoked,
    Paused(Pause),
    /// It is no longer revoked, or has to be ended before it gets a new token.
    Other,
}

/// Why a stream whose token is refused stays open.
#[derive(Clone, Copy, PartialEq)]
pub enum Pause {
    /// A new one would be refused too, or its client has only just come.
    TooEarly,
    Renewing,
}

/// A stream that is still at the read barrier has none, since it has yet to be [checked](check).
fn change(revocations: Option<&Arc<Revocations>>, record: &StreamInfo) -> Option<Change> {
    let was_revoked = record.served_as_revoked()?;
    match judge(revocations, record.client(), record.token_issued_unix_ms) {
        Ok(is_revoked) if is_revoked == was_revoked => None,
        Ok(true) => Some(Change::Revoked),
        Err(_) if judge(revocations, record.client(), new_token_unix_ms()).is_err() => {
            Some(Change::Paused(Pause::TooEarly))
        }
        Err(_) if record.leaves_to_renew && record.origin.arrived.elapsed() < LEAST_STAY => {
            Some(Change::Paused(Pause::TooEarly))
        }
        Err(_) if record.leaves_to_renew => Some(Change::Paused(Pause::Renewing)),
        _ => Some(Change::Other),
    }
}

/// Keeps a session from what follows its revocation in the log. A node that is behind applies both at once, before
/// [`enforce`] has looked.
pub struct Watch {
    store: Arc<Store>,
    record: Arc<StreamInfo>,
    /// The store's count of changes, when the stream's standing was last found the same.
    seen: Option<u64>,
    pause: Option<Pause>,
}

impl Watch {
    /// For a stream that has been [checked](check), before its session's first step.
    pub fn new(store: Arc<Store>, record: Arc<StreamInfo>, session: &mut Session) -> Self {
        record.note_follower(session.follower());
        if record.is_revoked() {
            session.carry_at_least(LAST_WRITE_CHECKPOINT);
        } else if was_revoked(&store, record.client()) {
            // An SDK keeps the last number that it saw, so the highest must be replaced even if the device has none of its own.
            session.carry_at_least(0);
        }
        Self { store, record, seen: None, pause: None }
    }

    /// Brings the session into line with its standing. Returns false if the stream is paused or dismissed instead.
    pub fn before_step(&mut self, session: &mut Session) -> bool {
        self.pause = None;
        match self.change() {
            Some(Change::Paused(pause)) => {
                self.pause = Some(pause);
                session.stalled();
                return false;
            }
            Some(Change::Revoked) => {
                session.unsubscribe_all();
                session.carry_at_least(LAST_WRITE_CHECKPOINT);
                self.record.set_revoked(true);
            }
            Some(Change::Other) => {
                self.record.dismiss(End::RevocationChanged);
                return false;
            }
            None if self.record.take_repeat() => session.repeat_checkpoint(),
            None => {}
        }
        true
    }

    /// Why the last step was not taken, if the stream is paused. The next is due after [`POLL`].
    pub fn pause(&self) -> Option<Pause> {
        self.pause
    }

    /// Fails if the step may have read past a change. The client keeps its token, which it needs to be told of a revocation.
    pub fn after_step(&mut self) -> Result<(), Refusal> {
        self.change().map_or(Ok(()), |_| Err(Reason::Revoked.because(CHANGED)))
    }

    fn change(&mut self) -> Option<Change> {
        let changes = self.store.revocation_changes();
        if Some(changes) == self.seen {
            return None;
        }
        let revocations = self.store.snapshot().revocations().cloned();
        let change = change(revocations.as_ref(), &self.record);
        if change.is_none() {
            self.seen = Some(changes);
        }
        change
    }
}

pub fn refusal_of_change() -> Refusal {
    Reason::TokenRevoked.because(CHANGED)
}

/// Never returns.
pub async fn enforce(store: &Store, registry: &Registry) {
    let (mut enforced, mut repeated) = (0, Instant::now());
    loop {
        let changes = store.revocation_changes();
        if changes != enforced {
            enforced = changes;
            apply_changes(store, registry);
        }
        if repeated.elapsed() >= REPEAT {
            repeated = Instant::now();
            repeat_empty_checkpoints(store, registry);
        }
        sleep(POLL).await;
    }
}

fn repeat_empty_checkpoints(store: &Store, registry: &Registry) {
    if store.snapshot().revocations().is_some_and(|list| list.in_force().next().is_some()) {
        registry.open().into_iter().filter(|it| it.is_revoked()).for_each(|it| it.ask_for_repeat());
    }
}
