//! Queries follow a renamed table or column, until another takes its name.

use bucketsync_ingest::Status;

use crate::identity::{back_up, start_on};
use crate::support::Rig;

const SCHEMA: &str = "CREATE TABLE docs (id int PRIMARY KEY, level int, other int, hidden bool, body text);
    INSERT INTO docs VALUES (1, 1, 9, false, 'open'), (2, 9, 9, false, 'secret'), (3, 1, 1, true, 'secret')";
const CONFIG: &str = "config: {edition: 3}
streams: {docs: {query: 'SELECT id, iif(hidden, NULL, body) AS body FROM docs WHERE level < 5'}}";

async fn start() -> Rig {
    let rig = Rig::start(SCHEMA, CONFIG).await;
    rig.at_every_checkpoint_held_or_not(|it| assert!(it.rows.values().all(|data| !data.contains("secret"))));
    rig
}

async fn assert_serves(rig: &Rig, [table, level, hidden]: [&str; 3]) {
    let row = format!("jsonb_build_object('id', id, 'body', CASE WHEN NOT {hidden} THEN body END)");
    rig.assert_serves("docs", &format!("SELECT '[]'::jsonb, {row} FROM {table} WHERE {level} < 5")).await;
}

#[tokio::test]
async fn a_filter_and_a_mask_follow_their_columns_until_others_take_the_names() {
    let mut rig = start().await;
    let ops = rig.ops();
    rig.sql("ALTER TABLE docs RENAME level TO l; ALTER TABLE docs RENAME hidden TO h");
    rig.sql("INSERT INTO docs VALUES (4, 1, 1, true, 'secret'), (5, 9, 9, false, 'secret')");
    assert_serves(&rig, ["docs", "l", "h"]).await;
    rig.change_leader().await;
    rig.has_problem("column level of public.docs is now l").await;
    assert_eq!(rig.ops(), ops + 1);

    rig.sql("ALTER TABLE docs RENAME other TO level");
    assert_serves(&rig, ["docs", "level", "h"]).await;
    rig.sql("ALTER TABLE docs DROP level");
    rig.has_problem("tablets that read `docs` wait").await;
}

#[tokio::test]
async fn a_renamed_column_whose_new_type_does_not_fit_holds_its_readers() {
    let rig = start().await;
    rig.sql("BEGIN; ALTER TABLE docs RENAME level TO l; ALTER TABLE docs ALTER l TYPE text; COMMIT");
    rig.has_problem("tablets that read `docs` wait").await;
    rig.sql("UPDATE docs SET l = 9 WHERE id = 1; ALTER TABLE docs ALTER l TYPE int USING l::int");
    assert_serves(&rig, ["docs", "l", "hidden"]).await;
}

#[tokio::test]
async fn a_table_is_followed_through_renames_and_copies_until_another_takes_its_name() {
    let mut rig = start().await;
    let ops = rig.ops();
    rig.sql("ALTER TABLE docs RENAME TO papers; DELETE FROM papers WHERE id = 3");
    assert_serves(&rig, ["papers", "level", "hidden"]).await;
    rig.stop().await;
    rig.sql("ALTER TABLE papers RENAME TO files; ALTER TABLE files ALTER body TYPE text USING body || '.'");
    rig.lead();
    assert_serves(&rig, ["files", "level", "hidden"]).await;
    rig.has_problem("public.docs is now public.files").await;
    assert_eq!(rig.ops(), ops + 2);

    rig.sql("CREATE TABLE docs (LIKE files INCLUDING ALL); INSERT INTO docs VALUES (7, 1, 1, false, 'new')");
    assert_serves(&rig, ["docs", "level", "hidden"]).await;
}

#[tokio::test]
async fn a_deploy_of_the_new_name_frees_the_former_one() {
    let rig = start().await;
    rig.sql("ALTER TABLE docs RENAME TO papers");
    rig.has_problem("public.docs is now public.papers").await;
    rig.deploy(&CONFIG.replace("FROM docs", "FROM papers")).await;
    rig.sql("CREATE TABLE docs (LIKE papers INCLUDING ALL); INSERT INTO docs VALUES (7, 1, 1, false, 'new')");
    rig.sql("UPDATE papers SET body = 'edited' WHERE id = 1");
    assert_serves(&rig, ["papers", "level", "hidden"]).await;
    assert_eq!(rig.verify(false).await.problems, []);
}

