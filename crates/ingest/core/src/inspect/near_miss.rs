//! Finds the source rows that would grant a user a bucket, if a lookup's conditions did not pass them over.
//!
//! Such a row is in no bucket and has no record in the row index, so only the source knows of it. The user's request is
//! resolved against the source's rows, whether or not they pass. Each pass reads the lookups that the last one missed.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::bucket_prefix;
use bucketsync_rules::{Asker, BoundTable, Explanation, Limits, LookupRow, Plan, Scratch};
use bucketsync_source_api::{Field, RowScope, Selection, Snapshot, Table, Tuple};
use futures::TryStreamExt;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::task::yield_now;

use super::{Inspector, Queries, Unplaced, active_part, active_plan, in_time};
use crate::Refusal;
use crate::api::sources::SourceId;
use crate::rows::rules::ReaderIndex;
use crate::state::State;
use bucketsync_rules::DefinitionKind;

/// Rows that are passed over, such as years of closed assignments, can far outnumber what one tablet may have.
const LIMITS: Limits = Limits { buckets: 50_000, lookup_results: 50_000 };
const KEYS_PER_READ: usize = 500;
/// A limit on memory, over all lookups.
const MAX_ROWS: usize = 200_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DenialRequest {
    /// The requests of the user's devices.
    pub askers: Vec<Asker>,
    /// The user gets none of these.
    pub buckets: Vec<String>,
    /// Nor any bucket that these lead to.
    #[serde(default)]
    pub joined: Vec<Unplaced>,
    /// The schema and the name of the row's table.
    #[serde(default)]
    pub table: (String, String),
}

/// A way in which a query would give the user one of the buckets.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NearMiss {
    pub stream: String,
    pub line: usize,
    /// Empty if every row on the way passes, and so one of them has yet to arrive.
    pub passed_over: Vec<PassedOver>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PassedOver {
    pub table: String,
    /// Each key column and its value.
    pub key: Vec<(String, String)>,
    /// Those that are not true of the row.
    pub conditions: Vec<String>,
}

/// A definition index and a key.
type LookupKey = (usize, String);
/// Each result, with why it is passed over unless some row gives it.
type Lookups = BTreeMap<LookupKey, BTreeMap<String, Option<PassedOver>>>;

struct Search<'a> {
    plan: &'a Plan,
    request: &'a DenialRequest,
    /// The parameters of the wanted buckets, by definition.
    wanted: BTreeMap<usize, BTreeSet<&'a str>>,
    known: Lookups,
    rows: usize,
    now: i64,
}

impl Inspector {
    pub async fn near_misses(&self, request: DenialRequest) -> Result<Vec<NearMiss>, Refusal> {
        in_time(self.search(&self.state().await?, &request)).await
    }

    async fn search(&self, state: &State, request: &DenialRequest) -> Result<Vec<NearMiss>, Refusal> {
        let (plan, catalog) = active_plan(state)?;
        let prefixes = plan.definitions().iter().map(|it| &*catalog.prefixes[&it.fingerprint]).collect_vec();
        let mut wanted = BTreeMap::<_, BTreeSet<_>>::new();
        for (prefix, parameters) in request.buckets.iter().map(|it| it.split_at(bucket_prefix(it).len())) {
            if let Some(definition) = prefixes.iter().position(|it| *it == prefix) {
                wanted.entry(definition).or_default().insert(parameters);
            }
        }
        let mut search = Search {
            plan: &plan,
            request,
            wanted,
            known: Lookups::new(),
            rows: 0,
            now: self.now(state, SourceId::FIRST).await?,
        };
        let (mut nearly, mut missed) = search.resolve(true)?;
        if missed.is_empty() {
            return Ok(Vec::new());
        }
        let (_turn, mut sources) = (self.reading_row.lock().await, Vec::new());
        for id in state.sources.ids() {
            let part = active_part(state, id)?.0;
            if part.definitions().iter().any(|it| it.kind != DefinitionKind::Data && !it.tables.is_empty()) {
                let tables =
                    state.sources[id].tables.values().filter_map(|tracked| tracked.description.as_deref());
                sources.push((ReaderIndex::new(&part), self.snapshot((state, id), tables).await?));
            }
        }
        while !missed.is_empty() {
            for (lookup, keys) in missed.into_iter().into_group_map() {
                search.known.extend(keys.iter().map(|key| ((lookup, key.clone()), BTreeMap::new())));
                for (readers, (snapshot, tables)) in &sources {
                    for table in tables {
                        search.read(&**snapshot, readers, table, lookup, &keys).await?;
                    }
                }
            }
            (nearly, missed) = search.resolve(true)?;
        }
        let granting = search.resolve(false)?.0;
        let (is_granted, found) = if granting.is_empty() { (false, nearly) } else { (true, granting) };
        // The middle of a long way through a tree is not recorded, and the row that is passed over may be there.
        let found = found
            .into_iter()
            .map(|it| search.describe(it))
            .filter(|it| is_granted || !it.passed_over.is_empty());
        Ok(found.sorted().dedup().collect())
    }
}

