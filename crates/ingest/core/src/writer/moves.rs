//! Where tenants are at home, and which of them are moving.
//!
//! A change to a tenant's row of `homes` opens a *move*, in the same entry. Until the move ends, every op on the tenant's rows joins a
//! [touched set](super::touches), which starts with all that the directory's commit has written. So no tablet sees a part of it.
//! The buckets that have the tenant's rows join too, since those rows are frozen and may have been revoked at the new home.
//! The row index lists the moves. Their stages are not stored, so a new leader begins each again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bucketsync_model::OpId;
use bucketsync_model::codec::{Reader, put_bytes, put_varint};
use bucketsync_row_index::Key;
use bucketsync_rules::{Plan, home_key, read_home};
use foldhash::HashMap;
use itertools::Itertools;
use tokio::time::Instant;

use super::backlog::ROWS_AT_ONCE;
use super::grants::FIRST_GRANT_SET;
use super::pools::Destination;
use super::touches::MoveSet;
use super::{Intake, SourceWriter, Writer};
use crate::RowIndex;
use crate::api::sources::{SourceId, Sources};
use crate::index::record::{DefinitionId, RowRecord};
use crate::index::tenancy::TenantId;
use crate::placement::Link;
use crate::rows::rules::Rules;
use crate::schema::tables::MAX_SOURCES;
use crate::state::PublishGate;
use crate::stop::Result;
use crate::table::CopyReason;

/// Each source has two touched sets of its own.
const FIRST_SET: u32 = 2 * MAX_SOURCES;
/// About 30 MB.
const MOST_CACHED_HOMES: usize = 1 << 20;

/// The `tenants` of the stored configs, which all agree.
pub struct Tenants {
    pub homes: DefinitionId,
    /// Whether the active config has them.
    pub are_served: bool,
    /// The source of `homes`.
    pub directory: SourceId,
    pub shards: BTreeSet<SourceId>,
    /// Those among them that the active config does not read, if it has tenants.
    pub unserved_shards: BTreeSet<SourceId>,
    /// Whether a tenant's rows can deny another source's.
    pub deny_other_rows: bool,
    /// Whether each bucket that has tenants' rows is named by its tenant alone. A move can then hide them all before it has read a row.
    pub name_their_buckets: bool,
    /// The line of a query of the active config that gives users tenants which `of_user` may not.
    pub line_beyond_of_user: Option<usize>,
    /// The definitions that have only the rows which are at home.
    pub definitions: Vec<DefinitionId>,
}

