//! Whether tuples in the shape that the stream announces can be read as rows of the table that the catalog describes.

use bucketsync_ingest::extension::{Evolution, Rules};
use bucketsync_postgres_api::{
    Column, ObjectId, Position, Relation, RelationColumn, ReplicaIdentity, Table, Type,
};
use itertools::Itertools;

/// The table with the columns of `relation`, unless they differ in a way that matters. The stream, which has come to
/// `position`, is usually a little older than the description.
pub fn fit(
    table: &Table,
    evolution: &Evolution,
    relation: &Relation,
    position: Position,
    rules: &Rules,
) -> Option<Table> {
    let is_same = |streamed: &RelationColumn, column: &Column| {
        evolution.present_name(&streamed.name) == column.name
            && prints_alike(streamed.type_oid, column.type_oid)
    };
    let known = |streamed| table.columns.iter().find(|column| is_same(streamed, column)).cloned();
    let columns =
        relation.columns.iter().map(|streamed| known(streamed).unwrap_or_else(|| unknown(streamed)));
    let streamed = with_columns(table, columns.collect())?;
    // A column and the one that had its name before can both be in one tuple.
    if !streamed.columns.iter().map(|it| it.number).filter(|&number| number != 0).all_unique() {
        return None;
    }
    if (relation.oid, &relation.name) != (table.oid, &table.name) || !has_identity(relation, &streamed) {
        return None;
    }
    // The columns that it lacks came later. They were NULL then, or else the table is due to be copied.
    if table.columns.starts_with(&streamed.columns) {
        return Some(streamed);
    }
    // Columns that nothing reads may come and go, unless one that is read may have traded names with them.
    let [ours, theirs] = [table, &streamed].map(|table| rules.usage(&table.outline(), evolution, |_| true));
    let is_alike = (&ours.definitions, &ours.missing) == (&theirs.definitions, &theirs.missing)
        && ours
            .columns(&table.columns)
            .collect_vec()
            .starts_with(&theirs.columns(&streamed.columns).collect_vec());
    (is_alike && evolution.column_altered.is_none_or(|before| position >= before)).then_some(streamed)
}

/// Whether a column can go from one of these types to the other with no value printed otherwise.
pub(super) fn prints_alike(a: ObjectId, b: ObjectId) -> bool {
    const TEXT_AND_VARCHAR: [ObjectId; 2] = [25, 1043];
    a == b || [a, b].iter().all(|oid| TEXT_AND_VARCHAR.contains(oid))
}

fn has_identity(relation: &Relation, table: &Table) -> bool {
    let flagged = relation.columns.iter().positions(|column| column.in_identity);
    relation.full_identity == table.logs_whole_rows
        && match &table.identity {
            ReplicaIdentity::Key(key) => {
                relation.full_identity || table.is_key_presumed || flagged.eq(key.iter().copied())
            }
            ReplicaIdentity::Full { .. } | ReplicaIdentity::None => true,
        }
}

fn unknown(streamed: &RelationColumn) -> Column {
    Column {
        name: streamed.name.clone(),
        number: 0,
        type_oid: streamed.type_oid,
        type_modifier: streamed.type_modifier,
        type_name: String::new(),
        base_type_name: None,
        collation: None,
        has_ascii_case: false,
        has_full_case: false,
        ty: Type::Text,
        not_null: false,
        is_backfilled: false,
        version: None,
        type_versions: Default::default(),
        named_objects: Default::default(),
    }
}

/// The table with other columns, unless they lack part of its key.
fn with_columns(table: &Table, columns: Vec<Column>) -> Option<Table> {
    let renumber = |key: &Vec<usize>| -> Option<Vec<usize>> {
        key.iter().map(|&index| columns.iter().position(|column| *column == table.columns[index])).collect()
    };
    let identity = match &table.identity {
        ReplicaIdentity::Key(key) => ReplicaIdentity::Key(renumber(key)?),
        ReplicaIdentity::Full { key: Some(key) } => ReplicaIdentity::Full { key: Some(renumber(key)?) },
        keyless => keyless.clone(),
    };
    Some(Table { columns, identity, ..table.clone() })
}
