//! Chooses the order in which a route reads its tables and arrays, so that a user's cost depends on that user's rows.
//!
//! No statistics are at hand, so a table is judged by where its lookup's key would come from. Reading starts at what
//! singles out one user or one row, and spreads from there along the equalities.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::cut::{Key, Part, as_key};
use crate::dialect::Revision;
use crate::expr::Expr;
use crate::leaves::{Document, Field};
use crate::parse::branch::Branch;
use crate::parse::query::{Dependency, Owners, Scalar, Source, SourceId, Sources, Term, Test, equal};

/// Where a value comes from. The least is the most likely to match few rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Selectivity {
    root: Root,
    /// How many lookups lie between the root and the value.
    lookups: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Root {
    /// The token's subject, or the `id` of a row that the request names.
    User,
    /// Any other claim. It says something of the user, but many may share it: a tenant, a region, a role.
    Claim,
    /// A value that the client chooses, which may say nothing of the user: a kind of row, a month.
    Parameter,
    /// A constant, or a table that is read whole. Every user gets the same.
    Everyone,
}

const EVERYONE: Selectivity = Selectivity { root: Root::Everyone, lookups: 0 };
/// Of what trees and arguments give. They are taken to come from the user's own rows.
const DERIVED: Selectivity = Selectivity { root: Root::User, lookups: 1 };
const WHOLE_TABLE: Selectivity = Selectivity { root: Root::Everyone, lookups: 1 };

pub struct Order<'a> {
    sources: &'a Sources,
    revision: Revision,
    /// The sources that have been read.
    reached: BTreeMap<SourceId, Selectivity>,
    /// How many tests lie between each source and the bucket's parameters.
    distances: BTreeMap<Dependency, usize>,
}

impl<'a> Order<'a> {
    pub fn new(branch: &Branch, parameters: &[Scalar], sources: &'a Sources, revision: Revision) -> Self {
        let of = |value| &sources.owners(value) - &Owners::from([Dependency::Request]);
        let links: Vec<_> = branch.tests.iter().map(|test| of(&test.value)).collect();
        let (mut distances, mut frontier) =
            (BTreeMap::new(), Owners::from_iter(parameters.iter().flat_map(of)));
        for distance in 0..branch.sources.len() {
            distances.extend(frontier.iter().map(|owner| (*owner, distance)));
            let linked = links.iter().filter(|link| !link.is_disjoint(&frontier)).flatten();
            frontier = linked.filter(|owner| !distances.contains_key(owner)).copied().collect();
        }
        Self { sources, revision, reached: BTreeMap::new(), distances }
    }

    /// What is at hand so far.
    pub fn known(&self) -> Owners {
        self.reached.keys().map(|id| Dependency::Source(*id)).chain([Dependency::Request]).collect()
    }

    /// The source to read next, which from then on counts as read. Arrays and trees come first, since their elements can then
    /// be keys.
    pub fn next(&mut self, branch: &Branch) -> Option<SourceId> {
        let (sources, known) = (self.sources, self.known());
        let is_known = |owners: &Owners| owners.is_subset(&known);
        let unread = |id: &&SourceId| sources.owner_of(**id) == **id && !self.reached.contains_key(id);
        let ranked = branch.sources.iter().filter(unread).filter_map(|&id| {
            if sources.tree(id).is_some() {
                return Some((None, id, DERIVED));
            }
            if let Some(array) = sources.array(id) {
                return is_known(&sources.owners(array)).then(|| (None, id, self.reach(array)));
            }
            let keys = branch.tests.iter().filter_map(|test| as_key(test, id, sources, is_known));
            let best = keys.map(|key| self.reach_through(&key)).min();
            let reach = best.unwrap_or(WHOLE_TABLE);
            let rank = match (self.revision, reach.root) {
                (Revision::Original, _) => (if best.is_some() { EVERYONE } else { WHOLE_TABLE }, Reverse(0)),
                (_, Root::User) => (reach, Reverse(0)),
                // A constant narrows a table no more for one user than for another, so a join comes first.
                _ if reach == WHOLE_TABLE => {
                    let is_narrowed =
                        self.revision > Revision::Spares && self.is_narrowed(id, branch, &known);
                    (Selectivity { lookups: usize::MAX - usize::from(is_narrowed), ..reach }, Reverse(0))
                }
                // Of two that look alike the farther comes first, so that the nearer is keyed by both.
                _ => (reach, Reverse(self.distances.get(&Dependency::Source(id)).copied().unwrap_or(0))),
            };
            Some((Some(rank), id, reach))
        });
        let (_, id, reach) = ranked.min()?;
        self.reached.insert(id, reach);
        Some(id)
    }

    /// Whether a test such as `path LIKE auth.parameter('block')` leaves only the user's rows of a table that has to be read whole. Other
    /// tables can then be looked up from those rows.
    fn is_narrowed(&self, table: SourceId, branch: &Branch, known: &Owners) -> bool {
        let own = Owners::from([Dependency::Source(table)]);
        let mut tests = branch.tests.iter().map(|test| &test.value);
        tests.any(|test| &self.sources.owners(test) - known == own && self.reach(test).root != Root::Everyone)
    }