impl Tenants {
    pub(super) fn of(rules: &Sources<Arc<Rules>>) -> Option<Self> {
        let homes = rules.first().homes()?;
        let definitions = rules.first().targets().filter(|it| it.is_by_tenant).map(|it| it.id).collect_vec();
        let feeds =
            |source: SourceId, id| rules[source].definition(id).is_some_and(|(_, it)| !it.tables.is_empty());
        let shards =
            BTreeSet::from_iter(rules.ids().filter(|&it| definitions.iter().any(|&id| feeds(it, id))));
        let is_read =
            |part: &Plan| part.definitions().iter().any(|it| it.is_by_tenant() && !it.tables.is_empty());
        let is_unserved = |id: &SourceId| homes.is_active && !rules[*id].active_plan().is_some_and(is_read);
        Some(Self {
            homes: homes.id,
            are_served: homes.is_active,
            directory: rules.ids().find(|&it| feeds(it, homes.id))?,
            unserved_shards: shards.iter().copied().filter(is_unserved).collect(),
            shards,
            deny_other_rows: rules.first().plans().any(Plan::tenants_deny_other_rows),
            name_their_buckets: rules.first().active_plan().is_none_or(|plan| {
                plan.definitions().iter().all(|it| !it.is_by_tenant() || it.is_keyed_by_tenant())
            }),
            line_beyond_of_user: rules.first().active_plan().and_then(Plan::line_beyond_of_user),
            definitions,
        })
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Home {
    Nowhere,
    At(SourceId),
    /// With what `homes` gives instead of one shard.
    Unclear(String),
}

pub struct Move {
    pub name: String,
    pub stage: Stage,
    /// When the home last changed, or else when the term began.
    pub since: Instant,
    /// When it first began, or else when the term did.
    pub opened_at: Instant,
    /// When its copy last ended, if one has.
    pub copied_at: Instant,
    /// Rises with each change of the home.
    pub round: u64,
    /// The tenant's [members](TenantId::members) whose buckets have yet to be touched.
    pub unhidden: Option<RangeInclusive<Key>>,
    /// The touched sets that stay open for it. The last gets its ops.
    pub(super) sets: Vec<u32>,
}

#[derive(Clone, PartialEq)]
pub enum Stage {
    /// The directory's commit has yet to end.
    Opened,
    /// As [`Home::Unclear`]. Only an operator can end this.
    Stuck(String),
    /// A marker has to pass through the new home, so that the operator's copying is behind us.
    Approaching(SourceId),
    /// The new home's changes count from here on, and its rows are compared with the row index.
    Copying(SourceId),
    /// The rows that the home lacks are removed. These of the tenant's [members](TenantId::members) are left to look at.
    Clearing(Option<SourceId>, RangeInclusive<Key>),
    /// A marker has to name the move's ops, which are in no commit.
    Closing(Option<SourceId>, Option<OpId>),
    /// Only the pending config reads the new home, so the active config's buckets lack the tenant's rows.
    AwaitingDeploy(SourceId),
}

impl Stage {
    /// The shard whose changes to the tenant count.
    pub fn heard(&self) -> Option<SourceId> {
        match *self {
            Self::Opened | Self::Stuck(_) | Self::Approaching(_) => None,
            Self::Copying(home) | Self::AwaitingDeploy(home) => Some(home),
            Self::Clearing(home, _) | Self::Closing(home, _) => home,
        }
    }

    /// Whether it can end without an operator or a deploy.
    pub fn is_under_way(&self) -> bool {
        !matches!(self, Self::Stuck(_) | Self::AwaitingDeploy(_))
    }
}

#[derive(Default)]
pub struct Moves {
    pub all: BTreeMap<TenantId, Move>,
    /// Whether some tablet could be served by a row that its tenant's new home has revoked.
    pub are_exposed: bool,
    /// The oldest of those whose new home may have rows for served buckets that are not hidden.
    pub oldest_unread: Option<TenantId>,
    /// Since when no table has needed a copy under the present rules.
    pub filled_since: Option<Instant>,
    pub(super) sets: BTreeMap<u32, MoveSet>,
    /// The sets that further moves may [join](super::pools).
    pub(super) pools: BTreeMap<Destination, u32>,
    /// The set of the row that is being written.
    pub(super) current: Option<u32>,
    last_set: u32,
    rounds: u64,
    /// Of tenants that are not moving.
    homes: HashMap<TenantId, Option<SourceId>>,
}

impl Moves {
    pub(super) fn load(index: &RowIndex, now: Instant) -> Result<Self> {
        let mut moves = Self { last_set: FIRST_SET, ..Self::default() };
        for entry in index.range(TenantId::moves()) {
            let bytes = entry?.1;
            let (mut reader, mut sets) = (Reader(&bytes), Vec::new());
            let (tenant, name) = (TenantId(reader.u64()?), reader.str()?.to_owned());
            while !reader.is_empty() {
                let set = reader.varint32()?;
                moves.sets.entry(set).or_insert_with(|| MoveSet::inherited(now)).tenants += 1;
                moves.last_set = moves.last_set.max(set);
                sets.push(set);
            }
            moves.open(tenant, name, (now, now), sets);
        }
        Ok(moves)
    }

    fn open(
        &mut self,
        tenant: TenantId,
        name: String,
        (opened_at, since): (Instant, Instant),
        sets: Vec<u32>,
    ) {
        (self.rounds, self.are_exposed) = (self.rounds + 1, true);
        let (round, unhidden) = (self.rounds, Some(tenant.members()));
        self.all.insert(
            tenant,
            Move { name, stage: Stage::Opened, since, opened_at, copied_at: since, round, unhidden, sets },
        );
    }

    /// Whether any [is](Stage::is_under_way).
    pub fn are_under_way(&self) -> bool {
        self.all.values().any(|it| it.stage.is_under_way())
    }

    pub(super) fn newest_set(&self) -> Option<u32> {
        self.sets.keys().next_back().copied()
    }

    pub(super) fn add_set(&mut self, set: MoveSet) -> u32 {
        self.last_set = Some(self.last_set + 1).filter(|it| *it < FIRST_GRANT_SET).unwrap_or(FIRST_SET);
        self.sets.insert(self.last_set, set);
        self.last_set
    }

    pub(super) fn set_of(&self, tenant: TenantId) -> Option<u32> {
        self.all.get(&tenant)?.sets.last().copied()
    }
}

impl Writer {
    pub fn tenants(&self) -> Option<&Arc<Tenants>> {
        self.tenants.as_ref()
    }

    /// Whether the row index has all of `homes`. Until then no tenant has a home, and no move advances.
    pub fn knows_homes(&self) -> bool {
        self.tenants.as_ref().is_some_and(|it| self.state.homes == Some(it.homes))
    }

    /// Whether each tenant's rows under the newest config are those of a home, once no table needs a copy. A move that began after the
    /// copies had ended has found the new buckets full, and hides them like any others. So moves that overlap starve no deploy.
    pub fn are_tenants_at_home(&self) -> bool {
        // Nodes that were never told of a move have every tablet wait for it, which a cluster with no config can afford.
        let is_hidden = self.tenants().is_some_and(|it| it.are_served) || self.state.configs.active.is_none();
        let filled_since = self.moves.filled_since.filter(|_| is_hidden);
        self.knows_homes()
            && self.moves.all.values().all(|it| match it.stage {
                Stage::AwaitingDeploy(_) => true,
                ref stage => stage.is_under_way() && filled_since.is_some_and(|since| since < it.opened_at),
            })
    }

    /// Whether a checkpoint would have every source's commits whole, though perhaps a part of a move.
    pub fn is_whole_but_for_moves(&self) -> bool {
        match self.publish_gate() {
            PublishGate::AwaitCommit => {
                !self.intakes.iter().any(Intake::is_within_commit) && !self.keeps_any_open()
            }
            gate => gate == PublishGate::Publish,
        }
    }

    pub fn set_homes(&mut self, homes: Option<DefinitionId>) {
        self.state_mut().homes = homes;
        self.moves.homes.clear();
    }

    pub fn tenant_id(&self, name: &str) -> TenantId {
        TenantId::of(self.state.seed, name)
    }

    /// The results that a link of this source has under a key.
    pub fn link(&self, source: SourceId, definition: DefinitionId, key: &str) -> Result<Link> {
        Ok(Link::decode(&self.get(Key::link(self.state.link_seed(source), definition, key))?)?)
    }

    fn shard_named(&self, name: &str) -> Option<SourceId> {
        let is_named =
            |id: &SourceId| self.state.sources[*id].name == name && !self.state.sources[*id].is_leaving;
        self.tenants.as_ref()?.shards.iter().copied().find(is_named)
    }

    /// What `homes` says now.
    pub fn find_home(&self, name: &str) -> Result<Home> {
        let Some(tenants) = self.tenants.as_ref().filter(|_| self.knows_homes()) else {
            return Ok(Home::Nowhere);
        };
        let link = self.link(tenants.directory, tenants.homes, &home_key(name))?;
        let homes = link.results.iter().filter_map(|(result, _)| read_home(result)?.1).collect_vec();
        Ok(match homes.iter().exactly_one().ok().and_then(|home| self.shard_named(home)) {
            Some(id) => Home::At(id),
            None if homes.is_empty() => Home::Nowhere,
            None => Home::Unclear(homes.iter().take(3).map(|it| format!("`{it:.64}`")).join(" and ")),
        })
    }

    /// Of a tenant that is not moving.
    pub fn home_of(&mut self, tenant: TenantId, name: &str) -> Result<Option<SourceId>> {
        if let Some(&home) = self.moves.homes.get(&tenant) {
            return Ok(home);
        }
        if self.moves.homes.len() >= MOST_CACHED_HOMES {
            self.moves.homes.clear();
        }
        let home = if let Home::At(home) = self.find_home(name)? { Some(home) } else { None };
        self.moves.homes.insert(tenant, home);
        Ok(home)
    }

    /// A new config may have other shards.
    pub(super) fn use_tenants(&mut self, tenants: Option<Tenants>) {
        let shards = |it: &Tenants| (it.shards.clone(), it.unserved_shards.clone());
        let has_other_shards = self.tenants.as_deref().map(shards) != tenants.as_ref().map(shards);
        (self.tenants, self.moves.filled_since) = (tenants.map(Arc::new), None);
        let Moves { all, homes, rounds, are_exposed, .. } = &mut self.moves;
        homes.clear();
        *are_exposed |= !all.is_empty();
        for moving in all.values_mut().filter(|it| has_other_shards || !it.stage.is_under_way()) {
            *rounds += 1;
            (moving.stage, moving.round) = (Stage::Opened, *rounds);
        }
    }

    /// Touches the buckets of the next of a moving tenant's rows. Returns how many rows it has looked at.
    pub fn hide_members(&mut self, tenant: TenantId) -> Result<usize> {
        let Some(members) = self.moves.all[&tenant].unhidden.clone() else { return Ok(0) };
        let ((found, mut rest), mut seen) = (self.overlay.scan(members.clone(), ROWS_AT_ONCE)?, 0);
        let rules = self.intakes.first().rules.clone();
        if members == tenant.members() {
            self.hide_own_buckets(&rules, tenant);
        }
        for (member, value) in found {
            if !self.pace() {
                rest = Some(member..=*members.end());
                break;
            }
            let bytes = self.get(Key::read(&mut Reader(&value))?)?;
            let record = RowRecord::decode(&bytes)?;
            let places = record.outputs.iter().map(|it| &it.place);
            for place in places.filter(|_| record.tenancy.is_some_and(|it| it.tenant == tenant)) {
                if let Some(target) = rules.target(place.definition).filter(|it| it.is_by_tenant) {
                    self.touch_for_move(tenant, [&target.prefix, place.parameters.as_str()].concat());
                }
            }
            seen += 1;
        }
        self.moves.all.entry(tenant).and_modify(|it| it.unhidden = rest);
        Ok(seen)
    }

    /// Touches the buckets that are named by the tenant alone. It may have rows for them that no shard has been heard for.
    fn hide_own_buckets(&mut self, rules: &Rules, tenant: TenantId) {
        let name = &self.moves.all[&tenant].name;
        let keys = [Some(home_key(name)), name.parse::<i64>().ok().map(|it| format!("[{it}]"))];
        for (_, target) in rules.definitions().filter(|(it, _)| it.is_keyed_by_tenant()) {
            keys.iter()
                .flatten()
                .for_each(|key| self.touch_for_move(tenant, [&target.prefix, &**key].concat()));
        }
    }

    /// The records that have the ops of the moving tenants' rows. `None` if there are more than `most`.
    pub fn records_of_moving_tenants(&self, most: usize) -> Result<Option<Vec<Key>>> {
        let mut records = Vec::new();
        for tenant in self.moves.all.keys() {
            let mut members = Some(tenant.members());
            while let Some(keys) = members {
                let (found, rest) = self.overlay.scan(keys, ROWS_AT_ONCE)?;
                for (_, value) in found {
                    records.push(Key::read(&mut Reader(&value))?);
                }
                if records.len() + self.moves.all.len() > most {
                    return Ok(None);
                }
                members = rest;
            }
        }
        Ok(Some(records))
    }

    pub(super) fn store_move(&mut self, tenant: TenantId) {
        let (Move { name, sets, .. }, mut bytes) =
            (&self.moves.all[&tenant], tenant.0.to_le_bytes().to_vec());
        put_bytes(&mut bytes, name.as_bytes());
        sets.iter().for_each(|&set| put_varint(&mut bytes, set.into()));
        self.overlay.put(tenant.move_key(), &bytes);
    }

    pub fn end_move(&mut self, tenant: TenantId) {
        let Some(ended) = self.moves.all.remove(&tenant) else { return };
        self.overlay.put(tenant.move_key(), &[]);
        self.moves.homes.remove(&tenant);
        ended.sets.into_iter().for_each(|set| self.leave_set(set));
    }
}

impl SourceWriter<'_> {
    /// Whether the stream may have missed changes to this definition, which a copy has yet to find.
    pub fn repairs(&self, definition: DefinitionId) -> bool {
        self.tables_as_urgent_as(CopyReason::Check).any(|(_, it)| it.readers.contains(definition))
    }

    /// Call it when a link of this definition gains or loses this result, before the link is stored.
    pub(super) fn note_link_result(&mut self, definition: DefinitionId, result: &str) -> Result {
        let is_known = self.state.homes == Some(definition);
        let is_of_homes = is_known || self.tenants.as_ref().is_some_and(|it| it.homes == definition);
        let Some((name, home)) = is_of_homes.then(|| read_home(result)).flatten() else { return Ok(()) };
        // The shards' first copies bring each tenant that has a home among them. Any other would seem to have no rows.
        if !is_known && home.is_none_or(|home| self.shard_named(&home).is_some()) {
            return Ok(());
        }
        self.note_former_home(&name)?;
        // The shards have been heard by homes that were wrong, so any of their buckets may be.
        let is_repair = self.repairs(definition);
        let (set, tenant, since) = (self.set_for_move(is_repair), self.tenant_id(&name), self.now.instant);
        let moves = &mut self.moves;
        let (opened_at, mut sets) =
            moves.all.remove(&tenant).map_or((since, Vec::new()), |it| (it.opened_at, it.sets));
        if !sets.contains(&set) {
            sets.push(set);
            let set = moves.sets.get_mut(&set).expect("it is open");
            set.tenants += 1;
            set.newcomers.push(tenant);
        }
        moves.open(tenant, name, (opened_at, since), sets);
        self.store_move(tenant);
        Ok(())
    }

    /// For `verify`, which counts a tenant's rows where they were when it began.
    fn note_former_home(&mut self, name: &str) -> Result {
        if self.intakes.iter().any(|it| it.since_verified.is_some()) {
            let (tenant, home) = (self.tenant_id(name), self.find_home(name)?);
            for id in self.intakes.ids() {
                if let Some(drift) = &mut self.intakes[id].since_verified {
                    drift.moved.entry(tenant).or_insert(matches!(home, Home::At(it) if it == id));
                }
            }
        }
        Ok(())
    }
}
