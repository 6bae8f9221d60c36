//! Random configs, rows and tokens, judged by PowerSync's published rules package. A config must give the same rows
//! and values here, or else be named by a warning that it differs, or be refused for a mistake.
//!
//! `scripts/test differential` installs the package and runs this. `RULES_SEEDS=100000` runs more seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

use bucketsync_model::Value;
use bucketsync_rules::{Diagnostic, Plan, Severity};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value as Json, json};

use crate::against_sqlite::seeds;
use crate::typed::{Case, KINDS, schema};
use crate::world::{World, with_nulls};

/// What PowerSync takes, and is refused here without the columns' types. The table of types has the last two.
const MISTAKES: [&str; 5] =
    ["the id is a blob", "lacks the claim", "bind in one order", "this reads ", "`->` gives JSON"];

fn is_mistake(error: &Diagnostic) -> bool {
    MISTAKES.iter().any(|words| error.message.contains(words)) && !error.message.contains("the whole table")
}

/// A row as a tablet sees it, without its NULLs. Each value is a letter for its type, and then its text.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct Synced {
    table: String,
    id: String,
    data: BTreeMap<String, String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Answer {
    Refused(serde::de::IgnoredAny),
    /// For each request. `None` if its connection would be closed.
    Synced(Vec<Option<BTreeSet<Synced>>>),
}

struct Oracle {
    process: Child,
    answers: BufReader<ChildStdout>,
}

impl Oracle {
    fn start() -> Self {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../testing/differential/oracle.mjs");
        let mut node = Command::new("node");
        let mut process = node.arg(script).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Self { answers: BufReader::new(process.stdout.take().unwrap()), process }
    }

    fn ask(&mut self, case: &Json) -> Answer {
        self.process.stdin.as_mut().unwrap().write_all(format!("{case}\n").as_bytes()).unwrap();
        let mut line = String::new();
        self.answers.read_line(&mut line).unwrap();
        serde_json::from_str(&line).expect("the oracle answers, if `npm ci` has been run")
    }
}

impl Drop for Oracle {
    /// Waiting closes its input, which ends it.
    fn drop(&mut self) {
        _ = self.process.wait();
    }
}

fn encode(value: &Value) -> String {
    match value {
        Value::Null => "n".into(),
        Value::Integer(integer) => format!("i{integer}"),
        Value::Real(real) => format!("r{}", ryu_js::Buffer::new().format(*real)),
        Value::Text(text) => format!("t{text}"),
        Value::Blob(blob) => format!("b{}", hex::encode(blob)),
    }
}

fn synced(world: &World, request: &Json) -> BTreeSet<Synced> {
    let decode = |json: &str| match serde_json::from_str(json) {
        Ok(Json::String(text)) => Value::Text(text.into()),
        _ => json.parse().map_or_else(|_| Value::Real(json.parse().unwrap()), Value::Integer),
    };
    let rows = world.rows(request).into_iter().map(|row| {
        let members: BTreeMap<String, &RawValue> = serde_json::from_str(&row.data).unwrap();
        let present = members.into_iter().filter(|(_, json)| json.get() != "null");
        let data = present.map(|(name, json)| (name, encode(&decode(json.get())))).collect();
        Synced { table: row.table, id: row.id, data }
    });
    rows.collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    RefusedThere,
    RefusedAsAMistake,
    NamedAndDifferent,
    NamedButEqual,
    EqualAndEmpty,
    Equal,
}

/// Here the user "1" is in a token's or a client's array `[1]`, and so in `[true]`, as the integer is.
/// That depends on the request alone, so no warning names it.
fn with_user_id_beside_its_integer(request: &Json) -> Option<Json> {
    fn add(json: &mut Json, id: &Json, integer: &Json) {
        let is_it = |it: &Json| it == integer || it.as_bool().is_some_and(|it| *integer == i64::from(it));
        match json {
            Json::Array(all) if all.iter().any(is_it) => all.push(id.clone()),
            Json::Array(all) => all.iter_mut().for_each(|it| add(it, id, integer)),
            Json::Object(all) => all.values_mut().for_each(|it| add(it, id, integer)),
            _ => {}
        }
    }
    let (id, mut respelt) = (&request["claims"]["sub"], request.clone());
    add(&mut respelt, id, &id.as_str()?.parse::<i64>().ok()?.into());
    (respelt != *request).then_some(respelt)
}

