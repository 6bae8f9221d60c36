//! Has the tests within one document read its values with their BSON types. [`crate::expr`] says what the types decide.

use bucketsync_model::{Tag, Tagged};

use super::table::{Comparison, Method};
use super::tree::Typed;
use super::types::{Database, Origin, Sql};
use crate::expr::{Expr, Function as F, Polarity};

impl<Leaf: Clone + PartialEq> Typed<'_, '_, Leaf> {
    /// Whether it is a field, a member of one, or a choice among such values.
    pub(super) fn is_of_a_document(&self) -> bool {
        matches!(self.of.sql, Sql::Untyped(Origin::Field) | Sql::Json(Origin::Field))
    }

    fn reads_an_element(&self) -> bool {
        match self.expr {
            Expr::Leaf(_) => true,
            Expr::Call(F::Field | F::HasField, _) => false,
            _ => self.arguments.iter().any(Self::reads_an_element),
        }
    }

    /// This call by its operands' types, if it is a comparison that needs nothing else.
    pub(super) fn comparison_by_bson_types(
        &self,
        function: F,
        polarity: Polarity,
        tested: &impl Fn(&Leaf) -> Leaf,
    ) -> Option<Expr<Leaf>> {
        Some(function)
            .filter(|it| it.is_comparison())
            .and_then(|it| self.by_bson_types(it, 1, &Expr::NULL, polarity, tested))
    }

    /// The test between this call's first operand and its `nth`, by their types. `untyped` is the same test without them, which only a
    /// pattern and a search of an array need.
    pub(super) fn by_bson_types(
        &self,
        test: F,
        nth: usize,
        untyped: &Expr<Leaf>,
        polarity: Polarity,
        tested: &impl Fn(&Leaf) -> Leaf,
    ) -> Option<Expr<Leaf>> {
        let sides = [&self.arguments[0], &self.arguments[nth]];
        let has_types = match test {
            F::Like => sides[0].is_of_a_document(),
            // A loop over elements searches the array's keys, which it makes only once.
            F::InJson if sides[0].reads_an_element() => false,
            _ => {
                sides.iter().any(|it| it.is_of_a_document()) && sides.iter().all(|it| it.of.sql != Sql::Null)
            }
        };
        // What `->` gives is JSON's text, unless it is searched.
        let mut compared = sides.iter().take(match test {
            F::Overlaps => 0,
            F::InJson => 1,
            _ => 2,
        });
        if !has_types || compared.any(|it| it.of.is_json()) {
            return None;
        }
        let typed = Expr::Call(test, sides.map(|it| it.with_bson_type(tested)).into());
        // An equality that grants compares text by its bytes.
        let grants = !Comparison::of(test).is_order()
            && polarity == if test == F::NotEqual { Polarity::False } else { Polarity::True };
        let code = match self.entry.pairs[nth - 1].method {
            Method::Fields(collation) if !collation.is_exact() && !grants => Some(collation.code()),
            _ => None,
        };
        let [code, unordered] =
            [code, polarity.safe_outcome().map(i64::from)].map(|it| it.map_or(Expr::NULL, Expr::integer));
        let untyped = if test.is_comparison() { Expr::NULL } else { untyped.clone() };
        Some(Expr::Call(F::ByBsonTypes, vec![typed, untyped, code, unordered]))
    }

    /// Has `lowered`, which is this call, compute exactly if it is arithmetic and an operand turns out to be a `Decimal128`.
    pub(super) fn heeding_decimals(
        &self,
        lowered: Expr<Leaf>,
        tested: &impl Fn(&Leaf) -> Leaf,
    ) -> Expr<Leaf> {
        let computes = matches!(self.function(), Some(F::Add | F::Subtract | F::Multiply | F::Divide));
        match computes && self.of.database == Database::MongoDb && self.of.sql == Sql::Number {
            true => Expr::Call(F::InDecimals, vec![lowered, self.is_decimal(tested)]),
            false => lowered,
        }
    }

