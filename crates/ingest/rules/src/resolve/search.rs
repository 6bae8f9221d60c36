//! Follows every path along the routes, and gathers the buckets that they end in.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bucketsync_model::Value;
use itertools::Itertools;

use super::inner::{Results, Verdict};
use super::limits::{BYTES_PER_STEP, LimitError, Limits, POSITION_BYTES, REFERENCE_BYTES};
use super::querier::{Querier, Reference};
use super::usage::Usage;
use super::walk::{Frame, Walk, derivation, frames};
use super::{Bucket, Explanation, Reached};
use crate::expr::encode::{MAX_PARAMETER_BYTES, UNKNOWN_ROW, read_tuple};
use crate::expr::{Clock, Expr, is_true, json};
use crate::plan::joins::Role;
use crate::plan::notes::{self, Match};
use crate::plan::{Plan, Slot, Step};

/// How many whole searches it may cost to find the subscriptions that are too large by themselves.
const SEARCHES_TO_SIFT: usize = 2;

/// A definition index and parameters.
pub(super) type BucketRef = (usize, String);
/// The priority, references and paths of each bucket.
type Found = BTreeMap<BucketRef, (u32, Vec<Reference>, u32)>;
type Lookup<'a> = &'a mut dyn FnMut(usize, &str, &mut dyn FnMut(&str));

pub(crate) struct Search<'a> {
    pub(super) limits: Limits,
    steps: usize,
    /// Towards [`Limits::bytes`].
    bytes: usize,
    /// A definition whose only rows are those in `looked_up`.
    pub(super) only_through: Option<usize>,
    lookup: Lookup<'a>,
    /// The rows of each lookup, and the paths that lead to it.
    pub(super) looked_up: BTreeMap<BucketRef, (Rc<BTreeSet<String>>, u32)>,
    /// How many of those are second looks, under another spelling. They do not count towards the limit.
    second_looks: usize,
    /// The most rows that one lookup has had.
    largest_lookup: usize,
    /// How many paths the one being followed stands for.
    pub(super) weight: u32,
    /// The keys that the current walk has followed from its [`fresh_start`], each with the further paths that came to it.
    /// Those would all find the same, so they are followed together.
    repeats: BTreeMap<String, u32>,
    found: Found,
    /// How many of those count only by their size.
    uncounted: usize,
    /// What the innermost tree or denial has come to so far.
    pub(super) results: Results,
    /// What each of the current walk's trees and denials came to, by its address and its arguments.
    pub(super) known_results: BTreeMap<(usize, String), Rc<Results>>,
    pub(super) reasons: Option<&'a mut Vec<Explanation>>,
}

impl<'a> Search<'a> {
    pub(crate) fn new(limits: Limits, lookup: Lookup<'a>, reasons: Option<&'a mut Vec<Explanation>>) -> Self {
        Self {
            limits,
            steps: 0,
            bytes: 0,
            only_through: None,
            lookup,
            looked_up: BTreeMap::new(),
            second_looks: 0,
            largest_lookup: 0,
            weight: 1,
            repeats: BTreeMap::new(),
            found: Found::new(),
            uncounted: 0,
            results: Results::default(),
            known_results: BTreeMap::new(),
            reasons,
        }
    }

    /// Follows the queries that give out buckets of the wanted definitions.
    pub(super) fn run(
        mut self,
        querier: &Querier,
        plan: &Plan,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Result<Reached, LimitError> {
        let (clock, mut usage) = (querier.clock(), Usage::default());
        let walks = || querier.walks(plan, clock.as_ref()).filter(|walk| is_wanted(walk.grant.definition));
        if let Err(error) = self.walk_all(walks(), &mut usage) {
            return Err(self.blame(error, &usage, walks(), querier.has_many_failures()));
        }
        Ok(Reached { near_limit: usage.near_limit(self.limits), ..self.finish(clock.as_ref()) })
    }

    fn walk_all<'w>(
        &mut self,
        walks: impl IntoIterator<Item = Walk<'w>>,
        usage: &mut Usage<'w>,
    ) -> Result<(), LimitError> {
        walks.into_iter().try_for_each(|walk| {
            let outcome = self.walk(&walk);
            let (buckets, lookups) =
                (self.found.len() - self.uncounted, self.looked_up.len().saturating_sub(self.second_looks));
            usage.note(&walk, [buckets, lookups, self.bytes, self.steps, self.largest_lookup]);
            outcome
        })
    }

