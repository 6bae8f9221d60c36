//! Runs a query on a table that was copied from a source, and compares its rows with the source's.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::Value;
use bucketsync_rules::{Limits, Plan, Scratch, Severity, SourceColumn, SourceTable, Star, View};
use bucketsync_source_api::{
    Connector, Field, RowScope, Selection, Table, TableName, Tuple, Wanted, WhenAwaited,
};
use futures::TryStreamExt;
use itertools::Itertools;
use serde_json::json;

pub type Ids = BTreeSet<String>;

/// The warnings of lost matches that the compiler can give with no table at hand.
const OF_TYPES: [&str; 2] = ["which queries compare as text", "values of two types"];

/// The table `t`.
pub struct Copied {
    pub table: Table,
    pub rows: Vec<Tuple>,
    pub has_ascii_case: bool,
}

pub struct Served {
    pub ids: Ids,
    /// Whether `validate` warns that the columns' types can cost rows, or `status` would name a row that others depend on.
    may_miss_any: bool,
    /// The rows that `status` would name.
    failed: Ids,
}

impl Copied {
    pub async fn from(connector: impl Connector) -> Self {
        let connection = connector.connect().await.unwrap();
        connection.start().await.unwrap();
        let names = [TableName { schema: "app".into(), name: "t".into() }].into();
        let table =
            connection.describe(&Wanted { names, ..Wanted::default() }).await.unwrap().tables.remove(0);
        let snapshot = connection.snapshotter().await.unwrap().snapshot(WhenAwaited::Keep).await.unwrap();
        let selection =
            Selection { table: &table, needed: &vec![true; table.columns.len()], extent: &RowScope::Whole };
        let rows = snapshot.read(&selection, 1).await.unwrap().try_concat().await.unwrap();
        Self { table, rows, has_ascii_case: false }
    }

    /// The rows that a tablet gets, but for those with the text `hidden`. `None` if the query is refused.
    pub fn serve(&self, query: &str) -> Option<Served> {
        self.serve_as(query, true)
    }

    /// A config that an earlier release deployed is not fitted.
    pub fn serve_as(&self, query: &str, is_fitted: bool) -> Option<Served> {
        // Only this dialect has SQL's meaning for NULL.
        let options = json!({"edition": 3, "unstable_sqlite_expression_engine": true});
        let config = json!({"config": options, "streams": {"s": {"auto_subscribe": true, "query": query}}});
        let plan = Plan::compile(&config.to_string()).ok()?;
        let columns = self.table.columns.iter().enumerate().map(|(nth, it)| SourceColumn {
            name: it.name.clone(),
            class: it.class.clone(),
            nuance: self.table.nuance(nth),
            type_name: it.type_name.clone(),
            is_nullable: !it.not_null,
        });
        let tables = [SourceTable { schema: "public".into(), name: "t".into(), columns: columns.collect() }];
        let fit = if is_fitted { plan.best_fit(&tables, self.has_ascii_case) } else { Default::default() };
        let plan = plan.fitted(fit);
        let (findings, columns) = (plan.review(&tables), &tables[0].columns);
        if findings.iter().any(|it| it.severity == Severity::Error)
            || !plan.case_faults(&tables, self.has_ascii_case).is_empty()
        {
            return None;
        }
        let is_aside =
            |message: &str| message.starts_with("PowerSync") || message.contains("lacks the field");
        let mut failed = Ids::new();
        let mut may_miss_any = findings.iter().any(|it| !is_aside(&it.message))
            || plan.warnings().iter().any(|it| OF_TYPES.iter().any(|words| it.message.contains(words)));

        let star = |name: &str| if name == "_document" { Star::Fields } else { Star::Always };
        let view = View {
            schema: "public",
            table: "t",
            columns: columns.iter().map(|it| (&*it.name, star(&it.name))).collect(),
            types: columns.iter().map(|it| (&it.class, it.nuance)).collect(),
            ..View::default()
        };
        let bound = plan.bind_views(&[view], &[], &[], 0..plan.definitions().len());
        let mut buckets = BTreeMap::<_, Vec<_>>::new();
        for row in &self.rows {
            let outcome = bound.evaluate(&self.decode(row, &plan), &mut Scratch::default(), |it| {
                let bucket = buckets.entry((it.definition, it.parameters.to_owned())).or_default();
                bucket.push((it.object_id.to_owned(), it.data.to_owned()));
            });
            if let (Err(_), Some(Ok(Field::Text(id)))) = (outcome, row.fields().next()) {
                may_miss_any |= query.contains(&format!("id = {id} AND"));
                failed.insert(id.to_owned());
            }
        }
        let rows = |definition, key: &str| buckets.get(&(definition, key.to_owned())).into_iter().flatten();
        let querier = plan.querier(
            json!({"sub": "ann", "name": "ÉA", "alias": "éa"}).as_object().unwrap(),
            None,
            true,
            &[],
        );
        let granted = querier.resolve(
            &plan,
            Limits { buckets: 1 << 20, lookup_results: 1 << 20 },
            |definition, key, visit| {
                rows(definition, key).for_each(|(_, data)| visit(data));
            },
        );
        let granted = granted.unwrap();
        let shown = granted
            .iter()
            .flat_map(|it| rows(it.definition, &it.parameters))
            .filter(|it| !it.1.contains("hidden"));
        Some(Served { ids: shown.map(|(id, _)| id.clone()).collect(), may_miss_any, failed })
    }

    fn decode<'t>(&self, tuple: &'t Tuple, plan: &Plan) -> Vec<Value<'t>> {
        let (decoder, mut fields) = (self.table.decoder.as_ref().unwrap(), tuple.fields());
        let texts = fields.by_ref().map(|it| if let Ok(Field::Text(text)) = it { Some(text) } else { None });
        let mut row = decoder.row(&texts.collect_vec(), plan.value_options());
        if self.table.has_documents {
            row[1] = decoder.document(fields.document(), plan.value_options()).unwrap();
        }
        row
    }
}

#[derive(Default)]
pub struct Tally {
    drawn: usize,
    /// How many gave just the source's rows, and some at all.
    agreed: usize,
    differences: Vec<String>,
}

impl Tally {
    /// `source` is `None` if the source refuses the query. No row may be extra, and none missing unless that is reported or `may_miss`.
    pub fn judge(&mut self, query: &str, served: Option<Served>, source: Option<Ids>, may_miss: bool) {
        self.drawn += 1;
        let (Some(Served { ids, may_miss_any, failed }), Some(source)) = (served, source) else { return };
        self.agreed += usize::from(ids == source && !ids.is_empty());
        if !ids.is_subset(&source) || !(&source - &ids).is_subset(&failed) && !may_miss_any && !may_miss {
            self.differences.push(format!(
                "{query}: extra {:?}, missing {:?}",
                &ids - &source,
                &source - &ids
            ));
        }
    }

    pub fn finish(mut self) {
        self.differences.sort_by_key(String::len);
        let shortest = self.differences.iter().take(40).join("\n");
        assert!(
            shortest.is_empty(),
            "{} of {} queries differ:\n{shortest}",
            self.differences.len(),
            self.drawn
        );
        assert!(self.agreed > self.drawn / 5, "only {} of {} queries were compared", self.agreed, self.drawn);
    }
}
