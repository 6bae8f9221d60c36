//! Reads the binlog as whole transactions, and knows how far it has come.

use std::time::Duration;

use bytes::{BufMut, Bytes};
use tokio::time::{Instant, timeout_at};

use super::event::{self, Event, HEADER, Needs, Start};
use super::inflater::{Inflater, MAX_EVENT};
use crate::gtid::GtidSet;
use crate::wire::{self, Client, Frame, Refusal, Take};
use crate::{Error, Result};

const COM_BINLOG_DUMP_GTID: u8 = 0x1E;
/// An idle server sends a heartbeat twice a second.
const SETUP: &str = "SET @master_binlog_checksum = 'NONE', @source_binlog_checksum = 'NONE', \
                     @master_heartbeat_period = 500000000, @source_heartbeat_period = 500000000";
const SILENCE: Duration = Duration::from_secs(15);
const FIRST_EVENT: u64 = 4;

/// A place in one server's binlog.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct Offset {
    file: u64,
    byte: u64,
}

impl Offset {
    pub fn file(self) -> u64 {
        self.file
    }

    /// A file's name ends in its number.
    pub fn new(file: &[u8], byte: u64) -> Result<Self> {
        let number = || str::from_utf8(file.rsplit(|&it| it == b'.').next()?).ok()?.parse().ok();
        Ok(Self { file: number().ok_or_else(|| Error::protocol("a binlog file has no number"))?, byte })
    }
}

pub enum Item {
    Start(Start),
    Event(Event),
    /// Of the transaction. It is known by the length in its start, so no event has to be understood to find it.
    End,
}

pub struct Dump {
    client: Client,
    heard: Instant,
    has_checksums: bool,
    /// Where the last heartbeat was.
    heartbeat: Option<Offset>,
    is_idle: bool,
    /// The end of what has been read, or left out by the server.
    offset: Offset,
    /// Of the last transaction to start.
    started_at: Offset,
    /// How many bytes the current transaction has left.
    left: Option<u64>,
    inflating: Option<Inflater>,
    long: Option<Long>,
}

impl Dump {
    /// Asks for every transaction that is not in `applied`. Unless it is told where they start, the server reads through the
    /// whole of that file, which may have a gigabyte.
    pub async fn open(mut client: Client, applied: &GtidSet, from: Option<Offset>) -> Result<Self> {
        client.query(SETUP).await?;
        let base = client.query_one("SELECT SUBSTRING_INDEX(@@log_bin_basename, '/', -1)").await?;
        let (file, byte) = from
            .map_or((String::new(), FIRST_EVENT), |it| (format!("{}.{:06}", base.text(0), it.file), it.byte));
        let (mut request, set) = (Vec::new(), applied.encode());
        request.put_u16_le(0);
        // A server ends the stream of any replica that has the same id.
        request.put_u32_le(rand::random_range(1 << 31..u32::MAX));
        request.put_u32_le(file.len() as u32);
        request.put_slice(file.as_bytes());
        request.put_u64_le(byte);
        request.put_u32_le(set.len() as u32);
        request.put_slice(&set);
        client.command(COM_BINLOG_DUMP_GTID, &request).await?;
        let (heard, offset) = (Instant::now(), Offset::default());
        Ok(Self {
            client,
            heard,
            has_checksums: false,
            heartbeat: None,
            is_idle: false,
            offset,
            started_at: offset,
            left: None,
            inflating: None,
            long: None,
        })
    }

    pub fn offset(&self) -> Offset {
        self.offset
    }

    pub fn started_at(&self) -> Offset {
        self.started_at
    }

    /// Whether the server has said twice from one place that it has nothing to send.
    pub fn is_idle(&self) -> bool {
        self.is_idle
    }

    /// Waits for more bytes. Nothing is lost if it is cancelled.
    pub async fn fill(&mut self) -> Result<()> {
        timeout_at(self.heard + SILENCE, self.client.fill()).await.map_err(|_| wire::silent())??;
        self.heard = Instant::now();
        Ok(())
    }

    /// The next item, if it has arrived.
    pub fn buffered(&mut self, needs: Needs) -> Result<Option<Item>> {
        loop {
            if let Some(event) = self.inflate(needs) {
                return Ok(Some(Item::Event(event)));
            }
            if self.long.is_none() && self.left.take_if(|left| *left == 0).is_some() {
                return Ok(Some(Item::End));
            }
            let Some(frame) = self.client.frame() else { return Ok(None) };
            let item = match self.long.take() {
                Some(long) => self.go_on(long, frame)?,
                None => self.read(frame, needs)?,
            };
            if item.is_some() {
                return Ok(item);
            }
        }
    }

