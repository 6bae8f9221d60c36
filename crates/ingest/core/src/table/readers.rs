//! The buckets that some tables can feed, and that a hold on those tables therefore covers.

use std::collections::BTreeSet;

use bucketsync_model::BucketPattern;
use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::index::record::DefinitionId;

/// Some definitions, each with all its buckets or with those that match some patterns.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Readers(BTreeSet<(DefinitionId, BucketPattern)>);

impl Readers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &(DefinitionId, BucketPattern)> + Clone {
        self.0.iter()
    }

    /// In order, each once.
    pub fn ids(&self) -> impl Iterator<Item = DefinitionId> {
        self.0.iter().map(|(id, _)| *id).dedup()
    }

    pub fn patterns(&self, id: DefinitionId) -> impl Iterator<Item = &BucketPattern> {
        self.0.range((id, BucketPattern::ALL)..).take_while(move |it| it.0 == id).map(|(_, pattern)| pattern)
    }

    /// Whether it has any of the definition's buckets.
    pub fn contains(&self, id: DefinitionId) -> bool {
        self.patterns(id).next().is_some()
    }

    /// Adds all of the definition's buckets.
    pub fn insert(&mut self, id: DefinitionId) {
        self.0.insert((id, BucketPattern::ALL));
    }

    pub fn retain(&mut self, is_kept: impl Fn(DefinitionId) -> bool) {
        self.0.retain(|(id, _)| is_kept(*id));
    }
}

impl FromIterator<DefinitionId> for Readers {
    fn from_iter<I: IntoIterator<Item = DefinitionId>>(ids: I) -> Self {
        ids.into_iter().map(|id| (id, BucketPattern::ALL)).collect()
    }
}

impl FromIterator<(DefinitionId, BucketPattern)> for Readers {
    fn from_iter<I: IntoIterator<Item = (DefinitionId, BucketPattern)>>(items: I) -> Self {
        Self(items.into_iter().collect())
    }
}

impl Extend<(DefinitionId, BucketPattern)> for Readers {
    fn extend<I: IntoIterator<Item = (DefinitionId, BucketPattern)>>(&mut self, items: I) {
        self.0.extend(items);
    }
}

impl IntoIterator for Readers {
    type Item = (DefinitionId, BucketPattern);
    type IntoIter = std::collections::btree_set::IntoIter<Self::Item>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

/// Releases before 0.5 stored only whole definitions, and release 0.1 stored `null` for none.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Stored {
    Whole(DefinitionId),
    Part(DefinitionId, BucketPattern),
}

impl Serialize for Readers {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|(id, pattern)| match pattern.is_all() {
            true => Stored::Whole(*id),
            false => Stored::Part(*id, pattern.clone()),
        }))
    }
}

impl<'de> Deserialize<'de> for Readers {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let stored = Option::<Vec<Stored>>::deserialize(deserializer)?.into_iter().flatten();
        Ok(Self::from_iter(stored.map(|item| match item {
            Stored::Whole(id) => (id, BucketPattern::ALL),
            Stored::Part(id, pattern) => (id, pattern),
        })))
    }
}
