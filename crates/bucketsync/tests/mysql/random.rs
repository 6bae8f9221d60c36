//! Random writes, cascades and migrations, while nodes and the source are stopped. Every checkpoint must be a state that
//! the source has had, and no earlier than the last.
//!
//! `MIGRATION_SEED=7 MIGRATION_STEPS=2000` repeats or lengthens a run.

use std::sync::Mutex;
use std::time::Duration;

use bucketsync_testkit::{Cluster, MySql};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::{Device, Rows, SCHEMA, builder, truth};

/// Scripts that each change what Ada sees at most once. Any may fail, as when a table is missing.
fn draw(dice: &mut StdRng, step: u32) -> Vec<String> {
    let (id, other, crew) = (dice.random_range(1..80), dice.random_range(1..80), dice.random_range(0..4));
    let write = format!(
        "UPDATE jobs SET title = 's{step}', crew = {crew} WHERE id IN ({id}, {other});
         REPLACE INTO jobs (id, crew, title) VALUES ({id} + 1, 1, 'n{step}'); DELETE FROM jobs WHERE id = {other} + 1;"
    );
    let join = format!(
        "INSERT IGNORE INTO crews (id) VALUES ({crew}); REPLACE INTO members VALUES ({id} % 5, 'ada', {crew});"
    );
    let within = |setting: &str, body: &str| vec![format!("SET {setting}; BEGIN; {body} COMMIT")];
    let ddl = |sql: &str| sql.split(';').map(str::to_owned).collect();
    match dice.random_range(0..60) {
        0..20 => within("@a = 1", &write),
        20..28 => within("@a = 1", &join),
        28..32 => within("@a = 1", &format!("DELETE FROM crews WHERE id = {crew}; {write}")),
        32 => within("@a = 1", &format!("{join} DELETE FROM crews WHERE id = {crew};")),
        33 => ddl(&format!("UPDATE crews SET id = {} WHERE id = {crew}", id % 4)),
        34 | 35 => within("binlog_row_image = MINIMAL", &(write + &join)),
        36 => within("binlog_transaction_compression = ON", &write),
        37 => within("binlog_format = STATEMENT", &write),
        38 | 39 => {
            let end = if crew == 0 { "ROLLBACK" } else { "COMMIT" };
            vec![format!("XA START 'x'; {write} XA END 'x'; XA PREPARE 'x'"), format!("XA {end} 'x'")]
        }
        40 | 41 => ddl(&format!("ALTER TABLE jobs ADD extra int DEFAULT {step} {}", ["FIRST", ""][crew % 2])),
        42 => ddl("ALTER TABLE jobs DROP extra"),
        43 => ddl(&format!("ALTER TABLE jobs MODIFY crew int {}", ["FIRST", "AFTER id", "AFTER title"][crew % 3])),
        44 => ddl("ALTER TABLE jobs RENAME COLUMN extra TO crew, RENAME COLUMN crew TO extra"),
        45 => ddl(&format!("ALTER TABLE jobs MODIFY title varchar({})", 40 + id * 5)),
        46 | 47 => ddl(&format!(
            "DROP TABLE IF EXISTS ghost; CREATE TABLE ghost LIKE jobs; INSERT INTO ghost SELECT * FROM jobs WHERE id <> {id};
             RENAME TABLE jobs TO old, ghost TO jobs, old TO ghost"
        )),
        48 => ddl("RENAME TABLE jobs TO old, ghost TO jobs, old TO ghost"),
        49 => ddl("RENAME TABLE jobs TO away; DELETE FROM away LIMIT 1; ALTER TABLE away RENAME jobs"),
        50 => ddl("DROP TABLE jobs; CREATE TABLE jobs (title varchar(40), crew int, id int PRIMARY KEY)"),
        51 => ddl("TRUNCATE jobs"),
        52 => ddl("ALTER TABLE members DROP FOREIGN KEY of_crew"),
        53..56 => vec![format!(
            "SET foreign_key_checks = 0; ALTER TABLE members ADD CONSTRAINT of_crew FOREIGN KEY (crew) REFERENCES crews (id)
             ON DELETE {0} ON UPDATE {0}",
            ["CASCADE", "SET NULL"][crew % 2]
        )],
        56 => ddl(&format!("ALTER TABLE crews MODIFY name varchar(20) {}", ["FIRST", "AFTER id"][crew % 2])),
        57 => ddl("OPTIMIZE TABLE jobs"),
        _ => ddl("FLUSH BINARY LOGS"),
    }
}

