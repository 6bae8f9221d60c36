//! What Fieldline's writes cost the store alone. With no model of the source and no tablets, it runs several
//! times as fast as [`many_buckets`](crate::many_buckets), and so reaches the steady state of a large store.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bucketsync_drill::Replica;
use bucketsync_store::{BucketKey, Maintenance, Options};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

use crate::leader::{BUCKETS_PER_CREW, CREW_SIZE, Leader, ROWS_PER_BUCKET, SEATS, bucket_name, buckets_of};
use crate::megabytes;
use crate::meter::Meter;

/// A prime that scatters the popular buckets.
const SCATTER: u64 = 2_147_483_647;

#[derive(clap::Args)]
pub struct Size {
    #[arg(long, default_value_t = 2_000_000)]
    buckets: u64,
    /// How many times as many changes as there are rows.
    #[arg(long, default_value_t = 4)]
    overwrites: u64,
    /// How many overwrites make an hour by the leader's clock. Fieldline has 9.
    #[arg(long, default_value_t = 9)]
    per_hour: u64,
    /// Changes a second. At 0 they come as fast as the store takes them.
    #[arg(long, default_value_t = 100_000)]
    rate: u32,
    /// Flushes and merges between entries, on one thread. The work is then the same in every run, and is timed by kind.
    #[arg(long)]
    in_turn: bool,
}

pub fn run(size: &Size) -> Result<()> {
    let replica = Replica::new(Options { seed: Some(1), ..Options::default() });
    let (store, maintenance) =
        (&replica.store, (!size.in_turn).then(|| Maintenance::spawn(replica.store.clone())));
    let (rows, mut rng) = (size.buckets * ROWS_PER_BUCKET, SmallRng::seed_from_u64(1));
    let (mut leader, mut meter) = (Leader::new(rows), Meter::start()?.in_turn(size.in_turn));
    let technicians = size.buckets / BUCKETS_PER_CREW * CREW_SIZE;
    leader.fill(rows, technicians, &replica, &mut meter)?;
    println!("filling and grouping:");
    meter.report(rows + size.buckets * SEATS, &replica)?;

    let (popularity, mut meter) =
        (Zipf::new(size.buckets as f64, 0.8)?, Meter::start()?.in_turn(size.in_turn));
    for pass in 1..=size.overwrites {
        let (began, before) = (Instant::now(), store.stats());
        let (mut changes, mut largest, mut tablets) = (0, 0, 0);
        while changes < rows {
            // A transaction changes 1 to 10 rows, from a bucket of its choice on into the next ones.
            let bucket = rng.sample(popularity) as u64 * SCATTER % size.buckets;
            let first = bucket * ROWS_PER_BUCKET + rng.random_range(0..ROWS_PER_BUCKET);
            let count = rng.random_range(1..=10);
            (first..first + count).for_each(|row| leader.change(row % rows, rng.random_ratio(1, 25)));
            changes += count;
            if leader.publish_if_due(&replica, &mut meter)? {
                largest = store.stats().disk_bytes.max(largest);
                if technicians > 0 && rng.random_ratio(1, 32) {
                    let keys = buckets_of(rng.random_range(0..technicians)).map(bucket_name);
                    store
                        .prefetch(keys.map(BucketKey::new).collect::<Vec<_>>().iter(), &Default::default())?;
                    tablets += 1;
                }
                let due = Duration::from_secs(changes).checked_div(size.rate).unwrap_or_default();
                thread::sleep(due.saturating_sub(began.elapsed()));
            }
        }
        if pass % size.per_hour == 0 {
            leader.next_era(&replica, &mut meter)?;
        }
        let stats = store.stats();
        println!(
            "overwritten {pass} times, at {:.0} changes/s: at most {:.0} MB on disk, {:.2} times the live rows; wrote {:.1} times them, and rewrote {} buckets",
            rows as f64 / began.elapsed().as_secs_f64(),
            megabytes(largest),
            largest as f64 / stats.live_bytes as f64,
            (stats.bytes_written - before.bytes_written) as f64 / stats.live_bytes as f64,
            stats.buckets_compacted - before.buckets_compacted,
        );
        println!(
            "a tablet's buckets took {:.1} reads and {:.0} kB, from the page cache or the disk",
            (stats.reads - before.reads) as f64 / f64::from(tablets),
            (stats.bytes_read - before.bytes_read) as f64 / f64::from(tablets) / 1e3,
        );
    }
    leader.publish(&replica, &mut meter)?;
    meter.report(size.overwrites * rows, &replica)?;
    drop(maintenance);
    crate::process::measure_copy(&replica, false)?;
    ensure!(store.stats().proofs_failed == 0, "a rewrite failed its proof");
    leader.check_rows(&replica.crash())
}
