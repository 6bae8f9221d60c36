//! `verify` over several sources. Each is verified by itself, and their reports are added up at one checkpoint.

use std::sync::Arc;

use tokio::sync::oneshot::{self, error::TryRecvError};

use super::Pipeline;
use crate::api::request::Responder;
use crate::api::sources::{SourceId, Sources};
use crate::rows::rules::Rules;
use crate::writer::Writer;
use crate::{Refusal, Reply, VerifyReport};

pub struct JointVerification {
    responder: Responder,
    /// The first source's, when it began.
    rules: Arc<Rules>,
    parts: Sources<Part>,
}

enum Part {
    Awaited(oneshot::Receiver<Result<Reply, Refusal>>),
    Done(VerifyReport),
}

impl Pipeline {
    pub(super) fn verify_all(&mut self, repair: bool, responder: Responder) {
        let Self { writer, cluster, sources, verification, .. } = self;
        let outage = sources.ids().find_map(|id| Some(writer.of(id).naming(sources[id].outage.as_ref()?)));
        if let Some(why) = outage.or(verification.as_ref().map(|_| "another `verify` is under way".into())) {
            _ = responder.send(Err(Refusal::Unavailable(why)));
            return;
        }
        let parts = writer.intakes.map_ids(|id| {
            let (sender, report) = oneshot::channel();
            sources[id].copies.request_verification(repair, sender, writer.now.instant);
            Part::Awaited(report)
        });
        let rules = cluster.deploys.rules_of(SourceId::FIRST).clone();
        *verification = Some(JointVerification { responder, rules, parts });
    }

    pub(super) fn tend_verification(&mut self) {
        let (writer, rules) = (&mut self.writer, self.cluster.deploys.rules_of(SourceId::FIRST));
        let Some(mut joint) = self.verification.take() else { return };
        match joint.poll(writer, rules) {
            Ok(None) if !joint.responder.is_closed() => return self.verification = Some(joint),
            Ok(None) => {}
            Ok(Some(report)) => {
                writer.when_committed(|_| _ = joint.responder.send(Ok(Reply::Verify(report))))
            }
            Err(refusal) => _ = joint.responder.send(Err(refusal)),
        }
        writer.intakes.iter_mut().for_each(|it| it.since_verified = None);
    }
}

impl JointVerification {
    /// The report, once every source has given its own.
    fn poll(&mut self, writer: &mut Writer, rules: &Arc<Rules>) -> Result<Option<VerifyReport>, Refusal> {
        for id in self.parts.ids() {
            let Part::Awaited(reply) = &mut self.parts[id] else { continue };
            match reply.try_recv() {
                Ok(Ok(Reply::Verify(report))) => self.parts[id] = Part::Done(report),
                Err(TryRecvError::Empty) => {}
                Ok(Err(why)) => return Err(Refusal::Unavailable(writer.of(id).naming(why.to_string()))),
                _ => return Err(Refusal::NotLeader),
            }
        }
        let is_new = !Arc::ptr_eq(&self.rules, rules);
        // A source that has yet to finish starts again by itself, under the new rules.
        if is_new && self.parts.iter().any(|it| matches!(it, Part::Done(_))) {
            return Err(Refusal::Unavailable("the sync config changed meanwhile; run `verify` again".into()));
        }
        self.rules = rules.clone();
        Ok(self.add_up(writer))
    }

    fn add_up(&self, writer: &Writer) -> Option<VerifyReport> {
        let parts = self.parts.iter().zip(writer.intakes.iter()).map(|(part, intake)| match part {
            Part::Done(report) => Some((report, intake.since_verified.as_ref()?.published.as_ref()?)),
            Part::Awaited(_) => None,
        });
        let parts = parts.collect::<Option<Vec<_>>>()?;
        let (checkpoint, problems) = (writer.progress.checkpoint, writer.state().problems());
        let mut all = VerifyReport { checkpoint, problems, ..VerifyReport::default() };
        for ((report, _), source) in parts.iter().zip(writer.state().sources.iter()) {
            all.rows_checked += report.rows_checked;
            all.rows_differing += report.rows_differing;
            all.unsound.extend(report.unsound.iter().cloned());
            all.differences.extend(report.differences.iter().cloned().map(|mut difference| {
                difference.table = format!("{}:{}", source.name, difference.table);
                difference
            }));
        }
        all.repaired =
            all.rows_differing > 0 && parts.iter().all(|(it, _)| it.repaired || it.rows_differing == 0);
        // A definition that has lapsed in one source has no total there, and so none at all.
        let totals = self.rules.targets().filter_map(|target| {
            let mut sum = crate::DefinitionTotal { prefix: target.prefix.clone(), ..Default::default() };
            for (report, drift) in &parts {
                sum.merge(report.totals.iter().find(|it| it.prefix == target.prefix)?);
                drift.get(&target.id).inspect(|drift| sum.merge(drift));
            }
            Some(sum)
        });
        all.totals = totals.collect();
        Some(all)
    }
}
