//! One tablet's stream: when a round begins, what it announces, and when it is given up for a newer one.

mod touched;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bucketsync_model::{Holds, OpId, write_checkpoint_bucket};
use bucketsync_rules::JsonObject;
use bucketsync_store::{BucketKey, ChangedBuckets, Follower, Head, prefetch};
use bucketsync_wire::{Body, Mark, StreamRequest};
use serde_json::Value;

use self::touched::Waiting;
use crate::announcement::{Announcement, News};
use crate::bookmark::Bookmark;
use crate::buckets::Buckets;
use crate::expiry::{Expiry, Past};
use crate::following::Following;
use crate::grants::{Grants, asker};
use crate::line_batches::{Draft, Found, Kind, Recipe};
use crate::lines::Sender;
use crate::round::{Round, Sent, describe_partials};
use crate::rules::Rules;
use crate::soft_clear::SoftClearGuard;
use crate::waiters::Waiter;
use crate::write_checkpoint::WriteRecord;
use crate::{Allowance, Error, Footprint, Hub, alarms};

/// Bounds one call where lines are tiny, or ops are only passed over.
const STEPS_PER_ADVANCE: usize = 128;
/// So many lines of a live update count as no step. Each further call waits behind its crowd, while its checkpoint grows old.
const LIVE_LINES_PER_ADVANCE: usize = 1024;

/// A long round gives way to a revocation or to a more urgent bucket, but only after this many ops and
/// only this often. Each time adds to what is left, and a tablet slower than the writes must still finish.
const OPS_BETWEEN_INTERRUPTIONS: usize = 1000;
const MAX_INTERRUPTIONS: u8 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// Call [`Session::advance`] again once the body is written.
    More,
    /// Wait for [`Session::changed`].
    Idle,
    /// The allowance had no memory for the next line, which takes this much. Call again once the body is written.
    NeedsMemory(usize),
}

/// A session's state while it reads a bucket that is held or touched at the newest checkpoint.
struct Hold {
    /// When one of the tablet's timed grants may next end.
    expires_at: Option<i64>,
    /// While the buckets' heads are those of the tablet's own checkpoint, the version of its config.
    served_config: Option<u64>,
    past: Past,
    _counted: Waiter,
}

pub struct Session {
    following: Following,
    grants: Grants,
    buckets: Buckets,
    bookmark: Bookmark,
    guard: SoftClearGuard,
    takes_any_order: bool,
    write_record: WriteRecord,
    news: News,
    /// Whether [`Session::aim`] has run and its checkpoint is not announced yet.
    is_aimed: bool,
    /// Whether the last aim was put off, for a step that may block.
    is_deferred: bool,
    hold: Option<Box<Hold>>,
    waiting: Waiting,
    /// The last checkpoint that was announced or had no news for the tablet, and the write checkpoint that it carried.
    announced: Option<(OpId, Option<u64>)>,
    /// Its rules, if a deploy has replaced them.
    announced_rules: Option<Arc<Rules>>,
    round: Option<Box<Round>>,
    interruptions: u8,
    completed: Option<OpId>,
    completed_config: u64,
}

impl Session {
    pub(crate) fn open(hub: Arc<Hub>, mut request: StreamRequest, claims: JsonObject) -> Result<Self, Error> {
        let broadcasts = hub.store().snapshot().broadcasts();
        let rules = hub.rules.of(&hub.store().catalog().ok_or(Error::NoConfig)?)?;
        let following = Following::new(hub);
        let write_bucket = match claims.get("sub").unwrap_or(&Value::Null) {
            Value::String(user) => write_checkpoint_bucket(user, &request.client_id),
            other => write_checkpoint_bucket(&other.to_string(), &request.client_id),
        };
        let (history, is_terse) = (following.hub.history()?, request.streams.is_given);
        let bookmark = Bookmark::take_from(&mut request.buckets, history, following.hub.store(), is_terse)?;
        let mut session = Self {
            following,
            bookmark,
            guard: SoftClearGuard::Unwanted,
            buckets: Buckets::new(request.buckets, request.live_digest, request.streams.is_given),
            grants: Grants::new(rules, &asker(claims, request.parameters, request.streams)),
            takes_any_order: request.takes_any_order,
            write_record: WriteRecord::new(write_bucket, &request.client_id),
            news: News::Everything,
            is_aimed: false,
            is_deferred: false,
            hold: None,
            waiting: Waiting::default(),
            announced_rules: None,
            announced: None,
            round: None,
            interruptions: 0,
            completed: None,
            completed_config: 0,
        };
        session.aim(true)?;
        // It followed nothing when it aimed, so a broadcast just then has not woken it.
        if session.following.hub.store().snapshot().broadcasts() != broadcasts {
            session.following.follower.recheck(&BucketKey::new(""));
        }
        Ok(session)
    }

