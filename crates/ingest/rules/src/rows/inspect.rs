//! What operators' questions need to know of a table's queries. None of it is on a row's way to its buckets.

use bucketsync_model::Value;

use super::grouped::BoundGroup;
use super::{Bound, BoundShape, BoundTable, Cell, View};
use crate::expr::encode::read_tuple;
use crate::expr::{Expr, Function as F, as_real, as_text, is_true};
use crate::source_types::{ColumnType, TypeModifier};

impl BoundTable {
    /// The same queries without their conditions on the row, so that they show where a row would have been filed.
    pub fn without_conditions(mut self) -> Self {
        self.selections.iter_mut().flatten().for_each(|selection| selection.levels[0].filters.clear());
        self
    }

    /// Whether a condition or a key reads this column.
    pub fn tests(&self, column: usize) -> bool {
        self.conditions()
            .chain(self.matched())
            .any(|it| it.expr.any_leaf(|cell| *cell == Cell::Tested(column)))
    }

    /// Whether it can matter which of the values beyond the ordinary ones these columns have: one is matched with other
    /// rows, or a condition has two of them, the first or last year, or a part of their text.
    pub fn tells_apart(&self, columns: &[usize]) -> bool {
        let count = |it: &Bound| {
            columns.iter().filter(|nth| it.expr.any_leaf(|cell| *cell == Cell::Tested(**nth))).count()
        };
        let has_extreme = |it: &Bound| {
            ["'0000", "'9999", "e999", "NaN", "nfinity", "25340", "substring(", "like(", " || ", " IN "]
                .iter()
                .any(|text| it.text.contains(text))
        };
        self.matched().any(|it| count(it) > 0)
            || self.conditions().any(|it| count(it) + usize::from(has_extreme(it)) > 1)
    }

    /// Whether its outputs may differ from those of release 0.4, whose operators were all SQLite's.
    pub fn depends_on_types(&self) -> bool {
        self.expressions().any(|expr| {
            is_typed(expr)
                || expr.any_leaf(|cell| matches!(cell, Cell::Tested(it) if self.misread.contains(it)))
        }) || self
            .selections
            .iter()
            .flatten()
            .any(|it| it.is_collated || it.levels[0].filters.iter().any(|it| it.expr == Expr::NULL))
    }

    /// The same for its keys and its lookups' results alone. The columns that `may_differ` rules out have their old values.
    pub fn has_typed_keys(&self, may_differ: impl Fn(usize) -> bool) -> bool {
        let is_misread =
            |cell: &Cell| matches!(cell, Cell::Tested(it) if self.misread.contains(it) && may_differ(*it));
        self.matched().any(|it| is_typed(&it.expr) || it.expr.any_leaf(is_misread))
    }

    /// Whether one of its keys or its lookups' results reads a column that `is_wanted`.
    pub fn matches_by(&self, is_wanted: impl Fn(usize) -> bool) -> bool {
        let reads = |cell: &Cell| matches!(cell, Cell::Column(it) | Cell::Tested(it) if is_wanted(*it));
        self.matched().any(|it| it.expr.any_leaf(reads))
    }

    /// Whether its outputs may differ from those of release 0.4.1, which had no table of types. With `only_keys`, whether its keys
    /// or its lookups' results may.
    pub fn depends_on_the_table_of_types(&self, only_keys: bool) -> bool {
        match only_keys {
            true => self.matched().any(|it| it.expr.any_part(&is_new_in_the_table)),
            false => self.expressions().any(|it| it.any_part(&is_new_in_the_table)),
        }
    }

    /// Whether release 0.5.0 may have given a row another id or subkey, or left a row out of its group. `is_sure` says of a column that it
    /// is never NULL, and is no time.
    pub fn may_name_rows_otherwise(&self, is_sure: impl Fn(usize) -> bool, has_numbers_as_key: bool) -> bool {
        let has_sure_id = |id: &Bound| match &id.expr {
            Expr::Leaf(Cell::Column(column) | Cell::Tested(column)) => is_sure(*column),
            Expr::Call(F::WholeField, field) => field[1] == Expr::text("_id"),
            id => id.calls(F::IdOfKey),
        };
        self.groups().next().is_some()
            || self
                .objects
                .iter()
                .any(|it| it.hides_key && has_numbers_as_key || !it.id.iter().all(has_sure_id))
    }

    /// Whether it does more than pass columns through. Many functions and casts had other meanings in release 0.5.0, and no list of those
    /// has stayed complete.
    pub fn computes(&self) -> bool {
        self.expressions()
            .any(|it| it.any_part(&|it| matches!(it, Expr::Call(function, _) if *function != F::IdOfKey)))
    }

    /// Whether release 0.5.0 may have had other names for its groups of totals.
    pub fn may_group_otherwise(&self) -> bool {
        self.groups().any(BoundGroup::merges_lookalikes)
    }

    /// For the same queries and columns under other types.
    pub fn computes_as(&self, other: &Self) -> bool {
        self.expressions().eq(other.expressions()) && self.groups().eq(other.groups())
    }

    fn groups(&self) -> impl Iterator<Item = &BoundGroup> {
        self.selections.iter().flatten().flat_map(|it| &it.group)
    }

    fn expressions(&self) -> impl Iterator<Item = &Expr<Cell>> {
        let ids = self.objects.iter().flat_map(|object| &object.id);
        self.conditions().chain(self.matched()).chain(ids).map(|it| &it.expr)
    }

    /// With the selected values, which may have masks.
    fn conditions(&self) -> impl Iterator<Item = &Bound> {
        let levels = self.selections.iter().flatten().flat_map(|selection| &selection.levels);
        let selected = self.objects.iter().flat_map(|object| &object.members).map(|entry| &entry.value);
        let grouped = self.groups().flat_map(BoundGroup::values);
        levels.flat_map(|level| &level.filters).chain(selected).chain(grouped)
    }

