//! The open streams, so that they can be told to end, and the latest ended ones, so that an operator can ask why.

mod end;
mod lockouts;
mod stream_info;

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bucketsync_wire::StreamRequest;
use parking_lot::Mutex;
use slab::Slab;

pub use self::end::End;
use self::lockouts::Lockouts;
pub use self::lockouts::hide_locked_out_user;
use self::stream_info::Outcome;
pub use self::stream_info::{Origin, STREAM_LOG, StreamInfo};
use crate::auth::Principal;
use crate::refusal::Refusal;
use crate::{Connection, Limits};

/// Every open stream has had its turn at [`Registry::take_news`] after this many calls.
const OPEN_SHARE: usize = 180;
/// A call gives one in this many of the ended streams that wait, so that they are not forgotten first.
const ENDED_SHARE: usize = 30;

#[derive(Default)]
struct Records {
    open: Slab<Arc<StreamInfo>>,
    /// Oldest first.
    ended: VecDeque<(Arc<StreamInfo>, Outcome)>,
    /// The memory that those take.
    ended_bytes: usize,
    /// How many of the newest of those [`Registry::take_news`] has yet to give.
    untold: usize,
    /// The key from which it next looks at the open ones.
    turn: usize,
}

pub struct Registry {
    records: Mutex<Records>,
    most_ended: usize,
    most_ended_bytes: usize,
    lockouts: Mutex<Lockouts>,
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
    pub fn new(limits: &Limits) -> Arc<Self> {
        let (most_ended, most_ended_bytes) = (limits.remembered_connections, limits.max_remembered_bytes);
        Arc::new(Self { records: Mutex::default(), most_ended, most_ended_bytes, lockouts: Mutex::default() })
    }

    pub fn register(
        self: &Arc<Self>,
        origin: Origin,
        identity: &Principal,
        request: &StreamRequest,
    ) -> Registration {
        let record = Arc::new(StreamInfo::new(origin, identity, request));
        let key = self.records.lock().open.insert(record.clone());
        // A connection that hangs up while it is being opened is simply dropped.
        Registration { record, registry: self.clone(), key, reason: End::ClientLeft.name(), detail: None }
    }

    pub fn open(&self) -> Vec<Arc<StreamInfo>> {
        self.records.lock().open.iter().map(|(_, record)| record.clone()).collect()
    }

    /// Notes that a stream has got its session.
    pub fn note_served(&self, record: &StreamInfo) {
        self.lockouts.lock().note_served(record.client());
    }

    /// As [`Server::lockouts`](crate::Server::lockouts).
    pub fn lockouts(&self) -> (Vec<String>, Vec<String>) {
        self.lockouts.lock().report(Instant::now())
    }

    /// Dismisses up to `count` more of the open streams.
    pub fn dismiss_some(&self, count: usize, why: End) {
        let records = self.records.lock();
        let staying = records.open.iter().filter(|(_, record)| record.dismissal().is_none());
        staying.take(count).for_each(|(_, record)| record.dismiss(why));
    }

    /// Dismisses all but `count` of the streams that are staying.
    pub fn dismiss_beyond(&self, count: usize, why: End) {
        let staying =
            self.records.lock().open.iter().filter(|(_, record)| record.dismissal().is_none()).count();
        self.dismiss_some(staying.saturating_sub(count), why);
    }

    /// Ends the newest of a user's streams. `count` says how many, given how many there are.
    pub fn shed(&self, user_id: &str, count: impl FnOnce(usize) -> usize) {
        let mut records = self.open();
        records.retain(|record| record.client().0 == user_id);
        records.sort_by_key(|record| std::cmp::Reverse(record.origin.arrived));
        records.iter().take(count(records.len())).for_each(|record| record.dismiss(End::OverQuota));
    }

    /// As [`Server::tablets`](crate::Server::tablets).
    pub fn tablets(&self, count: usize) -> BTreeMap<u64, Arc<str>> {
        let ended: Vec<_> = self.records.lock().ended.iter().map(|(record, _)| record.clone()).collect();
        let mut lowest = BTreeMap::new();
        for record in ended.into_iter().chain(self.open()) {
            let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(record.client());
            lowest.extend(record.asker().map(|asker| (hash, asker)));
            if lowest.len() > count {
                lowest.pop_last();
            }
        }
        lowest
    }

    /// As [`Server::take_news`](crate::Server::take_news).
    pub fn take_news(&self, least: usize, refresh: Duration) -> Vec<Connection> {
        let (ended, mut open, turn) = {
            let Records { open, ended, untold, turn, .. } = &mut *self.records.lock();
            let (first, count) = (ended.len() - *untold, least.max(*untold / ENDED_SHARE).min(*untold));
            *untold -= count;
            let open = Vec::from_iter(open.iter().map(|(key, record)| (key, record.clone())));
            (Vec::from_iter(ended.range(first..first + count).cloned()), open, *turn)
        };
        let (passed, count) = (open.partition_point(|(key, _)| *key < turn), open.len().div_ceil(OPEN_SHARE));
        open.rotate_left(passed);
        let open = Vec::from_iter(open.iter().filter(|(_, it)| it.take_news(refresh)).take(count.max(least)));
        if let Some((last, _)) = open.last() {
            self.records.lock().turn = last + 1;
        }
        let ended = ended.iter().map(|(record, outcome)| record.report(Some(outcome)));
        ended.chain(open.iter().map(|(_, record)| record.report(None))).collect()
    }

    pub fn connections(&self, user_id: &str) -> Vec<Connection> {
        let records = self.records.lock();
        let open = records.open.iter().map(|(_, record)| (record, None));
        let all = open.chain(records.ended.iter().map(|(record, outcome)| (record, Some(outcome))));
        let mut found: Vec<_> = all.filter(|(record, _)| record.client().0 == user_id).collect();
        found.sort_by_key(|(record, _)| std::cmp::Reverse(record.origin.arrived));
        found.into_iter().map(|(record, outcome)| record.report(outcome)).collect()
    }
}

impl Registration {
    /// Notes why it ends, for when it is dropped.
    pub fn end(&mut self, reason: &'static str, failure: Option<&Refusal>) {
        (self.reason, self.detail) = (reason, failure.map(|failure| failure.description.to_string()));
        if let Some(failure) = failure {
            self.registry.lockouts.lock().note_refused(
                self.record.client(),
                self.record.asks_for_much,
                failure,
                Instant::now(),
            );
        }
    }

    pub fn refuse(&mut self, refusal: &Refusal) {
        self.end(refusal.reason.name(), Some(refusal));
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let outcome = self.record.finish(self.reason, self.detail.take());
        let mut records = self.registry.records.lock();
        let record = records.open.remove(self.key);
        records.ended_bytes += outcome.bytes;
        while (records.ended.len() >= self.registry.most_ended
            || records.ended_bytes > self.registry.most_ended_bytes)
            && let Some((_, oldest)) = records.ended.pop_front()
        {
            records.ended_bytes -= oldest.bytes;
        }
        records.ended.push_back((record, outcome));
        records.untold = records.ended.len().min(records.untold + 1);
    }
}
