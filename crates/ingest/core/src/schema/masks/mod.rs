//! Beside a mask, `*` gives only the columns that it gave when the mask was first deployed.
//!
//! A migration can take masked values to any new name, in ways that no catalog shows. So nothing follows the masked column.
//! A [`Pin`] lists the others, and never gains a column. It outlasts its query, its tables and the nodes' disks,
//! and a source that meets the mask later takes it over by names.
//!
//! A name that one source has lost counts in none. So a table that has only names to go by is *unconfirmed* until the other sources
//! with that mask have been read past the moment at which it was described. Meanwhile its readers are held, and `*` gives only its keys.
//!
//! | File | Says |
//! | --- | --- |
//! | `pin` | Which columns of a table are the listed ones, after any DDL |
//! | `orphan` | Which columns a new mask may be meant for, if none has its name |
//! | `copies` | What `*` gives beside a mask on a table that may be a copy of a masked one |
//! | `outgoing` | What `*` gives in a query that the pending config replaces |
//! | `earlier` | What releases that followed masked columns have stored |

mod copies;
mod earlier;
mod orphan;
pub(super) mod outgoing;
mod pin;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use bucketsync_row_index::TableId;
use bucketsync_rules::{Definition, Mask, MaskId, MaskKind, StarLimit};
use bucketsync_source_api::{ObjectId, Table, TableName};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

pub use self::earlier::MaskedColumn;
pub use self::orphan::warnings;
pub use self::pin::Pin;
use crate::identity::{Database, DatabaseId};
use crate::rows::outputs::Target;
use crate::rows::rules::Rules;
use crate::schema::SourceSchema;
use crate::schema::tables::Tables;
use crate::table::{CopyReason, Evolution, IdRule, SyncedTable};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Masks {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pins: Vec<Pin>,
    #[serde(rename = "masked_columns", skip_serializing_if = "Vec::is_empty")]
    earlier: Vec<MaskedColumn>,
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    unconfirmed: BTreeSet<ObjectId>,
}

/// What a review knows of the other sources.
#[derive(Default)]
pub struct Peers {
    /// The masks whose pins [can lose names](Masks::losing_names) there.
    pub masks: Vec<MaskId>,
    /// Whether they have been read since the last table became unconfirmed.
    pub are_read: bool,
}

impl Masks {
    pub fn unconfirmed(&self) -> &BTreeSet<ObjectId> {
        &self.unconfirmed
    }

    /// The masks whose values a migration in this source could put under a listed name.
    pub fn losing_names(&self) -> impl Iterator<Item = &MaskId> {
        self.pins.iter().filter(|it| it.can_lose_names()).map(|it| &it.mask)
    }

    /// Whether an unconfirmed table waits for that source.
    pub fn awaits(&self, other: &Self) -> bool {
        let mut pins = self.pins.iter().filter(|it| other.losing_names().contains(&it.mask));
        pins.any(|it| it.has_seen_any(&self.unconfirmed))
    }

    /// Call it before the review. `changed` are the tables that have a new description. Returns those that become unconfirmed.
    pub(super) fn to_confirm(
        &self,
        (rules, schema, database): (&Rules, &SourceSchema, Database),
        changed: &BTreeSet<ObjectId>,
        peers: &Peers,
    ) -> BTreeSet<ObjectId> {
        let mut found = BTreeSet::new();
        for (_, mask) in masks_of(rules.definitions().map(|it| it.0)) {
            let id = mask.id();
            let Some(pin) = self.pins.iter().find(|it| it.mask == id && peers.masks.contains(&id)) else {
                continue;
            };
            let read = schema.tables().filter(|it| reads(mask, it)).collect_vec();
            let new =
                read.iter().filter(|it| changed.contains(&it.id) || !pin.has_seen(it.id, database.id()));
            let confirmed =
                read.iter().copied().filter(|it| !self.unconfirmed.contains(&it.id)).collect_vec();
            found.extend(new.filter(|it| pin.goes_by_names(it, &confirmed, database.id())).map(|it| it.id));
        }
        found
    }

