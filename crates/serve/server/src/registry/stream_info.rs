//! One stream as other tasks see it: who it is for, how far it has got, and whether it has been told to end.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bucketsync_model::OpId;
use bucketsync_store::{BucketKey, Follower};
use bucketsync_wire::StreamRequest;
use futures::task::AtomicWaker;
use parking_lot::Mutex;

use super::End;
use crate::Connection;
use crate::auth::{Fingerprint, Principal, unix_now};
use crate::refusal::excerpt;

/// An ended stream's request is forgotten if it is larger, so that a few do not push out the other records. Most are 300 bytes.
const REMEMBERED_ASKER_BYTES: usize = 4 << 10;

/// Of a request's `app_metadata`, the entries that fit in this are kept.
const METADATA_BYTES: usize = 1 << 10;

/// The `tracing` target of the line for each stream that ends.
pub const STREAM_LOG: &str = "streams";

/// Where a request came from.
pub struct Origin {
    pub address: SocketAddr,
    pub transport: &'static str,
    pub user_agent: Box<str>,
    pub arrived: Instant,
    /// When its connection began, or when it had the stream that it has just lost. Openings go in this order.
    pub waits_since: Instant,
    /// Whether its round trips are as long as a slow mobile link's.
    pub is_far: bool,
}

/// What is known of one stream.
pub struct StreamInfo {
    pub origin: Origin,
    pub bytes_sent: AtomicU64,
    pub token_issued_unix_ms: u64,
    pub token_key: Fingerprint,
    pub leaves_to_renew: bool,
    pub(super) asks_for_much: bool,
    /// Read from the clock once, since the list of devices tells connections apart by it.
    started_unix_ms: u64,
    user_id: Box<str>,
    client_id: Box<str>,
    app_metadata: Box<[(Box<str>, Box<str>)]>,
    /// Whether it is served as a revoked device, once that has been decided.
    served_as_revoked: Mutex<Option<bool>>,
    /// Whether the last checkpoint that was completed was a revoked device's.
    is_emptied: AtomicBool,
    /// Whether the session is to send its checkpoint again.
    is_repeat_due: AtomicBool,
    follower: Mutex<Weak<Follower>>,
    /// When the last checkpoint was completed.
    completed_unix_ms: AtomicU64,
    /// When it last [had news](StreamInfo::take_news), whether it had a checkpoint then, and whether it was emptied.
    told: Mutex<Option<(Instant, [bool; 2])>>,
    /// Zero before the first.
    last_checkpoint: AtomicU64,
    last_config: AtomicU64,
    /// Shared with the session.
    asker: Mutex<Option<Arc<str>>>,
    dismissal: OnceLock<End>,
    has_ended: AtomicBool,
    waker: AtomicWaker,
}

impl StreamInfo {
    pub(super) fn new(origin: Origin, identity: &Principal, request: &StreamRequest) -> Self {
        let (bytes_sent, last_checkpoint, dismissal, has_ended, waker) = Default::default();
        let (user_id, client_id) = (identity.user_id.as_str().into(), request.client_id.as_str().into());
        Self {
            started_unix_ms: unix_now().saturating_sub(origin.arrived.elapsed()).as_millis() as u64,
            leaves_to_renew: crate::connection::negotiate::leaves_to_renew(request, &origin.user_agent),
            asks_for_much: super::lockouts::asks_for_much(request),
            origin,
            bytes_sent,
            user_id,
            client_id,
            token_issued_unix_ms: identity.issued_unix_ms,
            token_key: identity.key,
            app_metadata: kept_metadata(request),
            served_as_revoked: Mutex::default(),
            is_emptied: false.into(),
            is_repeat_due: false.into(),
            follower: Mutex::default(),
            completed_unix_ms: 0.into(),
            told: Mutex::default(),
            last_checkpoint,
            last_config: AtomicU64::default(),
            asker: Mutex::default(),
            dismissal,
            has_ended,
            waker,
        }
    }

    /// Asks the stream to end. The first reason given stands.
    pub fn dismiss(&self, why: End) {
        let _ = self.dismissal.set(why);
        self.waker.wake();
    }

    pub fn dismissal(&self) -> Option<End> {
        self.dismissal.get().copied()
    }

    /// Its user id and client id.
    pub fn client(&self) -> (&str, &str) {
        (&self.user_id, &self.client_id)
    }

    pub fn is_revoked(&self) -> bool {
        self.served_as_revoked() == Some(true)
    }

    pub fn set_revoked(&self, is_revoked: bool) {
        *self.served_as_revoked.lock() = Some(is_revoked);
    }

    pub fn served_as_revoked(&self) -> Option<bool> {
        *self.served_as_revoked.lock()
    }

    pub fn note_follower(&self, follower: &Arc<Follower>) {
        *self.follower.lock() = Arc::downgrade(follower);
    }

    /// Has its session, if it has one, take a step.
    pub fn wake_session(&self) {
        let follower = self.follower.lock().upgrade();
        follower.inspect(|follower| follower.notify(&BucketKey::new("")));
    }

    /// Has its session send its checkpoint again.
    pub fn ask_for_repeat(&self) {
        self.is_repeat_due.store(true, Relaxed);
        self.wake_session();
    }

    pub fn take_repeat(&self) -> bool {
        self.is_repeat_due.load(Relaxed) && self.is_repeat_due.swap(false, Relaxed)
    }

