//! Which history a tablet is from, and how much of it this cluster shares.
//!
//! A reboot and a restore leave the same bytes on the servers, and after a restore the same op ids are used again. So each
//! cold start begins a [`Branch`] with a random name. A tablet keeps that name as a bucket with no rows, its *bookmark*, and
//! so repeats it in every request.
//!
//! The [`Ancestry`] says where each branch ended. It is stored as the rows of a bucket, which every copy of a store carries.
//! A cold start adds about 200 bytes to it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::codec::Malformed;
use crate::{BatchBuilder, Change, Cohorts, OpId, Row};

pub const ANCESTRY_BUCKET: &str = "!ancestry[]";

const BOOKMARK_START: &str = "!bookmark[\"";
const BOOKMARK_END: &str = "\"]";

/// The stretch of history from one cold start to the next. The default is all that came before the first named one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Branch(pub u128);

impl Branch {
    /// The name of the bucket that marks a tablet as being from this branch.
    pub fn bookmark(self) -> String {
        format!("{BOOKMARK_START}{:032x}{BOOKMARK_END}", self.0)
    }

    /// The inverse of [`Branch::bookmark`].
    pub fn of_bookmark(bucket: &str) -> Option<Self> {
        let digits = bucket.strip_prefix(BOOKMARK_START)?.strip_suffix(BOOKMARK_END)?;
        let is_ours = digits.len() == 32 && digits.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
        u128::from_str_radix(digits, 16).ok().filter(|_| is_ours).map(Self)
    }
}

/// One row of the [`ANCESTRY_BUCKET`]. None is ever changed or removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AncestryEntry {
    /// A cold start found that the log ended at `after`, and began this branch.
    Fork {
        branch: Branch,
        after: OpId,
    },
    /// Nothing proves that the ids above `after` were not used before. Only a bookmark can vouch for one.
    Doubt {
        after: OpId,
    },
    Replay(Replay),
    /// The replay proves nothing about the buckets of other cohorts.
    PartialReplay(Cohorts, Replay),
}

/// What a cold start has proven about the ops that it lost, by reading the same commits again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replay {
    /// The branch that ends here went on, and is accounted for through the id `lost_through`.
    pub after: OpId,
    pub lost_through: OpId,
    /// It changed no bucket that has none of our ops above the first of these and through the second.
    pub touched_after: OpId,
    pub touched_through: OpId,
}

impl AncestryEntry {
    pub fn append_to(self, batch: &mut BatchBuilder) {
        let (id, data) =
            (batch.last_id().to_string(), serde_json::to_string(&self).expect("it is plain data"));
        let row = Row { object_type: "ancestry", object_id: &id, subkey: "", data: &data };
        batch.push(ANCESTRY_BUCKET, Change::Put { replaces: None }, &row, row.digest());
    }

    pub fn decode(row: Row) -> Result<Self, Malformed> {
        serde_json::from_str(row.data).map_err(|_| Malformed("an entry of the ancestry is unknown"))
    }
}

/// The branches that this history is made of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ancestry {
    current: Branch,
    began: OpId,
    /// The last id of each earlier branch.
    ends: BTreeMap<Branch, OpId>,
    doubted_after: Option<OpId>,
    replays: Vec<(Cohorts, Replay)>,
}

impl Ancestry {
    /// Takes the entries in order, each with the id of its op.
    pub fn add(&mut self, id: OpId, entry: AncestryEntry) {
        match entry {
            AncestryEntry::Fork { branch, after } => {
                self.ends.insert(self.current, after);
                (self.current, self.began) = (branch, id);
            }
            AncestryEntry::Doubt { after } => self.doubted_after = Some(after.min(self.unmarked_through())),
            AncestryEntry::Replay(replay) => self.replays.push((Cohorts::ALL, replay)),
            AncestryEntry::PartialReplay(cohorts, replay) => self.replays.push((cohorts, replay)),
        }
    }

    pub fn current(&self) -> Branch {
        self.current
    }

    /// The first id of the current branch.
    pub fn began(&self) -> OpId {
        self.began
    }

    /// An id that a tablet from this branch holds means the same here, if it is no later than this and was not skipped.
    /// `None` if the whole branch was lost.
    pub fn shared_through(&self, branch: Branch) -> Option<OpId> {
        if branch == self.current {
            return Some(OpId::MAX);
        }
        let end = *self.ends.get(&branch)?;
        // Nothing was drawn for the first branch, so its name proves no more than none.
        Some(if branch == Branch::default() { end.min(self.unmarked_through()) } else { end })
    }

    /// The replay that accounts for a bucket at a lost id, if the tablet's bookmark is [shared through](Self::shared_through) that much.
    /// The bookmark of a later branch counts too, since it was given only beside positions that had been judged.
    pub fn replay_of(&self, bucket: &str, id: OpId, shared_through: OpId) -> Option<Replay> {
        let own = self.replays.iter().filter(|(cohorts, _)| cohorts.has_bucket(bucket));
        own.map(|(_, replay)| *replay)
            .find(|it| it.after <= shared_through && it.after < id && id <= it.lost_through)
    }

    /// As [`Self::shared_through`], for a tablet with no bookmark, as from release 0.3.
    pub fn unmarked_through(&self) -> OpId {
        self.doubted_after.unwrap_or(OpId::MAX)
    }
}

/// What the log confirms in place of an incarnation, once a cold start has been in doubt. Stores since release 0.4 hold this form.
pub const fn fenced_incarnation(incarnation: u64) -> u64 {
    incarnation ^ 1 << 63
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bookmark_as_we_spell_it_names_a_branch() {
        for branch in [0, 0xab, u128::MAX].map(Branch) {
            assert_eq!(Branch::of_bookmark(&branch.bookmark()), Some(branch));
        }
        let name = Branch(0xab).bookmark();
        for other in [name.replace("ab", "AB"), name.replacen('0', "+", 1), name.replacen('0', "", 1)] {
            assert_eq!(Branch::of_bookmark(&other), None);
        }
    }

    #[test]
    fn stored_entries_keep_their_meaning() {
        let decode = |data| AncestryEntry::decode(Row { data, ..Row::default() });
        assert_eq!(
            decode(r#"{"fork":{"branch":340282366920938463463374607431768211455,"after":7}}"#),
            Ok(AncestryEntry::Fork { branch: Branch(u128::MAX), after: OpId(7) })
        );
        assert_eq!(decode(r#"{"doubt":{"after":7}}"#), Ok(AncestryEntry::Doubt { after: OpId(7) }));
        let [after, lost_through, touched_after, touched_through] = [2, 3, 1, 9].map(OpId);
        assert_eq!(
            decode(
                r#"{"partial_replay":[5,{"after":2,"lost_through":3,"touched_after":1,"touched_through":9}]}"#
            ),
            Ok(AncestryEntry::PartialReplay(
                Cohorts::from_iter([0, 2]),
                Replay { after, lost_through, touched_after, touched_through }
            ))
        );
        assert!(decode(r#"{"other":{}}"#).is_err());
    }
}
