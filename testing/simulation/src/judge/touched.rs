//! The buckets that the log says hold a part of a commit. The judge holds every other bucket to a whole commit, and no tablet may
//! complete a checkpoint with one of these.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bucketsync_model::OpenSource;

#[derive(Clone, Default)]
pub struct Touched {
    /// By the number of each open source. `None` stands for all buckets.
    open: BTreeMap<u32, Option<BTreeSet<String>>>,
}

/// The rows that one comparison is of.
#[derive(Clone, Default)]
pub struct Scope {
    /// These buckets are left out.
    pub touched: Arc<Touched>,
    /// So are the rows of all other lists, if it names any.
    pub tenants: Option<Vec<&'static str>>,
}

impl Scope {
    pub fn has_list(&self, list: &str) -> bool {
        self.tenants.as_ref().is_none_or(|tenants| tenants.contains(&list))
    }
}

impl Touched {
    /// `buckets` has the bucket of each op in the entry.
    pub fn note(&mut self, sources: &[OpenSource], buckets: &[&str]) {
        let earlier = std::mem::take(&mut self.open);
        for OpenSource { source, continues, touches_all, ops, names: further, inherits } in sources {
            let heritage = continues
                .then_some(source)
                .into_iter()
                .chain(inherits)
                .map(|from| earlier.get(from)?.clone());
            let names = heritage
                .collect::<Option<Vec<_>>>()
                .map(|sets| BTreeSet::from_iter(sets.into_iter().flatten()));
            let mut names = names.filter(|_| !touches_all);
            let written = ops.iter().flat_map(|&(from, to)| &buckets[from as usize..to as usize]);
            names.iter_mut().for_each(|names| {
                names.extend(written.clone().map(ToString::to_string).chain(further.clone()))
            });
            self.open.insert(*source, names);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn covers(&self, bucket: &str) -> bool {
        self.open.values().any(|names| names.as_ref().is_none_or(|names| names.contains(bucket)))
    }
}
