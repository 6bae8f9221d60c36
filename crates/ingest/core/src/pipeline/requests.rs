//! Hands each request to the part that answers it.

use std::time::Duration;

use super::Pipeline;
use super::meeting::Write;
use crate::api::request::Responder;
use crate::api::sources::SourceId;
use crate::deploy::Proposal;
use crate::stop::{Result, Stop};
use crate::{Refusal, Reply, Request};

/// Longer than an erasure waits for ingest.
const NO_DEFERRALS: Duration = Duration::from_secs(150);

impl Pipeline {
    /// Carries a request out, or queues it.
    pub(super) fn serve(&mut self, request: Request, responder: Responder) -> Result {
        let (id, cluster) = (SourceId::FIRST, &mut self.cluster);
        let are_several = self.sources.are_several();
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
                | Request::Rollback { .. }
                | Request::OfferConfig { .. }),
                _,
            ) => {
                if let Some(proposal) = Proposal::new(request, responder, writer.state(), &source.index)? {
                    self.describe_for(proposal)
                }
            }
            (Request::Adopt, _) => self.adopt(responder),
            (Request::AdoptSource { id }, _) => match self.find_source(&id) {
                Ok(id) => self.sources[id].vetting.adopt_source(responder),
                Err(refusal) => _ = responder.send(Err(refusal)),
            },
            (Request::ConfirmSettings { source }, _) => {
                let found = source.map_or(Ok(id), |name| self.find_source(&name));
                _ = responder
                    .send(found.map(|id| self.sources[id].vetting.confirm_settings()).map(|()| Reply::Noted));
            }
            (Request::Revoke(request), _) => cluster.revoker.order(writer, request, responder)?,
            (Request::Teardown, _) => {
                self.teardown = Some(responder);
                return Err(Stop::TornDown);
            }
            (Request::RemoveSource { id }, _) if writer.state().lost_sources.contains(&id) => {
                self.remove_source(&id, responder)
            }
            (_, Some(outage)) => _ = responder.send(Err(Refusal::Unavailable(writer.naming(outage)))),
            _ if writer.state().configs.newest().is_none() => {
                _ = responder.send(Err(Refusal::Unavailable(
                    "no sync config has been deployed; run `bucketsync deploy` first".into(),
                )))
            }
            (Request::WriteCheckpoint { .. }, _)
                if source.markers.is_crowded(writer, self.meeting.waiting()) =>
            {
                _ = responder.send(Err(Refusal::busy()))
            }
            (Request::WriteCheckpoint { user_id, client_id, request }, _) => {
                let admitted =
                    cluster.write_checkpoints.admit(writer, user_id, &client_id, request, responder)?;
                match admitted {
                    Some(pending) if are_several && pending.confirms_write() => {
                        self.await_sources(Write::new(self.writer.now.instant, pending))?
                    }
                    Some(pending) => source.markers.await_write(pending),
                    None => {}
                }
            }
            (Request::Rebuild { prefixes }, _) => cluster.deploys.rebuild(writer, &prefixes, responder),
            (Request::RemoveSource { id }, _) => self.remove_source(&id, responder),
            (Request::RecordRevocations, _) => cluster.revoker.await_record(responder),
            (Request::FinishBulkChanges, _) => {
                writer.no_deferrals_until = Some(writer.now.instant + NO_DEFERRALS);
                self.erasure = Some((writer.now.instant, None));
                self.awaiting_deferrals.retain(|it| !it.is_closed());
                self.awaiting_deferrals.push(responder)
            }
            (Request::OpenEra, _) => {
                (writer.no_deferrals_until, self.erasure) = (None, None);
                self.sources.iter_mut().for_each(|it| it.copies.note_era_requested());
                cluster.recorder.request_era(responder)
            }
            (Request::Verify { repair }, _) if are_several => self.verify_all(repair, responder),
            (Request::Verify { repair }, _) => {
                source.copies.request_verification(repair, responder, writer.now.instant)
            }
        }
        Ok(())
    }

    pub(super) fn answer_if_caught_up(&mut self) {
        if !self.awaiting_deferrals.is_empty()
            && self.writer.state().sources.iter().all(|it| it.tables.deferred().next().is_none())
        {
            for responder in self.awaiting_deferrals.drain(..) {
                self.writer.when_committed(move |_| _ = responder.send(Ok(Reply::Noted)));
            }
        }
    }

    /// A config is judged by the catalogs as they are now, since a migration may have run just before. So the proposal goes from one
    /// source to the next. If one is away, the config is checked later.
    pub(super) fn describe_for(&mut self, proposal: Proposal) {
        let (Self { writer, cluster, sources, .. }, described) = (self, proposal.schemas.len());
        // Nothing else can be done until a lost config is back, not even a removal.
        let is_awaited = writer.state().identity.recorded.awaits_config();
        if let Some(missing) = sources.ids().find(|&id| sources[id].connection.is_none() && !is_awaited) {
            let name = &writer.state().sources[missing].name;
            let why = format!("a deploy needs every source, and the leader's service.yaml lacks `{name}`");
            _ = proposal.responder.send(Err(Refusal::Unavailable(why)));
            return;
        }
        let next = sources.ids().nth(described).filter(|_| sources.iter().all(|it| it.session.is_some()));
        match next.and_then(|id| Some((id, sources[id].session.as_mut()?))) {
            Some((id, session)) => {
                let wanted = proposal.wanted(writer.state(), id);
                session.catalog.describe_for(proposal, wanted)
            }
            None => cluster.deploys.propose(writer, proposal),
        }
    }

    /// An operator's word counts for one database, so it must be clear which.
    fn adopt(&mut self, responder: Responder) {
        let refused = Vec::from_iter(self.sources.ids().filter(|&id| self.sources[id].vetting.has_refused()));
        match refused[..] {
            [] => self.sources.first_mut().vetting.adopt_source(responder),
            [id] => self.sources[id].vetting.adopt_source(responder),
            _ => {
                let why = "the leader refuses the databases of several sources; name one with `--source`";
                _ = responder.send(Err(Refusal::Invalid(why.into())));
            }
        }
    }
}
