//! The work that no server can leave out, each piece timed in a loop of its own, with no runtime and warm code.
//!
//! Times are CPU seconds of the calling thread, so they include the kernel's. Over loopback a write also pays for the
//! receiver's half of TCP, as the replica's writes do. A neighbour can only slow a loop, so each is run several times, and the
//! quickest counts.

use std::fs::File;
use std::hint::black_box;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{
    ECDSA_P256_SHA256_FIXED, ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair, ParsedPublicKey,
};
use bucketsync_testkit::Certificates;
use bucketsync_wire::{Body, EncodedLines, Encoding, Format};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::time::ClockId;
use rand::seq::SliceRandom;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{CipherSuite, ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};

use super::sample::Sample;

/// Enough that the kernel's state for each has left the processor's own caches by its next turn.
const SOCKETS: usize = 4000;
const ROUNDS: usize = 100;
const PASSES: usize = 7;
/// A packed row is rebuilt from pieces of about this size: its columns' names and values.
const PIECE_BYTES: usize = 12;
/// What the client and the server send in turn: a hello with a post-quantum share, and its answer.
const HELLO_BYTES: [usize; 2] = [1500, 1900];
/// A live update as it is on the network.
const UPDATE_BYTES: usize = 800;
/// A crew's rows lie together, in an old run and a new one, and pack into about this much in each.
const READS: [usize; 2] = [32 << 10; 2];
/// A change as the log carries it before compression, and as the store keeps it.
const CHANGE_BYTES: usize = 450;
const PACKED_BYTES: usize = 150;
/// 20 ms of Fieldline's changes.
const ENTRY_CHANGES: usize = 500;
/// After its flush, a change is read and written by this many merges.
const MERGES: usize = 3;

/// CPU seconds for one of each.
#[derive(Clone, Copy, Debug, Default)]
pub struct Floors {
    /// The server's half of TLS 1.3, with X25519 and ML-KEM, and a P-256 certificate.
    pub handshake: f64,
    pub token: f64,
    /// Accepting a connection, the handshake's reads and writes, and sealing and writing one download.
    pub socket: f64,
    /// Scanning a request's JSON.
    pub request: f64,
    /// Two cache misses for each of a tablet's buckets.
    pub heads: f64,
    /// A tablet's blocks from the disk.
    pub read: f64,
    /// Unpacking and encoding a tablet's own rows, as one copy of each piece.
    pub rows: f64,
    /// Copying a tablet's own lines once, and compressing them.
    pub deflate: f64,
    /// Sealing a live update and writing it, back to back with others.
    pub update: f64,
    /// Receiving, decompressing, logging, indexing, flushing and merging a change, with no parsing.
    pub change: f64,
}

impl Floors {
    pub fn measure(sample: &Sample) -> Result<Self> {
        let (miss, (socket, update)) = (cache_miss()?, sockets(sample)?);
        Ok(Self {
            handshake: quickest(handshake)?,
            token: quickest(token)?,
            socket,
            request: quickest(|| requests(sample))?,
            heads: 2.0 * miss * sample.mean(|download| download.buckets) as f64,
            read: quickest(cold_reads)?,
            rows: quickest(|| rows(sample))?,
            deflate: quickest(|| deflate(sample))?,
            update,
            change: change(sample)? + 2.0 * miss,
        })
    }

    pub fn connecting(&self) -> f64 {
        self.handshake + self.token + self.socket
    }

    pub fn catching_up(&self) -> f64 {
        self.request + self.heads + self.read + self.rows + self.deflate
    }

    /// For a tablet that is seconds behind. It counts the socket's cost of a whole download, and in return none of the few rows.
    pub fn reconnecting(&self) -> f64 {
        self.connecting() + self.request + self.heads
    }
}

fn quickest(pass: impl Fn() -> Result<f64>) -> Result<f64> {
    (0..PASSES).try_fold(f64::INFINITY, |least, _| Ok(least.min(pass()?)))
}

fn requests(sample: &Sample) -> Result<f64> {
    let mut timer = Timer::default();
    for download in &sample.0 {
        timer.time(|| serde_json::from_slice::<serde::de::IgnoredAny>(&download.request))??;
    }
    Ok(timer.each(sample.0.len()))
}

