//! What the row index holds for a query that keeps [the first rows or the totals](bucketsync_rules::GroupPlan) of each group.
//!
//! Each row's record lists its [`Membership`]s. Writing a row moves them in their [`Group`]s, in the same entry, so a group is always just
//! what its members' records say. What tablets get of a group may then be out of date: the wrong members are shown, or its row of totals is
//! stale. Such a group waits in the backlog, as a changed link does, and is *settled* before the next checkpoint.
//!
//! So copies, repairs, `TRUNCATE` and the tidying after a deploy need to know nothing of groups. They write rows.

mod admission;
pub mod gaps;
mod open;
mod tree;

use std::cmp::Ordering;

use bucketsync_model::codec::{Malformed, Reader, put_bytes, put_varint};
use bucketsync_row_index::Key;
use bucketsync_rules::{GroupMember, GroupPlan, Totals, TotalsRow};

pub use self::admission::Admission;
pub use self::open::OpenGroups;
pub use self::tree::Read;
use self::tree::{Pages, Tree};
use crate::IndexError;
use crate::index::marks::{GroupRole, Membership};
use crate::index::record::DefinitionId;
use crate::placement::Draft;

type Result<T = ()> = std::result::Result<T, IndexError>;

/// A member is judged out of its turn if fewer than this many turns come before it.
const MOST_TURNS_AHEAD: u64 = 256;
const RANKED: u8 = 0;
const COUNTED: u8 = 1;
const OF_ANOTHER_KIND: Malformed = Malformed("a row is a member of another kind of group");

#[derive(Clone, Debug)]
pub struct Group {
    key: Key,
    pub definition: DefinitionId,
    kind: Kind,
    pages: Pages,
}

/// An entry of a tree is a member's values, or one of its candidates, and then the key of its record.
#[derive(Clone, Debug)]
enum Kind {
    /// Once it is settled, `shown` has the first `limit` members.
    Ranked { limit: u32, shown: Tree, hidden: Tree },
    Counted {
        members: u64,
        /// The parameters, the id and the other columns of its row of totals.
        row: [String; 3],
        totals: Totals,
        /// By the number of their total.
        candidates: Vec<Tree>,
    },
}

/// The next step in settling a ranked group.
pub struct Turn {
    pub row: Key,
    pub from: Membership,
    pub to: Membership,
}

/// Most keys have few bytes that are not zero. Two bytes mark those, and end the entry. The last is the key's kind, which never is zero,
/// so its mark is left out to say that a sort key follows. Ties then fall as they do with none.
fn entry(values: &[u8], row: Key) -> Vec<u8> {
    let (mut entry, mut present) = (Vec::with_capacity(values.len() + 18), 0u16);
    entry.extend_from_slice(values);
    for byte in row.bits().to_le_bytes() {
        present = present << 1 | u16::from(byte != 0);
        entry.extend((byte != 0).then_some(byte));
    }
    if row.sort_key() != 0 {
        entry.extend(row.sort_key().to_le_bytes());
        present &= !1;
    }
    entry.extend(present.to_le_bytes());
    entry
}

fn split_entry(entry: &[u8]) -> Result<(&[u8], Key)> {
    let split = || {
        let (mut rest, mut present) =
            entry.split_last_chunk().map(|(rest, it)| (rest, u16::from_le_bytes(*it)))?;
        let (mut bits, mut sort_key) = (0, 0);
        if present & 1 == 0 {
            (rest, sort_key) = rest.split_last_chunk().map(|(rest, it)| (rest, u64::from_le_bytes(*it)))?;
            present |= 1;
        }
        for place in 0..16 {
            let byte;
            (byte, rest) = if present >> place & 1 == 0 { (&0, rest) } else { rest.split_last()? };
            bits = bits << 8 | u128::from(*byte);
        }
        Some((rest, Key::from_bits(bits).with_sort_key(sort_key)))
    };
    Ok(split().ok_or(Malformed("a group's entry has no row"))?)
}

