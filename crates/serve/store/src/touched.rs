//! The buckets that hold a part of a commit, while other sources' commits are published.
//!
//! A source is *open* while the log has a part of one of its commits, and each bucket that this part has written is *touched*. A
//! checkpoint that is published meanwhile is whole for every reader of no touched bucket. The log says which ops are whose, in
//! [`Event::Open`].

use std::collections::BTreeMap;
use std::sync::Arc;

use bucketsync_model::codec::Malformed;
use bucketsync_model::{Batch, Event, Holds, Op, OpId, OpenSource, bucket_prefix};
use foldhash::{HashMap, HashSet};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Each flush saves the names of an open source, in about 5 bytes each. Past this many, a whole definition counts as touched.
const MAX_NAMES: usize = 1 << 19;

/// What one source has written since it opened. It errs only by holding too much, which makes a tablet wait.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct TouchedSet {
    /// The log says so, or it does not say how the commit began, since the source was the only one then.
    has_all: bool,
    /// By prefix. `None` stands for all of a definition's buckets.
    names: BTreeMap<String, Option<Hashes>>,
}

/// They are stored in order, as the gaps between them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u32>", into = "Vec<u32>")]
struct Hashes(HashSet<u32>);

impl From<Hashes> for Vec<u32> {
    fn from(hashes: Hashes) -> Self {
        let mut all = Vec::from_iter(hashes.0);
        all.sort_unstable();
        (1..all.len()).rev().for_each(|at| all[at] -= all[at - 1]);
        all
    }
}

impl From<Vec<u32>> for Hashes {
    fn from(gaps: Vec<u32>) -> Self {
        let mut sum = 0u32;
        let add = |gap| {
            sum = sum.wrapping_add(gap);
            sum
        };
        Self(gaps.into_iter().map(add).collect())
    }
}

fn hash(name: &str) -> u32 {
    xxh3_64(name.as_bytes()) as u32
}

impl TouchedSet {
    fn has(&self, name: &str) -> bool {
        let names = self.names.get(bucket_prefix(name));
        self.has_all || names.is_some_and(|it| it.as_ref().is_none_or(|it| it.0.contains(&hash(name))))
    }

    fn add(&mut self, names: &[(&str, u32)]) {
        for alike in names.chunk_by(|a, b| a.0 == b.0) {
            let prefix = alike[0].0;
            if !self.names.contains_key(prefix) {
                self.names.insert(prefix.into(), Some(Hashes::default()));
            }
            if let Some(Some(hashes)) = self.names.get_mut(prefix) {
                hashes.0.extend(alike.iter().map(|it| it.1));
            }
        }
        let count = |names: &Option<Hashes>| names.as_ref().map_or(0, |it| it.0.len());
        while self.names.values().map(count).sum::<usize>() > MAX_NAMES {
            self.names.values_mut().max_by_key(|it| count(it)).map(Option::take);
        }
    }
}

/// Readers and flushes share a set with the thread that adds to it. So they may see names from after their checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "TouchedSet", into = "TouchedSet")]
struct SharedSet(Arc<RwLock<TouchedSet>>);

impl From<TouchedSet> for SharedSet {
    fn from(set: TouchedSet) -> Self {
        Self(Arc::new(set.into()))
    }
}

impl From<SharedSet> for TouchedSet {
    fn from(shared: SharedSet) -> Self {
        shared.0.read().clone()
    }
}

impl PartialEq for SharedSet {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || *self.0.read() == *other.0.read()
    }
}

impl Eq for SharedSet {}

/// One commit that has been open at the end of an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Opening {
    source: u32,
    set: SharedSet,
    /// Whether the last entry applied has left it open.
    is_open: bool,
    /// Whether the newest checkpoint has a part of it.
    is_published: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Openings {
    all: Vec<Opening>,
    /// The last checkpoint that had a part of a commit.
    pub partial_through: OpId,
}

/// What one entry says of the open sources, with each name's prefix and hash.
pub(crate) struct Touches<'a>(Vec<(&'a OpenSource, Vec<(&'a str, u32)>)>);

impl<'a> Touches<'a> {
    /// `None` if it says nothing, so that they stay as they are.
    pub fn of(batch: &'a Batch, ops: &[Op<'a>]) -> Result<Option<Self>, Malformed> {
        let sources =
            batch.events.iter().find_map(|it| if let Event::Open(all) = it { Some(all) } else { None });
        let names = |source: &'a OpenSource| {
            let mut names = Vec::from_iter(source.names.iter().map(|name| (bucket_prefix(name), hash(name))));
            for &(from, to) in &source.ops {
                let own = ops
                    .get(from as usize..to as usize)
                    .ok_or(Malformed("a source's ops are not in its entry"))?;
                let buckets = own.chunk_by(|a, b| a.bucket == b.bucket).map(|it| it[0].bucket);
                names.extend(buckets.map(|name| (bucket_prefix(name), hash(name))));
            }
            Ok((source, names))
        };
        sources.map(|all| all.iter().map(names).collect::<Result<_, _>>().map(Self)).transpose()
    }
}

