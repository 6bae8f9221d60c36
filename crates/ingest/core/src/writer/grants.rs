//! Keeps a new grant from overtaking the revocations that other sources have committed before it.
//!
//! A shard may make a row private before the directory adds a member, and yet be read later. So a lookup that gains a grant, or loses a
//! denial, stays [touched](super::touches) until each other source with a say in those rows is complete as of that moment. Only the
//! lookup's readers wait. No stream does, so this makes no circle with the shards' wait for the directory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bucketsync_model::OpenSource;
use bucketsync_row_index::Key;
use bucketsync_rules::Plan;
use tokio::time::Instant;

use super::touches::Opening;
use super::{Home, SourceWriter, Writer};
use crate::RowIndex;
use crate::api::sources::{SourceId, Sources};
use crate::index::json;
use crate::index::record::DefinitionId;
use crate::rows::rules::Rules;
use crate::state::State;
use crate::stop::Result;

/// The numbers of moves' sets are below it.
pub(super) const FIRST_GRANT_SET: u32 = 1 << 31;

pub type SourceSet = BTreeSet<SourceId>;

/// What an op does to a lookup's row.
#[derive(Clone, Copy)]
pub(super) struct RowChange<'a> {
    pub had_one: bool,
    pub new: Option<&'a str>,
}

/// One way in which a source's ops on a lookup give somebody rows.
pub(super) struct Order {
    is_denial: bool,
    awaited: SourceSet,
    /// The column that names the only tenant whose home counts.
    tenant: Option<usize>,
}

struct GrantSet {
    id: u32,
    opening: Opening,
    /// When its last op was written, or else when the term began.
    until: Instant,
    /// Whether markers have been asked for. It then takes no more ops, or it might never end.
    is_sealed: bool,
}

pub(super) struct Grants {
    /// By the sources that they wait for. Only the oldest of each is sealed, so there are two at most.
    sets: BTreeMap<SourceSet, VecDeque<GrantSet>>,
    last_id: u32,
    is_stored: bool,
}

/// Each set's number, and the numbers of its sources.
type Stored = Vec<(u32, Vec<u32>)>;

impl Grants {
    pub fn load(index: &RowIndex, state: &State, now: Instant) -> Result<Self> {
        let stored: Stored = json::load(index, Key::GRANTS)?.unwrap_or_default();
        let mut grants =
            Self { sets: BTreeMap::new(), last_id: FIRST_GRANT_SET, is_stored: stored.is_empty() };
        for (id, numbers) in stored.into_iter().filter(|_| state.sources.are_several()) {
            let is_awaited = |it: &SourceId| numbers.contains(&state.sources[*it].tables.source_number());
            let set = GrantSet { id, opening: Opening::continued(now), until: now, is_sealed: true };
            grants.sets.entry(state.sources.ids().filter(is_awaited).collect()).or_default().push_back(set);
            grants.last_id = grants.last_id.max(id);
        }
        Ok(grants)
    }

    fn add(&mut self, awaited: SourceSet, op: u32, now: Instant) {
        let sets = self.sets.entry(awaited).or_default();
        if sets.back().is_none_or(|it| it.is_sealed) {
            (self.last_id, self.is_stored) = (self.last_id.checked_add(1).unwrap_or(FIRST_GRANT_SET), false);
            let opening = Opening::new(now, false);
            sets.push_back(GrantSet { id: self.last_id, opening, until: now, is_sealed: false });
        }
        let set = sets.back_mut().expect("it has one");
        set.opening.add(op, op + 1);
        set.until = now;
    }

    pub fn announce(&mut self) -> impl Iterator<Item = OpenSource> {
        self.sets.values_mut().flatten().map(|it| it.opening.announce(it.id))
    }
}

