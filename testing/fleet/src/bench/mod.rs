//! The benchmark's phases. Each adds a section to a [`Report`], and every tablet in each checks what it is sent.
//!
//! Phases share nothing but the database and the tablets, so they can run in one process or in many.

mod figures;
mod meter;
mod report;
mod shard;
mod sweep;

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use bucketsync_client::Mode;
use tokio::time::{Instant, sleep};

pub use self::figures::Figure;
pub use self::meter::{Meter, Reading, Source};
#[cfg(target_os = "linux")]
pub use self::report::{Phase, Report, Section};
pub use self::shard::Shard;
use crate::fieldline::Listing;
use crate::{Arrival, Database, Device, Fleet, Habits, Pace, Service, Writer, Written, clock};

/// How many tablets of a process sync at once when their waits are not what is measured.
const VISITORS: usize = 64;
/// Changes that the wave held up still count as its own.
const WAVE_TAIL: Duration = Duration::from_secs(1);
/// Memory counts as settled once it has not fallen for this long.
const MEMORY_SETTLES: Duration = Duration::from_secs(3);
/// How often memory is read when its peak is wanted.
const MEMORY_SAMPLES: Duration = Duration::from_millis(50);
/// Files that a process needs besides one for each tablet.
const SPARE_FILES: u64 = 200;

pub struct Bench {
    pub database: Database,
    pub service: Service,
    pub habits: Habits,
    pub meter: Meter,
    /// How long any one wait for the server may last.
    pub patience: Duration,
    pub report: Report,
}

impl Bench {
    /// Times the servers from `started` until each has served the loaded data.
    pub async fn first_copy(&mut self, started: SystemTime) -> Result<()> {
        let served_us = self.scout(Phase::FirstCopy, self.database.fence(self.patience).await?).await?;
        let section = self.report.section(Phase::FirstCopy);
        section.seconds = served_us.saturating_sub(clock::micros(started)) as f64 / 1e6;
        section.server_memory = self.meter.read().await.memory;
        Ok(())
    }

    /// Writes until the pace ends, and waits until every server has served the last change.
    pub async fn write(&mut self, phase: Phase, pace: Pace, connections: u64) -> Result<()> {
        let start = self.meter.read().await;
        let written = Writer::start(&self.database, pace, connections).await?.finish().await?;
        let served_us = self.scout(phase, written.fence).await?;
        let section = Section { catch_up: Some(lag(written.fence, served_us)), ..self.since(&start).await };
        self.report.add(phase, &section.with_writes(written));
        Ok(())
    }

    /// Changes every synced row in one transaction, and finds the servers' peak memory until they have served it.
    pub async fn transaction(&mut self) -> Result<()> {
        let (meter, start) = (self.meter.clone(), self.settled().await);
        let mut peak = start.memory;
        let sample = async {
            loop {
                sleep(MEMORY_SAMPLES).await;
                peak = peak.max(meter.read().await.memory);
            }
        };
        let serve = async {
            let (rows, fence) = self.database.update_everything().await?;
            anyhow::Ok((rows, lag(fence, self.scout(Phase::Transaction, fence).await?)))
        };
        let (changes, catch_up) = tokio::select! {
            served = serve => served?,
            never = sample => never,
        };
        let server_growth = peak.zip(start.memory).map(|(peak, start)| (peak - start) as i64);
        let section =
            Section { changes, catch_up: Some(catch_up), server_growth, ..self.since(&start).await };
        self.report.add(Phase::Transaction, &section);
        Ok(())
    }

    /// Tells tablets which buckets are theirs now, if the sync config has them name their own.
    pub async fn list_buckets(&self, devices: &mut [Device]) -> Result<()> {
        if self.service.rules.needs_listing(self.database.layout().shape) {
            let users: Vec<_> = devices.iter().map(Device::user).collect();
            let users: Vec<_> = users.iter().map(String::as_str).collect();
            let mut listings = Listing::read(&self.database, self.service.rules, &users).await?;
            devices.iter_mut().for_each(|device| device.listing = listings.remove(&device.user()));
        }
        Ok(())
    }

