//! Finds out whether a cold start has lost checkpoints that tablets may have seen.
//!
//! A download leaves out the rows that are superseded at its checkpoint. If it is cut off and that checkpoint is then lost,
//! those rows may be live again, behind the tablet's position. So the nodes are told of a loss before they serve.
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
//! commit. So a repair ends only once it has left a [`Trace`].

use bucketsync_model::{Event, OpId};
use serde::{Deserialize, Serialize};

use crate::pipeline::Context;

/// Of cold starts in a row that were never confirmed. Older gaps are joined, which can only raise a false alarm.
const MAX_GAPS: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Loss {
    /// Until a cold start is confirmed: the last id that its log had, and the one that it went on from.
    gaps: Vec<(OpId, OpId)>,
    /// Every checkpoint that may have been lost is below this.
    before: Option<OpId>,
}

/// How far the source's markers show the log to have got, in one term.
#[derive(Default)]
pub struct Trace {
    /// The highest id that a repair waits for.
    pub wanted: OpId,
    /// The id that the last marker to be committed in the source names.
    pub marked: OpId,
}

impl Trace {
    /// Whether a marker names all that was written through `written`. If that is `None`, it becomes all so far.
    pub fn covers(cx: &mut Context, written: &mut Option<OpId>) -> bool {
        let id = *written.get_or_insert_with(|| {
            cx.writer.seal();
            cx.writer.progress.last_id
        });
        cx.trace.wanted = cx.trace.wanted.max(id);
        cx.trace.marked >= id
    }
}

impl Loss {
    /// A cold start has skipped the ids after `last`, in a log that has been read from a source before.
    pub(super) fn note_cold_start(cx: &mut Context, last: OpId) {
        let next = cx.writer.progress.last_id;
        let gaps = &mut cx.writer.state_mut().identity.loss.gaps;
        gaps.push((last, next));
        if gaps.len() > MAX_GAPS {
            gaps[0].1 = gaps.remove(1).1;
        }
    }

    /// The stream starts from a new slot, so what came after the log is unknown.
    pub fn note_new_slot(cx: &mut Context) {
        if !cx.state().identity.loss.gaps.is_empty() {
            Self::assume(cx);
        }
    }

    /// A marker says that a log of this history has committed this id.
    pub fn note_marker(cx: &mut Context, id: OpId) {
        if cx.state().identity.loss.gaps.iter().any(|&(last, next)| last < id && id < next) {
            Self::assume(cx);
        }
    }

    pub(super) fn assume(cx: &mut Context) {
        tracing::warn!("checkpoints may have been lost, so downloads that were cut off will start over");
        // The cold start has already moved past every id that was published.
        let before = Some(cx.writer.progress.last_id);
        cx.writer.state_mut().identity.loss = Loss { gaps: Vec::new(), before };
    }

    /// Lets the nodes serve. The stream must have passed every marker of an earlier incarnation.
    pub fn confirm_incarnation(cx: &mut Context) {
        let (incarnation, state) = (cx.incarnation, cx.writer.state_mut());
        state.confirmed_incarnation = Some(incarnation);
        state.identity.loss.gaps.clear();
        let lost_before = state.identity.loss.before;
        cx.writer.event(Event::ConfirmIncarnation { incarnation, lost_before });
    }

    /// Whether a download that aims at this id would be taken for one that aimed at a lost checkpoint.
    pub(super) fn shares_era_with(&self, id: OpId) -> bool {
        self.before.is_some_and(|before| before.era() == id.era())
    }
}
