//! `verify` finds each wrong link, group and row of totals. A test plants one by putting values of the row index back as they were
//! before a commit.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_ingest::{DifferenceKind, Request, VerifyReport};
use bucketsync_row_index::{Changes, Key, TableId, Value};
use itertools::Itertools;

use crate::support::Rig;
use crate::support::tablet::streams;

const SCHEMA: &str = "
    CREATE TABLE channels (id int PRIMARY KEY, owner text);
    CREATE TABLE posts (id uuid PRIMARY KEY, nth int, channel int, price numeric);
    INSERT INTO channels VALUES (1, 'ada'), (2, 'bo'), (3, 'cy');
    INSERT INTO posts SELECT md5(n::text)::uuid, n, n % 2 + 1, n / 4.0 FROM generate_series(1, 20) n;
    INSERT INTO posts VALUES (md5('last')::uuid, 21, 3, 1)";
const MINE: &str = "channel IN (SELECT id FROM channels WHERE owner = auth.user_id())";

fn totals() -> String {
    let totals = "count(*) AS posts, sum(price) AS price, max(nth) AS last";
    format!("SELECT channel AS id, {totals} FROM posts AS totals WHERE {MINE} GROUP BY channel")
}

fn ranked() -> String {
    "SELECT id, nth FROM posts QUALIFY row_number() OVER (PARTITION BY channel ORDER BY nth DESC) <= 2".into()
}

fn joined() -> String {
    format!("SELECT id, nth FROM posts WHERE {MINE}")
}

fn is_totals(key: Key) -> bool {
    TableId::TOTALS.records().contains(&key.noted_record())
        && key >= *Key::RECORDS.start()
        && key < *Key::LINKS.start()
}

/// What an ingest derives from its rows' records.
fn is_derived(key: Key) -> bool {
    key >= *Key::LINKS.start() || is_totals(key)
}

/// Commits `change`, and then undoes what it did to the values that are `lost`. `is_large` has the table go by sums.
async fn plant(query: &str, change: &str, is_large: bool, lost: impl Fn(Key) -> bool) -> Rig {
    let mut rig = Rig::start(SCHEMA, &streams(&[query])).await;
    if is_large {
        rig.sql(
            "INSERT INTO posts SELECT md5(n::text)::uuid, -n, NULL, 0 FROM generate_series(100, 30000) n",
        );
        rig.options.copy_memory.records_bytes = 1;
    }
    let values = async |rig: &Rig| -> BTreeMap<Key, Value> {
        rig.catch_up().await;
        rig.disks.index.range(*Key::RECORDS.start()..=*Key::ALL.end()).try_collect().unwrap()
    };
    let before = values(&rig).await;
    rig.sql(change);
    let after = values(&rig).await;
    assert_eq!(rig.verify(false).await.rows_differing, 0);

    rig.stop().await;
    let (keys, mut changes) = (BTreeSet::from_iter(before.keys().chain(after.keys())), Changes::default());
    let undone = keys.into_iter().filter(|&&it| lost(it) && before.get(&it) != after.get(&it)).collect_vec();
    assert!(!undone.is_empty(), "{change} changes nothing of that kind");
    undone.into_iter().for_each(|key| changes.put(*key, before.get(key).map_or(&[], |it| it)));
    rig.disks.plant(changes);
    rig.disks.index.flush().unwrap();
    rig.lead();
    rig.catch_up().await;
    rig
}

/// Returns the report, after checking that a rebuild of what it names leaves nothing to find.
async fn condemned(rig: &Rig, change: &str) -> VerifyReport {
    let report = rig.verify(false).await;
    assert!(report.rows_differing > 0 && !report.unsound.is_empty(), "{change}: {report:#?}");
    rig.insist(Request::Rebuild { prefixes: report.unsound.clone() }).await;
    rig.catch_up().await;
    rig.status_until("the old buckets to be cleared away", |it| it.leftovers.is_none()).await;
    let left = rig.verify(false).await;
    assert_eq!((left.rows_differing, left.unsound), (0, BTreeSet::new()), "{change}");
    report
}

#[tokio::test(flavor = "multi_thread")]
async fn totals_that_are_in_another_users_bucket_are_named() {
    for is_large in [false, true] {
        let change = "UPDATE channels SET owner = 'eve' WHERE id = 1";
        let report = condemned(&plant(&totals(), change, is_large, is_totals).await, change).await;
        let found = report
            .differences
            .iter()
            .map(|it| (it.kind, &*it.object_type, &*it.object_id, it.bucket.rsplit_once('[').unwrap().1));
        assert_eq!(
            found.collect_vec(),
            [
                (DifferenceKind::Extra, "totals", "1", r#""ada"]"#),
                (DifferenceKind::Missing, "totals", "1", r#""eve"]"#)
            ]
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_of_totals_that_is_stale_missing_or_left_over_is_named() {
    for (change, kind) in [
        ("UPDATE posts SET price = 9 WHERE nth = 1", DifferenceKind::Stale),
        (
            "INSERT INTO channels VALUES (4, 'di'); INSERT INTO posts VALUES (md5('new')::uuid, 22, 4, 1)",
            DifferenceKind::Missing,
        ),
        ("DELETE FROM posts WHERE channel = 3", DifferenceKind::Extra),
    ] {
        let report = condemned(&plant(&totals(), change, false, is_totals).await, change).await;
        assert_eq!(report.differences.iter().map(|it| it.kind).collect_vec(), [kind], "{change}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn totals_are_added_up_again() {
    for (change, is_large) in [
        ("UPDATE posts SET price = price + 0.001 WHERE nth = 1", false),
        ("UPDATE posts SET price = price + 0.001 WHERE nth = 1", true),
        ("UPDATE posts SET price = price + 3 - 2 * channel WHERE nth < 3", false),
        ("UPDATE posts SET price = 'NaN' WHERE nth = 1", false),
        ("DELETE FROM posts WHERE nth = 1", false),
        ("DELETE FROM posts WHERE channel = 3", false),
        ("UPDATE posts SET nth = 0 WHERE nth = 20", false),
        ("UPDATE posts SET channel = 9 WHERE nth = 20", false),
    ] {
        let rig = plant(&totals(), change, is_large, is_derived).await;
        condemned(&rig, change).await;
        let shown = rig.shown_column("totals", "posts").await;
        let counts = "SELECT count(*) FROM posts WHERE channel < 9 GROUP BY channel ORDER BY channel";
        assert_eq!(shown.iter().map(|(_, count)| count).join("\n"), rig.sql(counts));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ranking_that_still_has_a_deleted_row_is_found() {
    let change = "DELETE FROM posts WHERE nth = 1";
    condemned(&plant(&ranked(), change, false, is_derived).await, change).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_follow_a_parent_which_has_changed_or_gone_are_found() {
    for change in ["UPDATE channels SET owner = 'eve' WHERE id = 1", "DELETE FROM channels WHERE id = 1"] {
        // Only the channel's own record stays right.
        let is_lost = |key: Key| {
            is_derived(key) || key.integer().is_none() && key.table() != TableId::WRITE_CHECKPOINTS
        };
        let report = plant(&joined(), change, false, is_lost).await.verify(false).await;
        assert_eq!((report.rows_differing, report.unsound.len()), (1, 1), "{change}: {report:#?}");
        let is_link = |key| Key::LINKS.contains(&key);
        condemned(&plant(&joined(), change, false, is_link).await, change).await;
    }
}
