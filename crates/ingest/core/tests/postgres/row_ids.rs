//! A deploy fixes how a row's id is made, and no two rows get one id.

use bucketsync_ingest::{NamedSource, Reply, Request};
use itertools::Itertools;

use crate::support::Rig;
use crate::support::tablet::streams;

const STOCK: &str = "CREATE TABLE stock (depot int, part int, label text, PRIMARY KEY (depot, part));
    INSERT INTO stock VALUES (1, 2, 'a'), (2, 1, 'b')";

async fn ids(rig: &Rig, table: &str) -> String {
    rig.shown(table).await.into_keys().join(" ")
}

pub async fn roll_back(rig: &Rig, version: u64) {
    let Reply::Deploy(reply) = rig.insist(Request::Rollback { version }).await else { unreachable!() };
    rig.active(reply.version).await;
}

/// Its column `id` came after the deploy, and only one row has a value there.
async fn with_a_late_id() -> Rig {
    let rig = Rig::start(STOCK, &streams(&["SELECT * FROM stock"])).await;
    rig.sql("ALTER TABLE stock ADD id text; UPDATE stock SET id = label WHERE depot = 1");
    rig.has_problem("has gained a column id").await;
    rig
}

/// A rig for each schema. The first leads them all, as the shards `s0`, `s1` and so on.
pub async fn sources(schemas: &[(&str, &str)]) -> Vec<Rig> {
    let mut rigs = Vec::from_iter(schemas.iter().map(|(_, schema)| Rig::new(schema)));
    for rig in &mut rigs {
        rig.stop().await;
    }
    let named = rigs.iter().zip(schemas).enumerate().map(|(nth, (rig, (tag, _)))| NamedSource {
        id: format!("s{nth}"),
        tags: [tag.to_string()].into(),
        source: rig.as_source(),
    });
    let named = named.collect();
    rigs[0].lead_on_several(named);
    rigs
}

#[tokio::test]
async fn a_new_column_id_changes_no_id_until_a_deploy_names_it() {
    let rig = Rig::start(STOCK, &streams(&["SELECT * FROM stock"])).await;
    rig.catch_up().await;
    let before = rig.ops();
    rig.sql("ALTER TABLE stock ADD id text; UPDATE stock SET id = label");
    rig.has_problem("has gained a column id").await;
    assert_eq!((ids(&rig, "stock").await, rig.ops()), ("[1,2] [2,1]".into(), before));

    rig.sql("ALTER TABLE stock DROP CONSTRAINT stock_pkey, ADD PRIMARY KEY (id)");
    rig.has_problem("deploy `SELECT *, id`").await;
    rig.has_problem("which is not the key of public.stock").await;
    rig.deploy(&streams(&["SELECT *, id FROM stock"])).await;
    assert_eq!(ids(&rig, "stock").await, "a b");
    rig.status_until("no problem", |it| it.problems.is_empty()).await;
}

#[tokio::test]
async fn a_table_that_loses_its_id_is_held_until_it_has_one_again() {
    let schema =
        "CREATE TABLE jobs (row_no int PRIMARY KEY, id int UNIQUE); INSERT INTO jobs VALUES (1, 2), (2, 1)";
    let rig = Rig::start(schema, &streams(&["SELECT * FROM jobs"])).await;
    let wanted = [("1".into(), 2.into()), ("2".into(), 1.into())];
    assert_eq!(rig.shown_column("jobs", "row_no").await, wanted);
    let before = rig.ops();
    rig.sql("ALTER TABLE jobs DROP id");
    rig.has_problem("has lost its column id").await;
    rig.sql("BEGIN; ALTER TABLE jobs ADD id int; UPDATE jobs SET id = 3 - row_no; COMMIT");
    assert_eq!(rig.shown_column("jobs", "row_no").await, wanted);
    assert_eq!(rig.ops(), before);
}

#[tokio::test]
async fn a_row_whose_id_is_null_is_left_out_and_named() {
    let rig = Rig::start(STOCK, &streams(&["SELECT label AS id FROM stock"])).await;
    rig.sql("INSERT INTO stock VALUES (3, 3, NULL)");
    assert_eq!(ids(&rig, "stock").await, "a b");
    rig.has_problem("the id is NULL").await;
}

