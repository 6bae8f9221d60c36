//! A deploy's dry run: the active config and another, run side by side on one snapshot of the source.
//!
//! A sample of real tablets' requests is resolved under both. Only the lookups that they reach are kept, so memory
//! follows the sample, which is thinned until it fits. Then the tables whose rows would go anywhere else are read once, and counted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bucketsync_model::{Fingerprint, Value};
use bucketsync_rules::{Asker, Limits, Output, Plan, Role, Schema, Scratch, StarLimit};
use bucketsync_source_api::{RowScope, Selection, Snapshot, Table, Tuple, WhenAwaited};
use foldhash::HashMap;
use futures::TryStreamExt;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::task::yield_now;

use super::gains::stranger;
use super::grouped::GroupedRows;
use super::readers::{Readers, STRANGER, Side, Tablets};
use super::regrouping::Regrouping;
use super::tally::{Preview, Tally};
use super::{ClientSchema, Inspector, Queries};
use crate::Refusal;
use crate::api::sources::{SourceId, Sources};
use crate::rows::rules::{ReaderIndex, Rules, wanted_by};
use crate::schema::source_tables::source_tables;
use crate::schema::{Schemas, SourceSchema};
use crate::state::State;
use crate::validate::admission::{self, IfMissing};

/// One for each bit of a set of tablets, but the stranger's.
pub const SAMPLED_TABLETS: usize = STRANGER.trailing_zeros() as usize;

/// A tree takes a pass for each of its levels. So from this pass on, lookups are kept whole, while they fit in these bytes
/// and in half of the memory.
const FIRST_WHOLE_PASS: usize = 4;
const MAX_WHOLE_BYTES: usize = 128 << 20;
const ROW_OVERHEAD_BYTES: usize = 256;
/// Besides its text: a lookup's key, with the first node of its set, and one row or bucket.
const KEY_BYTES: usize = 400;
const ENTRY_BYTES: usize = 64;
/// A sample that does not fit is tried again with one in this many of its tablets.
const THINNING: usize = 4;
/// A tablet that has more parents and shares than this is not counted.
pub(super) const MAX_PARENTS: usize = 500_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreviewRequest {
    pub config: String,
    pub before_migration: bool,
    /// How many tablets the nodes know of, and the requests of up to [`SAMPLED_TABLETS`] of them.
    pub tablets: u64,
    pub sample: Vec<Asker>,
    pub limits: Limits,
}

/// What the limits do to the sampled tablets under the new config.
#[derive(Default)]
pub(super) struct Limited {
    /// Those that would be refused, or lose a subscription, and that are not or do not now.
    pub refused: Tablets,
    /// At most one of each kind for a query. Each names a user.
    pub warnings: Vec<String>,
}

/// The rows under each key of each lookup.
type Lookups = HashMap<Fingerprint, HashMap<String, BTreeSet<String>>>;

/// What one pass over the lookups' tables finds.
struct Pass {
    /// Under the keys that were asked for.
    missed: Lookups,
    /// Under all other keys, unless there is no `room` left.
    others: Lookups,
    room: Option<usize>,
    /// What is left for the keys that were asked for. `None` once they have not fitted.
    memory: Option<usize>,
}

/// The configs that are compared, the active one first if there is one.
pub(super) struct Comparison<'a> {
    pub plans: Sides<'a>,
    pub schema: Arc<SourceSchema>,
    pub snapshot: Box<dyn Snapshot>,
    pub now: i64,
    /// By table, for the renamed columns that the active config follows.
    pub evolutions: HashMap<bucketsync_source_api::ObjectId, &'a crate::table::Evolution>,
}

pub(super) type Sides<'a> = Vec<(Side, &'a Plan, ReaderIndex)>;

pub(super) fn sides<'a>(old: Option<&'a Plan>, new: &'a Plan) -> Sides<'a> {
    let plans = old.into_iter().map(|old| (Side::Old, old)).chain([(Side::New, new)]);
    plans.map(|(side, plan)| (side, plan, ReaderIndex::new(plan))).collect()
}