    /// Whether this number is a `Decimal128`, which alone is synced as text, or is computed from one. NULL for a field that is.
    fn is_decimal(&self, tested: &impl Fn(&Leaf) -> Leaf) -> Expr<Leaf> {
        let each = |function: F| {
            let arguments = self.arguments.iter().enumerate();
            Vec::from_iter(arguments.map(
                |(nth, it)| match function.tests_argument(nth, self.arguments.len()) {
                    true => it.lowered_condition(Polarity::Either, tested),
                    false => it.is_decimal(tested),
                },
            ))
        };
        match self.function() {
            Some(function @ (F::Case | F::Coalesce)) => Expr::Call(function, each(function)),
            Some(F::Nullif) => self.arguments[0].is_decimal(tested),
            Some(function) if function.computes() => Expr::Call(F::Or, each(function)),
            _ if self.is_of_a_document() => {
                let kind = vec![Expr::Call(F::Typeof, vec![self.expr.clone()]), Expr::text("null")];
                Expr::Call(F::Equal, vec![Expr::Call(F::Nullif, kind), Expr::text("text")])
            }
            _ => Expr::integer(0),
        }
    }

    /// A document's value as a condition.
    pub(super) fn bson_truth(&self, tested: &impl Fn(&Leaf) -> Leaf) -> Option<Expr<Leaf>> {
        (self.of.sql == Sql::Untyped(Origin::Field))
            .then(|| Expr::Call(F::BsonTruth, vec![self.with_bson_type(tested)]))
    }

    /// A document's array, such that its elements have their types.
    pub fn with_typed_elements(&self, tested: &impl Fn(&Leaf) -> Leaf) -> Option<Expr<Leaf>> {
        let nested = Expr::integer(Tag::Nested as i64);
        (self.of.element().sql == Sql::Untyped(Origin::Field)).then(|| {
            let array = if self.is_of_a_document() {
                self.with_bson_type(tested)
            } else {
                self.lowered(Polarity::Either, tested)
            };
            Expr::Call(F::Tagged, vec![array, nested])
        })
    }

    /// A key that may be a boolean, such that it keeps that type.
    pub fn as_typed_key(&self, tested: &impl Fn(&Leaf) -> Leaf) -> Option<Expr<Leaf>> {
        let is_boolean = |it: &Self| {
            matches!(it.of.sql, Sql::Boolean | Sql::Untyped(Origin::Field))
                || matches!(it.expr, Expr::Literal(it) if it.is_boolean())
        };
        self.choices().into_iter().any(is_boolean).then(|| self.with_bson_type(tested))
    }

    fn with_bson_type(&self, tested: &impl Fn(&Leaf) -> Leaf) -> Expr<Leaf> {
        let typed = |nth: usize| self.arguments[nth].with_bson_type(tested);
        let plain = |of: &Self| of.lowered(Polarity::Either, tested);
        let (function, arguments) = match self.expr {
            Expr::Literal(literal) => {
                let tag = if literal.is_boolean() { Tag::Boolean } else { Tag::Spelt };
                return Expr::literal(Tagged::put(tag, literal.0.borrowed()));
            }
            Expr::Leaf(element) => return Expr::Leaf(tested(element)),
            Expr::Call(function, arguments) => (*function, arguments),
        };
        let tagged = |tag: Tag| Expr::Call(F::Tagged, vec![plain(self), Expr::integer(tag as i64)]);
        let within = |operands| Expr::Call(F::TypedMember, vec![Expr::Call(function, operands)]);
        match function {
            F::Field => Expr::Call(F::TypedField, arguments.clone()),
            F::Present => Expr::Call(function, vec![typed(0), plain(&self.arguments[1])]),
            _ if function.prepares_an_array() => within(vec![typed(0)]),
            _ if function.extraction().is_some() => within(vec![typed(0), plain(&self.arguments[1])]),
            F::Nullif => {
                let is_null = Expr::Call(F::Is, vec![plain(self), Expr::NULL]);
                Expr::Call(F::Case, vec![is_null, Expr::NULL, typed(0)])
            }
            F::Case | F::Coalesce => {
                let each = self.arguments.iter().enumerate().map(|(nth, it)| {
                    match function.tests_argument(nth, arguments.len()) {
                        true => it.lowered_condition(Polarity::Either, tested),
                        false => typed(nth),
                    }
                });
                Expr::Call(function, each.collect())
            }
            _ if self.of.sql == Sql::Boolean => tagged(Tag::Boolean),
            _ if self.of.is_json() => tagged(Tag::Nested),
            _ => tagged(Tag::Spelt),
        }
    }
}
