//! What a node says of its build, its keys and its streams.

use std::process::Command;

use bucketsync_testkit::wait_for;
use serde_json::{Value, json};

use crate::support::*;

#[tokio::test]
async fn status_names_the_build_and_an_unreachable_jwks_once_for_all_nodes() {
    // It accepts no connection.
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let url = format!("http://{}/keys", closed.local_addr().unwrap());
    let postgres = postgres();
    let cluster = builder(&postgres, 3).configure(|config| config["client_auth"]["jwks_uri"] = json!(url));
    let cluster = cluster.start().await.unwrap();
    let problem = format!("Problem     every node: the JWKS at {url} cannot be fetched");
    let status = async || cluster.node(0).admin(&["status"]).await.ok().filter(|it| it.contains(&problem));
    let status = wait_for("the problem", status).await.unwrap();
    assert_eq!(cluster.node(0).metric("bucketsync_jwks_without_keys").await.unwrap(), 1.0);

    let build = format!("{} ({})", env!("CARGO_PKG_VERSION"), env!("BUCKETSYNC_COMMIT"));
    assert_eq!(status.matches(&build).count(), 3, "{status}");
    let version = Command::new(BINARY).arg("--version").output().unwrap().stdout;
    assert_eq!(String::from_utf8(version).unwrap(), format!("bucketsync {build}\n"));
}

#[test]
fn validate_and_serve_refuse_short_secrets_without_showing_them() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let config = json!({
        "replication": {"connections": [{"type": "postgresql", "uri": "postgresql://sync@127.0.0.1/app"}]},
        "api": {"tokens": ["0123456789abcdef", "hunter2"], "read_only_tokens": ["hunter3"]},
        "client_auth": {"audience": ["app"], "supabase_jwt_secret": "hunter4", "jwks": {"keys": [
            {"kty": "oct", "k": "A".repeat(43)},
            {"kty": "oct", "k": "A".repeat(42), "alg": "HS512"},
            {"kty": "oct", "k": "c2VjcmV0"},
            {"kty": "oct", "k": "A".repeat(43), "alg": "HS512"},
            {"kty": "oct", "k": "A".repeat(86), "alg": "HS512"},
        ]}},
    });
    std::fs::write(&file, config.to_string()).unwrap();
    let output =
        Command::new(BINARY).args(["validate", "--offline", "--config"]).arg(file.path()).output().unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    let named = said.lines().filter_map(|line| line.strip_prefix("error: secrets: ")?.split(' ').next());
    let expected = "client_auth.jwks.keys[1] client_auth.jwks.keys[2] client_auth.supabase_jwt_secret \
                    api.tokens[1] api.read_only_tokens[0]";
    assert_eq!(named.collect::<Vec<_>>().join(" "), expected);
    let warned = said.lines().filter_map(|line| line.strip_prefix("warning: secrets: ")?.split(' ').next());
    assert_eq!(Vec::from_iter(warned), ["client_auth.jwks.keys[3]"]);
    assert!(!output.status.success() && !said.contains("hunter"), "{said}");

    // No node could start with a file for its data directory, so this ends either way.
    let mut serve = Command::new(BINARY);
    serve
        .args(["serve", "--listen", "127.0.0.1:0", "--config"])
        .arg(file.path())
        .arg("--data-dir")
        .arg(file.path());
    let said = String::from_utf8(serve.output().unwrap().stderr).unwrap();
    assert!(expected.split(' ').all(|name| said.contains(name)) && !said.contains("hunter"), "{said}");
}

#[tokio::test]
async fn each_stream_that_ends_is_logged_if_that_is_asked_for() {
    let postgres = postgres();
    let logging = json!({"logging": {"format": "json", "level": "warn", "streams": true}});
    let cluster = builder(&postgres, 1).configure(|config| config["system"] = logging).start().await.unwrap();
    let node = cluster.node(0);
    drop(Device::new(&cluster).sync(node, &postgres).await);
    let ended = async || {
        let log = node.log();
        let mut lines = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        lines.find(|line| line["target"] == "streams")
    };
    let line = wait_for("the line", ended).await.unwrap();
    let known = &json(node, &["explain", "--user", "ada"]).await["connections"][0];
    assert_eq!(
        json!([line["user"], line["client"], line["reason"]]),
        json!(["ada", "tablet-1", "client_left"])
    );
    assert!(line["bytes"] == known["bytes_sent"] && line["bytes"] != 0, "{line}");
    assert_has(
        &node.admin(&["explain", "--user", "ada"]).await.unwrap(),
        line["checkpoint"].as_str().unwrap(),
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_starts_during_a_stall_reports_that_it_is_behind() {
    let (cluster, postgres) = start(3).await;
    // The slot is lost, and a new one has to wait for this transaction.
    let long = postgres.client().await.unwrap();
    long.batch_execute("BEGIN; SELECT txid_current()").await.unwrap();
    let drop_slot =
        "SELECT pg_terminate_backend(active_pid), pg_sleep(0.005), pg_drop_replication_slot(slot_name)
                     FROM pg_replication_slots";
    while postgres.sql("SELECT count(confirmed_flush_lsn) FROM pg_replication_slots").unwrap() != "0" {
        _ = postgres.sql(drop_slot);
    }
    for node in (0..3).map(|index| cluster.node(index)) {
        node.kill();
        node.start().unwrap();
        node.wait_ready().await.unwrap();
    }
    let node = cluster.node(2);
    let own = format!("{}: it is ", node.status().await.unwrap()["cluster"]["name"].as_str().unwrap());
    let is_behind = async || node.admin(&["status"]).await.ok()?.contains(&own).then_some(());
    wait_for("the lag to be listed", is_behind).await.unwrap();
    assert!(node.metric("bucketsync_staleness_seconds").await.unwrap() > 0.0);
}

#[tokio::test]
async fn no_filter_turns_on_the_debug_lines_of_libraries() {
    let postgres = postgres();
    let as_json = |config: &mut serde_json::Value| config["system"] = json!({"logging": {"format": "json"}});
    let cluster =
        builder(&postgres, 1).env("BUCKETSYNC_LOG", "debug").configure(as_json).start().await.unwrap();
    let log = cluster.node(0).log();
    let lines =
        Vec::from_iter(log.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok()));
    assert!(!lines.is_empty());
    for line in lines.iter().filter(|line| line["level"] == "DEBUG") {
        assert!(line["target"].as_str().unwrap().starts_with("bucketsync"), "{line}");
    }
}
