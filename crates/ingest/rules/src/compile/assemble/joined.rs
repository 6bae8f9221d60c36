//! Defines the links and the deadlines of a branch, and gives its halves.

use std::collections::HashSet;

use xxhash_rust::xxh3::xxh3_64;

use super::{Builder, Selections};
use crate::diagnostic::report::{Checked, Problem};
use crate::dialect::Revision;
use crate::expr::Expr;
use crate::parse::branch::Branch;
use crate::parse::config::{Body, Config, Joining};
use crate::parse::query::{Query, Scalar, Sources};
use crate::plan::deadlines::lasts_until;
use crate::plan::joins::Hop;
use crate::plan::selection::Selection;
use crate::plan::{DefinitionKind, Route, Slot, Step};
use crate::planner::cut::Part;
use crate::planner::deadlines::{self, EndRule, Lookups};
use crate::planner::joins::{Joined, Link, Policy, choose};
use crate::planner::route::Registry;

/// Tables of grants, each as its stream's name and its link's canonical form.
#[derive(Default)]
pub struct Shares {
    pub joined: HashSet<(String, String)>,
    /// Some query gives a bucket for each of their grants in any case, so joining them for another would save nothing.
    pub coarse: HashSet<(String, String)>,
}

impl Builder<'_> {
    pub(super) fn joining(&self) -> Joining {
        if let Body::Stream { joining: Some(joining), .. } = self.entry.body {
            joining
        } else {
            Joining::Never
        }
    }

    /// The selections that stand for `unjoined`, each with its route. There are none if nothing is to be joined. Unless it
    /// `may_end`, no table whose rows end as grants is joined.
    pub(super) fn join(
        &mut self,
        unjoined: &Selection,
        output: &Part,
        branch: &Branch,
        sources: &Sources,
        may_end: bool,
    ) -> Vec<(Selection, Route)> {
        let Config { revision, ambiguous_keys, .. } = self.config;
        let policy = Policy { revision: *revision, joining: self.joining(), ambiguous_keys };
        let config = self.config;
        let is_at_hand = |link: &Link| config.stays_in_one_source(&unjoined.table, &link.selection.table);
        let choices = choose(output, branch, sources, policy).into_iter();
        let choices = choices
            .take_while(|it| it.links.iter().all(|it| is_at_hand(it) && (may_end || it.ending.is_none())));
        let Some(joined) = choices.take_while(|it| it.links.last().is_some_and(|it| self.accepts(it))).last()
        else {
            return Vec::new();
        };
        let (parameters, Joined { branch, sources, links, .. }) = (joined.parameters(), joined);
        let route = self.route(&sources, branch, &parameters);
        self.follow(unjoined.clone(), &links, 0, route)
    }

    /// Has a selection follow the links, and gives it once more for each table of shares, as far as that. The links' keys count
    /// `skipped` parameters before the selection's own.
    fn follow(
        &mut self,
        mut selection: Selection,
        links: &[Link],
        skipped: usize,
        route: Route,
    ) -> Vec<(Selection, Route)> {
        let (mut halves, mut width) = (Vec::new(), selection.keys.len());
        for (nth, Link { selection: link, key, reverse, ending, .. }) in links.iter().enumerate() {
            let key = Vec::from_iter(key.iter().map(|at| at - skipped));
            let (contents, link) = (xxh3_64(link.canonical().as_bytes()), self.lookup(link.clone()));
            let kept = width - key.len();
            if links[nth].is_share() {
                let direct = self.lookup(reverse.clone());
                self.set_counterpart(link, direct);
                self.set_counterpart(direct, link);
                let beyond = Route { parameters: route.parameters[kept..].to_vec(), ..route.clone() };
                for (reverse, mut back) in
                    self.follow(reverse.clone(), &links[nth + 1..], skipped + kept, beyond)
                {
                    let direct = self.lookup(reverse);
                    self.set_counterpart(direct, link);
                    let (step, results) = (back.steps.len(), back.parameters.split_off(0));
                    let result = |column| Expr::Leaf(Slot::Produced { step, column });
                    back.steps.push(Step::Lookup { definition: direct, key: results });
                    back.steps.extend(ending.is_some().then(|| lasts_until(result(key.len()))));
                    back.parameters.extend_from_slice(&route.parameters[..kept]);
                    key.iter()
                        .enumerate()
                        .for_each(|(column, &at)| back.parameters.insert(at, result(column)));
                    halves.push((selection.clone(), back));
                }
            }
            let gives_slots = ending.as_ref().is_some_and(|it| it.has_spares);
            selection.hops.push(Hop { link, contents, key, gives_slots, seal: None, classifier: None });
            width = kept + reverse.keys.len();
        }
        let routes = match links.last() {
            Some(Link { ending: Some(ending), reverse, .. }) => {
                let deadlines = self.lookup(ending.deadlines(reverse));
                let spares = ending.spares(reverse).map(|it| self.lookup(it));
                deadlines::routes(route, Lookups { deadlines, spares }, reverse.keys.len(), width)
            }
            _ => vec![route],
        };
        halves.extend(routes.into_iter().map(|route| (selection.clone(), route)));
        halves
    }

    fn set_counterpart(&mut self, own: usize, counterpart: usize) {
        let role = &mut self.shared.definitions[own].selections[0].role;
        *role = role.map(|it| it.map(|_| counterpart));
    }

    fn accepts(&mut self, link: &Link) -> bool {
        if !link.is_share() {
            return true;
        }
        let (shares, name) = (&mut self.shared.shares, (self.entry.name.clone(), link.selection.canonical()));
        let is_accepted = link.is_fine_grained && !shares.coarse.contains(&name);
        if is_accepted { &mut shares.joined } else { &mut shares.coarse }.insert(name);
        is_accepted
    }

    /// How a synced row ends, if it is a grant that can.
    pub(super) fn ending(&self, selection: &Selection, parameters: &[Scalar]) -> Option<deadlines::Ending> {
        // Rows that all users get alike are granted to nobody.
        if self.config.revision < Revision::Deadlines || parameters.is_empty() {
            return None;
        }
        let end_rule =
            if parameters.iter().any(Scalar::is_subject) { EndRule::Present } else { EndRule::Moment };
        deadlines::ending(selection, end_rule, self.config.revision)
    }

    /// Nodes end such rows by themselves while the source is away, and could not then fill their places.
    pub(super) fn check_groups_have_no_deadline(
        &self,
        query: &Query,
        halves: &[(Selection, Route)],
        parameters: &[Scalar],
    ) -> Checked<()> {
        match &query.grouping {
            Some(grouped) if halves.iter().any(|(it, _)| self.ending(it, parameters).is_some()) => {
                Err(Problem::new(
                    grouped.span.clone(),
                    "rows that each expire by their own column cannot be ranked or counted",
                    "let the membership or the share expire instead, or use a window such as `at > now() - interval '30 days'`",
                ))
            }
            _ => Ok(()),
        }
    }

    /// If any of these synced rows is a grant that can end, keys them all by their slots, and gives the lookups of their ends.
    /// `parameters` are the request's side of their keys.
    pub(super) fn add_deadlines(
        &mut self,
        selections: &mut [Selection],
        parameters: &[Scalar],
    ) -> Option<Lookups> {
        let endings = Vec::from_iter(selections.iter().map(|it| self.ending(it, parameters)));
        let ending =
            || selections.iter().zip(&endings).filter_map(|(it, ending)| Some((it, ending.as_ref()?)));
        let mut define = |lookups: Vec<Selection>| {
            let lookups = Selections::from_iter(lookups.into_iter().map(|it| (it.canonical(), it)));
            let name = format!("{}.{}", self.entry.name, lookups.values().next()?.table.table);
            Some(self.define(&name, DefinitionKind::Lookup, lookups))
        };
        let deadlines = define(ending().map(|(it, ending)| ending.deadlines(it)).collect())?;
        let spares = define(ending().filter_map(|(it, ending)| ending.spares(it)).collect());
        selections.iter_mut().zip(&endings).for_each(|(it, ending)| deadlines::add_key(it, ending.as_ref()));
        Some(Lookups { deadlines, spares })
    }
}

/// The routes that stand for this one, once its rows may have [deadlines](Builder::add_deadlines).
pub fn with_deadlines(route: Route, deadlines: Option<Lookups>) -> Vec<Route> {
    let keys = route.parameters.len();
    match deadlines {
        Some(lookups) => deadlines::routes(route, lookups, keys, 0),
        None => vec![route],
    }
}
