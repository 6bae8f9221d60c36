use bucketsync_postgres::{ConnectOptions, Copier, RowScope, Selection, Source, SslMode, WhenAwaited};
use bucketsync_testkit::Postgres;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::copied::{Copied, Ids};
use crate::items;

pub const TYPES: &str =
    "CREATE EXTENSION citext; CREATE DOMAIN amount AS numeric; CREATE TYPE level AS ENUM ('low', 'high');
    CREATE COLLATION loose (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
    CREATE PUBLICATION powersync FOR ALL TABLES; SET TimeZone = 'UTC'";

/// They must be served, and just as in Postgres.
const EVERYDAY: &str = "due < 'infinity' AND due > '2000-01-01' AND due - '2024-03-01' <= 7;
    day BETWEEN '2000-01-01' AND '2100-01-01' AND due BETWEEN '2000-01-01' AND '2100-01-01' AND abs(due - day) <= 7;
    day + 2 >= due; exact / nullif(price, '0.00') < 0.5; price + exact <= 0.3; lower(code) != 'ab'; single <= 0.1;
    double::integer < 3; coalesce(price, n) > 5; coalesce(n, price) NOT IN (5, 0.1);
    CASE WHEN flag THEN price ELSE price * 0.9 END <= 2.25; coalesce(nullif(wide, wider), wider) = wider;
    at > CASE WHEN id > 30 THEN at ELSE '2024-03-04' END; coalesce(local, '2024-03-02') >= local;
    CASE WHEN id > 30 THEN local ELSE '2024-03-02' END >= local";

pub async fn ask(client: &Client, query: &str) -> Option<Ids> {
    let rows = client.simple_query(query).await.ok()?.into_iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) if row.get(row.len() - 1) != Some("hidden") => {
            Some(row.get(0)?.to_owned())
        }
        _ => None,
    });
    Some(rows.collect())
}

pub async fn copy(postgres: &Postgres, table: &str) -> (Client, Copied) {
    let client = postgres.client().await.unwrap();
    client.batch_execute(&format!("{TYPES}; {table}")).await.unwrap();
    (client, copy_table(postgres).await)
}

pub async fn copy_table(postgres: &Postgres) -> Copied {
    let options =
        ConnectOptions { ssl_mode: SslMode::Disable, ..ConnectOptions::from_uri(&postgres.url()).unwrap() };
    let source = Source::connect(&options).await.unwrap();
    let mut publication = source.describe("powersync").await.unwrap().unwrap();
    let table = publication.tables.remove(0);
    let snapshot =
        Copier::connect(&options, &source).await.unwrap().snapshot(WhenAwaited::Keep).await.unwrap();
    let selection =
        Selection { table: &table, needed: &vec![true; table.columns.len()], extent: &RowScope::Whole };
    let (mut copy, mut rows) = (snapshot.read(&selection, 1).await.unwrap(), Vec::new());
    while let Some(chunk) = copy.next().await.unwrap() {
        rows.extend(chunk);
    }
    Copied { table: table.into(), rows, has_ascii_case: publication.has_ascii_case }
}

async fn assert_cases_agree(tests: &str) {
    assert_cases_agree_as(&[false, true], tests).await;
}

async fn assert_cases_agree_as(are_fitted: &[bool], tests: &str) {
    let table = r#"CREATE TABLE t (id int PRIMARY KEY, a text, b text, words text COLLATE "en-x-icu", doc jsonb, list text[]);
        INSERT INTO t VALUES (1, 'ÉA', 'Éa', 'ÉA'), (2, 'ÉA', 'éa', 'ÉA'), (3, 'éa', 'éA', 'b'), (4, 'A', 'a', 'b');
        UPDATE t SET doc = jsonb_build_object('a', a), list = ARRAY[a]"#;
    let postgres = Postgres::start().unwrap();
    let (client, copied) = copy(&postgres, table).await;
    let mut differences = Vec::new();
    for query in items(tests).into_iter().map(|it| format!("SELECT id FROM t WHERE {it}")) {
        let ours =
            query.replace("NAME", "auth.parameter('name')").replace("ALIAS", "auth.parameter('alias')");
        let theirs = query
            .replace("NAME", "'ÉA'")
            .replace("ALIAS", "'éa'")
            .replace("json_each(o.list) AS e", "unnest(o.list) AS e (value)");
        let source = ask(&client, &theirs).await.expect(&query);
        if are_fitted.iter().any(|&it| copied.serve_as(&ours, it).expect(&query).ids != source) {
            differences.push(query);
        }
    }
    assert_eq!(differences, [""; 0]);
}

