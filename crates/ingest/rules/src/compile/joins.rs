//! Chooses the tables of a branch that ingest joins to the synced row, and takes them out of the request's route.
//!
//! No statistics are at hand, so a table is judged by the names of the columns that tie it. A deploy checks each parent against
//! the source's keys, and plans again if it finds one *ambiguous*. Stored configs are
//! planned anew at each start, so a change to these choices needs a new [`Revision`](crate::Revision).

use std::collections::BTreeSet;

use super::branch::Branch;
use super::cut::{Key, Part};
use super::denials::{any_term, substitute};
use super::order::are_equally_narrow;
use super::query::{Dependency, Scalar, SourceId, Sources, Term, is_null};
use crate::Role;
use crate::expr::{Expr, Function};
use crate::selection::{Field, Selection, Shape};

/// A branch, with some of its tables joined to the synced row.
#[derive(Clone)]
pub struct Joined {
    pub branch: Branch,
    pub sources: Sources,
    /// In the order of the bucket's parameters.
    ties: Vec<Tie>,
    /// From the synced row outwards.
    pub links: Vec<Link>,
}

/// An equality between the joined rows and the rest of the branch.
#[derive(Clone)]
struct Tie {
    other: Scalar,
    /// Whether its value stands for one of the joined rows, so that each of those has a bucket.
    is_identity: bool,
}

#[derive(Clone)]
pub struct Link {
    pub selection: Selection,
    /// Which ties make its key.
    pub key: Vec<usize>,
    /// For a table of shares, the lookup the other way round.
    pub reverse: Option<Selection>,
}

/// What may be joined of one branch.
#[derive(Default)]
pub struct Choice {
    pub parents: Option<Joined>,
    /// The same or further parents, and then a table of grants.
    pub share: Option<Share>,
}

pub struct Share {
    pub joined: Joined,
    /// Whether each grant is likely to be of a few rows, unlike the membership of a crew.
    pub is_fine_grained: bool,
}

