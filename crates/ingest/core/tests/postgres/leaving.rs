//! Teardowns, and servers, slots and settings that are not to be taken for ours.

use std::net::SocketAddr;

use bucketsync_ingest::{Reply, Request, release_record};
use bucketsync_postgres::{ConnectOptions, SslMode};
use bucketsync_testkit::Postgres;

use crate::identity::{LOST_CONFIG, NARROW, NOT_OURS, back_up, replace_source, repoint, start, start_on};
use crate::support::{BY_LIST, Disks, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

const SLOTS: &str = "SELECT slot_name FROM pg_replication_slots WHERE NOT temporary";

async fn tear_down(rig: &mut Rig) {
    assert!(matches!(rig.insist(Request::Teardown).await, Reply::TornDown { .. }));
    rig.stop().await;
}

#[tokio::test]
async fn a_cluster_that_starts_after_a_teardown_refuses_a_file_that_a_deploy_overtook() {
    let mut rig = Rig::new(ITEMS);
    rig.active(rig.offer(BY_LIST, None).await.version).await;
    rig.deploy(NARROW).await;
    tear_down(&mut rig).await;
    start_on(&mut rig, &Vec::new());
    rig.at_every_checkpoint(|it| assert_eq!(it.prefix("by_list"), None));
    rig.offer(BY_LIST, None).await;
    rig.stopped_because(LOST_CONFIG).await;
}

#[tokio::test]
async fn a_masked_column_that_was_renamed_stays_hidden_after_a_teardown() {
    const MASKING: &str = "bucket_definitions: {masked: {data: [\"SELECT *, '***' AS body FROM items\"]}}";
    let mut rig = Rig::start(&format!("{ITEMS} {}", insert_items(1, 10)), MASKING).await;
    rig.catch_up().await;
    rig.sql("ALTER TABLE items RENAME body TO secret");
    tear_down(&mut rig).await;
    start_on(&mut rig, &Vec::new());
    rig.deploy(MASKING).await;
    let masked = "SELECT '[]'::jsonb, jsonb_build_object('id', id, 'list', list, 'body', '***') FROM items";
    rig.assert_serves("masked", masked).await;
}

#[tokio::test]
async fn a_server_that_was_left_is_refused_even_without_its_slot_and_its_record() {
    let mut rig = start().await;
    let mut copy = rig.postgres_mut().snapshot().unwrap();
    copy.restart().unwrap();
    copy.sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots").unwrap();
    let old = repoint(&mut rig, copy).await;
    rig.stopped_because(NOT_OURS).await;
    rig.insist(Request::Adopt).await;
    rig.catch_up().await;

    old.sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots").unwrap();
    old.sql("SELECT lo_unlink(oid) FROM pg_largeobject_metadata").unwrap();
    let _copy = repoint(&mut rig, old).await;
    rig.stopped_because(NOT_OURS).await;
}

#[tokio::test]
async fn a_server_whose_disk_was_moved_to_another_address_is_not_followed_back() {
    let mut rig = start().await;
    rig.stop().await;
    let mut moved = rig.postgres_mut().snapshot().unwrap();
    moved.restart().unwrap();
    rig.source.connection.port = moved.port();
    std::mem::swap(rig.postgres_mut(), &mut moved);
    rig.lead();
    rig.sql("UPDATE items SET body = 'moved'");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    let _moved = repoint(&mut rig, moved).await;
    rig.stopped_because(NOT_OURS).await;
}

#[tokio::test]
#[ignore = "run by `scripts/test versions`"]
async fn a_dump_on_postgres_18_at_the_same_address_is_not_taken_for_an_upgrade() {
    assert_dump_is_refused([0, 1000], "CREATE TABLE other_work (); DROP TABLE other_work;").await;
}

#[tokio::test]
#[ignore = "run by `scripts/test versions`"]
async fn a_dump_on_postgres_18_with_the_same_oids_is_not_taken_for_an_upgrade() {
    assert_dump_is_refused([100, 0], "SELECT pg_logical_emit_message(false, 'other', 'work');").await;
}

/// The old server and the new use up `ids` transaction ids. So either those or the OIDs alone give the dump away.
async fn assert_dump_is_refused(ids: [u32; 2], other_work: &str) {
    let [old, new] = [15, 18].map(|version| Postgres::builder().version(version).start().unwrap());
    let mut rig = Rig::on(old, &format!("{ITEMS} {}", insert_items(1, 10)));
    rig.deploy(BY_LIST).await;
    for (server, ids) in [&*rig.postgres, &new].into_iter().zip(ids) {
        server
            .sql(&format!(
                "DO $$ BEGIN FOR n IN 1..{ids} LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$"
            ))
            .unwrap();
    }
    rig.sql(&insert_items(11, 11));
    rig.catch_up().await;
    rig.stop().await;
    let record = rig.sql(
        "SELECT format('SELECT lo_from_bytea(%s, %L)', oid, lo_get(oid)) FROM pg_largeobject_metadata
         UNION ALL SELECT format('GRANT SELECT ON LARGE OBJECT %s TO PUBLIC', oid) FROM pg_largeobject_metadata",
    );
    new.sql(&format!("{other_work} SELECT pg_switch_wal();").repeat(5)).unwrap();
    new.sql(&format!("{ITEMS} CREATE PUBLICATION powersync FOR ALL TABLES; {}", record.replace('\n', ";")))
        .unwrap();
    replace_source(&mut rig, new);
    rig.lead();
    rig.stopped_because(NOT_OURS).await;
}

#[tokio::test]
async fn a_teardown_that_fails_leaves_replication_running() {
    let mut rig = start().await;
    rig.postgres_mut().stop().unwrap();
    assert!(rig.ask(Request::Teardown).await.is_err());
    rig.postgres_mut().restart().unwrap();
    rig.sql(&insert_items(11, 20));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_teardown_removes_a_record_that_cannot_be_read() {
    let mut rig = start().await;
    rig.stop().await;
    rig.sql("SELECT lo_put(oid, 30, 'damage\"') FROM pg_largeobject_metadata");
    release_record(&*rig.as_source()).await.unwrap();
    assert_eq!(rig.sql("SELECT count(*) FROM pg_largeobject_metadata"), "0");
}

#[tokio::test]
async fn a_cluster_on_copies_of_our_disks_leaves_our_slot_alone() {
    let production = start().await;
    production.sql("CREATE DATABASE staging");
    let in_staging = |sql: &str| production.postgres.sql(&format!("\\c staging\n{sql}")).unwrap();
    in_staging(&format!("{ITEMS} CREATE PUBLICATION powersync FOR ALL TABLES"));
    let (slot, backup) = (production.sql(SLOTS), back_up(&production));
    for (database, adopts) in [("postgres", false), ("staging", false), ("staging", true)] {
        let mut staging = production.beside(Disks::holding(&backup));
        staging.source.connection.database = database.into();
        staging.lead();
        if adopts {
            staging.stopped_because(NOT_OURS).await;
            staging.insist(Request::Adopt).await;
            staging.assert_serves("by_list", "SELECT 1, 2 WHERE false").await;
        }
        assert_eq!(staging.ask(Request::Teardown).await.is_ok(), database == "staging");
        assert_eq!(production.sql(SLOTS), slot);
    }
    production.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(production.handle().status().counters.reconnects, 0);
}

#[tokio::test]
async fn another_slot_prefix_or_publication_is_used_only_once_most_voters_have_it() {
    let mut rig = start().await;
    rig.sql("CREATE PUBLICATION other");
    let (usual, slot) = (rig.source.clone(), rig.sql(SLOTS));
    for (prefix, publication) in [("typo_", "powersync"), ("", "other")] {
        (rig.source.slot_prefix, rig.source.publication) = (prefix.into(), publication.into());
        rig.change_leader().await;
        rig.stopped_because("`slot_name_prefix` or `publication`").await;
        assert_eq!(rig.sql(SLOTS), slot);
    }
    rig.source = usual;
    rig.change_leader().await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.handle().status().counters.rows_copied, 0);

    // A node that runs alone is always most of the voters, and must be able to take a typo back.
    for prefix in ["typo_", ""] {
        rig.source.slot_prefix = prefix.into();
        rig.change_leader().await;
        rig.insist(Request::ConfirmSettings { source: None }).await;
        rig.sql(&format!("UPDATE items SET body = '{prefix}'"));
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}

/// Keeps the application from writing to a server.
pub const FENCE: &str = "ALTER SYSTEM SET default_transaction_read_only = on; SELECT pg_reload_conf()";

/// The next leader's settings name these servers, and it has yet to reach either.
pub fn list(rig: &mut Rig, first: SocketAddr, second: SocketAddr) {
    let uri = format!("postgresql://postgres@{first},{second}/postgres");
    rig.source.connection =
        ConnectOptions { ssl_mode: SslMode::Disable, ..ConnectOptions::from_uri(&uri).unwrap() };
}

#[tokio::test]
async fn a_stale_copy_is_not_read_for_being_listed_beside_the_source() {
    let mut rig = start().await;
    let mut copy = rig.postgres_mut().snapshot().unwrap();
    copy.restart().unwrap();
    copy.sql(FENCE).unwrap();
    rig.sql("UPDATE items SET body = 'since the copy'");
    let source = rig.postgres.address();
    list(&mut rig, source, copy.address());
    rig.change_leader().await;
    rig.catch_up().await;
    rig.postgres_mut().stop().unwrap();
    rig.stopped_because(&format!("{}/postgres {NOT_OURS}", copy.address())).await;
    rig.postgres_mut().restart().unwrap();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn an_old_primary_that_is_listed_first_does_not_hide_the_new_one() {
    let mut rig = start().await;
    let promoted = rig.postgres.standby().unwrap();
    promoted.promote().unwrap();
    let old = repoint(&mut rig, promoted).await;
    rig.catch_up().await;
    old.sql(FENCE).unwrap();
    let new = rig.postgres.address();
    list(&mut rig, old.address(), new);
    rig.change_leader().await;
    rig.sql("UPDATE items SET body = 'since the failover'");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}