fn rows(sample: &Sample) -> Result<f64> {
    let (mut timer, mut lines) = (Timer::default(), Vec::new());
    for download in &sample.0 {
        lines.clear();
        lines.extend_from_slice(&download.own_lines);
        lines.clear();
        let pieces = download.own_lines.chunks(black_box(PIECE_BYTES));
        timer.time(|| pieces.for_each(|piece| lines.extend_from_slice(piece)))?;
        black_box(&lines);
    }
    Ok(timer.each(sample.0.len()))
}

fn deflate(sample: &Sample) -> Result<f64> {
    let mut timer = Timer::default();
    for download in &sample.0 {
        let lines = EncodedLines::of(&download.own_lines, Format::Bson, Encoding::Identity);
        let mut body = Body::new(Format::Bson, Encoding::Gzip);
        timer.time(|| {
            body.block(&lines);
            body.take()
        })?;
    }
    Ok(timer.each(sample.0.len()))
}

#[derive(Default)]
struct Timer(Duration);

impl Timer {
    fn time<T>(&mut self, work: impl FnOnce() -> T) -> Result<T> {
        let began = ClockId::CLOCK_THREAD_CPUTIME_ID.now()?;
        let outcome = black_box(work());
        self.0 += Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now()? - began);
        Ok(outcome)
    }

    fn each(&self, count: usize) -> f64 {
        self.0.as_secs_f64() / count as f64
    }
}

fn handshake() -> Result<f64> {
    let Certificates { authority, certificate, key } = Certificates::generate()?;
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider.cipher_suites.retain(|suite| suite.suite() == CipherSuite::TLS13_AES_128_GCM_SHA256);
    let (provider, versions) = (Arc::new(provider), [&rustls::version::TLS13]);
    let chain = vec![CertificateDer::from_pem_slice(certificate.as_bytes())?];
    let server = ServerConfig::builder_with_provider(provider.clone()).with_protocol_versions(&versions)?;
    let mut server = server
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(key.as_bytes())?)?;
    server.send_tls13_tickets = 1;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes())?)?;
    let client = ClientConfig::builder_with_provider(provider).with_protocol_versions(&versions)?;
    let mut client = client.with_root_certificates(roots).with_no_client_auth();
    client.resumption = rustls::client::Resumption::disabled();

    let (server, client, mut timer) = (Arc::new(server), Arc::new(client), Timer::default());
    // Takes what the other side sent, and leaves the answer in its place.
    let answer = |side: &mut Connection, bytes: &mut Vec<u8>| {
        let mut unread = &std::mem::take(bytes)[..];
        while !unread.is_empty() {
            side.read_tls(&mut unread)?;
            side.process_new_packets()?;
        }
        while side.wants_write() {
            side.write_tls(bytes)?;
        }
        anyhow::Ok(())
    };
    for _ in 0..ROUNDS {
        let mut client = ClientConnection::new(client.clone(), "localhost".try_into()?)?.into();
        let (mut server, mut bytes) = (Connection::from(ServerConnection::new(server.clone())?), Vec::new());
        while server.is_handshaking() {
            answer(&mut client, &mut bytes)?;
            timer.time(|| answer(&mut server, &mut bytes))??;
        }
    }
    Ok(timer.each(ROUNDS))
}

fn token() -> Result<f64> {
    let pair = EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING)?;
    let (key, mut timer) =
        (ParsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, pair.public_key())?, Timer::default());
    for round in 0..ROUNDS {
        let claims = [round as u8; 200];
        let signature = pair.sign(&SystemRandom::new(), &claims)?;
        timer.time(|| key.verify_sig(&claims, signature.as_ref()))??;
    }
    Ok(timer.each(ROUNDS))
}

/// Both ends of a connection, and the key that seals what the server sends.
struct Link {
    client: TcpStream,
    server: TcpStream,
    key: LessSafeKey,
}

impl Link {
    fn open(listener: &TcpListener, timer: &mut Timer) -> Result<Self> {
        let client = TcpStream::connect(listener.local_addr()?)?;
        let (server, _) = timer.time(|| listener.accept())??;
        [&client, &server].into_iter().try_for_each(|socket| socket.set_nodelay(true))?;
        Ok(Self {
            client,
            server,
            key: LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &rand::random::<[u8; 16]>())?),
        })
    }

    fn send(&mut self, bytes: &mut [u8]) -> Result<()> {
        // Nothing here is secret, so the nonce need not change.
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        let _tag = self.key.seal_in_place_separate_tag(nonce, Aad::empty(), bytes)?;
        Ok(self.server.write_all(bytes)?)
    }

    /// Times the server's half. Pieces are short enough for a socket to take them unread.
    fn exchange(&mut self, asked: usize, answered: usize, timer: &mut Timer) -> Result<()> {
        for piece in vec![0; asked].chunks_mut(60 << 10) {
            self.client.write_all(piece)?;
            timer.time(|| self.server.read_exact(piece))??;
        }
        for piece in vec![1; answered].chunks_mut(60 << 10) {
            timer.time(|| self.send(piece))??;
            self.client.read_exact(piece)?;
        }
        Ok(())
    }
}

