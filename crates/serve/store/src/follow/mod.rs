//! Who follows which bucket. Only followed buckets have a head in memory. A checkpoint wakes the followers of the
//! buckets that it changed, and compaction asks the same followers what it must keep.

mod follower;
mod name;

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bucketsync_model::codec::Malformed;
use bucketsync_model::{Op, OpId};
use hashbrown::HashTable;
use parking_lot::Mutex;
use slab::Slab;

pub use self::follower::{ChangeBit, ChangedBuckets, Follower};
use self::name::{FollowedName, SharedPrefixes};
use crate::head::{Head, Heads};
use crate::key::hash_name;
use crate::{BucketKey, CheckpointGuard};

const SHARDS: usize = 256;
/// Followers of different buckets of one definition that change together count as a crowd of one in this many. So an
/// ordinary checkpoint's few dozen are none.
const SCATTERED_CROWD: usize = 8;

/// One follower's hold on one bucket. Give it back to [`Store::unfollow`](crate::Store::unfollow).
#[derive(Debug)]
pub struct Followed {
    topic: Arc<Topic>,
    slot: u32,
    /// In units of 64 bytes, rounded to the nearest.
    share: u16,
    /// Kept here so that passing over an unchanged bucket touches no other memory.
    bit: ChangeBit,
}

impl Followed {
    /// It is made anew for each call.
    pub fn key(&self) -> BucketKey {
        BucketKey::new(self.name())
    }

    pub fn name(&self) -> Cow<'_, str> {
        self.topic.name.text()
    }

    /// As comparing [`Followed::name`], without spelling that out.
    pub fn cmp_name(&self, name: &str) -> std::cmp::Ordering {
        self.topic.name.compare(name)
    }

    pub fn name_len(&self) -> usize {
        self.topic.name.len()
    }

    pub fn bit(&self) -> ChangeBit {
        self.bit
    }

    /// The same for all who follow the bucket now, and no other followed bucket's. It touches no memory.
    pub fn id(&self) -> usize {
        Arc::as_ptr(&self.topic).addr()
    }

    /// Starts to bring the bucket's head into the processor's cache.
    pub fn prefetch(&self) {
        crate::prefetch(&*self.topic);
    }

    /// How many follow the bucket now.
    pub fn followers(&self) -> usize {
        self.topic.state.lock().follower_count()
    }

    /// Its part of [`Store::followed_bytes`](crate::Store::followed_bytes), as of when it joined.
    pub fn share_bytes(&self) -> usize {
        usize::from(self.share) * 64
    }

    pub(crate) fn head_at(&self, published: OpId) -> Head {
        self.topic.state.lock().heads().at(published)
    }
}

/// A bucket that has followers.
#[derive(Debug)]
struct Topic {
    name: FollowedName,
    state: Mutex<TopicState>,
}

// With its reference counts it fills one of the allocator's sizes.
const _: () = assert!(size_of::<Topic>() <= 80);

/// On a node of a large fleet most buckets have one follower and nothing unpublished, and so need no [`Extra`].
#[derive(Debug, Default)]
struct TopicState {
    newest: Head,
    /// Its slot is zero.
    first: Option<Arc<Follower>>,
    extra: Option<Box<Extra>>,
}

#[derive(Debug, Default)]
struct Extra {
    /// The published head, while the newest is not.
    settled: Option<Head>,
    others: Slab<Arc<Follower>>,
}

impl TopicState {
    fn heads(&self) -> Heads {
        let settled = self.extra.as_ref().and_then(|extra| extra.settled);
        Heads { newest: self.newest, settled: settled.unwrap_or(self.newest) }
    }

    /// Returns whether some of the bucket's ops are unpublished.
    fn set_heads(&mut self, Heads { newest, settled }: Heads, published: OpId) -> bool {
        self.newest = newest;
        if newest.last_op > published {
            self.extra.get_or_insert_default().settled = Some(settled);
        } else {
            self.settle();
        }
        newest.last_op > published
    }

    /// For when the newest head is published.
    fn settle(&mut self) {
        self.extra.iter_mut().for_each(|extra| extra.settled = None);
        self.trim();
    }

    fn trim(&mut self) {
        self.extra.take_if(|extra| extra.settled.is_none() && extra.others.is_empty());
    }

    fn follower_count(&self) -> usize {
        usize::from(self.first.is_some()) + self.extra.as_ref().map_or(0, |extra| extra.others.len())
    }

    fn followers(&self) -> impl Iterator<Item = &Arc<Follower>> {
        self.first.iter().chain(self.extra.iter().flat_map(|extra| extra.others.iter().map(|(_, each)| each)))
    }

