//! The service in miniature. It takes a config as a deploy does, files the copied rows in buckets, and reads them as one tablet.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bucketsync_rules::{
    Diagnostic, Groups, JsonObject, Limits, Output, Plan, Role, Scratch, Severity, SourceColumn, SourceTable,
    Star, UNKNOWN_KEY, UNKNOWN_ROW, View,
};
use bucketsync_source_api::Field;
use serde_json::{Value as Json, json};

use crate::copied::{Copied, Ids};
use crate::random::ROWS;

/// The names under which queries can read the copied table, and the rows that each name has. Wildcards match the halves.
const NAMES: [(&str, &str, Range<usize>); 5] = [
    ("public", "t", 0..usize::MAX),
    ("public", "log_a", 0..ROWS / 2),
    ("public", "log_b", ROWS / 2..ROWS),
    ("tenant_a", "jobs", 0..ROWS / 2),
    ("tenant_b", "jobs", ROWS / 2..ROWS),
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Edition {
    /// The query is a data query of a bucket definition, so it reads no claim and no other table.
    One,
    Two,
    Three,
    ThreeWithSqliteEngine,
}

pub struct Request {
    /// Or a JSON array of queries, each of which gets a stream.
    pub query: String,
    pub edition: Edition,
    /// They are also the connection's parameters.
    pub claims: JsonObject,
}

impl Request {
    fn config(&self, has_documents: bool) -> String {
        let queries = serde_json::from_str(&self.query).unwrap_or_else(|_| vec![self.query.clone()]);
        let stream = |(query, name)| (format!("{name}"), json!({"auto_subscribe": true, "query": query}));
        let streams = JsonObject::from_iter(queries.iter().zip('s'..).map(stream));
        let config = match self.edition {
            Edition::One => json!({"bucket_definitions": {"b": {"data": [self.query]}}}),
            Edition::Two => json!({"config": {"edition": 2}, "streams": streams}),
            Edition::Three => json!({"config": {"edition": 3}, "streams": streams}),
            Edition::ThreeWithSqliteEngine => {
                json!({"config": {"edition": 3, "unstable_sqlite_expression_engine": true}, "streams": streams})
            }
        };
        let may_lack = has_documents && self.query.contains("sparse");
        format!("{}{config}", if may_lack { "# optional-fields: sparse\n" } else { "" })
    }
}

pub struct Served {
    /// Each row's id, with its column `v`.
    pub rows: BTreeMap<String, Json>,
    /// The rows on which an expression failed. `status` names them.
    pub failed: Ids,
    /// Whether one of those has left a group of the tablet's in doubt, so that it gets no checkpoint.
    pub waits: bool,
}

pub struct Service<'a> {
    /// A config that an earlier release deployed is not fitted.
    pub is_fitted: bool,
    copied: &'a Copied,
    tables: Vec<SourceTable>,
}

/// An output of a source row.
struct Filed {
    definition: usize,
    query: usize,
    key: String,
    id: String,
    data: String,
}

type Buckets = BTreeMap<(usize, String), Vec<(String, String)>>;

impl<'a> Service<'a> {
    pub fn new(copied: &'a Copied) -> Self {
        let columns = copied.table.columns.iter().enumerate().map(|(nth, it)| SourceColumn {
            name: it.name.clone(),
            class: it.class.clone(),
            modifier: copied.table.modifier(nth),
            type_name: it.type_name.clone(),
            is_nullable: !it.not_null,
        });
        let columns = Vec::from_iter(columns);
        let table = |(schema, name, _): (&str, &str, _)| SourceTable {
            tag: None,
            schema: schema.into(),
            name: name.into(),
            columns: columns.clone(),
            key: vec![columns[0].name.clone()],
        };
        Self { tables: NAMES.map(table).into(), copied, is_fitted: true }
    }

    /// What the tablet gets, or the first error that refuses the config.
    pub fn serve(&self, request: &Request) -> Result<Served, Diagnostic> {
        let is_error = |it: &&Diagnostic| it.severity == Severity::Error;
        let plan = Plan::compile_joined(&request.config(self.copied.table.has_documents))
            .map_err(|found| found.0.iter().find(is_error).unwrap().clone())?;
        let plan = if self.is_fitted { plan } else { plan.with_earlier_matches() };
        let fit = plan.best_fit(&self.tables, self.copied.has_ascii_case);
        let plan = plan.fitted(if self.is_fitted { fit } else { Default::default() });
        let mut findings = plan.review(&self.tables);
        findings.extend(
            plan.case_faults(&self.tables, self.copied.has_ascii_case).into_iter().map(|it| it.error),
        );
        if let Some(error) = findings.iter().find(is_error) {
            return Err(error.clone());
        }

        let (buckets, failed) = self.ingest(&plan);
        let rows = |definition, key: &str| buckets.get(&(definition, key.to_owned())).into_iter().flatten();
        let querier = plan.querier(&request.claims, Some(&request.claims), true, &[]);
        let limits = Limits { buckets: 1 << 20, lookup_results: 1 << 20 };
        let granted = querier.resolve(&plan, limits, |definition, key, visit| {
            rows(definition, key).for_each(|(_, data)| visit(data));
        });
        let granted = granted.unwrap();
        let is_in_doubt = |definition, key: &str| rows(definition, key).any(|(_, data)| data == UNKNOWN_ROW);
        let waits = granted
            .iter()
            .any(|it| is_in_doubt(it.definition, &it.parameters) || is_in_doubt(it.definition, UNKNOWN_KEY));
        let rows = granted.iter().filter(|_| !waits).flat_map(|it| rows(it.definition, &it.parameters));
        let value = |data: &str| serde_json::from_str::<Json>(data).unwrap()["v"].take();
        Ok(Served { rows: rows.map(|(id, data)| (id.clone(), value(data))).collect(), failed, waits })
    }

