//! Positions, durability, and what happens when a leader or the source fails.

use bucketsync_disk::FileSet;
use bucketsync_ingest::{Phase, Refusal, Reply, Request};
use bucketsync_model::{Era, WriteRequest};
use bucketsync_testkit::Proxy;

use crate::lost_commits::adopt_lost_commits;
use crate::support::{BY_LIST, Disks, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

const SLOT: &str = "FROM pg_replication_slots WHERE slot_type = 'logical' AND NOT temporary";

pub async fn with_items(count: u32) -> Rig {
    Rig::start(&format!("{ITEMS} {}", insert_items(1, count)), BY_LIST).await
}

async fn until_sql(rig: &Rig, query: &str) {
    rig.until(query, async || (rig.sql(query) == "t").then_some(())).await;
}

async fn stop_and_release_slot(rig: &mut Rig) {
    rig.stop().await;
    until_sql(rig, &format!("SELECT NOT active {SLOT}")).await;
}

async fn open_era(rig: &Rig) -> Era {
    let Reply::Era { era, .. } = rig.insist(Request::OpenEra).await else { panic!() };
    era
}

#[tokio::test]
async fn new_leaders_resume_a_transaction_that_swaps_keys_exactly_where_it_stopped() {
    let mut rig = with_items(20_000).await;
    rig.at_every_checkpoint(|it| {
        let (rows, swapped) = (
            it.served("by_list").count(),
            it.served("by_list").filter(|(_, row)| row["list"] == "swapped").count(),
        );
        assert!(rows == 20_000 && [0, 20_000].contains(&swapped), "{rows} rows, {swapped} swapped");
    });
    rig.depose_when(|model| model.unpublished_ops() > 10_000);
    rig.sql("BEGIN; UPDATE items SET id = -id; UPDATE items SET id = 20001 + id, list = 'swapped'; COMMIT;");
    for unpublished in [30_000, 55_000] {
        rig.deposed().await;
        rig.depose_when(move |model| model.unpublished_ops() > unpublished);
        rig.lead();
    }
    rig.deposed().await;
    rig.lead();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.ops(), 20_000 + 4 * 20_000, "nothing was appended twice");
}

#[tokio::test]
async fn a_new_leader_finishes_a_first_copy_that_the_source_has_moved_on_from() {
    let mut rig = Rig::new(&format!("{ITEMS} {}", insert_items(1, 30_000)));
    rig.depose_when(|model| model.ops > 10_000);
    let version = rig.begin_deploy(BY_LIST).await.version;
    rig.deposed().await;
    assert!(rig.disks.model.lock().published.catalog.is_none());

    rig.sql("DELETE FROM items WHERE id % 100 = 0; UPDATE items SET list = 'moved' WHERE id % 100 = 1;");
    rig.lead();
    rig.active(version).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert!(rig.ops() <= 30_000 + 3 * 300, "what was copied already is not appended again");
}