impl Openings {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub fn note(&mut self, Touches(touches): Touches) {
        let places = |all: &[Opening]| {
            HashMap::from_iter(
                all.iter().enumerate().filter(|(_, it)| it.is_open).map(|(at, it)| (it.source, at)),
            )
        };
        let earlier = places(&self.all);
        // `None` stands for all buckets.
        let inherited = |from| {
            let set = self.all[*earlier.get(&from)?].set.0.read();
            (!set.has_all).then(|| set.names.clone())
        };
        let inherited = Vec::from_iter(touches.iter().map(|(it, _)| it.inherits.map(inherited)));
        let continued =
            HashSet::from_iter(touches.iter().filter(|(it, _)| it.continues).map(|(it, _)| it.source));
        for opening in &mut self.all {
            opening.is_open &= continued.contains(&opening.source);
        }
        self.all.retain(|it| it.is_open || it.is_published);
        let open = places(&self.all);
        for ((&OpenSource { source, continues, touches_all, .. }, names), inherited) in
            touches.into_iter().zip(inherited)
        {
            let known = open.get(&source).copied();
            let at = known.unwrap_or_else(|| {
                let set = TouchedSet { has_all: continues, ..TouchedSet::default() }.into();
                self.all.push(Opening { source, set, is_open: true, is_published: false });
                self.all.len() - 1
            });
            let mut set = self.all[at].set.0.write();
            set.has_all |= touches_all || inherited == Some(None);
            for (prefix, hashes) in inherited.flatten().into_iter().flatten() {
                match (set.names.entry(prefix).or_insert_with(|| Some(Hashes::default())), hashes) {
                    (Some(own), Some(hashes)) => own.0.extend(hashes.0),
                    (own, _) => *own = None,
                }
            }
            set.add(&names);
        }
    }

    /// Returns whether the checkpoint has the end of a commit of which the one before had a part.
    pub fn publish(&mut self, checkpoint: OpId) -> bool {
        let before = self.all.len();
        self.all.retain(|it| it.is_open);
        for opening in &mut self.all {
            (opening.is_published, self.partial_through) = (true, checkpoint);
        }
        self.all.len() < before
    }

    /// Whether neither the log nor the newest checkpoint ends inside a commit.
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Of the newest checkpoint, whose `holds` these are. `None` if all may be served.
    pub fn withheld(&self, holds: &Option<Arc<Holds>>) -> Option<Withheld> {
        let touched = Vec::from_iter(self.all.iter().filter(|it| it.is_published).map(|it| it.set.clone()));
        (holds.is_some() || !touched.is_empty()).then(|| Withheld { holds: holds.clone(), touched })
    }
}

/// The buckets whose readers cannot be served at one checkpoint: those that are held, and those that are touched.
#[derive(Clone)]
pub struct Withheld {
    holds: Option<Arc<Holds>>,
    touched: Vec<SharedSet>,
}

impl Withheld {
    pub fn covers(&self, name: &str) -> bool {
        self.holds.as_ref().is_some_and(|it| it.covers(name))
            || self.touched.iter().any(|it| it.0.read().has(name))
    }

    /// Whether the checkpoint has a part of a commit.
    pub fn is_partial(&self) -> bool {
        !self.touched.is_empty()
    }

    /// The holds, and each of these prefixes that has a touched bucket.
    pub fn as_holds<'a>(&self, prefixes: impl Iterator<Item = &'a String>) -> Holds {
        let mut holds = self.holds.as_deref().cloned().unwrap_or_default();
        let is_in = |set: &TouchedSet, prefix: &String| set.has_all || set.names.contains_key(prefix);
        holds.0.extend(
            prefixes.filter(|prefix| self.touched.iter().any(|it| is_in(&it.0.read(), prefix))).cloned(),
        );
        holds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_inherits_a_commit_whose_buckets_are_not_known_as_all_buckets() {
        let mut openings = Openings::default();
        let commit = OpenSource { source: 1, continues: true, ..OpenSource::default() };
        let shard = OpenSource { source: 129, inherits: Some(1), ..OpenSource::default() };
        for source in [&commit, &shard] {
            openings.note(Touches(vec![(source, Vec::new())]));
        }
        openings.publish(OpId::ZERO.plus(1));
        assert!(openings.withheld(&None).unwrap().covers("any[]"));
    }

    #[test]
    fn too_many_names_cost_only_the_largest_definition_its_detail() {
        let mut set = TouchedSet::default();
        set.add(&[("few", hash("few[1]")), ("many", hash("many[1]"))]);
        assert_eq!(["few[1]", "few[2]", "many[2]"].map(|it| set.has(it)), [true, false, false]);
        set.add(&Vec::from_iter((0..MAX_NAMES as u32).map(|it| ("many", it))));
        assert_eq!(["few[1]", "few[2]", "many[2]"].map(|it| set.has(it)), [true, false, true]);
    }
}
