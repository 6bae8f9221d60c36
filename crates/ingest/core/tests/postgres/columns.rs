//! Columns that are dropped or renamed under a query that only passes them through, or that masks them.

use bucketsync_ingest::{Refusal, Request};
use bucketsync_row_index::Key;

use crate::support::{Disks, Rig, large};

const PEOPLE: &str = "
    CREATE TABLE people (id int PRIMARY KEY, name text, nick text, ssn text, private bool);
    INSERT INTO people SELECT n, 'name' || n, 'nick' || n, 'secret' || n, n = 3 FROM generate_series(1, 20) n;";
/// The statistics make the table look large, which must make no difference.
const LARGE: &str = "ANALYZE; UPDATE pg_class SET reltuples = 1e6 WHERE relname = 'people';";

fn config(columns: &str) -> String {
    format!(
        "config: {{edition: 3}}\nstreams:\n  people: {{auto_subscribe: true, query: \"SELECT {columns} FROM people\"}}\n"
    )
}

/// No query here may ever send `ssn`.
async fn start(schema: &str, config: &str) -> Rig {
    let rig = Rig::start(schema, config).await;
    rig.at_every_checkpoint_held_or_not(|it| assert!(it.rows.values().all(|data| !data.contains("secret"))));
    rig
}

async fn assert_serves(rig: &Rig, columns: &str) {
    let query = format!("SELECT '[]'::jsonb, to_jsonb(p) FROM (SELECT {columns} FROM people) p");
    rig.assert_serves("people", &query).await;
    assert_eq!(rig.verify(false).await.differences, []);
}

async fn assert_is_held(rig: &Rig, problem: &str) {
    rig.has_problem(problem).await;
    rig.write_checkpoint("held", None).await;
    assert!(rig.disks.model.lock().published.is_held("people"));
}

#[tokio::test]
async fn a_dropped_column_is_left_out_until_it_is_back() {
    let mut rig = start(PEOPLE, &config("id, name, nick, upper(nick) AS loud")).await;
    rig.sql("ALTER TABLE people DROP nick; UPDATE people SET name = 'new' WHERE id = 1");
    assert_serves(&rig, "id, name").await;
    assert!(rig.disks.model.lock().published.served("people").all(|(_, row)| row.get("nick").is_none()));
    rig.change_leader().await;
    rig.sql("DELETE FROM people WHERE id = 2");
    assert_serves(&rig, "id, name").await;
    let problems = rig.verify(false).await.problems;
    assert!(
        matches!(&problems[..], [it] if it.message.contains("column nick of public.people")),
        "{problems:?}"
    );

    rig.sql("ALTER TABLE people ADD nick text; UPDATE people SET nick = 'back' WHERE id = 1");
    assert_serves(&rig, "id, name, nick, upper(nick) AS loud").await;
    assert_eq!(rig.verify(false).await.problems, []);
}

#[tokio::test]
async fn a_renamed_column_is_followed_with_no_copy_and_no_op() {
    let mut rig = start(PEOPLE, &config("id, name, nick")).await;
    rig.sql(&format!("UPDATE people SET nick = {} WHERE id < 5", large(8, "id")));
    rig.catch_up().await;
    let (ops, copied) = (rig.ops(), rig.handle().status().counters.rows_copied);
    rig.sql(
        "BEGIN; UPDATE people SET name = 'a' WHERE id = 1; ALTER TABLE people RENAME nick TO alias;
         UPDATE people SET name = 'b' WHERE id = 2; COMMIT",
    );
    rig.has_problem("column nick of public.people is now alias").await;
    rig.sql("ALTER TABLE people RENAME alias TO handle; UPDATE people SET name = 'c' WHERE id = 3");
    rig.catch_up().await;
    assert_eq!((rig.ops(), rig.handle().status().counters.rows_copied), (ops + 3, copied));
    rig.change_leader().await;
    rig.sql("UPDATE people SET handle = 'd' WHERE id = 4");
    assert_serves(&rig, "id, name, handle AS nick").await;
}

