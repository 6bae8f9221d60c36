//! The row side: which buckets a source row belongs in, and its JSON there.
//!
//! Names are resolved and escaped once, when a table is bound. After that a row that is only filtered, keyed
//! and copied allocates nothing, and its JSON is written once however many buckets share it.

mod bind;
mod inspect;

use std::ops::Range;

use bucketsync_model::Value;
use indexmap::IndexSet;

use crate::Place;
use crate::encode::{push_column, push_keys, push_value};
use crate::expr::{Expr, Failure, as_text, is_true, json, read};

/// How many combinations of array elements one query may try on one row.
const MAX_COMBINATIONS: usize = 100_000;

/// The queries that read one table, bound to its columns. Owns all that it needs; `Send` and `Sync`.
#[derive(Debug)]
pub struct BoundTable {
    definitions: Vec<usize>,
    /// The queries of each of `definitions`.
    selections: Vec<Vec<BoundSelection>>,
    objects: IndexSet<Object>,
    reads: Vec<bool>,
    missing: Vec<MissingColumn>,
    hidden: Vec<HiddenColumn>,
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
    /// The query only passes the column through, and reads it at this index, where it has another name.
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

/// A renamed column that `*` leaves out, because the query sends something else under its former name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HiddenColumn {
    pub former_name: String,
    pub column: usize,
    pub place: Place,
}

/// When `*` includes a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Star {
    Always,
    /// Clients take a missing key for NULL, so rows that were written before the column existed are still right.
    UnlessNull,
    Never,
}

/// A row in a bucket. Among one source row's outputs, all fields but `data` together are unique.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Output<'a> {
    pub definition: usize,
    /// A canonical JSON array: the end of the bucket's name.
    pub parameters: &'a str,
    /// The client's table for the row. Empty for a lookup.
    pub object_type: &'a str,
    /// The row's `id`. Empty for a lookup.
    pub object_id: &'a str,
    /// Numbers this row's outputs that agree in all the fields above. Nearly always 0.
    pub discriminator: u32,
    /// Valid JSON: an object for data, an array for a lookup.
    pub data: &'a str,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot evaluate `{expression}`: {reason}")]
pub struct EvalError {
    pub expression: String,
    pub reason: String,
}

/// Buffers that one thread reuses from row to row, with any [`BoundTable`].
#[derive(Debug, Default)]
pub struct Scratch {
    /// Every range below points into this.
    text: String,
    /// The JSON of each of [`BoundTable::objects`], once this row has needed it.
    objects: Vec<Option<Payload>>,
    /// The parameters and payload of the current definition's outputs.
    outputs: Vec<(Range<usize>, Payload)>,
}

#[derive(Clone, Debug, Default)]
struct Payload {
    object: Option<usize>,
    id: Range<usize>,
    data: Range<usize>,
}

#[derive(Debug)]
struct BoundSelection {
    /// Where the config names its table.
    line: usize,
    /// The first expands nothing; each later one is a loop inside the one before.
    levels: Vec<Level>,
    keys: Vec<Bound>,
    shape: BoundShape,
}

#[derive(Debug)]
struct Level {
    filters: Vec<Bound>,
    /// The array that the next level loops over.
    expands: Option<Bound>,
}

