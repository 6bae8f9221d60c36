//! Partitions whose past the catalog cannot vouch for, and partitions whose identity is not their root's.

mod large_schemas;

use bucketsync_ingest::Request;
use bucketsync_postgres_api::Severity;
use bucketsync_testkit::{Postgres, PostgresBuilder};
use itertools::Itertools;

use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items, large};

const KEYED: &str = "CREATE TABLE items (id int PRIMARY KEY, list text, body text) PARTITION BY RANGE (id);";
const KEYLESS: &str = "CREATE TABLE items (id int NOT NULL, list text, body text) PARTITION BY RANGE (id);";
const LOW: &str = "CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (100);";
const HIGH: &str = "CREATE TABLE high PARTITION OF items FOR VALUES FROM (100) TO (200);";
const LOADED: &str = "CREATE TABLE high (LIKE items INCLUDING ALL); INSERT INTO high VALUES (150, 'a');";
const ATTACH: &str = "ALTER TABLE items ATTACH PARTITION high FOR VALUES FROM (100) TO (200);";
const VIA_ROOT: &str = "CREATE PUBLICATION powersync FOR TABLE items WITH (publish_via_partition_root)";

async fn start(schema: &str) -> Rig {
    let rig = Rig::start(&format!("{schema} {} {VIA_ROOT}", insert_items(1, 20)), BY_LIST).await;
    rig.catch_up().await;
    rig
}

async fn rows_copied(rig: &Rig) -> u64 {
    rig.catch_up().await;
    rig.catch_up().await;
    rig.handle().status().counters.rows_copied
}

#[tokio::test]
async fn what_a_partitions_own_transaction_did_is_followed_in_a_savepoint_and_across_a_crash() {
    let write = "INSERT INTO items VALUES (151, 'gone');";
    let scripts = [
        format!("{HIGH} {write} TRUNCATE high; INSERT INTO items VALUES (152, 'kept');"),
        format!("{HIGH} {write} ALTER TABLE items DETACH PARTITION high; DELETE FROM high; {ATTACH}"),
        format!("{LOADED} {ATTACH}"),
        // An aborted drop gives all of its columns' rows the same command id.
        format!("{LOADED} {ATTACH} SAVEPOINT d; DROP TABLE high; ROLLBACK TO d;"),
    ];
    for (script, (savepoint, crashes)) in
        scripts.iter().cartesian_product([("", true), ("SAVEPOINT s;", false)])
    {
        println!("{savepoint} {script}");
        let mut rig = start(&format!("{KEYED} {LOW}")).await;
        rig.stop().await;
        // Without this, recovery might restore an image of the page, with its command ids.
        rig.sql("CREATE TABLE other (a int, b int)");
        rig.sql(&format!("BEGIN; {savepoint} {script} COMMIT"));
        if crashes {
            rig.postgres_mut().crash().unwrap();
            rig.postgres_mut().restart().unwrap();
        }
        rig.lead();
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}

#[tokio::test]
async fn a_partition_that_is_written_as_soon_as_it_is_created_costs_only_its_own_rows() {
    let mut rig = start(&format!("{KEYED} {LOW}")).await;
    rig.stop().await;
    rig.sql(&format!("BEGIN; SAVEPOINT s; {HIGH} COMMIT; {}", insert_items(101, 103)));
    rig.lead();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rows_copied(&rig).await, 3);
}

