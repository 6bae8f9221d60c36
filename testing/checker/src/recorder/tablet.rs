//! A tablet's life: which node it picks, when it hangs up, and how long it stays away.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::http::{self, Lines};
use super::{Progress, Run};
use crate::device::{Device, Effect};
use crate::migration;
use crate::protocol::Id;
use crate::record::{Event, TabletId};
use crate::shards::{self, MAX_TENANTS};
use crate::source::{self, Tick, USERS, User};

/// A roaming tablet leaves a node that is silent for this long. A resident waits for its node to let it go.
const SILENCE: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Habit {
    /// Always connected to one node.
    Resident { node: usize },
    /// Hangs up after a few lines, and is sometimes installed afresh.
    Flaky,
    /// Syncs, and then stays away for seconds, which with folding is as good as months.
    Absent,
    /// Syncs once, and then stays away until the run ends.
    Away,
    /// Reads slowly, so that compaction overtakes it.
    Slow,
    /// Asks for write checkpoints, both while it is connected and just before it connects.
    Writing,
    /// Hangs up after this many lines of its first download, and stays away until it is released. It is then `Absent`.
    Stranded { data_lines: usize },
}

impl Habit {
    pub const ROAMING: [Self; 5] = [Self::Writing, Self::Flaky, Self::Absent, Self::Slow, Self::Flaky];
}

pub struct Tablet {
    run: Arc<Run>,
    id: TabletId,
    user: User,
    client_id: String,
    habit: Habit,
    random: StdRng,
    device: Device,
    tick: Option<Tick>,
    tenant_ticks: [Tick; MAX_TENANTS],
    awaited_write: Option<Id>,
    seen_write: Option<Id>,
}

impl Tablet {
    pub(super) fn new(run: Arc<Run>, id: TabletId, habit: Habit, random: StdRng) -> Self {
        Self {
            run,
            id,
            user: id as User % USERS,
            // Not from the seed: the service remembers a client from earlier runs.
            client_id: format!("{:016x}", rand::random::<u64>()),
            habit,
            random,
            device: Device::default(),
            tick: None,
            tenant_ticks: [0; MAX_TENANTS],
            awaited_write: None,
            seen_write: None,
        }
    }

    /// Returns once the run is over and this tablet has everything.
    pub async fn live(mut self) {
        while !self.is_done() {
            let why = self.sync().await.map_or_else(|error| format!("{error:#}"), |()| "hung up".into());
            self.run.record.enter(Event::Disconnected { tablet: self.id, why });
            sleep(RETRY).await;
            if !self.is_ending() {
                self.between_connections().await;
            }
        }
    }

    /// Most tablets do, as current SDKs do. They get terse lines, which a node shares between returning tablets.
    fn sends_streams(&self) -> bool {
        self.id % 3 != 1
    }

    fn is_ending(&self) -> bool {
        self.run.progress().last.is_some()
    }

    fn is_done(&self) -> bool {
        self.has_all_of(&self.run.progress())
    }

    fn has_all_of(&self, progress: &Progress) -> bool {
        progress.last.is_some()
            && (self.tick, self.tenant_ticks) == (progress.last, progress.tenants_committed)
            && self.seen_write >= self.awaited_write
    }

    async fn between_connections(&mut self) {
        match self.habit {
            Habit::Flaky | Habit::Slow if self.random.random_ratio(1, 25) => {
                self.run.record.enter(Event::Wiped { tablet: self.id });
                (self.device, self.tick) = (Device::default(), None);
            }
            Habit::Absent if self.tick.is_some() => {
                let absence = Duration::from_millis(self.random.random_range(1000..12_000));
                let _ = timeout(absence, self.run.until(|progress| progress.last.is_some())).await;
            }
            Habit::Away => {
                if let (Some((_, bucket)), Some(checkpoint)) = (self.device.clock(), self.device.target()) {
                    *self.run.away.lock() = Some((bucket, checkpoint.id));
                    self.run.until(|progress| progress.last.is_some()).await;
                }
            }
            Habit::Writing => self.write().await,
            Habit::Stranded { data_lines: 0 } => {
                self.run.progress.send_modify(|progress| progress.stranded += 1);
                self.run.until(|progress| progress.stranded == 0).await;
                self.habit = Habit::Absent;
            }
            _ => {}
        }
    }

