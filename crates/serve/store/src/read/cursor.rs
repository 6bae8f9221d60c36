//! Brings one tablet from its position in one bucket to a checkpoint, line by line.
//!
//! A cursor holds ids and no pages, so it gains from a rewrite at its next step. After every line the
//! tablet's sum is the bucket's checksum at the line's last id, so it can be cut off and resume anywhere.

use std::ops::Range;

use bucketsync_model::{Checksum, Era, OpId};

use super::kills::Dead;
use super::log::{BucketLog, adjoin};
use super::position::Possession;
use super::query::checksum_at;
use super::{DataLine, Prefetched, TabletPosition};
use crate::codec::BucketContext;
use crate::disk::page::{Entry, Page, Point};
use crate::disk::record::Horizons;
use crate::error::{Error, Result};
use crate::tree::Layers;
use crate::{BucketKey, Head, Safeguard, Store};

#[derive(Debug)]
pub enum Step {
    Line(DataLine),
    /// Ops were passed over, and none of them needs sending. Call again.
    Skipped,
    /// Rows of this checkpoint are gone. Aim at a newer one, from [`Cursor::position`].
    Overtaken,
    Done,
}

#[derive(Clone, Debug)]
pub struct Cursor {
    checkpoint: OpId,
    head: Head,
    position: TabletPosition,
    /// Where this cursor began. All that it sent after that is live at the checkpoint.
    began: OpId,
    /// How far it has looked. Nothing between the position and this needs sending.
    scanned: Point,
    /// With the [`Layers::imports`] that it is true of.
    dead: Option<(Dead, u64)>,
    /// A flushed memtable is less compacted than the runs, so `dead` would not do for it once they have been read.
    has_read_runs: bool,
    /// A CLEAR is due, and this is the position that it gives up.
    reset_from: Option<TabletPosition>,
    /// Until the first line: the positions that hold the same ops as the one at which it began.
    alike: Range<OpId>,
    is_about_to_scan: bool,
}

impl Cursor {
    /// `head` is the bucket's head at `checkpoint`.
    pub fn new(position: TabletPosition, head: Head, checkpoint: OpId) -> Self {
        let mut cursor = Self {
            checkpoint,
            head,
            position,
            began: position.id.op(),
            scanned: Point { id: position.id.op(), sum: Checksum(0) },
            dead: None,
            has_read_runs: false,
            reset_from: None,
            alike: OpId::ZERO..OpId((position == TabletPosition::EMPTY).into()),
            is_about_to_scan: false,
        };
        if let Possession::Sum(sum) = position.holds {
            cursor.scanned.sum = sum;
        }
        cursor
    }

    /// Where the tablet stands once it has received every line so far.
    pub fn position(&self) -> TabletPosition {
        self.reset_from.unwrap_or(self.position)
    }

    /// Whether the next step finds out which ops of a long stretch are superseded, which may take seconds.
    pub fn is_about_to_scan(&self) -> bool {
        self.is_about_to_scan
    }

    /// Does a bounded amount of work, unless it [is about to scan](Cursor::is_about_to_scan).
    pub fn step(&mut self, store: &Store, key: &BucketKey) -> Result<Step> {
        self.step_in(store, &store.tree.layers(), key, &Prefetched::default())
    }

    /// As [`Cursor::step`], unless the step is a line that `accept` turns down. That line is then still to come.
    pub fn step_if(
        &mut self,
        store: &Store,
        key: &BucketKey,
        prefetched: &Prefetched,
        accept: impl FnOnce(&DataLine) -> bool,
    ) -> Result<Option<Step>> {
        let before = (self.position, self.scanned, self.reset_from, self.alike.clone());
        let layers = prefetched.layers(store, self.checkpoint);
        let step = store.note(self.try_step(store, &layers, key, prefetched))?;
        if matches!(&step, Step::Line(line) if !accept(line)) {
            (self.position, self.scanned, self.reset_from, self.alike) = before;
            return Ok(None);
        }
        Ok(Some(step))
    }

    pub(super) fn step_in(
        &mut self,
        store: &Store,
        layers: &Layers,
        key: &BucketKey,
        prefetched: &Prefetched,
    ) -> Result<Step> {
        store.note(self.try_step(store, layers, key, prefetched))
    }

