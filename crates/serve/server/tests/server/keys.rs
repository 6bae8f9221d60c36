//! Token issuers for each algorithm, with fresh keys.

use std::sync::LazyLock;
use std::time::SystemTime;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use p521::ecdsa::signature::Signer as _;
use ring::hmac;
use ring::rand::SystemRandom;
use ring::signature::{self, EcdsaKeyPair, Ed25519KeyPair, KeyPair, RsaKeyPair};
use rsa::pkcs8::EncodePrivateKey;
use rsa::rand_core::OsRng;
use serde_json::{Value, json};

type Sign = Box<dyn Fn(&[u8]) -> Vec<u8> + Send + Sync>;

pub struct Signer {
    pub jwk: Value,
    pub header: Value,
    sign: Sign,
}

pub fn base64(bytes: impl AsRef<[u8]>) -> String {
    URL_SAFE_NO_PAD.encode(bytes)
}

pub fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

/// Valid claims, with `changes` made to them. A null removes a claim.
pub fn claims(changes: Value) -> Value {
    let mut claims = json!({"sub": "ann", "aud": "app", "iat": now(), "exp": now() + 3600.0});
    let all = claims.as_object_mut().unwrap();
    all.extend(changes.as_object().unwrap().clone());
    all.retain(|_, value| !value.is_null());
    claims
}

impl Signer {
    pub fn usual() -> Self {
        Self::secret("HS256", b"the usual secret of these tests").named("usual")
    }

    pub fn secret(algorithm: &str, secret: &[u8]) -> Self {
        let hash = match algorithm {
            "HS256" => hmac::HMAC_SHA256,
            "HS384" => hmac::HMAC_SHA384,
            _ => hmac::HMAC_SHA512,
        };
        let key = hmac::Key::new(hash, secret);
        let sign = Box::new(move |message: &[u8]| hmac::sign(&key, message).as_ref().to_vec());
        Self { jwk: json!({"kty": "oct", "k": base64(secret)}), header: json!({"alg": algorithm}), sign }
    }

    pub fn generate(algorithm: &str) -> Self {
        let (jwk, sign) = match algorithm {
            "RS256" => rsa(&signature::RSA_PKCS1_SHA256),
            "RS384" => rsa(&signature::RSA_PKCS1_SHA384),
            "RS512" => rsa(&signature::RSA_PKCS1_SHA512),
            "ES256" => ecdsa("P-256", &signature::ECDSA_P256_SHA256_FIXED_SIGNING),
            "ES384" => ecdsa("P-384", &signature::ECDSA_P384_SHA384_FIXED_SIGNING),
            "ES512" => ecdsa_p521(),
            "EdDSA" => ed25519(),
            _ => return Self::secret(algorithm, &rand::random::<[u8; 32]>()),
        };
        Self { jwk, header: json!({"alg": algorithm}), sign }
    }

    pub fn named(mut self, kid: &str) -> Self {
        (self.jwk["kid"], self.header["kid"]) = (kid.into(), kid.into());
        self
    }

    pub fn sign(&self, claims: &impl ToString) -> String {
        let signed = format!("{}.{}", base64(self.header.to_string()), base64(claims.to_string()));
        format!("{signed}.{}", base64((self.sign)(signed.as_bytes())))
    }

    pub fn token(&self) -> String {
        self.sign(&claims(json!({})))
    }
}

fn rsa(padding: &'static dyn signature::RsaEncoding) -> (Value, Sign) {
    static KEY: LazyLock<RsaKeyPair> = LazyLock::new(|| {
        let key = rsa::RsaPrivateKey::new(&mut OsRng, 2048).unwrap();
        RsaKeyPair::from_pkcs8(key.to_pkcs8_der().unwrap().as_bytes()).unwrap()
    });
    let public = signature::RsaPublicKeyComponents::<Vec<u8>>::from(KEY.public());
    let sign = move |message: &[u8]| {
        let mut signature = vec![0; 256];
        KEY.sign(padding, &SystemRandom::new(), message, &mut signature).unwrap();
        signature
    };
    (json!({"kty": "RSA", "n": base64(public.n), "e": base64(public.e)}), Box::new(sign))
}

fn curve_jwk(curve: &str, point: &[u8]) -> Value {
    let (x, y) = point[1..].split_at(point.len() / 2);
    json!({"kty": "EC", "crv": curve, "x": base64(x), "y": base64(y)})
}

fn ecdsa(curve: &str, algorithm: &'static signature::EcdsaSigningAlgorithm) -> (Value, Sign) {
    let random = SystemRandom::new();
    let pkcs8 = EcdsaKeyPair::generate_pkcs8(algorithm, &random).unwrap();
    let key = EcdsaKeyPair::from_pkcs8(algorithm, pkcs8.as_ref(), &random).unwrap();
    let jwk = curve_jwk(curve, key.public_key().as_ref());
    (jwk, Box::new(move |message| key.sign(&random, message).unwrap().as_ref().to_vec()))
}

fn ecdsa_p521() -> (Value, Sign) {
    let key = p521::ecdsa::SigningKey::random(&mut OsRng);
    let jwk = curve_jwk("P-521", p521::ecdsa::VerifyingKey::from(&key).to_encoded_point(false).as_bytes());
    (jwk, Box::new(move |message| p521::ecdsa::Signature::to_vec(&key.sign(message))))
}

fn ed25519() -> (Value, Sign) {
    let key = Ed25519KeyPair::from_seed_unchecked(&rand::random::<[u8; 32]>()).unwrap();
    let jwk = json!({"kty": "OKP", "crv": "Ed25519", "x": base64(key.public_key())});
    (jwk, Box::new(move |message| key.sign(message).as_ref().to_vec()))
}
