//! The row side: which buckets a source row belongs in, and its JSON there.
//!
//! Names are resolved and escaped once, when a table is bound. After that a row that is only filtered, keyed
//! and copied allocates nothing, and its JSON is written once however many buckets share it.

mod ascii_case;
mod bind;
mod bind_document;
mod group_id;
mod grouped;
pub mod groups_in_memory;
mod inspect;
mod lookalikes;
mod loops;
mod patterns;
mod run;
mod selected;
mod tested;

use std::collections::BTreeSet;

use bucketsync_model::{Period, Value};
use indexmap::IndexSet;

use self::loops::Part;
use self::run::Run;
pub use self::run::Scratch;
use crate::diagnostic::Place;
use crate::expr::{Clock, Expr, Failure, Outcome, is_true, read};
use crate::leaves::TablePattern;
use crate::source_types::{ColumnType, TypeModifier};

/// The queries that read one table, bound to its columns. Owns all that it needs; `Send` and `Sync`.
#[derive(Debug)]
pub struct BoundTable {
    definitions: Vec<usize>,
    /// The queries of each of `definitions`.
    selections: Vec<Vec<BoundSelection>>,
    objects: IndexSet<Object>,
    reads: Vec<bool>,
    reads_by_name: Vec<bool>,
    /// The columns whose values release 0.4 gave to conditions otherwise.
    misread: Vec<usize>,
    missing: Vec<MissingColumn>,
    hidden: Vec<HiddenColumn>,
    /// Whether a query has no id, since a mask keeps a part of the key from its `*`.
    has_masked_id: bool,
    tenant_column: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MissingColumn {
    pub name: String,
    pub place: Place,
    pub remedy: Remedy,
}

/// What a query does without a column that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// The column filters, groups, identifies or masks. It reads as NULL, so the query's rows must not be served.
    None,
    /// The query only passes the column through, and leaves out the values that are made from it.
    LeaveOut,
    /// The query reads it at this index, where it has another name.
    Follow(usize),
}

/// A column that had another name when queries were written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Renamed<'a> {
    pub from: &'a str,
    /// An index into the table's columns.
    pub column: usize,
    /// Whether it stands in for its former name.
    pub is_followed: bool,
}

/// A column that `*` leaves out, by the [`StarLimit`](crate::StarLimit) of a mask.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HiddenColumn {
    pub mask: String,
    pub column: usize,
    pub place: Place,
}

/// A table under one of its names: its own, or that of a table which it is a partition or child of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct View<'a> {
    pub schema: &'a str,
    pub table: &'a str,
    /// One that has the empty name is out of the queries' sight.
    pub columns: Vec<(&'a str, Star)>,
    /// One for each column. If there are none, every operator means what it does in SQLite.
    pub types: Vec<(&'a ColumnType, TypeModifier)>,
    /// The indexes of the columns that identify a row. There are none if rows can be identical.
    pub key: Vec<usize>,
    /// The same in the order of the key's index, which settles ties. It may be empty if it is no other.
    pub sorted_key: Vec<usize>,
    /// If there are any, `*` makes the rows' ids of these columns, in this order, and leaves out a column `id`.
    pub id_columns: Vec<usize>,
    /// If set, `*` gives no other field of a document.
    pub starred_fields: Option<&'a BTreeSet<String>>,
    pub named_by: NamedBy,
    /// Whether a request also finds an infinite time by the text that tablets get for it, as under release 0.3.
    pub has_synced_keys: bool,
}

/// Which patterns can name a [`View`]'s schema. Queries write `public` for the source's default schema, whatever that is called.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum NamedBy {
    #[default]
    Any,
    /// It is the default schema, under the name `public`.
    Name,
    /// It is called `public`, and is not the default schema.
    Wildcard,
}

impl NamedBy {
    fn admits(self, pattern: &TablePattern) -> bool {
        self == Self::Any || pattern.schema.ends_with('%') == (self == Self::Wildcard)
    }
}

