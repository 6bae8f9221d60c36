//! Measures how fast rows come out of a private Postgres, by copy and by stream, with every value decoded.
//!
//! `cargo run --release -p bucketsync-postgres --example throughput [tls]`

use std::hint::black_box;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bucketsync_postgres::{
    Claimant, ConnectOptions, Copier, Field, Message, Replication, RowScope, Selection, SlotName, Source,
    SslMode, StreamOptions, Table, Tuple, ValueOptions, WhenAwaited,
};
use bucketsync_testkit::Postgres;

const ROWS: usize = 1_000_000;
const PUBLICATION: &str = "powersync";
const SCHEMA: &str = "
    CREATE TABLE t (id bigint PRIMARY KEY, crew int, owner uuid, done bool, reading float8, at timestamptz, note text);
    CREATE PUBLICATION powersync FOR TABLE t";
/// Rows of about 300 bytes, five to a transaction.
const LOAD: &str = "
    SET synchronous_commit = off;
    DO $$ BEGIN FOR n IN 1..1000000 BY 5 LOOP
        INSERT INTO t SELECT i, i % 30000, gen_random_uuid(), i % 2 = 0, random(), now(), repeat(md5(i::text), 6)
        FROM generate_series(n, n + 4) i;
        COMMIT;
    END LOOP; END $$;
    VACUUM t";

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let tls = std::env::args().any(|argument| argument == "tls");
    let builder = Postgres::builder().setting("shared_buffers", "1GB");
    let postgres = if tls { builder.tls() } else { builder }.start()?;
    postgres.sql(SCHEMA)?;
    let ssl_mode = if tls { SslMode::Require } else { SslMode::Disable };
    let options = ConnectOptions { ssl_mode, ..ConnectOptions::from_uri(&postgres.url())? };
    let (source, slot) = (Source::connect(&options).await?, SlotName::new("", 1)?);
    let connect = || Replication::connect(&options, 1);
    let start = connect().await?.create_slot(&slot).await?;
    postgres.sql(LOAD)?;
    let tables = source.describe(PUBLICATION).await?.map(|found| found.tables).unwrap_or_default();

    for connections in [1, 2, 4, 8] {
        let snapshot = Copier::connect(&options, &source).await?.snapshot(WhenAwaited::GiveUp).await?;
        let selection = Selection {
            table: &tables[0],
            needed: &vec![true; tables[0].columns.len()],
            extent: &RowScope::Whole,
        };
        let (began, mut rows) = (Instant::now(), 0);
        let mut copy = snapshot.read(&selection, connections).await?;
        while let Some(chunk) = copy.next().await? {
            rows += chunk.len();
            chunk.iter().try_for_each(|row| decode(&tables[0], row))?;
        }
        ensure!(rows == ROWS, "copied {rows} rows");
        println!("copy on {connections}: {:.0} rows/s", ROWS as f64 / began.elapsed().as_secs_f64());
    }

    for catch_up_pace in [1, 10, 20, 40].map(Duration::from_millis) {
        source.claim(Claimant { slot_prefix: "", incarnation: 1, rank: 2, is_owner: false }).await?;
        source.fence(&slot).await?;
        let paced = StreamOptions { catch_up_pace, ..StreamOptions::default() };
        let mut stream = connect().await?.stream(&slot, PUBLICATION, start, paced).await?;
        let (began, mut rows, mut batches) = (Instant::now(), 0, 0);
        while rows < ROWS {
            batches += 1;
            for message in stream.next().await? {
                if let Message::Insert { new, .. } = message {
                    rows += 1;
                    decode(&tables[0], &new)?;
                }
            }
        }
        let rate = ROWS as f64 / began.elapsed().as_secs_f64();

        let mut delays = Vec::new();
        for _ in 0..500 {
            let (sent, token) = (Instant::now(), rand::random::<[u8; 8]>());
            source.emit_marker("delay", &token).await?;
            let is_ours = |message: &Message| matches!(message, Message::Marker { content, .. } if content[..] == token);
            while !stream.next().await?.iter().any(is_ours) {}
            delays.push(sent.elapsed());
        }
        delays.sort();
        println!(
            "stream with pauses up to {catch_up_pace:?}: {rate:.0} rows/s, {} to a batch; marker p50 {:.1?}, p99 {:.1?}",
            ROWS / batches,
            delays[250],
            delays[495]
        );
    }
    Ok(())
}

fn decode(table: &Table, row: &Tuple) -> Result<()> {
    let options = ValueOptions { timestamps_iso8601: true, ..ValueOptions::default() };
    for (column, field) in table.columns.iter().zip(row.fields()) {
        if let Field::Text(text) = field? {
            black_box(column.ty.decode(text, options));
        }
    }
    Ok(())
}
