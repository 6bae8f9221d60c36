//! Changing the sync config while serving.

use bucketsync_ingest::{Refusal, Reply, Request};

use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items, large};

const EVERYTHING: &str = "  everything:\n    data: [SELECT * FROM items]\n";
const ALL_ITEMS: &str = "SELECT '[]'::jsonb, to_jsonb(i) FROM items i";

async fn with_items(count: u32) -> Rig {
    Rig::start(&format!("{ITEMS} {}", insert_items(1, count)), BY_LIST).await
}

fn prefix(rig: &Rig, definition: &str) -> String {
    rig.disks.model.lock().published.prefix(definition).unwrap().to_owned()
}

#[tokio::test]
async fn unchanged_definitions_keep_their_buckets_and_cost_no_op() {
    let rig = with_items(20_000).await;
    let before = prefix(&rig, "by_list");
    rig.deploy(&format!("# A comment\n{BY_LIST}")).await;
    assert_eq!(rig.handle().status().counters.rows_copied, 20_000, "a comment needs no copy");

    rig.deploy(&format!("{BY_LIST}  few:\n    data: [SELECT * FROM items WHERE id <= 100]\n")).await;
    rig.assert_serves("few", &format!("{ALL_ITEMS} WHERE id <= 100")).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!((prefix(&rig, "by_list"), rig.ops()), (before, 20_100));
}

#[tokio::test]
async fn a_changed_definition_gets_a_new_name_and_its_old_buckets_and_records_go() {
    let rig = with_items(5_000).await;
    let index_bytes = || {
        rig.disks.index.purge().unwrap();
        rig.disks.index.disk_bytes()
    };
    let (first, bytes) = (prefix(&rig, "by_list"), index_bytes());
    rig.deploy(&BY_LIST.replace('*', "id")).await;
    let second = prefix(&rig, "by_list");
    rig.until("the standby to expire", async || {
        rig.disks.model.lock().dropped.contains(&first).then_some(())
    })
    .await;
    rig.deploy(BY_LIST).await;
    assert!(![&first, &second].contains(&&prefix(&rig, "by_list")), "no name is used again");

    rig.until("the old buckets to go", async || (rig.disks.model.lock().dropped.len() == 2).then_some(()))
        .await;
    rig.until("the index to shrink", async || (index_bytes() < bytes + bytes / 10).then_some(())).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.ops(), 3 * 5_000, "dropped buckets need no REMOVE");
}

#[tokio::test]
async fn the_active_config_keeps_publishing_while_a_deploy_waits_for_a_lock() {
    let rig = with_items(100).await;
    rig.sql("CREATE TABLE notes (id int PRIMARY KEY)");
    let slow = rig.postgres.client().await.unwrap();
    slow.batch_execute("BEGIN; LOCK notes; INSERT INTO notes VALUES (1)").await.unwrap();
    let version =
        rig.begin_deploy(&format!("{BY_LIST}  notes:\n    data: [SELECT * FROM notes]\n")).await.version;
    rig.sql(&insert_items(101, 110));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    let status = rig.handle().status();
    assert_eq!((status.config_version, status.deploy.map(|deploy| deploy.version)), (1, Some(version)));

    slow.batch_execute("COMMIT").await.unwrap();
    rig.active(version).await;
    rig.assert_serves("notes", "SELECT '[]'::jsonb, to_jsonb(n) FROM notes n").await;
}

