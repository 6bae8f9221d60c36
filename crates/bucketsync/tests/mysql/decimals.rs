//! A `DECIMAL` or an unsigned integer keeps every digit, and is still a number to queries.

use bucketsync_testkit::{Cluster, MySql};
use serde_json::{Value, json};

use crate::commands::offline;
use crate::support::{BINARY, Device};

const SCHEMA: &str = "
    CREATE TABLE sums (id int PRIMARY KEY, amount decimal(20,2), price decimal(10,2));
    CREATE TABLE limits (amount decimal(22,4) PRIMARY KEY, user_id varchar(20));
    INSERT INTO sums VALUES (1, 123456789012345678.91, 1.5), (2, -123456789012345678.91, 1.5), (3, 2.5, 1.5),
        (4, 123456789012345678.92, 1.5);
    INSERT INTO limits VALUES (123456789012345678.91, 'ada'), (-123456789012345678.91, 'ada'), (2.5, 'ada');";

const RULES: &str = "\
config: { edition: 3 }
streams:
  sums:
    auto_subscribe: true
    query: >
      SELECT *, coalesce(amount, 0) AS chosen, coalesce(amount, 0) > 0 AS is_credit, amount * 2 AS twice FROM sums
      WHERE amount IN (SELECT amount FROM limits WHERE user_id = auth.user_id())
";

fn row(id: u32, amount: Value, twice: Value) -> Value {
    let is_credit = u8::from(!amount.to_string().contains('-'));
    json!({ "id": id, "amount": amount, "price": 1.5, "chosen": amount, "is_credit": is_credit, "twice": twice })
}

async fn await_rows(cluster: &Cluster, device: &mut Device, expected: &[Value]) {
    let rows = |device: &Device| {
        let mut rows: Vec<Value> = device.tablet.rows().map(|(_, data)| data.parse().unwrap()).collect();
        rows.sort_by_key(|it| it["id"].as_i64());
        rows
    };
    let follow = async {
        while rows(device) != expected {
            device.next_checkpoint(cluster).await;
        }
    };
    _ = tokio::time::timeout(std::time::Duration::from_secs(60), follow).await;
    assert_eq!(rows(device), expected);
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_decimal_that_a_real_cannot_hold_is_sent_as_text_on_mysql() {
    let mysql = MySql::start().unwrap();
    mysql.sql(SCHEMA).unwrap();
    let cluster = Cluster::builder(BINARY, &mysql, RULES).voters(1).start().await.unwrap();
    let (mut device, twice) = (Device::new(), "246913578024691357.82");
    let mut expected = vec![
        row(1, "123456789012345678.91".into(), twice.into()),
        row(2, "-123456789012345678.91".into(), format!("-{twice}").into()),
        row(3, 2.5.into(), 5.0.into()),
    ];
    await_rows(&cluster, &mut device, &expected).await;
    mysql.sql("UPDATE sums SET amount = 123456789012345678.91 WHERE id = 4").unwrap();
    expected.push(row(4, "123456789012345678.91".into(), twice.into()));
    await_rows(&cluster, &mut device, &expected).await;

    let (_, schema) = offline(&cluster, &["generate", "schema", "--output", "ts"]);
    for (column, ty) in [("amount", "text"), ("chosen", "text"), ("price", "real"), ("twice", "real")] {
        assert!(schema.contains(&format!("'{column}': column.{ty}")), "{column} in {schema}");
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn an_unsigned_integer_beyond_63_bits_is_sent_as_text_on_mysql() {
    let mysql = MySql::start().unwrap();
    mysql
        .sql("CREATE TABLE t (id int PRIMARY KEY, n bigint unsigned); INSERT INTO t VALUES (1, ~0)")
        .unwrap();
    let rules = "bucket_definitions: { all: { data: [SELECT * FROM t] } }";
    let cluster = Cluster::builder(BINARY, &mysql, rules).voters(1).start().await.unwrap();
    let mut device = Device::new();
    let mut expected = vec![json!({"id": 1, "n": u64::MAX.to_string()})];
    await_rows(&cluster, &mut device, &expected).await;
    mysql.sql("INSERT INTO t VALUES (2, 1 << 63), (3, ~0 >> 1)").unwrap();
    expected.extend([json!({"id": 2, "n": (1u64 << 63).to_string()}), json!({"id": 3, "n": i64::MAX})]);
    await_rows(&cluster, &mut device, &expected).await;
}
