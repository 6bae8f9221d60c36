//! A server that lacks a published commit waits for `adopt`, and one that lacks only other things needs nobody.

use bucketsync_ingest::Request;
use bucketsync_testkit::Postgres;

use crate::identity::{replace_source, repoint, start};
use crate::leaving::{FENCE, list};
use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

const LOST_EDIT: &str = "UPDATE items SET body = 'lost' WHERE id = 1";

fn has_lost_edit(rig: &Rig) -> bool {
    rig.disks.model.lock().published.served("by_list").any(|(_, row)| row["body"] == "lost")
}

pub async fn await_request_to_adopt(rig: &Rig) {
    rig.stopped_because("lacks commits that have been read and published").await;
    rig.has_problem("bucketsync adopt --yes").await;
}

/// As an operator does who has read `status`.
pub async fn adopt_lost_commits(rig: &Rig) {
    await_request_to_adopt(rig).await;
    rig.insist(Request::Adopt).await;
}

async fn assert_keeps_edit_until_adopted(rig: &Rig) {
    await_request_to_adopt(rig).await;
    assert!(has_lost_edit(rig));
    rig.insist(Request::Adopt).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert!(!has_lost_edit(rig) && rig.handle().status().problems.is_empty());
}

/// The ways to back a server up. None is started yet.
const BACKUPS: [fn(&mut Postgres) -> Postgres; 3] = [
    |it| it.snapshot().unwrap(),
    |it| it.base_backup().unwrap(),
    |it| {
        it.stop().unwrap();
        let cold = it.snapshot().unwrap();
        it.restart().unwrap();
        cold
    },
];

/// Restores a backup from before a published edit, and writes far past the position of that edit. No leader runs.
async fn restored_without_edit(back_up: fn(&mut Postgres) -> Postgres) -> Rig {
    let mut rig = start().await;
    let backup = back_up(rig.postgres_mut());
    rig.catch_up().await;
    rig.sql(LOST_EDIT);
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    rig.stop().await;
    replace_source(&mut rig, backup);
    rig.sql(&format!(
        "{} SELECT pg_switch_wal(); {} SELECT pg_switch_wal();",
        insert_items(11, 500),
        insert_items(501, 900)
    ));
    rig
}

#[tokio::test]
async fn a_backup_that_has_written_past_a_published_commit_waits_for_adopt() {
    for back_up in BACKUPS {
        let mut rig = restored_without_edit(back_up).await;
        rig.lead();
        assert_keeps_edit_until_adopted(&rig).await;
    }
}

#[tokio::test]
async fn a_backup_that_was_started_twice_waits_for_adopt() {
    for back_up in BACKUPS {
        let mut rig = restored_without_edit(back_up).await;
        rig.postgres_mut().restart().unwrap();
        rig.lead();
        assert_keeps_edit_until_adopted(&rig).await;
    }
}

#[tokio::test]
async fn neither_a_crash_nor_a_new_leader_ends_the_wait_for_adopt() {
    for back_up in BACKUPS {
        let mut rig = restored_without_edit(back_up).await;
        rig.lead();
        await_request_to_adopt(&rig).await;
        rig.stop().await;
        rig.postgres_mut().crash().unwrap();
        rig.postgres_mut().restart().unwrap();
        rig.lead();
        assert_keeps_edit_until_adopted(&rig).await;
    }
}

#[tokio::test]
async fn a_dump_that_is_loaded_in_place_waits_for_adopt() {
    const NEW_SCHEMA: &str = "DROP SCHEMA public CASCADE; CREATE SCHEMA public";
    for (first, options, is_leading) in [
        ("SELECT", &["--clean"][..], true),
        ("SELECT", &["--clean", "--single-transaction"], true),
        ("SELECT", &["--clean"], false),
        (NEW_SCHEMA, &["--no-publications"], true),
        (NEW_SCHEMA, &["--no-publications"], false),
    ] {
        let mut rig = start().await;
        let dump = &format!("{}/dump", rig.sql("SHOW data_directory"));
        rig.postgres.tool("pg_dump", "postgres", &["--format=custom", "--no-blobs", "--file", dump]).unwrap();
        rig.sql(LOST_EDIT);
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        if !is_leading {
            rig.stop().await;
        }
        rig.sql(first);
        if is_leading && first == NEW_SCHEMA {
            await_request_to_adopt(&rig).await;
        }
        rig.postgres.tool("pg_restore", "postgres", &[options, &[dump.as_str()]].concat()).unwrap();
        if !is_leading {
            rig.lead();
        }
        assert_keeps_edit_until_adopted(&rig).await;
    }
}

