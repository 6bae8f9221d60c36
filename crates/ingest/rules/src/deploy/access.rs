//! Proves that one config gives nobody more than another does, whatever the rows and whoever asks.
//!
//! A query is covered by one of the other config that goes to the same users, has no condition that it lacks, and sends each
//! of its columns as it does. No later query may replace its rows there that does not here. Anything else may give more.

use std::collections::{BTreeSet, HashMap};

use crate::expr::Expr;
use crate::groups::Keeps;
use crate::leaves::Field;
use crate::plan::Plan;
use crate::plan::masks::StarLimit;
use crate::plan::selection::{Member, Selection, Shape};
use crate::source_types::SourceTable;

/// Stands for any column that a table may gain. No name in a query is empty.
const FUTURE_COLUMN: &str = "";

/// What one query may give that the other config does not.
#[derive(Debug, Default, PartialEq)]
pub struct Excess {
    pub definition: usize,
    /// Whether the other config has no query on its table that is sure to go to all the same users.
    pub readers: bool,
    /// Whether it may give those users other rows.
    pub rows: bool,
    /// Whether it may give them other values in the same rows.
    pub values: bool,
    /// The columns that have those values, each as `table.column`. Others may not exist yet.
    pub columns: Vec<String>,
}

/// The source, as far as it decides what `*` sends.
#[derive(Clone, Copy)]
pub struct Schema<'a> {
    pub tables: &'a [SourceTable],
    pub limits: &'a [StarLimit],
}

/// One query of a definition, and one way in which that is given out.
struct Offer<'p> {
    definition: usize,
    selection: &'p Selection,
    /// The route, but for what its lookups hold.
    route: String,
    lookups: Vec<usize>,
}

impl Plan {
    /// Empty if nobody can get a row or a value under this plan that they do not get under the `other`.
    pub fn excess_over(&self, other: &Self, schema: Schema) -> Vec<Excess> {
        let mut theirs = HashMap::<_, Vec<_>>::new();
        other.offers().for_each(|offer| theirs.entry(offer.key()).or_default().push(offer));
        let [all_ours, all_theirs] = [self, other].map(|it| Vec::from_iter(it.offers()));
        let excess = self.offers().map(|ours| {
            let has_readers = |theirs: &&Offer| {
                ours.lookups.iter().zip(&theirs.lookups).all(|(&a, &b)| self.finds_no_more(a, other, b))
            };
            let alike = Vec::from_iter(theirs.get(&ours.key()).into_iter().flatten().filter(has_readers));
            let has_rows =
                |it: &&Offer| self.options == other.options && is_within(ours.selection, it.selection);
            let wider = Vec::from_iter(alike.iter().copied().filter(has_rows));
            let nearest = if wider.is_empty() { &alike } else { &wider };
            let mut columns = unmatched_columns(ours.selection, nearest, schema);
            let lost_to = |offer: &Offer| unmatched_columns(ours.selection, &[offer], schema);
            let cover =
                nearest.iter().filter(|it| lost_to(it).is_empty()).max_by_key(|it| it.selection.order);
            for rival in all_theirs.iter().filter(|it| cover.is_some_and(|cover| it.replaces(cover))) {
                let here = all_ours.iter().filter(|it| {
                    it.replaces(&ours)
                        && it.route == rival.route
                        && is_within(rival.selection, it.selection)
                        && rival
                            .lookups
                            .iter()
                            .zip(&it.lookups)
                            .all(|(&a, &b)| other.finds_no_more(a, self, b))
                });
                let lost_here = Vec::from_iter(here.flat_map(lost_to));
                columns.extend(lost_to(rival).into_iter().filter(|it| !lost_here.contains(it)));
            }
            Excess {
                definition: ours.definition,
                readers: alike.is_empty(),
                rows: wider.is_empty(),
                values: !columns.is_empty(),
                columns: columns.into_iter().flatten().collect(),
            }
        });
        excess.filter(|it| it.rows || it.values).collect()
    }

    fn offers(&self) -> impl Iterator<Item = Offer<'_>> {
        self.described_grants().flat_map(|(grant, route)| {
            let lookups = grant.route.lookups();
            self.definitions[grant.definition].selections.iter().map(move |selection| Offer {
                definition: grant.definition,
                selection,
                route: route.clone(),
                lookups: lookups.clone(),
            })
        })
    }

    /// Whether every result of our lookup is one of theirs, under the same key. One that denies must also find no less.
    fn finds_no_more(&self, ours: usize, other: &Self, theirs: usize) -> bool {
        if self.definitions[ours].denies() {
            return self.definitions[ours].fingerprint == other.definitions[theirs].fingerprint;
        }
        self.definitions[ours].selections.iter().all(|ours| {
            other.definitions[theirs].selections.iter().any(|theirs| {
                matches!((&ours.shape, &theirs.shape), (Shape::Tuple(a), Shape::Tuple(b)) if a == b)
                    && is_within(ours, theirs)
            })
        })
    }
}

