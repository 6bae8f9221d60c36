//! How long a request may go on taking rows: until its token expires or is distrusted, its device is revoked, an erasure
//! begins, or the node may no longer serve.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep_until;

use super::cache::Cache;
use crate::auth::Fingerprint;
use crate::auth::revocation;
use crate::opening::StreamPermit;
use crate::refusal::{Reason, Refusal};
use crate::server::Shared;

/// The time between two erasures. Whatever keeps a file of rows holds a [`Tenure`] in it.
#[derive(Default)]
pub struct Epoch(Mutex<(Arc<Cache>, watch::Sender<bool>)>);

#[derive(Clone)]
pub struct Tenure {
    /// It goes with the epoch's last tenure.
    pub cache: Arc<Cache>,
    is_over: watch::Receiver<bool>,
}

pub struct Lease {
    pub admission: StreamPermit,
    /// Its user id and client id.
    pub client: (String, String),
    pub token_issued_unix_ms: u64,
    pub token_key: Fingerprint,
    pub token_expires: Instant,
    pub tenure: Tenure,
}

impl Epoch {
    pub fn enter(&self) -> Tenure {
        let (cache, is_over) = &*self.0.lock();
        Tenure { cache: cache.clone(), is_over: is_over.subscribe() }
    }

    /// Begins the next. The result resolves once every tenure in the last has been dropped.
    pub fn end(&self) -> impl Future<Output = ()> + use<> {
        let (_, last) = std::mem::take(&mut *self.0.lock());
        last.send_replace(true);
        async move { last.closed().await }
    }
}

impl Lease {
    pub fn check(&self, shared: &Shared) -> Result<(), Refusal> {
        if Instant::now() >= self.token_expires {
            Err(Reason::TokenExpired.because("The token has expired"))
        } else if revocation::is_revoked(
            shared.hub.store(),
            (&self.client.0, &self.client.1),
            self.token_issued_unix_ms,
        )? {
            Err(Reason::Revoked.because("This user or device is revoked"))
        } else if self.admission.is_revoked(shared, self.token_key) {
            Err(Reason::NotReady.because("This node's keys have changed"))
        } else if *self.tenure.is_over.borrow() {
            Err(Reason::NotReady.because("This node is erasing deleted data"))
        } else {
            Ok(shared.availability.may_serve()?)
        }
    }

    /// Does the work, unless the lease ends first. A change of keys or a revocation is noticed only before and after it.
    pub async fn during<T>(&self, shared: &Shared, work: impl Future<Output = T>) -> Result<T, Refusal> {
        let (mut work, mut epoch) = (std::pin::pin!(work), self.tenure.is_over.clone());
        loop {
            self.check(shared)?;
            tokio::select! {
                done = &mut work => return self.check(shared).map(|()| done),
                () = sleep_until(self.token_expires.into()) => {}
                _ = epoch.wait_for(|is_over| *is_over) => {}
            }
        }
    }
}
