//! Conditions on the clock, against Postgres's answer to the same SQL at the same time.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::Value;
use bucketsync_postgres_api::{Type, ValueOptions};
use bucketsync_rules::{ColumnType, Plan, Scratch, Severity, SourceColumn, SourceTable};
use bucketsync_testkit::Postgres;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;

const CONDITIONS: &str = "
    at > now() - interval '30 days' AND at < now() + interval '7 days'
    at >= CURRENT_TIMESTAMP - '1 month'::interval
    at <= now() + interval '1 year 2 mons -3 days 04:05:06.5'
    at > now() - interval '1.5 months' - interval '1' day
    local > localtimestamp - interval 'P1M2DT3H'
    local < now() + interval '2 weeks ago'
    now() BETWEEN at AND local
    now() NOT BETWEEN at AND local
    NOT (at < now() OR day > current_date)
    NOT (at < now() AND NOT local < now())
    (at > now()) IS NOT TRUE
    NOT ((at > now()) IS TRUE)
    (now() BETWEEN at AND local) IS FALSE
    NOT CASE WHEN n > 3 THEN at > now() ELSE now() BETWEEN day AND local END
    NOT coalesce(at > now(), local > now())
    coalesce(now() BETWEEN at AND local, true)
    coalesce(NOT at > now(), true)
    (at > now()) != true
    NOT (at > now()) <> (local > now())
    (at > now() OR local > now()) = false
    (at > now() AND local > now()) IS NULL
    at IS NULL OR at > now()
    coalesce(at, 'infinity') > now()
    now() BETWEEN at AND coalesce(local, now())
    NOT current_date BETWEEN day AND coalesce(at::date, current_date + 1)
    CASE WHEN n > 3 THEN now() ELSE now() - interval '1d' END > at
    at > now() - CASE WHEN n > 3 THEN interval '1 month' ELSE interval '36h' END
    day = current_date
    day != current_date
    day IN (current_date, current_date + 2)
    day NOT IN (current_date - 1, current_date)
    NOT day IN (current_date - 1, current_date)
    day BETWEEN current_date - n AND 7 + current_date
    day + n >= current_date
    day > now()
    day >= current_date - interval '3 months'
    at >= current_date
    at::date = now()::date
    date(local) < CAST(now() AS date)
    day - current_date <= 7
    current_date - day BETWEEN 0 AND 30
    current_date - at::date < n
    now() - at < interval '1 month'
    now() - at >= '2 days'
    at - now() > -interval '90 minutes'
    at + span > now()
    at > now() - span
    at + n * interval '1 day' > now()
    at > now() - interval '1 month' * n / 4
    at > now() - (n || ' days')::interval
    at > now() - make_interval(days => n, hours => 3)
    at > now() - (interval '1 day' + span::interval - interval '5 min')
    day + time_of_day > now()
    at >= date_trunc('month', now())
    at >= date_trunc('week', current_date) AND at < date_trunc('week', current_date) + interval '1 week'
    at < date_trunc('quarter', now() - interval '1 month')
    date_trunc('year', at) = date_trunc('year', now())
    date_trunc('hour', local) <= date_trunc('minute', now())
    at >= date_trunc('day', now(), 'America/Sao_Paulo')
    day = (now() AT TIME ZONE 'Europe/Berlin')::date
    (at AT TIME ZONE zone)::date = (now() AT TIME ZONE zone)::date
    local <= now() AT TIME ZONE zone
    local AT TIME ZONE zone > now()
    local > timezone('utc', now())
    at > ((now() AT TIME ZONE zone) - interval '1 month') AT TIME ZONE zone
    seconds > extract(epoch FROM now()) - 86400
    seconds * 1000 <= 1000 * extract(epoch FROM now() - interval '1 day')
    extract(epoch FROM now() - at) < 3600
    to_timestamp(seconds) > now()
    (doc ->> 'until')::timestamptz > now()
    doc ->> 'until' IS NOT NULL AND now() < timestamptz '2024-03-31 03:00+02'
    (doc ->> 'abroad')::date = current_date
    (doc ->> 'abroad')::timestamp > now() AND (doc ->> 'abroad')::timestamptz::date <= current_date
    at > timestamp '2024-03-31 09:00+09'
    at > '2024-03-31 09:00' AT TIME ZONE 'Asia/Tokyo'
    at::date >= '2024-03-31 12:00'
    at > local - interval '1 day' AND day <> date '2024-02-29'
    NOT at::date = day";

