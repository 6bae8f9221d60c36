//! A stream's socket once it has been taken from the HTTP library: frames lines for either transport, writes
//! them, and listens for the client. An idle link holds no buffer.

mod inflate;
mod outbox;
mod rsocket;
mod websocket;

use std::future::poll_fn;
use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::http::Version;
use bucketsync_store::prefetch;
use bucketsync_wire::Encoding;
use bytes::Bytes;
use tokio::io::{AsyncRead, ReadBuf};

use self::outbox::Outbox;
use self::rsocket::RSocket;
pub use self::rsocket::{Content, Event};
pub use self::websocket::Upgrade;
use crate::connection::socket::{self, Socket};
use crate::connection::tls;
use crate::connection::write_batch::WriteBatch;
use crate::refusal::Refusal;
use crate::registry::End;

/// Once its stream is open, a client sends only credits and keepalives.
const MAX_MESSAGE_IN_STREAM: usize = 1024;

pub struct Link {
    socket: Socket,
    outbox: Outbox,
    framing: Framing,
}

enum Framing {
    Chunked,
    /// HTTP/1.0, which nginx speaks to its upstreams by default, has no chunks.
    UntilClose,
    RSocket(Box<RSocket>),
}

impl Link {
    /// The response's head goes out with the first lines.
    pub fn http(socket: Socket, version: Version, content_type: &str, encoding: Encoding) -> Self {
        Self::http_with(socket, version, content_type, encoding, None)
    }

    /// As [`Link::http`], with one more header, which a browser's script may read.
    pub fn http_with(
        socket: Socket,
        version: Version,
        content_type: &str,
        encoding: Encoding,
        header: Option<(&str, &str)>,
    ) -> Self {
        let mut outbox = Outbox::default();
        let mut put = |parts: &[&str]| parts.iter().for_each(|part| outbox.copy(part.as_bytes()));
        let (protocol, framing) = match version {
            Version::HTTP_10 => ("HTTP/1.0", Framing::UntilClose),
            _ => ("HTTP/1.1", Framing::Chunked),
        };
        put(&[protocol, " 200 OK\r\ncontent-type: ", content_type, "\r\n"]);
        if encoding != Encoding::Identity {
            put(&["content-encoding: ", encoding.name(), "\r\n"]);
        }
        if matches!(framing, Framing::Chunked) {
            put(&["transfer-encoding: chunked\r\n"]);
        }
        if let Some((name, value)) = header {
            put(&[name, ": ", value, "\r\naccess-control-expose-headers: ", name, "\r\n"]);
        }
        put(&["connection: close\r\ncache-control: no-store\r\nx-accel-buffering: no\r\n\
               access-control-allow-origin: *\r\naccess-control-expose-headers: Content-Type\r\n\r\n"]);
        Self { socket, outbox, framing }
    }

    /// Accepts an upgrade. `early` is what the client sent after its request.
    pub fn websocket(socket: Socket, upgrade: &Upgrade, early: &[u8]) -> Self {
        let (mut outbox, mut rsocket) = (Outbox::default(), Box::<RSocket>::default());
        outbox.copy(upgrade.acceptance().as_bytes());
        rsocket.reader.deflates = upgrade.deflates;
        rsocket.reader.feed(early);
        Self { socket, outbox, framing: Framing::RSocket(rsocket) }
    }

    /// How a WebSocket's lines must be encoded, once its client has asked for the stream.
    pub fn rsocket_encoding(&self) -> Encoding {
        if let Framing::RSocket(rsocket) = &self.framing { rsocket.encoding() } else { Encoding::Identity }
    }

    pub fn queue(&mut self, chunks: Vec<Bytes>) {
        match &mut self.framing {
            // An empty HTTP chunk would end the response.
            _ if chunks.is_empty() => {}
            Framing::Chunked => {
                let mut size = std::io::Cursor::new([0; 18]);
                write!(size, "{:x}\r\n", chunks.iter().map(Bytes::len).sum::<usize>())
                    .expect("16 digits fit");
                self.outbox.copy(&size.get_ref()[..size.position() as usize]);
                chunks.into_iter().for_each(|chunk| self.outbox.push(chunk));
                self.outbox.copy(b"\r\n");
            }
            Framing::UntilClose => chunks.into_iter().for_each(|chunk| self.outbox.push(chunk)),
            Framing::RSocket(rsocket) => rsocket.queue(chunks),
        }
    }

    /// As [`BatchedTcp::batch_next_write`](crate::connection::write_batch::BatchedTcp::batch_next_write).
    pub fn batch_next_write(&mut self, batch: Option<(&Arc<WriteBatch>, Duration)>) {
        socket::tcp(&mut self.socket).batch_next_write(batch);
    }

