//! WebSocket framing (RFC 6455), for a server that takes binary messages, which may be [compressed](inflate).
//!
//! A library's connection keeps its buffers for life. This reader keeps one only while a message is incomplete,
//! and the writer is a header in front of bytes that other connections share.

use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use axum::http::{HeaderMap, header};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::{Buf, BufMut, Bytes, BytesMut};

use super::inflate;
use crate::refusal::{Reason, Refusal};

const CONTINUATION: u8 = 0x0;
pub const BINARY: u8 = 0x2;
pub const CLOSE: u8 = 0x8;
const PING: u8 = 0x9;
pub const PONG: u8 = 0xA;
const FINAL: u8 = 0x80;
/// Beside the opcode of a message's first frame.
pub const COMPRESSED: u8 = 0x40;
const MASKED: u8 = 0x80;
const MAX_CONTROL_BYTES: u64 = 125;
/// A few bytes can inflate to megabytes. Only RSocket's two opening frames have cause to, so no more of a connection's
/// messages may pass this size once inflated.
const SMALL_BYTES: usize = 1024;
const MAX_LARGE_INFLATIONS: u8 = 2;

#[derive(Debug, PartialEq, Eq)]
pub enum Message {
    Binary(Bytes),
    Ping(Bytes),
    Close,
}

/// What a client asked for when it asked to upgrade.
pub struct Upgrade {
    /// Its `Sec-WebSocket-Key`.
    pub key: Vec<u8>,
    pub deflates: bool,
}

impl Upgrade {
    /// None unless the request is for an upgrade to WebSocket.
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        let is_upgrade = headers.get(header::UPGRADE)?.as_bytes().eq_ignore_ascii_case(b"websocket")
            && headers.get(header::SEC_WEBSOCKET_VERSION)? == "13";
        let key = headers.get(header::SEC_WEBSOCKET_KEY).filter(|_| is_upgrade)?.as_bytes().to_vec();
        let mut extensions = headers.get_all(header::SEC_WEBSOCKET_EXTENSIONS).iter();
        Some(Self { key, deflates: extensions.any(|offers| offers.to_str().is_ok_and(inflate::is_offered)) })
    }

    /// The response that accepts it.
    pub(super) fn acceptance(&self) -> String {
        let salted = [&self.key[..], b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11"].concat();
        let proof = STANDARD.encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, &salted));
        let extensions = if self.deflates {
            format!("sec-websocket-extensions: {}\r\n", inflate::ACCEPTANCE)
        } else {
            String::new()
        };
        format!(
            "HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: websocket\r\n\
             sec-websocket-accept: {proof}\r\n{extensions}\r\n"
        )
    }
}

/// Writes what goes before a message of `len` bytes.
pub fn put_header(out: &mut impl BufMut, opcode: u8, len: usize) {
    out.put_u8(FINAL | opcode);
    match len {
        0..=125 => out.put_u8(len as u8),
        126..=0xffff => {
            out.put_u8(126);
            out.put_u16(len as u16);
        }
        _ => {
            out.put_u8(127);
            out.put_u64(len as u64);
        }
    }
}

#[derive(Default)]
pub struct Reader {
    input: BytesMut,
    /// The fragments so far of a message that has more to come.
    fragments: Option<BytesMut>,
    /// Whether that message is compressed.
    is_compressed: bool,
    large_inflations: u8,
    /// Whether both sides have agreed to compression.
    pub deflates: bool,
}

impl Reader {
    pub fn feed(&mut self, bytes: &[u8]) {
        self.input.extend_from_slice(bytes);
    }

    pub fn buffered(&self) -> usize {
        self.input.len() + self.fragments.as_ref().map_or(0, BytesMut::len)
    }

    /// The next whole message, if it has come. One over `limit` is refused as soon as its header shows it.
    pub fn next(&mut self, limit: usize) -> Result<Option<Message>, Refusal> {
        while let Some((first, payload)) = self.next_frame(limit)? {
            let message = match (first & !FINAL, &mut self.fragments) {
                (kind, None) if kind == BINARY || self.deflates && kind == BINARY | COMPRESSED => {
                    self.is_compressed = kind != BINARY;
                    self.fragments.insert(payload)
                }
                (CONTINUATION, Some(fragments)) => {
                    fragments.extend_from_slice(&payload);
                    fragments
                }
                (PING, _) => return Ok(Some(Message::Ping(payload.freeze()))),
                (PONG, _) => continue,
                (CLOSE, _) => return Ok(Some(Message::Close)),
                _ => return Err(Reason::BadRequest.because("Expected a binary WebSocket message")),
            };
            if first & FINAL != 0 {
                let message = std::mem::take(message).freeze();
                self.fragments = None;
                let message = if self.is_compressed { self.inflate(&message, limit)? } else { message };
                return Ok(Some(Message::Binary(message)));
            }
        }
        if self.input.is_empty() {
            self.input = BytesMut::new();
        }
        Ok(None)
    }

    fn inflate(&mut self, message: &[u8], limit: usize) -> Result<Bytes, Refusal> {
        let limit = if self.large_inflations < MAX_LARGE_INFLATIONS { limit } else { limit.min(SMALL_BYTES) };
        let message = inflate::inflate(message, limit)?;
        self.large_inflations += u8::from(message.len() > SMALL_BYTES);
        Ok(message)
    }

