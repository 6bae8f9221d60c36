//! MongoDB, where some collections have post-images and the others' updates are looked up.

use std::sync::Arc;

use async_trait::async_trait;
use bucketsync_ingest::Source;
use bucketsync_mongodb::ConnectOptions;
use bucketsync_source_contract::{Migration, Row, Subject, Write};
use bucketsync_testkit::{MongoDb, MongoDbBackup, Source as _};
use mongodb::Database;
use mongodb::bson::{Document, doc};

mod on_mongodb {
    bucketsync_source_contract::contract!(#[ignore = "needs MongoDB"] start: super::Server::start().await);
}

/// For the testkit's futures, which the compiler cannot prove to be `Send`.
fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(future))
}

struct Server {
    server: MongoDb,
    app: Database,
    backup: Option<MongoDbBackup>,
}

impl Server {
    async fn start() -> Self {
        let server = MongoDb::start().await.unwrap();
        Self { app: server.database().await.unwrap(), server, backup: None }
    }
}

#[async_trait]
impl Subject for Server {
    const KEY: &'static str = "_id";

    fn source(&self) -> Arc<dyn Source> {
        let options = ConnectOptions::new(&self.server.url(), None, None, None).unwrap();
        bucketsync_ingest::connector(bucketsync_mongodb::MongoDb(options))
    }

    async fn commit(&self, writes: &[Write]) {
        let mut session = self.app.client().start_session().await.unwrap();
        session.start_transaction().await.unwrap();
        for run in writes.chunk_by(|a, b| (a.table, a.row.is_some()) == (b.table, b.row.is_some())) {
            let statements = Vec::from_iter(run.iter().map(|Write { id, row, .. }| match row {
                Some(Row { list, body }) => {
                    doc! {"q": {"_id": id}, "u": {"$set": {"list": list, "body": body}}, "upsert": true}
                }
                None => doc! {"q": {"_id": id}, "limit": 1},
            }));
            let command = match run[0].row {
                Some(_) => doc! {"update": run[0].table, "updates": statements},
                None => doc! {"delete": run[0].table, "deletes": statements},
            };
            let reply = self.app.run_command(command).session(&mut session).await.unwrap();
            assert!(!reply.contains_key("writeErrors"), "{reply}");
        }
        session.commit_transaction().await.unwrap();
    }

    async fn migrate(&self, migration: Migration) {
        let table = |name| self.app.collection::<Document>(name);
        match migration {
            Migration::Create(name) => {
                let images = doc! {"enabled": rand::random::<bool>()};
                self.app
                    .run_command(doc! {"create": name, "changeStreamPreAndPostImages": images})
                    .await
                    .unwrap();
            }
            Migration::Drop(name) => table(name).drop().await.unwrap(),
            Migration::Truncate(name) => {
                table(name)
                    .aggregate([doc! {"$match": {"$expr": false}}, doc! {"$out": name}])
                    .await
                    .unwrap();
            }
            Migration::AddColumn(name) => {
                _ = table(name).update_many(doc! {}, doc! {"$set": {"added": 1}}).await.unwrap()
            }
            Migration::Replace { old, new } => {
                let rename = doc! {"renameCollection": format!("app.{new}"), "to": format!("app.{old}"), "dropTarget": true};
                self.app.client().database("admin").run_command(rename).await.unwrap();
            }
        }
    }

    async fn lose_changes(&mut self) {
        block_on(self.server.lose_log()).unwrap();
    }

    async fn restart(&mut self, is_crash: bool) {
        // A crash would otherwise lose the writes that were not yet journaled.
        block_on(self.server.admin(doc! {"fsync": 1})).unwrap();
        if is_crash { self.server.crash() } else { self.server.stop() }.unwrap();
        block_on(self.server.restart()).unwrap();
        self.app = self.server.database().await.unwrap();
    }

    async fn back_up(&mut self) {
        self.backup = Some(block_on(self.server.back_up()).unwrap());
    }

    async fn restore(&mut self) {
        block_on(self.server.restore(self.backup.as_ref().unwrap())).unwrap();
        self.app = self.server.database().await.unwrap();
    }
}