impl Inspector {
    pub async fn preview(&self, mut request: PreviewRequest) -> Result<Preview, Refusal> {
        let busy =
            |_| Refusal::Unavailable("another dry run is reading the source; try again after it".into());
        let _turn = self.previewing.try_lock().map_err(busy)?;
        request.sample.truncate(SAMPLED_TABLETS);
        let state = self.state().await?;
        if state.sources.are_several() {
            return Err(Refusal::Invalid(
                "a dry run cannot read several sources yet; check the config with `bucketsync validate`"
                    .into(),
            ));
        }
        let new = admission::compile(&state.configs, &request.config, &Default::default())?;
        let old = state.configs.active.as_ref().map(Plan::compile_stored).transpose();
        let old =
            old.map_err(|why| Refusal::Unavailable(format!("the active config does not compile: {why}")))?;
        let connection = self.connect(&state, SourceId::FIRST).await?;
        let schema =
            connection.describe(&wanted_by(old.iter().chain([&new]).flat_map(Plan::definitions))).await?;
        let schema = Arc::new(schema);
        let schemas = Schemas { each: Sources::new(schema.clone()), layout: state.layout() };
        let new = schemas.fitted(admission::replan(&state.configs, &schemas, &new).unwrap_or(new));
        // Its names go to nobody, so any key will do.
        let new = state.configs.seal(new, &mut <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(0));
        let if_missing = if request.before_migration { IfMissing::Wait } else { IfMissing::Refuse };
        let rules = Rules::compile(&state.configs).map_err(Refusal::Unavailable)?;
        let warnings =
            admission::admit((&state, &Sources::new(rules.into())), Some(&schemas), &new, if_missing)?;

        let (old_unjoined, new_unjoined) = (old.as_ref().and_then(Plan::unjoined), new.unjoined());
        let mut joined = old_unjoined.as_ref().or(new_unjoined.as_ref()).map(|_| sides(old.as_ref(), &new));
        let regrouping =
            old.as_ref().map(|old| Regrouping::new(old, &new, new_unjoined.as_ref().unwrap_or(&new)));
        let (old, new) = (old_unjoined.as_ref().or(old.as_ref()), new_unjoined.as_ref().unwrap_or(&new));
        let plans = sides(old, new);

        let snapshot = connection.snapshotter().await?.snapshot(WhenAwaited::GiveUp).await?;
        let renamed = state.sources.first().tables.values().filter(|it| !it.evolution.renames.is_empty());
        let evolutions =
            renamed.filter_map(|it| Some((it.description.as_ref()?.id, &it.evolution))).collect();
        let mut comparison =
            Comparison { plans, schema, snapshot, now: self.now(&state, SourceId::FIRST).await?, evolutions };

        let (readers, limited) = loop {
            let resolved = match &mut joined {
                None => comparison.resolve(&request, self.memory_bytes).await?,
                Some(joined) => comparison.resolve_unjoined(&request, joined, self.memory_bytes).await?,
            };
            match (resolved, request.sample.len()) {
                (Some(resolved), _) => break resolved,
                (None, 0 | 1) => return Err(out_of_memory(self.memory_bytes)),
                (None, _) => request.sample = request.sample.into_iter().step_by(THINNING).collect(),
            }
        };
        let limits = star_limits(&state, &comparison)?;
        let tables = source_tables(comparison.schema.tables());
        let mut tally = Tally::new(old, new, readers, Schema { tables: &tables, limits: &limits });
        tally.regrouping = regrouping.unwrap_or_default();
        let differs = |table: &&Table| {
            comparison.plans.iter().any(|(_, plan, readers)| {
                readers.of(table.names()).iter().any(|&it| tally.differs(plan.definitions()[it].fingerprint))
            })
        };
        let differing = comparison.schema.tables().filter(differs).collect_vec();
        let groups = GroupedRows::read(&comparison, &differing, self.memory_bytes).await?;
        for table in differing {
            let add = |tally: &mut Tally, side, definition, output: Output| {
                groups.sent(side, output).into_iter().for_each(|it| tally.add_output(side, definition, it));
            };
            comparison.scan(table, |_| true, &mut tally, add, |it, _| it.end_row()).await?;
            tally.end_table();
        }
        groups.add_totals(&comparison, &mut tally);
        let schema = |plan| ClientSchema::of(plan, comparison.schema.tables());
        let new_columns = schema(new).columns_added_to(&old.map(schema).unwrap_or_default());
        let mut preview =
            tally.finish(&request, limited.refused, new_columns, [warnings, limited.warnings].concat());
        // The rows that the active config has of a renamed table were not read.
        let mut renamed =
            state.sources.first().tables.values().flat_map(|it| &it.description).flat_map(|it| it.renamed());
        let active = || comparison.plans.iter().filter(|(side, ..)| *side == Side::Old);
        preview.takes_rows_away |= renamed
            .any(|(former, _)| active().any(|(.., readers)| !readers.of([former].into_iter()).is_empty()));
        Ok(preview)
    }
}

/// Returns whether there was that much.
fn take(memory: &mut Option<usize>, bytes: usize) -> bool {
    *memory = memory.and_then(|left| left.checked_sub(bytes));
    memory.is_some()
}

fn out_of_memory(bytes: usize) -> Refusal {
    Refusal::Invalid(format!(
        "one tablet reaches more lookup rows than fit in the {} MB that a dry run may take; give the voters a larger \
         tuning.memory_mb, or deploy without a dry run",
        bytes >> 20
    ))
}