/// PowerSync is given the config without `nulls`.
fn judge(seed: u64, nulls: Option<&str>, oracle: &mut Oracle) -> Result<Verdict, String> {
    let case = Case::new(seed);
    let Case { config, tables, requests } = &case;
    let encoded = tables.iter().map(|(name, rows)| {
        let rows =
            rows.iter().map(|row| BTreeMap::from_iter(row.iter().map(|(name, it)| (name, encode(it)))));
        json!({"name": name, "rows": rows.collect::<Vec<_>>()})
    });
    let question = json!({"config": config, "tables": encoded.collect::<Vec<_>>(), "requests": requests});
    let Answer::Synced(expected) = oracle.ask(&question) else { return Ok(Verdict::RefusedThere) };

    let config = &nulls.map_or(config.clone(), |meaning| with_nulls(meaning, config));
    let plan = match Plan::compile(config) {
        Ok(plan) => plan,
        Err(errors) if errors.0.iter().any(|it| it.severity == Severity::Error && is_mistake(it)) => {
            return Ok(Verdict::RefusedAsAMistake);
        }
        Err(errors) => return Err(format!("{config}\n  is refused: {errors}")),
    };
    let found = [plan.warnings(), &plan.review(&schema())].concat();
    if found.iter().any(|it| it.severity == Severity::Error) {
        return Ok(Verdict::RefusedAsAMistake);
    }
    let is_named = found.iter().any(|it| it.message.starts_with("PowerSync Service differs"));
    let world = case.world(plan);
    let names_a_null_id = world.errors.iter().any(|it| it.to_string().contains("the id is NULL"));
    let mut has_rows = false;
    for (request, there) in requests.iter().zip(expected) {
        // Where PowerSync closes the connection, the client is told of the error here, and its other queries go on.
        let querier = world.querier(request);
        let errors =
            Vec::from_iter(querier.streams(&world.plan).into_iter().take(1).flat_map(|it| it.errors));
        if there.is_none() && !errors.is_empty() {
            continue;
        }
        let (here, there) = (synced(&world, request), there.unwrap_or_default());
        has_rows |= !here.is_empty();
        // PowerSync makes a number of any claim. Here the client is told that it is none, so it may lack rows but gain none.
        let may_lack = errors
            .iter()
            .any(|it| ["is no number", "is no integer"].iter().any(|words| it.message.contains(words)));
        // PowerSync sends a NULL id as empty text. Here that row is left out, and `status` names it.
        let has_null_id = |it: &Synced| names_a_null_id && it.id.is_empty() && !it.data.contains_key("id");
        let is_excused = |it: &Synced| !here.contains(it) && (may_lack || has_null_id(it));
        let Some(odd) = here.symmetric_difference(&there).find(|it| !is_excused(it)) else {
            continue;
        };
        if is_named {
            return Ok(Verdict::NamedAndDifferent);
        }
        // The rows must then be just those that PowerSync gives if the request's arrays have the id as text too.
        if let Some(respelt) = with_user_id_beside_its_integer(request) {
            let question =
                json!({"config": case.config, "tables": question["tables"], "requests": [respelt]});
            if let Answer::Synced(answers) = oracle.ask(&question)
                && let [Some(there)] = &answers[..]
                && here.symmetric_difference(there).all(is_excused)
            {
                continue;
            }
        }
        let [here, there] = [&here, &there].map(|rows| rows.iter().find(|row| row.id == odd.id));
        let source = question["tables"][0]["rows"].get(odd.id.parse::<usize>().unwrap_or(0).wrapping_sub(1));
        let source = source.unwrap_or(&Json::Null);
        return Err(format!(
            "{config}\n  here: {here:?}\n  there: {there:?}\n  row: {source}\n  request: {request}"
        ));
    }
    Ok(match (is_named, has_rows) {
        (true, _) => Verdict::NamedButEqual,
        (false, false) => Verdict::EqualAndEmpty,
        (false, true) => Verdict::Equal,
    })
}

#[test]
#[ignore = "needs Node.js and `npm ci`"]
fn a_config_gives_the_rows_that_it_gives_on_powersync_or_is_named() {
    compare(Some("powersync"));
}

#[test]
#[ignore = "needs Node.js and `npm ci`"]
fn the_sources_meaning_of_null_is_named_wherever_powersync_differs() {
    compare(None);
}

fn compare(nulls: Option<&str>) {
    const WORKERS: u64 = 4;
    let count = seeds().end * 10;
    let work = |worker| {
        let mut oracle = Oracle::start();
        let mine = (0..count).filter(|seed| seed / KINDS % WORKERS == worker);
        mine.map(|seed| (seed, judge(seed, nulls, &mut oracle))).collect::<Vec<_>>()
    };
    let outcomes: BTreeMap<_, _> = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..WORKERS).map(|worker| scope.spawn(move || work(worker))).collect();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });

    let (mut verdicts, mut silent) = (BTreeMap::new(), Vec::new());
    for (seed, outcome) in outcomes {
        match outcome {
            Ok(verdict) => *verdicts.entry((seed % KINDS, verdict)).or_insert(0) += 1,
            Err(difference) => silent.push(format!("seed {seed}: {difference}")),
        }
    }
    println!("{verdicts:?}");
    silent.sort_by_key(|difference| difference.find('\n'));
    assert!(
        silent.is_empty(),
        "{} differ in silence:\n{}",
        silent.len(),
        silent[..silent.len().min(400)].join("\n")
    );
    for kind in 0..KINDS {
        let compared = verdicts[&(kind, Verdict::Equal)];
        assert!(compared > count / KINDS / 5, "too few configs are compared for the test to mean much");
    }
}
