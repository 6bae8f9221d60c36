//! What the stream's table numbers stand for.

use std::sync::Arc;

use bucketsync_postgres_api::{Error, ObjectId, Position, Publication, Relation, Table};
use bucketsync_row_index::TableId;
use foldhash::HashMap;

use super::replay::{may_be_replay, supersede};
use crate::reconcile::Copies;
use crate::rows::layout::Layout;
use crate::rows::prepare::{Layouts, RowMessage};
use crate::rows::rules::Rules;
use crate::schema::{partition_names, shape};
use crate::stop::Result;
use crate::table::CopyReason;
use crate::writer::Writer;

#[derive(Clone)]
pub enum Reading {
    /// No rule reads the table.
    Ignore,
    Follow(Arc<Layout>),
    /// It has left the publication since, and is repaired if it comes back.
    Parked(TableId),
    /// Its tuples are not those of the table as described.
    Mismatch(TableId),
}

#[derive(Default)]
pub struct Relations {
    rules: Arc<Rules>,
    /// What the tables were last reviewed against, under those rules.
    publication: Option<Arc<Publication>>,
    /// The relations that this stream has declared, each with the commit in which it last did.
    declared: HashMap<ObjectId, (Arc<Relation>, Position)>,
    /// How to read each relation, worked out at its first change.
    readings: HashMap<ObjectId, Reading>,
    /// The state's layout version when the readings were worked out.
    layout_version: u64,
    /// Whether the workers have yet to be given the layouts among them.
    has_news: bool,
    /// The transaction that is being read.
    xid: u32,
    /// The relation that was declared by the last message, if it was one.
    last_declared: Option<ObjectId>,
}

impl Relations {
    pub fn note_review(&mut self, rules: Arc<Rules>, publication: Arc<Publication>) {
        (self.rules, self.publication) = (rules, Some(publication));
    }

    /// Forgets all that the last stream declared, since a new one declares every relation again.
    pub fn restart(&mut self) {
        *self = Self { rules: self.rules.clone(), publication: self.publication.take(), ..Self::default() };
    }

    pub fn begin(&mut self, xid: u32) {
        (self.xid, self.last_declared) = (xid, None);
    }

    pub fn is_declared(&self, oid: ObjectId) -> bool {
        self.declared.contains_key(&oid)
    }

    pub fn declare(&mut self, writer: &mut Writer, copies: &mut Copies, relation: &Arc<Relation>) {
        let earlier = self.declared.insert(relation.oid, (relation.clone(), commit_of(writer)));
        if earlier.is_some_and(|(earlier, _)| earlier != *relation) {
            self.readings.remove(&relation.oid);
        }
        if let Some(root) = self.last_declared.replace(relation.oid) {
            self.note_partition(writer, copies, root, relation);
        }
    }

    pub fn reading(&mut self, writer: &mut Writer, oid: ObjectId) -> Result<Reading> {
        self.last_declared = None;
        let version = writer.state().tables.layout_version();
        if std::mem::replace(&mut self.layout_version, version) != version {
            self.readings.clear();
        }
        match self.readings.get(&oid) {
            Some(reading) => Ok(reading.clone()),
            None => self.resolve(writer, oid),
        }
    }

    /// A change has come in a shape that cannot be read as the table's. Usually the stream is older than the description.
    /// If it is newer, the sender has missed DDL since it declared the relation, as it does for a partitioned table.
    pub fn note_mismatch(&self, writer: &mut Writer, copies: &mut Copies, id: TableId, oid: ObjectId) {
        copies.lose_track(writer, id, "the stream shows it with other columns or another identity");
        let (commit, declared_at) = (commit_of(writer), self.declared[&oid].1);
        if self.publication.as_ref().is_some_and(|it| declared_at < it.as_of && it.as_of <= commit) {
            restart_stream(writer, copies, id, commit);
        }
    }

    /// A change is not applied, because a repair will cover it.
    pub fn pass_over(&self, writer: &mut Writer, id: TableId, row: RowMessage) -> Result {
        match may_be_replay(writer) {
            true => supersede(writer, &self.rules, id, &self.declared[&row.table].0, row),
            false => Ok(()),
        }
    }

    /// Workers go on with the layouts that they have until then, and what they prepare by an old one is not used.
    pub fn take_new_layouts(&mut self) -> Option<Arc<Layouts>> {
        std::mem::take(&mut self.has_news).then(|| {
            let layouts = self.readings.iter().filter_map(|(&oid, reading)| match reading {
                Reading::Follow(layout) => Some((oid, layout.clone())),
                Reading::Ignore | Reading::Parked(_) | Reading::Mismatch(_) => None,
            });
            Arc::new(layouts.collect())
        })
    }

