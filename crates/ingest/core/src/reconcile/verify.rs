//! A reconciliation that only reports. A repair is an ordinary reconciliation of the tables that differed, and then a second
//! verification, so that `repaired` is something that we have seen.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::OpId;
use bucketsync_row_index::{Key, ScratchMap, ScratchSpace, TableId};
use bucketsync_rules::GroupMember;
use bucketsync_source_api::TableName;
use foldhash::HashSet;
use tokio::time::Instant;

use super::touched::SET;
use super::{Audited, Tally};
use crate::api::request::Responder;
use crate::index::marks::{Mark, Marks};
use crate::index::overlay::RecordRead;
use crate::index::record::{DefinitionId, Live, Name, OutputKey, RowRecord};
use crate::placement::Draft;
use crate::rows::new_row::NewRow;
use crate::rows::outputs::{Comparison, Output, compare};
use crate::rows::overlaps::Overlaps;
use crate::rows::rules::Rules;
use crate::stop::{Result, Stop};
use crate::writer::{EarlierRecords, SourceWriter};
use crate::{DefinitionTotal, Difference, DifferenceKind, Problem, Refusal, Reply, VerifyReport};

const DIFFERENCES_NAMED: usize = 100;
/// A migration may lock or rewrite a table while it is being verified.
const ATTEMPTS: u32 = 20;
const PAUSE: Duration = Duration::from_millis(100);
/// It waits this long for a moment with no move, since the rows of a moving tenant are only counted.
const PATIENCE_FOR_MOVES: Duration = Duration::from_secs(3);

pub struct Verification {
    repair: bool,
    responder: Responder,
    /// What the first pass found, during the second.
    before_repair: Option<VerifyReport>,
    pass: Pass,
    failures: u32,
    /// Whether a pass has lost its snapshot to a session that waited for it.
    pub(super) was_outlived: bool,
    /// Whether a pass has been ended because it needed scratch files after an erasure.
    pub(super) has_needed_files: bool,
    not_before: Instant,
    /// When it last found that it had to wait for moves, or else was asked for.
    pub(super) met_moves_at: Instant,
}

#[derive(Default)]
struct Pass {
    report: VerifyReport,
    /// The snapshot's totals for each definition that is compared.
    totals: BTreeMap<DefinitionId, DefinitionTotal>,
    differing: BTreeSet<TableId>,
    /// The rows seen of tables with no key, where identical rows share their ops.
    keyless: Option<ScratchMap>,
    /// The rows that are newer in the checkpoint than in the snapshot.
    newer: HashSet<Key>,
    /// As of the checkpoint.
    earlier_records: Option<Arc<EarlierRecords>>,
}

pub(super) struct SnapshotRow<'a> {
    pub record_read: RecordRead,
    pub table: &'a TableName,
    pub has_key: bool,
    /// Whether the stream has written it since.
    pub is_touched: bool,
}

impl Verification {
    pub fn new(repair: bool, responder: Responder, now: Instant) -> Self {
        Self {
            repair,
            responder,
            before_repair: None,
            pass: Pass::default(),
            failures: 0,
            was_outlived: false,
            has_needed_files: false,
            not_before: now,
            met_moves_at: now,
        }
    }

    pub(super) fn is_due(&self, now: Instant) -> bool {
        self.not_before <= now
    }

    pub(super) fn may_begin_beside_moves(&self, now: Instant) -> bool {
        self.met_moves_at + PATIENCE_FOR_MOVES <= now
    }

    /// Returns whether it is worth trying again after this failure.
    pub(super) fn postpone(&mut self, stop: &Stop, now: Instant) -> bool {
        (self.failures, self.not_before) = (self.failures + 1, now + PAUSE);
        self.failures < ATTEMPTS && matches!(stop, Stop::Source(error) if error.is_transient())
    }

