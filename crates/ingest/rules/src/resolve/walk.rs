//! One path along a grant's route, and the values that its steps have produced.

use bucketsync_model::{Fit, Tag, Tagged, Value};

use super::lookalikes::{as_lookalike, compares_fields, unmarked};
use super::querier::Instance;
use super::search::BucketRef;
use super::user_id::NumberedUser;
use super::{LimitError, LookupRow};
use crate::expr::encode::push_keys;
use crate::expr::{ABSENT, Clock, Expr, Failure, Outcome, leading_number, other_spellings};
use crate::plan::notes::LACKS_A_FIELD;
use crate::plan::{Grant, InputValue, Plan, Route, Slot, Step};

/// All spellings of six claims, in one denial.
const MAX_RESPELLINGS: usize = 729;

/// The lists that differ from `values` only in how the request's values are spelt. With too many, it fails, and the denial holds.
pub(super) fn respellings<'v>(
    values: &[Value<'v>],
    fit: &Fit,
    is_requested: impl Fn(usize) -> bool,
) -> Result<Vec<Vec<Value<'v>>>, Failure> {
    variants(values, |nth| if is_requested(nth) { spellings(&values[nth], fit) } else { Vec::new() })
}

/// Each other list that has, in any of its places, one of the `others` for that place.
fn variants<'v>(
    values: &[Value<'v>],
    others: impl Fn(usize) -> Vec<Value<'static>>,
) -> Result<Vec<Vec<Value<'v>>>, Failure> {
    let mut all = Vec::new();
    for nth in 0..values.len() {
        let others = others(nth);
        all.extend((all.is_empty() && !others.is_empty()).then(|| values.to_vec()));
        let count = all.len();
        for other in others {
            let start = all.len();
            if start + count > MAX_RESPELLINGS {
                return Err("the claims in one key have too many spellings");
            }
            all.extend_from_within(..count);
            all[start..].iter_mut().for_each(|it| it[nth] = other.clone());
        }
    }
    Ok(all.split_off(all.len().min(1)))
}

/// Leaves out the lists that have a NULL.
fn as_keys(lists: Vec<Vec<Value>>) -> Vec<String> {
    let keys = lists.into_iter().filter_map(|values| {
        let mut key = String::new();
        push_keys::<()>(&mut key, values.into_iter().map(Ok)).ok()?.then_some(key)
    });
    keys.collect()
}

fn spellings(value: &Value, fit: &Fit) -> Vec<Value<'static>> {
    let plain = Tagged::remove(value.borrowed());
    let mut all = other_spellings(&plain);
    all.extend(fit.compares_as_mysql.then(|| leading_number(&plain)).flatten());
    if !fit.has_booleans() {
        return all;
    }
    // Keys tell true from 1, so each of those is another spelling of the other.
    all.push(plain.into_owned());
    let flag = all.iter().find(|it| matches!(it, Value::Integer(0 | 1))).cloned();
    all.extend(flag.map(|it| Tagged::put(Tag::Boolean, it)));
    all.retain(|it| it != value);
    all
}

/// The steps of a grant that are lookups, with their definitions.
pub(super) fn lookups_of(grant: &Grant) -> impl DoubleEndedIterator<Item = (usize, usize)> {
    grant.route.steps.iter().enumerate().filter_map(|(at, step)| match step {
        Step::Lookup { definition, .. } => Some((at, *definition)),
        _ => None,
    })
}

/// Whether nothing after this step reads what the steps before it produced.
pub(super) fn starts_afresh(Grant { route, .. }: &Grant, start: usize) -> bool {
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
pub(super) fn fresh_start(grant: &Grant) -> Option<(usize, usize)> {
    lookups_of(grant).next_back().filter(|&(step, _)| starts_afresh(grant, step))
}

/// One grant, followed for one subscription.
#[derive(Clone, Copy)]
pub(crate) struct Walk<'a> {
    pub(super) plan: &'a Plan,
    pub(super) stream: &'a str,
    pub(super) grant: &'a Grant,
    /// The grant's own, or one of a tree or a denial in it. Only those have `arguments`.
    pub(super) route: &'a Route,
    pub(super) arguments: Option<&'a [Value<'a>]>,
    /// A bit for each argument that comes from a claim or a parameter.
    pub(super) requested_arguments: u64,
    /// Whether an odd number of denials lie around the route.
    pub(super) is_negated: bool,
    /// As in [`Fit`], but never within a denial.
    pub(super) matches_by_type: bool,
    pub(super) instance: Instance<'a>,
    pub(super) connection_values: &'a [InputValue],
    pub(super) numbered_user: Option<&'a NumberedUser>,
    pub(super) fresh_start: Option<(usize, usize)>,
    /// Its buckets are not among [`Limits::buckets`](super::Limits::buckets).
    pub(super) is_uncounted: bool,
    pub(crate) clock: Option<&'a Clock>,
}

