//! The relations that the stream declares, and what they show that the catalog does not.

use std::sync::Arc;

use bucketsync_ingest::extension::{
    Copies, Declared, Layout, Reading, Result, RowMessage, Rules, SourceWriter, track_vanished,
};
use bucketsync_postgres_api::{Error, ObjectId, Position, Publication, Relation, Table};
use bucketsync_row_index::TableId;
use foldhash::HashMap;

use crate::evolution::{objection_to_write, taken_names};
use crate::values::{Labels, check_defaults, may_lose_identity};
use crate::{described, partition_names, replay, shape};

#[derive(Default)]
pub struct Relations {
    rules: Arc<Rules>,
    /// What the tables were last reviewed against, under those rules.
    publication: Option<Arc<Publication>>,
    /// The relations that this stream has declared, each with the commit in which it last did.
    declared: HashMap<ObjectId, (Arc<Relation>, Position)>,
    /// Of the relations that have any to check.
    labels: HashMap<ObjectId, Labels>,
    last_declared: ObjectId,
}

impl Relations {
    pub fn note_review(&mut self, rules: Arc<Rules>, publication: Arc<Publication>) {
        (self.rules, self.publication) = (rules, Some(publication));
    }

    /// Forgets all that the last stream declared, since a new one declares every relation again.
    pub fn restart(&mut self) {
        *self = Self { rules: self.rules.clone(), publication: self.publication.take(), ..Self::default() };
    }

    pub fn is_declared(&self, oid: ObjectId) -> bool {
        self.declared.contains_key(&oid)
    }

    pub fn declare(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        relation: &Arc<Relation>,
        directly_after: bool,
    ) -> Declared {
        let earlier = self.declared.insert(relation.oid, (relation.clone(), commit_of(writer)));
        let last = std::mem::replace(&mut self.last_declared, relation.oid);
        if directly_after {
            self.note_partition(writer, copies, last, relation);
        }
        // Any other is repeated from a transaction that has been applied, and may show an earlier owner of a name.
        if writer.progress().transaction.is_some() {
            stop_following(writer, copies, relation);
            note_successor(writer, relation);
        }
        match earlier {
            Some((earlier, _)) if earlier != *relation => Declared::Changed(relation.oid),
            _ => Declared::Nothing,
        }
    }

    pub fn check_change(
        &self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        layout: &Layout,
        row: RowMessage,
    ) -> Result<bool> {
        if let Some(labels) = self.labels.get(&row.table) {
            labels.check(writer, copies, layout, row)?;
        }
        check_defaults(writer, copies, layout, row)
    }

    pub fn checks_changes(&self, writer: &SourceWriter, layout: &Layout, oid: ObjectId) -> bool {
        self.labels.get(&oid).is_some_and(|it| it.may_object(writer)) || may_lose_identity(writer, layout)
    }

    /// A change has come in a shape that cannot be read as the table's. Usually the stream is older than the description.
    /// If it is newer, the sender has missed DDL since it declared the relation, as it does for a partitioned table.
    pub fn note_mismatch(&self, writer: &mut SourceWriter, copies: &mut Copies, id: TableId, oid: ObjectId) {
        copies.lose_track(writer, id, "the stream shows it with other columns or another identity");
        let (commit, declared_at) = (commit_of(writer), self.declared[&oid].1);
        if self.publication.as_ref().is_some_and(|it| declared_at < it.as_of && it.as_of <= commit) {
            restart_stream(writer, copies, id, commit);
        }
    }

    pub fn supersede(&self, writer: &mut SourceWriter, id: TableId, row: RowMessage) -> Result {
        replay::supersede(writer, &self.rules, id, &self.declared[&row.table].0, row)
    }

    /// A change that arrives as its partitioned table's is preceded by that table's declaration and then the
    /// partition's, the first time. Nothing else shows a partition that came and went between two descriptions.
    fn note_partition(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        root: ObjectId,
        partition: &Relation,
    ) {
        let commit = commit_of(writer);
        let mut tables = writer.source().tables.iter().filter_map(|(id, it)| Some((id, it, described(it)?)));
        let Some((&id, tracked, table)) =
            tables.find(|(.., table)| table.oid == root && table.is_partitioned())
        else {
            return self.note_diversion(writer, copies, root, partition);
        };
        let xid = writer.progress().last_commit.map_or(0, |it| it.id);
        let objection = objection_to_write(&tracked.evolution, table, partition, xid, commit);
        if tracked.evolution.empty_partitions.contains(&partition.oid) {
            writer.source_mut().tables.edit(id).evolution.empty_partitions.remove(&partition.oid);
        }
        if let Some(reason) = objection {
            copies.lose_track(writer, id, reason);
            if self.publication.as_ref().is_some_and(|publication| publication.stale_routes.after_attach) {
                restart_stream(writer, copies, id, Position(commit.0 + 1));
            }
        }
    }

    /// A table above a followed one can be published for a while between two descriptions. The followed table's changes
    /// then arrive as that one's.
    fn note_diversion(
        &self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        root: ObjectId,
        partition: &Relation,
    ) {
        let root = &self.declared[&root].0.name;
        let is_diverted = |table: &Table| {
            table.names().skip(1).any(|it| it == root)
                && table.is_in_partition_tree()
                && table.heaps.iter().any(|heap| heap.oid == partition.oid)
        };
        let tables = &writer.source().tables;
        if let Some((&id, _)) = tables.iter().find(|(_, it)| described(it).is_some_and(is_diverted)) {
            copies.lose_track(writer, id, "its changes were streamed as those of a table above it");
        }
    }

