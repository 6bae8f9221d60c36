//! Has a JSON member of a SQL source meet a request as text, which is what `->>` gives there.
//!
//! In a plan with this [fit](crate::fit), such a member is filed under its text, and so is returned by a lookup. A node looks for
//! the text of the claim. So the claim true finds the members true and "true", and never 1. A denial needs no
//! fit, since it looks for each spelling of a claim.

use bucketsync_model::{Tag, Value};
use itertools::Itertools;

use super::booleans::keep_booleans;
use crate::expr::{Expr, Function as F};
use crate::leaves::{Document, Field};
use crate::plan::joins::Role;
use crate::plan::selection::Selection;
use crate::plan::{Definition, Grant, Input, Plan, Route, Slot, Step, routed_mut};
use crate::typing::member_text;

/// Whether it is what `->>` gives of a row's JSON, or a choice that may give that.
pub(crate) fn is_member(value: &Expr<Field>) -> bool {
    value
        .any_choice(&|it| extracts_a_value(it).is_some_and(|json| json.any_leaf(|_| true)) && !is_element(it))
}

/// A row of `json_each` is held as an array of its key and its value.
fn is_element(value: &Expr<Field>) -> bool {
    match value {
        Expr::Call(function, sides) if function.extraction().is_some() => {
            matches!(sides[1].as_literal(), Some(Value::Integer(_))) && is_element(&sides[0])
        }
        _ => matches!(value, Expr::Leaf(Field::Element(_))),
    }
}

/// The JSON that it looks into, if it is a `->>`.
fn extracts_a_value<Leaf>(value: &Expr<Leaf>) -> Option<&Expr<Leaf>> {
    let Expr::Call(function, sides) = value else { return None };
    function.extraction().filter(|it| !it.as_json).map(|_| &sides[0])
}

fn is_choice(function: F) -> bool {
    matches!(function, F::Case | F::Coalesce | F::Nullif)
}

impl Selection {
    /// The values by which a node finds its rows.
    pub(crate) fn looked_up(&self) -> &[Expr<Field>] {
        if self.role == Some(Role::Denial) { self.results() } else { &self.keys }
    }

    /// `requested_keys` are its definition's [`Plan::keys_that_only_requests_meet`].
    pub(crate) fn meets_only_requests(&self, value: &Expr<Field>, requested_keys: &[bool]) -> bool {
        let keys = self.looked_up();
        let count = |values: &[Expr<Field>]| values.iter().filter(|it| *it == value).count();
        keys.contains(value)
            && count(keys) == count(&self.keys) + count(self.results())
            && keys.iter().enumerate().all(|(nth, it)| it != value || requested_keys.get(nth) == Some(&true))
    }

    pub(crate) fn denies_by_a_member(&self) -> bool {
        self.denies && self.looked_up().iter().any(is_member)
    }

    pub(crate) fn matches_a_member(&self) -> bool {
        !self.denies && self.keys.iter().chain(self.results()).any(is_member)
    }
}

/// How a request's value is to meet one of a row's.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Form {
    Plain,
    MemberText,
    /// An array's true is filed as 1, so a boolean cannot be looked for.
    Element,
}

/// The forms of a definition's values.
#[derive(Default)]
struct Members {
    /// For each of its bucket's parameters. Queries that share buckets can differ, so this has each distinct list.
    parameters: Vec<Vec<Form>>,
    results: Vec<Form>,
    is_of_sql: bool,
}

impl Input {
    fn is_text(&self) -> bool {
        match &self.value {
            Expr::Call(function, _) if function.makes_text() || *function == F::AsKey => true,
            Expr::Call(_, sides) => sides[..] == [Expr::Leaf(Document::Claims), Expr::text("sub")],
            _ => false,
        }
    }
}

