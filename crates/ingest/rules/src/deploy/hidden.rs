//! Finds the parts of buckets' names that would tell a tablet more than its rows do, and so are to be [sealed](crate::plan::seal).

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::{Catalog, Fingerprint};

use crate::expr::{Expr, Function};
use crate::leaves::{Document, Field};
use crate::plan::joins::Role;
use crate::plan::masks::{MaskKind, kind_of};
use crate::plan::selection::{Member, Selection, Shape, mask};
use crate::plan::{Grant, Plan, Route, Slot, Step};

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
    /// Beside a mask, `*` leaves out the columns that are newer than that.
    PerhapsSent,
    LeftOut,
    Masked,
}

/// Added to the place of a sealed part whose value the rows show. Such rows then share no bucket with rows that hide it.
const SHOWN: usize = 1 << 20;

/// A column of a table, or a value that is made of some.
type Origin<'p> = (&'p Selection, &'p Expr<Field>);

fn is_same(a: &Origin, b: &Origin) -> bool {
    a.1 == b.1 && a.0.shares_a_table_with(b.0)
}

/// One part of the names of one query's buckets.
struct Part<'p> {
    origin: Origin<'p>,
    /// The results of lookups that a user's values of it are made of.
    sources: Vec<Origin<'p>>,
    /// `None` if it is of a joined table that no query syncs.
    treatment: Option<Treatment>,
    /// For the sake of its own query.
    need: Need,
}

impl Part<'_> {
    /// A plain name would spell out the value that another query's name hides.
    fn need_beside(&self, other: &Self) -> Need {
        let is_counterpart = is_same(&self.origin, &other.origin)
            || other.treatment == Some(Treatment::Masked)
                && self.sources.iter().any(|a| other.sources.iter().any(|b| is_same(a, b)));
        if is_counterpart && !self.sources.is_empty() { other.need } else { Need::None }
    }
}

impl Plan {
    /// For [`Seals::hidden`](bucketsync_model::Seals::hidden). A definition that is in one of the `known` configs keeps its names,
    /// unless they show too much.
    pub fn hidden_parts(&self, known: &[&Catalog]) -> BTreeMap<Fingerprint, Vec<BTreeSet<usize>>> {
        let mut routes = BTreeMap::<_, Vec<_>>::new();
        for grant in self.streams.values().flat_map(|it| &it.grants) {
            routes.entry(grant.definition).or_default().push(&grant.route);
        }
        let parts = Vec::from_iter(routes.iter().map(|(&index, routes)| {
            let definition = &self.definitions[index];
            (
                definition.fingerprint,
                Vec::from_iter(definition.selections.iter().map(|it| self.parts(it, routes))),
            )
        }));
        let hiding =
            Vec::from_iter(parts.iter().flat_map(|it| &it.1).flatten().filter(|it| it.need > Need::None));
        let all = parts.iter().map(|&(fingerprint, ref queries)| {
            let sealed = |parts: &[Part], least| {
                let is_sealed =
                    |it: &Part| it.need >= least || hiding.iter().any(|other| it.need_beside(other) >= least);
                let sealed = parts.iter().enumerate().filter(|(_, it)| is_sealed(it));
                BTreeSet::from_iter(sealed.flat_map(|(at, it)| {
                    [
                        at,
                        at + match it.treatment {
                            Some(Treatment::Sent) => SHOWN,
                            Some(Treatment::PerhapsSent) => 2 * SHOWN,
                            _ => 0,
                        },
                    ]
                }))
            };
            let from = |least| Vec::from_iter(queries.iter().map(|it| sealed(it, least)));
            let required = from(Need::Always);
            let mut earlier = known.iter().filter_map(|catalog| {
                let plain = || {
                    catalog.prefixes.contains_key(&fingerprint).then(|| vec![BTreeSet::new(); queries.len()])
                };
                catalog.seals.hidden.get(&fingerprint).cloned().or_else(plain)
            });
            let kept =
                earlier.find(|it| required.iter().zip(it).all(|(required, has)| required.is_subset(has)));
            (fingerprint, kept.unwrap_or_else(|| from(Need::IfNew)))
        });
        all.filter(|(_, queries)| queries.iter().any(|it| !it.is_empty())).collect()
    }