    fn read(&mut self, Frame { bytes: packet, is_last }: Frame, needs: Needs) -> Result<Option<Item>> {
        if let Some(refusal) = Refusal::of(&packet) {
            return Err(refusal.into());
        }
        if wire::is_end(&packet) {
            return Err(Error::Transient("MySQL has ended the binlog's stream".into()));
        }
        let header = packet.get(1..).and_then(<[u8]>::first_chunk::<HEADER>);
        let header = header.ok_or_else(|| Error::protocol("an event has no header"))?;
        let (kind, size, end) = (header[4], (&header[9..]).little(4)?, (&header[13..]).little(4)?);
        // Each file's first event says whether the others have checksums.
        if kind == event::FORMAT {
            self.has_checksums = packet[packet.len() - 5] == 1;
        }
        let length = if is_last { packet.len() - 1 } else { size as usize };
        let mut rest = Body::new(header, length, self.has_checksums && kind != event::FORMAT);
        let body = rest.take(Frame { bytes: packet.slice(1 + HEADER..), is_last })?;
        match kind {
            event::ROTATE => {
                let mut rest = &body[..];
                let byte = rest.little(8)?;
                self.offset = Offset::new(rest, byte)?;
                return Ok(None);
            }
            event::HEARTBEAT => {
                self.offset = self.offset.max(Offset::new(&body, end)?);
                self.is_idle = self.heartbeat.replace(self.offset) == Some(self.offset);
                return Ok(None);
            }
            // The end wraps at 4 GB, but a file that long is followed by another at once.
            _ => self.offset.byte = self.offset.byte.max(end),
        }
        match (kind, self.left) {
            (event::GTID | event::TAGGED_GTID, None) => {
                let (start, length) = Start::parse(kind, &body)?;
                self.left =
                    Some(length.checked_sub(size).ok_or_else(|| broken("a transaction of no length"))?);
                self.started_at = Offset { byte: end.saturating_sub(size), ..self.offset };
                Ok(Some(Item::Start(start)))
            }
            (event::ANONYMOUS_GTID, _) => Err(broken("a transaction with no GTID")),
            (event::FORMAT | event::PREVIOUS_GTIDS | event::STOP, None) => Ok(None),
            (event::GTID | event::TAGGED_GTID | event::FORMAT, Some(_)) => Err(broken("half a transaction")),
            (_, None) => Err(broken(&format!("an event of type {kind} outside any transaction"))),
            (_, Some(left)) => {
                self.left = Some(left.checked_sub(size).ok_or_else(|| broken("an overlong transaction"))?);
                let (fate, event) = match kind {
                    event::PAYLOAD => {
                        let started = Inflater::new(body).map(|it| self.inflating = Some(it));
                        (Fate::Inflated, started.err().map(Event::unreadable))
                    }
                    _ if is_last => return Ok(Some(Item::Event(Event::parse(header, body)))),
                    _ if let Some(event) = Event::skip(&packet[1..], size as usize, needs) => {
                        (Fate::Dropped, Some(event))
                    }
                    _ if size as usize > MAX_EVENT => return Err(broken("an event of over 1 GB")),
                    _ => {
                        let mut bytes = Vec::with_capacity(size as usize);
                        bytes.extend_from_slice(&body);
                        (Fate::Gathered(*header, bytes), None)
                    }
                };
                self.long = (!is_last).then_some(Long { body: rest, fate });
                Ok(event.map(Item::Event))
            }
        }
    }

    /// Takes the next frame of an event that has several.
    fn go_on(&mut self, mut long: Long, frame: Frame) -> Result<Option<Item>> {
        let (is_last, part) = (frame.is_last, long.body.take(frame)?);
        match (&mut long.fate, &mut self.inflating) {
            (Fate::Gathered(_, bytes), _) => bytes.extend_from_slice(&part),
            (Fate::Inflated, Some(inflater)) => inflater.feed(part),
            _ => {}
        }
        if !is_last {
            self.long = Some(long);
        } else if let Fate::Gathered(header, bytes) = long.fate {
            return Ok(Some(Item::Event(Event::parse(&header, bytes.into()))));
        }
        Ok(None)
    }

    fn inflate(&mut self, needs: Needs) -> Option<Event> {
        let inflater = self.inflating.as_mut()?;
        let failure = match inflater.next(needs) {
            Ok(event) if event.is_some() || self.long.is_some() => return event,
            Ok(_) => inflater.is_midway().then(|| Event::unreadable("compressed data ends too early")),
            Err(why) => Some(Event::unreadable(why)),
        };
        self.inflating = None;
        failure
    }
}

/// An event that has more frames to come. It may have a gigabyte.
struct Long {
    body: Body,
    fate: Fate,
}

enum Fate {
    Gathered([u8; HEADER], Vec<u8>),
    Inflated,
    Dropped,
}

/// Tells an event's body from its checksum, and checks that at the last frame.
struct Body {
    left: usize,
    checksum: Option<crc32fast::Hasher>,
    /// The last four bytes that followed the body, and how many did.
    trailer: (u32, usize),
}

impl Body {
    fn new(header: &[u8; HEADER], size: usize, has_checksum: bool) -> Self {
        let checksum = has_checksum.then(|| crc32fast::Hasher::new_with_initial(crc32fast::hash(header)));
        Self { left: size.saturating_sub(HEADER + 4 * usize::from(has_checksum)), checksum, trailer: (0, 0) }
    }

    fn take(&mut self, Frame { mut bytes, is_last }: Frame) -> Result<Bytes> {
        let length = self.left.min(bytes.len());
        for &byte in &bytes[length..] {
            self.trailer = (self.trailer.0 >> 8 | u32::from(byte) << 24, self.trailer.1 + 1);
        }
        bytes.truncate(length);
        self.left -= length;
        self.checksum.iter_mut().for_each(|it| it.update(&bytes));
        if is_last
            && (self.left > 0 || self.trailer != self.checksum.take().map_or((0, 0), |it| (it.finalize(), 4)))
        {
            return Err(broken("an event that fails its checksum"));
        }
        Ok(bytes)
    }
}

fn broken(what: &str) -> Error {
    Error::Gap(format!("the binlog has {what}"))
}
