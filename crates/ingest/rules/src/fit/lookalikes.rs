//! Keeps a MongoDB string from matching another document's ObjectId, UUID or date that it spells, as `$lookup` does.
//!
//! Keys have those values as their synced text. So a field that is matched with another document's marks each such *lookalike*, and the
//! keys of all other values stay as they were. Text from a request or a cast has no BSON type, and matches in both spellings. A denial
//! goes by the synced text, which withholds more.

use std::collections::HashSet;

use super::booleans::is_uncast;
use super::stand_ins::{StandIn, stand_ins, with_one_type};
use crate::diagnostic::Place;
use crate::expr::Expr;
use crate::leaves::Field;
use crate::plan::joins::Computed;
use crate::plan::selection::{Lookalikes, Selection};
use crate::plan::{Plan, Route, Slot, Step, routed_mut};

/// A value is spelt alike wherever its table has it, since ingest compares a share's key with its reverse's result.
pub(super) type Name = (String, Expr<Field>);

pub(super) fn name((selection, value): Computed) -> Name {
    (format!("{:?}", selection.table.name()), value.clone())
}

impl Plan {
    /// Whether it is a document's value with its own BSON type.
    pub(crate) fn has_bson_type(&self, (selection, value): Computed) -> bool {
        let is_field =
            |it: &Expr<Field>| !matches!(it, Expr::Call(function, _) if function.computes()) && is_uncast(it);
        self.reads_documents(selection) && !selection.denies && value.any_choice(&is_field)
    }

    /// The tables of the queries whose rows depend on this fit, whether or not the plan has it.
    pub fn places_that_match_documents(&self) -> Vec<Place> {
        let mut places = Vec::from_iter(self.matched_fields().into_iter().map(|it| it.0.table.place.clone()));
        places.sort_by_key(|it| it.bytes.start);
        places.dedup();
        places
    }

    pub(super) fn mark_lookalikes(&mut self) {
        let results =
            self.granting_routes().into_iter().flat_map(|(route, _)| &route.steps).flat_map(|step| {
                let Step::Lookup { definition, .. } = step else { return Vec::new() };
                let lookups = self.definitions[*definition].selections.iter();
                lookups
                    .flat_map(|of| of.results().iter().map(move |it| (of, it)))
                    .filter(|it| self.has_bson_type(*it))
                    .collect()
            });
        let marked = HashSet::<Name>::from_iter(self.matched_fields().into_iter().chain(results).map(name));
        // A group is whole only within one bucket, so a key that no other document meets keeps one for both types.
        let matched = self.matched_fields();
        let keeps_one_bucket = |(of, value): Computed| {
            of.grouping.is_some() && !matched.iter().any(|it| std::ptr::eq(it.1, value))
        };
        let is_marked = |value: &Computed| {
            self.has_bson_type(*value) && marked.contains(&name(*value)) && !keeps_one_bucket(*value)
        };
        let shared = (0..self.definitions.len()).flat_map(|it| self.values_by_parameter(it));
        let beside_marked =
            self.matched_at_ingest().into_iter().chain(shared).filter(|it| it.iter().any(is_marked));
        let in_both = HashSet::<Name>::from_iter(beside_marked.flatten().map(name));

        let of_definition = |definition: usize| {
            let parameters = Vec::from_iter(
                self.values_by_parameter(definition).iter().map(|it| it.iter().any(is_marked)),
            );
            Vec::from_iter(self.definitions[definition].selections.iter().map(|of| {
                let values = || of.keys.iter().chain(of.results()).map(|it| (of, it)).enumerate();
                let is_in_both = |it: &Computed| {
                    let is_spelt_once =
                        is_marked(it) || of.denies || self.has_bson_type(*it) && keeps_one_bucket(*it);
                    !is_spelt_once && in_both.contains(&name(*it))
                };
                Lookalikes {
                    marked: values().filter(|it| is_marked(&it.1)).map(|it| it.0).collect(),
                    in_both_spellings: values().filter(|it| is_in_both(&it.1)).map(|it| it.0).collect(),
                    are_parameters_marked: parameters.clone(),
                    numbered: Vec::new(),
                }
            }))
        };
        let all = Vec::from_iter((0..self.definitions.len()).flat_map(of_definition));
        for (selection, own) in self.definitions.iter_mut().flat_map(|it| &mut it.selections).zip(all) {
            selection.lookalikes = own;
        }
        for stream in routed_mut(&mut self.streams, &mut self.tenants) {
            let grants = std::mem::take(&mut stream.grants).into_iter();
            stream.grants = grants.flat_map(|it| with_one_type(it, &self.definitions)).collect();
        }
    }

