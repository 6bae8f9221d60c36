//! Who waits while a table is repaired, or while a name in a query does not resolve.

use bucketsync_ingest::{Refusal, Reply, Request, Status};

use crate::support::{ITEMS, ITEMS_BY_LIST, Rig, insert_items, large};

const CONFIG: &str = "
bucket_definitions:
  notes:
    data: [SELECT * FROM notes]
  by_list:
    parameters: SELECT request.user_id() AS list
    data: [SELECT * FROM items WHERE list = bucket.list]
";
const NOTES: &str = "CREATE TABLE notes (id int PRIMARY KEY);";

/// Commits a note, and waits until a checkpoint serves it to the tablets that read nothing else.
async fn assert_notes_go_on(rig: &Rig) {
    let count = rig.sql("INSERT INTO notes SELECT count(*) FROM notes; SELECT count(*) FROM notes");
    rig.write_checkpoint("notes", None).await;
    let published = &rig.disks.model.lock().published;
    assert_eq!(published.served("notes").count().to_string(), count);
    assert!(!published.is_held("notes"));
}

fn is_held(rig: &Rig) -> bool {
    rig.disks.model.lock().published.is_held("by_list")
}

#[tokio::test]
async fn a_repair_holds_only_the_readers_of_its_table_under_any_leader() {
    let role = "CREATE ROLE sync LOGIN REPLICATION; GRANT SELECT ON items, notes TO sync;";
    let mut rig = Rig::new(&format!("{ITEMS} {NOTES} {} {role}", insert_items(1, 100)));
    rig.source.connection.user = "sync".into();
    rig.change_leader().await;
    rig.deploy(CONFIG).await;

    rig.sql("REVOKE SELECT ON items FROM sync; ALTER TABLE items ALTER body TYPE text USING upper(body)");
    assert_notes_go_on(&rig).await;
    assert!(is_held(&rig));
    rig.change_leader().await;
    assert_notes_go_on(&rig).await;
    assert!(is_held(&rig));

    rig.sql("GRANT SELECT ON items TO sync");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

const GUARDED: &str = "
config: {edition: 3}
streams:
  notes: {auto_subscribe: true, query: SELECT * FROM notes}
  docs:
    auto_subscribe: true
    query: SELECT id, body FROM docs WHERE NOT private
";
const DOCS: &str = "
    CREATE TABLE docs (id int PRIMARY KEY, body text, private bool);
    INSERT INTO docs VALUES (1, 'open', false), (2, 'secret', true), (3, 'open', false);
    CREATE PUBLICATION powersync FOR TABLE notes, docs;";
const OPEN_DOCS: &str = "SELECT '[]'::jsonb, to_jsonb(d) - 'private' FROM docs d WHERE NOT private";

async fn guarded() -> Rig {
    let rig = Rig::start(&format!("{NOTES} {DOCS}"), GUARDED).await;
    rig.at_every_checkpoint_held_or_not(|it| assert!(it.rows.values().all(|data| !data.contains("secret"))));
    rig.at_every_checkpoint(|it| assert_eq!(it.served("docs").count(), 2));
    rig
}

#[tokio::test]
async fn a_name_that_stops_resolving_holds_its_definition_until_it_is_back() {
    let mut rig = guarded().await;
    let swap =
        "BEGIN; CREATE TABLE new (LIKE docs INCLUDING ALL); INSERT INTO new TABLE docs; DROP TABLE docs;
                ALTER TABLE new RENAME TO docs; COMMIT";
    let mut lapses = vec![
        (
            "ALTER TABLE docs DROP private",
            "column private of public.docs does not exist",
            "BEGIN; ALTER TABLE docs ADD private bool; UPDATE docs SET private = id = 2; COMMIT",
        ),
        (swap, "public.docs is not in publication", "ALTER PUBLICATION powersync ADD TABLE docs"),
        (
            "BEGIN; ALTER TABLE docs RENAME TO old; CREATE VIEW docs AS TABLE old; COMMIT",
            "public.docs is a view",
            "BEGIN; DROP VIEW docs; ALTER TABLE old RENAME TO docs; COMMIT",
        ),
    ];
    if rig.sql("SELECT current_setting('server_version_num')::int >= 150000") == "t" {
        lapses.push((
            "ALTER PUBLICATION powersync SET TABLE notes, docs (id, body)",
            "is not in the publication's column list",
            "ALTER PUBLICATION powersync SET TABLE notes, docs",
        ));
    }
    for (lapse, problem, remedy) in lapses {
        let ops = rig.ops();
        rig.sql(&format!("{lapse}; UPDATE docs SET body = body || '.' WHERE id < 3"));
        assert_notes_go_on(&rig).await;
        rig.change_leader().await;
        assert_notes_go_on(&rig).await;
        rig.has_problem(problem).await;
        assert!(rig.disks.model.lock().published.is_held("docs"), "{lapse}");
        assert_ne!(rig.verify(false).await.problems, []);

        rig.sql(remedy);
        rig.assert_serves("docs", OPEN_DOCS).await;
        assert_eq!(rig.verify(false).await.problems, []);
        assert!(lapse != swap || rig.ops() == ops + 3, "only two notes and one doc have changed");
    }
}

#[tokio::test]
async fn a_value_that_was_kept_before_a_lapse_is_not_written_beside_a_new_guard() {
    let mut rig = Rig::start(&format!("{NOTES} {DOCS}"), GUARDED).await;
    rig.sql(&format!("UPDATE docs SET body = {} WHERE id = 2", large(8, "'secret'")));
    rig.catch_up().await;
    rig.stop().await;
    let ops = rig.ops();
    rig.sql(&format!(
        "ALTER PUBLICATION powersync DROP TABLE docs; UPDATE docs SET body = {} WHERE id = 2;
         ALTER PUBLICATION powersync ADD TABLE docs; UPDATE docs SET private = false WHERE id = 2",
        large(8, "'open'")
    ));
    rig.lead();
    rig.assert_serves("docs", OPEN_DOCS).await;
    assert_eq!(rig.ops(), ops + 1, "the private text was in an op that a later one superseded");
}

#[tokio::test]
async fn a_deploy_with_the_new_names_ends_the_problem() {
    let rig = guarded().await;
    rig.sql("ALTER TABLE docs RENAME TO papers; ALTER TABLE papers RENAME private TO p");
    rig.has_problem("public.docs is now public.papers").await;
    rig.deploy(&GUARDED.replace("docs WHERE NOT private", "papers WHERE NOT p")).await;
    rig.assert_serves("docs", "SELECT '[]'::jsonb, to_jsonb(d) - 'p' FROM papers d WHERE NOT p").await;
    assert_eq!(rig.verify(false).await.problems, []);
}

#[tokio::test]
async fn a_config_with_an_unknown_column_is_refused_or_waits_for_its_migration() {
    let rig = guarded().await;
    let config = GUARDED.replace("NOT private", "NOT hidden");
    let refusal = rig.ask(Request::Deploy { config: config.clone() }).await.unwrap_err();
    assert!(
        matches!(&refusal, Refusal::Invalid(why) if why.contains("column hidden of public.docs")),
        "{refusal}"
    );

    let Reply::Deploy(reply) = rig.insist(Request::DeployBeforeMigration { config }).await else { panic!() };
    let waits = |status: &Status| {
        status.copy.is_none() && status.deploy.as_ref().is_some_and(|it| it.error.is_some())
    };
    assert_eq!(rig.status_until("the deploy to wait", waits).await.config_version, 1);
    rig.at_every_checkpoint_held_or_not(|it| assert!(it.holds.is_empty()));
    rig.sql("BEGIN; UPDATE docs SET body = body || '.'; ALTER TABLE docs ADD hidden bool; UPDATE docs SET hidden = private; COMMIT");
    rig.active(reply.version).await;
    rig.assert_serves("docs", &OPEN_DOCS.replace("- 'private'", "- 'private' - 'hidden'")).await;
}

#[tokio::test]
async fn a_first_config_file_with_an_unknown_column_serves_its_other_definitions() {
    let rig = Rig::new(&format!("{NOTES} {DOCS}"));
    rig.offer(&GUARDED.replace("private", "privte"), None).await;
    rig.active(1).await;
    assert_notes_go_on(&rig).await;
    rig.has_problem("column privte of public.docs").await;
    let published = &rig.disks.model.lock().published;
    assert!(published.is_held("docs") && published.served("docs").count() == 0);
}

#[tokio::test]
async fn rows_in_a_partition_or_child_that_is_not_published_are_a_problem() {
    let partitioned = "CREATE TABLE items (id int PRIMARY KEY, list text, body text) PARTITION BY RANGE (id);
                       CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (50);
                       CREATE PUBLICATION powersync FOR TABLE notes, low;";
    let plain = format!("{ITEMS} CREATE PUBLICATION powersync FOR TABLE notes, items;");
    for (schema, part) in [
        (partitioned, "CREATE TABLE part PARTITION OF items FOR VALUES FROM (50) TO (99)"),
        (&plain, "CREATE TABLE part (PRIMARY KEY (id)) INHERITS (items)"),
    ] {
        let rig = Rig::start(&format!("{NOTES} {schema}"), CONFIG).await;
        rig.sql(&format!("{part}; INSERT INTO part VALUES (60, 'a')"));
        rig.has_problem("public.part, a partition or child of public.items, is not in publication").await;
        assert_ne!(rig.verify(false).await.problems, []);

        rig.sql("ALTER PUBLICATION powersync ADD TABLE part");
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        assert_eq!(rig.verify(false).await.problems, []);

        rig.sql("ALTER PUBLICATION powersync DROP TABLE part");
        assert_notes_go_on(&rig).await;
        assert!(is_held(&rig), "tablets would lose rows that the source still has");
    }
}

#[tokio::test]
async fn a_hold_that_lasts_is_a_problem_under_any_leader_though_nothing_has_failed() {
    let mut rig = Rig::start(&format!("{ITEMS} {NOTES} {}", insert_items(1, 200_000)), CONFIG).await;
    let stall_after = async |rig: &Rig, rows: u64| {
        rig.stall_when(move |model| model.ops > 200_000 + rows);
        rig.until("the repair to get on", async || rig.disks.is_stalled().then_some(())).await;
    };
    let problem = "tablets that read `by_list` wait while public.items is being copied";
    rig.sql("ALTER TABLE items RENAME body TO text");
    stall_after(&rig, 0).await;
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    stall_after(&rig, 80_000).await;
    rig.has_problem(problem).await;

    rig.stop().await;
    rig.stall_when(|model| model.ops > 320_000);
    rig.lead();
    stall_after(&rig, 120_000).await;
    assert!(rig.handle().status().problems.iter().any(|it| it.message.contains(problem)));

    rig.unstall();
    rig.catch_up().await;
    assert_eq!(rig.verify(false).await.problems, []);
}

#[tokio::test]
async fn a_table_that_was_swapped_and_then_renamed_unseen_is_not_taken_for_dropped() {
    let swap =
        "BEGIN; CREATE TABLE new (LIKE docs INCLUDING ALL); INSERT INTO new TABLE docs; DROP TABLE docs;
                ALTER TABLE new RENAME TO docs; ALTER PUBLICATION powersync ADD TABLE docs; COMMIT";
    let mut rig = Rig::start(&format!("{NOTES} {DOCS}"), GUARDED).await;
    rig.stop().await;
    let ops = rig.ops();
    rig.sql(&format!("{swap}; ALTER TABLE docs RENAME TO away"));
    rig.lead();
    rig.has_problem("tablets that read `docs` wait").await;
    rig.sql("ALTER TABLE away RENAME TO docs");
    rig.assert_serves("docs", OPEN_DOCS).await;
    assert_eq!(rig.ops(), ops);

    // A rename that has been seen says nothing of a later drop, even beside a transaction that is older than both.
    let old = rig.postgres.client().await.unwrap();
    old.batch_execute("BEGIN; SELECT pg_current_xact_id()").await.unwrap();
    rig.sql("CREATE TABLE a (); ALTER TABLE a RENAME TO b");
    rig.catch_up().await;
    rig.stop().await;
    rig.sql("DROP TABLE docs; CREATE TABLE c ()");
    rig.lead();
    rig.assert_serves("docs", "SELECT NULL::jsonb, NULL::jsonb WHERE false").await;
}
