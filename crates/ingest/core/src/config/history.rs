//! The sync configs that were deployed. They are stored apart from the state, which is written often.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::Layout;
use bucketsync_row_index::{Changes, Key};
use bucketsync_rules::Revision;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::config::deployed::Configs;
use crate::config::files::is_same_text;
use crate::config::meaning::{Defaults, Meaning, has_source_nulls};
use crate::index::json::{decode, encode};
use crate::state::State;
use crate::{IndexError, Refusal, RowIndex};

pub const VERSIONS_KEPT: usize = 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigVersion {
    pub version: u64,
    /// Absent while it is pending, and for one that release 0.1 deployed.
    pub activated_unix_ms: Option<u64>,
    /// Until when its buckets are kept up for a rollback, if they are.
    pub standby_until_unix_ms: Option<u64>,
    pub config: String,
    /// As in its catalog. Release 0.4 did not store it, but a [`ConfigHistory`] lacks it only if a leader of that release made it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub language_revision: Option<u32>,
    /// As in its catalog. Releases up to 0.5.0 did not store it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub layout: Option<Layout>,
    /// Whether it is pending, or was replaced while it was.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unfinished: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigHistory {
    pub active: Option<u64>,
    pub pending: Option<u64>,
    /// A later deploy than any of these, which the nodes have lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost: Option<u64>,
    /// Whether the leader has undone the last deploy, which leaves nothing for a rollback to undo.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_last_deploy_undone: bool,
    /// Whether the leader takes a [`Request::Rollback`](crate::Request). Those up to release 0.5.0 take only a text.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub takes_rollbacks: bool,
    /// The versions that are kept, newest first. The active and the pending one are among them.
    pub versions: Vec<ConfigVersion>,
}

impl ConfigHistory {
    pub(crate) fn load(index: &RowIndex, state: &State) -> Result<Self, IndexError> {
        let (configs, required) = (&state.configs, state.identity.recorded.required_config);
        let lost = required.filter(|it| !it.is_of(configs.active.as_ref())).map(|it| it.version);
        let mut versions = stored_versions(index).collect::<Result<Vec<_>, _>>()?;
        for catalog in configs.active.iter().chain(&configs.pending) {
            if versions.iter().all(|it| it.version != catalog.version) {
                versions.push(ConfigVersion::of(catalog, None));
            }
        }
        let [active, pending] = [&configs.active, &configs.pending].map(|it| Some(it.as_ref()?.version));
        for each in &mut versions {
            let version = Some(each.version);
            if let Some(catalog) = configs.catalogs().find(|it| it.version == each.version) {
                each.language_revision = Some(catalog.language_revision);
                each.layout = Some(catalog.layout.clone());
            }
            let revision = *each.language_revision.get_or_insert(Revision::Spares as u32);
            if !has_source_nulls(revision) || !state.has_had_several_sources() {
                each.layout.get_or_insert_default();
            }
            each.is_unfinished = version == pending || each.is_unfinished && version != active;
            let standby = configs.standbys().find(|it| it.catalog.version == each.version);
            each.standby_until_unix_ms = standby.map(|it| it.until_unix_ms);
        }
        versions.sort_by_key(|it| std::cmp::Reverse(it.version));
        // Any later deploy has replaced the text that the leader went back to.
        let replaced = versions.iter().find(|it| !it.is_like(&versions[0])).map(|it| &it.version);
        let is_last_deploy_undone = configs.undone_versions.iter().max() > replaced;
        Ok(Self { active, pending, lost, is_last_deploy_undone, takes_rollbacks: true, versions })
    }

    pub fn get(&self, version: u64) -> Option<&ConfigVersion> {
        self.versions.iter().find(|it| it.version == version)
    }

    /// What a rollback to this version deploys.
    pub(crate) fn recall(&self, version: u64) -> Result<(&ConfigVersion, Meaning), Refusal> {
        let unknown = || Refusal::Invalid(format!("sync config {version} is not in `config --history`"));
        let found = self.get(version).ok_or_else(unknown)?;
        let layout = found.layout.clone().ok_or_else(|| {
            Refusal::Invalid(format!(
                "release 0.5.0 did not note which sources sync config {version} was deployed for. Fix: save the text that \
                 `bucketsync config {version}` prints, check it with `deploy --dry-run`, and deploy it"
            ))
        })?;
        Ok((found, Meaning { defaults: Defaults::of(found.language_revision.unwrap_or_default()), layout }))
    }