#[tokio::test]
async fn tables_that_swap_names_are_read_by_name() {
    let rig = start().await;
    rig.sql("CREATE TABLE other (LIKE docs INCLUDING ALL); INSERT INTO other VALUES (7, 1, 1, false, 'new')");
    rig.sql(
        "BEGIN; ALTER TABLE docs RENAME TO swap; ALTER TABLE other RENAME TO docs; ALTER TABLE swap RENAME TO other;
         UPDATE other SET level = 1; COMMIT",
    );
    assert_serves(&rig, ["docs", "level", "hidden"]).await;
}

#[tokio::test]
async fn the_partitions_and_children_of_a_renamed_table_are_followed() {
    let columns = "(id int PRIMARY KEY, level int, hidden bool, body text)";
    let partitioned = format!(
        "CREATE TABLE docs {columns} PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF docs DEFAULT"
    );
    let inherited =
        format!("CREATE TABLE docs {columns}; CREATE TABLE part (PRIMARY KEY (id)) INHERITS (docs)");
    for (schema, via_root) in [(&partitioned, false), (&partitioned, true), (&inherited, false)] {
        let rows = "INSERT INTO part VALUES (1, 1, false, 'open'), (2, 9, false, 'secret')";
        let rig = Rig::start(&format!("{schema}; {rows}"), CONFIG).await;
        rig.sql(&format!("ALTER PUBLICATION powersync SET (publish_via_partition_root = {via_root})"));
        assert_serves(&rig, ["docs", "level", "hidden"]).await;
        let ops = rig.ops();
        rig.sql("ALTER TABLE docs RENAME TO papers; ALTER TABLE papers RENAME level TO l; UPDATE papers SET body = 'edited'");
        assert_serves(&rig, ["papers", "l", "hidden"]).await;
        rig.sql("ALTER TABLE papers ALTER body TYPE text USING body || '.'");
        assert_serves(&rig, ["papers", "l", "hidden"]).await;
        assert_eq!(rig.ops(), ops + 2);
    }
}

#[tokio::test]
async fn a_star_gives_a_filters_column_under_its_former_name() {
    let rig = Rig::start(
        SCHEMA,
        "config: {edition: 3}\nstreams: {docs: {query: 'SELECT * FROM docs WHERE level < 5'}}",
    )
    .await;
    let ops = rig.ops();
    rig.sql("ALTER TABLE docs RENAME level TO l; UPDATE docs SET l = 2 WHERE id = 1");
    let rows = "SELECT id, l AS level, other, hidden::int, body FROM docs WHERE l < 5";
    rig.assert_serves("docs", &format!("SELECT '[]'::jsonb, to_jsonb(d) FROM ({rows}) d")).await;
    rig.sql("ALTER TABLE docs RENAME l TO level");
    rig.catch_up().await;
    assert_eq!(rig.ops(), ops + 1);
}

const ROOT: &str = "CREATE SCHEMA away;
    CREATE TABLE docs (id int PRIMARY KEY, level int, hidden bool, body text) PARTITION BY RANGE (id)";
const FIRST_PARTITION: &str =
    "CREATE TABLE part PARTITION OF docs DEFAULT; INSERT INTO docs VALUES (1, 1, false, 'open')";

#[tokio::test]
async fn a_root_that_is_renamed_before_its_first_partition_is_seen_is_followed() {
    let mut rig = Rig::start(ROOT, CONFIG).await;
    rig.catch_up().await;
    rig.stop().await;
    rig.sql(FIRST_PARTITION);
    rig.sql("ALTER TABLE docs RENAME TO papers");
    rig.lead();
    assert_serves(&rig, ["papers", "level", "hidden"]).await;
}

#[tokio::test]
async fn a_root_with_no_partition_is_followed() {
    let rig = Rig::start(ROOT, CONFIG).await;
    rig.sql("ALTER TABLE docs RENAME TO papers");
    rig.has_problem("public.docs is now public.papers").await;
    rig.sql(&FIRST_PARTITION.replace("docs", "papers"));
    assert_serves(&rig, ["papers", "level", "hidden"]).await;
}

