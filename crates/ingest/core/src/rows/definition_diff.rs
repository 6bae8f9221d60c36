//! Compares the rows that the two definitions of a [`Takeover`] have in the row index.
//!
//! The stream goes on meanwhile, so the counts are rough. They only choose between two ways that are both right. Which
//! tables differ at all is exact: the [`DefinitionDiff`] sees each record that was written before it began, and the [`Watch`]
//! each that is written since.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_row_index::TableId;
use itertools::{EitherOrBoth, Itertools};

use crate::RowIndex;
use crate::config::deployed::Takeover;
use crate::index::marks::Marks;
use crate::index::record::{DefinitionId, Live, OutputKey, RowRecord};
use crate::rows::rules::Rules;
use crate::stop::Result;

/// Readers wait while the tables that differ are copied, which takes a few seconds at this size.
pub const MAX_EDITED_ROWS: u64 = 1_000_000;
/// Where more rows than this are changed or removed for each that stays, a takeover saves little. New buckets then
/// leave the old ones whole, so that undoing a deploy which emptied them costs offline tablets nothing.
const MAX_LOST_PER_KEPT: u64 = 9;

/// Whether enough of a predecessor's rows stay as they are.
pub fn keeps_enough(kept: u64, lost: u64) -> bool {
    kept > 0 && kept * MAX_LOST_PER_KEPT >= lost
}

pub struct DefinitionDiff {
    pub rules: Arc<Rules>,
    pub questions: Vec<Question>,
}

pub struct Question {
    pub takeover: Takeover,
    pub edited: Vec<TableId>,
    pub unedited: Vec<TableId>,
    pub max_edited_rows: u64,
    /// Whether it is to happen however few rows stay.
    pub needs_no_gain: bool,
}

pub struct Count {
    pub rules: Arc<Rules>,
    /// The takeovers that are worth it, each with the tables that differ.
    pub approved: Vec<(Takeover, BTreeSet<TableId>)>,
}

/// The writer shows it every record that it stores.
#[derive(Default)]
pub struct Watch(Vec<(Takeover, BTreeSet<TableId>)>);

impl Watch {
    pub fn new(takeovers: impl Iterator<Item = Takeover>) -> Self {
        Self(takeovers.map(|takeover| (takeover, BTreeSet::new())).collect())
    }

    pub fn note(&mut self, table: TableId, record: &RowRecord) {
        for (takeover, differing) in &mut self.0 {
            if compare(record, *takeover).any(|fate| fate != Fate::Kept)
                || has_other_drafts(record, *takeover)
            {
                differing.insert(table);
            }
        }
    }

    pub fn differing(&self, takeover: Takeover) -> impl Iterator<Item = TableId> {
        self.0.iter().filter(move |(it, _)| *it == takeover).flat_map(|(_, tables)| tables).copied()
    }
}

impl DefinitionDiff {
    /// Reads the row index and answers the questions. It blocks, so it must not run on the ordered stage.
    pub fn take(self, index: &RowIndex) -> Result<Count> {
        let mut approved = Vec::new();
        for question in &self.questions {
            approved.extend(question.answer(index)?.map(|differing| (question.takeover, differing)));
        }
        Ok(Count { rules: self.rules, approved })
    }
}

impl Question {
    /// The tables that differ, if the takeover is worth it.
    fn answer(&self, index: &RowIndex) -> Result<Option<BTreeSet<TableId>>> {
        let (mut kept, mut lost, mut differing, mut rows_to_repair) = (0, 0, BTreeSet::new(), 0);
        for &table in &self.edited {
            let (mut rows, mut differs) = (0, false);
            for entry in index.records(table) {
                let (_, bytes) = entry?;
                let record = RowRecord::decode(&bytes)?;
                differs |= has_other_drafts(&record, self.takeover);
                for fate in compare(&record, self.takeover) {
                    kept += u64::from(fate == Fate::Kept);
                    lost += u64::from(fate == Fate::Lost);
                    differs |= fate != Fate::Kept;
                }
                rows += 1;
                if differs && rows_to_repair + rows > self.max_edited_rows {
                    return Ok(None);
                }
            }
            if differs {
                differing.insert(table);
                rows_to_repair += rows;
            }
        }
        let mut others = self.unedited.iter().flat_map(|&table| index.records(table));
        while !self.needs_no_gain && !keeps_enough(kept, lost) {
            let Some((_, bytes)) = others.next().transpose()? else { return Ok(None) };
            kept += outputs(&RowRecord::decode(&bytes)?, self.takeover.predecessor).count() as u64;
        }
        Ok(Some(differing))
    }
}

/// What a takeover would do to a row in a bucket.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Kept,
    /// Changed or removed.
    Lost,
    Gained,
}

fn compare(record: &RowRecord, Takeover { heir, predecessor }: Takeover) -> impl Iterator<Item = Fate> {
    let by_place =
        move |old: &&Live, new: &&Live| OutputKey { definition: heir, ..old.place }.cmp(&new.place);
    outputs(record, predecessor).merge_join_by(outputs(record, heir), by_place).map(|pair| match pair {
        EitherOrBoth::Both(old, new) if old.put.digest == new.put.digest => Fate::Kept,
        EitherOrBoth::Both(..) | EitherOrBoth::Left(_) => Fate::Lost,
        EitherOrBoth::Right(_) => Fate::Gained,
    })
}

/// Whether the two may come to differ when a parent changes or time passes, even if they agree now.
fn has_other_drafts(record: &RowRecord, Takeover { heir, predecessor }: Takeover) -> bool {
    !Marks::decode(record.marks).is_ok_and(|marks| marks.hash_of(heir) == marks.hash_of(predecessor))
}

fn outputs<'r, 'a>(
    record: &'r RowRecord<'a>,
    definition: DefinitionId,
) -> impl Iterator<Item = &'r Live<'a>> {
    record.outputs.iter().filter(move |live| live.place.definition == definition)
}
