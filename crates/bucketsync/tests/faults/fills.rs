//! Read replicas that serve while their copy of the store is still arriving.

use bucketsync_testkit::Postgres;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;

/// 50 MB of noise that no tablet reads, and that a slowed copy needs 100 s for.
const COLD_ROWS: &str = "CREATE TABLE cold AS SELECT g AS id, g % 64 AS shelf,
        (SELECT string_agg(encode(sha512((g * 100 + n)::text::bytea), 'base64'), '') FROM generate_series(1, 80) n) AS noise
    FROM generate_series(1, 10000) g; ALTER TABLE cold ADD PRIMARY KEY (id); CREATE PUBLICATION powersync FOR TABLE cold";
const COLD_DEFINITION: &str = "bucket_definitions:
  cold:
    parameters: SELECT shelf FROM cold WHERE id IN request.parameters() -> 'cold'
    data: [SELECT * FROM cold WHERE shelf = bucket.shelf]
";

/// The replicas are empty and down, and copies are slow.
async fn start(replicas: usize) -> Rig {
    let postgres = Postgres::start().unwrap();
    postgres.sql(COLD_ROWS).unwrap();
    let rig = Setup { replicas, beside: Some((postgres, COLD_DEFINITION.into())), ..setup() }
        .start()
        .await
        .unwrap();
    rig.cluster.nodes()[3..].iter().for_each(|replica| replica.wipe().unwrap());
    rig.slow_copies().unwrap();
    rig
}

/// Waits until the replica's own tablet has a new commit, and returns the node that the replica is still filling from.
async fn serves_while_filling<'a>(rig: &'a Rig, replica: &Node) -> &'a Node {
    replica.wait_ready().await.unwrap();
    rig.recorder.wait_until_resident_has(replica.index(), rig.recorder.committed() + 20).await.unwrap();
    assert!(replica.metric("bucketsync_fill_remaining_bytes").await.unwrap() > 0.0, "{}", replica.log());
    let status = replica.status().await.unwrap();
    let is_source = |node: &&Node| status["cluster"]["fill"]["source"] == node.peer_address().to_string();
    rig.cluster.nodes().iter().find(is_source).unwrap()
}

async fn copies(replica: &Node) -> f64 {
    replica.metric("bucketsync_peer_copies_total").await.unwrap()
}

async fn finish_filled(rig: Rig) {
    rig.heal().await.unwrap();
    for replica in &rig.cluster.nodes()[3..] {
        wait_until("the fill to end", async || replica.status().await.unwrap()["cluster"]["fill"].is_null())
            .await;
        assert!(!replica.log().contains("damaged"), "{}", replica.log());
    }
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_serves_while_it_fills_though_it_is_killed_and_its_peers_die_and_hang() {
    let rig = start(1).await;
    let replica = rig.cluster.node(3);
    replica.start().unwrap();
    serves_while_filling(&rig, replica).await;
    assert!(replica.admin(&["status"]).await.unwrap().contains("Filling  "));

    replica.restart().unwrap();
    for is_killed in [true, false] {
        let (source, before) = (serves_while_filling(&rig, replica).await, copies(replica).await);
        if is_killed {
            source.kill()
        } else {
            source.pause().unwrap()
        }
        wait_until("another peer's root", async || copies(replica).await > before).await;
        assert_ne!(serves_while_filling(&rig, replica).await.index(), source.index());
        if is_killed { source.start() } else { source.resume() }.unwrap();
        source.wait_ready().await.unwrap();
    }
    finish_filled(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_filling_replica_waits_no_longer_for_its_second_dead_peer_than_for_its_first() {
    let rig = start(1).await;
    let replica = rig.cluster.node(3);
    replica.start().unwrap();
    for _ in 0..2 {
        let (source, before) = (serves_while_filling(&rig, replica).await, copies(replica).await);
        source.kill();
        wait_until("another peer's root", async || copies(replica).await > before).await;
        source.start().unwrap();
        source.wait_ready().await.unwrap();
    }
    // The wait begins at 5 s, and grows by a second for each 8 s that a fill has lasted beyond 40.
    let log = replica.log();
    let seconds = |rest: &str| rest.split(' ').next().unwrap().parse().unwrap();
    let waits: Vec<u64> = log.split("the peer has been out of reach for ").skip(1).map(seconds).collect();
    assert!(waits.len() >= 2 && waits.iter().all(|&wait| wait < 10), "{log}");
    finish_filled(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_start_together_fill_through_each_other_and_spare_the_leader() {
    // Two followers have room for four.
    let rig = start(5).await;
    let (replicas, mut sources) = (&rig.cluster.nodes()[3..], Vec::new());
    let leader = rig.cluster.leader().await.unwrap();
    let term = leader.metric("bucketsync_term").await.unwrap();
    replicas.iter().for_each(|replica| replica.start().unwrap());
    for replica in replicas {
        sources.push(serves_while_filling(&rig, replica).await.index());
    }
    if leader.metric("bucketsync_term").await.unwrap() == term {
        assert!(
            sources.iter().any(|&source| source >= 3) && !sources.contains(&leader.index()),
            "{sources:?}"
        );
    }
    finish_filled(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_covers_a_replica_that_is_filling() {
    let rig = start(1).await;
    let replica = rig.cluster.node(3);
    replica.start().unwrap();
    serves_while_filling(&rig, replica).await;
    let store = replica.data_dir().join("store/current");
    let files =
        || std::fs::read_dir(&store).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
    let before: Vec<_> =
        files().filter(|name| name.starts_with("run-") || name.starts_with("fill")).collect();
    rig.source.sql("DELETE FROM cold WHERE id <= 64").unwrap();

    // An erasure resets the tablets that are behind.
    rig.recorder.allow_from_now_on(Allowance::Fold);
    rig.recorder.start_folding();
    let speed_up = async {
        wait_until("the erasure to wait", async || replica.log().contains("waits for a fill")).await;
        rig.reconnect().unwrap();
    };
    tokio::join!(replica.admin(&["erase"]), speed_up).0.unwrap();
    assert!(before.len() > 16 && !files().any(|name| before.contains(&name)));
    assert_eq!(copies(replica).await, 1.0);
    finish_filled(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tablet_that_waited_for_a_lost_peer_is_no_failure_of_the_replica() {
    let rig = start(1).await;
    let replica = rig.cluster.node(3);
    replica.start().unwrap();
    let source = serves_while_filling(&rig, replica).await;
    source.pause().unwrap();
    // Buckets lie in a random order, so any one shelf may have arrived already. The tablet asks for them all.
    let body = serde_json::json!({"parameters": {"cold": (1..=64).collect::<Vec<_>>()}}).to_string();
    let (token, length) = (rig.cluster.token("cold"), body.len());
    let request = format!(
        "POST /sync/stream HTTP/1.0\r\nAuthorization: Token {token}\r\nContent-Length: {length}\r\n\r\n{body}"
    );
    let mut socket = TcpStream::connect(replica.url().trim_start_matches("http://")).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut answer = String::new();
    let _ = socket.read_to_string(&mut answer).await;
    let is_cut = answer.starts_with("HTTP/1.0 200") && !answer.contains("\"checkpoint_complete");
    assert!(is_cut || answer.starts_with("HTTP/1.0 503"), "{answer:.2000}");
    wait_until("another root", async || copies(replica).await > 1.0).await;
    source.resume().unwrap();
    assert!(!replica.log().contains("a stream failed"), "{}", replica.log());
    finish_filled(rig).await;
}
