use bucketsync_testkit::Postgres;
use futures::future::try_join_all;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, SimpleQueryMessage};

use super::respelling::{verbatim, with_query};
use super::sql::{ARITHMETIC, Dialect, Draw, FAMILY, Family, OF_TEXT};
use super::verdict::{Case, Rows, Source, Tally};
use super::{WORKERS, seeds};
use crate::postgres::{TYPES, copy_table};
use crate::service::Service;

const FAMILIES: &[Family] = &[
    Family {
        columns: "small smallint; n int; big bigint; exact numeric; price numeric(10,2); owed amount; single real; double float8",
        values: "0; 1; 2; -3; 7; 9; 100; 0.1; 0.2; 0.3; 2.5; 5.0; 5; 0.7",
        constants: "0; 1; 2; 7; 2.5; 0.1; 1e2; '1'; '2.5'; 2147483647",
        forms: ARITHMETIC,
        measures: "A::integer; A::numeric; A::float8; (A::numeric / 4); A::bigint; A::real; length(A::text); (A + 0.1 * 3); (A * (1 / 2));
            (A / coalesce(2, 2.5)); (coalesce(NULL::float8, A) / 2); (CASE WHEN A > 0 THEN A ELSE NULL::numeric END / 2); (A * coalesce(NULL::float8, 0.1))",
        borrowed: "T.id; T.n; T.big; (T.stats ->> 'n')::numeric; (T.stats ->> 'n')::float8; (T.stats ->> 'i')::int; length(T.words)",
        lists: "list; amounts",
        claims: "0; 1; 2; 7; -3; 2.5; 100",
        is_printed: true,
        ..FAMILY
    },
    Family {
        columns: "wide numeric(30,0); wider numeric(30,0)",
        values: "1700000000000000001; 1700000000000000002; '20000000000000000001'; '20000000000000000002'; 'NaN'",
        forms: "A::numeric; (A + 1); abs(A); A::bigint",
        measures: "(A - B::numeric); (A % 2)",
        ..FAMILY
    },
    Family {
        columns: "serial bigint; parent bigint",
        values: "9007199254740992; 9007199254740993; -9007199254740993; 4611686018427387904; 7",
        constants: "9007199254740993; 9007199254740993.0; 9007199254740992.5; 7",
        forms: "(A + 1); (A / 2); (A % 10); abs(A); (A * 1.0); A::numeric; A::float8; (A >> 1); (A | 1)",
        claims: "9007199254740992; 9007199254740993; 7",
        ..FAMILY
    },
    Family {
        columns: "score float8; weight real",
        values: "'NaN'; 'Infinity'; '-Infinity'; '-0'; 0; 1e-30; 16777217; 1e30",
        constants: "0; 1; 16777217; 1e30",
        forms: "(A + 1); (A * 2); (A - B); abs(A); (0 - A); A::float8",
        claims: "0; 16777217",
        ..FAMILY
    },
    Family {
        columns: r#"bytes text COLLATE "C"; words text COLLATE "en-x-icu"; short varchar(9); plain text; owner text NOT NULL; code char(4);
            free bpchar; mail citext; nick text COLLATE loose"#,
        // Other letters have tests of their own.
        values: "'a'; 'A'; 'ab'; 'AB'; 'ab '; 'b'; 'Bb'; ''; 'abab'; '7'; '07'; '1'; 'true'",
        constants: r#"'a'; 'ab'; '7'; '1'; '1.0'; 'true'; 'null'; '"a"'; 'a%'; '_b'; 'low'; '{"k": 1}'; '2024-03-04'"#,
        forms: OF_TEXT,
        measures: "length(A); position('b' IN A); length(A::text)",
        borrowed: "(T.doc ->> 'n'); (T.meta ->> 'n'); (T.raw ->> 'n'); (T.doc -> 'n' ->> 'k'); (T.doc -> 'n' ->> 0); T.id::text; T.n::text;
            T.flag::text; T.level::text; T.key::text; T.price::text; T.day::text; T.double::text; T.at::text; (T.doc -> 'n')::text;
            (T.doc -> 'n' ->> ((T.id % 2)::text)); (T.doc -> 'n' ->> (T.stats ->> 'i')); concat(T.n, 1.5)",
        lists: "tags",
        claims: r#""a"; "A"; "ab"; "b"; ""; "7"; "07"; "true""#,
        is_printed: true,
        ..FAMILY
    },
    Family {
        columns: "flag boolean; other boolean; sure boolean NOT NULL",
        values: "true; false",
        constants: "true; false; true; false; 't'; 'false'; NULL",
        forms: "(NOT A); (A AND B); (A OR B); (A IS TRUE); (A = B)",
        measures: "A::integer",
        borrowed: "(T.n > 1); (T.plain = 'a'); (T.stats ->> 'b')::boolean; T.n::boolean",
        claims: "true; false",
        is_printed: true,
        ..FAMILY
    },
    Family {
        columns: "day date; due date; at timestamptz; seen timestamptz; local timestamp",
        values: "'2024-03-02'; '2024-03-04'; '2024-11-30'; '2025-01-01'; '2024-03-04 12:00:00'; '2024-03-04 09:00:00.5'; 'infinity'; '-infinity'",
        constants: "'2024-03-04'; '2024-03-04T12:00:00Z'; '2024-03-04T12:00:00.000000Z'; '2024-03-04 14:00:00+02'; '2024-03-04 12:00';
            '2024-03-04'::date; '2024-03-04 12:00:00'::timestamptz; '2024-3-4'",
        forms: "(A + 2); (A - 30); (A + interval '1 day'); A::date; date_trunc('month', A); A::timestamptz; A::timestamp",
        measures: "(A::date - B::date)",
        ..FAMILY
    },
    Family { columns: "span interval; gap interval", values: "'1 day'; '24:00:00'; '2 days'; '10 days'", forms: "(A + B); (A * 2)", ..FAMILY },
    Family { columns: "starts time; ends time; zoned timetz", values: "'09:30:00'; '09:30'; '17:00:00.5'", forms: "(A - B)", ..FAMILY },
    Family { columns: "cost money; fee money", values: "'20'; '250000'; '3.50'", forms: "(A + B); (A * 2)", measures: "A::numeric; (A / B)", ..FAMILY },
    Family { columns: "host inet; net cidr", values: "'192.0.2.1'; '192.0.2.1/32'; '192.0.2.0/24'; '9.0.0.1'", forms: "(A + 1)", measures: "(A - B)", ..FAMILY },
    Family { columns: "bits bit(3); mask varbit", values: "'001'; '010'; '110'", forms: "(A & B); (A << 1); (A || B)", measures: "A::integer; length(A)", ..FAMILY },
    Family {
        columns: "key uuid; ref uuid",
        values: "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'; 'B0EEBC999C0B4EF8BB6D6BB9BD380A11'; 'C0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'",
        forms: "A::uuid",
        claims: r#""a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"; "b0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11""#,
        is_printed: true,
        ..FAMILY
    },
    Family { columns: "level level; peak level", values: "'low'; 'high'", measures: "length(A::text)", claims: r#""low"; "high""#, is_printed: true, ..FAMILY },
    Family { columns: "blob bytea; hash bytea", values: "'a'; 'ab'; ''; '1'", forms: "(A || B); substring(A, 1, 1)", measures: "length(A)", ..FAMILY },
    Family { columns: "during numrange; within numrange", values: "'[1,5)'; '[1.0,5)'; '[10,20)'; 'empty'", forms: "(A * B)", measures: "lower(A); upper(A)", ..FAMILY },
    Family { columns: "list int[]; amounts numeric[]", values: "'{1,2}'; '{10}'; '{2}'; '{}'; '{7,NULL}'", forms: "(A || B)", ..FAMILY },
    Family { columns: "tags text[]", values: "'{a,b}'; '{ab}'; '{7}'; '{}'; '{A,NULL}'; '{{b,b},{7,a}}'", ..FAMILY },
    Family {
        columns: "doc jsonb; meta jsonb; raw json",
        values: r#"'{"n": 1}'; '{"n": 1.0}'; '{"n": "1"}'; '{"n": 7}'; '{"n": "7"}'; '{"n": 2.50}'; '{"n": null}'; '{}'; '{"n": true}';
            '{"n": "true"}'; '{"n": "a"}'; '{"n": "ab"}'; '{"n": {"k": 1}}'; '{"n": ["a", "b"]}'; '[1]'; '"a"'; 'null'"#,
        constants: r#"'1'; '1.0'; '7'; '2.5'; '"1"'; '"a"'; 'true'; 'null'; '{"k": 1}'; '{"k":1}'; '["a", "b"]'; '"\u0061"'"#,
        forms: "(A -> 'n'); (A -> 'n'); (A -> 0); (A || B)",
        borrowed: "(T.doc -> 'n'); (T.meta -> 'n')",
        ..FAMILY
    },
    Family {
        columns: "stats jsonb",
        values: r#"'{"n": 1, "i": 1, "b": true}'; '{"n": 1.0, "i": "7", "b": "true"}'; '{"n": "10", "i": 7, "b": false}';
            '{"n": 2.5, "b": "f"}'; '{"n": null, "i": null}'; '{}'"#,
        ..FAMILY
    },
];

const DIALECT: Dialect = Dialect {
    families: FAMILIES,
    membership: "A = ANY(B)",
    tests: "A ILIKE 'A%'; A NOT ILIKE B",
    json: "A::jsonb",
    everyday_tests: "flag; NOT flag; flag = true; flag = false; flag IS NOT TRUE; flag != other; coalesce(flag, false); n = 1; n != 1; n > 2; n <= big;
        n IN (1, 2); n NOT IN (1, 2); n BETWEEN 1 AND 7; n % 2 = 0; (n & 2) != 0; n + 1 > small; coalesce(n, 0) < 2; double > 0.25;
        price::numeric > 2; price + exact <= 0.3; plain = 'a'; plain != 'a'; plain <> ''; plain IN ('a', 'b'); plain NOT IN ('a', 'b');
        plain = short; plain != owner; plain LIKE 'a%'; plain NOT LIKE '%b'; plain ILIKE 'a%'; lower(plain) = 'ab'; length(plain) > 1;
        coalesce(plain, '') != 'a'; plain IS DISTINCT FROM 'a'; plain IS NULL; at IS NULL; at IS NOT NULL; doc IS NOT NULL;
        level = 'low'; level != 'low'; level IN ('low', 'high'); key = ref; key != 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11';
        day >= '2024-03-04'; day < due; day = '2024-03-04'; at >= '2024-03-04'; at < '2024-11-30'; at > seen; day + 2 >= due;
        doc ->> 'n' = 'a'; doc ->> 'n' != 'a'; doc ->> 'n' IN ('a', 'ab'); doc ->> 'n' IS NULL; doc -> 'n' IS NOT NULL;
        (stats ->> 'i')::int > 1; (stats ->> 'b')::boolean; key::text::uuid = ref; 'a' = ANY(tags); 2 = ANY(list); CASE WHEN flag THEN n ELSE big END > 1",
    everyday_queries: r#"owner = auth.user_id(); n = auth.parameter('org'); key = auth.parameter('key'); day = auth.parameter('day');
        lower(plain) = lower(auth.user_id()); n::text = auth.user_id(); auth.user_id() IN (owner, plain); doc ->> 'n' = auth.user_id();
        owner = auth.user_id() OR flag; owner = auth.user_id() AND NOT flag; auth.user_id() = ANY(tags);
        owner = auth.uid() => owner = 'ab'; key = auth.parameter('key')::uuid; flag = auth.parameter('admin')::boolean;
        n = (auth.jwt() -> 'app' ->> 'org')::integer => n = 2; doc ->> 'n' = auth.parameter('admin') => doc ->> 'n' = 'true';
        stats ->> 'i' IN auth.parameter('orgs') => stats ->> 'i' IN ('1', '2');
        auth.parameter('role') = 'a'; auth.parameter('role') IN ('a', 'b'); auth.parameter('admin') = true; auth.parameter('org') >= 2;
        auth.parameter('admin') OR owner = auth.user_id(); auth.parameter('app') ->> 'role' = 'a' => true;
        n = auth.parameter('app') ->> 'org' => n = 2; n IN auth.parameter('orgs') => n IN (1, 2);
        plain IN (SELECT value FROM json_each(auth.parameter('roles'))) => plain IN ('a', 'b');
        tags && auth.parameter('roles') => tags && '{a,b}'; auth.user_id() IN tags => 'ab' = ANY(tags);
        n IN (SELECT o.big FROM t AS o WHERE o.owner = auth.user_id());
        n IN (SELECT o.id FROM t AS o WHERE o.owner = auth.user_id() AND o.at IS NOT NULL);
        id IN (SELECT o.n FROM t AS o WHERE o.key = auth.parameter('key') AND o.level != 'low');
        key IN (SELECT o.ref FROM t AS o WHERE o.owner = auth.user_id() AND o.n >= auth.parameter('org'));
        EXISTS (SELECT 1 FROM t AS o WHERE o.plain = t.short AND o.n = auth.parameter('org'));
        NOT EXISTS (SELECT 1 FROM t AS o WHERE o.n = t.n AND o.owner = auth.user_id());
        NOT EXISTS (SELECT 1 FROM t AS o WHERE o.plain = t.owner AND o.key = auth.parameter('key'));
        owner NOT IN (SELECT o.owner FROM t AS o WHERE o.n = auth.parameter('org'));
        SELECT t.id FROM t JOIN t AS o ON o.id = t.n WHERE o.owner = auth.user_id();
        SELECT id, CASE WHEN flag THEN NULL ELSE plain END AS v FROM t; SELECT id, CASE WHEN level = 'low' THEN n END AS v FROM t;
        SELECT id, doc ->> 'absent' AS v FROM t; SELECT id, price AS v FROM t; SELECT id, plain || ' ' || short AS v FROM t;
        SELECT id, 'T-' || id AS v FROM t; SELECT id, id::text AS v FROM t; SELECT id, CASE WHEN flag THEN 0 ELSE price END AS v FROM t;
        SELECT id, price * n AS v FROM t; SELECT id, double::integer AS v FROM t; SELECT id || '.' || coalesce(due, '2024-03-02') AS id FROM t WHERE due < '2030-01-01' AND due > '2020-01-01';
        SELECT id || '.' || owner AS id FROM t; SELECT id, coalesce(plain, 'none') AS v FROM t; SELECT id, n * big AS v FROM t"#,
};

/// The statements that make a table with a column of every type.
pub fn table() -> String {
    Draw::new(&DIALECT, 1).table()
}

impl Source for Client {
    type Query = String;

    async fn ask(&mut self, query: &String) -> Option<Rows> {
        let rows = self.simple_query(query).await.ok()?.into_iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((row.get(0)?.to_owned(), row.try_get(1).ok().flatten().map(str::to_owned)))
            }
            _ => None,
        });
        let mut rows = Rows::from_iter(rows);
        // Tablets get a real that is NaN as NULL, since JSON has no such number. Any other type has it as text.
        if rows.values().flatten().any(|it| it == "NaN")
            && [Type::FLOAT4, Type::FLOAT8].contains(self.prepare(query).await.ok()?.columns()[1].type_())
        {
            rows.values_mut().for_each(|it| _ = it.take_if(|it| it == "NaN"));
        }
        Some(rows)
    }
}

