//! A deployed config is its text together with a [`Meaning`], which the deploy fixes.
//!
//! Whatever puts a config back in service compiles it with that meaning: a rollback, the undoing of a refused deploy, or a start on
//! restored or empty disks. Only a new deploy gives a text another.

use bucketsync_model::{Catalog, Layout};
use bucketsync_rules::Revision;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::deployed::config_hash;
use super::files::spellings;

/// All that decides a config's rows, besides its text and the sources' tables.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meaning {
    /// Whether NULL has the source's meaning, unless the text names another. Up to release 0.4, it had PowerSync's.
    pub has_source_nulls: bool,
    pub layout: Layout,
}

impl Meaning {
    pub fn of(catalog: &Catalog) -> Self {
        Self { has_source_nulls: has_source_nulls(catalog.language_revision), layout: catalog.layout.clone() }
    }

    /// Of a config whose catalog is lost. Tags that had a meaning keep it, whichever shards have come or gone.
    pub(super) fn recalled(has_source_nulls: bool, is_for_one_source: bool, current: &Layout) -> Self {
        Self { has_source_nulls, layout: if is_for_one_source { Layout::default() } else { current.clone() } }
    }
}

pub fn has_source_nulls(language_revision: u32) -> bool {
    Revision::numbered(language_revision).is_none_or(Revision::has_source_nulls)
}

/// A text and its meaning, in the few bytes that the source's record has for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ConfigId {
    /// Of the text.
    pub hash: u64,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_source_nulls: bool,
    /// A hash of the layout. Without one, as up to release 0.5.0, a false `has_source_nulls` may also be out of date.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    layout: Option<u64>,
}

const ONE_SOURCE: u64 = 0;

impl ConfigId {
    pub fn of(catalog: &Catalog) -> Self {
        let layout = match catalog.layout.is_single() {
            true => ONE_SOURCE,
            false => xxh3_64(&crate::index::json::encode(&catalog.layout)),
        };
        Self {
            hash: config_hash(&catalog.config),
            has_source_nulls: has_source_nulls(catalog.language_revision),
            layout: Some(layout),
        }
    }

    /// Stands for the text that has this hash, with any meaning.
    pub fn of_text(hash: u64) -> Self {
        Self { hash, ..Self::default() }
    }

    /// Stands for a later deploy, of which only the text may be known. The default for NULL changes only where a deploy has said so.
    pub fn succeeded_by(self, hash: u64) -> Self {
        Self { hash, layout: None, ..self }
    }

    pub fn has_text(&self, config: &str) -> bool {
        spellings(config).contains(&self.hash)
    }

    pub fn is_of(&self, catalog: &Catalog) -> bool {
        self.has_text(&catalog.config) && self.admits(Self::of(catalog))
    }

    /// Whether a `later` id, which may be more complete, has this one's meaning.
    pub fn admits(&self, later: Self) -> bool {
        match self.layout.zip(later.layout) {
            Some((ours, theirs)) => (ours, self.has_source_nulls) == (theirs, later.has_source_nulls),
            None => later.has_source_nulls || !self.has_source_nulls,
        }
    }

    pub fn is_for_one_source(&self) -> bool {
        self.layout == Some(ONE_SOURCE)
    }

    /// Its meaning among the `current` sources.
    pub fn meaning(&self, current: &Layout) -> Meaning {
        Meaning::recalled(self.has_source_nulls, self.is_for_one_source(), current)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_tells_one_text_under_two_meanings_apart_and_so_does_that_of_release_0_5_0_where_it_can() {
        let single =
            Catalog { config: "a".into(), language_revision: Revision::Current as u32, ..Catalog::default() };
        let earlier = Catalog { language_revision: Revision::Spares as u32, ..single.clone() };
        let tagged =
            Catalog { layout: Layout::new([("a", ["default"]), ("b", ["directory"])]), ..single.clone() };
        let all = [single, earlier, tagged];
        for own in &all {
            assert!(all.iter().all(|it| ConfigId::of(own).is_of(it) == (it == own)));
        }
        let stored = format!(r#"{{"hash":{},"has_source_nulls":true}}"#, config_hash("a"));
        let stored: ConfigId = serde_json::from_str(&stored).unwrap();
        assert_eq!(all.map(|it| stored.is_of(&it)), [true, false, true]);
    }
}
