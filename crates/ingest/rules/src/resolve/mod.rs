//! The request side: follows each grant's route through the lookups, to the buckets that a tablet may read.
//!
//! An expression that fails here grants nothing, and in a denial it denies. Time and memory are bounded by [`Limits`], whatever the
//! request and the lookups hold.

mod classes;
mod inner;
mod limits;
mod lookalikes;
pub mod querier;
mod search;
pub mod spares;
mod tenants;
mod usage;
mod user_id;
mod walk;

use std::collections::BTreeSet;
use std::rc::Rc;

use serde::Serialize;

pub(crate) use self::inner::Verdict;
pub use self::limits::{LimitError, Limits, REFERENCE_BYTES};
pub(crate) use self::lookalikes::unmarked;
use self::querier::{Instance, Querier, Reference};
pub(crate) use self::search::Search;
pub use self::usage::NearLimit;
pub(crate) use self::walk::Walk;
use self::walk::{fresh_start, lookups_of, starts_afresh};
use crate::expr::Clock;
use crate::plan::deadlines::looked_up_ends;
use crate::plan::{Grant, Origin, Plan, Route, Step};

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
    pub near_limit: Option<NearLimit>,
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
    #[serde(skip)]
    origin: Origin,
}

impl Explanation {
    /// Cites the query that gives the bucket this table's rows, where several tables share it.
    #[must_use]
    pub fn for_table(self, table: (&str, &str)) -> Self {
        let Origin { query, line, .. } = self.origin.for_table(table);
        Self { query: query.to_string(), line: *line, ..self }
    }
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
        Search::new(limits, &mut lookup, None).run(self, plan, |_| true)
    }

    /// As [`Querier::reach`], but it [fails the subscriptions](Querier::fail_subscription) that are too large. It then starts again, and
    /// so may ask for a lookup more than once.
    pub fn reach_within_limits(
        &mut self,
        plan: &Plan,
        limits: Limits,
        mut lookup: impl FnMut(usize, &str, &mut dyn FnMut(&str)),
    ) -> Result<Reached, LimitError> {
        loop {
            match self.reach(plan, limits, &mut lookup) {
                Err(error) if self.fail_subscription(&error) => {}
                outcome => return outcome,
            }
        }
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
        Search::new(limits, &mut lookup, Some(&mut reasons)).run(self, plan, is_wanted)?;
        reasons.sort_by(|a, b| (a.definition, &a.parameters).cmp(&(b.definition, &b.parameters)));
        Ok(reasons)
    }

    /// The default streams come first, so that no subscription can take them over a limit.
    fn walks<'a>(&'a self, plan: &'a Plan, clock: Option<&'a Clock>) -> impl Iterator<Item = Walk<'a>> {
        let passes = [true].into_iter().chain(self.has_subscriptions().then_some(false));
        let streams =
            passes.flat_map(move |defaults| self.active(plan).map(move |active| (active, defaults)));
        streams.flat_map(move |(active, defaults)| {
            let (stream, grants) = (active.name, &active.stream.grants);
            let is_due = move |it: &Instance| matches!(it.reference, Reference::Default(_)) == defaults;
            active.instances().filter(is_due).flat_map(move |instance| {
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
            requested_arguments: 0,
            instance,
            connection_values,
            numbered_user: self.numbered_user.as_deref(),
            fresh_start,
            is_negated: false,
            matches_by_type: plan.fit.matches_by_type,
            is_uncounted: leads_to_ends || grant.is_split_off,
            clock,
        }
    }
}
