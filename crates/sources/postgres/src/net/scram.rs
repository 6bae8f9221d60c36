//! The client's side of SCRAM-SHA-256 (RFC 5802 and 7677), for any number of iterations.
//!
//! The driver's own stops at 100,000, because it hashes on the caller's thread and cannot be interrupted. Here the
//! hashing has a thread of its own, ends when the login is given up, and is done once for a password.

use std::sync::Mutex;

use aws_lc_rs::{digest, hmac};
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use tokio::sync::oneshot;

use crate::{Error, Result};

type Hash = [u8; digest::SHA256_OUTPUT_LEN];

pub(super) struct Scram {
    password: String,
    binding: Option<Vec<u8>>,
    nonce: String,
}

/// What the server must sign, to prove that it knows the password too.
pub(super) struct ServerProof {
    key: hmac::Key,
    transcript: String,
}

impl Scram {
    pub const UNBOUND: &str = "SCRAM-SHA-256";
    pub const BOUND: &str = "SCRAM-SHA-256-PLUS";

    pub fn new(password: &str, binding: Option<Vec<u8>>) -> Self {
        // Postgres uses a password that SASLprep rejects as it is.
        let password = stringprep::saslprep(password).unwrap_or(password.into()).into_owned();
        Self { password, binding, nonce: BASE64.encode(rand::random::<[u8; 18]>()) }
    }

    pub fn mechanism(&self) -> &'static str {
        if self.binding.is_some() { Self::BOUND } else { Self::UNBOUND }
    }

    fn header(&self) -> &'static str {
        if self.binding.is_some() { "p=tls-server-end-point,," } else { "n,," }
    }

    /// Postgres takes the user from the startup message.
    pub fn first_message(&self) -> String {
        format!("{}n=,r={}", self.header(), self.nonce)
    }

    /// The final message, in answer to the server's first.
    pub async fn answer(self, challenge: &[u8]) -> Result<(String, ServerProof)> {
        let challenge = String::from_utf8_lossy(challenge);
        let (nonce, salt, iterations) =
            self.read(&challenge).ok_or_else(|| Error::protocol("the SCRAM challenge is invalid"))?;
        let salted = key(&salted_password(&self.password, salt, iterations).await?);

        let channel = [self.header().as_bytes(), self.binding.as_deref().unwrap_or_default()].concat();
        let answer = format!("c={},r={nonce}", BASE64.encode(channel));
        let transcript = format!("n=,r={},{challenge},{answer}", self.nonce);
        let client_key = sign(&salted, b"Client Key");
        let stored_key = key(digest::digest(&digest::SHA256, &client_key).as_ref());
        let proof = BASE64.encode(xor(client_key, sign(&stored_key, transcript.as_bytes())));
        Ok((
            format!("{answer},p={proof}"),
            ServerProof { key: key(&sign(&salted, b"Server Key")), transcript },
        ))
    }

    fn read<'a>(&self, challenge: &'a str) -> Option<(&'a str, Vec<u8>, u32)> {
        let mut parts = challenge.split(',');
        let mut next = |name| parts.next()?.strip_prefix(name);
        let nonce = next("r=").filter(|nonce| nonce.starts_with(&self.nonce))?;
        Some((nonce, BASE64.decode(next("s=")?).ok()?, next("i=")?.parse().ok().filter(|&count| count > 0)?))
    }
}

impl ServerProof {
    pub fn verify(self, message: &[u8]) -> Result<()> {
        let signature =
            message.strip_prefix(b"v=").and_then(|text| BASE64.decode(text).ok()).unwrap_or_default();
        hmac::verify(&self.key, self.transcript.as_bytes(), &signature)
            .map_err(|_| Error::Config("the server did not prove that it knows the password".into()))
    }
}

/// PBKDF2. It is spelled out because `ring`'s cannot be stopped, and the server chooses how long it takes.
async fn salted_password(password: &str, salt: Vec<u8>, iterations: u32) -> Result<Hash> {
    /// The first round, which stands for the password and the salt; the iterations; and the result.
    static LAST: Mutex<Option<(Hash, u32, Hash)>> = Mutex::new(None);
    let last = || LAST.lock().expect("nothing panics under this lock");

    let password = key(password.as_bytes());
    let first = sign(&password, &[&salt[..], &1u32.to_be_bytes()].concat());
    if let Some((.., salted)) = last().filter(|known| (known.0, known.1) == (first, iterations)) {
        return Ok(salted);
    }
    let (done, result) = oneshot::channel();
    tokio::task::spawn_blocking(move || {
        let (mut round, mut salted) = (first, first);
        for _ in 1..iterations {
            if done.is_closed() {
                return;
            }
            round = sign(&password, &round);
            salted = xor(salted, round);
        }
        *last() = Some((first, iterations, salted));
        let _ = done.send(salted);
    });
    result.await.map_err(|_| Error::Connection("the process is stopping".into()))
}

fn key(bytes: &[u8]) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, bytes)
}

fn sign(key: &hmac::Key, message: &[u8]) -> Hash {
    hmac::sign(key, message).as_ref().try_into().expect("it is SHA-256")
}

fn xor(a: Hash, b: Hash) -> Hash {
    std::array::from_fn(|i| a[i] ^ b[i])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_server_must_extend_our_nonce_and_prove_the_password() {
        let start = || Scram { password: "secret".into(), binding: None, nonce: "ours".into() };
        for challenge in ["r=theirs,s=c2FsdA==,i=2", "r=ours+,s=c2FsdA==,i=0", "r=ours+,i=2", ""] {
            assert!(start().answer(challenge.as_bytes()).await.is_err(), "{challenge}");
        }
        for last in ["", "e=invalid-proof", &format!("v={}", BASE64.encode([0; 32]))] {
            let (_, server) = start().answer(b"r=ours+,s=c2FsdA==,i=2").await.unwrap();
            assert!(server.verify(last.as_bytes()).is_err(), "{last}");
        }
    }
}
