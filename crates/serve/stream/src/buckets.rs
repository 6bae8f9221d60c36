//! A tablet's buckets: where it stands in each, and what it has been told of them.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bucketsync_model::WireId;
use bucketsync_rules::{Limits, REFERENCE_BYTES, Reference};
use bucketsync_store::{
    BucketKey, ChangeBit, ChangedBuckets, CheckpointGuard, Follower, Head, TabletPosition, View, Withheld,
    prefetch,
};
use bucketsync_wire::{BucketEntry, BucketPosition, DEFAULT_PRIORITY, LiveRows, Reason};

use crate::following::{Following, Watched};
use crate::line_batches::Recipe;
use crate::lookup::{PathChanges, Scope, count_paths};
use crate::rules::Rules;
use crate::traffic::Meter;
use crate::{Error, Footprint};

/// What an entry of a checkpoint takes beside its name and references.
const ENTRY_BYTES: usize = 100;
/// Each moves the buckets after it, so more of them cost as much as granting all anew.
const MAX_INSERTIONS: usize = 512;
/// Their heads are read together, and the first this many are downloaded from the same reads.
const PREFETCHED_BUCKETS: usize = 128;

pub(crate) struct Bucket {
    pub watched: Watched,
    pub position: TabletPosition,
    pub priority: u8,
    pub meter: Meter,
    /// An index into [`Buckets::reasons`].
    reasons: u32,
    /// How many ways through the rules lead to it. None do once it is lost.
    paths: u32,
    /// Whether the last checkpoint sent lists it.
    is_listed: bool,
    /// Whether its entry differs from the one last sent.
    pub is_changed: bool,
}

impl Bucket {
    pub fn is_granted(&self) -> bool {
        self.paths > 0
    }

    fn regrant(&mut self, priority: u8, reasons: u32, paths: u32) {
        self.is_changed |= (self.priority, self.reasons) != (priority, reasons);
        (self.priority, self.reasons, self.paths) = (priority, reasons, paths);
    }

    pub fn is_behind(&self) -> bool {
        !self.position.has(&self.watched.head)
    }

    /// Adds what its data lines depend on. An op is in one bucket, so the head also tells the name.
    pub fn describe(&self, recipe: &mut Recipe) {
        let Head { last_op, checksum, live_rows, digest, .. } = self.watched.head;
        let sums = u64::from(checksum.0) << 32 | u64::from(live_rows);
        let [id, holds, first_aim] = self.position.words();
        recipe.add(&[self.watched.id() as u64, last_op.0, sums, digest.0, id, holds, first_aim]);
    }

    /// Whether the tablet has all of it, and has nothing to hear of it.
    fn is_settled(&self) -> bool {
        self.is_granted() && self.is_listed && !self.is_changed && !self.is_behind()
    }
}

/// An index of [`Buckets::reasons`], which is made only while buckets are granted.
type Lists = foldhash::HashMap<Vec<Reference>, u32>;

fn find(buckets: &[Bucket], name: &str) -> Result<usize, usize> {
    buckets.binary_search_by(|bucket| bucket.watched.cmp_name(name))
}

fn reason_of(reference: &Reference) -> Reason {
    match *reference {
        Reference::Default(index) => Reason::Default(index),
        Reference::Sub(index) => Reason::Subscription(index),
    }
}

fn priority_of(grant: &bucketsync_rules::Bucket) -> u8 {
    grant.priority.try_into().unwrap_or(u8::MAX)
}

pub(crate) struct Buckets {
    /// In name order.
    pub all: Vec<Bucket>,
    /// One for each of `all`. With `unsettled`, it lets a live update touch only the buckets that changed.
    bits: Box<[ChangeBit]>,
    /// Indexes of `all`, in order. Any other bucket [is settled](Bucket::is_settled).
    unsettled: Vec<usize>,
    /// The distinct lists of subscriptions. Most buckets share one.
    reasons: Vec<Box<[Reason]>>,
    /// The request's positions, until the first checkpoint makes the tablet drop the rest.
    claims: foldhash::HashMap<String, WireId>,
    /// For the names and references of the granted buckets.
    granted_bytes: usize,
    wants_live_rows: bool,
    /// Whether the heads are [earlier ones](Buckets::set_heads) that do not tell their live rows.
    has_outlines: bool,
    /// Whether lines may leave out what the client does not read, or assumes.
    pub is_terse: bool,
}

