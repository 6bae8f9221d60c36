//! The part of RSocket 1.0 that PowerSync's clients use: one request-stream on each WebSocket, with credits.
//!
//! A client gives up after 30 s without a whole message, or without a keepalive, and we cannot know how much a proxy has read
//! ahead of it. So both are spaced by bytes and not by time: a long line goes as fragments, and a keepalive that nobody asked
//! for goes between them. Whatever is queued on the way, a link of 10 kB/s then brings both every 20 s.

use std::collections::VecDeque;

use bson::{RawBsonRef, RawDocument};
use bucketsync_wire::{Encoding, FIRST_STREAM_ID, MAX_MESSAGE_BYTES, take_document, take_message};
use bytes::{Buf, BufMut, Bytes};
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::outbox::Outbox;
use super::websocket::{self, Message};
use crate::refusal::{Reason, Refusal, excerpt};

const SETUP: u16 = 0x01;
const KEEPALIVE: u16 = 0x03;
const REQUEST_STREAM: u16 = 0x06;
const REQUEST_N: u16 = 0x08;
const CANCEL: u16 = 0x09;
const PAYLOAD: u16 = 0x0A;
const ERROR: u16 = 0x0B;

const IGNORABLE: u16 = 0x200;
const HAS_METADATA: u16 = 0x100;
/// On SETUP it asks to resume, on KEEPALIVE for a reply, and on a request or a payload it announces more fragments.
const FLAG_80: u16 = 0x80;
const NEXT: u16 = 0x20;

const REJECTED_SETUP: u32 = 0x003;
const APPLICATION_ERROR: u32 = 0x201;
const FRAME_HEADER_BYTES: usize = 6;
/// With the WebSocket's.
const MAX_HEADER_BYTES: usize = 10 + FRAME_HEADER_BYTES;
/// A client that asks for replies and does not read them gets no more than this queued.
const MAX_REPLY_BYTES: usize = 4096;
/// The same as for JSON.
const MAX_BSON_DEPTH: usize = 128;
/// In a parsed request: the first node of a B-tree, and a value with its slack.
const OBJECT_BYTES: usize = 640;
const VALUE_BYTES: usize = 64;

/// A frame that the connection's owner must act on.
#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    Setup { metadata: Content, data_is_bson: bool },
    Request { metadata: Bytes, data: Bytes },
    Left,
}

/// What a client sent, as JSON or as BSON.
#[derive(Debug, PartialEq, Eq)]
pub struct Content {
    pub bytes: Bytes,
    pub is_bson: bool,
}

#[derive(Default)]
pub struct RSocket {
    pub reader: websocket::Reader,
    /// Zero until the client asks for its stream.
    stream_id: u32,
    credits: u32,
    /// The credits that came with the request: how many lines the client is ready to hold.
    pub window: u32,
    /// Runs of whole lines that wait for credit.
    lines: VecDeque<Bytes>,
    lines_len: usize,
    /// Answers to keepalives and pings. They need no credit.
    replies: Vec<u8>,
    /// Bytes of lines.
    since_keepalive: u32,
}

impl RSocket {
    /// Handles the input so far, up to the first frame that it cannot handle alone.
    pub fn next_event(&mut self, limit: usize) -> Result<Option<Event>, Refusal> {
        while let Some(message) = self.reader.next(limit)? {
            match message {
                Message::Close => return Ok(Some(Event::Left)),
                Message::Ping(payload) if self.replies.len() < MAX_REPLY_BYTES => {
                    websocket::put_header(&mut self.replies, websocket::PONG, payload.len());
                    self.replies.put(payload);
                }
                Message::Ping(_) => {}
                Message::Binary(frame) => {
                    let malformed =
                        || Reason::BadRequest.because("An RSocket frame is malformed or unsupported");
                    if let Some(event) = self.handle(frame).ok_or_else(malformed)? {
                        return Ok(Some(event));
                    }
                }
            }
        }
        Ok(None)
    }