/// Labels a group's totals, and how many candidates each has, apart from each other and from the roles.
fn labelled(
    totals: &Totals,
    candidates: impl Iterator<Item = (usize, u64)>,
) -> impl Iterator<Item = (u64, u64)> {
    (1 << 32..).zip(totals.residues()).chain(candidates.map(|(nth, count)| (2 << 32 | nth as u64, count)))
}

impl Group {
    fn ranked(key: Key, definition: DefinitionId, limit: u32) -> Self {
        let kind = Kind::Ranked { limit, shown: Tree::default(), hidden: Tree::default() };
        Self { key, definition, kind, pages: Pages::new(key, 0) }
    }

    fn counted(key: Key, definition: DefinitionId, row: [&str; 3]) -> Self {
        let (row, totals) = (row.map(String::from), Totals::default());
        let kind = Kind::Counted { members: 0, row, totals, candidates: Vec::new() };
        Self { key, definition, kind, pages: Pages::new(key, 0) }
    }

    /// `None` if it has no member.
    fn load(key: Key, read: Read) -> Result<Option<Self>> {
        let bytes = read(key)?;
        (!bytes.is_empty()).then(|| Self::decode(key, &bytes)).transpose()
    }

    pub fn decode(key: Key, bytes: &[u8]) -> Result<Self> {
        let reader = &mut Reader(bytes);
        let (definition, pages) = (reader.varint32()?, Pages::new(key, reader.varint()?));
        let kind = match reader.u8()? {
            RANKED => Kind::Ranked {
                limit: reader.varint32()?,
                shown: Tree::decode(reader)?,
                hidden: Tree::decode(reader)?,
            },
            COUNTED => Kind::Counted {
                members: reader.varint()?,
                row: [reader.str()?, reader.str()?, reader.str()?].map(String::from),
                totals: Totals::decode(reader)?,
                candidates: (0..reader.varint()?)
                    .map(|_| Tree::decode(reader))
                    .collect::<std::result::Result<_, _>>()?,
            },
            _ => return Err(Malformed("a group is of an unknown kind").into()),
        };
        Ok(Self { key, definition, kind, pages })
    }

    /// Gives each value that has changed since it was loaded. An empty one is a removal.
    fn store(&self, mut put: impl FnMut(Key, &[u8])) {
        let mut out = Vec::with_capacity(1024);
        put_varint(&mut out, self.definition.into());
        put_varint(&mut out, self.pages.count);
        match &self.kind {
            _ if self.is_empty() => out.clear(),
            Kind::Ranked { limit, shown, hidden } => {
                out.push(RANKED);
                put_varint(&mut out, (*limit).into());
                [shown, hidden].iter().for_each(|tree| tree.encode(&mut out));
            }
            Kind::Counted { members, row, totals, candidates } => {
                out.push(COUNTED);
                put_varint(&mut out, *members);
                row.iter().for_each(|text| put_bytes(&mut out, text.as_bytes()));
                totals.encode(&mut out);
                put_varint(&mut out, candidates.len() as u64);
                candidates.iter().for_each(|tree| tree.encode(&mut out));
            }
        }
        put(self.key, &out);
        self.pages.changed().for_each(|(key, page)| put(key, page));
    }

    /// What [`Self::store`] would give, roughly.
    fn changed_bytes(&self) -> usize {
        let own = match &self.kind {
            Kind::Ranked { shown, hidden, .. } => shown.root_bytes() + hidden.root_bytes(),
            Kind::Counted { row, totals, candidates, .. } => {
                row.iter().map(String::len).chain(candidates.iter().map(Tree::root_bytes)).sum::<usize>()
                    + totals.encoded_bytes()
            }
        };
        32 + own + self.pages.changed_bytes
    }

    pub fn key(&self) -> Key {
        self.key
    }

    pub fn has_totals(&self) -> bool {
        matches!(self.kind, Kind::Counted { .. })
    }

    fn is_empty(&self) -> bool {
        match &self.kind {
            Kind::Ranked { shown, hidden, .. } => shown.len() + hidden.len() == 0,
            Kind::Counted { members, .. } => *members == 0,
        }
    }