    pub fn pins(&self) -> &[Pin] {
        &self.pins
    }

    /// The pins for the source's record. Nodes that lose their disks would trust an unconfirmed table's numbers, so it is left out.
    /// Numbers that are only places never stand in for names.
    pub fn pins_to_record(&self, tables: &Tables) -> Vec<Pin> {
        let mut pins = self.pins.clone();
        let mut described = tables.values().flat_map(|it| &it.description);
        if !self.unconfirmed.is_empty() && !described.any(|it| it.has_shifting_numbers) {
            pins.iter_mut().for_each(|it| it.forget_tables(&self.unconfirmed));
        }
        pins
    }

    /// Columns of this table have lost or gained these names, so any of them may now have masked values.
    pub fn note_renames(&mut self, table: &TableName, names: &[String]) {
        self.pins.iter_mut().for_each(|pin| pin.note_column_renames(table, names));
    }

    /// Adds what the source's record knows. Either may be the older, so a column has to be in both.
    pub fn merge(&mut self, pins: &[Pin], earlier: Vec<MaskedColumn>) {
        for pin in pins {
            match self.pins.iter_mut().find(|it| it.mask == pin.mask) {
                Some(ours) => ours.merge(pin),
                None => self.pins.push(pin.clone()),
            }
        }
        let unknown = earlier.into_iter().filter(|it| !self.earlier.contains(it)).collect_vec();
        self.earlier.extend(unknown);
    }

