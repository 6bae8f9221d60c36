//! The store's memory: the memtables and the version beneath them. One lock covers them and the followed heads, so a
//! reader sees all heads at one checkpoint. No I/O happens under it, except in an import.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use bucketsync_model::codec::Malformed;
use bucketsync_model::{Batch, Catalog, Event, Holds, Op, OpId, WireId, WriteFloor, bucket_prefix};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use smallvec::SmallVec;

use crate::codec::Excerpt;
use crate::error::Result;
use crate::follow::{Followed, Follower, Followers};
use crate::freed::Freed;
use crate::head::{Head, Heads};
use crate::key::{BucketKey, hash_name};
use crate::maintenance::Bell;
use crate::memtable::{Memtable, WARMED_TOGETHER};
use crate::placement::Readings;
use crate::read::Prefetched;
use crate::stretches::EarlierCheckpoint;
use crate::timeline::Timeline;
use crate::touched::Touches;
use crate::version::{Version, heads_of};

pub(crate) struct Tree {
    state: RwLock<State>,
    pub followers: Followers,
    pub readings: Mutex<Readings>,
    /// Rings when a new memtable has been begun.
    pub frozen: Bell,
    /// See [`Store::revocation_changes`](crate::Store::revocation_changes). It rises only while the state is locked.
    pub revocation_changes: AtomicU64,
}

pub(crate) struct State {
    pub timeline: Timeline,
    pub layers: Arc<Layers>,
    /// Files that no version names any more, though the last root may.
    retired: Vec<String>,
    /// Whether the version has changed since it was last taken for a commit.
    is_unsaved: bool,
    /// See [`CheckpointGuard::broadcasts`].
    broadcasts: u64,
    pub freed: Freed,
}

/// Everything that holds ops. Whoever holds one can go on reading it, whatever is flushed or compacted meanwhile.
#[derive(Clone)]
pub(crate) struct Layers {
    pub version: Arc<Version>,
    /// Oldest first, and the last takes new ops. The first may be flushed already, and then may hold only the followed
    /// buckets. It stays until the next flush, so that tablets that are up to date never read the disk.
    pub memtables: Vec<Arc<Layer>>,
    /// How many imports came before it.
    pub imports: u64,
}

pub(crate) struct Layer {
    /// Its ops are those after this id, up to the next layer's.
    pub after: OpId,
    pub table: RwLock<Memtable>,
}

impl Layers {
    fn new(version: Version, imports: u64) -> Arc<Self> {
        let memtables = vec![Layer::new(version.timeline.last_id(), Memtable::default())];
        Arc::new(Self { version: version.into(), memtables, imports })
    }

    /// The memtables that continue the version.
    pub fn unflushed(&self) -> &[Arc<Layer>] {
        let flushed = self.version.timeline.last_id();
        &self.memtables[self.memtables.partition_point(|layer| layer.after < flushed)..]
    }

    fn active(&self) -> &Layer {
        self.memtables.last().expect("there is always a memtable")
    }

    /// A bucket's heads as of a checkpoint that was published while these layers were current.
    pub fn heads(&self, key: &BucketKey, checkpoint: OpId) -> Result<Heads> {
        let stored = heads_of(&self.version.records(key.name())?, checkpoint);
        Ok(add_tails(stored, self.unflushed(), key, checkpoint))
    }
}

fn add_tails(stored: Heads, memtables: &[Arc<Layer>], key: &BucketKey, checkpoint: OpId) -> Heads {
    memtables.iter().fold(stored, |heads, layer| match layer.table.read().tail(key.hash, key.name()) {
        Some(tail) => heads.then(&tail.heads(checkpoint), checkpoint),
        None => heads,
    })
}

impl Layer {
    fn new(after: OpId, table: Memtable) -> Arc<Self> {
        Arc::new(Self { after, table: table.into() })
    }
}

/// What applying an entry did.
#[derive(Default)]
pub(crate) struct Applied {
    pub ops: usize,
    pub publishes: bool,
}

impl Tree {
    pub fn new(version: Version) -> Self {
        let timeline = Timeline::clone(&version.timeline);
        let layers = Layers::new(version, 0);
        let state = State {
            timeline,
            layers,
            retired: Vec::new(),
            is_unsaved: false,
            broadcasts: 0,
            freed: Freed::default(),
        };
        Self {
            state: state.into(),
            followers: Followers::default(),
            readings: Mutex::default(),
            frozen: Bell::default(),
            revocation_changes: 0.into(),
        }
    }

