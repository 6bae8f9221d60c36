//! The sync configs that have been active. Each is stored once, apart from the state, which is written often.

use std::collections::VecDeque;

use bucketsync_row_index::{Changes, Key};
use serde::{Deserialize, Serialize};

use crate::configs::Configs;
use crate::json::{decode, encode};
use crate::{IndexError, RowIndex};

const VERSIONS_KEPT: usize = 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigVersion {
    pub version: u64,
    /// Absent while it is pending, and for one that release 0.1 deployed.
    pub activated_unix_ms: Option<u64>,
    /// Until when its buckets are kept up for a rollback, if they are.
    pub standby_until_unix_ms: Option<u64>,
    pub config: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigHistory {
    pub active: Option<u64>,
    pub pending: Option<u64>,
    /// The versions that are kept, newest first. The active and the pending one are among them.
    pub versions: Vec<ConfigVersion>,
}

impl ConfigHistory {
    pub(crate) fn load(index: &RowIndex, configs: Configs) -> Result<Self, IndexError> {
        let stored = index.range(Key::CONFIGS).map(|entry| decode(&entry?.1));
        let mut versions = stored.collect::<Result<Vec<ConfigVersion>, _>>()?;
        for catalog in configs.active.iter().chain(&configs.pending) {
            if versions.iter().all(|it| it.version != catalog.version) {
                versions.push(ConfigVersion::of(catalog, None));
            }
        }
        for each in &mut versions {
            let standby = configs.standbys().find(|it| it.catalog.version == each.version);
            each.standby_until_unix_ms = standby.map(|it| it.until_unix_ms);
        }
        versions.sort_by_key(|it| std::cmp::Reverse(it.version));
        let [active, pending] = [configs.active, configs.pending].map(|catalog| Some(catalog?.version));
        Ok(Self { active, pending, versions })
    }

    pub fn get(&self, version: u64) -> Option<&ConfigVersion> {
        self.versions.iter().find(|it| it.version == version)
    }

    /// What undoes the last deploy, finished or not: the latest config whose text is not the newest one's.
    pub fn previous(&self) -> Option<&ConfigVersion> {
        let newest = self.versions.first()?;
        self.versions.iter().find(|it| it.config != newest.config)
    }
}

impl ConfigVersion {
    fn of(catalog: &bucketsync_model::Catalog, activated_unix_ms: Option<u64>) -> Self {
        let (version, config) = (catalog.version, catalog.config.clone());
        Self { version, activated_unix_ms, standby_until_unix_ms: None, config }
    }
}

pub struct HistoryWriter {
    /// The keys of the stored versions, oldest first.
    stored: VecDeque<Key>,
}

impl HistoryWriter {
    pub fn open(index: &RowIndex) -> Result<Self, IndexError> {
        let keys = index.range(Key::CONFIGS).map(|entry| entry.map(|(key, _)| key));
        Ok(Self { stored: keys.collect::<Result<_, _>>()? })
    }

    pub fn write(&mut self, configs: &Configs, changes: &mut Changes) {
        let is_new = |version| !self.stored.contains(&Key::config(version));
        let Some(active) = configs.active.as_ref().filter(|it| is_new(it.version)) else { return };
        let key = Key::config(active.version);
        changes.put(key, &encode(&ConfigVersion::of(active, configs.activated_unix_ms)));
        self.stored.push_back(key);
        for oldest in self.stored.drain(..self.stored.len().saturating_sub(VERSIONS_KEPT)) {
            changes.put(oldest, &[]);
        }
    }
}
