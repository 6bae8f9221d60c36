//! Keeps the links and the ordered index in step with a row's marks.
//!
//! A link is written whole, so a small row that lists many can change more than an entry holds. Its marks then move a few links at a
//! time. In each entry its record says just where the row is known, and that it is [unfinished](unfinished_rows). That puts it
//! in the backlog, so no checkpoint is published until this leader or the next has placed it again.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bucketsync_row_index::Key;
use itertools::{EitherOrBoth, Itertools};

use super::{ENTRY_BYTES, SourceWriter};
use crate::index::marks::{Mark, Marks};
use crate::index::record::{DefinitionId, RowRecord};
use crate::placement::{Link, Links, unfinished_rows};
use crate::rows::rules::Rules;
use crate::stop::Result;

/// A link's key, and the row's place among its readers.
const BYTES_PER_LINK: usize = 3 * size_of::<Key>();

/// Where a row is to be known, as in its [`Placement`](crate::placement::Placement).
pub(super) struct Move {
    pub row: Key,
    pub marks: Vec<Mark>,
    pub results: Vec<(Key, String)>,
    pub closes: Vec<(DefinitionId, Key)>,
}

impl SourceWriter<'_> {
    /// Takes the next step of a move that did not fit, which saves following all of the row's links for each. Returns whether there was one.
    pub(super) fn move_more_marks(&mut self) -> Result<bool> {
        let Some(wanted) = self.intake_mut().unmoved.take() else { return Ok(false) };
        let (row, bytes) = (wanted.row, self.get(wanted.row)?);
        let stored = RowRecord::decode(&bytes)?;
        let mut marks = Marks::decode(stored.marks)?;
        marks.marks =
            self.move_marks(&self.intake().rules.clone(), &marks.marks, wanted, Links::default())?;
        let marks = marks.encode();
        let stored = stored.shortened();
        self.replace(row, &stored, &RowRecord { marks: &marks, ..stored.clone() })?;
        Ok(true)
    }

    /// Returns the marks that the row has now. It reads all that it needs before it writes.
    pub(super) fn move_marks(
        &mut self,
        rules: &Rules,
        earlier: &[Mark],
        mut wanted: Move,
        mut links: Links,
    ) -> Result<Vec<Mark>> {
        let (mut edited, mut bytes, mut fits) = (BTreeMap::new(), 0, true);
        let moved = differences(earlier, &wanted.marks).filter_map(|it| it.into_left().link());
        for key in moved.chain(wanted.closes.iter().map(|(_, key)| *key)) {
            if edited.contains_key(&key) {
                continue;
            }
            fits = bytes < ENTRY_BYTES;
            if !fits {
                break;
            }
            let link = links.take(key, &|key| self.overlay.get(key.into()))?;
            bytes += BYTES_PER_LINK + link.bytes();
            edited.insert(key, link);
        }
        self.intake_mut().unmoved.take_if(|it| it.row == wanted.row);
        if fits {
            self.write_marks(rules, earlier, &wanted.marks, &wanted, edited)?;
            return Ok(wanted.marks);
        }

        let unfinished = Mark::Copied(unfinished_rows());
        if let Err(place) = wanted.marks.binary_search(&unfinished) {
            wanted.marks.insert(place, unfinished);
            self.intake_mut().backlog.add(unfinished_rows().members(), true);
        }
        let waits = |mark: &&Mark| mark.link().is_some_and(|key| !edited.contains_key(&key));
        let marks = earlier.iter().filter(waits).merge(wanted.marks.iter().filter(|it| !waits(it)));
        let marks = marks.copied().collect_vec();
        let closes = wanted.closes.iter().copied().filter(|(_, key)| !edited.contains_key(key)).collect();
        self.write_marks(rules, earlier, &marks, &wanted, edited)?;
        self.intake_mut().unmoved = Some(Move { closes, ..wanted });
        Ok(marks)
    }

    /// `edited` has the link of each mark that moves.
    fn write_marks(
        &mut self,
        rules: &Rules,
        earlier: &[Mark],
        next_marks: &[Mark],
        &Move { row, ref results, ref closes, .. }: &Move,
        mut edited: BTreeMap<Key, Link>,
    ) -> Result {
        let (mut changed, seed) = (Vec::new(), self.state.seed);
        for pair in differences(earlier, next_marks) {
            let (was, is) = (pair.has_left(), pair.has_right());
            let entry = if is { &row.to_bytes()[..] } else { &[] };
            match *pair.into_left() {
                Mark::Member(key, definition, hash) => {
                    let link = edited.get_mut(&key).expect("it has been read");
                    let from = &results[results.partition_point(|(of, _)| *of < key)..];
                    let mut own = from.iter().take_while(|(of, _)| *of == key);
                    let has_changed = match own.find(|(_, it)| Link::hash(key, it) == hash) {
                        Some((_, result)) => link.add(result).then_some(Cow::from(result)),
                        None => link.remove(key, hash).map(Cow::from),
                    };
                    let has_changed =
                        has_changed.map(|it| self.note_link_result(definition, &it)).transpose()?.is_some();
                    changed.extend((has_changed && link.count > 0).then_some((definition, key)));
                }
                Mark::Copied(key) => self.overlay.put(key.members().reader(row), entry),
                mark @ (Mark::Reads(key) | Mark::Counted(key)) => {
                    let link = edited.get_mut(&key).expect("it has been read");
                    link.count = (link.count + u64::from(is)).saturating_sub(was.into());
                    if mark == Mark::Reads(key) {
                        self.overlay.put(key.reader(row), entry);
                    }
                }
                Mark::Ends(..) => {}
                // Two times may have one key.
                Mark::Due(time)
                    if was
                        && next_marks.iter().any(
                            |it| matches!(*it, Mark::Due(next) if row.due(seed, next) == row.due(seed, time)),
                        ) => {}
                Mark::Due(time) => {
                    self.overlay.put(row.due(seed, time), entry);
                    if is {
                        self.intake_mut().backlog.note_due(time, row);
                    }
                }
            }
        }
        for &(definition, key) in closes {
            if let Some(link) = edited.get_mut(&key) {
                link.is_closed = true;
                changed.extend([(definition, key), (definition, key.members())]);
            }
        }
        for (definition, key) in changed {
            if let Some(target) = rules.target(definition) {
                self.intake_mut().backlog.add(key, target.is_active);
            }
        }
        for (key, link) in edited {
            self.overlay.put(key, &link.encode());
            if link.count == 0 {
                self.intake_mut().backlog.forget(key);
            }
        }
        Ok(())
    }
}

fn differences<'a>(earlier: &'a [Mark], next: &'a [Mark]) -> impl Iterator<Item = EitherOrBoth<&'a Mark>> {
    earlier.iter().merge_join_by(next, Ord::cmp).filter(|it| !it.is_both())
}
