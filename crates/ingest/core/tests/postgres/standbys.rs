//! What is published while a standby lacks commits, which a failover would take back.

use std::time::{Duration, Instant};

use bucketsync_postgres::Severity;
use bucketsync_testkit::{Postgres, PostgresBuilder};

use crate::lost_commits::await_request_to_adopt;
use crate::support::{BY_LIST, Disks, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

const CANCEL_WAITS: &str = "SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name";
const STANDBY_STATE: &str = "SELECT state FROM pg_stat_replication WHERE application_name = 'second'";

async fn start(postgres: PostgresBuilder) -> (Rig, Postgres) {
    let rig = Rig::on(postgres.start().unwrap(), &format!("{ITEMS} {}", insert_items(1, 1)));
    let standby = rig.postgres.standby_with(&[("cluster_name", "second")]).unwrap();
    rig.deploy(BY_LIST).await;
    (rig, standby)
}

async fn until_sql(rig: &Rig, query: &str, wanted: &str) {
    rig.until(query, async || (rig.sql(query) == wanted).then_some(())).await;
}

/// Returns once the real standby is the one that commits wait for.
async fn await_standbys(rig: &Rig, names: &str) {
    // The checkpointer is what tells commits to wait.
    rig.sql(&format!("ALTER SYSTEM SET synchronous_standby_names = '{names}'; SELECT pg_reload_conf()"));
    until_sql(rig, "SHOW synchronous_standby_names; CHECKPOINT", names).await;
    let state =
        "SELECT sync_state IN ('sync', 'quorum') FROM pg_stat_replication WHERE application_name = 'second'";
    until_sql(rig, state, "t").await;
}

fn next_transaction(rig: &Rig) -> u64 {
    rig.sql("SELECT pg_snapshot_xmax(pg_current_snapshot())").parse().unwrap()
}

fn served(rig: &Rig) -> usize {
    rig.disks.model.lock().published.served("by_list").count()
}

/// Returns once ingest holds a change back, or has published it.
async fn assert_holds_back(rig: &Rig) {
    let is_waiting = || {
        rig.handle().status().reading.stopped_because.is_some_and(|why| why.contains("synchronous standby"))
    };
    rig.until("the change", async || (served(rig) > 2 || is_waiting()).then_some(())).await;
    assert_eq!(served(rig), 2, "a commit that the standby lacks was published");
}

async fn assert_visible_commits_wait_for_the_standby(postgres: fn() -> PostgresBuilder) {
    for is_cancelled in [true, false] {
        let (mut rig, mut standby) = start(postgres()).await;
        await_standbys(&rig, "second").await;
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
    for postgres in [|| Postgres::builder().version(14), || Postgres::builder().version(18)] {
        assert_visible_commits_wait_for_the_standby(postgres).await;
    }
}

/// `names` needs one more real standby than there will be.
async fn assert_we_stand_in_for_no_standby(postgres: PostgresBuilder, names: &str) {
    let (rig, mut standby) = start(postgres).await;
    await_standbys(&rig, "second").await;
    rig.catch_up().await;
    match names {
        "*" => standby.stop().unwrap(),
        _ => await_standbys(&rig, names).await,
    }
    // Postgres streams nothing of the first, so our position can pass it.
    let writes = [
        ("on", "CREATE ROLE unpublished".into()),
        ("on", insert_items(2, 2)),
        ("remote_write", insert_items(3, 3)),
        ("remote_apply", insert_items(4, 4)),
    ];
    let waiting =
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'app'";
    let mut commits = Vec::new();
    for (level, write) in writes {
        let client = rig.postgres.client().await.unwrap();
        let write = format!("SET application_name = app; SET synchronous_commit = {level}; {write}");
        commits.push(tokio::spawn(async move { client.batch_execute(&write).await.unwrap() }));
        let has_arrived =
            || commits.iter().any(|it| it.is_finished()) || rig.sql(waiting) == commits.len().to_string();
        rig.until("the commit", async || has_arrived().then_some(())).await;
    }
    // As Patroni's strict mode does when the last standby has gone.
    rig.sql(&format!("ALTER SYSTEM SET synchronous_standby_names = '{names}'; SELECT pg_reload_conf()"));
    let later = rig.sql("SELECT now() + '2 s'");
    let has_replied =
        format!("SELECT reply_time > '{later}' FROM pg_stat_replication WHERE application_name <> 'second'");
    until_sql(&rig, &has_replied, "t").await;
    assert_eq!(rig.sql(waiting), "4", "commits returned without their standby");
    assert_eq!(served(&rig), 1);
    let findings = bucketsync_ingest::validate(&*rig.as_source(), None).await.unwrap();
    assert!(findings.iter().any(|it| it.problem.contains("that it needs are connected")), "{findings:?}");

    standby.restart().unwrap();
    await_standbys(&rig, "*").await;
    for commit in commits {
        commit.await.unwrap();
    }
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn beside_a_wildcard_commits_wait_for_a_real_standby() {
    assert_we_stand_in_for_no_standby(Postgres::builder(), "*").await;
}

#[tokio::test]
async fn a_commit_that_alone_asks_to_wait_is_not_released_by_a_later_wildcard() {
    const WAITING: &str =
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'app'";
    let (rig, mut standby) = start(Postgres::builder().setting("synchronous_commit", "local")).await;
    await_standbys(&rig, "second").await;
    standby.stop().unwrap();
    // The slot moves on without the standby, since no commit waits.
    rig.catch_up().await;
    let end = rig.sql("SELECT pg_current_wal_lsn()");
    until_sql(&rig, &format!("SELECT confirmed_flush_lsn > '{end}' FROM pg_replication_slots"), "t").await;

    let client = rig.postgres.client().await.unwrap();
    let write = "SET application_name = app; SET synchronous_commit = on; CREATE ROLE unpublished";
    let commit = tokio::spawn(async move { client.batch_execute(write).await.unwrap() });
    until_sql(&rig, WAITING, "1").await;
    let await_replies = async || {
        let later = rig.sql("SELECT now() + '3 s'");
        until_sql(&rig, &format!("SELECT reply_time > '{later}' FROM pg_stat_replication"), "t").await;
    };
    let end = rig.sql("SELECT pg_current_wal_lsn()");
    await_replies().await;
    assert_eq!(rig.sql(&format!("SELECT flush_lsn < '{end}' FROM pg_stat_replication")), "t");
    rig.sql("ALTER SYSTEM SET synchronous_standby_names = '*'; SELECT pg_reload_conf()");
    await_replies().await;
    assert_eq!(rig.sql(WAITING), "1", "the commit returned without its standby");
    standby.restart().unwrap();
    commit.await.unwrap();
}

#[tokio::test]
async fn we_do_not_make_up_the_number_of_standbys() {
    for names in ["FIRST 2 (*)", "ANY 2 (*)"] {
        assert_we_stand_in_for_no_standby(Postgres::builder(), names).await;
    }
}

#[tokio::test]
#[ignore = "needs Postgres 14 and 18"]
async fn postgres_14_and_18_do_not_take_us_for_a_standby_either() {
    for version in [14, 18] {
        assert_we_stand_in_for_no_standby(Postgres::builder().version(version), "*").await;
    }
}

#[tokio::test]
async fn beside_a_wildcard_the_slot_moves_and_commits_do_not_wait_for_us() {
    let check = async |level| {
        let (rig, mut standby) = start(Postgres::builder().setting("synchronous_commit", level)).await;
        // Of two senders, Postgres prefers the one that came first.
        standby.restart().unwrap();
        await_standbys(&rig, "*").await;
        rig.catch_up().await;
        let end = rig.sql("SELECT pg_current_wal_lsn()");
        until_sql(&rig, &format!("SELECT confirmed_flush_lsn > '{end}' FROM pg_replication_slots"), "t")
            .await;
        rig.stall_when(|_| true);
        rig.sql(&format!("SET synchronous_commit = on; {}", insert_items(2, 2)));
        rig.unstall();
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    };
    tokio::join!(check("on"), check("local"));
}

#[tokio::test]
async fn a_warning_of_wraparound_is_not_taken_for_a_cancelled_wait() {
    let mut postgres = Postgres::start().unwrap();
    postgres.sql("SELECT pg_create_logical_replication_slot('forgotten', 'pgoutput')").unwrap();
    postgres.skip_to_transaction((1 << 31) - (20 << 20)).unwrap();
    let rig = Rig::on(postgres, ITEMS);
    let _standby = rig.postgres.standby_with(&[("cluster_name", "second")]).unwrap();
    await_standbys(&rig, "second").await;
    rig.deploy(BY_LIST).await;
    rig.sql(&insert_items(1, 1));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert!(rig.postgres.log().contains("must be vacuumed within"));
}

#[tokio::test]
async fn no_barrier_calls_for_another_even_from_a_second_cluster() {
    for options in ["", "WITH (publish_via_partition_root)"] {
        let rig = Rig::new(&format!("{ITEMS} CREATE PUBLICATION powersync FOR TABLE items {options}"));
        let _standby = rig.postgres.standby_with(&[("cluster_name", "second")]).unwrap();
        rig.deploy(BY_LIST).await;
        let mut other = rig.beside(Disks::holding(&[]));
        other.source.slot_prefix = "other_".into();
        other.lead();
        other.deploy(BY_LIST).await;
        await_standbys(&rig, "second").await;
        tokio::join!(rig.catch_up(), other.catch_up());
        let (began, first) = (Instant::now(), next_transaction(&rig));
        tokio::time::sleep(Duration::from_secs(3)).await;
        let rate = (next_transaction(&rig) - first) as f64 / began.elapsed().as_secs_f64();
        // Each cluster has a heartbeat a second, and a barrier for either's.
        assert!(rate < 12.0, "the idle database has {rate} commits a second");
    }
}

#[tokio::test]
async fn a_new_leader_ends_the_barrier_that_the_last_one_left_waiting() {
    let (mut rig, mut standby) = start(Postgres::builder()).await;
    await_standbys(&rig, "second").await;
    let is_fit = async |rig: &Rig| {
        let findings = bucketsync_ingest::validate(&*rig.as_source(), None).await.unwrap();
        findings.iter().all(|it| it.severity != Severity::Error)
    };
    assert!(is_fit(&rig).await);
    rig.stop().await;
    standby.stop().unwrap();
    // A node that is killed cannot cancel its barrier, as one that is stopped does. The second is another cluster's.
    let mut sessions = Vec::new();
    for prefix in ["", "other_"] {
        let client = rig.postgres.client().await.unwrap();
        client.batch_execute("SET application_name = 'bucketsync barrier'").await.unwrap();
        let sql = format!("/* slot prefix {prefix} */ SELECT pg_logical_emit_message(true, 'left', '')");
        sessions.push(tokio::spawn(async move { client.batch_execute(&sql).await }));
    }
    let left = "SELECT query ~ 'other_' FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ 'left' ORDER BY 1";
    until_sql(&rig, left, "f\nt").await;
    rig.lead();
    until_sql(&rig, left, "t").await;
    assert!(!is_fit(&rig).await, "validation missed the absent standby");
}

#[tokio::test]
async fn checkpoints_go_on_once_commits_are_told_not_to_wait() {
    for names in ["second", "*"] {
        let (rig, mut standby) = start(Postgres::builder()).await;
        await_standbys(&rig, names).await;
        standby.stop().unwrap();
        rig.stopped_because("synchronous standby").await;
        rig.sql("ALTER SYSTEM SET synchronous_commit = local; SELECT pg_reload_conf()");
        rig.sql(&format!("SET synchronous_commit = local; {}", insert_items(2, 2)));
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}

async fn fail_over(rig: &mut Rig, standby: Postgres) {
    replace_primary(rig, standby);
    rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
}

fn replace_primary(rig: &mut Rig, mut standby: Postgres) {
    rig.postgres_mut().crash().unwrap();
    standby.restart().unwrap();
    standby.promote().unwrap();
    let primary = std::mem::replace(rig.postgres_mut(), standby);
    rig.postgres_mut().take_address_of(primary).unwrap();
}

/// Goes on with no more rights than `setup` adds to the least that will do.
async fn use_plain_role(rig: &mut Rig, setup: &str) {
    rig.stop().await;
    rig.sql(&format!(
        "CREATE ROLE plain LOGIN REPLICATION BYPASSRLS; GRANT SELECT ON items TO plain; {setup}"
    ));
    rig.source.connection.user = "plain".into();
    rig.lead();
    rig.catch_up().await;
}

#[tokio::test]
async fn a_crash_beside_an_asynchronous_standby_takes_nothing_back() {
    for has_slot in [false, true] {
        let (mut rig, mut standby) = start(Postgres::builder()).await;
        if has_slot {
            rig.sql("SELECT pg_create_physical_replication_slot('second')");
            standby.sql("ALTER SYSTEM SET primary_slot_name = second; SELECT pg_reload_conf()").unwrap();
            until_sql(
                &rig,
                "SELECT restart_lsn IS NOT NULL FROM pg_replication_slots WHERE slot_name = 'second'",
                "t",
            )
            .await;
        }
        until_sql(&rig, STANDBY_STATE, "streaming").await;
        use_plain_role(&mut rig, if has_slot { "" } else { "GRANT pg_read_all_stats TO plain" }).await;
        // The link fails a moment before the primary does.
        standby.crash().unwrap();
        rig.sql(&insert_items(2, 2));
        let is_waiting = || {
            rig.handle()
                .status()
                .reading
                .stopped_because
                .is_some_and(|why| why.contains("a standby lacks it"))
        };
        rig.until("the change", async || (served(&rig) > 1 || is_waiting()).then_some(())).await;
        assert_eq!(served(&rig), 1, "a commit that the standby lacks was published");
        fail_over(&mut rig, standby).await;
    }
}

#[tokio::test]
async fn a_standby_that_keeps_up_is_waited_for_beside_a_synchronous_one() {
    for names in ["near, second", "ANY 1 (near, second)", "near"] {
        let (mut rig, mut standby) = start(Postgres::builder()).await;
        let _near = rig.postgres.standby_with(&[("cluster_name", "near")]).unwrap();
        until_sql(&rig, STANDBY_STATE, "streaming").await;
        rig.sql(&format!("ALTER SYSTEM SET synchronous_standby_names = '{names}'; SELECT pg_reload_conf()"));
        let state = "SELECT sync_state IN ('sync', 'quorum') FROM pg_stat_replication WHERE application_name = 'near'";
        until_sql(&rig, state, "t").await;
        rig.sql(&insert_items(2, 2));
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        standby.crash().unwrap();
        rig.sql(&insert_items(3, 3));
        assert_holds_back(&rig).await;
        fail_over(&mut rig, standby).await;
    }
}

#[tokio::test]
async fn a_new_leader_waits_a_while_for_an_asynchronous_standby_that_has_just_gone() {
    let (mut rig, mut standby) = start(Postgres::builder()).await;
    until_sql(&rig, STANDBY_STATE, "streaming").await;
    rig.sql(&insert_items(2, 2));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    rig.stop().await;
    standby.crash().unwrap();
    rig.sql(&insert_items(3, 3));
    rig.lead();
    assert_holds_back(&rig).await;
    rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn an_asynchronous_standby_that_hangs_or_is_gone_does_not_stop_checkpoints() {
    let check = async |fault: fn(&mut Postgres)| {
        let (rig, mut standby) = start(Postgres::builder()).await;
        until_sql(&rig, STANDBY_STATE, "streaming").await;
        rig.catch_up().await;
        fault(&mut standby);
        rig.sql(&insert_items(2, 2));
        rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
    };
    tokio::join!(check(|it| it.freeze().unwrap()), check(|it| it.stop().unwrap()));
}

#[tokio::test]
async fn validation_asks_for_the_grant_that_shows_a_standby_with_no_slot() {
    let (mut rig, _standby) = start(Postgres::builder()).await;
    until_sql(&rig, STANDBY_STATE, "streaming").await;
    use_plain_role(&mut rig, "").await;
    let findings = bucketsync_ingest::validate(&*rig.as_source(), None).await.unwrap();
    assert!(findings.iter().any(|it| it.problem.contains("how far standby second has got")), "{findings:?}");
    rig.sql(&insert_items(2, 2));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn the_synchronous_standby_is_waited_for_whatever_is_set_for_our_role() {
    let (mut rig, mut standby) = start(Postgres::builder()).await;
    use_plain_role(&mut rig, "ALTER ROLE plain SET synchronous_commit = local").await;
    await_standbys(&rig, "second").await;
    rig.sql(&insert_items(2, 2));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    standby.stop().unwrap();
    rig.sql(&format!("SET synchronous_commit = local; {}", insert_items(3, 3)));
    assert_holds_back(&rig).await;
}

#[tokio::test]
async fn a_failover_to_a_standby_that_was_away_takes_no_commit_back_unasked() {
    let (mut rig, mut standby) = start(Postgres::builder()).await;
    standby.stop().unwrap();
    rig.sql(&insert_items(2, 2));
    rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
    replace_primary(&mut rig, standby);
    await_request_to_adopt(&rig).await;
    assert_eq!(served(&rig), 2);
}

#[tokio::test]
async fn status_gives_no_other_cause_while_a_commit_waits_for_the_standby() {
    let (rig, mut standby) = start(Postgres::builder()).await;
    await_standbys(&rig, "second").await;
    rig.status_until("a heartbeat", |status| status.staleness_ms.is_some()).await;
    standby.stop().unwrap();
    let (client, insert) = (rig.postgres.client().await.unwrap(), insert_items(2, 2));
    let late = async || {
        let status = rig.handle().status();
        (status.stopped_because.is_some() && status.staleness_ms > Some(5000)).then_some(status)
    };
    tokio::select! {
        _ = client.batch_execute(&insert) => panic!("the commit did not wait"),
        status = rig.until("checkpoints to be late", late) => assert_eq!(status.late_because, None),
    }
}
