//! Keeps a sync config's meaning from changing unseen, when the language has changed since it was deployed.
//!
//! A stored config is always compiled as it was when it was deployed. If it would now give other rows, the definitions
//! concerned are held until it is deployed again, since the earlier reading may be handing out too much.

use bucketsync_row_index::TableId;
use bucketsync_rules::{Definition, Plan, Revision, SourceTable, Upgrade};
use itertools::Itertools;

use crate::rows::rules::{Rules, reads};
use crate::schema::source_tables::source_tables;
use crate::state::State;
use crate::table::CopyReason;
use crate::writer::Writer;

/// Ends the reason of every hold that this module raises, which is also how it knows them again.
const FIX: &str = "Fix: check the sync config with `bucketsync validate`, and deploy it again";

pub fn tracked_tables(state: &State) -> Vec<SourceTable> {
    source_tables(state.tables().filter_map(|(_, table)| table.description.as_deref()))
}

/// Holds the active definitions whose meaning has changed, and releases any that a deploy has replaced. Returns whether
/// the active config has moved to the present revision of the language, and so has to be compiled again.
pub fn hold_changed_definitions(writer: &mut Writer, rules: &Rules) -> bool {
    let state = writer.state();
    let upgrade = state.configs.active.as_ref().and_then(Upgrade::of);
    if upgrade.is_none() && !state.suspended.values().any(|why| why.ends_with(FIX)) {
        return false;
    }
    let changes = upgrade
        .iter()
        .flat_map(|upgrade| upgrade.changes(&tracked_tables(writer.state())))
        .collect::<Vec<_>>();
    let state = writer.state_mut();
    state.suspended.retain(|_, why| !why.ends_with(FIX));
    for change in &changes {
        let Some(target) = rules.active_target(change.definition) else { continue };
        tracing::warn!(
            reason = change.reason,
            "a definition is held until the sync config is deployed again"
        );
        state
            .suspended
            .entry(target.id)
            .or_insert_with(|| format!("since the upgrade, {}. {FIX}", change.reason));
    }
    // Nodes go on compiling the catalog that they were sent, which gives the same buckets.
    if let (Some(upgrade), Some(active), []) = (upgrade, &mut state.configs.active, &changes[..])
        && upgrade.has_same_buckets()
    {
        active.language_revision = Revision::Editions as u32;
        return true;
    }
    false
}

/// The definitions of `plan` that may not take over buckets, although their fingerprints may be known.
pub fn definitions_with_other_columns(writer: &Writer, rules: &Rules, plan: &Plan) -> Vec<usize> {
    if rules.plans().all(|earlier| earlier.hides_private_columns() == plan.hides_private_columns()) {
        return Vec::new();
    }
    let tables = tracked_tables(writer.state());
    let is_affected = |index: &usize| plan.definitions()[*index].column_that_star_decides(&tables).is_some();
    (0..plan.definitions().len()).filter(is_affected).collect()
}

/// The same for those that only the pending config has, if that may have written their rows otherwise.
pub fn definitions_begun_otherwise(writer: &Writer, rules: &Rules, plan: &Plan) -> Vec<usize> {
    let Some(pending) = rules.pending_plan() else { return Vec::new() };
    let (tables, active) = (tracked_tables(writer.state()), &writer.state().configs.active);
    let begun = pending
        .definitions()
        .iter()
        .filter(|it| active.as_ref().is_none_or(|active| !active.prefixes.contains_key(&it.fingerprint)));
    let unlike = begun.filter(|it| plan.may_write_otherwise(pending, it, &tables));
    unlike
        .filter_map(|begun| plan.definitions().iter().position(|it| it.fingerprint == begun.fingerprint))
        .collect()
}

/// The definitions that the active config's `refitted` plan may write otherwise, and that are first filled beside those in service.
/// Their [takeover](super::takeover) then holds readers only for the tables in which a row does differ.
pub fn definitions_to_try(writer: &Writer, rules: &Rules, refitted: &Plan) -> Vec<usize> {
    // Its readers are held already, so nothing is gained.
    let is_urgent = writer.state().tables().any(|(_, it)| it.evolution.awaits_fit);
    let Some(active) = rules.active_plan().filter(|_| !is_urgent) else { return Vec::new() };
    let tables = tracked_tables(writer.state());
    let may_try = |it: &Definition| {
        !(it.is_joined() || it.role().is_some() || it.is_grouped() || it.is_by_tenant())
            && active.definitions().iter().any(|served| served.fingerprint == it.fingerprint)
            && refitted.may_write_otherwise(active, it, &tables)
    };
    refitted.definitions().iter().positions(may_try).collect()
}

/// Marks for repair the tables of each kept definition whose rows the pending config may write otherwise, and returns them.
/// Their readers are held meanwhile, and so go from the old config to the new at one checkpoint.
pub fn repair_kept_buckets(writer: &mut Writer, rules: &Rules) -> Vec<TableId> {
    let (configs, mut repaired) = (&writer.state().configs, Vec::new());
    if configs.active.as_ref().map(|it| &it.config) != configs.pending.as_ref().map(|it| &it.config) {
        for (id, table) in writer.state_mut().tables_mut().filter(|(_, it)| it.evolution.has_synced_keys) {
            table.evolution.has_synced_keys = false;
            table.require(CopyReason::Check, "the end of 9999 no longer stands for `infinity`");
            repaired.push(id);
        }
    }
    let [active, pending] = rules.plans().collect::<Vec<_>>()[..] else { return repaired };
    repaired.extend(repair_rewritten(writer, rules.kept_definitions(), [active, pending]));
    repaired
}

/// Marks for repair the tables of those `definitions` that the next plan may write otherwise than the earlier one, and returns them.
pub fn repair_rewritten<'d>(
    writer: &mut Writer,
    definitions: impl Iterator<Item = &'d Definition>,
    [earlier, next]: [&Plan; 2],
) -> Vec<TableId> {
    let (tables, mut repaired) = (tracked_tables(writer.state()), Vec::new());
    for definition in definitions.filter(|it| next.may_write_otherwise(earlier, it, &tables)) {
        for (id, table) in writer.state_mut().tables_mut().filter(|(_, it)| reads(definition, it.names())) {
            table.require(CopyReason::Repair, "the new sync config may write its rows otherwise");
            repaired.push(id);
        }
    }
    repaired
}
