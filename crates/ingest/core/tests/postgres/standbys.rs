//! What is published while a standby lacks commits, which a failover would take back.

use bucketsync_testkit::{Postgres, PostgresBuilder};

use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

const CANCEL_WAITS: &str = "SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name";

async fn start(postgres: PostgresBuilder) -> (Rig, Postgres) {
    let rig = Rig::on(postgres.start().unwrap(), &format!("{ITEMS} {}", insert_items(1, 1)));
    let standby = rig.postgres.standby_with(&[("cluster_name", "second")]).unwrap();
    rig.deploy(BY_LIST).await;
    (rig, standby)
}

fn served(rig: &Rig) -> usize {
    rig.disks.model.lock().published.served("by_list").count()
}

/// Returns once ingest has stored a change and holds it back, or has published it.
async fn assert_holds_back(rig: &Rig) {
    let is_waiting =
        || rig.handle().status().stopped_because.is_some_and(|why| why.contains("synchronous standby"));
    let is_stored = || rig.disks.model.lock().unpublished_ops() > 0;
    rig.until("the change", async || (served(rig) > 2 || is_waiting() && is_stored()).then_some(())).await;
    assert_eq!(served(rig), 2, "a commit that the standby lacks was published");
}

async fn assert_visible_commits_wait_for_the_standby(postgres: fn() -> PostgresBuilder) {
    for is_cancelled in [true, false] {
        let (mut rig, mut standby) = start(postgres()).await;
        rig.sql("ALTER SYSTEM SET synchronous_standby_names = 'second'; SELECT pg_reload_conf()");
        let is_synchronous = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'";
        rig.until("the standby", async || (rig.sql(is_synchronous) == "1").then_some(())).await;
        rig.sql(&insert_items(2, 2));
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;

        standby.stop().unwrap();
        let client = rig.postgres.client().await.unwrap();
        let mode = if is_cancelled { "on" } else { "local" };
        let write =
            format!("SET application_name = app; SET synchronous_commit = {mode}; {}", insert_items(3, 3));
        let write = tokio::spawn(async move { client.batch_execute(&write).await.unwrap() });
        let cancel = format!("{CANCEL_WAITS} = 'app'");
        rig.until("the commit", async || (write.is_finished() || rig.sql(&cancel) == "1").then_some(()))
            .await;
        write.await.unwrap();
        assert_holds_back(&rig).await;

        // Nor does our own commit count, if its wait is cancelled.
        let cancel = format!("{CANCEL_WAITS} = 'bucketsync barrier'");
        for _ in 0..3 {
            rig.until("our wait", async || (served(&rig) > 2 || rig.sql(&cancel) == "1").then_some(())).await;
        }
        rig.change_leader().await;
        assert_holds_back(&rig).await;
        standby.restart().unwrap();
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}

#[tokio::test]
async fn a_commit_that_postgres_shows_is_not_published_until_the_synchronous_standby_has_it() {
    assert_visible_commits_wait_for_the_standby(Postgres::builder).await;
}

#[tokio::test]
#[ignore = "needs Postgres 14 and 18"]
async fn postgres_14_and_18_also_wait_for_the_synchronous_standby() {
    assert_visible_commits_wait_for_the_standby(|| Postgres::builder().version(14)).await;
    assert_visible_commits_wait_for_the_standby(|| Postgres::builder().version(18)).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: a failover took back a published commit")]
async fn known_issue_a_failover_to_an_asynchronous_standby_takes_commits_back() {
    let (mut rig, mut standby) = start(Postgres::builder()).await;
    standby.stop().unwrap();
    rig.sql(&insert_items(2, 2));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    rig.postgres_mut().crash().unwrap();
    standby.restart().unwrap();
    standby.promote().unwrap();
    let primary = std::mem::replace(rig.postgres_mut(), standby);
    rig.postgres_mut().take_address_of(primary).unwrap();
    rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
    assert_eq!(served(&rig), 2, "known issue: a failover took back a published commit");
}
