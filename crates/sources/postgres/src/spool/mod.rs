//! Keeps what Postgres sends of large transactions while they are open, and gives it back when they commit.
//!
//! Postgres would otherwise decode a transaction only after its commit, while every later one waits. The stream's caller
//! sees no difference: it gets the same messages, in commit order, and nothing of what was rolled back. But a huge transaction may
//! come as an [outline](Message::Spooled), with a reader of its own.
//!
//! Where that is in doubt, or there is no room, the stream fails, and the next one asks only for committed transactions, [for a while](suspension).

mod file;
mod outline;
mod previews;
mod rollbacks;
mod suspension;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use bucketsync_disk::{Dir, NamelessFiles};
use bucketsync_postgres_api::Previews;
use bytes::{Buf, Bytes};

use self::file::SpoolFile;
use self::outline::Outline;
use self::previews::Previewer;
pub(crate) use self::rollbacks::rule_out_rollbacks;
pub(crate) use self::suspension::Detour;
use self::suspension::Suspension;
use crate::pgoutput::{self, parse_message};
use crate::{Error, Lsn, Message, Relation, Result, Source};

/// About 12 million rows of 300 bytes.
const MAX_BYTES: u64 = 4 << 30;
/// The spool takes no more than this part of the disk's free space.
const FREE_SPACE_DIVISOR: u64 = 4;
/// From this release on, Postgres leaves out a committed transaction that has nothing for us.
const SKIPS_EMPTY: u32 = 150_000;
/// Before this release, a full buffer that cannot be sent has Postgres search all subtransactions for each further change. An import
/// with a savepoint for each row then takes minutes, so we do not make the buffer smaller than the server has it.
const EVICTS_QUICKLY: u32 = 170_000;
const PIECE_BYTES: u64 = 8 << 20;
/// Ingest writes out this many changes in about half a second of four cores. Wide ones count once for each of these lengths.
const OUTLINED_CHANGES: u64 = 100_000;
const BYTES_PER_CHANGE: u64 = 500;
const BATCH_BYTES: usize = 512 << 10;

/// Where, and whether, a database's streams spool. Clones share the latter.
#[derive(Clone, Debug)]
pub struct Spooling {
    /// Each goes with its transaction, with the process, or at an erasure.
    pub files: NamelessFiles,
    /// For all open transactions together.
    pub max_bytes: u64,
    /// Postgres sends open transactions once it has decoded this much of them. Commits wait for one such piece. By default it
    /// depends on the server's version.
    pub piece_bytes: Option<u64>,
    /// A transaction with this many changes comes as an outline.
    pub outlined_changes: u64,
    pub(crate) suspension: Suspension,
    pub(crate) spare: SpareConnection,
}

/// That of a session which the spool has ended, until the next has begun. Postgres may have no other to give.
#[derive(Clone, Default)]
pub(crate) struct SpareConnection(Arc<Mutex<Option<Source>>>);

impl SpareConnection {
    pub fn replace(&self, source: Option<Source>) -> Option<Source> {
        std::mem::replace(&mut self.0.lock().expect("nothing panics under this lock"), source)
    }
}

impl std::fmt::Debug for SpareConnection {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.debug_struct("SpareConnection").finish_non_exhaustive()
    }
}

impl Spooling {
    pub fn new(files: NamelessFiles) -> Self {
        Self {
            files,
            max_bytes: MAX_BYTES,
            piece_bytes: None,
            outlined_changes: OUTLINED_CHANGES,
            suspension: Suspension::default(),
            spare: SpareConnection::default(),
        }
    }

    /// `None` leaves the server's `logical_decoding_work_mem`.
    pub(crate) fn piece_bytes(&self, server_version: u32) -> Option<u64> {
        self.piece_bytes.or((server_version >= EVICTS_QUICKLY).then_some(PIECE_BYTES))
    }

    /// Before 14.7 and 15.2, Postgres never says that a transaction which it has begun to send was ended by a crash.
    pub(crate) fn suits(server_version: u32) -> bool {
        matches!(server_version, 140_007..150_000 | 150_002..)
    }
}