    async fn sync(&mut self) -> Result<()> {
        let (tablet, user, sends_streams) = (self.id, self.user, self.sends_streams());
        let (url, positions, run) = (self.url(), self.device.connect(sends_streams), self.run.clone());
        let mut request = json!({ "buckets": positions, "client_id": self.client_id, "raw_data": true });
        if sends_streams {
            request["streams"] = json!({ "include_defaults": true, "subscriptions": [] });
        }
        run.record.enter(Event::Connecting { tablet, user, url: url.clone(), positions, sends_streams });
        let (silence, lines_wanted) = match self.habit {
            Habit::Resident { .. } => (Duration::MAX, u32::MAX),
            Habit::Flaky => (SILENCE, self.random.random_range(1..30)),
            Habit::Slow | Habit::Writing => (SILENCE, self.random.random_range(10..300)),
            Habit::Absent | Habit::Away | Habit::Stranded { .. } => (SILENCE, u32::MAX),
        };
        let token = self.token();
        let mut lines = timeout(silence, Lines::open(&url, &token, request, self.random.random())).await??;
        for count in 1.. {
            let line = tokio::select! {
                line = timeout(silence, lines.next()) => line??.context("the node ended the stream")?,
                () = run.until(|progress| self.has_all_of(progress)) => break,
            };
            let Effect { completed, renews_token, row_ops, .. } = self.receive(line)?;
            let is_complete = completed.is_some();
            if self.is_ending() {
                continue;
            }
            match self.habit {
                _ if count >= lines_wanted => break,
                // The others stay, and a node that referred them must serve them after all.
                Habit::Flaky | Habit::Absent if renews_token && sends_streams => break,
                Habit::Absent | Habit::Away if is_complete => break,
                Habit::Stranded { ref mut data_lines } => {
                    *data_lines = if is_complete { 0 } else { *data_lines - usize::from(row_ops > 0) };
                    if *data_lines == 0 {
                        break;
                    }
                }
                Habit::Slow => sleep(Duration::from_millis(self.random.random_range(0..60))).await,
                Habit::Writing if is_complete && self.seen_write >= self.awaited_write => self.write().await,
                _ => {}
            }
        }
        Ok(())
    }

    fn receive(&mut self, line: String) -> Result<Effect> {
        let effect = self.device.receive(&line);
        self.run.record.enter(Event::Received { tablet: self.id, line });
        ensure!(effect.breaches.is_empty(), "{:?}", effect.breaches);
        if effect.completed.is_some() {
            self.tick = self.device.clock().map(|(tick, _)| tick);
            self.seen_write = self.device.target().and_then(|target| target.write_checkpoint);
            self.tenant_ticks =
                std::array::from_fn(|it| self.device.tick_in(shards::CLOCK_TABLE, it).unwrap_or(0));
            let tick = self.tick.unwrap_or(0);
            self.run.ticks.lock().insert(self.id, tick);
            self.run
                .configs
                .lock()
                .extend(self.device.target().and_then(migration::config_of).map(str::to_owned));
            let buckets = self.device.target().into_iter().flat_map(|it| it.listings.keys());
            self.run.prefixes.lock().extend(buckets.filter_map(|it| Some(it.split_once('[')?.0.to_owned())));
            self.run.progress.send_if_modified(|progress| {
                let before = (progress.seen, progress.tenants_seen);
                progress.seen = progress.seen.max(tick);
                progress.tenants_seen = std::array::from_fn(|it| before.1[it].max(self.tenant_ticks[it]));
                before != (progress.seen, progress.tenants_seen)
            });
        }
        Ok(effect)
    }

    /// Takes the latest commit for its own upload, and asks any node for the number that will confirm it.
    async fn write(&mut self) {
        let url = format!("{}/write-checkpoint2.json?client_id={}", self.url(), self.client_id);
        self.run.record.enter(Event::WriteAsked { tablet: self.id, tick: self.run.progress().committed });
        if let Ok(Ok(mut reply)) = timeout(SILENCE, http::call(&url, &self.token(), None)).await {
            // The judge takes a reply without a number for one that went back to zero.
            let number = reply.pointer_mut("/data/write_checkpoint").map(serde_json::Value::take);
            let number = number.and_then(|number| serde_json::from_value(number).ok()).unwrap_or(Id(0));
            self.run.record.enter(Event::WriteGranted { tablet: self.id, number });
            self.awaited_write = Some(number);
        }
    }

    fn url(&mut self) -> String {
        let urls = &self.run.target.urls;
        match self.habit {
            Habit::Resident { node } => urls[node].clone(),
            _ => urls[self.random.random_range(0..urls.len())].clone(),
        }
    }

    fn token(&self) -> String {
        self.run.target.signer.token(&source::user_id(self.user))
    }
}