impl Plan {
    /// Whether the fit would change anything for this query.
    pub(crate) fn needs_text_members(&self, selection: &Selection) -> bool {
        let mut inputs = self.routed().flat_map(|it| &it.subscription_inputs).chain(&self.inputs);
        let mut matched = selection.keys.iter().chain(selection.results());
        selection.matches_a_member()
            || !selection.denies
                && matched.any(|it| matches!(it, Expr::Leaf(Field::Element(_))))
                && !inputs.all(Input::is_text)
    }

    pub(crate) fn match_members_as_text(&mut self) {
        let members = Vec::from_iter(self.definitions.iter().map(|it| self.members_of(it)));
        for stream in routed_mut(&mut self.streams, &mut self.tenants) {
            let mut fitter = Fitter {
                members: &members,
                inputs: &mut self.inputs,
                read_inputs: &mut stream.connection_inputs,
                subscription_inputs: &mut stream.subscription_inputs,
            };
            let mut repeats = Vec::new();
            for grant in &mut stream.grants {
                let lists = members[grant.definition].parameters.iter();
                let routes = lists.map(|it| fitter.fitted(grant.route.clone(), it)).unique().collect_vec();
                let mut routes = routes.into_iter();
                grant.route = routes.next().unwrap_or_else(|| grant.route.clone());
                repeats.extend(routes.map(|route| Grant { route, is_split_off: true, ..grant.clone() }));
            }
            stream.grants.extend(repeats);
            stream.default_values =
                stream.subscription_inputs.iter().map(|it| it.evaluate(|_| "{}")).collect();
        }
    }

    pub(crate) fn note_members_of_denials(&mut self) {
        for definition in 0..self.definitions.len() {
            let Some(query) = self.definitions[definition].selections.first() else { continue };
            if query.denies_by_a_member() && !self.reads_documents(query) {
                let requested = self.keys_that_only_requests_meet(definition);
                let is_text = |it| is_member(it) && query.meets_only_requests(it, &requested);
                self.definitions[definition].selections[0].is_found_by_text =
                    query.looked_up().iter().map(is_text).collect();
            }
        }
    }

    /// For each key of a denial's lookup, whether it is only ever looked up by a claim or a parameter, in all of that one's spellings.
    /// An [anti-join](crate::plan::anti_joins)'s link has those keys as its first results, so there it is for each result.
    pub(crate) fn keys_that_only_requests_meet(&self, definition: usize) -> Vec<bool> {
        let Some(selection) = self.definitions[definition].selections.first().filter(|it| it.denies) else {
            return Vec::new();
        };
        let mut are_requested = vec![true; selection.looked_up().len()];
        // A link's key starts with the class.
        let skipped = usize::from(selection.role == Some(Role::Denial));
        let mut pending =
            Vec::from_iter(self.routed().flat_map(|it| &it.grants).map(|it| (&it.route, false)));
        while let Some((route, is_negated)) = pending.pop() {
            for step in &route.steps {
                match step {
                    Step::Lookup { definition: read, key } if *read == definition => {
                        for (nth, is_requested) in are_requested.iter_mut().enumerate() {
                            let value = key.get(nth + skipped);
                            *is_requested &=
                                is_negated && value.is_some_and(|it| is_of_the_request(route, it));
                        }
                    }
                    Step::Tree(tree) => {
                        pending.extend(tree.seeds.iter().chain(&tree.rounds).map(|it| (it, is_negated)))
                    }
                    Step::Unless(denials) => {
                        pending.extend(denials.iter().map(|it| (&it.route, !is_negated)))
                    }
                    _ => {}
                }
            }
        }
        are_requested
    }

    fn members_of(&self, definition: &Definition) -> Members {
        let form = |selection: &Selection, value: &Expr<Field>| match value {
            _ if !self.has_text_members(selection) => Form::Plain,
            Expr::Leaf(Field::Element(_)) => Form::Element,
            _ if is_member(value) => Form::MemberText,
            _ => Form::Plain,
        };
        let parameters = definition.selections.iter().map(|selection| {
            Vec::from_iter(self.parameters_of(selection).into_iter().map(|(of, value)| form(of, value)))
        });
        let Some(first) = definition.selections.first() else { return Members::default() };
        Members {
            parameters: parameters.unique().collect(),
            results: first.results().iter().map(|it| form(first, it)).collect(),
            is_of_sql: !self.reads_documents(first),
        }
    }
}

