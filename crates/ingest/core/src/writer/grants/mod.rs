//! Keeps a new grant from overtaking the revocations that other sources have committed before it.
//!
//! A shard may make a row private before the directory adds a member, and yet be read later. So an op that gives somebody access keeps its
//! lookup [touched](super::touches) for as long as that access lasts, and some source that has a say in the rows is not complete as of the op.
//! Only the lookup's readers wait. No stream does, so this makes no circle with the shards' wait for the directory.
//!
//! [`gains`] finds those ops. A [`Grant`] names tenants and not their homes, so it follows a tenant that moves. Nodes try every open set for
//! each bucket, so the grants that await the same sources share a [`GrantSet`], which is divided again when they no longer do.

mod gains;
mod stored;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bucketsync_model::{OpId, OpenSource};
use bucketsync_row_index::Key;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub(super) use self::gains::{Order, RowChange};
use super::touches::Opening;
use super::{Home, Writer};
use crate::api::sources::SourceId;

/// The numbers of moves' sets are below it.
pub(super) const FIRST_GRANT_SET: u32 = 1 << 31;
/// Of all the grants that are listed. Further ones, as in an import, wait for the sources that they had at first.
const MOST_LISTED_BYTES: usize = 2 << 20;
/// A set that is still open is looked through this often, and less often by [`PAUSE_PER_GRANT`] for each. Nearly all end sooner.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_PER_GRANT: Duration = Duration::from_micros(200);

pub type SourceSet = BTreeSet<SourceId>;

#[derive(Serialize, Deserialize)]
struct Grant {
    /// The lookup.
    bucket: String,
    /// Who has a say in the rows: the sources with these numbers, and the homes of these tenants.
    sources: BTreeSet<u32>,
    tenants: BTreeSet<String>,
    /// Whether the access ends when the op is replaced. The end of a denial does not.
    is_revocable: bool,
}

impl Grant {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.bucket.len() + self.tenants.iter().map(String::len).sum::<usize>()
    }
}

struct GrantSet {
    id: u32,
    opening: Opening,
    /// The lookups that the open entry touches with no op.
    names: BTreeSet<String>,
    awaited: SourceSet,
    /// When its last op was written, or else when the term began.
    until: Instant,
    /// Whether markers have been asked for. It then takes no more ops, or it might never end.
    is_sealed: bool,
    /// By their ops, or if revocable by the one that brought the row into its lookup. `None` if they are not listed.
    grants: Option<BTreeMap<OpId, Grant>>,
    has_lost_some: bool,
    sorted_at: Instant,
}

impl GrantSet {
    fn new(id: u32, awaited: SourceSet, is_listed: bool, now: Instant) -> Self {
        Self {
            id,
            opening: Opening::new(now, false),
            names: BTreeSet::new(),
            awaited,
            until: now,
            is_sealed: false,
            grants: is_listed.then(BTreeMap::new),
            has_lost_some: false,
            sorted_at: now,
        }
    }

    fn is_due_for_sorting(&self, now: Instant) -> bool {
        self.grants
            .as_ref()
            .is_some_and(|it| self.sorted_at + PAUSE + PAUSE_PER_GRANT * it.len() as u32 <= now)
    }
}

pub(super) struct Grants {
    /// The oldest first.
    sets: Vec<GrantSet>,
    listed_bytes: usize,
    last_id: u32,
    is_stored: bool,
}

impl Grants {
    fn next_id(&mut self) -> u32 {
        (self.last_id, self.is_stored) = (self.last_id.checked_add(1).unwrap_or(FIRST_GRANT_SET), false);
        self.last_id
    }

    pub fn announce(&mut self) -> impl Iterator<Item = OpenSource> {
        self.sets.iter_mut().map(|it| OpenSource {
            names: Vec::from_iter(std::mem::take(&mut it.names)),
            ..it.opening.announce(it.id)
        })
    }
}

impl Writer {
    /// A tenant with no home has no rows, or rows that its move hides. It gets a home by a move, which waits for that shard.
    fn sources_with_a_say(&self, grant: &Grant) -> SourceSet {
        let mut all = self.sources_numbered(&grant.sources);
        for tenant in &grant.tenants {
            match self
                .tenants()
                .filter(|it| it.are_served && self.knows_homes())
                .map(|_| self.find_home(tenant))
            {
                Some(Ok(Home::At(home))) => all.extend([home]),
                Some(Ok(Home::Nowhere | Home::Unclear(_))) => {}
                _ => all.extend(
                    self.tenants().map_or_else(|| self.summary().shards.clone(), |it| it.shards.clone()),
                ),
            }
        }
        all
    }

    fn sources_numbered(&self, numbers: &BTreeSet<u32>) -> SourceSet {
        let sources = &self.state.sources;
        sources.ids().filter(|&id| numbers.contains(&sources[id].tables.source_number())).collect()
    }

    fn numbers_of(&self, sources: &SourceSet) -> BTreeSet<u32> {
        sources.iter().map(|&id| self.state.sources[id].tables.source_number()).collect()
    }

