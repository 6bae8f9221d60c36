//! Records clients' write checkpoints, each once a marker has shown that its write is in the log.
//!
//! The rules for the numbers are in [`WriteCheckpoint`]. A user keeps the records of its newest
//! [`Options::clients_per_user`](crate::Options::clients_per_user) client ids. Forgetting an older one is safe, since a
//! client without a record is enrolled again when it connects.

mod ceiling;
mod quota;
mod reservations;

use bucketsync_model::codec::Malformed;
use bucketsync_model::{
    Event, FIRST_CHOSEN, LAST_WRITE_CHECKPOINT, WRITE_CHECKPOINT_PREFIX, WriteCheckpoint, WriteFloor,
    WriteRequest, last_chosen_bucket, write_checkpoint_bucket,
};
use bucketsync_row_index::{Key, TableId};

use self::ceiling::{WriteCeiling, micros};
use self::quota::{Cost, Quotas, WaitingPermit};
pub use self::reservations::ChosenCeiling;
use self::reservations::ChosenNumbers;
use crate::api::request::Responder;
use crate::index::record::RowRecord;
use crate::rows::new_row::NewRow;
use crate::rows::outputs::Outputs;
use crate::rows::rules::{Rules, WRITE_CHECKPOINTS};
use crate::stop::Result;
use crate::writer::{SourceWriter, Writer};
use crate::{Refusal, Reply};

const MAX_ID_BYTES: usize = 1024;
/// In the row index, marks a [`WriteCheckpoint::Chosen`]. No number has this bit.
const CHOSEN_BIT: u64 = LAST_WRITE_CHECKPOINT + 1;

/// A request that has been admitted, and waits for its marker.
pub struct Pending {
    user_id: String,
    client_id: String,
    bucket: String,
    request: WriteRequest,
    responder: Responder,
    place: WaitingPermit,
}

impl Pending {
    pub fn user_id(&self) -> &str {
        &self.user_id
    }

    pub fn refuse(self, why: &str) {
        _ = self.responder.send(Err(Refusal::Unavailable(why.into())));
    }

    /// A renewal only replaces a number that we gave before, when its write was confirmed.
    pub fn confirms_write(&self) -> bool {
        !matches!(self.request, WriteRequest::Renew(_))
    }

    pub fn needs_number(&self) -> bool {
        !matches!(self.request, WriteRequest::Choose(_))
    }
}

/// The values that are kept in the row index, each as if it were a row.
#[derive(Clone, Copy)]
enum Entry<'a> {
    Floor,
    /// Present if a cluster before this one, whose disks are gone, assigned numbers.
    Predecessor,
    /// A client's record, by the name of its bucket.
    Client(&'a str),
    /// How many client ids a user has had.
    ClientCount {
        user_id: &'a str,
    },
    /// The key of one of a user's records. The slots are filled in turn, round and round.
    Slot {
        user_id: &'a str,
        slot: u64,
    },
    /// The key of the record for which a device last asked, whoever its user was.
    LastAsker {
        client_id: &'a str,
    },
    /// The key of the [`Entry::LastAsker`] that is forgotten with a slot's record.
    SlotAsker {
        user_id: &'a str,
        slot: u64,
    },
}

pub struct WriteCheckpoints {
    clients_per_user: u32,
    quotas: Quotas,
    ceiling: WriteCeiling,
    pub chosen: ChosenNumbers,
    /// The rules of no config. They have the one definition that every record belongs to.
    rules: Rules,
}

impl WriteCheckpoints {
    pub fn new(clients_per_user: u32) -> Self {
        let rules = Rules::compile(&Default::default()).expect("there is no config to fail");
        Self {
            clients_per_user,
            quotas: Quotas::default(),
            ceiling: WriteCeiling::default(),
            chosen: ChosenNumbers::default(),
            rules,
        }
    }

