//! A JWT: taking one apart, judging its claims, and signing one for development.

use std::time::{Duration, Instant, SystemTime};

use aws_lc_rs::hmac;
use base64::Engine;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::BASE64_URL;
use super::key::{Algorithm, Fingerprint, Key};
use crate::refusal::{Reason, Refusal, excerpt};

/// How far the issuer's clock may differ from ours, in seconds.
const CLOCK_SKEW: f64 = 60.0;

#[derive(Serialize, Deserialize)]
pub struct Header {
    pub alg: Algorithm,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kid: Option<String>,
    #[serde(skip_serializing)]
    crit: Option<IgnoredAny>,
}

/// A token that is not yet verified.
pub struct Token<'a> {
    pub header: Header,
    signed: &'a str,
    claims: &'a str,
    signature: Vec<u8>,
}

/// What a source of keys demands of the tokens that they sign.
#[derive(Clone)]
pub struct Policy {
    pub audience: Vec<String>,
    /// Any will do if it is empty.
    pub issuers: Vec<String>,
    pub max_lifetime: Duration,
}

/// Who a verified token speaks for.
pub struct Principal {
    pub user_id: String,
    pub claims: Map<String, Value>,
    pub issued_unix_ms: u64,
    /// Of the key that verified it.
    pub key: Fingerprint,
    /// No row is sent from then on. It has passed already if only the allowance for clock skew lets the token in.
    pub expires: Instant,
}

impl<'a> Token<'a> {
    pub fn parse(text: &'a str) -> Result<Self, Refusal> {
        let parts = text.rsplit_once('.').and_then(|(signed, signature)| {
            Some((signed, signed.split_once('.')?, BASE64_URL.decode(signature).ok()?))
        });
        let (signed, (header, claims), signature) =
            parts.ok_or_else(|| Reason::TokenMalformed.because("The token is not a signed JWT"))?;
        let header: Header = decode("header", header, |json| serde_json::from_slice(json))?;
        if header.crit.is_some() {
            return Err(
                Reason::TokenMalformed.because("The token demands extensions (`crit`), and none is known")
            );
        }
        Ok(Self { header, signed, claims, signature })
    }

    pub fn is_signed_by(&self, key: &Key) -> bool {
        key.verifies(self.header.alg, self.signed.as_bytes(), &self.signature)
    }

    /// Judges the claims of a token whose signature is good.
    pub fn identity(&self, key: &Key, policy: &Policy) -> Result<Principal, Refusal> {
        let claims = decode("payload", self.claims, read_claims)?;
        let invalid =
            |name, kind| Reason::ClaimInvalid.because(format!("The token's `{name}` must be {kind}"));
        let time =
            |name| claims.get(name).and_then(Value::as_f64).ok_or_else(|| invalid(name, "a time in seconds"));

        let user_id = match claims.get("sub") {
            Some(Value::String(text)) => text.clone(),
            Some(Value::Number(number)) => number.to_string(),
            _ => return Err(invalid("sub", "a string or a number")),
        };
        let (issued, expires, now) = (time("iat")?, time("exp")?, unix_now().as_secs_f64());
        if claims.contains_key("nbf") && time("nbf")? > now + CLOCK_SKEW {
            return Err(Reason::ClaimInvalid.because("The token is not valid yet (`nbf`)"));
        }
        if expires < now - CLOCK_SKEW {
            let ago = now - expires;
            return Err(Reason::TokenExpired.because(format!("The token expired {ago:.0} s ago")));
        }
        let (lifetime, limit) = (expires - issued, policy.max_lifetime.as_secs_f64());
        if lifetime > limit {
            let why =
                format!("The token lasts {lifetime:.0} s from `iat` to `exp`, and the limit is {limit} s");
            return Err(Reason::LifetimeTooLong.because(why));
        }
        if expires - now > limit + CLOCK_SKEW {
            let why = format!(
                "The token expires in {:.0} s, and the limit is {limit} s; `iat` and `exp` must be in seconds",
                expires - now
            );
            return Err(Reason::LifetimeTooLong.because(why));
        }
        let issuer = claims.get("iss").unwrap_or(&Value::Null);
        if !policy.issuers.is_empty() && !policy.issuers.iter().any(|accepted| issuer == accepted) {
            let why = format!("The token's `iss` is {}, which is not accepted", excerpt(&issuer.to_string()));
            return Err(Reason::ClaimInvalid.because(why));
        }
        let audience = claims.get("aud").unwrap_or(&Value::Null);
        let named = audience.as_array().map_or(std::slice::from_ref(audience), Vec::as_slice);
        if !named.iter().any(|name| policy.audience.iter().any(|accepted| name == accepted)) {
            let why =
                format!("The token's `aud` is {}, which is not accepted", excerpt(&audience.to_string()));
            return Err(Reason::AudienceWrong.because(why));
        }
        if claims.get("parameters").is_some_and(|parameters| !parameters.is_object() && !parameters.is_null())
        {
            return Err(invalid("parameters", "an object"));
        }
        let expires = Instant::now() + Duration::from_secs_f64((expires - now).clamp(0.0, limit));
        Ok(Principal {
            user_id,
            claims,
            key: key.fingerprint,
            issued_unix_ms: (issued * 1e3) as u64,
            expires,
        })
    }
}

/// None unless the key is a shared secret.
pub fn sign(key: &Key, claims: &Map<String, Value>) -> Option<String> {
    let header = Header { alg: key.algorithm.unwrap_or(Algorithm::HS256), kid: key.id.clone(), crit: None };
    let secret = hmac::Key::new(header.alg.hmac()?, key.secret()?);
    let signed = format!("{}.{}", encode(&header), encode(claims));
    Some(format!("{signed}.{}", BASE64_URL.encode(hmac::sign(&secret, signed.as_bytes()))))
}

pub fn unix_now() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn encode(part: &impl Serialize) -> String {
    BASE64_URL.encode(serde_json::to_vec(part).expect("its keys are strings"))
}

fn read_claims(json: &[u8]) -> serde_json::Result<Map<String, Value>> {
    #[derive(Deserialize)]
    struct Exact {
        sub: Option<Value>,
    }

    let mut claims: Map<_, _> = serde_json::from_slice(&crate::connection::surrogates::replace_lone(json))?;
    // Two users must not become one.
    claims.extend(serde_json::from_slice::<Exact>(json)?.sub.map(|sub| ("sub".into(), sub)));
    Ok(claims)
}

fn decode<T>(name: &str, part: &str, read: fn(&[u8]) -> serde_json::Result<T>) -> Result<T, Refusal> {
    let malformed =
        |why: &str| Reason::TokenMalformed.because(format!("The token's {name} is invalid: {why}"));
    let json = BASE64_URL.decode(part).map_err(|_| malformed("it is not base64url"))?;
    read(&json).map_err(|error| malformed(excerpt(&error.to_string())))
}
