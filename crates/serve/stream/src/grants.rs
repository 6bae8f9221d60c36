//! Which buckets a tablet may read. Its lookups are buckets too, read at the same checkpoint as its data.

use std::sync::Arc;

use bucketsync_model::Catalog;
use bucketsync_rules::{Asker, JsonObject, Limits, Querier, Reached, StreamStatus};
use bucketsync_store::{ChangedBuckets, CheckpointGuard, View, Withheld};
use bucketsync_wire::Streams;

use crate::alarms::{self, Timer};
use crate::buckets::Buckets;
use crate::following::Following;
use crate::lookup::{Lookup, LookupSet, Scope};
use crate::rules::Rules;
use crate::{Error, Footprint};

/// A tablet with this many buckets and lookups works them all out again in 0.1 ms, so it keeps no results while idle.
const QUICK_TO_RESOLVE: usize = 128;

pub fn asker(claims: JsonObject, parameters: JsonObject, streams: Streams) -> Asker {
    let subscriptions = streams.subscriptions.into_iter();
    let subscriptions =
        subscriptions.map(|each| (each.stream, each.parameters, each.override_priority)).collect();
    Asker { claims, parameters, defaults: streams.include_defaults, subscriptions }
}

pub(crate) struct Grants {
    rules: Arc<Rules>,
    querier: Querier,
    /// The [`Asker`] as JSON, a tenth of its size as a tree. It is needed again after a deploy, and by operators.
    asker: Arc<str>,
    lookups: LookupSet,
    /// Whether the buckets must all be worked out again.
    is_stale: bool,
    /// Whether a subscription has failed, and the tablet is yet to be told.
    has_new_failure: bool,
    /// Only if the config reads the clock.
    timer: Option<Box<Timer>>,
}

impl Grants {
    pub fn new(rules: Arc<Rules>, asker: &Asker) -> Self {
        let json = serde_json::to_string(asker).expect("a request is plain data");
        let timer = rules.plan.reads_clock().then(|| Box::new(Timer::new()));
        let querier = asker.querier(&rules.plan, timer.as_ref().map_or(0, |timer| timer.now));
        Self {
            rules,
            querier,
            asker: json.into(),
            lookups: LookupSet::default(),
            is_stale: true,
            has_new_failure: false,
            timer,
        }
    }

    pub fn unsubscribe_all(&mut self) {
        let (claims, parameters, subscriptions) = Default::default();
        let asker = Asker { claims, parameters, defaults: false, subscriptions };
        let Self { querier, asker, .. } = Self::new(self.rules.clone(), &asker);
        (self.querier, self.asker, self.is_stale) = (querier, asker, true);
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.rules.catalog
    }

    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    pub fn querier(&self) -> &Querier {
        &self.querier
    }

    pub fn asker(&self) -> &Arc<str> {
        &self.asker
    }

