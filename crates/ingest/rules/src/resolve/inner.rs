//! Follows the routes within a route: those of its trees and its denials.
//!
//! Each comes to a set of results. A failure on the way leaves that set in doubt, and with it every set around it. A denial
//! in doubt holds.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bucketsync_model::Value;
use indexmap::IndexMap;

use super::limits::BYTES_PER_STEP;
use super::walk::{Frame, derivation, frames, respellings};
use super::{LimitError, LookupRow, Search, Walk};
use crate::expr::encode::{MAX_PARAMETER_BYTES, UNKNOWN_KEY, push_key};
use crate::expr::{Expr, Failure, Outcome};
use crate::plan::notes::{self, Match};
use crate::plan::{Denial, Route, Slot, Tree};

/// Of a longer way through a tree, an explanation has the start and the end.
const MAX_DERIVATION: usize = 16;

#[derive(Default)]
pub(crate) struct Results {
    /// By their [`identity`], in the order in which they were found.
    pub rows: IndexMap<String, Row>,
    /// Whether there may be others.
    pub is_in_doubt: bool,
    /// The loose spellings of those that only a doubtful row leads to.
    doubtful: BTreeSet<String>,
    /// Those that have a collation, by their loose spelling: the place of each among the rows, and its [digits](notes::digit).
    collated: BTreeMap<String, BTreeMap<usize, Vec<u8>>>,
}

#[derive(Clone)]
pub(crate) struct Row {
    pub values: Vec<Value<'static>>,
    /// Empty unless the search gives reasons.
    pub derivation: Vec<LookupRow>,
}

/// What a denial makes of one path.
pub(crate) enum Verdict {
    Passes,
    Denied(Vec<LookupRow>),
    InDoubt,
}

/// Equal for rows that `UNION` takes for one.
fn identity(values: &[Value]) -> String {
    let mut text = String::new();
    for value in values {
        push_key(&mut text, value);
        text.push(',');
    }
    text
}

fn loosely(identity: &str) -> Vec<String> {
    notes::loose_keys(&format!("[{}]", identity.trim_end_matches(',')))
}

/// The digit of a value that comes straight from a lookup.
fn digit_of(value: &Expr<Slot>, frame: Option<&Frame>) -> Option<u8> {
    let Expr::Leaf(Slot::Produced { step, column }) = *value else { return None };
    notes::digits(frames(frame).find(|it| it.step == step)?.notes)?.get(column).copied()
}

impl Results {
    /// The row that comes nearest to these values, which have this identity.
    fn find(&self, identity: &str, values: &[Value]) -> Option<(Match, &Row)> {
        if let Some(row) = self.rows.get(identity) {
            return Some((Match::Yes, row));
        }
        let collated = Some(&self.collated).filter(|it| !it.is_empty())?;
        let alike = loosely(identity).into_iter().filter_map(|it| collated.get(&it)).flatten();
        let rows = alike
            .map(|(&nth, digits)| (notes::matches(digits, &self.rows[nth].values, values), &self.rows[nth]));
        rows.max_by_key(|it| it.0)
    }
}

impl<'a> Walk<'a> {
    fn inner(&self, route: &'a Route, arguments: &'a [Value<'a>]) -> Self {
        Self { route, arguments: Some(arguments), fresh_start: None, ..*self }
    }
}

impl Search<'_> {
    /// A search in breadth, in which the rows so far are both the queue and the visited set. So a cycle ends it.
    pub(crate) fn grow(&mut self, walk: &Walk, tree: &Tree) -> Result<Rc<Results>, LimitError> {
        self.gather((std::ptr::from_ref(tree).addr(), String::new()), |search| {
            tree.seeds.iter().try_for_each(|seed| search.follow(&walk.inner(seed, &[]), 0, None))?;
            let of_seed = |seed: &Route| walk.inner(seed, &[]).requested_among(&seed.parameters);
            let (mut followed, requested_arguments) =
                (0, tree.seeds.iter().map(of_seed).fold(0, |all, it| all | it));
            while let Some(Row { values, derivation }) =
                search.results.rows.get_index(followed).map(|(_, row)| row.clone())
            {
                let start = Frame {
                    step: usize::MAX,
                    values: &[],
                    notes: &[],
                    is_doubtful: false,
                    source: None,
                    derivation: &derivation,
                    outer: None,
                };
                tree.rounds.iter().try_for_each(|round| {
                    search.follow(
                        &Walk { requested_arguments, ..walk.inner(round, &values) },
                        0,
                        Some(&start),
                    )
                })?;
                followed += 1;
            }
            search.results.is_in_doubt |= !search.results.doubtful.is_empty();
            Ok(())
        })
    }

