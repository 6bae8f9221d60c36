//! A sync config run on given rows, with no source and no store.

use bucketsync_model::{Document, Value};
use bucketsync_rules::{Asker, DefinitionKind, Groups, Limits, Output, Plan, Scratch, Star, View};
use bucketsync_source_api::{ColumnType, RowDecoder};
use foldhash::HashMap;
use itertools::Itertools;

pub struct FixtureTable {
    pub schema: String,
    pub name: String,
    pub columns: Vec<(String, ColumnType)>,
    pub decoder: Box<dyn RowDecoder>,
    /// Each value as the decoder takes it.
    pub rows: Vec<Vec<Option<String>>>,
    /// If the rows are documents, the columns that each has.
    pub fields: Option<Vec<Vec<usize>>>,
}

/// One copy of a row, as a query gives it.
pub struct FixtureRow {
    pub table: String,
    pub id: String,
    /// A JSON object.
    pub data: String,
    /// Where the config has the query.
    pub line: usize,
    order: usize,
}

pub struct Fixture<'p> {
    plan: &'p Plan,
    now: i64,
    /// For each definition, by parameters.
    buckets: Vec<HashMap<String, Vec<FixtureRow>>>,
}

fn of_documents<'a>(schema: &'a str, table: &'a str) -> View<'a> {
    let (columns, types) =
        (vec![("_document", Star::Fields)], vec![(&ColumnType::Document, Default::default())]);
    View { schema, table, columns, types, ..View::default() }
}

impl<'p> Fixture<'p> {
    /// `plan` must be [unjoined](Plan::unjoined), and `now` is in microseconds since 1970.
    pub fn new(plan: &'p Plan, tables: &[FixtureTable], now: i64) -> Result<Self, String> {
        let mut buckets = plan.definitions().iter().map(|_| HashMap::<_, Vec<_>>::default()).collect_vec();
        let (definitions, mut groups) = (0..buckets.len(), Groups::new(plan));
        let mut file = |output: Output| {
            let mut queries = plan.definitions()[output.definition].synced_queries();
            let query = queries.find(|it| it.query == output.query);
            let (line, order) = query.map(|it| (it.table.place.line, it.order)).unwrap_or_default();
            let (table, id, data) = (output.object_type.into(), output.object_id.into(), output.data.into());
            let bucket = buckets[output.definition].entry(output.parameters.into()).or_default();
            bucket.push(FixtureRow { table, id, data, line, order });
        };
        for FixtureTable { schema, name, columns, decoder, rows, fields } in
            tables.iter().filter(|it| !it.rows.is_empty())
        {
            let view = View {
                schema,
                table: name,
                columns: columns.iter().map(|(name, _)| (name.as_str(), Star::Always)).collect(),
                types: columns.iter().map(|(_, class)| (class, Default::default())).collect(),
                key: columns.iter().positions(|(name, _)| name == "id").collect(),
                ..View::default()
            };
            let bound = plan.bind_views(&[view], &[], &[], definitions.clone());
            if let Some(missing) = bound.missing_columns().first() {
                let (column, line) = (&missing.name, missing.place.line);
                return Err(format!(
                    "line {line} of the sync config reads `{column}`, which no row of `{name}` has; give it, even as null"
                ));
            }
            let bound = if fields.is_some() {
                plan.bind_views(&[of_documents(schema, name)], &[], &[], definitions.clone())
            } else {
                bound
            };
            let mut scratch = Scratch::at(now);
            for (row, number) in rows.iter().zip(1usize..) {
                let mut row =
                    decoder.row(&row.iter().map(Option::as_deref).collect_vec(), plan.value_options());
                if let Some(fields) = fields {
                    let mut document = Vec::new();
                    fields[number - 1]
                        .iter()
                        .for_each(|&it| Document::push(&mut document, &columns[it].0, &row[it]));
                    row = vec![Value::Blob(document.into())];
                }
                let outcome = bound.evaluate(&row, &mut scratch, |output| {
                    if !groups.add(&output) {
                        file(output);
                    }
                });
                outcome.map_err(|error| format!("row {number} of `{name}`: {error}"))?;
            }
        }
        groups.finish(file);
        Ok(Self { plan, now, buckets })
    }

    /// Adds the rows of another source, whose plan is [a part](Plan::of_source) of the same one.
    #[must_use]
    pub fn merge(mut self, other: Self) -> Self {
        for (ours, theirs) in self.buckets.iter_mut().zip(other.buckets) {
            theirs
                .into_iter()
                .for_each(|(parameters, rows)| ours.entry(parameters).or_default().extend(rows));
        }
        self
    }

    /// Every copy that is in some bucket, whether or not anybody reads it.
    pub fn all_rows(&self) -> impl Iterator<Item = &FixtureRow> {
        let data =
            self.plan.definitions().iter().zip(&self.buckets).filter(|it| it.0.kind == DefinitionKind::Data);
        data.flat_map(|(_, buckets)| buckets.values().flatten())
    }

    /// Every copy that a tablet would be sent. Of those with one table and id, it shows the last.
    pub fn rows_of(&self, asker: &Asker) -> Result<Vec<&FixtureRow>, String> {
        let querier = asker.querier(self.plan, self.now);
        for stream in querier.streams(self.plan) {
            if let Some(error) = stream.errors.first() {
                return Err(format!("the stream `{}` fails: {}", stream.name, error.message));
            }
        }
        let rows = |definition: usize, parameters: &str| {
            self.buckets[definition].get(parameters).into_iter().flatten()
        };
        let buckets = querier.resolve(self.plan, Limits::default(), |definition, key, visit| {
            rows(definition, key).for_each(|row| visit(&row.data));
        });
        let buckets = buckets.map_err(|error| error.to_string())?;
        Ok(buckets
            .iter()
            .flat_map(|it| rows(it.definition, &it.parameters))
            .sorted_by_key(|it| it.order)
            .collect())
    }
}
