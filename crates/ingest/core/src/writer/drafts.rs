//! Writes the rows that have [drafts](crate::placement).

use std::mem::take;
use std::sync::Arc;

use bucketsync_row_index::{Key, Value};
use bucketsync_rules::DefinitionKind;
use itertools::Itertools;
use smallvec::SmallVec;

use super::marks::Move;
use super::{EarlierRecords, SourceWriter};
use crate::groups::{Admission, Group};
use crate::index::marks::{Mark, Marks};
use crate::index::record::{DefinitionId, RowRecord};
use crate::placement::{Draft, Placement, Placer};
use crate::rows::deferred;
use crate::rows::left_out::Omission;
use crate::rows::new_row::NewRow;
use crate::rows::outputs::Output;
use crate::rows::room::{CROWDED, DraftRoom, Room, TOO_LARGE};
use crate::rows::rules::Rules;
use crate::stop::Result;
use crate::table::Readers;

/// What a row with drafts is to become.
pub struct PlacedRow<'a> {
    /// The outputs that needed no placing.
    plain: Vec<Output<'a>>,
    placement: Placement,
    earlier: Marks,
    pub marks: Marks,
    drafts: Vec<u8>,
    pub omission: Option<Omission>,
    /// The definitions in which it stays as it was.
    untouched: Vec<DefinitionId>,
    /// The groups that it joins, as they are without it.
    new_groups: Vec<Group>,
}

impl PlacedRow<'_> {
    pub fn outputs(&self) -> impl Iterator<Item = Output<'_>> {
        let (placed, is_contested) = (&self.placement.outputs, self.marks.is_contested);
        let placed = placed.get(0..placed.count()).map(move |it| Output { is_contested, ..it });
        placed.merge_by(self.plain.iter().copied(), |a, b| a.place < b.place)
    }
}

