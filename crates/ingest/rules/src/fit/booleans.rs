//! Fits the routes of a plan to MongoDB, where true is not 1.
//!
//! In such a plan a boolean keeps its [tag](Tag) in keys and in lookups' results, and so does one from a request or a constant. Any
//! function still reads it as 1 or 0.

use bucketsync_model::{Tag, Tagged};

use crate::expr::json::Extract;
use crate::expr::{Expr, Function as F, Polarity};
use crate::leaves::{Document, Field};
use crate::plan::selection::Selection;
use crate::plan::{Definition, DefinitionKind, Denial, Input, Plan, Route, Slot, Step, routed_mut};
use crate::typing::with_flag;

impl Plan {
    pub(crate) fn keep_booleans_on_nodes(&mut self) {
        let of_documents = |it: &Definition| it.selections.iter().any(|it| self.reads_documents(it));
        let typed = Vec::from_iter(self.definitions.iter().map(of_documents));
        let typed =
            Vec::from_iter(self.definitions.iter().zip(typed).map(|(it, is_typed)| is_typed.then_some(it)));
        let of_input = |input: &mut Input| as_key(&mut input.value);
        self.inputs.iter_mut().for_each(of_input);
        for stream in routed_mut(&mut self.streams, &mut self.tenants) {
            stream.subscription_inputs.iter_mut().for_each(of_input);
            stream.default_values =
                stream.subscription_inputs.iter().map(|it| it.evaluate(|_| "{}")).collect();
            for grant in &mut stream.grants {
                grant.route.keep_booleans(&typed, Polarity::True);
                if typed[grant.definition].is_none() {
                    grant.route.parameters.iter_mut().for_each(untag);
                }
            }
        }
        self.order_by_number_of_user();
    }

    /// Spells the flags of NULL in buckets' names as numbers, if the fit [says so](bucketsync_model::Fit::numbers_null_flags). Nothing but a
    /// boolean is filed in such a part, and nothing else finds it, so each request gets the same rows in either spelling.
    pub(crate) fn number_null_flags(&mut self) {
        if !self.fit.numbers_null_flags {
            return;
        }
        for index in 0..self.definitions.len() {
            let Definition { kind, selections, .. } = &self.definitions[index];
            let has_flag = |it: &Selection, nth| self.reads_documents(it) && it.has_null_flag(nth);
            let keys =
                selections.first().filter(|_| *kind == DefinitionKind::Data).map_or(0, |it| it.keys.len());
            let flags =
                Vec::from_iter((1..keys).filter(|&nth| selections.iter().all(|it| has_flag(it, nth))));
            let grants = routed_mut(&mut self.streams, &mut self.tenants).flat_map(|it| &mut it.grants);
            for Route { parameters, .. } in grants.filter(|it| it.definition == index).map(|it| &mut it.route)
            {
                for &nth in &flags {
                    parameters[nth] = Expr::Call(F::NumberOfBoolean, vec![parameters[nth].clone()]);
                }
            }
            self.definitions[index].selections.iter_mut().for_each(|it| it.numbered_flags.clone_from(&flags));
        }
    }

    /// Queries read the user's id as text, which has no order beside a document's number. A `sub` that is a number has.
    fn order_by_number_of_user(&mut self) {
        let Some(id) = self.inputs.iter().position(|it| it.value.is_member_named(&Document::Claims, "sub"))
        else {
            return;
        };
        let (text, number) = (tagged(Tag::Spelt, Expr::Leaf(Slot::Connection(id))), self.inputs.len());
        let as_number = Expr::Leaf(Slot::Connection(number));
        self.change_routes(|route| route.own_values().for_each(|it| order_by_number(it, &text, &as_number)));
        let mut is_read = false;
        for stream in routed_mut(&mut self.streams, &mut self.tenants) {
            if stream
                .grants
                .iter()
                .flat_map(|it| it.route.values())
                .any(|it| it.any_part(&|it| *it == as_number))
            {
                stream.connection_inputs.push(number);
                is_read = true;
            }
        }
        let value = Expr::Call(F::NumberOfUser, vec![self.inputs[id].value.clone()]);
        self.inputs.extend(is_read.then_some(Input { value, is_expanded: false }));
    }
}

impl Selection {
    /// Whether this parameter of its buckets is `a IS NULL`, after `coalesce(a, 0)`. A denial that nodes work out adds those two.
    fn has_null_flag(&self, nth: usize) -> bool {
        let Some([Expr::Call(F::Coalesce, choices), Expr::Call(F::Is, sides)]) = self.keys.get(nth - 1..=nth)
        else {
            return false;
        };
        let are_keys_parameters = self.hops.is_empty() && self.role.is_none() && self.grouping.is_none();
        are_keys_parameters && sides[1] == Expr::NULL && choices[..] == [sides[0].clone(), Expr::integer(0)]
    }
}

impl Definition {
    /// Whether one of its keys or results can be a boolean, or have one in it.
    pub(crate) fn may_match_booleans(&self) -> bool {
        let mut matched = self.selections.iter().flat_map(|it| it.keys.iter().chain(it.results()));
        matched.any(
            |it| !matches!(it, Expr::Call(function, _) if function.makes_text() || function.gives_number()),
        )
    }
}

