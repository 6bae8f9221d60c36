//! Changes to the publication or to a type while a writer is open, and DDL that Postgres's sender misses.

use bucketsync_testkit::{Postgres, PostgresBuilder};
use itertools::Itertools;
use tokio_postgres::Client;

use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

const NOTES: &str = "CREATE TABLE notes (id int PRIMARY KEY);";
const TYPED: &str = "
    CREATE TYPE mood AS ENUM ('sad', 'calm'); CREATE DOMAIN temper AS mood; CREATE TYPE pair AS (a int, b int);
    CREATE TABLE items (id int PRIMARY KEY, list text, body text, temper temper DEFAULT 'sad', pair pair DEFAULT ROW(1, 2));";
const TYPED_BY_LIST: &str =
    "SELECT jsonb_build_array(list), to_jsonb(i) || jsonb_build_object('pair', pair::text) FROM items i";
const PARTITIONED: &str = "
    CREATE TABLE items (id int PRIMARY KEY, list text, body text) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF items DEFAULT;";
const WRITE: &str =
    "DELETE FROM items WHERE id = 1; SAVEPOINT s; INSERT INTO items VALUES (300, 'a'); SAVEPOINT t;
                     UPDATE items SET body = 'new' WHERE id = 2";

async fn start(postgres: PostgresBuilder, schema: &str, published: &str) -> Rig {
    let postgres = postgres.setting("max_prepared_transactions", "2").start().unwrap();
    let publication = format!("CREATE PUBLICATION powersync FOR {published}");
    let rig = Rig::on(postgres, &format!("{NOTES} {schema} {} {publication}", insert_items(1, 20)));
    rig.deploy(&format!("{BY_LIST}  notes:\n    data: [SELECT * FROM notes]\n")).await;
    rig
}

async fn begin(rig: &Rig, write: &str) -> Client {
    let writer = rig.postgres.client().await.unwrap();
    writer.batch_execute(&format!("BEGIN; {write}")).await.unwrap();
    writer
}

/// Returns once ingest has reviewed all the DDL so far, and a write to another table has been served.
async fn assert_notes_go_on(rig: &Rig) {
    let count: usize =
        rig.sql("INSERT INTO notes SELECT count(*) FROM notes RETURNING id + 1").parse().unwrap();
    let is_served = async || {
        let published = &rig.disks.model.lock().published;
        (!published.is_held("notes") && published.served("notes").count() == count).then_some(())
    };
    rig.until("a note", is_served).await;
}

/// Each case has a schema, what is published, DDL before the write and during it, and the rows in the end.
async fn assert_open_writes_are_kept(postgres: fn() -> PostgresBuilder, cases: &[[&str; 5]]) {
    for ([schema, published, before, during, expected], is_prepared) in
        cases.iter().cartesian_product([false, true])
    {
        println!("{before}; {during}; prepared: {is_prepared}");
        let mut rig = start(postgres(), schema, published).await;
        rig.sql(before);
        let writer = begin(&rig, WRITE).await;
        if is_prepared {
            writer.batch_execute("PREPARE TRANSACTION 'open'").await.unwrap();
        }
        rig.sql(during);
        assert_notes_go_on(&rig).await;
        // These copies start later than one of `items` that did not wait for the writer, and so give that time to end.
        for _ in 0..2 {
            rig.sql("ALTER TABLE notes ALTER id TYPE int USING id + 0");
            assert_notes_go_on(&rig).await;
        }
        if is_prepared {
            rig.stop().await;
            rig.postgres_mut().crash().unwrap();
            rig.postgres_mut().restart().unwrap();
            rig.lead();
            assert_notes_go_on(&rig).await;
            rig.sql("COMMIT PREPARED 'open'");
        } else {
            writer.batch_execute("COMMIT").await.unwrap();
        }
        rig.comes_to_serve("by_list", expected).await;
        rig.sql("UPDATE items SET list = 'later' WHERE id = 3");
        rig.assert_serves("by_list", expected).await;
    }
}

