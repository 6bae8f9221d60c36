//! A deploy fixes how `*` makes the ids of a table's rows.
//!
//! Apps keep ids in other rows and in queued uploads, so no migration may change one. A config has an [`IdRule`] for each name under
//! which it leaves ids to `*`, and keeps that through renames, rollbacks and upgrades. The readers of a table that stops fitting its
//! rule are held, until it fits again or a deploy names an id.
//!
//! | File | Says |
//! | --- | --- |
//! | `choice` | Which rule a table has |
//! | `memory` | How rules are stored with their configs |
//! | `renames` | How a rule follows its columns to their new names |
//! | `clashes` | Where ids that are made of keys would not tell several tables' rows apart |
//! | `earlier` | Which tables release 0.5.0 may have left with other ids or subkeys |

mod choice;
mod clashes;
mod earlier;
mod memory;
mod renames;

use std::collections::BTreeMap;

use bucketsync_row_index::TableId;
use bucketsync_rules::{Plan, SyncedQuery};
use bucketsync_source_api::{Table, TableName};
use itertools::Itertools;

use self::choice::Chooser;
pub use self::clashes::findings;
pub use self::memory::{IdMemory, IdRules};
pub use self::renames::{trace_key, trace_table};
use super::served::hash_of;
use crate::api::sources::SourceId;
use crate::rows::outputs::Target;
use crate::rows::rules::Rules;
use crate::schema::tables::Tables;
use crate::state::{SourceState, State};
use crate::table::{CopyReason, Evolution, IdRule, SyncedTable, has_column};

/// What the other sources know of the rules.
#[derive(Default)]
pub struct ShardsRules {
    /// Those of the tables of the sources that share a tag with this one. Each says whether its source is listed earlier, and so prevails.
    of_tables: BTreeMap<TableName, (IdRule, bool)>,
    /// Those by which tablets know any source's rows, since a deploy may move a table from one to another.
    served: Vec<IdRules>,
}

/// What is known of the rules outside of one source's state.
pub struct Known<'a> {
    /// From the source's record, until the active config has been reviewed.
    pub recorded: &'a IdRules,
    /// Whether tablets have their rows by a later config than the active one.
    pub is_config_lost: bool,
    pub shards: &'a ShardsRules,
}

/// A definition that cannot give a table's rows their ids.
pub struct Misfit<'r> {
    pub table: TableId,
    pub reader: &'r Target,
    /// The cause and the fix.
    pub why: String,
}

#[derive(Default)]
pub struct Verdict<'r> {
    pub misfits: Vec<Misfit<'r>>,
    /// The tables that are read otherwise than before.
    pub affected: Vec<TableId>,
    /// For `status`: the tables that have gained an `id` which tablets do not get.
    pub problems: Vec<String>,
}

/// A query that leaves its ids to `*`.
struct Reader<'r> {
    plan: &'r Plan,
    target: &'r Target,
    query: SyncedQuery<'r>,
}

/// One review of the tables, which begins before they are described again.
pub struct IdReview<'r> {
    rules: &'r Rules,
    /// The active config's come first, and then the pending one's.
    queries: Vec<Reader<'r>>,
    /// The last description of each table that has ids of its key.
    before: BTreeMap<TableId, Table>,
}

impl<'r> IdReview<'r> {
    fn of(rules: &'r Rules) -> Self {
        let queries = rules.definitions_with_plans().flat_map(|(plan, definition, target)| {
            definition.synced_queries().map(move |query| Reader { plan, target, query })
        });
        Self {
            rules,
            queries: queries.filter(|it| it.query.leaves_id_to_star).collect(),
            before: BTreeMap::new(),
        }
    }

    /// A table that an earlier release has served gets the rule that its rows have.
    pub fn begin(tables: &mut Tables, rules: &'r Rules) -> Self {
        let mut review = Self::of(rules);
        for (id, SyncedTable { description, evolution, has_checked_ids, .. }) in tables.with_parked_mut() {
            let Some(table) = description else { continue };
            if !*has_checked_ids && evolution.id_rules.is_empty() {
                let names = review.readers(table).map(|(name, _)| name).unique();
                evolution.id_rules =
                    names.filter_map(|it| Some((it.clone(), unpinned(table, it, evolution)?))).collect();
            }
            if evolution.id_rules.iter().any(|it| !it.1.is_column()) && evolution.lineage.is_none() {
                review.before.insert(id, table.0.clone());
            }
        }
        review
    }

