//! Has a grant or a join by MySQL's text follow the column's collation, so that the user `Ann` gets the rows of `ann`.
//!
//! Ingest files a row under the [one spelling](Spelling) of each such key, and a node looks under that of the value which it has. So a
//! lookup's results stay as they are, unless ingest makes keys of them. A denial has [a way of its own](crate::plan::notes), which
//! also holds for collations that a node cannot follow.

use std::collections::{BTreeMap, HashMap, HashSet};

use bucketsync_model::{Collations, Fingerprint, Fit, Value};

use super::lookalikes::{Name, name};
use super::members::is_member;
use crate::diagnostic::{Diagnostic, Place, Severity};
use crate::expr::{Expr, Function as F, Spelling};
use crate::leaves::{Document, Field};
use crate::plan::joins::{Computed, Role};
use crate::plan::selection::{Selection, Spellings};
use crate::plan::{Definition, Fault, Input, Plan, Route, Slot, Step, Tree, routed_mut};
use crate::source_types::{SourceTable, TypeModifier};
use crate::typing::Database;

/// In a fit, these stand for a column that is matched by its bytes, and for one whose collation a node cannot follow.
const BYTES: &str = "bytes";
const UNFOLLOWED: &str = "other";
/// It stands among a table's columns for the members of its JSON, whose text MySQL compares under `utf8mb4_bin`.
const MEMBERS: &str = "->>";

/// How a value is matched, if a column decides that. `Some(None)` is by its bytes.
type Rule = Option<Option<Spelling>>;

/// The review refuses a match of two collations. Should a migration bring one about, bytes give the fewest rows.
fn both(a: Rule, b: Rule) -> Rule {
    if a.is_some() && b.is_some() && a != b { Some(None) } else { a.or(b) }
}

/// The leaves whose text a value is made of.
fn texts_in<Leaf: PartialEq>(value: &Expr<Leaf>) -> Vec<&Leaf> {
    match value {
        Expr::Leaf(leaf) => vec![leaf],
        // It stands for a value that a denial reads, and only ever meets the same bytes.
        Expr::Call(F::Coalesce, choices) if choices.last() == Some(&Expr::integer(0)) => Vec::new(),
        Expr::Call(function, operands)
            if function.makes_text()
                || function.prepares_an_array()
                || matches!(function, F::Case | F::Coalesce | F::Nullif | F::Untagged | F::TextOfElement) =>
        {
            let each = operands.iter().enumerate();
            each.filter(|(nth, _)| !function.tests_argument(*nth, operands.len()))
                .flat_map(|(_, it)| texts_in(it))
                .collect()
        }
        _ => Vec::new(),
    }
}

fn columns_in<'p>((selection, value): Computed<'p>) -> Vec<&'p String> {
    let of_field = |field: &'p Field| match field {
        Field::Column(name) => vec![name],
        Field::Element(nth) => columns_in((selection, &selection.expansions[*nth])),
        _ => Vec::new(),
    };
    texts_in(value).into_iter().flat_map(of_field).collect()
}

fn stored_for<'c>(collations: &'c Collations, value: Computed<'c>) -> impl Iterator<Item = &'c str> {
    let of_table = collations.get(&value.0.table.to_string());
    let names =
        columns_in(value).into_iter().map(String::as_str).chain(grants_by_a_member(value).then_some(MEMBERS));
    names.filter_map(move |it| Some(&**of_table?.get(it)?))
}

fn grants_by_a_member(value @ (selection, key): Computed) -> bool {
    !selection.denies && has_a_members_collation(key) && columns_in(value).is_empty()
}

/// Every function of text but a cast passes that on.
fn has_a_members_collation(value: &Expr<Field>) -> bool {
    let is_made_of_one = |it: &Expr<Field>| matches!(it, Expr::Call(function, operands) if function.makes_text() && operands.iter().any(has_a_members_collation));
    is_member(value) || !value.calls(F::CastText) && value.any_choice(&is_made_of_one)
}

/// That of its first column of text, or else of its table.
fn place_of(value: Computed) -> Place {
    value.0.place_of(columns_in(value).first().map_or(MEMBERS, |it| it))
}

fn matched(selection: &Selection) -> impl Iterator<Item = Computed<'_>> {
    selection.keys.iter().chain(selection.results()).map(move |it| (selection, it))
}

