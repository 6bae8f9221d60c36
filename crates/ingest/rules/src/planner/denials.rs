//! Unties a negated subquery from the rows around it, so that it can be planned as a route of its own.
//!
//! A denial takes whole buckets from a user. So all that it reads of the synced row has to be in the bucket's key.

use std::collections::BTreeSet;

use indexmap::IndexSet;

use super::cut::{Key, Part};
use super::order::add_copy;
use crate::diagnostic::report::{Problem, Report};
use crate::expr::{Expr, Function};
use crate::leaves::Field;
use crate::parse::branch::Branch;
use crate::parse::query::{Scalar, Source, SourceId, Sources, Term, Test, is_null};

/// The sources of a branch and of its denials.
pub fn own_sources(branch: &Branch) -> BTreeSet<SourceId> {
    branch.sources.iter().copied().chain(branch.denials.iter().flat_map(own_sources)).collect()
}

/// Replaces each largest part of the branches' expressions that reads only outer terms.
pub fn substitute(
    branches: &mut [Branch],
    sources: &mut Sources,
    is_outer: &impl Fn(&Term) -> bool,
    with: &mut impl FnMut(&Scalar) -> Scalar,
) {
    for id in BTreeSet::from_iter(branches.iter().flat_map(own_sources)) {
        let Source::Each { mut array, span, .. } = sources.0[id].clone() else { continue };
        replace(&mut array, is_outer, with);
        let owner = sources.sole_table(&sources.owners(&array)).unwrap_or(id);
        sources.0[id] = Source::Each { array, owner, span };
    }
    let mut pending = Vec::from_iter(branches);
    while let Some(branch) = pending.pop() {
        branch.tests.iter_mut().for_each(|test| replace(&mut test.value, is_outer, with));
        pending.extend(&mut branch.denials);
    }
}

fn replace(value: &mut Scalar, is_outer: &impl Fn(&Term) -> bool, with: &mut impl FnMut(&Scalar) -> Scalar) {
    if !value.any_leaf(is_outer) {
        return;
    }
    match (value.any_leaf(|term| !is_outer(term)) || value.is_running(), value) {
        (true, Expr::Call(_, arguments)) => arguments.iter_mut().for_each(|it| replace(it, is_outer, with)),
        (_, value) => *value = with(value),
    }
}

/// Has the branch's denials read the bucket's parameters in place of the synced row, and returns the sources for that.
///
/// A value that is no key yet becomes one. The route learns which such values there are from a lookup of the synced table. If that
/// takes a bucket for each row, it warns in the `report`.
pub fn untie_from_output(
    output: &mut Part,
    branch: &mut Branch,
    sources: &Sources,
    report: Option<&mut Report>,
) -> Sources {
    let is_of_the_row =
        |term: &Term| term.source().is_some_and(|id| id == output.table || output.expansions.contains(&id));
    let mut bridged = Branch::default();
    let (mut untied, copy) = add_copy(output, &mut bridged, sources);
    let mut unkeyed = IndexSet::new();
    let mut parameter = |value: &Scalar| match output.keys.iter().find(|key| key.row == *value) {
        Some(key) => key.other.value.clone(),
        None => {
            unkeyed.insert(value.clone());
            copy(value)
        }
    };
    substitute(&mut branch.denials, &mut untied, &is_of_the_row, &mut |value| match value {
        Expr::Call(Function::Is, sides) if sides[1] == Expr::NULL => is_null(parameter(&sides[0])),
        _ => parameter(value),
    });
    if !unkeyed.is_empty() {
        branch.sources.extend(bridged.sources);
        branch.tests.extend(bridged.tests);
    }
    let span = sources.span(output.table);
    if let Some(report) = report
        && unkeyed.contains(&Expr::Leaf(Term::Field(output.table, Field::Column("id".into()))))
    {
        let message = "a denial by `id` puts each of these rows in a bucket of its own, and clients slow down with thousands of buckets";
        report.warn(Problem::new(
            span.clone(),
            message,
            "if a user has that many, tie the denial to the row only by `=` with one of its tables, or deny by a column that rows share",
        ));
    }
    // A row with NULL for a key would be in no bucket.
    for row in unkeyed
        .into_iter()
        .flat_map(|it| [Expr::Call(Function::Coalesce, vec![it.clone(), Expr::integer(0)]), is_null(it)])
    {
        output.keys.push(Key { other: Test { value: copy(&row), span: span.clone() }, row });
    }
    untied
}

/// A denial that reads what is outside it only as arguments.
pub struct Untied {
    pub branch: Branch,
    pub sources: Sources,
    pub arguments: IndexSet<Scalar>,
    /// The two sides of the equalities that were taken out of it: its own, and the outer.
    pub results: Vec<Scalar>,
    pub probe: Vec<Scalar>,
}

impl Untied {
    /// With `as_list`, equalities with outer values are taken out, so that one list of results serves them all.
    pub fn new(denial: &Branch, sources: &Sources, as_list: bool) -> Self {
        let (mut branch, mut sources, own) = (denial.clone(), sources.clone(), own_sources(denial));
        let is_own = |term: &Term| term.source().is_some_and(|id| own.contains(&id));
        let is_outer = |term: &Term| !is_own(term) && !matches!(term, Term::Document(_));
        let (mut arguments, mut results, mut probe) = (IndexSet::new(), Vec::new(), Vec::new());
        branch.tests.retain(|test| {
            let (Expr::Call(Function::Equal, sides), true) = (&test.value, as_list) else { return true };
            let tie = [(&sides[0], &sides[1]), (&sides[1], &sides[0])].into_iter().find(|(ours, outer)| {
                !ours.any_leaf(is_outer) && outer.any_leaf(is_outer) && !outer.any_leaf(is_own)
            });
            results.extend(tie.map(|(ours, _)| ours.clone()));
            probe.extend(tie.map(|(_, outer)| outer.clone()));
            tie.is_none()
        });
        substitute(std::slice::from_mut(&mut branch), &mut sources, &is_outer, &mut |value| {
            Expr::Leaf(Term::Argument(arguments.insert_full(value.clone()).0))
        });
        Self { branch, sources, arguments, results, probe }
    }
}
