//! A session together with the body that its lines go into. The two move between threads as one.

use bucketsync_stream::{Allowance, Progress, Session};
use bucketsync_wire::{Body, Effort};

use crate::auth::revocation::Watch;
use crate::budget::Reservation;
use crate::budget::charged::ChargedSession;
use crate::overload::Stage;
use crate::refusal::Refusal;

const STEP_BYTES: usize = 256 << 10;
/// For an opening that [starts short](Stage::starts_short), and the most that the last update of a tablet in [`Stage::Update`] may have had.
pub const SHORT_STEP_BYTES: usize = 32 << 10;
/// A live update that takes more memory than this to make is left to a catch-up thread.
const LIVE_STEP_BYTES: usize = 512 << 10;

/// What the step that was taken as the session opened has returned. Its lines are in the body.
pub struct FirstStep {
    pub(super) outcome: Box<(Progress, Reservation)>,
    /// Whether the client has had lines of this body before.
    pub(super) follows_others: bool,
    pub(super) stage: Stage,
}

pub struct SessionOutput {
    pub(super) charged: ChargedSession,
    pub(super) body: Body,
    pub(super) revocations: Watch,
}

/// What one step may do.
#[derive(Clone, Copy)]
pub(super) struct Step {
    pub bytes: usize,
    pub may_block: bool,
    pub long_line_bytes: Option<usize>,
    pub may_make_long_line: bool,
}

impl Step {
    /// On the runtime.
    pub const LIVE: Self =
        Self { bytes: STEP_BYTES, may_block: false, long_line_bytes: None, may_make_long_line: false };
    /// On a catch-up thread.
    pub const DOWNLOAD: Self = Self { may_block: true, ..Self::LIVE };
}

impl SessionOutput {
    /// Takes a new session's first step, while all that opening it has read is still in the processor's cache.
    pub fn begin(
        charged: ChargedSession,
        body: Body,
        revocations: Watch,
        stage: Stage,
    ) -> Result<(Box<Self>, FirstStep), Refusal> {
        let mut reservation = Reservation::new(charged.charge.user().clone());
        let follows_others = body.plain_total() > 0;
        let mut output = Box::new(Self { charged, body, revocations });
        let bytes = if stage.starts_short() { SHORT_STEP_BYTES } else { STEP_BYTES };
        let progress = output.step(&mut reservation, Step { bytes, ..Step::DOWNLOAD })?;
        Ok((output, FirstStep { outcome: Box::new((progress, reservation)), follows_others, stage }))
    }

    /// The bytes that are ready to be sent.
    pub fn unsent(&self) -> usize {
        self.body.len()
    }

    pub fn session(&self) -> &Session {
        &self.charged.session
    }

    /// Afterwards the reservation covers just the body.
    pub(super) fn step(&mut self, reservation: &mut Reservation, step: Step) -> Result<Progress, Refusal> {
        if !self.revocations.before_step(&mut self.charged.session) {
            return Ok(Progress::More);
        }
        let Step { bytes, may_block, long_line_bytes, may_make_long_line } = step;
        let reserve = &mut |bytes| (may_block || bytes <= LIVE_STEP_BYTES) && reservation.try_grow(bytes);
        let allowance = Allowance { bytes, long_line_bytes, may_make_long_line, may_block, reserve };
        let progress = self.charged.session.advance(&mut self.body, allowance);
        // A step that fails has its lines withheld.
        self.revocations.after_step()?;
        self.body.compress_pending();
        self.body.effort = Effort::Quick;
        reservation.shrink_to(self.body.len());
        if may_block && progress.is_ok() {
            self.charged.recharge()?;
        }
        Ok(progress?)
    }
}
