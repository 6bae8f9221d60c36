//! Changes that a cold start cannot apply, although a log that it has lost may have.
//!
//! A download leaves out the rows that are superseded at its checkpoint, and counts on a [replay](bucketsync_ingest::extension::Loss) to
//! supersede them again. A repair would not, if a row has since changed back. So such a row is taken out of its buckets,
//! while their readers are held, and the repair puts it in again.

use bucketsync_ingest::extension::{
    Result, RowMessage, RowRecord, Rules, SourceWriter, SyncedTable, assume_loss, stored_table,
};
use bucketsync_postgres_api::{Error, Field, Relation};
use bucketsync_row_index::TableId;

/// Removes the row that `row` updates or deletes. The table must be due for a repair, or parked.
pub fn supersede(
    writer: &mut SourceWriter,
    rules: &Rules,
    id: TableId,
    relation: &Relation,
    row: RowMessage,
) -> Result {
    let Some(tuple) = row.old.map(|old| old.tuple()).or(row.new).filter(|_| !row.is_insert) else {
        return Ok(());
    };
    let table = stored_table(writer, id);
    let text = |field| if let Field::Text(text) = field { Some(text) } else { None };
    let values = tuple.fields().map(|field| field.map(text)).collect::<Result<Vec<_>, Error>>()?;
    let (name, seed, order) = (table.name.name.clone(), writer.state().seed, table.record_order);
    let Some(identities) = identities(table, relation, &values) else {
        assume_loss(writer);
        return Ok(());
    };
    for key in identities.iter().flat_map(|it| order.places(order.key(id, seed, it))) {
        let stored = writer.get(key)?;
        writer.remove(rules, &name, key, &RowRecord::decode(&stored)?)?;
    }
    Ok(())
}

/// All that the row may be filed under, if that can be told. One too many costs only a PUT.
fn identities<'a>(
    table: &SyncedTable,
    relation: &Relation,
    values: &[Option<&'a str>],
) -> Option<Vec<Vec<Option<&'a str>>>> {
    let columns = || relation.columns.iter().zip(values);
    if !relation.full_identity && !table.description.as_ref().is_some_and(|it| it.is_key_presumed) {
        return Some(vec![columns().filter(|(it, _)| it.in_identity).map(|(_, value)| *value).collect()]);
    }
    // With no key, a row is filed under all of its values, less the NULLs of columns that were added.
    let set = values.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
    let mut identities: Vec<_> = (set..=values.len()).map(|end| values[..end].to_vec()).collect();
    if let Some((described, key)) = table.description.as_ref().and_then(|it| Some((it, it.identity.key()?))) {
        let value = |&index: &usize| {
            let name = &described.columns[index].name;
            columns().find(|(it, _)| table.evolution.present_name(&it.name) == name).map(|(_, value)| *value)
        };
        identities.push(key.iter().map(value).collect::<Option<_>>()?);
    }
    Some(identities)
}
