use bucketsync_postgres::*;
use bucketsync_testkit::{Postgres, wait_for};

use crate::support::*;

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY)";
const SLOTS: &str = "SELECT slot_name FROM pg_replication_slots ORDER BY 1";

fn claimant(rank: u64) -> Claimant<'static> {
    Claimant { slot_prefix: "", incarnation: 1, rank, is_owner: false }
}

#[tokio::test]
async fn only_the_holder_of_the_claim_fences_the_holder_of_the_slot() {
    let db = Db::start(TABLE).await;
    let start = db.create_slot().await;
    let holder = Replication::connect(&db.options, 9).await.unwrap();
    let mut stream = holder.stream(&db.slot, PUBLICATION, start, StreamOptions::default()).await.unwrap();
    db.drain(&mut stream).await;
    assert!(matches!(db.source.fence(&db.slot).await.unwrap(), Fence::Held { .. }));
    db.drain(&mut stream).await;
    assert_eq!(db.source.claim(claimant(1)).await.unwrap(), Claim::Held);
    assert_eq!(db.source.fence(&db.slot).await.unwrap(), Fence::Free);
    db.try_stream(start).await.unwrap();
    assert!(failure(stream).await.is_transient());
}

#[tokio::test]
async fn a_holder_whose_socket_is_full_is_fenced_too() {
    let db = Db::start(TABLE).await;
    let _unread = db.try_stream(db.create_slot().await).await.unwrap();
    let fill = "SELECT pg_logical_emit_message(true, 'x', repeat('x', 100000)) FROM generate_series(1, 200);
        SELECT pg_sleep(0.2)";
    let is_blocked = async || {
        db.sql(fill);
        (db.sql("SELECT count(*) FROM pg_stat_activity WHERE wait_event ~* 'WalSenderWrite'") == "1")
            .then_some(())
    };
    wait_for("the socket to fill", is_blocked).await.unwrap();
    assert_eq!(db.source.claim(claimant(1)).await.unwrap(), Claim::Held);
    assert_eq!(db.source.fence(&db.slot).await.unwrap(), Fence::Free);
}

#[tokio::test]
async fn teardown_takes_our_slots_and_no_others() {
    let db = Db::start(TABLE).await;
    db.sql("SELECT pg_create_logical_replication_slot('test_1_abcd', 'pgoutput')");
    let neighbour = SlotName::new("test_", 8).unwrap();
    for slot in [&neighbour, &db.slot] {
        db.sql(&format!("SELECT pg_create_physical_replication_slot('{slot}_e1')"));
    }
    let mut stream = db.try_stream(db.create_slot().await).await.unwrap();
    db.drain(&mut stream).await;
    assert_eq!(db.source.slots("test_").await.unwrap(), [db.slot.clone(), neighbour.clone()]);

    db.source.teardown(&db.slot).await.unwrap();
    assert_eq!(db.sql(SLOTS), format!("test_1_abcd\n{neighbour}_e1"));
    assert!(matches!(db.try_stream(Lsn(1)).await, Err(Error::Gap { .. })));
    assert!(SlotName::new("x'; --", 1).is_err() && SlotName::new(&"x".repeat(25), 1).is_err());
}

#[tokio::test]
async fn creation_names_its_blockers_and_leaves_nothing_when_given_up() {
    let db = Db::start(TABLE).await;
    let open = db.postgres.client().await.unwrap();
    open.batch_execute("SET application_name = 'nightly'; BEGIN; INSERT INTO t VALUES (1)").await.unwrap();
    let (mut replication, slot) = (db.replication().await, db.slot.clone());
    let creating = tokio::spawn(async move { replication.create_slot(&slot).await.map(drop) });
    let status = wait_for("the slot", async || db.source.slot(&db.slot).await.unwrap()).await.unwrap();
    assert_eq!(status.confirmed_flush, None);
    let blockers = db.source.blockers().await.unwrap();
    assert!(
        blockers[0].description.contains("nightly") && blockers[0].open_seconds.is_some(),
        "{blockers:?}"
    );

    creating.abort();
    wait_for("the slot to go", async || db.sql(SLOTS).is_empty().then_some(())).await.unwrap();
}

