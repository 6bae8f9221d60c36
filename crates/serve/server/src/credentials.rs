//! The keys that verify clients, and the certificate that identifies the node. Both can be replaced while it serves.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use rustls::ServerConfig;

use crate::auth::Authenticator;
use crate::{AuthOptions, InvalidOptions, Timeouts, TlsOptions, tls};

pub struct Credentials(RwLock<Current>);

struct Current {
    auth: AuthOptions,
    authenticator: Arc<Authenticator>,
    tls: Option<Arc<ServerConfig>>,
    revocations: u64,
}

impl Credentials {
    pub fn new(
        auth: AuthOptions,
        tls: Option<&TlsOptions>,
        cluster_secret: &str,
        timeouts: &Timeouts,
    ) -> Result<Self, InvalidOptions> {
        let authenticator = Arc::new(Authenticator::new(&auth, timeouts)?);
        let tls = tls.map(|tls| tls::config(tls, cluster_secret)).transpose()?;
        Ok(Self(RwLock::new(Current { auth, authenticator, tls, revocations: 0 })))
    }

    pub fn authenticator(&self) -> Arc<Authenticator> {
        self.0.read().authenticator.clone()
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
        self.0.read().tls.clone()
    }

    /// How many replacements have taken trust away. A token that was verified before one may no longer be good.
    pub fn revocations(&self) -> u64 {
        self.0.read().revocations
    }

    /// Returns whether this took trust away. On an error, nothing has changed.
    pub fn replace(&self, Self(new): Self) -> Result<bool, InvalidOptions> {
        let (new, mut current) = (new.into_inner(), self.0.write());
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
}

impl AuthOptions {
    fn accepts_all_of(&self, old: &Self) -> bool {
        let includes = |all: &[String], some: &[String]| some.iter().all(|item| all.contains(item));
        includes(&self.audience, &old.audience)
            && includes(&self.keys, &old.keys)
            && includes(&self.jwks_uris, &old.jwks_uris)
            && includes(&old.jwks_reject_ip_ranges, &self.jwks_reject_ip_ranges)
            && includes(self.supabase_jwt_secret.as_slice(), old.supabase_jwt_secret.as_slice())
            && includes(self.supabase_jwks_uri.as_slice(), old.supabase_jwks_uri.as_slice())
    }
}