    pub(super) fn has_scratch_files(&self) -> bool {
        self.pass.keyless.as_ref().is_some_and(ScratchMap::has_files)
            || self.pass.earlier_records.as_ref().is_some_and(|it| it.has_files())
    }

    /// The pass has been cut short.
    pub(super) fn end_pass(&mut self) {
        self.pass = Pass::default();
    }

    pub fn is_abandoned(&self) -> bool {
        self.responder.is_closed()
    }

    pub fn refuse(self, reason: &str) {
        _ = self.responder.send(Err(Refusal::Unavailable(reason.to_owned())));
    }

    /// The checkpoint holds every transaction that the snapshot does. The `lapsed` definitions are served to nobody, and
    /// the source has no rows to compare theirs with.
    pub(super) fn start(
        &mut self,
        checkpoint: OpId,
        rules: &Rules,
        lapsed: &BTreeSet<DefinitionId>,
        space: &ScratchSpace,
    ) {
        let compared = rules.targets().filter(|target| !lapsed.contains(&target.id));
        let total =
            |prefix: &String| DefinitionTotal { prefix: prefix.clone(), ..DefinitionTotal::default() };
        self.pass = Pass {
            report: VerifyReport { checkpoint, ..VerifyReport::default() },
            totals: compared.map(|target| (target.id, total(&target.prefix))).collect(),
            keyless: Some(space.map()),
            ..Pass::default()
        };
    }

    /// Adds a row to the totals, in place of the snapshot's version of it.
    pub(super) fn count_record(&mut self, key: Key, record: &RowRecord) {
        self.pass.newer.insert(key);
        self.add_record(record);
    }

    pub(super) fn note_audited(&mut self, writer: &SourceWriter, rules: &Rules, found: Audited) -> Result {
        match found {
            Audited::Unsound(definitions) => definitions.into_iter().for_each(|it| self.condemn(it)),
            Audited::Totals(group, record) => {
                let mut record = RowRecord::decode(&record)?;
                record.outputs.retain(|it| is_own(rules, it.place.definition));
                self.add_record(&record);
                self.check_totals(writer, rules, group)?;
            }
        }
        Ok(())
    }

    /// Compares a group's row of totals, in each of its buckets, with what the group and the links make of it now.
    fn check_totals(&mut self, writer: &SourceWriter, rules: &Rules, group: Key) -> Result {
        let is_due = |id| is_own(rules, id) && is_served(rules, id);
        let (key, group) = (group.totals(), writer.group(group)?.filter(|it| is_due(it.definition)));
        let outputs = group.map(|it| writer.row_of_totals(rules, &it)).transpose()?.unwrap_or_default();
        let bytes = writer.get(key)?;
        let mut stored = RowRecord::decode(&bytes)?;
        stored.outputs.retain(|it| is_due(it.place.definition));
        let new = NewRow { is_only_compared: true, ..NewRow::none() };
        let placed =
            writer.place(rules, "", key, &stored, new.with_outputs(outputs.get(0..outputs.count())))?;
        let (rival, stored) = (writer.newest_rival(rules, &stored)?, stored.shortened());
        let differences = compare(&stored, placed.outputs()).filter_map(|it| match it {
            Comparison::Same(live, _) if live.put.id < rival => Some((DifferenceKind::Stale, live.place)),
            other => difference(other),
        });
        let differences = Vec::from_iter(differences);
        let Some(definition) = differences.first().map(|(_, place)| place.definition) else { return Ok(()) };
        let pattern = &rules.definition(definition).expect("it is served").1.tables[0];
        let table = TableName { schema: pattern.schema.clone(), name: pattern.table.clone() };
        self.list(&table, differences.into_iter(), None);
        self.condemn(definition);
        Ok(())
    }

    /// No copy would mend this definition, since its rows' records are right.
    fn condemn(&mut self, definition: DefinitionId) {
        self.pass.report.unsound.extend(self.pass.totals.get(&definition).map(|it| it.prefix.clone()));
    }