pub(crate) struct Spool {
    options: Spooling,
    server_version: u32,
    open: HashMap<u32, Transaction>,
    /// The transaction of which a piece is arriving. It is not among the `open` meanwhile.
    arriving: Option<(u32, Transaction)>,
    /// How large that one may grow.
    room: u64,
    committed: Option<Committed>,
    previewer: Option<Previewer>,
}

struct Transaction {
    messages: SpoolFile,
    /// Each subtransaction whose id is above all before it, and where its first message is.
    starts: Vec<(u32, u64)>,
    /// Where its first change to a row is.
    first_change: Option<u64>,
    declared: Vec<Arc<Relation>>,
    outline: Outline,
    has_rolled_back: bool,
    /// Until it has, its inserts are of keys that ingest has no record of, and need no preview.
    has_deleted: bool,
    /// Why it cannot be given back.
    lost: Option<String>,
    /// Its previews watch this.
    has_committed: Arc<AtomicBool>,
}

/// A transaction that is being given back.
struct Committed {
    unchecked: Vec<u32>,
    /// What comes before its messages.
    first: VecDeque<Message>,
    /// `None` if an outline stands for it.
    transaction: Option<Transaction>,
    commit: Message,
}

impl Spool {
    pub fn new(options: Spooling, server_version: u32) -> Self {
        Self {
            options,
            server_version,
            open: HashMap::new(),
            arriving: None,
            room: 0,
            committed: None,
            previewer: None,
        }
    }

    pub fn previews(&mut self) -> Previews {
        let (previewer, previews) = Previewer::new();
        self.previewer = Some(previewer);
        previews
    }

    /// Has streams do without a spool until they have got past `position`.
    pub fn suspend_through(&self, position: Lsn) {
        self.options.suspension.begin(Lsn(position.0 + 1));
    }

    /// Takes a pgoutput message, and returns it unless it is of an open transaction. Call [`Self::next_committed`] until
    /// that has nothing, before taking another.
    pub fn take(&mut self, mut bytes: Bytes) -> Result<Option<Message>> {
        let tag = *bytes.first().ok_or_else(|| Error::protocol("a message is empty"))?;
        match (tag, &mut self.arriving) {
            (b'E', Some(_)) => {
                self.open.extend(self.arriving.take());
                self.previewer.iter_mut().for_each(Previewer::send);
            }
            (b'O' | b'Y', Some(_)) => {}
            (b'R' | b'I' | b'U' | b'D' | b'T' | b'M', Some((_, transaction))) => {
                transaction.push(bytes.clone(), &self.options, self.room)?;
                if let (Some(previewer), None) = (&mut self.previewer, &transaction.lost)
                    && (tag != b'I' || transaction.has_deleted)
                    && let Ok(Some(message)) =
                        pgoutput::parse_body(tag, bytes.split_off(1 + size_of::<u32>()))
                {
                    previewer.add(message, transaction);
                }
            }
            (_, Some(_)) => return Err(Error::protocol(format!("message {tag:#04x} is inside a piece"))),
            (b'S' | b'A' | b'c', None) => {
                bytes.advance(1);
                let xid = bytes.try_get_u32()?;
                match tag {
                    b'S' => self.begin_piece(xid, bytes.try_get_u8()? != 0)?,
                    b'A' => self.abort(xid, bytes.try_get_u32()?),
                    _ => self.commit(xid, bytes)?,
                }
            }
            (_, None) => return self.deliver(bytes),
        }
        Ok(None)
    }

    pub fn is_in_piece(&self) -> bool {
        self.arriving.is_some()
    }

    pub fn has_committed(&self) -> bool {
        self.committed.is_some()
    }

    /// The subtransactions that [`rule_out_rollbacks`] must pass before [`Self::next_committed`] is called.
    pub fn unchecked(&self) -> &[u32] {
        self.committed.as_ref().map_or(&[], |it| &it.unchecked)
    }

    pub fn note_checked(&mut self) {
        self.committed.iter_mut().for_each(|it| it.unchecked = Vec::new());
    }

