//! Reads the binlog as whole transactions, and knows how far it has come.

use std::io::{self, BufRead, BufReader};
use std::time::Duration;

use bytes::buf::Reader;
use bytes::{Buf, BufMut, Bytes};
use tokio::time::{Instant, timeout_at};

use super::event::{self, Event, HEADER, Start};
use crate::gtid::GtidSet;
use crate::wire::{self, Client, Refusal, Take};
use crate::{Error, Result};

const COM_BINLOG_DUMP_GTID: u8 = 0x1E;
/// An idle server sends a heartbeat twice a second.
const SETUP: &str = "SET @master_binlog_checksum = 'NONE', @source_binlog_checksum = 'NONE', \
                     @master_heartbeat_period = 500000000, @source_heartbeat_period = 500000000";
const SILENCE: Duration = Duration::from_secs(15);
const FIRST_EVENT: u64 = 4;
const MAX_EVENT: usize = 1 << 30;

/// A place in one server's binlog.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct Offset {
    file: u64,
    byte: u64,
}

impl Offset {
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
    /// The events of a compressed transaction, which are inflated one at a time.
    inflating: Option<BufReader<zstd::Decoder<'static, Reader<Bytes>>>>,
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
    pub fn buffered(&mut self) -> Result<Option<Item>> {
        loop {
            if let Some(event) = self.inflate() {
                return Ok(Some(Item::Event(event)));
            }
            if self.left.take_if(|left| *left == 0).is_some() {
                return Ok(Some(Item::End));
            }
            let Some(packet) = self.client.buffered()? else { return Ok(None) };
            if let Some(item) = self.read(packet)? {
                return Ok(Some(item));
            }
        }
    }

    fn read(&mut self, packet: Bytes) -> Result<Option<Item>> {
        if let Some(refusal) = Refusal::of(&packet) {
            return Err(refusal.into());
        }
        if wire::is_end(&packet) {
            return Err(Error::Transient("MySQL has ended the binlog's stream".into()));
        }
        let mut header = (&packet[..]).bytes(1 + HEADER)?;
        let (_status_and_time, kind, _server) = (header.bytes(5)?, header.little(1)? as u8, header.bytes(4)?);
        let (size, end) = (header.little(4)?, header.little(4)?);
        let body = self.body(kind, packet.slice(1..))?;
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
                Ok(match kind {
                    event::PAYLOAD => {
                        self.start_inflating(body).err().map(|why| Item::Event(Event::unreadable(why)))
                    }
                    _ => packet[1..].first_chunk().map(|header| Item::Event(Event::parse(header, body))),
                })
            }
        }
    }

    /// Without the header and the checksum.
    fn body(&mut self, kind: u8, mut event: Bytes) -> Result<Bytes> {
        // Each file's first event says whether the others have checksums.
        if kind == event::FORMAT {
            self.has_checksums = event[event.len() - 5] == 1;
        } else if self.has_checksums {
            let stored = event.split_off(event.len().saturating_sub(4).max(HEADER));
            if stored[..] != crc32fast::hash(&event).to_le_bytes() {
                return Err(broken("an event that fails its checksum"));
            }
        }
        event.advance(HEADER);
        Ok(event)
    }

    fn start_inflating(&mut self, body: Bytes) -> Result<()> {
        const COMPRESSION: usize = 2;
        const ZSTD: &[u8] = &[0];
        let mut rest = &body[..];
        while let field @ 1.. = rest.length()? {
            if rest.counted()? != ZSTD && field == COMPRESSION {
                return Err(Error::protocol("an unknown compression"));
            }
        }
        let decoder = zstd::Decoder::with_buffer(body.slice_ref(rest).reader());
        self.inflating = Some(BufReader::new(decoder.map_err(|why| Error::protocol(why.to_string()))?));
        Ok(())
    }

    fn inflate(&mut self) -> Option<Event> {
        let input = self.inflating.as_mut()?;
        let mut next = || -> io::Result<_> {
            if input.fill_buf()?.is_empty() {
                return Ok(None);
            }
            let mut header = [0; HEADER];
            io::Read::read_exact(input, &mut header)?;
            let size = (&header[9..]).get_u32_le() as usize;
            let length = size.checked_sub(HEADER).filter(|&it| it <= MAX_EVENT);
            let mut body = vec![0; length.ok_or(io::ErrorKind::InvalidData)?];
            io::Read::read_exact(input, &mut body)?;
            Ok(Some(Event::parse(&header, body.into())))
        };
        let outcome = next();
        if !matches!(outcome, Ok(Some(_))) {
            self.inflating = None;
        }
        outcome.unwrap_or_else(|why| Some(Event::unreadable(why)))
    }
}

fn broken(what: &str) -> Error {
    Error::Gap(format!("the binlog has {what}"))
}
