//! `POST /sync/snapshot`. The stock SDKs open its files in `testing/sdk`.

use std::io::Read;
use std::path::Path;
use std::time::Duration;

use bucketsync_server::{AuthOptions, Options, SnapshotOptions};
use rusqlite::Connection;
use serde_json::json;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::keys::{Signer, claims};
use crate::node::*;
use crate::raw::{read_reply, request};

pub async fn start(change: impl FnOnce(&mut Options, &Path)) -> (Node, TempDir) {
    let (directory, mut options) = (tempfile::tempdir().unwrap(), options());
    options.snapshots = Some(SnapshotOptions::new(directory.path().into()));
    change(&mut options, directory.path());
    (Node::start(options).await, directory)
}

/// The rows that a query gives on the user's snapshot, as its one column.
async fn query_snapshot(node: &Node, user: &str, body: serde_json::Value, sql: &str) -> Vec<String> {
    let (head, plain) = fetch(node, user, &body, "gzip").await;
    assert!(head.contains(" 200 ") && head.contains("content-type: application/vnd.sqlite3"), "{head}");
    query_file(&plain, sql)
}

/// The reply's head, and its body without its compression.
async fn fetch(node: &Node, user: &str, body: &serde_json::Value, encoding: &str) -> (String, Vec<u8>) {
    let request = request("POST /sync/snapshot", &token(user), &body.to_string());
    let request = request.replace("HTTP/1.1\r\n", &format!("HTTP/1.0\r\nAccept-Encoding: {encoding}\r\n"));
    let mut socket = node.send(request).await;
    let head = read_reply(&mut socket).await.head;
    let (mut sent, mut plain) = (Vec::new(), Vec::new());
    socket.read_to_end(&mut sent).await.unwrap();
    if !head.contains("content-encoding: gzip") {
        return (head, sent);
    }
    flate2::read::GzDecoder::new(sent.as_slice()).read_to_end(&mut plain).unwrap();
    (head, plain)
}

fn query_file(plain: &[u8], sql: &str) -> Vec<String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, plain).unwrap();
    let database = Connection::open(&file).unwrap();
    let mut query = database.prepare(sql).unwrap();
    query.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
}

#[tokio::test]
async fn it_has_the_newest_copy_of_each_row_that_the_request_may_read_and_leaves_no_file() {
    let (node, directory) =
        start(|_, directory| std::fs::write(directory.join("left by a crash"), "").unwrap()).await;
    let put = |bucket: &str, id: &str, data: &str| node.cluster.put(bucket, [(id.into(), data.into())]);
    let (ann, list) = (Node::bucket("ann"), "asked#t[7]");
    for (bucket, id, data) in [
        (ann.as_str(), "1", "replaced"),
        (&ann, "1", "ann's"),
        (&ann, "2", "older"),
        (list, "2", "newer, in the list"),
        (list, "3", "older"),
        (&ann, "3", "newer, ann's"),
        (&Node::bucket("bob"), "4", "bob's"),
    ] {
        put(bucket, id, data);
    }
    let schema = json!({"tables": [{"name": "items"}, {"name": "x\"; DROP TABLE ps_oplog; --"}]});
    // A position is no reason to leave a row out.
    let positions = json!([{"name": ann, "after": node.cluster.store.published().wire().0.to_string()}]);
    let asked = json!({"schema": schema, "parameters": {"lists": [7]}, "buckets": positions});
    let rows = query_snapshot(&node, "ann", asked, "SELECT data FROM ps_data__items ORDER BY id").await;
    assert_eq!(rows, ["ann's", "newer, in the list", "newer, ann's"]);

    assert_eq!(query_snapshot(&node, "bob", json!({}), "SELECT data FROM ps_untyped").await, ["bob's"]);
    assert!(query_snapshot(&node, "cy", json!({}), "SELECT data FROM ps_oplog").await.is_empty());
    assert_eq!((node.server.stats().snapshots, directory.path().read_dir().unwrap().count()), (3, 0));
}