pub fn choose(
    output: &Part,
    branch: &Branch,
    sources: &Sources,
    ambiguous_keys: &BTreeSet<String>,
) -> Choice {
    if branch.sources.iter().all(|id| sources.table(*id).is_none()) {
        return Choice::default();
    }
    let ties = output.keys.iter().map(|key| Tie::of(key, sources)).collect();
    let mut joined = Joined { branch: branch.clone(), sources: sources.clone(), ties, links: Vec::new() };
    let mut parents = None;
    while let Some((next, regroups)) = joined.next_parent(ambiguous_keys) {
        joined = next;
        if regroups && joined.is_narrow() {
            parents = Some(joined.clone());
        }
    }
    Choice { parents, share: joined.share(ambiguous_keys) }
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

    fn leads_to_parent(&self, tie: &Tie, ambiguous_keys: &BTreeSet<String>) -> bool {
        let key = || Some(self.join(self.table_of(tie)?, false)?.0.links.pop()?.selection.key_name());
        is_identity(&tie.other, &self.sources)
            && (ambiguous_keys.is_empty() || key().is_none_or(|key| !ambiguous_keys.contains(&key)))
    }

    fn next_parent(&self, ambiguous_keys: &BTreeSet<String>) -> Option<(Self, bool)> {
        let mut to_parents = self.ties.iter().filter(|tie| self.leads_to_parent(tie, ambiguous_keys));
        to_parents.find_map(|tie| self.join(self.table_of(tie)?, false))
    }

    fn share(&self, ambiguous_keys: &BTreeSet<String>) -> Option<Share> {
        let mut to_others = self.ties.iter().filter(|tie| !self.leads_to_parent(tie, ambiguous_keys));
        to_others.find_map(|tie| {
            let (joined, regroups) = self.join(self.table_of(tie)?, true)?;
            let outer = &joined.ties[self.ties.len() - joined.links.last()?.key.len()..];
            // A table that leads on to the user's groups may be a parent whose key has an unusual name.
            let is_fine_grained = (tie.is_identity
                || is_identity(&tie.other, &self.sources)
                || outer.iter().any(|it| leads_on(&it.other)))
                && !outer.iter().any(|it| it.is_identity);
            (regroups && joined.is_narrow()).then_some(Share { joined, is_fine_grained })
        })
    }

    /// Takes out a table that only equalities tie to the rest. Also says whether the rest reads none of what the row is joined by.
    fn join(&self, table: SourceId, is_share: bool) -> Option<(Self, bool)> {
        let Self { mut branch, mut sources, mut links, .. } = self.clone();
        let is_tied = |tie: &Tie| self.sources.owners(&tie.other).contains(&Dependency::Source(table));
        let mut part = Part::take_output(table, &mut branch, &sources).ok()?;
        part.merge_keys(&mut branch);
        // An array would copy each child for each of its elements.
        if !part.expansions.is_empty()
            || self.ties.iter().any(|tie| is_tied(tie) && self.table_of(tie) != Some(table))
        {
            return None;
        }
        let is_tied_for_a_time = self.ties.iter().any(|tie| is_tied(tie) && tie.other.reads_clock());
        if is_tied_for_a_time || super::time::ends_a_grant(&part.filters, is_share) {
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
        let reverse = part.selection(Shape::Tuple(inner.clone()), &sources);
        let regroups = !inner.iter().all(|it| reverse.keys.contains(it))
            && !part
                .keys
                .iter()
                .any(|key| is_identity(&key.row, &sources) && inner.contains(&part.on_row(&key.row)));
        // Twins learn of each other once both are defined.
        let is_personal = !part.keys.iter().any(|key| leads_on(&key.other.value));
        let role = if is_share { Role::Share { direct: usize::MAX, is_personal } } else { Role::Parent };
        let selection = Selection {
            keys: inner,
            shape: Shape::Tuple(reverse.keys.clone()),
            role: Some(role),
            ..reverse.clone()
        };
        let reverse = is_share
            .then_some(Selection { role: Some(Role::Direct { share: usize::MAX, is_personal }), ..reverse });
        links.push(Link { selection, key, reverse });
        ties.extend(part.keys.iter().map(|key| Tie::of(key, &sources)));
        Some((Self { branch, sources, ties, links }, regroups))
    }
}

impl Tie {
    fn of(key: &Key, sources: &Sources) -> Self {
        Self { other: key.other.value.clone(), is_identity: is_identity(&key.row, sources) }
    }
}

/// Whether a request may have many of this value.
fn leads_on(value: &Scalar) -> bool {
    value.any_leaf(|term| term.source().is_some())
}

/// Has the denials read the bucket's parameters in place of the joined table. None if they read more of it than those.
fn untie_denials(part: &Part, branch: &mut Branch, sources: &mut Sources) -> Option<()> {
    let is_of_the_table = |term: &Term| term.source() == Some(part.table);
    let parameter = |value: &Scalar| {
        part.keys.iter().find(|key| key.row == *value).map_or(value, |key| &key.other.value).clone()
    };
    substitute(&mut branch.denials, sources, &is_of_the_table, &mut |value| match value {
        Expr::Call(Function::Is, sides) if sides[1] == Expr::NULL => is_null(parameter(&sides[0])),
        _ => parameter(value),
    });
    branch.denials.iter().all(|denial| !any_term(denial, sources, &is_of_the_table)).then_some(())
}

/// Whether it is a column that is named like a table's own key: `id`, or `order_id` or `order_no` in `orders`.
fn is_identity(value: &Scalar, sources: &Sources) -> bool {
    let (table, column) = match value {
        Expr::Leaf(Term::Field(table, Field::Column(column))) => (table, column),
        Expr::Call(Function::CastText | Function::CastInteger, operand) => {
            return is_identity(&operand[0], sources);
        }
        _ => return false,
    };
    let plain = |name: &str| name.to_lowercase().replace('_', "");
    let (column, table) =
        (plain(column), sources.table(*table).map_or(String::new(), |it| plain(&it.pattern.table)));
    let names_the_table = |stem: &str| {
        table.strip_prefix(stem).is_some_and(|ending| ["", "s", "es"].contains(&ending))
            || stem.strip_suffix('y').is_some_and(|stem| table.strip_prefix(stem) == Some("ies"))
    };
    let mut stems =
        ["id", "uuid", "key", "no", "number", "code"].iter().filter_map(|it| column.strip_suffix(it));
    ["id", "uuid", "guid", "pk"].contains(&&*column)
        || stems.any(|stem| !stem.is_empty() && names_the_table(stem))
}