    /// The keys and results that are matched with another document's, where both have their BSON types.
    fn matched_fields(&self) -> Vec<Computed<'_>> {
        let at_ingest =
            self.matched_at_ingest().into_iter().filter(|pair| pair.iter().all(|it| self.has_bson_type(*it)));
        let mut fields = Vec::from_iter(at_ingest.flatten());
        for (route, definition, key) in self.keys_on_routes() {
            let met = key.iter().zip(self.values_by_parameter(definition));
            let met = met.filter(|(value, _)| self.may_give_a_field(route, value)).flat_map(|it| it.1);
            fields.extend(met.filter(|it| self.has_bson_type(*it)));
        }
        for grant in self.routed().flat_map(|it| &it.grants) {
            for StandIn { parameter, keys, of_tree } in stand_ins(grant) {
                let typed = |definition, nth| {
                    let values =
                        self.values_by_parameter(definition).into_iter().nth(nth).into_iter().flatten();
                    Vec::from_iter(values.filter(|it| self.has_bson_type(*it)))
                };
                let own = typed(grant.definition, parameter);
                let others = Vec::from_iter(keys.iter().flat_map(|it| typed(it.definition, it.part)));
                if !own.is_empty() && (of_tree.is_some() || !others.is_empty()) {
                    fields.extend(own.into_iter().chain(others));
                }
            }
        }
        fields
    }

    /// Each lookup's result that a node makes a key of, with a value that has that key.
    pub(super) fn matched_by_nodes(&self) -> Vec<(Computed<'_>, Computed<'_>)> {
        let mut pairs = Vec::new();
        for (route, definition, key) in self.keys_on_routes() {
            for (value, met) in key.iter().zip(self.values_by_parameter(definition)) {
                value.visit_leaves(&mut |slot| {
                    if let Slot::Produced { step, column } = *slot
                        && let Step::Lookup { definition, .. } = route.steps[step]
                        && let lookup = &self.definitions[definition].selections[0]
                        && let Some(result) = lookup.results().get(column)
                    {
                        pairs.extend(met.iter().map(|it| ((lookup, result), *it)));
                    }
                });
            }
        }
        pairs
    }

    /// Those of lookups and of buckets, each with its route and its definition.
    fn keys_on_routes(&self) -> Vec<(&Route, usize, &[Expr<Slot>])> {
        let each = self.granting_routes().into_iter().flat_map(|(route, ends_in)| {
            let lookups = route.steps.iter().filter_map(move |step| match step {
                Step::Lookup { definition, key } => Some((route, *definition, &key[..])),
                _ => None,
            });
            lookups.chain(ends_in.map(|it| (route, it, &route.parameters[..])))
        });
        each.collect()
    }

    fn may_give_a_field(&self, route: &Route, value: &Expr<Slot>) -> bool {
        value.any_choice(&|it| match *it {
            Expr::Leaf(Slot::Produced { step, column }) => match &route.steps[step] {
                Step::Lookup { definition, .. } => self.is_a_field(*definition, column),
                step => matches!(step, Step::Tree(_)),
            },
            _ => matches!(it, Expr::Leaf(Slot::Argument(_))),
        })
    }

    /// Whether this result of a lookup has its BSON type.
    pub(crate) fn is_a_field(&self, lookup: usize, column: usize) -> bool {
        let mut all = self.definitions[lookup].selections.iter();
        all.any(|of| of.results().get(column).is_some_and(|it| self.has_bson_type((of, it))))
    }

    /// Each grant's route with its definition, and the routes of its trees.
    fn granting_routes(&self) -> Vec<(&Route, Option<usize>)> {
        let mut all = Vec::from_iter(
            self.routed().flat_map(|it| &it.grants).map(|it| (&it.route, Some(it.definition))),
        );
        let mut followed = 0;
        while let Some(&(route, _)) = all.get(followed) {
            for step in &route.steps {
                if let Step::Tree(tree) = step {
                    all.extend(tree.seeds.iter().chain(&tree.rounds).map(|it| (it, None)));
                }
            }
            followed += 1;
        }
        all
    }

    /// For each parameter of a definition's buckets, the value that each of its queries has there.
    fn values_by_parameter(&self, definition: usize) -> Vec<Vec<Computed<'_>>> {
        let each =
            Vec::from_iter(self.definitions[definition].selections.iter().map(|it| self.parameters_of(it)));
        let width = each.iter().map(Vec::len).max().unwrap_or(0);
        (0..width).map(|nth| each.iter().filter_map(|it| it.get(nth).copied()).collect()).collect()
    }

    /// The two sides of each equality that a hop to a parent or a share follows.
    pub(super) fn matched_at_ingest(&self) -> Vec<Vec<Computed<'_>>> {
        let of_query = |query| {
            let query: &Selection = query;
            query.hops.iter().enumerate().filter(|(_, hop)| !hop.is_anti_join()).flat_map(
                move |(nth, hop)| {
                    let (parameters, link) =
                        (self.parameters_before(query, nth), &self.definitions[hop.link].selections[0]);
                    hop.key
                        .iter()
                        .zip(&link.keys)
                        .filter_map(move |(&at, key)| Some(vec![*parameters.get(at)?, (link, key)]))
                },
            )
        };
        self.selections().flat_map(of_query).collect()
    }
}