#[tokio::test]
async fn large_values_that_only_the_new_config_reads_are_fetched_during_its_copy() {
    // The large rows are last, so the stream changes them before the copy has got to them.
    let schema = format!(
        "{ITEMS} {} INSERT INTO items SELECT n, 'a', {} FROM generate_series(200001, 200020) n;",
        insert_items(1, 120_000),
        large(6, "n")
    );
    let narrow = BY_LIST.replace('*', "id, list");
    let rig = Rig::start(&schema, &narrow).await;
    let copied = rig.ops();
    rig.stall_when(move |model| model.ops > copied);
    let version = rig.begin_deploy(&format!("{narrow}{EVERYTHING}")).await.version;
    rig.until("the copy to begin", async || rig.disks.is_stalled().then_some(())).await;
    rig.sql(
        "UPDATE items SET id = -id WHERE id > 200010; UPDATE items SET list = 'b' WHERE abs(id) > 200000;",
    );
    rig.at_every_checkpoint(|it| {
        let large_rows = it
            .rows
            .iter()
            .filter(|([bucket, _, id, _], _)| bucket.starts_with("everything") && id.starts_with('-'));
        assert!(large_rows.into_iter().all(|(_, data)| data.len() > 6000));
    });
    rig.unstall();
    rig.active(version).await;
    rig.assert_serves("everything", ALL_ITEMS).await;
    let copied = rig.handle().status().counters.rows_copied;
    assert!(
        copied <= 2 * 120_020 + 2 * 20,
        "{copied} rows are more than one copy, and a fetch for each update"
    );
}

#[tokio::test]
async fn a_deploy_outlives_its_leader_and_switches_at_one_checkpoint() {
    let mut rig = with_items(30_000).await;
    rig.at_every_checkpoint(|it| {
        assert!(
            it.prefix("everything").is_none()
                || it.served("everything").count() == it.served("by_list").count()
        );
    });
    rig.depose_when(|model| model.ops > 40_000);
    let version = rig.begin_deploy(&format!("{BY_LIST}{EVERYTHING}")).await.version;
    rig.deposed().await;
    rig.sql("DELETE FROM items WHERE id % 50 = 0");
    rig.lead();
    rig.active(version).await;
    rig.assert_serves("everything", ALL_ITEMS).await;
}

