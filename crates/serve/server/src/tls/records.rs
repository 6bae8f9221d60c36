//! Seals and opens a connection's records once its handshake is over (RFC 8446 section 5, and RFC 5246 section 6.2.3.3).
//! It does no I/O.
//!
//! rustls hands the keys over, as it would to a kernel that does TLS, and still derives each next one. Its own connection
//! keeps several kilobytes for an idle tablet, and copies each byte twice more: see journal/a-tablet-in-a-wave.md.

use std::io::{self, ErrorKind, IoSlice};

use aws_lc_rs::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::crypto::cipher::{self, AeadKey, Iv, make_tls12_aad};
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{
    AlertDescription, ConnectionTrafficSecrets, ContentType, ExtractedSecrets, ProtocolVersion,
    SupportedCipherSuite,
};

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MAX_PLAIN_BYTES: usize = 16 << 10;
/// What sealing may add to a record, by the laxer of the two versions.
const MAX_EXPANSION: usize = 2048;
/// In TLS 1.2, a record under AES starts with the end of its nonce.
const EXPLICIT_NONCE_BYTES: usize = 8;

/// The whole messages that change a sender's key. The second asks its peer to do the same.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const KEY_UPDATE_WITH_REQUEST: [u8; 5] = [24, 0, 0, 1, 1];
const WARNING: u8 = 1;
const FATAL: u8 = 2;

/// The length of the record that starts here, once its header has come.
pub fn record_len(bytes: &[u8]) -> Option<usize> {
    bytes
        .first_chunk()
        .map(|&[_, _, _, high, low]| HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

pub struct Records {
    sending: Direction,
    receiving: Direction,
    schedule: KernelConnection<ServerConnectionData>,
    /// How many more records the sending key may seal. At zero it is changed before the next.
    records_left: u64,
    has_peer_closed: bool,
    /// Nothing more is sealed after a `close_notify` or a failure.
    has_closed: bool,
    has_failed: bool,
}

/// The key is expanded for each read or write, which is no slower than finding an expanded one in cold memory.
struct Direction {
    algorithm: &'static aead::Algorithm,
    key: AeadKey,
    iv: Iv,
    /// Of the next record.
    sequence: u64,
}

impl Direction {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> io::Result<Self> {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&aead::AES_256_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => (&aead::CHACHA20_POLY1305, key, iv),
            _ => return Err(io::Error::other("the TLS cipher is unknown")),
        };
        Ok(Self { algorithm, key, iv, sequence })
    }

    fn expanded_key(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(self.algorithm, self.key.as_ref()).expect("the key is its cipher's"))
    }

    /// The next record's number and nonce. No two calls return the same.
    fn next(&mut self) -> (u64, [u8; NONCE_LEN]) {
        let sequence = self.sequence;
        self.sequence = sequence.checked_add(1).expect("no connection carries 2^64 records");
        (sequence, cipher::Nonce::new(&self.iv, sequence).0)
    }
}

impl Records {
    pub fn new(
        secrets: ExtractedSecrets,
        schedule: KernelConnection<ServerConnectionData>,
    ) -> io::Result<Self> {
        Ok(Self {
            records_left: records_for_a_key(&schedule).saturating_sub(secrets.tx.0),
            sending: Direction::new(secrets.tx)?,
            receiving: Direction::new(secrets.rx)?,
            schedule,
            has_peer_closed: false,
            has_closed: false,
            has_failed: false,
        })
    }

    pub fn is_tls_13(&self) -> bool {
        self.schedule.protocol_version() == ProtocolVersion::TLSv1_3
    }

    pub fn has_peer_closed(&self) -> bool {
        self.has_peer_closed
    }

