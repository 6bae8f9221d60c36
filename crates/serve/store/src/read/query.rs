//! Questions about whole buckets, at one checkpoint. Each may read the disk.

use std::ops::ControlFlow;

use bucketsync_model::{Checksum, OpId, Row, WireOp};
use foldhash::HashMap;
use serde::Serialize;

use super::log::BucketLog;
use super::{Cursor, Prefetched, Step, TabletPosition};
use crate::codec::BucketContext;
use crate::disk::page::{Page, Point};
use crate::disk::record::Horizons;
use crate::error::{Error, Result};
use crate::key::LANES;
use crate::stand_in::is_stand_in;
use crate::version::heads_of;
use crate::{BucketKey, Head, Store, View};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum PastChecksum {
    /// What tablets were told at that checkpoint.
    Known(Checksum),
    Folded,
    /// This history has published no such id.
    Unpublished,
}

/// The bucket's checksum through `id`, and whether no forgotten op could make it wrong. `page` follows `id`, and
/// `stored` is its last point at or before it.
pub(super) fn checksum_at(id: OpId, stored: Point, page: &Page, horizons: &Horizons) -> (Point, bool) {
    let folded = horizons.folded;
    let point = if stored.id < folded.id && folded.id <= id { folded } else { stored };
    (point, point.id == id || (id >= folded.id && id >= page.start.id))
}

/// Each takes the store that the view is of, which stops if it finds damage.
impl View {
    /// A bucket that never had an op has the default head.
    pub fn head(&self, store: &Store, key: &BucketKey) -> Result<Head> {
        store.note(self.layers.heads(key, self.checkpoint)).map(|heads| heads.at(self.checkpoint))
    }

    /// Visits the rows that make up `head`, the bucket's head in this view.
    pub fn rows(&self, store: &Store, key: &BucketKey, head: Head, visit: impl FnMut(Row)) -> Result<()> {
        self.prefetched_rows(store, (key, head), &Prefetched::default(), visit)
    }

    /// As [`View::rows`], until `visit` returns false.
    pub fn rows_while(
        &self,
        store: &Store,
        key: &BucketKey,
        head: Head,
        mut visit: impl FnMut(Row) -> bool,
    ) -> Result<()> {
        self.puts_while(store, key, head, |_, row| visit(row))
    }

    /// As [`View::rows`], with no search for what has been prefetched.
    pub fn prefetched_rows(
        &self,
        store: &Store,
        (key, head): (&BucketKey, Head),
        prefetched: &Prefetched,
        mut visit: impl FnMut(Row),
    ) -> Result<()> {
        self.visit_puts(store, (key, head), prefetched, |_, row| {
            visit(row);
            true
        })
    }

    /// As [`View::rows_while`], with the id of each row's PUT.
    pub fn puts_while(
        &self,
        store: &Store,
        key: &BucketKey,
        head: Head,
        visit: impl FnMut(OpId, Row) -> bool,
    ) -> Result<()> {
        self.visit_puts(store, (key, head), &Prefetched::default(), visit)
    }

    fn visit_puts(
        &self,
        store: &Store,
        (key, head): (&BucketKey, Head),
        prefetched: &Prefetched,
        mut visit: impl FnMut(OpId, Row) -> bool,
    ) -> Result<()> {
        let (mut cursor, mut goes_on) = (Cursor::new(TabletPosition::EMPTY, head, self.checkpoint), true);
        while goes_on {
            match cursor.step_in(store, &self.layers, key, prefetched)? {
                Step::Line(line) => line.ops(store, |op| {
                    if let WireOp::Put { id, row, .. } = op {
                        goes_on = goes_on && visit(id.op(), row);
                    }
                })?,
                Step::Skipped => {}
                Step::Overtaken => {
                    return store.note(Err(Error::Damaged(format!("{} has lost rows", key.name()))));
                }
                Step::Done => break,
            }
        }
        Ok(())
    }

