//! Which of a definition's buckets one table can feed.
//!
//! In `WHERE jobs.schema() = auth.parameter('tenant')`, the table's name alone decides a parameter. The rows of
//! `birch.jobs` can then be only in buckets that have `"birch"` there.

use std::collections::BTreeSet;

use bucketsync_model::{BucketPattern, Value};

use super::{BoundSelection, BoundTable, Row};
use crate::expr::Expr;
use crate::expr::encode::push_key;
use crate::leaves::Field;
use crate::plan::Definition;
use crate::plan::joins::{array, parts};
use crate::plan::selection::Selection;

impl Definition {
    /// Whether a table's name decides a parameter of its buckets. If not, each table can feed them all.
    pub fn is_keyed_by_table_names(&self) -> bool {
        let wildcards = self.selections.iter().filter(|it| it.table.is_wildcard());
        wildcards.flat_map(|it| &it.keys).any(is_fixed_by_name)
    }
}

impl BoundTable {
    /// The buckets that the table can feed, of the `definition` that has this index. They are the same whatever columns it
    /// has or lacks.
    pub fn bucket_patterns(&self, index: usize, definition: &Definition) -> BTreeSet<BucketPattern> {
        let Ok(nth) = self.definitions.binary_search(&index) else { return [BucketPattern::ALL].into() };
        self.selections[nth].iter().map(|it| it.pattern(&definition.selections[it.query])).collect()
    }
}

impl BoundSelection {
    fn pattern(&self, query: &Selection) -> BucketPattern {
        // A denial also files rows under keys that everybody reads, and a join trades the keys for others.
        if self.denies || self.is_joined {
            return BucketPattern::ALL;
        }
        let no_row = Row { values: &[], tested: &[], unknown: &[], clock: None };
        let fixed = self.keys.iter().zip(&query.keys).map(|(bound, key)| {
            let value = is_fixed_by_name(key).then(|| bound.eval(&no_row))?.ok();
            let mut text = String::new();
            push_key(&mut text, &value.filter(|it| *it != Value::Null)?);
            Some(text)
        });
        let mut fixed = Vec::from_iter(fixed);
        if let Some(seal) = &self.seal {
            // A sealed parameter is a hash of them all.
            if fixed.iter().all(Option::is_some) {
                let sealed = seal.apply(&array(fixed.iter().flatten().map(String::as_str)));
                return BucketPattern::fixing(parts(&sealed).into_iter().enumerate());
            }
            (0..).zip(&mut fixed).filter(|(at, _)| seal.hidden.contains(at)).for_each(|(_, it)| *it = None);
        }
        BucketPattern::fixing(fixed.iter().enumerate().filter_map(|(at, it)| Some((at, it.as_deref()?))))
    }
}

fn is_fixed_by_name(key: &Expr<Field>) -> bool {
    let is_name = |field: &Field| matches!(field, Field::Schema | Field::TableName | Field::TableSuffix);
    key.any_leaf(is_name) && !key.any_leaf(|field| !is_name(field)) && !key.reads_clock()
}