#[tokio::test]
async fn a_later_deploy_replaces_an_unfinished_one() {
    let mut rig = with_items(30_000).await;
    rig.depose_when(|model| model.ops > 35_000);
    rig.begin_deploy(&format!("{BY_LIST}{EVERYTHING}")).await;
    rig.deposed().await;
    rig.at_every_checkpoint(|it| assert_eq!(it.prefix("everything"), None));
    rig.postgres_mut().freeze().unwrap();
    rig.lead();
    let version = rig.begin_deploy(BY_LIST).await.version;
    rig.postgres_mut().thaw().unwrap();
    rig.active(version).await;
    rig.until("its buckets to go", async || (rig.disks.model.lock().dropped.len() == 1).then_some(())).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_table_that_no_config_read_for_a_while_is_copied_afresh() {
    let rig = with_items(100).await;
    rig.sql("CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1);");
    rig.deploy("bucket_definitions:\n  notes:\n    data: [SELECT * FROM notes]\n").await;
    rig.assert_serves("notes", "SELECT '[]'::jsonb, to_jsonb(n) FROM notes n").await;
    rig.sql("DELETE FROM items WHERE id <= 50");
    rig.deploy(BY_LIST).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_table_that_cannot_be_read_holds_up_only_the_configs_that_read_it() {
    let schema = format!(
        "{ITEMS} {} CREATE ROLE sync LOGIN REPLICATION; GRANT SELECT ON items TO sync;
         CREATE TABLE secrets (id int PRIMARY KEY); CREATE PUBLICATION powersync FOR TABLE items, secrets;",
        insert_items(1, 10)
    );
    let mut rig = Rig::new(&schema);
    rig.source.connection.user = "sync".into();
    rig.change_leader().await;
    rig.deploy(BY_LIST).await;

    // A repair gets past a deploy that keeps failing.
    let with_secrets = format!("{BY_LIST}  secrets:\n    data: [SELECT * FROM secrets]\n");
    let version = rig.begin_deploy(&with_secrets).await.version;
    rig.status_until("the copy to fail", |status| status.deploy.iter().any(|it| it.error.is_some())).await;
    rig.sql("ALTER TABLE items ADD n int DEFAULT 7; UPDATE items SET list = 'a' WHERE id = 1;");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    rig.sql("GRANT SELECT ON secrets TO sync");
    rig.active(version).await;

    // And a deploy gets past a repair that keeps failing.
    rig.sql(
        "REVOKE SELECT ON secrets FROM sync; ALTER TABLE secrets ADD n int DEFAULT 7; DELETE FROM items WHERE id = 2;",
    );
    rig.has_problem("permission denied").await;
    assert!(
        matches!(rig.ask(Request::OpenEra).await, Ok(bucketsync_ingest::Reply::Era { .. })),
        "checkpoints go on"
    );
    rig.deploy(&format!("{BY_LIST}{EVERYTHING}")).await;
    rig.assert_serves("everything", ALL_ITEMS).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_bad_config_is_refused_and_changes_nothing() {
    let rig = with_items(10).await;
    rig.sql(
        "ALTER TABLE items ADD doubled int GENERATED ALWAYS AS (id * 2) STORED; UPDATE items SET list = 'a';",
    );
    let expected = "SELECT jsonb_build_array(list), to_jsonb(i) - 'doubled' FROM items i";
    rig.assert_serves("by_list", expected).await;
    rig.verify(false).await;
    for (config, complaint) in [
        (BY_LIST.replace("SELECT *", "SELEKT *"), "SELEKT"),
        (BY_LIST.replace('*', "id, doubled"), "column doubled of public.items is generated"),
        (BY_LIST.replace("items", "itmes"), "public.itmes does not exist"),
        ("#".repeat(2 << 20), "over 1 MiB"),
    ] {
        let refusal = rig.ask(Request::Deploy { config }).await;
        assert!(matches!(&refusal, Err(Refusal::Invalid(why)) if why.contains(complaint)), "{refusal:?}");
    }
    let status = rig.handle().status();
    assert_eq!((status.config_version, status.deploy), (1, None));

    // A config that only adds takes nothing from tablets, so its table may come later.
    let warnings =
        rig.begin_deploy(&format!("{BY_LIST}  soon:\n    data: [SELECT * FROM soon]\n")).await.warnings;
    assert!(warnings.iter().any(|warning| warning.contains("public.soon does not exist")), "{warnings:?}");
}

#[tokio::test]
async fn a_nodes_file_is_deployed_when_it_is_edited_and_never_undoes_a_later_deploy() {
    let mut rig = Rig::new(ITEMS);
    let [first, edited, deployed] = ["first", "edited", "deployed"].map(|it| format!("# {it}\n{BY_LIST}"));
    let offer = async |rig: &Rig, config: &str, previous: Option<&str>| {
        let reply = rig.offer(config, previous).await;
        (reply.started, reply.version)
    };
    assert_eq!(offer(&rig, &first, None).await, (true, 1));
    assert_eq!(offer(&rig, &edited, Some(&first)).await, (true, 2));
    rig.deploy(&deployed).await;
    rig.change_leader().await;
    assert_eq!(offer(&rig, &edited, Some(&first)).await, (false, 3));
    assert_eq!(offer(&rig, &first, Some(&first)).await, (false, 3));
}

fn in_edition(edition: u32, more: &str) -> String {
    format!("config: {{edition: {edition}}}\nstreams:\n  items: {{query: SELECT * FROM items}}\n{more}")
}

#[tokio::test]
async fn a_column_that_comes_while_a_change_of_edition_is_pending_changes_with_it() {
    for (before, after) in [(3, 2), (2, 3)] {
        let schema = format!("{ITEMS} {} CREATE TABLE notes (id int PRIMARY KEY)", insert_items(1, 100));
        let rig = Rig::start(&schema, &in_edition(before, "")).await;
        let config = in_edition(after, "  notes: {query: 'SELECT id, later FROM notes'}\n");
        let Reply::Deploy(reply) = rig.insist(Request::DeployBeforeMigration { config }).await else {
            panic!()
        };
        rig.sql("ALTER TABLE items ADD _note text; UPDATE items SET _note = 'private' WHERE id = 1");
        rig.catch_up().await;
        rig.at_every_checkpoint(|it| {
            let is_shown = it.served("items").any(|(_, row)| row["_note"] == "private");
            assert_eq!(is_shown, it.catalog.as_ref().unwrap().config.contains("edition: 3"));
        });
        rig.sql("ALTER TABLE notes ADD later text");
        rig.active(reply.version).await;
        let hidden = if after == 2 { "- '_note'" } else { "" };
        rig.assert_serves("items", &format!("SELECT '[]'::jsonb, to_jsonb(i) {hidden} FROM items i")).await;
    }
}
