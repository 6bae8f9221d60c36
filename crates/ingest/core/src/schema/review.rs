//! Brings the state in line with a description of the publication.
//!
//! Nobody gains or loses a row because a name stopped resolving. A definition is held while a column that decides
//! its rows is missing, and while a table that it had rows of lives on out of our reach. A table that is dropped takes its rows
//! with it, so they are removed.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_postgres_api::{ObjectId, Position, Publication, Table, TableName};
use bucketsync_row_index::TableId;
use itertools::Itertools;

use super::drift::{self, Comparison, Upkeep};
use super::names::{Subject, Unresolved, unresolved};
use super::served::followed_names;
use super::state::{SchemaState, UnresolvedDefinition};
use super::successors::SeenRenames;
use super::{faults, masks, partition_names, renames, transient};
use crate::identity::Database;
use crate::index::record::DefinitionId;
use crate::rows::rules::Rules;
use crate::schema::tables::Tables;
use crate::stop::Result;
use crate::table::{Changeover, CopyReason, Evolution, NewLabels, OlderWriters, SyncedTable};

const MISSING_TABLES_NAMED: usize = 100;

pub struct Review<'a> {
    pub rules: &'a Rules,
    pub publication: &'a Publication,
    pub database: Database,
    /// The session's last description.
    pub earlier: Option<&'a Publication>,
    /// Whether probes have shown that no table has come and gone since then.
    pub is_continuous: bool,
    pub older_writers: &'a OlderWriters,
    /// How far the stream has been applied.
    pub position: Position,
    /// Whether the stream has announced this relation, as it does only before the first write to it.
    pub is_announced: &'a dyn Fn(ObjectId) -> bool,
}

#[derive(Default)]
pub struct Outcome {
    /// Tables whose description has changed at all.
    changed: Vec<TableId>,
    /// The changed tables whose copy, if one is under way, must start again.
    pub outdated: Vec<TableId>,
    /// The changed tables that have a new partition.
    pub grown: Vec<TableId>,
    /// One message for each table that the active config reads and that is missing or not wholly published, and for
    /// each column that it passes through and that has gone or been renamed.
    pub missing_tables: Vec<String>,
}

