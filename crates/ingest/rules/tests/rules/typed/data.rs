//! Random tables and requests. Values are few enough to meet often, and include the awkward ones of each type.

use bucketsync_model::Value;
use bucketsync_rules::{ColumnType, SourceColumn, SourceTable};
use serde_json::{Value as Json, json};

use crate::generate::Generator;
use crate::world::to_value;

pub const TABLES: [&str; 4] = ["t", "u", "w", "log_a"];
const ROWS: usize = 8;

const TEXTS: [&str; 12] = ["a", "a", "a", "b", "b", "Ab", "", "1", "2.5", "é😀x", "[\"a\"]", "a.b"];

const POINT: &str = "0101000020E6100000000000000000F03F0000000000000440";
const LINE: &str = "010200000002000000000000000000F03F000000000000044000000000000000400000000000000840";

struct Column {
    name: &'static str,
    class: ColumnType,
    is_nullable: bool,
    values: Vec<Value<'static>>,
}

fn columns() -> Vec<Column> {
    use ColumnType as C;
    let column = |name, class, is_nullable, values: Json| Column {
        name,
        class,
        is_nullable,
        values: values.as_array().unwrap().iter().map(to_value).collect(),
    };
    let documents = json!([
        r#"{"k": "a", "n": 1, "list": ["a", 2], "in": {"k": "b", "n": 2}}"#,
        r#"{"k": "b", "n": 2.50, "list": [], "in": null, "on": true}"#,
        r#"{"k": null, "n": -3, "list": [true, null, 1.0], "on": false, "in.k": "a", "7": 1e2}"#,
        r#"["a", 1, {"k": "a"}]"#,
        r#""a""#,
        "1",
        "null",
    ]);
    let times = json!(["2024-03-06T13:47:00.123456Z", "2024-03-06 13:47:00Z", "1969-12-31T23:59:59.500000Z"]);
    let blobs = [&b"a"[..], b"\x00\xff"].map(|blob| Value::Blob(blob.into())).into();
    vec![
        column("owner", C::Text, false, json!(["a", "b"])),
        column("rank", C::Integer, false, json!([1, 2])),
        column("s", C::Text, true, json!(TEXTS)),
        column("n", C::Integer, true, json!([0, 1, 1, 2, 2, 3, -3])),
        column("big", C::BigInteger, true, json!([1, 2, 1i64 << 53, (1i64 << 53) + 1, i64::MAX])),
        column("f", C::Float, true, json!([0.0, 1.0, 2.0, 2.5, -2.5, 0.1, 1e21])),
        column("flag", C::Boolean, true, json!([0, 1])),
        column("price", C::Numeric, true, json!(["1", "2.50", "-0.5", "100.00"])),
        column("at", C::Timestamp, true, times),
        column("doc", C::Json, true, documents),
        column("tags", C::Array(C::Text.into()), true, json!([[], ["a"], ["a", "b"], ["b", null], ["1"]])),
        column("nums", C::Array(C::Integer.into()), true, json!([[], [1], [1, 2], [2, null]])),
        column("uid", C::Uuid, true, json!(["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"])),
        column("place", C::Other, true, json!([POINT, LINE])),
        column("_hidden", C::Text, true, json!(["a"])),
        Column { name: "bin", class: C::Blob, is_nullable: true, values: blobs },
    ]
}

pub fn schema() -> Vec<SourceTable> {
    let describe = |name: &str, class: ColumnType, is_nullable| SourceColumn {
        name: name.into(),
        modifier: Default::default(),
        type_name: format!("{class:?}"),
        class,
        is_nullable,
    };
    let others = columns().into_iter().map(|it| describe(it.name, it.class, it.is_nullable));
    let columns: Vec<_> = [describe("id", ColumnType::Integer, false)].into_iter().chain(others).collect();
    TABLES
        .map(|name| SourceTable {
            tag: None,
            key: Vec::new(),
            schema: "public".into(),
            name: name.into(),
            columns: columns.clone(),
        })
        .into()
}

pub type Row = Vec<(&'static str, Value<'static>)>;

pub fn rows(random: &mut Generator) -> Vec<Row> {
    let columns = columns();
    let row = |id| {
        let cells = columns.iter().map(|column| match column.is_nullable && random.below(5) == 0 {
            true => (column.name, Value::Null),
            false => (column.name, random.pick(&column.values)),
        });
        [("id", Value::Integer(id as i64))].into_iter().chain(cells).collect()
    };
    (1..=ROWS).map(row).collect()
}

/// Claims or parameters. Each member is mostly of the type that its name suggests.
fn members(random: &mut Generator) -> Json {
    let choices = json!({
        "s": TEXTS,
        "n": [0, 1, 1, 2, 2, 3, -3, 2.5, "1"],
        "big": [1, 2, 1i64 << 53, (1i64 << 53) + 1],
        "flag": [true, true, false],
        "tags": [["a"], ["a", "b"], ["b", null], [], "a", {"k": "a"}],
        "nums": [[1], [1, 2], [2.5, null], [true], 1],
        "doc": [{"k": "a", "n": 1, "list": ["a", 2]}, {"k": "b", "n": 2, "in": {"k": "a"}}, {"in": null}],
    });
    let chosen = choices.as_object().unwrap().iter().filter_map(|(name, values)| match random.below(12) {
        0 => None,
        1 => Some((name.clone(), Json::Null)),
        _ => Some((name.clone(), random.pick(values.as_array().unwrap()))),
    });
    Json::Object(chosen.collect())
}

/// In the form that `World` takes. It subscribes to the stream `s`.
pub fn request(random: &mut Generator) -> Json {
    let mut claims = members(random);
    claims["sub"] = json!(random.pick(&["a", "a", "b", "1"]));
    claims["parameters"] = members(random);
    json!({"claims": claims, "parameters": members(random), "subscriptions": [["s", members(random)]]})
}