    fn parts<'p>(&'p self, query: &'p Selection, routes: &[&Route]) -> Vec<Part<'p>> {
        let part = |(at, origin): (usize, Origin<'p>)| {
            let mut produced = Vec::new();
            for (route, parameter) in routes.iter().filter_map(|it| Some((it, it.parameters.get(at)?))) {
                self.trace(route, parameter, &mut produced);
            }
            let treatment = if std::ptr::eq(origin.0, query) {
                Some(query.treatment(query, origin.1))
            } else if origin.0.role == Some(Role::Denial) {
                None
            } else {
                self.treatments(origin).max()
            };
            let sources =
                Vec::from_iter(produced.iter().flat_map(|&(step, column)| self.sources(step, column)));
            // A tablet is told of a bucket even if it is empty, and so of each value that another column leads to.
            let foreign = Vec::from_iter(sources.iter().copied().filter(|it| !is_same(it, &origin)));
            let most = |it| self.treatments(it).max();
            let own = (!foreign.is_empty()).then_some(&origin);
            let is_masked = foreign.iter().chain(own).any(|&it| most(it) == Some(Treatment::Masked));
            let is_own = produced.iter().all(|it| self.is_own_grant(it.0, query));
            let is_withheld = produced.iter().any(|&(step, column)| {
                // A directory of users often leaves out what her own row grants her by.
                !(produced.len() == 1 && self.reads_own_row(step))
                    && self.sources(step, column).into_iter().any(|it| {
                        !is_same(&it, &origin)
                            && most(it) == Some(Treatment::LeftOut)
                            && !self.sends(step, it)
                    })
            });
            let is_left_out = sources.iter().any(|&it| most(it) == Some(Treatment::LeftOut));
            let need = match treatment {
                // A class says who else is denied.
                _ if origin.0.role == Some(Role::Denial) => Need::Always,
                // The request has it.
                _ if produced.is_empty() => Need::None,
                _ if is_masked || is_withheld => Need::Always,
                Some(Treatment::Sent) => Need::None,
                Some(Treatment::LeftOut) if is_own => Need::IfNew,
                Some(Treatment::PerhapsSent) if is_own => Need::None,
                Some(Treatment::PerhapsSent) | None => Need::IfNew,
                Some(_) => Need::Always,
            };
            Part { origin, sources, treatment, need: if is_left_out { need.max(Need::IfNew) } else { need } }
        };
        self.origins(query).into_iter().enumerate().map(part).collect()
    }

    /// Adds the steps and columns that a value is made of. A lookup that returns its own key passes on those of the key.
    fn trace<'p>(&self, route: &'p Route, value: &Expr<Slot>, produced: &mut Vec<(&'p Step, usize)>) {
        value.visit_leaves(&mut |slot| {
            let Slot::Produced { step, column } = *slot else { return };
            let step = &route.steps[step];
            if produced.iter().any(|it| std::ptr::eq(it.0, step) && it.1 == column) {
                return;
            }
            produced.push((step, column));
            let Step::Lookup { definition, key } = step else { return };
            for lookup in &self.definitions[*definition].selections {
                let returned =
                    lookup.keys.iter().zip(key).filter(|it| lookup.results().get(column) == Some(it.0));
                returned.for_each(|(_, value)| self.trace(route, value, produced));
            }
        });
    }

    /// What each query that syncs a lookup's table does with a value of it.
    fn treatments<'p>(&'p self, (lookup, value): Origin<'p>) -> impl Iterator<Item = Treatment> {
        let all = self.definitions.iter().flat_map(|it| &it.selections);
        let synced =
            all.filter(move |it| matches!(it.shape, Shape::Object { .. }) && it.shares_a_table_with(lookup));
        synced.map(move |it| it.treatment(lookup, value))
    }

    /// Whether it looks up one row, whose `id` is a claim.
    fn reads_own_row(&self, step: &Step) -> bool {
        let Step::Lookup { definition, key } = step else { return false };
        let is_claim = |slot: &Slot| matches!(*slot, Slot::Connection(it) if !self.inputs[it].value.any_leaf(|it| *it != Document::Claims));
        let is_by_id =
            |it: &Selection| matches!(&it.keys[..], [Expr::Leaf(Field::Column(name))] if name == "id");
        self.definitions[*definition].selections.iter().all(is_by_id)
            && key.iter().all(|it| !it.any_leaf(|slot| !is_claim(slot)))
    }

    /// Whether a query gives each user this value of every row that the step finds for her.
    fn sends(&self, step: &Step, (lookup, value): Origin) -> bool {
        let key = if let Step::Lookup { key, .. } = step { &key[..] } else { &[] };
        let mut grants =
            self.streams.values().flat_map(|it| &it.grants).filter(|it| it.route.steps.is_empty());
        grants.any(|Grant { definition, route, .. }| {
            self.definitions[*definition].selections.iter().any(|query| {
                query.shares_a_table_with(lookup)
                    && query.treatment(lookup, value) < Treatment::LeftOut
                    && query.hops.is_empty()
                    && query.grouping.is_none()
                    && query.filters.iter().all(|it| lookup.filters.contains(it))
                    && query
                        .keys
                        .iter()
                        .zip(&route.parameters)
                        .all(|tie| lookup.keys.iter().zip(key).any(|it| it == tie))
            })
        })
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

    /// The results of lookups that a step's column is made of.
    fn sources(&self, step: &Step, column: usize) -> Vec<Origin<'_>> {
        let mut sources = Vec::new();
        match step {
            Step::Lookup { definition, .. } => {
                let lookups = self.definitions[*definition].selections.iter();
                sources.extend(lookups.filter_map(|it| Some((it, it.results().get(column)?))));
            }
            Step::Tree(tree) => {
                for route in tree.seeds.iter().chain(&tree.rounds) {
                    route.parameters[column].visit_leaves(&mut |slot| {
                        if let Slot::Produced { step, column } = *slot {
                            sources.extend(self.sources(&route.steps[step], column));
                        }
                    });
                }
            }
            _ => {}
        }
        sources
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
        let is_mask = |name: &str| {
            name != "id" && mask(members, name).is_some_and(|it| kind_of(name, it) <= MaskKind::Possible)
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
            Expr::Leaf(Field::Column(name)) if name != "id" && named.keys().any(|it| is_mask(it)) => {
                Treatment::PerhapsSent
            }
            _ => Treatment::Sent,
        }
    }
}