    /// Whether each of the branch's tables is reached from the user.
    pub fn stays_personal(mut self, branch: &Branch) -> bool {
        while self.next(branch).is_some() {}
        self.reached.iter().all(|(id, reach)| reach.root == Root::User || self.sources.table(*id).is_none())
    }

    fn reach(&self, value: &Scalar) -> Selectivity {
        if value.is_subject() {
            return Selectivity { root: Root::User, lookups: 0 };
        }
        match value {
            Expr::Literal(_) => EVERYONE,
            Expr::Leaf(Term::Cell(..) | Term::Argument(_)) => DERIVED,
            Expr::Leaf(Term::Document(Document::Claims)) => Selectivity { root: Root::Claim, lookups: 0 },
            Expr::Leaf(Term::Document(_) | Term::Parameter(_)) => {
                Selectivity { root: Root::Parameter, lookups: 0 }
            }
            Expr::Leaf(Term::Field(id, _) | Term::Element(id)) => {
                self.reached.get(&self.sources.owner_of(*id)).copied().unwrap_or(EVERYONE)
            }
            Expr::Call(_, arguments) => {
                let varying = arguments.iter().filter(|argument| argument.as_literal().is_none());
                varying.map(|argument| self.reach(argument)).min().unwrap_or(EVERYONE)
            }
        }
    }

    /// The reach of the rows that are looked up by this key.
    fn reach_through(&self, key: &Key) -> Selectivity {
        let Selectivity { root, lookups } = self.reach(&key.other.value);
        let is_id = matches!(&key.row, Expr::Leaf(Term::Field(_, Field::Column(name))) if name == "id");
        let names_a_row = is_id && root != Root::Everyone && lookups == 0;
        Selectivity { root: if names_a_row { Root::User } else { root }, lookups: lookups + 1 }
    }
}

/// Whether each parameter that a table gives is as particular to the user as any other parameter is.
pub fn are_equally_narrow(parameters: &[Scalar], branch: &Branch, sources: &Sources) -> bool {
    let mut order = Order::new(branch, parameters, sources, Revision::Current);
    while order.next(branch).is_some() {}
    let narrowest = parameters.iter().map(|it| order.reach(it).root).min();
    let mut looked_up = parameters.iter().filter(|it| it.any_leaf(|term| matches!(term, Term::Field(..))));
    looked_up.all(|it| Some(order.reach(it).root) == narrowest)
}

/// Lets a route pass through the synced table, if that is the only way from the user to another table.
///
/// In `owner = auth.user_id() AND project IN (SELECT id FROM projects WHERE NOT archived)`, the user would otherwise
/// get a bucket for every project there is. A lookup of the user's own rows leaves out only empty buckets. Returns the
/// sources with a second copy of the synced table, having added that copy and its tests to `branch`.
pub fn bridge(output: &Part, branch: &mut Branch, sources: &Sources) -> Option<Sources> {
    let parameters: Vec<_> = output.keys.iter().map(|key| key.other.value.clone()).collect();
    let mut order = Order::new(branch, &parameters, sources, Revision::Current);
    while order.next(branch).is_some() {}
    let root = |key: &Key| order.reach(&key.other.value).root;
    let narrowest = output.keys.iter().map(root).min()?;
    let reads_a_table = |key: &Key| {
        let owners = sources.owners(&key.other.value);
        owners.iter().any(|owner| matches!(owner, Dependency::Source(id) if sources.table(*id).is_some()))
    };
    if !output.keys.iter().any(|key| reads_a_table(key) && root(key) > narrowest.max(Root::Claim)) {
        return None;
    }

    Some(add_copy(output, branch, sources).0)
}

/// Adds a second copy of the synced table to `branch`, with its tests. Returns the sources with that copy, and what turns a
/// value of the synced row into the copy's.
pub fn add_copy(
    output: &Part,
    branch: &mut Branch,
    sources: &Sources,
) -> (Sources, impl Fn(&Scalar) -> Scalar + use<>) {
    let mut bridged = sources.clone();
    let originals = Vec::from_iter(std::iter::once(output.table).chain(output.expansions.iter().copied()));
    let copies = BTreeMap::from_iter(originals.iter().copied().zip(sources.0.len()..));
    // The copy grants nothing of its own, so nodes need not time it.
    let copy = move |value: &Scalar| {
        value.as_filed().map_leaves(&mut |term| {
            Expr::Leaf(match term {
                Term::Field(id, field) => Term::Field(copies[id], field.clone()),
                Term::Element(id) => Term::Element(copies[id]),
                _ => unreachable!("{term:?} is not of the synced row"),
            })
        })
    };
    for id in originals {
        branch.sources.insert(bridged.0.len());
        bridged.0.push(match &sources.0[id] {
            Source::Each { array, span, .. } => {
                Source::Each { array: copy(array), owner: sources.0.len(), span: span.clone() }
            }
            table => table.clone(),
        });
    }
    let keys = output.keys.iter().map(|key| equal(copy(&key.row), key.other.value.clone()));
    let tests = output.filters.iter().map(&copy).chain(keys);
    branch.tests.extend(tests.map(|value| Test { value, span: sources.span(output.table) }));
    (bridged, copy)
}
