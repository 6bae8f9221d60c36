//! Keys from a URL. The issuer is a small server on loopback.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use bucketsync_server::Options;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

use crate::keys::{Signer, claims};
use crate::node::*;
use crate::raw::read_through;

#[derive(Default)]
struct Issuer {
    /// Without any it answers 500, as it does to a request with no User-Agent.
    keys: Mutex<Option<Vec<Value>>>,
    fetches: AtomicUsize,
}

impl Issuer {
    async fn start(keys: &[&Value], host: &str) -> (Arc<Self>, Options) {
        let (issuer, listener) = (Arc::new(Self::default()), TcpListener::bind("127.0.0.1:0").await.unwrap());
        issuer.publish(keys);
        let mut options = options();
        options.auth.jwks_uris =
            vec![format!("http://{host}:{}/jwks", listener.local_addr().unwrap().port())];
        let serving = issuer.clone();
        tokio::spawn(async move {
            while let Ok((mut socket, _)) = listener.accept().await {
                let request = read_through(&mut socket, "\r\n\r\n").await;
                let keys =
                    serving.keys.lock().clone().filter(|_| request.contains("user-agent: bucketsync/"));
                let status = if keys.is_some() { 200 } else { 500 };
                let reply =
                    format!("HTTP/1.1 {status} -\r\nConnection: close\r\n\r\n{}", json!({"keys": keys}));
                serving.fetches.fetch_add(1, SeqCst);
                socket.write_all(reply.as_bytes()).await.unwrap();
            }
        });
        (issuer, options)
    }

    fn publish(&self, keys: &[&Value]) {
        *self.keys.lock() = Some(keys.iter().copied().cloned().collect());
    }
}

#[tokio::test]
async fn a_rotated_key_works_at_once_and_the_old_one_stops() {
    let (old, new) = (Signer::generate("ES256").named("old"), Signer::generate("ES256").named("new"));
    let secret = Signer::generate("HS256").named("secret");
    let unusable = json!({"kty": "EC", "crv": "secp256k1", "alg": "ES256K"});
    let (issuer, mut options) =
        Issuer::start(&[&unusable, &json!(7), &secret.jwk, &old.jwk], "127.0.0.1").await;
    options.timeouts.jwks_retry = Duration::ZERO;
    let node = Node::start(options).await;
    assert_eq!(node.try_stream(&old.token()).await.status, 200);
    assert_eq!(node.try_stream(&secret.token()).await.status, 401);

    issuer.publish(&[&new.jwk]);
    assert_eq!(node.try_stream(&new.token()).await.status, 200);
    assert_eq!(node.try_stream(&old.token()).await.status, 401);
}

#[tokio::test]
async fn a_reload_while_the_issuer_is_down_keeps_its_keys() {
    let key = Signer::generate("ES256").named("key");
    let (issuer, options) = Issuer::start(&[&key.jwk], "127.0.0.1").await;
    let node = Node::start(options.clone()).await;
    assert_eq!(node.try_stream(&key.token()).await.status, 200);
    *issuer.keys.lock() = None;
    node.server.reload(options.auth, None).unwrap();
    assert_eq!(node.try_stream(&key.token()).await.status, 200);
}

#[tokio::test]
async fn unknown_keys_cannot_flood_the_issuer() {
    let (issuer, mut options) = Issuer::start(&[], "127.0.0.1").await;
    options.timeouts.jwks_retry = Duration::from_secs(3600);
    let node = Node::start(options).await;
    let attempt =
        async |n: u32| node.try_stream(&Signer::generate("EdDSA").named(&n.to_string()).token()).await.status;
    assert_eq!(futures::future::join_all((0..50).map(attempt)).await, [401; 50]);
    assert_eq!(issuer.fetches.load(SeqCst), 1);
}

