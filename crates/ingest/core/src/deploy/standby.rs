//! How long a replaced config stays on [standby](crate::config::deployed::Standby).
//!
//! Its definitions are kept up as a pending config's are. Nobody reads them, so at the first trouble they are given up,
//! and never delay a repair or show as a problem. A rollback then builds new buckets, as any deploy does, even if it
//! was already pending: offline tablets still hold the old ones, and must not be served them emptied.

use std::collections::BTreeSet;
use std::time::Duration;

use bucketsync_row_index::TableId;
use bucketsync_rules::{Definition, Plan, Revision};
use rand::rngs::StdRng;

use super::{rebuild, upgrade};
use crate::rows::rules::{Rules, reads};
use crate::schema::SourceSchema;
use crate::schema::names::unresolved;
use crate::state::SourceState;
use crate::writer::Writer;

/// The time until which the active config stays on standby if it is replaced now, or `None` if it would not.
pub fn deadline(writer: &Writer, standby_time: Duration) -> Option<u64> {
    let state = writer.state();
    let (active, pending) = (state.configs.active.as_ref()?, state.configs.pending.as_ref()?);
    let is_worth_it = active.config != pending.config
        && active.language_revision != Revision::Original as u32
        && !state.configs.active_definitions().into_keys().any(|id| state.awaits_operator(id))
        && !standby_time.is_zero();
    is_worth_it.then(|| writer.now.unix_ms() + standby_time.as_millis() as u64)
}

/// Gives up the standbys unless `plan` writes rows as they do, wherever it has one of their definitions. Returns the
/// indexes of its definitions that therefore need new buckets.
pub fn make_way_for(writer: &mut Writer, rules: &Rules, plan: &Plan) -> Vec<usize> {
    let tables = upgrade::tracked_tables(writer.state());
    let index_in_plan =
        |of: &Definition| plan.definitions().iter().position(|it| it.fingerprint == of.fingerprint);
    let differs = |earlier: &Plan| {
        let mut shared = earlier.definitions().iter().filter(|it| index_in_plan(it).is_some());
        shared.any(|definition| plan.may_write_otherwise(earlier, definition, &tables))
    };
    if !rules.standby_plans().any(differs) {
        return Vec::new();
    }
    writer.state_mut().configs.keep_standbys(0);
    rules.standby_definitions().filter_map(|(of, index, _)| index_in_plan(&of.definitions()[index])).collect()
}

/// Whether the source, as last described, lacks a table or column that a standby reads and the active config does not.
pub fn has_lost_a_name(source: &SourceState, rules: &Rules, schema: &SourceSchema) -> bool {
    let lapsed = rules.standby_plans().next().map(|_| source.tables.lapsed_definitions(rules));
    let has_lapsed = |id| lapsed.as_ref().is_some_and(|lapsed| lapsed.contains(id));
    rules.standby_definitions().any(|(.., target)| has_lapsed(&target.id))
        || rules.standby_plans().any(|plan| {
            unresolved(plan, schema).iter().any(|name| {
                let mut definitions = rules.standby_definitions();
                definitions.any(|(of, index, _)| std::ptr::eq(of, plan) && index == name.definition)
            })
        })
}

/// Gives up the standbys that have expired, or all if one is in trouble. Returns whether the configs have changed.
pub fn tend(
    writer: &mut Writer,
    rules: &Rules,
    rng: &mut StdRng,
    failures: &[(TableId, &str)],
    has_lost_a_name: bool,
) -> bool {
    let state = writer.state();
    let is_troubled = rules.standby_definitions().any(|(plan, index, target)| {
        let mut failing = failures.iter().filter_map(|(id, _)| state.table(*id));
        has_lost_a_name
            || state.sources.iter().any(|it| it.left_out.concerns(target.id))
            || state.suspended.contains_key(&target.id)
            || failing.any(|table| reads(&plan.definitions()[index], table.names()))
    });
    let unexpired = state.configs.standbys().take_while(|it| it.until_unix_ms > writer.now.unix_ms()).count();
    // A change of rules would make every copy start again.
    let is_due = unexpired < state.configs.standbys().count() && writer.all_tables_in_need().next().is_none();
    if !is_troubled && !is_due {
        return false;
    }
    let ids = rules.standby_definitions().map(|(.., target)| target.id);
    let wanted_back: BTreeSet<_> = ids.filter(|&id| state.configs.is_in_newest(id)).collect();
    if !wanted_back.is_empty() {
        if !is_troubled {
            return false;
        }
        rebuild::in_pending_config(
            writer,
            rules,
            rng,
            &wanted_back,
            "the standby that a rollback would have used was given up",
        );
    }
    tracing::info!(is_troubled, "the buckets of a replaced sync config are no longer kept up");
    writer.state_mut().configs.keep_standbys(if is_troubled { 0 } else { unexpired });
    true
}
