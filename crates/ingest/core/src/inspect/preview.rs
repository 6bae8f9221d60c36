//! A deploy's dry run: the active config and another, run side by side on one snapshot of each source.
//!
//! A sample of real tablets' requests is resolved under both. Only the lookups that they reach are kept, so memory
//! follows the sample, which is thinned until it fits. Then the tables whose rows would go anywhere else are read once, and counted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bucketsync_model::{Fingerprint, Layout};
use bucketsync_rules::{Asker, Limits, Output, Plan, Role, Schema, SourceTable, StarLimit};
use bucketsync_source_api::{TableName, WhenAwaited};
use foldhash::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::task::yield_now;

use super::copies::Copies;
use super::gains::stranger;
use super::grouped::GroupedRows;
use super::readers::{Readers, STRANGER, Side, Tablets};
use super::regrouping::Regrouping;
use super::scan::{Compared, Comparison, Former, LookupId, Scanned, TableOf, under_former_names};
use super::tally::{Preview, Tally};
use super::{ClientSchema, Inspector};
use crate::Refusal;
use crate::api::sources::{SourceId, Sources};
use crate::deploy::SourceRules;
use crate::rows::rules::{Rules, wanted_by};
use crate::schema::Schemas;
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
    /// The version whose meaning the config has, if this is the dry run of a rollback.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rollback: Option<u64>,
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
type Lookups = HashMap<LookupId, HashMap<String, BTreeSet<String>>>;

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

