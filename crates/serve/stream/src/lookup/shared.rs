//! Lookups that are kept in memory once, for all the sessions that read them.
//!
//! Such a session does not follow the lookup's bucket. One thread does, and wakes the sessions only when a result comes or
//! goes. That thread gives progress only: a session that aims past it brings the lookup forward itself.

use std::borrow::Cow;
use std::pin::pin;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::task::{Context, Wake, Waker};

use bucketsync_model::OpId;
use bucketsync_rules::Limits;
use bucketsync_store::{BucketKey, CheckpointGuard, Followed, Follower, Head, Store, View};
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use slab::Slab;

use super::results::{Difference, Results};
use crate::Error;

/// A node's shared lookups. Each lasts as long as it has a reader.
pub(crate) struct SharedLookups {
    store: Arc<Store>,
    limits: Limits,
    /// By name, and by how often the store had been rewound.
    all: Mutex<HashMap<(String, u64), Weak<SharedLookup>>>,
    bytes: AtomicUsize,
    /// To the thread, which starts with the first lookup.
    changed: OnceLock<mpsc::Sender<Weak<SharedLookup>>>,
}

struct SharedLookup {
    owner: Arc<SharedLookups>,
    rewinds: u64,
    follower: Arc<Follower>,
    /// Present until it is dropped.
    followed: Option<Followed>,
    /// Absent until it is first read.
    state: RwLock<Option<State>>,
    /// Copies from `state`, for threads that may not wait for it. `through` is written last.
    changed_at: AtomicU64,
    through: AtomicU64,
    bytes: AtomicUsize,
    readers: Mutex<Slab<Arc<Follower>>>,
}

struct State {
    /// It stops at one result over the limits, which is enough to refuse its readers.
    results: Results,
    head: Head,
}

/// One session's hold on a shared lookup.
pub(crate) struct Reader {
    lookup: Arc<SharedLookup>,
    slot: usize,
    /// At the session's checkpoint.
    head: Head,
    /// The session's grants follow from the results at this op.
    seen: OpId,
    pub share_bytes: usize,
}

/// Queues a lookup for the thread.
struct Enqueue(Weak<SharedLookup>, mpsc::Sender<Weak<SharedLookup>>);

impl Wake for Enqueue {
    fn wake(self: Arc<Self>) {
        let _ = self.1.send(self.0.clone());
    }
}

impl SharedLookups {
    pub fn new(store: Arc<Store>, limits: Limits) -> Arc<Self> {
        Arc::new(Self { store, limits, all: Mutex::default(), bytes: 0.into(), changed: OnceLock::new() })
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// The caller follows the bucket, whose head in `view` is `head`. The first to join reads all of its rows.
    pub(super) fn join(
        self: &Arc<Self>,
        key: &BucketKey,
        head: Head,
        view: &View,
        follower: &Arc<Follower>,
        rewinds: u64,
    ) -> Result<Reader, Error> {
        let (lookup, is_new) = self.find_or_add(key, rewinds)?;
        let advanced = lookup.advance(view, head);
        if is_new {
            lookup.waker().wake();
        }
        advanced.map(|()| Reader::new(lookup, key, head, follower))
    }

    /// Joins a lookup that is shared already, which needs no following of its bucket.
    pub(super) fn join_existing(
        &self,
        key: &BucketKey,
        view: &View,
        follower: &Arc<Follower>,
        rewinds: u64,
    ) -> Result<Option<Reader>, Error> {
        let found = self.all.lock().get(&(key.name().to_owned(), rewinds)).and_then(Weak::upgrade);
        let Some(lookup) = found else { return Ok(None) };
        let mut head = self.store.snapshot().head(lookup.followed());
        if head.last_op > view.checkpoint() {
            head = view.head(&self.store, key)?;
        }
        lookup.advance(view, head)?;
        Ok(Some(Reader::new(lookup, key, head, follower)))
    }

    fn find_or_add(
        self: &Arc<Self>,
        key: &BucketKey,
        rewinds: u64,
    ) -> Result<(Arc<SharedLookup>, bool), Error> {
        let mut all = self.all.lock();
        let entry = all.entry((key.name().to_owned(), rewinds)).or_default();
        if let Some(lookup) = entry.upgrade() {
            return Ok((lookup, false));
        }
        let follower = Follower::new();
        let followed = Some(self.store.follow(key.clone(), &follower, &Default::default())?);
        let (state, changed_at, through, bytes, readers) = Default::default();
        let owner = self.clone();
        let lookup = Arc::new(SharedLookup {
            owner,
            rewinds,
            follower,
            followed,
            state,
            changed_at,
            through,
            bytes,
            readers,
        });
        *entry = Arc::downgrade(&lookup);
        Ok((lookup, true))
    }
}

/// The thread ends once the hub and all of its lookups are gone.
fn start_thread() -> mpsc::Sender<Weak<SharedLookup>> {
    let (sender, changed) = mpsc::channel::<Weak<SharedLookup>>();
    let work =
        move || changed.iter().filter_map(|lookup| lookup.upgrade()).for_each(|lookup| lookup.keep_up());
    std::thread::Builder::new().name("lookups".into()).spawn(work).expect("a thread can be started");
    sender
}

impl SharedLookup {
    fn followed(&self) -> &Followed {
        self.followed.as_ref().expect("it has not been dropped")
    }

