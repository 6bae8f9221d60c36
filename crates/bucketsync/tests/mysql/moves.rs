//! A tenant moves from a Postgres shard to a MySQL one.

use std::time::Duration;

use bucketsync_testkit::{Cluster, MySql, Postgres, Proxy, Source};

use crate::support::{BINARY, Device};

const RULES: &str = r#"
config: {edition: 3}
streams:
  jobs:
    auto_subscribe: true
    query: SELECT * FROM jobs WHERE crew IN (SELECT crew FROM "directory.public".crews WHERE lead = auth.user_id())
sources:
  tenants:
    column: crew
    homes: SELECT crew, shard FROM "directory.public".crews
    of_user: SELECT crew FROM "directory.public".crews WHERE lead = auth.user_id()
"#;
const JOBS: &str =
    "CREATE TABLE jobs (id int PRIMARY KEY, crew int NOT NULL, n int); INSERT INTO jobs VALUES (1, 1, 0)";

fn postgres(tables: &str) -> Postgres {
    let postgres = Postgres::start().unwrap();
    postgres.sql(&format!("{tables}; CREATE PUBLICATION powersync FOR ALL TABLES")).unwrap();
    postgres
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL"]
async fn a_move_ends_while_its_new_home_keeps_fetching_rows_on_mysql() {
    let directory = postgres(
        "CREATE TABLE crews (crew int PRIMARY KEY, lead text, shard text);
         INSERT INTO crews VALUES (1, 'ada', 'old'), (2, 'bo', 'new')",
    );
    let (old, new) = (postgres(JOBS), MySql::start().unwrap());
    new.sql(&format!("{JOBS}, (2, 2, 0)")).unwrap();
    // The end of a move takes a round trip through the directory, in which the shard then always begins a fetch.
    let proxy = Proxy::start(directory.address()).await.unwrap();
    proxy.distance(Duration::from_millis(100));
    let mut all = [directory.connection(), old.connection(), new.connection()];
    all.iter_mut().zip(["directory", "old", "new"]).for_each(|(it, id)| it["id"] = id.into());
    (all[0]["tag"], all[0]["port"]) = ("directory".into(), proxy.address().port().into());
    let builder = Cluster::builder(BINARY, &directory, RULES).voters(1);
    let cluster =
        builder.configure(|it| it["replication"]["connections"] = all.into()).start().await.unwrap();
    new.sql(
        "DELIMITER $$\nCREATE EVENT writer ON SCHEDULE EVERY 1 HOUR DO BEGIN SET binlog_row_image = MINIMAL; LOOP
            UPDATE jobs SET n = n + 1 WHERE id = 2; DO SLEEP(0.01);
        END LOOP; END$$",
    )
    .unwrap();

    let mut device = Device::new();
    device.next_checkpoint(&cluster).await;
    directory.sql("UPDATE crews SET shard = 'new'").unwrap();
    new.sql("UPDATE jobs SET n = 1 WHERE id = 1").unwrap();
    let arrives = async {
        while device.rows()["1"]["n"] != "1" {
            device.next_checkpoint(&cluster).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), arrives).await.expect("the move has not ended");
}
