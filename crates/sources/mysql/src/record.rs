//! The control record: one row of a table that the operator may give us. Beside an archive, a second has the last marker.

use bucketsync_source_api::{ControlRecord, TableName};
use serde_json::Value;

use crate::Result;
use crate::catalog::{RECORD_TABLE, quoted};
use crate::wire::{Client, code, literal};

#[derive(Clone)]
pub struct RecordTable(String);

impl RecordTable {
    fn name(database: &str) -> String {
        quoted(&TableName { schema: database.into(), name: RECORD_TABLE.into() })
    }

    /// The statements that make it.
    pub fn setup(database: &str, account: &str) -> String {
        let name = Self::name(database);
        format!(
            "CREATE TABLE IF NOT EXISTS {name} (id INT PRIMARY KEY, revision BIGINT UNSIGNED NOT NULL, fields LONGBLOB NOT NULL); \
             GRANT SELECT, INSERT, UPDATE, DELETE ON {name} TO {account}"
        )
    }

    /// `None` if there is no such table, or the login may not read it.
    pub async fn find(client: &mut Client, database: &str) -> Result<Option<Self>> {
        let name = Self::name(database);
        match client.try_query(&format!("SELECT id, revision, fields FROM {name} LIMIT 0")).await? {
            Ok(_) => Ok(Some(Self(name))),
            Err(it) if matches!(it.code, code::NO_TABLE | code::NO_DATABASE | code::TABLE_DENIED) => Ok(None),
            Err(other) => Err(other.into()),
        }
    }

    /// Whether the login has the grants to write it. A read-only server answers before it looks at them.
    pub async fn is_writable(&self, client: &mut Client) -> Result<bool> {
        let name = &self.0;
        for statement in [
            format!("INSERT INTO {name} VALUES (1, 1, '')"),
            format!("UPDATE {name} SET revision = 1"),
            format!("DELETE FROM {name}"),
        ] {
            if client.try_query(&format!("EXPLAIN {statement}")).await?.is_err() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub async fn read(&self, client: &mut Client) -> Result<ControlRecord> {
        let rows = client.query(&format!("SELECT revision, fields FROM {} WHERE id = 1", self.0)).await?;
        let Some(row) = rows.first() else { return Ok(ControlRecord::default()) };
        let fields = serde_json::from_str(row.text(1)).map_err(ControlRecord::unreadable)?;
        Ok(ControlRecord { revision: row.parse(0)?, fields })
    }

    pub async fn update(
        &self,
        client: &mut Client,
        read: &ControlRecord,
        field: &str,
        value: Value,
    ) -> Result<bool> {
        let mut fields = read.fields.clone();
        match value {
            Value::Null => fields.remove(field),
            value => fields.insert(field.into(), value),
        };
        let [before, after] = [read.fields.clone(), fields].map(|it| literal(&Value::Object(it).to_string()));
        let name = &self.0;
        // A record that was dropped and made again may have the same revision.
        let sql = match read.revision {
            0 => format!("INSERT INTO {name} VALUES (1, 1, {after})"),
            revision => format!(
                "UPDATE {name} SET revision = revision + 1, fields = {after} \
                 WHERE id = 1 AND revision = {revision} AND fields = {before}"
            ),
        };
        match client.start(&sql).await? {
            Err(refusal) if refusal.code == code::DUPLICATE_KEY => Ok(false),
            changed => Ok(changed? == 1),
        }
    }

    pub async fn marker(&self, client: &mut Client) -> Result<Option<Vec<u8>>> {
        let rows = client.query(&format!("SELECT fields FROM {} WHERE id = 2", self.0)).await?;
        Ok(rows.first().map(|row| row.text(0).into()))
    }

    pub async fn set_marker(&self, client: &mut Client, content: &[u8]) -> Result<()> {
        client
            .query(&format!("REPLACE INTO {} VALUES (2, 0, X'{}')", self.0, hex::encode(content)))
            .await
            .map(drop)
    }

    pub async fn clear(&self, client: &mut Client) -> Result<()> {
        client.query(&format!("DELETE FROM {} WHERE id IN (1, 2)", self.0)).await.map(drop)
    }
}