    /// Takes the ceiling that a new connection has `found` in the source's record. Returns a higher one that the record must
    /// be given first, if it was rolled back. `is_serving` is false until a cold start has caught up.
    pub fn take_up(&mut self, writer: &Writer, found: u64, is_serving: bool) -> Result<Option<u64>> {
        Ok(self.ceiling.take_up(found, write_floor(writer)?, is_serving, writer.now))
    }

    /// The ceiling that the record must be given before [`Self::advance_floor`] can go on.
    pub fn take_raise(&mut self) -> Option<u64> {
        self.ceiling.take_raise()
    }

    pub fn note_raised(&mut self, ceiling: u64) {
        self.ceiling.note_raised(ceiling);
    }

    /// The last number that was assigned.
    pub fn floor(&self, writer: &Writer) -> Result<WriteFloor> {
        write_floor(writer)
    }

    /// Assigns a new number, or returns `None` if none is reserved yet. The caller has just met a marker.
    pub fn advance_floor(
        &mut self,
        writer: &mut SourceWriter,
        is_serving: bool,
    ) -> Result<Option<WriteFloor>> {
        let floor = write_floor(writer)?;
        let Some(next) = self.ceiling.number_after(floor, is_serving, writer.now) else { return Ok(None) };
        if floor.0.is_none() && self.ceiling.was_raised_before() {
            self.set_entry(writer, Entry::Predecessor, &[1], None)?;
        }
        self.raise_floor(writer, next).map(|()| Some(next))
    }

    /// Refuses a request at once, or returns it to wait for a marker.
    pub fn admit(
        &mut self,
        writer: &Writer,
        user_id: String,
        client_id: &str,
        request: WriteRequest,
        responder: Responder,
    ) -> Result<Option<Pending>> {
        let bucket = write_checkpoint_bucket(&user_id, client_id);
        let record = client_record(writer, &bucket)?;
        let admitted = if user_id.len().max(client_id.len()) > MAX_ID_BYTES {
            Err(Refusal::Invalid(format!("a user or client id is over {MAX_ID_BYTES} bytes")))
        } else if let WriteRequest::Choose(0 | CHOSEN_BIT..) = request {
            Err(Refusal::Invalid(format!("a checkpoint request must be from 1 to {LAST_WRITE_CHECKPOINT}")))
        } else if let WriteRequest::Choose(number) = request
            && !self.chosen.is_exempt(&user_id)
            && !WriteCheckpoint::may_choose(record, number, write_floor(writer)?, micros(writer.now))
        {
            Err(Refusal::Invalid(
                "a checkpoint request must not be far above the clock's microseconds since 1970; count up from 1, or from the last answer".into(),
            ))
        } else {
            let cost = match (record, request) {
                (Some(_), _) => Cost::Request,
                (None, WriteRequest::Enroll | WriteRequest::Renew(_)) => Cost::Enrollment,
                (None, _) => Cost::NewClient,
            };
            self.quotas.admit(&user_id, cost, writer.now.instant.into_std())
        };
        let place = match admitted {
            Ok(place) => place,
            Err(refusal) => {
                _ = responder.send(Err(refusal));
                return Ok(None);
            }
        };
        Ok(Some(Pending { user_id, client_id: client_id.into(), bucket, request, responder, place }))
    }

