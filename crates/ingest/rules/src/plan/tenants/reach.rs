//! Which tenant a grant's rows belong to, as far as the plan alone shows.

use std::collections::BTreeMap;

use crate::expr::{Expr, Function};
use crate::leaves::Field;
use crate::plan::selection::Selection;
use crate::plan::{Definition, Grant, Plan, Route, Slot, Step};

impl Definition {
    /// Whether the value that `pick` takes from each selection is the row's tenant.
    fn has_tenant_at(&self, pick: impl Fn(&Selection) -> Option<&Expr<Field>>) -> bool {
        self.selections.iter().all(|it| match (pick(it), &it.table.tag.tenant_column) {
            (Some(Expr::Leaf(Field::Column(picked))), Some(tenant)) => picked == &**tenant,
            _ => false,
        })
    }

    /// Whether each bucket is named by the tenant of its rows, and nothing else.
    pub fn is_keyed_by_tenant(&self) -> bool {
        self.has_tenant_at(|it| it.keys.first().filter(|_| it.keys.len() == 1))
    }

    /// The part of a bucket's key that is the tenant of all its rows.
    fn tenant_in<'k>(&self, key: &'k [Expr<Slot>]) -> Option<&'k Expr<Slot>> {
        (0..key.len()).find(|&nth| self.has_tenant_at(|it| it.keys.get(nth))).map(|nth| &key[nth])
    }
}

impl Plan {
    /// The value on a grant's route that names the tenant of the granted rows. It is traced back through the tenant's own lookups.
    pub(crate) fn tenant_granted_by<'p>(&'p self, grant: &'p Grant) -> Option<&'p Expr<Slot>> {
        let mut tenant = self.definitions[grant.definition].tenant_in(&grant.route.parameters)?;
        while let &Expr::Leaf(Slot::Produced { step, column }) = tenant
            && let Step::Lookup { definition, key } = &grant.route.steps[step]
            && self.definitions[*definition].has_tenant_at(|it| it.results().get(column))
        {
            tenant = self.definitions[*definition].tenant_in(key)?;
        }
        Some(tenant)
    }

    /// The line of a query that may give a user the rows of a tenant which `of_user` does not give that user.
    pub fn line_beyond_of_user(&self) -> Option<usize> {
        self.tenants()?;
        // Joins at ingest and fits change how a query is kept, and not whom it gives a row.
        let plain = Self::compile_for(self.queries.config(), &self.layout).ok();
        let plan = plain.as_ref().unwrap_or(self);
        let of_user = &plan.tenants()?.of_user.grants;
        let is_within = |grant: &Grant| {
            let covers = |tenant, wider: &Grant| {
                let steps = BTreeMap::new();
                Embedding { plan, wider: &wider.route, narrower: &grant.route, steps }.covers(tenant)
            };
            plan.tenant_granted_by(grant).is_some_and(|it| of_user.iter().any(|wider| covers(it, wider)))
        };
        let mut grants = plan.streams.values().flat_map(|it| &it.grants);
        let beyond = grants.find(|it| plan.definitions[it.definition].is_by_tenant() && !is_within(it));
        beyond.map(|it| it.origin.line)
    }
}

/// Finds each step of a route of `of_user` on a grant's route. The grant then gives no tenant that `of_user` does not.
#[derive(Clone)]
struct Embedding<'p> {
    plan: &'p Plan,
    wider: &'p Route,
    narrower: &'p Route,
    /// The step of the narrower route that each of the wider has been found at.
    steps: BTreeMap<usize, usize>,
}

impl<'p> Embedding<'p> {
    fn covers(self, tenant: &Expr<Slot>) -> bool {
        let given = uncast(&self.wider.parameters[0]);
        let sought = if let &Expr::Leaf(Slot::Produced { step, .. }) = given {
            self.tenant_found_at(step)
        } else {
            None
        };
        sought.into_iter().chain([given]).any(|given| self.clone().gives(given, tenant))
    }

    fn gives(mut self, given: &Expr<Slot>, tenant: &Expr<Slot>) -> bool {
        let (wider, narrower) = (self.wider, self.narrower);
        self.is_same(uncast(given), uncast(tenant), true)
            && wider.steps.iter().enumerate().all(|(nth, step)| match step {
                _ if self.steps.contains_key(&nth) || self.tenant_found_at(nth) == Some(given) => true,
                Step::Require(tests) => tests.iter().all(|test| {
                    narrower.steps.iter().any(|step| {
                        matches!(step, Step::Require(own) if own.iter().any(|it| self.is_same(test, it, false)))
                    })
                }),
                _ => (0..narrower.steps.len()).any(|own| self.embeds(nth, own)),
            })
    }

