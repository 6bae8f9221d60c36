//! The rest of the service in miniature: buckets as a map, filled from tables and read for a request.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::{Catalog, Joins, Value};
use bucketsync_rules::{
    BoundTable, Bucket, Diagnostics, EvalError, LimitError, Limits, Plan, Querier, Revision, Role, Scratch,
    Subscription,
};
use serde_json::{Value as Json, json};

pub fn compile(config: &str) -> Plan {
    Plan::compile(config).unwrap_or_else(|errors| panic!("{}", errors.render(config, "sync.yaml", false)))
}

/// Compiles a config as if it had been deployed, and so also one that a deploy would refuse as a mistake.
pub fn compile_stored(config: &str) -> Result<Plan, Diagnostics> {
    compile_with_joins(config, &[])
}

pub fn compile_with_joins(config: &str, streams: &[&str]) -> Result<Plan, Diagnostics> {
    let language_revision = Revision::Current as u32;
    let joins = Joins { streams: streams.iter().map(ToString::to_string).collect(), ..Joins::default() };
    let catalog = Catalog { config: config.into(), language_revision, joins, ..Catalog::default() };
    let plan = Plan::compile_stored(&catalog)?;
    // A deploy stores only the streams in which something was joined.
    if plan.joins().streams != catalog.joins.streams {
        let stored = Plan::compile_stored(&Catalog { joins: plan.joins(), ..catalog }).unwrap();
        let fingerprints = |plan: &Plan| Vec::from_iter(plan.definitions().iter().map(|it| it.fingerprint));
        assert_eq!(fingerprints(&stored), fingerprints(&plan), "{config}");
    }
    Ok(plan)
}

/// A config with one default stream, `s`.
pub fn stream(query: &str) -> String {
    json!({"config": {"edition": 3}, "streams": {"s": {"auto_subscribe": true, "query": query}}}).to_string()
}

/// A config with one query that every request gets: in edition 1 a data query, and otherwise a stream.
pub fn config(edition: u32, query: &str) -> String {
    match edition {
        1 => json!({"bucket_definitions": {"b": {"data": [query]}}}).to_string(),
        _ => stream(query).replace("\"edition\":3", &format!("\"edition\":{edition}")),
    }
}

/// Gives a config that is written in JSON the key `nulls`.
pub fn with_nulls(meaning: &str, config: &str) -> String {
    let (before, after) = config.split_once('{').unwrap();
    let mut config: Json = serde_json::from_str(&format!("{{{after}")).unwrap();
    config["config"]["nulls"] = meaning.into();
    format!("{before}{config}")
}