    /// A frame's first byte, and its payload unmasked.
    fn next_frame(&mut self, limit: usize) -> Result<Option<(u8, BytesMut)>, Refusal> {
        let mut rest = &self.input[..];
        let Ok([first, second]) = rest.try_get_u16().map(u16::to_be_bytes) else { return Ok(None) };
        let len = match second & !MASKED {
            126 => rest.try_get_u16().map(u64::from),
            127 => rest.try_get_u64(),
            short => Ok(short.into()),
        };
        let Ok(len) = len else { return Ok(None) };

        let is_control = first & CLOSE != 0;
        if second & MASKED == 0 || is_control && (first & FINAL == 0 || len > MAX_CONTROL_BYTES) {
            return Err(Reason::BadRequest.because("A WebSocket frame is malformed"));
        }
        if !is_control && len > limit.saturating_sub(self.fragments.as_ref().map_or(0, BytesMut::len)) as u64
        {
            return Err(Reason::TooLarge.because(format!("A WebSocket message is over {limit} bytes")));
        }
        let Ok(mask) = rest.try_get_u32().map(u32::to_be_bytes) else { return Ok(None) };
        if rest.len() < len as usize {
            return Ok(None);
        }

        self.input.advance(self.input.len() - rest.len());
        let mut payload = self.input.split_to(len as usize);
        payload.iter_mut().enumerate().for_each(|(index, byte)| *byte ^= mask[index % 4]);
        Ok(Some((first, payload)))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tokio_tungstenite::tungstenite::protocol::frame::coding::OpCode;
    use tokio_tungstenite::tungstenite::protocol::frame::{Frame, FrameHeader};

    use super::*;

    fn client_frame(opcode: u8, is_final: bool, payload: &[u8], out: &mut Vec<u8>) {
        let header = FrameHeader {
            is_final,
            opcode: OpCode::from(opcode),
            mask: Some([1, 2, 3, 4]),
            ..Default::default()
        };
        Frame::from_payload(header, payload.to_vec().into()).format(out).unwrap();
    }

    #[test]
    fn a_connection_may_inflate_two_large_messages_and_only_if_that_was_agreed() {
        let mut compressed = Vec::with_capacity(100);
        let mut compressor = flate2::Compress::new(flate2::Compression::best(), false);
        compressor.compress_vec(&[7; 5000], &mut compressed, flate2::FlushCompress::Finish).unwrap();
        let mut wire = Vec::new();
        client_frame(BINARY, false, &compressed[..5], &mut wire);
        client_frame(CONTINUATION, true, &compressed[5..], &mut wire);
        wire[0] |= COMPRESSED;

        let mut reader = Reader { deflates: true, ..Reader::default() };
        reader.feed(&wire.repeat(3));
        for _ in 0..2 {
            assert_eq!(reader.next(10_000), Ok(Some(Message::Binary(vec![7; 5000].into()))));
        }
        assert_eq!(reader.next(10_000).unwrap_err().reason, Reason::TooLarge);

        let mut reader = Reader::default();
        reader.feed(&wire);
        assert_eq!(reader.next(10_000).unwrap_err().reason, Reason::BadRequest);
    }

    proptest! {
        #[test]
        fn a_message_survives_any_fragments_and_any_reads(
            lens in prop::collection::vec(prop_oneof![0..300usize, 65_530..65_540usize], 1..4),
            read_size in 1..5000usize,
        ) {
            let (mut wire, mut whole, mut expected) = (Vec::new(), Vec::new(), Vec::new());
            for (index, &len) in lens.iter().enumerate() {
                let fragment: Vec<u8> = (0..len).map(|byte| (byte + index) as u8).collect();
                client_frame(PING, true, b"hi", &mut wire);
                expected.push(Message::Ping("hi".into()));
                let opcode = if index == 0 { BINARY } else { CONTINUATION };
                client_frame(opcode, index + 1 == lens.len(), &fragment, &mut wire);
                whole.extend(fragment);
            }
            let read = |limit| {
                let (mut reader, mut messages) = (Reader::default(), Vec::new());
                for bytes in wire.chunks(read_size) {
                    reader.feed(bytes);
                    while let Some(message) = reader.next(limit)? {
                        messages.push(message);
                    }
                }
                assert_eq!(reader.input.capacity(), 0);
                Ok::<_, Refusal>(messages)
            };
            if let Some(too_little) = whole.len().checked_sub(1) {
                prop_assert_eq!(read(too_little).unwrap_err().reason, Reason::TooLarge);
            }
            let limit = whole.len();
            expected.push(Message::Binary(whole.into()));
            prop_assert_eq!(read(limit).unwrap(), expected);
        }

        #[test]
        fn noise_never_yields_more_than_the_limit(noise in prop::collection::vec(any::<u8>(), 0..400)) {
            let mut reader = Reader::default();
            reader.feed(&[BINARY, MASKED | 1, 0, 0, 0, 0, 7]);
            reader.feed(&noise);
            while let Ok(Some(message)) = reader.next(50) {
                prop_assert!(!matches!(message, Message::Binary(bytes) if bytes.len() > 50));
            }
        }
    }
}
