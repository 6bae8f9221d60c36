//! The active sync config, and how buckets are named under it.
//!
//! A bucket's name is a prefix, which holds no `[`, and then a JSON array of parameter values. A prefix
//! stands for one definition in one history, and is never reused for other contents.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// Identifies what a definition puts in its buckets. Equal fingerprints mean equal contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub u64);

/// The active sync config, and the names of its buckets. The replicated log decides it, never a node's own file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// The config's version, which rises by one with each deploy.
    pub version: u64,
    /// The sync config's text.
    pub config: String,
    /// The revision of the config language that the config was deployed under. The first release stored none, which is
    /// 0.
    #[serde(default)]
    pub language_revision: u32,
    /// The name prefix of each of its definitions, lookups included.
    pub prefixes: BTreeMap<Fingerprint, String>,
    #[serde(default, skip_serializing_if = "Joins::is_default")]
    pub joins: Joins,
    #[serde(default, skip_serializing_if = "Seals::is_empty")]
    pub seals: Seals,
    #[serde(default, skip_serializing_if = "Fit::is_none")]
    pub fit: Fit,
    /// The sources that the config was deployed for, if there were several.
    #[serde(default, skip_serializing_if = "crate::Layout::is_single")]
    pub layout: crate::Layout,
}

/// Where a config follows its source in a way that nodes must know of too, or that earlier releases did not. A deploy settles it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Fit {
    /// Nodes change the case of ASCII alone, as under Postgres's collation C.
    pub has_ascii_case: bool,
    /// The tags under which the config reads MongoDB, whose keys tell true from 1. It has a bit for each of the config's tags, in the
    /// order of their names.
    pub document_tags: u64,
    /// On MongoDB, the part of a bucket's name that says whether a denial's field is NULL is 1 or 0, as release 0.4.1 spelt it.
    /// That changes no row. It only lets a cluster which began with that release keep its buckets.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub numbers_null_flags: bool,
    /// A JSON member of any other source meets a request as text.
    pub has_text_members: bool,
    /// Where a match takes rows away, a request's text also matches the number that it starts with, or else 0, and a JSON member
    /// with spaces at its end.
    pub compares_as_mysql: bool,
    /// Between two documents, a string does not match the ObjectId, UUID or date that it spells.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub matches_by_type: bool,
    /// `lower` and `upper` lack Unicode's special cases, as they do in MySQL, and in Postgres under all but a few collations.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_simple_case: bool,
    /// A denial's JSON members are all filed under their text. Release 0.4.1 filed some only under a number.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub denies_by_text: bool,
    /// On MySQL, a grant or a join by text follows the collation.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub follows_collations: bool,
    /// Those that it follows.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub collations: Collations,
}

/// By a table's name in the config, and then by a column's.
pub type Collations = BTreeMap<String, BTreeMap<String, String>>;

impl Fit {
    /// Stands for the collation of a column whose tables or shards differ in it.
    pub const MIXED: &str = "mixed";

    pub fn has_booleans(&self) -> bool {
        self.document_tags != 0
    }

    /// With the spelling that the buckets of the config in service have.
    #[must_use]
    pub fn following(self, active: Option<&Catalog>) -> Self {
        let are_numbered = active.is_some_and(|it| it.fit.numbers_null_flags || !it.fit.has_booleans());
        Self { numbers_null_flags: are_numbered && self.has_booleans(), ..self }
    }

    /// What a config needs whose sources need these two.
    #[must_use]
    pub fn beside(mut self, other: &Self) -> Self {
        for (table, columns) in &mut self.collations {
            for (column, own) in columns {
                if other.collations.get(table).and_then(|it| it.get(column)).is_some_and(|it| it != own) {
                    *own = Self::MIXED.into();
                }
            }
        }
        self.with(other)
    }

    /// With whatever an earlier fit had besides.
    #[must_use]
    pub fn with(self, other: &Self) -> Self {
        let mut collations = other.collations.clone();
        for (table, columns) in self.collations {
            collations.entry(table).or_default().extend(columns);
        }
        Self {
            has_ascii_case: self.has_ascii_case || other.has_ascii_case,
            document_tags: self.document_tags | other.document_tags,
            numbers_null_flags: self.numbers_null_flags || other.numbers_null_flags,
            has_text_members: self.has_text_members || other.has_text_members,
            compares_as_mysql: self.compares_as_mysql || other.compares_as_mysql,
            matches_by_type: self.matches_by_type || other.matches_by_type,
            denies_by_text: self.denies_by_text || other.denies_by_text,
            has_simple_case: self.has_simple_case || other.has_simple_case,
            follows_collations: self.follows_collations || other.follows_collations,
            collations,
        }
    }

    pub fn is_none(&self) -> bool {
        *self == Self::default()
    }
}

/// The parts of buckets' names that are keyed hashes, because tablets must not learn their values.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seals {
    /// A secret of the nodes.
    pub key: String,
    /// By a definition's fingerprint before it is sealed: for each of its queries, the positions of those parts.
    pub hidden: BTreeMap<Fingerprint, Vec<BTreeSet<usize>>>,
}

impl Seals {
    pub fn is_empty(&self) -> bool {
        self.hidden.is_empty()
    }
}

impl std::fmt::Debug for Seals {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.hidden.fmt(f)
    }
}

/// The joins of a config that ingest keeps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joins {
    /// The names of the streams that have any.
    pub streams: BTreeSet<String>,
    /// For each definition whose contents depend on others, those others.
    pub links: BTreeMap<Fingerprint, BTreeSet<Fingerprint>>,
    /// Keys that are named like a parent's, and that the source does not keep unique.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub ambiguous_keys: BTreeSet<String>,
}

impl Joins {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    /// Adds to `definitions` all that depend on them.
    pub fn add_dependents(&self, definitions: &mut BTreeSet<Fingerprint>) {
        let mut known = 0;
        while std::mem::replace(&mut known, definitions.len()) < definitions.len() {
            for (dependent, links) in &self.links {
                if !links.is_disjoint(definitions) {
                    definitions.insert(*dependent);
                }
            }
        }
    }
}

/// Whether the bucket holds the cluster's own records, and belongs to no sync config. Its name may have user and client ids.
#[inline]
pub fn is_internal_bucket(name: &str) -> bool {
    name.starts_with(crate::WRITE_CHECKPOINT_PREFIX) || name == crate::ANCESTRY_BUCKET
}

#[inline]
pub fn bucket_prefix(name: &str) -> &str {
    name.bytes().position(|byte| byte == b'[').map_or(name, |end| &name[..end])
}
