//! A primary that runs on after its standby has been promoted, with our connections to it still open.

use bucketsync_ingest::{Refusal, Request};
use bucketsync_model::WriteRequest;
use bucketsync_testkit::{Postgres, Proxy};

use crate::identity::start;
use crate::leaving::{FENCE, list};
use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

/// Returns once the standby is one that commits wait for.
async fn add_standby(rig: &Rig) -> Postgres {
    let standby = rig.postgres.standby().unwrap();
    let streams =
        "SELECT state FROM pg_stat_replication WHERE application_name !~ '^(bucketsync|pg_basebackup)'";
    rig.until("the standby", async || (rig.sql(streams) == "streaming").then_some(())).await;
    rig.catch_up().await;
    standby
}

async fn behind_proxy(rig: &mut Rig) -> Proxy {
    let proxy = Proxy::start(rig.postgres.address()).await.unwrap();
    rig.source.connection.port = proxy.address().port();
    rig.change_leader().await;
    rig.catch_up().await;
    proxy
}

/// Promotes the standby, and has the app write there. Returns the old primary, which runs on.
fn switch_to(rig: &mut Rig, mut standby: Postgres) -> Postgres {
    standby.promote().unwrap();
    std::mem::swap(rig.postgres_mut(), &mut standby);
    rig.sql(&format!("DELETE FROM items WHERE id = 1; {}", insert_items(11, 11)));
    standby
}

fn write_checkpoint() -> Request {
    Request::WriteCheckpoint {
        user_id: "user".into(),
        client_id: "client".into(),
        request: WriteRequest::Assign,
    }
}

async fn assert_refuses_writes(rig: &Rig, words: &str) {
    let reply = rig.ask(write_checkpoint()).await;
    assert!(matches!(&reply, Err(Refusal::Unavailable(why)) if why.contains(words)), "{reply:?}");
    assert!(rig.handle().status().warnings.iter().any(|it| it.contains(words)));
}

async fn await_warning(rig: &Rig, words: &str) {
    let has_warning = || rig.handle().status().warnings.iter().any(|it| it.contains(words));
    rig.until(words, async || has_warning().then_some(())).await;
}