    /// Takes over the `chosen` pins that it lacks from the other sources.
    pub fn inherit<'a>(
        &mut self,
        others: impl Iterator<Item = &'a Self>,
        is_chosen: impl Fn(&MaskId) -> bool,
    ) {
        let is_new = |pin: &&Pin| is_chosen(&pin.mask) && self.pins.iter().all(|it| it.mask != pin.mask);
        let inherited = others.flat_map(|it| &it.pins).filter(is_new).map(Pin::by_names).collect_vec();
        self.merge(&inherited, Vec::new());
    }

    /// Has each pin forget the names that the same mask's pin has lost in any of the `sources`.
    pub fn forget_names_like<'a>(
        &mut self,
        sources: impl Iterator<Item = &'a Self>,
        has_shifting_numbers: bool,
    ) {
        for theirs in sources.flat_map(|it| &it.pins) {
            let ours = self.pins.iter_mut().filter(|it| it.mask == theirs.mask);
            ours.for_each(|it| it.forget_names_like(theirs, has_shifting_numbers));
        }
    }

    /// Leaves out the columns that any of the `sources` does beside the same mask.
    pub fn withhold_like(&mut self, sources: &[Self]) {
        for theirs in sources.iter().flat_map(|it| &it.pins) {
            self.pins.iter_mut().filter(|it| it.mask == theirs.mask).for_each(|it| it.withhold_like(theirs));
        }
    }

    /// Pins just what tables that have no limits are serving, so that no row changes.
    pub fn pin_served(&mut self, tables: &mut Tables, rules: &Rules, database: Database) {
        for (_, mask) in masks_of(rules.definitions().map(|it| it.0)) {
            let id = mask.id();
            let read = tables.with_parked().filter_map(|(_, it)| described(it));
            let read = read.filter(|(table, _)| reads(mask, table)).collect_vec();
            let renames = read.iter().flat_map(|(_, it)| &it.renames).filter(|it| it.from == mask.name);
            let hidden: BTreeSet<_> = renames.map(|it| it.to.clone()).collect();
            let is_needed = !hidden.is_empty() || read.iter().any(|(table, _)| may_hide(mask, table));
            if !is_needed || self.pins.iter().any(|it| it.mask == id) {
                continue;
            }
            let mut pin = Pin::new(id, read.iter().flat_map(|(it, _)| names(it)).collect(), hidden);
            let numbered = read.iter().filter(|(_, it)| it.lineage.is_none()).map(|it| it.0).collect_vec();
            pin.review(&numbered, database.id(), |_| true, &BTreeSet::new());
            for (_, SyncedTable { description, evolution, .. }) in tables.with_parked_mut() {
                let read = description.iter().filter(|it| reads(mask, it));
                evolution.star_limits.extend(read.map(|it| pin.limit(it)));
            }
            self.pins.push(pin);
        }
    }

    /// Gives each table its limits. Returns those that are read otherwise as a result.
    pub(super) fn review(
        &mut self,
        tables: &mut Tables,
        rules: &Rules,
        known: &BTreeSet<TableName>,
        schema: &SourceSchema,
        database: Database,
        (unconfirmed, peers): (&BTreeSet<ObjectId>, &Peers),
    ) -> Vec<TableId> {
        let definitions = rules.definitions().map(|it| it.0);
        self.unconfirmed.extend(unconfirmed);
        let mut limits = self.limits(definitions, (tables, rules), known, schema, database);
        if peers.are_read {
            self.unconfirmed.clone_from(unconfirmed);
        }
        // A hold alone would leave the values in the buckets' history.
        for (table, limit) in limits.iter_mut().filter(|(it, _)| self.unconfirmed.contains(&it.id)) {
            let keys = IdRule::keys_of(table).flat_map(|it| it.0).collect_vec();
            limit.columns.retain(|it| it == "id" || keys.contains(it));
        }
        for (former, now) in schema.tables.iter().flat_map(|it| it.renamed()) {
            self.pins.iter_mut().for_each(|pin| pin.note_rename(former, now));
        }
        self.earlier.retain(|it| !it.is_from_pin);
        let mut limits = limits.into_iter().map(|(table, limit)| (table.id, limit)).into_group_map();
        limit_each(tables, "`*` gives other columns beside a mask", |tracked| {
            let table = tracked.description.as_ref()?;
            let limits = Some(limits.remove(&table.id).unwrap_or_default());
            let limits = limits.filter(|it| *it != tracked.evolution.star_limits)?;
            let before = rules.bind_each(table, &tracked.evolution);
            tracked.evolution.star_limits = limits;
            let both = before.zip(rules.bind_each(table, &tracked.evolution));
            let changed = both.filter(|(then, now)| then.1.hidden_columns() != now.1.hidden_columns());
            Some(changed.map(|((target, _), _)| target).collect())
        })
    }

    /// Pins the new masks of `definitions`, and gives the limits of all their masks. `served` is what tablets get today, and
    /// `known` has the [names](described_names) from before this description.
    pub fn limits<'d, 'p>(
        &mut self,
        definitions: impl Iterator<Item = &'d Definition>,
        served: (&Tables, &Rules),
        known: &BTreeSet<TableName>,
        schema: &'p SourceSchema,
        database: Database,
    ) -> Vec<(&'p Table, StarLimit)> {
        let (mut limits, database) = (Vec::new(), database.id());
        // Masks that are first deployed together are no reason to suspect each other's tables.
        let earlier_pins = self.pins.len();
        for (definition, mask) in masks_of(definitions) {
            let (id, read) = (mask.id(), schema.tables().filter(|it| reads(mask, it)).collect_vec());
            if self.pins.iter().all(|it| it.mask != id) {
                let pin = self.first_pin(
                    (definition, mask),
                    &self.pins[..earlier_pins],
                    served,
                    known,
                    schema,
                    database,
                );
                self.pins.extend(pin);
            }
            if let Some(nth) = self.pins.iter().position(|it| it.mask == id) {
                let new = read.iter().filter(|it| !self.pins[nth].has_seen(it.id, database));
                let left_out = new.flat_map(|it| self.left_out_of(it, mask, database)).collect();
                let pin = &mut self.pins[nth];
                pin.forget_names(&left_out);
                pin.review(&read, database, |oid| schema.existing.contains(oid), &self.unconfirmed);
                limits.extend(read.into_iter().map(|table| (table, pin.limit(table))));
            }
        }
        limits
    }

    /// What any pin leaves out of a table. A pin that is new to the table leaves it out too, so neither an edit of the query
    /// nor a new name for the table brings a column out.
    fn left_out_of(&self, table: &Table, mask: Mask, database: DatabaseId) -> impl Iterator<Item = String> {
        self.pins.iter().filter(move |it| it.concerns(table, database, mask.name)).flat_map(move |pin| {
            let kept = pin.columns_in(table, database);
            names(table).filter(move |it| !kept.contains(it))
        })
    }

    /// `None` while the value masks nothing. Its tables may be copies of those of the `originals`.
    fn first_pin(
        &self,
        (definition, mask): (&Definition, Mask),
        originals: &[Pin],
        served: (&Tables, &Rules),
        known: &BTreeSet<TableName>,
        schema: &SourceSchema,
        database: DatabaseId,
    ) -> Option<Pin> {
        let rules = served.1;
        let is_active = rules
            .definitions()
            .any(|(it, target)| target.is_active && it.fingerprint == definition.fingerprint);
        let has_met_a_table = known.iter().any(|it| mask.tables.matches(&it.schema, &it.name));
        let (mut is_needed, mut suspects, mut copied) = (false, BTreeSet::new(), BTreeSet::new());
        let tables = schema.tables().filter(|it| reads(mask, it)).collect_vec();
        let bystanders = orphan::bystanders(mask, &tables);
        let namesakes = self.pins.iter().filter(|it| it.mask.name == mask.name).collect_vec();
        for &table in &tables {
            let mut is_known = false;
            for pin in namesakes.iter().filter(|it| it.concerns(table, database, mask.name)) {
                suspects.extend(pin.suspects().iter().cloned());
                is_known = true;
            }
            for hidden in self.earlier.iter().filter_map(|it| it.suspects(mask, table, database)) {
                suspects.extend(hidden);
                is_known = true;
            }
            if !is_known {
                let sent = LazyCell::new(|| sent_by(definition, table, served));
                suspects.extend(orphan::suspects(mask, table, &bystanders).filter(|it| !sent.contains(it)));
                // A value that is made from other columns may become a mask while tablets have the columns beside it.
                let is_late = mask.kind == MaskKind::Computed && is_active && has_met_a_table;
                if !is_late && copies::may_be_a_copy(originals, mask, table, database) {
                    is_needed |=
                        mask.kind == MaskKind::Computed && !has_met_a_table && rules.active_plan().is_some();
                    copied.extend(names(table).filter(|it| it != mask.name && !sent.contains(it)));
                }
            }
            is_needed |= is_known || may_hide(mask, table);
        }
        let names = tables.iter().flat_map(|it| names(it)).filter(|it| !copied.contains(it));
        is_needed.then(|| Pin::new(mask.id(), names.collect(), suspects))
    }
}

