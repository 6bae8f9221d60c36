//! The active sync config, compiled once for all sessions.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::{Catalog, Fingerprint, bucket_prefix};
use bucketsync_rules::{CommonBuckets, Plan};
use parking_lot::Mutex;

use crate::Error;
use crate::crowding::Crowding;
use crate::rivals::Rivals;
use crate::traffic::{Meter, Traffic};

/// A catalog, compiled.
pub(crate) struct Rules {
    pub catalog: Arc<Catalog>,
    pub plan: Plan,
    pub crowding: Crowding,
    pub rivals: Rivals,
    /// By definition index.
    prefixes: Vec<String>,
    /// The same. A lookup has none.
    meters: Vec<Option<Meter>>,
}

impl Rules {
    fn compile(catalog: Arc<Catalog>, traffic: &Traffic) -> Result<Self, Error> {
        let plan = Plan::compile_stored(&catalog).map_err(|errors| Error::BadConfig(errors.to_string()))?;
        let prefixes = plan.definitions().iter().map(|definition| {
            let unknown =
                || Error::BadConfig(format!("the leader compiled `{}` differently", definition.name));
            catalog.prefixes.get(&definition.fingerprint).cloned().ok_or_else(unknown)
        });
        let prefixes: Vec<_> = prefixes.collect::<Result<_, _>>()?;
        let meter = |names: Vec<&str>| (!names.is_empty()).then(|| traffic.meter(&names.join(",")));
        Ok(Self {
            meters: plan.granting_streams().into_iter().map(meter).collect(),
            rivals: Rivals::new(&plan, &prefixes),
            prefixes,
            plan,
            catalog,
            crowding: Crowding::default(),
        })
    }

    pub fn bucket_name(&self, definition: usize, parameters: &str) -> String {
        [&self.prefixes[definition], parameters].concat()
    }

    pub fn prefix(&self, definition: usize) -> &str {
        &self.prefixes[definition]
    }

    /// Of a definition whose buckets are granted.
    pub fn meter(&self, definition: usize) -> Meter {
        self.meters[definition].expect("a stream grants it")
    }

    pub fn fingerprint(&self, definition: usize) -> Fingerprint {
        self.plan.definitions()[definition].fingerprint
    }

    pub fn definition_of(&self, prefix: &str) -> Option<usize> {
        self.prefixes.iter().position(|it| it == prefix)
    }

    /// As [`Plan::common_buckets`], by name.
    pub fn common_buckets<'a>(&self, names: impl IntoIterator<Item = &'a String>) -> CommonBuckets<'a> {
        self.plan.common_buckets(names.into_iter().filter_map(|name| {
            self.definition_of(bucket_prefix(name)).map(|it| (it, self.parameters(it, name)))
        }))
    }

    /// The inverse of [`Rules::bucket_name`].
    pub fn parameters<'a>(&self, definition: usize, name: &'a str) -> &'a str {
        &name[self.prefixes[definition].len()..]
    }
}

/// Keeps the rules of the active catalog and of any that is still in use.
pub(crate) struct RuleCache {
    known: Mutex<Vec<Arc<Rules>>>,
    traffic: Arc<Traffic>,
}

impl RuleCache {
    pub fn new(traffic: Arc<Traffic>) -> Self {
        Self { known: Mutex::default(), traffic }
    }

    /// As [`RuleCache::of`], unless a config has to be compiled first.
    pub fn compiled(&self, catalog: &Arc<Catalog>) -> Option<Arc<Rules>> {
        self.known
            .try_lock_for(Duration::from_millis(10))?
            .iter()
            .rfind(|rules| Arc::ptr_eq(&rules.catalog, catalog))
            .cloned()
    }

    pub fn of(&self, catalog: &Arc<Catalog>) -> Result<Arc<Rules>, Error> {
        let mut known = self.known.lock();
        if let Some(rules) = known.iter().rfind(|rules| Arc::ptr_eq(&rules.catalog, catalog)) {
            return Ok(rules.clone());
        }
        // Only the rules themselves hold a catalog that the store has let go.
        known.retain(|rules| Arc::strong_count(&rules.catalog) > 1);
        let rules = Arc::new(Rules::compile(catalog.clone(), &self.traffic)?);
        known.push(rules.clone());
        Ok(rules)
    }
}