impl Buckets {
    pub fn new(claims: Vec<BucketPosition>, wants_live_rows: bool, is_terse: bool) -> Self {
        let claims = claims.into_iter().map(|claim| (claim.name, claim.after)).collect();
        Self {
            all: Vec::new(),
            bits: Box::default(),
            unsettled: Vec::new(),
            reasons: Vec::new(),
            claims,
            granted_bytes: 0,
            wants_live_rows,
            has_outlines: false,
            is_terse,
        }
    }

    pub fn refresh(&mut self, snapshot: &CheckpointGuard, changes: ChangedBuckets) {
        self.has_outlines = false;
        for (at, _) in self.bits.iter().enumerate().filter(|(_, bit)| changes.has(**bit)) {
            if self.all[at].watched.refresh(snapshot, changes) {
                self.all[at].is_changed = true;
                self.unsettled.push(at);
            }
        }
        self.unsettled.sort();
        self.unsettled.dedup();
    }

    /// Must follow whatever adds, removes or regrants buckets.
    fn reindex(&mut self) {
        self.bits = self.all.iter().map(|bucket| bucket.watched.bit()).collect();
        self.unsettled = (0..self.all.len()).filter(|&at| !self.all[at].is_settled()).collect();
    }

    /// With their indexes, the buckets that may be changed, behind or lost.
    pub fn unsettled(&self) -> impl Iterator<Item = (usize, &Bucket)> {
        self.unsettled.iter().map(|&at| (at, &self.all[at]))
    }

    /// Adds what a live update's lines depend on. Returns false unless some heads have moved, and that is all the news.
    /// A priority past `least_urgent` is news too, since the bookmark takes it.
    pub fn describe_update(&self, recipe: &mut Recipe, least_urgent: u8) -> bool {
        recipe.add(&[self.is_terse.into(), self.wants_live_rows.into()]);
        for (_, bucket) in self.unsettled() {
            if !(bucket.is_granted() && bucket.is_changed && bucket.is_behind())
                || bucket.priority > least_urgent
            {
                return false;
            }
            bucket.describe(recipe);
            let reasons = &self.reasons[bucket.reasons as usize];
            recipe.add(&[(reasons.len() as u64) << 8 | u64::from(bucket.priority)]);
            for reason in reasons {
                recipe.add(&[match *reason {
                    Reason::Default(index) => u64::from(index) << 1,
                    Reason::Subscription(index) => u64::from(index) << 1 | 1,
                }]);
            }
        }
        !self.unsettled.is_empty()
    }

    /// The granted ones of a definition.
    pub fn with_prefix(&self, prefix: &str) -> impl Iterator<Item = &Bucket> {
        // Each name goes on with its parameters, as a JSON array.
        let [start, end] =
            ["[", "\\"].map(|next| find(&self.all, &[prefix, next].concat()).unwrap_or_else(|at| at));
        self.all[start..end].iter().filter(|bucket| bucket.is_granted())
    }

    /// For when the tablet has been sent that update.
    pub fn take_update(&mut self) {
        for &at in &self.unsettled {
            self.all[at].position = TabletPosition::at(&self.all[at].watched.head);
        }
        self.mark_told();
        self.settle();
    }