    /// Appends whole lines until the allowance is spent or the tablet is up to date. It may read the disk. It stops short
    /// of any long scan, which the next call then begins with.
    pub fn advance(&mut self, body: &mut Body, allowance: Allowance) -> Result<Progress, Error> {
        let progress = self.take_steps(body, allowance);
        if matches!(progress, Ok(Progress::More | Progress::NeedsMemory(_))) {
            self.following.prefetched.keep_blocks();
        }
        self.drop_prefetched();
        progress
    }

    /// Before any wait, since it keeps blocks and files alive.
    pub(crate) fn drop_prefetched(&mut self) {
        self.following.prefetched = Default::default();
    }

    fn take_steps(&mut self, body: &mut Body, allowance: Allowance) -> Result<Progress, Error> {
        let Allowance { bytes, long_line_bytes, may_make_long_line, may_block, reserve } = allowance;
        if self.should_interrupt() {
            self.interruptions += 1;
            self.give_up_round();
        }
        let (mut draft, mut steps) = (None, 0);
        let mut free_lines = if self.completed.is_some() { LIVE_LINES_PER_ADVANCE } else { 0 };
        while steps < STEPS_PER_ADVANCE {
            steps += 1;
            let Some(round) = &mut self.round else {
                match self.begin_round(body, may_block, reserve, &mut draft)? {
                    Some(progress) => return Ok(progress),
                    None => continue,
                }
            };
            let (counters, ops_before) = (&self.following.hub.counters, round.ops_sent);
            let sender = Sender {
                following: &self.following,
                body,
                bookmark: &mut self.bookmark,
                is_terse: self.buckets.is_terse,
                takes_any_order: self.takes_any_order,
                long_line_bytes,
                may_make_long_line,
                reserve,
                draft: None,
            };
            match round.step(&mut self.buckets, &self.grants.rules().rivals, sender)? {
                Sent::BeforeScan => break,
                Sent::Part if body.len() >= bytes => break,
                Sent::Part if free_lines > 0 && round.ops_sent > ops_before => {
                    (steps, free_lines) = (steps - 1, free_lines - 1);
                }
                Sent::Part => {}
                Sent::NeedsMemory(needed) => return Ok(Progress::NeedsMemory(needed)),
                Sent::Overtaken => {
                    counters.retargets.fetch_add(1, Relaxed);
                    draft = None;
                    self.give_up_round();
                }
                Sent::All => {
                    if let Some(draft) =
                        draft.filter(|_| !round.has_split_bucket && self.bookmark.is_at_rest())
                    {
                        self.following.hub.line_batches.keep_since(
                            draft,
                            body,
                            round.tally.clone(),
                            counters,
                        );
                    }
                    return Ok(self.complete());
                }
            }
        }
        Ok(Progress::More)
    }

    fn complete(&mut self) -> Progress {
        self.following.hub.counters.checkpoints_completed.fetch_add(1, Relaxed);
        (self.round, self.interruptions, self.completed) = (None, 0, Some(self.following.checkpoint));
        self.bookmark.note_completion(self.following.checkpoint);
        let served = self.hold.as_ref().and_then(|hold| hold.served_config);
        self.completed_config = served.unwrap_or(self.grants.catalog().version);
        self.rest()
    }