/// A config with one bucket definition, `b`.
pub fn definition(parameters: &str, data: &str) -> String {
    json!({"bucket_definitions": {"b": {"parameters": parameters, "data": [data]}}}).to_string()
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stored {
    pub table: String,
    pub id: String,
    pub data: String,
}

type Visit<'a> = &'a mut dyn FnMut(&str);

pub struct World {
    pub plan: Plan,
    pub buckets: BTreeMap<(usize, String), Vec<Stored>>,
    pub errors: Vec<EvalError>,
    /// For each row, its outputs that await [`World::join`]: the definition, query and parameters of each.
    unplaced: Vec<Vec<(usize, usize, String, Stored)>>,
    pub scratch: Scratch,
}

impl World {
    pub fn new(plan: Plan) -> Self {
        Self {
            plan,
            buckets: BTreeMap::new(),
            errors: Vec::new(),
            unplaced: Vec::new(),
            scratch: Scratch::default(),
        }
    }

    /// `tables` maps names to arrays of rows. Arrays and objects in a row become JSON text.
    pub fn of(config: &str, tables: Json) -> Self {
        let mut world = Self::new(compile(config));
        world.fill(tables);
        world
    }

    pub fn fill(&mut self, tables: Json) {
        for (name, rows) in tables.as_object().unwrap() {
            for row in rows.as_array().unwrap() {
                let (columns, values): (Vec<_>, Vec<_>) = row
                    .as_object()
                    .unwrap()
                    .iter()
                    .map(|(name, value)| (name.as_str(), to_value(value)))
                    .unzip();
                self.insert(name, &columns, &values);
            }
        }
    }

    pub fn insert(&mut self, table: &str, columns: &[&str], row: &[Value]) {
        let (schema, table) = table.split_once('.').unwrap_or(("public", table));
        self.evaluate(&self.plan.bind(schema, table, columns), row);
    }

    pub fn evaluate(&mut self, bound: &BoundTable, row: &[Value]) {
        // Hiding what it says it does not read checks that claim in every test.
        let row: Vec<_> = row
            .iter()
            .zip(bound.reads())
            .map(|(value, read)| if *read { value.borrowed() } else { Value::Null })
            .collect();
        let (mut keys, mut unplaced) = (BTreeSet::new(), Vec::new());
        let result = bound.evaluate(&row, &mut self.scratch, |output| {
            serde_json::from_str::<serde::de::IgnoredAny>(output.data).unwrap();
            let bucket = (output.definition, output.parameters.to_owned());
            let (table, id) = (output.object_type.to_owned(), output.object_id.to_owned());
            assert!(
                keys.insert((bucket.clone(), table.clone(), id.clone(), output.discriminator)),
                "{output:?}"
            );
            let stored = Stored { table, id, data: output.data.to_owned() };
            match output.is_joined {
                true => unplaced.push((bucket.0, output.query, bucket.1, stored)),
                false => self.buckets.entry(bucket).or_default().push(stored),
            }
        });
        self.unplaced.push(unplaced);
        self.errors.extend(result.err());
    }

    /// Places the joined rows. `is_direct` chooses for each row with a share which of its two lookups gets it.
    pub fn join(&mut self, mut is_direct: impl FnMut() -> bool) {
        let (definitions, mut synced) = (self.plan.definitions(), Vec::new());
        for (outputs, is_direct) in self.unplaced.drain(..).map(|it| (it, is_direct())) {
            for (definition, query, parameters, stored) in outputs {
                match (definitions[definition].role(), is_direct) {
                    (None, _) => synced.push((definition, query, parameters, stored)),
                    (Some(Role::Share { .. }), true) | (Some(Role::Direct { .. }), false) => {}
                    (Some(Role::Direct { .. }), true) => synced.push((definition, query, parameters, stored)),
                    _ => self.buckets.entry((definition, parameters)).or_default().push(stored),
                }
            }
        }
        for (definition, query, parameters, stored) in synced {
            let hops = definitions[definition].query_plans().nth(query).unwrap().hops;
            let reached = hops.iter().fold(BTreeSet::from([parameters]), |reached, hop| {
                if hop.is_anti_join() {
                    let results = |key: &str| {
                        Ok::<_, ()>(self.rows_in(hop.link, key).map(|it| it.data.clone()).collect())
                    };
                    return reached.iter().filter_map(|it| hop.classify(it, results).unwrap()).collect();
                }
                let next = reached
                    .iter()
                    .flat_map(|it| self.rows_in(hop.link, &hop.key(it)).map(move |row| (it, row)));
                next.flat_map(|(parameters, row)| hop.apply(parameters, &row.data)).collect()
            });
            for parameters in reached {
                let filed = match hops.last().filter(|it| it.ends_listing()) {
                    Some(hop) => hop.list(&parameters, &stored.data),
                    None => Some((parameters, stored.data.clone())),
                };
                let Some((parameters, data)) = filed else { continue };
                self.buckets
                    .entry((definition, parameters))
                    .or_default()
                    .push(Stored { data, ..stored.clone() });
            }
        }
    }

    /// `request` may have `claims`, `parameters`, `defaults` and `subscriptions`: `[stream, parameters, priority]`.
    pub fn querier(&self, request: &Json) -> Querier {
        let subscriptions =
            request["subscriptions"].as_array().into_iter().flatten().map(|each| Subscription {
                stream: each[0].as_str().unwrap(),
                parameters: each[1].as_object(),
                override_priority: each[2].as_u64().map(|priority| priority as u32),
            });
        self.plan.querier(
            &request["claims"].as_object().cloned().unwrap_or_default(),
            request["parameters"].as_object(),
            request["defaults"] != false,
            &subscriptions.collect::<Vec<_>>(),
        )
    }

    pub fn lookup(&self) -> impl FnMut(usize, &str, Visit) {
        let mut asked = BTreeSet::new();
        move |definition, key, visit| {
            assert!(asked.insert((definition, key.to_owned())), "{key} was looked up twice");
            self.rows_in(definition, key).for_each(|row| visit(&row.data));
        }
    }

    fn rows_in(&self, definition: usize, parameters: &str) -> impl Iterator<Item = &Stored> + use<'_> {
        self.buckets.get(&(definition, parameters.to_owned())).into_iter().flatten()
    }

    pub fn resolve_within(&self, request: &Json, limits: Limits) -> Result<Vec<Bucket>, LimitError> {
        self.querier(request).resolve(&self.plan, limits, self.lookup())
    }

    pub fn resolve(&self, request: &Json) -> Vec<Bucket> {
        self.resolve_within(request, Limits::default()).unwrap()
    }

    pub fn parameters(&self, request: &Json) -> Vec<String> {
        self.resolve(request).into_iter().map(|bucket| bucket.parameters).collect()
    }

    pub fn rows(&self, request: &Json) -> BTreeSet<Stored> {
        let buckets = self.resolve(request);
        buckets
            .iter()
            .flat_map(|bucket| self.rows_in(bucket.definition, &bucket.parameters))
            .cloned()
            .collect()
    }

    /// The ids of the rows, joined by spaces.
    pub fn ids(&self, request: &Json) -> String {
        self.rows(request).into_iter().map(|row| row.id).collect::<Vec<_>>().join(" ")
    }
}

pub fn to_value(json: &Json) -> Value<'static> {
    match json {
        Json::Null => Value::Null,
        Json::Bool(flag) => Value::Integer((*flag).into()),
        Json::Number(number) => {
            number.as_i64().map_or_else(|| Value::Real(number.as_f64().unwrap()), Value::Integer)
        }
        Json::String(text) => Value::Text(text.clone().into()),
        _ => Value::Text(json.to_string().into()),
    }
}

pub fn user(id: &str) -> Json {
    json!({"claims": {"sub": id}})
}
