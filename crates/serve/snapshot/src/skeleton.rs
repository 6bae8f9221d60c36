//! The stock client's database with everything but its rows, as SQLite itself writes it.
//!
//! The b-trees that hold rows are left as empty root pages. Their other pages follow the skeleton, and the roots are then replaced.

use std::collections::HashMap;

use bucketsync_model::OpId;
use bucketsync_store::Head;
use rusqlite::{Connection, MAIN_DB, params};
use serde::Serialize;

use crate::btree::{PAGE_BYTES, PageNumber};
use crate::request::{ClientSchema, TableKind};

/// The priority under which the client records a sync of all buckets.
const ALL_PRIORITIES: i32 = i32::MAX;

/// SQLite stores a smaller integer in six bytes or fewer.
const LEAST_OF_EIGHT_BYTES: i64 = 1 << 47;

pub struct Skeleton {
    pub pages: Vec<u8>,
    pub roots: Roots,
}

/// The root page of each b-tree that holds rows.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Roots {
    pub oplog: PageNumber,
    pub oplog_by_row: PageNumber,
    pub oplog_by_op: PageNumber,
    pub oplog_by_key: PageNumber,
    pub untyped: Indexed,
    pub updated_rows: PageNumber,
    pub tables: Vec<Table>,
}

/// The roots of a table and of its primary key's index.
pub type Indexed = (PageNumber, PageNumber);

/// Where one synced table's rows go, apart from the op log.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Table {
    pub name: String,
    pub own: Option<Indexed>,
    pub is_untyped: bool,
    /// The next checkpoint must publish them.
    pub is_updated: bool,
}

impl Skeleton {
    /// Buckets are numbered from 1, and the bookmark comes last. `tables` are those that have rows.
    /// Two skeletons of the same arguments differ only in their client id and their time.
    pub fn new<'a>(
        buckets: impl Iterator<Item = (&'a str, &'a Head)>,
        (bookmark, checkpoint): &(String, OpId),
        tables: impl Iterator<Item = &'a str>,
        schema: Option<&ClientSchema>,
    ) -> rusqlite::Result<Self> {
        let mut connection = Connection::open_in_memory()?;
        connection.execute_batch(&format!("PRAGMA page_size = {PAGE_BYTES}; BEGIN"))?;
        connection.execute_batch(include_str!("tables.sql"))?;
        connection
            .execute("INSERT INTO ps_kv VALUES ('client_id', ?)", [uuid::Uuid::new_v4().to_string()])?;

        let tables: Vec<_> = tables.map(|name| (name, TableKind::of(name, schema))).collect();
        // A partial checkpoint publishes only the ops above a bucket's applied mark, so the mark goes below them all if
        // some rows are still unpublished. It is not 0, at which the client takes a REMOVE to have no row to delete.
        let has_unpublished = tables.iter().any(|(_, kind)| kind.is_unpublished());

        // A client checks only a bucket's total. So the rows have checksums of 0, as if one MOVE had carried them all.
        let mut insert = connection.prepare(
            "INSERT INTO ps_buckets (name, last_op, last_applied_op, add_checksum, count_at_last)
             VALUES (?, ?, ?, ?, ?)",
        )?;
        for (name, head) in buckets {
            let (position, count) =
                (head.last_op.wire().0.cast_signed(), head.fresh_op_count().cast_signed());
            let applied = if has_unpublished { 1 } else { position };
            insert.execute(params![name, position, applied, head.checksum.0, count])?;
        }
        // A kept part needs a skeleton of the same size at a later checkpoint. A position takes six bytes or eight, and the
        // applied mark, which means nothing without rows, makes up the difference.
        let position = checkpoint.wire().0.cast_signed();
        let applied =
            if position < LEAST_OF_EIGHT_BYTES { LEAST_OF_EIGHT_BYTES } else { LEAST_OF_EIGHT_BYTES - 1 };
        insert.execute(params![bookmark, position, applied, 0, 1])?;
        drop(insert);

        for (name, _) in tables.iter().filter(|(_, kind)| *kind == TableKind::View) {
            let name = name.replace('"', "\"\"");
            connection.execute(
                &format!("CREATE TABLE \"ps_data__{name}\" (id TEXT PRIMARY KEY NOT NULL, data TEXT)"),
                [],
            )?;
        }
        // An app waits for `hasSynced` before it trusts its tables, and raw ones are still empty.
        if tables.iter().all(|(_, kind)| *kind != TableKind::Raw) {
            connection.execute("INSERT INTO ps_sync_state VALUES (?, datetime())", [ALL_PRIORITIES])?;
        }
        connection.execute_batch("COMMIT")?;
        Ok(Self { roots: Roots::read(&connection, &tables)?, pages: connection.serialize(MAIN_DB)?.to_vec() })
    }

    pub fn page_count(&self) -> PageNumber {
        (self.pages.len() / PAGE_BYTES) as PageNumber
    }

    /// Makes it the start of a database with these root pages, and this many pages in all.
    pub fn graft(&mut self, roots: &[(PageNumber, Vec<u8>)], page_count: PageNumber) {
        for (number, page) in roots {
            self.pages[(*number as usize - 1) * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(page);
        }
        self.pages[28..32].copy_from_slice(&page_count.to_be_bytes());
    }
}

impl Roots {
    fn read(connection: &Connection, tables: &[(&str, TableKind)]) -> rusqlite::Result<Self> {
        let mut query = connection.prepare("SELECT name, rootpage FROM sqlite_schema")?;
        let roots = query.query_map([], |row| Ok((row.get(0)?, row.get(1)?)))?;
        let roots: HashMap<String, PageNumber> = roots.collect::<Result<_, _>>()?;
        let indexed = |name: &str| (roots[name], roots[&format!("sqlite_autoindex_{name}_1")]);
        let table = |&(name, kind): &(&str, TableKind)| Table {
            name: name.into(),
            own: (kind == TableKind::View).then(|| indexed(&format!("ps_data__{name}"))),
            is_untyped: matches!(kind, TableKind::Untyped | TableKind::Unknown),
            is_updated: kind.is_unpublished(),
        };
        Ok(Self {
            oplog: roots["ps_oplog"],
            oplog_by_row: roots["ps_oplog_row"],
            oplog_by_op: roots["ps_oplog_opid"],
            oplog_by_key: roots["ps_oplog_key"],
            untyped: indexed("ps_untyped"),
            updated_rows: roots["ps_updated_rows"],
            tables: tables.iter().map(table).collect(),
        })
    }
}
