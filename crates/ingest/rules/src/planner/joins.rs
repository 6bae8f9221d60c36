//! Chooses the tables of a branch that ingest joins to the synced row, and takes them out of the request's route.
//!
//! No statistics are at hand, so a table is judged by the names of the columns that tie it. A deploy checks each parent against
//! the source's keys, and plans again if it finds one *ambiguous*. Stored configs are
//! planned anew at each start, so a change to these choices needs a new [`Revision`](crate::Revision).

use std::collections::BTreeSet;

use super::cut::{Key, Part};
use super::deadlines::{self, EndRule, Ending};
use super::denials::substitute;
use super::names::{is_identity, is_of_few_rows};
use super::order::are_equally_narrow;
use crate::dialect::Revision;
use crate::expr::{Expr, Function};
use crate::leaves::Field;
use crate::parse::branch::{Branch, any_term};
use crate::parse::config::Joining;
use crate::parse::query::{Dependency, Scalar, SourceId, Sources, Term, is_null};
use crate::plan::joins::Role;
use crate::plan::selection::{Selection, Shape};

/// Each table of shares in a chain doubles the ways to its rows.
const MAX_SHARES: usize = 3;

/// What decides the joins of one stream.
#[derive(Clone, Copy)]
pub struct Policy<'a> {
    pub revision: Revision,
    pub joining: Joining,
    pub ambiguous_keys: &'a BTreeSet<String>,
}

/// A branch, with some of its tables joined to the synced row.
#[derive(Clone)]
pub struct Joined {
    pub branch: Branch,
    pub sources: Sources,
    /// In the order of the bucket's parameters.
    ties: Vec<Tie>,
    /// From the synced row outwards.
    pub links: Vec<Link>,
    /// How many ties come before those of the last table of shares. Its reverse could not follow a hop that read them.
    settled: usize,
}

/// An equality between the joined rows and the rest of the branch.
#[derive(Clone)]
struct Tie {
    other: Scalar,
    /// Whether its value stands for one of the joined rows, so that each of those has a bucket.
    is_identity: bool,
    /// Whether the names suggest that each value is for a few of the joined rows.
    is_of_few_rows: bool,
    /// Whether the name of the row's table decides its value.
    is_tenant: bool,
}

#[derive(Clone)]
pub struct Link {
    pub selection: Selection,
    /// Which ties make its key.
    pub key: Vec<usize>,
    /// The lookup the other way round. It has a role only for a table of shares.
    pub reverse: Selection,
    /// Only a chain's last link can have one.
    pub ending: Option<Ending>,
    /// Whether each of its rows is likely to grant a few rows, unlike the membership of a crew.
    pub is_fine_grained: bool,
}

/// Each way to join a branch that is worth having. Each goes on from the one before.
pub fn choose(output: &Part, branch: &Branch, sources: &Sources, policy: Policy) -> Vec<Joined> {
    if policy.joining == Joining::Never || branch.sources.iter().all(|id| sources.table(*id).is_none()) {
        return Vec::new();
    }
    let ties = output.keys.iter().map(|key| Tie::of(key, sources)).collect();
    let mut joined =
        Joined { branch: branch.clone(), sources: sources.clone(), ties, links: Vec::new(), settled: 0 };
    let mut choices = Vec::new();
    while joined.may_go_on(policy)
        && let Some((next, regroups)) =
            joined.next_parent(policy).or_else(|| Some((joined.share(policy)?, true)))
    {
        joined = next;
        choices.extend((regroups && joined.is_narrow()).then(|| joined.clone()));
    }
    choices
}

impl Link {
    pub fn is_share(&self) -> bool {
        self.reverse.role.is_some()
    }
}

impl Joined {
    /// The request's side of the bucket's parameters.
    pub fn parameters(&self) -> Vec<Scalar> {
        self.ties.iter().map(|tie| tie.other.clone()).collect()
    }

    /// Whether a user would get no bucket for other users' keys.
    fn is_narrow(&self) -> bool {
        are_equally_narrow(&self.parameters(), &self.branch, &self.sources)
    }

    fn table_of(&self, tie: &Tie) -> Option<SourceId> {
        self.sources.sole_table(&self.sources.owners(&tie.other))
    }

    fn may_go_on(&self, policy: Policy) -> bool {
        let most_shares = if policy.revision < Revision::Deadlines { 1 } else { MAX_SHARES };
        self.links.iter().all(|it| it.is_fine_grained && it.ending.is_none())
            && self.links.iter().filter(|it| it.is_share()).count() < most_shares
    }

    fn leads_to_parent(&self, tie: &Tie, policy: Policy) -> bool {
        let key = || Some(self.join(self.table_of(tie)?, false, policy)?.0.links.pop()?.selection.key_name());
        is_identity(&tie.other, &self.sources)
            && (policy.ambiguous_keys.is_empty()
                || key().is_none_or(|key| !policy.ambiguous_keys.contains(&key)))
    }

    fn next_parent(&self, policy: Policy) -> Option<(Self, bool)> {
        let mut to_parents =
            self.ties.iter().filter(|tie| tie.may_be_joined(policy) && self.leads_to_parent(tie, policy));
        to_parents.find_map(|tie| self.join(self.table_of(tie)?, false, policy))
    }