/// `limit` gives a table its limits. If they are new, it returns the readers that get other columns, for which the table is copied.
/// Returns the tables that are copied.
fn limit_each<'r>(
    tables: &mut Tables,
    reason: &str,
    mut limit: impl FnMut(&mut SyncedTable) -> Option<Vec<&'r Target>>,
) -> Vec<TableId> {
    let (mut affected, mut has_changed) = (Vec::new(), false);
    for (id, table) in tables.iter_mut() {
        let Some(readers) = limit(table) else { continue };
        has_changed = true;
        if let Some(is_served) = readers.iter().map(|it| it.is_active).max() {
            table.require(if is_served { CopyReason::Repair } else { CopyReason::Extend }, reason);
            affected.push(id);
        }
    }
    if has_changed {
        tables.outdate_layouts();
    }
    affected
}

/// Each once, as the query has it in which it is most surely a mask.
fn masks_of<'d>(
    definitions: impl Iterator<Item = &'d Definition>,
) -> impl Iterator<Item = (&'d Definition, Mask<'d>)> {
    let key = |mask: &Mask<'d>| (&mask.tables.schema, &mask.tables.table, mask.name);
    let all = definitions.flat_map(|definition| definition.masks().map(move |mask| (definition, mask)));
    all.sorted_by_key(|(_, mask)| (key(mask), mask.kind)).unique_by(move |(_, mask)| key(mask))
}

