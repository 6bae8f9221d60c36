//! Each secret, rotated as docs/secrets.md says.

use std::fs;
use std::path::PathBuf;

use bucketsync_testkit::{Certificates, Cluster, Postgres, TokenSigner, wait_for};
use serde_json::{Value, json};

use crate::support::*;

fn edit(cluster: &Cluster, change: impl FnOnce(&mut Value)) {
    let mut config = serde_json::from_str(&fs::read_to_string(cluster.config_path()).unwrap()).unwrap();
    change(&mut config);
    fs::write(cluster.config_path(), config.to_string()).unwrap();
}

#[tokio::test]
async fn sighup_rotates_an_admin_token() {
    let (cluster, _postgres) = start(1).await;
    let (node, old) = (cluster.node(0), cluster.admin_token());
    let works = |token| command(&node.url(), token, &["status"]).status.success();
    edit(&cluster, |config| config["api"]["tokens"] = json!([old, "short"]));
    assert_has(&refused(node, &["reload"]).await, "api.tokens[1] is a short admin token");
    assert!(!works("short"));

    let new = "the-new-admin-token";
    for (tokens, expected) in [(vec![old, new], (true, true)), (vec![new], (false, true))] {
        edit(&cluster, |config| config["api"]["tokens"] = json!(tokens));
        node.hang_up().unwrap();
        wait_for("the reload", async || ((works(old), works(new)) == expected).then_some(())).await.unwrap();
    }
}

#[tokio::test]
async fn a_signing_key_is_rotated_and_the_old_one_s_streams_end() {
    let (cluster, postgres) = start(1).await;
    let (node, new) = (cluster.node(0), TokenSigner::random());
    let key = |signer: &TokenSigner| signer.client_auth()["jwks"]["keys"][0].clone();
    let (mut before, mut after) = (Device::new(&cluster), Device::with_token(new.token("ada")));
    let mut stream = before.sync(node, &postgres).await;
    assert!(after.connect(&node.url()).await.is_none());

    edit(&cluster, |config| {
        config["client_auth"]["jwks"]["keys"] = json!([key(cluster.signer()), key(&new)])
    });
    node.admin(&["reload"]).await.unwrap();
    after.sync(node, &postgres).await;
    postgres.sql("UPDATE jobs SET title = 'new' WHERE id = 2").unwrap();
    while before.titles("jobs")["2"] != "new" {
        before.complete(&mut stream).await.expect("adding a key ends no stream");
    }

    edit(&cluster, |config| config["client_auth"]["jwks"]["keys"] = json!([key(&new)]));
    node.admin(&["reload"]).await.unwrap();
    while stream.next_line().await.unwrap().is_some() {}
    assert!(before.connect(&node.url()).await.is_none());
    after.sync(node, &postgres).await;
}

#[tokio::test]
async fn status_names_the_nodes_that_have_not_reloaded_yet() {
    let (cluster, _postgres) = start(2).await;
    let problems = async || cluster.node(0).status().await.unwrap()["problems"].to_string();
    edit(&cluster, |config| config["client_auth"]["audience"] = json!(["other"]));
    cluster.node(0).admin(&["reload"]).await.unwrap();
    // On a busy machine, a peer can miss the second that `status` allows it.
    let disagree = async || problems().await.contains("nodes disagree on client_auth.audience").then_some(());
    wait_for("the disagreement", disagree).await.unwrap();
    cluster.node(1).admin(&["reload"]).await.unwrap();
    let agree = async || {
        let problems = problems().await;
        assert!(!problems.contains("disagree"), "{problems}");
        (problems == "[]").then_some(())
    };
    wait_for("no problem", agree).await.unwrap();
}

