//! The hot bucket's history under each store's automatic compaction, and then a full one.

use std::time::Instant;

use anyhow::Result;
use bucketsync_client::Mode;
use bucketsync_drill::{Key, Reader, Replica, Source};
use bucketsync_store::{Maintenance, Options};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::meter::Meter;

#[derive(clap::Args)]
pub struct Size {
    #[arg(long, default_value_t = 5_000_000)]
    ops: u32,
    #[arg(long, default_value_t = 200_000)]
    rows: u32,
}

pub fn run(size: &Size) -> Result<()> {
    let (mut source, mut rng) = (Source::new(crate::BODY_BYTES), SmallRng::from_os_rng());
    let replica = Replica::new(Options::default());
    let (_maintenance, mut meter) = (Maintenance::spawn(replica.store.clone()), Meter::start()?);
    source.enrol(0, [0]);
    for nth in 0..size.ops {
        source.put(Key::Item(if nth < size.rows { nth } else { rng.random_range(1..size.rows) }), 0);
        if nth % 500 == 0 || nth + 1 == size.ops {
            source.publish();
            meter.apply(&replica, &mut source);
        }
    }
    meter.report(size.ops.into(), &replica)?;
    scan(&replica, &source)?;
    let began = Instant::now();
    let report = replica.store.compact(false)?;
    println!("compacted in {:.2?} to {:.0} MB", began.elapsed(), crate::megabytes(report.disk_bytes_after));
    scan(&replica, &source)?;
    let sent = Reader::new(0, Mode::Full).sync(&replica.hub, &source)?;
    println!("a fresh tablet got the source's rows in {} ops", sent.ops());
    Ok(())
}

fn scan(replica: &Replica, source: &Source) -> Result<()> {
    let (began, mut rows) = (Instant::now(), 0);
    replica.store.live_rows(&source.list_bucket(0), |_| rows += 1)?;
    println!("read {rows} live rows in {:.2?}", began.elapsed());
    Ok(())
}