    /// Returns its slot.
    fn insert(&mut self, follower: Arc<Follower>) -> u32 {
        if self.first.is_none() {
            self.first = Some(follower);
            return 0;
        }
        let others = &mut self.extra.get_or_insert_default().others;
        if others.is_empty() {
            others.reserve_exact(1);
        }
        others.insert(follower) as u32 + 1
    }

    fn remove(&mut self, slot: u32) {
        match (slot.checked_sub(1), &mut self.extra) {
            (Some(slot), Some(extra)) => drop(extra.others.remove(slot as usize)),
            _ => self.first = None,
        }
        self.trim();
    }

    fn mark(&self, bits: u64, now: Duration, least_crowd: usize, woken: &mut Vec<Arc<Follower>>) {
        let crowd = self.follower_count().max(least_crowd);
        // Each mark would otherwise wait for its own cache miss.
        let mut ahead = self.followers().map(|follower| crate::prefetch(&**follower));
        ahead.nth(8);
        // Hundreds of buckets that change together set each bit many times. None is taken while the state is locked.
        let unmarked = self.followers().inspect(|_| _ = ahead.next()).filter(|each| !each.has_marks(bits));
        for follower in unmarked.filter(|each| each.mark(bits, now)) {
            follower.set_crowd(crowd);
            woken.push(follower.clone());
        }
    }
}

impl Topic {
    fn join(self: &Arc<Self>, all: &Followers, hash: u64, follower: &Arc<Follower>) -> Followed {
        let mut state = self.state.lock();
        let slot = state.insert(follower.clone());
        all.count_with(state.follower_count()).inspect(|count| _ = count.fetch_add(1, Relaxed));
        let share = ((self.bytes() / state.follower_count() + 32) / 64).try_into().unwrap_or(u16::MAX);
        Followed { topic: self.clone(), slot, share, bit: ChangeBit::of(hash) }
    }

    fn hash(&self) -> u64 {
        hash_name(&self.name.text())
    }

    /// With its reference counts and its place in a table.
    fn bytes(&self) -> usize {
        size_of::<Self>() + 44 + self.name.heap_bytes()
    }
}

/// What a bucket's followers need compaction to keep.
#[derive(Clone, Debug)]
pub(crate) struct Pins {
    /// The checkpoints that they are reading, in order.
    pub targets: Vec<OpId>,
    /// The follower of the last of those.
    pub last_reader: Option<Arc<Follower>>,
    pub floor: OpId,
}

impl Pins {
    pub const NONE: Self = Self { targets: Vec::new(), last_reader: None, floor: OpId::MAX };
}

/// Each topic is beside its hash, so that neither a search nor growing has to fetch the others.
type Shard = HashTable<(u64, Arc<Topic>)>;

fn find<'a>(shard: &'a Shard, hash: u64, name: &str) -> Option<&'a Arc<Topic>> {
    shard.find(hash, |(other, topic)| *other == hash && topic.name.is(name)).map(|(_, topic)| topic)
}

/// Calls that read or change heads are made under the store's state lock, so that a snapshot shows all heads at one
/// checkpoint, and no change without its mark.
pub(crate) struct Followers {
    shards: [Mutex<Shard>; SHARDS],
    prefixes: SharedPrefixes,
    /// The buckets with ops that are not published yet, and their hashes.
    unannounced: Mutex<Vec<(Arc<Topic>, u64)>>,
    bytes: AtomicUsize,
    /// How many buckets are followed, and how many of those by more than one.
    buckets: AtomicUsize,
    shared_buckets: AtomicUsize,
}

impl Default for Followers {
    fn default() -> Self {
        Self {
            shards: std::array::from_fn(|_| Mutex::default()),
            prefixes: SharedPrefixes::default(),
            unannounced: Mutex::default(),
            bytes: 0.into(),
            buckets: 0.into(),
            shared_buckets: 0.into(),
        }
    }
}

impl Followers {
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    pub fn shared_fraction(&self) -> f32 {
        self.shared_buckets.load(Relaxed) as f32 / self.buckets.load(Relaxed).max(1) as f32
    }

    fn shard(&self, hash: u64) -> &Mutex<Shard> {
        // The table itself uses the lowest and the highest bits.
        &self.shards[(hash >> 32) as usize % SHARDS]
    }

    fn with<T>(&self, hash: u64, name: &str, visit: impl FnOnce(&Arc<Topic>) -> T) -> Option<T> {
        find(&self.shard(hash).lock(), hash, name).map(visit)
    }

