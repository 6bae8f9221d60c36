//! A config is fitted to the tables that it reads: once, and again when they change.

use bucketsync_ingest::Request;
use bucketsync_testkit::wait_for;

use crate::support::Rig;
use crate::support::tablet::streams;

/// The test's database has the collation `C`, whose fit changes the call of `lower`.
#[tokio::test]
async fn a_deploy_ends_although_one_fit_makes_the_plan_seem_to_need_another() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, v text, ends timestamptz); INSERT INTO t VALUES (1, 'ann', 'infinity')";
    let config = streams(&["SELECT * FROM t WHERE v = lower(auth.user_id()) AND ends > now()"]);
    let rig = Rig::start(schema, &config).await;
    assert_eq!(Vec::from_iter(rig.shown("t").await.into_keys()), ["1"]);
}

#[tokio::test]
async fn a_table_that_is_created_after_the_deploy_gets_the_fit_that_it_would_have_had() {
    let table =
        r#"CREATE TABLE docs (id int PRIMARY KEY, acl jsonb); INSERT INTO docs VALUES (1, '{"owner": 7}')"#;
    let config = streams(&["SELECT id FROM docs WHERE acl ->> 'owner' = auth.user_id()"]);
    let served = |rig: &Rig| {
        let published = &rig.disks.model.lock().published;
        let buckets = published.rows.keys().filter(|[_, table, ..]| table == "docs");
        let parameters =
            buckets.map(|[bucket, ..]| bucket[bucketsync_model::bucket_prefix(bucket).len()..].to_owned());
        (published.catalog.as_ref().map(|it| it.fit.clone()), Vec::from_iter(parameters))
    };
    let (early, late) = (Rig::start_unsealed(table, &config).await, Rig::start_unsealed("", &config).await);
    early.catch_up().await;
    late.catch_up().await;
    assert_eq!(served(&early).1, [r#"["7"]"#]);
    late.sql(table);
    wait_for("the same fit and buckets", async || (served(&late) == served(&early)).then_some(()))
        .await
        .unwrap();
}

#[tokio::test]
async fn no_checkpoint_serves_a_new_table_before_the_config_is_fitted_to_it() {
    let query = "SELECT id FROM docs WHERE acl ->> 'level' = auth.parameter('level')";
    for has_stuck_deploy in [false, true] {
        let rig = Rig::start_unsealed("CREATE TABLE other (id int PRIMARY KEY)", &streams(&[query])).await;
        rig.at_every_checkpoint(|published| {
            assert!(
                published.served("s0").all(|it| it.0 == r#"["true"]"#),
                "the level true is filed under 1"
            );
        });
        if has_stuck_deploy {
            rig.insist(Request::DeployBeforeMigration {
                config: streams(&[query, "SELECT id, later FROM other"]),
            })
            .await;
            rig.status_until("the obstacle", |it| it.deploy.as_ref().is_some_and(|it| it.error.is_some()))
                .await;
        }
        rig.sql(r#"CREATE TABLE docs (id int PRIMARY KEY, acl jsonb); INSERT INTO docs VALUES (1, '{"level": true}')"#);
        assert_eq!(Vec::from_iter(rig.shown("docs").await.into_keys()), ["1"]);
    }
}
