//! What operators' questions need to know of a table's queries. None of it is on a row's way to its buckets.

use bucketsync_model::Value;

use super::{BoundShape, BoundTable, Cell};
use crate::encode::read_tuple;
use crate::expr::{Expr, as_text, is_true};

impl BoundTable {
    /// The same queries without their conditions on the row, so that they show where a row would have been filed.
    pub fn without_conditions(mut self) -> Self {
        self.selections.iter_mut().flatten().for_each(|selection| selection.levels[0].filters.clear());
        self
    }

    /// Whether a condition reads this column.
    pub fn tests(&self, column: usize) -> bool {
        let of_queries = self.selections.iter().flatten().flat_map(|selection| {
            let results = if let BoundShape::Tuple(values) = &selection.shape { &values[..] } else { &[] };
            selection.levels.iter().flat_map(|level| &level.filters).chain(&selection.keys).chain(results)
        });
        let selected = self.objects.iter().flat_map(|object| &object.members).map(|entry| &entry.value);
        of_queries.chain(selected).any(|bound| bound.expr.any_leaf(|cell| *cell == Cell::Tested(column)))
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
            let parts =
                selection.keys.iter().zip(&values).filter_map(|(part, value)| match (&part.expr, value) {
                    (Expr::Leaf(Cell::Column(column)), Value::Text(_) | Value::Integer(_)) => {
                        Some((*column, as_text(value.borrowed())?.into_owned()))
                    }
                    _ => None,
                });
            parts.collect()
        });
        columns.collect()
    }
}
