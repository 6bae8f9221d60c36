//! A masked column stays hidden, and a renamed one is not taken for another, wherever its table goes.

use bucketsync_ingest::{Reply, Request};
use bucketsync_postgres::Source;
use bucketsync_testkit::Postgres;
use serde_json::{Value, json};

use crate::support::{Disks, Rig};

const PEOPLE: &str = "
    CREATE TABLE people (id int PRIMARY KEY, legacy text, name text, ssn text, nick text);
    ALTER TABLE people DROP legacy; INSERT INTO people VALUES (1, 'ann', 'secret', 'a');";
const MASKED: &str = "*, '***' AS ssn";
const SERVED: &str = "id, name, nick, '***' AS ssn";
const RENAME: &str = "ALTER TABLE people RENAME ssn TO tax_id";

fn config(columns: &str, table: &str) -> String {
    format!("config: {{edition: 3}}\nstreams:\n  people:\n    query: SELECT {columns} FROM {table}\n")
}

async fn start(schema: &str, config: &str) -> Rig {
    let rig = Rig::start(schema, config).await;
    rig.catch_up().await;
    rig.at_every_checkpoint_held_or_not(|it| assert!(it.rows.values().all(|data| !data.contains("secret"))));
    rig
}

async fn assert_serves(rig: &Rig, columns: &str, table: &str) {
    let query = format!("SELECT '[]'::jsonb, to_jsonb(p) FROM (SELECT {columns} FROM {table}) p");
    rig.assert_serves("people", &query).await;
}

/// Runs each step as a transaction, and waits for ingest to see it.
async fn migrate(rig: &Rig, steps: &[&str]) {
    for step in steps {
        println!("{step}");
        rig.sql(&format!("BEGIN; {step}; COMMIT"));
        rig.write_checkpoint("migration", None).await;
    }
}

#[tokio::test]
async fn a_mask_follows_its_table_to_another_name() {
    let both = format!("{RENAME}; ALTER TABLE people RENAME TO persons");
    let attach = "CREATE TABLE everyone (LIKE people INCLUDING ALL) PARTITION BY RANGE (id);
                  ALTER TABLE everyone ATTACH PARTITION people DEFAULT";
    let cases: [(&[&str], &str); 3] = [
        (&[&both], "persons"),
        (&[RENAME, "CREATE SCHEMA hr; ALTER TABLE people SET SCHEMA hr"], "hr.people"),
        (&[RENAME, attach], "everyone"),
    ];
    for (steps, table) in cases {
        let rig = start(PEOPLE, &config(MASKED, "people")).await;
        migrate(&rig, steps).await;
        rig.deploy(&config(MASKED, table)).await;
        assert_serves(&rig, SERVED, table).await;
        rig.has_problem("masks ssn, so `*` leaves out tax_id of").await;
    }
}

