//! The tables that ingest follows, and those whose records it has yet to clear out of the row index.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use bucketsync_row_index::TableId;
use bucketsync_source_api::TableName;
use serde::{Deserialize, Serialize};

use crate::index::record::DefinitionId;
use crate::rows::rules::Rules;
use crate::stop::{Result, Stop};
use crate::table::{CopyReason, Deferral, Description, RecordOrder, SyncedTable};

/// The replicated state of all source tables. It derefs to those that are followed. A table's id is never used again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tables {
    /// Stored one by one, since there may be thousands. The first release stored them here.
    #[serde(rename = "tables", default, skip_serializing)]
    followed: BTreeMap<TableId, SyncedTable>,
    /// Tables that have gone out of reach, and whose rows are kept while all their readers are held.
    #[serde(default)]
    parked: BTreeMap<TableId, SyncedTable>,
    last_table: TableId,
    /// Absent until the cluster has had several sources.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    table_share: Option<Share>,
    /// Tables whose records may still name definitions that are gone.
    untidy: BTreeSet<TableId>,
    /// Tables that may have deferred changes, even if they have gone since.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    deferred: BTreeSet<TableId>,
    #[serde(skip)]
    layout_version: u64,
    /// See [`Options::keeps_key_order`](crate::Options::keeps_key_order).
    #[serde(skip)]
    pub hashes_new_tables: bool,
}

/// The most sources that a cluster can have. Each then has 131,000 table ids.
pub const MAX_SOURCES: u32 = 128;

/// The table ids that one of several sources draws: those above `after` that leave its `number` when divided by [`MAX_SOURCES`].
/// So a row's key tells its source, and equal keys on two shards get different subkeys. The first source also has all up to `after`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Share {
    number: u32,
    after: TableId,
}

impl Deref for Tables {
    type Target = BTreeMap<TableId, SyncedTable>;

    fn deref(&self) -> &Self::Target {
        &self.followed
    }
}

impl Tables {
    /// Has this source draw its own share of the ids above `used`, unless it has a share already.
    pub fn take_share(&mut self, number: u32, used: TableId) {
        if self.table_share.is_none() {
            let after = TableId(used.0.next_multiple_of(MAX_SOURCES));
            (self.table_share, self.last_table) = (Some(Share { number, after }), TableId(after.0 + number));
        }
    }

    /// The source's number, which stays the same for as long as the cluster has the source. The first has 0.
    pub fn source_number(&self) -> u32 {
        self.table_share.map_or(0, |share| share.number)
    }

    pub fn last_id(&self) -> TableId {
        self.last_table
    }

    /// Whether this source has drawn the id, or could.
    pub fn owns(&self, id: TableId) -> bool {
        self.table_share
            .is_none_or(|Share { number, after }| number == if id <= after { 0 } else { id.0 % MAX_SOURCES })
    }

    /// Adds the tables that were stored one by one.
    pub fn restore(
        &mut self,
        followed: BTreeMap<TableId, SyncedTable>,
        parked: BTreeMap<TableId, SyncedTable>,
    ) {
        self.followed.extend(followed);
        self.parked.extend(parked);
    }

    /// For a copy that is stored beside its parked tables.
    pub fn clear_parked(&mut self) {
        self.parked.clear();
    }