    /// Visits every op between an earlier head of the bucket and its head in this view, superseded or not: the op's id,
    /// its row, and whether it is a REMOVE. It never reads the disk, and returns false if memory lacks any of them.
    pub fn recent_ops(
        &self,
        key: &BucketKey,
        from: Head,
        to: Head,
        mut visit: impl FnMut(OpId, Row, bool),
    ) -> bool {
        let mut reached = Point { id: from.last_op, sum: from.checksum };
        let Some(log) = BucketLog::recent(&self.layers, key, reached) else { return false };
        let (context, mut buffer) = (BucketContext::of(key.name()), Vec::new());
        while reached.id < to.last_op {
            // In pieces, since applying waits for the memtable.
            let mut ops = Vec::new();
            log.visit_tail(reached.id, to.last_op, |_, entry, memtable, op| {
                ops.push((entry, memtable.shared_row(op)));
                if ops.len() < 1024 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
            let Some((last, _)) = ops.last() else { return false };
            reached = last.point();
            for (entry, row) in &ops {
                let Ok(row) = row.plain(entry, context, &mut buffer).and_then(Row::decode) else {
                    return false;
                };
                visit(entry.id, row, entry.is_remove());
            }
        }
        reached.sum == to.checksum
    }

    /// Visits the head of every bucket. It reads the whole store.
    pub fn heads(&self, store: &Store, mut visit: impl FnMut(&str, Head)) -> Result<()> {
        let (version, mut recent) = (&self.layers.version, HashMap::<String, Head>::default());
        for layer in self.layers.unflushed() {
            for (name, tail) in layer.table.read().tails() {
                let head = recent.entry(name.into()).or_default();
                *head = head.then(tail.head_at(self.checkpoint));
            }
        }
        for lane in 0..LANES {
            store.note(version.scan(lane, |_, records| {
                let (name, stored) =
                    (version.name_of(&records[0])?, heads_of(records, self.checkpoint).settled);
                if !is_stand_in(records[0].name()) {
                    visit(&name, stored.then(recent.remove(&name).unwrap_or_default()));
                }
                Ok(())
            }))?;
        }
        for (name, head) in recent {
            let erased = if version.has_stand_ins { store.note(version.records(&name))? } else { Vec::new() };
            visit(&name, heads_of(&erased, self.checkpoint).settled.then(head));
        }
        Ok(())
    }

    /// Whether the bucket has an op above `after` and through `through`, or a fold has made that unknown.
    pub fn may_have_ops(&self, store: &Store, key: &BucketKey, after: OpId, through: OpId) -> Result<bool> {
        let head = self.head(store, key)?;
        if head.last_op <= through {
            return Ok(head.last_op > after);
        }
        let nothing = Prefetched::default();
        let point = BucketLog::whole(&self.layers, key, &nothing).and_then(|log| log.point_at(through, head));
        Ok(store.note(point)?.is_none_or(|point| point.id > after))
    }

    /// `past` is a checkpoint that this history has published.
    pub(crate) fn checksum_at(&self, key: &BucketKey, past: OpId) -> Result<PastChecksum> {
        let (head, nothing) = (self.layers.heads(key, self.checkpoint)?.settled, Prefetched::default());
        let log = BucketLog::whole(&self.layers, key, &nothing)?;
        Ok(log.point_at(past, head)?.map_or(PastChecksum::Folded, |point| PastChecksum::Known(point.sum)))
    }
}

impl BucketLog<'_> {
    /// The bucket's last op and its checksum at a checkpoint no later than `head`, unless that has been folded.
    pub(super) fn point_at(&self, past: OpId, head: Head) -> Result<Option<Point>> {
        let stretch = if past < head.last_op { self.stretch(past, head.last_op, 0)? } else { None };
        let Some(page) = stretch.and_then(|stretch| stretch.pages().next()).transpose()? else {
            return Ok(Some(Point { id: head.last_op, sum: head.checksum }));
        };
        let (point, is_certain) = checksum_at(past, page.around(past)?.0, &page, self.horizons());
        Ok(is_certain.then_some(point))
    }
}
