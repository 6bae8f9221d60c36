//! The part of a row's record that is about its drafts.

use bucketsync_model::codec::{Malformed, Reader, put_bytes, put_varint};
use bucketsync_row_index::Key;
use smallvec::SmallVec;

use crate::index::record::DefinitionId;

/// A place where the row index knows of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    /// It is among the readers of this link.
    Reads(Key),
    /// It gives this link, of this definition, the result with this hash.
    Member(Key, DefinitionId, u64),
    /// It is to be placed again if this link is closed.
    Copied(Key),
    /// It is among this user's direct grants, or serves this element of its list directly.
    Counted(Key),
    /// It is to be placed again at this time.
    Due(i64),
    /// Its outputs in this definition stay as they are until this time, and then go. So no drafts of them are kept.
    Ends(DefinitionId, i64),
}

impl Mark {
    /// The link that has to be written when the mark comes or goes.
    pub fn link(&self) -> Option<Key> {
        match *self {
            Self::Reads(key) | Self::Member(key, ..) | Self::Counted(key) => Some(key),
            Self::Copied(_) | Self::Due(_) | Self::Ends(..) => None,
        }
    }
}

/// A row's place in a [group](crate::groups).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Membership {
    pub group: Key,
    pub role: GroupRole,
    /// As [`GroupMember::values`](bucketsync_rules::GroupMember::values).
    pub values: Vec<u8>,
}

/// Each is stored as its number, which follows those of the marks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupRole {
    /// It is among its group's first rows, and so is placed.
    Shown = 6,
    Hidden = 7,
    /// It is a part of its group's totals.
    Counted = 8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Marks {
    /// Each definition that the row has drafts in, rising, with their hash.
    pub drafted: SmallVec<[(DefinitionId, u64); 2]>,
    /// As [`Output::is_contested`](crate::rows::outputs::Output::is_contested). All of the row's outputs are then drafted.
    pub is_contested: bool,
    /// Whether the row was left out of something before it came to be placed.
    pub is_left_out: bool,
    /// Sorted.
    pub marks: Vec<Mark>,
    /// By group.
    pub memberships: Vec<Membership>,
}

impl Marks {
    pub fn has(&self, mark: Mark) -> bool {
        self.marks.binary_search(&mark).is_ok()
    }

    /// Whether the row is in a join, or is still being moved out of one.
    pub fn is_linked(&self) -> bool {
        self.marks.iter().any(|it| !matches!(it, Mark::Due(_) | Mark::Ends(..)))
    }

    pub fn membership(&self, group: Key) -> Option<&Membership> {
        self.memberships.binary_search_by_key(&group, |it| it.group).ok().map(|nth| &self.memberships[nth])
    }

    pub fn hash_of(&self, definition: DefinitionId) -> Option<u64> {
        self.drafted.iter().find(|(it, _)| *it == definition).map(|(_, hash)| *hash)
    }

    pub fn end_of(&self, definition: DefinitionId) -> Option<i64> {
        self.marks.iter().find_map(|mark| match *mark {
            Mark::Ends(of, time) if of == definition => Some(time),
            _ => None,
        })
    }

    /// Those of `drafted` whose drafts are in the row index.
    pub fn kept(&self) -> impl Iterator<Item = &(DefinitionId, u64)> {
        self.drafted.iter().filter(|(definition, _)| self.end_of(*definition).is_none())
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let header = if reader.is_empty() { 0 } else { reader.varint()? };
        let mut marks =
            Self { is_contested: header & 1 != 0, is_left_out: header & 2 != 0, ..Self::default() };
        for _ in 0..header >> 2 {
            marks.drafted.push((reader.varint32()?, reader.u64()?));
        }
        while !reader.is_empty() {
            let kind = reader.u8()?;
            let roles = [GroupRole::Shown, GroupRole::Hidden, GroupRole::Counted];
            if let Some(role) = roles.into_iter().find(|it| *it as u8 == kind) {
                let (group, values) = (Key::read(&mut reader)?, reader.bytes()?.to_vec());
                marks.memberships.push(Membership { group, role, values });
                continue;
            }
            marks.marks.push(match kind {
                0 => Mark::Reads(Key::read(&mut reader)?),
                1 => Mark::Member(Key::read(&mut reader)?, reader.varint32()?, reader.u64()?),
                2 => Mark::Counted(Key::read(&mut reader)?),
                3 => Mark::Due(reader.u64()?.cast_signed()),
                4 => Mark::Copied(Key::read(&mut reader)?),
                5 => Mark::Ends(reader.varint32()?, reader.u64()?.cast_signed()),
                _ => return Err(Malformed("a row has an unknown mark")),
            });
        }
        Ok(marks)
    }

    /// Empty for a row with no drafts, once it has left all its links.
    pub fn encode(&self) -> Vec<u8> {
        if self.drafted.is_empty() && self.marks.is_empty() {
            return Vec::new();
        }
        let mut out = Vec::with_capacity(64);
        let flags = u64::from(self.is_left_out) << 1 | u64::from(self.is_contested);
        put_varint(&mut out, (self.drafted.len() as u64) << 2 | flags);
        for &(definition, hash) in &self.drafted {
            put_varint(&mut out, definition.into());
            out.extend(hash.to_le_bytes());
        }
        for &mark in &self.marks {
            match mark {
                Mark::Reads(key) => out.extend([0].into_iter().chain(key.to_bytes())),
                Mark::Member(key, definition, result) => {
                    out.extend([1].into_iter().chain(key.to_bytes()));
                    put_varint(&mut out, definition.into());
                    out.extend(result.to_le_bytes());
                }
                Mark::Copied(key) => out.extend([4].into_iter().chain(key.to_bytes())),
                Mark::Counted(key) => out.extend([2].into_iter().chain(key.to_bytes())),
                Mark::Due(time) => out.extend([3].into_iter().chain(time.to_le_bytes())),
                Mark::Ends(definition, time) => {
                    out.push(5);
                    put_varint(&mut out, definition.into());
                    out.extend(time.to_le_bytes());
                }
            }
        }
        for Membership { group, role, values } in &self.memberships {
            out.extend([*role as u8].into_iter().chain(group.to_bytes()));
            put_bytes(&mut out, values);
        }
        out
    }
}
