//! What a lost or frozen node leaves in Postgres, which must end with no other node's help.

use bucketsync_postgres::*;
use bucketsync_testkit::{Proxy, wait_for};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::support::*;

/// One piece is far more than the sockets take.
const BIG: &str = "CREATE TABLE big (id int PRIMARY KEY, v text);
                   INSERT INTO big SELECT i, repeat('x', 100000) FROM generate_series(1, 1000) i";
const READER: &str = "application_name = 'bucketsync copy' AND wait_event = 'ClientWrite'";

async fn until_sessions(db: &Db, condition: &str, exist: bool) {
    let sql = format!("SELECT count(*) > 0 FROM pg_stat_activity WHERE {condition}");
    let client = db.postgres.client().await.unwrap();
    let is_met =
        async || (client.query_one(&sql, &[]).await.unwrap().get::<_, bool>(0) == exist).then_some(());
    wait_for(&format!("{sql} to be {exist}"), is_met).await.unwrap();
}

async fn through_proxy(db: &Db) -> (Proxy, ConnectOptions) {
    let proxy = Proxy::start(db.postgres.address()).await.unwrap();
    let options = ConnectOptions { port: proxy.address().port(), ..db.options.clone() };
    (proxy, options)
}

#[tokio::test]
async fn a_frozen_nodes_copy_gives_up_its_lock_and_its_snapshot() {
    let db = Db::start(BIG).await;
    let (table, (proxy, options)) = (db.table("big").await, through_proxy(&db).await);
    let copier = Copier::connect(&options, &db.source).await.unwrap();
    let snapshot = copier.snapshot(WhenAwaited::Renew).await.unwrap();
    let selection = Selection { table: &table, needed: &[true, true], extent: &RowScope::Whole };
    let _copy = snapshot.read(&selection, 1).await.unwrap();
    until_sessions(&db, READER, true).await;
    proxy.stall(true);
    until_sessions(&db, "application_name ^@ 'bucketsync' AND backend_xmin IS NOT NULL", false).await;
    db.sql("SET lock_timeout = '10s'; ALTER TABLE big ADD note text");
}

#[tokio::test]
async fn a_copy_that_was_only_held_back_goes_on_where_it_was() {
    let db = Db::start(BIG).await;
    let (table, snapshot) = (db.table("big").await, db.snapshot(1).await);
    let copy = snapshot.start(&table, &RowScope::Whole).await.unwrap();
    until_sessions(&db, READER, true).await;
    until_sessions(&db, "application_name = 'bucketsync copy'", false).await;
    let id = |row: &Tuple| show(row).split('|').next().unwrap().parse::<u32>().unwrap();
    assert!(rest(copy).await.unwrap().iter().map(id).eq(1..=1000));
}

#[tokio::test]
async fn a_frozen_leaders_claim_and_slot_pass_to_a_role_that_may_not_end_its_sessions() {
    let db = Db::start("CREATE ROLE next LOGIN REPLICATION").await;
    let (start, (proxy, options)) = (db.create_slot().await, through_proxy(&db).await);
    let claimant = |rank| Claimant { slot_prefix: "", incarnation: 1, rank, is_owner: true };
    let frozen = Source::connect(&options).await.unwrap();
    assert_eq!(frozen.claim(claimant(1)).await.unwrap(), Claim::Held);
    let replication = Replication::connect(&options, 1).await.unwrap();
    let _stream = replication.stream(&db.slot, PUBLICATION, start, StreamOptions::default()).await.unwrap();
    proxy.stall(true);

    until_sessions(&db, "application_name ~ '^bucketsync .*term'", false).await;
    let next = Source::connect(&ConnectOptions { user: "next".into(), ..db.options.clone() }).await.unwrap();
    assert_eq!(next.claim(claimant(2)).await.unwrap(), Claim::Held);
    assert_eq!(next.fence(&db.slot).await.unwrap(), Fence::Free);
}

#[tokio::test]
async fn a_node_that_freezes_before_it_streams_gives_up_its_wal_sender_and_a_quiet_stream_does_not() {
    let db = Db::start("").await;
    let (start, (proxy, options)) = (db.create_slot().await, through_proxy(&db).await);
    let live = Replication::connect(&db.options, 2).await.unwrap();
    let _stream = live.stream(&db.slot, PUBLICATION, start, StreamOptions::default()).await.unwrap();
    let candidate = Database::new(options.clone());
    bucketsync_postgres_api::Source::prepare(&candidate);
    let _logins = bucketsync_postgres_api::Source::connect(&candidate, 1).await.unwrap();
    until_sessions(&db, "application_name = 'bucketsync term 0' AND state = 'idle' AND query <> ''", true)
        .await;
    let _leader = Replication::connect(&options, 3).await.unwrap();
    proxy.stall(true);

    until_sessions(&db, "application_name ~ '^bucketsync term [03]$'", false).await;
    until_sessions(&db, "application_name = 'bucketsync term 2'", true).await;
}

#[tokio::test]
async fn a_live_node_keeps_its_claim_while_it_waits_for_something_else() {
    let db = Db::start("").await;
    let claimant = |slot_prefix, rank| Claimant { slot_prefix, incarnation: 1, rank, is_owner: true };
    let live = Source::connect(&db.options).await.unwrap();
    assert_eq!(live.claim(claimant("live_", 1)).await.unwrap(), Claim::Held);

    // A node that claims later and then freezes shows when Postgres would have ended the first.
    let (proxy, options) = through_proxy(&db).await;
    let frozen = Source::connect(&options).await.unwrap();
    assert_eq!(frozen.claim(claimant("frozen_", 2)).await.unwrap(), Claim::Held);
    proxy.stall(true);
    until_sessions(&db, "application_name ~ '^bucketsync cluster .* term 2$'", false).await;

    live.blockers().await.expect("the claim's connection is still open");
    drop(live);
    until_sessions(&db, "application_name ^@ 'bucketsync cluster'", false).await;
}

#[tokio::test]
async fn a_node_that_freezes_before_its_first_query_gives_up_its_wal_sender() {
    let (db, relay) = (Db::start("").await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let options = ConnectOptions { port: relay.local_addr().unwrap().port(), ..db.options.clone() };
    tokio::spawn(async move { while Replication::connect(&options, 1).await.is_err() {} });
    let (mut asked, mut answered) = ([0; 4096], [0; 4096]);
    let _frozen = 'login: loop {
        let mut node = relay.accept().await.unwrap().0;
        let mut server = TcpStream::connect(db.postgres.address()).await.unwrap();
        loop {
            tokio::select! {
                length = node.read(&mut asked) => match length {
                    Ok(1..) if asked[0] == b'Q' => break 'login server,
                    Ok(length @ 1..) => _ = server.write_all(&asked[..length]).await,
                    _ => break,
                },
                Ok(length @ 1..) = server.read(&mut answered) => drop(node.write_all(&answered[..length]).await),
            }
        }
    };
    until_sessions(&db, "application_name = 'bucketsync term 0' AND query = ''", true).await;
    until_sessions(&db, "application_name = 'bucketsync term 0'", false).await;
}