/// A connection with its download, and a live update.
fn sockets(sample: &Sample) -> Result<(f64, f64)> {
    let count = SOCKETS.min(crate::open_files::make_room()? as usize / 4);
    let (listener, mut links) = (TcpListener::bind("127.0.0.1:0")?, Vec::new());
    let (mut connection, mut update) = (Timer::default(), Timer::default());
    for _ in 0..count {
        let mut link = Link::open(&listener, &mut connection)?;
        link.exchange(HELLO_BYTES[0], HELLO_BYTES[1], &mut connection)?;
        link.exchange(sample.mean(|it| it.request.len()), sample.mean(|it| it.wire_bytes), &mut connection)?;
        links.push(link);
    }
    let (rounds, mut bytes) = (5, [0; UPDATE_BYTES]);
    for _ in 0..rounds {
        links.shuffle(&mut rand::rng());
        update.time(|| links.iter_mut().try_for_each(|link| link.send(&mut bytes)))??;
        links.iter_mut().try_for_each(|link| link.client.read_exact(&mut bytes))?;
    }
    Ok((connection.each(count), update.each(rounds * count)))
}

fn cold_reads() -> Result<f64> {
    let (mut file, mut timer, stride) = (tempfile::tempfile()?, Timer::default(), 64 << 10);
    file.write_all(&vec![1; ROUNDS * READS.len() * stride])?;
    file.sync_data()?;
    for advice in [PosixFadviseAdvice::POSIX_FADV_DONTNEED, PosixFadviseAdvice::POSIX_FADV_RANDOM] {
        posix_fadvise(&file, 0, 0, advice)?;
    }
    for (index, &bytes) in READS.iter().cycle().take(ROUNDS * READS.len()).enumerate() {
        let mut block = vec![1; bytes];
        timer.time(|| file.read_exact_at(&mut block, (index * stride) as u64))??;
    }
    Ok(timer.each(ROUNDS))
}

/// A read that must wait for the one before it, in a table far larger than the caches.
fn cache_miss() -> Result<f64> {
    let (slots, reads, mut timer) = (1 << 25, 500_000, Timer::default());
    // A full-period generator, so the chain visits every slot.
    let table: Vec<u32> = (0..slots)
        .map(|slot: u32| slot.wrapping_mul(1_664_525).wrapping_add(1_013_904_223) % slots)
        .collect();
    timer.time(|| (0..reads).fold(0, |slot, _| table[slot as usize]))?;
    Ok(timer.each(reads))
}

fn change(sample: &Sample) -> Result<f64> {
    let lines = sample.0.iter().flat_map(|download| &download.own_lines);
    let mut entry: Vec<u8> = lines.copied().cycle().take(ENTRY_CHANGES * CHANGE_BYTES).collect();
    ensure!(!entry.is_empty(), "the sample has no lines");
    let (packed, mut decompressor) = (zstd::bulk::compress(&entry, 1)?, zstd::bulk::Decompressor::new()?);
    let mut link = Link::open(&TcpListener::bind("127.0.0.1:0")?, &mut Timer::default())?;
    let (mut file, mut timer, entries): (File, _, _) = (tempfile::tempfile()?, Timer::default(), 100);
    let mut block = vec![1; ENTRY_CHANGES * PACKED_BYTES];
    for _ in 0..entries {
        link.exchange(packed.len(), 0, &mut timer)?;
        timer.time(|| {
            file.write_all(&packed)?;
            decompressor.decompress_to_buffer(&packed, &mut entry[..])?;
            file.write_all(&block)?;
            for _ in 0..MERGES {
                file.read_exact_at(&mut block, 0)?;
                file.write_all(&block)?;
            }
            anyhow::Ok(())
        })??;
    }
    timer.time(|| file.sync_data())??;
    Ok(timer.each(entries * ENTRY_CHANGES))
}
