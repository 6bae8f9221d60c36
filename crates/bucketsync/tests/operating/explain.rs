//! `explain`, where a careless answer would mislead.

use bucketsync_client::Connection;
use bucketsync_testkit::{Cluster, Postgres, wait_for};
use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn a_row_counts_as_sent_only_if_the_device_had_its_bucket_at_its_last_checkpoint() {
    let (cluster, postgres) = start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let about =
        async |key| node.admin(&["explain", "--user", "ada", "--table", "jobs", "--key", key]).await.unwrap();
    let until = async |key, part| {
        wait_for(part, async || Some(about(key).await).filter(|it| it.contains(part))).await.unwrap()
    };
    drop(device.sync(node, &postgres).await);
    let denied = until("1", "client left").await;
    assert_has(
        &denied,
        r#"the row's `crew` is "south", but the user has only "north", from each row of public.members with "ada""#,
    );

    postgres
        .sql("INSERT INTO members VALUES ('ada', 'south'); UPDATE jobs SET title = '' WHERE id = 4")
        .unwrap();
    let granted = until("1", "no checkpoint since the row's bucket was granted").await;
    assert_has(&granted, "No device of theirs is known to have been sent it");
    assert_has(&about("2").await, "Device tablet-1 was sent the row as it is now");
    assert_has(&about("4").await, "no checkpoint since the row last changed");
    node.deploy(&rules_with_notices()).await.unwrap();
    assert_has(&about("2").await, "no checkpoint since the sync config was deployed");
    device.sync(node, &postgres).await;
    until("1", "Device tablet-1 was sent the row as it is now").await;
}

#[tokio::test]
async fn an_emptied_device_is_not_said_to_have_the_row_after_an_undo() {
    let (cluster, postgres) = start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let until = async |part| {
        let about =
            async || node.admin(&["explain", "--user", "ada", "--table", "jobs", "--key", "2"]).await.ok();
        wait_for(part, async || about().await.filter(|it| it.contains(part))).await.unwrap()
    };
    let mut connection = device.sync(node, &postgres).await;
    node.admin(&["devices", "revoke", "--user", "ada"]).await.unwrap();
    while !device.titles("jobs").is_empty() {
        if device.complete(&mut connection).await.is_none() {
            connection = device.connect(&node.url()).await.unwrap();
        }
    }
    drop(connection);
    node.admin(&["devices", "revoke", "--user", "ada", "--undo"]).await.unwrap();
    let said = until("The user gets the row").await;
    assert_has(&said, "No device of theirs is known to have been sent it");
    assert_has(&said, "Device tablet-1 was last sent the empty checkpoint");
    device.sync(node, &postgres).await;
    until("Device tablet-1 was sent the row as it is now").await;
}