    /// `eval` gives the values of the path that is judged.
    pub(crate) fn judge<'v>(
        &mut self,
        walk: &Walk,
        denial: &'v Denial,
        eval: impl Fn(&'v Expr<Slot>) -> Outcome<'v>,
    ) -> Result<Verdict, LimitError> {
        let values = [&denial.arguments, &denial.probe]
            .map(|it| self.certain(it.iter().map(&eval).collect::<Result<Vec<_>, _>>()));
        let [Some(arguments), Some(probe)] = values else { return Ok(Verdict::InDoubt) };
        let (given, wanted) = (identity(&arguments), identity(&probe));
        self.spend(walk, 1 + (given.len() + wanted.len()) / BYTES_PER_STEP)?;
        if probe.contains(&Value::Null) {
            return Ok(Verdict::Passes);
        }
        let inner = Walk {
            is_negated: !walk.is_negated,
            matches_by_type: false,
            requested_arguments: walk.requested_among(&denial.arguments),
            ..walk.inner(&denial.route, &arguments)
        };
        let results =
            self.gather((std::ptr::from_ref(denial).addr(), given), |search| search.follow(&inner, 0, None))?;
        // An issuer or a client may send 7 for "7", or the reverse.
        let is_requested = |nth: usize| {
            inner.is_negated
                && (walk.reads_request(&denial.probe[nth])
                    || inner.reads_request(&denial.route.parameters[nth]))
        };
        let respelt = respellings(&probe, &walk.plan.fit, is_requested);
        let Some(respelt) = self.certain(respelt) else { return Ok(Verdict::InDoubt) };
        let found = respelt
            .iter()
            .filter_map(|it| results.find(&identity(it), it))
            .chain(results.find(&wanted, &probe));
        Ok(match found.max_by_key(|it| it.0) {
            Some((Match::Yes, row)) => Verdict::Denied(row.derivation.clone()),
            found
                if matches!(found, Some((Match::Perhaps, _)))
                    || !results.doubtful.is_empty()
                        && loosely(&wanted).iter().any(|it| results.doubtful.contains(it)) =>
            {
                self.results.is_in_doubt = true;
                Verdict::InDoubt
            }
            _ if results.is_in_doubt => Verdict::InDoubt,
            _ => Verdict::Passes,
        })
    }

    /// The results that `follow` comes to. It is called once for each `key`, as far as memory allows.
    fn gather(
        &mut self,
        key: (usize, String),
        follow: impl FnOnce(&mut Self) -> Result<(), LimitError>,
    ) -> Result<Rc<Results>, LimitError> {
        let results = match self.known_results.get(&key) {
            Some(known) => known.clone(),
            None => {
                let outer = std::mem::take(&mut self.results);
                follow(self)?;
                let results = Rc::new(std::mem::replace(&mut self.results, outer));
                if key.1.is_empty() || self.known_results.len() < self.limits.lookup_results {
                    self.known_results.insert(key, results.clone());
                }
                results
            }
        };
        self.results.is_in_doubt |= results.is_in_doubt;
        Ok(results)
    }

    pub(super) fn add_result(&mut self, walk: &Walk, frame: Option<&Frame>) -> Result<(), LimitError> {
        self.weigh(walk, &walk.route.parameters, frame)?;
        let values =
            walk.route.parameters.iter().map(|it| walk.eval_marked(it, frame).map(Value::into_owned));
        let Some(values) = self.certain(values.collect::<Result<Vec<_>, _>>()) else { return Ok(()) };
        let identity = identity(&values);
        self.spend(walk, identity.len() / BYTES_PER_STEP)?;
        if frames(frame).any(|it| it.is_doubtful) {
            self.results.doubtful.extend(loosely(&identity));
            return Ok(());
        }
        let digits = || walk.route.parameters.iter().map(|it| digit_of(it, frame));
        if digits().any(|it| it.is_some()) {
            let nth = self.results.rows.get_index_of(&identity).unwrap_or(self.results.rows.len());
            let digits = digits().map(|it| it.unwrap_or(notes::digit(Default::default())));
            for loose in loosely(&identity) {
                self.results.collated.entry(loose).or_default().insert(nth, digits.clone().collect());
            }
        }
        self.results.rows.entry(identity).or_insert_with(|| {
            let mut derivation = derivation(frame.filter(|_| self.reasons.is_some()));
            if derivation.len() > MAX_DERIVATION {
                derivation.drain(MAX_DERIVATION / 2..derivation.len() - MAX_DERIVATION / 2);
            }
            Row { values, derivation }
        });
        walk.check(
            self.results.rows.len(),
            self.limits.lookup_results,
            "rows of a recursive or negated subquery",
        )
    }

    /// Puts the current results in doubt if there is a failure.
    pub(super) fn certain<T>(&mut self, outcome: Result<T, Failure>) -> Option<T> {
        self.results.is_in_doubt |= outcome.is_err();
        outcome.ok()
    }

    /// Puts the current results in doubt if a denial's lookup may lack a row that belongs under this key.
    pub(super) fn note_unfiled_rows(
        &mut self,
        walk: &Walk,
        definition: usize,
        key: &str,
    ) -> Result<(), LimitError> {
        if walk.plan.definitions[definition].denies() {
            let unfiled = (definition, UNKNOWN_KEY.to_owned());
            let has_unfiled = !self.rows(walk, &unfiled)?.is_empty();
            self.results.is_in_doubt |= has_unfiled || key.len() > MAX_PARAMETER_BYTES;
            self.count_path(&unfiled, None);
        }
        Ok(())
    }
}