    fn try_step(
        &mut self,
        store: &Store,
        layers: &Layers,
        key: &BucketKey,
        prefetched: &Prefetched,
    ) -> Result<Step> {
        let may_scan = std::mem::take(&mut self.is_about_to_scan);
        if self.position.has(&self.head) {
            return Ok(match self.reset_from.take() {
                Some(old) => Step::Line(DataLine { after: old.id, resets: true, ..DataLine::default() }),
                None => Step::Done,
            });
        }
        let (after, through) = (self.scanned.id, self.head.last_op);
        let is_sum_known = self.position.holds != Possession::Claim;
        let recent = (is_sum_known && !self.has_read_runs)
            .then(|| BucketLog::recent(layers, key, self.scanned))
            .flatten();
        self.has_read_runs |= recent.is_none();
        let log = recent.map_or_else(|| BucketLog::whole(layers, key, prefetched), Ok)?;
        let Some(stretch) = log.stretch(after, through, store.options.page_bytes)? else {
            return Ok(Step::Overtaken);
        };
        if !log.has_rows_of(self.checkpoint) && store.options.keeps(Safeguard::Retarget) {
            return Ok(Step::Overtaken);
        }
        if log.horizons().lost_remove > self.floor() && store.options.keeps(Safeguard::KnownRemoves) {
            self.reset();
            return Ok(Step::Skipped);
        }

        let (is_whole, mut read) = (stretch.is_whole, Vec::with_capacity(stretch.len()));
        let mut unread = stretch.pages();
        if !is_sum_known {
            read.extend(unread.next().transpose()?);
            if !self.resume(store, read.first(), log.horizons())? {
                self.reset();
                return Ok(Step::Skipped);
            }
        }
        self.dead.take_if(|(_, imports)| *imports != layers.imports);
        let sets = &store.files.kills;
        if self.dead.is_none() && is_whole {
            unread.try_for_each(|page| page.map(|page| read.push(page)))?;
            self.dead = Dead::among(&read, sets, after, through).map(|dead| (dead, layers.imports));
        }
        if self.dead.is_none() {
            if may_scan {
                self.dead = Some((Dead::scan(&log, sets, layers.imports, after, through)?, layers.imports));
            }
            self.is_about_to_scan = !may_scan;
            return Ok(Step::Skipped);
        }
        let mut line = self.pick(store, key, read, unread)?;
        line.dictionary = self.has_read_runs.then(|| layers.version.dictionary.clone());
        line.context = BucketContext::of(key.name());
        self.close(store, key, line)
    }

    /// The tablet needs no REMOVE at or before this id.
    fn floor(&self) -> OpId {
        if self.began == OpId::ZERO { self.checkpoint } else { self.position.floor() }
    }

    fn reset(&mut self) {
        let old = self.position();
        *self =
            Self { reset_from: Some(old), ..Self::new(TabletPosition::EMPTY, self.head, self.checkpoint) };
    }

    /// Works out the sum of a tablet that has only told us its position. Returns whether that is possible.
    fn resume(&mut self, store: &Store, page: Option<&Page>, horizons: &Horizons) -> Result<bool> {
        let Some(page) = page else { return Ok(false) };
        let (stored, next_op) = page.around(self.began)?;
        let (point, is_certain) = checksum_at(self.began, stored, page, horizons);
        if !is_certain && store.options.keeps(Safeguard::KnownSum) {
            return Ok(false);
        }
        self.position.holds = Possession::Sum(point.sum);
        self.scanned.sum = point.sum;
        if !self.position.is_tagged() {
            // Below the fold, an op that is not in the page may have been forgotten.
            self.alike = if horizons.folded.id <= self.began {
                point.id.max(OpId(1))..next_op
            } else {
                self.began..OpId(self.began.0 + 1)
            };
        }
        Ok(true)
    }

    /// Chooses the ops of the next line. It ends with a page, so readers soon cut lines alike and share them.
    fn pick(
        &mut self,
        store: &Store,
        key: &BucketKey,
        mut pages: Vec<Page>,
        mut unread: impl Iterator<Item = Result<Page>>,
    ) -> Result<DataLine> {
        let picks = Vec::with_capacity(pages.iter().map(|page| page.entries.len()).sum::<usize>().min(256));
        let mut line = DataLine { name_hash: key.hash, picks, ..DataLine::default() };
        let (scanned_before, read) = (self.scanned.id, pages.len());
        let mut line_bytes = None;
        for number in 0.. {
            if number == pages.len() {
                let Some(page) = unread.next() else { break };
                pages.push(page?);
            }
            let page = &pages[number];
            adjoin(key.name(), self.scanned, page)?;
            for (index, entry) in page.entries.iter().enumerate() {
                if self.needs(entry) {
                    line.picks.push((number, index));
                    line.row_bytes += entry.row_len as usize;
                }
            }
            self.scanned = if page.end.id <= self.head.last_op { page.end } else { self.end_within(page)? };
            if line.row_bytes >= store.options.line_bytes
                && line.row_bytes
                    >= *line_bytes
                        .get_or_insert_with(|| self.line_bytes(store, line.row_bytes, number, &pages[..read]))
            {
                pages.truncate(number + 1);
                break;
            }
        }
        line.pages = pages;
        if self.scanned.id == scanned_before {
            return Err(Error::Damaged(format!("{} has no ops after {scanned_before}", key.name())));
        }
        Ok(line)
    }

