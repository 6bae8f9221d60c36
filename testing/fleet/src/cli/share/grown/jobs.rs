//! What is done to the grown cluster, and what is timed meanwhile.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use bucketsync_testkit::Node;
use serde_json::Value;
use tokio::time::{interval, sleep, timeout};

use super::super::super::{HEAD_START, history, step};
use super::super::company::Company;
use super::super::costs::Costs;
use super::super::stage::Stage;
use super::super::{Share, finish};
use super::archive::Archive;
use super::machine::{DiskWork, Machines};
use super::reader::Reader;
use super::{Grown, Part};
use crate::bench::{Bench, Figure, Phase, Shard};
use crate::{Device, Pace, Writer};

const VOTER_CORES: usize = 16;
const COMMIT_CORES: usize = 4;
/// Tablets that stay connected through each job, and keep their rows.
const BYSTANDERS: u64 = 100;
/// The large commit has as many rows as the writes of this many seconds, and the replica misses those of this many.
const COMMIT_SECONDS: u64 = 40;
const ABSENCE_SECONDS: u64 = 120;
const BATCH_INTERVAL: Duration = Duration::from_millis(100);
const POLL: Duration = Duration::from_millis(100);

pub struct Jobs<'a> {
    pub options: &'a Grown,
    pub share: &'a Share,
    pub company: &'a Company,
    pub archive: &'a Archive,
    pub rules: String,
    pub stage: &'a Stage,
    pub bench: &'a mut Bench,
    pub machines: &'a Machines,
    pub figures: Vec<Figure>,
}

impl<'a> Jobs<'a> {
    pub async fn run(&mut self) -> Result<()> {
        self.bench.service.endpoints = vec![self.stage.endpoint(self.voter())];
        self.first_copy().await?;
        for part in &self.options.only {
            match part {
                Part::Ingest => self.ingest().await?,
                Part::Replica => self.replica().await?,
                Part::Wave => self.wave().await?,
                Part::Batches => self.batches().await?,
                Part::Commit => self.commit().await?,
                Part::Verify => self.verify().await?,
                Part::Deploy => self.deploy().await?,
                Part::Repair => self.repair().await?,
            }
            self.say_verdict()?;
        }
        Ok(())
    }

    /// So that a run which is cut off has one.
    fn say_verdict(&self) -> Result<()> {
        let total = self.bench.report.total();
        let peak = self.machines.usage.lock().values().map(|usage| usage.peak_bytes >> 20).max();
        eprintln!(
            "So far: {} rows of {} tablets compared with Postgres, {} wrong answers, and {} MB in one node at most.",
            total.judged_rows,
            total.judged_tablets,
            total.wrong.count,
            peak.unwrap_or(0)
        );
        self.bench.report.verdict()
    }

    pub fn note(&mut self, name: &str, value: f64) {
        self.add(Figure { name: format!("grown.{name}"), value, floor: None });
    }

    /// Also says it at once, since a run may take hours.
    fn add(&mut self, figure: Figure) {
        eprintln!("{figure}");
        self.figures.push(figure);
    }

    pub fn note_usage(&mut self) {
        for (index, name) in ["voter", "replica"].into_iter().enumerate() {
            let Some(usage) = self.machines.usage.lock().remove(&index) else { continue };
            self.note(&format!("memory.{name}_peak_mb"), (usage.peak_bytes >> 20) as f64);
            if index == 0 {
                self.note(
                    "merges.largest_file_mb",
                    (usage.files.into_values().max().unwrap_or(0) >> 20) as f64,
                );
            }
        }
    }

