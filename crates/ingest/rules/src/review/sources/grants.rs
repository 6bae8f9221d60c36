//! Which sources a new grant has to wait for, so that it overtakes none of their revocations.

use std::collections::BTreeSet;

use bucketsync_model::{Layout, Value};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::expr::encode::read_tuple;
use crate::expr::scalar::is_true;
use crate::expr::{Expr, Function};
use crate::plan::{Grant, Plan, Route, Slot, Step};

/// One way in which a change of a lookup gives somebody rows that other sources have a say in.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GrantOrder {
    /// A definition index.
    pub lookup: usize,
    /// Whether it is the loss of a row that grants, and not a new row.
    pub is_denial: bool,
    /// The places of the sources whose tables have, grant or deny those rows.
    pub sources: BTreeSet<usize>,
    /// The same for the tables that are by tenant.
    pub shards: BTreeSet<usize>,
    /// The column of the lookup's rows that names a tenant, if among the `shards` only that tenant's home has a say.
    pub tenant: Option<usize>,
    /// The columns that say only when a row holds. Ingest takes a grant out of its lookup while it does not.
    pub times: BTreeSet<usize>,
    /// Those of them that say whether a denial holds now, since it is filed ahead of its time.
    in_force: BTreeSet<usize>,
}

impl GrantOrder {
    /// The tenant that a row of the lookup names, if it is plain which.
    pub fn tenant_in(&self, row: &str) -> Option<String> {
        match read_tuple(row).ok()?.into_iter().nth(self.tenant?)? {
            Value::Integer(tenant) => Some(tenant.to_string()),
            Value::Text(tenant) => Some(tenant.into_owned()),
            _ => None,
        }
    }

    pub fn is_in_force(&self, row: &str) -> bool {
        read_tuple(row).is_ok_and(|row| self.in_force.iter().all(|&at| row.get(at).is_some_and(is_true)))
    }

    /// A hash of a row without the columns that are [times](Self::times) in all the orders of its lookup.
    pub fn terms<'a>(orders: impl Iterator<Item = &'a Self> + Clone, row: &str, seed: u64) -> u64 {
        let is_term = |(at, _): &(usize, Value)| orders.clone().any(|it| !it.times.contains(at));
        let terms = read_tuple(row).map(|it| Vec::from_iter(it.into_iter().enumerate().filter(is_term)));
        xxh3_64_with_seed(terms.map_or_else(|_| row.into(), |it| format!("{it:?}")).as_bytes(), seed)
    }
}

/// A lookup on a route.
struct Read<'p> {
    definition: usize,
    is_denial: bool,
    /// It may be a tree's or a denial's.
    route: &'p Route,
    step: usize,
}

impl Read<'_> {
    /// As [`GrantOrder::times`] and [`GrantOrder::in_force`]. It undoes the planner's `node_check`.
    fn times(&self) -> [BTreeSet<usize>; 2] {
        let columns = |value: &Expr<Slot>| {
            let mut found = BTreeSet::new();
            value.visit_leaves(&mut |leaf| match *leaf {
                Slot::Produced { step, column } if step == self.step => found.extend([column]),
                _ => {}
            });
            found
        };
        // A check that reads anything else is not the one by which ingest files the row.
        let is_own = |value: &Expr<Slot>| {
            !value.any_leaf(|it| !matches!(*it, Slot::Produced { step, .. } if step == self.step))
        };
        let ([mut times, mut in_force, mut terms], mut route) =
            (<[BTreeSet<_>; 3]>::default(), self.route.clone());
        for value in route.own_values() {
            match &*value {
                Expr::Call(Function::AboutNow, _) if is_own(value) => times.extend(columns(value)),
                Expr::Call(Function::Or, sides)
                    if let [filed @ Expr::Leaf(_), Expr::Call(Function::JustNow, _)] = &sides[..]
                        && is_own(value) =>
                {
                    times.extend(columns(value));
                    in_force.extend(columns(filed));
                }
                _ => terms.extend(columns(value)),
            }
        }
        [&times - &terms, in_force]
    }
}

