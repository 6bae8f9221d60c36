//! Brings the state in line with a description of the source.
//!
//! Nobody gains or loses a row because a name stopped resolving. A definition is held while a column that decides
//! its rows has gone, and while a table that it reads lives on out of our reach. A table that is dropped takes its rows
//! with it, so they are removed.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use bucketsync_row_index::TableId;
use bucketsync_source_api::{Absence, ObjectId, TableName};
use itertools::Itertools;

use super::fits::{Needs, Shapes};
use super::ids::{IdReview, Known, Misfit, ShardsRules};
use super::names::{Subject, Unresolved, unresolved};
use super::served::followed_names;
use super::state::{SchemaState, UnresolvedDefinition};
use super::{SourceSchema, faults, masks, renames};
use crate::identity::Database;
use crate::index::record::DefinitionId;
use crate::rows::rules::Rules;
use crate::schema::tables::Tables;
use crate::stop::Result;
use crate::table::{Changeover, CopyReason, Description, Readers, Rename, SyncedTable};

const MISSING_TABLES_NAMED: usize = 100;

pub struct Review<'a> {
    pub rules: &'a Rules,
    pub schema: &'a SourceSchema,
    /// The other sources' tables, with their tags.
    pub others: &'a [bucketsync_rules::SourceTable],
    pub ids_of_shards: &'a ShardsRules,
    pub peers: &'a masks::Peers,
    /// Whether tablets have their rows by a later config than the active one.
    pub is_config_lost: bool,
    pub needs: &'a Needs,
    pub database: Database,
    pub judge: &'a dyn Judge,
}

/// What only one kind of source can tell from its descriptions. The calls come in this order.
pub trait Judge {
    /// Sees the tables as they were.
    fn begin(&self, _state: &mut SchemaState, _tables: &Tables) {}

    /// Tells whether a table that has gone may still have its rows, under a name that no query reads.
    fn survivors(&self, _state: &SchemaState, _tables: &Tables) -> Box<dyn Fn(ObjectId) -> bool + '_> {
        Box::new(|_| false)
    }

    /// Gives its new name to each table that has the same rows under that, and returns their ids.
    fn follow_names(&self, _tables: &mut Tables) -> Vec<TableId> {
        Vec::new()
    }

    /// For each table that may be new by its name, the former names that its columns bring with them.
    fn former_names(&self, _tables: &Tables) -> BTreeMap<ObjectId, Vec<Rename>> {
        BTreeMap::new()
    }

    /// What the first copy of a table has to wait for.
    fn first_changeover(&self, _table: &Description) -> Option<Changeover> {
        None
    }

    /// Sees each followed table, whether or not it has changed.
    fn advance(&self, _table: &mut SyncedTable) {}

    /// Gives a table its new description, and records any need for a copy. Returns whether one that is under way must start
    /// again.
    fn redescribe(&self, state: &mut SchemaState, table: &mut SyncedTable, now: Option<&Description>)
    -> bool;

    /// Whether another column may have had one of this column's names, unseen, since the last description.
    fn doubts(&self, _table: ObjectId, _column: &str) -> bool {
        false
    }

    /// Sees the tables as they have become.
    fn finish(&self, _state: &mut SchemaState, _tables: &mut Tables) {}
}

#[derive(Default)]
pub struct Outcome {
    /// Tables whose description has changed at all.
    changed: Vec<TableId>,
    /// The changed tables whose copy, if one is under way, must start again.
    pub outdated: Vec<TableId>,
    /// The changed tables that have a new partition.
    pub grown: Vec<TableId>,
    /// The tables that have become [unconfirmed](masks) beside a mask.
    pub unconfirmed: BTreeSet<ObjectId>,
    /// One message for each table that the active config reads and that is missing or not wholly published, and for
    /// each column that it passes through and that has gone or been renamed.
    pub missing_tables: Vec<String>,
}