    fn waker(self: &Arc<Self>) -> Waker {
        Arc::new(Enqueue(Arc::downgrade(self), self.owner.changed.get_or_init(start_thread).clone())).into()
    }

    /// Goes to the newest checkpoint, and has the next one that changes the bucket queue it again.
    fn keep_up(self: &Arc<Self>) {
        let store = &self.owner.store;
        let snapshot = store.snapshot();
        self.follower.aim(&snapshot);
        self.follower.release();
        let (head, view) = (snapshot.head(self.followed()), snapshot.view());
        drop(snapshot);
        if store.rewinds() != self.rewinds || self.advance(&view, head).is_err() {
            // Each of them then meets the error itself.
            self.wake_readers();
        }
        let waker = self.waker();
        if pin!(self.follower.changed()).poll(&mut Context::from_waker(&waker)).is_ready() {
            waker.wake();
        }
    }

    /// Makes sure that it has had every op through `head`, the bucket's head in `view`.
    fn advance(&self, view: &View, head: Head) -> Result<(), Error> {
        let is_there =
            |state: &Option<State>| state.as_ref().is_some_and(|state| state.head.last_op >= head.last_op);
        if is_there(&self.state.read()) {
            return Ok(());
        }
        let mut state = self.state.write();
        if is_there(&state) {
            return Ok(());
        }
        let results = match state.take().and_then(|state| self.apply_recent(state, view, head)) {
            Some(results) => results,
            None => self.read_all(view, head)?,
        };
        let (changed_at, bytes) = (results.changed_at().0, results.bytes());
        *state = Some(State { results, head });
        self.owner.bytes.fetch_add(bytes, Relaxed);
        self.owner.bytes.fetch_sub(self.bytes.swap(bytes, Relaxed), Relaxed);
        let has_changed = self.changed_at.swap(changed_at, SeqCst) != changed_at;
        self.through.store(head.last_op.0, SeqCst);
        drop(state);
        if has_changed {
            self.wake_readers();
        }
        Ok(())
    }

    /// `None` if the ops are no longer in memory, or the results pass the limit on the way.
    fn apply_recent(
        &self,
        State { mut results, head: from }: State,
        view: &View,
        to: Head,
    ) -> Option<Results> {
        let limits = self.owner.limits;
        let has_all =
            view.recent_ops(&self.followed().key(), from, to, |op, row, is_remove| match is_remove {
                _ if !results.is_within(limits) => {}
                true => results.remove(op, row),
                false => results.put(op, row),
            });
        (has_all && results.is_within(limits) && results.rows() == to.live_rows as usize).then_some(results)
    }

