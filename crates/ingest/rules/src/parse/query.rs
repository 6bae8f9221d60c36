//! A query with its names resolved and its subqueries flattened into one list of sources and one condition.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_model::Value;
use indexmap::IndexMap;

use super::branch::Branch;
use super::grouping::Grouped;
use super::logic::Logic;
use super::lower::Language;
use crate::diagnostic::Place;
use crate::diagnostic::report::{Checked, Problem, Report, Span};
use crate::dialect::Dialect;
use crate::expr::{Expr, Function};
use crate::leaves::{Document, Field, TablePattern};
use crate::source_types::ValueOptions;

/// An index into [`Sources`].
pub type SourceId = usize;

pub type Scalar = Expr<Term>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Term {
    Field(SourceId, Field),
    /// The `value` of a `json_each`.
    Element(SourceId),
    Document(Document),
    /// `bucket.name` in a bucket definition's data query.
    Parameter(String),
    /// A column of a [`Tree`]. Within that tree's rounds, it is of the row that they start from.
    Cell(SourceId, usize),
    /// As [`Slot::Argument`](crate::plan::Slot::Argument). It arises only while a route is planned.
    Argument(usize),
}

impl Term {
    pub fn source(&self) -> Option<SourceId> {
        match self {
            Self::Field(id, _) | Self::Element(id) | Self::Cell(id, _) => Some(*id),
            Self::Document(_) | Self::Parameter(_) | Self::Argument(_) => None,
        }
    }
}

impl Scalar {
    /// Whether this is the token's `sub`.
    pub fn is_subject(&self) -> bool {
        self.is_claim("sub")
    }

    /// Whether it may give the user's id, in any case.
    pub fn gives_the_user(&self) -> bool {
        self.any_choice(&|it| match it {
            Expr::Call(Function::Lower | Function::Upper | Function::CastText, text) => {
                text[0].gives_the_user()
            }
            _ => it.is_subject(),
        })
    }

    /// Whether it may give a JSON path whose `$` the query has written.
    pub fn is_written_path(&self) -> bool {
        self.any_choice(&|it| match it {
            Expr::Call(Function::Concat, parts) => parts[0].is_written_path(),
            _ => matches!(it.as_literal(), Some(Value::Text(text)) if text.starts_with('$')),
        })
    }

    pub fn is_claim(&self, name: &str) -> bool {
        self.is_member_named(&Term::Document(Document::Claims), name)
    }
}

pub fn equal(a: Scalar, b: Scalar) -> Scalar {
    Expr::Call(Function::Equal, vec![a, b])
}

pub fn is_null(value: Scalar) -> Scalar {
    Expr::Call(Function::Is, vec![value, Expr::NULL])
}

