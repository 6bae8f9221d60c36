//! Brings the cluster's sources in line with the leader's service config, at the start of a term.
//!
//! Sources are known by their ids. The first connection is the first source, and may be given a new id. A source that
//! has been read stays when the config lacks it, and counts as down, since voters get a new config one by one.

use std::collections::BTreeSet;

use bucketsync_model::{DEFAULT_TAG, Layout};
use bucketsync_rules::{Plan, Severity};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::source::OwnIdentity;
use super::{SourceState, State};
use crate::api::sources::SourceId;
use crate::identity::Roster;
use crate::schema::tables::MAX_SOURCES;

/// One connection of the service config.
pub struct Listed<'a> {
    pub id: &'a str,
    pub tags: &'a BTreeSet<String>,
}

impl SourceState {
    /// Whether any leader has taken it up. The first source counts as read.
    pub fn has_been_read(&self) -> bool {
        self.own_identity.as_ref().is_none_or(|it| it.recorded.reservations.is_some())
    }

    /// Whether only a removal takes it out of the cluster.
    fn is_kept(&self) -> bool {
        self.is_enlisted || self.has_been_read()
    }
}

impl State {
    /// The sources' ids and tags, for a config that is being deployed. It lists none if there is only one source.
    pub fn layout(&self) -> Layout {
        let sources = self.sources.iter().filter(|_| self.sources.are_several());
        Layout::new(sources.map(|it| (&it.name, &it.tags)))
    }

    /// The same for the stored configs. One that was deployed with a source has that source's tags in its own layout.
    pub fn layout_in_use(&self) -> Layout {
        let mut layout = self.layout();
        let both = layout.sources.iter_mut().zip(self.sources.iter());
        both.filter(|(_, source)| source.awaits_deploy).for_each(|(listed, _)| listed.tags.clear());
        layout
    }

    /// Adds the `listed` sources that are new. Returns what the config asks for and does not get, each with its fix.
    pub fn enroll(&mut self, listed: &[Listed]) -> Vec<String> {
        let (first, others) = listed.split_first().expect("a service config has a connection");
        let is_listed = |source: &SourceState| others.iter().any(|it| it.id == source.name);
        let is_gone = |source: &SourceState| self.removed_sources.contains(&source.name);
        // So a misspelt id goes once it is corrected.
        self.sources.retain(|source| !is_gone(source) && (is_listed(source) || source.is_kept()));
        if let Some(why) = self.misorder(listed) {
            return vec![why];
        }
        self.first_source_id = Some(first.id.to_owned()).filter(|it| it != DEFAULT_TAG);
        let mut refusals = Vec::new();
        for connection in others {
            let known = self.sources.iter().find(|it| self.sources.are_several() && it.name == connection.id);
            if known.is_none() {
                refusals.extend(self.add_source(first, connection).err());
            }
        }
        for source in self.sources.iter().filter(|_| self.sources.are_several() && !others.is_empty()) {
            if listed.iter().any(|it| it.id == source.name && *it.tags != source.tags) {
                refusals.push(format!(
                    "source `{}` keeps the tags that it was added with, {:?}. Put those back in service.yaml",
                    source.name, source.tags
                ));
            }
        }
        refusals
    }

    /// What the record must say of the sources.
    pub fn roster(&self) -> Roster {
        let names = |test: fn(&SourceState) -> bool| {
            self.sources.iter().skip(1).filter(move |it| test(it)).map(|it| it.name.clone())
        };
        let removed = names(|it| it.is_leaving).chain(self.removed_sources.iter().cloned()).collect();
        let added = names(SourceState::is_kept).chain(self.lost_sources.iter().cloned()).collect();
        Roster::default().merged(&Roster { added, removed })
    }

    /// Adds what only the record knows of the sources.
    pub fn take_up_roster(&mut self, found: &Roster) {
        let Roster { mut added, mut removed } = self.roster().merged(found);
        for source in self.sources.iter_mut().skip(1) {
            source.is_enlisted |= added.remove(&source.name);
            source.is_leaving = removed.remove(&source.name);
        }
        // The database of another source may have been made the first.
        added.remove(self.first_id());
        self.lost_sources = added;
        self.removed_sources.extend(removed);
    }

    /// The id that the first source was last listed with.
    fn first_id(&self) -> &str {
        let name = Some(&*self.sources.first().name).filter(|it| !it.is_empty());
        self.first_source_id.as_deref().or(name).unwrap_or(DEFAULT_TAG)
    }

    /// Says so if another connection has been put before the first source.
    fn misorder(&self, listed: &[Listed]) -> Option<String> {
        let is_misordered = self.sources.iter().skip(1).any(|source| source.name == listed[0].id)
            || self.identity.recorded.reservations.is_some()
                && listed[1..].iter().any(|it| it.id == self.first_id());
        is_misordered.then(|| {
            format!(
                "source `{}` must be the first connection in service.yaml, because it keeps the cluster's record. Put a new \
                 source at the end, under an id that no other has had",
                self.first_id()
            )
        })
    }

