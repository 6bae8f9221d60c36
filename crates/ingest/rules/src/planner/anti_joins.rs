//! Chooses the denials that ingest keeps as [anti-joins](crate::plan::anti_joins): those that would otherwise take a bucket for each row,
//! author or parent. A change to these choices needs a new [`Revision`](crate::Revision).

use indexmap::IndexSet;

use super::cut::Part;
use super::denials::{own_sources, substitute};
use super::names::is_identity;
use crate::expr::{Expr, Function};
use crate::fit::letter_case::CASES;
use crate::parse::branch::{Branch, any_term};
use crate::parse::query::{Scalar, SourceId, Sources, Term, equal, is_null};

/// Each test that a denial makes of the synced row alone doubles the cases.
const MAX_CONDITIONS: usize = 3;

/// A part of a branch's rows, with the denials that apply to them.
pub struct Case {
    pub output: Part,
    /// It has the denials that take whole buckets.
    pub branch: Branch,
    pub anti_joins: Vec<AntiJoin>,
}

/// A denial that only equalities with one of its tables tie to the synced row.
#[derive(Clone)]
pub struct AntiJoin {
    pub table: SourceId,
    /// The synced row's side of those equalities.
    pub values: Vec<Scalar>,
    /// It reads the `values` as the arguments from 1 on. Argument 0 is their class.
    pub denial: Branch,
}

#[derive(Clone)]
enum Kind {
    OfBuckets(Branch),
    AntiJoin(AntiJoin),
}

/// `None` if there is no anti-join, or if some other denial needs a bucket for each value in any case. `can_keep` says whether
/// ingest can match a table's rows with the synced ones.
pub fn split(
    output: &Part,
    branch: &Branch,
    sources: &Sources,
    can_keep: impl Fn(&AntiJoin) -> bool,
) -> Option<Vec<Case>> {
    let row = Row { output, sources };
    let (mut conditions, mut denials) = (IndexSet::new(), Vec::new());
    for denial in &branch.denials {
        let mut own = row.in_place_of_parents(denial);
        // A row with NULL for a key is in no bucket.
        if own.tests.iter().any(|test| output.keys.iter().any(|key| test.value == is_null(key.row.clone()))) {
            continue;
        }
        let is_fine =
            |denial: &Branch| row.values_in(denial).iter().any(|it| !row.is_key(it) || row.names_one_row(it));
        let was_fine = is_fine(&own);
        let needed = Vec::from_iter(own.tests.extract_if(.., |test| row.decides(&test.value)));
        let kind = match was_fine {
            false => None,
            true if is_fine(&own) => row.anti_join(own).filter(&can_keep).map(Kind::AntiJoin),
            true => Some(Kind::OfBuckets(own)),
        };
        denials.push(match kind {
            Some(kind) => (
                needed
                    .into_iter()
                    .fold(0, |all, it| all | 1 << conditions.insert_full(it.value).0.min(MAX_CONDITIONS)),
                kind,
            ),
            None if row.values_in(denial).iter().all(|it| row.is_key(it)) => {
                (0, Kind::OfBuckets(denial.clone()))
            }
            None => return None,
        });
    }
    if conditions.len() > MAX_CONDITIONS {
        return None;
    }
    let case = |holding: usize| {
        let (mut output, mut branch) = (output.clone(), Branch { denials: Vec::new(), ..branch.clone() });
        let tests = conditions.iter().cloned().enumerate();
        output.filters.extend(
            tests.map(|(nth, it)| if holding >> nth & 1 == 1 { it } else { it.wrapped(Function::Not) }),
        );
        let mut anti_joins = Vec::new();
        for (_, kind) in denials.iter().filter(|(needed, _)| needed & holding == *needed).cloned() {
            match kind {
                Kind::OfBuckets(denial) => branch.denials.push(denial),
                Kind::AntiJoin(it)
                    if it.values.iter().any(|it| output.filters.contains(&is_null(it.clone()))) => {}
                Kind::AntiJoin(it) => anti_joins.push(it),
            }
        }
        Case { output, branch, anti_joins }
    };
    // A stream in which nothing is joined is stored as unjoined, so it must not have been split either.
    let cases = Vec::from_iter((0..1 << conditions.len()).map(case));
    cases.iter().any(|it| !it.anti_joins.is_empty()).then_some(cases)
}

