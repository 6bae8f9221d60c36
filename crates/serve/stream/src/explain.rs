//! For operators: which buckets a request gets now, and why, or why not.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bucketsync_model::{OpId, bucket_prefix};
use bucketsync_rules::{Asker, Explanation, Querier, Reached, RowPlace};
use bucketsync_store::{BucketKey, View};
use serde::Serialize;

use crate::alarms::now;
use crate::rules::Rules;
use crate::{Error, Hub};

pub(crate) type Lookup<'a> = &'a mut dyn FnMut(usize, &str, &mut dyn FnMut(&str));

/// A bucket that a user gets, and why.
#[derive(Clone, Debug, Serialize)]
pub struct Grant {
    pub bucket: String,
    pub why: Explanation,
}

impl Hub {
    /// The buckets that this request gets now, through lookup rows that were already there at checkpoint `since`.
    pub fn explain(&self, asker: &Asker, since: OpId) -> Result<Vec<Grant>, Error> {
        let rules = self.active_rules()?;
        let (querier, _) = self.reach(&rules, asker)?;
        let found = self.with_lookups(
            &rules,
            &self.store().view(),
            |_| since,
            |lookup| querier.explain(&rules.plan, self.limits, lookup),
        )??;
        let grant =
            |why: Explanation| Grant { bucket: rules.bucket_name(why.definition, &why.parameters), why };
        Ok(found.into_iter().map(grant).collect())
    }

    /// Why each query that gives out buckets like these, which hold a row of `table`, gives none of them to this request. `unsealed`
    /// has the row's own parameters for those whose names are sealed, as far as they are known.
    pub fn denials(
        &self,
        asker: &Asker,
        table: (&str, &str),
        buckets: &BTreeSet<&str>,
        unsealed: &BTreeMap<String, String>,
    ) -> Result<Vec<String>, Error> {
        let rules = self.active_rules()?;
        let mut by_definition = BTreeMap::<_, Vec<_>>::new();
        for &bucket in buckets {
            if let Some(definition) = rules.definition_of(bucket_prefix(bucket)) {
                by_definition.entry(definition).or_default().push(bucket);
            }
        }
        let places = by_definition.into_iter().map(|(definition, buckets)| {
            let values = buckets.iter().map(|it| unsealed.get(*it).cloned()).collect::<Option<_>>();
            let names = || buckets.iter().map(|it| rules.parameters(definition, it).to_owned()).collect();
            RowPlace { definition, table, is_unsealed: values.is_some(), keys: values.unwrap_or_else(names) }
        });
        let (querier, _) = self.reach(&rules, asker)?;
        self.with_lookups(
            &rules,
            &self.store().view(),
            |_| OpId::MAX,
            |lookup| {
                places.flat_map(|it| querier.denials(&rules.plan, self.limits, &it, &mut *lookup)).collect()
            },
        )
    }

    /// The newest op in the request's buckets and in the lookups that lead to them. A device that has completed a
    /// checkpoint since then, under the active config, holds just what it should.
    pub fn last_change(&self, asker: &Asker) -> Result<OpId, Error> {
        let rules = self.active_rules()?;
        let (_, Reached { buckets, lookups, .. }) = self.reach(&rules, asker)?;
        let buckets = buckets.into_iter().map(|bucket| (bucket.definition, bucket.parameters));
        let mut last = OpId::ZERO;
        for (definition, parameters) in buckets.chain(lookups.into_iter().map(|(lookup, _)| lookup)) {
            last = last.max(self.store().head(&rules.bucket_name(definition, &parameters))?.last_op);
        }
        Ok(last)
    }

    /// Says which of the request's subscriptions fail for their size, and which limit it is near.
    pub fn limit_notes(&self, asker: &Asker) -> Result<BTreeSet<String>, Error> {
        let (querier, reached) = self.reach(&*self.active_rules()?, asker)?;
        let failed = querier.failures().map(|why| format!("A subscription fails: {why}."));
        Ok(failed.chain(reached.near_limit.map(|near| format!("This user {near}."))).collect())
    }

    /// What a new connection would get, and its querier.
    fn reach(&self, rules: &Rules, asker: &Asker) -> Result<(Querier, Reached), Error> {
        let mut querier = asker.querier(&rules.plan, now());
        let reach = |lookup: Lookup| querier.reach_within_limits(&rules.plan, self.limits, lookup);
        let reached = self.with_lookups(rules, &self.store().view(), |_| OpId::MAX, reach)??;
        Ok((querier, reached))
    }

    /// Whether the active config has a condition on the clock.
    pub fn reads_clock(&self) -> bool {
        self.active_rules().is_ok_and(|rules| rules.plan.reads_clock())
    }

    fn active_rules(&self) -> Result<Arc<Rules>, Error> {
        self.rules.of(&self.store().catalog().ok_or(Error::NoConfig)?)
    }

    /// Lends `work` the rows in `view` that were already there at the checkpoint which `since` gives for their definition.
    pub(crate) fn with_lookups<T>(
        &self,
        rules: &Rules,
        view: &View,
        since: impl Fn(usize) -> OpId,
        work: impl FnOnce(Lookup) -> T,
    ) -> Result<T, Error> {
        let (store, mut read) = (self.store(), Ok(()));
        let outcome = work(&mut |definition, key, visit| {
            let (key, since) = (BucketKey::new(rules.bucket_name(definition, key)), since(definition));
            let rows = view.head(store, &key).and_then(|head| {
                // It may have had rows then that have gone since.
                if head.last_op > since && rules.plan.definitions()[definition].denies() {
                    visit(bucketsync_rules::UNKNOWN_ROW);
                }
                view.puts_while(store, &key, head, |id, row| {
                    if id <= since {
                        visit(row.data);
                    }
                    true
                })
            });
            if rows.is_err() {
                read = rows;
            }
        });
        read?;
        Ok(outcome)
    }
}
