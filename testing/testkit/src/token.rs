//! Tokens as an app's backend would issue them.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::rsa::{self, KeySize};
use aws_lc_rs::signature::{KeyPair, RSA_PKCS1_SHA256};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use hmac::{Hmac, KeyInit, Mac};
use p256::ecdsa::signature::Signer;
use p256::ecdsa::{Signature, SigningKey};
use rand::distr::{Alphanumeric, SampleString};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

pub(crate) fn random_secret() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), 40)
}

/// Signs tokens. For HS256 and ES256 it has no code in common with the server that checks them.
#[derive(Clone, Debug)]
pub struct TokenSigner {
    secret: String,
    key: Key,
}

#[derive(Clone, Debug)]
enum Key {
    Hs256,
    Es256(SigningKey),
    Rs256(Arc<rsa::KeyPair>),
}

impl TokenSigner {
    pub const AUDIENCE: &str = "bucketsync";
    pub const KEY_ID: &str = "test";

    pub fn random() -> Self {
        Self::with_secret(&random_secret())
    }

    pub fn with_secret(secret: &str) -> Self {
        Self { secret: secret.to_owned(), key: Key::Hs256 }
    }

    /// Signs with a P-256 key that is derived from the secret, so that many processes agree on it.
    pub fn es256(secret: &str) -> Self {
        let key = SigningKey::from_slice(&Sha256::digest(secret)).expect("all but 1 in 2^32 hashes are keys");
        Self { key: Key::Es256(key), ..Self::with_secret(secret) }
    }

    /// Signs with a new RSA key of 2,048 bits, which only this signer's clones share.
    pub fn rs256() -> Self {
        let key = rsa::KeyPair::generate(KeySize::Rsa2048).expect("the system has random numbers");
        Self { key: Key::Rs256(Arc::new(key)), ..Self::random() }
    }

    /// The HMAC key is the bytes of this text.
    pub fn secret(&self) -> &str {
        &self.secret
    }

    /// The `client_auth` section of a `service.yaml` that accepts these tokens.
    pub fn client_auth(&self) -> Value {
        let key = match &self.key {
            Key::Hs256 => {
                let k = BASE64_URL_SAFE_NO_PAD.encode(&self.secret);
                json!({ "kty": "oct", "alg": "HS256", "kid": Self::KEY_ID, "k": k })
            }
            Key::Rs256(key) => {
                // RFC 8017's `RSAPublicKey`, whose two numbers have fixed places at this size.
                let der = key.public_key().as_ref();
                let [n, e] = [&der[9..265], &der[267..]].map(|number| BASE64_URL_SAFE_NO_PAD.encode(number));
                json!({ "kty": "RSA", "alg": "RS256", "kid": Self::KEY_ID, "n": n, "e": e })
            }
            Key::Es256(key) => {
                let point = key.verifying_key().to_encoded_point(false);
                let (x, y) = point.as_bytes()[1..].split_at(32);
                let [x, y] = [x, y].map(|half| BASE64_URL_SAFE_NO_PAD.encode(half));
                json!({ "kty": "EC", "crv": "P-256", "alg": "ES256", "kid": Self::KEY_ID, "x": x, "y": y })
            }
        };
        json!({ "audience": [Self::AUDIENCE], "jwks": { "keys": [key] } })
    }

    /// A token for `user` that lasts 12 hours.
    pub fn token(&self, user: &str) -> String {
        self.sign(&Self::claims(user, Duration::from_secs(12 * 3600)))
    }

    /// Valid claims, to change before [`sign`](Self::sign).
    pub fn claims(user: &str, lifetime: Duration) -> Value {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        json!({ "sub": user, "aud": Self::AUDIENCE, "iat": now.as_secs(), "exp": (now + lifetime).as_secs() })
    }

    pub fn sign(&self, claims: &Value) -> String {
        let algorithm = match self.key {
            Key::Hs256 => "HS256",
            Key::Es256(_) => "ES256",
            Key::Rs256(_) => "RS256",
        };
        let header = json!({ "alg": algorithm, "typ": "JWT", "kid": Self::KEY_ID });
        let signed = [&header, claims].map(|part| BASE64_URL_SAFE_NO_PAD.encode(part.to_string())).join(".");
        let signature = match &self.key {
            Key::Rs256(key) => {
                let mut signature = vec![0; key.public_modulus_len()];
                key.sign(&RSA_PKCS1_SHA256, &SystemRandom::new(), signed.as_bytes(), &mut signature)
                    .expect("the signature is as long as the modulus");
                signature
            }
            Key::Es256(key) => Signer::<Signature>::sign(key, signed.as_bytes()).to_bytes().to_vec(),
            Key::Hs256 => {
                let mac = Hmac::<Sha256>::new_from_slice(self.secret.as_bytes()).expect("HMAC takes any key");
                mac.chain_update(&signed).finalize().into_bytes().to_vec()
            }
        };
        format!("{signed}.{}", BASE64_URL_SAFE_NO_PAD.encode(signature))
    }
}
