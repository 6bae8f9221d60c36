//! Migrations that must cost nothing, and migrations that undo themselves and must still be seen.

use bucketsync_ingest::Request;
use bucketsync_testkit::Postgres;
use itertools::Itertools;

use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

const PARTITIONED: &str = "
    CREATE TABLE items (id int PRIMARY KEY, list text, body text) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (100);
    CREATE TABLE spare PARTITION OF items FOR VALUES FROM (900) TO (1000);";
const VIA_ROOT: &str = "CREATE PUBLICATION powersync FOR TABLE items WITH (publish_via_partition_root)";
const CREATE_HIGH: &str = "CREATE TABLE high PARTITION OF items FOR VALUES FROM (100) TO (200)";
const ATTACH_HIGH: &str = "ALTER TABLE items ATTACH PARTITION high FOR VALUES FROM (100) TO (200)";
const WITH_MOOD: &str = "
    CREATE TYPE mood AS ENUM ('sad', 'calm');
    CREATE TABLE items (id int PRIMARY KEY, list text, body text, mood mood DEFAULT 'sad', moods mood[]);";

async fn start(schema: &str, publication: &str, config: &str) -> Rig {
    Rig::start(&format!("{schema} {} {publication}", insert_items(1, 20)), config).await
}

/// Each step is followed by one write, which must be all that it costs.
async fn assert_free(rig: &Rig, steps: &[&str]) {
    rig.at_every_checkpoint_held_or_not(|it| assert!(it.holds.is_empty()));
    assert_no_op_and_no_copy(rig, steps).await;
}

async fn assert_no_op_and_no_copy(rig: &Rig, steps: &[&str]) {
    let cost = || (rig.ops(), rig.handle().status().counters.rows_copied);
    for step in steps {
        let (ops, rows_copied) = cost();
        rig.sql(&format!("{step}; UPDATE items SET list = list || '.' WHERE id = 1"));
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        assert_eq!(cost(), (ops + 2, rows_copied), "{step}");
    }
    assert_eq!(rig.verify(false).await.differences, []);
}

/// Runs each script once under a leader and once while there is none.
async fn assert_followed(schema: &str, publication: &str, config: &str, expected: &str, scripts: &[&str]) {
    for (script, is_down) in scripts.iter().flat_map(|script| [(script, false), (script, true)]) {
        let mut rig = start(schema, publication, config).await;
        if is_down {
            rig.stop().await;
        }
        rig.sql(script);
        if is_down {
            rig.lead();
        }
        println!("{script}; down: {is_down}");
        rig.assert_serves("by_list", expected).await;
    }
}

#[tokio::test]
async fn routine_changes_to_columns_cost_no_op_and_no_copy() {
    let steps = [
        "ALTER TABLE items ADD colour text",
        "CREATE INDEX ON items (list); REINDEX TABLE CONCURRENTLY items",
        "ALTER TYPE mood ADD VALUE 'glad'",
    ];
    // A column that has been written may have had another name meanwhile, so readers wait for the stream to pass these.
    let alterations = [
        "ALTER TABLE items ADD size int; ALTER TABLE items ALTER size SET DEFAULT 3, ALTER list SET NOT NULL",
        "ALTER TABLE items ALTER body TYPE varchar",
    ];
    let rig = start(WITH_MOOD, "", BY_LIST).await;
    assert_no_op_and_no_copy(&rig, &alterations).await;
    // The counters then include the rows that `verify` has read.
    rig.catch_up().await;
    assert_free(&rig, &steps).await;
    rig.catch_up().await;
    let copied = rig.handle().status().counters.rows_copied;
    rig.sql("ALTER TYPE mood ADD VALUE 'mad'; UPDATE items SET colour = 'red', mood = 'mad', moods = '{mad,NULL,sad}'");
    rig.catch_up().await;
    assert_eq!(rig.handle().status().counters.rows_copied, copied);
    assert_eq!(rig.verify(false).await.differences, []);
}

