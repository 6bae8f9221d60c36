//! DDL that is done and undone between two probes, and leaves the catalog's visible rows as they were.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_testkit::{Postgres, PostgresBuilder};
use itertools::Itertools;
use parking_lot::Mutex;

use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

const TREE: &str = "
    CREATE TABLE items (id int PRIMARY KEY, list text, body text) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (10);
    CREATE TABLE high PARTITION OF items FOR VALUES FROM (10) TO (1000);";
const ROOT: &str = "CREATE TABLE root (id int PRIMARY KEY, list text, body text) PARTITION BY RANGE (id);";
const ATTACH: &str = "ALTER TABLE root ATTACH PARTITION items DEFAULT;";
const VIA_ROOT: &str = "WITH (publish_via_partition_root)";
const WRITES: &str = "DELETE FROM items WHERE id = 1; UPDATE items SET body = 'new' WHERE id IN (2, 19);
                      INSERT INTO items VALUES (600, 'a', 'b');";
/// Commits after the DDL has been undone.
const LAST: u32 = 99;

struct Story {
    schema: String,
    published: String,
    /// What is done, and what undoes it. The writes come between.
    ddl: [String; 2],
    /// Which rows are published, before and after.
    filter: &'static str,
}

fn alter(what: &str) -> String {
    format!("ALTER PUBLICATION powersync {what};")
}

fn own_filter() -> Story {
    let ddl = [alter("ADD TABLE low WHERE (id > 5)"), alter("DROP TABLE low")];
    Story { schema: TREE.into(), published: "TABLE items".into(), ddl, filter: "true" }
}

fn passing_root() -> Story {
    Story {
        schema: format!("{ITEMS} {ROOT}"),
        published: format!("TABLE items, root {VIA_ROOT}"),
        ddl: [ATTACH.into(), "ALTER TABLE root DETACH PARTITION items;".into()],
        filter: "true",
    }
}

fn stories() -> Vec<Story> {
    let filtered = "TABLE items WHERE (id < 500)";
    let whole_schema = [alter("ADD TABLES IN SCHEMA public"), alter("DROP TABLES IN SCHEMA public")];
    let by_root = [alter("ADD TABLE root WHERE (id > 5000)"), alter("DROP TABLE root")];
    let visit = [
        "ALTER TABLE items SET SCHEMA open; SET search_path = open;",
        "ALTER TABLE open.items SET SCHEMA public;",
    ];
    let options = |actions| alter(&format!("SET (publish = '{actions}')"));
    let all = options("insert, update, delete, truncate");
    vec![
        own_filter(),
        Story { ddl: [alter("ADD TABLE low (id, list)"), alter("DROP TABLE low")], ..own_filter() },
        Story {
            schema: ITEMS.into(),
            published: filtered.into(),
            ddl: whole_schema.clone(),
            filter: "id < 500",
        },
        Story {
            schema: TREE.into(),
            published: format!("{filtered} {VIA_ROOT}"),
            ddl: whole_schema,
            filter: "id < 500",
        },
        Story {
            schema: format!("{ITEMS} {ROOT} {ATTACH}"),
            published: format!("TABLE items {VIA_ROOT}"),
            ddl: by_root,
            filter: "true",
        },
        Story { published: format!("TABLE items, root WHERE (id > 5000) {VIA_ROOT}"), ..passing_root() },
        passing_root(),
        Story {
            schema: format!("{TREE} CREATE SCHEMA open;"),
            published: format!("{filtered}, TABLES IN SCHEMA open {VIA_ROOT}"),
            ddl: visit.map(String::from),
            filter: "id < 500",
        },
        // The vacuum frees the slot before the publication's own, so two versions later its row is only one slot on.
        Story {
            schema: ITEMS.into(),
            published: format!("TABLE items; {all} {all} VACUUM pg_publication"),
            ddl: [options("insert"), all],
            filter: "true",
        },
    ]
}

impl Story {
    async fn start(&self, postgres: PostgresBuilder) -> Rig {
        let Self { schema, published, ddl, .. } = self;
        println!("{published}: {ddl:?}");
        let schema = format!("{schema} {} CREATE PUBLICATION powersync FOR {published}", insert_items(1, 20));
        let rig = Rig::on(postgres.start().unwrap(), &schema);
        rig.deploy(BY_LIST).await;
        rig.catch_up().await;
        rig
    }

    fn script(&self, writes: &str) -> String {
        format!("{} {writes} {} RESET search_path;", self.ddl[0], self.ddl[1])
    }

