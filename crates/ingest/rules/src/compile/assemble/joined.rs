//! Defines the links of a joined branch, and gives its halves.

use std::collections::HashSet;

use xxhash_rust::xxh3::xxh3_64;

use super::Builder;
use crate::Hop;
use crate::compile::branch::Branch;
use crate::compile::config::Body;
use crate::compile::cut::Part;
use crate::compile::joins::{Choice, Joined, Link, Share, choose};
use crate::compile::query::Sources;
use crate::compile::route::Registry;
use crate::expr::Expr;
use crate::plan::{Route, Slot, Step};
use crate::selection::Selection;

/// Tables of grants, each as its stream's name and its link's canonical form.
#[derive(Default)]
pub struct Shares {
    pub joined: HashSet<(String, String)>,
    /// Some query gives a bucket for each of their grants in any case, so joining them for another would save nothing.
    pub coarse: HashSet<(String, String)>,
}

impl Builder<'_> {
    /// The selections that stand for `unjoined`, each with its route. There are none if nothing is to be joined.
    pub(super) fn join(
        &mut self,
        unjoined: &Selection,
        output: &Part,
        branch: &Branch,
        sources: &Sources,
    ) -> Vec<(Selection, Route)> {
        if !matches!(self.entry.body, Body::Stream { is_joined: Some(true), .. }) {
            return Vec::new();
        }
        let Choice { parents, share } = choose(output, branch, sources, &self.config.ambiguous_keys);
        let Some(joined) = share.and_then(|it| self.accept(it)).or(parents) else { return Vec::new() };
        let (parameters, Joined { branch, sources, links, .. }) = (joined.parameters(), joined);
        let route = self.route(&sources, branch, &parameters);
        let (mut selection, mut halves) = (unjoined.clone(), Vec::new());
        for Link { selection: link, key, reverse } in links {
            let (contents, link) = (xxh3_64(link.canonical().as_bytes()), self.lookup(link));
            if let Some(reverse) = reverse {
                let (results, direct) = (reverse.keys.len(), self.lookup(reverse));
                for (own, twin) in [(link, direct), (direct, link)] {
                    let role = &mut self.shared.definitions[own].selections[0].role;
                    *role = role.map(|it| it.map(|_| twin));
                }
                halves.push((selection.clone(), step_back(route.clone(), direct, results, &key)));
            }
            selection.hops.push(Hop { link, contents, key });
        }
        halves.push((selection, route));
        halves
    }

    fn accept(&mut self, Share { joined, is_fine_grained }: Share) -> Option<Joined> {
        let (shares, name) =
            (&mut self.shared.shares, (self.entry.name.clone(), joined.links.last()?.selection.canonical()));
        let is_accepted = is_fine_grained && !shares.coarse.contains(&name);
        if is_accepted { &mut shares.joined } else { &mut shares.coarse }.insert(name);
        is_accepted.then_some(joined)
    }
}

/// Undoes a hop for a request: trades the last `results` parameters for those that were its `key`, through the reverse lookup.
fn step_back(mut route: Route, definition: usize, results: usize, key: &[usize]) -> Route {
    let (step, results) = (route.steps.len(), route.parameters.split_off(route.parameters.len() - results));
    route.steps.push(Step::Lookup { definition, key: results });
    for (column, &at) in key.iter().enumerate() {
        route.parameters.insert(at, Expr::Leaf(Slot::Produced { step, column }));
    }
    route
}