    /// A change that arrives as its partitioned table's is preceded by that table's declaration and then the
    /// partition's, the first time. Nothing else shows a partition that came and went between two descriptions.
    fn note_partition(
        &mut self,
        writer: &mut Writer,
        copies: &mut Copies,
        root: ObjectId,
        partition: &Relation,
    ) {
        let commit = commit_of(writer);
        let mut described =
            writer.state().tables.iter().filter_map(|(id, it)| Some((id, it, it.description.as_ref()?)));
        let Some((&id, tracked, table)) =
            described.find(|(.., table)| table.oid == root && table.is_partitioned())
        else {
            return self.note_diversion(writer, copies, root, partition);
        };
        let objection = tracked.evolution.objection_to_write(table, partition, self.xid, commit);
        if tracked.evolution.empty_partitions.contains(&partition.oid) {
            writer.state_mut().tables.edit(id).evolution.empty_partitions.remove(&partition.oid);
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
    fn note_diversion(&self, writer: &mut Writer, copies: &mut Copies, root: ObjectId, partition: &Relation) {
        let root = &self.declared[&root].0.name;
        let is_diverted = |table: &Table| {
            table.partition_of.contains(root)
                && table.is_in_partition_tree()
                && table.heaps.iter().any(|heap| heap.oid == partition.oid)
        };
        let tables = &writer.state().tables;
        if let Some((&id, _)) = tables.iter().find(|(_, it)| it.description.as_ref().is_some_and(is_diverted))
        {
            copies.lose_track(writer, id, "its changes were streamed as those of a table above it");
        }
    }

    fn resolve(&mut self, writer: &mut Writer, oid: ObjectId) -> Result<Reading> {
        let relation = self.declared.get(&oid).map(|(relation, _)| relation.clone());
        // Postgres does this when `publish_via_partition_root` is set between two writes to a partition.
        let relation = relation
            .ok_or_else(|| Error::Undecodable("a change names a table that was never described".into()))?;
        let (state, rules) = (writer.state(), &self.rules);
        // By number first: a table may have been written under another name, and been given its own back since.
        let by_oid = state.tables.iter().find(|(_, table)| table.description.iter().any(|it| it.oid == oid));
        let tracked = by_oid.or_else(|| state.tables.iter().find(|(_, table)| table.name == relation.name));
        // A table that no query reads any more can stay busy, and must not start the removal of its rows again each time.
        let is_unread = || {
            let exists = self.publication.as_ref().is_some_and(|it| it.existing.contains(&oid));
            exists && rules.readers([&relation.name].into_iter()).next().is_none()
        };
        let reading = match tracked {
            Some((_, table)) if table.description.is_none() && is_unread() => Reading::Ignore,
            Some((&id, table)) => {
                let position = writer.progress.position;
                let fit = |described: &Table| {
                    // The sender does not declare a partitioned table again when it is renamed.
                    let is_alias = described.is_partitioned()
                        || described.name != relation.name
                            && partition_names::is_alias(&relation.name, described, &table.evolution, rules);
                    let name = if is_alias { &described.name } else { &relation.name };
                    let relation = Relation { name: name.clone(), ..(*relation).clone() };
                    shape::fit(described, &table.evolution, &relation, position, rules)
                };
                table.description.as_ref().and_then(fit).map_or(Reading::Mismatch(id), |streamed| {
                    Reading::Follow(Arc::new(Layout::new(id, table, &streamed, rules, state.seed)))
                })
            }
            None if let Some((id, _)) =
                state.tables.with_parked().find(|(_, it)| it.name == relation.name) =>
            {
                Reading::Parked(id)
            }
            None => self.track_vanished(writer, &relation)?.map_or(Reading::Ignore, Reading::Mismatch),
        };
        self.has_news = true;
        self.readings.insert(oid, reading.clone());
        Ok(reading)
    }

    /// Tracks a table that the catalog does not show, if queries may have read it: by its own name or, if it no longer
    /// exists, as a partition or child of a table whose columns it had.
    fn track_vanished(&mut self, writer: &mut Writer, relation: &Relation) -> Result<Option<TableId>> {
        let (rules, publication) = (self.rules.clone(), self.publication.as_ref());
        let is_dropped = publication.is_some_and(|it| !it.existing.contains(&relation.oid));
        let had_columns_of = |table: &&Table| {
            table.columns.iter().all(|column| relation.columns.iter().any(|it| it.name == column.name))
        };
        let relatives =
            publication.iter().filter(|_| is_dropped).flat_map(|it| &it.tables).filter(had_columns_of);
        let names = relatives.flat_map(Table::names).chain([&relation.name]);
        let readers: Vec<_> = rules.readers(names).collect();
        if readers.is_empty() {
            return Ok(None);
        }
        let state = writer.state_mut();
        let id = state.tables.track(relation.name.clone(), None, &rules)?;
        let table = state.tables.edit(id);
        table.readers = Some(readers.iter().map(|reader| reader.id).collect());
        if readers.iter().any(|reader| reader.is_active) {
            table.require(CopyReason::Repair, "it was written, and has left since");
        }
        Ok(Some(id))
    }
}

/// Where the transaction that is being read commits. A new stream declares the relations of the last one before any has
/// begun.
fn commit_of(writer: &Writer) -> Position {
    writer.progress.transaction.map_or(writer.progress.position, |it| it.commit_lsn)
}

/// Starts the stream again after the first commit at or above `at`, and before this table is copied.
fn restart_stream(writer: &mut Writer, copies: &mut Copies, id: TableId, at: Position) {
    writer.state_mut().schema.require_restart(at);
    copies.abandon_reconciliation_with(writer, id);
}
