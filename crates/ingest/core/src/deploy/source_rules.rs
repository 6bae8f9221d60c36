//! Each source's part of the rules, and the other sources that it waits for.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_model::{Catalog, Layout};
use bucketsync_rules::Plan;

use crate::Refusal;
use crate::api::sources::{SourceId, Sources};
use crate::rows::rules::Rules;
use crate::state::State;

type Dependencies = Sources<BTreeSet<SourceId>>;

pub struct SourceRules {
    pub rules: Sources<Arc<Rules>>,
    /// Under the active config or the pending one.
    pub dependencies: Dependencies,
}

impl SourceRules {
    /// `whole` has been compiled from the state's configs, or else is empty.
    pub fn compile(state: &State, whole: &Arc<Rules>) -> Self {
        let layout = state.layout_in_use();
        let part = |id: SourceId| match layout.is_single() {
            true => whole.clone(),
            false => Rules::compile_for(&state.configs, &layout, id.nth()).unwrap_or_default().into(),
        };
        Self { rules: state.sources.map_ids(part), dependencies: dependencies(state, &layout, whole.plans()) }
    }

    /// Refuses a plan that the sources could not change over to from the active one.
    pub fn admit(state: &State, whole: &Rules, plan: &Plan) -> Result<(), Refusal> {
        if let Some(why) = state.why_unfit(plan) {
            return Err(Refusal::Invalid(format!(
                "this config was deployed for other sources than the cluster has now: {why}. Fix: check its text with \
                 `deploy --dry-run`, and deploy that"
            )));
        }
        let (layout, Some(active)) = (state.layout_in_use(), whole.active_plan()) else { return Ok(()) };
        if layout.is_single() {
            return Ok(());
        }
        if active.tenancy().zip(plan.tenancy()).is_some_and(|(was, is)| was != is) {
            return Err(Refusal::Invalid(
                "this config has another `column` or `homes` under `tenants` than the active config. Fix: first deploy it \
                 without `tenants`, while no tenant is on two shards"
                    .into(),
            ));
        }
        if has_circle(dependencies(state, &layout, [active, plan].into_iter())) {
            return Err(Refusal::Invalid(
                "this config's grants between the sources go the other way than the active config's, so the sources would \
                 wait for each other. Fix: first deploy a config that has neither, or that has them `unordered`"
                    .into(),
            ));
        }
        Ok(())
    }
}

/// A source that has awaited a deploy is like any other once the active config was made for it. So a rollback reads it too, or is refused.
pub(super) fn take_in_awaited_sources(state: &mut State) {
    let State { sources, configs, .. } = state;
    for source in sources.iter_mut().filter(|it| it.awaits_deploy) {
        let has_it = |catalog: &Catalog| catalog.layout.position(&source.name).is_some();
        if configs.active.is_some() && configs.active.iter().chain(&configs.pending).all(has_it) {
            // The buckets of the others lack its rows.
            configs.keep_standbys(configs.standbys().take_while(|it| has_it(&it.catalog)).count());
            source.awaits_deploy = false;
        }
    }
}

fn dependencies<'p>(state: &State, layout: &Layout, plans: impl Iterator<Item = &'p Plan>) -> Dependencies {
    let (mut all, ids) = (state.sources.map(|_| BTreeSet::new()), Vec::from_iter(state.sources.ids()));
    for plan in plans.filter(|_| !layout.is_single()) {
        for (own, others) in all.iter_mut().zip(plan.dependencies(layout)) {
            own.extend(others.into_iter().map(|nth| ids[nth]));
        }
    }
    all
}

/// Takes away the sources that wait for none, until no more go.
fn has_circle(dependencies: Dependencies) -> bool {
    let mut waiting = BTreeSet::from_iter(dependencies.ids());
    while let Some(free) = waiting.iter().copied().find(|&id| dependencies[id].is_disjoint(&waiting)) {
        waiting.remove(&free);
    }
    !waiting.is_empty()
}
