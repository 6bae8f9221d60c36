//! Repairs, once, what release 0.5.0 left wrong in a cluster that has had several sources.
//!
//! | That release | Repair |
//! | --- | --- |
//! | Let configs share buckets that other sources feed | The standbys go, and the pending config gets its own |
//! | Kept the rows of a table that it had stopped reading | Their definitions are built again |
//! | Left out the rows of a shard that had waited for a deploy | The shard's tables are checked |
//! | Filed rows under no shard's id once one source was left | The tables are repaired |
//! | Let `*` give on a new shard what it leaves out on the others | Every shard leaves that out |

use std::collections::BTreeSet;

use bucketsync_model::Catalog;
use bucketsync_row_index::TableId;
use rand::rngs::StdRng;

use super::rebuild;
use crate::RowIndex;
use crate::index::record::{DefinitionId, RowRecord};
use crate::rows::rules::Rules;
use crate::state::State;
use crate::stop::Result;
use crate::table::CopyReason;
use crate::writer::Writer;

const REASON: &str = "release 0.5.0 may have missed a change of sources";

/// Returns whether the configs may have changed.
pub fn repair(writer: &mut Writer, index: &RowIndex, rules: &Rules, rng: &mut StdRng) -> Result<bool> {
    if !writer.state().may_be_misfed() {
        return Ok(false);
    }
    let (shared, stale) = (wrongly_shared(writer.state(), rules), with_stale_rows(writer.state(), index)?);
    let state = writer.state_mut();
    state.note_well_fed();
    let layout = state.configs.active.as_ref().map(|it| it.layout.clone()).unwrap_or_default();
    let has_lost_its_id = !state.sources.are_several() && !layout.is_single();
    let urgency = if has_lost_its_id { CopyReason::Repair } else { CopyReason::Check };
    for source in state.sources.iter_mut().filter(|it| it.awaits_deploy || has_lost_its_id) {
        source.tables.require(urgency, REASON, |_| true);
    }
    let all = Vec::from_iter(state.sources.iter().map(|it| it.schema.masks.clone()));
    state.sources.iter_mut().for_each(|source| source.schema.masks.withhold_like(&all));

    let has_other_standby = state.configs.standbys().any(|it| it.catalog.layout != layout);
    rebuild::in_pending_config(writer, rules, rng, &shared, REASON);
    rebuild::replace(writer, rules, rng, &stale, REASON);
    if has_other_standby {
        writer.state_mut().configs.keep_standbys(0);
    }
    Ok(true)
}

/// The pending config's definitions whose buckets another config fills from other sources.
fn wrongly_shared(state: &State, rules: &Rules) -> BTreeSet<DefinitionId> {
    let (configs, current) = (&state.configs, state.layout_in_use());
    let Some((plan, pending)) = rules.pending_plan().zip(configs.pending.as_ref()) else {
        return BTreeSet::new();
    };
    let mut prefixes = BTreeSet::new();
    for Catalog { layout, prefixes: theirs, .. } in
        configs.active.iter().chain(configs.standbys().map(|it| &it.catalog))
    {
        let refed = plan.definitions().iter().filter(|it| !plan.is_fed_as_under(it, layout, &current));
        let shared = refed.filter(|it| theirs.get(&it.fingerprint) == pending.prefixes.get(&it.fingerprint));
        prefixes.extend(shared.flat_map(|it| theirs.get(&it.fingerprint)));
    }
    configs.definitions.iter().filter(|(_, prefix)| prefixes.contains(prefix)).map(|(&id, _)| id).collect()
}

/// The prefixes of the buckets that have rows of a forgotten table. Only the first source can have lost a tag.
fn with_stale_rows(state: &State, index: &RowIndex) -> Result<BTreeSet<String>> {
    let (tables, mut stale) = (&state.sources.first().tables, BTreeSet::new());
    let known = BTreeSet::from_iter(tables.with_parked().map(|(id, _)| id));
    for table in (1..=tables.last_id().0).map(TableId).filter(|it| tables.owns(*it) && !known.contains(it)) {
        for entry in index.records(table) {
            let (_, bytes) = entry?;
            stale.extend(RowRecord::decode(&bytes)?.outputs.iter().map(|it| it.place.definition));
        }
    }
    Ok(stale.iter().flat_map(|id| state.configs.definitions.get(id)).cloned().collect())
}