async fn assert_publication_changes_lose_nothing(postgres: fn() -> PostgresBuilder) {
    let alter = |change: &str| format!("ALTER PUBLICATION powersync {change}");
    let (both, add) = ("TABLE notes, items", &alter("ADD TABLE items"));
    let via_root = "TABLE notes, items WITH (publish_via_partition_root)";
    let narrow = &alter("SET TABLE notes, items WHERE (id < 100)");
    let all = &alter("SET TABLE notes, items");
    let cases = [
        [ITEMS, both, &alter("DROP TABLE items"), add, ITEMS_BY_LIST],
        [PARTITIONED, both, &alter("DROP TABLE items"), add, ITEMS_BY_LIST],
        [PARTITIONED, via_root, &alter("DROP TABLE items"), add, ITEMS_BY_LIST],
        [ITEMS, "TABLE notes", "", &alter("ADD TABLES IN SCHEMA public"), ITEMS_BY_LIST],
        [ITEMS, both, "", narrow, &format!("{ITEMS_BY_LIST} AND id < 100")],
        [ITEMS, both, narrow, all, ITEMS_BY_LIST],
        [ITEMS, both, &alter("SET TABLE notes, items (id, list)"), all, ITEMS_BY_LIST],
    ];
    assert_open_writes_are_kept(postgres, &cases).await;
}

#[tokio::test]
async fn a_write_that_is_open_while_the_publication_changes_is_kept() {
    assert_publication_changes_lose_nothing(Postgres::builder).await;
}

#[tokio::test]
#[ignore = "needs Postgres 18"]
async fn a_write_that_is_open_while_the_publication_changes_is_kept_on_postgres_18() {
    assert_publication_changes_lose_nothing(|| Postgres::builder().version(18)).await;
}

#[tokio::test]
async fn a_write_that_is_open_while_the_options_or_a_type_change_is_kept() {
    let publish = |actions| format!("ALTER PUBLICATION powersync SET (publish = '{actions}')");
    let cases = [
        [
            ITEMS,
            "ALL TABLES",
            &publish("insert"),
            &publish("insert, update, delete, truncate"),
            ITEMS_BY_LIST,
        ],
        [TYPED, "ALL TABLES", "", "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'", TYPED_BY_LIST],
        [TYPED, "ALL TABLES", "", "ALTER TYPE pair ADD ATTRIBUTE c int", TYPED_BY_LIST],
    ];
    assert_open_writes_are_kept(Postgres::builder, &cases).await;
}

#[tokio::test]
async fn a_label_that_an_open_writer_used_under_another_name_ends_up_with_its_own() {
    let mut rig = start(Postgres::builder(), TYPED, "ALL TABLES").await;
    rig.stop().await;
    rig.sql("ALTER TYPE mood ADD VALUE 'x'");
    let writer = begin(&rig, "UPDATE items SET temper = 'x' WHERE id = 1").await;
    rig.sql("ALTER TYPE mood RENAME VALUE 'x' TO 'y'");
    rig.lead();
    for _ in 0..2 {
        rig.sql("ALTER TABLE notes ALTER id SET DEFAULT 1");
        rig.catch_up().await;
    }
    writer.batch_execute("COMMIT").await.unwrap();
    rig.assert_serves("by_list", TYPED_BY_LIST).await;
}