fn reads(mask: Mask, table: &Table) -> bool {
    table.names().any(|name| mask.tables.matches(&name.schema, &name.name))
}

fn may_hide(mask: Mask, table: &Table) -> bool {
    match mask.kind {
        MaskKind::Certain | MaskKind::Possible => true,
        MaskKind::Computed => table.number_of(mask.name).is_some(),
        MaskKind::Cast => false,
    }
}

fn names(table: &Table) -> impl Iterator<Item = String> {
    table.columns.iter().map(|it| it.name.clone())
}

/// The names of the tables that have been described.
pub fn described_names(tables: &Tables) -> BTreeSet<TableName> {
    tables.with_parked().flat_map(|(_, it)| &it.description).flat_map(|it| it.names()).cloned().collect()
}

fn described(table: &SyncedTable) -> Option<(&Table, &Evolution)> {
    Some((table.description.as_ref()?, &table.evolution))
}

/// The columns that each query of the active stream of this name sends as they are. A mask that is deployed ahead of its
/// column takes none of them away.
fn sent_by(definition: &Definition, table: &Table, (tables, rules): (&Tables, &Rules)) -> BTreeSet<String> {
    let Some((table, evolution)) = tables.values().filter_map(described).find(|it| it.0.id == table.id)
    else {
        return BTreeSet::new();
    };
    // A definition that has the mask already, and meets its first table, has sent nothing.
    let is_earlier = |it: &Definition| it.name == definition.name && it.fingerprint != definition.fingerprint;
    let readers = rules.bind_each(table, evolution).filter(|(target, _)| {
        target.is_active && rules.definition(target.id).is_some_and(|(_, it)| is_earlier(it))
    });
    let sent = readers.flat_map(|(_, bound)| bound.plain_columns().collect_vec()).reduce(|a, b| &a & &b);
    sent.into_iter().flatten().map(|index| table.columns[index].name.clone()).collect()
}

/// One message for each mask of the active config beside which `*` leaves columns out.
pub(super) fn problems(masks: &Masks, tables: &Tables, rules: &Rules) -> Vec<String> {
    let mut hidden = BTreeMap::<_, [BTreeSet<String>; 2]>::new();
    for tracked in tables.values().filter(|it| !it.evolution.star_limits.is_empty()) {
        let Some((table, evolution)) = described(tracked).filter(|it| !masks.unconfirmed.contains(&it.0.id))
        else {
            continue;
        };
        for (_, bound) in rules.bind_each(table, evolution).filter(|(target, _)| target.is_active) {
            for column in bound.hidden_columns() {
                let [roots, columns] = hidden.entry((column.place.line, column.mask.clone())).or_default();
                roots.insert(tracked.root().to_string());
                columns.insert(table.columns[column.column].name.clone());
            }
        }
    }
    let message = |((line, mask), [roots, columns]): (_, [BTreeSet<String>; 2])| {
        format!(
            "line {line}: the query masks {mask}, so `*` leaves out {} of {}{}, where the masked values may be now. \
             Fix: deploy a sync config that selects or masks each by name",
            columns.iter().join(", "),
            roots.iter().take(1).join(""),
            if roots.len() > 1 { " and other tables" } else { "" },
        )
    };
    hidden.into_iter().map(message).collect()
}
