//! A transaction of rows of several megabytes.

use bucketsync_testkit::{Cluster, Postgres, wait_for};

const BUDGET_MB: u64 = 160;
const ROWS: u64 = 48;

fn anonymous_mb(process: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10
}

#[tokio::test(flavor = "multi_thread")]
async fn wide_rows_keep_within_the_memory_budget() {
    let postgres = Postgres::start().unwrap();
    postgres
        .sql("CREATE TABLE scans (id int PRIMARY KEY, image text); CREATE PUBLICATION powersync FOR ALL TABLES")
        .unwrap();
    let rules = "bucket_definitions: {all: {data: [SELECT * FROM scans]}}";
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_bucketsync"), &postgres, rules)
        .voters(1)
        .configure(|config| config["tuning"]["memory_mb"] = BUDGET_MB.into());
    let cluster = cluster.start().await.unwrap();
    let (node, peak) = (cluster.node(0), std::cell::Cell::new(0));
    let image = "(SELECT string_agg(md5(part::text), '') FROM generate_series(1, 150000) part)";
    postgres.sql(&format!("INSERT INTO scans SELECT n, {image} FROM generate_series(1, {ROWS}) n")).unwrap();
    let is_over = async || {
        peak.set(peak.get().max(anonymous_mb(node.process_id().unwrap())));
        let has_all = node.metric("bucketsync_live_rows").await.is_ok_and(|rows| rows >= ROWS as f64);
        (has_all || peak.get() > BUDGET_MB).then_some(())
    };
    wait_for("the rows", is_over).await.unwrap();
    assert!(peak.get() <= BUDGET_MB, "wide rows took the node to {} MB", peak.get());
}
