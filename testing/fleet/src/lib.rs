//! A load, a fleet and a judge, for testing and timing any server that speaks the PowerSync protocol.
//!
//! [`Database::load`] fills Postgres with a utility-inspection company, a [`Writer`] keeps changing it, and a
//! [`Fleet`] of tablets syncs it. Nothing here trusts the server: rows are judged by SQL of our own.
//!
//! ```no_run
//! use std::time::Duration;
//! use bucketsync_fleet::{Arrival, Database, Device, Fleet, Habits, Layout, Pace, Rules, Service, Writer};
//! use bucketsync_testkit::{Cluster, Postgres};
//!
//! # async fn run() -> anyhow::Result<()> {
//! let postgres = Postgres::start()?;
//! let database = Database::load(&postgres.url(), Layout::fieldline(300)).await?;
//! let rules = database.layout().rules(Rules::Buckets);
//! let cluster = Cluster::builder("target/release/bucketsync", &postgres, rules).start().await?;
//!
//! let service = Service::new(&cluster.urls(), cluster.signer().clone())?;
//! let devices = Device::all(database.layout());
//! let fleet = Fleet::start(devices, &service, Habits::flaky(), Arrival::now(Duration::from_secs(2)));
//! let writer = Writer::start(&database, Pace::steady(1000.0), Writer::CONNECTIONS).await?;
//! tokio::time::sleep(Duration::from_secs(10)).await;
//! println!("{} changes, {} checkpoints", writer.changes(), fleet.tally().counters.checkpoints);
//!
//! writer.stop().await?;
//! fleet.judge(&database, Duration::from_secs(60)).await?;
//! assert!(fleet.tally().wrong.is_empty());
//! # Ok(()) }
//! ```

pub mod bench;
pub mod cli;
mod clock;
mod fieldline;
mod histogram;
mod open_files;
mod process;
pub mod scenario;
pub mod shards;
mod simulator;

pub use fieldline::{
    CREW_SIZE, Database, Focus, Layout, Mix, Pace, Rules, Shape, Stretch, Writer, Written, technician_id,
};
pub use histogram::Latencies;
pub use simulator::{
    Account, Arrival, Class, Device, Download, Fleet, Group, Habits, Leg, Legs, Miss, Served, Service, Spent,
    Tally, Wrong,
};