impl Review<'_> {
    pub fn apply(&self, state: &mut SchemaState, tables: &mut Tables) -> Result<Outcome> {
        let rules = self.rules;
        state.masks.upgrade(tables, rules, self.database);
        state.transient_hold = transient::hold(
            state.transient_hold.as_ref(),
            tables,
            rules,
            self.earlier.filter(|_| self.is_continuous),
            self.publication,
        )
        .filter(|it| self.position < it.until);
        let names = rules.active_plan().map(|plan| unresolved(plan, self.publication)).unwrap_or_default();
        let held = self.definitions_to_hold(state, tables, &names);
        let were_held = std::mem::replace(&mut state.unresolved, held);
        let mut outcome = Outcome { missing_tables: missing_tables(&names), ..Outcome::default() };

        let wanted =
            self.publication.tables.iter().filter(|table| rules.readers(table.names()).next().is_some());
        let mut wanted: BTreeMap<_, _> = wanted.map(|table| (&table.name, table)).collect();
        let renamed = partition_names::follow(tables, &wanted, rules);
        outcome.changed.extend(&renamed);
        outcome.outdated.extend(renamed);
        let (departed, pasts): (Vec<_>, Vec<_>) = departed_tables(tables, &wanted).unzip();
        self.park_tables(state, tables, &wanted, &mut outcome);
        for (id, tracked) in tables.iter_mut() {
            self.advance(tracked);
            if tracked.evolution.take_lagging_columns() {
                tracked.require(rules.urgency_of_fault(tracked), "a column was added or dropped");
                outcome.changed.push(id);
            }
            let now = wanted.remove(&tracked.name);
            if now != tracked.description.as_ref() {
                let rerouted = now.map_or_else(Vec::new, |now| self.note_changeover(tracked, now));
                outcome.changed.push(id);
                let heaps = |table: Option<&Table>| table.map(|it| it.heaps.len());
                outcome.grown.extend((heaps(now) > heaps(tracked.description.as_ref())).then_some(id));
                outcome.outdated.extend(self.redescribe(state, tracked, now).then_some(id));
                if !rerouted.is_empty() {
                    tracked.require_heaps(
                        rules.urgency_of_fault(tracked),
                        "a partition was attached",
                        rerouted,
                    );
                }
            }
            tracked.evolution.lineage = None;
        }
        for (name, description) in wanted {
            let id = tables.track(name.clone(), Some(description.clone()), rules)?;
            tables.edit(id).changeover = Some(self.first_changeover(description));
            // A table that has another name brings the former names of its columns with it.
            if let Some(nth) = departed.iter().position(|then| then.oid == description.oid) {
                let mut past = pasts[nth].clone();
                past.note_renames(&departed[nth], description);
                tables.edit(id).evolution.renames = past.renames;
            }
            outcome.changed.push(id);
        }
        self.limit_stars(state, tables, &mut outcome);
        self.follow_columns(state, tables, &names, &were_held, &mut outcome);
        self.hold_faulty_definitions(state, tables, &mut outcome);
        self.end_changeovers(state, tables);
        state.seen_renames = Some(SeenRenames::of(self.publication));
        for (_, tracked) in tables.iter_mut() {
            self.note_readers(tracked);
            self.note_empty_partitions(tracked);
        }
        if !outcome.changed.is_empty() {
            tables.outdate_layouts();
        }
        Ok(outcome)
    }

    fn limit_stars(&self, state: &mut SchemaState, tables: &mut Tables, outcome: &mut Outcome) {
        let affected = state.masks.review(tables, self.rules, self.publication, self.database);
        outcome.changed.extend(&affected);
        outcome.outdated.extend(affected);
        outcome.missing_tables.extend(masks::problems(tables, self.rules));
    }

    /// Deals with the columns that queries can do without.
    fn follow_columns(
        &self,
        state: &mut SchemaState,
        tables: &mut Tables,
        names: &[Unresolved],
        were_held: &BTreeMap<DefinitionId, UnresolvedDefinition>,
        outcome: &mut Outcome,
    ) {
        if self.rules.active_plan().is_some() {
            state.abandoned_renames.clear();
        }
        let mut affected = renames::review(tables, self.rules, &outcome.changed, &state.abandoned_renames);
        for (id, why) in renames::without_id(tables, self.rules) {
            state.hold(id, why);
        }
        let is_released = |id| were_held.contains_key(&id) && !state.unresolved.contains_key(&id);
        let mut lacking = BTreeMap::new();
        for Unresolved { definition, subject, .. } in names {
            if let (Subject::Output(table), Some(target)) = (subject, self.rules.active_target(*definition)) {
                *lacking.entry(table).or_insert(false) |= is_released(target.id);
            }
        }
        // Earlier releases held a definition for any missing column, and did not keep its rows up.
        for (id, table) in tables.iter_mut().filter(|(_, it)| lacking.get(&it.name) == Some(&true)) {
            table.require(CopyReason::Repair, "its readers were held while it lacked a column");
            affected.push(id);
        }
        outcome.changed.extend(&affected);
        outcome.outdated.extend(affected);
        outcome
            .missing_tables
            .extend(renames::problems(tables, self.rules, |it| lacking.contains_key(&it.name)));
    }

    fn hold_faulty_definitions(&self, state: &mut SchemaState, tables: &mut Tables, outcome: &mut Outcome) {
        let faults::Verdict { held, affected } = faults::review(tables, self.rules, self.publication);
        held.into_iter().for_each(|(id, why)| state.hold(id, why));
        outcome.changed.extend(&affected);
        outcome.outdated.extend(affected);
    }

    /// A writer that is still open will commit above this description, and may have used a label's old name.
    fn advance(&self, tracked: &mut SyncedTable) {
        let as_of = self.publication.as_of;
        let labels = tracked.evolution.new_labels.clone().filter(|_| tracked.changeover.is_some());
        tracked.evolution.advance(self.position, as_of);
        if let Some(labels) = labels {
            tracked.evolution.new_labels = Some(NewLabels { before: as_of, ..labels });
        }
    }

    fn first_changeover(&self, table: &Table) -> Changeover {
        Changeover::of_new_table(table, self.older_writers, self.earlier, self.publication)
    }

    /// Returns the partitions whose changes the stream may leave out until it has started again.
    fn note_changeover(&self, tracked: &mut SyncedTable, now: &Table) -> Vec<ObjectId> {
        let then = tracked.description.as_ref().filter(|then| then.oid == now.oid);
        let rerouted = self.rerouted_heaps(then, now);
        let changeover = match then {
            Some(then) => Changeover::between(then, now, self.older_writers, self.publication),
            None => Some(self.first_changeover(now)),
        };
        let restart =
            (!rerouted.is_empty()).then(|| Changeover { restarts_stream: true, ..Changeover::default() });
        for changeover in changeover.into_iter().chain(restart) {
            tracked.changeover.get_or_insert_default().merge(changeover);
        }
        rerouted
    }

    /// Any new partition may have been written before it was attached, even by the transaction that created it.
    fn rerouted_heaps(&self, then: Option<&Table>, now: &Table) -> Vec<ObjectId> {
        if !self.publication.stale_routes.after_attach || !now.is_in_partition_tree() {
            return Vec::new();
        }
        let earlier =
            then.iter().filter(|then| then.membership == now.membership).flat_map(|then| &then.heaps);
        let earlier: BTreeSet<_> = earlier.map(|heap| (heap.oid, &heap.attachment)).collect();
        let attached = now.heaps.iter().filter(|it| !earlier.contains(&(it.oid, &it.attachment)));
        attached.map(|heap| heap.oid).collect()
    }

    /// A new stream decodes the last transaction again, so it starts only after one that is later than the writers.
    fn end_changeovers(&self, state: &mut SchemaState, tables: &mut Tables) {
        let as_of = self.publication.as_of;
        // After a failover, the description may be at a lower position.
        state.restart_stream_at = state.restart_stream_at.map(|at| at.min(as_of));
        for (_, tracked) in tables.iter_mut() {
            if tracked
                .changeover
                .take_if(|it| it.is_over(self.publication))
                .is_some_and(|it| it.restarts_stream)
            {
                state.restart_stream_at = Some(as_of);
            }
        }
    }

    fn definitions_to_hold(
        &self,
        state: &SchemaState,
        tables: &Tables,
        names: &[Unresolved],
    ) -> BTreeMap<DefinitionId, UnresolvedDefinition> {
        let mut held = BTreeMap::new();
        let followed = if names.is_empty() { BTreeMap::new() } else { followed_names(tables) };
        let may_be_succeeded = !names.is_empty() && self.has_renamed_a_stranger(state, tables);
        for Unresolved { definition, subject, finding } in names {
            let Some(target) = self.rules.active_target(*definition) else { continue };
            let was_lost = |name| {
                state.unresolved.get(&target.id).is_some_and(|it| it.tables.contains(name))
                    || state.served_before.was_lost(name)
            };
            let relations =
                |name| followed.get(name).copied().into_iter().chain(state.served_before.relations(name));
            let lives_on = |name| {
                relations(name).any(|oid| may_be_succeeded || self.publication.existing.contains(&oid))
            };
            let lost = match subject {
                Subject::Column | Subject::Output(_) => Vec::new(),
                Subject::Table(name) => Vec::from_iter((was_lost(name) || lives_on(name)).then_some(name)),
                Subject::Unpublished(names) => {
                    names.iter().filter(|name| was_lost(name) || relations(name).next().is_some()).collect()
                }
            };
            // A denial must not take rows that are out of reach for absent.
            let denies = self.rules.active_plan().is_some_and(|it| it.definitions()[*definition].denies());
            if *subject == Subject::Column || denies || !lost.is_empty() {
                let first = || UnresolvedDefinition { why: finding.to_string(), tables: BTreeSet::new() };
                held.entry(target.id).or_insert_with(first).tables.extend(lost.into_iter().cloned());
            }
        }
        held
    }

    /// Whether a table that no query read or reads has a new name, and so [may have had](super::successors) any other.
    fn has_renamed_a_stranger(&self, state: &SchemaState, tables: &Tables) -> bool {
        let followed = tables.with_parked().flat_map(|(_, it)| &it.description);
        let heaps = |table: &Table| table.heaps.iter().map(|it| it.oid).chain([table.oid]).collect_vec();
        let known: BTreeSet<_> = followed.chain(&self.publication.tables).flat_map(heaps).collect();
        state
            .seen_renames
            .iter()
            .chain(state.served_before.seen_renames.iter().filter(|_| !state.served_before.is_within(tables)))
            .flat_map(|seen| seen.later(self.publication))
            .any(|oid| !known.contains(&oid))
    }

    /// The rows of a table that has left stay as they are while all its readers are held. If it comes back, tablets
    /// are then sent only what differs.
    fn park_tables(
        &self,
        state: &SchemaState,
        tables: &mut Tables,
        wanted: &BTreeMap<&TableName, &Table>,
        outcome: &mut Outcome,
    ) {
        let is_active = |id: &&DefinitionId| self.rules.target(**id).is_some_and(|target| target.is_active);
        let is_parked = |table: &SyncedTable| {
            let mut readers = table.readers.iter().flatten().filter(is_active).peekable();
            !wanted.contains_key(&table.name)
                && readers.peek().is_some()
                && readers.all(|id| state.unresolved.contains_key(id))
        };
        for id in tables.unpark(|table| !is_parked(table)) {
            let table = tables.edit(id);
            table.changeover = wanted.get(&table.name).map(|now| self.first_changeover(now));
            outcome.changed.push(id);
        }
        let parked = tables.park(is_parked);
        outcome.changed.extend(&parked);
        outcome.outdated.extend(parked);
    }

    /// Returns whether a copy that is under way must start again.
    fn redescribe(&self, state: &mut SchemaState, tracked: &mut SyncedTable, now: Option<&Table>) -> bool {
        let urgency = self.rules.urgency_of_fault(tracked);
        let then = std::mem::replace(&mut tracked.description, now.cloned());
        let judged = match (then, now) {
            (Some(mut then), Some(now)) => {
                drift::upgrade(&mut then, now);
                let Publication { as_of, empty_heaps, .. } = self.publication;
                Comparison { rules: self.rules, then: &then, now, as_of: *as_of, empty_heaps }
                    .judge(&mut tracked.evolution)
            }
            (None, Some(_)) => Err("it is new to the publication"),
            (_, None) => Err("it was dropped or renamed, or is no longer published"),
        };
        let urgency = urgency.max(self.rules.urgency_of_fault(tracked));
        match judged {
            Ok(Upkeep { check, extends_pending, attached, outdates_copy, may_have_differed }) => {
                if may_have_differed && self.position < self.publication.as_of {
                    let readers = self.rules.readers(tracked.names()).map(|reader| reader.id);
                    state.hold_until(self.publication.as_of, readers);
                }
                if extends_pending {
                    tracked.require(CopyReason::Extend, "a column was added");
                }
                if let Some(reason) = check {
                    tracked.require(CopyReason::Check, reason);
                }
                if !attached.is_empty() {
                    tracked.require_heaps(urgency, "a partition was attached", attached);
                }
                outdates_copy || extends_pending || check.is_some()
            }
            Err(drift) => {
                tracked.require(urgency, drift);
                true
            }
        }
    }

    fn note_readers(&self, tracked: &mut SyncedTable) {
        let mut readers: BTreeSet<_> = self.rules.readers(tracked.names()).map(|reader| reader.id).collect();
        if tracked.urgency().is_some() {
            match &tracked.readers {
                Some(earlier) => readers.extend(earlier),
                None => readers.extend(self.rules.targets().map(|target| target.id)),
            }
        }
        tracked.readers = Some(readers);
    }

    /// A partition stays empty for as long as the stream does not announce it, unless the stream has had a gap.
    fn note_empty_partitions(&self, tracked: &mut SyncedTable) {
        let was_empty = std::mem::take(&mut tracked.evolution.empty_partitions);
        let is_empty = |oid: &ObjectId| {
            let is_still_empty = was_empty.contains(oid) && tracked.urgency() < Some(CopyReason::Check);
            (is_still_empty || self.publication.empty_heaps.contains(oid)) && !(self.is_announced)(*oid)
        };
        let heaps = tracked.description.iter().flat_map(|table| &table.heaps);
        tracked.evolution.empty_partitions = heaps.map(|heap| heap.oid).filter(is_empty).collect();
    }
}

/// What was known of the tables that are not sure to go on under the same name, with the same columns by number.
fn departed_tables(
    tables: &Tables,
    wanted: &BTreeMap<&TableName, &Table>,
) -> impl Iterator<Item = (Table, Evolution)> {
    tables.with_parked().filter_map(|(_, SyncedTable { description, evolution, .. })| {
        let then = description.as_ref()?;
        let is_same = |now: &&Table| now.oid == then.oid && !evolution.may_be_renumbered(then, now);
        (!wanted.get(&then.name).is_some_and(is_same)).then(|| (then.clone(), evolution.clone()))
    })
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
