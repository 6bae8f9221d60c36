//! Which tokens get in, with keys from the config.

use std::time::Duration;

use bucketsync_server::{AuthOptions, bearer_token, development_token, supabase_jwks_uri};
use serde_json::json;

use crate::keys::{Signer, base64, claims, now};
use crate::node::*;

#[tokio::test]
async fn each_algorithm_passes_with_its_key_and_fails_once_changed() {
    let algorithms =
        ["HS256", "HS384", "HS512", "RS256", "RS384", "RS512", "ES256", "ES384", "ES512", "EdDSA"];
    let signers = algorithms.map(|algorithm| Signer::generate(algorithm).named(algorithm));
    let mut options = options();
    options.auth.keys = signers.iter().map(|signer| signer.jwk.to_string()).collect();
    let node = Node::start(options).await;
    for signer in signers {
        let token = signer.token();
        assert_eq!(node.try_stream(&token).await.status, 200, "{}", signer.header);
        let mut parts: Vec<_> = token.split('.').map(String::from).collect();
        parts[1] = base64(claims(json!({"sub": "someone else"})).to_string());
        assert_eq!(node.try_stream(&parts.join(".")).await.status, 401, "{}", signer.header);
    }
    assert_eq!(node.server.stats().refused["signature_wrong"], 10);
}