    /// Commits a last row. Every checkpoint that has it must have the rows that are published then.
    async fn judge(&self, rig: &mut Rig, resume: impl AsyncFnOnce(&mut Rig)) {
        let seen = Arc::new(Mutex::new(BTreeSet::new()));
        let record = seen.clone();
        rig.at_every_checkpoint(move |it| {
            if it.served("by_list").any(|(_, row)| row["id"] == LAST) {
                let rows = it.served("by_list").map(|(_, row)| format!("{} {}", row["id"], row["body"]));
                record.lock().insert(rows.sorted().collect_vec());
            }
        });
        rig.sql(&insert_items(LAST, LAST));
        resume(rig).await;
        rig.assert_serves("by_list", &format!("{ITEMS_BY_LIST} AND {}", self.filter)).await;
        assert_eq!(seen.lock().len(), 1, "{:#?}", seen.lock());
    }
}

/// Probes read this catalog, so the next one comes after the client has been dropped.
async fn block_probes(rig: &Rig) -> tokio_postgres::Client {
    let blocker = rig.postgres.client().await.unwrap();
    blocker.batch_execute("BEGIN; LOCK pg_enum").await.unwrap();
    blocker
}

async fn assert_stories_are_noticed(postgres: fn() -> PostgresBuilder, stories: Vec<Story>) {
    for story in stories {
        let mut rig = story.start(postgres()).await;
        let blocker = block_probes(&rig).await;
        rig.sql(&story.script(WRITES));
        story.judge(&mut rig, async |_| drop(blocker)).await;

        let mut rig = story.start(postgres()).await;
        rig.stop().await;
        rig.sql(&format!("BEGIN; {} COMMIT; VACUUM", story.script(WRITES)));
        rig.postgres_mut().crash().unwrap();
        rig.postgres_mut().restart().unwrap();
        story.judge(&mut rig, async |rig| rig.lead()).await;
    }
}

#[tokio::test]
async fn writes_under_a_passing_filter_are_repaired_before_any_later_commit_is_served() {
    assert_stories_are_noticed(Postgres::builder, stories()).await;
}

#[tokio::test]
#[ignore = "needs Postgres 14 and 18"]
async fn postgres_14_and_18_also_show_a_passing_filter() {
    assert_stories_are_noticed(|| Postgres::builder().version(14), vec![passing_root()]).await;
    assert_stories_are_noticed(|| Postgres::builder().version(18), stories()).await;
}

#[tokio::test]
async fn a_filter_that_was_seen_uncommitted_is_noticed_again_when_its_transaction_ends() {
    let story = own_filter();
    let mut rig = story.start(Postgres::builder()).await;
    let migration = rig.postgres.client().await.unwrap();
    migration.batch_execute(&format!("BEGIN; {}", story.ddl[0])).await.unwrap();
    rig.write_checkpoint("seen", None).await;
    // This is shown once the copy that the entry called for has ended.
    let is_only_unsettled = |why: &String| why.contains("publication or types");
    rig.status_until("the copy", |status| status.held_because.iter().any(is_only_unsettled)).await;
    migration.batch_execute(&format!("{WRITES} {} COMMIT", story.ddl[1])).await.unwrap();
    story.judge(&mut rig, async |_| ()).await;
}

#[tokio::test]
async fn a_write_that_is_still_open_when_its_filter_has_passed_is_kept() {
    let story = own_filter();
    let mut rig = story.start(Postgres::builder()).await;
    let (blocker, writer) = (block_probes(&rig).await, rig.postgres.client().await.unwrap());
    rig.sql(&story.ddl[0]);
    writer.batch_execute(&format!("BEGIN; {WRITES}")).await.unwrap();
    rig.sql(&story.ddl[1]);
    drop(blocker);
    rig.has_problem("cannot be copied until the transactions end").await;
    writer.batch_execute("COMMIT").await.unwrap();
    story.judge(&mut rig, async |_| ()).await;
}

/// An aborted entry can be vacuumed at once, so there are as many dead entries afterwards as before.
#[tokio::test]
async fn a_passing_filter_is_noticed_when_a_vacuum_has_removed_an_earlier_one() {
    let story = own_filter();
    let mut rig = story.start(Postgres::builder()).await;
    rig.stop().await;
    rig.sql(&story.script(""));
    rig.sql(&format!("BEGIN; {} ROLLBACK", story.ddl[0]));
    rig.lead();
    rig.catch_up().await;
    rig.stop().await;
    rig.sql(&format!("VACUUM (INDEX_CLEANUP on) pg_publication_rel; {}", story.script(WRITES)));
    story.judge(&mut rig, async |rig| rig.lead()).await;
}

#[tokio::test]
async fn only_the_partition_that_had_a_passing_filter_is_copied_and_only_once() {
    let story = own_filter();
    let mut rig = story.start(Postgres::builder()).await;
    rig.stop().await;
    let other =
        format!("CREATE TABLE other (id int); {} {}", alter("ADD TABLE other"), alter("DROP TABLE other"));
    rig.sql(&format!("{other} {}", story.script("")));
    for rows_of_low in [9, 0] {
        rig.lead();
        rig.catch_up().await;
        rig.sql("ANALYZE; GRANT SELECT ON low TO public");
        rig.catch_up().await;
        assert_eq!(rig.handle().status().counters.rows_copied, rows_of_low);
        rig.stop().await;
    }
}