    pub fn snapshot(&self) -> CheckpointGuard<'_> {
        CheckpointGuard(self.state.read())
    }

    pub fn layers(&self) -> Arc<Layers> {
        self.state.read().layers.clone()
    }

    pub fn version(&self) -> Arc<Version> {
        self.state.read().layers.version.clone()
    }

    /// Of the ops that no flush has begun on.
    pub fn unflushed_bytes(&self) -> usize {
        self.state.read().layers.active().table.read().bytes
    }

    /// Whether a flush would save or free anything.
    pub fn has_unsaved(&self) -> bool {
        let state = self.state.read();
        state.is_unsaved || state.timeline.applied > state.layers.version.timeline.applied
    }

    /// The next flush saves that.
    pub fn widen_ended_holds(&self) {
        self.state.write().timeline.stretches.widen_ended_holds();
    }

    /// Whether the next commit deletes files.
    pub fn has_retired(&self) -> bool {
        !self.state.read().retired.is_empty()
    }

    /// Does nothing if the entry has been applied.
    pub fn apply(&self, index: u64, entry: &Bytes) -> Result<Applied, Malformed> {
        // Readers wait for the lock, so all that can be done without it comes first.
        let batch = Batch::decode(entry)?;
        let excerpt = batch.dictionary.as_deref().map(Excerpt::decode).transpose()?;
        let mut ops = Vec::with_capacity((batch.op_count as usize).min(entry.len() / 12));
        batch.ops().try_for_each(|op| op.map(|op| ops.push(op)))?;
        let by_bucket = ops.chunk_by(|op, next| op.bucket == next.bucket);
        let by_bucket: Vec<_> = by_bucket.map(|ops| (hash_name(ops[0].bucket), ops)).collect();
        let touches = Touches::of(&batch, &ops)?;

        let mut state = self.state.write();
        if index <= state.timeline.applied {
            return Ok(Applied::default());
        }
        state.timeline.check(&batch)?;
        if let Err(reason) = self.append(&state, &batch, excerpt.as_ref(), &by_bucket) {
            // Some heads have moved past the checkpoint. Without a catalog, no reader uses them.
            state.timeline.catalog = None;
            return Err(reason);
        }
        let earlier = (state.timeline.holds.clone(), state.timeline.confirmed_at);
        let concerns_all = state.timeline.advance(index, &batch);
        touches.into_iter().for_each(|it| state.timeline.openings.note(it));
        state.freed.forget_old(batch.time_ms);
        if concerns_all || earlier != (state.timeline.holds.clone(), state.timeline.confirmed_at) {
            state.freed.forget();
        }
        if batch.events.iter().any(|event| matches!(event, Event::Revoke(_))) {
            self.revocation_changes.fetch_add(1, SeqCst);
        }
        let mut woken = if batch.publishes { self.followers.announce() } else { Vec::new() };
        if batch.publishes && state.timeline.openings.publish(batch.last_id()) {
            woken.extend(state.note_freed());
        }
        if concerns_all {
            woken.extend(self.broadcast(&mut state));
        }
        drop(state);
        woken.iter().for_each(|follower| follower.wake());
        Ok(Applied { ops: ops.len(), publishes: batch.publishes })
    }

    fn append(
        &self,
        state: &State,
        batch: &Batch,
        excerpt: Option<&Excerpt>,
        by_bucket: &[(u64, &[Op])],
    ) -> Result<(), Malformed> {
        let mut memtable = state.layers.active().table.write();
        memtable.begin_batch(batch, excerpt);
        for buckets in by_bucket.chunks(WARMED_TOGETHER) {
            memtable.warm(buckets.iter().map(|(hash, _)| *hash));
            // Each of these takes a lock, which would wait for the memtable's stores if they took turns.
            let follow = |(hash, ops): &(u64, &[Op])| match ops[0].bucket {
                "" => Err(Malformed("a bucket has no name")),
                _ => self.followers.apply(*hash, ops, state.timeline.published),
            };
            let previous: SmallVec<[_; WARMED_TOGETHER]> =
                buckets.iter().map(follow).collect::<Result<_, _>>()?;
            for ((hash, ops), previous) in buckets.iter().zip(previous) {
                memtable.append(*hash, ops, previous)?;
            }
        }
        Ok(())
    }

    /// Marks every follower. Returns those to wake once the lock is released.
    fn broadcast(&self, state: &mut State) -> Vec<Arc<Follower>> {
        state.broadcasts += 1;
        self.followers.mark_all()
    }

    /// Reads the bucket's head from the disk, unless it has followers already.
    pub fn follow(
        &self,
        key: BucketKey,
        follower: &Arc<Follower>,
        prefetched: &Prefetched,
    ) -> Result<Followed> {
        loop {
            if let Some(followed) = self.followers.join(&key, follower) {
                return Ok(followed);
            }
            let read = self.layers();
            let stored = prefetched.heads(&read.version, &key)?;
            let State { timeline, layers, .. } = &*self.state.read();
            // Otherwise a flush has passed, and the older blocks are in the cache for another try.
            if layers.imports == read.imports
                && layers.version.timeline.last_id() == read.version.timeline.last_id()
            {
                let heads = add_tails(stored, layers.unflushed(), &key, timeline.published);
                return Ok(self.followers.add(&key, heads, timeline.published, follower));
            }
        }
    }

    /// See [`Store::follow_known`](crate::Store::follow_known).
    pub fn follow_known<'a>(
        &self,
        keys: impl Iterator<Item = &'a BucketKey>,
        follower: &Arc<Follower>,
        (prefetched, view): (&Prefetched, &View),
    ) -> Vec<Option<(Followed, Head)>> {
        let State { timeline: Timeline { published, .. }, layers, .. } = &*self.state.read();
        let follow = |key| {
            let followed = match prefetched.known_heads(&layers.version, key) {
                Some(stored) => {
                    let heads = add_tails(stored, layers.unflushed(), key, *published);
                    self.followers.add(key, heads, *published, follower)
                }
                None => self.followers.join(key, follower)?,
            };
            let head = followed.head_at(*published);
            if head.last_op > view.checkpoint {
                self.followers.leave(followed);
                return None;
            }
            Some((followed, head))
        };
        keys.map(follow).collect()
    }

    /// Begins a new memtable. Returns the one before it, and the timeline at its end.
    pub fn freeze(&self) -> (Arc<Layer>, Timeline) {
        let mut state = self.state.write();
        let timeline = state.timeline.clone();
        let memtables = &mut Arc::make_mut(&mut state.layers).memtables;
        let frozen = memtables[memtables.len() - 1].clone();
        memtables.push(Layer::new(timeline.last_id(), Memtable::default()));
        self.frozen.ring();
        (frozen, timeline)
    }

    /// Replaces the version with a changed copy.
    pub fn install(&self, change: impl FnOnce(&mut Version)) {
        let replaced = self.state.write().install(change);
        // It may hold the last handles of large files, which take a while to close.
        drop(replaced);
    }

    /// As [`Tree::install`], for a change that adds the frozen memtable and forgets the `dropped` prefixes. The memtable's
    /// `followed_part` takes its place.
    pub fn install_flush(
        &self,
        dropped: &[String],
        followed_part: Option<Memtable>,
        change: impl FnOnce(&mut Version),
    ) {
        let mut state = self.state.write();
        let replaced = state.install(change);
        let memtables = &mut Arc::make_mut(&mut state.layers).memtables;
        if let Some(part) = followed_part {
            let frozen = memtables.len() - 2;
            memtables[frozen] = Layer::new(memtables[frozen].after, part);
        }
        memtables.drain(..memtables.len() - if dropped.is_empty() { 2 } else { 1 });
        if !dropped.is_empty() {
            state.timeline.dropped.retain(|prefix| !dropped.contains(prefix));
            let is_dropped =
                |key: &BucketKey| dropped.iter().any(|prefix| prefix == bucket_prefix(key.name()));
            let emptied =
                |key: &BucketKey| Ok::<_, std::convert::Infallible>(is_dropped(key).then(Heads::default));
            let Ok(()) = self.followers.reload(state.timeline.published, emptied);
        }
        drop((state, replaced));
    }

    /// The version to commit. Appends the files that may be deleted after that.
    pub fn take_for_commit(&self, retired: &mut Vec<String>) -> Arc<Version> {
        let mut state = self.state.write();
        retired.append(&mut state.retired);
        state.is_unsaved = false;
        state.layers.version.clone()
    }

    /// Replaces everything with an imported version. `rewound` is called first, if that may lack the published checkpoint.
    pub fn replace(&self, version: Version, rewound: impl FnOnce()) -> Result<()> {
        // The new version hashes names by another seed.
        *self.readings.lock() = Readings::default();
        let mut state = self.state.write();
        let (timeline, published) = (Timeline::clone(&version.timeline), state.timeline.published);
        // After a cold start, the same id may be another checkpoint's.
        let is_same_start = timeline.confirmed_incarnation == state.timeline.confirmed_incarnation;
        if published != OpId::ZERO && !(is_same_start && timeline.contains(published)) {
            rewound();
        }
        self.revocation_changes.fetch_add(1, SeqCst);
        let layers = Layers::new(version, state.layers.imports + 1);
        let reloaded =
            self.followers.reload(timeline.published, |key| layers.heads(key, timeline.published).map(Some));
        let (broadcasts, freed) = (state.broadcasts, std::mem::take(&mut state.freed));
        *state = State { timeline, layers, retired: Vec::new(), is_unsaved: false, broadcasts, freed };
        if reloaded.is_err() {
            state.timeline.catalog = None;
        }
        let mut woken = self.broadcast(&mut state);
        woken.extend(state.freed.restart());
        drop(state);
        woken.iter().for_each(|follower| follower.wake());
        reloaded
    }
}