impl SourceWriter<'_> {
    /// Notes records from now on, for as long as the result is held.
    pub fn keep_earlier_records(&mut self) -> Arc<EarlierRecords> {
        let records = Arc::new(EarlierRecords(self.scratch_space().map().into()));
        self.intake_mut().earlier_records = Arc::downgrade(&records);
        records
    }

    /// Call it before a record that may have drafts is replaced.
    pub(super) fn note_earlier_record(&self, key: Key, stored: &RowRecord) {
        if let Some(records) = self.intake().earlier_records.upgrade() {
            records.note(key, stored);
        }
    }

    /// What [`Self::write`] would make of a row now.
    pub fn place<'a>(
        &self,
        rules: &Rules,
        table: &str,
        key: Key,
        stored: &RowRecord,
        new: NewRow<'a, impl Iterator<Item = Output<'a>>>,
    ) -> Result<PlacedRow<'a>> {
        let NewRow { outputs, kept, omission, lapsed, is_only_compared, tenancy, .. } = new;
        let outputs = Vec::from_iter(outputs.filter(|it| rules.joins().has(it.place.definition)));
        let place = |unplaced| {
            let new = NewRow { kept, omission, lapsed, is_only_compared, tenancy, ..NewRow::none() };
            self.place_without(rules, table, key, stored, new.with_outputs(outputs.iter().copied()), unplaced)
        };
        let placed = place(&[])?;
        if placed.placement.failures.iter().all(|(why, _)| *why != TOO_LARGE)
            && DraftRoom::holds(placed.drafts.len())
        {
            return Ok(placed);
        }
        // The data of other configs gives way to that of the active one.
        let synced = outputs.iter().filter(|it| !it.row.object_type.is_empty()).map(|it| it.place.definition);
        let drafted = placed.marks.drafted.iter().map(|&(definition, _)| definition);
        let is_data = |id: &_| rules.definition(*id).is_some_and(|(_, it)| it.kind == DefinitionKind::Data);
        let (served, others): (Vec<_>, Vec<_>) = (synced.chain(drafted).sorted().dedup().filter(is_data))
            .partition(|&id| rules.target(id).is_some_and(|it| it.is_active));
        let crowded = Vec::from_iter(others.iter().map(|&id| (CROWDED, id)));
        let placed = if crowded.is_empty() { placed } else { place(&crowded)? };
        let all = Vec::from_iter(served.iter().map(|&id| (TOO_LARGE, id)).chain(crowded.iter().copied()));
        if DraftRoom::holds(placed.drafts.len()) { Ok(placed) } else { place(&all) }
    }

    /// `unplaced` are the definitions that the row is left out of, each after the reason.
    fn place_without<'a>(
        &self,
        rules: &Rules,
        table: &str,
        key: Key,
        stored: &RowRecord,
        new: NewRow<'a, impl Iterator<Item = Output<'a>>>,
        unplaced: &[(&'static str, DefinitionId)],
    ) -> Result<PlacedRow<'a>> {
        let is_placed = |definition| unplaced.iter().all(|it| it.1 != definition);
        let (joins, clock, earlier) = (rules.joins(), self.progress().clock, Marks::decode(stored.marks)?);
        let mut plain = Vec::from_iter(new.outputs.filter(|it| is_placed(it.place.definition)));
        // The drafts of definitions that were not evaluated go on following their parents.
        let (mut carried, mut untouched): (Vec<DefinitionId>, Vec<_>) =
            new.lapsed.iter().partition(|it| earlier.hash_of(**it).is_some());
        let mut ends: SmallVec<[_; 2]> =
            carried.iter().filter_map(|&it| Some((it, earlier.end_of(it)?))).collect();
        carried.retain(|it| ends.iter().all(|(ending, _)| ending != it));
        ends.retain(|(definition, end)| clock < *end && joins.has(*definition));
        untouched.extend(ends.iter().map(|(definition, _)| definition));
        let stored_drafts = if carried.is_empty() { Value::new() } else { self.get(key.drafts())? };
        // A definition that has been taken over is put right by its repair, which then sends only what differs.
        let mut edited = Vec::new();
        let mut drafts = Draft::decode(&stored_drafts, joins, &mut edited)?;
        untouched.extend(edited.iter().filter(|it| carried.contains(it)));
        drafts.retain(|it| {
            carried.contains(&it.definition) && is_placed(it.definition) && !edited.contains(&it.definition)
        });

        // A rival's copy may have to be put again whenever another is.
        let is_contested =
            plain.iter().any(|it| it.is_contested) || !carried.is_empty() && earlier.is_contested;
        let conditional = plain.iter().filter(|it| it.is_conditional()).map(|it| it.place.definition);
        let conditional: SmallVec<[_; 4]> = conditional.dedup().collect();
        drafts.extend(
            plain
                .extract_if(.., |it| is_contested || conditional.contains(&it.place.definition))
                .map(|it| Draft::of(&it)),
        );
        drafts = drafts.into_iter().filter_map(|it| it.after(clock)).collect();
        drafts.sort_unstable();

        let mut marks = Marks {
            is_contested,
            is_left_out: new.omission.is_some() || !unplaced.is_empty(),
            ..Marks::default()
        };
        marks
            .drafted
            .extend(earlier.drafted.iter().copied().filter(|it| ends.iter().any(|end| end.0 == it.0)));
        let is_conditional = |drafts: &[Draft]| drafts.iter().any(|it| it.is_conditional(joins));
        let (keeps_all, mut kept) = (is_contested && is_conditional(&drafts), Vec::new());
        for own in
            drafts.chunk_by(|a, b| a.definition == b.definition).filter(|it| keeps_all || is_conditional(it))
        {
            marks.drafted.push((own[0].definition, Draft::hash(own, joins)));
            match Draft::common_end(own, joins).filter(|_| !is_contested) {
                Some(end) => ends.push((own[0].definition, end)),
                None => kept.extend_from_slice(own),
            }
        }
        marks.drafted.sort_unstable();
        let (kept, mut room) = (Draft::encode(&kept, joins), Room::default());
        plain
            .iter()
            .for_each(|it| _ = room.take([it.bucket, it.row.object_type, it.row.object_id], it.row.data));
        room.set_aside(kept.len() + new.kept.len());

        let read = &|key: Key| self.overlay.get(key.into());
        // A row that is in no bucket may still be named as left out.
        let first = drafts.first().copied();
        let admission = Admission {
            rules,
            groups: &self.groups,
            read,
            seed: self.state.seed,
            clock,
            row: key,
            marks: &earlier,
        };
        let joining = admission.admit(&mut drafts)?;
        let placer = Placer {
            rules,
            read,
            seed: self.state.link_seed(self.id),
            subkey_seed: self.state.seed,
            clock,
            table,
            row: key,
            tenancy: new.tenancy.or(stored.tenancy),
            marks: &earlier,
            may_close: !new.is_only_compared,
            sides: Default::default(),
        };
        let mut placement = placer.place(&drafts, room)?;
        marks.marks = std::mem::take(&mut placement.marks);
        marks.memberships = joining.memberships;
        placement.failures.extend(joining.failures);
        placement
            .gaps
            .extend(Readers::from_iter(unplaced.iter().map(|it| it.1).filter(|&it| joins.is_grouped(it))));
        if !ends.is_empty() || joining.due.is_some() {
            marks.marks.extend(joining.due);
            marks.marks.extend(
                ends.into_iter().flat_map(|(definition, end)| [Mark::Due(end), Mark::Ends(definition, end)]),
            );
            marks.marks.sort_unstable();
            marks.marks.dedup();
        }
        let mut omission = new.omission.cloned();
        for &(why, definition) in placement.failures.iter().chain(unplaced) {
            let name = drafts.iter().find(|it| it.definition == definition).or(first.as_ref());
            let name =
                name.map_or("", |it| if it.object_id.is_empty() { it.parameters } else { it.object_id });
            let omit = || Omission {
                message: format!("row ({name:.200}) of {table} is left out: {why}"),
                definitions: Vec::new(),
                is_crowded: false,
            };
            let omission = omission.get_or_insert_with(omit);
            omission.definitions.push(definition);
            omission.is_crowded |= why == CROWDED;
        }
        Ok(PlacedRow {
            plain,
            placement,
            earlier,
            marks,
            drafts: kept,
            omission,
            untouched,
            new_groups: joining.new_groups,
        })
    }

    pub(super) fn place_and_write<'a>(
        &mut self,
        rules: &Rules,
        table: &str,
        key: Key,
        stored: &RowRecord,
        new: NewRow<'a, impl Iterator<Item = Output<'a>>>,
    ) -> Result<bool> {
        let (record, kept) = (new.record(), new.kept);
        let row = self.place(rules, table, key, stored, new)?;
        self.write_placed(rules, table, key, stored, (record, kept), row)
    }

    /// Brings a row up to date with its links, the clock and the rules, from its drafts alone. Returns how many marks it has.
    pub fn place_again(&mut self, rules: &Rules, key: Key) -> Result<usize> {
        if self.defer_placing(key)? { Ok(0) } else { self.place_again_in(rules, key, |_| true) }
    }

    /// Returns whether a pass will place the row. Drafts that may be out of date must not follow a newer link, or the row could be put where
    /// it never belonged.
    fn defer_placing(&mut self, key: Key) -> Result<bool> {
        let deferral = self.source().tables.get(&key.table()).and_then(|it| it.deferral);
        let Some(deferral) = deferral.filter(|it| !it.is_void) else { return Ok(false) };
        let is_waiting = !self.get(key.deferred())?.is_empty();
        if deferral.is_spooled && !is_waiting {
            self.defer(key, deferred::UNPLACED);
            self.intake_mut().unplaced.insert(key.table());
        }
        Ok(is_waiting || deferral.is_spooled)
    }

    /// The row leaves the definitions that are not `kept`.
    pub(super) fn place_again_in(
        &mut self,
        rules: &Rules,
        key: Key,
        kept: impl Fn(DefinitionId) -> bool,
    ) -> Result<usize> {
        let bytes = self.get(key)?;
        let stored = RowRecord::decode(&bytes)?;
        if stored.marks.is_empty() {
            return Ok(0);
        }
        let tables = &self.source().tables;
        let parked = || tables.with_parked().find(|(id, _)| *id == key.table()).map(|(_, table)| table);
        // A table that is forgotten is read by no definition.
        let table = tables.get(&key.table()).or_else(parked).map_or(String::new(), |it| it.name.name.clone());
        let drafted = Marks::decode(stored.marks)?.drafted.into_iter().map(|(definition, _)| definition);
        let all = drafted.chain(stored.outputs.iter().map(|it| it.place.definition)).dedup();
        let all = Vec::from_iter(all.filter(|it| kept(*it)));
        let mut row = self.place(rules, &table, key, &stored, NewRow { lapsed: &all, ..NewRow::none() })?;
        row.marks.is_left_out |= row.earlier.is_left_out;
        let record = RowRecord { outputs: SmallVec::new(), ..stored };
        let marks = row.marks.marks.len();
        self.write_placed(rules, &table, key, &stored, (record, &[]), row).map(|_| marks)
    }

    /// `record` is the row's next one but for its outputs, and comes with its kept values.
    fn write_placed(
        &mut self,
        rules: &Rules,
        table: &str,
        key: Key,
        stored: &RowRecord,
        (record, kept): (RowRecord, &[u8]),
        mut row: PlacedRow,
    ) -> Result<bool> {
        let Placement { links, results, closes, .. } = &mut row.placement;
        let wanted = Move {
            row: key,
            marks: take(&mut row.marks.marks),
            results: take(results),
            closes: take(closes),
        };
        row.marks.marks = self.move_marks(rules, &row.earlier.marks, wanted, take(links))?;
        let changes_served_group = self.regroup(
            rules,
            key,
            &row.earlier.memberships,
            &row.marks.memberships,
            take(&mut row.new_groups),
        )?;
        self.note_earlier_record(key, stored);
        if !row.marks.kept().eq(row.earlier.kept()) {
            self.overlay.put(key.drafts(), &row.drafts);
        }
        let (marks, is_left_out) = (row.marks.encode(), row.marks.is_left_out || row.omission.is_some());
        let record = RowRecord { marks: &marks, is_left_out, ..record.shortened() };
        let new = NewRow { kept, omission: row.omission.as_ref(), lapsed: &row.untouched, ..NewRow::none() };
        let had_gaps = stored.is_left_out && self.source().left_out.gaps().next().is_some();
        let is_visible = self.write_outputs(
            rules,
            table,
            key,
            &stored.shortened(),
            record,
            new.with_outputs(row.outputs()),
        )?;
        if had_gaps || !row.placement.gaps.is_empty() {
            let (id, why) = (self.id, row.omission.as_ref().map(|it| &*it.message));
            // The holds are worked out again.
            if self.state.sources[id].left_out.update_gaps(key, row.placement.gaps, why).unwrap_or(true) {
                self.state_mut();
            }
        }
        Ok(is_visible || changes_served_group)
    }
}
