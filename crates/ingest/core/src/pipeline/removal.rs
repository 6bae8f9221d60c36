//! Takes a source's rows off every tablet, and then forgets the source. It needs only the row index, since the database may be gone.
//!
//! The source counts as open meanwhile, so its rows all go at one checkpoint, under any leader. The pipeline then has to be opened
//! again, without that source.

use bucketsync_rules::Plan;
use tokio::time::Instant;

use super::Pipeline;
use crate::api::request::Responder;
use crate::api::sources::SourceId;
use crate::index::overlay::{EntryNumber, RecordRead};
use crate::index::record::RowRecord;
use crate::rows::rules::Rules;
use crate::shared_status::PATIENCE;
use crate::state::State;
use crate::stop::{Result, Stop};
use crate::writer::{Move, SourceWriter, Stage};
use crate::{Refusal, Reply, RowIndex};

#[derive(Default)]
pub struct Removals {
    /// Those that have yet to begin, each with the time of its request.
    asked: Vec<(SourceId, Instant, Responder)>,
    responders: Vec<(SourceId, Responder)>,
    /// The entry that forgets a source.
    last_entry: Option<EntryNumber>,
}

pub fn leaving() -> Stop {
    Stop::Blocked("it is being removed".into())
}

impl Pipeline {
    pub(super) fn remove_source(&mut self, name: &str, responder: Responder) {
        if self.writer.state().lost_sources.contains(name) {
            let state = self.writer.state_mut();
            let dataset = state.first_dataset_of(name);
            state.lost_sources.remove(name);
            state.removed_sources.insert(name.into());
            self.writer.when_committed(move |_| _ = responder.send(Ok(Reply::SourceRemoved { dataset })));
            return;
        }
        match self.find_source(name) {
            Ok(id) => self.removals.asked.push((id, self.writer.now.instant, responder)),
            Err(refusal) => _ = responder.send(Err(refusal)),
        }
    }

    /// Begins the removals that may begin. One that its operator has given up on never does.
    pub(super) fn tend_removals(&mut self) {
        for (id, asked, responder) in std::mem::take(&mut self.removals.asked) {
            match self.check_removal(id).and_then(|id| self.has_read_moves(id, asked)) {
                _ if responder.is_closed() => {}
                Ok(true) => {
                    self.cluster.deploys.give_up_standbys(&mut self.writer);
                    self.writer.state_mut().sources[id].is_leaving = true;
                    self.writer.intakes[id].is_leaving = true;
                    self.cluster.recorder.note_roster(&mut self.writer);
                    self.removals.responders.push((id, responder));
                }
                Ok(false) => self.removals.asked.push((id, asked, responder)),
                Err(refusal) => _ = responder.send(Err(refusal)),
            }
        }
    }

    /// Whether the log has the moves that drained a shard before this moment. Their tenants would otherwise lose their rows. It gives
    /// those moves a while to end, since a row that is removed first has to be downloaded again.
    fn has_read_moves(&mut self, id: SourceId, asked: Instant) -> Result<bool, Refusal> {
        let Self { writer, sources, .. } = self;
        let Some(tenants) = writer.tenants().filter(|it| it.are_served && it.shards.contains(&id)).cloned()
        else {
            return Ok(true);
        };
        let directory = &mut writer.of(tenants.directory);
        if let Some(outage) = &sources[directory.id].outage {
            let why = directory.naming(outage);
            return Err(Refusal::Unavailable(format!(
                "a shard is removed only once `homes` has been read, and {why}"
            )));
        }
        sources[directory.id].markers.complete_after(asked);
        let is_held = directory.held().values().any(|it| it.contains(tenants.homes));
        let is_patient = directory.now.instant < asked + PATIENCE;
        if is_held && !is_patient {
            let why =
                "a shard is removed only once `homes` has been read, which is held; see `bucketsync status`";
            return Err(Refusal::Unavailable(why.into()));
        }
        let is_arriving = |it: &Move| match it.stage {
            Stage::Approaching(home) | Stage::Copying(home) => home != id,
            ref stage => stage.is_under_way(),
        };
        let are_known =
            sources[directory.id].complete_as_of > Some(asked) && !directory.repairs(tenants.homes);
        let must_wait = is_held || is_patient && directory.moves.all.values().any(is_arriving);
        Ok(are_known && !must_wait)
    }

