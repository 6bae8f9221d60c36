//! Random rules and data, judged by SQLite. `RULES_SEEDS=100000` runs more seeds than the default.

use std::collections::BTreeSet;
use std::ops::Range;

use bucketsync_model::Value;
use rusqlite::functions::FunctionFlags;
use rusqlite::types::Value as Sqlite;
use rusqlite::{Connection, params_from_iter};
use serde_json::{Value as Json, json};

use crate::generate::{COLUMNS, Generator, Sql, TABLES};
use crate::world::{World, compile_stored, compile_with_joins, stream, to_value, user, with_nulls};

pub fn seeds() -> Range<u64> {
    0..std::env::var("RULES_SEEDS").map_or(2000, |count| count.parse().unwrap())
}

fn to_sqlite(value: &Value) -> Sqlite {
    match value {
        Value::Null => Sqlite::Null,
        Value::Integer(integer) => Sqlite::Integer(*integer),
        Value::Real(real) => Sqlite::Real(*real),
        Value::Text(text) => Sqlite::Text(text.to_string()),
        Value::Blob(blob) => Sqlite::Blob(blob.to_vec()),
    }
}

/// The value of the column `v` for one row, as both sides can tell it, or nothing if evaluation fails.
fn our_value(expression: &str, nulls: &str, row: &[Value]) -> Option<Sqlite> {
    let query = format!("SELECT 1 AS id, typeof({expression}) AS kind, hex({expression}) AS bytes FROM t");
    let mut world = World::new(compile_stored(&with_nulls(nulls, &stream(&query))).ok()?);
    world.insert("t", &["a", "b", "c", "doc"], row);
    let data: Json = serde_json::from_str(&world.rows(&user("ada")).pop_first()?.data).unwrap();
    let bytes = hex::decode(data["bytes"].as_str().unwrap_or_default()).unwrap();
    let text = || String::from_utf8(bytes.clone()).unwrap();
    Some(match data["kind"].as_str().unwrap() {
        "null" => Sqlite::Null,
        "integer" => Sqlite::Integer(text().parse().unwrap()),
        "real" => Sqlite::Real(text().parse().unwrap()),
        "text" => Sqlite::Text(text()),
        _ => Sqlite::Blob(bytes),
    })
}

