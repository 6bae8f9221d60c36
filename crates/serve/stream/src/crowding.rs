//! Notes the streams that give some tablet many buckets, so that `status` can say where a join at ingest would pay, and who is
//! near a limit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use bucketsync_model::Fingerprint;
use bucketsync_rules::{Asker, Bucket, LimitError, NearLimit, Plan};
use parking_lot::Mutex;

use crate::{Error, Hub};

/// A stock client's time grows with about the square of its buckets, and from here on that shows.
const MANY_BUCKETS: usize = 200;
/// A user is noted at each connection, and tokens seldom last longer than this.
const REMEMBERED_FOR: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct Crowding {
    /// The most buckets that one tablet has had, by definition index.
    most_buckets: Mutex<BTreeMap<usize, usize>>,
    /// The streams that have taken a tablet over a limit.
    refusing: Mutex<BTreeSet<String>>,
    /// The latest warning of a user and a limit, by the query's line and by whether a subscription has failed.
    limits: Mutex<BTreeMap<(usize, bool), (Instant, String)>>,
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

    /// `asker` is an [`Asker`] as JSON.
    pub fn note_near_limit(&self, asker: &str, near: &NearLimit) {
        let warning = format!("a tablet of user {:?} {near}", user_of(asker));
        self.limits.lock().insert((near.line, false), (Instant::now(), warning));
    }

    pub fn note_failure(&self, asker: &str, error: &LimitError) {
        let warning = format!("a subscription of user {:?} has failed: {error}", user_of(asker));
        self.limits.lock().insert((error.line, true), (Instant::now(), warning));
    }

    pub fn note_error(&self, error: &Error) {
        if let Error::Limit(limit) = error {
            self.refusing.lock().insert(limit.stream.clone());
        }
    }
}

fn user_of(asker: &str) -> String {
    serde_json::from_str::<Asker>(asker).map(|it| it.user_for_messages()).unwrap_or_default()
}

impl Hub {
    /// A message for each query that has lately taken a user of this node near a limit, or a subscription past one.
    pub fn limit_warnings(&self) -> Vec<String> {
        let Some(rules) = self.store().catalog().and_then(|it| self.rules.compiled(&it)) else {
            return Vec::new();
        };
        let mut limits = rules.crowding.limits.lock();
        limits.retain(|_, (at, _)| at.elapsed() < REMEMBERED_FOR);
        limits.values().map(|(_, warning)| warning.clone()).collect()
    }

    /// A message for each stream that ingest could join and does not, and that crowds a tablet of this node.
    pub fn joins_that_would_pay(&self) -> Vec<String> {
        let Some(rules) = self.store().catalog().and_then(|it| self.rules.compiled(&it)) else {
            return Vec::new();
        };
        let Crowding { most_buckets, refusing, unjoined, .. } = &rules.crowding;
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
