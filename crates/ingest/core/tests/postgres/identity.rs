//! Disks and servers that are emptied, restored, promoted or swapped.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bucketsync_ingest::{OWNER_FIELD, ProblemKind, Refusal, Request, Status};
use bucketsync_model::{Ancestry, Era, OpId, fenced_incarnation};
use bucketsync_postgres::Source;
use bucketsync_testkit::Postgres;
use bytes::Bytes;

use crate::lost_commits::{adopt_lost_commits, await_follow_up};
use crate::support::{BY_LIST, Disks, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

pub const NOT_OURS: &str = "is not the database that tablets are synced from";
pub const LOST_CONFIG: &str = "these nodes have lost it";
pub const NARROW: &str = "bucket_definitions: {narrow: {data: [SELECT id FROM items WHERE id = 1]}}";

pub type Backup = Vec<(Bytes, Bytes)>;

pub async fn start() -> Rig {
    let rig = Rig::start(&format!("{ITEMS} {}", insert_items(1, 10)), BY_LIST).await;
    rig.catch_up().await;
    rig
}

pub fn back_up(rig: &Rig) -> Backup {
    rig.disks.entries.lock().clone()
}

/// A cold start on these disks. The last leader must have stopped.
pub fn start_on(rig: &mut Rig, backup: &Backup) {
    (rig.disks, rig.incarnation) = (Disks::holding(backup), rig.incarnation + 1);
    rig.lead();
}

pub fn checkpoint(rig: &Rig) -> OpId {
    rig.disks.model.lock().published.checkpoint
}

pub fn names(rig: &Rig) -> String {
    rig.disks.model.lock().published.prefix("by_list").unwrap().to_owned()
}

fn ancestry(rig: &Rig) -> Ancestry {
    rig.disks.model.lock().published.ancestry()
}

/// Whether only nodes that know bookmarks serve, and they believe no tablet that has the last checkpoint and no bookmark.
pub fn needs_bookmarks(rig: &Rig) -> bool {
    let is_fenced =
        rig.disks.model.lock().published.confirmed_incarnation == Some(fenced_incarnation(rig.incarnation));
    assert_eq!(ancestry(rig).unmarked_through() < checkpoint(rig), is_fenced);
    is_fenced
}

fn lost_before(rig: &Rig) -> Option<OpId> {
    rig.disks.model.lock().published.lost_before
}

pub fn is_serving(rig: &Rig) -> bool {
    let confirmed = rig.disks.model.lock().published.confirmed_incarnation;
    [rig.incarnation, fenced_incarnation(rig.incarnation)].map(Some).contains(&confirmed)
}

fn promoted_copy(rig: &Rig) -> Postgres {
    let standby = rig.postgres.standby().unwrap();
    standby.promote().unwrap();
    standby
}

/// Crashes the source, and starts `successor` at its address.
pub fn replace_source(rig: &mut Rig, mut successor: Postgres) {
    rig.postgres_mut().crash().unwrap();
    std::mem::swap(rig.postgres_mut(), &mut successor);
    rig.postgres_mut().take_address_of(successor).unwrap();
}

/// The next leader's settings name `other`. Returns the server that was the source.
pub async fn repoint(rig: &mut Rig, mut other: Postgres) -> Postgres {
    rig.stop().await;
    rig.source.connection.port = other.port();
    std::mem::swap(rig.postgres_mut(), &mut other);
    rig.lead();
    other
}

#[tokio::test]
async fn restarts_use_no_era_unless_they_lose_checkpoints_and_keep_bucket_names_and_pass_every_id() {
    let mut rig = start().await;
    let (backup, before) = (back_up(&rig), names(&rig));
    for round in 0..5 {
        rig.sql(&format!("UPDATE items SET body = '{round}'"));
        rig.catch_up().await;
        rig.stop().await;
        let (seen, loses) = (checkpoint(&rig), round % 2 == 1);
        let disks = if loses { backup.clone() } else { back_up(&rig) };
        start_on(&mut rig, &disks);
        rig.at_every_checkpoint(move |it| assert!(it.checkpoint > seen));
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        assert_eq!((names(&rig), lost_before(&rig) > Some(seen)), (before.clone(), loses));
        assert_eq!(checkpoint(&rig).era().0, seen.era().0 + u32::from(loses));
    }
}

#[tokio::test]
async fn a_loss_is_found_although_the_slot_has_gone_back_too_and_assumed_if_the_slot_is_gone() {
    for keeps_slot in [true, false] {
        let mut rig = start().await;
        let (slot, before) = (rig.handle().status().reading.slot.unwrap(), names(&rig));
        rig.sql(&format!("SELECT pg_copy_logical_replication_slot('{slot}', 'earlier')"));
        let backup = back_up(&rig);
        rig.sql("UPDATE items SET body = 'lost'");
        rig.catch_up().await;
        let seen = checkpoint(&rig);
        rig.catch_up().await;
        rig.stop().await;
        let drop = format!("SELECT pg_drop_replication_slot('{slot}')");
        rig.until("the slot to be free", async || rig.postgres.sql(&drop).ok()).await;
        if keeps_slot {
            rig.sql(&format!("SELECT pg_copy_logical_replication_slot('earlier', '{slot}')"));
        }

        start_on(&mut rig, &backup);
        let incarnation = Some(rig.incarnation);
        rig.at_every_checkpoint(move |it| {
            assert!(it.confirmed_incarnation != incarnation || it.lost_before > Some(seen))
        });
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        assert!(is_serving(&rig));
        assert_eq!((names(&rig), rig.handle().status().counters.rows_copied == 0), (before, keeps_slot));
    }
}

#[tokio::test]
async fn a_repair_is_not_published_until_the_source_has_a_marker_that_would_show_its_loss() {
    let rig = start().await;
    rig.sql("SELECT pg_create_logical_replication_slot('watcher', 'test_decoding')");
    let (postgres, checked) = (rig.postgres.clone(), Arc::new(AtomicBool::new(false)));
    let (before, done) = (checkpoint(&rig), checked.clone());
    rig.at_every_checkpoint(move |it| {
        let is_repaired = it.holds.is_empty() && it.rows.values().any(|data| data.contains("rewritten"));
        if is_repaired && !done.swap(true, Relaxed) {
            let named = postgres.sql(
                "SELECT max(substring(data, '[0-9]+$')::bigint) FROM pg_logical_slot_peek_changes('watcher', NULL, NULL)
                 WHERE data LIKE 'message:%'",
            );
            assert!(named.unwrap().parse::<u64>().unwrap() >= before.0 + 10);
        }
    });
    rig.sql("ALTER TABLE items ALTER body TYPE text USING 'rewritten'");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert!(checked.load(Relaxed));
}

#[tokio::test]
async fn no_checkpoint_is_above_the_ceiling_in_the_source_however_large_a_transaction_is() {
    let mut rig = start().await;
    let backup = back_up(&rig);
    rig.depose_when(|model| model.published.rows.len() > 70_000);
    rig.sql(&insert_items(11, 80_000));
    rig.deposed().await;
    let seen = checkpoint(&rig);
    let record = Source::connect(&rig.source.connection).await.unwrap().record("").await.unwrap();
    let ceiling = record.get::<serde_json::Value>("watermarks").unwrap().unwrap()["id_ceiling"].as_u64();
    assert!(ceiling > Some(seen.0));
    rig.sql("DELETE FROM items WHERE id > 20");
    start_on(&mut rig, &backup);
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert!(checkpoint(&rig) > seen);
}

#[tokio::test]
async fn write_checkpoints_pass_those_of_a_lost_log_although_the_clock_has_gone_back() {
    let mut rig = start().await;
    let backup = back_up(&rig);
    rig.stop().await;
    // As a leader whose clock was decades ahead would leave it.
    let (source, mut last) = (Source::connect(&rig.source.connection).await.unwrap(), 1u64 << 52);
    assert!(source.update_record(&source.record("").await.unwrap(), "write_ceiling", &last).await.unwrap());
    for _ in 0..3 {
        start_on(&mut rig, &backup);
        let number = rig.write_checkpoint("client", None).await;
        assert!(number > last, "{number} came after {last}");
        last = number;
        rig.stop().await;
    }
}

#[tokio::test]
async fn an_era_opens_with_no_spare_slot() {
    let rig = start().await;
    rig.sql(
        "SELECT pg_create_physical_replication_slot('filler' || n)
         FROM generate_series(1, current_setting('max_replication_slots')::int - 1) n",
    );
    let era = checkpoint(&rig).era();
    rig.insist(Request::OpenEra).await;
    assert_eq!(Some(checkpoint(&rig).era()), era.next());
}

#[tokio::test]
async fn the_era_mark_of_the_first_release_is_passed_and_dropped() {
    let mut rig = start().await;
    let slot = rig.handle().status().reading.slot.unwrap();
    rig.stop().await;
    rig.sql(&format!("SELECT pg_create_physical_replication_slot('{slot}_e77')"));
    let disks = back_up(&rig);
    start_on(&mut rig, &disks);
    rig.catch_up().await;
    assert_eq!(checkpoint(&rig).era(), Era(78));
    assert_eq!(rig.sql("SELECT slot_name FROM pg_replication_slots"), slot);
}

#[tokio::test]
async fn a_restore_beside_a_failover_that_lost_the_ceiling_is_in_doubt_each_time() {
    let mut rig = start().await;
    let (backup, before, standby) = (back_up(&rig), names(&rig), promoted_copy(&rig));
    let mut used = vec![ancestry(&rig).current()];
    rig.insist(Request::OpenEra).await;
    rig.stop().await;
    replace_source(&mut rig, standby);
    for _ in 0..2 {
        start_on(&mut rig, &backup);
        let old = used.clone();
        rig.at_every_checkpoint(move |it| {
            let ancestry = it.ancestry();
            assert!(!old.contains(&ancestry.current()) && ancestry.unmarked_through() < it.checkpoint);
        });
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        assert!(needs_bookmarks(&rig) && names(&rig) == before);
        used.push(ancestry(&rig).current());
        rig.stop().await;
    }
}

#[tokio::test]
async fn a_new_branch_begins_each_time_that_both_sides_are_restored_to_one_moment() {
    let mut rig = start().await;
    rig.stop().await;
    let (backup, first, backed_up) = (back_up(&rig), ancestry(&rig).current(), checkpoint(&rig));
    let [snapshot, twin] = [(); 2].map(|()| rig.postgres_mut().snapshot().unwrap());
    rig.lead();
    for _ in 0..3 {
        rig.insist(Request::OpenEra).await;
    }
    rig.sql("UPDATE items SET body = 'rolled back'");
    rig.catch_up().await;
    rig.stop().await;
    let seen = checkpoint(&rig);

    replace_source(&mut rig, snapshot);
    start_on(&mut rig, &backup);
    rig.at_every_checkpoint(move |it| assert!(it.checkpoint > seen));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    let (second, end) = (ancestry(&rig).current(), ancestry(&rig).shared_through(first).unwrap());
    assert!((backed_up..seen).contains(&end) && needs_bookmarks(&rig));

    rig.stop().await;
    replace_source(&mut rig, twin);
    start_on(&mut rig, &backup);
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!([first, second].map(|it| ancestry(&rig).shared_through(it)), [Some(end), None]);
    assert_eq!(ancestry(&rig).unmarked_through(), end);
}

#[tokio::test]
async fn a_rolled_back_server_that_has_written_past_our_position_is_compared() {
    for is_cold_start in [false, true] {
        let mut rig = start().await;
        let snapshot = rig.postgres_mut().snapshot().unwrap();
        rig.sql("UPDATE items SET body = 'rolled back' WHERE id = 1");
        rig.catch_up().await;
        rig.stop().await;
        replace_source(&mut rig, snapshot);
        rig.sql(&format!("UPDATE items SET body = 'restored....' WHERE id = 2; {}", insert_items(11, 2000)));
        rig.incarnation += u64::from(is_cold_start);
        rig.lead();
        adopt_lost_commits(&rig).await;
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        // These disks may have been restored too, and the ceiling with the server.
        assert_eq!(needs_bookmarks(&rig), is_cold_start);
    }
}

#[tokio::test]
async fn a_restore_serves_nobody_until_a_lost_deploy_is_made_again_even_after_a_failover() {
    for fails_over in [false, true] {
        let mut rig = start().await;
        let backup = back_up(&rig);
        rig.deploy(NARROW).await;
        rig.stop().await;
        if fails_over {
            let standby = promoted_copy(&rig);
            replace_source(&mut rig, standby);
        }
        start_on(&mut rig, &backup);
        rig.at_every_checkpoint(|it| assert_eq!(it.prefix("by_list"), None));
        rig.stopped_because(LOST_CONFIG).await;
        rig.offer(&format!("{BY_LIST} # an edit that the deploy overtook"), Some(BY_LIST)).await;
        rig.change_leader().await;
        rig.stopped_because(LOST_CONFIG).await;
        assert!(!is_serving(&rig));

        rig.deploy(NARROW).await;
        rig.catch_up().await;
        assert!(is_serving(&rig));
        assert_eq!(rig.handle().status().problems, []);
    }
}

/// The config may be the one that the disks have, the one that they lost, or another.
#[tokio::test]
async fn a_deploy_that_comes_before_a_lost_one_is_noticed_takes_its_place() {
    for config in [BY_LIST, NARROW, &format!("{BY_LIST}  extra: {{data: [SELECT id FROM items]}}")] {
        let mut rig = start().await;
        let backup = back_up(&rig);
        rig.deploy(NARROW).await;
        rig.stop().await;
        rig.postgres_mut().freeze().unwrap();
        start_on(&mut rig, &backup);
        let version = rig.begin_deploy(config).await.version;
        let later_backup = back_up(&rig);
        rig.postgres_mut().thaw().unwrap();
        rig.active(version).await;
        rig.catch_up().await;
        assert!(is_serving(&rig));
        assert_eq!(rig.handle().status().problems, []);

        // That deploy is no answer to the loss of a later one.
        rig.deploy(&format!("{NARROW} # later")).await;
        rig.stop().await;
        start_on(&mut rig, &later_backup);
        rig.stopped_because(LOST_CONFIG).await;
        assert!(!is_serving(&rig));
    }
}

#[tokio::test]
async fn a_deploy_whose_mark_only_the_source_has_is_not_taken_for_a_lost_one() {
    const MARK: &str = "SELECT mark ->> 'version', mark ->> 'is_active' FROM pg_largeobject_metadata,
        jsonb_path_query(substring(convert_from(lo_get(oid), 'UTF8'), E'{[^\\n]*')::jsonb, '$.watermarks.config') mark";
    let mut rig = start().await;
    let config = |nth: u64| format!("{BY_LIST}  extra{nth}: {{data: [SELECT id FROM items]}}");
    // The log stops after the first write that names the config, or after the one that says that it is active.
    for (version, mark) in [(2, "2|"), (4, "4|true")] {
        let postgres = rig.postgres.clone();
        rig.stall_when(move |_| postgres.sql(MARK).unwrap().starts_with(mark));
        assert_eq!(rig.begin_deploy(&config(version)).await.version, version);
        rig.until("the mark", async || rig.disks.is_stalled().then_some(())).await;
        rig.stop().await;
        rig.unstall();

        // The next deploy arrives before the source can be reached.
        rig.postgres_mut().freeze().unwrap();
        rig.incarnation += 1;
        rig.lead();
        rig.begin_deploy(&config(version + 1)).await;
        rig.postgres_mut().thaw().unwrap();
        rig.active(version + 1).await;
        rig.catch_up().await;
        assert!(is_serving(&rig));
    }
}

#[tokio::test]
async fn an_emptied_node_goes_on_with_an_edited_file_but_not_with_one_that_a_deploy_overtook() {
    let mut rig = Rig::new(&format!("{ITEMS} {}", insert_items(1, 10)));
    rig.offer(BY_LIST, None).await;
    rig.active(1).await;
    rig.deploy(NARROW).await;
    rig.stop().await;
    let seen = checkpoint(&rig);

    start_on(&mut rig, &Vec::new());
    rig.offer(BY_LIST, None).await;
    rig.stopped_because(LOST_CONFIG).await;
    rig.stop().await;
    assert_eq!(checkpoint(&rig), OpId::ZERO);

    start_on(&mut rig, &Vec::new());
    rig.offer(&format!("{BY_LIST} # edited"), None).await;
    rig.active(1).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert!(checkpoint(&rig) > seen);
    let slots = rig.sql("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary");
    assert_eq!(
        Some(slots),
        rig.handle().status().slot,
        "the slot of the history that was replaced is dropped"
    );
}

#[tokio::test]
async fn another_database_is_read_only_once_it_is_adopted_and_the_old_one_then_no_longer() {
    let mut rig = start().await;
    assert!(matches!(rig.ask(Request::Adopt).await, Err(Refusal::Invalid(_))));
    let (before, ops, other) = (names(&rig), rig.ops(), Postgres::start().unwrap());
    other
        .sql(&format!("{ITEMS} {} CREATE PUBLICATION powersync FOR ALL TABLES", insert_items(2, 11)))
        .unwrap();
    let old = repoint(&mut rig, other).await;
    rig.stopped_because(NOT_OURS).await;
    rig.status_until("the problem", |it| it.problems.iter().any(|it| it.kind == ProblemKind::SourceIdentity))
        .await;
    assert_eq!((rig.ops(), rig.sql("SELECT count(*) FROM pg_replication_slots")), (ops, "0".into()));

    rig.insist(Request::Adopt).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!((names(&rig), rig.ops() - ops, rig.handle().status().problems), (before, 2, vec![]));
    let _adopted = repoint(&mut rig, old).await;
    rig.stopped_because(NOT_OURS).await;
}

#[tokio::test]
async fn another_database_of_the_same_server_leaves_our_slot_alone() {
    let mut rig = start().await;
    rig.sql("CREATE DATABASE staging");
    rig.postgres.sql(&format!("\\c staging\n{ITEMS} CREATE PUBLICATION powersync FOR ALL TABLES")).unwrap();
    rig.source.connection.database = "staging".into();
    rig.change_leader().await;
    rig.stopped_because(NOT_OURS).await;

    rig.source.connection.database = "postgres".into();
    rig.change_leader().await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.handle().status().counters.rows_copied, 0);
}

