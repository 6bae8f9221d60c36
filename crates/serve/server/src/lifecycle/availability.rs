//! Whether this node may serve and wants to, and how long it waits for its cluster.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::Unavailable;
use crate::refusal::{Reason, Refusal};
use crate::registry::{End, Registry};

pub struct Availability {
    readiness: watch::Receiver<Result<(), Unavailable>>,
    draining: CancellationToken,
    patience: Duration,
}

impl Availability {
    /// `readiness` is the backend's, and `patience` is for each call to it.
    pub fn new(readiness: watch::Receiver<Result<(), Unavailable>>, patience: Duration) -> Self {
        Self { readiness, draining: CancellationToken::new(), patience }
    }

    /// There is no way back.
    pub fn begin_drain(&self) {
        self.draining.cancel();
    }

    pub fn is_draining(&self) -> bool {
        self.draining.is_cancelled()
    }

    /// Whether this node wants new streams. The readiness probe reports it.
    pub fn readiness(&self) -> Result<(), Unavailable> {
        if self.is_draining() {
            return Err(Unavailable("This node is shutting down".into()));
        }
        self.may_serve()
    }

    /// Whether it is safe to serve a stream, which it still is during a drain.
    pub fn may_serve(&self) -> Result<(), Unavailable> {
        self.readiness.borrow().clone()
    }

    /// Waits for a call to the backend, but not for ever.
    pub async fn ask<T>(
        &self,
        call: impl Future<Output = Result<T, impl Into<Refusal>>>,
    ) -> Result<T, Refusal> {
        let late = |_| Reason::NotReady.because("The cluster did not answer in time");
        timeout(self.patience, call).await.map_err(late)?.map_err(Into::into)
    }

    /// A node that cannot confirm that it is up to date lets its tablets go, rather than leave them stale.
    pub async fn dismiss_when_unready(&self, registry: &Registry) {
        let mut readiness = self.readiness.clone();
        while readiness.changed().await.is_ok() {
            if readiness.borrow_and_update().is_err() {
                registry.open().iter().for_each(|record| record.dismiss(End::NotReady));
            }
        }
    }
}