#[tokio::test]
async fn a_root_that_is_moved_away_before_its_first_partition_is_seen_holds_its_readers() {
    let mut rig = Rig::start(ROOT, CONFIG).await;
    rig.catch_up().await;
    rig.stop().await;
    rig.sql(FIRST_PARTITION);
    rig.sql("ALTER TABLE docs SET SCHEMA away");
    rig.lead();
    rig.has_problem("tablets that read `docs` wait").await;
    rig.sql("ALTER TABLE away.docs SET SCHEMA public");
    assert_serves(&rig, ["docs", "level", "hidden"]).await;
}

const HANDOVER: &str = "BEGIN; ALTER TABLE docs RENAME level TO retired; ALTER TABLE docs ADD level int;
    UPDATE docs SET level = 9; COMMIT";
const HELD: &str = "tablets that read `docs` wait";

async fn until_recorded(rig: &Rig, name: &str) {
    let count = format!(
        "SELECT count(*) FROM pg_largeobject_metadata WHERE strpos(encode(lo_get(oid), 'escape'), '{name}') > 0"
    );
    rig.until("the record", async || (rig.sql(&count) != "0").then_some(())).await;
}

#[tokio::test]
async fn a_column_that_is_not_streamed_takes_a_name_too() {
    let rig = start().await;
    rig.sql(
        "BEGIN; ALTER TABLE docs RENAME level TO retired;
         ALTER TABLE docs ADD level int GENERATED ALWAYS AS (9) STORED; COMMIT",
    );
    rig.has_problem("column level of public.docs is generated").await;
    rig.has_problem(HELD).await;
}

#[tokio::test]
async fn what_was_retired_is_not_followed_if_its_successor_is_renamed_unseen() {
    let of_column = format!("{HANDOVER}; ALTER TABLE docs RENAME level TO clearance");
    let of_table =
        "BEGIN; ALTER TABLE docs RENAME TO retired; CREATE TABLE docs (LIKE retired INCLUDING ALL); COMMIT;
        ALTER TABLE docs RENAME TO papers";
    for migrations in [&of_column, of_table] {
        let mut rig = start().await;
        rig.catch_up().await;
        rig.stop().await;
        rig.sql(migrations);
        rig.lead();
        rig.has_problem("public.docs does not exist").await;
        rig.has_problem(HELD).await;
    }
}

#[tokio::test]
async fn old_disks_follow_the_column_that_the_record_names() {
    for handover in [HANDOVER, "SELECT"] {
        let mut rig = start().await;
        rig.catch_up().await;
        let backup = back_up(&rig);
        rig.sql(handover);
        rig.catch_up().await;
        rig.sql("ALTER TABLE docs RENAME level TO clearance; ALTER TABLE docs RENAME body TO contents");
        until_recorded(&rig, "contents").await;
        rig.stop().await;
        start_on(&mut rig, &backup);
        let rows = "SELECT id, CASE WHEN NOT hidden THEN contents END AS body FROM docs WHERE clearance < 5";
        rig.assert_serves("docs", &format!("SELECT '[]'::jsonb, to_jsonb(d) FROM ({rows}) d")).await;
    }
}

#[tokio::test]
async fn a_table_is_followed_again_after_a_deploy_of_its_new_name() {
    for last in ["files", "docs"] {
        let rig = start().await;
        rig.sql("ALTER TABLE docs RENAME TO papers");
        rig.has_problem("public.docs is now public.papers").await;
        rig.deploy(&CONFIG.replace("FROM docs", "FROM papers")).await;
        rig.catch_up().await;
        rig.at_every_checkpoint(|it| assert_eq!(it.served("docs").count(), 2));
        rig.sql(&format!(
            "ALTER TABLE papers RENAME TO {last}; UPDATE {last} SET body = 'edited' WHERE id = 1"
        ));
        assert_serves(&rig, [last, "level", "hidden"]).await;
        rig.sql(&format!("UPDATE {last} SET body = 'again' WHERE id = 1"));
        assert_serves(&rig, [last, "level", "hidden"]).await;
    }
}

