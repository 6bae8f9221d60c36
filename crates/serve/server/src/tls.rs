//! TLS for a client's connection, on rustls's unbuffered interface. It holds no buffer while it is idle, where rustls's
//! own stream keeps 4 kB for reading.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncryptError, UnbufferedStatus};
use rustls::{ProtocolVersion, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The most that one write takes. Nothing more is taken until the socket has had it all.
pub const MAX_WRITE_BYTES: usize = 64 << 10;
const READ_BYTES: usize = 8 << 10;
/// For the records of one unfinished handshake message. Any other record is under 19 kB.
const MAX_RECEIVED_BYTES: usize = 64 << 10;
/// How long the ticket waits for a request. Most clients send theirs right behind their last handshake message. One with
/// Nagle's algorithm sends nothing until that message is acknowledged, which the ticket does.
const REQUEST_WAIT: Duration = Duration::from_millis(5);

pub struct TlsStream<S> {
    socket: S,
    connection: UnbufferedServerConnection,
    /// The start of a record, or of a handshake message.
    received: Vec<u8>,
    decrypted: Queue,
    unsent: Queue,
    /// Whether `unsent` is only a ticket, which waits to share a packet with the first response.
    holds_ticket: bool,
    has_peer_closed: bool,
    has_closed: bool,
    has_failed: bool,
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

    /// Appends what `write` makes. It is first given no room, and `room_for` finds in its error how much it needs.
    fn append<E: std::error::Error + Send + Sync + 'static>(
        &mut self,
        mut write: impl FnMut(&mut [u8]) -> Result<usize, E>,
        room_for: impl Fn(&E) -> Option<usize>,
    ) -> io::Result<()> {
        let start = self.bytes.len();
        loop {
            match write(&mut self.bytes[start..]) {
                Ok(written) => {
                    self.bytes.truncate(start + written);
                    return Ok(());
                }
                Err(error) => match room_for(&error) {
                    Some(room) => self.bytes.resize(start + room, 0),
                    None => {
                        self.bytes.truncate(start);
                        return Err(io::Error::other(error));
                    }
                },
            }
        }
    }
}

fn room_to_encode(error: &EncodeError) -> Option<usize> {
    if let EncodeError::InsufficientSize(size) = error { Some(size.required_size) } else { None }
}

fn room_to_encrypt(error: &EncryptError) -> Option<usize> {
    if let EncryptError::InsufficientSize(size) = error { Some(size.required_size) } else { None }
}

#[derive(Clone, Copy)]
enum Outgoing<'a> {
    Nothing,
    Data(&'a [u8]),
    CloseNotify,
}

impl<S: AsyncRead + AsyncWrite + Unpin> TlsStream<S> {
    pub async fn accept(config: Arc<ServerConfig>, socket: S) -> io::Result<Box<Self>> {
        let mut stream = Box::new(Self {
            socket,
            connection: UnbufferedServerConnection::new(config).map_err(io::Error::other)?,
            received: Vec::new(),
            decrypted: Queue::default(),
            unsent: Queue::default(),
            holds_ticket: false,
            has_peer_closed: false,
            has_closed: false,
            has_failed: false,
        });
        poll_fn(|cx| stream.poll_handshake(cx)).await?;
        if stream.holds_ticket {
            match tokio::time::timeout(REQUEST_WAIT, poll_fn(|cx| stream.poll_data(cx))).await {
                Ok(request) => request?,
                Err(_) => stream.holds_ticket = false,
            }
            poll_fn(|cx| stream.poll_send(cx)).await?;
        }
        Ok(stream)
    }

    pub fn socket(&self) -> &S {
        &self.socket
    }

