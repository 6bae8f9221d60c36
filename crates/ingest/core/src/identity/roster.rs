//! Which sources the cluster has had, beside the first. Old disks and an old service config would otherwise leave an added source's rows
//! out, or bring a removed one's back.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// By their ids. The record has a source before it is read, and its removal before its rows go. Neither is ever taken out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Roster {
    pub added: BTreeSet<String>,
    pub removed: BTreeSet<String>,
}

impl Roster {
    pub fn is_empty(&self) -> bool {
        self.added.is_empty() && self.removed.is_empty()
    }

    pub fn merged(mut self, other: &Self) -> Self {
        self.added.extend(other.added.iter().cloned());
        self.removed.extend(other.removed.iter().cloned());
        self.added.retain(|it| !self.removed.contains(it));
        self
    }
}