struct Row<'a> {
    output: &'a Part,
    sources: &'a Sources,
}

impl Row<'_> {
    fn has(&self, term: &Term) -> bool {
        term.source().is_some_and(|id| id == self.output.table || self.output.expansions.contains(&id))
    }

    /// Whether the value needs only this row, and not even the time.
    fn decides(&self, value: &Scalar) -> bool {
        value.any_leaf(|it| self.has(it)) && !value.any_leaf(|it| !self.has(it)) && !value.reads_clock()
    }

    fn is_key(&self, value: &Scalar) -> bool {
        self.output.keys.iter().any(|key| key.row == *value)
    }

    /// Whether it is a key that stands for one row or parent. A denial of buckets by that would keep ingest from joining them.
    fn names_one_row(&self, value: &Scalar) -> bool {
        self.output.keys.iter().filter(|key| key.row == *value).any(|key| {
            self.sources.sole_table(&self.sources.owners(&key.other.value)).is_some()
                && (is_identity(&key.row, self.sources) || is_identity(&key.other.value, self.sources))
        })
    }

    /// What a denial reads of the row. For `x IS NULL` that is `x`.
    fn values_in(&self, denial: &Branch) -> Vec<Scalar> {
        let mut values = Vec::new();
        substitute(&mut [denial.clone()], &mut self.sources.clone(), &|it| self.has(it), &mut |value| {
            values.push(match value {
                Expr::Call(Function::Is, sides) if sides[1] == Expr::NULL => sides[0].clone(),
                _ => value.clone(),
            });
            value.clone()
        });
        values
    }

    /// The denial with the row's own column wherever it reads the key of the parent that the row names.
    fn in_place_of_parents(&self, denial: &Branch) -> Branch {
        let (mut denial, own) = ([denial.clone()], own_sources(denial));
        let is_outer = |term: &Term| term.source().is_some_and(|id| !own.contains(&id)) && !self.has(term);
        let on_row = |value: &Scalar| {
            let key =
                self.output.keys.iter().find(|key| key.other.value == *value && self.names_one_row(&key.row));
            key.map_or(value, |key| &key.row).clone()
        };
        substitute(&mut denial, &mut self.sources.clone(), &is_outer, &mut |value| match value {
            Expr::Call(Function::Is, sides) if sides[1] == Expr::NULL => is_null(on_row(&sides[0])),
            _ => on_row(value),
        });
        let [denial] = denial;
        denial
    }

    fn anti_join(&self, mut denial: Branch) -> Option<AntiJoin> {
        let (own, mut table, mut values) = (own_sources(&denial), None, Vec::new());
        for test in &mut denial.tests {
            let Expr::Call(Function::Equal, sides) = &test.value else { continue };
            let both = [(&sides[0], &sides[1]), (&sides[1], &sides[0])];
            let Some((ours, theirs)) = both.into_iter().find(|(ours, _)| self.decides(ours)) else {
                continue;
            };
            let owner = self
                .sources
                .sole_table(&self.sources.owners(theirs))
                .filter(|it| denial.sources.contains(it))?;
            // Which letters have a case is settled between a lookup and the route that reads it.
            if *table.get_or_insert(owner) != owner
                || theirs.reads_clock()
                || CASES.iter().any(|it| ours.calls(*it))
            {
                return None;
            }
            values.push(ours.clone());
            test.value = equal(theirs.clone(), Expr::Leaf(Term::Argument(values.len())));
        }
        let is_outer = |term: &Term| term.source().is_some_and(|id| !own.contains(&id));
        (!any_term(&denial, self.sources, &is_outer)).then_some(AntiJoin { table: table?, values, denial })
    }
}