    fn voter(&self) -> &'a Node {
        self.stage.launched.cluster.node(0)
    }

    fn disk_work(&self) -> Option<DiskWork> {
        self.voter().data_dir().ancestors().find_map(DiskWork::under)
    }

    async fn first_copy(&mut self) -> Result<()> {
        let (started, before) = (SystemTime::now(), self.disk_work());
        self.stage.restart_on(self.voter(), VOTER_CORES)?;
        step("first copy", self.bench.first_copy(started)).await?;
        let seconds = self.bench.report.sections.remove(&Phase::FirstCopy).map(|section| {
            self.bench.report.section(Phase::Sync).tally.merge(&section.tally);
            section.seconds
        });
        let kept: u64 = self.voter().data_files().iter().map(|(_, bytes)| bytes).sum();
        let (written, peak) = self
            .machines
            .usage
            .lock()
            .get(&0)
            .map(|it| (it.files.values().sum::<u64>(), it.peak_bytes))
            .unwrap_or_default();
        self.note(
            "first_copy.rows_per_s",
            self.options.rows as f64 / seconds.context("the copy was not timed")?,
        );
        self.note("first_copy.kept_mb", (kept >> 20) as f64);
        self.note("first_copy.written_over_kept", written as f64 / kept as f64);
        if let Some((after, before)) = self.disk_work().zip(before) {
            self.note("first_copy.moved_over_kept", (after.bytes - before.bytes) as f64 / kept as f64);
        }
        self.note("first_copy.peak_mb", (peak >> 20) as f64);
        Ok(())
    }

    /// Does the job under writes. Notes the longest that any reached a tablet in, and judges the tablets' rows.
    async fn beside_writes<T>(&mut self, name: &str, job: impl Future<Output = Result<T>>) -> Result<T> {
        let layout = &self.company.layout;
        let fleet =
            self.bench.attend(Shard::first_of(layout.tablets / BYSTANDERS).devices(layout, 1.0)).await?;
        let writer =
            Writer::start(&self.bench.database, Pace::steady(self.options.rate as f64), Writer::CONNECTIONS)
                .await?;
        let reader = Reader::new(&self.bench.service, &self.bench.database).await?;
        let (began, before) = (Instant::now(), self.disk_work());
        let (outcome, wait) = step(name, reader.beside(job, self.bench.patience)).await?;
        let (seconds, work) = (began.elapsed().as_secs_f64(), self.disk_work().zip(before));
        fleet.wait_for_change(self.bench.patience).await?;
        let written = writer.stop().await?;
        fleet.wait_for_fence(written.fence, self.bench.patience).await?;
        let waits = fleet.tally().from_commit_once_synced;
        self.note(&format!("{name}.longest_wait_s"), waits.quantile(1.0).unwrap_or_default().as_secs_f64());
        self.note(&format!("{name}.readers_wait_s"), wait);
        self.note(&format!("{name}.readers_rows_checked"), reader.judge().await? as f64);
        if let Some((after, before)) = work {
            self.note(&format!("{name}.disk_reads_per_s"), (after.reads - before.reads) as f64 / seconds);
            self.note(&format!("{name}.disk_mb_per_s"), (after.bytes - before.bytes) as f64 / 1e6 / seconds);
        }
        // Postgres may not have taken them at the rate asked for.
        self.note(&format!("{name}.changes_per_s"), written.changes as f64 / written.seconds());
        self.bench.settle(Phase::Sync, &fleet).await?;
        self.bench.stop(Phase::Sync, fleet).await;
        Ok(outcome)
    }

    /// Kills the voter, and starts it cold. Returns the seconds until it had served a tablet.
    async fn restart(&mut self, cores: usize) -> Result<f64> {
        self.voter().kill();
        self.voter().drop_page_cache()?;
        let began = Instant::now();
        self.stage.restart_on(self.voter(), cores)?;
        self.bench.wait_served().await.map(|()| began.elapsed().as_secs_f64())
    }

    async fn ingest(&mut self) -> Result<()> {
        self.steady("after_copy").await?;
        let seconds = self.restart(VOTER_CORES).await?;
        self.note("restart.served_s", seconds);
        self.steady("after_restart").await
    }

    async fn steady(&mut self, name: &str) -> Result<()> {
        let time = self.options.seconds / 3;
        let wait = async {
            sleep(time).await;
            Ok(())
        };
        self.beside_writes(name, wait).await
    }

    async fn replica(&mut self) -> Result<()> {
        let stage = self.stage;
        let [served, filled] = self.beside_writes("new_replica", self.start_replica()).await?;
        self.note("new_replica.served_s", served);
        self.note("new_replica.filled_s", filled);
        stage.replica().kill();
        history(self.bench, self.options.rate * ABSENCE_SECONDS, Writer::CONNECTIONS).await?;
        let [served, _] = step("the replica's return", self.start_replica()).await?;
        let copies = stage.status(stage.replica()).await["cluster"]["snapshots_received"].as_f64();
        self.note("absence.served_s", served);
        self.note("absence.copies", copies.context("the replica has no status")?);
        if !self.options.only.contains(&Part::Wave) {
            stage.replica().wipe()?;
        }
        Ok(())
    }

    /// Gives the seconds until a tablet had verified a checkpoint there, and until all of its data had arrived.
    fn start_replica(&self) -> impl Future<Output = Result<[f64; 2]>> + use<'a> {
        let (stage, visit, patience) = (self.stage, self.visit(self.stage.replica()), self.bench.patience);
        async move {
            let began = Instant::now();
            stage.restart(stage.replica())?;
            let served = visit.await?;
            let is_filled =
                |status: &Value| status["cluster"].is_object() && status["cluster"]["fill"].is_null();
            timeout(patience, until(stage, stage.replica(), is_filled))
                .await
                .context("the fill did not end")?;
            Ok([served, began.elapsed().as_secs_f64()])
        }
    }

    /// Gives the seconds until a fresh tablet has verified a checkpoint on the node.
    fn visit(&self, node: &Node) -> impl Future<Output = Result<f64>> + use<> {
        let service =
            crate::Service { endpoints: vec![self.stage.endpoint(node)], ..self.bench.service.clone() };
        let (device, patience) = (Device::sampled(&self.company.layout, 0, 1.0), self.bench.patience);
        async move {
            let (began, habits) = (Instant::now(), crate::Habits { retry: POLL / 2, ..Default::default() });
            let fleet =
                crate::Fleet::start(vec![device], &service, habits, crate::Arrival::now(Duration::ZERO));
            fleet.wait_arrived(patience).await?;
            let (seconds, (_, tally)) = (began.elapsed().as_secs_f64(), fleet.stop().await);
            anyhow::ensure!(tally.wrong.is_empty(), "{:?}", tally.wrong.examples);
            Ok(seconds)
        }
    }

    async fn wave(&mut self) -> Result<()> {
        let (stage, mut costs, database) = (self.stage, Costs::default(), self.bench.database.clone());
        if !stage.replica().is_up() {
            step("filling the replica", self.start_replica()).await?;
        }
        self.bench.service.endpoints = vec![stage.endpoint(stage.replica())];
        self.share.measure(stage, self.bench, self.company, &mut costs).await?;
        self.bench.report.sections.remove(&Phase::FirstCopy);
        costs.figures(&self.bench.report).into_iter().for_each(|figure| self.add(figure));
        stage.replica().wipe()?;
        (self.bench.service.endpoints, self.bench.database) = (vec![stage.endpoint(self.voter())], database);
        self.restart(VOTER_CORES).await.map(drop)
    }

    /// As an ORM's `in_batches` does it. Each has rows of its own, above those of the large update.
    async fn batches(&mut self) -> Result<()> {
        let (archive, client) = (self.archive, self.bench.database.connect().await?);
        let (size, count) =
            (self.options.rate * 2 / 25, (self.options.seconds / 3).div_duration_f64(BATCH_INTERVAL) as u64);
        let jobs = [("backfill", "UPDATE archive SET n = n + 1"), ("purge", "DELETE FROM archive")];
        for ((name, statement), third) in jobs.into_iter().zip(1..) {
            let job = async {
                let (began, mut ticks, mut rows) = (Instant::now(), interval(BATCH_INTERVAL), 0);
                for first in (0..count).map(|nth| archive.rows * third / 3 + nth * size) {
                    ticks.tick().await;
                    let sql = format!("{statement} WHERE {}", archive.in_key_order(first..first + size));
                    rows += client.execute(&sql, &[]).await?;
                }
                Ok(rows as f64 / began.elapsed().as_secs_f64())
            };
            let pace = self.beside_writes(name, job).await?;
            self.note(&format!("{name}.rows_per_s"), pace);
        }
        Ok(())
    }

    async fn commit(&mut self) -> Result<()> {
        self.restart(COMMIT_CORES).await?;
        let (first, client) = (self.archive.rows, self.bench.database.connect().await?);
        let rows = (self.options.rate * COMMIT_SECONDS).min(first);
        let update = |rows: &str| format!("UPDATE archive SET n = n + 1 WHERE {rows}");
        for (name, sql) in [
            ("large_update", update(&self.archive.in_key_order(0..rows))),
            ("random_update", update(&format!("n < {rows} AND tenant IS NOT NULL"))),
            ("large_insert", self.archive.insert(first..first + rows)),
        ] {
            let commit = async {
                client.batch_execute(&sql).await?;
                sleep(HEAD_START).await;
                Ok(())
            };
            self.beside_writes(name, commit).await?;
        }
        self.restart(VOTER_CORES).await.map(drop)
    }

    /// Gives how many rows a second the voter read from the source while the job ran, and whether that ended in time.
    fn watch<F: Future<Output = Result<()>>>(
        &self,
        part: Part,
        job: F,
    ) -> impl Future<Output = Result<(f64, bool)>> + use<'a, F> {
        // The others cannot be stopped.
        let may_be_left = part == Part::Verify || self.options.only.last() == Some(&part);
        let limit = if may_be_left { self.options.seconds } else { self.bench.patience };
        let (stage, voter) = (self.stage, self.voter());
        async move {
            let copied = async || rows_copied(&stage.status(voter).await).context("the voter has no status");
            let (before, began) = (copied().await?, Instant::now());
            let has_ended = timeout(limit, job).await.ok().transpose()?.is_some();
            Ok(((copied().await? - before) / began.elapsed().as_secs_f64(), has_ended))
        }
    }

    fn note_pace(&mut self, name: &str, (rows_per_second, has_ended): (f64, bool)) {
        self.note(&format!("{name}.rows_per_s"), rows_per_second);
        self.note(&format!("{name}.has_ended"), f64::from(u8::from(has_ended)));
    }

    async fn verify(&mut self) -> Result<()> {
        let verify = self.watch(Part::Verify, self.stage.launched.admin(self.voter(), &["verify"]));
        let pace = self.beside_writes("verify", verify).await?;
        self.note_pace("verify", pace);
        // Nothing else stops it.
        if pace.1 { Ok(()) } else { self.restart(VOTER_CORES).await.map(drop) }
    }

    async fn deploy(&mut self) -> Result<()> {
        let (launched, voter, file) = (&self.stage.launched, self.voter(), tempfile::NamedTempFile::new()?);
        std::fs::write(&file, self.rules.clone() + &Archive::definition("numbers", "id, n"))?;
        let words = ["deploy", "--yes", &file.path().to_string_lossy()];
        let deploy = self.watch(Part::Deploy, launched.admin(voter, &words));
        let pace = self.beside_writes("deploy", deploy).await?;
        self.note_pace("deploy", pace);
        Ok(())
    }

    /// Tablets are held until the repair ends, so they are judged only if it does in time.
    async fn repair(&mut self) -> Result<()> {
        let (stage, voter, database) = (self.stage, self.voter(), &self.bench.database);
        let writer =
            Writer::start(database, Pace::steady(self.options.rate as f64), Writer::CONNECTIONS).await?;
        let (client, before) = (database.connect().await?, rows_copied(&stage.status(voter).await));
        let lose = "SELECT pg_terminate_backend(active_pid, 1), pg_drop_replication_slot(slot_name) FROM pg_replication_slots";
        while client.batch_execute(lose).await.is_err() {}
        let (visit, mut served) = (self.visit(voter), None);
        let repair = async {
            until(stage, voter, |status| rows_copied(status) > before).await;
            served = Some(visit.await?);
            until(stage, voter, |status| {
                ["copy", "held_because"].iter().all(|key| status["source"][key].is_null())
            })
            .await;
            Ok(())
        };
        let pace = step("repair", self.watch(Part::Repair, repair)).await?;
        self.note_pace("repair", pace);
        served.into_iter().for_each(|seconds| self.note("repair.served_s", seconds));
        if pace.1 {
            let fleet = self.bench.attend(vec![Device::sampled(&self.company.layout, 0, 1.0)]).await?;
            finish(self.bench, writer, vec![fleet]).await?;
        }
        Ok(())
    }
}

fn rows_copied(status: &Value) -> Option<f64> {
    status["source"]["counters"]["rows_copied"].as_f64()
}

async fn until(stage: &Stage, node: &Node, holds: impl Fn(&Value) -> bool) {
    while !holds(&stage.status(node).await) {
        sleep(POLL).await;
    }
}