#[derive(Debug)]
pub struct Query {
    pub dialect: Dialect,
    pub logic: Logic,
    pub options: ValueOptions,
    pub language: Language,
    /// Whether tablets get its rows.
    pub is_synced: bool,
    pub sources: Sources,
    pub items: Vec<Item>,
    pub condition: Condition,
    pub grouping: Option<Grouped>,
    /// Operands of forms that the review needs to know of, and that lowering has taken apart.
    pub notes: Vec<(Form, Test)>,
    /// What a deploy would refuse, in a config that an earlier release has stored.
    pub refusals: Vec<Problem>,
    pub span: Span,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// `IS [NOT] TRUE` or `IS [NOT] FALSE`.
    TruthTest,
    /// The column of a subquery that follows `IN` or `&&`.
    SubqueryColumn,
    /// The name of a `with` entry in another's `FROM`, as text.
    EntryInEntry,
    /// `|| true` or `|| false`, with its other operand.
    AppendedBoolean,
    /// A call of `json_extract`, which has become `->>`.
    JsonExtract,
    /// A call whose meaning can depend on the [marks](Expr::marks) of its constants.
    Markable,
    /// An argument of `concat`.
    Concat,
    /// Its two comparisons.
    Between,
    /// The operand of `length`, which has become what `char_length` does.
    Length,
    /// A `LIKE` of the two operands of an `ILIKE`, before they were put in lower case.
    Ilike,
    /// The operand of a cast to `real`, or to `float`. Both have become a cast to `double precision`.
    CastToReal,
    CastToFloat,
    /// `+` or `-` within or beside a standard cast to a time, which counts days as Postgres's `::` does.
    SumOfDates,
    /// A constant that was worked out in reals of 64 bits, and would be another in its own type.
    InexactConstant,
    /// A constant in plain quotes that has a backslash, which is an escape only in MySQL.
    Backslash,
    /// `->` or `->>` with a constant path such as '$.a'.
    PathAfterArrow,
    /// The same with a path that is partly computed.
    ComputedPathAfterArrow,
    /// Any other text that is computed and names a member, except in `json_extract`.
    ComputedKey,
    /// `a = b > c`, with no parentheses.
    OrderAfterEquality,
    /// `a & b << c`, with no parentheses.
    BitsOfTwoRanks,
    /// A comparison of a constant number with constant text.
    MixedConstants,
    /// A constant quotient of integers that had a fraction.
    CutQuotient,
    /// A constant that is cast to `numeric`, and is kept as an integer.
    WholeNumeric,
    /// A constant whose letters beyond ASCII have changed case.
    CaseOfConstant,
    /// The same, by one of Unicode's special cases.
    SpecialCase,
    /// The escape of an `ILIKE`, if it is a letter.
    LetterAsEscape,
    /// `= ANY` of an `ARRAY[…]`, which has become `IN`.
    AnyOfList,
    /// A list that a request's value is looked for in. It has become one equality for each item.
    ListForRequest,
    /// One of the equalities that `CASE value WHEN …` has become.
    SimpleCase,
}

impl Query {
    /// [Settles](Logic::settle) its columns and arrays. Its tests are settled as they are put into branches.
    pub fn settle_values(&mut self, report: &mut Report) -> Checked<()> {
        for Item { kind, span } in &mut self.items {
            if let ItemKind::Value { value, .. } = kind {
                self.logic.settle(value, false, span, report)?;
            }
        }
        if let Some(Grouped { grouping, span }) = &mut self.grouping {
            for value in grouping.values_mut() {
                self.logic.settle(value, false, span, report)?;
            }
        }
        for source in &mut self.sources.0 {
            if let Source::Each { array, span, .. } = source {
                self.logic.settle(array, false, span, report)?;
            }
        }
        Ok(())
    }

    /// What each branch copies besides its tests.
    pub fn weight_of_a_branch(&self) -> usize {
        let of_source = |source: &Source| match source {
            Source::Table(table) => 1 + table.mentions.len(),
            Source::Each { array, .. } => array.weight(),
            Source::Tree(_) => 1,
        };
        self.items.iter().map(Item::weight).chain(self.sources.0.iter().map(of_source)).sum()
    }
}

/// An entry in a `SELECT` list.
#[derive(Clone, Debug)]
pub struct Item {
    pub kind: ItemKind,
    pub span: Span,
}

impl Item {
    pub fn weight(&self) -> usize {
        match &self.kind {
            ItemKind::AllOf(_) => 1,
            ItemKind::Value { name, value, .. } => 1 + name.len() / 32 + value.weight(),
        }
    }
}

#[derive(Clone, Debug)]
pub enum ItemKind {
    AllOf(SourceId),
    /// `is_named` is false if the name is only the expression's text.
    Value {
        name: String,
        is_named: bool,
        value: Scalar,
    },
}

#[derive(Debug)]
pub enum Condition {
    All(Vec<Condition>),
    Any(Vec<Condition>),
    Not(Box<Condition>),
    Test(Test),
    /// The source has a row, and the conditions joined to this one by `AND` are about that same row.
    Present(SourceId, Span),
    /// Some row meets the conditions. If `is_membership`, the last is the test of an `IN`, which may be NULL.
    Subquery {
        parts: Vec<Condition>,
        is_membership: bool,
    },
}

impl Condition {
    /// The first source that passes `test` and that every branch has.
    pub fn first_required(&self, test: &impl Fn(SourceId) -> bool) -> Option<SourceId> {
        match self {
            Self::All(parts) | Self::Subquery { parts, .. } => {
                parts.iter().find_map(|part| part.first_required(test))
            }
            Self::Present(id, _) => Some(*id).filter(|id| test(*id)),
            _ => None,
        }
    }

