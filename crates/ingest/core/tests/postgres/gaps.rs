//! A row that cannot be sent keeps its rank. Where its part in a group is unknown, that group's readers wait.

use itertools::Itertools;

use crate::support::Rig;
use crate::support::tablet::streams;

const POSTS: &str = "
    CREATE TABLE channels (id int PRIMARY KEY, owner text);
    CREATE TABLE posts (id int PRIMARY KEY, channel int, at int, body text);
    INSERT INTO channels VALUES (1, 'ann'), (2, 'bob');
    INSERT INTO posts VALUES (1, 1, 1, '{}'), (2, 1, 2, '{}'), (3, 2, 1, '{}');";
const ONE: &str = "channel = subscription.parameter('c')";
const MINE: &str = "channel IN (SELECT id FROM channels WHERE owner = auth.user_id())";

fn totals(filter: &str) -> String {
    let columns = "channel AS id, count(*) AS posts, max(hex(body)) AS last";
    streams(&[&format!("SELECT {columns} FROM posts AS totals WHERE {filter} GROUP BY channel")])
}

/// The parameters of the buckets that have rows and are held, at a checkpoint that has every commit.
async fn held(rig: &Rig) -> Vec<String> {
    rig.write_checkpoint("anybody", None).await;
    let published = &rig.disks.model.lock().published;
    let prefix = published.prefix("s0").unwrap();
    let is_held = |parameters: &&str| published.holds.covers(&format!("{prefix}{parameters}"));
    published.served("s0").map(|it| it.0).filter(is_held).map(String::from).dedup().collect()
}

#[tokio::test]
async fn a_row_that_cannot_be_sent_keeps_its_rank() {
    for (columns, body) in [("*", "repeat('x', 16 << 20)"), ("id, body ->> 'a' AS a", "'no json'")] {
        let query = format!("SELECT DISTINCT ON (channel) {columns} FROM posts ORDER BY channel, at DESC");
        let rig = Rig::start(POSTS, &streams(&[&query])).await;
        rig.sql(&format!("INSERT INTO posts VALUES (4, 1, 3, {body}), (5, 2, 0, {body})"));
        assert_eq!(rig.shown("posts").await.into_keys().join(" "), "3");
        rig.has_problem("row (4) of public.posts is left out").await;
        assert_eq!(rig.verify(false).await.differences, []);
        rig.sql("DELETE FROM posts WHERE id = 4; UPDATE posts SET body = '{}', at = 9 WHERE id = 5");
        assert_eq!(rig.shown("posts").await.into_keys().join(" "), "2 5");
    }
}

#[tokio::test]
async fn a_row_that_cannot_be_counted_holds_only_its_bucket_under_any_leader() {
    let mut rig = Rig::start_unsealed(POSTS, &totals(ONE)).await;
    rig.at_every_checkpoint(|published| {
        assert!(published.served("s0").all(|(_, row)| row["id"] == 1 || row["posts"] == 1));
    });
    rig.sql("INSERT INTO posts VALUES (4, 1, 3, repeat('x', 4000))");
    assert_eq!(held(&rig).await, ["[1]"]);
    rig.has_problem("cannot be told, since row (4) of public.posts is left out").await;
    rig.change_leader().await;
    assert_eq!(held(&rig).await, ["[1]"]);
    rig.sql("UPDATE posts SET channel = 2 WHERE id = 4");
    assert_eq!(held(&rig).await, ["[2]"]);
    rig.sql("UPDATE posts SET channel = 1, body = 'short' WHERE id = 4");
    assert_eq!(rig.shown_column("totals", "posts").await, [("1".into(), 3.into()), ("2".into(), 1.into())]);
}

#[tokio::test]
async fn the_hold_follows_a_join_and_covers_a_condition_that_fails() {
    let rig = Rig::start_unsealed(POSTS, &totals(&format!("{MINE} AND body ->> 'hidden' IS NULL"))).await;
    rig.sql("INSERT INTO posts VALUES (4, 1, 3, 'no json')");
    assert_eq!(held(&rig).await, [r#"["ann"]"#]);
    rig.sql("UPDATE channels SET owner = 'cat' WHERE id = 1");
    assert_eq!(held(&rig).await, [r#"["cat"]"#]);
    rig.sql("DELETE FROM posts WHERE id = 4");
    assert_eq!(held(&rig).await, [""; 0]);
}

#[tokio::test]
async fn rows_that_found_the_list_of_gaps_full_hold_their_buckets_until_they_are_mended() {
    let rig = Rig::start_unsealed(POSTS, &totals(ONE)).await;
    rig.sql("INSERT INTO posts SELECT n, 1, 0, repeat('x', 4000) FROM generate_series(10, 200) n");
    rig.sql("INSERT INTO posts VALUES (4, 2, 3, repeat('x', 4000))");
    assert_eq!(held(&rig).await, ["[1]", "[2]"]);
    rig.sql("DELETE FROM posts WHERE id >= 10");
    rig.until("the recount", async || (held(&rig).await == ["[2]"]).then_some(())).await;
    rig.sql("DELETE FROM posts WHERE id = 4");
    assert_eq!(held(&rig).await, [""; 0]);
}

#[tokio::test]
async fn a_replaced_config_takes_none_of_a_rows_groups() {
    let notices = |limit| {
        streams(&[&format!(
            "SELECT id FROM notices WHERE auth.user_id() IN readers ORDER BY id DESC LIMIT {limit}"
        )])
    };
    let insert =
        |id| format!("INSERT INTO notices SELECT {id}, array_agg('u' || n) FROM generate_series(1, 600) n");
    let schema = format!("CREATE TABLE notices (id int PRIMARY KEY, readers text[]); {}", insert(1));
    let mut rig = Rig::new(&schema);
    rig.options.standby_time = std::time::Duration::from_secs(3600);
    rig.change_leader().await;
    rig.deploy(&notices(50)).await;
    rig.at_every_checkpoint(|published| assert_eq!(published.served("s0").count() % 600, 0));
    rig.deploy(&notices(60)).await;
    rig.sql(&insert(2));
    rig.catch_up().await;
    assert_eq!(rig.disks.model.lock().published.served("s0").count(), 1200);
}
