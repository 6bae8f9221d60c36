//! Counts what a deploy would change, from each source row's outputs under the old config and the new.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::Fingerprint;
use bucketsync_rules::{DefinitionKind, Output, Plan, Schema};
use foldhash::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::PreviewRequest;
use super::copies::Copies;
use super::gains::{GainTally, Gains};
use super::readers::{Readers, Side, Tablets, count};
use super::regrouping::Regrouping;
use super::savings::Savings;

const TOO_MANY_COPIES: &str = "too many rows change readers to be matched between the sources, so a row that two shards have may be \
    counted as gained or lost although tablets keep it";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    /// Whether some tablet would lose a row or a column, or may.
    pub takes_rows_away: bool,
    /// Whether some user would be sent a row or a column that they are not sent today, or may be.
    pub gives_access: bool,
    pub gains: Gains,
    /// Each as `table.column`. Some users may no longer get it, or may get another value.
    pub lost_columns: Vec<String>,
    pub definitions: Vec<DefinitionPreview>,
    pub fleet: FleetPreview,
    pub warnings: Vec<String>,
}

/// The definitions of one name. A row counts once for each bucket that holds it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefinitionPreview {
    pub name: String,
    pub is_lookup: bool,
    pub change: DefinitionChange,
    /// Whether a way in which users were given its buckets is gone, or has changed.
    pub readers_change: bool,
    /// Whether there is a way in which users are given its buckets that there was not.
    pub has_new_readers: bool,
    pub rows_added: u64,
    pub rows_removed: u64,
    /// One copy of the rows that its buckets do not have yet, uncompressed.
    pub bucket_bytes: u64,
    /// What the known tablets would download of it between them, uncompressed.
    pub fleet_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DefinitionChange {
    #[default]
    Kept,
    Added,
    Changed,
    Removed,
}

/// Exact if every known tablet was sampled, and otherwise scaled up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetPreview {
    pub tablets: u64,
    pub sampled: u64,
    pub tablets_losing_rows: u64,
    pub tablets_over_a_limit: u64,
    pub rows_gained: u64,
    pub rows_lost: u64,
    pub bytes: u64,
}

pub struct Tally {
    definitions: Vec<DefinitionPreview>,
    /// For each fingerprint, an index into `definitions`, and whether both sides have it.
    entries: HashMap<Fingerprint, (usize, bool)>,
    readers: [Readers; 2],
    /// The current row's places in changed definitions: how many more the new side has than the old.
    places: BTreeMap<(usize, u64), i64>,
    /// The table of each of the current row's objects, and who has it on each side.
    holders: BTreeMap<u64, (String, [Tablets; 2])>,
    /// With several sources.
    pub copies: Option<Copies>,
    gains: GainTally,
    savings: Savings,
    pub regrouping: Regrouping,
    losers: Tablets,
    rows_gained: u64,
    rows_lost: u64,
    /// What the queries alone show that each side may give, and the other does not.
    surplus: [Surplus; 2],
}

#[derive(Default)]
struct Surplus {
    is_possible: bool,
    columns: BTreeSet<String>,
}