async fn disturb(dice: &mut StdRng, cluster: &Cluster, mysql: &mut MySql) {
    // A stopped node stays down for some steps, so that the next leader has a backlog.
    let down = cluster.nodes().iter().filter(|node| !node.is_up()).collect::<Vec<_>>();
    match dice.random_range(0..100) {
        0..15 if !down.is_empty() => down.iter().for_each(|node| node.start().unwrap()),
        0..2 => cluster.leader().await.unwrap().kill(),
        2 if down.is_empty() && dice.random() => cluster.nodes().iter().for_each(|node| node.kill()),
        15 if dice.random() => mysql.crash().and_then(|()| mysql.restart()).unwrap(),
        _ => tokio::time::sleep(Duration::from_millis(dice.random_range(0..60))).await,
    }
}

async fn random_migrations(version: &'static str) {
    let number = |name| std::env::var(name).ok().map(|it| it.parse::<u64>().unwrap());
    let (seed, steps) =
        (number("MIGRATION_SEED").unwrap_or_else(rand::random), number("MIGRATION_STEPS").unwrap_or(300));
    println!("MIGRATION_SEED={seed}");
    let (mut mysql, dice) =
        (MySql::builder().version(version).start().unwrap(), &mut StdRng::seed_from_u64(seed));
    mysql.sql(&format!("{SCHEMA} DELETE FROM jobs WHERE id > 80")).unwrap();
    let cluster = builder(&mysql, 3).start().await.unwrap();
    let (mut history, seen) = (vec![("the start".to_owned(), truth(&mysql))], Mutex::new(Vec::<Rows>::new()));
    let mut device = Device::new();

    let write = async {
        for step in 0..steps as u32 {
            for script in draw(dice, step) {
                _ = mysql.sql(&script);
                history.push((script, truth(&mysql)));
                tokio::task::yield_now().await;
            }
            disturb(dice, &cluster, &mut mysql).await;
        }
        cluster.nodes().iter().filter(|node| !node.is_up()).for_each(|node| node.start().unwrap());
        let last = "SET foreign_key_checks = 0; BEGIN; REPLACE INTO members VALUES (9, 'ada', 9);
                    INSERT INTO jobs (id, crew) VALUES (999, 9); COMMIT";
        mysql.sql(last).unwrap();
        history.push((last.into(), truth(&mysql)));
        let has_ended =
            async || seen.lock().unwrap().last().is_some_and(|it| it.contains_key("999")).then_some(());
        bucketsync_testkit::wait_for("the last write", has_ended).await.unwrap();
    };
    let read = async {
        loop {
            device.next_checkpoint(&cluster).await;
            seen.lock().unwrap().push(device.rows());
        }
    };
    tokio::select! { () = write => {}, () = read => {} }

    let (mut at, mut matched) = (0, 0);
    for rows in seen.into_inner().unwrap() {
        let Some(ahead) = history[at..].iter().position(|(_, state)| *state == rows) else {
            let scripts: Vec<_> =
                history[at..].iter().take(30).map(|(script, state)| (script, state.len())).collect();
            panic!(
                "after {:?}, a checkpoint has rows that the source never had: {rows:?}\n{scripts:#?}",
                history[at].1
            );
        };
        (at, matched) = (at + ahead, matched + u64::from(ahead > 0));
    }
    println!("{matched} states were seen");
    assert_eq!((at, device.tablet.counters().mismatches), (history.len() - 1, 0));
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn random_migrations_on_mysql_8_0() {
    random_migrations("8.0").await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn random_migrations_on_mysql_8_4() {
    random_migrations("8.4").await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn random_migrations_on_mysql_9() {
    random_migrations("9").await;
}