/// What a step has produced in its current turn, linked to the steps before it.
pub(super) struct Frame<'a> {
    pub(super) step: usize,
    pub(super) values: &'a [Value<'a>],
    /// What a lookup's row [says after them](crate::plan::notes).
    pub(super) notes: &'a [Value<'a>],
    /// Whether that row only [perhaps](Match::Perhaps) has the key.
    pub(super) is_doubtful: bool,
    /// The lookup bucket and the row that the values are from.
    pub(super) source: Option<(&'a BucketRef, &'a str)>,
    /// For a row of a tree, the lookup rows that led to it.
    pub(super) derivation: &'a [LookupRow],
    pub(super) outer: Option<&'a Frame<'a>>,
}

pub(super) fn frames<'a>(innermost: Option<&'a Frame<'a>>) -> impl Iterator<Item = &'a Frame<'a>> {
    std::iter::successors(innermost, |frame| frame.outer)
}

/// The lookup rows on the way to a frame, first to last.
pub(super) fn derivation(frame: Option<&Frame>) -> Vec<LookupRow> {
    let Some(Frame { source, derivation: own, outer, .. }) = frame else { return Vec::new() };
    let row = source.map(|((definition, key), row)| LookupRow {
        definition: *definition,
        key: key.clone(),
        row: row.to_owned(),
    });
    derivation(*outer).into_iter().chain(own.iter().cloned()).chain(row).collect()
}

