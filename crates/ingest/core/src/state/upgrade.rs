//! Converts the state of an earlier release as it is loaded. The next entry that changes the state stores the result.
//!
//! No step rewrites a bucket. Where rows may be wrong, their table is compared with the source, so tablets get only what differs.

use std::mem::{replace, take};

use bucketsync_rules::TablePattern;
use bucketsync_source_api::{ColumnType, Table};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::State;
use crate::config::deployed::{Configs, config_hash};
use crate::identity::Database;
use crate::rows::rules::Rules;
use crate::table::{CopyReason, SyncedTable};

/// The steps that a state has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Upgrades {
    /// Release 0.1 left large values behind in any table.
    tidies_values: bool,
    /// Release 0.2 [filed some rows wrongly](may_be_misfiled).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_filed_anew: bool,
    /// Release 0.3 took NaN and far times for infinities, and those for the end of 9999.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_exact_times: bool,
    /// Release 0.3 put no limit on `*` beside a mask.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_star_limits: bool,
    /// Release 0.5.0 kept buckets through changes of sources. It is set only in a cluster that has had several.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_well_fed: bool,
}

impl Upgrades {
    /// Of a log that has never been written to. Its first review finds no table to pin.
    pub const NEW: Self = Self {
        tidies_values: true,
        is_filed_anew: true,
        has_exact_times: true,
        has_star_limits: false,
        is_well_fed: false,
    };
}

impl State {
    /// `deployed` has the hashes of the configs in the history.
    pub(super) fn upgrade(&mut self, deployed: &[u64]) {
        upgrade_files(&mut self.configs, deployed);
        if !replace(&mut self.upgrades.tidies_values, true) {
            self.sources.first_mut().tables.mark_untidy();
        }
        let is_current = self.upgrades.is_filed_anew && self.upgrades.has_exact_times;
        // Configs that do not compile stop ingest, and the rest waits for a leader that can compile them.
        if !is_current && let Ok(rules) = Rules::compile(&self.configs) {
            self.upgrade_tables(&rules);
        }
    }

    /// Whether release 0.5.0 may have kept buckets through a change of sources.
    pub fn may_be_misfed(&self) -> bool {
        !self.upgrades.is_well_fed && self.has_had_several_sources()
    }

    pub fn note_well_fed(&mut self) {
        self.upgrades.is_well_fed = true;
    }

    /// The releases concerned had only one source.
    fn upgrade_tables(&mut self, rules: &Rules) {
        let tables = &mut self.sources.first_mut().tables;
        tables.with_parked_mut().for_each(|(_, table)| upgrade_table(table, rules));
        // Where release 0.2 led after 0.3, it forgot rebuilds and partial standbys, and left their prefixes behind.
        if self.configs.has_unused_definitions() {
            self.configs.retire_unused();
            self.suspended.retain(|&id, _| rules.target(id).is_some());
            tables.mark_untidy();
            tables.follow_rules(rules, rules);
        }
        let is_filed_anew = replace(&mut self.upgrades.is_filed_anew, true);
        let has_exact_times = replace(&mut self.upgrades.has_exact_times, true);
        for (_, table) in tables.iter_mut().filter(|_| !has_exact_times) {
            table.evolution.has_synced_keys = may_confuse_stand_ins(table, rules);
        }
        tables.require(CopyReason::Check, "an earlier release may have filed its rows otherwise", |table| {
            !is_filed_anew && may_be_misfiled(table, rules)
                || !has_exact_times && may_confuse_stand_ins(table, rules)
        });
    }

    /// A pin names the database, which release 0.1 did not store. So this step waits for the source. It must come before the
    /// tables are described again, since they may have been migrated meanwhile.
    pub fn upgrade_masks(&mut self, rules: &Rules, database: Database) {
        if !replace(&mut self.upgrades.has_star_limits, true) {
            let source = self.sources.first_mut();
            source.schema.masks.pin_served(&mut source.tables, rules, database);
        }
    }
}

/// Releases before 0.3 noted only the texts of nodes' files. So the latest of those made the last deploy if it is the newest config.
fn upgrade_files(configs: &mut Configs, deployed: &[u64]) {
    let (newest, files) = (configs.newest().map(|it| config_hash(&it.config)), &mut configs.files);
    if !replace(&mut files.keeps_file_deploy, true) {
        files.file_deploy = newest.filter(|hash| files.known().last() == Some(hash)).map(|hash| (hash, 0));
    }
    files.note_earlier(deployed);
}

fn upgrade_table(table: &mut SyncedTable, rules: &Rules) {
    // Release 0.1 noted no readers. A table that may be wrong can have rows in any bucket.
    if table.readers.is_empty() {
        table.readers = match table.urgency() {
            Some(_) => rules.targets().map(|it| it.id).collect(),
            None => rules.readers(table.names()).map(|it| it.id).collect(),
        };
    }
    // Release 0.2 let a large table's rows lack a new column, or keep a dropped one, until a copy in the background.
    let (withheld, fading) =
        (take(&mut table.evolution.withheld_columns), take(&mut table.evolution.fading_columns));
    if !withheld.is_empty() || !fading.is_empty() {
        table.require(rules.urgency_of_fault(table), "a column was added or dropped");
    }
}

