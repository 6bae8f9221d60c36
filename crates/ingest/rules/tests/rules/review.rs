//! Mistakes that compile, and would give wrong rows in silence.

use bucketsync_rules::Severity::{self, Error, Warning};
use bucketsync_rules::{ColumnType, Diagnostic, Plan, SourceColumn, SourceTable};

use crate::typed::schema;
use crate::world::{compile, config, definition, stream};

fn findings(config: &str) -> Vec<Diagnostic> {
    let column = |name: &str, class| SourceColumn {
        name: name.into(),
        class,
        type_name: "x".into(),
        is_nullable: true,
    };
    let mut tables = schema();
    tables[0]
        .columns
        .extend([column("mail", ColumnType::CaselessText), column("code", ColumnType::PaddedText(5))]);
    let columns = vec![column("url", ColumnType::Text)];
    tables.push(SourceTable { schema: "public".into(), name: "links".into(), columns });
    let plan = compile(config);
    [plan.warnings(), &plan.review(&tables)].concat()
}

#[track_caller]
fn assert_found(config: &str, severity: Severity, words: &str) {
    let found = findings(config);
    assert!(
        found.iter().any(|it| it.severity == severity && it.message.contains(words)),
        "{config}: {found:?}"
    );
}

#[test]
fn a_comparison_that_the_type_defeats_is_refused_or_warned_of() {
    for (filter, severity, words) in [
        ("price > 100", Error, "does not sort as a number"),
        ("price BETWEEN 1 AND 2", Error, "does not sort as a number"),
        ("price IN (1, 2)", Error, "equals no number"),
        ("n IN (SELECT price FROM u WHERE owner = auth.user_id())", Error, "equals no number"),
        ("n = '1'", Error, "see as a number"),
        ("flag = 'true'", Error, "see as a number"),
        ("s = 1", Error, "see as text"),
        ("at > 1700000000", Error, "see as text"),
        ("at > '3/6/2024'", Error, "no date of the same form"),
        ("uid = 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'", Error, "never equals"),
        ("tags = '{a}'", Error, "see as JSON"),
        ("1 IN tags", Error, "see as text"),
        ("mail = auth.parameter('email')", Warning, "case-sensitively"),
        ("code = 'ab'", Warning, "spaces that pad it"),
        ("n = auth.user_id()", Warning, "subject"),
        ("price = auth.parameter('price')", Warning, "same digits"),
    ] {
        assert_found(&stream(&format!("SELECT * FROM t WHERE {filter}")), severity, words);
    }
    let by_number = definition(
        "SELECT n AS p FROM u WHERE owner = request.user_id()",
        "SELECT * FROM t WHERE s = bucket.p",
    );
    assert_found(&by_number, Error, "never convert");
}

#[test]
fn ordinary_queries_and_the_suggested_fixes_get_no_finding() {
    for filter in [
        "owner = auth.user_id() AND NOT flag AND s != 'a' AND s IN ('a', 'b') AND at > '2024-03-06'",
        "rank IN (SELECT id FROM u WHERE owner = auth.user_id())",
        "s IN (SELECT s FROM u WHERE owner = auth.user_id() AND s IS NOT NULL)",
        "auth.user_id() IN tags OR n = auth.parameter('n')",
        "CAST(price AS real) > 100",
        "CAST(n AS text) = auth.user_id()",
        "lower(mail) = lower(auth.parameter('email'))",
        "big = CAST(auth.parameter('org') AS integer)",
        "code = 'abcde' AND doc ->> 'k' = 'a'",
    ] {
        for edition in [2, 3] {
            assert_eq!(
                findings(&config(edition, &format!("SELECT * FROM t WHERE {filter}"))),
                [],
                "{filter}"
            );
        }
    }
}