impl Route {
    /// `definitions` has those that read documents. The keys of the others take true for 1, as their sources do.
    fn keep_booleans(&mut self, definitions: &[Option<&Definition>], polarity: Polarity) {
        let lookups = Vec::from_iter(self.steps.iter().map(|step| match step {
            Step::Lookup { definition, .. } => definitions[*definition],
            _ => None,
        }));
        let is_a_field = |slot: &Slot| match *slot {
            Slot::Produced { step, column } => lookups[step].is_some_and(|it| {
                it.selections.iter().all(|it| it.results().get(column).is_some_and(is_uncast))
            }),
            _ => false,
        };
        self.parameters.iter_mut().for_each(as_key);
        for step in &mut self.steps {
            match step {
                Step::Require(tests) => tests.iter_mut().for_each(|test| {
                    keep_booleans(test);
                    compare_by_types(test, polarity, &is_a_field);
                }),
                Step::Lookup { definition, key } => {
                    key.iter_mut().for_each(if definitions[*definition].is_some() { as_key } else { untag })
                }
                Step::Each(array) => {
                    keep_booleans(array);
                    *array = tagged(Tag::Nested, array.clone());
                }
                Step::Tree(tree) => tree
                    .seeds
                    .iter_mut()
                    .chain(&mut tree.rounds)
                    .for_each(|it| it.keep_booleans(definitions, polarity)),
                Step::Unless(denials) => {
                    for Denial { arguments, route, probe } in denials {
                        arguments.iter_mut().chain(&mut *probe).for_each(as_key);
                        route.keep_booleans(definitions, polarity.opposite());
                        if route.lookups().iter().map(|it| definitions[*it].is_some()).max() == Some(false) {
                            route.parameters.iter_mut().chain(probe).for_each(untag);
                        }
                    }
                }
            }
        }
    }
}

/// Whether it is a field, a member of one, a number that is computed, or a choice that may give one.
pub(crate) fn is_uncast(value: &Expr<Field>) -> bool {
    match value {
        Expr::Leaf(field) => matches!(field, Field::Column(_) | Field::Element(_)),
        Expr::Call(function @ (F::Case | F::Coalesce | F::Nullif), choices) => choices
            .iter()
            .enumerate()
            .any(|(nth, it)| !function.tests_argument(nth, choices.len()) && is_uncast(it)),
        Expr::Call(function, _) => function.computes() || function.extraction().is_some_and(|it| !it.as_json),
        Expr::Literal(_) => false,
    }
}

fn tagged<Leaf>(tag: Tag, value: Expr<Leaf>) -> Expr<Leaf> {
    Expr::Call(F::Tagged, vec![value, Expr::integer(tag as i64)])
}

fn untag<Leaf: Clone>(value: &mut Expr<Leaf>) {
    *value = Expr::Call(F::Untagged, vec![value.clone()]);
}

pub(crate) fn keep_booleans<Leaf>(value: &mut Expr<Leaf>) {
    match value {
        Expr::Literal(it) if it.is_boolean() => {
            *value = Expr::literal(Tagged::put(Tag::Boolean, it.0.clone()))
        }
        Expr::Call(function, arguments) => {
            arguments.iter_mut().for_each(keep_booleans);
            if function.extraction().is_some() {
                with_flag(arguments, Extract::KEEPS_BOOLEAN);
            }
        }
        _ => {}
    }
}

/// The outcome of a test is a boolean too.
fn as_key<Leaf: Clone>(value: &mut Expr<Leaf>) {
    keep_booleans(value);
    if matches!(value.unwrapped(), Expr::Call(it, _) if it.is_test() || *it == F::CastBoolean) {
        *value = tagged(Tag::Boolean, value.clone());
    }
}

/// Has each comparison with a document's field go by types. A loose equality with a claim is left as it is, since it gives less.
fn compare_by_types(test: &mut Expr<Slot>, polarity: Polarity, is_a_field: &impl Fn(&Slot) -> bool) {
    let comparison = match &*test {
        Expr::Call(F::Numerically, wrapped) => &wrapped[0],
        other => other,
    };
    let is_field = |it: &Expr<Slot>| matches!(it, Expr::Leaf(slot) if is_a_field(slot));
    if let Expr::Call(function, sides) = comparison
        && function.is_comparison()
        && sides.iter().any(is_field)
    {
        let typed = sides.iter().map(|it| match is_field(it) {
            true => Expr::Call(F::TaggedByShape, vec![it.clone()]),
            false => tagged(Tag::Spelt, it.clone()),
        });
        let unordered = polarity.safe_outcome().map_or(Expr::NULL, |it| Expr::integer(it.into()));
        *test = Expr::Call(
            F::ByBsonTypes,
            vec![Expr::Call(*function, typed.collect()), Expr::NULL, Expr::NULL, unordered],
        );
    } else if let Expr::Call(function, arguments) = test
        && !function.wraps_a_comparison()
    {
        for nth in 0..arguments.len() {
            let polarity = polarity.of_argument(*function, arguments, nth);
            compare_by_types(&mut arguments[nth], polarity, is_a_field);
        }
    }
}

fn order_by_number(test: &mut Expr<Slot>, text: &Expr<Slot>, number: &Expr<Slot>) {
    let Expr::Call(function, sides) = test else { return };
    let is_order = matches!(function, F::Less | F::LessOrEqual | F::Greater | F::GreaterOrEqual);
    let Some(nth) = sides.iter().position(|it| is_order && it == text) else {
        return sides.iter_mut().for_each(|it| order_by_number(it, text, number));
    };
    let kind = Expr::Call(F::Typeof, vec![sides[1 - nth].clone()]);
    let is_a_number = Expr::Call(F::InList, vec![kind, Expr::text("integer"), Expr::text("real")]);
    sides[nth] =
        Expr::Call(F::Coalesce, vec![Expr::Call(F::Case, vec![is_a_number, number.clone()]), text.clone()]);
}