/// Ends of months, and changes of offset, one of which skips a midnight.
const AWKWARD_DAYS: [&str; 8] = [
    "2024-01-30",
    "2024-02-29",
    "2024-03-31",
    "2024-10-27",
    "2024-12-31",
    "2023-02-28",
    "2018-11-04",
    "2018-02-18",
];

fn random_row(random: &mut StdRng) -> String {
    let near = AWKWARD_DAYS.choose(random).unwrap();
    let mut time = || match random.random_range(0..16) {
        0 => "NULL::timestamp".to_owned(),
        1 => "timestamp 'infinity'".to_owned(),
        2 => "timestamp '-infinity'".to_owned(),
        3..8 => format!("timestamp '{near}' + interval '30 min' * {}", random.random_range(-4..8)),
        _ => format!("timestamp '{near}' + interval '1 us' * {}", random.random_range(-1i64 << 37..1 << 37)),
    };
    let [at, local, day] = [(); 3].map(|()| time());
    let span =
        ["NULL", "'1 mon'", "'-1 day +02:00'", "'1 year 3 days'", "'100:00:00.25'"].choose(random).unwrap();
    let zone = ["Europe/Berlin", "America/Sao_Paulo", "Asia/Kathmandu"].choose(random).unwrap();
    format!("({at}, {local}, {day}, nullif({}, 0), {span}::interval, '{zone}')", random.random_range(0..9))
}

