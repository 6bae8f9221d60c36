//! Which sources a new grant has to wait for, so that it overtakes none of their revocations.

use std::collections::BTreeSet;

use bucketsync_model::Layout;

use crate::expr::Expr;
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
    /// The column of the lookup's rows that names a tenant, if among the shards only that tenant's home has a say.
    pub tenant: Option<usize>,
}

/// A lookup on a route.
struct Read {
    definition: usize,
    is_denial: bool,
    /// Its step, unless it is within a tree or a denial.
    step: Option<usize>,
}

impl Plan {
    /// It leaves out the lookups of a tag that is `unordered`.
    pub fn grant_orders(&self, current: &Layout) -> BTreeSet<GrantOrder> {
        let (layout, mut orders) = (self.layout_within(current), BTreeSet::new());
        let tags_of = |nth: usize| self.definitions[nth].selections.iter().map(|it| &it.table.tag.name);
        for grant in self.streams.values().flat_map(|it| &it.grants) {
            let reads = reads(&grant.route, false);
            let all = reads.iter().map(|it| it.definition).chain([grant.definition]);
            let tags = all.clone().flat_map(|nth| &self.definitions[nth].selections).map(|it| &it.table.tag);
            let (sharded, whole): (Vec<_>, Vec<_>) = tags.partition(|it| it.tenant_column.is_some());
            let shards = BTreeSet::from_iter(sharded.iter().flat_map(|it| layout.tagged(&it.name)));
            let (all, tenant) = (BTreeSet::from_iter(all.flat_map(tags_of)), self.only_tenant(grant));
            for &Read { definition, is_denial, step } in &reads {
                for own in tags_of(definition).filter(|it| !self.source_options.is_unordered(it)) {
                    let others = all.iter().filter(|it| **it != own);
                    let sources = BTreeSet::from_iter(others.flat_map(|it| layout.tagged(it)));
                    // Under another tag, a shard has a say in every tenant's rows.
                    let mut by_other_tags =
                        whole.iter().filter(|it| it.name != *own).flat_map(|it| layout.tagged(&it.name));
                    let is_home_alone = !by_other_tags.any(|it| shards.contains(&it));
                    let tenant = tenant.filter(|it| is_home_alone && Some(it.0) == step).map(|it| it.1);
                    if !sources.is_empty() {
                        orders.insert(GrantOrder { lookup: definition, is_denial, sources, tenant });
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

fn reads(route: &Route, is_denial: bool) -> Vec<Read> {
    let inner = |route, is_denial| reads(route, is_denial).into_iter().map(|it| Read { step: None, ..it });
    let of_step = |(nth, step)| match step {
        &Step::Require(_) | &Step::Each(_) => Vec::new(),
        &Step::Lookup { definition, .. } => vec![Read { definition, is_denial, step: Some(nth) }],
        Step::Tree(tree) => {
            tree.seeds.iter().chain(&tree.rounds).flat_map(|it| inner(it, is_denial)).collect()
        }
        Step::Unless(denials) => denials.iter().flat_map(|it| inner(&it.route, !is_denial)).collect(),
    };
    route.steps.iter().enumerate().flat_map(of_step).collect()
}