    /// The next message of a transaction that has just committed. Its size is added to `batch_bytes`.
    pub fn next_committed(&mut self, batch_bytes: &mut usize) -> Result<Option<Message>> {
        assert!(self.unchecked().is_empty(), "a subtransaction may have been rolled back");
        while let Some(Committed { first, transaction, .. }) = &mut self.committed {
            if let Some(message) = first.pop_front() {
                self.note_delivery(&message);
                return Ok(Some(message));
            }
            let has_rolled_back = transaction.as_ref().is_some_and(|it| it.has_rolled_back);
            let Some(bytes) = transaction.as_mut().map_or(Ok(None), Transaction::pop)? else {
                return Ok(self.committed.take().map(|it| it.commit));
            };
            let len = bytes.len();
            // Postgres does not say which subtransaction a marker is of. Ours have none.
            if !(has_rolled_back && bytes.starts_with(b"M"))
                && let Some(message) = self.deliver(bytes)?
            {
                *batch_bytes += len;
                return Ok(Some(message));
            }
        }
        Ok(None)
    }

    fn deliver(&mut self, bytes: Bytes) -> Result<Option<Message>> {
        Ok(parse_message(bytes)?.inspect(|message| self.note_delivery(message)))
    }

    fn note_delivery(&mut self, message: &Message) {
        if let Message::Relation(relation) = message {
            // Its older declaration would come last, and Postgres would not repeat this one.
            let is_outdated = |it: &Arc<Relation>| it.oid == relation.oid && it != relation;
            for transaction in self.open.values_mut().filter(|it| it.declared.iter().any(is_outdated)) {
                transaction.lose(format!("{} changed while it was open", relation.name), &self.options);
            }
        }
    }

    fn begin_piece(&mut self, xid: u32, is_first: bool) -> Result<()> {
        let transaction = match (self.open.remove(&xid), is_first) {
            (None, true) => Transaction::new(&self.options),
            (Some(transaction), false) => transaction,
            _ => return Err(Error::Spool(format!("the pieces of transaction {xid} are out of order"))),
        };
        let others: u64 = self.open.values().map(|it| it.messages.len()).sum();
        let free = Dir::existing(self.options.files.directory()).free_bytes().unwrap_or(0);
        let share = (free + others + transaction.messages.len()) / FREE_SPACE_DIVISOR;
        self.room = self.options.max_bytes.min(share).saturating_sub(others);
        self.arriving = Some((xid, transaction));
        Ok(())
    }

    fn abort(&mut self, xid: u32, subtransaction: u32) {
        if xid == subtransaction {
            self.open.remove(&xid);
        } else if let Some(transaction) = self.open.get_mut(&xid) {
            transaction.roll_back(subtransaction, &self.options);
        }
    }

    fn commit(&mut self, xid: u32, mut bytes: Bytes) -> Result<()> {
        let _flags = bytes.try_get_u8()?;
        let (commit_lsn, end_lsn) = (Lsn(bytes.try_get_u64()?), Lsn(bytes.try_get_u64()?));
        let begin = Message::Begin { commit_lsn, committed_at: pgoutput::time(&mut bytes)?, xid };
        let lost = |why: &str| Err(Error::Spool(format!("transaction {xid}: {why}")));
        let Some(transaction) = self.open.remove(&xid) else { return lost("no piece of it came") };
        if let Some(why) = &transaction.lost {
            return lost(why);
        } else if transaction.messages.is_erased() {
            return lost("it was open during an erasure");
        }
        // The proof of continuity needs any stream to send exactly the same commits.
        if transaction.first_change.is_none() && self.server_version >= SKIPS_EMPTY {
            if transaction.messages.len() == 0 {
                return Ok(());
            } else if transaction.has_rolled_back {
                return lost("it has only messages, which may have been rolled back");
            }
        }
        // One that is not among the starts is an ancestor of one that is, and would have taken that along.
        let unchecked = transaction.starts.iter().map(|&(id, _)| id).filter(|&id| id != xid).collect();
        let commit = Message::Commit { commit_lsn, end_lsn };
        transaction.has_committed.store(true, Ordering::Relaxed);
        let weight = transaction.outline.changes().max(transaction.messages.len() / BYTES_PER_CHANGE);
        let is_huge = weight >= self.options.outlined_changes;
        let (mut first, mut transaction) = (VecDeque::from([begin]), Some(transaction));
        if let Some(huge) = transaction.take_if(|it| is_huge && it.outline.stands_for_the_whole()) {
            first.extend(huge.into_outline(self.options.suspension.clone(), end_lsn));
        }
        self.committed = Some(Committed { unchecked, first, transaction, commit });
        Ok(())
    }
}