fn is_of_the_request(route: &Route, value: &Expr<Slot>) -> bool {
    let is_requested = |slot: &Slot| match *slot {
        Slot::Connection(_) | Slot::Subscription(_) => true,
        Slot::Produced { step, .. } => {
            matches!(&route.steps[step], Step::Each(array) if is_of_the_request(route, array))
        }
        Slot::Argument(_) => false,
    };
    value.any_leaf(|_| true) && !value.any_leaf(|it| !is_requested(it))
}

struct Fitter<'a> {
    /// By definition index.
    members: &'a [Members],
    inputs: &'a mut Vec<Input>,
    read_inputs: &'a mut Vec<usize>,
    subscription_inputs: &'a mut Vec<Input>,
}

/// What each step of a route produces.
#[derive(Clone, Copy)]
enum Product<'a> {
    Results(&'a Members),
    Elements,
    Other,
}

impl Fitter<'_> {
    /// `forms` are those of the route's parameters.
    fn fitted(&mut self, mut route: Route, forms: &[Form]) -> Route {
        let products = Vec::from_iter(route.steps.iter().map(|step| match step {
            Step::Lookup { definition, .. } => Product::Results(&self.members[*definition]),
            Step::Each(_) => Product::Elements,
            _ => Product::Other,
        }));
        self.fit_key(&mut route.parameters, forms, &products);
        for step in &mut route.steps {
            match step {
                Step::Require(tests) => tests.iter_mut().for_each(|it| self.fit_test(it, &products)),
                Step::Lookup { definition, key } => {
                    let forms = self.members[*definition].parameters.first();
                    self.fit_key(key, forms.map_or(&[], |it| it), &products);
                }
                Step::Tree(tree) => {
                    for arm in tree.seeds.iter_mut().chain(&mut tree.rounds) {
                        *arm = self.fitted(std::mem::take(arm), &[]);
                    }
                }
                Step::Each(_) | Step::Unless(_) => {}
            }
        }
        route
    }

    fn fit_key(&mut self, key: &mut [Expr<Slot>], forms: &[Form], products: &[Product]) {
        for (value, form) in key.iter_mut().zip(forms) {
            match (form, &*value) {
                (Form::MemberText, _) => *value = self.as_text(value, products),
                (Form::Element, &Expr::Leaf(Slot::Produced { step, .. }))
                    if matches!(products[step], Product::Elements) =>
                {
                    *value = Expr::Call(F::NoBoolean, vec![value.clone()]);
                }
                (Form::Element, &Expr::Leaf(slot)) => *value = Expr::Leaf(self.with_input(slot, no_boolean)),
                _ => {}
            }
        }
    }

    /// The slot of another input, which is made of the one in this slot. Text needs none.
    fn with_input(&mut self, slot: Slot, make: fn(Expr<Document>) -> Expr<Document>) -> Slot {
        let add = |inputs: &mut Vec<Input>, index: usize| {
            if inputs[index].is_text() {
                return index;
            }
            let made = Input { value: make(inputs[index].value.clone()), is_expanded: false };
            inputs.iter().position(|it| *it == made).unwrap_or_else(|| {
                inputs.push(made);
                inputs.len() - 1
            })
        };
        match slot {
            Slot::Connection(index) => {
                let index = add(self.inputs, index);
                if !self.read_inputs.contains(&index) {
                    self.read_inputs.push(index);
                }
                Slot::Connection(index)
            }
            Slot::Subscription(index) => Slot::Subscription(add(self.subscription_inputs, index)),
            _ => slot,
        }
    }

    fn fit_test(&mut self, test: &mut Expr<Slot>, products: &[Product]) {
        let Expr::Call(function, operands) = test else { return };
        let result = |value: &Expr<Slot>| match *value {
            Expr::Leaf(Slot::Produced { step, column }) if let Product::Results(of) = products[step] => {
                Some((of, of.results.get(column) == Some(&Form::MemberText)))
            }
            _ => None,
        };
        let is_member = |value: &Expr<Slot>| {
            result(value).is_some_and(|(_, is_member)| is_member)
                || extracts_a_value(value).and_then(result).is_some_and(|(of, _)| of.is_of_sql)
        };
        // Where a match gives less, the member's text also matches the number that it spells.
        if let (F::Loosely, [Expr::Call(_, sides), first, others, ..]) = (*function, &mut operands[..]) {
            for (flag, sides) in [(first, &sides[..1]), (others, &sides[1..])] {
                if sides.iter().any(|it| it.any_choice(&is_member)) {
                    *flag = Expr::integer(1);
                }
            }
            return sides.iter_mut().for_each(|it| self.fit_test(it, products));
        }
        let is_equality = matches!(function, F::Equal | F::NotEqual | F::Is | F::InList)
            && operands.iter().any(|it| it.any_choice(&is_member));
        let count = operands.len();
        for (nth, operand) in operands.iter_mut().enumerate() {
            self.fit_test(operand, products);
            if is_equality && operand.as_literal().is_none() {
                *operand = self.as_text(operand, products);
            } else if function.tests_argument(nth, count) && result(operand).is_some_and(|it| it.1) {
                *operand = Expr::Call(F::IsSet, vec![operand.clone()]);
            }
        }
    }

    fn as_text(&mut self, value: &Expr<Slot>, products: &[Product]) -> Expr<Slot> {
        match *value {
            Expr::Leaf(slot @ (Slot::Connection(_) | Slot::Subscription(_))) => {
                Expr::Leaf(self.with_input(slot, member_text))
            }
            Expr::Leaf(Slot::Produced { step, .. }) if matches!(products[step], Product::Results(_)) => {
                value.clone()
            }
            Expr::Leaf(_) => Expr::Call(F::TextOfElement, vec![value.clone()]),
            Expr::Call(function, ref all) if is_choice(function) => {
                let each =
                    all.iter().enumerate().map(|(nth, it)| match function.tests_argument(nth, all.len()) {
                        true => it.clone(),
                        false => self.as_text(it, products),
                    });
                Expr::Call(function, each.collect())
            }
            _ => member_text(value.clone()),
        }
    }
}

