//! Has a JSON member of a SQL source meet a request as text, which is what `->>` gives there.
//!
//! In a plan with this [fit](crate::fit), such a member is filed under its text, and so is returned by a lookup. A node looks for
//! the text of the claim. So the claim true finds the members true and "true", and never 1. A denial needs no
//! fit, since it looks for each spelling of a claim.

use bucketsync_model::{Tag, Value};
use itertools::Itertools;

use crate::expr::{Expr, Function as F};
use crate::plan::{Denial, Document, Grant, Input, Route, Slot, Step};
use crate::selection::{Field, Selection};
use crate::typing::member_text;
use crate::{Definition, Plan};

/// Whether it is what `->>` gives of a row's JSON, or a choice that may give that.
pub(crate) fn is_member(value: &Expr<Field>) -> bool {
    any_choice(value, &|it| {
        extracts_a_value(it).is_some_and(|json| json.any_leaf(|_| true)) && !is_element(it)
    })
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

fn any_choice<Leaf>(value: &Expr<Leaf>, test: &impl Fn(&Expr<Leaf>) -> bool) -> bool {
    match value {
        Expr::Call(F::Nullif, sides) => any_choice(&sides[0], test),
        Expr::Call(function, all) if is_choice(*function) => all
            .iter()
            .enumerate()
            .any(|(nth, it)| !function.tests_argument(nth, all.len()) && any_choice(it, test)),
        _ => test(value),
    }
}

impl Selection {
    pub(crate) fn matches_a_member(&self) -> bool {
        !self.denies && self.keys.iter().chain(self.results()).any(is_member)
    }
}

/// Which of a definition's values are a member's text.
#[derive(Default)]
struct Members {
    /// For each of its bucket's parameters. Queries that share buckets can differ, so this has each distinct list.
    parameters: Vec<Vec<bool>>,
    results: Vec<bool>,
    is_of_sql: bool,
}

impl Plan {
    pub(crate) fn match_members_as_text(&mut self) {
        let members = Vec::from_iter(self.definitions.iter().map(|it| self.members_of(it)));
        for stream in self.streams.values_mut() {
            let mut fitter = Fitter {
                members: &members,
                inputs: &mut self.inputs,
                read_inputs: &mut stream.connection_inputs,
                subscription_inputs: &mut stream.subscription_inputs,
                has_booleans: self.fit.has_booleans(),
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

    /// For each key of a denial's lookup, whether it is only ever looked up by a claim or a parameter, in all of that one's spellings.
    pub(crate) fn keys_that_only_requests_meet(&self, definition: usize) -> Vec<bool> {
        let Some(selection) = self.definitions[definition].selections.first().filter(|it| it.denies) else {
            return Vec::new();
        };
        let mut are_requested = vec![true; selection.keys.len()];
        let mut pending =
            Vec::from_iter(self.streams.values().flat_map(|it| &it.grants).map(|it| (&it.route, false)));
        while let Some((route, is_negated)) = pending.pop() {
            for step in &route.steps {
                match step {
                    Step::Lookup { definition: read, key } if *read == definition => {
                        for (is_requested, value) in are_requested.iter_mut().zip(key) {
                            *is_requested &= is_negated && is_of_the_request(route, value);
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
        let among = |selection: &Selection, values: &[Expr<Field>]| {
            let has_text = self.has_text_members(selection);
            Vec::from_iter(values.iter().map(|it| has_text && is_member(it)))
        };
        let parameters = definition.selections.iter().map(|selection| {
            selection.hops.iter().fold(among(selection, &selection.keys), |parameters, hop| {
                let link = &self.definitions[hop.link].selections[0];
                let kept = parameters.into_iter().enumerate().filter(|(at, _)| !hop.key.contains(at));
                kept.map(|(_, it)| it).chain(among(link, link.results())).collect()
            })
        });
        let Some(first) = definition.selections.first() else { return Members::default() };
        Members {
            parameters: parameters.unique().collect(),
            results: among(first, first.results()),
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
    has_booleans: bool,
}

/// What each step of a route produces.
#[derive(Clone, Copy)]
enum Product<'a> {
    Results(&'a Members),
    Elements,
    Other,
}

impl Fitter<'_> {
    /// `are_members` is for the route's parameters.
    fn fitted(&mut self, mut route: Route, are_members: &[bool]) -> Route {
        let products = Vec::from_iter(route.steps.iter().map(|step| match step {
            Step::Lookup { definition, .. } => Product::Results(&self.members[*definition]),
            Step::Each(_) => Product::Elements,
            _ => Product::Other,
        }));
        self.fit_key(&mut route.parameters, are_members, &products);
        for step in &mut route.steps {
            match step {
                Step::Require(tests) => tests.iter_mut().for_each(|it| self.fit_test(it, &products)),
                Step::Lookup { definition, key } => {
                    let are_members = self.members[*definition].parameters.first();
                    self.fit_key(key, are_members.map_or(&[], |it| it), &products);
                }
                Step::Tree(tree) => {
                    for arm in tree.seeds.iter_mut().chain(&mut tree.rounds) {
                        *arm = self.fitted(std::mem::take(arm), &[]);
                    }
                }
                Step::Each(_) | Step::Unless(_) => {}
            }
        }
        self.keep_booleans_of_elements(&mut route);
        route
    }

    fn fit_key(&mut self, key: &mut [Expr<Slot>], are_members: &[bool], products: &[Product]) {
        for (value, _) in key.iter_mut().zip(are_members).filter(|(_, is_member)| **is_member) {
            *value = self.as_text(value, products);
        }
    }

    fn fit_test(&mut self, test: &mut Expr<Slot>, products: &[Product]) {
        let Expr::Call(function, operands) = test else { return };
        let result = |value: &Expr<Slot>| match *value {
            Expr::Leaf(Slot::Produced { step, column }) if let Product::Results(of) = products[step] => {
                Some((of, of.results.get(column) == Some(&true)))
            }
            _ => None,
        };
        let is_member = |value: &Expr<Slot>| {
            result(value).is_some_and(|(_, is_member)| is_member)
                || extracts_a_value(value).and_then(result).is_some_and(|(of, _)| of.is_of_sql)
        };
        let is_equality = matches!(function, F::Equal | F::NotEqual | F::Is | F::InList)
            && operands.iter().any(|it| any_choice(it, &is_member));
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
            Expr::Leaf(Slot::Connection(index)) => {
                let index = text_of_input(self.inputs, index);
                if !self.read_inputs.contains(&index) {
                    self.read_inputs.push(index);
                }
                Expr::Leaf(Slot::Connection(index))
            }
            Expr::Leaf(Slot::Subscription(index)) => {
                Expr::Leaf(Slot::Subscription(text_of_input(self.subscription_inputs, index)))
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

    /// Has each array whose elements are read as text tell true from 1. Whatever else reads them gets what it did.
    fn keep_booleans_of_elements(&self, route: &mut Route) {
        // The other fit does so for every array.
        if self.has_booleans {
            return;
        }
        for step in 0..route.steps.len() {
            let element = Expr::Leaf(Slot::Produced { step, column: 0 });
            let text = Expr::Call(F::TextOfElement, vec![element.clone()]);
            if !own_values(route).any(|value| value.any_part(&|it| *it == text)) {
                continue;
            }
            let Step::Each(array) = &mut route.steps[step] else { continue };
            *array = Expr::Call(F::Tagged, vec![array.clone(), Expr::integer(Tag::Nested as i64)]);
            own_values(route).for_each(|it| untag(it, &element));
        }
    }
}

/// All that is evaluated on the route itself, and not on one within it.
fn own_values(route: &mut Route) -> impl Iterator<Item = &mut Expr<Slot>> {
    let of_steps = route.steps.iter_mut().flat_map(|step| match step {
        Step::Require(values) | Step::Lookup { key: values, .. } => values.iter_mut().collect(),
        Step::Each(array) => vec![array],
        Step::Unless(denials) => denials
            .iter_mut()
            .flat_map(|Denial { arguments, probe, .. }| arguments.iter_mut().chain(probe))
            .collect(),
        Step::Tree(_) => Vec::new(),
    });
    of_steps.chain(&mut route.parameters)
}

fn untag(value: &mut Expr<Slot>, element: &Expr<Slot>) {
    match value {
        Expr::Call(F::TextOfElement, _) => {}
        Expr::Call(_, arguments) => arguments.iter_mut().for_each(|it| untag(it, element)),
        _ if value == element => *value = Expr::Call(F::Untagged, vec![element.clone()]),
        _ => {}
    }
}

/// The index of an input that has this one's text.
fn text_of_input(inputs: &mut Vec<Input>, index: usize) -> usize {
    let is_text = match &inputs[index].value {
        Expr::Call(function, _) if function.makes_text() => true,
        Expr::Call(_, sides) => sides[..] == [Expr::Leaf(Document::Claims), Expr::text("sub")],
        _ => false,
    };
    if is_text {
        return index;
    }
    let text = Input { value: member_text(inputs[index].value.clone()), is_expanded: false };
    inputs.iter().position(|it| *it == text).unwrap_or_else(|| {
        inputs.push(text);
        inputs.len() - 1
    })
}