#[tokio::test]
async fn a_write_checkpoint_waits_for_the_server_that_the_address_has_moved_to() {
    let mut rig = start().await;
    let proxy = behind_proxy(&mut rig).await;
    let standby = add_standby(&rig).await;
    let _old = switch_to(&mut rig, standby);
    proxy.retarget(rig.postgres.address());
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_write_checkpoint_waits_for_a_listed_standby_that_has_been_promoted() {
    let mut rig = start().await;
    let (primary, standby) = (rig.postgres.address(), add_standby(&rig).await);
    list(&mut rig, primary, standby.address());
    rig.change_leader().await;
    rig.catch_up().await;
    let old = switch_to(&mut rig, standby);
    old.sql(&insert_items(12, 12)).unwrap();
    rig.until("the new primary's row", async || serves_item(&rig, 11).then_some(())).await;
    // The app may have written to either.
    assert_refuses_writes(&rig, "takes writes too").await;
    assert!(rig.handle().status().contested_because.is_some());
    old.sql(FENCE).unwrap();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn an_old_primary_is_left_although_nobody_asks_for_a_write_checkpoint() {
    let mut rig = start().await;
    let proxy = behind_proxy(&mut rig).await;
    let standby = add_standby(&rig).await;
    let _old = switch_to(&mut rig, standby);
    proxy.retarget(rig.postgres.address());
    rig.until("the new primary's row", async || serves_item(&rig, 11).then_some(())).await;
}

#[tokio::test]
async fn a_listed_host_that_hangs_stops_write_checkpoints_and_one_that_is_stopped_does_not() {
    let mut rig = start().await;
    let (primary, standby) = (rig.postgres.address(), add_standby(&rig).await);
    let link = Proxy::start(standby.address()).await.unwrap();
    list(&mut rig, primary, link.address());
    rig.change_leader().await;
    rig.catch_up().await;
    link.stall(true);
    standby.promote().unwrap();
    for _ in 0..3 {
        assert_refuses_writes(&rig, "does not answer, and may have been promoted").await;
    }
    drop((standby, link));
    rig.insist(write_checkpoint()).await;
}

#[tokio::test]
async fn a_former_primary_that_hangs_stops_no_write_checkpoint_until_it_has_been_a_standby() {
    let mut rig = start().await;
    let (link, standby) = (Proxy::start(rig.postgres.address()).await.unwrap(), add_standby(&rig).await);
    list(&mut rig, link.address(), standby.address());
    rig.change_leader().await;
    rig.catch_up().await;
    let record = "SELECT lo_get(oid) FROM pg_largeobject_metadata";
    rig.until("the standby", async || (standby.sql(record).unwrap() == rig.sql(record)).then_some(())).await;
    rig.stop().await;
    link.stall(true);
    let _old = switch_to(&mut rig, standby);
    rig.lead();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    // Each would otherwise wait 2 s for the silent host.
    let began = std::time::Instant::now();
    for _ in 0..15 {
        rig.ask(write_checkpoint()).await.unwrap();
    }
    assert!(began.elapsed().as_secs() < 30);

    let rejoined = rig.postgres.standby().unwrap();
    link.retarget(rejoined.address());
    link.cut();
    link.stall(false);
    let has_former =
        "SELECT encode(lo_get(oid), 'escape') ~ '^[^\\n]*\"former\":..127' FROM pg_largeobject_metadata";
    rig.until("the record to forget it", async || (rig.sql(has_former) == "f").then_some(())).await;
    link.stall(true);
    assert_refuses_writes(&rig, "does not answer").await;
}

#[tokio::test]
async fn no_setting_of_our_own_role_hides_a_fence_or_passes_for_one() {
    let all_roles = "ALTER ROLE ALL SET default_transaction_read_only = on";
    for (own, fence) in [("on", FENCE), ("off", FENCE), ("off", all_roles), ("DEFAULT", all_roles)] {
        let mut rig = Rig::new(&format!(
            "{ITEMS} CREATE ROLE sync LOGIN REPLICATION; GRANT SELECT ON items TO sync;
             ALTER ROLE sync SET default_transaction_read_only = {own}"
        ));
        rig.source.connection.user = "sync".into();
        rig.change_leader().await;
        rig.deploy(BY_LIST).await;
        rig.catch_up().await;
        rig.postgres.sql(fence).unwrap();
        let is_fenced = || rig.postgres.sql("SHOW default_transaction_read_only").unwrap() == "on";
        rig.until("the fence", async || is_fenced().then_some(())).await;
        assert_refuses_writes(&rig, "has `default_transaction_read_only` on").await;
    }
}

#[tokio::test]
async fn rows_flow_and_write_checkpoints_are_refused_while_postgres_is_read_only_or_refuses_logins() {
    let mut rig =
        Rig::new(&format!("{ITEMS} CREATE ROLE sync LOGIN REPLICATION; GRANT SELECT ON items TO sync"));
    rig.source.connection.user = "sync".into();
    rig.change_leader().await;
    rig.deploy(BY_LIST).await;
    rig.catch_up().await;
    let read_only = "ALTER DATABASE postgres SET default_transaction_read_only";
    let faults = [
        (format!("{read_only} = on"), format!("{read_only} = off"), "default_transaction_read_only"),
        ("ALTER ROLE sync NOLOGIN".into(), "ALTER ROLE sync LOGIN".into(), "it takes a new connection"),
    ];
    let app = rig.postgres.client().await.unwrap();
    for (id, (fault, repair, words)) in (1..).zip(faults) {
        app.batch_execute(&format!("{fault}; {}", insert_items(id, id))).await.unwrap();
        assert_refuses_writes(&rig, words).await;
        let served = || rig.disks.model.lock().published.served("by_list").count();
        rig.until("the row", async || (served() == id as usize).then_some(())).await;
        app.batch_execute(&repair).await.unwrap();
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        assert!(!rig.handle().status().warnings.iter().any(|it| it.contains(words)));
    }
}

#[tokio::test]
async fn write_checkpoints_go_on_while_the_app_has_every_connection() {
    let schema = format!("{ITEMS} CREATE ROLE sync LOGIN REPLICATION; GRANT SELECT ON items TO sync");
    let mut rig = Rig::on(Postgres::builder().setting("max_connections", "30").start().unwrap(), &schema);
    rig.source.connection.user = "sync".into();
    rig.change_leader().await;
    rig.deploy(BY_LIST).await;
    rig.catch_up().await;
    // These take the superusers' reserve too, so the role gets none for those that it closes.
    let mut pool = Vec::new();
    for _ in 0..3 {
        while let Ok(client) = rig.postgres.client().await {
            pool.push(client);
        }
        rig.ask(write_checkpoint()).await.unwrap();
    }
}

/// The leader reads the primary as the role `sync`, and lists this standby too.
async fn with_listed_standby() -> (Rig, Postgres) {
    let schema = format!("{ITEMS} CREATE ROLE sync LOGIN REPLICATION; GRANT SELECT ON items TO sync");
    let mut rig = Rig::on(Postgres::builder().setting("max_connections", "30").start().unwrap(), &schema);
    let (primary, standby) = (rig.postgres.address(), rig.postgres.standby().unwrap());
    list(&mut rig, primary, standby.address());
    rig.source.connection.user = "sync".into();
    rig.change_leader().await;
    rig.deploy(BY_LIST).await;
    rig.catch_up().await;
    (rig, standby)
}

#[tokio::test]
async fn a_promoted_standby_is_noticed_although_the_app_has_every_connection() {
    let (rig, standby) = with_listed_standby().await;
    let mut pool = Vec::new();
    // A check may hold the last place for a moment.
    for _ in 0..3 {
        while let Ok(client) = standby.client().await {
            pool.push(client);
        }
        rig.ask(write_checkpoint()).await.unwrap();
    }
    pool[0].batch_execute("SELECT pg_promote()").await.unwrap();
    assert_refuses_writes(&rig, "is a primary too").await;
}

#[tokio::test]
async fn no_write_is_confirmed_while_a_listed_host_refuses_the_login() {
    let (mut rig, standby) = with_listed_standby().await;
    let operator = standby.client().await.unwrap();
    let rules = |first: &str| {
        let file = "current_setting('hba_file')";
        let lines = format!("VALUES ('{first}'), ('host all all 127.0.0.1/32 trust')");
        format!(
            "DO $$ BEGIN EXECUTE format($c$COPY ({lines}) TO %L$c$, {file}); END $$; SELECT pg_reload_conf()"
        )
    };
    operator.batch_execute(&rules("host all sync 127.0.0.1/32 reject")).await.unwrap();
    rig.until("a refusal", async || rig.ask(write_checkpoint()).await.err()).await;
    // A new leader makes the checks of `validate`.
    rig.change_leader().await;
    await_warning(&rig, "so write checkpoints and cold starts wait").await;
    let old = switch_to(&mut rig, standby);
    assert_refuses_writes(&rig, "may have been promoted").await;
    old.sql(FENCE).unwrap();
    operator.batch_execute(&rules("# Everyone may log in.")).await.unwrap();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn status_names_a_listed_old_primary_that_runs_on() {
    let (mut rig, standby) = with_listed_standby().await;
    let old = switch_to(&mut rig, standby);
    rig.until("the new primary's row", async || serves_item(&rig, 11).then_some(())).await;
    await_warning(&rig, &format!("{} and {} are both primaries", old.address(), rig.postgres.address()))
        .await;
    // The comparison needs a write checkpoint.
    old.sql(crate::leaving::FENCE).unwrap();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_a_promotion_that_the_leader_cannot_see_lets_a_write_checkpoint_pass_its_write() {
    let mut rig = start().await;
    let standby = add_standby(&rig).await;
    let _old = switch_to(&mut rig, standby);
    let is_confirmed = rig.ask(write_checkpoint()).await.is_ok();
    assert!(!is_confirmed || serves_item(&rig, 11), "known issue: the write is confirmed and not served");
}

fn serves_item(rig: &Rig, id: u32) -> bool {
    rig.disks.model.lock().published.served("by_list").any(|(_, row)| row["id"] == id)
}

#[tokio::test]
async fn requests_that_wait_together_share_one_connection() {
    let rig = Rig::on(Postgres::builder().setting("log_connections", "on").start().unwrap(), ITEMS);
    rig.deploy(BY_LIST).await;
    rig.catch_up().await;
    let checks = || rig.postgres.log().matches("application_name=bucketsync check").count();
    let (before, began) = (checks(), std::time::Instant::now());
    let rig = &rig;
    let write = |user: u32| async move {
        for _ in 0..5 {
            let (user_id, client_id) = (user.to_string(), user.to_string());
            rig.insist(Request::WriteCheckpoint { user_id, client_id, request: WriteRequest::Assign }).await;
        }
    };
    futures::future::join_all((0..100).map(write)).await;
    let (made, allowed) = (checks() - before, began.elapsed().as_millis() as usize / 50 + 2);
    assert!((5..=allowed).contains(&made), "{made} checks, where {allowed} were allowed");
}

/// Starts on empty disks beside a read-only server, and asks for the renewal that a returning tablet needs.
async fn renews_on_empty_disks_beside_a_read_only_server() -> bool {
    let mut rig = Rig::new(ITEMS);
    rig.active(rig.offer(BY_LIST, None).await.version).await;
    rig.catch_up().await;
    rig.stop().await;
    rig.sql(FENCE);
    (rig.disks, rig.incarnation) = (crate::support::Disks::holding(&[]), rig.incarnation + 1);
    rig.lead();
    rig.offer(BY_LIST, None).await;
    rig.status_until("the config to be active", |it| it.config_version > 0).await;
    await_warning(&rig, "default_transaction_read_only").await;
    // This waits until the cold start has caught up.
    rig.verify(false).await;
    let request = WriteRequest::Renew(Default::default());
    let renewal = Request::WriteCheckpoint { user_id: "user".into(), client_id: "client".into(), request };
    rig.ask(renewal).await.is_ok()
}

#[tokio::test]
async fn a_tablet_that_returns_after_lost_disks_needs_no_confirmed_primary() {
    assert!(renews_on_empty_disks_beside_a_read_only_server().await);
}

/// The server may be an old primary, and the lost disks may have answered a request whose write only the new one has.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_empty_disks_beside_an_old_primary_renew_a_number() {
    assert!(!renews_on_empty_disks_beside_a_read_only_server().await, "known issue: it was renewed");
}
