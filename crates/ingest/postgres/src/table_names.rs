//! Follows a table through a new name by its OID, as a view does.
//!
//! It is described under the name that it had, with the present one as an alias. So its rows and their records stay as they are, both
//! at the rename and at the deploy that catches up with it. Another relation that takes the former name wins.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_ingest::extension::{DefinitionId, Lineage, Rules, SeenRenames, SourceWriter};
use bucketsync_postgres_api::{
    Connection, Exclusion, NameHolder, ObjectId, Publication, Result, Table, TableName,
};
use itertools::Itertools;

use crate::unseen_names::{KnownColumns, Past, Pasts};
use crate::{described, successors};

/// The names under which relations have been read.
#[derive(Default)]
pub struct KnownNames {
    by_oid: BTreeMap<ObjectId, TableName>,
    /// By the present name, where an OID may stand for another relation by now.
    by_name: BTreeMap<TableName, TableName>,
    /// By both, where the source may have gone back.
    by_both: BTreeMap<ObjectId, (TableName, TableName)>,
    /// Those that their relations are known to have given up.
    former: BTreeSet<TableName>,
    /// What those relations were last called, which a deploy may have named since.
    last: BTreeMap<ObjectId, TableName>,
    /// Those names, and the same by the source's record.
    last_names: BTreeSet<TableName>,
    /// The definitions that have read those relations.
    readers: BTreeSet<(TableName, DefinitionId)>,
    seen: Option<SeenRenames>,
    /// What relations were last called, where only the source's record can tell.
    recorded: BTreeMap<ObjectId, TableName>,
    columns: BTreeMap<ObjectId, KnownColumns>,
    parked: BTreeSet<ObjectId>,
}

impl KnownNames {
    pub fn of(writer: &SourceWriter) -> Self {
        let state = writer.source();
        let (mut known, mut settled) = (Self::default(), BTreeSet::new());
        for (_, tracked) in state.tables.with_parked().filter(|(_, it)| it.evolution.lineage.is_none()) {
            settled.extend(tracked.description.iter().flat_map(|it| it.names()));
            known
                .columns
                .extend(described(tracked).map(|it| (it.oid, KnownColumns::of(it, &tracked.evolution))));
        }
        settled.extend(state.schema.containers.iter().map(|(_, name, _)| name));
        known.parked = state.tables.parked().filter_map(described).map(|it| it.oid).collect();
        known.seen = state.schema.seen_renames.clone();
        let recorded = &state.schema.served_before.identities;
        let database = writer.recorded().reservations.as_ref().map(|it| it.origin.database);
        for (oid, name, present) in recorded.tables.iter().filter(|(_, name, _)| !settled.contains(name)) {
            match database.is_some_and(|it| recorded.hold_in(it)) {
                true => {
                    known.by_oid.insert(*oid, name.clone());
                    known.recorded.insert(*oid, present.as_ref().unwrap_or(name).clone());
                }
                false => known.by_name.extend(present.clone().map(|it| (it, name.clone()))),
            }
        }
        known.by_oid.extend(state.schema.containers.iter().map(|(oid, name, _)| (*oid, name.clone())));
        let away =
            state.tables.parked().filter(|it| it.evolution.may_return && it.evolution.lineage.is_none());
        for tracked in away.chain(state.tables.values()) {
            let Some(table) = described(tracked) else { continue };
            for (former, _) in &table.renamed {
                known.readers.extend(tracked.readers.ids().map(|id| (former.clone(), id)));
            }
            known.former.extend(table.renamed.iter().map(|(former, _)| former.clone()));
            let renamed = table
                .relations()
                .filter(|(_, name)| table.present(name) != *name && tracked.evolution.lineage.is_none());
            known.last.extend(renamed.map(|(oid, name)| (oid, table.present(name).clone())));
            known.seen.take_if(|_| tracked.evolution.lineage.is_some());
            match tracked.evolution.lineage {
                None => known.by_oid.extend(table.relations().map(|(oid, name)| (oid, name.clone()))),
                Some(Lineage::Branched) => {
                    let renamed = table.relations().filter(|(_, name)| table.present(name) != *name);
                    known
                        .by_both
                        .extend(renamed.map(|(oid, name)| (oid, (table.present(name).clone(), name.clone()))))
                }
                Some(Lineage::Unrelated) => {
                    known.by_name.extend(table.renamed.iter().cloned().map(|(former, now)| (now, former)))
                }
            }
        }
        for table in state.tables.values().filter(|it| it.evolution.was_succeeded).filter_map(described) {
            for (oid, name) in table.relations().filter(|(_, name)| table.present(name) != *name) {
                known.by_oid.remove(&oid);
                known.by_both.remove(&oid);
                known.by_name.remove(table.present(name));
            }
        }
        known.last_names = known.last.values().chain(known.recorded.values()).cloned().collect();
        known
    }