    /// Waits until every server has served the last change.
    pub async fn wait_served(&mut self) -> Result<()> {
        self.scout(Phase::Sync, self.database.fence(self.patience).await?).await.map(drop)
    }

    /// Brings tablets up to date, a few at a time, and judges their rows.
    pub async fn sync(&mut self, mut devices: Vec<Device>) -> Result<Vec<Device>> {
        self.list_buckets(&mut devices).await?;
        let start = self.meter.read().await;
        let fleet = self.visit(devices).await?;
        let section = Section { tablets: fleet.size() as u64, ..self.since(&start).await };
        self.report.add(Phase::Sync, &section);
        fleet.judge(&self.database, self.patience).await?;
        Ok(self.stop(Phase::Sync, fleet).await)
    }

    /// Has up-to-date tablets connect, verify and leave, over and over.
    pub async fn reconnect(&mut self, mut devices: Vec<Device>, time: Duration) -> Result<Vec<Device>> {
        let (start, end) = (self.meter.read().await, Instant::now() + time);
        while Instant::now() < end {
            let fleet = self.visit(devices).await?;
            devices = self.stop(Phase::Reconnect, fleet).await;
        }
        let section = self.since(&start).await;
        self.report.add(Phase::Reconnect, &section);
        Ok(devices)
    }

    /// Connects up-to-date tablets, 2,000 a second.
    pub async fn attend(&self, devices: Vec<Device>) -> Result<Fleet> {
        let over = Duration::from_secs_f64(devices.len() as f64 / 2000.0);
        let fleet = self.connect(devices, Habits::default(), Arrival::now(over))?;
        fleet.wait_arrived(over + self.patience).await.map(|()| fleet)
    }

    /// Connects up-to-date tablets, and sees how much the servers grow.
    pub async fn idle(&mut self, devices: Vec<Device>) -> Result<Vec<Device>> {
        let start = self.settled().await;
        let fleet = self.attend(devices).await?;
        sleep(Duration::from_secs(2)).await;
        let section = Section { tablets: fleet.connected() as u64, ..self.since(&start).await };
        self.report.add(Phase::Idle, &section);
        Ok(self.stop(Phase::Idle, fleet).await)
    }

    /// Brings tablets back, each at its own moment. Returns them connected, once all have verified a checkpoint.
    pub async fn wave(&mut self, devices: Vec<Device>, start: SystemTime, over: Duration) -> Result<Fleet> {
        self.wave_as(Phase::Wave, devices, start, over).await
    }

    pub(crate) async fn wave_as(
        &mut self,
        phase: Phase,
        devices: Vec<Device>,
        start: SystemTime,
        over: Duration,
    ) -> Result<Fleet> {
        let fleet = self.connect(devices, self.habits, Arrival::Wave { start, over })?;
        clock::sleep_until(clock::micros(start)).await;
        let reading = self.meter.read().await;
        clock::sleep_until(clock::micros(start + over)).await;
        let arrived = fleet.wait_arrived(self.patience).await;
        sleep(WAVE_TAIL).await;
        self.record(phase, &fleet, &reading).await;
        self.report.section(phase).arrival_seconds = over.as_secs_f64();
        arrived.map(|()| fleet)
    }

    /// Measures connected tablets for as long as `during` takes.
    pub async fn watch<T>(&mut self, phase: Phase, fleet: &Fleet, during: impl Future<Output = T>) -> T {
        let start = self.meter.read().await;
        let outcome = during.await;
        self.record(phase, fleet, &start).await;
        outcome
    }

    /// Measures connected tablets under a writer for this long, and then until a change has reached one.
    pub async fn hold(&mut self, phase: Phase, fleet: &Fleet, time: Duration) -> Result<()> {
        let patience = self.patience;
        let during = async {
            sleep(time).await;
            fleet.wait_for_change(patience).await
        };
        self.watch(phase, fleet, during).await
    }