impl Plan {
    /// Tenants are compared by their bytes.
    fn granting_selections(&self) -> impl Iterator<Item = &Selection> {
        let homes = self.tenants().map(|it| it.homes);
        let others = self.definitions.iter().enumerate().filter(move |(nth, _)| Some(*nth) != homes);
        others.flat_map(|(_, it)| &it.selections).filter(|it| !it.denies)
    }

    /// Those of the columns that its keys and results are made of.
    pub(crate) fn collations_in(&self, tables: &[SourceTable]) -> Collations {
        let mut all = Collations::new();
        for selection in self.granting_selections().chain(self.selections().filter(|it| it.denies)) {
            let is_tenant = |column: &String| selection.table.tag.tenant_column.as_deref() == Some(column);
            let is_of_mysql =
                |it: &SourceTable| selection.table.reads(it) && Database::of_table(it) == Database::MySql;
            if matched(selection).any(grants_by_a_member) && tables.iter().any(is_of_mysql) {
                all.entry(selection.table.to_string())
                    .or_default()
                    .insert(MEMBERS.into(), Spelling::UNPADDED.name().into());
            }
            for column in matched(selection).flat_map(columns_in) {
                for table in tables.iter().filter(|it| selection.table.reads(it) && !it.has_documents()) {
                    let Some(TypeModifier::Collated(collation) | TypeModifier::Set(collation)) =
                        table.column(column).map(|it| it.modifier)
                    else {
                        continue;
                    };
                    let own = match collation.is_exact() || is_tenant(column) {
                        true => BYTES,
                        false => Spelling::of(collation).map_or(UNFOLLOWED, Spelling::name),
                    };
                    let stored = all.entry(selection.table.to_string()).or_default().entry(column.clone());
                    stored
                        .and_modify(|it| {
                            if it != own {
                                *it = Fit::MIXED.into()
                            }
                        })
                        .or_insert(own.into());
                }
            }
        }
        all
    }

    /// The columns whose matches depend on whether the plan follows these collations.
    pub(crate) fn places_under(&self, collations: &Collations) -> Vec<Place> {
        // A link's results are the parameters of the buckets that it leads to.
        let keys = self
            .granting_selections()
            .flat_map(|of| of.keys.iter().map(move |it| (of, it)).chain(self.parameters_of(of)));
        let loose = keys.filter(|it| stored_for(collations, *it).any(|it| it != BYTES));
        let mut places = Vec::from_iter(loose.map(place_of));
        places.sort_by_key(|it| it.bytes.start);
        places.dedup_by_key(|it| it.line);
        places
    }

    /// A key whose tables or shards differ in its collation goes by bytes. That is wrong for each of those that has a loose one.
    pub(crate) fn collation_faults(&self, tables: &[SourceTable]) -> Vec<Fault> {
        let own = if self.has_source_matches() { self.collations_in(tables) } else { return Vec::new() };
        let mut faults = Vec::new();
        for (definition, it) in self.definitions.iter().enumerate().filter(|it| !it.1.denies()) {
            for key in it.selections.iter().flat_map(|of| of.keys.iter().map(move |it| (of, it))) {
                let is_mixed = stored_for(&own, key)
                    .chain(stored_for(&self.fit.collations, key))
                    .any(|it| it == Fit::MIXED);
                if is_mixed && stored_for(&own, key).any(|it| it != BYTES) {
                    let column = columns_in(key)[0];
                    let error = Diagnostic {
                        severity: Severity::Error,
                        message: format!(
                            "the tables or shards that this query reads differ in the collation of `{column}`"
                        ),
                        fix:
                            "give it one collation in them all; to compare bytes, put both sides in `hex(…)`"
                                .into(),
                        place: key.0.place_of(column),
                    };
                    faults.push(Fault { definition, tables: vec![key.0.table.clone()], error });
                }
            }
        }
        faults
    }

