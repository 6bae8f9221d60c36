//! Finds the parts of buckets' names that would tell a tablet more than its rows do, and so are to be [sealed](crate::seal).

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::{Catalog, Fingerprint};

use crate::Plan;
use crate::expr::{Expr, Function};
use crate::plan::{Route, Slot, Step};
use crate::selection::{Field, Member, Selection, Shape};

/// How much it matters that a part is sealed.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    #[default]
    None,
    /// The value is that of the user's own grant, and no query masks it. That is not worth the buckets that tablets have already.
    IfNew,
    Always,
}

/// What queries do with a value.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Treatment {
    Sent,
    LeftOut,
    Masked,
}

impl Plan {
    /// For [`Seals::hidden`](bucketsync_model::Seals::hidden). A definition that is in one of the `known` configs keeps its names,
    /// unless they show too much.
    pub fn hidden_parts(&self, known: &[&Catalog]) -> BTreeMap<Fingerprint, Vec<BTreeSet<usize>>> {
        let mut routes = BTreeMap::<_, Vec<_>>::new();
        for grant in self.streams.values().flat_map(|it| &it.grants) {
            routes.entry(grant.definition).or_default().push(&grant.route);
        }
        let all = routes.iter().map(|(&index, routes)| {
            let (definition, slots) = (&self.definitions[index], self.slots_of(index));
            let needs = Vec::from_iter(definition.selections.iter().map(|it| self.needs(it, routes, &slots)));
            let from = |least| {
                Vec::from_iter(
                    needs.iter().map(|it| BTreeSet::from_iter((0..it.len()).filter(|&at| it[at] >= least))),
                )
            };
            let (fingerprint, required) = (definition.fingerprint, from(Need::Always));
            let mut earlier = known.iter().filter_map(|catalog| {
                let plain = || {
                    catalog.prefixes.contains_key(&fingerprint).then(|| vec![BTreeSet::new(); needs.len()])
                };
                catalog.seals.hidden.get(&fingerprint).cloned().or_else(plain)
            });
            let kept =
                earlier.find(|it| required.iter().zip(it).all(|(required, has)| required.is_subset(has)));
            (fingerprint, kept.unwrap_or_else(|| from(Need::IfNew)))
        });
        all.filter(|(_, queries)| queries.iter().any(|it| !it.is_empty())).collect()
    }

    /// One for each part of the names of a query's buckets.
    fn needs(&self, query: &Selection, routes: &[&Route], slots: &BTreeSet<usize>) -> Vec<Need> {
        let need = |at, (origin, value): (&Selection, _), route: &Route| {
            let mut produced = Vec::new();
            let parameter: Option<&Expr<Slot>> = route.parameters.get(at);
            parameter.into_iter().for_each(|it| {
                it.visit_leaves(&mut |slot| {
                    if let Slot::Produced { step, column } = *slot {
                        produced.push((&route.steps[step], column));
                    }
                })
            });
            let treatment = if std::ptr::eq(origin, query) {
                Some(query.treatment(query, value))
            } else {
                self.treatment(origin, value)
            };
            let is_own = produced.iter().all(|(step, _)| self.is_own_grant(step, query));
            match treatment {
                // The request has it.
                _ if produced.is_empty() => Need::None,
                _ if produced.iter().any(|(step, column)| self.looks_up_a_mask(step, *column, query)) => {
                    Need::Always
                }
                Some(Treatment::Sent) => Need::None,
                Some(Treatment::LeftOut) if is_own => Need::IfNew,
                Some(_) => Need::Always,
                None if is_own && !slots.contains(&at) => Need::None,
                None => Need::IfNew,
            }
        };
        let origins = self.origins(query).into_iter().enumerate();
        origins
            .map(|(at, origin)| routes.iter().map(|it| need(at, origin, it)).max().unwrap_or_default())
            .collect()
    }

    /// Each part of the names, with the query or the link that works it out.
    fn origins<'p>(&'p self, query: &'p Selection) -> Vec<(&'p Selection, &'p Expr<Field>)> {
        let mut origins = Vec::from_iter(query.keys.iter().map(|key| (query, key)));
        for hop in &query.hops {
            let link = &self.definitions[hop.link].selections[0];
            let kept = origins.into_iter().enumerate().filter(|(at, _)| !hop.key.contains(at));
            origins = kept.map(|(_, it)| it).chain(link.results().iter().map(|it| (link, it))).collect();
        }
        origins
    }

    /// The most that any query hides of a value of a lookup's table. `None` if no query syncs that.
    fn treatment(&self, lookup: &Selection, value: &Expr<Field>) -> Option<Treatment> {
        let all = self.definitions.iter().flat_map(|it| &it.selections);
        let synced =
            all.filter(|it| matches!(it.shape, Shape::Object { .. }) && it.shares_a_table_with(lookup));
        synced.map(|it| it.treatment(lookup, value)).max()
    }

    /// Whether it gives the elements of the request's own array, or looks up another table by the request alone.
    fn is_own_grant(&self, step: &Step, query: &Selection) -> bool {
        let is_of_request = |it: &Expr<Slot>| !it.any_leaf(|slot| matches!(slot, Slot::Produced { .. }));
        match step {
            Step::Each(array) => is_of_request(array),
            Step::Lookup { definition, key } => {
                !key.is_empty()
                    && key.iter().all(is_of_request)
                    && !self.definitions[*definition]
                        .selections
                        .iter()
                        .any(|it| it.shares_a_table_with(query))
            }
            _ => false,
        }
    }

    /// A tablet is told of a bucket even if it is empty, and so of each value that another table leads to.
    fn looks_up_a_mask(&self, step: &Step, column: usize, query: &Selection) -> bool {
        let Step::Lookup { definition, .. } = step else { return false };
        let mut others =
            self.definitions[*definition].selections.iter().filter(|it| !it.shares_a_table_with(query));
        others.any(|it| {
            it.results().get(column).and_then(|value| self.treatment(it, value)) == Some(Treatment::Masked)
        })
    }
}

impl Selection {
    /// What this query does with a value that `origin` works out from the same table.
    fn treatment(&self, origin: &Self, value: &Expr<Field>) -> Treatment {
        use Function as F;
        let members = if let Shape::Object { members, .. } = &self.shape { &members[..] } else { &[] };
        let named = BTreeMap::from_iter(members.iter().filter_map(|it| match it {
            Member::Named(name, value) => Some((name, value)),
            _ => None,
        }));
        let is_whole = |sent: &&Expr<Field>| {
            *sent == value
                || matches!(sent, Expr::Call(F::CastText | F::Hex | F::Base64, it) if it[0] == *value)
        };
        let is_starred = |name: &str| {
            members.iter().any(|it| {
                matches!((it, name.starts_with('_')), (Member::AllColumns, _) | (Member::OtherColumns, false))
            })
        };
        match value {
            _ if named.values().any(is_whole) => Treatment::Sent,
            Expr::Call(_, arguments) => {
                arguments.iter().map(|it| self.treatment(origin, it)).max().unwrap_or(Treatment::Sent)
            }
            Expr::Leaf(Field::Element(nth)) => self.treatment(origin, &origin.expansions[*nth]),
            Expr::Leaf(Field::Column(name)) if named.contains_key(name) && name != "id" => Treatment::Masked,
            Expr::Leaf(Field::Column(name)) if named.contains_key(name) || !is_starred(name) => {
                Treatment::LeftOut
            }
            _ => Treatment::Sent,
        }
    }
}
