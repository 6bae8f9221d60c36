//! The request side: follows each grant's route through the lookups, to the buckets that a tablet may read.
//!
//! An expression that fails here grants nothing, and in a denial it denies. Time and memory are bounded by [`Limits`], whatever the
//! request and the lookups hold.

mod inner;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bucketsync_model::Value;
use serde::{Deserialize, Serialize};

use self::inner::Results;
pub(crate) use self::inner::Verdict;
use crate::compile::looked_up_ends;
use crate::encode::{MAX_PARAMETER_BYTES, UNKNOWN_ROW, push_keys, read_tuple};
use crate::expr::{ABSENT, Clock, Expr, Failure, Outcome, is_true, json};
use crate::notes::{self, LACKS_A_FIELD, Match};
use crate::plan::{Grant, Route, Slot, Step};
use crate::querier::{InputValue, Instance};
use crate::{Plan, Querier, Reference};

/// Many paths can lead to one bucket, so the limits on results do not bound the work. This many steps are
/// allowed for each result: a million by default.
const STEPS_PER_RESULT: usize = 50;
/// Reading this much text counts as a step.
const BYTES_PER_STEP: usize = 64;

/// What a checkpoint may take for each bucket allowed, in parameters and references. By default that is 4 MB in all, and a
/// tablet with more could not list its positions in a request.
const BYTES_PER_BUCKET: usize = 400;
/// A reference in a checkpoint, such as `{"sub":100},`.
pub const REFERENCE_BYTES: usize = 12;
/// What a position takes in a request, besides its parameters. It is counted for the buckets that ends add past the limit.
const POSITION_BYTES: usize = 64;

/// What one tablet may cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Distinct buckets. Those of ends, of which one key may have 150 at any time, count only towards [`Limits::bytes`].
    pub buckets: usize,
    /// Distinct lookup keys, and distinct rows under any one of them.
    pub lookup_results: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { buckets: 10_000, lookup_results: 10_000 }
    }
}

impl Limits {
    /// For the parameters of a tablet's buckets and lookups, and [`REFERENCE_BYTES`] for each reference.
    pub fn bytes(&self) -> usize {
        self.buckets.max(Self::default().buckets).saturating_mul(BYTES_PER_BUCKET)
    }

    /// Whether a lookup with this many distinct results, of this much text, is sure to be refused. It need not be read further.
    pub fn refuses_lookup(&self, results: usize, bytes: usize) -> bool {
        results > self.lookup_results || bytes / BYTES_PER_STEP > self.most_steps().saturating_add(results)
    }

    fn most_steps(&self) -> usize {
        self.buckets.saturating_add(self.lookup_results).max(1000).saturating_mul(STEPS_PER_RESULT)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("stream `{stream}` takes this user over the limit of {limit} {what}")]
pub struct LimitError {
    pub stream: String,
    pub limit: usize,
    pub what: &'static str,
}

impl LimitError {
    const BYTES: &str = "bytes of bucket parameters and subscriptions";