    /// See [`Session::prefetch`](crate::Session::prefetch).
    pub fn prefetch(&self, depth: usize, follower: &Follower) {
        if depth == 0 {
            prefetch(&*self.bits);
            return prefetch(&*self.reasons);
        }
        let (changes, first) = (follower.changes(), self.bits.iter().zip(&self.all).take(PREFETCHED_BUCKETS));
        let changed = first.filter_map(|(bit, bucket)| changes.has(*bit).then_some(bucket)).take(8);
        if depth == 1 {
            changed.for_each(prefetch);
            self.reasons.iter().take(4).for_each(|reasons| prefetch(&**reasons));
        } else {
            changed.for_each(|bucket| bucket.watched.prefetch());
        }
    }

    /// For the end of a round.
    pub fn settle(&mut self) {
        debug_assert!(self.all.iter().all(Bucket::is_settled));
        self.unsettled = Vec::new();
    }

    /// Those whose entries changed or that are lost, or all of them.
    fn with_news(&self, all: bool) -> impl Iterator<Item = &Bucket> {
        let some = self.unsettled().map(|(_, bucket)| bucket);
        let some = some.filter(move |bucket| !all && (bucket.is_changed || !bucket.is_granted()));
        self.all.iter().take_while(move |_| all).chain(some)
    }

    /// Makes these the granted buckets. One that is lost keeps its position until the tablet is told.
    pub fn grant(
        &mut self,
        granted: Vec<bucketsync_rules::Bucket>,
        rules: &Rules,
        following: &Following,
        view: &View,
    ) -> Result<(), Error> {
        self.all.iter_mut().for_each(|bucket| bucket.paths = 0);
        let gained = granted.len().saturating_sub(self.all.len());
        let (mut new, mut lists) = (Vec::with_capacity(gained), Lists::default());
        self.granted_bytes = 0;
        for grant in granted {
            let name = rules.bucket_name(grant.definition, &grant.parameters);
            self.granted_bytes += name.len() + REFERENCE_BYTES * grant.references.len();
            let (priority, paths) = (priority_of(&grant), grant.paths);
            let reasons = self.intern(grant.references, &mut lists);
            match find(&self.all, &name) {
                Ok(at) => self.all[at].regrant(priority, reasons, paths),
                Err(_) => new
                    .push((BucketKey::new(name), (priority, reasons, paths, rules.meter(grant.definition)))),
            }
        }
        new.sort_unstable_by(|(a, _), (b, _)| a.name().cmp(b.name()));
        let stays_sorted = new.is_empty() || self.all.is_empty() && new.len() <= PREFETCHED_BUCKETS;
        self.all.reserve_exact(new.len());
        while !new.is_empty() {
            let last = new.drain(new.len().saturating_sub(PREFETCHED_BUCKETS)..);
            let keys = last.as_slice().iter().map(|(key, _)| key);
            let mut known = following.watch_many(keys, view)?.into_iter();
            let added = last.zip(&mut known).try_for_each(|((key, terms), watched)| {
                self.new_bucket(key, terms, watched, following, view).map(|bucket| self.all.push(bucket))
            });
            // Some are left only after an error.
            known.flatten().for_each(|watched| following.unwatch(watched));
            added?;
        }
        if !stays_sorted {
            self.all.sort_by_cached_key(|bucket| bucket.watched.name().into_owned());
        }
        self.reindex();
        Ok(())
    }

    /// Adds some paths to buckets, and takes others away. Returns false if only [`Buckets::grant`] can tell the outcome,
    /// since the priority or subscriptions of a bucket that stays may change.
    pub fn adjust(&mut self, changes: PathChanges, scope: Scope) -> Result<bool, Error> {
        let outcome = self.change_paths(changes, scope);
        self.reindex();
        outcome
    }

