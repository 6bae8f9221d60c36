//! Mistakes that compile, and would give wrong rows in silence.

use bucketsync_rules::Severity::{self, Error, Warning};
use bucketsync_rules::{ColumnType, Diagnostic, Plan, SourceColumn, SourceTable, TypeModifier};

use crate::typed::schema;
use crate::world::{compile, compile_stored, config, definition, stream, with_nulls};

fn findings(config: &str) -> Vec<Diagnostic> {
    let column = |name: &str, class| SourceColumn {
        name: name.into(),
        class,
        modifier: Default::default(),
        type_name: "x".into(),
        is_nullable: true,
    };
    let mut tables = schema();
    tables[0].columns.extend([
        column("mail", ColumnType::CaselessText),
        column("nick", ColumnType::LooseText),
        SourceColumn { modifier: TypeModifier::Scale(2), ..column("cost", ColumnType::Numeric) },
        column("code", ColumnType::PaddedText(5)),
        column("passwordHash", ColumnType::Text),
        column("name", ColumnType::CollatedText),
        column("day", ColumnType::Date),
        column("starts", ColumnType::Time),
        column("during", ColumnType::Other),
        column("local", ColumnType::LocalTimestamp),
        column("level", ColumnType::Enum(vec!["low".into(), "high".into()])),
    ]);
    let columns = vec![column("url", ColumnType::Text)];
    tables.push(SourceTable {
        tag: None,
        key: Vec::new(),
        schema: "public".into(),
        name: "links".into(),
        columns,
    });
    Plan::compile(config)
        .map_or_else(|errors| errors.0, |plan| [plan.warnings(), &plan.review(&tables)].concat())
}