#[tokio::test]
async fn interleaved_transactions_are_applied_in_commit_order_across_a_change_of_leader() {
    let mut rig = with_items(0).await;
    let early = rig.postgres.client().await.unwrap();
    early.batch_execute(&format!("BEGIN; {}", insert_items(1, 5))).await.unwrap();
    rig.sql(&insert_items(6, 10));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    rig.change_leader().await;
    early.batch_execute("UPDATE items SET list = 'late'; COMMIT").await.unwrap();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn postgres_is_acknowledged_only_for_what_is_committed() {
    let rig = with_items(1).await;
    rig.stall_when(|_| true);
    let before_commit =
        rig.sql(&format!("BEGIN; {} SELECT pg_current_wal_insert_lsn(); COMMIT;", insert_items(2, 9)));
    // Postgres has sent the transaction, and has since heard from us.
    until_sql(&rig, &format!("SELECT sent_lsn > '{before_commit}' FROM pg_stat_replication")).await;
    let later = rig.sql("SELECT now() + '0.5 s'");
    until_sql(&rig, &format!("SELECT reply_time > '{later}' FROM pg_stat_replication")).await;
    let is_acknowledged = format!("SELECT confirmed_flush_lsn > '{before_commit}' {SLOT}");
    assert_eq!(rig.sql(&is_acknowledged), "f");

    rig.unstall();
    until_sql(&rig, &is_acknowledged).await;
}

#[tokio::test]
async fn writes_elsewhere_do_not_pile_up_and_are_not_taken_for_a_gap() {
    let mut rig = Rig::start(
        &format!("{ITEMS} {} CREATE PUBLICATION powersync FOR TABLE items", insert_items(1, 3)),
        BY_LIST,
    )
    .await;
    let end = rig.sql("CREATE TABLE other AS SELECT generate_series(1, 50000); SELECT pg_current_wal_lsn()");
    until_sql(&rig, &format!("SELECT confirmed_flush_lsn >= '{end}' {SLOT}")).await;
    rig.change_leader().await;
    rig.catch_up().await;
    assert_eq!(rig.handle().status().counters.rows_copied, 0);
}

#[tokio::test]
async fn what_a_crashed_postgres_offers_again_is_not_appended_again() {
    let mut rig = with_items(100).await;
    rig.sql("UPDATE items SET list = 'a'; UPDATE items SET list = 'b';");
    rig.catch_up().await;
    rig.postgres_mut().crash().unwrap();
    rig.status_until("the outage", |status| status.phase == Phase::Stopped).await;
    let request = Request::WriteCheckpoint {
        user_id: "user".into(),
        client_id: "client".into(),
        request: WriteRequest::Assign,
    };
    assert!(matches!(rig.ask(request).await, Err(Refusal::Unavailable(_))));

    rig.postgres_mut().restart().unwrap();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    let status = rig.handle().status();
    assert_eq!((rig.ops(), status.counters.rows_copied, status.reading.stopped_because), (500, 100, None));
}

#[tokio::test]
async fn a_lost_slot_costs_only_the_rows_that_changed() {
    let mut rig = with_items(20_000).await;
    stop_and_release_slot(&mut rig).await;
    rig.sql("ALTER SYSTEM SET max_slot_wal_keep_size = 1; SELECT pg_reload_conf();");
    rig.sql(&format!(
        "UPDATE items SET body = 'edited' WHERE id <= 50; DELETE FROM items WHERE id > 19975; {}",
        insert_items(30_001, 30_025)
    ));
    let lose = format!(
        "SELECT FROM pg_logical_emit_message(true, 'x', 'x'), pg_switch_wal(); CHECKPOINT; SELECT wal_status {SLOT}"
    );
    rig.until("the slot to be lost", async || rig.sql(&lose).ends_with("lost").then_some(())).await;
    rig.sql("ALTER SYSTEM RESET max_slot_wal_keep_size; SELECT pg_reload_conf();");

    rig.lead();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.ops(), 20_000 + 100);
}

#[tokio::test]
async fn half_a_transaction_stays_unpublished_through_a_lost_slot_and_a_broken_repair() {
    let mut rig = with_items(30_000).await;
    rig.at_every_checkpoint(|it| {
        assert!([0, 30_000].contains(&it.served("by_list").filter(|(list, _)| *list == "[\"all\"]").count()))
    });
    rig.depose_when(|model| model.unpublished_ops() > 10_000);
    rig.sql("UPDATE items SET list = 'all'");
    rig.deposed().await;
    until_sql(&rig, &format!("SELECT NOT active {SLOT}")).await;
    rig.sql(&format!("SELECT pg_drop_replication_slot(slot_name) {SLOT}"));

    rig.depose_when(|model| model.unpublished_ops() > 40_000);
    rig.lead();
    rig.deposed().await;
    rig.lead();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.ops(), 3 * 30_000);
}

#[tokio::test]
async fn a_restored_disk_is_repaired_under_ids_that_were_never_used() {
    let mut rig = with_items(100).await;
    let backup = rig.disks.entries.lock().clone();
    let end = rig.sql("UPDATE items SET list = 'later' WHERE id <= 10; SELECT pg_current_wal_lsn();");
    open_era(&rig).await;
    open_era(&rig).await;
    until_sql(&rig, &format!("SELECT confirmed_flush_lsn >= '{end}' {SLOT}")).await;
    rig.stop().await;
    let last_used = rig.disks.model.lock().last_id;

    (rig.disks, rig.incarnation) = (Disks::holding(&backup), 2);
    rig.at_every_checkpoint(move |it| {
        assert!(it.checkpoint > last_used);
        assert_eq!(it.served("by_list").filter(|(_, row)| row["list"] == "later").count(), 10);
    });
    rig.lead();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.disks.model.lock().published.confirmed_incarnation, Some(2));
}

#[tokio::test]
async fn a_cold_start_is_confirmed_only_once_it_has_caught_up() {
    let mut rig = with_items(10).await;
    rig.catch_up().await;
    let era = rig.handle().status().checkpoint.era();
    rig.change_leader().await;
    rig.catch_up().await;
    assert_eq!(rig.handle().status().checkpoint.era(), era, "a change of leader needs no era");

    rig.stop().await;
    (1..=20).for_each(|batch| _ = rig.sql(&insert_items(batch * 1000 + 1, batch * 1000 + 500)));
    rig.at_every_checkpoint(|it| {
        let is_unconfirmed = [Some(1), Some(!2)].contains(&it.confirmed_incarnation);
        assert!(is_unconfirmed || it.served("by_list").count() == 10_010)
    });
    rig.incarnation = 2;
    rig.lead();
    rig.catch_up().await;
    let published = &rig.disks.model.lock().published;
    assert_eq!((published.confirmed_incarnation, published.checkpoint.era()), (Some(2), era));
}

