//! Operators' questions that only read: from the row index, and from the source on connections of their own. The
//! pipeline never waits for them.

mod client_schema;
mod fixture;
mod gains;
mod joined;
mod near_miss;
mod preview;
mod regrouping;
mod row;
mod row_security;
mod savings;
mod tally;

use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::{Catalog, Value};
use bucketsync_postgres_api::{Connection, Field, Publication, Severity, Source, Table, Tuple, ValueOptions};
use bucketsync_rules::{BoundTable, Plan, Star};
use tokio::sync::Mutex;

pub use self::client_schema::ClientSchema;
pub use self::fixture::{Fixture, FixtureRow, FixtureTable};
pub use self::gains::{Gains, TableGain};
pub use self::joined::Unplaced;
pub use self::near_miss::{DenialRequest, NearMiss, PassedOver};
pub use self::preview::{PreviewRequest, SAMPLED_TABLETS};
pub use self::row::{RowInBucket, RowReport, SourceRow};
pub use self::row_security::{Exposure, SecurityReport, compare_with_row_security};
pub use self::tally::{DefinitionChange, DefinitionPreview, FleetPreview, Preview};
use crate::index::progress::Progress;
use crate::rows::rules::{ReaderIndex, decode_row, value_options, views};
use crate::state::State;
use crate::{ConfigHistory, IndexError, Refusal, RowIndex};

/// After this, `explain` answers without the source.
const SOURCE_LIMIT: Duration = Duration::from_secs(5);

pub struct Inspector {
    source: Arc<dyn Source>,
    index: Arc<RowIndex>,
    /// One question of each kind reads the source at a time, since each takes three of its connections.
    reading_row: Mutex<()>,
    previewing: Mutex<()>,
}

impl Inspector {
    pub fn new(source: Arc<dyn Source>, index: Arc<RowIndex>) -> Self {
        Self { source, index, reading_row: Mutex::default(), previewing: Mutex::default() }
    }

    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&RowIndex) -> Result<T, IndexError> + Send + 'static,
    ) -> Result<T, Refusal> {
        let index = self.index.clone();
        let outcome = tokio::task::spawn_blocking(move || read(&index)).await;
        Ok(outcome.map_err(|error| Refusal::Unavailable(error.to_string()))??)
    }

    pub async fn config_history(&self) -> Result<ConfigHistory, Refusal> {
        self.read(|index| ConfigHistory::load(index, State::load(index)?.unwrap_or_default())).await
    }

    /// What `now()` is in the log.
    async fn now(&self) -> Result<i64, Refusal> {
        Ok(self.read(Progress::load).await?.clock)
    }

    async fn state(&self) -> Result<State, Refusal> {
        Ok(self.read(State::load).await?.unwrap_or_default())
    }
}

/// The active config, and the names of its buckets.
fn active_plan(state: &State) -> Result<(Plan, &Catalog), Refusal> {
    let catalog = state.configs.active.as_ref();
    let catalog = catalog.ok_or_else(|| Refusal::Unavailable("no sync config is active".into()))?;
    Ok((Plan::compile_stored(catalog).map_err(|error| Refusal::Unavailable(error.to_string()))?, catalog))
}

/// The tables that a plan reads. It fails if a deploy would refuse the plan.
async fn describe(connection: &dyn Connection, plan: &Plan) -> Result<Publication, Refusal> {
    let readers = ReaderIndex::new(plan);
    let publication = connection.describe(&|name| !readers.of([name].into_iter()).is_empty()).await?;
    let findings = crate::validate::check_plan(plan, &publication);
    match findings.iter().find(|it| it.severity == Severity::Error || it.is_missing_table) {
        Some(error) => Err(Refusal::Invalid(error.to_string())),
        None => Ok(publication),
    }
}

async fn in_time<T>(read: impl Future<Output = Result<T, Refusal>>) -> Result<T, Refusal> {
    let late = |_| Refusal::Unavailable("it did not answer in time".into());
    tokio::time::timeout(SOURCE_LIMIT, read).await.map_err(late)?
}

/// One plan's queries on one table. A column that the table lacks reads as NULL.
struct Queries {
    bound: Vec<BoundTable>,
    values: ValueOptions,
}

impl Queries {
    fn new(plan: &Plan, readers: &ReaderIndex, table: &Table, is_wanted: impl Fn(usize) -> bool) -> Self {
        let wanted = readers.of(table.names()).into_iter().filter(|&it| is_wanted(it));
        let bound = Some(plan.bind_views(&views(table, |_| Star::Always), &[], &[], wanted));
        Self { bound: bound.into_iter().filter(|it| !it.is_empty()).collect(), values: value_options(plan) }
    }

    fn reads(&self, column: usize) -> bool {
        self.bound.iter().any(|bound| bound.reads()[column])
    }

    fn decode<'a>(&self, table: &'a Table, tuple: &'a Tuple) -> Result<Vec<Value<'a>>, Refusal> {
        let fields = tuple.fields().collect::<Result<Vec<_>, _>>()?;
        if fields.len() != table.columns.len() {
            return Err(Refusal::Unavailable(format!("{} changed while it was being read", table.name)));
        }
        let columns =
            table.columns.iter().zip(&fields).enumerate().map(|(index, (column, field))| match *field {
                Field::Text(text) if self.reads(index) => (&column.ty, Some(text)),
                _ => (&column.ty, None),
            });
        Ok(decode_row(columns, self.values))
    }
}