#[tokio::test]
async fn known_keys_outlast_an_outage_but_not_for_ever() {
    for (jwks_expiry, during_outage) in
        [(Duration::from_secs(3600), ""), (Duration::from_secs(2), "PSYNC_S2204")]
    {
        let signer = Signer::generate("EdDSA").named("a");
        let (issuer, mut options) = Issuer::start(&[&signer.jwk], "127.0.0.1").await;
        options.timeouts.jwks_retry = Duration::ZERO;
        options.timeouts.jwks_refresh = Duration::ZERO;
        options.timeouts.jwks_expiry = jwks_expiry;
        let started = Instant::now();
        let node = Node::start(options).await;
        assert_eq!(node.try_stream(&signer.token()).await.status, 200);

        *issuer.keys.lock() = None;
        // Fetches run one at a time, so once a third has come, the node has seen the outage.
        let third_fetch = issuer.fetches.load(SeqCst) + 3;
        loop {
            let code = error_code(&node.try_stream(&signer.token()).await.body).to_owned();
            assert!(code.is_empty() || started.elapsed() >= jwks_expiry, "{code} before the keys expired");
            if code == during_outage && issuer.fetches.load(SeqCst) >= third_fetch {
                break;
            }
            assert!(started.elapsed() < PATIENCE, "the answer is still {code:?}");
        }
        let fetches = issuer.fetches.load(SeqCst);
        assert_eq!(error_code(&node.try_stream(&signer.token()).await.body), during_outage);
        eventually("old keys are fetched again on use", || issuer.fetches.load(SeqCst) > fetches).await;
        assert_eq!(error_code(&node.try_stream(&signer.token()).await.body), during_outage);
        assert_eq!(node.try_stream(&token("ann")).await.status, 200);

        issuer.publish(&[&signer.jwk]);
        assert_eq!(node.try_stream(&signer.token()).await.status, 200);
    }
}

#[tokio::test]
async fn a_rejected_range_is_never_dialled() {
    let signer = Signer::generate("EdDSA").named("a");
    for (range, code, fetches) in [("local", "PSYNC_S2204", 0), ("10.0.0.0/8", "", 1)] {
        let (issuer, mut options) = Issuer::start(&[&signer.jwk], "localhost").await;
        options.auth.jwks_reject_ip_ranges = vec![range.into()];
        let node = Node::start(options).await;
        assert_eq!(error_code(&node.try_stream(&signer.token()).await.body), code);
        assert_eq!(issuer.fetches.load(SeqCst), fetches);
    }

    let (_, mut options) = Issuer::start(&[], "127.0.0.1").await;
    options.auth.jwks_reject_ip_ranges = vec!["local".into()];
    assert!(options.auth.check().unwrap_err().0.contains("rejected range 127.0.0.0/8"));
}

#[tokio::test]
async fn supabases_published_keys_take_its_audience() {
    let signer = Signer::generate("ES256").named("a");
    let (_issuer, mut options) = Issuer::start(&[&signer.jwk], "127.0.0.1").await;
    options.auth.supabase_jwks_uri = options.auth.jwks_uris.pop();
    let node = Node::start(options).await;
    assert_eq!(node.try_stream(&signer.sign(&claims(json!({"aud": "authenticated"})))).await.status, 200);
}

#[tokio::test]
async fn a_key_that_is_replaced_under_its_old_kid_works_at_once() {
    // The second is not even of the first one's type.
    for algorithm in ["ES256", "EdDSA"] {
        let (old, new) = (Signer::generate("ES256").named("main"), Signer::generate(algorithm).named("main"));
        let (issuer, mut options) = Issuer::start(&[&old.jwk], "127.0.0.1").await;
        options.timeouts.jwks_retry = Duration::ZERO;
        let node = Node::start(options).await;
        assert_eq!(node.try_stream(&old.token()).await.status, 200);
        issuer.publish(&[&new.jwk]);
        assert_eq!(node.try_stream(&new.token()).await.status, 200);
        assert_eq!(node.try_stream(&old.token()).await.status, 401);
    }
}

#[tokio::test]
async fn an_issuer_that_hangs_does_not_delay_a_new_key_of_another() {
    let (issuer, mut options) = Issuer::start(&[], "127.0.0.1").await;
    let hanging = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = hanging.local_addr().unwrap().to_string();
    options.auth.jwks_uris.insert(0, format!("http://{address}/jwks"));
    options.timeouts.jwks_retry = Duration::ZERO;
    let node = Node::start(options).await;
    eventually("the first fetch", || !node.server.key_health().problems.is_empty()).await;

    let new = Signer::generate("ES256").named("new");
    issuer.publish(&[&new.jwk]);
    assert_eq!(node.try_stream(&new.token()).await.status, 200);
    let problems = node.server.key_health().problems;
    assert!(!problems.concat().contains(&address), "the token waited until the other fetch failed");
}