    /// Call it once the tables have their new descriptions, their columns' former names and the limits of their masks.
    pub fn finish(self, tables: &mut Tables, memory: &mut IdMemory, known: &Known) -> Verdict<'r> {
        let mut verdict = Verdict::default();
        for (id, tracked) in tables.iter_mut() {
            if self.before.get(&id).is_some_and(|before| renames::follow(before, tracked)) {
                verdict.affected.push(id);
            }
        }
        let choice = Chooser::new(&self, known, memory).choose(tables);
        for (id, tracked) in tables.iter_mut() {
            let Some(table) = &tracked.description else { continue };
            let names = self.readers(table).map(|(name, _)| name).unique();
            let wanted =
                Vec::from_iter(names.filter_map(|it| Some((it.clone(), choice.of(table, it)?.clone()))));
            let ids_under = |evolution: &Evolution, name| {
                evolution.id_rule(name).cloned().or_else(|| unpinned(table, name, evolution))
            };
            let renamed = wanted
                .iter()
                .filter(|(name, rule)| ids_under(&tracked.evolution, name).as_ref() != Some(rule));
            if let Some(is_served) = renamed.map(|(name, _)| self.is_served(name)).max() {
                if is_served && !tracked.has_checked_ids {
                    tracing::warn!(table = %tracked.name, "its rows get new ids, since another table could give the same ones");
                }
                let urgency = if is_served { CopyReason::Repair } else { CopyReason::Extend };
                tracked.require(urgency, "`*` makes its ids of other columns");
                verdict.affected.push(id);
            }
            tracked.evolution.id_rules = wanted;
            self.judge(id, tracked, &mut verdict);
        }
        let described =
            Vec::from_iter(tables.iter().filter_map(|(&id, it)| Some((id, it.description.as_ref()?))));
        for readers in self.queries.chunk_by(|a, b| std::ptr::eq(a.plan, b.plan)) {
            let read = readers.iter().cartesian_product(&described);
            let read = read.map(|(reader, &(id, table))| ((id, reader.target), &reader.query, table));
            for ((table, reader), finding) in
                clashes::among(read, |_, name| choice.by_name.get(name).cloned())
            {
                verdict.misfits.push(Misfit { table, reader, why: finding.to_string() });
            }
        }
        if let Some(active) = self.rules.active_plan().filter(|_| !known.is_config_lost) {
            let read =
                starred(active).map(|it| it.table).unique_by(|it| (&it.schema, &it.table)).map(|read| {
                    (
                        read,
                        choice.by_name.iter().filter(|(it, _)| read.matches(&it.schema, &it.name)).collect(),
                    )
                });
            memory.note(active.text(), &read.collect_vec(), &choice.odd_members);
        }
        verdict.affected.extend(earlier::check(tables, self.rules));
        verdict.problems = verdict.problems.into_iter().unique().collect();
        verdict
    }

    /// Each query that leaves the ids of this table to `*`, after the name that it reads the table under.
    fn readers<'t>(&self, table: &'t Table) -> impl Iterator<Item = (&'t TableName, &Reader<'r>)> {
        self.queries.iter().filter_map(|it| Some((name_in(&it.query, table)?, it)))
    }

    fn reader_of(&self, name: &TableName) -> Option<&Reader<'r>> {
        self.queries.iter().find(|it| it.query.table.matches(&name.schema, &name.name))
    }

    fn is_served(&self, name: &TableName) -> bool {
        self.reader_of(name).is_some_and(|it| it.target.is_active)
    }

    fn judge(&self, id: TableId, tracked: &SyncedTable, verdict: &mut Verdict<'r>) {
        let (Some(table), evolution) = (&tracked.description, &tracked.evolution) else { return };
        for (name, &Reader { target: reader, ref query, .. }) in self.readers(table) {
            let Some(rule) = evolution.id_rule(name) else { continue };
            let (line, columns) = (query.table.place.line, rule.0.join(", "));
            let fix = select_an_id(table, name);
            if rule.fits(table, name) || rule.is_column() && has_renamed_id(evolution) {
                if reader.is_active && !rule.is_column() && has_column(table, name, "id") {
                    verdict.problems.push(format!(
                        "line {line}: {name} has gained a column id, which `*` leaves out, since tablets know its rows by ({columns}). \
                         Fix: once every row has an id and no upload is queued, {fix}"
                    ));
                }
                continue;
            }
            let why = match rule.is_column() {
                true => format!("{} has lost its column id, by which tablets know its rows", tracked.name),
                false => format!(
                    "tablets know the rows of {name} by ({columns}), which is not the key of {}",
                    tracked.name
                ),
            };
            verdict.misfits.push(Misfit {
                table: id,
                reader,
                why: format!("line {line}: {why}. Fix: undo the migration. Or, once no upload is queued, {fix}, which gives the rows other ids"),
            });
        }
        let is_limited = !evolution.star_limits.is_empty() && !evolution.id_rules.is_empty();
        for (reader, bound) in
            is_limited.then(|| self.rules.bind_each(table, evolution)).into_iter().flatten()
        {
            if bound.has_masked_id() {
                let why = format!(
                    "beside a mask, `*` leaves out a column that the ids of {} are made of. Fix: deploy a sync config that selects an `id`",
                    tracked.root()
                );
                verdict.misfits.push(Misfit { table: id, reader, why });
            }
        }
    }
}