#[tokio::test]
async fn a_refusal_names_the_check_that_failed() {
    let node = Node::start(options()).await;
    let with = |changes| Signer::usual().sign(&claims(changes));
    let unsigned = format!("{}.{}.", base64(r#"{"alg":"none"}"#), base64(claims(json!({})).to_string()));
    let mut critical = Signer::usual();
    critical.header["crit"] = json!(["exp"]);
    for (token, code, words) in [
        (String::new(), "PSYNC_S2106", "Authorization"),
        ("a.b".into(), "PSYNC_S2101", "not a signed JWT"),
        (unsigned, "PSYNC_S2101", "`none`"),
        (critical.token(), "PSYNC_S2101", "`crit`"),
        (Signer::generate("HS256").named("usual").token(), "PSYNC_S2101", "signature"),
        (Signer::usual().named("other").token(), "PSYNC_S2101", "`kid` \"other\""),
        (with(json!({"sub": null})), "PSYNC_S2101", "`sub`"),
        (with(json!({"iat": null})), "PSYNC_S2101", "`iat`"),
        (with(json!({"exp": "soon"})), "PSYNC_S2101", "`exp`"),
        (with(json!({"nbf": now() + 600.0})), "PSYNC_S2101", "`nbf`"),
        (with(json!({"parameters": [1]})), "PSYNC_S2101", "`parameters`"),
        (with(json!({"exp": now() - 90.0})), "PSYNC_S2103", "expired"),
        (with(json!({"exp": now() + 86_500.0})), "PSYNC_S2104", "86400"),
        (with(json!({"iat": now() + 80_000.0, "exp": now() + 160_000.0})), "PSYNC_S2104", "86400"),
        (with(json!({"iat": now() * 1000.0, "exp": now() * 1000.0 + 60.0})), "PSYNC_S2104", "in seconds"),
        (with(json!({"iat": 1e300, "exp": 1e300})), "PSYNC_S2104", "86400"),
        (with(json!({"aud": ["web", "cli"]})), "PSYNC_S2105", "\"web\""),
        (with(json!({"aud": null})), "PSYNC_S2105", "`aud`"),
    ] {
        for line in ["POST /sync/stream", "GET /write-checkpoint2.json", "POST /sync/checkpoint-request"] {
            let reply = node.call(line, &token, "").await;
            assert_eq!((reply.status, error_code(&reply.body)), (401, code), "{line}: {}", reply.body);
            assert!(reply.body["error"]["description"].as_str().unwrap().contains(words), "{}", reply.body);
            assert!(reply.head.contains("access-control-allow-origin: *"));
        }
    }
    for unusual in [json!({"aud": ["web", "app"]}), json!({"sub": 7}), json!({"iat": now() + 29.0})] {
        assert_eq!(node.try_stream(&with(unusual.clone())).await.status, 200, "{unusual}");
    }
    assert_eq!(node.server.connections("7").len(), 1);
}

#[tokio::test]
async fn keys_are_chosen_by_kid_and_bound_to_their_algorithm() {
    let (public, nameless) =
        (Signer::generate("EdDSA").named("public"), || Signer::secret("HS256", b"nameless"));
    let mut pinned = Signer::secret("HS512", b"pinned").named("pinned");
    pinned.jwk["alg"] = "HS512".into();
    let mut options = options();
    options.auth.keys = [&public, &nameless(), &pinned].map(|signer| signer.jwk.to_string()).into();
    let node = Node::start(options).await;

    let public_bytes = base64::Engine::decode(
        &base64::engine::general_purpose::URL_SAFE_NO_PAD,
        public.jwk["x"].as_str().unwrap(),
    );
    for (case, signer, status) in [
        ("a key with no kid takes a token with none", nameless(), 200),
        ("and one with an unknown kid", nameless().named("unknown"), 200),
        ("a key with the token's kid is final", nameless().named("pinned"), 401),
        ("a key with a kid needs it", Signer::secret("HS512", b"pinned"), 401),
        ("a key's own algorithm", pinned, 200),
        ("another of the same family", Signer::secret("HS256", b"pinned").named("pinned"), 401),
        ("a public key as a secret", Signer::secret("HS256", &public_bytes.unwrap()).named("public"), 401),
    ] {
        assert_eq!(node.try_stream(&signer.token()).await.status, status, "{case}");
    }
}

#[tokio::test]
async fn supabase_tokens_have_their_own_audience_and_lifetime() {
    let mut options = options();
    options.auth.supabase_jwt_secret = Some("plain text".into());
    let node = Node::start(options).await;
    let supabase = Signer::secret("HS256", b"plain text").named("any");
    let week = claims(json!({"aud": "authenticated", "exp": now() + 7.0 * 86_400.0}));
    assert_eq!(node.try_stream(&supabase.sign(&week)).await.status, 200);
    assert_eq!(node.try_stream(&supabase.sign(&claims(json!({"aud": "anon"})))).await.status, 401);
    assert_eq!(
        node.try_stream(&Signer::usual().sign(&claims(json!({"aud": "authenticated"})))).await.status,
        401
    );

    let uri = Some("https://abc123.supabase.co/auth/v1/.well-known/jwks.json".into());
    assert_eq!(supabase_jwks_uri("db.abc123.supabase.co", "postgres"), uri);
    assert_eq!(supabase_jwks_uri("aws-0-eu-west-1.pooler.supabase.com", "postgres.abc123"), uri);
    assert_eq!(supabase_jwks_uri("aws-0-eu-west-1.pooler.supabase.com", "postgres.a/b"), None);
    assert_eq!(supabase_jwks_uri("localhost", "postgres"), None);
}

#[tokio::test]
async fn a_development_token_gets_in() {
    let node = Node::start(options()).await;
    let sign = |auth: &AuthOptions, hours| {
        development_token(auth, "dev", Duration::from_hours(hours), Default::default())
    };
    assert_eq!(node.try_stream(&sign(&options().auth, 24).unwrap()).await.status, 200);
    assert_eq!(node.server.connections("dev").len(), 1);
    assert!(sign(&options().auth, 25).is_err());
    assert!(
        sign(&AuthOptions { keys: vec![Signer::generate("EdDSA").jwk.to_string()], ..options().auth }, 1)
            .is_err()
    );
}

#[test]
fn a_configured_key_that_cannot_work_is_an_error() {
    for (jwk, words) in [
        (json!({"kty": "oct", "k": ""}), "`k`"),
        (json!({"kty": "oct", "k": "c2VjcmV0", "alg": "RS256"}), "RS256"),
        (json!({"kty": "oct", "k": "c2VjcmV0", "use": "enc"}), "`use`"),
        (json!({"kty": "RSA", "n": base64([1; 128]), "e": "AQAB"}), "2048"),
        (json!({"kty": "EC", "crv": "P-256", "x": "AA", "y": "AA"}), "32 bytes"),
        (json!({"kty": "OKP", "crv": "Ed448", "x": "AA"}), "Ed25519"),
    ] {
        let error = AuthOptions { keys: vec![jwk.to_string()], ..Default::default() }.check().unwrap_err().0;
        assert!(error.contains("keys[0]") && error.contains(words), "{error}");
    }
}

#[test]
fn the_scheme_may_be_in_any_case() {
    for header in ["Bearer x", "bearer x", "BEARER  x ", "token x", "Token\tx"] {
        assert_eq!(bearer_token(header), Some("x"), "{header}");
    }
    for header in ["x", "Basic x", "Bearerx", "Bearer "] {
        assert_eq!(bearer_token(header), None, "{header}");
    }
}

#[tokio::test]
async fn a_secret_may_be_in_standard_base64() {
    let (signer, mut options) = (Signer::secret("HS256", b"\xfb\xff\xfe\xfb"), options());
    options.auth.keys = vec![json!({"kty": "oct", "k": "+//++w=="}).to_string()];
    assert_eq!(Node::start(options).await.try_stream(&signer.token()).await.status, 200);
}

#[tokio::test]
async fn only_the_issuers_that_are_named_are_let_in_and_naming_them_ends_the_streams_of_others() {
    let (node, mut auth) = (Node::start(options()).await, options().auth);
    let _device = node.connect("bob", Default::default()).await;
    auth.issuers = vec!["https://ours".into(), "also ours".into()];
    node.server.reload(auth.clone(), None).unwrap();
    assert_eq!(node.end_of("bob").await, "keys_changed");

    for (issuer, status) in
        [(json!("also ours"), 200), (json!("https://ours/2"), 401), (json!(["also ours"]), 401)]
    {
        let token = Signer::usual().sign(&claims(json!({"iss": issuer})));
        assert_eq!(node.try_stream(&token).await.status, status, "{issuer}");
    }
    assert_eq!(node.try_stream(&token("ann")).await.status, 401);
    let lifetime = std::time::Duration::from_secs(600);
    let own = bucketsync_server::development_token(&auth, "ann", lifetime, Default::default()).unwrap();
    assert_eq!(node.try_stream(&own).await.status, 200);
}

#[tokio::test]
async fn a_token_is_refused_if_its_iat_is_further_ahead_than_a_revocation_reaches() {
    let node = Node::start(options()).await;
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    for (issued, status) in [(now + 30, 200), (now + 200, 401), (now * 1000, 401)] {
        let token = Signer::usual().sign(&claims(json!({"iat": issued, "exp": now + 3600})));
        assert_eq!(node.try_stream(&token).await.status, status, "{issued}");
    }
}

/// The status for a token that an issuer which is 60 s ahead gave out 40 s ago, just before a revocation.
async fn status_of_a_token_that_has_come_of_age(node: &Node) -> u16 {
    let ordered = now() - 40.0;
    node.cluster.order("ann", Some("stolen"), Some((ordered as u64 + 30) * 1000));
    node.try_stream(&Signer::usual().sign(&claims(json!({"sub": "ann", "iat": ordered + 50.0})))).await.status
}

#[tokio::test]
async fn a_token_cannot_outwait_a_revocation_once_its_issuer_has_been_seen_to_be_ahead() {
    let node = Node::start(options()).await;
    let signed = |lead| Signer::usual().sign(&claims(json!({"sub": "bob", "iat": now() + lead})));
    assert_eq!(node.try_stream(&signed(60.0)).await.status, 401);
    assert_eq!(status_of_a_token_that_has_come_of_age(&node).await, 401);
    assert_eq!(node.try_stream(&signed(0.0)).await.status, 200);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_a_token_outwaits_a_revocation_if_its_issuers_lead_is_unseen() {
    let node = Node::start(options()).await;
    assert_eq!(status_of_a_token_that_has_come_of_age(&node).await, 401, "known issue");
}

#[tokio::test]
async fn one_token_that_is_hours_ahead_does_not_age_the_tokens_of_now() {
    let node = Node::start(options()).await;
    node.cluster.order("ann", Some("stolen"), Some((now() as u64 - 10) * 1000));
    let signed = |user, lead| {
        Signer::usual().sign(&claims(json!({"sub": user, "iat": now() + lead, "exp": now() + lead + 3600.0})))
    };
    assert_eq!(node.try_stream(&signed("bob", 7200.0)).await.status, 401);
    assert_eq!(node.try_stream(&signed("ann", 0.0)).await.status, 200);
    assert_eq!(node.try_stream(&signed("ann", -60.0)).await.status, 401);
}