#[tokio::test]
async fn an_outage_and_its_end_are_noticed_with_no_token_to_prompt_it() {
    let signer = Signer::generate("EdDSA").named("a");
    let (issuer, mut options) = Issuer::start(&[], "127.0.0.1").await;
    *issuer.keys.lock() = None;
    options.auth.jwks_uris[0] += "?key=secret";
    (options.timeouts.jwks_retry, options.timeouts.jwks_refresh) = (Duration::ZERO, Duration::ZERO);
    let node = Node::start(options).await;
    let health = || node.server.key_health();
    eventually("a problem", || health().problems.concat().contains("answered 500")).await;
    assert!(!health().problems[0].contains("secret"));

    issuer.publish(&[]);
    eventually("another problem", || health().problems.concat().contains("no key that can be used")).await;
    issuer.publish(&[&signer.jwk]);
    eventually("no problem", || health() == Default::default()).await;
    *issuer.keys.lock() = None;
    eventually("a warning", || health().warnings.concat().contains("its keys expire")).await;
    assert_eq!(health().problems, [""; 0]);
}

#[tokio::test]
async fn a_skipped_key_is_named_in_the_warnings_and_in_its_tokens_refusals() {
    let [good, mut unfit, mut encrypting] =
        ["good", "unfit", "enc"].map(|kid| Signer::generate("ES256").named(kid));
    (unfit.jwk["key_ops"], encrypting.jwk["use"]) = (json!([]), json!("enc"));
    let pss = json!({"kty": "RSA", "kid": "pss", "alg": "PS256"});
    let (_issuer, options) =
        Issuer::start(&[&good.jwk, &unfit.jwk, &encrypting.jwk, &pss], "127.0.0.1").await;
    let node = Node::start(options).await;
    let refusal = node.try_stream(&unfit.token()).await.body.to_string();
    assert!(refusal.contains("key_ops"), "{refusal}");
    let warnings = node.server.key_health().warnings;
    assert!(
        matches!(&warnings[..], [a, b] if a.contains("\"unfit\"") && b.contains("PS256")),
        "{warnings:?}"
    );
}

#[tokio::test]
async fn a_node_is_ready_only_once_it_has_a_key() {
    let (issuer, mut options) = Issuer::start(&[], "127.0.0.1").await;
    *issuer.keys.lock() = None;
    (options.auth.keys, options.timeouts.jwks_retry) = (Vec::new(), Duration::ZERO);
    let node = Node::start(options).await;
    let probe = async |name| node.call(&format!("GET /probes/{name}"), "", "").await.status;
    assert_eq!((probe("readiness").await, probe("room").await, probe("liveness").await), (400, 400, 200));

    let key = Signer::generate("ES256").named("key");
    issuer.publish(&[&key.jwk]);
    let ready = async {
        while probe("readiness").await != 200 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, ready).await.unwrap();
    assert_eq!(node.try_stream(&key.token()).await.status, 200);
}

#[tokio::test]
async fn a_url_that_is_refused_is_named_without_its_secrets() {
    let node = Node::start(options()).await;
    for uri in
        ["ftp://app:hunter2@127.0.0.1/keys?key=hunter2", "app:hunter2@127.0.0.1", "http://app:hunter2@:x"]
    {
        let auth = bucketsync_server::AuthOptions { jwks_uris: vec![uri.into()], ..options().auth };
        let error = node.server.reload(auth, None).unwrap_err().to_string();
        assert!(error.contains("jwks_uri") && !error.contains("hunter2"), "{error}");
    }
}

#[tokio::test]
async fn a_key_that_leaves_the_jwks_takes_its_streams_with_it_and_no_others() {
    let [leaked, successor, other] =
        ["main", "main", "other"].map(|kid| Signer::generate("ES256").named(kid));
    let (issuer, mut options) = Issuer::start(&[&leaked.jwk, &other.jwk], "127.0.0.1").await;
    (options.timeouts.jwks_retry, options.timeouts.jwks_refresh) = (Duration::ZERO, Duration::ZERO);
    let node = Node::start(options).await;
    let open = async |signer: &Signer, user: &str| {
        node.open(&signer.sign(&claims(json!({"sub": user}))), b"{}", Default::default()).await.unwrap()
    };
    let _streams = (open(&other, "bob").await, open(&leaked, "ann").await);

    issuer.publish(&[&successor.jwk, &other.jwk]);
    assert_eq!(node.end_of("ann").await, "keys_changed");
    assert_eq!(node.server.connections("bob")[0].ended, None);
}
