//! Rows that enter and leave with no write, while leaders, tables and clocks change.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use bucketsync_ingest::{Host, System};
use bucketsync_row_index::Key;

use crate::support::Rig;

const POSTS: &str =
    "CREATE TABLE posts (id int PRIMARY KEY, body text, since timestamptz, until timestamptz);";
const CURRENT: &str = "SELECT id, body FROM posts WHERE now() BETWEEN since AND until";

fn config() -> String {
    format!("bucket_definitions: {{all: {{data: ['{CURRENT}']}}}}")
}

fn truth() -> String {
    format!("SELECT '[]'::jsonb, to_jsonb(r) FROM ({CURRENT}) r")
}

/// A machine whose clock is wrong by these seconds.
#[derive(Default)]
struct Skewed(AtomicI64);

impl Host for Skewed {
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        System.spawn_blocking(work);
    }

    fn unix_time(&self) -> Duration {
        Duration::from_secs_f64(System.unix_time().as_secs_f64() + self.0.load(Relaxed) as f64)
    }

    fn rng(&self) -> rand::rngs::StdRng {
        System.rng()
    }
}

/// `now()` stands still until the skew is taken away, though the source's clock is past the time at which the odd rows
/// leave and the even ones enter.
async fn before_an_edge(rows: u32) -> (Rig, Arc<Skewed>) {
    let (mut rig, clock) = (Rig::start(POSTS, &config()).await, Arc::new(Skewed::default()));
    rig.host = clock.clone();
    rig.change_leader().await;
    rig.catch_up().await;
    clock.0.store(-3600, Relaxed);
    rig.status_until("the hold", |it| it.held_because.as_ref().is_some_and(|why| why.contains("clocks")))
        .await;
    rig.sql(&format!(
        "INSERT INTO posts SELECT n, repeat(md5(n::text), 8), now() - n % 2 * interval '1 day',
           now() + (1 - n % 2) * interval '1 day' FROM generate_series(1, {rows}) n"
    ));
    rig.write_checkpoint("tablet", None).await;
    let model = rig.disks.model.lock();
    let ids = Vec::from_iter(model.published.served("all").map(|(_, row)| row["id"].as_u64().unwrap()));
    assert!(
        ids.len() == rows as usize / 2 && ids.iter().all(|id| id % 2 == 1),
        "the source's clock alone moved rows"
    );
    drop(model);
    (rig, clock)
}

#[tokio::test]
async fn many_rows_cross_one_edge_in_one_checkpoint_whoever_leads() {
    let (mut rig, clock) = before_an_edge(40_000).await;
    rig.at_every_checkpoint_held_or_not(|published| {
        let odd = published.served("all").filter(|(_, row)| row["id"].as_u64().unwrap() % 2 == 1).count();
        assert!([0, 20_000].contains(&odd) && published.served("all").count() == 20_000, "{odd} odd rows");
    });
    let before = rig.ops();
    rig.depose_when(move |model| model.ops > before + 10_000);
    clock.0.store(0, Relaxed);
    rig.deposed().await;
    assert!(rig.ops() < before + 40_000);
    rig.lead();
    rig.assert_serves("all", &truth()).await;
    assert!(rig.ops() < before + 40_010, "rows were sent twice");
}

#[tokio::test]
async fn rows_that_leave_one_after_another_do_so_in_order() {
    let rig = Rig::start(POSTS, &config()).await;
    rig.at_every_checkpoint(|published| {
        let ids = Vec::from_iter(published.served("all").map(|(_, row)| row["id"].as_u64().unwrap()));
        assert_eq!(ids.iter().min().unwrap_or(&9000) + ids.len() as u64, 9000);
    });
    rig.sql(
        "INSERT INTO posts SELECT n, '', now(), now() + interval '1 s' + n / 3 * interval '1 ms'
         FROM generate_series(0, 8999) n ORDER BY md5(n::text)",
    );
    while rig.sql("SELECT max(until) >= now() FROM posts") == "t" {
        rig.catch_up().await;
    }
    rig.assert_serves("all", &truth()).await;
}

#[tokio::test]
async fn a_row_that_waits_for_its_time_follows_writes_and_migrations() {
    let (rig, clock) = before_an_edge(8).await;
    rig.sql(
        "DELETE FROM posts WHERE id = 2; UPDATE posts SET body = 'edited' WHERE id = 4;
         ALTER TABLE posts ALTER body TYPE text USING upper(body); UPDATE posts SET since = 'infinity' WHERE id = 6",
    );
    rig.write_checkpoint("tablet", None).await;
    clock.0.store(0, Relaxed);
    rig.comes_to_serve("all", &truth()).await;
}