    /// Whether it is [`Limits::bytes`] that was passed, which long parameters or repeated subscriptions do.
    pub fn is_about_size(&self) -> bool {
        self.what == Self::BYTES
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bucket {
    pub definition: usize,
    /// A canonical JSON array: the end of the bucket's name.
    pub parameters: String,
    /// The lowest of its subscriptions' priorities.
    pub priority: u32,
    pub references: Vec<Reference>,
    /// How many ways through the subscriptions, queries and lookup rows lead to it. It stops at `u32::MAX`.
    pub paths: u32,
}

/// Where some paths through the rules lead.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reached {
    /// Each once, sorted by definition and parameters.
    pub buckets: Vec<Bucket>,
    /// The definition and key of each lookup on the way, with how many of the paths lead to it.
    pub lookups: Vec<((usize, String), u32)>,
    /// When the same lookups may first lead elsewhere, because of the [time](Querier::set_time).
    pub until: Option<i64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Explanation {
    pub definition: usize,
    pub parameters: String,
    pub priority: u32,
    pub stream: String,
    pub reference: Reference,
    /// The query that grants the bucket, and its line in the config.
    pub query: String,
    pub line: usize,
    /// The lookup rows that led to it, first to last.
    pub lookups: Vec<LookupRow>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LookupRow {
    pub definition: usize,
    pub key: String,
    pub row: String,
}

impl Querier {
    /// The tablet's buckets, each once, sorted by definition and parameters.
    ///
    /// `lookup(definition, key, visit)` calls `visit` with the `data` of each live row in that lookup bucket.
    /// It is asked for each bucket at most once a call. Fewer rows of a lookup that [denies](crate::Definition::denies)
    /// can give more buckets, so visit [`UNKNOWN_ROW`] wherever rows may be missing.
    pub fn resolve(
        &self,
        plan: &Plan,
        limits: Limits,
        lookup: impl FnMut(usize, &str, &mut dyn FnMut(&str)),
    ) -> Result<Vec<Bucket>, LimitError> {
        self.reach(plan, limits, lookup).map(|reached| reached.buckets)
    }

    /// As [`Querier::resolve`], with the lookups.
    pub fn reach(
        &self,
        plan: &Plan,
        limits: Limits,
        mut lookup: impl FnMut(usize, &str, &mut dyn FnMut(&str)),
    ) -> Result<Reached, LimitError> {
        Search::new(limits, &mut lookup, None).run(self, plan)
    }

    /// What some `rows` of a lookup lead to, counting only the paths through them. `paths` lead to the lookup itself.
    /// Adding or removing the rows changes [`Querier::reach`] by just this, in time that does not grow with the lookup's
    /// other rows.
    ///
    /// `None` if one query looks up this definition twice, or has it beside a tree or a denial, where paths do not add up.
    pub fn reach_through(
        &self,
        plan: &Plan,
        limits: Limits,
        (definition, key, paths): (usize, &str, u32),
        rows: BTreeSet<String>,
        mut lookup: impl FnMut(usize, &str, &mut dyn FnMut(&str)),
    ) -> Result<Option<Reached>, LimitError> {
        let steps = |grant| lookups_of(grant).filter(|&(_, each)| each == definition).map(|(step, _)| step);
        let is_beside_inner =
            |route: &Route| route.has_inner_routes() && route.lookups().contains(&definition);
        if self
            .active(plan)
            .flat_map(|active| &active.stream.grants)
            .any(|grant| steps(grant).count() > 1 || is_beside_inner(&grant.route))
        {
            return Ok(None);
        }
        let (mut search, bucket) = (Search::new(limits, &mut lookup, None), (definition, key.to_owned()));
        search.only_through = Some(definition);
        search.looked_up.insert(bucket.clone(), (Rc::new(rows), 0));
        let clock = self.clock();
        let walks =
            self.walks(plan, clock.as_ref()).filter_map(|walk| Some((steps(walk.grant).next()?, walk)));
        match &walks.collect::<Vec<_>>()[..] {
            // No other walk can have led to the lookup, and it does not matter how this one did.
            [(step, walk)] if starts_afresh(walk.grant, *step) => {
                search.weight = paths;
                search.follow_rows(walk, *step, &bucket, None)?;
                search.follow_repeats(walk)?;
            }
            walks => walks.iter().try_for_each(|(_, walk)| search.walk(walk))?,
        }
        Ok(Some(search.finish(clock.as_ref())))
    }

    /// Whether all paths to a definition's buckets give them the same priority and subscription.
    pub fn grants_alike(&self, plan: &Plan, definition: usize) -> bool {
        let walks = self.walks(plan, None).filter(|walk| walk.grant.definition == definition);
        let mut ways = walks.map(|walk| (walk.priority(), walk.instance.reference));
        ways.next().is_none_or(|first| ways.all(|way| way == first))
    }

    /// As [`Querier::resolve`], with one reason for each bucket and subscription.
    pub fn explain(
        &self,
        plan: &Plan,
        limits: Limits,
        lookup: impl FnMut(usize, &str, &mut dyn FnMut(&str)),
    ) -> Result<Vec<Explanation>, LimitError> {
        self.explain_only(plan, limits, |_| true, lookup)
    }

    /// As [`Querier::explain`], but follows only the queries that give out buckets of the wanted definitions.
    pub fn explain_only(
        &self,
        plan: &Plan,
        limits: Limits,
        is_wanted: impl Fn(usize) -> bool,
        mut lookup: impl FnMut(usize, &str, &mut dyn FnMut(&str)),
    ) -> Result<Vec<Explanation>, LimitError> {
        let mut reasons = Vec::new();
        let mut search = Search::new(limits, &mut lookup, Some(&mut reasons));
        self.walks(plan, self.clock().as_ref())
            .filter(|walk| is_wanted(walk.grant.definition))
            .try_for_each(|walk| search.walk(&walk))?;
        reasons.sort_by(|a, b| (a.definition, &a.parameters).cmp(&(b.definition, &b.parameters)));
        Ok(reasons)
    }

    fn walks<'a>(&'a self, plan: &'a Plan, clock: Option<&'a Clock>) -> impl Iterator<Item = Walk<'a>> {
        self.active(plan).flat_map(move |active| {
            let (stream, grants) = (active.name, &active.stream.grants);
            active.instances().flat_map(move |instance| {
                grants.iter().map(move |grant| self.walk(plan, stream, grant, instance, clock))
            })
        })
    }

    pub(crate) fn walk<'a>(
        &'a self,
        plan: &'a Plan,
        stream: &'a str,
        grant: &'a Grant,
        instance: Instance<'a>,
        clock: Option<&'a Clock>,
    ) -> Walk<'a> {
        let (route, connection_values, fresh_start) =
            (&grant.route, &*self.connection_values, fresh_start(grant));
        let leads_to_ends =
            matches!(route.steps.last(), Some(Step::Require(_))) && looked_up_ends(route).next().is_some();
        Walk {
            plan,
            stream,
            grant,
            route,
            arguments: None,
            instance,
            connection_values,
            fresh_start,
            leads_to_ends,
            clock,
        }
    }
}

