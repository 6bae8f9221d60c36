//! Streamed values that Postgres may have printed otherwise than a copy would today.

use bucketsync_ingest::extension::{
    Copies, Layout, NewLabels, Result, RowMessage, SourceWriter, SyncedTable, watch_transient_objects,
};
use bucketsync_postgres_api::{Column, Field, ObjectId, OldTuple, Table, Tuple};

use crate::described;
use crate::evolution::confirms;

const STALE_LABEL: &str = "it was written with an enum label or an object that may have been renamed since";
const LOST_DEFAULT: &str = "this release of Postgres streams an old row without the default of a column that was added \
                            later; upgrade it, or run VACUUM FULL on the table";

/// The columns of one relation whose values have to be checked for names that are out of date.
pub struct Labels {
    columns: Vec<(usize, Column)>,
    new_labels: Option<NewLabels>,
    /// The transactions that were open when the labels were noted, and are checked whenever they commit.
    older_writers: Vec<u32>,
}

impl Labels {
    /// For tuples that have the columns of `streamed`. `None` if there is nothing to check.
    pub fn of(tracked: &SyncedTable, streamed: &Table) -> Option<Self> {
        let new_labels = tracked.evolution.new_labels.clone();
        let is_labelled = |it: &Column| {
            !it.named_objects.is_empty() || new_labels.is_some() && !it.type_versions.is_empty()
        };
        let columns = streamed.columns.iter().enumerate().filter(|(_, it)| is_labelled(it));
        let columns: Vec<_> = columns.map(|(index, it)| (index, it.clone())).collect();
        let older_writers = tracked.changeover.iter().flat_map(|it| &it.writers).copied().collect();
        (!columns.is_empty()).then_some(Self { columns, new_labels, older_writers })
    }

    /// Whether [`Self::check`] can find anything in the open transaction.
    pub fn may_object(&self, writer: &SourceWriter) -> bool {
        self.in_doubt(writer).is_some() || self.columns.iter().any(|(_, it)| !it.named_objects.is_empty())
    }

    /// The new labels, if the open transaction may be older than their names.
    fn in_doubt(&self, writer: &SourceWriter) -> Option<&NewLabels> {
        let commit = writer.progress().last_commit.expect("a change is within a transaction");
        self.new_labels
            .as_ref()
            .filter(|it| commit.position < it.before || self.older_writers.contains(&commit.id))
    }

    /// Has the table copied if a change may hold an enum label or an object under a name that it has since lost. An object can
    /// come and go between two descriptions, so its name is always checked.
    pub fn check(
        &self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        layout: &Layout,
        row: RowMessage,
    ) -> Result {
        let labels = self.in_doubt(writer);
        let is_current = |column: &Column, text: &str| {
            labels.is_none_or(|it| confirms(it, column, text))
                && column.named_objects.values().all(|it| it.confirms(text, ObjectId::MAX))
        };
        for tuple in row.new.into_iter().chain(row.old.map(|old| old.tuple())) {
            let fields = layout.fields(tuple)?;
            let needed = self.columns.iter().filter(|(index, _)| layout.needed_columns()[*index]);
            let mut values = needed.filter_map(|(index, column)| match fields.all[*index] {
                Field::Text(text) => Some((column, text)),
                _ => None,
            });
            if values.clone().all(|(column, text)| is_current(column, text)) {
                continue;
            }
            if values.any(|(column, text)| column.named_objects.values().any(|it| it.names_unwatched(text))) {
                watch_transient_objects(writer, layout.table);
            }
            copies.lose_track(writer, layout.table, STALE_LABEL);
        }
        Ok(())
    }
}

/// Returns false, and has the table copied, if the old row may lack a value that identifies it.
pub fn check_defaults(
    writer: &mut SourceWriter,
    copies: &mut Copies,
    layout: &Layout,
    row: RowMessage,
) -> Result<bool> {
    let old = row
        .old
        .filter(|it| layout.identifies(row.old) && (!layout.has_key() || matches!(it, OldTuple::Full(_))));
    if let Some(old) = old
        && may_lack_default(writer, layout, old.tuple())?
    {
        copies.lose_track(writer, layout.table, LOST_DEFAULT);
        return Ok(false);
    }
    Ok(true)
}

/// Whether [`check_defaults`] can fail for a table that has a key.
pub fn may_lose_identity(writer: &SourceWriter, layout: &Layout) -> bool {
    let table =
        writer.source().tables.get(&layout.table).and_then(described).filter(|it| it.loses_old_defaults);
    table.is_some_and(|it| {
        it.identity.key().into_iter().flatten().any(|&index| it.columns[index].is_backfilled)
    })
}

fn may_lack_default(writer: &SourceWriter, layout: &Layout, old: &Tuple) -> Result<bool> {
    let table = writer.source().tables.get(&layout.table).and_then(described);
    let Some(table) = table.filter(|it| it.loses_old_defaults) else { return Ok(false) };
    let identifies = |index| table.identity.key().is_none_or(|key| key.contains(&index));
    let mut fields = table.columns.iter().zip(layout.fields(old)?.all).enumerate();
    Ok(fields
        .any(|(index, (column, field))| identifies(index) && column.is_backfilled && field == Field::Null))
}
