//! Compares what a tablet gets with the source's answer, and counts the verdicts.
//!
//! A row may be missing only by an [`Excuse`], and no warning is one. Any other difference fails the test.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::{env, fs, thread};

use bucketsync_rules::Diagnostic;
use futures::future::join_all;
use itertools::Itertools;
use serde_json::Value as Json;

use super::WORKERS;
use super::respelling::{as_advised, with_query};
use crate::copied::Ids;
use crate::service::{Request, Served, Service};

/// Each row's id, with its column `v` as the source prints it.
pub type Rows = BTreeMap<String, Option<String>>;

/// A connection to a real database.
pub trait Source {
    type Query: Sync;

    /// `None` if the source refuses the query, or fails on a row.
    async fn ask(&mut self, query: &Self::Query) -> Option<Rows>;
}

/// Why a tablet may lack a row that the source gives. docs/types.md states each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Excuse {
    /// A claim is not of the type or the spelling that its column is synced in. No deploy can know that.
    ClaimOfAnotherType,
    /// The token lacks a claim that a denial reads.
    DenialLacksClaim,
    /// MongoDB has no order between two values, so the comparison gives no row even under `NOT`.
    Unordered,
    /// An expression failed on the row, or on a row that the query looks up, and `status` names that row.
    NamedByStatus,
    /// Such a row leaves its group in doubt, so the tablet is sent nothing.
    Waits,
}

/// What the source is asked.
pub struct Question<Query> {
    pub exact: Query,
    /// The query with each comparison that can miss rows decided against the user. The tablet must get at least its rows, and
    /// gets this verdict if it lacks others.
    pub least: Option<(Verdict, Query)>,
}

pub struct Case<Query> {
    pub request: Request,
    pub question: Question<Query>,
    /// Whether apps commonly write it, so that it must not be refused.
    pub is_everyday: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Refused,
    /// It is accepted, but the source has no answer to compare with.
    Unanswered,
    Equal,
    EqualAndEmpty,
    Excused(Excuse),
    Differs,
}

type Outcome = thread::Result<Result<Served, Diagnostic>>;

#[derive(Default)]
pub struct Tally {
    counts: BTreeMap<Verdict, usize>,
    differences: Vec<(usize, String)>,
    log: String,
    seeds: BTreeSet<u64>,
}

