//! A stream that has been answered before it has a session: it was referred, or its turn is long in coming.
//!
//! A refusal would cost the node another handshake every 5 s. So a tablet waits however long the queue is, and is sent
//! keepalives meanwhile. It is referred only if other nodes have become much quicker.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bucketsync_wire::{Body, Line};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::opening::Applicant;
use crate::opening::referral::{self, LAST_PATIENCE, PATIENCE, RENEWAL_NOTICE};
use crate::pump::Begun;
use crate::pump::goodbye;
use crate::pump::open_stream::OpenStream;
use crate::refusal::Refusal;
use crate::registry::End;
use crate::server::Shared;

/// Until then a stream is not answered, so that a failure can still have its HTTP status. It is also how often a tablet that
/// waits is considered for a referral.
pub const SILENT_WAIT: Duration = Duration::from_secs(2);

/// A stream's body, which keepalives use until the session's first step takes it.
pub type SharedBody = Arc<Mutex<Option<Body>>>;

/// A session that is waiting for a catch-up thread.
pub struct Queued<'a> {
    pub session: BoxFuture<'a, Result<Begun, Refusal>>,
    pub body: SharedBody,
}

/// None if the tablet went, or stayed and was refused.
pub async fn refer(
    shared: &Shared,
    applicant: Applicant,
    mut body: Body,
    stream: &mut OpenStream,
) -> Option<Begun> {
    let patience = if shared.availability.may_serve().is_ok() { PATIENCE } else { LAST_PATIENCE };
    if referral::ask_to_reconnect(&mut body, &mut stream.link, patience).await {
        stream.note_end(&shared.metrics, End::Referred, None);
        goodbye::say(&*shared.backend, &mut stream.link, None, End::ClientLeft, None).await;
        return None;
    }
    match applicant.prepare(shared, stream.info()).await {
        Ok(place) => wait(shared, applicant.queue(shared, place, stream.info().clone(), body), stream).await,
        Err(refusal) => refuse(shared, refusal, Some(body), stream).await,
    }
}

/// None if the stream ended first.
pub async fn wait(
    shared: &Shared,
    Queued { mut session, body }: Queued<'_>,
    stream: &mut OpenStream,
) -> Option<Begun> {
    let mut was_referred = false;
    let end = loop {
        let patience = SILENT_WAIT.min(stream.notices.next() - Instant::now());
        let event = poll_fn(|cx| match stream.poll_end(cx) {
            Poll::Ready(end) => Poll::Ready(Err(end)),
            Poll::Pending => session.as_mut().poll(cx).map(Ok),
        });
        let notice = match timeout(patience, event).await {
            Ok(Ok(Ok(begun))) => return Some(begun),
            Ok(Ok(Err(refusal))) => {
                let body = body.lock().take();
                return refuse(shared, refusal, body, stream).await;
            }
            Ok(Err(end)) => Err(end),
            Err(_) => stream.check_clock(false),
        };
        let line = match notice {
            Err(end) => break end,
            Ok(Some(notice)) => notice,
            Ok(None) if !was_referred && referral::is_due_while_waiting(shared, stream.info()) => {
                was_referred = true;
                Line::TokenExpiresIn(RENEWAL_NOTICE.as_secs() as i32)
            }
            Ok(None) => continue,
        };
        if let Some(body) = &mut *body.lock() {
            body.line(&line);
            stream.link.queue(body.take());
        }
    };
    drop(session);
    stream.note_end(
        &shared.metrics,
        if was_referred && end == End::ClientLeft { End::Referred } else { end },
        None,
    );
    let body = body.lock().take();
    goodbye::say(&*shared.backend, &mut stream.link, body, end, None).await;
    None
}

async fn refuse(
    shared: &Shared,
    refusal: Refusal,
    body: Option<Body>,
    stream: &mut OpenStream,
) -> Option<Begun> {
    shared.count_refusal(&refusal);
    stream.refuse(&*shared.backend, &refusal, body).await;
    None
}