#[tokio::test]
async fn keys_that_are_unique_only_in_each_table_make_no_ids() {
    let schema = "CREATE TABLE stock (depot int, part int) PARTITION BY LIST (depot);
        CREATE TABLE w_1 PARTITION OF stock (PRIMARY KEY (part)) FOR VALUES IN (1);
        INSERT INTO stock VALUES (1, 1)";
    let rig = Rig::start(schema, &streams(&["SELECT * FROM stock"])).await;
    rig.sql("CREATE TABLE w_2 PARTITION OF stock (PRIMARY KEY (part)) FOR VALUES IN (2); INSERT INTO stock VALUES (2, 1)");
    rig.has_problem("can have the same (part)").await;
    rig.until("the hold", async || rig.disks.model.lock().published.is_held("s0").then_some(())).await;
    for query in ["SELECT * FROM stock WHERE depot > 0", r#"SELECT * FROM "w_%" AS w"#] {
        let refusal = rig.refusal_of(&streams(&[query])).await;
        assert!(refusal.contains("can have the same (part)"), "{refusal}");
    }
    rig.deploy(&streams(&["SELECT *, depot || '.' || part AS id FROM stock", r#"SELECT * FROM "w_%""#]))
        .await;
    assert_eq!((ids(&rig, "stock").await, ids(&rig, "w_2").await), ("1.1 2.1".into(), "1".into()));
}

#[tokio::test]
async fn shards_whose_columns_differ_in_order_make_ids_alike() {
    let other = "CREATE TABLE stock (part int, depot int, label text, PRIMARY KEY (depot, part)); INSERT INTO stock VALUES (2, 1, 'c')";
    let rigs = sources(&[("default", &STOCK.replace("(1, 2, 'a'), ", "")), ("default", other)]).await;
    rigs[0].deploy(&streams(&["SELECT * FROM stock"])).await;
    assert_eq!(ids(&rigs[0], "stock").await, "[1,2] [2,1]");
}

#[tokio::test]
async fn a_time_that_loses_digits_is_refused_in_any_id() {
    let rig = Rig::new("CREATE TABLE readings (sensor int, at timestamp, PRIMARY KEY (sensor, at))");
    rig.deploy(&streams(&["SELECT * FROM readings"])).await;
    for id in ["sensor || '.' || at", "at"] {
        let config = streams(&[&format!("SELECT *, {id} AS id FROM readings")]);
        let refusal = rig
            .refusal_of(&config.replace("edition: 3", "edition: 3, timestamp_max_precision: milliseconds"))
            .await;
        assert!(refusal.contains("set `timestamp_max_precision: microseconds`"), "{refusal}");
        rig.deploy(&config).await;
    }
}

#[tokio::test]
async fn a_rollback_brings_back_the_ids_that_its_config_had() {
    let mut rig = with_a_late_id().await;
    let later: [&[&str]; 4] = [
        &["SELECT *, id FROM stock"],
        &["SELECT *, id FROM stock", "SELECT * FROM stock WHERE part > 0"],
        &["SELECT id FROM stock AS other"],
        &["SELECT label AS id FROM stock"],
    ];
    for (nth, queries) in later.into_iter().enumerate() {
        for query in queries {
            rig.deploy(&streams(&[query])).await;
        }
        assert!(!ids(&rig, "stock").await.contains('['));
        if nth == 3 {
            rig.sql("ALTER TABLE stock RENAME depot TO store");
        }
        rig.change_leader().await;
        roll_back(&rig, 1).await;
        assert_eq!(ids(&rig, "stock").await, "[1,2] [2,1]", "after {queries:?}");
    }
}

#[tokio::test]
async fn a_table_keeps_its_ids_under_any_name_that_a_deploy_gives_it() {
    let rig = with_a_late_id().await;
    rig.sql("ALTER TABLE stock RENAME TO parts");
    rig.catch_up().await;
    rig.deploy(&streams(&["SELECT * FROM parts"])).await;
    assert_eq!(ids(&rig, "parts").await, "[1,2] [2,1]");

    rig.sql("CREATE TABLE copied (id text, part int, depot int, PRIMARY KEY (depot, part)); INSERT INTO copied VALUES (NULL, 4, 3)");
    rig.deploy(&streams(&["SELECT * FROM copied AS parts"])).await;
    assert_eq!(ids(&rig, "parts").await, "[3,4]");
}

#[tokio::test]
async fn a_table_that_is_dropped_and_made_again_has_its_former_ids() {
    let rig = with_a_late_id().await;
    rig.sql("DROP TABLE stock");
    assert_eq!(ids(&rig, "stock").await, "");
    rig.sql("CREATE TABLE stock (id text, part int, depot int, PRIMARY KEY (depot, part)); INSERT INTO stock VALUES (NULL, 2, 1)");
    assert_eq!(ids(&rig, "stock").await, "[1,2]");
}

#[tokio::test]
async fn partitions_whose_keys_have_every_column_that_divides_them_make_ids() {
    let schema = "CREATE TABLE stock (depot int, part int, year int) PARTITION BY LIST ((depot % 10));
        CREATE TABLE w_1 PARTITION OF stock (PRIMARY KEY (depot, part)) FOR VALUES IN (1);
        CREATE TABLE w_2 PARTITION OF stock (PRIMARY KEY (part, depot)) FOR VALUES IN (2);
        INSERT INTO stock VALUES (1, 2), (2, 1)";
    let rig = Rig::start(schema, &streams(&["SELECT * FROM stock", r#"SELECT * FROM "w_%" AS w"#])).await;
    assert_eq!([ids(&rig, "stock").await, ids(&rig, "w").await], ["[1,2] [2,1]"; 2]);
    rig.sql(
        "CREATE TABLE by_year PARTITION OF stock FOR VALUES IN (3) PARTITION BY LIST (year);
         CREATE TABLE y_1 PARTITION OF by_year (PRIMARY KEY (depot, part)) FOR VALUES IN (1)",
    );
    rig.has_problem("can have the same (depot, part)").await;
}

#[tokio::test]
async fn two_queries_make_no_ids_of_two_tables_keys_for_one_table_of_the_client() {
    let rig = Rig::new(&format!(
        "{STOCK}; CREATE TABLE sold (LIKE stock INCLUDING ALL); INSERT INTO sold TABLE stock"
    ));
    rig.deploy(&streams(&["SELECT * FROM stock", "SELECT * FROM stock WHERE part > 1"])).await;
    let refusal = rig.refusal_of(&streams(&["SELECT * FROM stock", "SELECT * FROM sold AS stock"])).await;
    assert!(refusal.contains("can have the same (depot, part)"), "{refusal}");
    let later = "SELECT * FROM returned AS stock";
    rig.sql("CREATE TABLE returned (n int PRIMARY KEY); INSERT INTO returned VALUES (1)");
    rig.deploy(&streams(&["SELECT * FROM stock", later])).await;
    assert_eq!(ids(&rig, "stock").await, "1 [1,2] [2,1]");
    rig.sql("DROP TABLE returned; CREATE TABLE returned (n int, m int, PRIMARY KEY (n, m))");
    rig.has_problem("tablets that read `s1` wait").await;
}

/// Each table's rows are in records of their own, so nothing puts the later query's row again.
#[tokio::test]
#[should_panic = "the earlier query's row is shown"]
async fn known_issue_rows_of_two_tables_with_one_id_are_shown_in_the_order_of_their_writes() {
    let schema = "CREATE TABLE a (id int PRIMARY KEY, label text); CREATE TABLE b (LIKE a INCLUDING ALL); INSERT INTO b VALUES (1, 'b')";
    let rig = Rig::start(schema, &streams(&["SELECT * FROM a AS t", "SELECT * FROM b AS t"])).await;
    rig.sql("INSERT INTO a VALUES (1, 'a')");
    assert_eq!(rig.shown("t").await["1"]["label"], "b", "the earlier query's row is shown");
}

#[tokio::test]
async fn a_table_that_a_deploy_moves_to_another_source_keeps_its_ids() {
    let migrated = format!("{STOCK}; ALTER TABLE stock ADD id text");
    let rigs = sources(&[("directory", STOCK), ("default", &migrated)]).await;
    rigs[0].deploy(&streams(&[r#"SELECT * FROM "directory.public".stock"#])).await;
    rigs[0].deploy(&streams(&["SELECT * FROM stock"])).await;
    assert_eq!(ids(&rigs[0], "stock").await, "[1,2] [2,1]");
}

#[tokio::test]
async fn a_rollback_of_a_rollback_brings_back_the_column_id() {
    let rig = with_a_late_id().await;
    rig.deploy(&streams(&["SELECT *, id FROM stock"])).await;
    rig.deploy(&streams(&["SELECT * FROM stock WHERE part > 0"])).await;
    for (version, wanted) in [(1, "[1,2] [2,1]"), (3, "a")] {
        roll_back(&rig, version).await;
        assert_eq!(ids(&rig, "stock").await, wanted);
    }
}

#[tokio::test]
async fn two_tables_that_replace_one_go_by_their_own_ids() {
    let rig = with_a_late_id().await;
    for name in ["a", "b"] {
        rig.sql(&format!(
            "CREATE TABLE {name} (LIKE stock INCLUDING ALL); INSERT INTO {name} VALUES (1, 2, '', '{name}')"
        ));
    }
    rig.deploy(&streams(&["SELECT * FROM a AS stock", "SELECT * FROM b AS stock"])).await;
    assert_eq!(ids(&rig, "stock").await, "a b");
}
