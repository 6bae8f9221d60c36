//! A deploy fixes how a row's id is made, and no two rows get one id.

use bucketsync_ingest::NamedSource;
use itertools::Itertools;

use crate::support::Rig;
use crate::support::tablet::streams;

const STOCK: &str = "CREATE TABLE stock (depot int, part int, label text, PRIMARY KEY (depot, part));
    INSERT INTO stock VALUES (1, 2, 'a'), (2, 1, 'b')";

async fn ids(rig: &Rig, table: &str) -> String {
    rig.shown(table).await.into_keys().join(" ")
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