    fn get(&self, oid: ObjectId, present: &TableName) -> Option<&TableName> {
        let by_both = self.by_both.get(&oid).filter(|(last, _)| last == present).map(|(_, former)| former);
        self.by_oid.get(&oid).or(by_both).or_else(|| self.by_name.get(present))
    }

    /// Whether a description must have this relation, though no query may name it.
    pub fn concerns(&self, oid: ObjectId, name: &TableName) -> bool {
        self.get(oid, name).is_some() || self.last_names.contains(name)
    }

    /// What it takes to judge the renames that a new description shows.
    pub async fn pasts(&self, connection: &dyn Connection, now: &Publication) -> Result<Pasts> {
        let has_renames = self.seen.iter().any(|seen| successors::later(seen, now).next().is_some());
        let tables = relations(now).unique_by(|it| it.0).filter_map(|(table, name)| {
            let first = self.by_oid.get(&table)?;
            let last = self.last_name(table).unwrap_or(first);
            // A table that has kept its name has no new one, and no row has the empty name.
            let new = if last == name { "" } else { &name.name };
            let names = || [&last.name, &first.name, new].into_iter().unique().map(str::to_owned).collect();
            (last != name || first != name && has_renames).then(|| NameHolder {
                table,
                column: None,
                names: names(),
            })
        });
        // Partitions have the same columns, and share their renames.
        let known = now.tables.iter().filter_map(|it| Some((it, self.columns.get(&it.oid)?)));
        let families = known.unique_by(|(it, _)| {
            it.ancestors.last().filter(|_| it.is_in_partition_tree()).unwrap_or(&it.oid)
        });
        let holders = tables.chain(families.flat_map(|(table, columns)| columns.changed(table))).collect();
        let mut pasts = Pasts::read(connection, holders).await?;
        pasts.distrust_columns_of(&self.parked);
        Ok(pasts)
    }

    fn last_name(&self, oid: ObjectId) -> Option<&TableName> {
        self.last.get(&oid).or(self.recorded.get(&oid))
    }

    /// Gives their former names to the relations of a new description that are followed.
    pub fn restore(
        &self,
        rules: &Rules,
        publication: &mut Publication,
        earlier: Option<&Publication>,
        pasts: &Pasts,
    ) {
        let doubted = self.doubted(publication, earlier, pasts);
        let former_names = self.followed(rules, publication, doubted);
        if former_names.is_empty() {
            return;
        }
        for table in &mut publication.tables {
            for name in std::iter::once(&mut table.name).chain(&mut table.partition_of) {
                if let Some(former) = former_names.get(name) {
                    table.renamed.push((former.clone(), std::mem::replace(name, former.clone())));
                }
            }
        }
        let add_former = |names: &mut Vec<TableName>| {
            names.extend(Vec::from_iter(names.iter().filter_map(|it| former_names.get(it).cloned())));
        };
        let roots = publication.partitioned.iter();
        let roots =
            Vec::from_iter(roots.filter_map(|(oid, now)| Some((*oid, former_names.get(now)?.clone()))));
        publication.partitioned.extend(roots);
        add_former(&mut publication.parents);
        for part in &mut publication.unpublished {
            add_former(&mut part.ancestors);
            if let Exclusion::PartOf(whole) = &mut part.exclusion
                && let Some(former) = former_names.get(whole)
            {
                *whole = former.clone();
            }
        }
    }

