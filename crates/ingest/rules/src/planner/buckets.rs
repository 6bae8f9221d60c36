//! What only bucket definitions have: named parameters, which tie their two kinds of query together.

use std::collections::BTreeMap;

use bucketsync_model::Value;

use super::cut::{Key, Part};
use super::output::Output;
use crate::diagnostic::report::{Checked, Problem, Report, suggest};
use crate::expr::{Expr, Function};
use crate::parse::branch::Branch;
use crate::parse::config::LOWEST_PRIORITY;
use crate::parse::query::{Item, ItemKind, Query, Scalar, Term, Test, equal};
use crate::plan::selection::Selection;

/// The columns of a parameter query by name, and its `_priority`.
pub fn bucket_parameters(query: &Query) -> Checked<(BTreeMap<String, Scalar>, Option<u32>)> {
    let (mut values, mut priority) = (BTreeMap::new(), None);
    for Item { kind, span } in &query.items {
        let problem = |message: &str, fix: &str| Problem::new(span.clone(), message, fix);
        let ItemKind::Value { name, is_named: true, value } = kind else {
            return Err(problem("each column of a parameter query needs a name", "write `value AS name`"));
        };
        if name == "_priority" {
            let found = (0..=LOWEST_PRIORITY)
                .find(|each| value.as_literal() == Some(&Value::Integer((*each).into())));
            priority =
                Some(found.ok_or_else(|| problem("`_priority` must be a constant", "use 0, 1, 2 or 3"))?);
        } else if values.insert(name.clone(), value.clone()).is_some() {
            return Err(problem("two parameters have this name", "rename one with AS"));
        }
    }
    Ok((values, priority))
}

/// The constant and the parameter of `bucket.name = 'x'`. A bare `bucket.name` stands for `bucket.name = true`.
fn parameter_and_constant(test: Scalar) -> Option<(Scalar, Scalar)> {
    match test {
        Expr::Leaf(Term::Parameter(_)) => Some((Expr::integer(1), test)),
        Expr::Call(Function::Equal, sides) => match <[Scalar; 2]>::try_from(sides).ok()? {
            [constant @ Expr::Literal(_), other] | [other, constant @ Expr::Literal(_)] => {
                Some((constant, other))
            }
            _ => None,
        },
        _ => None,
    }
}

/// One branch of a data query, keyed by the parameters in the order of `names`.
pub fn data_selection(
    query: &Query,
    mut branch: Branch,
    names: &[String],
    report: &mut Report,
) -> Checked<Selection> {
    let output = Output::of(query, report)?;
    let mut part = Part::take_output(output.table, &mut branch, &query.sources)?;
    if !(branch.sources.is_empty() && branch.denials.is_empty()) {
        let span = branch.sources.first().map_or(query.span.clone(), |other| query.sources.span(*other));
        let fix = "read the other table in the parameter query, or use a stream";
        return Err(Problem::new(span, "a data query reads only one table", fix));
    }
    let misused = |span| {
        let fix =
            "write `column = bucket.name` or `bucket.name IN column`, and do the rest in the parameter query";
        Problem::new(span, "a bucket parameter can only be compared, as it is, with the row", fix)
    };
    for Test { value, span } in branch.tests {
        let (row, value) = parameter_and_constant(value).ok_or_else(|| misused(span.clone()))?;
        part.keys.push(Key { row, other: Test { value, span } });
    }

    let mut keys: Vec<Option<Key>> = names.iter().map(|_| None).collect();
    for key in std::mem::take(&mut part.keys) {
        let Expr::Leaf(Term::Parameter(name)) = &key.other.value else { return Err(misused(key.other.span)) };
        let Ok(position) = names.binary_search(name) else {
            let fix = match names {
                [] => format!("select `{name}` in a query under `parameters`"),
                _ => suggest(name, names.iter().map(String::as_str)),
            };
            return Err(Problem::new(key.other.span, format!("there is no bucket parameter `{name}`"), fix));
        };
        match &keys[position] {
            Some(first) => part.filters.push(equal(first.row.clone(), key.row)),
            None => keys[position] = Some(key),
        }
    }
    for (key, name) in keys.into_iter().zip(names) {
        part.keys.push(key.ok_or_else(|| {
            let message = format!("this query, or one side of an OR in it, does not use `bucket.{name}`");
            Problem::new(query.span.clone(), message, format!("add `AND column = bucket.{name}`"))
        })?);
    }
    Ok(output.selection(&part, query))
}
