//! The users and devices that an operator has cut off.
//!
//! The log, the archive and the source's record each keep a copy, and any of them may be restored to an earlier state.
//! Copies therefore merge: the later order about a user or device stands, and an undone revocation is kept as an order too.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The latest order about one user, or one device.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revocation {
    pub user_id: String,
    /// Absent for all of the user's devices.
    pub client_id: Option<String>,
    /// When it was given, by the leader's clock. It is later than the order that it replaced.
    pub unix_ms: u64,
    /// False once it is undone.
    pub is_in_force: bool,
    /// The user's tokens that were issued until then are refused, on any device.
    pub tokens_until_unix_ms: Option<u64>,
}

impl Revocation {
    /// How far a token's `iat` may be ahead of our clock. So an order refuses tokens until this long after it, and the user's
    /// other tablets wait as long.
    pub const MAX_ISSUER_LEAD: Duration = Duration::from_secs(30);

    fn subject(&self) -> (&str, Option<&str>) {
        (&self.user_id, self.client_id.as_deref())
    }

    /// Whether it refuses a token of that time.
    pub fn refuses(&self, issued_unix_ms: u64) -> bool {
        self.tokens_until_unix_ms >= Some(issued_unix_ms)
    }

    /// What it counts against [`Revocations::MAX_BYTES`].
    pub fn size(&self) -> usize {
        128 + self.user_id.len() + self.client_id.as_ref().map_or(0, String::len)
    }
}

/// What the revocations mean for one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Good,
    /// It is to be given no buckets, which takes its rows away.
    Revoked,
    /// It needs a newer token.
    TokenRefused,
}

/// One order for each user or device, sorted by them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Revocation>")]
pub struct Revocations(Vec<Revocation>);

impl From<Vec<Revocation>> for Revocations {
    fn from(mut orders: Vec<Revocation>) -> Self {
        // Latest first. Of two at the same instant, the one in force comes first.
        orders.sort_by(|a, b| a.subject().cmp(&b.subject()).then(b.cmp(a)));
        orders.dedup_by(|earlier, latest| earlier.subject() == latest.subject());
        Self(orders)
    }
}

impl Revocations {
    /// Room for about 10,000 devices whose ids are UUIDs.
    pub const MAX_BYTES: usize = 2 << 20;

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn in_force(&self) -> impl Iterator<Item = &Revocation> {
        self.0.iter().filter(|order| order.is_in_force)
    }

    pub fn of_user(&self, user_id: &str) -> &[Revocation] {
        let rest = &self.0[self.0.partition_point(|order| order.user_id.as_str() < user_id)..];
        &rest[..rest.partition_point(|order| order.user_id == user_id)]
    }

    pub fn get(&self, user_id: &str, client_id: Option<&str>) -> Option<&Revocation> {
        let found = self.0.binary_search_by(|order| order.subject().cmp(&(user_id, client_id)));
        found.ok().map(|at| &self.0[at])
    }

    pub fn covers(&self, user_id: &str, client_id: &str) -> bool {
        [None, Some(client_id)]
            .into_iter()
            .any(|client| self.get(user_id, client).is_some_and(|it| it.is_in_force))
    }

    /// A revoked device is let in even with a refused token, or it would keep its rows.
    pub fn standing(&self, user_id: &str, client_id: &str, issued_unix_ms: u64) -> Standing {
        if self.covers(user_id, client_id) {
            Standing::Revoked
        } else if self.of_user(user_id).iter().any(|order| order.refuses(issued_unix_ms)) {
            Standing::TokenRefused
        } else {
            Standing::Good
        }
    }

    /// The two copies as one. Past the limit it forgets the oldest undone orders, and never one in force.
    #[must_use]
    pub fn merged(&self, other: &Self) -> Self {
        let Self(mut orders) = [&self.0[..], &other.0].concat().into();
        let mut excess = orders.iter().map(Revocation::size).sum::<usize>().saturating_sub(Self::MAX_BYTES);
        if excess > 0 {
            orders.sort_by_key(|order| order.unix_ms);
            orders.retain(|order| {
                let is_kept = order.is_in_force || excess == 0;
                excess = excess.saturating_sub(if is_kept { 0 } else { order.size() });
                is_kept
            });
        }
        orders.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn order(user: &str, client: Option<&str>, unix_ms: u64, is_in_force: bool) -> Revocation {
        let (user_id, client_id) = (user.into(), client.map(Into::into));
        Revocation { user_id, client_id, unix_ms, is_in_force, tokens_until_unix_ms: None }
    }

    #[test]
    fn a_device_is_cut_off_alone_and_its_users_old_tokens_everywhere_else() {
        let stolen = Revocation { tokens_until_unix_ms: Some(50), ..order("ann", Some("a"), 50, true) };
        let list = Revocations::from(vec![order("bo", None, 9, true), stolen, order("an", None, 1, false)]);
        assert_eq!(list.standing("ann", "a", 10), Standing::Revoked);
        assert_eq!(list.standing("ann", "a", 90), Standing::Revoked);
        assert_eq!(list.standing("ann", "b", 50), Standing::TokenRefused);
        assert_eq!(list.standing("ann", "b", 51), Standing::Good);
        assert_eq!(list.standing("bo", "any", 90), Standing::Revoked);
        assert_eq!(list.standing("an", "a", 0), Standing::Good);
    }

    #[test]
    fn the_later_order_stands_whichever_copy_has_it_and_a_tie_stays_in_force() {
        let copy = |orders: &[(&str, u64, bool)]| {
            Revocations::from(Vec::from_iter(orders.iter().map(|&(user, at, is)| order(user, None, at, is))))
        };
        let one = copy(&[("a", 1, true), ("b", 4, true), ("c", 5, false)]);
        let other = copy(&[("a", 2, false), ("b", 3, false), ("c", 5, true), ("d", 6, true)]);
        let both = copy(&[("a", 2, false), ("b", 4, true), ("c", 5, true), ("d", 6, true)]);
        assert_eq!((one.merged(&other), other.merged(&one)), (both.clone(), both));
    }

    #[test]
    fn past_the_limit_only_the_oldest_undone_orders_are_forgotten() {
        let orders = (0..20_000).map(|n| order(&format!("{n:036}"), None, n, n % 2 == 0));
        let list = Revocations::default().merged(&Vec::from_iter(orders).into());
        assert!(list.0.iter().map(Revocation::size).sum::<usize>() <= Revocations::MAX_BYTES);
        assert_eq!(list.in_force().count(), 10_000);
        assert_eq!([1, 19_999].map(|n| list.get(&format!("{n:036}"), None).is_some()), [false, true]);
    }
}