#[tokio::test]
async fn a_certificate_is_rotated_on_both_ports_and_a_bad_one_changes_nothing() {
    let (postgres, dir, admin) =
        (postgres(), tempfile::tempdir().unwrap(), bucketsync_testkit::Port::reserve().unwrap());
    let [old, new, live] = ["old", "new", "live"].map(|name| dir.path().join(name));
    let first = Certificates::generate().unwrap();
    [&old, &live].iter().for_each(|folder| first.write_to(folder).unwrap());
    Certificates::generate().unwrap().write_to(&new).unwrap();
    let tls =
        json!({"certificate_file": live.join("certificate.pem"), "private_key_file": live.join("key.pem")});
    let cluster = builder(&postgres, 1).configure(|config| config["tls"] = tls);
    let cluster = cluster.args(&["--admin-listen", &admin.address().to_string()]).build().unwrap();
    let run = |address, token, verb, trusted: &PathBuf| {
        let authority = trusted.join("authority.pem").display().to_string();
        command(&format!("https://{address}"), token, &[verb, "--ca-file", &authority])
    };
    let shows = |trusted| {
        [cluster.node(0).address(), admin.address()].map(|at| run(at, "", "ready", trusted).status.success())
    };
    let reload = || run(admin.address(), cluster.admin_token(), "reload", &old);
    cluster.node(0).start().unwrap();
    wait_for("the node", async || (shows(&old) == [true; 2]).then_some(())).await.unwrap();

    let in_plain = async |address, path| {
        let endpoint = format!("http://{address}").parse().unwrap();
        bucketsync_client::get(&endpoint, path, cluster.admin_token())
            .await
            .map_err(|error| error.to_string())
    };
    in_plain(admin.address(), "/probes/room").await.unwrap();
    for path in ["/metrics", "/admin/status", "/status"] {
        assert_has(&in_plain(admin.address(), path).await.unwrap_err(), "400");
    }
    in_plain(cluster.node(0).address(), "/probes/room").await.unwrap_err();

    // Half of a renewal: the certificate is new, and its key is not.
    fs::copy(new.join("certificate.pem"), live.join("certificate.pem")).unwrap();
    edit(&cluster, |config| config["api"]["read_only_tokens"] = json!(["a-read-only-token"]));
    assert_has(&failure(reload()), "nothing was reloaded: TLS certificate and key");
    assert_eq!(shows(&old), [true; 2]);
    assert_has(&failure(run(admin.address(), "a-read-only-token", "status", &old)), "missing or wrong");

    fs::copy(new.join("key.pem"), live.join("key.pem")).unwrap();
    assert!(reload().status.success());
    assert_eq!((shows(&new), shows(&old)), ([true; 2], [false; 2]));
    assert!(run(admin.address(), "a-read-only-token", "status", &new).status.success());
}

#[tokio::test]
async fn a_broken_file_is_named_and_the_node_carries_on() {
    let (cluster, postgres) = start(1).await;
    let node = cluster.node(0);
    edit(&cluster, |config| config["client_auth"]["block_local_jwk"] = true.into());
    node.hang_up().unwrap();
    wait_for("the warning", async || node.log().contains("was not reloaded").then_some(())).await.unwrap();
    assert_has(&refused(node, &["reload"]).await, "did you mean `block_local_jwks`");
    Device::new(&cluster).sync(node, &postgres).await;
}

#[tokio::test]
async fn the_source_s_password_is_rotated_through_a_second_role() {
    let postgres = Postgres::builder().scram("superuser").start().unwrap();
    let roles = "CREATE ROLE readers; GRANT SELECT ON ALL TABLES IN SCHEMA public TO readers;
                 CREATE ROLE sync_a LOGIN REPLICATION BYPASSRLS PASSWORD 'old' IN ROLE readers;
                 CREATE ROLE sync_b LOGIN REPLICATION BYPASSRLS PASSWORD 'new' IN ROLE readers";
    postgres.sql(&format!("{SCHEMA} {roles}")).unwrap();
    let log_in = |config: &mut Value, user: &str, password: &str| {
        let source = &mut config["replication"]["connections"][0];
        (source["username"], source["password"]) = (user.into(), password.into());
    };
    let cluster =
        builder(&postgres, 3).configure(|config| log_in(config, "sync_a", "old")).start().await.unwrap();
    let mut device = Device::new(&cluster);

    edit(&cluster, |config| log_in(config, "sync_b", "new"));
    assert_eq!(json(cluster.node(0), &["reload"]).await, json!({"needs_restart": ["replication"]}));
    for node in cluster.nodes() {
        node.stop().await.unwrap();
        node.start().unwrap();
        node.wait_ready().await.unwrap();
        postgres.sql("UPDATE jobs SET title = md5(title) WHERE id = 2").unwrap();
        device.sync(node, &postgres).await;
    }
    postgres
        .sql("DROP OWNED BY sync_a; DROP ROLE sync_a; UPDATE jobs SET title = md5(title) WHERE id = 2")
        .unwrap();
    device.sync(cluster.node(0), &postgres).await;
    cluster.node(0).admin(&["verify"]).await.unwrap();
    assert_eq!(recorded_owners(&postgres), "1");
    cluster.node(0).admin(&["teardown", "--yes"]).await.unwrap();
    assert_eq!(recorded_owners(&postgres), "0");
    postgres.sql("DROP OWNED BY sync_b").unwrap();
    assert_eq!(postgres.sql("SELECT count(*) FROM pg_largeobject_metadata").unwrap(), "0");
}
