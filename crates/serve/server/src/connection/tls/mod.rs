//! TLS for a client's connection. It holds no buffer while it is idle.

mod config;
mod records;
#[cfg(test)]
mod tests;
mod tickets;

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

pub use self::config::{config, provider};
use self::records::{Outgoing, Output, Records};

/// The most that one write takes. Nothing more is taken until the socket has had it all.
pub const MAX_WRITE_BYTES: usize = 64 << 10;
const READ_BYTES: usize = 8 << 10;
/// How long the ticket waits for a request. Most clients send theirs right behind their last handshake message. One with
/// Nagle's algorithm sends nothing until that message is acknowledged, which the ticket does.
const REQUEST_WAIT: Duration = Duration::from_millis(5);

/// A thread's writes all pass through the same memory, which is then neither allocated, zeroed nor cold.
#[derive(Default)]
struct Scratch {
    joined: Vec<u8>,
    sealed: Output,
}

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

pub struct TlsStream<S> {
    socket: S,
    records: Records,
    decrypted: Queue,
    unsent: Queue,
    /// Whether `unsent` is only a ticket, which waits to share a packet with the first response.
    holds_ticket: bool,
}

/// Bytes that are taken from the front. It holds no memory once all are taken.
#[derive(Default)]
struct Queue {
    bytes: Vec<u8>,
    taken: usize,
}

impl Queue {
    fn rest(&self) -> &[u8] {
        &self.bytes[self.taken..]
    }

    fn take(&mut self, count: usize) {
        self.taken += count;
        if self.rest().is_empty() {
            *self = Self::default();
        }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> TlsStream<S> {
    pub async fn accept(config: Arc<ServerConfig>, socket: S) -> io::Result<Box<Self>> {
        let (records, (decrypted, unsent, holds_ticket)) = (Records::new(config)?, Default::default());
        let mut stream = Box::new(Self { socket, records, decrypted, unsent, holds_ticket });
        while stream.records.is_handshaking() {
            if stream.records.has_peer_closed() {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            poll_fn(|cx| stream.poll_send(cx)).await?;
            poll_fn(|cx| stream.poll_receive(cx)).await?;
        }
        stream.holds_ticket = stream.records.is_tls_13();
        if stream.holds_ticket {
            match tokio::time::timeout(REQUEST_WAIT, poll_fn(|cx| stream.poll_data(cx))).await {
                Ok(request) => request?,
                Err(_) => stream.holds_ticket = false,
            }
        }
        poll_fn(|cx| stream.poll_send(cx)).await?;
        Ok(stream)
    }

    pub fn get_ref(&self) -> &S {
        &self.socket
    }

    pub fn socket(&mut self) -> &mut S {
        &mut self.socket
    }

    /// Ready once there is something to read, or the client has closed its side.
    fn poll_data(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.decrypted.rest().is_empty() && !self.records.has_peer_closed() {
            ready!(self.poll_receive(cx))?;
        }
        Poll::Ready(Ok(()))
    }

    fn process(&mut self, outgoing: Outgoing) -> io::Result<()> {
        self.holds_ticket &= matches!(outgoing, Outgoing::Nothing);
        SCRATCH.with_borrow_mut(|Scratch { sealed, .. }| {
            sealed.clear();
            let outcome = self.records.process(outgoing, &mut self.decrypted.bytes, sealed);
            self.unsent.bytes.extend_from_slice(sealed.bytes());
            outcome
        })
    }

    /// Keeps only what the socket does not take at once.
    fn send(&mut self, cx: &mut Context<'_>, data: &[u8], sealed: &mut Output) -> io::Result<()> {
        sealed.clear();
        sealed.extend(std::mem::take(&mut self.unsent).rest());
        self.holds_ticket = false;
        let outcome = self.records.process(Outgoing::Data(data), &mut self.decrypted.bytes, sealed);
        let mut rest = sealed.bytes();
        if outcome.is_ok()
            && let Poll::Ready(written) = Pin::new(&mut self.socket).poll_write(cx, rest)?
        {
            rest = &rest[written..];
        }
        self.unsent.bytes.extend_from_slice(rest);
        outcome?;
        let _ = self.poll_send(cx)?;
        Ok(())
    }

    /// Reads the socket once. An end that TLS has not announced is an error.
    fn poll_receive(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut space = [MaybeUninit::uninit(); READ_BYTES];
        let mut input = ReadBuf::uninit(&mut space);
        ready!(Pin::new(&mut self.socket).poll_read(cx, &mut input))?;
        if input.filled().is_empty() {
            return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
        }
        self.records.received.extend_from_slice(input.filled());
        let outcome = self.process(Outgoing::Nothing);
        if outcome.is_err() {
            // The alert that says why goes out if the socket has room.
            self.holds_ticket = false;
            let _ = self.poll_send(cx);
        }
        Poll::Ready(outcome)
    }

    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.holds_ticket && !self.unsent.rest().is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(cx, self.unsent.rest()))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                written => self.unsent.take(written),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for TlsStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_data(cx))?;
        let count = self.decrypted.rest().len().min(out.remaining());
        out.put_slice(&self.decrypted.rest()[..count]);
        self.decrypted.take(count);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for TlsStream<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(data)])
    }

    /// The pieces share records.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        ready!(this.poll_send(cx))?;
        let len = pieces.iter().map(|piece| piece.len()).sum::<usize>().min(MAX_WRITE_BYTES);
        SCRATCH.with_borrow_mut(|Scratch { joined, sealed }| {
            if let [data] = pieces {
                return this.send(cx, &data[..len], sealed);
            }
            joined.clear();
            for piece in pieces {
                joined.extend_from_slice(&piece[..piece.len().min(len - joined.len())]);
            }
            this.send(cx, joined, sealed)
        })?;
        Poll::Ready(Ok(len))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        this.process(Outgoing::Close)?;
        ready!(this.poll_send(cx))?;
        Pin::new(&mut this.socket).poll_shutdown(cx)
    }
}
