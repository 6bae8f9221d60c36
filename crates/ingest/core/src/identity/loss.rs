//! Finds out whether a cold start has lost checkpoints that tablets may have seen.
//!
//! A download leaves out the rows that are superseded at its checkpoint. If it is cut off and that checkpoint is then lost,
//! those rows may be live again, behind the tablet's position. A bookmark says which checkpoint that was. For tablets that
//! have none, and for write checkpoints, the nodes are told of a loss before they serve.
//!
//! A restored disk looks like any other, but the source remembers:
//!
//! | A cold start finds | Verdict |
//! | --- | --- |
//! | That the slot has been acknowledged past the log, or cannot continue it for another reason | Lost |
//! | In the stream, a marker of ours that names an op id which the log lacks | Lost |
//! | Neither | Nothing that matters is lost: the same commits come again, and supersede the same rows |
//!
//! Markers cover what acknowledgements cannot. A slot goes back when Postgres crashes, and a repair's ops are in no
//! commit. So a repair ends only once it has left a trace: a marker that names its ops. A change that comes again and
//! can no longer be applied still supersedes its row, or counts as a loss.

use bucketsync_model::{Era, OpId};
use serde::{Deserialize, Serialize};

/// How many unconfirmed cold starts are told apart. Older gaps are joined, which can only raise a false alarm.
const MAX_GAPS: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Loss {
    /// For each cold start that is not yet confirmed, the last id that its log had and the one that it went on from.
    gaps: Vec<(OpId, OpId)>,
    /// Whether one of those cold starts has lost something, or may have. A later one does not make that good.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_found: bool,
    /// Every checkpoint that may have been lost is below this.
    before: Option<OpId>,
    /// From this era on, every node has tagged the positions of cut downloads. Release 0.1 did not.
    tagged_from: Option<Era>,
}

impl Loss {
    /// No tablet has downloaded anything yet.
    pub fn note_founding(&mut self) {
        self.tagged_from = Some(Era(0));
    }

    /// Every node is known to tag positions, while the log ends at this id.
    pub fn note_tagging(&mut self, id: OpId) {
        let next = Era(id.era().0 + 1);
        self.tagged_from = Some(self.tagged_from.map_or(next, |era| era.min(next)));
    }

    /// The record says that an earlier release has seen a node of 0.1.
    pub fn forget_tagging(&mut self) {
        self.tagged_from = None;
    }

    /// Whether a download that aimed past `id` may have been cut off at a position that looks like a finished one's.
    pub fn may_lack_tags(&self, id: OpId) -> bool {
        self.tagged_from.is_none_or(|era| id.era() < era)
    }

    /// A cold start has gone from id `last` to `next`, in a log that has been read from a source before.
    pub fn note_cold_start(&mut self, last: OpId, next: OpId) {
        self.gaps.push((last, next));
        if self.gaps.len() > MAX_GAPS {
            self.gaps[0].1 = self.gaps.remove(1).1;
        }
    }

    /// Whether a cold start has yet to be confirmed. A new slot then leaves unknown what came after the log.
    pub fn is_undecided(&self) -> bool {
        !self.gaps.is_empty()
    }

    /// Whether a cold start has yet to be confirmed, and nothing has shown a loss since the last that was.
    pub fn is_unsuspected(&self) -> bool {
        self.is_undecided() && !self.is_found
    }

    /// Whether a marker that names this id, as committed in this dataset, shows that the log has lost entries.
    pub fn is_shown_by(&self, id: OpId) -> bool {
        self.gaps.iter().any(|&(last, next)| last < id && id < next)
    }

    /// Takes checkpoints for lost. The cold start has already moved `last_id` past every id that was published.
    pub fn assume(&mut self, last_id: OpId) {
        tracing::info!(
            "checkpoints may have been lost; a tablet that had one will download its buckets again"
        );
        (self.gaps, self.is_found, self.before) = (Vec::new(), true, Some(last_id));
    }

    pub fn has_happened(&self) -> bool {
        self.before.is_some()
    }

    /// Ends the search, and returns an id above every checkpoint that may have been lost.
    pub fn decide(&mut self) -> Option<OpId> {
        (self.gaps, self.is_found) = (Vec::new(), false);
        self.before
    }

    /// Whether a download that aims at this id would be taken for one that aimed at a lost checkpoint.
    pub fn shares_era_with(&self, id: OpId) -> bool {
        self.before.is_some_and(|before| before.era() == id.era())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_counts_through_further_cold_starts_until_one_is_confirmed() {
        let (mut loss, id) = (Loss::default(), |era| Era(era).start());
        loss.note_cold_start(id(1), id(2));
        assert!(loss.is_unsuspected());
        loss.assume(id(2));
        loss.note_cold_start(id(2), id(3));
        assert!(loss.is_undecided() && !loss.is_unsuspected());
        loss.decide();
        loss.note_cold_start(id(3), id(4));
        assert!(loss.is_unsuspected());
    }
}
