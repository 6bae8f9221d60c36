//! Builds definitions again under new names, while tablets go on reading the old ones.
//!
//! That is how buckets lose rows that the row index does not know. A rebuild is no part of a deploy, which may wait for a
//! migration for any length of time. Either can finish first.

use std::collections::BTreeSet;

use bucketsync_model::Catalog;
use bucketsync_row_index::TableId;
use itertools::Itertools;
use rand::rngs::StdRng;

use crate::config::deployed::definition_name;
use crate::index::record::DefinitionId;
use crate::rows::rules::Rules;
use crate::state::State;
use crate::table::{CopyReason, SyncedTable};
use crate::writer::Writer;

pub const DAMAGED: &str = "verify found that the buckets differ";

/// Gives up the buckets with these prefixes. Those that are served go once their replacements are complete.
pub fn replace(
    writer: &mut Writer,
    rules: &Rules,
    rng: &mut StdRng,
    prefixes: &BTreeSet<String>,
    reason: &str,
) {
    let configs = &writer.state().configs;
    let is_damaged = |id: &DefinitionId| prefixes.contains(&configs.definitions[id]);
    let active = configs.active_definitions();
    let to_rebuild = active.keys().filter(|&id| is_damaged(configs.rebuilds.get(id).unwrap_or(id)));
    let to_rebuild = configs.with_dependents(configs.active.as_ref(), to_rebuild.copied().collect());
    let unserved = configs.definitions.keys().filter(|id| is_damaged(id) && !active.contains_key(id));
    let has_standby = unserved.clone().any(|&id| configs.is_on_standby(id));
    let pending = unserved.copied().filter(|&id| configs.is_in_newest(id)).collect();

    to_rebuild.iter().for_each(|&id| writer.state_mut().configs.start_rebuild(id, rng));
    require_tables(writer, rules, &to_rebuild, reason);
    in_pending_config(writer, rules, rng, &pending, reason);
    let configs = &mut writer.state_mut().configs;
    if has_standby {
        configs.keep_standbys(0);
    }
    configs.retire_unused();
}

/// Gives these definitions of the pending config new buckets.
pub fn in_pending_config(
    writer: &mut Writer,
    rules: &Rules,
    rng: &mut StdRng,
    definitions: &BTreeSet<DefinitionId>,
    reason: &str,
) {
    let configs = &writer.state().configs;
    let definitions = &configs.with_dependents(configs.pending.as_ref(), definitions.clone());
    writer.state_mut().configs.rename(definitions, rng);
    require_tables(writer, rules, definitions, reason);
}

fn require_tables(writer: &mut Writer, rules: &Rules, definitions: &BTreeSet<DefinitionId>, reason: &str) {
    let is_read =
        |table: &SyncedTable| rules.readers(table.names()).any(|reader| definitions.contains(&reader.id));
    writer.state_mut().require_copies(CopyReason::Extend, reason, is_read);
}

/// Switches to the buckets that are complete. Returns the catalog to activate, if any are.
pub fn finish(writer: &mut Writer, rules: &Rules, rng: &mut StdRng) -> Option<Catalog> {
    let state = writer.state();
    // A hold keeps the rows of a table that is out of reach, and the new buckets lack those.
    let is_complete = |&(&old, &new): &(&DefinitionId, &DefinitionId)| {
        !state.awaits_operator(old)
            && !writer.all_tables_in_need().any(|(_, table)| delays(rules, table, new))
    };
    let (configs, is_link) = (&state.configs, |id: &DefinitionId| rules.joins().role(*id).is_some());
    let complete = configs.rebuilds.iter().filter(is_complete).map(|(&old, _)| old).collect_vec();
    // A link and its readers switch together.
    if complete.is_empty()
        || writer.has_unserved_groups()
        || complete.len() < configs.rebuilds.len() && configs.rebuilds.keys().any(is_link)
    {
        return None;
    }
    // The rows of other configs follow the old link.
    if complete.iter().any(is_link) {
        let complete = BTreeSet::from_iter(complete.iter().copied());
        let readers = &configs.with_dependents(configs.pending.as_ref(), complete.clone()) - &complete;
        in_pending_config(writer, rules, rng, &readers, DAMAGED);
        writer.state_mut().configs.keep_standbys(0);
    }
    writer.state_mut().sources.iter_mut().for_each(|it| drop(super::repair_crowded_tables(it)));
    let now_ms = writer.now.unix_ms();
    let catalog = writer.state_mut().configs.finish_rebuilds(&complete, now_ms);
    Some(catalog.expect("only active definitions are rebuilt"))
}

/// A partition that has left no longer has the names under which it was read.
fn delays(rules: &Rules, table: &SyncedTable, definition: DefinitionId) -> bool {
    table.description.is_none() || rules.readers(table.names()).any(|reader| reader.id == definition)
}

/// Says which definition is not built again because a copy fails, and why that does. One that gets on shows only as a copy.
pub fn find_failure<'c>(
    state: &State,
    rules: &Rules,
    failures: &[(TableId, &'c str)],
) -> Option<(String, &'c str)> {
    state.configs.rebuilds.iter().find_map(|(old, &new)| {
        let is_cause = |id| state.table(id).is_some_and(|table| delays(rules, table, new));
        let (_, failure) = failures.iter().copied().find(|&(id, _)| is_cause(id))?;
        let name = definition_name(&state.configs.definitions[old]);
        Some((format!("the buckets of `{name}` have yet to be built again"), failure))
    })
}
