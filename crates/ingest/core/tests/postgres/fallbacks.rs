//! A failure that would recur gets another remedy, and each fallback ends: bulk jobs are afterwards deferred as before.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bucketsync_ingest::DeferralOptions;
use bucketsync_postgres::{ConnectOptions, SslMode};
use bucketsync_testkit::Postgres;

use crate::support::{Rig, large};

const SCHEMA: &str = "
    CREATE TYPE state AS ENUM ('new');
    CREATE TABLE readings (id int PRIMARY KEY, n int DEFAULT 0, state state DEFAULT 'new');
    CREATE TABLE photos (id int PRIMARY KEY, n int DEFAULT 0, body text);
    CREATE TABLE albums (id int PRIMARY KEY, n int DEFAULT 0); INSERT INTO albums VALUES (1);
    CREATE TABLE others (id int PRIMARY KEY); INSERT INTO others VALUES (1);
    INSERT INTO readings SELECT generate_series(1, 3000)";
const CONFIG: &str = "{config: {edition: 3}, streams: {
    readings: {query: SELECT * FROM readings}, photos: {query: SELECT * FROM photos}, albums: {query: SELECT * FROM albums},
    others: {query: SELECT * FROM others}}}";

/// A commit is huge from 1,000 changes.
async fn start(mut rig: Rig) -> Rig {
    rig.source.stream.spooling.as_mut().unwrap().outlined_changes = 1000;
    rig.options.deferral.slow_lookup = std::time::Duration::MAX;
    rig.options.in_flight_bytes = 256 << 10;
    rig.change_leader().await;
    rig.deploy(CONFIG).await;
    rig.catch_up().await;
    rig
}

async fn assert_exact(rig: &Rig) {
    for table in ["readings", "photos", "albums"] {
        rig.assert_serves(table, &format!("SELECT '[]'::jsonb, to_jsonb(t) FROM {table} t")).await;
    }
}

/// Repeats a job until a checkpoint has gone ahead of it.
async fn assert_comes_to_defer(rig: &Rig, job: &str) {
    assert_exact(rig).await;
    let held = Arc::new(AtomicU32::new(0));
    let count = held.clone();
    rig.at_every_checkpoint_held_or_not(move |it| {
        count.fetch_add(u32::from(it.is_held("readings") && !it.is_held("albums")), Relaxed);
    });
    let copied = rig.handle().status().counters.rows_copied;
    rig.until("a job that holds only its own readers", async || {
        rig.sql(job);
        rig.catch_up().await;
        (held.load(Relaxed) > 0).then_some(())
    })
    .await;
    assert_exact(rig).await;
    assert_eq!(rig.handle().status().counters.rows_copied, copied);
}

const BACKFILL: &str = "UPDATE readings SET n = n + 1 WHERE id <= 3000";

/// The stream leaves out the photos' bodies, so they cost far more than it shows.
async fn with_photos() -> Rig {
    let mut rig = Rig::new(SCHEMA);
    rig.options.largest_entry_bytes = 3 << 20;
    rig.sql(&format!("INSERT INTO photos SELECT id, 0, {} FROM generate_series(1, 40) id", large(200, "id")));
    let rig = start(rig).await;
    rig.at_every_checkpoint_held_or_not(|it| {
        let tables = ["photos", "albums"].into_iter().filter(|table| !it.is_held(table));
        let numbers =
            Vec::from_iter(tables.flat_map(|table| it.served(table).map(|(_, row)| row["n"].clone())));
        assert!(numbers.windows(2).all(|it| it[0] == it[1]), "a part of a commit is served: {numbers:?}");
    });
    rig
}

const WITH_WIDE_ROWS: &str =
    "BEGIN; UPDATE readings SET n = n + 1; UPDATE photos SET n = n + 1; UPDATE albums SET n = n + 1; COMMIT";

#[tokio::test]
async fn the_few_other_rows_of_a_huge_commit_may_outgrow_an_entry() {
    let rig = with_photos().await;
    rig.sql(WITH_WIDE_ROWS);
    assert_comes_to_defer(&rig, WITH_WIDE_ROWS).await;
    assert_eq!(rig.handle().status().counters.reconnects, 0);
}

#[tokio::test]
async fn a_leader_that_finds_a_part_of_those_rows_copies_the_commits_tables_and_keeps_the_slot() {
    for is_spooled_again in [true, false] {
        let mut rig = with_photos().await;
        let before = rig.ops();
        rig.depose_when(move |model| model.ops > before);
        rig.sql(WITH_WIDE_ROWS);
        rig.deposed().await;
        assert!(rig.ops() < before + 40);
        rig.source.stream.spooling.take_if(|_| !is_spooled_again);
        rig.lead();
        assert_exact(&rig).await;
        assert_eq!(rig.handle().status().counters.rows_copied, 3000 + 40 + 1, "`others` was copied too");
    }
}

#[tokio::test]
async fn huge_commits_are_set_aside_again_after_each_that_outgrows_the_spool() {
    let mut rig = Rig::new(SCHEMA);
    rig.source.stream.spooling.as_mut().unwrap().max_bytes = 1 << 20;
    let rig = start(rig).await;
    for failures in 1..=2 {
        rig.sql(&format!(
            "INSERT INTO photos SELECT {failures} * 10000 + id, 0, repeat('x', 1000) FROM generate_series(1, 2000) id"
        ));
        assert_comes_to_defer(&rig, BACKFILL).await;
        assert_eq!(rig.handle().status().counters.reconnects, failures);
    }
}