    pub fn add(&mut self, row: Key, member: &Membership, read: Read) -> Result {
        self.edit(row, member, |tree, entry, pages| tree.insert(entry, pages, read))?;
        if let Kind::Counted { members, totals, .. } = &mut self.kind {
            totals.add(&member.values)?;
            *members += 1;
        }
        Ok(())
    }

    pub fn remove(&mut self, row: Key, member: &Membership, read: Read) -> Result {
        self.edit(row, member, |tree, entry, pages| tree.remove(entry, pages, read))?;
        if let Kind::Counted { members, totals, .. } = &mut self.kind {
            totals.remove(&member.values)?;
            *members = members.checked_sub(1).ok_or(Malformed("a group lacks a member"))?;
        }
        Ok(())
    }

    /// As [`Self::remove`], for a group that is served no more. It may be one that `verify` found to lack the member.
    pub fn discard(&mut self, row: Key, member: &Membership, read: Read) -> Result {
        self.edit(row, member, |tree, entry, pages| match tree.contains(entry, pages, read)? {
            true => tree.remove(entry, pages, read),
            false => Ok(()),
        })?;
        if let Kind::Counted { members, totals, .. } = &mut self.kind {
            _ = totals.remove(&member.values);
            *members = members.saturating_sub(1);
        }
        Ok(())
    }

    /// Its counts and sums, each after a label. Under each label, the [figures of its members](Self::figures_of) add up to that.
    pub fn figures(&self) -> Vec<(u64, u64)> {
        match &self.kind {
            Kind::Ranked { shown, hidden, .. } => {
                vec![(GroupRole::Shown as u64, shown.len()), (GroupRole::Hidden as u64, hidden.len())]
            }
            Kind::Counted { members, totals, candidates, .. } => {
                let candidates = candidates.iter().map(Tree::len).enumerate();
                [(GroupRole::Counted as u64, *members)]
                    .into_iter()
                    .chain(labelled(totals, candidates))
                    .collect()
            }
        }
    }

    pub fn figures_of(member: &Membership) -> Result<Vec<(u64, u64)>> {
        let (mut figures, mut totals) = (vec![(member.role as u64, 1)], Totals::default());
        if member.role == GroupRole::Counted {
            totals.add(&member.values)?;
            figures.extend(labelled(&totals, Totals::candidates(&member.values).map(|(nth, _)| (nth, 1))));
        }
        Ok(figures)
    }

    /// Whether it is as this draft of a member would make it: with that limit, or with that bucket, id and other columns for its totals.
    pub fn is_made_by(&self, draft: &Draft, plan: &GroupPlan) -> bool {
        match (&self.kind, plan, GroupMember::of(draft.parameters)) {
            (Kind::Ranked { limit, .. }, GroupPlan::First(wanted), Some(_)) => limit == wanted,
            (Kind::Counted { row, .. }, GroupPlan::Totals(_), Some(member)) => {
                *row == [member.parameters, draft.object_id, draft.data]
            }
            _ => false,
        }
    }

    /// Whether its trees have the member where its record says.
    pub fn has(&mut self, row: Key, member: &Membership, read: Read) -> Result<bool> {
        let mut has_all = true;
        self.edit(row, member, |tree, entry, pages| {
            tree.contains(entry, pages, read).map(|has| has_all &= has)
        })?;
        Ok(has_all)
    }

    /// Visits each of a member's entries, with the tree that it belongs in.
    fn edit(
        &mut self,
        row: Key,
        member: &Membership,
        mut visit: impl FnMut(&mut Tree, &[u8], &mut Pages) -> Result,
    ) -> Result {
        match (&mut self.kind, member.role) {
            (Kind::Ranked { shown: tree, .. }, GroupRole::Shown)
            | (Kind::Ranked { hidden: tree, .. }, GroupRole::Hidden) => {
                visit(tree, &entry(&member.values, row), &mut self.pages)
            }
            (Kind::Counted { candidates, .. }, GroupRole::Counted) => Totals::candidates(&member.values)
                .try_for_each(|(nth, candidate)| {
                    candidates.resize_with(candidates.len().max(nth + 1), Tree::default);
                    visit(&mut candidates[nth], &entry(candidate, row), &mut self.pages)
                }),
            _ => Err(OF_ANOTHER_KIND.into()),
        }
    }

