//! Brings the cluster's sources in line with the leader's service config, at the start of a term.
//!
//! The first connection in the config is always the first source, whatever its id. The others are known by their ids. A source that
//! has been read stays when the config lacks it, and counts as down, since voters get a new config one by one.

use std::collections::BTreeSet;

use bucketsync_model::{Layout, TaggedSource};
use bucketsync_rules::{Plan, Severity};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::source::OwnIdentity;
use super::{SourceState, State};
use crate::api::sources::SourceId;
use crate::schema::tables::MAX_SOURCES;

/// One connection of the service config.
pub struct Listed<'a> {
    pub id: &'a str,
    pub tags: &'a BTreeSet<String>,
}

impl Listed<'_> {
    fn tagged(&self) -> TaggedSource {
        TaggedSource { id: self.id.into(), tags: self.tags.clone() }
    }
}

impl State {
    /// The sources' ids and tags. It lists none if there is only one source.
    pub fn layout(&self) -> Layout {
        let sources = self.sources.iter().filter(|_| self.sources.are_several());
        Layout::new(sources.map(|it| (&it.name, &it.tags)))
    }

    /// Adds the `listed` sources that are new. Returns what the config asks for and does not get, each with its fix.
    pub fn enroll(&mut self, listed: &[Listed]) -> Vec<String> {
        let (first, others) = listed.split_first().expect("a service config has a connection");
        let is_listed = |source: &SourceState| others.iter().any(|it| it.id == source.name);
        let has_been_read = |source: &SourceState| {
            source.own_identity.as_ref().is_some_and(|it| it.recorded.reservations.is_some())
        };
        // So a misspelt id goes once it is corrected.
        self.sources.retain(|source| is_listed(source) || has_been_read(source));
        let mut refusals = Vec::new();
        if self.sources.iter().skip(1).any(|source| source.name == first.id) {
            return vec![format!(
                "source `{}` must be the first connection in service.yaml, because it keeps the cluster's record",
                self.sources.first().name
            )];
        }
        for new in others {
            let known = self.sources.iter().find(|source| source.name == new.id);
            if known.is_none() || !self.sources.are_several() {
                refusals.extend(self.add_source(first, new).err());
            }
        }
        let tagged = self.sources.iter().filter(|_| self.sources.are_several() && !others.is_empty());
        for source in tagged {
            if listed.iter().any(|it| it.id == source.name && *it.tags != source.tags) {
                refusals.push(format!(
                    "source `{}` keeps the tags that it was added with, {:?}. Put those back in service.yaml",
                    source.name, source.tags
                ));
            }
        }
        refusals
    }

    /// Which of the `listed` connections is this source.
    pub fn place_in(&self, listed: &[Listed], id: SourceId) -> Option<usize> {
        match id {
            SourceId::FIRST => Some(0),
            _ => (1..listed.len()).find(|&nth| listed[nth].id == self.sources[id].name),
        }
    }

    fn add_source(&mut self, first: &Listed, new: &Listed) -> Result<(), String> {
        let refuse = |why: &str| format!("source `{}` is not read: {why}", new.id);
        let is_free = |number: &u32| self.sources.iter().all(|it| it.tables.source_number() != *number);
        let number = (1..MAX_SOURCES)
            .find(is_free)
            .ok_or_else(|| refuse(&format!("a cluster has at most {MAX_SOURCES} sources")))?;
        let mut layout = self.layout();
        layout.sources.extend(layout.is_single().then(|| first.tagged()).into_iter().chain([new.tagged()]));
        for catalog in self.configs.active.iter().chain(&self.configs.pending) {
            let findings =
                Plan::compile_stored(catalog).map_or(Vec::new(), |plan| plan.layout_errors(&layout));
            if let Some(error) = findings.iter().find(|it| it.severity == Severity::Error) {
                return Err(refuse(&format!("sync config {} does not fit it: {error}", catalog.version)));
            }
        }
        let used = self.sources.iter().map(|it| it.tables.last_id()).max().unwrap_or_default();
        if !self.sources.are_several() {
            let source = self.sources.first_mut();
            (source.name, source.tags) = (first.id.into(), first.tags.clone());
            source.tables.take_share(0, used);
        }
        let history = xxh3_64_with_seed(new.id.as_bytes(), self.identity.history);
        let mut source = SourceState {
            name: new.id.into(),
            tags: new.tags.clone(),
            own_identity: Some(OwnIdentity { history, ..OwnIdentity::default() }),
            ..SourceState::default()
        };
        source.tables.take_share(number, used);
        self.sources.push(source);
        Ok(())
    }
}
