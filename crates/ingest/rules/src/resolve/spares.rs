//! Which spare buckets have the rows of a common one. The compiler's `deadlines` says what those are.

use std::collections::{BTreeMap, BTreeSet};

use super::Bucket;
use crate::expr::COMMON_SLOT;
use crate::plan::Plan;
use crate::plan::joins::parts;

/// The rest of some buckets' keys, by their definition and the places at which they have the common slot.
pub struct CommonBuckets<'a>(BTreeMap<(usize, Vec<usize>), BTreeSet<Vec<&'a str>>>);

impl Plan {
    /// Picks them from buckets that are given by definition and parameters.
    pub fn common_buckets<'a>(&self, among: impl Iterator<Item = (usize, &'a str)>) -> CommonBuckets<'a> {
        let (mut found, mut slots) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::new());
        for (definition, parameters) in among.take_while(|_| self.reads_clock) {
            let (slots, parts) =
                (slots.entry(definition).or_insert_with(|| self.slots_of(definition)), parts(parameters));
            let is_common = |&at: &usize| parts.get(at).is_some_and(|it| it.parse() == Ok(COMMON_SLOT));
            let common = Vec::from_iter(slots.iter().copied().filter(is_common));
            if !common.is_empty() {
                let rest = without(&common, parameters);
                found.entry((definition, common)).or_default().insert(rest);
            }
        }
        CommonBuckets(found)
    }
}

impl CommonBuckets<'_> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the bucket differs from one of them only in those slots.
    pub fn have_spare(&self, bucket: &Bucket) -> bool {
        let mut alike = self.0.iter().filter(|((definition, _), _)| *definition == bucket.definition);
        alike.any(|((_, slots), keys)| keys.contains(&without(slots, &bucket.parameters)))
    }
}

fn without<'a>(slots: &[usize], parameters: &'a str) -> Vec<&'a str> {
    let parts = parts(parameters).into_iter().enumerate();
    parts.filter(|(at, _)| !slots.contains(at)).map(|(_, part)| part).collect()
}
