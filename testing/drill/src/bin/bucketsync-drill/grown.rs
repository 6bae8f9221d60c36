//! How the store's routine work depends on its size. The store is a large cold archive, of which a twentieth is hot.

use std::fs::File;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bucketsync_drill::Replica;
use bucketsync_store::{BucketKey, Maintenance, Options};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::ClockId;

use crate::leader::{BUCKETS_PER_CREW, CREW_SIZE, Leader, ROWS_PER_BUCKET, bucket_name, buckets_of};
use crate::megabytes;
use crate::meter::{Meter, cpu};
use crate::process::figure;

const HOT_SHARE: u64 = 20;
const TABLETS: u32 = 2000;

#[derive(clap::Args)]
pub struct Size {
    #[arg(long, default_value_t = 10_000_000)]
    rows: u64,
    /// The share of the buckets that lookups grant, in percent. A million tablets read 7% of 100 million.
    #[arg(long, default_value_t = 7)]
    granted: u64,
    /// The store gets what a node with this budget gives it.
    #[arg(long, default_value_t = 256)]
    memory_mb: u64,
    #[arg(long, default_value_t = 4)]
    flush_threads: usize,
}

pub fn run(size: &Size) -> Result<()> {
    let budget = size.memory_mb << 20;
    let mut replica = Replica::new(Options {
        flush_bytes: (budget / 24).min(48 << 20) as usize,
        flush_threads: size.flush_threads,
        cache_bytes: (budget / 32).min(32 << 20),
        index_bytes: budget / 7,
        seed: Some(1),
        ..Options::default()
    });
    let (buckets, rng) = (size.rows / ROWS_PER_BUCKET, &mut SmallRng::seed_from_u64(1));
    let hot_rows = buckets / HOT_SHARE * ROWS_PER_BUCKET;
    let technicians = buckets * size.granted / 100 / BUCKETS_PER_CREW * CREW_SIZE;
    ensure!(hot_rows > 0 && technicians > 0, "that is too few rows");
    let (mut leader, meter) = (Leader::new(hot_rows), &mut Meter::start()?);
    let model_kb = figure("status", "VmRSS")?;

    measure("filling", model_kb, || {
        let _maintenance = Maintenance::spawn(replica.store.clone());
        leader.fill(size.rows, technicians, &replica, meter).map(|()| String::new())
    })?;
    measure("grouping", model_kb, || settle(&replica))?;
    println!(
        "{} rows in {buckets} buckets take {:.0} MB",
        size.rows,
        megabytes(replica.store.stats().disk_bytes)
    );
    for changes in [hot_rows, 3] {
        for _ in 0..changes {
            leader.change(rng.random_range(0..hot_rows), false);
            if leader.publish_if_due(&replica, meter)? && replica.store.stats().runs > 200 {
                settle(&replica)?;
            }
        }
        settle(&replica)?;
        (0..25).try_for_each(|_| leader.next_era(&replica, meter))?;
        measure(&format!("the daily work after {changes} changes"), model_kb, || settle(&replica))?;
    }

    let began = cpu(ClockId::ThreadCPUTime);
    for _ in 0..TABLETS {
        let keys = buckets_of(rng.random_range(0..technicians)).map(bucket_name);
        replica.store.prefetch(keys.map(BucketKey::new).collect::<Vec<_>>().iter(), &Default::default())?;
    }
    println!("finding a tablet's buckets: {:.0?} of CPU", (cpu(ClockId::ThreadCPUTime) - began) / TABLETS);

    for path in replica.files() {
        rustix::fs::fadvise(File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    let (began, reads, bytes) = (Instant::now(), figure("io", "syscr")?, figure("io", "rchar")?);
    replica = replica.crash();
    println!(
        "opening {} files, cold: {:.1?}, {} reads of {:.1} MB, {:.1} MB of indexes in memory",
        replica.files().len(),
        began.elapsed(),
        figure("io", "syscr")? - reads,
        megabytes(figure("io", "rchar")? - bytes),
        megabytes(replica.store.stats().memory_bytes),
    );
    for bucket in (0..buckets).step_by(buckets as usize / 1000 + 1) {
        let head = replica.store.live_rows(&bucket_name(bucket), |_| {})?;
        ensure!(u64::from(head.live_rows) == ROWS_PER_BUCKET, "bucket {bucket} has the wrong rows");
    }
    leader.check_rows(&replica)
}

/// Does all the work that is due, and describes its longest step.
fn settle(replica: &Replica) -> Result<String> {
    let (mut longest, mut most_bytes, store) = (Duration::ZERO, 0, &replica.store);
    loop {
        store.flush()?;
        let (began, before) = (Instant::now(), store.stats().bytes_written);
        if !store.compact_step()? {
            ensure!(store.stats().proofs_failed == 0, "a rewrite failed its proof");
            return Ok(format!(
                "; a step took up to {longest:.1?} and wrote {:.0} MB",
                megabytes(most_bytes)
            ));
        }
        longest = longest.max(began.elapsed());
        most_bytes = most_bytes.max(store.stats().bytes_written - before);
    }
}

fn measure(name: &str, model_kb: u64, work: impl FnOnce() -> Result<String>) -> Result<()> {
    // Resets the peak.
    std::fs::write("/proc/self/clear_refs", "5")?;
    let (began, read, written) = (Instant::now(), figure("io", "rchar")?, figure("io", "wchar")?);
    let note = work()?;
    println!(
        "{name}: {:.1?}, read {:.0} MB, wrote {:.0} MB, peak {} MB{note}",
        began.elapsed(),
        megabytes(figure("io", "rchar")? - read),
        megabytes(figure("io", "wchar")? - written),
        figure("status", "VmHWM")?.saturating_sub(model_kb) / 1000,
    );
    Ok(())
}