/// Has each array whose elements are read as text, or meet an element, tell true from 1. Whatever else reads them gets what it did.
pub(crate) fn keep_booleans_of_elements(route: &mut Route) {
    for step in 0..route.steps.len() {
        let element = Expr::Leaf(Slot::Produced { step, column: 0 });
        let readers = [F::TextOfElement, F::NoBoolean].map(|it| Expr::Call(it, vec![element.clone()]));
        if !route.own_values().any(|value| value.any_part(&|it| readers.contains(it))) {
            continue;
        }
        let Step::Each(array) = &mut route.steps[step] else { continue };
        *array = Expr::Call(F::Tagged, vec![array.clone(), Expr::integer(Tag::Nested as i64)]);
        route.own_values().for_each(|it| untag(it, &element));
    }
}

fn untag(value: &mut Expr<Slot>, element: &Expr<Slot>) {
    match value {
        Expr::Call(F::TextOfElement | F::NoBoolean, _) => {}
        Expr::Call(_, arguments) => arguments.iter_mut().for_each(|it| untag(it, element)),
        _ if value == element => *value = Expr::Call(F::Untagged, vec![element.clone()]),
        _ => {}
    }
}

fn no_boolean(mut value: Expr<Document>) -> Expr<Document> {
    keep_booleans(&mut value);
    Expr::Call(F::NoBoolean, vec![value])
}