/// The worst finding, but for differences from PowerSync.
fn verdict(config: &str) -> Option<Severity> {
    let found = findings(config).into_iter().filter(|it| !it.message.starts_with("PowerSync"));
    found.map(|it| it.severity).min_by_key(|it| *it == Warning)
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
fn a_comparison_that_the_type_defeats_is_refused() {
    for (filter, severity, words) in [
        ("price > CAST(n AS double precision)", Error, "does not sort as a number"),
        ("n IN (SELECT price FROM u WHERE owner = auth.user_id())", Error, "equals no number"),
        ("n = '1'", Error, "see as a number"),
        ("flag = 'true'", Error, "see as a number"),
        ("s = 1", Error, "see as text"),
        ("at > 1700000000", Error, "see as text"),
        ("n > now()", Error, "a date or a timestamp is needed"),
        ("starts < now()", Error, "a date or a timestamp is needed"),
        ("at > now() - n", Error, "an interval is needed"),
        ("now() - at < starts", Error, "an interval is needed"),
        ("upper(during) > now()", Error, "an end of a range"),
        ("coalesce(lower(during), '-infinity') < now()", Error, "an end of a range"),
        ("coalesce(local, at) AT TIME ZONE 'Asia/Tokyo' > now()", Error, "with and without a zone"),
        ("coalesce(local, '2024-03-06') AT TIME ZONE 'Asia/Tokyo' > now()", Error, "with and without a zone"),
        ("at > '3/6/2024'", Error, "no date of the same form"),
        ("uid = 'A0EEBC99'", Error, "never equals"),
        ("tags = '{a}'", Error, "see as JSON"),
        ("1 IN tags", Error, "see as text"),
        ("mail = auth.parameter('email')", Error, "case-sensitively"),
        ("code = auth.parameter('code')", Error, "spaces that pad it"),
        ("CAST(n AS double precision) = auth.user_id()", Error, "subject"),
        ("price = auth.parameter('price')", Error, "same digits"),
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
        "owner = auth.user_id() AND NOT flag AND s != 'a' AND s IN ('a', 'b') AND at >= '2024-03-06'",
        "rank IN (SELECT id FROM u WHERE owner = auth.user_id())",
        "s IN (SELECT s FROM u WHERE owner = auth.user_id() AND s IS NOT NULL)",
        "auth.user_id() IN tags OR n = auth.parameter('n')",
        "CAST(price AS double precision) > 100",
        "CAST(n AS text) = auth.user_id()",
        "lower(mail) = lower(auth.parameter('email'))",
        "big = CAST(auth.parameter('org') AS integer)",
        "code = 'abcde' AND doc ->> 'k' = 'a'",
    ] {
        for edition in [2, 3] {
            assert_eq!(
                findings(&with_nulls("source", &config(edition, &format!("SELECT * FROM t WHERE {filter}")))),
                [],
                "{filter}"
            );
        }
    }
}

#[test]
fn a_test_that_a_token_passes_by_lacking_a_claim_is_refused() {
    let is_refused = |config: &str| {
        Plan::compile(&with_nulls("powersync", config))
            .is_err_and(|it| it.to_string().contains("lacks the claim"))
    };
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
        ("s = auth.parameter('org') AND auth.parameter('org') != ''", false, false),
        ("s = auth.parameter('team') AND auth.parameter('org') != ''", false, true),
        ("s = ifnull(auth.parameter('org'), 'a') AND auth.parameter('org') != ''", false, true),
        ("s = auth.parameter('org') OR auth.parameter('org') != ''", false, true),
        ("NOT auth.parameter('banned')", true, true),
        ("'guest' NOT IN auth.parameter('roles')", true, true),
        ("coalesce(auth.parameter('role') != 'guest', false)", false, true),
        ("auth.parameter('banned') IS NOT TRUE", false, false),
        ("(auth.parameter('role') = 'guest') IS NOT TRUE", false, false),
        ("auth.user_id() != 'guest' AND s != 'a'", false, false),
    ] {
        let found =
            [2, 3].map(|edition| is_refused(&config(edition, &format!("SELECT * FROM t WHERE {filter}"))));
        assert_eq!(found, [in_edition_2, in_edition_3], "{filter}");
    }
    assert!(is_refused(&definition(
        "SELECT WHERE NOT request.jwt() ->> 'role' = 'guest'",
        "SELECT * FROM t"
    )));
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
    let styles = [(">\n      ", ""), (">-\n      ", ""), ("", ""), ("\"", "\""), ("'", "'")];
    for (open, close) in styles {
        for (ending, comment) in
            [("\n", "-- mine"), ("\r\n", "-- mine"), ("\n", "--"), ("\r\n", "\n      --")]
        {
            let config = styled(open, comment, close).replace('\n', ending);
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

#[test]
fn a_user_id_that_meets_a_number_is_named_as_a_difference() {
    let is_named = |config: &str| findings(config).iter().any(|it| it.message.contains("a user's id of '7'"));
    for (filter, expected) in [
        ("n = auth.user_id()", true),
        ("n = coalesce(auth.parameter('as'), auth.user_id())", true),
        ("id IN (SELECT id FROM u WHERE n = auth.user_id())", true),
        ("owner = auth.user_id()", false),
        ("CAST(n AS text) = auth.user_id()", false),
        ("n = CAST(auth.user_id() AS integer)", false),
    ] {
        assert_eq!(is_named(&stream(&format!("SELECT * FROM t WHERE {filter}"))), expected, "{filter}");
    }
    for (filter, expected) in
        [("n = bucket.p", true), ("bucket.p IN nums", true), ("bucket.p IN tags", false)]
    {
        let config = format!(
            "bucket_definitions: {{b: {{data: [SELECT * FROM t WHERE {filter}], parameters:
                [SELECT n AS p FROM u WHERE owner = request.user_id(), SELECT request.user_id() AS p]}}}}"
        );
        let is_told = |config: &str| findings(config).iter().any(|it| it.message.contains("the id '7'"));
        assert_eq!(is_told(&config), expected, "{filter}");
        let is_refused = findings(&config).iter().any(|it| it.severity == Error);
        assert_eq!(is_refused, expected, "{filter}");
        for kind in ["integer", "text"] {
            let advised = config
                .replace("SELECT request.user_id()", &format!("SELECT CAST(request.user_id() AS {kind})"));
            assert!(!is_told(&advised) && !is_named(&advised), "{advised}");
        }
    }
}