    /// It must precede any fit that reads which queries share buckets.
    pub(super) fn spell_keys(&mut self) {
        let rule_of = |value: Computed| {
            stored_for(&self.fit.collations, value).map(|it| Some(Spelling::named(it))).fold(None, both)
        };
        let values = self.granting_selections().flat_map(matched);
        let mut rules = HashMap::<Name, Rule>::from_iter(values.map(|it| (name(it), rule_of(it))));
        // A choice among constants, or a member's cast, takes the collation of the other row's text.
        for (result, key) in self.matched_by_nodes() {
            let is_made = |it: &Expr<Field>| {
                matches!(it.as_literal(), Some(Value::Text(_))) || it.calls(F::CastText) && it.extracts_json()
            };
            if rule_of(key).is_none()
                && key.0.table.tag.name == result.0.table.tag.name
                && key.1.any_choice(&is_made)
            {
                rules.entry(name(key)).and_modify(|it| *it = both(*it, rule_of(result)));
            }
        }
        // The two sides of a join at ingest are spelt alike, even if only one of them has a collation.
        let pairs = Vec::from_iter(self.matched_at_ingest().into_iter().map(|it| [name(it[0]), name(it[1])]));
        let of = |rules: &HashMap<Name, Rule>, pair: &[Name; 2]| {
            pair.each_ref().map(|it| rules.get(it).copied().flatten())
        };
        while let Some(pair) = pairs.iter().find(|it| of(&rules, it)[0] != of(&rules, it)[1]) {
            let [a, b] = of(&rules, pair);
            rules.extend(pair.clone().map(|it| (it, both(a, b))));
        }

        let granting = HashSet::<_>::from_iter(self.granting_selections().map(std::ptr::from_ref));
        let spelling = |value: Computed| {
            rules
                .get(&name(value))
                .copied()
                .flatten()
                .flatten()
                .filter(|_| granting.contains(&std::ptr::from_ref(value.0)))
        };
        let links = HashSet::<_>::from_iter(self.selections().flat_map(|it| &it.hops).map(|it| it.link));
        let of_definitions = self.definitions.iter().enumerate().flat_map(|(nth, definition)| {
            let is_link = links.contains(&nth) || matches!(definition.role(), Some(Role::Direct { .. }));
            definition.selections.iter().map(move |it| (it, is_link))
        });
        let all = Vec::from_iter(of_definitions.map(|(of, is_link)| {
            Spellings {
                keys: of.keys.iter().map(|it| spelling((of, it))).collect(),
                results: of
                    .results()
                    .iter()
                    .map(|it| if of.denies { rule_of((of, it)).flatten() } else { spelling((of, it)) })
                    .collect(),
                parameters: self.parameters_of(of).into_iter().map(spelling).collect(),
                has_spelt_results: is_link && !of.denies,
            }
        }));
        for (selection, own) in self.definitions.iter_mut().flat_map(|it| &mut it.selections).zip(all) {
            selection.spellings = own;
        }
        (0..self.definitions.len()).for_each(|it| self.split_by_spellings(it));
    }

    /// Queries that spell a parameter differently cannot share buckets, or `Ann` would get the rows that one of them has for `ann` alone.
    fn split_by_spellings(&mut self, index: usize) {
        let whole = self.definitions[index].clone();
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (query, selection) in whole.selections.iter().enumerate() {
            let parameters = selection.spellings.parameters.iter().enumerate();
            let spelt = Vec::from_iter(parameters.filter_map(|(nth, it)| Some((nth, (*it)?.name()))));
            groups.entry(spelt).or_default().push(query);
        }
        if groups.len() > 1 {
            let parts = groups.into_values().map(|queries| {
                let text = format!("{} {queries:?} spelt alike", whole.fingerprint.0);
                let selections = queries.into_iter().map(|it| whole.selections[it].clone()).collect();
                whole.with_only(selections, Fingerprint(xxhash_rust::xxh3::xxh3_64(text.as_bytes())))
            });
            self.split(index, parts.collect());
        }
    }

    /// Has the comparisons that nodes make follow the collations too.
    pub(super) fn spell_tests(&mut self) {
        for stream in routed_mut(&mut self.streams, &mut self.tenants) {
            for grant in &mut stream.grants {
                let spellings = &self.definitions[grant.definition].selections[0].spellings.parameters;
                let given = grant
                    .route
                    .parameters
                    .iter()
                    .filter(|_| grant.has_merged_keys)
                    .cloned()
                    .zip(spellings.iter().copied());
                let given = Vec::from_iter(given.filter_map(|(value, spelling)| Some((value, spelling?))));
                Tests { definitions: &self.definitions, arguments: &[], given: &given }
                    .spell(&mut grant.route);
                // Of two values that one column must equal, a node compares the second with the first.
                for step in &mut grant.route.steps {
                    let Step::Require(tests) = step else { continue };
                    for test in tests {
                        let (inputs, index) = match test {
                            Expr::Leaf(Slot::Connection(index)) => (&mut self.inputs, index),
                            Expr::Leaf(Slot::Subscription(index)) => (&mut stream.subscription_inputs, index),
                            _ => continue,
                        };
                        if let Some(spelt) = spelt_equality(inputs, *index, &given) {
                            *index = inputs.len();
                            inputs.push(Input { value: spelt, is_expanded: false });
                        }
                        if let Expr::Leaf(Slot::Connection(index)) = *test
                            && !stream.connection_inputs.contains(&index)
                        {
                            stream.connection_inputs.push(index);
                        }
                    }
                }
            }
            stream.default_values =
                stream.subscription_inputs.iter().map(|it| it.evaluate(|_| "{}")).collect();
        }
    }
}