    pub fn resolve(&mut self, writer: &mut SourceWriter, oid: ObjectId) -> Result<Reading> {
        let relation = self.declared.get(&oid).map(|(relation, _)| relation.clone());
        // Postgres does this when `publish_via_partition_root` is set between two writes to a partition.
        let relation = relation
            .ok_or_else(|| Error::Undecodable("a change names a table that was never described".into()))?;
        let (state, rules) = (writer.source(), &self.rules);
        // By number first: a table may have been written under another name, and been given its own back since.
        let by_oid = state.tables.iter().find(|(_, table)| table.description.iter().any(|it| it.id == oid));
        let has_left_name = |table: &Table| {
            *table.present(&table.name) != table.name && !rules.wanted().contains(&table.name)
        };
        let mut by_name = state.tables.iter().filter(|(_, table)| table.name == relation.name);
        let tracked =
            by_oid.or_else(|| by_name.find(|(_, table)| !described(table).is_some_and(has_left_name)));
        // A table that no query reads any more can stay busy, and must not start the removal of its rows again each time.
        let is_unread = || {
            let exists = self.publication.as_ref().is_some_and(|it| it.existing.contains(&oid));
            exists && rules.readers([&relation.name].into_iter()).next().is_none()
        };
        Ok(match tracked {
            Some((_, table)) if table.description.is_none() && is_unread() => Reading::Ignore,
            Some((&id, table)) => {
                let position = writer.progress().position;
                let fit = |described: &Table| {
                    // The sender does not declare a partitioned table again when it is renamed.
                    let is_alias = described.is_partitioned()
                        || *described.present(&described.name) == relation.name
                        || described.name != relation.name
                            && partition_names::is_alias(&relation.name, described, &table.evolution, rules);
                    let name = if is_alias { &described.name } else { &relation.name };
                    let relation = Relation { name: name.clone(), ..(*relation).clone() };
                    shape::fit(described, &table.evolution, &relation, position, rules)
                };
                self.labels.remove(&oid);
                described(table).and_then(fit).map_or(Reading::Mismatch(id), |streamed| {
                    self.labels.extend(Labels::of(table, &streamed).map(|labels| (oid, labels)));
                    Reading::Follow(Arc::new(Layout::new(
                        id,
                        table,
                        &streamed.into(),
                        rules,
                        writer.state().seed,
                    )))
                })
            }
            None if let Some((id, _)) =
                state.tables.with_parked().find(|(_, it)| it.name == relation.name) =>
            {
                Reading::Parked(id)
            }
            None => self.track_vanished(writer, &relation)?.map_or(Reading::Ignore, Reading::Mismatch),
        })
    }

    /// Tracks a table that the catalog does not show, if queries may have read it: by its own name or, if it no longer
    /// exists, as a partition or child of a table whose columns it had.
    fn track_vanished(&mut self, writer: &mut SourceWriter, relation: &Relation) -> Result<Option<TableId>> {
        let (rules, publication) = (self.rules.clone(), self.publication.as_ref());
        let is_dropped = publication.is_some_and(|it| !it.existing.contains(&relation.oid));
        let had_columns_of = |table: &&Table| {
            table.columns.iter().all(|column| relation.columns.iter().any(|it| it.name == column.name))
        };
        let relatives =
            publication.iter().filter(|_| is_dropped).flat_map(|it| &it.tables).filter(had_columns_of);
        let names = relatives.flat_map(Table::names).chain([&relation.name]);
        track_vanished(writer, &rules, &relation.name, names)
    }
}

/// Where the transaction that is being read commits. A new stream declares the relations of the last one before any has
/// begun.
fn commit_of(writer: &SourceWriter) -> Position {
    writer.progress().transaction.map_or(writer.progress().position, |it| it.position)
}

/// Starts the stream again after the first commit at or above `at`, and before this table is copied.
fn restart_stream(writer: &mut SourceWriter, copies: &mut Copies, id: TableId, at: Position) {
    writer.source_mut().schema.require_restart(at);
    copies.abandon_reconciliation_with(writer, id);
}

/// A query follows a renamed column only until another has had its name.
fn stop_following(writer: &mut SourceWriter, copies: &mut Copies, relation: &Relation) {
    let renamed = || writer.source().tables.iter().filter(|(_, it)| !it.evolution.renames.is_empty());
    let found = renamed().find_map(|(_, tracked)| {
        let table = described(tracked).filter(|it| it.oid == relation.oid)?;
        Some((tracked.root(), taken_names(&tracked.evolution, table, relation)))
    });
    let Some((root, taken)) = found.filter(|(_, taken)| !taken.is_empty()) else { return };
    for id in Vec::from_iter(renamed().filter(|(_, it)| it.root() == root).map(|(&id, _)| id)) {
        let renames = writer.source_mut().tables.edit(id).evolution.renames.iter_mut();
        renames.for_each(|it| it.is_followed &= !taken.contains(&it.from));
        copies.lose_track(writer, id, "another column has had the name by which a query knows one");
    }
    writer.source_mut().tables.outdate_layouts();
    writer.intake_mut().is_reviewed = false;
}

/// The same of a renamed table.
fn note_successor(writer: &mut SourceWriter, relation: &Relation) {
    let had_name = |table: &Table| {
        table.renamed.iter().any(|(former, _)| *former == relation.name)
            && table.relations().any(|(oid, name)| *name == relation.name && oid != relation.oid)
    };
    let retired = writer.source().tables.iter().filter(|(_, it)| described(it).is_some_and(had_name));
    for id in Vec::from_iter(retired.map(|(&id, _)| id)) {
        writer.source_mut().tables.edit(id).evolution.was_succeeded = true;
        writer.intake_mut().is_reviewed = false;
    }
}