impl Review<'_> {
    pub fn apply(&self, state: &mut SchemaState, tables: &mut Tables) -> Result<Outcome> {
        let known = masks::described_names(tables);
        let rules = self.rules;
        let ids = IdReview::begin(tables, rules);
        let shapes = Shapes::of(tables);
        let given = masks::outgoing::Given::by(tables, rules);
        self.judge.begin(state, tables);
        let names = rules.active_plan().map(|plan| unresolved(plan, self.schema)).unwrap_or_default();
        let held = self.definitions_to_hold(state, tables, &names);
        let were_held = std::mem::replace(&mut state.unresolved, held);
        state.containers = self.named_containers();
        self.gather_renames(state, tables);
        let mut outcome = Outcome { missing_tables: missing_tables(&names), ..Outcome::default() };

        let wanted = self.schema.tables.iter().filter(|table| rules.readers(table.names()).next().is_some());
        let mut wanted: BTreeMap<_, _> = wanted.map(|table| (&table.name, table)).collect();
        let renamed = self.judge.follow_names(tables);
        outcome.changed.extend(&renamed);
        outcome.outdated.extend(renamed);
        let mut former_names = self.judge.former_names(tables);
        self.park_tables(state, tables, &wanted, &mut outcome);
        let mut corrected = Vec::new();
        for (id, tracked) in tables.iter_mut() {
            self.judge.advance(tracked);
            let now = wanted.remove(&tracked.name);
            if now != tracked.description.as_ref() {
                outcome.changed.push(id);
                let parts = |table: Option<&Description>| table.map(|it| it.parts.len());
                outcome.grown.extend((parts(now) > parts(tracked.description.as_ref())).then_some(id));
                outcome.outdated.extend(self.judge.redescribe(state, tracked, now).then_some(id));
            }
            if tracked.evolution.lineage.take().is_some()
                && state.served_before.identities.correct(tracked, self.database)
            {
                corrected.push((tracked.root().clone(), tracked.evolution.renames.clone()));
            }
        }
        // The record has only one of each family.
        for (id, tracked) in tables.iter_mut() {
            if let Some((_, renames)) = corrected.iter().find(|(root, _)| root == tracked.root()) {
                for own in &mut tracked.evolution.renames {
                    own.is_followed &= renames.iter().any(|it| it.is_followed && it.has_names_of(own));
                }
                tracked.require(rules.urgency_of_fault(tracked), "a query's name stands for another column");
                outcome.changed.push(id);
                outcome.outdated.push(id);
            }
        }
        for (name, description) in wanted {
            let id = tables.track(name.clone(), Some(description.clone()), rules)?;
            let table = tables.edit(id);
            table.changeover = self.judge.first_changeover(description);
            table.evolution.renames = former_names
                .remove(&description.id)
                .unwrap_or_else(|| state.served_before.identities.renames_in(description, self.database));
            outcome.changed.push(id);
        }
        let fed = self.add_readers(tables);
        let changed = outcome.changed.iter().filter_map(|id| Some(tables.get(id)?.description.as_ref()?.id));
        outcome.unconfirmed =
            state.masks.to_confirm((rules, self.schema, self.database), &changed.collect(), self.peers);
        let limited = given.apply(tables, rules);
        outcome.changed.extend(&limited);
        outcome.outdated.extend(limited);
        self.limit_stars(state, tables, &known, &mut outcome);
        self.follow_columns(state, tables, &names, &were_held, &mut outcome);
        let (recorded, is_config_lost) = (&state.served_before.id_rules, self.is_config_lost);
        let known = Known { recorded, is_config_lost, shards: self.ids_of_shards };
        let ids = ids.finish(tables, &mut state.ids_of_configs, &known);
        outcome.changed.extend(&ids.affected);
        outcome.outdated.extend(ids.affected);
        outcome.missing_tables.extend(ids.problems);
        self.hold_faulty_definitions(state, tables, ids.misfits, &mut outcome);
        shapes.hold_unfitted(state, tables, rules, self.needs);
        self.judge.finish(state, tables);
        self.check_earlier_meanings(tables, &mut outcome);
        drop_former_readers(state, tables, fed);
        if !outcome.changed.is_empty() {
            tables.outdate_layouts();
        }
        Ok(outcome)
    }

    fn named_containers(&self) -> Vec<(ObjectId, TableName, Option<TableName>)> {
        let (all, named) = (&self.schema.containers, &self.rules.wanted().names);
        let present = |id| all.iter().find(|it| it.0 == id).map(|it| it.1.clone());
        let found = all.iter().rev().filter(|(_, name)| named.contains(name)).unique_by(|it| it.0);
        found.map(|(id, name)| (*id, name.clone(), present(*id).filter(|it| it != name))).collect()
    }

    /// Whether a table that queries name has nothing to follow just now: it has no partition, or is out of reach.
    fn is_dormant(&self, state: &SchemaState, root: &TableName) -> bool {
        (state.containers.iter().any(|it| it.1 == *root)
            || state.unresolved.values().any(|it| it.tables.contains(root)))
            && !self.schema.tables().any(|it| it.names().contains(root))
    }

    /// Keeps the renames that no described table will have after this review, or had before it.
    fn gather_renames(&self, state: &mut SchemaState, tables: &Tables) {
        let mut leaving = renames::by_table(tables, &[]);
        let is_replaced = |root: &TableName| {
            let mut members = self.schema.tables().filter(|it| it.names().contains(root)).peekable();
            members.peek().is_some()
                && members.all(|now| {
                    let mut known = tables.with_parked().flat_map(|(_, it)| &it.description);
                    known.all(|then| then.name != now.name && then.id != now.id)
                })
        };
        leaving.retain(|(root, _)| {
            state.containers.iter().any(|it| it.1 == *root) && self.is_dormant(state, root)
                || is_replaced(root)
        });
        let mut recorded = state.served_before.identities.renames_beyond(self.schema);
        recorded.retain(|(root, _)| tables.with_parked().all(|(_, it)| it.root() != root));
        for family in leaving.into_iter().chain(recorded) {
            if !state.abandoned_renames.contains(&family) {
                state.abandoned_renames.push(family);
            }
        }
    }

    fn limit_stars(
        &self,
        state: &mut SchemaState,
        tables: &mut Tables,
        known: &BTreeSet<TableName>,
        outcome: &mut Outcome,
    ) {
        let affected = state.masks.review(
            tables,
            self.rules,
            known,
            self.schema,
            self.database,
            (&outcome.unconfirmed, self.peers),
        );
        outcome.changed.extend(&affected);
        outcome.outdated.extend(affected);
        outcome.missing_tables.extend(masks::problems(&state.masks, tables, self.rules));
    }

    /// Deals with the columns that queries name and the tables lack.
    fn follow_columns(
        &self,
        state: &mut SchemaState,
        tables: &mut Tables,
        names: &[Unresolved],
        were_held: &BTreeMap<DefinitionId, UnresolvedDefinition>,
        outcome: &mut Outcome,
    ) {
        for (_, SyncedTable { description, evolution, .. }) in tables.iter_mut() {
            for rename in &mut evolution.renames {
                rename.is_doubted |= description.iter().any(|it| self.judge.doubts(it.id, &rename.to));
            }
        }
        let mut affected = renames::review(tables, self.rules, &outcome.changed, &state.abandoned_renames);
        if self.rules.active_plan().is_some() {
            let known = std::mem::take(&mut state.abandoned_renames).into_iter();
            state.abandoned_renames = known.filter(|(root, _)| self.is_dormant(state, root)).collect();
        }
        let followers = renames::followers(tables, self.rules);
        let by_name = LazyCell::new(|| tables.values().into_group_map_by(|it| &it.name));
        for Unresolved { definition, subject, finding } in names {
            if let (Subject::Column(table), Some(target)) = (subject, self.rules.active_target(*definition))
                && !followers.contains(&(table, target.id))
            {
                state.hold(target.id, finding.to_string(), by_name.get(table).into_iter().flatten().copied());
            }
        }
        drop(by_name);
        for table in tables.values() {
            let doubted = renames::in_doubt(table, self.rules).into_iter();
            doubted
                .chain(renames::without_id(table, self.rules))
                .for_each(|(id, why)| state.hold(id, why, [table]));
        }
        let is_released = |id| were_held.contains_key(&id) && !state.unresolved.contains_key(&id);
        let mut lacking = BTreeMap::new();
        for Unresolved { definition, subject, .. } in names {
            if let (Subject::Column(table) | Subject::Output(table), Some(target)) =
                (subject, self.rules.active_target(*definition))
            {
                *lacking.entry(table).or_insert(false) |= is_released(target.id);
            }
        }
        // Earlier releases held a definition for a missing or renamed column, and did not keep its rows up.
        for (id, table) in tables.iter_mut().filter(|(_, it)| lacking.get(&it.name) == Some(&true)) {
            table.require(CopyReason::Repair, "its readers were held while it lacked a column");
            affected.push(id);
        }
        outcome.changed.extend(&affected);
        outcome.outdated.extend(affected);
        outcome
            .missing_tables
            .extend(renames::problems(state, tables, self.rules, |it| lacking.contains_key(&it.name)));
    }

    fn hold_faulty_definitions(
        &self,
        state: &mut SchemaState,
        tables: &mut Tables,
        misfits: Vec<Misfit>,
        outcome: &mut Outcome,
    ) {
        let faults::Verdict { held, affected } =
            faults::review(tables, self.rules, self.schema, self.others, misfits);
        for (id, why, culprits) in held {
            state.hold(id, why, culprits.iter().map(|it| &tables[it]));
        }
        outcome.changed.extend(&affected);
        outcome.outdated.extend(affected);
    }

    /// Has each table compared with the source if an earlier release may have misread its values, or left the wrong query's copy
    /// of a row on top. Only a table that has been described again says enough of its types.
    fn check_earlier_meanings(&self, tables: &mut Tables, outcome: &mut Outcome) {
        let tied = LazyCell::new(|| {
            let tied = self.rules.active_plan().into_iter().flat_map(|it| it.tied_to_others());
            BTreeSet::from_iter(tied.filter_map(|it| Some(self.rules.active_target(it)?.id)))
        });
        for (id, table) in tables.iter_mut().filter(|(_, it)| !it.heeds_types || !it.follows_type_table) {
            let Some(description) = &table.description else { continue };
            let readers = Vec::from_iter(self.rules.bind_each(description, &table.evolution));
            let is_untyped = !table.heeds_types;
            let lost_subtypes =
                description.has_documents && self.rules.active_plan().is_some_and(|it| it.makes_blobs());
            // MySQL's were sent as reals from 2⁶³ on.
            let is_unsigned = |name: &str| name.starts_with("bigint") && name.contains("unsigned");
            if lost_subtypes
                || description.columns.iter().any(|it| is_unsigned(&it.type_name))
                || readers.iter().any(|it| it.1.depends_on_the_table_of_types(false))
                || is_untyped
                    && (readers.iter().any(|it| it.1.depends_on_types())
                        || self.rules.overlaps().concern(&Vec::from_iter(table.names())))
            {
                // A row that is filed now would miss the grants and the denials that still have their old keys.
                let may_differ =
                    |nth: usize| description.columns.get(nth).is_none_or(|it| it.type_name != "bigint");
                let is_rekeyed = readers.iter().any(|(target, bound)| {
                    tied.contains(&target.id)
                        && (lost_subtypes
                            || bound.depends_on_the_table_of_types(true)
                            || is_untyped && bound.has_typed_keys(may_differ))
                });
                let urgency = if is_rekeyed { CopyReason::Repair } else { CopyReason::Check };
                table.require(urgency, "an earlier release may have misread its values");
                outcome.changed.push(id);
            }
            (table.heeds_types, table.follows_type_table) = (true, true);
        }
    }

    fn definitions_to_hold(
        &self,
        state: &SchemaState,
        tables: &Tables,
        names: &[Unresolved],
    ) -> BTreeMap<DefinitionId, UnresolvedDefinition> {
        let mut held = BTreeMap::new();
        if names.is_empty() {
            return held;
        }
        let (followed, survives) = (followed_names(state, tables), self.judge.survivors(state, tables));
        let by_name = LazyCell::new(|| {
            tables.with_parked().flat_map(|(_, it)| it.names().map(move |name| (name, it))).into_group_map()
        });
        for Unresolved { definition, subject, finding } in names {
            let Some(target) = self.rules.active_target(*definition) else { continue };
            let was_lost = |name| {
                state.unresolved.get(&target.id).is_some_and(|it| it.tables.contains(name))
                    || state.served_before.was_lost(name)
            };
            let relations =
                |name| followed.get(name).copied().into_iter().chain(state.served_before.relations(name));
            let lives_on = |name| relations(name).any(&survives);
            let patterns =
                self.rules.active_plan().map_or(&[][..], |it| &it.definitions()[*definition].tables);
            let was_served = |name| was_lost(name) || relations(name).next().is_some();
            let mut why = finding.to_string();
            let lost = match subject {
                // These wait until the columns' former names are known.
                Subject::Column(_) | Subject::Output(_) => continue,
                Subject::Table(name) => {
                    let resolved = self.schema.resolved(name.clone());
                    let is_lost = match self.schema.absent.get(&resolved) {
                        Some(Absence::Dropped) => false,
                        Some(Absence::Unexplained(fix)) if was_served(name) => {
                            why = format!(
                                "{resolved} does not exist, and may have been renamed, since no drop of it was seen. Fix: {fix}"
                            );
                            true
                        }
                        _ => was_lost(name) || lives_on(name),
                    };
                    Vec::from_iter(is_lost.then_some(name))
                }
                Subject::Unpublished(names) => {
                    names.iter().filter(|it| was_served(it) || self.schema.is_needed(it, patterns)).collect()
                }
            };
            // A denial must not take rows that are out of reach for absent.
            let denies = self.rules.active_plan().is_some_and(|it| it.definitions()[*definition].denies());
            if denies || !lost.is_empty() {
                let hold = held.entry(target.id).or_insert_with(|| UnresolvedDefinition::new(why));
                if denies {
                    hold.cover(target.id, []);
                }
                for name in lost {
                    hold.cover(target.id, by_name.get(name).into_iter().flatten().copied());
                    hold.tables.insert(name.clone());
                }
            }
        }
        held
    }

    /// The rows of a table that has left stay as they are while all its readers are held. If it comes back, tablets
    /// are then sent only what differs.
    fn park_tables(
        &self,
        state: &SchemaState,
        tables: &mut Tables,
        wanted: &BTreeMap<&TableName, &Description>,
        outcome: &mut Outcome,
    ) {
        let is_active = |id: DefinitionId| self.rules.target(id).is_some_and(|target| target.is_active);
        let is_parked = |table: &SyncedTable| {
            let mut readers = table.readers.iter().filter(|(id, _)| is_active(*id)).peekable();
            !wanted.contains_key(&table.name)
                && readers.peek().is_some()
                && readers.all(|(id, pattern)| state.holds(*id, pattern))
        };
        for id in tables.unpark(|table| !is_parked(table)) {
            let table = tables.edit(id);
            table.changeover = wanted.get(&table.name).and_then(|now| self.judge.first_changeover(now));
            outcome.changed.push(id);
        }
        let parked = tables.park(is_parked);
        outcome.changed.extend(&parked);
        outcome.outdated.extend(parked);
    }

    /// Adds to each table's readers the buckets that it can feed now, and returns those.
    fn add_readers(&self, tables: &mut Tables) -> BTreeMap<TableId, Readers> {
        let add = |(id, tracked): (TableId, &mut SyncedTable)| {
            let mut fed = self.rules.buckets_fed_by(tracked);
            // A table that has left gets no new rows, so its buckets are those that are known.
            if tracked.description.is_none() {
                fed.retain(|reader| !tracked.readers.contains(reader));
            }
            tracked.readers.extend(fed.clone());
            (id, fed)
        };
        tables.iter_mut().map(add).collect()
    }
}

/// A table that needs no copy has rows only in the buckets that it feeds now, and in definitions that are not kept up.
fn drop_former_readers(state: &SchemaState, tables: &mut Tables, mut fed: BTreeMap<TableId, Readers>) {
    for (id, tracked) in tables.iter_mut().filter(|(_, it)| it.urgency().is_none()) {
        let Some(fed) = fed.remove(&id) else { continue };
        tracked.readers.retain(|reader| state.is_unresolved(reader) && fed.contains(reader));
        tracked.readers.extend(fed);
    }
}

fn missing_tables(names: &[Unresolved]) -> Vec<String> {
    let findings = names
        .iter()
        .filter(|it| matches!(it.subject, Subject::Table(_) | Subject::Unpublished(_)))
        .map(|it| &it.finding);
    let mut messages = findings.unique_by(|it| &it.problem).map(ToString::to_string).collect_vec();
    if messages.len() > MISSING_TABLES_NAMED {
        let more = messages.split_off(MISSING_TABLES_NAMED).len();
        messages.push(format!("{more} more tables are missing; `bucketsync validate` names them all"));
    }
    messages
}
