//! Turns an `Authorization` header into a user, or says which check failed.

pub mod credentials;
mod issuer_lead;
mod jwks;
mod key;
mod key_set;
mod ranges;
pub mod revocation;
mod token;

use std::sync::Arc;
use std::time::Duration;

use base64::engine::{DecodePaddingMode, GeneralPurpose, general_purpose};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde_json::{Map, Value};

pub use self::issuer_lead::IssuerLeads;
use self::jwks::Jwks;
pub use self::jwks::KeyHealth;
pub use self::key::Fingerprint;
use self::key::Key;
use self::ranges::RejectedRanges;
use self::token::{Policy, Token};
pub use self::token::{Principal, unix_now};
use crate::refusal::{Reason, Refusal, excerpt};
use crate::{AuthOptions, InvalidOptions, Timeouts};

/// Keys in config files are often padded, although the standard says otherwise.
const BASE64_URL: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::URL_SAFE,
    general_purpose::NO_PAD.with_decode_padding_mode(DecodePaddingMode::Indifferent),
);
/// What RFC 7518 demands for HS256. One token is enough to try guesses of a shorter secret against.
const LEAST_SECRET_BYTES: usize = 32;
const MAX_LIFETIME: Duration = Duration::from_hours(24);
const SUPABASE_MAX_LIFETIME: Duration = Duration::from_mins(7 * 24 * 60 + 20);

pub struct Authenticator {
    configured: Vec<(Key, Policy)>,
    published: Vec<Arc<Jwks>>,
}

impl Authenticator {
    pub fn new(options: &AuthOptions, timeouts: &Timeouts) -> Result<Self, InvalidOptions> {
        let own = Policy {
            audience: options.audience.clone(),
            issuers: options.issuers.clone(),
            max_lifetime: MAX_LIFETIME,
        };
        let mut supabase = Policy { max_lifetime: SUPABASE_MAX_LIFETIME, ..own.clone() };
        supabase.audience.push("authenticated".into());

        let (mut configured, mut published, mut errors) = (Vec::new(), Vec::new(), Vec::new());
        for (index, json) in options.keys.iter().enumerate() {
            match serde_json::from_str(json).map_err(|error| error.to_string()).and_then(Key::from_jwk) {
                Ok(key) => configured.push((key, own.clone())),
                Err(why) => errors.push(format!("jwks.keys[{index}] cannot be used: {why}")),
            }
        }
        match options.supabase_jwt_secret.as_deref() {
            Some("") => errors.push("supabase_jwt_secret is empty".into()),
            Some(secret) => configured.push((Key::hs256(secret.as_bytes()), supabase.clone())),
            None => {}
        }

        let ranges = RejectedRanges::parse(&options.jwks_reject_ip_ranges);
        let ranges = ranges.map_err(|error| errors.push(error.0)).unwrap_or_default();
        let uris = options.jwks_uris.iter().map(|uri| (uri, &own));
        for (uri, policy) in uris.chain(options.supabase_jwks_uri.iter().map(|uri| (uri, &supabase))) {
            match Jwks::new(uri, policy.clone(), &ranges, timeouts) {
                Ok(jwks) => published.push(jwks),
                Err(error) => errors.push(error.0),
            }
        }
        if errors.is_empty() {
            Ok(Self { configured, published })
        } else {
            Err(InvalidOptions(errors.join("\n")))
        }
    }

    /// Starts from the keys that `old` has fetched, so that replacing it while a URL is down locks nobody out.
    pub fn inherit_published_keys(&self, old: &Self) {
        for jwks in &self.published {
            old.published.iter().for_each(|old| jwks.inherit(old));
        }
    }

    /// Starts to fetch each JWKS that has no keys younger than `age`, as far as the rate limit allows.
    pub fn start_fetches(&self, age: Duration) {
        self.published.iter().for_each(|jwks| jwks.start_fetch_if_older(age));
    }