impl Offer<'_> {
    /// Whether an app that gets a row from both shows this one's copy.
    fn replaces(&self, other: &Offer) -> bool {
        self.selection.order > other.selection.order && self.selection.is_rival_of(other.selection)
    }

    fn key(&self) -> [String; 4] {
        let table = &self.selection.table;
        [&self.route, &table.tag.name, &table.schema, &table.table].map(String::clone)
    }
}

/// Whether `wider` files every row that `narrower` does, and in the same buckets.
fn is_within(narrower: &Selection, wider: &Selection) -> bool {
    (narrower.table.name(), &narrower.expansions, &narrower.keys)
        == (wider.table.name(), &wider.expansions, &wider.keys)
        && narrower.table.optional_fields.is_subset(&wider.table.optional_fields)
        && wider.filters.iter().all(|it| narrower.filters.contains(it))
        && spells_alike(narrower, wider)
        && match (&narrower.grouping, &wider.grouping) {
            (ours, None) => ours.as_ref().is_none_or(|it| !it.has_totals()),
            (None, Some(_)) => false,
            // With fewer members, a group has other totals, and other rows come first.
            (Some(ours), Some(theirs)) => {
                let keeps_no_more = match (&ours.keeps, &theirs.keeps) {
                    (Keeps::First { limit: few, .. }, Keeps::First { limit: many, .. }) => {
                        few <= many && ours.order() == theirs.order()
                    }
                    (Keeps::Totals(few), Keeps::Totals(many)) => few.iter().all(|it| many.contains(it)),
                    _ => false,
                };
                keeps_no_more
                    && ours.by == theirs.by
                    && narrower.filters.iter().all(|it| wider.filters.contains(it))
            }
        }
}

/// Whether the expressions that both have are written alike. `= 1` equals `= true`, and some sources tell those apart.
fn spells_alike(a: &Selection, b: &Selection) -> bool {
    a.values().all(|ours| b.values().all(|theirs| ours != theirs || ours.marks() == theirs.marks()))
        || a.values().map(|it| (it, it.marks())).eq(b.values().map(|it| (it, it.marks())))
}

/// The columns that `ours` sends and none of `theirs` sends alike, by name if they exist. There are none without `theirs`.
fn unmatched_columns(ours: &Selection, theirs: &[&Offer], schema: Schema) -> Vec<Option<String>> {
    let (Shape::Object { rename, members }, [_, ..]) = (&ours.shape, theirs) else { return Vec::new() };
    let theirs = Vec::from_iter(theirs.iter().filter_map(|it| match &it.selection.shape {
        Shape::Object { rename: theirs, members } if theirs == rename => Some(&members[..]),
        _ => None,
    }));
    let tables = schema.tables.iter().filter(|it| ours.table.reads(it));
    let tables = Vec::from_iter(tables);
    let columns = tables.iter().flat_map(|it| it.named_columns()).map(|it| it.name.as_str());
    let present = BTreeSet::from_iter(columns.chain(named(members)));
    let possible = theirs.iter().flat_map(|it| named(it)).chain([FUTURE_COLUMN]);
    let is_unmatched = |name: &&str| {
        let is_in_all =
            !tables.is_empty() && tables.iter().all(|it| it.columns.iter().any(|it| it.name == *name));
        // Each table has a limit of its own.
        let is_hidden = |members| {
            let mut limits = schema.limits.iter().filter(|it| it.hides(&ours.table, members, name));
            limits.any(|limit| {
                schema.limits.iter().all(|it| it.mask != limit.mask || !it.columns.contains(*name))
            })
        };
        let sources = |members| sources(members, name, is_in_all, is_hidden(members));
        let ours = sources(members);
        ours.iter().any(|it| it.any_leaf(|_| true)) && theirs.iter().all(|it| sources(it) != ours)
    };
    let table = rename.as_ref().unwrap_or(&ours.table.table);
    let names = BTreeSet::from_iter(present.iter().copied().chain(possible)).into_iter().filter(is_unmatched);
    names.map(|name| present.contains(name).then(|| format!("{table}.{name}"))).collect()
}

fn named(members: &[Member]) -> impl Iterator<Item = &str> {
    members.iter().filter_map(|it| if let Member::Named(name, _) = it { Some(name.as_str()) } else { None })
}

/// What may be sent under a name. `is_column` is whether every table that is read has a column of that name.
fn sources(members: &[Member], name: &str, is_column: bool, is_hidden: bool) -> Vec<Expr<Field>> {
    let (column, mut sources) = (Expr::Leaf(Field::Column(name.to_owned())), Vec::new());
    for member in members {
        match member {
            Member::Named(named, value) if named == name => sources = vec![value.clone()],
            Member::Named(..) => {}
            _ if is_hidden && sources.is_empty() => {}
            Member::AllColumns if is_column => sources = vec![column.clone()],
            Member::OtherColumns if name.starts_with('_') => {}
            _ if sources.contains(&column) => {}
            Member::AllColumns | Member::OtherColumns => sources.push(column.clone()),
        }
    }
    sources
}