#[tokio::test]
async fn a_slot_that_outgrows_its_limit_is_lost() {
    let db = Db::build(Postgres::builder().setting("max_slot_wal_keep_size", "16MB"), TABLE).await;
    let start = db.create_slot().await;
    let status = db.source.slot(&db.slot).await.unwrap().unwrap();
    assert!(!status.lost && status.safe_wal_bytes > Some(0) && status.current >= start, "{status:?}");
    db.sql(&"SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal(); CHECKPOINT;".repeat(4));
    assert!(db.source.slot(&db.slot).await.unwrap().unwrap().lost);
    assert!(matches!(db.try_stream(start).await, Err(Error::Gap { .. })));
}

#[tokio::test]
async fn continuity_ends_where_a_promoted_standby_branched() {
    let db = Db::start(TABLE).await;
    let now = || db.sql("SELECT pg_current_wal_flush_lsn()").parse::<Lsn>().unwrap();
    let (wal_id, shared) = (db.replication().await.wal_id(), now());
    let standby = db.postgres.standby().unwrap();
    standby.promote().unwrap();
    db.sql("INSERT INTO t VALUES (1)");
    // The promoted server's WAL grows past what it lost, so only its history can tell.
    standby.sql("INSERT INTO t SELECT generate_series(1, 10000)").unwrap();

    let mut promoted = Replication::connect(&options_for(&standby), 1).await.unwrap();
    assert_eq!(promoted.continuity(wal_id, shared).await.unwrap(), Continuity::Proven);
    assert_ne!(promoted.continuity(wal_id, now()).await.unwrap(), Continuity::Proven);

    let mut old = db.replication().await;
    assert_eq!(old.continuity(wal_id, now()).await.unwrap(), Continuity::Proven);
    let stranger = WalId { system_id: 1, ..wal_id };
    for (wal_id, position) in [(wal_id, Lsn(u64::MAX)), (promoted.wal_id(), shared), (stranger, shared)] {
        assert_ne!(old.continuity(wal_id, position).await.unwrap(), Continuity::Proven);
    }
}

#[tokio::test]
async fn the_claim_passes_to_a_later_connection_and_to_an_earlier_one_only_from_a_silent_holder() {
    let db = Db::start("").await;
    let later = Source::connect(&db.options).await.unwrap();
    assert_eq!(db.source.claim(claimant(1)).await.unwrap(), Claim::Held);
    assert_eq!(later.claim(claimant(2)).await.unwrap(), Claim::Held);
    assert!(db.source.blockers().await.is_err(), "the first holder's connection has been ended");

    let earlier = Source::connect(&db.options).await.unwrap();
    tokio::select! {
        claim = earlier.claim(claimant(1)) => assert_eq!(claim.unwrap(), Claim::Busy),
        () = async { while later.blockers().await.is_ok() {} } => panic!("a live holder was ended"),
    }
    // A node that leads twice in one term counts its connections from zero again.
    let is_held = async || (earlier.claim(claimant(1)).await.unwrap() == Claim::Held).then_some(());
    bucketsync_testkit::wait_for("the silent holder to be ended", is_held).await.unwrap();
}

#[tokio::test]
async fn only_the_owner_takes_the_claim_from_a_live_holder_of_another_incarnation() {
    let db = Db::start("").await;
    assert_eq!(db.source.claim(claimant(9)).await.unwrap(), Claim::Held);
    let (other, stranger) =
        (Source::connect(&db.options).await.unwrap(), Claimant { incarnation: 2, ..claimant(1) });
    tokio::select! {
        claim = other.claim(stranger) => assert!(matches!(claim.unwrap(), Claim::Taken(_))),
        () = async { while db.source.blockers().await.is_ok() {} } => panic!("a live holder was ended"),
    }
    assert_eq!(other.claim(Claimant { is_owner: true, ..stranger }).await.unwrap(), Claim::Held);
    assert!(db.source.blockers().await.is_err());
}