    /// Starts to bring what a live update reads into the processor's cache. Each `depth`, from 0 to 2, reads what the one
    /// before it fetched. Taking many sessions through each in turn makes their cache misses overlap.
    pub fn prefetch(&self, depth: usize) {
        if depth == 0 {
            prefetch(&*self.following.follower);
            self.grants.prefetch();
        }
        self.buckets.prefetch(depth, &self.following.follower);
    }

    /// Resolves once something that the tablet follows may have changed. It is cancel-safe.
    pub async fn changed(&self) {
        self.following.follower.changed().await;
    }

    /// What [`Session::changed`] waits for.
    pub fn follower(&self) -> &Arc<Follower> {
        &self.following.follower
    }

    /// Whether its checkpoints are known to carry the floor, and so release whatever its client awaits. Call it before the
    /// first step.
    pub fn carries_floor(&self) -> bool {
        self.write_record.is_assigned(&self.following.hub.store().snapshot())
    }

    /// Has its checkpoints carry this write checkpoint or a higher one, even with no record.
    pub fn carry_at_least(&mut self, number: u64) {
        self.write_record.least = Some(number);
    }

    /// Call it before the first step.
    pub fn set_guard(&mut self, guard: SoftClearGuard) {
        self.guard = guard;
    }

    /// Announces and completes the newest checkpoint, even if it has no news for the tablet.
    pub fn repeat_checkpoint(&mut self) {
        self.news = self.news.max(News::Checkpoint);
    }

    /// Takes all of the tablet's streams away, so that its next checkpoint has no bucket. Until then it has completed none.
    pub fn unsubscribe_all(&mut self) {
        self.give_up_round();
        self.grants.unsubscribe_all();
        self.guard = SoftClearGuard::Unwanted;
        (self.news, self.is_aimed, self.completed) = (News::Everything, false, None);
    }

    /// Tells the session that its tablet has stopped reading. Compaction no longer waits for it, and it
    /// goes on from its positions to the newest checkpoint if it reads again.
    pub fn stalled(&mut self) {
        if self.round.is_some() {
            self.give_up_round();
        }
        self.drop_prefetched();
        self.rest();
    }

    /// Whether the next [`Session::advance`] is part of a download or finds new buckets, rather than only keeping up. It
    /// is then likely to read the disk.
    pub fn is_catching_up(&self) -> bool {
        self.round.is_some()
            || self.is_deferred
            || self.is_held()
            || self.buckets.unsettled().any(|(_, bucket)| bucket.is_behind())
    }

    /// It takes time in proportion to the buckets.
    pub fn footprint(&self) -> Footprint {
        let own = size_of::<Self>() + self.hold.as_ref().map_or(0, |hold| hold.past.bytes);
        Footprint::own(own) + self.grants.footprint() + self.buckets.footprint()
    }

    /// Whether the tablet reads a held definition.
    pub fn is_held(&self) -> bool {
        self.hold.is_some()
    }

    /// Whether a checkpoint is announced and not yet complete.
    pub fn is_in_round(&self) -> bool {
        self.round.is_some()
    }

    /// The last checkpoint completed.
    pub fn completed(&self) -> Option<OpId> {
        self.completed
    }

    /// The version of the sync config that it was completed under.
    pub fn completed_config(&self) -> u64 {
        self.completed_config
    }

    /// Its [`Asker`](bucketsync_rules::Asker), as JSON.
    pub fn asker(&self) -> Arc<str> {
        self.grants.asker().clone()
    }

    pub(crate) fn following(&self) -> &Following {
        &self.following
    }

    /// The granted buckets, at the checkpoint aimed at.
    pub(crate) fn heads(&self) -> impl Iterator<Item = (BucketKey, Head)> {
        let granted = self.buckets.all.iter().filter(|bucket| bucket.is_granted());
        granted.map(|bucket| (bucket.watched.key(), bucket.watched.head))
    }

    pub(crate) fn bookmark(&self) -> &Bookmark {
        &self.bookmark
    }

    pub(crate) fn rules(&self) -> &Rules {
        self.grants.rules()
    }

    fn give_up_round(&mut self) {
        self.round.take().into_iter().for_each(|round| round.give_up(&mut self.buckets));
        self.news = self.news.max(News::Checkpoint);
        self.repeat_expiry();
    }