impl Transaction {
    /// 32 MB of them.
    const MAX_STARTS: usize = 2 << 20;

    fn new(options: &Spooling) -> Self {
        Self {
            messages: SpoolFile::new(options.files.create()),
            starts: Vec::new(),
            first_change: None,
            declared: Vec::new(),
            outline: Outline::default(),
            has_rolled_back: false,
            has_deleted: false,
            lost: None,
            has_committed: Arc::default(),
        }
    }

    /// Keeps a message as it would have come after the commit, which is without its subtransaction.
    fn push(&mut self, mut bytes: Bytes, options: &Spooling, room: u64) -> Result<()> {
        let (tag, subtransaction, place) = (bytes.try_get_u8()?, bytes.try_get_u32()?, self.messages.len());
        if place + bytes.len() as u64 > room || self.starts.len() == Self::MAX_STARTS {
            self.lose(format!("it outgrew the spool at {place} bytes"), options);
        }
        if self.lost.is_some() {
            return Ok(());
        }
        match tag {
            b'R' => {
                let relation = Arc::new(pgoutput::relation(bytes.clone())?);
                self.outline.declare(place, &relation);
                if !self.declared.contains(&relation) {
                    self.declared.push(relation);
                }
            }
            b'M' => {}
            _ => _ = self.first_change.get_or_insert(place),
        }
        if tag != b'R' {
            self.outline.add(place, tag, &bytes)?;
        }
        self.has_deleted |= matches!(tag, b'D' | b'T');
        if self.starts.last().is_none_or(|&(highest, _)| precedes(highest, subtransaction)) {
            self.starts.push((subtransaction, place));
        }
        if let Err(error) = self.messages.push(tag, &bytes) {
            self.lose(error.to_string(), options);
        }
        Ok(())
    }

    /// Ids are given out in order, and a parent's before its children's. So from a subtransaction's first write until its
    /// abort, every message has its id or a later one, and none before that has.
    fn roll_back(&mut self, subtransaction: u32, options: &Spooling) {
        self.has_rolled_back = true;
        let kept = self.starts.partition_point(|&(id, _)| precedes(id, subtransaction));
        let Some(&(_, place)) = self.starts.get(kept) else { return };
        self.starts.truncate(kept);
        self.outline.truncate(place);
        self.first_change.take_if(|first| *first >= place);
        if let Err(error) = self.messages.truncate(place) {
            self.lose(error.to_string(), options);
        }
    }

    fn pop(&mut self) -> Result<Option<Bytes>> {
        self.messages.pop().map_err(|error| Error::Spool(error.to_string()))
    }

    /// Its declarations, and then the message that stands for its changes. If those cannot be read, streams do without a spool until
    /// they have passed its `end`.
    fn into_outline(mut self, suspension: Suspension, end: Lsn) -> impl Iterator<Item = Message> {
        let (declarations, tables, few) = std::mem::take(&mut self.outline).finish();
        let batches = std::iter::from_fn(move || {
            let batch = self.pop_changes().inspect_err(|_| suspension.begin(end));
            Some(batch.map_err(Into::into)).filter(|batch| !batch.as_ref().is_ok_and(Vec::is_empty))
        });
        declarations.into_iter().map(Message::Relation).chain([Message::spooled(tables, few, batches)])
    }

    fn pop_changes(&mut self) -> Result<Vec<Message>> {
        let (mut changes, mut len) = (Vec::new(), 0);
        while len < BATCH_BYTES
            && let Some(bytes) = self.pop()?
        {
            if !bytes.starts_with(b"R") {
                len += bytes.len();
                changes.extend(parse_message(bytes)?);
            }
        }
        Ok(changes)
    }

    /// That matters only if it commits.
    fn lose(&mut self, why: String, options: &Spooling) {
        *self = Self { lost: self.lost.take().or(Some(why)), ..Self::new(options) };
    }
}

/// Ids wrap around.
fn precedes(xid: u32, other: u32) -> bool {
    (xid.wrapping_sub(other) as i32) < 0
}