#[test]
fn a_test_that_a_token_passes_by_lacking_a_claim_is_warned_of() {
    let warns =
        |config: &str| compile(config).warnings().iter().any(|it| it.message.contains("lacks the claim"));
    for (filter, in_edition_2, in_edition_3) in [
        ("auth.parameter('role') != 'guest'", false, true),
        ("owner = auth.user_id() OR lower(auth.parameter('role')) <> 'guest'", false, true),
        ("NOT auth.parameter('role') = 'guest'", true, true),
        ("NOT (auth.parameter('role') = 'guest' OR auth.parameter('role') = 'trial')", true, true),
        ("auth.parameter('level') NOT BETWEEN 1 AND 3", true, true),
        ("auth.parameter('role') IN ('staff', 'admin')", false, false),
        ("auth.parameter('role') NOT IN ('guest', 'trial')", false, false),
        ("auth.parameter('role') IS DISTINCT FROM 'guest'", false, false),
        ("auth.parameter('role') IS NOT NULL AND lower(auth.parameter('role')) != 'guest'", false, false),
        ("ifnull(auth.parameter('role'), 'guest') != 'guest'", false, false),
        ("NOT auth.parameter('banned')", false, false),
        ("auth.user_id() != 'guest' AND s != 'a'", false, false),
    ] {
        let found = [2, 3].map(|edition| warns(&config(edition, &format!("SELECT * FROM t WHERE {filter}"))));
        assert_eq!(found, [in_edition_2, in_edition_3], "{filter}");
    }
    assert!(warns(&definition("SELECT WHERE NOT request.jwt() ->> 'role' = 'guest'", "SELECT * FROM t")));
}

#[test]
fn rows_with_no_id_are_refused() {
    for (query, words) in [
        ("SELECT * FROM links", "public.links has no column `id`"),
        ("SELECT url FROM links", "selects no `id`"),
        ("SELECT bin AS id FROM t", "is a blob"),
    ] {
        assert_found(&stream(query), Error, words);
    }
    assert_eq!(findings(&stream("SELECT *, url AS id FROM links")), []);
}

#[test]
fn a_comment_may_not_swallow_the_lines_that_yaml_joins_to_it() {
    let styled = |open: &str, comment: &str, close: &str| {
        let query = format!("{open}SELECT * FROM t {comment}\n      WHERE owner = auth.user_id(){close}");
        format!("config: {{edition: 3}}\nstreams:\n  s:\n    query: {query}\n")
    };
    for (open, close) in [(">\n      ", ""), (">-\n      ", ""), ("", ""), ("\"", "\""), ("'", "'")] {
        for ending in ["\n", "\r\n"] {
            let config = styled(open, "-- mine", close).replace('\n', ending);
            let error = &Plan::compile(&config).unwrap_err().0[0];
            assert!(
                error.message.contains("hides the SQL")
                    && config[error.place.bytes.start..].starts_with("--")
            );
        }
        compile(&styled(open, "/* mine */", close));
    }
    compile(&styled("|\n      ", "-- mine", ""));
    compile(&styled(">\n      ", "", " -- mine"));
}

#[test]
fn a_pasted_no_break_space_is_named() {
    for config in ["config:\n  edition:\u{a0}3\nstreams: {}", "config:\n\u{a0}\u{a0}edition: 3\nstreams: {}"]
    {
        let errors = Plan::compile(config).unwrap_err().to_string();
        assert!(errors.contains("line 2") && errors.contains("U+00A0"), "{errors}");
    }
}

#[test]
fn a_pasted_markdown_fence_is_named() {
    assert!(Plan::compile("```yaml\nstreams: {}\n```").unwrap_err().to_string().contains("Markdown fence"));
}

#[test]
fn a_difference_from_powersync_is_named_at_its_line() {
    let config =
        "config: {edition: 3}\nstreams:\n  s:\n    query: |\n      SELECT * FROM t\n      WHERE n % 2 = 1";
    let [found] = &findings(config)[..] else { panic!() };
    assert!(
        found.to_string().starts_with("line 6, column 13: warning: PowerSync Service differs here"),
        "{found}"
    );
}