    pub fn streams(&self) -> Vec<StreamStatus<'_>> {
        self.querier.streams(&self.rules.plan)
    }

    /// The same request under these rules or others, following nothing. The subscriptions that have failed stay so.
    pub fn under(&self, rules: Option<Arc<Rules>>) -> Result<Self, Error> {
        let mut grants = self.afresh(rules.unwrap_or_else(|| self.rules.clone()))?;
        grants.querier.copy_failures(&self.querier);
        Ok(grants)
    }

    fn afresh(&self, rules: Arc<Rules>) -> Result<Self, Error> {
        let asker = serde_json::from_str(&self.asker).map_err(|error| Error::BadConfig(error.to_string()))?;
        Ok(Self::new(rules, &asker))
    }

    /// Whether a subscription has failed since the last call. Only a whole checkpoint can say so.
    pub fn take_new_failure(&mut self) -> bool {
        std::mem::take(&mut self.has_new_failure)
    }

    /// Returns the rules that it had.
    pub fn switch_to(&mut self, rules: Arc<Rules>) -> Result<Arc<Rules>, Error> {
        let Self { querier, rules, timer, .. } = self.afresh(rules)?;
        self.timer = self.timer.take().or(timer);
        (self.querier, self.is_stale) = (querier, true);
        Ok(std::mem::replace(&mut self.rules, rules))
    }

    /// Has the next update work out all the buckets.
    pub fn invalidate(&mut self) {
        self.is_stale = true;
    }

    /// Whether these rules do, or any that the session has had.
    pub fn reads_clock(&self) -> bool {
        self.timer.is_some()
    }

    /// Has the session woken by this time.
    pub fn wake_by(&mut self, following: &Following, time: Option<i64>) {
        self.timer.iter_mut().for_each(|timer| timer.shorten(following, time));
    }

    pub fn refresh(&mut self, snapshot: &CheckpointGuard, changes: ChangedBuckets) {
        for lookup in self.lookups.iter_mut() {
            lookup.refresh(snapshot, changes);
        }
        self.is_stale |= snapshot.withheld().is_some_and(|it| self.any_is_held(&it));
        if let Some(timer) = &mut self.timer {
            self.is_stale |= timer.advance();
            self.querier.set_time(timer.now);
        }
    }

    /// Goes back to an earlier checkpoint. The next refresh must then be of all buckets.
    pub fn rewind(&mut self, following: &Following, view: &View) -> Result<(), Error> {
        self.is_stale = true;
        self.lookups.iter_mut().try_for_each(|lookup| lookup.rewind(following, view))
    }

    pub fn prefetch(&self) {
        self.lookups.prefetch();
    }

    pub fn any_is_held(&self, holds: &Withheld) -> bool {
        self.lookups.iter().any(|lookup| holds.covers(&lookup.name()))
    }

    /// Whether a lookup has changed after the session's checkpoint, or one of its rows has run out.
    pub fn has_moved(&self, snapshot: &CheckpointGuard, changes: ChangedBuckets) -> bool {
        self.lookups.iter().any(|lookup| lookup.has_moved(snapshot, changes))
            || self.timer.as_ref().is_some_and(|timer| timer.ends_by(alarms::now()))
    }

    /// Whether [`Grants::update`] has anything to do.
    pub fn is_unread(&self) -> bool {
        self.is_stale || self.has_changed_lookups()
    }

    fn has_changed_lookups(&self) -> bool {
        self.lookups.iter().any(Lookup::is_unread)
            || self.timer.as_ref().is_some_and(|timer| timer.has_run_out)
    }

    /// Makes `buckets` those that the lookups grant in `view`. Returns false if one is held, whose rows grant nothing.
    pub fn update(
        &mut self,
        buckets: &mut Buckets,
        following: &Following,
        view: &View,
        holds: Option<&Withheld>,
    ) -> Result<bool, Error> {
        let Self { rules, querier, asker, lookups, is_stale, has_new_failure, timer } = self;
        let scope = Scope { rules, querier, following, view, holds };
        *is_stale = *is_stale || !apply_changes(lookups, buckets, timer.as_deref_mut(), scope)?;
        if !*is_stale {
            return Ok(true);
        }
        let reached = loop {
            let outcome = lookups.resolve(Scope { rules, querier, following, view, holds });
            match outcome.inspect_err(|it| rules.crowding.note_error(it)) {
                Err(Error::Limit(error)) if querier.fail_subscription(&error) => {
                    rules.crowding.note_failure(asker, &error);
                    *has_new_failure = true;
                }
                outcome => break outcome?,
            }
        };
        // An alarm rings until it is set again, even in a hold.
        if let Some(timer) = timer.as_mut().filter(|timer| reached.is_some() || timer.has_run_out) {
            timer.set(following, reached.as_ref().and_then(|it| it.until));
        }
        if let Some(Reached { buckets: granted, near_limit, .. }) = reached {
            near_limit.inspect(|it| rules.crowding.note_near_limit(asker, it));
            rules.crowding.note_buckets(&granted);
            if granted.len() + lookups.len() <= QUICK_TO_RESOLVE {
                lookups.iter_mut().for_each(Lookup::forget);
            }
            buckets.grant(granted, rules, following, view)?;
            *is_stale = false;
        }
        Ok(!*is_stale)
    }

    pub fn footprint(&self) -> Footprint {
        Footprint::own(self.asker.len() + self.querier.heap_bytes()) + self.lookups.footprint()
    }

    pub fn leave(&mut self, following: &Following) {
        self.lookups.leave(following);
        self.timer.iter().for_each(|timer| timer.cancel(following));
    }
}

/// Follows only the results that came or went. Returns false if that will not do.
fn apply_changes(
    lookups: &mut LookupSet,
    buckets: &mut Buckets,
    timer: Option<&mut Timer>,
    scope: Scope,
) -> Result<bool, Error> {
    let Some(changes) = lookups.take_changes(scope)? else { return Ok(false) };
    timer.into_iter().for_each(|timer| timer.shorten(scope.following, changes.until));
    let is_unchanged = changes.gained.is_empty() && changes.lost.is_empty();
    let limits = scope.following.hub.limits;
    // Only a whole search tells which query has brought the user near a limit.
    let is_near = |buckets: &Buckets| Limits::is_near(buckets.all.len(), limits.buckets);
    let was_near = is_near(buckets);
    Ok(is_unchanged
        || buckets.adjust(changes, scope)? && buckets.is_within(limits) && (was_near || !is_near(buckets)))
}
