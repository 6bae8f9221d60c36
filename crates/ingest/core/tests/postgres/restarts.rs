//! No restart, restore or old file changes which sync config is active.

use bucketsync_ingest::{ConfigHistory, Reply, Request, Status};

use crate::identity::{LOST_CONFIG, NARROW, back_up, is_serving, names, needs_bookmarks, start, start_on};
use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

const WIDE: &str = "bucket_definitions: {wide: {data: [SELECT * FROM items]}}";
const AFTER_RENAME: &str = "bucket_definitions: {renamed: {data: [SELECT * FROM things]}}";
const AFTER_NEW_COLUMN: &str = "bucket_definitions: {open: {data: [SELECT id FROM items WHERE NOT private]}}";

async fn start_from_file() -> Rig {
    let rig = Rig::new(&format!("{ITEMS} {}", insert_items(1, 10)));
    rig.active(rig.offer(BY_LIST, None).await.version).await;
    rig
}

async fn history(rig: &Rig) -> ConfigHistory {
    let Reply::Configs(history) = rig.insist(Request::Configs).await else { panic!() };
    history
}

async fn deploy_before_migration(rig: &Rig, config: &str) -> u64 {
    let request = Request::DeployBeforeMigration { config: config.into() };
    let Reply::Deploy(reply) = rig.insist(request).await else { panic!() };
    reply.version
}

/// Postgres and the nodes all start again, which looks like a restore of both.
async fn reboot(rig: &mut Rig) {
    rig.stop().await;
    rig.postgres_mut().restart().unwrap();
    rig.incarnation += 1;
    rig.lead();
}

#[tokio::test]
async fn a_file_with_a_text_that_a_command_deployed_is_no_edit() {
    let mut rig = start_from_file().await;
    rig.deploy(WIDE).await;
    rig.deploy(BY_LIST).await;
    assert!(!rig.offer(WIDE, Some(BY_LIST)).await.started, "it was rolled back");

    rig.deploy(NARROW).await;
    let waiting = deploy_before_migration(&rig, AFTER_NEW_COLUMN).await;
    rig.change_leader().await;
    assert!(!rig.offer(NARROW, Some(WIDE)).await.started, "it is a saved copy of the active config");
    assert_eq!(history(&rig).await.pending, Some(waiting));
}

#[tokio::test]
async fn restored_or_emptied_disks_know_the_texts_that_commands_deployed() {
    let mut rig = start_from_file().await;
    let backup = back_up(&rig);
    rig.deploy(WIDE).await;
    rig.deploy(NARROW).await;
    for disks in [backup, Vec::new()] {
        rig.stop().await;
        start_on(&mut rig, &disks);
        rig.at_every_checkpoint(|it| assert_eq!(it.prefix("wide"), None));
        if disks.is_empty() {
            rig.offer(WIDE, None).await;
        }
        rig.stopped_because(LOST_CONFIG).await;
        rig.active(rig.offer(NARROW, Some(BY_LIST)).await.version).await;
        rig.assert_serves("narrow", "SELECT '[]'::jsonb, '{\"id\": 1}'::jsonb").await;
        assert!(!rig.offer(WIDE, Some(BY_LIST)).await.started);
    }
}

#[tokio::test]
async fn a_second_rollback_brings_back_the_unfinished_deploy_that_the_first_called_off() {
    let rig = Rig::start(ITEMS, WIDE).await;
    rig.deploy(BY_LIST).await;
    deploy_before_migration(&rig, AFTER_NEW_COLUMN).await;
    assert_eq!(history(&rig).await.previous().unwrap().config, BY_LIST);
    rig.deploy(BY_LIST).await;
    assert_eq!(history(&rig).await.previous().unwrap().config, AFTER_NEW_COLUMN);
}

#[tokio::test]
async fn disks_from_before_a_rebuild_do_not_undo_its_deploys_although_its_versions_are_lower() {
    let mut rig = start().await;
    for nth in 2..5 {
        rig.deploy(&format!("{BY_LIST} # {nth}")).await;
    }
    rig.stop().await;
    let backup = back_up(&rig);
    rig.sql("SELECT lo_unlink(oid) FROM pg_largeobject_metadata");
    start_on(&mut rig, &Vec::new());
    rig.deploy(NARROW).await;
    // The first restore must not make the second look current.
    for _ in 0..2 {
        rig.stop().await;
        start_on(&mut rig, &backup);
        rig.at_every_checkpoint(|it| assert_eq!(it.prefix("by_list"), None));
        rig.stopped_because(LOST_CONFIG).await;
    }
    rig.deploy(NARROW).await;
    rig.catch_up().await;
    assert!(is_serving(&rig));
}

