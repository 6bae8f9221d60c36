//! A deploy fixes how `*` makes the ids of a table's rows.
//!
//! Apps keep ids in other rows and in queued uploads, so no migration may change one. While a served query leaves its ids to `*`, its
//! table keeps its [`IdRule`], and all the tables that are read under one name have the same. The readers of one that stops fitting its
//! rule are held, until it fits again or a deploy names an id.
//!
//! | File | Says |
//! | --- | --- |
//! | `clashes` | Where ids that are made of keys would not tell several tables' rows apart |
//! | `earlier` | Which tables release 0.5.0 may have left with other ids or subkeys |

mod clashes;
mod earlier;

use std::collections::BTreeMap;

use bucketsync_row_index::TableId;
use bucketsync_rules::SyncedQuery;
use bucketsync_source_api::{ObjectId, Table, TableName};
use itertools::Itertools;

pub use self::clashes::findings;
use super::ServedTables;
use crate::api::sources::SourceId;
use crate::rows::outputs::Target;
use crate::rows::rules::Rules;
use crate::schema::tables::Tables;
use crate::state::State;
use crate::table::{CopyReason, Description, Evolution, IdRule, SyncedTable, has_column};

/// The rules of the other shards' tables. Each says whether its source is listed before this one, and so prevails.
pub type ShardsRules = BTreeMap<TableName, (IdRule, bool)>;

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

/// One review of the tables, which begins before they are described again.
pub struct IdReview<'r> {
    rules: &'r Rules,
    /// Those that leave their ids to `*`.
    queries: Vec<(&'r Target, SyncedQuery<'r>)>,
    /// For each table with ids of its key: what it was in the source, and the number that each column of those ids had.
    numbers: BTreeMap<TableId, (ObjectId, BTreeMap<String, i16>)>,
}

impl<'r> IdReview<'r> {
    fn of(rules: &'r Rules) -> Self {
        let queries =
            rules.definitions().flat_map(|(it, target)| it.synced_queries().map(move |it| (target, it)));
        Self {
            rules,
            queries: queries.filter(|(_, it)| it.leaves_id_to_star).collect(),
            numbers: BTreeMap::new(),
        }
    }

    /// A table that an earlier release has served gets the rule that its rows have.
    pub fn begin(tables: &mut Tables, rules: &'r Rules) -> Self {
        let mut review = Self::of(rules);
        for (id, SyncedTable { description, evolution, has_checked_ids, .. }) in tables.with_parked_mut() {
            let Some(table) = description else { continue };
            if !*has_checked_ids && evolution.id_rules.is_empty() {
                let names = review.readers(table).map(|(name, ..)| name).unique();
                evolution.id_rules =
                    names.filter_map(|it| Some((it.clone(), unpinned(table, it, evolution)?))).collect();
            }
            let columns = evolution.id_rules.iter().filter(|it| !it.1.is_column()).flat_map(|it| &it.1.0);
            let numbers =
                BTreeMap::from_iter(columns.filter_map(|it| Some((it.clone(), table.number_of(it)?))));
            if !numbers.is_empty() && evolution.lineage.is_none() {
                review.numbers.insert(id, (table.id, numbers));
            }
        }
        review
    }

