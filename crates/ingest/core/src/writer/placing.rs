//! Places the rows of the [backlog](super::backlog), at the log's pace.

use bucketsync_model::codec::Reader;
use bucketsync_row_index::{Key, TableId};

use super::backlog::{Backlog, Pass, ROWS_AT_ONCE, Urgency};
use super::{SourceWriter, Writer};
use crate::index::marks::Marks;
use crate::index::record::RowRecord;
use crate::stop::Result;

/// A pass remembers that it has placed a row with this many links, and at most so many such rows, which take 4 MB.
const MANY_LINKS: usize = 8;
const MOST_REMEMBERED_ROWS: usize = 200_000;
/// How many marks a replay places between one transaction's changes, in about a second. Then it leaves the rest to the commit, and
/// takes a loss for granted.
const MOST_EAGER_MARKS: usize = 100_000;

impl SourceWriter<'_> {
    /// Places the rows that must not wait for the stream's next message. Returns false if it has run out of room.
    ///
    /// Most wait for the commit, so that a parent which moves and moves back costs nothing.
    pub fn place_before_reading(&mut self) -> Result<bool> {
        // A replay has to supersede all that the lost log did, which may not have waited. But one that is compared with that
        // log must write the usual ops, and takes a loss for granted instead.
        let recorded = &self.state.identity.recorded;
        let is_eager = recorded.loss.is_undecided()
            && recorded.lost_stretches.is_empty()
            && self.intake().backlog.placed_marks < MOST_EAGER_MARKS;
        if self.progress().transaction.is_none() {
            self.intake_mut().backlog.placed_marks = 0;
        }
        match self.progress().transaction.is_none() || is_eager {
            true => self.place_served_rows(),
            false => self.work_off(Urgency::Immediate),
        }
    }

    /// Whether rows that are served have yet to follow a link that has changed.
    pub fn has_changed_links(&self) -> bool {
        self.intake().backlog.has_served_links()
    }

    /// Places all that a checkpoint waits for. Returns false if it has run out of room.
    pub fn place_served_rows(&mut self) -> Result<bool> {
        Ok(self.finish_deletes()? && self.work_off(Urgency::Served)?)
    }

    pub fn place_unserved_rows(&mut self) -> Result<bool> {
        self.work_off(Urgency::Unserved)
    }

    /// Call it before each row, in any loop that writes them. If it returns false, the rest must wait for a later event.
    pub fn make_room(&mut self) -> Result<bool> {
        Ok(self.work_off(Urgency::Immediate)? && self.pace())
    }

    /// The same for work behind the stream, which leaves half of the room to that.
    pub fn make_spare_room(&mut self) -> Result<bool> {
        Ok(self.make_room()? && self.window.has_spare_room())
    }

    fn work_off(&mut self, least: Urgency) -> Result<bool> {
        loop {
            if self.intake().backlog.next_due <= self.progress().clock
                && self.intake().backlog.urgency() < Some(Urgency::Immediate)
                && least > Urgency::Unserved
            {
                let pass = self.find_due_rows()?;
                self.intake_mut().backlog.passes.push(pass);
            }
            self.intake_mut().backlog.take_waiting_links(least);
            if self.intake().backlog.urgency() < Some(least) {
                return Ok(true);
            }
            match self.pass().found.last().copied() {
                None if let Some(&group) = self.pass().links.last().filter(|it| it.is_group()) => {
                    if !self.pace() {
                        return Ok(false);
                    }
                    if self.settle(group)? {
                        self.end_link()?;
                    }
                }
                None => self.search()?,
                Some(_) if !self.pace() => return Ok(false),
                Some(_) if self.move_more_marks()? => {}
                Some(row) => self.place_found(row)?,
            }
        }
    }

    fn pass(&mut self) -> &mut Pass {
        self.intake_mut().backlog.passes.last_mut().expect("one has begun")
    }

    fn find_due_rows(&mut self) -> Result<Pass> {
        let (id, clock, Writer { intakes, overlay, .. }) = (self.id, self.progress().clock, &mut **self);
        let Backlog { upcoming, horizon, next_due, .. } = &mut intakes[id].backlog;
        let rest = (*horizon <= clock).then(|| Key::due_in(*next_due..=clock));
        if rest.is_some() {
            let (later, unread) = overlay.scan(Key::due_in(clock + 1..=i64::MAX), ROWS_AT_ONCE)?;
            let later = later.iter().map(|(key, row)| Ok((key.due_time(), Key::read(&mut Reader(row))?)));
            *upcoming = later.collect::<Result<_>>()?;
            *horizon = unread.map_or(i64::MAX, |keys| keys.start().due_time());
        }
        let due = upcoming.extract_if(..=(clock, *Key::ALL.end()), |_| true);
        let found = due.map(|(_, row)| row).collect();
        *next_due = upcoming.first().map_or(*horizon, |(time, _)| *time.min(horizon));
        Ok(Pass::of_due_rows(found, rest))
    }

    /// A row stays in the pass until it is written, since a session may end at any error.
    fn place_found(&mut self, row: Key) -> Result {
        // The times at which rows are due are in one index, and each source has its own clock.
        if !self.owns(row)? {
            self.pass().found.pop();
            return Ok(());
        }
        let (links, pass) = (self.place_again(&self.intake().rules.clone(), row)?, self.pass());
        if links >= MANY_LINKS && pass.links.len() > 1 && pass.placed.len() < MOST_REMEMBERED_ROWS {
            pass.placed.insert(row);
        }
        pass.found.pop();
        self.count_placed_marks(links);
        Ok(())
    }

    /// Whether a row is this source's. A row of totals is in no source's table, and so goes by its definition.
    fn owns(&self, row: Key) -> Result<bool> {
        if row.table() != TableId::TOTALS {
            return Ok(self.source().tables.owns(row.table()));
        }
        let (bytes, rules) = (self.get(row)?, &self.intake().rules);
        let drafted = Marks::decode(RowRecord::decode(&bytes)?.marks)?.drafted;
        Ok(drafted.iter().filter_map(|(id, _)| rules.definition(*id)).all(|(_, it)| !it.tables.is_empty()))
    }

    pub(super) fn count_placed_marks(&mut self, marks: usize) {
        if self.progress().transaction.is_some() {
            self.intake_mut().backlog.placed_marks += marks;
        }
    }

    /// Moves the pass at hand to its next link or group, or ends it.
    fn end_link(&mut self) -> Result {
        let Pass { links, rest, .. } = self.pass();
        links.pop();
        *rest = links.last().map(|it| it.readers());
        self.intake_mut().backlog.passes.pop_if(|it| it.links.is_empty());
        Ok(self.overlay.read_ahead(&[], 0)?)
    }

    /// Finds the next rows of the pass at hand, or moves it to its next link, or ends it.
    fn search(&mut self) -> Result {
        let Some(keys) = self.pass().rest.clone() else { return self.end_link() };
        let (entries, rest) = self.overlay.scan(keys, ROWS_AT_ONCE)?;
        let found = entries.iter().map(|(_, row)| Key::read(&mut Reader(row)));
        let mut found = found.collect::<std::result::Result<Vec<_>, _>>()?;
        found.retain(|row| !self.pass().placed.contains(row));
        let keys = Vec::from_iter(found.iter().flat_map(|row| [*row, row.drafts()]));
        let applied = self.applied();
        self.overlay.read_ahead(&keys, applied)?;
        self.overlay.warm(keys.into_iter());
        found.reverse();
        (self.pass().found, self.pass().rest) = (found, rest);
        Ok(())
    }
}
