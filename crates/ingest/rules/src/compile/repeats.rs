//! Ranks a query that a config gives more than once.
//!
//! Its uses share buckets, so it has one place among the queries that give a row in other forms. That is the place of
//! its first use, unless a later one goes to everyone who has the earlier ones.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::report::{Problem, Report, Span};
use crate::plan::Route;
use crate::{Definition, SyncedQuery};

#[derive(Default)]
pub struct Repeats {
    /// Each data definition's routes so far.
    routes: HashMap<usize, HashSet<Route>>,
    /// Uses that do not have their own place: the definition, its query, that place, and the stream's name.
    displaced: Vec<(usize, usize, usize, Span)>,
}

/// One stream's use of a data definition.
pub struct Use<'a> {
    pub definition: usize,
    /// Where it gives each of the definition's selections.
    pub orders: Vec<usize>,
    pub routes: HashSet<Route>,
    /// Whether it depends on no subscription.
    pub is_automatic: bool,
    pub span: &'a Span,
}

impl Repeats {
    pub fn add(&mut self, definition: &mut Definition, used: Use) {
        let earlier = self.routes.entry(used.definition).or_default();
        let covers =
            used.is_automatic && (earlier.is_subset(&used.routes) || used.routes.contains(&Route::default()));
        earlier.extend(used.routes);
        for (query, (selection, order)) in definition.selections.iter_mut().zip(used.orders).enumerate() {
            match covers {
                true => selection.order = order,
                false => self.displace(used.definition, query, order, used.span),
            }
        }
    }

    pub fn displace(&mut self, definition: usize, query: usize, order: usize, span: &Span) {
        self.displaced.push((definition, query, order, span.clone()));
    }

    /// Warns of each use that would have come after a rival, and does not.
    pub fn check(&self, definitions: &[Definition], report: &mut Report) {
        let queries = Vec::from_iter(definitions.iter().map(|it| Vec::from_iter(it.synced_queries())));
        let ranked = BTreeMap::from_iter(queries.iter().flatten().map(|it| (it.order, it)));
        for (definition, query, order, span) in &self.displaced {
            let own = &queries[*definition][*query];
            let mut passed = ranked.range(own.order..own.order.max(*order));
            if let Some((_, rival)) = passed.find(|(_, other)| are_rivals(own, other)) {
                let message = format!(
                    "this repeats an earlier query of {} and counts in that one's place, so a user who also has the \
                     query in line {} sees that query's columns",
                    own.table, rival.table.place.line
                );
                let fix = "to give it its own place, list its columns in another order";
                report.warn(Problem::new(span.clone(), message, fix));
            }
        }
    }
}

fn are_rivals(a: &SyncedQuery, b: &SyncedQuery) -> bool {
    let reads = |a: &SyncedQuery, b: &SyncedQuery| a.table.matches(&b.table.schema, &b.table.table);
    (reads(a, b) || reads(b, a))
        && a.alias.unwrap_or(&a.table.table) == b.alias.unwrap_or(&b.table.table)
        && a.columns != b.columns
}
