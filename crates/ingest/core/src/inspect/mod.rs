//! Operators' questions that only read: from the row index, and from the source on connections of their own. The
//! pipeline never waits for them.

mod client_schema;
mod copies;
mod fixture;
mod gains;
mod grouped;
mod joined;
mod near_miss;
mod preview;
mod readers;
mod regrouping;
mod row;
mod row_security;
mod sample;
mod savings;
mod scan;
mod tally;

use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::{Catalog, Value};
use bucketsync_rules::{BoundTable, Plan, Star};
use bucketsync_source_api::{Field, Severity, Snapshot, Table, Tuple, ValueOptions, Wanted, WhenAwaited};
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
use crate::api::sources::SourceId;
use crate::index::progress::SourceProgress;
use crate::rows::decode::decode_row;
use crate::rows::rules::{ReaderIndex, views, wanted_by};
use crate::schema::SourceSchema;
use crate::source::{Named, SourceClient, SourceConnection};
use crate::state::{Listed, State};
use crate::table::Evolution;
use crate::{ConfigHistory, IndexError, Refusal, RowIndex};

/// After this, `explain` answers without the source.
const SOURCE_LIMIT: Duration = Duration::from_secs(5);

pub struct Inspector {
    /// Those of this node's service config, in their order.
    connections: Vec<Named<dyn SourceClient>>,
    index: Arc<RowIndex>,
    /// One question of each kind reads the source at a time, since each takes three of its connections.
    reading_row: Mutex<()>,
    previewing: Mutex<()>,
    /// For a dry run's lookups.
    memory_bytes: usize,
}

impl Inspector {
    pub fn new(connections: Vec<Named<dyn SourceClient>>, index: Arc<RowIndex>, memory_bytes: usize) -> Self {
        Self { connections, index, reading_row: Mutex::default(), previewing: Mutex::default(), memory_bytes }
    }

    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&RowIndex) -> Result<T, IndexError> + Send + 'static,
    ) -> Result<T, Refusal> {
        let index = self.index.clone();
        let outcome = tokio::task::spawn_blocking(move || read(&index)).await;
        Ok(outcome.map_err(|error| Refusal::Unavailable(error.to_string()))??)
    }

    /// How many errors a check of the first source finds with this node's login, for the active and the pending config.
    pub async fn source_errors(&self) -> Result<usize, Refusal> {
        let state = self.read(State::load_without_tables).await?.unwrap_or_default();
        let (layout, configs) = (state.layout_in_use(), state.configs);
        let catalogs = configs.active.iter().chain(&configs.pending);
        let plans = Vec::from_iter(
            catalogs.filter_map(|it| Some(Plan::compile_stored(it).ok()?.of_source(&layout, 0))),
        );
        let mut errors = 0;
        for plan in &plans {
            let (found, _) =
                self.connections[0].source.check(&wanted_by(plan.definitions()), Some(plan)).await?;
            errors += found.iter().filter(|it| it.severity == Severity::Error).count();
        }
        Ok(errors)
    }

    pub async fn config_history(&self) -> Result<ConfigHistory, Refusal> {
        let load =
            |index: &RowIndex| ConfigHistory::load(index, &State::load(index, None)?.unwrap_or_default());
        self.read(load).await
    }

    /// What `now()` is in the log, for a source's rows.
    async fn now(&self, state: &State, id: SourceId) -> Result<i64, Refusal> {
        let number = state.sources[id].tables.source_number();
        Ok(self.read(move |index| SourceProgress::load(index, number)).await?.clock)
    }

    async fn connect(&self, state: &State, id: SourceId) -> Result<Arc<dyn SourceConnection>, Refusal> {
        let listed = Vec::from_iter(self.connections.iter().map(|it| Listed { id: &it.id, tags: &it.tags }));
        let missing = || {
            Refusal::Unavailable(format!(
                "the leader's service.yaml lacks source `{}`",
                state.sources[id].name
            ))
        };
        let connection = &self.connections[state.place_in(&listed, id).ok_or_else(missing)?];
        Ok(connection.source.connect(state.dataset(id)).await?)
    }

    /// Gives the stored `tables` in a form that can be read from it.
    async fn snapshot<'t>(
        &self,
        (state, id): (&State, SourceId),
        tables: impl Iterator<Item = &'t Table>,
    ) -> Result<(Box<dyn Snapshot>, Vec<Table>), Refusal> {
        let (connection, mut tables) = (self.connect(state, id).await?, Vec::from_iter(tables.cloned()));
        if tables.iter().any(|it| it.decoder.is_none()) {
            let wanted =
                Wanted { names: tables.iter().map(|it| it.name.clone()).collect(), ..Wanted::default() };
            tables = connection.describe(&wanted).await?.tables.into_iter().map(|it| it.0).collect();
        }
        Ok((connection.snapshotter().await?.snapshot(WhenAwaited::GiveUp).await?, tables))
    }

    async fn state(&self) -> Result<State, Refusal> {
        let form = self.connections.iter().find_map(|it| it.source.own_form());
        Ok(self.read(move |index| State::load(index, form)).await?.unwrap_or_default())
    }
}