#[tokio::test]
async fn a_member_that_a_claim_names_is_compared_with_a_constant() {
    let table = r#"CREATE TABLE t (id int PRIMARY KEY, acl jsonb);
        INSERT INTO t SELECT row_number() OVER (), jsonb_build_object('ann', member, 'bob', 'read')
        FROM jsonb_array_elements('["read", "Read", "read ", "7", 7, 0, 1, true, false, null, ["read"], {"read": 1}]') AS member;
        INSERT INTO t VALUES (20, '{"bob": "read"}'), (21, NULL), (22, '"read"')"#;
    let postgres = Postgres::start().unwrap();
    let (client, copied) = copy(&postgres, table).await;
    let query = |test| {
        format!(
            "SELECT id FROM t WHERE id IN (SELECT o.id FROM t AS o WHERE o.acl ->> auth.user_id() {test})"
        )
    };
    for query in ["= 'read'", "!= 'read'", "= '7'", "= '07'", "!= 'true'"].map(query) {
        let source = ask(&client, &query.replace("auth.user_id()", "'ann'")).await.unwrap();
        assert_eq!(copied.serve(&query).expect(&query).ids, source, "{query}");
    }
    assert!(copied.serve(&query("> 'read'")).is_none());
}

#[tokio::test]
async fn members_and_constants_are_read_as_postgres_reads_them() {
    let table = r#"CREATE TABLE t (id int PRIMARY KEY, s text, doc jsonb, mail citext, code char(4), cost numeric(10,2), price numeric,
            at timestamptz, local timestamp, day date, starts time, key uuid);
        INSERT INTO t VALUES
        (1, '7', '{"k": 7}', 'Banned', 'ab', 0, 5.0, '2024-03-06 12:00Z', '2024-03-06 12:00', '2024-03-06', '09:30', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'),
        (2, 'true', '{"k": true}', 'ann', 'abc', 1, 1, '2024-03-06 12:00:00.5Z', '2024-03-06 12:00', '2024-03-07', '09:30:00.5', gen_random_uuid()),
        (3, '2.50', '{"k": 2.50}', 'A@Rival.com', 'b', 5, 7, '2024-03-06 00:00Z', '2024-03-07', '2024-03-06', '08:00', gen_random_uuid()),
        (4, '{"a": 1}', '{"k": {"a": 1}}', 'b', 'c', 2, 2.0, '2024-03-05 23:00Z', '2024-03-01', '2024-03-01', '17:00', gen_random_uuid()),
        (5, '2.5', '{"k": "x"}', 'c', 'd', 2, 3, '2024-03-07 00:00Z', '2024-03-01', '2024-03-01', '17:00', gen_random_uuid())"#;
    let postgres = Postgres::start().unwrap();
    let (client, copied) = copy(&postgres, table).await;
    for test in items(
        r#"doc ->> 'k' != s; doc ->> 'k' = s; doc ->> 'k' NOT IN ('7', 'true', '{"a": 1}'); doc ->> 'k' NOT LIKE 'tr%';
        lower(coalesce(doc ->> 'k', 'false')) != 'true'; length(doc ->> 'k') > 3; s NOT IN (SELECT o.doc ->> 'k' FROM t AS o);
        NOT EXISTS (SELECT 1 FROM t AS o WHERE o.doc ->> 'k' = t.s); NOT EXISTS (SELECT 1 FROM t AS o WHERE o.doc ->> 'k' = (t.id + 6)::text);
        CAST(doc ->> 'k' AS text) NOT IN (SELECT o.s FROM t AS o);
        mail != 'banned'; mail NOT IN ('ANN', 'b'); mail NOT LIKE '%@rival.com'; mail IS DISTINCT FROM 'banned'; code != 'ab'; code::text != 'ab';
        cost != '0.0'; cost != '-0.00'; cost != '01.00'; price != '5'; price = cost; coalesce(nullif(price, cost), id) > 4;
        at > '2024-03-06 12:00'; at <= '2024-03-06T07:00:00-05:00'; at = '2024-03-06'; at != day; day < at; at > local; at = local;
        starts > '09:30'; starts = '09:30:00'; coalesce(starts, '09:30') <= '09:30:00'; key != 'A0EEBC999C0B4EF8BB6D6BB9BD380A11'"#,
    ) {
        let query = format!("SELECT id FROM t WHERE {test}");
        assert_eq!(
            copied.serve(&query).expect(&query).ids,
            ask(&client, &query).await.expect(&query),
            "{query}"
        );
    }
}

#[tokio::test]
async fn only_ascii_has_a_case_under_the_collation_c() {
    assert_cases_agree(
        "lower(a) != b; lower(a) = b; upper(a) != b; lower(words) != b; a ILIKE b; lower(a) != 'Éa'; a NOT ILIKE 'é%'; lower(a) != 'éa'; lower(a) NOT LIKE 'É%';
         lower(a) != lower(CASE WHEN id > 0 THEN a ELSE b END);
         id != 2 AND NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = 1 AND lower(o.a) = t.b)",
    )
    .await;
}