    /// The condition's text, from its first part to its last.
    pub fn span(&self) -> Option<Span> {
        match self {
            Self::All(parts) | Self::Any(parts) | Self::Subquery { parts, .. } => {
                parts.iter().filter_map(Self::span).reduce(|all, next| all.start..next.end.max(all.end))
            }
            Self::Not(inner) => inner.span(),
            Self::Test(Test { span, .. }) | Self::Present(_, span) => Some(span.clone()),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Test {
    pub value: Scalar,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub enum Source {
    Table(Table),
    Each { array: Scalar, owner: SourceId, span: Span },
    Tree(Arc<Tree>),
}

/// A recursive query. It reads no row of the queries around it.
#[derive(Debug, Default)]
pub struct Tree {
    pub seeds: Vec<Arm>,
    /// The arms that read the tree itself.
    pub rounds: Vec<Arm>,
    pub span: Span,
    /// Whether a column may have its value from a claim.
    pub has_claims: bool,
    /// As [`Branch::nesting`] and [`Branch::inner_weight`].
    pub nesting: usize,
    pub weight: usize,
}

/// One branch of one side of a tree's `UNION`, and its columns.
#[derive(Debug)]
pub struct Arm {
    pub branch: Branch,
    pub values: Vec<Scalar>,
}

impl Tree {
    pub fn arms(&self) -> impl Iterator<Item = &Arm> {
        self.seeds.iter().chain(&self.rounds)
    }
}

#[derive(Clone, Debug)]
pub struct Table {
    pub pattern: TablePattern,
    pub alias: Option<String>,
    /// The unquoted alias, if it looks like a mere abbreviation in a join.
    pub abbreviation: Option<Span>,
    pub mentions: IndexMap<String, Place>,
}

/// What has to be at hand to evaluate something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dependency {
    Request,
    /// A table, with any `json_each` over its row alone; or a `json_each` over anything else.
    Source(SourceId),
}

pub type Owners = BTreeSet<Dependency>;

#[derive(Clone, Debug, Default)]
pub struct Sources(pub Vec<Source>);

impl Sources {
    pub fn add_each(&mut self, array: Scalar, span: Span) -> SourceId {
        let id = self.0.len();
        let owner = self.sole_table(&self.owners(&array)).unwrap_or(id);
        self.0.push(Source::Each { array, owner, span });
        id
    }

    pub fn table(&self, id: SourceId) -> Option<&Table> {
        if let Source::Table(table) = &self.0[id] { Some(table) } else { None }
    }

    pub fn array(&self, id: SourceId) -> Option<&Scalar> {
        if let Source::Each { array, .. } = &self.0[id] { Some(array) } else { None }
    }

    pub fn tree(&self, id: SourceId) -> Option<&Tree> {
        if let Source::Tree(tree) = &self.0[id] { Some(tree) } else { None }
    }

    pub fn span(&self, id: SourceId) -> Span {
        match &self.0[id] {
            Source::Table(table) => table.pattern.place.bytes.clone(),
            Source::Each { span, .. } => span.clone(),
            Source::Tree(tree) => tree.span.clone(),
        }
    }

    pub fn owner_of(&self, id: SourceId) -> SourceId {
        if let Source::Each { owner, .. } = self.0[id] { owner } else { id }
    }

    pub fn owners(&self, value: &Scalar) -> Owners {
        let mut owners = Owners::new();
        value.visit_leaves(&mut |term| {
            owners.insert(
                term.source().map_or(Dependency::Request, |id| Dependency::Source(self.owner_of(id))),
            );
        });
        owners
    }

    /// The table, if one of its rows is all that is needed.
    pub fn sole_table(&self, owners: &Owners) -> Option<SourceId> {
        match owners.first() {
            Some(&Dependency::Source(id)) if owners.len() == 1 && self.table(id).is_some() => Some(id),
            _ => None,
        }
    }

    /// Whether one side of the system can evaluate it alone: on one row, or with no row at all.
    pub fn is_local(&self, value: &Scalar) -> bool {
        self.owners(value).len() <= 1
    }
}