impl Tally {
    pub fn new(
        old: Option<&Plan>,
        new: &Plan,
        unlike: &BTreeSet<Fingerprint>,
        readers: [Readers; 2],
        schema: Schema,
    ) -> Self {
        let mut kept = BTreeSet::new();
        if let Some(old) = old {
            let alike = new.definitions().iter().filter(|it| !unlike.contains(&it.fingerprint));
            kept = &BTreeSet::from_iter(alike.map(|it| it.fingerprint))
                & &old.definitions().iter().map(|it| it.fingerprint).collect();
        }
        let (mut definitions, mut entries, mut by_name) = (Vec::new(), HashMap::default(), BTreeMap::new());
        // For each entry and side: whether it is there, and the ways in which it is granted.
        let mut grants: Vec<[Option<BTreeSet<String>>; 2]> = Vec::new();
        for (side, plan) in [(Side::New, new)].into_iter().chain(old.map(|old| (Side::Old, old))) {
            for (definition, granted) in plan.definitions().iter().zip(plan.grant_descriptions()) {
                let is_lookup = definition.kind == DefinitionKind::Lookup;
                let &mut (entry, is_kept) = entries.entry(definition.fingerprint).or_insert_with(|| {
                    let entry = *by_name.entry((&definition.name, is_lookup)).or_insert_with(|| {
                        let name = definition.name.clone();
                        definitions.push(DefinitionPreview { name, is_lookup, ..Default::default() });
                        grants.push(Default::default());
                        definitions.len() - 1
                    });
                    (entry, kept.contains(&definition.fingerprint))
                });
                grants[entry][side as usize].get_or_insert_default().extend(granted);
                if !is_kept {
                    definitions[entry].change = DefinitionChange::Changed;
                }
            }
        }
        for (definition, grants) in definitions.iter_mut().zip(grants) {
            match grants {
                [Some(old), Some(new)] => {
                    (definition.readers_change, definition.has_new_readers) =
                        (!old.is_subset(&new), !new.is_subset(&old));
                }
                [None, _] => definition.change = DefinitionChange::Added,
                [_, None] => definition.change = DefinitionChange::Removed,
            }
        }
        // Today's rows and the sampled tablets cannot show that nobody will ever gain.
        let mut surplus = <[Surplus; 2]>::default();
        for (side, plan, other) in
            old.into_iter().flat_map(|old| [(Side::Old, old, new), (Side::New, new, old)])
        {
            for excess in plan.excess_over(other, schema) {
                let (entry, is_kept) = entries[&plan.definitions()[excess.definition].fingerprint];
                let (definition, surplus) = (&mut definitions[entry], &mut surplus[side as usize]);
                match side {
                    Side::Old => definition.readers_change |= is_kept && excess.readers,
                    Side::New => definition.has_new_readers |= is_kept && excess.readers,
                }
                // The rows that a changed condition takes away are counted.
                surplus.is_possible |= side == Side::New || excess.readers || excess.values;
                surplus.columns.extend(excess.columns);
            }
        }
        surplus[Side::New as usize].is_possible |= !unlike.is_empty();
        let (places, holders, gains) = Default::default();
        Self {
            definitions,
            entries,
            readers,
            places,
            holders,
            copies: None,
            gains,
            savings: old.map(|old| Savings::new(old, new, &kept)).unwrap_or_default(),
            regrouping: Regrouping::default(),
            losers: 0,
            rows_gained: 0,
            rows_lost: 0,
            surplus,
        }
    }

    /// Whether its rows have to be counted: only one side has it, or other tablets would read it.
    pub fn differs(&self, definition: Fingerprint) -> bool {
        !self.entries[&definition].1
            || self.regrouping.concerns(definition)
            || self.readers[0].get(&definition) != self.readers[1].get(&definition)
    }

    pub fn add_output(&mut self, side: Side, definition: Fingerprint, output: Output) {
        self.savings.add_output(side, definition, output, &self.readers);
        let (entry, is_kept) = self.entries[&definition];
        let preview = &mut self.definitions[entry];
        let object = match preview.is_lookup {
            true => xxh3_64(output.data.as_bytes()),
            false => object_of(output),
        };
        if !is_kept {
            let place = (entry, xxh3_64_with_seed(output.parameters.as_bytes(), object));
            *self.places.entry(place).or_default() += if side == Side::New { 1 } else { -1 };
        }
        let readers = self.readers.each_ref().map(|it| readers_of(it, definition, output));
        if readers[side as usize] != 0 {
            let (_, holders) =
                self.holders.entry(object).or_insert_with(|| (output.object_type.into(), [0; 2]));
            holders[side as usize] |= readers[side as usize];
        }
        if side == Side::New {
            let bytes = (output.object_type.len() + output.object_id.len() + output.data.len()) as u64;
            preview.bucket_bytes += if is_kept { 0 } else { bytes };
            preview.fleet_bytes += bytes * count(if is_kept { readers[1] & !readers[0] } else { readers[1] });
            self.regrouping.add_row(definition, bytes, count(readers[1]));
        }
    }

    /// For a second pass, over the tables that several sources have.
    pub fn add_copy(&mut self, side: Side, definition: Fingerprint, output: Output) {
        let tablets = readers_of(&self.readers[side as usize], definition, output);
        self.copies.iter_mut().for_each(|it| it.add_holders(object_of(output), side, tablets));
    }