    fn change_paths(
        &mut self,
        PathChanges { gained, lost, .. }: PathChanges,
        scope: Scope,
    ) -> Result<bool, Error> {
        let Scope { rules, querier, following, view, .. } = scope;
        if gained.len() > MAX_INSERTIONS {
            return Ok(false);
        }
        let mut lists = Lists::default();
        for grant in gained {
            let name = rules.bucket_name(grant.definition, &grant.parameters);
            let bytes = name.len() + REFERENCE_BYTES * grant.references.len();
            let (priority, paths) = (priority_of(&grant), grant.paths);
            let reasons = self.intern(grant.references, &mut lists);
            match find(&self.all, &name).map(|at| &mut self.all[at]) {
                Ok(bucket) if !bucket.is_granted() => bucket.regrant(priority, reasons, paths),
                Ok(bucket) if (bucket.priority, bucket.reasons) == (priority, reasons) => {
                    let Some(paths) = count_paths(bucket.paths, paths, true) else { return Ok(false) };
                    bucket.paths = paths;
                    continue;
                }
                Ok(_) => return Ok(false),
                Err(at) => {
                    let (key, terms) =
                        (BucketKey::new(name), (priority, reasons, paths, rules.meter(grant.definition)));
                    self.all.insert(at, self.new_bucket(key, terms, None, following, view)?)
                }
            }
            self.granted_bytes += bytes;
        }
        let mut grants_alike = foldhash::HashMap::default();
        for bucketsync_rules::Bucket { definition, parameters, paths, .. } in lost {
            let Ok(at) = find(&self.all, &rules.bucket_name(definition, &parameters)) else {
                return Ok(false);
            };
            let Some(left) = count_paths(self.all[at].paths, paths, false) else { return Ok(false) };
            if left == 0 {
                self.granted_bytes -= self.bytes_of(&self.all[at]);
            } else if !*grants_alike
                .entry(definition)
                .or_insert_with(|| querier.grants_alike(&rules.plan, definition))
            {
                return Ok(false);
            }
            self.all[at].paths = left;
        }
        Ok(true)
    }

    fn new_bucket(
        &self,
        key: BucketKey,
        (priority, reasons, paths, meter): (u8, u32, u32, Meter),
        watched: Option<Watched>,
        following: &Following,
        view: &View,
    ) -> Result<Bucket, Error> {
        let claim = self.claims.get(key.name()).copied();
        let position = claim.map_or(TabletPosition::EMPTY, TabletPosition::claimed);
        let watched = watched.map_or_else(|| following.watch(key, view), Ok)?;
        Ok(Bucket { watched, position, priority, meter, reasons, paths, is_listed: false, is_changed: true })
    }

    /// The index of these references in `reasons`.
    fn intern(&mut self, references: Vec<Reference>, lists: &mut Lists) -> u32 {
        let reasons = references.iter().map(reason_of);
        if lists.is_empty() {
            let reference = |reason: &Reason| match *reason {
                Reason::Default(index) => Reference::Default(index),
                Reason::Subscription(index) => Reference::Sub(index),
            };
            lists.extend(self.reasons.iter().map(|known| known.iter().map(reference).collect()).zip(0..));
        }
        lists.get(&references).copied().unwrap_or_else(|| {
            self.reasons.push(reasons.collect());
            let index = self.reasons.len() as u32 - 1;
            lists.insert(references.clone(), index);
            index
        })
    }

    /// Drops the buckets that are no longer granted, and returns those that the tablet must be told of.
    pub fn take_lost(&mut self, following: &Following) -> Vec<String> {
        let mut lost = Vec::new();
        if self.unsettled().all(|(_, bucket)| bucket.is_granted()) {
            return lost;
        }
        for bucket in self.all.extract_if(.., |bucket| !bucket.is_granted()) {
            lost.extend(bucket.is_listed.then(|| bucket.watched.name().into_owned()));
            following.unwatch(bucket.watched);
        }
        self.reindex();
        lost
    }

    /// In each bucket that the tablet has, or has been told of.
    pub fn positions(&self) -> BTreeMap<String, TabletPosition> {
        let claims = self.claims.iter().map(|(name, after)| (name.clone(), TabletPosition::claimed(*after)));
        let listed = self.all.iter().filter(|bucket| bucket.is_listed);
        claims.chain(listed.map(|bucket| (bucket.watched.name().into_owned(), bucket.position))).collect()
    }