#[tokio::test]
async fn a_renamed_column_is_followed_only_until_its_name_is_taken_or_a_deploy_says_otherwise() {
    let rename = "ALTER TABLE people RENAME nick TO alias";
    let steps: [&[(&str, &str)]; 4] = [
        &[
            (rename, "alias AS nick"),
            ("ALTER TABLE people ADD nick text", "nick"),
            ("ALTER TABLE people DROP nick", ""),
        ],
        &[(rename, "alias AS nick"), ("ALTER TABLE people RENAME name TO nick", "nick")],
        &[(rename, "alias AS nick"), ("ALTER TABLE people RENAME alias TO nick", "nick")],
        // Another column takes the new name, and must not be taken for the one that is followed.
        &[
            (rename, "alias AS nick"),
            ("ALTER TABLE people DROP alias; ALTER TABLE people RENAME ssn TO alias", ""),
        ],
    ];
    for steps in steps {
        let rig = start(PEOPLE, &config("id, nick")).await;
        for (step, expected) in steps {
            println!("{step}");
            let write = "UPDATE people SET id = id + 100 WHERE id % 2 = 0";
            rig.sql(&format!("BEGIN; {write}; {step}; {write}; COMMIT"));
            assert_serves(&rig, format!("id, {expected}").trim_end_matches(", ")).await;
        }
    }

    let rig = start(PEOPLE, &config("id, nick")).await;
    rig.sql(rename);
    let refusal = rig.ask(Request::Deploy { config: config("id, name, nick") }).await;
    assert!(matches!(&refusal, Err(Refusal::Invalid(why)) if why.contains("column nick")), "{refusal:?}");
    rig.deploy(&config("id, alias")).await;
    assert_serves(&rig, "id, alias").await;
    assert_eq!(rig.verify(false).await.problems, []);
}

#[tokio::test]
async fn a_column_that_masks_or_identifies_holds_its_definition() {
    let cases = [
        ("id, iif(private, NULL, name) AS name", "private"),
        ("id, CASE WHEN NOT private THEN name END AS name", "private"),
        ("id, ifnull(nick, ssn) AS name", "nick"),
        ("name AS id, nick", "name"),
    ];
    for (columns, column) in cases {
        let rig = start(PEOPLE, &config(columns)).await;
        rig.sql(&format!("ALTER TABLE people DROP {column}; UPDATE people SET id = id + 100"));
        assert_is_held(&rig, &format!("column {column} of public.people")).await;
    }
}

#[tokio::test]
async fn a_star_follows_a_renamed_id() {
    let rig = start(&format!("{PEOPLE} ALTER TABLE people DROP ssn"), &config("*")).await;
    rig.sql("ALTER TABLE people RENAME id TO number");
    rig.has_problem("column id of public.people is now number").await;
    assert_serves(&rig, "number AS id, name, nick, private::int").await;
    rig.sql("UPDATE people SET name = 'new'; ALTER TABLE people RENAME number TO id");
    assert_serves(&rig, "id, name, nick, private::int").await;
}

#[tokio::test]
async fn a_masked_column_stays_out_of_the_star_under_any_name() {
    let classic = "bucket_definitions:\n  people:\n    data: [\"SELECT '***' AS ssn, * FROM people\"]\n";
    let cases = [
        (config("*, '***' AS ssn"), "'***' AS ssn"),
        (config("*, substring(ssn, 1, 3) AS ssn"), "'sec' AS ssn"),
        (classic.to_owned(), "'***' AS ssn"),
    ];
    for (config, mask) in cases {
        let mut rig = start(&format!("{PEOPLE} ALTER TABLE people DROP private"), &config).await;
        let expected = format!("id, name, nick, {mask}");
        rig.sql("ALTER TABLE people RENAME ssn TO tax_id; UPDATE people SET name = 'a'");
        assert_serves(&rig, &expected).await;
        rig.has_problem("masks ssn, so `*` leaves out tax_id of").await;
        rig.stop().await;
        rig.sql("ALTER TABLE people RENAME tax_id TO old; ALTER TABLE people ADD ssn text DEFAULT 'second'");
        rig.lead();
        assert_serves(&rig, &expected).await;
        // Another edit of the query does not bring the column out either.
        rig.deploy(&config.replace("FROM people", "FROM people WHERE id > 0")).await;
        assert_serves(&rig, &expected).await;
    }
}

#[tokio::test]
async fn a_new_partition_knows_the_former_names_of_its_columns() {
    let schema = "CREATE TABLE people (id int PRIMARY KEY, nick text, ssn text) PARTITION BY RANGE (id);
                  CREATE TABLE low PARTITION OF people FOR VALUES FROM (0) TO (10);
                  INSERT INTO people VALUES (1, 'a', 'secret')";
    let rig = start(schema, &config("*, nick AS short, '***' AS ssn")).await;
    rig.sql("ALTER TABLE people RENAME nick TO alias; ALTER TABLE people RENAME ssn TO tax_id");
    rig.catch_up().await;
    rig.sql("CREATE TABLE high PARTITION OF people DEFAULT; INSERT INTO people VALUES (11, 'b', 'secret')");
    assert_serves(&rig, "id, alias AS short, '***' AS ssn").await;
}

