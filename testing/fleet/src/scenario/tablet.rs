//! A tablet that knows nothing of the schema, apart from the clock table.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use bucketsync_client::{Connection, Endpoint, Event, Mode, OpKind, Tablet, Transport};
use bucketsync_testkit::TokenSigner;
use parking_lot::Mutex;
use serde_json::{Map, Value};

use super::BEAT;
use super::file::CLOCK_TABLE;
use crate::clock;

const RETRY: Duration = Duration::from_secs(1);

pub struct ScenarioTablet {
    pub user: String,
    pub tablet: Mutex<Tablet>,
    /// The time in its clock row at its last checkpoint, in microseconds. Zero before the first.
    pub clock_us: AtomicU64,
    /// The longest that a new time has taken to be verified.
    pub worst_wait_us: AtomicU64,
    /// When it first verified a checkpoint, since this was last zeroed.
    pub arrived_us: AtomicU64,
    pub retries: AtomicU64,
    pub last_failure: Mutex<String>,
    token: String,
    request: Map<String, Value>,
}

impl ScenarioTablet {
    /// `claims` is a row of the scenario's `tablets`, and `clock` the id of a row in the clock table.
    pub fn new(
        number: usize,
        mut claims: Map<String, Value>,
        clock: &str,
        signer: &TokenSigner,
        mode: Mode,
    ) -> Result<Self> {
        let user = claims
            .get("sub")
            .and_then(Value::as_str)
            .context("each tablet needs a `sub`, as text")?
            .to_owned();
        let request = claims.remove("request").map(serde_json::from_value).transpose()?.unwrap_or_default();
        let mut all = TokenSigner::claims(&user, Duration::from_hours(1));
        claims.into_iter().for_each(|(name, value)| all[name] = value);
        all["clock"] = clock.into();
        let (clock_us, worst_wait_us, arrived_us, retries, last_failure) = Default::default();
        let tablet = Tablet::new(format!("tablet-{number}"), mode).into();
        Ok(Self {
            user,
            tablet,
            clock_us,
            worst_wait_us,
            arrived_us,
            retries,
            last_failure,
            token: signer.sign(&all),
            request,
        })
    }

    /// Returns only if it is given a wrong answer.
    pub async fn sync(&self, endpoint: &Endpoint, transport: Transport) -> Result<()> {
        loop {
            let request = self.tablet.lock().connect_with(&self.request);
            let failure = match Connection::open(endpoint, &self.token, &request, transport).await {
                Ok(connection) => {
                    self.follow(connection, transport).await.with_context(|| format!("user {}", self.user))?
                }
                Err(error) => error.to_string(),
            };
            *self.last_failure.lock() = failure;
            self.retries.fetch_add(1, Relaxed);
            tokio::time::sleep(RETRY).await;
        }
    }

    /// Returns why the stream ended.
    async fn follow(&self, mut connection: Connection, transport: Transport) -> Result<String> {
        let mut received_us = self.clock_us.load(Relaxed);
        loop {
            let line = match connection.next_line().await {
                Ok(Some(line)) => line,
                Ok(None) => return Ok("the server ended the stream".into()),
                Err(error) => return Ok(error.to_string()),
            };
            match self.tablet.lock().receive(transport.format(), line)? {
                Event::Data(data) => {
                    for op in data
                        .ops
                        .iter()
                        .filter(|op| matches!(op.op, OpKind::Put) && op.row().object_type == CLOCK_TABLE)
                    {
                        received_us = serde_json::from_str::<Value>(op.row().data)?["us"]
                            .as_u64()
                            .context("a clock row has no time")?;
                    }
                }
                Event::Complete(_) => {
                    let _ = self.arrived_us.compare_exchange(0, clock::now(), Relaxed, Relaxed);
                    let before = self.clock_us.load(Relaxed);
                    if (1..received_us).contains(&before) {
                        // Beats that were skipped have waited longer than the one that came.
                        let oldest = if before > 1 {
                            received_us.min(before + BEAT.as_micros() as u64)
                        } else {
                            received_us
                        };
                        self.worst_wait_us.fetch_max(clock::now().saturating_sub(oldest), Relaxed);
                    }
                    self.clock_us.store(received_us, Relaxed);
                }
                _ => {}
            }
        }
    }
}
