//! The commands that check a sync config with no node running.

use std::process::{Command, Output};

use bucketsync_testkit::{Cluster, Postgres};
use tempfile::TempDir;

use crate::support::*;

const CONFIG: &str = "\
config: {edition: 3}
streams:
  crew:
    auto_subscribe: true
    queries:
      - SELECT * FROM jobs WHERE crew IN (SELECT crew FROM members WHERE user_id = auth.user_id())
      - SELECT id, title FROM notices WHERE until > now() AND auth.parameter('level') >= 2
  one_job:
    query: SELECT id FROM jobs WHERE id = subscription.parameter('job') AND crew = auth.parameter('crew')
";
const ROWS: &str = "\
now: 2027-01-08T09:00:00Z
rows:
  members: [{user_id: ada, crew: no}]
  jobs: [{id: 1, crew: no, title: Pole, tags: [a], urgent: true}, {id: 2, crew: se, title: Weir}]
  notices: [{id: 1, title: Ice, until: '2027-01-08T11:30:00+02:00'}]
tests:
";

fn folder(files: &[(&str, &str)]) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, text)| std::fs::write(folder.path().join(name), text).unwrap());
    folder
}

fn run(folder: &TempDir, args: &[&str]) -> Output {
    Command::new(BINARY).args(args).current_dir(folder).output().unwrap()
}

fn success(output: Output) -> String {
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{text}");
    text
}

fn test(keys: &str) -> Output {
    let file = format!("{ROWS}  - {{name: it, user: ada, {keys}}}");
    run(&folder(&[("sync-config.yaml", CONFIG), ("t.yaml", &file)]), &["test", "t.yaml"])
}

#[test]
fn the_examples_tests_pass() {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/browser/setup/sync-config.test.yaml");
    assert_has(&success(run(&folder(&[]), &["test", file])), "3 passed, 0 failed");
}

#[test]
fn the_cookbook_lists_each_recipe_and_its_test_passes() {
    let root = std::path::Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
    let page = std::fs::read_to_string(root.join("docs/cookbook.md")).unwrap();
    let recipes = Vec::from_iter(root.join("examples/cookbook").read_dir().unwrap().map(Result::unwrap));
    assert_eq!(recipes.len(), page.matches("](../examples/cookbook/").count());
    for test in recipes.iter().map(|recipe| recipe.path().join("test.yaml")) {
        assert_has(&success(run(&folder(&[]), &["test", test.to_str().unwrap()])), " passed, 0 failed");
    }
}

#[test]
fn a_test_reads_a_field_that_a_document_lacks_as_a_node_does() {
    let query = "SELECT _id AS id, iif(private, NULL, body) AS body FROM notes";
    for (comment, body) in [("", "null"), ("# optional-fields: private\n", "b")] {
        let config = format!(
            "{comment}config: {{edition: 3}}\nstreams: {{s: {{auto_subscribe: true, query: '{query}'}}}}"
        );
        let file = format!(
            "rows: {{notes: [{{_id: 1, private: false, body: a}}, {{_id: 2, body: b}}]}}
tests: [{{name: it, user: ada, sees: {{notes: [{{id: 1, body: a}}, {{id: 2, body: {body}}}]}}}}]"
        );
        success(run(&folder(&[("sync-config.yaml", &config), ("t.yaml", &file)]), &["test", "t.yaml"]));
    }
}

#[test]
fn a_test_compares_sorts_and_adds_numeric_and_uuid_columns_as_postgres_does() {
    let config = "\
config: {edition: 3}
streams:
  parts:
    auto_subscribe: true
    queries:
      - SELECT id FROM parts AS dear WHERE price > 9.5
      - SELECT id FROM parts AS exact WHERE price = 9
      - SELECT id FROM parts AS top ORDER BY price DESC LIMIT 1
      - SELECT id FROM parts AS named WHERE ref = 'AAAAAAAA-0000-0000-0000-000000000001'
      - SELECT kind AS id, sum(price) AS total, max(price) AS most FROM parts AS totals GROUP BY kind
";
    let file = "\
types: {parts: {price: numeric, ref: uuid}}
rows:
  parts:
    - {id: 1, kind: a, price: '9.00', ref: aaaaaaaa-0000-0000-0000-000000000001}
    - {id: 2, kind: a, price: '10.25', ref: aaaaaaaa-0000-0000-0000-000000000002}
tests:
  - name: it
    user: ada
    sees_only: {dear: [2], exact: [1], top: [2], named: [1], totals: [{id: a, total: '19.25', most: '10.25'}]}
";
    success(run(&folder(&[("sync-config.yaml", config), ("t.yaml", file)]), &["test", "t.yaml"]));
}

