//! Describes the source's tables to the review of a sync config.

use bucketsync_rules::{SourceColumn, SourceTable, TypeModifier};
use bucketsync_source_api::{Column, Table};

/// One for each name that queries may read a table under.
pub fn source_tables<'a>(tables: impl IntoIterator<Item = &'a Table>) -> Vec<SourceTable> {
    let describe = |table: &'a Table| {
        let key = table.identity.key().filter(|_| !table.is_key_presumed).unwrap_or_default();
        let columns = table
            .columns
            .iter()
            .enumerate()
            .map(|(nth, column)| source_column(column, table.modifier(nth), key.contains(&nth)));
        let columns: Vec<_> = columns.collect();
        let key = Vec::from_iter(
            table.identity.key().into_iter().flatten().map(|&it| table.columns[it].name.clone()),
        );
        table.names().map(move |name| SourceTable {
            tag: None,
            schema: name.schema.clone(),
            name: name.name.clone(),
            columns: columns.clone(),
            key: key.clone(),
        })
    };
    tables.into_iter().flat_map(describe).collect()
}

fn source_column(column: &Column, modifier: TypeModifier, is_key: bool) -> SourceColumn {
    SourceColumn {
        name: column.name.clone(),
        class: column.class.clone(),
        modifier,
        type_name: column.type_name.clone(),
        is_nullable: !is_key && !column.not_null,
    }
}