/// A definition index and parameters.
type BucketRef = (usize, String);
/// The priority, references and paths of each bucket.
type Found = BTreeMap<BucketRef, (u32, Vec<Reference>, u32)>;
type Lookup<'a> = &'a mut dyn FnMut(usize, &str, &mut dyn FnMut(&str));

/// The steps of a grant that are lookups, with their definitions.
fn lookups_of(grant: &Grant) -> impl DoubleEndedIterator<Item = (usize, usize)> {
    grant.route.steps.iter().enumerate().filter_map(|(at, step)| match step {
        Step::Lookup { definition, .. } => Some((at, *definition)),
        _ => None,
    })
}

/// Whether nothing after this step reads what the steps before it produced.
fn starts_afresh(Grant { route, .. }: &Grant, start: usize) -> bool {
    let later = route.steps[start + 1..].iter().flat_map(|step| match step {
        Step::Require(exprs) | Step::Lookup { key: exprs, .. } => exprs.iter().collect(),
        Step::Each(array) => vec![array],
        Step::Tree(_) => Vec::new(),
        Step::Unless(denials) => denials.iter().flat_map(|it| it.arguments.iter().chain(&it.probe)).collect(),
    });
    let mut reads_earlier = false;
    for expr in later.chain(&route.parameters) {
        expr.visit_leaves(&mut |slot| {
            reads_earlier |= matches!(*slot, Slot::Produced { step, .. } if step < start)
        });
    }
    !reads_earlier
}

/// The step and definition of a grant's last lookup, if it [`starts_afresh`].
fn fresh_start(grant: &Grant) -> Option<(usize, usize)> {
    lookups_of(grant).next_back().filter(|&(step, _)| starts_afresh(grant, step))
}

pub(crate) struct Search<'a> {
    limits: Limits,
    steps: usize,
    /// Towards [`Limits::bytes`].
    bytes: usize,
    /// A definition whose only rows are those in `looked_up`.
    only_through: Option<usize>,
    lookup: Lookup<'a>,
    /// The rows of each lookup, and the paths that lead to it.
    looked_up: BTreeMap<BucketRef, (Rc<BTreeSet<String>>, u32)>,
    /// How many of those are second looks, under a loose spelling. They do not count towards the limit.
    second_looks: usize,
    /// How many paths the one being followed stands for.
    weight: u32,
    /// The keys that the current walk has followed from its [`fresh_start`], each with the further paths that came to it.
    /// Those would all find the same, so they are followed together.
    repeats: BTreeMap<String, u32>,
    found: Found,
    /// How many of those are for the rows that end at one time.
    ends: usize,
    /// What the innermost tree or denial has come to so far.
    results: Results,
    /// What each of the current walk's trees and denials came to, by its address and its arguments.
    known_results: BTreeMap<(usize, String), Rc<Results>>,
    reasons: Option<&'a mut Vec<Explanation>>,
}

