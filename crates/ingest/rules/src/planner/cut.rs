//! Cuts one [`Branch`] into what is evaluated on rows and what is evaluated for a request.
//!
//! The synced table gives a [`Selection`], keyed by its side of each equality with anything else. Every other
//! table gives a lookup, keyed by its equalities with what is known by then, and holding the values that later
//! steps need. Each test ends up in exactly one filter, key or step, or else the query is refused.

use crate::diagnostic::report::{Checked, Problem};
use crate::expr::{Expr, Function};
use crate::leaves::Field;
use crate::parse::branch::Branch;
use crate::parse::query::{Dependency, Owners, Scalar, SourceId, Sources, Term, Test, equal};
use crate::plan::selection::{Selection, Shape};

/// One table's part of a branch.
#[derive(Clone)]
pub struct Part {
    pub table: SourceId,
    pub expansions: Vec<SourceId>,
    pub filters: Vec<Scalar>,
    pub keys: Vec<Key>,
}

/// An equality between a row and something else.
#[derive(Clone)]
pub struct Key {
    pub row: Scalar,
    pub other: Test,
}

impl Part {
    /// Takes from `branch` the table, the tests of its row alone, and its equalities with what `is_known`.
    pub fn take(
        table: SourceId,
        branch: &mut Branch,
        sources: &Sources,
        is_known: impl Fn(&Owners) -> bool,
    ) -> Self {
        let own = branch.sources.extract_if(.., |id| sources.owner_of(*id) == table);
        let expansions = own.filter(|id| *id != table).collect();
        let mut part = Self { table, expansions, filters: Vec::new(), keys: Vec::new() };
        branch.tests.retain(|test| {
            if sources.owners(&test.value).iter().all(|owner| *owner == Dependency::Source(table)) {
                part.filters.push(test.value.clone());
            } else if let Some(key) = as_key(test, table, sources, &is_known) {
                part.keys.push(key);
            } else {
                return true;
            }
            false
        });
        // In an order that only the row's side decides, so that the fingerprint does not depend on the other.
        let mut keys = std::mem::take(&mut part.keys);
        keys.sort_by_cached_key(|key| part.on_row(&key.row).to_string());
        part.keys = keys;
        part
    }

    /// Takes the synced table out of `branch`. Its rows are filed before any request is known, so equalities are
    /// the only thing that can tie it to the rest.
    pub fn take_output(table: SourceId, branch: &mut Branch, sources: &Sources) -> Checked<Self> {
        let is_apart = |owners: &Owners| !owners.contains(&Dependency::Source(table));
        let part = Self::take(table, branch, sources, is_apart);
        let arrays = branch.sources.iter().filter_map(|id| Some((sources.array(*id)?, sources.span(*id))));
        let mut rest = branch.tests.iter().map(|test| (&test.value, test.span.clone())).chain(arrays);
        match rest.find(|(value, _)| !is_apart(&sources.owners(value))) {
            None => Ok(part),
            Some((value, span)) if value.reads_clock() => Err(Problem::new(
                span,
                "a synced row's time window must be the same for every user, and come from no other table",
                "join the windows that there are with OR, as in `auth.parameter('plan') = 'pro' AND at > now() - interval \
                 '1 year' OR at > now() - interval '30 days'`",
            )),
            Some((_, span)) => Err(Problem::new(
                span,
                "a synced row can be compared with a parameter or another table only by =, IN or &&, without NOT",
                "put the row's columns on one side of `=` and the rest on the other; for a range, compare a coarser \
                 value such as `substring(created_at, 1, 7)`",
            )),
        }
    }

    /// Where one value of the row must equal several things, files the row once and compares those instead. Returns whether there were any.
    pub fn merge_keys(&mut self, branch: &mut Branch) -> bool {
        let count = self.keys.len();
        self.keys.dedup_by(|repeat, first| {
            let is_repeat = repeat.row == first.row;
            if is_repeat {
                let value = equal(first.other.value.clone(), repeat.other.value.clone());
                branch.tests.push(Test { value, span: repeat.other.span.clone() });
            }
            is_repeat
        });
        self.keys.len() < count
    }

    /// `value` must need only this table's row.
    pub fn on_row(&self, value: &Scalar) -> Expr<Field> {
        value.map_leaves(&mut |term| match term {
            Term::Field(id, field) if *id == self.table => Expr::Leaf(field.clone()),
            Term::Element(id) if let Ok(index) = self.expansions.binary_search(id) => {
                Expr::Leaf(Field::Element(index))
            }
            _ => unreachable!("{term:?} is not of this row"),
        })
    }

    pub fn selection(&self, shape: Shape, sources: &Sources) -> Selection {
        let table = sources.table(self.table).expect("a part is of a table");
        let arrays = self.expansions.iter().filter_map(|id| sources.array(*id));
        Selection {
            table: table.pattern.clone(),
            expansions: arrays.map(|array| self.on_row(array)).collect(),
            filters: self.filters.iter().map(|filter| self.on_row(filter)).collect(),
            keys: self.keys.iter().map(|key| self.on_row(&key.row)).collect(),
            shape,
            mentions: table.mentions.clone().into_iter().collect(),
            order: 0,
            repeat: 0,
            denies: false,
            hops: Vec::new(),
            role: None,
            locates_tenants: false,
            seal: None,
            grouping: None,
            lookalikes: Default::default(),
            spellings: Default::default(),
            is_found_by_text: Vec::new(),
            numbered_flags: Vec::new(),
        }
    }
}

pub fn as_key(
    test: &Test,
    table: SourceId,
    sources: &Sources,
    is_known: impl Fn(&Owners) -> bool,
) -> Option<Key> {
    let Expr::Call(Function::Equal, sides) = &test.value else { return None };
    let (row, other) =
        [(&sides[0], &sides[1]), (&sides[1], &sides[0])].into_iter().find(|(row, other)| {
            sources.sole_table(&sources.owners(row)) == Some(table) && is_known(&sources.owners(other))
            // Nodes could not tell when such a key ends.
            && !row.reads_clock_outside(Some(Function::AsFiled))
        })?;
    Some(Key { row: row.clone(), other: Test { value: other.clone(), span: test.span.clone() } })
}
