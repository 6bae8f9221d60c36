//! Constants that are written as reals, and NaN.

use super::known_issues::{on_mysql, on_postgres};

#[tokio::test]
async fn a_constant_that_is_cast_to_a_real_is_one() {
    on_postgres(
        "int | 3 | a * 0.1::float8 > 0.3 | none
        int | 3 | a * 0.1::float8 <= 0.3 | none
        int | 3 | a * 0.1 <= 0.3 | none
        int | 3 | a * -(0.1::float8) >= -0.3 | none
        int | 3 | a * (0.2::float8 / 2) <= 0.3 | none
        int | 3 | a * coalesce(NULL, 0.1::float) <= 0.3 | none
        int | 3 | a * CASE WHEN a > 0 THEN 0.1::float8 ELSE 1 END <= 0.3 | none
        int | 3 | 0.1 * nullif(a, 0::float8) <= 0.3 | none
        int | 3 | SELECT id, a * 0.1::float8 AS v FROM t | none
        int | 5 | (a * 0.5::float8)::integer = 3 | none
        int | 5 | round(a / 2::float8) = 3 | none
        int | 3 | a = round(2.5::float8) | refused
        int | 3 | a / coalesce(2, 2.5) <= 1 | refused
        int | 3 | a / coalesce(2, NULL::numeric) <= 1 | refused
        int | 3 | a / coalesce(2, 2.5::float8) <= 1 | refused
        int | 3 | a = coalesce(3, 2.5) | none
        int | 3 | a * coalesce(NULL::float8, 0.1) <= 0.3 | none
        int | 3 | coalesce(NULL::float8, a) / 2 <= 1 | none
        int | 3 | coalesce(NULL::real, a) / 2 <= 1 | none
        int | 3 | coalesce(nullif(0.5, 0.5), a) / 2 <= 1 | none
        int | 3 | CASE WHEN a > 0 THEN a ELSE NULL::numeric END / 2 <= 1 | none
        int | 3 | coalesce(NULL::numeric, a) / 2 > 1 OR coalesce(NULL, a) / 2 > 1 | refused
        int | 3 | id IN (SELECT o.id FROM t AS o WHERE o.a * 0.1::float8 <= 0.3) | none
        bigint | 9007199254740993 | a * 1.0::float8 > 9007199254740992 | none
        bigint | 9007199254740993 | a = 9007199254740992::float8 | none
        numeric | 3 | a * 0.1::float8 <= 0.3 | none
        numeric | 0.100000000000000000001 | a > 0.1::float8 | none
        numeric | 3 | coalesce(a, 0::float8) * 0.1 <= 0.3 | none
        real | 0.1 | SELECT id, a * 3::real AS v FROM t | none
        int | 3 | a * (1::real / 3::real) > 1 | refused
        int | 3 | a * 0.1 <= 0.3 OR a * 0.1::float8 <= 0.3 | refused
        float8 | 3 | a * 0.1 <= 0.3 OR a * 0.1::float8 <= 0.3 | none",
    )
    .await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_constant_with_an_exponent_is_a_real_on_mysql() {
    on_mysql(
        "int | 3 | a * 1e-1 <= 0.3 | none
        int | 3 | a * -1e-1 >= -0.3 | none
        int | 3 | a * CAST(0.1 AS real) <= 0.3 | none
        decimal(5,1) | 3 | SELECT id, a * (1e-1 + 0) AS v FROM t | none
        decimal(30,20) | 0.10000000000000000001 | a > 1e-1 | none
        decimal(30,20) | 0.10000000000000000001 | a + 0 > 1e-1 | none
        bigint | 1000000000000000001 | a > 1e18 | refused",
    )
    .await;
}

#[tokio::test]
async fn a_nan_that_is_made_text_is_its_name() {
    on_postgres(
        "numeric | 'NaN' | SELECT 'n' || (a + 1) AS id FROM t | none
        float8 | 'NaN' | SELECT a || '.' AS id FROM t | none
        float8 | 'NaN' | SELECT upper(substring((a + 1)::text, 2)) AS id FROM t | none
        float8 | 'NaN' | SELECT a || '.' AS id, count(*) AS v FROM t GROUP BY a | none
        float8 | 'NaN' | SELECT a AS id, count(*) AS v FROM t GROUP BY a | extra [NaN]",
    )
    .await;
}
