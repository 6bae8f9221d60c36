//! Grants and denials by two clocks, and the uses of the clock that are refused. Ingest's tests compare conditions with Postgres.

use std::collections::BTreeSet;

use bucketsync_model::{Catalog, FarTime, Period, Value};
use bucketsync_rules::{DefinitionKind, Limits, Plan, Revision, RowPlace, Scratch, Severity, UNKNOWN_ROW};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value as Json, json};

use crate::world::{World, compile, compile_stored, definition, stream, user};

const SECOND: i64 = 1_000_000;
const GRANTED: &str =
    "site IN (SELECT site FROM grants WHERE who = auth.user_id() AND now() >= since AND now() < until)";
const UNBLOCKED: &str = "NOT EXISTS (SELECT 1 FROM grants WHERE grants.site = docs.site AND grants.who = auth.user_id() \
                         AND now() >= grants.since AND now() < grants.until)";

fn tables() -> Json {
    json!({
        "docs": [{"id": 1, "site": 1, "body": "b", "at": "1970-01-01 00:01:40Z"}],
        "grants": [{"who": "ada", "site": 1, "since": "1970-01-01 00:01:40Z", "until": "1970-01-01 00:03:20Z"}],
    })
}

/// Whether Ada gets the row at these seconds by the source's clock and the node's, and when the node has to look again.
fn outcome(condition: &str, source: i64, node: i64) -> (bool, Option<i64>) {
    let mut world = World::new(compile(&stream(&format!("SELECT * FROM docs WHERE {condition}"))));
    world.scratch = Scratch::at(source * SECOND);
    world.fill(tables());
    let mut querier = world.querier(&json!({"claims": {"sub": "ada", "ends": 150}}));
    querier.set_time(node * SECOND);
    let reached = querier.reach(&world.plan, Limits::default(), world.lookup()).unwrap();
    let has_row =
        reached.buckets.into_iter().any(|it| world.buckets.contains_key(&(it.definition, it.parameters)));
    (has_row, reached.until.map(|until| until / SECOND))
}

#[test]
fn a_grant_needs_both_clocks_and_a_denial_either() {
    for (source, node, granted, unblocked) in [
        (50, 50, (false, None), (true, Some(105))),
        (100, 99, (true, Some(205)), (false, None)),
        (199, 201, (true, Some(205)), (false, None)),
        (200, 200, (false, None), (true, None)),
        // The source is away.
        (50, 105, (false, None), (false, None)),
        (150, 205, (false, None), (false, None)),
        // Its clock has jumped.
        (150, 50, (false, Some(95)), (false, None)),
    ] {
        assert_eq!(outcome(GRANTED, source, node), granted, "{source} {node}");
        assert_eq!(outcome(UNBLOCKED, source, node), unblocked, "{source} {node}");
    }
}

#[test]
fn a_grant_ends_by_the_nodes_clock_wherever_it_stands() {
    for condition in [
        "site IN (WITH RECURSIVE mine AS (SELECT site FROM grants WHERE who = auth.user_id() AND until > now() \
         UNION SELECT docs.id FROM docs JOIN mine ON docs.site = mine.site) SELECT site FROM mine)",
        "NOT EXISTS (SELECT 1 FROM docs d WHERE d.site = docs.site AND NOT EXISTS (SELECT 1 FROM grants g \
         WHERE g.site = d.site AND g.until > now()))",
        "site IN (SELECT CASE WHEN until > now() THEN site END FROM grants WHERE who = auth.user_id())",
        "site IN (SELECT site FROM grants WHERE CASE WHEN until > now() THEN who END = auth.user_id())",
        "to_timestamp(auth.parameter('ends')) > now()",
        "auth.parameter('ends') > unixepoch()",
    ] {
        assert!(matches!(outcome(condition, 120, 120), (true, Some(121..=205))), "{condition}");
        assert!(!outcome(condition, 120, 205).0, "{condition}");
    }
}