/// When `*` includes a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Star {
    Always,
    /// Clients take a missing key for NULL, so rows that were written before the column existed are still right.
    UnlessNull,
    /// It holds a [`Document`](bucketsync_model::Document). Queries read that one's fields, and no column.
    Fields,
    Never,
}

/// A row in a bucket. Among one source row's outputs, all fields but `data` and `query` together are unique.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Output<'a> {
    pub definition: usize,
    /// Which of the definition's queries gave it: see [`SyncedQuery`](crate::SyncedQuery).
    pub query: usize,
    /// A canonical JSON array: the end of the bucket's name. More follows it if the row is a [`GroupMember`](crate::GroupMember).
    pub parameters: &'a str,
    /// The client's table for the row. Empty for a lookup.
    pub object_type: &'a str,
    /// The row's `id`. Empty for a lookup.
    pub object_id: &'a str,
    /// Numbers this row's outputs that agree in all the fields above. Nearly always 0.
    pub discriminator: u32,
    /// Valid JSON: an object for data, an array for a lookup.
    pub data: &'a str,
    /// Whether ingest has yet to place it, by its query's [`Hop`](crate::Hop)s, its definition's [`Role`](crate::Role) or its group.
    pub is_joined: bool,
    /// Whether the row may have a key of one column that its query does not send.
    pub hides_key: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot evaluate `{expression}`: {reason}")]
pub struct EvalError {
    pub expression: String,
    pub reason: String,
}

#[derive(Clone, Debug)]
struct BoundSelection {
    /// Where the config names its table.
    line: usize,
    /// Its index in its definition.
    query: usize,
    /// Its place among the config's queries.
    order: usize,
    /// The first expands nothing; each later one is a loop inside the one before.
    levels: Vec<Level>,
    keys: Vec<Bound>,
    shape: BoundShape,
    denies: bool,
    /// Whether its rows are also filed under the [loose spelling](crate::plan::notes) of their keys.
    is_collated: bool,
    /// A row is noted as lacking a field if one of these fails for that reason.
    required: Vec<Bound>,
    /// That of its definition, unless a hop applies it.
    seal: Option<std::sync::Arc<crate::plan::seal::Seal>>,
    is_joined: bool,
    group: Option<grouped::BoundGroup>,
    /// For each level, what it works out once for the loops inside it.
    shared: Vec<Vec<Expr<Part>>>,
}

#[derive(Clone, Debug)]
struct Level {
    filters: Vec<Bound>,
    /// The array that the next level loops over.
    expands: Option<Bound>,
}