#[tokio::test]
async fn a_row_passes_at_just_the_times_at_which_it_passes_in_postgres() {
    use ColumnType as C;
    let columns = [
        ("id", Type::Integer, C::Integer),
        ("at", Type::TimestampTz, C::Timestamp),
        ("local", Type::Timestamp, C::LocalTimestamp),
        ("day", Type::Date, C::Date),
        ("n", Type::Integer, C::Integer),
        ("span", Type::Text, C::Other),
        ("zone", Type::Text, C::Text),
        ("time_of_day", Type::Time, C::Time),
        ("seconds", Type::Integer, C::BigInteger),
        ("doc", Type::Json, C::Json),
    ];
    let (postgres, random) = (Postgres::start().unwrap(), &mut StdRng::seed_from_u64(1));
    let client = postgres.client().await.unwrap();
    let rows = (0..120).map(|_| random_row(random)).join(", ");
    let setup = format!(
        "SET TimeZone = 'UTC'; SET jit = off;
         CREATE TABLE t (id serial, at timestamptz, local timestamp, day date, n int, span interval, zone text,
           time_of_day time DEFAULT '09:30', seconds bigint, doc jsonb);
         INSERT INTO t (at, local, day, n, span, zone) VALUES {rows};
         UPDATE t SET seconds = extract(epoch FROM at) WHERE isfinite(at);
         UPDATE t SET doc = jsonb_build_object('until', at, 'abroad', to_char(at, 'YYYY-MM-DD HH24:MI+09:00'));
         CREATE TABLE finite AS SELECT * FROM t WHERE (isfinite(at) AND isfinite(day)) IS NOT FALSE"
    );
    client.batch_execute(&setup).await.unwrap();
    let names = columns.each_ref().map(|(name, ..)| *name);
    let rows = client.query(&format!("SELECT {}::text FROM t", names.join("::text, ")), &[]).await.unwrap();
    let described = columns.iter().map(|(name, _, class)| SourceColumn {
        name: (*name).into(),
        class: class.clone(),
        modifier: Default::default(),
        type_name: format!("{class:?}"),
        is_nullable: true,
    });
    let tables = [SourceTable {
        tag: None,
        key: Vec::new(),
        schema: "public".into(),
        name: "t".into(),
        columns: described.collect(),
    }];

    for condition in CONDITIONS.trim().lines() {
        let query = format!("SELECT id FROM t WHERE {condition}");
        let stream = json!({"s": {"query": query}});
        let configs = [
            json!({"bucket_definitions": {"b": {"data": [query]}}}),
            json!({"config": {"edition": 3}, "streams": stream}),
            json!({"config": {"edition": 3, "unstable_sqlite_expression_engine": true}, "streams": stream}),
        ];
        // Edition 1 reads a JSON null as text.
        for config in &configs[usize::from(condition.contains("doc"))..] {
            let plan = Plan::compile(&config.to_string()).unwrap_or_else(|why| panic!("{condition}: {why}"));
            let refusal = plan.review(&tables).into_iter().find(|it| it.severity == Severity::Error);
            assert_eq!(refusal, None, "{condition}");
            let timestamps_iso8601 = plan.value_options().timestamps_iso8601;
            let options = ValueOptions { timestamps_iso8601, ..ValueOptions::default() };
            let (bound, mut periods) = (plan.bind("public", "t", &names), BTreeMap::<i32, Vec<_>>::new());
            for row in &rows {
                let decode =
                    |nth: usize| row.get::<_, Option<_>>(nth).map(|it| columns[nth].1.decode(it, options));
                let values = (0..names.len()).map(|nth| decode(nth).unwrap_or(Value::Null)).collect_vec();
                let periods = periods.entry(row.get::<_, &str>(0).parse().unwrap()).or_default();
                let scratch = &mut Scratch::default();
                let outcome =
                    bound.evaluate_for_all_time(&values, &[], scratch, |period, _| periods.push(period));
                assert_eq!(outcome, Ok(()), "{condition}: {values:?}");
            }
            // Each row is tried on both sides of its own edges, and at some of the others'.
            let edges = |id| {
                periods[id].iter().flat_map(|it| [it.from, it.until]).filter(|it| (1..i64::MAX).contains(it))
            };
            let all = periods.keys().flat_map(edges).chain([1 << 50]).collect_vec();
            let trials = periods.keys().flat_map(|id| {
                let times = edges(id).chain(all.choose_multiple(random, 40).copied()).collect_vec();
                times.into_iter().flat_map(|time| [(*id, time - 1), (*id, time)])
            });
            let (ids, times): (Vec<_>, Vec<_>) = BTreeSet::from_iter(trials).into_iter().unzip();
            let then = condition.replace("now()", "moment").replace("CURRENT_TIMESTAMP", "moment");
            let then =
                then.replace("current_date", "moment::date").replace("localtimestamp", "moment::timestamp");
            let ask = |table| {
                format!(
                    "SELECT id, micros, ({then}) IS TRUE, format('%s at %s', {table}, moment)
                     FROM {table} JOIN unnest($1::int[], $2::bigint[]) trials (id, micros) USING (id),
                       LATERAL (SELECT timestamptz 'epoch' + micros * interval '1 us' AS moment) clock"
                )
            };
            let answers = match client.query(&ask("t"), &[&ids, &times]).await {
                // Before version 17, Postgres cannot subtract infinite times.
                Err(error) if format!("{error:?}").contains("cannot subtract infinite") => {
                    client.query(&ask("finite"), &[&ids, &times]).await
                }
                answers => answers,
            };
            let answers = answers.unwrap_or_else(|error| panic!("{condition}: {error:?}"));
            for answer in &answers {
                let passes = periods[&answer.get(0)].iter().any(|it| it.contains(answer.get::<_, i64>(1)));
                assert_eq!(passes, answer.get::<_, bool>(2), "{config}: {}", answer.get::<_, &str>(3));
            }
            assert!(
                !answers.iter().map(|it| it.get::<_, bool>(2)).all_equal(),
                "{condition} tells no rows apart"
            );
        }
    }
}
