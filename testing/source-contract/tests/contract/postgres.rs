//! Postgres.

use std::sync::Arc;

use async_trait::async_trait;
use bucketsync_ingest::Source;
use bucketsync_postgres::{ConnectOptions, Database, SslMode};
use bucketsync_source_contract::{Migration, Row, Subject, Write, contract};
use bucketsync_testkit::Postgres;

contract!(start: Server::start().await);

struct Server {
    postgres: Postgres,
    client: tokio_postgres::Client,
    backup: Option<Postgres>,
}

impl Server {
    async fn start() -> Self {
        let postgres = Postgres::start().unwrap();
        postgres.sql("CREATE PUBLICATION powersync FOR ALL TABLES").unwrap();
        Self { client: postgres.client().await.unwrap(), postgres, backup: None }
    }
}

#[async_trait]
impl Subject for Server {
    fn source(&self) -> Arc<dyn Source> {
        let options = ConnectOptions::from_uri(&self.postgres.url()).unwrap();
        bucketsync_ingest_postgres::postgres(Database::new(ConnectOptions {
            ssl_mode: SslMode::Disable,
            ..options
        }))
    }

    async fn commit(&self, writes: &[Write]) {
        let statement = |Write { table, id, row }: &Write| match row {
            Some(Row { list, body }) => format!(
                "INSERT INTO {table} (id, list, body) VALUES ({id}, '{list}', '{body}')
                 ON CONFLICT (id) DO UPDATE SET list = excluded.list, body = excluded.body;"
            ),
            None => format!("DELETE FROM {table} WHERE id = {id};"),
        };
        self.client.batch_execute(&String::from_iter(writes.iter().map(statement))).await.unwrap();
    }

    async fn migrate(&self, migration: Migration) {
        let sql = match migration {
            Migration::Create(table) => {
                format!("CREATE TABLE {table} (id int PRIMARY KEY, list text, body text)")
            }
            Migration::Drop(table) => format!("DROP TABLE {table}"),
            Migration::Truncate(table) => format!("TRUNCATE {table}"),
            Migration::AddColumn(table) => format!("ALTER TABLE {table} ADD added int DEFAULT 1"),
            Migration::Replace { old, new } => format!("DROP TABLE {old}; ALTER TABLE {new} RENAME TO {old}"),
        };
        self.client.batch_execute(&sql).await.unwrap();
    }

    async fn lose_changes(&mut self) {
        let end_reader = "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots";
        self.client.batch_execute(end_reader).await.unwrap();
        self.client
            .batch_execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
            .await
            .unwrap();
    }

    async fn restart(&mut self, is_crash: bool) {
        if is_crash { self.postgres.crash() } else { self.postgres.stop() }.unwrap();
        self.postgres.restart().unwrap();
        self.client = self.postgres.client().await.unwrap();
    }

    async fn back_up(&mut self) {
        self.backup = Some(self.postgres.snapshot().unwrap());
        self.client = self.postgres.client().await.unwrap();
    }

    async fn restore(&mut self) {
        let lost = std::mem::replace(&mut self.postgres, self.backup.take().unwrap());
        self.postgres.take_address_of(lost).unwrap();
        self.client = self.postgres.client().await.unwrap();
    }
}