    fn repeat_expiry(&mut self) {
        self.hold.iter_mut().for_each(|hold| hold.expires_at = Some(i64::MIN));
    }

    fn should_interrupt(&self) -> bool {
        let Some(round) = self.round.as_ref().filter(|round| round.ops_sent >= OPS_BETWEEN_INTERRUPTIONS)
        else {
            return false;
        };
        let changes = self.following.follower.changes();
        if changes.is_empty() || self.interruptions == MAX_INTERRUPTIONS {
            return false;
        }
        let mut urgent =
            self.buckets.all.iter().filter(|bucket| Some(bucket.priority) < round.priority(&self.buckets));
        let snapshot = self.following.hub.store().snapshot();
        // In a hold no other round can begin, so only a grant that may have ended is worth stopping for.
        let is_held = |withheld| {
            self.is_held() || self.buckets.any_is_held(&withheld) || self.grants.any_is_held(&withheld)
        };
        self.grants.has_moved(&snapshot, changes)
            || urgent.any(|bucket| bucket.watched.has_moved(&snapshot, changes))
                && !snapshot.withheld().is_some_and(is_held)
    }

    /// Brings every head, the grants and the write checkpoint to one checkpoint, the newest. If that takes reading and it
    /// may not block, the session is left deferred and not aimed.
    fn aim(&mut self, may_block: bool) -> Result<(), Error> {
        let hub = &self.following.hub;
        let snapshot = hub.store().snapshot();
        self.following.ensure_not_rewound()?;
        let changes = self.following.follower.aim(&snapshot);
        let changes =
            if std::mem::take(&mut self.waiting.has_old_heads) { ChangedBuckets::ALL } else { changes };
        self.following.checkpoint = snapshot.checkpoint();
        self.grants.refresh(&snapshot, changes);
        let has_old_heads = self.hold.as_mut().is_some_and(|hold| hold.served_config.take().is_some());
        self.buckets.refresh(&snapshot, if has_old_heads { ChangedBuckets::ALL } else { changes });
        self.write_record.refresh(&snapshot, changes);
        let catalog = snapshot.catalog().ok_or(Error::NoConfig)?;
        let deployed = (!Arc::ptr_eq(catalog, self.grants.catalog())).then(|| catalog.clone());
        let restarted = (!self.bookmark.history().is_of(&snapshot)).then(|| snapshot.confirmed_at());
        let (withheld, mut view) = (snapshot.withheld(), snapshot.view());
        let partial = self.waiting.partial(&snapshot, withheld.as_ref());
        drop(snapshot);

        self.is_deferred = !may_block
            && (deployed.is_some()
                || restarted.is_some()
                || self.grants.is_unread()
                || self.write_record.is_unread()
                || self.may_aim_earlier(partial.as_ref(), withheld.as_ref()));
        if self.is_deferred {
            return Ok(());
        }
        if let Some(at) = restarted
            && self.bookmark.follow(hub.histories.read(hub.store(), self.following.rewinds, at, &view)?)
        {
            self.news = News::Everything;
        }
        if let Some(catalog) = deployed {
            let earlier = self.grants.switch_to(hub.rules.of(&catalog)?)?;
            self.announced_rules = self.announced_rules.take().or(self.announced.map(|_| earlier));
            self.news = News::Everything;
        }
        let mut is_served =
            self.grants.update(&mut self.buckets, &self.following, &view, withheld.as_ref())?
                && !withheld.is_some_and(|it| self.buckets.any_is_held(&it));
        self.waiting.note_considered(view.checkpoint());
        if let Some(partial) = partial.filter(|_| !is_served)
            && let Some((earlier, is_whole)) = self.aim_earlier(partial)?
        {
            (view, is_served) = (earlier.view, is_whole);
        }
        if self.grants.take_new_failure() {
            self.news = News::Everything;
        }
        if self.write_record.read(&self.following, &view)? {
            self.news = self.news.max(News::Checkpoint);
        }
        if !is_served {
            let expires_at = self.grants.reads_clock().then_some(i64::MIN);
            self.hold.get_or_insert_with(|| {
                Box::new(Hold {
                    expires_at,
                    served_config: None,
                    past: Past::default(),
                    _counted: self.following.hub.waiters.add(),
                })
            });
        } else {
            self.hold = None;
        }
        self.is_aimed = true;
        self.following.ensure_not_rewound()
    }