    fn read_all(&self, view: &View, head: Head) -> Result<Results, Error> {
        let mut results = Results::as_of(head.last_op);
        view.rows_while(&self.owner.store, &self.followed().key(), head, |row| {
            results.put(head.last_op, row);
            results.is_within(self.owner.limits)
        })?;
        Ok(results)
    }

    fn wake_readers(&self) {
        let readers: Vec<_> = self.readers.lock().iter().map(|(_, reader)| reader.clone()).collect();
        let key = self.followed().key();
        readers.iter().for_each(|reader| reader.notify(&key));
    }
}

impl Drop for SharedLookup {
    fn drop(&mut self) {
        let name = (self.followed().name().into_owned(), self.rewinds);
        let mut all = self.owner.all.lock();
        if all.get(&name).is_some_and(|entry| entry.strong_count() == 0) {
            all.remove(&name);
        }
        drop(all);
        self.owner.bytes.fetch_sub(*self.bytes.get_mut(), Relaxed);
        self.followed.take().into_iter().for_each(|followed| self.owner.store.unfollow(followed));
    }
}

impl Reader {
    /// The lookup has had every op through `head`.
    fn new(lookup: Arc<SharedLookup>, key: &BucketKey, head: Head, follower: &Arc<Follower>) -> Self {
        let mut readers = lookup.readers.lock();
        let (slot, share_bytes) =
            (readers.insert(follower.clone()), lookup.bytes.load(Relaxed) / readers.len());
        drop(readers);
        let reader = Self { lookup, slot, head, seen: head.last_op, share_bytes };
        if reader.has_newer_results() {
            follower.recheck(key);
        }
        reader
    }

    pub fn name(&self) -> Cow<'_, str> {
        self.lookup.followed().name()
    }

    /// Whether a result has come or gone since the session last read them, at any checkpoint.
    pub fn has_newer_results(&self) -> bool {
        self.lookup.changed_at.load(SeqCst) > self.seen.0
    }

    pub fn refresh(&mut self, snapshot: &CheckpointGuard) {
        self.head = snapshot.head(self.lookup.followed());
        if (self.seen.0..=self.lookup.through.load(SeqCst)).contains(&self.head.last_op.0)
            && !self.has_newer_results()
        {
            self.seen = self.head.last_op;
        }
    }

    pub fn rewind(&mut self, view: &View) -> Result<(), Error> {
        if self.head.last_op > view.checkpoint() {
            self.head = view.head(&self.lookup.owner.store, &self.lookup.followed().key())?;
        }
        Ok(())
    }

    /// Whether the results at the session's checkpoint may differ from those that it last read.
    pub fn is_unread(&self) -> bool {
        self.seen != self.head.last_op
    }

    /// How they differ, if that is known and the lookup is within its limit.
    pub fn take_difference(&mut self, view: &View) -> Result<Option<Difference>, Error> {
        self.lookup.advance(view, self.head)?;
        let seen = std::mem::replace(&mut self.seen, self.head.last_op);
        let state = self.lookup.state.read();
        let within = state.as_ref().filter(|state| state.results.is_within(self.lookup.owner.limits));
        Ok(within.and_then(|state| state.results.difference(seen, self.seen)))
    }

    /// Visits the results at the session's checkpoint, which `view` is of.
    pub fn read(&mut self, view: &View, visit: &mut dyn FnMut(&str)) -> Result<(), Error> {
        self.lookup.advance(view, self.head)?;
        self.seen = self.head.last_op;
        if !self.lookup.state.read().as_ref().is_some_and(|state| state.results.visit_at(self.seen, visit)) {
            view.rows(&self.lookup.owner.store, &self.lookup.followed().key(), self.head, |row| {
                visit(row.data)
            })?;
        }
        Ok(())
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.lookup.readers.lock().remove(self.slot);
    }
}
