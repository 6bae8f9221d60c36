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
    #[serde(flatten)]
    pub defaults: Defaults,
    pub layout: Layout,
}

/// What a text means where it sets no `nulls` or `matches`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Defaults {
    /// Up to release 0.4, NULL had PowerSync's meaning.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_source_nulls: bool,
    /// Up to release 0.5.0, values matched by their synced text.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_source_matches: bool,
}

impl Defaults {
    pub const CURRENT: Self = Self { has_source_nulls: true, has_source_matches: true };

    pub fn of(language_revision: u32) -> Self {
        let revision = Revision::numbered(language_revision).unwrap_or_default();
        Self {
            has_source_nulls: revision.has_source_nulls(),
            has_source_matches: revision.has_source_matches(),
        }
    }
}

impl Meaning {
    pub fn of(catalog: &Catalog) -> Self {
        Self { defaults: Defaults::of(catalog.language_revision), layout: catalog.layout.clone() }
    }

    /// Of a config whose catalog is lost, from the hash of its layout. Sources are added at the end, so it was for the first few of
    /// the `current` ones. If one has gone since, tags that had a meaning keep it.
    pub(super) fn recalled(defaults: Defaults, layout: Option<u64>, current: &Layout) -> Self {
        let starts =
            (0..current.sources.len()).map(|count| Layout { sources: current.sources[..count].into() });
        let found = starts.into_iter().find(|it| Some(hash_of(it)) == layout);
        Self { defaults, layout: found.unwrap_or_else(|| current.clone()) }
    }
}

fn hash_of(layout: &Layout) -> u64 {
    if layout.is_single() { 0 } else { xxh3_64(&crate::index::json::encode(layout)) }
}

pub fn has_source_nulls(language_revision: u32) -> bool {
    Defaults::of(language_revision).has_source_nulls
}

/// A text and its meaning, in the few bytes that the source's record has for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ConfigId {
    /// Of the text.
    pub hash: u64,
    #[serde(flatten)]
    pub defaults: Defaults,
    /// A hash of the layout. Without one, as up to release 0.5.0, the `defaults` may also be out of date.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) layout: Option<u64>,
}

impl ConfigId {
    pub fn of(catalog: &Catalog) -> Self {
        Self {
            hash: config_hash(&catalog.config),
            defaults: Defaults::of(catalog.language_revision),
            layout: Some(hash_of(&catalog.layout)),
        }
    }

    /// Stands for the text that has this hash, with any meaning.
    pub fn of_text(hash: u64) -> Self {
        Self { hash, ..Self::default() }
    }

    /// Stands for a later deploy, of which only the text may be known. The defaults change only where a deploy has said so.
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
            Some((ours, theirs)) => (ours, self.defaults) == (theirs, later.defaults),
            None => later.defaults >= self.defaults,
        }
    }

    /// Its meaning among the `current` sources.
    pub fn meaning(&self, current: &Layout) -> Meaning {
        Meaning::recalled(self.defaults, self.layout, current)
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
        let unmatched = Catalog { language_revision: Revision::Nulls as u32, ..single.clone() };
        let all = [single, earlier, tagged, unmatched];
        for own in &all {
            assert!(all.iter().all(|it| ConfigId::of(own).is_of(it) == (it == own)));
        }
        let stored = format!(r#"{{"hash":{},"has_source_nulls":true}}"#, config_hash("a"));
        let stored: ConfigId = serde_json::from_str(&stored).unwrap();
        assert_eq!(all.map(|it| stored.is_of(&it)), [true, false, true, true]);
    }
}