    /// Puts buckets back to an earlier checkpoint. The next refresh must then be of them all.
    pub fn set_heads(&mut self, heads: &BTreeMap<String, Head>, has_outlines: bool) {
        self.has_outlines = has_outlines;
        for Bucket { watched, is_changed, .. } in &mut self.all {
            if let Some(head) = heads.get(&*watched.name()) {
                (watched.head, *is_changed) = (*head, true);
            }
        }
        self.reindex();
    }

    /// As [`Buckets::set_heads`], for a checkpoint that can still be viewed.
    pub fn rewind(&mut self, following: &Following, view: &View) -> Result<(), Error> {
        for bucket in &mut self.all {
            bucket.is_changed |= bucket.watched.rewind(following, view)?;
        }
        self.reindex();
        Ok(())
    }

    pub fn any_is_held(&self, holds: &Withheld) -> bool {
        self.all.iter().any(|bucket| bucket.is_granted() && holds.covers(&bucket.watched.name()))
    }

    /// Drops the buckets that were granted and lost again before the tablet heard of them.
    pub fn forget_unlisted(&mut self, following: &Following) {
        let unlisted = self.all.extract_if(.., |bucket| !bucket.is_granted() && !bucket.is_listed);
        unlisted.for_each(|bucket| following.unwatch(bucket.watched));
        self.reindex();
    }

    /// Whether the granted buckets are certainly within the limits.
    pub fn is_within(&self, limits: Limits) -> bool {
        let granted = || self.all.iter().filter(|bucket| bucket.is_granted());
        granted().count() <= limits.buckets && self.granted_bytes <= limits.bytes()
    }

    /// About the size of a line with the entries that changed, or all of them.
    pub fn entry_bytes(&self, all: bool) -> usize {
        self.with_news(all).map(|bucket| ENTRY_BYTES + self.bytes_of(bucket)).sum()
    }

    fn bytes_of(&self, bucket: &Bucket) -> usize {
        bucket.watched.name_len() + REFERENCE_BYTES * self.reasons[bucket.reasons as usize].len()
    }

    pub fn footprint(&self) -> Footprint {
        let reasons = self.reasons.iter().map(|reasons| 16 + size_of_val(&**reasons));
        let claims = self.claims.keys().map(|name| 64 + name.len());
        let indexes = size_of_val(&*self.bits) + size_of_val(&*self.unsettled);
        let own = self.all.capacity() * size_of::<Bucket>() + indexes + reasons.chain(claims).sum::<usize>();
        Footprint::own(own) + self.all.iter().map(|bucket| bucket.watched.footprint()).sum()
    }

    pub fn leave(&mut self, following: &Following) {
        self.all.drain(..).for_each(|bucket| following.unwatch(bucket.watched));
    }

    /// The buckets whose entries changed, or all of them, with their names.
    pub fn to_announce(&self, all: bool) -> Vec<(&Bucket, Cow<'_, str>)> {
        self.with_news(all).map(|bucket| (bucket, bucket.watched.name())).collect()
    }

    pub fn entry<'a>(&'a self, bucket: &Bucket, name: &'a str) -> BucketEntry<'a> {
        let Bucket { watched: Watched { head, .. }, priority, reasons, .. } = bucket;
        BucketEntry {
            bucket: name,
            checksum: head.checksum,
            count: head.fresh_op_count(),
            priority: Some(*priority).filter(|&priority| !self.is_terse || priority != DEFAULT_PRIORITY),
            subscriptions: &self.reasons[*reasons as usize],
            live: (self.wants_live_rows && !self.has_outlines)
                .then_some(LiveRows { rows: head.live_rows.into(), digest: head.digest }),
        }
    }

    pub fn mark_told(&mut self) {
        self.claims = Default::default();
        // A long list keeps some room, so that it is not copied for each bucket that it gains.
        self.all.shrink_to(self.all.len() + self.all.len() / 64);
        for &at in &self.unsettled {
            (self.all[at].is_listed, self.all[at].is_changed) = (true, false);
        }
    }
}