#[tokio::test]
async fn former_names_hold_in_every_table_of_a_wildcard() {
    let rig = start(PEOPLE, &config("*, nick AS short, '***' AS ssn", r#""people%""#)).await;
    migrate(
        &rig,
        &[RENAME, "ALTER TABLE people RENAME nick TO alias", "ALTER TABLE people RENAME TO people_1"],
    )
    .await;
    assert_serves(&rig, "id, name, alias AS short, '***' AS ssn", "people_1").await;

    let next = "CREATE TABLE people_2 (LIKE people_1 INCLUDING ALL); INSERT INTO people_2 TABLE people_1";
    migrate(&rig, &[next, "DROP TABLE people_1", "ALTER TABLE people_2 RENAME tax_id TO number"]).await;
    assert_serves(&rig, "id, name, '***' AS ssn", "people_2").await;
}

#[tokio::test]
async fn a_mask_outlasts_a_rename_that_goes_with_a_swap_or_a_detach() {
    let copy = "CREATE TABLE new (LIKE people INCLUDING ALL); INSERT INTO new TABLE people";
    for away in ["DROP TABLE people", "ALTER TABLE people RENAME TO old"] {
        let rig = start(PEOPLE, &config(MASKED, "people")).await;
        migrate(&rig, &[&format!("{RENAME}; {copy}; {away}; ALTER TABLE new RENAME TO people")]).await;
        assert_serves(&rig, SERVED, "people").await;
    }

    let partitioned =
        "CREATE TABLE people (id int PRIMARY KEY, name text, ssn text, nick text) PARTITION BY RANGE (id);
                       CREATE TABLE low PARTITION OF people FOR VALUES FROM (0) TO (10);
                       CREATE TABLE high PARTITION OF people DEFAULT;
                       INSERT INTO people VALUES (1, 'ann', 'secret'), (11, 'bob', 'secret')";
    for partition in ["low", "high"] {
        let rig = start(partitioned, &config(MASKED, "people")).await;
        migrate(&rig, &[&format!("{RENAME}; ALTER TABLE people DETACH PARTITION {partition}")]).await;
        assert_serves(&rig, SERVED, "people").await;
        rig.deploy(&config(MASKED, partition)).await;
        assert_serves(&rig, SERVED, partition).await;
    }
}

/// `leaf` is a partition of `high`, and numbers its columns otherwise.
const TREE: &str = "
    CREATE TABLE people (id int PRIMARY KEY, name text, ssn text, nick text) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF people FOR VALUES FROM (0) TO (10);
    CREATE TABLE high PARTITION OF people FOR VALUES FROM (10) TO (20) PARTITION BY RANGE (id);
    CREATE TABLE leaf (ssn text, id int PRIMARY KEY, name text, nick text);
    ALTER TABLE high ATTACH PARTITION leaf DEFAULT;
    INSERT INTO people VALUES (1, 'ann', 'secret'), (11, 'bob', 'secret');";

async fn assert_mask_leaves_with(table: &str, schema: &str, leave: &str) {
    let rig = start(schema, &config(MASKED, "people")).await;
    migrate(&rig, &[leave, &format!("ALTER TABLE {table} RENAME ssn TO tax_id")]).await;
    migrate(&rig, &["ALTER TABLE people ADD size int DEFAULT 7"]).await;
    assert_serves(&rig, SERVED, "people").await;
    rig.deploy(&config(MASKED, table)).await;
    assert_serves(&rig, SERVED, table).await;
}

#[tokio::test]
async fn a_mask_leaves_with_any_partition() {
    tokio::join!(
        assert_mask_leaves_with("high", TREE, "ALTER TABLE people DETACH PARTITION high"),
        assert_mask_leaves_with("leaf", TREE, "ALTER TABLE high DETACH PARTITION leaf"),
    );
}

#[tokio::test]
async fn a_mask_leaves_with_a_partition_that_was_published_as_its_root() {
    let schema =
        format!("{TREE} CREATE PUBLICATION powersync FOR ALL TABLES WITH (publish_via_partition_root)");
    tokio::join!(
        assert_mask_leaves_with("high", &schema, "ALTER TABLE people DETACH PARTITION high"),
        assert_mask_leaves_with("leaf", &schema, "ALTER TABLE high DETACH PARTITION leaf"),
    );
}

#[tokio::test]
async fn a_mask_leaves_with_a_child() {
    let child = "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (people);
                 INSERT INTO child VALUES (2, 'bob', 'secret')";
    assert_mask_leaves_with("child", &format!("{PEOPLE} {child}"), "ALTER TABLE child NO INHERIT people")
        .await;
}

#[tokio::test]
async fn a_new_partition_does_not_wait_for_the_record() {
    let rig = start(TREE, &config(MASKED, "people")).await;
    let lock = rig.postgres.client().await.unwrap();
    lock.batch_execute("BEGIN; LOCK pg_largeobject").await.unwrap();
    rig.sql("CREATE TABLE next PARTITION OF people DEFAULT; INSERT INTO people VALUES (21, 'cy', 'secret')");
    rig.until("its row, with no hold", async || {
        let published = &rig.disks.model.lock().published;
        (published.served("people").count() == 3 && !published.is_held("people")).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_swap_does_not_unmask_a_column_by_giving_its_name_to_another() {
    let swap = "INSERT INTO new (id, name, nick, {old}) SELECT id, name, nick, ssn FROM people;
                DROP TABLE people; ALTER TABLE new RENAME TO people";
    for (columns, old) in [
        ("former text, nick text, ssn text", "former"),
        ("ssn text, nick text, ssn_old text", "ssn_old"),
        ("ssn text, nick text, former text", "former"),
    ] {
        let rig = start(PEOPLE, &config(MASKED, "people")).await;
        let create =
            format!("CREATE TABLE new (id int PRIMARY KEY, name text, {columns}, size int DEFAULT 7)");
        migrate(&rig, &[&format!("{create}; {}", swap.replace("{old}", old))]).await;
        assert_serves(&rig, SERVED, "people").await;
    }
}

#[tokio::test]
async fn a_mask_outlasts_the_loss_of_its_table_while_nothing_reads_it() {
    let partitioned = "CREATE TABLE people (id int PRIMARY KEY, name text, ssn text, nick text) PARTITION BY RANGE (id);
                       CREATE TABLE low PARTITION OF people FOR VALUES FROM (0) TO (10);
                       CREATE TABLE high PARTITION OF people DEFAULT; INSERT INTO people VALUES (11, 'bob', 'secret');";
    let swap =
        "CREATE TABLE new (LIKE people INCLUDING ALL); INSERT INTO new TABLE people; DROP TABLE people;
                ALTER TABLE new RENAME TO people";
    for (schema, loss) in [(partitioned, "DROP TABLE low"), (PEOPLE, swap)] {
        let rig =
            start(&format!("{schema} CREATE TABLE other (id int PRIMARY KEY)"), &config(MASKED, "people"))
                .await;
        rig.deploy(&config("id", "other")).await;
        rig.until("the standby to end", async || (!rig.disks.model.lock().dropped.is_empty()).then_some(()))
            .await;
        migrate(&rig, &[loss, RENAME]).await;
        rig.deploy(&config(MASKED, "people")).await;
        assert_serves(&rig, SERVED, "people").await;
    }
}

const RETIRE: &str = "ALTER TABLE people RENAME ssn TO old; ALTER TABLE people ADD ssn text";
const COPY: &str = "CREATE TABLE persons (LIKE people INCLUDING ALL); INSERT INTO persons TABLE people";

/// Leaves the masked values in `persons.old`, by steps that ingest sees and steps that it does not.
async fn assert_mask_moves(seen: &str, unseen: &[&str], loses_disks: bool) {
    let mut rig = start(PEOPLE, &config(MASKED, "people")).await;
    migrate(&rig, &[seen]).await;
    rig.catch_up().await;
    rig.stop().await;
    rig.sql(&unseen.join(";"));
    if loses_disks {
        (rig.disks, rig.incarnation) = (Disks::holding(&[]), 2);
    }
    rig.lead();
    if loses_disks {
        rig.offer(&config(MASKED, "people"), None).await;
    }
    rig.write_checkpoint("migration", None).await;
    let refusal = rig.ask(Request::Deploy { config: config(MASKED, "persons") }).await.unwrap_err();
    assert!(refusal.to_string().contains("out of: id, name, old, nick"), "{refusal}");
    rig.deploy(&config(SERVED, "persons")).await;
    assert_serves(&rig, SERVED, "persons").await;
}

#[tokio::test]
async fn a_mask_outlasts_a_table_that_is_renamed_and_rebuilt_unseen() {
    let rebuild = "ALTER TABLE people RENAME TO persons; CREATE TABLE new (LIKE persons INCLUDING ALL);
                   INSERT INTO new TABLE persons; DROP TABLE persons; ALTER TABLE new RENAME TO persons";
    assert_mask_moves(RETIRE, &[rebuild], false).await;
    assert_mask_moves("", &[RETIRE, rebuild], false).await;
    assert_mask_moves("", &[RETIRE, rebuild], true).await;
    let swap = rebuild.replace("DROP TABLE persons", "ALTER TABLE persons RENAME TO retired");
    assert_mask_moves("", &[RETIRE, &swap], false).await;
}

#[tokio::test]
async fn a_mask_on_a_copy_of_its_table_must_list_the_columns() {
    assert_mask_moves("", &[RETIRE, COPY], false).await;
    assert_mask_moves(RETIRE, &[COPY, "ALTER TABLE people DROP old"], false).await;
}

#[tokio::test]
async fn a_mask_takes_nothing_from_another_table_that_tablets_have_already() {
    let staff =
        "CREATE TABLE staff (id int PRIMARY KEY, ssn text, desk int DEFAULT 7); INSERT INTO staff VALUES (1)";
    let rig = start(&format!("{PEOPLE} {staff}"), &config(MASKED, "people")).await;
    for columns in ["*", MASKED] {
        rig.deploy(&config(columns, "staff")).await;
    }
    assert_serves(&rig, "id, desk, '***' AS ssn", "staff").await;
}

#[tokio::test]
async fn a_value_that_masks_no_column_is_no_reason_to_refuse_another_table() {
    let staff =
        "CREATE TABLE staff (id int PRIMARY KEY, ssn text, desk int DEFAULT 7); INSERT INTO staff VALUES (1)";
    let rig = start(
        &format!("{staff}; CREATE TABLE tasks (id int PRIMARY KEY)"),
        &config("*, 'todo' AS kind", "tasks"),
    )
    .await;
    rig.deploy(&config(MASKED, "staff")).await;
    rig.deploy(&config("*, 'task' AS sort, id + 1 AS next", "tasks")).await;
}

#[tokio::test]
async fn a_mask_that_is_deployed_ahead_of_a_copy_gives_none_of_its_columns() {
    let rig = start(PEOPLE, &config(MASKED, "people")).await;
    let request = Request::DeployBeforeMigration { config: config(MASKED, "persons") };
    let Reply::Deploy(reply) = rig.insist(request).await else { panic!() };
    migrate(&rig, &[&format!("{RETIRE}; {COPY}")]).await;
    rig.active(reply.version).await;
    assert_serves(&rig, "id, '***' AS ssn", "persons").await;
    rig.has_problem("leaves out name, nick, old of public.persons").await;
}

#[tokio::test]
async fn a_computed_value_takes_no_column_from_a_table_that_looks_like_a_masked_one() {
    let staff = "CREATE TABLE staff (id int PRIMARY KEY, name text, nick text, desk int); INSERT INTO staff VALUES (1, 'bob', 'b', 7)";
    let columns = "*, name AS ssn";
    let config = format!("{}  others:\n    query: SELECT {columns} FROM people\n", config(columns, "staff"));
    let rig = start(&format!("{PEOPLE} {staff}"), &config).await;
    for step in ["DROP TABLE people", "ALTER TABLE staff ADD ssn text"] {
        migrate(&rig, &[step]).await;
        assert_serves(&rig, "id, name, nick, desk, name AS ssn", "staff").await;
    }
}

#[tokio::test]
async fn no_kind_of_mask_forgets_a_copy_of_its_table() {
    let renamed =
        "CREATE TABLE persons (id int PRIMARY KEY, a text, b text, c text); INSERT INTO persons TABLE people";
    let cases: [(&[&str], &str); 4] = [
        (&[RETIRE, COPY], "*, name AS ssn"),
        (&[RENAME, COPY], "*, name AS ssn"),
        (&[RETIRE, COPY, "ALTER TABLE persons RENAME ssn TO tax_id"], "*, '***' AS tax_id"),
        (&[renamed, "ALTER TABLE persons ADD ssn text"], MASKED),
    ];
    for (steps, columns) in cases {
        let rig = start(PEOPLE, &config("*, name AS ssn", "people")).await;
        migrate(&rig, steps).await;
        let refusal = rig.ask(Request::Deploy { config: config(columns, "persons") }).await.unwrap_err();
        assert!(refusal.to_string().contains("list the columns"), "{refusal}");
    }
}

#[tokio::test]
async fn a_computed_mask_that_is_active_before_a_copy_gives_none_of_its_other_columns() {
    let both =
        format!("{}  others:\n    query: SELECT *, name AS ssn FROM persons\n", config(MASKED, "people"));
    for retire in [RETIRE, RENAME] {
        let rig = Rig::start(PEOPLE, &both).await;
        migrate(&rig, &[retire, COPY]).await;
        let row = "jsonb_build_object('id', id, 'name', name, 'ssn', name)";
        rig.assert_serves("others", &format!("SELECT '[]'::jsonb, {row} FROM persons")).await;
    }
}

#[tokio::test]
async fn a_column_that_a_restore_has_lost_is_not_taken_for_the_next_that_gets_its_number() {
    let mut rig =
        start(&format!("{PEOPLE} ALTER TABLE people DROP ssn"), &config("id, nick", "people")).await;
    let restored = rig.postgres.standby().unwrap();
    restored.promote().unwrap();
    migrate(&rig, &["ALTER TABLE people ADD size text"]).await;
    rig.deploy(&config("id, nick, size", "people")).await;
    restored.sql("ALTER TABLE people ADD ssn text DEFAULT 'secret'").unwrap();

    rig.stop().await;
    rig.source.connection.port = restored.port();
    let _old = std::mem::replace(&mut rig.postgres, restored.into());
    rig.lead();
    assert_serves(&rig, "id, nick", "people").await;
}

#[tokio::test]
async fn a_column_is_followed_while_it_is_not_published() {
    let publish = "ALTER PUBLICATION powersync SET TABLE people";
    let schema = format!("{PEOPLE} CREATE PUBLICATION powersync FOR TABLE people");
    let rig = start(&schema, &config(MASKED, "people")).await;
    if rig.sql("SELECT current_setting('server_version_num')::int >= 150000") == "t" {
        migrate(&rig, &[&format!("{publish} (id, name)"), RENAME, publish]).await;
        assert_serves(&rig, SERVED, "people").await;
    }
}

#[tokio::test]
async fn columns_are_matched_by_name_in_a_database_that_was_loaded_from_a_dump() {
    let cases = [
        (MASKED, "", SERVED),
        (MASKED, RENAME, SERVED),
        ("id, name", "ALTER TABLE people RENAME name TO full_name", "id, full_name AS name"),
    ];
    for (columns, migration, served) in cases {
        let mut rig = start(PEOPLE, &config(columns, "people")).await;
        migrate(&rig, &[migration]).await;
        let oid = "SELECT 'people'::regclass::oid";
        let (new, old_oid) = (Postgres::start().unwrap(), rig.sql(oid));
        // As a dump does, this leaves no gap where `legacy` was.
        new.sql(&format!(
            "{} {migration}",
            PEOPLE.replace("legacy text, ", "").replace("ALTER TABLE people DROP legacy;", "")
        ))
        .unwrap();
        new.sql("CREATE PUBLICATION powersync FOR ALL TABLES").unwrap();
        assert_eq!(new.sql(oid).unwrap(), old_oid);

        rig.stop().await;
        rig.source.connection.port = new.port();
        let _old = std::mem::replace(&mut rig.postgres, new.into());
        rig.lead();
        rig.stopped_because("is not the database that tablets are synced from").await;
        rig.insist(Request::Adopt).await;
        assert_serves(&rig, served, "people").await;
    }
}

#[tokio::test]
async fn a_definition_is_held_until_the_record_has_the_pin_of_its_mask() {
    let config = format!("{}  ids:\n    query: SELECT id FROM people\n", config("*, name AS ssn", "people"));
    let rig = start(&format!("{PEOPLE} ALTER TABLE people DROP ssn"), &config).await;
    let lock = rig.postgres.client().await.unwrap();
    lock.batch_execute("BEGIN; LOCK pg_largeobject").await.unwrap();
    rig.sql("ALTER TABLE people ADD ssn text; INSERT INTO people (id, ssn) VALUES (2, 'secret')");
    let is_served = async || (rig.disks.model.lock().published.served("ids").count() == 2).then_some(());
    rig.until("the other definition to go on", is_served).await;
    let is_held = |name| rig.disks.model.lock().published.is_held(name);
    assert!(is_held("people"));
    rig.has_problem("tablets that read `people` wait while a masked column is noted").await;
    assert!(is_held("people") && !is_held("ids"));

    drop(lock);
    assert_serves(&rig, "id, name, nick, name AS ssn", "people").await;
}

#[tokio::test]
async fn a_mask_of_a_name_that_was_never_seen_leaves_out_all_that_it_may_be_meant_for() {
    // A dump leaves no trace of the rename.
    let (renamed, dumped) = (format!("{PEOPLE} {RENAME};"), PEOPLE.replace("ssn", "tax_id"));
    for (schema, mask, served, hidden) in [
        (&renamed, "'***' AS ssn", "id", "name, tax_id, nick"),
        (&dumped, "NULL AS ssn", "id", "name, tax_id, nick"),
        (&renamed, "'hidden' AS ssn", "id", "name, tax_id, nick"),
        (&dumped, "'[Redacted]' AS ssn", "id", "name, tax_id, nick"),
        (&renamed, "'unknown' AS ssn", "id, name, nick", "tax_id"),
    ] {
        let stale = config(&format!("*, {mask}"), "people");
        let rig = start(schema, &stale).await;
        assert_serves(&rig, &format!("{served}, {mask}"), "people").await;
        rig.has_problem("tax_id of public.people").await;
        let warnings = rig.begin_deploy(&stale).await.warnings;
        assert!(warnings.iter().any(|it| it.contains(&format!("leaves out {hidden},"))), "{warnings:?}");

        rig.deploy(&config("*, '***' AS tax_id", "people")).await;
        assert_serves(&rig, "id, name, nick, '***' AS tax_id", "people").await;
        assert_eq!(rig.verify(false).await.problems, []);
    }
}

#[tokio::test]
async fn a_mask_that_is_deployed_ahead_of_its_column_takes_nothing_away() {
    let rig = start(&format!("{PEOPLE} ALTER TABLE people DROP ssn"), &config("*", "people")).await;
    rig.deploy(&config(MASKED, "people")).await;
    rig.until("the standby to end", async || (!rig.disks.model.lock().dropped.is_empty()).then_some(()))
        .await;
    migrate(&rig, &["ALTER TABLE people ADD ssn text DEFAULT 'secret'"]).await;
    assert_serves(&rig, SERVED, "people").await;
    assert_eq!(rig.verify(false).await.problems, []);
}

#[tokio::test]
async fn only_naming_a_new_column_adds_it_beside_a_mask() {
    let rig = start(PEOPLE, &config(MASKED, "people")).await;
    let copied = rig.handle().status().counters.rows_copied;
    migrate(
        &rig,
        &["ALTER TABLE people ADD size int DEFAULT 7, ADD copy text", "UPDATE people SET copy = ssn"],
    )
    .await;
    assert_serves(&rig, SERVED, "people").await;
    assert_eq!(rig.handle().status().counters.rows_copied, copied);
    rig.has_problem("leaves out copy, size of public.people").await;

    migrate(&rig, &[RENAME]).await;
    rig.deploy(&config("*, size, '***' AS tax_id", r#""peop%""#)).await;
    assert_serves(&rig, "id, name, nick, size, '***' AS tax_id", "people").await;
}

#[tokio::test]
async fn a_column_leaves_the_star_for_as_long_as_it_has_another_name() {
    let rig = start(PEOPLE, &config("*, nick AS short, '***' AS ssn", "people")).await;
    migrate(&rig, &["ALTER TABLE people RENAME nick TO alias"]).await;
    assert_serves(&rig, "id, name, alias AS short, '***' AS ssn", "people").await;
    migrate(&rig, &["ALTER TABLE people RENAME alias TO nick"]).await;
    assert_serves(&rig, &format!("{SERVED}, nick AS short"), "people").await;
}

#[tokio::test]
async fn a_value_that_hides_no_column_leaves_the_star_open() {
    let columns = "*, upper(name) AS loud, nick::text AS nick";
    let rig = start(&format!("{PEOPLE} ALTER TABLE people DROP ssn"), &config(columns, "people")).await;
    migrate(&rig, &["ALTER TABLE people ADD size int DEFAULT 7"]).await;
    assert_serves(&rig, "*, upper(name) AS loud", "people").await;
    rig.deploy(&config("*, 'person' AS kind", "people")).await;
    assert_serves(&rig, "*, 'person' AS kind", "people").await;
}

async fn set_in_record(rig: &Rig, field: &str, value: Value) {
    let source = Source::connect(&rig.source.connection).await.unwrap();
    while !source
        .update_record(&source.record(&rig.source.slot_prefix).await.unwrap(), field, &value)
        .await
        .unwrap()
    {}
}

#[tokio::test]
async fn an_upgrade_pins_what_was_being_served_and_sends_nothing_again() {
    let mask = "substring(ssn, 1, 3) AS ssn";
    let mut rig = start(PEOPLE, &config(&format!("*, {mask}"), "people")).await;
    migrate(&rig, &[RENAME]).await;
    rig.catch_up().await;
    rig.stop().await;
    // An earlier release stored the same, but for these fields.
    let mut entries = rig.disks.entries.lock().clone();
    for (_, entry) in &mut entries {
        let mut bytes = entry.to_vec();
        for field in [&br#""pins""#[..], br#"star_limits""#] {
            while let Some(at) = bytes.windows(field.len()).position(|it| it == field) {
                bytes[at + 1] = b'-';
            }
        }
        *entry = bytes.into();
    }
    assert_ne!(entries, *rig.disks.entries.lock());
    set_in_record(&rig, "schema", Value::Null).await;
    rig.disks = Disks::holding(&entries);
    let ops = rig.ops();
    rig.sql("ALTER TABLE people ADD copy text; UPDATE people SET copy = tax_id");
    rig.lead();
    assert_serves(&rig, "id, name, nick, 'sec' AS ssn", "people").await;
    assert_eq!(rig.ops(), ops);
}

#[tokio::test]
async fn the_record_of_an_earlier_release_keeps_its_masks() {
    let mut rig = start(PEOPLE, &config("id", "people")).await;
    rig.stop().await;
    let oid: u32 = rig.sql("SELECT 'people'::regclass::oid").parse().unwrap();
    let mask = json!({
        "root": {"schema": "public", "name": "people"}, "masked_as": "ssn", "name": "ssn", "place": [oid, 4],
        "columns": ["id", "name", "nick", "ssn"],
    });
    set_in_record(&rig, "masks", json!([mask])).await;
    rig.sql(
        "ALTER TABLE people DROP nick, ADD copy text DEFAULT 'secret'; ALTER TABLE people RENAME ssn TO nick",
    );
    (rig.disks, rig.incarnation) = (Disks::holding(&[]), 2);
    rig.lead();
    rig.deploy(&config(MASKED, "people")).await;
    assert_serves(&rig, "id, name, '***' AS ssn", "people").await;
}

#[tokio::test]
async fn a_pending_mask_covers_a_table_that_is_created_in_its_migrated_shape() {
    let table = |name: &str, id: u32| {
        format!("CREATE TABLE {name} (id int PRIMARY KEY, name text); INSERT INTO {name} VALUES ({id}, 'a');")
    };
    let migration = |name: &str| format!("ALTER TABLE {name} ADD ssn text DEFAULT 'SECRET';");
    let cases = [
        (r#""t_%" AS people"#, r#""t_%" AS people"#, vec![table("t_2", 2) + &migration("t_2")]),
        (
            "t_1 AS people",
            "t_1 AS people",
            vec!["DROP TABLE t_1".into(), table("t_1", 1) + &migration("t_1")],
        ),
        ("t_1 AS people", "renamed AS people", vec![migration("t_1")]),
    ];
    for (from, next, steps) in cases {
        let streams = crate::support::tablet::streams;
        let rig = Rig::start(&table("t_1", 1), &streams(&[&format!("SELECT *, id FROM {from}")])).await;
        // The second query keeps it pending.
        let config = streams(&[
            &format!("SELECT *, id, substring(ssn, 1, 1) AS ssn FROM {next}"),
            "SELECT id FROM later",
        ]);
        rig.insist(Request::DeployBeforeMigration { config }).await;
        for step in steps {
            rig.sql(&step);
            rig.catch_up().await;
        }
        let rows = rig.shown("people").await;
        assert!(
            !rows.is_empty() && rows.values().all(|it| it["name"] == "a" && it.get("ssn").is_none()),
            "{next}: {rows:?}"
        );
    }
}

#[tokio::test]
async fn a_name_that_one_shard_has_given_to_a_masked_column_does_not_count_in_anothers_new_table() {
    let first = "CREATE TABLE t (id int PRIMARY KEY, v text, ssn text)";
    let rigs = crate::row_ids::sources(&[("default", first), ("default", "")]).await;
    let request = Request::DeployBeforeMigration {
        config: crate::support::tablet::streams(&["SELECT *, '***' AS ssn FROM t"]),
    };
    let Reply::Deploy(reply) = rigs[0].insist(request).await else { panic!() };
    rigs[0].active(reply.version).await;
    rigs[0].catch_up().await;
    rigs[0].sql("ALTER TABLE t DROP v; ALTER TABLE t RENAME ssn TO v");
    rigs[0].has_problem("leaves out v").await;
    rigs[1].sql("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (2, 'SECRET')");
    assert_eq!(rigs[0].shown("t").await["2"], serde_json::json!({"id": 2, "ssn": "***"}));
}