    fn ingest(&self, plan: &Plan) -> (Buckets, Ids) {
        let (mut buckets, mut failed, mut joined) = (Buckets::new(), Ids::new(), Vec::new());
        let (mut scratch, columns) = (Scratch::default(), &self.tables[0].columns);
        let mut groups = Groups::new(plan);
        let (key, decoder) =
            (self.copied.table.identity.key().unwrap_or(&[0]), self.copied.table.decoder.as_ref().unwrap());
        let mut sorted_key = key.to_vec();
        sorted_key.sort_by_key(|it| decoder.place_in_key(*it));
        let filed = |it: Output| {
            let (key, id, data) = (it.parameters.into(), it.object_id.into(), it.data.into());
            Filed { definition: it.definition, query: it.query, key, id, data }
        };
        // A copy has the order of the source's pages, where a short row can fill an earlier gap.
        let mut rows = Vec::from_iter(&self.copied.rows);
        rows.sort_by_key(|row| match row.fields().next() {
            Some(Ok(Field::Text(id))) => id.parse::<usize>().ok(),
            _ => None,
        });
        for (schema, table, ids) in NAMES {
            let star = |name: &str| if name == "_document" { Star::Fields } else { Star::Always };
            let view = View {
                schema,
                table,
                columns: columns.iter().map(|it| (&*it.name, star(&it.name))).collect(),
                types: columns.iter().map(|it| (&it.class, it.modifier)).collect(),
                key: key.to_vec(),
                sorted_key: sorted_key.clone(),
                ..View::default()
            };
            let bound = plan.bind_views(&[view], &[], &[], 0..plan.definitions().len());
            if bound.definitions().is_empty() {
                continue;
            }
            for (row, nth) in rows.iter().skip(ids.start).zip(ids) {
                let outcome = bound.evaluate_for_all_time(
                    &self.copied.decode(row, plan),
                    &[],
                    &mut scratch,
                    |_, it| match it.is_joined {
                        true if groups.add(&it) => {}
                        true => joined.push((nth, filed(it))),
                        false => file(&mut buckets, filed(it)),
                    },
                );
                if let (Err(_), Some(Ok(Field::Text(id)))) = (outcome, row.fields().next()) {
                    failed.insert(id.to_owned());
                }
            }
        }
        // A row that cannot be sent only keeps its place from the others.
        groups.finish(|it| joined.extend((it.data != UNKNOWN_ROW).then(|| (0, filed(it)))));
        place(plan, joined, &mut buckets);
        (buckets, failed)
    }
}

fn file(buckets: &mut Buckets, filed: Filed) {
    buckets.entry((filed.definition, filed.key)).or_default().push((filed.id, filed.data));
}

/// Files the outputs that ingest joins. A share can be looked up in two ways, so every other source row takes each way.
fn place(plan: &Plan, joined: Vec<(usize, Filed)>, buckets: &mut Buckets) {
    let (definitions, mut synced) = (plan.definitions(), Vec::new());
    for (row, filed) in joined {
        match (definitions[filed.definition].role(), row % 2 == 0) {
            (None, _) | (Some(Role::Direct { .. }), true) => synced.push(filed),
            (Some(Role::Share { .. }), true) | (Some(Role::Direct { .. }), false) => {}
            _ => file(buckets, filed),
        }
    }
    for Filed { definition, query, key, id, data } in synced {
        let hops = definitions[definition].query_plans().nth(query).unwrap().hops;
        let keys = hops.iter().fold(BTreeSet::from([key]), |keys, hop| {
            if hop.is_anti_join() {
                let rows = |key: &str| buckets.get(&(hop.link, key.to_owned())).into_iter().flatten();
                let results = |key: &str| Ok::<_, ()>(rows(key).map(|(_, data)| data.clone()).collect());
                return keys.iter().filter_map(|key| hop.classify(key, results).unwrap()).collect();
            }
            let links = |key: &str| buckets.get(&(hop.link, hop.key(key))).into_iter().flatten();
            keys.iter().flat_map(|key| links(key).flat_map(move |(_, link)| hop.apply(key, link))).collect()
        });
        for key in keys {
            let filed = match hops.last().filter(|it| it.ends_listing()) {
                Some(hop) => hop.list(&key, &data),
                None => Some((key, data.clone())),
            };
            let Some((key, data)) = filed else { continue };
            file(buckets, Filed { definition, query, key, id: id.clone(), data });
        }
    }
}