#[test]
fn a_comparison_that_can_give_more_rows_than_in_postgres_is_refused() {
    for (filter, expected) in [
        ("mail != s", Some(Error)),
        ("NOT EXISTS (SELECT 1 FROM t AS o WHERE o.mail = t.mail)", Some(Error)),
        ("mail IN (SELECT o.mail FROM t AS o)", Some(Error)),
        ("lower(mail) != 'banned'", None),
        ("mail != '' AND mail NOT LIKE '%+%'", None),
        ("nick != '1'", Some(Error)),
        ("cost != '0.00' AND cost NOT IN ('-1.50', '10.00')", None),
        ("doc ->> 'name' NOT LIKE 'test%'", None),
        ("level < 'high'", Some(Error)),
        ("level != 'renamed'", Some(Error)),
        ("level != 'high'", None),
        ("name < 'm'", Some(Error)),
        ("lower(name) < 'm'", Some(Error)),
        ("name >= '2024-03' AND name != 'm'", None),
        ("doc ->> 'private' != true AND doc ->> 'secret' NOT IN (true, 'true')", None),
        ("CAST(doc ->> 'n' AS text) != '5'", None),
        ("CAST(flag AS text) != 'true'", Some(Error)),
        ("n::numeric / 4 <= 1 AND price / cost < 0.5 AND day - day <= 7 AND day + n > '2024-03-06'", None),
        ("coalesce(price, n) > 100", None),
        ("coalesce(price, n) > cost AND price > 100 AND price IN (1, 2) AND price BETWEEN 1 AND 2", None),
        ("during::numeric < 1000", Some(Error)),
        ("unixepoch(at + during) < 5", Some(Error)),
        ("NOT bin", Some(Error)),
        ("NOT EXISTS (SELECT 1 FROM t AS o WHERE o.during = t.during)", Some(Error)),
        ("at >= '2024-03-06T12:00'", None),
        ("at >= day", None),
        ("day < '2024-03-06 00:00:00'", Some(Error)),
        ("starts > '9:30'", Some(Error)),
        ("starts >= '09:30' AND starts < '17:00'", None),
    ] {
        assert_eq!(verdict(&stream(&format!("SELECT * FROM t WHERE {filter}"))), expected, "{filter}");
    }
    let two_times =
        "SELECT * FROM u WHERE n IN (SELECT a.n FROM t AS a JOIN t AS b ON a.id = b.n WHERE a.at < b.at)";
    assert_eq!([1, 3].map(|edition| verdict(&config(edition, two_times))), [Some(Error), None]);
    assert_eq!(verdict(&stream("SELECT id, iif(nick = 'private', NULL, s) AS s FROM t")), Some(Error));
    assert_eq!(verdict(&stream("SELECT id, nick != 'a' AS other FROM t")), Some(Error));
}