#[tokio::test]
async fn no_checkpoint_has_a_later_commit_without_a_migration_of_a_large_table() {
    let cases = [
        ("id, name, nick", "DROP nick", "id, name"),
        ("*", "DROP nick", "id, name"),
        ("*", "ADD size int DEFAULT 7", "id, name, nick, size"),
    ];
    for (columns, change, served) in cases {
        let schema = format!("{PEOPLE} ALTER TABLE people DROP ssn, DROP private; {LARGE}");
        let rig = start(&schema, &config(columns)).await;
        let count = served.split(',').count();
        rig.at_every_checkpoint(move |it| {
            let is_later = it.served("people").any(|(_, row)| row["name"] == "later");
            assert!(!is_later || it.served("people").all(|(_, row)| row.as_object().unwrap().len() == count));
        });
        rig.sql(&format!(
            "BEGIN; ALTER TABLE people {change}; UPDATE people SET name = 'later' WHERE id = 1; COMMIT"
        ));
        assert_serves(&rig, served).await;
    }
}

#[tokio::test]
async fn no_checkpoint_lacks_a_migration_that_was_undone_before_it_was_seen() {
    let cases = [
        ("ADD size int DEFAULT 7", "DROP size", "size"),
        ("RENAME nick TO alias", "RENAME alias TO nick", "alias"),
    ];
    for (change, undo, column) in cases {
        let schema = format!(
            "{PEOPLE} ALTER TABLE people DROP ssn, DROP private; CREATE TABLE notes (id int PRIMARY KEY)"
        );
        let config = format!("{}  notes: {{query: SELECT * FROM notes}}\n", config("*"));
        let mut rig = start(&schema, &config).await;
        rig.stop().await;
        // A long transaction puts a checkpoint before itself.
        rig.sql(&format!(
            "BEGIN; ALTER TABLE people {change}; INSERT INTO notes VALUES (0); COMMIT;
             BEGIN; ALTER TABLE people {undo}; INSERT INTO notes SELECT generate_series(1, 50000); COMMIT"
        ));
        rig.at_every_checkpoint_held_or_not(move |it| {
            assert!(!it.is_held("notes"));
            let is_between = it.served("notes").take(2).count() == 1 && !it.is_held("people");
            assert!(!is_between || it.served("people").all(|(_, row)| !row[column].is_null()));
        });
        rig.lead();
        assert_serves(&rig, "id, name, nick").await;
    }
}