    /// True once when it opens, once at its first checkpoint, once when it is emptied, and then once in each `refresh`.
    pub(super) fn take_news(&self, refresh: Duration) -> bool {
        let (mut told, state) =
            (self.told.lock(), [self.last_checkpoint().is_some(), self.is_emptied.load(Relaxed)]);
        let is_news = told.is_none_or(|(at, had)| had != state || at.elapsed() >= refresh);
        if is_news {
            *told = Some((Instant::now(), state));
        }
        is_news
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Relaxed)
    }

    pub fn poll_dismissal(&self, cx: &Context<'_>) -> Poll<End> {
        self.waker.register(cx.waker());
        self.dismissal().map_or(Poll::Pending, Poll::Ready)
    }

    pub fn note_asker(&self, asker: Arc<str>) {
        *self.asker.lock() = Some(asker);
    }

    /// Returns the checkpoint that was completed before.
    pub fn complete(&self, checkpoint: OpId, config_version: u64) -> Option<OpId> {
        self.last_config.store(config_version, Relaxed);
        let is_empty = self.is_revoked();
        if self.last_checkpoint() != Some(checkpoint) || self.is_emptied.load(Relaxed) != is_empty {
            self.completed_unix_ms.store(unix_now().as_millis() as u64, Relaxed);
            self.is_emptied.store(is_empty, Relaxed);
        }
        Some(OpId(self.last_checkpoint.swap(checkpoint.0, Relaxed))).filter(|&id| id != OpId::ZERO)
    }

    pub(super) fn asker(&self) -> Option<Arc<str>> {
        self.asker.lock().clone()
    }

    /// Logs the stream's end, and frees what need not be remembered.
    pub(super) fn finish(&self, reason: &'static str, detail: Option<String>) -> Outcome {
        // A waker would keep the task's memory for as long as the record is remembered.
        self.waker.take();
        *self.follower.lock() = Weak::new();
        self.has_ended.store(true, Relaxed);
        self.asker.lock().take_if(|asker| asker.len() > REMEMBERED_ASKER_BYTES);
        let bytes = self.bytes() + 2 * size_of::<Outcome>() + detail.as_ref().map_or(0, String::capacity);
        let outcome = Outcome { at: Instant::now(), reason, detail, bytes };
        self.log(&outcome);
        outcome
    }

    /// With a quarter more for the allocator, which rounds sizes up.
    fn bytes(&self) -> usize {
        let metadata = self.app_metadata.iter().flat_map(|(key, value)| [key, value]);
        let texts = [&self.user_id, &self.client_id, &self.origin.user_agent].into_iter().chain(metadata);
        let text_bytes = texts.map(|text| size_of_val(text) + text.len()).sum::<usize>();
        (size_of::<Self>() + text_bytes + self.asker().map_or(0, |asker| asker.len())) * 5 / 4
    }

    fn log(&self, outcome: &Outcome) {
        let Origin { address, transport, user_agent, arrived, .. } = &self.origin;
        tracing::info!(
            target: STREAM_LOG,
            user = &*self.user_id,
            client = &*self.client_id,
            checkpoint = self.last_checkpoint().map(tracing::field::display),
            bytes = self.bytes_sent.load(Relaxed),
            duration_ms = (outcome.at - *arrived).as_millis() as u64,
            reason = outcome.reason,
            detail = outcome.detail,
            %address,
            transport,
            user_agent = &**user_agent,
            "a stream ended"
        );
    }

    fn last_checkpoint(&self) -> Option<OpId> {
        Some(OpId(self.last_checkpoint.load(Relaxed))).filter(|&id| id != OpId::ZERO)
    }

    pub(super) fn report(&self, outcome: Option<&Outcome>) -> Connection {
        let Origin { address, transport, user_agent, arrived, .. } = &self.origin;
        Connection {
            user_id: self.user_id.to_string(),
            client_id: self.client_id.to_string(),
            user_agent: user_agent.to_string(),
            app_metadata: self
                .app_metadata
                .iter()
                .map(|(key, value)| (key.to_string(), value.to_string()))
                .collect(),
            is_revoked: self.is_emptied.load(Relaxed),
            completed_unix_ms: self.completed_unix_ms.load(Relaxed),
            address: address.to_string(),
            transport,
            started_unix_ms: self.started_unix_ms,
            duration_ms: (outcome.map_or_else(Instant::now, |outcome| outcome.at) - *arrived).as_millis()
                as u64,
            bytes_sent: self.bytes_sent.load(Relaxed),
            last_checkpoint: self.last_checkpoint(),
            config_version: self.last_config.load(Relaxed),
            asker: self.asker(),
            ended: outcome.map(|outcome| outcome.reason),
            detail: outcome.and_then(|outcome| outcome.detail.clone()),
        }
    }
}

fn kept_metadata(request: &StreamRequest) -> Box<[(Box<str>, Box<str>)]> {
    let entries = request.app_metadata.iter().map(|(key, value)| {
        let value =
            value.as_str().map_or_else(|| excerpt(&value.to_string()).into(), |text| excerpt(text).into());
        (Box::<str>::from(excerpt(key)), value)
    });
    let mut bytes = 0;
    let fits = |(key, value): &(Box<str>, Box<str>)| {
        bytes += 2 * size_of::<Box<str>>() + key.len() + value.len();
        bytes <= METADATA_BYTES
    };
    entries.take_while(fits).collect()
}

/// When and why a stream ended.
#[derive(Clone)]
pub(super) struct Outcome {
    at: Instant,
    reason: &'static str,
    detail: Option<String>,
    /// The memory that it and its stream's record take.
    pub bytes: usize,
}