#[tokio::test]
async fn a_user_is_not_said_to_lack_a_row_while_the_node_with_her_request_is_silent() {
    let postgres = Postgres::start().unwrap();
    postgres.sql(SITES).unwrap();
    let cluster = Cluster::builder(BINARY, &postgres, STREAMS).voters(3).start().await.unwrap();
    let request =
        br#"{"streams": {"subscriptions": [{"stream": "sites", "parameters": {"region": "west"}}]}}"#;
    let (url, token) = (cluster.node(2).url().parse().unwrap(), cluster.token("ada"));
    let mut connection = Connection::open(&url, &token, request, Default::default()).await.unwrap();
    connection.next_line().await.unwrap();
    let about = async |more: &[&str]| {
        let args =
            ["explain", "--user", "ada", "--table", "sites", "--key", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"];
        wait_for("an answer", async || cluster.node(0).admin(&[&args, more].concat()).await.ok())
            .await
            .unwrap()
    };
    wait_for("her request", async || about(&[]).await.contains("The user gets the row").then_some(()))
        .await
        .unwrap();

    cluster.node(2).kill();
    let said = about(&[]).await;
    assert_has(&said, "It is not known whether the user gets the row");
    assert!(!said.contains("`sites`, line"), "{said}");
    assert_has(
        &about(&["--subscribe", r#"sites={"region": "east"}"#]).await,
        "The user has none of the row's buckets",
    );
}

#[tokio::test]
async fn a_row_is_not_called_current_while_its_change_may_be_waiting() {
    let (cluster, postgres) = start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let _connection = device.sync(node, &postgres).await;
    postgres.sql("ALTER PUBLICATION powersync SET (publish = 'insert')").unwrap();
    postgres.sql("UPDATE jobs SET title = 'later' WHERE id = 2").unwrap();
    let said = node.admin(&["explain", "--user", "ada", "--table", "jobs", "--key", "2"]).await.unwrap();
    assert!(!said.contains("was sent the row as it is now"), "{said}");
    assert_has(&said, "This node is behind the source");
}

#[tokio::test]
async fn it_says_how_it_read_a_composite_key_and_refuses_a_second_user() {
    let (cluster, _postgres) = start(1).await;
    let node = cluster.node(0);
    let said =
        node.admin(&["explain", "--table", "members", "--key", "north", "--key", "ada"]).await.unwrap();
    assert_has(&said, r#"in the order of the table's columns: user_id "north", crew "ada""#);
    assert_has(
        &refused(node, &["explain", "--user", "ada", "--claims", r#"{"sub": "bo"}"#]).await,
        "not the user",
    );
}

const SITES: &str = "
    CREATE TABLE sites (id uuid PRIMARY KEY, region text, archived bool NOT NULL);
    CREATE TABLE jobs (id int PRIMARY KEY, crew text);
    INSERT INTO sites VALUES ('a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 'west', false),
                             ('b0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 'west', true);
    INSERT INTO jobs VALUES (33, 'north'), (34, NULL);
    CREATE PUBLICATION powersync FOR ALL TABLES;";
const STREAMS: &str = "\
config: {edition: 3}
streams:
  sites:
    query: SELECT * FROM sites WHERE NOT archived AND region = subscription.parameter('region')
  jobs:
    auto_subscribe: true
    query: SELECT * FROM jobs WHERE crew = connection.parameter('crew') AND auth.user_id() <> 'cy'
";

#[tokio::test]
async fn it_uses_real_requests_reads_keys_as_postgres_does_and_names_the_condition_that_fails() {
    let mut postgres = Postgres::start().unwrap();
    postgres.sql(SITES).unwrap();
    let cluster = Cluster::builder(BINARY, &postgres, STREAMS).voters(3).start().await.unwrap();
    let node = cluster.node(0);
    let about = async |user, table, key, more: &[&str]| {
        node.admin(&[&["explain", "--user", user, "--table", table, "--key", key], more].concat())
            .await
            .unwrap()
    };
    let (site, archived) = ("A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11", "b0eebc999c0b4ef8bb6d6bb9bd380a11");
    let unknown = about("ada", "sites", site, &[]).await;
    assert_has(&unknown, "`sites`, line 4: the tablet does not subscribe to it");
    assert_has(&unknown, "No request of this user is known");

    let mut device = Device::new(&cluster);
    let subscription = json!({"stream": "sites", "parameters": {"region": "west"}});
    let streams = json!({"include_defaults": true, "subscriptions": [subscription]});
    let fields = json!({"parameters": {"crew": "north"}, "streams": streams});
    let request = device.tablet.connect_with(fields.as_object().unwrap());
    let url = cluster.node(1).url().parse().unwrap();
    let mut connection =
        Connection::open(&url, &cluster.token("ada"), &request, Default::default()).await.unwrap();
    device.complete(&mut connection).await.unwrap();
    assert_eq!(device.tablet.rows().count(), 2);
    for (table, key) in [("sites", site), ("jobs", "033")] {
        let is_sent = async || about("ada", table, key, &[]).await.contains("was sent the row").then_some(());
        wait_for("the checkpoint to be noted", is_sent).await.unwrap();
    }

    let east = about("ada", "sites", site, &["--subscribe", r#"sites={"region":"east"}"#]).await;
    assert_has(&east, r#"is "east""#);
    assert_has(&about("cy", "jobs", "33", &["--parameters", r#"{"crew":"north"}"#]).await, "'cy'");
    assert_has(&about("bo", "jobs", "33", &[]).await, "has no value");
    let filtered = about("ada", "sites", archived, &[]).await;
    assert_has(&filtered, "it exists, but no query selects it");
    assert!(filtered.lines().any(|it| it.contains("line 4") && it.contains("archived")), "{filtered}");
    assert_has(&about("ada", "jobs", "34", &[]).await, r#"`"crew"` is NULL"#);
    assert_has(&about("ada", "jobs", "35", &[]).await, "the source has no row with that key");
    let mistyped = refused(node, &["explain", "--table", "jobs", "--key", "1'; DROP TABLE jobs; --"]).await;
    assert_has(&mistyped, "that is not a key of public.jobs");

    postgres.stop().unwrap();
    let blind = about("ada", "jobs", "33", &[]).await;
    assert_has(&blind, "could not be read from the source");
    assert_has(&blind, "The user gets the row");
}

const ORGS: &str = "
    CREATE TYPE role AS ENUM ('admin', 'guest');
    CREATE TABLE members (id int PRIMARY KEY, login text, org int, role role, is_active bool);
    CREATE TABLE projects (id uuid PRIMARY KEY, org int, closed_on date);
    CREATE TABLE tasks (id int PRIMARY KEY, project uuid);
    CREATE TABLE trips (id int PRIMARY KEY, org int, day int);
    INSERT INTO members VALUES (1, 'idle', 7, 'admin', false), (2, 'guest', 7, 'guest', true), (3, 'both', 7, 'guest', false),
        (4, 'moved', 7, 'admin', false), (5, 'moved', 8, 'admin', true), (6, 'other', 8, 'admin', false),
        (7, 'ada', 7, 'admin', true), (8, 'O''Hara', 7, 'admin', NULL);
    INSERT INTO members SELECT 100 + n, 'busy', 100 + n, 'admin', true FROM generate_series(1, 300) n;
    INSERT INTO projects VALUES ('a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 7, '2020-01-01');
    INSERT INTO tasks SELECT 1, id FROM projects;
    INSERT INTO trips VALUES (1, 7, 3), (2, 7, 4);
    CREATE PUBLICATION powersync FOR ALL TABLES;";
const BY_ORG: &str = "\
config: {edition: 3}
streams:
  trips:
    auto_subscribe: true
    query: >
      SELECT * FROM trips WHERE day = 3
      AND org IN (SELECT org FROM members WHERE login = auth.user_id() AND is_active = true AND role = 'admin')
  tasks:
    auto_subscribe: true
    query: >
      SELECT * FROM tasks WHERE project IN (SELECT id FROM projects WHERE closed_on IS NULL
      AND org IN (SELECT org FROM members WHERE lower(login) = auth.user_id() AND is_active))
  day:
    query: >
      SELECT * FROM trips WHERE day = subscription.parameter('day')
      AND org IN (SELECT org FROM members WHERE login = auth.user_id())
";

#[tokio::test]
async fn a_lookup_row_that_a_condition_passes_over_is_named_if_it_would_have_granted_the_bucket() {
    let mut postgres = Postgres::start().unwrap();
    postgres.sql(ORGS).unwrap();
    let cluster = Cluster::builder(BINARY, &postgres, BY_ORG).start().await.unwrap();
    let about = async |user, table, key, more: &[&str]| {
        let args = [&["explain", "--user", user, "--table", table, "--key", key], more].concat();
        cluster.node(0).admin(&args).await.unwrap()
    };
    for (user, id, is_inactive, is_guest) in [
        ("idle", 1, true, false),
        ("guest", 2, false, true),
        ("both", 3, true, true),
        ("moved", 4, true, false),
        ("O'Hara", 8, true, false),
    ] {
        let said = about(user, "trips", "1", &[]).await;
        assert_has(&said, "A row of public.members would grant one");
        let note = said.lines().find(|it| it.contains(&format!("with id \"{id}\" exists"))).expect(&said);
        assert_eq!((note.contains("is_active"), note.contains("role")), (is_inactive, is_guest), "{said}");
    }
    for user in ["other", "nobody"] {
        let said = about(user, "trips", "1", &[]).await;
        assert!(!said.contains("exists") && !said.contains("could not"), "{said}");
        assert_has(&said, "it finds no row of public.members");
    }
    let nested = about("idle", "tasks", "1", &[]).await;
    assert_has(&nested, r#"the row of public.members with id "1" exists"#);
    assert_has(
        &nested,
        r#"the row of public.projects with id "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11" exists"#,
    );

    let wrong_day = about("ada", "trips", "2", &["--subscribe", r#"day={"day":5}"#]).await;
    let note = wrong_day.lines().find(|it| it.starts_with("- `day`")).expect(&wrong_day);
    assert!(
        note.contains("subscription") && note.contains("` is 5") && !note.contains("lookup"),
        "{wrong_day}"
    );

    let busy = about("busy", "trips", "1", &[]).await;
    assert!(busy.lines().count() < 30, "{busy}");
    assert!(about("busy", "trips", "1", &["--all"]).await.lines().count() > 300);

    postgres.stop().unwrap();
    let blind = about("idle", "trips", "1", &[]).await;
    assert_has(&blind, "The source could not be searched");
    assert_has(&blind, "is_active");
}

#[tokio::test]
async fn an_offline_device_may_still_have_a_row_until_it_has_been_sent_the_removal() {
    let (cluster, postgres) = start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let about =
        async |key| node.admin(&["explain", "--user", "ada", "--table", "jobs", "--key", key]).await.unwrap();
    let pending = "If it had the row, it still has it";
    for (key, change) in [
        ("2", "DELETE FROM jobs WHERE id = 2"),
        ("4", "UPDATE jobs SET crew = 'south' WHERE id = 4"),
        ("6", "UPDATE members SET crew = 'west' WHERE user_id = 'ada'"),
    ] {
        drop(device.sync(node, &postgres).await);
        let is_settled = async || {
            let said = about("1").await;
            (!said.contains("still open") && !said.contains("Device")).then_some(())
        };
        wait_for("a device that is up to date to go unmentioned", is_settled).await.unwrap();
        postgres.sql(change).unwrap();
        wait_for(change, async || about(key).await.contains(pending).then_some(())).await.unwrap();
    }
}

#[tokio::test]
async fn a_share_that_nobody_holds_is_not_on_its_way() {
    let postgres = postgres();
    postgres
        .sql("ALTER TABLE jobs ADD holder text, ADD job_id int; UPDATE jobs SET job_id = 2 WHERE id = 1")
        .unwrap();
    let query = "SELECT * FROM jobs WHERE id IN (SELECT job_id FROM jobs AS o WHERE holder = auth.user_id())";
    let streams = json!({"s": {"auto_subscribe": true, "join_at_ingest": "all", "query": query}});
    let config = json!({"config": {"edition": 3}, "streams": streams}).to_string();
    let cluster = Cluster::builder(BINARY, &postgres, &config).voters(1).start().await.unwrap();
    let said =
        cluster.node(0).admin(&["explain", "--user", "ada", "--table", "jobs", "--key", "1"]).await.unwrap();
    assert!(!said.contains("not arrived") && !said.contains("on its way"), "{said}");
}

#[tokio::test]
async fn joins_are_followed_no_further_than_ingest_follows_them() {
    let postgres = postgres();
    let schema = "CREATE TABLE stock (id serial PRIMARY KEY, product int, owner text);
        CREATE TABLE offers (id int PRIMARY KEY, products int[]);
        INSERT INTO stock (product, owner) SELECT n, repeat(md5(n::text), 200) FROM generate_series(1, 800) n;
        INSERT INTO offers SELECT 1, array_agg(id) FROM stock";
    postgres.sql(schema).unwrap();
    let query = "SELECT id FROM offers WHERE products && (SELECT id FROM stock WHERE owner = auth.user_id())";
    let streams = json!({"s": {"auto_subscribe": true, "query": query}});
    let config = json!({"config": {"edition": 3}, "streams": streams}).to_string();
    let cluster = Cluster::builder(BINARY, &postgres, &config).voters(1).start().await.unwrap();
    let said = cluster
        .node(0)
        .admin(&["explain", "--user", "ada", "--table", "offers", "--key", "1"])
        .await
        .unwrap();
    assert!(said.contains("passes it over: its copies in all its buckets add up"), "{said:.2000}");
}

#[tokio::test]
async fn a_restarted_node_does_not_make_it_forget_that_a_device_was_emptied() {
    let (cluster, postgres) = start(3).await;
    let (first, second, mut device) = (cluster.node(0), cluster.node(1), Device::new(&cluster));
    let until = async |part| {
        let about =
            async || first.admin(&["explain", "--user", "ada", "--table", "jobs", "--key", "2"]).await.ok();
        wait_for(part, async || about().await.filter(|it| it.contains(part))).await.unwrap()
    };
    drop(device.sync(first, &postgres).await);
    until("client left").await;
    let order = ["devices", "revoke", "--user", "ada", "--client", "tablet-1"];
    first.admin(&[&order[..], &["--keep-tokens"]].concat()).await.unwrap();
    assert_has(
        &until("every known device of theirs is revoked").await,
        "not known to have been told to delete",
    );
    let mut connection = device.connect(&second.url()).await.unwrap();
    device.complete(&mut connection).await.unwrap();
    assert!(device.titles("jobs").is_empty());
    drop(connection);
    let restart = async |node: &bucketsync_testkit::Node| {
        node.stop().await.unwrap();
        crate::cold_starts::start_again(node).await;
    };
    restart(second).await;
    first.admin(&[&order[..], &["--undo"]].concat()).await.unwrap();
    let said = until("Device tablet-1 was last sent the empty checkpoint").await;
    assert_has(&said, "No device of theirs is known to have been sent it");

    drop(device.sync(second, &postgres).await);
    restart(second).await;
    until("Device tablet-1 may or may not have it, since no node remembers").await;
}

#[tokio::test]
async fn an_offline_device_is_named_however_often_another_reconnects() {
    let (cluster, postgres) = start(1).await;
    let node = cluster.node(0);
    drop(Device::new(&cluster).sync(node, &postgres).await);
    let about =
        async || node.admin(&["explain", "--user", "ada", "--table", "jobs", "--key", "2"]).await.unwrap();
    wait_for("its end", async || about().await.contains("client left").then_some(())).await.unwrap();
    postgres.sql("DELETE FROM jobs WHERE id = 2").unwrap();
    let mut other = Device::new(&cluster);
    other.tablet = bucketsync_client::Tablet::new("tablet-2", bucketsync_client::Mode::Full);
    for _ in 0..25 {
        drop(other.sync(node, &postgres).await);
    }
    assert_has(&about().await, "Device tablet-1 does not get the row now, but is offline");
}

#[tokio::test]
async fn it_takes_a_table_as_a_query_spells_it_and_cites_that_tables_query() {
    let postgres = postgres();
    postgres.sql(r#"CREATE TABLE "Audit" (id int PRIMARY KEY, crew text); INSERT INTO "Audit" VALUES (1, 'north')"#).unwrap();
    let mine = "crew IN (SELECT crew FROM members WHERE user_id = auth.user_id())";
    let config = format!(
        "config: {{edition: 3}}\nstreams:\n  all:\n    auto_subscribe: true\n    queries:\n      - SELECT * FROM jobs WHERE {mine}\n      \
         - SELECT * FROM \"Audit\" WHERE {mine}\n"
    );
    let cluster = Cluster::builder(BINARY, &postgres, &config).voters(1).start().await.unwrap();
    let question = |user, table| ["explain", "--user", user, "--table", table, "--key", "1"];
    for table in ["Audit", r#""Audit""#, r#"PUBLIC."Audit""#] {
        assert_has(
            &cluster.node(0).admin(&question("ada", table)).await.unwrap(),
            r#"line 7: SELECT * FROM "Audit""#,
        );
    }
    assert_has(&cluster.node(0).admin(&question("nobody", "Audit")).await.unwrap(), "`all`, line 7:");
    assert_has(&refused(cluster.node(0), &question("ada", "audit")).await, "did you mean public.Audit?");
}
