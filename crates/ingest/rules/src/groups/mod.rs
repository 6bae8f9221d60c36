//! Queries whose result depends on a whole group of rows: the first N rows of each group, or its totals.
//!
//! Rules still see one row at a time. For such a query they give a [`GroupMember`]: an output that also names the row's group, and has the
//! values by which the row is ranked or counted. Ingest keeps the groups in its row index. [`Groups`] does the same in memory.

pub(crate) mod id;
mod sort_key;
mod totals;
mod types;

use std::fmt;

pub(crate) use self::sort_key::{Direction, Sorting};
pub(crate) use self::totals::{Input, push_input};
pub use self::totals::{RESIDUE_MODULUS, Totals};
pub(crate) use self::types::{Misfit, check_digits, check_equality, check_order, check_total};
use crate::expr::{Expr, Function};
use crate::leaves::Field;

/// The greatest N. It costs nothing by itself, but a limit above this would hardly limit a tablet.
pub const MAX_KEPT_ROWS: u32 = 1_000_000;
/// In one query. A change to a row rewrites a page for each `min` and `max`.
pub const MAX_TOTALS: usize = 32;
/// Ends a bucket's parameters and the name of a group. JSON has no bare tab.
pub(crate) const SEPARATOR: char = '\t';

/// How a query divides its rows, and what it keeps of each group. A bucket's parameters divide them too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grouping<Leaf> {
    pub by: Vec<Expr<Leaf>>,
    pub keeps: Keeps<Leaf>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Keeps<Leaf> {
    First { limit: u32, order: Vec<OrderBy<Leaf>> },
    Totals(Vec<Total<Leaf>>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderBy<Leaf> {
    pub value: Expr<Leaf>,
    pub is_descending: bool,
    /// `None` leaves that to the source's habit.
    pub nulls_first: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Total<Leaf> {
    /// The column that tablets get.
    pub name: String,
    pub aggregate: Aggregate,
    pub value: Expr<Leaf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aggregate {
    Count,
    Sum,
    Min,
    Max,
}

impl Aggregate {
    pub fn named(name: &str) -> Option<Self> {
        [Self::Count, Self::Sum, Self::Min, Self::Max].into_iter().find(|it| it.name() == name)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Count => "count",
            Self::Sum => "sum",
            Self::Min => "min",
            Self::Max => "max",
        }
    }
}

impl<Leaf> Grouping<Leaf> {
    /// All that it computes of a row.
    pub fn values(&self) -> impl Iterator<Item = &Expr<Leaf>> {
        let order = self.order().iter().map(|it| &it.value);
        self.by.iter().chain(order).chain(self.totals().iter().map(|it| &it.value))
    }

    pub fn values_mut(&mut self) -> Vec<&mut Expr<Leaf>> {
        let rest: Vec<_> = match &mut self.keeps {
            Keeps::First { order, .. } => order.iter_mut().map(|it| &mut it.value).collect(),
            Keeps::Totals(totals) => totals.iter_mut().map(|it| &mut it.value).collect(),
        };
        self.by.iter_mut().chain(rest).collect()
    }

    pub fn order(&self) -> &[OrderBy<Leaf>] {
        if let Keeps::First { order, .. } = &self.keeps { order } else { &[] }
    }

    pub fn totals(&self) -> &[Total<Leaf>] {
        if let Keeps::Totals(totals) = &self.keeps { totals } else { &[] }
    }

    pub fn has_totals(&self) -> bool {
        matches!(self.keeps, Keeps::Totals(_))
    }

    pub fn map<New>(&self, map: impl Fn(&Expr<Leaf>) -> Expr<New>) -> Grouping<New> {
        let by = |&OrderBy { ref value, is_descending, nulls_first }| OrderBy {
            value: map(value),
            is_descending,
            nulls_first,
        };
        let total =
            |it: &Total<_>| Total { name: it.name.clone(), aggregate: it.aggregate, value: map(&it.value) };
        let keeps = match &self.keeps {
            Keeps::First { limit, order } => {
                Keeps::First { limit: *limit, order: order.iter().map(by).collect() }
            }
            Keeps::Totals(totals) => Keeps::Totals(totals.iter().map(total).collect()),
        };
        Grouping { by: self.by.iter().map(&map).collect(), keeps }
    }
}

impl<Leaf: PartialEq> Grouping<Leaf> {
    /// Whether all the rows of a group agree in this value.
    pub fn decides(&self, value: &Expr<Leaf>) -> bool {
        self.by.iter().any(|it| it == value || without_hex(it) == value)
            || match value {
                Expr::Literal(_) => true,
                Expr::Leaf(_) => false,
                Expr::Call(_, arguments) => arguments.iter().all(|it| self.decides(it)),
            }
    }
}

/// `hex(name)` groups and sorts text by its bytes, whatever its collation.
pub(crate) fn without_hex<Leaf>(value: &Expr<Leaf>) -> &Expr<Leaf> {
    if let Expr::Call(Function::Hex, text) = value { &text[0] } else { value }
}

/// Part of a selection's canonical form.
impl fmt::Display for Grouping<Field> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(" GROUP")?;
        self.by.iter().try_for_each(|value| write!(f, " {value},"))?;
        if let Keeps::First { limit, .. } = self.keeps {
            write!(f, " FIRST {limit}")?;
        }
        for OrderBy { value, is_descending, nulls_first } in self.order() {
            let direction = if *is_descending { "DESC" } else { "ASC" };
            let nulls = nulls_first.map_or("", |first| if first { " NULLS FIRST" } else { " NULLS LAST" });
            write!(f, " {value} {direction}{nulls},")?;
        }
        self.totals().iter().try_for_each(|Total { name, aggregate, value }| {
            write!(f, " {}({value}) AS {},", aggregate.name(), Field::Column(name.clone()))
        })
    }
}

/// What is kept of each of a definition's groups.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupPlan {
    /// This many members, from the least [values](GroupMember::values) up.
    First(u32),
    Totals(TotalsRow),
}

/// The form of the row that has a group's totals.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TotalsRow {
    /// The client's table.
    pub object_type: String,
    /// `"name":` for each total.
    pub(crate) keys: Vec<String>,
}

/// The [parameters](crate::Output::parameters) of an output that is a member of a group, taken apart.
///
/// A member that is counted has no object type, since it is not sent. Its id and its data are those of the row of totals, which lacks only the totals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupMember<'a> {
    /// Those of its bucket, before any join.
    pub parameters: &'a str,
    /// The same for all of a group's members, and for no other output of the definition.
    pub group: &'a str,
    values_in_hex: &'a str,
}

impl<'a> GroupMember<'a> {
    /// `None` for any other output.
    #[inline]
    pub fn of(parameters: &'a str) -> Option<Self> {
        if parameters.ends_with(']') {
            return None;
        }
        let (group, values_in_hex) = parameters.rsplit_once(SEPARATOR)?;
        Some(Self { parameters: group.rsplit_once(SEPARATOR)?.0, group, values_in_hex })
    }

    /// For a ranked row, bytes that sort as the row does. For a counted one, what [`Totals`] takes.
    pub fn values(&self) -> Vec<u8> {
        hex::decode(self.values_in_hex).expect("rules have written them")
    }
}