    /// The op that was last pushed has made it. It is listed under `op`.
    fn add_grant(&mut self, op: OpId, grant: Grant) {
        let (awaited, now) = (self.sources_with_a_say(&grant), self.now.instant);
        let (end, grants) = (self.batch.op_count(), &mut self.grants);
        let is_listed = grants.listed_bytes + grant.bytes() <= MOST_LISTED_BYTES;
        let suits =
            |it: &GrantSet| !it.is_sealed && it.awaited == awaited && it.grants.is_some() == is_listed;
        let at = grants.sets.iter().rposition(suits).unwrap_or_else(|| {
            let set = GrantSet::new(grants.next_id(), awaited, is_listed, now);
            grants.sets.push(set);
            grants.sets.len() - 1
        });
        let set = &mut grants.sets[at];
        set.opening.add(end - 1, end);
        set.until = now;
        if let Some(listed) = &mut set.grants {
            grants.listed_bytes += grant.bytes();
            self.overlay.put(Key::grant(op), &stored::encode(set.id, &grant));
            listed.insert(op, grant);
        }
    }

    /// The row that this op brought into its lookup no longer gives the access that it did.
    fn revoke_grant(&mut self, op: OpId) {
        let Grants { sets, listed_bytes, is_stored, .. } = &mut self.grants;
        for GrantSet { grants, has_lost_some, .. } in sets {
            let listed = grants.as_mut().filter(|it| it.get(&op).is_some_and(|it| it.is_revocable));
            if let Some(grant) = listed.and_then(|it| it.remove(&op)) {
                *listed_bytes -= grant.bytes();
                (*has_lost_some, *is_stored) = (true, false);
                self.overlay.put(Key::grant(op), &[]);
            }
        }
    }

    /// Returns sets that have just the grants of this one, each by the sources that it awaits now. Nodes cannot take a name out of a set.
    fn sort_again(&mut self, mut set: GrantSet) -> Vec<GrantSet> {
        let (listed, now) = (set.grants.take().unwrap_or_default(), self.now.instant);
        let awaited = Vec::from_iter(listed.values().map(|it| self.sources_with_a_say(it)));
        if !set.has_lost_some && awaited.iter().all(|it| *it == set.awaited) {
            return vec![GrantSet { grants: Some(listed), sorted_at: now, ..set }];
        }
        let mut parts = BTreeMap::new();
        for ((op, grant), awaited) in listed.into_iter().zip(awaited) {
            let part = parts.entry(awaited.clone()).or_insert_with(|| GrantSet {
                until: set.until,
                is_sealed: set.is_sealed,
                ..GrantSet::new(self.grants.next_id(), awaited, true, now)
            });
            self.overlay.put(Key::grant(op), &stored::encode(part.id, &grant));
            part.names.insert(grant.bucket.clone());
            part.grants.get_or_insert_default().insert(op, grant);
        }
        self.note_set_closed();
        parts.into_values().collect()
    }

    fn note_set_closed(&mut self) {
        (self.grants.is_stored, self.touches.has_news, self.progress.unpublished) = (false, true, true);
    }

    /// Frees the grants whose sources have all passed them. `has_passed` is asked of each source and moment that is awaited.
    pub fn free_grants(&mut self, mut has_passed: impl FnMut(SourceId, Instant) -> bool) {
        for set in std::mem::take(&mut self.grants.sets) {
            match set.is_due_for_sorting(self.now.instant) {
                true => self.sort_again(set).into_iter().for_each(|it| self.grants.sets.push(it)),
                false => self.grants.sets.push(set),
            }
        }
        let mut asked = BTreeSet::new();
        for mut set in std::mem::take(&mut self.grants.sets) {
            set.is_sealed |= !asked.contains(&set.awaited);
            // Until a move has hidden its tenant's rows, those are of a shard that is no longer heard.
            let is_free = set.is_sealed
                && self.awaited_by(&set).filter(|&id| !has_passed(id, set.until)).count() == 0
                && !self.moves.are_exposed;
            if !is_free {
                asked.insert(set.awaited.clone());
                self.grants.sets.push(set);
                continue;
            }
            for (op, grant) in set.grants.into_iter().flatten() {
                self.grants.listed_bytes -= grant.bytes();
                self.overlay.put(Key::grant(op), &[]);
            }
            self.note_set_closed();
        }
    }

    /// The rows of a source that has never been read will come from a later snapshot.
    fn awaited_by(&self, set: &GrantSet) -> impl Iterator<Item = SourceId> {
        set.awaited.iter().copied().filter(|&id| self.state.sources[id].has_been_read())
    }

    /// Each source that grants wait for, with the moment that it has to pass.
    pub fn awaited_by_grants(&self) -> impl Iterator<Item = (SourceId, Instant)> {
        self.grants.sets.iter().flat_map(|set| self.awaited_by(set).map(|id| (id, set.until)))
    }
}
