//! What depends on the whole process: its trusted authorities, its memory and its limit on open files.

use std::env;
use std::process::Command;
use std::sync::Arc;

use bucketsync_client::Transport;
use bucketsync_testkit::Certificates;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

use crate::keys::Signer;
use crate::node::*;
use crate::raw::{read_reply, read_through, request};

/// Whether this process runs only the test of this name. If not, it runs the test in one that does, which
/// trusts the authorities in a file that is still to be written.
fn is_alone(test: &str) -> bool {
    const ALONE: &str = "BUCKETSYNC_TEST_IS_ALONE";
    if env::var_os(ALONE).is_some() {
        return true;
    }
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new(env::current_exe().unwrap())
        .args(["--exact", &format!("process::{test}")])
        .env(ALONE, "1")
        .env("SSL_CERT_FILE", directory.path().join("authorities.pem"))
        .env_remove("SSL_CERT_DIR")
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.contains("1 passed"), "{report}");
    false
}

/// Publishes the signer's key over TLS, and returns the URL.
async fn https_issuer(signer: &Signer, certificates: &Certificates) -> String {
    let chain = vec![CertificateDer::from_pem_slice(certificates.certificate.as_bytes()).unwrap()];
    let key = PrivateKeyDer::from_pem_slice(certificates.key.as_bytes()).unwrap();
    let config =
        rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = config.with_single_cert(chain, key).unwrap();
    let (acceptor, listener) =
        (TlsAcceptor::from(Arc::new(config)), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let url = format!("https://{}/jwks", listener.local_addr().unwrap());
    let document = json!({"keys": [signer.jwk]}).to_string();
    let reply = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{document}", document.len());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            if let Ok(mut socket) = acceptor.accept(socket).await {
                read_through(&mut socket, "\r\n\r\n").await;
                socket.write_all(reply.as_bytes()).await.unwrap();
                socket.shutdown().await.unwrap();
            }
        }
    });
    url
}

#[tokio::test]
async fn keys_come_over_https_only_from_a_trusted_issuer() {
    if !is_alone("keys_come_over_https_only_from_a_trusted_issuer") {
        return;
    }
    let (trusted, unknown) = (Certificates::generate().unwrap(), Certificates::generate().unwrap());
    std::fs::write(env::var("SSL_CERT_FILE").unwrap(), &trusted.authority).unwrap();
    let signer = Signer::generate("ES256").named("a");
    for (certificates, expected) in [(trusted, (200, "")), (unknown, (401, "PSYNC_S2204"))] {
        let mut options = options();
        options.auth.jwks_uris = vec![https_issuer(&signer, &certificates).await];
        let reply = Node::start(options).await.try_stream(&signer.token()).await;
        assert_eq!((reply.status, error_code(&reply.body)), expected);
    }
}

#[tokio::test]
async fn a_node_with_no_socket_to_spare_turns_the_next_away_and_keeps_its_streams() {
    if !is_alone("a_node_with_no_socket_to_spare_turns_the_next_away_and_keeps_its_streams") {
        return;
    }
    // The server reads the limit once. After that this process needs room for the clients' ends too.
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(128), ..limit }).unwrap();
    let node = Node::start(options()).await;
    setrlimit(Resource::Nofile, limit).unwrap();

    let mut device = node.connect("ann", Transport::default()).await;
    let mut silent = futures::future::join_all((1..64).map(|_| node.send(""))).await;
    eventually("half of the limit is in use", || node.server.stats().open_sockets == 64).await;
    assert_eq!(read_reply(&mut node.send("").await).await.status, 429);
    assert_eq!(node.server.stats().refused["overloaded"], 1);
    node.write("ann", 0..10, 50);
    node.assert_catches_up(&mut device, "ann").await;

    silent.pop();
    eventually("a socket is free", || node.server.stats().open_sockets == 63).await;
    assert_eq!(node.try_stream(&token("bob")).await.status, 200);
}

#[tokio::test]
async fn a_snapshot_of_large_rows_does_not_hold_them_all_in_memory() {
    if !is_alone("a_snapshot_of_large_rows_does_not_hold_them_all_in_memory") {
        return;
    }
    let kilobytes = |field: &str| -> usize {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
        line.trim_end_matches("kB").trim().parse().unwrap()
    };
    let (node, _directory) = crate::snapshots::start(|_, _| ()).await;
    (0..80).for_each(|id| node.cluster.put(&Node::bucket("ann"), [(id.to_string(), "x".repeat(5 << 20))]));
    node.cluster.store.compact(false).unwrap();
    // Resets the peak.
    std::fs::write("/proc/self/clear_refs", "5").unwrap();
    let before = kilobytes("VmRSS:");
    let mut socket = node.send(request("POST /sync/snapshot", &token("ann"), r#"{"packed": 1}"#)).await;
    assert_eq!(read_reply(&mut socket).await.status, 200);
    let grown = (kilobytes("VmHWM:") - before) >> 10;
    assert!(grown < 200, "400 MB of rows took {grown} MB");
}

#[tokio::test]
async fn waiting_write_checkpoints_give_way_to_streams_and_leave_room_for_other_users() {
    if !is_alone("waiting_write_checkpoints_give_way_to_streams_and_leave_room_for_other_users") {
        return;
    }
    // That is room for 32 streams, and for 48 streams and waiting writes together.
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(128), ..limit }).unwrap();
    let node = Node::start(options()).await;
    setrlimit(Resource::Nofile, limit).unwrap();
    node.cluster.source_is_current.send_replace(false);
    let waiting = || node.cluster.source_is_current.receiver_count();
    let write = |user: &str| request("GET /write-checkpoint2.json?client_id=c", &token(user), "");

    let mut writes = Vec::new();
    for user in std::iter::repeat_n("kiosks".to_owned(), 24).chain((0..24).map(|number| number.to_string())) {
        if writes.len() == 24 {
            assert_eq!(read_reply(&mut node.send(write("kiosks")).await).await.status, 429);
        }
        writes.push(node.send(write(&user)).await);
        eventually("the write waits", || waiting() == writes.len()).await;
    }
    let mut devices = Vec::new();
    for user in (0..10).map(|number| number.to_string()) {
        devices.push(node.connect(&user, Transport::default()).await);
        assert_eq!(read_reply(&mut writes.pop().unwrap()).await.status, 429);
    }
    node.cluster.source_is_current.send_replace(true);
    for mut write in writes {
        assert_eq!(read_reply(&mut write).await.status, 200);
    }
}
