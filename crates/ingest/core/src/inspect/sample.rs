//! Columns for tables of documents, which have none of their own.

use bucketsync_model::{Document, Value};
use bucketsync_source_api::{Column, ColumnType, RowScope, Selection, Snapshot, Table, ValueOptions};
use futures::TryStreamExt;

use crate::Refusal;

/// Gives each table of documents the fields of its first chunk of rows as its columns, with the widest type of each.
pub async fn sample_fields(
    snapshot: &dyn Snapshot,
    tables: &mut [Table],
    options: ValueOptions,
) -> Result<(), Refusal> {
    const WIDENING: [ColumnType; 4] =
        [ColumnType::Blob, ColumnType::Integer, ColumnType::Float, ColumnType::Text];
    for table in tables.iter_mut().filter(|it| it.has_documents) {
        let selection = Selection { table, needed: &[true; 2], extent: &RowScope::Whole };
        let rows = snapshot.read(&selection, 1).await?.try_next().await?.unwrap_or_default();
        let mut widths = indexmap::IndexMap::<String, Option<usize>>::new();
        for row in &rows {
            let mut fields = row.fields();
            fields.by_ref().for_each(drop);
            let decoded = table.decoder.as_ref().map(|it| it.document(fields.document(), options));
            let Some(Ok(Value::Blob(bytes))) = decoded else { continue };
            for (name, value) in Document(&bytes).fields() {
                let width = match value {
                    Value::Null => None,
                    Value::Blob(_) => Some(0),
                    Value::Integer(_) => Some(1),
                    Value::Real(_) => Some(2),
                    Value::Text(_) => Some(3),
                };
                widths.entry(name.into()).and_modify(|widest| *widest = width.max(*widest)).or_insert(width);
            }
        }
        let column = |(name, width): (_, Option<usize>)| Column {
            name,
            class: WIDENING[width.unwrap_or(3)].clone(),
            not_null: false,
            ..table.columns[0].clone()
        };
        table.columns = widths.into_iter().map(column).collect();
    }
    Ok(())
}