#[tokio::test]
async fn a_copy_waits_only_for_older_writers_of_its_own_table_and_says_so() {
    let rig =
        start(Postgres::builder(), &format!("{ITEMS} CREATE TABLE other (id int);"), "TABLE notes").await;
    let _bystander = begin(&rig, "INSERT INTO other VALUES (1)").await;
    let older = begin(&rig, "INSERT INTO items VALUES (300, 'a')").await;
    let xid: String = older.query_one("SELECT pg_current_xact_id()::text", &[]).await.unwrap().get(0);
    rig.sql("ALTER PUBLICATION powersync ADD TABLE items");
    assert_notes_go_on(&rig).await;
    let _younger = begin(&rig, "INSERT INTO items VALUES (301, 'a')").await;
    rig.has_problem(&format!("changed ({xid})")).await;
    older.batch_execute("ROLLBACK").await.unwrap();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_new_partition_does_not_wait_for_the_transaction_that_loads_it() {
    let schema = PARTITIONED.replace("DEFAULT", "FOR VALUES FROM (0) TO (100)");
    let rig = start(Postgres::builder(), &schema, "TABLE notes, items").await;
    rig.catch_up().await;
    // Probes read this catalog, so the next one comes after the load has begun.
    let probes = begin(&rig, "LOCK pg_enum").await;
    rig.sql("CREATE TABLE high PARTITION OF items DEFAULT");
    let _loader = begin(&rig, "INSERT INTO items VALUES (300, 'a')").await;
    probes.batch_execute("ROLLBACK").await.unwrap();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_root_that_is_moved_into_a_published_schema_is_followed_in_the_same_session() {
    for via_root in [true, false] {
        let schema = format!("CREATE SCHEMA parts; SET search_path = parts, public; {PARTITIONED}");
        let published = format!("TABLES IN SCHEMA public WITH (publish_via_partition_root = {via_root})");
        let rig = start(Postgres::builder(), &schema, &published).await;
        for id in [21, 22] {
            rig.sql("UPDATE parts.low SET body = random(); ALTER TABLE parts.items SET SCHEMA public");
            rig.assert_serves("by_list", ITEMS_BY_LIST).await;
            rig.sql(&format!("{} DELETE FROM items WHERE id = {id} - 20", insert_items(id, id)));
            rig.assert_serves("by_list", ITEMS_BY_LIST).await;
            rig.sql("ALTER TABLE items SET SCHEMA parts; ALTER PUBLICATION powersync ADD TABLE notes");
            rig.sql("ALTER PUBLICATION powersync DROP TABLE notes");
        }
        assert_eq!(rig.handle().status().counters.reconnects, 0);
    }
}

#[tokio::test]
async fn writes_cost_no_copy_after_ddl_that_the_sender_has_missed() {
    let create = "CREATE TABLE new (LIKE items INCLUDING ALL) PARTITION BY HASH (id);
                  CREATE TABLE part PARTITION OF new FOR VALUES WITH (MODULUS 1, REMAINDER 0);
                  INSERT INTO new TABLE items; UPDATE items SET body = 'both'; UPDATE new SET body = 'both'";
    let swap =
        format!("{create}; BEGIN; ALTER TABLE items RENAME TO old; ALTER TABLE new RENAME TO items; COMMIT");
    let full =
        "CREATE TABLE old (body text); UPDATE items SET body = 'x'; ALTER TABLE items REPLICA IDENTITY FULL";
    let swap_schemas = "CREATE SCHEMA green; CREATE TABLE green.items (LIKE items INCLUDING ALL);
                        INSERT INTO green.items TABLE items; CREATE TABLE green.old (body text);
                        CREATE TABLE green.notes (LIKE notes INCLUDING ALL);
                        BEGIN; ALTER SCHEMA public RENAME TO blue; ALTER SCHEMA green RENAME TO public; COMMIT";
    for (schema, migration) in
        [(ITEMS, &*swap), (PARTITIONED, &swap), (PARTITIONED, full), (ITEMS, swap_schemas)]
    {
        let rig = start(Postgres::builder(), schema, "ALL TABLES WITH (publish_via_partition_root)").await;
        rig.sql(&format!("{migration}; ALTER TABLE old REPLICA IDENTITY FULL"));
        let mut copied = Vec::new();
        for _ in 0..5 {
            rig.assert_serves("by_list", ITEMS_BY_LIST).await;
            rig.catch_up().await;
            copied.push(rig.handle().status().counters.rows_copied);
            rig.sql("UPDATE items SET body = random(); UPDATE old SET body = random()");
        }
        assert!(copied[1..].iter().all_equal(), "{migration}: {copied:?}");
    }
}

/// The first sender has the route of a later transaction, and so sends the open one's write to `items`. The second has not.
#[tokio::test]
async fn a_transaction_that_a_new_sender_decodes_otherwise_is_not_resumed_by_count() {
    let mut rig = start(Postgres::builder(), ITEMS, "TABLE notes").await;
    rig.set_nothing_aside().await;
    assert_notes_go_on(&rig).await;
    let writer = begin(&rig, "INSERT INTO items VALUES (300, 'a')").await;
    rig.sql("ALTER PUBLICATION powersync ADD TABLE items; UPDATE items SET body = 'later' WHERE id = 1");
    assert_notes_go_on(&rig).await;
    rig.depose_when(|model| model.unpublished_ops() > 1000);
    writer.batch_execute("INSERT INTO notes SELECT generate_series(2, 100001); COMMIT").await.unwrap();
    rig.deposed().await;
    rig.lead();
    rig.assert_serves("notes", "SELECT '[]'::jsonb, to_jsonb(n) FROM notes n").await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}