    pub async fn authenticate(&self, authorization: Option<&str>) -> Result<Principal, Refusal> {
        let text = authorization.and_then(bearer_token).ok_or_else(|| {
            Reason::TokenMissing.because("Send `Authorization: Token <jwt>` or `Bearer <jwt>`")
        })?;
        let token = Token::parse(text)?;
        let mut verdict = self.verify(&token);
        // An issuer may have just published a key, under a new `kid` or under its old one.
        let needs_newer_keys = |verdict: &Result<_, Refusal>| {
            let reasons = [Reason::KeyUnknown, Reason::JwksUnavailable, Reason::SignatureWrong];
            token.header.alg.hmac().is_none()
                && verdict.as_ref().is_err_and(|it| reasons.contains(&it.reason))
        };
        if needs_newer_keys(&verdict) {
            // Each answer is tried as it comes, so that a slow issuer delays only the tokens that no other can verify.
            let mut fetches: FuturesUnordered<_> = self.published.iter().map(Jwks::refresh).collect();
            while needs_newer_keys(&verdict) && fetches.next().await.is_some() {
                verdict = self.verify(&token);
            }
        }
        verdict
    }

    /// Whether all of its keys are to come from URLs, and it has none.
    pub fn awaits_keys(&self) -> bool {
        let has_keys = |jwks: &Arc<Jwks>| jwks.keys().is_some_and(|set| !set.keys.is_empty());
        self.configured.is_empty() && !self.published.is_empty() && !self.published.iter().any(has_keys)
    }

    /// Whether the key still verifies tokens.
    pub fn trusts(&self, key: Fingerprint) -> bool {
        let is_it = |other: &Key| other.fingerprint == key;
        self.configured.iter().any(|(other, _)| is_it(other))
            || self.published.iter().filter_map(|jwks| jwks.keys()).any(|set| set.keys.iter().any(is_it))
    }

    pub fn health(&self) -> KeyHealth {
        let mut health = KeyHealth::default();
        self.published.iter().for_each(|jwks| jwks.report(&mut health));
        health
    }

    /// What an operator should compare a refused token with. It holds no secret.
    pub fn expectations(&self) -> String {
        let policies = self.configured.iter().map(|(_, policy)| policy);
        let policies = policies.chain(self.published.iter().map(|jwks| &jwks.policy));
        let audience: std::collections::BTreeSet<_> = policies.flat_map(|policy| &policy.audience).collect();
        let published: Vec<_> = self.published.iter().filter_map(|jwks| jwks.keys()).collect();
        let keys =
            self.configured.iter().map(|(key, _)| key).chain(published.iter().flat_map(|set| &set.keys));
        let ids: Vec<_> = keys.map(|key| key.id.as_deref().unwrap_or("(none)")).collect();
        format!("aud {audience:?}, kid {ids:?}")
    }

    /// Keys with the token's `kid` are final. If there are none, each key without a `kid` is tried.
    fn verify(&self, token: &Token<'_>) -> Result<Principal, Refusal> {
        let (algorithm, kid) = (token.header.alg, &token.header.kid);
        let sets = if algorithm.hmac().is_some() { &[] } else { &self.published[..] };
        let published: Vec<_> = sets.iter().filter_map(|jwks| Some((jwks.keys()?, &jwks.policy))).collect();
        let all = (self.configured.iter().map(|(key, policy)| (key, policy)))
            .chain(published.iter().flat_map(|(set, policy)| set.keys.iter().map(|key| (key, *policy))));

        let named = kid.is_some() && all.clone().any(|(key, _)| key.id == *kid);
        let candidates = all.filter(|(key, _)| if named { key.id == *kid } else { key.id.is_none() });
        if let Some((key, policy)) = candidates.clone().find(|(key, _)| token.is_signed_by(key)) {
            return token.identity(key, policy);
        }

        let tried = candidates.clone().any(|(key, _)| key.suits(algorithm));
        let skipped = published.iter().flat_map(|(set, _)| &set.skipped).find(|skipped| skipped.id == *kid);
        let kid = kid.as_deref().map_or("no `kid`".into(), |kid| format!("`kid` {:?}", excerpt(kid)));
        Err(if tried && (named || sets.is_empty()) {
            Reason::SignatureWrong.because("The token's signature does not match the key")
        } else if named {
            Reason::SignatureWrong.because(format!("The key with {kid} is not a key for {algorithm:?}"))
        } else if let Some(skipped) = skipped {
            Reason::KeyUnknown
                .because(format!("The published key with {kid} cannot be used: {}", skipped.why))
        } else if published.len() < sets.len() {
            Reason::JwksUnavailable.because("The token's key may be in a JWKS that could not be fetched")
        } else {
            Reason::KeyUnknown.because(format!("No known key verifies this {algorithm:?} token with {kid}"))
        })
    }
}

