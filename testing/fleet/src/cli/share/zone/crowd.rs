//! The tablets, in as many simulators as their open files take, each behind HAProxies of its own.

use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result};
use bucketsync_testkit::{Haproxy, Upstream};
use futures::future::try_join_all;
use tempfile::TempDir;
use tokio::process::Command;

use crate::bench::{Report, Shard};
use crate::cli::phases::Wave;
use crate::{Device, Layout};

/// A process may have 20,000 files, and HAProxy takes two for each tablet.
const TABLETS_PER_SIMULATOR: usize = 18_000;
const TABLETS_PER_BALANCER: usize = 6000;
const CONNECTIONS_PER_BALANCER: usize = 9000;

pub struct Crowd {
    dir: TempDir,
    simulators: usize,
    balancers_for_each: usize,
}

impl Crowd {
    pub fn save(mut devices: Vec<Device>, layout: &Layout) -> Result<Self> {
        let simulators = devices.len().div_ceil(TABLETS_PER_SIMULATOR);
        let for_each = devices.len().div_ceil(simulators);
        let crowd = Self {
            dir: TempDir::new()?,
            simulators,
            balancers_for_each: for_each.div_ceil(TABLETS_PER_BALANCER),
        };
        devices.sort_by_key(|device| device.number() % simulators as u64);
        for (index, devices) in devices.chunks(for_each).enumerate() {
            Shard::first_of(1).save(&crowd.file("tablets", index), layout, devices)?;
        }
        Ok(crowd)
    }

    pub async fn start_balancers(&self, config: &str, nodes: &[Upstream]) -> Result<Vec<Haproxy>> {
        let mut balancers = Vec::new();
        for index in 0..self.simulators * self.balancers_for_each {
            // From one address, Linux is slow to find a port once 14,000 connections go to the same node.
            let source = format!("\ndefaults\n    source 127.1.{}.1\n", index % 256);
            let config =
                config.replace("\nglobal\n", "\nglobal\n    nbthread 2\n").replace("\ndefaults\n", &source);
            balancers.push(Haproxy::pass_tls(&config, nodes, CONNECTIONS_PER_BALANCER).await?);
        }
        Ok(balancers)
    }

    /// Runs `wave` with these flags for each simulator.
    pub async fn play(&self, balancers: &[Haproxy], flags: &[String]) -> Result<Vec<Report>> {
        let play = async |(index, balancers): (usize, &[Haproxy])| {
            let mut flags = flags.to_vec();
            flags.push(format!("--state={}", self.file("tablets", index).display()));
            flags.extend(balancers.iter().map(|balancer| format!("--url=https://{}", balancer.address())));
            match self.simulators {
                // A test that calls this command is not a program that could be started again.
                1 => crate::cli::parse_flags::<Wave>(&flags)?.play().await,
                _ => self.play_apart(index, &flags).await,
            }
        };
        try_join_all(balancers.chunks(self.balancers_for_each).enumerate().map(play)).await
    }

    async fn play_apart(&self, index: usize, flags: &[String]) -> Result<Report> {
        let (mut command, path) = (Command::new(std::env::current_exe()?), self.file("report", index));
        command.arg("wave").args(flags).arg("--out").arg(&path).stdin(Stdio::null()).kill_on_drop(true);
        let said = command.output().await?.stderr;
        let report = Report::load(&path).with_context(|| String::from_utf8_lossy(&said).into_owned())?;
        std::fs::remove_file(path)?;
        Ok(report)
    }

    fn file(&self, kind: &str, simulator: usize) -> PathBuf {
        self.dir.path().join(format!("{kind}-{simulator}"))
    }
}