#[tokio::test]
async fn a_nullable_column_is_free_in_a_table_with_no_key_too() {
    let schema =
        "CREATE TABLE items (id int, list text, body text); ALTER TABLE items REPLICA IDENTITY FULL;";
    let rig = start(schema, "", BY_LIST).await;
    assert_free(&rig, &["ALTER TABLE items ADD a text", "ALTER TABLE items ADD b text"]).await;
    rig.sql("UPDATE items SET b = 'x' WHERE id < 5; UPDATE items SET a = b, b = NULL WHERE id < 3");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

/// The table's readers wait until the stream has passed the DDL, since a table with rows could have come and gone too.
#[tokio::test]
async fn empty_partitions_come_and_go_with_no_op_and_no_copy() {
    let attach = format!("CREATE TABLE high (LIKE items); {ATTACH_HIGH}");
    let steps = [
        CREATE_HIGH,
        "DROP TABLE high",
        "DROP TABLE spare",
        &attach,
        "ALTER TABLE items DETACH PARTITION high",
    ];
    let schema = format!("{PARTITIONED} CREATE TABLE notes (id int PRIMARY KEY);");
    let config = format!("{BY_LIST}  notes:\n    data: [SELECT * FROM notes]\n");
    let rig = start(&schema, &VIA_ROOT.replace("items", "items, notes"), &config).await;
    rig.at_every_checkpoint_held_or_not(|it| assert!(!it.is_held("notes")));
    assert_no_op_and_no_copy(&rig, &steps).await;
}

#[tokio::test]
async fn a_partition_that_is_attached_with_rows_costs_only_those() {
    let rig = start(PARTITIONED, VIA_ROOT, BY_LIST).await;
    rig.sql(&format!("CREATE TABLE high (LIKE items); INSERT INTO high VALUES (150, 'a'); {ATTACH_HIGH}"));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    rig.catch_up().await;
    assert_eq!((rig.ops(), rig.handle().status().counters.rows_copied), (21, 21));
}

#[tokio::test]
async fn setting_a_publications_options_as_they_are_holds_nobody() {
    let rig = start(ITEMS, "", BY_LIST).await;
    rig.at_every_checkpoint_held_or_not(|it| assert!(it.holds.is_empty()));
    rig.sql("ALTER PUBLICATION powersync SET (publish = 'insert, update, delete, truncate')");
    rig.catch_up().await;
    assert_eq!((rig.verify(false).await.differences, rig.ops()), (vec![], 20));
}

#[tokio::test]
async fn a_large_table_gains_a_default_at_one_checkpoint_under_any_leader() {
    let schema = format!("{ITEMS} {} ANALYZE;", insert_items(1, 60_000));
    let mut rig = Rig::start(&schema, BY_LIST).await;
    rig.at_every_checkpoint(|it| {
        let is_later = it.served("by_list").any(|(list, _)| list == r#"["b"]"#);
        let filled = it.served("by_list").filter(|(_, row)| row["n"] == 7).count();
        assert!(filled == 60_000 || filled == 0 && !is_later, "{filled}");
    });
    rig.sql("UPDATE items SET list = 'a' WHERE id = 1; ALTER TABLE items ADD n int NOT NULL DEFAULT 7");
    rig.sql("UPDATE items SET list = 'b' WHERE id = 2");
    rig.until("the repair to begin", async || (rig.ops() > 60_010).then_some(())).await;
    rig.change_leader().await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_key_that_is_dropped_and_added_again_loses_no_row() {
    let renumber = "ALTER TABLE items DROP CONSTRAINT items_pkey; UPDATE items SET id = id + 1;
                    ALTER TABLE items ADD PRIMARY KEY (id)";
    let full = "ALTER TABLE items REPLICA IDENTITY FULL;";
    let briefly_full =
        format!("BEGIN; {full} {renumber}; ALTER TABLE items REPLICA IDENTITY DEFAULT; COMMIT");
    assert_followed(ITEMS, "", BY_LIST, ITEMS_BY_LIST, &[&briefly_full]).await;
    let script = format!("BEGIN; {renumber}; COMMIT");
    assert_followed(&format!("{ITEMS} {full}"), "", BY_LIST, ITEMS_BY_LIST, &[&script]).await;
}

#[tokio::test]
async fn a_partition_that_comes_and_goes_leaves_no_row_behind() {
    let write = "INSERT INTO items VALUES (150, 'a')";
    let attached = format!("CREATE TABLE high (LIKE items INCLUDING ALL); {ATTACH_HIGH}; {write}");
    let detach = "ALTER TABLE items DETACH PARTITION high";
    let scripts = [
        &format!("{CREATE_HIGH}; {write}; DROP TABLE high"),
        &format!("{CREATE_HIGH}; {write}; TRUNCATE high"),
        &format!("BEGIN; {CREATE_HIGH}; {write}; TRUNCATE high; COMMIT"),
        &format!("{CREATE_HIGH}; {write}; {detach}; DELETE FROM high; {ATTACH_HIGH}"),
        &format!("{attached}; {detach}; DELETE FROM high; VACUUM high; {ATTACH_HIGH}"),
        &format!("CREATE TABLE high (LIKE items); INSERT INTO high VALUES (150, 'a'); {ATTACH_HIGH}"),
        "INSERT INTO items VALUES (950, 'a'); DROP TABLE spare",
    ];
    assert_followed(PARTITIONED, VIA_ROOT, BY_LIST, ITEMS_BY_LIST, &scripts).await;
}

#[tokio::test]
async fn a_partition_that_briefly_logs_another_key_leaves_no_row_behind() {
    let schema = format!(
        "{PARTITIONED} ALTER TABLE items ALTER body SET NOT NULL; CREATE UNIQUE INDEX other ON low (body);"
    );
    let script =
        "BEGIN; ALTER TABLE low REPLICA IDENTITY USING INDEX other; UPDATE items SET id = 50 WHERE id = 1;
                  DELETE FROM items WHERE id = 2; ALTER TABLE low REPLICA IDENTITY DEFAULT; COMMIT";
    assert_followed(&schema, VIA_ROOT, BY_LIST, ITEMS_BY_LIST, &[script]).await;
}

#[tokio::test]
#[ignore = "needs Postgres 18"]
async fn on_postgres_18_a_lock_on_a_table_with_a_row_filter_holds_up_no_other() {
    let notes = "CREATE TABLE notes (id int PRIMARY KEY); CREATE PUBLICATION powersync FOR TABLE items, notes WHERE (id > 0)";
    let postgres = Postgres::builder().version(18).start().unwrap();
    let rig = Rig::on(postgres, &format!("{ITEMS} {} {notes}", insert_items(1, 20)));
    rig.deploy(&format!("{BY_LIST}  notes:\n    data: [SELECT * FROM notes]\n")).await;
    let migration = rig.postgres.client().await.unwrap();
    migration.batch_execute("BEGIN; LOCK notes").await.unwrap();
    rig.sql("ALTER TABLE items ADD n int; UPDATE items SET n = 1");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_partition_whose_concurrent_detach_was_interrupted_has_left() {
    for publication in [VIA_ROOT, "CREATE PUBLICATION powersync FOR TABLE items"] {
        let rig = start(PARTITIONED, publication, BY_LIST).await;
        let reader = rig.postgres.client().await.unwrap();
        reader.batch_execute("BEGIN; SELECT FROM items").await.unwrap();
        rig.try_sql("SET statement_timeout = 500; ALTER TABLE items DETACH PARTITION low CONCURRENTLY")
            .unwrap_err();
        assert_eq!(rig.sql("SELECT count(*) FROM pg_inherits WHERE inhdetachpending"), "1");
        drop(reader);
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}

#[tokio::test]
async fn columns_that_trade_names_and_trade_back_are_not_confused() {
    let swap = "ALTER TABLE items RENAME list TO x; ALTER TABLE items RENAME body TO list; ALTER TABLE items RENAME x TO body";
    let write = "UPDATE items SET id = id + 100";
    let scripts = [
        &*format!("BEGIN; {swap}; {write}; {swap}; COMMIT"),
        &format!(
            "BEGIN; ALTER TABLE items RENAME list TO x; ALTER TABLE items ADD list text DEFAULT 'other'; {write};
             ALTER TABLE items DROP list; ALTER TABLE items RENAME x TO list; COMMIT"
        ),
    ];
    let ids = "SELECT jsonb_build_array(list), jsonb_build_object('id', id) FROM items";
    assert_followed(ITEMS, "", &BY_LIST.replace('*', "id"), ids, &scripts).await;
    let add = "ALTER TABLE items ADD n int";
    let scripts = [
        &*format!("BEGIN; {add}; UPDATE items SET n = 1; ALTER TABLE items DROP n; {add}; COMMIT"),
        &format!("BEGIN; {add}; UPDATE items SET n = 1; ALTER TABLE items RENAME n TO m; {add}; COMMIT"),
    ];
    assert_followed(ITEMS, "", BY_LIST, ITEMS_BY_LIST, &scripts).await;
}

#[tokio::test]
async fn labels_that_were_used_under_other_names_end_up_with_their_own() {
    let rename = |from, to| format!("ALTER TYPE mood RENAME VALUE '{from}' TO '{to}'");
    let add = |label| format!("ALTER TYPE mood ADD VALUE '{label}'");
    let scripts = [
        &*format!(
            "BEGIN; {}; UPDATE items SET list = 'a'; {}; COMMIT",
            rename("sad", "x"),
            rename("x", "sad")
        ),
        &format!("{}; UPDATE items SET mood = 'x'; {}", add("x"), rename("x", "y")),
        &format!("{}; UPDATE items SET moods = '{{sad,x}}'; {}", add("x"), rename("x", "y")),
        &format!("{}; UPDATE items SET mood = 'x'; {}; {}", add("x"), rename("x", "y"), add("x")),
    ];
    let expected = "SELECT jsonb_build_array(list), to_jsonb(i) || jsonb_build_object('moods', to_json(moods)::text) FROM items i";
    assert_followed(WITH_MOOD, "", &format!("config: {{edition: 2}}{BY_LIST}"), expected, &scripts).await;
}

#[tokio::test]
async fn an_attribute_that_comes_and_goes_leaves_no_trace() {
    let schema = "CREATE TYPE pair AS (a int, b int);
                  CREATE TABLE items (id int PRIMARY KEY, list text, body text, pair pair DEFAULT ROW(1, 2));";
    let scripts = [
        "BEGIN; ALTER TYPE pair ADD ATTRIBUTE c int; UPDATE items SET list = 'a'; ALTER TYPE pair DROP ATTRIBUTE c; COMMIT",
        "ALTER TYPE pair DROP ATTRIBUTE b, ADD ATTRIBUTE b int",
    ];
    let expected =
        "SELECT jsonb_build_array(list), to_jsonb(i) || jsonb_build_object('pair', pair::text) FROM items i";
    assert_followed(schema, "", BY_LIST, expected, &scripts).await;
}

/// The sender of Postgres 14 works out once whose changes a relation's are, and an `ATTACH` or `DETACH` is lost on it.
#[tokio::test]
#[ignore = "needs Postgres 14"]
async fn postgres_14_follows_a_table_that_was_written_before_it_was_attached_or_detached() {
    for (tables, via_root) in [("ALL TABLES", true), ("TABLE items", true), ("TABLE items", false)] {
        let schema = format!(
            "CREATE TABLE items (id int PRIMARY KEY, list text) PARTITION BY RANGE (id);
             CREATE TABLE loaded (LIKE items INCLUDING ALL);
             CREATE PUBLICATION powersync FOR {tables} WITH (publish_via_partition_root = {via_root})"
        );
        let rig = Rig::on(bucketsync_testkit::Postgres::builder().version(14).start().unwrap(), &schema);
        rig.deploy(BY_LIST).await;
        let mut ids = 1..;
        for migration in ["ATTACH PARTITION loaded DEFAULT", "DETACH PARTITION loaded"].repeat(2) {
            let mut insert = || format!("INSERT INTO loaded VALUES ({}, 'a');", ids.next().unwrap());
            rig.sql(&format!(
                "BEGIN; {} DELETE FROM loaded; ALTER TABLE items {migration}; COMMIT",
                insert()
            ));
            for _ in 0..3 {
                rig.sql(&insert());
                rig.assert_serves("by_list", ITEMS_BY_LIST).await;
            }
        }
    }
}

#[tokio::test]
async fn no_checkpoint_lacks_the_rows_of_an_only_child_that_came_and_went_unseen() {
    let mut rig = Rig::start(ITEMS, BY_LIST).await;
    rig.stop().await;
    rig.sql("BEGIN; CREATE TABLE child () INHERITS (items); INSERT INTO child VALUES (1, 'a'); INSERT INTO items VALUES (2, 'a'); COMMIT");
    // A long transaction puts a checkpoint before itself.
    rig.sql(&format!("BEGIN; DROP TABLE child; {} COMMIT", insert_items(3, 5000)));
    rig.at_every_checkpoint(|it| assert_ne!(it.served("by_list").count(), 1));
    rig.lead();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

/// `visitor` has one row, which `items` has from the commit that inserts row 21 until the one that inserts row 22.
#[tokio::test]
async fn no_checkpoint_lacks_the_rows_of_a_table_that_joined_and_left_unseen() {
    let create = "CREATE TABLE visitor (LIKE items INCLUDING ALL); INSERT INTO visitor VALUES (150, 'a');";
    let attach = "ALTER TABLE items ATTACH PARTITION visitor FOR VALUES FROM (100) TO (200)";
    let detach = "ALTER TABLE items DETACH PARTITION visitor";
    let (inherit, disinherit) = ("ALTER TABLE visitor INHERIT items", "ALTER TABLE visitor NO INHERIT items");
    let by_leaves = "CREATE PUBLICATION powersync FOR TABLE items";
    let with_child = format!("{ITEMS} CREATE TABLE child (PRIMARY KEY (id)) INHERITS (items);");
    let wildcard = BY_LIST.replace("FROM items", "FROM \"items%\"");
    let (rename, rename_back) =
        ("ALTER TABLE visitor RENAME TO items2", "ALTER TABLE items2 RENAME TO visitor");
    let cases = [
        (PARTITIONED, VIA_ROOT, BY_LIST, attach, detach),
        (PARTITIONED, by_leaves, BY_LIST, attach, detach),
        (PARTITIONED, VIA_ROOT, BY_LIST, attach, "DROP TABLE visitor"),
        (ITEMS, "", BY_LIST, inherit, disinherit),
        (ITEMS, "", BY_LIST, inherit, &format!("{disinherit}; ANALYZE items")),
        (&with_child, "", BY_LIST, inherit, disinherit),
        (ITEMS, "", &wildcard, rename, rename_back),
    ];
    for ((schema, publication, config, join, leave), is_down) in
        cases.into_iter().cartesian_product([false, true])
    {
        println!("{join}; {leave}; {publication}; down: {is_down}");
        let mut rig = start(&format!("{schema} {create}"), publication, config).await;
        rig.catch_up().await;
        rig.at_every_checkpoint(|it| {
            let has = |id: u32| it.served("by_list").any(|(_, row)| row["id"] == id);
            assert_eq!(has(150), has(21) && !has(22));
        });
        if is_down {
            rig.stop().await;
        }
        // A long transaction puts a checkpoint before itself.
        let long = format!(
            "{} DO $$ BEGIN FOR n IN 1..5000 LOOP UPDATE items SET body = n WHERE id = 22; END LOOP; END $$",
            insert_items(22, 22)
        );
        let script =
            format!("BEGIN; {join}; {} COMMIT; BEGIN; {leave}; {long}; COMMIT", insert_items(21, 21));
        let client = rig.postgres.client().await.unwrap();
        let mut lock = rig.postgres.client().await.unwrap();
        // Probes read this catalog, so they wait, and the next one comes after both commits.
        let lock = lock.transaction().await.unwrap();
        lock.batch_execute("LOCK pg_enum").await.unwrap();
        client.batch_execute(&script).await.unwrap();
        lock.rollback().await.unwrap();
        if is_down {
            rig.lead();
        }
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}

/// The statistics make the table look large.
fn large_items() -> String {
    format!(
        "{ITEMS} {} ANALYZE; UPDATE pg_class SET reltuples = 1e6 WHERE relname = 'items'",
        insert_items(1, 20)
    )
}

#[tokio::test]
async fn a_new_column_does_not_wait_for_a_deploy() {
    let later = "  later:\n    data: ['SELECT id, later FROM other']";
    let edited = BY_LIST.replace("bucket.list", "bucket.list AND id > 0");
    // The deploy keeps the definition, edits it or removes it.
    for config in
        [format!("{BY_LIST}{later}"), format!("{edited}{later}"), format!("bucket_definitions:\n{later}")]
    {
        let rig =
            Rig::start(&format!("CREATE TABLE other (id int PRIMARY KEY); {}", large_items()), BY_LIST).await;
        rig.insist(Request::DeployBeforeMigration { config: config.clone() }).await;
        rig.sql("ALTER TABLE items ADD n int DEFAULT 7; UPDATE items SET n = 8 WHERE id = 1");
        rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
        assert_eq!(rig.handle().status().deploy.map(|it| it.version), Some(2));

        rig.sql("ALTER TABLE other ADD later int");
        rig.active(2).await;
        if config.contains("by_list") {
            rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        }
        assert_eq!(rig.verify(false).await.differences, []);
    }
}
