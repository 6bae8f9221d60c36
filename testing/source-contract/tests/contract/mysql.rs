//! MySQL.

use std::sync::Arc;

use async_trait::async_trait;
use bucketsync_ingest::Source;
use bucketsync_mysql::ConnectOptions;
use bucketsync_source_contract::{Migration, Row, Subject, Write};
use bucketsync_testkit::MySql;

mod on_mysql {
    bucketsync_source_contract::contract!(#[ignore = "needs MySQL"] start: super::Server::start());
}

struct Server {
    mysql: MySql,
    backup: Option<MySql>,
}

impl Server {
    fn start() -> Self {
        Self { mysql: MySql::start().unwrap(), backup: None }
    }

    /// It lets ingest's tasks run, since the call itself does not.
    async fn run(&self, sql: &str) {
        self.mysql.sql(sql).unwrap();
        tokio::task::yield_now().await;
    }
}

#[async_trait]
impl Subject for Server {
    fn source(&self) -> Arc<dyn Source> {
        let (options, _) = ConnectOptions::from_uri(&self.mysql.sync_url()).unwrap();
        let options = ConnectOptions { is_record_optional: true, ..options };
        bucketsync_ingest::connector(bucketsync_mysql::MySql::new(options))
    }

    async fn commit(&self, writes: &[Write]) {
        let statement = |Write { table, id, row }: &Write| match row {
            Some(Row { list, body }) => format!(
                "INSERT INTO {table} (id, list, body) VALUES ({id}, '{list}', '{body}') AS new
                 ON DUPLICATE KEY UPDATE list = new.list, body = new.body;"
            ),
            None => format!("DELETE FROM {table} WHERE id = {id};"),
        };
        self.run(&format!("BEGIN; {} COMMIT", String::from_iter(writes.iter().map(statement)))).await;
    }

    async fn migrate(&self, migration: Migration) {
        let sql = match migration {
            Migration::Create(table) => {
                format!("CREATE TABLE {table} (id int PRIMARY KEY, list text, body text)")
            }
            Migration::Drop(table) => format!("DROP TABLE {table}"),
            Migration::Truncate(table) => format!("TRUNCATE {table}"),
            Migration::AddColumn(table) => format!("ALTER TABLE {table} ADD added int DEFAULT 1"),
            Migration::Replace { old, new } => {
                format!("RENAME TABLE {old} TO gone, {new} TO {old}; DROP TABLE gone")
            }
        };
        self.run(&sql).await;
    }

    async fn lose_changes(&mut self) {
        self.mysql.lose_log().unwrap();
    }

    async fn restart(&mut self, is_crash: bool) {
        if is_crash { self.mysql.crash() } else { self.mysql.stop() }.unwrap();
        self.mysql.restart().unwrap();
    }

    async fn back_up(&mut self) {
        self.backup = Some(self.mysql.snapshot().unwrap());
    }

    async fn restore(&mut self) {
        let lost = std::mem::replace(&mut self.mysql, self.backup.take().unwrap());
        self.mysql.take_address_of(lost).unwrap();
    }
}