#[tokio::test]
async fn leaders_do_not_flip_between_a_server_and_its_copies() {
    let mut rig = start().await;
    let (mut clone, promoted) = (rig.postgres_mut().snapshot().unwrap(), promoted_copy(&rig));
    clone.restart().unwrap();
    rig.sql("UPDATE items SET body = 'not on the copies'");
    rig.catch_up().await;

    let first = repoint(&mut rig, clone).await;
    rig.stopped_because(NOT_OURS).await;
    let _clone = repoint(&mut rig, promoted).await;
    adopt_lost_commits(&rig).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    let _promoted = repoint(&mut rig, first).await;
    rig.stopped_because(NOT_OURS).await;
}

#[tokio::test]
async fn a_record_that_is_removed_is_written_again_and_costs_no_copy() {
    let rig = start().await;
    let copied = rig.handle().status().counters.rows_copied;
    rig.sql("SELECT lo_unlink(oid) FROM pg_largeobject_metadata");
    let count = async || (rig.sql("SELECT count(*) FROM pg_largeobject_metadata") == "1").then_some(());
    rig.until("the record", count).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.handle().status().counters.rows_copied, copied);
}

#[tokio::test]
async fn rows_and_write_checkpoints_flow_while_large_objects_are_locked() {
    for table in ["pg_largeobject", "pg_largeobject_metadata"] {
        let rig = start().await;
        let locker = rig.postgres.client().await.unwrap();
        locker.batch_execute(&format!("BEGIN; LOCK {table}")).await.unwrap();
        let is_reported =
            |status: &Status| status.warnings.iter().any(|it| it.contains("large objects are locked"));
        rig.status_until("the warning", is_reported).await;

        let first = rig.write_checkpoint("client", None).await;
        rig.sql(&insert_items(11, 20));
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        let second = rig.write_checkpoint("client", None).await;
        locker.batch_execute("COMMIT").await.unwrap();
        rig.status_until("the warning to end", |status| !is_reported(status)).await;
        assert!(first < second && second < rig.write_checkpoint("client", None).await);
        assert_eq!(rig.handle().status().counters.reconnects, 0);
    }
}