    /// Announces the newest checkpoint. If it does not, it returns why the step ends. It leaves a `draft` if other tablets
    /// want the same round.
    fn begin_round(
        &mut self,
        body: &mut Body,
        may_block: bool,
        reserve: &mut dyn FnMut(usize) -> bool,
        draft: &mut Option<(Draft, Mark)>,
    ) -> Result<Option<Progress>, Error> {
        if !self.is_aimed {
            self.aim(may_block)?;
        }
        if self.is_deferred {
            return Ok(Some(Progress::More));
        }
        let is_due =
            self.hold.as_ref().and_then(|hold| hold.expires_at).is_some_and(|at| at <= alarms::now());
        if is_due && !may_block {
            return Ok(Some(Progress::More));
        }
        let expired = if is_due { self.end_timed_grants()? } else { None };
        if let Some(hold) = &self.hold {
            self.grants.wake_by(&self.following, hold.expires_at);
        }
        if self.is_held() && expired.is_none() {
            // Positions and news are kept, and the end of a hold wakes every session.
            self.buckets.forget_unlisted(&self.following);
            return Ok(Some(self.rest()));
        }
        // A diff cannot follow an earlier checkpoint, whose streams may be another config's.
        let (grants, carried, next_news) = match &expired {
            Some((grants, carried)) => (grants, *carried, News::Everything),
            None => (&self.grants, self.write_record.carried(), News::Entries),
        };
        if let Some(recipe) = self.update_recipe(body, carried) {
            let Hub { line_batches, counters, .. } = &*self.following.hub;
            match line_batches.send(&recipe, body, reserve, counters) {
                Found::Missing(begun) => *draft = begun.map(|draft| (draft, body.mark())),
                Found::Sent(_, tally) => {
                    counters.traffic.count(&tally);
                    self.announced = Some((self.following.checkpoint, carried));
                    self.buckets.take_update();
                    return Ok(Some(self.complete()));
                }
            }
        }
        let needed = 2 * self.buckets.entry_bytes(self.news == News::Everything);
        if !reserve(body.len() + needed) {
            self.repeat_expiry();
            return Ok(Some(Progress::NeedsMemory(needed)));
        }
        let lost = self.buckets.take_lost(&self.following);
        let announcement = Announcement {
            news: std::mem::replace(&mut self.news, next_news),
            checkpoint: self.following.checkpoint,
            write_checkpoint: carried,
            buckets: &self.buckets,
            lost: &lost,
            grants,
            guard: &mut self.guard,
        };
        self.announced = Some((self.following.checkpoint, carried));
        if !announcement.write(body, &mut self.bookmark, &self.following.hub.counters) {
            return Ok(Some(self.rest()));
        }
        if !self.is_held() {
            self.announced_rules = None;
        }
        let round = Round::new(&self.buckets);
        self.following
            .follower
            .keep_history_after(round.floor(&self.buckets).max(self.completed.unwrap_or_default()));
        (self.round, self.is_aimed) = (Some(Box::new(round)), false);
        self.buckets.mark_told();
        Ok(None)
    }

    /// None unless the round would be an ordinary live update.
    fn update_recipe(&self, body: &Body, carried: Option<u64>) -> Option<Recipe> {
        if self.news != News::Entries || self.is_held() || !self.bookmark.is_at_rest() {
            return None;
        }
        let mut recipe = Recipe::new(Kind::Update, &self.following, body, self.takes_any_order);
        recipe.add(&[self.following.checkpoint.0, carried.is_some().into(), carried.unwrap_or(0)]);
        describe_partials(&self.buckets, &self.rules().rivals, &mut recipe);
        self.buckets.describe_update(&mut recipe, self.bookmark.priority()).then_some(recipe)
    }