/// This input under a collation, if it is an equality whose first side is among those `given` to a bucket.
fn spelt_equality(
    inputs: &[Input],
    index: usize,
    given: &[(Expr<Slot>, Spelling)],
) -> Option<Expr<Document>> {
    let Expr::Call(F::Equal, sides) = &inputs[index].value else { return None };
    let (_, spelling) = given.iter().find(|(value, _)| match *value {
        Expr::Leaf(Slot::Connection(nth) | Slot::Subscription(nth)) => {
            inputs.get(nth).is_some_and(|it| it.value == sides[0])
        }
        _ => false,
    })?;
    Some(Expr::Call(F::Equal, sides.iter().map(|it| spelling.applied_to(it.clone())).collect()))
}

/// Fits the tests of one route. The review has refused any of them whose failing would give a row.
#[derive(Clone, Copy)]
struct Tests<'a> {
    definitions: &'a [Definition],
    /// For each value that the route of a tree or a denial is given.
    arguments: &'a [Option<Spelling>],
    /// The values that a synced row's collated text equals.
    given: &'a [(Expr<Slot>, Spelling)],
}

impl Tests<'_> {
    fn spell(self, route: &mut Route) {
        let before = route.clone();
        for step in &mut route.steps {
            match step {
                Step::Require(tests) => tests.iter_mut().for_each(|it| self.spell_test(it, &before)),
                Step::Tree(tree) => {
                    let arguments = &self.of_columns(tree);
                    let arms = tree.seeds.iter_mut().chain(&mut tree.rounds);
                    arms.for_each(|it| {
                        Tests { definitions: self.definitions, arguments, given: &[] }.spell(it)
                    });
                }
                Step::Unless(denials) => {
                    for denial in denials {
                        let arguments =
                            &Vec::from_iter(denial.arguments.iter().map(|it| self.of(it, &before)));
                        Tests { definitions: self.definitions, arguments, given: &[] }
                            .spell(&mut denial.route);
                    }
                }
                Step::Each(_) | Step::Lookup { .. } => {}
            }
        }
    }

    /// The first side of the `UNION` decides them.
    fn of_columns(self, tree: &Tree) -> Vec<Option<Spelling>> {
        let seed = tree.seeds.first().into_iter();
        seed.flat_map(|route| route.parameters.iter().map(move |it| self.of(it, route))).collect()
    }

    fn of(self, value: &Expr<Slot>, route: &Route) -> Option<Spelling> {
        texts_in(value).into_iter().find_map(|slot| match *slot {
            Slot::Produced { step, column } => match &route.steps[step] {
                Step::Lookup { definition, .. } => {
                    *self.definitions[*definition].selections[0].spellings.results.get(column)?
                }
                Step::Tree(tree) => *self.of_columns(tree).get(column)?,
                Step::Each(array) => self.of(array, route),
                Step::Require(_) | Step::Unless(_) => None,
            },
            Slot::Argument(nth) => *self.arguments.get(nth)?,
            Slot::Connection(_) | Slot::Subscription(_) => None,
        })
    }

    fn spell_test(self, test: &mut Expr<Slot>, route: &Route) {
        let Expr::Call(function, sides) = test else { return };
        if !function.wraps_a_comparison() {
            sides.iter_mut().for_each(|it| self.spell_test(it, route));
        }
        let of_first =
            || self.given.iter().find(|it| *function == F::Equal && it.0 == sides[0]).map(|it| it.1);
        let Some(spelling) = sides.iter().find_map(|it| self.of(it, route)).or_else(of_first) else { return };
        match function {
            F::Equal | F::NotEqual | F::Is | F::InList => {
                sides.iter_mut().for_each(|it| *it = spelling.applied_to(it.clone()))
            }
            F::InJson | F::Overlaps => sides.push(Expr::integer(spelling.code())),
            F::Like if spelling != Spelling::UNPADDED => {
                *function = F::CollatedLike;
                sides.insert(0, Expr::integer(spelling.code()));
            }
            _ => {}
        }
    }
}
