//! Reserving op ids, and opening eras.
//!
//! No id is published until the source's record has a ceiling above it, and each leader goes on from that ceiling.
//! A term takes two million ids at least, so a node that restarts in a loop takes 250 starts to use up an era.

use std::time::Duration;

use bucketsync_model::{Era, OpId};

use crate::api::request::Responder;
use crate::identity::{Reservations, SPARE_IDS, afford};
use crate::state::PublishGate;
use crate::stop::{Result, Stop};
use crate::writer::Writer;
use crate::{Refusal, Reply};

/// Reservations double up to this, which lasts nearly three minutes at 25,000 ops a second.
const MAX_RESERVATION: u64 = 1 << 22;
const QUEUED_REQUESTS: usize = 1000;

const _: () = assert!(2 * MAX_RESERVATION < SPARE_IDS, "a ceiling stays in its era");

pub(super) fn ensure_ids_are_left(next: OpId) -> Result {
    match next.plus(SPARE_IDS) <= OpId::MAX {
        true => Ok(()),
        false => Err(Stop::Blocked(
            "op ids have run out; run `bucketsync teardown`, and found a new cluster on empty disks".into(),
        )),
    }
}

pub(super) struct Eras {
    length: Duration,
    first_reservation: u64,
    requests: Vec<Responder>,
    /// How many ids the last reservation was for.
    reservation: u64,
    /// The era whose ceiling is being written.
    opening: Option<EraOpening>,
}

struct EraOpening {
    start: OpId,
    opened_ms: u64,
    /// When requests for eras will have been paid for, if this era was requested.
    paid_ms: Option<u64>,
}

impl Eras {
    pub fn new(length: Duration, first_reservation: u64) -> Self {
        Self { length, first_reservation, requests: Vec::new(), reservation: 0, opening: None }
    }

    pub fn length(&self) -> Duration {
        self.length
    }

    pub fn request(&mut self, responder: Responder) {
        match self.requests.len() < QUEUED_REQUESTS {
            true => self.requests.push(responder),
            false => _ = responder.send(Err(Refusal::busy())),
        }
    }

    /// Returns the reservations that the source must have next, if any.
    pub fn tend(&mut self, writer: &mut Writer) -> Result<Option<Reservations>> {
        let (now, state, last_id) = (writer.now.unix_ms(), writer.state(), writer.progress.last_id);
        if !self.requests.is_empty()
            && let Some(table) = state
                .sources
                .iter()
                .find_map(|it| it.tables.under_repair())
                .filter(|_| writer.publish_gate() == PublishGate::AwaitRepair)
        {
            for responder in self.requests.drain(..) {
                let why = format!("nothing can be published until {} has been copied", table.name);
                _ = responder.send(Err(Refusal::Unavailable(why)));
            }
        }
        let is_full = last_id.plus(SPARE_IDS).era() != last_id.era();
        let follows_loss = state.identity.recorded.loss.shares_era_with(last_id);
        let is_old = now.abs_diff(state.identity.era_opened_ms) >= self.length.as_millis() as u64;
        let (granted, paid_ms) =
            afford(u64::from(!self.requests.is_empty()), state.identity.eras_paid_ms, now);
        let paid_ms = (granted > 0).then_some(paid_ms);
        if is_full || (is_old || follows_loss || paid_ms.is_some()) && last_id.era() < Era::LAST {
            let (start, logged) = (
                Era(last_id.era().0 + 1).start(),
                writer.state().identity.recorded.logged_reservations().clone(),
            );
            ensure_ids_are_left(start)?;
            self.opening = Some(EraOpening { start, opened_ms: now, paid_ms });
            let id_ceiling = logged.id_ceiling.max(start.plus(self.reservation).next_block());
            return Ok(Some(Reservations { id_ceiling, era_opened_ms: now, ..logged }));
        }
        self.answer(writer);
        Ok(self.reserve_ids(writer))
    }

    pub fn note_written(&mut self, writer: &mut Writer) {
        let Some(EraOpening { start, opened_ms, paid_ms }) = self.opening.take() else { return };
        writer.skip_to(start);
        let state = writer.state_mut();
        (state.identity.era_opened_ms, state.identity.eras_paid_ms) =
            (opened_ms, paid_ms.unwrap_or(state.identity.eras_paid_ms));
        tracing::debug!(era = start.era().0, "opened an era");
        self.answer(writer);
    }

    pub fn end_session(&mut self) {
        self.opening = None;
    }

    fn answer(&mut self, writer: &mut Writer) {
        for responder in self.requests.drain(..) {
            writer.when_published(|checkpoint| {
                _ = responder.send(Ok(Reply::Era { era: checkpoint.era(), checkpoint }));
            });
        }
    }

    /// Raises the ceiling once half of the last reservation is used. A checkpoint that is above it waits for this.
    fn reserve_ids(&mut self, writer: &Writer) -> Option<Reservations> {
        let last_size = self.reservation.max(self.first_reservation / 2);
        let (next, logged) = (writer.next_id(), writer.state().identity.recorded.logged_reservations());
        (next.plus(last_size / 2) >= logged.id_ceiling).then(|| {
            self.reservation = MAX_RESERVATION.min(2 * last_size);
            Reservations { id_ceiling: next.plus(self.reservation).next_block(), ..logged.clone() }
        })
    }
}