    /// The served definitions in which a row is a member of other links or groups than it should be. It also checks those groups.
    fn check_memberships<'a>(
        &mut self,
        (writer, rules): (&SourceWriter, &Rules),
        row: Key,
        (stored, wanted): (&Marks, &Marks),
        drafts: impl Iterator<Item = Output<'a>> + Clone,
    ) -> Result<Vec<DefinitionId>> {
        let mut wrong = Vec::new();
        for (ours, theirs) in [(stored, wanted), (wanted, stored)] {
            wrong.extend(ours.marks.iter().filter_map(|&mark| match mark {
                Mark::Member(_, definition, _) if !theirs.has(mark) => Some(definition),
                _ => None,
            }));
        }
        for member in wanted.memberships.iter().filter(|it| stored.membership(it.group).is_none()) {
            match writer.group(member.group)? {
                Some(group) => wrong.push(group.definition),
                None => wrong.extend(
                    (wanted.drafted.iter().map(|it| it.0)).filter(|&it| rules.joins().is_grouped(it)),
                ),
            }
        }
        for member in &stored.memberships {
            // The audit finds a group that is missing.
            let Some(mut group) = writer.group(member.group)?.filter(|it| is_served(rules, it.definition))
            else {
                continue;
            };
            let (definition, joins) = (group.definition, rules.joins());
            let is_made = drafts.clone().filter(|it| it.place.definition == definition).any(|it| {
                let plan = &joins.query(definition, it.query).group;
                plan.as_ref().is_some_and(|plan| group.is_made_by(&Draft::of(&it), plan))
            });
            if wanted.membership(member.group) != Some(member) {
                wrong.push(definition);
            } else if !is_made || !writer.is_in_order(&mut group, row, member)? {
                self.condemn(definition);
            }
        }
        wrong.retain(|&it| is_served(rules, it));
        Ok(wrong)
    }

    pub(super) fn add(&mut self, tally: &Tally) {
        let Pass { report, totals, .. } = &mut self.pass;
        report.rows_checked = report.rows_checked.wrapping_add_signed(tally.rows);
        for (definition, total) in totals {
            tally.totals.get(definition).inspect(|it| total.merge(it));
        }
    }

    fn add_record(&mut self, record: &RowRecord) {
        for Live { place, put, .. } in &record.outputs {
            if let Some(total) = self.pass.totals.get_mut(&place.definition) {
                total.add(&format!("{}{}", total.prefix, place.parameters), 1, put.digest);
            }
        }
    }

    /// Adds a row of the snapshot to the totals. Returns false if it, or an identical one, has been added already.
    pub(super) fn count<'a>(
        &mut self,
        key: Key,
        has_key: bool,
        outputs: impl Iterator<Item = Output<'a>>,
    ) -> Result<bool> {
        let pass = &mut self.pass;
        pass.report.rows_checked += 1;
        if pass.newer.contains(&key) {
            return Ok(false);
        }
        if let Some(seen) = pass.keyless.as_mut().filter(|_| !has_key) {
            if !seen.get(key).map_err(Stop::scratch)?.is_empty() {
                return Ok(false);
            }
            seen.put(key, SET);
        }
        for output in outputs {
            if let Some(total) = pass.totals.get_mut(&output.place.definition) {
                total.add(output.bucket, 1, output.digest);
            }
        }
        Ok(true)
    }

    pub(super) fn compare<'a>(
        &mut self,
        id: TableId,
        table: &TableName,
        stored: &RowRecord<'a>,
        outputs: impl Iterator<Item = Output<'a>>,
        overlaps: &Overlaps,
    ) {
        let (mut differences, mut contested) = (Vec::new(), Vec::new());
        for comparison in compare(stored, outputs) {
            contested.extend(comparison.contested());
            differences.extend(difference(comparison));
        }
        // Every copy may be right, and a client still show the wrong one.
        if differences.is_empty() {
            overlaps.arrange(&mut contested);
            let overtaken = contested.iter().filter(|copy| copy.is_overtaken);
            differences.extend(overtaken.map(|copy| (DifferenceKind::Stale, copy.output.place)));
        }
        self.report(id, table, differences.into_iter(), None);
    }

    pub(super) fn keep_earlier_records(&mut self, writer: &mut SourceWriter) {
        self.pass.earlier_records = Some(writer.keep_earlier_records());
    }

    /// Counts and compares a row whose outputs have to be placed. Its parents and the time have moved on since the checkpoint. So it is
    /// compared as it should be now, and counted as its record was then.
    pub(super) fn check_placed<'a>(
        &mut self,
        writer: &mut SourceWriter,
        rules: &Rules,
        SnapshotRow { record_read, table, has_key, is_touched }: SnapshotRow,
        new: NewRow<'a, impl Iterator<Item = Output<'a>> + Clone>,
    ) -> Result {
        let (key, bytes, mut drafts) = (record_read.key, writer.get(record_read)?, new.outputs.clone());
        let stored = RowRecord::decode(&bytes)?;
        let placed =
            writer.place(rules, &table.name, key, &stored, NewRow { is_only_compared: true, ..new })?;
        let noted = self.pass.earlier_records.as_ref().map_or(Ok(None), |it| it.get(key))?;
        let then = noted.or_else(|| (!placed.marks.drafted.is_empty()).then(|| bytes.clone()));
        if !self.count(key, has_key, placed.outputs().filter(|_| then.is_none()))? {
            return Ok(());
        }
        self.add_record(&RowRecord::decode(&then.unwrap_or_default())?);
        if is_touched {
            return Ok(());
        }
        let (differing, marks) = (self.pass.report.rows_differing, Marks::decode(stored.marks)?);
        self.compare(key.table(), table, &stored.shortened(), placed.outputs(), rules.overlaps());
        // A wrong draft would show only once its parent has moved.
        let unsound =
            self.check_memberships((writer, rules), key, (&marks, &placed.marks), drafts.clone())?;
        let is_stale = |id| {
            unsound.contains(&id)
                || placed.marks.hash_of(id).is_some_and(|hash| marks.hash_of(id) != Some(hash))
        };
        if differing == self.pass.report.rows_differing {
            let stale =
                drafts.find(|it| is_stale(it.place.definition)).map(|it| (DifferenceKind::Stale, it.place));
            self.report(key.table(), table, stale.into_iter(), None);
        }
        if differing == self.pass.report.rows_differing {
            self.compare_groups(key.table(), table, rules, &marks, &placed.marks);
        }
        if placed.omission.is_some() || stored.is_left_out {
            writer.note_omission(key, &stored, placed.omission.as_ref())?;
        }
        Ok(())
    }

    /// A row that is ranked or counted, and should not be, may be in no bucket. Its group is wrong all the same.
    pub(super) fn compare_groups(
        &mut self,
        id: TableId,
        table: &TableName,
        rules: &Rules,
        stored: &Marks,
        wanted: &Marks,
    ) {
        let extra = stored
            .drafted
            .iter()
            .map(|it| it.0)
            .filter(|&it| wanted.hash_of(it).is_none() && rules.joins().is_grouped(it));
        self.report(id, table, extra.map(|it| (DifferenceKind::Extra, somewhere_in(it))), None);
    }

    pub(super) fn rows_differing(&self) -> u64 {
        self.pass.report.rows_differing
    }

    /// A row whose count is wrong leaves its buckets at another delete than its last.
    pub(super) fn compare_count(&mut self, id: TableId, table: &TableName, stored: &RowRecord, copies: u32) {
        if copies != stored.copies && stored.outputs.is_empty() {
            // Its drafts would reach a bucket once it has a parent, or its time has come.
            let drafted = Marks::decode(stored.marks).unwrap_or_default().drafted.into_iter();
            let places = drafted.map(|(definition, _)| somewhere_in(definition));
            self.report(id, table, places.map(|place| (DifferenceKind::Extra, place)), None);
        } else if copies == 0 {
            self.compare(id, table, stored, std::iter::empty(), &Overlaps::default());
        } else if copies != stored.copies {
            let places = stored.outputs.iter().map(|live| (DifferenceKind::Stale, live.place));
            self.report(id, table, places, Some((stored.copies, copies)));
        }
    }

    /// Takes the differences of one row.
    fn report<'a>(
        &mut self,
        id: TableId,
        table: &TableName,
        differences: impl Iterator<Item = (DifferenceKind, OutputKey<'a>)>,
        copies: Option<(u32, u32)>,
    ) {
        if self.list(table, differences, copies) {
            self.pass.differing.insert(id);
        }
    }

    /// Returns whether any is in a definition that is compared.
    fn list<'a>(
        &mut self,
        table: &TableName,
        differences: impl Iterator<Item = (DifferenceKind, OutputKey<'a>)>,
        copies: Option<(u32, u32)>,
    ) -> bool {
        let report = &mut self.pass.report;
        let mut differs = false;
        for (kind, place) in differences {
            let Some(total) = self.pass.totals.get(&place.definition) else { continue };
            differs = true;
            let parameters = place.parameters.as_str();
            let parameters = GroupMember::of(parameters).map_or(parameters, |it| it.parameters);
            if report.differences.len() < DIFFERENCES_NAMED {
                report.differences.push(Difference {
                    table: table.to_string(),
                    bucket: format!("{}{parameters}", total.prefix),
                    object_type: place.object_type.unwrap_or(&table.name).to_owned(),
                    object_id: place.object_id.to_string(),
                    kind,
                    copies,
                });
            }
        }
        report.rows_differing += u64::from(differs);
        differs
    }

    /// Answers the request, or else returns the tables to repair before the second pass.
    pub(super) fn finish(mut self, problems: Vec<Problem>) -> Option<(Self, BTreeSet<TableId>)> {
        let Pass { mut report, totals, differing, .. } = std::mem::take(&mut self.pass);
        (report.totals, report.problems) = (totals.into_values().collect(), problems);
        report.rows_differing = report.rows_differing.max(report.unsound.len() as u64);
        match self.before_repair {
            None if self.repair && !differing.is_empty() => {
                return Some((Self { before_repair: Some(report), ..self }, differing));
            }
            Some(VerifyReport { rows_differing, differences, .. }) if report.rows_differing == 0 => {
                report = VerifyReport { rows_differing, differences, repaired: true, ..report };
            }
            _ => {}
        }
        _ = self.responder.send(Ok(Reply::Verify(report)));
        None
    }
}

fn difference(comparison: Comparison<'_>) -> Option<(DifferenceKind, OutputKey<'_>)> {
    match comparison {
        Comparison::Same(..) => None,
        Comparison::Changed(live, _) => Some((DifferenceKind::Stale, live.place)),
        Comparison::Added(output) => Some((DifferenceKind::Missing, output.place)),
        Comparison::Gone(live) => Some((DifferenceKind::Extra, live.place)),
    }
}

/// Each source is verified apart, and a definition lists only its own source's tables.
fn is_own(rules: &Rules, definition: DefinitionId) -> bool {
    rules.definition(definition).is_some_and(|(_, it)| !it.tables.is_empty())
}

/// The groups and links of other definitions may have yet to be settled.
fn is_served(rules: &Rules, definition: DefinitionId) -> bool {
    rules.target(definition).is_some_and(|it| it.is_active)
}

/// For a row that is drafted in a definition, and may be in none of its buckets.
fn somewhere_in(definition: DefinitionId) -> OutputKey<'static> {
    let unknown = Name::Borrowed("");
    OutputKey {
        definition,
        parameters: unknown,
        object_type: None,
        object_id: unknown,
        discriminator: 0,
        hides_key: false,
    }
}
