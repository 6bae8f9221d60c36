//! What a recovering voter is given to take part in Raft again.

use serde::{Deserialize, Serialize};

use crate::{Lineage, LogId};

/// Everything that a voter may have acknowledged and forgotten, and that still matters, is in any log that has
/// reached this entry. So the voter helps to elect no shorter log, not even its own.
///
/// That also covers a forgotten vote, with no need for it to expire. The campaign that got it began before the
/// admission point was written, so the majority that holds the admission point refuses that candidate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AdmissionPoint {
    pub incarnation: u64,
    pub entry: LogId,
}

impl AdmissionPoint {
    /// Whether the voter may help to elect a log that ends with `last`.
    pub fn is_reached_by(self, last: Option<LogId>) -> bool {
        last >= Some(self.entry)
    }
}

/// The right to vote in one incarnation, until the process ends.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Admission {
    pub lineage: Lineage,
    /// The entry of the [`AdmissionPoint`].
    pub entry: LogId,
    /// The voter begins as if it had voted in this term for the node that admitted it.
    pub term: u64,
}

impl Admission {
    /// For a voter that was recovering before the leader wrote `committed`.
    pub fn by_leader(lineage: Lineage, committed: LogId) -> Self {
        Self { lineage, entry: committed, term: committed.term }
    }

    pub fn admission_point(&self) -> AdmissionPoint {
        let incarnation = self.lineage.incarnation().expect("an admission is to some incarnation");
        AdmissionPoint { incarnation, entry: self.entry }
    }
}

/// A cold start's admission, for the voters whose logs its coordinator saw. Each is known by the nonce that it
/// reported, so one that has done anything since then is no longer invited.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Invitation {
    pub admission: Admission,
    pub nonces: Vec<u64>,
}
