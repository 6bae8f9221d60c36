//! Reports what the [table of types](crate::typing) finds in a query. Each flaw is an error, unless it is an equality that is
//! meant to be exact where it grants rows.

use super::types::{Sql, Typed, Typing};
use crate::diagnostic::report::{Problem, Report, Span};
use crate::expr::{Expr, Function, Polarity};
use crate::parse::branch::Branch;
use crate::parse::query::{Form, Query, Scalar, Test};
use crate::typing::{Flaw, Origin, Place, Purpose, Tie};

pub struct Judge<'a, 'r> {
    pub query: &'a Query,
    pub report: &'a mut Report<'r>,
}

impl Judge<'_, '_> {
    pub fn check(&mut self, value: &Typed, purpose: Purpose, polarity: Polarity, span: &Span) {
        value.flaws(purpose, polarity, &mut |_, flaw, polarity| self.record(flaw, polarity, span));
        if purpose != Purpose::Id {
            self.check_appended_booleans(value, span);
        }
    }

    /// A test of a branch whose rows take buckets away.
    pub fn check_denying(&mut self, test: &Typed, branch: &Branch, span: &Span) {
        test.flaws(Purpose::Condition, Polarity::False, &mut |call, flaw, polarity| {
            if !(std::ptr::eq(call, test) && flaw.unless.is_some_and(|tie| is_tied(test, tie, branch))) {
                self.record(flaw, polarity, span);
            }
        });
        self.check_appended_booleans(test, span);
    }

    /// Ingest takes every row of a denial's table for one that denies. In a denial within a denial, such a row grants.
    pub fn check_pardons(&mut self, denial: &Branch, typing: &Typing) {
        let pardons = denial.inner(&self.query.sources).into_iter().filter(|it| it.is_negated);
        for test in
            pardons.flat_map(|it| &it.branch.tests).filter(|it| typing.of(&it.value).has_a_safe_outcome())
        {
            let message = "in a denial within a denial, a JSON member or a field of another type would pass this comparison";
            self.report.error(Problem::new(
                test.span.clone(),
                message,
                "cast it, as in `CAST(… AS numeric)`",
            ));
        }
    }

    pub fn check_betweens(&mut self, typing: &Typing) {
        for (_, Test { value, span }) in self.query.notes.iter().filter(|(form, _)| *form == Form::Between) {
            if let Some(flaw) = typing.of(value).flaw_of_between() {
                self.record(&flaw, Polarity::Either, span);
            }
        }
    }

    /// Where all of it is constant, only the query's notes show that a part was true or false.
    fn check_appended_booleans(&mut self, value: &Typed, span: &Span) {
        let mut noted = self.query.notes.iter().filter(|(form, _)| *form == Form::AppendedBoolean);
        let is_boolean = |it: &Scalar| matches!(it, Expr::Literal(it) if it.is_boolean());
        let appends =
            |it: &Scalar| matches!(it, Expr::Call(Function::Concat, parts) if parts.iter().any(is_boolean));
        if value.expr.any_part(&appends)
            || noted.any(|(_, noted)| value.expr.any_part(&|it| *it == noted.value))
        {
            let message = "`||` appends a boolean as a digit, which the source does not";
            self.report.error(Problem::new(span.clone(), message, "put it in quotes"));
        }
    }

    fn record(&mut self, flaw: &Flaw, polarity: Polarity, span: &Span) {
        if flaw.is_refused(polarity, self.report.fit.follows_collations) {
            self.report.error(Problem::new(span.clone(), &flaw.message, &flaw.fix));
        }
    }
}

/// Whether `test` is an equality by which the denial's own rows are looked up, and those are filed in the way that `tie` needs.
fn is_tied(test: &Typed, tie: Tie, branch: &Branch) -> bool {
    let is_own =
        |side: &&Typed| side.expr.any_leaf(|it| it.source().is_some_and(|id| branch.sources.contains(&id)));
    let own = Vec::from_iter(test.arguments.iter().filter(is_own));
    let is_of_a_row = |side: &Typed| matches!(side.of.place, Place::Row(_));
    test.function() == Some(Function::Equal)
        && match tie {
            // Either side may be looked up last.
            Tie::Collation => {
                !own.is_empty() && own.iter().all(|it| is_of_a_row(it) && it.of.text.collation.is_some())
            }
            Tie::Member => own.iter().any(|it| {
                is_of_a_row(it) && matches!(it.of.sql, Sql::Untyped(Origin::Member | Origin::Element))
            }),
        }
}