    /// The limit has cut one subscription short, so its size is known only once it has been followed alone. With `is_last_try`, so are
    /// those after it, as far as the work of a few searches allows.
    fn blame<'w>(
        &mut self,
        error: LimitError,
        usage: &Usage<'w>,
        walks: impl Iterator<Item = Walk<'w>>,
        is_last_try: bool,
    ) -> LimitError {
        let (mut blamed, mut steps) = (usage.blame(error), 0);
        let Some(stopped_at) = blamed.stopped_at.filter(|it| is_last_try || blamed.subscription != Some(*it))
        else {
            return blamed;
        };
        let each = walks
            .skip_while(|it| it.instance.reference != Reference::Sub(stopped_at))
            .chunk_by(|it| it.instance.reference);
        for (_, walks) in &each {
            let mut lookup = |definition, key: &str, visit: &mut dyn FnMut(&str)| match self
                .looked_up
                .get(&(definition, key.to_owned()))
            {
                Some((rows, _)) => rows.iter().for_each(|it| visit(it)),
                None => (self.lookup)(definition, key, visit),
            };
            let (mut alone, mut own) = (Search::new(self.limits, &mut lookup, None), Usage::default());
            let outcome = alone.walk_all(walks, &mut own).map_err(|it| own.blame(it));
            if !is_last_try {
                return outcome.err().unwrap_or_else(|| usage.beside(&own).blame(blamed));
            }
            blamed.oversized.extend(outcome.err());
            steps += alone.steps;
            if steps > self.limits.most_steps().saturating_mul(SEARCHES_TO_SIFT) {
                break;
            }
        }
        blamed
    }

    pub(crate) fn finish(self, clock: Option<&Clock>) -> Reached {
        let bucket = |((definition, parameters), (priority, references, paths))| Bucket {
            definition,
            parameters,
            priority,
            references,
            paths,
        };
        let lookups = self.looked_up.into_iter().map(|(lookup, (_, paths))| (lookup, paths));
        Reached {
            buckets: self.found.into_iter().map(bucket).collect(),
            lookups: lookups.filter(|(_, paths)| *paths > 0).collect(),
            until: clock.map(Clock::until).filter(|until| *until < i64::MAX),
            near_limit: None,
        }
    }

    pub(crate) fn walk(&mut self, walk: &Walk) -> Result<(), LimitError> {
        self.known_results.clear();
        self.follow(walk, 0, None)?;
        self.follow_repeats(walk)
    }

    /// This costs no more than the first visits did, so it is not counted in steps.
    pub(super) fn follow_repeats(&mut self, walk: &Walk) -> Result<(), LimitError> {
        let (Some((step, definition)), before) = (walk.fresh_start, (self.steps, self.weight)) else {
            return Ok(());
        };
        let mut repeats = std::mem::take(&mut self.repeats).into_iter().filter(|(_, paths)| *paths > 0);
        let outcome = repeats.try_for_each(|(key, paths)| {
            (self.steps, self.weight) = (0, paths);
            self.follow_rows(walk, step, &(definition, key), None)
        });
        (self.steps, self.weight) = before;
        outcome
    }

    /// Notes a path to a walk's [`fresh_start`]. Returns whether an earlier one had the same key.
    fn is_repeat(&mut self, key: &str) -> bool {
        let (weight, known) = (self.weight, self.repeats.get_mut(key));
        let is_repeat = known.map(|paths| *paths = paths.saturating_add(weight)).is_some();
        if !is_repeat {
            self.repeats.insert(key.to_owned(), 0);
        }
        is_repeat
    }

    /// Counts the current path towards a lookup, unless it has yet to pass through the rows that were asked about.
    pub(super) fn count_path(&mut self, lookup: &BucketRef, frame: Option<&Frame>) {
        let mut passed =
            frames(frame).filter_map(|frame| frame.source).map(|((definition, _), _)| *definition);
        if self.only_through.is_none_or(|through| passed.any(|definition| definition == through))
            && let Some((_, paths)) = self.looked_up.get_mut(lookup)
        {
            *paths = paths.saturating_add(self.weight);
        }
    }

    pub(super) fn spend(&mut self, walk: &Walk, steps: usize) -> Result<(), LimitError> {
        self.steps += steps;
        walk.check(self.steps, self.limits.most_steps(), LimitError::STEPS)
    }

    fn keep(&mut self, walk: &Walk, bytes: usize) -> Result<(), LimitError> {
        self.bytes += bytes;
        walk.check(self.bytes, self.limits.bytes(), LimitError::BYTES)
    }

    /// Counts one step, and one more for each [`BYTES_PER_STEP`] of text that `exprs` will read.
    pub(super) fn weigh(
        &mut self,
        walk: &Walk,
        exprs: &[Expr<Slot>],
        outer: Option<&Frame>,
    ) -> Result<(), LimitError> {
        let mut bytes = 0;
        for expr in exprs {
            expr.visit_leaves(&mut |slot| {
                if let Ok(Value::Text(text)) = walk.eval(&Expr::Leaf(*slot), outer) {
                    bytes += text.len();
                }
            });
        }
        self.spend(walk, 1 + bytes / BYTES_PER_STEP)
    }

    pub(super) fn follow(
        &mut self,
        walk: &Walk,
        step: usize,
        outer: Option<&Frame>,
    ) -> Result<(), LimitError> {
        match walk.route.steps.get(step) {
            Some(Step::Require(conditions)) => {
                self.weigh(walk, conditions, outer)?;
                if conditions.iter().all(|each| {
                    self.certain(walk.eval_strictly(each, outer)).is_some_and(|value| is_true(&value))
                }) {
                    self.follow(walk, step + 1, outer)?;
                }
            }
            Some(Step::Each(array)) => {
                self.weigh(walk, std::slice::from_ref(array), outer)?;
                let array = self.certain(walk.eval(array, outer)).unwrap_or_default();
                for element in self.certain(json::elements(&array)).unwrap_or_default() {
                    self.follow(
                        walk,
                        step + 1,
                        Some(&Frame {
                            step,
                            values: &[element],
                            notes: &[],
                            is_doubtful: false,
                            source: None,
                            derivation: &[],
                            outer,
                        }),
                    )?;
                }
            }
            Some(Step::Lookup { definition, key })
                if walk.plan.definitions[*definition].role() == Some(Role::Denial) =>
            {
                self.follow_class(walk, step, (*definition, key), outer)?;
            }
            Some(Step::Lookup { definition, key }) => {
                self.weigh(walk, key, outer)?;
                let retyped = match walk.is_negated {
                    true => walk.retyped_keys(*definition, key, outer),
                    false => walk.other_granting_keys(*definition, key, outer),
                };
                for retyped in self.certain(retyped).unwrap_or_default() {
                    self.look_again(walk, step, (&(*definition, retyped.clone()), &retyped), outer)?;
                    self.follow_loose_rows(walk, step, (*definition, &retyped), outer)?;
                }
                let Some(key) = self.certain(walk.key(*definition, key, outer)).flatten() else {
                    return Ok(());
                };
                if walk.arguments.is_some() {
                    self.note_unfiled_rows(walk, *definition, &key)?;
                    self.follow_loose_rows(walk, step, (*definition, &key), outer)?;
                }
                let may_repeat = walk.fresh_start == Some((step, *definition)) && outer.is_some();
                let lookup = (*definition, key);
                if !(may_repeat && self.is_repeat(&lookup.1)) {
                    self.follow_rows(walk, step, &lookup, outer)?;
                }
                self.count_path(&lookup, outer);
            }
            Some(Step::Tree(tree)) => {
                self.spend(walk, 1)?;
                for step in &walk.route.steps[step..] {
                    let Step::Tree(tree) = step else { break };
                    if self.grow(walk, tree)?.rows.is_empty() {
                        return Ok(());
                    }
                }
                for row in self.grow(walk, tree)?.rows.values() {
                    self.follow(
                        walk,
                        step + 1,
                        Some(&Frame {
                            step,
                            values: &row.values,
                            notes: &[],
                            is_doubtful: false,
                            source: None,
                            derivation: &row.derivation,
                            outer,
                        }),
                    )?;
                }
            }
            Some(Step::Unless(denials)) => {
                for denial in denials {
                    if !matches!(
                        self.judge(walk, denial, |it| walk.eval_strictly(it, outer))?,
                        Verdict::Passes
                    ) {
                        return Ok(());
                    }
                }
                self.follow(walk, step + 1, outer)?;
            }
            None if walk.arguments.is_some() => self.add_result(walk, outer)?,
            None => {
                let (values, definition) = (&walk.grant.route.parameters, walk.grant.definition);
                self.weigh(walk, values, outer)?;
                let name = |parameters| walk.plan.definitions[definition].name_for(parameters);
                if let Ok(Some(parameters)) = walk.key(definition, values, outer) {
                    self.grant(walk, name(parameters), outer)?;
                }
                for parameters in walk.other_granting_keys(definition, values, outer).unwrap_or_default() {
                    self.grant(&Walk { is_uncounted: true, ..*walk }, name(parameters), outer)?;
                }
            }
        }
        Ok(())
    }

    pub(super) fn follow_rows(
        &mut self,
        walk: &Walk,
        step: usize,
        bucket: &BucketRef,
        outer: Option<&Frame>,
    ) -> Result<(), LimitError> {
        self.follow_rows_with_key(walk, step, (bucket, &bucket.1), outer)
    }

    /// Finds the rows of a denial that spell this key in another way.
    fn follow_loose_rows(
        &mut self,
        walk: &Walk,
        step: usize,
        (definition, key): (usize, &str),
        outer: Option<&Frame>,
    ) -> Result<(), LimitError> {
        let denies = walk.plan.definitions[definition].denies();
        for loose in if denies { notes::other_keys(key) } else { Vec::new() } {
            self.look_again(walk, step, (&(definition, loose), key), outer)?;
        }
        Ok(())
    }

    fn look_again(
        &mut self,
        walk: &Walk,
        step: usize,
        (bucket, key): (&BucketRef, &str),
        outer: Option<&Frame>,
    ) -> Result<(), LimitError> {
        self.results.is_in_doubt |= bucket.1.len() > MAX_PARAMETER_BYTES;
        let is_new = !self.looked_up.contains_key(bucket) && self.only_through != Some(bucket.0);
        self.second_looks += usize::from(is_new);
        self.follow_rows_with_key(walk, step, (bucket, key), outer)?;
        self.count_path(bucket, outer);
        Ok(())
    }

    fn follow_rows_with_key(
        &mut self,
        walk: &Walk,
        step: usize,
        (bucket, key): (&BucketRef, &str),
        outer: Option<&Frame>,
    ) -> Result<(), LimitError> {
        let width = walk.plan.definitions[bucket.0].selections[0].results().len();
        let exactly = if bucket.1 == key { Match::Yes } else { Match::No };
        for row in self.rows(walk, bucket)?.iter() {
            let values = if row == UNKNOWN_ROW { Err("it is not known") } else { read_tuple(row) };
            let Some(values) = &self.certain(values) else { continue };
            let (values, notes) = values.split_at(width.min(values.len()));
            let found = notes::has_key(notes, key).unwrap_or(exactly);
            if found == Match::No {
                continue;
            }
            self.follow(
                walk,
                step + 1,
                Some(&Frame {
                    step,
                    values,
                    notes,
                    is_doubtful: found == Match::Perhaps,
                    source: Some((bucket, row)),
                    derivation: &[],
                    outer,
                }),
            )?;
        }
        Ok(())
    }

    pub(super) fn rows(
        &mut self,
        walk: &Walk,
        bucket: &BucketRef,
    ) -> Result<Rc<BTreeSet<String>>, LimitError> {
        if let Some((rows, _)) = self.looked_up.get(bucket) {
            return Ok(rows.clone());
        }
        if self.only_through == Some(bucket.0) {
            return Ok(Rc::default());
        }
        self.keep(walk, bucket.1.len())?;
        let limit = self.limits.lookup_results;
        walk.check(self.looked_up.len() + 1 - self.second_looks, limit, LimitError::LOOKUPS)?;
        let (mut rows, mut steps, steps_left) = (BTreeSet::new(), 0, self.limits.most_steps() - self.steps);
        (self.lookup)(bucket.0, &bucket.1, &mut |row| {
            if rows.len() <= limit && steps <= steps_left && rows.insert(row.to_owned()) {
                steps += row.len() / BYTES_PER_STEP;
            }
        });
        self.spend(walk, steps)?;
        self.largest_lookup = self.largest_lookup.max(rows.len());
        walk.check(rows.len(), limit, LimitError::RESULTS)?;
        Ok(self.looked_up.entry(bucket.clone()).or_insert((Rc::new(rows), 0)).0.clone())
    }

    fn grant(&mut self, walk: &Walk, parameters: String, frame: Option<&Frame>) -> Result<(), LimitError> {
        let (reference, definition, priority) =
            (walk.instance.reference, walk.grant.definition, walk.priority());
        let (mut bytes, is_past_limit) = (0, self.found.len() >= self.limits.buckets);
        let mut entry = match self.found.entry((definition, parameters)) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => {
                bytes += entry.key().1.len() + if is_past_limit { POSITION_BYTES } else { 0 };
                self.uncounted += usize::from(walk.is_uncounted);
                entry.insert_entry((priority, Vec::with_capacity(1), 0))
            }
        };
        let (lowest, references, paths) = entry.get_mut();
        *paths = paths.saturating_add(self.weight);
        *lowest = priority.min(*lowest);
        // Subscriptions are followed one at a time, so a repeat can only be of the last.
        if references.last() != Some(&reference) {
            references.push(reference);
            bytes += REFERENCE_BYTES;
            if let Some(reasons) = &mut self.reasons {
                reasons.push(Explanation {
                    definition,
                    parameters: entry.key().1.clone(),
                    priority,
                    stream: walk.stream.to_owned(),
                    reference,
                    query: walk.grant.origin.query.to_string(),
                    line: walk.grant.origin.line,
                    lookups: derivation(frame),
                    origin: walk.grant.origin.clone(),
                });
            }
        }
        walk.check(self.found.len() - self.uncounted, self.limits.buckets, LimitError::BUCKETS)?;
        self.keep(walk, bytes)
    }
}