#[tokio::test]
async fn a_failover_that_loses_commits_takes_their_rows_back_once_it_is_adopted() {
    let mut rig = with_items(100).await;
    let mut standby = rig.postgres.standby().unwrap();
    standby.promote().unwrap();
    rig.sql(&format!("DELETE FROM items WHERE id <= 5; {}", insert_items(101, 105)));
    rig.catch_up().await;
    standby.sql("UPDATE items SET body = 'on the new primary' WHERE id = 50").unwrap();
    rig.postgres_mut().crash().unwrap();
    std::mem::swap(rig.postgres_mut(), &mut standby);
    rig.postgres_mut().take_address_of(standby).unwrap();
    adopt_lost_commits(&rig).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.ops(), 100 + 10 + 11);
}

#[tokio::test]
async fn a_new_leader_takes_the_slot_from_one_that_has_not_noticed() {
    let mut rig = with_items(10).await;
    let (stale, stale_disks) = (rig.forsake(), rig.disks.clone());
    rig.disks = Disks::holding(&stale_disks.entries.lock());
    rig.lead();
    rig.catch_up().await;
    rig.sql(&insert_items(11, 20));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.handle().status().counters.rows_copied, 0);
    drop(stale);
}

#[tokio::test]
async fn connections_that_break_in_mid_transaction_lose_and_repeat_nothing() {
    let mut rig = with_items(0).await;
    let proxy = Proxy::start(rig.postgres.address()).await.unwrap();
    rig.source.connection.port = proxy.address().port();
    rig.change_leader().await;
    rig.stall_when(|model| model.unpublished_ops() > 5_000);
    rig.sql(&insert_items(1, 150_000));
    rig.until("the log to stall", async || rig.disks.is_stalled().then_some(())).await;
    proxy.cut();
    rig.unstall();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.ops(), 150_000);
    assert!(rig.handle().status().counters.reconnects > 0);
}

#[tokio::test]
async fn publishing_stops_when_op_ids_run_out() {
    let mut rig = with_items(1).await;
    let slot = rig.handle().status().reading.slot.unwrap();
    rig.stop().await;
    rig.sql(&format!("SELECT pg_create_physical_replication_slot('{slot}_e{}')", Era::LAST.0));
    rig.at_every_checkpoint(|_| panic!("nothing may be published"));
    rig.incarnation = 2;
    rig.lead();
    rig.stopped_because("op ids have run out").await;
}

#[tokio::test]
async fn a_first_copy_names_the_transaction_that_it_waits_for() {
    let rig = Rig::new(ITEMS);
    let slow = rig.postgres.client().await.unwrap();
    slow.batch_execute(&format!("SET application_name = slow; BEGIN; {}", insert_items(1, 5))).await.unwrap();
    let version = rig.begin_deploy(BY_LIST).await.version;
    rig.status_until("the warning", |status| status.warnings.iter().any(|it| it.contains("(slow)"))).await;
    slow.batch_execute("COMMIT").await.unwrap();
    rig.active(version).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.handle().status().warnings, [""; 0]);
}

#[tokio::test]
async fn teardown_drops_only_our_slots_and_holds_until_a_deploy() {
    let mut rig = with_items(10).await;
    rig.sql("SELECT pg_create_physical_replication_slot('someone_elses')");
    assert!(matches!(rig.ask(Request::Teardown).await, Ok(Reply::TornDown { .. })));
    rig.change_leader().await;
    rig.stopped_because("torn down").await;
    assert_eq!(rig.sql("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary"), "someone_elses");

    rig.sql("DELETE FROM items WHERE id = 1");
    rig.deploy(BY_LIST).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_voter_that_was_filled_from_a_snapshot_can_lead() {
    let mut rig = with_items(30_000).await;
    rig.stop().await;
    let index = rig.disks.index.clone();
    let (exported, files) = index.export().unwrap();
    assert_eq!(exported, index.applied());

    index.clear(0).unwrap();
    index.staging().copy(&files).unwrap();
    index.import().unwrap();
    rig.lead();
    rig.sql("UPDATE items SET list = 'moved' WHERE id % 10 = 0");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_transaction_that_cannot_be_decoded_does_not_stop_the_stream_for_good() {
    let schema = format!(
        "{ITEMS} {} CREATE TABLE unread (id int PRIMARY KEY);
         CREATE PUBLICATION powersync FOR TABLE items, unread WHERE (1 / id > 0)",
        insert_items(1, 9)
    );
    let rig = Rig::start(&schema, BY_LIST).await;
    rig.sql("BEGIN; DELETE FROM items WHERE id = 1; INSERT INTO unread VALUES (0); DELETE FROM items WHERE id = 2; COMMIT");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}