#[tokio::test]
async fn the_restart_point_follows_the_acknowledgements_if_the_role_may_log_running_transactions() {
    let db = Db::start(&format!("{TABLE}; CREATE ROLE plain LOGIN REPLICATION PASSWORD 'x'")).await;
    let options =
        ConnectOptions { user: "plain".into(), password: Some("x".to_owned().into()), ..db.options.clone() };
    let plain = Source::connect(&options).await.unwrap();
    assert!(!plain.log_running_transactions().await.unwrap());
    if db.major_version() < 16 {
        return assert!(!db.source.log_running_transactions().await.unwrap());
    }
    // Otherwise Postgres would move it by itself.
    db.sql("ALTER SYSTEM SET bgwriter_delay = '10s'; SELECT pg_reload_conf()");
    db.sql("GRANT EXECUTE ON FUNCTION pg_log_standby_snapshot TO plain");
    let mut stream = db.try_stream(db.create_slot().await).await.unwrap();
    for round in 0..5 {
        let before = db.sql(&format!("INSERT INTO t VALUES ({round}); SELECT pg_current_wal_lsn()"));
        let deadline = std::time::Instant::now() + std::time::Duration::from_secs(9);
        while db.sql(&format!("SELECT restart_lsn >= '{before}' FROM pg_replication_slots")) != "t" {
            assert!(std::time::Instant::now() < deadline && plain.log_running_transactions().await.unwrap());
            db.drain(&mut stream).await;
            stream.acknowledger().acknowledge(db.source.slot(&db.slot).await.unwrap().unwrap().current);
        }
    }
}

#[tokio::test]
async fn without_that_right_a_passing_slot_moves_it_but_never_the_last_free_one_or_twice_beside_an_open_write()
 {
    let db = Db::start(&format!("{TABLE}; CREATE ROLE plain LOGIN REPLICATION PASSWORD 'x'")).await;
    let options =
        ConnectOptions { user: "plain".into(), password: Some("x".to_owned().into()), ..db.options.clone() };
    let (plain, mut point) = (Source::connect(&options).await.unwrap(), RestartPoint::default());
    let mut stream = db.try_stream(db.create_slot().await).await.unwrap();
    let mut write_far = async || {
        db.sql(
            "SELECT pg_logical_emit_message(true, 'other', repeat('x', 1 << 20)) FROM generate_series(1, 20)",
        );
        let end = db.sql("SELECT pg_current_wal_flush_lsn()");
        db.drain(&mut stream).await;
        stream.acknowledger().acknowledge(db.source.slot(&db.slot).await.unwrap().unwrap().current);
        let is_confirmed =
            format!("SELECT bool_or(confirmed_flush_lsn >= '{end}') FROM pg_replication_slots");
        wait_for("the acknowledgement", async || (db.sql(&is_confirmed) == "t").then_some(())).await.unwrap();
    };
    let mut advance = async || point.advance(&plain, &options, &db.slot).await;

    // A single burst is not worth a slot. Postgres may also move the point by itself, and then none is needed.
    write_far().await;
    assert!(!advance().await.unwrap() && !advance().await.unwrap());
    while !advance().await.unwrap() {
        write_far().await;
    }
    let created_at = db.sql("SELECT pg_current_wal_insert_lsn()");
    write_far().await;
    let is_close = format!("SELECT restart_lsn > '{created_at}'::pg_lsn - 100000 FROM pg_replication_slots");
    assert_eq!((db.sql(&is_close), db.sql(SLOTS)), ("t".into(), db.slot.to_string()));

    let open = db.postgres.client().await.unwrap();
    open.batch_execute("BEGIN; INSERT INTO t VALUES (1)").await.unwrap();
    let mut attempts = 0;
    for _ in 0..8 {
        write_far().await;
        attempts += u32::from(!matches!(advance().await, Ok(false)));
    }
    assert_eq!((attempts, db.sql(SLOTS)), (1, db.slot.to_string()));

    open.batch_execute("ROLLBACK; BEGIN; INSERT INTO t VALUES (2)").await.unwrap();
    db.sql(
        "SELECT pg_create_physical_replication_slot('other' || n)
         FROM generate_series(3, current_setting('max_replication_slots')::int) n",
    );
    for _ in 0..4 {
        write_far().await;
        assert!(!advance().await.unwrap());
    }
}