    /// Bytes that wait for room in the socket, or for credit.
    pub fn unsent(&self) -> usize {
        let in_tls = matches!(self.socket, Socket::Right(_)) && !self.outbox.is_flushed();
        let held = if let Framing::RSocket(rsocket) = &self.framing { rsocket.held() } else { 0 };
        self.outbox.len() + held + if in_tls { tls::MAX_WRITE_BYTES } else { 0 }
    }

    /// Bytes of a message that has not all arrived.
    pub fn unread(&self) -> usize {
        if let Framing::RSocket(rsocket) = &self.framing { rsocket.reader.buffered() } else { 0 }
    }

    /// How many lines the client may read ahead of its database. Over HTTP, that is not counted in lines.
    pub fn lines_ahead(&self) -> usize {
        if let Framing::RSocket(rsocket) = &self.framing { rsocket.window as usize } else { 1 }
    }

    pub fn is_flushed(&self) -> bool {
        self.unsent() == 0
    }

    /// The bytes written since the last call.
    pub fn take_written(&mut self) -> u64 {
        self.outbox.take_written()
    }

    /// Reads and writes all that it can, for an open stream. It is ready only when the link is over.
    pub fn poll_end(&mut self, cx: &mut Context<'_>) -> Poll<End> {
        self.poll_event(cx, MAX_MESSAGE_IN_STREAM).map(|event| match event {
            Ok(Event::Left) => End::ClientLeft,
            _ => End::ProtocolError,
        })
    }

    /// Reads and writes all that it can, until the client leaves or sends one of RSocket's opening frames.
    pub fn poll_event(&mut self, cx: &mut Context<'_>, limit: usize) -> Poll<Result<Event, Refusal>> {
        if let Poll::Ready(event) = self.poll_input(cx, limit) {
            return Poll::Ready(event);
        }
        ready!(self.poll_output(cx)).map_or(Poll::Ready(Ok(Event::Left)), |()| Poll::Pending)
    }

    /// Ready once it has written all that it has credit for.
    pub fn poll_output(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            if let Framing::RSocket(rsocket) = &mut self.framing {
                rsocket.release(&mut self.outbox);
            }
            ready!(self.outbox.poll_flush(&mut self.socket, cx))?;
            if !matches!(&self.framing, Framing::RSocket(rsocket) if rsocket.has_replies()) {
                return Poll::Ready(Ok(()));
            }
        }
    }

    /// See [`Resting::prefetch`](crate::overload::Resting::prefetch).
    pub fn prefetch(&self, depth: usize) {
        match (&self.socket, depth) {
            (Socket::Left(tcp), 0) => tcp.prefetch(),
            (Socket::Right(tls), 0) => prefetch(&**tls),
            (Socket::Right(tls), 1) => tls.get_ref().prefetch(),
            _ => {}
        }
        if let (Framing::RSocket(rsocket), 0) = (&self.framing, depth) {
            prefetch(&**rsocket);
        }
    }

    fn poll_input(&mut self, cx: &mut Context<'_>, limit: usize) -> Poll<Result<Event, Refusal>> {
        let mut space = [MaybeUninit::uninit(); 3072];
        loop {
            if let Framing::RSocket(rsocket) = &mut self.framing
                && let Some(event) = rsocket.next_event(limit).transpose()
            {
                return Poll::Ready(event);
            }
            let mut input = ReadBuf::uninit(&mut space);
            if ready!(Pin::new(&mut self.socket).poll_read(cx, &mut input)).is_err()
                || input.filled().is_empty()
            {
                return Poll::Ready(Ok(Event::Left));
            }
            if let Framing::RSocket(rsocket) = &mut self.framing {
                rsocket.reader.feed(input.filled());
            }
        }
    }

    /// Ends the response properly, if the client takes it soon. Only RSocket can tell it the `refusal`.
    pub async fn close(&mut self, refusal: Option<&Refusal>) {
        match &mut self.framing {
            Framing::Chunked => self.outbox.copy(b"0\r\n\r\n"),
            Framing::UntilClose => {}
            Framing::RSocket(rsocket) => rsocket.finish(refusal, &mut self.outbox),
        }
        let flush = poll_fn(|cx| self.outbox.poll_flush(&mut self.socket, cx));
        if let Ok(Ok(())) = tokio::time::timeout(socket::LINGER, flush).await {
            socket::close(&mut self.socket).await;
        }
    }

    /// A WebSocket client that is leaving waits for our half of the closing handshake.
    pub fn expects_goodbye(&self) -> bool {
        matches!(self.framing, Framing::RSocket(_))
    }
}