impl Plan {
    /// A tag that is `unordered` has no order with any other: its grants wait for nobody, and nobody waits for its revocations.
    pub fn grant_orders(&self, current: &Layout) -> BTreeSet<GrantOrder> {
        let (layout, mut orders) = (self.layout_within(current), BTreeSet::new());
        let tags_of = |nth: usize| self.definitions[nth].selections.iter().map(|it| &it.table.tag);
        let ordered = |nth: usize| tags_of(nth).filter(|it| !self.source_options.is_unordered(&it.name));
        for grant in self.streams.values().flat_map(|it| &it.grants) {
            let reads = reads(&grant.route, false);
            let says = Vec::from_iter(
                reads.iter().flat_map(|it| ordered(it.definition)).chain(tags_of(grant.definition)),
            );
            // A table outside every denial keeps the others of its tag to its own shard, or is the only one.
            let outer =
                reads.iter().filter(|it| std::ptr::eq(it.route, &grant.route)).map(|it| it.definition);
            let outer =
                BTreeSet::from_iter(outer.chain([grant.definition]).flat_map(tags_of).map(|it| &it.name));
            for read in &reads {
                for own in ordered(read.definition) {
                    let (mut sources, mut shards) = (BTreeSet::new(), BTreeSet::new());
                    for tag in says.iter().filter(|it| it.name != own.name || !outer.contains(&own.name)) {
                        // It is `homes` that says which shard has a say.
                        let homes = self.homes().filter(|_| tag.tenant_column.is_some());
                        sources.extend(homes.iter().flat_map(|it| layout.tagged(&it.tag.name)));
                        if homes.is_some() { &mut shards } else { &mut sources }
                            .extend(layout.tagged(&tag.name));
                    }
                    let is_here = |(step, _): &(usize, usize)| {
                        std::ptr::eq(read.route, &grant.route) && *step == read.step
                    };
                    let (tenant, [times, in_force]) =
                        (self.only_tenant(grant).filter(is_here).map(|it| it.1), read.times());
                    let (lookup, is_denial) = (read.definition, read.is_denial);
                    if !sources.is_empty() {
                        orders.insert(GrantOrder {
                            lookup,
                            is_denial,
                            sources,
                            shards,
                            tenant,
                            times,
                            in_force,
                        });
                    }
                }
            }
        }
        orders
    }

    /// Whether a tenant's rows can deny those of a source that is no shard.
    pub fn tenants_deny_other_rows(&self) -> bool {
        let is_by_tenant = |nth: usize| self.definitions[nth].is_by_tenant();
        self.streams.values().flat_map(|it| &it.grants).any(|grant| {
            !is_by_tenant(grant.definition)
                && reads(&grant.route, false).iter().any(|it| it.is_denial && is_by_tenant(it.definition))
        })
    }

    /// Whether any rows are given out with no part from this source. The plan must be [that source's](Plan::of_source).
    pub fn grants_without_its_source(&self) -> bool {
        self.streams.values().flat_map(|it| &it.grants).any(|Grant { definition, route, .. }| {
            route.lookups().iter().chain([definition]).all(|&nth| self.definitions[nth].tables.is_empty())
        })
    }

    /// The step and the column that name the tenant of all the sharded rows which a grant reads.
    fn only_tenant(&self, grant: &Grant) -> Option<(usize, usize)> {
        let reads_others = grant.route.lookups().iter().any(|&it| self.definitions[it].is_by_tenant());
        match self.tenant_granted_by(grant).filter(|_| self.source_options.same_shard || !reads_others)? {
            &Expr::Leaf(Slot::Produced { step, column }) => Some((step, column)),
            _ => None,
        }
    }
}

fn reads(route: &Route, is_denial: bool) -> Vec<Read<'_>> {
    let mut all = Vec::new();
    for (nth, step) in route.steps.iter().enumerate() {
        match step {
            Step::Require(_) | Step::Each(_) => {}
            &Step::Lookup { definition, .. } => all.push(Read { definition, is_denial, route, step: nth }),
            Step::Tree(tree) => {
                all.extend(tree.seeds.iter().chain(&tree.rounds).flat_map(|it| reads(it, is_denial)))
            }
            Step::Unless(denials) => all.extend(denials.iter().flat_map(|it| reads(&it.route, !is_denial))),
        }
    }
    all
}