    fn poll_handshake(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            self.holds_ticket = !self.connection.is_handshaking()
                && self.connection.protocol_version() == Some(ProtocolVersion::TLSv1_3);
            ready!(self.poll_send(cx))?;
            if !self.connection.is_handshaking() {
                return Poll::Ready(Ok(()));
            }
            if self.has_peer_closed {
                return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
            }
            ready!(self.poll_receive(cx))?;
        }
    }

    /// Ready once there is something to read, or the client has closed its side.
    fn poll_data(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.decrypted.rest().is_empty() && !self.has_peer_closed {
            ready!(self.poll_receive(cx))?;
        }
        Poll::Ready(Ok(()))
    }

    /// Reads the socket once, and deals with each record that is then whole.
    fn poll_receive(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut space = [MaybeUninit::uninit(); READ_BYTES];
        let mut input = ReadBuf::uninit(&mut space);
        ready!(Pin::new(&mut self.socket).poll_read(cx, &mut input))?;
        if input.filled().is_empty() {
            return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
        }
        if self.received.len() > MAX_RECEIVED_BYTES {
            return Poll::Ready(Err(io::Error::new(ErrorKind::InvalidData, "a TLS message is too long")));
        }
        self.received.extend_from_slice(input.filled());
        let outcome = self.process(Outgoing::Nothing);
        if outcome.is_err() {
            // The alert that says why goes out if the socket has room.
            let _ = self.poll_send(cx);
        }
        Poll::Ready(outcome)
    }

    /// Takes the connection as far as what was received allows, and then encrypts `outgoing`.
    fn process(&mut self, outgoing: Outgoing) -> io::Result<()> {
        if self.has_failed {
            return Err(ErrorKind::BrokenPipe.into());
        }
        self.holds_ticket &= matches!(outgoing, Outgoing::Nothing);
        let (mut done, mut outcome) = (0, None);
        // After a failure, only its alert is left to encode.
        while outcome.is_none() || self.has_failed && self.connection.wants_write() {
            let UnbufferedStatus { discard, state } =
                self.connection.process_tls_records(&mut self.received[done..]);
            done += discard;
            match state {
                Ok(ConnectionState::ReadTraffic(mut traffic)) => {
                    while let Some(record) = traffic.next_record() {
                        let record = record.map_err(io::Error::other)?;
                        self.decrypted.bytes.extend_from_slice(record.payload);
                        done += record.discard;
                    }
                }
                Ok(ConnectionState::EncodeTlsData(mut data)) => {
                    self.unsent.append(|room| data.encode(room), room_to_encode)?;
                }
                Ok(ConnectionState::TransmitTlsData(data)) => data.done(),
                Ok(ConnectionState::PeerClosed) => self.has_peer_closed = true,
                Ok(ConnectionState::WriteTraffic(mut traffic)) => {
                    let encrypt = |room: &mut [u8]| match outgoing {
                        Outgoing::Nothing => Ok(0),
                        Outgoing::Data(data) => traffic.encrypt(data, room),
                        Outgoing::CloseNotify => traffic.queue_close_notify(room),
                    };
                    outcome = Some(self.unsent.append(encrypt, room_to_encrypt));
                }
                // It is closed, or waits for more of the handshake. Early data is never accepted.
                Ok(_) if matches!(outgoing, Outgoing::Data(_)) => {
                    outcome = Some(Err(ErrorKind::BrokenPipe.into()))
                }
                Ok(_) => outcome = Some(Ok(())),
                Err(error) => {
                    (self.has_failed, self.holds_ticket) = (true, false);
                    outcome = Some(Err(io::Error::new(ErrorKind::InvalidData, error)));
                }
            }
        }
        if done == self.received.len() {
            self.received = Vec::new();
        } else {
            self.received.drain(..done);
        }
        outcome.expect("the loop ends only with one")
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
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.poll_send(cx))?;
        let data = &data[..data.len().min(MAX_WRITE_BYTES)];
        self.process(Outgoing::Data(data))?;
        let _ = self.poll_send(cx)?;
        Poll::Ready(Ok(data.len()))
    }

    /// The pieces are joined, so that they share records.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_send(cx))?;
        let len = pieces.iter().map(|piece| piece.len()).sum::<usize>().min(MAX_WRITE_BYTES);
        let mut data = Vec::with_capacity(len);
        for piece in pieces {
            data.extend_from_slice(&piece[..piece.len().min(len - data.len())]);
        }
        self.poll_write(cx, &data)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !std::mem::replace(&mut self.has_closed, true) {
            self.process(Outgoing::CloseNotify)?;
        }
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use bucketsync_testkit::Certificates;
    use rustls::pki_types::CertificateDer;
    use rustls::pki_types::pem::PemObject;
    use rustls::version::{TLS12, TLS13};
    use rustls::{ClientConfig, RootCertStore, SupportedProtocolVersion};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio_rustls::{TlsConnector, client};

    use super::*;
    use crate::TlsOptions;
    use crate::socket::{tls_config, tls_provider};

    fn configs(version: &'static SupportedProtocolVersion) -> (Arc<ServerConfig>, TlsConnector) {
        let Certificates { authority, certificate, key: private_key } = Certificates::generate().unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(authority.as_bytes()).unwrap()).unwrap();
        let client = ClientConfig::builder_with_provider(tls_provider()).with_protocol_versions(&[version]);
        let client = client.unwrap().with_root_certificates(roots).with_no_client_auth();
        let server = tls_config(&TlsOptions { certificate_chain: certificate, private_key }, "").unwrap();
        (server, Arc::new(client).into())
    }

    /// The pipe between them holds `room` bytes.
    async fn connect(
        version: &'static SupportedProtocolVersion,
        room: usize,
    ) -> (Box<TlsStream<DuplexStream>>, client::TlsStream<DuplexStream>) {
        let ((config, connector), (near, far)) = (configs(version), duplex(room));
        let server = async {
            let mut server = TlsStream::accept(config, near).await?;
            server.write_all(b"!").await?;
            server.flush().await.map(|()| server)
        };
        let client = async {
            let mut client = connector.connect("localhost".try_into().unwrap(), far).await?;
            client.read_u8().await.map(|_| client)
        };
        tokio::try_join!(server, client).unwrap()
    }

    #[tokio::test]
    async fn bytes_pass_both_ways_in_pieces_of_any_size_and_leave_no_buffer() {
        let data: Vec<u8> = (0..200_000).map(|_| rand::random()).collect();
        for (version, room) in [(&TLS13, 7), (&TLS13, 1 << 20), (&TLS12, 7), (&TLS12, 20_000)] {
            let (mut server, mut client) = connect(version, room).await;
            let echo = async {
                let mut all = Vec::new();
                server.read_to_end(&mut all).await?;
                let mut pieces: Vec<_> = all.chunks(30_000).map(IoSlice::new).collect();
                let mut pieces = &mut pieces[..];
                while !pieces.is_empty() {
                    let written = server.write_vectored(pieces).await?;
                    IoSlice::advance_slices(&mut pieces, written);
                }
                server.shutdown().await
            };
            let ask = async {
                let (mut answer, (first, second)) = (Vec::new(), data.split_at(50_000));
                client.write_all(first).await?;
                if version == &TLS13 {
                    client.get_mut().1.refresh_traffic_keys().unwrap();
                }
                client.write_all(second).await?;
                client.shutdown().await?;
                client.read_to_end(&mut answer).await.map(|_| answer)
            };
            assert!(tokio::try_join!(echo, ask).unwrap().1 == data);
            let buffers = [&server.received, &server.decrypted.bytes, &server.unsent.bytes];
            assert_eq!(buffers.map(Vec::capacity), [0; 3]);
        }
    }

    #[tokio::test]
    async fn the_ticket_waits_for_the_response_only_if_the_request_has_come() {
        for request in ["", "GET"] {
            let ((config, connector), (near, far)) = (configs(&TLS13), duplex(1 << 20));
            let client = async {
                let mut client = connector.connect("localhost".try_into().unwrap(), far).await?;
                client.write_all(request.as_bytes()).await.map(|()| client)
            };
            let (mut server, mut client) = tokio::try_join!(TlsStream::accept(config, near), client).unwrap();
            server.flush().await.unwrap();
            assert_eq!(server.unsent.rest().is_empty(), request.is_empty());
            server.write_all(b"!").await.unwrap();
            client.read_u8().await.unwrap();
            assert_eq!(client.get_ref().1.tls13_tickets_received(), 1);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_ticket_also_waits_for_a_request_that_comes_just_after_the_handshake() {
        let ((config, connector), (near, far)) = (configs(&TLS13), duplex(1 << 20));
        let client = async {
            let mut client = connector.connect("localhost".try_into().unwrap(), far).await?;
            tokio::time::sleep(REQUEST_WAIT / 2).await;
            client.write_all(b"GET").await.map(|()| client)
        };
        let (server, _client) = tokio::try_join!(TlsStream::accept(config, near), client).unwrap();
        assert!(!server.unsent.rest().is_empty());
    }

    #[tokio::test]
    async fn a_damaged_record_ends_the_connection_with_an_alert() {
        let (mut server, mut client) = connect(&TLS13, 1 << 20).await;
        let record = [&[23, 3, 3, 0, 40][..], &[0; 40]].concat();
        client.get_mut().0.write_all(&record).await.unwrap();
        assert_eq!(server.read_u8().await.unwrap_err().kind(), ErrorKind::InvalidData);
        assert!(server.write_all(b"more").await.is_err());
        assert!(client.read_u8().await.unwrap_err().to_string().contains("BadRecordMac"));
    }

    #[tokio::test]
    async fn a_handshake_that_is_not_tls_or_cut_off_or_endless_fails() {
        // A ClientHello of 65,000 bytes, in records of one byte.
        let hello = [1, 0, 0xfd, 0xe8].into_iter().chain([0; 20_000]);
        let endless: Vec<u8> = hello.flat_map(|byte| [22, 3, 1, 0, 1, byte]).collect();
        for (input, kind) in [
            (&b"GET / HTTP/1.1\r\n\r\n"[..], ErrorKind::InvalidData),
            (&endless[..100], ErrorKind::UnexpectedEof),
            (&endless, ErrorKind::InvalidData),
        ] {
            let (near, mut far) = duplex(1 << 20);
            far.write_all(input).await.unwrap();
            far.shutdown().await.unwrap();
            let error = TlsStream::accept(configs(&TLS13).0, near).await.err().unwrap();
            assert_eq!(error.kind(), kind);
        }
    }
}