    /// Call it once the tables have their new descriptions, their columns' former names and the limits of their masks.
    pub fn finish(self, tables: &mut Tables, recorded: &ServedTables, shards: &ShardsRules) -> Verdict<'r> {
        let mut verdict = Verdict::default();
        for (id, tracked) in tables.iter_mut() {
            if self.follow_renames(id, tracked) {
                verdict.affected.push(id);
            }
        }
        let agreed = self.agree(tables, recorded, shards);
        for (id, tracked) in tables.iter_mut() {
            let Some(table) = &tracked.description else { continue };
            let names = self.readers(table).map(|(name, ..)| name).unique();
            let wanted = Vec::from_iter(names.filter_map(|it| Some((it.clone(), agreed.get(it)?.clone()))));
            let ids_under = |evolution: &Evolution, name| {
                evolution.id_rule(name).cloned().or_else(|| unpinned(table, name, evolution))
            };
            let renamed = wanted
                .iter()
                .filter(|(name, rule)| ids_under(&tracked.evolution, name).as_ref() != Some(rule));
            if let Some(is_served) = renamed.map(|(name, _)| self.is_served(name)).max() {
                let urgency = if is_served { CopyReason::Repair } else { CopyReason::Extend };
                tracked.require(urgency, "`*` makes its ids of other columns");
                verdict.affected.push(id);
            }
            tracked.evolution.id_rules = wanted;
            self.judge(id, tracked, &mut verdict);
        }
        let described =
            Vec::from_iter(tables.iter().filter_map(|(&id, it)| Some((id, it.description.as_ref()?))));
        for (reader, query) in &self.queries {
            let rule = |_: &Table, name: &TableName| agreed.get(name).cloned();
            for (table, finding) in clashes::of_query(query, described.iter().copied(), rule) {
                verdict.misfits.push(Misfit { table, reader, why: finding.to_string() });
            }
        }
        verdict.affected.extend(earlier::check(tables, self.rules));
        verdict.problems = verdict.problems.into_iter().unique().collect();
        verdict
    }

    /// Each query that leaves the ids of this table to `*`, after the name that it reads the table under.
    fn readers<'t>(
        &self,
        table: &'t Table,
    ) -> impl Iterator<Item = (&'t TableName, &'r Target, &SyncedQuery<'r>)> {
        self.queries.iter().filter_map(|(target, query)| Some((name_in(query, table)?, *target, query)))
    }

    fn is_served(&self, name: &TableName) -> bool {
        self.queries.iter().any(|(target, it)| target.is_active && it.table.matches(&name.schema, &name.name))
    }

    /// A column of the key keeps its place in the ids under a new name. Returns whether one has got a new name.
    fn follow_renames(&self, id: TableId, tracked: &mut SyncedTable) -> bool {
        let Some(((was, numbers), table)) = self.numbers.get(&id).zip(tracked.description.as_ref()) else {
            return false;
        };
        let present = |name: &String| {
            // Where a number is only a place, a column that still has its name has merely moved.
            let is_known = table.has_shifting_numbers && table.number_of(name).is_some() || table.id != *was;
            let now = table.columns.iter().find(|it| !is_known && numbers.get(name) == Some(&it.number));
            now.map_or(name, |it| &it.name).clone()
        };
        let mut has_changed = false;
        for (name, rule) in tracked.evolution.id_rules.iter_mut().filter(|it| !it.1.is_column()) {
            let followed = IdRule(rule.0.iter().map(present).collect());
            let is_replaced = table.has_shifting_numbers || rule.fits(table, name);
            if followed != *rule && (followed.fits(table, name) || !is_replaced) {
                (*rule, has_changed) = (followed, true);
            }
        }
        has_changed
    }

    /// The rule of each name. One that has been served stays, and a name that has not takes what a first deploy gives it.
    fn agree(
        &self,
        tables: &Tables,
        recorded: &ServedTables,
        shards: &ShardsRules,
    ) -> BTreeMap<TableName, IdRule> {
        let described =
            tables.with_parked().filter_map(|(_, it)| Some((it.description.as_ref()?, &it.evolution)));
        let named = described.flat_map(|member| self.readers(member.0).map(move |(name, ..)| (name, member)));
        let choose = |(name, members): (&TableName, Vec<(&Description, &Evolution)>)| {
            let fits = |rule: &&IdRule| members.iter().all(|(table, _)| rule.fits(table, name));
            let ancestors = members.iter().map(|(table, _)| IdRule(table.key_of_ancestor(name).to_vec()));
            let pins = members.iter().filter(|_| self.is_served(name)).filter_map(|(_, it)| it.id_rule(name));
            // Release 0.5.0 went by each partition's own order of columns.
            let own = match pins.clone().all_equal_value() {
                Ok(rule) => Some(rule.clone()),
                Err(None) => recorded.id_rule(name).cloned(),
                Err(Some(_)) => {
                    ancestors.clone().find(|it| pins.clone().contains(it)).or(pins.clone().next().cloned())
                }
            };
            let first = || {
                let rule = members.iter().find_map(|(table, evolution)| unpinned(table, name, evolution))?;
                Some(ancestors.clone().find(|it| it.has_columns_of(&rule)).unwrap_or(rule))
            };
            let rule = match (own, shards.get(name)) {
                (Some(own), Some((theirs, true))) if theirs.has_columns_of(&own) => theirs.clone(),
                (Some(own), _) => own,
                (None, theirs) => {
                    let first = first()?;
                    let is_alike = |it: &&IdRule| self.is_served(name) || it.has_columns_of(&first);
                    theirs.map(|it| &it.0).filter(fits).filter(is_alike).cloned().unwrap_or(first)
                }
            };
            Some((name.clone(), rule))
        };
        named.into_group_map().into_iter().filter_map(choose).collect()
    }

    fn judge(&self, id: TableId, tracked: &SyncedTable, verdict: &mut Verdict<'r>) {
        let (Some(table), evolution) = (&tracked.description, &tracked.evolution) else { return };
        for (name, reader, query) in self.readers(table) {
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
                why: format!("line {line}: {why}. Fix: undo the migration, or {fix}"),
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
pub(super) fn served_rules<'t>(tables: &'t Tables, rules: &Rules) -> Vec<&'t (TableName, IdRule)> {
    let (review, all) =
        (IdReview::of(rules), tables.with_parked().flat_map(|(_, it)| &it.evolution.id_rules));
    all.filter(|(name, _)| review.is_served(name)).collect()
}

/// Those of the sources that share a tag with this one.
pub fn rules_of_shards(state: &State, own: SourceId) -> ShardsRules {
    let mut found = ShardsRules::new();
    let is_shard =
        |id: &SourceId| *id != own && !state.sources[*id].tags.is_disjoint(&state.sources[own].tags);
    for id in state.sources.ids().filter(is_shard) {
        for (name, rule) in state.sources[id].tables.with_parked().flat_map(|(_, it)| &it.evolution.id_rules)
        {
            found.entry(name.clone()).or_insert_with(|| (rule.clone(), id < own));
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