/// `high` has one row, which `items` has from the commit that inserts row 21 until the one that inserts row 22.
async fn assert_a_whole_life_is_noticed(postgres: fn() -> PostgresBuilder) {
    let (partitioned, family) = (
        format!("{KEYED} {LOW}"),
        format!("{ITEMS} CREATE TABLE child (PRIMARY KEY (id)) INHERITS (items);"),
    );
    let by_leaves = "CREATE PUBLICATION powersync FOR TABLE items";
    let inherit = "ALTER TABLE high INHERIT items; ALTER PUBLICATION powersync ADD TABLE high;";
    for (schema, publication, join) in
        [(&partitioned, VIA_ROOT, ATTACH), (&partitioned, by_leaves, ATTACH), (&family, by_leaves, inherit)]
    {
        println!("{join} {publication}");
        let rig = Rig::on(postgres().start().unwrap(), &format!("{schema} {publication}"));
        rig.deploy(BY_LIST).await;
        rows_copied(&rig).await;
        rig.at_every_checkpoint(|it| {
            let has = |id: u32| it.served("by_list").any(|(_, row)| row["id"] == id);
            assert_eq!(has(150), has(21) && !has(22));
        });
        // A long transaction puts a checkpoint before itself.
        let long =
            "DO $$ BEGIN FOR n IN 1..5000 LOOP UPDATE items SET body = n WHERE id = 22; END LOOP; END $$";
        let (first, second) = (insert_items(21, 21), insert_items(22, 22));
        let script =
            format!("BEGIN; {LOADED} {join} {first} COMMIT; BEGIN; DROP TABLE high; {second} {long}; COMMIT");
        // Probes read this catalog, so the next one comes after both commits.
        let probes = rig.postgres.client().await.unwrap();
        probes.batch_execute("BEGIN; LOCK pg_enum").await.unwrap();
        rig.postgres.client().await.unwrap().batch_execute(&script).await.unwrap();
        probes.batch_execute("ROLLBACK").await.unwrap();
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}

#[tokio::test]
async fn no_checkpoint_lacks_a_table_that_was_created_filled_attached_and_dropped_between_two_probes() {
    assert_a_whole_life_is_noticed(Postgres::builder).await;
}

#[tokio::test]
#[ignore = "needs Postgres 14 and 18"]
async fn postgres_14_and_18_also_show_a_table_that_lived_between_two_probes() {
    assert_a_whole_life_is_noticed(|| Postgres::builder().version(14)).await;
    assert_a_whole_life_is_noticed(|| Postgres::builder().version(18)).await;
}

#[tokio::test]
async fn a_new_partition_that_does_not_log_whole_rows_like_the_others_costs_no_copy_of_them() {
    let full = "ALTER TABLE items REPLICA IDENTITY FULL; ALTER TABLE low REPLICA IDENTITY FULL;";
    for (root, has_key) in [(KEYED, true), (KEYLESS, false)] {
        let rig =
            start(&format!("{root} {LOW} {full} INSERT INTO items VALUES (50, 'a', {});", large(8, "1")))
                .await;
        let before = rows_copied(&rig).await;
        let insert = format!("INSERT INTO items VALUES (150, 'a', {}), (151, 'a', 'b')", large(8, "2"));
        let (update, update_low) =
            ("UPDATE items SET list = list || '.'", "UPDATE low SET list = list || '.'");
        let steps = [
            HIGH,
            &insert,
            if has_key { update } else { update_low },
            "ALTER TABLE high REPLICA IDENTITY FULL",
            update,
            "DELETE FROM items WHERE id IN (1, 151)",
        ];
        for step in steps {
            rig.sql(step);
            rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        }
        assert_eq!(rows_copied(&rig).await, before);
    }
}

#[tokio::test]
async fn partitions_that_all_log_whole_rows_need_nothing_of_their_root() {
    let rig = start(&format!("{KEYLESS} {LOW} ALTER TABLE low REPLICA IDENTITY FULL;")).await;
    let before = rows_copied(&rig).await;
    rig.sql("UPDATE items SET list = 'a' WHERE id < 5; DELETE FROM items WHERE id > 15");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rows_copied(&rig).await, before);
}

#[tokio::test]
async fn partitions_whose_keys_share_no_column_fail_validation_and_still_give_no_wrong_row() {
    for root in ["", "ALTER TABLE items REPLICA IDENTITY FULL;"] {
        let high = "CREATE TABLE high PARTITION OF items (PRIMARY KEY (body)) FOR VALUES FROM (100) TO (200)";
        let rig =
            start(&format!("{KEYLESS} {LOW} ALTER TABLE low ADD PRIMARY KEY (id); {high}; {root}")).await;
        let plan = bucketsync_rules::Plan::compile(BY_LIST).unwrap();
        let findings = bucketsync_ingest::validate(&*rig.as_source(), Some(&plan)).await.unwrap();
        let errors = findings.iter().filter(|it| it.severity == Severity::Error).collect_vec();
        assert!(
            matches!(errors[..], [it] if it.problem.contains("partition public.low has")),
            "{findings:?}"
        );
        for write in ["DELETE FROM items WHERE id = 1", "UPDATE items SET id = 50 WHERE id = 2"] {
            rig.sql(write);
            rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        }
    }
}