#[tokio::test]
async fn a_columns_former_name_outlasts_every_partition() {
    for loses_disks in [false, true] {
        let mut rig = Rig::start(&format!("{ROOT}; {FIRST_PARTITION}"), CONFIG).await;
        rig.sql("ALTER TABLE docs RENAME level TO clearance");
        until_recorded(&rig, "clearance").await;
        rig.sql("DROP TABLE part");
        rig.catch_up().await;
        if loses_disks {
            rig.stop().await;
            start_on(&mut rig, &Vec::new());
            rig.offer(CONFIG, None).await;
            rig.status_until("the config to be active", |it| it.config_version > 0).await;
        }
        rig.sql(FIRST_PARTITION);
        assert_serves(&rig, ["docs", "clearance", "hidden"]).await;
    }
}

#[tokio::test]
async fn a_new_query_of_a_name_that_was_given_up_reads_only_its_own_table() {
    let rig = start().await;
    rig.sql("ALTER TABLE docs RENAME TO papers");
    rig.has_problem("public.docs is now public.papers").await;
    let config = CONFIG.replace("FROM docs", "FROM papers");
    rig.deploy(&config).await;
    let config = config.replace("streams: {", "streams: {board: {query: 'SELECT id, body FROM docs'}, ");
    let version = rig.begin_deploy(&config).await.version;
    rig.status_until("the deploy to wait", |it| format!("{it:?}").contains("public.docs does not exist"))
        .await;
    assert_serves(&rig, ["papers", "level", "hidden"]).await;
    rig.sql("CREATE TABLE docs (id int PRIMARY KEY, body text); INSERT INTO docs VALUES (7, 'new')");
    rig.active(version).await;
    rig.assert_serves("board", "SELECT '[]'::jsonb, to_jsonb(docs) FROM docs").await;
    assert_serves(&rig, ["papers", "level", "hidden"]).await;
}

#[tokio::test]
async fn a_renamed_table_that_returns_to_the_publication_is_followed_unless_another_had_its_name() {
    for is_succeeded in [false, true] {
        let mut rig =
            Rig::start(&format!("{SCHEMA}; CREATE PUBLICATION powersync FOR TABLE docs"), CONFIG).await;
        rig.sql("ALTER TABLE docs RENAME TO papers");
        rig.has_problem("public.docs is now public.papers").await;
        rig.sql("ALTER PUBLICATION powersync DROP TABLE papers");
        rig.has_problem(HELD).await;
        rig.sql("UPDATE papers SET level = 9 WHERE id = 1");
        if is_succeeded {
            rig.sql("CREATE TABLE docs (LIKE papers INCLUDING ALL)");
            rig.write_checkpoint("tablet", None).await;
            rig.sql("DROP TABLE docs");
        }
        rig.change_leader().await;
        rig.sql("ALTER PUBLICATION powersync ADD TABLE papers");
        if is_succeeded {
            rig.write_checkpoint("tablet", None).await;
            rig.has_problem("public.docs does not exist").await;
        } else {
            assert_serves(&rig, ["papers", "level", "hidden"]).await;
        }
    }
}

const SWAP: &str =
    "BEGIN; ALTER TABLE docs RENAME TO retired; CREATE TABLE docs (LIKE retired INCLUDING ALL); COMMIT";

async fn migrate_unseen(migrations: &[&str]) -> Rig {
    let mut rig = start().await;
    rig.catch_up().await;
    rig.stop().await;
    migrations.iter().for_each(|it| _ = rig.sql(it));
    rig.lead();
    rig
}

#[tokio::test]
async fn what_was_retired_is_not_followed_once_the_stream_has_shown_a_successor() {
    let write = "INSERT INTO docs VALUES (7, 1, 1, false, 'new')";
    for migrations in [
        [SWAP, write, "ALTER TABLE docs RENAME TO papers; ALTER TABLE retired RENAME TO old_papers"],
        [SWAP, write, "CREATE SCHEMA away; ALTER TABLE docs SET SCHEMA away"],
        [SWAP, write, "DROP TABLE docs"],
        [HANDOVER, "ALTER TABLE docs RENAME level TO clearance", "ALTER TABLE docs RENAME retired TO old"],
    ] {
        let rig = migrate_unseen(&migrations).await;
        rig.has_problem("public.docs does not exist").await;
        rig.has_problem(HELD).await;
    }
}

