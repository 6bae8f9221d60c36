//! Hands each request to the part that answers it.

use super::Pipeline;
use crate::api::request::Responder;
use crate::deploy::Proposal;
use crate::stop::{Result, Stop};
use crate::{Refusal, Reply, Request};

impl Pipeline {
    /// Carries a request out, or queues it.
    pub(super) fn serve(&mut self, request: Request, responder: Responder) -> Result {
        let writer = &mut self.writer;
        match (request, &self.outage) {
            (
                Request::Status
                | Request::ExplainRow { .. }
                | Request::Configs
                | Request::Preview(_)
                | Request::ExplainDenial(_)
                | Request::ClientSchema,
                _,
            ) => {
                unreachable!("the handle answers these")
            }
            (
                request @ (Request::Deploy { .. }
                | Request::DeployBeforeMigration { .. }
                | Request::OfferConfig { .. }),
                _,
            ) => {
                let proposal = Proposal { request, responder };
                match &mut self.session {
                    // It is judged by the catalog as it is now, since a migration may have run just before.
                    Some(session) => session.catalog.describe_for(proposal),
                    None => self.deploys.propose(writer, proposal),
                }
            }
            (Request::Adopt, _) => self.recorder.adopt_source(responder),
            (Request::ConfirmSettings, _) => {
                self.recorder.confirm_settings();
                _ = responder.send(Ok(Reply::Noted));
            }
            (Request::Revoke(request), _) => self.revoker.order(writer, request, responder)?,
            (Request::Teardown, _) => {
                self.teardown = Some(responder);
                return Err(Stop::TornDown);
            }
            (_, Some(outage)) => _ = responder.send(Err(Refusal::Unavailable(outage.clone()))),
            _ if writer.state().configs.newest().is_none() => {
                _ = responder.send(Err(Refusal::Unavailable(
                    "no sync config has been deployed; run `bucketsync deploy` first".into(),
                )))
            }
            (Request::WriteCheckpoint { .. }, _) if self.markers.is_crowded(writer) => {
                _ = responder.send(Err(Refusal::busy()))
            }
            (Request::WriteCheckpoint { user_id, client_id, request }, _) => {
                let admitted =
                    self.write_checkpoints.admit(writer, user_id, &client_id, request, responder)?;
                admitted.into_iter().for_each(|pending| self.markers.await_write(pending));
            }
            (Request::Rebuild { prefixes }, _) => self.deploys.rebuild(writer, &prefixes, responder),
            (Request::RecordRevocations, _) => self.revoker.await_record(responder),
            (Request::OpenEra, _) => {
                self.copies.note_era_requested();
                self.recorder.request_era(responder)
            }
            (Request::Verify { repair }, _) => {
                self.copies.request_verification(repair, responder, writer.now.instant)
            }
        }
        Ok(())
    }
}
