//! Notes the streams that give some tablet many buckets, so that `status` can say where a join at ingest would pay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use bucketsync_model::Fingerprint;
use bucketsync_rules::{Bucket, Plan};
use parking_lot::Mutex;

use crate::{Error, Hub};

/// A stock client's time grows with about the square of its buckets, and from here on that shows.
const MANY_BUCKETS: usize = 200;

#[derive(Default)]
pub(crate) struct Crowding {
    /// The most buckets that one tablet has had, by definition index.
    most_buckets: Mutex<BTreeMap<usize, usize>>,
    /// The streams that have taken a tablet over a limit.
    refusing: Mutex<BTreeSet<String>>,
    /// The streams that could be joined further, with their definitions and the value of `join_at_ingest` for that.
    unjoined: OnceLock<BTreeMap<String, (Vec<Fingerprint>, &'static str)>>,
}

impl Crowding {
    /// `granted` is sorted.
    pub fn note_buckets(&self, granted: &[Bucket]) {
        if granted.len() >= MANY_BUCKETS {
            let mut known = self.most_buckets.lock();
            for buckets in granted.chunk_by(|a, b| a.definition == b.definition) {
                let most = known.entry(buckets[0].definition).or_default();
                *most = buckets.len().max(*most);
            }
        }
    }

    pub fn note_error(&self, error: &Error) {
        if let Error::Limit(limit) = error {
            self.refusing.lock().insert(limit.stream.clone());
        }
    }
}

impl Hub {
    /// A message for each stream that ingest could join and does not, and that crowds a tablet of this node.
    pub fn joins_that_would_pay(&self) -> Vec<String> {
        let Some(rules) = self.store().catalog().and_then(|it| self.rules.compiled(&it)) else {
            return Vec::new();
        };
        let Crowding { most_buckets, refusing, unjoined } = &rules.crowding;
        let (most_buckets, refusing) = (most_buckets.lock().clone(), refusing.lock().clone());
        if most_buckets.is_empty() && refusing.is_empty() {
            return Vec::new();
        }
        let advise = |(stream, (definitions, value)): (&String, &(Vec<Fingerprint>, &str))| {
            let own = most_buckets.iter().filter(|(it, _)| definitions.contains(&rules.fingerprint(**it)));
            let harm = match own.map(|(_, count)| *count).max() {
                _ if refusing.contains(stream) => "takes a user over a limit".to_owned(),
                Some(count @ MANY_BUCKETS..) => format!("gives a tablet {count} buckets"),
                _ => return None,
            };
            Some(format!(
                "`{stream}` {harm}, since it has a bucket for each parent or share. Fix: give it `join_at_ingest: {value}`; \
                 `deploy --dry-run` says what tablets would download again"
            ))
        };
        let find = || {
            let found = [
                (Plan::streams_with_memberships(&rules.catalog), "all"),
                (Plan::unjoined_streams(&rules.catalog), "true"),
            ];
            let each = found
                .into_iter()
                .flat_map(|(streams, value)| streams.into_iter().map(move |(name, it)| (name, (it, value))));
            each.collect()
        };
        unjoined.get_or_init(find).iter().filter_map(advise).collect()
    }
}