    /// The count that a bucket enters as it reaches this many followers.
    fn count_with(&self, followers: usize) -> Option<&AtomicUsize> {
        match followers {
            1 => Some(&self.buckets),
            2 => Some(&self.shared_buckets),
            _ => None,
        }
    }

    fn all(&self) -> impl Iterator<Item = Arc<Topic>> {
        self.shards
            .iter()
            .flat_map(|shard| Vec::from_iter(shard.lock().iter().map(|(_, topic)| topic.clone())))
    }

    pub fn is_any_pinned_before(&self, id: OpId) -> bool {
        let is_behind = |it: &Arc<Follower>| it.target().min(it.floor()) < id;
        self.all().any(|topic| topic.state.lock().followers().any(is_behind))
    }

    /// Whether a bucket with this hash is followed. It starts to bring that bucket into the processor's cache.
    pub fn prefetch(&self, hash: u64) -> bool {
        let shard = self.shard(hash).lock();
        shard
            .find(hash, |(other, _)| *other == hash)
            .inspect(|(_, topic)| crate::prefetch(&**topic))
            .is_some()
    }

    pub fn head(&self, key: &BucketKey, snapshot: &CheckpointGuard) -> Option<Head> {
        self.with(key.hash, key.name(), |topic| topic.state.lock().heads().at(snapshot.checkpoint()))
    }

    /// Joins a bucket that has followers already.
    pub fn join(&self, key: &BucketKey, follower: &Arc<Follower>) -> Option<Followed> {
        self.with(key.hash, key.name(), |topic| topic.join(self, key.hash, follower))
    }

    /// Joins a bucket whose heads have just been read.
    pub fn add(&self, key: &BucketKey, heads: Heads, published: OpId, follower: &Arc<Follower>) -> Followed {
        let mut shard = self.shard(key.hash).lock();
        if let Some(topic) = find(&shard, key.hash, key.name()) {
            return topic.join(self, key.hash, follower);
        }
        let mut state = TopicState::default();
        let is_unpublished = state.set_heads(heads, published);
        let topic = Arc::new(Topic { name: self.prefixes.name(key.name()), state: state.into() });
        let followed = topic.join(self, key.hash, follower);
        self.bytes.fetch_add(topic.bytes(), Relaxed);
        shard.insert_unique(key.hash, (key.hash, topic.clone()), |(hash, _)| *hash);
        if is_unpublished {
            let mut unannounced = self.unannounced.lock();
            if unannounced.len() == unannounced.capacity() {
                // Tablets come and go during a long transaction. What nobody follows any more is held only here.
                unannounced.retain(|(topic, _)| Arc::strong_count(topic) > 1);
                let kept = unannounced.len();
                unannounced.reserve(kept);
            }
            unannounced.push((topic, key.hash));
        }
        followed
    }

    pub fn leave(&self, Followed { topic, slot, .. }: Followed) {
        let hash = topic.hash();
        let mut shard = self.shard(hash).lock();
        let mut state = topic.state.lock();
        self.count_with(state.follower_count()).inspect(|count| _ = count.fetch_sub(1, Relaxed));
        state.remove(slot);
        if state.follower_count() == 0
            && let Ok(entry) = shard.find_entry(hash, |(_, other)| Arc::ptr_eq(other, &topic))
        {
            entry.remove();
            self.bytes.fetch_sub(topic.bytes(), Relaxed);
        }
    }

    /// Moves the bucket's head, if it is followed. `ops` are all of it. Returns its last op before them.
    pub fn apply(&self, hash: u64, ops: &[Op], published: OpId) -> Result<Option<OpId>, Malformed> {
        let apply = |topic: &Arc<Topic>| {
            let mut state = topic.state.lock();
            let heads = state.heads();
            let before = heads.newest;
            let newest = ops.iter().try_fold(before, |head, op| head.then(Head::of(op)).check())?;
            state.set_heads(Heads { newest, settled: heads.at(published) }, published);
            if before.last_op <= published {
                self.unannounced.lock().push((topic.clone(), hash));
            }
            Ok(before.last_op)
        };
        self.with(hash, ops[0].bucket, apply).transpose()
    }

    /// Marks the followers of what a checkpoint has changed. Returns those to wake once the state lock is released.
    pub fn announce(&self) -> Vec<Arc<Follower>> {
        let (changed, mut woken) = (std::mem::take(&mut *self.unannounced.lock()), Vec::new());
        let now = follower::now();
        let mut by_definition = hashbrown::HashMap::<&str, usize>::new();
        for (topic, _) in &changed {
            *by_definition.entry(topic.name.definition()).or_default() += topic.state.lock().follower_count();
        }
        for (topic, hash) in &changed {
            let mut state = topic.state.lock();
            state.settle();
            let scattered = by_definition[topic.name.definition()] / SCATTERED_CROWD;
            state.mark(ChangedBuckets::bit(*hash), now, scattered, &mut woken);
        }
        woken
    }