/// The active config, and the names of its buckets.
fn active_plan(state: &State) -> Result<(Plan, &Catalog), Refusal> {
    let catalog = state.configs.active.as_ref();
    let catalog = catalog.ok_or_else(|| Refusal::Unavailable("no sync config is active".into()))?;
    Ok((Plan::compile_stored(catalog).map_err(|error| Refusal::Unavailable(error.to_string()))?, catalog))
}

/// The same, with only one source's tables.
fn active_part(state: &State, id: SourceId) -> Result<(Plan, &Catalog), Refusal> {
    active_plan(state).map(|(plan, catalog)| (plan.of_source(&state.layout_in_use(), id.nth()), catalog))
}

/// The tables that a plan reads. It fails if a deploy would refuse the plan.
async fn describe(connection: &dyn SourceConnection, plan: &Plan) -> Result<SourceSchema, Refusal> {
    let schema = connection.describe(&wanted_by(plan.definitions())).await?;
    let findings = crate::validate::check_plan(plan, &schema);
    match findings.iter().find(|it| it.severity == Severity::Error || it.is_missing_table) {
        Some(error) => Err(Refusal::Invalid(error.to_string())),
        None => Ok(schema),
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
        Self::following(plan, readers, table, &Evolution::default(), is_wanted)
    }

    /// With the renamed columns and the ids that tablets know the table by.
    fn following(
        plan: &Plan,
        readers: &ReaderIndex,
        table: &Table,
        evolution: &Evolution,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Self {
        let wanted = readers.of(table.names()).into_iter().filter(|&it| is_wanted(it));
        let mut views = views(table, |_| Star::Always);
        for (view, name) in views.iter_mut().zip(table.names()) {
            // A rule outlasts its table's name.
            let rule = evolution.id_rule(name).or_else(|| evolution.id_rule(&table.name));
            view.id_columns = rule.map_or(Vec::new(), |it| it.indexes_in(table));
        }
        let bound = Some(plan.bind_views(&views, &evolution.renamed(table), &[], wanted));
        Self { bound: bound.into_iter().filter(|it| !it.is_empty()).collect(), values: plan.value_options() }
    }

    fn reads(&self, column: usize) -> bool {
        self.bound.iter().any(|bound| bound.reads()[column])
    }

    fn decode<'a>(&self, table: &'a Table, tuple: &'a Tuple) -> Result<Vec<Value<'a>>, Refusal> {
        let mut given = tuple.fields();
        let fields = given.by_ref().collect::<Result<Vec<_>, _>>()?;
        let Some(decoder) = table.decoder.as_deref().filter(|_| fields.len() == table.columns.len()) else {
            return Err(Refusal::Unavailable(format!("{} changed while it was being read", table.name)));
        };
        let texts = fields.iter().enumerate().map(|(index, field)| match *field {
            Field::Text(text) if self.reads(index) => Some(text),
            _ => None,
        });
        let unreadable = |why| Refusal::Unavailable(format!("a row of {} cannot be read: {why}", table.name));
        decode_row(decoder, texts, table.has_documents.then(|| given.document()), self.values)
            .map_err(unreadable)
    }
}
