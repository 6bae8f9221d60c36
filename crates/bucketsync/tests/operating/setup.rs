//! The commands that need no running node.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use bucketsync_testkit::{Certificates, Postgres};
use serde_json::Value;

use crate::support::*;

fn run(args: &[&str], config: &Path) -> Output {
    Command::new(BINARY)
        .args(args)
        .arg("--config")
        .arg(config)
        .env_remove("BUCKETSYNC_CLUSTER_SECRET")
        .output()
        .unwrap()
}

fn printed(output: Output) -> String {
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn validate_points_at_the_line_and_gives_the_fix_for_what_the_source_lacks() {
    let postgres = Postgres::start().unwrap();
    postgres.sql(&SCHEMA.replace("FOR ALL TABLES", "FOR TABLE members, notices")).unwrap();
    let cluster = builder(&postgres, 1).build().unwrap();
    let config = cluster.config_path();
    let rules = format!(
        "{RULES}  more:\n    data:\n      - SELECT id, titel FROM notices\n      - SELECT * FROM ghosts\n"
    );
    fs::write(cluster.sync_config_path(), rules).unwrap();
    assert_has(
        &printed(run(&["validate", "--offline"], &config)),
        "No errors in the service config, the sync config.",
    );

    let findings: Vec<Value> = serde_json::from_slice(&run(&["validate", "--json"], &config).stdout).unwrap();
    let on_line = |line: u64| {
        findings.iter().find(|found| found["line"] == line).unwrap_or_else(|| panic!("{findings:#?}"))
    };
    assert_has(on_line(4)["fix"].as_str().unwrap(), "ALTER PUBLICATION");
    assert_has(on_line(7)["message"].as_str().unwrap(), "column titel of public.notices does not exist");
    assert_has(on_line(8)["message"].as_str().unwrap(), "public.ghosts does not exist");
    assert_has(&failure(run(&["validate"], &config)), "found 3 errors");

    fs::write(cluster.sync_config_path(), RULES).unwrap();
    postgres.sql(on_line(4)["fix"].as_str().map(|fix| &fix[fix.find("ALTER").unwrap()..]).unwrap()).unwrap();
    assert_has(
        &printed(run(&["validate"], &config)),
        "No errors in the service config, the sync config, the source.",
    );
    assert_eq!(postgres.sql("SELECT count(*) FROM pg_replication_slots").unwrap().trim(), "0");
}

#[tokio::test]
async fn validate_says_when_a_stopped_cluster_could_fill_the_sources_disk() {
    let (cluster, mut postgres) = start(1).await;
    let findings = || printed(run(&["validate"], &cluster.config_path()));
    assert_has(&findings(), "notice: source: max_slot_wal_keep_size is not set");
    postgres.sql("ALTER SYSTEM SET max_slot_wal_keep_size = '50GB'").unwrap();
    postgres.restart().unwrap();
    assert!(!findings().contains("max_slot_wal_keep_size"));
}

#[tokio::test]
async fn a_development_token_is_one_that_the_node_accepts() {
    let (cluster, postgres) = start(1).await;
    let token = printed(run(&["token", "ada"], &cluster.config_path()));
    Device::with_token(token.trim().into()).sync(cluster.node(0), &postgres).await;
    assert_has(
        &failure(run(&["token", "ada", "--expires-in", "2d"], &cluster.config_path())),
        "86400 s at most",
    );
}

#[tokio::test]
async fn serve_refuses_a_directory_in_use_and_peers_without_a_secret() {
    let (cluster, _postgres) = start(1).await;
    let dir = cluster.node(0).data_dir();
    let serve = ["serve", "--data-dir", dir.to_str().unwrap(), "--listen", "127.0.0.1:0"];
    assert_has(&failure(run(&serve, &cluster.config_path())), "another node is running in it");
    let peer = cluster.node(0).peer_address().to_string();
    let with_peers = [&serve[..], &["--peer-listen", &peer, "--peers", &peer]].concat();
    assert_has(&failure(run(&with_peers, &cluster.config_path())), "--peers needs BUCKETSYNC_CLUSTER_SECRET");
    assert!(cluster.node(0).is_ready().await);
}

#[test]
fn the_example_config_is_valid() {
    let mut validate = Command::new(BINARY);
    validate.args(["validate", "--offline", "--json", "--config", "../../deploy/config/service.yaml"]);
    let variables = ["PS_SOURCE_HOST", "PS_SOURCE_PASSWORD", "PS_JWT_KEY", "PS_ADMIN_TOKEN"];
    assert_eq!(
        printed(validate.envs(variables.map(|name| (name, "abcd".repeat(12)))).output().unwrap()),
        "[]\n"
    );
}

#[test]
fn bash_completes_a_command() {
    let script = r#"source <("$0" completions bash); COMP_WORDS=(bucketsync tea); COMP_CWORD=1
                    _bucketsync bucketsync tea bucketsync; echo "${COMPREPLY[@]}""#;
    assert_eq!(printed(Command::new("bash").args(["-c", script, BINARY]).output().unwrap()), "teardown\n");
}

#[test]
fn validate_reports_the_file_the_keys_and_the_sync_config_in_one_run() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text = "replication: {connections: [{uri: 'postgres://app@db.invalid/main'}]}\nport: x\ncolour: red\n\
                sync_config: {content: 'streams: {s: {query: SELEC}}'}\n\
                client_auth: {jwks_uri: nowhere, jwks: {keys: [{kty: oct}]}}";
    fs::write(&file, text).unwrap();
    let said = failure(run(&["validate"], file.path()));
    for part in
        ["whole number", "`colour`", "sync_config.content", "jwks.keys[0]", "jwks_uri", "found 5 errors"]
    {
        assert_has(&said, part);
    }
}

#[test]
fn validate_tells_what_an_rsa_certificate_costs() {
    let dir = tempfile::tempdir().unwrap();
    let config = dir.path().join("service.yaml");
    let text = "replication: {connections: [{uri: 'postgres://app@db.invalid/main'}]}\n\
                tls: {certificate_file: certificate.pem, private_key_file: key.pem}";
    fs::write(&config, text).unwrap();
    let said = |certificates: Certificates| {
        certificates.write_to(dir.path()).unwrap();
        printed(run(&["validate", "--offline"], &config))
    };
    assert!(!said(Certificates::generate().unwrap()).contains("RSA"));
    assert_has(&said(Certificates::with_rsa_key().unwrap()), "notice: tls: the certificate has an RSA key");
}

#[test]
fn validate_refuses_a_certificate_that_a_node_would_not_start_with() {
    let dir = tempfile::tempdir().unwrap();
    let config = dir.path().join("service.yaml");
    let text = "replication: {connections: [{uri: 'postgres://app@db.invalid/main'}]}\n\
                tls: {certificate_file: certificate.pem, private_key_file: key.pem}";
    fs::write(&config, text).unwrap();
    Certificates::generate().unwrap().write_to(dir.path()).unwrap();
    printed(run(&["validate", "--offline"], &config));
    fs::write(dir.path().join("key.pem"), Certificates::generate().unwrap().key).unwrap();
    assert_has(&failure(run(&["validate", "--offline"], &config)), "TLS certificate and key");
}
