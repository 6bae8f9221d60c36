//! Which queries may keep the first rows or the totals of each group, and what rules make of them with no ingest.

use bucketsync_model::Value;
use bucketsync_rules::{
    ClientType, Collation, ColumnType, Folding, Groups, Plan, Schema, Scratch, Severity, SourceColumn,
    SourceTable, Star, TypeModifier, View,
};
use serde_json::json;

use crate::world::{compile, definition, stream};

const MINE: &str = "a IN (SELECT a FROM u WHERE who = auth.user_id())";

fn table() -> SourceTable {
    use ColumnType as C;
    let classes = [
        ("id", C::Integer),
        ("a", C::Integer),
        ("n", C::Integer),
        ("who", C::Text),
        ("name", C::CollatedText),
        ("mail", C::CaselessText),
        ("ratio", C::Float),
        ("price", C::Numeric),
        ("at", C::Timestamp),
        ("level", C::Enum(vec!["low".into()])),
        ("doc", C::Json),
    ];
    let columns = classes.map(|(name, class)| SourceColumn {
        name: name.into(),
        type_name: format!("{class:?}"),
        class,
        modifier: TypeModifier::None,
        is_nullable: true,
    });
    SourceTable {
        tag: None,
        schema: "public".into(),
        name: "t".into(),
        key: vec!["id".into()],
        columns: columns.into(),
    }
}

/// The first error's message and fix.
fn error(config: &str, table: SourceTable) -> Option<String> {
    let found = Plan::compile(config).map_or_else(|errors| errors.0, |plan| plan.review(&[table]));
    found
        .into_iter()
        .find(|it| it.severity == Severity::Error)
        .map(|it| format!("{}: {}", it.message, it.fix))
}

fn last(filter: &str, by: &str) -> String {
    format!(
        "SELECT * FROM t WHERE {filter} QUALIFY row_number() OVER (PARTITION BY {by} ORDER BY at DESC) <= 5"
    )
}

fn page(order: &str) -> String {
    format!("SELECT * FROM t WHERE who = auth.user_id() ORDER BY {order} LIMIT 5")
}

fn totals(list: &str, by: &str) -> String {
    format!("SELECT {list} FROM t WHERE {MINE} GROUP BY {by}")
}

#[test]
fn what_can_be_kept_exactly_is_accepted() {
    for query in [
        last(MINE, "a"),
        last(MINE, "name, a, level"),
        last(&format!("n > 0 AND ({MINE} OR auth.parameter('admin'))"), "a"),
        last(&format!("{MINE} AND who = auth.user_id()"), "a"),
        last("a NOT IN (SELECT a FROM u WHERE who = auth.user_id())", "a"),
        last("mail IN (SELECT who FROM u)", "hex(mail)"),
        last("who = auth.user_id() AND at > now() - interval '1 day'", "a"),
        page("who, hex(name) DESC NULLS FIRST, ratio, price, at, CAST(doc ->> 'n' AS numeric)"),
        "SELECT * FROM t WHERE auth.user_id() IN doc ORDER BY at LIMIT 1000000".into(),
        "SELECT DISTINCT ON (a) * FROM t".into(),
        totals(
            "a AS id, count(*), count(doc) AS docs, sum(price), sum(CAST(ratio AS numeric)) AS r, max(at), min(who)",
            "1",
        ),
        totals("a || '.' || name AS id, a + 1 AS next", "a, name"),
        "SELECT 'mine' AS id, count(*) FROM t WHERE who = auth.user_id() GROUP BY who".into(),
    ] {
        assert_eq!(error(&stream(&query), table()), None, "{query}");
    }
}

