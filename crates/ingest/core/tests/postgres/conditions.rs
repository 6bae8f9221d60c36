//! Conditions on values that tablets do not get as Postgres has them.

use crate::support::Rig;

#[tokio::test]
async fn nan_and_far_times_pass_the_conditions_that_they_pass_in_postgres() {
    let rig = Rig::new(
        "CREATE TABLE t (id serial PRIMARY KEY, f float8, at timestamptz, day date);
         INSERT INTO t (f, at, day) VALUES ('NaN', '10000-01-01', '10000-01-01'), (1, '2020-01-01', '2020-01-01'),
           (NULL, NULL, NULL), (3, '2030-01-01 BC', '2030-01-01 BC')",
    );
    for query in [
        "SELECT id FROM t WHERE f IS NULL",
        "SELECT id FROM t WHERE f > 2",
        "SELECT id FROM t WHERE at IS NULL",
        "SELECT id FROM t WHERE at < '2024-01-01'",
        "SELECT id FROM t WHERE day >= '2024-01-01'",
        "SELECT id, CASE WHEN at IS NULL THEN 'shown' END AS body FROM t",
    ] {
        rig.deploy(&format!("bucket_definitions: {{all: {{data: [\"{query}\"]}}}}")).await;
        rig.assert_serves("all", &format!("SELECT '[]'::jsonb, to_jsonb(r) FROM ({query}) r")).await;
    }
    rig.deploy("bucket_definitions: {all: {data: ['SELECT id, f, at FROM t WHERE f > 5']}}").await;
    rig.assert_serves("all", r#"SELECT '[]'::jsonb, '{"id": 1}'::jsonb"#).await;
}