impl Inspector {
    pub async fn preview(&self, mut request: PreviewRequest) -> Result<Preview, Refusal> {
        let busy =
            |_| Refusal::Unavailable("another dry run is reading the source; try again after it".into());
        let _turn = self.previewing.try_lock().map_err(busy)?;
        request.sample.truncate(SAMPLED_TABLETS);
        let state = self.state().await?;
        let meaning = match request.rollback {
            Some(version) => self.config_history().await?.recall(version)?.1,
            None => admission::new_meaning(&state, &request.config),
        };
        let in_use = state.layout_in_use();
        let layout = meaning.layout.within(&in_use);
        let new = admission::compile(&state.configs, &request.config, &meaning)?;
        let old = state.configs.active.as_ref().map(Plan::compile_stored).transpose();
        let old =
            old.map_err(|why| Refusal::Unavailable(format!("the active config does not compile: {why}")))?;
        let wanting = [
            old.as_ref().map(|it| Compared::new(Side::Old, it, &in_use)),
            Some(Compared::new(Side::New, &new, &layout)),
        ];
        let (mut connections, mut described) = (Vec::new(), Vec::new());
        for id in state.sources.ids() {
            let mut wanted = wanted_by(wanting.iter().flatten().flat_map(|it| it.part(id).definitions()));
            wanted.names.extend(renames(&state, id).into_iter().map(|(_, now)| now.clone()));
            connections.push(self.connect(&state, id).await?);
            described.push(Arc::new(connections[id.nth()].describe(&wanted).await?));
        }
        drop(wanting);
        let schemas = Schemas { each: state.sources.map_ids(|id| described[id.nth()].clone()), layout };
        let new = schemas.fitted(
            admission::replan(&state.configs, &schemas, &new).unwrap_or(new),
            state.configs.active.as_ref(),
        );
        // Its names go to nobody, so any key will do.
        let new = state.configs.seal(new, &mut <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(0));
        let if_missing = if request.before_migration { IfMissing::Wait } else { IfMissing::Refuse };
        let whole = Arc::new(Rules::compile(&state.configs).map_err(Refusal::Unavailable)?);
        let served = SourceRules::compile(&state, &whole);
        SourceRules::admit(&state, &whole, &new)?;
        let warnings = admission::admit((&state, &served.rules), Some(&schemas), &new, if_missing)?;

        let (old_unjoined, new_unjoined) = (old.as_ref().and_then(Plan::unjoined), new.unjoined());
        let both = old.iter().map(|old| (Side::Old, old, old_unjoined.as_ref(), &in_use));
        let both = both.chain([(Side::New, &new, new_unjoined.as_ref(), &schemas.layout)]).collect_vec();
        let mut joined = old_unjoined.as_ref().or(new_unjoined.as_ref()).map(|_| {
            both.iter().map(|&(side, plan, _, layout)| Compared::new(side, plan, layout)).collect_vec()
        });
        let plans = both.into_iter().map(|(side, plan, unjoined, layout)| match unjoined {
            Some(it) => {
                Compared::derived(side, it, layout, || plan.unjoined().expect("it has compiled once"))
            }
            None => Compared::new(side, plan, layout),
        });
        let plans = plans.collect_vec();
        let regrouping =
            old.as_ref().map(|old| Regrouping::new(old, &new, new_unjoined.as_ref().unwrap_or(&new)));
        let (old, new) = (old_unjoined.as_ref().or(old.as_ref()), new_unjoined.as_ref().unwrap_or(&new));

        let (mut sources, mut former) = (Vec::new(), Former::default());
        for (id, connection) in state.sources.ids().zip(&connections) {
            let renames = renames(&state, id);
            let known = schemas.each[id].tables().filter_map(|it| under_former_names(it, &renames));
            former.extend(known.map(|it| ((id.nth(), it.id), it)));
            sources.push(Scanned {
                id: state.sources[id].name.clone(),
                schema: schemas.each[id].clone(),
                snapshot: connection.snapshotter().await?.snapshot(WhenAwaited::GiveUp).await?,
                now: self.now(&state, id).await?,
                evolutions: (state.sources[id].tables.values())
                    .filter_map(|it| Some((it.description.as_ref()?.id, &it.evolution)))
                    .collect(),
            });
        }
        let tables = schemas.source_tables();
        let mut comparison = Comparison::across_renames(plans, Sources::from_list(sources), former).await?;
        comparison.unlike = old.map(|old| unlike(old, new, &in_use, &tables)).unwrap_or_default();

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
        let limits =
            state.sources.ids().flat_map(|id| star_limits(&state, id, &served.rules[id], &comparison));
        let schema = Schema { tables: &tables, limits: &limits.dedup().collect_vec() };
        let mut tally = Tally::new(old, new, &comparison.unlike, readers, schema);
        tally.copies = state.sources.are_several().then(|| Copies::new(self.memory_bytes));
        tally.regrouping = regrouping.unwrap_or_default();
        let differs = |&(id, table): &TableOf| {
            comparison.plans.iter().any(|it| {
                let readers = it.readers(id).of(comparison.as_known((id, table)).names());
                readers.iter().any(|&reader| tally.differs(it.plan.definitions()[reader].fingerprint))
            })
        };
        let differing = comparison.tables().filter(differs).collect_vec();
        let groups = GroupedRows::read(&comparison, &differing, self.memory_bytes).await?;
        for &table in &differing {
            let add = |tally: &mut Tally, side, definition, output: Output| {
                groups.sent(side, output).into_iter().for_each(|it| tally.add_output(side, definition, it));
            };
            comparison.scan(table, |_| true, &mut tally, add, |it, _| it.end_row()).await?;
            tally.end_table();
        }
        groups.add_totals(&comparison, &mut tally);
        // A tablet neither gains nor loses a row that it gets from another shard too.
        let namesakes = |(id, table): TableOf| {
            let others = comparison.tables().filter(|(other, it)| *other != id && it.name == table.name);
            others.count() > 0 && differing.iter().any(|(_, it)| it.name == table.name)
        };
        for table in comparison.tables().filter(|&it| namesakes(it)).collect_vec() {
            if tally.copies.as_ref().is_some_and(|it| !it.is_empty()) {
                let add = |tally: &mut Tally, side, definition, output: Output| {
                    groups.sent(side, output).into_iter().for_each(|it| tally.add_copy(side, definition, it));
                };
                comparison.scan(table, |_| true, &mut tally, add, |_, _| {}).await?;
            }
        }
        let schema = |side| {
            let Some(compared) = comparison.plans.iter().find(|it| it.side == side) else {
                return ClientSchema::default();
            };
            let of = |id| {
                let tables = schemas.each[id].tables().map(|it| comparison.as_known((id, it)));
                ClientSchema::of(compared.part(id), tables)
            };
            ClientSchema::merged(state.sources.ids().map(of).collect())
        };
        let mut served = schema(Side::Old);
        leave_out_kept_back(&mut served, &comparison);
        let new_columns = schema(Side::New).columns_added_to(&served);
        Ok(tally.finish(&request, limited.refused, new_columns, [warnings, limited.warnings].concat()))
    }
}

/// Takes out the new columns that a pending config keeps from the active one's `*`. Another deploy or a rollback releases those.
fn leave_out_kept_back(served: &mut ClientSchema, comparison: &Comparison) {
    let active = comparison.plans.iter().filter(|it| it.side == Side::Old);
    for (active, (id, table)) in active.cartesian_product(comparison.tables().collect_vec()) {
        let Some(evolution) = comparison.sources[id].evolutions.get(&table.id) else { continue };
        let is_kept_back = |name: &str| {
            table.number_of(name).is_some()
                && evolution.outgoing_stars.iter().any(|it| evolution.keeps_back(it.0, name))
        };
        for into in ClientSchema::of(active.part(id), [comparison.as_known((id, table))]).tables.keys() {
            served.tables.get_mut(into).into_iter().for_each(|it| it.retain(|(name, _)| !is_kept_back(name)));
        }
    }
}