    /// All that the tablet lacks is one line if it fits in two. Such a line moves no bookmark, and other tablets can be sent it
    /// with no read. `picked` is what it lacks of the pages through `number`.
    fn line_bytes(&self, store: &Store, picked: usize, number: usize, read: &[Page]) -> usize {
        let usual = store.options.line_bytes;
        let later = read.iter().skip(number + 1).flat_map(|page| &page.entries);
        let lacking = later.filter(|entry| self.needs(entry));
        let fits = matches!(read, [_, .., last] if last.end.id >= self.head.last_op)
            && (picked + lacking.map(|entry| entry.row_len as usize).sum::<usize>()) / 2 < usual;
        if fits { usize::MAX } else { usual }
    }

    #[inline]
    fn needs(&self, entry: &Entry) -> bool {
        if entry.id <= self.scanned.id || entry.id > self.head.last_op {
            false
        } else if entry.is_remove() {
            // A row that was born after the cursor began is dead at the checkpoint, so it was never sent.
            entry.born <= self.began && entry.id > self.position.floor()
        } else {
            !self.dead.as_ref().is_some_and(|(dead, _)| dead.contains(entry.id))
        }
    }

    /// The stored point of the head's last op, in a page that goes on past it.
    fn end_within(&self, page: &Page) -> Result<Point> {
        // An entry, as a rule, and then the markers need not be read.
        let entry = page.entries.binary_search_by_key(&self.head.last_op, |entry| entry.id);
        let point = match entry {
            Ok(at) => page.entries[at].point(),
            Err(_) => page.around(self.head.last_op)?.0,
        };
        // That op may be a REMOVE that was folded away. Then the head is the only record of its sum.
        Ok(if point.id == self.head.last_op {
            point
        } else {
            Point { id: self.head.last_op, sum: self.head.checksum }
        })
    }

    /// Ends the line at an id whose checksum every node knows: the head, or an op that the line sends.
    fn close(&mut self, store: &Store, key: &BucketKey, mut line: DataLine) -> Result<Step> {
        line.has_more = self.scanned.id < self.head.last_op;
        let last_sent = line.entries().next_back().map(Entry::point);
        let (end, tag) = match last_sent {
            _ if !line.has_more => (self.scanned, Era(0)),
            Some(point) if store.options.keeps(Safeguard::Tags) => (point, self.tag(point.id)),
            Some(point) => (point, Era(0)),
            None => return Ok(Step::Skipped),
        };
        if !line.has_more && end.sum != self.head.checksum {
            return Err(Error::Damaged(format!("the ops of {} do not add up to its checksum", key.name())));
        }

        let Possession::Sum(held) = self.position.holds else {
            unreachable!("a claim is resolved before any line")
        };
        let left_out = line.entries().fold(end.sum - held, |sum, entry| sum - entry.checksum);
        // A fresh tablet was promised this MOVE in `Head::fresh_op_count`. Only the last era's tag can leave it no id.
        let has_free_id = self.position.id.0 + 1 < end.id.wire().0;
        let is_promised = self.began == OpId::ZERO && self.head.has_history() && has_free_id;
        line.ends_with_move = !line.has_more && (is_promised || last_sent != Some(end));
        if line.has_more || line.ends_with_move || left_out != Checksum(0) {
            line.closing = Some((end.id.tagged(tag), left_out));
        }
        line.after = self.position().id;
        if let Some(old) = self.reset_from.take() {
            (line.resets, line.restarts) = (true, old.is_tagged());
        }
        let alike = std::mem::take(&mut self.alike);
        if !line.has_more && !line.resets {
            line.suits = alike;
        }
        let first_aim = if self.began == OpId::ZERO { self.checkpoint } else { self.position.first_aim };
        self.position = TabletPosition { first_aim, ..TabletPosition::sent(end, tag) };
        Ok(Step::Line(line))
    }

    /// The era before which a tablet at `id` needs no REMOVE. It is never 0, so it also marks the download as unfinished.
    fn tag(&self, id: OpId) -> Era {
        let era = if self.began == OpId::ZERO { Era::LAST } else { self.position.id.tag() }
            .min(self.checkpoint.era());
        era.max(id.era())
    }
}
