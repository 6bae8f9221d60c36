//! Finds the calls in an expression that depart from the source, and what is at stake in each.

use super::table::{self, Comparison, Flaw, Harm, Method, Pair};
use super::tree::Typed;
use super::types::{Place, Sql};
use crate::expr::{Expr, Function as F, Polarity};

/// What a value is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// It matters only whether the value is true.
    Condition,
    /// It tells a row from the others.
    Id,
    /// Tablets get it.
    Selected,
    Value,
}

impl Flaw {
    /// Whether a query may not have it, where this outcome of its call gives out a row or a value.
    pub fn is_refused(&self, polarity: Polarity, follows_collations: bool) -> bool {
        if self.harm == Harm::SeldomDiffers {
            return follows_collations;
        }
        let may_grant =
            self.harm == Harm::IsStricter || self.harm == Harm::GoesByBytes && !follows_collations;
        !(may_grant && polarity == Polarity::True)
    }
}

impl<'e, 't, Leaf> Typed<'e, 't, Leaf> {
    /// Visits each flaw with its call, and with the outcome of that call which would give something out.
    pub fn flaws(
        &self,
        purpose: Purpose,
        polarity: Polarity,
        visit: &mut impl FnMut(&Self, &Flaw, Polarity),
    ) {
        if let Some(flaw) = table::condition(&self.of).filter(|_| purpose == Purpose::Condition) {
            visit(self, &flaw, polarity);
        }
        let &Expr::Call(function, ref operands) = self.expr else { return };
        // `hex` is how a blob is synced, so there it encodes whatever tablets would get.
        let may_respell = purpose == Purpose::Id || (purpose, function) == (Purpose::Selected, F::Hex);
        let is_allowed = |harm| match harm {
            Harm::OtherSpelling => may_respell,
            Harm::IsOfPowerSync => matches!(purpose, Purpose::Id | Purpose::Selected),
            _ => false,
        };
        if let Some(flaw) = self.entry.flaw.as_ref().filter(|it| !is_allowed(it.harm)) {
            visit(self, flaw, polarity);
        }
        if let (Purpose::Selected, F::CastText, Sql::TimestampText) = (purpose, function, self.of.sql) {
            let what = "of which the source makes other text than queries do";
            let fix = "leave the cast out, since tablets get a time as text";
            visit(self, &Flaw::of(&self.arguments[0].of, Harm::OtherSpelling, what, fix), polarity);
        }
        if purpose == Purpose::Selected
            && matches!(function, F::Case | F::Coalesce | F::Nullif)
            && let Some(flaw) = table::selected_choice(&self.operand())
        {
            visit(self, &flaw, polarity);
        }
        // A flaw is stated for `=`, `<` or `>`, and the other operators are their opposites.
        let of_pairs = match function {
            F::NotEqual | F::GreaterOrEqual | F::LessOrEqual => polarity.opposite(),
            F::Nullif => Polarity::Either,
            _ => polarity,
        };
        self.entry.pairs.iter().flat_map(|it| &it.flaw).for_each(|flaw| visit(self, flaw, of_pairs));
        for (nth, argument) in self.arguments.iter().enumerate() {
            let polarity = polarity.of_argument(function, operands, nth);
            let purpose = match purpose {
                _ if function.tests_argument(nth, operands.len()) => Purpose::Condition,
                Purpose::Id if !function.compares() => Purpose::Id,
                Purpose::Selected if matches!(function, F::Case | F::Coalesce | F::Nullif) => purpose,
                _ => Purpose::Value,
            };
            if purpose == Purpose::Condition
                && polarity != Polarity::True
                && self.is_bare_flag_on_a_node(argument)
            {
                let fix = "compare it with true or false";
                let message = "a JSON member or a field is read as a flag only beside values of its own row";
                visit(
                    self,
                    &Flaw { harm: Harm::Misses, message: message.into(), fix: fix.into(), unless: None },
                    polarity,
                );
            }
            argument.flaws(purpose, polarity, visit);
        }
    }

    /// Whether some part of one row's test has a set outcome for a value of the wrong type, which is whichever grants less.
    pub fn has_a_safe_outcome(&self) -> bool {
        let is_order = self.function().is_some_and(|it| Comparison::of(it).is_order());
        let guards = |pair: &Pair| match pair.method {
            Method::Spelt { needs_a_number } => is_order || needs_a_number,
            Method::Fields(_) => {
                is_order && self.arguments.iter().any(|it| matches!(it.of.sql, Sql::Untyped(_)))
            }
            Method::Plain | Method::Collated(_) => false,
        };
        self.entry.pairs.iter().any(guards) || self.arguments.iter().any(Self::has_a_safe_outcome)
    }

    fn is_bare_flag_on_a_node(&self, argument: &Self) -> bool {
        self.of.place == Place::Node
            && matches!(argument.of.sql, Sql::Untyped(_))
            && !argument.of.is_requested
    }

    /// What is wrong with a `BETWEEN` as a whole. It has become two comparisons, joined by `AND`.
    pub fn flaw_of_between(&self) -> Option<Flaw> {
        let [above, below] = &self.arguments[..] else { return None };
        let ([value, low], [_, high]) = (&above.arguments[..], &below.arguments[..]) else { return None };
        table::between([&value.of, &low.of, &high.of])
    }
}