    /// # Panics
    /// If the table is not followed.
    pub fn edit(&mut self, id: TableId) -> &mut SyncedTable {
        self.followed.get_mut(&id).expect("only a table that is followed is edited")
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (TableId, &mut SyncedTable)> {
        self.followed.iter_mut().map(|(&id, table)| (id, table))
    }

    pub fn parked(&self) -> impl Iterator<Item = &SyncedTable> {
        self.parked.values()
    }

    /// The followed tables, and then the parked ones.
    pub fn with_parked(&self) -> impl Iterator<Item = (TableId, &SyncedTable)> {
        self.followed.iter().chain(&self.parked).map(|(&id, table)| (id, table))
    }

    pub fn with_parked_mut(&mut self) -> impl Iterator<Item = (TableId, &mut SyncedTable)> {
        self.followed.iter_mut().chain(&mut self.parked).map(|(&id, table)| (id, table))
    }

    /// A layout that was made under an earlier version may be out of date. It is not stored.
    pub fn layout_version(&self) -> u64 {
        self.layout_version
    }

    pub fn outdate_layouts(&mut self) {
        self.layout_version += 1;
    }

    /// Starts to follow a table. Without a description, it has come and gone before we could see it. Its readers are
    /// then held until the stream has passed the time in which it had rows.
    pub fn track(
        &mut self,
        name: TableName,
        description: Option<Description>,
        rules: &Rules,
    ) -> Result<TableId> {
        let skipped = self.table_share.map_or(0, |_| MAX_SOURCES - 1);
        let id = TableId(self.last_table.0 + skipped)
            .next()
            .ok_or_else(|| Stop::Blocked("table numbers have run out".into()))?;
        let mut table = SyncedTable::new(name, description);
        let is_namesake = |it: &SyncedTable| {
            it.tenancy_name.as_ref() == Some(&table.name.name) && it.name.schema == table.name.schema
        };
        if self.with_parked().any(|(_, it)| is_namesake(it)) {
            table.tenancy_name = Some(format!("{}\0{}", table.name.name, id.0));
        }
        table.readers = rules.buckets_fed_by(&table);
        if self.hashes_new_tables {
            table.record_order = RecordOrder::Hash;
        }
        match rules.urgency_of_fault(&table) {
            CopyReason::Repair => table.require(CopyReason::Repair, "it has just come within reach"),
            _ => table.require(CopyReason::Extend, "a new sync config reads it"),
        }
        self.last_table = id;
        assert!(self.followed.insert(id, table).is_none(), "table number {id:?} was used twice");
        Ok(id)
    }

    /// Stops following a table that has left the source. All its rows must have been removed.
    pub fn forget(&mut self, id: TableId) {
        self.followed.remove(&id);
        self.outdate_layouts();
    }

    pub fn deferred(&self) -> impl Iterator<Item = TableId> {
        self.deferred.iter().copied()
    }

    pub fn begin_deferral(&mut self, id: TableId) {
        self.edit(id).deferral = Some(Deferral::default());
        self.deferred.insert(id);
    }

    /// None of its changes may be waiting.
    pub fn end_deferral(&mut self, id: TableId) {
        self.deferred.remove(&id);
        let table = self.followed.get_mut(&id).or_else(|| self.parked.get_mut(&id));
        if let Some(table) = table
            && table.deferral.take().is_some_and(|it| it.is_void)
        {
            table.require(CopyReason::Repair, "a migration came while a bulk change was applied");
        }
    }

    /// The source has left out a value of this table that we had thought too small to keep.
    pub fn keep_every_value(&mut self, id: TableId) {
        self.followed.entry(id).and_modify(|table| table.keeps_every_value = true);
        self.outdate_layouts();
    }

    pub fn set_record_order(&mut self, id: TableId, order: RecordOrder) {
        self.edit(id).record_order = order;
        self.outdate_layouts();
    }

    /// Has each of the `chosen` tables copied whole.
    pub fn require(&mut self, urgency: CopyReason, reason: &str, chosen: impl Fn(&SyncedTable) -> bool) {
        self.followed
            .values_mut()
            .filter(|table| chosen(table))
            .for_each(|table| table.require(urgency, reason));
    }

    /// Sets the `chosen` tables aside with their rows as they are, and returns their ids.
    pub fn park(&mut self, chosen: impl Fn(&SyncedTable) -> bool) -> Vec<TableId> {
        move_tables(&mut self.followed, &mut self.parked, chosen)
    }

    /// Follows the `chosen` ones of the parked tables again, and returns their ids. Each has missed changes, and is repaired.
    pub fn unpark(&mut self, chosen: impl Fn(&SyncedTable) -> bool) -> Vec<TableId> {
        let ids = move_tables(&mut self.parked, &mut self.followed, chosen);
        ids.iter()
            .for_each(|&id| self.edit(id).require(CopyReason::Repair, "it was out of reach for a while"));
        ids
    }

    /// Tables that have lost a reader are left to be tidied, and those that have none left are forgotten, since the stream
    /// no longer keeps them up.
    pub fn follow_rules(&mut self, earlier: &Rules, rules: &Rules) {
        self.outdate_layouts();
        self.untidy.extend(self.parked.keys());
        self.parked.retain(|_, table| table.readers.ids().any(|id| rules.target(id).is_some()));
        self.followed.retain(|&id, table| {
            // One that may be wrong can have rows in buckets that its present names do not explain.
            let is_read = rules.readers(table.names()).next().is_some()
                || table.urgency() >= Some(CopyReason::Check)
                || table.lingers();
            if !is_read || earlier.readers(table.names()).any(|reader| rules.target(reader.id).is_none()) {
                self.untidy.insert(id);
            }
            is_read
        });
        for table in self.followed.values_mut() {
            let names = Vec::from_iter(table.names());
            if let Some(urgency) = rules.overlaps().urgency_after(earlier.overlaps(), &names) {
                table.require(urgency, "a deploy changes the order of queries that give the same rows");
            }
        }
    }

    /// Stops following every table, and leaves their records to be tidied away.
    pub fn abandon(&mut self) {
        self.untidy.extend(std::mem::take(&mut self.followed).into_keys());
    }

    /// Every table that may have records in the row index, with the name that its rows have on tablets.
    pub fn with_records(&self) -> BTreeMap<TableId, String> {
        let known = self.with_parked().map(|(id, table)| (id, table.name.name.clone()));
        self.untidy.iter().map(|&id| (id, String::new())).chain(known).collect()
    }

    /// The source has been removed, with all its records.
    pub fn forget_all(&mut self) {
        (self.followed, self.parked, self.untidy, self.deferred) = Default::default();
    }

    /// Has every followed table tidied.
    pub fn mark_untidy(&mut self) {
        self.untidy.extend(self.followed.keys());
    }

    pub fn first_untidy(&self) -> Option<TableId> {
        self.untidy.first().copied()
    }

    pub fn note_tidied(&mut self, id: TableId) {
        self.untidy.remove(&id);
    }

    /// The definitions whose rows are not kept up, because a column or a table that they name is out of reach.
    pub fn lapsed_definitions(&self, rules: &Rules) -> BTreeSet<DefinitionId> {
        let mut lapsed: BTreeSet<_> = self.parked().flat_map(|table| table.readers.ids()).collect();
        for table in self.followed.values() {
            let Some(description) = &table.description else { continue };
            lapsed.extend(
                rules.lapsed_readers(description, &rules.bind(description, &table.evolution, |_| true)),
            );
        }
        lapsed
    }

    /// The first table whose readers are held until it has been copied.
    pub fn under_repair(&self) -> Option<&SyncedTable> {
        self.followed.values().find(|table| table.urgency() == Some(CopyReason::Repair))
    }
}

fn move_tables(
    from: &mut BTreeMap<TableId, SyncedTable>,
    to: &mut BTreeMap<TableId, SyncedTable>,
    chosen: impl Fn(&SyncedTable) -> bool,
) -> Vec<TableId> {
    let moved: BTreeMap<_, _> = from.extract_if(.., |_, table| chosen(table)).collect();
    let ids = moved.keys().copied().collect();
    to.extend(moved);
    ids
}
