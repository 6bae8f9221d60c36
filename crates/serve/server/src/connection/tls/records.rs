//! Drives a rustls connection that has no buffers of its own, through its handshake and its records. It does no I/O.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncryptError, UnbufferedStatus};
use rustls::{ProtocolVersion, ServerConfig};

/// For the records of one unfinished message.
const MAX_RECEIVED_BYTES: usize = 64 << 10;

pub struct Records {
    connection: UnbufferedServerConnection,
    /// What the socket has given, and rustls has not finished with.
    pub received: Vec<u8>,
    has_peer_closed: bool,
    has_closed: bool,
    has_failed: bool,
}

#[derive(Clone, Copy)]
pub enum Outgoing<'a> {
    Nothing,
    Data(&'a [u8]),
    /// Nothing more will come.
    Close,
}

impl Records {
    pub fn new(config: Arc<ServerConfig>) -> io::Result<Self> {
        let connection = UnbufferedServerConnection::new(config).map_err(io::Error::other)?;
        let (received, has_peer_closed, has_closed, has_failed) = Default::default();
        Ok(Self { connection, received, has_peer_closed, has_closed, has_failed })
    }

    pub fn is_handshaking(&self) -> bool {
        self.connection.is_handshaking()
    }

    pub fn is_tls_13(&self) -> bool {
        self.connection.protocol_version() == Some(ProtocolVersion::TLSv1_3)
    }

    pub fn has_peer_closed(&self) -> bool {
        self.has_peer_closed
    }

    /// Appends the data of each whole record that was received to `plain`. `unsent` gets our answers and then `outgoing`, or
    /// on an error the alert that says why.
    pub fn process(
        &mut self,
        outgoing: Outgoing,
        plain: &mut Vec<u8>,
        unsent: &mut Output,
    ) -> io::Result<()> {
        match outgoing {
            Outgoing::Close if std::mem::replace(&mut self.has_closed, true) => return Ok(()),
            Outgoing::Data(_) if self.has_closed => return Err(ErrorKind::BrokenPipe.into()),
            _ if self.has_failed => return Err(ErrorKind::BrokenPipe.into()),
            _ => {}
        }
        let outcome = self.try_process(outgoing, plain, unsent);
        if outcome.is_err() {
            (self.has_failed, self.has_closed) = (true, true);
        }
        outcome
    }

    fn try_process(
        &mut self,
        outgoing: Outgoing,
        plain: &mut Vec<u8>,
        unsent: &mut Output,
    ) -> io::Result<()> {
        let (mut done, mut failure) = (0, None);
        // After a failure, only its alert is left to encode.
        while failure.is_none() || self.connection.wants_write() {
            let UnbufferedStatus { discard, state } =
                self.connection.process_tls_records(&mut self.received[done..]);
            done += discard;
            match state {
                Ok(ConnectionState::ReadTraffic(mut traffic)) => {
                    while let Some(record) = traffic.next_record().transpose().map_err(io::Error::other)? {
                        plain.extend_from_slice(record.payload);
                        done += record.discard;
                    }
                }
                Ok(ConnectionState::EncodeTlsData(mut data)) => {
                    unsent.append(|room| match data.encode(room) {
                        Err(EncodeError::InsufficientSize(size)) => Ok(size.required_size),
                        written => written.map_err(io::Error::other),
                    })?
                }
                Ok(ConnectionState::TransmitTlsData(data)) => data.done(),
                Ok(ConnectionState::PeerClosed) => self.has_peer_closed = true,
                Ok(ConnectionState::WriteTraffic(mut traffic)) => {
                    let mut seal = |room: &mut [u8]| match outgoing {
                        Outgoing::Nothing => Ok(0),
                        Outgoing::Data(data) => traffic.encrypt(data, room),
                        Outgoing::Close => traffic.queue_close_notify(room),
                    };
                    unsent.append(|room| match seal(room) {
                        Err(EncryptError::InsufficientSize(size)) => Ok(size.required_size),
                        written => written.map_err(io::Error::other),
                    })?;
                    break;
                }
                // It is closed, or waits for more of the handshake. Early data is never accepted.
                Ok(_) if matches!(outgoing, Outgoing::Data(_)) => return Err(ErrorKind::BrokenPipe.into()),
                Ok(_) => break,
                Err(error) => failure = Some(io::Error::new(ErrorKind::InvalidData, error)),
            }
        }
        match self.received.len() - done {
            0 => self.received = Vec::new(),
            1..=MAX_RECEIVED_BYTES => drop(self.received.drain(..done)),
            _ => return Err(io::Error::new(ErrorKind::InvalidData, "a TLS message is too long")),
        }
        failure.map_or(Ok(()), Err)
    }
}

/// Bytes for the socket. It keeps its room when it is cleared, since rustls writes only to memory that is initialised.
#[derive(Default)]
pub struct Output {
    room: Vec<u8>,
    len: usize,
}

impl Output {
    pub fn clear(&mut self) {
        self.len = 0;
    }

    pub fn bytes(&self) -> &[u8] {
        &self.room[..self.len]
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        let end = self.len + bytes.len();
        self.room.resize(self.room.len().max(end), 0);
        self.room[std::mem::replace(&mut self.len, end)..end].copy_from_slice(bytes);
    }

    /// `write` returns the length of what it has to write, and does so only if it is given that much room.
    fn append(&mut self, mut write: impl FnMut(&mut [u8]) -> io::Result<usize>) -> io::Result<()> {
        loop {
            let end = self.len + write(&mut self.room[self.len..])?;
            if end <= self.room.len() {
                self.len = end;
                return Ok(());
            }
            self.room.resize(end, 0);
        }
    }
}