#[tokio::test]
async fn a_retired_table_is_not_followed_after_the_loss_of_the_disks_or_the_slot() {
    for loses_disks in [true, false] {
        let mut rig = start().await;
        until_recorded(&rig, r#""hidden":[4"#).await;
        rig.stop().await;
        rig.sql(SWAP);
        rig.sql("ALTER TABLE docs RENAME TO papers");
        if loses_disks {
            start_on(&mut rig, &Vec::new());
            rig.offer(CONFIG, None).await;
        } else {
            lose_slot(&rig).await;
            rig.lead();
        }
        rig.has_problem("public.docs does not exist").await;
        rig.has_problem(HELD).await;
    }
}

async fn lose_slot(rig: &Rig) {
    let drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots";
    rig.until("the slot to be free", async || rig.try_sql(drop).ok()).await;
}

/// Whether the first review follows a rename, and does not hold its readers.
async fn follows(rig: &Rig) -> bool {
    let has = |status: &Status, words| status.problems.iter().any(|it| it.message.contains(words));
    let followed = "tablets get it under its former name";
    has(&rig.status_until("a review", |it| has(it, followed) || has(it, "does not exist")).await, followed)
}

const RETIRE: &str = "ALTER TABLE docs RENAME level TO retired";
const RENAME: &str = "ALTER TABLE docs RENAME level TO clearance";
const ADD: &str = "ALTER TABLE docs ADD level int DEFAULT 9";

#[tokio::test]
async fn a_column_is_not_followed_if_an_unwritten_successor_had_one_of_its_names() {
    let replace =
        "BEGIN; ALTER TABLE docs RENAME clearance TO old; ALTER TABLE docs ADD clearance int; COMMIT";
    let cases: [&[&str]; 6] = [
        &[RETIRE, ADD, RENAME],
        &[RETIRE, ADD, "BEGIN", RENAME, "ALTER TABLE docs RENAME retired TO old; COMMIT"],
        &[RETIRE, ADD, "ALTER TABLE docs DROP level"],
        &[RETIRE, "ALTER TABLE docs RENAME other TO level; ALTER TABLE docs RENAME level TO other"],
        &[RENAME, replace],
        &[RENAME, "ALTER TABLE docs RENAME clearance TO old; ALTER TABLE docs RENAME other TO clearance"],
    ];
    for migrations in cases {
        let rig = migrate_unseen(&[&migrations.join(";")]).await;
        assert!(!follows(&rig).await, "{migrations:?}");
        rig.has_problem(HELD).await;
    }
}

#[tokio::test]
async fn a_column_that_was_renamed_out_of_reach_is_followed_only_if_no_other_changed() {
    for (migration, is_followed) in
        [(RENAME.to_owned(), true), (format!("{RENAME}; ALTER TABLE docs ADD size int"), false)]
    {
        let rig = Rig::start(&format!("{SCHEMA}; CREATE PUBLICATION powersync FOR TABLE docs"), CONFIG).await;
        rig.sql("ALTER PUBLICATION powersync DROP TABLE docs");
        rig.has_problem(HELD).await;
        rig.sql(&format!("{migration}; ALTER PUBLICATION powersync ADD TABLE docs"));
        assert_eq!(follows(&rig).await, is_followed);
    }
}

#[tokio::test]
async fn a_renamed_column_is_followed_beside_other_changes_to_its_table() {
    let (other, undo) =
        ("ALTER TABLE docs RENAME other TO spare", "ALTER TABLE docs RENAME clearance TO level");
    let cases: [&[&str]; 4] = [
        &[RENAME, "ALTER TABLE docs ADD size int DEFAULT 9; ALTER TABLE docs ALTER size SET NOT NULL"],
        &["ALTER TABLE docs ALTER level TYPE bigint", RENAME, other],
        &["BEGIN", RENAME, other, "ROLLBACK", RENAME, undo, RENAME, other],
        &["ALTER TABLE docs RENAME other TO clearance; ALTER TABLE docs DROP clearance", RENAME],
    ];
    for migrations in cases {
        let rig = migrate_unseen(&[&migrations.join(";")]).await;
        assert!(follows(&rig).await, "{migrations:?}");
        assert_serves(&rig, ["docs", "clearance", "hidden"]).await;
    }
}

#[tokio::test]
async fn a_table_is_not_followed_if_an_unwritten_successor_had_one_of_its_names() {
    let rename = "ALTER TABLE docs RENAME TO papers";
    for migrations in [
        [SWAP, &format!("BEGIN; {rename}; ALTER TABLE retired RENAME TO old; COMMIT")],
        [SWAP, "CREATE SCHEMA away; ALTER TABLE docs SET SCHEMA away"],
        [rename, &replace("papers", "ALTER TABLE papers RENAME TO old")],
        [rename, &SWAP.replace("docs", "papers")],
    ] {
        let rig = migrate_unseen(&migrations).await;
        assert!(!follows(&rig).await, "{migrations:?}");
        rig.has_problem(HELD).await;
    }
}

#[tokio::test]
async fn a_renamed_table_is_followed_beside_changes_to_other_tables() {
    let migrations =
        ["CREATE TABLE audit ()", "ALTER TABLE docs RENAME TO papers", "ALTER TABLE audit RENAME TO log"];
    let mut rig = migrate_unseen(&migrations).await;
    assert!(follows(&rig).await);
    rig.change_leader().await;
    rig.sql("UPDATE papers SET level = 9 WHERE id = 1");
    assert_serves(&rig, ["papers", "level", "hidden"]).await;
}

#[tokio::test]
async fn a_query_gives_what_a_view_does_if_a_successor_never_had_a_row_and_is_gone() {
    let rig = migrate_unseen(&["CREATE VIEW seen AS TABLE docs", SWAP, "DROP TABLE docs"]).await;
    rig.sql("UPDATE retired SET body = 'edited' WHERE id = 1");
    assert_serves(&rig, ["seen", "level", "hidden"]).await;
    rig.has_problem("public.docs is now public.retired").await;
}

#[tokio::test]
async fn a_successor_that_is_dropped_is_not_missed_after_the_loss_of_the_disks_or_the_slot() {
    let of_table = format!("{SWAP}; INSERT INTO docs VALUES (7); DROP TABLE docs");
    let of_column = format!("{RETIRE}; {ADD}; ALTER TABLE docs DROP level");
    for (migration, loses_disks) in itertools::iproduct!([&of_table, &of_column], [true, false]) {
        let mut rig = start().await;
        until_recorded(&rig, r#""hidden":[4"#).await;
        rig.stop().await;
        lose_slot(&rig).await;
        rig.sql(migration);
        if loses_disks {
            start_on(&mut rig, &Vec::new());
            rig.offer(CONFIG, None).await;
        } else {
            rig.lead();
        }
        assert!(!follows(&rig).await, "{migration}");
        rig.has_problem(HELD).await;
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: its readers are held")]
async fn known_issue_a_plain_rename_is_doubted_once_the_slot_is_lost() {
    let mut rig = start().await;
    until_recorded(&rig, r#""hidden":[4"#).await;
    rig.stop().await;
    lose_slot(&rig).await;
    rig.sql(&format!("{RENAME}; ALTER TABLE docs ADD size int"));
    rig.lead();
    assert!(follows(&rig).await, "known issue: its readers are held");
}

#[tokio::test]
async fn a_column_that_may_have_been_replaced_is_not_followed_after_the_loss_of_the_disks_or_the_slot() {
    let second = "ALTER TABLE docs RENAME clearance TO old; ALTER TABLE docs RENAME other TO clearance";
    let handover = [RETIRE, ADD, RENAME].join(";");
    for (seen, recorded, unseen) in [(RENAME, "clearance", second), ("", r#""hidden":[4"#, &handover)] {
        for loses_disks in [true, false] {
            let mut rig = start().await;
            rig.sql(seen);
            until_recorded(&rig, recorded).await;
            rig.stop().await;
            rig.sql(unseen);
            lose_slot(&rig).await;
            rig.sql("VACUUM pg_attribute");
            if loses_disks {
                start_on(&mut rig, &Vec::new());
                rig.offer(CONFIG, None).await;
            } else {
                rig.lead();
            }
            rig.has_problem("column level of public.docs does not exist").await;
            rig.has_problem(HELD).await;
        }
    }
}

fn replace(table: &str, retire: &str) -> String {
    format!(
        "BEGIN; CREATE TABLE new (LIKE {table} INCLUDING ALL); INSERT INTO new TABLE {table};
         {retire}; ALTER TABLE new RENAME TO {table}; COMMIT"
    )
}

#[tokio::test]
async fn a_followed_table_that_is_replaced_under_its_new_name_holds_its_readers() {
    for retire in ["DROP TABLE papers", "ALTER TABLE papers RENAME TO old"] {
        let rig = start().await;
        rig.sql("ALTER TABLE docs RENAME TO papers");
        rig.has_problem("public.docs is now public.papers").await;
        rig.at_every_checkpoint(|it| assert_eq!(it.served("docs").count(), 2));
        rig.sql(&replace("papers", retire));
        rig.has_problem("public.docs does not exist").await;
        rig.has_problem(HELD).await;
        rig.deploy(&CONFIG.replace("FROM docs", "FROM papers")).await;
        assert_serves(&rig, ["papers", "level", "hidden"]).await;
    }
}

#[tokio::test]
async fn a_followed_column_that_is_replaced_under_its_new_name_holds_its_readers() {
    let config = CONFIG.replace("streams: {", "streams: {levels: {query: 'SELECT id, level FROM docs'}, ");
    for successor in ["RENAME other TO clearance", "ADD clearance int"] {
        let mut rig = Rig::start(SCHEMA, &config).await;
        rig.sql(RENAME);
        rig.has_problem("is now clearance").await;
        rig.sql(&format!(
            "BEGIN; ALTER TABLE docs RENAME clearance TO retired; ALTER TABLE docs {successor}; COMMIT"
        ));
        rig.has_problem("column level of public.docs does not exist").await;
        rig.has_problem(HELD).await;

        // So are those that only pass the column through.
        rig.has_problem("tablets that read `levels` wait").await;
        rig.until("both holds", async || {
            let published = &rig.disks.model.lock().published;
            (published.is_held("levels") && published.is_held("docs")).then_some(())
        })
        .await;

        until_recorded(&rig, "retired").await;
        rig.stop().await;
        start_on(&mut rig, &Vec::new());
        rig.offer(&config, None).await;
        rig.has_problem("column level of public.docs does not exist").await;
        rig.deploy(&CONFIG.replace("level", "clearance")).await;
        assert_serves(&rig, ["docs", "clearance", "hidden"]).await;
    }
}

#[tokio::test]
async fn a_star_is_held_if_its_followed_id_is_replaced() {
    let rig =
        Rig::start(SCHEMA, "config: {edition: 3}\nstreams: {docs: {query: 'SELECT * FROM docs'}}").await;
    rig.sql("ALTER TABLE docs RENAME id TO number");
    rig.has_problem("is now number").await;
    rig.sql("BEGIN; ALTER TABLE docs RENAME number TO old; ALTER TABLE docs ADD number int; COMMIT");
    rig.has_problem("`docs` wait: column id of public.docs does not exist").await;
}

#[tokio::test]
async fn a_table_that_is_renamed_again_is_not_followed_if_a_successor_had_its_first_name() {
    let mut rig = start().await;
    let renamer = rig.sql("BEGIN; ALTER TABLE docs RENAME TO papers; SELECT pg_current_xact_id(); COMMIT");
    let has_expired = format!(
        "UPDATE papers SET other = other + 1; CHECKPOINT;
         SELECT bool_and(catalog_xmin::text::int8 > {renamer}) FROM pg_replication_slots"
    );
    rig.until("the slot to pass the rename", async || (rig.sql(&has_expired) == "t").then_some(())).await;
    rig.stop().await;
    rig.sql("ALTER TABLE papers RENAME TO retired; CREATE TABLE docs (); ALTER TABLE docs RENAME TO files");
    rig.lead();
    rig.has_problem("public.docs does not exist").await;
    rig.has_problem(HELD).await;
}

#[tokio::test]
async fn a_later_successor_that_is_never_written_holds_the_readers_and_other_changes_do_not() {
    let table = "ALTER TABLE docs RENAME TO retired";
    for (seen, unseen, is_followed) in [
        (RETIRE, &*[ADD, RENAME].join(";"), false),
        (RETIRE, &format!("{ADD}; ALTER TABLE docs DROP level"), false),
        (RETIRE, "ALTER TABLE docs ADD size int DEFAULT 9; ALTER TABLE docs DROP other", true),
        (table, "CREATE TABLE docs (LIKE retired INCLUDING ALL); ALTER TABLE docs RENAME TO papers", false),
        (table, "CREATE TABLE audit (); ALTER TABLE audit RENAME TO log", true),
    ] {
        let mut rig = migrate_unseen(&[seen]).await;
        rig.catch_up().await;
        rig.stop().await;
        rig.sql(unseen);
        rig.lead();
        rig.write_checkpoint("tablet", None).await;
        assert_eq!(follows(&rig).await, is_followed, "{unseen}");
    }
}

#[tokio::test]
async fn a_doubt_about_a_column_outlasts_the_partitions_that_raised_it() {
    let low = "CREATE TABLE low PARTITION OF docs FOR VALUES FROM (-9) TO (0)";
    let mut rig = Rig::start(&format!("{ROOT}; {low}; {FIRST_PARTITION}"), CONFIG).await;
    rig.catch_up().await;
    rig.stop().await;
    rig.sql(&[RETIRE, ADD, RENAME].join(";"));
    rig.lead();
    assert!(!follows(&rig).await);
    for step in ["DROP TABLE low", "DROP TABLE part", FIRST_PARTITION] {
        rig.sql(step);
        rig.write_checkpoint("tablet", None).await;
    }
    assert!(!follows(&rig).await);
    rig.sql("ALTER TABLE docs RENAME retired TO level");
    assert_serves(&rig, ["docs", "level", "hidden"]).await;
}

#[tokio::test]
async fn a_mask_outlasts_the_replacement_of_its_table_under_a_new_name() {
    let config = "config: {edition: 3}\nstreams: {docs: {query: 'SELECT *, NULL AS body FROM docs'}}";
    let rig = Rig::start(SCHEMA, config).await;
    rig.at_every_checkpoint_held_or_not(|it| assert!(it.rows.values().all(|data| !data.contains("secret"))));
    rig.sql("BEGIN; ALTER TABLE docs RENAME body TO old; ALTER TABLE docs ADD body text; COMMIT");
    rig.sql("ALTER TABLE docs RENAME TO papers");
    rig.has_problem("public.docs is now public.papers").await;
    rig.sql(&replace("papers", "DROP TABLE papers"));
    rig.deploy(&config.replace("FROM docs", "FROM papers")).await;
    rig.has_problem("leaves out old of public.papers").await;
}

#[tokio::test]
async fn a_successor_is_told_by_its_place_though_a_column_was_once_dropped() {
    let mut rig = start().await;
    rig.sql("ALTER TABLE docs DROP other");
    rig.catch_up().await;
    rig.deploy("config: {edition: 3}\nstreams: {docs: {query: \"SELECT id FROM docs WHERE body = 'open'\"}}")
        .await;
    rig.catch_up().await;
    rig.stop().await;
    rig.sql("BEGIN; ALTER TABLE docs RENAME body TO old; ALTER TABLE docs ADD body text; UPDATE docs SET body = ''; COMMIT");
    rig.sql("ALTER TABLE docs RENAME body TO contents");
    rig.lead();
    rig.has_problem("column body of public.docs does not exist").await;
}

#[tokio::test]
async fn a_columns_former_name_outlasts_a_swap_of_its_partitioned_table() {
    let rig = Rig::start(&format!("{ROOT}; {FIRST_PARTITION}"), CONFIG).await;
    rig.sql("ALTER TABLE docs RENAME level TO clearance");
    rig.has_problem("is now clearance").await;
    rig.sql(&replace("docs", "DROP TABLE docs"));
    assert_serves(&rig, ["docs", "clearance", "hidden"]).await;
}

#[tokio::test]
async fn after_a_lost_slot_a_table_is_still_followed_and_no_stranger_in_its_place() {
    for is_replaced in [false, true] {
        let mut rig = start().await;
        rig.sql("ALTER TABLE docs RENAME TO papers");
        until_recorded(&rig, "papers").await;
        rig.catch_up().await;
        rig.stop().await;
        lose_slot(&rig).await;
        if is_replaced {
            rig.sql(&replace("papers", "ALTER TABLE papers RENAME TO old"));
        }
        rig.lead();
        if is_replaced {
            rig.has_problem("public.docs does not exist").await;
            rig.has_problem(HELD).await;
        } else {
            assert_serves(&rig, ["papers", "level", "hidden"]).await;
        }
    }
}