#[tokio::test]
async fn a_deploy_goes_on_waiting_for_its_migration_after_a_reboot() {
    for (config, migration, definition, rows) in [
        (AFTER_RENAME, "ALTER TABLE items RENAME TO things", "renamed", "to_jsonb(t) FROM things t"),
        (
            AFTER_NEW_COLUMN,
            "ALTER TABLE items ADD private bool DEFAULT false",
            "open",
            "jsonb_build_object('id', id) FROM items",
        ),
    ] {
        let mut rig = start().await;
        let (before, version) = (names(&rig), deploy_before_migration(&rig, config).await);
        reboot(&mut rig).await;
        rig.catch_up().await;
        assert_eq!(history(&rig).await.pending, Some(version));
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        assert!(needs_bookmarks(&rig) && names(&rig) == before);

        rig.sql(migration);
        rig.active(version).await;
        rig.assert_serves(definition, &format!("SELECT '[]'::jsonb, {rows}")).await;
    }
}

#[tokio::test]
async fn the_readers_of_a_moved_table_stay_held_after_a_reboot() {
    let mut rig = start().await;
    rig.sql("CREATE SCHEMA away; ALTER TABLE items SET SCHEMA away");
    let is_held = |status: &Status| status.problems.iter().any(|it| it.message.contains("`by_list` wait"));
    rig.status_until("the hold", is_held).await;
    let before = names(&rig);
    reboot(&mut rig).await;
    rig.write_checkpoint("client", None).await;
    assert!(needs_bookmarks(&rig) && names(&rig) == before);
    assert!(rig.disks.model.lock().published.is_held("by_list"));

    rig.at_every_checkpoint(|it| assert_eq!(it.served("by_list").count(), 10));
    rig.sql("ALTER TABLE away.items SET SCHEMA public");
    rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_rollback_does_not_count_from_a_config_that_a_lost_deploy_had_replaced() {
    let mut rig = Rig::start(ITEMS, WIDE).await;
    rig.deploy(BY_LIST).await;
    let backup = back_up(&rig);
    rig.deploy(NARROW).await;
    rig.stop().await;
    start_on(&mut rig, &backup);
    rig.stopped_because(LOST_CONFIG).await;
    assert_eq!(history(&rig).await.previous(), None);
}

#[tokio::test]
async fn the_deploy_after_the_loss_of_every_disk_waits_for_what_it_names_unless_it_was_active() {
    let mut rig = start_from_file().await;
    let active = format!("{BY_LIST}  soon: {{data: [SELECT * FROM soon]}}");
    rig.deploy(&active).await;
    rig.stop().await;
    start_on(&mut rig, &Vec::new());
    rig.at_every_checkpoint(|it| assert!(it.catalog.is_none() || it.served("by_list").count() == 10));
    rig.offer(BY_LIST, None).await;
    rig.stopped_because(LOST_CONFIG).await;
    rig.stop().await;
    for (config, missing) in [(AFTER_RENAME, "things"), (AFTER_NEW_COLUMN, "private")] {
        rig.lead();
        deploy_before_migration(&rig, config).await;
        let error = |status: &Status| status.deploy.as_ref()?.error.clone();
        rig.status_until("the deploy to wait", |it| error(it).is_some_and(|why| why.contains(missing))).await;
        rig.stop().await;
    }
    rig.lead();
    rig.deploy(&active).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_deploy_that_comes_while_the_source_is_away_is_undone_if_it_would_have_been_refused() {
    for waits in [true, false] {
        let mut rig = start().await;
        if waits {
            deploy_before_migration(&rig, AFTER_NEW_COLUMN).await;
        }
        rig.postgres_mut().stop().unwrap();
        rig.status_until("the outage", |status| status.stopped_because.is_some()).await;
        let refused =
            rig.begin_deploy("bucket_definitions: {typo: {data: [SELECT * FROM things]}}").await.version;
        rig.postgres_mut().restart().unwrap();
        rig.catch_up().await;
        assert_ne!(history(&rig).await.pending, Some(refused));

        rig.sql("CREATE TABLE things (id int PRIMARY KEY); ALTER TABLE items ADD private int DEFAULT 0");
        rig.active(refused + 1).await;
        match waits {
            true => {
                rig.assert_serves("open", "SELECT '[]'::jsonb, jsonb_build_object('id', id) FROM items").await
            }
            false => rig.comes_to_serve("by_list", ITEMS_BY_LIST).await,
        }
    }
}

const TYPO: &str = "bucket_definitions: {typo: {data: [SELECT * FROM things]}}";

async fn stop_source(rig: &mut Rig) {
    rig.postgres_mut().stop().unwrap();
    rig.status_until("the outage", |status| status.stopped_because.is_some()).await;
}

/// Brings the source back, and gives the history once a later version than `refused` is active.
async fn undo(rig: &mut Rig, refused: u64) -> ConfigHistory {
    rig.postgres_mut().restart().unwrap();
    rig.status_until("the undoing", |status| status.config_version > refused).await;
    history(rig).await
}

#[tokio::test]
async fn a_deploy_that_was_undone_is_not_what_a_rollback_goes_to() {
    let mut rig = Rig::start(ITEMS, BY_LIST).await;
    rig.deploy(WIDE).await;
    stop_source(&mut rig).await;
    rig.begin_deploy(AFTER_RENAME).await;
    let refused = rig.begin_deploy(TYPO).await.version;
    assert_eq!(undo(&mut rig, refused).await.previous().unwrap().config, BY_LIST);
}

#[tokio::test]
async fn the_history_tells_that_the_last_deploy_was_undone_until_the_next() {
    let mut rig = start_from_file().await;
    stop_source(&mut rig).await;
    let refused = rig.begin_deploy(TYPO).await.version;
    assert!(undo(&mut rig, refused).await.is_last_deploy_undone);
    rig.active(rig.begin_deploy(WIDE).await.version).await;
    assert!(!history(&rig).await.is_last_deploy_undone);
}

#[tokio::test]
async fn a_deploy_that_was_undone_does_not_cancel_an_unchecked_one_before_it() {
    let mut rig = start_from_file().await;
    stop_source(&mut rig).await;
    rig.begin_deploy(NARROW).await;
    let refused = rig.begin_deploy(TYPO).await.version;
    undo(&mut rig, refused).await;
    rig.comes_to_serve("narrow", "SELECT '[]'::jsonb, '{\"id\": 1}'::jsonb").await;
}

#[tokio::test]
async fn a_file_that_was_undone_is_tried_again_and_may_be_edited_back() {
    const NO_ID: &str = "bucket_definitions: {notes: {data: [SELECT * FROM notes]}}";
    for next in [NO_ID, BY_LIST] {
        let mut rig = start_from_file().await;
        rig.sql("CREATE TABLE notes (n int); ALTER TABLE notes REPLICA IDENTITY FULL");
        rig.active(rig.offer(WIDE, Some(BY_LIST)).await.version).await;
        stop_source(&mut rig).await;
        let refused = rig.offer(NO_ID, Some(WIDE)).await.version;
        undo(&mut rig, refused).await;
        rig.sql("ALTER TABLE notes ADD id int");
        assert!(rig.offer(next, Some(NO_ID)).await.started);
    }
}

#[tokio::test]
async fn a_file_that_differs_only_in_line_ends_does_not_undo_a_rollback() {
    let rig = start_from_file().await;
    let wide = format!("# For all.\n{WIDE}\n");
    for config in [&wide, BY_LIST] {
        rig.active(rig.begin_deploy(config).await.version).await;
    }
    for file in [wide.trim_end(), &wide.replace('\n', "\r\n"), &format!("\u{feff}{wide}\n")] {
        assert!(!rig.offer(file, Some(BY_LIST)).await.started, "{file:?}");
    }
    assert!(rig.offer(WIDE, Some(BY_LIST)).await.started);
}

#[tokio::test]
async fn another_spelling_is_no_new_version_and_can_be_edited_back() {
    let (rig, respelt) = (start_from_file().await, format!("{WIDE}\r\n"));
    rig.active(rig.offer(WIDE, Some(BY_LIST)).await.version).await;
    assert!(!rig.offer(&respelt, Some(WIDE)).await.started);
    let back = rig.offer(BY_LIST, Some(&respelt)).await;
    assert!(back.started);
    rig.active(back.version).await;
    assert!(!rig.begin_deploy(&format!("{BY_LIST}\n")).await.started);
    assert_eq!(history(&rig).await.previous().unwrap().config, WIDE);
}

#[tokio::test]
async fn evening_out_mixed_line_ends_neither_hides_an_edit_nor_undoes_a_rollback() {
    let (mixed, even) = (format!("# For\r\n# all.\n{WIDE}"), format!("# For\n# all.\n{WIDE}"));
    let rig = start_from_file().await;
    rig.active(rig.offer(&mixed, Some(BY_LIST)).await.version).await;
    assert!(!rig.offer(&even, Some(&mixed)).await.started);
    assert!(rig.offer(BY_LIST, Some(&even)).await.started);

    let rig = start_from_file().await;
    for config in [&mixed, BY_LIST] {
        rig.active(rig.begin_deploy(config).await.version).await;
    }
    assert!(!rig.offer(&even, Some(BY_LIST)).await.started);
}
