//! Ends the timed grants of a held tablet.
//!
//! It stays at the checkpoint that it has, and its grants go by this node's clock, as they do while the source is away. So it
//! shows that checkpoint's rows, less those whose time is over, and is sent no row that it does not show already,
//! unless it was cut off in that checkpoint.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::{Holds, OpId, bucket_prefix};
use bucketsync_rules::{Bucket, Reached};
use bucketsync_store::{BucketKey, Head, TabletPosition, View};

use crate::explain::Lookup;
use crate::grants::Grants;
use crate::{Error, Hub};

pub(crate) struct Expiry<'a> {
    pub hub: &'a Hub,
    /// One that the tablet may have.
    pub checkpoint: OpId,
    /// The definitions whose buckets mean nothing there.
    pub unreadable: &'a Holds,
    /// By that checkpoint's config.
    pub grants: &'a Grants,
    pub positions: BTreeMap<String, TabletPosition>,
    /// Whether it has yet to be announced anything. It may then have buckets that it no longer asks for.
    pub is_returning: bool,
    /// Whether the checkpoint is the one that its bookmark names, and it has nothing later.
    pub is_claimed: bool,
    /// A spare that has changed since may have a row that the tablet never had.
    pub synced: OpId,
    /// Whether it may be sent what it lacks of the buckets that have not changed since.
    pub may_send: bool,
    /// These two are of the newest checkpoint.
    pub view: &'a View,
    pub holds: &'a Holds,
    /// When the answer may next change.
    pub until: Option<i64>,
    pub past: &'a mut Past,
}

/// What has been read of a held tablet's checkpoint, by that and by bucket. Compaction may pass it before a grant ends.
#[derive(Default)]
pub(crate) struct Past {
    lookups: BTreeMap<(OpId, String), Vec<String>>,
    heads: BTreeMap<(OpId, String), Option<Head>>,
    pub bytes: usize,
    /// Whether some head's rows were gone, so that only its last op and checksum are right.
    pub has_outlines: bool,
}

impl Past {
    fn head(&mut self, hub: &Hub, view: &View, at: OpId, name: &str) -> Result<Option<Head>, Error> {
        match self.heads.entry((at, name.to_owned())) {
            Entry::Occupied(known) => Ok(*known.get()),
            Entry::Vacant(unknown) => {
                self.bytes += name.len() + size_of::<(OpId, String, Option<Head>)>();
                let (store, key) = (hub.store(), BucketKey::new(name));
                let head = view.head_at(store, &key, at)?;
                self.has_outlines |= head.is_none();
                Ok(*unknown.insert(if head.is_some() { head } else { view.outline_at(store, &key, at)? }))
            }
        }
    }

    fn rows(&mut self, hub: &Hub, view: &View, at: OpId, name: String) -> Result<Option<&[String]>, Error> {
        let unknown = match self.lookups.entry((at, name)) {
            Entry::Occupied(known) => return Ok(Some(known.into_mut())),
            Entry::Vacant(unknown) => unknown,
        };
        let (name, mut rows) = (&unknown.key().1, Vec::new());
        if !view.rows_at(hub.store(), &BucketKey::new(&**name), at, |row| rows.push(row.data.to_owned()))? {
            return Ok(None);
        }
        self.bytes += rows.iter().chain([name]).map(|it| it.len() + size_of::<String>()).sum::<usize>();
        Ok(Some(unknown.insert(rows)))
    }
}

/// The buckets that a tablet keeps, with their heads by name.
pub(crate) type Kept = (Vec<Bucket>, BTreeMap<String, Head>);
type Granted = BTreeMap<String, Bucket>;

