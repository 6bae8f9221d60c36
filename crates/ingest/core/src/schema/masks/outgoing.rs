//! While a config is pending, `*` gives no new column in a query that it replaces by a stricter one.
//!
//! A mask is often deployed just before the migration that brings its column. The active config serves until the copy has ended, and
//! would send that column meanwhile. If the deploy is called off, the table is copied for the columns that were kept back.
//!
//! The columns of documents are the [fields that they have had](crate::table::FieldNames). A limit that lacked an old one would
//! take it from every row, so there is none until a copy has met them all.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_row_index::TableId;
use bucketsync_rules::{Definition, MaskKind, NewColumns, Plan};
use bucketsync_source_api::TableName;

use super::{limit_each, names, reads};
use crate::index::record::DefinitionId;
use crate::rows::rules::Rules;
use crate::schema::tables::Tables;
use crate::table::{Evolution, SyncedTable};

/// The columns that each outgoing reader has been giving, by the names of the tables, of their roots and of its wildcards. They are `None`
/// where some are unknown.
pub struct Given(BTreeMap<(DefinitionId, TableName), Option<BTreeSet<String>>>);

impl Given {
    /// Call it before the tables are described again, since the migration may have run.
    pub fn by(tables: &Tables, rules: &Rules) -> Self {
        let (outgoing, mut given) = (Outgoing::of(rules), BTreeMap::new());
        for (_, table) in tables.with_parked() {
            for reader in outgoing.readers(table) {
                let columns = match (table.evolution.outgoing_star(reader), table.description.as_deref()) {
                    (Some(limit), _) => Some(limit.clone()),
                    (None, Some(it)) if it.has_documents => {
                        table.field_names.all().map(|fields| names(it).chain(fields).collect())
                    }
                    (None, Some(it)) => Some(names(it).collect()),
                    (None, None) => continue,
                };
                for name in [table.name.clone(), table.root().clone()]
                    .into_iter()
                    .chain(outgoing.wildcards(reader, table))
                {
                    match (given.entry((reader, name)).or_insert(Some(BTreeSet::new())), &columns) {
                        (Some(all), Some(columns)) => all.extend(columns.iter().cloned()),
                        (all, _) => *all = None,
                    }
                }
            }
        }
        Self(given)
    }

    /// Gives each table its limits. Returns those that are read otherwise as a result.
    pub fn apply(&self, tables: &mut Tables, rules: &Rules) -> Vec<TableId> {
        let outgoing = Outgoing::of(rules);
        limit_each(tables, "it gained a column during a deploy", |table| {
            let description = table.description.as_deref()?;
            let limits = Vec::from_iter(outgoing.readers(table).filter_map(|reader| {
                let given = table.names().find_map(|name| self.0.get(&(reader, name.clone())));
                let mut given =
                    given.cloned().unwrap_or_else(|| self.for_new_table(reader, table, &outgoing, rules))?;
                if description.has_documents {
                    given.extend(
                        outgoing.sent_by_successors(table).into_iter().chain(["id", "_id"]).map(Into::into),
                    );
                }
                Some((reader, given))
            }));
            if limits == table.evolution.outgoing_stars {
                return None;
            }
            let (before, columns) = (table.evolution.clone(), Vec::from_iter(names(description)));
            let has_documents = description.has_documents;
            table.evolution.outgoing_stars = limits;
            let now = &table.evolution;
            let differs = |id| match has_documents {
                // An earlier leader may have kept back a field whose name it had yet to store.
                true => before.outgoing_star(id).is_some_and(|it| Some(it) != now.outgoing_star(id)),
                false => columns.iter().any(|it| before.keeps_back(id, it) != now.keeps_back(id, it)),
            };
            Some(rules.readers(table.names()).filter(|it| differs(it.id)).collect())
        })
    }

