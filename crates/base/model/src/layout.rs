//! Which sources a cluster reads, and the tags by which a sync config names them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// The id and the tag of a connection that gives none, and the tag of a table whose name has none.
pub const DEFAULT_TAG: &str = "default";

/// The sources, in the order of the service config. Sources that share a tag are *shards*.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Layout {
    pub sources: Vec<TaggedSource>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaggedSource {
    pub id: String,
    pub tags: BTreeSet<String>,
}

impl Layout {
    /// From each source's id and tags.
    pub fn new<Tags: IntoIterator<Item: Into<String>>>(
        sources: impl IntoIterator<Item = (impl Into<String>, Tags)>,
    ) -> Self {
        let sources = sources.into_iter().map(|(id, tags)| TaggedSource {
            id: id.into(),
            tags: tags.into_iter().map(Into::into).collect(),
        });
        Self { sources: sources.collect() }
    }

    /// Whether there is one source, in which case tags are ignored. The default layout is such a one.
    pub fn is_single(&self) -> bool {
        self.sources.len() <= 1
    }

    pub fn position(&self, id: &str) -> Option<usize> {
        self.sources.iter().position(|it| it.id == id)
    }

    /// The positions of the sources that have this tag.
    pub fn tagged(&self, tag: &str) -> impl Iterator<Item = usize> {
        self.sources.iter().enumerate().filter(move |(_, it)| it.tags.contains(tag)).map(|(nth, _)| nth)
    }

    pub fn is_sharded(&self, tag: &str) -> bool {
        self.tagged(tag).nth(1).is_some()
    }

    /// The `current` sources, with the tags under which a config that was deployed for this layout reads them. A source keeps the tags
    /// that it had at the deploy.
    ///
    /// A config for one connection reads the first source whatever its tags, and takes another for a shard if both have `default`.
    pub fn within(&self, current: &Self) -> Self {
        let mut layout = current.clone();
        let takes_shards = current.tagged(DEFAULT_TAG).next() == Some(0);
        for (nth, source) in layout.sources.iter_mut().enumerate() {
            if self.is_single() {
                let is_read = nth == 0 || takes_shards && source.tags.contains(DEFAULT_TAG);
                source.tags = is_read.then(|| DEFAULT_TAG.into()).into_iter().collect();
            } else if let Some(at) = self.position(&source.id) {
                source.tags.clone_from(&self.sources[at].tags);
            }
        }
        layout
    }

    /// Whether configs that were deployed for these two layouts read a tag from the same ones of the `current` sources.
    pub fn reads_alike(&self, other: &Self, tag: &str, current: &Self) -> bool {
        self == other || self.within(current).tagged(tag).eq(other.within(current).tagged(tag))
    }

    pub fn tags(&self) -> BTreeSet<&str> {
        self.sources.iter().flat_map(|it| &it.tags).map(String::as_str).collect()
    }
}