/// Each table that is synced under a former name, with its present one.
fn renames(state: &State, id: SourceId) -> Vec<&(TableName, TableName)> {
    let described = state.sources[id].tables.values().flat_map(|it| &it.description);
    described.flat_map(|it| it.renamed()).unique().collect()
}

/// The fingerprints that both plans have, and whose rows the deploy would write again. A fingerprint shows neither the sources that feed
/// it, nor all that decides how a value is compared.
fn unlike(old: &Plan, new: &Plan, current: &Layout, tables: &[SourceTable]) -> BTreeSet<Fingerprint> {
    let earlier = BTreeSet::from_iter(old.definitions().iter().map(|it| it.fingerprint));
    let shared = new.definitions().iter().filter(|it| earlier.contains(&it.fingerprint));
    let unlike = shared.filter(|it| {
        !new.is_fed_as_under(it, old.layout(), current) || new.may_write_otherwise(old, it, tables)
    });
    unlike.map(|it| it.fingerprint).collect()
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
fn star_limits(state: &State, id: SourceId, served: &Rules, comparison: &Comparison) -> Vec<StarLimit> {
    let (source, Some(reservations)) = (&state.sources[id], &state.recorded(id).reservations) else {
        return Vec::new();
    };
    let limits = source.schema.masks.clone().limits(
        comparison.plans.iter().flat_map(|it| it.part(id).definitions()),
        (&source.tables, served),
        &crate::schema::masks::described_names(&source.tables),
        &comparison.sources[id].schema,
        reservations.origin.database,
    );
    limits.into_iter().map(|(_, limit)| limit).collect()
}

impl<'a> Comparison<'a> {
    /// As [`Self::resolve`] for plans that stand in for the `joined` ones, which alone tell who is over a limit.
    async fn resolve_unjoined(
        &mut self,
        request: &PreviewRequest,
        joined: &mut Vec<Compared<'a>>,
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
        let (mut known, stranger) = (Lookups::default(), stranger(self.plans.iter().map(|it| it.plan)));
        let (mut whole, mut passes, mut room) =
            (BTreeSet::new(), 0, Some(MAX_WHOLE_BYTES.min(memory_bytes / 2)));
        let mut memory = Some(memory_bytes);
        loop {
            let (mut readers, mut refused) = (<[Readers; 2]>::default(), [0; 2]);
            let (mut missed, mut reader_bytes) = (Lookups::default(), 0);
            let (mut failed, mut warnings) = ([0; 2], BTreeMap::new());
            for (nth, asker) in request.sample.iter().enumerate().chain([(SAMPLED_TABLETS, &stranger)]) {
                for &Compared { side, plan, .. } in &self.plans {
                    let fingerprint = |definition: usize| plan.definitions()[definition].fingerprint;
                    let lookup = |definition| self.lookup(side, fingerprint(definition));
                    let mut querier = asker.querier(plan, self.sources.first().now);
                    let resolved = querier.reach_within_limits(
                        plan,
                        request.limits,
                        |definition, key, visit| match known
                            .get(&lookup(definition))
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
                                let keys = missed.entry(lookup(definition)).or_default();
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
            let wanted: BTreeSet<_> = missed.keys().map(|(fingerprint, _)| *fingerprint).collect();
            passes += 1;
            let mut pass = Pass {
                missed,
                others: Lookups::default(),
                room: room.filter(|_| passes >= FIRST_WHOLE_PASS),
                memory,
            };
            let keep =
                |Pass { missed, others, room, memory }: &mut Pass, side, fingerprint, output: Output| {
                    let lookup = self.lookup(side, fingerprint);
                    let rows = missed.get_mut(&lookup).and_then(|keys| keys.get_mut(output.parameters));
                    let is_missed = rows.is_some();
                    let rows = rows.or_else(|| {
                        *room = (*room)?
                            .checked_sub(ROW_OVERHEAD_BYTES + output.parameters.len() + output.data.len());
                        Some(others.entry(lookup).or_default().entry(output.parameters.into()).or_default())
                    });
                    if let Some(rows) = rows.filter(|rows| rows.len() <= request.limits.lookup_results)
                        && !rows.contains(output.data)
                        && (!is_missed || take(memory, ENTRY_BYTES + output.data.len()))
                    {
                        rows.insert(output.data.to_owned());
                    }
                };
            for table in self.tables() {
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
}