impl State {
    /// Returns the layers that it replaced.
    fn install(&mut self, change: impl FnOnce(&mut Version)) -> Arc<Layers> {
        let replaced = self.layers.clone();
        let version = Arc::make_mut(&mut Arc::make_mut(&mut self.layers).version);
        change(version);
        version.files().for_each(|file| file.keep());
        let kept: HashSet<_> = version.files().map(|file| file.serial).collect();
        let retired = replaced.version.files().filter(|file| !kept.contains(&file.serial));
        self.retired.extend(retired.map(|file| file.name.clone()));
        self.is_unsaved = true;
        if self.timeline.openings.is_empty() {
            self.freed.forget();
        }
        replaced
    }
}

/// The published checkpoint. The next one waits until this is dropped, so hold it for microseconds.
pub struct CheckpointGuard<'a>(pub(crate) RwLockReadGuard<'a, State>);

impl CheckpointGuard<'_> {
    pub fn checkpoint(&self) -> OpId {
        self.0.timeline.published
    }

    /// The leader's clock at the checkpoint, in milliseconds since 1970.
    pub fn time_ms(&self) -> u64 {
        self.0.timeline.published_ms
    }

    pub fn catalog(&self) -> Option<&Arc<Catalog>> {
        self.0.timeline.catalog.as_ref()
    }

    /// Those of the last entry applied, which may be past the checkpoint. `None` if there has never been one.
    pub fn revocations(&self) -> Option<&Arc<bucketsync_model::Revocations>> {
        self.0.timeline.revocations.as_ref()
    }

    /// `None` if no definition is held.
    pub fn holds(&self) -> Option<&Arc<Holds>> {
        self.0.timeline.holds.as_ref()
    }

    /// The checkpoints that a held tablet may have if it last heard of `claimed`, the latest first. It is not told of those
    /// that bring it no news. One whose config is no longer known is left out.
    pub fn checkpoints_from(&self, claimed: OpId) -> Vec<EarlierCheckpoint> {
        let catalog = self.catalog().filter(|_| claimed > OpId::ZERO);
        catalog.map_or_else(Vec::new, |it| self.0.timeline.stretches.checkpoints_from(claimed, it))
    }

    /// Whether this history has published the id. One that was lost may have published it too.
    pub fn has_published(&self, id: OpId) -> bool {
        self.0.timeline.contains(id)
    }

    /// Whether a download that was cut off at this position may have aimed at a checkpoint that is known to be lost.
    pub fn may_have_lost_aim(&self, position: WireId) -> bool {
        self.0.timeline.may_have_lost_aim(position)
    }

    /// How often something has concerned every follower. One that followed no bucket at the time was not woken.
    pub fn broadcasts(&self) -> u64 {
        self.0.broadcasts
    }

    /// The last checkpoint at which a cold start began or was confirmed.
    pub fn confirmed_at(&self) -> OpId {
        self.0.timeline.confirmed_at
    }

    pub fn write_floor(&self) -> WriteFloor {
        self.0.timeline.write_floor
    }

    /// A bucket that never had an op has the default head.
    pub fn head(&self, followed: &Followed) -> Head {
        followed.head_at(self.checkpoint())
    }

    /// This checkpoint, to be read without holding up the next.
    pub fn view(&self) -> View {
        View { layers: self.0.layers.clone(), checkpoint: self.checkpoint() }
    }
}

/// Every bucket at one checkpoint, whatever is written or compacted later. It keeps memtables and files alive, so hold it
/// while computing or reading, and never while waiting for a tablet.
#[derive(Clone)]
pub struct View {
    pub(crate) layers: Arc<Layers>,
    pub(crate) checkpoint: OpId,
}

impl View {
    pub fn checkpoint(&self) -> OpId {
        self.checkpoint
    }
}
