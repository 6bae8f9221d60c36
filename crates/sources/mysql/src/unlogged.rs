//! Finds the tables that were altered, or made again and filled, with the binlog turned off. Loading a dump does that.
//!
//! The catalog has the second at which each table was made, and that of its last write. The first is always compared with
//! the binlog. The second also moves for a write that was undone, so it counts only while a load may be under way, and
//! only for a new table to which the binlog shows no write.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bucketsync_source_api::{TableName, Wanted};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::binlog::Offset;
use crate::catalog::{Definition, by_table, condition, table_id};
use crate::column::Type;
use crate::server::Server;
use crate::wire::Client;

/// A load is over when it has changed no synced table for this long.
const PAUSE_SECONDS: u64 = 300;
/// The longest that the load of one table may take.
const LOAD_SECONDS: u64 = 86_400;

/// Those whose tables now have a column of another type, or as many columns under other names or in another order. It waits
/// for no lock.
pub async fn with_other_columns(
    client: &mut Client,
    mut tables: Vec<Arc<Definition>>,
) -> Result<Vec<Arc<Definition>>> {
    if tables.is_empty() {
        return Ok(tables);
    }
    let wanted = Wanted { names: tables.iter().map(|it| it.name.clone()).collect(), ..Wanted::default() };
    let sql = format!(
        "SELECT TABLE_SCHEMA, TABLE_NAME, COLUMN_NAME, COLUMN_TYPE, CHARACTER_SET_NAME, COLLATION_NAME \
         FROM information_schema.COLUMNS WHERE {} ORDER BY ORDINAL_POSITION",
        condition(&wanted, "TABLE_SCHEMA")
    );
    let columns = by_table(client, &sql).await?;
    tables.retain(|table| {
        let Some(now) = columns.get(&table.name) else { return false };
        now.iter().zip(&table.columns).any(|(column, then)| match column.text(2) == then.name {
            true => Type::parse(column.text(3), column.text(4), column.text(5)).as_ref() != Some(&then.ty),
            false => now.len() == table.columns.len(),
        })
    });
    Ok(tables)
}

/// What the catalog said from one second on. Times are in seconds since 1970.
pub struct Times {
    pub now: u64,
    /// They show no logged change beyond here.
    pub before: Offset,
    /// When each was made, and last written.
    tables: Vec<(TableName, u64, u64)>,
}

impl Times {
    pub async fn read(server: &mut Server, wanted: &Wanted) -> Result<Self> {
        let (now, mut tables) = (server.clock().await?.as_secs(), Vec::new());
        if *wanted != Wanted::default() {
            let sql = format!(
                "SELECT TABLE_SCHEMA, TABLE_NAME, UNIX_TIMESTAMP(CREATE_TIME), \
                 IF(UNIX_TIMESTAMP(CREATE_TIME) + {LOAD_SECONDS} > {now}, UNIX_TIMESTAMP(UPDATE_TIME), 0) \
                 FROM information_schema.TABLES WHERE ENGINE = 'InnoDB' AND {}",
                condition(wanted, "TABLE_SCHEMA")
            );
            for row in server.client.query(&sql).await? {
                let name = TableName { schema: row.text(0).into(), name: row.text(1).into() };
                tables.push((name, row.parse(2)?, if row.text(3).is_empty() { 0 } else { row.parse(3)? }));
            }
        }
        Ok(Self { now, before: server.log_status().await?.end, tables })
    }
}

/// It is stored with the cursor. Tables go by their ids.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Unlogged {
    /// Whatever happened before this second has been dealt with.
    checked: Option<u64>,
    /// The second of each table's last logged DDL, unless that is earlier.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    altered: BTreeMap<u32, u64>,
    /// Until when a load may be under way.
    #[serde(skip_serializing_if = "Option::is_none")]
    loading: Option<u64>,
    /// The tables that have had a logged write meanwhile.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    written: BTreeSet<u32>,
}

impl Unlogged {
    /// For a stream whose tables are all copied after this second has begun.
    pub fn since(second: u64) -> Self {
        Self { checked: Some(second), loading: Some(second + PAUSE_SECONDS), ..Self::default() }
    }

    pub fn watches_writes(&self) -> bool {
        self.loading.is_some()
    }

    pub fn is_written(&self, name: &TableName) -> bool {
        self.written.contains(&table_id(name))
    }

    pub fn note_written(&mut self, name: &TableName) {
        self.written.insert(table_id(name));
    }

    pub fn note_ddl(&mut self, name: &TableName, second: u64) {
        self.altered.insert(table_id(name), second);
    }

    /// The tables to compare. The stream must have passed [`Times::before`].
    pub fn check(&mut self, times: Times) -> Vec<TableName> {
        let (checked, mut changed) = (self.checked.replace(times.now).unwrap_or(u64::MAX), Vec::new());
        for (name, made, written) in times.tables {
            let id = table_id(&name);
            let is_unlogged = |second| second >= checked && Some(&second) > self.altered.get(&id);
            if is_unlogged(made)
                || self.watches_writes() && !self.written.contains(&id) && is_unlogged(written)
            {
                self.written.remove(&id);
                changed.push(name);
            }
        }
        self.altered.retain(|_, second| *second >= times.now);
        if !changed.is_empty() {
            self.loading = Some(times.now + PAUSE_SECONDS);
        } else if self.loading.take_if(|until| *until < times.now).is_some() {
            self.written.clear();
        }
        changed
    }
}