#[test]
fn the_rest_is_refused_with_what_to_write() {
    for (query, words) in [
        (last(MINE, "n"), "PARTITION BY \"a\""),
        (format!("SELECT * FROM t WHERE {MINE} ORDER BY at LIMIT 5"), "PARTITION BY \"a\""),
        (
            "SELECT * FROM t WHERE a IN subscription.parameter('all') ORDER BY at LIMIT 5".into(),
            "several of a user's buckets",
        ),
        (last("n NOT IN (SELECT a FROM u WHERE who = auth.user_id())", "a"), "several of a user's buckets"),
        (last(&format!("{MINE} OR n > 0 AND auth.parameter('admin')"), "a"), "sides of an OR"),
        (last("who = auth.user_id() OR name = auth.user_id()", "a"), "sides of an OR"),
        (last("who = auth.user_id() AND at > now()", "a"), "let the membership or the share expire"),
        (last(MINE, "a").replace("<= 5", "<= 1000001"), "from 1 to 1,000,000"),
        (last(MINE, "a").replace("<= 5", "< 1"), "from 1 to 1,000,000"),
        (last(MINE, "a").replace("<= 5", "<= subscription.parameter('n')"), "must be a constant"),
        (last(MINE, "a").replace("<= 5", "> 5"), "only keep the first rows"),
        (last(MINE, "a").replace("row_number", "rank"), "only keep the first rows"),
        (last(MINE, "a") + " ORDER BY at LIMIT 3", "only one of"),
        (last(MINE, "a") + " ORDER BY at", "add LIMIT"),
        (last(MINE, "a, mail"), "hex(lower("),
        (last(MINE, "a, price"), "AS numeric"),
        (last(MINE, "a, doc ->> 'k'"), "AS text"),
        (last("true", "a").replace("FROM t", "FROM \"t%\""), "several tables"),
        (
            last("true", "t.a")
                .replace("* FROM t", "t.* FROM t JOIN u ON u.a = t.a")
                .replace("at DESC", "t.at"),
            "a join could repeat",
        ),
        (last("true", "a").replace("FROM t", "FROM (SELECT * FROM t) q"), "a join could repeat"),
        (page("at") + " OFFSET 5", "OFFSET"),
        (page("name"), "hex(…)"),
        (page("level"), "number the labels"),
        (page("doc"), "order cannot be followed"),
        (page("at > now()"), "own columns"),
        (page("abs(n - auth.parameter('n'))"), "own columns"),
        (page("3"), "no value has this position"),
        (
            format!("SELECT * FROM t WHERE a IN ({})", page("at").replace('*', "a")),
            "ORDER BY is not supported",
        ),
        ("SELECT *, row_number() OVER (ORDER BY at) AS place FROM t".into(), "QUALIFY"),
        ("SELECT 1 AS id, count(*) FROM t".into(), "GROUP BY owner"),
        (totals("a AS id, sum(ratio)", "a"), "sum(CAST(… AS numeric))"),
        (totals("a AS id, sum(who)", "a"), "is no number"),
        (totals("a AS id, max(name)", "a"), "hex(…)"),
        (totals("a AS id, avg(n)", "a"), "work out the rest on the device"),
        (totals("a AS id, sum(n) / 2 AS half", "a"), "each as a whole column"),
        (totals("a AS id, count(DISTINCT n)", "a"), "no DISTINCT"),
        (totals("a AS id, count(*), count(n)", "a"), "two columns have this name"),
        (totals("a AS id, n", "a"), "can differ in this value"),
        (totals("*", "a"), "no one value"),
        (totals("a AS id, count(*)", "a, n"), "an id of its own"),
        (totals("max(id) AS id", "a"), "an id of its own"),
        (totals("n AS id, count(*)", "n"), "add \"a\" to GROUP BY"),
        (totals("a AS id, count(*)", "a") + " HAVING count(*) > 1", "HAVING"),
    ] {
        let found = error(&stream(&query), table()).unwrap_or_default();
        assert!(found.contains(words), "{query}: {found}");
    }
    let refused =
        |config: &str, table, words| assert!(error(config, table).unwrap().contains(words), "{config}");
    refused(
        &definition("SELECT 1 AS a", "SELECT * FROM t WHERE a = bucket.a GROUP BY a"),
        table(),
        "a stream's query",
    );
    refused(&stream(&page("at")), SourceTable { key: Vec::new(), ..table() }, "primary key");
    let cut = format!(
        "config: {{edition: 3, timestamp_max_precision: seconds}}\nstreams: {{s: {{query: '{}'}}}}",
        page("at")
    );
    refused(&cut, table(), "timestamp_max_precision: microseconds");
    let mut folded = table();
    folded.columns[3].modifier =
        TypeModifier::Collated(Collation { folding: Folding::CaseAndAccents, ..Default::default() });
    refused(&stream(&last(MINE, "a, who")), folded, "different texts are equal");
}

/// What a query keeps of rows that have an `id` and an `n`, in no order.
fn kept(query: &str, modifier: TypeModifier, rows: &[(i64, Option<i64>)]) -> Vec<String> {
    let plan = compile(&stream(query));
    let (columns, types) =
        (vec![("id", Star::Always), ("n", Star::Always)], vec![(&ColumnType::BigInteger, modifier); 2]);
    let view = View { schema: "public", table: "t", columns, types, key: vec![0], ..View::default() };
    let (bound, mut groups, mut kept) =
        (plan.bind_views(&[view], &[], &[], [0]), Groups::new(&plan), Vec::new());
    for &(id, n) in rows {
        let row = [Value::Integer(id), n.map_or(Value::Null, Value::Integer)];
        bound.evaluate(&row, &mut Scratch::default(), |output| assert!(groups.add(&output))).unwrap();
    }
    groups.finish(|output| kept.push(output.data.to_owned()));
    kept.sort();
    kept
}