#[derive(Debug)]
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Cell {
    Column(usize),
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

    /// Columns that queries name and the table lacks.
    pub fn missing_columns(&self) -> &[MissingColumn] {
        &self.missing
    }

    /// Whether the outputs may be served: every missing column has a remedy.
    pub fn is_sound(&self) -> bool {
        self.missing.iter().all(|column| column.remedy != Remedy::None)
    }

    pub fn hidden_columns(&self) -> &[HiddenColumn] {
        &self.hidden
    }

    /// Gives `sink` each distinct output of the row, in an order that depends only on the row and the plan.
    ///
    /// An output whose evaluation fails is left out. The others are still given, and the first failure is returned.
    ///
    /// # Panics
    /// If `row` does not have one value for each bound column.
    pub fn evaluate(
        &self,
        row: &[Value],
        scratch: &mut Scratch,
        sink: impl FnMut(Output<'_>),
    ) -> Result<(), EvalError> {
        self.evaluate_without(row, &[], scratch, sink)
    }

    /// As [`BoundTable::evaluate`], but an output that needs one of the `unknown` columns fails.
    pub fn evaluate_without(
        &self,
        row: &[Value],
        unknown: &[usize],
        scratch: &mut Scratch,
        mut sink: impl FnMut(Output<'_>),
    ) -> Result<(), EvalError> {
        assert_eq!(row.len(), self.reads.len(), "a row must have the columns that were bound");
        scratch.text.clear();
        scratch.objects.clear();
        scratch.objects.resize(self.objects.len(), None);
        let row = &Row { values: row, unknown };
        let mut run = Run { table: self, row, scratch, combinations: 0, failure: None };
        for (&definition, selections) in self.definitions.iter().zip(&self.selections) {
            run.scratch.outputs.clear();
            for selection in selections {
                run.select(selection);
            }
            self.emit(definition, run.scratch, &mut sink);
        }
        run.failure.map_or(Ok(()), |(bound, reason)| {
            Err(EvalError { expression: bound.text.clone(), reason: reason.to_owned() })
        })
    }

    /// For each query that gives nothing for this row: its definition, its line in the config, and why.
    pub fn rejections(&self, row: &[Value]) -> Vec<(usize, usize, String)> {
        let (row, mut rejections) = (&Row { values: row, unknown: &[] }, Vec::new());
        for (&definition, selections) in self.definitions.iter().zip(&self.selections) {
            for selection in selections {
                let scratch = &mut Scratch { objects: vec![None; self.objects.len()], ..Scratch::default() };
                let mut run = Run { table: self, row, scratch, combinations: 0, failure: None };
                run.select(selection);
                let why = match run.failure {
                    _ if !run.scratch.outputs.is_empty() => continue,
                    Some((bound, reason)) => format!("cannot evaluate `{}`: {reason}", bound.text),
                    None => selection.why_empty(row),
                };
                rejections.push((definition, selection.line, why));
            }
        }
        rejections
    }

    fn emit(&self, definition: usize, scratch: &mut Scratch, sink: &mut impl FnMut(Output<'_>)) {
        let Scratch { text, outputs, .. } = scratch;
        let fields = |(parameters, payload): &(Range<usize>, Payload)| {
            let object_type = payload.object.map_or("", |object| &self.objects[object].object_type);
            ([&text[parameters.clone()], object_type, &text[payload.id.clone()]], &text[payload.data.clone()])
        };
        outputs.sort_unstable_by_key(fields);
        outputs.dedup_by(|a, b| fields(a) == fields(b));
        let (mut previous, mut discriminator) = (None, 0);
        for (key @ [parameters, object_type, object_id], data) in outputs.iter().map(fields) {
            discriminator = if previous.replace(key) == Some(key) { discriminator + 1 } else { 0 };
            sink(Output { definition, parameters, object_type, object_id, discriminator, data });
        }
    }
}

type Failed<'t> = (&'t Bound, Failure);

struct Row<'r> {
    values: &'r [Value<'r>],
    unknown: &'r [usize],
}

impl Bound {
    #[inline]
    fn eval<'t: 'v, 'v>(&'t self, row: &Row<'v>, elements: &'v [Value]) -> Result<Value<'v>, Failed<'t>> {
        let read = |cell: &Cell| match *cell {
            Cell::Column(index) if row.unknown.contains(&index) => Err("a value is not known"),
            Cell::Column(index) => Ok(read(&row.values[index])),
            Cell::Element(index) => Ok(elements[index].borrowed()),
        };
        self.expr.eval(&read).map_err(|reason| (self, reason))
    }
}