/// The rules by which tablets know rows.
pub(super) fn served_rules(tables: &Tables, rules: &Rules) -> IdRules {
    let review = IdReview::of(rules);
    let all = tables.with_parked().flat_map(|(_, it)| it.evolution.id_rules.iter().map(move |pin| (it, pin)));
    let mut entries = Vec::new();
    for (name, members) in all.filter(|(_, it)| review.is_served(&it.0)).into_group_map_by(|(_, it)| &it.0) {
        let usual = &members[0].1.1;
        entries.push((hash_of(&[&name.schema, &name.name]), usual));
        let odd = members.iter().filter(|(_, it)| it.1 != *usual);
        entries.extend(odd.map(|(table, it)| (memory::member_hash(name, &table.name), &it.1)));
    }
    entries.into_iter().sorted().collect()
}

fn starred(plan: &Plan) -> impl Iterator<Item = SyncedQuery<'_>> {
    plan.definitions().iter().flat_map(|it| it.synced_queries()).filter(|it| it.leaves_id_to_star)
}

pub fn rules_of_shards(state: &State, own: SourceId) -> ShardsRules {
    let mut found = ShardsRules::default();
    for SourceState { schema, .. } in state.sources.ids().filter(|it| *it != own).map(|it| &state.sources[it])
    {
        let recorded = Some(&schema.served_before.id_rules).filter(|it| !it.is_empty());
        let stored = || schema.ids_of_configs.of(&state.configs.active.as_ref()?.config);
        found.served.extend(recorded.or_else(stored).cloned());
    }
    let is_shard =
        |id: &SourceId| *id != own && !state.sources[*id].tags.is_disjoint(&state.sources[own].tags);
    for id in state.sources.ids().filter(is_shard) {
        for (name, rule) in state.sources[id].tables.with_parked().flat_map(|(_, it)| &it.evolution.id_rules)
        {
            found.of_tables.entry(name.clone()).or_insert_with(|| (rule.clone(), id < own));
        }
    }
    found
}

/// The name under which a query reads a table that has columns.
fn name_in<'t>(query: &SyncedQuery, table: &'t Table) -> Option<&'t TableName> {
    table.names().find(|it| !table.has_documents && query.table.matches(&it.schema, &it.name))
}

/// What the rules make of a table that has no rule yet.
fn unpinned(table: &Table, name: &TableName, evolution: &Evolution) -> Option<IdRule> {
    if has_renamed_id(evolution) { Some(IdRule::column()) } else { IdRule::first_for(table, name) }
}

/// Then [`renames`](super::renames) follows that column, or holds its readers.
fn has_renamed_id(evolution: &Evolution) -> bool {
    evolution.renames.iter().any(|it| it.from == "id")
}

fn select_an_id(table: &Table, name: &TableName) -> String {
    let quoted = |it: &String| format!("\"{}\"", it.replace('"', "\"\""));
    match IdRule::first_for(table, name) {
        Some(rule) if rule.is_column() => "deploy `SELECT *, id` in place of `SELECT *`".into(),
        Some(rule) => format!("deploy `SELECT *, {} AS id`", rule.0.iter().map(quoted).join(" || '.' || ")),
        None => "deploy a sync config that selects a unique value `AS id`".into(),
    }
}
