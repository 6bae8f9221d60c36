//! What a deploy would refuse, when a migration brings it about in the active config.

use bucketsync_ingest::{Refusal, Request};

use crate::support::{Disks, Rig};

const SCHEMA: &str = "
    CREATE TABLE members (id int PRIMARY KEY, user_id text, crew int, clearance int);
    INSERT INTO members VALUES (1, 'ann', 1, 5), (2, 'ann', 2, 1);
    CREATE TABLE docs (id int PRIMARY KEY, crew int, body text, private bool);
    INSERT INTO docs VALUES (1, 1, 'open', false), (2, 1, 'secret', true);
    CREATE TABLE notes (id int PRIMARY KEY, crew int);
    CREATE TABLE logs_1 (id int PRIMARY KEY, level int, body text);
    ALTER TABLE logs_1 REPLICA IDENTITY FULL;
    INSERT INTO logs_1 VALUES (1, 5, 'open'), (2, 1, 'secret');";
const CONFIG: &str = r#"
config: {edition: 3}
streams:
  notes:
    query: SELECT * FROM notes WHERE crew IN (SELECT crew FROM members WHERE user_id = auth.user_id())
  docs:
    query: SELECT id, body FROM docs WHERE NOT private AND crew IN (SELECT crew FROM members WHERE user_id = auth.user_id())
  cleared:
    query: SELECT id FROM notes WHERE crew IN (SELECT crew FROM members WHERE user_id = auth.user_id() AND clearance >= 3)
  logs:
    query: SELECT * FROM "logs_%" WHERE level >= 3
  late:
    query: SELECT * FROM late WHERE level >= 3
"#;
const OPEN_DOCS: &str =
    "SELECT jsonb_build_array(crew), jsonb_build_object('id', id, 'body', body) FROM docs WHERE NOT private";

async fn start() -> Rig {
    let rig = Rig::start_unsealed(SCHEMA, CONFIG).await;
    forbid_leaks(&rig);
    rig
}

/// Not even a held bucket may get such a row, since a download can include an op that a later one supersedes.
fn forbid_leaks(rig: &Rig) {
    rig.at_every_checkpoint_held_or_not(|it| {
        assert!(
            it.rows.iter().all(|([_, _, id, _], data)| !data.contains("secret")
                && (!id.is_empty() || !data.contains("open")))
        );
        assert!(it.served("cleared.members").count() <= 1);
    });
}

/// Waits until exactly these definitions are held, and each is a problem.
async fn assert_held(rig: &Rig, expected: &[&str], why: &str) {
    rig.write_checkpoint("held", None).await;
    let all = ["cleared", "cleared.members", "docs", "late", "logs", "notes", "notes.members"];
    rig.until("only those to be held", async || {
        let published = &rig.disks.model.lock().published;
        all.iter().filter(|it| published.is_held(it)).eq(expected).then_some(())
    })
    .await;
    for name in expected {
        let is_named = |message: &str| message.contains(&format!("`{name}` wait")) && message.contains(why);
        rig.status_until(why, |status| status.problems.iter().any(|it| is_named(&it.message))).await;
    }
}

#[tokio::test]
async fn a_migration_that_a_deploy_would_refuse_holds_only_the_definitions_that_it_makes_wrong() {
    let mut rig = start().await;
    let cases: [(&str, &[&str], &str, &str); 7] = [
        (
            "ALTER TABLE members ALTER clearance TYPE text",
            &["cleared.members"],
            "`clearance` has the type text",
            "ALTER TABLE members ALTER clearance TYPE int USING clearance::int",
        ),
        (
            "ALTER TABLE docs ALTER private TYPE text",
            &["docs"],
            "`private` has the type text",
            "ALTER TABLE docs ALTER private TYPE bool USING private::bool",
        ),
        (
            "ALTER TABLE docs ALTER crew TYPE text",
            &["docs", "notes.members"],
            "`crew` has the type",
            "ALTER TABLE docs ALTER crew TYPE int USING crew::int",
        ),
        (
            "CREATE TABLE late (id int PRIMARY KEY, level text, body text); INSERT INTO late VALUES (1, 1, 'secret')",
            &["late"],
            "`level` has the type text",
            "ALTER TABLE late ALTER level TYPE int USING level::int",
        ),
        (
            "CREATE TABLE logs_2 (id int PRIMARY KEY, level text, body text); INSERT INTO logs_2 VALUES (3, 1, 'secret')",
            &["logs"],
            "`level` has the type text",
            "DROP TABLE logs_2",
        ),
        (
            "CREATE TABLE logs_3 (code int, level int, body text); INSERT INTO logs_3 VALUES (3, 5, 'open')",
            &["logs"],
            "public.logs_3 has no column `id`",
            "DROP TABLE logs_3",
        ),
        (
            "ALTER TABLE logs_1 DROP id",
            &["logs"],
            "public.logs_1 has no column `id`",
            "ALTER TABLE logs_1 ADD id serial PRIMARY KEY",
        ),
    ];
    for (migration, held, why, remedy) in cases {
        println!("{migration}");
        rig.sql(migration);
        assert_held(&rig, held, why).await;
        rig.change_leader().await;
        rig.sql("UPDATE docs SET body = body || '.'; UPDATE logs_1 SET body = body || '.'");
        assert_held(&rig, held, why).await;

        rig.sql(remedy);
        rig.assert_serves("docs", OPEN_DOCS).await;
        rig.assert_serves("logs", "SELECT '[]'::jsonb, to_jsonb(l) FROM logs_1 l WHERE level >= 3").await;
        assert_eq!(rig.verify(false).await.differences, []);
    }
}

#[tokio::test]
async fn a_deploy_that_mends_the_query_ends_the_hold_and_brings_its_rows_up_to_date() {
    let rig = start().await;
    rig.sql("ALTER TABLE members ALTER crew TYPE text");
    rig.has_problem("`crew` has the type").await;
    let refusal = rig.ask(Request::Deploy { config: format!("{CONFIG}\n") }).await;
    assert!(matches!(refusal, Err(Refusal::Invalid(_))), "{refusal:?}");
    // The definition of `docs` stays as it is, and has missed this.
    rig.sql("UPDATE docs SET body = body || '.'");
    rig.deploy(&CONFIG.replace("SELECT crew FROM", "SELECT CAST(crew AS integer) FROM")).await;
    rig.assert_serves("docs", OPEN_DOCS).await;
}

#[tokio::test]
async fn a_cold_start_in_doubt_serves_all_but_the_definition_that_is_held() {
    let mut rig = start().await;
    rig.sql("ALTER TABLE members ALTER clearance TYPE text");
    assert_held(&rig, &["cleared.members"], "has the type text").await;
    rig.stop().await;
    let (entries, prefix) =
        (rig.disks.entries.lock().clone(), rig.disks.model.lock().published.prefix("docs").map(String::from));
    // With no record, nothing proves which op ids tablets have seen.
    rig.sql("SELECT lo_unlink(oid) FROM pg_largeobject_metadata");
    (rig.disks, rig.incarnation) = (Disks::holding(&entries), rig.incarnation + 1);
    forbid_leaks(&rig);
    rig.lead();
    rig.until("the cold start", async || crate::identity::is_serving(&rig).then_some(())).await;
    assert!(crate::identity::needs_bookmarks(&rig));
    assert_eq!(rig.disks.model.lock().published.prefix("docs"), prefix.as_deref());
    assert_held(&rig, &["cleared.members"], "has the type text").await;
    assert_eq!(rig.disks.model.lock().published.served("docs").count(), 1);
}