#[tokio::test]
async fn it_waits_for_the_read_barrier() {
    let (node, _directory) = start(|_, _| ()).await;
    node.cluster.barrier_open.send_replace(false);
    let catch_up_with_the_leader = async {
        eventually("it reaches the barrier", || node.cluster.barrier_open.receiver_count() == 1).await;
        node.write("ann", 0..3, 50);
        node.cluster.barrier_open.send_replace(true);
    };
    let snapshot = query_snapshot(&node, "ann", json!({}), "SELECT id FROM ps_untyped ORDER BY id");
    assert_eq!(tokio::join!(snapshot, catch_up_with_the_leader).0, ["0", "1", "2"]);
}

#[tokio::test]
async fn it_refuses_a_bad_token_a_bad_schema_and_too_many_rows() {
    let (node, _directory) =
        start(|options, _| options.snapshots.as_mut().unwrap().max_disk_bytes = 2 << 20).await;
    node.write("ann", 0..1000, 400);
    let twins = json!({"schema": {"tables": [{"name": "items"}, {"name": "Items"}]}}).to_string();
    for (jwt, body, status) in [
        ("a.b.c".into(), "{}", 401),
        (token("bob"), r#"{"schema": {"tables": 7}}"#, 400),
        (token("bob"), &twins, 400),
        (token("ann"), "{}", 413),
        (token("bob"), "{}", 200),
    ] {
        assert_eq!(node.call("POST /sync/snapshot", &jwt, body).await.status, status, "{body}");
    }
}

#[tokio::test]
async fn a_reader_that_stalls_is_dropped_and_its_disk_goes_to_the_next() {
    let (node, _directory) = start(|options, _| {
        options.snapshots.as_mut().unwrap().max_disk_bytes = 100 << 20;
        options.timeouts.stalled = Duration::from_secs(2);
    })
    .await;
    node.write("ann", 0..1000, 16_000);
    let mut stalled = node.send(request("POST /sync/snapshot", &token("ann"), "{}")).await;
    assert_eq!(read_reply(&mut stalled).await.status, 200);
    eventually("the reader is dropped", || node.server.stats().open_streams == 0).await;
    let mut rest = Vec::new();
    let _ = stalled.read_to_end(&mut rest).await;
    assert!(!rest.ends_with(b"\r\n0\r\n\r\n"), "it must not look whole");
    assert_eq!(node.call("POST /sync/snapshot", &token("ann"), "{}").await.status, 200);
}

/// Ann's, with this many seconds left.
fn token_for(seconds: i64) -> String {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    Signer::usual().sign(&claims(json!({"sub": "ann", "iat": now - 600.0, "exp": now + seconds as f64})))
}

#[tokio::test]
async fn a_token_that_has_expired_or_expires_while_it_waits_gets_no_row() {
    let (node, _directory) = start(|_, _| ()).await;
    node.write("ann", 0..3, 50);
    assert_eq!(node.call("POST /sync/snapshot", &token_for(-30), "{}").await.status, 401);

    node.cluster.barrier_open.send_replace(false);
    let open_too_late = async {
        tokio::time::sleep(Duration::from_millis(1100)).await;
        node.cluster.barrier_open.send_replace(true);
    };
    let jwt = token_for(1);
    assert_eq!(tokio::join!(node.call("POST /sync/snapshot", &jwt, "{}"), open_too_late).0.status, 401);
}

#[tokio::test]
async fn a_late_body_does_not_prolong_a_token_on_any_route() {
    let (node, _directory) = start(|_, _| ()).await;
    node.write("ann", 0..3, 50);
    for route in ["POST /sync/stream", "POST /sync/snapshot"] {
        let request = request(route, &token_for(1), "{}");
        let mut socket = node.send(request.trim_end_matches('}').to_owned()).await;
        tokio::time::sleep(Duration::from_millis(1100)).await;
        socket.write_all(b"}").await.unwrap();
        let mut reply = Vec::new();
        let _ = socket.read_to_end(&mut reply).await;
        let reply = String::from_utf8_lossy(&reply);
        assert!(reply.contains("expire") && !reply.contains("noise"), "{reply}");
    }
}

#[tokio::test]
async fn a_download_ends_with_its_token_with_its_key_or_at_an_erasure() {
    for cause in ["token", "key", "cut off", "erasure"] {
        let (node, _directory) = start(|_, _| ()).await;
        node.write("ann", 0..1000, 16_000);
        let jwt = token_for(if cause == "token" { 8 } else { 600 });
        let mut socket = node.send(request("POST /sync/snapshot", &jwt, "{}")).await;
        assert_eq!(read_reply(&mut socket).await.status, 200);
        match cause {
            "token" => tokio::time::sleep(Duration::from_secs(8)).await,
            "key" => {
                let auth = AuthOptions { audience: vec!["another".into()], ..options().auth };
                node.server.reload(auth, None).unwrap();
            }
            "cut off" => {
                _ = node.cluster.readiness.send_replace(Err(bucketsync_server::Unavailable(cause.into())))
            }
            _ => node.server.discard_snapshots().await,
        }
        let mut rest = Vec::new();
        let _ = socket.read_to_end(&mut rest).await;
        assert!(rest.len() < 16 << 20 && !rest.ends_with(b"\r\n0\r\n\r\n"), "{cause}: {} bytes", rest.len());
    }
}

#[tokio::test]
async fn sqlite_finds_every_tree_sound_whatever_the_rows_lengths() {
    let (node, _directory) = start(|_, _| ()).await;
    // Ids that are the start of others, and every length around those at which a cell overflows.
    let id = |n: usize| format!("{}{}", n / 3, ["", "-", "/"][n % 3].repeat(1 + n % 1400));
    let mut rows: Vec<_> = (0..9000).map(|n| (id(n), "d".repeat(n))).collect();
    node.cluster.put(&Node::bucket("ann"), rows.clone());
    rows.sort();
    let expected: Vec<_> = rows.iter().map(|(id, data)| format!("{id} {}", data.len())).collect();
    for (body, table) in
        [(json!({"schema": {"tables": [{"name": "items"}]}}), "ps_data__items"), (json!({}), "ps_untyped")]
    {
        let (_, file) = fetch(&node, "ann", &body, "identity").await;
        assert_eq!(query_file(&file, "PRAGMA integrity_check"), ["ok"]);
        assert!(
            query_file(&file, &format!("SELECT id || ' ' || length(data) FROM {table} ORDER BY id"))
                == expected
        );
    }
}

fn id_in(head: &str) -> &str {
    head.lines().find_map(|line| line.strip_prefix("snapshot-id: ")).unwrap()
}

#[tokio::test]
async fn a_download_resumes_at_any_byte_of_its_parts_for_whoever_may_still_read_them() {
    let (node, _directory) = start(|_, _| ()).await;
    node.write("ann", 0..3000, 2000);
    node.cluster.put("asked#t[7]", [("1".into(), "{}".into())]);
    for (packed, encoding) in [(None, "gzip"), (Some(1), "identity")] {
        let mut body = json!({"packed": packed, "parameters": {"lists": [7]}});
        let (head, whole) = fetch(&node, "ann", &body, encoding).await;
        let (id, head_bytes) = (id_in(&head), id_in(&head).split('-').next().unwrap().parse().unwrap());
        let mut resume = async |user, offset: usize| {
            body["resume"] = json!({"id": id, "offset": offset});
            let (head, rest) = fetch(&node, user, &body, encoding).await;
            assert!(!head.contains(" 200 ") || id_in(&head) == id && rest == whole[offset..], "at {offset}");
            head[9..12].to_owned()
        };
        // With nothing kept, as on another node, the parts are written again.
        node.server.discard_snapshots().await;
        assert_eq!(resume("ann", head_bytes + 1).await, "200");
        node.write("ann", 0..1, 2000);
        for offset in [head_bytes, head_bytes + (256 << 10), 1_000_003, whole.len() - 1, whole.len()] {
            assert_eq!(resume("ann", offset).await, "200");
        }
        for (user, offset) in [("ann", head_bytes - 1), ("ann", whole.len() + 1), ("bob", 1_000_003)] {
            assert_eq!(resume(user, offset).await, "404");
        }
        node.server.discard_snapshots().await;
        assert_eq!(resume("ann", 1_000_003).await, "404");
    }
}

#[tokio::test]
async fn rows_that_a_deploy_has_replaced_are_not_resumed() {
    let (node, _directory) = start(|_, _| ()).await;
    node.write("ann", 0..3000, 2000);
    let (head, _) = fetch(&node, "ann", &json!({}), "gzip").await;
    let resume = json!({"resume": {"id": id_in(&head), "offset": 1_000_003}});
    node.write("ann", 0..1, 100);
    assert!(fetch(&node, "ann", &resume, "gzip").await.0.contains(" 200 "));
    node.cluster.deploy(2, &SYNC_CONFIG.replace("* FROM items WHERE owner", "id FROM items WHERE owner"));
    assert!(fetch(&node, "ann", &resume, "gzip").await.0.contains(" 404 "));
}

#[tokio::test]
async fn a_download_is_not_resumed_once_a_row_has_left_its_bucket() {
    let (node, _directory) = start(|_, _| ()).await;
    node.write("ann", 0..3000, 2000);
    let (head, _) = fetch(&node, "ann", &json!({}), "gzip").await;
    let resume = json!({"resume": {"id": id_in(&head), "offset": 1_000_003}});
    node.write("ann", 2999..3002, 100);
    assert!(fetch(&node, "ann", &resume, "gzip").await.0.contains(" 200 "));
    node.cluster.remove(&Node::bucket("ann"), "999");
    assert!(fetch(&node, "ann", &resume, "gzip").await.0.contains(" 404 "));
}

#[tokio::test]
async fn a_deploy_that_changes_no_row_of_a_download_does_not_end_it() {
    let (node, _directory) = start(|_, _| ()).await;
    node.write("ann", 0..3000, 2000);
    fetch(&node, "ann", &json!({}), "gzip").await;
    let edited = SYNC_CONFIG.replace("owner = bucket.owner", "owner = bucket.owner AND id >= 0");
    node.cluster.deploy(2, &edited);
    let (head, whole) = fetch(&node, "ann", &json!({}), "gzip").await;
    node.cluster.deploy(3, &format!("{edited}  other:\n    data: [SELECT * FROM notes]\n"));
    node.write("ann", 0..1, 100);
    let (head, rest) =
        fetch(&node, "ann", &json!({"resume": {"id": id_in(&head), "offset": 1_000_003}}), "gzip").await;
    assert!(head.contains(" 200 ") && rest == whole[1_000_003..], "{head}");
}

#[tokio::test]
async fn a_download_that_began_with_one_users_rows_is_not_finished_for_another() {
    let (node, _directory) = start(|_, _| ()).await;
    node.write("ann", 0..3, 50);
    node.cluster.put("asked#t[7]", (0..5000).map(|id| (id.to_string(), "x".repeat(2000))));
    let mut body = json!({"packed": 1, "parameters": {"lists": [7]}});
    let (head, _) = fetch(&node, "ann", &body, "gzip").await;
    body["resume"] = json!({"id": id_in(&head), "offset": 1_000_003});
    for (user, status) in [("ann", " 200 "), ("bob", " 404 ")] {
        assert!(fetch(&node, user, &body, "gzip").await.0.contains(status), "{user}");
    }
}

#[tokio::test]
async fn a_download_is_not_finished_once_a_bucket_that_it_has_received_is_lost() {
    let (node, _directory) = start(|_, _| ()).await;
    node.cluster.put("asked#t[7]", (0..5000).map(|id| (id.to_string(), "x".repeat(2000))));
    let change = |list: u32| node.cluster.put(&format!("asked#t[{list}]"), [("small".into(), "{}".into())]);
    (8..10).for_each(change);
    let (head, _) = fetch(&node, "ann", &json!({"packed": 1, "parameters": {"lists": [7, 8]}}), "gzip").await;
    let resumes = async |lists: &[u32]| {
        let resume = json!({"id": id_in(&head), "offset": 1_000_003});
        let body = json!({"packed": 1, "parameters": {"lists": lists}, "resume": resume});
        fetch(&node, "ann", &body, "gzip").await.0.contains(" 200 ")
    };
    change(8);
    assert!(resumes(&[7, 8, 9]).await && !resumes(&[7]).await);
    // As on another node.
    node.server.discard_snapshots().await;
    assert!(resumes(&[7, 8]).await && !resumes(&[7]).await);
}

#[tokio::test]
async fn users_at_once_share_one_writing_of_a_large_bucket_and_a_later_one_gets_its_newest_rows() {
    // There is disk to write it once.
    let (node, _directory) =
        start(|options, _| options.snapshots.as_mut().unwrap().max_disk_bytes = 60 << 20).await;
    let fill =
        |text: &str| node.cluster.put("asked#t[7]", (0..5000).map(|id| (id.to_string(), text.repeat(400))));
    fill("older");
    let (users, body) = (
        Vec::from_iter((0..20).map(|n| format!("u{n}"))),
        json!({"packed": 1, "parameters": {"lists": [7]}}),
    );
    users.iter().take(3).for_each(|user| node.write(user, 0..3, 50));
    let replies = futures::future::join_all(users.iter().map(|user| fetch(&node, user, &body, "gzip"))).await;
    let last_part = |head: &str| id_in(head).rsplit('-').next().unwrap().to_owned();
    assert!(replies.iter().all(|(head, _)| last_part(head) == last_part(&replies[0].0)));

    fill("newer");
    let (_, bytes) = fetch(&node, "u0", &body, "gzip").await;
    assert!(bytes.ends_with(b"newer") && replies[0].1.ends_with(b"older"));
}

#[tokio::test]
async fn a_request_that_waits_for_a_builder_does_not_hold_compaction_back() {
    let (node, _directory) = start(|options, _| options.snapshots.as_mut().unwrap().builders = 0).await;
    node.write("ann", 0..3000, 2000);
    let _waiting = node.send(request("POST /sync/snapshot", &token("ann"), "{}")).await;
    let store = &node.cluster.store;
    eventually("it has planned its parts", || {
        node.server.stats().session_bytes > 0 && store.followed_bytes() > 0
    })
    .await;
    eventually("it lets go", || !store.has_readers_before(store.published().era().next().unwrap())).await;
    assert_eq!(node.server.stats().open_streams, 1);
}

#[tokio::test]
async fn requests_that_compaction_passes_in_the_queue_get_the_newest_rows() {
    let (node, _directory) = start(|options, _| options.snapshots.as_mut().unwrap().builders = 1).await;
    let users = Vec::from_iter((0..8).map(|n| format!("u{n}")));
    users.iter().for_each(|user| node.write(user, 0..3000, 2000));
    let (body, sql) = (json!({}), "SELECT count(*) || ' rows' FROM ps_untyped");
    let all =
        futures::future::join_all(users.iter().map(|user| query_snapshot(&node, user, body.clone(), sql)));
    let rewrite = async {
        eventually("all have asked", || {
            node.server.stats().open_streams + node.server.stats().snapshots as usize >= 8
        })
        .await;
        users.iter().for_each(|user| node.write(user, 0..3000, 1900));
        node.cluster.store.compact(false).unwrap();
    };
    assert_eq!(tokio::join!(all, rewrite).0, [["3000 rows"]; 8]);
}
