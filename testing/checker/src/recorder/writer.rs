//! Commits transactions one at a time, and leaves none in doubt.
//!
//! A transaction begins by moving the clock, and fails unless the clock reads what it should. So it can be sent
//! any number of times and commits once, even if an earlier attempt is still on its way.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::transactions::Generator;
use super::{Run, Workload};
use crate::record::Event;
use crate::shards::Tenant;
use crate::source::{self, Change, Session, State, Tick, Transaction};

pub const RETRY: Duration = Duration::from_millis(100);

pub struct Writer {
    /// Unless it writes the checker's own database.
    tenant: Option<Tenant>,
    uri: String,
    state: State,
    /// What the source's clock reads. It differs from the state's tick only after a rewind.
    clock: Tick,
    generator: Generator,
    client: Option<Box<dyn Session>>,
}

enum Outcome {
    Committed,
    /// The source has lost commits, and now holds this.
    Rewound(State),
}

pub async fn keep_writing(run: Arc<Run>, tenant: Option<Tenant>, pause: Duration) {
    let mut turns = interval(pause);
    turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        turns.tick().await;
        let mut writer = tenant.map_or(&run.writer, |it| &run.tenants[it]).lock().await;
        if run.progress().is_writing {
            writer.commit(&run, None).await;
        }
    }
}

impl Writer {
    pub fn new(
        tenant: Option<Tenant>,
        uri: String,
        state: State,
        random: StdRng,
        workload: Workload,
    ) -> Self {
        let generator = Generator::new(&state, random, workload);
        Self { tenant, uri, clock: state.tick, generator, state, client: None }
    }

    /// Its tenant has moved there.
    pub fn turn_to(&mut self, uri: String) {
        (self.uri, self.client) = (uri, None);
    }

    /// Enters what the database holds now.
    pub(super) async fn end(&self, run: &Run) -> Result<()> {
        let source = source::connect(&self.uri).await?.read().await?;
        self.enter(run, Event::Ended { source });
        Ok(())
    }

    fn enter(&self, run: &Run, event: Event) {
        run.record.enter(match self.tenant {
            Some(tenant) => Event::OfTenant(tenant, event.into()),
            None => event,
        })
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// Commits this change, or else some random ones. It waits for as long as the source is away.
    pub(super) async fn commit(&mut self, run: &Run, change: Option<Change>) -> Tick {
        loop {
            self.state.tick += 1;
            let tick = self.state.tick;
            let changes = self.plan(change.clone());
            let undoes = self.generator.random.random_ratio(1, 20);
            let transaction = Transaction { clock: self.clock, tick, changes: changes.clone(), undoes };
            let migrations = changes.iter().filter(|it| matches!(it, Change::Migrate(_))).count() as u64;
            self.enter(run, Event::Transaction { tick, changes });
            match self.send_until_known(&transaction).await {
                Outcome::Committed => {
                    self.clock = tick;
                    self.enter(run, Event::Committed { tick });
                    run.progress.send_modify(|progress| {
                        *self
                            .tenant
                            .map_or(&mut progress.committed, |it| &mut progress.tenants_committed[it]) = tick;
                        progress.migrations += migrations;
                    });
                    return tick;
                }
                Outcome::Rewound(state) => {
                    self.enter(run, Event::Rewound { tick: tick + 1, to: state.tick });
                    (self.clock, self.state) = (state.tick, State { tick: tick + 1, ..state });
                }
            }
        }
    }

    fn plan(&mut self, given: Option<Change>) -> Vec<Change> {
        let count = if given.is_some() { 1 } else { self.generator.random.random_range(1..=10) };
        let next = |_| {
            let change = given.clone().unwrap_or_else(|| self.generator.change(&self.state));
            self.state.apply(&change);
            change
        };
        (0..count).map(next).collect()
    }

    async fn send_until_known(&mut self, transaction: &Transaction) -> Outcome {
        loop {
            match self.attempt(transaction).await {
                Ok(outcome) => return outcome,
                Err(_) => sleep(RETRY).await,
            }
        }
    }

    async fn attempt(&mut self, transaction: &Transaction) -> Result<Outcome> {
        let mut client = match self.client.take() {
            Some(client) => client,
            None => {
                let mut client = source::connect(&self.uri).await?;
                match client.read_clock().await? {
                    clock if clock == self.clock => client,
                    clock if clock == self.state.tick => return Ok(Outcome::Committed),
                    _ => return Ok(Outcome::Rewound(client.read().await?)),
                }
            }
        };
        client.commit(transaction).await?;
        self.client = Some(client);
        Ok(Outcome::Committed)
    }
}