#[test]
fn expressions_have_the_values_that_sqlite_gives_them() {
    let database = Connection::open_in_memory().unwrap();
    database.execute_batch("PRAGMA case_sensitive_like = true").unwrap();
    let txt = |call: &mut rusqlite::functions::Context| {
        Ok(match call.get(0)? {
            Sqlite::Real(real) => Sqlite::Text(ryu_js::Buffer::new().format(real).into()),
            other => other,
        })
    };
    database.create_scalar_function("txt", 1, FunctionFlags::SQLITE_UTF8, txt).unwrap();

    let values = json!([
        null,
        0,
        1,
        -1,
        2,
        7,
        64,
        i64::MAX,
        i64::MIN + 1,
        9007199254740993i64,
        9007199254740992.0,
        0.5,
        -2.5,
        3.0,
        1e300,
        "",
        "1",
        " 12 ",
        "1.5x",
        "-.5",
        "1e2",
        "1e",
        "abab",
        "Ab",
        "世b界",
        "%",
        "a_a%",
    ]);
    let mut values: Vec<_> = values.as_array().unwrap().iter().map(to_value).collect();
    values.push(Value::Blob(b"12".into()));
    let documents =
        [r#"{"k": [true, "x"]}"#, r#"{"k": null}"#, r#"{"k": 1.5}"#, r#"[0, "a b", {"k": 2}]"#, "3"];

    let mut compared = 0;
    for (seed, mut generator) in generators() {
        let Sql { ours, sqlite } = generator.expression(1 + seed as usize % 3);
        let mut statement =
            database.prepare(&format!("SELECT {sqlite} FROM (SELECT ? a, ? b, ? c, ? doc)")).unwrap();
        for _ in 0..4 {
            let mut row: Vec<_> = (0..3).map(|_| generator.pick(&values)).collect();
            row.push(Value::Text(generator.pick(&documents).into()));
            // `abs` of the lowest integer fails, but which side reaches it depends on the order of evaluation.
            if let Ok(expected) =
                statement.query_one(params_from_iter(row.iter().map(to_sqlite)), |row| row.get(0))
            {
                assert_eq!(
                    our_value(&ours, generator.nulls(), &row),
                    Some(expected),
                    "seed {seed}: {ours} on {row:?}"
                );
                compared += 1;
            }
        }
    }
    assert!(compared > 2 * seeds().end * 39 / 10);
}

/// Each seed twice, for the two values of `nulls`.
fn generators() -> impl Iterator<Item = (u64, Generator)> {
    itertools::iproduct!(seeds(), [true, false]).map(|(seed, takes_null_for_false)| {
        let mut generator = Generator::new(seed);
        generator.takes_null_for_false = takes_null_for_false;
        (seed, generator)
    })
}

/// The same random rows in SQLite and in buckets.
struct Twins {
    database: Connection,
    world: World,
}

type Rows = BTreeSet<(String, String)>;

impl Twins {
    /// Nothing if the config is refused, which only a doubtful or an enormous one may be.
    fn new(config: &Json, generator: &mut Generator) -> Option<Self> {
        let config = serde_json::to_string_pretty(config).unwrap();
        let plan = compile_with_joins(&config, if generator.is_joined { &["0", "1"] } else { &[] })
            .inspect_err(|errors| {
                let is_excused = generator.is_doubtful
                    || ["256 branches", "4 deep"].iter().any(|it| errors.to_string().contains(it));
                assert!(is_excused, "{}", errors.render(&config, "sync.yaml", false));
            });
        let mut twins =
            Self { database: Connection::open_in_memory().unwrap(), world: World::new(plan.ok()?) };
        for table in TABLES {
            twins.database.execute_batch(&format!("CREATE TABLE {table} ({})", COLUMNS.join(", "))).unwrap();
            for id in 0..generator.below(14) {
                let record = generator.record(id);
                let row = COLUMNS.map(|column| to_value(&record[column]));
                twins.world.insert(table, &COLUMNS, &row);
                let insert = format!("INSERT INTO {table} VALUES (?, ?, ?, ?)");
                twins.database.execute(&insert, params_from_iter(row.iter().map(to_sqlite))).unwrap();
            }
        }
        if generator.is_joined {
            twins.world.join(|| generator.below(2) == 0);
        }
        assert_eq!(twins.world.errors, []);
        Some(twins)
    }

    fn expected(&self, query: &str, request: &Json, subscription: &Json) -> Rows {
        let mut statement = self.database.prepare(query).unwrap();
        let inputs = [
            (":claims", &request["claims"]),
            (":connection", &request["parameters"]),
            (":subscription", subscription),
        ];
        for (name, input) in inputs {
            if let Some(index) = statement.parameter_index(name).unwrap() {
                statement.raw_bind_parameter(index, input.to_string()).unwrap();
            }
        }
        let rows = statement.raw_query().mapped(|row| Ok((row.get(0)?, row.get::<_, i64>(1)?.to_string())));
        rows.map(Result::unwrap).collect()
    }

    fn wrong(&self, request: &Json, expected: &Rows) -> Rows {
        let synced: Rows = self.world.rows(request).into_iter().map(|row| (row.table, row.id)).collect();
        &synced ^ expected
    }
}

fn ours(queries: &[Sql]) -> Vec<&str> {
    queries.iter().map(|query| query.ours.as_str()).collect()
}

#[test]
fn a_user_of_streams_gets_exactly_the_rows_that_sqlite_selects() {
    compare_streams(false);
}

#[test]
fn joins_at_ingest_change_nobodys_rows() {
    let joined = compare_streams(true);
    assert!(joined > 2 * seeds().end / 4, "only {joined} configs have a join");
}

/// Returns how many configs had a join.
fn compare_streams(is_joined: bool) -> u64 {
    let (mut with_rows, mut joined, mut denied) = (0, 0, 0);
    for (seed, mut generator) in generators() {
        generator.is_joined = is_joined;
        let streams =
            [(); 2].map(|()| (0..=generator.below(2)).map(|_| generator.stream_query()).collect::<Vec<_>>());
        let config = json!({
            "config": {"edition": 3, "nulls": generator.nulls()},
            "streams": {"0": {"queries": ours(&streams[0])}, "1": {"queries": ours(&streams[1]), "join_at_ingest": "all"}},
        });
        let Some(twins) = Twins::new(&config, &mut generator) else { continue };
        joined += u64::from(!twins.world.plan.joins().is_empty());
        denied += u64::from(twins.world.plan.definitions().iter().any(|it| it.is_listing()));
        for _ in 0..4 {
            let chosen: Vec<_> = (0..=generator.below(2))
                .map(|_| (generator.below(2), generator.inputs_of(":subscription")))
                .collect();
            let subscriptions: Vec<_> =
                chosen.iter().map(|(stream, input)| json!([stream.to_string(), input])).collect();
            let request = json!({"claims": generator.inputs_of(":claims"), "parameters": generator.inputs_of(":connection"), "subscriptions": subscriptions});
            let queries = chosen
                .iter()
                .flat_map(|(stream, input)| streams[*stream].iter().map(move |query| (query, input)));
            let expected: Rows =
                queries.flat_map(|(query, input)| twins.expected(&query.sqlite, &request, input)).collect();
            assert_eq!(
                twins.wrong(&request, &expected),
                Rows::new(),
                "seed {seed}: {config:#} for {request}"
            );
            with_rows += u64::from(!expected.is_empty());
        }
    }
    println!("{with_rows} requests got rows");
    assert!(with_rows > 2 * seeds().end, "too few requests get any rows for the test to mean much");
    assert!(!is_joined || denied > seeds().end / 50, "only {denied} configs have an anti-join");
    joined
}

#[test]
fn a_user_of_bucket_definitions_gets_exactly_the_rows_that_sqlite_selects() {
    let mut with_rows = 0;
    for (seed, mut generator) in generators() {
        generator.legacy = true;
        let (parameters, data) =
            ([(); 2].map(|()| generator.parameter_query()), [(); 2].map(|()| generator.data_query()));
        let config = json!({
            // Without this, `->>` makes a JSON null into text, unlike SQLite.
            "config": {"fixed_json_extract": true, "nulls": generator.nulls()},
            "bucket_definitions": {"b": {"parameters": ours(&parameters), "data": ours(&data)}},
        });
        let Some(twins) = Twins::new(&config, &mut generator) else { continue };
        let union = |[a, b]: &[Sql; 2]| format!("{} UNION ALL {}", a.sqlite, b.sqlite);
        let query = format!("WITH bucket AS ({}) {}", union(&parameters), union(&data));
        for _ in 0..4 {
            let request = json!({"claims": generator.inputs_of(":claims"), "parameters": generator.inputs_of(":connection")});
            let expected = twins.expected(&query, &request, &Json::Null);
            assert_eq!(
                twins.wrong(&request, &expected),
                Rows::new(),
                "seed {seed}: {config:#} for {request}"
            );
            with_rows += u64::from(!expected.is_empty());
        }
    }
    println!("{with_rows} requests got rows");
    assert!(with_rows > 2 * seeds().end, "too few requests get any rows for the test to mean much");
}