impl Expiry<'_> {
    /// `None` if no grant has ended, if the tablet lacks some of the checkpoint, or if that can no longer be read.
    pub fn kept(&mut self) -> Result<Option<Kept>, Error> {
        let Some(mut granted) = self.granted_then()? else { return Ok(None) };
        for name in granted.keys().filter(|_| self.until.is_some()) {
            self.past.head(self.hub, self.view, self.checkpoint, name)?;
        }
        let (rules, positions) = (self.grants.rules(), std::mem::take(&mut self.positions));
        let shown = positions.iter().filter(|(_, position)| **position != TabletPosition::EMPTY);
        let mut ended = Vec::from_iter(shown.map(|(name, _)| name).filter(|it| !granted.contains_key(*it)));
        let timed = Vec::from_iter(rules.plan.granted_for_a_time().map(|it| it.fingerprint));
        let definition = |name: &str| rules.definition_of(bucket_prefix(name));
        let is_timed =
            |name: &&String| definition(name).is_some_and(|it| timed.contains(&rules.fingerprint(it)));
        let unasked = Vec::from_iter(ended.extract_if(.., |name| self.is_returning && !is_timed(name)));
        if ended.is_empty() || !unasked.is_empty() && !self.is_claimed {
            return Ok(None);
        }

        // A later commit may have prolonged a grant. A common bucket stays granted, however many of its rows have ended.
        let mut newest = self.granted_now()?;
        if unasked.iter().any(|name| newest.contains_key(*name)) {
            return Ok(None);
        }
        let granted_now = BTreeSet::from_iter(newest.keys().filter(|_| self.may_send).cloned());
        // Spares bring no new row only to a tablet that has all of their common bucket.
        let mut spent = Vec::new();
        for &name in ended.iter().filter(|name| !rules.common_buckets([**name]).is_empty()) {
            let head = self.past.head(self.hub, self.view, self.checkpoint, name)?;
            spent.extend(head.filter(|head| positions[name].has(head)).map(|_| name));
        }
        let (spent, lasting) = (rules.common_buckets(spent), rules.common_buckets(newest.keys()));
        let is_spare =
            |name, it| spent.have_spare(it) && (lasting.have_spare(it) || newest.contains_key(name));
        let spares = granted.iter().filter(|(name, it)| is_spare(*name, *it));
        let spares = Vec::from_iter(spares.map(|(name, _)| name.clone()));
        let uncommon = ended.iter().filter(|name| rules.common_buckets([**name]).is_empty());
        granted.extend(uncommon.filter_map(|name| newest.remove_entry(*name)));
        ended.retain(|name| !granted.contains_key(*name));
        if ended.is_empty() || granted.keys().any(|name| self.unreadable.covers(name)) {
            return Ok(None);
        }

        let mut heads = BTreeMap::new();
        for name in granted.keys() {
            let position = positions.get(name).unwrap_or(&TabletPosition::EMPTY);
            let is_at = |head: &Head| position.has(head) && position.op() <= self.checkpoint;
            let is_sendable = spares.binary_search(name).is_ok()
                && self
                    .view
                    .head_at(self.hub.store(), &BucketKey::new(&**name), self.checkpoint)?
                    .is_some_and(|head| head.last_op <= self.synced);
            let is_rest = self.may_send
                && position.op() <= self.checkpoint
                && granted_now.contains(name)
                && self.view.head(self.hub.store(), &BucketKey::new(&**name))?.last_op <= self.checkpoint;
            match self.past.head(self.hub, self.view, self.checkpoint, name)? {
                Some(head) if is_at(&head) || is_sendable || is_rest => heads.insert(name.clone(), head),
                _ => return Ok(None),
            };
        }
        Ok(Some((granted.into_values().collect(), heads)))
    }

    fn granted_then(&mut self) -> Result<Option<Granted>, Error> {
        let (Self { hub, view, checkpoint, unreadable, grants, past, .. }, mut is_read) =
            (&mut *self, Ok(true));
        let reached = grants.querier().reach(&grants.rules().plan, hub.limits, |definition, key, visit| {
            if matches!(is_read, Ok(true)) {
                let name = grants.rules().bucket_name(definition, key);
                let is_readable = !unreadable.covers(&name);
                let rows = past.rows(hub, view, *checkpoint, name);
                rows.iter().flatten().copied().flatten().for_each(|row| visit(row));
                is_read = rows.map(|it| it.is_some() && is_readable);
            }
        });
        Ok(if is_read? { Some(self.by_name(reached?)) } else { None })
    }

    /// It may go by held lookups, since it only keeps buckets as they are. But a held denial denies.
    fn granted_now(&mut self) -> Result<Granted, Error> {
        let (Self { hub, view, holds, grants, .. }, rules) = (&*self, self.grants.rules());
        let is_blind = |it: usize| rules.plan.definitions()[it].denies() && holds.covers(rules.prefix(it));
        let since = |it| if is_blind(it) { OpId::ZERO } else { OpId::MAX };
        let reach = |lookup: Lookup| grants.querier().reach(&rules.plan, hub.limits, lookup);
        let reached = hub.with_lookups(rules, view, since, reach)?;
        Ok(self.by_name(reached.unwrap_or_default()))
    }

    fn by_name(&mut self, Reached { buckets, until, .. }: Reached) -> Granted {
        self.until = self.until.into_iter().chain(until).min();
        let rules = self.grants.rules();
        buckets.into_iter().map(|it| (rules.bucket_name(it.definition, &it.parameters), it)).collect()
    }
}