    pub(super) fn find_source(&self, name: &str) -> Result<SourceId, Refusal> {
        let layout = self.writer.state().layout();
        let found = layout.position(name).and_then(|nth| self.sources.ids().nth(nth));
        found.ok_or_else(|| {
            Refusal::Invalid(match layout.is_single() {
                true => "the cluster has only one source".into(),
                false => format!("the cluster has no source `{name}`; `bucketsync status` lists them"),
            })
        })
    }

    fn check_removal(&self, id: SourceId) -> Result<SourceId, Refusal> {
        let state = self.writer.state();
        if id == SourceId::FIRST {
            return Err(Refusal::Invalid(
                "the first source keeps the cluster's record, and cannot be removed".into(),
            ));
        }
        let needed = self.cluster.deploys.rules_of(id).plans().find_map(|plan| only_tag(state, plan, id));
        needed.map_or(Ok(id), |tag| {
            Err(Refusal::Invalid(format!(
                "no other source has the tag `{tag}`; first deploy a sync config that does not read it"
            )))
        })
    }

    /// The next step of removing a source.
    pub(super) fn remove_rows(&mut self, id: SourceId) -> Result {
        if self.sources[id].session.is_some() {
            return Err(leaving());
        }
        let (writer, rules) = (&mut self.writer.of(id), self.cluster.deploys.rules_of(id));
        let recorded = writer.state().identity.recorded.reservations.as_ref();
        let is_recorded = recorded.is_some_and(|it| it.roster.removed.contains(&writer.source().name));
        if !self.is_owner || !is_recorded || self.removals.last_entry.is_some() || !writer.has_room() {
            return Ok(());
        }
        writer.progress_mut().transaction = None;
        if !remove_all(writer, &self.sources[id].index, rules)? {
            return Ok(());
        }
        let (name, dataset) = (writer.source().name.clone(), writer.state().dataset(id));
        let state = writer.state_mut();
        state.sources[id].tables.forget_all();
        state.reported.retain(|problem| problem.source.as_ref() != Some(&name));
        state.removed_sources.insert(name);
        for (_, responder) in self.removals.responders.extract_if(.., |(of, _)| *of == id) {
            writer.when_committed(move |_| _ = responder.send(Ok(Reply::SourceRemoved { dataset })));
        }
        self.removals.last_entry = Some(writer.close_entry());
        Ok(())
    }

    /// Whether the log has forgotten a source that this pipeline has.
    pub fn is_outdated(&self) -> bool {
        self.removals.last_entry.is_some_and(|entry| entry <= self.writer.applied())
    }
}

/// A tag that a source's `part` of a plan reads, and that no other source has.
fn only_tag(state: &State, part: &Plan, id: SourceId) -> Option<String> {
    let layout = part.layout_within(&state.layout_in_use());
    let mut tags = part.definitions().iter().flat_map(|it| &it.tables).map(|it| &it.tag.name);
    let stays =
        |nth: usize| nth != id.nth() && state.sources.iter().nth(nth).is_some_and(|it| !it.is_leaving);
    tags.find(|tag| !layout.tagged(tag).any(stays)).cloned()
}

/// Returns whether the row index has no row of the source left. Each pass removes what the log has room for.
fn remove_all(writer: &mut SourceWriter, index: &RowIndex, rules: &Rules) -> Result<bool> {
    if !writer.place_served_rows()? || !writer.drain() {
        return Ok(false);
    }
    let (tables, applied, mut is_empty) = (writer.source().tables.with_records(), writer.applied(), true);
    for table in Vec::from_iter(writer.source().tables.deferred()) {
        for entry in index.range(table.records().start().deferred()..=table.records().end().deferred()) {
            is_empty = false;
            if !writer.make_room()? {
                return Ok(false);
            }
            writer.defer(entry?.0.noted_record(), &[]);
        }
    }
    for (table, name) in tables {
        for entry in index.records(table) {
            is_empty = false;
            if !writer.make_room()? {
                return Ok(false);
            }
            let (key, stored) = entry?;
            // Making room may have placed the row again.
            let stored = writer.get(RecordRead::found(key, stored, applied))?;
            writer.remove(rules, &name, key, &RowRecord::decode(&stored)?)?;
        }
    }
    // The next pass comes once the log has this entry.
    writer.close_entry();
    Ok(is_empty)
}
