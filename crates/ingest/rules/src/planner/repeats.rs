//! Ranks a query that a config gives more than once.
//!
//! Its uses share buckets, so it has one place among the queries that give a row in other forms, its *rivals*. That is the
//! place of its first use, unless a later one goes to everyone who has the earlier ones. Where a use would then lose to a rival
//! before it, the config is assembled again with that query's uses set apart, in buckets of their own.

use std::collections::{BTreeMap, HashMap, HashSet};

use crate::plan::selection::Selection;
use crate::plan::{Definition, Route};

/// Setting one query apart can displace the next. After this many attempts, all are set apart.
const MAX_ATTEMPTS: usize = 3;

#[derive(Default)]
pub struct Repeats {
    attempts: usize,
    /// The canonical forms of the selections that are set apart.
    apart: HashSet<String>,
    /// The selections so far, if any is set apart.
    given: Vec<Selection>,
    /// For each that is set apart: where it is last in `given`, and its [`Selection::repeat`] there.
    latest: HashMap<String, (usize, usize)>,
    /// Each data definition's routes so far.
    routes: HashMap<usize, HashSet<Route>>,
    /// Uses that do not have their own place: the definition, its query, and that place.
    displaced: Vec<(usize, usize, usize)>,
}

/// One stream's use of a data definition.
pub struct Use {
    pub definition: usize,
    /// Where it gives each of the definition's selections.
    pub orders: Vec<usize>,
    pub routes: HashSet<Route>,
    /// Whether it depends on no subscription.
    pub is_automatic: bool,
}

impl Repeats {
    /// The [`Selection::repeat`] of the config's next selection. Uses with no rival between them still share buckets.
    pub fn count(&mut self, selection: &Selection) -> usize {
        if self.attempts == 0 {
            return 0;
        }
        let (canonical, here) = (selection.canonical(), self.given.len());
        self.given.push(selection.clone());
        if self.attempts < MAX_ATTEMPTS && !self.apart.contains(&canonical) {
            return 0;
        }
        let (last, repeat) = self.latest.entry(canonical).or_insert((here, 0));
        let between = &self.given[std::mem::replace(last, here)..here];
        *repeat += usize::from(between.iter().any(|other| selection.is_rival_of(other)));
        *repeat
    }

    pub fn add(&mut self, definition: &mut Definition, used: Use) {
        let earlier = self.routes.entry(used.definition).or_default();
        let covers =
            used.is_automatic && (earlier.is_subset(&used.routes) || used.routes.contains(&Route::default()));
        earlier.extend(used.routes);
        for (query, (selection, order)) in definition.selections.iter_mut().zip(used.orders).enumerate() {
            match covers {
                true => selection.order = order,
                false => self.displace(used.definition, query, order),
            }
        }
    }

    pub fn displace(&mut self, definition: usize, query: usize, order: usize) {
        self.displaced.push((definition, query, order));
    }

    /// Sets apart each query with a use that should come after a rival, and does not. Returns whether there is one, and so
    /// whether to assemble the config again.
    pub fn set_apart(&mut self, definitions: &[Definition]) -> bool {
        let Self { attempts, mut apart, displaced, .. } = std::mem::take(self);
        let ranked =
            BTreeMap::from_iter(definitions.iter().flat_map(|it| &it.selections).map(|it| (it.order, it)));
        let known = apart.len();
        for (definition, query, order) in displaced {
            let own = &definitions[definition].selections[query];
            if ranked.range(own.order..own.order.max(order)).any(|(_, other)| own.is_rival_of(other)) {
                apart.insert(own.canonical());
            }
        }
        *self = Self { attempts: attempts + 1, apart, ..Self::default() };
        self.apart.len() > known && attempts < MAX_ATTEMPTS
    }
}