    /// Whether a new member is worth showing before the group is settled, which saves writing it twice. At most one too many is ever
    /// shown, so a large transaction or a copy does not send every row that comes first for a moment.
    fn shows_at_once(&self, row: Key, values: &[u8], read: Read) -> Result<bool> {
        let Kind::Ranked { limit, shown, hidden } = &self.kind else { return Err(OF_ANOTHER_KIND.into()) };
        Ok(shown.len() < u64::from(*limit) && hidden.len() == 0
            || shown.len() <= u64::from(*limit)
                && shown.last(&self.pages, read)?.is_some_and(|last| entry(values, row) < last))
    }

    /// Whether it can be told without reading a page that there is nothing to settle.
    pub fn shows_all(&self) -> bool {
        matches!(&self.kind, Kind::Ranked { limit, shown, hidden } if hidden.len() == 0 && shown.len() <= u64::from(*limit))
    }

    /// `None` once the right members are shown. No member is shown only to be hidden again.
    pub fn next_turn(&self, read: Read) -> Result<Option<Turn>> {
        let Kind::Ranked { limit, shown, hidden } = &self.kind else { return Ok(None) };
        let (found, from, to) = match shown.len().cmp(&u64::from(*limit)) {
            Ordering::Greater => (shown.last(&self.pages, read)?, GroupRole::Shown, GroupRole::Hidden),
            room => {
                let mut next = hidden.first(&self.pages, read)?;
                if room.is_eq() && next.is_some() && shown.last(&self.pages, read)? < next {
                    next = None;
                }
                (next, GroupRole::Hidden, GroupRole::Shown)
            }
        };
        let Some(found) = found else { return Ok(None) };
        let (values, row) = split_entry(&found)?;
        let member = |role| Membership { group: self.key, role, values: values.to_vec() };
        Ok(Some(Turn { row, from: member(from), to: member(to) }))
    }

    /// The role that a later turn would give this member, if that is another and the turn is near.
    pub fn later_role(&self, row: Key, member: &Membership, read: Read) -> Result<Option<GroupRole>> {
        let Kind::Ranked { limit, shown, hidden } = &self.kind else { return Ok(None) };
        let (entry, limit) = (entry(&member.values, row), u64::from(*limit));
        let hidden_before = |most| hidden.count(Ordering::Less, &entry, most, &self.pages, read);
        let shown_after = |most| shown.count(Ordering::Greater, &entry, most, &self.pages, read);
        Ok(if member.role == GroupRole::Shown {
            let spare =
                (shown.len() + hidden_before(MOST_TURNS_AHEAD)?).saturating_sub(limit).min(MOST_TURNS_AHEAD);
            (spare > 0 && shown_after(spare)? < spare).then_some(GroupRole::Hidden)
        } else {
            let free =
                (limit + shown_after(MOST_TURNS_AHEAD)?).saturating_sub(shown.len()).min(MOST_TURNS_AHEAD);
            (free > 0 && hidden_before(free)? < free).then_some(GroupRole::Shown)
        })
    }

    /// The parameters, the id and the data of its row of totals.
    pub fn totals_row(&self, form: &TotalsRow, read: Read) -> Result<(&str, &str, String)> {
        let Kind::Counted { row: [parameters, id, data], totals, candidates, .. } = &self.kind else {
            return Err(OF_ANOTHER_KIND.into());
        };
        let least = candidates.iter().map(|tree| {
            tree.first(&self.pages, read)?.map(|entry| Ok(split_entry(&entry)?.0.to_vec())).transpose()
        });
        Ok((parameters, id, totals.row(form, data, &least.collect::<Result<Vec<_>>>()?)?))
    }
}