    /// The tenant that this step of the wider route looks up in the table of `homes`, if that is all it does. Each tenant that has rows
    /// is there.
    fn tenant_found_at(&self, step: usize) -> Option<&'p Expr<Slot>> {
        let Step::Lookup { definition, key } = &self.wider.steps[step] else { return None };
        let only_finds = |it: &Selection| {
            self.plan.definitions[self.plan.tenants().expect("it has `of_user`").homes].selections.iter().all(
                |homes| {
                    let is_tenant = |value| uncast(value) == uncast(&homes.keys[0]);
                    it.table.name() == homes.table.name()
                        && it.keys.iter().chain(it.results()).all(is_tenant)
                        && it.filters.iter().all(|filter| homes.filters.contains(filter))
                },
            )
        };
        key.first().filter(|_| {
            key.len() == 1 && self.plan.definitions[*definition].selections.iter().all(only_finds)
        })
    }

    /// A tenant is compared `as_text`.
    fn is_same(&mut self, wider: &Expr<Slot>, narrower: &Expr<Slot>, as_text: bool) -> bool {
        match (wider, narrower) {
            (Expr::Literal(a), Expr::Literal(b)) => a == b,
            (Expr::Call(f, a), Expr::Call(g, b)) => f == g && self.are_same(a, b),
            (&Expr::Leaf(Slot::Connection(a)), &Expr::Leaf(Slot::Connection(b))) => {
                let (a, b) = (&self.plan.inputs[a].value, &self.plan.inputs[b].value);
                a == b || as_text && uncast(a) == uncast(b)
            }
            (
                &Expr::Leaf(Slot::Produced { step: a, column: x }),
                &Expr::Leaf(Slot::Produced { step: b, column: y }),
            ) => {
                let gives_alike = |wider: &Selection, narrower: &Selection| {
                    let both = wider.results().get(x).zip(narrower.results().get(y));
                    both.is_some_and(|(a, b)| a == b || as_text && uncast(a) == uncast(b))
                };
                self.selects_within(a, b, gives_alike) && self.embeds(a, b)
            }
            _ => false,
        }
    }

    fn are_same(&mut self, wider: &[Expr<Slot>], narrower: &[Expr<Slot>]) -> bool {
        wider.len() == narrower.len() && wider.iter().zip(narrower).all(|(a, b)| self.is_same(a, b, false))
    }

    fn embeds(&mut self, wider: usize, narrower: usize) -> bool {
        if let Some(&found) = self.steps.get(&wider) {
            return found == narrower;
        }
        let is_embedded = match (&self.wider.steps[wider], &self.narrower.steps[narrower]) {
            (Step::Each(a), Step::Each(b)) => self.is_same(a, b, false),
            (Step::Lookup { key: a, .. }, Step::Lookup { key: b, .. }) => {
                self.selects_within(wider, narrower, |_, _| true) && self.are_same(a, b)
            }
            _ => false,
        };
        self.steps.extend(is_embedded.then_some((wider, narrower)));
        is_embedded
    }

    /// Whether each row of the narrower step's lookup is in the wider one's too, by selections that pass the `test`.
    fn selects_within(
        &self,
        wider: usize,
        narrower: usize,
        test: impl Fn(&Selection, &Selection) -> bool,
    ) -> bool {
        let (Step::Lookup { definition: a, .. }, Step::Lookup { definition: b, .. }) =
            (&self.wider.steps[wider], &self.narrower.steps[narrower])
        else {
            return true;
        };
        self.plan.definitions[*b].selections.iter().all(|own| {
            self.plan.definitions[*a].selections.iter().any(|it| {
                (it.table.name(), &it.expansions, &it.keys) == (own.table.name(), &own.expansions, &own.keys)
                    && it.filters.iter().all(|filter| own.filters.contains(filter))
                    && own.hops.is_empty()
                    && test(it, own)
            })
        })
    }
}

fn uncast<Leaf>(value: &Expr<Leaf>) -> &Expr<Leaf> {
    match value {
        Expr::Call(Function::CastText, operand) => uncast(&operand[0]),
        _ => value,
    }
}
