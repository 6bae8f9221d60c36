//! Values by node name, each forgotten unless it is renewed in time.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

pub struct Leases<T>(Mutex<BTreeMap<String, (T, Instant)>>);

/// The first entry that each peer still needs, which the log is not trimmed past.
pub type Pins = Leases<u64>;

impl<T> Default for Leases<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone> Leases<T> {
    pub fn renew(&self, name: &str, value: T, term: Duration) {
        self.0.lock().insert(name.to_owned(), (value, Instant::now() + term));
    }

    pub fn remove(&self, name: &str) -> Option<T> {
        self.0.lock().remove(name).map(|(value, _)| value)
    }

    /// Even if it has expired, until [`Leases::current`] notices that.
    pub fn last(&self, name: &str) -> Option<T> {
        self.0.lock().get(name).map(|(value, _)| value.clone())
    }

    pub fn current(&self) -> BTreeMap<String, T> {
        let (mut leases, now) = (self.0.lock(), Instant::now());
        leases.retain(|_, (_, expiry)| *expiry > now);
        leases.iter().map(|(name, (value, _))| (name.clone(), value.clone())).collect()
    }

    pub fn names<C: FromIterator<String>>(&self) -> C {
        self.current().into_keys().collect()
    }
}