impl Search<'_> {
    /// The ways to the wanted buckets, and the lookups that have yet to be read.
    fn resolve(&self, with_passed_over: bool) -> Result<(Vec<Explanation>, BTreeSet<LookupKey>), Refusal> {
        let (mut found, mut missed) = (Vec::new(), BTreeSet::new());
        let mut wanted = BTreeMap::<_, BTreeMap<_, _>>::new();
        for output in &self.request.joined {
            wanted.entry(output.definition).or_default().extend(self.follow(
                output,
                with_passed_over,
                &mut missed,
            ));
        }
        for (&definition, buckets) in &self.wanted {
            wanted
                .entry(definition)
                .or_default()
                .extend(buckets.iter().map(|&it| (it.to_owned(), Vec::new())));
        }
        for asker in &self.request.askers {
            let is_wanted = |definition| wanted.contains_key(&definition);
            let ways = asker.querier(self.plan, self.now).ignoring_times_of_grants().explain_only(
                self.plan,
                LIMITS,
                is_wanted,
                |lookup, key, visit| {
                    // Only ingest knows a listing's rows.
                    if self.plan.definitions()[lookup].is_listing() {
                        return;
                    }
                    let lookup = (lookup, key.to_owned());
                    let Some(rows) = self.known.get(&lookup) else {
                        missed.insert(lookup);
                        return;
                    };
                    let with_passed_over = with_passed_over && !self.plan.definitions()[lookup.0].denies();
                    rows.iter()
                        .filter(|(_, why)| with_passed_over || why.is_none())
                        .for_each(|(row, _)| visit(row));
                },
            );
            let ways = ways.map_err(|_| too_many_rows())?.into_iter();
            found.extend(ways.filter_map(|mut way| {
                way.lookups.extend_from_slice(wanted[&way.definition].get(&way.parameters)?);
                Some(way)
            }));
        }
        Ok((found, missed))
    }

    /// The parameters that an output comes to, each with the parents on its way.
    fn follow(
        &self,
        output: &Unplaced,
        with_passed_over: bool,
        missed: &mut BTreeSet<LookupKey>,
    ) -> BTreeMap<String, Vec<LookupRow>> {
        let mut reached = BTreeMap::from([(output.parameters.clone(), Vec::new())]);
        for hop in output.hops(self.plan) {
            for (parameters, parents) in std::mem::take(&mut reached) {
                if hop.is_anti_join() {
                    let results = |key: &str| {
                        let lookup = (hop.link, key.to_owned());
                        let rows = self.known.get(&lookup).ok_or(lookup)?.iter();
                        Ok(rows.filter(|(_, why)| why.is_none()).map(|(row, _)| row.clone()).collect())
                    };
                    match hop.classify(&parameters, results) {
                        Ok(next) => reached.extend(next.map(|it| (it, parents))),
                        Err(lookup) => _ = missed.insert(lookup),
                    }
                    continue;
                }
                let lookup = (hop.link, hop.key(&parameters));
                let Some(rows) = self.known.get(&lookup) else {
                    missed.insert(lookup);
                    continue;
                };
                let rows = rows.iter().filter(|(_, why)| with_passed_over || why.is_none());
                for (row, _) in rows.take(LIMITS.buckets.saturating_sub(reached.len())) {
                    let parent = LookupRow { definition: hop.link, key: lookup.1.clone(), row: row.clone() };
                    reached.extend(
                        hop.apply(&parameters, row)
                            .map(|next| (next, [std::slice::from_ref(&parent), &parents].concat())),
                    );
                }
            }
        }
        reached
    }

    /// Adds what one table has under these keys of a lookup.
    async fn read(
        &mut self,
        snapshot: &dyn Snapshot,
        readers: &ReaderIndex,
        table: &Table,
        lookup: usize,
        keys: &[String],
    ) -> Result<(), Refusal> {
        let bind = || Queries::new(self.plan, readers, table, |it| it == lookup);
        let (queries, unconditional) = (bind(), bind().bound.into_iter().map(BoundTable::without_conditions));
        // A definition reads a table under one name.
        let Some((bound, unconditional)) = queries.bound.iter().zip(unconditional).next() else {
            return Ok(());
        };
        let key_columns = table.identity.key().unwrap_or_default();
        let needed =
            (0..table.columns.len()).map(|it| queries.reads(it) || key_columns.contains(&it)).collect_vec();
        let mut scratch = Scratch::at(self.now);
        for keys in keys.chunks(KEYS_PER_READ) {
            let extent = RowScope::Matching(keys.iter().flat_map(|key| bound.columns_of_key(key)).collect());
            let mut chunks = snapshot.read(&Selection { table, needed: &needed, extent: &extent }, 1).await?;
            while let Some(tuples) = chunks.try_next().await? {
                for tuple in &tuples {
                    let row = queries.decode(table, tuple)?;
                    let passed_over = || PassedOver {
                        table: table.name.to_string(),
                        key: printed_key(table, tuple),
                        conditions: bound
                            .failed_conditions(&row, self.now)
                            .into_iter()
                            .unique()
                            .map(Into::into)
                            .collect(),
                    };
                    // An output that fails is left out, as it is from its bucket.
                    _ = bound.evaluate(&row, &mut scratch, |output| {
                        if let Some(results) = self.known.get_mut(&(lookup, output.parameters.to_owned())) {
                            results.insert(output.data.to_owned(), None);
                        }
                    });
                    _ = unconditional.evaluate(&row, &mut scratch, |output| {
                        if let Some(results) = self.known.get_mut(&(lookup, output.parameters.to_owned())) {
                            results.entry(output.data.to_owned()).or_insert_with(|| Some(passed_over()));
                            self.rows += 1;
                        }
                    });
                }
                if self.rows > MAX_ROWS {
                    return Err(too_many_rows());
                }
                yield_now().await;
            }
        }
        Ok(())
    }

    fn describe(&self, why: Explanation) -> NearMiss {
        let (schema, table) = &self.request.table;
        let Explanation { stream, line, lookups, .. } = why.for_table((schema, table));
        let why = |LookupRow { definition, key, row }| self.known[&(definition, key)][&row].clone();
        NearMiss { stream, line, passed_over: lookups.into_iter().filter_map(why).collect() }
    }
}

fn printed_key(table: &Table, tuple: &Tuple) -> Vec<(String, String)> {
    let fields = tuple.fields().collect_vec();
    let key = table.identity.key().unwrap_or_default().iter().filter_map(|&column| match fields[column] {
        Ok(Field::Text(text)) => Some((table.columns[column].name.clone(), text.to_owned())),
        _ => None,
    });
    key.collect()
}

fn too_many_rows() -> Refusal {
    Refusal::Unavailable("the user's lookups have too many rows".into())
}