    /// Carries out a request whose marker has come, and answers it once that is published. If the source's record has yet to
    /// reserve the answer, nothing is written, and the request waits for that and for another marker.
    pub fn record(&mut self, writer: &mut SourceWriter, pending: Pending, floor: WriteFloor) -> Result {
        let Pending { user_id, client_id, bucket, request, .. } = &pending;
        let request = *request;
        let (before, key) = (client_record(writer, bucket)?, key_of(writer, Entry::Client(bucket)));
        let stored = writer.get(key)?;
        let stored = RowRecord::decode(&stored)?;
        let (last_asker, own_key) = (Entry::LastAsker { client_id }, key.bits().to_le_bytes());
        let asked_last = entry(writer, last_asker)?.map(|last| last == own_key);
        let is_asking = matches!(request, WriteRequest::Assign | WriteRequest::Choose(_));
        let request = match request {
            // The device may await the other user's number.
            WriteRequest::Enroll if asked_last == Some(false) => WriteRequest::Renew(Default::default()),
            WriteRequest::Renew(op) if !stored.outputs.iter().any(|live| live.put.id == op) => {
                WriteRequest::Enroll
            }
            request => request,
        };
        let presumed = match (before, request) {
            (None, WriteRequest::Choose(_)) if has_lost_records(writer)? => {
                Some(WriteCheckpoint::Assigned(floor.number()))
            }
            _ => before,
        };
        let after = WriteCheckpoint::after(presumed, request, floor);
        let judged = if self.chosen.is_exempt(user_id) { Some(after) } else { before };
        if !self.is_reserved(after.carried(floor)) && !self.is_past_reserving(writer, judged, floor) {
            self.chosen.reserve(pending, after.carried(floor));
            return Ok(());
        }
        let has_chosen = matches!(request, WriteRequest::Choose(number) if number > FIRST_CHOSEN);
        let is_news = asked_last != Some(true) || has_chosen && before != Some(after);
        if is_asking && is_news && !client_id.is_empty() {
            let bucket = has_chosen.then(|| last_chosen_bucket(client_id));
            self.set_entry(writer, last_asker, &own_key, bucket.as_deref().map(|it| (it, after)))?;
        }
        let is_repeated =
            before == Some(after) && matches!(request, WriteRequest::Choose(_) | WriteRequest::Renew(_));
        if before.is_none() {
            self.take_slot(writer, user_id, client_id, bucket)?;
        } else if is_repeated {
            writer.remove(&self.rules, "", key, &stored)?;
        }
        if before != Some(after) || is_repeated {
            self.set_client_record(writer, bucket, after)?;
        }
        writer.counters.write_checkpoints += u64::from(is_asking);
        let Pending { responder, place, .. } = pending;
        writer.when_published(move |_| {
            drop(place);
            _ = responder.send(Ok(Reply::WriteCheckpoint(after.carried(floor))));
        });
        Ok(())
    }

    fn is_reserved(&self, number: u64) -> bool {
        self.ceiling.covers(number) || self.chosen.covers(number)
    }

    /// Whether the record has a huge number, which an earlier release let its client choose. The ceiling must not follow that,
    /// or the number would become everyone's at the next cold start.
    fn is_past_reserving(&self, writer: &Writer, record: Option<WriteCheckpoint>, floor: WriteFloor) -> bool {
        record.map(|it| it.carried(floor)).is_some_and(|number| {
            !self.is_reserved(number) && WriteCheckpoint::is_far_ahead(number, floor, micros(writer.now))
        })
    }

    fn raise_floor(&self, writer: &mut SourceWriter, floor: WriteFloor) -> Result {
        self.set_entry(writer, Entry::Floor, &floor.number().to_le_bytes(), None)?;
        writer.event(Event::RaiseWriteFloor(floor));
        Ok(())
    }

    /// The record is both the data of the bucket's one row, and that row's kept value.
    fn set_client_record(&self, writer: &mut SourceWriter, bucket: &str, record: WriteCheckpoint) -> Result {
        let bits = match record {
            WriteCheckpoint::Assigned(number) => number,
            WriteCheckpoint::Chosen(number) => number + CHOSEN_BIT,
        };
        self.set_entry(writer, Entry::Client(bucket), &bits.to_le_bytes(), Some((bucket, record)))
    }