impl Tally {
    /// Returns the cases that are refused.
    pub async fn judge<'c, S: Source>(
        &mut self,
        seed: u64,
        service: &Service<'_>,
        sources: &mut [S],
        cases: &'c [Case<S::Query>],
    ) -> Vec<(&'c Case<S::Query>, Diagnostic)> {
        self.seeds.insert(seed);
        let serve = |case: &Case<S::Query>| catch_unwind(AssertUnwindSafe(|| service.serve(&case.request)));
        let shares = cases.chunks(cases.len().div_ceil(WORKERS).max(1)).collect_vec();
        let outcomes = thread::scope(|scope| {
            let threads = shares.iter().map(|share| scope.spawn(|| share.iter().map(serve).collect_vec()));
            threads.collect_vec().into_iter().map(|it| it.join().unwrap()).collect_vec()
        });
        let errors = outcomes.iter().flatten().map(|it| it.as_ref().ok()?.as_ref().err().cloned());
        let refusals = cases.iter().zip(errors).filter_map(|(case, error)| Some((case, error?))).collect();
        let asking = shares.iter().zip(outcomes).zip(sources).map(async |((share, outcomes), source)| {
            let mut verdicts = Vec::new();
            for (case, outcome) in share.iter().zip(outcomes) {
                verdicts.push(verdict(case, outcome, source).await);
            }
            verdicts
        });
        let verdicts = join_all(asking).await.into_iter().flatten();
        for (case, (verdict, detail)) in cases.iter().zip_eq(verdicts) {
            let Request { query, edition, claims } = &case.request;
            let claims = claims
                .iter()
                .filter(|(name, _)| query.contains(if *name == "sub" { "user_id" } else { name }));
            let claims = claims.map(|(name, value)| format!("{name}={value}")).join(" ");
            let line = format!("{query}\t{claims}\tseed {seed}, edition {edition:?}\t{detail}");
            *self.counts.entry(verdict).or_default() += 1;
            writeln!(self.log, "{verdict:?}\t{line}").unwrap();
            if verdict == Verdict::Differs {
                self.differences.push((query.len(), line));
            }
        }
        refusals
    }

    /// As [`Self::judge`], and then for each query that the source answers, with what a refusal advises for a column.
    /// That advice must not be given again.
    pub async fn judge_with_advice<S: Source<Query = String>>(
        &mut self,
        seed: u64,
        service: &Service<'_>,
        sources: &mut [S],
        cases: &[Case<String>],
    ) {
        let mut refusals = self.judge(seed, service, sources, cases).await;
        refusals.retain(|(case, _)| case.request.query == case.question.exact);
        let (mut advised, mut followed) = (Vec::new(), Vec::new());
        for (case, refusal) in refusals {
            let queries = as_advised(&case.request.query, &refusal);
            if !queries.is_empty() && sources[0].ask(&case.question.exact).await.is_some() {
                followed.extend(queries.iter().map(|it| (it.clone(), refusal.clone())));
                advised.extend(queries.into_iter().map(|it| with_query(case, it)));
            }
        }
        for (case, again) in self.judge(seed, service, sources, &advised).await {
            let query = &case.request.query;
            if followed.iter().any(|(it, first)| it == query && first.fix == again.fix) {
                let line = format!(
                    "{query}\t\tseed {seed}\tthe advice goes in a circle: {}; {}",
                    again.message, again.fix
                );
                self.differences.push((query.len(), line));
            }
        }
    }

    /// Fails on any difference, or if too few queries were compared for that to mean much.
    pub fn finish(mut self, source: &str) {
        let drawn = self.counts.values().sum::<usize>();
        println!("{source}, seeds {:?}: {drawn} drawn, {:?}", self.seeds, self.counts);
        if let Some(folder) = env::var_os("MEANING_LOG") {
            fs::write(std::path::Path::new(&folder).join(format!("{source}.tsv")), &self.log).unwrap();
        }
        self.differences.sort();
        if let Some(folder) = env::var_os("MEANING_LOG") {
            let lines = self.differences.iter().map(|it| &it.1).join("\n");
            fs::write(std::path::Path::new(&folder).join(format!("{source}-differences.tsv")), lines)
                .unwrap();
        }
        let shortest = self.differences.iter().take(40).map(|it| &it.1).join("\n");
        assert!(shortest.is_empty(), "{} of {drawn} queries differ:\n{shortest}", self.differences.len());
        let equal = self.counts.get(&Verdict::Equal).copied().unwrap_or(0);
        assert!(equal > drawn / 5, "only {equal} of {drawn} queries gave the source's rows, and some at all");
    }
}

pub async fn verdict<S: Source>(
    case: &Case<S::Query>,
    outcome: Outcome,
    source: &mut S,
) -> (Verdict, String) {
    let served = match outcome {
        Err(_) => return (Verdict::Differs, "the compiler panicked".into()),
        Ok(Err(Diagnostic { message, fix, .. })) if case.is_everyday || fix.is_empty() => {
            return (Verdict::Differs, format!("wrongly refused: {message}\t{fix}"));
        }
        Ok(Err(Diagnostic { message, fix, .. })) => return (Verdict::Refused, format!("{message}\t{fix}")),
        Ok(Ok(served)) => served,
    };
    let (verdict, detail) = compare(case, &served, &case.question, source).await;
    if verdict == Verdict::Unanswered && case.is_everyday {
        return (Verdict::Differs, detail);
    }
    (verdict, detail)
}