#[tokio::test]
async fn a_row_that_can_only_leave_has_no_draft_and_leaves_although_its_query_has_lapsed() {
    let (rig, clock) = before_an_edge(8).await;
    let drafts = || {
        let records = rig.disks.index.range(Key::RECORDS).map(|it| it.unwrap().0);
        records.filter(|key| !rig.disks.index.get(key.drafts()).unwrap().is_empty()).count()
    };
    rig.until("drafts of only the rows that are yet to enter", async || (drafts() == 4).then_some(())).await;
    rig.sql(
        "ALTER TABLE posts ADD gone timestamptz; ALTER TABLE posts ALTER gone TYPE timestamptz USING until;
             ALTER TABLE posts DROP until; UPDATE posts SET body = 'edited' WHERE id < 5",
    );
    rig.write_checkpoint("tablet", None).await;
    clock.0.store(0, Relaxed);
    let has_left = || {
        rig.disks.model.lock().published.served("all").all(|(_, row)| row["id"].as_u64().unwrap() % 2 == 0)
    };
    rig.until("the odd rows to leave", async || has_left().then_some(())).await;
    rig.sql("ALTER TABLE posts RENAME gone TO until");
    rig.comes_to_serve("all", &truth()).await;
    rig.until("the drafts to go", async || (drafts() == 0).then_some(())).await;
}

#[tokio::test]
async fn a_leader_whose_clock_is_ahead_publishes_nothing_early() {
    let (rig, clock) = before_an_edge(2).await;
    rig.sql("INSERT INTO posts VALUES (9, 'embargoed', now() + interval '1 hour', 'infinity')");
    rig.at_every_checkpoint_held_or_not(|it| assert!(it.served("all").all(|(_, row)| row["id"] != 9)));
    clock.0.store(7200, Relaxed);
    rig.write_checkpoint("tablet", None).await;
    clock.0.store(0, Relaxed);
    rig.assert_serves("all", &truth()).await;
}

/// Otherwise `SET until = now()` would revoke nothing until the leader's clock had got there.
#[tokio::test]
async fn readers_of_a_timed_grant_wait_while_the_sources_clock_leads() {
    let config = "bucket_definitions: {granted: {parameters: SELECT id FROM posts WHERE until > now(), \
                  data: [SELECT * FROM posts WHERE id = bucket.id]}}";
    let (mut rig, clock) = (Rig::start(POSTS, config).await, Arc::new(Skewed::default()));
    rig.host = clock.clone();
    rig.change_leader().await;
    for lead in [3600, 55] {
        clock.0.store(-lead, Relaxed);
        rig.status_until("the hold", |it| it.held_because.as_ref().is_some_and(|why| why.contains("clocks")))
            .await;
        clock.0.store(0, Relaxed);
        rig.status_until("its end", |it| it.held_because.is_none()).await;
    }
}

#[tokio::test]
async fn the_first_commit_after_a_jump_is_held() {
    let (mut rig, clock) = (Rig::start(POSTS, &config()).await, Arc::new(Skewed::default()));
    rig.host = clock.clone();
    rig.change_leader().await;
    rig.catch_up().await;
    rig.at_every_checkpoint(|published| assert_eq!(published.served("all").count(), 0));
    // A lone commit would be published together with a marker.
    for id in 0..40 {
        clock.0.store(if id < 20 { 0 } else { -3600 }, Relaxed);
        rig.sql(&format!("INSERT INTO posts VALUES ({id}, 'expired', '-infinity', now() - interval '1 us')"));
    }
    rig.status_until("the hold", |it| it.held_because.as_ref().is_some_and(|why| why.contains("clocks")))
        .await;
    clock.0.store(0, Relaxed);
    rig.assert_serves("all", &truth()).await;
}

#[tokio::test]
async fn a_lead_of_a_few_seconds_serves_no_row_that_has_ended() {
    let (mut rig, clock) = (Rig::start(POSTS, &config()).await, Arc::new(Skewed::default()));
    rig.host = clock.clone();
    rig.change_leader().await;
    rig.catch_up().await;
    rig.at_every_checkpoint(|published| assert_eq!(published.served("all").count(), 0));
    for lead in [3, 5, 7] {
        clock.0.store(-lead, Relaxed);
        rig.sql(&format!("INSERT INTO posts VALUES ({lead}, 'ended', '-infinity', now() - interval '1 us')"));
        rig.write_checkpoint("tablet", None).await;
    }
    clock.0.store(0, Relaxed);
    rig.assert_serves("all", &truth()).await;
}

#[tokio::test]
async fn nodes_are_not_sent_back_to_a_source_that_lags_far() {
    let (mut rig, clock) = (Rig::start(POSTS, &config()).await, Arc::new(Skewed(3600.into())));
    rig.host = clock.clone();
    let ours = clock.unix_time().as_micros() as i64;
    rig.change_leader().await;
    rig.status_until("bounds that hold both clocks", |status| {
        status.source_time.is_some_and(|it| (it.earliest..=it.latest).contains(&ours))
    })
    .await;
}
