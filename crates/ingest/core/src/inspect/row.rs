//! Which buckets hold a source row according to the row index, and what the queries make of the source's row now.

use std::collections::{BTreeMap, HashSet};

use bucketsync_model::{OpId, bucket_prefix};
use bucketsync_row_index::{Key, RowIndex, TableId, Value};
use bucketsync_rules::{Definition, GroupMember, GroupPlan, Hop, Output, Plan, Role, Scratch};
use bucketsync_source_api::{Field, RowScope, Selection, Table, TableName, Tuple};
use futures::TryStreamExt;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::joined::Unplaced;
use super::{Inspector, Queries, active_part, active_plan, in_time};
use crate::Refusal;
use crate::api::sources::SourceId;
use crate::index::marks::{GroupRole, Marks};
use crate::index::record::{Live, RowRecord};
use crate::rows::room::{Room, TOO_LARGE};
use crate::rows::rules::ReaderIndex;
use crate::schema::UNQUALIFIED;
use crate::state::{SourceState, State};
use crate::table::Description;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowReport {
    pub table: String,
    pub key_columns: Vec<String>,
    /// Empty if there is no such row, or if no query puts it in a bucket.
    pub buckets: Vec<RowInBucket>,
    /// As the source prints it, if it has the row, and otherwise as it was given.
    pub key: Vec<String>,
    pub source: SourceRow,
}

impl RowReport {
    /// Of its table, without the name of the source.
    pub fn schema_and_name(&self) -> (&str, &str) {
        let table = self.table.split_once(':').map_or(&*self.table, |(_, table)| table);
        table.split_once('.').unwrap_or((UNQUALIFIED, table))
    }
}

