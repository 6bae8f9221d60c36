//! Values of expressions, where SQLite is not the judge: functions that it lacks, and the documented differences.

use bucketsync_model::Value;
use serde_json::json;

use crate::world::{World, compile, stream, user};

/// The JSON that a tablet gets for the expression, or `error`.
fn value_of(edition: u32, expression: &str) -> String {
    let data = format!("SELECT {expression} AS v FROM t");
    let config = json!({"config": {"edition": edition, "nulls": "powersync"}, "bucket_definitions": {"b": {"data": [data]}}});
    let mut world = World::new(compile(&config.to_string()));
    let text = |text: &'static str| Value::Text(text.into());
    let (columns, row): (Vec<_>, Vec<_>) = [
        ("nothing", Value::Null),
        ("seven", Value::Integer(7)),
        ("word", text("héllo")),
        ("bytes", Value::Blob(b"AB".into())),
        (
            "doc",
            text(r#"{"a": {"b": 1}, "a.b": 2, "n": null, "big": 9007199254740993, "list": [1, 2.0, "x y"]}"#),
        ),
        ("at", text("2024-03-06 13:47:00.123Z")),
    ]
    .into_iter()
    .unzip();
    world.insert("t", &columns, &row);
    let row = world.rows(&user("ada")).pop_first();
    row.map_or("error".into(), |row| row.data[r#"{"v":"#.len()..row.data.len() - 1].into())
}

fn check(edition: u32, cases: &[(&str, &str)]) {
    for (expression, expected) in cases {
        assert_eq!(value_of(edition, expression), *expected, "{expression}");
    }
}

#[test]
fn and_or_and_not_take_null_as_false_under_powersyncs_meaning() {
    check(
        2,
        &[
            ("NOT nothing", "1"),
            ("nothing AND 1", "0"),
            ("nothing OR 0", "0"),
            ("NOT (nothing = 1)", "1"),
            ("nothing NOT BETWEEN 1 AND 2", "1"),
            ("nothing NOT IN '[1]'", "1"),
            ("nothing != 1", "null"),
            ("nothing NOT IN (1, 2)", "null"),
            ("nothing NOT LIKE 'a'", "null"),
        ],
    );
}

#[test]
fn text_functions_know_unicode() {
    check(
        2,
        &[
            ("upper(word)", r#""HÉLLO""#),
            ("word LIKE 'H%'", "0"),
            ("word ILIKE 'HÉ_LO'", "1"),
            (r"word || '%' LIKE '%\%'", "1"),
            ("word LIKE 'h!_llo' ESCAPE '!'", "0"),
            ("substring(word FROM 2 FOR 2)", r#""él""#),
            ("position('l' IN word)", "3"),
            ("replace(word, '', nothing)", r#""héllo""#),
            ("trim(LEADING 'h' FROM word)", r#""éllo""#),
            ("seven * 1.0 || ''", r#""7""#),
            ("base64(bytes)", r#""QUI=""#),
            (
                "hex(uuid_blob('a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'))",
                r#""A0EEBC999C0B4EF8BB6D6BB9BD380A11""#,
            ),
            ("uuid_blob(word)", "error"),
            (&format!("{}word{}", "hex(".repeat(25), ")".repeat(25)), "error"),
            ("-9223372036854775808", "-9223372036854775808"),
            ("-seven::text", "-7"),
            ("1e308 * seven", "1.7976931348623157e+308"),
        ],
    );
}

#[test]
fn json_keeps_its_digits_and_follows_the_edition() {
    check(1, &[("doc ->> 'a.b'", "1"), ("doc ->> 'n'", r#""null""#), ("doc -> 'n'", "null")]);
    check(
        2,
        &[
            ("doc ->> 'a.b'", "2"),
            ("doc ->> 'n'", "null"),
            ("doc -> 'n'", r#""null""#),
            ("doc ->> '$.a.b'", "1"),
            (r#"doc ->> '$."a.b"'"#, "2"),
            ("doc ->> 'big'", "9007199254740993"),
            ("doc ->> 'list'", r#""[1,2.0,\"x y\"]""#),
            ("doc ->> '$.list.1'", "2.0"),
            ("doc -> 'list' ->> -1", r#""x y""#),
            ("json_extract(doc, '$.list[#-3]')", "1"),
            ("json_keys(doc -> 'a')", r#""[\"b\"]""#),
            ("json_keys(doc -> 'list')", "error"),
            ("json_valid(word) + json_valid(nothing) + json_valid(doc)", "1"),
            ("word ->> 'a'", "error"),
            ("1 IN doc", "error"),
        ],
    );
}

#[test]
fn times_are_in_utc() {
    check(
        2,
        &[
            ("unixepoch(at)", "1709732820"),
            ("unixepoch(at, 'subsec')", "1709732820.123"),
            ("datetime(at, 'subsec')", r#""2024-03-06 13:47:00.123""#),
            ("datetime('2024-03-06T00:30:00+02:00')", r#""2024-03-05 22:30:00""#),
            ("datetime('9999-12-31 23:59:59Z')", r#""9999-12-31 23:59:59""#),
            ("datetime(seven, 'unixepoch')", r#""1970-01-01 00:00:07""#),
            ("datetime(2460000)", r#""2023-02-24 12:00:00""#),
            ("unixepoch('1969-12-31')", "-86400"),
            ("unixepoch(word)", "null"),
            ("datetime(1e300)", "null"),
        ],
    );
}

#[test]
fn geometries_are_read_from_ewkb() {
    const XY: &str = "000000000000F03F0000000000000440";
    let point = format!("'0101000020E6100000{XY}'");
    let polygon = format!("01030000000100000002000000{XY}{XY}");
    let collection = format!("'010700000002000000{polygon}0104000000010000000101000000{XY}'");
    check(
        2,
        &[
            (&format!("ST_X({point}) + ST_Y({point})"), "3.5"),
            (&format!("ST_AsText({point})"), r#""POINT(1 2.5)""#),
            (&format!("ST_AsGeoJSON({point})"), r#""{\"type\":\"Point\",\"coordinates\":[1.0,2.5]}""#),
            (
                &format!("ST_AsText({collection})"),
                r#""GEOMETRYCOLLECTION(POLYGON((1 2.5,1 2.5)),MULTIPOINT(1 2.5))""#,
            ),
            (
                &format!("ST_AsGeoJSON({collection}) ->> '$.geometries[0].coordinates'"),
                r#""[[[1.0,2.5],[1.0,2.5]]]""#,
            ),
            (&format!("ST_X({collection})"), "null"),
            (
                "ST_AsText('00800000013FF000000000000040000000000000004008000000000000')",
                r#""POINT Z (1 2 3)""#,
            ),
            ("ST_AsText('010200000000000000')", r#""LINESTRING EMPTY""#),
            ("ST_AsText(iif(seven, '0102000000FFFFFFFF', NULL))", "error"),
            (&format!("ST_AsText(iif(seven, '{}', NULL))", "010700000001000000".repeat(3000)), "error"),
        ],
    );
}

#[test]
fn a_double_in_a_request_finds_the_row_that_has_it() {
    let mut world = World::new(compile(&stream("SELECT id FROM t WHERE x = auth.parameter('x')")));
    world.fill(json!({"t": [{"id": 1, "x": 121.52807123852625}, {"id": 2, "x": 121.52807123852624}]}));
    let request = serde_json::from_str(r#"{"claims": {"x": 121.52807123852625}}"#).unwrap();
    assert_eq!(world.ids(&request), "1");
}