    pub fn end_table(&mut self) {
        self.savings.end_table();
    }

    pub fn end_row(&mut self) {
        self.savings.end_row();
        while let Some(((entry, _), more)) = self.places.pop_first() {
            self.definitions[entry].rows_added += u64::from(more > 0);
            self.definitions[entry].rows_removed += u64::from(more < 0);
        }
        while let Some((object, (table, holders @ [old, new]))) = self.holders.pop_first() {
            if old != new && !self.copies.as_mut().is_some_and(|it| it.keep(object, &table, holders)) {
                self.count_row(&table, holders);
            }
        }
    }

    fn count_row(&mut self, table: &str, [old, new]: [Tablets; 2]) {
        if new & !old != 0 {
            self.gains.add_row(table, new & !old);
        }
        self.losers |= old & !new;
        self.rows_lost += count(old & !new);
        self.rows_gained += count(new & !old);
    }

    pub fn finish(
        mut self,
        request: &PreviewRequest,
        refused: Tablets,
        new_columns: Vec<String>,
        mut warnings: Vec<String>,
    ) -> Preview {
        if let Some(copies) = self.copies.take() {
            copies.rows().for_each(|(table, holders)| self.count_row(table, holders));
            warnings.extend(copies.has_overflowed.then(|| TOO_MANY_COPIES.into()));
        }
        for (definition, [bucket_bytes, fleet_bytes]) in self.savings.finish() {
            let preview = &mut self.definitions[self.entries[&definition].0];
            preview.bucket_bytes -= bucket_bytes;
            preview.fleet_bytes -= fleet_bytes;
        }
        let regrouped =
            self.regrouping.finish().map(|(definition, bytes)| (self.entries[&definition].0, bytes));
        for (entry, bytes) in regrouped.into_group_map() {
            let (preview, sum) =
                (&mut self.definitions[entry], |nth: usize| bytes.iter().map(|it| it[nth]).sum());
            preview.bucket_bytes = preview.bucket_bytes.max(sum(0));
            preview.fleet_bytes = preview.fleet_bytes.max(sum(1));
            if preview.change == DefinitionChange::Kept {
                preview.change = DefinitionChange::Changed;
            }
        }
        let (tablets, sampled) = (request.tablets, request.sample.len() as u64);
        let scale = |sum: u64| (u128::from(sum) * u128::from(tablets) / u128::from(sampled.max(1))) as u64;
        let scaled = |it: DefinitionPreview| DefinitionPreview { fleet_bytes: scale(it.fleet_bytes), ..it };
        let definitions = self.definitions.into_iter().map(scaled).collect_vec();
        let fleet = FleetPreview {
            tablets,
            sampled,
            tablets_losing_rows: scale(count(self.losers)),
            tablets_over_a_limit: scale(count(refused)),
            rows_gained: scale(self.rows_gained),
            rows_lost: scale(self.rows_lost),
            bytes: definitions.iter().map(|it| it.fleet_bytes).sum(),
        };
        let [lost, gained] = self.surplus;
        let takes_rows_away = lost.is_possible
            || count(self.losers | refused) > 0
            || definitions.iter().any(|it| it.rows_removed > 0 || it.readers_change);
        let wider_columns = gained.columns.into_iter().filter(|it| !new_columns.contains(it)).collect();
        let gains = self.gains.finish(&request.sample, new_columns, wider_columns, scale);
        let is_wider = |it: &DefinitionPreview| {
            it.rows_added > 0 || it.has_new_readers || it.change == DefinitionChange::Added
        };
        let gives_access = gained.is_possible
            || !gains.tables.is_empty()
            || !gains.columns.is_empty()
            || definitions.iter().any(is_wider);
        let lost_columns = lost.columns.into_iter().collect();
        Preview { takes_rows_away, gives_access, gains, lost_columns, definitions, fleet, warnings }
    }
}

fn object_of(output: Output) -> u64 {
    xxh3_64_with_seed(output.object_id.as_bytes(), xxh3_64(output.object_type.as_bytes()))
}

fn readers_of(readers: &Readers, definition: Fingerprint, output: Output) -> Tablets {
    readers.get(&definition).and_then(|buckets| buckets.get(output.parameters)).copied().unwrap_or(0)
}