    /// None if the frame is bad.
    fn handle(&mut self, mut frame: Bytes) -> Option<Option<Event>> {
        let stream_id = frame.try_get_u32().ok()?;
        let flags = frame.try_get_u16().ok()?;
        let ours = stream_id != 0 && stream_id == self.stream_id;
        match flags >> 10 {
            SETUP if stream_id == 0 && flags & FLAG_80 == 0 => {
                // The version, and two intervals that concern only the client.
                take(&mut frame, 12).filter(|fixed| fixed.starts_with(&[0, 1]))?;
                let mut is_bson = || Some(take_sized(&mut frame, 1)? == "application/bson");
                let (metadata_is_bson, data_is_bson) = (is_bson()?, is_bson()?);
                let metadata =
                    Content { bytes: take_metadata(&mut frame, flags)?, is_bson: metadata_is_bson };
                return Some(Some(Event::Setup { metadata, data_is_bson }));
            }
            REQUEST_STREAM if stream_id != 0 && self.stream_id == 0 && flags & FLAG_80 == 0 => {
                (self.stream_id, self.credits) = (stream_id, frame.try_get_u32().ok()?);
                self.window = self.credits;
                return Some(Some(Event::Request {
                    metadata: take_metadata(&mut frame, flags)?,
                    data: frame,
                }));
            }
            REQUEST_N if ours => self.credits = self.credits.saturating_add(frame.try_get_u32().ok()?),
            CANCEL if ours => return Some(Some(Event::Left)),
            ERROR => return Some(Some(Event::Left)),
            KEEPALIVE if flags & FLAG_80 != 0 && self.replies.len() + frame.len() < MAX_REPLY_BYTES => {
                put_header(&mut self.replies, 0, KEEPALIVE << 10, frame.len());
                self.replies.put(frame);
            }
            KEEPALIVE | REQUEST_N | CANCEL => {}
            _ if flags & IGNORABLE != 0 => {}
            _ => return None,
        }
        Some(None)
    }

    /// How lines must be encoded, once the client has asked for its stream.
    pub fn encoding(&self) -> Encoding {
        if self.reader.deflates && self.stream_id == FIRST_STREAM_ID {
            Encoding::Messages
        } else {
            Encoding::Identity
        }
    }

    pub fn queue(&mut self, chunks: Vec<Bytes>) {
        self.lines_len += chunks.iter().map(Bytes::len).sum::<usize>();
        self.lines.extend(chunks);
    }

    /// The bytes of lines that wait for credit.
    pub fn held(&self) -> usize {
        self.lines_len
    }

    pub fn has_replies(&self) -> bool {
        !self.replies.is_empty()
    }

    /// Moves all that may be sent now into the outbox.
    pub fn release(&mut self, outbox: &mut Outbox) {
        if self.has_replies() && outbox.len() == 0 {
            outbox.push(std::mem::take(&mut self.replies).into());
        }
        while self.credits > 0
            && let Some(mut run) = self.lines.pop_front()
        {
            let len = run.len();
            let ends_line = self.send_first(&mut run, outbox);
            self.credits -= u32::from(ends_line);
            self.lines_len -= len - run.len();
            if !run.is_empty() {
                self.lines.push_front(run);
            }
        }
        if self.lines.is_empty() {
            self.lines = VecDeque::new();
        }
    }

    /// Takes the first line off `run`, or perhaps only a fragment of it. Returns whether that ended the line.
    fn send_first(&mut self, run: &mut Bytes, outbox: &mut Outbox) -> bool {
        if self.encoding() == Encoding::Messages {
            let bucketsync_wire::Message { bytes, ends_line } = take_message(run);
            self.keep_alive_before(bytes.len(), outbox);
            copy_header(outbox, |out| {
                websocket::put_header(out, websocket::BINARY | websocket::COMPRESSED, bytes.len())
            });
            outbox.push(bytes);
            return ends_line;
        }
        let mut line = take_document(run);
        while !line.is_empty() {
            let fragment = line.split_to(line.len().min(MAX_MESSAGE_BYTES));
            self.keep_alive_before(fragment.len(), outbox);
            send(
                outbox,
                self.stream_id,
                PAYLOAD << 10 | NEXT | if line.is_empty() { 0 } else { FLAG_80 },
                fragment,
            );
        }
        true
    }