/// One grant, followed for one subscription.
#[derive(Clone, Copy)]
pub(crate) struct Walk<'a> {
    plan: &'a Plan,
    stream: &'a str,
    grant: &'a Grant,
    /// The grant's own, or one of a tree or a denial in it. Only those have `arguments`.
    route: &'a Route,
    arguments: Option<&'a [Value<'a>]>,
    instance: Instance<'a>,
    connection_values: &'a [InputValue],
    fresh_start: Option<(usize, usize)>,
    leads_to_ends: bool,
    pub(crate) clock: Option<&'a Clock>,
}

/// What a step has produced in its current turn, linked to the steps before it.
struct Frame<'a> {
    step: usize,
    values: &'a [Value<'a>],
    /// What a lookup's row [says after them](crate::notes).
    notes: &'a [Value<'a>],
    /// Whether that row only [perhaps](Match::Perhaps) has the key.
    is_doubtful: bool,
    /// The lookup bucket and the row that the values are from.
    source: Option<(&'a BucketRef, &'a str)>,
    /// For a row of a tree, the lookup rows that led to it.
    trail: &'a [LookupRow],
    outer: Option<&'a Frame<'a>>,
}

fn frames<'a>(innermost: Option<&'a Frame<'a>>) -> impl Iterator<Item = &'a Frame<'a>> {
    std::iter::successors(innermost, |frame| frame.outer)
}

/// The lookup rows on the way to a frame, first to last.
fn trail(frame: Option<&Frame>) -> Vec<LookupRow> {
    let Some(Frame { source, trail: own, outer, .. }) = frame else { return Vec::new() };
    let row = source.map(|((definition, key), row)| LookupRow {
        definition: *definition,
        key: key.clone(),
        row: row.to_owned(),
    });
    trail(*outer).into_iter().chain(own.iter().cloned()).chain(row).collect()
}