async fn compare<S: Source>(
    case: &Case<S::Query>,
    served: &Served,
    question: &Question<S::Query>,
    source: &mut S,
) -> (Verdict, String) {
    let Some(exact) = source.ask(&question.exact).await else {
        return (Verdict::Unanswered, "the source has no answer".into());
    };
    if served.waits {
        let is_excused = !served.failed.is_empty() && !case.is_everyday;
        return (
            if is_excused { Verdict::Excused(Excuse::Waits) } else { Verdict::Differs },
            "the tablet waits".into(),
        );
    }
    let extra = served.rows.keys().filter(|id| !exact.contains_key(*id)).join(" ");
    if !extra.is_empty() {
        return (Verdict::Differs, format!("extra {extra}"));
    }
    let missing =
        |rows: &Rows| Ids::from_iter(rows.keys().filter(|id| !served.rows.contains_key(*id)).cloned());
    let mut lacking = missing(&exact);
    let detail =
        if lacking.is_empty() { String::new() } else { format!("missing {}", lacking.iter().join(" ")) };
    let mut verdict = if exact.is_empty() { Verdict::EqualAndEmpty } else { Verdict::Equal };
    if let Some((if_lacking, least)) = question.least.as_ref().filter(|_| !lacking.is_empty())
        && let Some(least) = source.ask(least).await
    {
        (lacking, verdict) = (&lacking & &missing(&least), *if_lacking);
    }
    if !lacking.is_empty() {
        let looks_up_a_failed_row = served.failed.iter().any(|id| may_look_up(&case.request.query, id));
        if case.is_everyday || !(lacking.is_subset(&served.failed) || looks_up_a_failed_row) {
            return (Verdict::Differs, detail);
        }
        verdict = Verdict::Excused(Excuse::NamedByStatus);
    }
    // MySQL prints what `json_extract` gives as JSON, and a tablet gets the value of that JSON.
    let is_its_json = |ours: &Json, theirs: Option<&str>| {
        case.request.query.starts_with("SELECT t.id, json_extract(") && theirs == Some(&ours.to_string())
    };
    // It prints a `ZEROFILL` number with its zeros.
    let is_filled = |ours: &Json, theirs: Option<&str>| {
        case.request.query.contains(".filled")
            && ours.as_u64().is_some_and(|it| theirs == Some(&format!("{it:04}")))
    };
    let agree = |ours, theirs| is_same(ours, theirs) || is_its_json(ours, theirs) || is_filled(ours, theirs);
    match served.rows.iter().find(|(id, ours)| !agree(ours, exact[*id].as_deref())) {
        Some((id, ours)) => {
            let theirs = exact[id].as_deref().unwrap_or("NULL");
            (Verdict::Differs, format!("value of row {id} is {ours}, and in the source {theirs}"))
        }
        None => (verdict, detail),
    }
}

/// Whether a subquery or a join can be decided by the row with this id. Most read only a range of ids. A denial that fails on a row
/// holds for everyone, whatever its other conditions say of that row.
fn may_look_up(query: &str, id: &str) -> bool {
    let range = |rest: &str| {
        let (low, _, high) = rest.split([' ', ')']).next_tuple()?;
        Some(low.parse::<usize>().ok()?..=high.parse().ok()?)
    };
    query.split(" AS o").skip(1).any(|rest| {
        let range = rest.split_once("id BETWEEN ").and_then(|it| range(it.1));
        range.zip(id.parse().ok()).is_none_or(|(range, id)| range.contains(&id))
    })
}

/// Whether a synced value is the one that the source printed. A fraction is compared to six digits, which is all that a `real` prints.
fn is_same(ours: &Json, theirs: Option<&str>) -> bool {
    let Some(theirs) = theirs else { return ours.is_null() };
    let text = ours.as_str().map_or_else(|| ours.to_string(), str::to_owned);
    let is_near = |a: f64, b: f64| (a - b).abs() <= 1e-6 * a.abs().max(b.abs()) + 1e-12;
    match (theirs, text.parse::<i128>(), theirs.parse::<i128>()) {
        _ if ours.is_null() => false,
        // Tablets get one zero for both.
        ("-0", Ok(0), _) => true,
        _ if text == theirs => true,
        // Tablets get an object or an array without the source's spaces.
        _ if text.starts_with(['{', '[']) => {
            theirs.parse::<Json>().is_ok_and(|it| text.parse().ok() == Some(it))
        }
        ("t" | "true", ..) if ours.is_number() => text == "1",
        ("f" | "false", ..) if ours.is_number() => text == "0",
        (_, Ok(_), Ok(_)) => false,
        _ => text.parse().ok().zip(theirs.parse().ok()).is_some_and(|(a, b)| is_near(a, b)),
    }
}
