//! Compares what a user gets with what a test expects. An expectation that could never fail is an error.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use bucketsync_ingest::{Fixture, FixtureRow};
use bucketsync_rules::{Asker, JsonObject, Plan};
use itertools::Itertools;
use serde_json::Value;
use serde_saphyr::Spanned;

use super::file::{Case, TestFile, at, text_of};
use super::tables::schema_and_name;

/// The file's rows of one table, and the rows that queries make for a client's table of that name.
struct Known {
    ids: BTreeSet<String>,
    columns: BTreeSet<String>,
}

/// A wrong name would let a test that forbids something pass.
pub fn check_table_names(plan: &Plan, parts: &[Plan], file: &TestFile) -> Result<()> {
    let cases = || file.tests.iter().map(|it| &it.value);
    let forbidden = BTreeMap::from_iter(cases().flat_map(|case| {
        let columns = case.never_sees_columns.iter().map(|(table, it)| (table.as_str(), at(it)));
        columns.chain(case.never_sees.iter().map(|(table, it)| (table.as_str(), at(it))))
    }));
    let queries = plan.definitions().iter().flat_map(|it| it.synced_queries()).collect_vec();
    for (&table, line) in &forbidden {
        let alias =
            queries.iter().find_map(|it| it.alias.filter(|_| it.table.matches(&it.table.schema, table)));
        if let Some(alias) = alias
            && queries.iter().all(|it| it.alias.unwrap_or(&it.table.table) != table)
        {
            bail!("{line}: `{table}` is synced as `{alias}`, so this cannot fail; use that name");
        }
    }
    let forbids_all = cases().any(|it| it.sees_only.is_some());
    for (table, rows) in file.rows.iter().chain(cases().flat_map(|it| &it.rows)) {
        let (source, rest) = file.source_of(table)?;
        let (schema, name) = schema_and_name(rest);
        let is_read =
            parts[source].definitions().iter().flat_map(|it| &it.tables).any(|it| it.matches(schema, name));
        if let Some(row) = rows.first().filter(|_| !is_read && !forbidden.contains_key(name)) {
            ensure!(
                forbids_all && row.value.contains_key("id"),
                "{}: no query reads `{table}`; correct the name, or list it under `never_sees`",
                at(row)
            );
        }
    }
    Ok(())
}

pub fn differences(
    plan: &Plan,
    file: &TestFile,
    test: &Spanned<Case>,
    fixture: &Fixture,
) -> Result<Vec<String>> {
    let case @ Case { sees, sees_only, never_sees, never_sees_columns, .. } = &test.value;
    let sent = match fixture.rows_of(&asker(plan, case)?) {
        Ok(sent) => sent,
        Err(why) => return Ok(vec![why]),
    };
    let shown: BTreeMap<_, _> = sent.iter().map(|row| ((row.table.as_str(), row.id.clone()), *row)).collect();
    let (mut found, mut unlisted, mut checks) = (Vec::new(), shown.clone(), usize::from(sees_only.is_some()));

    for (table, listed) in sees.iter().chain(sees_only.iter().flatten()) {
        for (id, columns) in entries(listed, || Known::of(table, file, case, fixture).ids)? {
            checks += 1;
            let key = (table.as_str(), id);
            unlisted.remove(&key);
            match shown.get(&key) {
                Some(row) => found.extend(wrong_columns(row, &columns)),
                None => found.push(format!("- {table} {} is missing", key.1)),
            }
        }
    }
    if sees_only.is_some() {
        found.extend(unlisted.values().map(|row| leak(row, "is")));
    }
    for (table, listed) in never_sees {
        let known = Known::of(table, file, case, fixture);
        let forbidden = entries(listed, || known.ids.clone())?;
        ensure!(
            !forbidden.is_empty(),
            "{}: this names no row of `{table}`, so it cannot fail; add one",
            at(listed)
        );
        for (id, columns) in forbidden {
            checks += 1;
            ensure!(
                columns.is_empty(),
                "{}: list only ids here, and columns under `never_sees_columns`",
                at(listed)
            );
            ensure!(
                known.ids.contains(&id),
                "{}: `{table}` has no row {id}, so this cannot fail; add the row",
                at(listed)
            );
            found.extend(shown.get(&(table.as_str(), id)).map(|row| leak(row, "is")));
        }
    }
    for (table, columns) in never_sees_columns {
        let known = Known::of(table, file, case, fixture);
        for column in &columns.value {
            checks += 1;
            ensure!(
                known.columns.contains(column),
                "{}: no row of `{table}` has `{column}`, so this cannot fail; add it",
                at(columns)
            );
            // A copy that the app does not show is on the device all the same.
            let copies =
                sent.iter().filter(|row| row.table == *table && columns_of(row).contains_key(column));
            found.extend(copies.map(|row| leak(row, &format!("has its `{column}`"))));
        }
    }
    ensure!(
        checks > 0,
        "{}: this test expects nothing; give it `sees`, `sees_only` or `never_sees`",
        at(test)
    );
    Ok(found.into_iter().unique().collect())
}