    pub fn has_had_several_sources(&self) -> bool {
        self.sources.are_several() || !self.removed_sources.is_empty()
    }

    /// Why a plan that was compiled for other sources cannot be served from these.
    pub fn why_unfit(&self, plan: &Plan) -> Option<String> {
        if !self.sources.are_several() && !plan.layout().is_single() {
            let own = &plan.layout().sources[0].tags;
            let mut tags = plan.definitions().iter().flat_map(|it| &it.tables).map(|it| &it.tag.name);
            return tags
                .find(|it| !own.contains(*it))
                .map(|tag| format!("no connection has the tag `{tag}`"));
        }
        let mut errors = plan.layout_errors(&self.layout_in_use()).into_iter();
        errors.find(|it| it.severity == Severity::Error).map(|it| it.message)
    }

    /// Decides again which sources wait for a deploy, as if each had been added under this plan.
    pub fn leave_out_unfit_sources(&mut self, plan: &Plan) {
        let added = Vec::from_iter(self.sources.ids().skip(1));
        added.iter().for_each(|&id| self.sources[id].awaits_deploy = true);
        for id in added {
            self.sources[id].awaits_deploy = false;
            self.sources[id].awaits_deploy = self.why_unfit(plan).is_some();
        }
    }

    /// Why a source is not read under the newest config, if that is because the config was deployed without it.
    pub fn why_unread(&self, id: SourceId) -> Option<String> {
        let (source, newest) = (&self.sources[id], self.configs.newest()?);
        let is_shard_of_first =
            || [source, self.sources.first()].iter().all(|it| it.tags.contains(DEFAULT_TAG));
        let is_unread = id != SourceId::FIRST
            && newest.layout.position(&source.name).is_none()
            && (source.awaits_deploy || newest.layout.is_single() && !is_shard_of_first());
        let why = match (source.awaits_deploy, newest.layout.is_single()) {
            (true, true) => "does not fit it as it was deployed, for one source and with its tags ignored",
            (true, false) => "does not fit it",
            (false, _) => "ignores tags",
        };
        is_unread.then(|| {
            format!(
                "its rows are not synced, because sync config {} was deployed without it and {why}. Check the config with \
                 `bucketsync validate`, and deploy it again",
                newest.version
            )
        })
    }

    /// Which of the `listed` connections is this source.
    pub fn place_in(&self, listed: &[Listed], id: SourceId) -> Option<usize> {
        match id {
            SourceId::FIRST => self.misorder(listed).is_none().then_some(0),
            _ => (1..listed.len()).find(|&nth| listed[nth].id == self.sources[id].name),
        }
    }

    /// The one that a source is given when it is added.
    pub fn first_dataset_of(&self, name: &str) -> u64 {
        xxh3_64_with_seed(name.as_bytes(), self.identity.dataset)
    }

    fn add_source(&mut self, first: &Listed, new: &Listed) -> Result<(), String> {
        let refuse = |why: &str| format!("source `{}` is not read: {why}", new.id);
        if self.removed_sources.contains(new.id) {
            return Err(refuse("it has been removed. Take it out of service.yaml, or give it another id"));
        }
        let is_free = |number: &u32| self.sources.iter().all(|it| it.tables.source_number() != *number);
        let number = (1..MAX_SOURCES)
            .find(is_free)
            .ok_or_else(|| refuse(&format!("a cluster has at most {MAX_SOURCES} sources")))?;
        let used = self.sources.iter().map(|it| it.tables.last_id()).max().unwrap_or_default();
        if !self.sources.are_several() {
            if !self.may_be_misfed() {
                self.note_well_fed();
            }
            let source = self.sources.first_mut();
            (source.name, source.tags) = (first.id.into(), first.tags.clone());
            source.tables.take_share(0, used);
        }
        // The rows that its holds hide have been published.
        let others = Vec::from_iter(self.sources.ids().filter(|&it| !self.is_shard(it)));
        others.into_iter().for_each(|it| self.sources[it].is_held_whole = true);
        let dataset = self.first_dataset_of(new.id);
        let mut source = SourceState {
            name: new.id.into(),
            tags: new.tags.clone(),
            is_enlisted: self.lost_sources.remove(new.id),
            own_identity: Some(OwnIdentity { dataset, ..OwnIdentity::default() }),
            ..SourceState::default()
        };
        source.tables.take_share(number, used);
        source.schema.masks.inherit(self.sources.iter().map(|it| &it.schema.masks), |_| true);
        self.sources.push(source);
        let mut plans =
            self.configs.active.iter().chain(&self.configs.pending).flat_map(Plan::compile_stored);
        let is_unfit = plans.any(|plan| self.why_unfit(&plan).is_some());
        self.sources.iter_mut().next_back().expect("it has been added").awaits_deploy = is_unfit;
        Ok(())
    }
}