    /// A table that is new to a reader may have been created in its migrated shape. It gives what the others under its wildcard do. With
    /// none, as on a new shard, it gives its key and what the pending config sends as it is. It gives no name that the pending config masks.
    fn for_new_table(
        &self,
        reader: DefinitionId,
        table: &SyncedTable,
        outgoing: &Outgoing,
        rules: &Rules,
    ) -> Option<BTreeSet<String>> {
        let description = table.description.as_deref()?;
        let relatives = outgoing.wildcards(reader, table).find_map(|it| self.0.get(&(reader, it)));
        let mut columns = relatives.cloned().unwrap_or_else(|| {
            let next = rules.bind_each(description, &Evolution::default());
            let next =
                next.filter(|(it, _)| !it.is_active && outgoing.replaced.iter().all(|old| old.0 != it.id));
            let sent =
                next.flat_map(|(_, bound)| Vec::from_iter(bound.plain_columns())).reduce(|a, b| &a & &b);
            let key = description.identity.key().into_iter().flatten().copied();
            let named = sent.into_iter().flatten().chain(key).map(|it| description.columns[it].name.clone());
            Some(named.chain(["id".into()]).collect())
        })?;
        let masks = outgoing.successors.iter().flat_map(|it| it.masks());
        masks
            .filter(|it| it.name != "id" && reads(*it, description) && it.kind != MaskKind::Cast)
            .for_each(|it| _ = columns.remove(it.name));
        Some(columns)
    }
}

/// The definitions that the pending config lacks, and those that only it has.
#[derive(Default)]
struct Outgoing<'r> {
    replaced: Vec<(DefinitionId, &'r Definition)>,
    successors: Vec<&'r Definition>,
}

impl<'r> Outgoing<'r> {
    fn of(rules: &'r Rules) -> Self {
        let Some((active, pending)) = rules.active_plan().zip(rules.pending_plan()) else {
            return Self::default();
        };
        let fingerprints =
            |plan: &Plan| BTreeSet::from_iter(plan.definitions().iter().map(|it| it.fingerprint));
        let (served, next) = (fingerprints(active), fingerprints(pending));
        let all = rules.definitions().map(|(definition, target)| (target.id, definition));
        Self {
            replaced: all.filter(|(_, it)| !next.contains(&it.fingerprint)).collect(),
            successors: pending.definitions().iter().filter(|it| !served.contains(&it.fingerprint)).collect(),
        }
    }

    /// The names that every new query on a table lists, and sends as they are.
    fn sent_by_successors(&self, table: &SyncedTable) -> BTreeSet<&'r str> {
        let all = self.successors.iter().flat_map(|it| it.listed_columns());
        let own = all.filter(|(read, _)| table.names().any(|it| read.matches(&it.schema, &it.name)));
        own.map(|it| it.1).reduce(|a, b| &a & &b).unwrap_or_default()
    }

    /// Those through which a reader gets a table.
    fn wildcards(&self, reader: DefinitionId, table: &SyncedTable) -> impl Iterator<Item = TableName> {
        let patterns = self.replaced.iter().filter(move |it| it.0 == reader).flat_map(|it| &it.1.tables);
        let matching = patterns
            .filter(|read| read.is_wildcard() && table.names().any(|it| read.matches(&it.schema, &it.name)));
        matching.map(|it| TableName { schema: it.schema.clone(), name: it.table.clone() })
    }

    /// Those that have `*` on a table, if the pending config masks it anywhere, or lists its columns in the same stream. A stream that goes
    /// over to another table may mean the same one, under the name that it is to get.
    fn readers<'a>(&'a self, table: &'a SyncedTable) -> impl Iterator<Item = DefinitionId> {
        let fates = move |definition: &'a Definition| {
            let all = definition.new_columns();
            all.filter(|(read, _)| table.names().any(|it| read.matches(&it.schema, &it.name))).map(|it| it.1)
        };
        let is_stricter = move |next: &'a Definition, replaced: &Definition| {
            fates(next).any(|it| {
                it == NewColumns::MaybeMasked || it == NewColumns::LeftOut && next.name == replaced.name
            }) || next.name == replaced.name
                && fates(next).next().is_none()
                && next.new_columns().any(|(read, fate)| {
                    fate != NewColumns::Sent
                        && replaced.tables.iter().all(|it| !it.matches(&read.schema, &read.table))
                })
        };
        let starred = self.replaced.iter().filter(move |it| fates(it.1).any(|it| it != NewColumns::LeftOut));
        starred.filter(move |it| self.successors.iter().any(|next| is_stricter(next, it.1))).map(|it| it.0)
    }
}
