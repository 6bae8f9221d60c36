//! All the lookups that one session reads, and what their changes add to its paths through the rules.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use bucketsync_rules::{Bucket, Querier, Reached};
use bucketsync_store::{View, Withheld};

use super::{Difference, Lookup};
use crate::following::Following;
use crate::rules::Rules;
use crate::{Error, Footprint};

/// Each moves the lookups after it, so more of them cost as much as working all out anew.
const MAX_INSERTIONS: usize = 512;

struct Entry {
    definition: usize,
    lookup: Lookup,
    /// How many ways through the rules lead to it.
    paths: u32,
}

/// In order of definition, and then of name.
#[derive(Default)]
pub(crate) struct LookupSet(Vec<Entry>);

/// A tablet's rules, and the checkpoint at which they are applied.
#[derive(Clone, Copy)]
pub(crate) struct Scope<'a> {
    pub rules: &'a Rules,
    pub querier: &'a Querier,
    pub following: &'a Following,
    pub view: &'a View,
    pub holds: Option<&'a Withheld>,
}

impl Scope<'_> {
    fn is_held(&self, name: &str) -> bool {
        self.holds.is_some_and(|holds| holds.covers(name))
    }
}

/// The paths to buckets that came and went.
#[derive(Default)]
pub(crate) struct PathChanges {
    pub gained: Vec<Bucket>,
    pub lost: Vec<Bucket>,
    /// As [`Reached::until`], for those that came.
    pub until: Option<i64>,
}

/// By definition and name.
type Differences = BTreeMap<(usize, String), Difference>;

impl LookupSet {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Lookup> {
        self.0.iter().map(|entry| &entry.lookup)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Lookup> {
        self.0.iter_mut().map(|entry| &mut entry.lookup)
    }

    pub fn prefetch(&self) {
        bucketsync_store::prefetch(&*self.0);
    }

    pub fn footprint(&self) -> Footprint {
        Footprint::own(self.0.capacity() * size_of::<Entry>()) + self.iter().map(Lookup::footprint).sum()
    }

    pub fn leave(&mut self, following: &Following) {
        self.0.drain(..).for_each(|entry| entry.lookup.leave(following));
    }

    /// Works out all the buckets, and keeps just the lookups on the way. `None` if one of those is held.
    pub fn resolve(&mut self, scope: Scope) -> Result<Option<Reached>, Error> {
        let Scope { rules, querier, following, view, .. } = scope;
        following.hub.counters.resolutions.fetch_add(1, Relaxed);
        let named = |entry: Entry| ((entry.definition, entry.lookup.name().into_owned()), entry.lookup);
        let mut unused: BTreeMap<_, _> = self.0.drain(..).map(named).collect();
        let (mut used, mut read, mut is_held) = (Vec::new(), Ok(()), false);
        let reached = querier.reach(&rules.plan, following.hub.limits, |definition, key, visit| {
            let wanted = (definition, rules.bucket_name(definition, key));
            if scope.is_held(&wanted.1) {
                is_held = true;
            } else if read.is_ok() {
                let known = unused.remove(&wanted);
                read = known.map_or_else(|| Lookup::open(&wanted.1, following, view), Ok).and_then(
                    |mut lookup| {
                        let read = lookup.read(following, view, visit);
                        used.push((wanted, lookup));
                        read
                    },
                );
            }
        });
        unused.into_values().for_each(|lookup| lookup.leave(following));
        used.sort_by(|(a, _), (b, _)| a.cmp(b));
        self.0 = used
            .into_iter()
            .map(|((definition, _), lookup)| Entry { definition, lookup, paths: 0 })
            .collect();
        self.0.shrink_to_fit();
        read?;
        if is_held {
            return Ok(None);
        }
        // A definition's names all start alike, so both lists are in the same order.
        let mut reached = reached?;
        let lookups = std::mem::take(&mut reached.lookups);
        assert_eq!(self.0.len(), lookups.len(), "each lookup that was read has a path");
        self.0.iter_mut().zip(lookups).for_each(|(entry, (_, paths))| entry.paths = paths);
        Ok(Some(reached))
    }

