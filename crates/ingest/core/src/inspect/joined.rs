//! Follows a source row's joins through the row index, for `explain`.

use std::collections::BTreeSet;

use bucketsync_model::Catalog;
use bucketsync_row_index::Key;
use bucketsync_rules::{Hop, Plan, Role};
use serde::{Deserialize, Serialize};

use super::Inspector;
use crate::api::sources::SourceId;
use crate::index::record::DefinitionId;
use crate::placement::Link;
use crate::rows::room::{Room, TOO_LARGE};
use crate::state::State;
use crate::{IndexError, Refusal, RowIndex};

/// An output that has yet to be placed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unplaced {
    /// An index into the active plan.
    pub definition: usize,
    pub query: usize,
    pub parameters: String,
}

impl Unplaced {
    pub fn hops<'p>(&self, plan: &'p Plan) -> &'p [Hop] {
        let query = plan.definitions().get(self.definition).and_then(|it| it.query_plans().nth(self.query));
        query.map_or(&[], |it| it.hops)
    }
}

impl Inspector {
    /// The parameters of the output's buckets, or why it has none.
    pub(super) async fn follow_joins(
        &self,
        (state, source, plan, catalog): (&State, SourceId, &Plan, &Catalog),
        output: Unplaced,
    ) -> Result<Result<BTreeSet<String>, String>, Refusal> {
        let (definitions, active) = (plan.definitions(), state.configs.active_definitions());
        let hops = output.hops(plan);
        let mut reached = BTreeSet::from([output.parameters]);
        for hop in hops {
            let prefix = &catalog.prefixes[&definitions[hop.link].fingerprint];
            let (&id, _) = active.iter().find(|(_, it)| *it == prefix).expect("a link is a definition");
            let (link, step, from) = ((state.link_seed(source), id), hop.clone(), reached.clone());
            let next = match self.read(move |index| follow_hop(index, link, &step, &from)).await? {
                Ok(next) => next,
                Err(why) => return Ok(Err(why.into())),
            };
            if next.is_empty()
                && !reached.is_empty()
                && matches!(definitions[hop.link].role(), Some(Role::Parent | Role::Denial))
            {
                if hops.last().is_some_and(Hop::ends_listing) {
                    return Ok(Ok(next));
                }
                return Ok(Err(plan.describe_dead_end(hop, &reached.iter().map(|it| hop.key(it)).collect())));
            }
            reached = next;
        }
        if let Some(hop) = hops.last().filter(|it| it.ends_listing()) {
            reached = reached.iter().filter_map(|it| Some(hop.list(it, "[]")?.0)).collect();
        }
        Ok(Ok(reached))
    }
}

/// It reads one link at a time, and stops at the limits at which ingest leaves the row out.
fn follow_hop(
    index: &RowIndex,
    (seed, definition): (u64, DefinitionId),
    hop: &Hop,
    from: &BTreeSet<String>,
) -> Result<Result<BTreeSet<String>, &'static str>, IndexError> {
    let (mut next, mut room) = (BTreeSet::new(), Room::default());
    let read = |key: &str| Ok::<_, IndexError>(Link::decode(&index.get(Key::link(seed, definition, key))?)?);
    for parameters in from {
        if hop.is_anti_join() {
            next.extend(hop.classify(parameters, |key| read(key).map(|it| it.distinct_results()))?);
            continue;
        }
        let link = read(&hop.key(parameters))?;
        for found in link.results.iter().flat_map(|(result, _)| hop.apply(parameters, result)) {
            if !next.contains(&found) && !room.take([&found], "") {
                return Ok(Err(TOO_LARGE));
            }
            next.insert(found);
        }
    }
    Ok(Ok(next))
}