    /// Appends the first `len` bytes of the pieces to `unsent`, as records.
    pub fn seal(&mut self, mut pieces: &[IoSlice], mut len: usize, unsent: &mut Vec<u8>) -> io::Result<()> {
        if self.has_closed {
            return Err(ErrorKind::BrokenPipe.into());
        }
        let count = len.div_ceil(MAX_PLAIN_BYTES);
        if self.records_left < count as u64 {
            self.change_sending_key(unsent)?;
        }
        self.records_left -= count as u64;
        unsent.reserve(len + count * (HEADER_BYTES + EXPLICIT_NONCE_BYTES + TAG_BYTES));
        let (key, mut piece) = (self.sending.expanded_key(), &[][..]);
        while len > 0 {
            let mut lacking = len.min(MAX_PLAIN_BYTES);
            len -= lacking;
            self.seal_record(&key, ContentType::ApplicationData, unsent, |plain| {
                while lacking > 0 {
                    if piece.is_empty() {
                        piece = pieces.split_off_first().expect("the pieces are long enough");
                    }
                    let part = piece.split_off(..lacking.min(piece.len())).expect("it is within the piece");
                    plain.extend_from_slice(part);
                    lacking -= part.len();
                }
            });
        }
        Ok(())
    }

    /// Says that nothing more will come, unless that has been said.
    pub fn close(&mut self, unsent: &mut Vec<u8>) {
        self.close_with(WARNING, AlertDescription::CloseNotify, unsent);
    }

    /// Takes each whole record off `received`, and appends its data to `plain`. On an error, `unsent` gets the alert.
    pub fn open(
        &mut self,
        received: &mut Vec<u8>,
        plain: &mut Vec<u8>,
        unsent: &mut Vec<u8>,
    ) -> io::Result<()> {
        if self.has_failed {
            return Err(ErrorKind::BrokenPipe.into());
        }
        match self.open_whole_records(received, plain) {
            Ok(done) if done == received.len() => *received = Vec::new(),
            Ok(done) => drop(received.drain(..done)),
            Err(alert) => {
                self.has_failed = true;
                self.close_with(FATAL, alert, unsent);
                return Err(io::Error::new(
                    ErrorKind::InvalidData,
                    format!("a TLS record is bad: {alert:?}"),
                ));
            }
        }
        Ok(())
    }

    /// Returns their length.
    fn open_whole_records(
        &mut self,
        received: &mut [u8],
        plain: &mut Vec<u8>,
    ) -> Result<usize, AlertDescription> {
        let mut done = 0;
        while let Some(len) = record_len(&received[done..]).filter(|_| !self.has_peer_closed) {
            if len > HEADER_BYTES + MAX_PLAIN_BYTES + MAX_EXPANSION {
                return Err(AlertDescription::RecordOverflow);
            }
            let Some(record) = received.get_mut(done..done + len) else { break };
            done += len;
            match self.open_record(record)? {
                (_, content) if content.len() > MAX_PLAIN_BYTES => {
                    return Err(AlertDescription::RecordOverflow);
                }
                (ContentType::ApplicationData, content) => plain.extend_from_slice(content),
                (ContentType::Alert, &[level, alert]) => self.hear_alert(level, alert.into())?,
                (ContentType::Handshake, message) if self.is_tls_13() => self.hear_key_update(message)?,
                // TLS 1.2's renegotiation ends here too.
                _ => return Err(AlertDescription::UnexpectedMessage),
            }
        }
        Ok(done)
    }

    fn hear_alert(&mut self, level: u8, alert: AlertDescription) -> Result<(), AlertDescription> {
        match alert {
            AlertDescription::CloseNotify => self.has_peer_closed = true,
            AlertDescription::UserCanceled => {}
            _ if level == WARNING && !self.is_tls_13() => {}
            _ => {
                // A fatal alert gets no answer.
                self.has_closed = true;
                return Err(alert);
            }
        }
        Ok(())
    }

    /// No other message may follow a handshake, since no client is asked for a certificate.
    fn hear_key_update(&mut self, message: &[u8]) -> Result<(), AlertDescription> {
        match message.try_into() {
            Ok(KEY_UPDATE) => {}
            Ok(KEY_UPDATE_WITH_REQUEST) => self.records_left = 0,
            _ => return Err(AlertDescription::UnexpectedMessage),
        }
        let next = self.schedule.update_rx_secret().ok().and_then(|secrets| Direction::new(secrets).ok());
        self.receiving = next.ok_or(AlertDescription::InternalError)?;
        Ok(())
    }

    /// TLS 1.2 cannot, so its connection ends.
    fn change_sending_key(&mut self, unsent: &mut Vec<u8>) -> io::Result<()> {
        let next = Direction::new(self.schedule.update_tx_secret().map_err(io::Error::other)?)?;
        self.seal_message(ContentType::Handshake, &KEY_UPDATE, unsent);
        (self.sending, self.records_left) = (next, records_for_a_key(&self.schedule));
        Ok(())
    }

