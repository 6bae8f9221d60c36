//! The active sync config, compiled once for all sessions.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::{Catalog, Fingerprint};
use bucketsync_rules::Plan;
use parking_lot::Mutex;

use crate::Error;
use crate::crowding::Crowding;

/// A catalog, compiled.
pub(crate) struct Rules {
    pub catalog: Arc<Catalog>,
    pub plan: Plan,
    pub crowding: Crowding,
    /// By definition index.
    prefixes: Vec<String>,
}

impl Rules {
    fn compile(catalog: Arc<Catalog>) -> Result<Self, Error> {
        let plan = Plan::compile_stored(&catalog).map_err(|errors| Error::BadConfig(errors.to_string()))?;
        let prefixes = plan.definitions().iter().map(|definition| {
            let unknown =
                || Error::BadConfig(format!("the leader compiled `{}` differently", definition.name));
            catalog.prefixes.get(&definition.fingerprint).cloned().ok_or_else(unknown)
        });
        Ok(Self {
            prefixes: prefixes.collect::<Result<_, _>>()?,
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

    pub fn fingerprint(&self, definition: usize) -> Fingerprint {
        self.plan.definitions()[definition].fingerprint
    }

    pub fn definition_with(&self, fingerprint: Fingerprint) -> Option<usize> {
        self.plan.definitions().iter().position(|it| it.fingerprint == fingerprint)
    }

    pub fn definition_of(&self, prefix: &str) -> Option<usize> {
        self.prefixes.iter().position(|it| it == prefix)
    }

    /// The inverse of [`Rules::bucket_name`].
    pub fn parameters<'a>(&self, definition: usize, name: &'a str) -> &'a str {
        &name[self.prefixes[definition].len()..]
    }
}

/// Keeps the rules of the active catalog and of the fallbacks'.
#[derive(Default)]
pub(crate) struct RuleCache(Mutex<Vec<Arc<Rules>>>);

impl RuleCache {
    /// As [`RuleCache::of`], unless a config has to be compiled first.
    pub fn compiled(&self, catalog: &Arc<Catalog>) -> Option<Arc<Rules>> {
        self.0
            .try_lock_for(Duration::from_millis(10))?
            .iter()
            .rfind(|rules| Arc::ptr_eq(&rules.catalog, catalog))
            .cloned()
    }

    pub fn of(&self, catalog: &Arc<Catalog>) -> Result<Arc<Rules>, Error> {
        let mut known = self.0.lock();
        if let Some(rules) = known.iter().rfind(|rules| Arc::ptr_eq(&rules.catalog, catalog)) {
            return Ok(rules.clone());
        }
        // Only the rules themselves hold a catalog that the store has let go.
        known.retain(|rules| Arc::strong_count(&rules.catalog) > 1);
        let rules = Arc::new(Rules::compile(catalog.clone())?);
        known.push(rules.clone());
        Ok(rules)
    }
}