    /// Keys, arrays, and the results of lookups.
    fn matched(&self) -> impl Iterator<Item = &Bound> {
        self.selections.iter().flatten().flat_map(|selection| {
            let results = if let BoundShape::Tuple(values) = &selection.shape { &values[..] } else { &[] };
            selection.keys.iter().chain(results).chain(selection.levels.iter().flat_map(|it| &it.expands))
        })
    }

    /// Each condition on the row that is not true of this one.
    pub fn failed_conditions(&self, row: &[Value], now: i64) -> Vec<&str> {
        let row = &self.row(row, &[], Some(now));
        let conditions = self.selections.iter().flatten().flat_map(|selection| &selection.levels[0].filters);
        let failed = conditions.filter(|condition| !condition.eval(row).is_ok_and(|value| is_true(&value)));
        failed.map(|condition| &*condition.text).collect()
    }

    /// For each query, columns and the text that they must have if it is to file a row under `key`. A part of the key
    /// that is computed tells nothing, and is left out.
    pub fn columns_of_key(&self, key: &str) -> Vec<Vec<(usize, String)>> {
        let values = read_tuple(key).unwrap_or_default();
        let selections = self.selections.iter().flatten();
        let columns = selections.map(|selection| {
            // The source matches such a key by the same collation.
            let unspelt = selection.keys.iter().map(|part| match &part.expr {
                Expr::Call(F::Collated, spelt) => &spelt[0],
                other => other,
            });
            let parts = unspelt.zip(&values).filter_map(|(part, value)| match (part, value) {
                (Expr::Leaf(Cell::Tested(column)), Value::Text(_) | Value::Integer(_)) => {
                    Some((*column, as_text(value.borrowed())?.into_owned()))
                }
                _ => None,
            });
            parts.collect()
        });
        columns.collect()
    }
}

fn is_typed(expr: &Expr<Cell>) -> bool {
    let Expr::Call(function, arguments) = expr else { return false };
    function.is_chosen_by_type()
        || arguments.len() == 3
            && (function.is_comparison() || matches!(function, F::InJson | F::Overlaps | F::Nullif))
        || function.extraction().is_some()
        || matches!(function, F::TimeAdd | F::TimeSubtract) && !expr.reads_clock()
        || matches!(
            (function, &arguments[..]),
            (F::Rtrim | F::NonFinite, [_]) | (F::Rtrim, [Expr::Call(F::Case | F::Coalesce, _), _])
        )
        || arguments.iter().any(is_typed)
}

fn is_new_in_the_table(expr: &Expr<Cell>) -> bool {
    let Expr::Call(function, arguments) = expr else { return false };
    let is_converted = |choice: &Expr<Cell>| match choice {
        Expr::Call(conversion, _) => matches!(conversion, F::ExactAdd | F::CastReal | F::Single),
        _ => matches!(choice.as_literal(), Some(Value::Text(time)) if time.contains(':')),
    };
    // The constant of a time or a UUID may have been spelt otherwise in the query.
    let is_converted_side = |side: &Expr<Cell>| match side {
        Expr::Call(conversion, _) => {
            matches!(conversion, F::Rtrim | F::Lower | F::CastTimestamptz | F::ExactAdd)
        }
        _ => {
            matches!(side.as_literal(), Some(Value::Text(text)) if text.contains(':') || uuid::Uuid::try_parse(text).is_ok())
        }
    };
    // Infinity less infinity was NULL, and so was infinity times 0.
    let may_give_nan = |it: &Expr<Cell>| it.as_literal().map(as_real).is_none_or(|it| !it.is_normal());
    let is_beyond_ascii =
        |it: &Expr<Cell>| matches!(it.as_literal(), Some(Value::Text(it)) if !it.is_ascii());
    matches!(function, F::Loosely | F::NumberIfSpelt | F::DateMicros | F::Number | F::ExactRemainder)
        || matches!(function, F::Quotient | F::Sent | F::Significant | F::HexOfNumber)
        || matches!(function, F::Add | F::Subtract | F::Multiply | F::Divide)
            && arguments.iter().all(may_give_nan)
        || (expr.calls(F::AsciiLower) || expr.calls(F::AsciiUpper)) && expr.any_part(&is_beyond_ascii)
        || matches!(function, F::ByBsonTypes | F::BsonTruth)
        // An equality that grants went by bytes.
        || matches!(function, F::Collated | F::CollatedLike | F::SortedByBytes)
        || matches!(function, F::InJson | F::Overlaps) && arguments.len() > 2
        || function.extraction().is_some() && arguments.len() > 2
        || matches!((function, &arguments[..]), (F::Is, [Expr::Call(F::Nullif | F::Case, _), _]))
        || matches!(function, F::Case | F::Coalesce) && arguments.iter().any(is_converted)
        || function.compares() && arguments.iter().any(is_converted_side)
}

impl View<'_> {
    /// Those that have gained stand-ins. Arrays of times had them, but their rows were not filed anew.
    pub(super) fn misread_columns(&self) -> Vec<usize> {
        use ColumnType as C;
        let is_misread = |nth: &usize| match self.types[*nth] {
            (C::Array(element), _) => matches!(**element, C::Date | C::Timestamp | C::LocalTimestamp),
            (C::Float, TypeModifier::Scale(_) | TypeModifier::Year)
            | (C::BigInteger, TypeModifier::DividesExactly) => true,
            (class, modifier) => {
                matches!(class, C::IsoTimestamp | C::Json)
                    || matches!(modifier, TypeModifier::DigitDate { .. })
            }
        };
        (0..self.types.len()).filter(is_misread).collect()
    }
}