#[tokio::test]
async fn a_dropped_value_does_not_pass_for_that_of_a_new_column() {
    let role = "CREATE ROLE sync LOGIN REPLICATION; GRANT SELECT ON people TO sync;";
    let mut rig = Rig::new(&format!("{PEOPLE} ALTER TABLE people DROP ssn, DROP private; {LARGE} {role}"));
    rig.source.connection.user = "sync".into();
    rig.change_leader().await;
    rig.deploy(&config("*")).await;
    rig.sql("REVOKE SELECT ON people FROM sync; ALTER TABLE people DROP nick");
    rig.has_problem("permission denied").await;
    rig.sql("ALTER TABLE people ADD nick text");
    // No checkpoint passes the failing copy, so only the stored description shows that the new column has been seen.
    let has_it = |table: &[u8]| String::from_utf8_lossy(table).contains(r#""name":"nick","number":6"#);
    let is_seen = async || rig.disks.index.range(Key::TABLES).any(|it| has_it(&it.unwrap().1)).then_some(());
    rig.until("the new column to be described", is_seen).await;
    rig.has_problem("permission denied").await;
    rig.sql("GRANT SELECT ON people TO sync");
    assert_serves(&rig, "id, name").await;
}

#[tokio::test]
async fn a_child_does_not_serve_a_column_that_its_parent_has_lost() {
    let child = "CREATE TABLE child (nick text, PRIMARY KEY (id)) INHERITS (people);
                 INSERT INTO child (id, nick) VALUES (50, 'own')";
    for steps in [&["DROP nick"][..], &["RENAME nick TO alias", "DROP alias"]] {
        let rig = start(&format!("{PEOPLE} {child}"), &config("id, nick")).await;
        for step in steps {
            rig.sql(&format!("ALTER TABLE people {step}"));
            rig.catch_up().await;
        }
        assert_serves(&rig, "id").await;
    }
}

#[tokio::test]
async fn a_dropped_column_is_not_served_beside_a_namesake_that_has_come_and_gone() {
    let mut rig = start(&format!("{PEOPLE} {LARGE}"), &config("id, nick")).await;
    rig.stop().await;
    // The row with id 100 exists only while `nick` is the new column. A long transaction puts a checkpoint before itself.
    rig.sql(
        "BEGIN; ALTER TABLE people DROP nick, ADD nick text; INSERT INTO people (id) VALUES (100); COMMIT;
         BEGIN; ALTER TABLE people DROP nick; DELETE FROM people WHERE id = 100;
         INSERT INTO people (id) SELECT generate_series(101, 5000); COMMIT",
    );
    rig.at_every_checkpoint(|it| {
        let is_later = it.served("people").any(|(_, row)| row["id"].as_u64() >= Some(100));
        assert!(!is_later || it.served("people").all(|(_, row)| row["nick"].is_null()));
    });
    rig.lead();
    assert_serves(&rig, "id").await;
}

#[tokio::test]
async fn a_value_that_its_own_transaction_dropped_is_never_served() {
    let rig = start(&format!("{PEOPLE} {LARGE}"), &config("id, nick")).await;
    rig.at_every_checkpoint(|it| assert!(it.served("people").all(|(_, row)| row["nick"] != "passing")));
    // The commit stays invisible for want of a standby, so it arrives before its DDL is known.
    rig.sql(
        "ALTER SYSTEM SET synchronous_commit = local; ALTER SYSTEM SET synchronous_standby_names = 'absent';
         SELECT pg_reload_conf()",
    );
    let (probe, migration) = (rig.postgres.client().await.unwrap(), rig.postgres.client().await.unwrap());
    let commit = "SET synchronous_commit = on; SELECT pg_logical_emit_message(true, 'probe', '')";
    let is_in_force = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    tokio::select! {
        () = async { while probe.batch_execute(commit).await.is_ok() {} } => unreachable!(),
        () = rig.until("the setting", async || (rig.sql(is_in_force) == "1").then_some(())) => {}
    }
    let script =
        "SET synchronous_commit = on; UPDATE people SET nick = 'passing'; ALTER TABLE people DROP nick";
    let release = async {
        rig.stopped_because("synchronous standby").await;
        rig.sql("ALTER SYSTEM RESET synchronous_standby_names; SELECT pg_reload_conf()");
    };
    tokio::join!(migration.batch_execute(script), release).0.unwrap();
    assert_serves(&rig, "id").await;
}

#[tokio::test]
async fn a_rollback_does_not_unmask_a_renamed_column() {
    let (masked, rename) = (config("*, '***' AS ssn"), "ALTER TABLE people RENAME ssn TO tax_id");
    let elsewhere = config("id").replace("FROM people", "FROM other");
    // The column is renamed before the other deploy, or once the first config is no longer on standby.
    let cases = [
        (rename, config("*, '***' AS tax_id"), ""),
        (rename, elsewhere.clone(), "ALTER TABLE people RENAME tax_id TO later"),
        ("", config("id"), rename),
        ("", elsewhere, rename),
    ];
    for (before, other, after) in cases {
        println!("{before}; {other}; {after}");
        let schema =
            format!("{PEOPLE} ALTER TABLE people DROP private; CREATE TABLE other (id int PRIMARY KEY)");
        let mut rig = start(&schema, &masked).await;
        rig.sql(before);
        rig.deploy(&other).await;
        rig.until("the standby to end", async || (!rig.disks.model.lock().dropped.is_empty()).then_some(()))
            .await;
        rig.sql(after);
        rig.change_leader().await;
        rig.deploy(&masked).await;
        assert_serves(&rig, "id, name, nick, '***' AS ssn").await;
        rig.has_problem("masks ssn, so `*` leaves out").await;
    }
}

#[tokio::test]
async fn nodes_that_have_lost_their_disks_do_not_unmask_a_renamed_column() {
    let (masked, rename) = (config("*, '***' AS ssn"), "ALTER TABLE people RENAME ssn TO tax_id");
    for (before, after, is_emptied) in [(rename, "", true), ("", rename, true), (rename, "", false)] {
        println!("{before}; {after}; emptied: {is_emptied}");
        let mut rig = start(&format!("{PEOPLE} ALTER TABLE people DROP private"), &config("id")).await;
        let backup = if is_emptied { Vec::new() } else { rig.disks.entries.lock().clone() };
        rig.deploy(&masked).await;
        rig.sql(before);
        rig.catch_up().await;
        rig.stop().await;
        rig.sql(after);

        (rig.disks, rig.incarnation) = (Disks::holding(&backup), rig.incarnation + 1);
        rig.at_every_checkpoint_held_or_not(|it| {
            assert!(it.rows.values().all(|data| !data.contains("secret")))
        });
        rig.lead();
        rig.deploy(&masked).await;
        assert_serves(&rig, "id, name, nick, '***' AS ssn").await;
        rig.has_problem("masks ssn, so `*` leaves out tax_id of").await;
    }
}