    fn keep_alive_before(&mut self, message_bytes: usize, outbox: &mut Outbox) {
        // With its headers, which are much of a short line.
        let bytes = (message_bytes + MAX_HEADER_BYTES) as u32;
        self.since_keepalive += bytes;
        if self.since_keepalive as usize > MAX_MESSAGE_BYTES {
            // Its position, which only resumption uses.
            send(outbox, 0, KEEPALIVE << 10, Bytes::from_static(&[0; 8]));
            self.since_keepalive = bytes;
        }
    }

    /// Ends the stream and the WebSocket. Lines that have no credit are dropped.
    ///
    /// A stream never ends with COMPLETE. The JavaScript SDKs drop the lines that they have queued when a stream
    /// ends, so only an error's code can tell them that their token expired, and COMPLETE before any line
    /// hangs them.
    pub fn finish(&mut self, refusal: Option<&Refusal>, outbox: &mut Outbox) {
        self.release(outbox);
        (self.lines, self.lines_len) = Default::default();
        if let Some(refusal) = refusal {
            let code = if self.stream_id == 0 { REJECTED_SETUP } else { APPLICATION_ERROR };
            let error = [&code.to_be_bytes(), refusal.to_string().as_bytes()].concat();
            send(outbox, self.stream_id, ERROR << 10, error.into());
        }
        let mut close = Vec::new();
        websocket::put_header(&mut close, websocket::CLOSE, 2);
        close.put_u16(1000);
        outbox.copy(&close);
    }
}

fn put_header(out: &mut impl BufMut, stream_id: u32, type_and_flags: u16, len: usize) {
    websocket::put_header(out, websocket::BINARY, FRAME_HEADER_BYTES + len);
    out.put_u32(stream_id);
    out.put_u16(type_and_flags);
}

fn send(outbox: &mut Outbox, stream_id: u32, type_and_flags: u16, data: Bytes) {
    copy_header(outbox, |out| put_header(out, stream_id, type_and_flags, data.len()));
    outbox.push(data);
}

fn copy_header(outbox: &mut Outbox, put: impl FnOnce(&mut &mut [u8])) {
    let mut header = [0; MAX_HEADER_BYTES];
    let mut unused = &mut header[..];
    put(&mut unused);
    let used = MAX_HEADER_BYTES - unused.len();
    outbox.copy(&header[..used]);
}

fn take(frame: &mut Bytes, len: usize) -> Option<Bytes> {
    (len <= frame.len()).then(|| frame.split_to(len))
}

/// Bytes that follow their own length, which is `width` bytes wide.
fn take_sized(frame: &mut Bytes, width: usize) -> Option<Bytes> {
    let len = frame.try_get_uint(width).ok()?;
    take(frame, len as usize)
}

fn take_metadata(frame: &mut Bytes, flags: u16) -> Option<Bytes> {
    if flags & HAS_METADATA == 0 { Some(Bytes::new()) } else { take_sized(frame, 3) }
}

impl Content {
    /// About the most that it takes once it is parsed.
    pub fn tree_bytes(&self) -> usize {
        let bytes = if self.is_bson {
            RawDocument::from_bytes(&self.bytes)
                .map_or(0, |document| bson_tree_bytes(RawBsonRef::Document(document), MAX_BSON_DEPTH))
        } else {
            let count = |byte| memchr::memchr_iter(byte, &self.bytes).count();
            count(b'{') * OBJECT_BYTES + (2 * count(b'[') + count(b',')) * VALUE_BYTES
        };
        self.bytes.len() + bytes
    }

    pub fn parse<T: DeserializeOwned>(&self) -> Result<T, Refusal> {
        let parsed = if self.is_bson {
            let document = RawDocument::from_bytes(&self.bytes).ok();
            let value =
                document.and_then(|document| bson_to_json(RawBsonRef::Document(document), MAX_BSON_DEPTH));
            serde_json::from_value(
                value.ok_or_else(|| Reason::BadRequest.because("The request is invalid BSON"))?,
            )
        } else {
            serde_json::from_slice(&crate::connection::surrogates::replace_lone(&self.bytes))
        };
        parsed.map_err(|error| {
            Reason::BadRequest.because(format!("The request is invalid: {}", excerpt(&error.to_string())))
        })
    }
}

