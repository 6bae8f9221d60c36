//! Partial checkpoints, beside queries that give one row with different columns.

use bucketsync_client::{Connection, Transport};
use serde_json::{Value, json};

use crate::node::*;

/// `LATER` stands for the second query's columns.
const CONFIG: &str = "
bucket_definitions:
  list:
    priority: 0
    data: ['SELECT id, title FROM items']
  details:
    parameters: SELECT request.user_id() AS owner
    data: ['SELECT LATER FROM items WHERE owner = bucket.owner']
";

async fn open(node: &Node, user: &str, positions: Value) -> Connection {
    node.open(&token(user), json!({"buckets": positions}).to_string().as_bytes(), Transport::default())
        .await
        .unwrap()
}

/// Reads to the end of the next checkpoint. Returns whether a part of it was completed first.
async fn has_partial(connection: &mut Connection) -> bool {
    let mut has_partial = false;
    loop {
        let line: Value = serde_json::from_slice(connection.next_line().await.unwrap().unwrap()).unwrap();
        has_partial |= line.get("partial_checkpoint_complete").is_some();
        if line.get("checkpoint_complete").is_some() {
            return has_partial;
        }
    }
}

#[tokio::test]
async fn no_partial_checkpoint_would_hide_a_later_querys_row_that_the_tablet_has() {
    for (columns, are_rivals) in [("id, title, body", true), ("id, title", false)] {
        let node = Node::start(options()).await;
        node.cluster.deploy(2, &CONFIG.replace("LATER", columns));
        let put = |bucket: &str, id: &str| node.cluster.put(bucket, [(id.into(), "{}".into())]);
        let (list, details) = ("list#t[]", r#"details#t["ann"]"#);
        put(list, "1");
        put(details, "1");

        assert!(has_partial(&mut open(&node, "ann", json!([])).await).await, "a first sync");
        let after = node.cluster.store.head(details).unwrap().last_op.wire().0.to_string();
        let mut ann = open(&node, "ann", json!([{"name": details, "after": after}])).await;
        assert_eq!(has_partial(&mut ann).await, !are_rivals, "a tablet that gains the list");

        // Tablets share the lines of a live update, and only Ann has details.
        let mut others = Vec::new();
        for user in ["bob", "cy", "di"] {
            others.push(open(&node, user, json!([])).await);
            has_partial(others.last_mut().unwrap()).await;
        }
        for id in 2..12 {
            put(list, &id.to_string());
            assert_eq!(has_partial(&mut ann).await, !are_rivals, "a live update");
            for other in &mut others {
                assert!(has_partial(other).await, "another user's");
            }
        }
    }
}

#[tokio::test]
async fn rivals_are_found_within_one_definition_and_between_crossing_wildcards() {
    let in_one = "
bucket_definitions:
  list:
    parameters: [\"SELECT 'north' AS crew, 1 AS _priority\", \"SELECT 'south' AS crew\"]
    data: ['SELECT id FROM items WHERE crew = bucket.crew', 'SELECT id, body FROM items WHERE lead = bucket.crew']
";
    let crossing = r#"
bucket_definitions:
  list: {priority: 1, data: ['SELECT id FROM "%".items']}
  details: {data: ['SELECT id, body FROM "item%"']}
"#;
    for (config, urgent, held) in
        [(in_one, r#"list#t["north"]"#, r#"list#t["south"]"#), (crossing, "list#t[]", "details#t[]")]
    {
        let node = Node::start(options()).await;
        node.cluster.deploy(2, config);
        [urgent, held].iter().for_each(|bucket| node.cluster.put(bucket, [("1".into(), "{}".into())]));
        assert!(has_partial(&mut open(&node, "ann", json!([])).await).await, "a first sync");
        let after = node.cluster.store.head(held).unwrap().last_op.wire().0.to_string();
        assert!(
            !has_partial(&mut open(&node, "ann", json!([{"name": held, "after": after}])).await).await,
            "{config}"
        );
    }
}
