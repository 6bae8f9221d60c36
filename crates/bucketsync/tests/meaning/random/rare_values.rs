//! Values that few tables have.

use super::known_issues::{on_mysql, on_postgres};

#[tokio::test]
async fn a_computed_key_is_no_path() {
    on_postgres(
        r#"jsonb, k text | '{"a": "x"}', '$.a' | a ->> k = 'x' | none
        jsonb, k text | '{"a": "x"}', '$' | a -> k ->> 'a' = 'x' | none
        jsonb, k text | '{"$ref": "x"}', '$ref' | a ->> k = 'x' | none
        jsonb, k text | '{"a": "x", "$.a": "y"}', '$.A' | SELECT id, a ->> lower(k) AS v FROM t | none
        jsonb, k text | '{"a": "x"}', '$.a' | id IN (SELECT o.id FROM t AS o WHERE o.a ->> o.k = 'x') | none
        jsonb, k text | '{"$.a": "x"}', '$.a' | id NOT IN (SELECT o.id FROM t AS o WHERE o.a ->> o.k = 'x') | none
        jsonb | '{"a": "x"}' | id IN (SELECT o.id FROM t AS o WHERE o.a ->> auth.parameter('path') = 'x') | none
        jsonb, k text | '{"a": "x"}', 'a' | a ->> ('$.' || k) = 'x' | refused"#,
    )
    .await;
}

#[tokio::test]
async fn an_array_has_its_bounds_and_a_shift_its_limit() {
    on_postgres(
        "int[], b int[] | '[0:1]={1,2}', '{1,2}' | a = b | none
        int[], b int[] | '[0:1]={1,2}', '[0:1]={1,2}' | a = b | none
        int[], b int[] | '[0:1]={1,2}', '[10:11]={1,2}' | a != b | none
        int[] | '[0:1]={1,2}' | 2 = ANY(a) | none
        int, b int | 8, 33 | a >> b = 0 | none
        bigint, b int | 8, -1 | a >> b = 16 | none
        bigint, b int | 8, 40 | a << b > 8 | none",
    )
    .await;
}

#[tokio::test]
async fn each_column_changes_its_case_by_its_own_collation() {
    let forms = ["upper(a) = 'GIESSEN'", "upper(b) = 'GIESSEN'", "SELECT id, upper(b) AS v FROM t"];
    let table = r#"text COLLATE "und-x-icu", b text COLLATE "C.utf8" | 'Gießen', 'Gießen'"#;
    on_postgres(&forms.map(|it| format!("{table} | {it} | none")).join("\n")).await;
}

/// Tablets get NULL for a zero date.
#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_zero_date_the_year_0_and_a_padded_member_are_as_on_mysql() {
    on_mysql(
        r#"date | '0000-00-00' | SELECT id, coalesce(a, '2099-01-01') AS v FROM t | value of row 1 is null, and in the source 0000-00-00
        date | NULL | SELECT id, coalesce(a, '2099-01-01') AS v FROM t | none
        year | 0 | SELECT id, CAST(a AS text) AS v FROM t | none
        year | 0 | char_length(a) != 4 | none
        year | 2024 | SELECT id, CAST(a AS text) AS v FROM t | none
        json | '{"k": "ann  "}' | a ->> '$.k' = auth.user_id() | none
        json | '{"k": "Ann"}' | a ->> '$.k' = auth.user_id() | none
        json | '{"k": "ann "}' | id IN (SELECT o.id FROM t AS o WHERE o.a ->> '$.k' = auth.user_id()) | none"#,
    )
    .await;
}
