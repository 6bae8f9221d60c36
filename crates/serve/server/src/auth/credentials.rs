//! The keys that verify clients, and the certificate that identifies the node. Both can be replaced while it serves.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use rustls::ServerConfig;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;

use crate::auth::{Authenticator, Fingerprint, IssuerLeads, Principal};
use crate::connection::tls;
use crate::refusal::Refusal;
use crate::{AuthOptions, InvalidOptions, Timeouts, TlsOptions};

/// One wrong setting fails every client, so a sample of the refusals says enough.
const REFUSAL_LOG_GAP: Duration = Duration::from_secs(5);

pub struct Credentials {
    current: RwLock<Current>,
    cluster_secret: String,
    /// The keys that have verified a token, and so may have streams.
    used_keys: Mutex<HashSet<Fingerprint>>,
    issuer_leads: IssuerLeads,
    refusal_logged: Mutex<Option<Instant>>,
}

struct Current {
    auth: AuthOptions,
    authenticator: Arc<Authenticator>,
    tls: Option<Arc<ServerConfig>>,
    revocations: u64,
}

impl Current {
    fn new(
        auth: AuthOptions,
        tls: Option<&TlsOptions>,
        cluster_secret: &str,
        timeouts: &Timeouts,
    ) -> Result<Self, InvalidOptions> {
        let authenticator = Arc::new(Authenticator::new(&auth, timeouts)?);
        let tls = tls.map(|tls| tls::config(tls, cluster_secret)).transpose()?;
        Ok(Self { auth, authenticator, tls, revocations: 0 })
    }
}

impl Credentials {
    pub fn new(
        auth: AuthOptions,
        tls: Option<&TlsOptions>,
        cluster_secret: String,
        timeouts: &Timeouts,
    ) -> Result<Self, InvalidOptions> {
        let current = Current::new(auth, tls, &cluster_secret, timeouts)?.into();
        Ok(Self {
            current,
            cluster_secret,
            used_keys: Mutex::default(),
            issuer_leads: IssuerLeads::default(),
            refusal_logged: Mutex::default(),
        })
    }

    pub async fn authenticate(&self, authorization: Option<&str>) -> Result<Principal, Refusal> {
        let mut identity = self.authenticator().authenticate(authorization).await?;
        self.issuer_leads.check(&mut identity)?;
        self.used_keys.lock().insert(identity.key);
        Ok(identity)
    }

    /// The keys that have verified a token, and have ceased to be trusted since the last call.
    pub fn take_withdrawn_keys(&self) -> HashSet<Fingerprint> {
        let mut used = self.used_keys.lock();
        let authenticator = self.authenticator();
        used.extract_if(|&key| !authenticator.trusts(key)).collect()
    }

    /// Logs why a token was refused, unless one was a moment ago.
    pub fn log_refusal(&self, refusal: &Refusal) {
        let mut logged = self.refusal_logged.lock();
        if logged.is_none_or(|at| at.elapsed() >= REFUSAL_LOG_GAP) {
            *logged = Some(Instant::now());
            drop(logged);
            let (reason, expected) = (refusal.reason.name(), self.authenticator().expectations());
            tracing::info!(reason, why = ?refusal.description, expected, "refused a token");
        }
    }

    pub fn authenticator(&self) -> Arc<Authenticator> {
        self.current.read().authenticator.clone()
    }

    /// Fetches published keys as they grow old, even while no token comes. A node that was idle all night then has keys
    /// if the issuer is down in the morning, and knows of an outage before its tablets do.
    pub async fn keep_keys_fresh(&self, timeouts: &Timeouts) {
        loop {
            self.authenticator().start_fetches(timeouts.jwks_refresh);
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    pub fn tls(&self) -> Option<Arc<ServerConfig>> {
        self.current.read().tls.clone()
    }

    /// How many replacements have taken trust away. A token that was verified before one may no longer be good.
    pub fn revocations(&self) -> u64 {
        self.current.read().revocations
    }

    /// Returns whether this took trust away. On an error, nothing has changed.
    pub fn replace(
        &self,
        auth: AuthOptions,
        tls: Option<&TlsOptions>,
        timeouts: &Timeouts,
    ) -> Result<bool, InvalidOptions> {
        let new = Current::new(auth, tls, &self.cluster_secret, timeouts)?;
        let mut current = self.current.write();
        if new.tls.is_some() != current.tls.is_some() {
            return Err(InvalidOptions("turning `tls` on or off needs a restart".into()));
        }
        if new.auth.jwks_reject_ip_ranges == current.auth.jwks_reject_ip_ranges {
            new.authenticator.inherit_published_keys(&current.authenticator);
        }
        let revokes = !new.auth.accepts_all_of(&current.auth);
        *current = Current { revocations: current.revocations + u64::from(revokes), ..new };
        Ok(revokes)
    }
}

impl TlsOptions {
    /// Checks the certificate and its key as [`Server::new`](crate::Server::new) does.
    pub fn check(&self) -> Result<(), InvalidOptions> {
        tls::config(self, "").map(drop)
    }

    /// Whether the key is an RSA key, whose signature in each handshake costs 20 to 100 times a P-256 key's.
    pub fn has_rsa_key(&self) -> bool {
        let key = PrivateKeyDer::from_pem_slice(self.private_key.as_bytes()).ok();
        let key = key.and_then(|key| rustls::crypto::aws_lc_rs::sign::any_supported_type(&key).ok());
        key.is_some_and(|key| key.algorithm() == rustls::SignatureAlgorithm::RSA)
    }
}

impl AuthOptions {
    fn accepts_all_of(&self, old: &Self) -> bool {
        let includes = |all: &[String], some: &[String]| some.iter().all(|item| all.contains(item));
        includes(&self.audience, &old.audience)
            && (self.issuers.is_empty() || !old.issuers.is_empty() && includes(&self.issuers, &old.issuers))
            && includes(&self.keys, &old.keys)
            && includes(&self.jwks_uris, &old.jwks_uris)
            && includes(&old.jwks_reject_ip_ranges, &self.jwks_reject_ip_ranges)
            && includes(self.supabase_jwt_secret.as_slice(), old.supabase_jwt_secret.as_slice())
            && includes(self.supabase_jwks_uri.as_slice(), old.supabase_jwks_uri.as_slice())
    }
}