impl Walk<'_> {
    fn priority(&self) -> u32 {
        self.instance.override_priority.unwrap_or(self.grant.priority)
    }

    fn eval<'a>(&'a self, expr: &'a Expr<Slot>, frame: Option<&'a Frame<'a>>) -> Outcome<'a> {
        expr.eval_at(self.clock, &|slot| {
            let value = match *slot {
                Slot::Connection(index) => self.connection_values[index].as_ref().ok(),
                Slot::Subscription(index) => self.instance.values[index].as_ref().ok(),
                Slot::Argument(index) => self.arguments.and_then(|arguments| arguments.get(index)),
                Slot::Produced { step, column } => {
                    frames(frame).find(|frame| frame.step == step).and_then(|frame| frame.values.get(column))
                }
            };
            value.map(Value::borrowed).ok_or("an input has no value")
        })
    }

    /// Fails if it reads a NULL that stands for an absent field.
    fn eval_strictly<'a>(&'a self, expr: &'a Expr<Slot>, frame: Option<&'a Frame<'a>>) -> Outcome<'a> {
        let is_absent = |frame: &Frame| {
            frame.notes == [LACKS_A_FIELD] && expr.any_leaf(|slot| {
                matches!(*slot, Slot::Produced { step, column } if step == frame.step && frame.values[column] == Value::Null)
            })
        };
        if frames(frame).any(is_absent) { Err(ABSENT) } else { self.eval(expr, frame) }
    }

    fn key(&self, values: &[Expr<Slot>], frame: Option<&Frame>) -> Result<Option<String>, Failure> {
        // Enough for a UUID.
        let mut key = String::with_capacity(40);
        Ok(push_keys(&mut key, values.iter().map(|value| self.eval(value, frame)))?.then_some(key))
    }

    fn check(&self, count: usize, limit: usize, what: &'static str) -> Result<(), LimitError> {
        if count > limit { Err(LimitError { stream: self.stream.to_owned(), limit, what }) } else { Ok(()) }
    }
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
            weight: 1,
            repeats: BTreeMap::new(),
            found: Found::new(),
            ends: 0,
            results: Results::default(),
            known_results: BTreeMap::new(),
            reasons,
        }
    }

    fn run(mut self, querier: &Querier, plan: &Plan) -> Result<Reached, LimitError> {
        let clock = querier.clock();
        querier.walks(plan, clock.as_ref()).try_for_each(|walk| self.walk(&walk))?;
        Ok(self.finish(clock.as_ref()))
    }

    fn finish(self, clock: Option<&Clock>) -> Reached {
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
        }
    }

    fn walk(&mut self, walk: &Walk) -> Result<(), LimitError> {
        self.known_results.clear();
        self.follow(walk, 0, None)?;
        self.follow_repeats(walk)
    }

    /// This costs no more than the first visits did, so it is not counted in steps.
    fn follow_repeats(&mut self, walk: &Walk) -> Result<(), LimitError> {
        let (Some((step, definition)), before) = (walk.fresh_start, (self.steps, self.weight)) else {
            return Ok(());
        };
        for (key, paths) in std::mem::take(&mut self.repeats).into_iter().filter(|(_, paths)| *paths > 0) {
            (self.steps, self.weight) = (0, paths);
            self.follow_rows(walk, step, &(definition, key), None)?;
        }
        (self.steps, self.weight) = before;
        Ok(())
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
    fn count_path(&mut self, lookup: &BucketRef, frame: Option<&Frame>) {
        let mut passed =
            frames(frame).filter_map(|frame| frame.source).map(|((definition, _), _)| *definition);
        if self.only_through.is_none_or(|through| passed.any(|definition| definition == through))
            && let Some((_, paths)) = self.looked_up.get_mut(lookup)
        {
            *paths = paths.saturating_add(self.weight);
        }
    }

    fn spend(&mut self, walk: &Walk, steps: usize) -> Result<(), LimitError> {
        self.steps += steps;
        walk.check(self.steps, self.limits.most_steps(), "steps to work out buckets")
    }

    fn keep(&mut self, walk: &Walk, bytes: usize) -> Result<(), LimitError> {
        self.bytes += bytes;
        walk.check(self.bytes, self.limits.bytes(), LimitError::BYTES)
    }

    /// Counts one step, and one more for each [`BYTES_PER_STEP`] of text that `exprs` will read.
    fn weigh(&mut self, walk: &Walk, exprs: &[Expr<Slot>], outer: Option<&Frame>) -> Result<(), LimitError> {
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

    fn follow(&mut self, walk: &Walk, step: usize, outer: Option<&Frame>) -> Result<(), LimitError> {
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
                            trail: &[],
                            outer,
                        }),
                    )?;
                }
            }
            Some(Step::Lookup { definition, key }) => {
                self.weigh(walk, key, outer)?;
                let Some(key) = self.certain(walk.key(key, outer)).flatten() else { return Ok(()) };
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
                            trail: &row.trail,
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
                self.weigh(walk, &walk.grant.route.parameters, outer)?;
                if let Ok(Some(parameters)) = walk.key(&walk.grant.route.parameters, outer) {
                    self.grant(
                        walk,
                        walk.plan.definitions[walk.grant.definition].name_for(parameters),
                        outer,
                    )?;
                }
            }
        }
        Ok(())
    }

    fn follow_rows(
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
            let bucket = (definition, loose);
            self.results.is_in_doubt |= bucket.1.len() > MAX_PARAMETER_BYTES;
            self.second_looks += usize::from(!self.looked_up.contains_key(&bucket));
            self.follow_rows_with_key(walk, step, (&bucket, key), outer)?;
            self.count_path(&bucket, outer);
        }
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
                    trail: &[],
                    outer,
                }),
            )?;
        }
        Ok(())
    }

    fn rows(&mut self, walk: &Walk, bucket: &BucketRef) -> Result<Rc<BTreeSet<String>>, LimitError> {
        if let Some((rows, _)) = self.looked_up.get(bucket) {
            return Ok(rows.clone());
        }
        if self.only_through == Some(bucket.0) {
            return Ok(Rc::default());
        }
        self.keep(walk, bucket.1.len())?;
        let limit = self.limits.lookup_results;
        walk.check(self.looked_up.len() + 1 - self.second_looks, limit, "lookups")?;
        let (mut rows, mut steps, steps_left) = (BTreeSet::new(), 0, self.limits.most_steps() - self.steps);
        (self.lookup)(bucket.0, &bucket.1, &mut |row| {
            if rows.len() <= limit && steps <= steps_left && rows.insert(row.to_owned()) {
                steps += row.len() / BYTES_PER_STEP;
            }
        });
        self.spend(walk, steps)?;
        walk.check(rows.len(), limit, "results from one lookup")?;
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
                self.ends += usize::from(walk.leads_to_ends);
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
                    lookups: trail(frame),
                });
            }
        }
        walk.check(self.found.len() - self.ends, self.limits.buckets, "buckets")?;
        self.keep(walk, bytes)
    }
}