/// Those of both configs, as the deploy would set them.
fn star_limits(state: &State, comparison: &Comparison) -> Result<Vec<StarLimit>, Refusal> {
    let Some(reservations) = &state.identity.recorded.reservations else { return Ok(Vec::new()) };
    let served =
        (&state.sources.first().tables, &Rules::compile(&state.configs).map_err(Refusal::Unavailable)?);
    let definitions = comparison.plans.iter().flat_map(|(_, plan, _)| plan.definitions());
    let limits = state.sources.first().schema.masks.clone().limits(
        definitions,
        served,
        &crate::schema::masks::described_names(&state.sources.first().tables),
        &comparison.schema,
        reservations.origin.database,
    );
    Ok(limits.into_iter().map(|(_, limit)| limit).dedup().collect())
}

impl<'a> Comparison<'a> {
    /// As [`Self::resolve`] for plans that stand in for the `joined` ones, which alone tell who is over a limit.
    async fn resolve_unjoined(
        &mut self,
        request: &PreviewRequest,
        joined: &mut Sides<'a>,
        memory_bytes: usize,
    ) -> Result<Option<([Readers; 2], Limited)>, Refusal> {
        std::mem::swap(&mut self.plans, joined);
        let limited = self.resolve(request, memory_bytes).await?.map(|(_, limited)| limited);
        std::mem::swap(&mut self.plans, joined);
        let Some(limited) = limited else { return Ok(None) };
        let Limits { buckets, lookup_results } = request.limits;
        let limits =
            Limits { buckets: buckets.max(MAX_PARENTS), lookup_results: lookup_results.max(MAX_PARENTS) };
        let resolved = self.resolve(&PreviewRequest { limits, ..request.clone() }, memory_bytes).await?;
        Ok(resolved.map(|(readers, _)| (readers, limited)))
    }