    /// As [`Followers::announce`], for something that concerns every follower.
    pub fn mark_all(&self) -> Vec<Arc<Follower>> {
        let (mut woken, now) = (Vec::new(), follower::now());
        self.all().for_each(|topic| topic.state.lock().mark(u64::MAX, now, 0, &mut woken));
        woken
    }

    /// Replaces the heads for which `load` returns new ones.
    pub fn reload<E>(
        &self,
        published: OpId,
        mut load: impl FnMut(&BucketKey) -> Result<Option<Heads>, E>,
    ) -> Result<(), E> {
        for topic in self.all() {
            let key = BucketKey::new(topic.name.text());
            let Some(heads) = load(&key)? else { continue };
            if topic.state.lock().set_heads(heads, published) {
                self.unannounced.lock().push((topic, key.hash));
            }
        }
        Ok(())
    }

    /// Readers of `horizon` or of a later checkpoint need nothing that compaction would drop, and are left out.
    pub fn pins(&self, key: &BucketKey, horizon: OpId) -> Pins {
        let mut pins = Pins::NONE;
        let mut newest = OpId::ZERO;
        self.with(key.hash, key.name(), |topic| {
            for follower in topic.state.lock().followers() {
                pins.floor = pins.floor.min(follower.floor());
                let target = follower.target();
                if target < horizon {
                    pins.targets.push(target);
                    if target >= newest {
                        (newest, pins.last_reader) = (target, Some(follower.clone()));
                    }
                }
            }
        });
        pins.targets.sort_unstable();
        pins.targets.dedup();
        pins
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn just_those_who_stay_are_marked_whichever_follower_leaves() {
        for leavers in 0..16 {
            let (followers, all) = (Followers::default(), [(); 4].map(|()| Follower::new()));
            let follow = |each| followers.add(&BucketKey::new("a[]"), Heads::default(), OpId(1), each);
            let leaves = |at: usize| leavers >> at & 1 == 1;
            for (at, followed) in all.each_ref().map(follow).into_iter().enumerate() {
                if leaves(at) {
                    followers.leave(followed);
                }
            }
            assert_eq!(followers.bytes() == 0, leavers == 15);
            let newcomer = Follower::new();
            assert_eq!(follow(&newcomer).followers(), followers.mark_all().len());
            assert!(all.iter().enumerate().all(|(at, each)| each.changes().is_empty() == leaves(at)));
        }
    }

    #[test]
    fn followers_of_many_buckets_that_change_together_are_a_crowd_and_a_bystander_is_not() {
        let followers = Followers::default();
        let unpublished = Heads { newest: Head { last_op: OpId(2), ..Head::default() }, ..Heads::default() };
        let names = (0..800).map(|user| format!("own[{user}]")).chain(["other[1]".into()]);
        let _followed = Vec::from_iter(
            names.map(|name| followers.add(&BucketKey::new(name), unpublished, OpId(1), &Follower::new())),
        );
        let crowds = Vec::from_iter(followers.announce().iter().map(|follower| follower.crowd()));
        assert_eq!((crowds[0], crowds[799], crowds[800]), (100, 100, 1));
    }

    #[test]
    fn a_bucket_counts_as_shared_while_it_has_two_followers() {
        let (followers, follower) = (Followers::default(), Follower::new());
        let follow = |name| followers.add(&BucketKey::new(name), Heads::default(), OpId(1), &follower);
        let mut fractions = Vec::new();
        for followed in ["a[]", "a[]", "b[]", "a[]"].map(follow) {
            fractions.push(followers.shared_fraction());
            followers.leave(followed);
        }
        assert_eq!((fractions, followers.shared_fraction()), (vec![0.5, 0.5, 0.0, 0.0], 0.0));
    }

    #[test]
    fn tablets_that_come_and_go_during_a_long_transaction_leave_nothing_behind() {
        let (followers, stays) = (Followers::default(), Follower::new());
        let unpublished = Heads { newest: Head { last_op: OpId(2), ..Head::default() }, ..Heads::default() };
        let follow = |name, follower| followers.add(&BucketKey::new(name), unpublished, OpId(1), follower);
        let (_followed, goes) = (follow("a[]", &stays), Follower::new());
        (0..10_000).for_each(|_| followers.leave(follow("b[]", &goes)));
        assert!(followers.unannounced.lock().len() < 100);
        assert_eq!(followers.announce().len(), 1);
        assert!(!stays.changes().is_empty());
    }
}
