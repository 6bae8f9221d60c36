//! Who may use the admin routes, and what a node gives away.

use bucketsync_client::{Endpoint, get};
use bucketsync_testkit::{Certificates, wait_for};
use serde_json::{Value, json};

use crate::support::*;

#[tokio::test]
async fn every_admin_route_needs_the_whole_token_and_a_read_only_one_changes_nothing() {
    let postgres = postgres();
    let cluster = builder(&postgres, 1)
        .configure(|config| config["api"]["read_only_tokens"] = json!(["a-read-only-token"]));
    let cluster = cluster.start().await.unwrap();
    let (url, token) = (cluster.node(0).url(), cluster.admin_token());
    let (rules, mut device) = (cluster.sync_config_path(), Device::new(&cluster));
    device.sync(cluster.node(0), &postgres).await;
    let (bucket, _) = device.tablet.buckets().next().unwrap();
    for args in [&["status"][..], &["config"], &["checksum", bucket]] {
        assert_has(&failure(command(&url, &token[1..], args)), "the admin token is missing or wrong");
        assert!(command(&url, "a-read-only-token", args).status.success(), "{args:?}");
    }
    for args in [
        &["deploy", rules.to_str().unwrap()][..],
        &["deploy", "--dry-run", rules.to_str().unwrap()],
        &["explain", "--user", "ada"],
        &["verify"],
        &["compact"],
        &["compact", "--pause"],
        &["voters", "recover"],
        &["reload"],
        &["drain"],
        &["teardown", "--yes"],
    ] {
        assert_has(&failure(command(&url, &token[1..], args)), "the admin token is missing or wrong");
        assert_has(&failure(command(&url, "a-read-only-token", args)), "this token is read-only");
    }
    let endpoint: Endpoint = url.parse().unwrap();
    for wrong in ["", &token[..token.len() - 1], &format!("{token}x"), &cluster.token("ada")] {
        assert_has(&get(&endpoint, "/metrics", wrong).await.unwrap_err().to_string(), "401");
    }
    get(&endpoint, "/metrics", token).await.unwrap();
    get(&endpoint, "/metrics", "a-read-only-token").await.unwrap();
}