#[test]
fn a_test_keeps_the_tables_of_several_sources_apart() {
    let config = r#"{config: {edition: 3}, sources: {same_shard: true}, streams: {s: {auto_subscribe: true, query:
        'SELECT * FROM jobs WHERE site IN (SELECT id FROM sites WHERE crew IN
            (SELECT crew FROM "directory.public".sites WHERE who = auth.user_id()))'}}}"#;
    let test = |last: &str| {
        let file = format!(
            "sources: {{d: [directory], s1: [default], s2: [default]}}
rows:
  d/sites: [{{who: ada, crew: north}}]
  s1/sites: [{{id: 7, crew: north}}]
  s2/sites: [{{id: 7, crew: south, who: ada}}]
  s1/jobs: [{{id: 1, site: 7}}]
  {last}: [{{id: 2, site: 7}}]
tests: [{{name: it, user: ada, sees: {{jobs: [1]}}, never_sees: {{jobs: [2]}}}}]"
        );
        run(&folder(&[("sync-config.yaml", config), ("t.yaml", &file)]), &["test", "t.yaml"])
    };
    assert_has(&success(test("s2/jobs")), "1 passed");
    assert_has(&failure(test("s1/public.jobs")), "+ jobs 2 is sent");
    assert_has(&failure(test("jobs")), "write `jobs` as ID/TABLE");
}

#[test]
fn a_test_sees_claims_subscriptions_its_own_rows_and_the_time() {
    for keys in [
        "sees_only: {jobs: [{id: 1, tags: [a], urgent: true}]}",
        "claims: {level: 2}, sees: {notices: all}, never_sees_columns: {notices: [until]}",
        "claims: {level: 2}, now: '2027-01-08T09:30:00Z', never_sees: {notices: all}",
        "claims: {crew: se}, subscriptions: [{stream: one_job, parameters: {job: 2}}], sees: {jobs: [1, 2]}",
        "rows: {members: [{user_id: ada, crew: se}]}, sees: {jobs: all}",
        "rows: {notices: [{id: 2, until: infinity}]}, claims: {level: 2}, sees: {notices: all}",
        "rows: {notices: [{id: 2, until: '12000-02-29T00:00:00Z'}, {id: 3, until: '0045-02-29T00:00:00Z BC'}]}, \
         claims: {level: 2}, sees: {notices: [2]}, never_sees: {notices: [3]}",
        "rows: {wages: [{id: 1}]}, never_sees: {wages: all}",
    ] {
        assert_has(&success(test(keys)), "1 passed");
    }
}