/// Whether several queries give it in different forms, a definition reads it under several names, or a condition tests a
/// fraction or a time.
fn may_be_misfiled(table: &SyncedTable, rules: &Rules) -> bool {
    let names = Vec::from_iter(table.names());
    let is_named = |it: &&TablePattern| names.iter().any(|name| it.matches(&name.schema, &name.name));
    rules.overlaps().concern(&names)
        || names.len() > 1 && rules.definitions().any(|(it, _)| it.tables.iter().filter(is_named).count() > 1)
        || table.description.as_ref().is_some_and(|description| {
            let bindings = rules.bind(description, &table.evolution, |_| true);
            columns_with_stand_ins(description)
                .into_iter()
                .any(|nth| bindings.iter().any(|it| it.table.tests(nth)))
        })
}

/// Whether NaN or a far time may have been filed as another value, or not at all.
fn may_confuse_stand_ins(table: &SyncedTable, rules: &Rules) -> bool {
    table.description.as_ref().is_some_and(|description| {
        let columns = columns_with_stand_ins(description);
        rules.bind(description, &table.evolution, |_| true).iter().any(|it| it.table.tells_apart(&columns))
    })
}

fn columns_with_stand_ins(table: &Table) -> Vec<usize> {
    use ColumnType::{Array, Date, Float, LocalTimestamp, Numeric, Timestamp};
    let found = table.columns.iter().positions(|column| match &column.class {
        Array(element) => **element == Numeric,
        class => matches!(class, Float | Date | Timestamp | LocalTimestamp | Numeric),
    });
    found.collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use bucketsync_rules::Plan;
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use serde_json::{Value, from_value, json};

    use super::*;
    use crate::config::files::{ConfigFiles, Offer};

    /// A table `a` with these stored fields, where definition 1 reads it and 2 reads another.
    fn upgraded(fields: Value) -> SyncedTable {
        let config = "bucket_definitions: {a: {data: [SELECT * FROM a]}, b: {data: [SELECT * FROM b]}}";
        let mut state = State::default();
        state.configs.propose(
            config,
            (&Plan::compile(config).unwrap(), &Default::default()),
            &[],
            &mut StdRng::seed_from_u64(0),
        );
        state.configs.activate(&[], 0, None);
        let mut table = json!({"name": {"schema": "public", "name": "a"}, "keeps_every_value": false});
        table.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        state
            .sources
            .first_mut()
            .tables
            .restore(from_value(json!({"1": table})).unwrap(), Default::default());
        state.upgrade(&[]);
        let once = state.clone();
        state.upgrade(&[]);
        assert_eq!(state, once);
        state.sources.first().tables.values().next().unwrap().clone()
    }

    #[test]
    fn a_table_with_a_lagging_column_is_repaired() {
        assert_eq!(upgraded(json!({})).urgency(), None);
        for stored in [json!({"withheld_columns": {"size": [3]}}), json!({"fading_columns": ["nick"]})] {
            let table = upgraded(json!({"evolution": stored}));
            assert_eq!((table.urgency(), table.evolution), (Some(CopyReason::Repair), Default::default()));
        }
    }

    #[test]
    fn a_table_with_no_readers_on_record_holds_every_definition_if_it_may_be_wrong() {
        let readers = |fields| BTreeSet::from_iter(upgraded(fields).readers.ids());
        assert_eq!(readers(json!({"readers": null})), [1].into());
        let need = json!({"urgency": "Repair", "reason": "why"});
        assert!(readers(json!({"need": need})).is_superset(&[1, 2].into()));
        assert_eq!(readers(json!({"need": need, "readers": [1]})), [1].into());
    }

    #[test]
    fn a_file_may_go_back_from_one_that_an_earlier_release_deployed() {
        let texts =
            ["a", "b", "c"].map(|it| format!("bucket_definitions: {{a: {{data: [SELECT * FROM {it}]}}}}"));
        let [first, second, _] = texts.each_ref().map(|it| config_hash(it));
        let upgraded = |stored: Value, newest: &str| {
            let mut configs = Configs::default();
            configs.propose(
                newest,
                (&Plan::compile(newest).unwrap(), &Default::default()),
                &[],
                &mut StdRng::seed_from_u64(0),
            );
            configs.files = from_value(stored).unwrap();
            upgrade_files(&mut configs, &[]);
            configs.files
        };
        for previous_version in [Some(2), None] {
            let back = Offer { file: first, previous: Some(second), previous_version };
            let stored = json!({"files": [first, second]});
            assert!(upgraded(stored.clone(), &texts[1]).is_edit(back));
            assert!(!upgraded(stored, &texts[2]).is_edit(back), "a command came later");
            let mut files = ConfigFiles::default();
            files.note_deploy(first, Some(1));
            files.note_deploy(second, None);
            assert!(!upgraded(json!(files), &texts[1]).is_edit(back), "this release's command");
        }
    }
}