    fn close_with(&mut self, level: u8, alert: AlertDescription, unsent: &mut Vec<u8>) {
        if !std::mem::replace(&mut self.has_closed, true) {
            self.seal_message(ContentType::Alert, &[level, alert.into()], unsent);
        }
    }

    fn seal_message(&mut self, kind: ContentType, message: &[u8], unsent: &mut Vec<u8>) {
        self.seal_record(&self.sending.expanded_key(), kind, unsent, |plain| {
            plain.extend_from_slice(message)
        });
    }

    fn explicit_nonce_bytes(&self) -> usize {
        let has_one = !self.is_tls_13() && self.sending.algorithm != &aead::CHACHA20_POLY1305;
        if has_one { EXPLICIT_NONCE_BYTES } else { 0 }
    }

    /// `write` appends the content, which is then encrypted where it lies.
    fn seal_record(
        &mut self,
        key: &LessSafeKey,
        kind: ContentType,
        out: &mut Vec<u8>,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let ((sequence, nonce), start) = (self.sending.next(), out.len());
        out.extend_from_slice(&[0; HEADER_BYTES]);
        out.extend_from_slice(&nonce[NONCE_LEN - self.explicit_nonce_bytes()..]);
        let content = out.len();
        write(out);
        // TLS 1.3 hides the kind behind the content.
        out.extend(self.is_tls_13().then_some(u8::from(kind)));
        let shown_kind = if self.is_tls_13() { ContentType::ApplicationData } else { kind };
        let [high, low] = ((out.len() - start - HEADER_BYTES + TAG_BYTES) as u16).to_be_bytes();
        let header = [shown_kind.into(), 3, 3, high, low];
        out[start..start + HEADER_BYTES].copy_from_slice(&header);
        let old_aad = make_tls12_aad(sequence, kind, ProtocolVersion::TLSv1_2, out.len() - content);
        let aad = Aad::from(if self.is_tls_13() { &header[..] } else { &old_aad });
        let tag =
            key.seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), aad, &mut out[content..]);
        out.extend_from_slice(tag.expect("a record is short enough to seal").as_ref());
    }

    /// Decrypts a whole record where it lies.
    fn open_record<'a>(&mut self, record: &'a mut [u8]) -> Result<(ContentType, &'a [u8]), AlertDescription> {
        const DAMAGED: AlertDescription = AlertDescription::BadRecordMac;
        let (sequence, mut nonce) = self.receiving.next();
        let (header, rest) = record.split_at_mut(HEADER_BYTES);
        let (explicit, sealed) = rest.split_at_mut_checked(self.explicit_nonce_bytes()).ok_or(DAMAGED)?;
        nonce[NONCE_LEN - explicit.len()..].copy_from_slice(explicit);
        let (shown_kind, version) = (header[0].into(), u16::from_be_bytes([header[1], header[2]]).into());
        let old_aad = make_tls12_aad(sequence, shown_kind, version, sealed.len().saturating_sub(TAG_BYTES));
        let aad = Aad::from(if self.is_tls_13() { &*header } else { &old_aad });
        let key = self.receiving.expanded_key();
        let content =
            key.open_in_place(Nonce::assume_unique_for_key(nonce), aad, sealed).map_err(|_| DAMAGED)?;
        if !self.is_tls_13() {
            return Ok((shown_kind, content));
        }
        // The kind is the last byte before any padding.
        let end = content
            .iter()
            .rposition(|&byte| byte != 0)
            .filter(|_| shown_kind == ContentType::ApplicationData);
        let end = end.ok_or(AlertDescription::UnexpectedMessage)?;
        Ok((content[end].into(), &content[..end]))
    }

    #[cfg(test)]
    pub fn wear_out_key(&mut self) {
        self.records_left = 0;
    }
}

/// One fewer than is safe, which leaves one for the message that ends the key's use.
fn records_for_a_key(schedule: &KernelConnection<ServerConnectionData>) -> u64 {
    let common = match schedule.negotiated_cipher_suite() {
        SupportedCipherSuite::Tls12(suite) => &suite.common,
        SupportedCipherSuite::Tls13(suite) => &suite.common,
    };
    common.confidentiality_limit - 1
}