#[tokio::test]
async fn keys_keep_to_ascii_under_the_collation_c() {
    assert_cases_agree(
        "lower(b) IN (SELECT lower(o.a) FROM t AS o WHERE o.id = 1); b IN (SELECT upper(o.a) FROM t AS o WHERE o.id = 3);
         lower(a) = ALIAS; lower(words) = ALIAS; lower(doc ->> 'a') = ALIAS; lower(a || id) = (ALIAS || '1');
         lower(b) IN (SELECT lower(o.doc ->> 'a') FROM t AS o WHERE o.id = 1);
         lower(b) IN (SELECT lower(e.value) FROM t AS o, json_each(o.list) AS e WHERE o.id = 1);
         lower(doc ->> 'a') != b; lower(a) = lower(words); a ILIKE words; id != 3 AND lower(a) = lower(NAME);
         id != 3 AND lower(a) IN (SELECT lower(o.a) FROM t AS o WHERE lower(o.b) = lower(NAME))",
    )
    .await;
}

#[tokio::test]
async fn a_denial_misses_no_capital_under_the_collation_c() {
    assert_cases_agree(
        "lower(a) NOT IN (SELECT o.b FROM t AS o WHERE o.id = 1);
         NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = 1 AND o.b = lower(NAME));
         NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = 3 AND o.b = lower(NAME));
         NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = 3 AND o.b = upper(ALIAS));
         lower(CASE WHEN id > 1 THEN 'ÉA' ELSE 'x' END) NOT IN (SELECT lower(o.a) FROM t AS o WHERE o.id = 1);
         lower(substring(a, 1, length(words) + 9)) NOT IN (SELECT lower(o.a) FROM t AS o WHERE o.id = 1);
         lower(NAME) NOT IN (SELECT o.b FROM t AS o WHERE o.id = 1);
         id != 2 AND b NOT IN (SELECT lower(o.a) FROM t AS o WHERE o.id = 1 AND lower(o.b) = lower(NAME))",
    )
    .await;
}

#[tokio::test]
async fn a_claim_keeps_to_ascii_under_the_collation_c() {
    let tests = "lower(a) = lower(NAME); upper(a) = upper(ALIAS); b = lower(NAME); lower(NAME) = ALIAS;
        id IN (SELECT o.id FROM t AS o WHERE o.a ILIKE NAME); lower(a) IN (SELECT lower(o.a) FROM t AS o WHERE lower(o.b) = lower(NAME));
        NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = 3 AND lower(o.a) = lower(NAME))";
    assert_cases_agree_as(&[true], tests).await;
}

#[tokio::test]
async fn a_config_that_cannot_keep_to_ascii_is_refused_under_the_collation_c() {
    let postgres = Postgres::start().unwrap();
    let (_, copied) =
        copy(&postgres, r#"CREATE TABLE t (id int PRIMARY KEY, a text, words text COLLATE "en-x-icu")"#)
            .await;
    for test in items(
        "lower(a) = lower(auth.user_id()) AND words IN (SELECT o.words FROM t AS o);
         a = lower(auth.user_id()) AND words IN (SELECT o.words FROM t AS o); lower(a) = coalesce(auth.parameter('name'), 'é')",
    ) {
        assert!(copied.serve(&format!("SELECT id FROM t WHERE {test}")).is_none(), "{test}");
    }
}

#[tokio::test]
async fn forms_that_mix_types_are_served_as_in_postgres_or_refused() {
    let postgres = Postgres::start().unwrap();
    let (client, copied) = copy(&postgres, &crate::random::postgres::table()).await;

    for query in items(EVERYDAY).into_iter().map(|it| format!("SELECT id FROM t WHERE {it}")) {
        assert_eq!(
            copied.serve(&query).expect(&query).ids,
            ask(&client, &query).await.expect(&query),
            "{query}"
        );
    }
    for test in items(
        "short != lower(nick); length(coalesce(code, short)) != 2; trim(coalesce(short, words)) < 'ab'; nullif(trim(short), words) > 'a';
         substring(coalesce(hash, 'ab'), 1, 1) != '1'; date_trunc('month', day) IS DISTINCT FROM '2025-01-01';
         (bytes || flag) != 'atrue'; length(bytes || true) < 4; bytes IN (coalesce(bytes, code), '');
         double < 'infinity'::float8; exact::numeric != 'NaN'::numeric;
         double + 'NaN' < 2; words = CASE WHEN id > 20 THEN words ELSE code END",
    ) {
        assert!(copied.serve(&format!("SELECT id FROM t WHERE {test}")).is_none(), "{test}");
    }
}