/// `@` stands for a condition on the clock that ends at 200 s, and then for one that begins at 100 s.
#[test]
fn wherever_the_clock_stands_an_outage_grants_no_more_or_the_query_is_refused() {
    const ENDING: (bool, bool) = (true, false);
    const BEGINNING: (bool, bool) = (false, true);
    const BOTH: (bool, bool) = (true, true);
    const NEITHER: (bool, bool) = (false, false);
    const OLD: &str = "b.who = ME AND docs.since < now() - interval '30 days'";
    let granted = |test| format!("site IN (SELECT site FROM grants t WHERE {test})");
    let denied = |test| format!("NOT EXISTS (SELECT 1 FROM grants t WHERE t.site = docs.site AND {test})");
    let tree = |columns: &str, inner: &str, outer: &str| {
        format!(
            "site IN (WITH RECURSIVE r (site, since, until) AS (SELECT {columns} FROM grants t WHERE who = ME AND {inner} \
             UNION SELECT d.id, r.since, r.until FROM docs d JOIN r ON d.site = r.site) SELECT site FROM r t WHERE {outer})"
        )
    };
    let conditions = [
        ("ME IN readers AND @".into(), BOTH),
        ("CASE WHEN @ THEN site END = 1 AND who = ME".into(), BOTH),
        ("@ AND who = iif(auth.parameter('days') < unixepoch(), ME, 'bo')".into(), BOTH),
        (
            granted(
                "who = ME AND @ AND EXISTS (SELECT 1 FROM docs d WHERE coalesce(d.since, t.since) <= now() + interval '1 day')",
            ),
            BOTH,
        ),
        (format!("who = ME AND @ AND NOT EXISTS (SELECT 1 FROM grants b WHERE {OLD})"), BOTH),
        ("ME IN (CASE WHEN @ THEN readers ELSE '[]' END)".into(), NEITHER),
        ("iif(@, readers, '[]') && auth.parameter('names')".into(), NEITHER),
        ("who = ME AND now() >= CASE WHEN @ THEN since END".into(), NEITHER),
        ("site IN (SELECT id FROM grants t WHERE ME IN iif(@, readers, '[]'))".into(), NEITHER),
        (granted("ME IN iif(@, readers, '[]')"), NEITHER),
        (granted("who IN iif(@, auth.parameter('names'), '[]')"), NEITHER),
        (granted("CASE WHEN @ THEN 'bo' ELSE who END = ME"), NEITHER),
        (granted("CASE WHEN @ THEN who END = ME"), ENDING),
        (granted("iif(@, who = ME, false)"), ENDING),
        (granted("who = ME AND NOT CASE WHEN @ THEN 'bo' END = ME"), NEITHER),
        (granted("who = ME AND CASE WHEN auth.parameter('days') = 1 THEN true ELSE @ END"), ENDING),
        (granted("who = ME AND @ - auth.parameter('days') * interval '1 day'"), ENDING),
        (granted("who = ME AND (@ OR auth.parameter('days') = 1)"), BOTH),
        (granted("who = ME AND @ AND coalesce(until, now()) > to_timestamp(auth.parameter('days'))"), BOTH),
        ("site IN (SELECT CASE WHEN @ THEN site END FROM grants t WHERE who = ME)".into(), ENDING),
        (denied("who = ME AND @"), BOTH),
        (denied("ME IN iif(@, readers, '[]')"), NEITHER),
        (denied("CASE WHEN @ THEN who END = ME"), BEGINNING),
        (granted("who = ME AND NOT EXISTS (SELECT 1 FROM grants b WHERE b.who = ME AND @)"), BEGINNING),
        ("who = ME AND NOT EXISTS (SELECT 1 FROM grants b WHERE b.who = ME AND @)".into(), ENDING),
        ("who = ME AND (NOT @ OR NOT EXISTS (SELECT 1 FROM grants b WHERE b.who = ME))".into(), BOTH),
        (tree("site, since, until", "@", "true"), BOTH),
        (tree("site, since, until", "true", "@"), ENDING),
        (tree("iif(@, site, NULL), since, until", "true", "true"), NEITHER),
    ];
    let streams =
        conditions.map(|(it, accepted)| (stream(&format!("SELECT * FROM docs WHERE {it}")), accepted));
    let definitions = [
        ("SELECT request.user_id() AS me", "bucket.me IN iif(@, readers, '[]')", NEITHER),
        (
            "SELECT iif(@, site, NULL) AS site FROM grants t WHERE who = request.user_id()",
            "site = bucket.site",
            ENDING,
        ),
    ];
    let definitions = definitions.map(|(parameters, test, accepted)| {
        (definition(parameters, &format!("SELECT * FROM docs WHERE {test}")), accepted)
    });
    let rows = json!([{
        "id": 1, "site": 1, "who": "ada", "readers": ["ada"], "since": "1970-01-01 00:01:40Z", "until": "1970-01-01 00:03:20Z",
    }]);
    let mut wrong = Vec::new();
    for (form, (if_ending, if_beginning)) in streams.into_iter().chain(definitions) {
        for (test, is_accepted) in [("until > now()", if_ending), ("since <= now()", if_beginning)] {
            let table = if form.contains("grants t") { "t" } else { "docs" };
            let config = form.replace('@', &format!("{table}.{test}")).replace("ME", "auth.user_id()");
            let has_row = |source: i64, node: i64| {
                let mut world = World::new(Plan::compile_joined(&config).expect(&config));
                world.scratch = Scratch::at(source * SECOND);
                world.fill(json!({"docs": rows, "grants": rows}));
                world.join(|| false);
                let mut querier =
                    world.querier(&json!({"claims": {"sub": "ada", "names": ["ada"], "days": 0}}));
                querier.set_time(node * SECOND);
                let buckets = querier.resolve(&world.plan, Limits::default(), world.lookup()).unwrap();
                buckets.into_iter().any(|it| world.buckets.contains_key(&(it.definition, it.parameters)))
            };
            let (before, after) = if test.starts_with("until") { (150, 210) } else { (50, 110) };
            assert_ne!(has_row(before, before), has_row(after, after), "{config}");
            // One that has been deployed still compiles, and its faults hold its readers.
            let plan = compile_stored(&config).unwrap();
            let is_refused = plan.review(&[]).iter().any(|it| it.severity == Severity::Error);
            assert_eq!(is_refused, !plan.faults(&[]).is_empty(), "{config}");
            let leaks = has_row(before, after);
            if is_refused == is_accepted || leaks && !is_refused {
                wrong.push(format!("refused: {is_refused}, leaks: {leaks}, {config}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn a_parent_in_a_window_has_no_deadline_and_a_grant_that_ends_has_one() {
    for (subquery, is_window) in [
        ("id FROM orders WHERE at > now() - interval '30 days'", true),
        ("id FROM orders WHERE day BETWEEN current_date AND current_date + 7", true),
        ("id FROM orders WHERE published <= now()", true),
        ("id FROM orders WHERE (until IS NULL OR until > now())", false),
        ("id FROM orders WHERE until > unixepoch()", false),
        ("id FROM orders WHERE until >= date_trunc('day', now())", false),
        ("id FROM orders WHERE at >= date_trunc('month', now())", true),
        ("CASE WHEN until > now() THEN order_id END FROM shares WHERE true", false),
        ("order_id FROM shares WHERE since <= now()", true),
        ("order_id FROM shares WHERE since > now() - interval '8 hours'", false),
    ] {
        let query = format!("SELECT * FROM t WHERE order_id IN (SELECT {subquery} AND who = auth.user_id())");
        let query = if subquery.contains("shares") { query.replacen("order_id", "id", 1) } else { query };
        let plan = Plan::compile_joined(&stream(&query)).unwrap();
        let is_joined = plan.definitions().iter().any(|it| it.is_joined());
        let has_deadlines =
            plan.definitions().iter().any(|it| it.kind == DefinitionKind::Lookup && it.role().is_none());
        assert_eq!((is_joined, has_deadlines), (!subquery.contains("CASE"), !is_window), "{query}");
        for synced in plan.definitions().iter().filter(|it| it.kind == DefinitionKind::Data) {
            assert!(plan.granted_for_a_time().any(|it| it.fingerprint == synced.fingerprint), "{query}");
        }
    }
}

/// Row `n` ends at the `n`th of `ENDS`, in each of the forms that ingest works into a bucket's rows.
#[test]
fn a_node_ends_filed_grants_on_time_and_takes_no_other() {
    const START: i64 = 1_800_000_000;
    const ENDS: [i64; 9] = [2, 30, 31, 599, 601, 7200, 7321, 200_001, 8_000_001];
    let mine = "who = auth.user_id() AND to_timestamp(until) > now()";
    let parameters = "SELECT request.user_id() AS me";
    let configs = [
        mine.to_owned(),
        format!("id IN (SELECT id FROM parents WHERE {mine})"),
        format!("id IN (SELECT item FROM shares WHERE {mine})"),
        format!("id IN (SELECT serial FROM parents WHERE item IN (SELECT item FROM shares WHERE {mine}))"),
        "to_timestamp(until) > now() AND id IN (SELECT item FROM shares WHERE who = auth.user_id())".into(),
    ];
    let configs = configs.map(|condition| stream(&format!("SELECT * FROM docs WHERE {condition}")));
    let legacy =
        definition(parameters, "SELECT * FROM docs WHERE who = bucket.me AND to_timestamp(until) > now()");
    let row = |(id, end)| json!({"id": id, "item": id, "serial": id, "who": "ada", "until": START + end});
    let rows = Json::from_iter(ENDS.into_iter().enumerate().map(row));
    let times = BTreeSet::from_iter(
        ENDS.iter().flat_map(|end| [-86_401, -601, -600, -300, -2, -1, 0, 4, 9].map(|it| (end + it).max(0))),
    );
    for (config, source) in
        configs.iter().chain([&legacy]).flat_map(|it| times.iter().map(move |time| (it, *time)))
    {
        let mut world = World::new(Plan::compile_joined(config).unwrap());
        world.scratch = Scratch::at((START + source) * SECOND);
        world.fill(json!({"docs": rows, "parents": rows, "shares": rows}));
        let random = &mut StdRng::seed_from_u64(source as u64);
        world.join(|| random.random());
        let at = |node: i64| {
            let mut querier = world.querier(&user("ada"));
            querier.set_time((START + node) * SECOND);
            let reached = querier.reach(&world.plan, Limits::default(), world.lookup()).unwrap();
            let buckets = reached
                .buckets
                .into_iter()
                .filter_map(|it| world.buckets.get(&(it.definition, it.parameters)));
            let ends =
                BTreeSet::from_iter(buckets.flatten().map(|row| ENDS[row.id.parse::<usize>().unwrap()]));
            (ends, reached.until.map_or(i64::MAX, |until| until / SECOND - START))
        };
        for &node in times.range(source..) {
            let (ends, until) = at(node);
            let is_right = |end: &i64| match ends.contains(end) {
                true => *end > source && node < end + 9 && until <= end + 9,
                false => *end <= node,
            };
            assert!(ENDS.iter().all(is_right), "{config}: {ends:?} until {until}, at {source} and {node}");
        }
    }
}

#[test]
fn a_long_outage_leaves_the_grants_that_last() {
    let mut world = World::new(compile(&stream(
        "SELECT * FROM docs WHERE who = auth.user_id() AND (until IS NULL OR to_timestamp(until) > now())",
    )));
    world.scratch = Scratch::at(0);
    let docs = [(1, Some(700)), (2, Some(30_000_000)), (3, None)];
    world.fill(json!({"docs": docs.map(|(id, until)| json!({"id": id, "who": "ada", "until": until}))}));
    let rows_at = |node: i64| {
        let mut querier = world.querier(&user("ada"));
        querier.set_time(node * SECOND);
        let buckets = querier.resolve(&world.plan, Limits::default(), world.lookup()).unwrap().into_iter();
        let rows = buckets.filter_map(|it| world.buckets.get(&(it.definition, it.parameters))).flatten();
        BTreeSet::from_iter(rows.map(|row| &*row.id))
    };
    assert_eq!(rows_at(300), ["1", "2", "3"].into());
    assert_eq!(rows_at(710), ["2", "3"].into());
}

#[test]
fn distinct_ends_count_towards_the_limits_only_while_spares_are_served() {
    let query = "SELECT * FROM docs WHERE who = auth.user_id() AND to_timestamp(until) > now()";
    let mut world = World::new(compile(&stream(query)));
    world.scratch = Scratch::at(0);
    // Two rows share each spare.
    let docs = |who: &'static str, ends: i64| {
        (0..2 * ends).map(move |n| json!({"id": format!("{who}{n}"), "who": who, "until": 702 + 2 * n}))
    };
    world.fill(json!({"docs": Vec::from_iter(docs("ada", 10_000).chain(docs("bo", 10_001)))}));
    let buckets = |who, node: i64| {
        let mut querier = world.querier(&user(who));
        querier.set_time(node * SECOND);
        querier.resolve(&world.plan, Limits::default(), world.lookup()).ok().map(|it| it.len())
    };
    assert_eq!([buckets("ada", 300), buckets("bo", 300)], [Some(2); 2]);
    assert_eq!([buckets("ada", 710), buckets("bo", 710)], [Some(10_000), None]);
}

#[test]
fn near_ends_count_only_towards_the_bytes_of_a_request() {
    let query = "SELECT * FROM offers WHERE zone IN (SELECT zone FROM members WHERE who = auth.user_id()) \
                 AND to_timestamp(until) > now()";
    let mut world = World::new(compile(&stream(query)));
    world.scratch = Scratch::at(0);
    let members = |who: &'static str, zones| (0..zones).map(move |zone| json!({"who": who, "zone": zone}));
    let offers = (0..60_000).map(|n| json!({"id": n, "zone": n % 500, "until": 100 + n / 500 * 4}));
    let members = Vec::from_iter(members("ada", 300).chain(members("bo", 500)));
    world.fill(json!({"members": members, "offers": Vec::from_iter(offers)}));
    let buckets = |who| {
        let mut querier = world.querier(&user(who));
        querier.set_time(0);
        let buckets = querier.resolve(&world.plan, Limits::default(), world.lookup());
        buckets.map(|it| it.len()).map_err(|error| error.is_about_size())
    };
    assert_eq!([buckets("ada"), buckets("bo")], [Ok(300 * 122), Err(true)]);
}

#[test]
fn ends_on_the_hour_take_buckets_only_for_short_grants() {
    let query = "SELECT * FROM docs WHERE who = auth.user_id() AND to_timestamp(since) <= now() AND to_timestamp(until) > now()";
    let mut world = World::new(compile(&stream(query)));
    world.scratch = Scratch::at(100 * 3600 * SECOND);
    let row = |since: i64, until: i64| json!({"id": until, "who": "ada", "since": since * 3600, "until": until * 3600});
    world.fill(json!({"docs": Vec::from_iter((110..140).map(|end| row(1, end)).chain([row(99, 107)]))}));
    let mut querier = world.querier(&user("ada"));
    querier.set_time(100 * 3600 * SECOND);
    let buckets = querier.resolve(&world.plan, Limits::default(), world.lookup()).unwrap();
    let expected = [-1, 0, 107 * 3600].map(|slot| format!(r#"[{slot},"ada"]"#));
    assert_eq!(Vec::from_iter(buckets.into_iter().map(|it| it.parameters)), expected);
}

#[test]
fn a_config_that_was_stored_without_spares_keeps_its_fingerprints() {
    let config = stream(
        "SELECT * FROM docs WHERE until > now() AND (who = auth.user_id() \
         OR order_id IN (SELECT id FROM orders WHERE who = auth.user_id() AND now() BETWEEN since AND until) \
         OR id IN (SELECT doc FROM shares WHERE who = auth.user_id() AND until > now()))",
    );
    let joins = Plan::compile_joined(&config).unwrap().joins();
    let plan =
        Plan::compile_stored(&Catalog { config, joins, language_revision: 3, ..Catalog::default() }).unwrap();
    assert_eq!(plan.definitions().iter().fold(0, |all, it| all ^ it.fingerprint.0), 938901731646449199);
}

#[test]
fn why_a_row_is_not_granted_says_nothing_of_the_buckets_of_near_ends() {
    let query = "SELECT * FROM docs WHERE to_timestamp(until) > now() AND crew IN (SELECT crew FROM members WHERE who = auth.user_id())";
    let mut world = World::new(compile(&stream(query)));
    world.scratch = Scratch::at(0);
    world.fill(json!({
        "docs": [{"id": 1, "crew": 1, "until": 100_000}, {"id": 2, "crew": 2, "until": 100_000}],
        "members": [{"who": "ada", "crew": 1}],
    }));
    let definition = world.plan.definitions().iter().position(|it| it.kind == DefinitionKind::Data).unwrap();
    let mut querier = world.querier(&user("ada"));
    querier.set_time(0);
    let why = querier.denials(
        &world.plan,
        Limits::default(),
        &RowPlace { definition, keys: ["[-1,2]".into(), "[100000,2]".into()].into(), ..RowPlace::default() },
        |definition, key, visit| world.lookup()(definition, key, visit),
    );
    assert!(matches!(&why[..], [why] if why.contains("members")), "{why:?}");
}

#[test]
fn without_a_time_nothing_is_granted() {
    for condition in [GRANTED, UNBLOCKED, "NOT at > now()"] {
        let world = World::of(&stream(&format!("SELECT * FROM docs WHERE {condition}")), tables());
        assert_eq!(world.ids(&user("ada")), "", "{condition}");
    }
}

#[test]
fn a_mask_can_lift_at_a_time() {
    let plan = compile(&stream("SELECT id, CASE WHEN at <= now() THEN 'shown' END AS body FROM docs"));
    let (row, mut outputs) = ([Value::Integer(1), Value::Text("1970-01-01 00:00:01Z".into())], Vec::new());
    let bound = plan.bind("public", "docs", &["id", "at"]);
    let keep = |period: Period, output: bucketsync_rules::Output| {
        outputs.push((period.from..period.until, output.data.contains("shown")))
    };
    bound.evaluate_for_all_time(&row, &[], &mut Scratch::default(), keep).unwrap();
    assert_eq!(outputs, [(i64::MIN..SECOND, false), (SECOND..i64::MAX, true)]);
}

#[test]
fn a_denial_whose_row_changes_too_often_holds() {
    let plan = compile(&stream(
        "SELECT * FROM docs WHERE NOT EXISTS (SELECT 1 FROM rota, json_each(rota.days) d WHERE d.value = current_date)",
    ));
    let days = json!(Vec::from_iter((2000..2200).map(|year| format!("{year}-01-01")))).to_string();
    let (bound, mut last) = (plan.bind("public", "rota", &["days"]), None);
    let keep = |period: Period, output: bucketsync_rules::Output| {
        last = Some((period.until, output.data.to_owned()))
    };
    let error = bound.evaluate_for_all_time(&[Value::Text(days.into())], &[], &mut Scratch::default(), keep);
    assert!(error.unwrap_err().reason.contains("over 256 times"));
    assert_eq!(last, Some((i64::MAX, UNKNOWN_ROW.into())));
}

/// Fills each `?` with some form of time, whether or not the types fit.
fn fill(form: &str, depth: u32, random: &mut StdRng) -> String {
    const LEAVES: &str = "now();now();current_date;docs.at;docs.at;docs.site;g.until;interval '1 mon';'2 days';7;NULL;\
                          'infinity';auth.parameter('ends')";
    const CALLS: &str = "(? + ?);(? - ?);(? - ?);(? * ?);(?)::date;(?)::interval;coalesce(?, ?);date_trunc('week', ?);\
                         CASE WHEN ? < ? THEN ? END;extract(epoch FROM ?);to_timestamp(?);(? AT TIME ZONE 'Europe/Berlin')";
    let mut parts = form.split('?');
    let mut text = parts.next().unwrap().to_owned();
    for part in parts {
        let forms = if random.random_range(0..=depth) == 0 { LEAVES } else { CALLS };
        let operand = fill(forms.split(';').choose(random).unwrap(), depth.saturating_sub(1), random);
        text.extend([&operand, part]);
    }
    text
}

#[test]
fn any_mix_of_times_is_refused_for_a_reason_or_runs() {
    let (random, mut accepted) = (&mut StdRng::seed_from_u64(1), 0);
    for _ in 0..2000 {
        let test = fill(
            " ? < ?; ? = ?;NOT ? BETWEEN ? AND ?; ? IN (?, ?)".split(';').choose(random).unwrap(),
            2,
            random,
        );
        let negation = if random.random() { "NOT" } else { "" };
        let query =
            format!("SELECT * FROM docs WHERE {negation} EXISTS (SELECT 1 FROM grants g WHERE {test})");
        match Plan::compile(&stream(&query)) {
            Ok(plan) => {
                let mut world = World::new(plan);
                world.scratch = Scratch::at(150 * SECOND);
                world.fill(tables());
                assert!(
                    world.errors.iter().all(|it| !it.reason.contains("clock")),
                    "{query}: {:?}",
                    world.errors
                );
                let mut querier = world.querier(&json!({"claims": {"ends": 1e300}}));
                querier.set_time(i64::MAX);
                querier.reach(&world.plan, Limits::default(), world.lookup()).unwrap();
                accepted += 1;
            }
            Err(errors) => {
                assert!(!["deep", "large"].iter().any(|it| errors.0[0].message.contains(it)), "{query}")
            }
        }
    }
    assert!(accepted > 100, "{accepted}");
}

#[test]
fn what_cannot_be_indexed_is_refused_with_what_to_write() {
    for (query, message, fix) in [
        ("SELECT id, now() - at AS age FROM t", "can only be", "at > now() - interval"),
        ("SELECT * FROM t WHERE now()", "can only be", "compare a column"),
        ("SELECT * FROM t WHERE at LIKE now()::text", "can only be", "compare a column"),
        ("SELECT * FROM t WHERE at > substring(now(), 1, 7)", "can only be", "date_trunc"),
        ("SELECT * FROM t WHERE n = extract(epoch FROM now()) % 2", "can only be", "compare a column"),
        (
            "SELECT * FROM t WHERE n > extract(epoch FROM now())::bigint",
            "cast to a number",
            "leave the cast out",
        ),
        ("SELECT * FROM t WHERE n = extract(dow FROM now())", "only `epoch`", "date_trunc"),
        ("SELECT * FROM t WHERE opens < current_time", "time of day", "compare a column"),
        ("SELECT * FROM t WHERE now() - span > current_date", "both sides", "compare a column"),
        ("SELECT * FROM t WHERE current_date IN days", "can only be", "compare a column"),
        ("SELECT * FROM t WHERE during @> now()", "range", "'lower'"),
        ("SELECT * FROM t WHERE at > 'now'::timestamptz", "`now()`", "constant"),
        ("SELECT * FROM t WHERE at > now() - interval '30 dais'", "'30 days'", "constant"),
        ("SELECT * FROM t WHERE at > now() - interval '1e30 days'", "'30 days'", "constant"),
        ("SELECT * FROM t WHERE at > now() - interval '9999999999999999999 days'", "5,000 years", "constant"),
        ("SELECT * FROM t WHERE at > now() - 30", "n * interval '1 day'", "constant"),
        ("SELECT * FROM t WHERE at > now() AT TIME ZONE 'CET'", "Europe/Berlin", "constant"),
        ("SELECT * FROM t WHERE at > date_trunc('fortnight', now())", "'week'", "constant"),
        ("SELECT * FROM t WHERE day > current_date - 1 - 1 - 1 - 1 - 1 - 1 - 1 - 1", "8 operations", "add"),
        ("SELECT * FROM t WHERE day > current_date - auth.parameter('days')", "same for every user", "OR"),
    ] {
        let error = &Plan::compile(&stream(query)).err().unwrap_or_else(|| panic!("accepted: {query}")).0[0];
        assert!(error.message.contains(message) && error.fix.contains(fix), "{query}: {error:?}");
    }
}

#[test]
fn a_constant_near_the_end_of_9999_does_not_change_what_its_neighbours_match() {
    let infinity = [FarTime { text: "infinity", synced: "9999-12-31" }.value()];
    for (condition, holds) in [
        ("day IN ('9999-12-30', '9999-12-31')", false),
        ("day NOT IN ('9999-12-30', 'infinity')", false),
        ("nullif(day, '9999-12-30') = 'infinity'", true),
        ("nullif(day, '9999-12-31') > '9999-01-01'", true),
        ("CASE WHEN day = 'infinity' THEN '0000' END = '0000'", true),
        ("substring(day, 1, 4) IN ('9999', '0000')", true),
    ] {
        let (plan, mut is_found) =
            (compile(&stream(&format!("SELECT 1 AS id FROM t WHERE {condition}"))), false);
        let table = plan.bind("public", "t", &["day"]);
        table.evaluate(&infinity, &mut Scratch::default(), |_| is_found = true).unwrap();
        assert_eq!(is_found, holds, "{condition}");
    }
}

#[test]
fn a_stored_config_still_finds_infinity_by_the_end_of_9999() {
    let row = [Value::Text("9999-12-31".into()), FarTime { text: "infinity", synced: "9999-12-31" }.value()];
    for (condition, is_found_anew) in [("day = '9999-12-31'", false), ("substring(day, 1, 4) = '9999'", true)]
    {
        let config = stream(&format!("SELECT 1 AS id FROM t WHERE {condition}"));
        let stored = Catalog {
            config: config.clone(),
            language_revision: Revision::Editions as u32,
            ..Catalog::default()
        };
        let [old, new] = [Plan::compile_stored(&stored).unwrap(), compile(&config)].map(|plan| {
            let mut is_found = false;
            plan.bind("public", "t", &["day"])
                .evaluate(&row, &mut Scratch::default(), |_| is_found = true)
                .unwrap();
            (is_found, plan.definitions()[0].fingerprint)
        });
        assert_eq!((old.0, new.0, old.1 == new.1), (true, is_found_anew, is_found_anew), "{condition}");
    }
}

#[test]
fn an_expiry_that_would_count_as_a_window_is_refused() {
    let of_parent = "SELECT * FROM photos WHERE order_id IN (SELECT id FROM orders WHERE owner = auth.user_id() AND TEST)";
    let of_share =
        "SELECT * FROM docs WHERE id IN (SELECT doc_id FROM shares WHERE user_id = auth.user_id() AND TEST)";
    let of_lookup =
        "SELECT * FROM jobs WHERE crew IN (SELECT crew FROM members WHERE user_id = auth.user_id() AND TEST)";
    let of_row = "SELECT * FROM passes WHERE owner = auth.user_id() AND TEST";
    let of_crew =
        "SELECT * FROM jobs WHERE crew IN (SELECT crew FROM members WHERE user_id = auth.user_id()) AND TEST";
    for (test, refused) in [
        ("until - now() > interval '0'", &[of_parent, of_row, of_crew][..]),
        ("now() - until < interval '0'", &[of_parent, of_row, of_crew]),
        ("until - current_date >= 0", &[of_parent, of_row]),
        ("until > now() + interval '1 hour'", &[of_parent]),
        ("until - interval '1 hour' > now()", &[]),
        ("until > now() - interval '30 days'", &[]),
        ("until BETWEEN now() + interval '1 day' AND now() + interval '7 days'", &[]),
    ] {
        for query in [of_parent, of_share, of_lookup, of_row, of_crew] {
            let config =
                json!({"config": {"edition": 3}, "streams": {"s": {"query": query.replace("TEST", test)}}});
            let plan = Plan::compile_joined(&config.to_string()).unwrap();
            let is_refused = plan.review(&[]).iter().any(|it| it.fix.contains("until > now()"));
            assert_eq!(
                [is_refused, !plan.faults(&[]).is_empty()],
                [refused.contains(&query); 2],
                "{query}: {test}"
            );
        }
    }
}

#[test]
fn a_number_is_not_read_as_the_date_that_its_digits_spell() {
    let plan = compile(&stream("SELECT id FROM t WHERE at > now()"));
    let outputs = |at: bucketsync_model::Value| {
        let (mut count, row) = (0, [bucketsync_model::Value::Integer(1), at]);
        plan.bind("public", "t", &["id", "at"])
            .evaluate(&row, &mut Scratch::at(0), |_| count += 1)
            .map(|()| count)
            .ok()
    };
    assert_eq!(outputs(bucketsync_model::Value::Text("2099-01-01".into())), Some(1));
    assert_eq!(outputs(bucketsync_model::Value::Integer(20990101)), None);
}
