//! TLS session tickets that any node takes, since a returning tablet seldom meets the same node twice.
//!
//! Nodes exchange nothing for this. Each derives the same keys from the cluster's secret, its TLS private key and the time.
//! The private key is in it so that a ticket is no means of guessing a weak secret, and so that a new key voids all tickets.
//!
//! Whoever learns both can open any ticket. In TLS 1.3 that reveals no traffic, since a resumed session has a key exchange of
//! its own. In TLS 1.2 it would, so that version gets no tickets.

use std::time::{Duration, SystemTime};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce};
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk, Salt};
use rustls::server::ProducesTickets;

/// Each has its own keys.
const PERIOD: Duration = Duration::from_secs(6 * 3600);
/// Long enough for a weekend.
const LIFETIME_PERIODS: u32 = 12;
/// A ticket starts with its period and this many random bytes, which give it a key that nothing else uses.
const RANDOM_BYTES: usize = 16;
const HEADER_BYTES: usize = size_of::<u32>() + RANDOM_BYTES;

#[derive(Debug)]
pub struct Tickets(Prk);

impl Tickets {
    pub fn new(cluster_secret: &str, private_key: &[u8]) -> Self {
        Self(Salt::new(HKDF_SHA256, cluster_secret.as_bytes()).extract(private_key))
    }

    fn seal(&self, session: &[u8], period: u32) -> Option<Vec<u8>> {
        let header = [&period.to_be_bytes()[..], &rand::random::<[u8; RANDOM_BYTES]>()].concat();
        let (mut sealed, (key, nonce)) = (session.to_vec(), self.key(&header)?);
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut sealed).ok()?;
        Some([header, sealed].concat())
    }

    fn open(&self, ticket: &[u8], period: u32) -> Option<Vec<u8>> {
        let (header, sealed) = ticket.split_at_checked(HEADER_BYTES)?;
        // The node that made it may have a clock that is ahead.
        let accepted = period.saturating_sub(LIFETIME_PERIODS)..=period + 1;
        header.first_chunk().filter(|&&made| accepted.contains(&u32::from_be_bytes(made)))?;
        let (key, nonce) = self.key(header)?;
        Some(key.open_in_place(nonce, Aad::empty(), &mut sealed.to_vec()).ok()?.to_vec())
    }

    fn key(&self, header: &[u8]) -> Option<(LessSafeKey, Nonce)> {
        let info = [b"bucketsync TLS ticket", header];
        let key = LessSafeKey::new(self.0.expand(&info, &AES_256_GCM).ok()?.into());
        Some((key, Nonce::assume_unique_for_key([0; NONCE_LEN])))
    }
}

impl ProducesTickets for Tickets {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        LIFETIME_PERIODS * PERIOD.as_secs() as u32
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        is_tls_13(session).then(|| self.seal(session, period_now()))?
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        self.open(ticket, period_now())
    }
}

fn period_now() -> u32 {
    (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / PERIOD.as_secs()) as u32
}

/// rustls does not say, but its record of a session starts with any server name and then the version. A test would show a
/// change in that.
fn is_tls_13(session: &[u8]) -> bool {
    let version = match session {
        [0, rest @ ..] => Some(rest),
        [1, name_len, rest @ ..] => rest.get(usize::from(*name_len)..),
        _ => None,
    };
    version.is_some_and(|version| version.starts_with(&[3, 4]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_opens_only_whole_in_its_lifetime_and_with_both_secrets() {
        let tickets = Tickets::new("secret", b"key");
        let ticket = tickets.seal(b"session", 100).unwrap();
        let periods: Vec<_> = (0..200).filter(|&period| tickets.open(&ticket, period).is_some()).collect();
        assert_eq!(periods, (99..=112).collect::<Vec<_>>());
        assert_eq!(Tickets::new("secret", b"key").open(&ticket, 100).unwrap(), b"session");
        for other in [Tickets::new("other", b"key"), Tickets::new("secret", b"other")] {
            assert_eq!(other.open(&ticket, 100), None);
        }
        for at in 0..ticket.len() {
            let mut damaged = ticket.clone();
            damaged[at] ^= 1;
            assert_eq!((tickets.open(&damaged, 100), tickets.open(&ticket[..at], 100)), (None, None));
        }
    }
}