    /// Who reads each bucket on each side, and who would be over a limit under the new config. Each pass reads the
    /// lookups that the last one missed, so there is one for each level of nesting. `None` if it needs more memory.
    pub async fn resolve(
        &self,
        request: &PreviewRequest,
        memory_bytes: usize,
    ) -> Result<Option<([Readers; 2], Limited)>, Refusal> {
        let (mut known, stranger) =
            (Lookups::default(), stranger(self.plans.iter().map(|(_, plan, _)| *plan)));
        let (mut whole, mut passes, mut room) =
            (BTreeSet::new(), 0, Some(MAX_WHOLE_BYTES.min(memory_bytes / 2)));
        let mut memory = Some(memory_bytes);
        loop {
            let (mut readers, mut refused) = (<[Readers; 2]>::default(), [0; 2]);
            let (mut missed, mut reader_bytes) = (Lookups::default(), 0);
            let (mut failed, mut warnings) = ([0; 2], BTreeMap::new());
            for (nth, asker) in request.sample.iter().enumerate().chain([(SAMPLED_TABLETS, &stranger)]) {
                for &(side, plan, _) in &self.plans {
                    let fingerprint = |definition: usize| plan.definitions()[definition].fingerprint;
                    let mut querier = asker.querier(plan, self.now);
                    let resolved = querier.reach_within_limits(
                        plan,
                        request.limits,
                        |definition, key, visit| match known
                            .get(&fingerprint(definition))
                            .and_then(|keys| keys.get(key))
                        {
                            Some(rows) => rows.iter().for_each(|row| visit(row)),
                            // Few of these rows are filed there, unless they are large or widely shared.
                            None if matches!(
                                plan.definitions()[definition].role(),
                                Some(Role::Direct { .. })
                            ) => {}
                            // Only ingest knows an anti-join's classes.
                            None if plan.definitions()[definition].is_listing() => {}
                            None if whole.contains(&fingerprint(definition)) => {}
                            None => {
                                let keys = missed.entry(fingerprint(definition)).or_default();
                                if !keys.contains_key(key) && take(&mut memory, KEY_BYTES + key.len()) {
                                    keys.insert(key.into(), BTreeSet::new());
                                }
                            }
                        },
                    );
                    refused[side as usize] |= Tablets::from(resolved.is_err()) << nth;
                    failed[side as usize] |= Tablets::from(querier.failures().next().is_some()) << nth;
                    if side == Side::New && nth < SAMPLED_TABLETS {
                        let over = resolved.as_ref().err().map(ToString::to_string);
                        let over = over.map(|why| format!("would be refused: {why}"));
                        let lost =
                            querier.failures().map(|why| format!("would have a subscription fail: {why}"));
                        let near = resolved.as_ref().ok().and_then(|it| it.near_limit.as_ref());
                        let near = near.map(|it| (it.line.to_string(), it.to_string()));
                        for (cause, what) in
                            over.into_iter().chain(lost).map(|it| (it.clone(), it)).chain(near)
                        {
                            let warn = || format!("a tablet of user {:?} {what}", asker.user_for_messages());
                            warnings.entry(cause).or_insert_with(warn);
                        }
                    }
                    for bucket in resolved.unwrap_or_default().buckets {
                        let buckets =
                            readers[side as usize].entry(fingerprint(bucket.definition)).or_default();
                        let bytes = ENTRY_BYTES + bucket.parameters.capacity();
                        let tablets = buckets.entry(bucket.parameters).or_default();
                        reader_bytes += if *tablets == 0 { bytes } else { 0 };
                        *tablets |= 1 << nth;
                    }
                    if memory < Some(reader_bytes) {
                        return Ok(None);
                    }
                }
                yield_now().await;
            }
            if missed.is_empty() {
                let (old, new) = (Side::Old as usize, Side::New as usize);
                let refused = (refused[new] | failed[new] & !failed[old]) & !refused[old];
                return Ok(Some((readers, Limited { refused, warnings: warnings.into_values().collect() })));
            }
            drop(readers);
            let wanted: BTreeSet<_> = missed.keys().copied().collect();
            passes += 1;
            let mut pass = Pass {
                missed,
                others: Lookups::default(),
                room: room.filter(|_| passes >= FIRST_WHOLE_PASS),
                memory,
            };
            let keep = |Pass { missed, others, room, memory }: &mut Pass, _, fingerprint, output: Output| {
                let rows = missed.get_mut(&fingerprint).and_then(|keys| keys.get_mut(output.parameters));
                let is_missed = rows.is_some();
                let rows = rows.or_else(|| {
                    *room = (*room)?
                        .checked_sub(ROW_OVERHEAD_BYTES + output.parameters.len() + output.data.len());
                    Some(others.entry(fingerprint).or_default().entry(output.parameters.into()).or_default())
                });
                if let Some(rows) = rows.filter(|rows| rows.len() <= request.limits.lookup_results)
                    && !rows.contains(output.data)
                    && (!is_missed || take(memory, ENTRY_BYTES + output.data.len()))
                {
                    rows.insert(output.data.to_owned());
                }
            };
            for table in self.schema.tables() {
                self.scan(table, |fingerprint| wanted.contains(&fingerprint), &mut pass, keep, |_, _| {})
                    .await?;
            }
            memory = pass.memory;
            if memory.is_none() {
                return Ok(None);
            }
            if passes >= FIRST_WHOLE_PASS {
                room = pass.room;
            }
            match pass.room {
                Some(_) => whole.extend(wanted),
                None => pass.others.clear(),
            }
            pass.missed
                .into_iter()
                .chain(pass.others)
                .for_each(|(lookup, keys)| known.entry(lookup).or_default().extend(keys));
        }
    }

    /// Gives each row's outputs in the wanted definitions, and then ends the row.
    pub async fn scan<T>(
        &self,
        table: &Table,
        is_wanted: impl Fn(Fingerprint) -> bool,
        state: &mut T,
        visit: impl Fn(&mut T, Side, Fingerprint, Output),
        end_row: impl Fn(&mut T, &Tuple),
    ) -> Result<(), Refusal> {
        let mut sides = Vec::new();
        let renamed = self.evolutions.get(&table.id).map_or_else(Vec::new, |it| it.renamed(table));
        for &(side, plan, ref readers) in &self.plans {
            let queries = Queries::following(plan, readers, table, &renamed, |it| {
                is_wanted(plan.definitions()[it].fingerprint)
            });
            sides.extend((!queries.bound.is_empty()).then_some((side, plan, queries)));
        }
        if sides.is_empty() {
            return Ok(());
        }
        let needed = (0..table.columns.len()).map(|it| sides.iter().any(|(.., queries)| queries.reads(it)));
        let selection = Selection { table, needed: &needed.collect_vec(), extent: &RowScope::Whole };
        let (mut chunks, mut scratch) = (self.snapshot.read(&selection, 1).await?, Scratch::at(self.now));
        while let Some(tuples) = chunks.try_next().await? {
            for tuple in &tuples {
                for (side, plan, queries) in &sides {
                    let row: Vec<Value> = queries.decode(table, tuple)?;
                    for bound in &queries.bound {
                        // An output that fails is left out, as it would be from its bucket.
                        _ = bound.evaluate(&row, &mut scratch, |output| {
                            visit(state, *side, plan.definitions()[output.definition].fingerprint, output);
                        });
                    }
                }
                end_row(state, tuple);
            }
            yield_now().await;
        }
        Ok(())
    }
}