#[tokio::test]
async fn a_backfill_with_a_new_enum_label_is_set_aside() {
    let rig = start(Rig::new(SCHEMA)).await;
    rig.sql("ALTER TYPE state ADD VALUE 'archived'");
    rig.sql("UPDATE readings SET state = 'archived' WHERE id = 1");
    assert_comes_to_defer(&rig, "UPDATE readings SET state = 'archived', n = n + 1").await;
}

#[tokio::test]
async fn batches_that_a_cold_start_has_replayed_leave_later_ones_deferred() {
    let mut rig = start(Rig::new(SCHEMA)).await;
    rig.options.deferral = DeferralOptions::always_from(100);
    rig.source.stream.spooling = None;
    rig.stop().await;
    (0..3).for_each(|_| _ = rig.sql(BACKFILL));
    rig.incarnation += 1;
    rig.lead();
    assert_comes_to_defer(&rig, BACKFILL).await;
}

/// Postgres 18 reports its rollback even to a stream that has asked only for committed transactions.
#[tokio::test]
#[ignore = "needs Postgres 18"]
async fn a_failed_import_does_not_stop_a_stream_with_no_spool_on_postgres_18() {
    let postgres =
        Postgres::builder().version(18).setting("logical_decoding_work_mem", "64kB").start().unwrap();
    let mut rig = Rig::on(postgres, SCHEMA);
    rig.source.stream.spooling = None;
    rig.change_leader().await;
    rig.deploy(CONFIG).await;
    rig.stop().await;
    rig.sql(
        "BEGIN; SAVEPOINT a; INSERT INTO readings VALUES (0); RELEASE a;
         INSERT INTO readings SELECT generate_series(10000, 30000); ROLLBACK",
    );
    rig.sql("UPDATE albums SET n = 1");
    rig.lead();
    assert_exact(&rig).await;
    assert_eq!(rig.handle().status().counters.rows_copied, 0);
}

/// Passes bytes on, but replaces the first of each `needle` that the server sends.
fn garbling_proxy(server: SocketAddr, needle: &'static [u8]) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let pass = move |mut from: TcpStream, mut to: TcpStream| {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(len @ 1..) = from.read(&mut buffer) {
            if let Some(at) = buffer[..len].windows(needle.len()).position(|it| it == needle) {
                buffer[at] = b'?';
            }
            if to.write_all(&buffer[..len]).is_err() {
                break;
            }
        }
        _ = to.shutdown(Shutdown::Both);
    };
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(server) else { return };
            for (from, to) in [(&client, &server), (&server, &client)] {
                to.set_nodelay(true).unwrap();
                let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                std::thread::spawn(move || pass(from, to));
            }
        }
    });
    address
}

#[tokio::test]
async fn a_change_that_never_makes_sense_costs_the_slot_and_no_row() {
    // The connector finds the first fault, in a message, and ingest the second, in a row.
    for needle in [&b"N\0\x03t\0\0\0\x0577777"[..], b"t\0\0\0\x06poison"] {
        let mut rig = Rig::new(SCHEMA);
        let (server, url) = (rig.postgres.address(), rig.postgres.url());
        let url = url.replace(&server.to_string(), &garbling_proxy(server, needle).to_string());
        rig.source.connection =
            ConnectOptions { ssl_mode: SslMode::Disable, ..ConnectOptions::from_uri(&url).unwrap() };
        let rig = start(rig).await;
        let copied = rig.handle().status().counters.rows_copied;
        rig.sql("INSERT INTO photos VALUES (77777, 0, 'poison')");
        rig.status_until("a copy", |it| it.counters.rows_copied > copied).await;
        assert_comes_to_defer(&rig, BACKFILL).await;
    }
}

#[tokio::test]
async fn a_row_that_outgrows_an_entry_stops_nothing_for_good_once_it_is_deleted() {
    let mut rig = Rig::new(SCHEMA);
    rig.options.largest_entry_bytes = 2 << 20;
    let rig = start(rig).await;
    // The message keeps it from being set aside, where the delete would overtake it.
    let insert = format!("INSERT INTO photos VALUES (1, 0, {})", large(3000, "1"));
    rig.sql(&format!("BEGIN; {insert}; SELECT pg_logical_emit_message(true, 'app', ''); COMMIT"));
    rig.status_until("the reason", |it| it.stopped_because.as_ref().is_some_and(|it| it.contains("limit")))
        .await;
    rig.sql("DELETE FROM photos; UPDATE albums SET n = 1");
    let has_later =
        async || rig.disks.model.lock().published.served("albums").any(|(_, it)| it["n"] == 1).then_some(());
    rig.until("the later commit", has_later).await;
    assert_comes_to_defer(&rig, BACKFILL).await;
}

#[tokio::test]
async fn an_outage_of_the_source_does_not_cost_the_slot() {
    let mut rig = start(Rig::new(SCHEMA)).await;
    let before = rig.handle().status();
    rig.postgres_mut().stop().unwrap();
    rig.status_until("many attempts", |it| it.counters.reconnects > before.counters.reconnects + 5).await;
    rig.postgres_mut().restart().unwrap();
    assert_comes_to_defer(&rig, BACKFILL).await;
    assert_eq!(rig.handle().status().counters.rows_copied, before.counters.rows_copied);
}