#[tokio::test]
async fn a_dump_that_lacks_a_newer_table_waits_for_adopt() {
    let mut rig = start().await;
    let config = format!("{BY_LIST}  second: {{data: [SELECT id FROM second]}}\n");
    rig.sql("CREATE TABLE second (id int PRIMARY KEY)");
    rig.deploy(&config).await;
    let dump = &format!("{}/dump", rig.sql("SHOW data_directory"));
    rig.postgres.tool("pg_dump", "postgres", &["--format=custom", "--no-blobs", "--file", dump]).unwrap();
    rig.sql("CREATE TABLE newer (id int PRIMARY KEY)");
    rig.deploy(&format!("{config}  newer: {{data: [SELECT id FROM newer]}}")).await;
    rig.sql(LOST_EDIT);
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    rig.postgres.tool("pg_restore", "postgres", &["--clean", dump]).unwrap();
    await_request_to_adopt(&rig).await;
    rig.change_leader().await;
    assert_keeps_edit_until_adopted(&rig).await;
}

/// The server is sent just what an import would send it.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_a_dump_that_leaves_the_publication_passes_for_an_import() {
    let rig = start().await;
    let dump = &format!("{}/dump", rig.sql("SHOW data_directory"));
    rig.postgres.tool("pg_dump", "postgres", &["--format=custom", "--no-blobs", "--file", dump]).unwrap();
    rig.sql(LOST_EDIT);
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    rig.postgres.tool("pg_restore", "postgres", &["--clean", "--no-publications", dump]).unwrap();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert!(has_lost_edit(&rig), "known issue: the edit left with no `adopt`");
}