#[tokio::test]
async fn a_copy_keeps_its_progress_when_its_table_gains_a_partition() {
    let rows =
        "INSERT INTO items SELECT n, 'a', repeat(md5(n::text), 20) FROM generate_series(1000, 60999) n;";
    let rig = Rig::new(&format!(
        "{KEYED} CREATE TABLE big PARTITION OF items FOR VALUES FROM (1000) TO (99999); {rows} {VIA_ROOT}"
    ));
    rig.stall_when(|model| model.ops > 1000);
    rig.insist(Request::Deploy { config: BY_LIST.into() }).await;
    rig.until("the copy to stall", async || rig.disks.is_stalled().then_some(())).await;
    rig.sql(&format!("{LOADED} {ATTACH} {LOW} INSERT INTO items VALUES (1, 'a')"));
    rig.unstall();
    rig.active(1).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert!(rows_copied(&rig).await <= 60_002);
}

#[tokio::test]
async fn a_partition_misses_nothing_while_its_root_is_published_for_a_while() {
    let schema = format!("{KEYED} {LOW} {} {}", insert_items(1, 20), VIA_ROOT.replace("items", "low"));
    let mut rig = Rig::start(&schema, &BY_LIST.replace("FROM items", "FROM low")).await;
    rig.stop().await;
    rig.sql("ALTER PUBLICATION powersync ADD TABLE items; DELETE FROM items WHERE id = 1");
    rig.sql("ALTER PUBLICATION powersync DROP TABLE items");
    rig.lead();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn truncating_or_reattaching_an_empty_partition_copies_only_that_partition() {
    let detach = "ALTER TABLE items DETACH PARTITION high;";
    let scripts = [
        ("TRUNCATE high".to_owned(), Some(0)),
        (format!("{detach} {ATTACH}"), Some(0)),
        (format!("{detach} INSERT INTO high VALUES (150, 'a'); {ATTACH}"), Some(1)),
        // The stream has the row, and not its removal.
        ("INSERT INTO items VALUES (150, 'a'); TRUNCATE high".to_owned(), None),
    ];
    for (script, copied) in scripts {
        println!("{script}");
        let mut rig = start(&format!("{KEYED} {LOW} {HIGH}")).await;
        rig.stop().await;
        rig.sql(&script);
        rig.lead();
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        assert_eq!(rows_copied(&rig).await, copied.unwrap_or(20));
    }
}

#[tokio::test]
async fn a_partition_that_is_renamed_keeps_its_rows_unless_a_query_knows_either_name() {
    let (delete, update) = ("DELETE FROM items WHERE id = 1", "UPDATE items SET body = 'new' WHERE id = 2");
    let also = |query: &str| format!("{BY_LIST}  other:\n    data: [{query}]\n");
    for (config, is_free) in [
        (BY_LIST.to_owned(), true),
        (also("SELECT id FROM items AS low"), false),
        (also("SELECT id FROM items AS old"), false),
        (also("SELECT id FROM \"ol%\""), false),
    ] {
        println!("{config}");
        let mut rig = Rig::start(&format!("{KEYED} {LOW} {}", insert_items(1, 20)), &config).await;
        rig.stop().await;
        rig.sql(&format!("{delete}; ALTER TABLE low RENAME TO old; {update}"));
        rig.lead();
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        rig.sql("DELETE FROM items WHERE id = 3");
        assert_eq!((rows_copied(&rig).await, rig.ops()) == (0, 23), is_free);
        assert_eq!(rig.verify(false).await.differences, []);
    }
}

#[tokio::test]
async fn a_partition_that_gains_a_key_of_its_own_is_followed() {
    let schema = format!(
        "CREATE TABLE items (id int NOT NULL, list text, body text) PARTITION BY RANGE (id);
         CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (100); ALTER TABLE low REPLICA IDENTITY FULL;
         {} CREATE PUBLICATION powersync FOR TABLE items WITH (publish_via_partition_root)",
        insert_items(1, 20)
    );
    let rig = Rig::start(&schema, BY_LIST).await;
    let copied_after = async |script| {
        rig.sql(script);
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        rig.catch_up().await;
        rig.handle().status().counters.rows_copied
    };
    let before = copied_after(
        "CREATE TABLE high PARTITION OF items (PRIMARY KEY (id)) FOR VALUES FROM (100) TO (200);
         INSERT INTO items VALUES (150, 'a')",
    )
    .await;
    let after = copied_after("UPDATE high SET list = 'b'").await;
    assert!(after < before + 20, "an update in a partition with its own key copies the table");
}
