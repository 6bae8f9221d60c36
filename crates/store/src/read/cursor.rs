//! Brings one tablet from its position in one bucket to a checkpoint, line by line.
//!
//! A cursor holds ids and no pages, so it gains from a rewrite at its next step. After every line the
//! tablet's sum is the bucket's checksum at the line's last id, so it can be cut off and resume anywhere.

use bucketsync_model::{Checksum, Era, OpId};

use super::line::Pick;
use super::position::Holds;
use super::query::checksum_at;
use super::view::{View, adjoin};
use super::{Line, Position};
use crate::disk::page::Point;
use crate::error::{Error, Result};
use crate::{BucketKey, Head, Safeguard, Store};

const LINE_OPS: usize = 1000;

#[derive(Debug)]
pub enum Step {
    Line(Line),
    /// Ops were passed over, and none of them needs sending. Call again.
    Skipped,
    /// Rows of this checkpoint are gone. Aim at a newer one, from [`Cursor::position`].
    Overtaken,
    Done,
}

#[derive(Debug)]
pub struct Cursor {
    checkpoint: OpId,
    head: Head,
    position: Position,
}

impl Cursor {
    /// `head` is the bucket's head at `checkpoint`.
    pub fn new(position: Position, head: Head, checkpoint: OpId) -> Self {
        Self { checkpoint, head, position }
    }

    /// Where the tablet stands once it has received every line so far.
    pub fn position(&self) -> Position {
        self.position
    }

    pub fn step(&mut self, store: &Store, key: &BucketKey) -> Result<Step> {
        store.note(self.try_step(store, key))
    }

    fn clear(&mut self, point: Point) -> Step {
        let line = Line { after: self.position.id, resets: true, cleared: point, ..Line::default() };
        self.position = Position::sent(point, Era(0));
        Step::Line(line)
    }

    fn try_step(&mut self, store: &Store, key: &BucketKey) -> Result<Step> {
        if self.position.holds == Holds::Foreign {
            return Ok(self.clear(Point::default()));
        }
        if self.position.has(&self.head) {
            return Ok(Step::Done);
        }
        let mut at = Point { id: self.position.id.op(), sum: Checksum(0) };
        let Some(View { horizons, stored, tail, .. }) = store.view(key, at.id, self.head.last_op) else {
            return Ok(Step::Overtaken);
        };
        if horizons.stripped > self.checkpoint && store.options.keeps(Safeguard::Retarget) {
            return Ok(Step::Overtaken);
        }
        if at.id < horizons.folded.id {
            return Ok(self.clear(horizons.folded));
        }

        let mut line = Line { after: self.position.id, ..Line::default() };
        for page in stored.iter().map(|stored| store.load_page(stored)).chain(tail.map(Ok)) {
            let page = page?;
            if line.pages.is_empty() {
                at.sum = checksum_at(&page, &horizons, at.id)?.0.sum;
            }
            adjoin(key.name(), at, &page)?;
            let entries = page.entries.iter().enumerate().map(|(index, entry)| (entry.point(), Some(index)));
            let mut ops: Vec<_> =
                entries.chain(page.markers()?.iter().map(|each| (each.point, None))).collect();
            ops.retain(|(point, _)| at.id < point.id && point.id <= self.head.last_op);
            ops.sort_by_key(|(point, _)| point.id);
            for (point, entry) in ops {
                line.row_bytes += entry.map_or(64, |index| page.entries[index].row_len as usize);
                line.picks.push(Pick {
                    id: point.id,
                    checksum: point.sum - at.sum,
                    page: line.pages.len(),
                    entry,
                });
                at = point;
            }
            line.pages.push(page);
            if line.row_bytes >= store.options.line_bytes || line.picks.len() >= LINE_OPS {
                break;
            }
        }
        if line.picks.is_empty() {
            return Err(Error::Damaged(format!("{} has no ops after {}", key.name(), at.id)));
        }
        line.has_more = at.id < self.head.last_op;
        self.position = Position::sent(at, Era(0));
        Ok(Step::Line(line))
    }
}
