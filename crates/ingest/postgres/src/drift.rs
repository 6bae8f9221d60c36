//! Compares two descriptions of a table. Whatever is not proven harmless here is taken to have changed its rows.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_ingest::extension::{Evolution, Rules};
use bucketsync_postgres_api::{Heap, ObjectId, Position, ReplicaIdentity, RowVersion, Table};
use itertools::Itertools;

use crate::evolution::{may_be_renumbered, note_renames};

/// Why the rows that we hold may be wrong.
pub type Drift = &'static str;

/// What remains to be done after a change that leaves the served rows right.
#[derive(Debug, Default, PartialEq)]
pub struct Upkeep {
    /// Why to compare the table in the background.
    pub check: Option<&'static str>,
    /// Whether a copy has to add a column's values, for definitions that are not served.
    pub extends_pending: bool,
    /// Partitions that may have brought rows of their own.
    pub attached: Vec<ObjectId>,
    /// Whether a copy by the earlier description would miss columns, or fail.
    pub outdates_copy: bool,
    /// Whether the rows may have been otherwise between the two descriptions, with nothing in the stream to show it.
    pub may_have_differed: bool,
}

pub struct Comparison<'a> {
    pub rules: &'a Rules,
    pub then: &'a Table,
    pub now: &'a Table,
    /// When `now` was read.
    pub as_of: Position,
    pub empty_heaps: &'a BTreeSet<ObjectId>,
}

impl Comparison<'_> {
    pub fn judge(&self, evolution: &mut Evolution) -> Result<Upkeep, Drift> {
        let (then, now) = (self.then, self.now);
        let earlier = evolution.clone();
        note_renames(evolution, then, now);
        require(now.oid == then.oid, "it was dropped and created again")?;
        // Even if the table is copied, the stream's places must still tell a successor.
        if !evolution.renames.is_empty() {
            self.note_dropped_columns(evolution);
        }
        require(!may_be_renumbered(evolution, then, now), "its columns are numbered otherwise")?;
        let nullable = self.added().filter(|column| !column.is_backfilled);
        evolution.sparse_columns.extend(nullable.map(|column| column.name.clone()));

        let [old_readers, readers] = [then, now].map(|table| {
            let readers_of =
                |name| self.rules.readers([name].into_iter()).map(move |it| (name, it.id, it.is_active));
            BTreeSet::from_iter(table.renamed.iter().map(|(_, present)| present).flat_map(readers_of))
        });
        require(
            (&now.name, &now.partition_of) == (&then.name, &then.partition_of)
                && !readers.symmetric_difference(&old_readers).any(|&(.., is_active)| is_active),
            "it was renamed, attached or detached",
        )?;
        require(!now.was_republished_since(then), "the way it is published changed")?;
        let locales = then.money_locale.as_ref().zip(now.money_locale.as_ref());
        require(locales.is_none_or(|(then, now)| then == now), "lc_monetary changed")?;
        self.identity()?;
        let mut upkeep = Upkeep { check: self.options()?, ..Upkeep::default() };
        (upkeep.outdates_copy, upkeep.extends_pending) =
            (now.renamed != then.renamed, readers != old_readers);
        self.heaps(evolution, &mut upkeep)?;
        self.columns(&earlier, evolution, &mut upkeep)?;
        Ok(upkeep)
    }

    /// While a key is gone, rows can share it, and we would take them for one. It does not matter whether every partition
    /// logs whole rows besides that key, as a new one does not.
    fn identity(&self) -> Result<(), Drift> {
        let identity = |table: &Table| {
            let key =
                table.identity.key().map(|key| key.iter().map(|&it| table.columns[it].number).collect_vec());
            (
                table.identity == ReplicaIdentity::None,
                key,
                table.is_key_presumed,
                table.logs_whole_rows,
                table.primary_key,
            )
        };
        require(identity(self.now) == identity(self.then), "its key or its replica identity changed")
    }

    /// The publication has all the options that we need, both then and now. It takes two writes to lack one between.
    fn options(&self) -> Result<Option<&'static str>, Drift> {
        match (&self.then.options, &self.now.options) {
            (Some(then), Some(now)) if then.writer == now.writer => Ok(None),
            (Some(then), Some(now)) if now.follows(then) => Ok(Some("the publication's options were set")),
            _ => Err("the publication's options may have left changes out for a while"),
        }
    }

    fn heaps(&self, evolution: &mut Evolution, upkeep: &mut Upkeep) -> Result<(), Drift> {
        let mut gone: BTreeMap<ObjectId, &Heap> =
            self.then.heaps.iter().map(|heap| (heap.oid, heap)).collect();
        for now in &self.now.heaps {
            let Some(then) = gone.remove(&now.oid) else {
                // Even the transaction that created it may have filled it first, and attached it then.
                evolution.attached_partitions.insert(now.oid, self.as_of);
                upkeep
                    .attached
                    .extend(Some(now.oid).filter(|it| now.logged && !self.empty_heaps.contains(it)));
                continue;
            };
            let is_replaced = (now.filenode, &now.attachment) != (then.filenode, &then.attachment);
            if is_replaced && evolution.empty_partitions.contains(&now.oid) {
                // We hold none of its rows, so it is as good as a new partition.
                evolution.attached_partitions.insert(now.oid, self.as_of);
                upkeep.attached.extend(now.logged.then_some(now.oid));
                upkeep.outdates_copy = true;
                continue;
            }
            require(now.attachment == then.attachment, "a partition was detached and attached again")?;
            upkeep.outdates_copy |= now.name != then.name;
            if now.filenode != then.filenode {
                // Postgres keeps the rows through `VACUUM FULL` and `CLUSTER`, and streams a `TRUNCATE`. Only an
                // extension that swaps a table's files can leave something to repair.
                let versions = &self.now.column_versions;
                require(versions.is_some() && *versions == self.then.column_versions, REWRITTEN)?;
                upkeep.check = Some(REWRITTEN);
            }
        }
        upkeep.outdates_copy |= !gone.is_empty();
        let was_empty = |heap: &&Heap| !heap.logged || evolution.empty_partitions.contains(&heap.oid);
        require(gone.values().all(was_empty), "a partition has left it")
    }
}

const REWRITTEN: Drift = "it was rewritten or truncated";

pub(super) fn require(is_proven: bool, otherwise: Drift) -> Result<(), Drift> {
    if is_proven { Ok(()) } else { Err(otherwise) }
}

/// Completes a description that the first release stored. What that did not record is taken to be as it is `now`.
pub fn upgrade(then: &mut Table, now: &Table) {
    if then.options.is_some() {
        return;
    }
    let (writer, membership) = then.membership.split_once('/').unwrap_or_default();
    then.options = Some(RowVersion { writer: writer.parse().unwrap_or_default(), ..RowVersion::default() });
    then.membership = membership.to_owned();
    (then.logs_whole_rows, then.primary_key) = (now.logs_whole_rows, now.primary_key);
    then.last_column = now.last_column;
    for column in &mut then.columns {
        if let Some(present) = now.columns.iter().find(|present| present.number == column.number) {
            (column.version, column.type_versions) = (present.version, present.type_versions.clone());
        }
    }
}