    fn share(&self, policy: Policy) -> Option<Self> {
        let joins_more = policy.revision >= Revision::Deadlines;
        let mut to_others = self
            .ties
            .iter()
            .filter(|tie| tie.may_be_joined(policy) && (joins_more || !self.leads_to_parent(tie, policy)));
        to_others.find_map(|tie| {
            let (mut joined, regroups) = self.join(self.table_of(tie)?, true, policy)?;
            let outer = &joined.ties[joined.settled..];
            // A table that leads on to the user's groups may be a parent whose key has an unusual name.
            joined.links.last_mut()?.is_fine_grained = (tie.is_identity
                || is_identity(&tie.other, &self.sources)
                || outer.iter().any(|it| leads_on(&it.other))
                || tie.is_of_few_rows && joins_more
                || policy.joining == Joining::All)
                && !outer.iter().any(|it| it.is_identity);
            (regroups && joined.is_narrow()).then_some(joined)
        })
    }

    /// Takes out a table that only equalities tie to the rest. Also says whether the rest reads none of what the row is joined by.
    fn join(&self, table: SourceId, is_share: bool, policy: Policy) -> Option<(Self, bool)> {
        let Self { mut branch, mut sources, mut links, .. } = self.clone();
        let is_tied = |tie: &Tie| self.sources.owners(&tie.other).contains(&Dependency::Source(table));
        let mut part = Part::take_output(table, &mut branch, &sources).ok()?;
        part.merge_keys(&mut branch);
        // Each child is copied for each element of an array, and only a share can fall back to a bucket if those are many.
        if !(part.expansions.is_empty() || is_share && policy.revision >= Revision::Deadlines)
            || self.ties.iter().any(|tie| is_tied(tie) && self.table_of(tie) != Some(table))
        {
            return None;
        }
        let is_tied_for_a_time = self.ties.iter().any(|tie| is_tied(tie) && tie.other.reads_clock());
        let end_rule = if is_share { EndRule::Share } else { EndRule::Present };
        let ending =
            deadlines::ending(&part.selection(Shape::Tuple(Vec::new()), &sources), end_rule, policy.revision);
        if is_tied_for_a_time || ending.is_some() && policy.revision < Revision::Deadlines {
            return None;
        }
        untie_denials(&part, &mut branch, &mut sources)?;

        let (mut key, mut inner, mut ties) = (Vec::new(), Vec::new(), Vec::new());
        for (at, tie) in self.ties.iter().enumerate() {
            // Where both sides must equal one value, such as the user's tenant, they equal each other.
            let alike = || part.keys.iter().find(|it| it.other.value == tie.other).map(|it| &it.row);
            if let Some(value) = is_tied(tie).then_some(&tie.other).or_else(alike) {
                key.push(at);
                inner.push(part.on_row(value));
            } else {
                ties.push(tie.clone());
            }
        }
        if key.iter().any(|&at| at < self.settled) {
            return None;
        }
        let end = ending.iter().map(Ending::end);
        let mut reverse = part.selection(Shape::Tuple(inner.iter().cloned().chain(end).collect()), &sources);
        let regroups = !inner.iter().all(|it| reverse.keys.contains(it))
            && !part
                .keys
                .iter()
                .any(|key| is_identity(&key.row, &sources) && inner.contains(&part.on_row(&key.row)));
        // Counterparts learn of each other once both are defined.
        let is_personal = !part.keys.iter().any(|key| leads_on(&key.other.value));
        let role = if is_share { Role::Share { direct: usize::MAX, is_personal } } else { Role::Parent };
        let slots = ending.as_ref().map(Ending::slots);
        let shape = Shape::Tuple(reverse.keys.iter().cloned().chain(slots).collect());
        let selection = Selection { keys: inner, shape, role: Some(role), ..reverse.clone() };
        reverse.role = is_share.then_some(Role::Direct { share: usize::MAX, is_personal });
        links.push(Link { selection, key, reverse, ending, is_fine_grained: true });
        let settled = if is_share { ties.len() } else { self.settled };
        ties.extend(part.keys.iter().map(|key| Tie::of(key, &sources)));
        Some((Self { branch, sources, ties, links, settled }, regroups))
    }
}

impl Tie {
    fn of(key: &Key, sources: &Sources) -> Self {
        let (own, other) = (&key.row, key.other.value.clone());
        Self {
            is_identity: is_identity(own, sources),
            is_of_few_rows: is_of_few_rows(own, &other, sources),
            is_tenant: !own.any_leaf(|it| {
                !matches!(it, Term::Field(_, Field::Schema | Field::TableName | Field::TableSuffix))
            }) && own.any_leaf(|_| true),
            other,
        }
    }

    /// A whole table's rows are worth a bucket, whatever leads to them. A join would also make one tenant's hold everyone's.
    fn may_be_joined(&self, policy: Policy) -> bool {
        !self.is_tenant || policy.revision < Revision::Nulls || policy.joining == Joining::All
    }
}

/// Whether a request may have many of this value.
fn leads_on(value: &Scalar) -> bool {
    value.any_leaf(|term| term.source().is_some())
}

/// Has the denials read the bucket's parameters in place of the joined table and its arrays. None if they read more of it than those.
fn untie_denials(part: &Part, branch: &mut Branch, sources: &mut Sources) -> Option<()> {
    let is_of_the_table =
        |term: &Term| term.source().is_some_and(|id| id == part.table || part.expansions.contains(&id));
    let parameter = |value: &Scalar| {
        part.keys.iter().find(|key| key.row == *value).map_or(value, |key| &key.other.value).clone()
    };
    substitute(&mut branch.denials, sources, &is_of_the_table, &mut |value| match value {
        Expr::Call(Function::Is, sides) if sides[1] == Expr::NULL => is_null(parameter(&sides[0])),
        _ => parameter(value),
    });
    branch.denials.iter().all(|denial| !any_term(denial, sources, &is_of_the_table)).then_some(())
}