fn asker(plan: &Plan, case: &Case) -> Result<Asker> {
    let mut claims = case.claims.clone();
    claims.insert("sub".into(), case.user.as_str().into());
    let subscriptions = case.subscriptions.iter().map(|it| {
        let (stream, known) = (&it.value.stream, plan.stream_names().collect_vec());
        ensure!(
            known.contains(&&**stream),
            "{}: there is no stream `{stream}`; use one of {}",
            at(it),
            known.join(", ")
        );
        Ok((stream.clone(), it.value.parameters.clone(), None))
    });
    Ok(Asker {
        claims,
        parameters: case.parameters.clone(),
        defaults: true,
        subscriptions: subscriptions.try_collect()?,
    })
}

/// Each listed row's id, and its other columns.
fn entries(
    listed: &Spanned<Value>,
    all_ids: impl FnOnce() -> BTreeSet<String>,
) -> Result<Vec<(String, JsonObject)>> {
    let entry = |value: &Value| match value.as_object().cloned() {
        Some(mut row) => {
            let id = row
                .remove("id")
                .with_context(|| format!("{}: give each of these rows its `id`", at(listed)))?;
            Ok((text_of(&id), row))
        }
        None => Ok((text_of(value), JsonObject::new())),
    };
    match &listed.value {
        Value::Array(values) => values.iter().map(entry).collect(),
        Value::String(word) if word == "all" => {
            let ids = all_ids();
            ensure!(
                !ids.is_empty(),
                "{}: that table has no row with an id, so this cannot fail; add one",
                at(listed)
            );
            Ok(ids.into_iter().map(|id| (id, JsonObject::new())).collect())
        }
        _ => bail!("{}: expected a list of ids or rows, such as [1, 2], or `all`", at(listed)),
    }
}

impl Known {
    fn of(table: &str, file: &TestFile, case: &Case, fixture: &Fixture) -> Self {
        let given = file.rows.iter().chain(&case.rows).filter(|(name, _)| file.bare_name(name) == table);
        let given = given.flat_map(|(_, rows)| rows).map(|row| &row.value);
        let made = || fixture.all_rows().filter(|row| row.table == table);
        Self {
            ids: given
                .clone()
                .filter_map(|row| row.get("id"))
                .map(text_of)
                .chain(made().map(|row| row.id.clone()))
                .collect(),
            columns: given
                .flat_map(|row| row.keys().cloned())
                .chain(made().flat_map(columns_of).map(|it| it.0))
                .collect(),
        }
    }
}

fn columns_of(row: &FixtureRow) -> JsonObject {
    serde_json::from_str(&row.data).expect("a synced row is a JSON object")
}

fn leak(FixtureRow { table, id, data, line, .. }: &FixtureRow, what: &str) -> String {
    format!("+ {table} {id} {what} sent by line {line} of the sync config: {data}")
}

fn wrong_columns(row: &FixtureRow, expected: &JsonObject) -> Vec<String> {
    let (FixtureRow { table, id, .. }, actual) = (row, columns_of(row));
    let wrong = expected.iter().filter_map(|(column, expected)| match actual.get(column) {
        Some(actual) if is_same(actual, expected) => None,
        Some(actual) => Some(format!("~ {table} {id} has {column}: {actual}, and not {expected}")),
        None => Some(format!("~ {table} {id} has no `{column}`")),
    });
    wrong.collect()
}

/// A tablet gets a boolean as a number, and JSON as text.
fn is_same(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (_, Value::Bool(is_true)) => *actual == i64::from(*is_true),
        (Value::Number(a), Value::Number(b)) if a.is_f64() || b.is_f64() => a.as_f64() == b.as_f64(),
        (Value::String(json), Value::Array(_) | Value::Object(_)) => {
            serde_json::from_str::<Value>(json).is_ok_and(|it| it == *expected)
        }
        _ => actual == expected,
    }
}