#[test]
fn a_test_names_each_difference_and_each_mistake_in_its_file() {
    for (keys, said) in [
        ("sees: {jobs: [2]}", "- jobs 2 is missing"),
        ("sees: {jobs: [{id: 1, title: Mast}]}", r#"~ jobs 1 has title: "Pole", and not "Mast""#),
        ("sees_only: {}", "+ jobs 1 is sent by line 6"),
        ("never_sees: {jobs: [1, 2]}", "+ jobs 1 is sent by line 6"),
        ("never_sees_columns: {jobs: [title]}", "+ jobs 1 has its `title` sent"),
        ("never_sees: {jobs: [3]}", "line 7: `jobs` has no row 3"),
        ("never_sees: {job: all}", "cannot fail"),
        ("never_sees_columns: {jobs: [titel]}", "cannot fail"),
        ("rows: {member: [{user_id: ada, crew: se}]}, never_sees: {jobs: [2]}", "no query reads `member`"),
        ("claims: {}", "expects nothing"),
        ("never_see: {}", "line 7"),
        ("subscriptions: [{stream: job}], sees_only: {}", "there is no stream `job`"),
        ("rows: {jobs: [{id: x}]}, sees_only: {}", "`id` has another type"),
        ("now: today, sees_only: {}", "`now` needs a time"),
    ] {
        assert_has(&failure(test(keys)), said);
    }
}

#[test]
fn forbidding_a_table_that_is_synced_under_another_name_is_an_error() {
    let config = CONFIG.replace("FROM jobs", "FROM jobs AS tasks");
    for keys in ["never_sees: {jobs: [1]}", "never_sees_columns: {jobs: [title]}"] {
        let file = format!("{ROWS}  - {{name: it, user: ada, {keys}}}");
        let folder = folder(&[("sync-config.yaml", &config), ("t.yaml", &file)]);
        assert_has(&failure(run(&folder, &["test", "t.yaml"])), "`jobs` is synced as `tasks`");
    }
}

#[test]
fn results_are_not_written_over_a_test_file() {
    let folder = folder(&[("a.yaml", ROWS)]);
    failure(run(&folder, &["test", "--junit", "a.yaml", "b.yaml"]));
    assert_eq!(std::fs::read_to_string(folder.path().join("a.yaml")).unwrap(), ROWS);
}

#[test]
fn results_are_written_as_junit_from_a_file_as_windows_saves_it() {
    let file = format!("\u{feff}{ROWS}  - {{name: a <b>, user: ada, sees_only: {{}}}}").replace('\n', "\r\n");
    let folder = folder(&[("rules.yaml", CONFIG), ("t.yaml", &file)]);
    failure(run(
        &folder,
        &["test", "t.yaml", "absent.yaml", "--sync-config", "rules.yaml", "--junit", "out.xml"],
    ));
    let xml = std::fs::read_to_string(folder.path().join("out.xml")).unwrap();
    for part in [r#"tests="2""#, r#"failures="1""#, r#"errors="1""#, r#"name="a &lt;b&gt;""#, "+ jobs 1"] {
        assert_has(&xml, part);
    }
}

/// A source with policies, and the config of a cluster that is never started.
fn secured() -> (Postgres, Cluster) {
    let postgres = postgres();
    let policies = "
        ALTER TABLE notices ADD until timestamptz NOT NULL DEFAULT 'infinity', ADD owner text DEFAULT 'ada';
        CREATE ROLE authenticated;
        GRANT SELECT ON ALL TABLES IN SCHEMA public TO authenticated;
        CREATE FUNCTION mine(text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN $1 IN (
            SELECT crew FROM members WHERE user_id = current_setting('request.jwt.claims')::json ->> 'sub'); END $$;
        ALTER TABLE jobs ENABLE ROW LEVEL SECURITY;
        ALTER TABLE notices ENABLE ROW LEVEL SECURITY;
        CREATE POLICY by_crew ON jobs USING (mine(crew));
        CREATE POLICY by_owner ON notices USING (owner = current_setting('request.jwt.claim.sub'))";
    postgres.sql(policies).unwrap();
    let cluster = Cluster::builder(BINARY, &postgres, CONFIG).voters(1).build().unwrap();
    (postgres, cluster)
}

fn with_config(cluster: &Cluster, args: &[&str]) -> Output {
    Command::new(BINARY).args(args).arg("--config").arg(cluster.config_path()).output().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_query_that_gives_more_than_the_policies_is_named() {
    let (postgres, cluster) = secured();
    let against = |args: &[&str]| with_config(&cluster, &[&["validate", "--against-rls"], args].concat());
    let said = success(against(&["--user", "ada", "--user", "bo"]));
    assert_has(&said, "compared 400 rows of 2 users");
    assert_eq!(said.matches("was not compared").count(), 2, "{said}");

    let said = failure(against(&["--users-from", "SELECT user_id AS sub, 2 AS level FROM members"]));
    assert_has(
        &said,
        "gives 1 of 2 users rows of public.notices that Postgres keeps from them as authenticated (3 in all)",
    );
    assert_has(&said, r#""bo" gets the row with id "1""#);
    assert_has(&said, "found 1 error");

    postgres.sql("REVOKE SELECT ON jobs FROM authenticated").unwrap();
    assert_has(&failure(against(&["--user", "ada"])), "(200 in all)");
    assert_has(&failure(against(&["--user", "nobody"])), "nothing was compared");
    assert_has(&failure(against(&["--user", "ada", "--role", "absent"])), r#"role "absent" does not exist"#);
    assert_has(&failure(against(&["--user", "ada", "--role", "postgres"])), "do not apply to");
    assert_has(&failure(against(&[])), "name them with --user");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_schema_with_typed_parameters_is_generated_with_no_node() {
    let (_postgres, cluster) = secured();
    let code = success(with_config(&cluster, &["generate", "schema", "--output", "ts"]));
    assert_has(&code, "'notices': new Table({\n    'title': column.text,\n  })");
    assert_has(&code, "StreamParameters {\n  \"one_job\": { \"job\": number };\n}");
}

#[test]
fn warnings_can_be_denied_and_accepted() {
    let open = "config: {edition: 3}\nstreams:\n  any:\n    query: SELECT * FROM t WHERE a = subscription.parameter('a')";
    let folder =
        folder(&[("open.yaml", open), ("accepted.yaml", &format!("# accept-warning: any user\n{open}"))]);
    success(run(&folder, &["validate", "open.yaml"]));
    assert_has(&failure(run(&folder, &["validate", "open.yaml", "--deny-warnings"])), "found 1 warning");
    success(run(&folder, &["validate", "accepted.yaml", "--deny-warnings"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn each_query_is_judged_by_itself_and_by_the_table_that_it_names() {
    let (postgres, cluster) = secured();
    let child =
        "CREATE TABLE base (id int, crew text); CREATE TABLE memos (PRIMARY KEY (id)) INHERITS (base);
        INSERT INTO memos SELECT 1, crew FROM members WHERE user_id = 'ada' LIMIT 1;
        GRANT SELECT ON base, memos TO authenticated; ALTER TABLE memos ENABLE ROW LEVEL SECURITY";
    postgres.sql(child).unwrap();
    let config = "config: {edition: 3}\nstreams:
  by_claim: {auto_subscribe: true, query: SELECT * FROM memos WHERE crew = auth.parameter('crew')}
  by_member: {auto_subscribe: true, query: SELECT * FROM memos WHERE crew IN (SELECT crew FROM members WHERE user_id = auth.user_id())}";
    std::fs::write(cluster.sync_config_path(), config).unwrap();
    let said = failure(with_config(&cluster, &["validate", "--against-rls", "--user", "ada"]));
    let stream_after =
        |words| said.split_once(words).and_then(|it| it.1.split_once("by_")).map(|it| &it.1[..5]);
    assert_eq!(
        ["rows of public.memos", "was not compared"].map(stream_after),
        [Some("membe"), Some("claim")],
        "{said}"
    );
}