#[test]
fn ties_go_by_the_key_and_null_sorts_as_in_the_source() {
    let rows = [(10, Some(1)), (9, Some(1)), (-3, Some(1)), (4, None)];
    let first = |order: &str, modifier| {
        kept(&format!("SELECT id FROM t ORDER BY {order} LIMIT 2"), modifier, &rows).concat()
    };
    assert_eq!(first("n", TypeModifier::None), r#"{"id":-3}{"id":9}"#);
    assert_eq!(first("n DESC", TypeModifier::None), r#"{"id":-3}{"id":4}"#);
    assert_eq!(first("n", TypeModifier::DividesExactly), r#"{"id":-3}{"id":4}"#);
    assert_eq!(first("n NULLS LAST, 1 DESC", TypeModifier::DividesExactly), r#"{"id":10}{"id":9}"#);
    // A bare name is that of the selected value.
    assert_eq!(
        kept("SELECT id, -id AS n FROM t ORDER BY n LIMIT 1", TypeModifier::None, &rows),
        [r#"{"id":10,"n":-10}"#]
    );
}

#[test]
fn a_sum_keeps_every_digit_and_null_is_a_group() {
    let rows = [(1, Some(i64::MAX)), (3, Some(i64::MAX)), (2, None)];
    assert_eq!(
        kept(
            "SELECT id % 2 AS id, count(*), count(n) AS known, sum(n), min(n) FROM t GROUP BY id % 2",
            TypeModifier::None,
            &rows
        ),
        [
            r#"{"id":0,"count":1,"known":0,"sum":null,"min":null}"#,
            r#"{"id":1,"count":2,"known":2,"sum":"18446744073709551614","min":9223372036854775807}"#
        ]
    );
    assert_eq!(
        kept("SELECT DISTINCT ON (n) id FROM t", TypeModifier::None, &rows),
        [r#"{"id":1}"#, r#"{"id":2}"#]
    );
}

#[test]
fn a_clients_schema_has_the_types_of_the_totals() {
    let plan = compile(&stream(
        "SELECT a AS id, count(name), sum(n), sum(price) AS price, max(ratio) FROM t AS sums GROUP BY a",
    ));
    let columns = [
        ("count", ClientType::Integer),
        ("sum", ClientType::Integer),
        ("price", ClientType::Text),
        ("max", ClientType::Real),
    ];
    assert_eq!(
        plan.synced_columns(0, &[table()], &[]),
        [("sums".to_owned(), columns.map(|(name, of)| (name.to_owned(), of)).into())]
    );
}

#[test]
fn a_deploy_knows_when_a_query_gives_more() {
    let gives_more = |new: &str, old: &str| {
        let schema = Schema { tables: &[table()], limits: &[] };
        !compile(&stream(new)).excess_over(&compile(&stream(old)), schema).is_empty()
    };
    let (five, all) = (last(MINE, "a"), format!("SELECT * FROM t WHERE {MINE}"));
    let (nine, counted) = (five.replace("<= 5", "<= 9"), totals("a AS id, count(*)", "a"));
    assert!(!gives_more(&five, &all) && !gives_more(&five, &nine) && !gives_more(&counted, &counted));
    assert!(gives_more(&all, &five) && gives_more(&nine, &five) && gives_more(&counted, &five));
    assert!(gives_more(&last(&format!("{MINE} AND n > 0"), "a"), &five));
}

#[test]
fn a_grouped_query_leaves_the_buckets_of_the_others_alone() {
    let all = format!("SELECT * FROM t WHERE {MINE}");
    let fingerprints = |queries: &[&str]| {
        let plan = compile(&format!("config: {{edition: 3}}\nstreams: {{s: {{queries: {queries:?}}}}}"));
        Vec::from_iter(plan.definitions().iter().filter(|it| !it.is_grouped()).map(|it| it.fingerprint))
    };
    assert_eq!(fingerprints(&[&all, &totals("a AS id, count(*)", "a")]), fingerprints(&[&all]));
}

#[test]
fn an_id_may_have_the_digit_of_a_boolean_before_the_columns_are_known() {
    let query =
        "SELECT crew || '.' || CAST(done AS integer) AS id, count(*) AS n FROM jobs GROUP BY crew, done";
    let config =
        json!({"config": {"edition": 3}, "streams": {"s": {"auto_subscribe": true, "query": query}}});
    Plan::compile_joined(&config.to_string()).unwrap();
}

#[test]
fn totals_share_the_clients_table_with_no_other_rows() {
    let config = |other: &str, matches: &str| {
        let queries = ["SELECT a AS id, count(*) AS n FROM t AS counts GROUP BY a", other];
        json!({"config": {"edition": 3, "matches": matches}, "streams": {"s": {"queries": queries}}})
            .to_string()
    };
    for (other, is_refused) in [
        ("SELECT id, 0 AS n FROM t AS counts", true),
        ("SELECT id, 0 AS n FROM u AS counts", true),
        ("SELECT a AS id, count(*) AS n FROM u AS counts GROUP BY a", true),
        ("SELECT a AS id, count(n) AS n FROM t AS counts GROUP BY a", false),
        ("SELECT id, 0 AS n FROM t", false),
    ] {
        let refusal = error(&config(other, "source"), table());
        assert_eq!(refusal.is_some_and(|it| it.contains("a table of their own")), is_refused, "{other}");
        assert_eq!(error(&config(other, "powersync"), table()), None, "{other}");
    }
}