    /// Follows only the results that came or went. `None` if that will not do, and [`LookupSet::resolve`] must be called.
    ///
    /// Changed lookups are taken one at a time. Meanwhile each is read as it was until its turn, and as it is after that.
    /// So a path through several of them is counted once.
    pub fn take_changes(&mut self, scope: Scope) -> Result<Option<PathChanges>, Error> {
        let (mut pending, mut changes) = (Differences::new(), PathChanges::default());
        for Entry { definition, lookup, .. } in self.0.iter_mut().filter(|entry| entry.lookup.is_unread()) {
            let Some(difference) = lookup.take_difference(scope.following, scope.view)? else {
                return Ok(None);
            };
            if difference != Difference::default() {
                pending.insert((*definition, lookup.name().into_owned()), difference);
            }
        }
        let (limits, before) = (scope.following.hub.limits, self.len());
        let most = before + MAX_INSERTIONS;
        while let Some(((definition, name), Difference { added, removed })) = pending.pop_first() {
            let paths = self.0[self.find(definition, &name).expect("none is dropped until the end")].paths;
            let through = (definition, scope.rules.parameters(definition, &name), paths);
            for (rows, is_added) in [(added, true), (removed, false)] {
                if rows.is_empty() || paths == 0 {
                    continue;
                }
                let mut is_read = Ok(true);
                let read = |definition, key: &str, visit: &mut dyn FnMut(&str)| {
                    if matches!(is_read, Ok(true)) {
                        let wanted = (definition, scope.rules.bucket_name(definition, key));
                        let undone = pending.get(&wanted);
                        is_read = self
                            .read(scope, wanted, undone, visit)
                            .map(|is_read| is_read && self.len() <= most);
                    }
                };
                let reached = scope.querier.reach_through(&scope.rules.plan, limits, through, rows, read);
                let (true, Ok(Some(Reached { buckets, lookups, until, .. }))) = (is_read?, reached) else {
                    return Ok(None);
                };
                for ((definition, key), paths) in lookups {
                    let at = self.find(definition, &scope.rules.bucket_name(definition, &key));
                    let count = &mut self.0[at.expect("it has just been read")].paths;
                    let Some(new) = count_paths(*count, paths, is_added) else { return Ok(None) };
                    *count = new;
                }
                changes.until = changes.until.into_iter().chain(until.filter(|_| is_added)).min();
                if is_added { &mut changes.gained } else { &mut changes.lost }.extend(buckets);
            }
        }
        let has_grown = self.len() > before;
        self.0.extract_if(.., |entry| entry.paths == 0).for_each(|entry| entry.lookup.leave(scope.following));
        let is_within = || {
            let name_bytes: usize = self.iter().map(Lookup::name_len).sum();
            self.len() <= limits.lookup_results && name_bytes <= limits.bytes()
        };
        Ok((!has_grown || is_within()).then_some(changes))
    }

    fn find(&self, definition: usize, name: &str) -> Result<usize, usize> {
        self.0.binary_search_by(|entry| {
            entry.definition.cmp(&definition).then_with(|| entry.lookup.cmp_name(name))
        })
    }

    /// Visits a lookup's results as they were before the `undone` difference. Returns false if it is new, and held.
    fn read(
        &mut self,
        scope: Scope,
        (definition, name): (usize, String),
        undone: Option<&Difference>,
        visit: &mut dyn FnMut(&str),
    ) -> Result<bool, Error> {
        let at = match self.find(definition, &name) {
            Ok(at) => at,
            Err(_) if scope.is_held(&name) => return Ok(false),
            Err(at) => {
                let lookup = Lookup::open(&name, scope.following, scope.view)?;
                self.0.insert(at, Entry { definition, lookup, paths: 0 });
                at
            }
        };
        undone.iter().flat_map(|undone| &undone.removed).for_each(|result| visit(result));
        self.0[at].lookup.read(scope.following, scope.view, &mut |result| {
            if undone.is_none_or(|undone| !undone.added.contains(result)) {
                visit(result);
            }
        })?;
        Ok(true)
    }
}

/// Adds paths to a count, or takes them away. `None` if either has passed what can be counted.
pub(crate) fn count_paths(count: u32, paths: u32, are_added: bool) -> Option<u32> {
    let new = if are_added { count.checked_add(paths) } else { count.checked_sub(paths) };
    new.filter(|&new| new.max(count) < u32::MAX)
}