#[tokio::test]
async fn a_read_only_token_is_shown_no_user_or_device() {
    let postgres = postgres();
    let cluster = builder(&postgres, 3)
        .configure(|config| config["api"]["read_only_tokens"] = json!(["a-read-only-token"]));
    let cluster = cluster.start().await.unwrap();
    let status = async |node: usize, token| {
        let endpoint = cluster.node(node).url().parse().unwrap();
        String::from_utf8(get(&endpoint, "/admin/status?detail=true", token).await.unwrap()).unwrap()
    };
    crate::write_checkpoints::try_choose(&cluster, "a-rare-name", 5).await.unwrap();
    postgres.sql("INSERT INTO members SELECT 'locked-out', n FROM generate_series(1, 10001) n").unwrap();
    let mut device = Device::with_token(cluster.token("locked-out"));
    let lockout = async || {
        device.connect(&cluster.node(0).url()).await;
        status(1, cluster.admin_token()).await.contains(r#"user \"locked-out\" cannot sync"#).then_some(())
    };
    wait_for("a lockout", lockout).await.unwrap();

    for node in [0, 1] {
        let shown = status(node, "a-read-only-token").await;
        assert_has(&shown, "a tablet of some user cannot sync");
        let status: Value = serde_json::from_str(&shown).unwrap();
        assert_has(&status["buckets"]["biggest"].to_string(), "by_crew");
        for id in ["a-rare-name", "tablet-1", r#"user \"locked-out"#] {
            assert!(!shown.contains(id), "{id} is in {shown}");
        }
    }
}

#[tokio::test]
async fn with_an_admin_port_the_tablets_port_has_no_admin_route() {
    let (postgres, port) = (postgres(), bucketsync_testkit::Port::reserve().unwrap());
    let cluster =
        builder(&postgres, 1).args(&["--admin-listen", &port.address().to_string()]).start().await.unwrap();
    let (node, token, url) = (cluster.node(0), cluster.admin_token(), format!("http://{}", port.address()));
    let admin: Endpoint = url.parse().unwrap();
    for path in ["/metrics", "/admin/status", "/status"] {
        assert_has(&node.get(path).await.unwrap_err().to_string(), "404");
        get(&admin, path, token).await.unwrap();
    }
    assert_has(&refused(node, &["teardown", "--yes"]).await, "--admin-listen");
    assert_has(&failure(command(&url, "wrong", &["status"])), "missing or wrong");
    assert!(command(&url, "", &["ready"]).status.success());
    assert!(Device::new(&cluster).connect(&url).await.is_none());
    Device::new(&cluster).sync(node, &postgres).await;
    assert!(command(&url, token, &["drain"]).status.success());
}

#[tokio::test]
async fn an_admin_port_that_is_full_still_answers_probes() {
    let (postgres, port) = (postgres(), bucketsync_testkit::Port::reserve().unwrap());
    let cluster =
        builder(&postgres, 1).args(&["--admin-listen", &port.address().to_string()]).start().await.unwrap();
    let admin: Endpoint = format!("http://{}", port.address()).parse().unwrap();
    // The node closes an idle connection after 10 s, so a very slow attempt finds the port free again.
    let is_probed_while_full = async || {
        let _idle = Vec::from_iter((0..64).map(|_| std::net::TcpStream::connect(port.address()).unwrap()));
        get(&admin, "/probes/liveness", "").await.ok()?;
        let refusal = get(&admin, "/metrics", cluster.admin_token()).await.err()?;
        refusal.to_string().contains("503").then_some(())
    };
    bucketsync_testkit::wait_for("a probe of a full port", is_probed_while_full).await.unwrap();
}

#[tokio::test]
async fn the_admin_routes_are_closed_while_no_token_is_set() {
    let postgres = postgres();
    let cluster = builder(&postgres, 1).configure(|config| config["api"] = json!({})).start().await.unwrap();
    assert_has(&refused(cluster.node(0), &["status"]).await, "the admin routes are closed");
    let empty_token = get(&cluster.node(0).url().parse().unwrap(), "/metrics", "").await;
    assert_has(&empty_token.unwrap_err().to_string(), "403");
    Device::new(&cluster).sync(cluster.node(0), &postgres).await;
}

#[tokio::test]
async fn commands_reach_a_tls_port_only_if_they_trust_it() {
    let (postgres, certificates, dir) =
        (postgres(), Certificates::generate().unwrap(), tempfile::tempdir().unwrap());
    let save = |name: &str, pem: &str| {
        std::fs::write(dir.path().join(name), pem).unwrap();
        dir.path().join(name).display().to_string()
    };
    let tls = json!({
        "certificate_file": save("node.pem", &certificates.certificate),
        "private_key_file": save("node.key", &certificates.key),
    });
    let cluster = builder(&postgres, 1).configure(|config| config["tls"] = tls).build().unwrap();
    cluster.node(0).start().unwrap();
    let (url, authority) =
        (format!("https://{}", cluster.node(0).address()), save("ca.pem", &certificates.authority));
    let trusting = async || {
        command(&url, cluster.admin_token(), &["status", "--ca-file", &authority])
            .status
            .success()
            .then_some(())
    };
    wait_for("the node to be ready", trusting).await.unwrap();
    assert_has(&failure(command(&url, cluster.admin_token(), &["status"])), "certificate");
}

#[tokio::test]
async fn the_most_detailed_log_is_json_and_holds_no_secret_and_no_row() {
    let postgres = bucketsync_testkit::Postgres::builder().scram("source-password").start().unwrap();
    postgres.sql(SCHEMA).unwrap();
    let logging = json!({ "logging": { "level": "trace", "format": "json" } });
    let cluster = builder(&postgres, 3).configure(|config| config["system"] = logging).start().await.unwrap();
    let (node, token) = (cluster.leader().await.unwrap(), cluster.token("ada"));
    postgres.sql("UPDATE jobs SET title = title || '!'").unwrap();
    Device::with_token(token.clone()).sync(node, &postgres).await;
    assert!(Device::with_token(format!("{token}x")).connect(&node.url()).await.is_none());
    node.admin(&["verify"]).await.unwrap();
    node.stop().await.unwrap();

    let log = node.log();
    assert_has(&log, "ready for tablets");
    for line in log.lines() {
        assert!(serde_json::from_str::<Value>(line).is_ok_and(|entry| entry["level"].is_string()), "{line}");
    }
    let signature = token.rsplit('.').next().unwrap();
    for secret in
        [signature, cluster.admin_token(), cluster.signer().secret(), "source-password", "confidential"]
    {
        assert!(!log.contains(secret), "the log holds {secret}:\n{log}");
    }
}

#[tokio::test]
async fn the_prometheus_port_serves_metrics_without_a_token_and_nothing_else() {
    let (postgres, port) = (postgres(), bucketsync_testkit::Port::reserve().unwrap());
    let telemetry = json!({"prometheus_port": port.number()});
    let _cluster =
        builder(&postgres, 1).configure(|config| config["telemetry"] = telemetry).start().await.unwrap();
    let endpoint: Endpoint = format!("http://{}", port.address()).parse().unwrap();
    let metrics = get(&endpoint, "/metrics", "").await.unwrap();
    assert_has(&String::from_utf8_lossy(metrics.as_ref()), "bucketsync_catch_up_seconds_count");
    assert_has(&get(&endpoint, "/admin/status", "").await.unwrap_err().to_string(), "404");
}

#[tokio::test]
async fn a_read_only_token_is_shown_no_user_in_the_name_of_a_bucket() {
    let postgres = postgres();
    postgres.sql("INSERT INTO members VALUES ('a-rare-name', 'north')").unwrap();
    let rules = "{config: {edition: 3}, streams: {mine: {
        query: 'SELECT user_id AS id, crew FROM members WHERE user_id = auth.user_id()'}}}";
    let cluster = bucketsync_testkit::Cluster::builder(BINARY, &postgres, rules)
        .voters(1)
        .configure(|config| config["api"]["read_only_tokens"] = json!(["a-read-only-token"]));
    let cluster = cluster.start().await.unwrap();
    let endpoint = cluster.node(0).url().parse().unwrap();
    let status = async |token| {
        let body = get(&endpoint, "/admin/status?detail=true", token).await.unwrap();
        serde_json::from_slice::<Value>(&body).unwrap()
    };
    let ranked_twice = async || {
        postgres.sql("UPDATE members SET crew = md5(crew) WHERE user_id = 'a-rare-name'").unwrap();
        let (full, read_only) = (status(cluster.admin_token()).await, status("a-read-only-token").await);
        let both_have = |status: &Value, part| {
            ["biggest", "busiest"].iter().all(|it| status["buckets"][it].to_string().contains(part))
        };
        (both_have(&full, "a-rare-name") && both_have(&read_only, "mine#")).then(|| read_only.to_string())
    };
    let shown = wait_for("the bucket in both rankings", ranked_twice).await.unwrap();
    assert!(!shown.contains("a-rare-name"), "{shown}");
}