/// `items_2` has row 150, and is synced from the commit that inserts row 21 until the one that inserts row 22.
async fn assert_a_passing_table_is_noticed(postgres: fn() -> PostgresBuilder) {
    let fill = |kind, name| {
        format!("CREATE {kind} {name} (LIKE items INCLUDING ALL); INSERT INTO {name} VALUES (150, 'a');")
    };
    let wildcard = BY_LIST.replace("FROM items", "FROM \"items%\"");
    let by_name = format!("{BY_LIST}      - SELECT * FROM items_2 WHERE list = bucket.list\n");
    let lives = [
        ("TABLE items", format!("{} {}", fill("TABLE", "items_2"), alter("ADD TABLE items_2"))),
        ("ALL TABLES", format!("{} ALTER TABLE items_2 SET LOGGED;", fill("UNLOGGED TABLE", "items_2"))),
    ];
    for (((published, arrive), config), is_begun_early) in
        lives.iter().cartesian_product([&wildcard, &by_name]).cartesian_product([false, true])
    {
        println!("{arrive} {config} begun early: {is_begun_early}");
        let rig = Rig::on(
            postgres().start().unwrap(),
            &format!("{ITEMS} CREATE PUBLICATION powersync FOR {published}"),
        );
        rig.deploy(config).await;
        let migration = rig.postgres.client().await.unwrap();
        let begin = format!("BEGIN; {arrive} {}", insert_items(21, 21));
        if is_begun_early {
            migration.batch_execute(&begin).await.unwrap();
        }
        rig.catch_up().await;
        rig.catch_up().await;
        rig.at_every_checkpoint(|it| {
            let has = |id: u32| it.served("by_list").any(|(_, row)| row["id"] == id);
            assert_eq!(has(150), has(21) && !has(22));
        });
        // A long transaction puts a checkpoint before itself.
        let long =
            "DO $$ BEGIN FOR n IN 1..5000 LOOP UPDATE items SET body = n WHERE id = 22; END LOOP; END $$";
        let begin = if is_begun_early { "" } else { &begin };
        let script =
            format!("{begin} COMMIT; BEGIN; DROP TABLE items_2; {} {long}; COMMIT", insert_items(22, 22));
        let blocker = block_probes(&rig).await;
        migration.batch_execute(&script).await.unwrap();
        drop(blocker);
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}

#[tokio::test]
async fn no_checkpoint_lacks_a_table_that_was_filled_unpublished_and_dropped_between_two_probes() {
    assert_a_passing_table_is_noticed(Postgres::builder).await;
}

#[tokio::test]
#[ignore = "needs Postgres 14 and 18"]
async fn postgres_14_and_18_also_show_a_passing_table() {
    assert_a_passing_table_is_noticed(|| Postgres::builder().version(14)).await;
    assert_a_passing_table_is_noticed(|| Postgres::builder().version(18)).await;
}

#[tokio::test]
async fn temporary_tables_and_indexes_hold_no_wildcard() {
    let rig = Rig::start(ITEMS, &BY_LIST.replace("FROM items", "FROM \"items%\"")).await;
    let client = rig.postgres.client().await.unwrap();
    let scratch = "CREATE TEMP TABLE scratch (id int PRIMARY KEY); DROP TABLE scratch";
    // The first one creates the session's schema.
    client.batch_execute(scratch).await.unwrap();
    rig.catch_up().await;
    rig.catch_up().await;
    rig.at_every_checkpoint_held_or_not(|it| assert!(it.holds.is_empty()));
    client.batch_execute(scratch).await.unwrap();
    rig.sql(&format!("CREATE INDEX by_list ON items (list); DROP INDEX by_list; {}", insert_items(1, 1)));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn ddl_that_only_resembles_a_passing_entry_or_parent_copies_nothing() {
    let cases = [
        (own_filter(), "CREATE PUBLICATION other FOR TABLE low WHERE (id > 5); DROP PUBLICATION other"),
        (passing_root(), "CREATE ROLE reader; GRANT SELECT (id, list, body) ON items TO reader"),
    ];
    for (story, ddl) in cases {
        let rig = story.start(Postgres::builder()).await;
        rig.sql(ddl);
        rig.catch_up().await;
        assert_eq!(rig.handle().status().counters.rows_copied, 20);
    }
}

#[tokio::test]
async fn dead_rows_are_counted_whatever_the_servers_planner_settings() {
    let postgres = Postgres::builder()
        .setting("enable_bitmapscan", "off")
        .setting("parallel_setup_cost", "0")
        .setting("parallel_tuple_cost", "0")
        .setting("min_parallel_table_scan_size", "0")
        .setting("min_parallel_index_scan_size", "0")
        .setting("track_counts", "off");
    let story = own_filter();
    let mut rig = story.start(postgres).await;
    rig.stop().await;
    rig.sql(&story.script(WRITES));
    story.judge(&mut rig, async |rig| rig.lead()).await;
}
