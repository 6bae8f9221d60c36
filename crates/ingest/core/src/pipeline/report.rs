//! Keeps `status` up to date with what the pipeline and each source wait for.

use std::time::Duration;

use itertools::Itertools;

use super::Pipeline;
use super::source::SourcePipeline;
use super::waits::with_failure;
use crate::Phase;
use crate::api::sources::SourceId;
use crate::shared_status::PATIENCE;
use crate::state::{Hold, PublishGate};

/// A wait for another source is shown once it has lasted this long.
const LONG_WAIT: Duration = Duration::from_secs(2);

impl Pipeline {
    pub(super) fn show_status(&mut self) {
        let unconfirmed = self.sources.ids().filter_map(|id| self.describe_unconfirmed(id));
        let for_sources = unconfirmed.chain(self.describe_waiting_grants()).collect_vec();
        let may_moves_keep_rows = self.may_moves_keep_rows();
        let Self { writer, cluster, sources, waits, status, .. } = self;
        let (deploys, now) = (&cluster.deploys, writer.now.instant);
        let failures = sources.iter().flat_map(|it| it.copies.failures()).collect_vec();
        let stalled_rebuild = deploys.stalled_rebuild(writer.state(), &failures);
        let others = stalled_rebuild
            .map(|(why, failure)| with_failure(&why, Some(failure)))
            .into_iter()
            .chain(for_sources);
        let invisible = sources.iter().find_map(|it| it.session.as_ref()?.stream.tracker.stalled_at());
        let progress =
            |table| sources.iter().find_map(|it| it.session.as_ref()?.stream.deferrals.progress(table));
        waits.show(writer, status, &failures, others, invisible, progress);
        for id in sources.ids() {
            let (SourcePipeline { copies, session: Some(session), .. }, writer) =
                (&sources[id], writer.of(id))
            else {
                continue;
            };
            writer.intake().status.delay(
                session.stream.delay(&writer, copies),
                session.stream.busiest_table(&writer),
                now,
            );
            writer.intake().status.update(|status| status.copy = copies.status(now));
        }
        let leftovers = writer.state().leftovers(writer.all_tables_in_need().next().is_some());
        let leftovers = leftovers.or_else(|| sources.iter().find_map(|it| it.copies.leftovers()));
        let leftovers = leftovers.or(may_moves_keep_rows.then_some("a tenant is moving"));
        let leftovers = leftovers
            .or(writer.has_unserved_groups().then_some("the totals of a standby config are being updated"));
        status.update(|status| status.leftovers = leftovers.map(String::from));
        deploys.show_progress(writer.state(), failures.first().map(|&(_, failure)| failure));
        if sources.are_several() {
            self.sources.ids().for_each(|id| self.show_source(id));
            if let Some(why) = self.describe_stop() {
                self.status.update(|status| status.stopped_because = Some(why));
            }
        }
    }

    fn name(&self, id: SourceId) -> &str {
        &self.writer.state().sources[id].name
    }

    /// Its successor could have revocations that no marker here would show, so nothing may go on as if this source had been read.
    fn describe_unconfirmed(&self, id: SourceId) -> Option<String> {
        let why =
            self.sources[id].markers.why_unconfirmed(self.writer.now.instant.checked_sub(LONG_WAIT)?)?;
        Some(format!(
            "rows and new grants that source `{}` could have revoked wait, since the server that is read may not be its primary: {why}",
            self.name(id)
        ))
    }

    fn describe_waiting_grants(&self) -> Option<String> {
        let (id, _) = self.writer.awaited_by_grants().find(|&(id, moment)| {
            // Grants come and go, so it is the source's standstill that counts.
            let passed = self.sources[id].revoked_as_of;
            passed <= Some(moment) && passed.unwrap_or(moment) + PATIENCE <= self.writer.now.instant
        })?;
        Some(format!(
            "tablets that have been given new access wait until source `{}` has been read up to that moment, since it may \
             have revoked some of those rows. {}",
            self.name(id),
            Hold::REVOCATIONS_WAIT
        ))
    }

    fn show_source(&self, id: SourceId) {
        let (source, status) = (&self.sources[id], &self.writer.intakes[id].status);
        let awaited = source.session.as_ref().and_then(|it| it.stream.order.awaited);
        let awaited = awaited.filter(|&moment| moment + LONG_WAIT <= self.writer.now.instant);
        let is_awaited =
            |other: &&SourceId| awaited.is_some() && self.sources[**other].revoked_as_of <= awaited;
        let others = self.cluster.deploys.dependencies(id).iter().filter(is_awaited);
        status.waits_for(others.map(|&other| self.name(other).to_owned()).collect());
        let tenants = self.writer.tenants().filter(|it| it.shards.contains(&id) && source.outage.is_some());
        let stops_uploads = tenants.and_then(|it| it.line_beyond_of_user).map(|line| {
            format!(
                "every user's write checkpoints wait for it, because the query at line {line} of the sync config can give a \
                 user tenants that `of_user` does not"
            )
        });
        status.roster(self.writer.state().why_unread(id).into_iter().chain(stops_uploads).collect());
        if source.session.is_some() {
            let is_copying = self.writer.state().sources[id].tables.under_repair().is_some();
            let phase = if is_copying { Phase::Copying } else { Phase::Streaming };
            status.update(|status| (status.phase, status.stopped_because) = (phase, None));
        }
    }

    /// Why tablets wait, if that is for a source which is away.
    fn describe_stop(&self) -> Option<String> {
        let (gate, state) = (self.writer.publish_gate(), self.writer.state());
        self.sources.ids().find_map(|id| {
            let (source, intake) = (&self.sources[id], &self.writer.intakes[id]);
            let outage = source.outage.as_ref()?;
            let cause = match gate {
                _ if self.meeting.is_catching_up() && !self.has_caught_up(id) => {
                    "a cluster that starts must catch up with every source"
                }
                _ if state.configs.active.is_none() => "the first sync config needs every source",
                PublishGate::AwaitCommit if intake.is_within_commit() => {
                    "the log has a part of one of its commits"
                }
                PublishGate::AwaitCatalog if !intake.is_settled() => "its tables have to be checked again",
                PublishGate::AwaitRepair if state.sources[id].tables.under_repair().is_some() => {
                    "its tables have to be copied"
                }
                PublishGate::AwaitIds if id == SourceId::FIRST => {
                    "the op ids that it has reserved are used up"
                }
                _ => return None,
            };
            let who = match self.writer.partial_checkpoints_from() {
                Some(_) if !self.meeting.is_catching_up() => "each tablet that reads what it last wrote",
                _ => "every tablet",
            };
            Some(format!("{who} waits for source `{}`, because {cause}: {outage}", self.name(id)))
        })
    }
}
