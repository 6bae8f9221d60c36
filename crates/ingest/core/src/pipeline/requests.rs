//! Hands each request to the part that answers it.

use super::Pipeline;
use crate::api::request::Responder;
use crate::deploy::Proposal;
use crate::stop::{Result, Stop};
use crate::{Refusal, Reply, Request};

impl Pipeline {
    /// Carries a request out, or queues it.
    pub(super) fn serve(&mut self, request: Request, responder: Responder) -> Result {
        let (id, cluster) = (self.sources.only_id(), &mut self.cluster);
        let (writer, source) = (&mut self.writer.of(id), &mut self.sources[id]);
        match (request, &source.outage) {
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
                match &mut source.session {
                    // It is judged by the catalog as it is now, since a migration may have run just before.
                    Some(session) => session.catalog.describe_for(proposal),
                    None => cluster.deploys.propose(writer, proposal),
                }
            }
            (Request::Adopt, _) => cluster.recorder.adopt_source(responder),
            (Request::ConfirmSettings, _) => {
                cluster.recorder.confirm_settings();
                _ = responder.send(Ok(Reply::Noted));
            }
            (Request::Revoke(request), _) => cluster.revoker.order(writer, request, responder)?,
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
            (Request::WriteCheckpoint { .. }, _) if source.markers.is_crowded(writer) => {
                _ = responder.send(Err(Refusal::busy()))
            }
            (Request::WriteCheckpoint { user_id, client_id, request }, _) => {
                let admitted =
                    cluster.write_checkpoints.admit(writer, user_id, &client_id, request, responder)?;
                admitted.into_iter().for_each(|pending| source.markers.await_write(pending));
            }
            (Request::Rebuild { prefixes }, _) => cluster.deploys.rebuild(writer, &prefixes, responder),
            (Request::RecordRevocations, _) => cluster.revoker.await_record(responder),
            (Request::OpenEra, _) => {
                source.copies.note_era_requested();
                cluster.recorder.request_era(responder)
            }
            (Request::Verify { repair }, _) => {
                source.copies.request_verification(repair, responder, writer.now.instant)
            }
        }
        Ok(())
    }
}