    /// Gives a new client the user's next slot, and forgets the client that had it.
    fn take_slot(&self, writer: &mut SourceWriter, user_id: &str, client_id: &str, bucket: &str) -> Result {
        let count = entry(writer, Entry::ClientCount { user_id })?.map_or(0, u64::from_le_bytes);
        let slot = count % u64::from(self.clients_per_user);
        for (slot, newest) in [
            (Entry::Slot { user_id, slot }, key_of(writer, Entry::Client(bucket))),
            (Entry::SlotAsker { user_id, slot }, key_of(writer, Entry::LastAsker { client_id })),
        ] {
            let oldest = entry(writer, slot)?.map(|bytes| Key::from_bits(u128::from_le_bytes(bytes)));
            if let Some(oldest) = oldest {
                let stored = writer.get(oldest)?;
                writer.remove(&self.rules, "", oldest, &RowRecord::decode(&stored)?)?;
            }
            self.set_entry(writer, slot, &newest.bits().to_le_bytes(), None)?;
        }
        self.set_entry(writer, Entry::ClientCount { user_id }, &(count + 1).to_le_bytes(), None)
    }

    /// `published` is a bucket, and the record that is its one row.
    fn set_entry(
        &self,
        writer: &mut SourceWriter,
        entry: Entry,
        kept: &[u8],
        published: Option<(&str, WriteCheckpoint)>,
    ) -> Result {
        let (key, mut outputs) = (key_of(writer, entry), Outputs::default());
        if let Some((bucket, record)) = published {
            let output = bucketsync_rules::Output {
                is_joined: false,
                hides_key: false,
                definition: 0,
                query: 0,
                parameters: &bucket[WRITE_CHECKPOINT_PREFIX.len()..],
                object_type: "",
                object_id: "",
                discriminator: 0,
                data: &record.to_string(),
            };
            let target = self.rules.target(WRITE_CHECKPOINTS).expect("it is always defined");
            outputs.push(key, "", target, output);
        }
        let (stored, outputs) = (writer.get(key)?, outputs.get(0..published.iter().len()));
        let row = NewRow { kept, copies: 1, ..NewRow::none() }.with_outputs(outputs);
        writer.write(&self.rules, "", key, &RowRecord::decode(&stored)?, row)?;
        Ok(())
    }
}

fn write_floor(writer: &Writer) -> Result<WriteFloor> {
    Ok(WriteFloor(entry(writer, Entry::Floor)?.map(u64::from_le_bytes)))
}

/// Whether a client without a record may have been sent a number all the same.
fn has_lost_records(writer: &Writer) -> Result<bool> {
    Ok(writer.state().identity.recorded.loss.has_happened()
        || entry::<1>(writer, Entry::Predecessor)?.is_some())
}

fn client_record(writer: &Writer, bucket: &str) -> Result<Option<WriteCheckpoint>> {
    Ok(entry(writer, Entry::Client(bucket))?.map(|bytes| match u64::from_le_bytes(bytes) {
        bits @ CHOSEN_BIT.. => WriteCheckpoint::Chosen(bits - CHOSEN_BIT),
        number => WriteCheckpoint::unmarked(number),
    }))
}

fn key_of(writer: &Writer, entry: Entry) -> Key {
    let key = |identity: &[_]| Key::record(TableId::WRITE_CHECKPOINTS, writer.state().seed, identity);
    match entry {
        Entry::Floor => key(&[None]),
        Entry::Predecessor => key(&[None, None]),
        Entry::Client(bucket) => key(&[Some(bucket)]),
        Entry::LastAsker { client_id } => key(&[None, Some(client_id)]),
        Entry::SlotAsker { user_id, slot } => key(&[Some(user_id), Some(&slot.to_string()), None]),
        Entry::ClientCount { user_id } => key(&[Some(user_id), None]),
        Entry::Slot { user_id, slot } => key(&[Some(user_id), Some(&slot.to_string())]),
    }
}

fn entry<const LEN: usize>(writer: &Writer, entry: Entry) -> Result<Option<[u8; LEN]>> {
    match &*writer.get(key_of(writer, entry).kept())? {
        [] => Ok(None),
        bytes => Ok(Some(bytes.try_into().map_err(|_| Malformed("a write checkpoint is damaged"))?)),
    }
}