#[derive(Clone, Debug)]
enum BoundShape {
    /// An index into [`BoundTable::objects`].
    Object(usize),
    Tuple(Vec<Bound>),
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Object {
    object_type: String,
    id: Option<Bound>,
    members: Vec<Entry>,
    others: Option<OtherFields>,
    /// As [`Output::hides_key`].
    hides_key: bool,
}

/// What `*` gives of a document.
#[derive(Debug, PartialEq, Eq, Hash)]
struct OtherFields {
    document: Bound,
    /// The names that are among the object's members.
    named: Vec<String>,
    /// Whether it leaves out names that start with `_`.
    skips_private: bool,
    /// As [`View::starred_fields`].
    only: Option<BTreeSet<String>>,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Entry {
    /// `"name":`
    key: String,
    value: Bound,
    /// Whether it is left out when it is NULL.
    is_sparse: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Bound {
    expr: Expr<Cell>,
    text: String,
    /// The same, if it is evaluated inside a loop.
    in_loop: Option<Expr<Part>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Cell {
    Column(usize),
    /// A column as conditions and keys see it: see [`BoundTable::evaluate`].
    Tested(usize),
    Element(usize),
}

impl BoundTable {
    /// Whether no query reads the table.
    pub fn is_empty(&self) -> bool {
        self.definitions.is_empty()
    }

    /// The indexes of the definitions that read the table, rising.
    pub fn definitions(&self) -> &[usize] {
        &self.definitions
    }

    /// The types that its outputs can have.
    pub fn object_types(&self) -> impl Iterator<Item = &str> {
        self.objects.iter().map(|object| object.object_type.as_str())
    }

    /// For each column, whether a query reads it. A column that is not read may be given as NULL.
    pub fn reads(&self) -> &[bool] {
        &self.reads
    }

    /// The same, leaving out reads under a former name.
    pub fn reads_by_name(&self) -> &[bool] {
        &self.reads_by_name
    }

    /// Columns that queries name and the table lacks.
    pub fn missing_columns(&self) -> &[MissingColumn] {
        &self.missing
    }

    /// Whether the outputs may be served: every missing column has a remedy.
    pub fn is_sound(&self) -> bool {
        self.missing.iter().all(|column| column.remedy != Remedy::None)
    }

    /// For each kind of row that it sends, the columns that are in it as they are.
    pub fn plain_columns(&self) -> impl Iterator<Item = BTreeSet<usize>> {
        let plain = |entry: &Entry| match entry.value.expr {
            Expr::Leaf(Cell::Column(index)) => Some(index),
            _ => None,
        };
        self.objects.iter().map(move |object| object.members.iter().filter_map(plain).collect())
    }

    /// Whether a query has `*` on documents.
    pub fn stars_fields(&self) -> bool {
        self.objects.iter().any(|it| it.others.is_some())
    }

    /// The column that names a row's tenant, if a definition [by tenant](crate::Definition::is_by_tenant) reads the table.
    pub fn tenant_column(&self) -> Option<usize> {
        self.tenant_column
    }

    /// Whether `*` would have to make an id of a column that it may not give.
    pub fn has_masked_id(&self) -> bool {
        self.has_masked_id
    }

    pub fn hidden_columns(&self) -> &[HiddenColumn] {
        &self.hidden
    }

    /// Gives `sink` each distinct output of the row, in an order that depends only on the row and the plan. The time is
    /// that of [`Scratch::at`].
    ///
    /// An output whose evaluation fails is left out. The others are still given, and the first failure is returned.
    ///
    /// Tablets get some values as NULL that are not, such as NaN. A row with such a value is given twice over: first as it
    /// is synced, and then as conditions and keys are to see it.
    ///
    /// # Panics
    /// If `row` does not have one value or two for each bound column.
    pub fn evaluate(
        &self,
        row: &[Value],
        scratch: &mut Scratch,
        mut sink: impl FnMut(Output<'_>),
    ) -> Result<(), EvalError> {
        let row = &self.row(row, &[], scratch.now);
        let mut run = Run::new(self, row, scratch);
        for (&definition, selections) in self.definitions.iter().zip(&self.selections) {
            run.emit(definition, selections, &mut sink);
        }
        run.outcome()
    }

    /// As [`BoundTable::evaluate`], for all time. Each output comes with a period in which it holds, and may come again with
    /// another. One that needs any of the `unknown` columns fails.
    ///
    /// A row that fails in a query with groups leaves a sign, whose data is [`UNKNOWN_ROW`](crate::UNKNOWN_ROW). If its rank is known, the
    /// sign is a member of its group. Otherwise the sign has just its bucket's parameters, or [`UNKNOWN_KEY`](crate::UNKNOWN_KEY).
    pub fn evaluate_for_all_time(
        &self,
        row: &[Value],
        unknown: &[usize],
        scratch: &mut Scratch,
        mut sink: impl FnMut(Period, Output<'_>),
    ) -> Result<(), EvalError> {
        let row = &self.row(row, unknown, Some(i64::MIN));
        let mut run = Run::new(self, row, scratch);
        for (&definition, selections) in self.definitions.iter().zip(&self.selections) {
            run.emit_for_all_time(definition, selections, &mut sink);
        }
        run.outcome()
    }

    /// As [`Definition::denies`](crate::Definition::denies).
    pub fn denies(&self, definition: usize) -> bool {
        self.definitions.binary_search(&definition).is_ok_and(|nth| self.selections[nth][0].denies)
    }

    /// As [`Definition::is_grouped`](crate::Definition::is_grouped).
    pub fn is_grouped(&self, definition: usize) -> bool {
        self.definitions.binary_search(&definition).is_ok_and(|nth| self.selections[nth][0].group.is_some())
    }

    /// For each query that gives nothing for this row: its definition, its line in the config, and why.
    pub fn rejections(&self, row: &[Value], now: i64) -> Vec<(usize, usize, String)> {
        let (row, mut rejections) = (&self.row(row, &[], Some(now)), Vec::new());
        for (&definition, selections) in self.definitions.iter().zip(&self.selections) {
            for selection in selections {
                let (scratch, mut has_output) = (&mut Scratch::default(), false);
                let mut run = Run::new(self, row, scratch);
                run.emit(definition, std::slice::from_ref(selection), &mut |_| has_output = true);
                let why = match run.failure {
                    _ if has_output => continue,
                    Some((bound, reason)) => format!("cannot evaluate `{}`: {reason}", bound.text),
                    None => selection.why_empty(row),
                };
                rejections.push((definition, selection.line, why));
            }
        }
        rejections
    }

    fn row<'r>(&self, values: &'r [Value], unknown: &'r [usize], now: Option<i64>) -> Row<'r> {
        let width = self.reads.len();
        assert!([width, 2 * width].contains(&values.len()), "a row must have the columns that were bound");
        Row { values, tested: &values[values.len() - width..], unknown, clock: now.map(Clock::at) }
    }
}

type Failed<'t> = (&'t Bound, Failure);

struct Row<'r> {
    values: &'r [Value<'r>],
    tested: &'r [Value<'r>],
    unknown: &'r [usize],
    clock: Option<Clock>,
}

impl<'r> Row<'r> {
    #[inline]
    fn read(&self, cell: Cell) -> Outcome<'r> {
        match cell {
            Cell::Column(index) | Cell::Tested(index) if self.unknown.contains(&index) => {
                Err("a value is not known")
            }
            Cell::Column(index) => Ok(read(&self.values[index])),
            Cell::Tested(index) => Ok(read(&self.tested[index])),
            Cell::Element(_) => unreachable!("an element is read inside its loop"),
        }
    }
}

impl Bound {
    /// It must read no array's element.
    #[inline]
    fn eval<'t: 'v, 'v>(&'t self, row: &Row<'v>) -> Result<Value<'v>, Failed<'t>> {
        self.expr.eval_at(row.clock.as_ref(), &|cell| row.read(*cell)).map_err(|reason| (self, reason))
    }
}

impl BoundSelection {
    /// Says why the query gave nothing for this row, although nothing failed.
    fn why_empty(&self, row: &Row) -> String {
        let (outer, inner) = self.levels.split_first().expect("there is always an outer level");
        let fails = |filter: &&Bound| !filter.eval(row).is_ok_and(|value| is_true(&value));
        if let Some(filter) = outer.filters.iter().find(fails) {
            return format!("`{}` is not true", filter.text);
        }
        let of_row = |key: &&Bound| !key.expr.any_leaf(|cell| matches!(cell, Cell::Element(_)));
        let is_null = |key: &&Bound| matches!(key.eval(row), Ok(Value::Null));
        match (self.keys.iter().filter(of_row).find(is_null), &outer.expands) {
            (Some(key), _) => format!("`{}` is NULL", key.text),
            (None, Some(array)) => {
                let filters = inner.iter().flat_map(|level| &level.filters);
                let conditions: String = filters.map(|it| format!(" for which `{}`", it.text)).collect();
                format!("`{}` has no element{conditions}", array.text)
            }
            (None, None) => "one of its bucket's parameters matches nothing".into(),
        }
    }
}
