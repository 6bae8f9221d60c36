//! Takes a source's rows off every tablet, and then forgets the source. It needs only the row index, since the database may be gone.
//!
//! The source counts as open meanwhile, so its rows all go at one checkpoint, under any leader. The pipeline then has to be opened
//! again, without that source.

use bucketsync_rules::Plan;

use super::Pipeline;
use crate::api::request::Responder;
use crate::api::sources::SourceId;
use crate::index::overlay::{EntryNumber, RecordRead};
use crate::index::record::RowRecord;
use crate::rows::rules::Rules;
use crate::state::State;
use crate::stop::{Result, Stop};
use crate::writer::SourceWriter;
use crate::{Refusal, Reply, RowIndex};

#[derive(Default)]
pub struct Removals {
    responders: Vec<(SourceId, Responder)>,
    /// The entry that forgets a source.
    last_entry: Option<EntryNumber>,
}

pub fn leaving() -> Stop {
    Stop::Blocked("it is being removed".into())
}

impl Pipeline {
    pub(super) fn remove_source(&mut self, name: &str, responder: Responder) {
        match self.find_source(name).and_then(|id| self.check_removal(id)) {
            Ok(id) => {
                self.cluster.deploys.give_up_standbys(&mut self.writer);
                self.writer.state_mut().sources[id].is_leaving = true;
                self.writer.intakes[id].is_leaving = true;
                self.removals.responders.push((id, responder));
            }
            Err(refusal) => _ = responder.send(Err(refusal)),
        }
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
        if !self.is_owner || self.removals.last_entry.is_some() || !writer.has_room() {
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
