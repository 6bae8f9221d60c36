//! The tables and columns that a sync config gives tablets.

use std::collections::BTreeMap;

use bucketsync_rules::{ClientType, ParameterType, Plan, StarLimit};
use bucketsync_source_api::{Table, WhenAwaited};
use serde::{Deserialize, Serialize};

use super::sample::sample_fields;
use super::{Inspector, active_plan, describe};
use crate::Refusal;
use crate::rows::rules::ReaderIndex;
use crate::schema::source_tables::source_tables;
use crate::source::SourceClient;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientSchema {
    /// Each table's columns but `id`, in the order in which the queries first give them.
    pub tables: BTreeMap<String, Vec<(String, ClientType)>>,
    /// The parameters of each stream that an app can subscribe to.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub streams: BTreeMap<String, BTreeMap<String, ParameterType>>,
}

impl ClientSchema {
    /// Needs no node.
    pub async fn read(source: &dyn SourceClient, plan: &Plan) -> Result<Self, Refusal> {
        let connection = source.connect(0).await?;
        let mut tables = Vec::from_iter(describe(&*connection, plan).await?.tables().cloned());
        if tables.iter().any(|it| it.has_documents) {
            let snapshot = connection.snapshotter().await?.snapshot(WhenAwaited::GiveUp).await?;
            sample_fields(&*snapshot, &mut tables, plan.value_options()).await?;
        }
        Ok(Self::of(plan, &tables))
    }

    /// From those of several sources, each of which was read under [its part](Plan::of_source) of one plan.
    pub fn merged(parts: Vec<Self>) -> Self {
        let mut all = Self::default();
        let mut known = BTreeMap::new();
        for Self { tables, streams } in parts {
            tables.into_iter().for_each(|(name, columns)| all.add(name, columns));
            for (stream, parameters) in streams {
                let merged = all.streams.entry(stream.clone()).or_default();
                for (name, found) in parameters {
                    // A source has `Any` for a parameter that meets none of its columns.
                    let agreed = merged.entry(name.clone()).or_insert(found);
                    if found != ParameterType::Any {
                        let so_far = known.entry((stream.clone(), name)).or_insert(found);
                        *so_far = if *so_far == found { found } else { ParameterType::Any };
                        *agreed = *so_far;
                    }
                }
            }
        }
        all
    }

    pub(super) fn of<'a>(plan: &Plan, tables: impl IntoIterator<Item = &'a Table>) -> Self {
        Self::limited(plan, tables, |_| &[])
    }

    /// Without the columns that `*` leaves out of each table beside a mask.
    fn limited<'a>(
        plan: &Plan,
        tables: impl IntoIterator<Item = &'a Table>,
        limits: impl Fn(&Table) -> &'a [StarLimit],
    ) -> Self {
        let tables = Vec::from_iter(tables);
        let streams = plan.stream_parameters(&source_tables(tables.iter().copied()));
        let (mut schema, readers) = (Self { streams, ..Self::default() }, ReaderIndex::new(plan));
        for table in tables {
            let under_each_name = source_tables([table]);
            let synced = readers.of(table.names()).into_iter();
            let synced = synced.flat_map(|it| plan.synced_columns(it, &under_each_name, limits(table)));
            synced.for_each(|(name, columns)| schema.add(name, columns));
        }
        schema
    }

    fn add(&mut self, table: String, columns: Vec<(String, ClientType)>) {
        let known = self.tables.entry(table).or_default();
        for (name, ty) in columns {
            match known.iter_mut().find(|(known, _)| *known == name) {
                Some((_, known)) => *known = ty.max(*known),
                None => known.push((name, ty)),
            }
        }
    }

    /// Each as `table.column`, of the tables that both have.
    pub(super) fn columns_added_to(&self, old: &Self) -> Vec<String> {
        let both =
            self.tables.iter().filter_map(|(table, columns)| Some((table, columns, old.tables.get(table)?)));
        let added = both.flat_map(|(table, columns, old)| {
            let added = columns.iter().filter(|(name, _)| old.iter().all(|(old, _)| old != name));
            added.map(move |(name, _)| format!("{table}.{name}"))
        });
        added.collect()
    }
}

impl Inspector {
    /// Of the active config, and of the source's tables as ingest last saw them.
    pub async fn client_schema(&self) -> Result<ClientSchema, Refusal> {
        let state = self.state().await?;
        let ((plan, _), mut tables) = (active_plan(&state)?, Vec::new());
        for id in state.sources.ids() {
            let own = state.sources[id].tables.values().filter_map(|tracked| tracked.description.as_deref());
            if own.clone().any(|it| it.has_documents) {
                let (snapshot, mut own) = self.snapshot((&state, id), own).await?;
                sample_fields(&*snapshot, &mut own, plan.value_options()).await?;
                tables.extend(own);
            } else {
                tables.extend(own.cloned());
            }
        }
        let limits = |table: &Table| {
            let mut all = state.sources.iter().flat_map(|it| it.tables.values());
            all.find(|it| it.name == table.name).map_or(&[][..], |it| &it.evolution.star_limits)
        };
        Ok(ClientSchema::limited(&plan, &tables, limits))
    }
}