    /// What undoes the last deploy, finished or not. That is the config that served before it, unless all that it did was to
    /// call off an unfinished deploy. It is unknown while a deploy is lost, as others may have been lost before that.
    pub fn previous(&self) -> Option<&ConfigVersion> {
        let (newest, earlier) = self.versions.split_first().filter(|_| self.lost.is_none())?;
        let mut called_off = None;
        for each in earlier {
            match (each.is_unfinished, each.is_like(newest)) {
                (true, true) => {}
                (true, false) => called_off = called_off.or(Some(each)),
                (false, true) if called_off.is_none() => {}
                (false, true) => return called_off,
                (false, false) => return Some(each),
            }
        }
        called_off
    }
}

impl ConfigVersion {
    /// Whether the two have one text, for the same sources as far as is known.
    fn is_like(&self, other: &Self) -> bool {
        is_same_text(&self.config, &other.config)
            && self.layout.as_ref().zip(other.layout.as_ref()).is_none_or(|(ours, theirs)| ours == theirs)
    }

    fn of(catalog: &bucketsync_model::Catalog, activated_unix_ms: Option<u64>) -> Self {
        let (version, config) = (catalog.version, catalog.config.clone());
        let language_revision = Some(catalog.language_revision);
        Self {
            version,
            activated_unix_ms,
            standby_until_unix_ms: None,
            config,
            language_revision,
            layout: Some(catalog.layout.clone()),
            is_unfinished: false,
        }
    }
}

/// Oldest first.
pub fn stored_versions(index: &RowIndex) -> impl Iterator<Item = Result<ConfigVersion, IndexError>> {
    index.range(Key::CONFIGS).map(|entry| decode(&entry?.1))
}

pub struct HistoryWriter {
    /// Whether each stored version is stored as unfinished.
    stored: BTreeMap<u64, bool>,
    /// Those that an earlier release stored with no layout.
    incomplete: BTreeSet<u64>,
}

impl HistoryWriter {
    pub fn open(index: &RowIndex) -> Result<Self, IndexError> {
        let (mut stored, mut incomplete) = (BTreeMap::new(), BTreeSet::new());
        for each in stored_versions(index) {
            let ConfigVersion { version, is_unfinished, layout, .. } = each?;
            stored.insert(version, is_unfinished);
            incomplete.extend(layout.is_none().then_some(version));
        }
        Ok(Self { stored, incomplete })
    }

    pub fn write(&mut self, configs: &Configs, changes: &mut Changes) {
        for (catalog, is_unfinished) in [(&configs.active, false), (&configs.pending, true)] {
            let Some(catalog) = catalog else { continue };
            let is_incomplete = self.incomplete.remove(&catalog.version);
            if self.stored.insert(catalog.version, is_unfinished) != Some(is_unfinished) || is_incomplete {
                let activated_unix_ms = configs.activated_unix_ms.filter(|_| !is_unfinished);
                let version =
                    ConfigVersion { is_unfinished, ..ConfigVersion::of(catalog, activated_unix_ms) };
                changes.put(Key::config(catalog.version), &encode(&version));
            }
        }
        for &version in &configs.undone_versions {
            if self.stored.remove(&version).is_some() {
                changes.put(Key::config(version), &[]);
            }
        }
        // However many deploys are called off, a rollback needs the config that served before the active one.
        let finished = self.stored.iter().filter(|(_, is_unfinished)| !**is_unfinished);
        let needed = finished.map(|(&version, _)| version).rev().take(2).collect_vec();
        let spare = self.stored.keys().copied().filter(|version| !needed.contains(version));
        for oldest in spare.take(self.stored.len().saturating_sub(VERSIONS_KEPT)).collect_vec() {
            self.stored.remove(&oldest);
            changes.put(Key::config(oldest), &[]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a version's text, oldest first. A capital is an unfinished deploy.
    fn previous(texts: &str) -> Option<u64> {
        let versions = (1..).zip(texts.chars()).map(|(version, text)| ConfigVersion {
            version,
            activated_unix_ms: None,
            standby_until_unix_ms: None,
            config: text.to_lowercase().to_string(),
            language_revision: None,
            layout: None,
            is_unfinished: text.is_uppercase(),
        });
        let versions = versions.collect_vec().into_iter().rev().collect();
        ConfigHistory { versions, ..ConfigHistory::default() }.previous().map(|it| it.version)
    }

    #[test]
    fn a_rollback_goes_to_a_config_that_never_served_only_to_undo_its_own_rollback() {
        assert_eq!(["a", "aa"].map(previous), [None, None]);
        assert_eq!(["abc", "abC", "abCd", "abCD", "abcc"].map(previous), [Some(2); 5]);
        assert_eq!(["abCb", "abCbb", "abcb"].map(previous), [Some(3); 3]);
        assert_eq!(previous("abCbC"), Some(4));
    }
}