    /// Waits for the writer to finish and for its last change to reach every tablet, and judges their rows.
    pub async fn settle(&mut self, phase: Phase, fleet: &Fleet) -> Result<()> {
        let judged = fleet.judge(&self.database, self.patience).await;
        self.report.section(phase).tally.merge(&fleet.take_tally());
        judged?;
        let fence = self.database.fence(self.patience).await?;
        self.report.section(phase).catch_up =
            Some(lag(fence, fleet.wait_for_fence(fence, self.patience).await?));
        Ok(())
    }

    pub async fn stop(&mut self, phase: Phase, fleet: Fleet) -> Vec<Device> {
        let (devices, tally) = fleet.stop().await;
        self.report.section(phase).tally.merge(&tally);
        devices
    }

    async fn record(&mut self, phase: Phase, fleet: &Fleet, start: &Reading) {
        let section =
            Section { tally: fleet.take_tally(), tablets: fleet.size() as u64, ..self.since(start).await };
        self.report.add(phase, &section);
    }

    /// Waits until the servers' memory has stopped falling, since what they have yet to give back would hide its growth.
    async fn settled(&self) -> Reading {
        let mut reading = self.meter.read().await;
        loop {
            sleep(MEMORY_SETTLES).await;
            let earlier = std::mem::replace(&mut reading, self.meter.read().await);
            if reading.memory >= earlier.memory.map(|bytes| bytes - bytes / 100) {
                return reading;
            }
        }
    }

    async fn since(&self, start: &Reading) -> Section {
        Section::between(start, &self.meter.read().await)
    }

    fn connect(&self, devices: Vec<Device>, habits: Habits, arrival: Arrival) -> Result<Fleet> {
        let (tablets, limit) = (devices.len() as u64, crate::open_files::make_room()?);
        ensure!(
            tablets + SPARE_FILES <= limit,
            "{tablets} tablets need more than {limit} open files: use more shards"
        );
        Ok(Fleet::start(devices, &self.service, habits, arrival))
    }

    async fn visit(&mut self, devices: Vec<Device>) -> Result<Fleet> {
        let fence = self.database.fence(self.patience).await?;
        let fleet = Fleet::start(
            devices,
            &self.service,
            Habits::default(),
            Arrival::Visit { at_once: VISITORS, fence },
        );
        let arrived = fleet.wait_arrived(self.patience).await;
        if arrived.is_err() {
            self.report.section(Phase::Sync).tally.merge(&fleet.take_tally());
        }
        arrived.map(|()| fleet)
    }

    /// Sends a fresh tablet to each server, and returns when the last of them verified `fence`.
    async fn scout(&mut self, phase: Phase, fence: u64) -> Result<u64> {
        let habits = Habits { retry: Duration::from_millis(50), ..Habits::default() };
        let mut scouts = Vec::new();
        for endpoint in &self.service.endpoints {
            let service = Service { endpoints: vec![endpoint.clone()], ..self.service.clone() };
            let mut devices = vec![Device::new(self.database.layout(), 0, Mode::Light)];
            self.list_buckets(&mut devices).await?;
            scouts.push(Fleet::start(devices, &service, habits, Arrival::now(Duration::ZERO)));
        }
        let mut served_us = fence;
        for scout in scouts {
            let verified_us = scout.wait_for_fence(fence, self.patience).await;
            self.report.section(phase).tally.wrong.merge(&scout.tally().wrong);
            served_us = served_us.max(verified_us?);
        }
        Ok(served_us)
    }
}

impl Section {
    pub fn with_writes(self, written: Written) -> Self {
        Self {
            changes: written.changes,
            write_seconds: written.seconds(),
            write_delays: written.delays,
            ..self
        }
    }
}

fn lag(fence: u64, verified_us: u64) -> f64 {
    verified_us.saturating_sub(fence) as f64 / 1e6
}
