use bucketsync_testkit::MySql;
use futures::future::try_join_all;
use mysql_async::prelude::Queryable;
use mysql_async::{Conn, Row};

use super::sql::{ARITHMETIC, Dialect, Draw, FAMILY, Family, OF_TEXT};
use super::verdict::{Rows, Source, Tally};
use super::{WORKERS, seeds};
use crate::mysql::copy;
use crate::service::Service;

const AS_BYTES: Option<&str> = Some("(CONVERT(A USING utf8mb4) COLLATE utf8mb4_0900_bin)");

const FAMILIES: &[Family] = &[
    Family {
        columns: "tiny tinyint; n int; big bigint; price decimal(10,2); rate decimal(30,20); single float; dual_ double;
            scaled float(7,2); filled int(4) zerofill",
        values: "0; 1; 2; -3; 7; 9; 100; 0.1; 0.2; 0.3; 2.5; 5; 0.7",
        constants: "0; 1; 2; 7; 2.5; 0.1; 1e2; '1'; '2.5'; 2147483647",
        forms: ARITHMETIC,
        measures: "CAST(A AS integer); CAST(A AS real); char_length(CAST(A AS text)); CAST(A AS float); char_length(hex(A)); (A + 0.1 * 3); (A * (1 / 2));
            CAST(CAST(A AS real) AS integer)",
        borrowed: "T.id; T.n; T.big; T.done; (T.stats ->> '$.n'); json_extract(T.stats, '$.n'); CAST(T.stats ->> '$.i' AS integer); CAST(T.doc ->> '$.n' AS integer);
            CAST(T.doc ->> '$.n' AS real); CAST(T.doc ->> '$.n' AS numeric); char_length(T.plain)",
        lists: "list",
        elements: "T.n; T.big; 1; 7",
        claims: "0; 1; 2; 7; -3; 2.5; 100",
        is_printed: true,
        ..FAMILY
    },
    Family {
        columns: "wide decimal(20,0); serial bigint unsigned",
        values: "1700000000000000001; 1700000000000000002; 14411518807585587201; 14411518807585587202; 7",
        forms: "(A + 1); abs(A)",
        measures: "(A % 2)",
        is_printed: true,
        ..FAMILY
    },
    Family {
        columns: "flag bit(1); bits bit(12); done boolean; sure boolean NOT NULL",
        values: "0; 1; true; false",
        forms: "(NOT A); (A AND B); (A | 2); (A + B); (A IS TRUE)",
        measures: "CAST(A AS integer)",
        borrowed: "(T.n > 1); T.done",
        claims: "true; false; 0; 1",
        ..FAMILY
    },
    Family {
        columns: "plain varchar(9); owner varchar(9) NOT NULL; text_as varchar(9) COLLATE utf8mb4_0900_as_ci;
            text_cs varchar(9) COLLATE utf8mb4_0900_as_cs; text_bin varchar(9) COLLATE utf8mb4_bin; bytes varchar(9) COLLATE utf8mb4_0900_bin;
            text_old text COLLATE utf8mb4_general_ci; text_uni varchar(9) COLLATE utf8mb4_unicode_ci; text_char char(4);
            text_latin varchar(9) CHARACTER SET latin1",
        values: "'a'; 'A'; 'ab'; 'AB'; 'ab '; 'b'; 'Bb'; ''; 'á'; 'Á'; 'abab'; '7'; '07'; '1'; 'true'",
        constants: r#"'a'; 'ab'; '7'; '1'; '1.0'; 'true'; 'null'; '"a"'; 'a%'; '_b'; 'low'; '{"k": 1}'; '2024-03-04'"#,
        forms: OF_TEXT,
        measures: "length(A); char_length(A); char_length(A); position('b' IN A)",
        borrowed: "(T.doc ->> '$.n'); (T.meta ->> '$.n'); (T.doc ->> '$.n.k'); (T.doc ->> '$.n[0]'); CAST(T.id AS text); CAST(T.n AS text);
            CAST(T.price AS text); CAST(T.day AS text); CAST(T.at AS text); CAST(T.dual_ AS text); T.level;
            CAST(T.filled AS text); hex(T.hash); CASE WHEN T.id > 20 THEN 'a' ELSE 'Bb' END; CAST(T.doc ->> '$.n' AS text);
            CAST(T.plain AS text); CAST(T.text_bin AS text); CAST(T.text_cs AS text); CAST(T.text_uni AS text); CAST(T.text_latin AS text);
            lower(T.doc ->> '$.n'); ('a' || T.n)",
        lists: "names",
        elements: "T.plain; T.bytes; 'b'; '7'",
        claims: r#""a"; "A"; "ab"; "b"; ""; "7"; "07"; "true""#,
        is_printed: true,
        as_bytes: AS_BYTES,
    },
    Family {
        columns: "day date; due date; at datetime; exact datetime(3); born date NOT NULL",
        values: "'2024-03-02'; '2024-03-04'; '2024-11-30'; '2025-01-01'; '2024-03-04 12:00:00'; '0000-00-00'; '2024-03-00'; '9999-12-31'",
        constants: "'2024-03-04'; '2024-03-04T12:00:00'; '2024-03-04 12:00'; '2024-03-04 12:00:00.000'; '2024-3-4'; 0; 20240304",
        forms: "(A + 2); CAST(A AS date); (A + interval '1 day'); (A - interval '1 month')",
        measures: "(A - B)",
        borrowed: "T.stamp",
        ..FAMILY
    },
    Family { columns: "stamp timestamp NULL; seen timestamp NULL", values: "'2024-03-02'; '2024-03-04 12:00:00'", ..FAMILY },
    Family { columns: "built year", values: "2024; 1999", constants: "24; '2024'", forms: "(A + 1); (A / 2)", measures: "(A - B)", ..FAMILY },
    Family { columns: "starts time; ends time(2)", values: "'09:30:00'; '09:30'; '100:00:00'; '-01:00:00'", measures: "(A - B)", ..FAMILY },
    Family {
        columns: "level enum('low', 'high'); peak enum('high', 'low')",
        values: "'low'; 'high'; 'LOW'",
        forms: "lower(A)",
        measures: "(A + 0); char_length(A)",
        claims: r#""low"; "high""#,
        is_printed: true,
        as_bytes: AS_BYTES,
        ..FAMILY
    },
    Family { columns: "tags set('a', 'b')", values: "'a'; 'a,b'; ''", measures: "(A + 0); length(A)", ..FAMILY },
    Family { columns: "hash binary(2); blob_ varbinary(4)", values: "'a'; 'ab'; '1'", forms: "(A || B)", measures: "(A + 0); length(hex(A))", ..FAMILY },
    Family { columns: "list json", values: r#"'[1, 2]'; '[7]'; '[]'; '[9, 100]'"#, ..FAMILY },
    Family { columns: "names json", values: r#"'["b", "7"]'; '["abab"]'; '[]'; '["true"]'"#, ..FAMILY },
    Family {
        columns: "doc json; meta json",
        values: r#"'{"n": 1}'; '{"n": 1.0}'; '{"n": "1"}'; '{"n": 7}'; '{"n": "7"}'; '{"n": 2.5}'; '{"n": null}'; '{}'; '{"n": true}';
            '{"n": "true"}'; '{"n": "a"}'; '{"n": "ab "}'; '{"n": "ab"}'; '{"n": {"k": 1}}'; '{"n": ["a", "b"]}'; '[1]'; '"a"'; 'null'"#,
        constants: r#"1; 7; 2.5; true; 'a'; '1'; '"a"'; 'true'; 'null'; '{"k": 1}'; '["a", "b"]'"#,
        forms: "json_extract(A, '$.n')",
        borrowed: "(T.doc -> '$.n'); (T.meta -> '$.n'); json_extract(T.doc, '$.n')",
        ..FAMILY
    },
    Family {
        columns: "stats json",
        values: r#"'{"n": 1, "i": 1}'; '{"n": 1.0, "i": "7"}'; '{"n": "10", "i": 7}'; '{"n": 2.5}'; '{}'"#,
        ..FAMILY
    },
];

const DIALECT: Dialect = Dialect {
    families: FAMILIES,
    // MySQL has no `IN` of an array. Its `MEMBER OF` has no collation, so the lists hold only texts that have one spelling here.
    membership: "(B != CAST('[]' AS json) AND A MEMBER OF (B))",
    tests: "ifnull(A, B) = C; ifnull(A, B) != C",
    json: "CAST(A AS json)",
    everyday_tests: "done; NOT done; done = true; done = 0; done IS NOT TRUE; flag; NOT flag; flag = 0; coalesce(done, false); n = 1; n != 1; n > 2;
        n <= big; n IN (1, 2); n NOT IN (1, 2); n BETWEEN 1 AND 7; n % 2 = 0; (n & 2) != 0; n + 1 > tiny; ifnull(n, 0) < 2; dual_ > 0.25;
        price > 2; price + rate <= 0.3; plain = '7'; plain != '7'; plain IN ('7', '1'); plain NOT IN ('7', '1'); plain <> '';
        bytes = 'a'; bytes LIKE 'a%'; char_length(plain) > 1; plain IS NULL; at IS NULL; at IS NOT NULL; doc IS NOT NULL;
        level = 'low'; level != 'low'; level IN ('low', 'high'); day >= '2024-03-04'; day < due; day = '2024-03-04';
        stamp >= '2024-03-04'; at < '2024-11-30'; stamp > seen; doc ->> '$.n' = 'a'; CASE WHEN done THEN n ELSE big END > 1",
    everyday_queries: "plain != 'ab'; text_old NOT IN ('a', 'ab'); plain NOT LIKE 'a%'; bytes = auth.user_id(); n = auth.parameter('org');
        owner = auth.user_id(); text_old = auth.user_id(); text_uni = auth.user_id(); text_latin = auth.user_id();
        plain IN (SELECT o.plain FROM t AS o WHERE o.owner = auth.user_id()); owner = auth.user_id() OR bytes = auth.user_id();
        lower(bytes) = lower(auth.user_id());
        CAST(n AS text) = auth.user_id(); day = auth.parameter('day'); bytes = auth.user_id() OR done;
        doc ->> '$.n' = auth.parameter('role'); auth.parameter('role') IN ('a', 'b'); auth.parameter('admin') = true; auth.parameter('org') >= 2;
        n IN auth.parameter('orgs') => n IN (1, 2); 'b' IN names => 'b' MEMBER OF (names); 'a' IN tags => find_in_set('a', tags);
        n IN (SELECT o.big FROM t AS o WHERE o.bytes = auth.user_id()); n IN (SELECT o.id FROM t AS o WHERE o.n = auth.parameter('org') AND o.done);
        wide IN (SELECT o.serial FROM t AS o WHERE o.id < 2); NOT EXISTS (SELECT 1 FROM t AS o WHERE o.n = t.n AND o.owner = auth.user_id());
        owner NOT IN (SELECT o.owner FROM t AS o WHERE o.n = auth.parameter('org'));
        SELECT t.id FROM t JOIN t AS o ON o.id = t.n WHERE o.big = auth.parameter('org');
        SELECT id, CASE WHEN done THEN NULL ELSE plain END AS v FROM t; SELECT id, CASE WHEN plain = 'a' THEN n END AS v FROM t;
        SELECT id, price AS v FROM t; SELECT id, wide AS v FROM t; SELECT id, serial AS v FROM t; SELECT id, plain || ' ' || owner AS v FROM t;
        SELECT id, 'T-' || id AS v FROM t; SELECT id, CAST(id AS text) AS v FROM t; SELECT id, CASE WHEN done THEN 0 ELSE price END AS v FROM t;
        SELECT id, price * n AS v FROM t; SELECT id, CAST(n AS real) / 2 AS v FROM t; SELECT id, CAST(flag AS integer) AS v FROM t;
        SELECT id || '.' || owner AS id FROM t; SELECT id, coalesce(plain, 'none') AS v FROM t; SELECT id, n * big AS v FROM t",
};

/// Queries are written as for Postgres. These are MySQL's words for the same.
const SPELLINGS: [(&str, &str); 6] = [
    ("AS integer", "AS signed"),
    ("AS numeric", "AS decimal(65, 25)"),
    ("AS text", "AS char"),
    (" IS NOT DISTINCT FROM ", " <=> "),
    ("interval '1 day'", "interval 1 day"),
    ("interval '1 month'", "interval 1 month"),
];

/// The statements that make a table with a column of every type.
pub fn table() -> String {
    Draw::new(&DIALECT, 1).table()
}

impl Source for Conn {
    type Query = String;

    async fn ask(&mut self, query: &String) -> Option<Rows> {
        let query = SPELLINGS.iter().fold(query.clone(), |query, (ours, theirs)| query.replace(ours, theirs));
        let text = |row: &Row, nth| {
            row.get::<Option<Vec<u8>>, _>(nth).flatten().map(|it| String::from_utf8_lossy(&it).into_owned())
        };
        let rows = self.query::<Row, _>(query).await.ok()?;
        Some(rows.iter().filter_map(|row| Some((text(row, 0)?, text(row, 1)))).collect())
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_query_gives_the_rows_that_the_source_gives_or_is_refused_on_mysql() {
    let (mysql, mut tally) = (MySql::start().unwrap(), Tally::default());
    let url = format!("{}?prefer_socket=false", mysql.sync_url());
    let mut connections = try_join_all((0..WORKERS).map(|_| Conn::from_url(&url))).await.unwrap();
    for connection in &mut connections {
        connection
            .query_drop("SET NAMES utf8mb4, sql_mode = 'PIPES_AS_CONCAT', time_zone = '+00:00'")
            .await
            .unwrap();
    }
    for seed in seeds() {
        let mut draw = Draw::new(&DIALECT, seed);
        mysql
            .sql(&format!("SET NAMES utf8mb4, sql_mode = '', time_zone = '+00:00'; {}", draw.table()))
            .unwrap();
        let copied = copy(&mysql).await;
        tally.judge_with_advice(seed, &Service::new(&copied), &mut connections, &draw.cases()).await;
    }
    tally.finish("mysql");
}
