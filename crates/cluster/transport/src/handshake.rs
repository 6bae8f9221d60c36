//! Opens a connection: checks versions, starts TLS if it is on, and has each end prove that it knows the
//! cluster's secret.
//!
//! Each proof is an HMAC over the prover's role, both greetings with their fresh nonces and, under TLS, a
//! key exported from that session. So a proof cannot be replayed, reflected, or relayed into another TLS
//! session. The caller proves itself first, so a stranger who calls learns nothing to guess against.
//!
//! While the secret is being changed, a node has two. The caller sends a proof for each, and the callee answers
//! with the first that it shares. So any two nodes that have a secret in common can talk, whichever calls.

use std::io;

use aws_lc_rs::hmac;
use aws_lc_rs::rand::{SecureRandom, SystemRandom};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::tls::{Binding, Tls};
use crate::{Socket, TrafficClass};

const MAGIC: &[u8; 10] = b"bucketsync";
/// The handshake's version. It changes only if a release cannot talk to the one before it. New fields and messages need
/// no new version.
const VERSION: u8 = 3;
const CLASSES: [TrafficClass; 5] =
    [TrafficClass::Control, TrafficClass::Log, TrafficClass::Ask, TrafficClass::Copy, TrafficClass::Read];

/// The magic, the version, whether TLS is on, the traffic class, and a nonce.
type Greeting = [u8; MAGIC.len() + 3 + 32];
type Proof = [u8; 32];

pub struct Credentials {
    /// The keys of the secret and of the previous one. They are the same unless the secret is being changed.
    keys: [hmac::Key; 2],
    tls: Option<Tls>,
}

fn refusal(reason: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, reason.into())
}

fn transcript(role: &[u8; 6], caller: &Greeting, callee: &Greeting, binding: &Binding) -> Vec<u8> {
    [role.as_slice(), caller, callee, binding].concat()
}

async fn send(socket: &mut Box<dyn Socket>, bytes: &[u8]) -> io::Result<()> {
    socket.write_all(bytes).await?;
    socket.flush().await
}

impl Credentials {
    pub fn new(secret: &str, previous_secret: Option<&str>, tls: bool) -> io::Result<Self> {
        let secrets = [secret, previous_secret.unwrap_or(secret)];
        Ok(Self {
            keys: secrets.map(|secret| hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes())),
            tls: tls.then(Tls::new).transpose()?,
        })
    }

    pub async fn call(
        &self,
        mut socket: Box<dyn Socket>,
        class: TrafficClass,
    ) -> io::Result<Box<dyn Socket>> {
        let (ours, theirs) = self.greet(&mut socket, class).await?;
        let (mut socket, binding) = match &self.tls {
            Some(tls) => tls.connect(socket).await?,
            None => (socket, Binding::default()),
        };
        let signed = transcript(b"caller", &ours, &theirs, &binding);
        let [first, second] = self.keys.each_ref().map(|key| hmac::sign(key, &signed));
        send(&mut socket, &[first.as_ref(), second.as_ref()].concat()).await?;
        let mut proof = [Proof::default()];
        socket.read_exact(proof.as_flattened_mut()).await?;
        self.key_of(&proof, &transcript(b"callee", &ours, &theirs, &binding))?;
        Ok(socket)
    }

    pub async fn answer(&self, mut socket: Box<dyn Socket>) -> io::Result<(Box<dyn Socket>, TrafficClass)> {
        let (ours, theirs) = self.greet(&mut socket, TrafficClass::Control).await?;
        let class = CLASSES.into_iter().find(|&class| class as u8 == theirs[MAGIC.len() + 2]);
        let class = class.ok_or_else(|| refusal("it asked for an unknown traffic class"))?;
        let (mut socket, binding) = match &self.tls {
            Some(tls) => tls.accept(socket).await?,
            None => (socket, Binding::default()),
        };
        let mut proofs = [Proof::default(); 2];
        socket.read_exact(proofs.as_flattened_mut()).await?;
        let key = match self.key_of(&proofs, &transcript(b"caller", &theirs, &ours, &binding)) {
            Ok(key) => key,
            Err(error) => {
                // An empty proof lets the caller tell a wrong secret from a broken network.
                send(&mut socket, &Proof::default()).await?;
                return Err(error);
            }
        };
        let proof = hmac::sign(key, &transcript(b"callee", &theirs, &ours, &binding));
        send(&mut socket, proof.as_ref()).await?;
        Ok((socket, class))
    }

    /// Swaps greetings, and returns ours and theirs.
    async fn greet(
        &self,
        socket: &mut Box<dyn Socket>,
        class: TrafficClass,
    ) -> io::Result<(Greeting, Greeting)> {
        let mut ours: Greeting = [0; _];
        let (magic, rest) = ours.split_at_mut(MAGIC.len());
        magic.copy_from_slice(MAGIC);
        rest[..3].copy_from_slice(&[VERSION, self.tls.is_some().into(), class as u8]);
        SystemRandom::new().fill(&mut rest[3..]).map_err(|_| io::Error::other("no source of randomness"))?;
        send(socket, &ours).await?;

        let mut theirs: Greeting = [0; _];
        socket.read_exact(&mut theirs).await?;
        match theirs.strip_prefix(MAGIC) {
            Some(&[version, ..]) if version != VERSION => {
                Err(refusal(format!("it speaks peer protocol {version}, and this node speaks {VERSION}")))
            }
            Some(&[_, tls, ..]) if tls != u8::from(self.tls.is_some()) => {
                Err(refusal("peer TLS is on at one end and off at the other"))
            }
            Some(_) => Ok((ours, theirs)),
            None => Err(refusal("it is not a bucketsync peer port")),
        }
    }

    /// The first of our keys that made one of the proofs.
    fn key_of(&self, proofs: &[Proof], transcript: &[u8]) -> io::Result<&hmac::Key> {
        let made_one = |key: &&hmac::Key| proofs.iter().any(|it| hmac::verify(key, transcript, it).is_ok());
        self.keys.iter().find(made_one).ok_or_else(|| refusal("it has a different cluster secret"))
    }
}
