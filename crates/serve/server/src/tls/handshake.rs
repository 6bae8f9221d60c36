//! Takes a connection through rustls's handshake, and no further. It does no I/O.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use rustls::ServerConfig;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus};

use super::records::{Records, record_len};

/// For the records of one unfinished message.
const MAX_RECEIVED_BYTES: usize = 64 << 10;

pub struct Handshake {
    connection: UnbufferedServerConnection,
    /// How much of the received bytes rustls has been shown as whole records. It is shown one more at a time, so that it
    /// opens none that follows the handshake.
    shown: usize,
}

impl Handshake {
    pub fn new(config: Arc<ServerConfig>) -> io::Result<Self> {
        Ok(Self { connection: UnbufferedServerConnection::new(config).map_err(io::Error::other)?, shown: 0 })
    }

    /// Takes the client's messages off `received`, and appends our answers to `unsent`. On an error, those end with an alert.
    pub fn advance(&mut self, received: &mut Vec<u8>, unsent: &mut Vec<u8>) -> io::Result<()> {
        let mut done = 0;
        while !self.is_complete() && self.shown < received.len() {
            // The start of a record is shown too, so that what is not TLS fails at once.
            let end = record_len(&received[self.shown..]).map(|len| self.shown + len);
            let end = end.filter(|&end| end <= received.len());
            let visible = end.unwrap_or(received.len());
            done += self.process(&mut received[done..visible], unsent)?;
            let Some(end) = end else { break };
            self.shown = end;
        }
        received.drain(..done);
        self.shown -= done;
        if received.len() > MAX_RECEIVED_BYTES {
            return Err(io::Error::new(ErrorKind::InvalidData, "a TLS message is too long"));
        }
        Ok(())
    }

    pub fn is_complete(&self) -> bool {
        !self.connection.is_handshaking()
    }

    /// For a handshake that is complete.
    pub fn into_records(self) -> io::Result<Records> {
        let (secrets, schedule) =
            self.connection.dangerous_into_kernel_connection().map_err(io::Error::other)?;
        Records::new(secrets, schedule)
    }

    /// Returns how much of `input` rustls has finished with.
    fn process(&mut self, input: &mut [u8], unsent: &mut Vec<u8>) -> io::Result<usize> {
        let (mut done, mut failure) = (0, None);
        // After a failure, only its alert is left to encode.
        while failure.is_none() || self.connection.wants_write() {
            let UnbufferedStatus { discard, state } = self.connection.process_tls_records(&mut input[done..]);
            done += discard;
            match state {
                Ok(ConnectionState::EncodeTlsData(data)) => append(data, unsent)?,
                Ok(ConnectionState::TransmitTlsData(data)) => data.done(),
                Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => break,
                // The client has closed its side. Early data is never accepted.
                Ok(_) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) => failure = Some(io::Error::new(ErrorKind::InvalidData, error)),
            }
        }
        failure.map_or(Ok(done), Err)
    }
}

fn append<Side>(mut data: EncodeTlsData<'_, Side>, unsent: &mut Vec<u8>) -> io::Result<()> {
    let start = unsent.len();
    // Given no room, it says how much it needs.
    if let Err(EncodeError::InsufficientSize(size)) = data.encode(&mut []) {
        unsent.resize(start + size.required_size, 0);
    }
    data.encode(&mut unsent[start..]).map(drop).map_err(io::Error::other)
}
