//! Carries out each source's [`FollowUps`](crate::recorder::FollowUps). The first source's go through the recorder, which has other writes too.

use super::event::SourceAction;
use super::source::SourcePipeline;
use crate::api::sources::SourceId;
use crate::identity::Reservations;
use crate::recorder::{Recorder, ReservationWrite};
use crate::writer::SourceWriter;

impl SourcePipeline {
    pub(super) fn tend_follow_ups(&mut self, writer: &mut SourceWriter, recorder: &mut Recorder) {
        if self.session.is_none() {
            return;
        }
        let (next, passed) = self.markers.numbers();
        self.follow_ups.place(writer, next, passed);
        let is_first = writer.id == SourceId::FIRST;
        if !self
            .follow_ups
            .tend(writer, !if is_first { recorder.is_writing() } else { self.follow_ups.is_writing })
        {
            return;
        }
        let write = if is_first {
            recorder.follow_up(writer);
            recorder.take_write()
        } else {
            let marks = writer.recorded().logged_reservations().clone();
            (writer.intake_mut().last_change.followed_by, self.follow_ups.is_writing) =
                (Some(marks.serial + 1), true);
            Some(ReservationWrite { expected: marks.clone(), marks }.into())
        };
        self.actions.extend(write.map(SourceAction::WriteReservations));
    }

    pub(super) fn note_reservations(
        &mut self,
        writer: &mut SourceWriter,
        recorder: &mut Recorder,
        marks: Reservations,
    ) {
        self.follow_ups.note_written(&marks);
        match writer.id {
            SourceId::FIRST => recorder.note_written(writer, marks),
            _ => writer.recorded_mut().reservations = Some(marks),
        }
    }
}