    /// The relations that are followed or were renamed unseen, and one of whose names a stranger [may have had](successors) meanwhile.
    fn doubted(
        &self,
        publication: &Publication,
        earlier: Option<&Publication>,
        pasts: &Pasts,
    ) -> BTreeSet<ObjectId> {
        let Some(seen) = &self.seen else { return BTreeSet::new() };
        let renamed = Vec::from_iter(
            successors::later(seen, publication).map(|oid| (oid, publication.renamed_by[&oid])),
        );
        let heaps = BTreeSet::from_iter(publication.tables.iter().flat_map(|it| &it.heaps).map(|it| it.oid));
        let is_stranger = |oid: &ObjectId| !self.by_oid.contains_key(oid) && !heaps.contains(oid);
        let strangers = Vec::from_iter(renamed.iter().filter(|(oid, _)| is_stranger(oid)));
        let created = successors::created(seen, publication)
            .filter(|oid| earlier.is_none_or(|it| !it.existing.contains(oid)));
        let has_new_name =
            renamed.iter().map(|it| it.0).chain(created).any(|it| !self.by_oid.contains_key(&it));
        let schema = |oid: &ObjectId| publication.renamed_into.get(oid);
        let doubted = renamed.iter().filter(|(oid, xid)| {
            let mut neighbours = strangers.iter().filter(|(other, _)| schema(other) == schema(oid));
            match pasts.of_table(*oid) {
                Past::OneRename | Past::Inheritance => false,
                Past::Unknown => neighbours.any(|(_, later)| later.wrapping_sub(*xid) as i32 > 0),
                Past::Even => neighbours.next().is_some(),
                Past::Uneven => has_new_name,
            }
        });
        let is_succeeded = |oid: &&ObjectId| !strangers.is_empty() && pasts.of_table(**oid) == Past::Uneven;
        let unchanged = self.last.keys().filter(|&oid| renamed.iter().all(|it| it.0 != *oid));
        doubted.map(|(oid, _)| oid).chain(unchanged.filter(is_succeeded)).copied().collect()
    }

    /// Whether a new query has a name that the active config had given up. It then means a table that is yet to come.
    fn is_reused(&self, rules: &Rules, former: &TableName) -> bool {
        let readers = || rules.readers([former].into_iter());
        let has_read = |id| self.readers.contains(&(former.clone(), id));
        self.former.contains(former)
            && rules.active_plan().is_some()
            && readers().any(|it| !has_read(it.id))
            && !readers().any(|it| it.is_active && has_read(it.id))
    }

    /// Former names, by the present ones.
    fn followed(
        &self,
        rules: &Rules,
        publication: &Publication,
        doubted: BTreeSet<ObjectId>,
    ) -> BTreeMap<TableName, TableName> {
        let roots = || publication.partitioned.iter().map(|(oid, name)| (*oid, name));
        let is_read = |name: &TableName| rules.readers([name].into_iter()).any(|it| it.is_active);
        let wanted = rules.wanted();
        let is_taken = |name: &TableName| {
            let others =
                publication.unpublished.iter().map(|it| &it.name).chain(roots().map(|(_, name)| name));
            publication.tables.iter().flat_map(Table::names).chain(others).any(|it| it == name)
        };
        let is_doubted = |oid: &ObjectId, now: &TableName| {
            let last = self.last_name(*oid);
            doubted.contains(oid)
                || last.is_some_and(|last| last != now && is_taken(last))
                // No slot has kept a sign of what else had its name.
                || self.recorded.get(oid).is_some_and(|it| it != now)
        };
        let renamed =
            relations(publication).filter(|(oid, now)| !is_doubted(oid, now)).filter_map(|(oid, now)| {
                let first = self.get(oid, now)?;
                let last =
                    self.last.get(&oid).filter(|last| *last != now && !is_read(first) && is_read(last));
                Some((now, last.unwrap_or(first))).filter(|(now, former)| now != former)
            });
        let mut renamed = BTreeMap::from_iter(renamed);
        renamed.retain(|now, former| {
            let mut patterns = rules.definitions().flat_map(|(it, _)| &it.tables);
            // A wildcard goes by names. Another schema may be published otherwise.
            (wanted.contains(former) || self.former.contains(former) && wanted.contains(now))
                && !patterns.any(|it| it.is_wildcard() && it.matches(&former.schema, &former.name))
                && former.schema == now.schema
                && !self.is_reused(rules, former)
                && !is_taken(former)
        });
        renamed.into_iter().map(|(now, former)| (now.clone(), former.clone())).collect()
    }
}

/// The tables of a description and those above them, some more than once.
fn relations(publication: &Publication) -> impl Iterator<Item = (ObjectId, &TableName)> {
    let roots = publication.partitioned.iter().map(|(oid, name)| (*oid, name));
    publication.tables.iter().flat_map(Table::relations).chain(roots)
}