/// The token in an `Authorization` header. The scheme is `Bearer` or `Token`, in any case, as RFC 9110 requires.
pub fn bearer_token(header: &str) -> Option<&str> {
    let (scheme, token) = header.trim().split_once([' ', '\t'])?;
    ["Bearer", "Token"].iter().any(|known| scheme.eq_ignore_ascii_case(known)).then(|| token.trim_start())
}

impl AuthOptions {
    /// Checks the keys, URLs and ranges as [`Server::new`](crate::Server::new) does, without fetching anything.
    /// The error has a line for each fault.
    pub fn check(&self) -> Result<(), InvalidOptions> {
        Authenticator::new(self, &Timeouts::default()).map(drop)
    }

    fn named_keys(&self) -> impl Iterator<Item = (String, Key)> {
        let keys = self.keys.iter().enumerate().filter_map(|(index, json)| {
            Some((format!("jwks.keys[{index}]"), Key::from_jwk(serde_json::from_str(json).ok()?).ok()?))
        });
        let supabase = self.supabase_jwt_secret.iter().filter(|secret| !secret.is_empty());
        let supabase = supabase.map(|secret| ("supabase_jwt_secret".into(), Key::hs256(secret.as_bytes())));
        keys.chain(supabase)
    }

    /// Names each shared secret that is too long to be guessed, but shorter than RFC 7518 demands for its algorithm.
    pub fn secret_warnings(&self) -> Vec<String> {
        let warning = |(name, key): (String, Key)| {
            let (bytes, algorithm) = (key.secret()?.len(), key.algorithm?);
            let least = algorithm.hmac()?.digest_algorithm().output_len();
            (LEAST_SECRET_BYTES..least).contains(&bytes).then(|| {
                format!("client_auth.{name} is a secret of {bytes} bytes; {algorithm:?} needs {least} or more random bytes")
            })
        };
        self.named_keys().filter_map(warning).collect()
    }

    /// Names each shared secret that is short enough to be guessed.
    pub fn short_secrets(&self) -> Vec<String> {
        let fault = |(name, key): (String, Key)| {
            let bytes = key.secret()?.len();
            (bytes < LEAST_SECRET_BYTES).then(|| {
                format!(
                    "client_auth.{name} is a short secret of {bytes} bytes, which anyone with a token could guess and \
                     then sign as any user; use {LEAST_SECRET_BYTES} or more random bytes"
                )
            })
        };
        self.named_keys().filter_map(fault).collect()
    }
}

/// Signs a token for `user_id` with the first shared secret in `auth`. `claims` are added to it.
pub fn development_token(
    auth: &AuthOptions,
    user_id: &str,
    lifetime: Duration,
    mut claims: Map<String, Value>,
) -> Result<String, InvalidOptions> {
    let authenticator = Authenticator::new(auth, &Timeouts::default())?;
    let no_secret = || InvalidOptions("signing needs a key with `kty: oct`, or a supabase_jwt_secret".into());
    let (key, policy) =
        authenticator.configured.iter().find(|(key, _)| key.secret().is_some()).ok_or_else(no_secret)?;
    let audience = policy.audience.first().ok_or(InvalidOptions("signing needs an `audience`".into()))?;
    if lifetime > policy.max_lifetime {
        return Err(InvalidOptions(format!("a token may last {} s at most", policy.max_lifetime.as_secs())));
    }
    let now = unix_now().as_secs();
    claims.insert("sub".into(), user_id.into());
    claims.entry("aud").or_insert(audience.as_str().into());
    if let Some(issuer) = policy.issuers.first() {
        claims.entry("iss").or_insert(issuer.as_str().into());
    }
    claims.entry("iat").or_insert(now.into());
    claims.entry("exp").or_insert((now + lifetime.as_secs()).into());
    token::sign(key, &claims).ok_or_else(no_secret)
}

/// Where a hosted Supabase project publishes its keys, given how its database is reached: directly, or through
/// the pooler, which has the project in the user name.
pub fn supabase_jwks_uri(database_host: &str, database_user: &str) -> Option<String> {
    let project = if database_host.ends_with(".pooler.supabase.com") {
        database_user.rsplit_once('.')?.1
    } else {
        database_host.strip_prefix("db.")?.strip_suffix(".supabase.co")?
    };
    (!project.is_empty() && project.bytes().all(|byte| byte.is_ascii_alphanumeric()))
        .then(|| format!("https://{project}.supabase.co/auth/v1/.well-known/jwks.json"))
}
