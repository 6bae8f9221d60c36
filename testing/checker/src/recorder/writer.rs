//! Commits transactions one at a time, and leaves none in doubt.
//!
//! A transaction begins by moving the clock, and fails unless the clock reads what it should. So it can be sent
//! any number of times and commits once, even if an earlier attempt is still on its way.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::Run;
use super::transactions::Generator;
use crate::record::Event;
use crate::source::{self, Change, Session, State, Tick, Transaction};

const RETRY: Duration = Duration::from_millis(100);

pub struct Writer {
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

pub async fn keep_writing(run: Arc<Run>, pause: Duration) {
    let mut turns = interval(pause);
    turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        turns.tick().await;
        let mut writer = run.writer.lock().await;
        if run.progress().is_writing {
            writer.commit(&run, None).await;
        }
    }
}

impl Writer {
    pub fn new(state: State, random: StdRng, migrates: bool) -> Self {
        Self { clock: state.tick, generator: Generator::new(&state, random, migrates), state, client: None }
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
            run.record.enter(Event::Transaction { tick, changes });
            match self.send_until_known(&run.target.source, &transaction).await {
                Outcome::Committed => {
                    self.clock = tick;
                    run.record.enter(Event::Committed { tick });
                    run.progress.send_modify(|progress| {
                        progress.committed = tick;
                        progress.migrations += migrations;
                    });
                    return tick;
                }
                Outcome::Rewound(state) => {
                    run.record.enter(Event::Rewound { tick: tick + 1, to: state.tick });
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

    async fn send_until_known(&mut self, uri: &str, transaction: &Transaction) -> Outcome {
        loop {
            match self.attempt(uri, transaction).await {
                Ok(outcome) => return outcome,
                Err(_) => sleep(RETRY).await,
            }
        }
    }

    async fn attempt(&mut self, uri: &str, transaction: &Transaction) -> Result<Outcome> {
        let mut client = match self.client.take() {
            Some(client) => client,
            None => {
                let mut client = source::connect(uri).await?;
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
