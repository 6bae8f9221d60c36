//! The rows that are missing from buckets in which they belong.
//!
//! A row's [`Record`](crate::index::record::Record) says whether it is left out, and the writer keeps these counts in step
//! with the records, in the same entries. Only a table's first few rows are named, so that the state stays small.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_row_index::{Key, TableId};
use serde::{Deserialize, Serialize};

use crate::groups::gaps::Gaps;
use crate::index::record::DefinitionId;
use crate::table::{Readers, SyncedTable};
use crate::{Problem, ProblemKind};

const ROWS_NAMED: usize = 10;

/// Why a row is missing from some or all of its buckets.
#[derive(Clone, Debug)]
pub struct Omission {
    /// Names the row, and the cause.
    pub message: String,
    /// The definitions that it may be missing from.
    pub definitions: Vec<DefinitionId>,
    /// Whether a config that is not active found no room beside another.
    pub is_crowded: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeftOut(BTreeMap<TableId, TableRows>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct TableRows {
    count: u64,
    /// A message for each of the first few rows, by the bits of the row's key.
    named: BTreeMap<u128, String>,
    /// Every definition that one of the rows may be missing from.
    definitions: BTreeSet<DefinitionId>,
    /// As [`Omission::is_crowded`], for any of the rows. Absent if release 0.4.0 left them out, which counted some copies twice.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    is_crowded: Option<bool>,
    #[serde(default, skip_serializing_if = "Gaps::is_empty")]
    gaps: Gaps,
}

impl LeftOut {
    /// Follows a row whose record did or did not say that it was left out. Returns whether anything changed.
    pub fn update(&mut self, key: Key, was_left_out: bool, now: Option<&Omission>) -> bool {
        let rows = self
            .0
            .entry(key.table())
            .or_insert_with(|| TableRows { is_crowded: Some(false), ..TableRows::default() });
        rows.count = (rows.count + u64::from(now.is_some())).saturating_sub(was_left_out.into());
        let mut is_changed = was_left_out != now.is_some();
        let name = rows.named.remove(&key.bits());
        if let Some(Omission { message, definitions, is_crowded }) = now {
            if *is_crowded && rows.is_crowded == Some(false) {
                (rows.is_crowded, is_changed) = (Some(true), true);
            }
            for &definition in definitions {
                is_changed |= rows.definitions.insert(definition);
            }
            if rows.named.len() < ROWS_NAMED {
                is_changed |= name.as_ref() != Some(message);
                rows.named.insert(key.bits(), message.clone());
            }
        }
        if rows.count == 0 {
            self.0.remove(&key.table());
        }
        is_changed
    }

    /// As [`Gaps::update`], after [`Self::update`]. `None` if no row of the table is left out, so that it has no gaps.
    pub fn update_gaps(&mut self, key: Key, buckets: Readers, why: Option<&str>) -> Option<bool> {
        self.0.get_mut(&key.table()).map(|rows| rows.gaps.update(key, buckets, why))
    }

    /// As [`Gaps::iter`].
    pub fn gaps(&self) -> impl Iterator<Item = (&Readers, &str)> {
        self.0.values().flat_map(|rows| rows.gaps.iter())
    }

    /// As [`Gaps::need_recount`].
    pub fn table_to_recount(&self) -> Option<TableId> {
        self.0.iter().find(|(_, rows)| rows.gaps.need_recount()).map(|(&table, _)| table)
    }

    /// As [`Gaps::start_recount`].
    pub fn start_recount(&mut self, table: TableId) {
        self.0.entry(table).and_modify(|rows| rows.gaps.start_recount());
    }

    /// A table with a row that was left out of a definition which is gone, or by an earlier count. It may fit now.
    pub fn outdated(&self, exists: impl Fn(DefinitionId) -> bool) -> Option<TableId> {
        let mut tables = self.0.iter();
        tables
            .find(|(_, rows)| rows.is_crowded.is_none() || !rows.definitions.iter().all(|&id| exists(id)))
            .map(|(&table, _)| table)
    }

    /// Whether a row may be missing from this definition.
    pub fn concerns(&self, definition: DefinitionId) -> bool {
        self.0.values().any(|rows| rows.definitions.contains(&definition))
    }

    /// Forgets which definitions a table's rows are missing from. All its rows must be due to be evaluated again.
    pub fn forget_definitions(&mut self, table: TableId) {
        self.0.entry(table).and_modify(|rows| {
            rows.definitions.clear();
            rows.is_crowded.get_or_insert(false);
        });
    }

    /// The tables of which a config that was not active may lack rows that fit it. They must be due to be evaluated again.
    pub fn take_crowded(&mut self) -> Vec<TableId> {
        let tables = self.0.iter_mut().map(|(&table, rows)| (table, rows.is_crowded.replace(false)));
        tables.filter(|(_, was_crowded)| *was_crowded != Some(false)).map(|(table, _)| table).collect()
    }

    /// A table that is no longer tracked has no rows to miss.
    pub fn problems<'a>(
        &'a self,
        tables: &'a BTreeMap<TableId, SyncedTable>,
    ) -> impl Iterator<Item = Problem> {
        let name = |id: &TableId| match *id {
            TableId::TOTALS => Some("totals".to_owned()),
            _ => tables.get(id).map(|it| it.name.to_string()),
        };
        let tracked = self.0.iter().filter_map(move |(id, rows)| Some((name(id)?, rows)));
        tracked.flat_map(|(table, rows)| {
            let count = rows.count.saturating_sub(rows.named.len() as u64);
            let message = match rows.named.len() {
                0 => format!("rows of {table} are left out ({count}); `verify` names the first {ROWS_NAMED}"),
                _ => format!("more rows of {table} are left out ({count})"),
            };
            let unnamed = Problem { count, ..Problem::new(ProblemKind::LeftOutRow, message) };
            let named = rows.named.values().map(|message| Problem::new(ProblemKind::LeftOutRow, message));
            named.chain((count > 0).then_some(unnamed))
        })
    }
}
