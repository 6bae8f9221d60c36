//! The joins of every config, in terms of definition ids.

use bucketsync_rules::{GroupPlan, Hop, Plan, Role};
use foldhash::HashMap;

use crate::index::record::DefinitionId;

#[derive(Default)]
pub struct Joins(HashMap<DefinitionId, (Option<Role<DefinitionId>>, Vec<Query>)>);

/// A [`QueryPlan`](bucketsync_rules::QueryPlan).
pub struct Query {
    pub id: u64,
    pub order: usize,
    /// Each after its link.
    pub hops: Vec<(DefinitionId, Hop)>,
    pub group: Option<GroupPlan>,
}

impl Joins {
    /// `ids` has one for each of the plan's definitions that has buckets. One that is known already stays as it is.
    pub fn add(&mut self, plan: &Plan, ids: &[Option<DefinitionId>]) {
        let link = |index: usize| ids[index].expect("a lookup's buckets are never taken over");
        for (definition, id) in plan.definitions().iter().zip(ids).filter_map(|(it, id)| Some((it, (*id)?))) {
            let queries = definition.query_plans().map(|it| Query {
                id: it.id,
                order: it.order,
                hops: it.hops.iter().map(|hop| (link(hop.link), hop.clone())).collect(),
                group: it.group,
            });
            self.0.entry(id).or_insert_with(|| (definition.role().map(|it| it.map(link)), queries.collect()));
        }
    }

    pub fn role(&self, definition: DefinitionId) -> Option<Role<DefinitionId>> {
        self.0.get(&definition)?.0
    }

    pub fn is_grouped(&self, definition: DefinitionId) -> bool {
        self.0.get(&definition).is_some_and(|(_, queries)| queries.iter().any(|it| it.group.is_some()))
    }

    /// The links that its rows go through.
    pub fn links_of(&self, definition: DefinitionId) -> impl Iterator<Item = DefinitionId> {
        let queries = self.0.get(&definition).into_iter().flat_map(|(_, queries)| queries);
        queries.flat_map(|it| &it.hops).map(|(link, _)| *link)
    }

    pub fn has(&self, definition: DefinitionId) -> bool {
        self.0.contains_key(&definition)
    }

    /// # Panics
    /// If the definition has been retired.
    pub fn query(&self, definition: DefinitionId, query: usize) -> &Query {
        &self.0[&definition].1[query]
    }

    pub fn find_query(&self, definition: DefinitionId, id: u64) -> Option<usize> {
        self.0.get(&definition)?.1.iter().position(|it| it.id == id)
    }
}
