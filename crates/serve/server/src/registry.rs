//! The open streams, so that they can be told to end, and the latest ended ones, so that an operator can ask why.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Instant;

use bucketsync_model::OpId;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use slab::Slab;

use crate::Connection;
use crate::auth::unix_now;
use crate::refusal::Refusal;

/// An ended stream's request is forgotten if it is larger, so 32,768 of them take at most 128 MiB. Most are 300 bytes.
const REMEMBERED_ASKER_BYTES: usize = 4 << 10;

/// The `tracing` target of the line for each stream that ends.
pub const STREAM_LOG: &str = "streams";

/// Why a stream that had started came to an end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    ClientLeft,
    ProtocolError,
    TokenExpired,
    Stalled,
    Drained,
    Referred,
    KeysChanged,
    NotReady,
    TooManyBuckets,
    OverQuota,
    Failed,
}

impl End {
    pub const fn name(self) -> &'static str {
        match self {
            Self::ClientLeft => "client_left",
            Self::ProtocolError => "protocol_error",
            Self::TokenExpired => "token_expired",
            Self::Stalled => "stalled",
            Self::Drained => "drained",
            Self::Referred => "referred",
            Self::KeysChanged => "keys_changed",
            Self::NotReady => "not_ready",
            Self::TooManyBuckets => "too_many_buckets",
            Self::OverQuota => "over_quota",
            Self::Failed => "failed",
        }
    }
}

/// Where a request came from.
pub struct Origin {
    pub address: SocketAddr,
    pub transport: &'static str,
    pub user_agent: Box<str>,
    pub arrived: Instant,
    /// Whether its round trips are as long as a slow mobile link's.
    pub is_far: bool,
}

/// What is known of one stream.
pub struct StreamInfo {
    pub origin: Origin,
    pub bytes_sent: AtomicU64,
    user_id: Box<str>,
    client_id: Box<str>,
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
        Some(OpId(self.last_checkpoint.swap(checkpoint.0, Relaxed))).filter(|&id| id != OpId::ZERO)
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

    fn report(&self, outcome: Option<&Outcome>) -> Connection {
        let Origin { address, transport, user_agent, arrived, .. } = &self.origin;
        Connection {
            user_id: self.user_id.to_string(),
            client_id: self.client_id.to_string(),
            user_agent: user_agent.to_string(),
            address: address.to_string(),
            transport,
            started_unix_ms: unix_now().saturating_sub(arrived.elapsed()).as_millis() as u64,
            duration_ms: (outcome.map_or_else(Instant::now, |outcome| outcome.at) - *arrived).as_millis()
                as u64,
            bytes_sent: self.bytes_sent.load(Relaxed),
            last_checkpoint: self.last_checkpoint(),
            config_version: self.last_config.load(Relaxed),
            asker: self.asker.lock().clone(),
            ended: outcome.map(|outcome| outcome.reason),
            detail: outcome.and_then(|outcome| outcome.detail.clone()),
        }
    }
}

struct Outcome {
    at: Instant,
    reason: &'static str,
    detail: Option<String>,
}

#[derive(Default)]
struct Records {
    open: Slab<Arc<StreamInfo>>,
    /// Oldest first.
    ended: VecDeque<(Arc<StreamInfo>, Outcome)>,
}

pub struct Registry {
    records: Mutex<Records>,
    remembered: usize,
}

/// A stream's place among the open ones. Dropping it moves the record to the ended ones.
pub struct Registration {
    pub record: Arc<StreamInfo>,
    registry: Arc<Registry>,
    key: usize,
    reason: &'static str,
    detail: Option<String>,
}

impl Registry {
    pub fn new(remembered: usize) -> Arc<Self> {
        Arc::new(Self { records: Mutex::default(), remembered })
    }

    pub fn register(self: &Arc<Self>, origin: Origin, user_id: &str, client_id: &str) -> Registration {
        let (bytes_sent, last_checkpoint, dismissal, has_ended, waker) = Default::default();
        let (user_id, client_id) = (user_id.into(), client_id.into());
        let record = Arc::new(StreamInfo {
            origin,
            bytes_sent,
            user_id,
            client_id,
            last_checkpoint,
            last_config: AtomicU64::default(),
            asker: Mutex::default(),
            dismissal,
            has_ended,
            waker,
        });
        let key = self.records.lock().open.insert(record.clone());
        // A connection that hangs up while it is being opened is simply dropped.
        Registration { record, registry: self.clone(), key, reason: End::ClientLeft.name(), detail: None }
    }

    pub fn open(&self) -> Vec<Arc<StreamInfo>> {
        self.records.lock().open.iter().map(|(_, record)| record.clone()).collect()
    }

    /// Dismisses up to `count` more of the open streams.
    pub fn dismiss_some(&self, count: usize, why: End) {
        let records = self.records.lock();
        let staying = records.open.iter().filter(|(_, record)| record.dismissal().is_none());
        staying.take(count).for_each(|(_, record)| record.dismiss(why));
    }

    /// Ends a quarter of a user's streams, the newest.
    pub fn shed(&self, user_id: &str) {
        let mut records = self.open();
        records.retain(|record| *record.user_id == *user_id);
        records.sort_by_key(|record| std::cmp::Reverse(record.origin.arrived));
        records.iter().take(records.len().div_ceil(4)).for_each(|record| record.dismiss(End::OverQuota));
    }

    /// As [`Server::tablets`](crate::Server::tablets).
    pub fn tablets(&self, count: usize) -> BTreeMap<u64, Arc<str>> {
        let ended: Vec<_> = self.records.lock().ended.iter().map(|(record, _)| record.clone()).collect();
        let mut lowest = BTreeMap::new();
        for record in ended.into_iter().chain(self.open()) {
            let hash =
                BuildHasherDefault::<DefaultHasher>::new().hash_one((&record.user_id, &record.client_id));
            lowest.extend(record.asker.lock().clone().map(|asker| (hash, asker)));
            if lowest.len() > count {
                lowest.pop_last();
            }
        }
        lowest
    }

    pub fn connections(&self, user_id: &str) -> Vec<Connection> {
        let records = self.records.lock();
        let open = records.open.iter().map(|(_, record)| (record, None));
        let all = open.chain(records.ended.iter().map(|(record, outcome)| (record, Some(outcome))));
        let mut found: Vec<_> = all.filter(|(record, _)| *record.user_id == *user_id).collect();
        found.sort_by_key(|(record, _)| std::cmp::Reverse(record.origin.arrived));
        found.into_iter().map(|(record, outcome)| record.report(outcome)).collect()
    }
}

impl Registration {
    /// Notes why it ends, for when it is dropped.
    pub fn end(&mut self, reason: &'static str, detail: Option<String>) {
        (self.reason, self.detail) = (reason, detail);
    }

    pub fn refuse(&mut self, refusal: &Refusal) {
        self.end(refusal.reason.name(), Some(refusal.description.to_string()));
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        // A waker would keep the task's memory for as long as the record is remembered.
        self.record.waker.take();
        self.record.has_ended.store(true, Relaxed);
        self.record.asker.lock().take_if(|asker| asker.len() > REMEMBERED_ASKER_BYTES);
        let outcome = Outcome { at: Instant::now(), reason: self.reason, detail: self.detail.take() };
        self.record.log(&outcome);
        let mut records = self.registry.records.lock();
        let record = records.open.remove(self.key);
        if records.ended.len() >= self.registry.remembered.max(1) {
            records.ended.pop_front();
        }
        records.ended.push_back((record, outcome));
    }
}