#[tokio::test]
async fn an_import_that_replaces_every_table_and_adds_the_keys_last_needs_nobody() {
    let schema = format!("{ITEMS} {} CREATE TABLE tags (id int PRIMARY KEY);", insert_items(1, 10));
    let rig = Rig::start(&schema, &format!("{BY_LIST}  tags: {{data: [SELECT id FROM tags]}}")).await;
    rig.catch_up().await;
    rig.sql(
        "BEGIN; CREATE TABLE file AS TABLE items; DROP TABLE items, tags;
         CREATE TABLE items AS SELECT * FROM file WHERE id > 5; CREATE TABLE tags (id int); COMMIT;
         ALTER TABLE items ADD PRIMARY KEY (id); ALTER TABLE tags ADD PRIMARY KEY (id)",
    );
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn an_import_beside_a_later_view_needs_nobody() {
    let schema = format!("CREATE TABLE owners (id int PRIMARY KEY); {ITEMS} {}", insert_items(1, 10));
    let rig = Rig::start(&schema, BY_LIST).await;
    rig.sql("CREATE VIEW report AS TABLE owners");
    rig.catch_up().await;
    rig.sql(
        "BEGIN; CREATE TABLE file AS TABLE items; DROP TABLE items;
         CREATE TABLE items AS SELECT * FROM file WHERE id > 5; COMMIT; ALTER TABLE items ADD PRIMARY KEY (id)",
    );
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn an_import_beside_older_foreign_keys_needs_nobody() {
    let table = |name| format!("CREATE TABLE {name} (id int PRIMARY KEY, owner int REFERENCES owners);");
    let schema = format!(
        "CREATE TABLE owners (id int PRIMARY KEY); {} {ITEMS} {}",
        table("tags"),
        insert_items(1, 10)
    );
    let config = format!("{BY_LIST}  others: {{data: [SELECT id FROM owners, SELECT id FROM tags]}}");
    let mut rig = Rig::start(&schema, &config).await;
    rig.catch_up().await;
    rig.stop().await;
    rig.sql("CREATE TABLE file AS TABLE items; DROP TABLE items, tags");
    rig.sql(&format!("CREATE TABLE items AS SELECT * FROM file WHERE id > 5; {}", table("tags")));
    rig.sql("ALTER TABLE items ADD PRIMARY KEY (id)");
    rig.lead();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn an_adoption_holds_for_no_other_backup() {
    let mut rig = start().await;
    let [older, newer] = [(); 2].map(|()| rig.postgres.base_backup().unwrap());
    rig.sql(LOST_EDIT);
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    replace_source(&mut rig, newer);
    await_request_to_adopt(&rig).await;
    rig.postgres_mut().crash().unwrap();
    rig.stopped_because("onnect").await;
    rig.insist(Request::Adopt).await;
    let newer = std::mem::replace(rig.postgres_mut(), older);
    rig.postgres_mut().take_address_of(newer).unwrap();
    assert_keeps_edit_until_adopted(&rig).await;
}

#[tokio::test]
async fn dropping_the_last_tenants_schema_needs_nobody() {
    let tenant = |name| {
        format!(
            "CREATE SCHEMA {name}; CREATE TABLE {name}.jobs (id int PRIMARY KEY); INSERT INTO {name}.jobs VALUES (1);"
        )
    };
    let rig =
        Rig::start(&tenant("t_ash"), r#"bucket_definitions: {jobs: {data: ['SELECT id FROM "t_%".jobs']}}"#)
            .await;
    rig.catch_up().await;
    rig.sql("DROP SCHEMA t_ash CASCADE");
    rig.assert_serves("jobs", "SELECT '[]'::jsonb, '{}'::jsonb WHERE false").await;
    rig.sql(&tenant("t_oak"));
    rig.assert_serves("jobs", "SELECT '[]'::jsonb, jsonb_build_object('id', id) FROM t_oak.jobs").await;
}

#[tokio::test]
async fn tables_that_are_made_again_as_they_were_need_nobody() {
    let tables = format!("{ITEMS} CREATE TABLE keyless (id int); ALTER TABLE keyless REPLICA IDENTITY FULL;");
    let mut rig =
        Rig::start(&tables, &format!("{BY_LIST}  keyless: {{data: [SELECT id FROM keyless]}}")).await;
    rig.catch_up().await;
    rig.stop().await;
    rig.sql(&format!("DROP TABLE items, keyless; {tables} {}", insert_items(1, 3)));
    rig.lead();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn migrations_of_the_oldest_table_or_of_the_publication_need_nobody() {
    let schema = format!("{ITEMS} {} CREATE TABLE log_1 (id int PRIMARY KEY);", insert_items(1, 10));
    let rig = Rig::start(&schema, &format!("{BY_LIST}  logs: {{data: ['SELECT id FROM \"log_%\"']}}")).await;
    for migration in [
        "DROP PUBLICATION powersync; DROP TABLE log_1; CREATE PUBLICATION powersync FOR ALL TABLES",
        "CREATE TABLE file AS TABLE items; DROP TABLE items; CREATE TABLE items AS TABLE file; ALTER TABLE items REPLICA IDENTITY FULL",
    ] {
        rig.catch_up().await;
        rig.sql(&format!("BEGIN; {migration}; COMMIT; UPDATE items SET body = md5(body || id)"));
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}

#[tokio::test]
async fn an_import_that_replaces_one_table_needs_nobody() {
    let rig = Rig::start(
        &format!("CREATE TABLE older (id int PRIMARY KEY); {ITEMS} {}", insert_items(1, 10)),
        BY_LIST,
    )
    .await;
    rig.catch_up().await;
    rig.sql("CREATE TABLE file AS TABLE items; DROP TABLE items");
    rig.sql("CREATE TABLE items AS SELECT * FROM file WHERE id > 5");
    rig.sql("ALTER TABLE items ADD PRIMARY KEY (id)");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

/// Until the log has a place in the stream past a write of the record that followed the last change.
pub async fn await_follow_up(rig: &Rig) {
    const SERIAL: &str = r#"SELECT substring(convert_from(lo_get(oid), 'UTF8'), '"serial":(\d+)') FROM pg_largeobject_metadata"#;
    let serial = || rig.sql(SERIAL).parse::<u64>().unwrap();
    let logged = |field: &str| {
        let entries = rig.disks.entries.lock();
        let (pattern, mut texts) =
            (field.to_owned(), entries.iter().rev().map(|it| String::from_utf8_lossy(&it.1)));
        let last = texts.find(|it| it.contains("\"published\":"))?;
        last.split_once(&pattern)?.1.split([',', '}']).next()?.parse::<u64>().ok()
    };
    let is_placed = || {
        logged("\"followed_by\":").is_some_and(|it| it <= serial())
            && logged("\"placed_write\":{\"serial\":") == Some(serial())
    };
    rig.until("a follow-up", async || is_placed().then_some(())).await;
}

#[tokio::test]
async fn a_crash_hides_no_restore_from_nodes_that_were_away() {
    let mut rig = start().await;
    let backup = rig.postgres.base_backup().unwrap();
    rig.sql(LOST_EDIT);
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    await_follow_up(&rig).await;
    rig.stop().await;
    replace_source(&mut rig, backup);
    for first in [11, 21, 31] {
        rig.sql(&format!("{} SELECT pg_switch_wal()", insert_items(first, first + 9)));
    }
    rig.postgres_mut().crash().unwrap();
    rig.postgres_mut().restart().unwrap();
    rig.lead();
    assert_keeps_edit_until_adopted(&rig).await;
}

#[tokio::test]
async fn a_server_whose_only_proof_is_a_later_write_of_the_record_needs_nobody() {
    let events: [fn(&mut Rig); 2] = [
        |rig| {
            let standby = rig.postgres.standby().unwrap();
            standby.promote().unwrap();
            replace_source(rig, standby);
        },
        |rig| {
            rig.sql("SELECT pg_terminate_backend(active_pid, 9000) FROM pg_replication_slots");
            rig.sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
            rig.postgres_mut().restart().unwrap();
        },
    ];
    for event in events {
        let mut rig = start().await;
        rig.sql("UPDATE items SET body = 'kept' WHERE id = 1");
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        await_follow_up(&rig).await;
        rig.stop().await;
        event(&mut rig);
        rig.sql(&insert_items(11, 20));
        rig.lead();
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}

#[tokio::test]
async fn a_standby_that_lacks_a_commit_which_only_a_copy_has_read_waits_for_adopt() {
    let mut rig = Rig::new(&format!("{ITEMS} {}", insert_items(1, 10)));
    let standby = rig.postgres.standby().unwrap();
    standby.promote().unwrap();
    rig.sql(LOST_EDIT);
    rig.deploy(BY_LIST).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    replace_source(&mut rig, standby);
    assert_keeps_edit_until_adopted(&rig).await;
}

#[tokio::test]
async fn a_server_that_lacks_only_what_no_tablet_has_needs_nobody() {
    let promoted = |it: &mut Postgres| {
        let standby = it.standby().unwrap();
        standby.promote().unwrap();
        standby
    };
    for back_up in BACKUPS.into_iter().chain([promoted as fn(&mut Postgres) -> Postgres]) {
        let mut rig = start().await;
        rig.sql("CREATE TABLE unread (id int PRIMARY KEY); UPDATE items SET body = 'kept' WHERE id = 1");
        rig.catch_up().await;
        let backup = back_up(rig.postgres_mut());
        rig.sql("INSERT INTO unread VALUES (1)");
        // This copy reads no commit that the backup lacks.
        rig.deploy(&format!("{BY_LIST}  extra: {{data: [SELECT id FROM items]}}")).await;
        rig.catch_up().await;
        replace_source(&mut rig, backup);
        rig.sql(&insert_items(11, 20));
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}

#[tokio::test]
async fn a_restart_that_puts_the_slot_back_needs_nobody_and_no_second_wal_sender() {
    let mut rig = Rig::on(Postgres::builder().setting("max_wal_senders", "1").start().unwrap(), ITEMS);
    rig.deploy(BY_LIST).await;
    for id in 1..4 {
        rig.sql(&insert_items(id, id));
        rig.catch_up().await;
        rig.stop().await;
        rig.postgres_mut().crash().unwrap();
        rig.postgres_mut().restart().unwrap();
        rig.lead();
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        assert_eq!(rig.handle().status().counters.rows_copied, 0);
    }
}

/// The standby is promoted, and the old primary then publishes an edit. Returns the standby.
async fn promoted_too_early(rig: &Rig) -> Postgres {
    let standby = rig.postgres.standby().unwrap();
    standby.promote().unwrap();
    rig.sql(LOST_EDIT);
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    standby
}

#[tokio::test]
async fn an_operator_can_go_back_to_the_primary_that_has_the_commits() {
    let mut rig = start().await;
    let standby = promoted_too_early(&rig).await;
    let primary = repoint(&mut rig, standby).await;
    await_request_to_adopt(&rig).await;
    let _standby = repoint(&mut rig, primary).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert!(has_lost_edit(&rig));
    assert_eq!((rig.handle().status().counters.rows_copied, rig.handle().status().problems), (0, vec![]));
}

#[tokio::test]
async fn a_listed_standby_that_was_promoted_too_early_can_be_adopted_beside_the_old_primary() {
    let mut rig = start().await;
    let mut other = promoted_too_early(&rig).await;
    rig.stop().await;
    std::mem::swap(rig.postgres_mut(), &mut other);
    let standby = rig.postgres.address();
    list(&mut rig, other.address(), standby);
    rig.lead();
    await_request_to_adopt(&rig).await;
    // Until then no write checkpoint is given.
    other.sql(FENCE).unwrap();
    assert_keeps_edit_until_adopted(&rig).await;
}

#[tokio::test]
async fn a_standby_at_the_address_is_not_judged_until_it_is_promoted() {
    let mut rig = start().await;
    let standby = rig.postgres.standby().unwrap();
    let _primary = repoint(&mut rig, standby).await;
    rig.stopped_because("is a standby").await;
    let refusal = rig.ask(Request::Adopt).await.unwrap_err();
    assert!(refusal.to_string().contains("none to adopt"), "{refusal}");
    rig.postgres.promote().unwrap();
    rig.sql(&insert_items(11, 20));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}