/// Some of the queries as Postgres prints a view of them, in its two styles.
async fn as_views(client: &Client, cases: &[Case<String>]) -> Vec<Case<String>> {
    let mut printed = Vec::new();
    for (nth, case) in verbatim(cases).step_by(4).enumerate() {
        let (query, is_pretty) = (&case.request.query, nth % 2 == 0);
        let print = format!(
            "CREATE TEMP VIEW printed AS {query}; SELECT pg_get_viewdef('printed', {is_pretty}); DROP VIEW printed"
        );
        for message in client.simple_query(&print).await.into_iter().flatten() {
            if let SimpleQueryMessage::Row(row) = message {
                printed.push(with_query(
                    case,
                    row.get(0).unwrap().lines().map(str::trim).collect::<Vec<_>>().join(" "),
                ));
            }
        }
    }
    assert!(printed.len() > verbatim(cases).count() / 20, "only {} views were printed", printed.len());
    printed
}

#[tokio::test]
async fn a_query_gives_the_rows_that_postgres_gives_or_is_refused() {
    let (postgres, mut tally) = (Postgres::start().unwrap(), Tally::default());
    let mut clients = try_join_all((0..WORKERS).map(|_| postgres.client())).await.unwrap();
    clients[0].batch_execute(TYPES).await.unwrap();
    for client in &clients {
        client
            .batch_execute("SET TimeZone = 'UTC'; SET jit = off; SET log_min_messages = fatal")
            .await
            .unwrap();
    }
    for seed in seeds() {
        let mut draw = Draw::new(&DIALECT, seed);
        clients[0].batch_execute(&draw.table()).await.unwrap();
        let copied = copy_table(&postgres).await;
        let mut cases = draw.cases();
        cases.extend(as_views(&clients[0], &cases).await);
        tally.judge_with_advice(seed, &Service::new(&copied), &mut clients, &cases).await;
    }
    tally.finish("postgres");
}