#[tokio::test]
async fn the_incarnation_that_the_record_names_ends_the_last_one_at_once() {
    let first = start().await;
    let mut second = first.beside(Disks::holding(&back_up(&first)));
    let source = Source::connect(&first.source.connection).await.unwrap();
    let owner = serde_json::json!({ "incarnation": second.incarnation });
    assert!(source.update_record(&source.record("").await.unwrap(), OWNER_FIELD, &owner).await.unwrap());
    second.lead();
    second.catch_up().await;
    first.stopped_because("names another cluster").await;

    first.at_every_checkpoint(|_| panic!("a leader that was replaced publishes nothing"));
    first.sql(&insert_items(11, 20));
    second.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert!(checkpoint(&second) > checkpoint(&first));
}

#[tokio::test]
async fn while_the_record_names_no_owner_a_live_cluster_is_left_alone() {
    let first = start().await;
    let mut second = first.beside(Disks::holding(&[]));
    second.lead();
    _ = second.ask(Request::Deploy { config: BY_LIST.into() }).await;
    second.stopped_because("another cluster is reading this database").await;
    first.sql(&insert_items(11, 20));
    first.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert!(is_serving(&first) && !is_serving(&second));
}

#[tokio::test]
async fn clusters_with_different_slot_prefixes_share_a_source() {
    let first = start().await;
    let mut second = first.beside(Disks::holding(&[]));
    second.source.slot_prefix = "staging_".into();
    second.lead();
    second.deploy(BY_LIST).await;
    first.sql(&insert_items(11, 20));
    for rig in [&first, &second] {
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}

async fn with_a_renamed_mask() -> Rig {
    let rig = start().await;
    rig.deploy("bucket_definitions:\n  by_list:\n    data: [\"SELECT *, '***' AS body FROM items\"]").await;
    rig.sql("ALTER TABLE items RENAME body TO secret");
    rig.catch_up().await;
    rig
}

async fn assert_is_masked(rig: &Rig) {
    let masked = "SELECT '[]'::jsonb, jsonb_build_object('id', id, 'list', list, 'body', '***') FROM items";
    rig.assert_serves("by_list", masked).await;
    assert!(needs_bookmarks(rig));
}

#[tokio::test]
async fn a_masked_column_that_was_renamed_stays_hidden_after_a_restore_beside_a_failover() {
    let mut rig = with_a_renamed_mask().await;
    await_follow_up(&rig).await;
    let (backup, standby) = (back_up(&rig), promoted_copy(&rig));
    rig.insist(Request::OpenEra).await;
    rig.stop().await;
    replace_source(&mut rig, standby);
    start_on(&mut rig, &backup);
    assert_is_masked(&rig).await;
}

/// This standby lacks a published commit.
#[tokio::test]
async fn a_masked_column_that_was_renamed_stays_hidden_after_a_restore_beside_a_failover_that_is_adopted() {
    let mut rig = with_a_renamed_mask().await;
    let standby = promoted_copy(&rig);
    rig.sql("DELETE FROM items WHERE id = 1");
    rig.catch_up().await;
    let backup = back_up(&rig);
    rig.insist(Request::OpenEra).await;
    rig.stop().await;
    replace_source(&mut rig, standby);
    start_on(&mut rig, &backup);
    adopt_lost_commits(&rig).await;
    assert_is_masked(&rig).await;
}