impl SourceWriter<'_> {
    /// The op that was last pushed has made this change to a row of this definition.
    pub(super) fn note_grant(&mut self, definition: DefinitionId, change: RowChange) {
        let Some(orders) = self.intake().grant_orders.get(&definition).cloned() else { return };
        let mut awaited = SourceSet::new();
        for order in
            orders.iter().filter(|it| if it.is_denial { change.had_one } else { change.new.is_some() })
        {
            let tenant = order.tenant.zip(change.new).and_then(|(at, row)| Plan::tenant_in_result(row, at));
            match tenant.and_then(|it| self.home_for_grant(&it)).zip(self.tenants()) {
                Some((home, tenants)) => {
                    awaited.extend(order.awaited.difference(&tenants.shards).chain(&home))
                }
                None => awaited.extend(&order.awaited),
            }
        }
        if !awaited.is_empty() {
            let (op, now) = (self.batch.op_count() - 1, self.now.instant);
            self.grants.add(awaited, op, now);
        }
    }

    /// `None` if that is not known. A tenant that gets a home later gets it by a move, which waits for that shard.
    fn home_for_grant(&self, tenant: &str) -> Option<Option<SourceId>> {
        self.tenants().filter(|it| it.are_served && it.directory == self.id && self.knows_homes())?;
        if let Home::At(home) = self.find_home(tenant).ok()? {
            return Some(Some(home));
        }
        // The rows of the home that it has lost are served until its move has hidden them.
        self.moves.all.get(&self.tenant_id(tenant)).is_none_or(|it| it.unhidden.is_none()).then_some(None)
    }
}

impl Writer {
    /// Works out whom each source waits for.
    pub(super) fn use_orders(&mut self, rules: &Sources<Arc<Rules>>) {
        let (layout, ids) = (self.state.layout_in_use(), Vec::from_iter(rules.ids()));
        let (whole, sources) =
            (rules.first(), |nths: &BTreeSet<usize>| nths.iter().map(|&it| ids[it]).collect());
        let mut all = rules.map(|_| BTreeMap::<_, Vec<_>>::new());
        let served = whole.active_plan().map(|it| it.dependencies(&layout)).unwrap_or_default();
        for (nth, intake) in self.intakes.iter_mut().enumerate() {
            intake.served_dependencies = served.get(nth).map(sources).unwrap_or_default();
        }
        for plan in whole.plans().filter(|_| rules.are_several()) {
            let dependencies = plan.dependencies(&layout);
            for order in plan.grant_orders(&layout) {
                let fingerprint = plan.definitions()[order.lookup].fingerprint;
                for (_, target) in whole.definitions().filter(|(it, _)| it.fingerprint == fingerprint) {
                    for &id in &ids {
                        // Its commits have already waited for the sources that it depends on.
                        let mut awaited: SourceSet = sources(&(&order.sources - &dependencies[id.nth()]));
                        awaited.remove(&id);
                        let order = Order { is_denial: order.is_denial, awaited, tenant: order.tenant };
                        all[id].entry(target.id).or_default().push(order);
                    }
                }
            }
        }
        for (intake, orders) in self.intakes.iter_mut().zip(all.iter_mut()) {
            intake.grant_orders =
                std::mem::take(orders).into_iter().map(|(id, it)| (id, it.into())).collect();
        }
    }

    /// Frees the grants whose sources have all passed them. `has_passed` is asked of each source and moment that is awaited.
    pub fn free_grants(&mut self, mut has_passed: impl FnMut(SourceId, Instant) -> bool) {
        let (Grants { sets, is_stored, .. }, state) = (&mut self.grants, &self.state);
        // The rows of a source that has never been read will come from a later snapshot.
        let mut lacks = |id: SourceId, until| state.sources[id].has_been_read() && !has_passed(id, until);
        sets.retain(|awaited, sets| {
            while let Some(oldest) = sets.front_mut() {
                oldest.is_sealed = true;
                if awaited.iter().filter(|&&id| lacks(id, oldest.until)).count() > 0 {
                    return true;
                }
                sets.pop_front();
                (*is_stored, self.touches.has_news, self.progress.unpublished) = (false, true, true);
            }
            false
        });
    }

    /// Each source that grants wait for, with the moment that it has to pass.
    pub fn awaited_by_grants(&self) -> impl Iterator<Item = (SourceId, Instant)> {
        let oldest =
            self.grants.sets.iter().filter_map(|(awaited, sets)| Some((awaited, sets.front()?.until)));
        let all = oldest.flat_map(|(awaited, until)| awaited.iter().map(move |&id| (id, until)));
        all.filter(|(id, _)| self.state.sources[*id].has_been_read())
    }

    /// Call it for each entry, so that the next leader keeps the same sets open.
    pub(super) fn store_grants(&mut self) {
        if std::mem::replace(&mut self.grants.is_stored, true) {
            return;
        }
        let mut stored = Stored::new();
        for (awaited, sets) in &self.grants.sets {
            let numbers =
                Vec::from_iter(awaited.iter().map(|&it| self.state.sources[it].tables.source_number()));
            stored.extend(sets.iter().map(|it| (it.id, numbers.clone())));
        }
        self.overlay.put(Key::GRANTS, &if stored.is_empty() { Vec::new() } else { json::encode(&stored) });
    }
}
