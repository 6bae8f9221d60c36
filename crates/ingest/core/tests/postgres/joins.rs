//! Children that follow their parents, through changes of leader, repairs and deploys.

use bucketsync_ingest::Request;
use bucketsync_row_index::Key;

use crate::support::{BY_LIST, Rig};

const TABLES: &str = "
    CREATE TABLE lists (id text PRIMARY KEY, owner text);
    CREATE TABLE items (id int PRIMARY KEY, list text, body text);
    CREATE TABLE shares (item int PRIMARY KEY, who text);
    INSERT INTO lists VALUES ('a', 'ada'), ('b', 'bo');
    INSERT INTO shares SELECT generate_series(1, 200), 'cy';
    CREATE PUBLICATION powersync FOR TABLE lists, items, shares;";
const BY_OWNER: &str = "
config: {edition: 3}
streams:
  owned: {query: SELECT * FROM items WHERE list IN (SELECT id FROM lists WHERE owner = auth.user_id())}
  shared: {query: SELECT * FROM items WHERE id IN (SELECT item FROM shares WHERE who = auth.user_id())}
";
const ITEMS_BY_OWNER: &str =
    "SELECT jsonb_build_array(owner), to_jsonb(i) FROM items i JOIN lists ON lists.id = list";

/// A third of the items have no parent.
fn tables(items: u32) -> String {
    format!(
        "{TABLES} INSERT INTO items SELECT n, chr(97 + n % 3), repeat('x', 900) FROM generate_series(1, {items}) n"
    )
}

#[tokio::test]
async fn a_new_leader_finishes_moving_a_large_family_and_no_checkpoint_shows_a_part_of_it() {
    let mut rig = Rig::start(&tables(15_000), BY_OWNER).await;
    rig.at_every_checkpoint(|published| {
        let moved = published.served("owned").filter(|(parameters, _)| *parameters == r#"["eve"]"#).count();
        assert!([0, 5000].contains(&moved), "{moved} rows have moved");
    });
    let before = rig.ops();
    rig.depose_when(|model| model.unpublished_ops() > 1000);
    rig.sql("UPDATE lists SET owner = 'eve' WHERE id = 'a'");
    rig.deposed().await;
    assert!((1000..10_000).contains(&(rig.ops() - before)));
    rig.lead();
    rig.assert_serves("owned", ITEMS_BY_OWNER).await;
    assert_eq!(rig.ops() - before, 10_001);

    rig.sql("BEGIN; DELETE FROM lists WHERE id = 'b'; INSERT INTO lists VALUES ('b', 'bo'); COMMIT");
    rig.catch_up().await;
    assert_eq!(rig.ops() - before, 10_003);
}

#[tokio::test]
async fn verify_repairs_a_parent_and_a_child_that_is_in_no_bucket() {
    let rig = Rig::start(&tables(300), BY_OWNER).await;
    // Postgres does not stream the changes of a table that its catalog calls unlogged.
    let persistence =
        |kind| format!("UPDATE pg_class SET relpersistence = '{kind}' WHERE relname IN ('items', 'lists');");
    let unseen = "UPDATE lists SET owner = 'eve' WHERE id = 'a'; UPDATE items SET body = 'unseen' WHERE id = 2; DELETE FROM items WHERE id = 5;";
    rig.sql(&format!("BEGIN; {} {unseen} {} COMMIT", persistence('u'), persistence('p')));
    let report = rig.verify(true).await;
    assert_eq!((report.rows_differing, report.repaired), (3, true));
    rig.sql("INSERT INTO lists VALUES ('c', 'cy')");
    rig.assert_serves("owned", ITEMS_BY_OWNER).await;
}

#[tokio::test]
async fn children_follow_their_parents_after_a_rebuild_and_leave_nothing_once_retired() {
    let rig = Rig::start(&tables(300), BY_LIST).await;
    rig.deploy(BY_OWNER).await;
    let link = || rig.disks.model.lock().published.prefix("owned.lists").unwrap().to_owned();
    let damaged = link();
    rig.insist(Request::Rebuild { prefixes: [damaged.clone()].into() }).await;
    rig.until("the rebuild", async || (link() != damaged).then_some(())).await;
    rig.sql("UPDATE lists SET owner = owner || '2'");
    rig.assert_serves("owned", ITEMS_BY_OWNER).await;

    let entries = || rig.disks.index.range(Key::RECORDS.start().drafts()..=*Key::ALL.end()).count();
    assert!(entries() > 1000);
    rig.deploy(BY_LIST).await;
    rig.until("the drafts and links to go", async || (entries() == 0).then_some(())).await;
}