/// What the source says about a row now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum SourceRow {
    #[default]
    Missing,
    /// It is missing, or the publication's row filter leaves it out.
    MissingOrUnpublished,
    Present {
        /// The buckets in which it belongs.
        buckets: Vec<String>,
        /// Why each of the other queries on its table passes it over.
        rejections: Vec<String>,
        /// Its outputs that go through parents.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        joined: Vec<Unplaced>,
        /// For each of those buckets whose name is sealed, its parameters with the row's own values.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        unsealed: BTreeMap<String, String>,
    },
    Unknown {
        why: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowInBucket {
    pub bucket: String,
    pub object_type: String,
    pub object_id: String,
    /// The op that holds the row's current data.
    pub op: OpId,
}

impl Inspector {
    /// With several sources, `table` may begin with a source's id and a colon. Otherwise the row is looked for in each source that has the table.
    pub async fn row(&self, table: &str, key: Vec<String>) -> Result<RowReport, Refusal> {
        let state = self.state().await?;
        let named = table.split_once(':').and_then(|(id, rest)| Some((state.layout().position(id)?, rest)));
        let (only, table) = named.map_or((None, table), |(nth, rest)| (Some(nth), rest));
        let sources = state.sources.ids().filter(|id| only.is_none_or(|nth| nth == id.nth()));
        // It may be spelt as the source has it, or as a query would.
        let find = |source| find_table(source, table).or_else(|| find_table(source, &unquoted(table)));
        let tables = sources.filter_map(|id| Some((id, find(&state.sources[id])?)));
        let reports = tables.map(|(id, table)| self.row_in((&state, id), table, key.clone()));
        let reports = futures::future::try_join_all(reports).await?.into_iter();
        // A source that could not be asked may be the one that has the row.
        let rank = |it: &RowReport| match it.source {
            _ if !it.buckets.is_empty() => 0,
            SourceRow::Present { .. } => 1,
            SourceRow::Unknown { .. } => 2,
            _ => 3,
        };
        let unknown = || {
            let mut names = state.sources.iter().flat_map(|it| it.tables.values()).flat_map(|it| it.names());
            let meant = unquoted(table).to_lowercase();
            let is_near = |it: &&TableName| {
                [it.to_string(), it.name.clone()].iter().any(|it| it.to_lowercase() == meant)
            };
            Refusal::Invalid(match names.find(is_near) {
                Some(near) => format!("no synced table is called {table}; did you mean {near}?"),
                None => format!("{table} is not published, or the sync config does not read it"),
            })
        };
        reports.min_by_key(rank).ok_or_else(unknown)
    }

    async fn row_in(
        &self,
        (state, at): (&State, SourceId),
        (name, parts): (&TableName, Parts<'_>),
        key: Vec<String>,
    ) -> Result<RowReport, Refusal> {
        let description = parts[0].1;
        let key_columns = match description.identity.key() {
            Some(key) => key.iter().map(|&column| description.columns[column].name.clone()).collect_vec(),
            None => description.columns.iter().map(|column| column.name.clone()).collect(),
        };
        if key_columns.len() != key.len() {
            return Err(Refusal::Invalid(format!(
                "a row of {name} is identified by {}",
                key_columns.join(", ")
            )));
        }
        let (key, mut source) = match in_time(self.ask_source((state, at), &parts, &key)).await {
            Ok(found) => found,
            Err(Refusal::Invalid(why)) => {
                return Err(Refusal::Invalid(format!("that is not a key of {name}: {why}")));
            }
            Err(why) => (key, SourceRow::Unknown { why: why.to_string() }),
        };

        let (active, mut buckets) = (state.configs.active_definitions(), Vec::new());
        let identity = key.iter().map(|value| Some(value.as_str())).collect_vec();
        for (id, description) in parts {
            let stored = self.record(state, id, &identity).await?;
            let record =
                RowRecord::decode(&stored).map_err(|error| Refusal::Unavailable(error.to_string()))?;
            buckets.extend(record.outputs.iter().filter_map(|Live { place, put, .. }| {
                Some(RowInBucket {
                    bucket: format!("{}{}", active.get(&place.definition)?, place.parameters),
                    object_type: place.object_type.unwrap_or(&description.name.name).to_owned(),
                    object_id: place.object_id.to_string(),
                    op: put.id,
                })
            }));
        }
        // A share belongs in either of two lookups.
        if let SourceRow::Present { buckets: expected, .. } = &mut source {
            let (plan, catalog) = active_plan(state)?;
            let prefix = |definition: usize| &*catalog.prefixes[&plan.definitions()[definition].fingerprint];
            let all = expected.clone();
            for (own, definition) in plan.definitions().iter().enumerate() {
                // One that nobody holds is in neither.
                if let Some(Role::Share { direct, .. }) = definition.role()
                    && !all.iter().any(|it| bucket_prefix(it) == prefix(direct))
                {
                    expected.retain(|it| bucket_prefix(it) != prefix(own));
                }
                if let Some(Role::Share { direct: counterpart, .. } | Role::Direct { share: counterpart, .. }) =
                    definition.role()
                    && buckets.iter().any(|it| bucket_prefix(&it.bucket) == prefix(counterpart))
                {
                    expected.retain(|it| bucket_prefix(it) != prefix(own));
                }
            }
        }
        let table = match state.sources.are_several() {
            true => format!("{}:{name}", state.sources[at].name),
            false => name.to_string(),
        };
        Ok(RowReport { table, key_columns, buckets, key, source })
    }

    /// In whichever order its table is kept. A record may move between two reads, but only one way.
    async fn record(
        &self,
        state: &State,
        table: TableId,
        identity: &[Option<&str>],
    ) -> Result<Value, Refusal> {
        let key = Key::sorted_record(table, state.seed, identity);
        let read = move |index: &RowIndex| {
            let unsorted = index.get(key.unsorted())?;
            if unsorted.is_empty() { index.get(key) } else { Ok(unsorted) }
        };
        self.read(read).await
    }

    /// The groups among whose first rows this one is, according to the row index.
    async fn groups_that_show(
        &self,
        state: &State,
        parts: &[(TableId, &Description)],
        key: &[String],
    ) -> Result<Vec<Key>, Refusal> {
        let (identity, mut groups) = (key.iter().map(|value| Some(value.as_str())).collect_vec(), Vec::new());
        for (id, _) in parts {
            let stored = self.record(state, *id, &identity).await?;
            let marks = RowRecord::decode(&stored).and_then(|it| Marks::decode(it.marks));
            let marks = marks.map_err(|error| Refusal::Unavailable(error.to_string()))?;
            groups
                .extend(marks.memberships.iter().filter(|it| it.role == GroupRole::Shown).map(|it| it.group));
        }
        Ok(groups)
    }

    /// Places a row again with no seal, since a sealed name cannot be read back.
    async fn unsealed_parameters(
        &self,
        (state, at, sealed): (&State, SourceId, &Plan),
        (table, tuple): (&Table, &Tuple),
        now: i64,
    ) -> Result<BTreeMap<String, String>, Refusal> {
        let mut found = BTreeMap::new();
        if !sealed.definitions().iter().any(Definition::is_sealed) {
            return Ok(found);
        }
        let (plan, catalog) = active_part(state, at)?;
        let (plan, mut unplaced) = (plan.showing_sealed_values(), Vec::new());
        let readers = ReaderIndex::new(&plan);
        let queries = Queries::new(&plan, &readers, table, |_| true);
        let row = queries.decode(table, tuple)?;
        for bound in &queries.bound {
            _ = bound.evaluate(
                &row,
                &mut Scratch::at(now),
                |Output { definition, query, parameters, .. }| {
                    let parameters =
                        GroupMember::of(parameters).map_or(parameters, |it| it.parameters).into();
                    unplaced.push(Unplaced { definition, query, parameters });
                },
            );
        }
        let mut room = Room::default();
        for output in unplaced.into_iter().filter(|it| sealed.definitions()[it.definition].is_sealed()) {
            let definition = &sealed.definitions()[output.definition];
            let prefix = &catalog.prefixes[&definition.fingerprint];
            for parameters in
                self.follow_joins((state, at, &plan, catalog), output).await?.unwrap_or_default()
            {
                let name = format!("{prefix}{}", definition.name_for(parameters.clone()));
                if !found.contains_key(&name) && !room.take([&name], "") {
                    return Ok(found);
                }
                found.insert(name, parameters);
            }
        }
        Ok(found)
    }

    /// Also gives the key as the source prints it.
    async fn ask_source(
        &self,
        (state, at): (&State, SourceId),
        parts: &[(TableId, &Description)],
        key: &[String],
    ) -> Result<(Vec<String>, SourceRow), Refusal> {
        let unavailable = |why: &str| Refusal::Unavailable(why.into());
        let (plan, catalog) = active_part(state, at)?;
        let (readers, extent) = (ReaderIndex::new(&plan), RowScope::Keys(vec![key.to_vec()]));
        let (_turn, now) = (self.reading_row.lock().await, self.now(state, at).await?);
        let (snapshot, tables) = self.snapshot((state, at), parts.iter().map(|(_, table)| &table.0)).await?;
        for table in &tables {
            let key_columns = table.identity.key().ok_or_else(|| unavailable("the table has no key"))?;
            let queries = Queries::new(&plan, &readers, table, |_| true);
            let needed = (0..table.columns.len()).map(|it| queries.reads(it) || key_columns.contains(&it));
            let selection = Selection { table, needed: &needed.collect_vec(), extent: &extent };
            let rows: Vec<Tuple> = snapshot.read(&selection, 1).await?.try_concat().await?;
            let Some(tuple) = rows.first() else { continue };

            let (row, fields) = (queries.decode(table, tuple)?, tuple.fields().collect_vec());
            let printed = key_columns.iter().zip(key).map(|(&column, given)| match fields[column] {
                Ok(Field::Text(text)) => text.to_owned(),
                _ => given.clone(),
            });
            let printed = printed.collect_vec();
            let (shown, active) =
                (self.groups_that_show(state, parts, &printed).await?, state.configs.active_definitions());
            let group_of = |definition: usize, member: GroupMember| {
                let prefix = &catalog.prefixes[&plan.definitions()[definition].fingerprint];
                let (&id, _) =
                    active.iter().find(|(_, it)| *it == prefix).expect("it is an active definition");
                Key::group(state.link_seed(at), id, &[member.group])
            };
            let (mut buckets, mut rejections, mut unplaced) = (Vec::<String>::new(), Vec::new(), Vec::new());
            for bound in &queries.bound {
                // A failure is among the rejections.
                _ = bound.evaluate(&row, &mut Scratch::at(now), |output| {
                    let Output { definition, query, parameters, .. } = output;
                    let (member, own) = (GroupMember::of(parameters), &plan.definitions()[definition]);
                    let why = member.and_then(|member| match own.group_plan()? {
                        GroupPlan::First(_) if shown.contains(&group_of(definition, member)) => None,
                        GroupPlan::First(1) => Some("it is not the first row of its group".to_owned()),
                        GroupPlan::First(limit) => {
                            Some(format!("it is not among the first {limit} rows of its group"))
                        }
                        GroupPlan::Totals(form) => Some(format!(
                            "it is only counted, in the row {} of `{}`",
                            output.object_id, form.object_type
                        )),
                    });
                    let parameters = member.map_or(parameters, |it| it.parameters).into();
                    match why {
                        None => unplaced.push(Unplaced { definition, query, parameters }),
                        Some(why) => rejections.push(format!("`{}` passes it over: {why}", own.name)),
                    }
                });
                rejections.extend(bound.rejections(&row, now).into_iter().map(|(definition, line, why)| {
                    format!("`{}`, line {line}, passes it over: {why}", plan.definitions()[definition].name)
                }));
            }
            let is_parent = |hop: &Hop| plan.definitions()[hop.link].role() == Some(Role::Parent);
            let ends_in_parent =
                |it: &&Unplaced| it.hops(&plan).iter().rfind(|it| !it.is_anti_join()).is_some_and(is_parent);
            let joined = unplaced.iter().filter(ends_in_parent).cloned().collect();
            // The elements of an array may all lead to the same buckets.
            let (mut seen, mut room) = (HashSet::new(), Room::default());
            'outputs: for output in unplaced {
                let definition = &plan.definitions()[output.definition];
                let prefix = &catalog.prefixes[&definition.fingerprint];
                match self.follow_joins((state, at, &plan, catalog), output).await? {
                    Ok(reached) => {
                        let names = reached.iter().map(|parameters| format!("{prefix}{parameters}"));
                        for name in names.filter(|it| seen.insert(it.clone())) {
                            if !room.take([&name], "") {
                                rejections.push(format!("`{}` passes it over: {TOO_LARGE}", definition.name));
                                break 'outputs;
                            }
                            buckets.push(name);
                        }
                    }
                    Err(why) => rejections.push(format!("`{}` passes it over: {why}", definition.name)),
                }
            }
            let unsealed = self.unsealed_parameters((state, at, &plan), (table, tuple), now).await?;
            return Ok((printed, SourceRow::Present { buckets, rejections, joined, unsealed }));
        }
        let is_filtered = parts.iter().any(|(_, table)| table.is_filtered());
        Ok((key.to_vec(), if is_filtered { SourceRow::MissingOrUnpublished } else { SourceRow::Missing }))
    }
}

type Parts<'a> = Vec<(TableId, &'a Description)>;

/// A partitioned table may be followed as several, any of which may hold the row. There is at least one.
fn find_table<'a>(source: &'a SourceState, table: &str) -> Option<(&'a TableName, Parts<'a>)> {
    let is_meant =
        |name: &&TableName| name.to_string() == table || (name.schema == UNQUALIFIED && name.name == table);
    let found = source.tables.iter().filter_map(|(&id, tracked)| {
        Some((tracked.names().find(is_meant)?, (id, tracked.description.as_ref()?)))
    });
    let (names, parts): (Vec<_>, Vec<_>) = found.unzip();
    Some((names.first()?, parts))
}

/// A name as SQL reads it: what is not in double quotes is folded to lower case.
fn unquoted(name: &str) -> String {
    let parts = name.split('"').collect_vec();
    let read = |(nth, part): (usize, &&str)| match *part {
        _ if nth % 2 == 1 => part.to_string(),
        "" if 0 < nth && nth + 1 < parts.len() => '"'.into(),
        _ => part.to_lowercase(),
    };
    parts.iter().enumerate().map(read).collect()
}