impl BoundSelection {
    /// Says why the query gave nothing for this row, although nothing failed.
    fn why_empty(&self, row: &Row) -> String {
        let (outer, inner) = self.levels.split_first().expect("there is always an outer level");
        let fails = |filter: &&Bound| !filter.eval(row, &[]).is_ok_and(|value| is_true(&value));
        if let Some(filter) = outer.filters.iter().find(fails) {
            return format!("`{}` is not true", filter.text);
        }
        let of_row = |key: &&Bound| !key.expr.any_leaf(|cell| matches!(cell, Cell::Element(_)));
        let is_null = |key: &&Bound| matches!(key.eval(row, &[]), Ok(Value::Null));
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

/// The evaluation of one row.
struct Run<'t, 'r> {
    table: &'t BoundTable,
    row: &'r Row<'r>,
    scratch: &'r mut Scratch,
    combinations: usize,
    failure: Option<Failed<'t>>,
}

impl<'t> Run<'t, '_> {
    fn select(&mut self, selection: &'t BoundSelection) {
        let before = self.scratch.outputs.len();
        self.combinations = 0;
        self.attempt(selection, &[]);
        if self.combinations > MAX_COMBINATIONS {
            self.scratch.outputs.truncate(before);
        }
    }

    fn attempt(&mut self, selection: &'t BoundSelection, elements: &[Value]) {
        if let Err(failed) = self.descend(selection, elements) {
            self.failure.get_or_insert(failed);
        }
    }

    /// Runs the level that is inside the loops which chose `elements`.
    fn descend(&mut self, selection: &'t BoundSelection, elements: &[Value]) -> Result<(), Failed<'t>> {
        let (row, level) = (self.row, &selection.levels[elements.len()]);
        for filter in &level.filters {
            if !is_true(&filter.eval(row, elements)?) {
                return Ok(());
            }
        }
        let Some(expands) = &level.expands else { return self.output(selection, elements) };
        let array = expands.eval(row, elements)?;
        let mut inner: Vec<_> = elements.iter().map(Value::borrowed).collect();
        for element in json::elements(&array).map_err(|reason| (expands, reason))? {
            self.combinations += 1;
            if self.combinations > MAX_COMBINATIONS {
                return Err((expands, "the row has over 100,000 combinations of array elements"));
            }
            inner.push(element);
            self.attempt(selection, &inner);
            inner.pop();
        }
        Ok(())
    }

    fn output(&mut self, selection: &'t BoundSelection, elements: &[Value]) -> Result<(), Failed<'t>> {
        let (row, Scratch { text, objects, outputs }) = (self.row, &mut *self.scratch);
        let start = text.len();
        if !push_keys(text, selection.keys.iter().map(|key| key.eval(row, elements)))? {
            return Ok(());
        }
        let parameters = start..text.len();
        let payload = match &selection.shape {
            BoundShape::Object(index) => match &mut objects[*index] {
                Some(written) => written.clone(),
                empty => empty.insert(self.table.objects[*index].write(*index, row, text)?).clone(),
            },
            BoundShape::Tuple(values) => {
                text.push('[');
                for (nth, value) in values.iter().enumerate() {
                    text.push_str(if nth > 0 { "," } else { "" });
                    push_value(text, &value.eval(row, elements)?);
                }
                text.push(']');
                Payload { data: parameters.end..text.len(), ..Payload::default() }
            }
        };
        outputs.push((parameters, payload));
        Ok(())
    }
}

impl Object {
    /// Blobs have no JSON form that tablets know, so they are left out.
    fn write(&self, index: usize, row: &Row, text: &mut String) -> Result<Payload, Failed<'_>> {
        let id_start = text.len();
        match self.id.as_ref().map(|id| id.eval(row, &[])).transpose()? {
            None | Some(Value::Blob(_)) => {}
            Some(integer @ Value::Integer(_)) => push_value(text, &integer),
            Some(id) => text.push_str(&as_text(id).unwrap_or_default()),
        }
        let data_start = text.len();
        text.push('{');
        for Entry { key, value, is_sparse } in &self.members {
            let value = value.eval(row, &[])?;
            if !matches!((&value, is_sparse), (Value::Blob(_), _) | (Value::Null, true)) {
                if text.len() > data_start + 1 {
                    text.push(',');
                }
                text.push_str(key);
                push_column(text, &value);
            }
        }
        text.push('}');
        Ok(Payload { object: Some(index), id: id_start..data_start, data: data_start..text.len() })
    }
}