#[test]
fn what_the_table_of_types_lacks_is_refused_with_what_to_write() {
    for (filter, fix) in [
        ("auth.parameter('app') -> 'role' NOT IN ('guest', 'suspended')", "write `->>`"),
        ("NOT EXISTS (SELECT 1 FROM u WHERE u.s = auth.parameters() -> 'email')", "write `->>`"),
        (r#"doc -> 'access' != '{"scope": "private"}'"#, "write `->>`"),
        ("doc -> 'n' != '2'", "write `->>`"),
        (r#"doc ->> 'access' NOT IN (SELECT s FROM u)"#, "cast the member"),
        ("doc ->> 'k' IN (SELECT o.doc ->> 'k' FROM t AS o)", "CAST(… AS text)"),
        ("doc ->> 'name' < 'm'", "hex(…)"),
        ("CAST(flag AS text) != s", "CAST(flag AS integer)"),
        ("coalesce(n, s) != 'a'", "cast each choice"),
        ("big != coalesce(nullif(doc ->> 'n', ''), 14411518807585587202)", "digits in quotes"),
        (
            "NOT EXISTS (SELECT 1 FROM u WHERE u.n = t.n AND NOT EXISTS (SELECT 1 FROM t AS o WHERE o.n = u.n AND o.doc ->> 'n' > 3))",
            "cast it",
        ),
        ("s + 1 > 2", "CAST(s AS numeric)"),
        ("during = '[1,5)'", "CAST(during AS text)"),
    ] {
        let found = findings(&stream(&format!("SELECT * FROM t WHERE {filter}")));
        assert!(found.iter().any(|it| it.severity == Error && it.fix.contains(fix)), "{filter}: {found:?}");
    }
    let mask = r#"SELECT id, iif(doc -> 'access' = '{"scope": "private"}', NULL, s) AS s FROM t"#;
    assert_eq!(verdict(&stream(mask)), Some(Error));
}

#[test]
fn an_expiry_that_every_row_passes_is_refused() {
    for (condition, expected) in [
        ("at > auth.parameter('iat')", Some(Error)),
        ("day > auth.parameter('$.exp')", Some(Error)),
        ("s > auth.parameter('iat')", Some(Error)),
        ("auth.parameter('issued') <= at", Some(Error)),
        ("unixepoch(at) > auth.parameter('iat')", None),
    ] {
        let query = format!(
            "SELECT * FROM u WHERE n IN (SELECT n FROM t WHERE owner = auth.user_id() AND {condition})"
        );
        assert_eq!(verdict(&stream(&query)), expected, "{condition}");
    }
}

#[test]
fn a_mask_that_would_not_hold_is_refused() {
    for (columns, in_edition_2, in_edition_3) in [
        ("'hidden' AS s, *", false, true),
        ("*, 'hidden' AS s, *", false, true),
        ("NULL AS s, *", true, true),
        ("CASE WHEN flag THEN s END AS s, *", true, true),
        ("substring(s, 1, 1) AS s, *", false, true),
        ("*, NULL AS passwordHash", true, true),
        ("*, NULL AS \"S\"", true, true),
        ("*, NULL AS \"passwordHash\", 'hidden' AS s", false, false),
        ("*, \"passwordHash\" AS passwordHash", false, false),
        ("s, 1 AS extra, *", false, false),
        ("CAST(id AS text) AS id, *", false, false),
    ] {
        let query = format!("SELECT {columns} FROM t");
        let found = [2, 3].map(|edition| verdict(&config(edition, &query)) == Some(Error));
        assert_eq!(found, [in_edition_2, in_edition_3], "{columns}");
    }
    assert_found(&stream("SELECT * FROM (SELECT 'hidden' AS s, * FROM t) AS t"), Error, "replaces `s`");
}

#[test]
fn operators_that_sql_would_group_otherwise_need_parentheses() {
    for filter in [
        "n >> 2 & 1 = 1",
        "n < rank >> 1",
        "n = 3 IS TRUE",
        "n = 3 IS NOT TRUE",
        "n = 3 IS NULL",
        "n & 6 IN (4, 6)",
        "n BETWEEN 1 AND 2 << 1",
        "n IS DISTINCT FROM 1 = flag",
    ] {
        for edition in [1, 3] {
            assert_found(
                &config(edition, &format!("SELECT * FROM t WHERE {filter}")),
                Error,
                "bind in one order",
            );
        }
    }
    for filter in [
        "(n >> 2) & 1 = 1 OR (n = 3) IS NOT TRUE",
        "n & 4 >> 2 = 1 AND big + 1 << 2 > 3",
        "n IS DISTINCT FROM 1 AND flag OR n + 1 IS NULL",
        "n IS NULL = flag AND n IN (1, 2) = flag",
        "s || doc ->> 'k' IN tags AND n BETWEEN 1 AND rank + 2",
    ] {
        assert_eq!(verdict(&stream(&format!("SELECT * FROM t WHERE {filter}"))), None, "{filter}");
    }
}

#[test]
fn a_side_of_an_or_that_the_client_chooses_is_warned_of() {
    for (filter, expected) in [
        ("auth.parameter('role') = 'admin' OR connection.parameter('support') = true", Some(Warning)),
        ("owner = coalesce(connection.parameter('owner'), auth.user_id())", Some(Warning)),
        ("owner = auth.user_id() AND (auth.parameter('a') = 1 OR connection.parameter('b') = 1)", None),
        ("s = connection.parameter('s') AND (auth.parameter('a') = 1 OR auth.parameter('b') = 1)", None),
    ] {
        assert_eq!(verdict(&stream(&format!("SELECT * FROM t WHERE {filter}"))), expected, "{filter}");
    }
}

#[test]
fn a_stored_config_that_is_now_refused_still_compiles_and_has_faults() {
    let plain = |query: &str| {
        format!(
            "config: {{edition: 3, nulls: powersync}}\nwith: {{mine: SELECT n FROM u}}\nstreams:\n  other: {{query: SELECT id FROM w}}\n  s:\n    query: {query}\n"
        )
    };
    for (query, words) in [
        ("SELECT * FROM t --\n      WHERE owner = auth.user_id()", "hides the SQL"),
        ("SELECT * FROM t WHERE rank #>> '{a}' = auth.user_id()", "start of a comment"),
        ("SELECT * FROM t WHERE id IN (SELECT id FROM mine)", "the outer row's own"),
        (
            "SELECT * FROM t WHERE id IN (SELECT id FROM json_each(auth.parameter('ids')))",
            "the outer row's own",
        ),
        ("SELECT * FROM t WHERE auth.parameter('role') != 'guest'", "lacks the claim"),
        ("SELECT * FROM t WHERE n IN (SELECT n FROM \"Mine\")", "differs only in case"),
        ("SELECT * FROM t WHERE n = 3 IS TRUE", "bind in one order"),
        ("SELECT 'hidden' AS s, * FROM t", "replaces `s`"),
    ] {
        let config = plain(query);
        assert_found(&config, Error, words);
        let plan = compile_stored(&config).unwrap();
        let faults = plan.faults(&schema());
        assert!(faults.iter().any(|it| it.error.message.contains(words)), "{query}: {faults:?}");
        assert!(faults.iter().all(|it| plan.definitions()[it.definition].name == "s"), "{query}: {faults:?}");
    }
    compile(&plain("SELECT * FROM t WHERE id IN (SELECT n FROM mine) # a comment"));
}

#[test]
fn totals_for_either_of_two_claims_need_that_value_in_their_id() {
    let is_refused = |id: &str, filter: &str| {
        let query = format!("SELECT {id} AS id, count(*) AS total FROM t WHERE {filter} GROUP BY owner, n");
        Plan::check(&stream(&query)).is_err()
    };
    let either = "owner IN (auth.user_id(), auth.parameter('team'))";
    assert!(is_refused("n", either));
    assert!(
        !is_refused("n || '.' || owner", either)
            && !is_refused("n", "owner = auth.user_id() AND n IN (1, 2)")
    );
}