    /// Aims a held tablet at the checkpoint that it has, if one of its timed grants has ended. Returns that checkpoint's
    /// grants and write checkpoint.
    fn end_timed_grants(&mut self) -> Result<Option<(Grants, Option<u64>)>, Error> {
        let Self { following, buckets, hold: Some(hold), .. } = self else { return Ok(None) };
        let (hub, is_returning) = (&*following.hub, self.announced.is_none());
        let snapshot = hub.store().snapshot();
        let mut earlier =
            if is_returning { snapshot.checkpoints_from(self.bookmark.claimed) } else { Vec::new() };
        // One that may have a part of a commit is known to be whole only for what the tablet had of it.
        earlier.retain(|it| snapshot.is_whole(it.id) || it.id == self.bookmark.claimed);
        let are_whole = Vec::from_iter(earlier.iter().map(|it| snapshot.is_whole(it.id)));
        let prefixes = self.grants.catalog().prefixes.values();
        let (view, holds) =
            (&snapshot.view(), &snapshot.withheld().map(|it| it.as_holds(prefixes)).unwrap_or_default());
        drop(snapshot);
        hold.expires_at = None;
        // One that was cut off in a live update has no one checkpoint, and has to be sent the rest.
        let was_cut_off = buckets.positions().values().any(|it| it.op() > self.bookmark.claimed);
        let as_it_is = self.announced.map(|(id, _)| (id, None, false)).into_iter();
        let passes = [false].into_iter().chain(was_cut_off.then_some(true));
        let others = passes.flat_map(|may_send| {
            earlier.iter().zip(&are_whole).map(move |(it, &is_whole)| (it.id, Some(it), may_send && is_whole))
        });
        let (mut found, nothing) = (None, Holds::default());
        for (checkpoint, earlier, may_send) in as_it_is.chain(others) {
            let Ok(rules) = earlier.map(|it| hub.rules.of(&it.catalog)).transpose() else { continue };
            let rules = rules.or_else(|| self.announced_rules.clone());
            let (grants, positions, until) =
                (self.grants.under(rules.clone())?, buckets.positions(), hold.expires_at);
            let mut expiry = Expiry {
                hub,
                checkpoint,
                unreadable: earlier.map_or(&nothing, |it| &it.unreadable),
                may_send,
                grants: &grants,
                positions,
                is_returning,
                synced: if is_returning { self.bookmark.claimed } else { checkpoint },
                is_claimed: checkpoint == self.bookmark.claimed && !was_cut_off,
                view,
                holds,
                until,
                past: &mut hold.past,
            };
            let kept = expiry.kept()?;
            hold.expires_at = expiry.until;
            if let Some(kept) = kept {
                found = Some((checkpoint, earlier, grants, rules, kept));
                break;
            }
        }
        let Some((checkpoint, earlier, grants, rules, (kept, heads))) = found else { return Ok(None) };
        let carried = match earlier {
            Some(earlier) => self.write_record.carried_at(following, view, earlier)?,
            None => self.announced.and_then(|(_, carried)| carried),
        };

        following.checkpoint = checkpoint;
        following.follower.pin(checkpoint);
        buckets.grant(kept, grants.rules(), following, view)?;
        buckets.set_heads(&heads, hold.past.has_outlines);
        self.announced_rules = rules;
        self.grants.invalidate();
        hold.served_config = Some(grants.catalog().version);
        (self.news, self.is_aimed) = (News::Everything, false);
        following.ensure_not_rewound()?;
        Ok(Some((grants, carried)))
    }

    /// Lets go of the checkpoint aimed at. A held tablet keeps its own, while it has a grant to end there.
    fn rest(&mut self) -> Progress {
        self.is_aimed = false;
        self.following.follower.release();
        if let Some((hold, (checkpoint, _))) = self.hold.as_ref().zip(self.announced)
            && hold.expires_at.is_some()
        {
            self.following.follower.pin(checkpoint);
        }
        Progress::Idle
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.buckets.leave(&self.following);
        self.grants.leave(&self.following);
        self.write_record.leave(&self.following);
    }
}