fn bson_tree_bytes(value: RawBsonRef<'_>, depth: usize) -> usize {
    let inner = |value| depth.checked_sub(1).map_or(0, |depth| bson_tree_bytes(value, depth));
    match value {
        RawBsonRef::Document(fields) => {
            OBJECT_BYTES
                + fields.into_iter().map_while(Result::ok).map(|(_, value)| inner(value)).sum::<usize>()
        }
        RawBsonRef::Array(items) => {
            2 * VALUE_BYTES + items.into_iter().map_while(Result::ok).map(inner).sum::<usize>()
        }
        _ => VALUE_BYTES,
    }
}

/// The library's own conversion recurses without limit. None for what JSON cannot say.
fn bson_to_json(value: RawBsonRef<'_>, depth: usize) -> Option<Value> {
    let inner = |value| bson_to_json(value, depth.checked_sub(1)?);
    Some(match value {
        RawBsonRef::Document(fields) => {
            let fields =
                fields.into_iter().map(|field| field.ok().and_then(|(k, v)| Some((k.into(), inner(v)?))));
            Value::Object(fields.collect::<Option<_>>()?)
        }
        RawBsonRef::Array(items) => {
            Value::Array(items.into_iter().map(|item| inner(item.ok()?)).collect::<Option<_>>()?)
        }
        RawBsonRef::String(text) => text.into(),
        RawBsonRef::Int32(number) => number.into(),
        RawBsonRef::Int64(number) => number.into(),
        // JavaScript writes whole numbers above 2^31 as doubles.
        RawBsonRef::Double(number) if number as i64 as f64 == number => (number as i64).into(),
        RawBsonRef::Double(number) => number.into(),
        RawBsonRef::Boolean(flag) => flag.into(),
        RawBsonRef::Null | RawBsonRef::Undefined => Value::Null,
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn deeply_nested_bson_is_refused_without_recursing_to_the_bottom() {
        let nested = |depth: u32| {
            let opening =
                (1..=depth).rev().flat_map(|level| [&(5 + 8 * level).to_le_bytes()[..], b"\x03a\0"].concat());
            let bytes = opening.chain([5, 0, 0, 0, 0]).chain((0..depth).map(|_| 0)).collect();
            Content { bytes, is_bson: true }.parse::<Value>()
        };
        assert_eq!(nested(2), Ok(serde_json::json!({"a": {"a": {}}})));
        assert_eq!(nested(200_000).unwrap_err().reason, Reason::BadRequest);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(300))]

        #[test]
        fn no_run_of_frames_panics_or_queues_unbounded_replies(
            frames in prop::collection::vec(
                (0..3u32, 0..13u16, 0..1024u16, prop::collection::vec(prop_oneof![0..3u8, any::<u8>()], 0..600)),
                1..40,
            ),
        ) {
            let mut rsocket = RSocket::default();
            for (stream_id, kind, flags, rest) in frames {
                let frame = [&stream_id.to_be_bytes()[..], &(kind << 10 | flags).to_be_bytes(), &rest].concat();
                rsocket.handle(frame.into());
                prop_assert!(rsocket.replies.len() < MAX_REPLY_BYTES + 16);
            }
        }

        #[test]
        fn damaged_bson_is_an_error_or_an_object(damage in prop::collection::vec((0..60usize, any::<u8>()), 1..4)) {
            let mut bytes = bson::to_vec(&bson::doc! {"buckets": [{"name": "a[]", "after": "1"}], "n": 1.5}).unwrap();
            damage.into_iter().for_each(|(index, byte)| bytes[index] = byte);
            let parsed = Content { bytes: bytes.into(), is_bson: true }.parse::<Value>();
            prop_assert!(parsed.map_or_else(|refusal| refusal.reason == Reason::BadRequest, |value| value.is_object()));
        }
    }
}