impl Walk<'_> {
    pub(super) fn priority(&self) -> u32 {
        self.instance.override_priority.unwrap_or(self.grant.priority)
    }

    pub(super) fn eval<'a>(&'a self, expr: &'a Expr<Slot>, frame: Option<&'a Frame<'a>>) -> Outcome<'a> {
        expr.eval_at(self.clock, &|slot| self.read(*slot, frame).map(unmarked))
    }

    pub(super) fn read<'a>(&'a self, slot: Slot, frame: Option<&'a Frame<'a>>) -> Outcome<'a> {
        let value = match slot {
            Slot::Connection(index) => self.connection_values[index].as_ref().ok(),
            Slot::Subscription(index) => self.instance.values[index].as_ref().ok(),
            Slot::Argument(index) => self.arguments.and_then(|arguments| arguments.get(index)),
            Slot::Produced { step, column } => {
                frames(frame).find(|frame| frame.step == step).and_then(|frame| frame.values.get(column))
            }
        };
        value.map(Value::borrowed).ok_or("an input has no value")
    }

    /// Fails if it reads a NULL that stands for an absent field.
    pub(super) fn eval_strictly<'a>(
        &'a self,
        expr: &'a Expr<Slot>,
        frame: Option<&'a Frame<'a>>,
    ) -> Outcome<'a> {
        let is_absent = |frame: &Frame| {
            frame.notes == [LACKS_A_FIELD] && expr.any_leaf(|slot| {
                matches!(*slot, Slot::Produced { step, column } if step == frame.step && frame.values[column] == Value::Null)
            })
        };
        match frames(frame).any(is_absent) {
            true => Err(ABSENT),
            false if self.matches_by_type && compares_fields(expr) => {
                expr.eval_at(self.clock, &|slot| self.read(*slot, frame))
            }
            false => self.eval(expr, frame),
        }
    }

    pub(super) fn key(
        &self,
        definition: usize,
        values: &[Expr<Slot>],
        frame: Option<&Frame>,
    ) -> Result<Option<String>, Failure> {
        // Enough for a UUID.
        let mut key = String::with_capacity(40);
        let parts = values.iter().enumerate().map(|(nth, it)| self.part_of_key((definition, nth), it, frame));
        Ok(push_keys(&mut key, parts)?.then_some(key))
    }

    /// The other keys of a definition that grant: with the user's id as a number, or with text as a lookalike.
    pub(super) fn other_granting_keys(
        &self,
        definition: usize,
        values: &[Expr<Slot>],
        frame: Option<&Frame>,
    ) -> Result<Vec<String>, Failure> {
        if !self.matches_by_type && self.numbered_user.is_none() {
            return Ok(Vec::new());
        }
        let parts = values.iter().enumerate().map(|(nth, it)| self.part_of_key((definition, nth), it, frame));
        let parts = parts.collect::<Result<Vec<_>, _>>()?;
        let others = |nth: usize| {
            let number = self.user_number((definition, nth), &values[nth], &parts[nth]);
            Vec::from_iter(number.or_else(|| as_lookalike(&parts[nth])))
        };
        Ok(as_keys(variants(&parts, others)?))
    }

    /// Every key of a definition that grants, once the route's steps have `produced` these values.
    pub(crate) fn granting_keys(
        &self,
        definition: usize,
        values: &[Expr<Slot>],
        produced: &[Vec<Value>],
    ) -> Vec<String> {
        self.granting_keys_after(None, (definition, values), produced)
    }

    fn granting_keys_after(
        &self,
        outer: Option<&Frame>,
        wanted: (usize, &[Expr<Slot>]),
        produced: &[Vec<Value>],
    ) -> Vec<String> {
        let step = outer.map_or(0, |it| it.step + 1);
        let Some(values) = produced.get(step) else {
            let others = self.other_granting_keys(wanted.0, wanted.1, outer).unwrap_or_default();
            return self.key(wanted.0, wanted.1, outer).ok().flatten().into_iter().chain(others).collect();
        };
        let frame =
            Frame { step, values, notes: &[], is_doubtful: false, source: None, derivation: &[], outer };
        self.granting_keys_after(Some(&frame), wanted, produced)
    }

    /// The other keys that a denial's values stand for, since an issuer or a client may send 7 for "7", or the reverse.
    pub(super) fn retyped_keys(
        &self,
        definition: usize,
        values: &[Expr<Slot>],
        frame: Option<&Frame>,
    ) -> Result<Vec<String>, Failure> {
        if !self.is_negated || !values.iter().any(|it| self.reads_request(it)) {
            return Ok(Vec::new());
        }
        let own = Vec::from_iter(values.iter().map(|it| self.eval(it, frame).unwrap_or_default()));
        let by_text = &self.plan.definitions[definition].selections[0].is_found_by_text;
        let others = |nth: usize| {
            let mut all = if self.reads_request(&values[nth]) {
                spellings(&own[nth], &self.plan.fit)
            } else {
                Vec::new()
            };
            // Only the member 7.0 is filed under a number, and its text is not "7".
            if by_text.get(nth) == Some(&true) && matches!(own[nth], Value::Text(_)) {
                all.retain(|it| matches!(it, Value::Text(_)));
            }
            all
        };
        Ok(as_keys(variants(&own, others)?))
    }

    pub(super) fn reads_request(&self, value: &Expr<Slot>) -> bool {
        value.any_leaf(|slot| match *slot {
            Slot::Connection(_) | Slot::Subscription(_) => true,
            Slot::Produced { step, column } => match &self.route.steps[step] {
                Step::Each(array) => self.reads_request(array),
                Step::Tree(tree) => tree
                    .seeds
                    .iter()
                    .any(|route| Self { route, ..*self }.reads_request(&route.parameters[column])),
                _ => false,
            },
            Slot::Argument(index) => self.requested_arguments >> index.min(63) & 1 == 1,
        })
    }

    /// For [`Self::requested_arguments`].
    pub(super) fn requested_among<'v>(&self, values: impl IntoIterator<Item = &'v Expr<Slot>>) -> u64 {
        let requested = values.into_iter().enumerate().filter(|(_, it)| self.reads_request(it));
        requested.fold(0, |bits, (nth, _)| bits | 1 << nth.min(63))
    }

    pub(super) fn check(&self, count: usize, limit: usize, what: &'static str) -> Result<(), LimitError> {
        if count <= limit {
            return Ok(());
        }
        let (stream, line) = (self.stream.to_owned(), self.grant.origin.line);
        Err(LimitError {
            stream,
            line,
            limit,
            what,
            subscription: None,
            stopped_at: None,
            oversized: Vec::new(),
        })
    }
}
